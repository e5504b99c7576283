//! Joins the provider's users to accounts, by issuer and subject only.

use std::sync::Arc;

use weir_directory::{AdmissionError, Credential, Name};
use weir_enrollment::api::{LoginRequest, Refusal, SUCCESSOR_CONTEXT};

use crate::{
    account::{Account, Kind, Subject, find_free_name},
    enrollment::NewDevice,
    error::refuse_input,
    identities::{GroupNames, Invitee, join_names},
    invitation::MAX_DEVICE_COUNT,
    scim_resources::{IndexKey, ResourceKind},
    transaction::Transaction,
    withdrawals::Withdrawal,
};

/// What the provider has just said of a user.
#[derive(Clone)]
pub(crate) struct Confirmation {
    pub subject: Subject,
    /// With `None` the account keeps its groups. Those that the topology lacks are ignored.
    pub groups: Option<Vec<Name>>,
    /// The log's, from before the provider was asked. Groups that were set afterwards may be newer than `groups`.
    pub start_version: u64,
}

/// A login that the provider has confirmed.
#[derive(Clone)]
pub(crate) struct Admission {
    pub confirmation: Confirmation,
    /// For a new account, or why the claims give none.
    pub name: Result<Name, String>,
    pub request: LoginRequest,
}

impl Transaction<'_> {
    /// After an error, the transaction is unchanged.
    pub fn admit_login(&mut self, admission: &Admission) -> Result<Credential, Refusal> {
        let Admission { confirmation, request, .. } = admission;
        let (name, mut account) = self.find_or_create_account(admission)?;
        if let Some(expected) = request.expected_name.as_ref().filter(|expected| **expected != name) {
            let message =
                format!("this device belongs to {expected}, and the login is that of {name}; --replace replaces it");
            return Err(refuse_input(None, message));
        }
        if account.get_active_kind() != Some(Kind::Technician) {
            return Err(AdmissionError::Revoked.into());
        }
        let predecessor =
            request.predecessor.as_ref().filter(|it| it.key.verify(SUCCESSOR_CONTEXT, &request.keys, &it.signature));
        let replaced = account
            .devices
            .iter()
            .find(|device| device.keys.is_some_and(|it| predecessor.is_some_and(|old| old.key == it.signing)));
        let device_name = match replaced {
            Some(device) => device.name.clone(),
            None if account.devices.len() >= MAX_DEVICE_COUNT => {
                let message = format!("{name:?} has {MAX_DEVICE_COUNT} devices already; ask an admin to revoke one");
                return Err(refuse_input(None, message));
            }
            None => find_free_name(&request.device, |candidate| {
                account.devices.iter().any(|it| it.name == *candidate)
                    || account.invitations.iter().any(|it| it.device.as_ref() == Some(candidate))
            }),
        };
        let groups = self.select_groups(&account, confirmation)?;
        // A login's code works only once, so it cannot ask again.
        let groups = groups.filter(|_| account.groups_version <= confirmation.start_version);
        self.actor = name.to_string();
        if account.get_subject() != Some(&confirmation.subject) {
            account.provider.get_or_insert_default().subject = Some(Arc::new(confirmation.subject.clone()));
            self.record_audit("link", name.as_str(), confirmation.subject.to_string());
            self.new_subjects.insert(confirmation.subject.clone(), name.clone());
            self.set_account(&name, account);
        }
        groups.map_or(Ok(()), |groups| self.set_groups(&Invitee { name: name.clone(), groups, line: None }))?;
        let (generation, kind, keys) = (self.create_generation(&name), Kind::Technician, request.keys);
        let device = NewDevice {
            kind,
            groups: None,
            name: Some(&device_name),
            generation,
            keys,
            is_replacement: false,
            is_signed_in: true,
        };
        self.add_device(&name, device);
        self.create_credential(&name, generation)
    }

    /// Applies what the provider says at a renewal by the technician `name`.
    pub fn apply_confirmation(&mut self, name: &Name, confirmation: &Confirmation) -> Result<(), Refusal> {
        let account = self.get_account(name).filter(|account| account.get_subject() == Some(&confirmation.subject));
        let account = account.ok_or(Refusal::LoginRequired("its user is no longer linked to that login".into()))?;
        let groups = self.select_groups(account, confirmation)?;
        if groups.is_some() && account.groups_version > confirmation.start_version {
            return Err(Refusal::ProviderUnavailable("the user's groups have changed since its answer".into()));
        }
        groups.map_or(Ok(()), |groups| self.set_groups(&Invitee { name: name.clone(), groups, line: None }))
    }

    /// Lets the provider's user `id` sign in as the technician `name`, who is created if the name is free. With `None`
    /// it removes the link. Either revokes the devices that another user has signed in.
    pub fn link_subject(&mut self, name: &Name, id: Option<&str>) -> Result<(), Refusal> {
        let config = self.config.oidc.as_ref().ok_or(refuse_input(None, "the controller has no [controller.oidc]"));
        let subject = id
            .map(|id| config.map(|config| Subject { issuer: config.issuer.clone(), id: id.trim().into() }))
            .transpose()?;
        if let Some(subject) = &subject {
            if !(1..=255).contains(&subject.id.len()) || subject.id.contains(char::is_control) {
                return Err(refuse_input(None, "expected a subject of 1 to 255 printable characters"));
            } else if let Some(other) = self.find_linked_name(subject).filter(|other| *other != name) {
                let message = format!("that subject belongs to {other:?}; `weir admin link {other} --none` frees it");
                return Err(refuse_input(None, message));
            } else if let Some(message) = self.find_user_name_conflict(name) {
                return Err(refuse_input(None, message));
            }
        }
        let account = match (&subject, self.get_account(name)) {
            (Some(_), _) if self.is_name_free(name) => Account::new(Kind::Technician),
            (None, Some(account)) if account.get_subject().is_some() => account.clone(),
            _ => self.require_technician(name, None)?,
        };
        if let Some(message) = self.find_scim_link_conflict(name, &account, subject.as_ref()) {
            return Err(refuse_input(None, message));
        }
        self.record_audit(
            if id.is_some() { "link" } else { "unlink" },
            name.as_str(),
            subject.as_ref().map(Subject::to_string).unwrap_or_default(),
        );
        self.record_withdrawal(Withdrawal::Subject(name.clone()));
        self.replace_subject(name, account, subject);
        Ok(())
    }

    /// Stores `account` with `subject`, and revokes the devices that its previous subject has signed in.
    pub fn replace_subject(&mut self, name: &Name, mut account: Account, subject: Option<Subject>) {
        if account.get_subject() != subject.as_ref() {
            for device in account.devices.extract_if(.., |device| device.is_signed_in) {
                self.contents.revoke_device(name, device.generation);
                self.record_audit("revoke-device", name.as_str(), device.name.as_str());
            }
            account.provider.get_or_insert_default().subject = subject.map(Arc::new);
        }
        self.set_account(name, account);
    }

    /// Returns whether no account, node, revocation or SCIM user has `name`.
    pub fn is_name_free(&self, name: &Name) -> bool {
        self.get_account(name).is_none()
            && !self.is_revoked(name)
            && self.resolve_managed_name(name).is_none()
            && Kind::find_in_topology(&self.contents, name.as_str()).is_none()
    }

    fn find_linked_name(&self, subject: &Subject) -> Option<&Name> {
        let find_user = || self.find_managed_name(IndexKey::ExternalId(subject.id.as_str().into()));
        self.find_subject_holder(subject).or_else(find_user)
    }

    fn find_or_create_account(&self, admission: &Admission) -> Result<(Name, Account), Refusal> {
        let Confirmation { subject, groups, .. } = &admission.confirmation;
        if let Some(name) = self.find_linked_name(subject)
            && let Some(account) = self.get_account(name)
        {
            // The first login of a SCIM user links its account, so another issuer's subject cannot join it afterwards.
            if let Some(other) = account.get_subject().filter(|it| *it != subject && !account.is_revoked) {
                let message = format!("the SCIM user {name} is linked to the subject {other}; ask an admin");
                return Err(refuse_input(None, message));
            }
            return Ok((name.clone(), account.clone()));
        }
        let refuse_login = |cause: &str| {
            refuse_input(
                None,
                format!("the network has no user with the subject {:?}{cause}; ask an admin", subject.id),
            )
        };
        let groups = groups.as_ref().ok_or_else(|| refuse_login(""))?;
        if groups.iter().all(|group| self.contents.groups.get(group.as_str()).is_none()) {
            return Err(refuse_login(", and none of the user's groups is in its topology"));
        }
        let name = admission.name.clone().map_err(|cause| refuse_login(&format!(", and {cause}")))?;
        // Whoever can set a claim must not gain the access that belongs to a name.
        if !self.is_name_free(&name) || self.contents.users.get(name.as_str()).is_some() {
            return Err(refuse_login(&format!(", and the name {name} is in use, so it needs `weir admin link`")));
        }
        Ok((name, Account::new(Kind::Technician)))
    }

    /// Returns the groups that `account` gets from `confirmation`, unless it has them.
    fn select_groups(&self, account: &Account, confirmation: &Confirmation) -> Result<Option<Vec<Name>>, Refusal> {
        let Some(mut names) = confirmation.groups.clone() else { return Ok(None) };
        if let Some(link) = account.provider.as_ref().filter(|link| link.scim_id.is_some()) {
            // SCIM decides its own groups. A claim only keeps one that the account had before.
            let (scim, held) = (&self.base.scim, GroupNames::new(&self.contents).get_names(&account.groups));
            let find_group =
                |name: &Name| scim.find_ids(ResourceKind::Group, IndexKey::TopologyGroup(name.clone())).next();
            names.retain(|name| find_group(name).is_none() || held.contains(name));
            names.extend(
                held.into_iter().filter(|name| find_group(name).is_some_and(|id| link.scim_groups.contains(&id))),
            );
        }
        names.retain(|name| self.contents.groups.get(name.as_str()).is_some());
        names.sort_unstable();
        names.dedup();
        let mut ids: Vec<_> =
            names.iter().filter_map(|name| self.contents.groups.get(name.as_str()).copied()).collect();
        ids.sort_unstable();
        self.enforce_group_limit(&mut Account { groups: ids.clone(), ..account.clone() })
            .map_err(|cause| refuse_input(None, format!("the user's {cause}: {}", join_names(&names))))?;
        Ok((ids != account.groups).then_some(names))
    }
}
