//! A person has one account, whichever of SCIM, a staff list, an admin and a login writes it.

use serde_json::{Value, json};
use weir_controller::OidcConfig;
use weir_directory::AdmissionError;

use crate::{
    merge::restore_and_fork,
    scim::{Scim, create_activation},
    staff::sync_rows,
    support::provider::Provider,
};

async fn start_with_claims() -> (Scim, Provider) {
    let provider = Provider::start().await;
    provider.set_claims("1", json!({ "email": "ada@example.com", "groups": ["field"] }));
    let oidc = OidcConfig { groups_claim: Some("groups".into()), ..provider.create_config() };
    (Scim::start_with(Some(oidc)).await, provider)
}

async fn create_user(scim: &Scim, user_name: &str, external_id: &str) -> String {
    scim.create_resource("Users", json!({ "userName": user_name, "externalId": external_id })).await
}

async fn set_attribute(scim: &Scim, user: &str, attribute: &str, value: &str) -> u16 {
    scim.patch_resource(user, json!({ "op": "replace", "path": attribute, "value": value })).await.0
}

#[tokio::test]
async fn user_gets_neither_the_subject_nor_the_name_of_another_technician() {
    let (scim, provider) = start_with_claims().await;
    let (network, user) = (&scim.api.network, create_user(&scim, "al", "nickname").await);
    provider.sign_in(network, "1", "first").await.unwrap();
    for (attribute, value, remedy) in
        [("externalId", "1", "link ada@example.com --none"), ("userName", "Ada@example.com", "revoke ada@example.com")]
    {
        assert_eq!(set_attribute(&scim, &user, attribute, value).await, 409);
        network.run_admin(remedy).await.unwrap();
        assert_eq!(set_attribute(&scim, &user, attribute, value).await, 200);
    }
    assert_eq!(provider.sign_in(network, "1", "second").await.unwrap().identity.name().as_str(), "al");
}

#[tokio::test]
async fn deactivation_revokes_a_technician_whom_a_merge_has_left_with_the_subject() {
    let (mut scim, provider) = start_with_claims().await;
    let (mut relay, user) = (scim.api.network.add_node("relay-0").await, create_user(&scim, "al", "nickname").await);
    scim.api.network.run_admin("backup @backup").await.unwrap();
    let laptop = provider.sign_in(&scim.api.network, "1", "laptop").await.unwrap();
    restore_and_fork(&mut scim.api.network, &mut relay, Some("backup")).await;
    set_attribute(&scim, &user, "externalId", "1").await;
    relay.synchronize_directory().await;
    assert_eq!(relay.admit_node(&laptop), Ok(()));
    scim.patch_resource(&user, create_activation(false)).await;
    relay.synchronize_directory().await;
    assert_eq!(relay.admit_node(&laptop), Err(AdmissionError::Revoked));
}

#[tokio::test]
async fn commands_give_a_user_no_second_account_or_subject() {
    let (scim, provider) = start_with_claims().await;
    let (network, user) = (&scim.api.network, create_user(&scim, "smith", "1").await);
    set_attribute(&scim, &user, "userName", "jones").await;
    provider.sign_in(network, "1", "laptop").await.unwrap();
    assert_eq!(sync_rows(network, "jones,ops", "--yes").await.unwrap()["changes"], json!([]));
    for (command, expected) in [
        ("invite jones", "is the userName"),
        ("link jones 2", "is the userName"),
        ("link smith 2", "SCIM manages"),
        ("link smith --none", "SCIM manages"),
    ] {
        let error = network.run_admin(command).await.unwrap_err();
        assert!(error.contains(expected), "{command}: {error}");
    }
    let rows: String = (0..11).map(|index| format!("user-{index},ops\n")).collect();
    assert!(sync_rows(network, &rows, "--yes").await.unwrap_err().contains("--max-grants"));
}

#[tokio::test]
async fn reinstated_user_signs_in_only_with_the_current_external_id() {
    let (scim, provider) = start_with_claims().await;
    let (network, user) = (&scim.api.network, create_user(&scim, "ada@example.com", "1").await);
    provider.set_claims("2", json!({}));
    provider.sign_in(network, "1", "first").await.unwrap();
    network.run_admin("revoke ada@example.com").await.unwrap();
    set_attribute(&scim, &user, "externalId", "2").await;
    for subject in ["1", "2"] {
        assert!(provider.sign_in(network, subject, subject).await.unwrap_err().contains("revoked"));
    }
    network.invite("ada@example.com --re-enroll").await;
    provider.sign_in(network, "1", "1").await.unwrap_err();
    provider.sign_in(network, "2", "2").await.unwrap();
}

#[tokio::test]
async fn deleted_users_name_returns_only_to_its_external_id() {
    let provider = Provider::start().await;
    for provider in [None, Some(&provider)] {
        let scim = Scim::start(provider).await;
        let network = &scim.api.network;
        for (name, restored_state) in [("ada", "not-invited"), ("bo", "revoked")] {
            let user = create_user(&scim, name, name).await;
            if restored_state == "revoked" {
                network.run_admin(&format!("revoke {name}")).await.unwrap();
            }
            scim.send_request(&format!("DELETE {user}"), Value::Null).await;
            create_user(&scim, name, &format!("other-{name}")).await;
            assert_eq!(
                [network.get_state(name).await, network.get_state(&format!("{name}-2")).await],
                ["revoked", "not-invited"]
            );
            create_user(&scim, &format!("{name}-again"), name).await;
            assert_eq!(network.get_state(name).await, restored_state);
        }
    }
}

#[tokio::test]
async fn revoked_technician_keeps_the_subject_until_an_admin_frees_it() {
    let (scim, provider) = start_with_claims().await;
    let network = &scim.api.network;
    network.run_admin("link smith 1").await.unwrap();
    network.run_admin("revoke smith").await.unwrap();
    assert!(network.run_admin("add-token smith --role auditor").await.unwrap_err().contains("a technician"));
    assert_eq!(sync_rows(network, "smith,field", "--yes --reinstate").await.unwrap()["tokens"], json!([]));
    provider.sign_in(network, "1", "first").await.unwrap();

    sync_rows(network, "jones,field", "--yes").await.unwrap();
    assert!(network.run_admin("link jones 1").await.unwrap_err().contains("link smith --none"));
    network.run_admin("link smith --none").await.unwrap();
    network.run_admin("link jones 1").await.unwrap();
    assert_eq!(provider.sign_in(network, "1", "second").await.unwrap().identity.name().as_str(), "jones");
    assert_eq!(network.get_state("smith").await, "revoked");
}

#[tokio::test]
async fn list_with_a_former_user_name_invites_nobody() {
    let scim = Scim::start(None).await;
    let (network, user) = (&scim.api.network, create_user(&scim, "ada", "1").await);
    for user_name in ["smith", "jones"] {
        set_attribute(&scim, &user, "userName", user_name).await;
    }
    let rows = "smith,field\njones,field";
    assert_eq!(sync_rows(network, rows, "--yes").await.unwrap()["changes"], json!([]));
    scim.send_request(&format!("DELETE {user}"), Value::Null).await;
    let reply = sync_rows(network, rows, "--yes").await.unwrap();
    assert_eq!((&reply["changes"], &reply["revoked"]), (&json!([]), &json!(["smith", "jones"])));
    let reply = network.run_admin("invite --csv @staff.csv --json").await.unwrap();
    assert!(!reply.contains("weir1"), "{reply}");
    assert_eq!(sync_rows(network, "jones,field", "--yes --reinstate").await.unwrap()["tokens"][0]["name"], "jones");
}

#[tokio::test]
async fn name_of_a_deleted_user_without_an_external_id_passes_to_no_subject() {
    let scim = Scim::start(None).await;
    let user = scim.create_resource("Users", json!({ "userName": "ada" })).await;
    scim.send_request(&format!("DELETE {user}"), Value::Null).await;
    create_user(&scim, "ada", "other").await;
    assert_eq!(scim.api.network.get_state("ada").await, "revoked");
}

#[tokio::test]
async fn deleted_user_without_a_stored_subject_returns_only_with_its_external_id() {
    let scim = Scim::start(None).await;
    let network = &scim.api.network;
    for (name, external_id, expected_state) in [("ada", "ada", "not-invited"), ("bo", "other", "revoked")] {
        let user = create_user(&scim, name, name).await;
        scim.send_request(&format!("DELETE {user}"), Value::Null).await;
        // The account is then as an earlier release left it.
        network.run_admin(&format!("link {name} --none")).await.unwrap();
        create_user(&scim, name, external_id).await;
        assert_eq!(network.get_state(name).await, expected_state);
    }
}
