//! The nodes of a development network with their addresses and settings, fixed before anything starts.

use std::{
    collections::{BTreeMap, BTreeSet},
    net::SocketAddr,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, bail};
use serde::Serialize;
use serde_json::json;
use toml::{Table, Value, toml};
use weir_directory::{Name, StateDirectory};

use super::{DevArgs, arguments::OverrideTarget, ports::PortAllocator};
use crate::config::{Config, value::HostPort};

pub const NODES_DIRECTORY: &str = "nodes";
pub const GROUP: &str = "technicians";
const SITE: &str = "site-0";
const STATE_DIRECTORY: &str = "state";
const LOG_FILE: &str = "log.jsonl";
/// One client of a development network stands for many technicians.
const MAX_CIRCUITS_PER_IDENTITY: u32 = 100_000;
const MAX_STREAMS: u32 = 250_000;

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, clap::ValueEnum)]
#[serde(rename_all = "lowercase")]
pub enum NodeRole {
    Controller,
    Relay,
    Connector,
    Client,
}

impl NodeRole {
    fn as_str(self) -> &'static str {
        match self {
            Self::Controller => "controller",
            Self::Relay => "relay",
            Self::Connector => "connector",
            Self::Client => "client",
        }
    }
}

#[derive(Debug, Clone)]
pub struct Service {
    pub name: Name,
    pub target: HostPort,
    /// The port under which clients know the service.
    pub port: u16,
}

/// An entry of `nodes` in `network.json`, without its `pid`.
#[derive(Serialize)]
pub struct Node {
    pub name: String,
    pub role: NodeRole,
    pub listen: Option<SocketAddr>,
    pub command: Vec<PathBuf>,
    pub config: PathBuf,
    pub log: PathBuf,
    pub metrics: SocketAddr,
    /// The contents of `config`.
    #[serde(skip)]
    pub settings: Table,
}

impl Node {
    pub fn get_state_directory(&self) -> StateDirectory {
        StateDirectory::new(self.config.with_file_name(STATE_DIRECTORY))
    }

    /// Returns the file that takes standard output and standard error.
    pub fn get_output_path(&self) -> PathBuf {
        self.config.with_file_name("output.txt")
    }
}

/// An entry of `clients` in `network.json`.
#[derive(Serialize)]
pub struct ClientAddresses {
    pub name: String,
    pub socks: SocketAddr,
    pub http: SocketAddr,
    pub forwards: BTreeMap<Name, SocketAddr>,
    pub config: PathBuf,
}

pub struct Plan {
    pub directory: PathBuf,
    /// The controller comes first.
    pub nodes: Vec<Node>,
    pub clients: Vec<ClientAddresses>,
    pub services: Vec<Service>,
    region_count: usize,
    /// What `--set` adds to the topology file.
    topology_settings: Table,
    ports: PortAllocator,
}

impl Plan {
    /// Reserves ports and validates every node's settings. It writes no file.
    pub fn new(args: &DevArgs, services: Vec<Service>, directory: PathBuf) -> Result<Self> {
        let mut names = BTreeSet::new();
        if let Some(service) = services.iter().find(|service| !names.insert(&service.name)) {
            bail!("--service {} is given twice", service.name);
        }
        if directory.to_str().is_none() {
            bail!("--state-dir {} is not valid UTF-8, which JSON requires", directory.display());
        }
        let (region_count, ports) = (args.regions.into(), PortAllocator::new());
        let topology_overrides = args.overrides.iter().filter(|setting| setting.target == OverrideTarget::Topology);
        let topology_settings = topology_overrides.flat_map(|setting| setting.table.clone()).collect();
        let mut plan = Self {
            directory,
            nodes: Vec::new(),
            clients: Vec::new(),
            services,
            region_count,
            topology_settings,
            ports,
        };
        let executable = std::env::current_exe().context("cannot find the path of this executable")?;
        for (role, count) in [
            (NodeRole::Controller, 1),
            (NodeRole::Relay, args.relays),
            (NodeRole::Connector, args.connectors),
            (NodeRole::Client, args.clients),
        ] {
            for index in 0..count {
                let mut node = plan.create_node(role, index, &executable)?;
                let targets = [OverrideTarget::Role(role), OverrideTarget::AllRoles];
                for setting in args.overrides.iter().filter(|setting| targets.contains(&setting.target)) {
                    merge_tables(&mut node.settings, setting.table.clone());
                }
                if index == 0 {
                    Config::from_table(node.settings.clone()).context("--set")?;
                }
                plan.nodes.push(node);
            }
        }
        Ok(plan)
    }

    fn create_node(&mut self, role: NodeRole, index: u16, executable: &Path) -> Result<Node> {
        let name = format!("{}-{index}", role.as_str());
        let config = self.directory.join(NODES_DIRECTORY).join(&name).join("weir.toml");
        let metrics = self.ports.reserve_address()?;
        let mut listen = None;
        let role_settings = match role {
            NodeRole::Controller => toml! {
                listen = (listen.insert(self.ports.reserve_address()?).to_string())
                console_listen = (self.ports.reserve_address()?.to_string())
            },
            // The relays share this machine, so each has one worker.
            NodeRole::Relay => toml! {
                workers = 1
                listen = (listen.insert(self.ports.reserve_address()?).to_string())
                max_circuits_per_identity = MAX_CIRCUITS_PER_IDENTITY
            },
            NodeRole::Connector => {
                let create_entry = |Service { name, target, .. }: &Service| {
                    let target = target.to_string();
                    (name.to_string(), Value::from(toml! { target = target max_streams = MAX_STREAMS }))
                };
                let services: Table = self.services.iter().map(create_entry).collect();
                toml! {
                    max_circuits_per_identity = MAX_CIRCUITS_PER_IDENTITY
                    max_streams_per_identity = MAX_STREAMS
                    services = services
                }
            }
            NodeRole::Client => self.add_client(&name, &config)?,
        };
        // An empty proxy overrides the environment's.
        let mut settings = toml! {
            state_directory = STATE_DIRECTORY
            log = { file = LOG_FILE }
            metrics = { listen = (metrics.to_string()) }
            dialer = { proxy = "" }
        };
        settings.insert(role.as_str().into(), role_settings.into());
        let command = vec![executable.into(), role.as_str().into(), "--config".into(), config.clone()];
        Ok(Node { name, role, listen, command, log: config.with_file_name(LOG_FILE), config, metrics, settings })
    }

    /// Returns its `[client]` table.
    fn add_client(&mut self, name: &str, config: &Path) -> Result<Table> {
        let (socks, http) = (self.ports.reserve_address()?, self.ports.reserve_address()?);
        let reserve_forward = |service: &Service| Ok((service.name.clone(), self.ports.reserve_address()?));
        let forwards: BTreeMap<_, _> = self.services.iter().map(reserve_forward).collect::<Result<_>>()?;
        let settings = Table::try_from(json!({ "socks": socks, "http": http, "forwards": forwards, "tun": false }))?;
        self.clients.push(ClientAddresses { name: name.into(), socks, http, forwards, config: config.into() });
        Ok(settings)
    }

    pub fn get_controller(&self) -> &Node {
        &self.nodes[0]
    }

    pub fn select_nodes(&self, role: NodeRole) -> impl Iterator<Item = &Node> {
        self.nodes.iter().filter(move |node| node.role == role)
    }

    /// Returns the file for `weir admin apply`: one site, and one group that may reach all of it.
    pub fn format_topology(&self) -> Result<String> {
        let regions: Vec<_> = (0..self.region_count).map(|index| format!("region-{index}")).collect();
        let relays = self.select_nodes(NodeRole::Relay).zip(regions.iter().cycle());
        let relays =
            relays.map(|(node, region)| json!({"name": node.name, "region": region, "addresses": [node.listen]}));
        let connectors: Vec<_> = self.select_nodes(NodeRole::Connector).map(|node| &node.name).collect();
        let services = self.services.iter().map(|it| json!({"name": it.name, "site": SITE, "port": it.port}));
        let mut topology = Table::try_from(json!({
            "regions": regions,
            "groups": [GROUP],
            "relay": relays.collect::<Vec<_>>(),
            "site": [{"name": SITE, "connectors": connectors}],
            "service": services.collect::<Vec<_>>(),
            "policy": [{"groups": [GROUP], "sites": [SITE]}],
        }))?;
        topology.extend(self.topology_settings.clone());
        Ok(topology.to_string())
    }

    pub fn get_topology_path(&self) -> PathBuf {
        self.get_controller().config.with_file_name("topology.toml")
    }

    /// Returns the file with the console's login link, which only its owner can read, unlike `network.json`.
    pub fn get_console_link_path(&self) -> PathBuf {
        self.get_controller().config.with_file_name("console-link")
    }

    /// Returns the contents of `network.json`.
    pub fn describe_network(&self, get_pid: impl Fn(&Node) -> Option<u32>) -> serde_json::Value {
        let describe_node = |node| {
            let mut entry = json!(node);
            entry["pid"] = json!(get_pid(node));
            entry
        };
        let describe_service = |Service { name, port, .. }: &Service| {
            (name.clone(), json!({"host": format!("{name}.weir"), "port": port}))
        };
        json!({
            "clients": self.clients,
            "services": self.services.iter().map(describe_service).collect::<BTreeMap<_, _>>(),
            "admin_config": self.get_controller().config,
            "topology": self.get_topology_path(),
            "console_link_file": self.get_console_link_path(),
            "nodes": self.nodes.iter().map(describe_node).collect::<Vec<_>>(),
        })
    }
}

fn merge_tables(base: &mut Table, overlay: Table) {
    for (key, value) in overlay {
        match (base.get_mut(&key), value) {
            (Some(Value::Table(base)), Value::Table(overlay)) => merge_tables(base, overlay),
            (_, value) => drop(base.insert(key, value)),
        }
    }
}
