//! Commits the waiting enrollments, or the waiting renewals, as one entry of the log.

use std::{
    collections::VecDeque,
    sync::{Arc, PoisonError},
    time::Duration,
};

use tokio::{
    sync::{Mutex, oneshot},
    time::{Instant, sleep_until},
};
use weir_directory::{Credential, Directory, Name, Role, Scope, SignedCredential};
use weir_enrollment::{
    PackedUpdate,
    api::{EnrollRequest, Grant, Refusal},
};

use crate::{
    contacts::{Contact, Contacts, save_contacts},
    controller::{CONTROLLER_ACTOR, Controller},
    error::Error,
    oidc::{Admission, Confirmation},
    snapshot::Snapshot,
    transaction::{Transaction, WriteMode},
};

const MAX_BATCH_SIZE: usize = 1024;
/// Each entry costs a few relays a poll.
const MIN_COMMIT_INTERVAL: Duration = Duration::from_millis(20);
/// The lifetime of a client's credential while no relay holds its enrollment. The loss of the database could then leave
/// no trace of the device, and so no way to find and revoke it.
const PROVISIONAL_LIFETIME: Duration = Duration::from_secs(3600);

#[derive(Clone)]
pub(crate) enum CredentialRequest {
    Enrollment(EnrollRequest),
    /// The credential has a valid signature, and the caller holds its key.
    Renewal(SignedCredential, Option<Box<Confirmation>>),
    Login(Box<Admission>),
}

struct Waiter {
    request: CredentialRequest,
    /// The caller's release.
    version: Option<Name>,
    reply: oneshot::Sender<(Result<Credential, Refusal>, Arc<Snapshot>)>,
}

#[derive(Default)]
pub(crate) struct EnrollmentQueue {
    waiting: std::sync::Mutex<VecDeque<Waiter>>,
    /// Locked by the caller that commits the next batch.
    last_commit_at: Mutex<Option<Instant>>,
    /// The whole public directory, which each new client gets.
    public_update: std::sync::Mutex<Option<PackedUpdate>>,
}

impl EnrollmentQueue {
    /// A client also gets what it lacks of the directory, whose `held_version` is 0 at an enrollment.
    pub async fn issue_grant(
        &self,
        controller: &Controller,
        request: CredentialRequest,
        held_version: u64,
        version: Option<Name>,
    ) -> Result<Grant, Error> {
        let is_enrollment = !matches!(request, CredentialRequest::Renewal(..));
        let (mut credential, snapshot) = self.submit_request(controller, request, version.clone()).await?;
        let (name, role) = (&credential.name, credential.role);
        if is_enrollment {
            tracing::info!(event = "enrolled", %name, %role);
            controller.poll_contacts.wait_for_relay(snapshot.version()).await;
        } else {
            tracing::debug!(event = "renewed", %name);
        }
        if limit_provisional_lifetime(controller, &mut credential) {
            save_contacts(&controller.database, &Contacts::from([create_contact(&credential, version, &snapshot)]))
                .await?;
        }
        // Other roles poll. A client can ask only the relays in its cache, which may be lost or outdated.
        let is_behind = (is_enrollment || role == Role::Client) && held_version < snapshot.directory.version();
        Ok(Grant {
            signed_credential: snapshot.authority.sign_credential(credential),
            chain: snapshot.authority.chain().clone(),
            controllers: snapshot.authority.controllers.clone(),
            directory: is_behind.then(|| self.get_update(&snapshot.directory, held_version, role.into())),
            sealed_session: None,
        })
    }

    fn get_update(&self, directory: &Directory, held_version: u64, scope: Scope) -> PackedUpdate {
        let create_update = || PackedUpdate::pack(directory.create_update(held_version, scope));
        if held_version > 0 || scope != Scope::Public {
            return create_update();
        }
        let mut cached = self.public_update.lock().unwrap_or_else(PoisonError::into_inner);
        // A revocation changes the head, and none of the public records.
        cached.take_if(|update| update.head.public_hash != directory.head().public_hash);
        let mut update = cached.get_or_insert_with(create_update).clone();
        update.head = directory.head().clone();
        update
    }

    async fn submit_request(
        &self,
        controller: &Controller,
        request: CredentialRequest,
        version: Option<Name>,
    ) -> Result<(Credential, Arc<Snapshot>), Error> {
        let (result, snapshot) = loop {
            let (reply, mut receiver) = oneshot::channel();
            let waiter = Waiter { request: request.clone(), version: version.clone(), reply };
            self.waiting.lock().unwrap_or_else(PoisonError::into_inner).push_back(waiter);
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
        let resume_at = *controller.enrollments_resume_at.borrow();
        sleep_until(last_commit_at.map_or(resume_at, |time| resume_at.max(time + MIN_COMMIT_INTERVAL))).await;
        let batch: Vec<_> = {
            let mut waiting = self.waiting.lock().unwrap_or_else(PoisonError::into_inner);
            waiting.retain(|waiter| !waiter.reply.is_closed());
            let count = waiting.len().min(MAX_BATCH_SIZE);
            waiting.drain(..count).collect()
        };
        *last_commit_at = Some(Instant::now());
        let issue_all = |transaction: &mut Transaction<'_>| {
            Ok(batch.iter().map(|waiter| transaction.issue_credential(&waiter.request)).collect::<Vec<_>>())
        };
        let (mut results, snapshot) = controller.write(CONTROLLER_ACTOR, WriteMode::Enrollment, issue_all).await?;
        let mut contacts = Contacts::new();
        // Without a polling relay the wait for one is known to fail, and this saves each request a write of its own.
        let is_provisional = !controller.poll_contacts.has_polling_relay();
        for (waiter, credential) in
            batch.iter().zip(&mut results).filter_map(|(it, result)| Some((it, result.as_mut().ok()?)))
        {
            if is_provisional {
                limit_provisional_lifetime(controller, credential);
            }
            contacts.extend([create_contact(credential, waiter.version.clone(), &snapshot)]);
        }
        save_contacts(&controller.database, &contacts).await?;
        for (waiter, result) in batch.into_iter().zip(results) {
            let _ = waiter.reply.send((result, snapshot.clone()));
        }
        Ok(())
    }
}

/// Shortens the credential of a client whose enrollment no relay holds, and returns whether its expiry has changed.
fn limit_provisional_lifetime(controller: &Controller, credential: &mut Credential) -> bool {
    let limit = credential.issued_at + PROVISIONAL_LIFETIME.as_secs();
    let is_shortened = credential.role == Role::Client
        && credential.generation > controller.poll_contacts.get_replicated_version()
        && credential.expires_at > limit;
    if is_shortened {
        credential.expires_at = limit;
    }
    is_shortened
}

fn create_contact(credential: &Credential, version: Option<Name>, snapshot: &Snapshot) -> ((Name, u64), Contact) {
    let &Credential { generation, issued_at: received_at, expires_at, .. } = credential;
    let key_index = snapshot.authority.chain().newest_index();
    ((credential.name.clone(), generation), Contact { received_at, version, key_index, expires_at })
}

impl Transaction<'_> {
    fn issue_credential(&mut self, request: &CredentialRequest) -> Result<Credential, Refusal> {
        match request {
            CredentialRequest::Enrollment(request) => {
                self.actor = request.name.to_string();
                self.redeem_token(request)
            }
            CredentialRequest::Renewal(signed, confirmation) => {
                let Credential { name, generation, .. } = &*signed.credential;
                self.actor = name.to_string();
                let device = self.get_account(name).and_then(|account| account.find_device(*generation));
                if device.is_some_and(|device| device.is_signed_in) {
                    // Without a confirmation, the device was unknown when its request arrived.
                    self.apply_confirmation(name, confirmation.as_ref().ok_or(Refusal::Unavailable)?)?;
                }
                self.renew_credential(signed)
            }
            CredentialRequest::Login(admission) => self.admit_login(admission),
        }
    }
}
