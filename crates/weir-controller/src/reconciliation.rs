//! Brings accounts in line with a directory that the log does not explain: an earlier release's, or one whose log
//! entries are lost. Nodes enforce the directory, so it decides.

use std::{collections::BTreeMap, sync::Arc};

use weir_directory::{Contents, GroupId, Name};

use crate::{
    account::{Account, Accounts, AdminRole, Device, Grant, Kind},
    identities::get_published_groups,
    key_file::KeyFile,
};

/// Removes the devices and tokens that `contents` revoke, and adds the enrollments that only they show. `version` is
/// the directory's. `may_have_enrolled` says whether groups beside a minimum generation can mean an enrollment.
/// `accounts` already agree with `known_contents`.
pub(crate) fn reconcile_accounts(
    accounts: &mut Accounts,
    [known_contents, contents]: [&Contents; 2],
    key_file: &KeyFile,
    version: u64,
    may_have_enrolled: impl Fn(&Account, u64) -> bool,
) {
    let is_possible = |name: &Name, generation| accounts.get(name).is_none_or(|it| may_have_enrolled(it, generation));
    let mut enrollments = list_enrollments(contents, key_file, is_possible);
    let nodes = contents.relays.iter().map(|(name, _)| name).chain(contents.connectors.iter().map(|(name, _)| name));
    let regrouped =
        contents.identities.iter().filter(|(_, it)| get_published_groups(it).is_some()).map(|(name, _)| name);
    let mut names: Vec<_> = accounts.keys().chain(enrollments.keys()).chain(nodes).chain(regrouped).cloned().collect();
    names.sort_unstable();
    names.dedup();
    for name in names {
        let previous = accounts.get(&name).map(Arc::as_ref);
        // Version 0.3.0 does not update a name's grants, so an unchanged record may be older than the account.
        let has_new_grants = contents.grants.get(name.as_str()) != known_contents.grants.get(name.as_str());
        let account = reconcile_account(&name, previous, enrollments.remove(&name), contents, has_new_grants, version);
        if let Some(account) = account.filter(|account| Some(account) != previous) {
            accounts.insert(name, Arc::new(account));
        }
    }
}

struct Enrollment {
    kind: Kind,
    device: Device,
    groups: Vec<GroupId>,
}

/// Returns each name's newest unrevoked enrollment that `contents` show.
fn list_enrollments(
    contents: &Contents,
    key_file: &KeyFile,
    is_possible: impl Fn(&Name, u64) -> bool,
) -> BTreeMap<Name, Enrollment> {
    let mut enrollments = BTreeMap::<Name, Enrollment>::new();
    let mut add_enrollment = |name: &Name, kind, generation, keys, groups| {
        let is_newest = enrollments.get(name).is_none_or(|it| it.device.generation <= generation);
        if is_newest && !contents.is_revoked(name, generation) {
            enrollments
                .insert(name.clone(), Enrollment { kind, device: Device::create_unrecorded(generation, keys), groups });
        }
    };
    for (name, generation, groups) in contents.decrypt_records(&key_file.derive_record_key()) {
        add_enrollment(&name, Kind::Technician, generation, None, groups);
    }
    for (name, entry) in contents.identities.iter().filter(|(_, entry)| entry.minimum_generation > 0) {
        if let Some(groups) =
            get_published_groups(entry).cloned().filter(|_| is_possible(name, entry.minimum_generation))
        {
            add_enrollment(name, Kind::Technician, entry.minimum_generation, None, groups);
        }
    }
    let admins = contents.list_admins().into_iter().map(|name| (name, Kind::Admin, None));
    let relays = contents.relays.iter().map(|(name, relay)| (name.clone(), Kind::Relay, relay.keys));
    let connectors = contents.connectors.iter().map(|(name, node)| (name.clone(), Kind::Connector, node.keys));
    for (name, kind, keys) in admins.chain(relays.chain(connectors).filter(|(.., keys)| keys.is_some())) {
        add_enrollment(&name, kind, contents.get_minimum_generation(name.as_str()), keys, Vec::new());
    }
    enrollments
}

fn reconcile_account(
    name: &Name,
    previous: Option<&Account>,
    enrollment: Option<Enrollment>,
    contents: &Contents,
    has_new_grants: bool,
    version: u64,
) -> Option<Account> {
    let (entry, node_kind) = (contents.identities.get(name.as_str()), Kind::find_in_topology(contents, name.as_str()));
    let added_version = contents.relays.get_version(name).max(contents.connectors.get_version(name));
    let mut account = match (previous, &enrollment, node_kind) {
        (Some(account), ..) => account.clone(),
        (None, Some(enrollment), _) => Account::new(enrollment.kind),
        // The revocation of a node that was removed and added again does not count.
        (None, None, Some(kind)) if contents.identities.get_version(name) >= added_version => {
            return Some(Account { is_revoked: true, ..Account::new(kind) });
        }
        (None, None, Some(_)) => return None,
        (None, None, None) => Account::new(Kind::Technician),
    };
    let had_access = !(account.devices.is_empty() && account.invitations.is_empty());
    let (kind, listed_keys) = (account.kind, enrollment.as_ref().and_then(|it| it.device.keys));
    account.devices.retain(|Device { generation, keys, .. }| match kind {
        _ if contents.is_revoked(name, *generation) => false,
        Kind::Technician => keys.is_none_or(|keys| !contents.is_cut_off(name, *generation, &keys)),
        Kind::Relay | Kind::Connector => *keys == listed_keys,
        Kind::Admin => true,
    });
    let minimum_generation = contents.get_minimum_generation(name.as_str());
    let is_current = |generation| account.devices.iter().any(|device| device.generation == generation);
    account.invitations.retain(|it| it.used_generation.map_or(it.serial_number >= minimum_generation, is_current));
    let (enrollment, known_grants) =
        (enrollment.filter(|_| account.devices.is_empty()), account.list_temporary_groups());
    let is_inferred = enrollment.is_some();
    if let Some(Enrollment { kind, device, groups }) = enrollment {
        account.invitations.retain(|invitation| invitation.serial_number > device.generation);
        let role = (kind == Kind::Admin).then_some(AdminRole::Owner);
        account = Account { kind, role, groups, is_revoked: false, devices: vec![device], ..account };
    }
    let has_token = account.invitations.iter().any(|invitation| invitation.expires_at > 1);
    // A suspension says nothing about the account's groups, but leaves a recorded device none.
    let is_suspended = entry.is_some_and(|it| it.groups.is_some()) && !account.devices.is_empty();
    if let Some(groups) = entry.and_then(get_published_groups).cloned().or(is_suspended.then(Vec::new))
        && (!account.devices.is_empty() || !has_token)
        && (is_inferred || has_new_grants || groups != account.get_effective_groups())
    {
        let mut grants = BTreeMap::from_iter(known_grants.into_iter().filter(|_| !has_new_grants));
        let published = contents.grants.get(name.as_str()).filter(|_| has_new_grants || is_inferred);
        grants.extend(published.into_iter().flatten().copied());
        grants.retain(|group, _| groups.contains(group));
        account.groups = groups.into_iter().filter(|group| !grants.contains_key(group)).collect();
        account.grants = grants.into_iter().map(|(group, expires_at)| Grant { group, expires_at }).collect();
    }
    if had_access && account.devices.is_empty() && account.invitations.is_empty() {
        account.revoke(version);
    }
    Some(account)
}
