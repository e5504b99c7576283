//! A development network with an echo service, and access to its nodes' configuration and state.

use std::{
    fs,
    io::{ErrorKind, Read},
    net::{Ipv4Addr, SocketAddr, TcpStream, UdpSocket},
    path::Path,
    process::Command,
    time::{Duration, SystemTime},
};

use serde_json::Value;
use toml::Table;
use weir_directory::{Authority, Credential, Identity};

pub use crate::support::*;

/// The promised time from an admin's command until the change is enforced.
pub const ENFORCEMENT_DEADLINE: Duration = Duration::from_secs(5);
/// The SOCKS5 reply "connection not allowed by ruleset".
pub const NOT_ALLOWED: u8 = 2;
pub const CONTROLLER: &str = "controller-0";
pub const CONNECTOR: &str = "connector-0";

/// Starts `weir dev ARGUMENTS` with the service `echo`.
pub fn start_network(arguments: &[&str]) -> DevNetwork {
    DevNetwork::start(&[arguments, &[&EchoService::start().format_argument("echo")]].concat())
}

/// Returns a port below the ephemeral range, and the lock by which `weir dev` knows that it is taken.
pub fn reserve_address() -> (SocketAddr, UdpSocket) {
    wait_for_value("a port is free", || {
        let address = SocketAddr::from((Ipv4Addr::LOCALHOST, rand::random_range(10_000..32_768)));
        let lock = UdpSocket::bind(address).ok()?;
        // Another test's child process can hold the socket until its `exec`, so it must not listen.
        let socket = tokio::net::TcpSocket::new_v4().ok()?;
        socket.set_reuseaddr(true).and_then(|()| socket.bind(address)).ok().map(|()| (address, lock))
    })
}

pub fn edit_table(path: &Path, edit: impl FnOnce(&mut Table)) {
    let mut table = fs::read_to_string(path).unwrap().parse().unwrap();
    edit(&mut table);
    fs::write(path, table.to_string()).unwrap();
}

pub fn get_timestamp(line: &Value) -> SystemTime {
    humantime::parse_rfc3339(line["timestamp"].as_str().unwrap()).unwrap()
}

#[track_caller]
pub fn assert_reset(stream: &mut TcpStream) {
    assert_eq!(stream.read(&mut [0]).map_err(|error| error.kind()), Err(ErrorKind::ConnectionReset));
}

impl Node {
    /// Returns a value of the metric `weir_ROLE_SUFFIX`.
    #[track_caller]
    pub fn read_role_metric(&self, suffix: &str) -> u64 {
        self.read_metric(&format!("weir_{}_{suffix}", self.role)) as u64
    }

    /// Waits until the state directory holds `version` or a later one, and the node has adopted it.
    #[track_caller]
    pub fn wait_for_saved_directory(&self, version: u64) {
        wait_until(&format!("{} saves directory {version}", self.name), || {
            let directory = self.get_state_directory().load_directory(&self.load_identity()).unwrap();
            directory.is_some_and(|directory| directory.version() >= version)
                && self.read_role_metric("directory_version") >= version
        });
    }

    /// Waits for a log line with this `event` that `is_match` accepts.
    #[track_caller]
    pub fn wait_for_matching_event(&self, event: &str, is_match: impl Fn(&Value) -> bool) -> Value {
        let description = format!("{} logs a matching {event}", self.name);
        wait_for_value(&description, || self.read_events(event).into_iter().find(&is_match))
    }

    /// Returns `weir ARGUMENTS --config` with this node's file.
    pub fn create_command(&self, arguments: &[&str]) -> Command {
        let mut command = create_command(arguments);
        command.arg("--config").arg(&self.config);
        command
    }
}

impl DevNetwork {
    /// Returns the relays and connectors.
    pub fn select_infrastructure(&self) -> Vec<Node> {
        self.nodes.iter().filter(|node| ["relay", "connector"].contains(&node.role.as_str())).cloned().collect()
    }

    #[track_caller]
    pub fn query_admin(&self, arguments: &[&str]) -> Value {
        serde_json::from_str(&self.run_admin(&[arguments, &["--json"]].concat())).unwrap()
    }

    /// Runs an admin command and returns the directory version that results.
    #[track_caller]
    pub fn change_directory(&self, arguments: &[&str]) -> u64 {
        self.query_admin(arguments)["directory_version"].as_u64().unwrap()
    }

    #[track_caller]
    pub fn apply_topology(&self, edit: impl FnOnce(&mut Table)) -> u64 {
        edit_table(&self.topology, edit);
        self.change_directory(&["apply", self.topology.to_str().unwrap()])
    }

    #[track_caller]
    pub fn wait_for_saved_directories(&self, version: u64) {
        self.select_infrastructure().iter().for_each(|node| node.wait_for_saved_directory(version));
    }

    /// Opens a stream to `echo` at the first attempt, and checks that it carries data.
    #[track_caller]
    pub fn open_echo_stream(&self, client_index: usize) -> TcpStream {
        let mut stream = self.open_stream(client_index, "echo").unwrap();
        assert_echo(&mut stream, b"opened");
        stream
    }

    /// Like [`Self::open_echo_stream`], but retries while the network is starting.
    #[track_caller]
    pub fn wait_for_echo_stream(&self, client_index: usize) -> TcpStream {
        let mut stream = wait_for_value("a stream opens", || self.open_stream(client_index, "echo").ok());
        assert_echo(&mut stream, b"opened");
        stream
    }

    /// Returns `identity` with its credential edited and signed by the network's own key.
    pub fn reissue_identity(&self, identity: &Identity, edit: impl FnOnce(&mut Credential)) -> Identity {
        let key_file = self.get_node(CONTROLLER).get_state_directory().load_file("network-key");
        let (_, authority): ([u8; 32], Authority) = key_file.unwrap().unwrap();
        let mut credential = identity.credential().clone();
        edit(&mut credential);
        Identity { signed_credential: authority.sign_credential(credential), ..identity.clone() }
    }
}
