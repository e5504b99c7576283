//! A worker's timer. Tokio's fires 1 to 2 ms after a near deadline, which makes the pacer send 2 ms of data at once.

use std::{
    pin::Pin,
    task::{Context, Poll},
    time::Duration,
};

use tokio::time::{Instant, Sleep};

/// A deadline beyond this is not the pacer's of a fast link, and tokio's timer is accurate enough for it.
const MAX_PRECISE_DELAY: Duration = Duration::from_millis(2);
/// The precise timer fires at most this often, so that a worker with many paced links still serves them in batches.
const MIN_PRECISE_INTERVAL: Duration = Duration::from_micros(500);

pub(crate) struct Timer {
    sleep: Pin<Box<Sleep>>,
    /// Absent where the system has none.
    precise: Option<system::PreciseTimer>,
    /// When the precise timer fires, or last fired.
    precise_deadline: Instant,
}

impl Timer {
    pub fn new() -> Self {
        let sleep = Box::pin(tokio::time::sleep(Duration::ZERO));
        Self { sleep, precise: system::PreciseTimer::new(), precise_deadline: Instant::now() }
    }

    /// The precise timer may fire early. That costs one empty round, which is cheaper than moving it after every round.
    pub fn fire_by(&mut self, now: Instant, deadline: Instant) {
        // A deadline that was far when it was set does not become the pacer's by coming near.
        let is_near = deadline < now + MAX_PRECISE_DELAY && deadline != self.sleep.deadline();
        if let Some(precise) = self.precise.as_ref().filter(|_| is_near) {
            let is_armed = self.precise_deadline > now;
            let earliest =
                if is_armed { deadline + MIN_PRECISE_INTERVAL } else { self.precise_deadline + MIN_PRECISE_INTERVAL };
            if is_armed && self.precise_deadline <= earliest {
                return;
            }
            let deadline = if is_armed { deadline } else { deadline.max(earliest) };
            if precise.arm(deadline - now) {
                self.precise_deadline = deadline;
                return;
            }
        }
        if deadline != self.sleep.deadline() {
            // After a `reset` to a later time, the runtime would still wake at the earlier one.
            self.sleep.set(tokio::time::sleep_until(deadline));
        }
    }

    /// Call [`Self::fire_by`] before each wait.
    pub fn poll_fired(&mut self, context: &mut Context<'_>) -> bool {
        if self.precise.as_ref().is_some_and(|precise| precise.poll_fired(context)) {
            return true;
        }
        let has_fired = self.sleep.as_mut().poll(context) == Poll::Ready(());
        if has_fired {
            // The next deadline may go to the precise timer, and an elapsed sleep would stay ready.
            self.sleep.as_mut().reset(Instant::now() + Duration::from_secs(86_400));
        }
        has_fired
    }
}

#[cfg(target_os = "linux")]
mod system {
    use std::os::fd::OwnedFd;

    use rustix::time::{Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec};
    use tokio::io::{Interest, unix::AsyncFd};

    use super::*;

    pub struct PreciseTimer(AsyncFd<OwnedFd>);

    impl PreciseTimer {
        pub fn new() -> Option<Self> {
            let descriptor = rustix::time::timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::CLOEXEC).ok()?;
            // SAFETY: an `OwnedFd` stays open and keeps its number until the `AsyncFd` drops it.
            unsafe { AsyncFd::register_with_interest(descriptor, Interest::READABLE) }.ok().map(Self)
        }

        /// Returns whether the timer is set.
        pub fn arm(&self, delay: Duration) -> bool {
            // A zero value would disarm it.
            let it_value = Timespec { tv_sec: 0, tv_nsec: delay.subsec_nanos().max(1) as _ };
            let setting = Itimerspec { it_interval: Timespec::default(), it_value };
            rustix::time::timerfd_settime(&self.0, TimerfdTimerFlags::empty(), &setting).is_ok()
        }

        /// Readiness is edge-triggered, so the expiration need not be read.
        pub fn poll_fired(&self, context: &mut Context<'_>) -> bool {
            self.0.poll_read_ready(context).map_ok(|mut guard| guard.clear_ready()).is_ready()
        }
    }
}

#[cfg(not(target_os = "linux"))]
mod system {
    use super::*;

    pub enum PreciseTimer {}

    impl PreciseTimer {
        pub fn new() -> Option<Self> {
            None
        }

        pub fn arm(&self, _: Duration) -> bool {
            match *self {}
        }

        pub fn poll_fired(&self, _: &mut Context<'_>) -> bool {
            match *self {}
        }
    }
}

#[cfg(test)]
mod tests {
    use std::future::poll_fn;

    use super::*;

    #[tokio::test]
    async fn near_and_far_deadlines_are_reached_without_spinning() {
        let mut timer = Timer::new();
        for delay_micros in [0, 300, 1500, 5000, 100, 100, 20_000, 700] {
            let deadline = Instant::now() + Duration::from_micros(delay_micros);
            let mut wake_count = 0;
            while Instant::now() < deadline {
                timer.fire_by(Instant::now(), deadline);
                poll_fn(|context| if timer.poll_fired(context) { Poll::Ready(()) } else { Poll::Pending }).await;
                wake_count += 1;
            }
            assert!(wake_count <= 4, "{wake_count} wake-ups for a delay of {delay_micros} microseconds");
        }
    }

    #[tokio::test]
    async fn a_deadline_that_has_moved_later_causes_no_wakeup() {
        let (mut timer, now) = (Timer::new(), Instant::now());
        let deadline = now + Duration::from_millis(100);
        timer.fire_by(now, now + Duration::from_millis(30));
        timer.fire_by(now, deadline);
        poll_fn(|context| if timer.poll_fired(context) { Poll::Ready(()) } else { Poll::Pending }).await;
        assert!(Instant::now() >= deadline);
    }
}
