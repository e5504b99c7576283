//! Keeps an admin's commands from contradicting what the provider has stored through SCIM.

use weir_directory::{GroupId, Name};

use crate::{
    account::Account,
    identities::{GroupNames, join_names},
    scim_resources::{IndexKey, ResourceKind},
    transaction::Transaction,
};

impl Transaction<'_> {
    /// Returns why `name` cannot get a token with `groups`, if SCIM manages it. Empty `groups` keep the account's.
    pub fn find_scim_token_conflict(&self, name: &Name, groups: &[GroupId]) -> Option<String> {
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
