//! The sampled values of each node over time, and their statistics in a window.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{BufRead, BufReader};
use std::path::Path;

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};

use crate::measurements::Window;
use crate::sampler::Sample;

/// A sample is taken just after the whole second that it stands for.
const SAMPLE_DELAY: f32 = 0.3;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct NodeSeries {
    pub role: String,
    /// Seconds from the start of the run, and the value. Each ends with 0 if the node has exited.
    pub values: BTreeMap<String, Vec<(f32, f32)>>,
    /// Samples in which `buffer_bytes` or `reserved_bytes` exceeded `buffer_limit_bytes`.
    pub over_limit_count: u64,
}

impl NodeSeries {
    pub fn add_sample(&mut self, time: f32, values: BTreeMap<String, f64>) {
        let is_over_limit =
            |name| values.get(name).zip(values.get("buffer_limit_bytes")).is_some_and(|(used, limit)| used > limit);
        self.over_limit_count += u64::from(is_over_limit("buffer_bytes") || is_over_limit("reserved_bytes"));
        let previous = self.values.get("cpu_seconds").and_then(|series| series.last().copied());
        let cpu_percent = values.get("cpu_seconds").zip(previous).map(|(seconds, (previous_time, previous))| {
            ("cpu_percent".into(), (100.0 * (seconds - f64::from(previous)) / f64::from(time - previous_time)).max(0.0))
        });
        for (name, value) in values.into_iter().chain(cpu_percent) {
            let series = self.values.entry(name).or_default();
            // Only the last sample before the run is kept.
            series.pop_if(|_| time <= 0.0);
            series.push((time, value as f32));
        }
    }

    /// `statistic` is `first`, `peak`, `last`, `sum` or `count` for a gauge, and `total` or `rate` for a counter's increase.
    /// The node's part of a `sum` is its last value, and of a `count` whether its peak is above 0.
    pub fn get_statistic(&self, name: &str, statistic: &str, window: &Window) -> Option<f64> {
        let series = self.values.get(name)?;
        let count_until = |second: usize| series.partition_point(|&(time, _)| time <= second as f32 + SAMPLE_DELAY);
        let samples = series.get(count_until(window.start).saturating_sub(1)..count_until(window.end))?;
        let (first, last) = (samples.first()?, samples.last()?);
        // A counter that falls belongs to a node that has restarted.
        let increases = samples.windows(2).map(|it| f64::from(it[1].1 - if it[1].1 < it[0].1 { 0.0 } else { it[0].1 }));
        match statistic {
            "first" => Some(first.1.into()),
            "count" => Some(f64::from(self.get_statistic(name, "peak", window)? > 0.0)),
            "last" | "sum" => Some(last.1.into()),
            "peak" => samples[1..].iter().chain([last]).map(|sample| sample.1.into()).reduce(f64::max),
            "total" => Some(increases.sum()),
            "rate" => (last.0 > first.0).then(|| increases.sum::<f64>() / f64::from(last.0 - first.0)),
            _ => None,
        }
    }
}

/// Returns the statistic of each node that has the name or role `group`. Names are `HOST/NODE`.
pub(crate) fn list_statistics<'a>(
    nodes: &'a BTreeMap<String, NodeSeries>,
    [group, name, statistic]: [&'a str; 3],
    window: Window,
) -> impl Iterator<Item = (&'a String, f64)> {
    let members = nodes.iter().filter(move |(key, node)| node.role == group || key.rsplit('/').next() == Some(group));
    members.filter_map(move |(key, node)| Some((key, node.get_statistic(name, statistic, &window)?)))
}

/// Reads the samples of the run that started at the Unix time `since`.
pub(super) fn read_samples(path: &Path, since: f64) -> Result<BTreeMap<String, NodeSeries>> {
    let (mut nodes, mut end_time) = (BTreeMap::<_, NodeSeries>::new(), 0.0);
    for line in BufReader::new(File::open(path).with_context(|| format!("cannot read {}", path.display()))?).lines() {
        // A power loss can cut a line short.
        let Ok(Sample { time, node, role, values }) = serde_json::from_str(&line?) else { continue };
        let time = (time - since) as f32;
        if role == "host" {
            end_time = time;
        }
        nodes.entry(node).or_insert(NodeSeries { role, ..NodeSeries::default() }).add_sample(time, values);
    }
    for node in nodes.values_mut() {
        if node.values.get("cpu_seconds").and_then(|series| series.last()).is_some_and(|last| last.0 < end_time) {
            node.values.values_mut().for_each(|series| series.push((end_time, 0.0)));
        }
    }
    Ok(nodes)
}

#[cfg(test)]
mod tests {
    use std::io::Write;

    use super::*;
    use crate::sampler::parse_metrics;

    #[test]
    fn statistics_cover_their_window_and_survive_a_restart() {
        let mut file = tempfile::NamedTempFile::new().unwrap();
        for (time, buffer_bytes, count) in [(1, 50, 0), (2, 3, 10), (3, 101, 30), (4, 5, 4), (5, 7, 10)] {
            let text = format!(
                "# HELP x\nweir_relay_buffer_bytes {buffer_bytes}\nweir_relay_buffer_limit_bytes 100\n\
                 weir_relay_links_total{{peer=\"client\"}} {count}\n"
            );
            let values = parse_metrics(&text, "relay");
            let sample = Sample { time: time.into(), node: "a".into(), role: "relay".into(), values };
            writeln!(file, "{}\n{{\"time\":", serde_json::to_string(&sample).unwrap()).unwrap();
        }
        let node = &read_samples(file.path(), 2.0).unwrap()["a"];
        let gauges = ["first", "peak", "last"].map(|it| node.get_statistic("buffer_bytes", it, &(0..2)).unwrap());
        let counts = ["total", "rate"].map(|it| node.get_statistic("links_total.client", it, &(0..3)).unwrap());
        assert_eq!((gauges, counts, node.over_limit_count), ([3.0, 101.0, 5.0], [30.0, 10.0], 1));
    }
}
