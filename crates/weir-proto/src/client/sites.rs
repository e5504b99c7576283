//! Chooses a site's connector, and decides when none can be reached.
//!
//! One entry relay cannot tell its own isolation from the failure of a site's last relays, so the client leaves it and
//! asks one in another region.

use std::{collections::BTreeSet, time::Duration};

use weir_directory::{Name, StatusBody, path::draw_load_cost};

use super::{Client, builder::has_connector, failures::SITE_OFFLINE_TIMEOUT, health::Symptom};
use crate::{
    Instant,
    endpoint::SessionKey,
    link::LinkId,
    wire::{Reason, Teardown},
};

/// In a network of one region, this many entry relays must agree that a site is unreachable.
const ENTRY_QUORUM: usize = 3;
/// An entry relay that has lost this many relays, or a third of them, may lack a site's statuses for that reason.
const MIN_PARTITION_SIZE: usize = 8;
/// How often the statuses of a site without connectors are requested while streams wait for it.
const OFFLINE_POLL_INTERVAL: Duration = Duration::from_millis(250);

impl Client {
    /// Iterates over the connectors that the session may use, with whether each has failed, and is unsuitable.
    pub(super) fn rank_connectors(
        &self,
        now: Instant,
        session: SessionKey,
    ) -> impl Iterator<Item = ((bool, bool), &Name)> {
        let state = &self.sessions[session];
        let first_stream = self.engine.sessions[session].streams.values().next();
        let service = first_stream.map(|&stream| &self.engine.streams[stream].service);
        let connectors = self.get_attached_connectors(&state.route.site);
        connectors.filter(|name| !state.excluded_connectors.contains(name)).map(move |name| {
            let is_unsuitable = service.is_some_and(|service| !self.is_connector_suitable(name, service));
            let is_interrupted =
                self.engine.sessions.values().any(|it| it.peer.as_ref() == Some(name) && it.outage().is_some());
            ((self.health.has_failed(now, name) || is_interrupted, is_unsuitable), name)
        })
    }

    /// Spreads sessions over a site's replicas by spare capacity.
    pub(super) fn select_connector(&mut self, now: Instant, session: SessionKey, entry: &Name) -> Option<Name> {
        let (unreachable, mut candidates) = (self.health.list_unreachable(now, entry), Vec::new());
        for (rank, name) in self.rank_connectors(now, session) {
            let load_percent = self.statuses.get(name.as_str()).map_or(0, |status| status.load_percent);
            let last_relays: Vec<_> = self.select_last_relays(name).filter(|it| !unreachable.contains(it)).collect();
            let has_no_path = last_relays.iter().all(|&relay| relay == entry);
            candidates.push(((last_relays.is_empty(), rank, has_no_path), load_percent, name.clone()));
        }
        let best = candidates
            .into_iter()
            .min_by_key(|&(rank, load_percent, _)| (rank, draw_load_cost(load_percent, &mut self.rng)));
        best.map(|(.., name)| name)
    }

    pub(super) fn get_attached_connectors(&self, site: &Name) -> impl Iterator<Item = &Name> {
        let connectors = self.directory.mesh().get_connectors(site).iter();
        connectors.filter(|name| self.statuses.iter().any(|it| has_connector(it, name)))
    }

    /// Whether the connector's own status leaves it a candidate for `service`.
    pub(super) fn is_connector_suitable(&self, connector: &Name, service: &Name) -> bool {
        self.statuses.get(connector.as_str()).is_none_or(|status| {
            let is_unhealthy =
                matches!(&status.body, StatusBody::Connector(body) if body.unhealthy_services.contains(service));
            !status.is_draining && !is_unhealthy
        })
    }

    /// Iterates over the relays that list `connector` and are not draining. A stopped relay's status lists it until the
    /// status expires, even if the connector has stopped too.
    pub(super) fn select_last_relays(&self, connector: &Name) -> impl Iterator<Item = &Name> {
        self.statuses.iter().filter(|it| !it.is_draining && has_connector(it, connector)).map(|it| &it.name)
    }

    /// Whether `entry` reaches no last relay of a connector that the session may use.
    pub(super) fn is_cut_off(&self, now: Instant, key: SessionKey, entry: &Name) -> bool {
        let (state, unreachable) = (&self.sessions[key], self.health.list_unreachable(now, entry));
        let may_use = |it: &&Name| self.engine.sessions[key].peer.is_some() || !state.excluded_connectors.contains(it);
        let connectors = self.directory.mesh().get_connectors(&state.route.site).iter().filter(may_use);
        let mut lasts =
            self.statuses.iter().filter(|it| connectors.clone().any(|name| has_connector(it, name))).peekable();
        let partition_size = MIN_PARTITION_SIZE.min(self.directory.mesh().relay_count().div_ceil(3));
        (lasts.peek().is_some() || unreachable.len() >= partition_size)
            && lasts.all(|it| unreachable.contains(&it.name))
    }

    /// Starts to replace `entry` if it is cut off from the session's site, and returns whether it did. A later build may
    /// try it all the same, since its reports can be outdated.
    pub(super) fn leave_isolated_entry(&mut self, now: Instant, key: SessionKey, entry: &Name) -> bool {
        let is_new = self.is_cut_off(now, key, entry)
            && !self.is_site_unreachable(now, key)
            && !self.health.has_symptom(now, entry, |symptom| symptom == Symptom::Isolated);
        if is_new {
            self.record_symptom(now, entry, Symptom::Isolated);
        }
        is_new
    }

    /// Whether enough entry relays agree that the last relays of the session's site are unreachable.
    pub(super) fn is_site_unreachable(&self, now: Instant, key: SessionKey) -> bool {
        let entries = self.health.select_lists(now).map(|(entry, _)| entry).filter(|it| self.is_cut_off(now, key, it));
        match self.directory.mesh().regions().nth(1) {
            Some(_) => entries.map(|entry| self.get_region(entry)).collect::<BTreeSet<_>>().len() > 1,
            None => entries.count() >= ENTRY_QUORUM,
        }
    }

    pub(super) fn is_site_offline(&self, now: Instant, key: SessionKey) -> bool {
        let site = &self.sessions[key].route.site;
        // A session that has a connector never polls, because its streams have no round trip to spare.
        self.engine.sessions[key].peer.is_none()
            && self.offline_sites.get(site).is_some_and(|&until| now < until)
            && self.get_attached_connectors(site).next().is_none()
    }

    /// The record expires, so that a build and its timeout find an entry relay that withholds its answers.
    pub(super) fn record_offline_site(&mut self, now: Instant, key: SessionKey) -> Reason {
        self.offline_sites.insert(self.sessions[key].route.site.clone(), now + SITE_OFFLINE_TIMEOUT);
        Reason::SiteOffline
    }

    /// Replaces a build that would cost the entry relay a handshake. All sessions to the site share the query.
    pub(super) fn poll_offline_site(&mut self, now: Instant, key: SessionKey, link: LinkId) {
        let site = &self.sessions[key].route.site;
        self.entries.request_statuses(now, link, site, OFFLINE_POLL_INTERVAL);
        if self.entries.is_awaiting_statuses(link, site) {
            self.links.check_liveness(now, link);
        } else {
            let reason = self.record_offline_site(now, key);
            self.entries.record_build_failure(now, link);
            self.record_build_failure(now, key, &Teardown::new(reason), false);
        }
    }
}
