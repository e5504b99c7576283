//! Collects what relays report about an interrupted session, as [`Observations`] for the reset rule.

use std::{collections::BTreeMap, time::Duration};

use rand::seq::IteratorRandom;
use weir_directory::{AdmissionError, Name, RelayStatus, StatusBody, StatusTable};

use super::{
    budget::MIN_DELAY,
    network::{Network, SiteTarget},
};
use crate::{
    Instant,
    endpoint::{
        Session,
        reset_rule::{DATING_ERROR, Observations, ShortageReport, find_relay_shortage},
    },
    gossip::get_uptime,
    link::{LinkHealth, LinkId},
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

    /// The relay of `link` has sent `answer`. If a stream `is_at_risk`, dials relays that a shortage leaves out. One that
    /// answers shows a partition, for which no stream is reset.
    pub fn record_answer(
        &mut self,
        now: Instant,
        network: &mut Network,
        link: LinkId,
        answer: &Gossip,
        is_at_risk: bool,
    ) {
        let Some(relay) = network.links.get(link).map(|link| link.peer().name.clone()) else { return };
        let shortage = answer.relay_shortage.clone().map(|shortage| ShortageReport::new(now, shortage));
        self.answer_times.insert(relay, now);
        if let Some(shortage) = shortage.as_ref().filter(|it| is_at_risk && !self.is_refuted(it)) {
            let relays = network.directory.enrolled_relays().map(|(name, _)| name).filter(|name| {
                !shortage.is_working(name)
                    && !network.entries.contains_relay(name)
                    && network.health.is_dial_due(now, name)
            });
            for name in relays.cloned().sample(&mut network.rng, SHORTAGE_CHECK_COUNT) {
                network.request_entry(now, &name);
            }
        }
        self.answers.retain(|&id, _| network.links.get(id).is_some());
        self.answers.insert(
            link,
            RelayReport { received_at: now, shortage, unreachable_count: answer.unreachable_relays.len() },
        );
    }

    /// Returns since when fewer than three relays have worked, by the answers from `oldest_time` on.
    fn find_shortage(&self, now: Instant, network: &Network, oldest_time: Instant) -> Option<Instant> {
        let (links, relays): (Vec<_>, Vec<_>) = select_heard_links(now, network).unzip();
        let has_spare_relay = network.directory.enrolled_relays().nth(PATH_RELAY_COUNT).is_some();
        // The dials that would refute a report have about a second, which is too short for a client that is itself late.
        let is_delayed =
            |&id: &LinkId| network.links.get(id).and_then(|it| it.get_excess_delay(now)) >= Some(MIN_DELAY);
        if has_spare_relay && (network.jitter.has_long_stall(now) || links.iter().all(is_delayed)) {
            return None;
        }
        let shortages = links.iter().filter_map(|id| self.answers.get(id)).map(|report| {
            let shortage = report.shortage.as_ref().filter(|_| report.received_at >= oldest_time);
            shortage.filter(|shortage| !has_spare_relay || !self.is_refuted(shortage))
        });
        find_relay_shortage(&relays, shortages, has_spare_relay)
    }
}

struct RelayReport {
    received_at: Instant,
    shortage: Option<ShortageReport>,
    unreachable_count: usize,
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

    /// Whether the session builds no circuit until a notification or an answer shows its connector.
    pub fn is_awaiting_connector(&self, network: &Network) -> bool {
        self.subscribed_links.iter().any(|&link| !network.is_link_silent(link))
    }

    /// Forgets what was observed in the outage that has just ended.
    pub fn clear_outage(&mut self) {
        *self = Self { process: self.process, ..Self::default() };
    }

    /// The relay of `link` has answered a query for the site of `session`. Returns whether its connector has returned.
    pub fn record_answer(
        &mut self,
        now: Instant,
        network: &Network,
        (link, answer): (LinkId, &Gossip),
        session: &Session,
        target: SiteTarget<'_>,
    ) -> bool {
        let (Some(outage), Some(connector), Some(process), Some(entry)) =
            (session.outage(), &session.peer, self.process, network.links.get(link))
        else {
            return false;
        };
        let view = StatusView { now, statuses: &network.statuses, unreachable_relays: &answer.unreachable_relays };
        let was_absent = self.is_connector_absent();
        self.presence = view.find_presence(connector, process, outage.answered_at.max(process.1));
        let is_absent = self.is_connector_absent();
        // A relay behind a partition would not learn of the connector's return.
        let is_subscribed = is_absent
            && answer.query_sites.contains(target.site)
            && (!network.is_cut_off(now, target, &entry.peer().name) || network.is_site_unreachable(now, target));
        self.subscribed_links.retain(|&other| is_absent && other != link && network.links.get(other).is_some());
        self.subscribed_links.extend(is_subscribed.then_some(link));
        let replicas = network.directory.mesh().get_connectors(target.site);
        let has_replica = |signed_since| replicas.iter().any(|replica| view.is_attached(replica, signed_since));
        self.is_replica_confirmed = has_replica(outage.failed_at);
        let since = self.replica_only_since.filter(|_| now - self.answered_at < MAX_ANSWER_GAP);
        let first_time = if session.is_parked() { now } else { outage.failed_at };
        self.replica_only_since = (is_absent && has_replica(Instant::ZERO)).then(|| since.unwrap_or(first_time));
        self.answered_at = now;
        was_absent && !is_absent
    }

    /// The relay of `link` has sent its notification. The next query is due at `poll_at`.
    pub fn end_subscription(&mut self, link: LinkId, poll_at: Instant) {
        self.subscribed_links.retain(|&other| other != link);
        self.poll_at = poll_at;
    }

    /// Asks the entry relays what they know of the outage of `session`. Returns when to ask again.
    pub fn request_answers(
        &mut self,
        now: Instant,
        network: &mut Network,
        reports: &RelayReports,
        (session, site): (&Session, &Name),
        has_build: bool,
    ) -> Instant {
        let Some(outage) = session.outage().filter(|_| !session.streams.is_empty()) else { return Instant::NEVER };
        // Each entry relay is asked, so that none can withhold the notification alone.
        let heard_links = select_heard_links(now, network).map(|(id, _)| id);
        let unsubscribed: Vec<_> = heard_links.filter(|it| !self.subscribed_links.contains(it)).collect();
        // A row of the reset rule counts only while answers keep confirming it.
        let has_reset_row = self.is_replica_only()
            || matches!(self.presence, Presence::Lost { is_closed: true, .. })
            || reports.answers.values().any(|it| it.shortage.is_some());
        if unsubscribed.is_empty() && self.is_awaiting_connector(network) && (session.is_closed() || !has_reset_row) {
            return Instant::NEVER;
        }
        if now < self.poll_at {
            return self.poll_at;
        }
        // The connector's loss would end the subflows.
        let is_queued = !session.subflows.is_empty() && network.get_overload_start(now).is_some();
        // A build that fails asks for statuses itself, and on a slow link further answers would delay one that does not.
        let is_connector_in_doubt = self.is_connector_absent()
            || (outage.cause.reason == Reason::ConnectorLinkLost && !session.is_parked())
            || (!has_build && !is_queued && (session.is_parked() || session.is_closed()));
        let links = match self.is_connector_absent() && !unsubscribed.is_empty() {
            true => unsubscribed,
            false => Vec::from_iter(is_connector_in_doubt.then(|| network.select_any_entry(now)).flatten()),
        };
        links.into_iter().for_each(|link| network.entries.request_statuses(now, link, site, MIN_POLL_INTERVAL / 2));
        // Only a network with at most one relay to spare can be short of relays unnoticed.
        let unreachable_count = reports.answers.values().map(|it| it.unreachable_count).max().unwrap_or(0);
        if !session.is_closed()
            && network.directory.enrolled_relays().nth(PATH_RELAY_COUNT + 1 + unreachable_count).is_none()
        {
            network.entries.request_directories(None);
        }
        self.poll_at = now + get_poll_interval(now, session);
        self.poll_at
    }

    pub fn collect_observations(
        &self,
        now: Instant,
        network: &Network,
        reports: &RelayReports,
        session: &Session,
    ) -> Observations {
        let is_revoked = session.subflows.is_empty() && network.refusal() == Some(AdmissionError::Revoked);
        let end_reason = is_revoked
            .then_some(Reason::Refused(AdmissionError::Revoked))
            .or((self.presence == Presence::Restarted).then_some(Reason::StreamUnknown));
        if session.is_closed() {
            return Observations { end_reason, ..Observations::default() };
        }
        let oldest_time = now - (get_poll_interval(now, session) + ANSWER_MARGIN);
        let is_current = self.answered_at >= oldest_time;
        Observations {
            end_reason,
            relay_shortage_since: reports.find_shortage(now, network, oldest_time),
            connector_closed_at: match self.presence {
                Presence::Lost { lost_at, is_closed: true } if is_current => Some(lost_at),
                _ => None,
            },
            replica_only_since: self.replica_only_since.filter(|_| is_current && self.is_replica_confirmed),
        }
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

fn select_heard_links(now: Instant, network: &Network) -> impl Iterator<Item = (LinkId, &Name)> {
    let heard =
        network.links.iter().filter(move |(_, it)| it.is_welcomed() && it.get_health(now) == LinkHealth::Responsive);
    heard.map(|(id, link)| (id, &link.peer().name))
}

fn get_poll_interval(now: Instant, session: &Session) -> Duration {
    let age = session.outage().map_or(Duration::ZERO, |outage| now - outage.failed_at);
    (age / 8).clamp(MIN_POLL_INTERVAL, if session.is_closed() { MAX_CLOSED_POLL_INTERVAL } else { MAX_POLL_INTERVAL })
}
