//! Builds circuits to the sites that the user is likely to need next, on access links where a build takes seconds.

use std::{cmp::Reverse, collections::BTreeMap, time::Duration};

use weir_directory::{Directory, GroupId, Name};

/// From this RTT on, a build's four round trips are a wait that users notice. Below it, relays are spared the circuits.
pub(super) const MIN_PREBUILD_RTT: Duration = Duration::from_millis(200);
/// Includes the sites in use.
const READY_SITE_COUNT: usize = 4;

/// The sites that streams have used, the latest first.
#[derive(Debug, Default)]
pub(super) struct SiteHistory(Vec<Name>);

impl SiteHistory {
    pub fn record_use(&mut self, site: &Name) {
        if self.0.first() != Some(site) {
            self.0.retain(|other| other != site);
            self.0.insert(0, site.clone());
            self.0.truncate(READY_SITE_COUNT);
        }
    }

    /// Lists the sites to keep ready: the latest ones, and then those with the most services that `groups` may use.
    pub fn list_likely_sites(&self, directory: &Directory, groups: &[GroupId]) -> Vec<Name> {
        let mut service_counts = BTreeMap::<&Name, usize>::new();
        let services = directory.contents().services.iter();
        for (_, service) in services.filter(|(name, _)| directory.authorize(groups, name.as_str()).is_ok()) {
            *service_counts.entry(&service.site).or_default() += 1;
        }
        let mut sites = Vec::from_iter(service_counts);
        let get_age = |site| self.0.iter().position(|other| other == site).unwrap_or(READY_SITE_COUNT);
        sites.sort_by_key(|&(site, service_count)| (get_age(site), Reverse(service_count)));
        sites.into_iter().take(READY_SITE_COUNT).map(|(site, _)| site.clone()).collect()
    }
}
