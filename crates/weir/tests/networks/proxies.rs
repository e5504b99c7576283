//! Networks whose only way out is a Squid proxy.

use std::{
    fs::{self, Permissions},
    net::SocketAddr,
    os::unix::fs::PermissionsExt,
    path::PathBuf,
    thread,
    time::Duration,
};

use weir_lab::{AddressFamilies, Firewall, Host};

use crate::{
    fixture::*,
    support::{deployment::*, *},
};

const PORT: u16 = 3128;
const PASSWORD: &str = "p@ss:word";
pub const ENCODED_PASSWORD: &str = "p%40ss%3Aword";
pub const TUNNEL_SETTINGS: &str = "http_port 3128";
/// Decrypts every connection, and passes only HTTP and WebSocket.
const INTERCEPTION_SETTINGS: &str = "
    http_port 3128 ssl-bump tls-cert=DIRECTORY/certificate.pem tls-key=DIRECTORY/key.pem generate-host-certificates=on
    sslcrtd_program /usr/lib/squid/security_file_certgen
    ssl_bump bump all
    sslproxy_cert_error allow all
    http_upgrade_request_protocols websocket allow all";

const BASIC_SETTINGS: &str = "auth_param basic program /usr/lib/squid/basic_ncsa_auth DIRECTORY/users";

/// It requires authentication and allows only port 443.
pub struct Squid {
    address: SocketAddr,
    directory: PathBuf,
    _process: Process,
}

impl Squid {
    pub fn start(deployment: &Deployment, settings: &str) -> Self {
        let host = deployment.lab.add_host_with_families("proxy", AddressFamilies::Both).unwrap();
        Self::start_on_host(deployment, &host, &format!("{settings}\n{BASIC_SETTINGS}"))
    }

    fn start_on_host(deployment: &Deployment, host: &Host, settings: &str) -> Self {
        deployment.publish_names(host);
        mount_empty_directory(host, "/dev/shm");
        let directory = deployment.directory().join("squid");
        fs::create_dir(&directory).unwrap();
        let run_openssl =
            |arguments: &str| read_output(host.command("openssl").args(arguments.split(' ')).current_dir(&directory));
        run_openssl("req -x509 -newkey rsa:2048 -nodes -subj /CN=Interceptor -keyout key.pem -out certificate.pem");
        let password_hash = run_openssl(&format!("passwd -apr1 {PASSWORD}"));
        fs::write(directory.join("users"), format!("ada:{password_hash}")).unwrap();
        let config = format!(
            "{settings}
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
        let process = start_server(host, command.args(["-N", "-f"]).arg(directory.join("squid.conf")), PORT);
        Self { address: (host.get_address(), PORT).into(), directory, _process: process }
    }

    /// Leaves `node` with no DNS and no route but the proxy.
    pub fn confine_node(&self, node: &mut HostedNode, password: &str) {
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

/// A silent link would otherwise keep its connections for 60 s.
#[test]
fn silent_links_give_up_their_connections_at_a_proxy_with_a_limit() {
    require_lab!();
    let deployment = start_deployment(6);
    let limit = "acl relays dstdom_regex -n ^relay-\nacl many maxconn 2\nhttp_access deny relays many";
    let squid = Squid::start(&deployment, &format!("{TUNNEL_SETTINGS}\n{limit}"));
    let client = squid.start_client(&deployment);
    let mut stream = open_echo_stream(&client);
    let list_entries = || client.read_json(&["status"])["relays"].as_array().cloned().unwrap();
    wait_until("the client has two links", || list_entries().len() == 2);
    for entry in list_entries() {
        deployment.get_relay(entry["name"].as_str().unwrap()).pause();
    }
    stream.set_read_timeout(Some(Duration::from_secs(45))).unwrap();
    assert_echo(&mut stream, b"after the failure of both entries");
    squid.wait_for_log_entry("TCP_DENIED/403");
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
    assert!(error.contains("rejected the credentials"), "{error}");
    assert_eq!(client.read_json(&["doctor"])["code"], "proxy_authentication");
}

/// The script names a dead proxy first, and looks up a name that the laptop's DNS lacks.
fn write_pac_file(client: &HostedNode, proxy: SocketAddr) {
    let script = format!(
        "function FindProxyForURL(url, host) {{
           if (isResolvable('a.' + host) || !shExpMatch(url, 'https://*/')) return 'DIRECT';
           return 'SOCKS 127.0.0.1:1; PROXY 127.0.0.1:1; PROXY {proxy}';
         }}"
    );
    fs::write(client.directory().join("proxy.pac"), script).unwrap();
}

#[test]
fn pac_file_of_the_desktop_or_the_environment_selects_the_proxy() {
    require_lab!();
    let deployment = start_deployment(3);
    let squid = Squid::start(&deployment, "http_port 3128\nhttp_access allow all");
    let mut client = deployment.create_client("laptop", AddressFamilies::Ipv4);
    squid.confine_node(&mut client, "");
    write_pac_file(&client, squid.address);
    let url = format!("http://127.0.0.1:{}/proxy.pac", client.host.run(|| start_file_server(0, client.directory())));
    let set_environment = |client: &mut HostedNode, variables: &[(&str, &str)]| {
        client.environment = variables.iter().map(|&(name, value)| (name.into(), value.into())).collect();
    };

    set_environment(&mut client, &[("XDG_CURRENT_DESKTOP", "ubuntu:GNOME"), ("GSETTINGS_BACKEND", "keyfile")]);
    for setting in [["mode", "auto"], ["autoconfig-url", &url]] {
        read_output(client.create_host_command("gsettings").args(["set", "org.gnome.system.proxy"]).args(setting));
    }
    deployment.enroll_node(&client);
    client.start();
    assert_download(&deployment, &client, 1 << 20);
    assert_eq!(client.read_json(&["status"])["dial_mode"], "proxy");

    let path = client.directory().join("proxy.pac");
    set_environment(&mut client, &[("auto_proxy", &format!("file://{}", path.display()))]);
    client.start();
    open_echo_stream(&client);

    fs::write(path, "function FindProxyForURL() { return missing(); }").unwrap();
    client.start();
    let diagnosis = client.read_json(&["doctor"]);
    assert!(diagnosis["message"].as_str().unwrap().contains("missing is not defined"), "{diagnosis}");
}

#[test]
fn pac_script_that_cannot_be_interrupted_neither_blocks_dials_nor_stays_in_the_client() {
    require_lab!();
    let deployment = start_deployment(3);
    let squid = Squid::start(&deployment, "http_port 3128\nhttp_access allow all");
    let mut client = deployment.create_client("laptop", AddressFamilies::Ipv4);
    squid.confine_node(&mut client, "");
    let path = client.directory().join("proxy.pac");
    client.add_settings(&format!("dialer.pac_url = '{}'", path.display()));
    write_pac_file(&client, squid.address);
    deployment.enroll_node(&client);
    fs::write(path, "function FindProxyForURL() { Array.prototype.reverse.call({ length: 2 ** 52 }); }").unwrap();
    // The proxy of the environment serves after the timeout.
    client.start();
    open_echo_stream(&client);

    client.environment.clear();
    client.start();
    let mut process_ids = std::collections::HashSet::new();
    thread::scope(|scope| {
        let doctor = scope.spawn(|| client.read_json(&["doctor"]));
        while !doctor.is_finished() {
            let tasks = fs::read_dir(format!("/proc/{}/task", client.pid)).unwrap().flatten();
            let children = tasks.filter_map(|task| fs::read_to_string(task.path().join("children")).ok());
            let is_script =
                |id: &&str| fs::read(format!("/proc/{id}/cmdline")).is_ok_and(|it| it.ends_with(b"run-pac\0"));
            process_ids.extend(children.collect::<String>().split(' ').filter(is_script).map(str::to_owned));
            thread::sleep(Duration::from_millis(50));
        }
        let diagnosis = doctor.join().unwrap();
        assert!(diagnosis["message"].as_str().unwrap().contains("has run for more than 2 s"), "{diagnosis}");
    });
    assert!(!process_ids.is_empty());
    client.send_signal(Signal::KILL);
    wait_until("each script's process has ended", || {
        process_ids.iter().all(|id| fs::read(format!("/proc/{id}/cmdline")).unwrap_or_default().is_empty())
    });
}

#[test]
fn pac_file_gives_the_password_only_to_its_own_proxy() {
    require_lab!();
    let deployment = start_deployment(3);
    let squid = Squid::start(&deployment, TUNNEL_SETTINGS);
    let mut client = squid.start_client(&deployment);
    write_pac_file(&client, squid.address);
    client.add_settings(&format!("dialer.pac_url = '{}'", client.directory().join("proxy.pac").display()));
    client.start();
    open_echo_stream(&client);

    client.environment[0].1 = format!("http://ada:{ENCODED_PASSWORD}@other.example:{PORT}");
    client.start();
    let diagnosis = client.read_json(&["doctor"]);
    assert!(diagnosis["message"].as_str().unwrap().contains("set HTTPS_PROXY=http://USER:PASSWORD@"), "{diagnosis}");
}

/// The proxy's host is also the controller of a Samba domain, and has no Basic login.
#[test]
fn domain_user_logs_in_by_ntlm_and_kerberos() {
    require_lab!();
    let deployment = start_deployment(3);
    let host = deployment.lab.add_host_with_families("proxy", AddressFamilies::Both).unwrap();
    mount_unpacked_programs(&host, deployment.directory());
    let script = format!(
        "samba-tool user create -s /run/smb.conf ada {DOMAIN_PASSWORD}
         samba-tool spn add -s /run/smb.conf HTTP/proxy.corp.example 'dc$'
         samba-tool domain exportkeytab -s /run/smb.conf /run/keytab --principal HTTP/proxy.corp.example
         chown proxy /run/keytab; install -d -m 750 -g proxy /var/lib/samba/winbindd_privileged"
    );
    let _samba = start_domain_controller(&host, &host.get_address().to_string(), &script);
    let settings = "http_port 3128
        auth_param negotiate program /usr/lib/squid/negotiate_kerberos_auth -k /run/keytab -s GSS_C_NO_NAME -t none
        auth_param ntlm program /usr/bin/ntlm_auth --configfile=/run/smb.conf --helper-protocol=squid-2.5-ntlmssp";
    let squid = Squid::start_on_host(&deployment, &host, settings);
    // Squid's Kerberos helper looks up the name of its own host.
    read_output(host.command("sh").args(["-c", "echo 127.0.0.1 $(uname -n) >> /etc/hosts"]));
    let mut client = deployment.create_client("laptop", AddressFamilies::Ipv4);
    deployment.enroll_node(&client);
    mount_unpacked_programs(&client.host, client.directory());
    client.host.set_firewall(Firewall::Open).unwrap();
    client.host.set_hosts_entries(&[("proxy.corp.example", host.get_address())]).unwrap();
    let krb5_conf = "[libdefaults]\nrdns = false\n[realms]\nCORP.EXAMPLE = {\nkdc = proxy.corp.example\n}\n";
    fs::write(client.directory().join("krb5.conf"), krb5_conf).unwrap();
    let use_proxy = |client: &mut HostedNode, credentials: &str| {
        let url = format!("http://{credentials}proxy.corp.example:{PORT}");
        let variables = [("HTTPS_PROXY", url.as_str()), ("KRB5_CONFIG", "krb5.conf"), ("KRB5CCNAME", "FILE:tickets")];
        client.environment = variables.map(|(name, value)| (name.into(), value.into())).into();
    };
    wait_until("the domain checks passwords", || host.command("wbinfo").arg("-p").output().unwrap().status.success());

    for (credentials, advice) in [("", "run `kinit`"), ("CORP%5Cada:incorrect@", "rejected")] {
        use_proxy(&mut client, credentials);
        let diagnosis = client.read_json(&["doctor"]);
        assert!(diagnosis["message"].as_str().unwrap().contains(advice), "{diagnosis}");
    }
    let user = read_output(host.command("samba-tool").args(["user", "show", "-s", "/run/smb.conf", "ada"]));
    assert!(["badPwdCount: 0\n", "badPwdCount: 1\n"].iter().any(|line| user.contains(line)), "{user}");
    for account in ["CORP%5Cada", "ada", "ada%40corp.example"] {
        use_proxy(&mut client, &format!("{account}:{DOMAIN_PASSWORD}@"));
        client.start();
        open_echo_stream(&client);
    }

    use_proxy(&mut client, "");
    read_output(
        client.create_host_command("sh").args(["-c", &format!("echo {DOMAIN_PASSWORD} | kinit ada@CORP.EXAMPLE")]),
    );
    client.start();
    assert_download(&deployment, &client, 1 << 20);
    client.start();
    squid.wait_for_log_entry("ada@CORP.EXAMPLE");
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
