//! The roofline for the traffic of `scenarios/slice.toml`, where packets and wakeups cost more than bytes.

use anyhow::Result;

use crate::packet::measure_packets;

const RUN_COUNT: usize = 9;
const RELAY_COUNT: f64 = 8.0;
const PAYLOAD_GBIT_S: f64 = 1.07;
/// What the whole network forwards per second, beyond full writes of transfers, and how many relays handle each.
/// Credit and delay reports are assumed to share these packets.
const PACKET_RATES: [(&str, f64, f64); 5] = [
    ("Keystrokes and echoes", 540.0 * 5.0 * 2.0, 3.0),
    ("Video frames", 135.0 * 25.0, 3.0),
    ("Requests: an open, a reply and two closes", 270.0 * 4.0, 3.0),
    ("Acknowledgements, one per 256 KiB", PAYLOAD_GBIT_S * 1e9 / 8.0 / 262_144.0, 3.0),
    ("Heartbeats of clients", 5400.0, 1.0),
];

/// `nanos_per_kibibyte` is the best, median and worst cost of payload.
pub fn print_roofline(nanos_per_kibibyte: [f64; 3]) -> Result<()> {
    println!("\n| Packets per second at one relay of the slice | |\n|---|---|");
    let mut packet_rate = 0.0;
    for (name, rate, relay_count) in PACKET_RATES {
        println!("| {name} | {:.0} |", rate * relay_count / RELAY_COUNT);
        packet_rate += rate * relay_count / RELAY_COUNT;
    }
    println!("| Sum | {packet_rate:.0} |");

    let cases = [("at that rate, with wakeups", Some(packet_rate), 1500), ("on a saturated core", None, 20_000)];
    let mut samples = cases.map(|_| Vec::new());
    for _ in 0..RUN_COUNT {
        for ((_, rate, packet_count), samples) in cases.into_iter().zip(&mut samples) {
            samples.push(measure_packets(rate, packet_count)?.as_secs_f64());
        }
    }
    println!("\n| The slice, {RUN_COUNT} runs | Best | Median | Worst |\n|---|---|---|---|");
    let relay_gbit_s = PAYLOAD_GBIT_S * 3.0 / RELAY_COUNT;
    for ((name, ..), samples) in cases.into_iter().zip(samples) {
        let packet_seconds = crate::summarize_samples(samples);
        let compute_roofline = |index: usize| {
            let byte_seconds = relay_gbit_s / 8192.0 * nanos_per_kibibyte[index];
            relay_gbit_s / (packet_rate * packet_seconds[index] + byte_seconds)
        };
        crate::print_row(&format!("µs per packet {name}"), packet_seconds.map(|seconds| seconds * 1e6), 1);
        crate::print_row(&format!("Gbit per CPU-second {name}"), [0, 1, 2].map(compute_roofline), 2);
    }
    Ok(())
}
