//! UDP flows. Each is a stream of framed datagrams, and so has a stream's policy, limits, shares, log lines and failover.

mod address_review;
mod framing;
#[cfg(target_os = "linux")]
mod handover;
mod hold_files;
mod pacer;
mod port_holds;
mod queue;
mod service_socket;

use std::{
    io,
    pin::Pin,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    task::{Context, Poll, Waker},
    time::Duration,
};

use parking_lot::Mutex;
use tokio::{
    net::TcpStream,
    time::{Instant, Sleep, sleep},
};
use weir_directory::Destination;
use weir_proto::{budget::Budget, connector::FramingSizes};

pub use self::framing::{FlowDecoder, FlowEvent};
#[doc(hidden)]
pub use self::hold_files::HoldRecord;
pub(crate) use self::{
    address_review::{AddressStatus, FallbackTrial},
    port_holds::PortHolds,
    service_socket::{FlowOrigin, open_service_socket},
};
use self::{framing::HEADER_SIZE, queue::SendQueue};
#[cfg(target_os = "linux")]
pub(crate) use self::{handover::restore_flow, port_holds::HoldTable};
use crate::{Client, SocketAdapter};

/// The engine has no event for a shrinking backlog, so it is asked this often while datagrams wait.
const BACKLOG_POLL_INTERVAL: Duration = Duration::from_millis(1);

/// The datagrams that this process has dropped for their age or for lack of memory.
static DROP_COUNT: AtomicU64 = AtomicU64::new(0);
static MALFORMED_COUNT: AtomicU64 = AtomicU64::new(0);

/// Counts a datagram that an interface has dropped for its header or its sender.
pub fn record_malformed_datagram() {
    MALFORMED_COUNT.fetch_add(1, Relaxed);
}

pub(crate) fn add_flow_metrics(metrics: &mut weir_runtime::metrics::Snapshot) {
    let counts = [("backlog", DROP_COUNT.load(Relaxed)), ("malformed", MALFORMED_COUNT.load(Relaxed))];
    metrics.add_counters("dropped_datagrams", "UDP datagrams that were not sent", "cause", counts.into_iter());
}

/// The local end of a flow.
trait FlowSocket: Send {
    /// Must not block. What does not fit is dropped.
    fn deliver_event(&mut self, event: FlowEvent<'_>, queue: &mut SendQueue);
    /// Moves what has arrived to `queue`. The waker of `context` asks for another call.
    fn receive_events(&mut self, _: &mut Context<'_>, _: &mut SendQueue) {}
    /// Returns whether the flow should end, so that the next one gets another address.
    fn poll_outdated(&mut self, _: &mut Context<'_>) -> bool {
        false
    }
    /// Only a connector's flow has a socket of its own.
    #[cfg(target_os = "linux")]
    fn get_descriptor(&self) -> Option<std::os::fd::RawFd> {
        None
    }
}

struct FlowState {
    socket: Box<dyn FlowSocket>,
    queue: SendQueue,
    decoder: FlowDecoder,
    /// What waits for the socket, while the service has a rate limit.
    paced_output: Option<Box<SendQueue>>,
    waker: Option<Waker>,
    timer: Option<Pin<Box<Sleep>>>,
    /// The stream ends after the queued datagrams.
    is_finished: bool,
    framing_sizes: Arc<FramingSizes>,
}

#[derive(Clone)]
struct FlowAdapter(Arc<Mutex<FlowState>>);

impl FlowAdapter {
    fn new(socket: impl FlowSocket + 'static) -> Self {
        let (queue, decoder, waker, timer) = Default::default();
        Self(Arc::new(Mutex::new(FlowState {
            socket: Box::new(socket),
            queue,
            decoder,
            paced_output: None,
            waker,
            timer,
            is_finished: false,
            framing_sizes: Arc::default(),
        })))
    }
}

impl SocketAdapter for FlowAdapter {
    fn visit_socket(&self, _: &mut dyn FnMut(&TcpStream)) {}

    fn set_budget(&self, budget: &Budget) {
        self.0.lock().queue.reservation.get_or_insert_with(|| budget.create_reservation());
    }

    fn start_transfer(&self, context: &Context<'_>, _: u64, _: bool) {
        let FlowState { socket, queue, waker, is_finished, .. } = &mut *self.0.lock();
        *waker = Some(context.waker().clone());
        if !*is_finished {
            socket.receive_events(&mut Context::from_waker(context.waker()), queue);
        }
    }

    fn record_backlog(&self, unsent_size: usize, is_open: bool) {
        let queue = &mut self.0.lock().queue;
        queue.record_backlog(Instant::now(), unsent_size, is_open);
        queue.report_drops();
    }

    fn set_output_paced(&self, is_paced: bool) -> bool {
        let state = &mut *self.0.lock();
        if !is_paced {
            state.release_output(usize::MAX);
            state.paced_output = None;
        } else if state.paced_output.is_none() {
            let output = state.paced_output.insert(Box::default());
            output.reservation = state.queue.reservation.as_ref().map(|it| it.budget().create_reservation());
        }
        is_paced
    }

    fn release_output(&self, allowance: usize) -> (usize, bool) {
        let state = &mut *self.0.lock();
        (state.release_output(allowance), state.paced_output.as_ref().is_some_and(|it| !it.is_empty()))
    }

    fn poll_read(&self, context: &mut Context<'_>, buffer: &mut [u8]) -> Poll<io::Result<usize>> {
        let FlowState { socket, queue, paced_output, timer, is_finished, framing_sizes, .. } = &mut *self.0.lock();
        *is_finished = *is_finished || socket.poll_outdated(context);
        let size = queue.take_bytes(buffer);
        framing_sizes.sent.fetch_add(std::mem::take(&mut queue.taken_count) * HEADER_SIZE as u64, Relaxed);
        if size > 0 || (queue.is_empty() && *is_finished && paced_output.as_ref().is_none_or(|it| it.is_empty())) {
            return Poll::Ready(Ok(size));
        }
        timer.take_if(|_| queue.is_empty());
        while !queue.is_empty()
            && timer.get_or_insert_with(|| Box::pin(sleep(BACKLOG_POLL_INTERVAL))).as_mut().poll(context).is_ready()
        {
            *timer = None;
        }
        Poll::Pending
    }

    fn poll_write(&self, _: &mut Context<'_>, data: &[u8]) -> Poll<io::Result<usize>> {
        let FlowState { socket, queue, decoder, paced_output, is_finished, framing_sizes, .. } = &mut *self.0.lock();
        decoder.decode_events(data, |event| {
            framing_sizes.received.fetch_add(HEADER_SIZE as u64, Relaxed);
            match paced_output {
                // The stream's end waits for this queue, which a sender above the limit would never let drain.
                Some(_) if *is_finished => _ = DROP_COUNT.fetch_add(1, Relaxed),
                Some(output) => event.encode().into_iter().for_each(|frame| output.push_frame(Instant::now(), frame)),
                None => socket.deliver_event(event, queue),
            }
        });
        Poll::Ready(Ok(data.len()))
    }

    fn send_fin(&self) -> io::Result<()> {
        self.0.lock().is_finished = true;
        Ok(())
    }

    fn count_unconfirmed(&self) -> io::Result<u64> {
        Ok(0)
    }

    fn is_awaiting_output(&self) -> bool {
        false
    }

    fn check_connection(&self) -> io::Result<bool> {
        Ok(false)
    }

    fn get_framing_sizes(&self) -> Option<Arc<FramingSizes>> {
        Some(self.0.lock().framing_sizes.clone())
    }

    #[cfg(target_os = "linux")]
    fn capture_flow(&self) -> Option<(weir_proto::endpoint::snapshot::FlowSnapshot, std::os::fd::RawFd)> {
        self.0.lock().capture_flow()
    }
}

impl<F: FnMut(FlowEvent<'_>) + Send> FlowSocket for F {
    fn deliver_event(&mut self, event: FlowEvent<'_>, _: &mut SendQueue) {
        self(event);
    }
}

/// Datagrams to and from one host and port. Each arrives whole and at most once, or not at all. Dropping it ends the flow.
pub struct Flow(FlowAdapter);

impl Client {
    /// Returns a flow at once. `handle_event` runs in the client's task, so it must not block or use the flow.
    pub fn open_flow(
        &self,
        destination: Destination,
        isolation_key: u64,
        handle_event: impl FnMut(FlowEvent<'_>) + Send + 'static,
    ) -> Flow {
        let (client, adapter) = (self.clone(), FlowAdapter::new(handle_event));
        adapter.set_budget(&self.flow_budget);
        let flow = Flow(adapter.clone());
        tokio::spawn(async move {
            let is_complete = match client.resolve_stream_service(&destination).await {
                Ok(service) => {
                    let attached =
                        client.attach_adapter(service, Some(destination), isolation_key, Box::new(adapter.clone()));
                    attached.wait_closed().await.is_ok()
                }
                Err(_) => false,
            };
            let FlowState { socket, queue, is_finished, .. } = &mut *adapter.0.lock();
            if !std::mem::replace(is_finished, true) && !is_complete {
                socket.deliver_event(FlowEvent::Unreachable, queue);
            }
            *queue = SendQueue::default();
        });
        flow
    }
}

impl Flow {
    /// After the flow has ended, it answers with [`FlowEvent::Unreachable`].
    pub fn send_datagram(&self, data: &[u8]) {
        let FlowState { socket, queue, waker, is_finished, .. } = &mut *self.0.0.lock();
        match FlowEvent::Datagram(data).encode().filter(|_| !*is_finished) {
            Some(frame) => queue.push_frame(Instant::now(), frame),
            None => socket.deliver_event(FlowEvent::Unreachable, queue),
        }
        waker.take().into_iter().for_each(Waker::wake);
    }

    pub fn has_ended(&self) -> bool {
        self.0.0.lock().is_finished
    }
}

impl Drop for Flow {
    fn drop(&mut self) {
        let FlowState { waker, is_finished, .. } = &mut *self.0.0.lock();
        *is_finished = true;
        waker.take().into_iter().for_each(Waker::wake);
    }
}
