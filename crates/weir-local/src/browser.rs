//! Recognizes the HTTP requests that a foreign web page makes a browser send.
//!
//! A page chooses a request's URL and body, but not `Host`, `Origin` or `Sec-Fetch-*`, and it cannot remove
//! `Accept-Language`. Requests of other programs are never refused.

use std::{net::IpAddr, sync::Arc};

use hyper::http::uri::Authority;
use weir_directory::Name;

use crate::target::{DOMAIN_SUFFIX, normalize_host};

/// Longer than any header that the verdict depends on.
const MAX_LINE_PREFIX: usize = 512;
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
    allowed_hosts: Arc<[String]>,
}

impl HostPolicy {
    pub fn new(allowed_hosts: &[String]) -> Self {
        Self { allowed_hosts: allowed_hosts.iter().map(|host| normalize_host(host)).collect() }
    }

    /// Returns whether `authority` cannot be a public DNS name that has been rebound to a local port.
    pub fn allows_authority(&self, authority: &str) -> bool {
        // A browser marks no request to the unspecified address as cross-site, yet it reaches loopback.
        parse_host(authority).is_some_and(|host| {
            self.trusts_host(&host) || host.parse::<IpAddr>().is_ok_and(|ip| !ip.to_canonical().is_unspecified())
        })
    }

    /// Returns whether pages from `host` may send requests to services.
    fn trusts_host(&self, host: &str) -> bool {
        let is_private = match host.parse::<IpAddr>() {
            Ok(address) => address.to_canonical().is_loopback(),
            Err(_) => !host.contains('.') || host.ends_with(DOMAIN_SUFFIX) || host.ends_with(".localhost"),
        };
        is_private || self.allowed_hosts.iter().any(|allowed| allowed == host)
    }
}

fn parse_host(authority: &str) -> Option<String> {
    Some(normalize_host(authority.parse::<Authority>().ok()?.host()))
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

    /// A refusal is logged, because on a tunnel the browser shows only a reset.
    pub fn check_request(&self, policy: &HostPolicy, service: &Name) -> Result<(), BrowserError> {
        let log_refusal = |error: &BrowserError| tracing::warn!(event = "browser_request_refused", %service, %error);
        self.apply_policy(policy, service).inspect_err(log_refusal)
    }

    fn apply_policy(&self, policy: &HostPolicy, service: &Name) -> Result<(), BrowserError> {
        if !self.is_browser || policy.allowed_hosts.iter().any(|host| host == "*") {
            return Ok(());
        }
        if !policy.allows_authority(&self.host) && parse_host(&self.host).as_deref() != Some(service.as_str()) {
            return Err(BrowserError::ForeignHost(self.host.clone()));
        }
        match &self.origin {
            // A page with the referrer policy `no-referrer` sends the origin `null` even to its own server.
            Some(_) if self.fetch_site == "same-origin" => Ok(()),
            Some(origin) => {
                let host = origin.split_once("://").and_then(|(_, authority)| parse_host(authority));
                let is_trusted =
                    host.is_some_and(|host| policy.trusts_host(&host) || Some(host) == parse_host(&self.host));
                if is_trusted { Ok(()) } else { Err(BrowserError::ForeignOrigin(origin.clone())) }
            }
            // Without an origin the method is GET or HEAD. A link that the user follows has the destination `document`.
            None if self.fetch_site == "cross-site" && self.fetch_destination != "document" => {
                Err(BrowserError::CrossSite)
            }
            None => Ok(()),
        }
    }
}

/// Finds the head of an HTTP request at the start of a stream. It holds no byte back, so that it cannot stall any
/// protocol, and its memory is constant, so that padding does not get a request past it.
#[derive(Debug, Default)]
pub struct HeadScanner {
    is_in_headers: bool,
    request_line_suffix: [u8; REQUEST_LINE_SUFFIX.len()],
    line_prefix: Vec<u8>,
    provenance: Provenance,
}

impl HeadScanner {
    /// Returns the headers when `chunk` completes the head, or no headers when it shows another protocol.
    pub fn scan_chunk(&mut self, chunk: &[u8]) -> Option<&Provenance> {
        chunk.iter().any(|&byte| self.scan_byte(byte)).then_some(&self.provenance)
    }

    /// Returns whether the scan is complete.
    fn scan_byte(&mut self, byte: u8) -> bool {
        match (self.is_in_headers, byte) {
            (false, b'\n') if self.request_line_suffix == *REQUEST_LINE_SUFFIX => self.is_in_headers = true,
            (false, b'\r' | b' '..=b'~') => {
                self.request_line_suffix.rotate_left(1);
                self.request_line_suffix[REQUEST_LINE_SUFFIX.len() - 1] = byte;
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
    use super::*;

    /// Scans a browser's request with `headers`, one byte at a time.
    fn check_headers(headers: &str, allowed_hosts: &[&str]) -> Result<(), BrowserError> {
        let padding = "a".repeat(100_000);
        let head = format!("POST /{padding} HTTP/1.1\r\n{padding}: 1\r\nAccept-Language: en\r\n{headers}\r\n\r\n");
        let (mut scanner, (start, end)) = (HeadScanner::default(), head.as_bytes().split_at(head.len() - 1));
        assert!(start.chunks(1).all(|chunk| scanner.scan_chunk(chunk).is_none()));
        let policy = HostPolicy::new(&allowed_hosts.iter().map(|host| host.to_string()).collect::<Vec<_>>());
        scanner.scan_chunk(end).unwrap().check_request(&policy, &"git.paris".parse().unwrap())
    }

    #[test]
    fn requests_of_the_user_and_of_private_pages_pass() {
        for headers in [
            "Host: 127.0.0.1:8000\r\nSec-Fetch-Site: none",
            "Host: localhost:8000\r\nOrigin: http://[::1]:3000\r\nSec-Fetch-Site: cross-site",
            "Host: localhost:8000\r\nOrigin: null\r\nSec-Fetch-Site: same-origin",
            "Host: localhost:8000\r\nSec-Fetch-Site: cross-site\r\nSec-Fetch-Dest: document",
            "Host: 192.0.2.7:8000\r\nOrigin: http://192.0.2.7:8000",
            "Host: Tickets.weir.\r\nOrigin: http://wiki.weir",
            "Host: git.paris\r\nOrigin: http://git.paris",
        ] {
            assert_eq!(check_headers(headers, &[]), Ok(()), "{headers}");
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
            "Host: tickets.weir\r\nOrigin: null",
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
        let expected = BrowserError::ForeignOrigin("https://login.example".into());
        assert_eq!(check_headers(headers, &["tickets.example"]), Err(expected));
    }

    #[test]
    fn other_programs_and_protocols_pass() {
        let curl_request = b"GET / HTTP/1.1\r\nHost: app.example\r\nOrigin: http://other.example\r\n\r\n";
        for start in [&b"SSH-2.0-OpenSSH\r\n"[..], b"\x16\x03\x01", b"OPTIONS * RTSP/1.0\r\n", curl_request] {
            let mut scanner = HeadScanner::default();
            let provenance = scanner.scan_chunk(start).unwrap();
            assert_eq!(provenance.check_request(&HostPolicy::default(), &"app".parse().unwrap()), Ok(()));
        }
    }
}
