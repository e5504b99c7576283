//! One node's state for one circuit, at one instant.

use serde::{Deserialize, Serialize};

/// Why a circuit's paced cells wait at a link.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum LinkWait {
    #[default]
    None,
    Credit,
    /// The pacer, the congestion window or the socket.
    Capacity,
    BandwidthLimit,
}

/// The direction of a link in which the node sends.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LinkSample {
    pub wait: LinkWait,
    /// A relay's queue of the circuit, or the unsent bytes of an endpoint's streams.
    pub backlog_bytes: u32,
    /// This running total and the rest are of the whole link.
    pub sent_bytes: u64,
    /// `None` while the link carries no transfer.
    pub loss_permille: Option<u16>,
    pub queue_delay_us: u32,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct EndpointSample {
    /// The total of the session's channels.
    pub received_bytes: u64,
    /// What the applications' sockets have not taken.
    pub unread_bytes: u32,
    /// A stream has used all of its credit.
    pub is_credit_limited: bool,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HopSample {
    /// Microseconds on the node's own clock.
    pub taken_at: u64,
    /// Toward the connector.
    pub forward: LinkSample,
    pub backward: LinkSample,
    /// A relay has a saturated CPU, or finds its own port full or degraded.
    pub is_impaired: bool,
    pub endpoint: Option<EndpointSample>,
}
