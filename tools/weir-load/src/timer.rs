//! A timer with microsecond accuracy. Tokio's own rounds up to the next millisecond.

use std::io;
use std::os::fd::OwnedFd;
use std::time::{Duration, Instant};

use rustix::time::{Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;

pub(crate) struct PreciseTimer {
    descriptor: AsyncFd<OwnedFd>,
    spin_duration: Duration,
}

impl PreciseTimer {
    /// The timer fires `spin_duration` early and then polls the clock, which hides the wakeup latency of an idle CPU.
    pub fn new(spin_duration: Duration) -> io::Result<Self> {
        let flags = TimerfdFlags::NONBLOCK | TimerfdFlags::CLOEXEC;
        let descriptor = rustix::time::timerfd_create(TimerfdClockId::Monotonic, flags)?;
        // SAFETY: an `OwnedFd` stays open and keeps its number until the `AsyncFd` drops it.
        let descriptor = unsafe { AsyncFd::register_with_interest(descriptor, Interest::READABLE) }?;
        Ok(Self { descriptor, spin_duration })
    }

    pub async fn sleep_until(&mut self, deadline: Instant) -> io::Result<()> {
        // Tasks that the caller has just woken run before the system calls below.
        tokio::task::yield_now().await;
        let delay = deadline.saturating_duration_since(Instant::now() + self.spin_duration);
        if !delay.is_zero() {
            let it_value = Timespec::try_from(delay).map_err(io::Error::other)?;
            let setting = Itimerspec { it_interval: Timespec::default(), it_value };
            rustix::time::timerfd_settime(&self.descriptor, TimerfdTimerFlags::empty(), &setting)?;
            let read_expirations = |descriptor: &OwnedFd| Ok(rustix::io::read(descriptor, &mut [0; 8])?);
            self.descriptor.async_io(Interest::READABLE, read_expirations).await?;
        }
        while Instant::now() < deadline {
            tokio::task::yield_now().await;
        }
        Ok(())
    }
}
