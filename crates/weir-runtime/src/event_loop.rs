//! The loop that runs a worker, and the handle through which other tasks reach it.

use std::{
    future::poll_fn,
    task::{Context, Poll},
    time::Duration,
};

use tokio::sync::{mpsc, oneshot};
use weir_proto::Instant;

use crate::{Clock, timer::Timer};

pub(crate) const COMMANDS_PER_ROUND: usize = 64;
const LOAD_INTERVAL: Duration = Duration::from_secs(1);
const RECENT_LOAD_INTERVAL: Duration = Duration::from_millis(50);

pub trait Worker: Send + 'static {
    fn clock(&self) -> &Clock;

    /// Does a bounded amount of work, and returns whether more is waiting. Sockets are polled between rounds, so the
    /// length of a round bounds how long a keystroke waits behind bulk traffic.
    fn run_round(&mut self) -> bool;

    fn next_deadline(&self) -> Instant;

    /// Returns whether a socket is ready, and otherwise registers the task for the next one.
    fn poll_ready(&self, context: &Context<'_>) -> bool;

    /// Reports the share of the last second or more that the worker was busy.
    fn record_load(&mut self, cpu_percent: u8);

    /// The same for the last 50 ms or more.
    fn record_recent_load(&mut self, _cpu_percent: u8) {}

    /// Whether the loop should end, once every handle is gone.
    fn is_finished(&self) -> bool {
        true
    }
}

pub(crate) type Command<W> = Box<dyn FnOnce(&mut W) + Send>;

/// Runs closures on a worker, between its rounds. The queue is unbounded, so each caller bounds its own use.
pub struct Handle<W>(mpsc::UnboundedSender<Command<W>>);

pub struct Commands<W>(mpsc::UnboundedReceiver<Command<W>>);

pub fn create_channel<W>() -> (Handle<W>, Commands<W>) {
    let (sender, receiver) = mpsc::unbounded_channel();
    (Handle(sender), Commands(receiver))
}

impl<W> Clone for Handle<W> {
    fn clone(&self) -> Self {
        Self(self.0.clone())
    }
}

impl<W: 'static> Handle<W> {
    /// Drops `command` if the worker has stopped.
    pub fn send(&self, command: impl FnOnce(&mut W) + Send + 'static) {
        let _ = self.0.send(Box::new(command));
    }

    /// Returns `None` if the worker has stopped.
    pub async fn call<R: Send + 'static>(&self, command: impl FnOnce(&mut W) -> R + Send + 'static) -> Option<R> {
        let (sender, receiver) = oneshot::channel();
        self.send(move |worker| drop(sender.send(command(worker))));
        receiver.await.ok()
    }
}

/// Measures the share of each interval in which the loop does not wait.
struct LoadMeter {
    interval: Duration,
    started_at: std::time::Instant,
    idle_time_at_start: Duration,
}

impl LoadMeter {
    fn new(interval: Duration) -> Self {
        Self { interval, started_at: std::time::Instant::now(), idle_time_at_start: Duration::ZERO }
    }

    /// Returns the percentage if an interval has ended. `idle_time` is a running total.
    fn take_percent(&mut self, now: std::time::Instant, idle_time: Duration) -> Option<u8> {
        let elapsed = Some(now - self.started_at).filter(|&elapsed| elapsed >= self.interval)?;
        let idle_fraction = (idle_time - self.idle_time_at_start).div_duration_f64(elapsed);
        (self.started_at, self.idle_time_at_start) = (now, idle_time);
        Some((100.0 * (1.0 - idle_fraction)) as u8)
    }
}

/// Runs until every [`Handle`] has been dropped and the worker is finished.
pub async fn run_worker<W: Worker>(mut worker: W, Commands(mut commands): Commands<W>) {
    let mut timer = Timer::new();
    let (mut load, mut recent_load) = (LoadMeter::new(LOAD_INTERVAL), LoadMeter::new(RECENT_LOAD_INTERVAL));
    let mut idle_time = Duration::ZERO;
    let mut is_orphaned = false;
    let run_loop = async move {
        while !(is_orphaned && worker.is_finished()) {
            let command_count = std::iter::from_fn(|| commands.try_recv().ok())
                .take(COMMANDS_PER_ROUND)
                .map(|command| command(&mut worker))
                .count();
            let has_more = worker.run_round() || command_count == COMMANDS_PER_ROUND;
            let round_ended_at = std::time::Instant::now();
            load.take_percent(round_ended_at, idle_time).into_iter().for_each(|it| worker.record_load(it));
            recent_load
                .take_percent(round_ended_at, idle_time)
                .into_iter()
                .for_each(|it| worker.record_recent_load(it));
            let deadline = worker.clock().to_deadline(worker.next_deadline());
            let must_continue = has_more || deadline.into_std() <= round_ended_at;
            if !must_continue {
                timer.fire_by(round_ended_at.into(), deadline);
            }
            let mut has_waited = false;
            let wait = poll_fn(|context| {
                if must_continue {
                    return Poll::Ready(());
                }
                match commands.poll_recv(context) {
                    Poll::Ready(Some(command)) => {
                        command(&mut worker);
                        return Poll::Ready(());
                    }
                    Poll::Ready(None) if !std::mem::replace(&mut is_orphaned, true) => return Poll::Ready(()),
                    _ => {}
                }
                if worker.poll_ready(context) || timer.poll_fired(context) {
                    return Poll::Ready(());
                }
                has_waited = true;
                Poll::Pending
            });
            wait.await;
            if has_waited {
                idle_time += round_ended_at.elapsed();
            } else {
                // Lets the runtime poll the operating system and run its other tasks.
                tokio::task::yield_now().await;
            }
        }
    };
    // The worker bounds its own rounds. Tokio's budget would make a busy round see its sockets as not ready.
    tokio::task::unconstrained(run_loop).await;
}
