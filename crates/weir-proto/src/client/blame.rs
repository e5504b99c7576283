//! Works out from a teardown which relays and connectors to avoid.

use std::time::Duration;

use weir_directory::{Name, path::Path};

use super::{Client, requests::OPEN_TIMEOUT};
use crate::{
    Instant,
    wire::{Reason, Teardown, Violation},
};

pub(super) const FAILURE_PENALTY: Duration = Duration::from_secs(20);
pub(super) const SHORT_PENALTY: Duration = Duration::from_secs(3);

impl Client {
    /// A relay that cannot hear reports each of its neighbors. Returns whether a third relay has just reported this
    /// teardown's reporter, and otherwise remembers the teardown's link.
    fn is_reporter_suspect(&mut self, now: Instant, teardown: &Teardown) -> bool {
        let (Some(reporter), Some(neighbor)) = (&teardown.reporter, &teardown.neighbor) else { return false };
        let is_suspect = self.is_penalized(now, reporter)
            && self
                .last_failed_link
                .as_ref()
                .is_some_and(|(last_reporter, blamed)| blamed == reporter && last_reporter != neighbor);
        if !is_suspect {
            self.last_failed_link = Some((reporter.clone(), neighbor.clone()));
        }
        is_suspect
    }

    /// Whether the teardown's reporter has just lost a different neighbor too, which points at the reporter itself.
    fn has_reported_another(&self, now: Instant, teardown: &Teardown) -> bool {
        self.last_failed_link.as_ref().is_some_and(|(last_reporter, blamed)| {
            teardown.reporter.as_ref() == Some(last_reporter)
                && teardown.neighbor.as_ref() != Some(blamed)
                && self.is_penalized(now + FAILURE_PENALTY - SHORT_PENALTY, blamed)
        })
    }

    /// Decides which nodes to avoid for a while.
    pub(super) fn assign_blame(&mut self, now: Instant, path: Option<&Path>, teardown: &Teardown) {
        // A query returns only the relays that lead to the site, so nothing would replace this outdated status.
        if let (Reason::ConnectorNotAttached, Some(reporter)) = (teardown.reason, &teardown.reporter)
            && !self.entries.contains_relay(reporter)
        {
            self.statuses.remove(reporter);
        }
        // An entry relay that has been revoked reaches no other, and only another entry has the directory that says so.
        if teardown.reason == Reason::RelayUnreachable && teardown.reporter.as_ref() == path.map(|it| &it.relays[0]) {
            self.entries.request_directories(teardown.reporter.as_ref());
        }
        if let (Reason::RelayUnreachable, Some(path), Some(relay)) = (teardown.reason, path, &teardown.neighbor)
            && path.relays.contains(relay)
        {
            self.isolation.record_failure(now, &path.relays[0], relay);
        }
        // The penalty can end before the session's next build, which would then take the same shortest path.
        if let (Reason::Busy | Reason::BufferLimit, Some(reporter)) = (teardown.reason, &teardown.reporter)
            && path.is_some_and(|path| path.relays[1..].contains(reporter))
        {
            self.suspects.insert(reporter.clone(), now + OPEN_TIMEOUT);
        }
        // A stalled build extends the penalties of the relays on its way. That guess must not outrank a later report.
        if teardown.reason == Reason::RelayUnreachable && teardown.neighbor.is_some() {
            self.penalties.values_mut().for_each(|until| *until = (now + FAILURE_PENALTY - SHORT_PENALTY).min(*until));
        }
        let (suspects, duration): (Vec<&Name>, _) = match teardown.reason {
            Reason::RelayLinkLost | Reason::ConnectorLinkLost if self.has_reported_another(now, teardown) => {
                (teardown.reporter.iter().collect(), FAILURE_PENALTY)
            }
            // This client's own outage explains the silence. A penalty would cancel the builds that cross the relay.
            Reason::ClientLinkSilent if self.get_last_silence() > now - teardown.silence() => return,
            // Only a closed link gets here. While a silent one is open, path selection sees it directly.
            Reason::ClientLinkSilent if self.is_online() => (teardown.neighbor.iter().collect(), SHORT_PENALTY),
            Reason::RelayLinkLost if self.is_reporter_suspect(now, teardown) => {
                (teardown.neighbor.iter().collect(), FAILURE_PENALTY / 2)
            }
            Reason::RelayLinkLost | Reason::RelayUnreachable | Reason::InvalidNextHop => {
                (teardown.neighbor.iter().collect(), FAILURE_PENALTY)
            }
            Reason::ConnectorLinkLost | Reason::ConnectorNotAttached => {
                (teardown.reporter.iter().chain(&teardown.neighbor).collect(), SHORT_PENALTY)
            }
            // Among penalized relays a build takes the shortest penalty, so a lasting refusal must not keep a short one.
            Reason::BufferLimit | Reason::Draining
                if teardown.reporter.as_ref().is_some_and(|name| self.is_penalized(now, name)) =>
            {
                (teardown.reporter.iter().collect(), FAILURE_PENALTY)
            }
            Reason::Busy | Reason::BufferLimit | Reason::Refused(_) | Reason::Draining | Reason::IdentityLimit => {
                (teardown.reporter.iter().collect(), SHORT_PENALTY)
            }
            Reason::Timeout if teardown.neighbor.is_some() => (teardown.neighbor.iter().collect(), SHORT_PENALTY),
            // The pending update may have the reporter's new keys. Leaving the entry relay would start it again.
            Reason::Protocol(Violation::HandshakeFailed)
                if teardown.reporter.is_some() && self.is_directory_outdated() =>
            {
                (teardown.reporter.iter().collect(), FAILURE_PENALTY)
            }
            // Any relay on the path may be at fault.
            Reason::IntegrityFailure | Reason::Protocol(_) => {
                (path.into_iter().flat_map(|path| &path.relays).collect(), FAILURE_PENALTY)
            }
            Reason::Timeout => {
                let relays = path.into_iter().flat_map(|path| &path.relays);
                return self.suspects.extend(relays.map(|relay| (relay.clone(), now + FAILURE_PENALTY)));
            }
            _ => return,
        };
        for name in suspects {
            if self.directory.get_node(name.as_str()).is_some() {
                self.penalize(name, now + duration);
            }
            if self.entries.contains_relay(name) {
                self.request_tick();
            }
        }
    }
}
