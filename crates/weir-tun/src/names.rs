//! Which DNS queries reach the helper, and which of those reach the client.

use std::{
    collections::BTreeSet,
    net::{IpAddr, Ipv4Addr, Ipv6Addr},
};

use ipnet::IpNet;
use serde::{Deserialize, Serialize};

/// systemd-resolved accepts no more for one link.
pub const MAX_DOMAIN_COUNT: usize = 256;
/// So many stay free for the names with a search domain.
const MIN_SEARCHED_DOMAIN_COUNT: usize = 64;

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CapturedNames {
    /// Each is `NAME` or `*.SUFFIX`.
    patterns: BTreeSet<String>,
    /// The domains directly above the patterns, in which the next service is likely to have its name.
    parent_domains: BTreeSet<String>,
    /// The reverse names of their addresses are listed too.
    #[serde(default)]
    subnets: BTreeSet<IpNet>,
    /// They cover `subnets`, and more.
    #[serde(default)]
    reverse_zones: BTreeSet<String>,
}

impl CapturedNames {
    pub fn new(patterns: BTreeSet<String>) -> Self {
        let parents = patterns.iter().filter_map(|pattern| list_ancestors(pattern.trim_start_matches("*.")).next());
        let parent_domains = parents.filter(|it| !is_public_suffix(it)).map(Into::into).collect();
        Self { parent_domains, patterns, ..Self::default() }
    }

    pub fn with_subnets(self, subnets: BTreeSet<IpNet>, reverse_zones: BTreeSet<String>) -> Self {
        Self { subnets, reverse_zones, ..self }
    }

    /// A record such as `_ldap._tcp.corp.example` also belongs to `corp.example`.
    pub fn is_listed(&self, name: &str) -> bool {
        if parse_reverse_name(name).is_some_and(|address| self.subnets.iter().any(|it| it.contains(&address))) {
            return true;
        }
        let is_record = name.split('.').any(|label| label.starts_with('_'));
        let covers_name = |it| self.patterns.contains(&format!("*.{it}")) || (is_record && self.patterns.contains(it));
        self.patterns.contains(name) || list_ancestors(name).any(covers_name)
    }

    /// Returns each pattern without its `*.`.
    pub fn list_pattern_domains(&self) -> impl Iterator<Item = &str> {
        self.patterns.iter().map(|pattern| pattern.trim_start_matches("*."))
    }

    /// Returns the domains that hold the reverse names of the subnets, and no others.
    pub fn list_exact_reverse_zones(&self) -> impl Iterator<Item = String> {
        self.subnets.iter().flat_map(|&subnet| {
            let label_bits = if subnet.addr().is_ipv4() { 8 } else { 4 };
            crate::capture::list_zones_with_length(subnet, subnet.prefix_len().next_multiple_of(label_bits))
        })
    }

    /// Returns a name without a dot. systemd-resolved sends such a name to no link's domain.
    pub fn find_single_label(&self) -> Option<&String> {
        self.patterns.iter().find(|pattern| !pattern.contains('.'))
    }

    pub fn has_parent_domain(&self, name: &str) -> bool {
        list_ancestors(name).any(|ancestor| self.parent_domains.contains(ancestor))
    }

    /// Whether `domain` is among those of [`Self::select_domains`] only as a parent, and no listed name needs it.
    pub fn is_optional_parent(&self, domain: &str, domains: &BTreeSet<String>) -> bool {
        self.reverse_zones.contains(domain)
            || self.parent_domains.contains(domain) && !self.is_contested(domain, domains)
    }

    /// Whether `other_domain` matches a listed name at least as closely as each of `domains` does.
    pub fn is_contested(&self, other_domain: &str, domains: &BTreeSet<String>) -> bool {
        let has_subnet = |zone: IpNet| self.subnets.iter().any(|it| it.contains(&zone) || zone.contains(it));
        if self.reverse_zones.iter().any(|zone| is_within_domain(other_domain, zone))
            && parse_reverse_zone(other_domain).is_some_and(has_subnet)
        {
            return true;
        }
        let has_closer_domain = |name: &str| {
            let mut candidates = [name].into_iter().chain(list_ancestors(name));
            candidates.any(|it| it.len() > other_domain.len() && domains.contains(it))
        };
        let mut names = self.patterns.iter().map(|pattern| pattern.trim_start_matches("*."));
        self.is_listed(other_domain) || names.any(|it| is_within_domain(it, other_domain) && !has_closer_domain(it))
    }

    /// Returns the domains for systemd-resolved. A name stays beside its parent, which another link may have too.
    pub fn select_domains(&self) -> BTreeSet<String> {
        let domains = self.patterns.iter().filter(|it| it.contains('.')).map(|it| it.trim_start_matches("*.").into());
        let mut domains = reduce_domains(domains.collect(), MAX_DOMAIN_COUNT - MIN_SEARCHED_DOMAIN_COUNT);
        domains.extend(
            self.reverse_zones.iter().chain(&self.parent_domains).take(MAX_DOMAIN_COUNT - domains.len()).cloned(),
        );
        domains
    }
}

/// Returns domains that cover each of `domains` with each of `search_domains` appended, and fit beside them.
pub fn select_searched_domains(domains: &[String], search_domains: &[String]) -> Vec<String> {
    let max_count = MAX_DOMAIN_COUNT.saturating_sub(domains.len()) / search_domains.len().max(1);
    let prefixes = reduce_domains(domains.iter().filter(|it| !it.ends_with(".arpa")).cloned().collect(), max_count);
    search_domains.iter().flat_map(|suffix| prefixes.iter().map(move |it| format!("{it}.{suffix}"))).collect()
}

/// Returns the address of a name under `in-addr.arpa` or `ip6.arpa`.
pub fn parse_reverse_name(name: &str) -> Option<IpAddr> {
    if let Some(labels) = name.strip_suffix(".ip6.arpa") {
        let digits: String = labels.rsplit('.').filter(|label| label.len() == 1).collect();
        let bits = u128::from_str_radix(&digits, 16).ok().filter(|_| digits.len() == 32 && labels.len() == 63)?;
        return Some(Ipv6Addr::from(bits).into());
    }
    let reversed: Ipv4Addr = name.strip_suffix(".in-addr.arpa")?.parse().ok()?;
    Some(Ipv4Addr::from(reversed.to_bits().swap_bytes()).into())
}

/// Returns the addresses whose reverse names lie in `zone`.
fn parse_reverse_zone(zone: &str) -> Option<IpNet> {
    let label_count = zone.split('.').count().checked_sub(2)?;
    let (max_count, label_bits) = if zone.ends_with(".ip6.arpa") { (32usize, 4) } else { (4, 8) };
    let address = parse_reverse_name(&("0.".repeat(max_count.checked_sub(label_count)?) + zone))?;
    IpNet::new(address, (label_count * label_bits) as u8).ok()
}

/// Whether `name` is `domain` or lies below it. The root is empty.
pub fn is_within_domain(name: &str, domain: &str) -> bool {
    name.strip_suffix(domain).is_some_and(|prefix| prefix.is_empty() || domain.is_empty() || prefix.ends_with('.'))
}

/// One label that is too long for DNS would make systemd-resolved refuse all domains.
pub fn is_domain(text: &str) -> bool {
    weir_directory::Destination::new(text, None).is_ok_and(|it| it.host() == text)
        && text.split('.').all(|label| (1..64).contains(&label.len()))
}

fn list_ancestors(name: &str) -> impl Iterator<Item = &str> {
    name.match_indices('.').map(|(index, _)| &name[index + 1..])
}

/// A top-level domain, or one like `co.uk` or `in-addr.arpa`. A false positive only delays the use of a new name.
fn is_public_suffix(domain: &str) -> bool {
    let is_country_suffix = |label: &str, rest: &str| label.len() <= 3 && rest.len() == 2;
    domain.ends_with(".arpa") || domain.split_once('.').is_none_or(|(label, rest)| is_country_suffix(label, rest))
}

/// Returns at most `max_count` domains that cover `domains`. It replaces the largest groups with their common
/// ancestor, and uses a top-level domain only if nothing else suffices.
fn reduce_domains(mut domains: BTreeSet<String>, max_count: usize) -> BTreeSet<String> {
    loop {
        let is_covered = |name: &&String| list_ancestors(name).any(|ancestor| domains.contains(ancestor));
        domains = domains.iter().filter(|name| !is_covered(name)).cloned().collect();
        let mut counts = std::collections::BTreeMap::<_, usize>::new();
        domains.iter().flat_map(|name| list_ancestors(name)).for_each(|name| *counts.entry(name).or_default() += 1);
        let candidates = counts.into_iter().filter(|&(_, count)| count > 1 && domains.len() > max_count);
        match candidates.max_by_key(|&(name, count)| (name.contains('.'), count, name.len())) {
            Some((name, _)) => drop(domains.insert(name.into())),
            None => return domains.into_iter().take(max_count).collect(),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_listed_names_need_the_client_and_only_their_siblings_may_be_new() {
        let names = CapturedNames::new(
            ["app.corp.example", "*.plant.example", "shop.co.uk", "intranet"].map(String::from).into(),
        );
        for (name, expected) in [
            ("app.corp.example", (true, true)),
            ("_ldap._tcp.app.corp.example", (true, true)),
            ("a.b.plant.example", (true, false)),
            ("intranet", (true, false)),
            ("www.app.corp.example", (false, true)),
            ("db.corp.example", (false, true)),
            ("plant.example", (false, false)),
            ("news.co.uk", (false, false)),
            ("", (false, false)),
        ] {
            assert_eq!((names.is_listed(name), names.has_parent_domain(name)), expected, "{name}");
        }
        assert_eq!(
            Vec::from_iter(names.select_domains()),
            ["app.corp.example", "corp.example", "plant.example", "shop.co.uk"]
        );
    }

    #[test]
    fn every_name_with_every_search_domain_is_routed_within_the_limit() {
        for (name_count, search_count) in
            [1, 100, 150, 192, 193, 256, 400].into_iter().flat_map(|it| [(it, 1), (it, 6)])
        {
            let hosts = BTreeSet::from_iter((0..name_count).map(|it| format!("s{it}.zone-{}.example", it % 20)));
            let names = CapturedNames::new(hosts.clone());
            let mut domains = Vec::from_iter(names.select_domains());
            domains.retain(|it| !names.is_optional_parent(it, &names.select_domains()));
            let search_domains = Vec::from_iter((0..search_count).map(|index| format!("hotel-{index}.test")));
            let searched = select_searched_domains(&domains, &search_domains);
            assert!(domains.len() + searched.len() <= MAX_DOMAIN_COUNT, "{name_count}, {search_count}");
            for name in hosts.iter().flat_map(|host| search_domains.iter().map(move |it| format!("{host}.{it}"))) {
                assert!(searched.iter().any(|domain| is_within_domain(&name, domain)), "{name} of {name_count}");
            }
        }
    }

    #[test]
    fn reverse_zone_lists_only_its_subnets_and_conflicts_only_over_them() {
        let names = CapturedNames::default()
            .with_subnets(["192.168.50.0/24".parse().unwrap()].into(), ["168.192.in-addr.arpa".into()].into());
        let domains = names.select_domains();
        assert_eq!(Vec::from_iter(&domains), ["168.192.in-addr.arpa"]);
        assert!(names.is_listed("7.50.168.192.in-addr.arpa") && !names.is_listed("7.1.168.192.in-addr.arpa"));
        for (zone, is_contested) in [("1.168.192", false), ("192", false), ("168.192", true), ("50.168.192", true)] {
            assert_eq!(names.is_contested(&format!("{zone}.in-addr.arpa"), &domains), is_contested, "{zone}");
        }
    }

    #[test]
    fn many_names_are_routed_by_their_narrowest_common_domain() {
        let reduce = |count: usize| {
            let hosts = (0..count).map(|index| format!("host-{index}.york.corp.example"));
            let others = ["a.other.example", "b.other.example", "deep.b.other.example"].map(String::from);
            Vec::from_iter(reduce_domains(hosts.chain(others).collect(), 4))
        };
        assert_eq!(reduce(1), ["a.other.example", "b.other.example", "host-0.york.corp.example"]);
        assert_eq!(reduce(1200), ["a.other.example", "b.other.example", "york.corp.example"]);
    }
}
