//! Finds a site's connectors in the statuses, and decides when none can be reached.
//!
//! One entry relay cannot tell its own isolation from the failure of a site's last relays, so the client leaves it and
//! asks one in another region.

use std::{collections::BTreeSet, time::Duration};

use rand::{Rng, RngExt};
use weir_directory::{Name, Status, StatusBody};

use super::Network;
use crate::{
    Instant,
    client::{builder::STATUS_MAX_AGE, health::Symptom},
    gossip::{get_uptime, is_relay_isolated},
    timeouts::CONNECTOR_LINK_TIMEOUT,
    wire::Reason,
};

/// How long a new session tries a site that has no attached connector, which covers a connector's restart.
pub(in crate::client) const SITE_OFFLINE_TIMEOUT: Duration = Duration::from_secs(2);
/// In a network of one region, this many entry relays must agree that a site is unreachable.
const ENTRY_QUORUM: usize = 3;
/// An entry relay that has lost this many relays, or a third of them, may lack a site's statuses for that reason.
const MIN_PARTITION_SIZE: usize = 8;

/// The connectors that a session may use.
#[derive(Debug, Clone, Copy)]
pub(in crate::client) struct SiteTarget<'a> {
    pub site: &'a Name,
    pub excluded_connectors: &'a [Name],
    /// Once the session has a connector, no other serves it.
    pub connector: Option<&'a Name>,
}

pub(in crate::client) fn has_connector(status: &Status, connector: &Name) -> bool {
    matches!(&status.body, StatusBody::Relay(relay) if relay.connector_rtts.contains_key(connector))
}

impl Network {
    pub(in crate::client) fn get_attached_connectors(&self, site: &Name) -> impl Iterator<Item = &Name> {
        let connectors = self.directory.mesh().get_connectors(site).iter();
        connectors.filter(|name| self.statuses.iter().any(|it| has_connector(it, name)))
    }

    /// Whether the connector's own status leaves it a candidate for `service`.
    pub(in crate::client) fn is_connector_suitable(&self, connector: &Name, service: &Name) -> bool {
        self.statuses.get(connector.as_str()).is_none_or(|status| {
            let is_unhealthy =
                matches!(&status.body, StatusBody::Connector(body) if body.unhealthy_services.contains(service));
            !status.is_draining && !is_unhealthy
        })
    }

    /// Iterates over the relays that list `connector` and are not draining. A stopped relay's status lists it until the
    /// status expires, even if the connector has stopped too.
    pub(in crate::client) fn select_last_relays(&self, connector: &Name) -> impl Iterator<Item = &Name> {
        self.statuses.iter().filter(|it| !it.is_draining && has_connector(it, connector)).map(|it| &it.name)
    }

    /// Whether the last answer of `entry` leaves it too few relays for a path, in a network that has more.
    pub(in crate::client) fn is_isolated(&self, now: Instant, entry: &Name) -> bool {
        let mut lists = self.health.select_lists(now).filter(|(lister, _)| *lister == entry);
        lists.any(|(_, unreachable)| is_relay_isolated(&self.directory, unreachable.len()))
    }

    /// Whether `entry` reaches no last relay of a connector that `target` allows.
    pub(in crate::client) fn is_cut_off(&self, now: Instant, target: SiteTarget<'_>, entry: &Name) -> bool {
        let unreachable = self.health.list_unreachable(now, entry);
        let may_use = |it: &&Name| target.connector.map_or(!target.excluded_connectors.contains(it), |own| own == *it);
        let connectors = self.directory.mesh().get_connectors(target.site).iter().filter(may_use);
        let mut lasts =
            self.statuses.iter().filter(|it| connectors.clone().any(|name| has_connector(it, name))).peekable();
        let partition_size = MIN_PARTITION_SIZE.min(self.directory.mesh().relay_count().div_ceil(3));
        (lasts.peek().is_some() || unreachable.len() >= partition_size)
            && lasts.all(|it| unreachable.contains(&it.name))
    }

    /// Whether a path from `entry` may reach `connector`, whose last relay must be another one.
    fn may_reach_connector(&self, now: Instant, entry: &Name, connector: &Name) -> bool {
        let unreachable = self.health.list_unreachable(now, entry);
        self.select_last_relays(connector).any(|last| last != entry && !unreachable.contains(last))
    }

    /// Lists the relays that may be on the connector's side of a partition, if `entry` has no path to `connector`. Those
    /// are in the regions of its last relays.
    pub(in crate::client) fn list_detour_entries(&self, now: Instant, entry: &Name, connector: &Name) -> Vec<&Name> {
        if self.may_reach_connector(now, entry, connector) {
            return Vec::new();
        }
        let regions: BTreeSet<_> = self.select_last_relays(connector).filter_map(|it| self.get_region(it)).collect();
        let relays = self.directory.enrolled_relays().filter(|(_, relay)| regions.contains(&relay.region));
        relays.map(|(name, _)| name).filter(|name| self.may_reach_connector(now, name, connector)).collect()
    }

    /// Returns which of `relays` to dial, unless one has a link or a dial already.
    pub(in crate::client) fn select_detour_dial(
        &self,
        now: Instant,
        relays: &[&Name],
        rng: &mut impl Rng,
    ) -> Option<Name> {
        let has_link = relays.iter().any(|relay| self.entries.contains_relay(relay));
        let due = relays.iter().filter(|relay| !has_link && self.health.is_dial_due(now, relay));
        due.min_by_key(|relay| (self.health.has_dial_failed(relay), rng.random::<u32>())).map(|&relay| relay.clone())
    }

    /// Starts to replace `entry` if it is cut off from the target's site, and returns whether it did. A later build may
    /// try it all the same, since its reports can be outdated.
    pub(in crate::client) fn leave_isolated_entry(
        &mut self,
        now: Instant,
        target: SiteTarget<'_>,
        entry: &Name,
    ) -> bool {
        let is_new = self.is_cut_off(now, target, entry)
            && !self.is_site_unreachable(now, target)
            && !self.health.has_symptom(now, entry, |symptom| symptom == Symptom::Isolated);
        if is_new {
            self.record_symptom(now, entry, Symptom::Isolated);
        }
        is_new
    }

    /// Whether enough entry relays agree that the last relays of the target's site are unreachable, and none that is
    /// heard reaches one.
    pub(in crate::client) fn is_site_unreachable(&self, now: Instant, target: SiteTarget<'_>) -> bool {
        let has_path = |(link, entry)| {
            self.entries.has_statuses(now, link, target.site, STATUS_MAX_AGE) && !self.is_cut_off(now, target, entry)
        };
        if self.select_heard_links(now).any(has_path) {
            return false;
        }
        let entries =
            self.health.select_lists(now).map(|(entry, _)| entry).filter(|it| self.is_cut_off(now, target, it));
        match self.has_several_regions() {
            true => entries.map(|entry| self.get_region(entry)).collect::<BTreeSet<_>>().len() > 1,
            false => entries.count() >= ENTRY_QUORUM,
        }
    }

    /// Returns until when relays keep a silent link to a connector of `site`. A full queue can cause that silence.
    pub(in crate::client) fn find_silence_end(&self, now: Instant, site: &Name) -> Option<Instant> {
        let find_last_loss = |connector: &Name| {
            let losses = self.statuses.iter().filter_map(|status| {
                let StatusBody::Relay(body) = &status.body else { return None };
                let loss = body.lost_connectors.get(connector)?;
                let (_, age) = self.statuses.get_signed(status.name.as_str(), get_uptime(now))?;
                Some((now - age - Duration::from_millis(loss.age_ms.into()), loss.is_closed))
            });
            losses.max()
        };
        let losses = self.directory.mesh().get_connectors(site).iter().filter_map(find_last_loss);
        let ends = losses.filter(|&(_, is_closed)| !is_closed).map(|(lost_at, _)| lost_at + CONNECTOR_LINK_TIMEOUT);
        ends.max().filter(|&end| end > now)
    }

    pub(in crate::client) fn is_site_offline(&self, now: Instant, site: &Name) -> bool {
        self.offline_sites.get(site).is_some_and(|&until| now < until)
            && self.get_attached_connectors(site).next().is_none()
    }

    /// The record expires, so that a build and its timeout find an entry relay that withholds its answers.
    pub(in crate::client) fn record_offline_site(&mut self, now: Instant, site: &Name) -> Reason {
        self.offline_sites.insert(site.clone(), now + SITE_OFFLINE_TIMEOUT);
        Reason::SiteOffline
    }
}
