//! What a change of a SCIM resource does to the accounts.

use std::{collections::BTreeSet, sync::Arc};

use hyper::StatusCode;
use serde_json::Value;
use weir_directory::{GroupId, Name};
use weir_enrollment::api::Refusal;

use super::{failure::Failure, patch::Edit};
use crate::{
    account::{Account, Kind, UNKNOWN_GROUPS, convert_to_name, find_free_name, list_changed_names},
    entry::Removals,
    identities::{GroupNames, join_names},
    scim_resources::{IndexKey, Resource, ResourceKind},
    staff::compute_default_limit,
    transaction::Transaction,
    withdrawals::Withdrawal,
};

/// The period to which the limit on removals applies, as that of a nightly `sync` does.
const REMOVAL_PERIOD_SECONDS: u64 = 24 * 60 * 60;

impl From<Refusal> for Failure {
    fn from(refusal: Refusal) -> Self {
        Self::create_bad_request("invalidValue", refusal)
    }
}

impl Transaction<'_> {
    /// Creates or changes the resource `id`. Without `edit`, it deletes it.
    pub(super) fn save_resource(&mut self, kind: ResourceKind, id: u64, edit: Option<Edit<'_>>) -> Result<(), Failure> {
        let previous = self.base.scim.get_resource(kind, id);
        for key in edit.iter().flat_map(|edit| kind.list_index_keys(&edit.attributes)) {
            let description = match &key {
                IndexKey::UniqueName(_) => kind.get_unique_attribute().into(),
                IndexKey::ExternalId(_) if kind == ResourceKind::User => "externalId".into(),
                IndexKey::TopologyGroup(name) => format!("name in the topology, {name}"),
                _ => continue,
            };
            if let Some(other) = self.base.scim.find_ids(kind, key).find(|other| *other != id) {
                return Err(Failure::create_conflict(format!("{} {other} has the same {description}", kind.as_str())));
            }
        }
        let (name, is_active) = match kind {
            ResourceKind::User => self.save_user(id, previous, edit.as_ref().map(|edit| &edit.attributes))?,
            ResourceKind::Group => (self.save_group(id, previous, edit.as_ref())?, false),
        };
        // The end of an active user revokes its account, which every merge keeps.
        if previous.is_some_and(|it| !it.is_active) {
            self.record_withdrawals(kind, id, edit.as_ref());
        }
        if previous.is_some() && edit.as_ref().is_some_and(|edit| edit.has_identifier) {
            self.confirm_identifier(kind, id);
        }
        let version = previous.map_or(0, |it| it.version);
        let is_removal = edit.as_ref().is_some_and(Edit::has_removal);
        let resource = edit.map(|edit| Resource { attributes: edit.attributes.to_string(), name, is_active, version });
        if resource.as_ref() != previous {
            let (action, described) = match (previous, &resource) {
                (_, None) => ("delete", previous),
                (None, resource) => ("add", resource.as_ref()),
                (_, resource) => ("change", resource.as_ref()),
            };
            let subject = described.and_then(|it| it.name.as_ref()).map_or("", Name::as_str);
            self.record_audit(&format!("{action}-scim-{}", kind.as_str().to_lowercase()), subject, id.to_string());
            let resource = resource.map(|resource| Arc::new(Resource { version: self.entry.version, ..resource }));
            self.entry.scim_resources.push((kind, id, resource));
        } else if is_removal || self.has_changes() {
            // An abandoned request must not undo a removal, even one that has found nothing to remove.
            self.record_write(kind, id);
        }
        Ok(())
    }

    /// For a request to the existing group or inactive user `id`.
    fn record_withdrawals(&mut self, kind: ResourceKind, id: u64, edit: Option<&Edit<'_>>) {
        match edit {
            Some(edit) if !edit.has_removal() => {}
            Some(edit) if kind == ResourceKind::Group && edit.has_all_members => {
                self.record_withdrawal(Withdrawal::MemberList { group_id: id })
            }
            Some(edit) if kind == ResourceKind::Group => {
                for (&user_id, _) in edit.members.iter().filter(|(_, is_member)| !**is_member) {
                    self.record_withdrawal(Withdrawal::Member { group_id: id, user_id });
                }
            }
            _ => self.record_withdrawal(Withdrawal::Resource(kind, id)),
        }
    }

    /// Raises the write version of an existing resource, and leaves it unchanged.
    fn record_write(&mut self, kind: ResourceKind, id: u64) {
        let resource = self.base.scim.get_table(kind).get(&id);
        self.entry.scim_resources.extend(resource.map(|resource| (kind, id, Some(resource.clone()))));
    }

    /// Lists the technicians with a device or a group whom this write has revoked, or taken a group or a device from.
    pub(super) fn list_removals(&self) -> Vec<Name> {
        let is_removal = |name: &Name| {
            let (before, after) = (self.base.get_account(name).filter(|it| !it.is_revoked)?, self.get_account(name)?);
            let groups = &before.groups;
            Some(
                (after.is_revoked && !groups.is_empty())
                    || after.devices.len() < before.devices.len()
                    || groups.iter().any(|group| !after.groups.contains(group)),
            )
        };
        let mut names = list_changed_names(&self.base.accounts, &self.accounts);
        names.retain(|name| is_removal(name) == Some(true));
        names
    }

    /// Counts each of `names` against the limit of the period, unless it has counted in that period.
    pub(super) fn record_removals(&mut self, names: &[Name]) -> Result<(), Failure> {
        let mut removals = self.marks.removals.clone();
        if self.now >= removals.started_at + REMOVAL_PERIOD_SECONDS {
            removals = Removals { started_at: self.now, ..Removals::default() };
        }
        let mut count = 0;
        for name in names {
            let link = self.get_account_mut(name).provider.get_or_insert_default();
            count +=
                usize::from(std::mem::replace(&mut link.removal_period, removals.started_at) != removals.started_at);
        }
        // The users whom the period has deactivated still count, so the limit does not fall as it is used.
        let limit = compute_default_limit(self.base.scim.active_user_count + removals.count).max(removals.allowance);
        if count > 0 && removals.count + count > limit {
            let (previous_count, total) = (removals.count, removals.count + count);
            let detail = format!(
                "the request would take access from {count} technicians after {previous_count} within a day, and the limit \
                 is {limit}; if {total} or more are intended, run `weir admin allow-removals COUNT`"
            );
            return Err(Failure::new(StatusCode::TOO_MANY_REQUESTS, detail));
        }
        self.marks.removals = Removals { count: removals.count + count, ..removals };
        Ok(())
    }

    /// Starts a new period, in which SCIM may take access from `count` technicians.
    pub fn allow_removals(&mut self, count: usize) {
        self.marks.removals = Removals { started_at: self.now, allowance: count, ..Removals::default() };
        self.record_audit("allow-removals", "", count.to_string());
    }

    /// Gives each group that this write has added to the topology the members of its SCIM group.
    pub fn fill_new_groups(&mut self) -> Result<(), Refusal> {
        let (base, contents) = (self.base, self.contents.clone());
        let group_names = GroupNames::new(&contents);
        for (name, group) in
            contents.groups.iter().filter(|(name, _)| base.contents().groups.get(name.as_str()).is_none())
        {
            for id in base.scim.find_ids(ResourceKind::Group, IndexKey::TopologyGroup(name.clone())) {
                for user_id in base.scim.iter_members(id) {
                    self.set_membership(user_id, (id, true), [None, Some(*group)], &group_names)?;
                }
            }
        }
        Ok(())
    }

    /// Returns the account's name, and whether the user is active. Without `attributes`, the user is deleted.
    fn save_user(
        &mut self,
        id: u64,
        previous: Option<&Resource>,
        attributes: Option<&Value>,
    ) -> Result<(Option<Name>, bool), Failure> {
        let is_active =
            attributes.is_some_and(|it| it["active"].as_bool().unwrap_or(previous.is_none_or(|it| it.is_active)));
        let (name, mut account) = match (self.find_user_account(id), attributes) {
            (Some(found), _) => found,
            (None, Some(attributes)) => self.select_account(attributes)?,
            (None, None) => return Ok((None, false)),
        };
        let old_attributes = previous.map(Resource::parse_attributes).unwrap_or_default();
        if let Some((other, has_subject)) = attributes.and_then(|it| self.find_duplicate(&name, it, &old_attributes)) {
            let (attribute, command) = if has_subject {
                ("externalId", format!("link {other} --none"))
            } else {
                ("userName", format!("revoke {other}"))
            };
            return Err(Failure::create_conflict(format!(
                "the user's technician is {name}, and its {attribute} belongs to the technician {other}; if {other} is \
                 not needed, run `weir admin {command}`"
            )));
        }
        let link = account.provider.get_or_insert_default();
        link.scim_id = Some(id);
        link.subject.take_if(|subject| subject.issuer.is_empty());
        // A token from before the takeover must not replace the groups when it is used.
        account.invitations.iter_mut().for_each(|invitation| invitation.groups = None);
        let is_revoked_by_admin = account.is_revoked && !account.is_deactivated();
        account.is_revoked &= is_revoked_by_admin || !is_active;
        let external_id = attributes.unwrap_or(&old_attributes)["externalId"].as_str();
        // A revoked account keeps its subject until its reinstatement, so that no login creates another account.
        let has_new_subject = previous.is_some()
            && old_attributes["externalId"].as_str() != external_id
            && account.get_subject().is_some_and(|subject| Some(&*subject.id) != external_id)
            && !is_revoked_by_admin;
        if attributes.is_none() && account.get_subject().is_none() {
            let subject =
                external_id.map(|id| self.create_subject(id)).filter(|it| self.find_subject_holder(it).is_none());
            account.provider.get_or_insert_default().subject = subject.map(Arc::new);
        }
        if has_new_subject {
            self.replace_subject(&name, account, None);
        } else if self.get_account(&name) != Some(&account) {
            self.set_account(&name, account);
        }
        let is_deactivated = !is_active && !self.is_revoked(&name);
        // A new name has no credential, so an import's inactive users stay out of the directory.
        if is_deactivated && self.base.get_account(&name).is_some() {
            self.revoke(&name, false)?;
        }
        // A merge or an earlier release can leave the user's subject with another technician.
        let holder =
            external_id.filter(|_| !is_active).and_then(|id| self.find_subject_holder(&self.create_subject(id)));
        let is_current = |account: &Account| !account.is_revoked && account.get_scim_id().is_none();
        if let Some(other) = holder.filter(|it| self.get_account(it).is_some_and(is_current)).cloned() {
            self.revoke(&other, false)?;
        }
        if is_deactivated || attributes.is_none() {
            let version = self.entry.version;
            let account = self.get_account_mut(&name);
            if !account.is_revoked {
                account.revoke(version);
            }
            let link = account.provider.get_or_insert_default();
            if is_deactivated {
                link.deactivation_version = account.revocation_version;
            }
            if attributes.is_none() {
                link.scim_id = None;
                let group_ids = std::mem::take(&mut link.scim_groups);
                account.set_groups(Vec::new(), version);
                group_ids.into_iter().for_each(|id| self.record_write(ResourceKind::Group, id));
            }
        }
        Ok((Some(name), is_active))
    }

    fn get_account_mut(&mut self, name: &Name) -> &mut Account {
        Arc::make_mut(self.accounts.get_mut(name).expect("this write has stored the account"))
    }

    /// Returns a technician besides `name` whom the user with `attributes` could sign in as or be listed as, and whether
    /// it has the user's subject. A deactivation would not revoke it.
    fn find_duplicate(&self, name: &Name, attributes: &Value, previous: &Value) -> Option<(Name, bool)> {
        let get_new_text = |key| attributes[key].as_str().filter(|_| attributes[key] != previous[key]);
        let holder = get_new_text("externalId").and_then(|id| self.find_subject_holder(&self.create_subject(id)));
        let is_unmanaged = |other: &Name| {
            self.get_account(other)
                .is_some_and(|it| it.get_active_kind() == Some(Kind::Technician) && it.get_scim_id().is_none())
        };
        let namesake = get_new_text("userName").and_then(|text| text.trim().parse().ok()).filter(is_unmanaged);
        let duplicates = [holder.map(|other| (other.clone(), true)), namesake.map(|other| (other, false))];
        duplicates.into_iter().flatten().find(|(other, _)| other != name)
    }

    fn find_user_account(&self, id: u64) -> Option<(Name, Account)> {
        let name = self.base.scim.get_resource(ResourceKind::User, id)?.name.clone()?;
        let account = self.get_account(&name).filter(|account| account.get_scim_id() == Some(id))?.clone();
        Some((name, account))
    }

    /// Returns the technician whom a new user takes over: the one with its subject, or else with its `userName`.
    fn select_account(&self, attributes: &Value) -> Result<(Name, Account), Failure> {
        let find_unmanaged = |name: &Name| {
            let account = self.get_account(name).filter(|it| it.kind == Kind::Technician && it.get_scim_id().is_none());
            account.map(|account| (name.clone(), account.clone()))
        };
        let subject = attributes["externalId"].as_str().map(|id| self.create_subject(id));
        if let Some(found) = subject.as_ref().and_then(|subject| find_unmanaged(self.find_subject_holder(subject)?)) {
            return Ok(found);
        }
        let user_name = attributes["userName"].as_str().unwrap_or_default().trim();
        let exact_name = user_name.parse::<Name>().ok();
        // The name of a deleted user does not pass to another subject.
        let is_available = |(name, it): &(Name, Account)| {
            // An earlier release stored no subject without single sign-on.
            let is_same_person = match self.base.scim.deleted_external_ids.get(name) {
                Some(id) => attributes["externalId"] == **id,
                None => subject.is_none() || !it.is_deactivated(),
            };
            !it.is_revoked || (it.get_subject().is_none() && is_same_person)
        };
        match exact_name.as_ref().and_then(find_unmanaged).filter(is_available) {
            Some((name, account)) if account.get_subject().is_some() => Err(Failure::create_conflict(format!(
                "the technician {name} signs in with a subject that differs from externalId; map externalId to the \
                 claim of controller.oidc.subject_claim, or run `weir admin link {name} --none`"
            ))),
            Some(found) => Ok(found),
            None => {
                let is_exact = |name: &Name| Some(name) == exact_name.as_ref();
                let is_taken = |name: &Name| match is_exact(name) {
                    true => {
                        self.get_account(name).is_some()
                            || Kind::find_in_topology(&self.contents, name.as_str()).is_some()
                    }
                    false => !self.is_name_free(name) || self.contents.users.get(name.as_str()).is_some(),
                };
                let name = exact_name
                    .clone()
                    .or_else(|| convert_to_name(&format!("{user_name:.56}").replace(|it: char| !it.is_ascii(), " ")));
                let name = find_free_name(
                    &name
                        .unwrap_or_else(|| format!("user-{}", self.entry.version).parse().expect("the text is a name")),
                    is_taken,
                );
                // `revoke --force` leaves a name in the directory alone.
                let account = Account { is_revoked: self.is_revoked(&name), ..Account::new(Kind::Technician) };
                Ok((name, account))
            }
        }
    }

    /// Returns the name of its group in the topology. Without `edit`, the group is deleted.
    fn save_group(
        &mut self,
        id: u64,
        previous: Option<&Resource>,
        edit: Option<&Edit<'_>>,
    ) -> Result<Option<Name>, Refusal> {
        let (base, name) = (self.base, edit.and_then(|edit| convert_to_name(edit.attributes["displayName"].as_str()?)));
        let [old_group, group] = [previous.and_then(|it| it.name.as_ref()), name.as_ref()]
            .map(|name| base.contents().groups.get(name?.as_str()).copied());
        let mut user_ids: BTreeSet<_> = edit.iter().flat_map(|edit| edit.members.keys().copied()).collect();
        if edit.is_none() || old_group != group {
            user_ids.extend(base.scim.iter_members(id));
        }
        // A whole list also applies to the users who had the group before SCIM managed them.
        let mut former_ids = BTreeSet::new();
        if let Some(old_group) = old_group.filter(|_| edit.is_none_or(|edit| edit.has_all_members)) {
            let holders = base.accounts.values().filter(|account| account.groups.contains(&old_group));
            former_ids.extend(holders.filter_map(|account| account.get_scim_id()).filter(|id| !user_ids.contains(id)));
        }
        let group_names = GroupNames::new(base.contents());
        for &user_id in user_ids.iter().chain(&former_ids) {
            let is_member =
                edit.is_some_and(|edit| edit.members.get(&user_id) != Some(&false)) && !former_ids.contains(&user_id);
            self.set_membership(user_id, (id, is_member), [old_group, group.filter(|_| is_member)], &group_names)?;
        }
        // So does that of a request which gives the group its name. Providers send an empty one before the members.
        let list = edit.filter(|edit| edit.has_all_members && edit.members.values().any(|is_member| *is_member));
        if let (Some(edit), Some(group)) = (list, group.filter(|group| old_group != Some(*group))) {
            let holders = base.accounts.values().filter(|account| account.groups.contains(&group));
            for user_id in holders.filter_map(|it| it.get_scim_id()).filter(|id| edit.members.get(id) != Some(&true)) {
                self.set_membership(user_id, (id, false), [Some(group), None], &group_names)?;
            }
        }
        Ok(name)
    }

    /// Sets whether a user is in the SCIM group `group_id`, and replaces the account's group `removed` with `added`.
    fn set_membership(
        &mut self,
        user_id: u64,
        (group_id, is_member): (u64, bool),
        [removed, added]: [Option<GroupId>; 2],
        group_names: &GroupNames<'_>,
    ) -> Result<(), Refusal> {
        let Some((name, mut account)) = self.find_user_account(user_id) else { return Ok(()) };
        // The membership may be in the same lost entries as an enrollment.
        if !is_member && removed.is_some() {
            self.suspend_lost_devices(&name);
        }
        let scim_groups = &mut account.provider.get_or_insert_default().scim_groups;
        if scim_groups.contains(&group_id) != is_member {
            scim_groups.retain(|id| *id != group_id);
            scim_groups.extend(is_member.then_some(group_id));
        }
        let kept = account.groups.iter().filter(|id| Some(**id) != removed && !UNKNOWN_GROUPS.contains(id));
        let groups = Vec::from_iter(kept.copied().chain(added).collect::<BTreeSet<_>>());
        if groups != account.groups || account.invitations.iter().any(|it| it.groups.is_some()) {
            self.record_audit("set-groups", name.as_str(), join_names(&group_names.get_names(&groups)));
            account.set_groups(groups, self.entry.version);
            self.set_memberships(&name, account, None)?;
        } else if self.get_account(&name) != Some(&account) {
            self.set_account(&name, account);
        }
        Ok(())
    }
}
