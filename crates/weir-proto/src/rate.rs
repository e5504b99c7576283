//! A token bucket.

use std::time::Duration;

use crate::Instant;

#[derive(Debug, Clone)]
pub struct TokenBucket {
    bytes_per_second: f64,
    capacity: f64,
    tokens: f64,
    updated_at: Instant,
}

impl TokenBucket {
    /// The bucket starts full.
    pub fn new(bytes_per_second: f64, capacity: f64) -> Self {
        Self { bytes_per_second, capacity, tokens: capacity, updated_at: Instant::ZERO }
    }

    pub fn set_rate(&mut self, now: Instant, bytes_per_second: f64, capacity: f64) {
        self.refill(now);
        (self.bytes_per_second, self.capacity) = (bytes_per_second, capacity);
    }

    /// Returns the bytes that may be spent at `now`.
    pub fn refill(&mut self, now: Instant) -> usize {
        let elapsed_seconds = now.as_micros().saturating_sub(self.updated_at.as_micros()) as f64 * 1e-6;
        self.tokens = (self.tokens + elapsed_seconds * self.bytes_per_second).min(self.capacity);
        self.updated_at = self.updated_at.max(now);
        self.tokens as usize
    }

    /// Spending more than is available leaves a debt that delays the next refill.
    pub fn spend(&mut self, byte_count: usize) {
        self.tokens -= byte_count as f64;
    }

    /// Takes back bytes that were spent and not used.
    pub fn refund(&mut self, byte_count: usize) {
        self.tokens += byte_count as f64;
    }

    /// Forgives the debt beyond `byte_count`.
    pub fn limit_debt(&mut self, byte_count: f64) {
        self.tokens = self.tokens.max(-byte_count);
    }

    pub fn clear(&mut self) {
        self.tokens = self.tokens.min(0.0);
    }

    /// Returns when `byte_count` bytes will be available.
    pub fn get_ready_time(&self, byte_count: usize) -> Instant {
        let seconds = (byte_count as f64 - self.tokens).max(0.0) / self.bytes_per_second.max(1.0);
        self.updated_at + Duration::from_micros((seconds * 1e6) as u64 + 2)
    }
}
