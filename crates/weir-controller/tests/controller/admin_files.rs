//! The files that `weir admin` keeps up to date: its credential, and the machine's `network-key`.

use std::{
    fs,
    os::unix::fs::{MetadataExt, chown, symlink},
};

use tokio::net::{TcpListener, TcpStream};
use weir_controller::admin::AdminCredential;
use weir_directory::Authority;

use crate::support::{postgresql::PostgreSql, *};

#[tokio::test]
async fn slow_command_does_not_revert_the_credential() {
    let network = Network::start().await;
    let (listener, mut context) = (TcpListener::bind(reserve_address()).await.unwrap(), network.create_admin_context());
    context.admin.controllers = vec![listener.local_addr().unwrap().to_string()];
    fs::copy(network.get_path("admin"), network.get_path("old")).unwrap();
    network.run_admin("rotate-key").await.unwrap();
    fs::rename(network.get_path("old"), network.get_path("admin")).unwrap();
    // The slow command gets a certificate of key 1, and is not polled again until key 2 has replaced that.
    let mut slow_command = Box::pin(network.run_admin_as(&context, "status"));
    let forward_reply = async {
        let (mut near, mut far) = (listener.accept().await?.0, TcpStream::connect(network.addresses[0]).await?);
        let ((mut near_reader, mut near_writer), (mut far_reader, mut far_writer)) = (near.split(), far.split());
        tokio::select! {
            result = tokio::io::copy(&mut near_reader, &mut far_writer) => result,
            result = tokio::io::copy(&mut far_reader, &mut near_writer) => result,
        }
    };
    tokio::select! {
        biased;
        _ = forward_reply => {}
        result = &mut slow_command => panic!("the command ended: {result:?}"),
    }
    drop(listener);
    network.run_admin("rotate-key").await.unwrap();
    network.run_admin("retire-keys").await.unwrap();
    slow_command.await.unwrap();
    network.run_admin("list").await.unwrap();
}

#[tokio::test]
async fn restored_controller_does_not_replace_the_working_address() {
    let mut network = Network::start().await;
    let mut relay = network.add_node("relay-0").await;
    let (former, current) = (network.addresses[0], reserve_address());
    network.run_admin("backup @backup").await.unwrap();
    network.apply_topology(&format!("controllers = ['{current}']\n{TOPOLOGY}")).await.unwrap();
    relay.poll_directory(std::time::Duration::ZERO).await.unwrap();
    network.addresses[0] = current;
    network.restore_disk(Some("backup")).await;
    let load_addresses = || AdminCredential::load(&network.get_path("admin")).unwrap().controllers;
    for command in ["status", "skip-catch-up", "list"] {
        network.run_admin(command).await.unwrap();
    }
    assert_eq!(load_addresses(), [former.to_string(), current.to_string()]);

    relay.synchronize_directory().await;
    network.run_admin("status").await.unwrap();
    assert_eq!(load_addresses(), [current.to_string()]);
}

#[tokio::test(flavor = "multi_thread")]
async fn mistyped_address_does_not_replace_that_of_a_replica() {
    let database = PostgreSql::start(reserve_address());
    let mut network = Network::start_with(2, |config| config.database = Some(database.get_url())).await;
    let (first, second, mistyped) = (network.addresses[0], network.addresses[1], reserve_address());
    network.apply_topology(&format!("controllers = ['{first}', '{mistyped}']\n{TOPOLOGY}")).await.unwrap();
    network.run_admin("nodes").await.unwrap();
    network.stop_replica(0).await;
    network.run_admin("revoke --force ada").await.unwrap();

    network.apply_topology(&format!("controllers = ['{second}']\n{TOPOLOGY}")).await.unwrap();
    assert_eq!(AdminCredential::load(&network.get_path("admin")).unwrap().controllers, [second.to_string()]);
}

#[tokio::test]
async fn renewal_follows_a_link_and_keeps_the_owner() {
    let network = Network::start().await;
    let [link, target] = ["admin", "target"].map(|name| network.get_path(name));
    fs::rename(&link, &target).and_then(|()| symlink(&target, &link)).unwrap();
    // Only root can do this.
    let _ = chown(&target, Some(65534), None);
    let (owner, contents) = (target.metadata().unwrap().uid(), fs::read(&target).unwrap());
    network.run_admin("rotate-key").await.unwrap();
    assert!(link.is_symlink() && fs::read(&target).unwrap() != contents);
    assert_eq!(target.metadata().unwrap().uid(), owner);
}

#[tokio::test]
async fn retirement_waits_for_an_admin_whose_file_cannot_be_written() {
    let network = Network::start().await;
    network.run_admin("add-admin grace --output @grace").await.unwrap();
    // An unlinked file can be read through its descriptor, and not even root can replace it.
    let file = fs::File::open(network.get_path("grace")).unwrap();
    fs::remove_file(network.get_path("grace")).unwrap();
    let (path, mut context) =
        (format!("/proc/self/fd/{}", std::os::fd::AsRawFd::as_raw_fd(&file)), network.create_admin_context());
    context.admin.credential = Some(path.clone().into());
    network.run_admin_as(&context, "rotate-key").await.unwrap();
    assert!(network.run_admin("retire-keys").await.unwrap_err().contains("1, among them \"grace\""));
    assert!(network.run_admin_as(&context, "retire-keys --force").await.unwrap_err().contains("nothing was retired"));

    fs::copy(path, context.admin.credential.insert(network.get_path("grace"))).unwrap();
    network.run_admin_as(&context, "status").await.unwrap();
    network.run_admin("retire-keys").await.unwrap();
}

#[tokio::test]
async fn key_changes_reach_the_key_file_of_a_stopped_local_replica() {
    let server = PostgreSql::start(reserve_address());
    let mut network = Network::start_with(2, |config| config.database = Some(server.get_url())).await;
    network.stop_replica(0).await;
    for (command, expected) in [("rotate-key", (0, 1)), ("retire-keys", (1, 1))] {
        network.run_admin(command).await.unwrap();
        let key_file = network.get_state_directory("replica-0").load_file("network-key");
        let (_, authority): ([u8; 32], Authority) = key_file.unwrap().unwrap();
        assert_eq!((authority.oldest_key_index, authority.chain().newest_index()), expected);
    }
    let mut context = network.create_admin_context();
    context.controller.database = None;
    assert!(network.run_admin_as(&context, "rotate-key").await.unwrap_err().contains("network-key is not up to date"));
}

#[tokio::test]
async fn key_change_waits_for_a_running_local_replica() {
    let server = PostgreSql::start(reserve_address());
    let network = Network::start_with(2, |config| config.database = Some(server.get_url())).await;
    let mut context = network.create_admin_context();
    context.admin.controllers = vec![network.addresses[1].to_string()];
    context.controller.database = Some(server.get_url().replace("weir@", "unknown-user@"));
    for _ in 0..5 {
        network.run_admin_as(&context, "rotate-key").await.unwrap();
    }
}

#[tokio::test]
async fn key_change_runs_no_migration() {
    let server = PostgreSql::start(reserve_address());
    let mut network = Network::start_with(2, |config| config.database = Some(server.get_url())).await;
    network.stop_replica(0).await;
    server.execute_sql("DELETE FROM _sqlx_migrations WHERE version > 5");
    network.run_admin("rotate-key").await.unwrap();
    assert_eq!(server.execute_sql("SELECT MAX(version) FROM _sqlx_migrations"), "5");
}
