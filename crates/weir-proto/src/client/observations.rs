//! Gathers the evidence about an interrupted session that the reset rule needs, as [`Observations`].

use std::{collections::BTreeMap, time::Duration};

use weir_directory::{AdmissionError, Name};

use super::{
    budget::Priority,
    network::{Network, SiteTarget},
    presence::{KnownProcess, Presence, StatusView},
    relay_reports::RelayReports,
};
use crate::{
    Instant,
    endpoint::{
        Session,
        reset_rule::{DATING_ERROR, Evidence, Observations},
        timeouts::{RESUME_TIMEOUT, UNKNOWN_RTT},
    },
    gossip::REPLICA_STATUS_INTERVAL,
    link::LinkId,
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
/// An answer holds for this long beyond its query's round trip without queues.
const CONFIRMATION_MARGIN: Duration = Duration::from_millis(300);

/// One session's queries, and what the answers said about its connector.
#[derive(Default)]
pub(super) struct ConnectorWatch {
    pub process: Option<KnownProcess>,
    /// The links whose relay has answered that the connector is absent, and will send a notification of any change.
    pub subscribed_links: Vec<LinkId>,
    poll_at: Instant,
    answered_at: Instant,
    /// By the last answer on any link.
    presence: Presence,
    /// By the last answer on each link, with when its query was sent.
    answers: BTreeMap<LinkId, (Presence, Instant)>,
    has_replica: bool,
    /// The relays that have had a replica in every answer, while none had the connector.
    replica_relays: BTreeMap<Name, ReplicaPeriod>,
}

/// A relay that fails leaves a status behind, so a period needs a new one at both its ends.
#[derive(Debug, Clone, Copy)]
struct ReplicaPeriod {
    since: Instant,
    signed_at: Instant,
}

impl ConnectorWatch {
    /// Whether relays have lost the connector, and have had a replica since.
    pub fn is_replica_only(&self) -> bool {
        self.has_replica && self.is_connector_absent()
    }

    /// Whether no relay has the connector, so that a build would fail.
    pub fn is_connector_absent(&self) -> bool {
        self.presence.is_absent()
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
        self.presence = view.find_presence(connector, process, outage.answered_at.max(process.seen_at));
        let is_absent = self.is_connector_absent();
        // A relay behind a partition would not learn of the connector's return.
        let is_subscribed = is_absent
            && answer.query_sites.contains(target.site)
            && (!network.is_cut_off(now, target, &entry.peer().name) || network.is_site_unreachable(now, target));
        self.subscribed_links.retain(|&other| is_absent && other != link && network.links.get(other).is_some());
        self.subscribed_links.extend(is_subscribed.then_some(link));
        self.answers.retain(|&other, _| network.links.get(other).is_some());
        self.answers.insert(link, (self.presence, network.entries.get_query_time(link).unwrap_or_default()));
        let replicas = network.directory.mesh().get_connectors(target.site);
        let attachments: BTreeMap<_, _> = view.select_attachments(replicas).collect();
        self.has_replica = !attachments.is_empty();
        // An entry relay that is cut off from a relay does not know what that has.
        let is_continuous = is_absent && now - self.answered_at < MAX_ANSWER_GAP;
        self.replica_relays.retain(|relay, _| {
            is_continuous && (attachments.contains_key(relay) || answer.unreachable_relays.contains(relay))
        });
        let since = if session.is_parked() { now } else { outage.failed_at };
        for (relay, signed_at) in attachments {
            if is_absent && signed_at > outage.failed_at + DATING_ERROR {
                let period = ReplicaPeriod { since, signed_at };
                self.replica_relays.entry(relay.clone()).or_insert(period).signed_at = signed_at;
            }
        }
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
        let heard_links = network.select_heard_links(now).map(|(id, _)| id);
        let unsubscribed: Vec<_> = heard_links.filter(|it| !self.subscribed_links.contains(it)).collect();
        // A row of the reset rule counts only while answers keep confirming it.
        let has_reset_row = self.is_replica_only()
            || matches!(self.presence, Presence::Lost { is_closed: true, .. })
            || reports.has_shortage_report();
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
        let is_short =
            network.directory.mesh().relay_count() <= PATH_RELAY_COUNT + 1 + reports.get_max_unreachable_count();
        if !session.is_closed() && (is_short || is_shortage_likely(now, network, session)) {
            network.entries.request_directories(None);
        }
        self.poll_at = now + get_poll_interval(now, session);
        self.poll_at
    }

    /// Asks each heard relay once more when an inference is due, since only answers from that time confirm it. Returns
    /// when to continue.
    pub fn request_evidence(
        &self,
        now: Instant,
        network: &mut Network,
        reports: &RelayReports,
        (session, site): (&Session, &Name),
        observations: &Observations,
    ) -> Instant {
        let Some(outage) = session.outage() else { return Instant::NEVER };
        let mut next_time = Instant::NEVER;
        for inference in observations.select_inferences(outage.failed_at).filter(|it| !it.is_confirmed) {
            // The check waits for the budget, or for the link of a relay that has answered.
            if inference.due_at == Instant::NEVER {
                next_time = next_time.min(now + MIN_POLL_INTERVAL);
                continue;
            }
            for link in network.select_heard_links(now).map(|(id, _)| id).collect::<Vec<_>>() {
                let is_shortage = inference.reason == Reason::TooFewRelays;
                let query_at = (inference.due_at - get_answer_lifetime(network, link, is_shortage))
                    .max(network.check.get_online_time());
                let queried_at = if is_shortage { reports.get_query_time(link) } else { self.get_query_time(link) };
                // A later answer can move `due_at` a little, which must not make this query too early.
                let send_at = query_at + CONFIRMATION_MARGIN / 8;
                if now < send_at {
                    next_time = next_time.min(send_at).min(now + MIN_POLL_INTERVAL.max((send_at - now) / 8));
                } else if queried_at < query_at {
                    match is_shortage {
                        true => network.entries.request_directory(link),
                        false => network.entries.request_new_statuses(link, site),
                    }
                    // A relay that has failed too must stop counting as heard.
                    network.links.check_liveness(now, link);
                    next_time = next_time.min(now + MIN_POLL_INTERVAL / 3);
                }
            }
        }
        next_time
    }

    fn get_query_time(&self, link: LinkId) -> Instant {
        self.answers.get(&link).map_or(Instant::ZERO, |&(_, queried_at)| queried_at)
    }

    /// Also starts the dials that check an inference.
    pub fn collect_observations(
        &self,
        now: Instant,
        network: &mut Network,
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
        let relay_shortage = check_shortage(now, network, reports, session);
        let [closed_connector, silent_connector] = self.check_connector(now, network, session).unwrap_or_default();
        Observations { end_reason, relay_shortage, closed_connector, silent_connector }
    }

    /// Returns the evidence for a closed connector, and for a silent one beside a replica. Without either, the same check
    /// finds a parked session's connector behind a partition.
    fn check_connector(&self, now: Instant, network: &mut Network, session: &Session) -> Option<[Option<Evidence>; 2]> {
        let failed_at = session.outage()?.failed_at;
        let is_absent = self.is_connector_absent() && now - self.answered_at <= get_max_answer_age(now, session);
        let presences = network.select_heard_links(now).filter_map(|(id, _)| Some(self.answers.get(&id)?.0));
        let presences: Vec<_> = presences.collect();
        let losses = presences.iter().filter_map(|presence| match *presence {
            Presence::Lost { lost_at, is_closed } => Some((lost_at, is_closed)),
            _ => None,
        });
        // A status's age leaves out its way to this client.
        let rtt = network.links.iter().filter_map(|(_, link)| link.min_rtt()).min().unwrap_or_default();
        let closed_at = losses.clone().max().map(|it| it.0 - rtt / 2).filter(|_| losses.clone().all(|it| it.1));
        // What has cut this client off may have closed the connector's links too, and it needs its time to dial again.
        let closed_at = closed_at.map(|time| time.max(network.check.get_return_time()));
        let is_recent = |it: &&ReplicaPeriod| now - it.signed_at < REPLICA_STATUS_INTERVAL * 3 / 2;
        let replica_since = self.replica_relays.values().filter(is_recent).map(|period| period.since).min();
        let start_times = [closed_at, replica_since].map(|since| since.filter(|_| is_absent));
        let priority = match start_times {
            [None, None]
                if !session.is_parked() || session.streams.is_empty() || network.attempts.is_congested(now) =>
            {
                return None;
            }
            [None, None] => Priority::Spare,
            _ => Priority::Urgent,
        };
        let directory = network.directory.clone();
        let suspects = network.list_connector_suspects(now, &directory, session.peer.as_ref());
        network.dial_suspects(now, failed_at, &suspects, priority);
        let is_disputed = presences.iter().any(|presence| !presence.is_absent());
        let checked_at =
            if is_disputed { Instant::NEVER } else { network.check.get_end_time(now, failed_at, &suspects) };
        let confirmed_until = get_confirmation_end(now, network, false, |link| self.get_query_time(link));
        Some(start_times.map(|since| Some(Evidence { since: since?, checked_at, confirmed_until })))
    }
}

/// Returns the evidence for a shortage of relays. Its check starts at the first suspicion, which can precede any report.
fn check_shortage(now: Instant, network: &mut Network, reports: &RelayReports, session: &Session) -> Option<Evidence> {
    let (failed_at, directory) = (session.outage()?.failed_at, network.directory.clone());
    let mut since = reports.find_shortage(now, network, get_max_answer_age(now, session));
    let mut checked_at = Instant::ZERO;
    if directory.mesh().relay_count() > PATH_RELAY_COUNT
        && (since.is_some() || is_shortage_likely(now, network, session))
    {
        let suspects = network.list_suspects(now, &directory, None, |relay| !reports.is_reported_working(relay));
        network.dial_suspects(
            now,
            failed_at,
            &suspects,
            if since.is_some() { Priority::Urgent } else { Priority::Optional },
        );
        checked_at = network.check.get_end_time(now, failed_at, &suspects);
        // A client that was offline or stalled at the time of the failure takes a whole row's time for its check.
        since = since.map(|since| since.max(network.check.get_online_time()));
    }
    let confirmed_until = get_confirmation_end(now, network, true, |link| reports.get_query_time(link));
    Some(Evidence { since: since?, checked_at, confirmed_until })
}

/// Whether relays' failures have ended every subflow, few relays answer, and a check that waited for a report would be late.
fn is_shortage_likely(now: Instant, network: &Network, session: &Session) -> bool {
    let Some(outage) = session.outage().filter(|_| !session.streams.is_empty()) else { return false };
    let links = || network.select_heard_links(now).filter_map(|(id, _)| network.links.get(id));
    let Some(rtt) = links().filter_map(|link| link.min_rtt()).min() else { return false };
    let deadline = outage.failed_at + RESUME_TIMEOUT;
    matches!(outage.cause.reason, Reason::RelayLinkLost | Reason::ClientLinkLost | Reason::ClientLinkSilent)
        && (deadline - 2 * network.check.get_dial_timeout(now, rtt)..deadline).contains(&now)
        && network.check.get_online_time() <= outage.failed_at
        && !network.attempts.is_congested(now)
        && session.subflows.iter().all(|subflow| subflow.is_suspect())
        && links().filter(|link| link.last_received_at() >= outage.noticed_at).count() < PATH_RELAY_COUNT
}

/// Returns until when the answers of all heard relays hold. Those from before this client's last outage or stall do not.
fn get_confirmation_end(
    now: Instant,
    network: &Network,
    is_shortage: bool,
    get_query_time: impl Fn(LinkId) -> Instant,
) -> Instant {
    let end_times = network.select_heard_links(now).map(|(link, _)| match get_query_time(link) {
        time if time < network.check.get_online_time() => Instant::ZERO,
        time => time + get_answer_lifetime(network, link, is_shortage),
    });
    end_times.min().unwrap_or_default()
}

/// Returns for how long after its query an answer on `link` holds. During a shortage, a link's one query at a time may
/// be a build's, so the last answer before any moment can be two round trips old.
fn get_answer_lifetime(network: &Network, link: LinkId, is_shortage: bool) -> Duration {
    let rtt = network.links.get(link).and_then(|link| link.min_rtt()).unwrap_or(UNKNOWN_RTT);
    CONFIRMATION_MARGIN + rtt.min(MAX_POLL_INTERVAL / 2) * if is_shortage { 2 } else { 1 }
}

fn get_max_answer_age(now: Instant, session: &Session) -> Duration {
    get_poll_interval(now, session) + ANSWER_MARGIN
}

fn get_poll_interval(now: Instant, session: &Session) -> Duration {
    let age = session.outage().map_or(Duration::ZERO, |outage| now - outage.failed_at);
    (age / 8).clamp(MIN_POLL_INTERVAL, if session.is_closed() { MAX_CLOSED_POLL_INTERVAL } else { MAX_POLL_INTERVAL })
}
