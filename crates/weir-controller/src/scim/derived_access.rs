//! Makes a merged account follow the merged SCIM resources.
//!
//! A branch derives groups from its memberships and its groups' names, and a subject from `externalId`. If the other
//! branch has changed one of those, joining the accounts alone would keep what no request can withdraw.

use std::collections::BTreeSet;

use weir_directory::{Contents, GroupId};

use crate::{
    account::Account,
    identities::MAX_GROUP_COUNT,
    scim_resources::{IndexKey, ResourceKind, ResourceRecord, Resources},
};

/// An account with the merged ids of its groups, and the resources and the directory of its branch.
pub(crate) type AccountState<'a> = (Option<&'a Account>, &'a Resources, &'a Contents);

/// Returns the deletion of each group that only one side has created, if the other has given a group its name later. The
/// provider has done so because it did not find the first, and so will never change that again.
pub(crate) fn list_replaced_groups(
    shared: &Resources,
    sides: [&Resources; 2],
    merged: &Resources,
) -> Vec<ResourceRecord> {
    let kind = ResourceKind::Group;
    let mut records = Vec::new();
    for (id, group) in merged.get_table(kind).iter().filter(|(id, _)| shared.get_resource(kind, **id).is_none()) {
        let (Some(name), Some(opposite)) = (&group.name, sides.iter().find(|it| it.get_resource(kind, *id).is_none()))
        else {
            continue;
        };
        let is_successor = |other_id| {
            let [own, other] = [merged, opposite].map(|it| it.get_resource(kind, other_id));
            own == other && other.is_some_and(|other| other.version > group.version)
        };
        if merged.find_ids(kind, IndexKey::TopologyGroup(name.clone())).any(is_successor) {
            records.push((kind, *id, None));
        }
    }
    records
}

/// `account` is the join of `sides`, and `merged` has the joined resources.
pub(crate) fn update_derived_access(
    account: &mut Account,
    shared: AccountState<'_>,
    sides: [AccountState<'_>; 2],
    merged: &Resources,
    contents: &Contents,
) {
    let Some(user_id) = account.get_scim_id() else { return };
    let link = account.provider.get_or_insert_default();
    link.scim_groups.retain(|id| merged.get_resource(ResourceKind::Group, *id).is_some());
    let derive_groups = |(account, resources, own_contents): AccountState<'_>| -> BTreeSet<GroupId> {
        let ids = account.into_iter().flat_map(|it| &it.provider).flat_map(|link| &link.scim_groups);
        let names = ids.filter_map(|id| resources.get_resource(ResourceKind::Group, *id)?.name.as_ref());
        let names = names.filter(|name| own_contents.groups.get(name.as_str()).is_some());
        names.filter_map(|name| contents.groups.get(name.as_str()).copied()).collect()
    };
    let current = derive_groups((Some(account), merged, contents));
    let earlier: BTreeSet<_> = sides.into_iter().flat_map(derive_groups).collect();
    let is_assigned = |state: AccountState<'_>, group: &GroupId| {
        state.0.is_some_and(|it| it.groups.contains(group)) && !derive_groups(state).contains(group)
    };
    // A command may have assigned a group that SCIM no longer manages in its branch.
    let is_newly_assigned =
        |group: &GroupId| !is_assigned(shared, group) && sides.iter().any(|it| is_assigned(*it, group));
    account.groups.retain(|group| current.contains(group) || !earlier.contains(group) || is_newly_assigned(group));
    let groups = BTreeSet::from_iter(account.groups.iter().chain(current.difference(&earlier)).copied());
    if groups.len() + account.grants.len() <= MAX_GROUP_COUNT {
        account.groups = groups.into_iter().collect();
    }

    let find_external_id = |resources: &Resources| {
        Some(
            resources.get_resource(ResourceKind::User, user_id)?.parse_attributes()["externalId"]
                .as_str()
                .map(String::from),
        )
    };
    let (Some(subject), Some(external_id)) = (account.get_subject().cloned(), find_external_id(merged)) else { return };
    // As in `save_user`, a name that an admin has revoked keeps its subject.
    if external_id.as_ref() == Some(&subject.id) || (account.is_revoked && !account.is_deactivated()) {
        return;
    }
    let holders = || {
        sides
            .iter()
            .filter_map(|(it, resources, _)| Some((it.filter(|it| it.get_subject() == Some(&subject))?, *resources)))
    };
    if holders().next().is_some()
        && holders().all(|(_, resources)| find_external_id(resources).is_some_and(|id| id != external_id))
    {
        account.devices.retain(|device| !device.is_signed_in);
        account.provider.get_or_insert_default().subject = None;
    }
}
