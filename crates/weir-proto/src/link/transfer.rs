//! What both ends of a link know about a circuit, so that it can continue on another link.

use slotmap::Key;

use super::{Link, Slot};
use crate::wire::{CellCounts, CircuitId, Transfer};

impl Slot {
    pub(crate) fn id(self) -> CircuitId {
        self.id
    }
}

impl<T: Copy> Link<T> {
    pub(crate) fn accepts_transfers(&self) -> bool {
        self.peer_capabilities.has_transfers
    }

    /// Returns the worker index and the token from the listener's `Welcome`.
    pub(crate) fn get_welcome_address(&self) -> Option<(u8, u64)> {
        self.bulk.connections.address
    }

    /// For the listener. The circuits that have sent recently come first, because their clients wait for the result.
    pub(crate) fn list_transfers(&self) -> Vec<(T, Transfer)> {
        let mut circuits: Vec<_> = self.circuits.iter().map(|(_, circuit)| circuit).collect();
        circuits.sort_by_key(|circuit| !circuit.is_active);
        let describe_circuit = |circuit: &super::Circuit<T>| {
            let cell_counts = CellCounts {
                forward: circuit.lanes.each_ref().map(|lane| lane.sender.sent_count()),
                backward: circuit.lanes.each_ref().map(|lane| lane.receiver.received_count()),
            };
            (circuit.owner, Transfer { token: self.id.data().as_ffi(), circuit: circuit.id, cell_counts })
        };
        circuits.into_iter().map(describe_circuit).collect()
    }
}
