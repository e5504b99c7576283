//! Moves the circuits of a connector's closed link to the link of its successor. See `journal/circuit-transfer.md`.

use super::{CircuitKey, CircuitSide, Relay, Side};
use crate::{
    link::{Link, LinkId},
    wire::{Lane, Reason, TRANSFER_HOP_INDEX, Teardown, Transfer},
};

impl Relay {
    /// Destroys the circuits of `closed`, apart from those that a connector's successor is asked to continue.
    pub(super) fn release_circuits(&mut self, closed: Box<Link<CircuitSide>>, teardown: &Teardown) {
        let successor = self.get_neighbor_link(&closed.peer().name).filter(|&id| {
            teardown.reason == Reason::ConnectorRestarting && self.links.get(id).is_some_and(Link::accepts_transfers)
        });
        let Some(successor) = successor else { return self.destroy_circuits(closed.circuits(), teardown) };
        let transfers = closed.list_transfers();
        // This frees the floors that the successor's link reserves again.
        drop(closed);
        for (CircuitSide { key, .. }, transfer) in transfers {
            if self.start_transfer(key, successor, &transfer).is_none() {
                self.destroy_circuit(key, teardown);
            }
        }
    }

    fn start_transfer(&mut self, key: CircuitKey, link: LinkId, transfer: &Transfer) -> Option<()> {
        // Queued backward cells hold credit of the closed link.
        let has_backward_cells =
            |circuit: &super::Circuit| circuit.queues[Side::Previous as usize].iter().any(|queue| !queue.is_empty());
        let circuit = self.circuits.get_mut(key).filter(|it| it.is_extended && !has_backward_cells(it))?;
        let (owner, request) = (CircuitSide { key, side: Side::Next }, weir_directory::encode(transfer));
        let next = self.links.create_circuit(link, owner, circuit.account, TRANSFER_HOP_INDEX, true, &request).ok()?;
        (circuit.next, circuit.is_awaiting_transfer) = (Some(next), true);
        Some(())
    }

    /// Returns whether the circuit was waiting for this `Created`, and then releases its forward cells.
    pub(super) fn finish_transfer(&mut self, key: CircuitKey) -> bool {
        let Some(circuit) = self.circuits.get_mut(key).filter(|it| it.is_awaiting_transfer) else { return false };
        circuit.is_awaiting_transfer = false;
        for lane in Lane::ALL.into_iter().filter(|&it| !circuit.queues[Side::Next as usize][it as usize].is_empty()) {
            circuit.next.into_iter().for_each(|next| self.links.wake_lane(next, lane));
        }
        true
    }
}
