//! What a node does with the circuits on its links.

use super::{LinkTable, queue_transmit};
use crate::{
    link::{Attachment, BulkLimit, CircuitControl, Link, LinkId, credit::Urgency, get_circuit, get_notice_bit},
    wire::{CircuitId, CloseReason, Frame, Lane, Notice, Reason, Teardown},
};

impl<T: Copy> LinkTable<T> {
    pub(crate) fn create_circuit(
        &mut self,
        id: LinkId,
        owner: T,
        hop_index: u8,
        is_urgent: bool,
        handshake: &[u8],
    ) -> Result<Attachment, Reason> {
        let circuit = CircuitId(self.links.get(id).ok_or(Reason::RelayUnreachable)?.next_circuit_id);
        if circuit > CircuitId::MAX {
            // Ids are never reused, so the link is replaced and its streams resume.
            self.remove_link(id, CloseReason::Idle, false);
            return Err(Reason::RelayUnreachable);
        }
        let create_slot = |link: &mut Link<T>| {
            let slot = link.insert_circuit(circuit, owner)?;
            link.next_circuit_id += 2;
            link.queue_handshake(slot, &Frame::Create { circuit, hop_index, is_urgent, handshake });
            Some(Attachment { link: id, slot })
        };
        self.update_link(id, create_slot).flatten().ok_or(Reason::BufferLimit)
    }

    /// Returns `None` if the circuit's floors cannot be reserved.
    pub(crate) fn accept_circuit(&mut self, id: LinkId, circuit: CircuitId, owner: T) -> Option<Attachment> {
        Some(Attachment { link: id, slot: self.links.get_mut(id)?.insert_circuit(circuit, owner)? })
    }

    pub(crate) fn refuse_circuit(&mut self, id: LinkId, circuit: CircuitId, teardown: &Teardown) {
        self.update_link(id, |link| link.queue_destroy(circuit, teardown));
    }

    pub(crate) fn send_created(&mut self, Attachment { link, slot }: Attachment, handshake: &[u8]) {
        self.update_link(link, |link| link.queue_handshake(slot, &Frame::Created { circuit: slot.id, handshake }));
    }

    pub(crate) fn destroy_circuit(&mut self, Attachment { link, slot }: Attachment, teardown: &Teardown) {
        self.update_link(link, |link| {
            // A peer that never got the `Create` needs no `Destroy`.
            if link.remove_circuit(slot).is_some_and(|it| it.handshake_frame.is_none() || !link.is_local_id(it.id)) {
                link.queue_destroy(slot.id, teardown);
            }
        });
    }

    pub(crate) fn send_notice(&mut self, Attachment { link, slot }: Attachment, notice: Notice) {
        self.update_link(link, |link| {
            if let Some(circuit) = get_circuit(&mut link.circuits, slot)
                && circuit.queued_notices & get_notice_bit(notice) == 0
            {
                circuit.queued_notices |= get_notice_bit(notice);
                link.circuit_control.push_back((slot, CircuitControl::Notice(notice)));
            }
        });
    }

    /// Tells the link that the circuit has a cell to send on `lane`.
    pub(crate) fn wake_lane(&mut self, Attachment { link: id, slot }: Attachment, lane: Lane) {
        let Some(link) = self.links.get_mut(id) else { return };
        let Some(circuit) = get_circuit(&mut link.circuits, slot) else { return };
        let state = &mut circuit.lanes[lane as usize];
        if std::mem::replace(&mut state.has_cells, true) {
            return;
        }
        link.has_active_lanes = true;
        if !std::mem::replace(&mut state.is_scheduled, true) {
            link.schedulers[lane as usize].push_sparse(slot);
        }
        if lane == Lane::Interactive || link.bulk_limit == BulkLimit::None {
            queue_transmit(&mut self.actions, id, link);
        }
    }

    /// Returns credit for cells that have left this node's memory.
    pub(crate) fn free_cells(&mut self, Attachment { link: id, slot }: Attachment, lane: Lane, cell_count: u64) {
        let Some(link) = self.links.get_mut(id) else { return };
        let Some(circuit) = get_circuit(&mut link.circuits, slot) else { return };
        if let Some(urgency) = circuit.lanes[lane as usize].receiver.free_cells(&mut link.receiver, lane, cell_count) {
            link.queue_report(slot, lane, urgency);
            if urgency == Urgency::Immediate {
                queue_transmit(&mut self.actions, id, link);
            }
        }
    }
}
