//! The view of a generator's measurements that `weir-load run` prints and that tests assert on.

use std::collections::BTreeMap;

use jiff::Timestamp;
use serde_json::{Value, json};

pub use crate::histogram::Histogram;
use crate::measurements::Measurements;
pub use crate::measurements::{ByteCounts, ClassReport, StreamClass, StreamReport};
pub use crate::usage::NodeUsage;

/// The number of relays that forward each byte.
pub(crate) const PATH_LENGTH: usize = 3;

/// It dereferences to the measurements, which have `classes`, `streams` and `window_seconds`.
#[derive(Clone, Debug)]
pub struct Report {
    /// Headline figures. A figure that cannot be computed is absent.
    pub summary: BTreeMap<String, f64>,
    pub loaded_started_at: Timestamp,
    pub unloaded: ProbeReport,
    pub loaded: ProbeReport,
    /// Payload verified in each second of the loaded phase.
    pub bytes_per_second: Vec<ByteCounts>,
    pub nodes: Vec<NodeUsage>,
    pub measurements: Measurements,
}

/// The keystrokes scheduled in one phase.
#[derive(Clone, Debug)]
pub struct ProbeReport {
    pub scheduled: u64,
    pub round_trip: Histogram,
    pub send_delay: Histogram,
}

impl std::ops::Deref for Report {
    type Target = Measurements;

    fn deref(&self) -> &Measurements {
        &self.measurements
    }
}

impl Report {
    pub(crate) fn new(measurements: Measurements, nodes: Vec<NodeUsage>, loaded_started_at: Timestamp) -> Self {
        let mut summary = BTreeMap::new();
        let mut insert_figure = |name: &str, value: Option<f64>| {
            summary.extend(value.filter(|value| value.is_finite()).map(|value| (name.to_owned(), value)));
        };
        let Measurements { classes, window_seconds, .. } = &measurements;
        let total = measurements.merge_seconds(0..usize::MAX);
        insert_figure("errors", Some((total.errors.values().sum::<u64>() + total.lost_keystroke_count) as f64));
        insert_figure("lost_keystrokes", Some(total.lost_keystroke_count as f64));
        insert_figure("added_p99_ms", measurements.summarize(measurements.loaded.clone())["added_p99_ms"].as_f64());
        let [unloaded, loaded] = [("unloaded", &measurements.unloaded), ("loaded", &measurements.loaded)].map(|it| {
            let phase = measurements.merge_seconds(it.1.clone());
            insert_figure(&format!("{}_p50_ms", it.0), phase.round_trip.get_percentile_ms(50.0));
            insert_figure(&format!("{}_p99_ms", it.0), phase.round_trip.get_percentile_ms(99.0));
            let scheduled = phase.round_trip.count() + phase.lost_keystroke_count;
            ProbeReport { scheduled, round_trip: phase.round_trip, send_delay: phase.send_delay }
        });
        if let Some(requests) = classes.get(&StreamClass::Request) {
            insert_figure("request_p50_ms", requests.completion_time.get_percentile_ms(50.0));
            insert_figure("request_p99_ms", requests.completion_time.get_percentile_ms(99.0));
            insert_figure("request_first_byte_p99_ms", requests.time_to_first_byte.get_percentile_ms(99.0));
        }
        for (name, histogram) in [
            ("frame", &total.frame_delay),
            ("small_write", &total.small_write_delay),
            ("screen_update", &total.screen_update_time),
            ("page", &total.page_time),
        ] {
            insert_figure(&format!("{name}_p50_ms"), histogram.get_percentile_ms(50.0));
            insert_figure(&format!("{name}_p99_ms"), histogram.get_percentile_ms(99.0));
        }
        let select_nodes = |role| nodes.iter().filter(move |node| node.role == role);
        let sum_cpu_seconds =
            |role| select_nodes(role).map(|node| node.cpu_seconds).sum::<Option<f64>>().filter(|&sum| sum > 0.0);
        if let Some(open_count) = classes.get(&StreamClass::OpenLoop).map(|it| it.finished_in_window as f64) {
            insert_figure("opens_per_s", Some(open_count / window_seconds));
            for (role, count_per_path) in [("relay", PATH_LENGTH as f64), ("connector", 1.0)] {
                let cost = sum_cpu_seconds(role).map(|sum| 1e6 * sum / open_count / count_per_path);
                insert_figure(&format!("cpu_us_per_open.{role}"), cost);
            }
        }
        let gbit: f64 = classes.values().map(|class| class.window_bytes.count_bits() / 1e9).sum();
        insert_figure("goodput_gbit_s", Some(gbit / window_seconds));
        let peak_rss_bytes = select_nodes("relay").filter_map(|node| node.peak_rss_bytes).max();
        insert_figure("relay_peak_rss_mb", peak_rss_bytes.map(|bytes| bytes as f64 / 1e6));
        insert_figure("gbit_per_cpu_s.mean", sum_cpu_seconds("relay").map(|sum| PATH_LENGTH as f64 * gbit / sum));
        // With more relays than hops, the bytes that one relay forwarded are unknown.
        if select_nodes("relay").count() == PATH_LENGTH && sum_cpu_seconds("relay").is_some() {
            let rates = select_nodes("relay").filter_map(|node| Some((&node.name, gbit / node.cpu_seconds?)));
            insert_figure("gbit_per_cpu_s.busiest", rates.clone().map(|(_, rate)| rate).reduce(f64::min));
            rates.for_each(|(name, rate)| insert_figure(&format!("gbit_per_cpu_s.{name}"), Some(rate)));
        }
        let get_bytes = |index: usize| measurements.seconds.get(index).map(|it| it.bytes).unwrap_or_default();
        let bytes_per_second = measurements.loaded.clone().map(get_bytes).collect();
        Self { summary, loaded_started_at, unloaded, loaded, bytes_per_second, nodes, measurements }
    }

    /// Returns the number of failed streams plus the number of lost keystrokes.
    pub fn count_errors(&self) -> u64 {
        self.summary["errors"] as u64
    }

    pub fn to_json(&self) -> Value {
        let [unloaded, loaded] = [&self.unloaded, &self.loaded].map(|phase| {
            let [round_trip, send_delay] = [&phase.round_trip, &phase.send_delay].map(|it| it.summarize("_ms"));
            json!({"scheduled": phase.scheduled, "round_trip": round_trip, "send_delay": send_delay})
        });
        json!({
            "summary": self.summary,
            "loaded_started_at": self.loaded_started_at,
            "window_seconds": self.window_seconds,
            "unloaded": unloaded,
            "loaded": loaded,
            "classes": summarize_classes(self),
            "bytes_per_second": self.bytes_per_second,
            "streams": self.streams,
            "nodes": self.nodes,
        })
    }
}

pub(crate) fn summarize_classes(measurements: &Measurements) -> BTreeMap<StreamClass, Value> {
    let summarize_class = |class: &ClassReport| {
        let mut summary = json!(class);
        summary["open_time"] = class.open_time.summarize("_ms");
        summary["time_to_first_byte"] = class.time_to_first_byte.summarize("_ms");
        summary["completion_time"] = class.completion_time.summarize("_ms");
        summary["longest_pause"] = class.longest_pause.summarize("_ms");
        summary
    };
    measurements.classes.iter().map(|(&name, class)| (name, summarize_class(class))).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn summary_derives_goodput_and_relay_efficiency() {
        let mut measurements = Measurements { window_seconds: 2.0, ..Measurements::default() };
        let window_bytes = ByteCounts { down: 200_000_000, up: 50_000_000 };
        measurements.classes.insert(StreamClass::Bulk, ClassReport { window_bytes, ..ClassReport::default() });
        let create_relay = |(pid, seconds): (u32, f64)| NodeUsage {
            name: format!("relay-{pid}"),
            role: "relay".into(),
            pid,
            cpu_seconds: Some(seconds),
            rss_bytes: None,
            peak_rss_bytes: None,
        };
        let summary =
            Report::new(measurements, [(0, 0.5), (1, 0.5), (2, 2.0)].map(create_relay).into(), Timestamp::now())
                .summary;
        let names = ["goodput_gbit_s", "gbit_per_cpu_s.mean", "gbit_per_cpu_s.busiest", "gbit_per_cpu_s.relay-0"];
        assert_eq!(names.map(|name| summary[name]), [1.0, 2.0, 1.0, 4.0]);
    }
}
