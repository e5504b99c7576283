//! A write: changes to a snapshot, which become one entry of the log or have no effect.

use std::{
    collections::BTreeMap,
    sync::{Arc, atomic::Ordering},
    time::{SystemTime, UNIX_EPOCH},
};

use imbl::ordmap::DiffItem;
use tokio::time::Instant;
use weir_directory::{Authority, Contents, LogBlock, LogPosition, Name, Scope, Signed, UnixSeconds};
use weir_enrollment::get_unix_seconds;

use crate::{
    account::{Account, Accounts, Subject},
    clock::WriteTime,
    config::ControllerConfig,
    controller::{Controller, MAX_REQUESTED_DELAY, WriteGuard},
    entry::{AccountRecord, AuditEntry, LogEntry, Marks},
    error::Error,
    import::load_earlier_audit,
    key_file::KeyFile,
    log_store::{Block, append_blocks, save_signing_key},
    snapshot::{Replay, Snapshot},
};

pub(crate) struct Transaction<'a> {
    pub config: &'a ControllerConfig,
    pub key_file: &'a KeyFile,
    pub base: &'a Snapshot,
    pub now: UnixSeconds,
    /// For the directory and the credentials, which nodes check. What this replica checks itself is dated by `now`.
    pub write_time: WriteTime,
    /// See [`Controller::caught_up_version`].
    pub caught_up_version: u64,
    /// Of the next audit entries.
    pub actor: String,
    pub authority: Authority,
    pub contents: Contents,
    pub accounts: Accounts,
    pub marks: Marks,
    /// The commit adds the changes of the fields above.
    pub entry: LogEntry,
    /// What this write adds to [`Snapshot::subjects`].
    pub new_subjects: BTreeMap<Subject, Name>,
    is_signature_required: bool,
    is_discarded: bool,
}

/// What a write does if the controller has not caught up, or if another replica's write comes first.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum WriteMode {
    /// It fails before the catch-up, and after a conflict makes the other replicas delay their enrollments.
    Command,
    /// It fails before the catch-up.
    Enrollment,
    Recovery,
}

impl Controller {
    /// Runs `edit` on the newest state, and again whenever another replica's write comes first. Returns its result and
    /// the state after the write, once that is durable.
    pub(crate) async fn write<T>(
        &self,
        actor: &str,
        mode: WriteMode,
        mut edit: impl FnMut(&mut Transaction<'_>) -> Result<T, Error>,
    ) -> Result<(T, Arc<Snapshot>), Error> {
        let mut guard = self.lock_snapshot().await?;
        loop {
            if mode != WriteMode::Recovery {
                self.check_caught_up()?;
            }
            let (base, started_at) = (self.get_snapshot(), Instant::now());
            let mut transaction = Transaction::new(self, &base, actor);
            let result = edit(&mut transaction)?;
            if self.commit_transaction(&mut guard, transaction).await? {
                return Ok((result, self.get_snapshot()));
            }
            if mode != WriteMode::Enrollment {
                let delay = (2 * started_at.elapsed()).min(MAX_REQUESTED_DELAY).as_millis() as i64;
                let query = sqlx::query("UPDATE network SET requested_delay = requested_delay + $1");
                query.bind(delay).execute(&mut *guard.connection).await?;
            }
            self.synchronize_snapshot(&mut guard).await?;
        }
    }

    /// Returns false if the log has another entry in its position.
    async fn commit_transaction(
        &self,
        guard: &mut WriteGuard<'_>,
        mut transaction: Transaction<'_>,
    ) -> Result<bool, Error> {
        if !transaction.has_changes() {
            return Ok(true);
        }
        let (base, authority) = (transaction.base, transaction.authority.clone());
        let mut earlier_audit = Vec::new();
        if base.blocks.is_empty() && base.directory.version() > 0 {
            let import = &mut transaction.marks.import;
            earlier_audit = load_earlier_audit(
                &mut guard.connection,
                &self.key_file,
                &self.state_directory,
                &transaction.contents,
                import,
            )
            .await?;
        }
        if base.blocks.is_empty() || *authority.chain() != base.directory.head().chain {
            save_signing_key(&mut guard.connection, &self.key_file, &authority).await?;
        }
        let (actor, mut replay) = (transaction.actor.clone(), Replay::new(base, &self.key_file));
        let entry = transaction.into_entry(&replay.snapshot, earlier_audit);
        let blocks = seal_entry(&entry, base.position(), &self.key_file, &authority);
        // Every replica computes its state this way, so an entry that it could not apply is never stored.
        blocks.iter().try_for_each(|block| replay.apply_block(block, &self.key_file).map(drop))?;
        let is_served = self.is_serving && self.check_caught_up().is_ok();
        let _turn = self.database.wait_for_write_turn().await;
        if !append_blocks(&mut guard.connection, &blocks, is_served).await? {
            return Ok(false);
        }
        if !entry.directory.is_empty() {
            tracing::info!(event = "directory_published", version = entry.version, actor);
        }
        self.install_snapshot(&mut guard.replica, Snapshot { authority, ..replay.snapshot });
        Ok(true)
    }
}

impl<'a> Transaction<'a> {
    fn new(controller: &'a Controller, base: &'a Snapshot, actor: &str) -> Self {
        let version = create_serial_number(base.version().max(base.directory.version()));
        let now = get_unix_seconds();
        Self {
            config: &controller.config,
            key_file: &controller.key_file,
            base,
            now,
            caught_up_version: controller.caught_up_version.load(Ordering::Relaxed),
            actor: actor.into(),
            authority: base.authority.clone(),
            contents: base.contents().clone(),
            accounts: base.accounts.clone(),
            marks: base.marks.clone(),
            entry: LogEntry { version, ..LogEntry::default() },
            new_subjects: BTreeMap::new(),
            write_time: controller.compute_write_time(base, now),
            is_signature_required: false,
            is_discarded: false,
        }
    }

    pub fn get_account(&self, name: &Name) -> Option<&Account> {
        self.accounts.get(name).map(Arc::as_ref)
    }

    /// Stores what an admin has set. See [`Self::check_order`].
    pub fn set_account(&mut self, name: &Name, account: Account) {
        self.accounts.insert(name.clone(), Arc::new(Account { version: self.entry.version, ..account }));
    }

    /// Makes the entry's version exceed `version`, and returns it.
    pub fn raise_version(&mut self, version: u64) -> u64 {
        self.entry.version = self.entry.version.max(version.saturating_add(1));
        self.entry.version
    }

    /// Returns a generation that is above every one issued or revoked for `name`.
    pub fn create_generation(&mut self, name: &Name) -> u64 {
        let issued = self.get_account(name).and_then(|it| it.devices.iter().map(|device| device.generation).max());
        let generation = issued.unwrap_or(0).max(self.contents.get_minimum_generation(name.as_str()));
        self.raise_version(generation)
    }

    /// Signs a new directory even if its contents are unchanged.
    pub fn require_signature(&mut self) {
        self.is_signature_required = true;
    }

    pub fn discard_changes(&mut self) {
        self.is_discarded = true;
    }

    pub fn record_audit(&mut self, action: &str, subject: &str, detail: impl Into<String>) {
        self.entry.audit.push(AuditEntry {
            sequence: 0,
            recorded_at: self.now,
            actor: self.actor.clone(),
            action: action.into(),
            subject: subject.into(),
            detail: detail.into(),
        });
    }

    /// Returns whether a credential that was issued before `time` may still be valid. A `time` of 0 means never.
    pub fn is_recent(&self, time: UnixSeconds) -> bool {
        time > 0 && self.now < time + self.config.credential_lifetime.as_secs()
    }

    pub fn has_changes(&self) -> bool {
        let LogEntry { audit, deliveries, merged_hashes, recoveries, .. } = &self.entry;
        if self.is_discarded {
            return false;
        }
        !(audit.is_empty() && deliveries.is_empty() && merged_hashes.is_empty() && recoveries.is_empty())
            || self.is_signature_required
            || self.entry.scim_resources.len() + self.entry.withdrawals.len() > 0
            || self.marks != self.base.marks
            || self.accounts != self.base.accounts
            || self.contents != *self.base.contents()
    }

    /// `logged` is from [`Snapshot::get_logged_state`].
    fn into_entry(mut self, logged: &Snapshot, earlier_audit: Vec<AuditEntry>) -> LogEntry {
        let (base, head, is_first) = (self.base, self.base.directory.head(), self.base.blocks.is_empty());
        let has_new_head = self.is_signature_required
            || *self.authority.chain() != head.chain
            || self.authority.oldest_key_index != head.oldest_key_index
            || self.authority.controllers != head.controllers;
        if is_first || has_new_head || self.contents != *base.contents() {
            let (version, expires_at) =
                (self.entry.version, self.write_time.compute_expiry(head, self.config.directory_lifetime));
            let signed = self.authority.sign_changes(
                Some(&base.directory),
                &self.contents,
                version,
                self.write_time.now,
                expires_at,
            );
            let update =
                if is_first { signed.create_update(0, Scope::Full) } else { signed.create_delta(&base.directory) };
            self.entry.directory.push(update);
        }
        if is_first {
            self.entry.merged_hashes.extend(base.known_hashes.clone());
            self.entry.deliveries.splice(..0, base.deliveries.iter().map(|(id, it)| (*id, Some(it.clone()))));
            if self.marks.import.version > 0 {
                self.marks.import.version = self.entry.version;
            }
        }
        self.entry.accounts.extend(logged.accounts.diff(&self.accounts).map(|item| match item {
            DiffItem::Add(name, account) | DiffItem::Update { new: (name, account), .. } => {
                AccountRecord(name.clone(), Some(account.clone()))
            }
            DiffItem::Remove(name, _) => AccountRecord(name.clone(), None),
        }));
        self.entry.marks.extend(Some(self.marks).filter(|marks| *marks != logged.marks));
        let last_sequence = earlier_audit.last().map_or(logged.get_last_summary().audit_sequence, |it| it.sequence);
        self.entry.audit.iter_mut().zip(last_sequence + 1..).for_each(|(entry, sequence)| entry.sequence = sequence);
        self.entry.audit.splice(..0, earlier_audit);
        self.entry
    }
}

fn seal_entry(entry: &LogEntry, mut previous: LogPosition, key_file: &KeyFile, authority: &Authority) -> Vec<Block> {
    let (bytes, key_index) = (entry.encode(), authority.chain().newest_index());
    let block_count = bytes.len().div_ceil(LogBlock::MAX_PLAINTEXT_SIZE);
    let seal_block = |(index, plaintext)| {
        let (is_continued, ciphertext) = (index + 1 < block_count, key_file.seal_block(previous, plaintext));
        let block = Signed::new(authority.signing_key(), LogBlock { previous, key_index, is_continued, ciphertext });
        previous = block.compute_position();
        block
    };
    bytes.chunks(LogBlock::MAX_PLAINTEXT_SIZE).enumerate().map(seal_block).collect()
}

/// Returns a version or a generation above `previous`. It is at least the Unix time in milliseconds, so it also exceeds
/// every number that was issued after a backup and lost with its restoration.
pub(crate) fn create_serial_number(previous: u64) -> u64 {
    let milliseconds = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_millis() as u64;
    milliseconds.max(previous.saturating_add(1))
}
