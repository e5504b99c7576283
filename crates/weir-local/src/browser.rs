//! Recognizes the HTTP requests that a foreign web page makes a browser send.
//!
//! A page chooses a request's URL and body, but not `Host`, `Origin` or `Sec-Fetch-*`, and it cannot remove
//! `Accept-Language`. Requests of other programs are never refused.
//!
//! The access network's DNS can serve a page under any name that the browser looks up, with or without a dot. Only
//! `localhost` is never looked up, and a service's name is not when the browser sends it to the proxy.

use std::{net::IpAddr, sync::Arc};

use hyper::{Method, http::uri::Authority};
use weir_directory::{DOMAIN_SUFFIX, Destination, Directory, GroupId, Name, normalize_host};
use weir_endpoint::Client;
use wildmatch::WildMatch;

/// Longer than any header that the verdict depends on.
const MAX_LINE_PREFIX: usize = 512;
const HTTP_PORT: u16 = 80;
const HTTPS_PORT: u16 = 443;
const REQUEST_LINE_SUFFIX: &[u8; 10] = b" HTTP/1.1\r";

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum BrowserError {
    #[error("a browser used the host name {0:?}, which is not in allowed_hosts")]
    ForeignHost(String),
    #[error("a page from {0:?} sent the request, and its host is not in allowed_hosts")]
    ForeignOrigin(String),
    #[error("a page from another site sent the request")]
    CrossSite,
}

#[derive(Debug, Clone, Default)]
pub struct HostPolicy {
    /// Shared by all clones.
    allowed_hosts: Arc<parking_lot::RwLock<Vec<WildMatch>>>,
}

impl HostPolicy {
    pub fn new(allowed_hosts: &[String]) -> Self {
        let policy = Self::default();
        policy.set_allowed_hosts(allowed_hosts);
        policy
    }

    pub(crate) fn set_allowed_hosts(&self, patterns: &[String]) {
        *self.allowed_hosts.write() = patterns.iter().map(|pattern| WildMatch::new(&normalize_host(pattern))).collect();
    }

    /// Returns whether `authority` cannot be a public DNS name that has been rebound to a local port.
    pub fn allows_authority(&self, authority: &str) -> bool {
        // A browser marks no request to the unspecified address as cross-site, yet it reaches loopback.
        parse_authority(authority, HTTP_PORT).is_some_and(|(host, _)| {
            self.trusts_host(&host) || host.parse::<IpAddr>().is_ok_and(|ip| !ip.to_canonical().is_unspecified())
        })
    }

    /// Returns whether pages from `host` may send requests to services.
    fn trusts_host(&self, host: &str) -> bool {
        let is_private = match host.parse::<IpAddr>() {
            Ok(address) => address.to_canonical().is_loopback(),
            Err(_) => host == "localhost" || host.ends_with(".localhost"),
        };
        is_private || self.allowed_hosts.read().iter().any(|pattern| pattern.matches(host))
    }
}

fn parse_authority(authority: &str, default_port: u16) -> Option<(String, u16)> {
    let authority: Authority = authority.parse().ok()?;
    Some((normalize_host(authority.host()), authority.port_u16().unwrap_or(default_port)))
}

/// Whether the PAC file routes a service's `name` without the suffix, for a user who may use that service. A name must
/// not capture a public domain or loopback.
pub fn is_bare_name_routed(name: &Name) -> bool {
    !name.as_str().contains('.') && name.as_str() != "localhost"
}

/// The names that a browser with the PAC file sends to the proxy, or that the TUN device captures.
pub struct ProxiedNames {
    directory: Arc<Directory>,
    groups: Vec<GroupId>,
    is_device: bool,
    /// The device leaves these to the access network, even if a service covers them.
    uncaptured_hosts: Arc<std::collections::BTreeSet<String>>,
    /// Whether the device also captures the services' host names that have no dot.
    captures_single_labels: bool,
}

impl ProxiedNames {
    pub fn new(client: &Client) -> Self {
        Self {
            directory: client.get_directory(),
            groups: client.get_groups(),
            is_device: false,
            uncaptured_hosts: Arc::default(),
            captures_single_labels: false,
        }
    }

    #[cfg(target_os = "linux")]
    pub fn for_device(
        client: &Client,
        uncaptured_hosts: Arc<std::collections::BTreeSet<String>>,
        captures_single_labels: bool,
    ) -> Self {
        Self { is_device: true, uncaptured_hosts, captures_single_labels, ..Self::new(client) }
    }

    /// Returns the service that the browser loads `host` and `port` from.
    fn find_service(&self, (host, port): &(String, u16)) -> Option<Name> {
        let destination = Destination::new(host, Some(*port)).ok()?;
        let name = destination.to_service_name();
        if host.ends_with(DOMAIN_SUFFIX) {
            return name.filter(|name| self.directory.contents().services.get(name.as_str()).is_some());
        }
        let listed = self.directory.find_host(&destination).ok()?.cloned();
        // The access network may answer a bare name, and may have an address that a service's subnet has too.
        if self.is_device {
            let is_captured = (self.captures_single_labels || host.contains('.'))
                && !self.uncaptured_hosts.contains(destination.host());
            return listed.filter(|_| destination.get_address().is_none() && is_captured);
        }
        if let Some(address) = destination.get_address() {
            return listed
                .filter(|name| address.is_ipv4() && self.directory.authorize(&self.groups, name.as_str()).is_ok());
        }
        listed.or_else(|| {
            name.filter(|name| {
                is_bare_name_routed(name) && self.directory.authorize(&self.groups, name.as_str()).is_ok()
            })
        })
    }
}

/// The headers that show where a request comes from.
#[derive(Debug, Default)]
pub struct Provenance {
    is_browser: bool,
    host: String,
    origin: Option<String>,
    fetch_site: String,
    fetch_destination: String,
}

impl Provenance {
    pub fn record_header(&mut self, name: &str, value: &[u8]) {
        let value = String::from_utf8_lossy(value.trim_ascii());
        match name.to_ascii_lowercase().as_str() {
            "host" => self.host = value.into(),
            "origin" => self.origin = Some(value.into()),
            "sec-fetch-site" => self.fetch_site = value.into(),
            "sec-fetch-dest" => self.fetch_destination = value.into(),
            "user-agent" => self.is_browser |= value.starts_with("Mozilla/"),
            "accept-language" => self.is_browser = true,
            _ => {}
        }
    }

    /// `proxied_names` is given if the request came through a proxy. A refusal is logged, because on a tunnel the
    /// browser shows only a reset.
    pub fn check_request(
        &self,
        policy: &HostPolicy,
        service: &Name,
        proxied_names: Option<&ProxiedNames>,
    ) -> Result<(), BrowserError> {
        let log_refusal = |error: &BrowserError| tracing::warn!(event = "browser_request_refused", %service, %error);
        self.apply_policy(policy, service, proxied_names).inspect_err(log_refusal)
    }

    /// Whether `policy` can refuse requests of this sender.
    pub fn is_checked(&self, policy: &HostPolicy) -> bool {
        // Only `*` matches the empty name.
        self.is_browser && !policy.trusts_host("")
    }

    fn apply_policy(
        &self,
        policy: &HostPolicy,
        service: &Name,
        names: Option<&ProxiedNames>,
    ) -> Result<(), BrowserError> {
        if !self.is_checked(policy) {
            return Ok(());
        }
        let authority = parse_authority(&self.host, HTTP_PORT);
        let is_proxied_name = names.zip(authority.as_ref()).is_some_and(|(names, authority)| {
            // The directory may not list a new service yet.
            authority.0.strip_suffix(DOMAIN_SUFFIX).or((!names.is_device).then_some(&authority.0))
                == Some(service.as_str())
                || names.find_service(authority).as_ref() == Some(service)
        });
        if !is_proxied_name && !policy.allows_authority(&self.host) {
            return Err(BrowserError::ForeignHost(self.host.clone()));
        }
        match &self.origin {
            // A page with the referrer policy `no-referrer` sends the origin `null` even to its own server.
            Some(_) if self.fetch_site == "same-origin" => Ok(()),
            Some(text) => {
                let origin = text.split_once("://").and_then(|(scheme, authority)| {
                    parse_authority(authority, if scheme == "https" { HTTPS_PORT } else { HTTP_PORT })
                });
                let is_trusted = origin.is_some_and(|origin| {
                    policy.trusts_host(&origin.0)
                        || Some(&origin) == authority.as_ref()
                        || names.is_some_and(|names| names.find_service(&origin).is_some())
                });
                if is_trusted { Ok(()) } else { Err(BrowserError::ForeignOrigin(text.clone())) }
            }
            // Without an origin the method is GET or HEAD. A link that the user follows has the destination `document`.
            None if self.fetch_site == "cross-site" && self.fetch_destination != "document" => {
                Err(BrowserError::CrossSite)
            }
            None => Ok(()),
        }
    }
}

/// How far a stream's first line matches the request line of a browser.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
enum RequestLineState {
    #[default]
    Empty,
    Method,
    PathStart,
    Path,
    /// With the number of matched bytes of `REQUEST_LINE_SUFFIX`.
    Suffix(usize),
    Invalid,
}

impl RequestLineState {
    fn consume_byte(self, byte: u8) -> Self {
        match (self, byte) {
            (Self::Method, b' ') => Self::PathStart,
            (Self::Empty | Self::Method, _) if Method::from_bytes(&[byte]).is_ok() => Self::Method,
            (Self::Path, b' ') => Self::Suffix(1),
            (Self::PathStart, b'/') | (Self::Path, b'!'..=b'~') => Self::Path,
            (Self::Suffix(size), _) if REQUEST_LINE_SUFFIX.get(size) == Some(&byte) => Self::Suffix(size + 1),
            _ => Self::Invalid,
        }
    }
}

/// Finds the head of an HTTP request at the start of a stream. Its memory is constant, so that padding does not get a
/// request past it.
#[derive(Debug, Default)]
pub struct HeadScanner {
    is_in_headers: bool,
    request_line: RequestLineState,
    path_size: usize,
    request_line_suffix: [u8; REQUEST_LINE_SUFFIX.len()],
    line_prefix: Vec<u8>,
    provenance: Provenance,
}

impl HeadScanner {
    /// Returns the headers when `chunk` completes the head, or no headers when it shows another protocol.
    pub fn scan_chunk(&mut self, chunk: &[u8]) -> Option<&Provenance> {
        chunk.iter().any(|&byte| self.scan_byte(byte)).then_some(&self.provenance)
    }

    /// Whether the bytes so far may be a part of a browser's request. Keystrokes of a first line are not.
    pub fn is_within_request(&self) -> bool {
        self.is_in_headers || (self.path_size > MAX_LINE_PREFIX && self.request_line != RequestLineState::Invalid)
    }

    /// Returns whether the scan is complete.
    fn scan_byte(&mut self, byte: u8) -> bool {
        match (self.is_in_headers, byte) {
            (false, b'\n') if self.request_line_suffix == *REQUEST_LINE_SUFFIX => self.is_in_headers = true,
            (false, b'\r' | b' '..=b'~') => {
                self.request_line_suffix.rotate_left(1);
                self.request_line_suffix[REQUEST_LINE_SUFFIX.len() - 1] = byte;
                self.request_line = self.request_line.consume_byte(byte);
                self.path_size += usize::from(self.request_line == RequestLineState::Path);
            }
            (false, _) => return true,
            (true, b'\n') if self.line_prefix.trim_ascii().is_empty() => return true,
            (true, b'\n') => {
                if let Some((name, value)) = String::from_utf8_lossy(&self.line_prefix).split_once(':') {
                    self.provenance.record_header(name, value.as_bytes());
                }
                self.line_prefix.clear();
            }
            (true, _) if self.line_prefix.len() < MAX_LINE_PREFIX => self.line_prefix.push(byte),
            (true, _) => {}
        }
        false
    }
}

#[cfg(test)]
mod tests {
    use weir_directory::{Authority, Contents, Service, SigningKey};

    use super::*;

    fn create_directory() -> Directory {
        let mut contents = Contents::default();
        for (name, hosts) in [("git.paris", "git.corp.example:80 intranet:80"), ("wiki", "wiki.corp.example:443")] {
            let (site, hosts) = ("site".parse().unwrap(), hosts.split(' ').map(|it| it.parse().unwrap()).collect());
            contents.services.insert(name.parse().unwrap(), Service { hosts, ..Service::new(site, 80, Vec::new()) });
        }
        Authority::new(SigningKey::from([1; 32]), Vec::new()).sign_directory(contents, 1, 0, 0)
    }

    fn check_headers(headers: &str, allowed_hosts: &[&str]) -> Result<(), BrowserError> {
        let names = ProxiedNames {
            directory: create_directory().into(),
            groups: Vec::new(),
            is_device: false,
            uncaptured_hosts: Arc::default(),
            captures_single_labels: false,
        };
        scan_request(headers, allowed_hosts, Some(&names))
    }

    /// Scans a browser's request with `headers`, one byte at a time.
    fn scan_request(headers: &str, allowed_hosts: &[&str], names: Option<&ProxiedNames>) -> Result<(), BrowserError> {
        let padding = "a".repeat(100_000);
        let head = format!("POST /{padding} HTTP/1.1\r\n{padding}: 1\r\nAccept-Language: en\r\n{headers}\r\n\r\n");
        let (mut scanner, (start, end)) = (HeadScanner::default(), head.as_bytes().split_at(head.len() - 1));
        assert!(start.chunks(1).all(|chunk| scanner.scan_chunk(chunk).is_none()));
        let policy = HostPolicy::new(&allowed_hosts.iter().map(|host| host.to_string()).collect::<Vec<_>>());
        scanner.scan_chunk(end).unwrap().check_request(&policy, &"git.paris".parse().unwrap(), names)
    }

    #[test]
    fn requests_of_the_user_and_of_private_pages_pass() {
        for headers in [
            "Host: 127.0.0.1:8000\r\nSec-Fetch-Site: none",
            "Host: localhost:8000\r\nOrigin: http://[::1]:3000\r\nSec-Fetch-Site: cross-site",
            "Host: localhost:8000\r\nOrigin: null\r\nSec-Fetch-Site: same-origin",
            "Host: localhost:8000\r\nSec-Fetch-Site: cross-site\r\nSec-Fetch-Dest: document",
            "Host: 192.0.2.7:8000\r\nOrigin: http://192.0.2.7:8000",
        ] {
            assert_eq!(scan_request(headers, &[], None), Ok(()), "{headers}");
        }
    }

    #[test]
    fn names_of_services_are_trusted_only_through_a_proxy() {
        for headers in [
            "Host: Git.Paris.weir.\r\nOrigin: http://wiki.weir",
            "Host: git.paris\r\nOrigin: http://git.paris",
            "Host: git.corp.example\r\nOrigin: https://wiki.corp.example",
            "Host: localhost\r\nOrigin: http://wiki.weir",
        ] {
            assert_eq!(check_headers(headers, &[]), Ok(()), "{headers}");
            assert!(scan_request(headers, &[], None).is_err(), "{headers}");
        }
    }

    #[test]
    fn device_trusts_only_the_names_that_it_captures() {
        let names = ProxiedNames {
            directory: create_directory().into(),
            groups: Vec::new(),
            is_device: true,
            uncaptured_hosts: Arc::default(),
            captures_single_labels: false,
        };
        for (headers, expected) in [
            ("Host: git.paris.weir\r\nOrigin: http://wiki.weir", true),
            ("Host: git.corp.example\r\nOrigin: https://wiki.corp.example", true),
            ("Host: git.paris", false),
            ("Host: rebound.example", false),
            ("Host: git.corp.example\r\nOrigin: http://wiki", false),
        ] {
            assert_eq!(scan_request(headers, &[], Some(&names)).is_ok(), expected, "{headers}");
        }
    }

    #[test]
    fn device_trusts_a_single_label_host_only_while_it_is_captured() {
        for captures_single_labels in [false, true] {
            let (directory, groups, uncaptured_hosts) = (create_directory().into(), Vec::new(), Arc::default());
            let names = ProxiedNames { directory, groups, is_device: true, uncaptured_hosts, captures_single_labels };
            for (headers, expected) in [
                ("Host: intranet", captures_single_labels),
                ("Host: git.corp.example\r\nOrigin: http://intranet", captures_single_labels),
                ("Host: intranet\r\nOrigin: http://wiki", false),
                ("Host: portal", false),
            ] {
                assert_eq!(scan_request(headers, &[], Some(&names)).is_ok(), expected, "{headers}");
            }
        }
    }

    #[test]
    fn requests_of_foreign_pages_are_refused() {
        for headers in [
            "Host: rebound.example:8000",
            "Host: rebound.example:8000\r\nOrigin: http://rebound.example:8000",
            "Host: 0.0.0.0:8000",
            "Host: localhost:8000\r\nOrigin: https://localhost.example",
            "Host: localhost:8000\r\nOrigin: http://192.0.2.7",
            "Host: git.paris.weir\r\nOrigin: null",
            "Host: portal\r\nOrigin: http://portal",
            "Host: git.paris.weir\r\nOrigin: http://portal",
            "Host: git.paris.weir\r\nOrigin: http://wiki",
            "Host: git.paris.weir\r\nOrigin: http://hotel.weir",
            "Host: git.corp.example\r\nOrigin: http://git.corp.example:8080",
            "Host: 127.0.0.1:8000\r\nSec-Fetch-Site: cross-site\r\nSec-Fetch-Dest: image",
        ] {
            assert!(check_headers(headers, &[]).is_err(), "{headers}");
            assert_eq!(check_headers(headers, &["*"]), Ok(()), "{headers}");
        }
    }

    #[test]
    fn allowed_hosts_cover_aliases_and_origins() {
        let headers = "Host: tickets.example\r\nOrigin: https://login.example";
        assert_eq!(check_headers(headers, &["Tickets.example", "login.example"]), Ok(()));
        assert_eq!(check_headers(headers, &["*.Example"]), Ok(()));
        assert!(check_headers(headers, &["*.tickets.example", "login.example"]).is_err());
        let expected = BrowserError::ForeignOrigin("https://login.example".into());
        assert_eq!(check_headers(headers, &["tickets.example"]), Err(expected));
    }

    #[test]
    fn long_first_line_is_held_only_if_it_can_be_a_request_line() {
        for (prefix, suffix, is_held) in [
            ("GET /", "", true),
            ("M-search /", " HTTP/1.1\r", true),
            (r#"{"command":"ls /tmp","input":""#, r#""}"#, false),
            ("ls -l /", "", false),
            (" /", "", false),
            ("SET /key ", "", false),
            ("SET /", " value", false),
            ("LIST /", "\r", false),
        ] {
            let mut scanner = HeadScanner::default();
            scanner.scan_chunk(format!("{prefix}{}{suffix}", "a".repeat(600)).as_bytes());
            assert_eq!(scanner.is_within_request(), is_held, "{prefix:?} {suffix:?}");
        }
    }

    #[test]
    fn other_programs_and_protocols_pass() {
        let curl_request = b"GET / HTTP/1.1\r\nHost: app.example\r\nOrigin: http://other.example\r\n\r\n";
        for start in [&b"SSH-2.0-OpenSSH\r\n"[..], b"\x16\x03\x01", b"OPTIONS * RTSP/1.0\r\n", curl_request] {
            let mut scanner = HeadScanner::default();
            let provenance = scanner.scan_chunk(start).unwrap();
            assert_eq!(provenance.check_request(&HostPolicy::default(), &"app".parse().unwrap(), None), Ok(()));
        }
    }
}
