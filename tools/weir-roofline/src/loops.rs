//! Event loops that compete with plain epoll on single cells. `weir-roofline loops` compares them.

use std::io::Write;
use std::os::fd::AsRawFd;
use std::sync::atomic::{AtomicU16, Ordering::Release};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use io_uring::{IoUring, cqueue, opcode, squeue, types};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::packet::{Forwarder, Pair, forward_with_epoll, measure_packets, receive_bytes};

const BUFFER_COUNT: usize = 1024;
const BUFFER_SIZE: usize = 4096;
const SEND_FLAG: u64 = 1 << 32;

/// Sleeps for `MICROS` before each poll, so that no sender has to wake this thread.
fn forward_with_tick<const MICROS: u64>(pairs: &[Pair], byte_count: usize) -> Result<()> {
    let sleep = || std::thread::sleep(Duration::from_micros(MICROS));
    receive_bytes(pairs.iter().map(|it| &it.0), byte_count, sleep, |index, bytes| {
        Ok((&pairs[index].1).write_all(bytes)?)
    })
}

fn forward_with_tokio(pairs: &[Pair], byte_count: usize) -> Result<()> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    runtime.block_on(async {
        let (sender, mut receiver) = tokio::sync::watch::channel(byte_count);
        for (input, output) in pairs {
            let mut input = tokio::net::TcpStream::from_std(input.try_clone()?)?;
            let (mut output, sender) = (tokio::net::TcpStream::from_std(output.try_clone()?)?, sender.clone());
            tokio::spawn(async move {
                let mut buffer = vec![0; BUFFER_SIZE];
                while let Ok(size @ 1..) = input.read(&mut buffer).await
                    && output.write_all(&buffer[..size]).await.is_ok()
                {
                    sender.send_if_modified(|remaining| {
                        *remaining -= size;
                        *remaining == 0
                    });
                }
            });
        }
        Ok(receiver.changed().await?)
    })
}

#[repr(align(4096))]
struct BufferRing([types::BufRingEntry; BUFFER_COUNT]);

/// Multishot receives into provided buffers, registered descriptors, and one system call for each round.
fn forward_with_io_uring(pairs: &[Pair], mut byte_count: usize) -> Result<()> {
    let mut buffers = vec![0u8; BUFFER_COUNT * BUFFER_SIZE];
    // SAFETY: an entry consists of integers.
    let mut entries: Box<BufferRing> = Box::new(unsafe { std::mem::zeroed() });
    let mut ring: IoUring = IoUring::builder().setup_single_issuer().setup_defer_taskrun().build(2048)?;
    let descriptors: Vec<_> =
        pairs.iter().flat_map(|(input, output)| [input.as_raw_fd(), output.as_raw_fd()]).collect();
    ring.submitter().register_files(&descriptors)?;
    let (entries, buffers) = (entries.0.as_mut_ptr(), buffers.as_mut_ptr());
    // SAFETY: the entries and the buffers were allocated before the ring, and so outlive it.
    unsafe { ring.submitter().register_buf_ring_with_flags(entries as u64, BUFFER_COUNT as u16, 0, 0)? };
    let mut tail = 0u16;
    let mut provide_buffer = |id: u16| {
        // SAFETY: both indexes are in bounds, and the kernel reads an entry only after the tail has passed it.
        unsafe {
            let entry = &mut *entries.add(usize::from(tail) % BUFFER_COUNT);
            entry.set_addr(buffers.add(usize::from(id) * BUFFER_SIZE) as u64);
            entry.set_len(BUFFER_SIZE as u32);
            entry.set_bid(id);
            tail = tail.wrapping_add(1);
            AtomicU16::from_ptr(types::BufRingEntry::tail(entries).cast_mut()).store(tail, Release);
        }
    };
    (0..BUFFER_COUNT as u16).for_each(&mut provide_buffer);
    let create_receive =
        |index: u32| opcode::RecvMulti::new(types::Fixed(2 * index), 0).build().user_data(index.into());
    let mut requests: Vec<squeue::Entry> = (0..pairs.len() as u32).map(create_receive).collect();
    while byte_count > 0 {
        // SAFETY: a buffer is not provided again until its send has completed.
        unsafe { ring.submission().push_multiple(&requests)? };
        // A send completes during its submission, so one more completion is a receive.
        let send_count = requests.drain(..).filter(|it| it.get_user_data() & SEND_FLAG != 0).count();
        let timeout = types::Timespec::from(Duration::from_millis(50));
        let _ = ring.submitter().submit_with_args(send_count + 1, &types::SubmitArgs::new().timespec(&timeout));
        for completion in ring.completion() {
            let (index, size) = (completion.user_data() as u32, completion.result());
            ensure!(size > 0, "request {:#x} returned {size}", completion.user_data());
            if completion.user_data() & SEND_FLAG != 0 {
                provide_buffer(index as u16);
                byte_count -= size as usize;
                continue;
            }
            let id = cqueue::buffer_select(completion.flags()).context("a receive has no buffer")?;
            let bytes = buffers.wrapping_add(usize::from(id) * BUFFER_SIZE);
            let send = opcode::Send::new(types::Fixed(2 * index + 1), bytes, size as u32);
            requests.push(send.build().user_data(SEND_FLAG | u64::from(id)));
            requests.extend((!cqueue::more(completion.flags())).then(|| create_receive(index)));
        }
    }
    Ok(())
}

pub fn compare_loops() -> Result<()> {
    const RUN_COUNT: usize = 9;
    let loops: [(&str, Forwarder); _] = [
        ("epoll", forward_with_epoll),
        ("tokio", forward_with_tokio),
        ("io_uring", forward_with_io_uring),
        ("epoll every 0.25 ms", forward_with_tick::<250>),
        ("epoll every 1 ms", forward_with_tick::<1000>),
    ];
    for (rate, packet_count) in [(Some(6000.0), 2000), (Some(24_000.0), 6000), (None, 20_000)] {
        let mut samples = loops.map(|_| Vec::new());
        for _ in 0..RUN_COUNT {
            for ((_, forward), samples) in loops.iter().zip(&mut samples) {
                samples.push(measure_packets(*forward, rate, packet_count)?);
            }
        }
        for ((name, _), mut samples) in loops.into_iter().zip(samples) {
            samples.sort();
            let [best, median, worst] = [0, RUN_COUNT / 2, RUN_COUNT - 1].map(|index| samples[index]);
            println!("{name} at {rate:?} packets/s: {median:.1?} ({best:.1?} to {worst:.1?})");
        }
    }
    Ok(())
}
