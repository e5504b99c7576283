//! The connector: workers that run the protocol and connect streams to the site's services.

mod access;
#[cfg(target_os = "linux")]
mod handover;
mod worker;

use std::{collections::BTreeMap, future::ready, sync::Arc, time::Duration};

use prometheus_client::{
    metrics::{family::Family, gauge::Gauge},
    registry::Registry,
};
use tokio::{sync::Notify, time::sleep};
use weir_directory::{AdmissionError, Role, ServiceHealth, SessionSummary, StateDirectory};
use weir_proto::{
    connector::{ConnectorConfig, ConnectorShared, WaitingOpenCounts},
    endpoint::ReportKind,
    wire::CloseReason,
};
use weir_runtime::{
    Clock, ControlPlane, HeapTrimmer, NodeState, StartError, WorkerThreads, metrics::Snapshot, publish_directory,
};
use weir_transport::Dialer;

#[cfg(target_os = "linux")]
pub use self::handover::{DirectoryState, HandoverCounts, HandoverError, StoppedConnector};
use self::{access::AccessRecorder, worker::ConnectorWorker};
use crate::{
    TargetSettings,
    endpoint::{SHUTDOWN_POLL_INTERVAL, create_link_driver, flush_resets},
    metrics::add_endpoint_metrics,
    pump::{PumpContext, RateLimits},
    regions::measure_regions,
    targets::Targets,
};

const HOUSEKEEPING_INTERVAL: Duration = Duration::from_secs(1);
const MEASUREMENT_INTERVAL: Duration = Duration::from_secs(300);
const MEASUREMENT_RETRY_INTERVAL: Duration = Duration::from_secs(5);
/// How long a stopping connector without streams waits for its clients to confirm that they send no more.
const DRAIN_REPLY_TIMEOUT: Duration = Duration::from_secs(5);

type ServiceGauges = Family<[(&'static str, String); 1], Gauge>;
type AuditCheck = Arc<parking_lot::Mutex<fn() -> bool>>;

pub struct ConnectorOptions {
    pub state_directory: StateDirectory,
    pub dialer: Dialer,
    /// Its `services` is replaced by the limits in `targets`.
    pub config: ConnectorConfig,
    pub targets: TargetSettings,
    /// How long [`Connector::shutdown`] lets open streams finish.
    pub drain_timeout: Duration,
    /// Whether the workers share one thread while that suffices, which saves wakeups.
    pub shares_threads: bool,
}

/// A running connector. Dropping it resets its streams.
pub struct Connector {
    shared: Arc<ConnectorShared>,
    threads: Arc<WorkerThreads<ConnectorWorker>>,
    targets: Arc<Targets>,
    state: NodeState,
    control_plane: ControlPlane,
    access_recorder: Arc<AccessRecorder>,
    is_audit_log_blocked: AuditCheck,
    drain_timeout: Duration,
}

impl Connector {
    /// Starts a connector on the current tokio runtime. Its workers run on other threads.
    pub async fn start(options: ConnectorOptions) -> Result<Self, StartError> {
        let ConnectorOptions {
            state_directory,
            dialer,
            config,
            targets: initial_targets,
            drain_timeout,
            shares_threads,
        } = options;
        let (mut state, clock) = (NodeState::load(&state_directory, Role::Connector, &dialer)?, Clock::default());
        let control_plane = ControlPlane::new(&state, dialer.clone());
        let (identity, directory) = (state.identity.borrow().clone(), state.directory.borrow().clone());
        let (service_count, worker_count) = (initial_targets.services.len(), config.worker_count.max(1));
        tracing::info!(event = "connector_started", name = %identity.name(), service_count, worker_count);
        let receive_buffer_budget = PumpContext::create_receive_buffer_budget(config.buffer_limit);
        let descriptor_limit = weir_transport::platform::get_descriptor_limit().ok().and_then(|it| it.try_into().ok());
        let descriptor_limit = config.descriptor_limit.min(descriptor_limit.unwrap_or(usize::MAX));
        let config = ConnectorConfig { worker_count, descriptor_limit, ..config };
        let name = identity.name().clone();
        let shared = ConnectorShared::new(clock.now(), identity, directory, config);
        let targets = Arc::new(Targets::new(shared.clone()).map_err(StartError::Thread)?);
        targets.port_holds.open_files(state_directory.path()).map_err(StartError::Thread)?;
        let rate_limits = create_rate_limits(&initial_targets);
        targets.set_settings(initial_targets);
        shared.get_directory().iter().for_each(|directory| targets.set_directory(&name, directory));
        let (directories, observing_targets) = (state.directory.clone(), Arc::downgrade(&targets));
        shared.set_directory_observer(move |directory| {
            observing_targets.upgrade().iter().for_each(|targets| targets.set_directory(&name, directory));
            publish_directory(&directories, directory);
        });
        let access_recorder =
            AccessRecorder::start(shared.clone(), &mut state, state_directory.path(), dialer.clone(), clock.clone());
        let create_worker = |index| {
            let node = weir_proto::connector::Connector::new(shared.clone(), index, rand::random());
            let mut context = PumpContext::new(clock.clone(), receive_buffer_budget.clone());
            (context.reporter.is_auditing, context.rate_limits) = (true, rate_limits.clone());
            let driver = create_link_driver(&state, &dialer);
            ConnectorWorker::new(node, driver, context, targets.clone(), state.identity.clone())
        };
        let threads = WorkerThreads::start((0..worker_count).map(create_worker).collect(), &clock, shares_threads);
        let threads = Arc::new(threads.map_err(StartError::Thread)?);

        let is_audit_log_blocked: AuditCheck = Arc::new(parking_lot::Mutex::new(|| false));
        let (renew_now, audit_check) = (state.renew_now.clone(), is_audit_log_blocked.clone());
        state.tasks.spawn(run_housekeeping(shared.clone(), targets.clone(), audit_check, renew_now));
        state.tasks.spawn(run_measurements(shared.clone(), dialer));
        let update_threads = threads.clone();
        let adopt = move |update| ready(update_threads.use_worker(0, |worker| worker.adopt_update(update)));
        state.tasks.spawn(control_plane.clone().follow_controller(adopt));
        let endorsed = shared.clone();
        state.tasks.spawn(control_plane.clone().renew_endorsements(move |signed| endorsed.set_endorsement(signed)));
        let (report_shared, sessions_shared) = (shared.clone(), shared.clone());
        let report_targets = targets.clone();
        let get_report = move || {
            let (is_standby, down_causes) = (report_shared.is_standby(), report_targets.list_down_causes());
            let details = Some(weir_directory::ConnectorDetails { is_standby, down_causes });
            ready(Some(weir_directory::NodeReport { details, ..report_shared.create_report() }))
        };
        let get_sessions = move || summarize_sessions(sessions_shared.clone());
        state.tasks.spawn(control_plane.clone().send_reports(get_report, get_sessions));
        Ok(Self {
            shared,
            threads,
            targets,
            state,
            control_plane,
            access_recorder,
            is_audit_log_blocked,
            drain_timeout,
        })
    }

    /// Open streams keep running, whatever happens to their service's entry.
    pub fn set_targets(&self, targets: TargetSettings) {
        let rate_limits = create_rate_limits(&targets);
        self.threads.use_workers(|worker| worker.context.rate_limits = rate_limits.clone());
        self.targets.set_settings(targets);
    }

    /// Changes [`ConnectorOptions::shares_threads`].
    pub fn set_thread_sharing(&self, shares_threads: bool) {
        self.threads.set_sharing(shares_threads);
    }

    /// Asks `is_blocked` about once a second, and refuses new streams while it says that they could not be logged.
    pub fn watch_audit_log(&self, is_blocked: fn() -> bool) {
        *self.is_audit_log_blocked.lock() = is_blocked;
    }

    pub async fn collect_metrics(&self) -> Registry {
        let (mut metrics, node) = (Snapshot::new("weir_connector"), &self.shared);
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
            node.is_synchronized() && self.control_plane.is_member(!node.get_attached_relays().is_empty());
        metrics.add_gauge("synchronized", "1 while the directory is known to be current", is_synchronized);
        metrics.add_gauge("accepting_streams", "0 while draining or unable to log", node.is_accepting_streams());
        let WaitingOpenCounts { throttle, worker } = node.count_waiting_opens();
        let counts = [("throttle", throttle), ("worker", worker)];
        metrics.add_gauges("waiting_opens", "New streams that wait for admission, by their limit", "limit", &counts);
        let parking = node.get_parking_statistics();
        metrics.add_gauge("parked_sessions", "Sessions whose outage has outlasted a failover", parking.session_count);
        metrics.add_gauge("parked_streams", "Streams of parked sessions", parking.stream_count);
        metrics.add_gauge("parked_bytes", "What parked sessions hold of buffer_limit", parking.reserved_bytes);
        metrics.add_counter(
            "evicted_sessions",
            "Parked sessions that a quota has ended",
            parking.evicted_session_count,
        );
        let (healthy, configured) = (ServiceGauges::default(), ServiceGauges::default());
        for (service, health) in node.list_service_health() {
            let label = [("service", service.to_string())];
            configured.get_or_create(&label).set((health != ServiceHealth::NotConfigured).into());
            if let ServiceHealth::Healthy | ServiceHealth::Down = health {
                healthy.get_or_create(&label).set((health == ServiceHealth::Healthy).into());
            }
        }
        let mut workers = self.threads.use_workers(ConnectorWorker::collect_statistics);
        *workers[0].event_counts.entry(ReportKind::Refused.event_name()).or_default() +=
            node.count_unadmitted_streams();
        metrics.add_gauge("workers", "The value of workers", workers.len());
        metrics.add_gauge("active_threads", "Threads that run a worker", self.threads.count_active_threads());
        add_endpoint_metrics(&mut metrics, &node.collect_statistics(), node.count_circuits(), node.budget(), workers);
        metrics.add_expiry_times(&self.state.identity.borrow(), node.get_directory().as_deref());
        let mut registry = metrics.into_registry();
        registry.register("service_healthy", "1 if the last connection or probe succeeded", healthy);
        registry.register("service_configured", "1 if the connector has a target for the service", configured);
        registry
    }

    /// Returns once `weir enroll` has replaced this connector's keys. It then serves again only after a restart.
    pub async fn wait_for_new_keys(&self) {
        self.control_plane.wait_for_new_keys(&self.state).await;
    }

    /// Sends new streams to other replicas, lets open ones finish for the drain timeout, and resets the rest.
    pub async fn shutdown(&self) {
        self.drain_streams().await;
        self.reset_streams().await;
    }

    /// The first part of [`Self::shutdown`], which a caller may cut short.
    pub async fn drain_streams(&self) {
        tracing::info!(event = "drain_started");
        self.shared.start_draining();
        let wait_until_empty = async {
            while self.shared.count_open_streams() > 0 {
                sleep(SHUTDOWN_POLL_INTERVAL).await;
            }
        };
        let _ = tokio::time::timeout(self.drain_timeout, wait_until_empty).await;
        self.threads.use_worker(0, ConnectorWorker::reset_all_streams);
        let wait_for_clients = async {
            while !self.shared.finish_drain() {
                sleep(SHUTDOWN_POLL_INTERVAL).await;
            }
        };
        let _ = tokio::time::timeout(DRAIN_REPLY_TIMEOUT, wait_for_clients).await;
    }

    /// The rest of [`Self::shutdown`], which logs the end of every stream.
    pub async fn reset_streams(&self) {
        self.shared.start_draining();
        flush_resets(|| ready(self.threads.use_worker(0, ConnectorWorker::reset_all_streams))).await;
        // The round in which another worker ended the last stream also closes its socket and logs it.
        self.threads.use_workers(|_| {});
        self.access_recorder.stop().await;
        self.control_plane.flush_directory().await;
    }
}

fn create_rate_limits(targets: &TargetSettings) -> RateLimits {
    RateLimits::new(targets.services.iter().filter_map(|(name, target)| Some((name.clone(), target.rate_limit?))))
}

async fn summarize_sessions(shared: Arc<ConnectorShared>) -> Option<Vec<SessionSummary>> {
    tokio::task::spawn_blocking(move || shared.summarize_sessions()).await.ok()
}

async fn run_housekeeping(
    shared: Arc<ConnectorShared>,
    targets: Arc<Targets>,
    is_audit_log_blocked: AuditCheck,
    renew_now: Arc<Notify>,
) {
    let (clock, mut heap_trimmer) = (Clock::default(), HeapTrimmer::default());
    loop {
        sleep(HOUSEKEEPING_INTERVAL).await;
        let object_count = shared.count_sessions() + shared.count_circuits();
        heap_trimmer.record_usage(clock.now(), shared.budget().reserved(), object_count);
        shared.set_unix_time(weir_runtime::get_unix_seconds());
        if let Some(CloseReason::Refused(AdmissionError::Expired | AdmissionError::RetiredKey)) = shared.take_refusal()
        {
            renew_now.notify_one();
        }
        shared.set_audit_log_blocked(is_audit_log_blocked.lock()());
        targets.update_health();
    }
}

async fn run_measurements(shared: Arc<ConnectorShared>, dialer: Dialer) {
    let report = |rtts: BTreeMap<_, _>| {
        if !rtts.is_empty() {
            shared.set_region_rtts(rtts);
        }
    };
    loop {
        let Some(directory) = shared.get_directory() else {
            sleep(HOUSEKEEPING_INTERVAL).await;
            continue;
        };
        let wait_for_next = async {
            sleep(MEASUREMENT_RETRY_INTERVAL).await;
            sleep(if shared.has_region_rtts() { MEASUREMENT_INTERVAL } else { Duration::ZERO }).await;
        };
        let measure = async {
            measure_regions(&dialer, &directory, report).await;
            std::future::pending().await
        };
        // A measurement that is still repeating its rounds gives way to the next.
        tokio::select! { () = wait_for_next => {}, () = measure => {} }
    }
}
