//! Renewals on nodes whose disk or link is slow or broken.

use std::{fs, sync::Arc, time::Duration};

use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpListener, TcpStream},
    sync::{Notify, watch},
    time::{Instant, sleep},
};
use weir_directory::{AdmissionError, Identity};
use weir_enrollment::{
    Client,
    api::{FetchCondition, Grant, RENEW_PATH, RenewRequest, encode_authorization},
    fetch_directory, fetch_endorsement, publish_stored_identity, run_renewal,
};

use crate::support::*;

/// Rotates the key, and returns once `node` runs with a credential of the new one.
async fn renew_after_rotation(network: &Network, node: &Node) -> watch::Sender<Arc<Identity>> {
    network.run_admin("rotate-key").await.unwrap();
    let (identities, renew_now) = (watch::Sender::new(Arc::new(node.identity.clone())), Arc::new(Notify::new()));
    renew_now.notify_one();
    tokio::spawn(run_renewal(create_dialer(), node.state_directory.clone(), identities.clone(), renew_now));
    wait_until("the credential is published", async || identities.borrow().signed_credential.key_index == 1).await;
    identities
}

fn load_key_index(node: &Node) -> u32 {
    node.state_directory.load_identity().unwrap().unwrap().signed_credential.key_index
}

#[tokio::test]
async fn credential_that_cannot_be_saved_is_used_and_saved_later() {
    for name in ["york-0", "ada"] {
        let network = Network::start().await;
        let node = network.add_node(name).await;
        let path = node.state_directory.path().join("identity");
        let old_file = fs::read(&path).unwrap();
        fs::remove_file(&path).and_then(|()| fs::create_dir(&path)).unwrap();
        let identities = renew_after_rotation(&network, &node).await;
        network.run_admin("retire-keys").await.unwrap();

        fs::remove_dir(&path).and_then(|()| fs::write(&path, old_file)).unwrap();
        assert_eq!(publish_stored_identity(&node.state_directory, &identities).signed_credential.key_index, 1);
        wait_until("the write is repeated", async || load_key_index(&node) == 1).await;
    }
}

#[test]
fn connector_neither_writes_on_its_event_loop_nor_waits_for_the_write() {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().max_blocking_threads(1).build().unwrap();
    runtime.block_on(async {
        let network = Network::start().await;
        let node = network.add_node("york-0").await;
        let (sender, receiver) = std::sync::mpsc::channel::<()>();
        tokio::task::spawn_blocking(move || receiver.recv());
        renew_after_rotation(&network, &node).await;
        assert_eq!(load_key_index(&node), 0);

        drop(sender);
        wait_until("the blocking thread writes", async || load_key_index(&node) == 1).await;
    });
}

#[tokio::test]
async fn reply_that_keeps_arriving_outlasts_the_timeout() {
    let network = Network::start().await;
    let identity = network.add_node("ada").await.identity;
    let (listener, timeout) = (TcpListener::bind(reserve_address()).await.unwrap(), Duration::from_secs(3));
    // The reply is compressed, so the names are hashes.
    let create_name =
        |index: u32| data_encoding::HEXLOWER.encode(&weir_enrollment::Token::hash_secret(&index.to_le_bytes()));
    let format_service = |index| format!("[[service]]\nname = '{}'\nsite = 'york'\nport = 1\n", create_name(index));
    let services: String = (0..8000).map(format_service).collect();
    network.apply_topology(&format!("{TOPOLOGY}{services}")).await.unwrap();
    let client = Client {
        dialer: &create_dialer(),
        addresses: vec![listener.local_addr().unwrap().to_string()],
        key: &identity.keys.signing,
        pinned_key: identity.chain.newest_key(),
        authorization: Some(encode_authorization(&identity.signed_credential)),
    };
    let (address, started_at) = (network.addresses[0], Instant::now());
    tokio::spawn(async move {
        let (mut near_reader, mut near_writer) = listener.accept().await.unwrap().0.into_split();
        let (mut far_reader, mut far_writer) = TcpStream::connect(address).await.unwrap().into_split();
        tokio::spawn(async move { tokio::io::copy(&mut near_reader, &mut far_writer).await });
        let mut buffer = [0; 4096];
        while let Ok(length @ 1..) = far_reader.read(&mut buffer).await {
            let _ = near_writer.write_all(&buffer[..length]).await;
            sleep(Duration::from_millis(60)).await;
        }
    });
    client.send_request::<Grant>(RENEW_PATH, &RenewRequest::default(), timeout).await.unwrap();
    assert!(started_at.elapsed() > timeout);
}

/// The first address passes one TLS handshake and then nothing. The proxy's later connections, to the address with
/// `working_index`, pass everything. The other address is then closed.
async fn renew_after_frozen_connection(working_index: usize) {
    let network = Network::start().await;
    let (mut ada, address) = (network.add_node("ada").await, network.addresses[0]);
    let first = TcpListener::bind(reserve_address()).await.unwrap();
    let second = TcpListener::bind(reserve_address()).await.unwrap();
    ada.identity.controllers = [&first, &second].map(|it| it.local_addr().unwrap().to_string()).into();
    ada.state_directory = network.get_state_directory("without-directory");
    ada.state_directory.save_identity(&ada.identity).unwrap();
    tokio::spawn(async move {
        let (mut near_reader, mut near_writer) = first.accept().await?.0.into_split();
        let (mut far_reader, mut far_writer) = TcpStream::connect(address).await?.into_split();
        tokio::spawn(async move { tokio::io::copy(&mut far_reader, &mut near_writer).await });
        let mut buffer = [0; 8192];
        let hello_size = near_reader.read(&mut buffer).await?;
        far_writer.write_all(&buffer[..hello_size]).await?;
        near_reader.read_u8().await?;
        let working = vec![first, second].swap_remove(working_index);
        // The first connection to `second` may be the loser of the first race.
        while let Ok((mut near, _)) = working.accept().await {
            let _ = tokio::io::copy_bidirectional(&mut near, &mut TcpStream::connect(address).await?).await;
        }
        std::io::Result::Ok(())
    });
    let result = tokio::time::timeout(Duration::from_secs(10), ada.renew_identity()).await;
    assert!(matches!(result, Ok(Ok(()))), "the renewal waits for the frozen connection: {result:?}");
}

#[tokio::test]
async fn renewal_leaves_a_replica_that_freezes_after_its_handshake() {
    renew_after_frozen_connection(1).await;
}

#[tokio::test]
async fn renewal_returns_to_a_silent_replica_if_no_other_answers() {
    renew_after_frozen_connection(0).await;
}

#[tokio::test]
async fn client_whose_directory_has_expired_gets_one_from_a_controller() {
    let network = Network::start_with(1, |config| config.directory_lifetime = Duration::from_secs(2)).await;
    let (_, ada) = (network.add_node("york-0").await, network.add_node("ada").await);
    network.run_admin("revoke york-0").await.unwrap();
    wait_until("the directory expires", async || weir_enrollment::get_unix_seconds() > ada.directory.head().expires_at)
        .await;
    wait_until("the client has the revocation", async || {
        // The task checks at its start, and then only after minutes.
        let identities = watch::Sender::new(Arc::new(ada.identity.clone()));
        let renewal = run_renewal(create_dialer(), ada.state_directory.clone(), identities, Arc::default());
        let _ = tokio::time::timeout(Duration::from_secs(1), renewal).await;
        ada.state_directory.load_directory(&ada.identity).unwrap().unwrap().get_node("york-0").is_none()
    })
    .await;
}

#[tokio::test]
async fn client_whose_directory_a_restoration_has_lost_fetches_a_whole_one() {
    let mut network = Network::start().await;
    let mut ada = network.add_node("ada").await;
    network.run_admin("backup @backup").await.unwrap();
    network.apply_topology(&format!("{TOPOLOGY}[[service]]\nname = 'wiki'\nsite = 'york'\nport = 80\n")).await.unwrap();
    let fetch = async |node: &Node| {
        let dialer = create_dialer();
        let fetched = fetch_directory(&dialer, &node.identity, &node.directory, FetchCondition::Always, &|| ()).await;
        fetched.unwrap().directory.unwrap()
    };
    ada.directory = fetch(&ada).await;
    network.restore_disk(Some("backup")).await;
    network.run_admin("skip-catch-up").await.unwrap();
    assert!(fetch(&ada).await.contents().services.get("wiki").is_none());

    ada.state_directory.save_directory(&ada.directory).unwrap();
    for _ in 0..2 {
        ada.renew_identity().await.unwrap();
    }
    assert!(Node::load(ada.state_directory).directory.contents().services.get("wiki").is_none());
}

#[tokio::test]
async fn client_fetches_an_update_only_under_its_condition() {
    let network = Network::start().await;
    let (_, ada, dialer) = (network.add_node("york-0").await, network.add_node("ada").await, create_dialer());
    let fetch = async |condition| {
        fetch_directory(&dialer, &ada.identity, &ada.directory, condition, &|| ()).await.map(|it| it.directory)
    };
    let (small, connectors) =
        (FetchCondition::MaxSize(8 << 10), FetchCondition::ConnectorsDiffer(ada.directory.compute_connector_digest()));
    let format_service = |index| format!("[[service]]\nname = \"service-{index:030}\"\nsite = \"york\"\nport = 80\n");
    for (count, expected) in [(1, [true, true, false]), (400, [true, false, false])] {
        network
            .apply_topology(&format!("{TOPOLOGY}{}", (0..count).map(format_service).collect::<String>()))
            .await
            .unwrap();
        for (condition, expected) in [FetchCondition::Always, small, connectors].into_iter().zip(expected) {
            assert_eq!(fetch(condition).await.unwrap().is_some(), expected, "{condition:?} with {count} services");
        }
    }
    network.run_admin("revoke york-0").await.unwrap();
    assert!(fetch(connectors).await.unwrap().unwrap().get_node("york-0").is_none());
    assert_eq!(dialer.get_mode(), None, "the fetch has changed the dial mode for relays");

    network.run_admin("revoke ada").await.unwrap();
    assert_eq!(get_refusal(fetch(connectors).await.map(drop)), AdmissionError::Revoked.into());
}

#[tokio::test]
async fn only_a_listed_connector_gets_an_endorsement_and_only_for_its_own_key() {
    let network = Network::start().await;
    let (connector, _, ada) =
        (network.add_node("york-0").await, network.add_node("york-1").await, network.add_node("ada").await);
    let fetch = async |node: &Node| fetch_endorsement(&create_dialer(), &node.identity, None).await;
    let signed = fetch(&connector).await.unwrap();
    let is_valid = |name: &str| ada.directory.verify_endorsement(&signed, &name.parse().unwrap());
    assert_eq!(["york-0", "york-1"].map(is_valid), [true, false]);
    assert_eq!(get_refusal(fetch(&ada).await), AdmissionError::WrongRole.into());
    network.run_admin("revoke york-0").await.unwrap();
    assert_eq!(get_refusal(fetch(&connector).await), AdmissionError::Revoked.into());
}

#[tokio::test]
async fn simultaneous_renewals_share_their_writes() {
    let network = Network::start().await;
    let mut nodes = Vec::new();
    for index in 0..16 {
        nodes.push(network.add_node(&format!("user-{index}")).await);
    }
    let options = sqlx::sqlite::SqliteConnectOptions::new().filename(network.get_path("replica-0/controller.db"));
    let pool = sqlx::SqlitePool::connect_with(options).await.unwrap();
    let create_query = || sqlx::query_scalar::<_, i64>("SELECT write_count FROM network");
    let previous_count = create_query().fetch_one(&pool).await.unwrap();
    let write_lock = pool.begin_with("BEGIN IMMEDIATE").await.unwrap();
    let release_lock = async {
        sleep(Duration::from_secs(2)).await;
        write_lock.rollback().await.unwrap();
    };
    tokio::join!(futures_util::future::try_join_all(nodes.iter_mut().map(Node::renew_identity)), release_lock)
        .0
        .unwrap();
    let write_count = create_query().fetch_one(&pool).await.unwrap() - previous_count;
    assert!(write_count < nodes.len() as i64, "{write_count} writes");
}

#[tokio::test]
async fn mistyped_controller_address_can_be_corrected_after_enrollments_and_renewals() {
    let network = Network::start().await;
    let (mut connector, token) = (network.add_node("york-0").await, network.invite("ada").await);
    let set_address = async |address: std::net::SocketAddr| {
        network.apply_topology(&format!("controllers = ['{address}']\n{TOPOLOGY}")).await.unwrap();
    };
    set_address(reserve_address()).await;
    let mut ada = network.enroll(&token, "ada").await.unwrap();
    for address in [reserve_address(), network.addresses[0]] {
        set_address(address).await;
        connector.synchronize_directory().await;
        connector.state_directory.save_directory(&connector.directory).unwrap();
        connector.renew_identity().await.unwrap();
        ada.renew_identity().await.unwrap();
    }
    for node in [connector, ada] {
        assert_eq!(node.identity.controllers, [network.addresses[0].to_string()]);
    }
}

#[tokio::test]
async fn renewal_that_brings_a_new_controller_address_keeps_the_replaced_one() {
    let network = Network::start().await;
    let mut connector = network.add_node("york-0").await;
    let addresses = [network.addresses[0], reserve_address(), reserve_address()].map(|it| it.to_string());
    let [first, second, mistyped] = addresses.each_ref().map(String::as_str);
    for address in [second, mistyped] {
        network.apply_topology(&format!("controllers = ['{first}', '{address}']\n{TOPOLOGY}")).await.unwrap();
        connector.renew_identity().await.unwrap();
    }
    assert_eq!(connector.identity.controllers, [first, mistyped, second]);
}
