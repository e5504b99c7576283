//! The serving side of the control API.

use std::{
    collections::HashMap,
    convert::Infallible,
    future::{pending, ready},
    sync::{Arc, Mutex, MutexGuard, Weak},
    time::Duration,
};

use aws_lc_rs::constant_time::verify_slices_are_equal;
use futures_util::{Stream, StreamExt, future::OptionFuture, stream};
use http_body_util::{BodyExt, StreamBody};
use hyper::{
    Method, Request, Response, StatusCode, Uri,
    body::{Bytes, Frame, Incoming},
    header::{self, HeaderValue},
};
use serde::Serialize;
use tokio::{
    io::AsyncWriteExt,
    net::{TcpListener, TcpStream},
    sync::{Notify, oneshot, watch},
};
use weir_directory::Destination;
use weir_endpoint::{Event, ReportKind, StreamError, StreamReport};

use super::{
    ControlFile, Diagnosis, Ping, Status,
    api::{
        DIAGNOSIS_PATH, EVENTS_PATH, FORWARD_PATH, PING_PATH, PROGRESS_QUERY, Progress, REPORT_HEADER, REPORT_PATH,
        RESET_PATH, ReportLine, STATUS_PATH,
    },
};
use crate::{
    ListenAddresses,
    diagnosis::{Observation, diagnose_client, explain_lookup_error, explain_refusal},
    forwards::Forwards,
    gateway::{Gateway, Tunnel},
    http::{
        Body, create_response,
        server::{CONNECT_REPLY, Detached, Reply, serve_requests},
        wrap_body,
    },
    listeners::accept_connections,
    target::Target,
};

const JSON_TYPE: &str = "application/json";
const MIN_PROGRESS_INTERVAL: Duration = Duration::from_millis(50);

type ReportSender = watch::Sender<ReportLine>;

/// What a report request and the CONNECT with its id share.
struct ReportChannel {
    sender: ReportSender,
    reset_announcement: Arc<Notify>,
}

pub struct ControlServer {
    gateway: Gateway,
    authorization: String,
    addresses: ListenAddresses,
    /// `None` in an embedded client.
    forwards: Option<Arc<Forwards>>,
    /// The report requests whose CONNECT has not arrived yet.
    reports: Mutex<HashMap<HeaderValue, ReportChannel>>,
    /// Of every report request whose stream may be open.
    reset_announcements: parking_lot::Mutex<HashMap<HeaderValue, Weak<Notify>>>,
}

impl ControlServer {
    pub fn new(
        gateway: Gateway,
        file: &ControlFile,
        addresses: ListenAddresses,
        forwards: Option<Arc<Forwards>>,
    ) -> Self {
        Self {
            gateway,
            authorization: format!("Bearer {}", file.token),
            addresses,
            forwards,
            reports: Mutex::default(),
            reset_announcements: Default::default(),
        }
    }

    pub async fn serve(self: Arc<Self>, listener: TcpListener) {
        accept_connections(listener, |socket| self.clone().serve_connection(socket)).await;
    }

    async fn serve_connection(self: Arc<Self>, socket: TcpStream) {
        let detached = serve_requests(socket, |request| self.handle_request(request)).await;
        let Some(Detached { mut socket, unread_data, value: (target, channel) }) = detached else { return };
        // The reply does not wait for the service, so that the caller's first bytes travel with the open.
        if socket.write_all(CONNECT_REPLY).await.is_err() {
            return;
        }
        let service = target.service.clone();
        let tunnel = Tunnel { target, socket, initial_data: unread_data, success_reply: Vec::new() };
        let ((report_sender, reports), mut progress) = (watch::channel(None), Progress::default());
        // An open whose data has left can be interrupted too. It has no other progress.
        let no_sources = (watch::channel(0).1, oneshot::channel().1);
        let open_progress = channel.as_ref().map(|it| send_progress(&mut progress, no_sources, reports, &it.sender));
        let result = tokio::select! {
            Some(never) = OptionFuture::from(open_progress) => match never {},
            result = self.gateway.attach_with_names(tunnel, None, None, report_sender) => result,
        };
        let report = match result.map_err(|error| (error.reason, error.report)) {
            Ok(mut attached) => {
                let sources = attached.watch_confirmed_offset().zip(attached.take_peer_reset());
                let progress = sources
                    .zip(channel.as_ref())
                    .map(|(sources, it)| send_progress(&mut progress, sources, attached.watch_reports(), &it.sender));
                let announcement = attached.take_reset_announcer().zip(channel.as_ref()).map(forward_announcement);
                tokio::select! {
                    Some(never) = OptionFuture::from(progress) => match never {},
                    Some(never) = OptionFuture::from(announcement) => match never {},
                    end = attached.wait_closed() => Diagnosis::from_stream_end(&service, end),
                }
            }
            Err((reason, report @ Some(_))) => {
                Diagnosis::from_stream_end(&service, Err(StreamError { reason, report }))
            }
            Err((reason, None)) => explain_refusal(&self.gateway.client, &service, reason).await,
        };
        // The caller may have exited.
        channel.into_iter().for_each(|it| drop(it.sender.send(ReportLine::End(report.clone()))));
    }

    async fn handle_request(&self, request: Request<Incoming>) -> Reply<(Target, Option<ReportChannel>)> {
        if let Err(status) = self.authorize_request(&request) {
            return Reply::Response(create_status_response(status));
        }
        if request.method() == Method::CONNECT {
            let channel = request.headers().get(REPORT_HEADER).and_then(|id| self.lock_reports().remove(id));
            let Some(Ok(destination)) = request.uri().authority().map(|authority| authority.as_str().parse()) else {
                return Reply::Response(create_status_response(StatusCode::BAD_REQUEST));
            };
            return match self.gateway.client.resolve_stream_service(&destination).await {
                Ok(service) => Reply::Detach((Target::new(service, destination, b""), channel)),
                Err(error) => {
                    let diagnosis = explain_lookup_error(&self.gateway.client, &destination, error).await;
                    Reply::Response(create_json_response(StatusCode::BAD_GATEWAY, &diagnosis))
                }
            };
        }
        if request.method() == Method::POST && request.uri().path() == RESET_PATH {
            let id = request.headers().get(REPORT_HEADER);
            let announcement = id.and_then(|id| self.reset_announcements.lock().get(id)?.upgrade());
            let status = announcement.inspect(|it| it.notify_one()).map_or(StatusCode::NOT_FOUND, |_| StatusCode::OK);
            return Reply::Response(create_status_response(status));
        }
        let result = self.answer_request(request.method(), request.uri()).await;
        Reply::Response(result.unwrap_or_else(|diagnosis| create_json_response(StatusCode::BAD_GATEWAY, &diagnosis)))
    }

    async fn answer_request(&self, method: &Method, uri: &Uri) -> Result<Response<Body>, Diagnosis> {
        let split_path = |prefix| Some((prefix, uri.path().strip_prefix(prefix)?.strip_prefix('/')?));
        let (path, destination) = match [PING_PATH, DIAGNOSIS_PATH, FORWARD_PATH].into_iter().find_map(split_path) {
            Some((prefix, name)) => match name.parse::<Destination>() {
                Ok(destination) => (prefix, Some(destination)),
                Err(_) => return Ok(create_status_response(StatusCode::BAD_REQUEST)),
            },
            None => (uri.path(), None),
        };
        let (gateway, client, forwards) = (&self.gateway, &self.gateway.client, &self.forwards);
        Ok(match (method, path, destination) {
            (&Method::GET, STATUS_PATH, _) => {
                let (addresses, observation) = (self.list_addresses().await, Observation::take(client).await);
                create_json_response(
                    StatusCode::OK,
                    &Status::new(client, observation, addresses, gateway.get_tun_status()),
                )
            }
            (&Method::GET, PING_PATH, Some(destination)) => {
                let service = gateway.resolve_current_service(&destination).await?;
                match client.ping(&service).await {
                    Ok(rtts) => create_json_response(StatusCode::OK, &Ping::new(service, rtts)),
                    Err(reason) => return Err(explain_refusal(client, &service, reason).await),
                }
            }
            (&Method::GET, DIAGNOSIS_PATH, destination) => {
                let service =
                    OptionFuture::from(destination.as_ref().map(|it| gateway.resolve_current_service(it))).await;
                let forwards: Vec<_> = self.list_addresses().await.forwards.into_keys().collect();
                let target = service.transpose()?.zip(destination);
                let diagnosis = diagnose_client(client, target, &forwards).await;
                create_json_response(
                    StatusCode::OK,
                    &Diagnosis { tun: gateway.get_tun_status().map(Box::new), ..diagnosis },
                )
            }
            (&Method::PUT, FORWARD_PATH, Some(destination)) if let Some(forwards) = forwards => {
                let Some(Ok(address)) = uri.query().map(str::parse) else {
                    return Ok(create_status_response(StatusCode::BAD_REQUEST));
                };
                let result = forwards.add_forward(destination, address).await;
                create_json_response(StatusCode::OK, &result.map_err(Diagnosis::for_forward_failure)?)
            }
            (&Method::DELETE, FORWARD_PATH, Some(destination)) if let Some(forwards) = forwards => {
                create_json_response(StatusCode::OK, &forwards.remove_forward(&destination).await)
            }
            (&Method::GET, EVENTS_PATH, _) => {
                let mut events = client.subscribe().await;
                create_json_stream(stream::poll_fn(move |context| events.poll_recv(context)))
            }
            (&Method::POST, REPORT_PATH, _) => self.register_report(uri.query() == Some(PROGRESS_QUERY)),
            _ => create_status_response(StatusCode::NOT_FOUND),
        })
    }

    async fn list_addresses(&self) -> ListenAddresses {
        match &self.forwards {
            Some(forwards) => ListenAddresses { forwards: forwards.list_addresses().await, ..self.addresses.clone() },
            None => self.addresses.clone(),
        }
    }

    /// The token alone stops a web page. The other checks keep a token that has leaked to one useless.
    fn authorize_request(&self, request: &Request<Incoming>) -> Result<(), StatusCode> {
        let get_header = |name| request.headers().get(name).and_then(|value| value.to_str().ok()).unwrap_or_default();
        let (host, uri) = (get_header(header::HOST), request.uri());
        // The `Host` of a CONNECT names its target, and no page can send that method.
        let is_connect_target = request.method() == Method::CONNECT
            && uri.authority().is_some_and(|target| target == host || target.host().eq_ignore_ascii_case(host));
        if request.headers().contains_key(header::ORIGIN)
            || !(is_connect_target || self.gateway.policy.allows_authority(host))
        {
            return Err(StatusCode::FORBIDDEN);
        }
        verify_slices_are_equal(get_header(header::AUTHORIZATION).as_bytes(), self.authorization.as_bytes())
            .map_err(|_| StatusCode::UNAUTHORIZED)
    }

    fn register_report(&self, has_progress: bool) -> Response<Body> {
        let id = HeaderValue::from(rand::random::<u64>());
        let (sender, mut receiver) = watch::channel(ReportLine::Progress(Progress::default()));
        receiver.mark_changed();
        let mut reports = self.lock_reports();
        reports.retain(|_, channel| !channel.sender.is_closed());
        let (reset_announcement, mut announcements) = (Arc::new(Notify::new()), self.reset_announcements.lock());
        announcements.retain(|_, announcement| announcement.strong_count() > 0);
        announcements.insert(id.clone(), Arc::downgrade(&reset_announcement));
        reports.insert(id.clone(), ReportChannel { sender, reset_announcement });
        let lines = stream::unfold(receiver, async |mut receiver| {
            receiver.changed().await.ok()?;
            let line = receiver.borrow_and_update().clone();
            Some((line, receiver))
        });
        let mut response =
            create_json_stream(lines.filter(move |line| ready(has_progress || matches!(line, ReportLine::End(_)))));
        response.headers_mut().insert(REPORT_HEADER, id);
        response
    }

    fn lock_reports(&self) -> MutexGuard<'_, HashMap<HeaderValue, ReportChannel>> {
        self.reports.lock().expect("no code panics while it holds the reports")
    }
}

async fn send_progress(
    progress: &mut Progress,
    (mut offsets, mut peer_reset): (watch::Receiver<u64>, oneshot::Receiver<()>),
    mut reports: watch::Receiver<Option<Box<StreamReport>>>,
    sender: &ReportSender,
) -> Infallible {
    reports.mark_changed();
    loop {
        tokio::select! {
            Ok(()) = offsets.changed() => progress.confirmed_offset = *offsets.borrow_and_update(),
            Ok(()) = &mut peer_reset, if !peer_reset.is_terminated() => progress.is_resetting = true,
            Ok(()) = reports.changed() => match reports.borrow_and_update().as_deref() {
                Some(report) if matches!(report.kind, ReportKind::Interrupted | ReportKind::Resumed) => {
                    progress.last_break = Some(Event::from(report));
                }
                // The acceptance may have replaced the report of the resumption.
                Some(report) if report.kind == ReportKind::Active && let Some(event) = &mut progress.last_break => {
                    event.event = ReportKind::Resumed.event_name().into();
                }
                _ => continue,
            },
            else => return pending().await,
        }
        sender.send_replace(ReportLine::Progress(progress.clone()));
        tokio::time::sleep(MIN_PROGRESS_INTERVAL).await;
    }
}

async fn forward_announcement((announcer, channel): (oneshot::Sender<()>, &ReportChannel)) -> Infallible {
    channel.reset_announcement.notified().await;
    let _ = announcer.send(());
    pending().await
}

fn encode_line(value: &impl Serialize) -> Bytes {
    (serde_json::to_string(value).expect("the API's maps have string keys") + "\n").into()
}

fn create_json_response(status: StatusCode, value: &impl Serialize) -> Response<Body> {
    create_response(status, JSON_TYPE, encode_line(value))
}

fn create_json_stream(values: impl Stream<Item: Serialize> + Send + 'static) -> Response<Body> {
    let frames = values.map(|value| Ok(Frame::data(encode_line(&value))));
    wrap_body(StatusCode::OK, "application/jsonl", StreamBody::new(frames).boxed_unsync())
}

fn create_status_response(status: StatusCode) -> Response<Body> {
    create_response(status, "text/plain", format!("{status}\n"))
}
