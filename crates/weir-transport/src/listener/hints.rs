//! What a dialer and a listener tell each other before link TLS has cost either of them anything.
//!
//! Neither hint is authenticated. A false priority gains a turn in the order of arrival, and a false refusal does less
//! than a reset would.

use std::time::Duration;

/// A TLS record with a fatal `user_canceled` alert, which the retry delay in milliseconds follows.
const REFUSAL_PREFIX: [u8; 7] = [21, 3, 3, 0, 4, 2, 90];

/// How soon a dialer needs its link. It is a second name in the ClientHello's ALPN list, which is never selected.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub enum Priority {
    /// A relay's or a connector's link, on which many clients depend.
    Infrastructure,
    #[default]
    Urgent,
    Background,
}

impl Priority {
    pub(crate) fn get_alpn_name(self) -> Option<&'static [u8]> {
        match self {
            Self::Infrastructure => Some(b"weir-infrastructure"),
            Self::Urgent => None,
            Self::Background => Some(b"weir-background"),
        }
    }

    pub(super) fn from_alpn_name(name: &[u8]) -> Option<Self> {
        [Self::Infrastructure, Self::Background].into_iter().find(|priority| priority.get_alpn_name() == Some(name))
    }
}

pub(super) fn encode_refusal(retry_delay: Duration) -> Vec<u8> {
    let milliseconds = u16::try_from(retry_delay.as_millis()).unwrap_or(u16::MAX);
    [&REFUSAL_PREFIX[..], &milliseconds.to_be_bytes()].concat()
}

/// Returns the retry delay in milliseconds, if `record` is a refusal.
pub(crate) fn decode_refusal(record: &[u8]) -> Option<u16> {
    Some(u16::from_be_bytes(record.strip_prefix(&REFUSAL_PREFIX)?.try_into().ok()?))
}
