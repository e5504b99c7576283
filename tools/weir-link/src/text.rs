//! A link as words of the form `key=value`, such as `rate=5 delay=40 queue=500 loss=0.01`.
//!
//! Rates are in Mbit/s, times are in milliseconds, sizes in bytes, and `trace` is a path.

use std::{fmt, str::FromStr, time::Duration};

use crate::{ConfigError, LinkConfig, QueueLimit, Trace};

const KEYS: &str = "rate, overhead, queue, queue_bytes, queue_packets, delay, jitter, loss, loss_burst, min_loss_size, \
                    bucket, step_rate, step_time, variation, variation_time, aggregation, cross_traffic, trace";

impl FromStr for LinkConfig {
    type Err = ConfigError;

    fn from_str(text: &str) -> Result<Self, ConfigError> {
        let mut config = Self::default();
        for word in text.split_whitespace() {
            let (key, value) = word.split_once('=').ok_or_else(|| ConfigError(format!("{word:?} is not key=value")))?;
            let parse_number = || {
                let number = value.parse().ok().filter(|number| (0.0..=1e9).contains(number));
                number.ok_or_else(|| ConfigError(format!("{key} must be a number from 0 to 1e9, not {value:?}")))
            };
            let parse_time = || parse_number().map(|number: f64| Duration::from_nanos((number * 1e6).round() as u64));
            match key.to_ascii_lowercase().as_str() {
                "rate" => config = config.with_rate_mbit(parse_number()?),
                "overhead" => config.overhead_bytes = parse_number()? as u64,
                "queue" => config.queue_limit = QueueLimit::Time(parse_time()?),
                "queue_bytes" => config.queue_limit = QueueLimit::Bytes(parse_number()? as u64),
                "queue_packets" => config.queue_limit = QueueLimit::Packets(parse_number()? as u64),
                "delay" => config.delay = parse_time()?,
                "jitter" => config.jitter = parse_time()?,
                "loss" => config.loss = parse_number()?,
                "loss_burst" => config.loss_burst = parse_time()?,
                "min_loss_size" => config.min_loss_size = parse_number()? as u64,
                "bucket" => config.bucket_bytes = parse_number()? as u64,
                "step_rate" => config.step_rate = config.with_rate_mbit(parse_number()?).rate,
                "step_time" => config.step_time = parse_time()?,
                "variation" => config.variation = parse_number()?,
                "variation_time" => config.variation_time = parse_time()?,
                "aggregation" => config.aggregation = parse_time()?,
                "cross_traffic" => config.cross_traffic = parse_number()?,
                "trace" => config = config.with_trace(Trace::load(value)?),
                _ => return Err(ConfigError(format!("unknown key {key:?}; the keys are {KEYS}"))),
            }
        }
        config.validate().map(|()| config)
    }
}

impl fmt::Display for LinkConfig {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let to_millis = |time: Duration| time.as_nanos() as f64 / 1e6;
        match (self.trace, self.rate) {
            (Some(trace), _) => write!(formatter, "trace={} ", trace.name())?,
            (None, Some(rate)) => write!(formatter, "rate={} ", rate as f64 / 1e6)?,
            (None, None) => {}
        }
        match self.queue_limit {
            QueueLimit::Time(time) => write!(formatter, "queue={}", to_millis(time))?,
            QueueLimit::Bytes(byte_count) => write!(formatter, "queue_bytes={byte_count}")?,
            QueueLimit::Packets(packet_count) => write!(formatter, "queue_packets={packet_count}")?,
        }
        if let Some(rate) = self.step_rate {
            write!(formatter, " step_rate={} step_time={}", rate as f64 / 1e6, to_millis(self.step_time))?;
        }
        let values = [
            ("overhead", self.overhead_bytes as f64),
            ("delay", to_millis(self.delay)),
            ("jitter", to_millis(self.jitter)),
            ("loss", self.loss),
            ("loss_burst", to_millis(self.loss_burst)),
            ("min_loss_size", self.min_loss_size as f64),
            ("bucket", self.bucket_bytes as f64),
            ("variation", self.variation),
            ("variation_time", if self.variation > 0.0 { to_millis(self.variation_time) } else { 0.0 }),
            ("aggregation", to_millis(self.aggregation)),
            ("cross_traffic", self.cross_traffic),
        ];
        values.iter().filter(|(_, value)| *value > 0.0).try_for_each(|(key, value)| write!(formatter, " {key}={value}"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn drawn_links_survive_printing_and_parsing() {
        for config in (0..500).map(crate::draw_link).flat_map(|link| [link.downlink, link.uplink]) {
            assert_eq!(config.to_string().parse::<LinkConfig>().unwrap(), config);
        }
    }

    #[test]
    fn errors_name_the_cause() {
        let cases = [
            ("rate", "not key=value"),
            ("speed=1", "unknown key \"speed\""),
            ("delay=-1", "delay must be a number"),
            ("loss=NaN", "loss must be a number"),
            ("loss=1.5", "loss 1.5"),
            ("rate=0", "at least 1 bit/s"),
            ("trace=/nonexistent", "cannot read /nonexistent"),
        ];
        for (text, expected) in cases {
            let error = text.parse::<LinkConfig>().unwrap_err().to_string();
            assert!(error.contains(expected), "{text}: {error}");
        }
        assert!(Trace::parse("test", "5\n4").unwrap_err().to_string().contains("test, line 2"));
        assert!(Trace::parse("test", "").is_err());
    }
}
