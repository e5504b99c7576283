//! The `network.json` contract, and the target of a run.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use serde::Deserialize;

use crate::Error;
use crate::dial::{Dialer, ServiceAddress};

/// The fields of `network.json` that this crate uses.
#[derive(Clone, Debug, Deserialize)]
pub struct Network {
    pub clients: Vec<Client>,
    pub services: BTreeMap<String, HostPort>,
    #[serde(default)]
    pub nodes: Vec<Node>,
}

#[derive(Clone, Debug, Deserialize)]
pub struct Client {
    pub socks: Option<SocketAddr>,
    pub http: Option<SocketAddr>,
    #[serde(default)]
    pub forwards: BTreeMap<String, SocketAddr>,
    pub config: Option<PathBuf>,
}

#[derive(Clone, Debug, Deserialize)]
pub struct HostPort {
    pub host: String,
    pub port: u16,
}

#[derive(Clone, Debug, Default, Deserialize)]
pub struct Node {
    pub name: String,
    pub role: String,
    /// `None` for a node on another host.
    pub pid: Option<u32>,
    pub listen: Option<SocketAddr>,
    pub metrics: Option<SocketAddr>,
    pub config: Option<PathBuf>,
    pub log: Option<PathBuf>,
    #[serde(default)]
    pub command: Vec<PathBuf>,
}

/// Which interface of each client carries the streams.
#[derive(Clone, Copy, Debug, Default, PartialEq, clap::ValueEnum)]
pub enum Access {
    /// SOCKS5 if the client has it, otherwise port forwards.
    #[default]
    Auto,
    Socks,
    Forward,
    /// HTTP CONNECT.
    Http,
    /// The chunked bodies of one plain request through the HTTP proxy.
    HttpRequest,
    /// Plain connections to each service's name, for the client that has the TUN device.
    Tun,
    /// One `weir connect` process for each stream.
    Stdio,
    /// A Weir client inside the generator, with the identity of each of the network's clients.
    Library,
}

/// The system under test.
#[derive(Clone)]
pub struct Target {
    pub clients: Vec<Dialer>,
    /// Every service must lead to a test service.
    pub services: Vec<ServiceAddress>,
    /// The processes whose CPU time and memory are reported.
    pub nodes: Vec<Node>,
}

impl Network {
    pub fn load(path: &Path) -> Result<Self, Error> {
        crate::error::read_json(path)
    }

    pub fn create_target(&self, access: Access) -> Result<Target, Error> {
        let clients =
            (0..self.clients.len()).map(|index| self.create_dialer(index, access)).collect::<Result<_, _>>()?;
        let services = (self.services.clone().into_iter())
            .map(|(name, HostPort { host, port })| ServiceAddress { name, host, port, site_index: 0 })
            .collect();
        Ok(Target { clients, services, nodes: self.nodes.clone() })
    }

    fn create_dialer(&self, client_index: usize, access: Access) -> Result<Dialer, Error> {
        let client = &self.clients[client_index];
        let missing = |key| Error::InvalidArgument(format!("client {client_index} of network.json has no {key} entry"));
        let get_config_path = || client.config.clone().ok_or_else(|| missing("config"));
        let socks = client.socks.map(Dialer::Socks);
        let forward = (!client.forwards.is_empty()).then(|| Dialer::Forward(client.forwards.clone()));
        let (dialer, key) = match access {
            Access::Auto => (socks.or(forward), "socks or forwards"),
            Access::Socks => (socks, "socks"),
            Access::Forward => (forward, "forwards"),
            Access::Http => (client.http.map(Dialer::HttpConnect), "http"),
            Access::HttpRequest => (client.http.map(Dialer::HttpRequest), "http"),
            Access::Tun => return Ok(Dialer::Direct(None)),
            Access::Library => {
                let describe_error = |error| format!("cannot start client {client_index} of network.json: {error:#}");
                return Dialer::from_config_file(&get_config_path()?)
                    .map_err(|it| Error::InvalidArgument(describe_error(it)));
            }
            Access::Stdio => {
                let node = self.nodes.iter().filter(|node| node.role == "client").nth(client_index);
                let executable =
                    node.and_then(|node| node.command.first().cloned()).ok_or_else(|| missing("command"))?;
                return Ok(Dialer::Stdio { executable, config_path: get_config_path()? });
            }
        };
        dialer.ok_or_else(|| missing(key))
    }
}

impl Target {
    /// Returns the reference target: `client_count` clients that connect straight to the service at `address`.
    pub fn direct(address: SocketAddr, client_count: usize) -> Self {
        let (host, port) = (address.ip().to_string(), address.port());
        let services = vec![ServiceAddress { name: "direct".into(), host, port, site_index: 0 }];
        Self { clients: vec![Dialer::Direct(None); client_count], services, nodes: Vec::new() }
    }

    /// Keeps only the services in `names`, in that order, which is their rank in the Zipf distribution.
    pub fn select_services(&mut self, names: &[String]) -> Result<(), Error> {
        let find_service = |name: &String| {
            let service = self.services.iter().find(|service| service.name == *name);
            service.cloned().ok_or_else(|| Error::InvalidArgument(format!("the network has no service {name}")))
        };
        self.services = names.iter().map(find_service).collect::<Result<_, _>>()?;
        Ok(())
    }
}
