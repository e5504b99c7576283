//! Changing forwards while the client runs, and installing it as a service.

use std::{fs, io::Write, net::SocketAddr, os::unix::fs::PermissionsExt};

use super::fixture::*;
use crate::support::*;

#[test]
fn forwards_change_by_command_and_by_reload_while_streams_continue() {
    let mut fixture = Fixture::start(&[]);
    let (client, old_address) = (fixture.client.clone(), fixture.client.forwards["app"]);
    let create_command = |arguments: &[&str]| client.create_command(&[&["forward"], arguments].concat());
    let (mut application, mut service) = fixture.open_tunnel(Interface::Forward);
    let original_text = fs::read_to_string(&client.config).unwrap();

    let taken_address = fixture.other.address().to_string();
    assert!(read_error(&mut create_command(&["add", "app", &taken_address])).contains("cannot listen"));
    assert!(read_error(&mut create_command(&["add", "app", "0.0.0.0:0"])).contains("not a loopback address"));
    assert!(read_error(&mut create_command(&["remove", "missing"])).contains("no forward named missing"));
    assert_eq!(fs::read_to_string(&client.config).unwrap(), original_text);

    read_output(&mut create_command(&["remove", "App"]));
    assert!(connect_tcp(old_address).is_err());
    let output = read_output(&mut create_command(&["add", "other", &old_address.port().to_string()]));
    assert_eq!(output, format!("{old_address} leads to other.\n"));
    let _stream = (connect_tcp(old_address).unwrap(), fixture.other.accept_connection());
    let edited_text = fs::read_to_string(&client.config).unwrap();

    fs::write(&client.config, &original_text).unwrap();
    fixture.get_client_node().send_signal(Signal::HUP);
    fixture.get_client_node().wait_for_events("forwards_reloaded", 1);
    fixture.open_tunnel(Interface::Forward);
    application.write_all(b"alive").unwrap();
    assert_received(&mut service, "alive");

    fs::write(&client.config, edited_text).unwrap();
    fixture.get_client_node().kill();
    read_output(&mut create_command(&["add", "mistyped", "0"]));
    let read_diagnosis = || String::from_utf8(client.create_command(&["doctor"]).output().unwrap().stdout).unwrap();
    assert!(read_diagnosis().starts_with("The forward mistyped leads to no service"));
    fixture.network.restart_node(&client.name);
    assert!(read_diagnosis().starts_with("The forward mistyped leads to no service"));
    let forwards = client.get_status()["listeners"]["forwards"].take();
    assert_eq!(
        (forwards["other"].as_str().unwrap().parse::<SocketAddr>(), forwards.get("app")),
        (Ok(old_address), None)
    );
}

#[test]
fn install_writes_and_starts_a_user_unit() {
    let (fixture, home) = (Fixture::start(&[]), tempfile::tempdir().unwrap());
    let (systemctl, unit) =
        (home.path().join("systemctl"), home.path().join(".config/systemd/user/weir-client.service"));
    fs::write(&systemctl, "#!/bin/sh\necho \"$*\" >> \"$HOME/calls\"\n").unwrap();
    fs::set_permissions(&systemctl, fs::Permissions::from_mode(0o755)).unwrap();
    let create_command = |action| {
        let mut command = fixture.client.create_command(&["client", action]);
        command.env_clear().env("HOME", home.path()).env("PATH", home.path()).env("HTTPS_PROXY", "u:p@proxy.example");
        command
    };
    read_output(&mut create_command("install"));
    let text = fs::read_to_string(&unit).unwrap();
    let arguments = format!("weir\" \"client\" \"--config\" {:?}\n", fixture.client.config);
    assert!(text.contains(&arguments) && text.contains("HTTPS_PROXY=u:p@proxy.example"), "{text}");
    assert_eq!(fs::metadata(&unit).unwrap().permissions().mode() & 0o777, 0o600);
    read_output(&mut create_command("uninstall"));
    assert!(read_error(&mut create_command("uninstall")).contains("not installed"));
    let calls = fs::read_to_string(home.path().join("calls")).unwrap().replace(" weir-client.service", "");
    assert_eq!(calls, "--user daemon-reload\n--user enable\n--user restart\n--user disable --now\n");
}
