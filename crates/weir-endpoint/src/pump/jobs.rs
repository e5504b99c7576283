//! System calls that the event loop can hand to other threads when many are waiting.
//!
//! A job owns its socket and a copy of its data while it runs, so the threads share nothing with the engine. They are
//! the runtime's blocking threads, which exist only while there is work. See `journal/stream-opens.md`.

use std::{
    pin::Pin,
    task::{Context, Poll, Waker},
};

use futures_util::FutureExt;
use tokio::task::JoinHandle;
use weir_proto::endpoint::StreamKey;
use weir_runtime::{ReadyQueue, TokenWaker, with_scratch};

use super::{
    ApplicationSocket,
    transfer::{Connection, Plan, Transfer},
};
use crate::targets::ConnectError;

/// Waking a thread and being woken by it costs about as much as this many jobs, so fewer run on the event loop.
const MIN_BATCH_LENGTH: usize = 4;
/// Bounds the copies of data that a thread holds, and how long the first job's result waits for the last.
const MAX_BATCH_LENGTH: usize = 32;
/// An event loop that is less busy keeps anything short of a full batch, since a thread would only add CPU time.
const MIN_BUSY_PERCENT: u8 = 50;

pub(crate) type ConnectFuture = Pin<Box<dyn Future<Output = Result<ApplicationSocket, ConnectError>> + Send>>;

pub(super) enum Job {
    Connect { key: StreamKey, future: ConnectFuture, waker: Waker },
    Transfer { key: StreamKey, connection: Box<Connection>, plan: Plan, output: Vec<u8> },
    Close { socket: ApplicationSocket, is_clean: bool },
}

pub(super) enum Completion {
    ConnectPending { key: StreamKey, future: ConnectFuture },
    Connected { key: StreamKey, result: Result<ApplicationSocket, ConnectError> },
    Transferred { key: StreamKey, connection: Box<Connection>, plan: Plan, transfer: Transfer, input: Vec<u8> },
    Closed,
}

impl Job {
    pub fn run(self) -> Completion {
        match self {
            Self::Connect { key, mut future, waker } => match future.as_mut().poll(&mut Context::from_waker(&waker)) {
                Poll::Ready(result) => Completion::Connected { key, result },
                Poll::Pending => Completion::ConnectPending { key, future },
            },
            Self::Transfer { key, mut connection, plan, output: mut buffer } => with_scratch(|scratch| {
                let transfer = connection.transfer(plan, [&buffer, &[]], scratch);
                buffer.clear();
                buffer.extend_from_slice(&scratch[..transfer.read_size]);
                Completion::Transferred { key, connection, plan, transfer, input: buffer }
            }),
            Self::Close { socket, is_clean } => {
                socket.close(is_clean);
                Completion::Closed
            }
        }
    }
}

/// Where the waiting jobs should run.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Placement {
    EventLoop,
    /// This many on a thread.
    Batch(usize),
    /// Every thread is busy. The first one to finish wakes the event loop.
    Wait,
}

pub(super) struct SocketThreads {
    max_thread_count: usize,
    pub loop_cpu_percent: u8,
    running: Vec<JoinHandle<Vec<Completion>>>,
    wakeups: ReadyQueue<()>,
    waker: TokenWaker<()>,
    completions: Vec<Completion>,
}

impl SocketThreads {
    pub fn new(max_thread_count: usize) -> Self {
        let wakeups = ReadyQueue::default();
        Self {
            max_thread_count,
            loop_cpu_percent: 0,
            running: Vec::new(),
            waker: wakeups.create_waker(()),
            wakeups,
            completions: Vec::new(),
        }
    }

    pub fn is_idle(&self) -> bool {
        self.running.is_empty() && self.completions.is_empty()
    }

    pub fn poll_ready(&self, context: &Context<'_>) -> bool {
        !self.completions.is_empty() || (!self.running.is_empty() && self.wakeups.poll_ready(context))
    }

    pub fn place_jobs(&self, job_count: usize) -> Placement {
        let free_count = self.max_thread_count - self.running.len();
        let min_count = if self.loop_cpu_percent < MIN_BUSY_PERCENT { MAX_BATCH_LENGTH } else { MIN_BATCH_LENGTH };
        if job_count < min_count || self.max_thread_count == 0 {
            Placement::EventLoop
        } else if free_count == 0 {
            Placement::Wait
        } else {
            Placement::Batch(job_count.div_ceil(free_count).clamp(MIN_BATCH_LENGTH, MAX_BATCH_LENGTH))
        }
    }

    pub fn start_batch(&mut self, jobs: Vec<Job>) {
        self.running.push(tokio::task::spawn_blocking(|| jobs.into_iter().map(Job::run).collect()));
        self.poll_running();
    }

    pub fn take_completions(&mut self) -> Vec<Completion> {
        self.poll_running();
        std::mem::take(&mut self.completions)
    }

    fn poll_running(&mut self) {
        if self.running.is_empty() {
            return;
        }
        self.wakeups.take_tokens(&mut Vec::new());
        self.waker.rearm();
        self.running.retain_mut(|batch| {
            let Poll::Ready(result) = batch.poll_unpin(&mut self.waker.context()) else { return true };
            match result.map_err(|error| error.try_into_panic()) {
                Ok(completions) => self.completions.extend(completions),
                Err(Ok(panic)) => std::panic::resume_unwind(panic),
                // The runtime is shutting down, and has dropped the batch's sockets, which resets them.
                Err(Err(_)) => {}
            }
            false
        });
    }
}

/// One thread for each CPU but the event loop's, up to the number that the event loop can keep busy.
pub fn get_default_socket_thread_count() -> usize {
    const MAX_USEFUL_COUNT: usize = 6;
    std::thread::available_parallelism().map_or(0, |count| (count.get() - 1).min(MAX_USEFUL_COUNT))
}
