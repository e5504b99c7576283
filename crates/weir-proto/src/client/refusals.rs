//! Decides when the network has refused this client's credential.
//!
//! A teardown's reporter is not authenticated, so each refusal counts for the entry relay that delivered it.

use std::{collections::BTreeMap, time::Duration};

use weir_directory::{AdmissionError, Name};

use crate::{Instant, wire::Reason};

/// One relay with a wrong clock or directory must not end anything. Every network has this many relays.
pub(super) const REFUSAL_QUORUM: usize = 3;
/// A relay that admits the client this soon after another's refusal may not have heard of a revocation yet.
const RECENT_TIME: Duration = Duration::from_secs(2);

pub(super) fn is_outdated(error: AdmissionError) -> bool {
    Reason::Refused(error).is_outdated_credential()
}

#[derive(Debug, Default)]
pub(super) struct Refusals {
    by_relay: BTreeMap<Name, (AdmissionError, Instant)>,
    /// A connector has asked for a newer credential. A renewal is harmless, so this needs no quorum.
    outdated: Option<AdmissionError>,
}

impl Refusals {
    pub fn record_refusal(&mut self, now: Instant, entry: &Name, error: AdmissionError, is_from_connector: bool) {
        self.by_relay.insert(entry.clone(), (error, now));
        if is_from_connector && matches!(error, AdmissionError::Expired | AdmissionError::RetiredKey) {
            self.outdated = Some(error);
        }
    }

    pub fn record_admission(&mut self, now: Instant, entry: &Name) {
        self.by_relay.retain(|name, &mut (error, refused_at)| {
            name != entry && error == AdmissionError::Revoked && now - refused_at < RECENT_TIME
        });
        self.outdated = None;
    }

    pub fn get_verdict(&self) -> Option<AdmissionError> {
        self.get_quorum_error().or(self.outdated)
    }

    fn get_quorum_error(&self) -> Option<AdmissionError> {
        let errors = self.by_relay.values().map(|&(error, _)| error);
        let has_quorum = |error: &AdmissionError| errors.clone().filter(|it| it == error).count() >= REFUSAL_QUORUM;
        errors.clone().find(has_quorum)
    }

    /// The verdict, or else what one relay has said.
    pub fn get_any(&self) -> Option<AdmissionError> {
        self.get_verdict().or(self.by_relay.values().next().map(|&(error, _)| error))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn get_name(index: usize) -> Name {
        format!("relay-{index}").parse().unwrap()
    }

    #[test]
    fn one_relay_makes_no_quorum() {
        let (mut refusals, now) = (Refusals::default(), Instant::ZERO);
        (0..5).for_each(|_| refusals.record_refusal(now, &get_name(0), AdmissionError::Revoked, true));
        assert_eq!(refusals.get_verdict(), None);
    }

    #[test]
    fn a_relay_that_learns_of_a_revocation_late_does_not_hide_it() {
        let (mut refusals, now) = (Refusals::default(), Instant::ZERO);
        refusals.record_refusal(now, &get_name(0), AdmissionError::Revoked, false);
        refusals.record_admission(now, &get_name(1));
        (1..3).for_each(|index| refusals.record_refusal(now, &get_name(index), AdmissionError::Revoked, false));
        assert_eq!(refusals.get_verdict(), Some(AdmissionError::Revoked));
        refusals.record_admission(now + RECENT_TIME, &get_name(3));
        assert_eq!(refusals.get_any(), None);
    }
}
