//! The work that concerns every client link or every circuit. Each round does one batch of each pending sweep.

use std::time::Duration;

use weir_directory::{AdmissionError, Role};

use super::{CircuitKey, Relay, shedding::Shedding};
use crate::{
    Instant, KeySweep,
    link::{LinkId, credit::Pressure},
    wire::{Lane, Notice},
};

/// A client that is only late answers within this time of the report of its silence.
const SILENCE_MARGIN: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Sweeps {
    pub revocation: KeySweep<LinkId>,
    pub expiry: KeySweep<LinkId>,
    pub drain: KeySweep<CircuitKey>,
    load: KeySweep<CircuitKey>,
    /// What the current pass of `load` has been started for, and what it has found.
    shedding: Option<Shedding>,
    silent_circuits: Option<Vec<(usize, CircuitKey)>>,
}

impl Sweeps {
    pub fn is_pending(&self) -> bool {
        self.revocation.is_pending() || self.expiry.is_pending() || self.drain.is_pending() || self.load.is_pending()
    }
}

impl Relay {
    /// Runs once a second, and does nothing unless the relay is hot or short of memory.
    pub(super) fn start_load_sweep(&mut self) {
        if self.sweeps.load.is_pending() {
            return;
        }
        self.sweeps.shedding = self.plan_shedding();
        self.sweeps.silent_circuits = (self.shared.credit_pool.get_pressure() != Pressure::Low).then(Vec::new);
        if self.sweeps.shedding.is_some() || self.sweeps.silent_circuits.is_some() {
            self.sweeps.load.request_pass();
        }
    }

    pub(super) fn continue_sweeps(&mut self, now: Instant) {
        if !self.sweeps.is_pending() {
            return;
        }
        self.continue_revocation_sweep();
        self.continue_expiry_sweep();
        for key in self.sweeps.drain.take_batch(|| self.circuits.keys().collect()) {
            let Some(circuit) = self.circuits.get(key) else { continue };
            self.links.send_notice(circuit.previous, Notice::Draining { hop_index: circuit.hop_index });
        }
        self.continue_load_sweep(now);
    }

    pub(super) fn continue_revocation_sweep(&mut self) {
        let ids = self.sweeps.revocation.take_batch(|| self.link_states.keys().collect());
        self.close_revoked_links(ids);
    }

    fn continue_expiry_sweep(&mut self) {
        let (ids, unix_time) =
            (self.sweeps.expiry.take_batch(|| self.link_states.keys().collect()), self.shared.unix_time());
        ids.iter().for_each(|&id| self.update_bulk_reservation(id));
        let is_directory_expired = self.directory.as_ref().is_some_and(|it| unix_time >= it.head().expires_at);
        self.close_links_where(ids, |_, peer| match &peer.signed_credential {
            Some(signed) if unix_time >= signed.credential.expires_at => Some(AdmissionError::Expired),
            _ => (is_directory_expired && peer.role == Role::Client).then_some(AdmissionError::DirectoryExpired),
        });
    }

    fn continue_load_sweep(&mut self, now: Instant) {
        let keys = self.sweeps.load.take_batch(|| self.circuits.keys().collect());
        if let Some(mut shedding) = self.sweeps.shedding.take() {
            keys.iter().for_each(|&key| self.review_activity(now, key, &mut shedding));
            match self.sweeps.load.is_pending() {
                true => self.sweeps.shedding = Some(shedding),
                false => self.shed_circuits(now, shedding),
            }
        }
        if let Some(sizes) = &mut self.sweeps.silent_circuits {
            let circuits = keys.into_iter().filter_map(|key| Some((key, self.circuits.get(key)?)));
            let silent = circuits.filter(|(_, circuit)| now - circuit.client_silent_at >= SILENCE_MARGIN);
            let found = silent.map(|(key, circuit)| (circuit.count_queued_cells(), key));
            sizes.extend(found.filter(|&(cell_count, _)| cell_count > Lane::ALL.len()));
        }
        if let Some(sizes) = self.sweeps.silent_circuits.take_if(|_| !self.sweeps.load.is_pending()) {
            self.release_silent_circuits(sizes);
        }
    }
}
