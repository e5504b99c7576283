//! Waits for a launcher's `network.json`, and turns its nodes into selectors for a loopback host.

use std::io::{self, ErrorKind};
use std::path::Path;
use std::time::{Duration, Instant};

use serde::Deserialize;

use crate::error::{Error, IoContext, Result};
use crate::rules::Selector;

const LAUNCH_TIMEOUT: Duration = Duration::from_secs(300);

/// Waits until a launcher has written `path`.
pub fn wait_for_network(path: &Path, mut has_launcher_exited: impl FnMut() -> bool) -> Result<()> {
    let (deadline, operation) = (Instant::now() + LAUNCH_TIMEOUT, format!("wait for {}", path.display()));
    while !path.exists() {
        if has_launcher_exited() {
            return Err(io::Error::other("the launcher has exited")).with_operation(operation);
        } else if Instant::now() > deadline {
            return Err(ErrorKind::TimedOut).with_operation(operation);
        }
        std::thread::sleep(Duration::from_millis(20));
    }
    Ok(())
}

/// The `nodes` array of a `network.json`.
#[derive(Debug, Deserialize)]
pub struct Nodes {
    nodes: Vec<Node>,
}

#[derive(Debug, Deserialize)]
struct Node {
    name: String,
    role: String,
    pid: u32,
}

impl Nodes {
    pub fn load(path: impl AsRef<Path>) -> Result<Self> {
        let path = path.as_ref();
        let text = std::fs::read_to_string(path).with_operation(format!("read {}", path.display()))?;
        serde_json::from_str(&text).with_operation(format!("parse {}", path.display()))
    }

    /// Selects the node with this name (`relay-0`), or all nodes with this role (`client`).
    pub fn select(&self, name_or_role: &str) -> Result<Selector> {
        let matching = self.nodes.iter().filter(|node| node.name == name_or_role || node.role == name_or_role);
        let process_ids: Vec<_> = matching.map(|node| node.pid).collect();
        if process_ids.is_empty() {
            return Err(Error::InvalidArgument(format!("no node has the name or role {name_or_role:?}")));
        }
        Ok(Selector::from_processes(process_ids))
    }
}
