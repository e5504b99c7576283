//! Measures the round trip to each hop of a session's path, for `weir ping`.

use std::time::Duration;

use weir_directory::{Name, path::Path};

use super::network::{KNOWN_OFFLINE_TIMEOUT, Network};
use crate::{
    Instant,
    endpoint::{CircuitKey, Engine, SessionKey},
    wire::{HOP_COUNT, Message, Reason},
};

const PING_TIMEOUT: Duration = Duration::from_secs(15);

/// The round trip to each of the three relays and to the connector.
pub type PingResult = Result<Vec<(Name, Duration)>, Reason>;

#[derive(Default)]
pub(super) struct Pings(Vec<Ping>);

struct Ping {
    id: u64,
    session: SessionKey,
    deadline: Instant,
    sent: Option<(CircuitKey, Instant)>,
    rtts: [Option<Duration>; HOP_COUNT],
    result: Option<PingResult>,
}

impl Pings {
    pub fn start_ping(&mut self, now: Instant, id: u64, session: SessionKey) {
        self.0.push(Ping {
            id,
            session,
            deadline: now + PING_TIMEOUT,
            sent: None,
            rtts: [None; HOP_COUNT],
            result: None,
        });
    }

    pub fn take_result(&mut self) -> Option<(u64, PingResult)> {
        let ping = self.0.swap_remove(self.0.iter().position(|ping| ping.result.is_some())?);
        Some((ping.id, ping.result?))
    }

    pub fn select_sessions(&self) -> impl Iterator<Item = SessionKey> {
        self.0.iter().filter(|ping| ping.result.is_none()).map(|ping| ping.session)
    }

    /// Sends or times out the first ping. A relay holds one reply per circuit, so they take turns. Returns whether none is left.
    pub fn advance(&mut self, now: Instant, network: &Network, engine: &mut Engine) -> bool {
        if let Some(ping) = self.0.iter_mut().find(|ping| ping.result.is_none()) {
            let timeout_reason = if network.is_online() { Reason::Timeout } else { Reason::NetworkUnavailable };
            let is_known_offline = !network.is_online() && network.have_dials_failed();
            let early_by = if is_known_offline { PING_TIMEOUT - KNOWN_OFFLINE_TIMEOUT } else { Duration::ZERO };
            let circuit = engine.sessions[ping.session].preferred().map(|subflow| subflow.circuit);
            if now + early_by >= ping.deadline {
                ping.result = Some(Err(network.refusal().map_or(timeout_reason, Reason::Refused)));
            } else if let Some(circuit) = circuit.filter(|&circuit| ping.sent.is_none_or(|(used, _)| used != circuit)) {
                (ping.sent, ping.rtts) = (Some((circuit, now)), [None; HOP_COUNT]);
                (0..HOP_COUNT)
                    .for_each(|index| engine.send_to_hop(circuit, index, &Message::Ping { sent_at: now.as_micros() }));
            }
        }
        self.0.is_empty()
    }

    /// Returns whether the pong of the hop at `hop_index` of `path` belongs to one of these pings.
    pub fn record_pong(
        &mut self,
        now: Instant,
        sent: (CircuitKey, Instant),
        path: Option<&Path>,
        hop_index: usize,
    ) -> bool {
        let Some(ping) = self.0.iter_mut().find(|ping| ping.sent == Some(sent)) else { return false };
        ping.rtts[hop_index] = Some(now - sent.1);
        if let Some(path) = path {
            let names = path.relays.iter().chain([&path.connector]).cloned();
            ping.result = names.zip(ping.rtts).map(|(name, rtt)| Some((name, rtt?))).collect::<Option<_>>().map(Ok);
        }
        true
    }

    pub fn fail_session(&mut self, session: SessionKey, reason: Reason) {
        for ping in self.0.iter_mut().filter(|ping| ping.session == session) {
            ping.result.get_or_insert(Err(reason));
            ping.sent = None;
        }
    }
}
