//! Addresses and their resolution.

use std::{
    collections::HashMap,
    fmt, io,
    net::{IpAddr, SocketAddr, ToSocketAddrs},
    sync::{Arc, Mutex, MutexGuard},
    time::Duration,
};

use tokio::{
    sync::{Semaphore, watch},
    time::{Instant, timeout_at},
};
use url::Host;

use super::bypass::BypassSlot;

/// How long to wait for a lookup when an earlier answer is known.
const REFRESH_TIMEOUT: Duration = Duration::from_secs(1);
/// Without an earlier answer, a lookup this old gets a second one, since it may have started on another network.
const RESTART_INTERVAL: Duration = Duration::from_secs(5);
/// Each name can always have one lookup, so that none waits for another name's. These bound the further ones.
const MAX_LOOKUPS_PER_NAME: usize = 4;
const MAX_REPEATED_LOOKUPS: usize = 64;

/// A validated `HOST:PORT`, which is safe to put in an HTTP header.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Address {
    pub host: Host,
    pub port: u16,
}

impl Address {
    pub fn parse(text: &str) -> Option<Self> {
        let (host, port) = text.rsplit_once(':')?;
        Some(Self { host: Host::parse(host).ok()?, port: port.parse().ok()? })
    }

    pub fn ip(&self) -> Option<IpAddr> {
        match self.host {
            Host::Domain(_) => None,
            Host::Ipv4(address) => Some(address.into()),
            Host::Ipv6(address) => Some(address.into()),
        }
    }
}

impl serde::Serialize for Address {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_str(&self.to_string())
    }
}

impl<'de> serde::Deserialize<'de> for Address {
    fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Self::parse(&String::deserialize(deserializer)?).ok_or_else(|| serde::de::Error::custom("expected HOST:PORT"))
    }
}

impl fmt::Display for Address {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}:{}", self.host, self.port)
    }
}

/// The result of one lookup. No addresses means that the name is known not to exist.
#[derive(Debug, Clone)]
pub struct Answer {
    pub addresses: Vec<IpAddr>,
    pub ttl: Duration,
}

impl Answer {
    /// Blocks. The system resolver gives no TTL.
    pub fn query_system(name: &str) -> io::Result<Self> {
        Ok(Self { addresses: (name, 0).to_socket_addrs()?.map(|address| address.ip()).collect(), ttl: Duration::ZERO })
    }
}

/// Replaces a name's previous answer while its lookup goes on. No addresses means that none may be used.
type SetInterimAnswer<'a> = &'a (dyn Fn(&[IpAddr]) + Sync);
type Lookup = dyn Fn(&str, SetInterimAnswer<'_>) -> io::Result<Answer> + Send + Sync;
type LookupResult = Result<Vec<IpAddr>, Arc<io::Error>>;

/// Keeps each name's answer for its TTL, and beyond that while lookups fail or hang.
///
/// A lookup blocks a thread of its own, which all callers for that name share. In the runtime's blocking pool, hung
/// lookups would hold up unrelated work.
pub struct Resolver {
    lookup: Box<Lookup>,
    entries: Mutex<HashMap<String, Entry>>,
    /// For the lookups of names that already have a running one.
    repeat_permits: Arc<Semaphore>,
    /// Empty unless the answers are dialed.
    pub(super) bypass: BypassSlot,
}

#[derive(Default)]
struct Entry {
    /// With its expiry.
    answer: Option<(Vec<IpAddr>, Instant)>,
    /// Where a peer of that name has last authenticated itself. A captive portal's answer does not replace it.
    authenticated_address: Option<IpAddr>,
    /// The lookup in progress, and its start.
    refresh: Option<(watch::Receiver<Option<LookupResult>>, Instant)>,
    /// Counts the calls of [`Resolver::expire_answers`]. The answer of a lookup from before one is not stored.
    generation: u64,
    /// Each running lookup holds a clone.
    thread_token: Arc<()>,
}

impl Resolver {
    pub fn new(lookup: impl Fn(&str) -> io::Result<Answer> + Send + Sync + 'static) -> Arc<Self> {
        Self::with_interim_answers(move |name, _| lookup(name))
    }

    /// Returns a resolver for addresses that are dialed, and one for the lookups of a PAC script. A script finds out by
    /// them which network the computer is on, so it gets no earlier answer after a failure.
    pub(super) fn for_dialer() -> (Arc<Self>, Arc<Self>) {
        let bypass = BypassSlot::default();
        let [dial_bypass, script_bypass] = [bypass.clone(), bypass.clone()];
        let no_answer = || Answer { addresses: Vec::new(), ttl: Duration::ZERO };
        (
            Self::with_bypass(Box::new(move |name, _| dial_bypass.look_up_name(name)), bypass),
            Self::new(move |name| Ok(script_bypass.look_up_name(name).unwrap_or_else(|_| no_answer()))),
        )
    }

    /// An interim answer serves like a previous one: if the lookup fails, or lasts for more than a second.
    pub fn with_interim_answers(
        lookup: impl Fn(&str, SetInterimAnswer<'_>) -> io::Result<Answer> + Send + Sync + 'static,
    ) -> Arc<Self> {
        Self::with_bypass(Box::new(lookup), BypassSlot::default())
    }

    fn with_bypass(lookup: Box<Lookup>, bypass: BypassSlot) -> Arc<Self> {
        let repeat_permits = Arc::new(Semaphore::new(MAX_REPEATED_LOOKUPS));
        Arc::new(Self { lookup, entries: Mutex::default(), repeat_permits, bypass })
    }

    pub(super) fn record_authenticated_address(&self, host: &Host, address: IpAddr) {
        if let Some(entry) = self.lock_entries().get_mut(&host.to_string()) {
            entry.authenticated_address = Some(address);
        }
    }

    /// Returns at least one socket address, with the families alternating.
    pub async fn resolve(self: &Arc<Self>, address: &Address, lookup_timeout: Duration) -> io::Result<Vec<SocketAddr>> {
        let addresses = match address.ip() {
            Some(ip) => vec![ip],
            None => self.resolve_name(address.host.to_string(), lookup_timeout).await?,
        };
        if addresses.is_empty() {
            return Err(io::Error::new(io::ErrorKind::NotFound, format!("{} has no address", address.host)));
        }
        if let Some(bypass) = self.bypass.get_bypass() {
            bypass.exclude_addresses(address.host.to_string(), addresses.clone()).await;
        }
        Ok(addresses.into_iter().map(|ip| (ip, address.port).into()).collect())
    }

    /// Makes every name be looked up again. The old answers still serve if that fails.
    pub fn expire_answers(&self) {
        let now = Instant::now();
        for entry in self.lock_entries().values_mut() {
            entry.answer.iter_mut().for_each(|(_, expiry)| *expiry = now);
            (entry.refresh, entry.generation) = (None, entry.generation + 1);
        }
    }

    /// Forgets the names without a running lookup if there are more than `max_count`.
    pub fn limit_answers(&self, max_count: usize) {
        let mut entries = self.lock_entries();
        if entries.len() > max_count {
            entries.retain(|_, entry| Arc::strong_count(&entry.thread_token) > 1);
        }
    }

    async fn resolve_name(self: &Arc<Self>, name: String, lookup_timeout: Duration) -> io::Result<Vec<IpAddr>> {
        let now = Instant::now();
        let (mut receiver, started_at) = {
            let mut entries = self.lock_entries();
            let entry = entries.entry(name.clone()).or_default();
            let previous = match entry.answer.clone() {
                Some((addresses, expiry)) if now < expiry => return Ok(addresses),
                answer => answer.map(|(addresses, _)| addresses).filter(|addresses| !addresses.is_empty()),
            };
            let running = entry.refresh.clone();
            match running.clone().filter(|(_, at)| previous.is_some() || now < *at + RESTART_INTERVAL) {
                Some(refresh) => refresh,
                None => match (self.start_lookup(name.clone(), entry), running) {
                    (Ok(receiver), _) => entry.refresh.insert((receiver, now)).clone(),
                    (Err(_), Some(refresh)) => refresh,
                    (Err(error), None) => return previous.ok_or(error),
                },
            }
        };
        let get_previous = || {
            let answer = self.lock_entries().get(&name)?.answer.clone();
            answer.map(|(addresses, _)| addresses).filter(|addresses| !addresses.is_empty())
        };
        loop {
            let has_result = receiver.borrow_and_update().is_some();
            let deadline = if get_previous().is_some() { started_at + REFRESH_TIMEOUT } else { now + lookup_timeout };
            if has_result || !matches!(timeout_at(deadline, receiver.changed()).await, Ok(Ok(()))) {
                break;
            }
        }
        let previous = get_previous();
        let authenticated = self.lock_entries().get(&name).and_then(|entry| entry.authenticated_address);
        let omitted = authenticated.filter(|it| previous.as_ref().is_none_or(|addresses| !addresses.contains(it)));
        match receiver.borrow().clone() {
            Some(Ok(addresses)) => Ok(addresses),
            Some(Err(error)) => {
                omitted.map(|it| vec![it]).or(previous).ok_or_else(|| io::Error::new(error.kind(), error))
            }
            // With a slow name server, the previous answer is also the only way to a peer that has moved.
            None => previous.map(|it| it.into_iter().chain(omitted).collect()).ok_or(io::ErrorKind::TimedOut.into()),
        }
    }

    /// The thread stores the answer itself, so that one that comes after the timeout serves the next caller.
    fn start_lookup(
        self: &Arc<Self>,
        name: String,
        entry: &Entry,
    ) -> io::Result<watch::Receiver<Option<LookupResult>>> {
        let running_count = Arc::strong_count(&entry.thread_token) - 1;
        let permit = (running_count > 0).then(|| self.repeat_permits.clone().try_acquire_owned().ok());
        if running_count >= MAX_LOOKUPS_PER_NAME || matches!(permit, Some(None)) {
            return Err(io::Error::new(io::ErrorKind::TimedOut, format!("earlier lookups of {name} have not ended")));
        }
        let (generation, thread_token, started_at) = (entry.generation, entry.thread_token.clone(), Instant::now());
        let (resolver, (sender, receiver)) = (self.clone(), watch::channel(None));
        std::thread::Builder::new().name("lookup".into()).spawn(move || {
            let set_interim_answer = |addresses: &[IpAddr]| {
                if let Some(entry) = resolver.lock_entries().get_mut(&name).filter(|it| it.generation == generation) {
                    entry.answer = Some((alternate_families(addresses), started_at));
                }
                sender.send_replace(None);
            };
            let result = (resolver.lookup)(&name, &set_interim_answer)
                .map(|it| (alternate_families(&it.addresses), Instant::now() + it.ttl));
            let mut entries = resolver.lock_entries();
            drop((thread_token, permit));
            let entry = entries.entry(name).or_default();
            entry.refresh.take_if(|(running, _)| running.same_channel(&sender.subscribe()));
            if let Some(answer) = result.as_ref().ok().filter(|_| entry.generation == generation) {
                entry.answer = Some(answer.clone());
            }
            sender.send_replace(Some(result.map(|(addresses, _)| addresses).map_err(Arc::new)));
        })?;
        Ok(receiver)
    }

    fn lock_entries(&self) -> MutexGuard<'_, HashMap<String, Entry>> {
        self.entries.lock().expect("no code panics while it holds the entries")
    }
}

/// RFC 8305, section 4: keeps the order within each family, and starts with the family of the first address.
fn alternate_families(addresses: &[IpAddr]) -> Vec<IpAddr> {
    let (preferred, others): (Vec<_>, Vec<_>) = addresses.iter().partition(|ip| ip.is_ipv4() == addresses[0].is_ipv4());
    (0..addresses.len()).flat_map(|index| [preferred.get(index), others.get(index)]).flatten().copied().collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn hung_lookups_have_a_bounded_number_of_threads_and_delay_no_other_name() {
        const HUNG_NAME_COUNT: usize = 30;
        let lock = Arc::new(tokio::sync::RwLock::new(()));
        let _guard = lock.clone().write_owned().await;
        let resolver = Resolver::new(move |name| {
            let _guard = name.starts_with("hung").then(|| lock.blocking_read());
            Ok(Answer { addresses: vec![[127, 0, 0, 1].into()], ttl: Duration::ZERO })
        });
        let count_threads =
            || resolver.lock_entries().values().map(|it| Arc::strong_count(&it.thread_token) - 1).sum::<usize>();
        for index in 0..HUNG_NAME_COUNT {
            for attempt in 0..10 {
                resolver.resolve_name(format!("hung-{index}"), RESTART_INTERVAL).await.unwrap_err();
                (attempt % 2 == 0).then(|| resolver.expire_answers());
            }
            assert!(count_threads() <= (index + 1) * MAX_LOOKUPS_PER_NAME);
        }
        assert_eq!(count_threads(), HUNG_NAME_COUNT + MAX_REPEATED_LOOKUPS);
        tokio::time::resume();
        resolver.resolve_name("other".into(), Duration::from_secs(60)).await.unwrap();
    }
}
