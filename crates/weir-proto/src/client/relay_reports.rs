//! Keeps what each entry relay has last said about the other relays, and finds a shortage in that.

use std::{collections::BTreeMap, time::Duration};

use weir_directory::Name;

use super::network::Network;
use crate::{
    Instant,
    endpoint::reset_rule::{ShortageReport, find_relay_shortage},
    link::LinkId,
    wire::{Gossip, PATH_RELAY_COUNT},
};

#[derive(Default)]
pub(super) struct RelayReports {
    /// The last answer on each link.
    answers: BTreeMap<LinkId, RelayReport>,
    /// These outlast the links.
    answer_times: BTreeMap<Name, Instant>,
}

struct RelayReport {
    queried_at: Instant,
    received_at: Instant,
    shortage: Option<ShortageReport>,
    unreachable_count: usize,
}

impl RelayReports {
    pub fn record_answer(&mut self, now: Instant, network: &Network, link: LinkId, answer: &Gossip) {
        let Some(relay) = network.links.get(link).map(|link| link.peer().name.clone()) else { return };
        self.answer_times.insert(relay, now);
        self.answers.retain(|&id, _| network.links.get(id).is_some());
        let report = RelayReport {
            queried_at: network.entries.get_query_time(link).unwrap_or_default(),
            received_at: now,
            shortage: answer.relay_shortage.clone().map(|shortage| ShortageReport::new(now, shortage)),
            unreachable_count: answer.unreachable_relays.len(),
        };
        self.answers.insert(link, report);
    }

    pub fn has_shortage_report(&self) -> bool {
        self.answers.values().any(|report| report.shortage.is_some())
    }

    /// Whether a report of a shortage counts `relay` among those that still work.
    pub fn is_reported_working(&self, relay: &Name) -> bool {
        self.answers.values().filter_map(|report| report.shortage.as_ref()).any(|it| it.is_working(relay))
    }

    pub fn get_max_unreachable_count(&self) -> usize {
        self.answers.values().map(|report| report.unreachable_count).max().unwrap_or(0)
    }

    /// Returns when the last answered query on `link` was sent.
    pub fn get_query_time(&self, link: LinkId) -> Instant {
        self.answers.get(&link).map_or(Instant::ZERO, |report| report.queried_at)
    }

    fn is_refuted(&self, shortage: &ShortageReport) -> bool {
        self.answer_times.iter().any(|(relay, &answered_at)| shortage.is_refuted_by(relay, answered_at))
    }

    /// Returns since when fewer than three relays have worked, by the answers of the last `max_age`.
    pub fn find_shortage(&self, now: Instant, network: &Network, max_age: Duration) -> Option<Instant> {
        let relays: Vec<_> = network.select_heard_links(now).map(|(_, name)| name).collect();
        let has_spare_relay = network.directory.mesh().relay_count() > PATH_RELAY_COUNT;
        let shortages = network.select_heard_links(now).filter_map(|(id, _)| self.answers.get(&id)).map(|report| {
            let shortage = report.shortage.as_ref().filter(|_| now - report.received_at <= max_age);
            shortage.filter(|shortage| !has_spare_relay || !self.is_refuted(shortage))
        });
        find_relay_shortage(&relays, shortages, has_spare_relay)
    }
}
