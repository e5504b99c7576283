//! Two replicas, the first of which has a slow or silent link to the database.

use std::{
    sync::{
        Arc, OnceLock,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use futures_util::future::join_all;
use sqlx::{Connection, PgConnection, migrate::Migrate};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpListener, TcpStream},
    sync::Notify,
    task::{JoinHandle, JoinSet},
    time::{sleep, timeout},
};
use weir_enrollment::poll_directory;

use crate::support::{postgresql::PostgreSql, *};

/// The link delays the first statement that holds this text.
const SLOW_STATEMENT: &str = "INSERT INTO log_blocks";

struct Replicas {
    network: Network,
    /// It stays open after `proxy` has ended, so that new connections get no answer.
    _listener: Arc<TcpListener>,
    proxy: JoinHandle<()>,
    delay_start: Arc<Notify>,
    _database: PostgreSql,
}

impl Replicas {
    async fn start() -> Self {
        let (address, listener) = (reserve_address(), Arc::new(TcpListener::bind(reserve_address()).await.unwrap()));
        let (database, delay_start) = (PostgreSql::start(address), Arc::new(Notify::new()));
        let (proxy_listener, signal) = (listener.clone(), Arc::new(std::sync::Mutex::new(Some(delay_start.clone()))));
        let proxy = tokio::spawn(async move {
            let mut tasks = JoinSet::new();
            while let Ok((near, _)) = proxy_listener.accept().await {
                let ((mut near_reader, mut near_writer), signal) = (near.into_split(), signal.clone());
                let (mut far_reader, mut far_writer) = TcpStream::connect(address).await.unwrap().into_split();
                tasks.spawn(async move { _ = tokio::io::copy(&mut far_reader, &mut near_writer).await });
                tasks.spawn(async move {
                    let mut buffer = [0; 8192];
                    while let Ok(length @ 1..) = near_reader.read(&mut buffer).await {
                        let is_slow = String::from_utf8_lossy(&buffer[..length]).contains(SLOW_STATEMENT);
                        let delay_start = signal.lock().unwrap().take_if(|_| is_slow);
                        if let Some(delay_start) = delay_start {
                            delay_start.notify_one();
                            sleep(Duration::from_secs(3)).await;
                        }
                        let _ = far_writer.write_all(&buffer[..length]).await;
                    }
                });
            }
        });
        let mut network = Network::start_with(2, |config| config.database = Some(database.get_url())).await;
        network.stop_replica(0).await;
        network.config.database = Some(format!("postgres://weir@{}/postgres", listener.local_addr().unwrap()));
        network.start_replica(0).await;
        let replicas = Self { network, _listener: listener, proxy, delay_start, _database: database };
        replicas.run_admin_on(0, "list").await.unwrap();
        replicas
    }

    async fn run_admin_on(&self, index: usize, command_line: &str) -> Result<String, String> {
        let mut context = self.network.create_admin_context();
        context.admin.controllers = vec![self.network.addresses[index].to_string()];
        self.network.run_admin_as(&context, command_line).await
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn other_commands_do_not_abort_a_slow_write() {
    let (replicas, command_line) = (Replicas::start().await, "revoke --force ada");
    let run_others = async {
        replicas.delay_start.notified().await;
        let commands = [(0, "nodes"), (1, "nodes"), (1, "revoke --force bo")];
        join_all(commands.map(|(index, command_line)| replicas.run_admin_on(index, command_line))).await
    };
    let (result, others) = tokio::join!(replicas.run_admin_on(0, command_line), run_others);
    assert!(result.is_ok() && others.iter().all(Result::is_ok), "{result:?}, {others:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn replica_without_its_database_leaves_a_new_nodes_report_to_the_other() {
    let replicas = Replicas::start().await;
    let mut token: weir_enrollment::Token = replicas.network.invite("york-0").await.parse().unwrap();
    replicas.proxy.abort();
    token.controllers.remove(0);
    let node = replicas.network.enroll(&token.to_string(), "york-0").await.unwrap();
    node.send_report().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn renewal_does_not_wait_for_a_connect_timeout_of_each_earlier_request() {
    let replicas = Replicas::start().await;
    let (mut relay, mut ada) = (replicas.network.add_node("relay-0").await, replicas.network.add_node("ada").await);
    replicas.proxy.abort();
    relay.identity.controllers.truncate(1);
    let dialer = create_dialer();
    let polls = join_all((0..12).map(|_| poll_directory(&dialer, &relay.identity, None, None, Duration::ZERO)));
    let renew = async {
        sleep(Duration::from_millis(500)).await;
        // One timeout of the pool takes 5 s. Twelve would last until the request's own, after 25 s.
        timeout(Duration::from_secs(20), ada.renew_identity()).await
    };
    tokio::join!(polls, renew).1.unwrap().unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn invitation_preempts_a_frozen_write() {
    let database = PostgreSql::start(reserve_address());
    let network = Network::start_with(1, |config| config.database = Some(database.get_url())).await;
    let mut writer = PgConnection::connect(&database.get_url()).await.unwrap();
    let statements = "SET application_name = 'weir-controller'; BEGIN; UPDATE network SET write_count = write_count";
    sqlx::raw_sql(statements).execute(&mut writer).await.unwrap();
    // The maintenance would end the write after 10 s.
    timeout(Duration::from_secs(9), network.invite("ada")).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn replica_starts_beside_one_that_froze_in_its_migration() {
    let database = PostgreSql::start(reserve_address());
    let mut network = Network::start_with(1, |config| config.database = Some(database.get_url())).await;
    network.stop_replica(0).await;
    let mut migrator = PgConnection::connect(&database.get_url()).await.unwrap();
    sqlx::raw_sql("SET application_name = 'weir-controller'").execute(&mut migrator).await.unwrap();
    migrator.lock().await.unwrap();
    timeout(Duration::from_secs(60), network.start_without_relays()).await.unwrap();
    network.run_admin("revoke --force ada").await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn enrollments_and_revocations_do_not_send_the_whole_directory_over_the_link() {
    // Bytes of the large entry's ciphertext. Its names are no marker: the audit table gets them at any later time.
    let marker = Arc::new(OnceLock::<Vec<u8>>::new());
    let (address, listener) = (reserve_address(), TcpListener::bind(reserve_address()).await.unwrap());
    let (_database, url) =
        (PostgreSql::start(address), format!("postgres://weir@{}/postgres", listener.local_addr().unwrap()));
    let transfer_count = Arc::new(AtomicUsize::new(0));
    let (count, proxy_marker, mut proxy) = (transfer_count.clone(), marker.clone(), JoinSet::new());
    proxy.spawn(async move {
        let mut tasks = JoinSet::new();
        while let Ok((near, _)) = listener.accept().await {
            let (near, far) = (near.into_split(), TcpStream::connect(address).await.unwrap().into_split());
            for (mut reader, mut writer, count) in [(near.0, far.1, count.clone()), (far.0, near.1, count.clone())] {
                let marker = proxy_marker.clone();
                tasks.spawn(async move {
                    let mut buffer = vec![0; 1 << 16];
                    while let Ok(length @ 1..) = reader.read(&mut buffer).await {
                        let is_present =
                            |marker: &Vec<u8>| buffer[..length].windows(marker.len()).any(|it| it == marker);
                        count.fetch_add(marker.get().is_some_and(is_present).into(), Relaxed);
                        let _ = writer.write_all(&buffer[..length]).await;
                    }
                });
            }
        }
    });
    let mut network = Network::start_with(2, |config| config.database = Some(url)).await;
    let names: Vec<_> = (0..200).map(|index| format!("name-{index:03}-with-a-suffix")).collect();
    network.run_admin(&format!("revoke --force {}", names.join(" "))).await.unwrap();
    let mut contexts = [network.create_admin_context(), network.create_admin_context()];
    for (context, address) in contexts.iter_mut().zip(&network.addresses) {
        context.admin.controllers = vec![address.to_string()];
        // A replica reads the entry once more for the audit table, which this command waits for.
        network.run_admin_as(context, "audit").await.unwrap();
    }
    let read_copy =
        |index| std::fs::read(network.get_path(&format!("replica-{index}/control-log"))).unwrap_or_default();
    let is_copied = async || [0, 1].iter().all(|index| read_copy(*index).len() > names.concat().len() * 2);
    wait_until("each replica has copied the large entry", is_copied).await;
    let copy = read_copy(0);
    marker.set(copy[copy.len() / 2..][..16].to_vec()).unwrap();
    for (name, context) in ["ada", "bo", "zed"].into_iter().zip(contexts.iter().cycle()) {
        network.add_node(name).await;
        network.run_admin_as(context, &format!("revoke {name}")).await.unwrap();
    }
    assert_eq!(transfer_count.load(Relaxed), 0);

    // A starting replica reads the whole value, and verifies its signature.
    network.stop_replica(0).await;
    network.start_replica(0).await;
    assert_eq!(network.get_state("zed").await, "revoked");
    assert!(transfer_count.load(Relaxed) > 0);
}
