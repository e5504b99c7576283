//! Issues credentials: for a token, for an older credential, or in bulk for local tools.

use std::{collections::HashSet, num::NonZero, sync::Arc, thread, time::Duration};

use aws_lc_rs::constant_time::verify_slices_are_equal;
use weir_directory::{
    AdmissionError, Credential, GroupId, Identity, IdentityOverride, Name, NodeKeys, PublicKeys, Role,
    SignedCredential, UnixSeconds,
};
use weir_enrollment::{
    Token,
    api::{EnrollRequest, Refusal},
};

use crate::{
    account::{Account, Device, Invitation, Kind},
    controller::{Controller, LOCAL_ACTOR},
    error::{Error, refuse_input},
    identities::Invitee,
    transaction::{Transaction, WriteMode},
};

/// A name in the topology becomes a relay or a connector, and any other name a client.
#[derive(Debug, Clone)]
pub struct MintRequest {
    pub name: Name,
    pub groups: Vec<Name>,
}

/// A device to add to an account.
pub(crate) struct NewDevice<'a> {
    pub kind: Kind,
    /// With `None` the account keeps its groups. Otherwise `name` is `None`.
    pub groups: Option<Vec<GroupId>>,
    /// The device that it replaces, if there is one of that name. With `None` it replaces all.
    pub name: Option<&'a Name>,
    pub generation: u64,
    pub keys: PublicKeys,
    /// Older credentials of the account may exist, even if the log lists none.
    pub is_replacement: bool,
    pub is_signed_in: bool,
}

impl Controller {
    /// Generates and enrolls identities in one transaction, replacing any with the same names. This is for development
    /// and load tools: a production node generates its own keys.
    pub async fn mint_identities(&self, requests: Vec<MintRequest>) -> Result<Vec<Identity>, Error> {
        let generate_keys = |_: &MintRequest| {
            let keys = NodeKeys::generate(&mut rand::rng());
            (keys.public_keys(), keys)
        };
        let (key_pairs, mut names) = (map_in_parallel(&requests, generate_keys), HashSet::new());
        if let Some(MintRequest { name, .. }) = requests.iter().find(|request| !names.insert(&request.name)) {
            return Err(refuse_input(None, format!("duplicate name {name:?}")).into());
        }
        let enroll_all = |transaction: &mut Transaction<'_>| {
            let enroll = |(MintRequest { name, groups }, (keys, _)): (&MintRequest, &(PublicKeys, _))| {
                let invitee = Invitee { name: name.clone(), groups: groups.clone(), line: None };
                let (kind, groups) = transaction.resolve_invitee(&invitee).map_err(|it| refuse_input(None, it))?;
                let generation = transaction.create_generation(name);
                let device = NewDevice {
                    kind,
                    groups: Some(groups),
                    name: None,
                    generation,
                    keys: *keys,
                    is_replacement: false,
                    is_signed_in: false,
                };
                transaction.add_device(name, device);
                Ok(transaction.create_credential(name, generation)?)
            };
            requests.iter().zip(&key_pairs).map(enroll).collect::<Result<Vec<_>, Error>>()
        };
        let (credentials, snapshot) = self.write(LOCAL_ACTOR, WriteMode::Command, enroll_all).await?;
        let authority = &snapshot.authority;
        let credentials = map_in_parallel(&credentials, |credential| authority.sign_credential(credential.clone()));
        let create_identity = |(signed_credential, (_, keys))| {
            let (chain, controllers) = (authority.chain().clone(), authority.controllers.clone());
            Identity { keys, signed_credential, chain, controllers }
        };
        Ok(credentials.into_iter().zip(key_pairs).map(create_identity).collect())
    }

    /// Checks a token's secret without the write lock, so that a caller who has no token cannot hold up writes.
    pub(crate) async fn check_token(&self, request: &EnrollRequest) -> Result<(), Error> {
        let check_secret =
            || find_invitation(self.get_snapshot().get_account(&request.name), &request.secret).map(drop);
        if check_secret().is_err() {
            self.wait_for_startup().await?;
            self.refresh_snapshot().await?;
        }
        Ok(check_secret()?)
    }
}

impl Transaction<'_> {
    /// `signed` has a valid signature, and the caller holds its key.
    pub fn renew_credential(&mut self, signed: &SignedCredential) -> Result<Credential, Refusal> {
        if let Err(error @ AdmissionError::Revoked) = self.base.directory.check_revocation(signed) {
            return Err(error.into());
        }
        let Credential { name, role, keys, generation, expires_at, .. } = &*signed.credential;
        if *role != Role::Client && self.base.directory.get_node(name.as_str()) != Some((*role, *keys)) {
            return Err(AdmissionError::NotListed.into());
        }
        let account = self.get_account(name).filter(|account| account.kind == Kind::from(*role));
        match account.and_then(|account| account.find_device(*generation)?.keys) {
            Some(stored_keys) if stored_keys == *keys => {}
            Some(_) if *role == Role::Client => return Err(AdmissionError::Revoked.into()),
            _ => self.record_device_keys(signed)?,
        }
        self.extend_credential(name, *generation, *expires_at)
    }

    /// Records the device of a credential that only a directory shows, or that an earlier release's restoration lost.
    fn record_device_keys(&mut self, signed: &SignedCredential) -> Result<(), Refusal> {
        let credential @ Credential { name, role, keys, generation, expires_at, .. } = &*signed.credential;
        let previous = self.get_account(name).cloned();
        let is_unrecorded = |it: &Device| it.keys.is_none() && it.generation == *generation;
        let is_shown = *role != Role::Client || previous.iter().flat_map(|it| &it.devices).any(is_unrecorded);
        // A staff list that lacks the name would have revoked it, had it been known.
        let is_possible = *generation < self.marks.import.version
            && previous.as_ref().map_or(self.marks.staff_version == 0, |account| {
                account.get_active_kind() == Some(Kind::Technician)
                    && account.devices.iter().all(|it| it.generation < *generation)
            });
        if !is_shown && !is_possible {
            return Err(Refusal::EnrollmentLost);
        }
        // A retired key may be stolen, so its signature counts only where the directory confirms the keys.
        let is_confirmed = *role != Role::Client
            || self.contents.has_record(&self.key_file.derive_record_key(), name, *generation, keys);
        // A credential does not say whether the provider must confirm its renewal. An earlier release's needs none.
        if self.config.oidc.is_some() && !is_confirmed {
            return Err(Refusal::EnrollmentLost);
        }
        if signed.key_index < self.authority.oldest_key_index && !is_confirmed {
            return Err(AdmissionError::RetiredKey.into());
        }
        let mut account = previous.unwrap_or_else(|| Account::new((*role).into()));
        if !is_shown {
            account.groups = self.base.directory.get_groups(credential).to_vec();
        }
        let device = Device::create_unrecorded(*generation, Some(*keys));
        account.devices.retain(|it| it.name != device.name && !is_unrecorded(it));
        account.devices.push(Device { key_index: signed.key_index, expires_at: *expires_at, ..device });
        self.accounts.insert(name.clone(), Arc::new(account));
        self.record_audit("recover", name.as_str(), "enrollment restored from its credential");
        Ok(())
    }

    pub fn redeem_token(
        &mut self,
        EnrollRequest { name, secret, keys }: &EnrollRequest,
    ) -> Result<Credential, Refusal> {
        let (account, invitation) = find_invitation(self.get_account(name), secret)?;
        let (kind, invitation) = (account.kind, invitation.clone());
        if Kind::find_in_topology(&self.contents, name.as_str()).unwrap_or(Kind::Technician) != kind {
            return Err(Refusal::InvalidToken);
        }
        if let Some(generation) = invitation.used_generation {
            // The node that used the token may be retrying after a lost reply.
            let device =
                account.find_device(generation).filter(|it| it.keys == Some(*keys)).ok_or(Refusal::TokenUsed)?;
            if self.now >= invitation.expires_at.max(device.expires_at) {
                return Err(Refusal::TokenExpired);
            }
            return self.extend_credential(name, generation, device.expires_at);
        }
        if self.now >= invitation.expires_at {
            return Err(Refusal::TokenExpired);
        }
        let mut account = account.clone();
        // A merge or an earlier release can leave such tokens.
        account.invitations.retain(|it| !invitation.is_successor_of(it));
        let Invitation { device, groups, is_replacement, secret_hash, serial_number, .. } = invitation;
        if let Some(groups) = groups {
            (account.groups, account.groups_version) = (groups, self.entry.version);
            account
                .invitations
                .iter_mut()
                .filter(|it| it.serial_number <= serial_number)
                .for_each(|it| it.groups = None);
            self.set_memberships(name, account, None)?;
        } else {
            self.accounts.insert(name.clone(), Arc::new(account));
        }
        let generation = self.create_generation(name);
        self.add_device(
            name,
            NewDevice {
                kind,
                groups: None,
                name: device.as_ref(),
                generation,
                keys: *keys,
                is_replacement,
                is_signed_in: false,
            },
        );
        let account = Arc::make_mut(self.accounts.get_mut(name).expect("the account has just got a device"));
        for invitation in account.invitations.iter_mut().filter(|it| it.secret_hash == secret_hash) {
            (invitation.used_generation, invitation.issuers) = (Some(generation), Vec::new());
        }
        self.create_credential(name, generation)
    }

    /// A name's first enrollment leaves the directory unchanged, unless it is a node's.
    pub fn add_device(&mut self, name: &Name, device: NewDevice<'_>) {
        let NewDevice { kind, groups, name: device_name, generation, keys, is_replacement, is_signed_in } = device;
        let mut account = self.get_account(name).cloned().unwrap_or_else(|| Account::new(kind));
        let is_replaced = |device: &mut Device| device_name.is_none_or(|name| device.name == *name);
        let replaced: Vec<_> = account.devices.extract_if(.., is_replaced).map(|it| it.generation).collect();
        account.invitations.retain(|it| it.used_generation.is_none_or(|used| !replaced.contains(&used)));
        let is_alone = account.devices.is_empty();
        account.provider.take_if(|_| kind != Kind::Technician);
        (account.kind, account.is_revoked) = (kind, false);
        if let Some(groups) = groups {
            (account.groups, account.groups_version) = (groups, self.entry.version);
        }
        account.devices.push(Device {
            name: device_name.cloned().unwrap_or_else(Device::get_default_name),
            generation,
            keys: Some(keys),
            token_hash: None,
            key_index: self.authority.chain().newest_index(),
            expires_at: self.write_time.now + self.config.get_credential_lifetime(is_signed_in).as_secs(),
            is_signed_in,
        });
        let entry = self.contents.identities.get(name.as_str());
        let has_predecessor = !replaced.is_empty() || (is_alone && entry.is_some_and(|it| it.minimum_generation > 0));
        let needs_entry = match kind {
            Kind::Technician => is_replacement || entry.is_some() || self.is_recent(self.marks.incomplete_at),
            Kind::Relay | Kind::Connector => true,
            Kind::Admin => false,
        };
        if is_alone && (has_predecessor || needs_entry) {
            // With the groups, a directory shows an enrollment and not a revocation. A node has its keys for that.
            let groups = (kind == Kind::Technician).then(|| account.get_effective_groups());
            self.contents.identities.insert(name.clone(), IdentityOverride { minimum_generation: generation, groups });
            self.publish_grants(name, &account);
        } else if !is_alone {
            replaced.iter().for_each(|generation| self.contents.revoke_device(name, *generation));
        }
        self.set_node_keys(name, Some(keys));
        let detail = kind.as_str().to_owned() + &device_name.map(|it| format!(", device {it}")).unwrap_or_default();
        self.record_audit(if has_predecessor { "re-enroll" } else { "enroll" }, name.as_str(), detail);
        self.accounts.insert(name.clone(), Arc::new(account));
    }

    /// `expires_at` is that of the device's previous credential.
    fn extend_credential(
        &mut self,
        name: &Name,
        generation: u64,
        expires_at: UnixSeconds,
    ) -> Result<Credential, Refusal> {
        if self.now >= expires_at.saturating_add(self.config.renewal_grace_period.as_secs()) {
            return Err(Refusal::GracePeriodEnded);
        }
        let credential = self.create_credential(name, generation)?;
        if self.now >= expires_at {
            // A laptop that returns after months may have changed hands.
            let age = humantime::format_duration(Duration::from_secs(self.now - expires_at));
            self.record_audit("renew-expired", name.as_str(), format!("{}, expired for {age}", credential.role));
        }
        Ok(credential)
    }

    pub fn create_credential(&self, name: &Name, generation: u64) -> Result<Credential, Refusal> {
        let account = self.get_account(name).ok_or(AdmissionError::NotListed)?;
        let device = account.find_device(generation).ok_or(AdmissionError::NotListed)?;
        Ok(Credential {
            name: name.clone(),
            role: account.kind.to_role().ok_or(AdmissionError::WrongRole)?,
            keys: device.keys.ok_or(AdmissionError::NotListed)?,
            groups: account.get_effective_groups(),
            generation,
            issued_at: self.write_time.now,
            expires_at: self.write_time.now + self.config.get_credential_lifetime(device.is_signed_in).as_secs(),
        })
    }
}

fn find_invitation<'a>(account: Option<&'a Account>, secret: &[u8]) -> Result<(&'a Account, &'a Invitation), Refusal> {
    let (account, secret_hash) = (account.ok_or(Refusal::InvalidToken)?, Token::hash_secret(secret));
    let invitation =
        account.invitations.iter().find(|it| verify_slices_are_equal(&it.secret_hash, &secret_hash).is_ok());
    Ok((account, invitation.ok_or(Refusal::InvalidToken)?))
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
