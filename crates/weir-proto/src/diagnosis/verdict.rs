//! Turns the samples of a path into a verdict. It is a pure function of them.

use std::time::Duration;

use weir_directory::diagnosis::{Bottleneck, DirectionDiagnosis, PathDiagnosis, SegmentMeasurement};

use crate::wire::{HOP_COUNT, HopSample, LinkSample, LinkWait};

/// The samples of the client, the three relays and the connector. A reply may be missing.
pub(super) type Round = [Option<HopSample>; HOP_COUNT + 1];

const MIN_SAMPLE_COUNT: usize = 3;
/// A backlog is standing if its median takes this long to drain, within these sizes. A pacer holds less.
const STANDING_SECONDS: f64 = 0.03;
const STANDING_BYTES: (f64, f64) = (2048.0, 65_536.0);
/// Without a backlog, a lower rate is keystrokes, acknowledgements and the samples themselves.
const MIN_BYTES_PER_SECOND: f64 = 8192.0;
/// The rate is steady if the two halves of a measurement are within this factor.
const MAX_RATE_RATIO: f64 = 1.6;
/// From either of these values on, a link explains a sender that waits for credit.
const HIGH_LOSS_PERMILLE: u16 = 10;
const HIGH_QUEUE_DELAY_US: u32 = 50_000;
/// A fraction of those values is enough to keep a window small, if nothing else explains the rate.
const MIN_WINDOW_DEGRADATION: f64 = 0.2;

/// One link's samples, mostly as medians.
struct LinkSummary {
    wait: LinkWait,
    backlog_bytes: u32,
    bytes_per_second: f64,
    /// The newest, since a kernel's count follows the first sample by up to a second.
    loss_permille: Option<u16>,
    queue_delay_us: u32,
    /// One of its ends is a relay that finds itself impaired.
    has_impaired_relay: bool,
}

/// Returns `None` if a hop has answered too few rounds.
pub(super) fn diagnose_path(rounds: &[Round], rtt: Duration) -> Option<PathDiagnosis> {
    let mut nodes: Vec<Vec<HopSample>> =
        (0..=HOP_COUNT).map(|index| rounds.iter().filter_map(|round| round[index]).collect()).collect();
    if nodes.iter().any(|samples| samples.len() < MIN_SAMPLE_COUNT) {
        return None;
    }
    let upload = diagnose_direction(&nodes, false)?;
    nodes.reverse();
    let download = diagnose_direction(&nodes, true)?;
    Some(PathDiagnosis { rtt_ms: to_milliseconds(rtt.as_secs_f64()), download, upload })
}

/// `nodes` is in the order in which the data passes them.
fn diagnose_direction(nodes: &[Vec<HopSample>], is_download: bool) -> Option<DirectionDiagnosis> {
    let get_endpoint_samples = |index: usize| nodes[index].iter().map(|it| it.endpoint).collect::<Option<Vec<_>>>();
    let (sender, receiver) = (get_endpoint_samples(0)?, get_endpoint_samples(HOP_COUNT)?);
    let links: Vec<_> = nodes.windows(2).map(|ends| summarize_link(ends, is_download)).collect();
    let totals: Vec<_> =
        nodes[HOP_COUNT].iter().zip(&receiver).map(|(it, end)| (it.taken_at, end.received_bytes)).collect();
    let middle = totals.len() / 2;
    let [rate, early_rate, late_rate] = [&totals[..], &totals[..=middle], &totals[middle..]].map(compute_rate);
    let standing_bytes = (rate * STANDING_SECONDS).clamp(STANDING_BYTES.0, STANDING_BYTES.1) as u32;
    let unread_bytes = find_median(receiver.iter().map(|it| it.unread_bytes));
    let (source, sink) = match is_download {
        true => (Bottleneck::Service, Bottleneck::Application),
        false => (Bottleneck::Application, Bottleneck::Service),
    };
    let get_segment = |index: usize| match if is_download { HOP_COUNT - 1 - index } else { index } {
        _ if is_limited_by_relay(&links, index) => Bottleneck::Relays,
        0 => Bottleneck::AccessLink,
        index if index == HOP_COUNT - 1 => Bottleneck::SiteUplink,
        _ => Bottleneck::Relays,
    };
    let has_backlog = |link: &LinkSummary| link.wait != LinkWait::None && link.backlog_bytes >= standing_bytes;
    let is_accelerating = late_rate > MAX_RATE_RATIO * early_rate;
    let is_sender_blocked =
        links[0].backlog_bytes >= standing_bytes || find_median(sender.iter().map(|it| it.is_credit_limited));
    let count_backlogs = |node: &Vec<HopSample>| {
        let is_blocked = |it: &&HopSample| {
            select_link(it, is_download).backlog_bytes >= standing_bytes
                || it.endpoint.is_some_and(|it| it.is_credit_limited)
        };
        node.iter().filter(is_blocked).count()
    };
    // A backlog that comes and goes leaves open whether the sender or the path is slower.
    let has_passing_backlog =
        nodes[usize::from(is_sender_blocked)..HOP_COUNT].iter().map(count_backlogs).sum::<usize>() > 1;

    let bottleneck = match links.iter().rposition(has_backlog) {
        // In slow start every link holds data back. Under loss, the rate varies by itself.
        Some(index) if is_accelerating && !links[index].is_degraded() => Bottleneck::Unsteady,
        Some(index) => get_segment(index),
        None if unread_bytes >= standing_bytes => sink,
        None if rate < MIN_BYTES_PER_SECOND && !is_sender_blocked => Bottleneck::TooLittleTraffic,
        None if is_sender_blocked && let Some(index) = find_most_degraded(&links) => get_segment(index),
        None if has_passing_backlog || is_accelerating || early_rate > MAX_RATE_RATIO * late_rate => {
            Bottleneck::Unsteady
        }
        None if is_sender_blocked => Bottleneck::Window,
        None => source,
    };

    let get_drain_time = |byte_count: u32| to_milliseconds(f64::from(byte_count) / rate.max(MIN_BYTES_PER_SECOND));
    let mut measurements: Vec<_> = links.iter().map(|link| link.to_measurement(get_drain_time)).collect();
    if is_download {
        measurements.reverse();
    }
    let service = SegmentMeasurement {
        bytes_per_second: rate as u32,
        backlog_ms: if is_download { 0 } else { get_drain_time(unread_bytes) },
        ..SegmentMeasurement::default()
    };
    let segments = [measurements[0], join_measurements(measurements[1], measurements[2]), measurements[3], service];
    Some(DirectionDiagnosis { bottleneck, bytes_per_second: rate as u32, segments })
}

/// A link to an endpoint has a relay at its other end, and the limit may be that relay's.
fn is_limited_by_relay(links: &[LinkSummary], index: usize) -> bool {
    let link = &links[index];
    let relay_link = &links[if index == 0 { 1 } else { index - 1 }];
    // An endpoint returns credit on arrival, so only a relay withholds it from a link that works.
    let is_credit_withheld = link.wait == LinkWait::Credit && index + 1 < links.len() && !link.is_degraded();
    link.has_impaired_relay
        || link.wait == LinkWait::BandwidthLimit
        || is_credit_withheld
        || relay_link.loss_permille >= Some(HIGH_LOSS_PERMILLE.max(link.loss_permille.unwrap_or(0) / 2))
}

fn find_most_degraded(links: &[LinkSummary]) -> Option<usize> {
    let indexes = (0..links.len()).filter(|&index| links[index].get_degradation() >= MIN_WINDOW_DEGRADATION);
    indexes.max_by(|&first, &second| links[first].get_degradation().total_cmp(&links[second].get_degradation()))
}

fn select_link(sample: &HopSample, is_download: bool) -> LinkSample {
    if is_download { sample.backward } else { sample.forward }
}

/// `ends` has the samples of the link's sender and of its receiver.
fn summarize_link(ends: &[Vec<HopSample>], is_download: bool) -> LinkSummary {
    let samples = || ends[0].iter().map(|it| select_link(it, is_download));
    let totals: Vec<_> = ends[0].iter().zip(samples()).map(|(node, link)| (node.taken_at, link.sent_bytes)).collect();
    LinkSummary {
        wait: find_median(samples().map(|it| it.wait)),
        backlog_bytes: find_median(samples().map(|it| it.backlog_bytes)),
        bytes_per_second: compute_rate(&totals),
        loss_permille: samples().rev().find_map(|it| it.loss_permille),
        queue_delay_us: find_median(samples().map(|it| it.queue_delay_us)),
        has_impaired_relay: ends.iter().any(|node| find_median(node.iter().map(|it| it.is_impaired))),
    }
}

impl LinkSummary {
    /// It is 1 at either threshold.
    fn get_degradation(&self) -> f64 {
        let loss = f64::from(self.loss_permille.unwrap_or(0)) / f64::from(HIGH_LOSS_PERMILLE);
        loss.max(f64::from(self.queue_delay_us) / f64::from(HIGH_QUEUE_DELAY_US))
    }

    fn is_degraded(&self) -> bool {
        self.get_degradation() >= 1.0
    }

    fn to_measurement(&self, get_drain_time: impl Fn(u32) -> u16) -> SegmentMeasurement {
        let Self { backlog_bytes, bytes_per_second, loss_permille, queue_delay_us, .. } = *self;
        SegmentMeasurement {
            bytes_per_second: bytes_per_second as u32,
            loss_permille,
            queue_delay_ms: to_milliseconds(f64::from(queue_delay_us) / 1e6),
            backlog_ms: get_drain_time(backlog_bytes),
        }
    }
}

/// Describes two links in a row as one segment.
fn join_measurements(first: SegmentMeasurement, second: SegmentMeasurement) -> SegmentMeasurement {
    SegmentMeasurement {
        bytes_per_second: first.bytes_per_second.min(second.bytes_per_second),
        loss_permille: first.loss_permille.max(second.loss_permille),
        queue_delay_ms: first.queue_delay_ms.saturating_add(second.queue_delay_ms),
        backlog_ms: first.backlog_ms.saturating_add(second.backlog_ms),
    }
}

/// In bytes per second. `totals` has times in microseconds and running totals of bytes, and is not empty.
fn compute_rate(totals: &[(u64, u64)]) -> f64 {
    let ((first_time, first_total), (last_time, last_total)) = (totals[0], totals[totals.len() - 1]);
    last_total.saturating_sub(first_total) as f64 * 1e6 / last_time.saturating_sub(first_time).max(1) as f64
}

/// `values` is not empty.
fn find_median<T: Ord + Copy>(values: impl Iterator<Item = T>) -> T {
    let mut values: Vec<_> = values.collect();
    values.sort_unstable();
    values[values.len() / 2]
}

/// The conversion saturates.
fn to_milliseconds(seconds: f64) -> u16 {
    (seconds * 1000.0).round() as u16
}
