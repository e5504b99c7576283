//! What a generator measured, kept for each second so that any window of a run can be summarized afterwards.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use crate::histogram::{Histogram, add_counts};

/// Whole seconds since the start of the ramp. A phase that ends within a second occupies all of that second.
pub type Window = Range<usize>;

/// Absent fields are empty, so that the generators of different builds can be compared on the fields that they share.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Measurements {
    /// The start of the ramp, since the Unix epoch.
    pub start_time: Duration,
    pub unloaded: Window,
    pub loaded: Window,
    /// The length of the measurement window: the loaded phase without its warmup.
    pub window_seconds: f64,
    pub client_count: usize,
    pub seconds: Vec<Second>,
    pub classes: BTreeMap<StreamClass, ClassReport>,
    /// One entry for each bulk or video stream.
    pub streams: Vec<StreamReport>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum StreamClass {
    Probe,
    Idle,
    Bulk,
    Stalled,
    Video,
    Request,
    Transfer,
    OpenLoop,
    /// A circuit that is built and carries no stream.
    EmptyCircuit,
    /// A probe's counterpart over plain TCP forwarders on the same hosts.
    Control,
    SmallWriter,
    Desktop,
    /// One stream of a page load.
    Page,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ClassReport {
    pub finished: u64,
    pub finished_in_window: u64,
    /// Streams that the generator reset at the drain timeout although data was still arriving.
    pub aborted: u64,
    /// Stream counts by cause of failure.
    pub errors: BTreeMap<String, u64>,
    pub window_bytes: ByteCounts,
    pub open_time: Histogram,
    pub time_to_first_byte: Histogram,
    /// For requests and transfers, the time until the last byte was verified.
    pub completion_time: Histogram,
    /// For each stream, the longest wait for data that was due, after the first byte.
    pub longest_pause: Histogram,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StreamReport {
    pub class: StreamClass,
    pub client_index: usize,
    pub service: String,
    pub window_bytes: ByteCounts,
    pub goodput_mbit_s: f64,
    pub longest_pause_ms: f64,
}

/// Payload bytes that the receiving end has verified.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ByteCounts {
    pub down: u64,
    pub up: u64,
}

impl ByteCounts {
    pub fn count_bits(&self) -> f64 {
        (self.down + self.up) as f64 * 8.0
    }
}

impl std::ops::AddAssign for ByteCounts {
    fn add_assign(&mut self, other: Self) {
        self.down += other.down;
        self.up += other.up;
    }
}

/// What happened in one second, or in several that have been merged. A keystroke counts where it was scheduled.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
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
    pub round_trip: Histogram,
    /// A round trip minus its probe's unloaded median, or minus its lowest if it sent nothing while unloaded.
    pub added: Histogram,
    pub control_added: Histogram,
    /// From a keystroke's scheduled time to its echo, minus its probe's lowest on the same path.
    pub uninterrupted_excess: Histogram,
    pub interrupted_excess: Histogram,
    /// From a keystroke's scheduled to its actual send time.
    pub send_delay: Histogram,
    /// A wait for due data during which the stream reported a break.
    pub pause: Histogram,
    /// The longest wait for data of a bulk stream, transfer or video that ended in this second.
    pub transfer_pause: Duration,
    /// From `stream_interrupted` to the next report, which includes idle streams but not the time to detect a failure.
    pub interruption_time: Histogram,
    /// The time to open a stream on a ready circuit, minus the path's RTT in the region matrix.
    pub ready_open_excess: Histogram,
    pub other_open_time: Histogram,
    /// From the decision to end a stream until it has finished, where it was decided.
    pub close_time: Histogram,
    pub request_time: Histogram,
    /// From the time at which a video's frame or a small write was due until its last byte arrived.
    pub frame_delay: Histogram,
    pub small_write_delay: Histogram,
    /// From a desktop's input to the last byte of its screen update.
    pub screen_update_time: Histogram,
    pub page_time: Histogram,
    /// 1,000 times the RTT of a new stream's path over that of the best path.
    pub path_stretch: Histogram,
}

impl Second {
    fn list_histograms(&mut self) -> [(&'static str, &mut Histogram); 17] {
        [
            ("round_trip_ms", &mut self.round_trip),
            ("added_ms", &mut self.added),
            ("control_added_ms", &mut self.control_added),
            ("uninterrupted_excess_ms", &mut self.uninterrupted_excess),
            ("interrupted_excess_ms", &mut self.interrupted_excess),
            ("send_delay_ms", &mut self.send_delay),
            ("pause_ms", &mut self.pause),
            ("interruption_ms", &mut self.interruption_time),
            ("ready_open_excess_ms", &mut self.ready_open_excess),
            ("other_open_ms", &mut self.other_open_time),
            ("close_ms", &mut self.close_time),
            ("request_ms", &mut self.request_time),
            ("frame_ms", &mut self.frame_delay),
            ("small_write_ms", &mut self.small_write_delay),
            ("screen_update_ms", &mut self.screen_update_time),
            ("page_ms", &mut self.page_time),
            ("path_stretch", &mut self.path_stretch),
        ]
    }

    fn merge(&mut self, mut other: Self) {
        self.bytes += other.bytes;
        self.opened_count += other.opened_count;
        self.closed_count += other.closed_count;
        self.lost_stream_count += other.lost_stream_count;
        self.lost_keystroke_count += other.lost_keystroke_count;
        self.transfer_pause = self.transfer_pause.max(other.transfer_pause);
        add_counts(&mut self.errors, &other.errors);
        add_counts(&mut self.interruptions, &other.interruptions);
        for ((_, histogram), (_, other)) in self.list_histograms().into_iter().zip(other.list_histograms()) {
            histogram.merge(other);
        }
    }
}

impl Measurements {
    pub(crate) fn get_second_mut(&mut self, index: usize) -> &mut Second {
        if self.seconds.len() <= index {
            self.seconds.resize_with(index + 1, Second::default);
        }
        &mut self.seconds[index]
    }

    /// Adds what another generator with the same start time measured. The phases become the union of both.
    pub fn merge(&mut self, other: Self) -> Result<()> {
        if self.start_time.is_zero() {
            *self = other;
            return Ok(());
        }
        let start_times = [self.start_time, other.start_time];
        ensure!(self.start_time == other.start_time, "the generators have different start times: {start_times:?}");
        self.unloaded.end = self.unloaded.end.min(other.unloaded.end);
        self.loaded = self.unloaded.end..self.loaded.end.max(other.loaded.end);
        self.client_count += other.client_count;
        self.streams.extend(other.streams);
        other.seconds.into_iter().enumerate().for_each(|(index, second)| self.get_second_mut(index).merge(second));
        for (class, other) in other.classes {
            let class = self.classes.entry(class).or_default();
            class.finished += other.finished;
            class.finished_in_window += other.finished_in_window;
            class.aborted += other.aborted;
            class.window_bytes += other.window_bytes;
            add_counts(&mut class.errors, &other.errors);
            class.open_time.merge(&other.open_time);
            class.time_to_first_byte.merge(&other.time_to_first_byte);
            class.completion_time.merge(&other.completion_time);
            class.longest_pause.merge(&other.longest_pause);
        }
        Ok(())
    }

    pub fn merge_seconds(&self, window: Window) -> Second {
        let mut total = Second::default();
        self.seconds.iter().take(window.end).skip(window.start).for_each(|second| total.merge(second.clone()));
        total
    }

    /// Returns the number of open streams at the end of each second.
    pub(crate) fn list_open_counts(&self) -> impl Iterator<Item = i64> {
        self.seconds.iter().scan(0, |count, second| {
            *count += second.opened_count as i64 - second.closed_count as i64;
            Some(*count)
        })
    }

    /// Returns the figures of `window`, which `docs/testing.md` defines.
    pub fn summarize(&self, window: Window) -> Value {
        let mut total = self.merge_seconds(window.clone());
        let baseline = self.merge_seconds(self.unloaded.clone()).uninterrupted_excess;
        let mut excess = total.uninterrupted_excess.clone();
        excess.merge(&total.interrupted_excess);
        let uninterrupted = total.uninterrupted_excess.get_percentile_ms(99.0).zip(baseline.get_percentile_ms(50.0));
        // A lost keystroke has no round trip, so a percentile would understate the delay.
        let get_added = |rank| total.added.get_percentile_ms(rank).filter(|_| total.lost_keystroke_count == 0);
        let mut seconds = self.seconds.iter().take(window.end).skip(window.start);
        let last_error_index = seconds.rposition(|second| !second.errors.is_empty() || second.lost_keystroke_count > 0);
        let mut summary = json!({
            "seconds": format!("{window:?}"),
            "duration_s": window.len(),
            "peak_open_streams": self.list_open_counts().take(window.end).skip(window.start).max(),
            "opened_streams": total.opened_count,
            "goodput_gbit_s": (total.bytes.count_bits() / window.len() as f64).round() / 1e9,
            "lost_streams": total.lost_stream_count,
            "failed_opens": total.errors.values().sum::<u64>() - total.lost_stream_count,
            "lost_keystrokes": total.lost_keystroke_count,
            "last_error_s": last_error_index.map_or(0, |index| index + 1),
            "errors": total.errors,
            "interruptions": total.interruptions,
            "added_p99_ms": get_added(99.0),
            "slowest_added_ms": get_added(100.0),
            "transfer_pause_ms": total.transfer_pause.as_millis() as u64,
            "excess_ms": excess.summarize(""),
            "baseline_p99_ms": baseline.get_percentile_ms(99.0),
            "uninterrupted_added_p99_ms": uninterrupted.map(|(p99, median)| p99 - median),
        });
        total.list_histograms().into_iter().for_each(|(name, histogram)| summary[name] = histogram.summarize(""));
        summary
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn windows_of_merged_generators_have_their_own_figures() {
        let start_time = Duration::from_secs(1);
        let mut total = Measurements { start_time, unloaded: 0..1, loaded: 1..2, ..Measurements::default() };
        let mut other = Measurements { unloaded: 0..2, loaded: 2..3, ..total.clone() };
        total.get_second_mut(1).added.record_value(4_096, 200);
        other.get_second_mut(2).added.record(Duration::from_secs(2));
        total.merge(other).unwrap();
        let summary = total.summarize(total.loaded.clone());
        assert_eq!(summary["added_p99_ms"], 4.096);
        assert!((2000.0..2016.0).contains(&summary["slowest_added_ms"].as_f64().unwrap()));
        assert_eq!(total.summarize(1..2)["slowest_added_ms"], 4.096);
        total.get_second_mut(1).lost_keystroke_count = 1;
        assert!(total.summarize(1..2)["added_p99_ms"].is_null());
        assert!(total.merge(Measurements::default()).is_err());
    }
}
