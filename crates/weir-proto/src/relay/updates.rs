//! The encoded directory updates that a relay's links are sending. Peers at the same version share one.

use std::{
    collections::BTreeMap,
    sync::{Arc, Weak},
};

use weir_directory::{Directory, Scope};

use crate::{
    budget::Budget,
    link::{EncodedUpdate, MIN_UPDATE_WINDOW, SMALL_GOSSIP_SIZE},
};

/// So many updates of a scope may exist outside the budget, like the directory itself, so that one of any size leaves
/// a full relay.
const MAX_UNRESERVED_COUNT: usize = 2;

/// The updates of one scope.
#[derive(Default)]
pub(super) struct UpdateCache {
    /// By version and base version.
    updates: BTreeMap<(u64, u64), Weak<EncodedUpdate>>,
    /// Kept until the next sweep. After a change nearly every peer needs the same one, and each takes a full scan.
    latest: Option<Arc<EncodedUpdate>>,
    /// Until the next sweep, no update from this base version or an earlier one has memory.
    refused_base_version: Option<u64>,
}

/// What a gossip of `size` bytes must leave of `budget`. Those to clients leave the handshakes' memory, and large ones
/// half of the smallest credit pool.
pub(super) fn get_gossip_headroom(budget: &Budget, scope: Scope, size: usize) -> usize {
    match scope {
        _ if size > SMALL_GOSSIP_SIZE => budget.limit() / 16 * 3,
        Scope::Public => budget.limit() / 10,
        Scope::Full => 0,
    }
}

impl UpdateCache {
    /// Returns `None` while memory is short.
    pub fn get_update(
        &mut self,
        directory: &Directory,
        base_version: u64,
        scope: Scope,
        budget: &Budget,
    ) -> Option<Arc<EncodedUpdate>> {
        let key = (directory.version(), base_version);
        if self.updates.get(&key).is_none_or(|it| it.strong_count() == 0)
            && Some(base_version) > self.refused_base_version
        {
            let bytes = weir_directory::encode(&directory.create_update(base_version, scope)).into_boxed_slice();
            let mut reservation = budget.create_reservation();
            // Peers choose their base versions, and must not fill the budget with a copy for each.
            let max_size = budget.limit() / if bytes.len() > MIN_UPDATE_WINDOW as usize { 16 } else { 8 };
            let has_room = self.list_reserved_sizes().sum::<usize>() + bytes.len() <= max_size;
            if (has_room && reservation.try_resize(bytes.len(), get_gossip_headroom(budget, scope, bytes.len())))
                || self.list_reserved_sizes().filter(|&size| size == 0).count() < MAX_UNRESERVED_COUNT
            {
                let update = self.latest.insert(Arc::new(EncodedUpdate { bytes, reservation }));
                self.updates.insert(key, Arc::downgrade(update));
            } else {
                self.refused_base_version = Some(base_version);
            }
        }
        // An update from an earlier version is only longer.
        self.updates.range((key.0, 0)..=key).rev().find_map(|(_, update)| update.upgrade())
    }

    pub fn list_reserved_sizes(&self) -> impl Iterator<Item = usize> {
        self.updates.values().filter_map(Weak::upgrade).map(|update| update.reservation.size())
    }

    /// Runs once a second.
    pub fn remove_unused(&mut self) {
        (self.latest, self.refused_base_version) = (None, None);
        self.updates.retain(|_, update| update.strong_count() > 0);
    }
}
