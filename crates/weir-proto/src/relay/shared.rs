//! What a relay's workers share: the memory budget, the directory and the statuses. None of it is on a cell's path.

use std::{
    collections::BTreeSet,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, AtomicU8, AtomicU64, AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use parking_lot::{Mutex, RwLock};
use weir_directory::{
    AdmissionError, Directory, DirectoryError, Identity, Name, Role, Scope, SignedCredential, SignedHead, UnixSeconds,
    Update, VerifyingKey,
    health::{HealthView, Impairment},
};

use super::{
    RelayConfig, health::LinkSample, placement::Placements, statuses::StatusStore, updates::UpdateCache,
    witness::Shortage,
};
use crate::{
    Instant,
    budget::Budget,
    gossip::{MAJORITY_DELAY, Synchronization},
    handshake::StaticKey,
    link::{BandwidthPool, EncodedUpdate, UpdateSlot, credit::CreditPool},
    wire::{CloseReason, Hello},
};

/// A handshake of a link or a circuit that waits this long shows that the CPU is short.
const BACKLOG_WAIT: Duration = Duration::from_millis(100);
/// Covers the circuits that the last links of a backlog go on to build.
const LINK_BACKLOG_HOLD: Duration = Duration::from_secs(1);

type DirectoryObserver = Box<dyn Fn(&Arc<Directory>) + Send + Sync>;

pub struct RelayShared {
    pub(super) name: Name,
    pub(super) identity: Arc<Identity>,
    pub(super) static_key: StaticKey,
    pub(super) config: RelayConfig,
    pub(super) statuses: Mutex<StatusStore>,
    impairment: Mutex<Impairment>,
    /// The same with what most relays suffer too.
    pub(super) measured_impairment: Mutex<Impairment>,
    /// A queue in front of the host delays most of its nearest links.
    pub(super) has_standing_queue: AtomicBool,
    /// By worker, for the first one's health monitor.
    pub(super) link_samples: Mutex<Vec<Vec<(Name, LinkSample)>>>,
    /// The relays that the first worker cannot reach. Only it keeps links that carry no circuits.
    pub(super) unreachable_relays: Mutex<BTreeSet<Name>>,
    pub(super) shortage: Mutex<Option<Shortage>>,
    pub(super) bandwidth_pool: Option<BandwidthPool>,
    pub(super) credit_pool: CreditPool,
    pub(super) placements: Mutex<Placements>,
    pub(super) client_link_count: AtomicUsize,
    pub(super) circuit_count: AtomicUsize,
    directory: RwLock<Option<Arc<Directory>>>,
    /// By scope.
    pub(super) update_caches: [Mutex<UpdateCache>; 2],
    pub(super) update_slot: UpdateSlot,
    /// The newest credential, if the relay has renewed since it started.
    pub(super) renewed_credential: Mutex<Option<Arc<SignedCredential>>>,
    started_at: Instant,
    directory_observer: OnceLock<DirectoryObserver>,
    has_started_with_directory: bool,
    synchronization: Mutex<Synchronization>,
    /// A copy of the decision in `synchronization`, to read without its lock.
    is_synchronized: AtomicBool,
    is_draining: AtomicBool,
    unix_time: AtomicU64,
    cpu_percent: AtomicU8,
    /// Until when new standby circuits are refused, in microseconds.
    link_backlog_until: AtomicU64,
    /// By worker.
    has_circuit_backlogs: Box<[AtomicBool]>,
    /// By worker: the bytes per second that it has lately forwarded.
    forwarding_rates: Box<[AtomicU64]>,
}

impl RelayShared {
    pub fn new(now: Instant, identity: Arc<Identity>, directory: Option<Directory>, config: RelayConfig) -> Arc<Self> {
        let reporter = directory.is_some().then(|| identity.name().clone());
        let (version, chain) = directory.as_ref().map_or((0, &identity.chain), |it| (it.version(), &it.head().chain));
        let update_slot = UpdateSlot::new(version, chain.clone());
        Arc::new(Self {
            link_backlog_until: AtomicU64::new(0),
            has_circuit_backlogs: (0..config.worker_count).map(|_| AtomicBool::new(false)).collect(),
            forwarding_rates: (0..config.worker_count).map(|_| AtomicU64::new(0)).collect(),
            name: identity.name().clone(),
            static_key: StaticKey::new(identity.keys.agreement),
            identity,
            credit_pool: CreditPool::new(config.total_buffer_limit),
            link_samples: Mutex::new(vec![Vec::new(); config.worker_count.into()]),
            unreachable_relays: Mutex::default(),
            shortage: Mutex::default(),
            bandwidth_pool: config.bandwidth_limit.map(|limit| BandwidthPool::new(limit, config.worker_count)),
            placements: Mutex::default(),
            client_link_count: AtomicUsize::new(0),
            circuit_count: AtomicUsize::new(0),
            config,
            statuses: Mutex::default(),
            impairment: Mutex::default(),
            measured_impairment: Mutex::default(),
            has_standing_queue: AtomicBool::new(false),
            directory: RwLock::new(directory.map(Arc::new)),
            update_caches: Default::default(),
            update_slot,
            renewed_credential: Mutex::default(),
            started_at: now,
            directory_observer: OnceLock::new(),
            has_started_with_directory: reporter.is_some(),
            synchronization: Mutex::new(Synchronization::new(now, reporter)),
            is_synchronized: AtomicBool::new(false),
            is_draining: AtomicBool::new(false),
            unix_time: AtomicU64::new(now.as_micros() / 1_000_000),
            cpu_percent: AtomicU8::new(0),
        })
    }

    pub fn budget(&self) -> &Budget {
        self.credit_pool.budget()
    }

    pub fn count_client_links(&self) -> usize {
        self.client_link_count.load(Relaxed)
    }

    pub fn get_directory(&self) -> Option<Arc<Directory>> {
        self.directory.read().clone()
    }

    pub fn apply_update(&self, update: Update) -> Result<(), DirectoryError> {
        self.replace_directory(|current| {
            Directory::apply_update(current, &self.identity.chain, Scope::Full, update).map(Arc::new)
        })
    }

    /// Like [`Self::apply_update`], for a directory that the caller has verified.
    pub fn adopt_directory(&self, directory: Arc<Directory>) -> Result<(), DirectoryError> {
        self.replace_directory(|current| {
            current.map_or(Ok(()), |it| directory.check_successor_of(it)).map(|()| directory)
        })
    }

    fn replace_directory(
        &self,
        create_directory: impl FnOnce(Option<&Directory>) -> Result<Arc<Directory>, DirectoryError>,
    ) -> Result<(), DirectoryError> {
        let current = self.directory.upgradable_read();
        let directory = create_directory(current.as_deref())?;
        tracing::info!(event = "directory_updated", version = directory.version());
        self.update_slot.set_head(directory.head());
        *parking_lot::RwLockUpgradableReadGuard::upgrade(current) = Some(directory);
        self.notify_directory_observer();
        Ok(())
    }

    /// A saved directory is a vote, in the next start and for a restored controller. So a relay that started without
    /// one withholds its copy, which may be of an old disk, until it has caught up.
    fn notify_directory_observer(&self) {
        // The lock orders the calls, and orders them with the end of the catch-up.
        let synchronization = self.synchronization.lock();
        if (self.has_started_with_directory || synchronization.is_synchronized())
            && let Some((observe, directory)) = self.directory_observer.get().zip(self.get_directory())
        {
            observe(&directory);
        }
    }

    /// Returns `None` while memory is short.
    pub(super) fn get_update(
        &self,
        directory: &Directory,
        base_version: u64,
        scope: Scope,
    ) -> Option<Arc<EncodedUpdate>> {
        self.update_caches[scope as usize].lock().get_update(directory, base_version, scope, self.budget())
    }

    /// Calls `observer` with each directory that the relay adopts and may save. It must not block.
    pub fn set_directory_observer(&self, observer: impl Fn(&Arc<Directory>) + Send + Sync + 'static) {
        self.directory_observer.get_or_init(|| Box::new(observer));
    }

    pub fn set_credential(&self, signed: SignedCredential) {
        *self.renewed_credential.lock() = Some(Arc::new(signed));
    }

    /// The controller has confirmed that this relay's directory is current.
    pub fn mark_synchronized(&self) {
        self.with_synchronization(Synchronization::record_controller);
    }

    /// Until this is true the relay admits no client, because its directory may lack a revocation.
    pub fn is_synchronized(&self) -> bool {
        self.is_synchronized.load(Relaxed)
    }

    pub(super) fn with_synchronization<T>(
        &self,
        edit: impl FnOnce(&mut Synchronization, Option<&Directory>) -> T,
    ) -> T {
        let (directory, mut synchronization) = (self.get_directory(), self.synchronization.lock());
        let result = edit(&mut synchronization, directory.as_deref());
        let has_caught_up = synchronization.is_synchronized() && !self.is_synchronized.swap(true, Relaxed);
        drop(synchronization);
        if has_caught_up {
            self.notify_directory_observer();
        }
        result
    }

    pub(super) fn update_synchronization(&self, now: Instant) {
        if !self.is_synchronized() {
            self.with_synchronization(|synchronization, directory| synchronization.update(now, directory));
        }
    }

    /// Whether start-up is over. Until then, links to peers are retried as often as their backoff allows.
    pub(super) fn is_settled(&self, now: Instant) -> bool {
        now - self.started_at >= MAJORITY_DELAY
    }

    /// Makes every worker refuse new circuits and ask the clients of existing ones to move.
    pub fn start_draining(&self) {
        self.is_draining.store(true, Relaxed);
    }

    pub fn is_draining(&self) -> bool {
        self.is_draining.load(Relaxed)
    }

    pub fn set_unix_time(&self, unix_time: UnixSeconds) {
        self.unix_time.store(unix_time, Relaxed);
    }

    pub(super) fn unix_time(&self) -> UnixSeconds {
        self.unix_time.load(Relaxed)
    }

    /// A new connection has waited `queue_delay` for its handshake.
    pub fn record_link_wait(&self, now: Instant, queue_delay: Duration) {
        if queue_delay >= BACKLOG_WAIT {
            self.link_backlog_until.store((now + LINK_BACKLOG_HOLD).as_micros(), Relaxed);
        }
    }

    pub(super) fn has_link_backlog(&self, now: Instant) -> bool {
        now.as_micros() < self.link_backlog_until.load(Relaxed)
    }

    /// An urgent circuit would now wait `queue_delay` for its handshake.
    pub(super) fn record_circuit_wait(&self, worker_index: u8, queue_delay: Duration) {
        let (flag, has_backlog) = (&self.has_circuit_backlogs[usize::from(worker_index)], queue_delay >= BACKLOG_WAIT);
        // A store in every round would move the cache line between the workers.
        if flag.load(Relaxed) != has_backlog {
            flag.store(has_backlog, Relaxed);
        }
    }

    /// Whether admitted clients wait for their circuits, so that new links should wait too.
    pub fn has_circuit_backlog(&self) -> bool {
        self.has_circuit_backlogs.iter().any(|flag| flag.load(Relaxed))
    }

    pub fn set_cpu_percent(&self, percent: u8) {
        self.cpu_percent.store(percent, Relaxed);
    }

    /// A worker has forwarded `byte_count` bytes in the last `interval`.
    pub(super) fn record_forwarding(&self, worker_index: u8, byte_count: u64, interval: Duration) {
        let rate = byte_count as f64 / interval.as_secs_f64();
        self.forwarding_rates[usize::from(worker_index)].store(rate as u64, Relaxed);
    }

    pub(super) fn get_forwarding_rate(&self) -> u64 {
        self.forwarding_rates.iter().map(|rate| rate.load(Relaxed)).sum()
    }

    pub(super) fn set_impairment(&self, impairment: Impairment) {
        let was_degraded = std::mem::replace(&mut *self.impairment.lock(), impairment).is_degraded();
        let Impairment { extra_delay_ms, loss_permille, saturated_kbit_s } = impairment;
        match (was_degraded, impairment.is_degraded()) {
            (false, true) => tracing::warn!(event = "relay_degraded", extra_delay_ms, loss_permille, saturated_kbit_s),
            (true, false) => tracing::info!(event = "relay_recovered"),
            _ => {}
        }
    }

    /// How much worse than most relays this one finds itself.
    pub fn get_impairment(&self) -> Impairment {
        *self.impairment.lock()
    }

    /// How much worse than without load this relay finds itself, whatever the others suffer.
    pub fn get_measured_impairment(&self) -> Impairment {
        *self.measured_impairment.lock()
    }

    /// Calls `inspect` with the verdicts that follow from the statuses that this relay holds.
    pub fn inspect_health<R>(&self, inspect: impl FnOnce(&HealthView<'_>) -> R) -> Option<R> {
        let directory = self.get_directory()?;
        Some(inspect(&HealthView::new(&directory, self.statuses.lock().table())))
    }

    /// The use of the scarcest resource, which clients weigh when they choose a path.
    pub fn get_load_percent(&self) -> u8 {
        // Admission stops at three quarters of the budget.
        let memory_percent = (u32::from(self.budget().used_percent()) * 4 / 3).min(100) as u8;
        let get_percent = |limit: u64| (100 * self.get_forwarding_rate() / limit.max(1)).min(100) as u8;
        memory_percent.max(self.cpu_percent.load(Relaxed)).max(self.config.bandwidth_limit.map_or(0, get_percent))
    }

    /// Returns the index of the worker that must get an admitted connection.
    pub fn select_worker(&self, now: Instant, hello: &Hello) -> u8 {
        let credential = &hello.signed_credential.credential;
        let peer = (&credential.name, credential.role);
        self.placements.lock().select_worker(now, peer, hello.purpose, self.config.worker_count)
    }

    /// Decides whether a dialer that proved `tls_key` may have a link. It verifies a signature, so a driver calls it
    /// off the workers' threads.
    pub fn admit(&self, signed: &SignedCredential, tls_key: VerifyingKey) -> Result<(), CloseReason> {
        self.admit_with_head(signed, tls_key, None)
    }

    /// Like [`Self::admit`], for a dialer that may have shown the head of its directory. A newer one may list that relay
    /// or connector, or its signing key, so the link is opened to bring it. The update then decides whether it stays.
    pub fn admit_with_head(
        &self,
        signed: &SignedCredential,
        tls_key: VerifyingKey,
        head: Option<SignedHead>,
    ) -> Result<(), CloseReason> {
        let (credential, directory) = (&signed.credential, self.get_directory());
        let (version, chain) =
            directory.as_ref().map_or((0, &self.identity.chain), |it| (it.version(), &it.head().chain));
        let newer = head.filter(|it| credential.role != Role::Client && it.head.version > version && it.verify(chain));
        if let Some(newer) = &newer {
            self.with_synchronization(|it, _| it.record_version(newer.head.version));
        }
        let verdict = match (directory, newer) {
            _ if credential.keys.signing != tls_key => Err(AdmissionError::KeyMismatch),
            (_, Some(newer)) if signed.key_index < newer.head.oldest_key_index => Err(AdmissionError::RetiredKey),
            (directory, Some(newer)) => signed.verify(&newer.head.chain).and_then(|()| {
                match directory.map_or(Ok(()), |it| it.admit_verified(signed, self.unix_time())) {
                    Err(AdmissionError::NotListed) => Ok(()),
                    verdict => verdict,
                }
            }),
            (Some(directory), None) => directory.admit(signed, self.unix_time()),
            // A relay with no directory must still let a peer bring it one.
            (None, None) => signed.verify(&self.identity.chain),
        };
        let is_available = match credential.role {
            Role::Client => self.is_synchronized() && !self.is_draining(),
            Role::Connector => !self.is_draining(),
            Role::Relay => true,
        };
        match verdict {
            Ok(()) if is_available => Ok(()),
            // An outdated directory may be the cause of a refusal too.
            Err(error) if self.is_synchronized() => Err(CloseReason::Refused(error)),
            _ => Err(CloseReason::Unavailable { retry_after_ms: if self.is_draining() { 2000 } else { 250 } }),
        }
    }
}
