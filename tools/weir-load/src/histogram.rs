//! A mergeable distribution of durations.

use std::time::Duration;

use base64::prelude::{BASE64_STANDARD, Engine};
use hdrhistogram::serialization::{self, Serializer as _, V2DeflateSerializer};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de, ser};

/// Durations in microseconds to three significant digits. Its JSON holds percentiles and the encoded histogram.
#[derive(Clone, Debug, PartialEq)]
pub struct Histogram(hdrhistogram::Histogram<u64>);

#[derive(Serialize, Deserialize)]
struct SerializedHistogram {
    count: u64,
    p50_ms: Option<f64>,
    p90_ms: Option<f64>,
    p99_ms: Option<f64>,
    p999_ms: Option<f64>,
    max_ms: Option<f64>,
    /// HdrHistogram's compressed V2 format, in base64.
    encoded: String,
}

impl Histogram {
    pub fn record(&mut self, duration: Duration) {
        self.0.record(duration.as_micros() as u64).expect("the histogram resizes itself");
    }

    pub fn merge(&mut self, other: &Self) {
        self.0.add(&other.0).expect("the histogram resizes itself");
    }

    pub fn count(&self) -> u64 {
        self.0.len()
    }

    /// Returns `None` if the histogram is empty.
    pub fn get_percentile_ms(&self, percentile: f64) -> Option<f64> {
        (!self.0.is_empty()).then(|| self.0.value_at_percentile(percentile) as f64 / 1e3)
    }
}

impl Default for Histogram {
    fn default() -> Self {
        Self(hdrhistogram::Histogram::new(3).expect("3 significant digits are supported"))
    }
}

impl Serialize for Histogram {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut bytes = Vec::new();
        V2DeflateSerializer::new().serialize(&self.0, &mut bytes).map_err(ser::Error::custom)?;
        let [p50_ms, p90_ms, p99_ms, p999_ms, max_ms] =
            [50.0, 90.0, 99.0, 99.9, 100.0].map(|percentile| self.get_percentile_ms(percentile));
        let encoded = BASE64_STANDARD.encode(bytes);
        SerializedHistogram { count: self.count(), p50_ms, p90_ms, p99_ms, p999_ms, max_ms, encoded }
            .serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Histogram {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let encoded = SerializedHistogram::deserialize(deserializer)?.encoded;
        let bytes = BASE64_STANDARD.decode(encoded).map_err(de::Error::custom)?;
        let mut histogram =
            serialization::Deserializer::new().deserialize(&mut &bytes[..]).map_err(de::Error::custom)?;
        histogram.auto(true);
        Ok(Self(histogram))
    }
}
