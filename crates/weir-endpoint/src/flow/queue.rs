//! Holds a flow's datagrams until its stream can send them soon, and drops those that have waited too long.
//!
//! What the stream has taken cannot be dropped. So it may hold only as many unsent bytes as it has recently sent within
//! `BACKLOG_TIME`, and the excess of a sender that is too fast ages here.

use std::{collections::VecDeque, sync::atomic::Ordering::Relaxed, time::Duration};

use tokio::time::Instant;
use weir_proto::budget::Reservation;

/// A burst that the path carries within this time loses nothing.
const MAX_AGE: Duration = Duration::from_millis(50);
/// A queue that has not been empty for `OVERLOAD_TIME` holds no burst, and a long wait in it saves no datagram.
const MAX_OVERLOAD_AGE: Duration = Duration::from_millis(20);
const OVERLOAD_TIME: Duration = Duration::from_millis(200);
const BACKLOG_TIME: Duration = Duration::from_millis(10);
const MIN_BACKLOG_SIZE: usize = 2 << 10;
/// What a flow may hold whatever the budget.
const MIN_CAPACITY: usize = 4 << 10;
const MAX_CAPACITY: usize = 4 << 20;
/// What a frame costs beyond its bytes.
const FRAME_OVERHEAD: usize = 64;
/// One flow may take this fraction of what the others leave.
const SHARE_DIVISOR: usize = 8;

#[derive(Default)]
pub(super) struct SendQueue {
    /// With the times of their arrival.
    frames: VecDeque<(Instant, Vec<u8>)>,
    /// The part of the first frame that the stream has taken, if it has begun. Such a frame must be completed.
    taken_size: Option<usize>,
    cost: usize,
    /// When the queue last became non-empty.
    filled_at: Option<Instant>,
    /// The cost beyond `MIN_CAPACITY`. Before the flow has a budget, it holds up to one datagram of any size.
    pub reservation: Option<Reservation>,
    /// The stream's unsent bytes.
    backlog_size: usize,
    /// The bytes that the stream has sent, each weighted by its age, and the time of the last update.
    sent_average: Option<(f64, Instant)>,
    /// Datagrams wait without ageing until the service has accepted, since a first query would otherwise always be lost.
    is_open: bool,
    drop_count: u64,
    /// The frames that the stream has begun to take since the caller last reset it.
    pub taken_count: u64,
}

impl SendQueue {
    pub fn is_empty(&self) -> bool {
        self.frames.is_empty()
    }

    pub fn push_frame(&mut self, now: Instant, frame: Vec<u8>) {
        self.filled_at = self.filled_at.filter(|_| !self.frames.is_empty()).or(Some(now));
        self.cost += frame.len() + FRAME_OVERHEAD;
        self.frames.push_back((now, frame));
        while !self.reserve_memory() && self.drop_oldest_if(|_| true) {}
    }

    /// Returns whether the queue is within its limit.
    fn reserve_memory(&mut self) -> bool {
        let excess = self.cost.saturating_sub(MIN_CAPACITY);
        let Some(reservation) = &mut self.reservation else { return excess <= u16::MAX.into() };
        let share = (reservation.budget().available() + reservation.size()) / SHARE_DIVISOR;
        (excess <= share.min(MAX_CAPACITY) || excess <= reservation.size()) && reservation.try_resize(excess, 0)
    }

    fn drop_oldest_if(&mut self, is_due: impl Fn(Instant) -> bool) -> bool {
        let index = usize::from(self.taken_size.is_some());
        let is_dropped = self.frames.get(index).is_some_and(|&(time, _)| is_due(time));
        if let Some((_, frame)) = is_dropped.then(|| self.frames.remove(index)).flatten() {
            (self.cost, self.drop_count) = (self.cost - frame.len() - FRAME_OVERHEAD, self.drop_count + 1);
        }
        is_dropped
    }

    /// The stream now has `backlog_size` unsent bytes.
    pub fn record_backlog(&mut self, now: Instant, backlog_size: usize, is_open: bool) {
        let (average, updated_at) = self.sent_average.unwrap_or((0.0, now));
        let weight = (-(now - updated_at).div_duration_f64(BACKLOG_TIME)).exp();
        // Bytes that have left since the last call count as spread over that time.
        let spread = BACKLOG_TIME.div_duration_f64((now - updated_at).max(BACKLOG_TIME));
        let sent_size = self.backlog_size.saturating_sub(backlog_size) as f64 * spread;
        (self.sent_average, self.backlog_size) = (Some((average * weight + sent_size, now)), backlog_size);
        if is_open && !std::mem::replace(&mut self.is_open, true) {
            self.frames.iter_mut().for_each(|(time, _)| *time = now);
            self.filled_at = Some(now);
        }
        let max_age =
            if self.filled_at.is_some_and(|it| now - it > OVERLOAD_TIME) { MAX_OVERLOAD_AGE } else { MAX_AGE };
        while self.is_open && self.drop_oldest_if(|time| now - time > max_age) {}
        self.reserve_memory();
    }

    pub fn report_drops(&mut self) {
        if self.drop_count > 0 {
            super::DROP_COUNT.fetch_add(std::mem::take(&mut self.drop_count), Relaxed);
        }
    }

    /// Spends up to `allowance` on the first frames, calls `deliver` with each that is complete, and returns what it
    /// has spent. The next frame counts as begun, so a flow whose turns are over `MAX_AGE` apart does not starve.
    pub fn release_frames(&mut self, allowance: usize, mut deliver: impl FnMut(&[u8])) -> usize {
        let mut size = 0;
        while let Some((_, frame)) = self.frames.front() {
            let taken_size = self.taken_size.get_or_insert(0);
            let part_size = (frame.len() - *taken_size).min(allowance - size);
            (*taken_size, size) = (*taken_size + part_size, size + part_size);
            if *taken_size < frame.len() {
                return size;
            }
            deliver(frame);
            (self.cost, self.taken_size) = (self.cost - frame.len() - FRAME_OVERHEAD, None);
            self.frames.pop_front();
        }
        self.frames.shrink_to(16);
        self.reserve_memory();
        size
    }

    /// Fills `buffer` as far as the stream may take more, and returns the size.
    pub fn take_bytes(&mut self, buffer: &mut [u8]) -> usize {
        let (limit, mut size) = (MIN_BACKLOG_SIZE.max(self.sent_average.map_or(0, |it| it.0 as usize)), 0);
        while size < buffer.len()
            && (self.taken_size.is_some() || self.backlog_size < limit)
            && let Some((_, frame)) = self.frames.front()
        {
            self.taken_count += u64::from(self.taken_size.is_none());
            let taken_size = self.taken_size.get_or_insert(0);
            let part = &frame[*taken_size..frame.len().min(*taken_size + buffer.len() - size)];
            buffer[size..][..part.len()].copy_from_slice(part);
            (size, self.backlog_size) = (size + part.len(), self.backlog_size + part.len());
            *taken_size += part.len();
            if *taken_size == frame.len() {
                (self.cost, self.taken_size) = (self.cost - frame.len() - FRAME_OVERHEAD, None);
                self.frames.pop_front();
            }
        }
        if self.frames.is_empty() {
            self.frames.shrink_to(16);
            self.reserve_memory();
        }
        size
    }
}

#[cfg(target_os = "linux")]
impl SendQueue {
    /// Returns the rest of the frame that the stream has begun to take.
    pub fn get_unsent_part(&self) -> &[u8] {
        self.taken_size.map_or(&[], |size| &self.frames[0].1[size..])
    }

    /// Continues with the result of another queue's [`Self::get_unsent_part`].
    pub fn from_unsent_part(now: Instant, part: &[u8]) -> Self {
        let mut queue = Self::default();
        if !part.is_empty() {
            queue.taken_size = Some(0);
            queue.push_frame(now, part.into());
        }
        queue
    }
}

#[cfg(test)]
mod tests {
    use weir_proto::budget::Budget;

    use super::*;

    const FRAME_SIZE: usize = 1000;

    /// Offers `load` times the path's `rate`, in bytes per millisecond, for 5 s. Returns the path's use and the longest
    /// wait, both after the first second.
    fn simulate_flow(rate: usize, load: f64) -> (f64, Duration) {
        let (budget, start) = (Budget::new(64 << 20), Instant::now());
        let mut queue = SendQueue { reservation: Some(budget.create_reservation()), ..SendQueue::default() };
        let (mut stream, mut buffer) = (VecDeque::new(), vec![0; 1 << 20]);
        let (mut offered_count, mut sent_size, mut max_wait) = (0, 0, 0);
        for time in 0..5000u16 {
            let now = start + Duration::from_millis(time.into());
            while ((offered_count * FRAME_SIZE) as f64) < f64::from(time) * rate as f64 * load {
                queue.push_frame(now, time.to_be_bytes().repeat(FRAME_SIZE / 2));
                offered_count += 1;
            }
            queue.record_backlog(now, 2 * stream.len(), true);
            let size = queue.take_bytes(&mut buffer);
            stream.extend(buffer[..size].as_chunks().0.iter().map(|&word| u16::from_be_bytes(word)));
            for offered_at in stream.drain(..stream.len().min(rate / 2)).filter(|_| time >= 1000) {
                (sent_size, max_wait) = (sent_size + 2, max_wait.max(time - offered_at));
            }
        }
        (sent_size as f64 / (4000 * rate) as f64, Duration::from_millis(max_wait.into()))
    }

    #[test]
    fn overload_fills_the_path_and_bounds_the_wait_at_any_rate() {
        for (rate, load) in [125, 1250, 12_500].into_iter().flat_map(|rate| [0.8, 2.0, 10.0].map(|load| (rate, load))) {
            let (path_use, max_wait) = simulate_flow(rate, load);
            assert!(path_use > 0.99 * load.min(1.0), "{rate} {load}: {path_use}");
            assert!(max_wait <= Duration::from_millis(if load < 1.0 { 10 } else { 50 }), "{rate} {load}: {max_wait:?}");
        }
    }

    #[test]
    fn stalled_flows_stay_within_the_budget_and_return_it() {
        let (budget, now) = (Budget::new(1 << 20), Instant::now());
        let create_queue = |_| SendQueue { reservation: Some(budget.create_reservation()), ..SendQueue::default() };
        let mut queues: Vec<_> = (0..100).map(create_queue).collect();
        for queue in &mut queues {
            (0..200).for_each(|_| queue.push_frame(now, vec![0; FRAME_SIZE]));
            queue.record_backlog(now, 0, true);
        }
        assert!(queues.iter().map(|queue| queue.cost).sum::<usize>() <= budget.reserved() + 100 * MIN_CAPACITY);
        queues.iter_mut().for_each(|queue| queue.record_backlog(now + 2 * MAX_AGE, 0, true));
        assert_eq!((budget.reserved(), queues.iter().all(SendQueue::is_empty)), (0, true));
    }
}
