//! The virtual clock and its event queue.

use std::{cmp::Reverse, collections::BinaryHeap, time::Duration};

use weir_proto::Instant;

use crate::{Fault, SocketId, StreamHandle, network::NetworkEvent, process::Task, stall::StallSeries};

pub(crate) enum Event {
    Network(NetworkEvent),
    /// A worker's index and what it must do.
    Task(usize, Task),
    Timer(usize),
    /// A dial has reached a host whose process is not running.
    RefuseConnection(SocketId),
    Fault(Fault),
    StartStall(StallSeries, Duration),
    EndStall(StallSeries),
    OpenStream(StreamHandle),
    /// Checks a stream whose path failed. The value is an index into the disturbances.
    VerifyFailover(StreamHandle, usize),
    VerifyResumption(StreamHandle),
}

/// Events at the same instant run in the order in which they were scheduled.
pub(crate) struct Clock {
    pub now: Instant,
    /// Time, sequence number and index into `events`.
    queue: BinaryHeap<Reverse<(Instant, u64, usize)>>,
    events: Vec<Option<Event>>,
    free_indexes: Vec<usize>,
    scheduled_count: u64,
}

impl Clock {
    pub fn new(now: Instant) -> Self {
        Self { now, queue: BinaryHeap::new(), events: Vec::new(), free_indexes: Vec::new(), scheduled_count: 0 }
    }

    pub fn schedule(&mut self, time: Instant, event: Event) {
        let index = self.free_indexes.pop().unwrap_or_else(|| {
            self.events.push(None);
            self.events.len() - 1
        });
        self.events[index] = Some(event);
        self.scheduled_count += 1;
        self.queue.push(Reverse((time.max(self.now), self.scheduled_count, index)));
    }

    /// Moves to the next event and returns it, or moves to `deadline` if that comes first.
    pub fn pop_event(&mut self, deadline: Instant) -> Option<Event> {
        if self.queue.peek().is_none_or(|Reverse((time, ..))| *time > deadline) {
            self.now = self.now.max(deadline);
            return None;
        }
        let Reverse((time, _, index)) = self.queue.pop()?;
        self.now = time;
        self.free_indexes.push(index);
        self.events[index].take()
    }
}
