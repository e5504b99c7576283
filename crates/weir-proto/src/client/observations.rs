//! Collects what relays report about an interrupted session, as [`Observations`] for the reset rule.

use std::{collections::BTreeMap, time::Duration};

use rand::seq::IteratorRandom;
use weir_directory::{AdmissionError, Name, RelayStatus, StatusBody, StatusTable};

use super::Client;
use crate::{
    Instant,
    endpoint::{
        SessionKey,
        reset_rule::{DATING_ERROR, Observations, ShortageReport, find_relay_shortage},
    },
    gossip::get_uptime,
    link::{LinkHealth, LinkId},
    time::Backoff,
    wire::{Gossip, PATH_RELAY_COUNT, Reason},
};

/// The interval between queries is an eighth of the outage's age, within these bounds.
const MIN_POLL_INTERVAL: Duration = Duration::from_millis(300);
const MAX_POLL_INTERVAL: Duration = Duration::from_secs(2);
/// For a session whose streams have been reset, which only a connector waits for.
const MAX_CLOSED_POLL_INTERVAL: Duration = Duration::from_secs(30);
/// An answer counts for this long beyond the interval in which the next is requested.
const ANSWER_MARGIN: Duration = Duration::from_millis(1500);
/// After a longer time without an answer, the connector may have been back meanwhile.
const MAX_ANSWER_GAP: Duration = Duration::from_secs(10);
/// How many of the relays that a shortage report leaves out are dialed for each answer.
const SHORTAGE_CHECK_COUNT: usize = 2;

#[derive(Default)]
pub(super) struct RelayReports {
    /// The last answer on each link.
    answers: BTreeMap<LinkId, RelayReport>,
    /// These outlast the links.
    answer_times: BTreeMap<Name, Instant>,
}

impl RelayReports {
    fn is_refuted(&self, shortage: &ShortageReport) -> bool {
        self.answer_times.iter().any(|(relay, &answered_at)| shortage.is_refuted_by(relay, answered_at))
    }
}

struct RelayReport {
    received_at: Instant,
    shortage: Option<ShortageReport>,
    unreachable_relays: Vec<Name>,
}

/// One session's queries, and what the last answer said about its connector.
#[derive(Default)]
pub(super) struct ConnectorWatch {
    /// The connector's process, and when its first handshake finished.
    pub process: Option<(u64, Instant)>,
    /// The links whose relay has answered that the connector is absent, and will send a notification of any change.
    pub subscribed_links: Vec<LinkId>,
    poll_at: Instant,
    answered_at: Instant,
    presence: Presence,
    replica_only_since: Option<Instant>,
    /// A status that was signed after the failure has a replica. An older one may be that of a relay which has failed
    /// with the whole site.
    is_replica_confirmed: bool,
}

impl ConnectorWatch {
    /// Whether relays have lost the connector, and have had a replica since.
    pub fn is_replica_only(&self) -> bool {
        self.replica_only_since.is_some()
    }

    /// Whether no relay has the connector, so that a build would fail.
    pub fn is_connector_absent(&self) -> bool {
        matches!(self.presence, Presence::Unknown | Presence::Lost { .. })
    }
}

/// What the statuses say about a connector.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
enum Presence {
    #[default]
    Attached,
    /// No relay has it, and none has seen it leave.
    Unknown,
    /// No relay has it. `lost_at` is of its last link, and `is_closed` holds for all.
    Lost { lost_at: Instant, is_closed: bool },
    /// Another process has its name.
    Restarted,
}

/// The statuses of the relays that the entry relays can reach.
struct StatusView<'a> {
    now: Instant,
    statuses: &'a StatusTable,
    unreachable_relays: &'a [Name],
}

impl StatusView<'_> {
    fn get_signing_time(&self, name: &Name) -> Option<Instant> {
        self.statuses.get_signed(name.as_str(), get_uptime(self.now)).map(|(_, age)| self.now - age)
    }

    /// Iterates over the signing time and the body of each relay's status.
    fn select_relays(&self) -> impl Iterator<Item = (Instant, &RelayStatus)> {
        self.statuses.iter().filter(|status| !self.unreachable_relays.contains(&status.name)).filter_map(|status| {
            let StatusBody::Relay(body) = &status.body else { return None };
            Some((self.get_signing_time(&status.name)?, body))
        })
    }

    fn is_attached(&self, connector: &Name, signed_since: Instant) -> bool {
        self.select_relays().any(|(time, body)| time >= signed_since && body.connector_rtts.contains_key(connector))
    }

    /// `process` has run at `process_seen_at`, and has answered a message that was sent at `answered_at`.
    fn find_presence(
        &self,
        connector: &Name,
        (process, process_seen_at): (u64, Instant),
        answered_at: Instant,
    ) -> Presence {
        let signed_at = self.get_signing_time(connector).unwrap_or_default();
        if let Some(StatusBody::Connector(body)) = self.statuses.get(connector.as_str()).map(|status| &status.body)
            && body.process != process
            && signed_at > process_seen_at
        {
            return Presence::Restarted;
        }
        if self.is_attached(connector, Instant::ZERO) {
            return Presence::Attached;
        }
        let losses = self.select_relays().filter_map(|(time, body)| {
            let loss = body.lost_connectors.get(connector)?;
            Some((time - Duration::from_millis(loss.age_ms.into()), loss.is_closed))
        });
        // A relay remembers a loss although the connector has worked since, through others.
        let losses: Vec<_> =
            losses.filter(|&(lost_at, _)| lost_at + DATING_ERROR >= signed_at.max(answered_at)).collect();
        let is_closed = losses.iter().all(|&(_, is_closed)| is_closed);
        losses.into_iter().max().map_or(Presence::Unknown, |(lost_at, _)| Presence::Lost { lost_at, is_closed })
    }
}

impl Client {
    /// The entry relay of `link` has answered a query for `sites`, and its statuses have been stored.
    pub(super) fn record_observations(&mut self, now: Instant, link: LinkId, sites: &[Name], answer: &Gossip) {
        let Some(relay) = self.links.get(link).map(|link| link.peer().name.clone()) else { return };
        let shortage = answer.relay_shortage.clone().map(|shortage| ShortageReport::new(now, shortage));
        let unreachable_relays = answer.unreachable_relays.as_slice();
        self.relay_reports.answer_times.insert(relay.clone(), now);
        // A relay behind a partition would not learn of the connector's return.
        let is_informed = |&key: &SessionKey| {
            answer.query_sites.contains(&self.sessions[key].route.site)
                && (!self.is_cut_off(now, key, &relay) || self.is_site_unreachable(now, key))
        };
        let subscribed_sessions: Vec<_> = self.sessions.keys().filter(is_informed).collect();
        shortage.iter().for_each(|shortage| self.check_shortage(now, shortage));
        let reports = &mut self.relay_reports.answers;
        reports.retain(|&id, _| self.links.get(id).is_some());
        reports.insert(link, RelayReport { received_at: now, shortage, unreachable_relays: unreachable_relays.into() });
        let view = StatusView { now, statuses: &self.statuses, unreachable_relays };
        for (key, state) in &mut self.sessions {
            let (session, watch) = (&self.engine.sessions[key], &mut state.watch);
            let (Some(outage), Some(connector), Some(process)) = (session.outage(), &session.peer, watch.process)
            else {
                continue;
            };
            self.session_timers.schedule(key, &mut state.queued_deadline, now);
            if !sites.contains(&state.route.site) {
                continue;
            }
            let was_absent = watch.is_connector_absent();
            watch.presence = view.find_presence(connector, process, outage.answered_at.max(process.1));
            if was_absent && !watch.is_connector_absent() {
                state.retries.backoff = Backoff::default();
            }
            let is_absent = watch.is_connector_absent();
            watch.subscribed_links.retain(|&other| is_absent && other != link && self.links.get(other).is_some());
            watch.subscribed_links.extend((is_absent && subscribed_sessions.contains(&key)).then_some(link));
            let replicas = self.directory.mesh().get_connectors(&state.route.site);
            let has_replica = |signed_since| replicas.iter().any(|replica| view.is_attached(replica, signed_since));
            let is_replica_only = watch.is_connector_absent() && has_replica(Instant::ZERO);
            watch.is_replica_confirmed = has_replica(outage.failed_at);
            let since = watch.replica_only_since.filter(|_| now - watch.answered_at < MAX_ANSWER_GAP);
            let first_time = if session.is_parked() { now } else { outage.failed_at };
            watch.replica_only_since = is_replica_only.then(|| since.unwrap_or(first_time));
            watch.answered_at = now;
        }
    }

    /// Ends the subscriptions on `link`. Sessions that nothing waits for ask again a little later, since all of the site's
    /// clients get the notification at once.
    pub(super) fn handle_notification(&mut self, now: Instant, link: LinkId) {
        for (key, state) in self.sessions.iter_mut().filter(|(_, it)| it.watch.subscribed_links.contains(&link)) {
            let is_awaited = self.engine.sessions[key].has_undelivered_data();
            let poll_at = now + if is_awaited { Duration::ZERO } else { self.engine.get_idle_delay(now, key, now) };
            state.watch.subscribed_links.retain(|&other| other != link);
            state.watch.poll_at = poll_at;
            self.session_timers.schedule(key, &mut state.queued_deadline, poll_at);
        }
        self.entries.invalidate_link(link);
    }

    /// Whether the session builds no circuit until a notification or an answer shows its connector.
    pub(super) fn is_awaiting_connector(&self, key: SessionKey) -> bool {
        self.sessions[key].watch.subscribed_links.iter().any(|&link| !self.is_link_silent(link))
    }

    /// Dials relays that `shortage` leaves out. One that answers shows a partition, for which no stream is reset.
    fn check_shortage(&mut self, now: Instant, shortage: &ShortageReport) {
        let is_at_risk = self.engine.sessions.values().any(|it| it.outage().is_some() && !it.streams.is_empty());
        if !is_at_risk || self.relay_reports.is_refuted(shortage) {
            return;
        }
        let relays = self.directory.enrolled_relays().map(|(name, _)| name).filter(|name| {
            !shortage.is_working(name) && !self.entries.contains_relay(name) && self.health.is_dial_due(now, name)
        });
        for name in relays.cloned().sample(&mut self.rng, SHORTAGE_CHECK_COUNT) {
            self.request_entry(now, &name);
        }
    }

    /// Forgets what was observed in the outage that has just ended.
    pub(super) fn clear_observations(&mut self, key: SessionKey) {
        let watch = &mut self.sessions[key].watch;
        *watch = ConnectorWatch { process: watch.process, ..ConnectorWatch::default() };
    }

    fn get_poll_interval(&self, now: Instant, key: SessionKey) -> Duration {
        let session = &self.engine.sessions[key];
        let age = session.outage().map_or(Duration::ZERO, |outage| now - outage.failed_at);
        (age / 8)
            .clamp(MIN_POLL_INTERVAL, if session.is_closed() { MAX_CLOSED_POLL_INTERVAL } else { MAX_POLL_INTERVAL })
    }

    /// Asks the entry relays what they know of the session's outage. Returns when to ask again.
    pub(super) fn request_observations(&mut self, now: Instant, key: SessionKey) -> Instant {
        let (session, state) = (&self.engine.sessions[key], &self.sessions[key]);
        let Some(outage) = session.outage().filter(|_| !session.streams.is_empty()) else { return Instant::NEVER };
        // Each entry relay is asked, so that none can withhold the notification alone.
        let heard =
            self.links.iter().filter(|(_, it)| it.is_welcomed() && it.get_health(now) == LinkHealth::Responsive);
        let unsubscribed: Vec<_> =
            heard.map(|(id, _)| id).filter(|it| !state.watch.subscribed_links.contains(it)).collect();
        // A row of the reset rule counts only while answers keep confirming it.
        let has_reset_row = state.watch.is_replica_only()
            || matches!(state.watch.presence, Presence::Lost { is_closed: true, .. })
            || self.relay_reports.answers.values().any(|it| it.shortage.is_some());
        if unsubscribed.is_empty() && self.is_awaiting_connector(key) && (session.is_closed() || !has_reset_row) {
            return Instant::NEVER;
        }
        if now < state.watch.poll_at {
            return state.watch.poll_at;
        }
        // A build that fails asks for statuses itself, and on a slow link further answers would delay one that does not.
        let is_connector_in_doubt = state.watch.is_connector_absent()
            || (outage.cause.reason == Reason::ConnectorLinkLost && !session.is_parked())
            || (state.builds.is_empty() && (session.is_parked() || session.is_closed()));
        let links = match state.watch.is_connector_absent() && !unsubscribed.is_empty() {
            true => unsubscribed,
            false => is_connector_in_doubt.then(|| self.select_any_entry(now)).flatten().into_iter().collect(),
        };
        for link in links {
            self.entries.request_statuses(now, link, &state.route.site, MIN_POLL_INTERVAL / 2);
        }
        // Only a network with at most one relay to spare can be short of relays unnoticed.
        let unreachable_count = self.relay_reports.answers.values().map(|it| it.unreachable_relays.len()).max();
        if !session.is_closed()
            && self.directory.enrolled_relays().nth(PATH_RELAY_COUNT + 1 + unreachable_count.unwrap_or(0)).is_none()
        {
            self.entries.request_directories(None);
        }
        let poll_at = now + self.get_poll_interval(now, key);
        self.sessions[key].watch.poll_at = poll_at;
        poll_at
    }

    pub(super) fn collect_observations(&self, now: Instant, key: SessionKey) -> Observations {
        let (session, watch) = (&self.engine.sessions[key], &self.sessions[key].watch);
        let is_revoked = session.subflows.is_empty() && self.refusal() == Some(AdmissionError::Revoked);
        let end_reason = is_revoked
            .then_some(Reason::Refused(AdmissionError::Revoked))
            .or((watch.presence == Presence::Restarted).then_some(Reason::StreamUnknown));
        if session.is_closed() {
            return Observations { end_reason, ..Observations::default() };
        }
        let oldest_time = now - (self.get_poll_interval(now, key) + ANSWER_MARGIN);
        let heard =
            self.links.iter().filter(|(_, it)| it.is_welcomed() && it.get_health(now) == LinkHealth::Responsive);
        let (heard_links, heard_relays): (Vec<_>, Vec<_>) = heard.map(|(id, link)| (id, &link.peer().name)).unzip();
        let reports = heard_links.iter().filter_map(|id| self.relay_reports.answers.get(id));
        let has_spare_relay = self.directory.enrolled_relays().nth(PATH_RELAY_COUNT).is_some();
        let shortages = reports.map(|report| {
            let shortage = report.shortage.as_ref().filter(|_| report.received_at >= oldest_time);
            shortage.filter(|shortage| !has_spare_relay || !self.relay_reports.is_refuted(shortage))
        });
        let is_current = watch.answered_at >= oldest_time;
        Observations {
            end_reason,
            relay_shortage_since: find_relay_shortage(&heard_relays, shortages, has_spare_relay),
            connector_closed_at: match watch.presence {
                Presence::Lost { lost_at, is_closed: true } if is_current => Some(lost_at),
                _ => None,
            },
            replica_only_since: watch.replica_only_since.filter(|_| is_current && watch.is_replica_confirmed),
        }
    }
}
