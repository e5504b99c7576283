//! What `status`, `show` and `access` derive from the nodes' reports.

use std::time::Duration;

use serde_json::{Value, json};
use weir_directory::{
    Identity, SessionSummary,
    access::{AccessEvent, StreamAccess, StreamEnd},
};
use weir_enrollment::{Client, get_unix_seconds};

use crate::support::{postgresql::PostgreSql, *};

fn list_fields(rows: &Value, key: &str) -> Vec<String> {
    rows.as_array().unwrap().iter().filter_map(|row| Some(row[key].as_str()?.into())).collect()
}

async fn check_last_contact(database: Option<String>) {
    let network = Network::start_with(1, |config| config.database = database).await;
    let (connector, ada, bo) =
        (network.add_node("york-0").await, network.add_node("ada").await, network.add_node("bo").await);
    let events = vec![(&ada, create_stream_event(0, 3_600_000)), (&bo, create_stream_event(1, 3_600_000))];
    connector.send_access_events(events).await;
    let reported_at = get_unix_seconds();
    connector.send_report_with(Some(vec![ada.create_session(), ada.create_session()]), &[]).await;
    let online = network.query_admin("show ada").await;
    assert!(online["last_contact_at"].as_u64().unwrap() >= reported_at, "{online}");
    assert_eq!(online["devices"][0]["last_contact_at"], online["last_contact_at"]);

    // A connector of version 0.3.0 names no device.
    connector.send_report_with(Some(vec![SessionSummary { device: None, ..bo.create_session() }]), &[]).await;
    connector.send_report_with(Some(Vec::new()), &[]).await;
    let offline = network.query_admin("show ada").await;
    assert_eq!(offline["sessions"], json!([]));
    assert_eq!([&offline["last_contact_at"], &offline["devices"]], [&online["last_contact_at"], &online["devices"]]);
    let offline = network.query_admin("show bo").await;
    assert!(offline["last_contact_at"].as_u64().unwrap() >= reported_at, "{offline}");
    assert_eq!(list_fields(&offline["devices"], "device"), ["default"]);
}

#[tokio::test]
async fn last_contact_outlasts_the_session_on_sqlite() {
    check_last_contact(None).await;
}

#[tokio::test]
async fn last_contact_outlasts_the_session_on_postgresql() {
    let database = PostgreSql::start(reserve_address());
    check_last_contact(Some(database.get_url())).await;
}

#[tokio::test]
async fn site_is_offline_only_if_the_relays_have_no_link_to_its_connectors() {
    let network = Network::start().await;
    let relay = network.add_node("relay-0").await;
    network.add_node("york-0").await;
    network.invite("ada").await;
    for (peers, is_offline) in [(None, false), (Some(&[][..]), true), (Some(&["york-0"]), false)] {
        if let Some(peers) = peers {
            relay.send_report_with(None, peers).await;
        }
        let problems = &network.query_admin("status").await["problems"];
        assert_eq!(problems.get("sites offline").is_some(), is_offline, "{peers:?}: {problems}");
        assert_eq!(problems.get("connectors unreported").is_none(), is_offline, "{peers:?}: {problems}");
        let health = &network.query_admin("services").await[0]["health"];
        assert_eq!(health, if is_offline { "offline" } else { "unknown" });
        let text = network.run_admin("show ada").await.unwrap();
        assert!(text.contains(if is_offline { "no session" } else { "sessions unknown" }), "{text}");
    }
}

#[tokio::test]
async fn node_that_speaks_an_earlier_protocol_is_unreported() {
    let network = Network::start().await;
    let (connector, dialer) = (network.add_node("york-0").await, create_dialer());
    assert_eq!(network.query_admin("status").await["problems"]["sites offline"], json!(["york"]));
    let Identity { controllers: addresses, keys, chain, .. } = connector.identity;
    let client =
        Client { dialer: &dialer, addresses, key: &keys.signing, pinned_key: chain.newest_key(), authorization: None };
    client.send_request::<()>("/v1/poll", &(), Duration::from_secs(10)).await.unwrap_err();
    let problems = &network.query_admin("status").await["problems"];
    assert_eq!([&problems["sites offline"], &problems["connectors unreported"]], [&Value::Null, &json!(["york-0"])]);
}

#[tokio::test]
async fn device_keeps_its_name_after_its_revocation_and_differs_from_its_successor() {
    let mut network = Network::start().await;
    let (connector, laptop) = (network.add_node("york-0").await, network.add_node("ada").await);
    let tablet = network.enroll(&network.invite("ada --device tablet").await, "tablet").await.unwrap();
    network.run_admin("revoke ada --device tablet").await.unwrap();
    let successor = network.enroll(&network.invite("ada --re-enroll").await, "successor").await.unwrap();
    let devices = [&laptop, &tablet, &successor].into_iter().zip(0..);
    let events = devices.map(|(device, index)| (device, create_stream_event(index, 10 - index)));
    connector.send_access_events(events.collect()).await;
    let mut expected =
        [format!("default ({})", laptop.create_session().device.unwrap()), "tablet".into(), "default".into()];
    assert_eq!(list_fields(&network.query_admin("access").await, "device"), expected);

    network.run_admin("revoke ada").await.unwrap();
    network.stop_replica(0).await;
    network.start_without_relays().await;
    assert_eq!(list_fields(&network.query_admin("access").await, "device"), expected);
    expected.sort();
    assert_eq!(list_fields(&network.query_admin("show ada").await["devices"], "device"), expected);
    assert!(network.run_admin("sessions ad").await.unwrap_err().contains("is named ad"));
}

#[tokio::test]
async fn status_names_a_service_whose_target_another_service_denies_to_its_users() {
    let network = Network::start().await;
    network.add_node("ada --group field").await;
    let find_names = async |site: &str, target: &str| {
        let services = format!(
            "[[site]]\nname = 'leeds'\nconnectors = ['leeds-0']\n\
             [[service]]\nname = 'admin-page'\nsite = 'york'\nport = 8443\nhosts = ['10.0.0.5', 'db.corp.example']\n\
             [[service]]\nname = 'plant'\nsite = 'york'\nport = 8443\nhosts = ['10.1.0.0/16', 'plant.corp.example']\n\
             [[service]]\nname = 'portal'\nsite = '{site}'\nport = 443\ntarget = '{target}'\n\
             [[policy]]\ngroups = ['field']\nservices = ['portal']\n"
        );
        network.apply_topology(&format!("{TOPOLOGY}{services}")).await.unwrap();
        let mut status = network.query_admin("status").await;
        status["problems"]["services whose target another service denies to some users"].take()
    };
    for (site, target, is_denied) in [
        ("york", "10.0.0.5:8443", true),
        ("york", "db.corp.example:8443", true),
        ("york", "10.0.0.5", false),
        ("york", "10.0.0.6:8443", false),
        ("york", "10.1.0.5:8443", false),
        ("york", "plant.corp.example:8443", false),
        ("leeds", "10.0.0.5:8443", false),
    ] {
        let expected = if is_denied { json!(["portal"]) } else { Value::Null };
        assert_eq!(find_names(site, target).await, expected, "{target} at {site}");
    }
    network.run_admin("set-groups ada field ops").await.unwrap();
    assert_eq!(find_names("york", "10.0.0.5:8443").await, Value::Null);
}

#[tokio::test]
async fn failure_of_one_host_is_not_shown_as_that_of_its_service() {
    let network = Network::start().await;
    let service = "[[service]]\nname = 'plant'\nsite = 'york'\nport = 80\nhosts = ['*.plant.example']\n";
    network.apply_topology(&format!("{TOPOLOGY}{service}")).await.unwrap();
    let (connector, ada) = (network.add_node("york-0").await, network.add_node("ada").await);
    let create_refusal = |(index, service, destination): (u64, &str, &str)| {
        let AccessEvent::Stream(access) = create_stream_event(index, 0) else { unreachable!() };
        let reason = "service_down".parse().ok();
        let end = Some(StreamEnd { is_refused: true, reason, uploaded_bytes: 0, downloaded_bytes: 0 });
        let (service, destination) = (service.parse().unwrap(), destination.parse().ok());
        (&ada, AccessEvent::Stream(StreamAccess { service, destination, end, ..access }))
    };
    let refusals = [(0, "plant", "typo.plant.example:80"), (1, "ssh", "ssh.weir:22")].map(create_refusal);
    connector.send_access_events(refusals.into()).await;
    let reasons = list_fields(&network.query_admin("show ada").await["errors"], "reason");
    assert_eq!(reasons, ["host_unavailable typo.plant.example:80", "service_down"]);
}

#[tokio::test]
async fn report_from_the_future_shows_neither_a_working_node_nor_a_session() {
    let network = Network::start().await;
    let (connector, ada) = (network.add_node("york-0").await, network.add_node("ada").await);
    connector.send_report_with(Some(vec![ada.create_session()]), &[]).await;
    assert_eq!(list_fields(&network.query_admin("sessions").await, "identity"), ["ada"]);
    let statements = "UPDATE node_reports SET received_at = received_at + 3600; \
                      UPDATE session_reports SET received_at = received_at + 3600";
    execute_sqlite(&network.get_path("replica-0/controller.db"), statements).await;
    assert_eq!(list_fields(&network.query_admin("nodes").await, "health").last().unwrap(), "unreported");
    assert_eq!(network.query_admin("sessions").await, json!([]));
}

#[tokio::test]
async fn list_shows_a_provisional_expiry_and_an_admin_of_a_retired_key() {
    let network = Network::start().await;
    let (ada, mut relay) = (network.add_node("ada").await, network.add_node("relay-0").await);
    // The relay is expected to return, and does not.
    relay.poll_directory(std::time::Duration::from_millis(50)).await.unwrap();
    for node in [ada, network.add_node("bo").await] {
        let (credential, name) = (node.identity.credential(), node.identity.name());
        assert_eq!(credential.expires_at, credential.issued_at + 3600);
        assert_eq!(network.query_admin(&format!("devices {name}")).await[0]["expires_at"], credential.expires_at);
    }
    for command in ["add-admin grace --output @grace", "rotate-key", "retire-keys --force"] {
        network.run_admin(command).await.unwrap();
    }
    let admins = network.query_admin("list admins").await;
    for admin in admins.as_array().unwrap() {
        assert_eq!(admin["state"], if admin["name"] == "grace" { "expired" } else { "enrolled" }, "{admins}");
    }
}
