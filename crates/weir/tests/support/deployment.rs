//! A network installed as an operator would: a lab host for each node, port 443, host names and `weir enroll`.

use std::{
    fs,
    net::{Ipv4Addr, SocketAddr, SocketAddrV4, TcpStream},
    ops::Deref,
    path::{Path, PathBuf},
    process::{Command, Stdio},
    thread,
};

use serde_json::Value;
use tempfile::TempDir;
use weir_lab::{AddressFamilies, Firewall, Host, Lab};

use super::{
    Node, Process, connect_socks, fetch_document, isolation::share_machine, print_log_tail, read_output,
    wait_for_value, wait_until,
};

/// A client's default listeners, on its own host.
pub const SOCKS_ADDRESS: SocketAddr = SocketAddr::V4(SocketAddrV4::new(Ipv4Addr::LOCALHOST, 1080));
pub const HTTP_PROXY_ADDRESS: SocketAddr = SocketAddr::V4(SocketAddrV4::new(Ipv4Addr::LOCALHOST, 8118));
const METRICS_ADDRESS: SocketAddr = SocketAddr::V4(SocketAddrV4::new(Ipv4Addr::LOCALHOST, 9100));
const CONNECTOR_RELAY_COUNT: usize = 4;

#[derive(Clone, Copy)]
pub struct DeploymentOptions<'a> {
    pub relay_count: usize,
    /// Each service's name and port. Its target is that port on the loopback address of the connector's host.
    pub services: &'a [(&'a str, u16)],
    /// TOML lines with dotted keys, for every node.
    pub settings: &'a str,
}

impl Default for DeploymentOptions<'_> {
    fn default() -> Self {
        Self { relay_count: 6, services: &[], settings: "" }
    }
}

/// Dropping it kills every process on its hosts. If the test has failed, the directory is kept.
pub struct Deployment {
    pub controller: HostedNode,
    pub relays: Vec<HostedNode>,
    /// Its host allows only outbound TCP 443.
    pub connector: HostedNode,
    pub lab: Lab,
    settings: String,
    directory: TempDir,
}

impl Deployment {
    /// Returns once the connector is attached. The controller and the relays have both address families, and each is
    /// known as `NAME.example`.
    pub fn start(options: DeploymentOptions) -> Self {
        share_machine();
        let (lab, directory) = (Lab::new().unwrap(), TempDir::with_prefix("weir-deployment-").unwrap());
        let targets =
            options.services.iter().map(|(name, port)| format!("connector.services.{name} = '127.0.0.1:{port}'\n"));
        let settings = format!("controller.listen = '[::]:443'\n{}{}\n", targets.collect::<String>(), options.settings);
        let create_node = |name: &str, role, families| {
            let host = lab.add_host_with_families(name, families).unwrap();
            HostedNode::create(directory.path(), name, role, host, &settings)
        };
        let create_relay = |index| create_node(&format!("relay-{index}"), "relay", AddressFamilies::Both);
        let mut deployment = Self {
            controller: create_node("controller", "controller", AddressFamilies::Both),
            relays: (0..options.relay_count).map(create_relay).collect(),
            connector: create_node("connector", "connector", AddressFamilies::Ipv4),
            lab,
            settings,
            directory,
        };
        deployment.connector.host.set_firewall(Firewall::OutboundHttpsOnly).unwrap();
        deployment.list_nodes().for_each(|node| deployment.publish_names(&node.host));
        deployment.start_controller(options.services);
        for index in 0..options.relay_count {
            deployment.enroll_node(&deployment.relays[index]);
            deployment.relays[index].start();
        }
        deployment.enroll_node(&deployment.connector);
        deployment.relays.iter().for_each(|relay| relay.wait_for_metric("weir_relay_synchronized", 1.0));
        deployment.connector.start();
        let attached_count = CONNECTOR_RELAY_COUNT.min(options.relay_count);
        deployment.connector.wait_for_metric("weir_connector_attached_relays", attached_count as f64);
        deployment
    }

    fn start_controller(&mut self, services: &[(&str, u16)]) {
        self.run_admin(&["init", "--address", "controller.example:443"]);
        self.controller.start();
        self.controller.wait_for_metric("weir_controller_ready", 1.0);
        let mut topology = "regions = ['main']\ngroups = ['field']\n\
                            [[site]]\nname = 'site'\nconnectors = ['connector']\n\
                            [[policy]]\ngroups = ['field']\nsites = ['site']\n"
            .to_owned();
        for Node { name, .. } in self.relays.iter().map(Deref::deref) {
            topology += &format!("[[relay]]\nname = '{name}'\nregion = 'main'\naddresses = ['{name}.example:443']\n");
        }
        for (name, port) in services {
            topology += &format!("[[service]]\nname = '{name}'\nsite = 'site'\nport = {port}\n");
        }
        fs::write(self.get_topology_path(), topology).unwrap();
        self.run_admin(&["apply", self.get_topology_path().to_str().unwrap()]);
    }

    pub fn directory(&self) -> &Path {
        self.directory.path()
    }

    pub fn get_topology_path(&self) -> PathBuf {
        self.directory().join("topology.toml")
    }

    /// Returns the controller, the relays and the connector.
    pub fn list_nodes(&self) -> impl Iterator<Item = &HostedNode> {
        [&self.controller].into_iter().chain(&self.relays).chain([&self.connector])
    }

    #[track_caller]
    pub fn get_relay(&self, name: &str) -> &HostedNode {
        self.relays.iter().find(|relay| relay.name == name).unwrap_or_else(|| panic!("no relay is named {name}"))
    }

    /// Runs `weir admin ARGUMENTS` on the controller's host and returns its output.
    #[track_caller]
    pub fn run_admin(&self, arguments: &[&str]) -> String {
        read_output(self.controller.create_command(&["admin"]).args(arguments))
    }

    /// Makes `host` resolve the names of the controller and the relays.
    pub fn publish_names(&self, host: &Host) {
        let servers = [&self.controller].into_iter().chain(&self.relays);
        let names: Vec<_> = servers.map(|node| (format!("{}.example", node.name), node.host.get_addresses())).collect();
        let entries = names.iter().flat_map(|(name, addresses)| addresses.iter().map(|ip| (name.as_str(), *ip)));
        host.set_hosts_entries(&entries.collect::<Vec<_>>()).unwrap();
    }

    /// Returns a client that is neither enrolled nor running, on a new host that allows only outbound TCP 443.
    pub fn create_client(&self, name: &str, families: AddressFamilies) -> HostedNode {
        let host = self.lab.add_host_with_families(name, families).unwrap();
        host.set_firewall(Firewall::OutboundHttpsOnly).unwrap();
        self.publish_names(&host);
        HostedNode::create(self.directory(), name, "client", host, &self.settings)
    }

    /// Returns a running IPv4 client.
    #[track_caller]
    pub fn start_client(&self, name: &str) -> HostedNode {
        let mut client = self.create_client(name, AddressFamilies::Ipv4);
        self.enroll_node(&client);
        client.start();
        client
    }

    #[track_caller]
    pub fn invite_node(&self, node: &HostedNode) -> String {
        let groups: &[&str] = if node.role == "client" { &["--group", "field"] } else { &[] };
        self.run_admin(&[&["invite", "--re-enroll", &node.name], groups].concat()).trim().into()
    }

    #[track_caller]
    pub fn enroll_node(&self, node: &HostedNode) {
        read_output(&mut node.create_command(&["enroll", &self.invite_node(node)]));
    }
}

impl Drop for Deployment {
    fn drop(&mut self) {
        if thread::panicking() {
            let entries = fs::read_dir(self.directory()).into_iter().flatten().flatten();
            for entry in entries.filter(|it| it.path().join("log.jsonl").exists()) {
                print_log_tail(&entry.file_name().to_string_lossy(), &entry.path().join("log.jsonl"));
            }
            self.directory.disable_cleanup(true);
            eprintln!("The deployment's logs are in {}", self.directory().display());
        }
    }
}

/// A node on its own host. Its `metrics` address is on that host's loopback interface.
pub struct HostedNode {
    pub host: Host,
    /// The whole environment of its commands, apart from `PATH`.
    pub environment: Vec<(String, String)>,
    node: Node,
    process: Option<Process>,
}

impl Deref for HostedNode {
    type Target = Node;

    fn deref(&self) -> &Node {
        &self.node
    }
}

impl HostedNode {
    fn create(parent_directory: &Path, name: &str, role: &str, host: Host, settings: &str) -> Self {
        let directory = parent_directory.join(name);
        let (config, log) = (directory.join("weir.toml"), directory.join("log.jsonl"));
        fs::create_dir(&directory).unwrap();
        let shared = format!("state_directory = 'state'\nlog.file = 'log.jsonl'\nmetrics.listen = '{METRICS_ADDRESS}'");
        fs::write(&config, format!("{shared}\n{settings}")).unwrap();
        let (name, role, command) = (name.into(), role.into(), Vec::new());
        let node = Node { name, role, pid: 0, listen: None, command, config, log, metrics: METRICS_ADDRESS };
        Self { host, environment: Vec::new(), node, process: None }
    }

    /// Returns the directory of its configuration, log and `state`.
    pub fn directory(&self) -> &Path {
        self.config.parent().unwrap()
    }

    /// Appends TOML lines with dotted keys to its configuration.
    pub fn add_settings(&self, settings: &str) {
        fs::write(&self.config, fs::read_to_string(&self.config).unwrap() + settings + "\n").unwrap();
    }

    /// Returns a command for any program on its host, with `WEIR_CONFIG` and `HOME` set.
    pub fn create_host_command(&self, program: &str) -> Command {
        let mut command = self.host.command(program);
        command.env_clear().env("PATH", "/usr/sbin:/usr/bin:/sbin:/bin").envs(self.environment.clone());
        command.env("WEIR_CONFIG", &self.config).env("HOME", self.directory());
        command.current_dir(self.directory()).stdin(Stdio::null());
        command
    }

    /// Returns `weir ARGUMENTS` on its host.
    pub fn create_command(&self, arguments: &[&str]) -> Command {
        let mut command = self.create_host_command(env!("CARGO_BIN_EXE_weir"));
        command.args(arguments);
        command
    }

    /// Kills its previous process, starts its role, and waits until that serves metrics.
    #[track_caller]
    pub fn start(&mut self) {
        self.process = None;
        let mut process = Process::spawn(&mut self.create_command(&[&self.role]));
        self.node.pid = process.0.id();
        wait_until("the node serves metrics", || {
            assert_eq!(process.0.try_wait().unwrap(), None, "{} ended during startup", self.name);
            self.host.run(|| fetch_document(self.metrics, "/metrics").is_ok())
        });
        self.process = Some(process);
    }

    #[track_caller]
    pub fn read_metric(&self, name: &str) -> f64 {
        self.host.run(|| self.node.read_metric(name))
    }

    #[track_caller]
    pub fn wait_for_metric(&self, name: &str, minimum: f64) {
        wait_until(&format!("{name} of {} reaches {minimum}", self.name), || self.read_metric(name) >= minimum);
    }

    /// Returns the JSON output of `weir ARGUMENTS --json`, whatever its exit status.
    #[track_caller]
    pub fn read_json(&self, arguments: &[&str]) -> Value {
        let output = self.create_command(arguments).arg("--json").output().unwrap();
        serde_json::from_slice(&output.stdout).unwrap_or_else(|error| panic!("{error}: {output:?}"))
    }

    /// Waits until a client has an active circuit, and returns the names of its relays.
    #[track_caller]
    pub fn get_active_path(&self) -> [String; 3] {
        wait_for_value("the client has an active circuit", || {
            let site = self.read_json(&["status"])["sites"][0].take();
            serde_json::from_value(site["active_path"]["relays"].clone()).ok().filter(|_| site["interrupted"] == false)
        })
    }

    /// Opens a stream through a client's SOCKS5 proxy. The error is the SOCKS5 reply code.
    pub fn open_stream(&self, service: &str, port: u16) -> Result<TcpStream, u8> {
        self.host.run(|| connect_socks(SOCKS_ADDRESS, &format!("{service}.weir"), port))
    }
}
