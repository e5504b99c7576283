//! Admin commands that are abandoned, interrupted or run at the same time.

use std::{collections::HashMap, fs, io, path::PathBuf};

use clap::Parser;
use serde_json::{Value, json};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpListener, TcpStream},
};
use weir_controller::admin::{self, AdminArgs};

use crate::{staff::sync_rows, support::*};

/// Runs `command_line` through a proxy that holds its request from the TLS handshake until `run_meanwhile` has ended.
/// The command is abandoned: the controller gets the request, and its reply is lost.
pub async fn abandon_command(network: &Network, command_line: &str, run_meanwhile: impl AsyncFnOnce()) {
    let (listener, mut context) = (TcpListener::bind(reserve_address()).await.unwrap(), network.create_admin_context());
    context.admin.controllers = vec![listener.local_addr().unwrap().to_string()];
    let run_proxy = async {
        let (mut near_reader, mut near_writer) = listener.accept().await?.0.into_split();
        let (mut far_reader, mut far_writer) = TcpStream::connect(network.addresses[0]).await?.into_split();
        let mut first_byte = [0];
        tokio::select! {
            _ = tokio::io::copy(&mut near_reader, &mut far_writer) => panic!("the command closed its connection"),
            _ = far_reader.peek(&mut first_byte) => {}
        }
        tokio::select! {
            _ = tokio::io::copy(&mut far_reader, &mut near_writer) => panic!("the controller closed the connection"),
            () = run_meanwhile() => {}
        }
        let mut sink = tokio::io::sink();
        tokio::select! {
            _ = tokio::io::copy(&mut near_reader, &mut far_writer) => panic!("the command closed its connection"),
            result = tokio::io::copy(&mut far_reader, &mut sink) => assert!(result? > 0, "the controller replies"),
        }
        far_writer.shutdown().await.or(Ok::<_, io::Error>(()))
    };
    tokio::select! {
        biased;
        result = run_proxy => result.unwrap(),
        result = network.run_admin_as(&context, command_line) => panic!("the command ended: {result:?}"),
    }
}

fn write_staff_list(network: &Network, row_count: usize) {
    let rows: String = (0..row_count).map(|index| format!("user-{index},field\n")).collect();
    fs::write(network.get_path("list.csv"), format!("email,groups\n{rows}")).unwrap();
}

#[tokio::test]
async fn abandoned_command_does_not_undo_a_later_one() {
    let network = Network::start().await;
    let (mut relay, ada) = (network.add_node("relay-0").await, network.add_node("ada --group field").await);
    fs::write(network.get_path("wide.toml"), TOPOLOGY.replace("[\"ops\"]", "[\"ops\", \"field\"]")).unwrap();
    fs::write(network.get_path("wide.csv"), "name,groups\nada,ops\n").unwrap();
    fs::write(network.get_path("staff.csv"), "name,groups\nada,field\n").unwrap();
    for (abandoned, later) in [
        ("set-groups ada ops", "set-groups ada field"),
        ("set-groups ada ops", "sync @staff.csv --yes"),
        ("sync @wide.csv --yes", "set-groups ada field"),
        ("sync @wide.csv --yes", "sync @staff.csv --yes"),
        ("apply @wide.toml", "apply @network.toml"),
    ] {
        abandon_command(&network, abandoned, async || _ = network.run_admin(later).await.unwrap()).await;
        relay.synchronize_directory().await;
        assert!(!relay.is_authorized(&ada, "ssh"), "{abandoned}, then {later}");
    }

    let mut token = String::new();
    abandon_command(&network, "invite bo", async || token = network.invite("bo").await).await;
    network.enroll(&token, "bo").await.unwrap();
}

#[tokio::test]
async fn repeated_command_delivers_the_tokens_of_a_lost_reply() {
    for command in ["sync @list.csv --yes", "invite --csv @list.csv"] {
        let network = Network::start().await;
        write_staff_list(&network, 3);
        abandon_command(&network, command, async || _ = network.get_version().await).await;
        assert_eq!(network.get_state("user-2").await, "invited");

        let tokens = &network.query_admin(command).await["tokens"];
        assert_eq!(tokens.as_array().unwrap().len(), 3, "{command}");
        assert_eq!(network.query_admin(command).await["tokens"], json!([]), "{command}");
        network.enroll(tokens[2]["token"].as_str().unwrap(), "laptop").await.unwrap();
    }
}

#[tokio::test]
async fn repeated_command_delivers_the_tokens_that_could_not_be_written() {
    #[derive(Parser)]
    struct CommandLine {
        #[command(flatten)]
        args: AdminArgs,
    }
    let network = Network::start().await;
    write_staff_list(&network, 1);
    let arguments: [PathBuf; 4] = ["admin".into(), "sync".into(), network.get_path("list.csv"), "--yes".into()];
    let (args, mut full_output) = (CommandLine::parse_from(arguments).args, io::Cursor::new([0; 8]));
    admin::run(args, &network.create_admin_context(), &mut full_output).await.unwrap_err();

    let reply = sync_rows(&network, "user-0,ops", "--yes").await.unwrap();
    assert_eq!(reply["tokens"][0]["groups"], json!(["ops"]));
}

#[tokio::test(flavor = "multi_thread")]
async fn overlapping_invitations_void_no_token() {
    let network = Network::start().await;
    write_staff_list(&network, 3 * 2048);
    let invite = async || network.query_admin("invite --csv @list.csv").await["tokens"].take();
    let replies = <[Value; 2]>::from(tokio::join!(invite(), invite()));
    let mut tokens = HashMap::new();
    for issued in replies.iter().flat_map(|tokens| tokens.as_array().unwrap()) {
        assert_eq!(*tokens.entry(&issued["name"]).or_insert(&issued["token"]), &issued["token"]);
    }
    assert_eq!(tokens.len(), 3 * 2048);
}

#[tokio::test]
async fn output_file_that_appears_during_the_command_is_not_overwritten() {
    let network = Network::start().await;
    for (index, command) in ["invite", "add-admin"].into_iter().enumerate() {
        let run = async |name| network.run_admin(&format!("{command} {name}-{index} --output @out-{index}")).await;
        let results = <[_; 2]>::from(tokio::join!(run("ada"), run("bo")));
        assert_eq!(results.iter().flatten().count(), 1, "{results:?}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn running_command_writes_nothing_after_its_admin_is_revoked() {
    let network = Network::start().await;
    network.run_admin("add-admin bo --output @bo").await.unwrap();
    let mut context = network.create_admin_context();
    context.admin.credential = Some(network.get_path("bo"));
    write_staff_list(&network, 20 * 2048);
    let revoke_admin = async {
        wait_until("a batch is written", async || network.query_admin("audit user-0").await != json!([])).await;
        network.run_admin("revoke bo").await.unwrap();
    };
    let _ = tokio::join!(network.run_admin_as(&context, "invite --csv @list.csv"), revoke_admin);
    assert_eq!(network.query_admin("audit bo --limit 1").await[0]["action"], "revoke");
}

#[tokio::test(flavor = "multi_thread")]
async fn sync_that_starts_again_reports_all_of_its_changes() {
    let network = Network::start().await;
    network.add_node("ada").await;
    write_staff_list(&network, 10_000);
    let revoke_last_name = async {
        let is_revoked = async || network.query_admin("audit ada --limit 1").await[0]["action"] == "revoke";
        wait_until("the leaver is revoked", is_revoked).await;
        network.run_admin("revoke --force user-9999").await.unwrap();
    };
    network.run_admin("revoke --force user-9999").await.unwrap();
    let (reply, ()) =
        tokio::join!(network.query_admin("sync @list.csv --yes --reinstate --max-grants 10000"), revoke_last_name);
    assert_eq!(reply["changes"].as_array().unwrap().len(), 10_001);
}

#[tokio::test]
async fn sync_that_fails_over_reports_the_changes_of_its_first_attempt() {
    let network = Network::start().await;
    network.run_admin("invite ada user-0 --group ops").await.unwrap();
    write_staff_list(&network, 2);
    let (listener, mut context) = (TcpListener::bind(reserve_address()).await.unwrap(), network.create_admin_context());
    context.admin.controllers = vec![listener.local_addr().unwrap().to_string(); 2];
    let drop_first_reply = async {
        let (mut near_reader, mut near_writer) = listener.accept().await.unwrap().0.into_split();
        let (mut far_reader, mut far_writer) = TcpStream::connect(network.addresses[0]).await.unwrap().into_split();
        let mut first_byte = [0];
        // The two flights of the TLS handshake, and then the request.
        tokio::select! {
            _ = tokio::io::copy(&mut near_reader, &mut far_writer) => {}
            _ = far_reader.peek(&mut first_byte) => {}
        }
        tokio::select! {
            _ = tokio::io::copy(&mut far_reader, &mut near_writer) => {}
            _ = near_reader.peek(&mut first_byte) => {}
        }
        tokio::select! {
            _ = tokio::io::copy(&mut near_reader, &mut far_writer) => panic!("the command closed its connection"),
            () = wait_until("the list is applied", async || network.get_state("user-1").await == "invited") => {}
        }
    };
    let run_proxy = async {
        drop_first_reply.await;
        loop {
            let mut near = listener.accept().await.unwrap().0;
            let mut far = TcpStream::connect(network.addresses[0]).await.unwrap();
            tokio::spawn(async move { tokio::io::copy_bidirectional(&mut near, &mut far).await });
        }
    };
    let output = tokio::select! {
        never = run_proxy => never,
        result = network.run_admin_as(&context, "sync @list.csv --yes --json") => result.unwrap(),
    };
    let reply: Value = serde_json::from_str(&output).unwrap();
    let names: Vec<_> = reply["changes"].as_array().unwrap().iter().map(|change| &change["name"]).collect();
    assert_eq!(names, ["user-0", "user-1", "ada"]);
}

/// Runs `command_line` with two addresses. The first loses the reply, once the command has committed and `run_meanwhile`
/// has ended.
async fn lose_first_reply(
    network: &Network,
    command_line: &str,
    run_meanwhile: impl AsyncFnOnce(),
) -> Result<String, String> {
    let (listener, mut context) = (TcpListener::bind(reserve_address()).await.unwrap(), network.create_admin_context());
    let second_listener = TcpListener::bind(reserve_address()).await.unwrap();
    context.admin.controllers = [&listener, &second_listener].map(|it| it.local_addr().unwrap().to_string()).into();
    let audit_log = network.query_admin("audit").await;
    let run_proxies = async {
        let (mut near_reader, mut near_writer) = listener.accept().await?.0.into_split();
        let (mut far_reader, mut far_writer) = TcpStream::connect(network.addresses[0]).await?.into_split();
        let forward_until_commit = async {
            let mut buffer = vec![0; 1 << 16];
            loop {
                let length = far_reader.read(&mut buffer).await.unwrap();
                if network.query_admin("audit").await != audit_log {
                    break;
                }
                near_writer.write_all(&buffer[..length]).await.unwrap();
            }
        };
        tokio::select! {
            _ = tokio::io::copy(&mut near_reader, &mut far_writer) => panic!("the command closed its connection"),
            () = forward_until_commit => {}
        }
        run_meanwhile().await;
        drop((listener, near_reader, near_writer));
        loop {
            let (mut near, mut far) =
                (second_listener.accept().await?.0, TcpStream::connect(network.addresses[0]).await?);
            tokio::spawn(async move { tokio::io::copy_bidirectional(&mut near, &mut far).await });
        }
    };
    tokio::select! {
        Err::<(), io::Error>(error) = run_proxies => panic!("{error}"),
        result = network.run_admin_as(&context, command_line) => result,
    }
}

#[tokio::test]
async fn command_whose_reply_is_lost_does_not_undo_a_later_one() {
    for (first, later, succeeds) in [
        ("set-groups ada ops", "set-groups ada field", true),
        ("revoke ada", "invite ada --re-enroll", true),
        ("sync @wide.csv --yes", "set-groups ada field", true),
        ("invite ada --re-enroll", "revoke ada", false),
        // The first attempt of these does not change the name that the later command does.
        ("sync @joiner.csv --yes", "set-groups ada ops", true),
        ("sync @joiner.csv --yes", "invite cy --group ops", true),
        ("sync @joiner.csv --yes", "sync @wide.csv --yes", false),
        ("sync @joiner.csv --yes", "revoke --force cy", true),
    ] {
        let (network, mut expected) = (Network::start().await, Value::Null);
        network.add_node("ada --group field").await;
        fs::write(network.get_path("wide.csv"), "name,groups\nada,ops\n").unwrap();
        fs::write(network.get_path("joiner.csv"), "name,groups\nada,field\nbo,field\n").unwrap();
        let run_later = async || {
            network.run_admin(later).await.unwrap();
            expected = network.query_admin("list technicians").await;
        };
        let result = lose_first_reply(&network, first, run_later).await;
        assert_eq!(network.query_admin("list technicians").await, expected, "{first}");
        assert_eq!(result.is_ok(), succeeds, "{result:?}");
    }
}

#[tokio::test]
async fn apply_whose_reply_is_lost_reports_its_changes() {
    let network = Network::start().await;
    fs::write(network.get_path("renamed.toml"), TOPOLOGY.replace("york-0", "york-1")).unwrap();
    let output = lose_first_reply(&network, "apply @renamed.toml --yes", async || ()).await.unwrap();
    assert!(output.contains("- connector york-0"), "{output}");
}

#[tokio::test]
async fn rotation_whose_reply_is_lost_adds_one_key() {
    let network = Network::start().await;
    lose_first_reply(&network, "rotate-key", async || ()).await.unwrap();
    assert_eq!(network.query_admin("status").await["newest_key_index"], 1);
}

#[tokio::test]
async fn abandoned_rotation_adds_no_key_after_its_repetition() {
    let network = Network::start().await;
    abandon_command(&network, "rotate-key", async || _ = network.run_admin("rotate-key").await.unwrap()).await;
    assert_eq!(network.query_admin("status").await["newest_key_index"], 1);
}

#[tokio::test]
async fn retirement_does_not_end_its_callers_credential_after_another_rotation() {
    let network = Network::start().await;
    let credential = admin::AdminCredential::load(&network.get_path("admin")).unwrap();
    network.run_admin("rotate-key").await.unwrap();
    let request = admin::api::AdminRequest::RetireKeys { allow_unrenewed: true };
    let refusal = get_refusal(credential.send_request(&create_dialer(), &request).await);
    assert!(refusal.to_string().contains("nothing was retired"), "{refusal}");
    assert_eq!(network.query_admin("status").await["oldest_key_index"], 0);
}
