//! Draws access links over wide ranges, so that no result depends on a few chosen ones.

use std::time::Duration;

use rand::{RngExt, SeedableRng, rngs::StdRng};

use crate::{LinkConfig, MTU, QueueLimit};

#[derive(Debug, Clone, Copy, PartialEq)]
pub struct DrawnLink {
    pub downlink: LinkConfig,
    pub uplink: LinkConfig,
    /// The direction of the transfers that load it.
    pub is_upload: bool,
}

struct Generator(StdRng);

impl Generator {
    /// Uniform in the logarithm, and rounded to two digits.
    fn draw_number(&mut self, low: f64, high: f64) -> f64 {
        let number = self.0.random_range(low.ln()..high.ln()).exp();
        format!("{number:.1e}").parse().expect("a formatted number parses")
    }

    fn draw_time(&mut self, low_ms: f64, high_ms: f64) -> Duration {
        Duration::from_micros((self.draw_number(low_ms, high_ms) * 1e3).round() as u64)
    }
}

/// The rate is 0.5 to 50 Mbit/s and the RTT 10 to 700 ms. Each impairment is drawn independently of the others.
pub fn draw_link(seed: u64) -> DrawnLink {
    let mut generator = Generator(StdRng::seed_from_u64(seed));
    let rate_mbit = generator.draw_number(0.5, 50.0);
    let mut link = LinkConfig::default().with_rate_mbit(rate_mbit).with_delay(generator.draw_time(5.0, 350.0));
    let queue_bytes = generator.draw_number(10.0, 2000.0) * rate_mbit * 125.0;
    link.queue_limit = QueueLimit::Bytes((queue_bytes as u64).max(4 * MTU));
    match generator.0.random_range(0..20) {
        0..2 => link = link.with_policer(generator.draw_number(16e3, 500e3) as u64),
        2 => link.bucket_bytes = generator.draw_number(4e3, 200e3) as u64,
        3..5 => link.queue_limit = QueueLimit::Packets(generator.draw_number(6.0, 100.0) as u64),
        5..11 => {
            link.variation = generator.draw_number(0.15, 1.0);
            link.variation_time = generator.draw_time(100.0, 5000.0);
        }
        _ => {}
    }
    if generator.0.random_bool(0.4) {
        link.loss = generator.draw_number(0.0003, 0.03);
        if generator.0.random_bool(0.4) {
            link.loss_burst = generator.draw_time(5.0, 100.0);
        }
    }
    match generator.0.random_range(0..10) {
        0..2 => link.aggregation = generator.draw_time(1.0, 15.0),
        2 => link.jitter = generator.draw_time(1.0, 20.0),
        _ => {}
    }
    if generator.0.random_bool(0.2) {
        link.cross_traffic = generator.draw_number(0.03, 0.4);
    }
    let uplink = link.with_rate_mbit((rate_mbit * generator.draw_number(0.1, 1.0)).max(0.5));
    DrawnLink { downlink: link, uplink, is_upload: generator.0.random_bool(0.4) }
}
