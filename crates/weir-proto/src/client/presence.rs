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
    /// Of the connector's status that the client had then, which may be an earlier process's.
    pub status_sequence: u64,
}

impl KnownProcess {
    /// Whether the process `other_id` has started after this one. An id is the start time on the connector's clock, and no
    /// sequence is below the id of its signer. So `status_sequence` also excludes the earlier processes whose clock was ahead.
    fn is_replaced_by(&self, other_id: u64) -> bool {
        other_id > self.id.max(self.status_sequence)
    }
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
        // An age leaves out the time in a stalled relay's socket, so alone it cannot order two processes. If the ids do
        // not order them either, the next handshake's token decides.
        if let Some(status) = self.statuses.get(connector.as_str())
            && matches!(&status.body, StatusBody::Connector(body) if process.is_replaced_by(body.process))
            && signed_at > process.seen_at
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

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng, rngs::StdRng, seq::IndexedRandom};

    use super::*;

    /// Runs random histories of processes, in half of which the clock is set back at restarts. Each process signs as
    /// `publish_status` does, above the last sequence that the relays hold.
    #[test]
    fn only_a_later_process_replaces_the_known_one() {
        for seed in 0..2000 {
            let (rng, is_clock_set_back) = (&mut StdRng::seed_from_u64(seed), seed % 2 == 1);
            let (mut clock, mut sequence, mut processes) = (1_000_000, 0, Vec::new());
            for _ in 0..5 {
                clock -= if is_clock_set_back { rng.random_range(0..1000) } else { 0 };
                clock += rng.random_range(1..100);
                let (id, mut sequences) = (clock, Vec::new());
                for _ in 0..rng.random_range(1..4) {
                    clock += rng.random_range(0..100);
                    sequence = u64::max(clock, sequence + 1);
                    sequences.push(sequence);
                }
                processes.push((id, sequences));
            }
            let known_index = rng.random_range(1..processes.len());
            // With a clock that was set back, the client needs a status of the previous process or of the known one.
            let status_index = rng.random_range(if is_clock_set_back { known_index - 1 } else { 0 }..=known_index);
            let status_sequence = *processes[status_index].1.choose(rng).unwrap();
            let known = KnownProcess { id: processes[known_index].0, seen_at: Instant::ZERO, status_sequence };
            for (index, &(id, _)) in processes.iter().enumerate() {
                if index <= known_index || !is_clock_set_back {
                    assert_eq!(known.is_replaced_by(id), index > known_index, "seed {seed}, process {index}");
                }
            }
        }
    }
}
