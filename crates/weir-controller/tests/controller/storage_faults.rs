//! Commands whose files cannot be written.

use std::{fs, task::Poll, time::Duration};

use weir_controller::Controller;
use weir_directory::Authority;

use crate::support::*;

#[tokio::test]
async fn key_rotation_fails_until_the_key_file_is_saved() {
    let network = Network::start().await;
    // A directory in a file's place makes the final rename fail.
    let path = network.get_path("replica-0/network-key");
    fs::remove_file(&path).and_then(|()| fs::create_dir(&path)).unwrap();
    let error = network.run_admin("rotate-key").await.unwrap_err();
    assert!(error.contains("`network-key` is not up to date"), "{error}");
    assert!(network.run_admin("status").await.unwrap().contains("network-key"));

    fs::remove_dir(&path).unwrap();
    wait_until("the write is repeated", async || path.is_file()).await;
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
    let statements = "DELETE FROM log_blocks; DELETE FROM signing_keys; DELETE FROM audit_log; \
                      CREATE TRIGGER fail BEFORE INSERT ON log_blocks BEGIN SELECT RAISE(FAIL, 'disk is full'); END";
    execute_sqlite(&path, statements).await;
    let error = network.run_admin_as(&context, "init --address localhost:443").await.unwrap_err();
    assert!(error.contains("disk is full"), "{error}");

    execute_sqlite(&path, "DROP TRIGGER fail").await;
    network.run_admin_as(&context, "init --address localhost:443").await.unwrap();
}

#[tokio::test]
async fn init_that_was_killed_before_or_after_its_commit_can_be_repeated() {
    let network = Network::start().await;
    let command = "init --address localhost:443";
    for is_committed in [false, true] {
        let mut context = network.create_admin_context();
        (context.state_directory, context.admin.credential) =
            (network.get_state_directory(&format!("new-{is_committed}")), None);
        let get_path = |name| context.state_directory.path().join(name);
        // Like a kill, dropping the future runs none of the command's error handling.
        let mut init = Box::pin(network.run_admin_as(&context, command));
        let is_finished = std::future::poll_fn(|task| match init.as_mut().poll(task) {
            Poll::Pending if is_committed || !get_path("admin-credential").exists() => Poll::Pending,
            result => Poll::Ready(result.is_ready()),
        });
        assert_eq!(is_finished.await, is_committed);
        drop(init);
        if is_committed {
            fs::rename(get_path("network-key"), get_path("network-key.new")).unwrap();
            let error = network.run_admin_as(&context, "init --address other:443").await.unwrap_err();
            assert!(error.contains("repeat it with --address localhost:443"), "{error}");
        }
        network.run_admin_as(&context, command).await.unwrap();
        let controller = Controller::open(context.controller.clone(), context.state_directory.clone()).await.unwrap();
        assert!(controller.load_directory().await.unwrap().version() > 0);
        controller.close().await;

        // The loss of everything but the key needs `recover`.
        ["admin-credential", "controller.db"].into_iter().for_each(|name| fs::remove_file(get_path(name)).unwrap());
        assert!(network.run_admin_as(&context, command).await.unwrap_err().contains("already"));
    }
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
async fn log_copy_is_saved_while_the_key_file_is_unwritable() {
    let network = Network::start().await;
    let key_path = network.get_path("replica-0/network-key");
    fs::remove_file(&key_path).and_then(|()| fs::create_dir(&key_path)).unwrap();
    network.run_admin("rotate-key").await.unwrap_err();
    network.run_admin("revoke --force bo").await.unwrap();
    network.wait_for_own_copy().await;
}
