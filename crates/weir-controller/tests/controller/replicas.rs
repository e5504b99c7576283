use std::{
    collections::BTreeSet,
    io::Read,
    path::PathBuf,
    process::{Command, Stdio},
    sync::{Arc, Mutex},
    time::Duration,
};

use futures_util::future::join_all;
use weir_controller::{ControllerConfig, Metrics, Server, admin::AdminContext};
use weir_directory::AdmissionError;
use weir_enrollment::{Error, Token, api::Refusal};

use crate::support::{postgresql::PostgreSql, *};

async fn start_replicas() -> (Network, PostgreSql) {
    let database = PostgreSql::start(reserve_address());
    (Network::start_with(2, |config| config.database = Some(database.get_url())).await, database)
}

fn create_context_for_replica(network: &Network, index: usize) -> AdminContext {
    let mut context = network.create_admin_context();
    context.admin.controllers = vec![network.addresses[index].to_string()];
    context
}

#[tokio::test(flavor = "multi_thread")]
async fn replica_creates_no_database_by_itself() {
    let (mut network, database) = start_replicas().await;
    network.wait_for_own_copy().await;
    network.stop_replica(1).await;
    let config = ControllerConfig { listen: network.addresses[1], database: None, ..network.config.clone() };
    let result = Server::bind(config, network.get_state_directory("replica-1"), Metrics::default()).await;
    let error = result.err().expect("the replica starts on SQLite").to_string();
    assert!(error.contains("controller.database is not set"), "{error}");
    let sqlite_path = network.get_path("replica-1/controller.db");
    assert!(!sqlite_path.exists());

    // As on a new disk.
    std::fs::remove_file(network.get_path("replica-1/uses-postgresql")).unwrap();
    database.execute_sql("CREATE DATABASE other");
    let other_url = format!("{}?dbname=other", database.get_url());
    for url in [None, Some(format!("sqlite://{}", sqlite_path.display())), Some(other_url.clone())] {
        let config = ControllerConfig { listen: network.addresses[1], database: url, ..network.config.clone() };
        let result = Server::bind(config, network.get_state_directory("replica-1"), Metrics::default()).await;
        let error = result.err().expect("the replica creates a database").to_string();
        assert!(error.contains("set controller.database") && error.contains("`weir admin recover`"), "{error}");
        assert!(!sqlite_path.exists());
    }

    assert!(network.run_admin("recover").await.unwrap().contains("needed no recovery"));
    network.stop_replica(0).await;
    network.config.database = Some(other_url);
    network.run_admin("recover").await.unwrap();
    network.start_without_relays().await;
    assert!(network.run_admin("topology").await.unwrap().contains("relay-0"));
}

#[tokio::test(flavor = "multi_thread")]
async fn token_race_has_one_winner() {
    let (replicated, _database) = start_replicas().await;
    for network in [replicated, Network::start().await] {
        for round in 0..5 {
            let token: Token = network.invite(&format!("user-{round}")).await.parse().unwrap();
            let enroll_node = async |index: usize| {
                let controllers = vec![token.controllers[index % token.controllers.len()].clone()];
                network.enroll(&Token { controllers, ..token.clone() }.to_string(), &format!("{round}-{index}")).await
            };
            let results = join_all((0..8).map(enroll_node)).await;
            let loser_count =
                results.iter().filter(|result| matches!(result, Err(Error::Refused(Refusal::TokenUsed)))).count();
            assert_eq!((results.iter().flatten().count(), loser_count), (1, 7), "{results:?}");
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn replicas_share_changes_keys_and_readiness() {
    let (mut network, _database) = start_replicas().await;
    let (mut relay, mut ada) = (network.add_node("relay-0").await, network.add_node("ada").await);
    let (first, second) = (create_context_for_replica(&network, 0), create_context_for_replica(&network, 1));

    // No relay reports, so only the other replica's heartbeat can end this catch-up.
    network.stop_replica(1).await;
    network.start_replica(1).await;
    network.run_admin_as(&second, "rotate-key").await.unwrap();
    network.stop_replica(1).await;
    assert!(relay.poll_directory(Duration::from_secs(30)).await.unwrap());
    ada.renew_identity().await.unwrap();
    assert_eq!((ada.identity.signed_credential.key_index, relay.admit_node(&ada)), (1, Ok(())));

    network.start_replica(1).await;
    network.run_admin_as(&second, "list").await.unwrap();
    network.run_admin_as(&first, "revoke ada").await.unwrap();
    network.stop_replica(0).await;
    assert!(relay.poll_directory(Duration::from_secs(30)).await.unwrap());
    assert_eq!(get_refusal(ada.renew_identity().await), AdmissionError::Revoked.into());
    assert!(network.run_admin("backup @backup.db").await.unwrap_err().contains("pg_dump"));
}

#[tokio::test(flavor = "multi_thread")]
async fn confirmed_writes_survive_replica_and_database_failures() {
    let (mut network, database) = start_replicas().await;
    let mut relay = network.add_node("relay-0").await;
    let confirmed = Arc::new(Mutex::new(BTreeSet::new()));
    let spawn_writer = |writer_index: usize| {
        let (context, confirmed) = (create_context_for_replica(&network, writer_index % 2), confirmed.clone());
        tokio::spawn(async move {
            for index in 0..5000 {
                let names = ["a", "b"].map(|suffix| format!("user-{writer_index}-{index}-{suffix}"));
                match run_command(&context, ["revoke", "--force", &names[0], &names[1]].map(PathBuf::from).into()).await
                {
                    Ok(_) => confirmed.lock().unwrap().extend(names),
                    Err(_) => tokio::time::sleep(Duration::from_millis(20)).await,
                }
            }
        })
    };
    let writers: Vec<_> = (0..4).map(spawn_writer).collect();
    let wait_for_writes = async || {
        let expected_count = confirmed.lock().unwrap().len() + 40;
        wait_until("writes are confirmed", async || confirmed.lock().unwrap().len() >= expected_count).await;
    };
    for index in [0, 1, 0] {
        wait_for_writes().await;
        network.stop_replica(index).await;
        wait_for_writes().await;
        network.start_replica(index).await;
        wait_until("a delta applies", async || match relay.poll_directory(Duration::ZERO).await {
            Ok(is_changed) => is_changed,
            Err(error) if error.is_transient() => false,
            Err(error) => panic!("{error}"),
        })
        .await;
    }
    database.crash_and_restart();
    wait_for_writes().await;
    writers.iter().for_each(|writer| writer.abort());
    join_all(writers).await;

    let audit = network.query_admin("audit --limit 100000").await;
    let entries = audit.as_array().unwrap();
    let revoked: BTreeSet<_> = entries
        .iter()
        .filter(|entry| entry["action"] == "revoke")
        .map(|entry| entry["subject"].as_str().unwrap())
        .collect();
    relay.synchronize_directory().await;
    let contents = relay.directory.contents();
    assert!(entries.iter().all(|entry| entry["action"] != "recover"), "the database never lost a write");
    assert!(confirmed.lock().unwrap().iter().all(|name| revoked.contains(name.as_str())));
    assert!(revoked.iter().all(|name| contents.get_minimum_generation(name) > 0));
    assert!(revoked.iter().all(|name| {
        ["a", "b"].iter().all(|suffix| revoked.contains(&*format!("{}{suffix}", &name[..name.len() - 1])))
    }));
}

/// An earlier write would raise the count, and so hide the restoration from a replica that saw only one lost write.
#[tokio::test(flavor = "multi_thread")]
async fn running_replica_returns_the_lost_blocks_to_a_restored_database() {
    let database = PostgreSql::start(reserve_address());
    let network = Network::start_with(1, |config| config.database = Some(database.get_url())).await;
    network.add_node("ada").await;
    database.save_dump();
    network.run_admin("revoke ada").await.unwrap();
    network.wait_for_own_copy().await;
    let list_hashes = || database.execute_sql("SELECT hash FROM log_blocks ORDER BY sequence");
    let hashes = list_hashes();
    database.restore_dump();
    wait_until("the log is restored", async || list_hashes() == hashes).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn running_replicas_notice_a_restored_database() {
    for waits_for_replicas in [true, false] {
        let (network, database) = start_replicas().await;
        let (mut relay, mut ada) = (network.add_node("relay-0").await, network.add_node("ada").await);
        let token = network.invite("bo").await;
        database.save_dump();
        network.enroll(&token, "bo").await.unwrap();
        network.run_admin("revoke ada").await.unwrap();
        if waits_for_replicas {
            for index in 0..2 {
                // Every write refreshes its replica's snapshot.
                let context = create_context_for_replica(&network, index);
                network.run_admin_as(&context, &format!("invite user-{index}")).await.unwrap();
            }
        }
        network.wait_for_own_copy().await;
        database.restore_dump();

        let renewal = ada.renew_identity().await;
        if waits_for_replicas {
            // A node tries the other replica after any refusal but a final one.
            let refusal = get_refusal(renewal);
            assert!(matches!(refusal, Refusal::CatchingUp { .. }) || refusal == AdmissionError::Revoked.into());
        }
        wait_until("the relay has the revocation", async || {
            relay.synchronize_directory().await;
            relay.admit_node(&ada) == Err(AdmissionError::Revoked)
        })
        .await;
        assert_eq!(get_refusal(network.enroll(&token, "other").await), Refusal::TokenUsed);
        assert_eq!(get_refusal(ada.renew_identity().await), AdmissionError::Revoked.into());
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn replica_that_stops_reading_rows_under_the_write_lock_blocks_no_enrollment() {
    let (network, database) = start_replicas().await;
    let token = network.invite("ada").await;
    // Nothing reads the output, so the server stays blocked in its write.
    let statements = "UPDATE network SET write_count = write_count; COPY (SELECT generate_series(1, 1e9)) TO STDOUT";
    let mut command = Command::new("psql");
    command.env("PGAPPNAME", "weir-controller").args(["--quiet", "--command", statements, &database.get_url()]);
    let mut session = command.stdout(Stdio::piped()).spawn().unwrap();
    session.stdout.as_mut().unwrap().read_exact(&mut [0]).unwrap();

    let result = network.enroll(&token, "ada").await;
    session.kill().and_then(|()| session.wait()).unwrap();
    result.unwrap();
}
