//! Remembers how far each ended session had come, so that its client can repeat the `Open`s that never arrived.

use std::collections::{BTreeMap, VecDeque};

use crate::wire::EndedSession;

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
}
