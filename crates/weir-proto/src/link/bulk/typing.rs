//! Tells a link that carries keystrokes from one whose interactive cells only open streams.

use crate::Instant;

/// About three keys a second reach this count. A stream's open and the head of its reply do not.
const MIN_RECORD_COUNT: f32 = 4.0;

#[derive(Debug, Default)]
pub(super) struct TypingDetector {
    /// The records with interactive cells until `counted_at`. The weight of each halves in a second.
    record_count: f32,
    counted_at: Instant,
}

impl TypingDetector {
    pub fn count_record(&mut self, now: Instant) {
        let elapsed = now - std::mem::replace(&mut self.counted_at, now);
        self.record_count = self.record_count * (-elapsed.as_secs_f32()).exp2() + 1.0;
    }

    /// As of the last record that was counted.
    pub fn is_active(&self) -> bool {
        self.record_count >= MIN_RECORD_COUNT
    }
}
