//! Logins and renewals against a provider whose answers are falsified.

use std::{fs, time::Duration};

use jsonwebtoken::{Algorithm, EncodingKey};
use serde_json::json;
use weir_controller::OidcConfig;
use weir_directory::AdmissionError;
use weir_enrollment::{api::Refusal, get_unix_seconds};

use crate::{
    merge::{restore_and_fork, restore_and_recover},
    staff::sync_rows,
    support::{
        postgresql::PostgreSql,
        provider::{Provider, generate_key},
        *,
    },
};

/// The provider has the user `1`, who is `ada@example.com` in the group `field`.
async fn start_network(groups_claim: Option<&str>) -> (Network, Provider) {
    let provider = Provider::start().await;
    provider.set_claims("1", json!({ "email": "Ada@example.com", "groups": ["Field", "other"] }));
    let oidc = OidcConfig { groups_claim: groups_claim.map(String::from), ..provider.create_config() };
    (Network::start_with(1, |config| config.oidc = Some(oidc)).await, provider)
}

#[tokio::test]
async fn invalid_id_token_enrolls_nobody() {
    let (network, provider) = start_network(None).await;
    network.run_admin("link ada 1").await.unwrap();
    let now = get_unix_seconds();
    for (claims, expected_text) in [
        (json!({ "iss": "https://other.example" }), "another issuer"),
        (json!({ "iss": [provider.issuer] }), "another issuer"),
        (json!({ "iss": null }), "iss"),
        (json!({ "aud": "other" }), "another audience"),
        (json!({ "aud": null }), "aud"),
        (json!({ "aud": ["weir", "other"] }), "authorized party"),
        (json!({ "azp": "other" }), "authorized party"),
        (json!({ "nonce": "other" }), "another nonce"),
        (json!({ "nonce": null }), "another nonce"),
        (json!({ "exp": now - 120 }), "has expired"),
        (json!({ "exp": null }), "exp"),
        (json!({ "nbf": now + 3600 }), "not valid yet"),
        (json!({ "sub": "" }), "claim sub"),
    ] {
        provider.set_claims("1", claims.clone());
        let error = provider.sign_in(&network, "1", "laptop").await.unwrap_err();
        assert!(error.contains(expected_text), "{claims}: {error}");
    }
    provider.set_claims("1", json!({}));
    for key in [(Algorithm::HS256, EncodingKey::from_secret(b"weir").unwrap()), (Algorithm::ES256, generate_key())] {
        provider.lock_state().signing_key = key;
        assert!(provider.sign_in(&network, "1", "laptop").await.unwrap_err().contains("no valid signature"));
    }
    assert_eq!(network.query_admin("devices ada").await, json!([]));

    let rotated_key = provider.lock_state().signing_key.1.clone();
    provider.lock_state().published_key = rotated_key;
    assert_eq!(provider.sign_in(&network, "1", "laptop").await.unwrap().identity.name().as_str(), "ada");
}

#[tokio::test]
async fn user_is_joined_by_subject_and_never_by_name() {
    let (network, provider) = start_network(Some("groups")).await;
    network
        .apply_topology(&format!("{TOPOLOGY}[[policy]]\nusers = ['named@example.com']\nsites = ['york']"))
        .await
        .unwrap();
    network.add_node("bo@example.com --group ops").await;
    network.run_admin("revoke --force leaver@example.com").await.unwrap();
    provider.sign_in(&network, "1", "ada").await.unwrap();
    for (claims, expected_text) in [
        (json!({ "email": "ada@example.com", "groups": ["field"] }), "is in use"),
        (json!({ "email": "bo@example.com", "groups": ["field"] }), "is in use"),
        (json!({ "email": "named@example.com", "groups": ["field"] }), "is in use"),
        (json!({ "email": "leaver@example.com", "groups": ["field"] }), "is in use"),
        (json!({ "email": "relay-0", "groups": ["field"] }), "is in use"),
        (json!({ "email": "admin", "groups": ["field"] }), "is in use"),
        (json!({ "email": "cy@example.com", "email_verified": false, "groups": ["field"] }), "not verified"),
        (
            json!({ "email": "cy@example.com", "groups": ["other", "非Field", "field (旧)", "!field"] }),
            "none of the user's groups",
        ),
        (json!({ "email": "cy@example.com", "_claim_names": { "groups": "source" } }), "more groups"),
    ] {
        provider.set_claims("2", claims.clone());
        let error = provider.sign_in(&network, "2", "other").await.unwrap_err();
        assert!(error.contains(expected_text), "{claims}: {error}");
    }
    provider.set_claims("1", json!({ "email": "renamed@example.com", "groups": ["field"] }));
    assert_eq!(provider.sign_in(&network, "1", "second").await.unwrap().identity.name().as_str(), "ada@example.com");

    provider.set_claims("2", json!({ "groups": ["ops"] }));
    assert!(network.run_admin("link bo@example.com 1").await.unwrap_err().contains("belongs to"));
    network.run_admin("link bo@example.com 2").await.unwrap();
    let mut bo = provider.sign_in(&network, "2", "other").await.unwrap();
    network.run_admin("link bo@example.com --none").await.unwrap();
    assert_eq!(get_refusal(bo.renew_identity().await), AdmissionError::Revoked.into());
    assert_eq!(network.query_admin("devices bo@example.com").await[0]["device"], "default");
}

#[tokio::test]
async fn login_adds_a_device_replaces_only_its_own_and_undoes_no_revocation() {
    let (network, provider) = start_network(None).await;
    assert!(provider.sign_in(&network, "1", "first").await.unwrap_err().contains("no user with the subject"));
    network.run_admin("link ada 1").await.unwrap();
    assert!(
        !sync_rows(&network, "ada,field", "--yes").await.unwrap().to_string().contains("weir1"),
        "a linked user needs no token"
    );
    let mut devices = Vec::new();
    for directory_name in ["first", "second", "first"] {
        devices.push(provider.sign_in(&network, "1", directory_name).await.unwrap());
    }
    let relay = network.add_node("relay-0").await;
    assert_eq!(
        Vec::from_iter(devices.iter().map(|it| relay.admit_node(it))),
        [Err(AdmissionError::Revoked), Ok(()), Ok(())]
    );
    assert!(relay.is_authorized(&devices[1], "tickets"));
    assert_eq!(network.query_admin("devices ada").await[0]["device"], "laptop-2");
    assert!(provider.sign_in(&network, "1", "relay-0").await.unwrap_err().contains("--replace"));

    network.run_admin("revoke ada").await.unwrap();
    assert!(provider.sign_in(&network, "1", "third").await.unwrap_err().contains("revoked"));
}

#[tokio::test]
async fn renewal_follows_the_provider() {
    let (network, provider) = start_network(Some("groups")).await;
    let (mut ada, mut bo) = (provider.sign_in(&network, "1", "ada").await.unwrap(), network.add_node("bo").await);
    let mut relay = network.add_node("relay-0").await;
    relay.synchronize_directory().await;
    provider.set_claims("1", json!({ "groups": ["ops"] }));
    assert!(!relay.is_authorized(&ada, "ssh"));
    ada.renew_identity().await.unwrap();
    let credential = ada.identity.credential();
    assert_eq!(
        Duration::from_secs(credential.expires_at - credential.issued_at),
        OidcConfig::default().credential_lifetime
    );
    assert!(relay.is_authorized(&ada, "ssh"));
    provider.set_claims("1", json!({}));
    weir_enrollment::renew_identity(&create_dialer(), &ada.state_directory).await.unwrap();
    relay.synchronize_directory().await;
    assert!(!relay.is_authorized(&ada, "ssh"), "the previous credential keeps a group");

    provider.lock_state().error = Some((503, "temporarily_unavailable"));
    assert!(get_refusal(ada.renew_identity().await).is_transient());
    bo.renew_identity().await.unwrap();
    provider.lock_state().error = None;
    provider.set_claims("1", json!({ "sub": "2" }));
    assert!(get_refusal(ada.renew_identity().await).to_string().contains("another subject"));
    provider.set_claims("1", json!({}));
    ada.renew_identity().await.unwrap();
    provider.lock_state().users.clear();
    assert!(matches!(get_refusal(ada.renew_identity().await), Refusal::LoginRequired(_)));
}

#[tokio::test]
async fn login_outlasts_a_lost_reply_and_the_loss_of_the_database_and_cannot_be_borrowed() {
    let (mut network, provider) = start_network(Some("groups")).await;
    let (mut relay, mut ada) =
        (network.add_node("relay-0").await, provider.sign_in(&network, "1", "ada").await.unwrap());
    let path = network.get_path("ada/login-session");
    let first_session = fs::read(&path).unwrap();
    ada.renew_identity().await.unwrap();
    fs::write(&path, first_session).unwrap();
    let (dialer, state_directory) = (create_dialer(), ada.state_directory.clone());
    let renew = || weir_enrollment::renew_identity(&dialer, &state_directory);
    tokio::try_join!(renew(), renew()).unwrap();
    ada.renew_identity().await.unwrap();

    let mut other = provider.sign_in(&network, "1", "other").await.unwrap();
    restore_and_recover(&mut network, &mut relay, None).await;
    fs::copy(&path, network.get_path("other/login-session")).unwrap();
    assert!(matches!(get_refusal(other.renew_identity().await), Refusal::LoginRequired(_)));
    ada.renew_identity().await.unwrap();
}

#[tokio::test]
async fn removed_link_outlasts_a_later_change_in_another_branch() {
    let (mut network, provider) = start_network(None).await;
    let mut relay = network.add_node("relay-0").await;
    for command in ["link ada 1", "backup @backup", "link ada --none"] {
        network.run_admin(command).await.unwrap();
    }
    restore_and_fork(&mut network, &mut relay, Some("backup")).await;
    network.run_admin("set-groups ada ops").await.unwrap();
    let ada = provider.sign_in(&network, "1", "first").await.unwrap();
    relay.synchronize_directory().await;
    assert_eq!(relay.admit_node(&ada), Err(AdmissionError::Revoked));
    assert!(provider.sign_in(&network, "1", "second").await.unwrap_err().contains("no user"));
}

#[tokio::test]
async fn device_whose_log_entry_is_lost_does_not_renew_without_the_provider() {
    let (mut network, provider) = start_network(Some("groups")).await;
    let (mut relay, mut ada) =
        (network.add_node("relay-0").await, provider.sign_in(&network, "1", "ada").await.unwrap());
    relay.synchronize_directory().await;
    relay.delete_log();
    network.restore_disk(None).await;
    relay.synchronize_directory().await;
    provider.lock_state().users.clear();
    assert_eq!(get_refusal(ada.renew_identity().await), Refusal::EnrollmentLost);
}

#[tokio::test]
async fn absent_claim_removes_groups_only_in_a_source_that_had_them() {
    let (profile, full) =
        (json!({ "email": "ada@example.com" }), json!({ "email": "ada@example.com", "groups": ["field"] }));
    for (first_user_info, refreshed_id_token, expected_count) in [
        (&profile, None, 1),
        (&profile, Some(json!({})), 1),
        (&profile, Some(profile.clone()), 0),
        (&full, None, 0),
        (&full, Some(json!({})), 0),
    ] {
        let (network, provider) = start_network(Some("groups")).await;
        provider.lock_state().user_info = Some(first_user_info.clone());
        let mut ada = provider.sign_in(&network, "1", "ada").await.unwrap();
        provider.lock_state().user_info = Some(profile.clone());
        provider.lock_state().has_refreshed_id_token = refreshed_id_token.is_some();
        provider.set_claims("1", refreshed_id_token.clone().unwrap_or(json!({})));
        for _ in 0..2 {
            ada.renew_identity().await.unwrap();
            assert_eq!(
                ada.identity.credential().groups.len(),
                expected_count,
                "{first_user_info} {refreshed_id_token:?}"
            );
        }
    }
}

#[tokio::test]
async fn client_with_a_secret_is_identified_once() {
    let provider = Provider::start().await;
    provider.set_claims("1", json!({}));
    let oidc = OidcConfig { client_secret: Some("secret".into()), ..provider.create_config() };
    let network = Network::start_with(1, |config| config.oidc = Some(oidc)).await;
    network.run_admin("link ada 1").await.unwrap();
    provider.sign_in(&network, "1", "ada").await.unwrap().renew_identity().await.unwrap();
}

/// Returns once the provider has rotated the token, with its answer a second away and the device's request abandoned.
async fn abandon_renewal(provider: &Provider, node: &mut Node) {
    provider.lock_state().refresh_delay = Duration::from_secs(1);
    tokio::select! {
        biased;
        () = wait_until("the token is rotated", async || provider.lock_state().refresh_count > 0) => {}
        result = node.renew_identity() => result.unwrap(),
    }
    provider.lock_state().refresh_delay = Duration::ZERO;
}

#[tokio::test]
async fn login_outlasts_a_restart_during_its_renewal() {
    let (mut network, provider) = start_network(Some("groups")).await;
    let mut ada = provider.sign_in(&network, "1", "ada").await.unwrap();
    abandon_renewal(&provider, &mut ada).await;
    network.stop_replica(0).await;
    network.start_without_relays().await;
    ada.renew_identity().await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn renewal_that_moves_to_another_replica_uses_no_token_twice() {
    let (database, provider) = (PostgreSql::start(reserve_address()), Provider::start().await);
    provider.set_claims("1", json!({}));
    let oidc = Some(provider.create_config());
    let network =
        Network::start_with(2, |config| (config.database, config.oidc) = (Some(database.get_url()), oidc)).await;
    network.run_admin("link ada 1").await.unwrap();
    let mut ada = provider.sign_in(&network, "1", "ada").await.unwrap();
    let select_replica = |node: &Node, index: usize| {
        // The cached directory's addresses would come first.
        let _ = fs::remove_file(node.state_directory.path().join("directory"));
        let controllers = vec![network.addresses[index].to_string()];
        node.state_directory.save_identity(&weir_directory::Identity { controllers, ..node.identity.clone() }).unwrap();
    };
    select_replica(&ada, 0);
    abandon_renewal(&provider, &mut ada).await;
    select_replica(&ada, 1);
    ada.renew_identity().await.unwrap();
}

#[tokio::test]
async fn slow_answer_of_the_provider_does_not_undo_a_later_command() {
    let (network, provider) = start_network(Some("groups")).await;
    let mut ada = provider.sign_in(&network, "1", "ada").await.unwrap();
    provider.lock_state().refresh_delay = Duration::from_secs(2);
    let remove_group = async {
        wait_until("the provider has answered", async || provider.lock_state().refresh_count > 0).await;
        provider.set_claims("1", json!({ "groups": [] }));
        network.run_admin("set-groups ada@example.com --none").await.unwrap();
    };
    let _ = tokio::join!(ada.renew_identity(), remove_group);
    assert_eq!(network.query_admin("list technicians").await[0]["groups"], json!([]));
}

#[tokio::test]
async fn unlinking_and_reenrollment_outlast_an_earlier_link_and_token_in_another_branch() {
    let (mut network, provider) = start_network(None).await;
    let mut relay = network.add_node("relay-0").await;
    network.add_node("ada --group ops").await;
    network.run_admin("backup @backup").await.unwrap();
    network.run_admin("link ada 1").await.unwrap();
    let (signed_in, token) =
        (provider.sign_in(&network, "1", "first").await.unwrap(), network.invite("ada --device tablet").await);
    crate::merge::restore_and_fork(&mut network, &mut relay, Some("backup")).await;
    network.run_admin("link ada --none").await.unwrap();
    let replacement = network.invite("ada --re-enroll").await;
    relay.synchronize_directory().await;
    assert!(relay.admit_node(&signed_in).is_err());
    provider.sign_in(&network, "1", "second").await.unwrap_err();
    network.enroll(&token, "tablet").await.unwrap_err();
    network.enroll(&replacement, "laptop").await.unwrap();
}
