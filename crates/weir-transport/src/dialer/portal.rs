//! Detects a captive portal that intercepts only port 80.

use std::time::Duration;

use futures_util::{StreamExt, stream::FuturesUnordered};
use tokio::{io::AsyncWriteExt, net::TcpStream, time::timeout};
use url::Url;

use super::{Address, Dialer, ModeSetting, nat64};
use crate::http::{self, Head};

const HTTP_PORT: u16 = 80;
/// A web server that the operator runs beside a relay has no such page.
const PORTAL_PATH: &str = "/weir-portal-check";
const PORTAL_TIMEOUT: Duration = Duration::from_secs(3);

impl Dialer {
    /// Sends an HTTP request to port 80 of the hosts of `addresses`, which are the network's own nodes and serve no page
    /// there. Returns whether a portal answers in place of one.
    pub async fn detect_portal(&self, addresses: &[String]) -> bool {
        let targets = addresses.iter().filter_map(|address| Address::parse(address));
        let is_direct = |target: &Address| {
            matches!(self.setting, ModeSetting::Auto | ModeSetting::Direct) || !self.may_use_proxy(target)
        };
        let requests: FuturesUnordered<_> = targets
            .filter(is_direct)
            .map(|target| timeout(PORTAL_TIMEOUT, self.request_page(Address { port: HTTP_PORT, ..target })))
            .collect();
        requests.any(|result| std::future::ready(result == Ok(Some(true)))).await
    }

    /// Returns whether the response is a portal's.
    async fn request_page(&self, target: Address) -> Option<bool> {
        let endpoints = self.resolver.resolve(&target, PORTAL_TIMEOUT).await.ok()?;
        let mut endpoints = nat64::add_translations(&self.resolver, endpoints).await;
        // No portal is between two programs of one computer.
        endpoints.retain(|endpoint| !endpoint.ip().is_loopback());
        let mut stream = TcpStream::connect(&endpoints[..]).await.ok()?;
        let request = format!("GET {PORTAL_PATH} HTTP/1.1\r\nHost: {}\r\nConnection: close\r\n\r\n", target.host);
        stream.write_all(request.as_bytes()).await.ok()?;
        Some(is_portal_response(&http::read_response(&mut stream).await.ok()?, &target))
    }
}

/// An error page may be a transparent proxy's or the operator's, and so may a redirect of this page to HTTPS.
fn is_portal_response(response: &Head<u16>, target: &Address) -> bool {
    let is_login_page = |location: &&str| {
        !Url::parse(location)
            .is_ok_and(|url| url.path() == PORTAL_PATH && url.host().is_some_and(|it| it == target.host))
    };
    match response.start_line {
        200 | 511 => true,
        300..400 => response.get_headers("location").iter().any(is_login_page),
        _ => false,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn only_a_page_or_a_redirect_to_another_page_is_a_portal() {
        let cases = [
            ("302 Found\r\nLocation: http://login.test/weir-portal-check", true),
            ("307 Moved\r\nLocation: /login", true),
            ("200 OK", true),
            ("511 Network Authentication Required", true),
            ("301 Moved\r\nLocation: https://relay.test/weir-portal-check", false),
            ("404 Not Found", false),
            ("503 Service Unavailable", false),
        ];
        for (head, expected) in cases {
            let response = http::read_response(&mut format!("HTTP/1.1 {head}\r\n\r\n").as_bytes()).await.unwrap();
            assert_eq!(is_portal_response(&response, &Address::parse("relay.test:80").unwrap()), expected, "{head}");
        }
    }
}
