//! Receives and verifies a copy of the log that has blocks which the database lacks.

use std::{
    collections::{BTreeMap, HashMap},
    sync::Arc,
    time::{Duration, Instant},
};

use weir_directory::{Directory, LogPosition, Name};

use crate::{
    entry::AuditEntry,
    error::Error,
    key_file::KeyFile,
    log_store::Block,
    snapshot::{Replay, Snapshot},
};

/// Each upload holds a whole state in memory. Several may run, so that one relay cannot hold up the others.
const MAX_UPLOAD_COUNT: usize = 3;
/// An upload without a new block for this long is abandoned.
const UPLOAD_TIMEOUT: Duration = Duration::from_secs(10);

/// By the name of the node that holds the copy.
#[derive(Default)]
pub(crate) struct Branches {
    pub uploads: HashMap<Name, Upload>,
    /// What a retired key has signed. Only an admin can tell it from a forgery.
    pub untrusted_logs: BTreeMap<Name, (LogPosition, Arc<Branch>)>,
    pub untrusted_directories: BTreeMap<Name, Directory>,
}

impl Branches {
    pub fn has_upload_slot(&mut self) -> bool {
        self.uploads.retain(|_, upload| upload.updated_at.elapsed() < UPLOAD_TIMEOUT);
        self.uploads.len() < MAX_UPLOAD_COUNT
    }

    /// Returns whether an upload has shown blocks that the database lacks, and has not ended.
    pub fn has_upload_in_progress(&self) -> bool {
        self.uploads.values().any(|it| it.updated_at.elapsed() < UPLOAD_TIMEOUT && it.has_valid_block)
    }

    /// Forgets what `snapshot` includes, and what revoked nodes have shown.
    pub fn remove_settled(&mut self, snapshot: &Snapshot) {
        let is_revoked = |name: &Name| snapshot.get_account(name).is_some_and(|account| account.is_revoked);
        let is_known = |hash| snapshot.known_hashes.contains_key(&hash);
        self.untrusted_logs.retain(|name, (_, branch)| {
            let position = branch.head.position();
            !(snapshot.includes_position(position) || is_known(position.hash) || is_revoked(name))
        });
        self.untrusted_directories.retain(|name, it| !(is_known(it.head().compute_digest()) || is_revoked(name)));
    }
}

/// A log that continues, or differs from, the stored one.
pub(crate) struct Branch {
    /// The number of blocks that the two logs share.
    pub shared_count: u64,
    /// The newest state that both logs include.
    pub base: Snapshot,
    pub head: Snapshot,
    /// Those that follow the shared ones, up to `head`.
    pub blocks: Vec<Block>,
    /// Those that follow `base`.
    pub audit: Vec<AuditEntry>,
}

impl Branch {
    /// Returns whether the branch relates to `log` as it does to `stored`, with which it was compared.
    pub fn is_current(&self, stored: &Snapshot, log: &Snapshot) -> bool {
        let count_known = |log| count_known_blocks(&self.head, self.shared_count, log);
        log.includes_position(stored.position()) && count_known(log) == count_known(stored)
    }
}

/// Returns the length of the longest prefix of `copy` whose changes `log` has, and at least `min_count`.
fn count_known_blocks(copy: &Snapshot, min_count: u64, log: &Snapshot) -> u64 {
    let mut positions = (min_count..copy.position().sequence)
        .map(|index| LogPosition { sequence: index + 1, hash: copy.blocks[index as usize].hash });
    positions.rfind(|it| log.find_shared_position(*it).is_some()).map_or(min_count, |it| it.sequence)
}

/// The verified blocks of a copy. The stored log can change while they arrive, so only [`Self::create_branch`] compares
/// the two.
pub(crate) struct Upload {
    /// The end of the copy.
    pub end: LogPosition,
    /// The state that `blocks` follow.
    start: Snapshot,
    blocks: Vec<Block>,
    replay: Replay,
    /// Each with the length of the log after its entry.
    audit: Vec<(u64, AuditEntry)>,
    updated_at: Instant,
    has_valid_block: bool,
    is_finished: bool,
}

impl Upload {
    /// Starts an upload of the blocks that follow `start`.
    pub fn new(end: LogPosition, start: &Snapshot, key_file: &KeyFile) -> Self {
        let replay = Replay::new(start, key_file);
        Self {
            end,
            start: replay.snapshot.clone(),
            blocks: Vec::new(),
            replay,
            audit: Vec::new(),
            updated_at: Instant::now(),
            has_valid_block: false,
            is_finished: false,
        }
    }

    pub fn position(&self) -> LogPosition {
        self.replay.position
    }

    /// Returns whether it has reached the end of the copy, or a damaged block.
    pub fn is_finished(&self) -> bool {
        self.is_finished
    }

    /// Returns whether `stored` has the blocks that the upload has not kept.
    pub fn starts_within(&self, stored: &Snapshot) -> bool {
        stored.includes_position(self.start.position())
    }

    /// Fails at a block that is intact and cannot be applied, which its holder must keep.
    pub fn add_blocks(
        &mut self,
        blocks: Vec<Block>,
        holder: &Name,
        stored: &Snapshot,
        key_file: &KeyFile,
    ) -> Result<(), Error> {
        let Some(first) = blocks.first().filter(|it| it.previous.sequence == self.position().sequence) else {
            return Ok(());
        };
        if first.previous != self.position() && !self.has_valid_block && self.position().sequence > 0 {
            // The copy does not continue the stored log, so all of it is needed to find where they part.
            *self = Self::new(self.end, &Snapshot::create_empty(key_file), key_file);
            return Ok(());
        }
        for block in blocks {
            let is_signed =
                stored.authority.chain().get_key(block.key_index).is_some_and(|key| block.is_signed_by(key));
            let sequence = self.position().sequence + 1;
            let create_error = |cause: String| Error::UnusableCopy { holder: holder.clone(), sequence, cause };
            let entry = match self.replay.apply_block(&block, key_file) {
                Ok(entry) if is_signed => entry,
                Ok(Some(_)) => return Err(create_error("a signing key that `network-key` lacks has signed it".into())),
                Err(error) if is_signed => return Err(create_error(error.to_string())),
                Ok(None) | Err(_) => {
                    self.is_finished = true;
                    return Ok(());
                }
            };
            (self.updated_at, self.has_valid_block) = (Instant::now(), true);
            self.blocks.push(block);
            match entry {
                Some(_) if stored.includes_position(self.position()) => {
                    (self.start, self.blocks, self.audit) = (self.replay.snapshot.clone(), Vec::new(), Vec::new());
                }
                Some(entry) => self.audit.extend(entry.audit.into_iter().map(|it| (sequence, it))),
                None => {}
            }
        }
        self.is_finished = self.position().sequence >= self.end.sequence;
        Ok(())
    }

    /// Returns the end of the last complete entry. The blocks of an incomplete one were never confirmed.
    pub fn get_head_position(&self) -> LogPosition {
        self.replay.snapshot.position()
    }

    pub fn create_branch(&self, stored: &Snapshot, key_file: &KeyFile) -> Result<Branch, Error> {
        let (head, start_count) = (self.replay.snapshot.clone(), self.start.position().sequence);
        let blocks = &self.blocks[..(head.position().sequence - start_count) as usize];
        let shared_length = blocks.partition_point(|block| stored.includes_position(block.compute_position()));
        let (base_count, mut replay) =
            (count_known_blocks(&head, start_count, stored), Replay::new(&self.start, key_file));
        for block in &blocks[..(base_count - start_count) as usize] {
            replay.apply_block(block, key_file)?;
        }
        let audit = self.audit.iter().filter(|(count, _)| *count > base_count).map(|(_, entry)| entry.clone());
        Ok(Branch {
            shared_count: start_count + shared_length as u64,
            base: replay.snapshot,
            head,
            blocks: blocks[shared_length..].to_vec(),
            audit: audit.collect(),
        })
    }
}
