//! Looks up the names that clients ask for at a service with several hosts. Below a wildcard they can ask for any number.

use std::{
    collections::{HashMap, HashSet},
    io,
    net::IpAddr,
    sync::Arc,
};

use parking_lot::{Mutex, RwLock};
use weir_directory::{HostPattern, Name};
use weir_transport::{Answer, Resolver};

use super::lookup::TargetLookup;

const MAX_NAME_COUNT: usize = 16_384;
/// Each lookup blocks a thread. The names of one entry get two thirds of what the others leave, so a zone that does not
/// answer keeps no other from being resolved.
const MAX_LOOKUP_COUNT: usize = 768;

pub struct RequestedNames {
    pub resolver: Arc<Resolver>,
    state: Arc<LookupState>,
}

#[derive(Default)]
struct LookupState {
    lookup: TargetLookup,
    /// Those of the site's services.
    patterns: RwLock<HashSet<HostPattern>>,
    running_counts: Mutex<HashMap<LookupKey, usize>>,
}

/// With the most specific pattern that matches the name. Queries for records must not use up the lookups of opens.
#[derive(Clone, PartialEq, Eq, Hash)]
enum LookupKey {
    Addresses(Option<HostPattern>),
    Records(HostPattern),
}

/// Counts a lookup as running until it is dropped.
pub struct LookupPermit {
    state: Arc<LookupState>,
    key: LookupKey,
}

impl Drop for LookupPermit {
    fn drop(&mut self) {
        self.state.running_counts.lock().retain(|other, count| {
            *count -= usize::from(*other == self.key);
            *count > 0
        });
    }
}

impl RequestedNames {
    pub fn new() -> Self {
        let state = Arc::<LookupState>::default();
        let shared = state.clone();
        Self { resolver: Resolver::with_interim_answers(move |name, set| shared.look_up_name(name, set)), state }
    }

    pub fn set_patterns(&self, patterns: HashSet<HostPattern>) {
        *self.state.patterns.write() = patterns;
    }

    /// Admits a query for the records of `name`. One that no wildcard matches counts for its `service`.
    pub fn start_query(&self, name: &str, service: &Name) -> io::Result<LookupPermit> {
        let pattern = self.state.find_pattern(name).unwrap_or_else(|| HostPattern::Name(service.as_str().into()));
        self.state.start_lookup(LookupKey::Records(pattern))
    }

    pub fn limit_names(&self) {
        self.resolver.limit_answers(MAX_NAME_COUNT);
        self.state.lookup.limit_bindings(MAX_NAME_COUNT);
    }
}

impl LookupState {
    fn find_pattern(&self, name: &str) -> Option<HostPattern> {
        HostPattern::list_matching(name).find(|pattern| self.patterns.read().contains(pattern))
    }

    fn look_up_name(self: &Arc<Self>, name: &str, set_interim_answer: impl Fn(&[IpAddr]) + Sync) -> io::Result<Answer> {
        let _permit = self.start_lookup(LookupKey::Addresses(self.find_pattern(name)))?;
        self.lookup.look_up_full_name(name, set_interim_answer)
    }

    fn start_lookup(self: &Arc<Self>, key: LookupKey) -> io::Result<LookupPermit> {
        let mut counts = self.running_counts.lock();
        let count = counts.get(&key).copied().unwrap_or(0);
        if count >= 2 * (MAX_LOOKUP_COUNT - counts.values().sum::<usize>()) {
            let message = format!("{count} lookups for the same entry of hosts have not ended");
            return Err(io::Error::new(io::ErrorKind::TimedOut, message));
        }
        counts.insert(key.clone(), count + 1);
        Ok(LookupPermit { state: self.clone(), key })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lookups_that_do_not_end_leave_threads_for_other_entries() {
        let state = Arc::<LookupState>::default();
        let start_lookups = |name: &str| {
            let pattern = HostPattern::list_matching(name).next();
            Vec::from_iter((0..1000).filter_map(|_| state.start_lookup(LookupKey::Addresses(pattern.clone())).ok()))
        };
        let permits = ["a.example", "b.example", "c.example", "d.example"].map(start_lookups);
        assert_eq!(permits.each_ref().map(Vec::len), [512, 171, 57, 19]);
    }

    #[test]
    fn record_queries_that_do_not_end_leave_threads_for_other_zones() {
        let names = RequestedNames::new();
        names.set_patterns(
            ["*.dead.example", "corp.example"]
                .map(|it| it.parse::<weir_directory::HostEntry>().unwrap().pattern)
                .into(),
        );
        let start_queries = |name: &str| {
            Vec::from_iter((0..1000).filter_map(|_| names.start_query(name, &"domain".parse().unwrap()).ok()))
        };
        let permits = ["_ldap._tcp.dead.example", "_ldap._tcp.corp.example"].map(start_queries);
        assert_eq!(permits.each_ref().map(Vec::len), [512, 171]);
        assert!(names.state.start_lookup(LookupKey::Addresses(names.state.find_pattern("a.dead.example"))).is_ok());
        drop(permits);
        assert_eq!(start_queries("_ldap._tcp.corp.example").len(), 512);
    }
}
