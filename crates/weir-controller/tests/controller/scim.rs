//! SCIM, with a compliance client and with the requests that Entra ID and Okta document.

use serde_json::{Value, json};
use weir_controller::OidcConfig;
use weir_directory::AdmissionError;

use crate::{
    json_api::{Api, CLIENT_TIMEOUT},
    merge::{restore_and_fork, restore_and_recover},
    staff::sync_rows,
    support::{provider::Provider, *},
};

const USER_SCHEMA: &str = "urn:ietf:params:scim:schemas:core:2.0:User";

pub struct Scim {
    pub api: Api,
    pub token: String,
}

impl Scim {
    pub async fn start(provider: Option<&Provider>) -> Self {
        Self::start_with(provider.map(Provider::create_config)).await
    }

    pub async fn start_with(oidc: Option<OidcConfig>) -> Self {
        let api = Api::start_with(oidc).await;
        Self { token: api.add_token("provider --role scim").await, api }
    }

    pub async fn send_request(&self, line: &str, body: Value) -> (u16, Value) {
        self.api.send_request_below("/scim/v2/", &self.token, line, body).await
    }

    async fn require_success(&self, line: &str, body: Value) -> Value {
        let (status, reply) = self.send_request(line, body).await;
        assert!(status < 300, "{line}: {reply}");
        reply
    }

    /// Returns the resource's path.
    pub async fn create_resource(&self, endpoint: &str, body: Value) -> String {
        format!("{endpoint}/{}", self.require_success(&format!("POST {endpoint}"), body).await["id"].as_str().unwrap())
    }

    async fn create_user(&self, name: &str) -> String {
        self.create_resource("Users", json!({ "userName": name, "externalId": format!("id-{name}") })).await
    }

    pub async fn create_group(&self, name: &str, users: &[String]) -> String {
        self.create_resource("Groups", json!({ "displayName": name, "members": format_members(users) })).await
    }

    pub async fn patch_resource(&self, path: &str, operations: Value) -> (u16, Value) {
        let operations = if operations.is_array() { operations } else { json!([operations]) };
        self.send_request(&format!("PATCH {path}"), json!({ "Operations": operations })).await
    }

    async fn count_matches(&self, endpoint: &str, filter: &str) -> u64 {
        let filter: String = url::form_urlencoded::byte_serialize(filter.as_bytes()).collect();
        self.require_success(&format!("GET {endpoint}?filter={filter}"), Value::Null).await["totalResults"]
            .as_u64()
            .unwrap()
    }

    async fn get_groups(&self, name: &str) -> Value {
        let identities = self.api.network.query_admin("list").await;
        identities.as_array().unwrap().iter().find(|row| row["name"] == name).unwrap()["groups"].clone()
    }
}

fn get_id(path: &str) -> &str {
    path.split_once('/').unwrap().1
}

pub fn format_members(users: &[String]) -> Value {
    users.iter().map(|path| json!({ "$ref": null, "value": get_id(path) })).collect()
}

pub fn create_activation(is_active: bool) -> Value {
    json!({ "op": "replace", "value": { "active": is_active } })
}

#[tokio::test]
async fn compliance_client_finds_no_error() {
    let scim = Scim::start(None).await;
    let url = format!("https://{}/scim/v2", scim.api.network.addresses[0]);
    let mut command = tokio::process::Command::new("/var/cache/weir-test-identity/python/bin/scim2");
    command.env_clear().args([
        "--url",
        &url,
        "--no-verify",
        "-h",
        &format!("Authorization: Bearer {}", scim.token),
        "test",
    ]);
    let output = command.output().await.unwrap();
    let text = String::from_utf8_lossy(&output.stdout) + String::from_utf8_lossy(&output.stderr);
    let results: Vec<_> = text.lines().skip(1).filter(|line| !line.starts_with(' ')).collect();
    println!("checks: {}", results.len());
    assert!(
        output.status.success() && results.len() > 100 && results.iter().all(|it| it.starts_with("SUCCESS")),
        "{text}"
    );
}

#[tokio::test]
async fn requests_of_entra_id_manage_a_technician() {
    let scim = Scim::start(None).await;
    let enterprise = "urn:ietf:params:scim:schemas:extension:enterprise:2.0:User";
    let body = json!({
        "externalId": "0a21f0f2", "userName": "Ada@example.com", "active": true, "roles": [], "meta": { "resourceType": "User" },
        "name": { "givenName": "Ada", "familyName": "Byron" }, enterprise: { "department": "Field" },
    });
    let users = [scim.create_resource("Users", body).await, scim.create_user("bo").await, scim.create_user("cy").await];
    let operations = json!([
        { "op": "Replace", "path": "emails[type eq \"work\"].value", "value": "first@example.com" },
        { "op": "Add", "path": "phoneNumbers[type eq \"mobile\"].value", "value": "1" },
        { "op": "Add", "path": format!("{enterprise}:manager"), "value": "2" },
        { "op": "replace", "value": { "name.familyName": "Lovelace", "emails[type eq \"work\"].value": "Al@example.com" } },
    ]);
    let (_, user) = scim.patch_resource(&users[0], operations).await;
    assert_eq!(user["name"], json!({ "givenName": "Ada", "familyName": "Lovelace" }));
    assert_eq!(user["emails"], json!([{ "type": "work", "value": "Al@example.com" }]));

    let group = scim.create_group("Field", &[]).await;
    let edit_members = async |operation, users| {
        scim.patch_resource(&group, json!({ "op": operation, "path": "members", "value": format_members(users) }))
            .await
            .0
    };
    assert_eq!([edit_members("Add", &users).await, edit_members("Remove", &users[1..2]).await], [204; 2]);
    scim.patch_resource(
        &group,
        json!({ "op": "remove", "path": format!("members[value eq \"{}\"]", get_id(&users[2])) }),
    )
    .await;
    assert_eq!(
        [scim.get_groups("ada@example.com").await, scim.get_groups("bo").await, scim.get_groups("cy").await],
        [json!(["field"]), json!([]), json!([])]
    );
    for (user, expected_count) in users.iter().zip([1, 0]) {
        let filter = format!("id eq \"{}\" and members eq \"{}\"", get_id(&group), get_id(user));
        assert_eq!(scim.count_matches("Groups", &filter).await, expected_count);
    }
    let reply = scim
        .require_success("GET Groups?excludedAttributes=members&filter=displayName%20eq%20%22field%22", Value::Null)
        .await;
    assert_eq!((&reply["Resources"][0]["displayName"], reply["Resources"][0].get("members")), (&json!("Field"), None));

    let (ada, mut connector) =
        (scim.api.network.add_node("ada@example.com").await, scim.api.network.add_node("york-0").await);
    assert!(connector.is_authorized(&ada, "tickets"));
    scim.patch_resource(&users[0], json!({ "op": "Replace", "path": "active", "value": "False" })).await;
    connector.synchronize_directory().await;
    assert_eq!(connector.admit_node(&ada), Err(AdmissionError::Revoked));
    for filter in [
        "userName eq \"ada@example.com\"",
        "externalId eq \"0a21f0f2\"",
        "emails[type eq \"work\"].value eq \"al@example.com\"",
    ] {
        assert_eq!(scim.count_matches("Users", filter).await, 1, "{filter}");
    }
    assert_eq!(scim.send_request(&format!("DELETE {}", users[0]), Value::Null).await.0, 204);
    assert_eq!(scim.send_request(&format!("GET {}", users[0]), Value::Null).await.0, 404);
    assert_eq!(scim.require_success(&format!("GET {group}"), Value::Null).await["members"], json!([]));
}

#[tokio::test]
async fn requests_of_okta_manage_a_technician_who_signs_in() {
    let provider = Provider::start().await;
    let scim = Scim::start(Some(&provider)).await;
    let (network, mut connector) = (&scim.api.network, scim.api.network.add_node("york-0").await);
    let mut body =
        json!({ "userName": "ada", "externalId": "00u1", "password": "1mz050nq", "groups": [], "active": true });
    let users = [scim.create_resource("Users", body.clone()).await, scim.create_user("bo").await];
    assert_eq!(scim.send_request("POST Users", json!({ "userName": "ADA" })).await.1["scimType"], "uniqueness");
    assert_eq!(scim.send_request("POST Users", json!({ "userName": "cy", "externalId": "00u1" })).await.0, 409);
    let page = scim.require_success("GET Users?startIndex=2&count=100", Value::Null).await;
    assert_eq!(
        [&page["totalResults"], &page["itemsPerPage"], &page["Resources"][0]["userName"]],
        [&json!(2), &json!(1), &json!("bo")]
    );
    assert!(!scim.require_success("GET Users", Value::Null).await.to_string().contains("1mz050nq"));

    let group = scim.create_group("field", &users).await;
    provider.set_claims("00u1", json!({}));
    let ada = provider.sign_in(network, "00u1", "ada").await.unwrap();
    scim.patch_resource(&group, json!({ "op": "replace", "value": { "id": get_id(&group), "displayName": "Ops" } }))
        .await;
    connector.synchronize_directory().await;
    assert!(connector.is_authorized(&ada, "ssh"));
    scim.patch_resource(&group, json!({ "op": "replace", "path": "members", "value": format_members(&users[1..]) }))
        .await;
    connector.synchronize_directory().await;
    assert!(!connector.is_authorized(&ada, "tickets"));

    body["active"] = false.into();
    scim.require_success(&format!("PUT {}", users[0]), body).await;
    scim.require_success(&format!("PUT {}", users[0]), json!({ "userName": "renamed", "externalId": "00u1" })).await;
    assert!(provider.sign_in(network, "00u1", "ada").await.unwrap_err().contains("revoked"));
    scim.patch_resource(&users[0], create_activation(true)).await;
    let returned = provider.sign_in(network, "00u1", "ada").await.unwrap();
    connector.synchronize_directory().await;
    assert_eq!([connector.admit_node(&ada), connector.admit_node(&returned)], [Err(AdmissionError::Revoked), Ok(())]);
    scim.patch_resource(&users[0], json!({ "op": "replace", "path": "externalId", "value": "00u2" })).await;
    connector.synchronize_directory().await;
    assert_eq!(connector.admit_node(&returned), Err(AdmissionError::Revoked));
    assert!(provider.sign_in(network, "00u1", "other").await.unwrap_err().contains("no user"));
}

#[tokio::test]
async fn provider_takes_over_technicians_and_nothing_else() {
    let provider = Provider::start().await;
    let scim = Scim::start(Some(&provider)).await;
    let network = &scim.api.network;
    network.add_node("ada --group field").await;
    for command in ["invite leaver other", "revoke leaver", "revoke --force stranger", "link linked 7"] {
        network.run_admin(command).await.unwrap();
    }
    let version = network.get_version().await;
    let mut users = Vec::new();
    for name in ["ada", "leaver", "stranger", "admin", "relay-0", "ada!", "Zoë#EXT#@example.com"] {
        users.push(scim.create_user(name).await);
    }
    scim.create_group("Field", &users[..1]).await;
    scim.create_resource("Users", json!({ "userName": "inactive", "active": false })).await;
    assert_eq!(network.get_version().await, version, "an import changes the directory");
    assert_eq!(scim.send_request("POST Users", json!({ "userName": "linked", "externalId": "8" })).await.0, 409);
    for is_active in [false, true] {
        for user in &users[1..] {
            assert_eq!(scim.patch_resource(user, create_activation(is_active)).await.0, 200);
        }
    }
    sync_rows(network, "linked,ops", "--yes").await.unwrap();
    for (names, expected_state) in [
        (&["ada", "admin"][..], "enrolled"),
        (&["leaver", "stranger", "inactive", "other"], "revoked"),
        (&["admin-2", "relay-0-2", "ada-", "zo-ext-@example.com"], "not-invited"),
    ] {
        for name in names {
            assert_eq!(network.get_state(name).await, expected_state, "{name}");
        }
    }

    scim.create_group("Night Shift", &users[..1]).await;
    assert_eq!(scim.send_request("POST Groups", json!({ "displayName": "night / shift" })).await.0, 409);
    network.apply_topology(&TOPOLOGY.replacen("\"ops\"", "\"ops\", \"night-shift\"", 1)).await.unwrap();
    assert_eq!(scim.get_groups("ada").await, json!(["field", "night-shift"]));
    scim.require_success(&format!("DELETE {}", users[0]), Value::Null).await;
    scim.create_user("ada").await;
    assert_eq!((network.get_state("ada").await, scim.get_groups("ada").await), ("not-invited".into(), json!([])));

    assert_eq!(scim.api.send_request(&scim.token, "GET identities", Value::Null).await.0, 403);
    let token = scim.api.add_token("desk --role help-desk").await;
    assert_eq!(scim.api.send_request_below("/scim/v2/", &token, "GET Users", Value::Null).await.0, 403);
    network.run_admin("revoke provider").await.unwrap();
    assert_eq!(scim.send_request("GET Users", Value::Null).await.0, 401);
}

#[tokio::test]
async fn mass_removal_waits_for_an_admin() {
    let scim = Scim::start(None).await;
    let (network, mut users) = (&scim.api.network, Vec::new());
    for index in 0..25 {
        users.push(scim.create_user(&format!("user-{index}")).await);
    }
    let group = scim.create_group("field", &users).await;
    for (method, body) in [
        ("DELETE", Value::Null),
        ("PUT", json!({ "displayName": "field" })),
        ("PATCH", json!({ "Operations": [{ "op": "remove", "path": "members" }] })),
        ("PATCH", json!({ "Operations": [{ "op": "replace", "path": "displayName", "value": "other" }] })),
    ] {
        assert_eq!(scim.send_request(&format!("{method} {group}"), body).await.0, 429);
    }
    // One technician counts once.
    for _ in 0..11 {
        for operation in ["remove", "add"] {
            let operation = json!({ "op": operation, "path": "members", "value": format_members(&users[..1]) });
            assert_eq!(scim.patch_resource(&group, operation).await.0, 204);
        }
    }
    for (index, user) in users[..11].iter().enumerate() {
        assert_eq!(scim.patch_resource(user, create_activation(false)).await.0, if index < 10 { 200 } else { 429 });
    }
    assert_eq!(scim.patch_resource(&users[0], create_activation(false)).await.0, 200);
    assert_eq!(scim.get_groups("user-10").await, json!(["field"]));
    assert!(network.run_admin("status").await.unwrap().contains("allow-removals"));

    network.run_admin("allow-removals 15").await.unwrap();
    scim.require_success(&format!("DELETE {group}"), Value::Null).await;
    assert_eq!(scim.get_groups("user-10").await, json!([]));
    assert!(!network.run_admin("status").await.unwrap().contains("allow-removals"));
}

#[tokio::test]
async fn invalid_request_changes_nothing() {
    let scim = Scim::start(None).await;
    let users = [scim.create_user("ada").await];
    let group = scim.create_group("field", &users).await;
    let audit = scim.api.network.query_admin("audit").await;
    for (path, operation, expected_type) in [
        (&users[0], json!({ "op": "replace", "path": "active", "value": "no" }), "invalidValue"),
        (&users[0], json!({ "op": "replace", "path": "actve", "value": false }), "invalidPath"),
        (&users[0], json!({ "op": "replace", "value": { "actve": false } }), "invalidPath"),
        (&users[0], json!({ "op": "replace", "path": "displayName", "value": "x".repeat(5000) }), "invalidValue"),
        (&users[0], json!({ "op": "remove" }), "noTarget"),
        (&group, json!({ "op": "add", "path": "members", "value": [{ "value": "1" }] }), "invalidValue"),
        (&group, json!({ "op": "remove", "path": "members", "value": [{ "display": "ada" }] }), "invalidValue"),
        (&group, json!({ "op": "remove", "path": "members[value eq" }), "invalidPath"),
        (&group, json!({ "op": "remove", "path": "members[display eq \"ada\"]" }), "invalidFilter"),
        (&group, json!({ "op": "remove", "path": "members[value eq \"ada\"]" }), "invalidFilter"),
        (&group, json!({ "op": "remove", "path": "members", "value": [{ "value": "ada" }] }), "invalidValue"),
        (&users[0], json!({ "op": "remove", "path": "groups" }), "mutability"),
        (&users[0], json!({ "op": "add", "path": format!("{USER_SCHEMA}.active"), "value": false }), "invalidPath"),
        (&group, json!({ "op": "move", "path": "members" }), "invalidSyntax"),
    ] {
        let (status, reply) =
            scim.patch_resource(path, json!([{ "op": "add", "path": "externalId", "value": "new" }, operation])).await;
        assert_eq!((status, reply["scimType"].as_str()), (400, Some(expected_type)), "{operation}");
    }
    assert_eq!(scim.send_request("GET Users?filter=userName", Value::Null).await.1["scimType"], "invalidFilter");
    assert_eq!(scim.api.network.query_admin("audit").await, audit);
}

#[tokio::test]
async fn resources_and_deactivations_outlast_the_loss_of_the_database() {
    for is_forked in [false, true] {
        let mut scim = Scim::start(None).await;
        let (mut relay, ada) = (scim.api.network.add_node("relay-0").await, scim.create_user("ada").await);
        scim.api.network.run_admin("backup @backup").await.unwrap();
        let group = scim.create_group("field", &[scim.create_user("bo").await]).await;
        for _ in 0..2 {
            assert_eq!(scim.patch_resource(&ada, create_activation(false)).await.0, 503, "no relay has saved it");
        }
        relay.synchronize_directory().await;
        assert_eq!(scim.patch_resource(&ada, create_activation(false)).await.0, 200);
        if is_forked {
            restore_and_fork(&mut scim.api.network, &mut relay, Some("backup")).await;
            scim.patch_resource(&ada, json!({ "op": "add", "path": "displayName", "value": "Ada" })).await;
            scim.api.network.run_admin("set-groups ada ops").await.unwrap();
            relay.synchronize_directory().await;
        } else {
            restore_and_recover(&mut scim.api.network, &mut relay, None).await;
        }
        assert_eq!(scim.count_matches("Users", "active eq false").await, 1);
        assert_eq!(scim.count_matches("Users", &format!("groups eq \"{}\"", get_id(&group))).await, 1);
        assert_eq!(
            (scim.api.network.get_state("ada").await, scim.get_groups("bo").await),
            ("revoked".into(), json!(["field"]))
        );
        scim.patch_resource(&ada, create_activation(true)).await;
        assert_eq!(scim.api.network.get_state("ada").await, "not-invited");
    }
}

#[tokio::test]
async fn removal_from_a_group_outlasts_a_later_addition_in_another_branch() {
    let mut scim = Scim::start(None).await;
    let (mut relay, users) = (scim.api.network.add_node("relay-0").await, [scim.create_user("ada").await]);
    let group = scim.create_group("ops", &users).await;
    scim.api.network.run_admin("backup @backup").await.unwrap();
    scim.patch_resource(&group, json!({ "op": "remove", "path": "members" })).await;
    restore_and_fork(&mut scim.api.network, &mut relay, Some("backup")).await;
    scim.create_group("field", &users).await;
    relay.synchronize_directory().await;
    assert_eq!(scim.get_groups("ada").await, json!(["field"]));
    assert_eq!(scim.require_success(&format!("GET {group}"), Value::Null).await["members"], json!([]));
}

#[tokio::test]
async fn deleted_user_gets_no_other_account_and_a_claim_keeps_no_group_that_the_provider_has_removed() {
    let provider = Provider::start().await;
    let scim =
        Scim::start_with(Some(OidcConfig { groups_claim: Some("groups".into()), ..provider.create_config() })).await;
    let network = &scim.api.network;
    for (name, has_signed_in) in [("ada", true), ("bo", false)] {
        let (user, subject) = (scim.create_user(name).await, format!("id-{name}"));
        provider.set_claims(&subject, json!({ "email": format!("{name}@example.com"), "groups": ["field"] }));
        if has_signed_in {
            provider.sign_in(network, &subject, name).await.unwrap();
        }
        network.run_admin(&format!("revoke {name}")).await.unwrap();
        scim.require_success(&format!("DELETE {user}"), Value::Null).await;
        assert!(provider.sign_in(network, &subject, "other").await.unwrap_err().contains("revoked"));
        scim.create_resource("Users", json!({ "userName": format!("new-{name}"), "externalId": subject })).await;
        assert!(provider.sign_in(network, &subject, "other").await.unwrap_err().contains("revoked"));
    }

    provider.set_claims("id-cy", json!({ "email": "cy", "groups": ["field", "ops"] }));
    let mut cy = provider.sign_in(network, "id-cy", "cy").await.unwrap();
    scim.create_user("cy").await;
    let group = scim.create_group("ops", &[]).await;
    assert_eq!(scim.get_groups("cy").await, json!(["field", "ops"]));
    scim.require_success(&format!("PUT {group}"), json!({ "displayName": "ops", "members": [] })).await;
    assert_eq!(scim.get_groups("cy").await, json!(["field"]));
    provider.set_claims("id-cy", json!({ "groups": ["ops"] }));
    cy.renew_identity().await.unwrap();
    assert_eq!(scim.get_groups("cy").await, json!([]));
}

#[tokio::test]
async fn admin_commands_do_not_contradict_the_provider() {
    let scim = Scim::start(None).await;
    let network = &scim.api.network;
    let users = [scim.create_user("ada").await, scim.create_user("bo").await];
    scim.create_group("field", &users[..1]).await;
    scim.patch_resource(&users[1], create_activation(false)).await;
    std::fs::write(network.get_path("staff.csv"), "name,groups\ncy,ops\nada,ops\nbo,\n").unwrap();
    for (command, expected) in [
        ("invite --csv @staff.csv", "line 3: SCIM manages \"ada\""),
        ("invite --csv @staff.csv --re-enroll", "line 4: SCIM has deactivated \"bo\""),
        ("invite ada --group ops --device phone", "SCIM manages"),
        ("invite bo --re-enroll", "SCIM has deactivated"),
        ("add-token bo --role auditor", "already the name of a technician"),
        ("set-groups ada ops", "SCIM decides whether \"ada\" is in \"field\""),
    ] {
        let error = network.run_admin(command).await.unwrap_err();
        assert!(error.contains(expected), "{command}: {error}");
    }
    assert!(network.apply_topology(&TOPOLOGY.replace("york-0", "bo")).await.unwrap_err().contains("a technician"));
    assert_eq!((scim.get_groups("ada").await, network.get_state("bo").await), (json!(["field"]), "revoked".into()));

    // SCIM has no group `ops` yet. Once it has, a command can only follow its members.
    network.add_node("ada --group field").await;
    network.run_admin("set-groups ada field ops").await.unwrap();
    scim.create_group("ops", &[]).await;
    network.run_admin("set-groups ada field").await.unwrap();
    assert!(network.run_admin("set-groups ada field ops").await.unwrap_err().contains("SCIM decides"));
    network.run_admin("invite --csv @staff.csv").await.unwrap();
    assert_eq!([scim.get_groups("ada").await, scim.get_groups("cy").await], [json!(["field"]), json!(["ops"])]);
}

#[tokio::test]
async fn token_from_before_the_takeover_keeps_the_groups() {
    let scim = Scim::start(None).await;
    let network = &scim.api.network;
    network.add_node("ada --group field").await;
    let token = network.run_admin("invite ada --group ops --device phone").await.unwrap();
    scim.create_user("ada").await;
    network.enroll(token.trim(), "phone").await.unwrap();
    assert_eq!(scim.get_groups("ada").await, json!(["field"]));
}

#[tokio::test]
async fn removed_groups_do_not_count_against_the_limit() {
    let scim = Scim::start(None).await;
    let (network, users) = (&scim.api.network, [scim.create_user("ada").await]);
    let groups = Vec::from_iter((0..64).map(|index| format!("project-{index}")));
    network
        .apply_topology(&TOPOLOGY.replacen("\"ops\"", &format!("\"ops\", \"{}\"", groups.join("\", \"")), 1))
        .await
        .unwrap();
    network.run_admin(&format!("set-groups ada {}", groups.join(" "))).await.unwrap();
    let body = json!({ "displayName": "field", "members": format_members(&users) });
    assert_eq!(scim.send_request("POST Groups", body).await.0, 400);
    network.apply_topology(TOPOLOGY).await.unwrap();
    scim.create_group("field", &users).await;
    assert_eq!(scim.get_groups("ada").await, json!(["field"]));
}

#[tokio::test]
async fn delayed_request_does_not_undo_a_later_one() {
    let scim = Scim::start(None).await;
    let users = [scim.create_user("ada").await];
    let group = scim.create_group("field", &[]).await;
    let edit_members = |operation| json!({ "op": operation, "path": "members", "value": format_members(&users) });
    let set_external_id = |id| json!({ "op": "replace", "path": "externalId", "value": id });
    // The second of two equal cases finds nothing to remove.
    for (path, delayed, later) in [
        (&group, edit_members("add"), edit_members("remove")),
        (&group, edit_members("add"), json!({ "op": "replace", "path": "members", "value": [] })),
        (&users[0], set_external_id("old"), set_external_id("new")),
        (&users[0], create_activation(true), create_activation(false)),
        (&users[0], create_activation(true), create_activation(false)),
    ] {
        let mut expected = Value::Null;
        let run_later = async {
            assert!(scim.patch_resource(path, later).await.0 < 300);
            expected = scim.require_success(&format!("GET {path}"), Value::Null).await;
            tokio::time::sleep(CLIENT_TIMEOUT).await;
        };
        let (line, body) = (format!("PATCH {path}"), json!({ "Operations": [delayed] }));
        assert_eq!(scim.api.send_delayed_request("/scim/v2/", &scim.token, &line, body, run_later).await.0, 503);
        assert_eq!(scim.require_success(&format!("GET {path}"), Value::Null).await, expected, "{delayed}");
    }
}

#[tokio::test]
async fn request_whose_work_is_not_bounded_by_a_resource_is_refused() {
    let scim = Scim::start(None).await;
    let user = scim.create_user("ada").await;
    let emails = Vec::from_iter((0..100).map(|index| json!({ "value": format!("{index}@example.com") })));
    let pair = [json!({ "op": "add", "path": "emails", "value": emails }), json!({ "op": "remove", "path": "emails" })];
    assert_eq!(scim.patch_resource(&user, json!(pair)).await.0, 200);
    let (status, reply) = scim.patch_resource(&user, pair.iter().cycle().take(400).cloned().collect()).await;
    assert_eq!((status, &reply["scimType"]), (400, &json!("tooMany")));
    let emails = json!({ "op": "add", "path": "emails", "value": vec![&emails[0]; 1000] });
    assert_eq!(scim.patch_resource(&user, json!([emails, pair[1]])).await.0, 400);
}

#[tokio::test]
async fn each_accepted_form_of_a_removal_takes_effect() {
    let scim = Scim::start(None).await;
    let users = [scim.create_user("ada").await, scim.create_user("bo").await];
    let (group, [id, other_id]) = (scim.create_group("field", &users).await, users.each_ref().map(|it| get_id(it)));
    for filter in [
        format!("value eq {id}"),
        format!("$ref eq \"https://other.test/scim/v2/Users/{id}\""),
        format!("type eq \"User\" and value eq \"{id}\""),
        format!("value eq \"1\" or value eq \"{id}\""),
        format!("not (value eq \"{other_id}\")"),
    ] {
        scim.patch_resource(&group, json!({ "op": "add", "path": "members", "value": format_members(&users) })).await;
        let before = scim.require_success(&format!("GET {group}"), Value::Null).await;
        scim.patch_resource(&group, json!({ "op": "remove", "path": format!("members[{filter}]") })).await;
        assert_eq!(
            [scim.get_groups("ada").await, scim.get_groups("bo").await],
            [json!([]), json!(["field"])],
            "{filter}"
        );
        assert_eq!(
            scim.count_matches("Groups", &format!("meta.lastModified gt {}", before["meta"]["lastModified"])).await,
            1
        );
    }
    scim.patch_resource(&users[0], json!({ "op": "replace", "value": { USER_SCHEMA: { "active": false } } })).await;
    let user = scim.require_success(&format!("PUT {}", users[0]), json!({ "userName": "ada" })).await;
    assert_eq!(user["active"], false);
    scim.patch_resource(&users[1], json!({ "op": "remove", "path": "active" })).await;
    assert_eq!(scim.api.network.get_state("ada").await, "revoked");
    for filter in ["active eq false", "active eq true"] {
        assert_eq!(scim.count_matches("Users", filter).await, 1, "{filter}");
    }
}

#[tokio::test]
async fn unconfirmed_removal_gets_no_final_answer() {
    let scim = Scim::start(None).await;
    let (network, mut relay) = (&scim.api.network, scim.api.network.add_node("relay-0").await);
    network.add_node("ada --group field").await;
    network.add_node("bo --group field").await;
    let deletion = format!("DELETE {}", scim.create_user("bo").await);
    for (line, body, final_status) in
        [("POST Users", json!({ "userName": "ada", "active": false }), 409), (&deletion, Value::Null, 404)]
    {
        for _ in 0..2 {
            assert_eq!(scim.send_request(line, body.clone()).await.0, 503, "{line}");
        }
        relay.synchronize_directory().await;
        assert_eq!(scim.send_request(line, body).await.0, final_status);
    }
}

#[tokio::test]
async fn revocation_of_a_user_name_is_refused_unless_it_ends_the_users_access() {
    let scim = Scim::start(None).await;
    let (network, renamed) = (&scim.api.network, scim.create_user("ada").await);
    scim.patch_resource(&renamed, json!({ "op": "replace", "path": "userName", "value": "byron" })).await;
    scim.require_success(&format!("DELETE {}", scim.create_user("bo").await), Value::Null).await;
    scim.create_resource("Users", json!({ "userName": "bo", "externalId": "successor" })).await;
    // A provider's soft deletion.
    let operation = json!({ "op": "replace", "value": { "active": false, "userName": "former-cy" } });
    scim.patch_resource(&scim.create_user("cy").await, operation).await;
    scim.create_resource("Users", json!({ "userName": "cy", "externalId": "new-cy" })).await;
    for (user_name, name) in [("byron", "ada"), ("bo", "bo-2"), ("cy", "cy-2")] {
        let error = network.run_admin(&format!("revoke {user_name} --force")).await.unwrap_err();
        assert!(error.contains(&format!("whose technician is \"{name}\"")), "{error}");
        network.run_admin(&format!("revoke {user_name} {name} --force")).await.unwrap();
        assert_eq!(network.get_state(name).await, "revoked");
        network.run_admin(&format!("revoke {user_name} --force")).await.unwrap();
    }
}

#[tokio::test]
async fn whole_list_of_a_new_or_renamed_group_removes_an_earlier_membership() {
    for is_renamed in [false, true] {
        let scim = Scim::start(None).await;
        scim.api.network.invite("ada --group ops").await;
        let (_, bo) = (scim.create_user("ada").await, [scim.create_user("bo").await]);
        scim.create_group("field", &[]).await;
        let group = scim.create_group(if is_renamed { "operations" } else { "ops" }, &bo).await;
        if is_renamed {
            assert_eq!(scim.get_groups("ada").await, json!(["ops"]));
            let body = json!({ "displayName": "ops", "members": format_members(&bo) });
            scim.require_success(&format!("PUT {group}"), body).await;
        }
        assert_eq!([scim.get_groups("ada").await, scim.get_groups("bo").await], [json!([]), json!(["ops"])]);
    }
}

/// The lost branch has granted access, and the later request finds nothing to take away.
#[tokio::test]
async fn withdrawal_without_an_effect_outlasts_an_earlier_grant_in_another_branch() {
    let provider = Provider::start().await;
    provider.set_claims("id-ada", json!({}));
    let cases =
        ["member", "list", "group", "new_group", "new_user", "new_inactive_user", "inactive_user", "set_groups"];
    for (case, is_withdrawn) in cases.into_iter().flat_map(|case| [(case, true), (case, false)]) {
        let mut scim = Scim::start(Some(&provider)).await;
        let mut relay = scim.api.network.add_node("relay-0").await;
        let (mut user, mut group) = (None, None);
        for has_backup in [false, true] {
            if has_backup == matches!(case, "new_user" | "new_inactive_user") {
                user = Some(scim.create_user("ada").await);
            }
            if has_backup == (case == "new_group") && case != "set_groups" {
                group = Some(scim.create_group("ops", &[]).await);
            }
            if case == "inactive_user" {
                scim.patch_resource(user.as_ref().unwrap(), create_activation(has_backup)).await;
            }
            if !has_backup {
                scim.api.network.run_admin("backup @backup").await.unwrap();
            }
        }
        let (user, group) = (user.unwrap(), group.unwrap_or_default());
        let members = format_members(std::slice::from_ref(&user));
        match case {
            "set_groups" => _ = scim.api.network.run_admin("set-groups ada ops").await.unwrap(),
            _ => _ = scim.patch_resource(&group, json!({ "op": "add", "path": "members", "value": members })).await,
        }
        let ada = provider.sign_in(&scim.api.network, "id-ada", "ada").await.unwrap();
        restore_and_fork(&mut scim.api.network, &mut relay, Some("backup")).await;
        scim.create_user("bo").await;
        let removal = json!({ "op": "remove", "path": "members", "value": members });
        match case {
            _ if !is_withdrawn => {}
            "member" | "new_group" => _ = scim.patch_resource(&group, removal).await,
            "list" => _ = scim.patch_resource(&group, json!({ "op": "replace", "path": "members", "value": [] })).await,
            "group" => _ = scim.send_request(&format!("DELETE {group}"), Value::Null).await,
            "new_user" => _ = scim.send_request(&format!("DELETE {user}"), Value::Null).await,
            "set_groups" => _ = scim.api.network.run_admin("set-groups ada --none").await.unwrap(),
            _ => _ = scim.patch_resource(&user, create_activation(false)).await,
        }
        relay.synchronize_directory().await;
        let has_access = |laptop: &Node| relay.admit_node(laptop).is_ok() && relay.is_authorized(laptop, "ssh");
        let login = provider.sign_in(&scim.api.network, "id-ada", "tablet").await;
        assert_eq!([has_access(&ada), login.as_ref().is_ok_and(has_access)], [!is_withdrawn; 2], "{case}");
        let report = scim.api.network.run_admin("recover").await.unwrap();
        assert_eq!(report.contains("a change to ada"), is_withdrawn, "{case}: {report}");
    }
}

#[tokio::test]
async fn merged_staff_list_takes_no_group_from_a_deactivated_user() {
    let mut scim = Scim::start(None).await;
    let mut relay = scim.api.network.add_node("relay-0").await;
    let users = [scim.create_user("ada").await];
    scim.api.network.run_admin("set-groups ada field").await.unwrap();
    scim.api.network.run_admin("backup @backup").await.unwrap();
    scim.patch_resource(&users[0], create_activation(false)).await;
    sync_rows(&scim.api.network, "bo,field", "--yes").await.unwrap();
    restore_and_fork(&mut scim.api.network, &mut relay, Some("backup")).await;
    scim.api.network.invite("ada").await;
    relay.synchronize_directory().await;
    scim.patch_resource(&users[0], create_activation(true)).await;
    assert_eq!(scim.get_groups("ada").await, json!(["field"]));
}

/// The lost branch has made a mistake, and the later request sets the value that the restored database has.
#[tokio::test]
async fn correction_without_an_effect_outlasts_a_mistake_in_another_branch() {
    let provider = Provider::start().await;
    ["id-ada", "id-bo", "id-cy", "wrong"].into_iter().for_each(|subject| provider.set_claims(subject, json!({})));
    let mut scim = Scim::start(Some(&provider)).await;
    let (mut relay, users) = (scim.api.network.add_node("relay-0").await, [scim.create_user("ada").await]);
    let group = scim.create_group("field", &users).await;
    scim.api.network.invite("bo --group field").await;
    scim.api.network.run_admin("backup @backup").await.unwrap();
    let create_operation = |path: &str, value: &str| json!({ "op": "replace", "path": path, "value": value });
    scim.patch_resource(&users[0], create_operation("externalId", "wrong")).await;
    scim.patch_resource(&group, create_operation("displayName", "ops")).await;
    let intruder = provider.sign_in(&scim.api.network, "wrong", "intruder").await.unwrap();
    scim.create_user("bo").await;
    scim.api.network.run_admin("set-groups bo ops").await.unwrap_err();
    scim.api.network.run_admin("set-groups bo --none").await.unwrap();
    let lost_user = scim.create_user("cy").await;
    let lost_laptop = provider.sign_in(&scim.api.network, "id-cy", "lost").await.unwrap();

    restore_and_fork(&mut scim.api.network, &mut relay, Some("backup")).await;
    scim.patch_resource(&users[0], create_operation("externalId", "id-ada")).await;
    scim.patch_resource(&group, create_operation("displayName", "field")).await;
    scim.api.network.run_admin("set-groups bo field").await.unwrap();
    scim.send_request(&format!("DELETE {lost_user}"), Value::Null).await;
    scim.create_user("cy").await;
    relay.synchronize_directory().await;

    assert!(relay.admit_node(&intruder).is_err() && relay.admit_node(&lost_laptop).is_err());
    provider.sign_in(&scim.api.network, "wrong", "other").await.unwrap_err();
    for name in ["ada", "cy"] {
        let laptop = provider.sign_in(&scim.api.network, &format!("id-{name}"), name).await.unwrap();
        assert_eq!(laptop.identity.name().as_str(), name);
    }
    assert_eq!([scim.get_groups("ada").await, scim.get_groups("bo").await], [json!(["field"]), json!(["field"])]);
    assert_eq!(scim.require_success(&format!("GET {group}"), Value::Null).await["displayName"], "field");
}

/// Only one of three relays has the mistakes, and the restored database has all that the other two have.
#[tokio::test]
async fn correction_outlasts_a_mistake_after_a_restoration_that_looks_like_a_restart() {
    let provider = Provider::start().await;
    ["id-ada", "id-cy", "wrong"].into_iter().for_each(|subject| provider.set_claims(subject, json!({})));
    let mut scim = Scim::start(Some(&provider)).await;
    let third_relay = "\n[[relay]]\nname = \"relay-2\"\nregion = \"eu\"\naddresses = [\"192.0.2.2:443\"]\n";
    scim.api.network.apply_topology(&(TOPOLOGY.to_owned() + third_relay)).await.unwrap();
    let (users, cy) = ([scim.create_user("ada").await], [scim.create_user("cy").await]);
    let group = scim.create_group("field", &users).await;
    scim.api.network.invite("bo --group field").await;
    let mut relays = Vec::new();
    for index in 0..3 {
        relays.push(scim.api.network.add_node(&format!("relay-{index}")).await);
    }
    let synchronize_relays = async |relays: &mut [Node]| {
        for relay in relays.iter_mut() {
            // A catch-up ends only once a majority has polled.
            let _ = relay.poll_directory(std::time::Duration::ZERO).await;
        }
        for relay in relays {
            relay.synchronize_directory().await;
        }
    };
    synchronize_relays(&mut relays).await;
    scim.api.network.copy_database("backup.db").await;
    synchronize_relays(&mut relays).await;
    let create_operation = |path: &str, value: &str| json!({ "op": "replace", "path": path, "value": value });
    let edit_members = |operation| json!({ "op": operation, "path": "members", "value": format_members(&cy) });
    scim.patch_resource(&users[0], create_operation("externalId", "wrong")).await;
    scim.patch_resource(&group, edit_members("add")).await;
    let laptop = provider.sign_in(&scim.api.network, "id-cy", "cy").await.unwrap();
    scim.patch_resource(&group, create_operation("displayName", "ops")).await;
    scim.create_user("bo").await;
    scim.api.network.run_admin("set-groups bo --none").await.unwrap();
    relays[2].synchronize_directory().await;

    scim.api.network.restore_disk(Some("backup.db")).await;
    synchronize_relays(&mut relays[..2]).await;
    let mut log_sizes = Vec::new();
    for _ in 0..2 {
        assert_eq!(scim.patch_resource(&users[0], create_operation("externalId", "id-ada")).await.0, 200);
        assert_eq!(scim.patch_resource(&group, create_operation("displayName", "field")).await.0, 204);
        relays[0].synchronize_directory().await;
        log_sizes.push(std::fs::metadata(scim.api.network.get_path("relay-0/control-log")).unwrap().len());
    }
    assert_eq!(log_sizes[0], log_sizes[1], "a repetition has extended the log");
    scim.api.network.run_admin("set-groups bo field").await.unwrap();
    assert!(relays[0].is_authorized(&laptop, "tickets"));
    scim.patch_resource(&group, edit_members("remove")).await;
    relays[0].synchronize_directory().await;
    assert!(!relays[0].is_authorized(&laptop, "tickets"), "the lost device keeps a lost membership");

    relays[2].synchronize_directory().await;
    provider.sign_in(&scim.api.network, "wrong", "other").await.unwrap_err();
    provider.sign_in(&scim.api.network, "id-ada", "ada").await.unwrap();
    assert_eq!([scim.get_groups("ada").await, scim.get_groups("bo").await], [json!(["field"]), json!(["field"])]);
    assert_eq!(scim.require_success(&format!("GET {group}"), Value::Null).await["displayName"], "field");
    assert!(["tickets", "ssh"].iter().all(|service| !relays[2].is_authorized(&laptop, service)));
}

#[tokio::test]
async fn query_by_a_reused_user_name_answers_for_no_other_person() {
    let provider = Provider::start().await;
    ["id-ada", "successor"].into_iter().for_each(|subject| provider.set_claims(subject, json!({})));
    for is_deleted in [true, false] {
        let scim = Scim::start(Some(&provider)).await;
        let (network, user) = (&scim.api.network, scim.create_user("ada").await);
        let (connector, leaver) =
            (network.add_node("york-0").await, provider.sign_in(network, "id-ada", "leaver").await.unwrap());
        let soft_deletion = json!({ "op": "replace", "value": { "active": false, "userName": "former-ada" } });
        match is_deleted {
            true => _ = scim.require_success(&format!("DELETE {user}"), Value::Null).await,
            false => _ = scim.patch_resource(&user, soft_deletion).await,
        }
        network.run_admin("access --user ada").await.unwrap();
        let user = scim.create_resource("Users", json!({ "userName": "ada", "externalId": "successor" })).await;
        let successor = provider.sign_in(network, "successor", "successor").await.unwrap();
        // A connector that lacks the revocation admits the leaver later.
        tokio::time::sleep(std::time::Duration::from_secs(2)).await;
        let events = vec![(&leaver, create_stream_event(0, 0)), (&successor, create_stream_event(1, 0))];
        connector.send_access_events(events).await;
        for command in
            ["access --user ada", "access --user ada --until 2999-01-01", "show ada", "sessions ada", "devices ada"]
        {
            let error = network.run_admin(command).await.unwrap_err();
            assert!(error.contains("technician ada-2"), "{command}: {error}");
        }
        let list_users = async |options: &str| {
            let rows = network.query_admin(&format!("access {options}")).await;
            Vec::from_iter(rows.as_array().unwrap().iter().filter_map(|row| row["user"].as_str().map(String::from)))
        };
        let error = network.run_admin("access --user ada").await.unwrap_err();
        let until = error.split("--until ").nth(1).unwrap().split(' ').next().unwrap();
        assert_eq!(list_users(&format!("--user ada --until {until}")).await, ["ada"]);
        assert_eq!(list_users("--user ada-2").await, ["ada-2"]);
        let console = crate::console::log_in(network, "auditor").await;
        let page = console.fetch_page("people/ada").await;
        assert!(page.status == 200 && page.body.contains(">ada-2<") && page.body.contains(until), "{}", page.body);
        assert_eq!(console.fetch_page(&format!("access?user=ada&until={until}")).await.status, 200);
        assert_eq!(console.fetch_page("access?user=ada").await.status, 400);

        // The record of both stays ambiguous after the second has left.
        scim.require_success(&format!("DELETE {user}"), Value::Null).await;
        network.run_admin("access --user ada").await.unwrap_err();
        network.run_admin("show ada").await.unwrap();
    }
}

/// Each pair of requests, one in each branch, must leave the groups that the merged resources give.
#[tokio::test]
async fn merged_account_follows_the_merged_groups() {
    let requests = ["add", "remove", "rename", "delete"];
    let pairs = requests.into_iter().flat_map(|first| requests.map(|second| [first, second]));
    for ([first, second], is_member) in pairs.flat_map(|pair| [(pair, false), (pair, true)]) {
        let mut scim = Scim::start(None).await;
        let (mut relay, users) = (scim.api.network.add_node("relay-0").await, [scim.create_user("ada").await]);
        let group = scim.create_group("ops", &users[..usize::from(is_member)]).await;
        scim.api.network.run_admin("backup @backup").await.unwrap();
        let send_request = async |scim: &Scim, request: &str| match request {
            "rename" => {
                scim.patch_resource(&group, json!({ "op": "replace", "path": "displayName", "value": "field" })).await
            }
            "delete" => scim.send_request(&format!("DELETE {group}"), Value::Null).await,
            _ => {
                scim.patch_resource(
                    &group,
                    json!({ "op": request, "path": "members", "value": format_members(&users) }),
                )
                .await
            }
        };
        send_request(&scim, first).await;
        restore_and_fork(&mut scim.api.network, &mut relay, Some("backup")).await;
        send_request(&scim, second).await;
        relay.synchronize_directory().await;
        let (status, resource) = scim.send_request(&format!("GET {group}"), Value::Null).await;
        let has_member = status == 200 && resource["members"] != json!([]);
        let context = format!("{first}, {second}, is_member {is_member}");
        assert!(!has_member || !["remove", "delete"].contains(&second), "{context}");
        let expected = if has_member { json!([resource["displayName"]]) } else { json!([]) };
        assert_eq!(scim.get_groups("ada").await, expected, "{context}");
    }
}

#[tokio::test]
async fn merge_keeps_no_login_of_a_corrected_subject_and_no_member_of_a_replaced_group() {
    let provider = Provider::start().await;
    ["id-ada", "correct"].into_iter().for_each(|subject| provider.set_claims(subject, json!({})));
    let mut scim = Scim::start(Some(&provider)).await;
    let mut relay = scim.api.network.add_node("relay-0").await;
    let users = [scim.create_user("ada").await, scim.create_user("bo").await];
    scim.api.network.run_admin("backup @backup").await.unwrap();
    scim.create_group("ops", &users).await;
    let intruder = provider.sign_in(&scim.api.network, "id-ada", "intruder").await.unwrap();
    restore_and_fork(&mut scim.api.network, &mut relay, Some("backup")).await;
    scim.patch_resource(&users[0], json!({ "op": "replace", "path": "externalId", "value": "correct" })).await;
    scim.create_group("ops", &users[..1]).await;
    relay.synchronize_directory().await;

    assert!(relay.admit_node(&intruder).is_err());
    provider.sign_in(&scim.api.network, "id-ada", "other").await.unwrap_err();
    assert_eq!(provider.sign_in(&scim.api.network, "correct", "ada").await.unwrap().identity.name().as_str(), "ada");
    assert_eq!(scim.count_matches("Groups", "displayName eq \"ops\"").await, 1);
    assert_eq!([scim.get_groups("ada").await, scim.get_groups("bo").await], [json!(["ops"]), json!([])]);
    let report = scim.api.network.run_admin("recover").await.unwrap();
    assert!(["a change to ada", "a change to bo", "the SCIM group"].iter().all(|it| report.contains(it)), "{report}");
}

#[tokio::test]
async fn member_gets_the_group_that_another_branch_has_added_to_the_topology() {
    for is_topology_first in [true, false] {
        let mut scim = Scim::start(None).await;
        let (mut relay, users) = (scim.api.network.add_node("relay-0").await, [scim.create_user("ada").await]);
        let group = scim.create_group("it", &[]).await;
        scim.api.network.run_admin("backup @backup").await.unwrap();
        let change_network = async |scim: &Scim, is_topology: bool| match is_topology {
            true => {
                _ = scim.api.network.apply_topology(&TOPOLOGY.replacen("\"ops\"", "\"ops\", \"it\"", 1)).await.unwrap()
            }
            false => {
                _ = scim
                    .patch_resource(&group, json!({ "op": "add", "path": "members", "value": format_members(&users) }))
                    .await
            }
        };
        change_network(&scim, is_topology_first).await;
        restore_and_fork(&mut scim.api.network, &mut relay, Some("backup")).await;
        change_network(&scim, !is_topology_first).await;
        relay.synchronize_directory().await;
        assert_eq!(scim.get_groups("ada").await, json!(["it"]), "{is_topology_first}");
    }
}
