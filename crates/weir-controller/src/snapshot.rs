//! The network's state after a prefix of the log. Copies share what they have in common.

use std::{cmp::Ordering, sync::Arc};

use imbl::{OrdMap, OrdSet, Vector};
use weir_directory::{
    Authority, Contents, Directory, GroupId, KeyChain, LogBlock, LogPosition, Name, Scope, Signed, UnixSeconds,
};

use crate::{
    account::{Account, Accounts, Subject},
    device_names::FormerDevice,
    entry::{AccountRecord, Delivery, LogEntry, Marks, Recovery},
    error::Error,
    inference::Inference,
    key_file::KeyFile,
    scim_resources::Resources,
    withdrawals::Withdrawals,
};

/// Longer than a node's report counts as recent.
const HISTORY_SECONDS: u64 = 30;
const SMALL_TRANSFER_SIZE: u64 = 64 << 10;

#[derive(Clone)]
pub(crate) struct Snapshot {
    /// The replica's signing key, which is newer than the directory's if a restoration has lost a rotation.
    pub authority: Authority,
    /// That of an empty log has version 0 and is never served.
    pub directory: Directory,
    pub accounts: Accounts,
    pub marks: Marks,
    /// By command id.
    pub deliveries: OrdMap<i64, Delivery>,
    /// The number of blocks before the entry of each command.
    pub commands: OrdMap<i64, u64>,
    /// The digest of every directory so far, and [`LogEntry::merged_hashes`].
    pub known_hashes: OrdMap<[u8; 32], u64>,
    /// Every id that a group has had.
    pub group_ids: OrdSet<GroupId>,
    /// When each grant ends, with its account's name.
    pub grant_expiries: OrdSet<(UnixSeconds, Name)>,
    /// The account that each user of the identity provider signs in to.
    pub subjects: OrdMap<Arc<Subject>, Name>,
    pub scim: Resources,
    pub withdrawals: Withdrawals,
    /// Oldest first. The access record must cover them.
    pub connector_periods: OrdMap<Name, Vec<EnrollmentPeriod>>,
    /// By technician, oldest first. The access record still names them.
    pub former_devices: OrdMap<Name, Vec<FormerDevice>>,
    /// Oldest first.
    pub inferences: Vec<Arc<Inference>>,
    pub recovery: Option<Arc<Recovery>>,
    pub blocks: Vector<BlockSummary>,
    /// The version and issue time of `directory`, of the recent ones, and of the one before those.
    pub history: Vec<(u64, UnixSeconds)>,
}

/// In milliseconds since the Unix epoch.
#[derive(Clone, Copy)]
pub(crate) struct EnrollmentPeriod {
    pub enrolled_at: u64,
    pub revoked_at: Option<u64>,
}

/// The numbers are those after the last complete entry, except for `total_size`.
#[derive(Clone, Copy, Default)]
pub(crate) struct BlockSummary {
    pub hash: [u8; 32],
    pub version: u64,
    pub audit_sequence: u64,
    /// Of the latest entry that holds an admin's command.
    pub command_version: u64,
    total_size: u64,
}

impl Snapshot {
    pub fn create_empty(key_file: &KeyFile) -> Self {
        Self {
            authority: key_file.authority.clone(),
            directory: key_file.authority.sign_directory(Contents::default(), 0, 0, 0),
            accounts: Accounts::new(),
            marks: Marks::default(),
            deliveries: OrdMap::new(),
            commands: OrdMap::new(),
            known_hashes: OrdMap::new(),
            group_ids: OrdSet::new(),
            grant_expiries: OrdSet::new(),
            subjects: OrdMap::new(),
            scim: Resources::default(),
            withdrawals: Withdrawals::new(),
            connector_periods: OrdMap::new(),
            former_devices: OrdMap::new(),
            inferences: Vec::new(),
            recovery: None,
            blocks: Vector::new(),
            history: Vec::new(),
        }
    }

    pub fn contents(&self) -> &Contents {
        self.directory.contents()
    }

    pub fn get_account(&self, name: &Name) -> Option<&Account> {
        self.accounts.get(name).map(Arc::as_ref)
    }

    pub fn position(&self) -> LogPosition {
        LogPosition { sequence: self.blocks.len() as u64, hash: self.get_last_summary().hash }
    }

    pub fn version(&self) -> u64 {
        self.get_last_summary().version
    }

    pub fn get_last_summary(&self) -> BlockSummary {
        self.blocks.last().copied().unwrap_or_default()
    }

    /// Returns `None` unless the log that ends at `position` is a prefix of this one.
    pub fn find_summary(&self, position: LogPosition) -> Option<BlockSummary> {
        let Some(index) = position.sequence.checked_sub(1) else { return Some(BlockSummary::default()) };
        self.blocks.get(usize::try_from(index).ok()?).copied().filter(|summary| summary.hash == position.hash)
    }

    pub fn includes_position(&self, position: LogPosition) -> bool {
        self.find_summary(position).is_some()
    }

    /// Returns the end of a prefix that this log shares with the one that ends at `end`, if it has all of that one's
    /// changes: `end` itself, or where a branch that it has merged parted.
    pub fn find_shared_position(&self, end: LogPosition) -> Option<LogPosition> {
        if self.includes_position(end) {
            return Some(end);
        }
        let sequence = *self.known_hashes.get(&end.hash).filter(|it| **it < end.sequence)?;
        let Some(index) = sequence.checked_sub(1) else { return Some(LogPosition::default()) };
        Some(LogPosition { sequence, hash: self.blocks.get(index as usize)?.hash })
    }

    /// Returns how many of the blocks after the first `sequence` make up one transfer.
    pub fn count_transfer_blocks(&self, sequence: u64) -> u64 {
        let get_size = |sequence: u64| sequence.checked_sub(1).map_or(0, |it| self.blocks[it as usize].total_size);
        let has_room = |next: &u64| get_size(*next) - get_size(sequence) < LogBlock::TRANSFER_SIZE as u64;
        (sequence..self.blocks.len() as u64).take_while(has_room).count() as u64
    }

    /// Returns whether the blocks after `position` take a few packets at most.
    pub fn is_small_transfer(&self, position: LogPosition) -> bool {
        let missing_size = self.find_summary(position).map(|it| self.get_last_summary().total_size - it.total_size);
        missing_size.is_some_and(|size| size <= SMALL_TRANSFER_SIZE)
    }

    /// Returns the number of blocks before the entry that holds the audit entry `sequence`.
    pub fn find_audit_entry(&self, sequence: u64) -> u64 {
        let partition = |is_before: &dyn Fn(&BlockSummary) -> bool| {
            self.blocks
                .binary_search_by(|it| if is_before(it) { Ordering::Less } else { Ordering::Greater })
                .unwrap_or_else(|it| it)
        };
        let previous_index = partition(&|summary| summary.audit_sequence < sequence).checked_sub(1);
        // An entry's earlier blocks have the version of the entry before it.
        match previous_index.map_or(0, |index| self.blocks[index].version) {
            0 => 0,
            version => partition(&|summary| summary.version < version) as u64 + 1,
        }
    }

    /// Returns the snapshot on which the log's next entry builds. Before the first entry, this one may hold the state
    /// of an earlier release.
    pub fn get_logged_state(&self, key_file: &KeyFile) -> Self {
        if self.blocks.is_empty() { Self::create_empty(key_file) } else { self.clone() }
    }

    fn update_connector_periods(&mut self, name: &Name, account: Option<&Account>, version: u64) {
        let device = account.filter(|it| it.kind == crate::account::Kind::Connector).and_then(|it| it.devices.first());
        let is_enrolled =
            self.connector_periods.get(name).and_then(|it| it.last()).is_some_and(|it| it.revoked_at.is_none());
        if device.is_some() != is_enrolled {
            let periods = self.connector_periods.entry(name.clone()).or_default();
            match device {
                Some(device) => periods.push(EnrollmentPeriod { enrolled_at: device.generation, revoked_at: None }),
                None => periods.last_mut().into_iter().for_each(|period| period.revoked_at = Some(version)),
            }
        }
    }

    fn apply_entry(&mut self, entry: &LogEntry) -> Result<(), Error> {
        for update in &entry.directory {
            let (current, root) = (Some(&self.directory).filter(|it| it.version() > 0), self.authority.chain().root());
            let directory = Directory::apply_update(current, &KeyChain::new(root), Scope::Full, update.clone())?;
            let groups = directory.contents().groups.iter_differences(&self.directory.contents().groups);
            let users = directory.contents().users.iter_differences(&self.directory.contents().users);
            self.group_ids.extend(groups.chain(users).filter_map(|(.., id)| id.copied()));
            self.directory = directory;
            let head = self.directory.head();
            self.known_hashes.insert(head.compute_digest(), 0);
            let first_index = self.history.iter().rposition(|(_, time)| time + HISTORY_SECONDS < head.issued_at);
            self.history.drain(..first_index.unwrap_or(0));
            self.history.push((head.version, head.issued_at));
        }
        let before = (!entry.inferences.is_empty()).then(|| self.accounts.clone());
        for AccountRecord(name, account) in &entry.accounts {
            let previous = match account {
                Some(account) => self.accounts.insert(name.clone(), account.clone()),
                None => self.accounts.remove(name),
            };
            let [old_subject, subject] = [&previous, account].map(|it| it.as_ref()?.provider.as_ref()?.subject.clone());
            if let Some(old_subject) = old_subject.filter(|it| self.subjects.get(it) == Some(name)) {
                self.subjects.remove(&old_subject);
            }
            self.subjects.extend(subject.map(|subject| (subject, name.clone())));
            self.scim.update_memberships(previous.as_deref(), account.as_deref());
            self.record_former_devices(name, previous.as_deref(), account.as_deref());
            self.update_connector_periods(name, account.as_deref(), entry.version);
            for grant in previous.iter().flat_map(|it| &it.grants) {
                self.grant_expiries.remove(&(grant.expires_at, name.clone()));
            }
            let grants = account.iter().flat_map(|it| &it.grants);
            self.grant_expiries.extend(grants.map(|grant| (grant.expires_at, name.clone())));
        }
        for &(digest, directory_version) in &entry.inferences {
            self.inferences.retain(|it| it.digest != digest);
            if let Some(before) = before.clone().filter(|_| directory_version > 0) {
                let (entry_version, after) = (entry.version, self.accounts.clone());
                self.inferences.push(Arc::new(Inference { digest, directory_version, entry_version, before, after }));
            }
        }
        entry.scim_resources.iter().for_each(|record| self.scim.apply_record(record, entry.version));
        self.withdrawals.extend(entry.withdrawals.iter().cloned());
        for (command_id, delivery) in &entry.deliveries {
            match delivery {
                Some(delivery) => self.deliveries.insert(*command_id, delivery.clone()),
                None => self.deliveries.remove(command_id),
            };
        }
        self.commands.extend(entry.replies.iter().map(|(command_id, _)| (*command_id, self.blocks.len() as u64)));
        self.known_hashes.extend(entry.merged_hashes.iter().copied());
        entry.marks.iter().for_each(|marks| self.marks = marks.clone());
        entry.recoveries.iter().for_each(|recovery| self.recovery = Some(Arc::new(recovery.clone())));
        Ok(())
    }
}

/// Joins consecutive blocks into entries.
#[derive(Default)]
pub(crate) struct EntryReader {
    plaintext: Vec<u8>,
}

impl EntryReader {
    /// Returns the entry that `block` completes.
    pub fn read_block(&mut self, block: &LogBlock, key_file: &KeyFile) -> Result<Option<LogEntry>, Error> {
        self.plaintext.extend(key_file.open_block(block)?);
        (!block.is_continued).then(|| LogEntry::decode(&std::mem::take(&mut self.plaintext))).transpose()
    }
}

/// Verifies blocks and applies their entries.
pub(crate) struct Replay {
    /// After the last complete entry.
    pub snapshot: Snapshot,
    /// After the last block.
    pub position: LogPosition,
    reader: EntryReader,
    /// Of the blocks that follow `snapshot`.
    summaries: Vec<BlockSummary>,
}

impl Replay {
    pub fn new(base: &Snapshot, key_file: &KeyFile) -> Self {
        let snapshot = base.get_logged_state(key_file);
        Self { position: snapshot.position(), snapshot, reader: EntryReader::default(), summaries: Vec::new() }
    }

    /// Returns the entry that `block` completes. After an error, `snapshot` is unchanged and no block may follow.
    pub fn apply_block(&mut self, block: &Signed<LogBlock>, key_file: &KeyFile) -> Result<Option<LogEntry>, Error> {
        if block.previous != self.position {
            return Err(Error::InvalidLog { sequence: self.position.sequence + 1, cause: "follows another block" });
        }
        let (entry, position) = (self.reader.read_block(block, key_file)?, block.compute_position());
        let previous = self.summaries.last().copied().unwrap_or(self.snapshot.get_last_summary());
        let total_size = previous.total_size + block.bytes().len() as u64;
        let mut summary = BlockSummary { hash: position.hash, total_size, ..previous };
        if let Some(entry) = &entry {
            let mut snapshot = self.snapshot.clone();
            snapshot.apply_entry(entry)?;
            // The last block's signature covers the others through their hashes.
            let chain = &snapshot.directory.head().chain;
            if block.key_index != chain.newest_index() || !block.is_signed_by(chain.newest_key()) {
                let cause = "is not signed by the newest key";
                return Err(Error::InvalidLog { sequence: position.sequence, cause });
            }
            summary.version = entry.version;
            summary.audit_sequence = entry.audit.last().map_or(summary.audit_sequence, |it| it.sequence);
            summary.command_version = if entry.replies.is_empty() { summary.command_version } else { entry.version };
            snapshot.blocks.extend(self.summaries.drain(..).chain([summary]));
            self.snapshot = snapshot;
        } else {
            self.summaries.push(summary);
        }
        self.position = position;
        Ok(entry)
    }
}
