//! A technician's devices, and grants that expire.

use serde_json::{Value, json};
use weir_directory::AdmissionError;

use crate::{
    merge::{restore_and_fork, restore_and_recover},
    staff::sync_rows,
    support::*,
};

async fn add_device(network: &Network, device: &str, options: &str) -> Node {
    let token = network.invite(&format!("ada --device {device}{options}")).await;
    network.enroll(&token, &format!("{device}{}", options.len())).await.unwrap()
}

async fn list_devices(network: &Network) -> Vec<Value> {
    let rows = network.query_admin("devices ada").await;
    rows.as_array().unwrap().iter().map(|row| json!([row["device"], row["state"]])).collect()
}

#[tokio::test]
async fn each_device_is_revoked_and_replaced_alone() {
    let mut network = Network::start().await;
    let (mut relay, laptop) = (network.add_node("relay-0").await, network.add_node("ada --group field").await);
    let unused_token = network.invite("ada --device watch").await;
    let (mut tablet, phone) = (add_device(&network, "tablet", "").await, add_device(&network, "phone", "").await);
    assert!(network.run_admin("invite ada --device phone").await.unwrap_err().contains("--re-enroll"));
    assert_eq!(network.query_admin("devices ada").await[1]["version"], env!("CARGO_PKG_VERSION"));
    assert!(
        [&laptop, &tablet, &phone].iter().all(|it| relay.admit_node(it).is_ok() && relay.is_authorized(it, "tickets"))
    );

    for device in ["tablet", "watch"] {
        network.run_admin(&format!("revoke ada --device {device}")).await.unwrap();
    }
    let new_phone = add_device(&network, "phone", " --re-enroll").await;
    network.run_admin("set-groups ada ops").await.unwrap();
    restore_and_recover(&mut network, &mut relay, None).await;
    let revoked = Err(AdmissionError::Revoked);
    assert_eq!(
        [&laptop, &tablet, &phone, &new_phone].map(|it| relay.admit_node(it)),
        [Ok(()), revoked, revoked, Ok(())]
    );
    assert!(relay.is_authorized(&laptop, "ssh") && relay.is_authorized(&new_phone, "ssh"));
    assert_eq!(get_refusal(tablet.renew_identity().await), AdmissionError::Revoked.into());
    network.enroll(&unused_token, "watch").await.unwrap_err();
    assert_eq!(list_devices(&network).await, [json!(["default", "enrolled"]), json!(["phone", "enrolled"])]);

    let only_device = network.enroll(&network.invite("ada --re-enroll").await, "only").await.unwrap();
    relay.synchronize_directory().await;
    assert_eq!([&laptop, &new_phone, &only_device].map(|it| relay.admit_node(it)), [revoked, revoked, Ok(())]);
}

#[tokio::test]
async fn leaver_loses_every_device_and_token() {
    let network = Network::start().await;
    let (mut relay, laptop) = (network.add_node("relay-0").await, network.add_node("ada --group field").await);
    let (tablet, token) = (add_device(&network, "tablet", "").await, network.invite("ada --device phone").await);
    sync_rows(&network, "bo,field", "--yes").await.unwrap();
    relay.synchronize_directory().await;
    assert_eq!([relay.admit_node(&laptop), relay.admit_node(&tablet)], [Err(AdmissionError::Revoked); 2]);
    network.enroll(&token, "phone").await.unwrap_err();
    assert!(network.run_admin("invite relay-1 --device spare").await.unwrap_err().contains("only a technician"));
}

#[tokio::test]
async fn merge_keeps_the_devices_and_the_device_revocations_of_both_branches() {
    let mut network = Network::start().await;
    let (mut relay, laptop) = (network.add_node("relay-0").await, network.add_node("ada --group field").await);
    network.run_admin("backup @backup").await.unwrap();
    let tablet = add_device(&network, "tablet", "").await;
    network.run_admin("revoke ada --device default").await.unwrap();
    restore_and_fork(&mut network, &mut relay, Some("backup")).await;
    let phone = add_device(&network, "phone", "").await;
    relay.synchronize_directory().await;
    assert_eq!(
        [&laptop, &tablet, &phone].map(|it| relay.admit_node(it)),
        [Err(AdmissionError::Revoked), Ok(()), Ok(())]
    );
}

#[tokio::test]
async fn grant_outlasts_a_staff_list_and_ends_by_itself() {
    let network = Network::start().await;
    let (mut relay, mut ada) = (network.add_node("relay-0").await, network.add_node("ada --group field").await);
    assert!(network.run_admin("grant ada field --for 1h").await.unwrap_err().contains("without a time limit"));
    network.run_admin("grant ada ops --for 1h").await.unwrap();
    assert_eq!(sync_rows(&network, "ada,field", "--yes").await.unwrap()["changes"], json!([]));
    ada.renew_identity().await.unwrap();
    relay.synchronize_directory().await;
    assert!(relay.is_authorized(&ada, "ssh"));

    network.run_admin("grant ada ops --for 1s").await.unwrap();
    wait_until("the grant has ended", async || {
        relay.synchronize_directory().await;
        !relay.is_authorized(&ada, "ssh")
    })
    .await;
    assert!(relay.is_authorized(&ada, "tickets"));
    assert_eq!(network.query_admin("audit ada --limit 1").await[0]["action"], "end-grant");
}

#[tokio::test]
async fn policy_that_names_a_user_covers_only_that_user_and_survives_a_merge() {
    let mut network = Network::start().await;
    let mut relay = network.add_node("relay-0").await;
    let (ada, bo) = (network.add_node("ada --group field").await, network.add_node("bo --group field").await);
    network.run_admin("backup @backup.db").await.unwrap();
    let format_topology = |fields: &str| format!("{TOPOLOGY}\n[[policy]]\nservices = [\"ssh\"]\n{fields}\n");
    let error = network.apply_topology(&format_topology("")).await.unwrap_err();
    assert!(error.contains("a policy needs `groups` or `users`"), "{error}");
    let topology = format_topology(r#"users = ["Ada", "o'neil", "relay-0"]"#);
    let output = network.apply_topology(&topology).await.unwrap();
    assert!(output.contains("users [ada o'neil relay-0]"), "{output}");
    let version = network.get_version().await;
    network.apply_topology(&topology).await.unwrap();
    assert_eq!(network.get_version().await, version);
    let tablet = add_device(&network, "tablet", "").await;

    restore_and_fork(&mut network, &mut relay, Some("backup.db")).await;
    network.run_admin("set-groups bo --none").await.unwrap();
    relay.synchronize_directory().await;
    assert_eq!([&ada, &tablet, &bo, &relay].map(|node| relay.is_authorized(node, "ssh")), [true, true, false, false]);

    network.apply_topology(&format_topology(r#"users = ["bo"]"#)).await.unwrap();
    relay.synchronize_directory().await;
    assert_eq!([&ada, &tablet, &bo].map(|node| relay.is_authorized(node, "ssh")), [false, false, true]);
}

#[tokio::test]
async fn groups_of_an_invitation_outlast_its_token() {
    let network = Network::start().await;
    let mut relay = network.add_node("relay-0").await;
    for (name, is_revoked) in [("ada", true), ("bo", false)] {
        network.add_node(&format!("{name} --group ops")).await;
        if is_revoked {
            network.run_admin(&format!("revoke {name}")).await.unwrap();
        }
        network.invite(&format!("{name} --re-enroll --group field")).await;
        network.run_admin(&format!("revoke {name} --device default")).await.unwrap();
        let laptop = network.enroll(&network.invite(name).await, &format!("{name}-2")).await.unwrap();
        relay.synchronize_directory().await;
        assert_eq!(["tickets", "ssh"].map(|service| relay.is_authorized(&laptop, service)), [true, false], "{name}");
    }
}

#[tokio::test]
async fn token_voids_the_earlier_ones_for_the_devices_that_it_replaces() {
    let network = Network::start().await;
    for (index, (first, second, is_void)) in [
        (" --device tablet", "", true),
        (" --device default", "", true),
        ("", " --device default", true),
        ("", " --device tablet", false),
        ("", " --device tablet --re-enroll", true),
        (" --device phone", " --device tablet", false),
    ]
    .into_iter()
    .enumerate()
    {
        let earlier_token = network.invite(&format!("user-{index}{first}")).await;
        network.invite(&format!("user-{index}{second}")).await;
        assert_eq!(network.enroll(&earlier_token, &index.to_string()).await.is_err(), is_void, "{first},{second}");
    }
}
