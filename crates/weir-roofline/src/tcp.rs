//! CPU time of a thread that copies bytes between loopback TCP connections. Other threads generate the load and
//! verify every byte. On loopback, a send also runs the receiver's TCP input path, which this time includes.

use std::io::{ErrorKind, Read, Write};
use std::net::{Ipv4Addr, SocketAddr, TcpStream};
use std::os::fd::{AsRawFd, FromRawFd, OwnedFd};
use std::time::{Duration, Instant};
use std::{io, thread};

use anyhow::{Context, Result, ensure};
use socket2::{Domain, SockRef, Socket, Type};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::{Case, compare_cases, generate_random_bytes};

const BULK_BYTE_COUNT: usize = 512 << 20;
const MESSAGE_LENGTH: usize = 1024;
const IO_TIMEOUT: Duration = Duration::from_secs(10);

/// Copies `byte_count` bytes through each pair, in calls of at most `call_size` bytes.
type Forwarder = fn(pairs: Vec<Pair>, byte_count: usize, call_size: usize) -> Result<()>;

#[derive(Clone, Copy)]
pub struct Options {
    pub forward: Forwarder,
    pub call_size: usize,
    pub congestion_control: &'static str,
    /// If set, sockets are connected with this congestion control and switch to `congestion_control` afterwards.
    pub initial_congestion_control: Option<&'static str>,
    /// `TCP_NOTSENT_LOWAT` of the forwarder's output socket.
    pub notsent_lowat: Option<u32>,
}

impl Options {
    pub const DEFAULT: Self = Self {
        forward: forward_with_epoll,
        call_size: 64 << 10,
        congestion_control: "cubic",
        initial_congestion_control: None,
        notsent_lowat: None,
    };
}

pub struct Pair {
    input: TcpStream,
    output: TcpStream,
}

/// Returns CUBIC if this process may use it, and otherwise Reno, which Linux always allows.
pub fn select_congestion_control() -> &'static str {
    if create_socket("cubic").is_ok() { "cubic" } else { "reno" }
}

fn create_socket(congestion_control: &str) -> Result<Socket> {
    let socket = Socket::new(Domain::IPV4, Type::STREAM, None)?;
    socket.set_tcp_congestion(congestion_control.as_bytes()).with_context(|| {
        format!("cannot set TCP_CONGESTION to {congestion_control}; see net.ipv4.tcp_allowed_congestion_control")
    })?;
    Ok(socket)
}

/// Returns the forwarder's nonblocking sockets and the load's blocking sockets, in the same order.
fn create_pairs(pair_count: usize, options: Options) -> Result<(Vec<Pair>, Vec<Pair>)> {
    let initial_congestion_control = options.initial_congestion_control.unwrap_or(options.congestion_control);
    let listener = create_socket(initial_congestion_control)?;
    listener.bind(&SocketAddr::from((Ipv4Addr::LOCALHOST, 0)).into())?;
    listener.listen(1)?;
    let create_connection = || -> Result<(TcpStream, TcpStream)> {
        let load = create_socket(initial_congestion_control)?;
        load.connect(&listener.local_addr()?)?;
        let (forwarder, _) = listener.accept()?;
        for socket in [&load, &forwarder] {
            socket.set_tcp_congestion(options.congestion_control.as_bytes())?;
            socket.set_tcp_nodelay(true)?;
        }
        load.set_read_timeout(Some(IO_TIMEOUT))?;
        load.set_write_timeout(Some(IO_TIMEOUT))?;
        // Closing with a reset leaves no TIME_WAIT entries, which would exhaust the ephemeral ports.
        load.set_linger(Some(Duration::ZERO))?;
        forwarder.set_nonblocking(true)?;
        Ok((forwarder.into(), load.into()))
    };
    (0..pair_count)
        .map(|_| {
            let ((input, source), (output, sink)) = (create_connection()?, create_connection()?);
            if let Some(threshold) = options.notsent_lowat {
                SockRef::from(&output).set_tcp_notsent_lowat(threshold)?;
            }
            Ok((Pair { input, output }, Pair { input: sink, output: source }))
        })
        .collect()
}

/// The buffer of one pair. `buffer[start..end]` has been read and not yet written.
struct Transfer {
    pair: Pair,
    buffer: Vec<u8>,
    start: usize,
    end: usize,
}

fn create_transfers(pairs: Vec<Pair>, call_size: usize) -> Vec<Transfer> {
    pairs.into_iter().map(|pair| Transfer { pair, buffer: vec![0; call_size], start: 0, end: 0 }).collect()
}

fn check_result(result: i32) -> io::Result<i32> {
    if result < 0 { Err(io::Error::last_os_error()) } else { Ok(result) }
}

fn forward_with_epoll(pairs: Vec<Pair>, byte_count: usize, call_size: usize) -> Result<()> {
    // SAFETY: `epoll_create1` returns a new descriptor, and `check_result` excludes the error value.
    let epoll = unsafe { OwnedFd::from_raw_fd(check_result(libc::epoll_create1(0))?) };
    for (index, pair) in pairs.iter().enumerate() {
        for (socket, interest) in [(&pair.input, libc::EPOLLIN), (&pair.output, libc::EPOLLOUT)] {
            let mut event = libc::epoll_event { events: (interest | libc::EPOLLET) as u32, u64: index as u64 };
            // SAFETY: both descriptors are open and `event` is valid for the call.
            check_result(unsafe {
                libc::epoll_ctl(epoll.as_raw_fd(), libc::EPOLL_CTL_ADD, socket.as_raw_fd(), &mut event)
            })?;
        }
    }
    let mut remaining_bytes = byte_count * pairs.len();
    let mut transfers = create_transfers(pairs, call_size);
    let mut events = [libc::epoll_event { events: 0, u64: 0 }; 1024];
    while remaining_bytes > 0 {
        // SAFETY: `events` has the capacity that is passed.
        let event_count =
            check_result(unsafe { libc::epoll_wait(epoll.as_raw_fd(), events.as_mut_ptr(), events.len() as i32, -1) })?;
        for event in &events[..event_count as usize] {
            let Transfer { pair, buffer, start, end } = &mut transfers[event.u64 as usize];
            // A short read has emptied the socket, so no further read is needed to observe EAGAIN.
            let mut is_readable = true;
            while is_readable || start < end {
                let is_write = start < end;
                match if is_write { pair.output.write(&buffer[*start..*end]) } else { pair.input.read(buffer) } {
                    Ok(length) if is_write => (*start, remaining_bytes) = (*start + length, remaining_bytes - length),
                    Ok(length) => (*start, *end, is_readable) = (0, length, length == call_size),
                    Err(error) if error.kind() == ErrorKind::WouldBlock => break,
                    Err(_) if remaining_bytes == 0 => break,
                    Err(error) => return Err(error.into()),
                }
            }
        }
    }
    Ok(())
}

fn forward_with_tokio(pairs: Vec<Pair>, byte_count: usize, call_size: usize) -> Result<()> {
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
        let mut tasks = tokio::task::JoinSet::new();
        for pair in pairs {
            let mut input = tokio::net::TcpStream::from_std(pair.input)?;
            let mut output = tokio::net::TcpStream::from_std(pair.output)?;
            tasks.spawn(async move {
                let (mut buffer, mut remaining_bytes) = (vec![0; call_size], byte_count);
                while remaining_bytes > 0 {
                    let length = input.read(&mut buffer).await?;
                    ensure!(length > 0, "end of input with {remaining_bytes} bytes remaining");
                    output.write_all(&buffer[..length]).await?;
                    remaining_bytes -= length;
                }
                Ok(())
            });
        }
        tasks.join_all().await.into_iter().collect()
    })
}

/// Keeps one receive or one send in flight for each pair.
fn forward_with_io_uring(pairs: Vec<Pair>, byte_count: usize, call_size: usize) -> Result<()> {
    use io_uring::{IoUring, opcode, types::Fd};
    const RECEIVE_POLL_FIRST: u16 = 1;
    let mut remaining_bytes = vec![byte_count; pairs.len()];
    let (mut active_count, mut ready_indexes) = (pairs.len(), Vec::from_iter(0..pairs.len()));
    let mut transfers = std::mem::ManuallyDrop::new(create_transfers(pairs, call_size));
    let mut ring: IoUring = IoUring::builder().setup_single_issuer().setup_defer_taskrun().build(1024)?;
    while active_count > 0 {
        for index in ready_indexes.drain(..) {
            let Transfer { pair, buffer, start, end } = &mut transfers[index];
            let entry = if start < end {
                opcode::Send::new(Fd(pair.output.as_raw_fd()), buffer[*start..].as_ptr(), (*end - *start) as u32)
                    .build()
            } else {
                let flags = if *end < call_size { RECEIVE_POLL_FIRST } else { 0 };
                opcode::Recv::new(Fd(pair.input.as_raw_fd()), buffer.as_mut_ptr(), call_size as u32)
                    .ioprio(flags)
                    .build()
            };
            // SAFETY: the buffer is not accessed before the completion, and an early return leaks it.
            unsafe { ring.submission().push(&entry.user_data(index as u64))? };
        }
        ring.submit_and_wait(1)?;
        for completion in ring.completion() {
            let (index, result) = (completion.user_data() as usize, completion.result());
            ensure!(result > 0, "io_uring completion has result {result}");
            let Transfer { start, end, .. } = &mut transfers[index];
            if start < end {
                *start += result as usize;
                remaining_bytes[index] -= result as usize;
            } else {
                (*start, *end) = (0, result as usize);
            }
            if remaining_bytes[index] > 0 { ready_indexes.push(index) } else { active_count -= 1 }
        }
    }
    drop(std::mem::ManuallyDrop::into_inner(transfers));
    Ok(())
}

fn get_thread_cpu_nanoseconds() -> f64 {
    let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    // SAFETY: `time` is valid for the call.
    unsafe { libc::clock_gettime(libc::CLOCK_THREAD_CPUTIME_ID, &mut time) };
    time.tv_sec as f64 * 1e9 + time.tv_nsec as f64
}

/// Runs the forwarder on this thread and returns its CPU time and the elapsed time, in nanoseconds per KiB.
fn run_forwarder(
    pairs: Vec<Pair>,
    byte_count: usize,
    options: Options,
    load_threads: Vec<thread::JoinHandle<Result<()>>>,
) -> Result<[f64; 2]> {
    let kibibytes = (pairs.len() * byte_count) as f64 / 1024.0;
    let (start, cpu_start) = (Instant::now(), get_thread_cpu_nanoseconds());
    (options.forward)(pairs, byte_count, options.call_size)?;
    let nanoseconds = [get_thread_cpu_nanoseconds() - cpu_start, start.elapsed().as_nanos() as f64];
    load_threads.into_iter().try_for_each(|handle| handle.join().expect("load thread panicked"))?;
    Ok(nanoseconds.map(|total| total / kibibytes))
}

/// One pair at the highest rate that it sustains.
pub fn measure_bulk(options: Options) -> Result<[f64; 2]> {
    // The pattern length is not a multiple of any call size, so a lost or repeated buffer changes the data.
    const PATTERN_LENGTH: usize = 262_139;
    const BYTE_COUNT: usize = BULK_BYTE_COUNT.next_multiple_of(PATTERN_LENGTH);
    let (pairs, mut load_pairs) = create_pairs(1, options)?;
    let Pair { input: mut sink, output: source } = load_pairs.remove(0);
    let pattern = generate_random_bytes(PATTERN_LENGTH);
    let (expected, mut writer) = (pattern.clone(), source.try_clone()?);
    let source_thread =
        thread::spawn(move || Ok((0..BYTE_COUNT / PATTERN_LENGTH).try_for_each(|_| writer.write_all(&pattern))?));
    let sink_thread = thread::spawn(move || {
        // Closing `source` resets it, so it stays open until all data has arrived.
        let (_source, mut buffer) = (source, vec![0; PATTERN_LENGTH]);
        for index in 0..BYTE_COUNT / PATTERN_LENGTH {
            sink.read_exact(&mut buffer)?;
            ensure!(buffer == expected, "block {index} differs from the data sent");
        }
        Ok(())
    });
    run_forwarder(pairs, BYTE_COUNT, options, vec![source_thread, sink_thread])
}

/// Each of `thread_count` threads sends one message on `batch_size` of its pairs, reads them back, and continues
/// with its next pairs. A pair has at most one message in flight, so messages are never coalesced.
fn measure_messages(
    options: Options,
    pair_count: usize,
    thread_count: usize,
    batch_size: usize,
    message_count: usize,
) -> Result<[f64; 2]> {
    let round_count = message_count / pair_count;
    let (pairs, mut load_pairs) = create_pairs(pair_count, options)?;
    // Duplicates keep the sockets open, which excludes the cost of closing connections from the measurement.
    let _open_sockets = (pairs.iter().chain(&load_pairs).flat_map(|pair| [&pair.input, &pair.output]))
        .map(TcpStream::try_clone)
        .collect::<io::Result<Vec<_>>>()
        .context("cannot duplicate sockets; RLIMIT_NOFILE must exceed 8 times the pair count")?;
    let load_threads = (0..thread_count).map(|_| {
        let mut pairs = load_pairs.split_off(load_pairs.len() - pair_count / thread_count);
        thread::spawn(move || {
            let mut buffer = [0; MESSAGE_LENGTH];
            for round in 0..round_count {
                let message = generate_random_bytes(MESSAGE_LENGTH);
                for batch in pairs.chunks_mut(batch_size) {
                    batch.iter_mut().try_for_each(|pair| pair.output.write_all(&message))?;
                    for pair in batch {
                        pair.input.read_exact(&mut buffer)?;
                        ensure!(buffer[..] == message, "message in round {round} differs from the data sent");
                    }
                }
            }
            Ok(())
        })
    });
    run_forwarder(pairs, round_count * MESSAGE_LENGTH, options, load_threads.collect())
}

const COLUMNS: [&str; 2] = ["CPU ns per KiB", "elapsed ns per KiB"];

pub fn compare_socket_options(run_count: usize) -> Result<()> {
    let mut cases = Vec::new();
    let mut add_case = |name: String, options| cases.push(Case::new(name, move || measure_bulk(options)));
    for congestion_control in ["cubic", "reno", "bbr"] {
        for call_kibibytes in [16, 64, 128, 256] {
            for lowat_kibibytes in [None, Some(16), Some(128)] {
                let (call_size, notsent_lowat) = (call_kibibytes << 10, lowat_kibibytes.map(|size| size << 10));
                let lowat_name = lowat_kibibytes.map_or("unset".to_owned(), |size| format!("{size} KiB"));
                let name = format!("{congestion_control}, {call_kibibytes} KiB, {lowat_name}");
                add_case(name, Options { congestion_control, call_size, notsent_lowat, ..Options::DEFAULT });
            }
        }
    }
    for call_kibibytes in [16, 64] {
        let (call_size, initial_congestion_control) = (call_kibibytes << 10, Some("bbr"));
        let name = format!("cubic after connecting with bbr, {call_kibibytes} KiB, unset");
        add_case(name, Options { call_size, initial_congestion_control, ..Options::DEFAULT });
    }
    compare_cases("Congestion control, call size, TCP_NOTSENT_LOWAT", COLUMNS, run_count, cases)?;
    Ok(())
}

pub fn compare_event_loops(run_count: usize) -> Result<()> {
    let forwarders: &[(&str, Forwarder)] =
        &[("epoll", forward_with_epoll), ("tokio", forward_with_tokio), ("io_uring", forward_with_io_uring)];
    let mut cases = Vec::new();
    for &(name, forward) in forwarders {
        let bulk = Options { forward, congestion_control: select_congestion_control(), ..Options::DEFAULT };
        let small = Options { call_size: 2 * MESSAGE_LENGTH, ..bulk };
        cases.extend([
            Case::new(format!("{name}, 1 pair, bulk"), move || measure_bulk(bulk)),
            Case::new(format!("{name}, 1 pair, 1 message in flight"), move || measure_messages(small, 1, 1, 1, 2000)),
            Case::new(format!("{name}, 1,000 pairs, 1 message in flight"), move || {
                measure_messages(small, 1000, 1, 1, 5000)
            }),
            Case::new(format!("{name}, 1,000 pairs, 1,000 messages in flight"), move || {
                measure_messages(small, 1000, 4, 250, 30_000)
            }),
        ]);
    }
    compare_cases("Event loop, load", COLUMNS, run_count, cases)?;
    Ok(())
}
