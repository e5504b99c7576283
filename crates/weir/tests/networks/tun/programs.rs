//! Debian's programs with no settings for Weir, each with a relay on its path killed.

use super::*;
use crate::programs::{ENTRY_RELAY, LAST_RELAY, MIDDLE_RELAY, Scenario};

const MEDIAMTX_PATH: &str = "/var/cache/weir-test-mediamtx/bin/mediamtx";
const SITE_SERVICES: &str = "
    [[service]]
    name = 'servers'
    site = 'site'
    hosts = ['corp.example', '*.corp.example', '198.18.0.0/24']
    ports = [21, 22, 80, 88, 389, 445, 5432, '50000-50009', 5201, 8554, '1-65535/udp']
";

/// Every name of the site is its loopback address. Returns the processes of the laptop too.
fn start_scenario(has_resolved: bool) -> (Scenario, Vec<Process>) {
    let scenario = Scenario::start();
    let (deployment, client) = (&scenario.deployment, &scenario.client);
    let names = ["www", "static", "shell", "db", "ftp", "dc", "files"].map(|label| format!("{label}.corp.example"));
    add_site_hosts(deployment, &names.each_ref().map(|name| (name.as_str(), "127.0.0.1")));
    allow_networks(deployment, "['127.0.0.1', '198.18.0.0/24']");
    add_services(deployment, SITE_SERVICES);
    mount_unpacked_programs(&deployment.connector.host, deployment.directory());
    let mut processes = match has_resolved {
        true => vec![prepare_resolved(client), start_resolved(client)],
        false => Vec::new(),
    };
    if !has_resolved {
        mount_unpacked_programs(&client.host, client.directory());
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
    let (mut scenario, _processes) = start_scenario(has_resolved);
    let (site, client) = (&scenario.deployment.connector, &scenario.client);
    let script = format!(
        "mkdir /run/root /run/data; cp {} /run/data; chmod -R a+rX /run/data
         ln -s 'msdfs:files.corp.example\\data' /run/root/link
         samba-tool spn add -s /run/smb.conf cifs/files.corp.example 'dc$'
         printf '[root]\\npath = /run/root\\nmsdfs root = yes\\n[data]\\npath = /run/data\\n' >> /run/smb.conf",
        scenario.payload.display()
    );
    let _samba = start_domain_controller(&site.host, "127.0.0.1", &script);

    let copy = client.directory().join("copy");
    fs::write(client.directory().join("krb5.conf"), "[libdefaults]\ndefault_realm = CORP.EXAMPLE\n").unwrap();
    let create_command = |scenario: &Scenario, line: &str| {
        let mut command = scenario.create_command("sh", "-c");
        command.arg(line).env("KRB5_CONFIG", "krb5.conf").env("KRB5CCNAME", "FILE:tickets");
        command
    };
    let mut kinit = create_command(&scenario, "exec kinit administrator@CORP.EXAMPLE");
    let mut kinit = Process::spawn(kinit.stdin(Stdio::piped()).stdout(Stdio::piped()));
    // It asks for the password after its first exchange with the KDC.
    io::Read::read_exact(kinit.0.stdout.as_mut().unwrap(), &mut [0; 8]).unwrap();
    scenario.kill_relay(ENTRY_RELAY);
    io::Write::write_all(kinit.0.stdin.as_mut().unwrap(), format!("{DOMAIN_PASSWORD}\n").as_bytes()).unwrap();
    assert!(kinit.wait_for_exit().success());
    let line = "exec smbclient //dc.corp.example/root -s /dev/null --use-kerberos=required --use-krb5-ccache=tickets \
                --realm CORP.EXAMPLE -N -c 'get link/payload copy'";
    let mut smbclient = create_command(&scenario, line);
    scenario.assert_copy(LAST_RELAY, &mut smbclient, &copy);
    assert!(read_output(&mut create_command(&scenario, "klist")).contains("cifs/files.corp.example"));
}

#[test]
fn curl_scp_and_chromium_through_systemd_resolved() {
    require_lab!();
    check_web_and_ssh(true);
}

#[test]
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
fn kinit_and_smbclient_through_resolv_conf() {
    require_lab!();
    check_kerberos_and_smb(false);
}

#[test]
fn iperf3_and_mosh_carry_udp() {
    require_lab!();
    let (mut scenario, _processes) = start_scenario(false);
    let site = &scenario.deployment.connector;
    let _iperf3 = start_server(&site.host, site.create_host_command("iperf3").arg("-s").stdout(Stdio::null()), 5201);
    let mut server = site.create_host_command("mosh-server");
    server.args(["new", "--", "sh", "-c", "read -r line; echo $line > typed"]).env("LC_ALL", "C.UTF-8");
    let (announcement, typed_path) = (read_output(&mut server), site.directory().join("typed"));
    let (port, key) = announcement.split("MOSH CONNECT ").nth(1).unwrap().trim().split_once(' ').unwrap();

    let mut iperf3 =
        scenario.create_command("iperf3", "-c www.corp.example -u -b 1M -l 1200 -t 5 --logfile iperf3.log");
    assert!(scenario.interrupt_transfer(ENTRY_RELAY, &mut iperf3).wait_for_exit().success());

    // `script` gives it a terminal.
    let address = resolve_name(&scenario.client, "shell.corp.example").unwrap();
    let mut mosh = scenario.create_command("script", "-q /dev/null -c");
    mosh.arg(format!("stty rows 24 cols 80; mosh-client {address} {port}")).envs([
        ("MOSH_KEY", key),
        ("LC_ALL", "C.UTF-8"),
        ("TERM", "xterm"),
    ]);
    let mut mosh = Process::spawn(mosh.stdin(Stdio::piped()).stdout(Stdio::null()));
    wait_until("mosh has a flow", || {
        let events = scenario.deployment.connector.read_events("stream_opened");
        events.iter().any(|event| event["destination"] == format!("shell.corp.example:{port}/udp"))
    });
    scenario.kill_relay(MIDDLE_RELAY);
    io::Write::write_all(mosh.0.stdin.as_mut().unwrap(), b"after-the-kill\r").unwrap();
    wait_until("the shell has the line", || fs::read_to_string(&typed_path).is_ok_and(|it| it == "after-the-kill\n"));
}

/// The site's browser stands for a camera, which announces its real address. No STUN or TURN server is involved.
#[test]
fn chromium_plays_webrtc_video_from_the_site() {
    require_lab!();
    let (mut scenario, _processes) = start_scenario(false);
    let page = "<html><canvas></canvas><script type=module>
        const peer = new RTCPeerConnection(), pause = () => new Promise(resolve => setTimeout(resolve, 100));
        const send = async name => {
          await peer.setLocalDescription();
          while (peer.iceGatheringState != 'complete') await pause();
          await fetch(name, {method: 'PUT', body: JSON.stringify(peer.localDescription)});
        };
        const receive = async name => {
          let description;
          while (!(description = await fetch(name).then(it => it.json()).catch(pause)));
          await peer.setRemoteDescription(description);
        };
        if (location.hash) {
          const canvas = document.querySelector('canvas'), context = canvas.getContext('2d');
          setInterval(() => context.fillText(Math.random(), 100 * Math.random(), 100 * Math.random()), 40);
          peer.addTrack(canvas.captureStream(25).getTracks()[0]);
          await send('offer'); await receive('answer');
        } else {
          await receive('offer'); await send('answer');
          const countFrames = async () => Math.max(...[...(await peer.getStats()).values()].map(it => it.framesDecoded ?? 0));
          while (await countFrames() < 10) await pause();
          await fetch('playing', {method: 'PUT', body: 'yes'});
          while (!await fetch('killed').catch(pause));
          for (const start = await countFrames(); await countFrames() < start + 50;) await pause();
          await fetch('played', {method: 'PUT', body: 'yes'});
        }
      </script></html>";
    fs::write(scenario.deployment.directory().join("index.html"), page).unwrap();
    let mut camera =
        create_plain_chromium_command(&scenario.deployment.connector, "http://localhost/index.html#camera");
    let _camera = Process::spawn(camera.arg("--disable-features=WebRtcHideLocalIpsWithMdns"));
    let _viewer =
        Process::spawn(&mut create_plain_chromium_command(&scenario.client, "http://www.corp.example/index.html"));
    wait_until("the video plays", || scenario.deployment.directory().join("playing").exists());
    scenario.kill_relay(MIDDLE_RELAY);
    fs::write(scenario.deployment.directory().join("killed"), "").unwrap();
    wait_until("the laptop has decoded 50 further frames", || scenario.deployment.directory().join("played").exists());
}

/// The server sends to the port that the player has named, which the connector's socket has too.
#[test]
fn ffmpeg_plays_rtsp_over_udp_with_default_options() {
    require_lab!();
    if !Path::new(MEDIAMTX_PATH).exists() {
        return eprintln!("skipped: scripts/install-test-tools needs micromamba to install {MEDIAMTX_PATH}");
    }
    let (mut scenario, _processes) = start_scenario(false);
    let site = &scenario.deployment.connector;
    fs::write(site.directory().join("mediamtx.yml"), "paths:\n  live:\n").unwrap();
    let mut server = site.create_host_command(MEDIAMTX_PATH);
    let log_path = site.directory().join("mediamtx.log");
    let _server = start_server(&site.host, server.stdout(fs::File::create(&log_path).unwrap()), 8554);
    let camera =
        "-v error -re -f lavfi -i testsrc2=320x240 -c:v mpeg4 -f rtsp -rtsp_transport tcp rtsp://127.0.0.1:8554/live";
    let _camera = Process::spawn(site.create_host_command("ffmpeg").args(camera.split(' ')));
    wait_until("the camera publishes", || fs::read_to_string(&log_path).unwrap().contains("is publishing"));
    let player = "-v fatal -i rtsp://www.corp.example:8554/live -frames:v 200 -flush_packets 1 -f framehash frames";
    let (mut player, frames_path) =
        (Process::spawn(&mut scenario.create_command("ffmpeg", player)), scenario.client.directory().join("frames"));
    let count_frames = || fs::read_to_string(&frames_path).unwrap_or_default().matches("\n0,").count();
    wait_until("the video plays", || count_frames() > 0);
    assert!(count_frames() < 200, "the video has ended before the kill");
    scenario.kill_relay(LAST_RELAY);
    assert!(player.wait_for_exit().success());
    assert_eq!(count_frames(), 200);
    let log = fs::read_to_string(log_path).unwrap();
    assert!(log.contains("'live', with UDP") && !log.contains("reading from path 'live', with TCP"), "{log}");
}
