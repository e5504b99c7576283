//! Keeps all links of one client on one worker, so that a limit or share per identity needs no lock to be exact.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use weir_directory::{Name, Role};

use crate::{Instant, wire::Purpose};

/// Longer than the hand-over of a connection from the listener to its worker can take.
const MIN_LIFETIME: Duration = Duration::from_secs(30);

#[derive(Default)]
pub(super) struct Placements {
    /// Each client's worker, and when it was last chosen.
    workers_by_client: BTreeMap<Name, (u8, Instant)>,
    /// By worker: the clients that it was chosen for or whose last link has closed, and when.
    reviews: BTreeMap<u8, VecDeque<(Instant, Name)>>,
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
                let worker_index = placement.0;
                self.queue_review(now, name);
                worker_index
            }
            (Purpose::Link { worker_index: Some(index) } | Purpose::Bulk { worker_index: index, .. }, _) => {
                index % worker_count
            }
            (Purpose::Link { worker_index: None }, _) => select_next(),
        }
    }

    /// Makes a later [`Self::remove_unused`] check the client.
    pub fn queue_review(&mut self, now: Instant, name: &Name) {
        if let Some(&(worker_index, _)) = self.workers_by_client.get(name) {
            self.reviews.entry(worker_index).or_default().push_back((now, name.clone()));
        }
    }

    /// Forgets the clients of the worker at `worker_index` that no longer have a link.
    pub fn remove_unused(&mut self, now: Instant, worker_index: u8, has_link: impl Fn(&Name) -> bool) {
        let Some(reviews) = self.reviews.get_mut(&worker_index) else { return };
        while let Some((_, name)) = reviews.pop_front_if(|(queued_at, _)| now - *queued_at >= MIN_LIFETIME) {
            let is_old =
                |&(index, selected_at): &(u8, Instant)| index == worker_index && now - selected_at >= MIN_LIFETIME;
            if self.workers_by_client.get(&name).is_some_and(is_old) && !has_link(&name) {
                self.workers_by_client.remove(&name);
            }
        }
        reviews.shrink_to(2 * reviews.len());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_client_is_forgotten_only_after_its_last_link() {
        let (mut placements, name) = (Placements::default(), "client".parse().unwrap());
        let purpose = Purpose::Link { worker_index: None };
        let index = placements.select_worker(Instant::ZERO, (&name, Role::Client), purpose, 4);
        let closed_at = Instant::ZERO + 2 * MIN_LIFETIME;
        placements.remove_unused(Instant::ZERO, index, |_| false);
        placements.remove_unused(closed_at, index, |_| true);
        assert_eq!(placements.workers_by_client.len(), 1);
        placements.queue_review(closed_at, &name);
        placements.remove_unused(closed_at + MIN_LIFETIME, index, |_| false);
        assert!(placements.workers_by_client.is_empty() && placements.reviews[&index].is_empty());
    }
}
