//! A directory update whose records are compressed, so that a controller prepares them once for all new devices.

use std::sync::Arc;

use miniz_oxide::{deflate::compress_to_vec, inflate::decompress_to_vec_with_limit};
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;
use weir_directory::{DirectoryError, Head, Signed, Update, decode, encode};

const COMPRESSION_LEVEL: u8 = 6;
const MAX_UNPACKED_SIZE: usize = 1 << 30;

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct PackedUpdate {
    /// Any head that covers the same records may replace it.
    pub head: Signed<Head>,
    base_version: u64,
    /// In DEFLATE.
    records: Arc<ByteBuf>,
}

impl PackedUpdate {
    /// `update` is of a directory that this release has signed.
    pub fn pack(mut update: Update) -> Self {
        let records = compress_to_vec(&encode(&update.replace_records(Vec::new())), COMPRESSION_LEVEL);
        Self { head: update.head, base_version: update.base_version, records: Arc::new(records.into()) }
    }

    pub fn unpack(self) -> Result<Update, DirectoryError> {
        let bytes = decompress_to_vec_with_limit(&self.records, MAX_UNPACKED_SIZE).ok();
        let records = bytes.and_then(|bytes| decode(&bytes)).ok_or(DirectoryError::HashMismatch)?;
        Ok(Update::from_records(self.head, self.base_version, records))
    }
}
