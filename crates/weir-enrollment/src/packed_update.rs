//! A directory update whose records are compressed, so that a controller prepares them once for all new devices of the same groups.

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
    /// With a client's services, in DEFLATE.
    records: Arc<ByteBuf>,
}

impl PackedUpdate {
    /// `update` is of a directory that this release has signed.
    pub fn pack(mut update: Update) -> Self {
        let parts = (update.replace_records(Vec::new()), update.replace_services(None));
        let records = compress_to_vec(&encode(&parts), COMPRESSION_LEVEL);
        Self { head: update.head, base_version: update.base_version, records: Arc::new(records.into()) }
    }

    pub fn get_packed_size(&self) -> usize {
        self.records.len()
    }

    pub fn unpack(self) -> Result<Update, DirectoryError> {
        let bytes = decompress_to_vec_with_limit(&self.records, MAX_UNPACKED_SIZE).ok();
        let (records, services) = bytes.and_then(|bytes| decode(&bytes)).ok_or(DirectoryError::HashMismatch)?;
        let mut update = Update::from_records(self.head, self.base_version, records);
        update.replace_services(services);
        Ok(update)
    }
}
