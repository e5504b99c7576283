//! The request with which a last relay moves a circuit to the link of a connector's successor.

use serde::{Deserialize, Serialize};

use super::{CircuitId, HOP_COUNT, Lane};

/// The `hop_index` of a `Create` whose `handshake` is a [`Transfer`]. No hop has it.
pub const TRANSFER_HOP_INDEX: u8 = HOP_COUNT as u8;

/// The cells of one circuit that have crossed a link, by lane.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CellCounts {
    /// Toward the connector.
    pub forward: [u64; Lane::ALL.len()],
    pub backward: [u64; Lane::ALL.len()],
}

/// Names a circuit on the predecessor's link to the same worker of the relay.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Transfer {
    /// From that link's `Welcome`.
    pub token: u64,
    pub circuit: CircuitId,
    pub cell_counts: CellCounts,
}
