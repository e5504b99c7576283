//! The HTTP proxy: CONNECT, plain requests and upgrades, for services only.

use std::{net::SocketAddr, ops::ControlFlow, sync::Arc};

use futures_util::future::OptionFuture;
use hyper::{Method, StatusCode};
use tokio::{net::TcpStream, time::timeout};
use weir_directory::{DOMAIN_SUFFIX, Destination};

use super::{
    exchange::ResponseError,
    head::{RequestHead, ResponseOptions},
    pac::{PAC_PATH, PAC_TYPE, create_pac_file},
    pages::{Page, create_error_page, create_refusal_page},
    peer::Peer,
    server::CONNECT_REPLY,
    upstream::{Upstream, UpstreamError},
};
use crate::{
    browser::{Provenance, ProxiedNames},
    diagnosis::{explain_lookup_error, explain_refusal},
    gateway::{Gateway, HANDSHAKE_TIMEOUT, Tunnel},
    socket::close_with_reply,
    target::Target,
};

/// What becomes of an application's connection after its last request.
enum Ending {
    Connect(Target),
    /// A FIN, after these bytes.
    Close(Vec<u8>),
    Reset,
}

struct ProxyConnection<'a> {
    gateway: &'a Gateway,
    local_address: SocketAddr,
    is_user_allowed: bool,
    peer: Arc<Peer>,
    /// The stream of the previous request. Only a request for the same target may use it.
    upstream: Option<Upstream>,
}

pub async fn serve_connection(gateway: Gateway, socket: TcpStream, is_user_allowed: bool) {
    let Ok(local_address) = socket.local_addr() else { return };
    let peer = Arc::new(Peer::new(socket));
    let mut connection = ProxyConnection { gateway: &gateway, local_address, is_user_allowed, peer, upstream: None };
    let ending = connection.serve_requests().await;
    Upstream::close_stream(&mut connection.upstream).await;
    let Some((socket, unread_data)) = Arc::into_inner(connection.peer).and_then(Peer::into_parts) else { return };
    match ending {
        Ending::Connect(target) => {
            let service = target.service.clone();
            let tunnel = Tunnel { target, socket, initial_data: unread_data, success_reply: CONNECT_REPLY.into() };
            let encode = async |reason| {
                let diagnosis = explain_refusal(&gateway.client, &service, reason).await;
                create_refusal_page(reason, &diagnosis).encode(ResponseOptions::default())
            };
            gateway.open_tunnel(tunnel, encode).await;
        }
        Ending::Close(reply) => close_with_reply(socket, &reply).await,
        Ending::Reset => {}
    }
}

impl ProxyConnection<'_> {
    async fn serve_requests(&mut self) -> Ending {
        let Ok(mut head) = timeout(HANDSHAKE_TIMEOUT, self.peer.read_request_head()).await else {
            return Ending::Reset;
        };
        while let Some(Ok(request)) = head {
            if let ControlFlow::Break(ending) = self.handle_request(request).await {
                return ending;
            }
            let wait_for_cut = OptionFuture::from(self.upstream.as_ref().map(Upstream::wait_for_cut_request));
            head = tokio::select! {
                biased;
                Some(()) = wait_for_cut => return Ending::Reset,
                head = self.peer.read_request_head() => head,
            };
        }
        let Some(Err(error)) = head else { return self.finish_connection().await };
        let page = create_error_page(error.get_status(), &format!("The request is not valid HTTP: {error}."));
        self.send_page(page, ResponseOptions::default()).await.break_value().unwrap_or(Ending::Reset)
    }

    /// The proxy's own FIN must not hide the loss of an upload that the service answered early.
    async fn finish_connection(&mut self) -> Ending {
        let is_cut = !Upstream::finish_stream(&mut self.upstream).await;
        if is_cut || self.peer.send_fin().is_err() { Ending::Reset } else { Ending::Close(Vec::new()) }
    }

    async fn handle_request(&mut self, mut request: RequestHead) -> ControlFlow<Ending> {
        let page = match self.route_request(&mut request).await {
            Ok(target) if request.method == Method::CONNECT => {
                let is_cut = !Upstream::finish_stream(&mut self.upstream).await;
                return ControlFlow::Break(if is_cut { Ending::Reset } else { Ending::Connect(target) });
            }
            Ok(target) => self.forward_request(&target, &request).await?,
            Err(page) => Some(page),
        };
        let Some(page) = page else { return ControlFlow::Continue(()) };
        // The next request's start is unknown if a body may be unread.
        let is_persistent = request.options.is_persistent && request.body.is_complete();
        self.send_page(page, ResponseOptions { is_persistent, ..request.options }).await
    }

    /// A reset follows `page` if an upload that the service answered early is lost.
    async fn send_page(&mut self, page: Page, options: ResponseOptions) -> ControlFlow<Ending> {
        let is_cut = !Upstream::finish_stream(&mut self.upstream).await;
        let reply = page.encode(ResponseOptions { is_persistent: options.is_persistent && !is_cut, ..options });
        if !options.is_persistent && !is_cut {
            ControlFlow::Break(Ending::Close(reply))
        } else if self.peer.write_all(&reply).await.is_err() || is_cut {
            ControlFlow::Break(Ending::Reset)
        } else {
            ControlFlow::Continue(())
        }
    }

    /// Rewrites `request` for its target. The error is the proxy's own response.
    async fn route_request(&self, request: &mut RequestHead) -> Result<Target, Page> {
        let target = self.find_target(request).await?;
        let refuse = |status, message: &str| Err(create_error_page(status, message));
        match (request.method == Method::CONNECT, request.uri.scheme_str()) {
            (true, _) if request.body.is_complete() => Ok(target),
            (true, _) => refuse(StatusCode::BAD_REQUEST, "A CONNECT request must not have a body."),
            (false, Some("http" | "ws")) => {
                request.rewrite_headers();
                let (Gateway { client, policy, .. }, mut provenance) = (self.gateway, Provenance::default());
                request.headers.0.iter().for_each(|(name, value)| provenance.record_header(name, value));
                request.options.needs_origin = provenance.is_checked(policy);
                match provenance.check_request(policy, &target.service, Some(&ProxiedNames::new(client))) {
                    Ok(()) => Ok(target),
                    Err(error) => refuse(StatusCode::FORBIDDEN, &format!("The request is refused: {error}.")),
                }
            }
            (false, _) => refuse(StatusCode::BAD_REQUEST, "The URL's scheme must be http; use CONNECT for others."),
        }
    }

    async fn find_target(&self, request: &RequestHead) -> Result<Target, Page> {
        let client = &self.gateway.client;
        let refuse = |message: &str| create_error_page(StatusCode::FORBIDDEN, message);
        let Some(host) = request.uri.host() else {
            // A page can send any origin-form request to this port.
            let authority = request.headers.get_text("host");
            let is_local = authority.is_some_and(|authority| self.gateway.policy.allows_authority(authority));
            return Err(match (is_local, &request.method, request.get_path()) {
                (true, &Method::GET | &Method::HEAD, PAC_PATH) => {
                    Page::new(StatusCode::OK, PAC_TYPE, create_pac_file(self.local_address, client).await)
                }
                _ => refuse(&format!(
                    "This is Weir's HTTP proxy. Its PAC file is http://{}{PAC_PATH}",
                    self.local_address
                )),
            });
        };
        // The PAC file is for everyone, because a system service may fetch it for the user.
        if !self.is_user_allowed {
            return Err(refuse("This proxy belongs to another user of this computer."));
        }
        let port = request.uri.port_u16().or((request.method != Method::CONNECT).then_some(80));
        let refuse_host =
            || refuse(&format!("This proxy serves only NAME{DOMAIN_SUFFIX} and services' hosts, not {host}."));
        let destination = Destination::new(host, port).map_err(|_| refuse_host())?;
        let is_weir_name = destination.host().ends_with(DOMAIN_SUFFIX) || !destination.host().contains('.');
        let service = match client.find_host(&destination).await {
            Ok(listed) => listed.or_else(|| destination.to_service_name().filter(|_| is_weir_name)),
            Err(error) => {
                client.report_refusal(&destination, &error);
                let (reason, diagnosis) = (error.get_reason(), explain_lookup_error(client, &destination, error).await);
                return Err(create_refusal_page(reason, &diagnosis));
            }
        };
        Ok(Target::new(service.ok_or_else(refuse_host)?, destination, &request.parse_username().unwrap_or_default()))
    }

    /// Returns a page if the service has sent no response.
    async fn forward_request(&mut self, target: &Target, request: &RequestHead) -> ControlFlow<Ending, Option<Page>> {
        let report_failure = |detail: &dyn std::fmt::Display| {
            let message = format!(
                "The service {} gave no valid HTTP response: {detail}. It may have carried out the request.",
                target.service
            );
            Some(create_error_page(StatusCode::BAD_GATEWAY, &message))
        };
        let result = Upstream::send_request(&mut self.upstream, self.gateway, target, request, &self.peer).await;
        ControlFlow::Continue(match result {
            Ok(true) => None,
            Ok(false) => return ControlFlow::Break(self.finish_connection().await),
            // The application knows whether a retry is safe, as with any keep-alive connection that its server closes.
            Err(UpstreamError::ClosedOnReuse | UpstreamError::Http(ResponseError::TruncatedBody)) => {
                return ControlFlow::Break(Ending::Reset);
            }
            Err(UpstreamError::PreviousRequestCut) => return ControlFlow::Break(Ending::Reset),
            Err(UpstreamError::Refused(reason)) => {
                Some(create_refusal_page(reason, &explain_refusal(&self.gateway.client, &target.service, reason).await))
            }
            // Not a reset, after which a browser would send the request again.
            Err(UpstreamError::Cut(reason)) => report_failure(&reason),
            Err(UpstreamError::Http(error)) => report_failure(&error),
        })
    }
}
