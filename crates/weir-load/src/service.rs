//! The test service, which does on each connection what the header asks.

use std::io;
use std::net::SocketAddr;
use std::pin::pin;
use std::time::Duration;

use tokio::io::AsyncReadExt;
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::runtime::Handle;
use tokio::time::{MissedTickBehavior, interval, sleep};

use crate::channel::{Channel, Event};
use crate::dial::Transport;
use crate::executor::Executor;
use crate::history::{Ending, Recorder, Side};
use crate::protocol::{HEADER_SIZE, Header};
use crate::{Error, History};

/// The minimum time between progress records, which bounds the reverse traffic that an upload causes.
const PROGRESS_INTERVAL: Duration = Duration::from_millis(10);
const MIN_FRAME_INTERVAL: Duration = Duration::from_millis(1);
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(10);
const MAX_INTERACTIVE_SIZE: u64 = 1024;

/// A running test service on its own threads. Dropping it resets the open streams and records them.
pub struct Service {
    local_address: SocketAddr,
    history: History,
    _executors: [Executor; 2],
}

impl Service {
    /// Listens on `address`, with `thread_count` threads for bulk streams and one for accepts and small exchanges.
    pub fn start(address: SocketAddr, thread_count: usize, history: History) -> Result<Self, Error> {
        Self::start_with_buffer_size(address, thread_count, history, None)
    }

    /// A `buffer_size` fixes each socket's kernel buffers, which the kernel otherwise grows to megabytes.
    pub fn start_with_buffer_size(
        address: SocketAddr,
        thread_count: usize,
        history: History,
        buffer_size: Option<u32>,
    ) -> Result<Self, Error> {
        let (interactive, bulk) = (Executor::start("service-echo", 1)?, Executor::start("service-bulk", thread_count)?);
        let (listener, local_address) = {
            let _context = interactive.handle.enter();
            bind_listener(address, buffer_size).map_err(Error::from_io(format!("listen on {address}")))?
        };
        interactive.handle.spawn(accept_connections(listener, bulk.handle.clone(), history.clone()));
        Ok(Self { local_address, history, _executors: [interactive, bulk] })
    }

    pub fn local_address(&self) -> SocketAddr {
        self.local_address
    }

    /// Drops the service and returns an error if its history is incomplete.
    pub fn stop(self) -> Result<(), Error> {
        let history = self.history.clone();
        drop(self);
        history.check_writes()
    }
}

fn bind_listener(address: SocketAddr, buffer_size: Option<u32>) -> io::Result<(TcpListener, SocketAddr)> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    // Accepted sockets inherit these options.
    socket.set_nodelay(true)?;
    if let Some(size) = buffer_size {
        socket.set_send_buffer_size(size)?;
        socket.set_recv_buffer_size(size)?;
    }
    socket.bind(address)?;
    let local_address = socket.local_addr()?;
    Ok((socket.listen(u16::MAX.into())?, local_address))
}

async fn accept_connections(listener: TcpListener, bulk_runtime: Handle, history: History) {
    loop {
        match listener.accept().await {
            Ok((stream, peer_address)) => {
                let addresses = stream.local_addr().ok().map(|local_address| (local_address, peer_address));
                let recorder = Recorder::new(history.clone(), Side::Service, addresses);
                tokio::spawn(dispatch_connection(stream, recorder, bulk_runtime.clone()));
            }
            // The usual cause is descriptor exhaustion, which lasts until a stream closes.
            Err(_) => sleep(ACCEPT_RETRY_DELAY).await,
        }
    }
}

async fn dispatch_connection(mut stream: TcpStream, mut recorder: Recorder, bulk_runtime: Handle) -> io::Result<()> {
    let header = match read_header(&mut stream, &mut recorder.record.received.bytes).await {
        Ok(header) => header,
        Err(ending) => {
            recorder.record.received.ending = ending;
            stream.reset_on_drop();
            return Ok(());
        }
    };
    if header.request_size > 0 && header.request_size.max(header.reply_size) <= MAX_INTERACTIVE_SIZE {
        serve_stream(stream, header, recorder).await;
    } else {
        let stream = stream.into_std()?;
        let _context = bulk_runtime.enter();
        tokio::spawn(serve_stream(TcpStream::from_std(stream)?, header, recorder));
    }
    Ok(())
}

async fn read_header(stream: &mut TcpStream, received_bytes: &mut u64) -> Result<Header, Ending> {
    let mut bytes = [0; HEADER_SIZE];
    while *received_bytes < HEADER_SIZE as u64 {
        match stream.read(&mut bytes[*received_bytes as usize..]).await {
            Ok(0) => return Err(Ending::Eof),
            Ok(count) => *received_bytes += count as u64,
            Err(_) => return Err(Ending::Reset),
        }
    }
    Header::decode(&bytes).ok_or_else(|| {
        *received_bytes = 0;
        Ending::Mismatch
    })
}

async fn serve_stream(stream: TcpStream, header: Header, recorder: Recorder) {
    let mut channel = Channel::new(Box::new(stream), &header, recorder, true);
    channel.encoder.queue_payload(header.download_size);
    channel.set_stalled(!header.service_stall.is_zero());
    let mut stall_timer = pin!(sleep(header.service_stall));
    let mut frame_timer = interval(header.frame_interval.max(MIN_FRAME_INTERVAL));
    let mut progress_timer = interval(PROGRESS_INTERVAL);
    progress_timer.set_missed_tick_behavior(MissedTickBehavior::Delay);
    let (mut reply_count, mut reported_bytes) = (0, 0);
    loop {
        let verified_bytes = channel.decoder.payload_bytes;
        if let Some(request_count) = verified_bytes.checked_div(header.request_size) {
            channel.encoder.queue_payload((request_count - reply_count).saturating_mul(header.reply_size));
            reply_count = request_count;
        }
        let is_progress_due = header.request_size == 0 && verified_bytes > reported_bytes;
        if channel.decoder.is_complete {
            if is_progress_due {
                channel.encoder.queue_progress(verified_bytes);
            }
            channel.encoder.queue_end();
        }
        tokio::select! {
            biased;
            () = &mut stall_timer, if channel.is_stalled() => channel.set_stalled(false),
            _ = frame_timer.tick(), if header.frame_size > 0 => channel.encoder.queue_payload(header.frame_size),
            _ = progress_timer.tick(), if is_progress_due => {
                channel.encoder.queue_progress(verified_bytes);
                reported_bytes = verified_bytes;
            }
            event = channel.next_event() => if event != Event::Data {
                return;
            },
        }
    }
}
