//! Keeps other writers from contradicting what the provider has stored through SCIM.
//!
//! A SCIM user has one account. SCIM owns its subject, which is `externalId`, and its memberships in SCIM groups. No
//! other account gets that subject or the user's `userName`, because a deactivation would not revoke it.

use weir_directory::{GroupId, Name};
use weir_enrollment::api::Refusal;

use crate::{
    account::{Account, Kind, Subject},
    error::refuse_input,
    identities::{GroupNames, join_names},
    scim_resources::{IndexKey, ResourceKind},
    transaction::Transaction,
};

impl Transaction<'_> {
    pub fn create_subject(&self, id: &str) -> Subject {
        Subject { id: id.into(), issuer: self.config.oidc.as_ref().map(|it| it.issuer.clone()).unwrap_or_default() }
    }

    /// Returns the account that is linked to `subject`, or that keeps it for a deleted user.
    pub fn find_subject_holder(&self, subject: &Subject) -> Option<&Name> {
        let find_name = |subject: &Subject| self.new_subjects.get(subject).or(self.base.subjects.get(subject));
        find_name(subject).or_else(|| find_name(&Subject { id: subject.id.clone(), issuer: String::new() }))
    }

    /// Returns the account of the SCIM user with `key`.
    pub fn find_managed_name(&self, key: IndexKey) -> Option<&Name> {
        let id = self.base.scim.find_ids(ResourceKind::User, key).next()?;
        let name = self.base.scim.get_resource(ResourceKind::User, id)?.name.as_ref()?;
        (self.get_account(name)?.get_scim_id() == Some(id)).then_some(name)
    }

    /// Returns the account of the SCIM user whom a command means by `name`: the account of that name, or else the user
    /// with that `userName`.
    pub fn resolve_managed_name<'a>(&'a self, name: &'a Name) -> Option<&'a Name> {
        match self.get_account(name) {
            Some(account) if account.get_scim_id().is_some() => Some(name),
            Some(account) if !account.is_revoked => None,
            _ if Kind::find_in_topology(&self.contents, name.as_str()).is_some() => None,
            _ => self.find_managed_name(IndexKey::UniqueName(name.as_str().into())),
        }
    }

    /// Returns why `name` cannot become a technician: it is the `userName` of a SCIM user with another account.
    pub fn find_user_name_conflict(&self, name: &Name) -> Option<String> {
        let other = self.resolve_managed_name(name).filter(|other| *other != name)?;
        Some(format_user_name_conflict(name, other))
    }

    /// Refuses a revocation of `names` that would leave the access of the SCIM user whose `userName` is `name`.
    pub fn check_revoked_name(&self, name: &Name, names: &[Name]) -> Result<(), Refusal> {
        let has_access = self.get_account(name).is_some_and(|account| !account.is_revoked)
            || Kind::find_in_topology(&self.contents, name.as_str()).is_some();
        match self.find_managed_name(IndexKey::UniqueName(name.as_str().into())) {
            Some(other) if !has_access && !self.is_revoked(other) && !names.contains(other) => {
                Err(refuse_input(None, format_user_name_conflict(name, other)))
            }
            _ => Ok(()),
        }
    }

    fn find_external_id(&self, account: &Account) -> Option<String> {
        let user = self.base.scim.get_resource(ResourceKind::User, account.get_scim_id()?)?;
        user.parse_attributes()["externalId"].as_str().map(String::from)
    }

    /// Returns why `account` cannot be linked to `subject`. A link that contradicts `externalId` may be removed.
    pub fn find_scim_link_conflict(&self, name: &Name, account: &Account, subject: Option<&Subject>) -> Option<String> {
        let own = self.create_subject(&self.find_external_id(account)?);
        let is_allowed = subject.map_or(account.get_subject().is_some_and(|it| *it != own), |it| *it == own);
        (!is_allowed).then(|| {
            format!(
                "SCIM manages {name:?}, who signs in with the subject {:?} of externalId; change that at the identity \
                 provider, or use `revoke`",
                own.id
            )
        })
    }

    /// Ends the revocation of `account`, and drops a subject that it has kept only to refuse that subject's logins.
    pub fn reinstate_account(&self, account: &mut Account) {
        if std::mem::take(&mut account.is_revoked) {
            let external_id = self.find_external_id(account);
            if let Some(link) = &mut account.provider {
                link.subject.take_if(|it| it.issuer.is_empty() || external_id.is_some_and(|id| id != it.id));
            }
        }
    }

    /// Returns why `name` cannot get a token with `groups`, if SCIM manages it. Empty `groups` keep the account's.
    pub fn find_scim_token_conflict(&self, name: &Name, groups: &[GroupId]) -> Option<String> {
        if let Some(message) = self.find_user_name_conflict(name) {
            return Some(message);
        }
        let account = self.get_account(name)?;
        if !self.base.scim.get_resource(ResourceKind::User, account.get_scim_id()?)?.is_active {
            return Some(format!("SCIM has deactivated {name:?}; activate the user at the identity provider"));
        }
        if groups.is_empty() {
            return None;
        }
        let group_names = GroupNames::new(&self.contents);
        let [held, requested] = [&account.groups[..], groups].map(|ids| group_names.get_names(ids));
        (held != requested).then(|| {
            format!("SCIM manages {name:?}, so a token cannot replace the groups [{}]; omit them", join_names(&held))
        })
    }

    /// Returns why `account` cannot have `groups`: a change would contradict the members of a SCIM group.
    pub fn find_scim_group_conflict(&self, name: &Name, account: &Account, groups: &[GroupId]) -> Option<String> {
        let link = account.provider.as_ref().filter(|link| link.scim_id.is_some())?;
        let (group_name, _) = self.contents.groups.iter().find(|(group_name, id)| {
            let is_member = groups.contains(id);
            is_member != account.groups.contains(id)
                && (self.base.scim.find_ids(ResourceKind::Group, IndexKey::TopologyGroup((*group_name).clone())))
                    .any(|scim_id| link.scim_groups.contains(&scim_id) != is_member)
        })?;
        Some(format!(
            "SCIM decides whether {name:?} is in {group_name:?}; change that at the identity provider, or use `grant` \
             or `revoke`"
        ))
    }
}

fn format_user_name_conflict(name: &Name, other: &Name) -> String {
    format!("{name:?} is the userName of the SCIM user whose technician is {other:?}; use that name")
}
