//! The client's server, which decides the reply to a query.

use std::{io, net::IpAddr, time::Duration};

use simple_dns::{RCODE, TYPE};
use tokio::{
    io::AsyncReadExt,
    time::{Instant, timeout},
};
use weir_directory::{DOMAIN_SUFFIX, Destination, HostPattern, RecordType};
use weir_transport::is_requesting_ticket;

use super::{
    Responder,
    message::{Query, is_truncated},
};
use crate::{LoginHost, session::DeviceContext};

/// A stub resolver gives up after 5 s and asks again, which an unknown name should not need.
const FETCH_TIMEOUT: Duration = Duration::from_secs(3);
/// For whether a name below a wildcard exists.
const CHECK_TIMEOUT: Duration = Duration::from_secs(4);
pub const SITE_TIMEOUT: Duration = Duration::from_secs(20);
/// Any web page can make up names below a wildcard. From this use of the pool on, a new one must exist at its site.
const MAX_UNCHECKED_PERCENT: usize = 25;
const KDC_RECORD_PREFIXES: [&str; 2] = ["_kerberos._tcp.", "_kerberos._udp."];

impl Responder for DeviceContext {
    async fn answer_request(&self, request: &[u8], is_udp: bool) -> Option<Vec<u8>> {
        let Some(query) = Query::parse(request, is_udp) else {
            self.record_drop("malformed_dns");
            return None;
        };
        Some(match answer_query(self, &query).await {
            // The resolver would repeat the query to the server that has the TCP port.
            Some(reply) if is_truncated(&reply) && !self.has_dns_over_tcp => {
                let error = "the answer needs TCP, and another server has port 53 on all addresses";
                tracing::warn!(event = "tun_lookup_failed", name = query.name, error);
                query.reply_without_records(RCODE::ServerFailure)
            }
            Some(reply) => reply,
            None => query.reply_without_records(RCODE::Refused),
        })
    }

    fn record_drop(&self, cause: &'static str) {
        self.metrics.record_drop(cause);
    }
}

/// Returns `None` if the name is not the network's.
async fn answer_query(session: &DeviceContext, query: &Query<'_>) -> Option<Vec<u8>> {
    let (client, name) = (session.gateway.client(), query.name.as_str());
    match query.get_reverse_address() {
        Some(IpAddr::V4(address)) if session.pool.subnet().contains(&address) => {
            return Some(match session.address_book.get_name(address) {
                Some(name) if query.record_type == Some(TYPE::PTR) => query.reply_with_name(&name),
                Some(_) => query.reply_without_records(RCODE::NoError),
                None => query.reply_without_records(RCODE::NameError),
            });
        }
        // The access network would learn the address, and choose the name by which Kerberos asks for a ticket.
        Some(address) if session.bypass.is_captured(address) => {
            return Some(query.reply_without_records(RCODE::NameError));
        }
        _ => {}
    }
    let record_type = match query.record_type {
        Some(TYPE::SRV) => Some(RecordType::Srv),
        Some(TYPE::TXT) => Some(RecordType::Txt),
        _ => None,
    };
    let hosts = session.bypass.infrastructure_hosts.lock().clone();
    if name.parse::<IpAddr>().is_ok() || hosts.contains(name) {
        return None;
    }
    // After a failure, the resolver repeats a relay's name with a search domain, which a wildcard may cover.
    if session.bypass.router.strip_search_domains(name).into_iter().any(|it| it.contains('.') && hosts.contains(it)) {
        return Some(query.reply_without_records(RCODE::NameError));
    }
    // A provider that only its site's DNS knows stays a service.
    if LoginHost::read(session.state_directory.path()).is_some_and(|(host, _)| host == name)
        && !timeout(FETCH_TIMEOUT, session.bypass.router.resolve_without_device(name))
            .await
            .unwrap_or_default()
            .is_empty()
    {
        return None;
    }
    let service = name.strip_suffix(DOMAIN_SUFFIX);
    let is_listed = || match (client.get_directory(), service) {
        (directory, Some(service)) => directory.contents().services.get(service).is_some(),
        (directory, None) => directory.match_record_name(name).next().is_some(),
    };
    if service.is_none() && !is_listed() {
        if session.bypass.router.strip_search_domains(name).into_iter().any(|it| may_be_service(session, it)) {
            return Some(query.reply_without_records(RCODE::NameError));
        } else if !session.bypass.router.names.read().has_parent_domain(name) {
            return None;
        }
    }
    // An idle client's directory may be old.
    if !is_listed() {
        let fetch = timeout(FETCH_TIMEOUT, client.fetch_directory()).await;
        if !is_listed() {
            let is_current = matches!(fetch, Ok(Ok(_)));
            *session.fetch_failed_at.lock() = (!is_current).then(Instant::now);
            let code = if is_current { RCODE::NameError } else { RCODE::ServerFailure };
            return service.map(|_| query.reply_without_records(code));
        }
    }
    if record_type == Some(RecordType::Srv)
        && let Some(reply) = find_own_kdc(session, query).await
    {
        return Some(reply);
    }
    let is_host = || service.is_some() || client.get_directory().match_host(name).next().is_some();
    let result = match record_type {
        Some(record_type) => query_site(session, name, record_type).await.map(|it| query.reply_with_records(&it)),
        // The C library takes a failure for A beside an empty answer for AAAA as a final denial, so both fail alike.
        None if matches!(query.record_type, Some(TYPE::A | TYPE::AAAA)) && is_host() => {
            answer_address(session, query).await
        }
        None => Ok(query.reply_without_records(RCODE::NoError)),
    };
    Some(result.unwrap_or_else(|error| {
        tracing::warn!(event = "tun_lookup_failed", name, %error);
        query.reply_without_records(RCODE::ServerFailure)
    }))
}

/// Answers the GSSAPI library from the computer's own servers, since no stream reaches the site before the proxy has its
/// ticket. A query does not show its sender, so the reply is not cached and names only hosts that the device captures.
async fn find_own_kdc(session: &DeviceContext, query: &Query<'_>) -> Option<Vec<u8>> {
    if !is_requesting_ticket() || !KDC_RECORD_PREFIXES.iter().any(|prefix| query.name.starts_with(prefix)) {
        return None;
    }
    let router = &session.bypass.router;
    let response = timeout(FETCH_TIMEOUT, router.query_without_device(&query.name, TYPE::SRV)).await.ok()??;
    query.reply_with_targets(&response, |target| session.bypass.is_name_captured(target))
}

/// Whether the resolver must not find `name` with a search domain. `NAME.weir.DOMAIN` can also be a public name.
fn may_be_service(session: &DeviceContext, name: &str) -> bool {
    let directory = session.gateway.client().get_directory();
    match name.strip_suffix(DOMAIN_SUFFIX) {
        Some(service) => {
            directory.contents().services.get(service).is_some()
                || session.fetch_failed_at.lock().is_some_and(|it| it.elapsed() < SITE_TIMEOUT)
        }
        None => session.bypass.router.names.read().is_listed(name),
    }
}

async fn answer_address(session: &DeviceContext, query: &Query<'_>) -> io::Result<Vec<u8>> {
    let name = &query.name;
    let Ok(destination) = Destination::new(name, None) else { return Ok(query.reply_without_records(RCODE::NoError)) };
    let (book, directory) = (&session.address_book, session.gateway.client().get_directory());
    let is_listed = !destination.may_move() || directory.has_pattern(&HostPattern::Name(name.clone()));
    // The resolver may have made such a name from one of another domain.
    let is_searched = !session.bypass.router.strip_search_domains(name).is_empty();
    let is_over_limit = book.get_address(name).is_none() && book.get_used_percent() >= MAX_UNCHECKED_PERCENT;
    if !is_listed && (is_searched || is_over_limit) && !session.verified_names.lock().contains(name) {
        match timeout(CHECK_TIMEOUT, query_site(session, name, RecordType::A)).await.unwrap_or_else(|it| Err(it.into()))
        {
            Ok(response) if response.is_empty() => return Ok(query.reply_without_records(RCODE::NameError)),
            Ok(_) => {
                book.allocate_address(name, is_listed).await?;
                session.verified_names.lock().insert(name.clone());
            }
            // The name may be that of the KDC, without whose ticket no site can be asked.
            Err(_) if is_requesting_ticket() && !is_over_limit => {}
            Err(error) => return Err(error),
        }
    }
    let address = book.allocate_address(name, is_listed).await?;
    if session.network.borrow().pool_conflicts.contains(&address.into()) {
        return Err(io::Error::other(format!(
            "another link uses its address {address}; install the helper with another --pool"
        )));
    }
    Ok(match query.record_type {
        Some(TYPE::A) => query.reply_with_address(address),
        _ => query.reply_without_records(RCODE::NoError),
    })
}

/// Returns the response of the site's DNS, or nothing if it has no such record or the user may use no such service.
async fn query_site(session: &DeviceContext, name: &str, record_type: RecordType) -> io::Result<Vec<u8>> {
    let (client, mut response) = (session.gateway.client(), Vec::new());
    let query = client.get_directory().create_record_query(name, record_type, &client.get_groups());
    if let Some((service, destination)) = query {
        let mut stream = client.open_destination(service, Some(destination), 0);
        timeout(SITE_TIMEOUT, (&mut stream).take(u16::MAX.into()).read_to_end(&mut response)).await??;
    }
    Ok(response)
}
