//! Commands whose files cannot be written.

use std::{fs, time::Duration};

use weir_directory::{Authority, Update};

use crate::support::*;

#[tokio::test]
async fn key_rotation_fails_until_the_key_file_is_saved() {
    let network = Network::start().await;
    // A directory in a file's place makes the final rename fail.
    let paths = ["replica-0/network-key", "replica-0/published-directory"].map(|name| network.get_path(name));
    for path in &paths {
        wait_until("the file is replaced", async || fs::remove_file(path).and_then(|()| fs::create_dir(path)).is_ok())
            .await;
    }
    let error = network.run_admin("rotate-key").await.unwrap_err();
    assert!(error.contains("`network-key` is not up to date"), "{error}");
    assert!(network.run_admin("status").await.unwrap().contains("network-key"));

    for path in &paths {
        fs::remove_dir(path).unwrap();
        wait_until("the write is repeated", async || path.is_file()).await;
    }
    let key_file = network.get_state_directory("replica-0").load_file("network-key");
    let (_, authority): ([u8; 32], Authority) = key_file.unwrap().unwrap();
    assert_eq!(authority.chain().newest_index(), 1);
    assert!(!network.run_admin("status").await.unwrap().contains("network-key"));
}

#[tokio::test]
async fn init_that_failed_to_commit_can_be_repeated() {
    let network = Network::start().await;
    let mut context = network.create_admin_context();
    (context.state_directory, context.admin.credential) = (network.get_state_directory("new"), None);
    // An empty database with the schema, in which the last write of `init` fails.
    fs::create_dir(network.get_path("new")).unwrap();
    network.run_admin("backup @new/controller.db").await.unwrap();
    let path = network.get_path("new/controller.db");
    let statements = "DELETE FROM signed_state; DELETE FROM audit_log; UPDATE network SET directory_version = 0; \
                      CREATE TRIGGER fail BEFORE INSERT ON signed_state BEGIN SELECT RAISE(FAIL, 'disk is full'); END";
    execute_sqlite(&path, statements).await;
    let error = network.run_admin_as(&context, "init --address localhost:443").await.unwrap_err();
    assert!(error.contains("disk is full"), "{error}");

    execute_sqlite(&path, "DROP TRIGGER fail").await;
    network.run_admin_as(&context, "init --address localhost:443").await.unwrap();
}

#[tokio::test]
async fn status_blames_an_unwritable_database_and_not_the_nodes_that_poll() {
    let network = Network::start().await;
    let mut connector = network.add_node("york-0").await;
    let statement = "CREATE TRIGGER fail BEFORE UPDATE ON network BEGIN SELECT RAISE(FAIL, 'disk is full'); END";
    execute_sqlite(&network.get_path("replica-0/controller.db"), statement).await;
    let check_status = wait_until("the status is right", async || {
        let status = network.run_admin("status").await.unwrap();
        ["cannot write: database", "connectors unreported: york-0", "sites offline"].map(|it| status.contains(it))
            == [true, true, false]
    });
    tokio::select! {
        () = check_status => {}
        result = connector.poll_directory(Duration::from_secs(60)) => panic!("the poll ended: {result:?}"),
    }
}

#[tokio::test]
async fn rotation_updates_the_target_of_a_linked_key_file() {
    let network = Network::start().await;
    let (link, target) = (network.get_path("replica-0/network-key"), network.get_path("secret"));
    fs::rename(&link, &target).unwrap();
    std::os::unix::fs::symlink("../secret", &link).unwrap();
    let previous_contents = fs::read(&target).unwrap();
    network.run_admin("rotate-key").await.unwrap();
    assert!(link.is_symlink(), "the link is replaced");
    assert!(fs::read(&target).unwrap() != previous_contents, "the target has the previous key");
}

#[tokio::test]
async fn directory_copy_is_saved_while_the_key_file_is_unwritable() {
    let network = Network::start().await;
    let key_path = network.get_path("replica-0/network-key");
    fs::remove_file(&key_path).and_then(|()| fs::create_dir(&key_path)).unwrap();
    network.run_admin("rotate-key").await.unwrap_err();
    network.run_admin("revoke --force bo").await.unwrap();
    let (version, state_directory) = (network.get_version().await, network.get_state_directory("replica-0"));
    wait_until("`published-directory` has the revocation", async || {
        let copy = state_directory.load_file::<Update>("published-directory").unwrap();
        copy.is_some_and(|copy| copy.head.version >= version)
    })
    .await;
}
