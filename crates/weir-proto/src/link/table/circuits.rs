//! What a node does with the circuits on its links.

use std::time::Duration;

use weir_directory::Role;

use super::{LinkTable, queue_transmit};
use crate::{
    Instant,
    link::{Attachment, BulkLimit, CircuitControl, Class, LinkId, credit::Urgency, get_circuit, get_notice_bit},
    wire::{AccountId, CircuitId, CloseReason, Frame, Lane, Notice, Reason, Teardown},
};

/// A write to a client, and the handling of the pings and activations that it causes.
const TEARDOWN_COST: Duration = Duration::from_micros(60);

impl<T: Copy> LinkTable<T> {
    /// For a change that gives the link nothing to send and moves no deadline.
    pub(in crate::link) fn get_mut(&mut self, id: LinkId) -> Option<&mut crate::link::Link<T>> {
        self.links.get_mut(id).map(Box::as_mut)
    }

    pub(crate) fn create_circuit(
        &mut self,
        id: LinkId,
        owner: T,
        account: AccountId,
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
        let link = &mut self.links[id];
        let slot = link.insert_circuit(circuit, owner, &mut self.accounts, account).ok_or(Reason::BufferLimit)?;
        link.next_circuit_id += 2;
        link.queue_handshake(slot, &Frame::Create { circuit, hop_index, is_urgent, handshake, account });
        link.announce_window_parts(slot, &self.accounts);
        self.update_link(id, |_| {});
        Ok(Attachment { link: id, slot })
    }

    /// Returns `None` if the circuit's floors cannot be reserved.
    pub(crate) fn accept_circuit(
        &mut self,
        id: LinkId,
        circuit: CircuitId,
        owner: T,
        account: AccountId,
    ) -> Option<Attachment> {
        let link = self.links.get_mut(id)?;
        let slot = link.insert_circuit(circuit, owner, &mut self.accounts, account)?;
        link.announce_window_parts(slot, &self.accounts);
        Some(Attachment { link: id, slot })
    }

    pub(crate) fn refuse_circuit(&mut self, id: LinkId, circuit: CircuitId, teardown: &Teardown) {
        self.update_link(id, |link| link.queue_destroy(circuit, teardown));
    }

    pub(crate) fn send_created(&mut self, Attachment { link, slot }: Attachment, handshake: &[u8]) {
        self.update_link(link, |link| link.queue_handshake(slot, &Frame::Created { circuit: slot.id, handshake }));
    }

    /// A client's `Destroy` leaves with its link's next record, or after [`Self::release_teardowns`].
    pub(crate) fn destroy_circuit(&mut self, Attachment { link: id, slot }: Attachment, teardown: &Teardown) {
        let Some(link) = self.links.get_mut(id) else { return };
        let was_queued = link.destroyed_count > 0;
        // A peer that never got the `Create` needs no `Destroy`.
        let circuit = link.remove_circuit(slot, &mut self.accounts);
        if circuit.is_some_and(|it| it.handshake_frame.is_none() || !link.is_local_id(it.id)) {
            link.queue_destroy(slot.id, teardown);
        }
        if link.peer.role != Role::Client {
            self.update_link(id, |_| {});
        } else if !was_queued {
            self.pending_teardowns.push_back(id);
        }
    }

    /// A failed relay's circuits reach thousands of clients. Writing to all of them in one round, and reading their
    /// answers in the next, would hold up other circuits for 0.1 s. See `journal/failover-storm.md`.
    pub(super) fn release_teardowns(&mut self, now: Instant) {
        for _ in 0..self.teardown_quota.take_count(now, self.pending_teardowns.len(), TEARDOWN_COST) {
            self.pending_teardowns.pop_front().and_then(|id| self.update_link(id, |_| {}));
        }
    }

    /// A silent connector concerns as many clients as a failed relay does, so that notice leaves as a `Destroy` would.
    pub(crate) fn send_notice(&mut self, Attachment { link: id, slot }: Attachment, notice: Notice) {
        let Some(link) = self.links.get_mut(id) else { return };
        let Some(circuit) = get_circuit(&mut link.circuits, slot) else { return };
        if circuit.queued_notices & get_notice_bit(notice) != 0 {
            return;
        }
        circuit.queued_notices |= get_notice_bit(notice);
        link.circuit_control.push_back((slot, CircuitControl::Notice(notice)));
        link.control.circuit_frames = true;
        match (link.peer.role, notice) {
            (Role::Client, Notice::ConnectorSilent { .. } | Notice::RelaySilent { .. }) => {
                self.pending_teardowns.push_back(id)
            }
            _ => _ = self.update_link(id, |_| {}),
        }
    }

    /// Tells the link that the circuit has a cell to send on `lane`.
    pub(crate) fn wake_lane(&mut self, attachment: Attachment, lane: Lane) {
        if self.schedule_lane(attachment, lane, false) {
            queue_transmit(&mut self.actions, attachment.link, &mut self.links[attachment.link]);
        }
    }

    /// Returns whether the link must be asked for the lane's cells.
    pub(super) fn schedule_lane(
        &mut self,
        Attachment { link: id, slot }: Attachment,
        lane: Lane,
        is_deferrable: bool,
    ) -> bool {
        let Some(link) = self.links.get_mut(id) else { return false };
        let Some(circuit) = get_circuit(&mut link.circuits, slot) else { return false };
        let class = Class::from(lane);
        // A sparse turn would split a transfer's long one in two.
        let needs_long_turn = lane == Lane::Bulk && link.shares.schedulers[class as usize].has_long_turns();
        let was_idle = !circuit.has_cells(class) && !needs_long_turn;
        let state = &mut circuit.lanes[lane as usize];
        state.is_deferrable = is_deferrable;
        if std::mem::replace(&mut state.has_cells, true) {
            return link.is_deferring();
        }
        if !std::mem::replace(&mut circuit.is_active, true) {
            link.active_circuits.push((slot, circuit.share));
        }
        if lane == Lane::Short {
            link.shares.request_advance(circuit.share);
        }
        if !std::mem::replace(&mut circuit.is_scheduled[class as usize], true) {
            link.shares.schedule_circuit(circuit.share, class, slot, was_idle);
        }
        lane == Lane::Interactive || link.bulk_limit == BulkLimit::None
    }

    /// Returns credit for cells that have left this node's memory.
    pub(crate) fn free_cells(&mut self, Attachment { link: id, slot }: Attachment, lane: Lane, cell_count: u64) {
        let Some(link) = self.links.get_mut(id) else { return };
        let Some(circuit) = get_circuit(&mut link.circuits, slot) else { return };
        let (receiver, share) = (&mut circuit.lanes[lane as usize].receiver, &mut link.shares.entries[circuit.share]);
        if lane != Lane::Interactive {
            self.accounts.record_bulk_cells(share, cell_count as usize);
        }
        let urgency = receiver.free_cells(&mut link.receiver, &mut share.credit, lane, cell_count);
        if urgency.is_some() && share.credit.circuit_count > 1 && link.receiver.is_report_overdue(&share.credit, lane) {
            link.overdue_shares.insert(circuit.share);
        }
        if lane != Lane::Interactive {
            // A client whose cells wait here has no use for more link credit until they leave.
            link.receiver.request_turn(self.timers_handled_at, id, &mut self.turns);
        }
        if let Some(urgency) = urgency {
            link.queue_report(slot, lane, urgency);
            if urgency == Urgency::Immediate && link.control.circuit_credit {
                queue_transmit(&mut self.actions, id, link);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::link::{Action, LinkOptions, Peer, Tuning, credit::CreditPolicy};

    #[test]
    fn teardowns_reach_many_clients_over_several_rounds_without_a_timer() {
        let (mut table, now) = (LinkTable::<()>::for_client(), Instant::ZERO + Duration::from_secs(1));
        let take_transmits = |table: &mut LinkTable<()>| {
            let actions = std::iter::from_fn(|| table.poll_action());
            actions
                .filter_map(|action| if let Action::Transmit(id) = action { Some(id) } else { None })
                .collect::<Vec<_>>()
        };
        let accept_circuit = |_| {
            let peer = Peer { name: "client".parse().unwrap(), role: Role::Client, signed_credential: None };
            let options = LinkOptions {
                credit: CreditPolicy::for_endpoint(),
                heartbeat_interval: Duration::from_secs(1),
                silence_grace: Duration::ZERO,
                max_gossip_size: 0,
                tuning: Tuning::default(),
            };
            let id = table.accept(now, peer, options, (0, 1));
            table.accept_circuit(id, CircuitId(1), (), AccountId(0)).unwrap()
        };
        let attachments: Vec<_> = (0..100).map(accept_circuit).collect();
        table.handle_timeout(now);
        take_transmits(&mut table);

        attachments.iter().for_each(|&it| table.destroy_circuit(it, &Teardown::new(Reason::RelayLinkLost)));
        let mut rounds = Vec::new();
        while table.next_deadline() <= now {
            table.handle_timeout(now);
            rounds.push(take_transmits(&mut table));
        }
        assert!(rounds.iter().all(|links| links.len() <= 10));
        assert!(rounds.concat().into_iter().eq(attachments.iter().map(|it| it.link)));
    }
}
