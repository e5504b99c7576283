//! What a link carries: a record holds whole runs of cells and whole control frames.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use weir_directory::{GroupId, Name, SignedCredential, SignedHead, SignedStatus, Update};

use super::{
    Allocation, CELL_SIZE, Capabilities, CircuitId, CloseReason, CpuUse, Delays, Demand, Lane, Payload,
    RUN_HEADER_SIZE, RecordHeader, RunHeader, Teardown, Violation, decode_prefix, run::RUN_BIT,
};

/// The largest TLS plaintext.
pub const MAX_RECORD_SIZE: usize = 16384;
/// Holds any one frame.
pub const MIN_RECORD_CAPACITY: usize = 1280;
/// The variant indexes of the frames that end with an enumeration which a later release may extend.
const CLOSE_INDEX: u8 = 1;
const NOTICE_INDEX: u8 = 12;

/// The dialer's first record on a connection, after one byte that holds the protocol version.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hello {
    pub signed_credential: SignedCredential,
    pub purpose: Purpose,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Purpose {
    /// A new link. Without a worker index the relay chooses one.
    Link { worker_index: Option<u8> },
    /// A further connection of the link that `Frame::Welcome` named.
    Bulk { worker_index: u8, token: u64, index: u8 },
}

impl Hello {
    pub fn encode(&self) -> Vec<u8> {
        self.encode_with_head(None)
    }

    /// Includes the head of the dialer's directory, unless its key chain is too long for a record.
    pub fn encode_with_head(&self, head: Option<&SignedHead>) -> Vec<u8> {
        let record = weir_directory::encode(&(super::PROTOCOL_VERSION, self, head));
        if head.is_some() && record.len() > MAX_RECORD_SIZE { self.encode() } else { record }
    }

    pub fn decode(record: &[u8]) -> Result<Self, CloseReason> {
        Self::decode_with_head(record).map(|(hello, _)| hello)
    }

    pub fn decode_with_head(record: &[u8]) -> Result<(Self, Option<SignedHead>), CloseReason> {
        match record.split_first() {
            Some((&super::PROTOCOL_VERSION, rest)) => {
                decode_prefix(rest).ok_or(CloseReason::Protocol(Violation::MalformedFrame))
            }
            _ => Err(CloseReason::UnsupportedVersion),
        }
    }
}

/// Marks the circuits of one client, among which no hop divides anything. The client derives it from its key, so it tells a
/// later hop nothing about the identity. The entry relay gives all of an identity's circuits the same one.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct AccountId(pub u64);

/// A warning about a circuit that still works. It travels hop by hop.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Notice {
    ClientSilent,
    /// The node at this hop index is shutting down.
    Draining {
        hop_index: u8,
    },
    /// The relay at this hop index has more traffic than it can carry, and asks that the circuit move if it can.
    Overloaded {
        hop_index: u8,
    },
    /// From the client. If it reaches the last relay, every hop before that one understands the notices below.
    KeepWhileSilent,
    /// From the last relay: its link to the connector has been silent for `silence_ms`.
    ConnectorSilent {
        silence_ms: u16,
    },
    /// To both ends: the link between the relay at this hop index and the one before it has been silent for `silence_ms`.
    RelaySilent {
        hop_index: u8,
        silence_ms: u16,
    },
    /// The silent link to the node at this hop index has answered a ping before its report deadline.
    SilenceRetracted {
        hop_index: u8,
    },
    /// Precedes a `ClientSilent` that the entry relay has sent at the link's report deadline, and not at its first silence.
    ClientOverdue,
}

/// Link control. Frames need no credit and are sent ahead of cells. Credit is counted in cells.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Frame<'a> {
    Welcome {
        token: u64,
        worker_index: u8,
        worker_count: u8,
    },
    Close(CloseReason),
    Ping {
        sent_at: u64,
        heartbeat_ms: u32,
    },
    Pong {
        sent_at: u64,
        received_at: u64,
    },
    LinkCredit {
        limit: u64,
        initial_window: u32,
        account_window: u32,
        /// Paced cells leave this much of `limit` unspent.
        interactive_reserve: u32,
    },
    Reclaim {
        keep: u32,
    },
    Returned {
        total: u64,
    },
    Credit {
        circuit: CircuitId,
        lane: Lane,
        freed: u64,
        limit: u64,
        /// The circuit's account has one such part of `account_window` on this link.
        part_count: u32,
    },
    /// The sender is waiting for credit. `None` stands for link credit.
    Blocked(Option<(CircuitId, Lane)>),
    Create {
        circuit: CircuitId,
        hop_index: u8,
        is_urgent: bool,
        #[serde(serialize_with = "super::serialize_bytes")]
        handshake: &'a [u8],
        account: AccountId,
    },
    Created {
        circuit: CircuitId,
        #[serde(serialize_with = "super::serialize_bytes")]
        handshake: &'a [u8],
    },
    Destroy {
        teardown: Teardown,
        circuits: Vec<CircuitId>,
    },
    Notice {
        circuit: CircuitId,
        notice: Notice,
    },
    /// The rest of the record is runs of paced cells.
    Paced(RecordHeader),
    /// Tells the dialer that a bulk connection is accepted, and keeps an idle one open through a NAT.
    Padding,
    /// A fragment of an encoded [`Gossip`].
    Gossip {
        is_last: bool,
        #[serde(serialize_with = "super::serialize_bytes")]
        fragment: &'a [u8],
    },
    /// How many paced records have arrived on each connection, wrapping, and their delays since the last such report.
    Report {
        record_counts: Vec<u16>,
        delays: Option<Delays>,
        cpu_use: CpuUse,
    },
    /// Asks the dialer for this many bulk connections.
    ConnectionRequest {
        count: u8,
    },
    /// The last frame from this side on a bulk connection. The dialer sends it first, and closes after the answer.
    Retire,
    /// Precedes the `Close` for an outdated credential, whose holder may not know the controllers' addresses.
    Head(Box<SignedHead>),
    /// The sender has discarded a gossip for lack of memory, and asks for everything that it may lack.
    GossipRequest,
    /// A fragment of an encoded [`Gossip`] that holds only an update, which an answer to a client has left out.
    Update {
        is_last: bool,
        #[serde(serialize_with = "super::serialize_bytes")]
        fragment: &'a [u8],
    },
    /// The client accepts this many more bytes of the current `Update`.
    UpdateCredit {
        size: u32,
    },
    /// From a relay to a connector. It precedes a `Paced` that asks for a report.
    Demand(Demand),
    /// From a connector to a relay, when it differs from the last one.
    Allocation(Allocation),
    /// From a connector to a relay: the account has one share on all links, and 100 / `percent` of it on this one.
    Spread {
        account: AccountId,
        percent: u16,
    },
    /// What the sender accepts on this link.
    Capabilities(Capabilities),
    /// From a relay to a connector, before a `Demand`: the paced packets that it has lost since the last such frame.
    LostPackets {
        count: u32,
    },
    /// A frame or notice of a later release. It is never sent, and new variants go above it.
    #[serde(other)]
    Unknown,
}

impl<'a> Frame<'a> {
    pub(super) fn decode(bytes: &'a [u8]) -> Option<Self> {
        decode_prefix(bytes).or(match *bytes {
            [CLOSE_INDEX, _, ..] => Some(Self::Close(CloseReason::Unknown)),
            [NOTICE_INDEX, _, _, ..] => Some(Self::Unknown),
            _ => None,
        })
    }

    /// Encodes a record that holds only this frame.
    pub fn encode_record(&self) -> Vec<u8> {
        let mut record = vec![0; MAX_RECORD_SIZE];
        let mut writer = RecordWriter::new(&mut record);
        writer.write_frame(self);
        let length = writer.len();
        record[..length].to_vec()
    }
}

/// Directory and status exchange between neighbors.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Gossip {
    pub directory_version: u64,
    /// The sender has caught up with the controller or with its peers since it started.
    pub is_synchronized: bool,
    pub is_draining: bool,
    /// From a relay: push every new status to me. From a client: notify me when the answer to this query has changed.
    pub is_subscribed: bool,
    /// From a client: reply with the statuses needed to reach these sites. To a client: the sites to which it has subscribed.
    pub query_sites: Vec<Name>,
    pub update: Option<Update>,
    /// Each with its age in milliseconds.
    pub statuses: Vec<(Arc<SignedStatus>, u32)>,
    /// To a client: the relays that the sender cannot reach. The same to a connector, if too few are left for a path.
    pub unreachable_relays: Vec<Name>,
    /// To a client: its current groups.
    pub groups: Vec<GroupId>,
    /// To a client: the sender's wall clock, so that the client can report a wrong one of its own.
    pub unix_time: u64,
    /// To a relay or connector that has not caught up.
    pub catch_up: Option<Box<CatchUpEvidence>>,
    /// From the relay or connector that dialed: its credential, if it has renewed since it started.
    pub credential: Option<Arc<SignedCredential>>,
    /// From a client: how many bytes of a large update, which the answer leaves out, the relay may send separately.
    pub update_window: u32,
    /// From a relay. From a connector: the relays that it has links to, unless they are as many as a path has.
    pub relay_shortage: Option<RelayShortage>,
    /// To a client: something to which it has subscribed has changed. This is no answer, and no other field is set.
    /// From a client: notify me when the public records or my groups have changed.
    pub is_notification: bool,
    /// From a connector: it has replaced the process that has its earlier links.
    pub has_taken_over: bool,
}

/// The sender has seen the number of working relays fall below that of a path.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct RelayShortage {
    /// Includes the sender.
    pub working_relays: Vec<Name>,
    /// The time since the failure.
    pub age_ms: u32,
}

/// What a relay tells a neighbor that has not caught up.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct CatchUpEvidence {
    /// Proves that the version exists, so that a relay cannot keep others closed by claiming one.
    pub head: SignedHead,
    /// One bit for each enrolled relay of that version, in name order: the sender holds all that the relay started with.
    /// A relay links to few others, so a majority is counted through its neighbors.
    pub reporters: Vec<u8>,
}

impl Gossip {
    /// The limit of a client's gossip.
    pub(crate) const MAX_QUERY_SIZE: usize = 1 << 10;

    pub(crate) fn decode(bytes: &[u8]) -> Option<Box<Self>> {
        decode_prefix(bytes)
    }

    /// Returns the offset of the byte that says whether the encoded gossip has an update.
    fn find_update_tag(bytes: &[u8]) -> Option<usize> {
        let (_, rest) = postcard::take_from_bytes::<(u64, [bool; 3], Vec<Name>)>(bytes).ok()?;
        Some(bytes.len() - rest.len())
    }

    /// Returns the rest of an encoded gossip from its update on, if it has one. `bytes` may be incomplete.
    pub(crate) fn find_encoded_update(bytes: &[u8]) -> Option<&[u8]> {
        bytes[Self::find_update_tag(bytes)?..].strip_prefix(&[1])
    }

    /// Makes an encoded gossip without an update announce one, and returns the offset at which it must be inserted.
    pub(crate) fn mark_encoded_update(bytes: &mut [u8]) -> usize {
        let offset = Self::find_update_tag(bytes).expect("`bytes` is an encoded gossip");
        bytes[offset] = 1;
        offset + 1
    }
}

#[derive(Debug)]
pub enum Item<'a> {
    Run(RunHeader, &'a mut [Payload]),
    Frame(Frame<'a>),
}

/// Removes the first item from `record`, which must not be empty.
pub fn read_item<'a>(record: &mut &'a mut [u8]) -> Result<Item<'a>, Violation> {
    let bytes = std::mem::take(record);
    if bytes.first().is_some_and(|first| first & RUN_BIT != 0) {
        let (header, rest) = bytes.split_first_chunk_mut().ok_or(Violation::MalformedFrame)?;
        let (header, cell_count) = RunHeader::decode(*header).ok_or(Violation::MalformedFrame)?;
        let (cells, rest) = rest.split_at_mut_checked(cell_count * CELL_SIZE).ok_or(Violation::MalformedFrame)?;
        *record = rest;
        return Ok(Item::Run(header, cells.as_chunks_mut().0));
    }
    let (length, rest) = bytes.split_first_chunk_mut::<2>().ok_or(Violation::MalformedFrame)?;
    let (frame, rest) =
        rest.split_at_mut_checked(u16::from_be_bytes(*length).into()).ok_or(Violation::MalformedFrame)?;
    *record = rest;
    Frame::decode(frame).map(Item::Frame).ok_or(Violation::MalformedFrame)
}

/// Appends items to the plaintext of one record.
pub struct RecordWriter<'a> {
    buffer: &'a mut [u8],
    length: usize,
    cell_count: usize,
    /// The header and the cell count of the run that ends at `length`, while more cells may join it.
    open_run: Option<(RunHeader, usize)>,
}

impl<'a> RecordWriter<'a> {
    pub fn new(buffer: &'a mut [u8]) -> Self {
        let capacity = buffer.len().min(MAX_RECORD_SIZE);
        Self { buffer: &mut buffer[..capacity], length: 0, cell_count: 0, open_run: None }
    }

    pub fn len(&self) -> usize {
        self.length
    }

    pub fn is_empty(&self) -> bool {
        self.length == 0
    }

    pub fn cell_count(&self) -> usize {
        self.cell_count
    }

    pub fn remaining(&self) -> usize {
        self.buffer.len() - self.length
    }

    /// Discards the frames written after the writer had `length` bytes.
    pub fn truncate(&mut self, length: usize) {
        (self.length, self.open_run) = (length, None);
    }

    /// Returns whether the frame fitted.
    pub fn write_frame(&mut self, frame: &Frame<'_>) -> bool {
        let Some((prefix, rest)) = self.buffer[self.length..].split_first_chunk_mut::<2>() else { return false };
        let Ok(encoded) = postcard::to_slice(frame, rest) else { return false };
        *prefix = (encoded.len() as u16).to_be_bytes();
        self.length += 2 + encoded.len();
        self.open_run = None;
        true
    }

    /// Returns what has been written after the writer had `length` bytes.
    pub fn get_bytes(&self, length: usize) -> &[u8] {
        &self.buffer[length..self.length]
    }

    /// Appends the `runs` of an earlier record.
    ///
    /// # Panics
    /// If they exceed [`Self::remaining`].
    pub fn write_runs(&mut self, runs: &[u8]) {
        self.buffer[self.length..][..runs.len()].copy_from_slice(runs);
        (self.length, self.open_run) = (self.length + runs.len(), None);
    }

    /// Whether a cell fits, whichever run it belongs to.
    pub fn has_room_for_cell(&self) -> bool {
        self.remaining() >= RUN_HEADER_SIZE + CELL_SIZE
    }

    /// Returns the offset of the next cell with `header`, and the number of cells before it in its run.
    fn locate_cell(&self, header: RunHeader) -> (usize, usize) {
        match self.open_run {
            Some((open_header, cell_count))
                if header == RunHeader { is_deferrable: header.is_deferrable, ..open_header } =>
            {
                (self.length, cell_count)
            }
            _ => (self.length + RUN_HEADER_SIZE, 0),
        }
    }

    /// Returns the space for further cells, which count only after [`Self::commit_cells`] with the same `header`.
    ///
    /// # Panics
    /// Unless [`Self::has_room_for_cell`].
    pub fn get_cell_space(&mut self, header: RunHeader) -> &mut [Payload] {
        let (offset, _) = self.locate_cell(header);
        self.buffer[offset..].as_chunks_mut().0
    }

    /// `cell_count` must be at least 1, and exactly 1 on the floor. The last cells of a run decide whether it is deferrable.
    pub fn commit_cells(&mut self, header: RunHeader, cell_count: usize) {
        let (offset, earlier_count) = self.locate_cell(header);
        let (header_offset, total_count) =
            (offset - earlier_count * CELL_SIZE - RUN_HEADER_SIZE, earlier_count + cell_count);
        self.buffer[header_offset..][..RUN_HEADER_SIZE].copy_from_slice(&header.encode(total_count));
        self.length = offset + cell_count * CELL_SIZE;
        self.cell_count += cell_count;
        self.open_run = (!header.uses_floor).then_some((header, total_count));
    }
}
