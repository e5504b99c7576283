//! A link's loss as its kernel counts it. On a short path, a retransmission is too quick for paced records to show it.

/// The rate is averaged over about this many segments.
const MEMORY_COUNT: f32 = 10_000.0;
/// Keeps the first losses from counting as a high rate.
const PRIOR_COUNT: f32 = 1000.0;
/// The same for a figure that is only displayed.
const SAMPLE_PRIOR_COUNT: f32 = 100.0;

/// Decaying totals.
#[derive(Debug, Default)]
pub(crate) struct SegmentLoss {
    sent_count: f32,
    lost_count: f32,
    /// A client has asked for a sample of the link since the driver last counted its segments.
    pub(super) is_sampled: bool,
}

impl SegmentLoss {
    pub(super) fn record_segments(&mut self, sent_count: u32, lost_count: i32) {
        let retention = MEMORY_COUNT / (MEMORY_COUNT + sent_count as f32);
        self.sent_count = (self.sent_count + sent_count as f32) * retention;
        self.lost_count = (self.lost_count + lost_count as f32).max(0.0) * retention;
    }

    /// Returns `None` on a system that does not count segments.
    pub(super) fn get_measured_rate(&self) -> Option<f32> {
        (self.sent_count > 0.0).then(|| self.lost_count / self.sent_count.max(SAMPLE_PRIOR_COUNT))
    }

    pub fn get_rate(&self) -> f32 {
        self.lost_count / self.sent_count.max(PRIOR_COUNT)
    }
}
