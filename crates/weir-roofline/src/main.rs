//! Measures the CPU cost of each step of forwarding and adds the costs up to a per-core roofline.
//!
//! Linux only. Build with `--release`, and allow at least five CPUs: the TCP cases run their load on other threads.

mod cipher;
mod handshake;
mod tcp;
mod tls;

use std::hint::black_box;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use clap::{Parser, Subcommand};

/// Duration of one run of an in-memory case.
const RUN_DURATION: Duration = Duration::from_millis(60);

/// Prints the per-core forwarding roofline of this machine, or compares the options for one of its terms.
#[derive(Parser)]
struct Arguments {
    #[command(subcommand)]
    comparison: Option<Comparison>,
    /// Number of runs of each case; the cases alternate
    #[arg(long, global = true, default_value_t = 11, value_parser = clap::value_parser!(u16).range(1..))]
    runs: u16,
}

#[derive(Subcommand)]
enum Comparison {
    /// Layer ciphers, by message length and key count
    Cipher,
    /// TLS 1.3 record implementations
    Tls,
    /// Call size, congestion control and TCP_NOTSENT_LOWAT of a loopback forwarder
    Tcp,
    /// Event loops of a loopback forwarder
    EventLoop,
    /// X25519 and Ed25519
    Handshake,
}

/// One table row. Each call of `measure` is one run and returns a value per column.
struct Case<const COLUMNS: usize> {
    name: String,
    measure: Box<dyn FnMut() -> Result<[f64; COLUMNS]>>,
}

impl<const COLUMNS: usize> Case<COLUMNS> {
    fn new(name: impl Into<String>, measure: impl FnMut() -> Result<[f64; COLUMNS]> + 'static) -> Self {
        Self { name: name.into(), measure: Box::new(measure) }
    }
}

/// Minimum, median and maximum over the runs.
type Summary = [f64; 3];

/// Runs `cases` alternately `run_count` times, prints a Markdown table and returns its rows.
fn compare_cases<const COLUMNS: usize>(
    title: &str,
    columns: [&str; COLUMNS],
    run_count: usize,
    mut cases: Vec<Case<COLUMNS>>,
) -> Result<Vec<[Summary; COLUMNS]>> {
    let mut samples = vec![Vec::new(); cases.len()];
    for _ in 0..run_count {
        for (case, samples) in cases.iter_mut().zip(&mut samples) {
            samples.push((case.measure)().with_context(|| format!("case {:?} failed", case.name))?);
        }
    }
    println!("\n| {title} | {} |\n|---|{}", columns.join(" | "), "---|".repeat(COLUMNS));
    let rows = cases.iter().zip(samples).map(|(case, mut samples)| {
        let row = std::array::from_fn(|column| {
            samples.sort_by(|left, right| left[column].total_cmp(&right[column]));
            [0, run_count / 2, run_count - 1].map(|index| samples[index][column])
        });
        let cells = row.map(|[minimum, median, maximum]| format!("{median:.0} ({minimum:.0}-{maximum:.0})"));
        println!("| {} | {} |", case.name, cells.join(" | "));
        row
    });
    Ok(rows.collect())
}

/// Returns the mean duration of `operation` in nanoseconds.
fn time_operation<T>(mut operation: impl FnMut() -> T) -> f64 {
    let (start, mut call_count) = (Instant::now(), 0);
    while start.elapsed() < RUN_DURATION {
        black_box(operation());
        call_count += 1;
    }
    start.elapsed().as_nanos() as f64 / f64::from(call_count)
}

/// Returns the heap bytes that one result of `create` retains. Reads the C allocator, so aws-lc is included.
fn measure_heap_bytes<T>(mut create: impl FnMut() -> Result<T>) -> Result<usize> {
    const VALUE_COUNT: usize = 500;
    let get_allocated_bytes = || {
        // SAFETY: `mallinfo2` has no preconditions.
        let statistics = unsafe { libc::mallinfo2() };
        statistics.uordblks + statistics.hblkhd
    };
    let mut values = Vec::with_capacity(VALUE_COUNT);
    let initial_bytes = get_allocated_bytes();
    for _ in 0..VALUE_COUNT {
        values.push(create()?);
    }
    black_box(&values);
    Ok(get_allocated_bytes().saturating_sub(initial_bytes) / VALUE_COUNT)
}

fn generate_random_bytes(length: usize) -> Vec<u8> {
    let mut bytes = vec![0; length];
    rand::fill(&mut bytes[..]);
    bytes
}

/// Reduces a case with seal and open columns to the sum of the two multiplied by `factor`.
fn sum_columns(name: &str, mut case: Case<2>, factor: f64) -> Case<1> {
    Case::new(name, move || Ok([(case.measure)()?.iter().sum::<f64>() * factor]))
}

fn print_roofline(run_count: usize) -> Result<()> {
    let options = tcp::Options { congestion_control: tcp::select_congestion_control(), ..tcp::Options::DEFAULT };
    let tcp_name = format!("Kernel TCP receive and send, 64 KiB calls, {}", options.congestion_control);
    let (source, mut destination) = (generate_random_bytes(64 << 10), vec![0; 64 << 10]);
    let cases = vec![
        Case::new(tcp_name, move || Ok([tcp::measure_bulk(options)?[0]])),
        sum_columns("TLS open and seal, AES-128-GCM in place, 16 KiB records", tls::create_roofline_case(), 1.0),
        // A relay either opens or seals the layer of a cell, so this term is the mean of the two.
        sum_columns("One AEGIS-128L layer, one of 60,000 keys, preloaded", cipher::create_roofline_case(), 0.5),
        Case::new("One copy, from the receive buffer to the send buffer", move || {
            Ok([time_operation(|| black_box(&mut destination).copy_from_slice(&source)) / 64.0])
        }),
    ];
    let rows = compare_cases("Cost per KiB forwarded", ["ns"], run_count, cases)?;
    println!();
    for (index, name) in ["Best", "Median", "Worst"].into_iter().enumerate() {
        let sum: f64 = rows.iter().map(|[summary]| summary[index]).sum();
        println!("{name} runs: {sum:.0} ns per KiB, {:.1} Gbit/s per core", 8192.0 / sum);
    }
    Ok(())
}

fn main() -> Result<()> {
    let arguments = Arguments::parse();
    let run_count = usize::from(arguments.runs);
    if cfg!(debug_assertions) {
        eprintln!("warning: this is a debug build; use --release for representative timings");
    }
    println!("Each value is the median (minimum-maximum) of {run_count} alternating runs.");
    match arguments.comparison {
        None => print_roofline(run_count),
        Some(Comparison::Cipher) => cipher::compare_ciphers(run_count),
        Some(Comparison::Tls) => tls::compare_record_layers(run_count),
        Some(Comparison::Tcp) => tcp::compare_socket_options(run_count),
        Some(Comparison::EventLoop) => tcp::compare_event_loops(run_count),
        Some(Comparison::Handshake) => handshake::compare_primitives(run_count),
    }
}
