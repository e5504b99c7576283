//! Receives and verifies a copy of the log that has blocks which the database lacks.

use std::{
    collections::{BTreeMap, HashMap},
    sync::Arc,
    time::{Duration, Instant},
};

use weir_directory::{Directory, LogPosition, Name};

use crate::{
    entry::AuditEntry,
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

pub(crate) struct Upload {
    /// The end of the copy.
    pub end: LogPosition,
    replay: Replay,
    branch: Branch,
    updated_at: Instant,
    has_valid_block: bool,
}

impl Upload {
    /// Starts an upload of the blocks that follow `base`.
    pub fn new(end: LogPosition, base: &Snapshot, key_file: &KeyFile) -> Self {
        let replay = Replay::new(base, key_file);
        let (base, head) = (replay.snapshot.clone(), replay.snapshot.clone());
        let branch =
            Branch { shared_count: base.position().sequence, base, head, blocks: Vec::new(), audit: Vec::new() };
        Self { end, replay, branch, updated_at: Instant::now(), has_valid_block: false }
    }

    pub fn position(&self) -> LogPosition {
        self.replay.position
    }

    /// Returns whether it starts after blocks that the copy is only assumed to have.
    pub fn has_assumed_prefix(&self) -> bool {
        !self.has_valid_block && self.replay.position.sequence > 0
    }

    /// Returns whether more blocks should follow. The branch ends before a block that is not valid.
    pub fn add_blocks(&mut self, blocks: Vec<Block>, stored: &Snapshot, key_file: &KeyFile) -> bool {
        let is_empty = blocks.is_empty();
        for block in blocks {
            let is_signed =
                stored.authority.chain().get_key(block.key_index).is_some_and(|key| block.is_signed_by(key));
            let Some(Ok(entry)) = is_signed.then(|| self.replay.apply_block(&block, key_file)) else { return false };
            (self.updated_at, self.has_valid_block) = (Instant::now(), true);
            let (branch, position) = (&mut self.branch, self.replay.position);
            let is_shared = stored.includes_position(position);
            match is_shared {
                true => branch.shared_count = position.sequence,
                false => branch.blocks.push(block),
            }
            let Some(entry) = entry else { continue };
            if is_shared || stored.known_hashes.contains_key(&position.hash) {
                (branch.base, branch.audit) = (self.replay.snapshot.clone(), Vec::new());
            } else {
                branch.audit.extend(entry.audit);
            }
        }
        !is_empty && self.replay.position.sequence < self.end.sequence
    }

    /// Leaves out the blocks of an incomplete entry, which was never confirmed.
    pub fn into_branch(mut self) -> Branch {
        let head = self.replay.snapshot;
        self.branch.blocks.truncate(head.position().sequence.saturating_sub(self.branch.shared_count) as usize);
        Branch { head, ..self.branch }
    }
}
