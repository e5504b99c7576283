//! Makes the dials that a [`crate::endpoint::relay_check::RelayCheck`] needs.

use weir_directory::{Directory, Name};

use super::{Network, dialing::MAX_LINK_COUNT, has_connector};
use crate::{
    Instant,
    client::budget::Priority,
    endpoint::relay_check::Suspect,
    link::{Link, LinkHealth, LinkId},
    wire::{CloseReason, PATH_RELAY_COUNT},
};

impl Network {
    /// Iterates over the links whose relay has admitted this client and answers in time.
    pub(in crate::client) fn select_heard_links(&self, now: Instant) -> impl Iterator<Item = (LinkId, &Name)> {
        let is_heard = move |link: &Link<_>| link.is_welcomed() && link.get_health(now) == LinkHealth::Responsive;
        self.links.iter().filter(move |(_, link)| is_heard(link)).map(|(id, link)| (id, &link.peer().name))
    }

    /// Lists the enrolled relays that `is_selected` accepts and that this client does not hear.
    pub(in crate::client) fn list_suspects<'a>(
        &self,
        now: Instant,
        directory: &'a Directory,
        connector: Option<&Name>,
        is_selected: impl Fn(&Name) -> bool,
    ) -> Vec<Suspect<'a>> {
        let heard: Vec<_> = self.select_heard_links(now).map(|(_, name)| name).collect();
        let access_rtt = self.links.iter().filter_map(|(_, link)| link.min_rtt()).min().unwrap_or_default();
        let relays = directory.enrolled_relays().filter(|(name, _)| is_selected(name) && !heard.contains(name));
        let suspects = relays.map(|(name, relay)| Suspect {
            name,
            region: &relay.region,
            rtt: self.get_relay_rtt(name).max(access_rtt),
            has_connector: connector
                .zip(self.statuses.get(name.as_str()))
                .is_some_and(|(it, status)| has_connector(status, it)),
        });
        suspects.collect()
    }

    /// Lists the relays that no heard entry relay reaches, and that may be on a path to `connector`.
    pub(in crate::client) fn list_connector_suspects<'a>(
        &self,
        now: Instant,
        directory: &'a Directory,
        connector: Option<&Name>,
    ) -> Vec<Suspect<'a>> {
        let has_answered = |entry: &Name| self.health.select_lists(now).any(|(lister, _)| lister == entry);
        let entries = self.select_heard_links(now).filter(|(_, entry)| has_answered(entry));
        let lists = entries.map(|(_, entry)| self.health.list_unreachable(now, entry));
        let Some(unreachable) = lists.reduce(|first, second| &first & &second).filter(|it| !it.is_empty()) else {
            return Vec::new();
        };
        let mut suspects = self.list_suspects(now, directory, connector, |relay| unreachable.contains(relay));
        // Fewer relays than a path has can hide the connector only if it was attached to one of them.
        if suspects.len() < PATH_RELAY_COUNT {
            suspects.retain(|suspect| suspect.has_connector);
        }
        suspects
    }

    /// Starts the dials to `suspects` that are due, as far as the budget allows for `priority`.
    pub(in crate::client) fn dial_suspects(
        &mut self,
        now: Instant,
        failed_at: Instant,
        suspects: &[Suspect<'_>],
        priority: Priority,
    ) {
        // Each relay that answers keeps its link, and all may be cut off from each other.
        if suspects.is_empty() || self.select_heard_links(now).count() >= MAX_LINK_COUNT {
            return;
        }
        for id in self.select_heard_links(now).map(|(id, _)| id).collect::<Vec<_>>() {
            let delay = self.links.get(id).and_then(|link| link.get_excess_delay(now));
            self.check.record_excess_delay(now, delay.unwrap_or_default());
            // Behind a partition, the check's links would replace this one, and the client would only change sides.
            self.entries.find_mut(id).into_iter().for_each(|entry| entry.is_checking = true);
        }
        while now >= self.attempts.get_ready_time(now, priority)
            && let Some(name) = self.check.select_relay(now, failed_at, suspects, &mut self.rng)
        {
            tracing::debug!(event = "relay_check_started", relay = %name);
            // It waits out TCP's doubled timeouts.
            let stale = self.links.iter().filter(|(_, link)| link.peer().name == *name && !link.is_connected());
            stale
                .map(|(id, _)| id)
                .collect::<Vec<_>>()
                .into_iter()
                .for_each(|id| self.links.close(id, CloseReason::Idle));
            self.request_entry(now, name);
            // A relay without an address counts as one that does not answer.
            self.check.record_dial(now, name);
        }
        // A dial that was started for another purpose may count too, and must not be canceled.
        let entries = self.entries.list.iter_mut().filter(|entry| suspects.iter().any(|it| *it.name == entry.name));
        let dials = entries.filter(|entry| self.links.get(entry.link).is_some_and(|link| !link.is_connected()));
        dials.for_each(|entry| (entry.is_requested, entry.is_checking) = (true, true));
    }
}
