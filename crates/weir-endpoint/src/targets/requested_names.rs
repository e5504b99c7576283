//! Looks up the names that clients ask for at a service with several hosts. Below a wildcard they can ask for any number.

use std::{
    collections::{HashMap, HashSet},
    io,
    net::IpAddr,
    sync::Arc,
};

use parking_lot::{Mutex, RwLock};
use weir_directory::HostPattern;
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
    /// The running lookups, by the most specific pattern that matches their name.
    running_counts: Mutex<HashMap<Option<HostPattern>, usize>>,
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

    pub fn limit_names(&self) {
        self.resolver.limit_answers(MAX_NAME_COUNT);
        self.state.lookup.limit_bindings(MAX_NAME_COUNT);
    }
}

impl LookupState {
    fn look_up_name(&self, name: &str, set_interim_answer: impl Fn(&[IpAddr]) + Sync) -> io::Result<Answer> {
        let pattern = HostPattern::list_matching(name).find(|pattern| self.patterns.read().contains(pattern));
        self.start_lookup(&pattern)?;
        let result = self.lookup.look_up_full_name(name, set_interim_answer);
        self.running_counts.lock().retain(|other, count| {
            *count -= usize::from(*other == pattern);
            *count > 0
        });
        result
    }

    fn start_lookup(&self, pattern: &Option<HostPattern>) -> io::Result<()> {
        let mut counts = self.running_counts.lock();
        let count = counts.get(pattern).copied().unwrap_or(0);
        if count >= 2 * (MAX_LOOKUP_COUNT - counts.values().sum::<usize>()) {
            let message = format!("{count} lookups for the same entry of hosts have not ended");
            return Err(io::Error::new(io::ErrorKind::TimedOut, message));
        }
        counts.insert(pattern.clone(), count + 1);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lookups_that_do_not_end_leave_threads_for_other_entries() {
        let state = LookupState::default();
        let count_admitted = |name: &str| {
            let pattern = HostPattern::list_matching(name).next();
            (0..1000).filter(|_| state.start_lookup(&pattern).is_ok()).count()
        };
        assert_eq!(["a.example", "b.example", "c.example", "d.example"].map(count_admitted), [512, 171, 57, 19]);
    }
}
