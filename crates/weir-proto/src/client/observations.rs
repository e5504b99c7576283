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
    wire::{PATH_RELAY_COUNT, Reason, RelayShortage},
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
    pub(super) fn record_observations(
        &mut self,
        now: Instant,
        link: LinkId,
        sites: &[Name],
        shortage: Option<RelayShortage>,
        unreachable_relays: &[Name],
    ) {
        let shortage = shortage.map(|shortage| ShortageReport::new(now, shortage));
        if let Some(link) = self.links.get(link) {
            self.relay_reports.answer_times.insert(link.peer().name.clone(), now);
        }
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
        if now < state.watch.poll_at {
            return state.watch.poll_at;
        }
        // A build that fails asks for statuses itself, and on a slow link further answers would delay one that does not.
        let is_connector_in_doubt = state.watch.is_connector_absent()
            || (outage.cause.reason == Reason::ConnectorLinkLost && !session.is_parked())
            || (state.builds.is_empty() && (session.is_parked() || session.is_closed()));
        if is_connector_in_doubt && let Some(link) = self.select_any_entry(now) {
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
