//! Decides when this relay signs a new status, and what it says. Only the first worker does this.
//!
//! Every status reaches every relay, so each reason for one has a rate that falls as the network grows.

use std::{
    cmp::Reverse,
    collections::BTreeMap,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use rand::RngExt;
use weir_directory::{
    Directory, Name, RelayStatus, Role, SignedStatus, Status, StatusBody,
    health::{DEGRADED_DELAY, HealthView, Impairment, estimate_normal_jitter},
};

use super::{
    Relay,
    health::{HealthMonitor, LinkSample, Workload},
    neighbors::LinkLoss,
    statuses::StatusQuota,
};
use crate::{
    Instant, TokenBucket,
    gossip::{REPLICA_STATUS_INTERVAL, STATUS_REFRESH_INTERVAL, get_uptime},
    time::to_u32,
};

const CHECK_INTERVAL: Duration = Duration::from_millis(500);
const MIN_CHANGE_INTERVAL: Duration = Duration::from_secs(3);
/// Bounds the statuses that changes of one kind cause in the whole network to 33 a second.
const CHANGE_INTERVAL_PER_RELAY: Duration = Duration::from_millis(30);
const SIGNIFICANT_LOAD_CHANGE: u8 = 15;
/// Changes of health that are published at once. After that, one is for each change interval.
const HEALTH_CHANGE_BURST: f64 = 3.0;
const MAX_DEGRADED_LINK_COUNT: usize = 16;
/// A report of a link waits up to this long for each neighbor, so that few of a degraded relay's neighbors send one.
const REPORT_DELAY_PER_NEIGHBOR: Duration = Duration::from_millis(25);
const MAX_REPORT_DELAY: Duration = Duration::from_secs(4);

/// How long statuses say that a connector was lost, for the clients that were away then.
const LOSS_RETENTION: Duration = Duration::from_secs(24 * 3600);
/// A status that is signed this long after a connector's dated failure shows that its relay has not failed with it.
const LOSS_DETECTION_TIME: Duration = Duration::from_millis(1700);

pub(super) struct Publication {
    pub monitor: HealthMonitor,
    /// The status that this relay last signed.
    last: Option<(Instant, Status)>,
    checked_at: Instant,
    quota: StatusQuota,
    health_changes: TokenBucket,
    /// From when each degraded link may be reported.
    report_times: BTreeMap<Name, Instant>,
}

impl Default for Publication {
    fn default() -> Self {
        let (monitor, last, checked_at, report_times) = Default::default();
        let health_changes = TokenBucket::new(0.0, HEALTH_CHANGE_BURST);
        Self { monitor, last, checked_at, quota: StatusQuota::for_source(), health_changes, report_times }
    }
}

impl Publication {
    fn get_last_body(&self) -> Option<&RelayStatus> {
        match &self.last.as_ref()?.1.body {
            StatusBody::Relay(body) => Some(body),
            StatusBody::Connector(_) => None,
        }
    }
}

impl Relay {
    fn sample_links(&self, now: Instant) -> impl Iterator<Item = (&Name, LinkSample)> {
        self.neighbors.iter().filter_map(move |(name, neighbor)| {
            let link = self.links.get(neighbor.link?).filter(|link| link.is_welcomed())?;
            Some((name, LinkSample::new(now, link)))
        })
    }

    /// Runs on every tick of the other workers, which carry most of the traffic.
    pub(super) fn share_link_samples(&self, now: Instant) {
        let samples = self.sample_links(now).map(|(name, sample)| (name.clone(), sample)).collect();
        self.shared.link_samples.lock()[usize::from(self.worker_index)] = samples;
    }

    /// Runs on every tick.
    pub(super) fn monitor_health(&mut self, now: Instant) {
        let mut monitor = std::mem::take(&mut self.publication.monitor);
        let other_samples = self.shared.link_samples.lock();
        let mut samples: BTreeMap<_, _> = self.sample_links(now).collect();
        for (name, other) in other_samples.iter().flatten() {
            samples.entry(name).and_modify(|sample| sample.add_sample(other)).or_insert(*other);
        }
        samples.into_iter().for_each(|(name, sample)| monitor.record_link(now, name, &sample));
        drop(other_samples);
        let workload = Workload {
            load_percent: self.shared.get_load_percent(),
            account_count: self.circuit_counts.len(),
            forwarded_bytes_per_second: self.shared.get_forwarding_rate(),
        };
        for name in monitor.finish_tick(now, workload) {
            if let Some(id) = self.get_neighbor_link(&name) {
                self.links.check_liveness(now, id);
            }
        }
        self.shared.has_standing_queue.store(monitor.has_standing_queue, Relaxed);
        self.shared.set_impairment(monitor.impairment());
        *self.shared.measured_impairment.lock() = monitor.measured_impairment;
        self.publication.monitor = monitor;
    }

    pub(super) fn publish_status(&mut self, now: Instant) {
        let Some(directory) = self.directory.clone().filter(|_| self.shared.is_synchronized()) else { return };
        let is_urgent =
            self.publication.last.as_ref().zip(self.publication.get_last_body()).is_none_or(|(last, body)| {
                let connectors = self.select_neighbor_rtts(Role::Connector).map(|(name, _)| name);
                let mut losses = self.neighbors.values().filter_map(|neighbor| neighbor.loss);
                self.is_draining != last.1.is_draining
                    || !body.connector_rtts.keys().eq(connectors)
                    || losses.any(|loss| last.0 < loss.withheld_until && loss.withheld_until <= now)
            });
        if !is_urgent && now - self.publication.checked_at < CHECK_INTERVAL {
            return;
        }
        self.publication.checked_at = now;
        let (load_percent, body) = (self.shared.get_load_percent(), self.create_body(now, &directory));
        let last_sequence = self.publication.last.as_ref().map(|(_, last)| last.sequence);
        // A status from before a restart can outrank this one if the wall clock was set back.
        let held_sequence = self.shared.statuses.lock().get(self.shared.name.as_str()).map(|held| held.sequence);
        if !is_urgent
            && held_sequence <= last_sequence
            && !self.is_replica_status_due(now, &directory)
            && !self.is_change_due(now, &directory, load_percent, &body)
        {
            return;
        }
        let status = Status {
            name: self.shared.name.clone(),
            sequence: now.as_micros().max(held_sequence.max(last_sequence).map_or(0, |it| it.saturating_add(1))),
            load_percent,
            is_draining: self.is_draining,
            body: StatusBody::Relay(body),
        };
        if self.publication.quota.try_spend(get_uptime(now), status.count_encoded_bytes()) {
            let signed = Arc::new(SignedStatus::new(&self.shared.identity, status.clone()));
            self.shared.statuses.lock().insert(&directory, signed, Duration::ZERO, get_uptime(now));
            self.publication.last = Some((now, status));
        }
    }

    /// A client resets the streams of a silent connector only if statuses from both ends of 30 s show a replica.
    fn is_replica_status_due(&self, now: Instant, directory: &Directory) -> bool {
        let Some((published_at, _)) = self.publication.last else { return true };
        let statuses = self.shared.statuses.lock();
        let links = self.neighbors.values().filter_map(|neighbor| self.links.get(neighbor.link?));
        links.filter(|link| link.peer().role == Role::Connector).any(|link| {
            let name = &link.peer().name;
            let Some(entry) = directory.contents().connectors.get(name.as_str()) else { return false };
            let others = directory.mesh().get_connectors(&entry.site).iter().filter(|&other| other != name);
            others.filter_map(|other| statuses.find_absence_start(other, get_uptime(now))).any(|uptime| {
                let noticed_at = Instant::ZERO + uptime + LOSS_DETECTION_TIME;
                now - noticed_at.max(link.created_at()) < STATUS_REFRESH_INTERVAL
                    && now
                        >= if published_at < noticed_at { noticed_at } else { published_at + REPLICA_STATUS_INTERVAL }
            })
        })
    }

    fn is_change_due(&mut self, now: Instant, directory: &Directory, load_percent: u8, body: &RelayStatus) -> bool {
        let publication = &mut self.publication;
        let Some((published_at, Status { load_percent: last_load, body: StatusBody::Relay(last), .. })) =
            &publication.last
        else {
            return true;
        };
        let interval = (CHANGE_INTERVAL_PER_RELAY * directory.mesh().relay_count() as u32).max(MIN_CHANGE_INTERVAL);
        publication.health_changes.set_rate(now, interval.as_secs_f64().recip(), HEALTH_CHANGE_BURST);
        let has_class_changed = last.impairment.is_degraded() != body.impairment.is_degraded()
            || has_jitter_changed(last.jitter_ms, body.jitter_ms)
            || !last.degraded_links.keys().eq(body.degraded_links.keys());
        if has_class_changed && publication.health_changes.refill(now) > 0 {
            publication.health_changes.spend(1);
            return true;
        }
        let has_value_changed = load_percent.abs_diff(*last_load) >= SIGNIFICANT_LOAD_CHANGE
            || have_rtts_changed(&last.region_rtts, &body.region_rtts)
            || have_rtts_changed(&last.connector_rtts, &body.connector_rtts)
            || has_impairment_changed((&last.impairment, &body.impairment))
            || last.degraded_links.values().zip(body.degraded_links.values()).any(has_impairment_changed);
        now - *published_at
            >= if has_value_changed { interval.min(STATUS_REFRESH_INTERVAL) } else { STATUS_REFRESH_INTERVAL }
    }

    fn create_body(&mut self, now: Instant, directory: &Directory) -> RelayStatus {
        let monitor = &mut self.publication.monitor;
        monitor.review_records(now);
        monitor.normal_jitter = estimate_normal_jitter(self.shared.statuses.lock().table());
        let jitter_ms = monitor.get_jitter_ms();
        let (impairment, degraded_links) =
            (self.publication.monitor.impairment(), self.select_links_to_report(now, directory));
        let mut body = RelayStatus { jitter_ms, impairment, degraded_links, ..RelayStatus::default() };
        for (name, rtt) in self.select_neighbor_rtts(Role::Connector) {
            body.connector_rtts.insert(name.clone(), to_u32(rtt.as_micros()));
        }
        for (name, neighbor) in &self.neighbors {
            if let Some(LinkLoss { failed_at, is_closed, .. }) =
                neighbor.loss.filter(|it| now >= it.withheld_until && now - it.failed_at < LOSS_RETENTION)
                && directory.contents().connectors.get(name.as_str()).is_some()
            {
                let loss = body.lost_connectors.entry(name.clone()).or_default();
                (loss.age_ms, loss.is_closed) = (to_u32((now - failed_at).as_millis()), is_closed);
            }
        }
        for (name, rtt) in self.select_neighbor_rtts(Role::Relay) {
            let Some(region) = directory.get_relay_region(name) else { continue };
            let lowest = body.region_rtts.entry(region.clone()).or_insert(u32::MAX);
            *lowest = to_u32(rtt.as_micros()).min(*lowest);
        }
        body
    }

    /// Returns the lowest recent RTT of each link to a relay or connector, for the controller.
    pub fn list_peer_rtts(&self) -> Vec<(Name, Duration)> {
        let rtts = [Role::Relay, Role::Connector].into_iter().flat_map(|role| self.select_neighbor_rtts(role));
        rtts.map(|(name, rtt)| (name.clone(), rtt)).collect()
    }

    /// Leaves out the links that statuses already account for, by this relay's impairment or by the peer's.
    fn select_links_to_report(&mut self, now: Instant, directory: &Directory) -> BTreeMap<Name, Impairment> {
        let Publication { monitor, report_times, .. } = &mut self.publication;
        let own_delay = monitor.impairment().estimate_delay();
        let mut links: Vec<_> =
            monitor.select_degraded_links().filter(|(_, it)| it.estimate_delay() > 2 * own_delay).collect();
        report_times.retain(|name, _| links.iter().any(|(peer, _)| *peer == name));
        if links.is_empty() {
            return BTreeMap::new();
        }
        let max_delay = (REPORT_DELAY_PER_NEIGHBOR * self.neighbors.len() as u32).min(MAX_REPORT_DELAY);
        let statuses = self.shared.statuses.lock();
        let view = HealthView::new(directory, statuses.table());
        links.retain(|&(peer, impairment)| {
            let report_at =
                *report_times.entry(peer.clone()).or_insert_with(|| now + max_delay.mul_f64(self.rng.random()));
            // Withdrawing a report would cost another status.
            let is_reported = view.has_reported(&self.shared.name, peer);
            is_reported || (now >= report_at && impairment.estimate_delay() > 2 * view.estimate_relay_delay(peer))
        });
        links.sort_by_key(|(_, impairment)| Reverse(impairment.estimate_delay()));
        links.into_iter().take(MAX_DEGRADED_LINK_COUNT).map(|(peer, impairment)| (peer.clone(), impairment)).collect()
    }
}

fn have_rtts_changed(published: &BTreeMap<Name, u32>, measured: &BTreeMap<Name, u32>) -> bool {
    measured.iter().any(|(name, &rtt)| published.get(name).is_none_or(|&old| old.abs_diff(rtt) > 2000 + old / 5))
}

fn has_jitter_changed(published_ms: u16, measured_ms: u16) -> bool {
    let [lower, higher] = [u16::min, u16::max].map(|it| Duration::from_millis(it(published_ms, measured_ms).into()));
    higher >= DEGRADED_DELAY && 2 * higher > 3 * lower
}

fn has_impairment_changed((published, measured): (&Impairment, &Impairment)) -> bool {
    let (published, measured) = (published.estimate_delay(), measured.estimate_delay());
    published.max(measured) > 2 * published.min(measured)
}
