//! The format in which a connector process hands its sessions to its successor.
//!
//! Field and variant order is the encoding. These types are independent of the engine's, and a change to one needs a new
//! [`FORMAT`] and a decoder for the previous one. Times are relative to the capture. No timer or window is stored: the
//! successor measures them again, as after any outage.
//!
//! The sessions' circuits follow in an optional section, which a successor gets only if it has asked for it.

use std::{net::SocketAddr, time::Duration};

use serde::{Deserialize, Serialize, de::DeserializeOwned};
pub use serde_bytes::ByteBuf;

use weir_directory::Name;

pub use crate::onion::{DirectionSnapshot, LayerSnapshot};
use crate::wire::{Lane, PROTOCOL_VERSION, decode_prefix};

pub const FORMAT: u8 = 1;
/// No sum of two offsets overflows.
const MAX_OFFSET: u64 = 1 << 62;

#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum SnapshotError {
    #[error("the snapshot has format {0}, and this release reads format {FORMAT}")]
    UnknownFormat(u8),
    #[error("the sessions use protocol {0}, and this release uses protocol {PROTOCOL_VERSION}")]
    OtherProtocol(u8),
    #[error("the snapshot is malformed")]
    Malformed,
    #[error("the snapshot has an invalid {0}")]
    Invalid(&'static str),
    #[error("the open streams hold more memory than connector.buffer_limit allows")]
    BufferLimit,
}

/// Some of a connector's sessions.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Snapshot {
    /// The encoding of the channels' logs and of each [`WireValue`].
    pub protocol_version: u8,
    pub sessions: Vec<SessionSnapshot>,
}

impl Snapshot {
    pub fn new(sessions: Vec<SessionSnapshot>) -> Self {
        Self { protocol_version: PROTOCOL_VERSION, sessions }
    }

    pub fn encode(&self) -> Vec<u8> {
        let circuits: Vec<_> = self.sessions.iter().map(|session| &session.circuits).collect();
        match circuits.iter().any(|it| it.is_some()) {
            true => weir_directory::encode(&(FORMAT, self, circuits)),
            false => weir_directory::encode(&(FORMAT, self)),
        }
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, SnapshotError> {
        match bytes {
            [FORMAT, body @ ..] => Self::decode_body(body).ok_or(SnapshotError::Malformed),
            [format, ..] => Err(SnapshotError::UnknownFormat(*format)),
            [] => Err(SnapshotError::Malformed),
        }
    }

    fn decode_body(body: &[u8]) -> Option<Self> {
        let (mut snapshot, rest): (Self, _) = postcard::take_from_bytes(body).ok()?;
        if !rest.is_empty() {
            let circuits = weir_directory::decode::<Vec<_>>(rest).filter(|it| it.len() == snapshot.sessions.len())?;
            snapshot.sessions.iter_mut().zip(circuits).for_each(|(session, circuits)| session.circuits = circuits);
        }
        Some(snapshot)
    }

    /// Returns the sessions if this release can continue them.
    pub fn into_sessions(self) -> Result<Vec<SessionSnapshot>, SnapshotError> {
        match self.protocol_version {
            PROTOCOL_VERSION => Ok(self.sessions),
            version => Err(SnapshotError::OtherProtocol(version)),
        }
    }
}

/// A value of the wire protocol, in that protocol's encoding.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct WireValue(ByteBuf);

impl WireValue {
    pub fn encode(value: &impl Serialize) -> Self {
        Self(weir_directory::encode(value).into())
    }

    pub(crate) fn decode<T: DeserializeOwned>(&self) -> Result<T, SnapshotError> {
        decode_prefix(&self.0).ok_or(SnapshotError::Malformed)
    }
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct SessionSnapshot {
    pub token: u64,
    /// A `SignedCredential`.
    pub credential: WireValue,
    /// The version of the directory with which its signature was checked, or 0.
    pub verified_version: u64,
    pub client_process: u64,
    pub client_lease_limit: Option<Duration>,
    /// Another process of the client has said that `client_process` has ended, which has not answered since.
    pub is_superseded: bool,
    pub transport: TransportSnapshot,
    /// It is encoded after all sessions.
    #[serde(skip)]
    pub circuits: Option<CircuitSetSnapshot>,
}

/// The circuits of a session that can continue if their last relays transfer them.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct CircuitSetSnapshot {
    /// A `Routing`.
    pub routing: WireValue,
    pub circuits: Vec<CircuitSnapshot>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct CircuitSnapshot {
    pub address: CircuitAddress,
    /// The cells that the connector has received and sent on that link, by lane.
    pub link_cell_counts: [[u64; Lane::ALL.len()]; 2],
    pub layer: LayerSnapshot,
    pub subflow: SubflowSnapshot,
}

/// A circuit's last relay, the values of its link's `Welcome`, and its id on that link.
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct CircuitAddress {
    pub relay: Name,
    pub worker_index: u8,
    pub token: u64,
    pub id: u32,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct SubflowSnapshot {
    pub id: u32,
    pub rtt: Duration,
    /// These two count `Progress` messages.
    pub sent_count: u64,
    pub received_count: u64,
    /// Of the oldest received one that has not been acknowledged. The client subtracts it from its next RTT sample.
    pub unacknowledged_age: Option<Duration>,
    /// The client waits for a `Progress`.
    pub owes_reply: bool,
}

/// The part of a session that the stream engine has.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct TransportSnapshot {
    pub id: [u8; 16],
    pub state: StateSnapshot,
    pub lease: Duration,
    /// The number and the stream limit of the last `Break`.
    pub last_break: (u32, u64),
    pub has_unacknowledged_end: bool,
    /// By lane.
    pub channels: Vec<ChannelSnapshot>,
    /// The first index, the end and the `Reason` of each range of refusals that the interactive log has not taken.
    pub refusals: Vec<(u64, u64, WireValue)>,
    pub next_stream_index: u64,
    /// By rising index.
    pub streams: Vec<StreamSnapshot>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum StateSnapshot {
    Connecting,
    Active,
    /// `cause` is a `Teardown`, and `age` counts against the leases.
    Outage {
        cause: WireValue,
        age: Duration,
        is_parked: bool,
    },
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChannelSnapshot {
    pub acknowledged: u64,
    /// What was sent from `acknowledged` on.
    pub log: ByteBuf,
    pub received: u64,
    /// The start of a signal whose last byte has not arrived.
    pub partial_signal: ByteBuf,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct StreamSnapshot {
    pub index: u64,
    pub service: String,
    /// A `Destination`.
    pub destination: Option<WireValue>,
    pub is_outdated: bool,
    pub phase: PhaseSnapshot,
    pub age: Duration,
    pub lease: Option<Duration>,
    /// The `Teardown` of an interruption that has been reported.
    pub interruption: Option<WireValue>,
    pub send: SendSnapshot,
    pub receive: ReceiveSnapshot,
    /// The signals that the client has yet to get.
    pub owes_ack: bool,
    pub owes_lease: bool,
    pub owes_returned: bool,
    /// The service's socket has failed.
    pub is_flushing: bool,
    /// Also, it has been read to its end.
    pub is_aborting: bool,
    /// The client's application has reset its connection.
    pub is_peer_flushing: bool,
    /// The driver sets it, and passes the descriptors in the order of the streams that have one.
    pub socket: Option<SocketSnapshot>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum PhaseSnapshot {
    /// The service has been given no byte, so the successor connects again.
    Opening {
        has_replica: bool,
        timeout: Option<Duration>,
    },
    Open,
    /// The `Outcome` of an `End` that the client has yet to get.
    Ended(WireValue),
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct SendSnapshot {
    /// The channels have taken the bytes below this offset.
    pub sent: u64,
    pub unsent_data: ByteBuf,
    pub has_fin: bool,
    pub is_fin_sent: bool,
    /// Counts the FIN.
    pub confirmed: u64,
    /// The totals of the stream credit.
    pub granted: u64,
    pub returned: u64,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReceiveSnapshot {
    /// The service's socket has taken the bytes below this offset.
    pub delivered: u64,
    /// The bytes that have arrived beyond it, each part with its offset.
    pub parts: Vec<(u64, ByteBuf)>,
    pub final_offset: Option<u64>,
    pub is_fin_delivered: bool,
    /// Counts the FIN.
    pub confirmed: u64,
    /// The totals of the stream credit.
    pub granted: u64,
    pub returned: u64,
}

/// What the kernel does not tell a second time about a service's socket.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct SocketSnapshot {
    pub peer_address: Option<SocketAddr>,
    pub has_received_fin: bool,
    pub has_read_fin: bool,
    pub has_sent_fin: bool,
    /// Whether the failure, if there was one, followed the service's FIN.
    pub failure: Option<bool>,
    /// `None` for a TCP socket.
    pub flow: Option<FlowSnapshot>,
}

/// The datagrams of a UDP flow that its stream has carried in part. Whole ones that still wait are dropped.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct FlowSnapshot {
    /// The start of a frame from the client.
    pub received_part: ByteBuf,
    /// The end of a frame to the client.
    pub unsent_part: ByteBuf,
}

/// Fails unless `is_valid`, and all `offsets` are in the range that the engine can compute with.
pub(crate) fn validate_part(name: &'static str, offsets: &[u64], is_valid: bool) -> Result<(), SnapshotError> {
    (is_valid && offsets.iter().all(|&offset| offset < MAX_OFFSET)).then_some(()).ok_or(SnapshotError::Invalid(name))
}
