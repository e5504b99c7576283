//! System calls that the event loop can hand to other threads when many are waiting.
//!
//! A job owns its socket and a copy of its data while it runs, so the threads share nothing with the engine. They are
//! the runtime's blocking threads, which exist only while there is work. See `journal/stream-opens.md`.

use std::{
    io,
    ops::Range,
    pin::Pin,
    sync::LazyLock,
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

/// Waking a thread and being woken by it costs about as much as this many jobs, so fewer run on the event loop.
const MIN_BATCH_LENGTH: usize = 4;
/// Bounds the copies of data that a thread holds, and how long the first job's result waits for the last.
const MAX_BATCH_LENGTH: usize = 32;
/// What one job of a bulk stream moves in each direction, at most. A stream has one job at a time, so this must cover
/// the round that the event loop runs meanwhile, and both wakeups.
pub(super) const BULK_JOB_SIZE: usize = 512 << 10;

pub(crate) type ConnectFuture = Pin<Box<dyn Future<Output = io::Result<ApplicationSocket>> + Send>>;

pub(super) enum Job {
    Connect {
        key: StreamKey,
        future: ConnectFuture,
        waker: Waker,
    },
    /// `buffer` starts with the output. It may have room for the input after that.
    Transfer {
        key: StreamKey,
        connection: Box<Connection>,
        plan: Plan,
        buffer: Vec<u8>,
        output_size: usize,
    },
    Close {
        socket: ApplicationSocket,
        is_clean: bool,
    },
}

pub(super) enum Completion {
    ConnectPending {
        key: StreamKey,
        future: ConnectFuture,
    },
    Connected {
        key: StreamKey,
        result: io::Result<ApplicationSocket>,
    },
    Transferred {
        key: StreamKey,
        connection: Box<Connection>,
        plan: Plan,
        transfer: Transfer,
        buffer: Vec<u8>,
        input: Range<usize>,
    },
    Closed,
}

impl Job {
    pub fn run(self) -> Completion {
        match self {
            Self::Connect { key, mut future, waker } => match future.as_mut().poll(&mut Context::from_waker(&waker)) {
                Poll::Ready(result) => Completion::Connected { key, result },
                Poll::Pending => Completion::ConnectPending { key, future },
            },
            Self::Transfer { key, mut connection, plan, mut buffer, output_size } => {
                let (output, free_space) = buffer.split_at_mut(output_size);
                let transfer = if free_space.len() >= plan.read_capacity {
                    connection.transfer(plan, [output, &[]], free_space)
                } else {
                    with_scratch(|scratch| {
                        let transfer = connection.transfer(plan, [&buffer[..output_size], &[]], scratch);
                        buffer.truncate(output_size);
                        buffer.extend_from_slice(&scratch[..transfer.read_size]);
                        transfer
                    })
                };
                let input = output_size..output_size + transfer.read_size;
                Completion::Transferred { key, connection, plan, transfer, buffer, input }
            }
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
    running: Vec<JoinHandle<Vec<Completion>>>,
    wakeups: ReadyQueue<()>,
    waker: TokenWaker<()>,
    completions: Vec<Completion>,
    /// Buffers of finished bulk jobs. There is at most one for each thread.
    spare_buffers: Vec<Vec<u8>>,
}

impl SocketThreads {
    pub fn new(max_thread_count: usize) -> Self {
        let wakeups = ReadyQueue::default();
        Self {
            max_thread_count,
            running: Vec::new(),
            waker: wakeups.create_waker(()),
            wakeups,
            completions: Vec::new(),
            spare_buffers: Vec::new(),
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
        if job_count < MIN_BATCH_LENGTH || self.max_thread_count == 0 {
            Placement::EventLoop
        } else if free_count == 0 {
            Placement::Wait
        } else {
            Placement::Batch(job_count.div_ceil(free_count).clamp(MIN_BATCH_LENGTH, MAX_BATCH_LENGTH))
        }
    }

    /// Leaves a thread for the small jobs, so that a keystroke never waits for a bulk one.
    pub fn can_start_bulk_job(&self) -> bool {
        self.running.len() + 1 < self.max_thread_count
    }

    pub fn take_bulk_buffer(&mut self) -> Vec<u8> {
        self.spare_buffers.pop().unwrap_or_else(|| vec![0; 2 * BULK_JOB_SIZE])
    }

    pub fn recycle_buffer(&mut self, buffer: Vec<u8>) {
        self.spare_buffers.extend((buffer.len() == 2 * BULK_JOB_SIZE).then_some(buffer));
    }

    pub fn free_spare_buffers(&mut self) {
        self.spare_buffers.clear();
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
    // The query reads several files, and a process may start thousands of clients.
    static CPU_COUNT: LazyLock<usize> = LazyLock::new(|| std::thread::available_parallelism().map_or(1, usize::from));
    (*CPU_COUNT - 1).min(MAX_USEFUL_COUNT)
}
