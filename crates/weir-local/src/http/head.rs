//! Parses and rewrites the heads of the messages that the proxy forwards. Headers keep their order and case.

use std::str;

use data_encoding::BASE64;
use httparse::{EMPTY_HEADER, ParserConfig, Status};
use hyper::{Method, StatusCode, Uri};

use super::{MAX_HEADER_COUNT, body::BodyFraming};

/// Above the limits of browsers and curl.
const MAX_HEAD_SIZE: usize = 408 << 10;
/// A head's buffer grows by this much at a time, so little of a body is copied with it.
pub const HEAD_READ_SIZE: usize = 4 << 10;
/// Only the proxy's own refusals have it.
pub const REASON_HEADER: &str = "Weir-Reason";
const STATUS_END: usize = "HTTP/1.1 200".len();
const CONTENT_LENGTH: &str = "content-length";
const TRANSFER_ENCODING: &str = "transfer-encoding";
/// `Transfer-Encoding` is not among them, because a body keeps its framing.
const HOP_BY_HOP_HEADERS: [&str; 7] =
    ["connection", "keep-alive", "proxy-authenticate", "proxy-authorization", "proxy-connection", "te", "upgrade"];
/// After an upgrade to one of these, the application keeps using the connection as its proxy's, so its requests for
/// every host would reach the service that accepted the upgrade.
const HTTP_CARRYING_PROTOCOLS: [&str; 4] = ["h2", "h2c", "http", "tls"];

#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum HeadError {
    #[error(transparent)]
    Syntax(#[from] httparse::Error),
    #[error("the head exceeds {MAX_HEAD_SIZE} bytes")]
    TooLarge,
    #[error("invalid {0}")]
    Invalid(&'static str),
}

impl HeadError {
    /// Returns the status for a request with this error.
    pub fn get_status(self) -> StatusCode {
        match self {
            Self::TooLarge | Self::Syntax(httparse::Error::TooManyHeaders) => {
                StatusCode::REQUEST_HEADER_FIELDS_TOO_LARGE
            }
            _ => StatusCode::BAD_REQUEST,
        }
    }
}

#[derive(Debug, Clone, Default)]
pub struct Headers(pub Vec<(String, Vec<u8>)>);

impl Headers {
    fn from_parsed(headers: &[httparse::Header<'_>]) -> Self {
        let unfold_value =
            |value: &[u8]| value.split(|&byte| byte == b'\n').map(<[u8]>::trim_ascii).collect::<Vec<_>>().join(&b' ');
        Self(headers.iter().map(|header| (header.name.into(), unfold_value(header.value))).collect())
    }

    fn list_values(&self, name: &str) -> impl Iterator<Item = &[u8]> {
        self.0.iter().filter(move |(key, _)| key.eq_ignore_ascii_case(name)).map(|(_, value)| &value[..])
    }

    pub fn get_text(&self, name: &str) -> Option<&str> {
        str::from_utf8(self.list_values(name).next()?).ok()
    }

    /// Returns the comma-separated elements of all headers called `name`.
    fn list_elements(&self, name: &str) -> impl Iterator<Item = &[u8]> {
        self.list_values(name).flat_map(|value| value.split(|&byte| byte == b',')).map(<[u8]>::trim_ascii)
    }

    fn has_connection_option(&self, option: &str) -> bool {
        self.list_elements("connection").any(|element| element.eq_ignore_ascii_case(option.as_bytes()))
    }

    /// Whether the request offers an upgrade, and none of [`HTTP_CARRYING_PROTOCOLS`] in any version.
    fn has_forwardable_upgrade(&self) -> bool {
        let mut names = self.list_elements("upgrade").filter_map(|it| it.split(|&byte| byte == b'/').next());
        self.has_connection_option("upgrade")
            && self.get_text("upgrade").is_some()
            && !names.any(|name| HTTP_CARRYING_PROTOCOLS.iter().any(|it| name.eq_ignore_ascii_case(it.as_bytes())))
    }

    fn is_persistent(&self, minor_version: u8) -> bool {
        !self.has_connection_option("close") && (minor_version > 0 || self.has_connection_option("keep-alive"))
    }

    pub fn add_header(&mut self, name: &str, value: impl Into<Vec<u8>>) {
        self.0.push((name.into(), value.into()));
    }

    fn remove_header(&mut self, name: &str) {
        self.0.retain(|(key, _)| !key.eq_ignore_ascii_case(name));
    }

    fn get_final_coding(&self) -> Option<&[u8]> {
        self.list_elements(TRANSFER_ENCODING).filter(|coding| !coding.eq_ignore_ascii_case(b"identity")).last()
    }

    /// Returns `None` if no header gives a framing.
    fn parse_framing(&self) -> Result<Option<BodyFraming>, HeadError> {
        if let Some(coding) = self.get_final_coding() {
            let is_chunked = coding.eq_ignore_ascii_case(b"chunked");
            return Ok(Some(if is_chunked { BodyFraming::CHUNKED } else { BodyFraming::UntilClose }));
        }
        let parse_length = |text| str::from_utf8(text).ok().filter(|text| !text.starts_with('+'))?.parse().ok();
        let mut lengths = self.list_elements(CONTENT_LENGTH).map(parse_length);
        match lengths.next() {
            None => Ok(None),
            Some(Some(length)) if lengths.all(|other| other == Some(length)) => Ok(Some(BodyFraming::Length(length))),
            Some(_) => Err(HeadError::Invalid("Content-Length")),
        }
    }

    fn remove_hop_by_hop_headers(&mut self, keeps_upgrade: bool) {
        let keeps_upgrade = keeps_upgrade && self.has_connection_option("upgrade");
        let protocol = self.list_values("upgrade").next().filter(|_| keeps_upgrade).map(<[u8]>::to_vec);
        let options = self.list_elements("connection").map(|option| String::from_utf8_lossy(option).to_lowercase());
        let names: std::collections::HashSet<_> = options
            .filter(|name| name != TRANSFER_ENCODING && name != CONTENT_LENGTH)
            .chain(HOP_BY_HOP_HEADERS.map(String::from))
            .chain(self.get_final_coding().map(|_| CONTENT_LENGTH.into()))
            .collect();
        self.0.retain(|(name, _)| !names.contains(&name.to_ascii_lowercase()));
        if let Some(protocol) = protocol {
            self.add_header("Connection", "Upgrade");
            self.add_header("Upgrade", protocol);
        }
    }

    fn encode_head(&self, start_line: &str) -> Vec<u8> {
        let lines = self.0.iter().flat_map(|(name, value)| [name.as_bytes(), b": ", value, b"\r\n"]);
        [start_line.as_bytes(), b"\r\n"].into_iter().chain(lines).chain([&b"\r\n"[..]]).collect::<Vec<_>>().concat()
    }
}

/// A head has fewer headers than lines.
fn create_header_slots(data: &[u8]) -> Vec<httparse::Header<'_>> {
    vec![EMPTY_HEADER; data.iter().filter(|&&byte| byte == b'\n').count().min(MAX_HEADER_COUNT)]
}

/// Returns `None` if `data` holds only a part of a head.
fn check_head_size(status: Status<usize>, data: &[u8]) -> Result<Option<usize>, HeadError> {
    match status {
        Status::Complete(size @ ..=MAX_HEAD_SIZE) => Ok(Some(size)),
        Status::Partial if data.len() < MAX_HEAD_SIZE => Ok(None),
        _ => Err(HeadError::TooLarge),
    }
}

/// Splits a request's target before its path, and drops a fragment.
fn parse_target(target: &str) -> Result<(Uri, String), HeadError> {
    let target = target.split('#').next().unwrap_or_default();
    let authority_start =
        target.find("://").filter(|_| !target.starts_with('/')).map_or(0, |index| index + "://".len());
    let path_start = target[authority_start..].find(['/', '?']).map_or(target.len(), |index| authority_start + index);
    let (origin, path) = target.split_at(path_start);
    let uri = if origin.is_empty() { Uri::default() } else { origin.parse().or(Err(HeadError::Invalid("URL")))? };
    Ok((uri, if path.starts_with('/') { path.into() } else { format!("/{path}") }))
}

/// What a request determines of its response.
#[derive(Debug, Clone, Copy)]
pub struct ResponseOptions {
    pub minor_version: u8,
    pub is_head_request: bool,
    pub allows_upgrade: bool,
    /// The application is a browser whose requests are refused if their origin is hidden.
    pub needs_origin: bool,
    /// The application's connection stays open after the response.
    pub is_persistent: bool,
}

impl Default for ResponseOptions {
    fn default() -> Self {
        Self {
            minor_version: 1,
            is_head_request: false,
            allows_upgrade: false,
            needs_origin: false,
            is_persistent: false,
        }
    }
}

#[derive(Debug)]
pub struct RequestHead {
    pub method: Method,
    /// Only the scheme and the authority.
    pub uri: Uri,
    /// As the application wrote it, even with characters that a URL must escape.
    path_and_query: String,
    pub headers: Headers,
    pub body: BodyFraming,
    pub options: ResponseOptions,
}

impl RequestHead {
    /// Returns the head at the start of `data` and its size, or `None` if it is incomplete.
    pub fn parse(data: &[u8]) -> Result<Option<(Self, usize)>, HeadError> {
        let mut slots = create_header_slots(data);
        let mut request = httparse::Request::new(&mut slots);
        let Some(size) = check_head_size(request.parse(data)?, data)? else { return Ok(None) };
        let method: Method = request.method.unwrap_or_default().parse().or(Err(HeadError::Invalid("method")))?;
        let target = request.path.unwrap_or_default();
        let (uri, mut path_and_query) = parse_target(target)?;
        // RFC 9112, section 3.2.4.
        if method == Method::OPTIONS && path_and_query == "/" && !target.ends_with('/') {
            path_and_query = "*".into();
        }
        let (minor_version, headers) = (request.version.unwrap_or_default(), Headers::from_parsed(request.headers));
        let body = headers.parse_framing()?.unwrap_or(BodyFraming::COMPLETE);
        let final_coding = headers.list_elements(TRANSFER_ENCODING).last();
        if final_coding.is_some_and(|coding| minor_version == 0 || !coding.eq_ignore_ascii_case(b"chunked")) {
            return Err(HeadError::Invalid("Transfer-Encoding"));
        }
        let options = ResponseOptions {
            minor_version,
            is_head_request: method == Method::HEAD,
            allows_upgrade: minor_version > 0 && headers.has_forwardable_upgrade(),
            needs_origin: false,
            is_persistent: headers.is_persistent(minor_version),
        };
        Ok(Some((Self { method, uri, path_and_query, headers, body, options }, size)))
    }

    pub fn get_path(&self) -> &str {
        self.path_and_query.split('?').next().unwrap_or_default()
    }

    pub fn parse_username(&self) -> Option<Vec<u8>> {
        let (_scheme, encoded) = self.headers.get_text("proxy-authorization")?.split_once(' ')?;
        let credentials = BASE64.decode(encoded.trim().as_bytes()).ok()?;
        credentials.split(|&byte| byte == b':').next().map(<[u8]>::to_vec)
    }

    /// Removes the headers that address the proxy, and takes `Host` from the URL (RFC 9112, section 3.2.2).
    pub fn rewrite_headers(&mut self) {
        self.headers.remove_hop_by_hop_headers(self.options.allows_upgrade);
        if self.options.minor_version == 0 && self.options.is_persistent {
            self.headers.add_header("Connection", "keep-alive");
        }
        if let Some(host) = self.uri.authority().and_then(|authority| authority.as_str().rsplit('@').next()) {
            self.headers.remove_header("host");
            self.headers.0.insert(0, ("Host".into(), host.into()));
        }
    }

    /// Returns the head in origin form.
    pub fn encode(&self) -> Vec<u8> {
        let Self { method, path_and_query, options, .. } = self;
        self.headers.encode_head(&format!("{method} {path_and_query} HTTP/1.{}", options.minor_version))
    }
}

#[derive(Debug)]
pub struct ResponseHead {
    pub status: StatusCode,
    reason: String,
    pub headers: Headers,
    /// The service's connection stays open after the response.
    pub is_persistent: bool,
    /// After an HTTP/1.0 request, it stays open only with `Connection: keep-alive`.
    has_keep_alive: bool,
}

impl ResponseHead {
    pub fn new(status: StatusCode) -> Self {
        let reason = status.canonical_reason().unwrap_or_default().into();
        Self { status, reason, headers: Headers::default(), is_persistent: true, has_keep_alive: false }
    }

    /// Returns the head at the start of `data`, without the headers that are not forwarded, and its size. It accepts
    /// the irregular heads that browsers accept.
    pub fn parse(data: &[u8]) -> Result<Option<(Self, usize)>, HeadError> {
        // IIS writes `HTTP/1.1 401.2`. The rest of its status becomes a part of the reason.
        if data.get(STATUS_END) == Some(&b'.') {
            return Self::parse(&[&data[..STATUS_END], b" ", &data[STATUS_END + 1..]].concat());
        }
        let mut slots = create_header_slots(data);
        let mut response = httparse::Response::new(&mut slots);
        let status = ParserConfig::default()
            .allow_multiple_spaces_in_response_status_delimiters(true)
            .allow_spaces_after_header_name_in_responses(true)
            .allow_obsolete_multiline_headers_in_responses(true)
            .ignore_invalid_headers_in_responses(true)
            .parse_response(&mut response, data)?;
        let Some(size) = check_head_size(status, data)? else { return Ok(None) };
        let status = StatusCode::from_u16(response.code.unwrap_or_default()).or(Err(HeadError::Invalid("status")))?;
        let mut headers = Headers::from_parsed(response.headers);
        let is_persistent = headers.is_persistent(response.version.unwrap_or_default());
        let has_keep_alive = headers.has_connection_option("keep-alive");
        headers.remove_hop_by_hop_headers(status == StatusCode::SWITCHING_PROTOCOLS);
        headers.remove_header(REASON_HEADER);
        // Each stream serves one application's connection, which NTLM and Negotiate need (RFC 4559, section 6).
        if status == StatusCode::UNAUTHORIZED && headers.list_values("proxy-support").next().is_none() {
            headers.add_header("Proxy-Support", "Session-Based-Authentication");
        }
        Ok(Some((
            Self { status, reason: response.reason.unwrap_or_default().into(), headers, is_persistent, has_keep_alive },
            size,
        )))
    }

    /// Announces the chunked coding, and returns whether the response allows that.
    pub fn try_add_chunking(&mut self, options: ResponseOptions) -> bool {
        let is_allowed = options.minor_version > 0
            && !self.status.is_informational()
            && self.headers.list_values(TRANSFER_ENCODING).next().is_none();
        if is_allowed {
            self.headers.add_header("Transfer-Encoding", "chunked");
        }
        is_allowed
    }

    /// Withdraws the final, chunked coding if the application speaks HTTP/1.0, and returns whether it did.
    pub fn try_remove_chunking(&mut self, options: ResponseOptions) -> bool {
        if options.minor_version > 0 {
            return false;
        }
        let codings = self.headers.list_elements(TRANSFER_ENCODING).filter(|it| !it.eq_ignore_ascii_case(b"chunked"));
        let other_codings = codings.collect::<Vec<_>>().join(&b',');
        self.headers.remove_header(TRANSFER_ENCODING);
        if !other_codings.is_empty() {
            self.headers.add_header("Transfer-Encoding", other_codings);
        }
        true
    }

    /// Whether this is a final response after which the service closes its connection.
    pub fn ends_connection(&self, options: ResponseOptions) -> bool {
        let is_persistent = self.is_persistent && (options.minor_version > 0 || self.has_keep_alive);
        !self.status.is_informational()
            && (!is_persistent || self.parse_framing(options) == Ok(Some(BodyFraming::UntilClose)))
    }

    /// Returns `None` for an interim response.
    pub fn parse_framing(&self, options: ResponseOptions) -> Result<Option<BodyFraming>, HeadError> {
        Ok(match self.status {
            StatusCode::SWITCHING_PROTOCOLS if options.allows_upgrade => Some(BodyFraming::UntilClose),
            StatusCode::SWITCHING_PROTOCOLS => {
                return Err(HeadError::Invalid("status 101 for a request without Upgrade"));
            }
            status if status.is_informational() => None,
            StatusCode::NO_CONTENT | StatusCode::NOT_MODIFIED => Some(BodyFraming::COMPLETE),
            _ if options.is_head_request => Some(BodyFraming::COMPLETE),
            _ => Some(self.headers.parse_framing()?.unwrap_or(BodyFraming::UntilClose)),
        })
    }

    pub fn encode(
        mut self,
        ResponseOptions { minor_version, needs_origin, is_persistent, .. }: ResponseOptions,
    ) -> Vec<u8> {
        // With `no-referrer`, a page's own forms have the origin `null`, as a foreign page's can. The last policy wins,
        // and this one tells other origins just as little.
        let policy = self.headers.list_elements("referrer-policy").last();
        if needs_origin && policy.is_some_and(|policy| policy.eq_ignore_ascii_case(b"no-referrer")) {
            self.headers.add_header("Referrer-Policy", "same-origin");
        }
        match (self.status.is_informational(), is_persistent, minor_version) {
            // HTTP/1.0 has no interim responses.
            (true, _, 0) => return Vec::new(),
            (false, false, _) => self.headers.add_header("Connection", "close"),
            (false, true, 0) => self.headers.add_header("Connection", "keep-alive"),
            _ => {}
        }
        self.headers.encode_head(&format!("HTTP/1.{minor_version} {} {}", self.status.as_str(), self.reason))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parse_request(uri: &str, headers: &str) -> Result<RequestHead, HeadError> {
        Ok(RequestHead::parse(format!("GET {uri} HTTP/1.1\r\n{headers}\r\n\r\n").as_bytes())?.unwrap().0)
    }

    fn rewrite_head(uri: &str, headers: &str) -> String {
        let mut request = parse_request(uri, headers).unwrap();
        request.rewrite_headers();
        String::from_utf8(request.encode()).unwrap()
    }

    #[test]
    fn url_decides_the_host_and_proxy_headers_are_removed() {
        let headers = "Host: other.weir\r\nProxy-Authorization: Basic YTpi\r\nConnection: X-Hop, Content-Length\r\n\
                       X-Hop: 1\r\nContent-Length: 3\r\nUpgrade: h2c";
        let expected = "GET /?a=b HTTP/1.1\r\nHost: app.weir:81\r\nContent-Length: 3\r\n\r\n";
        assert_eq!(rewrite_head("http://u:p@app.weir:81?a=b", headers), expected);
    }

    #[test]
    fn path_and_query_are_forwarded_as_written() {
        let target = "/<a>?query=up{job=\"ssh\"}>0&next=http://b/";
        assert!(
            rewrite_head(&format!("http://app{target}"), "A: a").starts_with(&format!("GET {target} HTTP/1.1\r\n"))
        );
    }

    #[test]
    fn options_without_a_path_addresses_the_server() {
        for (uri, expected) in [("http://app", "OPTIONS * "), ("http://app/", "OPTIONS / ")] {
            let (request, _) =
                RequestHead::parse(format!("OPTIONS {uri} HTTP/1.1\r\n\r\n").as_bytes()).unwrap().unwrap();
            assert!(request.encode().starts_with(expected.as_bytes()), "{uri}");
        }
    }

    #[test]
    fn windows_login_is_announced_even_with_a_substatus() {
        let data = b"HTTP/1.1 401.2 Denied\r\nWWW-Authenticate: NTLM\r\n\r\n";
        let (response, size) = ResponseHead::parse(data).unwrap().unwrap();
        assert_eq!((response.status.as_u16(), size), (401, data.len()));
        assert_eq!(response.headers.get_text("proxy-support"), Some("Session-Based-Authentication"));
    }

    #[test]
    fn upgrade_is_kept() {
        let head = rewrite_head("ws://app.weir//a", "Connection: keep-alive, Upgrade\r\nUpgrade: websocket");
        assert_eq!(head, "GET //a HTTP/1.1\r\nHost: app.weir\r\nConnection: Upgrade\r\nUpgrade: websocket\r\n\r\n");
    }

    #[test]
    fn upgrade_is_removed_only_if_a_protocol_carries_http() {
        let rewrite_upgrade = |protocols| {
            let headers =
                format!("HTTP2-Settings: AAMA\r\nConnection: Upgrade, HTTP2-Settings\r\nUpgrade: {protocols}");
            rewrite_head("http://app/", &headers)
        };
        for protocols in ["h2c", "H2", "HTTP/2.0", "TLS/1.2,TLS/1.1", "websocket, h2c", "websocket\r\nUpgrade: h2c"] {
            assert_eq!(rewrite_upgrade(protocols), "GET / HTTP/1.1\r\nHost: app\r\n\r\n", "{protocols}");
        }
        for protocol in ["tcp", "SPDY/3.1", "http-tunnel"] {
            assert!(rewrite_upgrade(protocol).ends_with(&format!("\r\nUpgrade: {protocol}\r\n\r\n")), "{protocol}");
        }
    }

    #[test]
    fn request_with_ambiguous_framing_is_refused_or_made_unambiguous() {
        for headers in [
            "Content-Length: 1\r\nContent-Length: 2",
            "Content-Length: +1",
            "Content-Length:",
            "Transfer-Encoding: chunked, gzip",
            "Transfer-Encoding: chunked, identity",
            "Transfer-Encoding: identity\r\nContent-Length: 5",
        ] {
            assert_eq!(parse_request("http://app/", headers).unwrap_err().get_status(), 400, "{headers}");
        }
        let head = rewrite_head("http://app/", "Content-Length: 5\r\nTransfer-Encoding: chunked");
        assert_eq!(head, "GET / HTTP/1.1\r\nHost: app\r\nTransfer-Encoding: chunked\r\n\r\n");
    }

    #[test]
    fn oversized_head_is_refused() {
        for headers in [format!("A: {}", "a".repeat(MAX_HEAD_SIZE)), "A: a\r\n".repeat(MAX_HEADER_COUNT + 1)] {
            assert_eq!(parse_request("/", &headers).unwrap_err().get_status(), 431);
        }
    }
}
