//! Connections that have sent a ClientHello and wait for the CPU time that a handshake costs.
//!
//! The kernel's backlog is first in, first out, and hides who has given up. In a reconnection storm a relay would then
//! spend all its time on dials that have timed out, while its neighbors' dials time out behind them.
//! `journal/overload-control.md` has the measurements.

use std::{collections::VecDeque, time::Duration};

use tokio::time::Instant;

/// Below the timeouts of dials. A link that would wait longer is refused, and told when to return.
const MAX_URGENT_WAIT: Duration = Duration::from_secs(3);
const MAX_BACKGROUND_WAIT: Duration = Duration::from_millis(250);
const MIN_RETRY_DELAY: Duration = Duration::from_millis(250);
/// Long enough for the urgent links of a storm to build their circuits too.
const BACKGROUND_RETRY_DELAY: Duration = Duration::from_secs(4);
const INITIAL_SERVICE_TIME: Duration = Duration::from_micros(250);
/// A pause of the whole process says nothing about the next connection.
const MAX_SERVICE_TIME: Duration = Duration::from_millis(50);
/// What the runtime keeps for a socket.
const ENTRY_OVERHEAD: usize = 512;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Class {
    /// A link that streams wait for.
    Urgent,
    /// WebSocket or HTTPS. It cannot be told a retry time.
    OuterTls,
    /// A spare link, or a bulk connection.
    Background,
}

impl Class {
    const ALL: [Self; 3] = [Self::Urgent, Self::OuterTls, Self::Background];

    /// How much later than its arrival a connection counts. A dialer whose handshake is slow also tries WebSocket, and
    /// cancels that attempt once its first has been served.
    fn get_handicap(self) -> Duration {
        Duration::from_secs(self as u64)
    }
}

#[derive(Debug)]
pub(super) struct Waiting<T> {
    pub connection: T,
    pub class: Class,
    pub since: Instant,
    size: usize,
}

#[derive(Debug)]
pub(super) struct Backlog<T> {
    queues: [VecDeque<Waiting<T>>; Class::ALL.len()],
    size: usize,
    urgent_size: usize,
    max_size: usize,
    /// The mean time from one connection's turn to the next, while others were waiting.
    service_time: Duration,
    busy_since: Option<Instant>,
}

impl<T> Backlog<T> {
    /// `max_size` is in bytes.
    pub fn new(max_size: usize) -> Self {
        Self {
            queues: Default::default(),
            size: 0,
            urgent_size: 0,
            max_size,
            service_time: INITIAL_SERVICE_TIME,
            busy_since: None,
        }
    }

    pub fn len(&self) -> usize {
        self.queues.iter().map(VecDeque::len).sum()
    }

    pub fn size(&self) -> usize {
        self.size
    }

    fn estimate_wait(&self, class: Class) -> Duration {
        self.service_time * self.queues[..=class as usize].iter().map(VecDeque::len).sum::<usize>() as u32
    }

    /// Returns when a refused connection should try again.
    pub fn get_retry_delay(&self, class: Class) -> Duration {
        self.estimate_wait(class) + if class == Class::Background { BACKGROUND_RETRY_DELAY } else { MIN_RETRY_DELAY }
    }

    /// Queues a connection that holds `hello_size` bytes, or gives it back if it must be refused.
    pub fn push(&mut self, now: Instant, class: Class, connection: T, hello_size: usize) -> Result<(), T> {
        let max_wait = match class {
            Class::Urgent => MAX_URGENT_WAIT,
            Class::OuterTls => Duration::MAX,
            Class::Background => MAX_BACKGROUND_WAIT,
        };
        // The other classes leave half of the memory to urgent links.
        let size = hello_size + ENTRY_OVERHEAD;
        let has_memory = self.size + size <= self.max_size
            && (class == Class::Urgent || self.size - self.urgent_size + size <= self.max_size / 2);
        if !has_memory || self.estimate_wait(class) > max_wait {
            return Err(connection);
        }
        self.size += size;
        self.urgent_size += if class == Class::Urgent { size } else { 0 };
        self.queues[class as usize].push_back(Waiting { connection, class, since: now, size });
        Ok(())
    }

    pub fn pop(&mut self, now: Instant) -> Option<Waiting<T>> {
        let get_turn_time =
            |class: Class| Some((self.queues[class as usize].front()?.since + class.get_handicap(), class as usize));
        let (_, index) = Class::ALL.into_iter().filter_map(get_turn_time).min()?;
        let waiting = self.queues[index].pop_front()?;
        self.size -= waiting.size;
        self.urgent_size -= if waiting.class == Class::Urgent { waiting.size } else { 0 };
        if let Some(since) = self.busy_since {
            self.service_time = (self.service_time * 31 + (now - since).min(MAX_SERVICE_TIME)) / 32;
        }
        self.busy_since = (self.len() > 0).then_some(now);
        if self.busy_since.is_none() {
            self.queues.iter_mut().for_each(|queue| queue.shrink_to(16));
        }
        Some(waiting)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn urgent_links_go_first_but_starve_no_other_class() {
        let (mut backlog, start) = (Backlog::new(1 << 20), Instant::now());
        let arrivals = [
            (0, Class::Background),
            (0, Class::OuterTls),
            (500, Class::Urgent),
            (1500, Class::Urgent),
            (2500, Class::Urgent),
        ];
        for (index, (milliseconds, class)) in arrivals.into_iter().enumerate() {
            backlog.push(start + Duration::from_millis(milliseconds), class, index, 300).unwrap();
        }
        let order: Vec<_> = std::iter::from_fn(|| backlog.pop(start)).map(|it| it.connection).collect();
        assert_eq!((order, backlog.size()), (vec![2, 1, 3, 0, 4], 0));
    }

    #[test]
    fn the_measured_service_time_bounds_the_wait() {
        for service_ms in [1, 10] {
            let (mut backlog, mut now) = (Backlog::new(1 << 30), Instant::now());
            for _ in 0..20_000 {
                while backlog.push(now, Class::Urgent, (), 300).is_ok() {}
                now += Duration::from_millis(service_ms);
                backlog.pop(now);
            }
            let wait = now - backlog.pop(now).unwrap().since;
            assert!(wait.abs_diff(MAX_URGENT_WAIT) < MAX_URGENT_WAIT / 10, "{wait:?}");
            assert!(backlog.push(now, Class::Background, (), 300).is_err());
            assert!(backlog.get_retry_delay(Class::Urgent) >= wait * 9 / 10);
        }
    }

    #[test]
    fn outer_tls_cannot_take_the_memory_of_urgent_links() {
        let (mut backlog, now) = (Backlog::new(100 << 10), Instant::now());
        let counts = [Class::OuterTls, Class::Urgent]
            .map(|class| (0..).take_while(|_| backlog.push(now, class, (), 512).is_ok()).count());
        assert_eq!(counts, [50, 50]);
    }
}
