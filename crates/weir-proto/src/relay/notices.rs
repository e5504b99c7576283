//! Passes notices on, and tells the ends of a circuit that one of its links is silent.

use weir_directory::Role;

use super::{Circuit, CircuitSide, Relay, Side, neighbors::Departure};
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
        match self.links.get(id).map(|link| (link.peer().role, link.is_welcomed())) {
            Some((Role::Client, _)) => self.report_silent_client(now, id),
            Some((Role::Relay, false)) => self.links.close(id, CloseReason::Silent),
            _ => self.report_silent_server(now, id),
        }
    }

    /// The circuits stay, in case the link revives. Those whose client could not be told are destroyed, which tells it.
    fn report_silent_server(&mut self, now: Instant, id: LinkId) {
        let Some(link) = self.links.get(id) else { return };
        link.log_silence(now);
        let is_connector = link.peer().role == Role::Connector;
        let reason = if is_connector { Reason::ConnectorLinkLost } else { Reason::RelayLinkLost };
        let teardown = link.create_teardown(now, reason, CloseReason::Silent);
        let teardown = Teardown { reporter: Some(self.shared.name.clone()), ..teardown };
        let silence_ms = teardown.silence_ms.try_into().unwrap_or(u16::MAX);
        let (sides, departure): (Vec<_>, _) =
            (link.circuits().collect(), Departure::new(now, link, CloseReason::Silent, false));
        self.replace_neighbor_link(now, id, departure);
        let create_notice = |hop_index| match is_connector {
            true => Notice::ConnectorSilent { silence_ms },
            false => Notice::RelaySilent { hop_index, silence_ms },
        };
        for side in sides {
            if !self.send_link_notice(side, create_notice) {
                self.destroy_circuit(side.key, &teardown);
            }
        }
    }

    pub(super) fn retract_silence(&mut self, id: LinkId) {
        let Some(link) = self.links.get(id).filter(|link| link.peer().role != Role::Client) else { return };
        for side in link.circuits().collect::<Vec<_>>() {
            self.send_link_notice(side, |hop_index| Notice::SilenceRetracted { hop_index });
        }
        self.cancel_replacement(id);
    }

    /// Sends a notice about the link at `side` away from it. `create_notice` gets the hop index of that link's node that is
    /// farther from the client. Returns `false` if the client may not understand it.
    fn send_link_notice(
        &mut self,
        CircuitSide { key, side }: CircuitSide,
        create_notice: impl Fn(u8) -> Notice,
    ) -> bool {
        let Some(circuit) = self.circuits.get(key).filter(|circuit| circuit.is_kept_while_silent) else { return false };
        if let Some(attachment) = circuit.get_attachment(side.opposite()) {
            self.links.send_notice(attachment, create_notice(circuit.hop_index + u8::from(side != Side::Previous)));
        }
        true
    }

    /// Tells both ends of each circuit that the client's link is silent, once its report deadline has passed. The circuits
    /// stay, in case it revives.
    pub(super) fn report_silent_client(&mut self, now: Instant, id: LinkId) {
        let Some(link) = self.links.get(id).filter(|link| link.is_silent()) else { return };
        // A client of an earlier release may have a connector of one, which dates the notice as a first silence.
        let (is_due, silent_since) = (now >= link.get_report_deadline(), link.last_received_at());
        let is_reportable = |circuit: &Circuit| {
            (is_due || !circuit.is_kept_while_silent) && !(silent_since..=now).contains(&circuit.client_silent_at)
        };
        let keys = link
            .circuits()
            .map(|side| side.key)
            .filter(|&key| self.circuits.get(key).is_some_and(|it| is_reportable(it)));
        let keys: Vec<_> = keys.collect();
        // If a next hop is late too, this relay may be the one that is cut off, and the ends must not wait for roaming.
        let mut next_links = keys.iter().filter_map(|&key| self.links.get(self.circuits.get(key)?.next?.link));
        if next_links.any(|link| link.is_overdue(now)) {
            return self.unreported_silent_links.push(id);
        }
        self.unreported_silent_links.extend((!is_due).then_some(id));
        for key in keys {
            let Some(circuit) = self.circuits.get_mut(key) else { continue };
            circuit.client_silent_at = now;
            for attachment in [Some(circuit.previous), circuit.next].into_iter().flatten() {
                if is_due {
                    self.links.send_notice(attachment, Notice::ClientOverdue);
                }
                self.links.send_notice(attachment, Notice::ClientSilent);
            }
        }
    }
}
