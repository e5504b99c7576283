//! Looks up a target's name with `getaddrinfo`, and keeps a DNS failure from leading to another host.
//!
//! After some failures, `getaddrinfo` continues with the next search domain or source, where the name may belong to
//! another host. So each name is bound to the search name that resolved it, and passes to a later one only once DNS
//! has denied that.

use std::{
    collections::HashMap,
    io,
    net::IpAddr,
    sync::mpsc,
    thread,
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use weir_transport::Answer;

use super::{
    ConnectError,
    system_resolver::{Family, Host, is_denied_by_dns, list_search_names, query_system},
};

/// `getaddrinfo` gives no TTL. With this one, an answer is hardly older than that of any other program.
const TTL: Duration = Duration::from_secs(1);
/// A hosts file that is being rewritten lacks its entries for a moment.
const HOSTS_REWRITE_DELAY: Duration = Duration::from_millis(250);
/// The lowest timeout of resolv.conf(5). A query that fails sooner has had a reply.
const MIN_QUERY_TIMEOUT: Duration = Duration::from_secs(1);

/// The source of a name's last answer.
#[derive(Clone)]
enum Binding {
    HostsFile,
    /// An absolute name, and its last answer.
    SearchName(String, Host),
}

#[derive(Default)]
pub struct TargetLookup {
    bindings: Mutex<HashMap<String, Binding>>,
}

impl TargetLookup {
    /// Forgets arbitrary names beyond `max_count`.
    pub fn limit_bindings(&self, max_count: usize) {
        let mut bindings = self.bindings.lock();
        let excess_count = bindings.len().saturating_sub(max_count);
        bindings.extract_if(|_, _| true).take(excess_count).for_each(drop);
    }

    /// Like [`Self::look_up_name`], without the search domains for a `name` with a dot. They would turn a name that does
    /// not exist into that of another host.
    pub fn look_up_full_name(&self, name: &str, set_interim_answer: impl Fn(&[IpAddr]) + Sync) -> io::Result<Answer> {
        if !name.contains('.') || !self.read_listed_addresses(name)?.is_empty() {
            return self.look_up_name(name, set_interim_answer);
        }
        if self.bindings.lock().remove(name).is_some() {
            set_interim_answer(&[]);
        }
        self.look_up_name(&format!("{name}."), set_interim_answer)
    }

    fn read_listed_addresses(&self, name: &str) -> io::Result<Vec<IpAddr>> {
        let addresses = read_hosts_file(name)?;
        if addresses.is_empty() && matches!(self.bindings.lock().get(name), Some(Binding::HostsFile)) {
            thread::sleep(HOSTS_REWRITE_DELAY);
            return read_hosts_file(name);
        }
        Ok(addresses)
    }

    /// Blocks. Calls `set_interim_answer` as soon as the source of the previous answer has another one, or none.
    pub fn look_up_name(&self, name: &str, set_interim_answer: impl Fn(&[IpAddr]) + Sync) -> io::Result<Answer> {
        let previous = self.bindings.lock().get(name).cloned();
        let listed_addresses = self.read_listed_addresses(name)?;
        let search_names = list_search_names(name);
        let remove_binding = || {
            self.bindings.lock().remove(name);
            set_interim_answer(&[]);
        };
        let mut bound_host = None;
        match previous.filter(|_| listed_addresses.is_empty()) {
            Some(Binding::HostsFile) => remove_binding(),
            // An edit of the search list ends the binding, and keeps the answer until there is another.
            Some(Binding::SearchName(search_name, host)) => {
                if let Some(index) = search_names.iter().position(|it| *it == search_name) {
                    bound_host = refresh_host(&search_names, index, &host);
                    match &bound_host {
                        Some(bound_host) => set_interim_answer(&bound_host.host.addresses),
                        None => remove_binding(),
                    }
                }
            }
            None => {}
        }
        let is_listed = |host: &Host| host.addresses.iter().any(|address| listed_addresses.contains(address));
        let result = match bound_host {
            Some(_) => query_system(name, None),
            None => query_with_ipv4_fallback(name, &search_names, &set_interim_answer),
        };
        let (index, host) = match (bound_host, result) {
            (Some(bound_host), result) => bound_host.select_host(&search_names, result.ok().flatten()),
            (None, Ok(Some(host))) if is_listed(&host) => {
                self.bindings.lock().insert(name.into(), Binding::HostsFile);
                return Ok(Answer { addresses: host.addresses, ttl: TTL });
            }
            (None, Ok(Some(host))) => (select_first_binding(name, &search_names, &host)?, host),
            (None, result) => (None, result?.unwrap_or_default()),
        };
        let (answer, mut bindings) = (Answer { addresses: host.addresses.clone(), ttl: TTL }, self.bindings.lock());
        match index {
            Some(index) => bindings.insert(name.into(), Binding::SearchName(search_names[index].clone(), host)),
            None => bindings.remove(name),
        };
        Ok(answer)
    }
}

/// Some servers never answer AAAA queries, and `getaddrinfo` then takes 15 s. The IPv4 addresses serve meanwhile, unless
/// an earlier search name may have an IPv6 address.
fn query_with_ipv4_fallback(
    name: &str,
    search_names: &[String],
    set_interim_answer: &(impl Fn(&[IpAddr]) + Sync),
) -> io::Result<Option<Host>> {
    thread::scope(|scope| {
        let (_guard, completion) = mpsc::channel::<()>();
        let query_ipv4 = move || {
            if completion.recv_timeout(MIN_QUERY_TIMEOUT) == Err(mpsc::RecvTimeoutError::Timeout)
                && let Ok(Some(host)) = query_system(name, Some(Family::Ipv4))
                && let Source::SearchName(index) = find_source(search_names, &host)
                && search_names[..index].iter().all(|name| is_denied_by_dns(name, Family::Ipv6))
            {
                set_interim_answer(&host.addresses);
            }
        };
        // Without the thread, the answer only comes later.
        let _ = thread::Builder::new().name("lookup".into()).spawn_scoped(scope, query_ipv4);
        query_system(name, None)
    })
}

/// What the search name at `index` resolves to.
struct BoundHost {
    index: usize,
    host: Host,
    /// A query has failed, and its family has its previous addresses.
    is_stale: bool,
}

/// Returns `None` if DNS denies all addresses of `previous`. Each family has its own query, because `getaddrinfo` hides
/// the failure of one behind the answer for the other.
fn refresh_host(search_names: &[String], index: usize, previous: &Host) -> Option<BoundHost> {
    let (search_name, mut is_stale) = (&search_names[index], false);
    let mut host = Host { canonical_name: previous.canonical_name.clone(), addresses: Vec::new() };
    for family in Family::ALL.into_iter().filter(|&family| previous.has_family(family)) {
        let is_denied = || {
            is_denied_by_dns(search_name, family)
                || (previous.canonical_name != *search_name && is_denied_by_dns(&previous.canonical_name, family))
        };
        match query_system(search_name, Some(family)) {
            Ok(Some(current)) => {
                host.canonical_name = current.canonical_name;
                host.addresses.extend(current.addresses);
            }
            Ok(None) if is_denied() => {}
            _ => {
                is_stale = true;
                host.addresses.extend(previous.select_addresses(family));
            }
        }
    }
    (!host.addresses.is_empty()).then_some(BoundHost { index, host, is_stale })
}

impl BoundHost {
    /// Returns `system_host` with the index of its search name, unless a failure may have led the system to it.
    fn select_host(self, search_names: &[String], system_host: Option<Host>) -> (Option<usize>, Host) {
        let Some(mut host) = system_host else { return (Some(self.index), self.host) };
        if host.canonical_name == self.host.canonical_name {
            for family in Family::ALL {
                if !host.has_family(family) {
                    host.addresses.extend(self.host.select_addresses(family));
                }
            }
            return (Some(self.index), host);
        }
        match find_source(search_names, &host) {
            Source::SearchName(index) if index <= self.index => (Some(index), host),
            Source::Other if !self.is_stale => (None, host),
            _ => (Some(self.index), self.host),
        }
    }
}

/// Returns the index of the search name of `host`. Fails if the system found it only because no server has answered
/// for `name` itself, after which glibc tries the search domains.
fn select_first_binding(name: &str, search_names: &[String], host: &Host) -> io::Result<Option<usize>> {
    let Source::SearchName(index) = find_source(search_names, host) else { return Ok(None) };
    if index > 0 && search_names[0].strip_suffix('.') == Some(name) {
        let started_at = Instant::now();
        if !is_denied_by_dns(&search_names[0], Family::Ipv4) && started_at.elapsed() >= MIN_QUERY_TIMEOUT {
            let message = format!("no DNS server answers for {name}, and {} may be another host", search_names[index]);
            return Err(io::Error::new(io::ErrorKind::TimedOut, message));
        }
    }
    Ok(Some(index))
}

enum Source {
    /// With its index.
    SearchName(usize),
    /// No search name resolves to the host, so a source such as NIS has it.
    Other,
    /// A query has failed.
    Unknown,
}

fn find_source(search_names: &[String], host: &Host) -> Source {
    if let Some(index) = search_names.iter().position(|name| *name == host.canonical_name) {
        return Source::SearchName(index);
    }
    // `getaddrinfo` names only the target of an alias.
    let family = if host.has_family(Family::Ipv4) { Family::Ipv4 } else { Family::Ipv6 };
    let mut source = Source::Other;
    for (index, search_name) in search_names.iter().enumerate() {
        match query_system(search_name, Some(family)) {
            Ok(Some(other)) if other.canonical_name == host.canonical_name => return Source::SearchName(index),
            Ok(Some(_)) => {}
            Ok(None) if is_denied_by_dns(search_name, family) => {}
            _ => source = Source::Unknown,
        }
    }
    source
}

/// Returns the addresses that the hosts file lists for `name`. They only identify the source of the system's answer.
///
/// Fails for a shortage of descriptors or memory, which `getaddrinfo` may report like a name that does not exist.
fn read_hosts_file(name: &str) -> io::Result<Vec<IpAddr>> {
    let bytes = match std::fs::read("/etc/hosts").map_err(ConnectError::from) {
        Err(ConnectError::Shortage(error)) => return Err(error),
        result => result.unwrap_or_default(),
    };
    let find_address = |line: &str| {
        let mut words = line.split('#').next()?.split_ascii_whitespace();
        words.next()?.parse().ok().filter(|_| words.any(|word| word.eq_ignore_ascii_case(name)))
    };
    Ok(String::from_utf8_lossy(&bytes).lines().filter_map(find_address).collect())
}
