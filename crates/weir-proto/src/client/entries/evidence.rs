//! The evidence that a session has no path. Only that resets its streams before the roaming timeout.
//!
//! Silence alone is no evidence, because this client's own sleep, queue or new address causes it too. Relays report
//! each other's failures and a connector's, and no fault of the access network produces such a report.

use std::{collections::BTreeMap, time::Duration};

use weir_directory::{Name, Status, StatusBody, path::Path};

use super::Entry;
use crate::{
    Instant,
    client::Client,
    endpoint::{
        SessionKey,
        expiry::{
            EVIDENCE_LIFETIME, MAX_DETECTION_DELAY, PATH_RELAY_COUNT, RESUME_TIMEOUT, SURVIVAL_EXTENSION,
            has_enough_relays,
        },
    },
    gossip::get_uptime,
    link::{Link, LinkHealth, LinkId},
    wire::{Reason, Teardown},
};

/// How often a client asks for the status of a connector that has lost a link.
const STATUS_POLL_INTERVAL: Duration = Duration::from_millis(300);
/// A relay whose state decides a reset is probed when its last answer is this old.
const PROBE_INTERVAL: Duration = Duration::from_secs(1);
/// The client and the connector date one failure up to this far apart.
const DATING_ERROR: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct RelayReports {
    /// The relays that the last gossip listed as unreachable, and when it arrived.
    unreachable: (Vec<Name>, Instant),
    /// By the relay that was reported: the reporter, and when the report arrived.
    failed_links: BTreeMap<Name, (Option<Name>, Instant)>,
    /// By relay: when the last handshake that it has answered was sent.
    answered_at: BTreeMap<Name, Instant>,
}

impl Client {
    pub(super) fn record_unreachable_relays(&mut self, now: Instant, id: LinkId, relays: &[Name]) {
        let reporter = self.links.get(id).map(|link| link.peer().name.clone());
        relays.iter().for_each(|relay| self.record_failed_link(now, reporter.clone(), relay));
        self.entries.reports.unreachable = (relays.to_vec(), now);
    }

    fn record_failed_link(&mut self, now: Instant, reporter: Option<Name>, relay: &Name) {
        if self.directory.get_node(relay.as_str()).is_some() {
            self.entries.reports.failed_links.insert(relay.clone(), (reporter, now));
        }
    }

    /// Records what the teardown of one of the session's circuits says about relays and the connector. `path` is
    /// `None` for a circuit that was still being built.
    pub(in crate::client) fn record_evidence(
        &mut self,
        now: Instant,
        key: SessionKey,
        path: Option<&Path>,
        teardown: &Teardown,
    ) {
        // No path starts at the only relay that the connector is attached to, but one may start at another.
        let connector = self.engine.sessions[key].peer.as_ref();
        if teardown.reason == Reason::SiteOffline
            && self.get_attached_connectors(&self.sessions[key].route.site).any(|name| Some(name) == connector)
        {
            return;
        }
        let cause = self.engine.sessions[key].outage.as_ref().map(|outage| &outage.cause);
        let is_reporter_failing = cause.is_some_and(|cause| {
            cause.reason != Reason::ConnectorLinkLost
                && [&cause.reporter, &cause.neighbor].contains(&&teardown.reporter)
        });
        // A relay that drops large packets silences every link that carries data, and answers each new dial.
        if teardown.reason == Reason::RelayLinkLost {
            let mut ends = teardown.reporter.iter().chain(&teardown.neighbor);
            self.entries.reconnection.take_if(|(relay, _)| ends.any(|end| end == relay));
        }
        let state = &mut self.sessions[key];
        match (teardown.reason, &teardown.neighbor) {
            (Reason::RelayLinkLost | Reason::RelayUnreachable, Some(relay)) => {
                self.record_failed_link(now, teardown.reporter.clone(), relay);
            }
            // Any relay of the path may have altered or withheld cells.
            (Reason::IntegrityFailure | Reason::Protocol(_) | Reason::Timeout, _) => {
                path.iter().flat_map(|path| &path.relays).for_each(|relay| self.record_failed_link(now, None, relay));
            }
            // The relay whose other link began the outage explains this loss too. The report can come too close to the
            // deadline for the connector's status to refute it.
            (Reason::ConnectorLinkLost, _) if is_reporter_failing => {}
            (Reason::ConnectorLinkLost | Reason::StreamUnknown, _) => state.connector_lost_at = Some(now),
            // The first build may have followed an outdated status.
            (Reason::ConnectorNotAttached | Reason::SiteOffline, _) if state.backoff.failure_count() > 0 => {
                state.connector_lost_at = Some(now);
            }
            // Until the credential is renewed, this client is as good as offline.
            (reason, _) if reason.is_outdated_credential() => self.entries.offline_at = now,
            (Reason::Refused(_), _) => state.connector_lost_at = Some(now),
            _ => {}
        }
    }

    /// Whether reports of the last `EVIDENCE_LIFETIME` leave the session no path.
    pub(in crate::client) fn is_path_ruled_out(&self, now: Instant, key: SessionKey) -> bool {
        self.is_connector_lost(now, key)
            || !has_enough_relays(&self.list_working_relays(now), self.select_failed_links(now))
    }

    /// Iterates over the reporter and the reported relay of each link that has failed within `EVIDENCE_LIFETIME`.
    pub(super) fn select_failed_links(&self, now: Instant) -> impl Iterator<Item = (Option<&Name>, &Name)> {
        let failed_links = self.entries.reports.failed_links.iter();
        let recent = failed_links.filter(move |(_, (_, reported_at))| now - *reported_at < EVIDENCE_LIFETIME);
        recent.map(|(relay, (reporter, _))| (reporter.as_ref(), relay))
    }

    /// `relay` has answered a handshake or a dial that was sent at `sent_at`.
    pub(in crate::client) fn record_relay_answer(&mut self, relay: Name, sent_at: Instant) {
        let time = self.entries.reports.answered_at.entry(relay).or_default();
        *time = sent_at.max(*time);
    }

    /// Asks the relays for signs of life while too few seem to work, and extends the hold if three answer.
    pub(in crate::client) fn check_degraded_relays(&mut self, now: Instant, key: SessionKey) {
        let Some(outage) = &self.engine.sessions[key].outage else { return };
        let relays = self.list_reachable_relays(now);
        if relays.len() != PATH_RELAY_COUNT || !self.is_online() {
            return;
        }
        let is_implicated = |name: &&Name| {
            outage.cause.neighbor.as_ref() == Some(name)
                || !self.list_working_relays(now).contains(name)
                || self.select_failed_links(now).any(|(reporter, relay)| reporter == Some(name) || relay == *name)
        };
        let implicated: Vec<_> = relays.into_iter().filter(is_implicated).cloned().collect();
        let worked_at = implicated.iter().map(|name| self.get_relay_answer_time(name)).min();
        implicated.iter().for_each(|name| self.probe_relay(now, name));
        if let Some(worked_at) = worked_at
            && self.is_path_ruled_out(now, key)
            && !self.is_connector_lost(now, key)
            && let Some(outage) = &mut self.engine.sessions[key].outage
        {
            outage.extend_hold_for_degraded_relay(worked_at);
        }
    }

    /// Returns when the last ping, handshake or dial that `relay` has answered was sent.
    fn get_relay_answer_time(&self, relay: &Name) -> Instant {
        let links = self.links.iter().filter(|(_, link)| link.peer().name == *relay);
        let ping_times = links.filter_map(|(_, link)| link.get_answered_ping_time());
        ping_times.chain(self.entries.reports.answered_at.get(relay).copied()).max().unwrap_or_default()
    }

    fn probe_relay(&mut self, now: Instant, relay: &Name) {
        if now - self.get_relay_answer_time(relay) < PROBE_INTERVAL {
            return;
        }
        for entry in self.entries.list.iter().filter(|entry| entry.name == *relay) {
            self.links.check_liveness(now, entry.link);
        }
        if self.may_dial(now, relay) || self.is_dialing_relay(relay) {
            self.request_entry(now, relay);
        }
    }

    fn list_working_relays(&self, now: Instant) -> Vec<&Name> {
        let mut relays = self.list_reachable_relays(now);
        relays.retain(|name| !self.entries.list.iter().any(|it| it.name == **name && self.has_entry_failed(now, it)));
        relays
    }

    /// Returns the relays that neither drain nor are unreachable for other relays.
    fn list_reachable_relays(&self, now: Instant) -> Vec<&Name> {
        let (unreachable, listed_at) = &self.entries.reports.unreachable;
        // An entry relay that cannot reach another of this client's entries may itself be the one that is cut off.
        let is_refuting =
            |link: &Link<_>| link.get_health(now) == LinkHealth::Responsive && unreachable.contains(&link.peer().name);
        let is_list_valid =
            now - *listed_at < EVIDENCE_LIFETIME && !self.links.iter().any(|(_, link)| is_refuting(link));
        let is_working = |name: &&Name| {
            !(is_list_valid && unreachable.contains(name))
                && self.statuses.get(name.as_str()).is_none_or(|status| !status.is_draining)
        };
        self.directory.enrolled_relays().map(|(name, _)| name).filter(is_working).collect()
    }

    /// Whether the session's connector is reported lost, and has not said since that it has lost only a link.
    pub(in crate::client) fn is_connector_lost(&self, now: Instant, key: SessionKey) -> bool {
        let session = &self.engine.sessions[key];
        let (Some(connector), Some(outage)) = (&session.peer, &session.outage) else { return false };
        let survived_at = self.statuses.get_signed(connector.as_str(), get_uptime(now)).and_then(|(signed, age)| {
            let StatusBody::Connector(body) = &signed.status.body else { return None };
            (body.extensions.contains_key(&SURVIVAL_EXTENSION) && now - age + DATING_ERROR >= outage.failed_at)
                .then_some(now - age)
        });
        // A report from before the outage concerns one link, since the session has worked after it.
        let is_evidence = |lost_at: Instant| {
            now - lost_at < EVIDENCE_LIFETIME
                && lost_at + DATING_ERROR >= outage.failed_at
                && survived_at.is_none_or(|time| lost_at > time + RESUME_TIMEOUT)
        };
        self.directory.get_node(connector.as_str()).is_none()
            || self.sessions[key].connector_lost_at.is_some_and(is_evidence)
            || (self.sessions[key].backoff.failure_count() > 0
                && self.have_last_relays_failed(now, connector)
                && is_evidence(now))
    }

    /// Whether only failed relays list the connector. Their statuses do so until they expire, even if it is dead too.
    fn have_last_relays_failed(&self, now: Instant, connector: &Name) -> bool {
        let is_attached = |status: &&Status| matches!(&status.body, StatusBody::Relay(relay) if relay.connector_rtts.contains_key(connector));
        let has_failed = |status: &Status| {
            self.entries.reports.failed_links.get(&status.name).is_some_and(|&(_, time)| {
                now - time < EVIDENCE_LIFETIME && self.get_relay_answer_time(&status.name) < time
            })
        };
        let mut last_relays = self.statuses.iter().filter(is_attached).peekable();
        last_relays.peek().is_some() && last_relays.all(has_failed)
    }

    /// Requests the status that would show that a connector which is reported lost still holds the session.
    pub(in crate::client) fn poll_lost_connector(&mut self, now: Instant, key: SessionKey) {
        if self.is_connector_lost(now, key)
            && let Some(link) = self.select_any_entry(now)
        {
            self.entries.request_statuses(now, link, &self.sessions[key].route.site, STATUS_POLL_INTERVAL);
        }
    }

    /// Notes for each late link since when this client's network is known to work: another link has answered a later
    /// ping. After a longer wait than `MAX_DETECTION_DELAY`, a queue or TCP's backoff explains the silence as well.
    pub(super) fn compare_entries(&mut self, now: Instant) {
        let responsive = self.links.iter().filter(|(_, link)| link.get_health(now) == LinkHealth::Responsive);
        let answered_at = responsive.filter_map(|(_, link)| link.get_answered_ping_time()).max();
        let offline_at = self.entries.get_offline_time();
        for entry in &mut self.entries.list {
            let pinged_at = now - self.links.get(entry.link).map_or(Duration::ZERO, |link| link.get_ping_age(now));
            let first_time = (now - pinged_at <= MAX_DETECTION_DELAY).then_some(now);
            let is_isolated = entry.is_late && answered_at >= Some(pinged_at) && offline_at < pinged_at;
            entry.isolated_since = entry.isolated_since.or(first_time).filter(|_| is_isolated);
        }
    }

    /// Whether the entry relay has been silent through a period in which the network worked, and that is long enough for
    /// a retransmission or a new dial. Without a second circuit, other relays would report it too late.
    fn has_entry_failed(&self, now: Instant, entry: &Entry) -> bool {
        let links = || self.links.iter().map(|(_, link)| link).filter(|link| link.is_connected());
        let get_timeout = || self.entries.last_dial_time.max(2 * links().map(Link::rtt).max().unwrap_or_default());
        entry.isolated_since.is_some_and(|since| now - since > get_timeout())
            && links().filter(|link| link.peer().name == entry.name).all(Link::is_silent)
    }
}
