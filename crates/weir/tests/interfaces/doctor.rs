//! Each diagnosis of `weir doctor` that loopback can produce.

use std::{
    fs,
    io::{Read, Write},
    process::{Command, Stdio},
    thread,
};

use serde_json::Value;

use super::fixture::*;
use crate::support::*;

#[track_caller]
fn assert_diagnosis(mut command: Command, expected_code: &str, expected_text: &str) {
    let output = command.arg("--json").stderr(Stdio::inherit()).output().unwrap();
    let diagnosis: Value = serde_json::from_slice(&output.stdout).unwrap();
    let is_expected =
        diagnosis["code"] == expected_code && diagnosis["message"].as_str().unwrap().contains(expected_text);
    assert!(is_expected, "{diagnosis}, expected {expected_code} and {expected_text:?}");
    assert_eq!(output.status.success(), expected_code == "ok");
}

fn wait_for_diagnosis(fixture: &Fixture, expected_text: &str) {
    wait_until(&format!("the doctor says {expected_text:?}"), || {
        let output = fixture.client.create_command(&["doctor", "app"]).output().unwrap();
        String::from_utf8(output.stdout).unwrap().contains(expected_text)
    });
}

#[test]
fn not_enrolled() {
    let directory = tempfile::tempdir().unwrap();
    let config = directory.path().join("weir.toml");
    fs::write(&config, "state_directory = 'state'").unwrap();
    assert_diagnosis(create_command(&["doctor", "--config", config.to_str().unwrap()]), "not_enrolled", "weir enroll");
}

#[test]
fn service_policy_site_and_revocation() {
    let fixture = Fixture::start(&[]);
    let create_doctor = |arguments: &[&str]| fixture.client.create_command(&[&["doctor"], arguments].concat());
    assert_diagnosis(create_doctor(&["app.weir"]), "ok", "app accepts connections");
    assert_diagnosis(create_doctor(&["missing"]), "unknown_service", "missing");
    assert_diagnosis(create_doctor(&[]), "service_down", "The service down is down");
    fixture.remove_client_groups();
    assert_diagnosis(create_doctor(&[]), "denied", "client-0 no service");
    wait_for_diagnosis(&fixture, "Access to app is denied");
    fixture.network.get_node("connector-0").kill();
    assert_diagnosis(create_doctor(&["app"]), "site_offline", "The site of app is offline");
    fixture.network.run_admin(&["revoke", "client-0"]);
    wait_for_diagnosis(&fixture, "revoked");
    fixture.get_client_node().kill();
    assert_diagnosis(create_doctor(&[]), "revoked", "weir enroll");
}

#[test]
fn forward_to_a_denied_service() {
    let fixture = Fixture::start(&[]);
    let path = &fixture.network.topology;
    let mut topology: toml::Table = fs::read_to_string(path).unwrap().parse().unwrap();
    let rule = topology["policy"][0].as_table_mut().unwrap();
    rule.remove("sites");
    rule.insert("services".into(), vec!["app"].into());
    fs::write(path, topology.to_string()).unwrap();
    fixture.network.run_admin(&["apply", path.to_str().unwrap(), "--yes"]);
    wait_until("the connector denies access", || fixture.network.open_stream(0, "down").err() == Some(2));
    wait_until("the client has one service", || fixture.client.get_status()["services"][1].is_null());
    assert_diagnosis(fixture.client.create_command(&["doctor"]), "denied", "Access to down is denied");
}

#[test]
fn expired_credential() {
    let fixture = Fixture::start(&["--set", "controller.credential_lifetime=10s"]);
    fixture.network.get_node("controller-0").kill();
    fixture.get_client_node().kill();
    wait_for_diagnosis(&fixture, "credential has expired");
}

#[test]
fn blocked_port_with_and_without_a_running_client() {
    let fixture = Fixture::start(&[]);
    fixture.network.select_nodes("relay").iter().for_each(|relay| relay.kill());
    assert_diagnosis(fixture.client.create_command(&["doctor"]), "port_blocked", "refused the connection");
    let started_at = std::time::Instant::now();
    assert!(read_error(&mut fixture.client.create_command(&["ping", "app"])).contains("refused the connection"));
    assert!(started_at.elapsed().as_secs() < 14, "the ping waited for its whole timeout");
    for request in [CONNECT_REQUEST, "GET http://app/ HTTP/1.1\r\n\r\n"] {
        let (status, page) = read_response(&mut send_request(fixture.client.http, request));
        assert!(status == 503 && page.contains("refused the connection"), "{status} {page}");
    }
    fixture.get_client_node().kill();
    assert_diagnosis(fixture.client.create_command(&["doctor"]), "port_blocked", "refused the connection");

    let config = fixture.client.config.with_file_name("environment.toml");
    fs::write(&config, "state_directory = 'state'").unwrap();
    let mut doctor = create_command(&["doctor", "--config", config.to_str().unwrap()]);
    doctor.env_clear().env("HTTPS_PROXY", "http://user:pass#word@127.0.0.1:3128");
    assert_diagnosis(doctor, "proxy_invalid", "HTTPS_PROXY is invalid");
}

#[test]
fn proxies_and_portals() {
    let fixture = Fixture::start(&[]);
    fixture.get_client_node().kill();
    let create_doctor = |name: &str, proxy: String| {
        let config = fixture.client.config.with_file_name(format!("{name}.toml"));
        fs::write(&config, format!("state_directory = 'state'\ndialer = {{ mode = 'proxy', proxy = '{proxy}' }}"))
            .unwrap();
        create_command(&["doctor", "--config", config.to_str().unwrap()])
    };
    let format_challenge = |scheme: &str| format!("HTTP/1.1 407 No\r\nProxy-Authenticate: {scheme}\r\n\r\n");
    let redirect = "HTTP/1.1 302 Found\r\nLocation: http://portal.example/\r\n\r\n";
    // Each mock sends one reply for each read.
    let cases = [
        (vec![format_challenge("Basic realm=\"ship\"")], "", "proxy_authentication", "(Basic); set HTTPS_PROXY="),
        (vec![format_challenge("Basic")], "user:wrong@", "proxy_authentication", "rejected"),
        (vec![format_challenge("NTLM")], "", "proxy_authentication", "(NTLM); set HTTPS_PROXY=http://DOMAIN%5C"),
        (vec![format_challenge("Digest")], "", "proxy_authentication", "(Digest); Weir supports only Basic"),
        (vec!["HTTP/1.1 403 No\r\n\r\n".into()], "", "proxy_refused", "status 403"),
        (vec![redirect.into()], "", "captive_portal", "log in"),
        (vec!["HTTP/1.1 200 OK\r\n\r\n".into(), redirect.into()], "", "captive_portal", "log in"),
    ];
    thread::scope(|scope| {
        for (index, (replies, credentials, code, text)) in cases.into_iter().enumerate() {
            let proxy = MockServer::start();
            let command = create_doctor(&index.to_string(), format!("{credentials}{}", proxy.address()));
            let doctor = scope.spawn(move || assert_diagnosis(command, code, text));
            scope.spawn(move || {
                wait_until("the doctor ends", || {
                    while let Some(mut stream) = proxy.try_accept_connection() {
                        // The dialer drops the attempts that lose its race.
                        let answer =
                            |reply: &String| stream.read(&mut [0; 8192]).and(stream.write_all(reply.as_bytes()));
                        let _ = replies.iter().try_for_each(answer);
                    }
                    doctor.is_finished()
                });
                doctor.join().unwrap();
            });
        }
        let closed_port = ClosedPort::reserve();
        assert_diagnosis(create_doctor("closed", closed_port.address.to_string()), "proxy_unreachable", "HTTPS_PROXY");
    });
}

#[test]
fn probe_of_a_service_that_ignores_eof_leaves_no_stream() {
    let fixture = Fixture::start(&[]);
    assert_diagnosis(fixture.client.create_command(&["doctor", "app"]), "ok", "app");
    let connector = fixture.network.get_node("connector-0");
    wait_until("the connector has no stream", || connector.read_metric("weir_connector_streams") == 0.0);
}

#[test]
fn pasted_url_without_traffic_and_after_a_denial() {
    let fixture = Fixture::start(&[]);
    let create_doctor = || fixture.client.create_command(&["doctor", "http://app.weir/tickets?id=1#top"]);
    let text = read_output(&mut create_doctor());
    assert!(text.starts_with("No problem found") && text.contains("too little traffic to tell"), "{text}");
    fixture.remove_client_groups();
    wait_for_diagnosis(&fixture, "Access to app is denied");
    assert_diagnosis(create_doctor(), "denied", "while client-0 is in no group");
}

#[test]
fn support_bundle_has_the_events_and_no_secret() {
    let fixture = Fixture::start(&[]);
    assert!(fixture.network.open_stream(0, "down").is_err());
    let (config, path) =
        (fixture.client.config.with_file_name("proxy.toml"), fixture.network.directory().join("bundle"));
    let log = fixture.get_client_node().log.display();
    let settings = format!("state_directory = 'state'\nlog.file = '{log}'\ndialer.proxy = 'ada:hunter2@127.0.0.1:9'");
    fs::write(&config, settings).unwrap();
    let mut doctor =
        create_command(&["doctor", "app", "--config", config.to_str().unwrap(), "--bundle", path.to_str().unwrap()]);
    read_output(doctor.env("HTTPS_PROXY", "http://ada:hunter2@127.0.0.1:9"));
    let text = fs::read_to_string(&path).unwrap();
    let bundle: Value = serde_json::from_str(&text).unwrap();
    assert_eq!([&bundle["diagnosis"]["code"], &bundle["status"]["name"]], ["ok", "client-0"]);
    assert_eq!(bundle["events"][0]["reason"], "service_down");
    assert!(bundle["log"].as_array().is_some_and(|lines| !lines.is_empty()), "{text}");
    assert!(!text.contains("hunter2") && !text.contains(&fixture.read_control_file().1), "{text}");
    assert!(read_error(&mut doctor).contains("already exists"));
    assert_eq!(fs::read_to_string(&path).unwrap(), text);
}

#[test]
fn failure_of_one_host_is_not_blamed_on_its_service() {
    let fixture = Fixture::start(&[]);
    let connector = fixture.network.get_node("connector-0");
    let settings = fs::read_to_string(&connector.config).unwrap();
    fs::write(
        &connector.config,
        settings.replacen("[connector]\n", "[connector]\nallowed_networks = ['127.0.0.1/32']\n", 1),
    )
    .unwrap();
    connector.send_signal(rustix::process::Signal::HUP);
    connector.wait_for_events("services_reloaded", 1);
    let path = fixture.network.admin_config.with_file_name("topology.toml");
    let mut topology = fs::read_to_string(&path).unwrap();
    let site = fixture.network.run_admin(&["services", "--json"]).parse::<Value>().unwrap()[0]["site"].take();
    for (name, host) in [("plant", "*.plant.invalid"), ("wiki", "192.0.2.9")] {
        topology += &format!(
            "[[service]]\nname = '{name}'\nsite = {site}\nhosts = ['{host}']\nport = 1\n\
             [[policy]]\ngroups = ['technicians']\nservices = ['{name}']\n"
        );
    }
    fs::write(&path, topology).unwrap();
    fixture.network.run_admin(&["apply", path.to_str().unwrap(), "--yes"]);
    let create_doctor = |target: &str| fixture.client.create_command(&["doctor", target]);
    let host = "typo.plant.invalid:1";
    wait_until("both ends know the service", || {
        String::from_utf8(create_doctor(host).output().unwrap().stdout).unwrap().contains("of plant has no address")
    });
    assert_diagnosis(create_doctor(host), "service_down", &format!("The host {host} of plant"));
    assert_diagnosis(create_doctor("plant"), "service_not_configured", "weir doctor HOST:PORT");

    wait_until("the log says why wiki is down", || {
        let has_cause = |it: &Value| it["service"] == "wiki" && it["error"].to_string().contains("allowed_networks");
        connector.read_events("service_probe_failed").iter().any(has_cause)
    });
    wait_until("the list of services says why wiki is down", || {
        fixture.network.run_admin(&["services"]).contains("connector-0=down(address_not_allowed)")
    });
    wait_until("the help desk sees the host", || {
        fixture.network.run_admin(&["show", "client-0"]).contains(&format!("host_unavailable {host}"))
    });
}
