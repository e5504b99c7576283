//! Keeps the tables of an earlier release until the log has all that they hold.
//!
//! They can change after the log has begun: a replica of that release may still run, or an upgrade was rolled back.

use std::{collections::HashSet, sync::Arc};

use aws_lc_rs::digest::{SHA256, digest};
use weir_directory::encode;

use crate::{
    account::list_changed_names,
    audit::EntryScan,
    branch::Branch,
    controller::{CONTROLLER_ACTOR, Controller, load_snapshot},
    entry::{AuditEntry, Import, Recovery},
    error::{Error, refuse_input},
    import::{delete_earlier_state, load_earlier_audit, load_earlier_state},
    log_store::load_blocks,
    snapshot::{Replay, Snapshot},
    topology::compare_contents,
    transaction::{Transaction, WriteMode},
};

/// The actions of the audit entries that a catch-up adds to the entry of an import.
const RECOVERY_ACTIONS: [&str; 3] = ["recover", "not-restored", "skip-catch-up"];

/// A merge renumbers audit entries.
fn remove_sequence(entry: &AuditEntry) -> AuditEntry {
    AuditEntry { sequence: 0, ..entry.clone() }
}

/// Returns the sequence number of the first of `rows` that `logged` lacks under that number.
fn find_first_difference(rows: &[AuditEntry], logged: &[AuditEntry]) -> Option<u64> {
    let is_logged = |row: &AuditEntry| {
        logged.binary_search_by_key(&row.sequence, |it| it.sequence).is_ok_and(|index| logged[index] == *row)
    };
    rows.iter().find(|row| !is_logged(row)).map(|row| row.sequence)
}

/// Returns whether the log began with an import of the start of `rows`. `first_audit` is of its first entry.
fn has_imported_entries(rows: &[AuditEntry], first_audit: &[AuditEntry]) -> bool {
    let rows: HashSet<_> = rows.iter().collect();
    let mut commands = first_audit.iter().filter(|it| !RECOVERY_ACTIONS.contains(&it.action.as_str())).peekable();
    commands.peek().is_some() && commands.all(|it| rows.contains(it))
}

impl Controller {
    /// Reads the tables again, unless the log has begun.
    pub(crate) async fn reload_earlier_state(&self) -> Result<(), Error> {
        let mut guard = self.lock_snapshot().await?;
        if self.get_snapshot().blocks.is_empty() {
            let key_file = guard.replica.get_key_file().clone();
            let snapshot = load_snapshot(&mut guard.connection, &key_file, &Snapshot::create_empty(&key_file)).await?;
            self.install_snapshot(&mut guard.replica, snapshot);
        }
        Ok(())
    }

    /// Merges what the tables hold beyond the log, and then empties them. The log has begun.
    pub(crate) async fn retire_earlier_tables(&self) -> Result<(), Error> {
        let mut connection = self.database.pool.acquire().await?;
        if sqlx::query("SELECT 1 FROM signed_state").fetch_optional(&mut *connection).await?.is_none() {
            return delete_earlier_state(&mut connection, &self.state_directory, None).await;
        }
        // Another replica may empty the tables between these reads, but only after its merge.
        let (mut checks, snapshot) = (Import::default(), self.get_snapshot());
        let rows = load_earlier_audit(
            &mut connection,
            &self.key_file,
            &self.state_directory,
            snapshot.contents(),
            &mut checks,
        )
        .await?;
        let tables = load_earlier_state(&mut connection, &self.key_file).await?;
        drop(connection);
        self.refresh_snapshot().await?;
        let (snapshot, mut logged) = (self.get_snapshot(), Vec::new());
        let mut scan = EntryScan::new(self, &snapshot, 0);
        while let Some(entries) = scan.load_entries().await? {
            logged.extend(entries.into_iter().flat_map(|entry| entry.audit));
        }
        let first_difference = find_first_difference(&rows, &logged);
        if first_difference.is_some() {
            let logged: HashSet<_> = logged.iter().map(remove_sequence).collect();
            let missing: Vec<_> = rows.iter().filter(|row| !logged.contains(&remove_sequence(row))).cloned().collect();
            // An edited row is no command.
            if rows.last().is_some_and(|last| missing.last() == Some(last)) {
                let altered: HashSet<_> = checks.altered.iter().collect();
                let has_tags = checks.untagged_count + (altered.len() as u64) < rows.len() as u64;
                let is_tagged = has_tags && missing.last().is_some_and(|row| !altered.contains(&row.sequence));
                self.merge_earlier_tables(tables, &rows, missing, is_tagged).await?;
            }
        }
        delete_earlier_state(&mut *self.database.pool.acquire().await?, &self.state_directory, first_difference).await
    }

    /// `rows` is the whole audit table, and `missing` what the log lacks of it.
    async fn merge_earlier_tables(
        &self,
        mut head: Snapshot,
        rows: &[AuditEntry],
        missing: Vec<AuditEntry>,
        is_tagged: bool,
    ) -> Result<(), Error> {
        // Whoever can write to the database must not gain access this way.
        if !is_tagged && self.get_snapshot().known_hashes.contains_key(&head.directory.head().compute_digest()) {
            let message = "the tables of an earlier release hold commands that the log lacks, and neither a tag nor a \
                           directory authenticates them; see \"After a rollback\" in docs/operations.md";
            return Err(refuse_input(None, message).into());
        }
        let (imported, imported_audit) = self.load_first_state().await?;
        let (version, is_continuation) = (head.directory.version(), has_imported_entries(rows, &imported_audit));
        let base = if is_continuation { imported } else { Snapshot::create_empty(&self.key_file) };
        // The tables date no change, and those since the import followed the rollback.
        if is_continuation {
            let version = version.max(missing.last().map_or(0, |row| row.recorded_at.saturating_mul(1000)));
            for name in list_changed_names(&base.accounts, &head.accounts) {
                let Some(account) = head.accounts.get_mut(&name).map(Arc::make_mut) else { continue };
                let shared = base.get_account(&name);
                if let Some(shared) = shared.filter(|it| it.is_revoked && account.is_revoked) {
                    account.revocation_version = shared.revocation_version;
                }
                if shared.is_none_or(|it| it.groups != account.groups) {
                    account.groups_version = version;
                }
                account.version = if shared == Some(account) { account.version } else { version };
            }
            if !compare_contents(base.contents(), head.contents()).is_empty() {
                head.marks.topology_version = version;
            }
        }
        let hash: [u8; 32] = digest(&SHA256, &encode(&missing.last())).as_ref().try_into().expect("it has 32 bytes");
        head.known_hashes.extend([(hash, 0u64), (head.directory.head().compute_digest(), 0)]);
        let description =
            format!("{} audit entries and their changes, from the tables of an earlier release", missing.len());
        let branch = Branch { shared_count: 0, base, head, blocks: Vec::new(), audit: missing };
        let record_branch = |transaction: &mut Transaction<'_>| {
            if !transaction.base.known_hashes.contains_key(&hash) {
                let mut recovery = Recovery { restored: vec![description.clone()], ..Recovery::default() };
                transaction.merge_states(&branch, &mut recovery);
                transaction.record_recovery(recovery);
            }
            Ok(())
        };
        self.write(CONTROLLER_ACTOR, WriteMode::Recovery, record_branch).await.map(drop)
    }

    /// Returns the state after the log's first entry, and that entry's audit entries.
    async fn load_first_state(&self) -> Result<(Snapshot, Vec<AuditEntry>), Error> {
        let mut replay = Replay::new(&Snapshot::create_empty(&self.key_file), &self.key_file);
        let mut connection = self.database.pool.acquire().await?;
        loop {
            let block = load_blocks(&mut connection, replay.position.sequence, 1).await?.pop();
            let error = Error::InvalidLog { sequence: replay.position.sequence + 1, cause: "has been removed" };
            if let Some(entry) = replay.apply_block(&block.ok_or(error)?, &self.key_file)? {
                return Ok((replay.snapshot, entry.audit));
            }
        }
    }
}
