//! Services, payloads and server processes that several tests use.

use std::{
    fs::{self, File},
    io::{self, BufRead, BufReader, Read, Write},
    net::{Ipv4Addr, TcpListener, TcpStream},
    os::unix::process::CommandExt,
    path::{Path, PathBuf},
    process::{Command, Stdio},
    thread,
    time::Duration,
};

use weir_lab::{DuplexLink, Host, LinkConfig};

use crate::support::{deployment::*, *};

pub const ECHO_PORT: u16 = 7;
pub const HTTP_PORT: u16 = 80;
pub const DOMAIN_PASSWORD: &str = "Lab-password-1";
/// `scripts/install-test-tools` unpacks the packages here whose installation would change the machine.
const UNPACKED_DIRECTORY: &str = "/var/cache/weir-test-programs/usr";
/// The one-way delay of a geostationary link.
pub const SATELLITE_DELAY: Duration = Duration::from_millis(350);

/// Returns a deployment with the service `echo`, and with `web`, which serves the deployment's directory.
pub fn start_deployment(relay_count: usize) -> Deployment {
    let services = &[("echo", ECHO_PORT), ("web", HTTP_PORT), ("shell", 22), ("files", 445), ("camera", 554)];
    let deployment = Deployment::start(DeploymentOptions { relay_count, services, ..Default::default() });
    deployment.connector.host.run(|| {
        EchoService::start_on_port(ECHO_PORT);
        start_file_server(HTTP_PORT, deployment.directory());
    });
    deployment
}

#[track_caller]
pub fn open_echo_stream(client: &HostedNode) -> TcpStream {
    let mut stream = client.open_stream("echo", ECHO_PORT).unwrap();
    assert_echo(&mut stream, b"first");
    stream
}

pub fn is_echo_healthy(deployment: &Deployment) -> bool {
    let connector = &deployment.connector;
    connector.host.run(|| connector.read_metrics()[r#"weir_connector_service_healthy{service="echo"}"#] == 1.0)
}

pub fn add_access_link(deployment: &Deployment, client: &HostedNode, config: LinkConfig) -> DuplexLink {
    deployment.lab.add_access_link(&client.name, &client.host, config, config).unwrap()
}

/// Returns the IP bytes of both directions.
pub fn count_bytes(link: &DuplexLink) -> u64 {
    link.forward.get_statistics().byte_count + link.reverse.get_statistics().byte_count
}

/// Writes `size` random bytes to the file `payload` in `directory`.
pub fn create_payload(directory: &Path, size: u64) -> PathBuf {
    let path = directory.join("payload");
    io::copy(&mut File::open("/dev/urandom").unwrap().take(size), &mut File::create(&path).unwrap()).unwrap();
    path
}

#[track_caller]
pub fn hash_file(path: &Path) -> String {
    read_output(Command::new("sha256sum").stdin(File::open(path).unwrap()))
}

/// Returns a command that saves `payload` from the service `web` as `copy` in the client's directory.
pub fn create_curl_command(client: &HostedNode) -> Command {
    let mut command = client.create_host_command("curl");
    command.args(["-sSf", "--proxy", &format!("socks5h://{SOCKS_ADDRESS}"), "-o", "copy", "http://web.weir/payload"]);
    command
}

/// Returns a command that opens `url` with the PAC file. `hotel.example` is the client's own host.
pub fn create_chromium_command(client: &HostedNode, url: &str) -> Command {
    create_plain_chromium_command(client, &format!("--proxy-pac-url=http://{HTTP_PROXY_ADDRESS}/proxy.pac {url}"))
}

/// Like [`create_chromium_command`], without a proxy.
pub fn create_plain_chromium_command(client: &HostedNode, url: &str) -> Command {
    let arguments = format!(
        "--headless --disable-gpu --disable-quic --no-first-run --disable-background-networking --disable-sync \
         --disable-component-update --user-data-dir=profile {url}"
    );
    let mut chromium = client.create_host_command("chromium");
    chromium.args(arguments.split(' ')).arg(format!("--host-resolver-rules=MAP hotel.example {}", Ipv4Addr::LOCALHOST));
    chromium.args(rustix::process::geteuid().is_root().then_some("--no-sandbox"));
    mount_empty_directory(&client.host, "/dev/shm");
    chromium.env("TMPDIR", "/dev/shm").stderr(Stdio::null());
    chromium
}

#[track_caller]
pub fn assert_download(deployment: &Deployment, client: &HostedNode, size: u64) {
    let payload = create_payload(deployment.directory(), size);
    read_output(create_curl_command(client).args(["--max-time", &TIMEOUT.as_secs().to_string()]));
    assert_eq!(hash_file(&client.directory().join("copy")), hash_file(&payload));
}

/// Serves GET and PUT for the files in `directory` on loopback, until the test process ends. Returns the port.
pub fn start_file_server(port: u16, directory: &Path) -> u16 {
    let (listener, directory) = (TcpListener::bind((Ipv4Addr::LOCALHOST, port)).unwrap(), directory.to_owned());
    let port = listener.local_addr().unwrap().port();
    thread::spawn(move || {
        for stream in listener.incoming().flatten() {
            let directory = directory.clone();
            thread::spawn(move || answer_request(&stream, &directory));
        }
    });
    port
}

fn answer_request(mut stream: &TcpStream, directory: &Path) -> io::Result<()> {
    let mut reader = BufReader::new(stream);
    let lines = (&mut reader).lines().map_while(Result::ok).take_while(|line| !line.is_empty());
    let head: Vec<_> = lines.map(|line| line.to_lowercase()).collect();
    let Some((method, target)) = head.first().and_then(|line| line.split_once(" /")) else { return Ok(()) };
    let path = directory.join(target.split(' ').next().unwrap());
    if method == "put" {
        let size = head.iter().find_map(|line| line.strip_prefix("content-length: ")?.parse().ok()).unwrap();
        let partial_path = path.with_extension("partial");
        io::copy(&mut reader.take(size), &mut File::create(&partial_path)?)?;
        fs::rename(partial_path, path)?;
        return stream.write_all(b"HTTP/1.1 204 No Content\r\nConnection: close\r\n\r\n");
    }
    let mut file = File::open(path)?;
    let headers = format!("Content-Length: {}\r\nAccess-Control-Allow-Origin: *", file.metadata()?.len());
    stream.write_all(format!("HTTP/1.1 200 OK\r\n{headers}\r\nConnection: close\r\n\r\n").as_bytes())?;
    io::copy(&mut file, &mut stream).map(drop)
}

/// Hides `directory` from a host's programs, so that they leave no state in the machine's own.
pub fn mount_empty_directory(host: &Host, directory: &str) {
    read_output(host.command("mount").args(["-t", "tmpfs", "-o", "mode=1777", "tmpfs", directory]));
}

/// Adds the unpacked programs to a host's `/usr`, and gives it its own `/run` and, in `directory`, list of users.
pub fn mount_unpacked_programs(host: &Host, directory: &Path) {
    assert!(Path::new(UNPACKED_DIRECTORY).exists(), "{UNPACKED_DIRECTORY} is missing; run scripts/install-test-tools");
    let options = format!("lowerdir={UNPACKED_DIRECTORY}:/usr");
    read_output(host.command("mount").args(["-t", "overlay", "-o", &options, "overlay", "/usr"]));
    mount_empty_directory(host, "/run");
    let path = directory.join("passwd");
    fs::write(&path, fs::read_to_string("/etc/passwd").unwrap() + "systemd-resolve:x:61053:61053::/:/bin/false\n")
        .unwrap();
    read_output(host.command("mount").arg("--bind").arg(path).arg("/etc/passwd"));
}

/// Creates the Active Directory domain `CORP.EXAMPLE` with the file `/run/smb.conf`, runs `script`, and starts its
/// controller `dc` on `address`. The host needs the unpacked programs.
pub fn start_domain_controller(host: &Host, address: &str, script: &str) -> Process {
    for directory in ["/var/lib/samba", "/var/cache/samba", "/var/log"] {
        mount_empty_directory(host, directory);
    }
    let script = format!(
        "mkdir /var/log/samba /run/samba; touch /run/smb.conf
         samba-tool domain provision -s /run/smb.conf --realm CORP.EXAMPLE --domain CORP --host-name dc --server-role dc \
           --adminpass {DOMAIN_PASSWORD} --host-ip 192.0.2.1 --option 'interfaces = {address}/8' \
           --option 'bind interfaces only = yes' --option 'vfs objects = dfs_samba4 acl_xattr xattr_tdb' \
           --option 'xattr_tdb:file = /run/xattr.tdb' --option 'server services = -nbt'
         {script}"
    );
    read_output(host.command("sh").args(["-ec", &script]));
    let mut samba = host.command("samba");
    // It signals its whole process group when it ends.
    samba.args(["--foreground", "--no-process-group", "-M", "single", "-s", "/run/smb.conf"]).process_group(0);
    let process = start_server(host, samba.stdin(Stdio::null()).stdout(Stdio::null()).stderr(Stdio::null()), 445);
    wait_until("the domain's DNS and KDC listen", || {
        read_output(host.command("ss").args(["-Hlun4", "sport = :53 or sport = :88"])).lines().count() >= 2
    });
    process
}

/// Starts a server and waits until it listens on `port`. It makes no connection, since a server may accept only one.
#[track_caller]
pub fn start_server(host: &Host, command: &mut Command, port: u16) -> Process {
    let mut process = Process::spawn(command);
    wait_until(&format!("{command:?} listens"), || {
        assert_eq!(process.0.try_wait().unwrap(), None, "{command:?} has ended");
        !read_output(host.command("ss").args(["-Hltn", &format!("sport = :{port}")])).is_empty()
    });
    process
}

/// Gives the connector's host each address of `entries` on its loopback interface, and the name in its hosts file.
pub fn add_site_hosts(deployment: &Deployment, entries: &[(&str, &str)]) {
    let site = &deployment.connector.host;
    let lines: String = entries.iter().map(|(name, address)| format!("{address} {name}\n")).collect();
    site.run(|| File::options().append(true).open("/etc/hosts")?.write_all(lines.as_bytes())).unwrap();
    for (_, address) in entries.iter().filter(|(_, address)| !address.starts_with("127.")) {
        read_output(site.command("ip").args(["address", "replace", address, "dev", "lo"]));
    }
}

/// Sets the connector's `allowed_networks` to the TOML array `networks`, and waits for its reload.
pub fn allow_networks(deployment: &Deployment, networks: &str) {
    const KEY: &str = "connector.allowed_networks";
    let connector = &deployment.connector;
    let (text, reload_count) =
        (fs::read_to_string(&connector.config).unwrap(), connector.read_events("services_reloaded").len());
    let lines: Vec<_> = text.lines().filter(|line| !line.starts_with(KEY)).collect();
    fs::write(&connector.config, format!("{}\n{KEY} = {networks}\n", lines.join("\n"))).unwrap();
    connector.send_signal(Signal::HUP);
    connector.wait_for_events("services_reloaded", reload_count + 1);
}

/// Appends `text` to the topology, applies it, and waits until every relay and the connector have it.
pub fn add_services(deployment: &Deployment, text: &str) {
    let path = deployment.get_topology_path();
    fs::write(&path, fs::read_to_string(&path).unwrap() + text).unwrap();
    deployment.run_admin(&["apply", path.to_str().unwrap()]);
    let version = deployment.controller.read_metric("weir_controller_directory_version");
    deployment.relays.iter().for_each(|relay| relay.wait_for_metric("weir_relay_directory_version", version));
    wait_until("the connector has the directory", || {
        deployment.connector.read_events("directory_updated").iter().any(|it| it["version"].as_f64() >= Some(version))
    });
}
