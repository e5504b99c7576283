//! Answers the long polls of relays and connectors.

use std::{sync::Arc, time::Duration};

use weir_directory::{AdmissionError, Credential, Name, Role, Scope};
use weir_enrollment::{
    api::{HeldLog, MAX_POLL_WAIT, PollReply, PollRequest, Upload},
    get_unix_seconds,
};

use crate::{
    catch_up::Report,
    controller::Controller,
    error::Error,
    poll_contacts::CopyStatus,
    recovery::{CopyState, Source, find_transfer_start},
    snapshot::{BlockSummary, Snapshot},
};

/// Short enough that a node soon reports again, perhaps to another replica behind the same address.
const MAX_CATCH_UP_WAIT: Duration = Duration::from_secs(1);

impl Controller {
    /// Returns whether the log may lack an enrollment of `name`. Whoever has a retired key can claim any name.
    fn may_have_lost_node(&self, name: &Name) -> bool {
        let snapshot = self.get_snapshot();
        let is_incomplete =
            get_unix_seconds() < snapshot.marks.incomplete_at + self.config.credential_lifetime.as_secs();
        snapshot.directory.get_node(name.as_str()).is_none() && (is_incomplete || self.check_caught_up().is_err())
    }

    /// `credential` has a valid signature, and the caller holds its key.
    pub(crate) async fn answer_poll(&self, credential: &Credential, request: PollRequest) -> Result<PollReply, Error> {
        self.refresh_snapshot().await?;
        let Credential { name, role, keys, .. } = credential;
        let is_listed = || self.get_snapshot().directory.get_node(name.as_str()) == Some((*role, *keys));
        let (held_version, held_log) =
            (request.held.map_or(0, |it| it.0), request.log.filter(|_| *role == Role::Relay));
        let (blocks, update) = match request.upload {
            Some(Upload::Blocks(blocks)) => (Some(blocks), None),
            Some(Upload::Directory(update)) => (None, Some(*update)),
            None => (None, None),
        };
        // An upload carries its own signatures, so it is taken even from a node that a restored database does not list.
        let source = Source { name: name.clone(), is_known: is_listed() || self.may_have_lost_node(name) };
        let mut is_log_included = true;
        if let Some(HeldLog { position, .. }) = held_log {
            match self.receive_log(&source, position, blocks).await? {
                CopyState::Included => {}
                CopyState::Untrusted => is_log_included = false,
                CopyState::BlocksRequired { sequence } => return Ok(PollReply::BlocksRequired { sequence }),
                CopyState::TruncationRequired { sequence } => return Ok(PollReply::TruncateLog { sequence }),
            }
        }
        let held_log = held_log.filter(|_| is_log_included);
        let shared = held_log.and_then(|held| self.get_snapshot().find_shared_position(held.position));
        // A relay of version 0.3.0 can drop a merged branch only in place.
        if let Some((HeldLog { position, details: None, .. }, shared)) = held_log.zip(shared)
            && shared != position
        {
            return Ok(PollReply::TruncateLog { sequence: shared.sequence });
        }
        let mut is_directory_included = true;
        if let Some((_, digest)) = request.held
            && !self.has_directory(digest)
        {
            is_directory_included = match update {
                Some(update) => self.receive_directory(&source, update).await?,
                None => return Ok(PollReply::DirectoryRequired),
            };
        }
        // An empty disk says nothing about the revocations that the network has seen.
        if request.held.is_some() && is_log_included && is_directory_included {
            let report = Report { keys: *keys, directory_version: held_version, log: held_log.unwrap_or_default() };
            self.catch_up.send_if_modified(|it| {
                it.as_mut().is_some_and(|it| it.reporters.insert(name.clone(), report).is_none())
            });
        }
        if let Some((held, shared)) = held_log.zip(shared).filter(|_| is_listed())
            && let snapshot = self.get_snapshot()
            && let Some((summary, start)) = snapshot.find_summary(shared).zip(find_transfer_start(&snapshot, held))
        {
            // An unfinished replacement shows progress, and confirms nothing.
            let BlockSummary { version, command_version, .. } = summary;
            let (block_count, is_writable) = (start.sequence, held.is_writable);
            self.poll_contacts.record_copy(name, CopyStatus { version, command_version, block_count, is_writable });
        }
        self.wait_until_caught_up(request.wait.min(MAX_CATCH_UP_WAIT)).await?;
        if !is_listed() {
            return Err(AdmissionError::NotListed.into());
        }

        let held_log = held_log.filter(|held| held.is_writable);
        let position = held_log.map(|held| held.position);
        let has_news = |snapshot: &Arc<Snapshot>| {
            let copy = position.and_then(|position| Some((position.sequence, snapshot.find_summary(position)?)));
            // Other relays take enrollments in batches, at the end of their polls.
            let needs_blocks = copy.is_some_and(|(sequence, summary)| {
                let missing_count = snapshot.position().sequence - sequence;
                summary.command_version < snapshot.get_last_summary().command_version
                    || (missing_count > 0 && self.poll_contacts.is_witness(name))
                    || missing_count > snapshot.count_transfer_blocks(sequence)
            });
            let needs_replacement = position.is_some() && copy.is_none();
            snapshot.directory.version() > held_version || needs_blocks || needs_replacement
        };
        let (mut snapshots, mut catch_up) = (self.snapshot.subscribe(), self.catch_up.subscribe());
        tokio::select! {
            _ = async { snapshots.wait_for(has_news).await.is_ok() } => {}
            _ = async { catch_up.wait_for(Option::is_some).await.is_ok() } => {}
            () = tokio::time::sleep(request.wait.min(MAX_POLL_WAIT)) => {}
        }
        let snapshot = self.get_snapshot();
        self.check_caught_up()?;
        let (directory, base_version) = (&snapshot.directory, if is_directory_included { held_version } else { 0 });
        let update =
            (directory.version() > held_version).then(|| directory.create_update(base_version, Scope::Full).into());
        // A long transfer must not delay a revocation.
        let is_small = |held| find_transfer_start(&snapshot, held).is_some_and(|it| snapshot.is_small_transfer(it));
        let Some(held) = held_log.filter(|held| update.is_none() || is_small(*held)) else {
            return Ok(PollReply::Changes { update, blocks: Vec::new() });
        };
        let transfer = self.load_transfer(&snapshot, held).await?;
        Ok(match transfer.previous == held.position {
            true => PollReply::Changes { update, blocks: transfer.blocks },
            false => PollReply::ReplaceLog { update, transfer },
        })
    }
}
