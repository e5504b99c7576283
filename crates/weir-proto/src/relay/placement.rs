//! Keeps all links of one client on one worker, so that a limit or share per identity needs no lock to be exact.

use std::{collections::BTreeMap, time::Duration};

use weir_directory::{Name, Role};

use crate::{Instant, wire::Purpose};

/// Longer than the hand-over of a connection from the listener to its worker can take.
const MIN_LIFETIME: Duration = Duration::from_secs(30);

#[derive(Default)]
pub(super) struct Placements {
    /// Each client's worker, and when it was last chosen.
    workers_by_client: BTreeMap<Name, (u8, Instant)>,
    next_worker_index: u8,
}

impl Placements {
    pub fn select_worker(
        &mut self,
        now: Instant,
        (name, role): (&Name, Role),
        purpose: Purpose,
        worker_count: u8,
    ) -> u8 {
        let mut select_next = || {
            self.next_worker_index = (self.next_worker_index + 1) % worker_count;
            self.next_worker_index
        };
        match (purpose, role) {
            _ if worker_count == 1 => 0,
            (Purpose::Link { .. }, Role::Client) => {
                let placement = self.workers_by_client.entry(name.clone()).or_insert_with(|| (select_next(), now));
                placement.1 = now;
                placement.0
            }
            (Purpose::Link { worker_index: Some(index) } | Purpose::Bulk { worker_index: index, .. }, _) => {
                index % worker_count
            }
            (Purpose::Link { worker_index: None }, _) => select_next(),
        }
    }

    /// Forgets the clients of the worker at `worker_index` that no longer have a link.
    pub fn remove_unused(&mut self, now: Instant, worker_index: u8, has_link: impl Fn(&Name) -> bool) {
        self.workers_by_client.retain(|name, &mut (index, selected_at)| {
            index != worker_index || now - selected_at < MIN_LIFETIME || has_link(name)
        });
    }
}
