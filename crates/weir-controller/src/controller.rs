//! One replica's view of a network, kept in step with the log in the database.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering},
    },
    time::Duration,
};

use sqlx::{Any, AnyConnection, pool::PoolConnection};
use tokio::{
    sync::{Mutex, MutexGuard, watch},
    time::Instant,
};
use weir_directory::{Authority, Directory, StateDirectory};
use weir_enrollment::{LogCopy, api::Refusal};

use crate::{
    access_store::AccessStore,
    branch::Branches,
    catch_up::CatchUp,
    clock::NodeClocks,
    config::ControllerConfig,
    database::Database,
    error::Error,
    import::load_earlier_state,
    key_file::KeyFile,
    log_store::{PAGE_SIZE, StoreStatus, load_blocks, load_signing_key, load_status},
    poll_contacts::PollContacts,
    snapshot::{Replay, Snapshot},
};

/// The audit log's actor for changes made in-process. It is not a valid name, so no admin can have it.
pub(crate) const LOCAL_ACTOR: &str = "(local)";
/// The audit log's actor for changes that the controller makes by itself.
pub(crate) const CONTROLLER_ACTOR: &str = "(controller)";
/// The longest that another replica's command delays enrollments.
pub(crate) const MAX_REQUESTED_DELAY: Duration = Duration::from_secs(5);

/// Direct access to a network's database and signing key.
///
/// It is safe to use beside a running controller, which publishes its changes. Unlike [`crate::run`], it does not wait
/// for relays, so it must not be used on a restored database that has not caught up.
pub struct Controller {
    pub(crate) config: ControllerConfig,
    pub(crate) state_directory: StateDirectory,
    pub(crate) database: Database,
    pub(crate) access: AccessStore,
    /// As it was at the start, for its storage key. The snapshot has the current signing key.
    pub(crate) key_file: KeyFile,
    /// Locked while the snapshot is replaced, and for each write.
    replica: Mutex<Replica>,
    pub(crate) snapshot: watch::Sender<Arc<Snapshot>>,
    /// `Some` while the database may be behind the network.
    pub(crate) catch_up: watch::Sender<Option<CatchUp>>,
    /// The log's version at the end of this replica's latest catch-up. A lost branch may be later than any entry up to it.
    pub(crate) caught_up_version: AtomicU64,
    /// Only a serving replica catches up, so only its writes show other replicas that the database is current.
    pub(crate) is_serving: bool,
    pub(crate) branches: Mutex<Branches>,
    /// The replica's own copy, which restores the database even when no relay is up.
    pub(crate) log_copy: LogCopy,
    pub(crate) poll_contacts: PollContacts,
    pub(crate) node_clocks: NodeClocks,
    /// The latest step of the maintenance could not use the database.
    pub(crate) has_database_failed: AtomicBool,
    /// Locked while rows are added to the audit table.
    pub(crate) audit_lock: Mutex<()>,
    /// The database's, as this replica last saw it.
    requested_delay: AtomicU64,
    pub(crate) enrollments_resume_at: watch::Sender<Instant>,
}

pub(crate) struct Replica {
    key_file: KeyFile,
    /// False while the file on disk is older than `key_file`.
    is_key_file_saved: bool,
}

impl Replica {
    pub fn get_key_file(&self) -> &KeyFile {
        &self.key_file
    }

    fn save_key_file(&mut self, state_directory: &StateDirectory) -> Result<(), Error> {
        if !self.is_key_file_saved {
            self.key_file.save(state_directory)?;
            self.is_key_file_saved = true;
        }
        Ok(())
    }
}

/// Exclusive access to a snapshot that was current when the guard was created.
pub(crate) struct WriteGuard<'a> {
    pub replica: MutexGuard<'a, Replica>,
    pub connection: PoolConnection<Any>,
}

impl Controller {
    /// Opens the network whose key is in `state_directory`. Returns [`Error::NoNetwork`] if there is none.
    pub async fn open(config: ControllerConfig, state_directory: StateDirectory) -> Result<Self, Error> {
        let key_file = KeyFile::load(&state_directory)?;
        Self::connect(config, state_directory, key_file).await
    }

    pub(crate) async fn connect(
        config: ControllerConfig,
        state_directory: StateDirectory,
        key_file: KeyFile,
    ) -> Result<Self, Error> {
        config.validate()?;
        let database = Database::open(&config, &state_directory).await?;
        let mut connection = database.pool.acquire().await?;
        let requested_delay = load_status(&mut connection).await?.requested_delay;
        let snapshot = load_snapshot(&mut connection, &key_file, &Snapshot::create_empty(&key_file)).await?;
        let controller = Self {
            database,
            access: AccessStore::new(&config, &state_directory)?,
            snapshot: watch::Sender::new(Arc::new(snapshot.clone())),
            replica: Mutex::new(Replica { key_file: key_file.clone(), is_key_file_saved: true }),
            key_file,
            catch_up: watch::Sender::new(None),
            caught_up_version: AtomicU64::new(0),
            is_serving: false,
            branches: Mutex::default(),
            log_copy: LogCopy::new(state_directory.clone()),
            poll_contacts: PollContacts::default(),
            node_clocks: NodeClocks::default(),
            has_database_failed: AtomicBool::new(false),
            audit_lock: Mutex::default(),
            requested_delay: AtomicU64::new(requested_delay),
            enrollments_resume_at: watch::Sender::new(Instant::now()),
            config,
            state_directory,
        };
        controller.install_snapshot(&mut *controller.replica.lock().await, snapshot);
        Ok(controller)
    }

    pub(crate) fn into_serving(self) -> Self {
        Self { is_serving: true, ..self }
    }

    /// Returns the newest directory, for [`StateDirectory::save_directory`].
    pub async fn load_directory(&self) -> Result<Directory, Error> {
        self.refresh_snapshot().await?;
        Ok(self.get_snapshot().directory.clone())
    }

    /// Waits until the database connections have closed and no file is being written.
    pub async fn close(&self) {
        self.log_copy.flush().await;
        self.access.close().await;
        self.database.pool.close().await;
    }

    pub(crate) fn get_snapshot(&self) -> Arc<Snapshot> {
        self.snapshot.borrow().clone()
    }

    pub(crate) fn check_caught_up(&self) -> Result<(), Refusal> {
        let Some(catch_up) = &*self.catch_up.borrow() else { return Ok(()) };
        let (reported_count, relay_count) = catch_up.count_reports(&self.get_snapshot());
        Err(Refusal::CatchingUp { reported_count, relay_count })
    }

    /// Picks up other replicas' writes. It waits for this replica's own write only if there are any.
    pub(crate) async fn refresh_snapshot(&self) -> Result<StoreStatus, Error> {
        let status = self.load_status(&mut *self.database.pool.acquire().await?).await?;
        if status.position != self.get_snapshot().position() {
            self.lock_snapshot().await?;
        }
        Ok(status)
    }

    /// Callers that queue for the lock share its holder's failure to connect, so that they try another replica after
    /// one timeout instead of one for each of them.
    pub(crate) async fn lock_snapshot(&self) -> Result<WriteGuard<'_>, Error> {
        let replica = tokio::select! {
            biased;
            replica = self.replica.lock() => replica,
            () = self.database.wait_until_unreachable() => return Err(Refusal::Unavailable.into()),
        };
        let connection = self.database.track_reachability(self.database.pool.acquire()).await?;
        let mut guard = WriteGuard { replica, connection };
        self.synchronize_snapshot(&mut guard).await?;
        Ok(guard)
    }

    pub(crate) async fn synchronize_snapshot(&self, guard: &mut WriteGuard<'_>) -> Result<(), Error> {
        let WriteGuard { replica, connection } = guard;
        let (status, mut base) = (self.load_status(connection).await?, self.get_snapshot());
        if status.position == base.position() {
            return Ok(());
        }
        let next_block = load_blocks(connection, base.position().sequence, 1).await?.pop();
        if next_block.is_none_or(|block| block.previous != base.position()) {
            self.database.check_primary(connection).await?;
            let (sequence, previous_sequence) = (status.position.sequence, base.position().sequence);
            tracing::error!(event = "database_rolled_back", sequence, previous_sequence);
            self.poll_contacts.clear_copies();
            self.catch_up.send_replace(Some(CatchUp::new(status, false)));
            base = Arc::new(Snapshot::create_empty(&replica.key_file));
        }
        let snapshot = load_snapshot(connection, &replica.key_file, &base).await?;
        self.install_snapshot(replica, snapshot);
        Ok(())
    }

    async fn load_status(&self, connection: &mut AnyConnection) -> Result<StoreStatus, Error> {
        let status = load_status(connection).await?;
        self.poll_contacts.raise_replicated_version(status.replicated_version);
        let previous_delay = self.requested_delay.swap(status.requested_delay, Ordering::Relaxed);
        if status.requested_delay > previous_delay {
            let delay = Duration::from_millis(status.requested_delay - previous_delay).min(MAX_REQUESTED_DELAY);
            self.enrollments_resume_at.send_replace(Instant::now() + delay);
        }
        Ok(status)
    }

    /// Shows the other replicas that this one has caught up, and how much of the log a relay holds.
    pub(crate) async fn send_heartbeat(&self) -> Result<(), Error> {
        let statement = "UPDATE network SET heartbeat_count = heartbeat_count + 1, \
                         replicated_version = CASE WHEN replicated_version < $1 THEN $1 ELSE replicated_version END";
        let query = sqlx::query(statement).bind(self.poll_contacts.get_replicated_version() as i64);
        let (mut connection, _turn) = self.database.acquire_writer().await?;
        Ok(query.execute(&mut *connection).await.map(drop)?)
    }

    pub(crate) fn install_snapshot(&self, replica: &mut Replica, snapshot: Snapshot) {
        if weir_directory::encode(&replica.key_file.authority) != weir_directory::encode(&snapshot.authority) {
            replica.key_file.authority = snapshot.authority.clone();
            replica.is_key_file_saved = false;
            // The database has the key, so the write is not lost, and the maintenance repeats it.
            if let Err(error) = replica.save_key_file(&self.state_directory) {
                tracing::error!(event = "key_file_not_saved", %error);
            }
        }
        self.snapshot.send_replace(Arc::new(snapshot));
    }

    /// Succeeds once this replica's `network-key` holds the newest key that the replica knows.
    pub(crate) async fn flush_key_file(&self) -> Result<(), Error> {
        self.replica.lock().await.save_key_file(&self.state_directory)
    }
}

/// Applies the stored blocks that follow `base`. With an empty log, it returns the state of an earlier release.
pub(crate) async fn load_snapshot(
    connection: &mut AnyConnection,
    key_file: &KeyFile,
    base: &Snapshot,
) -> Result<Snapshot, Error> {
    let mut replay = Replay::new(base, key_file);
    loop {
        let blocks = load_blocks(connection, replay.position.sequence, PAGE_SIZE).await?;
        blocks.iter().try_for_each(|block| replay.apply_block(block, key_file).map(drop))?;
        if (blocks.len() as u64) < PAGE_SIZE {
            break;
        }
    }
    let mut snapshot = replay.snapshot;
    if snapshot.blocks.is_empty() {
        snapshot = load_earlier_state(connection, key_file).await?;
    }
    snapshot.authority = select_authority(connection, key_file, &snapshot).await?;
    Ok(snapshot)
}

/// A restored database must not undo a rotation or a retirement that the key file has seen.
async fn select_authority(
    connection: &mut AnyConnection,
    key_file: &KeyFile,
    snapshot: &Snapshot,
) -> Result<Authority, Error> {
    let (head, own) = (snapshot.directory.head(), &key_file.authority);
    let mut authority = if own.chain().extends(&head.chain) {
        own.clone()
    } else if !head.chain.extends(own.chain()) {
        // Either may hold the only copy of the key that the nodes follow.
        return Err(Error::DivergedKeys);
    } else if *snapshot.authority.chain() == head.chain {
        snapshot.authority.clone()
    } else {
        load_signing_key(connection, key_file, head.chain.newest_key()).await?
    };
    authority.oldest_key_index = own.oldest_key_index.max(head.oldest_key_index);
    authority.controllers.clone_from(&head.controllers);
    Ok(authority)
}

/// Loads the database's state. It neither migrates nor writes to the database, whose replicas may run as another user
/// or be of an earlier release.
pub(crate) async fn load_stored_snapshot(
    config: &ControllerConfig,
    state_directory: &StateDirectory,
    key_file: &KeyFile,
) -> Result<Snapshot, Error> {
    let database = Database::connect(config, state_directory).await?;
    let load_state = async {
        load_snapshot(&mut *database.pool.acquire().await?, key_file, &Snapshot::create_empty(key_file)).await
    };
    let result = load_state.await;
    database.pool.close().await;
    result
}
