//! Restores what the database lacks from the copies of the log and the directories that nodes hold.

use std::{
    collections::{BTreeSet, HashSet},
    sync::{Arc, atomic::Ordering},
    time::Duration,
};

use weir_directory::{Directory, KeyChain, LogPosition, LogTransfer, Name, Scope, Update};
use weir_enrollment::api::{HeldLog, Refusal};

use crate::{
    account::{Account, list_changed_names},
    branch::{Branch, Upload},
    catch_up::{CatchUp, EARLIER_REPLICA_TIMEOUT},
    controller::{CONTROLLER_ACTOR, Controller},
    entry::{AuditEntry, Recovery},
    error::{Error, refuse_input},
    identities::{GroupNames, format_time, join_names},
    import::DIRECTORY_COPY_FILE,
    log_store::{Block, PAGE_SIZE, StoreStatus, append_blocks, load_blocks, save_signing_key},
    snapshot::{Replay, Snapshot},
    topology::{Change, compare_contents, create_change},
    transaction::{Transaction, WriteMode},
};

/// Versions must be able to rise, and be printable as times.
const MAX_VERSION: u64 = 1 << 47;
/// A statement ends with the first entry that reaches this many blocks.
const RESTORED_BLOCKS_PER_STATEMENT: usize = 256;

/// What the holder of a copy of the log does next.
pub(crate) enum CopyState {
    /// The copy is a prefix of the log, or a branch that the log has merged.
    Included,
    /// It waits for an admin.
    Untrusted,
    BlocksRequired {
        sequence: u64,
    },
    /// The other blocks are damaged, or are part of an incomplete entry.
    TruncationRequired {
        sequence: u64,
    },
}

/// The holder of a copy.
pub(crate) struct Source {
    pub name: Name,
    /// Whether what a retired key has signed is kept for an admin.
    pub is_known: bool,
}

impl Source {
    fn create_local() -> Self {
        // No node has this name, since the topology refuses an apostrophe.
        Self { name: "controller's-copy".parse().expect("the text is a name"), is_known: true }
    }
}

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

    /// Ends the catch-up if there is enough evidence.
    pub(crate) async fn advance_catch_up(&self, status: StoreStatus) -> Result<(), Error> {
        if self.catch_up.borrow().is_none() {
            return Ok(());
        }
        self.read_own_copy().await?;
        self.catch_up.send_if_modified(|it| {
            it.iter_mut().for_each(|state| state.record_status(status));
            false
        });
        if !self.prepare_import().await? {
            return Ok(());
        }
        let (snapshot, period) = (self.get_snapshot(), self.config.catch_up_period);
        let evidence = self.catch_up.borrow().as_ref().and_then(|it| it.find_evidence(&snapshot, period));
        match evidence {
            Some(source) if !self.branches.lock().await.has_upload_in_progress() => {
                self.end_catch_up(CONTROLLER_ACTOR, source, |_, _| {}).await
            }
            _ => Ok(()),
        }
    }

    /// Returns false while a replica of an earlier release may still write to the tables that the log is to import.
    async fn prepare_import(&self) -> Result<bool, Error> {
        let snapshot = self.get_snapshot();
        let is_shared_import =
            snapshot.blocks.is_empty() && snapshot.directory.version() > 0 && !self.database.is_sqlite;
        let idle_time =
            self.catch_up.borrow().as_ref().filter(|it| !it.has_reloaded_tables).map(CatchUp::get_idle_time);
        match idle_time.filter(|_| is_shared_import) {
            None => Ok(true),
            Some(time) if time < EARLIER_REPLICA_TIMEOUT => Ok(false),
            Some(_) => {
                self.reload_earlier_state().await?;
                self.catch_up.send_modify(|state| state.iter_mut().for_each(|state| state.has_reloaded_tables = true));
                Ok(true)
            }
        }
    }

    /// Ends the catch-up on an admin's word that the missing relays will not report.
    pub(crate) async fn skip_catch_up(&self, actor: &str) -> Result<(), Error> {
        let has_own_copy = self.log_copy.get_held_log().await.position.sequence > 0;
        self.read_own_copy().await?;
        if !self.prepare_import().await? {
            tokio::time::sleep(EARLIER_REPLICA_TIMEOUT).await;
            if !self.prepare_import().await? {
                let message = "a replica of an earlier release still uses the database; stop or upgrade it";
                return Err(refuse_input(None, message).into());
            }
        }
        let Err(state) = self.check_caught_up() else { return Ok(()) };
        let record_skip = |transaction: &mut Transaction<'_>, recovery: &mut Recovery| {
            transaction.record_audit("skip-catch-up", "", state.to_string());
            // Until a relay has enrolled, the replica's own copy is the only one.
            if !has_own_copy || transaction.base.directory.enrolled_relays().next().is_some() {
                let last_time =
                    format_time(transaction.base.version().max(transaction.base.directory.version()) / 1000);
                recovery.not_restored.push(format!(
                    "any change after {last_time} that only the missing relays hold, until one of them returns"
                ));
                transaction.record_incomplete_log(u64::MAX, recovery);
            }
        };
        self.end_catch_up(actor, "admin", record_skip).await
    }

    async fn end_catch_up(
        &self,
        actor: &str,
        source: &'static str,
        edit: impl Fn(&mut Transaction<'_>, &mut Recovery),
    ) -> Result<(), Error> {
        // It keeps a poll from adding to the catch-up after the write below.
        let _branches = self.branches.lock().await;
        let pending =
            self.catch_up.borrow().as_ref().map(|it| (it.started_at, it.directories.clone(), it.restored.clone()));
        let Some((started_at, mut directories, restored)) = pending else { return Ok(()) };
        // A restoration under the running replica starts another catch-up, which needs its own evidence.
        let is_same = |state: &CatchUp| state.started_at == started_at;
        directories.sort_by_key(|(_, directory)| std::cmp::Reverse(directory.version()));
        let record_catch_up = |transaction: &mut Transaction<'_>| {
            if !self.catch_up.borrow().as_ref().is_some_and(is_same) {
                return Err(Refusal::Unavailable.into());
            }
            let mut recovery = Recovery { restored: restored.clone(), ..Recovery::default() };
            for (source, directory) in &directories {
                transaction.merge_directory(directory, source, true, &mut recovery);
            }
            edit(transaction, &mut recovery);
            transaction.record_recovery(recovery);
            if transaction.base.blocks.is_empty() {
                transaction.require_signature();
            }
            Ok(())
        };
        // The tables explain the directories that their release has signed, so they come first.
        let has_log = !self.get_snapshot().blocks.is_empty();
        if has_log {
            self.retire_earlier_tables().await?;
        }
        let ((), snapshot) = self.write(actor, WriteMode::Recovery, record_catch_up).await?;
        if !has_log {
            self.retire_earlier_tables().await?;
        }
        self.caught_up_version.store(snapshot.version(), Ordering::Relaxed);
        tracing::info!(event = "caught_up", source, version = snapshot.directory.version());
        self.catch_up.send_if_modified(|it| it.take_if(|state| is_same(state)).is_some());
        Ok(())
    }

    async fn read_own_copy(&self) -> Result<(), Error> {
        if self.catch_up.borrow().as_ref().is_some_and(|state| !state.has_read_own_copy) {
            self.compare_own_copy().await?;
            let update = self.state_directory.load_update(DIRECTORY_COPY_FILE);
            let update = update.inspect_err(|error| tracing::warn!(event = "directory_copy_ignored", %error));
            if let Ok(Some(update)) = update {
                self.receive_directory(&Source::create_local(), update).await?;
            }
            self.catch_up.send_modify(|state| state.iter_mut().for_each(|state| state.has_read_own_copy = true));
        }
        Ok(())
    }

    /// Returns the replica's own copy, if the log has all of its changes afterwards.
    async fn compare_own_copy(&self) -> Result<Option<HeldLog>, Error> {
        let mut blocks = None;
        loop {
            let held = self.log_copy.get_held_log().await;
            let is_usable = match self.receive_log(&Source::create_local(), held.position, blocks.take()).await {
                Ok(CopyState::Included) => return Ok(Some(held)),
                Ok(CopyState::BlocksRequired { sequence }) => {
                    blocks = self.log_copy.read_blocks(sequence).await.ok();
                    // After a read error, the copy ends before the damage.
                    blocks.is_some() || self.log_copy.get_held_log().await.position != held.position
                }
                Ok(CopyState::TruncationRequired { sequence }) => {
                    self.log_copy.truncate(held.position, sequence).await.is_ok()
                }
                Ok(CopyState::Untrusted) => false,
                Err(error @ Error::UnusableCopy { .. }) => {
                    tracing::error!(event = "log_not_saved", %error);
                    false
                }
                Err(error) => return Err(error),
            };
            if !is_usable {
                return Ok(None);
            }
        }
    }

    /// Brings the replica's own copy up to date.
    pub(crate) async fn extend_own_copy(&self) -> Result<(), Error> {
        while self.log_copy.get_held_log().await.is_writable
            && self.check_caught_up().is_ok()
            && let Some(held) = self.compare_own_copy().await?
            && held.position != self.get_snapshot().position()
        {
            self.log_copy.start_transfer(held.position, self.load_transfer(&self.get_snapshot(), held).await?).await;
        }
        Ok(())
    }

    /// Loads the next blocks for the copy `held`, or for its replacement. It fails unless `snapshot` has all the changes
    /// of that copy.
    pub(crate) async fn load_transfer(&self, snapshot: &Snapshot, held: HeldLog) -> Result<LogTransfer, Error> {
        let previous = find_transfer_start(snapshot, held).ok_or(Refusal::Unavailable)?;
        let count = snapshot.count_transfer_blocks(previous.sequence);
        let blocks = match count {
            0 => Vec::new(),
            _ => load_blocks(&mut *self.database.pool.acquire().await?, previous.sequence, count).await?,
        };
        let end = blocks.last().map_or(previous, Block::compute_position);
        // The database may have been restored since `snapshot`.
        if end.sequence != previous.sequence + count || !snapshot.includes_position(end) {
            return Err(Refusal::Unavailable.into());
        }
        Ok(LogTransfer { previous, blocks, is_last: end == snapshot.position() })
    }

    /// Compares the copy that ends at `end` with the log. `blocks` are those that the previous call required.
    pub(crate) async fn receive_log(
        &self,
        source: &Source,
        end: LogPosition,
        mut blocks: Option<Vec<Block>>,
    ) -> Result<CopyState, Error> {
        if blocks.is_none() && self.get_snapshot().find_shared_position(end).is_some() {
            // An abandoned upload would hold up the catch-up until its timeout.
            if let Ok(mut branches) = self.branches.try_lock() {
                branches.uploads.remove(&source.name);
            }
            return Ok(CopyState::Included);
        }
        let (mut branches, name) = (self.branches.lock().await, &source.name);
        let mut pending = branches.uploads.remove(name).filter(|it| it.end == end);
        loop {
            let stored = self.get_snapshot();
            branches.remove_settled(&stored);
            if stored.find_shared_position(end).is_some() {
                return Ok(CopyState::Included);
            } else if branches.untrusted_logs.get(name).is_some_and(|(position, _)| *position == end) {
                return Ok(CopyState::Untrusted);
            } else if pending.is_none() && !branches.has_upload_slot() {
                return Err(self.check_caught_up().err().unwrap_or(Refusal::Unavailable).into());
            }
            let mut upload = pending.take().filter(|it| it.starts_within(&stored)).unwrap_or_else(|| {
                let empty = Snapshot::create_empty(&self.key_file);
                let start = if end.sequence > stored.position().sequence { &stored } else { &empty };
                Upload::new(end, start, &self.key_file)
            });
            upload.add_blocks(blocks.take().unwrap_or_default(), name, &stored, &self.key_file)?;
            if !upload.is_finished() {
                let sequence = upload.position().sequence;
                branches.uploads.insert(name.clone(), upload);
                return Ok(CopyState::BlocksRequired { sequence });
            }
            let head = upload.get_head_position();
            if stored.find_shared_position(head).is_some() {
                return Ok(CopyState::TruncationRequired { sequence: head.sequence.min(end.sequence - 1) });
            }
            let mut branch = upload.create_branch(&stored, &self.key_file)?;
            self.advance_base(&mut branch, &stored).await?;
            let key_index = branch.head.directory.head().chain.newest_index();
            if key_index < stored.authority.oldest_key_index {
                if source.is_known {
                    tracing::error!(event = "untrusted_copy", source = %name, key_index);
                    branches.untrusted_logs.insert(name.clone(), (end, Arc::new(branch)));
                }
                return Ok(CopyState::Untrusted);
            }
            self.restore_branch(&branch, &stored, name).await?;
            if self.get_snapshot().position() == stored.position() {
                return Err(Refusal::Unavailable.into());
            }
            pending = Some(upload);
        }
    }

    /// Moves the base of `branch` to the newest state of the stored log that the branch has merged, if that is later.
    async fn advance_base(&self, branch: &mut Branch, stored: &Snapshot) -> Result<(), Error> {
        let unshared = stored.blocks.iter().enumerate().skip(branch.shared_count as usize);
        let merged = unshared.filter(|(_, summary)| branch.head.known_hashes.contains_key(&summary.hash));
        let Some((last_index, _)) = merged.last().filter(|(_, summary)| summary.version > branch.base.version()) else {
            return Ok(());
        };
        let (mut replay, mut merged_audit) =
            (Replay::new(&Snapshot::create_empty(&self.key_file), &self.key_file), HashSet::new());
        while let Some(count @ 1..) = (last_index as u64 + 1).checked_sub(replay.position.sequence) {
            let mut connection = self.database.pool.acquire().await?;
            let blocks = load_blocks(&mut connection, replay.position.sequence, count.min(PAGE_SIZE)).await?;
            for block in Some(&blocks).filter(|blocks| !blocks.is_empty()).ok_or(Refusal::Unavailable)? {
                let entry = replay
                    .apply_block(block, &self.key_file)?
                    .filter(|_| replay.position.sequence > branch.shared_count);
                merged_audit
                    .extend(entry.into_iter().flat_map(|it| it.audit).map(|it| AuditEntry { sequence: 0, ..it }));
            }
        }
        branch.audit.retain(|entry| !merged_audit.remove(&AuditEntry { sequence: 0, ..entry.clone() }));
        branch.base = replay.snapshot;
        Ok(())
    }

    /// Does nothing if the log has gained some of the changes of `branch` since that was compared with `stored`.
    async fn restore_branch(&self, branch: &Branch, stored: &Snapshot, source: &Name) -> Result<(), Error> {
        let is_appended = self.append_branch(branch).await?;
        let version = branch.head.directory.version();
        tracing::warn!(event = "directory_recovered", %source, version, is_fork = !is_appended);
        let description =
            format!("log blocks {} to {}, from {source}", branch.shared_count + 1, branch.head.position().sequence);
        // An entry would make the log differ from a longer copy, so it waits for the end of the catch-up.
        if is_appended
            && self
                .catch_up
                .send_if_modified(|it| it.as_mut().map(|it| it.restored.push(description.clone())).is_some())
        {
            return Ok(());
        }
        let record_branch = |transaction: &mut Transaction<'_>| {
            if !is_appended && !branch.is_current(stored, transaction.base) {
                return Ok(());
            }
            let mut recovery = Recovery { restored: vec![description.clone()], ..Recovery::default() };
            transaction.merge_branch(branch, &mut recovery);
            transaction.record_recovery(recovery);
            Ok(())
        };
        self.write(CONTROLLER_ACTOR, WriteMode::Recovery, record_branch).await.map(drop)
    }

    /// Returns false if the stored log has an entry that `branch` lacks.
    async fn append_branch(&self, branch: &Branch) -> Result<bool, Error> {
        let mut guard = self.lock_snapshot().await?;
        save_signing_key(&mut guard.connection, &self.key_file, &self.get_snapshot().authority).await?;
        loop {
            let stored = self.get_snapshot();
            if stored.includes_position(branch.head.position()) {
                return Ok(true);
            }
            let index = stored.position().sequence.checked_sub(branch.shared_count).ok_or(Refusal::Unavailable)?;
            if !branch.head.includes_position(stored.position()) {
                return Ok(false);
            }
            let mut blocks = &branch.blocks[index as usize..];
            while !blocks.is_empty() {
                let mut candidates = blocks.iter().enumerate().skip(RESTORED_BLOCKS_PER_STATEMENT);
                let count = candidates.find(|(_, it)| !it.is_continued).map_or(blocks.len(), |(index, _)| index + 1);
                // Another replica may be restoring the same blocks.
                let is_appended = append_blocks(&mut guard.connection, &blocks[..count], false).await?;
                blocks = if is_appended { &blocks[count..] } else { &[] };
            }
            self.synchronize_snapshot(&mut guard).await?;
            if self.get_snapshot().position() == stored.position() {
                return Err(Refusal::Unavailable.into());
            }
        }
    }

    /// Returns whether the controller has the directory with `digest`, so that it needs no upload.
    pub(crate) fn has_directory(&self, digest: [u8; 32]) -> bool {
        let is_match = |directory: &Directory| directory.head().compute_digest() == digest;
        self.get_snapshot().known_hashes.contains_key(&digest)
            || self.catch_up.borrow().iter().any(|state| state.directories.iter().any(|(_, it)| is_match(it)))
    }

    /// Returns whether the controller has all of the whole directory `update` afterwards.
    pub(crate) async fn receive_directory(&self, source: &Source, update: Update) -> Result<bool, Error> {
        let (mut branches, stored) = (self.branches.lock().await, self.get_snapshot());
        if self.has_directory(update.head.compute_digest()) {
            return Ok(true);
        }
        let (authority, key_index) = (&stored.authority, update.head.chain.newest_index());
        if !authority.chain().extends(&update.head.chain) || update.head.version > MAX_VERSION {
            return Ok(false);
        }
        let root = KeyChain::new(authority.chain().root());
        let Ok(directory) = Directory::apply_update(None, &root, Scope::Full, update) else { return Ok(false) };
        if key_index >= authority.oldest_key_index {
            let entry = (source.name.clone(), directory.clone());
            if self.catch_up.send_if_modified(|it| it.as_mut().map(|state| state.directories.push(entry)).is_some()) {
                return Ok(true);
            }
            return self.restore_directory(&directory, &source.name, true).await.map(|()| true);
        }
        // Without a further revocation, the node takes the controller's directory.
        let is_needed = directory.version() > stored.directory.version()
            || stored.contents().drops_revocation_of(directory.contents());
        if is_needed
            && source.is_known
            && branches.untrusted_directories.insert(source.name.clone(), directory.clone()).is_none()
        {
            tracing::error!(event = "untrusted_copy", source = %source.name, key_index);
        }
        // Nodes refuse a directory that lacks one of their revocations, so they would miss all later ones. Whoever has
        // most of the relays can stop the network anyway.
        let is_holder = |(name, _): &(&Name, _)| {
            branches.untrusted_directories.get(*name).is_some_and(|it| it.head() == directory.head())
        };
        let holder_count = stored.directory.enrolled_relays().filter(is_holder).count();
        if 2 * holder_count <= stored.directory.enrolled_relays().count() || self.check_caught_up().is_err() {
            return Ok(false);
        }
        self.restore_directory(&directory, &source.name, false).await.map(|()| true)
    }

    async fn restore_directory(&self, directory: &Directory, source: &Name, is_trusted: bool) -> Result<(), Error> {
        let record_directory = |transaction: &mut Transaction<'_>| {
            let mut recovery = Recovery::default();
            transaction.merge_directory(directory, source, is_trusted, &mut recovery);
            transaction.record_recovery(recovery);
            Ok(())
        };
        self.write(CONTROLLER_ACTOR, WriteMode::Recovery, record_directory).await.map(drop)
    }

    /// Returns the copies that wait for an admin.
    pub(crate) async fn list_untrusted_copies(&self) -> UntrustedCopies {
        let mut branches = self.branches.lock().await;
        branches.remove_settled(&self.get_snapshot());
        let logs = branches.untrusted_logs.iter().map(|(name, (_, branch))| (name.clone(), branch.clone()));
        let mut logs: Vec<_> = logs.collect();
        logs.sort_by_key(|(_, branch)| std::cmp::Reverse(branch.head.position().sequence));
        UntrustedCopies { logs, directories: branches.untrusted_directories.clone().into_iter().collect() }
    }
}

/// Returns what the next blocks for the copy `held` follow, if `snapshot` has all the changes of that copy.
pub(crate) fn find_transfer_start(snapshot: &Snapshot, held: HeldLog) -> Option<LogPosition> {
    let shared = snapshot.find_shared_position(held.position)?;
    let replacement = held.details.and_then(|it| it.replacement);
    Some(replacement.filter(|it| shared != held.position && snapshot.includes_position(*it)).unwrap_or(shared))
}

/// Each with its source. The longest log comes first.
pub(crate) struct UntrustedCopies {
    pub logs: Vec<(Name, Arc<Branch>)>,
    pub directories: Vec<(Name, Directory)>,
}

impl UntrustedCopies {
    pub fn iter_sources(&self) -> impl Iterator<Item = &Name> {
        self.logs.iter().map(|(name, _)| name).chain(self.directories.iter().map(|(name, _)| name))
    }
}

impl Transaction<'_> {
    pub fn merge_untrusted_copies(&mut self, copies: &UntrustedCopies) {
        let mut recovery = Recovery::default();
        for (source, branch) in &copies.logs {
            if self.merge_branch(branch, &mut recovery) {
                recovery.restored.push(format!("log blocks that a retired key has signed, from {source}"));
            }
        }
        for (source, directory) in &copies.directories {
            self.merge_directory(directory, source, true, &mut recovery);
        }
        self.record_recovery(recovery);
    }

    /// Describes all that this write changes in the topology and the accounts.
    pub fn describe_changes(&self) -> Vec<Change> {
        let describe_account = |account: Option<&Account>, group_names: &GroupNames<'_>| {
            let account = account?;
            let groups = join_names(&group_names.get_names(&account.get_effective_groups()));
            let devices: Vec<_> = account
                .devices
                .iter()
                .map(|it| format!("{} of {}", it.name, format_time(it.generation / 1000)))
                .collect();
            let (devices, token_count) = (devices.join(", "), account.iter_valid_invitations(self.now).count());
            Some(match account.is_revoked {
                true => "revoked".into(),
                false => format!("groups [{groups}], devices [{devices}], unused tokens {token_count}"),
            })
        };
        let (base, mut changes) = (self.base, compare_contents(self.base.contents(), &self.contents));
        let group_names = [base.contents(), &self.contents].map(GroupNames::new);
        let entries = self.contents.identities.iter_differences(&base.contents().identities);
        let mut names: BTreeSet<_> = entries.map(|(name, ..)| name.clone()).collect();
        names.extend(list_changed_names(&base.accounts, &self.accounts));
        for name in names {
            let (before, after) = (base.get_account(&name), self.get_account(&name));
            let kind = after.or(before).map_or("name", |account| account.kind.as_str());
            let before = describe_account(before, &group_names[0]);
            let after = describe_account(after, &group_names[1]).or(before.is_none().then(|| "revoked".into()));
            changes.extend(create_change(kind, name.as_str(), before, after));
        }
        let [before, after] = [&base.authority, &self.authority].map(|it| Some(it.controllers.join(" ")));
        changes.extend(create_change("controllers", "", before, after));
        changes
    }

    /// Adds `recovery` to the audit log and to the report of `weir admin recover`, unless it is empty.
    pub fn record_recovery(&mut self, recovery: Recovery) {
        if recovery.restored.is_empty() && recovery.not_restored.is_empty() {
            return;
        }
        // One branch may have revoked an admin, and the other hold that admin's tokens.
        self.void_tokens_of_revoked_admins();
        recovery.restored.iter().for_each(|description| self.record_audit("recover", "", description));
        recovery.not_restored.iter().for_each(|description| self.record_audit("not-restored", "", description));
        // One restoration can take several entries, as its relays return.
        let previous = self.base.recovery.as_deref().filter(|it| self.is_recent(it.recorded_at));
        let mut report = Recovery { recorded_at: self.now, ..previous.cloned().unwrap_or_default() };
        report.restored.extend(recovery.restored);
        report.not_restored.extend(recovery.not_restored);
        self.marks.restored_at = self.now;
        self.entry.recoveries = vec![report];
    }
}
