//! Recognizes keystrokes by their rate. Their size says little, because a long RTT or an outage joins many of them.
//!
//! Behind an overloaded relay a paced lane can stand still for a minute, and one byte there holds up all later ones. See
//! `journal/bugs/demoted-keystrokes.md`.

use std::time::Duration;

use crate::{Instant, TokenBucket};

/// In bytes per second, for one stream. A session's streams together get twice as much.
const TYPING_RATE: f64 = 1024.0;
/// The bytes that a stream or a session can save. Twice as many may be unsent.
const MAX_TYPED_SIZE: usize = 8 << 10;
/// A longer pause earns nothing more, so that a reply on an idle stream is not taken for keystrokes.
const MAX_EARNING_TIME: Duration = Duration::from_secs(1);

/// What the keystrokes of a session's streams may send together. Its clock is that of the far end's answers, so an outage
/// adds nothing to what then leaves at once.
#[derive(Debug)]
pub(super) struct TypingBudget(TokenBucket);

impl Default for TypingBudget {
    fn default() -> Self {
        Self(TokenBucket::new(2.0 * TYPING_RATE, MAX_TYPED_SIZE as f64))
    }
}

#[derive(Debug, Default)]
pub(in crate::endpoint) struct TypingState {
    credit: u16,
    is_backlog_typed: bool,
}

impl TypingState {
    /// Whether all of the stream's unsent bytes were written at a typist's rate.
    pub fn is_backlog_typed(&self) -> bool {
        self.is_backlog_typed
    }

    /// `size` bytes were written after `idle_time`, and the stream now has `unsent_size` bytes to send. The session's
    /// last answered message left at `answered_at`.
    pub(super) fn record_write(
        &mut self,
        answered_at: Instant,
        idle_time: Duration,
        (size, unsent_size): (usize, usize),
        budget: &mut TypingBudget,
    ) {
        let earned_size = (idle_time.min(MAX_EARNING_TIME).as_secs_f64() * TYPING_RATE) as usize;
        let credit = (usize::from(self.credit) + earned_size).min(MAX_TYPED_SIZE);
        self.credit = credit.saturating_sub(size) as u16;
        self.is_backlog_typed = size <= credit
            && (self.is_backlog_typed || unsent_size == size)
            && unsent_size <= 2 * MAX_TYPED_SIZE
            && budget.0.refill(answered_at) >= size;
        budget.0.spend(if self.is_backlog_typed { size } else { 0 });
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng, rngs::StdRng};

    use super::*;

    /// Returns the typed bytes per second of `stream_count` streams that each write `size` bytes at random times.
    fn measure_typed_rate(seed: u64, stream_count: usize, size: usize, mean_interval_ms: u64) -> usize {
        let (mut rng, mut budget, mut now) = (StdRng::seed_from_u64(seed), TypingBudget::default(), Instant::ZERO);
        let mut streams: Vec<_> = (0..stream_count).map(|_| (TypingState::default(), now - MAX_EARNING_TIME)).collect();
        let mut typed_size = 0;
        while now < Instant::ZERO + Duration::from_secs(100) {
            now = now + Duration::from_micros(rng.random_range(0..2000 * mean_interval_ms / stream_count as u64));
            let (state, written_at) = &mut streams[rng.random_range(0..stream_count)];
            state.record_write(now, now - std::mem::replace(written_at, now), (size, size), &mut budget);
            typed_size += if state.is_backlog_typed() { size } else { 0 };
        }
        typed_size / 100
    }

    #[test]
    fn an_outage_of_any_length_adds_one_burst_of_typed_bytes() {
        let (mut budget, answered_at) = (TypingBudget::default(), Instant::ZERO + Duration::from_secs(100));
        let mut states: [TypingState; 10] = Default::default();
        let mut typed_size = 0;
        for count in 1..=400 {
            for state in &mut states {
                state.record_write(answered_at, Duration::from_millis(100), (20, 20 * count), &mut budget);
                typed_size += if state.is_backlog_typed() { 20 } else { 0 };
            }
        }
        assert!((MAX_TYPED_SIZE / 2..=MAX_TYPED_SIZE).contains(&typed_size), "{typed_size}");
    }

    #[test]
    fn keystrokes_count_as_typed_and_no_traffic_exceeds_the_sessions_rate() {
        for seed in 0..20 {
            assert!((550..750).contains(&measure_typed_rate(seed, 2, 64, 200)));
            assert_eq!(measure_typed_rate(seed, 1, 2000, 5000), 0);
            assert!(measure_typed_rate(seed, 100, 60, 150) <= 2130);
        }
    }
}
