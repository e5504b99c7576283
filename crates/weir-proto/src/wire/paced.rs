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
}

impl Delays {
    /// Adds a record's delay to `earlier`. `previous` is the delay of the record before it.
    pub fn include(earlier: Option<Self>, previous: u32, delay: u32) -> Self {
        let subtract = |other: u32| (delay.wrapping_sub(other) as i32).max(0) as u32;
        let latest_above_min = earlier.map_or(0, |earlier| subtract(earlier.min));
        let max_rise = subtract(previous).max(earlier.map_or(0, |earlier| earlier.max_rise));
        Self { min: delay.wrapping_sub(latest_above_min), latest_above_min, max_rise }
    }
}
