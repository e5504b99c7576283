//! What a connector's workers share: the sessions, the directory, and every limit.
//!
//! A thread locks one session at most. With it, it may take any lock here, and with one of these it locks no session.
//! `parking` may be locked last, after any of the others.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, AtomicU8, AtomicU64, Ordering::Relaxed},
    },
};

use parking_lot::{Mutex, RwLock, RwLockUpgradableReadGuard};
use weir_directory::{
    Directory, DirectoryError, Endorsement, Identity, Name, Scope, Signed, SignedCredential, UnixSeconds, Update,
};

use super::{
    ConnectorConfig, SessionHandle,
    attachments::Attachments,
    ended_sessions::EndedSessions,
    handshakes::UnjoinedCircuits,
    inbox::{Inbox, Message},
    parking::{Parking, ParkingStatistics},
    services::Services,
    statistics::StatisticsTable,
};
use crate::{
    Instant,
    allowance::AllowanceSource,
    budget::Budget,
    endpoint::{MemoryAccount, reset_rule::Observations},
    gossip::Synchronization,
    handshake::StaticKey,
    link::{BottleneckEstimate, Port},
    wire::{Reason, Teardown},
};

/// The room in a handshake's reply. An endorsement without records has 103 bytes.
const MAX_ENDORSEMENT_SIZE: usize = 144;

type DirectoryObserver = Box<dyn Fn(&Arc<Directory>) + Send + Sync>;

pub struct ConnectorShared {
    /// Its `services` has moved to `self.services`.
    pub(super) config: ConnectorConfig,
    pub(super) identity: Arc<Identity>,
    pub(super) static_key: StaticKey,
    pub(super) budget: Budget,
    pub(super) gossip_budget: Budget,
    pub(super) allowances: AllowanceSource,
    pub(super) port: Port,
    /// Counts the circuits on all links.
    pub(super) circuit_count: Budget,
    /// By worker.
    pub(super) inboxes: Arc<[Inbox]>,
    pub(super) registry: Mutex<Registry>,
    pub(super) attachments: Mutex<Attachments>,
    pub(super) services: Mutex<Services>,
    pub(super) parking: Mutex<Parking>,
    pub(super) access_observer: OnceLock<super::access::AccessObserver>,
    pub(super) client_reports: Mutex<super::client_reports::ClientReportTable>,
    pub(super) statistics: Mutex<StatisticsTable>,
    /// Those that concern every session.
    pub(super) observations: Mutex<Observations>,
    /// Tells this process from others of the same connector.
    pub(super) process: u64,
    pub(super) unjoined_circuits: Mutex<UnjoinedCircuits>,
    pub(super) inherited_circuits: Mutex<super::transfers::InheritedCircuits>,
    pub(super) synchronization: Mutex<Synchronization>,
    directory: RwLock<Option<Arc<Directory>>>,
    directory_observer: OnceLock<DirectoryObserver>,
    endorsement: RwLock<Option<Box<Signed<Endorsement>>>>,
    /// Another process still has the sessions, so handshakes wait.
    pub(super) is_standby: AtomicBool,
    is_draining: AtomicBool,
    /// `Some` once the drain has no stream left: the indexes of the workers whose clients have all replied.
    pub(super) drained_workers: Mutex<Option<BTreeSet<u8>>>,
    unix_time: AtomicU64,
    /// No circuit needs an expiry sweep before this Unix time.
    pub(super) earliest_expiry: AtomicU64,
    /// By worker.
    pub(super) cpu_percents: Box<[AtomicU8]>,
}

#[derive(Default)]
pub(super) struct Registry {
    pub clients: BTreeMap<Name, ClientState>,
    /// By number.
    pub sessions: BTreeMap<u64, SessionHandle>,
    pub last_session_number: u64,
    pub ended_sessions: EndedSessions,
}

impl Registry {
    pub fn remove_session(&mut self, identity: &Name, id: &[u8; 16], number: u64) {
        self.sessions.remove(&number);
        self.clients.get_mut(identity).into_iter().for_each(|client| _ = client.sessions.remove(id));
        self.remove_unused_client(identity);
    }

    pub fn remove_unused_client(&mut self, identity: &Name) {
        if self.clients.get(identity).is_some_and(|client| client.sessions.is_empty()) {
            self.clients.remove(identity);
        }
    }
}

pub(super) struct ClientState {
    /// Session numbers by id. Each identity has its own ids, so one client cannot take over another's streams.
    pub sessions: BTreeMap<[u8; 16], u64>,
    /// The last credential whose signature was checked, and the version of the directory that it was checked with.
    pub verified_credential: (Arc<SignedCredential>, u64),
    pub account: MemoryAccount,
    /// Counts the circuits that have joined, against `max_circuits_per_identity`.
    pub circuit_count: Budget,
}

impl ConnectorShared {
    /// The caller runs one [`super::Connector`] for each index below `config.worker_count`.
    pub fn new(
        now: Instant,
        identity: Arc<Identity>,
        directory: Option<Arc<Directory>>,
        mut config: ConnectorConfig,
    ) -> Arc<Self> {
        let budget = Budget::new(config.buffer_limit);
        Arc::new(Self {
            static_key: StaticKey::new(identity.keys.agreement),
            identity,
            parking: Mutex::new(Parking::new(budget.clone(), config.descriptor_limit)),
            budget,
            gossip_budget: Budget::new(crate::link::ENDPOINT_GOSSIP_BUDGET),
            allowances: AllowanceSource::Connector(Arc::default()),
            port: Port::default(),
            circuit_count: Budget::new(usize::MAX),
            inboxes: (0..config.worker_count).map(|_| Inbox::default()).collect(),
            registry: Mutex::default(),
            attachments: Mutex::default(),
            services: Mutex::new(Services::new(std::mem::take(&mut config.services))),
            access_observer: OnceLock::new(),
            client_reports: Mutex::default(),
            statistics: Mutex::default(),
            observations: Mutex::default(),
            process: config.predecessor.as_ref().map_or(now.as_micros(), |predecessor| predecessor.process),
            unjoined_circuits: Mutex::default(),
            inherited_circuits: Mutex::default(),
            synchronization: Mutex::new(Synchronization::new(now, None)),
            directory: RwLock::new(directory),
            directory_observer: OnceLock::new(),
            endorsement: RwLock::default(),
            is_standby: config.predecessor.is_some().into(),
            is_draining: AtomicBool::new(false),
            drained_workers: Mutex::default(),
            unix_time: AtomicU64::new(now.as_micros() / 1_000_000),
            earliest_expiry: AtomicU64::new(u64::MAX),
            cpu_percents: (0..config.worker_count).map(|_| AtomicU8::new(0)).collect(),
            config,
        })
    }

    pub fn budget(&self) -> &Budget {
        &self.budget
    }

    pub fn get_directory(&self) -> Option<Arc<Directory>> {
        self.directory.read().clone()
    }

    pub(super) fn get_endorsement(&self) -> Option<Box<Signed<Endorsement>>> {
        self.endorsement.read().clone()
    }

    /// Clients get `signed` from now on, unless it exceeds `MAX_ENDORSEMENT_SIZE`.
    pub fn set_endorsement(&self, signed: Signed<Endorsement>) {
        let is_sendable = weir_directory::encode(&signed).len() <= MAX_ENDORSEMENT_SIZE;
        *self.endorsement.write() = is_sendable.then(|| Box::new(signed));
    }

    /// Calls `observer` with each directory that the connector adopts, on the thread that adopts it. It must not block.
    pub fn set_directory_observer(&self, observer: impl Fn(&Arc<Directory>) + Send + Sync + 'static) {
        self.directory_observer.get_or_init(|| Box::new(observer));
    }

    pub(super) fn replace_directory(&self, update: Update) -> Result<(), DirectoryError> {
        self.store_directory(|current| {
            Directory::apply_update(current, &self.identity.chain, Scope::Full, update).map(Arc::new)
        })
    }

    pub(super) fn adopt_directory(&self, directory: Arc<Directory>) -> Result<(), DirectoryError> {
        self.store_directory(|current| {
            current.map_or(Ok(()), |it| directory.check_successor_of(it)).map(|()| directory)
        })
    }

    fn store_directory(
        &self,
        create_directory: impl FnOnce(Option<&Directory>) -> Result<Arc<Directory>, DirectoryError>,
    ) -> Result<(), DirectoryError> {
        let current = self.directory.upgradable_read();
        let directory = create_directory(current.as_deref())?;
        tracing::info!(event = "directory_updated", version = directory.version());
        self.directory_observer.get().into_iter().for_each(|observe| observe(&directory));
        *RwLockUpgradableReadGuard::upgrade(current) = Some(directory);
        self.wake_workers();
        Ok(())
    }

    /// The controller has confirmed that this connector's directory is current.
    pub fn mark_synchronized(&self) {
        let directory = self.get_directory();
        self.synchronization.lock().record_controller(directory.as_deref());
    }

    pub fn is_synchronized(&self) -> bool {
        self.synchronization.lock().is_synchronized()
    }

    /// Returns the estimates for what the connector sends, and for what it receives.
    pub fn get_port_estimates(&self) -> [BottleneckEstimate; 2] {
        self.port.get_estimates()
    }

    pub fn count_sessions(&self) -> usize {
        self.registry.lock().sessions.len()
    }

    pub fn count_circuits(&self) -> usize {
        self.circuit_count.reserved()
    }

    pub fn find_session(&self, number: u64) -> Option<SessionHandle> {
        self.registry.lock().sessions.get(&number).cloned()
    }

    pub(super) fn list_sessions(&self) -> Vec<SessionHandle> {
        self.registry.lock().sessions.values().cloned().collect()
    }

    pub(super) fn list_client_sessions(&self, identity: &Name) -> Vec<SessionHandle> {
        let registry = self.registry.lock();
        let numbers = registry.clients.get(identity).into_iter().flat_map(|client| client.sessions.values());
        numbers.map(|number| registry.sessions[number].clone()).collect()
    }

    pub fn get_parking_statistics(&self) -> ParkingStatistics {
        self.parking.lock().statistics()
    }

    pub fn set_unix_time(&self, unix_time: UnixSeconds) {
        self.unix_time.store(unix_time, Relaxed);
    }

    pub(super) fn get_unix_time(&self) -> UnixSeconds {
        self.unix_time.load(Relaxed)
    }

    /// Sends new streams to other replicas. Open streams cannot move, because their sockets are in this process.
    pub fn start_draining(&self) {
        self.is_draining.store(true, Relaxed);
        self.wake_workers();
    }

    pub(super) fn is_draining(&self) -> bool {
        self.is_draining.load(Relaxed)
    }

    pub(super) fn wake_workers(&self) {
        self.inboxes.iter().for_each(|inbox| inbox.post_message(Message::Tick));
    }

    pub(super) fn get_load_percent(&self) -> u8 {
        let cpu_percent = self.cpu_percents.iter().map(|percent| percent.load(Relaxed)).max().unwrap_or(0);
        // Up to half the budget goes to initial windows that idle streams do not use, and that is no load.
        cpu_percent.max(self.budget.used_percent().saturating_sub(50) * 2)
    }

    pub(super) fn create_teardown(&self, reason: Reason) -> Teardown {
        Teardown::reported_by(reason, self.identity.name())
    }
}
