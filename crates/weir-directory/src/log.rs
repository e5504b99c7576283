//! The blocks of the controllers' log. Only controllers can read them, and relays keep copies.

use serde::{Deserialize, Serialize};

use crate::{Signable, Signed, keys::compute_hash};

/// The end of a log, or of a prefix of one. The default is that of an empty log.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogPosition {
    /// The number of blocks.
    pub sequence: u64,
    /// Of the last block, which covers all earlier ones.
    pub hash: [u8; 32],
}

/// An entry of the log, or a part of a large one.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogBlock {
    pub previous: LogPosition,
    /// Of the signing key, in the network's key chain.
    pub key_index: u32,
    /// The next block has more of the same entry.
    pub is_continued: bool,
    #[serde(with = "serde_bytes")]
    pub ciphertext: Vec<u8>,
}

/// The next blocks for a copy of the log.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct LogTransfer {
    /// What `blocks` follow.
    pub previous: LogPosition,
    pub blocks: Vec<Signed<LogBlock>>,
    /// The log ends with them.
    pub is_last: bool,
}

impl LogBlock {
    /// The most bytes of an entry that one block holds.
    pub const MAX_PLAINTEXT_SIZE: usize = 256 << 10;
    /// A transfer of blocks ends with the first that reaches this many bytes.
    pub const TRANSFER_SIZE: usize = 1 << 20;
}

impl Signable for LogBlock {
    const CONTEXT: &'static str = "weir/3 log";
}

impl Signed<LogBlock> {
    /// Returns the position of a log that ends with this block.
    pub fn compute_position(&self) -> LogPosition {
        LogPosition { sequence: self.previous.sequence.saturating_add(1), hash: compute_hash(self) }
    }
}
