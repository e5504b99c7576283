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
async fn revoked_name_keeps_its_groups_and_not_those_of_an_unused_token() {
    let network = Network::start().await;
    network.add_node("ada --group field").await;
    network.invite("ada --re-enroll --group ops").await;
    network.run_admin("revoke ada").await.unwrap();
    assert_eq!(network.query_admin("invite ada --re-enroll").await["tokens"][0]["groups"], json!(["field"]));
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
        assert!(error.contains("line 3: this row may hold totals"), "{error}");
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
async fn name_between_quotes_is_not_revoked() {
    let network = Network::start().await;
    network.run_admin("invite ada bo --group field").await.unwrap();
    fs::write(network.get_path("staff.csv"), "user,groups,note\nada,field,\"away\nbo,field\"\n").unwrap();
    let error = network.run_admin("sync @staff.csv --yes").await.unwrap_err();
    assert!(error.contains("line 2: a quoted field of several lines may hold the row of \"bo\""), "{error}");
    assert_eq!(network.get_state("bo").await, "invited");

    network.run_admin("revoke bo").await.unwrap();
    network.run_admin("sync @staff.csv --yes").await.unwrap();
}

#[tokio::test]
async fn row_of_only_a_name_between_quotes_is_not_revoked() {
    let network = Network::start().await;
    network.run_admin("invite ada bo --group field").await.unwrap();
    let text = "user,groups,note\nada,field,\"away\nbo\"\n";
    fs::write(network.get_path("staff.csv"), text).unwrap();
    let error = network.run_admin("sync @staff.csv --yes").await.unwrap_err();
    assert!(error.contains("may hold the row of \"bo\""), "{error}");

    fs::write(network.get_path("staff.csv"), format!("{text}bo,field,\n")).unwrap();
    network.run_admin("sync @staff.csv --yes").await.unwrap();
    assert_eq!(network.get_state("bo").await, "invited");
}

/// `command` is `sync --dry-run` or `invite --csv`. A list without a groups column gets `--group`.
async fn submit_list(network: &Network, command: &str, text: &str) -> Result<String, String> {
    fs::write(network.get_path("staff.csv"), text).unwrap();
    let option = if text.to_lowercase().contains("group") { "" } else { " --group field" };
    network.run_admin(&format!("{command} @staff.csv{option}")).await
}

async fn assert_list_is_refused(network: &Network, text: &str, expected: &str) {
    for command in ["sync --dry-run", "invite --csv"] {
        let result = submit_list(network, command, text).await;
        assert!(result.as_ref().is_err_and(|error| error.contains(expected)), "{text:?}: {result:?}");
    }
}

#[tokio::test]
async fn tables_side_by_side_are_refused() {
    let network = Network::start().await;
    for text in [
        "Field team,,,Ops team,\nUser,Groups,,User,Groups\nada,field,,bo,ops\n",
        "Groups;User;Groups;Email\nfield;ada;ops;bo@x.org\n",
        "User,Group,User2,Group2\nada,field,bo,ops\n",
        "user,groups,,user\nada,field,,bo\n",
        "user,user\nada,bo\n",
        "id,user,id,user\n1,ada,2,bo\n",
        "Group,Technician,Technician\nfield,ada,bo\n",
        "User,Groups,,Contractor,Groups\nada,field,,bo,ops\n",
        "User,Groups,,Group,Description\nada,field,,ops,Operators\n",
    ] {
        assert_list_is_refused(&network, text, "may belong to a second table").await;
    }
}

#[tokio::test]
async fn row_that_an_unquoted_delimiter_shifts_is_refused() {
    let network = Network::start().await;
    for (text, name, groups) in [
        ("user,groups,\r\nada,field,ops\r\nbo,field,\r\n", "ada", "field ops"),
        ("user,groups,phone\nada,field,ops,\nbo,field,123\n", "ada", "field ops"),
        ("groups;user;phone\nfield;ops;ada;\nfield;bo;123\n", "ada", "field ops"),
        ("user,team,groups\nada,North, Ops,\n", "ada", ""),
        ("person,user,phone\nByron,Ada,abyron,\nBo Li,bo,123\n", "abyron", ""),
        ("person,user,phone\nByron, Ada,abyron,\nLi, Bo,bli,\n", "abyron", ""),
        ("person,user,phone,note\nByron, Ada, Jr,abyron,,\n", "abyron", ""),
    ] {
        let expected = format!("line 2: this may be the row of {name:?} with groups [{groups}]");
        assert_list_is_refused(&network, text, &expected).await;
    }
}

#[tokio::test]
async fn repeated_headers_trailing_delimiters_and_notes_without_a_header_are_accepted() {
    let network = Network::start().await;
    let expected = submit_list(&network, "sync --dry-run", "user\nada\nbo\n").await.unwrap();
    for text in [
        "user,email,group,group\nada,a@x.org,field,\nbo,b@x.org,,field\n",
        "id,user,groups,id,user\n1,ada,field,3,cy\n2,bo,field,3,cy\n",
        "person,email,manager,email\nAda,ada,Cy,cy\nBo,bo,Cy,cy\n",
        "user,group,email,group 2\nada,field,a@x.org,\nbo,field,b@x.org,\n",
        "user,groups,team\nada,field,Ops,\nbo,field,Ops,\nTotal,2,\n",
        "person,user,groups\nAda Byron, ada,field,\nBo Li,bo,field,\n",
        "email,email 2\nada,a@x.org\nbo,\n",
        "user,user\nada,ada\nbo,bo\n",
        "user,groups,\nada,field,on leave\nbo,field,new\n",
        "user,groups,team,\nada,field,Ops,new\nbo,field,Ops,\n",
        "user,groups,team\nada,field,Ops,\nbo,field,Ops,\n",
        "person,user,groups,phone\nByron,ada,field,123,\nLi,bo,field,456\n",
        "person,user,groups\nByron,ada,field,\nLi,bo,field\n",
        "person, user, phone\nByron, ada, 123,\nLi, bo, 456,\n",
        "person,user,phone\nByron,ada,123,\nLi,bo,456,\nTotal,,,\n",
    ] {
        assert_eq!(submit_list(&network, "sync --dry-run", text).await.as_ref(), Ok(&expected), "{text:?}");
    }
}

#[tokio::test]
async fn trailing_delimiter_is_accepted_in_the_row_of_a_current_technician() {
    let network = Network::start().await;
    network.run_admin("invite ada bo --group field").await.unwrap();
    for text in [
        "person,user,office\nAda Byron,ada,York,\nBo Li,bo,Leeds\n",
        "user,groups,team\nada,field,Ops,\nbo,field,Ops\n",
        "user,office,groups\nada,York, field,\nbo,York,field,\n",
    ] {
        assert!(submit_list(&network, "sync --dry-run", text).await.unwrap().contains("No changes"), "{text:?}");
    }
    let text = "person,user,phone\nLi, Ada,bo,\nByron,ada,123\n";
    assert_list_is_refused(&network, text, "line 2: this may be the row of \"bo\"").await;
}

/// A trigger fails the second batch and damages the record of the first, until the test repairs it.
#[tokio::test]
async fn sync_reports_its_revocation_once_the_database_is_readable_again() {
    let network = Network::start().await;
    network.run_admin("invite ada bo --group field").await.unwrap();
    let path = network.get_path("replica-0/controller.db");
    let statements = "CREATE TABLE saved (changes BLOB); CREATE TRIGGER fault AFTER INSERT ON sync_progress BEGIN \
                      SELECT RAISE(FAIL, 'I/O error') FROM saved; INSERT INTO saved VALUES (NEW.changes); \
                      UPDATE sync_progress SET changes = x'ff'; END";
    execute_sqlite(&path, statements).await;
    let repair_database = async {
        wait_until("bo is revoked", async || network.get_state("bo").await == "revoked").await;
        tokio::time::sleep(std::time::Duration::from_millis(1500)).await;
        execute_sqlite(&path, "UPDATE sync_progress SET changes = (SELECT changes FROM saved)").await;
    };
    let error = tokio::join!(sync_rows(&network, "ada,ops", "--yes"), repair_database).0.unwrap_err();
    assert!(error.contains("- technician bo"), "{error}");
}

/// A trigger on the record of the revocation's batch causes the fault.
#[tokio::test]
async fn sync_that_fails_after_a_revocation_reports_it() {
    for (statement, expected) in [
        ("SELECT RAISE(FAIL, 'disk is full') WHERE (SELECT COUNT(*) FROM sync_progress) > 1", "cannot use its storage"),
        ("DELETE FROM invitations WHERE name = 'ada'", "this command was interrupted"),
    ] {
        let network = Network::start().await;
        network.run_admin("invite ada bo --group field").await.unwrap();
        let trigger = format!("CREATE TRIGGER fault AFTER INSERT ON sync_progress BEGIN {statement}; END");
        execute_sqlite(&network.get_path("replica-0/controller.db"), trigger.leak()).await;
        let error = sync_rows(&network, "ada,ops", "--yes").await.unwrap_err();
        assert!(error.contains("- technician bo") && !error.contains("~ technician ada"), "{error}");
        assert!(error.contains(expected), "{error}");
        assert_eq!(network.get_state("bo").await, "revoked");
    }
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

mod known_issues {
    use super::*;

    /// The second name could also be a deputy's.
    #[tokio::test]
    #[should_panic(expected = "+ technician ada")]
    async fn numbered_second_name_column_is_refused() {
        let text = "van,technician,technician 2\n1,ada,bo\n";
        assert_list_is_refused(&Network::start().await, text, "second table").await;
    }

    #[tokio::test]
    #[should_panic(expected = "+ technician ada")]
    async fn adjacent_table_with_other_titles_is_refused() {
        let text = "user,groups,technician,group\nada,field,bo,field\n";
        assert_list_is_refused(&Network::start().await, text, "second table").await;
    }

    #[tokio::test]
    #[should_panic(expected = "+ technician ada")]
    async fn list_whose_rows_are_all_shifted_is_refused() {
        let text = "person,user,phone\nByron,Ada,abyron,\nNg,Bo,bng,\n";
        assert_list_is_refused(&Network::start().await, text, "line 2").await;
    }

    /// The list is valid, so this refusal is interface-60.
    #[tokio::test]
    async fn number_column_between_group_columns_is_mistaken_for_a_second_table() {
        assert_list_is_refused(&Network::start().await, "user,group,#,group\nada,field,1,field\n", "second table")
            .await;
    }

    /// The row omits its last field, so it is also a well-formed row of `Ada`.
    #[tokio::test]
    #[should_panic(expected = "+ technician ada")]
    async fn shifted_row_without_a_surplus_field_is_refused() {
        let text = "person,user,phone\nByron, Ada,abyron\nBo Li,bo,123\n";
        assert_list_is_refused(&Network::start().await, text, "line 2").await;
    }
}
