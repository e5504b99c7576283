//! Answers the long polls of relays and connectors.

use std::time::Duration;

use weir_directory::{AdmissionError, Credential, Scope};
use weir_enrollment::api::{MAX_POLL_WAIT, PollReply, PollRequest};

use crate::{controller::Controller, error::Error};

/// Short enough that a node soon reports again, perhaps to another replica behind the same address.
const MAX_CATCH_UP_WAIT: Duration = Duration::from_secs(1);

impl Controller {
    /// `credential` has a valid signature, and the caller holds its key.
    pub(crate) async fn answer_poll(&self, credential: &Credential, request: PollRequest) -> Result<PollReply, Error> {
        self.refresh_snapshot().await?;
        let held_version = request.held.map_or(0, |(version, _)| version);
        let mut base_version = held_version;
        // An upload carries its own signature, so it is taken even from a node that a restored database does not list.
        if let Some((_, digest)) = request.held
            && !self.is_known_directory(digest).await?
        {
            let Some(upload) = request.upload else { return Ok(PollReply::UploadRequired) };
            match self.verify_upload(*upload, self.may_hold_lost_changes(credential).await?) {
                Some(directory) => self.merge_directory(&directory, credential.name.as_str()).await?,
                None => base_version = 0,
            }
        }
        let listed = self.get_snapshot().directory.get_node(credential.name.as_str());
        let is_listed = listed == Some((credential.role, credential.keys));
        // An empty disk says nothing about the revocations that the network has seen.
        if is_listed && request.held.is_some() {
            self.record_report(&credential.name);
        }
        self.wait_until_caught_up(request.wait.min(MAX_CATCH_UP_WAIT)).await?;
        if !is_listed {
            return Err(AdmissionError::NotListed.into());
        }

        let (mut snapshots, mut catch_up) = (self.snapshot.subscribe(), self.catch_up.subscribe());
        tokio::select! {
            _ = async { snapshots.wait_for(|snapshot| snapshot.directory.version() > held_version).await.is_ok() } => {}
            _ = async { catch_up.wait_for(Option::is_some).await.is_ok() } => {}
            () = tokio::time::sleep(request.wait.min(MAX_POLL_WAIT)) => {}
        }
        let directory = &self.get_snapshot().directory;
        self.check_caught_up()?;
        if directory.version() <= held_version {
            return Ok(PollReply::Unchanged);
        }
        Ok(PollReply::Changed(Box::new(directory.create_update(base_version, Scope::Full))))
    }
}
