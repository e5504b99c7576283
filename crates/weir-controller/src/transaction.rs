//! A write: rows, audit entries and at most one new directory, committed together under the network's write lock.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{Arc, atomic::Ordering},
    time::{SystemTime, UNIX_EPOCH},
};

use sqlx::{Any, AnyConnection, AssertSqlSafe, Row};
use tokio::{sync::MutexGuard, task::JoinSet};
use weir_directory::{Authority, Contents, Directory, UnixSeconds};
use weir_enrollment::get_unix_seconds;

use crate::{
    audit::{AuditEntry, append_audit_entries},
    controller::{Controller, Replica},
    edit_versions::{EditClock, Field},
    error::Error,
    invitation::REPEAT_ACTION,
    key_file::KeyFile,
    records::Restoration,
    request_order::RequestContext,
    signed_state::store_signed_state,
    snapshot::{Snapshot, remove_private_entries},
};

/// Dropping it rolls everything back.
pub(crate) struct Transaction<'a> {
    sql: sqlx::Transaction<'static, Any>,
    replica: MutexGuard<'a, Replica>,
    _heartbeats: Option<JoinSet<()>>,
    pub controller: &'a Controller,
    pub base: Arc<Snapshot>,
    pub authority: Authority,
    pub now: UnixSeconds,
    pub restoration: Restoration,
    /// Of the next audit entries.
    pub actor: String,
    edited_contents: Option<Contents>,
    is_signature_required: bool,
    audit_entries: Vec<AuditEntry>,
    /// By field key. `None` stands for the version of this write.
    edit_versions: BTreeMap<String, Option<u64>>,
}

impl Controller {
    /// Begins a write, unless the controller is catching up.
    pub(crate) async fn begin_transaction(&self, actor: &str) -> Result<Transaction<'_>, Error> {
        let transaction = self.lock_network(actor, self.is_serving).await?;
        self.check_caught_up()?;
        Ok(transaction)
    }

    /// Begins a write that may withdraw access, and so must not wait for a frozen replica.
    pub(crate) async fn begin_urgent_transaction(&self, actor: &str) -> Result<Transaction<'_>, Error> {
        self.database.preempt_stalled_writers(self.begin_transaction(actor)).await
    }

    pub(crate) async fn begin_recovery_transaction(&self, actor: &str) -> Result<Transaction<'_>, Error> {
        self.lock_network(actor, false).await
    }

    async fn lock_network(&self, actor: &str, is_heartbeat: bool) -> Result<Transaction<'_>, Error> {
        let (mut replica, mut sql) = self.lock_replica(self.database.pool.begin()).await?;
        let statement = "UPDATE network SET write_count = write_count + 1, heartbeat_count = heartbeat_count + $1 \
                         RETURNING write_count - 1 AS write_count, heartbeat_count, directory_version, restored_at";
        let pid_column = if self.database.is_sqlite { "" } else { ", pg_backend_pid() AS pid" };
        let query = sqlx::query(AssertSqlSafe(format!("{statement}{pid_column}")));
        let network = query.bind(i64::from(is_heartbeat)).fetch_one(&mut *sql).await?;
        let heartbeats = network.try_get("pid").ok().map(|pid| self.database.start_writer_heartbeats(pid));
        self.synchronize_snapshot(&mut replica, &mut sql, &network).await?;
        let base = self.get_snapshot();
        Ok(Transaction {
            sql,
            replica,
            _heartbeats: heartbeats,
            controller: self,
            authority: base.authority.clone(),
            base,
            now: get_unix_seconds(),
            restoration: Restoration::new(&network, &self.config)?,
            actor: actor.into(),
            edited_contents: None,
            is_signature_required: false,
            audit_entries: Vec::new(),
            edit_versions: BTreeMap::new(),
        })
    }
}

impl Transaction<'_> {
    pub fn connection(&mut self) -> &mut AnyConnection {
        &mut self.sql
    }

    pub fn key_file(&self) -> &KeyFile {
        &self.replica.key_file
    }

    /// Returns the controller's view, as [`Snapshot::contents`] does.
    pub fn contents(&self) -> &Contents {
        self.edited_contents.as_ref().unwrap_or(&self.base.contents)
    }

    pub fn contents_mut(&mut self) -> &mut Contents {
        self.edited_contents.get_or_insert_with(|| self.base.contents.clone())
    }

    /// Signs a new directory at commit even if its contents are unchanged, as a change to the authority needs.
    pub fn require_signature(&mut self) {
        self.is_signature_required = true;
    }

    pub fn record_audit(&mut self, action: &str, subject: &str, detail: impl Into<String>) {
        self.audit_entries.push(AuditEntry {
            sequence: 0,
            recorded_at: self.now,
            actor: self.actor.clone(),
            action: action.into(),
            subject: subject.into(),
            detail: detail.into(),
        });
    }

    /// Records that this write sets `field`, whether or not its value changes.
    pub fn record_edit(&mut self, field: Field<'_>) {
        self.edit_versions.insert(field.to_key(), None);
    }

    /// Records that `field` was set at `version`, as by another branch of the directory.
    pub fn record_merged_edit(&mut self, field: Field<'_>, version: u64) {
        self.edit_versions.insert(field.to_key(), Some(version));
    }

    pub async fn load_edit_clock(&mut self) -> Result<EditClock, Error> {
        EditClock::load(&mut self.sql, self.base.directory.version()).await
    }

    /// Commits a write of an admin's request, unless a concurrent request has superseded it.
    pub async fn commit_request(mut self, context: &mut RequestContext) -> Result<(), Error> {
        let changes = self.audit_entries.iter().filter(|entry| entry.action != REPEAT_ACTION);
        let mut subjects: BTreeSet<_> = changes.map(|entry| entry.subject.clone()).collect();
        // A file that changes nothing has no audit entry.
        subjects.extend(Some(Field::Topology.to_key()).filter(|key| self.edit_versions.contains_key(key)));
        let write_count = self.controller.write_count.load(Ordering::Relaxed) + 1;
        context.record_write(&mut self.sql, write_count, subjects).await?;
        self.commit().await.map(drop)
    }

    /// Returns once the write is durable.
    pub async fn commit(mut self) -> Result<Arc<Snapshot>, Error> {
        let is_edited = self.is_signature_required || self.edited_contents.as_ref().is_some_and(Contents::has_edits);
        if !is_edited {
            return self.commit_directory(None).await;
        }
        let mut contents = std::mem::take(self.contents_mut());
        contents.preserve_cutoff(&self.base.contents);
        remove_private_entries(&mut contents, self.base.directory.contents().identities.clone());
        let clock = self.load_edit_clock().await?;
        let directory = self.sign_directory(&contents, clock.latest_version);
        self.commit_directory(Some(directory)).await
    }

    /// `contents` have an entry for each key of the stored directory.
    pub fn sign_directory(&self, contents: &Contents, previous_version: u64) -> Directory {
        let expires_at = self.now + self.controller.config.directory_lifetime.as_secs();
        let version = create_serial_number(previous_version);
        self.authority.sign_changes(Some(&self.base.directory), contents, version, self.now, expires_at)
    }

    pub async fn commit_directory(mut self, directory: Option<Directory>) -> Result<Arc<Snapshot>, Error> {
        append_audit_entries(&mut self.sql, &self.replica.key_file.derive_audit_key(), &mut self.audit_entries).await?;
        if directory.is_some() || !self.edit_versions.is_empty() {
            self.store_edit_versions(directory.as_ref().map(Directory::version)).await?;
        }
        if let Some(directory) = &directory {
            self.store_directory(directory).await?;
        }
        self.sql.commit().await?;
        self.controller.write_count.fetch_add(1, Ordering::Relaxed);
        if let Some(directory) = directory {
            tracing::info!(event = "directory_published", version = directory.version(), actor = self.actor);
            let snapshot = Snapshot::new(self.authority, directory, &self.replica.key_file, Some(&self.base));
            self.controller.install_snapshot(&mut self.replica, Arc::new(snapshot));
        }
        Ok(self.controller.get_snapshot())
    }

    pub async fn record_known_directory(&mut self, directory: &Directory) -> Result<(), Error> {
        let query = sqlx::query("INSERT INTO known_directories VALUES ($1) ON CONFLICT DO NOTHING");
        query.bind(directory.head().compute_digest().to_vec()).execute(self.connection()).await?;
        Ok(())
    }

    /// `new_version` is that of the directory that this write stores, if it stores one.
    async fn store_edit_versions(&mut self, new_version: Option<u64>) -> Result<(), Error> {
        let clock = self.load_edit_clock().await?;
        let write_version = new_version.unwrap_or_else(|| create_serial_number(clock.latest_version));
        let edits = std::mem::take(&mut self.edit_versions).into_iter();
        let edits = edits.map(|(key, version)| (key, version.unwrap_or(write_version))).collect();
        clock.save_edits(&mut self.sql, edits, new_version.unwrap_or(self.base.directory.version())).await
    }

    async fn store_directory(&mut self, directory: &Directory) -> Result<(), Error> {
        let authority = self.key_file().seal_authority(&self.authority);
        store_signed_state(&mut self.sql, &authority, &self.base.directory, directory).await?;
        self.record_known_directory(directory).await
    }
}

/// Returns a directory version or a generation above `previous`. It is at least the Unix time in milliseconds, so it
/// also exceeds every number that was issued after a backup and lost with its restoration.
pub(crate) fn create_serial_number(previous: u64) -> u64 {
    let milliseconds = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_millis() as u64;
    milliseconds.max(previous.saturating_add(1))
}
