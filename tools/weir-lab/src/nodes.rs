//! Turns the nodes of a `network.json` into selectors for a loopback host.

use std::path::Path;

use serde::Deserialize;

use crate::error::{Error, IoContext, Result};
use crate::rules::Selector;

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
