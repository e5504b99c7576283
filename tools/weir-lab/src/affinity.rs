//! Starts the lab's threads, and gives each spinning one a CPU that nothing else in the lab uses.
//!
//! Linux tends to wake a process on the CPU of the thread that delivered its packet. Behind a thread that never sleeps,
//! the process then waits for milliseconds (journal/network-emulator.md).

use std::{io, thread};

use nix::sched::{CpuSet, sched_getaffinity, sched_setaffinity};
use nix::unistd::{Pid, gettid};

use crate::error::{Error, IoContext, Result};

/// CPUs that the creating thread, and every thread and process that it starts, stay off until this is dropped.
pub(crate) struct ReservedCpus {
    pub indexes: Vec<usize>,
    thread: Pid,
    original_set: CpuSet,
}

impl ReservedCpus {
    /// Takes the `count` highest CPUs of the calling thread's affinity mask.
    pub fn reserve(count: usize) -> Result<Self> {
        let thread = gettid();
        let original_set = sched_getaffinity(thread).with_operation("read the CPU affinity")?;
        let mut remaining: Vec<_> = (0..CpuSet::count()).filter(|&cpu| original_set.is_set(cpu) == Ok(true)).collect();
        if remaining.len() <= count {
            let message = format!("{count} spinning threads need more than the {} available CPUs", remaining.len());
            return Err(Error::InvalidArgument(message));
        }
        let indexes = remaining.split_off(remaining.len() - count);
        set_thread_cpus(&remaining).with_operation("set the CPU affinity")?;
        Ok(Self { indexes, thread, original_set })
    }
}

impl Drop for ReservedCpus {
    fn drop(&mut self) {
        // This fails only if the thread has ended.
        let _ = sched_setaffinity(self.thread, &self.original_set);
    }
}

/// Restricts the calling thread to the CPUs with these indexes.
fn set_thread_cpus(indexes: &[usize]) -> nix::Result<()> {
    let mut set = CpuSet::new();
    indexes.iter().try_for_each(|&cpu| set.set(cpu))?;
    sched_setaffinity(Pid::from_raw(0), &set)
}

/// Starts a detached thread at nice -20, so that the processes under test do not delay the network.
pub(crate) fn spawn_priority_thread(
    name: &str,
    cpu: Option<usize>,
    function: impl FnOnce() + Send + 'static,
) -> io::Result<()> {
    let run = move || {
        if let Some(cpu) = cpu {
            set_thread_cpus(&[cpu]).expect("the CPU was in the creating thread's affinity mask");
        }
        // On Linux this applies to the calling thread only. A refusal is not an error: it costs only accuracy,
        // which `RouterStatistics::lateness` shows.
        // SAFETY: `setpriority` takes no pointers.
        unsafe { libc::setpriority(libc::PRIO_PROCESS, 0, -20) };
        function();
    };
    thread::Builder::new().name(name.to_owned()).spawn(run).map(drop)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn count_cpus() -> usize {
        let set = sched_getaffinity(Pid::from_raw(0)).unwrap();
        (0..CpuSet::count()).filter(|&cpu| set.is_set(cpu).unwrap()).count()
    }

    #[test]
    fn new_threads_avoid_reserved_cpus_until_the_drop() {
        let cpu_count = count_cpus();
        assert!(ReservedCpus::reserve(cpu_count).is_err());
        let reserved = ReservedCpus::reserve(cpu_count - 1).unwrap();
        assert_eq!(std::thread::spawn(count_cpus).join().unwrap(), 1);
        drop(reserved);
        assert_eq!(count_cpus(), cpu_count);
    }
}
