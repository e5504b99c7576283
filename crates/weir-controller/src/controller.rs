//! One replica's view of a network, kept in step with the database.

use std::sync::{
    Arc,
    atomic::{AtomicBool, AtomicU64, Ordering},
};

use sqlx::{AnyConnection, any::AnyRow};
use tokio::sync::{Mutex, MutexGuard, watch};
use weir_directory::{Directory, StateDirectory};
use weir_enrollment::api::Refusal;

use crate::{
    catch_up::CatchUp,
    config::ControllerConfig,
    database::{Database, get_unsigned},
    error::Error,
    key_file::KeyFile,
    poll_contacts::PollContacts,
    signed_state::{load_descendant, load_snapshot},
    snapshot::Snapshot,
};

/// The audit log's actor for changes made in-process. It is not a valid name, so no admin can have it.
pub(crate) const LOCAL_ACTOR: &str = "(local)";
/// The audit log's actor for changes that the controller makes by itself.
pub(crate) const CONTROLLER_ACTOR: &str = "(controller)";

/// Direct access to a network's database and signing key.
///
/// It is safe to use beside a running controller, which publishes its changes. Unlike [`crate::run`], it does not wait
/// for relays, so it must not be used on a restored database that has not caught up.
pub struct Controller {
    pub(crate) config: ControllerConfig,
    pub(crate) state_directory: StateDirectory,
    pub(crate) database: Database,
    pub(crate) access: crate::access::AccessStore,
    pub(crate) replica: Mutex<Replica>,
    pub(crate) snapshot: watch::Sender<Arc<Snapshot>>,
    /// `Some` while the database may be behind the network.
    pub(crate) catch_up: watch::Sender<Option<CatchUp>>,
    /// Only a serving replica catches up, so only its writes show other replicas that the database is current.
    pub(crate) is_serving: bool,
    /// The network was created before version 0.2.0.
    pub(crate) is_from_earlier_release: bool,
    /// The database's, as this replica last saw it. It is written only while `replica` is locked.
    pub(crate) write_count: AtomicU64,
    pub(crate) poll_contacts: PollContacts,
    /// The latest step of the maintenance could not use the database.
    pub(crate) has_database_failed: AtomicBool,
    /// Held by the thread that writes the directory's copy, which outlives a cancelled maintenance step.
    pub(crate) copy_lock: Arc<Mutex<()>>,
}

/// Locked for each transaction and refresh, so that the database's counters are observed in order.
pub(crate) struct Replica {
    pub key_file: KeyFile,
    /// False while the file on disk is older than `key_file`.
    is_key_file_saved: bool,
}

impl Replica {
    fn save_key_file(&mut self, state_directory: &StateDirectory) -> Result<(), Error> {
        if !self.is_key_file_saved {
            self.key_file.save(state_directory)?;
            self.is_key_file_saved = true;
        }
        Ok(())
    }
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
        let controller = Self {
            database: Database::open(&config, &state_directory).await?,
            access: crate::access::AccessStore::new(&config, &state_directory)?,
            snapshot: watch::Sender::new(Arc::new(Snapshot::create_empty(&key_file))),
            is_from_earlier_release: !key_file.requires_audit_tags(),
            replica: Mutex::new(Replica { key_file, is_key_file_saved: true }),
            catch_up: watch::Sender::new(None),
            is_serving: false,
            write_count: AtomicU64::new(0),
            poll_contacts: PollContacts::default(),
            has_database_failed: AtomicBool::new(false),
            copy_lock: Arc::default(),
            config,
            state_directory,
        };
        controller.refresh_snapshot().await?;
        Ok(controller)
    }

    /// Returns the newest directory, for [`StateDirectory::save_directory`].
    pub async fn load_directory(&self) -> Result<Directory, Error> {
        self.refresh_snapshot().await?;
        Ok(self.get_snapshot().directory.clone())
    }

    /// Waits until the database connections have closed and no file is being written.
    pub async fn close(&self) {
        drop(self.copy_lock.lock().await);
        self.database.pool.close().await;
        self.access.close().await;
    }

    pub(crate) fn get_snapshot(&self) -> Arc<Snapshot> {
        self.snapshot.borrow().clone()
    }

    pub(crate) fn check_caught_up(&self) -> Result<(), Refusal> {
        let Some(catch_up) = &*self.catch_up.borrow() else { return Ok(()) };
        let (reported_count, relay_count) = catch_up.count_reports(&self.get_snapshot().directory);
        Err(Refusal::CatchingUp { reported_count, relay_count })
    }

    /// Locks the replica, and then runs `connect`. Callers that queue for the lock share its holder's failure to
    /// connect, so that they try another replica after one timeout instead of one for each of them.
    pub(crate) async fn lock_replica<T>(
        &self,
        connect: impl Future<Output = sqlx::Result<T>>,
    ) -> Result<(MutexGuard<'_, Replica>, T), Error> {
        let replica = tokio::select! {
            biased;
            replica = self.replica.lock() => replica,
            () = self.database.wait_until_unreachable() => return Err(Refusal::Unavailable.into()),
        };
        Ok((replica, self.database.track_reachability(connect).await?))
    }

    /// Picks up other replicas' writes, and returns the database's heartbeat count.
    pub(crate) async fn refresh_snapshot(&self) -> Result<u64, Error> {
        let (mut replica, mut connection) = self.lock_replica(self.database.pool.acquire()).await?;
        let network = sqlx::query("SELECT * FROM network").fetch_one(&mut *connection).await?;
        self.synchronize_snapshot(&mut replica, &mut connection, &network).await?;
        get_unsigned(&network, "heartbeat_count")
    }

    /// Brings the snapshot in line with `network`, a row of the table of that name.
    pub(crate) async fn synchronize_snapshot(
        &self,
        replica: &mut Replica,
        connection: &mut AnyConnection,
        network: &AnyRow,
    ) -> Result<(), Error> {
        let (write_count, version) =
            (get_unsigned(network, "write_count")?, get_unsigned(network, "directory_version")?);
        let (snapshot, previous_write_count) = (self.get_snapshot(), self.write_count.load(Ordering::Relaxed));
        if write_count < previous_write_count || version < snapshot.directory.version() {
            self.database.check_primary(connection).await?;
            tracing::error!(event = "database_rolled_back", write_count, previous_write_count);
            let heartbeat_count = get_unsigned(network, "heartbeat_count")?;
            self.catch_up.send_replace(Some(CatchUp::new(Some(snapshot.directory.clone()), heartbeat_count, true)));
        }
        self.write_count.store(write_count, Ordering::Relaxed);
        if version != snapshot.directory.version() {
            let snapshot = match load_descendant(connection, &replica.key_file, &snapshot).await? {
                Some(snapshot) => snapshot,
                None => load_snapshot(connection, &replica.key_file).await?,
            };
            self.install_snapshot(replica, Arc::new(snapshot));
        }
        Ok(())
    }

    pub(crate) fn install_snapshot(&self, replica: &mut Replica, snapshot: Arc<Snapshot>) {
        if weir_directory::encode(&replica.key_file.authority) != weir_directory::encode(&snapshot.authority) {
            replica.key_file.authority = snapshot.authority.clone();
            replica.is_key_file_saved = false;
            // The database has the key, so the write is not lost, and the maintenance repeats it.
            if let Err(error) = replica.save_key_file(&self.state_directory) {
                tracing::error!(event = "key_file_not_saved", %error);
            }
        }
        self.snapshot.send_replace(snapshot);
    }

    /// Succeeds once this replica's `network-key` holds the newest key that the replica knows.
    pub(crate) async fn flush_key_file(&self) -> Result<(), Error> {
        self.replica.lock().await.save_key_file(&self.state_directory)
    }
}

/// Returns the key file of `state_directory` with the database's signing keys. It neither migrates nor writes to the
/// database, whose replicas may run an earlier release.
pub(crate) async fn load_stored_key_file(
    config: &ControllerConfig,
    state_directory: &StateDirectory,
) -> Result<KeyFile, Error> {
    let database = Database::connect(config, state_directory).await?;
    let mut key_file = KeyFile::load(state_directory)?;
    key_file.authority = load_snapshot(&mut *database.pool.acquire().await?, &key_file).await?.authority;
    database.pool.close().await;
    Ok(key_file)
}
