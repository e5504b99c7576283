//! Debian's programs with no settings for Weir, each with a relay on its path killed.

use std::os::unix::process::CommandExt;

use super::*;
use crate::programs::{ENTRY_RELAY, LAST_RELAY, MIDDLE_RELAY, Scenario};

const SITE_SERVICES: &str = "
    [[service]]
    name = 'servers'
    site = 'site'
    hosts = ['corp.example', '*.corp.example']
    ports = [21, 22, 80, 88, 389, 445, 5432, '50000-50009', '88/udp', '389/udp']
";

/// Every name of the site is its loopback address. Returns the processes of the laptop too.
fn start_scenario(has_resolved: bool) -> (Scenario, Vec<Process>) {
    let scenario = Scenario::start();
    let (deployment, client) = (&scenario.deployment, &scenario.client);
    let names = ["www", "static", "shell", "db", "ftp", "dc", "files"].map(|label| format!("{label}.corp.example"));
    add_site_hosts(deployment, &names.each_ref().map(|name| (name.as_str(), "127.0.0.1")));
    allow_networks(deployment, "['127.0.0.1']");
    add_services(deployment, SITE_SERVICES);
    mount_unpacked_programs(&deployment.connector);
    let mut processes = match has_resolved {
        true => vec![prepare_resolved(client), start_resolved(client)],
        false => Vec::new(),
    };
    if !has_resolved {
        mount_unpacked_programs(client);
    }
    client.read_json(&["status"]);
    processes.push(start_helper(client));
    wait_until("the client has the names", || resolve_name(client, "www.corp.example").is_some());
    (scenario, processes)
}

/// The upload of the page's script proves that the browser has loaded from both hosts.
fn check_web_and_ssh(has_resolved: bool) {
    let (mut scenario, _processes) = start_scenario(has_resolved);
    let (payload, copy) = (scenario.payload.display().to_string(), scenario.client.directory().join("copy"));
    let mut curl = scenario.create_command("curl", "-sSf -o copy http://www.corp.example/payload");
    scenario.assert_copy(ENTRY_RELAY, &mut curl, &copy);

    let _sshd = scenario.start_sshd();
    let options = "-F none -i user_key -o UserKnownHostsFile=known_hosts -o HostKeyAlias=shell.weir -o BatchMode=yes";
    let mut scp = scenario.create_command("scp", &format!("{options} {payload} shell.corp.example:{}", copy.display()));
    scenario.assert_copy(MIDDLE_RELAY, &mut scp, &copy);

    let page = "<html><script type=module>
          const payload = await (await fetch('http://static.corp.example/payload')).arrayBuffer();
          await fetch('copy', {method: 'PUT', body: payload});
        </script></html>";
    fs::write(scenario.deployment.directory().join("index.html"), page).unwrap();
    let mut chromium = create_plain_chromium_command(&scenario.client, "http://www.corp.example/index.html");
    let _chromium = scenario.interrupt_transfer(LAST_RELAY, &mut chromium);
    let copy = scenario.deployment.directory().join("copy");
    wait_until("the page has sent the payload back", || copy.exists());
    assert_eq!(hash_file(&copy), hash_file(&scenario.payload));
}

fn check_database_and_ftp(has_resolved: bool) {
    let (mut scenario, _processes) = start_scenario(has_resolved);
    let (site, copy) = (&scenario.deployment.connector, scenario.client.directory().join("copy"));
    let script = format!(
        "PATH=$(echo /usr/lib/postgresql/*/bin):$PATH; mkdir /run/db /run/ftp /run/empty; cp {} /run/ftp; cd /run/db
         openssl req -x509 -newkey ed25519 -nodes -subj /CN=db.corp.example -keyout server.key -out server.crt 2>&1
         cp server.crt {}; chown -R postgres .; runuser -u postgres -- initdb -N -A trust data; mv server.* data
         exec runuser -u postgres -- postgres -D data -l -k '' -h 127.0.0.1",
        scenario.payload.display(),
        scenario.client.directory().display()
    );
    let _database =
        start_server(&site.host, site.create_host_command("sh").args(["-ec", &script]).stdout(Stdio::null()), 5432);
    let settings = "listen=YES anonymous_enable=YES ftp_username=daemon anon_root=/run/ftp secure_chroot_dir=/run/empty \
                    pasv_min_port=50000 pasv_max_port=50009 seccomp_sandbox=NO isolate=NO isolate_network=NO \
                    anon_world_readable_only=NO";
    let mut vsftpd = site.create_host_command("vsftpd");
    let _vsftpd = start_server(&site.host, vsftpd.args(settings.split_whitespace().map(|it| format!("-o{it}"))), 21);

    let mut curl = scenario.create_command("curl", "-sSf -o copy ftp://ftp.corp.example/payload");
    scenario.assert_copy(ENTRY_RELAY, &mut curl, &copy);

    let url = "postgres://postgres@db.corp.example/?sslmode=verify-full&sslrootcert=server.crt";
    let mut psql = scenario.create_command("psql", &format!("{url} -Ato copy -c"));
    psql.arg("SELECT repeat(md5(row::text), 512) FROM generate_series(1, 1000) AS row");
    assert!(scenario.interrupt_transfer(MIDDLE_RELAY, &mut psql).wait_for_exit().success());
    assert_eq!(fs::metadata(copy).unwrap().len(), 1000 * (32 * 512 + 1));
}

/// The site is an Active Directory domain. The laptop finds its KDC by SRV records, and follows a DFS referral to a
/// second name, for which it needs a second ticket.
fn check_kerberos_and_smb(has_resolved: bool) {
    const PASSWORD: &str = "Lab-password-1";
    let (mut scenario, _processes) = start_scenario(has_resolved);
    let (site, client) = (&scenario.deployment.connector, &scenario.client);
    for directory in ["/var/lib/samba", "/var/cache/samba", "/var/log"] {
        mount_empty_directory(&site.host, directory);
    }
    let script = format!(
        "mkdir /var/log/samba /run/root /run/data; cp {} /run/data; chmod -R a+rX /run/data
         ln -s 'msdfs:files.corp.example\\data' /run/root/link
         touch /run/smb.conf
         samba-tool domain provision -s /run/smb.conf --realm CORP.EXAMPLE --domain CORP --host-name dc --server-role dc \
           --adminpass {PASSWORD} --host-ip 192.0.2.1 --option 'interfaces = lo' --option 'bind interfaces only = yes' \
           --option 'vfs objects = dfs_samba4 acl_xattr xattr_tdb' --option 'xattr_tdb:file = /run/xattr.tdb' 2>&1
         samba-tool spn add -s /run/smb.conf cifs/files.corp.example 'dc$'
         printf '[root]\\npath = /run/root\\nmsdfs root = yes\\n[data]\\npath = /run/data\\n' >> /run/smb.conf",
        scenario.payload.display()
    );
    read_output(site.create_host_command("sh").args(["-ec", &script]));
    let mut samba = site.create_host_command("samba");
    // It signals its whole process group when it ends.
    samba.args(["--foreground", "--no-process-group", "-M", "single", "-s", "/run/smb.conf"]).process_group(0);
    let _samba = start_server(&site.host, samba.stdout(Stdio::null()).stderr(Stdio::null()), 445);

    fs::write(client.directory().join("password"), PASSWORD).unwrap();
    fs::write(client.directory().join("krb5.conf"), "[libdefaults]\ndefault_realm = CORP.EXAMPLE\n").unwrap();
    let create_command = |scenario: &Scenario, line: &str| {
        let mut command = scenario.create_command("sh", "-c");
        command.arg(line).env("KRB5_CONFIG", "krb5.conf").env("KRB5CCNAME", "FILE:tickets");
        command
    };
    wait_until("the domain's DNS and KDC listen", || {
        read_output(site.host.command("ss").args(["-Hlun4", "sport = :53 or sport = :88"])).lines().count() >= 2
    });
    read_output(&mut create_command(&scenario, "kinit administrator@CORP.EXAMPLE < password"));
    let line = "exec smbclient //dc.corp.example/root -s /dev/null --use-kerberos=required --use-krb5-ccache=tickets \
                --realm CORP.EXAMPLE -N -c 'get link/payload copy'";
    let (mut smbclient, copy) = (create_command(&scenario, line), client.directory().join("copy"));
    scenario.assert_copy(LAST_RELAY, &mut smbclient, &copy);
    assert!(read_output(&mut create_command(&scenario, "klist")).contains("cifs/files.corp.example"));
}

#[test]
fn curl_scp_and_chromium_through_systemd_resolved() {
    require_lab!();
    check_web_and_ssh(true);
}

#[test]
#[ignore = "it differs from the test above only in the resolver"]
fn curl_scp_and_chromium_through_resolv_conf() {
    require_lab!();
    check_web_and_ssh(false);
}

#[test]
fn psql_and_passive_ftp_through_resolv_conf() {
    require_lab!();
    check_database_and_ftp(false);
}

#[test]
#[ignore = "it differs from the test above only in the resolver"]
fn psql_and_passive_ftp_through_systemd_resolved() {
    require_lab!();
    check_database_and_ftp(true);
}

#[test]
fn kinit_and_smbclient_through_systemd_resolved() {
    require_lab!();
    check_kerberos_and_smb(true);
}

#[test]
#[ignore = "it differs from the test above only in the resolver"]
fn kinit_and_smbclient_through_resolv_conf() {
    require_lab!();
    check_kerberos_and_smb(false);
}
