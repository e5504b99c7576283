//! Adopts a renewed or replaced credential, and tells the driver what a renewal needs.

use std::{sync::Arc, time::Duration};

use weir_directory::{AdmissionError, Identity, SignedHead};

use super::Client;
use crate::{
    Instant,
    handshake::StaticKey,
    wire::{CloseReason, Reason},
};

/// After a suspension, dials that get no answer for this long may be going to addresses that the relays have left.
const RESUMED_DIAL_TIMEOUT: Duration = Duration::from_secs(2);

pub(super) fn is_outdated(error: AdmissionError) -> bool {
    Reason::Refused(error).is_outdated_credential()
}

impl Client {
    /// Adopts a renewed credential for new links and circuits. One from a new enrollment also replaces those in use.
    pub fn set_identity(&mut self, identity: Arc<Identity>) {
        let (now, is_replaced) = (self.advanced_at, identity.credential().keys != self.identity.credential().keys);
        let was_outdated = !self.is_admitted()
            && (identity.credential().issued_at >= self.identity.credential().expires_at
                || identity.signed_credential.key_index != self.identity.signed_credential.key_index);
        if was_outdated || is_replaced {
            self.resumed_at = now;
        }
        self.static_key = StaticKey::new(identity.keys.agreement);
        self.identity = identity;
        self.entries.clear_refusals();
        self.health.clear_dials();
        // The refusal of a dial with the previous credential would count against this one.
        let links = self.links.iter().filter(|(_, link)| is_replaced || (was_outdated && !link.is_welcomed()));
        links.map(|(id, _)| id).collect::<Vec<_>>().into_iter().for_each(|id| self.links.close(id, CloseReason::Idle));
        for key in self.sessions.keys().collect::<Vec<_>>() {
            self.sessions[key].offline_at = None;
            if is_replaced {
                self.reroute_streams(now, key);
            }
        }
        self.request_tick();
    }

    /// Whether a relay that has accepted the credential can be heard.
    pub fn is_admitted(&self) -> bool {
        self.links.iter().any(|(_, link)| link.is_welcomed() && !link.is_silent())
    }

    /// Whether several relays have been dialed in vain, so that only a controller may have a directory that works.
    pub fn are_relays_unreachable(&self) -> bool {
        !self.is_admitted() && self.have_dials_failed()
    }

    /// Whether streams are held without a relay, and have been for `min_duration` or since before a suspension.
    pub fn has_streams_without_relay(&self, now: Instant, min_duration: Duration) -> bool {
        let mut outages =
            self.engine.sessions.values().filter(|it| !it.streams.is_empty()).filter_map(|it| it.outage());
        // A failure is dated by its report, so the time in a suspension does not count toward the outage.
        let has_resumed = now - self.resumed_at < min_duration && self.resumed_at > Instant::ZERO;
        let are_dials_late = self.have_dials_failed() || now - self.resumed_at >= RESUMED_DIAL_TIMEOUT;
        !self.is_admitted() && outages.any(|it| now - it.failed_at >= min_duration || (has_resumed && are_dials_late))
    }

    /// A client without a link needs no quorum of refusals, because a renewal is harmless.
    pub fn needs_renewal(&self) -> bool {
        self.refusal()
            .or_else(|| self.entries.refusals.get_any().filter(|_| !self.is_admitted()))
            .is_some_and(is_outdated)
    }

    /// While `is_renewing`, no stream is refused for an outdated credential.
    pub fn set_renewing(&mut self, is_renewing: bool) {
        self.is_renewing = is_renewing;
    }

    pub(super) fn record_refusal_head(&mut self, signed: &SignedHead) {
        if signed.head.version > self.directory.version() && signed.verify(&self.directory.head().chain) {
            self.newer_controllers = Some(signed.head.controllers.clone());
        }
    }

    /// Returns the controllers of a directory that this client cannot fetch before it has renewed.
    pub fn take_newer_controllers(&mut self) -> Option<Vec<String>> {
        self.newer_controllers.take()
    }
}
