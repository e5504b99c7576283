//! The client: one task that runs the protocol, and the handle that applications use.

use std::{
    collections::{HashMap, VecDeque},
    path::PathBuf,
    sync::Arc,
    task::Context,
    time::Duration,
};

use prometheus_client::registry::Registry;
use tokio::{
    net::TcpStream,
    sync::{mpsc, oneshot, watch},
    task::AbortHandle,
};
use weir_directory::{
    AccountLease, Credential, Destination, Directory, GroupId, Identity, Name, PortError, Role, StateDirectory,
    path::Path,
};
use weir_enrollment::{api::FetchCondition, fetch_directory};
use weir_proto::{
    Instant, Node,
    client::{ClientConfig, ClientSnapshot, PingResult},
    endpoint::{ReportKind, StreamReport},
    wire::{AccountId, Reason},
};
use weir_runtime::{Clock, Handle, NodeState, StartError, Worker, create_channel, metrics::Snapshot, run_worker};
use weir_transport::{DialError, Dialer, DialerConfig, Mode};

use crate::{
    Event, InputFilter, SocketAdapter, Stream, StreamError,
    connector_checks::ConnectorChecks,
    endpoint::{Endpoint, SHUTDOWN_POLL_INTERVAL, flush_resets},
    measurements::{Measurement, Measurements},
    process_files::ProcessFiles,
    pump::{ApplicationSocket, Attachment, Owner, PumpContext},
    regions::track_regions,
    stream::Reports,
};

const DIAL_MODE_FILE: &str = "dial-mode";
/// A client that keeps losing its network measures the regions again at most this often.
const MIN_MEASUREMENT_INTERVAL: Duration = Duration::from_secs(60);
/// A client that hears no relay asks a controller for the directory this often while it is in use.
const DIRECTORY_FETCH_DELAY: Duration = Duration::from_secs(15);
/// The first delay after a failed fetch for held streams.
const FETCH_RETRY_DELAY: Duration = Duration::from_secs(3);
/// On a slow link, a larger update would delay the dials that held streams wait for.
const MAX_FIRST_FETCH_SIZE: u32 = 8 << 10;
/// While all relays are down, 40,000 clients with held streams then send the controllers 450 requests a second.
const MAX_FETCH_DELAY: Duration = Duration::from_secs(120);
/// Short, because no replica serves new streams meanwhile.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(3);
const MIN_RENEWAL_INTERVAL: Duration = Duration::from_secs(10);
/// A process that is stopped while it stores the account delays the start of others by this long.
const ACCOUNT_LEASE_TIMEOUT: Duration = Duration::from_secs(2);

pub struct ClientOptions {
    pub state_directory: StateDirectory,
    pub dialer: Dialer,
    pub config: ClientConfig,
}

impl ClientOptions {
    /// Uses the default configuration, and the proxy that the environment names.
    pub fn new(state_directory: impl Into<PathBuf>) -> Result<Self, weir_transport::ConfigError> {
        let dialer = Dialer::from_environment(&DialerConfig::default())?;
        Ok(Self { state_directory: StateDirectory::new(state_directory), dialer, config: ClientConfig::default() })
    }
}

/// Asks the client to carry an accepted TCP connection.
pub struct AttachRequest {
    pub service: Name,
    /// Streams with different keys use different circuits.
    pub isolation_key: u64,
    pub socket: TcpStream,
    /// Application data that was read from the socket along with a proxy handshake.
    pub initial_data: Vec<u8>,
    /// Written to the socket once the service has accepted.
    pub success_reply: Vec<u8>,
    pub input_filter: Option<InputFilter>,
}

#[derive(Debug, thiserror::Error)]
#[error("{reason}")]
pub struct AttachError {
    pub reason: Reason,
    /// Present if the stream was cut after data had left, so that the service may have received some.
    pub report: Option<Box<StreamReport>>,
    /// For an error reply. Its linger time is zero, so dropping it resets the connection.
    pub socket: Option<TcpStream>,
}

/// Why a [`Destination`] could not be looked up.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum LookupError {
    #[error(transparent)]
    Port(#[from] PortError),
    #[error(transparent)]
    Refused(#[from] Reason),
}

impl LookupError {
    pub fn get_reason(&self) -> Reason {
        match self {
            Self::Port(_) => Reason::UnknownService,
            Self::Refused(reason) => *reason,
        }
    }
}

/// A socket that the client is carrying. Dropping this changes nothing.
#[derive(Debug)]
pub struct Attached(Reports, Option<watch::Receiver<u64>>, Option<oneshot::Receiver<()>>, Option<oneshot::Sender<()>>);

impl Attached {
    /// Follows the bytes that the service is known to have received, within 0.1 s. A stream with an adapter has `None`.
    pub fn watch_confirmed_offset(&self) -> Option<watch::Receiver<u64>> {
        self.1.clone()
    }

    /// The receiver gets a value once the service has reset and the reset waits for its data to be read. A second call
    /// and a stream with an adapter return `None`.
    pub fn take_peer_reset(&mut self) -> Option<oneshot::Receiver<()>> {
        self.2.take()
    }

    /// A value on the sender says that the application will reset its socket once all its data has been read. The stream
    /// then ends if the service stops reading. A second call and a stream with an adapter return `None`.
    pub fn take_reset_announcer(&mut self) -> Option<oneshot::Sender<()>> {
        self.3.take()
    }

    /// Returns the latest report: opened, interrupted, resumed, or how the stream ended.
    pub fn get_report(&self) -> Option<Box<StreamReport>> {
        self.0.0.borrow().clone()
    }

    /// Follows the stream's reports. A slow reader sees the latest.
    pub fn watch_reports(&self) -> watch::Receiver<Option<Box<StreamReport>>> {
        self.0.0.clone()
    }

    /// Resolves when the stream has ended. `Ok` means that both applications got all data and both FINs.
    pub async fn wait_closed(mut self) -> Result<StreamReport, StreamError> {
        self.0.wait_closed().await
    }
}

#[derive(Debug, Clone)]
pub struct ClientStatus {
    pub snapshot: ClientSnapshot,
    pub credential: Credential,
    pub directory_version: u64,
    pub streams: Vec<StreamReport>,
    /// Each site's newest conclusive one, newest first.
    pub measurements: Vec<Measurement>,
    pub dial_mode: Option<Mode>,
    pub last_dial_error: Option<DialError>,
}

/// A running client. Clones share it, and it stops when the last clone is dropped and its streams have ended.
#[derive(Clone)]
pub struct Client {
    handle: Handle<ClientWorker>,
    runtime: tokio::runtime::Handle,
    directory: watch::Receiver<Option<Arc<Directory>>>,
    groups: watch::Receiver<Vec<GroupId>>,
    dialer: Dialer,
    /// For the datagrams of a flow that has no stream yet.
    pub(crate) flow_budget: weir_proto::budget::Budget,
}

impl Client {
    /// Starts a client on the current tokio runtime, with the identity that `weir enroll` saved.
    pub async fn start(options: ClientOptions) -> Result<Self, StartError> {
        let ClientOptions { state_directory, dialer, config } = options;
        if let Ok(Some(mode)) = state_directory.load_file(DIAL_MODE_FILE) {
            dialer.set_mode(mode);
        }
        let mut state = NodeState::load(&state_directory, Role::Client, &dialer)?;
        if state.directory.borrow().is_none() {
            // A renewal brings a directory with it.
            let renewal = weir_enrollment::renew_identity(&dialer, &state_directory).await;
            renewal.map_err(|error| StartError::NoDirectory(error.to_string()))?;
            state = NodeState::load(&state_directory, Role::Client, &dialer)?;
        }
        let directory = state.directory.borrow().clone();
        let directory = directory.ok_or_else(|| StartError::NoDirectory("the controller sent none".into()))?;
        let account_lease = acquire_account_lease(&state_directory).await;
        Ok(Self::spawn(state, directory, dialer, config, Some(state_directory), account_lease))
    }

    /// Starts a client that keeps nothing on disk and does not renew its credential. Many can share one `directory`.
    pub fn start_in_memory(
        identity: Arc<Identity>,
        directory: Arc<Directory>,
        dialer: Dialer,
        config: ClientConfig,
    ) -> Self {
        Self::spawn(NodeState::from_memory(identity, directory.clone()), directory, dialer, config, None, None)
    }

    fn spawn(
        state: NodeState,
        directory: Arc<Directory>,
        dialer: Dialer,
        config: ClientConfig,
        state_directory: Option<StateDirectory>,
        account_lease: Option<AccountLease>,
    ) -> Self {
        let account = AccountId(account_lease.as_ref().map_or_else(rand::random, |lease| lease.account));
        let mut node = weir_proto::client::Client::new(
            state.identity.borrow().clone(),
            directory,
            config,
            account,
            rand::random(),
        );
        let mut process_files = state_directory.as_ref().map(|it| ProcessFiles::open(it.path()));
        node.set_process(rand::random());
        process_files.iter_mut().for_each(|files| files.end_predecessors(Clock::default().now(), &mut node));
        let mut worker = ClientWorker {
            process_files,
            groups: watch::Sender::new(node.groups().to_vec()),
            connector_checks: None,
            saved_mode: dialer.get_mode(),
            endpoint: Endpoint::new(node, state, dialer),
            state_directory,
            _account_lease: account_lease,
            pings: HashMap::new(),
            next_ping_id: 0,
            measurements: Measurements::default(),
            lookups: VecDeque::new(),
            is_draining: false,
            was_online: true,
            measured_at: Instant::ZERO,
            measurement_task: None,
            polling_task: None,
            renewal_requested_at: Instant::ZERO,
            unconnected_since: None,
            is_relay_needed: true,
        };
        if worker.endpoint.node.directory().enrolled_relays().next().is_none() {
            worker.endpoint.state.renew_now.notify_one();
        }
        worker.connector_checks = worker.state_directory.is_some().then(|| ConnectorChecks::new(&mut worker.endpoint));
        worker.start_measurement();
        let (directory, dialer) = (worker.endpoint.state.directory.subscribe(), worker.endpoint.dialer.clone());
        let (groups, (handle, commands)) = (worker.groups.subscribe(), create_channel());
        let flow_budget = worker.endpoint.context.receive_buffer_budget.clone();
        tokio::spawn(run_worker(worker, commands));
        Self { handle, runtime: tokio::runtime::Handle::current(), directory, groups, dialer, flow_budget }
    }

    pub fn get_groups(&self) -> Vec<GroupId> {
        self.groups.borrow().clone()
    }

    /// Returns when the directory or the groups have changed since the last call on this handle.
    pub async fn wait_for_change(&mut self) {
        tokio::select! {
            Ok(()) = self.directory.changed() => {}
            Ok(()) = self.groups.changed() => {}
            else => std::future::pending().await,
        }
    }

    pub fn get_directory(&self) -> Arc<Directory> {
        self.directory.borrow().clone().expect("a client starts with a directory")
    }

    /// From now on, the entry relays announce each change of the services and of the user's groups.
    pub fn subscribe_to_directory(&self) {
        self.handle.send(|worker| worker.endpoint.node.subscribe_to_directory());
    }

    /// Asks the entry relays for the newest directory, and returns it.
    pub async fn fetch_directory(&self) -> Result<Arc<Directory>, Reason> {
        let (sender, receiver) = oneshot::channel();
        self.handle.send(move |worker| {
            worker.record_use();
            let now = worker.endpoint.context.clock.now();
            worker.endpoint.node.start_lookup(now);
            worker.lookups.push_back((now, sender));
        });
        receiver.await.unwrap_or(Err(Reason::Draining)).map(|()| self.get_directory())
    }

    /// Returns the service that lists `destination` among its `hosts`. One that is not listed may be new, so the
    /// directory is brought up to date first.
    pub async fn find_host(&self, destination: &Destination) -> Result<Option<Name>, LookupError> {
        let directory = self.get_directory();
        let is_name = !destination.may_move() || directory.contents().services.get(destination.host()).is_some();
        match directory.find_host(destination) {
            Ok(listed) if listed.is_some() || is_name => Ok(listed.cloned()),
            _ => Ok(self.fetch_directory().await?.find_host(destination)?.cloned()),
        }
    }

    /// Returns the service that `destination` means, which may still turn out not to exist.
    pub async fn resolve_service(&self, destination: &Destination) -> Result<Name, LookupError> {
        let listed = self.find_host(destination).await?;
        Ok(listed.or_else(|| destination.to_service_name()).ok_or(Reason::UnknownService)?)
    }

    /// Like [`Self::resolve_service`], for a new stream, whose refusal is reported.
    pub async fn resolve_stream_service(&self, destination: &Destination) -> Result<Name, LookupError> {
        self.resolve_service(destination).await.inspect_err(|error| self.report_refusal(destination, error))
    }

    /// Logs that a stream was refused before it had a service. The start of the host stands for that.
    pub fn report_refusal(&self, destination: &Destination, error: &LookupError) {
        if let LookupError::Port(error) = error {
            tracing::warn!(event = "port_refused", %destination, %error);
        }
        let host = destination.host().replace(':', "-");
        let Some(name) = (1..=host.len()).rev().find_map(|length| host[..length].parse().ok()) else { return };
        let mut report = StreamReport::for_refusal(name, error.get_reason());
        report.destination = Some(destination.clone());
        self.handle.send(move |worker| worker.endpoint.context.reporter.publish(&report, None));
    }

    pub fn dialer(&self) -> &Dialer {
        &self.dialer
    }

    /// Opens a stream to `service`, which is a [`Destination`], and returns once the service has accepted it.
    pub async fn connect(&self, service: &str) -> Result<Stream, StreamError> {
        self.connect_isolated(service, 0).await
    }

    /// Like [`Self::connect`]. Streams with different isolation keys use different circuits.
    pub async fn connect_isolated(&self, service: &str, isolation_key: u64) -> Result<Stream, StreamError> {
        let destination: Destination = service.parse().or(Err(Reason::UnknownService))?;
        let service = self.resolve_stream_service(&destination).await.map_err(|error| error.get_reason())?;
        let mut stream = self.open_destination(service, Some(destination), isolation_key);
        stream.reports.wait_opened().await?;
        Ok(stream)
    }

    /// Returns a stream at once, so that a request can travel with the open and save a round trip. A refusal appears
    /// as an error from a read or a write.
    pub fn open(&self, service: Name, isolation_key: u64) -> Stream {
        self.open_destination(service, None, isolation_key)
    }

    /// Like [`Self::open`], for a `service` that was resolved from `destination`. If `destination` has moved since, the
    /// stream goes to the service that has it now.
    pub fn open_destination(&self, service: Name, destination: Option<Destination>, isolation_key: u64) -> Stream {
        let (sender, receiver) = watch::channel(None);
        let (stream, pipe) = Stream::new(Reports(receiver));
        let attachment =
            Attachment::new(ApplicationSocket::Pipe(pipe), Owner { reports: Some(sender), ..Owner::default() });
        self.handle.send(move |worker| worker.open_stream(service, destination, isolation_key, attachment));
        stream
    }

    /// Carries `request.socket` to the service, and returns once the service has accepted. The socket is reset unless
    /// the stream ends cleanly, even if this process is killed.
    pub async fn attach(&self, request: AttachRequest) -> Result<Attached, AttachError> {
        self.attach_destination(request, None).await
    }

    /// Like [`Self::attach`], with `destination` as in [`Self::open_destination`].
    pub async fn attach_destination(
        &self,
        request: AttachRequest,
        destination: Option<Destination>,
    ) -> Result<Attached, AttachError> {
        self.attach_spliced_socket(request, destination, None, Default::default()).await
    }

    /// Like [`Self::attach_destination`]. With `application_address`, the application's socket has that address and the
    /// same peer as `request.socket`.
    #[doc(hidden)]
    pub async fn attach_spliced_socket(
        &self,
        request: AttachRequest,
        destination: Option<Destination>,
        application_address: Option<std::net::SocketAddr>,
        reports: watch::Sender<Option<Box<StreamReport>>>,
    ) -> Result<Attached, AttachError> {
        let AttachRequest { service, isolation_key, socket, initial_data, success_reply, input_filter } = request;
        let (receiver, (open_result, opened)) = (reports.subscribe(), oneshot::channel());
        let ((offset_sender, confirmed_offset), (reset_sender, peer_reset)) = (watch::channel(0), oneshot::channel());
        let (announcer, reset_announcement) = oneshot::channel();
        let owner = Owner {
            reset_announcement: Some(reset_announcement),
            open_result: Some(open_result),
            reports: Some(reports),
            confirmed_offset: Some(offset_sender),
            peer_reset: Some(reset_sender),
            application_address,
            ..Owner::default()
        };
        let socket = self.adopt_socket(socket).map_err(|_| AttachError {
            reason: Reason::BufferLimit,
            report: None,
            socket: None,
        })?;
        let socket = ApplicationSocket::from_tcp(socket);
        let attachment = Attachment { initial_data, success_reply, input_filter, ..Attachment::new(socket, owner) };
        self.handle.send(move |worker| worker.open_stream(service, destination, isolation_key, attachment));
        let Err((reason, socket)) = opened.await.unwrap_or(Err((Reason::Draining, None))) else {
            return Ok(Attached(Reports(receiver), Some(confirmed_offset), Some(peer_reset), Some(announcer)));
        };
        let report = receiver.borrow().clone().filter(|report| report.kind == ReportKind::Reset);
        let socket = if let Some(ApplicationSocket::Tcp(socket, _)) = socket { Some(socket) } else { None };
        Err(AttachError { reason, report, socket })
    }

    /// Like [`Self::open_destination`], for a stream whose data comes from `adapter` and goes to it.
    pub fn attach_adapter(
        &self,
        service: Name,
        destination: Option<Destination>,
        isolation_key: u64,
        adapter: Box<dyn SocketAdapter>,
    ) -> Attached {
        let (sender, receiver) = watch::channel(None);
        let attachment = Attachment::new(
            ApplicationSocket::from_adapter(adapter),
            Owner { reports: Some(sender), ..Owner::default() },
        );
        self.handle.send(move |worker| worker.open_stream(service, destination, isolation_key, attachment));
        Attached(Reports(receiver), None, None, None)
    }

    /// A socket of another runtime would wake that runtime's thread, and then the client's, for each keystroke.
    fn adopt_socket(&self, socket: TcpStream) -> std::io::Result<TcpStream> {
        // It fails on macOS if the application has already reset the connection, which the first read then reports.
        let _ = weir_transport::local_socket::configure_socket((&socket).into());
        if tokio::runtime::Handle::try_current().is_ok_and(|runtime| runtime.id() == self.runtime.id()) {
            return Ok(socket);
        }
        let (socket, _context) = (socket.into_std()?, self.runtime.enter());
        TcpStream::from_std(socket)
    }

    async fn call<R: Send + 'static>(&self, command: impl FnOnce(&mut ClientWorker) -> R + Send + 'static) -> R {
        self.handle.call(command).await.expect("the client's task runs as long as its runtime and any handle")
    }

    pub async fn get_status(&self) -> ClientStatus {
        self.call(ClientWorker::get_status).await
    }

    /// Starts to build the circuit that a stream to `service` would take, so that its open needs one round trip.
    pub fn prepare_circuit(&self, service: Name, isolation_key: u64) {
        self.handle.send(move |worker| {
            worker.endpoint.node.prepare_circuit(worker.endpoint.context.clock.now(), &service, isolation_key);
        });
    }

    /// Returns the path that a new stream to `service` would take, if its circuit is ready.
    pub async fn get_ready_path(&self, service: Name, isolation_key: u64) -> Option<Path> {
        self.call(move |worker| worker.endpoint.node.get_ready_path(&service, isolation_key).cloned()).await
    }

    /// Pings the entry relays and asks for the newest directory, so that the status one round trip later is current.
    pub fn refresh(&self) {
        self.handle.send(|worker| {
            worker.is_relay_needed = true;
            worker.reload_identity();
            worker.endpoint.node.refresh(worker.endpoint.context.clock.now());
        });
    }

    /// Measures the round trip to each hop of the path to `service`. The service itself is not contacted.
    pub async fn ping(&self, service: &Name) -> PingResult {
        if self.get_directory().contents().services.get(service.as_str()).is_none() {
            self.fetch_directory().await?;
        }
        let (service, (sender, receiver)) = (service.clone(), oneshot::channel());
        self.handle.send(move |worker| {
            worker.record_use();
            worker.next_ping_id += 1;
            match worker.endpoint.node.start_ping(worker.endpoint.context.clock.now(), worker.next_ping_id, &service) {
                Ok(()) => drop(worker.pings.insert(worker.next_ping_id, sender)),
                Err(reason) => drop(sender.send(Err(reason))),
            }
        });
        receiver.await.unwrap_or(Err(Reason::Draining))
    }

    /// Measures for 2 to 6 s what limits the traffic of each session, or of those to `site`. It adds no load.
    pub async fn measure_paths(&self, site: Option<Name>) -> Vec<Measurement> {
        let (sender, receiver) = oneshot::channel();
        self.handle.send(move |worker| {
            worker.measurements.start_request(worker.endpoint.context.clock.now(), &worker.endpoint.node, site, sender);
        });
        receiver.await.unwrap_or_default()
    }

    /// Follows the interruptions, resumptions, resets and refusals of all streams, starting with the most recent ones.
    pub async fn subscribe(&self) -> mpsc::Receiver<Event> {
        self.call(|worker| worker.endpoint.context.reporter.subscribe()).await
    }

    pub async fn collect_metrics(&self) -> Registry {
        self.call(|worker| {
            let mut metrics = Snapshot::new("weir_client");
            metrics.add_gauge("online", "1 while a relay can be heard", worker.endpoint.node.is_online());
            let statistics = worker.endpoint.node.collect_subflow_statistics();
            metrics.add_counters(
                "path_changes",
                "Moves to another circuit",
                "reason",
                statistics.move_counts.into_iter(),
            );
            metrics.add_counters("late_replies", "Overdue replies", "remedy", statistics.late_reply_counts.into_iter());
            metrics.add_gauge("copying_sessions", "Sessions that send copies", statistics.copying_session_count);
            worker.endpoint.add_metrics(&mut metrics);
            metrics.into_registry()
        })
        .await
    }

    /// Resets the streams of the attached sockets whose local address `is_match` accepts.
    pub fn reset_sockets(&self, is_match: impl Fn(std::net::SocketAddr) -> bool + Send + 'static) {
        self.handle.send(move |worker| {
            let Endpoint { node, pump, context, .. } = &mut worker.endpoint;
            for key in pump.find_streams(|addresses| is_match(addresses.local)) {
                node.engine().end_stream(context.clock.now(), key, weir_proto::wire::Outcome::Reset(Reason::Draining));
            }
        });
    }

    /// Refuses new streams, and gives the open ones 3 s to finish.
    pub async fn drain_streams(&self) {
        let is_drained = |worker: &mut ClientWorker| {
            worker.is_draining = true;
            worker.endpoint.pump.is_empty()
        };
        let wait_until_drained = async {
            while !self.call(is_drained).await {
                tokio::time::sleep(SHUTDOWN_POLL_INTERVAL).await;
            }
        };
        let _ = tokio::time::timeout(DRAIN_TIMEOUT, wait_until_drained).await;
    }

    /// Resets every stream, and waits briefly for the connectors to acknowledge that.
    pub async fn shutdown(&self) {
        let reset_streams = |worker: &mut ClientWorker| {
            let Endpoint { node, context, .. } = &mut worker.endpoint;
            let reset_count = node.engine().reset_all_streams(context.clock.now(), Reason::Draining);
            reset_count + node.count_unacknowledged_sessions()
        };
        flush_resets(|| async { self.handle.call(reset_streams).await.unwrap_or(0) }).await;
        let save_record = |worker: &mut ClientWorker| {
            let node = &worker.endpoint.node;
            Some(worker.process_files.take()?.save_record(node.create_final_record(), node.list_predecessors()))
        };
        if let Some(task) = self.handle.call(save_record).await.flatten() {
            let _ = task.await;
        }
        // Lets the tasks that follow the last streams pass their reports on.
        tokio::time::sleep(SHUTDOWN_POLL_INTERVAL).await;
    }
}

/// Without a lease, as in a read-only `state_directory`, the process uses an account of its own.
async fn acquire_account_lease(state_directory: &StateDirectory) -> Option<AccountLease> {
    let started_at = std::time::Instant::now();
    loop {
        match AccountLease::try_acquire(state_directory, rand::random()) {
            Err(error)
                if error.kind() == std::io::ErrorKind::WouldBlock && started_at.elapsed() < ACCOUNT_LEASE_TIMEOUT =>
            {
                tokio::time::sleep(Duration::from_millis(1)).await;
            }
            result => return result.inspect_err(|error| tracing::debug!(event = "account_not_shared", %error)).ok(),
        }
    }
}

/// Fetches the directory for held streams, because every relay in the cached one may have been replaced. Unlike a
/// renewal, that reads no database and replaces no link.
async fn poll_controllers(
    dialer: Dialer,
    identities: watch::Receiver<Arc<Identity>>,
    directories: watch::Sender<Option<Arc<Directory>>>,
) {
    let (mut condition, started_at) = (FetchCondition::MaxSize(MAX_FIRST_FETCH_SIZE), tokio::time::Instant::now());
    loop {
        let (identity, Some(current)) = (identities.borrow().clone(), directories.borrow().clone()) else { return };
        let delay = match fetch_directory(&dialer, &identity, &current, condition, &|| ()).await {
            Ok(fetched) => {
                condition = FetchCondition::Always;
                fetched
                    .directory
                    .into_iter()
                    .for_each(|it| weir_runtime::publish_directory(&directories, &Arc::new(it)));
                DIRECTORY_FETCH_DELAY
            }
            Err(error) => {
                tracing::debug!(event = "controller_unreachable", %error);
                FETCH_RETRY_DELAY
            }
        };
        let delay = (started_at.elapsed() / 4).clamp(delay, MAX_FETCH_DELAY);
        tokio::time::sleep(delay.mul_f64(rand::random_range(0.5..1.0))).await;
    }
}

struct ClientWorker {
    endpoint: Endpoint,
    state_directory: Option<StateDirectory>,
    _account_lease: Option<AccountLease>,
    process_files: Option<ProcessFiles>,
    /// A client that keeps nothing on disk asks no controller.
    connector_checks: Option<ConnectorChecks>,
    saved_mode: Option<Mode>,
    groups: watch::Sender<Vec<GroupId>>,
    pings: HashMap<u64, oneshot::Sender<PingResult>>,
    next_ping_id: u64,
    measurements: Measurements,
    /// The callers of `fetch_directory`, in the order of their start times.
    lookups: VecDeque<(Instant, oneshot::Sender<Result<(), Reason>>)>,
    is_draining: bool,
    was_online: bool,
    measured_at: Instant,
    measurement_task: Option<AbortHandle>,
    /// Runs [`poll_controllers`].
    polling_task: Option<AbortHandle>,
    renewal_requested_at: Instant,
    /// Since when no relay has been heard.
    unconnected_since: Option<Instant>,
    /// The client has started, or has been used, since it last heard a relay or asked a controller.
    is_relay_needed: bool,
}

impl ClientWorker {
    /// A user is waiting, and may have just enrolled again because the network refused this client.
    fn record_use(&mut self) {
        self.is_relay_needed = true;
        if !self.endpoint.node.is_admitted() {
            self.reload_identity();
        }
    }

    fn reload_identity(&mut self) {
        self.state_directory.iter().for_each(|it| self.endpoint.state.reload_identity(it));
        self.synchronize_state();
    }

    fn open_stream(
        &mut self,
        service: Name,
        destination: Option<Destination>,
        isolation_key: u64,
        attachment: Attachment,
    ) {
        self.record_use();
        let Endpoint { node, pump, context, .. } = &mut self.endpoint;
        if self.is_draining {
            return context.refuse_stream(service, Reason::Draining, attachment);
        }
        match node.open_destination(context.clock.now(), service.clone(), destination, isolation_key) {
            Ok(key) => pump.attach(context, key, attachment, 0),
            Err(reason) => context.refuse_stream(service, reason, attachment),
        }
    }

    fn get_status(&mut self) -> ClientStatus {
        let Endpoint { node, pump, context, driver, state, dialer, .. } = &mut self.endpoint;
        let now = context.clock.now();
        let mut streams: Vec<_> =
            pump.keys().filter_map(|key| Some(*node.engine().describe_stream(now, key)?)).collect();
        streams.sort_by_key(|report| report.stream_id);
        ClientStatus {
            snapshot: node.create_snapshot(now),
            credential: state.identity.borrow().credential().clone(),
            directory_version: node.directory().version(),
            streams,
            measurements: self.measurements.list_recent(now),
            dial_mode: dialer.get_mode(),
            last_dial_error: driver.last_dial_error().cloned(),
        }
    }

    fn start_measurement(&mut self) {
        self.measured_at = self.endpoint.context.clock.now();
        let (dialer, directory) = (self.endpoint.dialer.clone(), self.endpoint.state.directory.subscribe());
        let report = self.endpoint.create_rtt_reporter();
        while self.endpoint.state.tasks.try_join_next().is_some() {}
        let task = self.endpoint.state.tasks.spawn(track_regions(dialer, directory, report));
        self.measurement_task.replace(task).inspect(AbortHandle::abort);
    }

    fn update_polling_task(&mut self) {
        let Endpoint { node, state, context, dialer, .. } = &mut self.endpoint;
        if self.state_directory.is_none() || !node.has_streams_without_relay(context.clock.now(), DIRECTORY_FETCH_DELAY)
        {
            self.polling_task.take().inspect(AbortHandle::abort);
        } else if self.polling_task.is_none() {
            while state.tasks.try_join_next().is_some() {}
            let poll = poll_controllers(dialer.clone(), state.identity.clone(), state.directory.clone());
            self.polling_task = Some(state.tasks.spawn(poll));
        }
    }

    /// Passes on what the background tasks and the protocol have learned.
    fn synchronize_state(&mut self) {
        let Endpoint { node, state, context: PumpContext { clock, .. }, dialer, .. } = &mut self.endpoint;
        if clock.detect_sleep() {
            node.check_all_links(clock.now());
        }
        let now = clock.now();
        if state.identity.has_changed().unwrap_or(false) {
            node.set_identity(state.identity.borrow_and_update().clone());
            // A renewal saves the controller's directory, which rescues a client whose cached relays are all gone.
            let saved =
                self.state_directory.as_ref().and_then(|it| it.load_directory(&state.identity.borrow()).ok()?);
            saved.into_iter().for_each(|directory| node.set_directory(Arc::new(directory)));
        }
        let fetched = state.directory.borrow().as_ref().filter(|it| it.version() > node.directory().version()).cloned();
        fetched.into_iter().for_each(|directory| node.set_directory(directory));
        if let Some(files) = &mut self.process_files
            && let Some(record) = node.take_changed_record()
        {
            files.end_predecessors(now, node);
            files.save_record(record, node.list_predecessors());
        }
        weir_runtime::publish_directory(&state.directory, node.directory());
        if *self.groups.borrow() != node.groups() {
            self.groups.send_replace(node.groups().to_vec());
        }
        while let Some(result) = self.lookups.front().and_then(|&(started_at, _)| node.check_lookup(now, started_at)) {
            self.lookups.pop_front().into_iter().for_each(|(_, sender)| _ = sender.send(result));
        }
        node.set_renewing(*state.renewal.is_renewing.borrow());
        if let Some(controllers) = node.take_newer_controllers() {
            state.renewal.controllers.send_replace(controllers);
        }
        if node.needs_renewal() && now - self.renewal_requested_at > MIN_RENEWAL_INTERVAL {
            self.renewal_requested_at = now;
            state.renew_now.notify_one();
        }
        let is_online = node.is_online();
        if node.is_admitted() {
            (self.unconnected_since, self.is_relay_needed) = (None, false);
        } else if (now - *self.unconnected_since.get_or_insert(now) >= DIRECTORY_FETCH_DELAY
            || node.are_relays_unreachable())
            && now - self.renewal_requested_at >= DIRECTORY_FETCH_DELAY
            && std::mem::take(&mut self.is_relay_needed)
        {
            // Every relay in the cached directory may have been replaced.
            self.renewal_requested_at = now;
            state.renew_now.notify_one();
        }
        if is_online == std::mem::replace(&mut self.was_online, is_online) || !is_online {
            return;
        }
        // The client has come online, possibly on another network.
        if let (Some(state_directory), Some(mode)) = (self.state_directory.clone(), dialer.get_mode())
            && self.saved_mode.replace(mode) != Some(mode)
        {
            tokio::task::spawn_blocking(move || state_directory.save_file(DIAL_MODE_FILE, &mode));
        }
        // A new link has not been admitted yet. One that has revived shows that the network is the same.
        if now - self.measured_at > MIN_MEASUREMENT_INTERVAL && !node.is_admitted()
            || !self.endpoint.has_region_rtts && now - self.measured_at > MIN_RENEWAL_INTERVAL
        {
            self.start_measurement();
        }
    }
}

impl Worker for ClientWorker {
    fn clock(&self) -> &Clock {
        &self.endpoint.context.clock
    }

    fn run_round(&mut self) -> bool {
        if let Some(rtts) = self.endpoint.take_region_rtts() {
            self.endpoint.node.set_region_rtts(rtts);
        }
        self.connector_checks.iter_mut().for_each(|checks| checks.apply_results(&mut self.endpoint));
        let has_more = self.endpoint.run_round();
        self.connector_checks.iter_mut().for_each(|checks| checks.start_needed_check(&mut self.endpoint));
        while let Some((id, result)) = self.endpoint.node.poll_ping() {
            self.pings.remove(&id).into_iter().for_each(|sender| drop(sender.send(result.clone())));
        }
        let Endpoint { node, context, .. } = &mut self.endpoint;
        let now = context.clock.now();
        context.reporter.refusals.drain(..).for_each(|report| self.measurements.record_refusal(now, report));
        self.measurements.advance(now, node);
        self.synchronize_state();
        self.update_polling_task();
        has_more || self.endpoint.node.links().action_count() > 0
    }

    fn next_deadline(&self) -> Instant {
        self.endpoint.next_deadline().min(self.measurements.next_deadline())
    }

    fn poll_ready(&self, context: &Context<'_>) -> bool {
        self.endpoint.poll_ready(context) || self.connector_checks.as_ref().is_some_and(|it| it.poll_ready(context))
    }

    fn record_load(&mut self, _: u8) {
        self.endpoint.driver.measure_sampled_losses(&mut self.endpoint.node);
    }

    fn is_finished(&self) -> bool {
        self.endpoint.pump.is_empty()
    }
}
