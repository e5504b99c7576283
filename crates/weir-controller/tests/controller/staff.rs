use std::fs;

use serde_json::{Value, json};
use weir_directory::AdmissionError;

use crate::support::*;

pub async fn sync_rows(network: &Network, rows: &str, options: &str) -> Result<Value, String> {
    fs::write(network.get_path("staff.csv"), format!("email,groups\n{rows}")).unwrap();
    network.run_admin(&format!("sync @staff.csv --json {options}")).await.map(|text| text.parse().unwrap())
}

fn summarize_changes(reply: &Value) -> Value {
    reply["changes"].as_array().unwrap().iter().map(|change| json!([change["action"], change["name"]])).collect()
}

#[tokio::test]
async fn sync_invites_joiners_changes_groups_and_revokes_leavers() {
    let network = Network::start().await;
    let mut relay = network.add_node("relay-0").await;
    let (ada, bo) = (network.add_node("ada --group field").await, network.add_node("bo --group field").await);
    let (cy_token, _) = (network.invite("cy --group field").await, network.add_node("di --group ops,field").await);
    let rows = "ADA,ops\ncy,ops\ndi,ops field\no'neil@example.com,field\nO'Neil@example.com,field\n";
    let expected = json!([["change", "ada"], ["change", "cy"], ["add", "o'neil@example.com"], ["remove", "bo"]]);

    let version = network.get_version().await;
    assert_eq!(summarize_changes(&sync_rows(&network, rows, "--dry-run").await.unwrap()), expected);
    assert_eq!(
        (network.get_version().await, network.get_state("o'neil@example.com").await),
        (version, "absent".into())
    );
    let reply = sync_rows(&network, rows, "--yes").await.unwrap();
    assert_eq!(summarize_changes(&reply), expected);

    let joiner = network.enroll(reply["tokens"][0]["token"].as_str().unwrap(), "joiner").await.unwrap();
    let cy = network.enroll(&cy_token, "cy").await.unwrap();
    relay.synchronize_directory().await;
    assert_eq!([&ada, &cy, &joiner].map(|client| relay.is_authorized(client, "ssh")), [true, true, false]);
    assert_eq!([relay.admit_node(&bo), relay.admit_node(&joiner)], [Err(AdmissionError::Revoked), Ok(())]);
    assert_eq!(summarize_changes(&sync_rows(&network, rows, "--yes").await.unwrap()), json!([]));
}

#[tokio::test]
async fn listed_name_stays_revoked_unless_it_is_reinstated() {
    let network = Network::start().await;
    network.add_node("ada --group ops").await;
    network.run_admin("revoke --force ada bo").await.unwrap();
    let reply = sync_rows(&network, "ada,\nbo,field\n", "--yes").await.unwrap();
    assert_eq!((&reply["revoked"], &reply["tokens"]), (&json!(["ada", "bo"]), &json!([])));

    let reply = sync_rows(&network, "ada,\nbo,field\n", "--yes --reinstate").await.unwrap();
    assert_eq!([&reply["tokens"][0]["groups"], &reply["tokens"][1]["groups"]], [&json!([]), &json!(["field"])]);
}

#[tokio::test]
async fn every_bad_row_is_reported_and_nothing_changes() {
    let network = Network::start().await;
    network.add_node("zoe --group field").await;
    let rows = "ada,sales\nbo,field\nCy Twombly,field\nbo,ops\nrelay-0,\nadmin,\n";
    let error = sync_rows(&network, rows, "--yes").await.unwrap_err();
    let expected =
        ["2: unknown group", "4: invalid name", "5: \"bo\" has other groups", "6: \"relay-0\" is a relay", "7: "];
    assert_eq!(error.lines().count(), expected.len(), "{error}");
    for (line, expected) in error.lines().zip(expected) {
        assert!(line.contains(&format!("staff.csv: line {expected}")), "{line}");
    }
    let error = sync_rows(&network, "bo,field\n", "--yes --output @staff.csv/tokens.csv").await.unwrap_err();
    assert!(error.contains("cannot write"), "{error}");
    assert_eq!([network.get_state("zoe").await, network.get_state("bo").await], ["enrolled", "absent"]);
}

#[tokio::test]
async fn truncated_file_revokes_nobody_in_an_unattended_run() {
    let network = Network::start().await;
    let rows: String = (0..12).map(|index| format!("user-{index},field\n")).collect();
    sync_rows(&network, &rows, "--yes").await.unwrap();
    assert!(sync_rows(&network, "user-0,field", "--yes").await.unwrap_err().contains("would revoke 11 technicians"));
    assert_eq!(network.get_state("user-1").await, "invited");
    sync_rows(&network, "user-0,field", "--yes --max-revocations 11").await.unwrap();
    assert_eq!(network.get_state("user-1").await, "revoked");
}

#[tokio::test]
async fn reinstated_name_is_invited_again_after_its_token_expires() {
    let network = Network::start().await;
    network.add_node("ada --group ops").await;
    network.run_admin("revoke ada").await.unwrap();
    sync_rows(&network, "ada,field", "--yes --reinstate --lifetime 1s").await.unwrap();
    wait_until("the token expires", async || network.get_state("ada").await == "token-expired").await;

    let reply = sync_rows(&network, "ada,field", "--yes").await.unwrap();
    network.enroll(reply["tokens"][0]["token"].as_str().unwrap(), "laptop").await.unwrap();
}

#[tokio::test]
async fn sync_withdraws_a_group_from_a_pending_token() {
    let network = Network::start().await;
    network.add_node("ada --group field").await;
    let token = network.invite("ada --re-enroll --group field,ops").await;
    for expected in [json!([["change", "ada"]]), json!([])] {
        assert_eq!(summarize_changes(&sync_rows(&network, "ada,field", "--yes").await.unwrap()), expected);
    }
    assert_eq!(network.enroll(&token, "laptop").await.unwrap().identity.credential().groups.len(), 1);
}

#[tokio::test]
async fn revoked_name_keeps_its_groups_and_not_those_of_an_unused_device_token() {
    let network = Network::start().await;
    for (name, option, expected) in [("ada", "--device tablet", "field"), ("bo", "--re-enroll", "ops")] {
        network.add_node(&format!("{name} --group field")).await;
        network.invite(&format!("{name} {option} --group ops")).await;
        network.run_admin(&format!("revoke {name}")).await.unwrap();
        let reply = network.query_admin(&format!("invite {name} --re-enroll")).await;
        assert_eq!(reply["tokens"][0]["groups"], json!([expected]));
    }
}

#[tokio::test]
async fn row_of_totals_is_not_invited() {
    let network = Network::start().await;
    for footer in ["Total,", "TOTAL,2", "Total: 2", "Grand total,2", ",Totals", "Subtotal,1\nTotal,2\n,\n"] {
        let reply = sync_rows(&network, &format!("sum,\ntotal,field\n{footer}"), "--dry-run").await.unwrap();
        let names: Vec<_> = reply["changes"].as_array().unwrap().iter().map(|change| &change["name"]).collect();
        assert_eq!(names, ["sum", "total"], "{footer}");
    }
    for text in ["name;groups\nada;field\nSum;\n;\n", "ship,user,groups\nAurora,ada,field\nTotal,1,\n"] {
        std::fs::write(network.get_path("staff.csv"), text).unwrap();
        let error = network.run_admin("sync @staff.csv --yes").await.unwrap_err();
        assert!(error.contains("line 3: ") && error.contains("may be a footer"), "{error}");
    }
}

#[tokio::test]
async fn empty_groups_column_removes_no_group() {
    let network = Network::start().await;
    sync_rows(&network, "ada,field\nbo,ops", "--yes").await.unwrap();
    assert!(sync_rows(&network, "ada,\nbo,", "--yes").await.unwrap_err().contains("is empty in all 2 rows"));
    sync_rows(&network, "ada,\nbo,", "--yes --group field").await.unwrap();
}

#[tokio::test]
async fn ambiguous_list_changes_nothing() {
    let network = Network::start().await;
    network.run_admin("invite ada bo --group field").await.unwrap();
    let expected = network.query_admin("list technicians").await;
    for (text, line) in [
        ("User,Groups,Technician,Group\nada,field,bo,ops\n", 1),
        ("Groups,Technician,Technician 2\nfield,ada,bo\n", 1),
        ("Groups,Person,User,Phone\nfield,Ada L,ada,1\nops,Ng, Bo,bng,\n", 3),
        ("Groups,Person,User,Phone\nfield,Ada L,ada,1\nops,Li, Cy,bo\n", 3),
        ("user,groups,note\nada,field,\"away\nbo,field\"\n", 2),
        ("bo,ops\nuser,groups\nada,field\n", 1),
        ("user;groups\nada;field\nbo;field\nConfidential;\n", 4),
        ("user,groups,status\nada,field,active\nbo,field,staged\n", 3),
    ] {
        fs::write(network.get_path("staff.csv"), text).unwrap();
        for command in ["sync --yes", "invite --reissue --csv"] {
            let result = network.run_admin(&format!("{command} @staff.csv")).await;
            assert!(result.as_ref().is_err_and(|it| it.contains(&format!("line {line}: "))), "{text:?}: {result:?}");
        }
    }
    assert_eq!(network.query_admin("list technicians").await, expected);
}

#[tokio::test]
async fn inactive_row_is_revoked_and_not_invited() {
    let network = Network::start().await;
    network.run_admin("invite ada bo --group field").await.unwrap();
    let text = "login,accountEnabled\nada,True\nbo,False\ncy,False\n";
    fs::write(network.get_path("staff.csv"), text).unwrap();
    for (command, expected) in [("invite --csv", "invited"), ("sync --yes", "revoked")] {
        network.run_admin(&format!("{command} @staff.csv --name-column login --group field")).await.unwrap();
        let states = [network.get_state("ada").await, network.get_state("bo").await, network.get_state("cy").await];
        assert_eq!(states, ["invited", expected, "absent"]);
    }
}

#[tokio::test]
async fn unattended_run_grants_groups_to_a_limited_number_of_technicians() {
    let network = Network::start().await;
    let create_rows =
        |count, groups: &str| (0..count).map(|index| format!("user-{index},{groups}\n")).collect::<String>();
    let error = sync_rows(&network, &create_rows(11, "field"), "--yes --max-grants 10").await.unwrap_err();
    assert!(error.contains("would grant groups to 11 technicians, and --max-grants is 10"), "{error}");
    sync_rows(&network, &create_rows(11, "field"), "--yes").await.unwrap();
    let expected = network.query_admin("list technicians").await;
    for rows in [create_rows(11, "field ops"), create_rows(11, "ops"), create_rows(22, "field")] {
        assert!(sync_rows(&network, &rows, "--yes").await.unwrap_err().contains("would grant groups to 11"), "{rows}");
    }
    assert_eq!(network.query_admin("list technicians").await, expected);

    sync_rows(&network, &create_rows(11, "field ops"), "--yes --max-grants 11").await.unwrap();
    // The withdrawal of `ops` is no grant, so only the 10 joiners count.
    sync_rows(&network, &create_rows(21, "field"), "--yes --lifetime 1s --max-revocations 11").await.unwrap();
    wait_until("the tokens expire", async || network.get_state("user-20").await == "token-expired").await;
    let reply = sync_rows(&network, &create_rows(21, "field"), "--yes --max-grants 0").await.unwrap();
    assert_eq!(reply["tokens"].as_array().unwrap().len(), 10);
}

/// A trigger on the record of the revocation's batch causes the fault.
#[tokio::test]
async fn sync_that_cannot_commit_changes_nothing() {
    let network = Network::start().await;
    network.run_admin("invite ada bo --group field").await.unwrap();
    let (path, identities) = (network.get_path("replica-0/controller.db"), network.query_admin("list").await);
    execute_sqlite(
        &path,
        "CREATE TRIGGER fault BEFORE INSERT ON log_blocks BEGIN SELECT RAISE(FAIL, 'disk is full'); END",
    )
    .await;
    let error = sync_rows(&network, "ada,ops\ncy,ops", "--yes").await.unwrap_err();
    assert!(error.contains("cannot use its storage"), "{error}");
    assert_eq!(network.query_admin("list").await, identities);
}

#[tokio::test]
async fn sync_that_cannot_write_its_output_reports_its_changes_in_the_error() {
    use clap::{Args, FromArgMatches};
    use weir_controller::admin::{self, AdminArgs};

    let (network, mut full_output) = (Network::start().await, &mut [0u8; 0][..]);
    network.invite("bo --group field").await;
    let path = network.get_path("staff.csv");
    fs::write(&path, "user,groups\nada,field\n").unwrap();
    let command = AdminArgs::augment_args(clap::Command::new("admin"));
    let args =
        AdminArgs::from_arg_matches(&command.get_matches_from(["admin", "sync", "--yes", path.to_str().unwrap()]));
    let error = admin::run(args.unwrap(), &network.create_admin_context(), &mut full_output).await.unwrap_err();
    let error = error.to_string();
    assert!(error.contains("- technician bo") && error.contains("cannot write the output"), "{error}");
}

#[tokio::test]
async fn list_without_an_active_row_revokes_nobody() {
    let network = Network::start().await;
    network.add_node("ada --group field").await;
    fs::write(network.get_path("inactive.csv"), "name,groups,status\nada,field,Suspended\nbo,field,Terminated\n")
        .unwrap();
    let error = network.run_admin("sync @inactive.csv --yes").await.unwrap_err();
    assert!(error.contains("no active technician"), "{error}");
    network.run_admin("revoke --force leaver").await.unwrap();
    assert!(sync_rows(&network, "leaver,field", "--yes").await.unwrap_err().contains("no active technician"));
    assert_eq!(network.get_state("ada").await, "enrolled");
}

#[tokio::test]
async fn unattended_sync_bounds_the_technicians_who_lose_groups() {
    let network = Network::start().await;
    let format_rows =
        |groups: &str| "ada,field\n".to_owned() + &String::from_iter((0..11).map(|it| format!("user-{it},{groups}\n")));
    sync_rows(&network, &format_rows("field"), "--yes").await.unwrap();
    sync_rows(&network, &format_rows("ops"), "--yes --max-grants 11").await.unwrap();
    assert!(sync_rows(&network, &format_rows(""), "--yes").await.unwrap_err().contains("take groups from 11"));
    sync_rows(&network, &format_rows(""), "--yes --max-revocations 11").await.unwrap();
}
