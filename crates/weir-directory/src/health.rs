//! What statuses say about degraded relays and links, as the extra delay that a path through them should expect.
//!
//! A degraded relay may not get its own status out, so its neighbors' reports count too. `journal/link-health.md` has
//! the reasons for the thresholds.

use std::{collections::BTreeMap, time::Duration};

use serde::{Deserialize, Serialize};

use crate::{Directory, Name, RelayStatus, StatusBody, StatusTable};

/// A relay or link whose expected delay is at least this is degraded. Relays publish no smaller impairment.
pub const DEGRADED_DELAY: Duration = Duration::from_millis(25);
/// A lost packet costs a retransmission timeout, and from 1% loss on that is a keystroke's p99.
const DELAY_PER_LOSS_PERMILLE: Duration = Duration::from_millis(10);
/// Keystrokes pass a full port or a busy worker, but every other request waits for its turn.
const SATURATION_DELAY: Duration = DEGRADED_DELAY;
/// Bounds what one report can claim.
const MAX_EXPECTED_DELAY: Duration = Duration::from_secs(2);

/// How much worse than normal a relay or a link is. The default is healthy.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Impairment {
    /// The 95th percentile of the RTT above the normal one. Queues and retransmissions in both directions count.
    pub extra_delay_ms: u16,
    pub loss_permille: u16,
    /// The delivered rate, if traffic has been waiting for the port or the CPU.
    pub saturated_kbit_s: Option<u32>,
}

impl Impairment {
    /// Returns the extra delay to expect for the slower round trips.
    pub fn estimate_delay(&self) -> Duration {
        // The measured delay includes the retransmissions of pings, so the two are not added.
        let delay = Duration::from_millis(self.extra_delay_ms.into())
            .max(DELAY_PER_LOSS_PERMILLE * self.loss_permille.into())
            + self.saturated_kbit_s.map_or(Duration::ZERO, |_| SATURATION_DELAY);
        delay.min(MAX_EXPECTED_DELAY)
    }

    pub fn is_degraded(&self) -> bool {
        self.estimate_delay() >= DEGRADED_DELAY
    }

    /// Returns what is left beside alternatives that have a delay of `normal`. Their own delays vary about as much, so
    /// delay and loss count only above `threshold`.
    pub fn subtract_normal(self, normal: Duration, threshold: Duration) -> Self {
        if (Self { saturated_kbit_s: None, ..self }).estimate_delay() <= threshold {
            return Self { extra_delay_ms: 0, loss_permille: 0, ..self };
        }
        let normal_ms = normal.as_millis().try_into().unwrap_or(u16::MAX);
        Self { extra_delay_ms: self.extra_delay_ms.saturating_sub(normal_ms), ..self }
    }
}

/// Returns the jitter that more than half of the relays have. No minority can raise it.
pub fn estimate_normal_jitter(statuses: &StatusTable) -> Duration {
    find_lower_median(select_relay_bodies(statuses).map(|body| Duration::from_millis(body.jitter_ms.into())).collect())
}

fn select_relay_bodies(statuses: &StatusTable) -> impl Iterator<Item = &RelayStatus> {
    statuses.iter().filter_map(|status| if let StatusBody::Relay(body) = &status.body { Some(body) } else { None })
}

fn find_lower_median(mut delays: Vec<Duration>) -> Duration {
    delays.len().checked_sub(1).map_or(Duration::ZERO, |last_index| *delays.select_nth_unstable(last_index / 2).1)
}

/// A relay's report of its link to another relay.
#[derive(Debug, Clone, Copy)]
struct Report<'a> {
    reporter: &'a Name,
    delay: Duration,
}

/// The verdicts that follow from a table of statuses. Building it takes one pass over them.
#[derive(Debug)]
pub struct HealthView<'a> {
    statuses: &'a StatusTable,
    /// The relays that their neighbors agree on, with the two reports that show it. The second has the lower delay.
    confirmed: BTreeMap<&'a Name, [Report<'a>; 2]>,
    /// For each reported connector, the delay that more than half of its relays report.
    connector_delays: BTreeMap<&'a Name, Duration>,
}

impl<'a> HealthView<'a> {
    pub fn new(directory: &Directory, statuses: &'a StatusTable) -> Self {
        let mut reports: BTreeMap<&Name, Vec<Report>> = BTreeMap::new();
        for status in statuses.iter() {
            // A degraded relay sees its own impairment on every link.
            if let StatusBody::Relay(body) = &status.body
                && !body.impairment.is_degraded()
            {
                for (peer, impairment) in body.degraded_links.iter().filter(|(peer, _)| **peer != status.name) {
                    let report = Report { reporter: &status.name, delay: impairment.estimate_delay() };
                    reports.entry(peer).or_default().push(report);
                }
            }
        }
        let estimate_common_delay = |connector: &Name| {
            let attached = select_relay_bodies(statuses).filter(|body| body.connector_rtts.contains_key(connector));
            let delays = attached.map(|body| body.degraded_links.get(connector).map(Impairment::estimate_delay));
            find_lower_median(delays.map(Option::unwrap_or_default).collect())
        };
        let connectors = reports.keys().filter(|peer| directory.get_relay_region(peer).is_none());
        let connector_delays = connectors.map(|&connector| (connector, estimate_common_delay(connector))).collect();
        let confirm = |(relay, reports)| Some((relay, select_independent_reports(directory, relay, reports)?));
        Self { statuses, confirmed: reports.into_iter().filter_map(confirm).collect(), connector_delays }
    }

    /// Returns the extra delay of a path through `relay`, by its own status or by its neighbors'. Zero if healthy.
    pub fn estimate_relay_delay(&self, relay: &Name) -> Duration {
        let own_delay = self.get_body(relay).map_or(Duration::ZERO, |body| body.impairment.estimate_delay());
        own_delay.max(self.confirmed.get(relay).map_or(Duration::ZERO, |[_, lower]| lower.delay))
    }

    /// Returns the extra delay of the link between two relays, or a relay and a connector, beyond what
    /// [`Self::estimate_relay_delay`] gives for its ends. A path's extra delay is the sum over its relays and links.
    pub fn estimate_link_delay(&self, first: &Name, second: &Name) -> Duration {
        let get_delay = |reporter, peer| Some(self.get_body(reporter)?.degraded_links.get(peer)?.estimate_delay());
        let Some(delay) = get_delay(first, second).max(get_delay(second, first)) else { return Duration::ZERO };
        // Every path to a slow connector has its delay, and the reports of it differ by chance.
        let common_delay = self.connector_delays.get(first).max(self.connector_delays.get(second));
        if common_delay.is_some_and(|&common_delay| delay <= 2 * common_delay) {
            return Duration::ZERO;
        }
        delay.saturating_sub(self.estimate_relay_delay(first) + self.estimate_relay_delay(second))
    }

    /// Returns the jitter that no choice of relays avoids: that of most relays, or that of a connector.
    pub fn estimate_common_jitter(&self) -> Duration {
        self.connector_delays.values().copied().fold(estimate_normal_jitter(self.statuses), Duration::max)
    }

    pub fn is_relay_degraded(&self, relay: &Name) -> bool {
        self.estimate_relay_delay(relay) >= DEGRADED_DELAY
    }

    /// Whether a hop between `first` and `second` is degraded, through either of them or through their link.
    pub fn is_hop_degraded(&self, first: &Name, second: &Name) -> bool {
        self.is_relay_degraded(first)
            || self.is_relay_degraded(second)
            || self.estimate_link_delay(first, second) >= DEGRADED_DELAY
    }

    /// Iterates over the neighbors whose statuses are enough to show that `relay` is degraded.
    pub fn select_reporters(&self, relay: &Name) -> impl Iterator<Item = &'a Name> {
        self.confirmed.get(relay).into_iter().flatten().map(|report| report.reporter)
    }

    /// Whether the status of `reporter` lists its link to `peer`.
    pub fn has_reported(&self, reporter: &Name, peer: &Name) -> bool {
        self.get_body(reporter).is_some_and(|body| body.degraded_links.contains_key(peer))
    }

    fn get_body(&self, relay: &Name) -> Option<&'a RelayStatus> {
        match &self.statuses.get(relay.as_str())?.body {
            StatusBody::Relay(body) => Some(body),
            StatusBody::Connector(_) => None,
        }
    }
}

/// Returns the two worst reports that one bad route cannot explain. Reporters in one distant region share their route
/// to `relay`, and a single reporter may be wrong or lying.
fn select_independent_reports<'a>(
    directory: &Directory,
    relay: &Name,
    mut reports: Vec<Report<'a>>,
) -> Option<[Report<'a>; 2]> {
    let own_region = directory.get_relay_region(relay)?;
    reports.sort_by_key(|report| std::cmp::Reverse(report.delay));
    let (worst, others) = reports.split_first()?;
    let worst_region = directory.get_relay_region(worst.reporter)?;
    let is_independent = |report: &&Report| {
        worst_region == own_region || directory.get_relay_region(report.reporter) != Some(worst_region)
    };
    Some([*worst, *others.iter().find(is_independent)?])
}
