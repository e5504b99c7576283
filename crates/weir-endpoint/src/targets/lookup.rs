//! Looks up a target's name with its TTL, which the system resolver does not give.

use std::{
    collections::BTreeMap,
    io,
    net::{IpAddr, Ipv4Addr, UdpSocket},
    process::Command,
    sync::{Arc, OnceLock, mpsc},
    time::Duration,
};

use futures_util::{StreamExt, stream::FuturesOrdered};
use hickory_resolver::{
    ConnectionProvider, Hosts, PoolContext, TlsConfig,
    config::{ConnectionConfig, ResolverOpts},
    net::{DnsError, DnsHandle, NetError, NoRecords, xfer::FirstAnswer},
    proto::{
        op::{DnsRequestOptions, DnsResponse, Query, ResponseCode},
        rr::{Name, RData, RecordType},
    },
};
use parking_lot::Mutex;
use tokio::{
    runtime::Handle,
    time::{sleep, timeout},
};
use weir_transport::Answer;

use super::{ConnectError, scoped_runtime::ScopedRuntime};

/// Also the TTL of an answer that has none.
const MIN_TTL: Duration = Duration::from_secs(1);
const MAX_TTL: Duration = Duration::from_secs(300);
/// How long the addresses of one family wait for those of the other. Some servers never answer AAAA queries.
const IPV4_WAIT: Duration = Duration::from_secs(3);
const IPV6_WAIT: Duration = Duration::from_millis(500);
/// The head start of each search name over the next. Their timeouts overlap, and their results count in order.
const SEARCH_STAGGER: Duration = Duration::from_millis(25);
const HOSTS_POLL_INTERVAL: Duration = Duration::from_millis(250);
/// The queries for one family, if the responses have an alias without its addresses.
const MAX_ALIAS_QUERY_COUNT: usize = 8;
const UNRESOLVED_ALIAS: &str = "the name is an alias that cannot be resolved";
/// The default of resolv.conf(5).
const DEFAULT_SERVER: Ipv4Addr = Ipv4Addr::LOCALHOST;
const DNS_PORT: u16 = 53;
/// On loopback, a closed port refuses at once.
const REFUSAL_TIMEOUT: Duration = Duration::from_millis(50);

/// The last answer to each query, by absolute name. It stands in for a family whose query fails.
static LAST_ADDRESSES: Mutex<BTreeMap<(String, RecordType), Vec<IpAddr>>> = Mutex::new(BTreeMap::new());
/// The source of each target's last answer, unless only the system resolver knows it.
static ANSWER_SOURCES: Mutex<BTreeMap<String, Option<AnswerSource>>> = Mutex::new(BTreeMap::new());

#[derive(Clone, PartialEq, Eq)]
enum AnswerSource {
    /// The other sources that precede DNS have no variant, because `getent` reports their outage like a removal.
    HostsFile,
    /// With the absolute name.
    Dns(String),
}

enum SearchResult {
    /// With the absolute name.
    Found(String, Answer),
    /// DNS says that no name of the search list has an address, up to the first alias.
    Denied,
    /// DNS has not said whether this absolute name exists.
    Failed(String, NetError),
}

/// The position of DNS among the `hosts` sources of nsswitch.conf(5).
#[derive(Debug, PartialEq, Eq)]
enum DnsPriority {
    /// Apart from the hosts file and the sources for this machine and its link.
    First,
    /// After these space-separated sources, which may have any name, such as NIS or LDAP.
    Later(String),
    Unused,
}

/// Blocks. The system's files are read each time, so that edits need no restart.
///
/// Calls `discard_answer` if the source of the previous answer no longer has the name.
pub fn look_up_name(
    runtime: &Handle,
    name: &str,
    discard_answer: impl Fn() + Send + Sync + 'static,
) -> io::Result<Answer> {
    let (sender, receiver) = mpsc::channel();
    let dns_priority = parse_dns_priority(&read_system_file("/etc/nsswitch.conf")?.unwrap_or_default());
    let mut has_hosts_entry = is_in_hosts_file(name)?;
    let is_listed = has_hosts_entry || is_in_earlier_source(name, &dns_priority)?;
    let previous_source = ANSWER_SOURCES.lock().get(name).cloned().flatten();
    let is_entry_removed = !has_hosts_entry && previous_source == Some(AnswerSource::HostsFile);
    if is_entry_removed {
        discard_answer();
    }
    if !is_listed
        && dns_priority != DnsPriority::Unused
        && name.parse::<Name>().is_ok_and(|name| !name.is_localhost())
        && let Some(bytes) = read_system_file("/etc/resolv.conf")?
        && let config = parse_config(&[bytes, format_environment_lines().into()].concat())
        && (!config.nameservers.is_empty() || !is_default_server_absent())
    {
        // Unlike `block_on`, a task cannot outlive the runtime's timers.
        let (name, sender) = (name.to_owned(), sender.clone());
        runtime.spawn(
            async move { sender.send(query_dns(&name, &config, previous_source, discard_answer).await).is_ok() },
        );
    }
    drop(sender);
    let result = loop {
        match receiver.recv_timeout(HOSTS_POLL_INTERVAL) {
            // A file that is being rewritten lacks its entries for a moment.
            Err(mpsc::RecvTimeoutError::Timeout) if is_entry_removed && is_in_hosts_file(name)? => {
                has_hosts_entry = true;
                break None;
            }
            Err(mpsc::RecvTimeoutError::Timeout) => {}
            result => break result.ok().flatten(),
        }
    };
    let source = match &result {
        Some(SearchResult::Found(name, _) | SearchResult::Failed(name, _)) => Some(AnswerSource::Dns(name.clone())),
        _ => has_hosts_entry.then_some(AnswerSource::HostsFile),
    };
    let answer = match result {
        Some(SearchResult::Found(_, answer)) => answer,
        // The system may have other sources, such as mDNS. It searches no domain for an absolute name.
        Some(SearchResult::Failed(absolute_name, NetError::Timeout)) => Answer::query_system(&absolute_name)
            .map_err(|_| io::Error::new(io::ErrorKind::TimedOut, "no DNS server answers"))?,
        Some(SearchResult::Failed(absolute_name, _)) => Answer::query_system(&absolute_name)?,
        None if dns_priority != DnsPriority::Unused => Answer::query_system(name)?,
        Some(SearchResult::Denied) | None => {
            Answer::query_system(name).unwrap_or(Answer { addresses: Vec::new(), ttl: MIN_TTL })
        }
    };
    ANSWER_SOURCES.lock().insert(name.into(), source);
    Ok(Answer { ttl: answer.ttl.clamp(MIN_TTL, MAX_TTL), ..answer })
}

/// `getaddrinfo` cannot select sources. It would continue with DNS, and wait for the timeouts of unanswered queries.
fn is_in_earlier_source(name: &str, dns_priority: &DnsPriority) -> io::Result<bool> {
    let DnsPriority::Later(sources) = dns_priority else { return Ok(false) };
    let output = Command::new("getent").args(["-s", &format!("hosts:{sources}"), "--", "ahosts", name]).output();
    Ok(check_shortage(output)?.is_some_and(|output| output.status.success()))
}

fn read_system_file(path: &str) -> io::Result<Option<Vec<u8>>> {
    check_shortage(std::fs::read(path))
}

/// An error means that the file or program is unavailable, unless it is a shortage of descriptors or memory.
fn check_shortage<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result.map_err(ConnectError::from) {
        Err(ConnectError::Shortage(error)) => Err(error),
        result => Ok(result.ok()),
    }
}

fn parse_dns_priority(bytes: &[u8]) -> DnsPriority {
    const LOCAL_SOURCE_PREFIXES: [&str; 4] = ["files", "myhostname", "mymachines", "mdns"];
    let text = String::from_utf8_lossy(bytes);
    let mut entries = text.lines().filter_map(|line| line.split('#').next()?.split_once(':'));
    let Some((_, entry)) = entries.rfind(|(database, _)| database.trim() == "hosts") else { return DnsPriority::First };
    // Brackets enclose the actions.
    let sources: Vec<_> = entry.split(['[', ']']).step_by(2).flat_map(str::split_whitespace).collect();
    let is_local = |source: &&str| LOCAL_SOURCE_PREFIXES.iter().any(|prefix| source.starts_with(prefix));
    let Some(index) = sources.iter().position(|source| ["dns", "resolve"].contains(source)) else {
        return DnsPriority::Unused;
    };
    let earlier_sources: Vec<_> = sources[..index].iter().copied().filter(|source| !is_local(source)).collect();
    if earlier_sources.is_empty() { DnsPriority::First } else { DnsPriority::Later(earlier_sources.join(" ")) }
}

/// Returns the lines that have the effect of `LOCALDOMAIN` and `RES_OPTIONS` at the end of resolv.conf.
fn format_environment_lines() -> String {
    let domains = std::env::var("LOCALDOMAIN").map(|it| if it.trim().is_empty() { ".".into() } else { it });
    format!("\nsearch {}\noptions {}", domains.unwrap_or_default(), std::env::var("RES_OPTIONS").unwrap_or_default())
}

/// Omits the lines that glibc ignores and the parser would accept.
fn parse_config(bytes: &[u8]) -> resolv_conf::Config {
    let is_effective = |line: &&str| {
        let (keyword, values) = line.split_once([' ', '\t']).unwrap_or_default();
        let first_value = values.split([' ', '\t']).find(|value| !value.is_empty());
        !keyword.is_empty()
            && first_value
                .is_some_and(|value| keyword != "nameserver" || value.parse::<resolv_conf::ScopedIp>().is_ok())
    };
    let text = String::from_utf8_lossy(bytes);
    resolv_conf::Config::parse_with_errors(
        text.split('\n').filter(is_effective).collect::<Vec<_>>().join("\n").as_bytes(),
    )
    .0
}

/// The library would wait for its timeouts, because it does not notice a closed port.
fn is_default_server_absent() -> bool {
    const ROOT_QUERY: &[u8] = b"\0\0\x01\0\0\x01\0\0\0\0\0\0\0\0\x01\0\x01";
    let send_query = || {
        let socket = UdpSocket::bind((DEFAULT_SERVER, 0))?;
        socket.connect((DEFAULT_SERVER, DNS_PORT))?;
        socket.set_read_timeout(Some(REFUSAL_TIMEOUT))?;
        socket.send(ROOT_QUERY)?;
        socket.recv(&mut [0])
    };
    send_query().is_err_and(|error| error.kind() == io::ErrorKind::ConnectionRefused)
}

/// For such a name the library would still ask DNS about the family that the file lacks.
fn is_in_hosts_file(name: &str) -> io::Result<bool> {
    let (mut hosts, bytes) = (Hosts::default(), read_system_file("/etc/hosts")?.unwrap_or_default());
    let Some(((), name)) =
        hosts.read_hosts_conf(String::from_utf8_lossy(&bytes).as_bytes()).ok().zip(name.parse::<Name>().ok())
    else {
        return Ok(false);
    };
    let has_entry = |record_type| hosts.lookup_static_host(&Query::query(name.clone(), record_type)).is_some();
    Ok(has_entry(RecordType::A) || has_entry(RecordType::AAAA))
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
    let (absolute_name, dot_count) = (format!("{name}."), name.matches('.').count());
    let append_domain = |domain: &String| match domain.trim_end_matches('.') {
        "" => absolute_name.clone(),
        domain => format!("{name}.{domain}."),
    };
    let first = (dot_count >= config.ndots as usize).then(|| absolute_name.clone());
    let last = (dot_count > 0 || domains.is_empty() || !config.no_tld_query).then(|| absolute_name.clone());
    let mut names = Vec::new();
    for name in first.into_iter().chain(domains.iter().map(append_domain)).chain(last) {
        if !names.contains(&name) && (name == absolute_name || name.parse::<Name>().is_ok()) {
            names.push(name);
        }
    }
    names
}

/// The next name is another host, and the library's own search goes on to it after any error. As with glibc, silence
/// or an alias ends the search. So does a server's error, for a name that has had an address. After a domain's error
/// other than SERVFAIL, glibc accepts only `target_name` itself. The name of `previous_source` stays acceptable too.
async fn query_dns(
    target_name: &str,
    config: &resolv_conf::Config,
    previous_source: Option<AnswerSource>,
    discard_answer: impl Fn(),
) -> Option<SearchResult> {
    let (servers, has_ipv6) = (&NameServers::new(config).ok()?, !config.no_aaaa);
    let queries = list_search_names(target_name, config).into_iter().zip(0..).map(|(name, index)| async move {
        sleep(SEARCH_STAGGER * index).await;
        (servers.query_name(&name, has_ipv6).await, name)
    });
    let mut queries: FuturesOrdered<_> = queries.collect();
    let (unexpanded_name, mut is_domain_refused) = (format!("{target_name}."), false);
    while let Some((results, name)) = queries.next().await {
        let results = results?;
        let is_found = results.iter().any(has_addresses);
        let is_denied = results.iter().any(|result| result.as_ref().is_err_and(NetError::is_nx_domain));
        let is_previous_source = previous_source == Some(AnswerSource::Dns(name.clone()));
        let has_negative_reply = results.iter().any(|result| result.as_ref().is_err_and(NetError::is_no_records_found));
        let is_acceptable = !is_domain_refused || name == unexpanded_name || is_previous_source;
        is_domain_refused |= name != unexpanded_name && !has_negative_reply && is_refused(&results[0]);
        let is_ipv4_silent = is_unanswered(&results[0]);
        let is_alias = results.iter().any(|result| is_dangling_alias(result, &name));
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
        if is_previous_source && has_negative_reply && answer.addresses.is_empty() {
            discard_answer();
        }
        match failure {
            _ if !is_acceptable => {}
            _ if is_found => return Some(SearchResult::Found(name, answer)),
            Some(error) if is_ipv4_silent || is_alias || !answer.addresses.is_empty() => {
                return Some(SearchResult::Failed(name, error));
            }
            _ if is_alias => break,
            _ => {}
        }
    }
    Some(SearchResult::Denied)
}

/// Queries one server. The library's resolver would omit the flags of a response without records, and answer for
/// special-use zones (RFC 6761) by itself, whereas glibc asks the server.
#[derive(Clone)]
struct ServerResolver {
    address: IpAddr,
    runtime: ScopedRuntime,
    context: Arc<PoolContext>,
    is_tcp_only: bool,
}

/// The state that the queries for one search name share, across servers and families.
struct NameLookup {
    absolute_name: String,
    /// The target of the first alias that a server returned and could not resolve. A later server's addresses count only
    /// if its aliases lead through that target too, because another view may have another host under either name.
    unresolved_target: OnceLock<Name>,
}

impl ServerResolver {
    async fn query_addresses(&self, lookup: &NameLookup, record_type: RecordType) -> Result<Answer, NetError> {
        let (mut name, mut ttl) = (lookup.absolute_name.parse::<Name>()?, MAX_TTL);
        let mut missing_target = lookup.unresolved_target.get().filter(|target| **target != name);
        for query_index in 0..MAX_ALIAS_QUERY_COUNT {
            let query = Query::query(name.clone(), record_type);
            let records = match self.send_query(&query).await.and_then(|response| Ok(check_response(response)?)) {
                Err(error) if query_index > 0 && !error.is_no_records_found() => break,
                // The library accepts such a response if it has an alias.
                Ok(response) if response.response_code == ResponseCode::NXDomain => {
                    return Err(NoRecords::new(query, ResponseCode::NXDomain).into());
                }
                response => response?.into_message().answers,
            };
            for record in &records {
                ttl = ttl.min(Duration::from_secs(record.ttl.into()));
                if let RData::CNAME(alias) = &record.data
                    && record.name == name
                {
                    name = alias.0.clone();
                    missing_target.take_if(|target| **target == name);
                }
            }
            let matches = records.iter().filter(|record| record.name == name && record.record_type() == record_type);
            let addresses: Vec<_> = matches.filter_map(|record| record.data.ip_addr()).collect();
            if !addresses.is_empty() {
                if missing_target.is_some() {
                    break;
                }
                return Ok(Answer { addresses, ttl });
            } else if records.iter().all(|record| record.record_type() != RecordType::CNAME) {
                return Err(NoRecords::new(query, ResponseCode::NoError).into());
            }
        }
        lookup.unresolved_target.get_or_init(|| name);
        Err(NetError::Message(UNRESOLVED_ALIAS))
    }

    async fn send_query(&self, query: &Query) -> Result<DnsResponse, NetError> {
        let mut options = DnsRequestOptions::default();
        options.use_edns = self.context.options.edns0;
        for config in (!self.is_tcp_only).then(ConnectionConfig::udp).into_iter().chain([ConnectionConfig::tcp()]) {
            let exchange = async {
                let connection = self.runtime.new_connection(self.address, &config, &self.context)?.await?;
                connection.lookup(query.clone(), options).first_answer().await
            };
            let response = timeout(self.context.options.timeout, exchange).await.unwrap_or(Err(NetError::Timeout))?;
            if !response.truncation {
                return Ok(response);
            }
        }
        Err(NetError::Truncated)
    }
}

/// An empty response from a lame server, which is neither authoritative nor recursive, denies nothing. glibc treats it
/// as a refusal, or continues the search if it has additional records.
fn check_response(response: DnsResponse) -> Result<DnsResponse, DnsError> {
    let is_empty = response.response_code == ResponseCode::NoError && response.answers.is_empty();
    let is_lame = is_empty && !response.authoritative && !response.recursion_available;
    if is_lame && response.additionals.is_empty() && response.edns.is_none() {
        Err(DnsError::ResponseCode(ResponseCode::Refused))
    } else if is_lame && response.soa().is_none() {
        Err(DnsError::ResponseCode(ResponseCode::ServFail))
    } else {
        DnsError::from_response(response)
    }
}

/// The library would race the servers, and a fallback may have another view of a zone.
struct NameServers {
    resolvers: Vec<ServerResolver>,
    attempt_count: usize,
}

impl NameServers {
    fn new(config: &resolv_conf::Config) -> Result<Self, NetError> {
        let mut addresses = config.nameservers.clone();
        if addresses.is_empty() {
            addresses.push(IpAddr::from(DEFAULT_SERVER).into());
        }
        let mut options = ResolverOpts::default();
        (options.timeout, options.edns0) = (Duration::from_secs(config.timeout.max(1).into()), config.edns0);
        let context = Arc::new(PoolContext::new(options, TlsConfig::new()?));
        let resolvers = addresses.iter().map(|address| ServerResolver {
            address: address.into(),
            runtime: ScopedRuntime::new(address),
            context: context.clone(),
            is_tcp_only: config.use_vc,
        });
        Ok(Self { resolvers: resolvers.collect(), attempt_count: config.attempts.max(1) as usize })
    }

    /// Returns the results of the first server that knows, for both families.
    async fn query_name(&self, name: &str, has_ipv6: bool) -> Option<Vec<Result<Answer, NetError>>> {
        let lookup = Arc::new(NameLookup { absolute_name: name.into(), unresolved_target: OnceLock::new() });
        let mut last_reply = vec![Err(NetError::Timeout)];
        for _ in 0..self.attempt_count {
            for resolver in &self.resolvers {
                let results = match has_ipv6 {
                    true => query_both_families(resolver, &lookup).await?.into(),
                    false => vec![query_family(resolver.clone(), lookup.clone(), RecordType::A).await],
                };
                let is_denied = results[0].as_ref().is_err_and(NetError::is_nx_domain)
                    || results.iter().all(|result| result.as_ref().is_err_and(NetError::is_no_records_found));
                // A denial from another view would continue the search that an alias has ended.
                let is_alias = is_dangling_alias(&last_reply[0], name);
                if (is_denied && !is_alias) || results.iter().any(has_addresses) {
                    return Some(results);
                } else if !is_alias && !results.iter().all(is_unanswered) {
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
async fn query_both_families(
    resolver: &ServerResolver,
    lookup: &Arc<NameLookup>,
) -> Option<[Result<Answer, NetError>; 2]> {
    let [mut ipv4, mut ipv6] = [RecordType::A, RecordType::AAAA]
        .map(|record_type| tokio::spawn(query_family(resolver.clone(), lookup.clone(), record_type)));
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

async fn query_family(
    resolver: ServerResolver,
    lookup: Arc<NameLookup>,
    record_type: RecordType,
) -> Result<Answer, NetError> {
    let (result, name) = (resolver.query_addresses(&lookup, record_type).await, lookup.absolute_name.clone());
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

/// Whether a response has confirmed `absolute_name` as an alias, and later ones gave no address for its target.
fn is_dangling_alias(result: &Result<Answer, NetError>, absolute_name: &str) -> bool {
    match result {
        Err(NetError::Dns(DnsError::NoRecordsFound(denial))) => {
            absolute_name.parse::<Name>().is_ok_and(|name| name != *denial.query.name())
        }
        result => matches!(result, Err(NetError::Message(UNRESOLVED_ALIAS))),
    }
}

fn is_refused(result: &Result<Answer, NetError>) -> bool {
    matches!(result, Err(NetError::Dns(DnsError::ResponseCode(code))) if *code != ResponseCode::ServFail)
}

fn is_unanswered(result: &Result<Answer, NetError>) -> bool {
    !matches!(result, Ok(_) | Err(NetError::Dns(_) | NetError::Message(UNRESOLVED_ALIAS)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn search_names_are_those_of_glibc() {
        for (text, expected) in [
            (&b"search a.test\n  search b.test\n"[..], "db.a.test. db."),
            (b"search a.test\nsearch\n", "db.a.test. db."),
            (b"search a.test . b.test\n", "db.a.test. db. db.b.test."),
            (b"search a.test\noptions no-tld-query\n", "db.a.test."),
            (b"search a.test. # b\xfcro\n", "db.a.test. db."),
        ] {
            assert_eq!(list_search_names("db", &parse_config(text)).join(" "), expected, "{}", text.escape_ascii());
        }
    }

    #[test]
    fn dns_priority_follows_the_hosts_entry() {
        for (text, expected) in [
            ("passwd: files\n#hosts: files", DnsPriority::First),
            ("hosts:\tfiles mdns4_minimal [ NOTFOUND=return ] dns nis", DnsPriority::First),
            ("hosts: mymachines resolve [!UNAVAIL=return] files myhostname", DnsPriority::First),
            ("hosts: files nis dns", DnsPriority::Later("nis".into())),
            ("hosts: files # dns\nnetworks: dns", DnsPriority::Unused),
        ] {
            assert_eq!(parse_dns_priority(text.as_bytes()), expected, "{text}");
        }
    }

    #[test]
    fn name_servers_are_those_of_glibc() {
        let config = parse_config(b" nameserver ::2\nnameserver ::3#old\nnameserver ::4\r\nnameserver\t::1 # new\n");
        assert_eq!(config.nameservers, ["::1".parse().unwrap()]);
    }
}
