//! The connector: one task that runs the protocol and connects streams to the site's services.

use std::{collections::BTreeMap, task::Context, time::Duration};

use prometheus_client::{
    metrics::{family::Family, gauge::Gauge},
    registry::Registry,
};
use tokio::task::{AbortHandle, JoinSet};
use weir_directory::{
    AdmissionError, DirectoryError, Name, NodeReport, Role, ServiceHealth, SessionSummary, StateDirectory, Update,
};
use weir_proto::{
    Instant,
    connector::ConnectorConfig,
    endpoint::{EndpointNode, StreamEvent},
    wire::CloseReason,
};
use weir_runtime::{
    Clock, ControlPlane, Handle, HeapTrimmer, NodeState, StartError, Worker, create_channel, metrics::Snapshot,
    run_worker,
};
use weir_transport::Dialer;

use crate::{
    Target,
    endpoint::{Endpoint, SHUTDOWN_POLL_INTERVAL, flush_resets},
    regions::measure_regions,
    targets::Targets,
};

const MEASUREMENT_INTERVAL: Duration = Duration::from_secs(300);
const MEASUREMENT_RETRY_INTERVAL: Duration = Duration::from_secs(5);
/// Clients whose sessions are summarized in one round of the event loop.
const SUMMARY_BATCH_SIZE: usize = 512;

type ServiceGauges = Family<[(&'static str, String); 1], Gauge>;

pub struct ConnectorOptions {
    pub state_directory: StateDirectory,
    pub dialer: Dialer,
    /// Its `services` is replaced by the limits in `targets`.
    pub config: ConnectorConfig,
    pub targets: BTreeMap<Name, Target>,
    /// How long [`Connector::shutdown`] lets open streams finish.
    pub drain_timeout: Duration,
    /// How many threads may make system calls on service sockets while the event loop has many waiting.
    pub socket_thread_count: usize,
}

/// A running connector. Dropping it resets its streams.
pub struct Connector {
    handle: Handle<ConnectorWorker>,
    control_plane: ControlPlane,
    drain_timeout: Duration,
    _tasks: JoinSet<()>,
}

impl Connector {
    /// Starts a connector on the current tokio runtime.
    pub async fn start(options: ConnectorOptions) -> Result<Self, StartError> {
        let ConnectorOptions { state_directory, dialer, config, targets, drain_timeout, socket_thread_count } = options;
        let (state, clock) = (NodeState::load(&state_directory, Role::Connector, &dialer)?, Clock::default());
        let control_plane = ControlPlane::new(&state, dialer.clone());
        let (identity, directory) = (state.identity.borrow().clone(), state.directory.borrow().clone());
        tracing::info!(event = "connector_started", name = %identity.name(), service_count = targets.len());
        let node = weir_proto::connector::Connector::new(clock.now(), identity, directory, config, rand::random());
        let endpoint = Endpoint::new(node, clock, state, dialer, socket_thread_count);
        let mut worker = ConnectorWorker {
            endpoint,
            targets: Targets::new().map_err(StartError::Thread)?,
            is_audit_log_blocked: || false,
            measured_at: Instant::ZERO,
            measurement: None,
            heap_trimmer: HeapTrimmer::default(),
        };
        worker.endpoint.pump.reporter.is_auditing = true;
        worker.set_targets(targets);
        worker.measure_regions_if_due();

        let ((handle, commands), mut tasks) = (create_channel(), JoinSet::new());
        tasks.spawn(run_worker(worker, commands));
        let worker_handle = handle.clone();
        let adopt = move |update| {
            let handle = worker_handle.clone();
            async move { handle.call(|worker: &mut ConnectorWorker| worker.adopt_update(update)).await.unwrap_or(Ok(None)) }
        };
        tasks.spawn(control_plane.clone().follow_controller(adopt));
        let (report_handle, sessions_handle) = (handle.clone(), handle.clone());
        let get_sessions = move || summarize_sessions(sessions_handle.clone());
        tasks.spawn(control_plane.clone().send_reports(move || create_report(report_handle.clone()), get_sessions));
        Ok(Self { handle, control_plane, drain_timeout, _tasks: tasks })
    }

    /// Open streams keep running, whatever happens to their service's entry.
    pub fn set_targets(&self, targets: BTreeMap<Name, Target>) {
        self.handle.send(|worker| worker.set_targets(targets));
    }

    /// Asks `is_blocked` about once a second, and refuses new streams while it says that they could not be logged.
    pub fn watch_audit_log(&self, is_blocked: fn() -> bool) {
        self.handle.send(move |worker| worker.is_audit_log_blocked = is_blocked);
    }

    pub async fn collect_metrics(&self) -> Registry {
        let control_plane = self.control_plane.clone();
        let collect = move |worker: &mut ConnectorWorker| {
            let (mut metrics, node) = (Snapshot::new("weir_connector"), &worker.endpoint.node);
            metrics.add_gauge(
                "attached_relays",
                "Relays that have admitted this connector",
                node.get_attached_relays().len(),
            );
            metrics.add_gauge(
                "unhealthy_services",
                "Services whose last connection failed",
                node.count_unhealthy_services(),
            );
            let is_synchronized =
                node.is_synchronized() && control_plane.is_member(!node.get_attached_relays().is_empty());
            metrics.add_gauge("synchronized", "1 while the directory is known to be current", is_synchronized);
            metrics.add_gauge("accepting_streams", "0 while draining or unable to log", node.is_accepting_streams());
            let (healthy, configured) = (ServiceGauges::default(), ServiceGauges::default());
            for (service, health) in node.list_service_health() {
                let label = [("service", service.to_string())];
                configured.get_or_create(&label).set((health != ServiceHealth::NotConfigured).into());
                if let ServiceHealth::Healthy | ServiceHealth::Down = health {
                    healthy.get_or_create(&label).set((health == ServiceHealth::Healthy).into());
                }
            }
            let directory = node.directory().cloned();
            worker.endpoint.add_metrics(&mut metrics, directory.as_deref());
            let mut registry = metrics.into_registry();
            registry.register("service_healthy", "1 if the last connection or probe succeeded", healthy);
            registry.register("service_configured", "1 if the connector has a target for the service", configured);
            registry
        };
        self.handle.call(collect).await.unwrap_or_default()
    }

    /// Sends new streams to other replicas, lets open ones finish for the drain timeout, and resets the rest.
    pub async fn shutdown(&self) {
        tracing::info!(event = "drain_started");
        self.handle.send(|worker| worker.endpoint.node.start_draining());
        let wait_until_empty = async {
            while self.handle.call(|worker| worker.endpoint.pump.is_empty()).await == Some(false) {
                tokio::time::sleep(SHUTDOWN_POLL_INTERVAL).await;
            }
        };
        let _ = tokio::time::timeout(self.drain_timeout, wait_until_empty).await;
        flush_resets(&self.handle, |worker| &mut worker.endpoint).await;
        self.control_plane.flush_directory().await;
    }
}

async fn create_report(handle: Handle<ConnectorWorker>) -> Option<NodeReport> {
    handle.call(|worker| worker.endpoint.node.create_report()).await
}

async fn summarize_sessions(handle: Handle<ConnectorWorker>) -> Option<Vec<SessionSummary>> {
    let (mut sessions, mut cursor) = (Vec::new(), None);
    loop {
        let (batch, next) = handle.call(|it| it.endpoint.node.summarize_sessions(cursor, SUMMARY_BATCH_SIZE)).await?;
        sessions.extend(batch);
        cursor = next;
        if cursor.is_none() {
            return Some(sessions);
        }
    }
}

struct ConnectorWorker {
    endpoint: Endpoint<weir_proto::connector::Connector>,
    targets: Targets,
    is_audit_log_blocked: fn() -> bool,
    measured_at: Instant,
    measurement: Option<AbortHandle>,
    heap_trimmer: HeapTrimmer,
}

impl ConnectorWorker {
    fn set_targets(&mut self, targets: BTreeMap<Name, Target>) {
        self.targets.replace(&mut self.endpoint.node, &mut self.endpoint.pump, targets);
    }

    fn adopt_update(
        &mut self,
        update: Option<Update>,
    ) -> Result<Option<std::sync::Arc<weir_directory::Directory>>, DirectoryError> {
        let Endpoint { node, clock, .. } = &mut self.endpoint;
        match update.map(|update| node.apply_update(clock.now(), update)) {
            None | Some(Ok(()) | Err(DirectoryError::NotNewer { .. })) => node.mark_synchronized(),
            Some(Err(error)) => return Err(error),
        }
        Ok(node.directory().cloned())
    }

    fn measure_regions_if_due(&mut self) {
        let (now, endpoint) = (self.endpoint.clock.now(), &mut self.endpoint);
        let interval = if endpoint.has_region_rtts { MEASUREMENT_INTERVAL } else { MEASUREMENT_RETRY_INTERVAL };
        if let Some(directory) = endpoint.node.directory().cloned().filter(|_| now - self.measured_at >= interval) {
            self.measured_at = now;
            let (dialer, report) = (endpoint.dialer.clone(), endpoint.create_rtt_reporter());
            while endpoint.state.tasks.try_join_next().is_some() {}
            let task = endpoint.state.tasks.spawn(async move { measure_regions(&dialer, &directory, report).await });
            // The previous one may still be repeating its rounds.
            self.measurement.replace(task).iter().for_each(AbortHandle::abort);
        }
    }
}

impl Worker for ConnectorWorker {
    fn clock(&self) -> &Clock {
        &self.endpoint.clock
    }

    fn run_round(&mut self) -> bool {
        let Self { endpoint, targets, .. } = self;
        if let Some(rtts) = endpoint.take_region_rtts() {
            endpoint.node.set_region_rtts(rtts);
        }
        let has_more_work = endpoint.run_round(|node, pump, clock| {
            match node.poll_stream_event() {
                Some(StreamEvent::Connect(key, service)) => {
                    targets.start_connect(node, pump, clock.now(), key, service)
                }
                Some(event) => pump.handle_event(node.engine(), clock, event),
                None => match pump.take_connect_result() {
                    Some(result) => targets.finish_connect(node, pump, clock.now(), result),
                    None => return false,
                },
            }
            true
        });
        let Endpoint { node, state, .. } = endpoint;
        node.directory().iter().for_each(|directory| weir_runtime::publish_directory(&state.directory, directory));
        if state.identity.has_changed().unwrap_or(false) {
            node.set_credential(state.identity.borrow_and_update().signed_credential.clone());
        }
        has_more_work
    }

    fn next_deadline(&self) -> Instant {
        self.endpoint.next_deadline()
    }

    fn poll_ready(&self, context: &Context<'_>) -> bool {
        self.endpoint.poll_ready(context)
    }

    fn record_recent_load(&mut self, cpu_percent: u8) {
        self.endpoint.pump.record_loop_load(cpu_percent);
        weir_proto::Node::links(&mut self.endpoint.node).record_cpu_load(cpu_percent);
    }

    /// This is also the connector's once-a-second housekeeping.
    fn record_load(&mut self, cpu_percent: u8) {
        let Endpoint { node, state, clock, .. } = &mut self.endpoint;
        node.set_cpu_percent(cpu_percent);
        let object_count = node.session_count() + node.engine().circuit_count();
        self.heap_trimmer.record_usage(clock.now(), node.engine().budget().reserved(), object_count);
        node.set_unix_time(weir_runtime::get_unix_seconds());
        if let Some(CloseReason::Refused(AdmissionError::Expired | AdmissionError::RetiredKey)) = node.take_refusal() {
            state.renew_now.notify_one();
        }
        node.set_audit_log_blocked((self.is_audit_log_blocked)());
        self.targets.update_health(node);
        self.measure_regions_if_due();
    }
}
