//! Commits the waiting enrollments, or the waiting renewals, together.
//!
//! The controller and every relay and connector hash and store each directory whole. So enrollments share one, and
//! the time between two of them grows with the number of published names.

use std::{
    collections::VecDeque,
    sync::{Arc, PoisonError},
    time::Duration,
};

use tokio::{
    sync::{Mutex, oneshot},
    time::{Instant, sleep_until},
};
use weir_directory::{Role, SignedCredential};
use weir_enrollment::api::{EnrollRequest, Grant};

use crate::{controller::Controller, enrollment::CredentialRequest, error::Error, snapshot::Snapshot};

/// About 0.1 s of the write lock, without the directory.
const MAX_BATCH_SIZE: usize = 1024;
/// One second for 40,000 names.
const INTERVAL_PER_NAME: Duration = Duration::from_micros(25);
const MAX_INTERVAL: Duration = Duration::from_secs(5);

type Reply = oneshot::Sender<(Result<Grant, Error>, Arc<Snapshot>)>;

#[derive(Default)]
pub(crate) struct EnrollmentQueue {
    waiting: std::sync::Mutex<VecDeque<(CredentialRequest, Reply)>>,
    /// Locked by the caller that commits the next batch.
    last_commit_at: Mutex<Option<Instant>>,
}

impl EnrollmentQueue {
    pub async fn enroll_node(&self, controller: &Controller, request: EnrollRequest) -> Result<Grant, Error> {
        let name = request.name.clone();
        let (grant, snapshot) = self.submit_request(controller, CredentialRequest::Enrollment(request)).await?;
        let role = grant.signed_credential.credential.role;
        tracing::info!(event = "enrolled", %name, %role);
        Ok(Grant { directory: Some(snapshot.directory.create_update(0, role.into())), ..grant })
    }

    pub async fn renew_node(
        &self,
        controller: &Controller,
        signed: SignedCredential,
        held_version: u64,
    ) -> Result<Grant, Error> {
        let (name, role) = (signed.credential.name.clone(), signed.credential.role);
        let (grant, snapshot) = self.submit_request(controller, CredentialRequest::Renewal(signed)).await?;
        tracing::debug!(event = "renewed", %name);
        // Other roles poll. A client can ask only the relays in its cache, which may be lost or outdated.
        let is_behind = role == Role::Client && held_version < snapshot.directory.version();
        Ok(Grant { directory: is_behind.then(|| snapshot.directory.create_update(held_version, role.into())), ..grant })
    }

    async fn submit_request(
        &self,
        controller: &Controller,
        request: CredentialRequest,
    ) -> Result<(Grant, Arc<Snapshot>), Error> {
        let (result, snapshot) = loop {
            let (sender, mut receiver) = oneshot::channel();
            self.waiting.lock().unwrap_or_else(PoisonError::into_inner).push_back((request.clone(), sender));
            let reply = loop {
                tokio::select! {
                    biased;
                    reply = &mut receiver => break reply,
                    mut last_commit_at = self.last_commit_at.lock() => self.commit_batch(controller, &mut last_commit_at).await?,
                }
            };
            // Without a reply, the batch has failed or its committing caller has gone.
            if let Ok(reply) = reply {
                break reply;
            }
        };
        Ok((result?, snapshot))
    }

    async fn commit_batch(&self, controller: &Controller, last_commit_at: &mut Option<Instant>) -> Result<(), Error> {
        if let Some(time) = *last_commit_at {
            let name_count = controller.get_snapshot().contents.identities.iter().count();
            sleep_until(time + INTERVAL_PER_NAME.saturating_mul(name_count as u32).min(MAX_INTERVAL)).await;
        }
        let (requests, replies): (Vec<_>, Vec<_>) = {
            let mut waiting = self.waiting.lock().unwrap_or_else(PoisonError::into_inner);
            waiting.retain(|(_, reply)| !reply.is_closed());
            let count = waiting.len().min(MAX_BATCH_SIZE);
            waiting.drain(..count).unzip()
        };
        let (results, snapshot) = controller.enroll_batch(&requests).await?;
        // A renewal signs no directory.
        *last_commit_at = matches!(requests.first(), Some(CredentialRequest::Enrollment(_))).then(Instant::now);
        for (reply, result) in replies.into_iter().zip(results) {
            let _ = reply.send((result, snapshot.clone()));
        }
        Ok(())
    }
}
