//! Measures the emulator from the outside, with sockets on its hosts.

use std::io::{self, IoSliceMut, Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream, UdpSocket};
use std::os::fd::AsRawFd;
use std::thread;
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result};
use nix::sys::socket::{ControlMessageOwned, MsgFlags, recvmsg, setsockopt, sockopt};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use weir_lab::{DelayHistogram, Host, Lab, LabOptions, LinkConfig, Selector};

const HOP_COUNT: usize = 4;
const HOP_DELAY: Duration = Duration::from_millis(5);
const RATE_MBIT: f64 = 100.0;
/// With IPv4 and UDP headers this is a 1,500-byte packet.
const PROBE_SIZE: usize = 1472;
/// The serialization time of that packet at `RATE_MBIT`.
const PROBE_TIME: Duration = Duration::from_micros(120);
const CONNECTION_COUNT: usize = 400;

pub fn run_measurements(options: LabOptions, duration: Duration) -> Result<()> {
    for load in [0.01, 0.9] {
        measure_timing_error(options, load, duration)?;
    }
    for is_loopback in [false, true] {
        for rate_mbit in [None, Some(RATE_MBIT)] {
            measure_transfer(options, is_loopback, rate_mbit, duration)?;
        }
    }
    measure_loopback_connect(options)
}

/// Sends Poisson probes and compares each kernel receive timestamp with the arrival time of an ideal path. The ideal
/// path is computed here from the send times, independently of the library's link model.
fn measure_timing_error(options: LabOptions, load: f64, duration: Duration) -> Result<()> {
    let lab = Lab::with_options(options)?;
    let (client, server) = (lab.add_host("client")?, lab.add_host("server")?);
    let config = LinkConfig::default().with_rate_mbit(RATE_MBIT).with_delay(HOP_DELAY);
    for index in 0..HOP_COUNT {
        lab.connect(&format!("hop-{index}"), &client, &server, config)?;
    }
    let receiver = server.run(|| UdpSocket::bind((server.get_address(), 0)))?;
    receiver.set_read_timeout(Some(Duration::from_secs(1)))?;
    setsockopt(&receiver, sockopt::ReceiveTimestampns, &true)?;
    setsockopt(&receiver, sockopt::RcvBufForce, &(16 << 20))?;
    let sender = client.run(|| UdpSocket::bind("0.0.0.0:0"))?;
    sender.connect(receiver.local_addr()?)?;
    let sender = thread::spawn(move || send_probes(&sender, PROBE_TIME.div_f64(load), duration, options.seed));

    let (mut errors, mut received_count, mut early_count) = (DelayHistogram::default(), 0, 0);
    let mut completion_times = [Duration::ZERO; HOP_COUNT];
    while let Some((send_time, receive_time)) = receive_probe(&receiver) {
        let expected_time = completion_times.iter_mut().fold(send_time, |arrival_time, completion_time| {
            *completion_time = arrival_time.max(*completion_time) + PROBE_TIME;
            *completion_time + HOP_DELAY
        });
        errors.record(receive_time.abs_diff(expected_time));
        received_count += 1;
        early_count += u64::from(receive_time < expected_time);
    }
    let sent_count = sender.join().expect("the sender panicked")?;
    println!(
        "timing error, {HOP_COUNT} hops at {RATE_MBIT} Mbit/s, {:.0}% load: {errors}; \
         {received_count} of {sent_count} received, {early_count} early",
        load * 100.0
    );
    Ok(())
}

fn send_probes(socket: &UdpSocket, mean_interval: Duration, duration: Duration, seed: u64) -> Result<u64> {
    let mut random = StdRng::seed_from_u64(seed);
    let (start_time, mut offset, mut sent_count) = (Instant::now(), Duration::ZERO, 0);
    let mut payload = [0; PROBE_SIZE];
    while offset < duration {
        thread::sleep(offset.saturating_sub(start_time.elapsed()));
        // Receive timestamps use the wall clock.
        let nanoseconds = SystemTime::now().duration_since(UNIX_EPOCH)?.as_nanos() as u64;
        payload[..8].copy_from_slice(&nanoseconds.to_be_bytes());
        socket.send(&payload)?;
        sent_count += 1;
        offset += mean_interval.mul_f64(-(1.0 - random.random::<f64>()).ln());
    }
    Ok(sent_count)
}

/// Returns a probe's send and receive times since the epoch, or `None` after the socket's timeout.
fn receive_probe(socket: &UdpSocket) -> Option<(Duration, Duration)> {
    let (mut payload, mut control) = ([0; 8], nix::cmsg_space!(libc::timespec));
    let mut buffers = [IoSliceMut::new(&mut payload)];
    let message = recvmsg::<()>(socket.as_raw_fd(), &mut buffers, Some(&mut control), MsgFlags::empty()).ok()?;
    let ControlMessageOwned::ScmTimestampns(timestamp) = message.cmsgs().ok()?.next()? else { return None };
    Some((Duration::from_nanos(u64::from_be_bytes(payload)), timestamp.into()))
}

fn measure_transfer(options: LabOptions, is_loopback: bool, rate_mbit: Option<f64>, duration: Duration) -> Result<()> {
    let lab = Lab::with_options(options)?;
    let client = if is_loopback { lab.add_loopback_host("client")? } else { lab.add_host("client")? };
    let server = if is_loopback { client.clone() } else { lab.add_host("server")? };
    client.set_congestion_control("cubic")?;
    let config = LinkConfig::default();
    let config = rate_mbit.map_or(config, |rate| config.with_rate_mbit(rate).with_delay(HOP_DELAY));
    let listener = listen_behind_link(&lab, &server, config)?;
    let address = listener.local_addr()?;
    let mut sender = client.run(|| TcpStream::connect(address))?;
    let (mut receiver, _) = listener.accept()?;
    lab.reset_statistics();
    let start_time = Instant::now();
    let sender = thread::spawn(move || {
        while start_time.elapsed() < duration {
            sender.write_all(&[0; 1 << 16])?;
        }
        sender.shutdown(Shutdown::Write)
    });
    let (mut buffer, mut byte_count) = (vec![0; 1 << 18], 0);
    while let length @ 1.. = receiver.read(&mut buffer)? {
        byte_count += length;
    }
    let goodput = byte_count as f64 * 8e-6 / start_time.elapsed().as_secs_f64();
    let statistics = lab.get_links().first().context("no link")?.get_statistics();
    sender.join().expect("the sender panicked")?;
    println!(
        "CUBIC, {}, {}: {goodput:.1} Mbit/s\n  link: {statistics}\n  router: {}; {} overload drops",
        if is_loopback { "loopback host" } else { "two hosts" },
        rate_mbit.map_or("unlimited".to_owned(), |rate| format!("{rate} Mbit/s with a 100 ms queue")),
        lab.get_statistics(),
        client.get_overload_drop_count()?,
    );
    Ok(())
}

/// Measures `connect` on a loopback host, which includes the look-up of both sockets' owners.
fn measure_loopback_connect(options: LabOptions) -> Result<()> {
    let lab = Lab::with_options(options)?;
    let host = lab.add_loopback_host("loopback")?;
    let listener = listen_behind_link(&lab, &host, LinkConfig::default())?;
    let (mut times, mut streams) = (DelayHistogram::default(), Vec::new());
    host.run(|| {
        for _ in 0..CONNECTION_COUNT {
            let start_time = Instant::now();
            streams.push(TcpStream::connect(listener.local_addr()?)?);
            times.record(start_time.elapsed());
            streams.push(listener.accept()?.0);
        }
        io::Result::Ok(())
    })?;
    println!("connect, loopback host, {CONNECTION_COUNT} connections: {times}");
    Ok(())
}

fn listen_behind_link(lab: &Lab, host: &Host, config: LinkConfig) -> Result<TcpListener> {
    let listener = host.run(|| TcpListener::bind((host.get_address(), 443)))?;
    lab.connect("bottleneck", Selector::any(), Selector::from_ports([443]), config)?;
    Ok(listener)
}
