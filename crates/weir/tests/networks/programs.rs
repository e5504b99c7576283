//! Debian's programs, each with a relay on its path killed in the middle of a transfer.

use std::{
    fs,
    io::{BufRead, BufReader, Write},
    os::unix::process::CommandExt,
    path::{Path, PathBuf},
    process::{Command, Stdio},
};

use weir_lab::{AddressFamilies, DuplexLink, LinkConfig};

use crate::{
    fixture::*,
    support::{deployment::*, *},
};

/// At the slow rate a payload takes over a minute, so no transfer can end before the kill.
const PAYLOAD_SIZE: u64 = 16 << 20;
const SLOW_RATE_MBIT: f64 = 2.0;
const FAST_RATE_MBIT: f64 = 100.0;
const BYTES_BEFORE_KILL: u64 = 256 << 10;
pub const ENTRY_RELAY: usize = 0;
pub const MIDDLE_RELAY: usize = 1;
pub const LAST_RELAY: usize = 2;

pub struct Scenario {
    pub client: HostedNode,
    link: DuplexLink,
    /// In the deployment's directory, which stands for the site's file system.
    pub payload: PathBuf,
    pub deployment: Deployment,
}

impl Scenario {
    pub fn start() -> Self {
        let deployment = start_deployment(6);
        let mut client = deployment.create_client("laptop", AddressFamilies::Ipv4);
        client.add_settings("client.forwards = { files = '127.0.0.1:4450', camera = '127.0.0.1:8554' }");
        deployment.enroll_node(&client);
        client.start();
        let link = add_access_link(&deployment, &client, LinkConfig::default().with_rate_mbit(FAST_RATE_MBIT));
        Self { client, link, payload: create_payload(deployment.directory(), PAYLOAD_SIZE), deployment }
    }

    fn set_rate(&self, rate_mbit: f64) {
        for link in [&self.link.forward, &self.link.reverse] {
            link.set_config(LinkConfig::default().with_rate_mbit(rate_mbit)).unwrap();
        }
    }

    /// Kills a relay of the active path, waits until a stream has resumed, and restarts the relay.
    #[track_caller]
    pub fn kill_relay(&mut self, hop_index: usize) {
        let resumed_count = self.client.read_events("stream_resumed").len();
        // It is repeated only if the client moved to a faster path just before the kill.
        wait_until("a kill has interrupted a stream that then resumed", || {
            let name = &self.client.get_active_path()[hop_index];
            let relay = self.deployment.relays.iter_mut().find(|relay| relay.name == *name).unwrap();
            relay.kill();
            wait_until("the path avoids the relay", || !self.client.get_active_path().contains(name));
            relay.start();
            relay.wait_for_metric("weir_relay_synchronized", 1.0);
            self.client.read_events("stream_resumed").len() > resumed_count
        });
    }

    #[track_caller]
    pub fn interrupt_transfer(&mut self, hop_index: usize, command: &mut Command) -> Process {
        self.set_rate(SLOW_RATE_MBIT);
        self.deployment.lab.reset_statistics();
        let mut process = Process::spawn(command);
        wait_until("the transfer is in progress", || {
            assert_eq!(process.0.try_wait().unwrap(), None, "{command:?} has ended");
            count_bytes(&self.link) > BYTES_BEFORE_KILL
        });
        self.kill_relay(hop_index);
        self.set_rate(FAST_RATE_MBIT);
        process
    }

    /// Checks that `command` survives the kill and copies the payload to `copy_path`, which is then removed.
    #[track_caller]
    pub fn assert_copy(&mut self, hop_index: usize, command: &mut Command, copy_path: &Path) {
        let status = self.interrupt_transfer(hop_index, command.stdout(Stdio::null())).wait_for_exit();
        assert!(status.success(), "{command:?}: {status}");
        assert_eq!(hash_file(copy_path), hash_file(&self.payload));
        fs::remove_file(copy_path).unwrap();
    }

    pub fn create_command(&self, program: &str, arguments: &str) -> Command {
        let mut command = self.client.create_host_command(program);
        command.args(arguments.split_whitespace());
        command
    }

    /// Writes `ssh_config` in the client's directory.
    pub fn start_sshd(&self) -> Process {
        let (site, directory) = (&self.deployment.connector, self.client.directory().display());
        for name in ["host_key", "user_key"] {
            read_output(self.create_command("ssh-keygen", &format!("-q -t ed25519 -f {name}")).args(["-N", ""]));
        }
        let server_config = format!(
            "ListenAddress 127.0.0.1\nHostKey {directory}/host_key\nAuthorizedKeysFile {directory}/user_key.pub\n\
             StrictModes no\nPidFile none\nSubsystem sftp internal-sftp\n"
        );
        let client_config = format!(
            "Host *.weir\nProxyCommand {} connect %h\nIdentityFile user_key\nUserKnownHostsFile known_hosts\n\
             BatchMode yes\n",
            env!("CARGO_BIN_EXE_weir")
        );
        let host_key = fs::read_to_string(self.client.directory().join("host_key.pub")).unwrap();
        fs::write(self.client.directory().join("known_hosts"), format!("shell.weir {host_key}")).unwrap();
        fs::write(self.client.directory().join("ssh_config"), client_config).unwrap();
        fs::write(site.directory().join("sshd_config"), server_config).unwrap();
        mount_empty_directory(&site.host, "/run");
        read_output(site.host.command("mkdir").args(["-m", "755", "/run/sshd"]));
        start_server(&site.host, site.create_host_command("/usr/sbin/sshd").args(["-D", "-f", "sshd_config"]), 22)
    }

    /// Encodes noise, which does not compress, and returns the hash of each frame.
    fn create_video(&self) -> Vec<String> {
        let path = self.deployment.directory().join("video.mkv");
        let encode = "-v error -f lavfi -i testsrc2=640x480:duration=4,noise=alls=60:allf=t -c:v mpeg4 -q:v 2";
        read_output(self.create_command("ffmpeg", encode).arg(&path));
        assert!(fs::metadata(&path).unwrap().len() >= PAYLOAD_SIZE);
        read_output(&mut self.create_command("ffmpeg", &format!("-v error -i {} {HASH_FRAMES}", path.display())));
        take_frame_hashes(&self.client)
    }
}

const HASH_FRAMES: &str = "-fps_mode passthrough -frames:v 100 -f framehash frames.txt";

fn take_frame_hashes(node: &HostedNode) -> Vec<String> {
    let path = node.directory().join("frames.txt");
    let text = fs::read_to_string(&path).unwrap();
    fs::remove_file(path).unwrap();
    let frames = text.lines().filter(|line| !line.starts_with('#'));
    let hashes: Vec<_> = frames.map(|line| line.rsplit(' ').next().unwrap().to_owned()).collect();
    assert_eq!(hashes.len(), 100);
    hashes
}

#[test]
fn ssh_session_survives_a_kill_at_each_hop() {
    require_lab!();
    let mut scenario = Scenario::start();
    let _sshd = scenario.start_sshd();
    let mut command = scenario.create_command("ssh", "-F ssh_config shell.weir sh");
    let mut ssh = Process::spawn(command.stdin(Stdio::piped()).stdout(Stdio::piped()));
    let (mut input, mut lines) = (ssh.0.stdin.take().unwrap(), BufReader::new(ssh.0.stdout.take().unwrap()).lines());
    let mut increment_counter = || {
        input.write_all(b"echo $((counter += 1))\n").unwrap();
        lines.next().unwrap().unwrap()
    };
    assert_eq!(increment_counter(), "1");
    for (hop_index, expected) in [(ENTRY_RELAY, "2"), (MIDDLE_RELAY, "3"), (LAST_RELAY, "4")] {
        scenario.kill_relay(hop_index);
        assert_eq!(increment_counter(), expected);
    }
    input.write_all(b"exit 42\n").unwrap();
    assert_eq!(ssh.wait_for_exit().code(), Some(42));
}

#[test]
fn scp_sftp_and_rsync_survive_a_relay_kill() {
    require_lab!();
    let mut scenario = Scenario::start();
    let _sshd = scenario.start_sshd();
    let (payload, copy) = (scenario.payload.display().to_string(), scenario.client.directory().join("copy"));
    let mut upload = scenario.create_command("scp", &format!("-F ssh_config {payload} shell.weir:{}", copy.display()));
    scenario.assert_copy(ENTRY_RELAY, &mut upload, &copy);
    let mut sftp = scenario.create_command("sftp", &format!("-q -F ssh_config shell.weir:{payload} copy"));
    scenario.assert_copy(MIDDLE_RELAY, &mut sftp, &copy);
    let mut rsync = scenario.create_command("rsync", &format!("shell.weir:{payload} copy"));
    scenario.assert_copy(LAST_RELAY, rsync.env("RSYNC_RSH", "ssh -F ssh_config"), &copy);
}

#[test]
fn curl_survives_a_relay_kill() {
    require_lab!();
    let mut scenario = Scenario::start();
    let (mut curl, copy) = (create_curl_command(&scenario.client), scenario.client.directory().join("copy"));
    scenario.assert_copy(ENTRY_RELAY, &mut curl, &copy);
}

#[test]
fn chromium_follows_the_pac_file_and_survives_a_relay_kill() {
    require_lab!();
    let mut scenario = Scenario::start();
    // The client's HTTP proxy would refuse this name, so the page works only if the PAC file leaves it alone.
    let client = &scenario.client;
    fs::write(client.directory().join("login.txt"), "copy").unwrap();
    let port = client.host.run(|| start_file_server(0, client.directory()));
    let page = format!(
        "<html><script type=module>
           const name = await (await fetch('http://hotel.example:{port}/login.txt')).text();
           await fetch(name, {{method: 'PUT', body: await (await fetch('payload')).arrayBuffer()}});
         </script></html>"
    );
    fs::write(scenario.deployment.directory().join("index.html"), page).unwrap();
    let mut chromium = create_chromium_command(client, "http://web.weir/index.html");
    let _chromium = scenario.interrupt_transfer(MIDDLE_RELAY, &mut chromium);
    let copy = scenario.deployment.directory().join("copy");
    wait_until("the page has sent the payload back", || copy.exists());
    assert_eq!(hash_file(&copy), hash_file(&scenario.payload));
}

#[test]
fn smbclient_survives_a_relay_kill() {
    require_lab!();
    isolation::reserve_machine();
    check_smbclient_copies();
}

#[test]
fn smbclient_survives_a_relay_kill_under_cpu_load() {
    require_lab!();
    isolation::run_under_cpu_load(check_smbclient_copies);
}

/// smbclient requests the whole payload at once, with a timeout of 20 s.
fn check_smbclient_copies() {
    let mut scenario = Scenario::start();
    let (site, share) = (&scenario.deployment.connector, scenario.deployment.directory().to_owned());
    let config = format!(
        "[global]\nsmb ports = 445\nmap to guest = bad user\nload printers = no\n\
         [share]\npath = {}\nguest ok = yes\nread only = no\nforce user = root\n",
        share.display()
    );
    fs::write(site.directory().join("smb.conf"), config).unwrap();
    for directory in ["/run", "/var/lib/samba", "/var/cache/samba", "/var/log"] {
        mount_empty_directory(&site.host, directory);
    }
    read_output(site.host.command("mkdir").args(["/run/samba", "/var/lib/samba/private", "/var/log/samba"]));
    let mut smbd = site.create_host_command("smbd");
    // It signals its whole process group when it ends.
    smbd.args(["--foreground", "--no-process-group", "-s"]).arg(site.directory().join("smb.conf")).process_group(0);
    let _smbd = start_server(&site.host, &mut smbd, 445);
    for (hop_index, script, copy) in [
        (LAST_RELAY, "get payload copy".into(), scenario.client.directory().join("copy")),
        (ENTRY_RELAY, format!("put {} copy", scenario.payload.display()), share.join("copy")),
    ] {
        let mut smbclient = scenario.create_command("smbclient", "//127.0.0.1/share -s /dev/null -p 4450 -N -c");
        scenario.assert_copy(hop_index, smbclient.arg(script), &copy);
    }
}

#[test]
fn ffmpeg_plays_http_video_across_a_relay_kill() {
    require_lab!();
    let mut scenario = Scenario::start();
    let expected_hashes = scenario.create_video();
    let input = format!("-http_proxy http://{HTTP_PROXY_ADDRESS} -seekable 0 -i http://web.weir/video.mkv");
    let mut player = scenario.create_command("ffmpeg", &format!("-v error {input} {HASH_FRAMES}"));
    assert!(scenario.interrupt_transfer(MIDDLE_RELAY, &mut player).wait_for_exit().success());
    assert_eq!(take_frame_hashes(&scenario.client), expected_hashes);
}

/// ffmpeg's RTSP server can only receive, so this video goes from the technician to the site.
#[test]
fn ffmpeg_sends_interleaved_rtsp_across_a_relay_kill() {
    require_lab!();
    let mut scenario = Scenario::start();
    let (expected_hashes, site) = (scenario.create_video(), &scenario.deployment.connector);
    let arguments = format!("-v error -rtsp_flags listen -i rtsp://127.0.0.1:554/live {HASH_FRAMES}");
    let mut player = start_server(&site.host, site.create_host_command("ffmpeg").args(arguments.split(' ')), 554);
    let output = "-c copy -f rtsp -rtsp_transport tcp rtsp://127.0.0.1:8554/live";
    let mut camera = scenario.create_command("ffmpeg", &format!("-v fatal -stream_loop -1 -i ../video.mkv {output}"));
    let _camera = scenario.interrupt_transfer(LAST_RELAY, &mut camera);
    assert!(player.wait_for_exit().success());
    assert_eq!(take_frame_hashes(&scenario.deployment.connector), expected_hashes);
}
