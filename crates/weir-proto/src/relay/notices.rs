//! Passes notices on, and tells the ends of a circuit that an endpoint's link is silent.

use weir_directory::Role;

use super::{CircuitSide, Relay, Side, neighbors::Departure};
use crate::{
    Instant,
    handshake::CONNECTOR_HOP_INDEX,
    link::LinkId,
    wire::{CloseReason, Notice, Reason, Teardown},
};

impl Relay {
    pub(super) fn handle_notice(&mut self, now: Instant, CircuitSide { key, side }: CircuitSide, notice: Notice) {
        let Some(circuit) = self.circuits.get_mut(key) else { return };
        let is_passed_on = match (side, notice) {
            (Side::Previous, Notice::KeepWhileSilent) => {
                !std::mem::replace(&mut circuit.is_kept_while_silent, true)
                    && circuit.hop_index + 1 < CONNECTOR_HOP_INDEX
            }
            // A client cannot speak for its entry relay.
            (Side::Previous, _) if circuit.hop_index == 0 => false,
            (Side::Previous, Notice::ClientSilent) => {
                circuit.client_silent_at = now;
                true
            }
            _ => true,
        };
        if let Some(attachment) = circuit.get_attachment(side.opposite()).filter(|_| is_passed_on) {
            self.links.send_notice(attachment, notice);
        }
    }

    pub(super) fn handle_link_silent(&mut self, now: Instant, id: LinkId) {
        match self.links.get(id).map(|link| link.peer().role) {
            Some(Role::Connector) => self.report_silent_connector(now, id),
            _ => self.report_silent_client(now, id),
        }
    }

    /// The circuits stay, in case the link revives. Those whose client could not be told are destroyed, which tells it.
    fn report_silent_connector(&mut self, now: Instant, id: LinkId) {
        let Some(link) = self.links.get(id) else { return };
        link.log_silence(now);
        let teardown = link.create_teardown(now, Reason::ConnectorLinkLost, CloseReason::Silent);
        let teardown = Teardown { reporter: Some(self.shared.name.clone()), ..teardown };
        let notice = Notice::ConnectorSilent { silence_ms: teardown.silence_ms.try_into().unwrap_or(u16::MAX) };
        let (keys, departure): (Vec<_>, _) =
            (link.circuits().map(|side| side.key).collect(), Departure::new(now, link, CloseReason::Silent, false));
        self.replace_neighbor_link(now, id, departure);
        for key in keys {
            match self.circuits.get(key).filter(|circuit| circuit.is_kept_while_silent) {
                Some(circuit) => self.links.send_notice(circuit.previous, notice),
                None => self.destroy_circuit(key, &teardown),
            }
        }
    }

    /// Tells both ends of each circuit that the client's link is silent. The circuits stay, in case it revives.
    pub(super) fn report_silent_client(&mut self, now: Instant, id: LinkId) {
        let sides = self.links.get(id).filter(|link| link.is_silent()).into_iter().flat_map(|link| link.circuits());
        let keys: Vec<_> = sides.map(|side| side.key).collect();
        // If a next hop is late too, this relay may be the one that is cut off, and the ends must not wait for roaming.
        let mut next_links = keys.iter().filter_map(|&key| self.links.get(self.circuits.get(key)?.next?.link));
        if next_links.any(|link| link.is_overdue(now)) {
            return self.unreported_silent_links.push(id);
        }
        for key in keys {
            let Some(circuit) = self.circuits.get_mut(key) else { continue };
            circuit.client_silent_at = now;
            for attachment in [Some(circuit.previous), circuit.next].into_iter().flatten() {
                self.links.send_notice(attachment, Notice::ClientSilent);
            }
        }
    }
}
