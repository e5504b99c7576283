//! Keeps the services' targets from clients, which need to know only that a service has one.
//!
//! A service's public record has a target with an empty host, and a private record has the real one. A connector of
//! version 0.3.0 reads only the public record, so the targets of a site stay there while it has such a connector.

use std::collections::{BTreeMap, BTreeSet};

use crate::{Contents, Name, Service, TargetAddress};

impl TargetAddress {
    /// No connector can dial it.
    const PRIVATE: Self = Self { host: String::new(), port: None };
}

impl Service {
    fn has_public_target(&self) -> bool {
        self.target.as_ref().is_some_and(|target| *target != TargetAddress::PRIVATE)
    }

    /// Returns whether it would equal `other` if its target were `target`.
    pub fn equals_with_target(&self, target: Option<&TargetAddress>, other: &Self) -> bool {
        let Self { site, port, allowed_groups, hosts, roaming_timeout, keep_streams, ports, target: _ } = self;
        (site, port, allowed_groups, hosts) == (&other.site, &other.port, &other.allowed_groups, &other.hosts)
            && (roaming_timeout, keep_streams, ports) == (&other.roaming_timeout, &other.keep_streams, &other.ports)
            && target == other.target.as_ref()
    }
}

impl Contents {
    /// Returns the target of `service`, which is called `name`. In [`crate::Scope::Public`] its host may be empty.
    pub fn get_target<'a>(&'a self, name: &Name, service: &'a Service) -> Option<&'a TargetAddress> {
        let target = service.target.as_ref()?;
        Some(self.private_targets.get(name.as_str()).filter(|_| !service.has_public_target()).unwrap_or(target))
    }

    /// Returns the services with their real targets.
    pub fn collect_services(&self) -> BTreeMap<Name, Service> {
        let add_target = |(name, service): (&Name, &Service)| {
            (name.clone(), Service { target: self.get_target(name, service).cloned(), ..service.clone() })
        };
        self.services.iter().map(add_target).collect()
    }

    /// Replaces all services by `services`, which have their real targets. It depends on the connectors.
    pub fn replace_services(&mut self, mut services: BTreeMap<Name, Service>) {
        let readers = self.target_readers.iter().filter(|(name, _)| self.connectors.get(name.as_str()).is_some());
        self.target_readers.replace_all(readers.map(|(name, is_reader)| (name.clone(), *is_reader)).collect());
        let (public_sites, mut private_targets) = (self.list_sites_without_readers(), BTreeMap::new());
        for (name, service) in services.iter_mut().filter(|(_, service)| !public_sites.contains(&service.site)) {
            if let Some(target) = &mut service.target {
                private_targets.insert(name.clone(), std::mem::replace(target, TargetAddress::PRIVATE));
            }
        }
        self.private_targets.replace_all(private_targets);
        self.services.replace_all(services);
    }

    /// Returns the sites with a connector that may not read private targets. A connector that has not said so counts as
    /// a reader unless its site has public targets, so that an enrollment publishes none.
    fn list_sites_without_readers(&self) -> BTreeSet<Name> {
        let public_services = self.services.iter().filter(|(_, service)| service.has_public_target());
        let public_sites: BTreeSet<_> = public_services.map(|(_, service)| &service.site).collect();
        let enrolled = self.connectors.iter().filter(|(_, connector)| connector.keys.is_some());
        let is_reader = |name: &Name, site| {
            self.target_readers.get(name.as_str()).copied().unwrap_or_else(|| !public_sites.contains(site))
        };
        enrolled.filter(|(name, it)| !is_reader(name, &it.site)).map(|(_, it)| it.site.clone()).collect()
    }

    /// Takes from `other`, another branch, which connectors may not read private targets, where this one has no entry.
    pub fn add_target_readers(&mut self, other: &Self) {
        let sites = other.list_sites_without_readers();
        for (name, _) in other.connectors.iter().filter(|(_, connector)| sites.contains(&connector.site)) {
            if self.target_readers.get(name.as_str()).is_none() {
                self.target_readers.insert(name.clone(), other.target_readers.get(name.as_str()) == Some(&true));
            }
        }
    }

    /// Returns whether [`Self::set_target_reader`] is needed for these arguments.
    pub fn is_target_reader_outdated(&self, connector: &Name, is_reader: bool) -> bool {
        let Some(site) = self.connectors.get(connector.as_str()).map(|it| &it.site) else { return false };
        let targets = || self.services.iter().map(|(_, it)| it).filter(|it| it.site == *site && it.target.is_some());
        match self.target_readers.get(connector.as_str()) {
            Some(stored) if *stored != is_reader => true,
            // A connector of the site may have been revoked or enrolled since.
            Some(_) => {
                let is_public = self.list_sites_without_readers().contains(site);
                targets().any(|service| service.has_public_target() != is_public)
            }
            None => !is_reader || targets().any(Service::has_public_target),
        }
    }

    /// Records whether `connector` reads private targets, and moves its site's targets accordingly.
    pub fn set_target_reader(&mut self, connector: &Name, is_reader: bool) {
        self.target_readers.insert(connector.clone(), is_reader);
        self.replace_services(self.collect_services());
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng, rngs::StdRng};

    use super::*;
    use crate::{Connector, NodeKeys};

    /// Connectors are upgraded, rolled back and revoked, and topologies are applied, starting from a directory of 0.3.0.
    #[test]
    fn target_is_public_exactly_while_a_connector_of_its_site_needs_that() {
        let parse_name = |text: String| text.parse::<Name>().unwrap();
        let create_services = |host: u32| {
            let create_service = |index: usize| {
                let target = Some(TargetAddress { host: format!("10.{index}.0.{host}"), port: None });
                let service = Service::new(parse_name(format!("site-{index}")), 80, Vec::new());
                (parse_name(format!("service-{index}")), Service { target, ..service })
            };
            BTreeMap::from([0, 1].map(create_service))
        };
        let keys = Some(NodeKeys::generate(&mut StdRng::seed_from_u64(0)).public_keys());
        let names = [0, 1, 2, 3].map(|index| parse_name(format!("connector-{index}")));
        let create_connector = |index: usize, keys| Connector { site: parse_name(format!("site-{}", index % 2)), keys };
        for seed in 0..200 {
            let (mut random, mut contents) = (StdRng::seed_from_u64(seed), Contents::default());
            // Whether each connector reads private targets, unless it is revoked.
            let (mut services, mut readers) = (create_services(0), [Some(false); 4]);
            (0..4).for_each(|index| contents.connectors.insert(names[index].clone(), create_connector(index, keys)));
            contents.services.replace_all(services.clone());
            for _ in 0..30 {
                let index = random.random_range(0..4);
                match random.random_range(0..4) {
                    0 => {
                        services = create_services(random.random_range(0..3));
                        contents.replace_services(services.clone());
                    }
                    choice => {
                        readers[index] = [None, Some(random.random()), Some(true)][choice - 1];
                        let keys = keys.filter(|_| readers[index].is_some());
                        contents.connectors.insert(names[index].clone(), create_connector(index, keys));
                    }
                }
                for (name, is_reader) in names.iter().zip(readers).filter_map(|(name, it)| Some((name, it?))) {
                    if contents.is_target_reader_outdated(name, is_reader) {
                        contents.set_target_reader(name, is_reader);
                    }
                    assert!(!contents.is_target_reader_outdated(name, is_reader), "seed {seed}");
                }
                assert_eq!(contents.collect_services(), services, "seed {seed}");
                for (index, (_, service)) in contents.services.iter().enumerate() {
                    let site_readers = [readers[index], readers[index + 2]];
                    let is_public = site_readers.contains(&Some(false));
                    assert!(site_readers == [None; 2] || service.has_public_target() == is_public, "seed {seed}");
                }
            }
        }
    }
}
