//! The fields with which a link orders its paced records and measures their delay.

use serde::{Deserialize, Serialize};

pub const MAX_BULK_CONNECTION_COUNT: u8 = 15;

/// Starts a record of paced cells. All records with a header are processed in the order of `sequence`.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecordHeader {
    /// Counts from 0 across all connections of the link, and wraps.
    pub sequence: u32,
    /// The low bits of the sender's clock, in microseconds.
    #[serde(with = "postcard::fixint::le")]
    pub sent_at: u32,
    pub is_report_requested: bool,
}

/// The one-way delays of some records in microseconds. They include the offset between the two clocks, and wrap.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Delays {
    #[serde(with = "postcard::fixint::le")]
    pub min: u32,
    pub latest_above_min: u32,
    /// The largest increase from one record to the next.
    pub max_rise: u32,
    /// From the arrival of the first record that has the latest one's `sent_at` to the arrival of the latest.
    pub burst_span: u32,
}

impl Delays {
    /// Adds a record's delay to `earlier`. `previous` is the delay of the record before it, and `first` that of the
    /// first in its burst.
    pub fn include(earlier: Option<Self>, first: u32, previous: u32, delay: u32) -> Self {
        let subtract = |other: u32| (delay.wrapping_sub(other) as i32).max(0) as u32;
        let latest_above_min = earlier.map_or(0, |earlier| subtract(earlier.min));
        let max_rise = subtract(previous).max(earlier.map_or(0, |earlier| earlier.max_rise));
        Self { min: delay.wrapping_sub(latest_above_min), latest_above_min, max_rise, burst_span: subtract(first) }
    }
}

/// How much the CPU at one end of a link matters to the pacer at the other.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum CpuUse {
    Light,
    /// The cost of each packet matters, so bursts should be fewer and longer.
    Busy,
    /// Records also wait for the CPU, so their delays are no evidence of loss.
    Saturated,
}

/// What a link asks of its connector's port.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Demand {
    /// The bytes per second that the link would send if the port did not limit it.
    pub rate: u32,
    /// How many clients' shares it claims, in units of `1 / WEIGHT_SCALE`.
    pub weight: u32,
    /// The bytes per second at which its trains have passed, or 0.
    pub train_rate: u32,
}

impl Demand {
    const WEIGHT_SCALE: f64 = 64.0;

    pub fn new(rate: f64, weight: f64, train_rate: f64) -> Self {
        Self { rate: rate as u32, train_rate: train_rate as u32, weight: (weight * Self::WEIGHT_SCALE).round() as u32 }
    }

    /// A relay cannot claim more shares than it has accounts on the link.
    pub fn limit_weight(self, account_count: usize) -> Self {
        Self { weight: self.weight.min((account_count as f64 * Self::WEIGHT_SCALE) as u32), ..self }
    }

    pub fn get_weight(self) -> f64 {
        f64::from(self.weight.max(1)) / Self::WEIGHT_SCALE
    }
}

/// What a connector's port allows each of its links. The default limits nothing.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Allocation {
    /// One client's bytes per second.
    pub share_rate: Option<u32>,
    /// The queueing delay in microseconds that the port explains, and that a link's own controller ignores.
    pub queue_delay: u32,
    /// Unused. The connector's port competes for all its links.
    pub is_competing: bool,
    /// The packets that a link may have in flight after an idle period, beside as many as it has delivered since.
    /// With 0, or 10 and more, there is no such limit.
    pub initial_window: u8,
}
