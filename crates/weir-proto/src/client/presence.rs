//! Reads from the relays' statuses whether a connector is attached, and how it was lost.

use std::time::Duration;

use weir_directory::{Name, RelayStatus, StatusBody, StatusTable};

use crate::{Instant, endpoint::reset_rule::DATING_ERROR, gossip::get_uptime};

/// A link counts as closed only if it had been answering, so the connector worked until at most this long before that. It
/// includes the error in dating a silence.
const MAX_CLOSE_DELAY: Duration = Duration::from_millis(2500);

/// The connector's process that has answered a session's last handshake.
#[derive(Debug, Clone, Copy)]
pub(super) struct KnownProcess {
    pub id: u64,
    pub seen_at: Instant,
    /// Of the connector's status that the client had then. A later process signs higher ones.
    pub status_sequence: u64,
}

/// What the statuses say about a connector.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub(super) enum Presence {
    #[default]
    Attached,
    /// No relay has it, and none has seen it leave.
    Unknown,
    /// No relay has it. `lost_at` is of its last link, and `is_closed` holds for all.
    Lost { lost_at: Instant, is_closed: bool },
    /// Another process has its name.
    Restarted,
}

impl Presence {
    pub fn is_absent(self) -> bool {
        matches!(self, Self::Unknown | Self::Lost { .. })
    }
}

/// The statuses of the relays that the entry relays can reach.
pub(super) struct StatusView<'a> {
    pub now: Instant,
    pub statuses: &'a StatusTable,
    pub unreachable_relays: &'a [Name],
}

impl StatusView<'_> {
    fn get_signing_time(&self, name: &Name) -> Option<Instant> {
        self.statuses.get_signed(name.as_str(), get_uptime(self.now)).map(|(_, age)| self.now - age)
    }

    /// Iterates over the name, the signing time and the body of each relay's status.
    fn select_relays(&self) -> impl Iterator<Item = (&Name, Instant, &RelayStatus)> {
        self.statuses.iter().filter(|status| !self.unreachable_relays.contains(&status.name)).filter_map(|status| {
            let StatusBody::Relay(body) = &status.body else { return None };
            Some((&status.name, self.get_signing_time(&status.name)?, body))
        })
    }

    /// Iterates over the relays that have one of `connectors`, each with the signing time of its status.
    pub fn select_attachments(&self, connectors: &[Name]) -> impl Iterator<Item = (&Name, Instant)> {
        let relays = self.select_relays();
        let attached = relays.filter(|(.., body)| connectors.iter().any(|it| body.connector_rtts.contains_key(it)));
        attached.map(|(name, signed_at, _)| (name, signed_at))
    }

    /// `process` has answered a message that was sent at `answered_at`.
    pub fn find_presence(&self, connector: &Name, process: KnownProcess, answered_at: Instant) -> Presence {
        let signed_at = self.get_signing_time(connector).unwrap_or_default();
        // An age leaves out the time in a stalled relay's socket, so alone it cannot order two processes. The status of
        // a drain is an earlier process's last, and may be the highest that this client has seen.
        if let Some(status) = self.statuses.get(connector.as_str())
            && matches!(&status.body, StatusBody::Connector(body) if body.process != process.id)
            && signed_at > process.seen_at
            && status.sequence > process.status_sequence
            && !status.is_draining
        {
            return Presence::Restarted;
        }
        if self.select_attachments(std::slice::from_ref(connector)).next().is_some() {
            return Presence::Attached;
        }
        let losses = self.select_relays().filter_map(|(_, time, body)| {
            let loss = body.lost_connectors.get(connector)?;
            Some((time - Duration::from_millis(loss.age_ms.into()), loss.is_closed))
        });
        // A relay remembers a loss although the connector has worked since, through others.
        let losses: Vec<_> =
            losses.filter(|&(lost_at, _)| lost_at + DATING_ERROR >= signed_at.max(answered_at)).collect();
        let Some(&(lost_at, _)) = losses.iter().max() else { return Presence::Unknown };
        let is_closed = losses.iter().all(|&(time, is_closed)| is_closed || time + MAX_CLOSE_DELAY < lost_at);
        Presence::Lost { lost_at, is_closed }
    }
}
