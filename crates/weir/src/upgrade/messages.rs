//! What the two processes of an upgrade say. They may be of different releases, so a new field needs a default.

use std::net::SocketAddr;

use serde::{Deserialize, Serialize};
use weir_directory::{Name, PublicKeys};
use weir_endpoint::DirectoryState;

pub const SUCCESSOR_COMMAND: &str = "take-over";

/// Its descriptors are the control socket and, with a `metrics_address`, that listener.
#[derive(Serialize, Deserialize)]
pub struct Hello {
    pub keys: PublicKeys,
    pub process: u64,
    pub relays: Vec<Name>,
    pub directory_version: u64,
    pub monitor_pid: i32,
    pub metrics_address: Option<SocketAddr>,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Instruction {
    Begin(DirectoryState),
    /// With the snapshot's bytes and sockets.
    Snapshot,
    /// With the snapshots' supplement.
    End,
    Commit,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Progress {
    Ready {
        version: String,
        /// The snapshots may have the sessions' circuits.
        #[serde(default)]
        accepts_circuits: bool,
    },
    Restored,
    Serving,
    Failed(String),
}
