//! The HTTP proxy: CONNECT, plain requests and upgrades, for services only.

use std::{
    net::SocketAddr,
    pin::pin,
    sync::{Arc, Mutex},
};

use data_encoding::BASE64;
use http_body_util::BodyExt;
use hyper::{
    HeaderMap, Method, Request, Response, StatusCode, Uri, Version,
    body::{Body as _, Incoming},
    header::{self, HeaderName, HeaderValue},
    upgrade::OnUpgrade,
};
use hyper_util::rt::TokioIo;
use tokio::{io::AsyncWriteExt, net::TcpStream, sync::mpsc};
use weir_directory::{DOMAIN_SUFFIX, Destination};

use super::{
    create_response,
    pac::{PAC_PATH, PAC_TYPE, create_pac_file},
    pages::{create_error_page, create_refusal_page, encode_refusal},
    peer::Peer,
    server::{CONNECT_REPLY, Detached, Reply, serve_requests},
    upstream::{Upstream, UpstreamError},
};
use crate::{
    browser::Provenance,
    diagnosis::{explain_lookup_error, explain_refusal},
    gateway::{Gateway, Tunnel},
    socket::join_streams,
    target::Target,
};

/// Further interim responses are dropped while the application does not read.
const MAX_INTERIM_COUNT: usize = 16;
/// `Transfer-Encoding` is not among them: hyper frames the body again according to it.
const HOP_BY_HOP_HEADERS: [&str; 7] =
    ["connection", "keep-alive", "proxy-authenticate", "proxy-authorization", "proxy-connection", "te", "upgrade"];

enum Handover {
    Connect(Target),
    Upgrade(OnUpgrade),
}

struct ProxyConnection<'a> {
    gateway: &'a Gateway,
    local_address: SocketAddr,
    is_user_allowed: bool,
    /// The stream of the previous request. Only a request for the same target may use it.
    upstream: Mutex<Option<Upstream>>,
}

pub async fn serve_connection(gateway: Gateway, socket: TcpStream, is_user_allowed: bool) {
    let Ok(local_address) = socket.local_addr() else { return };
    let connection = ProxyConnection { gateway: &gateway, local_address, is_user_allowed, upstream: Mutex::new(None) };
    let detached = serve_requests(socket, |request, peer| connection.handle_request(request, peer)).await;
    drop(connection);
    match detached {
        Some(Detached { socket, unread_data, value: Handover::Connect(target) }) => {
            let service = target.service.clone();
            let tunnel = Tunnel { target, socket, initial_data: unread_data, success_reply: CONNECT_REPLY.into() };
            let encode =
                async |reason| encode_refusal(reason, &explain_refusal(&gateway.client, &service, reason).await);
            gateway.open_tunnel(tunnel, encode).await;
        }
        Some(Detached { socket, unread_data, value: Handover::Upgrade(upgrade) }) => {
            let Ok(mut stream) = upgrade.await.map(TokioIo::new) else { return };
            // After a failed write, what the service has sent must still be delivered.
            let _ = stream.write_all(&unread_data).await;
            join_streams(socket, stream).await;
        }
        None => {}
    }
}

impl ProxyConnection<'_> {
    async fn handle_request(&self, request: Request<Incoming>, peer: Arc<Peer>) -> Reply<Handover> {
        let client = &self.gateway.client;
        let refuse = |status, message: &str| Reply::Response(create_error_page(status, message));
        let Some(host) = request.uri().host() else {
            // A page can send any origin-form request to this port.
            let authority = request.headers().get(header::HOST).and_then(|value| value.to_str().ok());
            let is_local = authority.is_some_and(|authority| self.gateway.policy.allows_authority(authority));
            return match (is_local, request.method(), request.uri().path()) {
                (true, &Method::GET | &Method::HEAD, PAC_PATH) => {
                    let script = create_pac_file(self.local_address, client).await;
                    Reply::Response(create_response(StatusCode::OK, PAC_TYPE, script))
                }
                _ => {
                    let url = format!("http://{}{PAC_PATH}", self.local_address);
                    refuse(StatusCode::FORBIDDEN, &format!("This is Weir's HTTP proxy. Its PAC file is {url}"))
                }
            };
        };
        // The PAC file is for everyone, because a system service may fetch it for the user.
        if !self.is_user_allowed {
            return refuse(StatusCode::FORBIDDEN, "This proxy belongs to another user of this computer.");
        }
        let port = request.uri().port_u16().or((request.method() != Method::CONNECT).then_some(80));
        let refuse_host = || {
            let message = format!("This proxy serves only NAME{DOMAIN_SUFFIX} and services' hosts, not {host}.");
            refuse(StatusCode::FORBIDDEN, &message)
        };
        let Ok(destination) = Destination::new(host, port) else { return refuse_host() };
        let is_weir_name = destination.host().ends_with(DOMAIN_SUFFIX) || !destination.host().contains('.');
        let service = match client.find_host(&destination).await {
            Ok(listed) => listed.or_else(|| destination.to_service_name().filter(|_| is_weir_name)),
            Err(error) => {
                let (reason, diagnosis) = (error.get_reason(), explain_lookup_error(client, &destination, error).await);
                return Reply::Response(create_refusal_page(reason, &diagnosis));
            }
        };
        let Some(service) = service else { return refuse_host() };
        let target = Target::new(service, destination, &parse_username(request.headers()).unwrap_or_default());
        match (request.method() == Method::CONNECT, request.uri().scheme_str()) {
            (true, _) if request.body().is_end_stream() => Reply::Detach(Handover::Connect(target)),
            (true, _) => refuse(StatusCode::BAD_REQUEST, "A CONNECT request must not have a body."),
            (false, Some("http" | "ws")) => {
                let accepts_interim = request.version() == Version::HTTP_11;
                let request = rewrite_request(request);
                let mut provenance = Provenance::default();
                for (name, value) in request.headers() {
                    provenance.record_header(name.as_str(), value.as_bytes());
                }
                match provenance.check_request(&self.gateway.policy, &target.service, Some(&client.get_directory())) {
                    Ok(()) => self.forward_request(target, request, &peer, accepts_interim).await,
                    Err(error) => refuse(StatusCode::FORBIDDEN, &format!("The request is refused: {error}.")),
                }
            }
            (false, _) => refuse(StatusCode::BAD_REQUEST, "The URL's scheme must be http; use CONNECT for others."),
        }
    }

    async fn forward_request(
        &self,
        target: Target,
        mut request: Request<Incoming>,
        peer: &Peer,
        accepts_interim: bool,
    ) -> Reply<Handover> {
        let lock_upstream = || self.upstream.lock().expect("no code panics while it holds the upstream");
        let previous = lock_upstream().take().filter(|upstream| upstream.target == target);
        let is_upgrade = request.headers().contains_key(header::UPGRADE);
        let report_failure = |detail: &dyn std::fmt::Display| {
            let message = format!("The service {} gave no valid HTTP response: {detail}.", target.service);
            Reply::Response(create_error_page(StatusCode::BAD_GATEWAY, &message))
        };
        let (sender, mut interim_heads) = mpsc::channel(MAX_INTERIM_COUNT);
        hyper::ext::on_informational(&mut request, move |response| {
            if accepts_interim && response.status() != StatusCode::SWITCHING_PROTOCOLS {
                let _ = sender.try_send(encode_interim(response.status(), response.headers().clone()));
            }
        });
        peer.start_exchange().await;
        let result = {
            let mut exchange = pin!(Upstream::send_request(self.gateway, &target, previous, request, peer));
            loop {
                tokio::select! {
                    biased;
                    Some(head) = interim_heads.recv() => peer.write_interim(&head).await,
                    result = &mut exchange => break result,
                }
            }
        };
        let (mut response, upstream) = match result {
            Ok(exchange) => exchange,
            Err(UpstreamError::Refused(reason)) => {
                let diagnosis = explain_refusal(&self.gateway.client, &target.service, reason).await;
                return Reply::Response(create_refusal_page(reason, &diagnosis));
            }
            // Not a reset, after which a browser would send the request again.
            Err(UpstreamError::Cut(reason)) => {
                return report_failure(&format_args!("{reason}. It may have carried out the request"));
            }
            Err(UpstreamError::Http(error)) => return report_failure(&error),
            // The application knows whether a retry is safe, as with any keep-alive connection that its server closes.
            Err(UpstreamError::ClosedOnReuse) => return Reply::Abort,
        };
        let upgrade = (response.status() == StatusCode::SWITCHING_PROTOCOLS).then(|| hyper::upgrade::on(&mut response));
        remove_hop_by_hop_headers(response.headers_mut(), upgrade.is_some());
        // A body that ends with the connection then travels in chunks, where a missing end is evident.
        *response.version_mut() = Version::HTTP_11;
        let response: Response<_> = response.map(BodyExt::boxed_unsync);
        match upgrade {
            Some(upgrade) if is_upgrade => Reply::Upgrade(response, Handover::Upgrade(upgrade)),
            Some(_) => report_failure(&"it switched protocols without being asked"),
            None => {
                *lock_upstream() = Some(upstream);
                Reply::Response(response)
            }
        }
    }
}

fn encode_interim(status: StatusCode, mut headers: HeaderMap) -> Vec<u8> {
    remove_hop_by_hop_headers(&mut headers, false);
    let mut head =
        format!("HTTP/1.1 {} {}\r\n", status.as_str(), status.canonical_reason().unwrap_or_default()).into_bytes();
    for (name, value) in &headers {
        head.extend([name.as_str().as_bytes(), b": ", value.as_bytes(), b"\r\n"].concat());
    }
    [&head, &b"\r\n"[..]].concat()
}

/// Converts an absolute-form request to origin form (RFC 9112, section 3.2.2).
pub fn rewrite_request<B>(mut request: Request<B>) -> Request<B> {
    let uri = std::mem::take(request.uri_mut());
    let query = uri.query().map(|query| format!("?{query}")).unwrap_or_default();
    *request.uri_mut() = Uri::try_from(format!("{}{query}", uri.path())).unwrap_or_default();
    let is_upgrade = request.version() == Version::HTTP_11;
    remove_hop_by_hop_headers(request.headers_mut(), is_upgrade);
    let host = uri.authority().and_then(|authority| authority.as_str().rsplit('@').next());
    if let Some(host) = host.and_then(|host| HeaderValue::from_str(host).ok()) {
        request.headers_mut().insert(header::HOST, host);
    }
    *request.version_mut() = Version::HTTP_11;
    request
}

fn remove_hop_by_hop_headers(headers: &mut HeaderMap, keeps_upgrade: bool) {
    let options = headers.get_all(header::CONNECTION).iter().flat_map(|value| value.as_bytes().split(|&it| it == b','));
    let options: Vec<_> = options.filter_map(|option| HeaderName::from_bytes(option.trim_ascii()).ok()).collect();
    let protocol =
        headers.get(header::UPGRADE).filter(|_| keeps_upgrade && options.contains(&header::UPGRADE)).cloned();
    let is_framing = |name: &&str| *name == header::TRANSFER_ENCODING || *name == header::CONTENT_LENGTH;
    for name in options.iter().map(HeaderName::as_str).chain(HOP_BY_HOP_HEADERS).filter(|name| !is_framing(name)) {
        headers.remove(name);
    }
    if headers.contains_key(header::TRANSFER_ENCODING) {
        headers.remove(header::CONTENT_LENGTH);
    }
    if let Some(protocol) = protocol {
        headers.insert(header::CONNECTION, HeaderValue::from_static("Upgrade"));
        headers.insert(header::UPGRADE, protocol);
    }
}

pub fn parse_username(headers: &HeaderMap) -> Option<Vec<u8>> {
    let (_scheme, encoded) = headers.get(header::PROXY_AUTHORIZATION)?.to_str().ok()?.split_once(' ')?;
    let credentials = BASE64.decode(encoded.trim().as_bytes()).ok()?;
    credentials.split(|&byte| byte == b':').next().map(<[u8]>::to_vec)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn rewrite_head(uri: &str, headers: &[(&str, &str)]) -> String {
        let builder = headers.iter().fold(Request::get(uri), |builder, (name, value)| builder.header(*name, *value));
        let request = rewrite_request(builder.body(()).unwrap());
        let format_header = |(name, value): (_, &HeaderValue)| format!("{name}={}", value.to_str().unwrap());
        let mut lines: Vec<_> = request.headers().iter().map(format_header).collect();
        lines.sort();
        format!("{} {}", request.uri(), lines.join(" "))
    }

    #[test]
    fn url_decides_the_host_and_proxy_headers_are_removed() {
        let headers = [
            ("Host", "other.weir"),
            ("Proxy-Authorization", "Basic YTpi"),
            ("Connection", "X-Hop, Content-Length"),
            ("X-Hop", "1"),
            ("Content-Length", "3"),
            ("Upgrade", "h2c"),
        ];
        assert_eq!(rewrite_head("http://u:p@app.weir:81?a=b", &headers), "/?a=b content-length=3 host=app.weir:81");
    }

    #[test]
    fn upgrade_is_kept() {
        let head = rewrite_head("ws://app.weir//a", &[("Connection", "keep-alive, Upgrade"), ("Upgrade", "websocket")]);
        assert_eq!(head, "//a connection=Upgrade host=app.weir upgrade=websocket");
    }
}
