//! Recorded capacity, in the format of Mahimahi.

use std::fmt;

use crate::{ConfigError, MTU};

/// Each line of a trace is the millisecond of one opportunity to deliver [`MTU`] bytes. The last one is its period.
#[derive(PartialEq)]
pub struct Trace {
    name: String,
    milliseconds: Vec<u32>,
}

impl Trace {
    /// The trace is never freed, so that a [`crate::LinkConfig`] stays a plain value.
    pub fn load(path: &str) -> Result<&'static Self, ConfigError> {
        let text =
            std::fs::read_to_string(path).map_err(|error| ConfigError(format!("cannot read {path}: {error}")))?;
        Ok(Box::leak(Box::new(Self::parse(path, &text)?)))
    }

    pub fn parse(name: &str, text: &str) -> Result<Self, ConfigError> {
        let mut milliseconds: Vec<u32> = Vec::new();
        for (index, line) in text.lines().map(str::trim).enumerate().filter(|(_, line)| !line.is_empty()) {
            let previous = milliseconds.last().copied().unwrap_or(0);
            milliseconds.push(line.parse().ok().filter(|&time| time >= previous).ok_or_else(|| {
                ConfigError(format!("{name}, line {}: {line:?} is not an integer of at least {previous}", index + 1))
            })?);
        }
        if milliseconds.last().is_none_or(|&period| period == 0) {
            return Err(ConfigError(format!("{name} has no opportunity after millisecond 0")));
        }
        Ok(Self { name: name.to_owned(), milliseconds })
    }

    pub fn name(&self) -> &str {
        &self.name
    }

    fn get_period(&self) -> u64 {
        u64::from(self.milliseconds[self.milliseconds.len() - 1]) * 1_000_000
    }

    /// In bits per second.
    pub fn get_mean_rate(&self) -> u64 {
        (self.milliseconds.len() as u128 * u128::from(MTU) * 8_000_000_000 / u128::from(self.get_period())) as u64
    }

    /// Returns the number of opportunities before `time`, in nanoseconds from the start.
    pub(crate) fn count_opportunities(&self, time: u64) -> u64 {
        // The last opportunity of a period falls on the first instant of the next.
        let cycle = time.saturating_sub(1) / self.get_period();
        let position = time - cycle * self.get_period();
        let index = self.milliseconds.partition_point(|&millisecond| u64::from(millisecond) * 1_000_000 < position);
        cycle * self.milliseconds.len() as u64 + index as u64
    }

    pub(crate) fn get_opportunity_time(&self, index: u64) -> u64 {
        let count = self.milliseconds.len() as u64;
        index / count * self.get_period() + u64::from(self.milliseconds[(index % count) as usize]) * 1_000_000
    }
}

impl fmt::Debug for Trace {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_tuple("Trace").field(&self.name).finish()
    }
}
