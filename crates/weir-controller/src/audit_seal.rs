//! Authenticates the audit entries that version 0.1.0 wrote, which have no tag.
//!
//! The database cannot say which entries those are, because whoever edits an entry can also remove its tag. So each
//! replica computes their seals once, at its upgrade, and a file on its own disk keeps it from doing so again. The
//! last replica to be upgraded covers what 0.1.0 wrote beside the others. The directory has checkpoints of those
//! seals, so that a replica on a new disk accepts no later edit.

use std::collections::BTreeMap;

use aws_lc_rs::{digest, hmac};
use serde::{Deserialize, Serialize};
use sqlx::AnyConnection;
use weir_directory::{Contents, UnixSeconds, encode};
use weir_enrollment::get_unix_seconds;

use crate::{
    audit::AuditEntry,
    controller::{CONTROLLER_ACTOR, Controller},
    database::get_encoded,
    error::{Error, refuse_input},
};

const FILE_NAME: &str = "audit-seals";
/// About 30 kB of the directory.
const MAX_CHECKPOINT_COUNT: usize = 1024;

/// By sequence number.
type Seals = BTreeMap<u64, i64>;

#[derive(Serialize, Deserialize)]
enum SealFile {
    /// The log began with a tag, so no entry may lack one.
    Tagged,
    /// The replica started on a new disk, so it cannot tell whether the log had been sealed before.
    Sealed(Seals),
    /// The replica's first start found an unused database, into which a dump from before `started_at` may be restored.
    Deferred { started_at: UnixSeconds, has_served_before: bool },
    /// The replica ran an earlier release on this disk, so the directory must accept all of these seals.
    Upgraded(Seals),
}

/// Authenticates all seals of a set whose sequence numbers are below `bound`.
struct Checkpoint {
    bound: u64,
    tag: hmac::Tag,
}

pub(crate) struct AuditSeals {
    key: hmac::Key,
    seals: Seals,
}

impl AuditSeals {
    pub fn contains_entry(&self, entry: &AuditEntry) -> bool {
        self.seals.get(&entry.sequence) == Some(&entry.compute_tag(&self.key))
    }
}

impl Controller {
    /// Runs at each start. `has_served_before` is false for a replica on a new disk.
    pub(crate) async fn seal_audit_log(&self, has_served_before: bool) -> Result<(), Error> {
        let key_file = self.replica.lock().await.key_file.clone();
        if key_file.requires_audit_tags() {
            return Ok(());
        }
        let mut connection = self.database.pool.acquire().await?;
        let pending = match self.state_directory.load_file(FILE_NAME)? {
            None => Some((None, has_served_before)),
            Some(SealFile::Deferred { started_at, has_served_before }) => Some((Some(started_at), has_served_before)),
            Some(SealFile::Tagged | SealFile::Sealed(_) | SealFile::Upgraded(_)) => None,
        };
        if let Some((deferred_at, has_served_before)) = pending {
            let file =
                create_seal_file(&mut connection, &key_file.derive_seal_key(), deferred_at, has_served_before).await?;
            self.state_directory.save_file(FILE_NAME, &file)?;
        }
        if let Some(seals) = self.load_own_seals()?.filter(|seals| !seals.is_empty()).as_ref().map(encode) {
            let query = sqlx::query("INSERT INTO audit_seals VALUES ($1, $2) ON CONFLICT DO NOTHING");
            query.bind(digest::digest(&digest::SHA256, &seals).as_ref()).bind(seals).execute(&mut *connection).await?;
        }
        Ok(())
    }

    /// Runs after the catch-up. Once the directory has checkpoints, only a replica's upgrade adds others.
    pub(crate) async fn publish_seal_bound(&self) -> Result<(), Error> {
        let (snapshot, file) = (self.get_snapshot(), self.state_directory.load_file(FILE_NAME));
        let sets = match file {
            Ok(None | Some(SealFile::Deferred { .. })) | Err(_) => return Ok(()),
            _ if snapshot.contents.list_checkpoint_bounds().is_empty() => self.load_seal_sets().await?,
            Ok(Some(SealFile::Upgraded(seals))) => vec![seals],
            Ok(Some(SealFile::Tagged | SealFile::Sealed(_))) => Vec::new(),
        };
        let key = self.replica.lock().await.key_file.derive_checkpoint_key();
        let select_checkpoints = |seals: &Seals| {
            // With a power of two, the sets of a rolling upgrade share their checkpoints.
            let stride = seals.len().div_ceil(MAX_CHECKPOINT_COUNT).next_power_of_two();
            compute_checkpoints(&key, seals, |count, _| count % stride == 0 || count == seals.len())
        };
        let checkpoints: Vec<_> = sets.iter().flat_map(select_checkpoints).collect();
        if !checkpoints.iter().all(|checkpoint| snapshot.contents.has_checkpoint(checkpoint.tag.as_ref())) {
            let mut transaction = self.begin_transaction(CONTROLLER_ACTOR).await?;
            for Checkpoint { bound, tag } in checkpoints {
                transaction.contents_mut().add_checkpoint(tag.as_ref(), bound);
            }
            transaction.commit().await?;
        }
        Ok(())
    }

    pub(crate) async fn load_audit_seals(&self) -> Result<AuditSeals, Error> {
        let (key_file, snapshot) = (self.replica.lock().await.key_file.clone(), self.get_snapshot());
        let (key, checkpoint_key) = (key_file.derive_seal_key(), key_file.derive_checkpoint_key());
        let mut current = compute_seals(&mut *self.database.pool.acquire().await?, &key, None).await?;
        match self.state_directory.load_file(FILE_NAME)? {
            None if self.is_from_earlier_release && !current.is_empty() => {
                let message = "the replica has not sealed the audit entries of version 0.1.0 yet, and retries each \
                               second; see `maintenance_failed` in its log";
                return Err(refuse_input(None, message).into());
            }
            None | Some(SealFile::Tagged) => return Ok(AuditSeals { key, seals: Seals::new() }),
            Some(_) => {}
        }
        let find_bound = |seals: &Seals| find_authenticated_bound(&checkpoint_key, seals, &snapshot.contents);
        let (bound, published_bounds) = (find_bound(&current), snapshot.contents.list_checkpoint_bounds());
        // A backup from before the upgrade can end between two checkpoints, where only the replicas' seals cover it.
        let is_truncated =
            published_bounds.iter().find(|it| **it > bound).is_some_and(|it| *it > compute_bound(&current));
        let mut sets = self.load_seal_sets().await?;
        if is_truncated && sets.last().is_some_and(Seals::is_empty) {
            // This disk has sealed nothing, because the database that preceded the backup had seals.
            sets.insert(0, current.clone());
        }
        sets.retain(|seals| is_truncated || published_bounds.is_empty() || find_bound(seals) == compute_bound(seals));
        current.retain(|sequence, _| *sequence < bound);
        Ok(AuditSeals { key, seals: sets.into_iter().flatten().chain(current).collect() })
    }

    /// Returns the seals that replicas have shared, followed by this replica's own, which may be empty.
    async fn load_seal_sets(&self) -> Result<Vec<Seals>, Error> {
        let Some(own_seals) = self.load_own_seals()? else { return Ok(vec![Seals::new()]) };
        let rows = sqlx::query("SELECT seals FROM audit_seals").fetch_all(&self.database.pool).await?;
        rows.iter().map(|row| get_encoded(row, "seals")).chain([Ok(own_seals)]).collect()
    }

    /// Returns `None` if the log began with a tag, so that no entry may lack one.
    fn load_own_seals(&self) -> Result<Option<Seals>, Error> {
        Ok(match self.state_directory.load_file(FILE_NAME)? {
            None | Some(SealFile::Tagged) => None,
            Some(SealFile::Sealed(seals) | SealFile::Upgraded(seals)) => Some(seals),
            Some(SealFile::Deferred { .. }) => Some(Seals::new()),
        })
    }
}

fn compute_bound(seals: &Seals) -> u64 {
    seals.keys().next_back().map_or(1, |sequence| sequence.saturating_add(1))
}

async fn create_seal_file(
    connection: &mut AnyConnection,
    key: &hmac::Key,
    deferred_at: Option<UnixSeconds>,
    has_served_before: bool,
) -> Result<SealFile, Error> {
    let query = sqlx::query("SELECT sequence FROM audit_log WHERE tag = 0 OR actor <> $1 LIMIT 1");
    if query.bind(CONTROLLER_ACTOR).fetch_optional(&mut *connection).await?.is_none() {
        return Ok(SealFile::Deferred { started_at: deferred_at.unwrap_or_else(get_unix_seconds), has_served_before });
    }
    let query = sqlx::query("SELECT sequence FROM audit_log WHERE sequence = 1 AND tag <> 0");
    if query.fetch_optional(&mut *connection).await?.is_some() {
        // After a deferral, a dump with the seals of another replica may still replace this log.
        return Ok(if deferred_at.is_some() { SealFile::Sealed(Seals::new()) } else { SealFile::Tagged });
    }
    let query = sqlx::query("SELECT digest FROM audit_seals LIMIT 1");
    if !has_served_before && query.fetch_optional(&mut *connection).await?.is_some() {
        return Ok(SealFile::Sealed(Seals::new()));
    }
    let seals = compute_seals(connection, key, deferred_at).await?;
    Ok(if has_served_before { SealFile::Upgraded(seals) } else { SealFile::Sealed(seals) })
}

/// Seals the entries without a tag as they are now, except those that were recorded after `deferred_at`.
async fn compute_seals(
    connection: &mut AnyConnection,
    key: &hmac::Key,
    deferred_at: Option<UnixSeconds>,
) -> Result<Seals, Error> {
    let rows = sqlx::query("SELECT * FROM audit_log WHERE tag = 0").fetch_all(connection).await?;
    let entries = rows.iter().filter_map(|row| AuditEntry::parse_row(row).ok());
    let entries = entries.filter(|entry| deferred_at.is_none_or(|time| entry.recorded_at <= time));
    Ok(entries.map(|entry| (entry.sequence, entry.compute_tag(key))).collect())
}

/// Returns a checkpoint for each prefix of `seals`, including the empty one, whose length and bound `is_selected` accepts.
fn compute_checkpoints(key: &hmac::Key, seals: &Seals, is_selected: impl Fn(usize, u64) -> bool) -> Vec<Checkpoint> {
    let mut context = hmac::Context::with_key(key);
    let mut checkpoints =
        Vec::from_iter(is_selected(0, 1).then(|| Checkpoint { bound: 1, tag: context.clone().sign() }));
    for (count, seal @ (sequence, _)) in (1..).zip(seals) {
        context.update(&encode(&seal));
        if is_selected(count, sequence.saturating_add(1)) {
            checkpoints.push(Checkpoint { bound: sequence.saturating_add(1), tag: context.clone().sign() });
        }
    }
    checkpoints
}

/// Returns the highest bound below which a checkpoint of `contents` authenticates `seals`, or 0 if none does.
fn find_authenticated_bound(key: &hmac::Key, seals: &Seals, contents: &Contents) -> u64 {
    let published_bounds = contents.list_checkpoint_bounds();
    let checkpoints = compute_checkpoints(key, seals, |_, bound| published_bounds.contains(&bound));
    checkpoints.iter().rfind(|it| contents.has_checkpoint(it.tag.as_ref())).map_or(0, |checkpoint| checkpoint.bound)
}
