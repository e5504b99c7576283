//! What travels under all of a circuit's layers, and what a session's channels carry.
//!
//! Both are sequences of items. An item is a 16-bit length, an encoded enumeration and raw bytes. A receiver skips an
//! item of an unknown kind and the unknown fields at the end of a known one.

use serde::{Deserialize, Serialize};
use weir_directory::{Destination, Endorsement, Name, Signed, SignedCredential, diagnosis::ClientReport};

use super::{Capabilities, HopSample, Lane, Lease, Outcome, Teardown, Violation};

pub const LENGTH_SIZE: usize = 2;

/// Concerns one circuit, and is lost with it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Message<'a> {
    /// The raw bytes are those of the lane's channel from `offset` on.
    Segment {
        offset: u64,
        /// The sender's window needs a `Progress` at once.
        needs_ack: bool,
    },
    Progress(Progress),
    Ping {
        sent_at: u64,
    },
    Pong {
        sent_at: u64,
    },
    Extend {
        next_hop: Name,
        is_urgent: bool,
        #[serde(serialize_with = "super::serialize_bytes")]
        handshake: &'a [u8],
    },
    Extended {
        #[serde(serialize_with = "super::serialize_bytes")]
        handshake: &'a [u8],
    },
    /// The raw bytes are the next part of a datagram. It bypasses the channels, so it is never repeated.
    Datagram {
        flow: u64,
        is_last: bool,
    },
    /// The client asks the connector for its newest endorsement.
    EndorsementRequest,
    Endorsement(Option<Box<Signed<Endorsement>>>),
    /// The client asks a hop where the circuit's data waits.
    SampleRequest {
        round: u32,
    },
    Sample {
        round: u32,
        sample: Box<HopSample>,
    },
    ClientReport(Box<ClientReport>),
    #[serde(other)]
    Unknown,
}

/// Acknowledges the session's channels and measures the subflow that carries it.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Progress {
    /// The bytes received of each lane's channel.
    pub received: [u64; Lane::ALL.len()],
    /// The number of `Progress` messages received on this subflow.
    pub progress_count: u64,
    /// How long ago the first of them arrived that no earlier `progress_count` covered.
    pub delay_us: u32,
    /// The sender waits for a `Progress` on this subflow, and hedges if none comes.
    pub needs_reply: bool,
    /// The sender has no timely reply on the preferred subflow.
    pub is_hedging: bool,
}

/// Travels in a channel, so it arrives exactly once and in order with the other signals of its lane.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Signal {
    /// The raw bytes are those of the stream from `offset` on.
    Data {
        stream: u64,
        offset: u64,
    },
    /// `granted` is the total of all stream credit. In `confirmed`, a FIN counts as one byte after the data.
    Ack {
        stream: u64,
        confirmed: u64,
        granted: u64,
    },
    Fin {
        stream: u64,
        offset: u64,
    },
    Open {
        stream: u64,
        service: Name,
        granted: u64,
        /// What the application asked for, if a directory can give that to another service.
        destination: Option<Box<Destination>>,
        /// Allows a refusal with `Reason::ServiceUnhealthy`.
        has_replica: bool,
        /// The connector refuses the stream if the service has not accepted it within this time. 0 sets no limit.
        timeout_ms: u16,
    },
    End {
        stream: u64,
        outcome: Outcome,
        confirmed: u64,
    },
    /// The sender's application has reset its connection, and `End` follows once its data is confirmed.
    Flush {
        stream: u64,
    },
    /// Asks for the unused stream credit above `keep`.
    Reclaim {
        stream: u64,
        keep: u64,
    },
    Returned {
        stream: u64,
        total: u64,
    },
    Routing(Box<Routing>),
    Break(Box<Break>),
    /// The paced channel of `lane` has made no progress beyond `offset` on `subflow`.
    Stalled {
        subflow: u32,
        lane: Lane,
        offset: u64,
        is_repeated: bool,
    },
    /// The connector sends this when the service has accepted the stream.
    Lease {
        stream: u64,
        lease: Lease,
    },
    #[serde(other)]
    Unknown,
}

/// The client's choice among a session's subflows, which both ends follow.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Routing {
    /// Subflow ids, the preferred one first.
    pub order: Vec<u32>,
    /// For each subflow after the first that carries copies of interactive data, the delay of its copies.
    pub copy_delays_ms: Vec<u8>,
    /// How much longer than usual both ends wait for a reply, because every path has that much jitter.
    pub margin_ms: u16,
    /// The relays of the preferred subflow, for the operator.
    pub relays: Vec<Name>,
}

impl Routing {
    /// Whether even the first copy is delayed, which the client asks for once every subflow has lost packets.
    pub(crate) fn has_spaced_copies(&self) -> bool {
        self.copy_delays_ms.first().is_some_and(|&delay| delay > 0)
    }
}

/// The sender has reported the loss of a subflow for the streams with an index below `stream_limit`.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Break {
    /// Counts the session's breaks, so that one which both ends notice is reported once.
    pub number: u32,
    pub subflow: u32,
    pub stream_limit: u64,
    pub cause: Teardown,
}

/// The payload of the client's handshake with the connector.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Introduction {
    pub signed_credential: SignedCredential,
    pub session: [u8; 16],
    /// The id of the subflow that the circuit becomes.
    pub subflow: u32,
    /// Tells the client's process from others of its identity.
    pub process: u64,
    /// A process of the same identity that has ended, and whose sessions the connector may still hold.
    pub predecessor: Option<u64>,
    /// No stream of the session gets a longer lease.
    pub lease_limit: Option<Lease>,
    /// What the client offers.
    pub capabilities: Capabilities,
}

impl Introduction {
    pub fn new(signed_credential: SignedCredential, session: [u8; 16], subflow: u32) -> Self {
        Self {
            signed_credential,
            session,
            subflow,
            process: 0,
            predecessor: None,
            lease_limit: None,
            capabilities: Capabilities::SUPPORTED,
        }
    }
}

/// The payload of the connector's reply.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Acceptance {
    pub token: u64,
    /// The connector's earlier state of the same session, if it remembers one.
    pub ended: Option<EndedSession>,
    /// The `process` of the connector's statuses.
    pub process: u64,
    /// For a stream until its `Signal::Lease` arrives.
    pub lease: Lease,
    pub endorsement: Option<Box<Signed<Endorsement>>>,
    /// The part of the client's offer that the connector supports. The session may use only these.
    pub capabilities: Capabilities,
}

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct EndedSession {
    pub token: u64,
    /// No `Open` from this index on had arrived.
    pub stream_limit: u64,
}

/// Encodes one item without raw bytes.
pub fn encode_item(item: &impl Serialize) -> Vec<u8> {
    let mut bytes = weir_directory::encode(&([0u8; LENGTH_SIZE], item));
    let length = u16::try_from(bytes.len() - LENGTH_SIZE).expect("names and handshakes are short");
    bytes[..LENGTH_SIZE].copy_from_slice(&length.to_be_bytes());
    bytes
}

/// Returns the size of the item that starts `bytes`, with its length field, or `None` if that field is incomplete.
pub fn get_item_size(bytes: &[u8]) -> Option<usize> {
    Some(LENGTH_SIZE + usize::from(u16::from_be_bytes(*bytes.first_chunk()?)))
}

/// Removes the first item from `body` and returns it with its raw bytes. A zero length ends the sequence.
pub fn read_message<'a, T: Deserialize<'a>>(body: &mut &'a [u8]) -> Result<Option<(T, &'a [u8])>, Violation> {
    let Some(size) = get_item_size(body).filter(|&size| size > LENGTH_SIZE) else { return Ok(None) };
    let (item, rest) = body.split_at_checked(size).ok_or(Violation::MalformedMessage)?;
    *body = rest;
    postcard::take_from_bytes(&item[LENGTH_SIZE..]).map(Some).map_err(|_| Violation::MalformedMessage)
}

/// Appends items to a buffer.
pub struct BodyWriter<'a> {
    body: &'a mut [u8],
    length: usize,
}

impl<'a> BodyWriter<'a> {
    pub fn new(body: &'a mut [u8]) -> Self {
        Self { body, length: 0 }
    }

    pub fn remaining(&self) -> usize {
        self.body.len() - self.length
    }

    /// Writes `item` with up to `raw_size` raw bytes, and returns the space for them, which the caller must fill.
    /// Returns `None` if the item does not fit.
    pub fn write_item(&mut self, item: &impl Serialize, raw_size: usize) -> Option<&mut [u8]> {
        let (prefix, rest) = self.body[self.length..].split_first_chunk_mut::<LENGTH_SIZE>()?;
        let item_size = postcard::to_slice(item, rest).ok()?.len();
        let end = rest.len().min(item_size + raw_size).min(u16::MAX.into());
        *prefix = (end as u16).to_be_bytes();
        self.length += LENGTH_SIZE + end;
        Some(&mut rest[item_size..end])
    }

    /// Returns the number of bytes written.
    pub fn finish(self) -> usize {
        self.length
    }
}
