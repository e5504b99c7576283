//! Measures the CPU cost of each step of forwarding and adds the costs up to a per-core roofline, for bulk traffic and
//! for the target mix.
//!
//! Linux only. Run with `--release` on at least three CPUs: the TCP term runs its load on two other threads.
//! The alternatives for each term are compared in `journal/{event-loop,tls-records,layer-cipher}.md`.

mod cipher;
mod mix;
mod packet;
mod tcp;
mod tls;

use std::hint::black_box;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use weir_proto::{onion::Cipher, wire::CELL_SIZE};
use weir_transport::RecordCipher;

const RUN_COUNT: usize = 21;
/// Measured duration of one run of an in-memory term.
const RUN_DURATION: Duration = Duration::from_millis(60);

/// Performs one run and returns nanoseconds per KiB.
type Measurement = fn() -> Result<f64>;

fn generate_random_bytes(length: usize) -> Vec<u8> {
    let mut bytes = vec![0; length];
    rand::fill(&mut bytes[..]);
    bytes
}

/// Copies one cell at a time, as a relay does. One large copy would use `rep movsb`, which some CPUs run 15 times
/// slower at some distances between the buffers.
fn measure_copy() -> Result<f64> {
    let (source, mut destination) = (generate_random_bytes(64 << 10), vec![0; 64 << 10]);
    let (start, mut byte_count) = (Instant::now(), 0);
    while start.elapsed() < RUN_DURATION {
        let cells = black_box(&mut destination).chunks_mut(CELL_SIZE).zip(source.chunks(CELL_SIZE));
        cells.for_each(|(destination, source)| black_box(destination).copy_from_slice(source));
        byte_count += source.len();
    }
    Ok(compute_cost_per_kibibyte(start.elapsed(), byte_count))
}

fn compute_cost_per_kibibyte(duration: Duration, byte_count: usize) -> f64 {
    duration.as_nanos() as f64 * 1024.0 / byte_count as f64
}

/// Returns the lowest, the median and the highest.
fn summarize_samples(mut samples: Vec<f64>) -> [f64; 3] {
    samples.sort_by(f64::total_cmp);
    [0, samples.len() / 2, samples.len() - 1].map(|index| samples[index])
}

fn print_row(name: &str, [best, median, worst]: [f64; 3], precision: usize) {
    println!("| {name} | {best:.precision$} | {median:.precision$} | {worst:.precision$} |");
}

fn main() -> Result<()> {
    if cfg!(debug_assertions) {
        eprintln!("warning: this is a debug build; use --release for representative timings");
    }
    let tcp_name = format!("Kernel TCP receive and send, 64 KiB calls, {}", tcp::select_congestion_control());
    let tls_name = format!("TLS open and seal, {:?} in place, 16 KiB records", RecordCipher::list_preferred()[0]);
    let layer_name = format!("One layer, {:?}", Cipher::detect_fastest());
    let terms: [(&str, Measurement); _] = [
        (&tcp_name, tcp::measure_forwarding),
        (&tls_name, tls::measure_records),
        (&layer_name, cipher::measure_layer),
        ("One copy from the receive buffer to the send buffer", measure_copy),
    ];
    // The terms alternate, so a period of interference affects all of them.
    let mut samples = terms.map(|_| Vec::new());
    for _ in 0..RUN_COUNT {
        for ((name, measure), samples) in terms.iter().zip(&mut samples) {
            samples.push(measure().with_context(|| format!("cannot measure {name:?}"))?);
        }
    }

    println!("| ns per KiB forwarded, {RUN_COUNT} runs | Best | Median | Worst |\n|---|---|---|---|");
    let mut sums = [0.0; 3];
    for ((name, _), samples) in terms.into_iter().zip(samples) {
        let row = summarize_samples(samples);
        sums.iter_mut().zip(row).for_each(|(sum, cost)| *sum += cost);
        print_row(name, row, 0);
    }
    print_row("Sum", sums, 0);
    print_row("Gbit/s per core", sums.map(|sum| 8192.0 / sum), 1);
    mix::print_roofline(sums)
}
