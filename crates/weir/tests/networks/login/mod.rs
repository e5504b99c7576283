//! `weir login` with a real OpenID provider and Chromium, from a host that reaches only port 443 through a proxy.

use std::{
    fs,
    io::{BufRead, BufReader},
    process::Stdio,
};

use weir_lab::AddressFamilies;

use crate::{
    fixture::*,
    proxies::{ENCODED_PASSWORD, Squid, TUNNEL_SETTINGS},
    support::{deployment::*, *},
};

const NODE_MODULES: &str = "/var/cache/weir-test-identity/node_modules";
const SCRIPT_DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/networks/login");

/// Runs `weir login ARGUMENTS`, and follows its instructions in a browser as `user`.
fn sign_in(client: &HostedNode, user: &str, arguments: &[&str]) -> Result<(), String> {
    let mut login = Process::spawn(client.create_command(&["login"]).args(arguments).stderr(Stdio::piped()));
    let mut lines = BufReader::new(login.0.stderr.take().unwrap()).lines().map(Result::unwrap);
    let instruction = lines.find(|line| line.contains("https://")).unwrap();
    assert!(!instruction.starts_with("error"), "{instruction}");
    let url = instruction.split(' ').find(|word| word.starts_with("https://")).unwrap();
    let code = instruction.split_once("enter the code ").map(|(_, code)| code);
    let mut browser = client.create_host_command("node");
    browser.env("TMPDIR", "/dev/shm").arg(format!("{SCRIPT_DIRECTORY}/browser.mjs"));
    read_output(browser.args([NODE_MODULES, user, url]).args(code));
    let errors = lines.collect();
    if login.wait_for_exit().success() { Ok(()) } else { Err(errors) }
}

#[test]
fn user_signs_in_by_both_flows_and_renews_until_the_provider_disables_the_user() {
    require_lab!();
    let mut deployment = start_deployment(3);
    let (provider_host, directory) = (deployment.lab.add_host("provider").unwrap(), deployment.directory().to_owned());
    let (address, key) = (provider_host.get_address().to_string(), rcgen::KeyPair::generate().unwrap());
    let parameters = rcgen::CertificateParams::new([address.clone(), "controller.example".into()]).unwrap();
    fs::write(directory.join("certificate.pem"), parameters.self_signed(&key).unwrap().pem()).unwrap();
    fs::write(directory.join("key.pem"), key.serialize_pem()).unwrap();
    let (issuer, mut command) = (format!("https://{address}"), provider_host.command("node"));
    command.arg(format!("{SCRIPT_DIRECTORY}/provider.mjs")).args([NODE_MODULES, &issuer]).current_dir(&directory);
    let provider = start_server(&provider_host, &mut command, 443);

    let squid = Squid::start(&deployment, TUNNEL_SETTINGS);
    let roots = ("SSL_CERT_FILE".to_owned(), directory.join("certificate.pem").display().to_string());
    deployment.controller.add_settings(&format!(
        "controller.certificate_file = '../certificate.pem'
         controller.key_file = '../key.pem'
         controller.oidc = {{ issuer = '{issuer}', client_id = 'weir', client_secret = 'secret: with+symbols', \
                              groups_claim = 'groups' }}"
    ));
    deployment.controller.environment.push(roots.clone());
    deployment.controller.start();
    deployment.controller.wait_for_metric("weir_controller_ready", 1.0);
    let [mut laptop, mut tablet] = ["laptop", "tablet"].map(|name| {
        let mut client = deployment.create_client(name, AddressFamilies::Ipv4);
        squid.confine_node(&mut client, ENCODED_PASSWORD);
        mount_empty_directory(&client.host, "/dev/shm");
        let error = read_error(&mut client.create_command(&["login", "controller.example"]));
        assert!(error.contains("certificate"), "{error}");
        client.environment.push(roots.clone());
        client
    });

    sign_in(&laptop, "ada", &["controller.example", "--flow", "browser"]).unwrap();
    sign_in(&tablet, "ada", &["https://controller.example/"]).unwrap();
    laptop.start();
    tablet.start();
    let mut streams = [open_echo_stream(&laptop), open_echo_stream(&tablet)];
    let error = sign_in(&laptop, "bo", &["--flow", "browser"]).unwrap_err();
    assert!(error.contains("this device belongs to ada@example.com"), "{error}");

    let renew_identity = || {
        let (dialer, runtime) = (raw_client::create_dialer(), raw_client::create_runtime);
        let renew = || runtime().block_on(weir_enrollment::renew_identity(&dialer, &laptop.get_state_directory()));
        deployment.connector.host.run(renew).map(drop).map_err(|error| error.to_string())
    };
    // The provider ends a login whose refresh token is used twice.
    (0..2).for_each(|_| renew_identity().unwrap());
    fs::write(directory.join("disabled-ada"), "").unwrap();
    assert!(renew_identity().unwrap_err().contains("run `weir login`"));
    drop(provider);
    assert!(renew_identity().unwrap_err().contains("provider cannot be asked"));
    streams.iter_mut().for_each(|stream| assert_echo(stream, b"without the provider"));
    open_echo_stream(&laptop);
}
