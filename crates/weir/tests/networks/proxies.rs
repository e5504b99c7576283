//! Networks whose only way out is a Squid proxy.

use std::{
    fs::{self, Permissions},
    net::SocketAddr,
    os::unix::fs::PermissionsExt,
    path::PathBuf,
    thread,
    time::Duration,
};

use weir_lab::{AddressFamilies, Firewall};

use crate::{
    fixture::*,
    support::{deployment::*, *},
};

const PORT: u16 = 3128;
const PASSWORD: &str = "p@ss:word";
const ENCODED_PASSWORD: &str = "p%40ss%3Aword";
const TUNNEL_SETTINGS: &str = "http_port 3128";
/// Decrypts every connection, and passes only HTTP and WebSocket.
const INTERCEPTION_SETTINGS: &str = "
    http_port 3128 ssl-bump tls-cert=DIRECTORY/certificate.pem tls-key=DIRECTORY/key.pem generate-host-certificates=on
    sslcrtd_program /usr/lib/squid/security_file_certgen
    ssl_bump bump all
    sslproxy_cert_error allow all
    http_upgrade_request_protocols websocket allow all";

/// It requires Basic authentication and allows only port 443.
struct Squid {
    address: SocketAddr,
    directory: PathBuf,
    _process: Process,
}

impl Squid {
    fn start(deployment: &Deployment, settings: &str) -> Self {
        let host = deployment.lab.add_host_with_families("proxy", AddressFamilies::Both).unwrap();
        deployment.publish_names(&host);
        mount_empty_directory(&host, "/dev/shm");
        let directory = deployment.directory().join("squid");
        fs::create_dir(&directory).unwrap();
        let run_openssl =
            |arguments: &str| read_output(host.command("openssl").args(arguments.split(' ')).current_dir(&directory));
        run_openssl("req -x509 -newkey rsa:2048 -nodes -subj /CN=Interceptor -keyout key.pem -out certificate.pem");
        let password_hash = run_openssl(&format!("passwd -apr1 {PASSWORD}"));
        fs::write(directory.join("users"), format!("ada:{password_hash}")).unwrap();
        let config = format!(
            "{settings}
             auth_param basic program /usr/lib/squid/basic_ncsa_auth DIRECTORY/users
             acl users proxy_auth REQUIRED
             acl https port 443
             http_access allow users https
             http_access deny all
             access_log stdio:DIRECTORY/access.log
             cache_log DIRECTORY/cache.log
             pid_filename none
             netdb_filename none
             pinger_enable off
             visible_hostname proxy
             dns_nameservers 127.0.0.1
             max_filedescriptors 1024\n"
        );
        fs::write(directory.join("squid.conf"), config.replace("DIRECTORY", directory.to_str().unwrap())).unwrap();
        // Squid runs as the user `proxy`.
        for path in [deployment.directory(), &directory, &directory.join("key.pem"), &directory.join("users")] {
            fs::set_permissions(path, Permissions::from_mode(0o777)).unwrap();
        }
        let mut command = host.command("/usr/sbin/squid");
        let process = start_server(&host, command.args(["-N", "-f"]).arg(directory.join("squid.conf")), PORT);
        Self { address: (host.get_address(), PORT).into(), directory, _process: process }
    }

    /// Leaves `node` with no DNS and no route but the proxy.
    fn confine_node(&self, node: &mut HostedNode, password: &str) {
        node.host.set_firewall(Firewall::ProxyOnly(self.address)).unwrap();
        node.host.set_hosts_entries(&[]).unwrap();
        node.environment = vec![("HTTPS_PROXY".into(), format!("http://ada:{password}@{}", self.address))];
    }

    fn start_client(&self, deployment: &Deployment) -> HostedNode {
        let mut client = deployment.create_client("laptop", AddressFamilies::Ipv4);
        self.confine_node(&mut client, ENCODED_PASSWORD);
        deployment.enroll_node(&client);
        client.start();
        client
    }

    fn wait_for_log_entry(&self, text: &str) {
        let path = self.directory.join("access.log");
        wait_until(&format!("Squid logs {text}"), || fs::read_to_string(&path).unwrap().contains(text));
    }
}

/// Checks enrollment, data, failover and renewal with both ends behind the proxy.
fn check_operation(settings: &str, expected_mode: &str, expected_log_entry: &str) {
    let mut deployment = start_deployment(6);
    let squid = Squid::start(&deployment, settings);
    squid.confine_node(&mut deployment.connector, ENCODED_PASSWORD);
    deployment.connector.start();
    deployment.connector.wait_for_metric("weir_connector_attached_relays", 4.0);
    // Only the client enrolls after this, so only its credential is short-lived.
    deployment.controller.add_settings("controller.credential_lifetime = '30s'");
    deployment.controller.start();
    deployment.controller.wait_for_metric("weir_controller_ready", 1.0);

    let mut client = squid.start_client(&deployment);
    let first_expiry = client.read_metric("weir_client_credential_expiry_seconds");
    let mut stream = open_echo_stream(&client);
    assert_eq!(client.read_json(&["status"])["dial_mode"], expected_mode);
    assert_download(&deployment, &client, 8 << 20);
    deployment.get_relay(&client.get_active_path()[0]).kill();
    assert_echo(&mut stream, b"after the kill");
    client.wait_for_metric("weir_client_credential_expiry_seconds", first_expiry + 1.0);
    assert_echo(&mut stream, b"after the renewal");
    squid.wait_for_log_entry(expected_log_entry);

    // With no network, a restarted client can know the mode only from its state directory.
    let outage = deployment.lab.isolate(&client.host).unwrap();
    client.start();
    assert_eq!(client.read_json(&["status"])["dial_mode"], expected_mode);
    deployment.lab.remove_black_hole(outage);
    open_echo_stream(&client);
}

#[test]
fn everything_works_through_an_authenticating_proxy() {
    require_lab!();
    check_operation(TUNNEL_SETTINGS, "proxy", "CONNECT controller.example:443 ada");
}

#[test]
fn everything_works_through_a_tls_intercepting_proxy() {
    require_lab!();
    check_operation(INTERCEPTION_SETTINGS, "proxy-websocket", "GET https://controller.example/weir ada");
}

#[test]
fn rejected_password_is_explained() {
    require_lab!();
    let deployment = start_deployment(3);
    let squid = Squid::start(&deployment, TUNNEL_SETTINGS);
    let mut client = deployment.create_client("laptop", AddressFamilies::Ipv4);
    deployment.enroll_node(&client);
    squid.confine_node(&mut client, "incorrect");
    let error = read_error(&mut client.create_command(&["enroll", &deployment.invite_node(&client)]));
    assert!(error.contains("rejected the Basic credentials"), "{error}");
    assert_eq!(client.read_json(&["doctor"])["code"], "proxy_authentication");
}

/// Squid counts only payload as activity, so TCP keepalives would not pass this.
#[test]
fn idle_connections_outlast_the_idle_timeout_of_a_proxy() {
    require_lab!();
    let deployment = start_deployment(6);
    let squid = Squid::start(&deployment, &format!("{TUNNEL_SETTINGS}\nread_timeout 35 seconds"));
    let client = squid.start_client(&deployment);
    let mut stream = open_echo_stream(&client);
    // This adds a bulk connection, which then idles too.
    assert_download(&deployment, &client, 4 << 20);
    thread::sleep(Duration::from_secs(40));
    assert_echo(&mut stream, b"after the idle period");
    assert_eq!(client.read_events("link_closed"), [] as [serde_json::Value; 0]);
}
