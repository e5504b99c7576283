//! Issues credentials: for a token, for an older credential, or in bulk for local tools.

use std::{collections::BTreeMap, num::NonZero, sync::Arc, thread, time::Duration};

use aws_lc_rs::constant_time::verify_slices_are_equal;
use weir_directory::{
    AdmissionError, Authority, Credential, EnrollmentRecord, Identity, IdentityOverride, Name, NodeKeys, PublicKeys,
    SignedCredential, UnixSeconds,
};
use weir_enrollment::{
    Token,
    api::{EnrollRequest, Grant, Refusal},
};

use crate::{
    controller::{CONTROLLER_ACTOR, Controller, LOCAL_ACTOR},
    edit_versions::Field,
    error::Error,
    identities::Invitee,
    records::{
        ADMIN_GROUPS, Enrollment, Invitation, Kind, Record, Subject, load_record, load_records, save_enrollments,
    },
    snapshot::Snapshot,
    transaction::Transaction,
};

/// A name in the topology becomes a relay or a connector, and any other name a client.
#[derive(Debug, Clone)]
pub struct MintRequest {
    pub name: Name,
    pub groups: Vec<Name>,
}

#[derive(Clone)]
pub(crate) enum CredentialRequest {
    Enrollment(EnrollRequest),
    /// The credential has a valid signature, and the caller holds its key.
    Renewal(SignedCredential),
}

impl CredentialRequest {
    fn get_name(&self) -> &Name {
        match self {
            Self::Enrollment(request) => &request.name,
            Self::Renewal(signed) => &signed.credential.name,
        }
    }
}

impl Controller {
    /// Generates and enrolls identities in one transaction, replacing any with the same names. This is for development
    /// and load tools: a production node generates its own keys.
    pub async fn mint_identities(&self, requests: Vec<MintRequest>) -> Result<Vec<Identity>, Error> {
        let generate_keys = |_: &MintRequest| {
            let keys = NodeKeys::generate(&mut rand::rng());
            (keys.public_keys(), keys)
        };
        let key_pairs = map_in_parallel(&requests, generate_keys);
        let invitees: Vec<_> =
            requests.into_iter().map(|MintRequest { name, groups }| Invitee { name, groups, line: None }).collect();

        let mut transaction = self.begin_transaction(LOCAL_ACTOR).await?;
        let records = transaction.load_distinct_records(&invitees).await?;
        let mut enrollments = Vec::new();
        for (invitee, (keys, _)) in invitees.iter().zip(&key_pairs) {
            let record = records.get(&invitee.name);
            let subject = transaction.create_subject(invitee, record)?;
            enrollments.push(transaction.start_generation(subject, *keys, record));
        }
        save_enrollments(transaction.connection(), &enrollments).await?;
        let (issued_at, authority) = (transaction.now, transaction.authority.clone());
        transaction.commit().await?;

        let credentials =
            map_in_parallel(&enrollments, |enrollment| sign_credential(&authority, enrollment, issued_at));
        let create_identity = |(signed_credential, (_, keys)): (Result<_, Error>, _)| {
            let (chain, controllers) = (authority.chain().clone(), authority.controllers.clone());
            Ok(Identity { keys, signed_credential: signed_credential?, chain, controllers })
        };
        credentials.into_iter().zip(key_pairs).map(create_identity).collect()
    }

    /// Checks a token's secret without the write lock, so that a caller who has no token cannot hold up writes.
    pub(crate) async fn check_token(&self, request: &EnrollRequest) -> Result<(), Error> {
        let record = load_record(&mut *self.database.pool.acquire().await?, &request.name).await?;
        Ok(check_secret(&record, &request.secret).map(drop)?)
    }

    /// Returns a grant without a directory, or a refusal, for each of `requests`.
    pub(crate) async fn enroll_batch(
        &self,
        requests: &[CredentialRequest],
    ) -> Result<(Vec<Result<Grant, Error>>, Arc<Snapshot>), Error> {
        let mut transaction = self.begin_transaction(CONTROLLER_ACTOR).await?;
        let names: Vec<_> = requests.iter().map(|request| request.get_name().clone()).collect();
        let mut records = load_records(transaction.connection(), Some(&names)).await?;
        let (mut enrollments, mut results) = (BTreeMap::new(), Vec::new());
        for (request, name) in requests.iter().zip(&names) {
            let record = records.entry(name.clone()).or_default();
            transaction.actor = name.to_string();
            let result = match request {
                CredentialRequest::Enrollment(request) => transaction.redeem_token(request, record).await,
                CredentialRequest::Renewal(signed) => transaction.renew_credential(signed, record),
            };
            results.push(match result {
                Err(Error::Refused(refusal)) => Err(refusal.into()),
                result => {
                    if let CredentialRequest::Renewal(signed) = request {
                        transaction.record_late_renewal(signed, record).await?;
                    }
                    let enrollment = record.enrollment.insert(result?);
                    enrollments.insert(name, enrollment.clone());
                    transaction.create_grant(enrollment)
                }
            });
        }
        save_enrollments(transaction.connection(), &enrollments.into_values().collect::<Vec<_>>()).await?;
        Ok((results, transaction.commit().await?))
    }
}

impl Transaction<'_> {
    fn renew_credential(&mut self, signed: &SignedCredential, record: &Record) -> Result<Enrollment, Error> {
        if let Err(error @ AdmissionError::Revoked) = self.base.directory.check_revocation(signed) {
            return Err(error.into());
        }
        let Credential { name, role, keys, groups, generation, expires_at, .. } = Credential::clone(&signed.credential);
        let subject = Subject { name: name.clone(), kind: role.into(), groups, generation };
        let presented = Enrollment { subject, keys, key_index: signed.key_index, expires_at };
        let stored = check_enrollment(&self.base, &presented, record)?;
        // Without relays nothing has vouched for the revocations, and this credential shows that history is missing.
        if stored.is_none() && self.base.directory.enrolled_relays().next().is_none() {
            return Err(Refusal::CatchingUp { reported_count: 0, relay_count: 0 }.into());
        }
        let enrollment = self.extend_enrollment(Enrollment { expires_at, ..stored.unwrap_or(&presented).clone() })?;
        if stored.is_none() {
            self.record_audit("recover", name.as_str(), "enrollment restored from its credential");
        }
        Ok(enrollment)
    }

    async fn redeem_token(&mut self, request: &EnrollRequest, record: &Record) -> Result<Enrollment, Error> {
        let EnrollRequest { name, secret, keys } = request;
        let invitation = check_secret(record, secret)?;
        let subject = invitation.subject.clone();
        let topology_kind = Kind::find_in_topology(self.contents(), name.as_str());
        if subject.is_revoked(self.contents()) || topology_kind.unwrap_or(Kind::Technician) != subject.kind {
            return Err(Refusal::InvalidToken.into());
        }
        Ok(match &record.enrollment {
            // The node that used the token is retrying after a lost reply.
            Some(used) if used.subject.generation == subject.generation && used.keys == *keys => {
                if self.now >= invitation.expires_at.max(used.expires_at) {
                    return Err(Refusal::TokenExpired.into());
                }
                self.extend_enrollment(used.clone())?
            }
            Some(used) if used.subject.generation >= subject.generation => return Err(Refusal::TokenUsed.into()),
            _ if self.now >= invitation.expires_at => return Err(Refusal::TokenExpired.into()),
            _ => {
                let enrollment = self.start_generation(subject, *keys, Some(record));
                // Only the directory can tell a restored database that the token is used and the credential exists.
                match enrollment.subject.kind {
                    Kind::Technician => self.publish_record(&enrollment),
                    _ => self.publish_generation(&enrollment.subject),
                }
                self.record_edit(Field::Enrollment(name));
                enrollment
            }
        })
    }

    /// Enrolls a new generation, and revokes the older ones unless it is known to be the name's first.
    pub fn start_generation(&mut self, subject: Subject, keys: PublicKeys, record: Option<&Record>) -> Enrollment {
        let name = &subject.name;
        let is_replacement = record.is_some_and(|record| record.enrollment.is_some())
            || self.contents().get_minimum_generation(name.as_str()) > 0;
        let published = self.contents().identities.get(name.as_str());
        let (is_published, previous_groups) = (published.is_some(), record.and_then(|it| it.get_groups(published)));
        if previous_groups.is_some_and(|groups| groups != subject.groups) {
            self.record_edit(Field::Memberships(name));
        }
        let is_requested = record.and_then(|it| it.invitation.as_ref()).is_some_and(|row| row.is_replacement);
        if is_replacement || is_published || is_requested || self.restoration.is_recent(self.now) {
            self.publish_generation(&subject);
        }
        self.set_node_keys(name, Some(keys));
        self.record_audit(if is_replacement { "re-enroll" } else { "enroll" }, name.as_str(), subject.kind.as_str());
        let expires_at = self.now + self.controller.config.credential_lifetime.as_secs();
        Enrollment { subject, keys, key_index: self.authority.chain().newest_index(), expires_at }
    }

    pub fn publish_record(&mut self, Enrollment { subject, keys, .. }: &Enrollment) {
        let (Subject { name, groups, generation, .. }, key) = (subject, self.key_file().derive_record_key());
        self.contents_mut().add_record(&key, &EnrollmentRecord { name, generation: *generation, keys, groups });
    }

    pub fn publish_generation(&mut self, subject: &Subject) {
        // With the groups, a restored database can tell an enrollment from a revocation. A node has its keys for that.
        let groups = match subject.kind {
            Kind::Technician => Some(subject.groups.clone()),
            Kind::Admin => Some(ADMIN_GROUPS.to_vec()),
            Kind::Relay | Kind::Connector => None,
        };
        let identity = IdentityOverride { minimum_generation: subject.generation, groups };
        self.contents_mut().identities.insert(subject.name.clone(), identity);
    }

    fn extend_enrollment(&mut self, mut enrollment: Enrollment) -> Result<Enrollment, Refusal> {
        let config = &self.controller.config;
        if self.now >= enrollment.expires_at.saturating_add(config.renewal_grace_period.as_secs()) {
            return Err(Refusal::GracePeriodEnded);
        }
        if self.now >= enrollment.expires_at {
            // A laptop that returns after months may have changed hands.
            let age = humantime::format_duration(Duration::from_secs(self.now - enrollment.expires_at));
            let role = enrollment.subject.kind.to_role().ok_or(AdmissionError::WrongRole)?;
            self.record_audit("renew-expired", enrollment.subject.name.as_str(), format!("{role}, expired for {age}"));
        }
        let identity = self.contents().identities.get(enrollment.subject.name.as_str());
        if let Some(groups) = identity.and_then(|identity| identity.groups.clone()) {
            enrollment.subject.groups = groups;
        }
        let expires_at = self.now + config.credential_lifetime.as_secs();
        Ok(Enrollment { key_index: self.authority.chain().newest_index(), expires_at, ..enrollment })
    }

    fn create_grant(&self, enrollment: &Enrollment) -> Result<Grant, Error> {
        Ok(Grant {
            signed_credential: sign_credential(&self.authority, enrollment, self.now)?,
            chain: self.authority.chain().clone(),
            controllers: self.authority.controllers.clone(),
            directory: None,
        })
    }
}

/// Decides whether a validly signed credential is still its name's newest. Returns the stored enrollment, or `None` if
/// the database lacks it, as after a restoration.
pub(crate) fn check_enrollment<'a>(
    snapshot: &Snapshot,
    presented: &Enrollment,
    record: &'a Record,
) -> Result<Option<&'a Enrollment>, AdmissionError> {
    let (subject, contents) = (&presented.subject, &snapshot.contents);
    let stored = record.enrollment.as_ref().filter(|stored| stored.subject.generation >= subject.generation);
    let get_holder = |row: &Enrollment| (row.subject.kind, row.subject.generation, row.keys);
    if subject.is_revoked(contents) || stored.is_some_and(|stored| get_holder(stored) != get_holder(presented)) {
        return Err(AdmissionError::Revoked);
    }
    let listed = snapshot.directory.get_node(subject.name.as_str()).map(|(role, keys)| (Kind::from(role), keys));
    if matches!(subject.kind, Kind::Relay | Kind::Connector) && listed != Some((subject.kind, presented.keys)) {
        return Err(AdmissionError::NotListed);
    }
    // A retired key may be stolen, so its signature counts only where the database or the directory confirms the keys.
    let is_confirmed = || {
        stored.is_some()
            || listed == Some((subject.kind, presented.keys))
            || (subject.kind == Kind::Technician && snapshot.has_record(presented))
    };
    if presented.key_index < snapshot.authority.oldest_key_index && !is_confirmed() {
        return Err(AdmissionError::RetiredKey);
    }
    Ok(stored)
}

fn check_secret<'a>(record: &'a Record, secret: &[u8]) -> Result<&'a Invitation, Refusal> {
    let secret_hash = Token::hash_secret(secret);
    let invitation = record.invitation.as_ref();
    invitation
        .filter(|row| verify_slices_are_equal(&row.secret_hash, &secret_hash).is_ok())
        .ok_or(Refusal::InvalidToken)
}

fn sign_credential(
    authority: &Authority,
    enrollment: &Enrollment,
    issued_at: UnixSeconds,
) -> Result<SignedCredential, Error> {
    let Enrollment { subject: Subject { name, kind, groups, generation }, keys, expires_at, .. } = enrollment.clone();
    let role = kind.to_role().ok_or(AdmissionError::WrongRole)?;
    Ok(authority.sign_credential(Credential { name, role, keys, groups, generation, issued_at, expires_at }))
}

fn map_in_parallel<T: Sync, U: Send>(items: &[T], map_item: impl Fn(&T) -> U + Copy + Send) -> Vec<U> {
    let chunk_size = items.len().div_ceil(thread::available_parallelism().map_or(1, NonZero::get)).max(256);
    thread::scope(|scope| {
        let spawn_worker = |chunk| scope.spawn(move || <[T]>::iter(chunk).map(map_item).collect::<Vec<_>>());
        let workers: Vec<_> = items.chunks(chunk_size).map(spawn_worker).collect();
        workers
            .into_iter()
            .flat_map(|worker| worker.join().expect("a key generation or signing thread panicked"))
            .collect()
    })
}
