//! Visits every entry of a table, a batch in each round, so that no keystroke waits for all of them.

/// About 0.1 ms if each entry misses the cache.
pub const SWEEP_BATCH_SIZE: usize = 256;

/// A pass works on a copy of the table's keys, so the caller skips the entries that have been removed since.
#[derive(Debug)]
pub struct KeySweep<K> {
    /// The rest of the current pass.
    keys: std::vec::IntoIter<K>,
    is_requested: bool,
}

impl<K> Default for KeySweep<K> {
    fn default() -> Self {
        Self { keys: Default::default(), is_requested: false }
    }
}

impl<K> KeySweep<K> {
    /// A pass that is in progress finishes first, so that frequent requests starve no entry.
    pub fn request_pass(&mut self) {
        self.is_requested = true;
    }

    pub fn is_pending(&self) -> bool {
        self.is_requested || self.keys.len() > 0
    }

    /// Calls `list_keys` if a pass starts.
    pub fn take_batch(&mut self, list_keys: impl FnOnce() -> Vec<K>) -> Vec<K> {
        if self.keys.len() == 0 {
            self.keys = if std::mem::take(&mut self.is_requested) { list_keys() } else { Vec::new() }.into_iter();
        }
        self.keys.by_ref().take(SWEEP_BATCH_SIZE).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn requests_during_a_pass_cause_one_more_whole_pass() {
        let (mut sweep, keys) = (KeySweep::default(), Vec::from_iter(0..2 * SWEEP_BATCH_SIZE + 1));
        let mut batches = Vec::new();
        sweep.request_pass();
        while sweep.is_pending() {
            batches.push(sweep.take_batch(|| keys.clone()));
            if batches.len() <= 2 {
                sweep.request_pass();
            }
        }
        assert_eq!((batches.len(), batches.concat()), (6, keys.repeat(2)));
        assert_eq!(sweep.take_batch(|| keys.clone()), []);
    }
}
