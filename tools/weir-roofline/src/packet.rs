//! CPU time of a thread that copies single cells among many loopback TCP connections, with no protocol. Other threads
//! generate the load and verify it. On loopback, a send also runs the receiver's TCP input path and wakes the receiver.

use std::io::{ErrorKind, Read, Write};
use std::net::TcpStream;
use std::os::fd::AsRawFd;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use mio::{Events, Interest, Poll, Token, unix::SourceFd};
use rand::{RngExt, SeedableRng, rngs::StdRng};
use weir_proto::wire::{CELL_SIZE, RUN_HEADER_SIZE};
use weir_transport::{RECORD_HEADER_SIZE, RECORD_TRAILER_SIZE};

use crate::tcp::{create_connection, get_thread_cpu_time};

const PACKET_SIZE: usize = RECORD_HEADER_SIZE + RUN_HEADER_SIZE + CELL_SIZE + RECORD_TRAILER_SIZE;
/// Four descriptors each stay within the usual limit of 1,024.
const PAIR_COUNT: usize = 240;
/// Without a rate, this many packets are in flight, so that the forwarder always has work.
const SATURATING_COUNT: usize = 200;

/// Calls `handle_bytes` with the index of a socket and what it has received, until `byte_count` bytes have come.
fn receive_bytes<'a>(
    sockets: impl Iterator<Item = &'a TcpStream>,
    mut byte_count: usize,
    mut handle_bytes: impl FnMut(usize, &[u8]) -> Result<()>,
) -> Result<()> {
    let (sockets, mut poll, mut events) = (Vec::from_iter(sockets), Poll::new()?, Events::with_capacity(PAIR_COUNT));
    for (index, socket) in sockets.iter().enumerate() {
        socket.set_nonblocking(true)?;
        poll.registry().register(&mut SourceFd(&socket.as_raw_fd()), Token(index), Interest::READABLE)?;
    }
    let mut buffer = vec![0; 1 << 20];
    while byte_count > 0 {
        poll.poll(&mut events, Some(Duration::from_secs(5)))?;
        ensure!(!events.is_empty(), "{byte_count} bytes did not arrive");
        for Token(index) in events.iter().map(|event| event.token()) {
            match (&mut &*sockets[index]).read(&mut buffer) {
                Ok(size) => handle_bytes(index, &buffer[..size]).map(|()| byte_count -= size)?,
                Err(error) => ensure!(error.kind() == ErrorKind::WouldBlock, error),
            }
        }
    }
    Ok(())
}

/// Returns the forwarder's CPU time per packet. Arrivals are Poisson at `packets_per_second`, or else saturating.
pub fn measure_packets(packets_per_second: Option<f64>, packet_count: usize) -> Result<Duration> {
    let (mut pairs, mut sources, mut sinks) = (Vec::new(), Vec::new(), Vec::new());
    for _ in 0..PAIR_COUNT {
        let ((input, source), (output, sink)) = (create_connection()?, create_connection()?);
        pairs.push((input, output));
        sources.push(source);
        sinks.push(sink);
    }
    let (byte_count, received_bytes) = (packet_count * PACKET_SIZE, &AtomicUsize::new(0));
    let generate_load = move || {
        let (mut rng, mut send_at) = (StdRng::seed_from_u64(0), Instant::now());
        for packet_index in 0..packet_count {
            send_at +=
                Duration::from_secs_f64(packets_per_second.map_or(0.0, |it| -(1.0 - rng.random::<f64>()).ln() / it));
            let is_full = || packet_index >= received_bytes.load(Relaxed) / PACKET_SIZE + SATURATING_COUNT;
            let deadline = send_at.max(Instant::now()) + Duration::from_secs(5);
            while Instant::now() < send_at || is_full() {
                ensure!(Instant::now() < deadline, "packet {packet_index} found no room");
            }
            // In turn at saturation, so that two packets never share a read.
            let index =
                if packets_per_second.is_some() { rng.random_range(0..PAIR_COUNT) } else { packet_index % PAIR_COUNT };
            (&sources[index]).write_all(&[index as u8; PACKET_SIZE])?;
        }
        Ok(sources)
    };
    let verify_bytes = |index, bytes: &[u8]| {
        received_bytes.fetch_add(bytes.len(), Relaxed);
        ensure!(bytes.iter().all(|&byte| byte == index as u8), "connection {index} received another's data");
        Ok(())
    };
    thread::scope(|scope| {
        let source_thread = scope.spawn(generate_load);
        let sink_thread = scope.spawn(|| receive_bytes(sinks.iter(), byte_count, verify_bytes));
        let start = get_thread_cpu_time();
        let forward_bytes = |index: usize, bytes: &[u8]| Ok((&pairs[index].1).write_all(bytes)?);
        receive_bytes(pairs.iter().map(|pair| &pair.0), byte_count, forward_bytes)?;
        let cpu_time = get_thread_cpu_time() - start;
        sink_thread.join().expect("the sink thread panicked")?;
        source_thread.join().expect("the source thread panicked")?;
        Ok(cpu_time / packet_count as u32)
    })
}
