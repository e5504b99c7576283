//! How long an interrupted stream is kept.

use std::time::Duration;

use serde::{Deserialize, Serialize};

/// The time from a failure within which a stream either resumes or is reset at both ends. It is encoded in milliseconds.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(from = "u64")]
pub struct Lease(u64);

impl Lease {
    /// Detecting a failure and moving to a standby can take nearly this long, so a shorter lease is raised to it.
    pub const MIN: Self = Self(5_000);
    pub const DEFAULT: Self = Self(15 * 60_000);

    pub fn duration(self) -> Duration {
        Duration::from_millis(self.0)
    }

    /// Returns the shorter of this lease and `limit`, if there is one.
    pub fn limit_to(self, limit: Option<impl Into<Self>>) -> Self {
        limit.map_or(self, |limit| self.min(limit.into()))
    }
}

impl From<u64> for Lease {
    fn from(milliseconds: u64) -> Self {
        Self(milliseconds.max(Self::MIN.0))
    }
}

impl From<Duration> for Lease {
    fn from(duration: Duration) -> Self {
        u64::try_from(duration.as_millis()).unwrap_or(u64::MAX).into()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::wire::decode_prefix;

    #[test]
    fn neither_a_setting_nor_a_peer_gives_a_lease_below_the_minimum() {
        assert_eq!(Lease::from(Duration::ZERO), Lease::MIN);
        assert_eq!(decode_prefix(&weir_directory::encode(&1u64)), Some(Lease::MIN));
        assert_eq!(decode_prefix(&weir_directory::encode(&Lease::DEFAULT)), Some(Lease::DEFAULT));
    }
}
