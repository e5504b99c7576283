use std::{fs, time::Duration};

use serde_json::json;
use weir_controller::admin::{
    AdminCredential,
    api::{AdminReply, AdminRequest, Approval, Loss},
};
use weir_directory::AdmissionError;

use crate::support::*;

#[tokio::test]
async fn dry_run_prints_the_changes_that_apply_makes() {
    let network = Network::start().await;
    let version = network.get_version().await;
    let edited = TOPOLOGY.replace("port = 22", "port = 2222").replace("york-0", "york-1");
    fs::write(network.get_path("edited.toml"), edited).unwrap();
    let expected = "+ connector york-1: site york\n\
                    ~ service ssh: site york, port 22, groups [ops] -> site york, port 2222, groups [ops]\n\
                    - connector york-0: site york\n";

    assert!(network.run_admin("apply @edited.toml --dry-run").await.unwrap().starts_with(expected));
    assert_eq!(network.get_version().await, version);
    assert!(network.run_admin("apply @edited.toml").await.unwrap().starts_with(expected));
    assert!(network.run_admin("topology").await.unwrap().contains("port 2222"));
}

#[tokio::test]
async fn line_endings_byte_order_mark_and_case_change_nothing() {
    let network = Network::start().await;
    let version = network.get_version().await;
    let variant =
        format!("\u{feff}{}", TOPOLOGY.replace('\n', "\r\n").replacen("york", "York", 2).replacen("ops", "OPS", 1));
    assert_eq!(network.apply_topology(&variant).await.unwrap(), "No changes.\n");
    assert_eq!(network.get_version().await, version);
}

#[tokio::test]
async fn invalid_topology_changes_nothing_and_names_the_line() {
    let network = Network::start().await;
    network.invite("ada").await;
    let version = network.get_version().await;
    for (from, to, expected) in [
        ("port = 443", "port = ", "line 26: "),
        ("port = 443", "port = 70000", "line 26: invalid value"),
        ("port = 443", "port = 443\nhosts = ['a.example', 'A.example.:443']", "line 27: duplicate host"),
        ("port = 443", "port = 443\nhosts = ['a.weir']", "line 27: invalid host"),
        ("port = 443", "port = 443\nhosts = ['https://a.example']", "line 27: invalid host \"https://a.example\""),
        ("port = 443", "", "line 24: the service \"tickets\" needs `port` or `ports`"),
        ("port = 443", "ports = [80, '90-81']", "line 26: invalid port \"90-81\""),
        ("port = 443", "ports = ['1-99']\nhosts = ['*.a.example',\n'*.A.example:80']", "line 28: duplicate host"),
        ("port = 443", "port = 443\nhosts = ['10.0.0.1', '10.0.0.1/32']", "line 27: duplicate host"),
        ("port = 443", "port = 443\nhosts = ['10.1.2.3/16']", "line 27: invalid subnet"),
        ("port = 443", "port = 443\nhosts = ['10.0.0.010']", "line 27: invalid host"),
        ("port = 443", "port = 443\nhosts = ['0.0.0.0/0']", "line 27: invalid host"),
        ("port = 443", "port = 443\nhosts = ['127.0.0.0/8']", "line 27: invalid host"),
        ("port = 443", "port = 443\nhosts = ['*.weir']", "line 27: invalid host"),
        ("port = 443", "port = 443\ntarget = 'http://a.example'", "line 27: invalid target"),
        ("port = 443", "ports = [80, 443]\ntarget = 'a.example:8443'", "line 27: invalid target"),
        ("port = 443", "prot = 443", "line 26: unknown field `prot`"),
        ("name = \"tickets\"", "name = \"SSH\"", "line 24: duplicate service name \"ssh\", first on line 19"),
        ("name = \"tickets\"", "name = \"help desk\"", "line 24: invalid name \"help desk\""),
        ("groups = [\"ops\"]", "groups = [\"sales\"]", "line 33: unknown group \"sales\""),
        ("york-0", "relay-1", "line 16: duplicate relay or connector name \"relay-1\", first on line 10"),
        ("york-0", "ada", "line 16: \"ada\" is already the name of a technician"),
        ("relay-0.example:443", "relay-0.example", "line 7: invalid address"),
        ("name = \"tickets\"", "name = \"bo's\"", "line 24: invalid name \"bo's\""),
        ("sites = [\"york\"]", "", "line 32: a policy needs"),
    ] {
        let text = TOPOLOGY.replace("port = 22", "port = 23").replace(from, to).replace('\n', "\r\n");
        let error = network.apply_topology(&text).await.unwrap_err();
        assert!(error.contains(&format!("network.toml: {expected}")), "{to}: {error}");
    }
    assert!(network.apply_topology("").await.unwrap_err().contains("declares no"));
    assert_eq!(network.get_version().await, version);
}

#[tokio::test]
async fn removed_groups_and_nodes_regain_nothing_when_added_again() {
    let network = Network::start().await;
    let (mut relay, connector) = (network.add_node("relay-0").await, network.add_node("york-0").await);
    let ada = network.add_node("ada --group field").await;
    network.apply_topology(&TOPOLOGY.replace("field", "sales").replace("york-0", "york-1")).await.unwrap();
    network.apply_topology(TOPOLOGY).await.unwrap();
    relay.synchronize_directory().await;

    assert!(!relay.is_authorized(&ada, "tickets"));
    assert_eq!(relay.admit_node(&connector), Err(AdmissionError::Revoked));
    assert_eq!(relay.admit_node(&relay), Ok(()));
}

#[tokio::test]
async fn apply_names_what_it_would_destroy_and_needs_confirmation() {
    let network = Network::start().await;
    let (mut relay, connector) = (network.add_node("relay-0").await, network.add_node("york-0").await);
    let ada = network.add_node("ada --group field").await;
    network.invite("bo --group field,ops").await;
    let version = network.get_version().await;
    let truncated = &TOPOLOGY[..TOPOLOGY.find("[[site]]").unwrap()];
    for (text, expected) in [
        (TOPOLOGY.replace("field", "sales"), "! group field: memberships deleted: 2"),
        (truncated.into(), "! connector york-0: revoked"),
    ] {
        fs::write(network.get_path("edited.toml"), text).unwrap();
        // The test's standard input may be a terminal, so this is the request that the command sends first.
        let request = |approval| AdminRequest::Apply {
            topology: fs::read_to_string(network.get_path("edited.toml")).unwrap(),
            approval,
        };
        let credential = AdminCredential::load(&network.get_path("admin")).unwrap();
        let other_loss = Loss { kind: "group".into(), name: "ops".parse().unwrap(), description: String::new() };
        for approved in [Vec::new(), vec![other_loss]] {
            let response = credential.send_request(&create_dialer(), &request(Approval::Exactly(approved))).await;
            assert!(matches!(response.unwrap().reply, AdminReply::Changes { is_applied: false, .. }));
        }
        assert!(network.run_admin("apply @edited.toml --dry-run").await.unwrap().contains(expected), "{expected}");
        assert_eq!(network.get_version().await, version);
    }
    relay.synchronize_directory().await;
    assert!(relay.is_authorized(&ada, "tickets") && relay.admit_node(&connector).is_ok());
}

#[tokio::test]
async fn invitation_without_groups_keeps_those_of_the_name() {
    let network = Network::start().await;
    network.invite("ada --group field").await;
    let get_groups = async || network.query_admin("list technicians").await[0]["groups"].clone();
    network.add_node("ada").await;
    assert_eq!(get_groups().await, json!(["field"]));
    network.run_admin("set-groups ada ops").await.unwrap();
    for command in ["status", "revoke ada"] {
        network.run_admin(command).await.unwrap();
        let ada = network.add_node("ada --re-enroll").await;
        let mut relay = network.add_node("relay-0 --re-enroll").await;
        relay.synchronize_directory().await;
        assert!(relay.is_authorized(&ada, "ssh"), "after {command}");
        assert_eq!(get_groups().await, json!(["ops"]));
    }
    assert!(network.run_admin("invite bo --re-enroll").await.unwrap_err().contains("needs --group"));
}

#[tokio::test]
async fn csv_invitation_is_all_or_nothing_and_safe_to_repeat() {
    let network = Network::start().await;
    let invite_rows = async |rows: &str, options: &str| {
        let utf16 =
            format!("\u{feff}Name;Groups\r\n{rows}").encode_utf16().flat_map(u16::to_le_bytes).collect::<Vec<_>>();
        fs::write(network.get_path("staff.csv"), utf16).unwrap();
        network.run_admin(&format!("invite --csv @staff.csv {options}")).await
    };
    for (rows, expected) in [
        ("ada;field\r\nbo;sales\r\n", "staff.csv: line 3: unknown group \"sales\""),
        ("ada;field\r\n\r\nADA;ops\r\n", "staff.csv: line 4: \"ada\" has other groups on line 2"),
        ("ada;field\r\nadmin;\r\n", "staff.csv: line 3: \"admin\" is the name of an admin"),
    ] {
        assert!(invite_rows(rows, "--json").await.unwrap_err().ends_with(expected), "{expected}");
    }
    assert_eq!(network.get_state("ada").await, "absent");

    let rows = "ada;field ops\r\nbo;field\r\ncy;\r\n";
    invite_rows(rows, "--output @tokens.csv").await.unwrap();
    let tokens = fs::read_to_string(network.get_path("tokens.csv")).unwrap();
    let get_token = |index| tokens.lines().nth(index).unwrap().rsplit(',').next().unwrap();
    assert_eq!(network.enroll(get_token(1), "ada").await.unwrap().identity.credential().groups.len(), 2);
    network.run_admin("revoke cy").await.unwrap();
    assert!(invite_rows(rows, "--output @tokens.csv").await.unwrap_err().contains("already exists"));

    let repeated: serde_json::Value = invite_rows(&format!("{rows}di;ops"), "--json").await.unwrap().parse().unwrap();
    assert_eq!((&repeated["skipped"], &repeated["tokens"][0]["name"]), (&json!(["ada", "bo", "cy"]), &json!("di")));
    network.enroll(get_token(2), "bo").await.unwrap();
}

#[tokio::test]
async fn list_and_audit_follow_each_identity() {
    let network = Network::start().await;
    network.add_node("ada --group field").await;
    network.invite("bo").await;
    network.run_admin("set-groups ada ops,field").await.unwrap();
    let technicians = network.query_admin("list technicians").await;
    assert_eq!((&technicians[0]["groups"], &technicians[1]["state"]), (&json!(["field", "ops"]), &json!("invited")));

    assert!(network.run_admin("revoke ada nobody").await.unwrap_err().contains("no identity is named \"nobody\""));
    assert_eq!(network.get_state("ada").await, "enrolled");
    network.run_admin("revoke ADA").await.unwrap();
    assert_eq!(network.get_state("ada").await, "revoked");
    assert_eq!(
        network.run_admin("list relays").await.unwrap(),
        "NAME     KIND   STATE        EXPIRES  KEY  GROUPS\nrelay-0  relay  not-invited  -        -\nrelay-1  relay  not-invited  -        -\n"
    );
    let audit = network.query_admin("audit ada").await;
    let actions: Vec<_> =
        audit.as_array().unwrap().iter().map(|entry| json!([entry["actor"], entry["action"]])).collect();
    assert_eq!(
        json!(actions),
        json!([["admin", "invite"], ["ada", "enroll"], ["admin", "set-groups"], ["admin", "revoke"]])
    );
}

#[tokio::test]
async fn admin_credentials_are_added_revoked_and_replaced() {
    let network = Network::start().await;
    let mut context = network.create_admin_context();
    context.admin.credential = Some(network.get_path("second"));
    network.run_admin("add-admin grace --output @second").await.unwrap();
    assert!(network.run_admin("add-admin grace --output @third").await.unwrap_err().contains("in use"));
    network.run_admin_as(&context, "revoke admin").await.unwrap();
    assert!(network.run_admin("status").await.unwrap_err().contains("revoked"));

    fs::remove_file(network.get_path("admin")).unwrap();
    assert!(network.run_admin("init --address localhost:443").await.unwrap_err().contains("already exists"));
    network.run_admin("add-admin grace --offline --output @admin").await.unwrap();
    assert_eq!(network.get_state("grace").await, "enrolled");
    assert!(network.run_admin_as(&context, "list").await.unwrap_err().contains("revoked"));
}

#[tokio::test]
async fn offline_admin_gets_no_name_that_the_controller_would_refuse() {
    let mut network = Network::start().await;
    network.add_node("ada").await;
    network.invite("bo cy").await;
    network.run_admin("revoke cy").await.unwrap();
    for is_stopped in [false, true] {
        if is_stopped {
            network.stop_replica(0).await;
        }
        for (name, expected) in [
            ("ada", "name of a technician"),
            ("bo", "name of a technician"),
            ("relay-0", "name of a relay"),
            ("york-0", "name of a connector"),
        ] {
            let error = network.run_admin(&format!("add-admin {name} --offline --output @new")).await.unwrap_err();
            assert!(error.contains(expected), "{error}");
        }
    }
    network.run_admin("add-admin cy --offline --output @new").await.unwrap();
    fs::rename(network.get_path("new"), network.get_path("admin")).unwrap();
    network.start_replica(0).await;
    network.run_admin("skip-catch-up").await.unwrap();
    assert_eq!(network.get_state("cy").await, "enrolled");
}

#[tokio::test]
async fn offline_admin_needs_no_database() {
    let mut network = Network::start().await;
    let (database_path, copy_path) =
        (network.get_path("replica-0/controller.db"), network.get_path("replica-0/control-log"));
    network.invite("bo").await;
    network.wait_for_own_copy().await;
    network.stop_replica(0).await;
    fs::remove_file(&database_path).unwrap();
    let error = network.run_admin("add-admin relay-0 --offline --output @new").await.unwrap_err();
    assert!(error.contains("name of a relay"), "{error}");
    let error = network.run_admin("add-admin bo --offline --output @new").await.unwrap_err();
    assert!(error.contains("name of a technician"), "{error}");
    fs::remove_file(copy_path).unwrap();
    network.run_admin("add-admin grace --offline --output @new").await.unwrap();
    assert!(!database_path.exists());
}

#[tokio::test]
async fn admin_credential_is_renewed_by_use_and_expires_without_it() {
    let network = Network::start_with(1, |config| config.admin_credential_lifetime = Duration::from_secs(5)).await;
    let mut context = network.create_admin_context();
    context.admin.credential = Some(network.get_path("unused"));
    network.run_admin("add-admin grace --output @unused").await.unwrap();
    wait_until("the unused credential expires", async || network.get_state("grace").await == "expired").await;
    assert!(network.run_admin_as(&context, "status").await.unwrap_err().contains("has expired"));
    assert_eq!(network.get_state("admin").await, "enrolled");
}

async fn start_with_admin_lifetime(network: &mut Network, relay: &mut Node, seconds: u64) {
    network.config.admin_credential_lifetime = Duration::from_secs(seconds);
    network.start_replica(0).await;
    relay.synchronize_directory().await;
}

#[tokio::test]
async fn changed_lifetime_applies_from_the_next_use_and_readmits_no_copy() {
    let mut network = Network::start().await;
    let mut relay = network.add_node("relay-0").await;
    let [mut grace, mut copy] = [(); 2].map(|()| network.create_admin_context());
    (grace.admin.credential, copy.admin.credential) = (Some(network.get_path("grace")), Some(network.get_path("copy")));
    network.run_admin("add-admin grace --output @grace").await.unwrap();
    network.stop_replica(0).await;
    start_with_admin_lifetime(&mut network, &mut relay, 4).await;
    network.run_admin_as(&grace, "nodes").await.unwrap();
    fs::copy(network.get_path("grace"), network.get_path("copy")).unwrap();
    let expires_at = weir_enrollment::get_unix_seconds() + 4;
    // The original is renewed by use, so the name's row never expires.
    let renew_original = async || {
        network.run_admin_as(&grace, "nodes").await.unwrap();
        weir_enrollment::get_unix_seconds() >= expires_at
    };
    wait_until("the copy expires", renew_original).await;

    network.stop_replica(0).await;
    start_with_admin_lifetime(&mut network, &mut relay, 3600).await;
    network.run_admin_as(&grace, "nodes").await.unwrap();
    assert!(network.run_admin_as(&copy, "nodes").await.unwrap_err().contains("has expired"));
    let admins = network.run_admin("list admins --json").await.unwrap().parse::<serde_json::Value>().unwrap();
    assert!(admins[1]["expires_at"].as_u64().unwrap() >= expires_at + 3600, "{admins}");
}

#[tokio::test]
async fn retirement_ends_the_admin_credentials_that_were_not_renewed() {
    let network = Network::start().await;
    let [mut active, mut absent] = [(); 2].map(|()| network.create_admin_context());
    for (context, name) in [(&mut active, "active"), (&mut absent, "absent")] {
        context.admin.credential = Some(network.get_path(name));
        network.run_admin(&format!("add-admin {name} --output @{name}")).await.unwrap();
    }
    network.run_admin("rotate-key").await.unwrap();
    assert!(network.run_admin_as(&active, "retire-keys").await.unwrap_err().contains("1, among them \"absent\""));
    network.run_admin_as(&active, "retire-keys --force").await.unwrap();

    assert!(network.run_admin_as(&absent, "status").await.unwrap_err().contains("retired key"));
    network.run_admin_as(&active, "list").await.unwrap();
    network.run_admin("list").await.unwrap();
}

#[tokio::test]
async fn audit_verification_finds_altered_and_removed_entries() {
    let network = Network::start().await;
    let entry_count = network.query_admin("audit").await.as_array().unwrap().len();
    assert_eq!(network.query_admin("audit --verify").await["verified_count"], entry_count);

    let url = format!("sqlite://{}", network.get_path("replica-0/controller.db").display());
    let edits = "UPDATE audit_log SET actor = 'ada' WHERE sequence = 2; UPDATE audit_log SET recorded_at = 0 WHERE sequence = 3; \
                 DELETE FROM audit_log WHERE sequence = 5";
    sqlx::raw_sql(edits).execute(&sqlx::SqlitePool::connect(&url).await.unwrap()).await.unwrap();
    let error = network.run_admin("audit --verify").await.unwrap_err();
    assert!(error.ends_with("entries removed: 1; sequence numbers altered: [2, 3]"), "{error}");
}

#[tokio::test]
async fn node_is_outdated_although_the_newest_directory_is_recent() {
    let network = Network::start().await;
    let connector = network.add_node("york-0").await;
    network.run_admin("revoke --force ada").await.unwrap();
    tokio::time::sleep(std::time::Duration::from_secs(6)).await;
    network.run_admin("revoke --force bo").await.unwrap();
    connector.send_report().await;
    assert!(network.run_admin("status").await.unwrap().contains("connectors outdated: york-0"));
}

#[tokio::test]
async fn offline_admin_revokes_the_earlier_credential_at_once_or_with_its_first_status() {
    for (is_running, is_earlier_unused) in [(true, false), (false, false), (true, true), (false, true)] {
        let mut network = Network::start().await;
        let [earlier, later] = ["earlier", "later"].map(|name| {
            let mut context = network.create_admin_context();
            context.admin.credential = Some(network.get_path(name));
            context
        });
        if is_earlier_unused {
            network.stop_replica(0).await;
            network.run_admin("add-admin eve --offline --output @earlier").await.unwrap();
            network.start_without_relays().await;
        } else {
            network.run_admin("add-admin eve --output @earlier").await.unwrap();
        }
        if !is_running {
            network.stop_replica(0).await;
        }
        network.run_admin("add-admin eve --offline --output @later").await.unwrap();
        if !is_running {
            network.start_without_relays().await;
            network.run_admin_as(&later, "status").await.unwrap();
        }
        assert!(network.run_admin_as(&earlier, "list").await.unwrap_err().contains("revoked"), "{is_running}");
        network.run_admin_as(&later, "list").await.unwrap();
    }
}

#[tokio::test]
async fn offline_admin_with_only_the_key_asks_a_controller_about_the_name() {
    let network = Network::start().await;
    network.invite("bo").await;
    let key_file = fs::read(network.get_path("replica-0/network-key")).unwrap();
    weir_directory::write_private_file(&network.get_path("safe/network-key"), &key_file).unwrap();
    let mut context = network.create_admin_context();
    context.state_directory = network.get_state_directory("safe");
    let error = network.run_admin_as(&context, "add-admin bo --offline --output @new").await.unwrap_err();
    assert!(error.contains("name of a technician") && !network.get_path("new").exists(), "{error}");
    network.run_admin_as(&context, "add-admin grace --offline --output @new").await.unwrap();
}
