//! Recovery from a database that is behind the network: the catch-up, and merging the directories that nodes hold.

use std::time::Duration;

use sqlx::AnyConnection;
use weir_directory::{Credential, Directory, KeyChain, Name, Role, Scope, SignedCredential, UnixSeconds, Update};
use weir_enrollment::{api::Refusal, get_unix_seconds};

use crate::{
    catch_up::CatchUp,
    controller::{CONTROLLER_ACTOR, Controller},
    edit_versions::EditVersions,
    error::{Error, refuse_input},
    merge::{Merge, find_first_difference},
    records::{Record, has_unrecorded_restoration, load_record, record_restoration},
    snapshot::Snapshot,
    transaction::Transaction,
};

/// A replica's own copy of the directory, which exposes a restored database even when no relay is up.
pub(crate) const DIRECTORY_COPY_FILE: &str = "published-directory";
/// Versions are stored as signed integers and must be able to rise.
const MAX_VERSION: u64 = 1 << 62;
/// The audit log's action for a node that renews a retired key's credential from before a restoration.
const LATE_RENEWAL_ACTION: &str = "renew-retired";

impl Controller {
    pub(crate) async fn wait_until_caught_up(&self, timeout: Duration) -> Result<(), Refusal> {
        let mut receiver = self.catch_up.subscribe();
        let _ = tokio::time::timeout(timeout, async { receiver.wait_for(Option::is_none).await.is_ok() }).await;
        self.check_caught_up()
    }

    /// Waits for as long as a catch-up normally takes, so that a person's request does not fail just after a start.
    pub(crate) async fn wait_for_startup(&self) -> Result<(), Refusal> {
        self.wait_until_caught_up(self.config.catch_up_period + Duration::from_secs(2)).await
    }

    /// Records that the database has everything in the directory of the node `name`.
    pub(crate) fn record_report(&self, name: &Name) {
        self.catch_up
            .send_if_modified(|state| state.as_mut().is_some_and(|state| state.reporters.insert(name.clone())));
    }

    /// Ends the catch-up if there is enough evidence.
    pub(crate) async fn advance_catch_up(&self, heartbeat_count: u64) -> Result<(), Error> {
        if self.catch_up.borrow().is_none() {
            return Ok(());
        }
        self.recover_from_own_state().await?;
        let directory = &self.get_snapshot().directory;
        self.catch_up.send_if_modified(|state| {
            let period = self.config.catch_up_period;
            let Some(source) = state.as_ref().and_then(|it| it.find_evidence(directory, heartbeat_count, period))
            else {
                return false;
            };
            tracing::info!(event = "caught_up", source, version = directory.version());
            *state = None;
            true
        });
        Ok(())
    }

    /// Ends the catch-up on an admin's word that the missing relays will not report.
    pub(crate) async fn skip_catch_up(&self, actor: &str) -> Result<(), Error> {
        self.recover_from_own_state().await?;
        let mut transaction = self.begin_recovery_transaction(actor).await?;
        if let Err(state) = self.check_caught_up() {
            transaction.record_audit("skip-catch-up", "", state.to_string());
            if transaction.base.directory.version() == 0 {
                transaction.record_restoration(0).await?;
                transaction.require_signature();
            }
            transaction.commit().await?;
            self.catch_up.send_replace(None);
        }
        Ok(())
    }

    pub(crate) fn load_directory_copy(&self) -> Option<Directory> {
        let update = self.state_directory.load_update(DIRECTORY_COPY_FILE);
        let update = update.inspect_err(|error| tracing::warn!(event = "directory_copy_ignored", %error));
        self.verify_upload(update.ok()??, false)
    }

    pub(crate) fn save_directory_copy(&self, directory: &Directory) -> Result<(), Error> {
        Ok(self.state_directory.save_file(DIRECTORY_COPY_FILE, &directory.create_update(0, Scope::Full))?)
    }

    pub(crate) async fn is_known_directory(&self, digest: [u8; 32]) -> Result<bool, Error> {
        let query = sqlx::query("SELECT 1 FROM known_directories WHERE digest = $1").bind(digest.to_vec());
        Ok(query.fetch_optional(&self.database.pool).await?.is_some())
    }

    /// Returns whether a node may hold changes that the database lost before it retired the key that signed them. A
    /// retired key may be stolen, so the directory must list the node's own keys.
    pub(crate) async fn may_hold_lost_changes(
        &self,
        Credential { name, role, keys, .. }: &Credential,
    ) -> Result<bool, Error> {
        let (snapshot, mut connection) = (self.get_snapshot(), self.database.pool.acquire().await?);
        let enrollment = load_record(&mut connection, name).await?.enrollment;
        let has_renewed = enrollment.is_some_and(|row| row.key_index >= snapshot.authority.oldest_key_index);
        let since = get_unix_seconds().saturating_sub(self.config.credential_lifetime.as_secs());
        let query = sqlx::query("SELECT 1 FROM audit_log WHERE subject = $1 AND action = $2 AND recorded_at > $3");
        let query = query.bind(name.as_str()).bind(LATE_RENEWAL_ACTION).bind(since as i64);
        Ok(snapshot.directory.get_node(name.as_str()) == Some((*role, *keys))
            && (!has_renewed
                || was_restored_after(&mut connection, since).await?
                || query.fetch_optional(&mut *connection).await?.is_some()))
    }

    /// Accepts a whole directory that is signed by one of this controller's keys.
    pub(crate) fn verify_upload(&self, update: Update, allow_retired_key: bool) -> Option<Directory> {
        let (authority, head) = (&self.get_snapshot().authority, &update.head);
        let is_trusted = authority.chain().extends(&head.chain)
            && (allow_retired_key || head.chain.newest_index() >= authority.oldest_key_index);
        if !is_trusted || head.version > MAX_VERSION {
            return None;
        }
        Directory::apply_update(None, &KeyChain::new(authority.chain().root()), Scope::Full, update).ok()
    }

    /// Makes the stored directory include everything in `other`, signing a new one only if neither includes the other.
    pub(crate) async fn merge_directory(&self, other: &Directory, source: &str) -> Result<(), Error> {
        let transaction = self.begin_recovery_transaction(CONTROLLER_ACTOR).await?;
        // Many nodes upload the same directory at once.
        if self.is_known_directory(other.head().compute_digest()).await? {
            return Ok(());
        }
        Self::commit_merge(transaction, other, source).await
    }

    async fn commit_merge(mut transaction: Transaction<'_>, other: &Directory, source: &str) -> Result<(), Error> {
        let (base, clock) = (transaction.base.clone(), transaction.load_edit_clock().await?);
        let branch = Snapshot::new(base.authority.clone(), other.clone(), transaction.key_file(), None);
        let first_version = find_first_difference(&base.contents, &branch.contents).unwrap_or(MAX_VERSION);
        let versions = EditVersions::load(transaction.connection(), &clock, first_version).await?;
        let is_newer = other.version() > base.directory.version();
        let (newer, older) = if is_newer { (other, &base.directory) } else { (&base.directory, other) };
        let mut contents = newer.contents().clone();
        // This makes the result reachable by a delta from either branch, and `Merge` then decides its values.
        contents.merge_branch(older.contents(), older.version(), &|version| versions.resolve_merge(version));
        let merge = Merge { transaction: &mut transaction, versions: &versions, own: &base, other: &branch };
        merge.merge_fields(&mut contents).await?;

        let authority = &mut transaction.authority;
        authority.oldest_key_index = authority.oldest_key_index.max(other.head().oldest_key_index);
        let is_fork = contents.has_edits()
            || authority.controllers != newer.head().controllers
            || older.head().oldest_key_index > newer.head().oldest_key_index
            || (older.version() == newer.version() && older.head() != newer.head());
        let directory = if is_fork {
            let merged = transaction.sign_directory(&contents, newer.version().max(clock.latest_version));
            let query = sqlx::query("INSERT INTO merges VALUES ($1, $2)");
            query.bind(merged.version() as i64).bind(older.version() as i64).execute(transaction.connection()).await?;
            Some(merged)
        } else {
            is_newer.then(|| other.clone())
        };
        if directory.is_some() {
            tracing::warn!(event = "directory_recovered", source, version = other.version(), is_fork);
            transaction.record_audit("recover", source, format!("directory version {}", other.version()));
            transaction.record_restoration(other.version()).await?;
        }
        transaction.record_known_directory(other).await?;
        transaction.commit_directory(directory).await.map(drop)
    }

    async fn recover_from_own_state(&self) -> Result<(), Error> {
        self.merge_own_directory().await?;
        if has_unrecorded_restoration(&mut *self.database.pool.acquire().await?).await? {
            let mut transaction = self.begin_recovery_transaction(CONTROLLER_ACTOR).await?;
            transaction.record_restoration(0).await?;
            transaction.record_audit("recover", "", "the database is a restored backup");
            transaction.commit().await?;
        }
        Ok(())
    }

    async fn merge_own_directory(&self) -> Result<(), Error> {
        let get_pending = |state: &CatchUp| Some((state.own_directory.clone()?, state.is_rollback, state.started_at));
        let pending = self.catch_up.borrow().as_ref().and_then(get_pending);
        let Some((directory, is_rollback, started_at)) = pending else { return Ok(()) };
        let is_known = self.is_known_directory(directory.head().compute_digest()).await?;
        if is_rollback || !is_known {
            // One write, since any write can hide the fall of `write_count` from another replica.
            let mut transaction = self.begin_recovery_transaction(CONTROLLER_ACTOR).await?;
            if is_rollback {
                transaction.record_restoration(MAX_VERSION).await?;
                transaction.record_audit("recover", "", "the database lost writes");
            }
            if is_known {
                transaction.commit().await?;
            } else {
                Self::commit_merge(transaction, &directory, "").await?;
            }
        }
        self.catch_up.send_modify(|state| {
            if let Some(state) = state.as_mut().filter(|state| state.started_at == started_at) {
                state.own_directory = None;
            }
        });
        Ok(())
    }
}

impl Transaction<'_> {
    /// After a retirement, only a node whose keys the directory lists can bring the changes that a restoration lost.
    /// A database that began from the key alone lists only the nodes that have enrolled since, until its first merge.
    pub async fn check_merge_survives_retirement(&mut self) -> Result<(), Error> {
        let statement = "SELECT 1 FROM audit_log WHERE sequence = 1 AND action = 'skip-catch-up' AND NOT EXISTS \
                         (SELECT 1 FROM audit_log WHERE action = 'recover' AND detail LIKE 'directory version %')";
        if !self.restoration.is_recent(self.now)
            || sqlx::query(statement).fetch_optional(self.connection()).await?.is_none()
        {
            return Ok(());
        }
        let enrolled_count = self.base.directory.enrolled_relays().count();
        if enrolled_count > 0 && enrolled_count == self.contents().relays.iter().count() {
            return Ok(());
        }
        let message = "nothing was retired, because the controller started from `network-key` alone and the relays' \
                       directory could never be merged afterwards; start one of the former relays, or enroll each relay of \
                       the topology again";
        Err(refuse_input(None, message).into())
    }

    /// A node that has been down since a restoration may renew before it polls, and must still be able to upload.
    /// Only the first renewal counts, so a replay of `signed` does not extend the trust in a retired key.
    pub async fn record_late_renewal(&mut self, signed: &SignedCredential, record: &Record) -> Result<(), Error> {
        let Credential { name, role, issued_at, .. } = &*signed.credential;
        if *role != Role::Client
            && record.enrollment.as_ref().map_or(signed.key_index, |row| row.key_index)
                < self.authority.oldest_key_index
            && was_restored_after(self.connection(), issued_at.saturating_sub(1)).await?
        {
            self.record_audit(LATE_RENEWAL_ACTION, name.as_str(), format!("{role}, key {}", signed.key_index));
        }
        Ok(())
    }

    async fn record_restoration(&mut self, generation: u64) -> Result<(), Error> {
        let now = self.now;
        record_restoration(self.connection(), generation, now).await
    }
}

/// `skip-catch-up` counts too, because it leaves the same directories unmerged.
pub(crate) async fn was_restored_after(connection: &mut AnyConnection, time: UnixSeconds) -> Result<bool, Error> {
    let statement = "SELECT 1 FROM network WHERE restored_at > $1 \
                     OR EXISTS (SELECT 1 FROM audit_log WHERE action = 'skip-catch-up' AND recorded_at > $1)";
    Ok(sqlx::query(statement).bind(time as i64).fetch_optional(connection).await?.is_some())
}
