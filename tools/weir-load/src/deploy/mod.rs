//! Writes every file that the hosts of a test deployment need. `docs/testing.md` describes the result.

mod paths;
mod specification;

use std::fmt::Write;
use std::fs;
use std::net::{Ipv4Addr, SocketAddr};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use serde::{Deserialize, Serialize};
use serde_json::json;
use toml::{Table, Value, toml};
use weir_controller::admin::AdminCredential;
use weir_controller::{Controller, ControllerConfig, MintRequest};
use weir_directory::{Identity, Name, StateDirectory};

pub(crate) use self::paths::PathModel;
use self::specification::Host;
pub(crate) use self::specification::{Specification, expand_range};

pub(crate) const BUNDLE_FILE: &str = "clients";
const HOST_SCRIPT: &str = include_str!("weir-host.sh");
const GROUP: &str = "technicians";
/// A client holds up to 4 descriptors, and more while it measures the regions or changes relays.
const CLIENTS_PER_PROCESS: usize = 2500;

/// The clients of one process.
#[derive(Serialize, Deserialize)]
pub(crate) struct ClientBundle<I = Identity> {
    pub topology: Topology,
    pub region_index: usize,
    pub first_client_index: usize,
    pub identities: Vec<I>,
}

pub(crate) type Format1Bundle = ClientBundle<weir_directory::migration::Identity>;

impl From<Format1Bundle> for ClientBundle {
    fn from(ClientBundle { topology, region_index, first_client_index, identities }: Format1Bundle) -> Self {
        Self {
            topology,
            region_index,
            first_client_index,
            identities: identities.into_iter().map(Into::into).collect(),
        }
    }
}

/// Nodes are listed with the index of their region.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Topology {
    pub rtt_ms: Vec<Vec<f64>>,
    pub relays: Vec<(Name, usize)>,
    /// The busiest first.
    pub sites: Vec<Site>,
    pub client_count: usize,
    /// For each relay and connector, the forwarder on its host.
    pub forwarders: Vec<(Name, String)>,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Site {
    pub connectors: Vec<(Name, usize)>,
    pub services: Vec<Name>,
}

/// A row of a host's `nodes` table.
pub(crate) struct NodeEntry {
    pub name: String,
    pub role: String,
    /// Of a test service or a forwarder, or else of the metrics.
    pub address: Option<SocketAddr>,
}

pub(crate) fn read_node_table(path: &Path) -> Result<Vec<NodeEntry>> {
    let parse_row = |line: &str| match line.split(' ').collect::<Vec<_>>()[..] {
        [name, role, address] => Ok(NodeEntry { name: name.into(), role: role.into(), address: address.parse().ok() }),
        _ => bail!("{}: expected NAME ROLE ADDRESS, got {line:?}", path.display()),
    };
    fs::read_to_string(path)
        .with_context(|| format!("cannot read {}", path.display()))?
        .lines()
        .map(parse_row)
        .collect()
}

/// Creates a network from the TOML in `specification`, and writes its files to `output_directory`.
pub async fn write_deployment(specification: &str, output_directory: &Path) -> Result<()> {
    let specification = Specification::parse(specification)?;
    let is_empty = fs::read_dir(output_directory).map_or(true, |mut entries| entries.next().is_none());
    ensure!(is_empty, "the output directory {} is not empty", output_directory.display());
    let mut writer = Writer::new(&specification, output_directory)?;
    for host in &specification.hosts {
        writer.write_host(host).with_context(|| format!("cannot write the files of host {}", host.address))?;
    }
    let script_path = output_directory.join("weir-host");
    fs::write(&script_path, HOST_SCRIPT)?;
    fs::set_permissions(&script_path, fs::Permissions::from_mode(0o755))?;
    writer.create_network().await
}

struct Writer<'a> {
    specification: &'a Specification,
    output_directory: &'a Path,
    topology: Topology,
    site_names: Vec<&'a String>,
    /// The `[[relay]]` tables of the topology file.
    relay_entries: Vec<serde_json::Value>,
    /// The relays and connectors, with their state directories.
    nodes: Vec<(Name, PathBuf)>,
    /// The directory, region index and client count of each client process.
    bundles: Vec<(PathBuf, usize, usize)>,
}

impl<'a> Writer<'a> {
    fn new(specification: &'a Specification, output_directory: &'a Path) -> Result<Self> {
        let mut site_names = Vec::new();
        for site in specification.hosts.iter().filter_map(|host| host.site.as_ref()) {
            if !site_names.contains(&site) {
                site_names.push(site);
            }
        }
        let create_site = |site_index: usize| {
            let indices = (site_index..specification.services).step_by(site_names.len());
            let services = indices.map(|index| format!("service-{index}").parse()).collect::<Result<_, _>>()?;
            Ok(Site { connectors: Vec::new(), services })
        };
        let topology = Topology {
            rtt_ms: specification.rtt_ms.clone(),
            relays: Vec::new(),
            sites: (0..site_names.len()).map(create_site).collect::<Result<_>>()?,
            client_count: specification.hosts.iter().map(|host| host.clients).sum(),
            forwarders: Vec::new(),
        };
        let (relay_entries, nodes, bundles) = Default::default();
        Ok(Self { specification, output_directory, topology, site_names, relay_entries, nodes, bundles })
    }

    /// Writes the host's configuration files, and the `nodes` and `peers` tables that `weir-host` reads.
    fn write_host(&mut self, host: &Host) -> Result<()> {
        let Specification { ports, settings, hosts, rtt_ms, loss_percent, .. } = self.specification;
        let (directory, region_index) = (self.get_host_directory(host), self.specification.get_region_index(host));
        let create_address = |default, first_port: u16, index: usize| -> Result<SocketAddr> {
            let port = u16::try_from(usize::from(first_port) + index).context("a port exceeds 65535")?;
            Ok((host.get_bind_address(default), port).into())
        };
        let (mut node_table, mut metrics_indices) = (String::new(), 0..);
        let mut write_node = |name: &str, role: &str, role_settings: Table, overrides: &Table| -> Result<String> {
            let metrics = create_address(Ipv4Addr::LOCALHOST, ports.metrics, metrics_indices.next().unwrap_or(0))?;
            let mut config = toml! {
                state_directory = "state"
                metrics = { listen = (metrics.to_string()) }
                dialer = { proxy = "" }
            };
            config.insert(role.into(), role_settings.into());
            for (key, value) in overrides.clone() {
                // A table is a shared one, such as `[log]`.
                let section = if value.is_table() { key.as_str() } else { role };
                let section = config.entry(section).or_insert(Table::new().into()).as_table_mut();
                let section = section.with_context(|| format!("settings.{role}.{key} cannot be set"))?;
                match value {
                    Value::Table(table) => section.extend(table),
                    value => _ = section.insert(key, value),
                }
            }
            fs::create_dir_all(directory.join(name).join("state"))?;
            fs::write(directory.join(name).join("weir.toml"), config.to_string())?;
            Ok(format!("{name} {role} {metrics}\n"))
        };

        let first_node_index = self.nodes.len();
        if host.controller {
            let listen = create_address(Ipv4Addr::UNSPECIFIED, ports.controller, 0)?.to_string();
            node_table += &write_node("controller", "controller", toml! { listen = listen }, &settings.controller)?;
        }
        for index in 0..host.relays {
            let name: Name = format!("relay-{}", self.topology.relays.len()).parse()?;
            let listen = create_address(Ipv4Addr::UNSPECIFIED, ports.relay, index)?;
            // Relays may share a machine, so each has one worker unless the settings say otherwise.
            let relay_settings = toml! { listen = (listen.to_string()) workers = 1 };
            node_table += &write_node(name.as_str(), "relay", relay_settings, &settings.relay)?;
            let address = format!("{}:{}", host.address, listen.port());
            self.relay_entries.push(json!({"name": name, "region": host.region, "addresses": [address]}));
            self.nodes.push((name.clone(), directory.join(name.as_str()).join("state")));
            self.topology.relays.push((name, region_index));
        }
        // Each connector has its own test service, so that neither runs out of descriptors before the other.
        for index in 0..host.connectors {
            let site_index = self.site_names.iter().position(|name| Some(*name) == host.site.as_ref());
            let site_index = site_index.expect("validated site");
            let site = &mut self.topology.sites[site_index];
            let name: Name = format!("{}-{}", self.site_names[site_index], site.connectors.len()).parse()?;
            let target = create_address(Ipv4Addr::LOCALHOST, ports.service, index)?.to_string();
            let services: Table = site.services.iter().map(|name| (name.to_string(), target.clone().into())).collect();
            writeln!(node_table, "{name}-service service {target}")?;
            node_table += &write_node(name.as_str(), "connector", toml! { services = services }, &settings.connector)?;
            self.nodes.push((name.clone(), directory.join(name.as_str()).join("state")));
            site.connectors.push((name, region_index));
        }
        if let Some(port) = ports.forwarder.filter(|_| host.has_forwarder()) {
            let listen = create_address(Ipv4Addr::UNSPECIFIED, port, 0)?;
            writeln!(node_table, "forwarder-{} forwarder {listen}", self.nodes[first_node_index].0)?;
            let names = self.nodes[first_node_index..].iter().map(|(name, _)| name.clone());
            self.topology.forwarders.extend(names.map(|name| (name, format!("{}:{port}", host.address))));
        }
        let process_count =
            host.client_processes.unwrap_or(host.clients.div_ceil(CLIENTS_PER_PROCESS)).min(host.clients);
        for index in 0..process_count {
            let name = format!("clients-{}", self.bundles.len());
            let client_count = host.clients * (index + 1) / process_count - host.clients * index / process_count;
            writeln!(node_table, "{name} clients -")?;
            self.bundles.push((directory.join(name), region_index, client_count));
        }

        let mut peer_table = String::new();
        for peer in hosts {
            let peer_region = self.specification.get_region_index(peer);
            let (delay_ms, loss) = (rtt_ms[region_index][peer_region] / 2.0, loss_percent[region_index][peer_region]);
            let relay_ports =
                (peer.relays > 0).then(|| format!("{}-{}", ports.relay, usize::from(ports.relay) + peer.relays - 1));
            let other_ports =
                [peer.controller.then_some(ports.controller), ports.forwarder.filter(|_| peer.has_forwarder())];
            let other_ports = other_ports.into_iter().flatten().map(|port| port.to_string());
            let open_ports: Vec<_> = relay_ports.into_iter().chain(other_ports).collect();
            writeln!(peer_table, "{} {peer_region} {delay_ms} {loss} {}", peer.address, open_ports.join(","))?;
        }
        fs::create_dir_all(&directory)?;
        fs::write(directory.join("nodes"), node_table)?;
        Ok(fs::write(directory.join("peers"), peer_table)?)
    }

    fn get_host_directory(&self, host: &Host) -> PathBuf {
        self.output_directory.join("hosts").join(&host.address)
    }

    fn format_topology(&self) -> Result<String> {
        let (mut sites, mut services) = (Vec::new(), Vec::new());
        for (name, site) in self.site_names.iter().zip(&self.topology.sites) {
            let connectors: Vec<_> = site.connectors.iter().map(|(name, _)| name).collect();
            sites.push(json!({"name": name, "connectors": connectors}));
            services.extend(site.services.iter().map(|service| json!({"name": service, "site": name, "port": 7000})));
        }
        Ok(toml::to_string(&json!({
            "regions": self.specification.regions,
            "groups": [GROUP],
            "relay": self.relay_entries,
            "site": sites,
            "service": services,
            "policy": [{"groups": [GROUP], "sites": self.site_names}],
        }))?)
    }

    /// Creates the controller's database, mints every identity and saves it.
    async fn create_network(self) -> Result<()> {
        let host = self.specification.hosts.iter().find(|host| host.controller).expect("validated controller");
        let state = StateDirectory::new(self.get_host_directory(host).join("controller/state"));
        let addresses = vec![format!("{}:{}", host.address, self.specification.ports.controller)];
        let controller = Controller::create_network(ControllerConfig::default(), state.clone(), addresses).await?;
        AdminCredential::issue(&state, "admin".parse()?)?.save(&state.path().join("admin-credential"))?;
        let topology_file = self.format_topology()?;
        fs::write(self.output_directory.join("topology.toml"), &topology_file)?;
        controller.apply_topology(&topology_file).await?;
        let mut requests: Vec<_> =
            self.nodes.iter().map(|(name, _)| MintRequest { name: name.clone(), groups: Vec::new() }).collect();
        for index in 0..self.topology.client_count {
            requests.push(MintRequest { name: format!("client-{index}").parse()?, groups: vec![GROUP.parse()?] });
        }
        let mut identities = controller.mint_identities(requests).await?.into_iter();
        let directory = controller.load_directory().await?;
        controller.close().await;

        for ((_, path), identity) in self.nodes.iter().zip(&mut identities) {
            let state = StateDirectory::new(path);
            state.save_identity(&identity)?;
            state.save_directory(&directory)?;
        }
        let mut first_client_index = 0;
        for (path, region_index, client_count) in self.bundles {
            let identities = identities.by_ref().take(client_count).collect();
            let bundle = ClientBundle { topology: self.topology.clone(), region_index, first_client_index, identities };
            let state = StateDirectory::new(path);
            state.save_file(BUNDLE_FILE, &bundle)?;
            state.save_directory(&directory)?;
            first_client_index += client_count;
        }
        Ok(())
    }
}
