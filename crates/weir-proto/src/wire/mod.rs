//! Wire formats. Variant and field order is the encoding, so only append, and keep `docs/protocol.md` in step.
//!
//! A decoder skips what a later release has appended, so such additions need no new [`PROTOCOL_VERSION`].

mod capabilities;
mod cell;
mod chunk;
mod frame;
mod lease;
mod message;
mod paced;
mod reason;
mod run;
mod sample;
#[cfg(test)]
pub(crate) mod tests;
mod transfer;

pub use capabilities::Capabilities;
pub use cell::{CELL_SIZE, CircuitId, HOP_COUNT, Lane, PATH_RELAY_COUNT, Payload};
pub(crate) use chunk::CHUNK_HEADER_SIZE;
pub use chunk::{
    MAX_BODY_SIZE, MAX_CHUNK_LENGTH, MIN_BODY_SIZE, TAG_SIZE, count_chunk_cells, get_body_mut, get_body_size,
};
pub use frame::{
    AccountId, CatchUpEvidence, Frame, Gossip, Hello, Item, MAX_RECORD_SIZE, MIN_RECORD_CAPACITY, Notice, Purpose,
    RecordWriter, RelayShortage, read_item,
};
pub use lease::Lease;
pub use message::{
    Acceptance, BodyWriter, Break, EndedSession, Introduction, LENGTH_SIZE, Message, Progress, Routing, Signal,
    encode_item, get_item_size, read_message,
};
pub use paced::{Allocation, CpuUse, Delays, Demand, MAX_BULK_CONNECTION_COUNT, RecordHeader};
pub use reason::{CloseReason, Outcome, Reason, Teardown, Violation};
pub use run::{CpuLoad, MAX_RUN_LENGTH, RUN_HEADER_SIZE, RunHeader};
pub use sample::{EndpointSample, HopSample, LinkSample, LinkWait};
pub use transfer::{CellCounts, TRANSFER_HOP_INDEX, Transfer};

pub const PROTOCOL_VERSION: u8 = 3;

/// Decodes the fields that this release knows, and ignores any bytes after them.
pub fn decode_prefix<'a, T: serde::Deserialize<'a>>(bytes: &'a [u8]) -> Option<T> {
    postcard::take_from_bytes(bytes).ok().map(|(value, _)| value)
}

/// Serializes a borrowed slice as a length and its bytes in one copy.
fn serialize_bytes<S: serde::Serializer>(bytes: &&[u8], serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_bytes(bytes)
}
