//! A silent link keeps its circuits, but gives up its slot among the attachments, so that its relay is dialed again.
//! It takes the slot back if it answers before that dial has connected.

use super::{Connector, attachments::LinkSlot};
use crate::{
    Instant,
    endpoint::timeouts::RESUME_TIMEOUT,
    link::{Link, LinkHealth, LinkId},
    wire::{CloseReason, Reason, Teardown},
};

pub(super) struct ReleasedLink {
    id: LinkId,
    slot: LinkSlot,
    released_at: Instant,
}

impl Connector {
    pub(super) fn handle_link_silent(&mut self, now: Instant, id: LinkId) {
        let Some(link) = self.links.get(id) else { return };
        if !link.is_welcomed() {
            return self.links.close(id, CloseReason::Silent);
        }
        link.log_silence(now);
        let teardown = link.create_teardown(now, Reason::ConnectorLinkLost, CloseReason::Silent);
        let teardown = Teardown { reporter: Some(self.shared.identity.name().clone()), ..teardown };
        // A dial would wait in the same queue, and add to it.
        let dial_delay = link.get_queue_delay(now);
        let (name, keys) = (link.peer().name.clone(), link.circuits().collect());
        self.queue_silent_circuits(now, keys, teardown, link.get_report_deadline());
        let slot =
            self.shared.attachments.lock().release_link(now, (&name, self.worker_index, id), dial_delay, &mut self.rng);
        self.released_links.extend(slot.map(|slot| ReleasedLink { id, slot, released_at: now }));
    }

    /// Frees the connections of one link for the next dial. A link that may soon work again stays.
    pub(super) fn close_silent_link(&mut self, now: Instant) {
        let is_useless = |link: &Link<_>| link.is_silent() && now - link.last_received_at() > RESUME_TIMEOUT;
        if let Some(released) = self.released_links.iter().find(|it| self.links.get(it.id).is_some_and(is_useless)) {
            self.links.close(released.id, CloseReason::Silent);
        }
    }

    /// Takes back the links that have answered, and closes those that have been replaced once they have no circuit.
    pub(super) fn review_released_links(&mut self, now: Instant) {
        if self.released_links.is_empty() {
            return;
        }
        let (directory, attachments) = (self.shared.get_directory(), &mut *self.shared.attachments.lock());
        self.released_links.retain(|&ReleasedLink { id, slot, released_at }| {
            let Some(link) = self.links.get(id) else { return false };
            let name = &link.peer().name;
            let is_listed = directory.as_ref().is_some_and(|it| it.get_node(name.as_str()).is_some());
            if !is_listed || (link.circuit_count() == 0 && attachments.is_slot_usable(name, slot)) {
                self.links.close(id, CloseReason::Idle);
                return false;
            }
            let has_answered = link.get_health(now) == LinkHealth::Responsive && link.has_answered_since(released_at);
            !(has_answered && attachments.restore_link(now, &mut self.links, (self.worker_index, id), slot))
        });
    }
}
