//! Looks up a target's name with its TTL, which the system resolver does not give.

use std::{
    collections::BTreeMap,
    io,
    net::{IpAddr, Ipv4Addr},
    sync::mpsc,
    time::{Duration, Instant},
};

use futures_util::{StreamExt, stream::FuturesOrdered};
use hickory_resolver::{
    Hosts, Resolver, TokioResolver,
    config::{NameServerConfig, ResolverConfig, ResolverOpts},
    net::NetError,
    proto::{
        op::Query,
        rr::{Name, RecordType},
    },
};
use parking_lot::Mutex;
use tokio::{
    runtime::Handle,
    time::{sleep, timeout},
};
use weir_transport::Answer;

/// Also the TTL of an answer that has none.
const MIN_TTL: Duration = Duration::from_secs(1);
const MAX_TTL: Duration = Duration::from_secs(300);
/// How long the addresses of one family wait for those of the other. Some servers never answer AAAA queries.
const IPV4_WAIT: Duration = Duration::from_secs(3);
const IPV6_WAIT: Duration = Duration::from_millis(500);
/// The head start of each search name over the next. Their timeouts overlap, and their results count in order.
const SEARCH_STAGGER: Duration = Duration::from_millis(25);

/// The last answer to each query, by absolute name. It stands in for a family whose query fails.
static LAST_ADDRESSES: Mutex<BTreeMap<(String, RecordType), Vec<IpAddr>>> = Mutex::new(BTreeMap::new());

enum SearchResult {
    Found(Answer),
    /// DNS says that no name of the search list has an address.
    Denied,
    /// DNS has not said whether this absolute name exists.
    Failed(String, NetError),
}

/// Blocks. The system's files are read each time, so that edits need no restart.
pub fn look_up_name(runtime: &Handle, name: &str) -> io::Result<Answer> {
    let (sender, receiver) = mpsc::channel();
    if !is_in_hosts_file(name)
        && let Ok(bytes) = std::fs::read("/etc/resolv.conf")
    {
        let config = resolv_conf::Config::parse_with_errors(&bytes).0;
        // Unlike `block_on`, a task cannot outlive the runtime's timers.
        let (names, sender) = (list_search_names(name, &config), sender.clone());
        runtime.spawn(async move { sender.send(query_dns(names, &config).await).is_ok() });
    }
    drop(sender);
    let answer = match receiver.recv().ok().flatten() {
        Some(SearchResult::Found(answer)) => answer,
        Some(SearchResult::Failed(_, NetError::Timeout)) => {
            return Err(io::Error::new(io::ErrorKind::TimedOut, "no DNS server answers"));
        }
        // The system may have other sources, such as mDNS. It searches no domain for an absolute name.
        Some(SearchResult::Failed(absolute_name, _)) => Answer::query_system(&absolute_name)?,
        Some(SearchResult::Denied) => {
            Answer::query_system(name).unwrap_or(Answer { addresses: Vec::new(), ttl: MIN_TTL })
        }
        None => Answer::query_system(name)?,
    };
    Ok(Answer { ttl: answer.ttl.clamp(MIN_TTL, MAX_TTL), ..answer })
}

/// For such a name the library would still ask DNS about the family that the file lacks.
fn is_in_hosts_file(name: &str) -> bool {
    let (mut hosts, bytes) = (Hosts::default(), std::fs::read("/etc/hosts").unwrap_or_default());
    let Some(((), name)) =
        hosts.read_hosts_conf(String::from_utf8_lossy(&bytes).as_bytes()).ok().zip(name.parse::<Name>().ok())
    else {
        return false;
    };
    let has_entry = |record_type| hosts.lookup_static_host(&Query::query(name.clone(), record_type)).is_some();
    has_entry(RecordType::A) || has_entry(RecordType::AAAA)
}

/// Returns the absolute names that `name` may mean, in the order of resolv.conf(5).
fn list_search_names(name: &str, config: &resolv_conf::Config) -> Vec<String> {
    if name.ends_with('.') {
        return vec![name.into()];
    }
    let mut domains: Vec<_> = config.get_last_search_or_domain().cloned().collect();
    if domains.is_empty() {
        domains.extend(config.get_system_domain());
    }
    let names = domains.iter().map(|domain| format!("{name}.{}.", domain.trim_end_matches('.')));
    let mut names: Vec<_> = names.filter(|name| !name.ends_with("..") && name.parse::<Name>().is_ok()).collect();
    let index = if name.matches('.').count() >= config.ndots as usize { 0 } else { names.len() };
    names.insert(index, format!("{name}."));
    names
}

/// The next name is another host, and the library's own search goes on to it after any error. As with glibc, silence
/// ends the search. So does a server's error, for a name that has had an address.
async fn query_dns(names: Vec<String>, config: &resolv_conf::Config) -> Option<SearchResult> {
    let (servers, has_ipv6) = (&NameServers::new(config).ok()?, !config.no_aaaa);
    let queries = names.into_iter().zip(0..).map(|(name, index)| async move {
        sleep(SEARCH_STAGGER * index).await;
        (servers.query_name(&name, has_ipv6).await, name)
    });
    let mut queries: FuturesOrdered<_> = queries.collect();
    while let Some((results, name)) = queries.next().await {
        let results = results?;
        let is_found = results.iter().any(has_addresses);
        let is_denied = results.iter().any(|result| result.as_ref().is_err_and(NetError::is_nx_domain));
        let is_ipv4_silent = is_unanswered(&results[0]);
        let (mut answer, mut failure) = (Answer { addresses: Vec::new(), ttl: MAX_TTL }, None);
        for (result, record_type) in results.into_iter().zip([RecordType::A, RecordType::AAAA]) {
            match result {
                Ok(family) => answer.ttl = answer.ttl.min(family.ttl),
                Err(error) if is_denied || error.is_no_records_found() => {}
                Err(error) if !is_found => failure = Some(error),
                Err(_) if record_type == RecordType::A => answer.ttl = MIN_TTL,
                Err(_) => {}
            }
            answer.addresses.extend(LAST_ADDRESSES.lock().get(&(name.clone(), record_type)).into_iter().flatten());
        }
        match failure {
            _ if is_found => return Some(SearchResult::Found(answer)),
            Some(error) if is_ipv4_silent || !answer.addresses.is_empty() => {
                return Some(SearchResult::Failed(name, error));
            }
            _ => {}
        }
    }
    Some(SearchResult::Denied)
}

/// The library would race the servers, and a fallback may have another view of a zone.
struct NameServers {
    resolvers: Vec<TokioResolver>,
    attempt_count: usize,
}

impl NameServers {
    fn new(config: &resolv_conf::Config) -> Result<Self, NetError> {
        let mut addresses: Vec<_> = config.nameservers.iter().map(IpAddr::from).collect();
        if addresses.is_empty() {
            // The default of resolv.conf(5).
            addresses.push(Ipv4Addr::LOCALHOST.into());
        }
        let mut options = ResolverOpts::default();
        (options.timeout, options.attempts) = (Duration::from_secs(config.timeout.max(1).into()), 0);
        options.edns0 = config.edns0;
        let attempt_count = config.attempts.max(1) as usize;
        let resolvers = addresses.into_iter().map(|address| {
            let config = ResolverConfig::from_parts(None, Vec::new(), vec![NameServerConfig::udp_and_tcp(address)]);
            Resolver::builder_with_config(config, Default::default()).with_options(options.clone()).build()
        });
        Ok(Self { resolvers: resolvers.collect::<Result<_, _>>()?, attempt_count })
    }

    /// Returns the results of the first server that knows, for both families.
    async fn query_name(&self, name: &str, has_ipv6: bool) -> Option<Vec<Result<Answer, NetError>>> {
        let mut last_reply = vec![Err(NetError::Timeout)];
        for _ in 0..self.attempt_count {
            for resolver in &self.resolvers {
                let results = match has_ipv6 {
                    true => query_both_families(resolver, name).await?.into(),
                    false => vec![query_family(resolver.clone(), name.into(), RecordType::A).await],
                };
                let is_denied = results[0].as_ref().is_err_and(NetError::is_nx_domain)
                    || results.iter().all(|result| result.as_ref().is_err_and(NetError::is_no_records_found));
                if is_denied || results.iter().any(has_addresses) {
                    return Some(results);
                } else if !results.iter().all(is_unanswered) {
                    last_reply = results;
                }
            }
            if !last_reply.iter().any(is_unanswered) {
                break;
            }
        }
        Some(last_reply)
    }
}

/// Returns the results for A and AAAA. A query that is too late goes on, and its answer serves the next lookup.
async fn query_both_families(resolver: &TokioResolver, name: &str) -> Option<[Result<Answer, NetError>; 2]> {
    let [mut ipv4, mut ipv6] = [RecordType::A, RecordType::AAAA]
        .map(|record_type| tokio::spawn(query_family(resolver.clone(), name.into(), record_type)));
    let (first, is_ipv4_first) = tokio::select! {
        result = &mut ipv4 => (result.ok()?, true),
        result = &mut ipv6 => (result.ok()?, false),
    };
    let (other, wait) = if is_ipv4_first { (ipv6, IPV6_WAIT) } else { (ipv4, IPV4_WAIT) };
    let is_decided = has_addresses(&first) || first.as_ref().is_err_and(NetError::is_nx_domain);
    let second = timeout(if is_decided { wait } else { Duration::MAX }, other).await;
    let second = second.unwrap_or(Ok(Err(NetError::Timeout))).ok()?;
    Some(if is_ipv4_first { [first, second] } else { [second, first] })
}

async fn query_family(resolver: TokioResolver, name: String, record_type: RecordType) -> Result<Answer, NetError> {
    let result = resolver.lookup(name.as_str(), record_type).await.map(|lookup| Answer {
        addresses: lookup.answers().iter().filter_map(|record| record.data.ip_addr()).collect(),
        ttl: lookup.valid_until().saturating_duration_since(Instant::now()),
    });
    match &result {
        Ok(answer) => LAST_ADDRESSES.lock().insert((name, record_type), answer.addresses.clone()),
        Err(error) if error.is_no_records_found() => LAST_ADDRESSES.lock().remove(&(name, record_type)),
        Err(_) => None,
    };
    result
}

fn has_addresses(result: &Result<Answer, NetError>) -> bool {
    result.as_ref().is_ok_and(|answer| !answer.addresses.is_empty())
}

fn is_unanswered(result: &Result<Answer, NetError>) -> bool {
    !matches!(result, Ok(_) | Err(NetError::Dns(_)))
}
