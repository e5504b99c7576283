//! The result of a run.

use std::collections::BTreeMap;
use std::path::Path;

use jiff::Timestamp;
use serde::{Deserialize, Serialize};

use crate::Error;
pub use crate::histogram::Histogram;
pub use crate::usage::NodeUsage;

/// The number of relays that forward each byte.
const PATH_LENGTH: usize = 3;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Report {
    /// Headline figures, derived from the other fields. A figure that cannot be computed is absent.
    pub summary: BTreeMap<String, f64>,
    pub loaded_started_at: Timestamp,
    /// Length of the measurement window: the loaded phase without its warmup.
    pub window_seconds: f64,
    pub unloaded: ProbeReport,
    pub loaded: ProbeReport,
    pub classes: BTreeMap<StreamClass, ClassReport>,
    /// Payload verified in each second of the loaded phase.
    pub bytes_per_second: Vec<ByteCounts>,
    /// One entry for each bulk or video stream.
    pub streams: Vec<StreamReport>,
    pub nodes: Vec<NodeUsage>,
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
}

/// The keystrokes scheduled in one phase.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ProbeReport {
    pub scheduled: u64,
    /// From the scheduled send time to the last byte of the echo.
    pub round_trip: Histogram,
    /// From the scheduled to the actual send time: the generator's own share of `round_trip`.
    pub send_delay: Histogram,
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

/// Payload bytes that the receiving end has verified.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ByteCounts {
    pub down: u64,
    pub up: u64,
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

impl Report {
    pub fn load(path: &Path) -> Result<Self, Error> {
        crate::error::read_json(path)
    }

    /// Returns the number of failed streams plus the number of lost keystrokes.
    pub fn count_errors(&self) -> u64 {
        self.classes.values().flat_map(|class| class.errors.values()).sum::<u64>() + self.count_lost_keystrokes()
    }

    fn count_lost_keystrokes(&self) -> u64 {
        [&self.unloaded, &self.loaded]
            .map(|phase| phase.scheduled.saturating_sub(phase.round_trip.count()))
            .iter()
            .sum()
    }

    /// Adds the report of a generator that ran at the same time with a measurement window of the same length.
    pub fn merge(&mut self, mut other: Self) -> Result<(), Error> {
        let offset_seconds = other.loaded_started_at.duration_since(self.loaded_started_at).as_secs_f64();
        if self.window_seconds != other.window_seconds || offset_seconds.abs() > self.window_seconds.max(1.0) {
            return Err(Error::InvalidArgument(format!(
                "reports must have equal, overlapping windows; these last {} and {} s and start {offset_seconds} s apart",
                self.window_seconds, other.window_seconds
            )));
        }
        if offset_seconds < 0.0 {
            std::mem::swap(self, &mut other);
        }
        for (index, bytes) in other.bytes_per_second.into_iter().enumerate() {
            self.add_second_bytes(index + offset_seconds.abs().round() as usize, bytes);
        }
        self.unloaded.merge(&other.unloaded);
        self.loaded.merge(&other.loaded);
        for (class, report) in other.classes {
            self.classes.entry(class).or_default().merge(report);
        }
        self.streams.extend(other.streams);
        for node in other.nodes {
            // Generators on one host measure the same processes.
            if !self.nodes.iter().any(|known| known.name == node.name && known.pid == node.pid) {
                self.nodes.push(node);
            }
        }
        self.update_summary();
        Ok(())
    }

    pub(crate) fn add_second_bytes(&mut self, second: usize, bytes: ByteCounts) {
        if self.bytes_per_second.len() <= second {
            self.bytes_per_second.resize(second + 1, ByteCounts::default());
        }
        self.bytes_per_second[second] += bytes;
    }

    pub(crate) fn update_summary(&mut self) {
        let mut summary = BTreeMap::new();
        let mut insert_figure = |name: &str, value: Option<f64>| {
            summary.extend(value.filter(|value| value.is_finite()).map(|value| (name.to_owned(), value)));
        };
        insert_figure("errors", Some(self.count_errors() as f64));

        for (name, phase) in [("unloaded", &self.unloaded), ("loaded", &self.loaded)] {
            insert_figure(&format!("{name}_p50_ms"), phase.round_trip.get_percentile_ms(50.0));
            insert_figure(&format!("{name}_p99_ms"), phase.round_trip.get_percentile_ms(99.0));
        }
        // A lost keystroke has no round trip time, so the percentiles would understate the delay.
        let lost_count = self.count_lost_keystrokes();
        let [unloaded_p99, loaded_p99] =
            [&self.unloaded, &self.loaded].map(|phase| phase.round_trip.get_percentile_ms(99.0));
        let added_p99 = loaded_p99.zip(unloaded_p99).map(|(loaded, unloaded)| loaded - unloaded);
        insert_figure("added_p99_ms", added_p99.filter(|_| lost_count == 0));
        insert_figure("lost_keystrokes", Some(lost_count as f64));

        if let Some(requests) = self.classes.get(&StreamClass::Request) {
            insert_figure("request_p50_ms", requests.completion_time.get_percentile_ms(50.0));
            insert_figure("request_p99_ms", requests.completion_time.get_percentile_ms(99.0));
            insert_figure("request_first_byte_p99_ms", requests.time_to_first_byte.get_percentile_ms(99.0));
        }
        if let Some(opens) = self.classes.get(&StreamClass::OpenLoop) {
            insert_figure("opens_per_s", Some(opens.finished_in_window as f64 / self.window_seconds));
            for (role, count_per_path) in [("relay", PATH_LENGTH), ("connector", 1)] {
                let nodes = self.nodes.iter().filter(|node| node.role == role);
                let cpu_seconds = nodes.map(|node| node.cpu_seconds).sum::<Option<f64>>().filter(|&sum| sum > 0.0);
                let node_open_count = opens.finished_in_window as f64 * count_per_path as f64;
                insert_figure(&format!("cpu_us_per_open.{role}"), cpu_seconds.map(|sum| 1e6 * sum / node_open_count));
            }
        }

        let gbit: f64 = self.classes.values().map(|class| class.window_bytes.count_bits() / 1e9).sum();
        insert_figure("goodput_gbit_s", Some(gbit / self.window_seconds));
        let relays = self.nodes.iter().filter(|node| node.role == "relay");
        insert_figure(
            "relay_peak_rss_mb",
            relays.clone().filter_map(|node| node.peak_rss_bytes).max().map(|bytes| bytes as f64 / 1e6),
        );
        if let Some(cpu_seconds) = relays.clone().map(|node| node.cpu_seconds).collect::<Option<Vec<f64>>>() {
            insert_figure("gbit_per_cpu_s.mean", Some(PATH_LENGTH as f64 * gbit / cpu_seconds.iter().sum::<f64>()));
            // With more relays than hops, the bytes that one relay forwarded are unknown.
            if cpu_seconds.len() == PATH_LENGTH {
                insert_figure("gbit_per_cpu_s.busiest", Some(gbit / cpu_seconds.iter().copied().fold(0.0, f64::max)));
                for (node, seconds) in relays.zip(cpu_seconds) {
                    insert_figure(&format!("gbit_per_cpu_s.{}", node.name), Some(gbit / seconds));
                }
            }
        }
        self.summary = summary;
    }
}

impl ProbeReport {
    fn merge(&mut self, other: &Self) {
        self.scheduled += other.scheduled;
        self.round_trip.merge(&other.round_trip);
        self.send_delay.merge(&other.send_delay);
    }
}

impl ClassReport {
    fn merge(&mut self, other: Self) {
        self.finished += other.finished;
        self.finished_in_window += other.finished_in_window;
        self.aborted += other.aborted;
        for (cause, count) in other.errors {
            *self.errors.entry(cause).or_default() += count;
        }
        self.window_bytes += other.window_bytes;
        self.open_time.merge(&other.open_time);
        self.time_to_first_byte.merge(&other.time_to_first_byte);
        self.completion_time.merge(&other.completion_time);
        self.longest_pause.merge(&other.longest_pause);
    }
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

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    /// A 2-second window with 1 Gbit of payload per second and 100 keystrokes per phase, 1 ms each when unloaded.
    fn create_report(start_second: i64, loaded_round_trip_ms: u64) -> Report {
        let second_bytes = ByteCounts { down: 100_000_000, up: 25_000_000 };
        let loaded_started_at = Timestamp::from_second(start_second).unwrap();
        let mut report = Report { loaded_started_at, window_seconds: 2.0, ..Report::default() };
        for second in 0..2 {
            report.add_second_bytes(second, second_bytes);
            report.classes.entry(StreamClass::Bulk).or_default().window_bytes += second_bytes;
        }
        for (phase, round_trip_ms) in [(&mut report.unloaded, 1), (&mut report.loaded, loaded_round_trip_ms)] {
            phase.scheduled = 100;
            (0..100).for_each(|_| phase.round_trip.record(Duration::from_millis(round_trip_ms)));
        }
        let create_relay = |(pid, seconds): (u32, f64)| NodeUsage {
            name: format!("relay-{pid}"),
            role: "relay".into(),
            pid,
            cpu_seconds: Some(seconds),
            rss_bytes: None,
            peak_rss_bytes: None,
        };
        report.nodes = [(0, 0.5), (1, 0.5), (2, 2.0)].map(create_relay).into();
        report.update_summary();
        report
    }

    #[test]
    fn summary_derives_added_delay_and_relay_efficiency() {
        let summary = create_report(0, 2).summary;
        let names = [
            "added_p99_ms",
            "goodput_gbit_s",
            "gbit_per_cpu_s.mean",
            "gbit_per_cpu_s.busiest",
            "gbit_per_cpu_s.relay-0",
        ];
        assert_eq!(names.map(|name| summary[name]), [1.0, 1.0, 2.0, 1.0, 4.0]);
    }

    #[test]
    fn lost_keystroke_removes_added_delay() {
        let mut report = create_report(0, 2);
        report.loaded.scheduled += 1;
        report.update_summary();
        assert_eq!((report.summary.get("added_p99_ms"), report.count_errors()), (None, 1));
    }

    #[test]
    fn serialized_reports_merge() {
        let reparse =
            |report: Report| serde_json::from_str::<Report>(&serde_json::to_string(&report).unwrap()).unwrap();
        let mut merged = reparse(create_report(11, 900));
        merged.merge(reparse(create_report(10, 2))).unwrap();
        assert_eq!((merged.loaded.round_trip.count(), merged.nodes.len()), (200, 3));
        assert_eq!((merged.summary["loaded_p50_ms"], merged.summary["goodput_gbit_s"]), (2.0, 2.0));
        assert!((900.0..901.0).contains(&merged.summary["loaded_p99_ms"]));
        let downloads: Vec<u64> = merged.bytes_per_second.iter().map(|bytes| bytes.down).collect();
        assert_eq!(downloads, [100_000_000, 200_000_000, 100_000_000]);
        assert!(merged.merge(create_report(100, 2)).is_err());
    }
}
