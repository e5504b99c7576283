//! The thread that owns the [`Router`]. Other threads send it closures, so forwarding never waits for a lock.

use std::sync::mpsc::{self, Receiver, Sender, TryRecvError};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use nix::errno::Errno;
use nix::sys::epoll::{Epoll, EpollCreateFlags, EpollEvent, EpollFlags, EpollTimeout};
use nix::sys::eventfd::{EfdFlags, EventFd};
use nix::sys::timerfd::{ClockId, Expiration, TimerFd, TimerFlags, TimerSetTimeFlags};

use crate::affinity::spawn_priority_thread;
use crate::delivery::DeliveryPool;
use crate::error::{IoContext, Result};
use crate::router::{Attachment, Router};

// Every other epoll token is a host index.
const WAKE_TOKEN: u64 = u64::MAX;
const TIMER_TOKEN: u64 = u64::MAX - 1;

type Job = Box<dyn FnOnce(&mut Router) + Send>;

/// The thread runs until its last handle is dropped.
#[derive(Clone)]
pub(crate) struct RouterHandle(Arc<Channel>);

/// A handle for threads that the router itself keeps alive.
pub(crate) struct WeakRouterHandle(Weak<Channel>);

struct Channel {
    /// `None` only during `drop`.
    jobs: Option<Sender<Job>>,
    poller: Arc<Poller>,
}

struct Poller {
    epoll: Epoll,
    wake_event: EventFd,
    /// Unlike an `epoll_wait` timeout, a timerfd has nanosecond resolution and no timer slack.
    timer: TimerFd,
}

impl RouterHandle {
    /// `spin_cpus` has a CPU for the router and for each delivery thread, or is empty if they sleep.
    pub fn start(delivery_thread_count: usize, spin_cpus: &[usize]) -> Result<Self> {
        let (spin_cpu, spin) = (spin_cpus.get(delivery_thread_count).copied(), !spin_cpus.is_empty());
        let router = Router::new(DeliveryPool::start(delivery_thread_count, spin_cpus)?);
        let poller = Arc::new(Poller::new().with_operation("create the router's descriptors")?);
        let (sender, receiver) = mpsc::channel();
        let thread_poller = poller.clone();
        spawn_priority_thread("lab-router", spin_cpu, move || {
            run_event_loop(router, &thread_poller, &receiver, spin).expect("the router's event loop failed");
        })
        .with_operation("start the router thread")?;
        Ok(Self(Arc::new(Channel { jobs: Some(sender), poller })))
    }

    /// Runs `function` on the router thread and waits for its result.
    pub fn call<T: Send + 'static>(&self, function: impl FnOnce(&mut Router) -> T + Send + 'static) -> T {
        let (sender, receiver) = mpsc::sync_channel(1);
        self.0.send_job(Box::new(move |router| drop(sender.send(function(router)))));
        receiver.recv().expect("the router thread panicked")
    }

    /// Returns the new host's index.
    pub fn attach_host(&self, attachment: Attachment) -> Result<usize> {
        let poller = self.0.poller.clone();
        self.call(move |router| {
            let index = router.hosts.len();
            let event = EpollEvent::new(EpollFlags::EPOLLIN, index as u64);
            poller.epoll.add(&attachment.device, event).with_operation("register a TUN device")?;
            router.hosts.push(attachment);
            Ok(index)
        })
    }

    pub fn downgrade(&self) -> WeakRouterHandle {
        WeakRouterHandle(Arc::downgrade(&self.0))
    }
}

impl WeakRouterHandle {
    /// Queues `function` for the router thread, unless that has stopped.
    pub fn post(&self, function: impl FnOnce(&mut Router) + Send + 'static) {
        if let Some(channel) = self.0.upgrade() {
            channel.send_job(Box::new(function));
        }
    }
}

impl Channel {
    fn send_job(&self, job: Job) {
        // A send fails only after the router thread has panicked, which `call` reports.
        let _ = self.jobs.as_ref().map(|jobs| jobs.send(job));
        let _ = self.poller.wake_event.write(1);
    }
}

impl Drop for Channel {
    fn drop(&mut self) {
        self.jobs = None;
        let _ = self.poller.wake_event.write(1);
    }
}

impl Poller {
    fn new() -> nix::Result<Self> {
        let epoll = Epoll::new(EpollCreateFlags::EPOLL_CLOEXEC)?;
        let wake_event = EventFd::from_flags(EfdFlags::EFD_CLOEXEC | EfdFlags::EFD_NONBLOCK)?;
        let timer = TimerFd::new(ClockId::CLOCK_MONOTONIC, TimerFlags::TFD_CLOEXEC)?;
        epoll.add(&wake_event, EpollEvent::new(EpollFlags::EPOLLIN, WAKE_TOKEN))?;
        // Edge-triggered, so that an expiration does not have to be read.
        epoll.add(&timer, EpollEvent::new(EpollFlags::EPOLLIN | EpollFlags::EPOLLET, TIMER_TOKEN))?;
        Ok(Self { epoll, wake_event, timer })
    }

    fn set_timer(&self, deadline: Instant) -> nix::Result<()> {
        // A zero duration would disarm the timer.
        let duration = deadline.saturating_duration_since(Instant::now()).max(Duration::from_nanos(1));
        self.timer.set(Expiration::OneShot(duration.into()), TimerSetTimeFlags::empty())
    }
}

fn run_event_loop(mut router: Router, poller: &Poller, jobs: &Receiver<Job>, spin: bool) -> nix::Result<()> {
    let mut events = [EpollEvent::empty(); 64];
    let mut timer_deadline = None;
    loop {
        router.advance_clock();
        if !spin && let Some(deadline) = router.get_next_event_time().filter(|time| Some(*time) != timer_deadline) {
            poller.set_timer(deadline)?;
            timer_deadline = Some(deadline);
        }
        let event_count =
            match poller.epoll.wait(&mut events, if spin { EpollTimeout::ZERO } else { EpollTimeout::NONE }) {
                Err(Errno::EINTR) => 0,
                result => result?,
            };
        for event in &events[..event_count] {
            match event.data() {
                TIMER_TOKEN => timer_deadline = None,
                WAKE_TOKEN => {
                    poller.wake_event.read()?;
                    loop {
                        match jobs.try_recv() {
                            Ok(job) => job(&mut router),
                            Err(TryRecvError::Empty) => break,
                            Err(TryRecvError::Disconnected) => return Ok(()),
                        }
                    }
                }
                host_index => router.read_packets(host_index as usize),
            }
        }
    }
}
