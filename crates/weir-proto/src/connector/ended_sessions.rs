//! Remembers how far each ended session had come, so that its client can repeat the `Open`s that never arrived.

use std::collections::{BTreeMap, VecDeque};

use crate::{endpoint::snapshot::SnapshotError, wire::EndedSession};

/// One entry takes under 100 bytes, so the entries take less than 1% of `buffer_limit`.
const BUFFER_BYTES_PER_ENTRY: usize = 16 << 10;

#[derive(Default)]
pub(super) struct EndedSessions {
    by_id: BTreeMap<[u8; 16], EndedSession>,
    /// The oldest first.
    ids: VecDeque<[u8; 16]>,
}

impl EndedSessions {
    pub fn insert(&mut self, id: [u8; 16], session: EndedSession, buffer_limit: usize) {
        if self.by_id.insert(id, session).is_none() {
            self.ids.push_back(id);
        }
        let excess_count = self.ids.len().saturating_sub(buffer_limit / BUFFER_BYTES_PER_ENTRY);
        self.ids.drain(..excess_count).for_each(|id| _ = self.by_id.remove(&id));
    }

    pub fn get(&self, id: &[u8; 16]) -> Option<EndedSession> {
        self.by_id.get(id).copied()
    }

    /// Each entry is an id, and its token and stream limit in big-endian order. The oldest is first.
    pub fn encode_entries(&self) -> Vec<u8> {
        let encode_entry = |id: &[u8; 16]| {
            let EndedSession { token, stream_limit } = self.by_id[id];
            [*id, (u128::from(token) << 64 | u128::from(stream_limit)).to_be_bytes()]
        };
        self.ids.iter().flat_map(encode_entry).flatten().collect()
    }

    /// Adds the entries of [`Self::encode_entries`].
    pub fn decode_entries(&mut self, bytes: &[u8], buffer_limit: usize) -> Result<(), SnapshotError> {
        let (fields, []) = bytes.as_chunks() else { return Err(SnapshotError::Malformed) };
        let (entries, []) = fields.as_chunks() else { return Err(SnapshotError::Malformed) };
        for &[id, numbers] in entries {
            let numbers = u128::from_be_bytes(numbers);
            self.insert(id, EndedSession { token: (numbers >> 64) as u64, stream_limit: numbers as u64 }, buffer_limit);
        }
        Ok(())
    }
}
