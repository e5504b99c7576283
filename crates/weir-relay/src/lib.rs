//! Weir's relay: the listener and the worker threads.
//!
//! The caller's runtime accepts connections, runs TLS handshakes and checks credentials. It then hands each socket to
//! a worker, which runs one [`weir_proto::relay::Relay`] and never waits for any of that.

mod address_probe;
mod admission;
mod metrics;
mod worker;

use std::{collections::BTreeMap, net::SocketAddr, sync::Arc, time::Duration};

use prometheus_client::registry::Registry;
use weir_directory::{DirectoryError, Identity, Name, NodeReport, Role, StateDirectory};
pub use weir_proto::relay::RelayConfig;
use weir_proto::relay::RelayShared;
pub use weir_runtime::StartError;
use weir_runtime::{Clock, ControlPlane, HeapTrimmer, NodeState, WorkerThreads, publish_directory};
use weir_transport::{Dialer, Listener, ListenerConfig, PENDING_HANDSHAKE_BYTES, PendingHandshakes};

use self::{
    address_probe::AddressProber,
    admission::Admission,
    worker::{RelayWorker, Workers},
};

const HOUSEKEEPING_INTERVAL: Duration = Duration::from_millis(500);
const DRAIN_POLL_INTERVAL: Duration = Duration::from_millis(50);
/// Long enough for the relay's last status to leave, so that clients stop choosing it.
const MIN_DRAIN_TIME: Duration = Duration::from_millis(250);

pub struct RelayOptions {
    pub state_directory: StateDirectory,
    pub dialer: Dialer,
    pub listener: ListenerConfig,
    pub config: RelayConfig,
    /// How long [`Relay::shutdown`] waits for circuits to move away.
    pub drain_timeout: Duration,
}

/// A running relay. Dropping it stops the relay without draining.
pub struct Relay {
    shared: Arc<RelayShared>,
    workers: Arc<Workers>,
    state: NodeState,
    control_plane: ControlPlane,
    pending_handshakes: PendingHandshakes,
    local_addresses: Vec<SocketAddr>,
    drain_timeout: Duration,
}

impl Relay {
    pub async fn start(options: RelayOptions) -> Result<Self, StartError> {
        let RelayOptions { state_directory, dialer, mut listener, config, drain_timeout } = options;
        let mut state = NodeState::load(&state_directory, Role::Relay, &dialer)?;
        // Credit leaves an eighth of the budget free. Half of that is for handshakes, an eighth for their queue, and
        // the rest for record buffers.
        let affordable_handshakes = (config.total_buffer_limit / 16 / PENDING_HANDSHAKE_BYTES).max(1);
        listener.max_pending_handshakes = listener.max_pending_handshakes.min(affordable_handshakes);
        let handshake_bytes = listener.get_max_bytes();
        let mut listener = Listener::bind(listener).await?;

        let (clock, identity, worker_count) = (Clock::default(), state.identity.borrow().clone(), config.worker_count);
        let directory = state.directory.borrow().as_deref().cloned();
        let shared = RelayShared::new(clock.now(), identity.clone(), directory, config);
        let directories = state.directory.clone();
        shared.set_directory_observer(move |directory| publish_directory(&directories, directory));
        let create_worker = |index| RelayWorker::new(&shared, index, &clock, &dialer, &state.identity, handshake_bytes);
        let workers: Vec<_> = (0..worker_count).map(create_worker).collect();
        let loads = workers.iter().map(|worker| worker.load.clone()).collect();
        let threads = WorkerThreads::start(workers, &clock, true);
        let workers = Arc::new(Workers { threads: threads.map_err(StartError::Thread)?, loads });

        let (pending_handshakes, local_addresses) =
            (listener.pending_handshakes(), listener.local_addresses().to_vec());
        let (busy_shared, counting_shared) = (shared.clone(), shared.clone());
        listener.reserve_descriptors(move || counting_shared.count_client_links());
        listener.set_busy_check(move || busy_shared.has_circuit_backlog());
        let admission = Arc::new(Admission::new(&identity, shared.clone(), workers.clone(), clock));
        state.tasks.spawn(listener.serve(move |incoming, permit| admission.clone().admit_connection(incoming, permit)));
        state.tasks.spawn(run_housekeeping(shared.clone(), workers.clone()));
        state.tasks.spawn(forward_renewals(state.identity.clone(), shared.clone()));
        let relay_state = shared.clone();
        let adopt = move |directory: Option<_>| {
            let result = match directory.map(|directory| relay_state.adopt_directory(directory)) {
                None | Some(Ok(()) | Err(DirectoryError::NotNewer { .. })) => Ok(relay_state.get_directory()),
                Some(Err(error)) => Err(error),
            };
            std::future::ready(result.inspect(|_| relay_state.mark_synchronized()))
        };
        let prober = AddressProber::default();
        state.tasks.spawn(prober.clone().run_probes(dialer.clone(), identity.clone(), state.directory.subscribe()));
        let control_plane = ControlPlane::new(&state, dialer);
        state.tasks.spawn(control_plane.clone().follow_controller(adopt));
        let (report_shared, report_workers) = (shared.clone(), workers.clone());
        let get_report = move || create_report(report_shared.clone(), report_workers.clone(), prober.collect_results());
        state.tasks.spawn(control_plane.clone().send_reports(get_report, || std::future::ready(None)));
        tracing::info!(event = "relay_started", name = %identity.name(), address = %local_addresses[0], worker_count);
        Ok(Self { shared, workers, state, control_plane, pending_handshakes, local_addresses, drain_timeout })
    }

    pub fn local_addresses(&self) -> &[SocketAddr] {
        &self.local_addresses
    }

    pub async fn collect_metrics(&self) -> Registry {
        metrics::collect_metrics(self).await
    }

    /// Returns once `weir enroll` has replaced this relay's keys. It then serves again only after a restart.
    pub async fn wait_for_new_keys(&self) {
        self.control_plane.wait_for_new_keys(&self.state).await;
    }

    /// Asks clients to move their circuits away, and returns when they have or when the drain timeout has passed.
    pub async fn shutdown(&self) {
        tracing::info!(event = "drain_started");
        self.shared.start_draining();
        tokio::time::sleep(MIN_DRAIN_TIME.min(self.drain_timeout)).await;
        let wait_until_empty = async {
            while self.count_circuits().await > 0 {
                tokio::time::sleep(DRAIN_POLL_INTERVAL).await;
            }
        };
        let _ = tokio::time::timeout(self.drain_timeout, wait_until_empty).await;
        let circuit_count = self.count_circuits().await;
        self.control_plane.flush_directory().await;
        tracing::info!(event = "drain_finished", circuit_count);
    }

    async fn count_circuits(&self) -> usize {
        self.workers.call_all(|worker| worker.relay.circuit_count()).await.into_iter().sum()
    }
}

async fn forward_renewals(mut identities: tokio::sync::watch::Receiver<Arc<Identity>>, shared: Arc<RelayShared>) {
    while identities.changed().await.is_ok() {
        shared.set_credential(identities.borrow_and_update().signed_credential.clone());
    }
}

async fn create_report(
    shared: Arc<RelayShared>,
    workers: Arc<Workers>,
    address_probes: BTreeMap<(Name, String), bool>,
) -> Option<NodeReport> {
    let counts = workers.call_all(|worker| (worker.relay.circuit_count(), worker.relay.count_linked_relays())).await;
    Some(NodeReport {
        is_synchronized: shared.is_synchronized(),
        is_draining: shared.is_draining(),
        is_accepting: !shared.is_draining(),
        load_percent: shared.get_load_percent(),
        circuit_count: counts.iter().map(|it| it.0).sum(),
        linked_relay_count: counts.iter().map(|it| it.1).max()?,
        services: Vec::new(),
        address_probes,
        details: None,
        peer_rtts: workers.call_all(|worker| worker.relay.list_peer_rtts()).await.into_iter().flatten().collect(),
    })
}

async fn run_housekeeping(shared: Arc<RelayShared>, workers: Arc<Workers>) {
    let (clock, mut heap_trimmer) = (Clock::default(), HeapTrimmer::default());
    loop {
        tokio::time::sleep(HOUSEKEEPING_INTERVAL).await;
        heap_trimmer.record_usage(clock.now(), shared.budget().reserved(), workers.count_objects());
        shared.set_unix_time(weir_runtime::get_unix_seconds());
        shared.set_cpu_percent(workers.get_cpu_percent());
    }
}
