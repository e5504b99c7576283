use std::{fs, os::unix::fs::PermissionsExt, sync::Arc, time::Duration};

use tokio::{
    net::{TcpListener, TcpStream},
    sync::{Notify, watch},
    time::{sleep, timeout},
};
use tokio_rustls::{TlsAcceptor, rustls};
use weir_controller::{Controller, MAX_GROUP_COUNT, MintRequest};
use weir_directory::{AdmissionError, Authority, Credential, MAX_CREDENTIAL_SIZE, NodeKeys, Role, Signed, SigningKey};
use weir_enrollment::{Error, Token, api::Refusal, poll_directory, run_renewal};
use weir_transport::{DialError, LINK_ALPN, Mode};

use crate::support::*;

#[tokio::test]
async fn enrolls_every_role_and_applies_policy() {
    let network = Network::start().await;
    let (mut relay, connector) = (network.add_node("relay-0").await, network.add_node("york-0").await);
    relay.synchronize_directory().await;
    let (field, ops) = (network.add_node("Ada --group field").await, network.add_node("bo --group ops").await);

    assert_eq!(relay.directory.version(), field.directory.version(), "an enrollment changes the directory");
    assert_eq!(connector.identity.credential().role, Role::Connector);
    for node in [&relay, &connector, &field, &ops] {
        assert_eq!(relay.admit_node(node), Ok(()));
    }
    assert!(connector.is_authorized(&field, "tickets") && !connector.is_authorized(&field, "ssh"));
    assert!(connector.is_authorized(&ops, "tickets") && connector.is_authorized(&ops, "ssh"));
    for directory in ["Ada", "replica-0"] {
        for entry in fs::read_dir(network.get_path(directory)).unwrap().flatten() {
            assert_eq!(entry.metadata().unwrap().permissions().mode() & 0o077, 0, "{:?}", entry.path());
        }
    }
}

#[tokio::test]
async fn token_is_single_use_but_survives_a_lost_reply() {
    let network = Network::start().await;
    let token = network.invite("ada").await;
    let first = network.enroll(&format!("  {token}\r\n"), "ada").await.unwrap();
    fs::remove_file(network.get_path("ada/identity")).unwrap();

    let retried = network.enroll(&token, "ada").await.unwrap();
    assert_eq!(retried.identity.credential().keys, first.identity.credential().keys);
    assert_eq!(get_refusal(network.enroll(&token, "other").await), Refusal::TokenUsed);
    let secret = token.parse::<Token>().unwrap().secret;
    network.run_admin("backup @backup.db").await.unwrap();
    let database = fs::read(network.get_path("backup.db")).unwrap();
    let is_stored = |bytes: &[u8]| database.windows(bytes.len()).any(|window| window == bytes);
    assert!(!is_stored(&Token::hash_secret(&secret)) && !is_stored(&secret));
}

#[tokio::test]
async fn refuses_expired_replaced_revoked_and_altered_tokens() {
    let network = Network::start().await;
    let expired = network.invite("ada --lifetime 1s").await;
    let (replaced, revoked) = (network.invite("bo").await, network.invite("cy").await);
    let mut altered: Token = network.invite("bo").await.parse().unwrap();
    altered.secret[0] ^= 1;
    network.run_admin("revoke cy").await.unwrap();
    sleep(Duration::from_secs(1)).await;

    assert_eq!(get_refusal(network.enroll(&expired, "node").await), Refusal::TokenExpired);
    for token in [replaced, revoked, altered.to_string()] {
        assert_eq!(get_refusal(network.enroll(&token, "node").await), Refusal::InvalidToken);
    }
    altered.pinned_key = NodeKeys::generate(&mut rand::rng()).public_keys().signing;
    assert!(matches!(network.enroll(&altered.to_string(), "node").await, Err(Error::Dial(DialError::WrongKey { .. }))));
}

#[tokio::test]
async fn keeps_an_existing_identity_unless_it_is_re_enrolled() {
    let (network, other_network) = tokio::join!(Network::start(), Network::start());
    let mut relay = network.add_node("relay-0").await;
    let old = network.add_node("ada --group ops").await;
    let other_name = network.invite("bo").await;
    for token in [&other_name, &other_network.invite("ada").await] {
        assert!(matches!(network.enroll(token, "ada").await, Err(Error::IdentityExists { .. })));
    }
    assert!(network.run_admin("invite ada").await.unwrap_err().contains("--re-enroll"));

    let new = network.add_node("ada --re-enroll --group field").await;
    relay.synchronize_directory().await;
    assert_ne!(new.identity.credential().keys, old.identity.credential().keys);
    assert_eq!((relay.admit_node(&old), relay.admit_node(&new)), (Err(AdmissionError::Revoked), Ok(())));
    let replaced = weir_enrollment::replace_identity(&create_dialer(), &other_name, &new.state_directory).await;
    assert_eq!(replaced.unwrap().name().as_str(), "bo");
}

#[tokio::test]
async fn revocation_and_regrouping_answer_a_waiting_poll() {
    let network = Network::start().await;
    let mut relay = network.add_node("relay-0").await;
    let mut ada = network.add_node("ada --group ops").await;
    relay.synchronize_directory().await;
    assert!(!relay.poll_directory(Duration::from_millis(50)).await.unwrap());

    let (changed, _) =
        tokio::join!(relay.poll_directory(Duration::from_secs(30)), network.run_admin("set-groups ada field"));
    assert!(changed.unwrap() && !relay.is_authorized(&ada, "ssh") && relay.is_authorized(&ada, "tickets"));
    ada.renew_identity().await.unwrap();
    assert_eq!(ada.identity.credential().groups, [*relay.directory.contents().groups.get("field").unwrap()]);

    let (changed, _) = tokio::join!(relay.poll_directory(Duration::from_secs(30)), network.run_admin("revoke ada"));
    assert!(changed.unwrap());
    assert_eq!(relay.admit_node(&ada), Err(AdmissionError::Revoked));
    assert_eq!(get_refusal(ada.renew_identity().await), AdmissionError::Revoked.into());
    network.run_admin("revoke relay-0").await.unwrap();
    assert_eq!(get_refusal(relay.poll_directory(Duration::ZERO).await), AdmissionError::Revoked.into());
}

#[tokio::test]
async fn refuses_polls_with_a_client_edited_or_borrowed_credential() {
    let network = Network::start().await;
    let (relay, client) = (network.add_node("relay-0").await, network.add_node("ada").await.identity);
    let (mut edited, mut borrowed) = (client.clone(), client.clone());
    let credential = Credential { role: Role::Relay, ..client.credential().clone() };
    edited.signed_credential.credential =
        Signed::from_value(credential, client.signed_credential.credential.signature());
    borrowed.signed_credential = relay.identity.signed_credential;
    for (identity, expected) in [
        (client, AdmissionError::WrongRole),
        (edited, AdmissionError::InvalidSignature),
        (borrowed, AdmissionError::KeyMismatch),
    ] {
        assert_eq!(
            get_refusal(poll_directory(&create_dialer(), &identity, None, None, Duration::ZERO).await),
            expected.into()
        );
    }
}

#[tokio::test]
async fn expired_credential_renews_only_within_the_grace_period() {
    let mut network = Network::start_with(1, |config| config.credential_lifetime = Duration::from_secs(1)).await;
    let mut ada = network.add_node("ada").await;
    sleep(Duration::from_secs(1)).await;
    assert_eq!(ada.admit_node(&ada), Err(AdmissionError::Expired));
    ada.renew_identity().await.unwrap();
    assert_eq!(network.query_admin("audit ada --limit 1").await[0]["action"], "renew-expired");

    network.stop_replica(0).await;
    network.config.renewal_grace_period = Duration::ZERO;
    network.start_without_relays().await;
    sleep(Duration::from_secs(1)).await;
    assert_eq!(network.get_state("ada").await, "expired");
    assert_eq!(get_refusal(ada.renew_identity().await), Refusal::GracePeriodEnded);
}

#[tokio::test]
async fn credential_and_directory_renew_by_themselves_after_an_outage() {
    let shorten_lifetimes = |config: &mut weir_controller::ControllerConfig| {
        (config.credential_lifetime, config.directory_lifetime) = (Duration::from_secs(3), Duration::from_secs(3));
    };
    let mut network = Network::start_with(1, shorten_lifetimes).await;
    let ada = network.add_node("ada").await;
    network.stop_replica(0).await;
    let (sender, mut identities) = watch::channel(Arc::new(ada.identity.clone()));
    tokio::spawn(run_renewal(create_dialer(), ada.state_directory.clone(), sender, Arc::default()));
    sleep(Duration::from_secs(3)).await;
    network.start_without_relays().await;

    timeout(Duration::from_secs(30), identities.changed()).await.unwrap().unwrap();
    assert!(identities.borrow().credential().expires_at > ada.identity.credential().expires_at);
    let is_resigned = async || network.get_version().await > ada.directory.version();
    wait_until("the directory is signed again", is_resigned).await;
}

#[tokio::test]
async fn rotation_keeps_nodes_working_and_retirement_refuses_old_credentials() {
    let network = Network::start().await;
    let (mut relay, mut ada) = (network.add_node("relay-0").await, network.add_node("ada").await);
    let earlier_token = network.invite("bo").await;
    let (sender, mut identities) = watch::channel(Arc::new(ada.identity.clone()));
    let renew_now = Arc::new(Notify::new());
    tokio::spawn(run_renewal(create_dialer(), ada.state_directory.clone(), sender, renew_now.clone()));
    network.run_admin("rotate-key").await.unwrap();
    relay.synchronize_directory().await;
    assert_eq!(relay.admit_node(&ada), Ok(()));

    // The relay's renewal sees the new key in its cached directory.
    relay.state_directory.save_directory(&relay.directory).unwrap();
    let (sender, mut relay_identities) = watch::channel(Arc::new(relay.identity.clone()));
    tokio::spawn(run_renewal(create_dialer(), relay.state_directory.clone(), sender, Arc::default()));
    let is_renewed = relay_identities.wait_for(|identity| identity.signed_credential.key_index == 1);
    timeout(Duration::from_secs(30), is_renewed).await.unwrap().unwrap();

    assert!(network.run_admin("retire-keys").await.unwrap_err().contains("1, among them \"ada\""));
    network.run_admin("retire-keys --force").await.unwrap();
    relay.synchronize_directory().await;
    assert_eq!(relay.admit_node(&ada), Err(AdmissionError::RetiredKey));
    renew_now.notify_one();
    timeout(Duration::from_secs(30), identities.changed()).await.unwrap().unwrap();
    ada.identity = (**identities.borrow()).clone();
    assert_eq!(relay.admit_node(&ada), Ok(()));
    assert_eq!(relay.admit_node(&network.enroll(&earlier_token, "bo").await.unwrap()), Ok(()));
}

#[tokio::test]
async fn enrolls_through_a_tls_interceptor() {
    let network = Network::start().await;
    let (listener, controller_address) = (TcpListener::bind("127.0.0.1:0").await.unwrap(), network.addresses[0]);
    let mut token: Token = network.invite("ada").await.parse().unwrap();
    token.controllers = vec![listener.local_addr().unwrap().to_string()];
    let certified = rcgen::generate_simple_self_signed(["interceptor".to_owned()]).unwrap();
    let key = rustls::pki_types::PrivatePkcs8KeyDer::from(certified.signing_key.serialize_der());
    let config = rustls::ServerConfig::builder_with_provider(Arc::new(rustls::crypto::aws_lc_rs::default_provider()));
    let config = config.with_safe_default_protocol_versions().unwrap().with_no_client_auth();
    let acceptor =
        TlsAcceptor::from(Arc::new(config.with_single_cert(vec![certified.cert.der().clone()], key.into()).unwrap()));
    // Answers Weir's own TLS with a foreign certificate, and passes ordinary HTTPS.
    let intercept = async move |mut stream: TcpStream| {
        let mut hello = [0; 4096];
        let length = stream.peek(&mut hello).await?;
        if hello[..length].windows(LINK_ALPN.len()).any(|window| window == LINK_ALPN) {
            return acceptor.accept(stream).await.map(drop);
        }
        tokio::io::copy_bidirectional(&mut stream, &mut TcpStream::connect(controller_address).await?).await.map(drop)
    };
    let serve_connections = async {
        loop {
            let _ = intercept(listener.accept().await.unwrap().0).await;
        }
    };

    let (dialer, token, state_directory) = (create_dialer(), token.to_string(), network.get_state_directory("ada"));
    tokio::select! {
        identity = weir_enrollment::enroll(&dialer, &token, &state_directory) => assert_eq!(identity.unwrap().name().as_str(), "ada"),
        () = serve_connections => {}
    }
    assert!(dialer.get_mode().is_some_and(Mode::uses_websocket));
}

#[tokio::test]
async fn mints_identities_beside_a_running_controller() {
    let network = Network::start().await;
    let mut relay = network.add_node("relay-0").await;
    let controller = Controller::open(network.config.clone(), network.get_state_directory("replica-0")).await.unwrap();
    let groups: Vec<_> = (0..=MAX_GROUP_COUNT).map(|index| format!("group-{index}")).collect();
    let topology = TOPOLOGY.replace(r#""field", "ops""#, &format!(r#""field", "ops", "{}""#, groups.join(r#"", ""#)));
    controller.apply_topology(&topology).await.unwrap();
    let create_request = |index: usize, group_count| MintRequest {
        name: format!("{index:064}").parse().unwrap(),
        groups: groups[..group_count].iter().map(|group| group.parse().unwrap()).collect(),
    };

    assert!(controller.mint_identities(vec![create_request(0, MAX_GROUP_COUNT + 1)]).await.is_err());
    let identities =
        controller.mint_identities((0..600).map(|index| create_request(index, MAX_GROUP_COUNT)).collect()).await;
    relay.synchronize_directory().await;
    assert!(relay.directory.contents().groups.get("group-0").is_some());
    for (index, identity) in identities.unwrap().iter().enumerate() {
        assert_eq!(identity.name(), &create_request(index, 0).name);
        assert_eq!(identity.credential().keys, identity.keys.public_keys());
        assert_eq!(relay.directory.admit(&identity.signed_credential, weir_enrollment::get_unix_seconds()), Ok(()));
        assert!(weir_directory::encode(&identity.signed_credential).len() <= MAX_CREDENTIAL_SIZE);
    }
}

#[tokio::test]
async fn used_token_renews_an_expired_credential_only_while_it_is_valid_and_with_an_audit_entry() {
    let network = Network::start_with(1, |config| config.credential_lifetime = Duration::from_secs(1)).await;
    let tokens = [network.invite("ada").await, network.invite("bo --lifetime 4s").await];
    tokio::try_join!(network.enroll(&tokens[0], "ada"), network.enroll(&tokens[1], "bo")).unwrap();
    sleep(Duration::from_secs(4)).await;

    network.enroll(&tokens[0], "ada").await.unwrap();
    assert_eq!(network.query_admin("audit ada --limit 1").await[0]["action"], "renew-expired");
    assert_eq!(get_refusal(network.enroll(&tokens[1], "bo").await), Refusal::TokenExpired);
}

#[tokio::test]
async fn node_cannot_poll_after_the_grace_period() {
    let network = Network::start_with(1, |config| {
        (config.credential_lifetime, config.renewal_grace_period) = (Duration::from_secs(1), Duration::ZERO);
    });
    let network = network.await;
    let mut relay = network.add_node("relay-0").await;
    sleep(Duration::from_secs(1)).await;
    assert_eq!(get_refusal(relay.poll_directory(Duration::ZERO).await), Refusal::GracePeriodEnded);
}

#[tokio::test]
async fn new_token_gets_new_keys_despite_damaged_or_lost_files() {
    let network = Network::start().await;
    let Node { mut identity, state_directory, .. } = network.add_node("ada").await;
    for (file, text) in [("identity", Some("damaged")), ("identity", None), ("enrollment", Some("damaged"))] {
        let (path, token) = (state_directory.path().join(file), network.invite("ada --re-enroll").await);
        text.map_or_else(|| fs::remove_file(&path), |text| fs::write(&path, text)).unwrap();
        let previous_keys = identity.credential().keys;
        identity = weir_enrollment::replace_identity(&create_dialer(), &token, &state_directory).await.unwrap();
        assert_ne!(identity.credential().keys, previous_keys, "{file}");
    }
}

#[tokio::test]
async fn revoked_node_needs_re_enroll_unless_it_is_added_again() {
    let network = Network::start().await;
    network.add_node("york-0").await;
    network.run_admin("revoke york-0").await.unwrap();
    network.apply_topology(&TOPOLOGY.replace("\"york\"", "\"leeds\"")).await.unwrap();
    assert!(network.run_admin("invite york-0").await.unwrap_err().contains("--re-enroll"));
    network.apply_topology(&TOPOLOGY.replace("york-0", "york-1")).await.unwrap();
    network.apply_topology(TOPOLOGY).await.unwrap();
    network.add_node("york-0").await;
}

#[tokio::test]
async fn key_chain_that_exceeds_a_handshake_message_locks_nobody_out() {
    let mut network = Network::start().await;
    let mut ada = network.add_node("ada").await;
    let state_directory = network.get_state_directory("replica-0");
    for _ in 0..2 {
        network.stop_replica(0).await;
        let (storage_key, mut authority): ([u8; 32], Authority) =
            state_directory.load_file("network-key").unwrap().unwrap();
        (0..400).for_each(|_| authority.rotate_key(SigningKey::generate(&mut rand::rng())));
        state_directory.save_file("network-key", &(storage_key, authority)).unwrap();
        network.start_without_relays().await;
        network.run_admin("rotate-key").await.unwrap();
        ada.renew_identity().await.unwrap();
    }
    network.add_node("ada --re-enroll").await;
}

#[tokio::test]
async fn lowered_directory_lifetime_takes_effect_at_the_start() {
    let mut network = Network::start().await;
    network.stop_replica(0).await;
    network.config.directory_lifetime = Duration::from_secs(3600);
    network.start_without_relays().await;
    wait_until("the directory is signed again", async || {
        let expires_at = network.query_admin("status").await["directory_expires_at"].as_u64().unwrap();
        expires_at <= weir_enrollment::get_unix_seconds() + 3600
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn simultaneous_enrollments_share_their_directories() {
    let network = Network::start().await;
    let names: String = (0..40_000).map(|index| format!(" former-{index}")).collect();
    network.run_admin(&format!("revoke --force{names}")).await.unwrap();
    let names: String = (0..32).map(|index| format!(" user-{index}")).collect();
    let reply = network.query_admin(&format!("invite{names}")).await;
    let enrollments = reply["tokens"]
        .as_array()
        .unwrap()
        .iter()
        .map(|issued| network.enroll(issued["token"].as_str().unwrap(), issued["name"].as_str().unwrap()));
    let nodes = futures_util::future::try_join_all(enrollments).await.unwrap();
    let versions: std::collections::BTreeSet<_> = nodes.iter().map(|node| node.directory.version()).collect();
    assert!(versions.len() <= nodes.len() / 2, "{} directories", versions.len());
    assert_eq!(network.query_admin("audit user-7 --limit 1").await[0]["actor"], "user-7");
}
