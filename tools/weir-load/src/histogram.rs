//! A mergeable distribution that is small enough to keep several for each second.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

const SIGNIFICANT_BITS: u32 = 8;

/// Counts by value, rounded up by at most 0.8%. Times are in microseconds.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Histogram(BTreeMap<u64, u64>);

impl Histogram {
    pub fn record_value(&mut self, value: u64, count: u64) {
        let step = 1 << (u64::BITS - value.leading_zeros()).saturating_sub(SIGNIFICANT_BITS);
        *self.0.entry(value.next_multiple_of(step)).or_default() += count;
    }

    pub fn record(&mut self, time: Duration) {
        self.record_value(time.as_micros() as u64, 1);
    }

    pub fn merge(&mut self, other: &Self) {
        add_counts(&mut self.0, &other.0);
    }

    pub fn count(&self) -> u64 {
        self.0.values().sum()
    }

    /// Returns the value divided by 1,000, or `None` if the histogram is empty.
    pub fn get_percentile_ms(&self, percentile: f64) -> Option<f64> {
        let (rank, mut cumulative_count) = (self.count() as f64 * percentile / 100.0, 0);
        let entry = self.0.iter().find(|&(_, count)| {
            cumulative_count += count;
            cumulative_count as f64 >= rank
        });
        entry.map(|(&value, _)| value as f64 / 1e3)
    }

    /// `suffix` ends the name of each percentile.
    pub fn summarize(&self, suffix: &str) -> Value {
        let percentiles = [("p50", 50.0), ("p90", 90.0), ("p99", 99.0), ("p999", 99.9), ("max", 100.0)];
        let entries = percentiles.map(|(name, rank)| (format!("{name}{suffix}"), json!(self.get_percentile_ms(rank))));
        entries.into_iter().chain([("count".into(), json!(self.count()))]).collect()
    }
}

pub(crate) fn add_counts<K: Ord + Clone>(counts: &mut BTreeMap<K, u64>, other: &BTreeMap<K, u64>) {
    other.iter().for_each(|(key, count)| *counts.entry(key.clone()).or_default() += count);
}
