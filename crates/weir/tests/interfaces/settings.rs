//! Changing forwards while the client runs, and installing it as a service.

use std::{fs, io::Write, net::SocketAddr, os::unix::fs::PermissionsExt, path::Path};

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
    let replaced_address = client.forwards["other"];
    assert_eq!(output, format!("{old_address} leads to other.\nIt replaces the forward on {replaced_address}.\n"));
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

#[test]
fn install_fails_if_the_client_does_not_start() {
    let (fixture, home) = (Fixture::start(&[]), tempfile::tempdir().unwrap());
    fixture.get_client_node().kill();
    std::os::unix::fs::symlink("/bin/true", home.path().join("systemctl")).unwrap();
    let mut command = fixture.client.create_command(&["client", "install"]);
    let error = read_error(command.env_clear().env("HOME", home.path()).env("PATH", home.path()));
    assert!(error.contains("the client does not start"), "{error}");
}

/// Returns a directory with `weir.toml`, for commands that need no network.
fn create_config(text: &str) -> (tempfile::TempDir, impl Fn(&str) -> std::process::Command + use<>) {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("weir.toml");
    fs::write(&path, format!("state_directory = 'state'\n{text}")).unwrap();
    (directory, move |line: &str| {
        let mut command = create_command(&line.split(' ').collect::<Vec<_>>());
        command.arg("--config").arg(&path);
        command
    })
}

#[test]
fn parallel_forward_commands_are_all_saved_and_keep_the_owner() {
    use std::os::unix::fs::{MetadataExt, chown};

    let (directory, create_command) = create_config("");
    let path = directory.path().join("weir.toml");
    chown(&path, rustix::process::geteuid().is_root().then_some(4321), None).unwrap();
    let user_id = fs::metadata(&path).unwrap().uid();
    let spawn_command = |port| {
        Process::spawn(
            create_command(&format!("forward add service-{port} {port}")).stdout(std::process::Stdio::null()),
        )
    };
    for mut process in (4000..4020).map(spawn_command).collect::<Vec<_>>() {
        assert!(process.wait_for_exit().success());
    }
    assert_eq!(fs::read_to_string(&path).unwrap().matches("service-").count(), 20);
    assert_eq!(fs::metadata(&path).unwrap().uid(), user_id);
}

#[test]
fn addresses_with_which_the_client_cannot_start_are_refused() {
    let (_directory, create_command) = create_config("metrics.listen = '0.0.0.0:9461'");
    read_output(&mut create_command("forward add files 4450"));
    for (port, other_key) in [(4450, "forwards.files"), (1080, "socks"), (9461, "metrics.listen")] {
        let error = read_error(&mut create_command(&format!("forward add archive {port}")));
        assert!(error.contains(other_key) && error.contains("forwards.archive"), "{error}");
    }
    read_output(&mut create_command("forward add archive 127.0.0.2:4450"));
    for address in ["0.0.0.0:4450", "127.0.0.1:8118"] {
        let (_directory, create_command) = create_config(&format!("client.forwards.files = '{address}'"));
        assert!(read_error(&mut create_command("check-config")).contains("client.forwards.files"));
    }
}

#[test]
fn forward_that_cannot_be_closed_without_the_control_api_is_not_removed() {
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let text = format!("client.control = 'off'\nclient.forwards.files = '{}'", listener.local_addr().unwrap());
    let (directory, create_command) = create_config(&text);
    assert!(read_error(&mut create_command("forward remove files")).contains("client.control is off"));
    assert!(fs::read_to_string(directory.path().join("weir.toml")).unwrap().ends_with(&text));
}

#[test]
fn usage_errors_exit_with_status_1() {
    for (arguments, expected) in [(&["connect", "127.0.0.1"][..], 1), (&["unknown"], 1), (&[], 1), (&["--help"], 0)] {
        assert_eq!(create_command(arguments).output().unwrap().status.code(), Some(expected), "{arguments:?}");
    }
}

#[test]
fn failed_reload_keeps_the_working_forwards() {
    let fixture = Fixture::start(&[]);
    let (address, text) = (fixture.client.forwards["app"], fs::read_to_string(&fixture.client.config).unwrap());
    for (index, refused) in
        [fixture.other.address().to_string(), format!("0.0.0.0:{}", address.port())].iter().enumerate()
    {
        fs::write(&fixture.client.config, text.replace(&address.to_string(), refused)).unwrap();
        fixture.get_client_node().send_signal(Signal::HUP);
        fixture.get_client_node().wait_for_events("reload_failed", index + 1);
        fixture.open_tunnel(Interface::Forward);
    }
}

#[test]
fn metrics_on_a_proxy_port_are_refused() {
    let fixture = Fixture::start(&[]);
    let (client, text) = (&fixture.client, fs::read_to_string(&fixture.client.config).unwrap());
    fs::write(&client.config, text.replace(&fixture.get_client_node().metrics.to_string(), &client.socks.to_string()))
        .unwrap();
    assert!(read_error(&mut client.create_command(&["check-config"])).contains("client.socks has the port"));
}

/// Returns `forward add` for `port`, run by a user who owns `directory` and its file, and is not in their group.
fn create_unprivileged_command(directory: &Path, port: u16) -> std::process::Command {
    use std::os::unix::{fs::chown, process::CommandExt};

    const USER_ID: u32 = 33;
    let [path, binary] = ["weir.toml", "weir"].map(|name| directory.join(name));
    read_output(std::process::Command::new("cp").arg(env!("CARGO_BIN_EXE_weir")).arg(&binary));
    fs::set_permissions(&path, fs::Permissions::from_mode(0o640)).unwrap();
    [directory, &path].iter().for_each(|path| chown(path, Some(USER_ID), Some(0)).unwrap());
    let mut command = std::process::Command::new(binary);
    command.uid(USER_ID).gid(USER_ID).args(["forward", "add", "a", &port.to_string(), "--config"]).arg(&path);
    command
}

#[test]
fn owner_who_is_not_in_the_group_of_the_file_adds_a_forward() {
    if !rustix::process::geteuid().is_root() {
        return eprintln!("Not root: no other user is available.");
    }
    let (directory, _) = create_config("");
    read_output(&mut create_unprivileged_command(directory.path(), 4000));
    assert_eq!(fs::metadata(directory.path().join("weir.toml")).unwrap().permissions().mode() & 0o777, 0o600);
}

#[test]
fn forward_on_a_port_that_the_user_may_not_bind_is_not_saved() {
    let first_port: u16 =
        fs::read_to_string("/proc/sys/net/ipv4/ip_unprivileged_port_start").unwrap().trim().parse().unwrap();
    if !rustix::process::geteuid().is_root() || first_port < 2 {
        return eprintln!("No other user or no privileged port is available.");
    }
    let (directory, _) = create_config("");
    let error = read_error(&mut create_unprivileged_command(directory.path(), first_port - 1));
    assert!(error.contains("may not listen on 127.0.0.1:"), "{error}");
    assert!(!fs::read_to_string(directory.path().join("weir.toml")).unwrap().contains("forwards"));
}

/// Applies the network's topology with `table` as its `[client]`, and waits until the client has saved it.
fn apply_client_defaults(fixture: &Fixture, table: &str) {
    let (network, node) = (&fixture.network, fixture.get_client_node());
    let path = network.directory().join("edited.toml");
    fs::write(&path, format!("{}\n[client]\n{table}", fs::read_to_string(&network.topology).unwrap())).unwrap();
    network.run_admin(&["apply", path.to_str().unwrap()]);
    let status: serde_json::Value = serde_json::from_str(&network.run_admin(&["status", "--json"])).unwrap();
    wait_until("the client has the directory", || {
        // An unknown name makes the client ask for the newest directory.
        _ = fixture.client.create_command(&["ping", "missing"]).output();
        let directory = node.get_state_directory().load_directory(&node.load_identity()).unwrap().unwrap();
        Some(directory.version()) >= status["directory_version"].as_u64()
    });
}

fn remove_client_keys(fixture: &Fixture, keys: &[&str]) {
    let mut file: toml::Table = fs::read_to_string(&fixture.client.config).unwrap().parse().unwrap();
    file["client"].as_table_mut().unwrap().retain(|key, _| !keys.contains(&key));
    fs::write(&fixture.client.config, file.to_string()).unwrap();
}

#[test]
fn network_changes_the_forwards_and_allowed_hosts_of_a_running_client() {
    let fixture = Fixture::start(&[]);
    let (client, busy_port) = (&fixture.client, MockServer::start());
    let [app_address, other_address, down_address] = ["app", "other", "down"].map(|name| client.forwards[name]);
    let get_forwards = || client.get_status()["listeners"]["forwards"].take();
    for service in ["other", "down"] {
        read_output(&mut client.create_command(&["forward", "remove", service]));
    }
    let forwards = format!("app = '{down_address}', other = '{other_address}', down = '{}'", busy_port.address());
    apply_client_defaults(&fixture, &format!("allowed_hosts = ['alias.example']\nforwards = {{ {forwards} }}"));
    // The file's forward to `app` stays, and the busy port affects only its own forward.
    fixture.get_client_node().wait_for_events("default_not_applied", 1);
    let expected = serde_json::json!({ "app": app_address, "other": other_address });
    assert_eq!(get_forwards(), expected);
    let request = "GET / HTTP/1.1\r\nHost: alias.example\r\nUser-Agent: Mozilla/5.0\r\n\r\n";
    let mut application = send_request(other_address, request);
    let mut service = fixture.other.accept_connection();
    assert_received(&mut service, request);

    fixture.get_client_node().send_signal(Signal::HUP);
    fixture.get_client_node().wait_for_events("forwards_reloaded", 1);
    assert_eq!(get_forwards(), expected);

    apply_client_defaults(&fixture, "");
    wait_until("the forward is closed", || get_forwards().get("other").is_none());
    service.write_all(b"alive").unwrap();
    assert_received(&mut application, "alive");
    assert!(read_until_reset(&mut send_request(app_address, request)).is_empty());
}

#[test]
fn client_starts_with_the_defaults_that_its_file_leaves_out_and_despite_a_busy_port() {
    let mut fixture = Fixture::start(&[]);
    let (client, busy_port) = (fixture.client.clone(), MockServer::start());
    let restart_client = |fixture: &mut Fixture| {
        fixture.get_client_node().kill();
        fixture.network.restart_node(&client.name);
        fixture.get_client_node().wait_until_started();
        wait_for_value("the client answers", || {
            let listeners = client.get_status()["listeners"].take();
            listeners["control"].is_string().then_some(listeners)
        })
    };
    remove_client_keys(&fixture, &["socks"]);
    apply_client_defaults(&fixture, &format!("socks = 'off'\nhttp = '{}'", busy_port.address()));
    let listeners = restart_client(&mut fixture);
    assert_eq!((&listeners["socks"], &listeners["http"]), (&serde_json::Value::Null, &client.http.to_string().into()));

    let text = fs::read_to_string(&client.config).unwrap().replace(&client.http.to_string(), "off");
    fs::write(&client.config, text).unwrap();
    apply_client_defaults(&fixture, &format!("socks = '{}'", client.http));
    assert_eq!(restart_client(&mut fixture)["socks"], client.http.to_string());

    apply_client_defaults(&fixture, &format!("socks = '{}'", busy_port.address()));
    assert_eq!(restart_client(&mut fixture)["socks"], "127.0.0.1:1080");
    fixture.get_client_node().wait_for_events("default_not_applied", 1);
}

#[test]
fn busy_default_of_one_proxy_leaves_the_default_of_the_other() {
    let mut fixture = Fixture::start(&[]);
    let (client, busy_port) = (fixture.client.clone(), MockServer::start());
    remove_client_keys(&fixture, &["socks", "http"]);
    apply_client_defaults(&fixture, &format!("socks = '{}'\nhttp = '{}'", client.socks, busy_port.address()));
    fixture.get_client_node().kill();
    fixture.network.restart_node(&client.name);
    fixture.get_client_node().wait_until_started();
    let listeners = wait_for_value("the client answers", || {
        Some(client.get_status()["listeners"].take()).filter(|listeners| listeners["control"].is_string())
    });
    assert_eq!([&listeners["socks"], &listeners["http"]], [&client.socks.to_string(), "127.0.0.1:8118"]);
}
