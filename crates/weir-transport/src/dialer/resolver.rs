//! Addresses and their resolution.

use std::{
    collections::HashMap,
    fmt, io,
    net::{IpAddr, SocketAddr, ToSocketAddrs},
    sync::{Arc, Mutex, MutexGuard},
    time::Duration,
};

use tokio::{
    sync::watch,
    time::{Instant, timeout_at},
};
use url::Host;

/// How long to wait for a lookup when an earlier answer is known.
const REFRESH_TIMEOUT: Duration = Duration::from_secs(1);
/// Without an earlier answer, a lookup this old gets a second one, since it may have started on another network.
const RESTART_INTERVAL: Duration = Duration::from_secs(5);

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

type DiscardAnswer = Box<dyn Fn() + Send + Sync>;
type Lookup = dyn Fn(&str, DiscardAnswer) -> io::Result<Answer> + Send + Sync;
type LookupResult = Result<Vec<IpAddr>, Arc<io::Error>>;

/// Keeps each name's answer for its TTL, and beyond that while lookups fail or hang.
///
/// A lookup blocks a thread of its own, which all callers for that name share. In the runtime's blocking pool, hung
/// lookups would hold up unrelated work.
pub struct Resolver {
    lookup: Box<Lookup>,
    entries: Mutex<HashMap<String, Entry>>,
}

#[derive(Default)]
struct Entry {
    /// With its expiry.
    answer: Option<(Vec<IpAddr>, Instant)>,
    /// The lookup in progress, and its start.
    refresh: Option<(watch::Receiver<Option<LookupResult>>, Instant)>,
    /// Counts the calls of [`Resolver::expire_answers`]. The answer of a lookup from before one is not stored.
    generation: u64,
}

impl Resolver {
    pub fn new(lookup: impl Fn(&str) -> io::Result<Answer> + Send + Sync + 'static) -> Arc<Self> {
        Self::with_discard(move |name, _| lookup(name))
    }

    /// `lookup` calls its second argument as soon as it knows that the previous answer is invalid. That answer then
    /// serves no caller, even if the lookup goes on to fail or hang.
    pub fn with_discard(
        lookup: impl Fn(&str, DiscardAnswer) -> io::Result<Answer> + Send + Sync + 'static,
    ) -> Arc<Self> {
        Arc::new(Self { lookup: Box::new(lookup), entries: Mutex::default() })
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

    async fn resolve_name(self: &Arc<Self>, name: String, lookup_timeout: Duration) -> io::Result<Vec<IpAddr>> {
        let now = Instant::now();
        let (mut receiver, started_at) = {
            let mut entries = self.lock_entries();
            let entry = entries.entry(name.clone()).or_default();
            let previous = match entry.answer.clone() {
                Some((addresses, expiry)) if now < expiry => return Ok(addresses),
                answer => answer.map(|(addresses, _)| addresses).filter(|addresses| !addresses.is_empty()),
            };
            let running = entry.refresh.take().filter(|(_, at)| previous.is_some() || now < *at + RESTART_INTERVAL);
            let refresh =
                running.map_or_else(|| self.start_lookup(name.clone(), entry.generation).map(|it| (it, now)), Ok)?;
            entry.refresh.insert(refresh).clone()
        };
        let get_previous = || {
            let answer = self.lock_entries().get(&name)?.answer.clone();
            answer.map(|(addresses, _)| addresses).filter(|addresses| !addresses.is_empty())
        };
        if get_previous().is_some() {
            let _ = timeout_at(started_at + REFRESH_TIMEOUT, receiver.wait_for(Option::is_some)).await;
        }
        // The lookup may have discarded the previous answer meanwhile.
        let previous = get_previous();
        if previous.is_none() {
            let _ = timeout_at(now + lookup_timeout, receiver.wait_for(Option::is_some)).await;
        }
        match receiver.borrow().clone() {
            Some(Ok(addresses)) => Ok(addresses),
            Some(Err(error)) => previous.ok_or_else(|| io::Error::new(error.kind(), error)),
            None => previous.ok_or(io::ErrorKind::TimedOut.into()),
        }
    }

    /// The thread stores the answer itself, so that one that comes after the timeout serves the next caller.
    fn start_lookup(
        self: &Arc<Self>,
        name: String,
        generation: u64,
    ) -> io::Result<watch::Receiver<Option<LookupResult>>> {
        let (resolver, (sender, receiver)) = (self.clone(), watch::channel(None));
        let (owner, key) = (self.clone(), name.clone());
        let discard_answer = Box::new(move || {
            if let Some(entry) = owner.lock_entries().get_mut(&key).filter(|entry| entry.generation == generation) {
                entry.answer = None;
            }
        });
        std::thread::Builder::new().name("lookup".into()).spawn(move || {
            let result = (resolver.lookup)(&name, discard_answer)
                .map(|it| (alternate_families(&it.addresses), Instant::now() + it.ttl));
            let mut entries = resolver.lock_entries();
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
