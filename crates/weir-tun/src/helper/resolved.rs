//! Reads the routing of systemd-resolved, and gives it the device's domains. It forgets a link's settings with the link.

use std::{
    collections::BTreeSet,
    io,
    net::{IpAddr, Ipv4Addr, SocketAddr},
    path::Path,
};

use tokio::net::UnixStream;

use super::{DEVICE_NAME, program::run_program, resolver::is_own_server};
use crate::{
    dns::{DNS_PORT, scope::Scope},
    names::{MAX_DOMAIN_COUNT, is_domain, select_searched_domains},
    protocol::Capture,
};

pub const RESOLVED_STUB: Ipv4Addr = Ipv4Addr::new(127, 0, 0, 53);
pub const RESOLVED_DIRECTORY: &str = "/run/systemd/resolve";
const FIELD_NAMES: [&str; 6] =
    ["Current Scopes", "Protocols", "Current DNS Server", "DNS Servers", "Fallback DNS Servers", "DNS Domain"];

#[derive(Debug, Default)]
pub struct ResolvedState {
    /// The global one and those of the other links, if they have servers.
    pub scopes: Vec<Scope>,
    /// One of `scopes` uses DNS over TLS or DNSSEC, which the helper's forwarding does not.
    has_secured_scope: bool,
    /// It reads `/etc/resolv.conf`, unless its own configuration names global servers.
    is_file_foreign: bool,
    global_servers: Vec<SocketAddr>,
    /// Set if the device has no protocol that the helper does not serve.
    device_scope: Option<Scope>,
}

impl ResolvedState {
    /// `resolvectl` would start it.
    pub async fn is_running() -> bool {
        UnixStream::connect(Path::new(RESOLVED_DIRECTORY).join("io.systemd.Resolve")).await.is_ok()
    }

    pub async fn read(device_server: IpAddr) -> io::Result<Self> {
        let output = run_program("resolvectl", &["status"], "").await?;
        Ok(Self::parse(&String::from_utf8_lossy(&output), device_server))
    }

    pub async fn flush_caches() -> io::Result<()> {
        run_program("resolvectl", &["flush-caches"], "").await.map(drop)
    }

    /// `text` is the output of `resolvectl status`.
    pub fn parse(text: &str, device_server: IpAddr) -> Self {
        let (mut state, mut fallback_servers) = (Self::default(), Vec::new());
        for section in text.split("\n\n") {
            let heading: Vec<_> = section.lines().next().unwrap_or_default().split(' ').collect();
            let link_index = heading.get(1).and_then(|word| word.parse().ok()).unwrap_or(0);
            let is_device = heading.get(2).is_some_and(|word| word.trim_matches(['(', ')']) == DEVICE_NAME);
            let [active_scopes, protocols, current_server, servers, fallback, domains] = parse_fields(section);
            let parse_servers = |words: Vec<&str>| {
                let servers = words.into_iter().filter_map(|word| parse_server(word, link_index));
                Vec::from_iter(servers.filter(|it| is_device || !(is_own_server(it.ip()) || it.ip() == device_server)))
            };
            let (current_server, mut servers) = (parse_servers(current_server), parse_servers(servers));
            servers.sort_by_key(|server| !current_server.contains(server));
            state.global_servers.extend(servers.iter().filter(|_| link_index == 0));
            fallback_servers.extend(parse_servers(fallback));
            let domains =
                domains.iter().map(|it| it.trim_start_matches('~').trim_end_matches('.').to_ascii_lowercase());
            let scope =
                Scope { servers, domains: domains.collect(), is_default_route: !protocols.contains(&"-DefaultRoute") };
            let is_secured = protocols.iter().any(|word| {
                ["+DNSOverTLS", "DNSOverTLS=", "DNSSEC=yes", "DNSSEC=allow"].iter().any(|it| word.starts_with(it))
            });
            if is_device {
                state.device_scope = Some(scope).filter(|_| !is_secured);
            } else if !scope.servers.is_empty() && (link_index == 0 || active_scopes.contains(&"DNS")) {
                state.has_secured_scope |= is_secured;
                state.scopes.push(scope);
            }
        }
        state.is_file_foreign = text.contains("resolv.conf mode: foreign");
        if state.scopes.is_empty() && !fallback_servers.is_empty() {
            state.scopes.push(Scope::for_servers(fallback_servers));
        }
        state
    }

    /// Whether its global servers are those of `/etc/resolv.conf`, so that a query from the helper would return to it.
    pub fn may_ask_helper(&self, file_servers: &[SocketAddr]) -> bool {
        self.is_file_foreign
            && !self.has_secured_scope
            && self.global_servers.iter().all(|it| file_servers.contains(it))
    }

    /// systemd-resolved asks the links with the longest matching domain, all at once.
    pub fn find_conflict(&self, capture: &Capture) -> Option<String> {
        let mut domains = self.scopes.iter().flat_map(|scope| &scope.domains).filter(|domain| !domain.is_empty());
        domains.find(|domain| capture.names.is_contested(domain, &capture.domains)).cloned()
    }

    pub async fn configure_link(&self, server: IpAddr, capture: &Capture, search_domains: &[String]) -> io::Result<()> {
        let (needed, parents): (Vec<_>, Vec<_>) = capture
            .domains
            .iter()
            .cloned()
            .partition(|domain| !capture.names.is_optional_parent(domain, &capture.domains));
        // After a failure, the C library repeats a name with each search domain.
        let searched = select_searched_domains(&needed, search_domains).into_iter();
        let parents = parents.into_iter().filter(|_| !self.has_secured_scope);
        let domains = needed.iter().cloned().chain(searched.filter(|domain| is_domain(domain))).chain(parents);
        let domains: BTreeSet<_> = domains.take(MAX_DOMAIN_COUNT).collect();
        let scope = Scope { servers: vec![(server, DNS_PORT).into()], domains, is_default_route: false };
        if self.device_scope.as_ref() == Some(&scope) {
            return Ok(());
        }
        let settings = [
            ("default-route", vec!["no".into()]),
            ("dnssec", vec!["no".into()]),
            ("dnsovertls", vec!["no".into()]),
            ("domain", scope.domains.iter().map(|domain| format!("~{domain}")).collect()),
            ("dns", vec![server.to_string()]),
        ];
        for (key, values) in settings {
            let arguments: Vec<_> = [key, DEVICE_NAME].into_iter().chain(values.iter().map(String::as_str)).collect();
            run_program("resolvectl", &arguments, "").await?;
        }
        Ok(())
    }
}

/// Returns the words of each of `FIELD_NAMES`. Some versions omit the colon after them, and a long value has several lines.
fn parse_fields(section: &str) -> [Vec<&str>; FIELD_NAMES.len()] {
    let (mut fields, mut index) = (FIELD_NAMES.map(|_| Vec::new()), None);
    for mut line in section.lines().map(str::trim) {
        if let Some(name_index) = FIELD_NAMES.iter().position(|name| line.starts_with(name)) {
            (index, line) = (Some(name_index), line[FIELD_NAMES[name_index].len()..].trim_start_matches(": "));
        } else if line.contains(": ") {
            index = None;
        }
        index.into_iter().for_each(|index| fields[index].extend(line.split_ascii_whitespace()));
    }
    fields
}

/// `word` is `ADDRESS[:PORT][%LINK][#NAME]`.
fn parse_server(word: &str, link_index: u32) -> Option<SocketAddr> {
    let mut parts = word.split('#').next()?.split('%');
    let (address, link_index) = (parts.next()?, parts.next().and_then(|it| it.parse().ok()).unwrap_or(link_index));
    let mut server = address.parse().or_else(|_| address.parse().map(|ip| SocketAddr::new(ip, DNS_PORT))).ok()?;
    if let SocketAddr::V6(server) = &mut server
        && server.ip().is_unicast_link_local()
    {
        server.set_scope_id(link_index);
    }
    Some(server)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn status_gives_the_servers_and_domains_of_each_active_scope() {
        let text = "Global
          Protocols: +LLMNR +mDNS -DNSOverTLS DNSSEC=no/unsupported
   resolv.conf mode: foreign
         DNS Servers 127.0.0.1:5353 1.2.3.4#foo.example [::1]:54 127.119.101.53
Fallback DNS Servers 9.9.9.9
          DNS Domain g.example ~h.example

Link 2 (down0)
Current Scopes: none
   DNS Servers: 10.9.0.1

Link 3 (vpn0)
    Current Scopes: DNS LLMNR/IPv4
         Protocols: -DefaultRoute +LLMNR -mDNS
                    DNSOverTLS=opportunistic DNSSEC=no/unsupported
Current DNS Server: fe80::1
       DNS Servers: 10.0.0.1 fe80::1
        DNS Domain: ~.
                    Corp.example
     Default Route: no
";
        let create_scope = |servers: &[&str], domains: [&str; 2], is_default_route| Scope {
            servers: servers.iter().map(|text| text.parse().unwrap()).collect(),
            domains: domains.map(String::from).into(),
            is_default_route,
        };
        let state = ResolvedState::parse(text, [198, 19, 0, 1].into());
        let expected = [
            create_scope(&["127.0.0.1:5353", "1.2.3.4:53", "[::1]:54"], ["g.example", "h.example"], true),
            create_scope(&["[fe80::1%3]:53", "10.0.0.1:53"], ["", "corp.example"], false),
        ];
        assert_eq!((state.scopes, state.has_secured_scope), (expected.into(), true));
    }
}
