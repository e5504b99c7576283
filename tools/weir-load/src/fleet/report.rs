//! A fleet's measurements, kept for each second so that any window of a run can be summarized afterwards.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use super::FleetOptions;
use crate::report::ByteCounts;

const SIGNIFICANT_BITS: u32 = 7;

/// Counts by value, rounded up by at most 1.6%. Small enough to keep several for each second.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SparseHistogram(BTreeMap<u64, u64>);

impl SparseHistogram {
    pub fn record(&mut self, value: u64) {
        let step = 1 << (u64::BITS - value.leading_zeros()).saturating_sub(SIGNIFICANT_BITS);
        *self.0.entry(value.next_multiple_of(step)).or_default() += 1;
    }

    pub fn record_time(&mut self, time: Duration) {
        self.record(time.as_micros() as u64);
    }

    pub fn count(&self) -> u64 {
        self.0.values().sum()
    }

    /// Returns the value divided by 1,000, which for a time is milliseconds.
    pub fn get_percentile(&self, percentile: f64) -> Option<f64> {
        let (rank, mut cumulative_count) = (self.count() as f64 * percentile / 100.0, 0);
        let entry = self.0.iter().find(|&(_, count)| {
            cumulative_count += count;
            cumulative_count as f64 >= rank
        });
        entry.map(|(&value, _)| value as f64 / 1e3)
    }

    pub fn summarize(&self) -> Value {
        let [p50, p90, p99, max] = [50.0, 90.0, 99.0, 100.0].map(|percentile| self.get_percentile(percentile));
        json!({"count": self.count(), "p50": p50, "p90": p90, "p99": p99, "max": max})
    }
}

/// What happened in one second, or in several that have been merged.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Second {
    pub bytes: ByteCounts,
    pub opened_count: u64,
    pub closed_count: u64,
    /// Streams that failed after they had opened.
    pub lost_stream_count: u64,
    pub lost_keystroke_count: u64,
    /// Lost streams and failed opens, by cause.
    pub errors: BTreeMap<String, u64>,
    /// By reason.
    pub interruptions: BTreeMap<String, u64>,
    /// A keystroke's round trip minus its probe's lowest on the same path.
    pub uninterrupted_excess: SparseHistogram,
    pub interrupted_excess: SparseHistogram,
    /// From a keystroke's scheduled to its actual send time: the generator's own share of the excess.
    pub send_delay: SparseHistogram,
    /// A wait for due data during which the stream reported a break.
    pub pause: SparseHistogram,
    /// From `stream_interrupted` to the next report, which includes idle streams but not the time to detect a failure.
    pub interruption_time: SparseHistogram,
    /// The time to open a stream on a ready circuit, minus the path's RTT in the region matrix.
    pub ready_open_excess: SparseHistogram,
    pub other_open_time: SparseHistogram,
    pub request_time: SparseHistogram,
    /// 1,000 times the RTT of a new stream's path over that of the best path.
    pub path_stretch: SparseHistogram,
}

impl Second {
    fn merge(&mut self, other: &Self) {
        self.bytes += other.bytes;
        self.opened_count += other.opened_count;
        self.closed_count += other.closed_count;
        self.lost_stream_count += other.lost_stream_count;
        self.lost_keystroke_count += other.lost_keystroke_count;
        add_counts(&mut self.errors, &other.errors);
        add_counts(&mut self.interruptions, &other.interruptions);
        for (histogram, other) in [
            (&mut self.uninterrupted_excess, &other.uninterrupted_excess),
            (&mut self.interrupted_excess, &other.interrupted_excess),
            (&mut self.send_delay, &other.send_delay),
            (&mut self.pause, &other.pause),
            (&mut self.interruption_time, &other.interruption_time),
            (&mut self.ready_open_excess, &other.ready_open_excess),
            (&mut self.other_open_time, &other.other_open_time),
            (&mut self.request_time, &other.request_time),
            (&mut self.path_stretch, &other.path_stretch),
        ] {
            add_counts(&mut histogram.0, &other.0);
        }
    }
}

fn add_counts<K: Ord + Clone>(counts: &mut BTreeMap<K, u64>, other: &BTreeMap<K, u64>) {
    other.iter().for_each(|(key, count)| *counts.entry(key.clone()).or_default() += count);
}

/// Whole seconds since the start of the ramp.
pub type Window = Range<usize>;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct FleetReport {
    /// The start of the ramp, since the Unix epoch.
    pub start_time: Duration,
    pub unloaded: Window,
    pub loaded: Window,
    pub client_count: usize,
    pub seconds: Vec<Second>,
}

impl FleetReport {
    pub(super) fn new(start_time: Duration, options: &FleetOptions) -> Self {
        let loaded_start = options.ramp + options.unloaded;
        let [first, second, third] =
            [options.ramp, loaded_start, loaded_start + options.loaded].map(|time| time.as_secs() as usize);
        Self { start_time, unloaded: first..second, loaded: second..third, ..Self::default() }
    }

    pub(super) fn get_second_mut(&mut self, index: usize) -> &mut Second {
        if self.seconds.len() <= index {
            self.seconds.resize_with(index + 1, Second::default);
        }
        &mut self.seconds[index]
    }

    pub(super) fn add_measurements(&mut self, other: Self) {
        self.client_count += other.client_count;
        other.seconds.iter().enumerate().for_each(|(index, second)| self.get_second_mut(index).merge(second));
    }

    pub fn merge(&mut self, other: Self) -> Result<()> {
        let get_schedule = |report: &Self| (report.start_time, report.unloaded.clone(), report.loaded.clone());
        let (schedule, other_schedule) = (get_schedule(self), get_schedule(&other));
        ensure!(schedule == other_schedule, "reports have different schedules: {schedule:?} and {other_schedule:?}");
        self.add_measurements(other);
        Ok(())
    }

    pub fn merge_seconds(&self, window: Window) -> Second {
        let mut total = Second::default();
        self.seconds.iter().take(window.end).skip(window.start).for_each(|second| total.merge(second));
        total
    }

    /// Returns the figures of `window`. An added delay is the window's p99 excess minus the unloaded phase's.
    pub fn summarize(&self, window: Window) -> Value {
        let total = self.merge_seconds(window.clone());
        let baseline = self.merge_seconds(self.unloaded.clone()).uninterrupted_excess.get_percentile(99.0);
        let get_added_p99 =
            |excess: &SparseHistogram| Some(((excess.get_percentile(99.0)? - baseline?) * 1e3).round() / 1e3);
        let mut all_excess = total.uninterrupted_excess.clone();
        add_counts(&mut all_excess.0, &total.interrupted_excess.0);
        let open_counts = self.seconds.iter().scan(0, |count, second| {
            *count += second.opened_count as i64 - second.closed_count as i64;
            Some(*count)
        });
        json!({
            "seconds": format!("{window:?}"),
            "peak_open_streams": open_counts.take(window.end).skip(window.start).max(),
            "opened_streams": total.opened_count,
            "goodput_gbit_s": (total.bytes.count_bits() / 1e6 / window.len() as f64).round() / 1e3,
            "lost_streams": total.lost_stream_count,
            "lost_keystrokes": total.lost_keystroke_count,
            "errors": total.errors,
            "interruptions": total.interruptions,
            // A lost keystroke has no round trip time, so the percentile would understate the delay.
            "added_p99_ms": get_added_p99(&all_excess).filter(|_| total.lost_keystroke_count == 0),
            "baseline_p99_ms": baseline,
            "uninterrupted_added_p99_ms": get_added_p99(&total.uninterrupted_excess),
            "uninterrupted_excess_ms": total.uninterrupted_excess.summarize(),
            "interrupted_excess_ms": total.interrupted_excess.summarize(),
            "send_delay_ms": total.send_delay.summarize(),
            "pause_ms": total.pause.summarize(),
            "interruption_ms": total.interruption_time.summarize(),
            "ready_open_excess_ms": total.ready_open_excess.summarize(),
            "other_open_ms": total.other_open_time.summarize(),
            "request_ms": total.request_time.summarize(),
            "path_stretch": total.path_stretch.summarize(),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn windows_of_merged_reports_separate_interrupted_probes() {
        let mut report = FleetReport { unloaded: 0..1, loaded: 1..3, ..FleetReport::default() };
        let mut other = report.clone();
        report.get_second_mut(0).uninterrupted_excess.record(1_024);
        report.get_second_mut(1).uninterrupted_excess.record(4_096);
        other.get_second_mut(2).interrupted_excess.record(2_000_000);
        report.merge(other).unwrap();
        let summary = report.summarize(1..3);
        assert_eq!(summary["uninterrupted_added_p99_ms"], 3.072);
        assert!((1998.0..2032.0).contains(&summary["added_p99_ms"].as_f64().unwrap()));
        assert_eq!(report.summarize(1..2)["added_p99_ms"], 3.072);
        report.get_second_mut(1).lost_keystroke_count = 1;
        assert!(report.summarize(1..2)["added_p99_ms"].is_null());
        assert!(report.merge(FleetReport::default()).is_err());
    }
}
