//! Decides which thread runs each worker.
//!
//! The workers form a binomial tree, in which clearing an index's highest bit gives its parent. A worker is either
//! *split off*, and runs on the thread that has its index, or runs wherever its parent does.

/// A thread's workers return to its parent's if both loads add up to less than this over the last second.
const MERGE_PERCENT: u8 = 65;

pub(super) struct Placement {
    /// By index. `Some` for the first thread and for each worker that is split off.
    threads: Vec<Option<ThreadLoad>>,
}

#[derive(Clone, Copy, Default)]
struct ThreadLoad {
    /// Over the last second, with that of the workers that have returned since.
    busy_percent: u8,
    /// The thread has reported since it became active. Its first interval began while it was idle.
    has_reported: bool,
}

fn get_parent(index: u8) -> u8 {
    index - (1 << index.ilog2())
}

impl Placement {
    pub fn new(worker_count: usize) -> Self {
        Self { threads: (0..worker_count).map(|index| (index == 0).then(ThreadLoad::default)).collect() }
    }

    pub fn find_thread(&self, index: u8) -> u8 {
        if self.threads[usize::from(index)].is_some() { index } else { self.find_thread(get_parent(index)) }
    }

    pub fn count_active_threads(&self) -> usize {
        self.threads.iter().flatten().count()
    }

    /// Moves about half of the thread's workers to another.
    pub fn split_thread(&mut self, thread_index: u8) {
        let mut indexes = (0..=u8::MAX).take(self.threads.len());
        if let Some(index) = indexes.find(|&index| index != thread_index && self.find_thread(index) == thread_index) {
            self.threads[usize::from(index)] = Some(ThreadLoad::default());
        }
    }

    pub fn split_all(&mut self) {
        self.threads.iter_mut().for_each(|thread| _ = thread.get_or_insert_default());
    }

    /// If `may_merge` is set and the load is low, the thread's workers return to its parent's thread.
    pub fn record_load(&mut self, thread_index: u8, busy_percent: u8, may_merge: bool) {
        let Some(load) = &mut self.threads[usize::from(thread_index)] else { return };
        let has_reported = std::mem::replace(load, ThreadLoad { busy_percent, has_reported: true }).has_reported;
        if thread_index == 0 || !has_reported || !may_merge {
            return;
        }
        let parent_index = usize::from(self.find_thread(get_parent(thread_index)));
        if let Some(parent) = &mut self.threads[parent_index]
            && parent.busy_percent.saturating_add(busy_percent) < MERGE_PERCENT
        {
            parent.busy_percent += busy_percent;
            self.threads[usize::from(thread_index)] = None;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn list_threads(placement: &Placement) -> Vec<u8> {
        (0..placement.threads.len() as u8).map(|index| placement.find_thread(index)).collect()
    }

    #[test]
    fn each_split_halves_a_threads_workers() {
        let mut placement = Placement::new(6);
        let expected_steps = [
            (0, [0, 1, 0, 1, 0, 1]),
            (1, [0, 1, 0, 3, 0, 1]),
            (3, [0, 1, 0, 3, 0, 1]),
            (0, [0, 1, 2, 3, 0, 1]),
            (0, [0, 1, 2, 3, 4, 1]),
        ];
        for (thread_index, expected) in expected_steps {
            placement.split_thread(thread_index);
            assert_eq!(list_threads(&placement), expected);
        }
    }

    #[test]
    fn workers_return_only_after_a_whole_interval_and_while_the_sum_is_low() {
        let mut placement = Placement::new(4);
        placement.split_all();
        let mut record_loads = |percents: [u8; 4], may_merge| {
            (0..4).for_each(|index| placement.record_load(index, percents[usize::from(index)], may_merge));
            list_threads(&placement)
        };
        assert_eq!(record_loads([0; 4], true), [0, 1, 2, 3]);
        assert_eq!(record_loads([0; 4], false), [0, 1, 2, 3]);
        assert_eq!(record_loads([30, 30, 30, 30], true), [0, 0, 2, 3]);
        assert_eq!(record_loads([5, 0, 90, 5], true), [0, 0, 2, 0]);
    }
}
