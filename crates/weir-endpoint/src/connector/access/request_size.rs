//! Divides batches into requests that the link to the controller can carry within their timeout.

use std::time::Duration;

use weir_directory::access::AccessBatch;

/// These count entries, of about 100 bytes each.
const MIN_LENGTH: usize = 32;
const INITIAL_LENGTH: usize = 256;
/// The controller allows a request 25 s.
const FAST_DURATION: Duration = Duration::from_secs(5);
const SLOW_DURATION: Duration = Duration::from_secs(12);

pub(super) struct RequestSizer {
    max_length: usize,
    /// The process and the end sequence of the last request, if its batch has more entries.
    progress: Option<(u64, u64)>,
}

impl Default for RequestSizer {
    fn default() -> Self {
        Self { max_length: INITIAL_LENGTH, progress: None }
    }
}

impl RequestSizer {
    /// Returns the next part of `batch`. The last one has its end sequence.
    pub fn create_request(&self, batch: &AccessBatch) -> AccessBatch {
        let sequences = batch.first_sequence..batch.get_end_sequence();
        let progress = self.progress.filter(|(process, end)| *process == batch.process && sequences.contains(end));
        let first_sequence = progress.map_or(batch.first_sequence, |(_, end)| end);
        let remaining = &batch.entries[(first_sequence - batch.first_sequence) as usize..];
        let (entries, rest) = remaining.split_at(remaining.len().min(self.max_length));
        AccessBatch {
            first_sequence,
            entries: entries.to_vec(),
            complete_until: rest.first().map_or(u64::MAX, |next| next.recorded_at).min(batch.complete_until),
            is_final: batch.is_final && rest.is_empty(),
            ..*batch
        }
    }

    /// Returns whether `request` was the last of `batch`.
    pub fn record_success(&mut self, batch: &AccessBatch, request: &AccessBatch, duration: Duration) -> bool {
        if duration < FAST_DURATION && request.entries.len() == self.max_length {
            self.max_length *= 2;
        } else if duration > SLOW_DURATION {
            self.max_length = (request.entries.len() / 2).max(MIN_LENGTH);
        }
        let end = request.get_end_sequence();
        self.progress = (end < batch.get_end_sequence()).then_some((batch.process, end));
        self.progress.is_none()
    }

    pub fn record_failure(&mut self) {
        self.max_length = (self.max_length / 4).clamp(MIN_LENGTH, INITIAL_LENGTH);
    }
}

#[cfg(test)]
mod tests {
    use super::{super::spool::tests::create_user_entry, *};

    #[test]
    fn batch_crosses_a_link_of_any_rate_once_and_in_order() {
        let entries: Vec<_> = (0..10_000).map(|time| create_user_entry("ada", time)).collect();
        let batch =
            AccessBatch { first_sequence: 7, entries, complete_until: 10_000, is_final: true, ..Default::default() };
        for entries_per_second in [2.0, 30.0, 300.0, 100_000.0] {
            let (mut sizer, mut delivered, mut failure_count) = (RequestSizer::default(), Vec::new(), 0);
            sizer.max_length = 16_384;
            loop {
                let request = sizer.create_request(&batch);
                let duration = Duration::from_secs_f64(request.entries.len() as f64 / entries_per_second);
                if duration > Duration::from_secs(25) {
                    sizer.record_failure();
                    failure_count += 1;
                    assert!(failure_count <= 3, "{entries_per_second}");
                    continue;
                }
                assert_eq!(request.first_sequence, 7 + delivered.len() as u64);
                delivered.extend(request.entries.clone());
                assert_eq!(request.complete_until, delivered.len() as u64);
                assert_eq!(sizer.record_success(&batch, &request, duration), request.is_final);
                if request.is_final {
                    break;
                }
            }
            assert_eq!(delivered, batch.entries);
        }
    }
}
