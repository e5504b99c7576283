//! The test service, which does on each connection what the header asks.

use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use tokio::io::AsyncReadExt;
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::runtime::Handle;
use tokio::time::{MissedTickBehavior, interval, sleep};

use crate::channel::{Channel, Event};
use crate::dial::Transport;
use crate::dial::chunked::{ChunkedStream, REQUEST_START, RESPONSE_HEAD};
use crate::executor::Executor;
use crate::generator::get_unix_time;
use crate::history::{Ending, Recorder, Side};
use crate::protocol::{ECHO_HEADER, HEADER_SIZE, Header, MIN_FRAME_INTERVAL, decode_hop};
use crate::{Error, History};

/// The minimum time between progress records, which bounds the reverse traffic that an upload causes.
const PROGRESS_INTERVAL: Duration = Duration::from_millis(10);
/// The same for the arrival times of frames.
const ARRIVAL_REPORT_INTERVAL: Duration = Duration::from_secs(1);
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(10);
const MAX_INTERACTIVE_SIZE: u64 = 1024;

#[derive(clap::Args)]
pub struct ServiceOptions {
    /// Address to listen on; the bound address is printed
    #[arg(long, default_value = "127.0.0.1:0")]
    listen: SocketAddr,
    /// Threads for bulk streams. As many accept connections and echo
    #[arg(long, default_value_t = crate::get_default_thread_count())]
    threads: usize,
    /// SO_SNDBUF and SO_RCVBUF of each connection, in bytes [default: tuned by the kernel]
    #[arg(long, env = "WEIR_SERVICE_BUFFER_SIZE")]
    buffer_size: Option<u32>,
    /// TCP congestion control [default: the system's]
    #[arg(long)]
    congestion_control: Option<String>,
    /// Also forward control probes to the same port of these hosts, and to no other address
    #[arg(long, value_name = "HOST", value_delimiter = ',')]
    forward_to: Vec<String>,
}

/// A running test service on its own threads. Dropping it resets the open streams and records them.
pub struct Service {
    local_address: SocketAddr,
    history: History,
    _executors: Vec<Executor>,
}

impl Service {
    /// Listens on `address`, with `thread_count` threads for bulk streams and as many for accepts and small exchanges.
    pub fn start(address: SocketAddr, thread_count: usize, history: History) -> Result<Self, Error> {
        let (buffer_size, congestion_control, forward_to) = Default::default();
        let options =
            ServiceOptions { listen: address, threads: thread_count, buffer_size, congestion_control, forward_to };
        Self::start_with_options(&options, history)
    }

    pub fn start_with_options(options: &ServiceOptions, history: History) -> Result<Self, Error> {
        let (address, thread_count) = (options.listen, options.threads);
        let mut peers = Vec::new();
        for host in &options.forward_to {
            let addresses = (host.as_str(), address.port()).to_socket_addrs();
            peers.extend(addresses.map_err(Error::from_io(format!("resolve {host}")))?);
        }
        let peers = Arc::from(peers);
        let bulk = Executor::start("service-bulk", thread_count)?;
        let (mut local_address, mut executors) = (address, Vec::new());
        // Each thread has its own runtime and listener, so that an echo never waits for a hand-over between threads.
        for index in 0..thread_count {
            let executor = Executor::start("service-echo", 1)?;
            let listener;
            (listener, local_address) = {
                let _context = executor.handle.enter();
                let result = bind_listener(local_address, options, index == 0);
                result.map_err(Error::from_io(format!("listen on {address}")))?
            };
            executor.handle.spawn(accept_connections(
                listener,
                bulk.handle.clone(),
                history.clone(),
                Arc::clone(&peers),
            ));
            executors.push(executor);
        }
        executors.push(bulk);
        Ok(Self { local_address, history, _executors: executors })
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

fn bind_listener(
    address: SocketAddr,
    options: &ServiceOptions,
    is_first: bool,
) -> io::Result<(TcpListener, SocketAddr)> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    // Accepted sockets inherit these options.
    socket.set_nodelay(true)?;
    if let Some(algorithm) = &options.congestion_control {
        socket2::SockRef::from(&socket).set_tcp_congestion(algorithm.as_bytes())?;
    }
    if let Some(size) = options.buffer_size {
        socket.set_send_buffer_size(size)?;
        socket.set_recv_buffer_size(size)?;
    }
    // The first socket binds without SO_REUSEPORT, so that it cannot join the listeners of another service.
    socket.set_reuseport(!is_first)?;
    socket.bind(address)?;
    socket.set_reuseport(true)?;
    let local_address = socket.local_addr()?;
    Ok((socket.listen(u16::MAX.into())?, local_address))
}

async fn accept_connections(listener: TcpListener, bulk_runtime: Handle, history: History, peers: Arc<[SocketAddr]>) {
    loop {
        match listener.accept().await {
            Ok((stream, peer_address)) => {
                let addresses = stream.local_addr().ok().map(|local_address| (local_address, peer_address));
                let recorder = Recorder::new(history.clone(), Side::Service, addresses);
                tokio::spawn(dispatch_connection(stream, recorder, bulk_runtime.clone(), peers.clone()));
            }
            // The usual cause is descriptor exhaustion, which lasts until a stream closes.
            Err(_) => sleep(ACCEPT_RETRY_DELAY).await,
        }
    }
}

async fn dispatch_connection(
    mut stream: TcpStream,
    mut recorder: Recorder,
    bulk_runtime: Handle,
    peers: Arc<[SocketAddr]>,
) -> io::Result<()> {
    let mut bytes = read_header(&mut stream, &mut recorder).await;
    if let Some(address) = bytes.as_ref().and_then(decode_hop).filter(|address| peers.contains(address)) {
        let mut next = TcpStream::connect(address).await?;
        next.set_nodelay(true)?;
        return tokio::io::copy_bidirectional(&mut stream, &mut next).await.map(drop);
    }
    if bytes == Some(ECHO_HEADER) {
        let (mut reader, mut writer) = stream.split();
        return tokio::io::copy(&mut reader, &mut writer).await.map(drop);
    }
    if let Some(bytes) = bytes.take_if(|bytes| bytes.starts_with(REQUEST_START)) {
        let mut stream = ChunkedStream::new(move_stream(stream, &bulk_runtime)?, RESPONSE_HEAD, bytes.into());
        bulk_runtime.spawn(async move {
            recorder.record.received.bytes = 0;
            let bytes = read_header(&mut stream, &mut recorder).await;
            if let Some(header) = decode_header(bytes, &mut stream, &mut recorder) {
                serve_stream(stream, header, recorder).await;
            }
        });
        return Ok(());
    }
    let Some(header) = decode_header(bytes, &mut stream, &mut recorder) else { return Ok(()) };
    if header.request_size > 0 && header.request_size.max(header.get_reply_size(1)) <= MAX_INTERACTIVE_SIZE {
        serve_stream(stream, header, recorder).await;
    } else {
        bulk_runtime.spawn(serve_stream(move_stream(stream, &bulk_runtime)?, header, recorder));
    }
    Ok(())
}

fn move_stream(stream: TcpStream, runtime: &Handle) -> io::Result<TcpStream> {
    let stream = stream.into_std()?;
    let _context = runtime.enter();
    TcpStream::from_std(stream)
}

/// Returns `None` if the stream ends first, and records how.
async fn read_header(stream: &mut impl Transport, recorder: &mut Recorder) -> Option<[u8; HEADER_SIZE]> {
    let (mut bytes, received) = ([0; HEADER_SIZE], &mut recorder.record.received);
    while received.bytes < HEADER_SIZE as u64 {
        match stream.read(&mut bytes[received.bytes as usize..]).await {
            Ok(count @ 1..) => received.bytes += count as u64,
            result => {
                received.ending = if result.is_ok() { Ending::Eof } else { Ending::Reset };
                return None;
            }
        }
    }
    Some(bytes)
}

/// Without a valid header, the stream is to be reset.
fn decode_header(
    bytes: Option<[u8; HEADER_SIZE]>,
    stream: &mut impl Transport,
    recorder: &mut Recorder,
) -> Option<Header> {
    let header = bytes.as_ref().and_then(Header::decode);
    if header.is_none() {
        stream.reset_on_drop();
        if bytes.is_some() {
            (recorder.record.received.bytes, recorder.record.received.ending) = (0, Ending::Mismatch);
        }
    }
    header
}

async fn serve_stream(stream: impl Transport + 'static, header: Header, recorder: Recorder) {
    let mut channel = Channel::new(Box::new(stream), &header, recorder, true);
    channel.encoder.queue_payload(header.download_size);
    channel.set_stalled(!header.service_stall.is_zero());
    let mut stall_timer = pin!(sleep(header.service_stall));
    let (upload, download) = (header.frames.filter(|it| it.is_upload), header.frames.filter(|it| !it.is_upload));
    let mut frame_timer = interval(header.frames.unwrap_or_default().interval.max(MIN_FRAME_INTERVAL));
    channel.encoder.queue_times(download.map(|_| get_unix_time()));
    let mut progress_timer = interval(if upload.is_some() { ARRIVAL_REPORT_INTERVAL } else { PROGRESS_INTERVAL });
    progress_timer.set_missed_tick_behavior(MissedTickBehavior::Delay);
    let (mut reply_count, mut reported_bytes, mut frame_count, mut arrival_times) = (0, 0, 0, Vec::new());
    let report_progress = |channel: &mut Channel, arrival_times: &mut Vec<Duration>| match upload {
        Some(_) => channel.encoder.queue_times(arrival_times.drain(..)),
        None => channel.encoder.queue_progress(channel.decoder.payload_bytes),
    };
    loop {
        let verified_bytes = channel.decoder.payload_bytes;
        while verified_bytes.checked_div(header.request_size).is_some_and(|request_count| reply_count < request_count) {
            channel.encoder.queue_payload(header.get_reply_size(reply_count));
            reply_count += 1;
        }
        while upload.is_some_and(|frames| frames.count_bytes(frame_count + 1) <= verified_bytes) {
            arrival_times.push(get_unix_time());
            frame_count += 1;
        }
        let is_progress_due = header.request_size == 0 && verified_bytes > reported_bytes;
        if channel.decoder.is_complete {
            if is_progress_due {
                report_progress(&mut channel, &mut arrival_times);
            }
            channel.encoder.queue_end();
        }
        tokio::select! {
            biased;
            () = &mut stall_timer, if channel.is_stalled() => channel.set_stalled(false),
            _ = frame_timer.tick(), if download.is_some() => {
                channel.encoder.queue_payload(download.map_or(0, |frames| frames.get_size(frame_count)));
                frame_count += 1;
            }
            _ = progress_timer.tick(), if is_progress_due => {
                report_progress(&mut channel, &mut arrival_times);
                reported_bytes = verified_bytes;
            }
            event = channel.next_event() => if event != Event::Data {
                return;
            },
        }
    }
}
