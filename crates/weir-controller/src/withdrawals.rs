//! Makes a command that takes access away outlast an earlier one in another branch of the log.
//!
//! A merge compares values, so it misses a withdrawal that leaves the shared value, such as the removal of a member whom
//! only the other branch has added. The log therefore records the withdrawal itself.

use std::sync::Arc;

use imbl::{OrdMap, ordmap::DiffItem};
use serde::{Deserialize, Serialize};
use weir_directory::{GroupId, Name};

use crate::{
    account::Account,
    scim_resources::{Resource, ResourceKind},
    snapshot::Snapshot,
    transaction::Transaction,
};

/// Each confirms that its branch grants no more than it did at that time.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Withdrawal {
    /// SCIM has removed a user from a group.
    Member { group_id: u64, user_id: u64 },
    /// SCIM has sent all members of a group.
    MemberList { group_id: u64 },
    /// SCIM has deleted a resource or deactivated a user, or has been told that it does not exist.
    Resource(ResourceKind, u64),
    /// An admin has set or removed a technician's subject.
    Subject(Name),
    /// An admin or a login has set the groups of a technician whom either branch may have given to SCIM.
    Groups(Name),
    /// SCIM has set [`ResourceKind::get_identifier_attribute`].
    Identifier(ResourceKind, u64),
    /// An admin has ended a technician's grant, or set its expiry.
    Grant(Name, GroupId),
    /// An admin has revoked a technician's device of this name.
    Device(Name, Name),
}

/// The version of the entry with the latest of each.
pub(crate) type Withdrawals = OrdMap<Withdrawal, u64>;

/// The withdrawals of the branch `own`, as they apply to the branch `opposite`.
pub(crate) struct BranchPair<'a> {
    pub shared: &'a Snapshot,
    pub own: &'a Snapshot,
    pub opposite: &'a Snapshot,
}

impl BranchPair<'_> {
    fn iter_withdrawals(&self) -> impl Iterator<Item = (&Withdrawal, u64)> {
        self.shared.withdrawals.diff(&self.own.withdrawals).filter_map(|item| match item {
            DiffItem::Add(withdrawal, version) | DiffItem::Update { new: (withdrawal, version), .. } => {
                Some((withdrawal, *version))
            }
            DiffItem::Remove(..) => None,
        })
    }

    /// Returns the version of `withdrawal`, if it follows both the fork and `version`.
    fn find_later_version(&self, withdrawal: &Withdrawal, version: u64) -> Option<u64> {
        self.own.withdrawals.get(withdrawal).copied().filter(|it| *it > version.max(self.shared.version()))
    }

    /// Returns the version of the withdrawal that ends the opposite resource `id`, and what remains of the resource.
    fn find_ended_resource(&self, kind: ResourceKind, id: u64) -> Option<(u64, Option<&Arc<Resource>>)> {
        let (own, opposite) = (self.own.scim.get_table(kind).get(&id), self.opposite.scim.get_resource(kind, id)?);
        let version = self.find_later_version(&Withdrawal::Resource(kind, id), opposite.version)?;
        // Otherwise the comparison of values finds the withdrawal.
        let is_granted = self.shared.scim.get_resource(kind, id).is_none_or(|it| !it.is_active && opposite.is_active);
        let has_ended = own.is_none_or(|own| !own.is_active && opposite.is_active);
        (has_ended && (is_granted || kind == ResourceKind::Group)).then_some((version, own))
    }

    /// Returns the opposite resource `id` with the own identifier, if that has been set after an opposite change of it.
    fn find_corrected_resource(&self, kind: ResourceKind, id: u64) -> Option<Resource> {
        let [shared, own, opposite] = [self.shared, self.own, self.opposite].map(|it| it.scim.get_resource(kind, id));
        let (shared, own, opposite, key) = (shared?, own?, opposite?, kind.get_identifier_attribute());
        self.find_later_version(&Withdrawal::Identifier(kind, id), opposite.version)?;
        let [shared_value, own_value, value] = [shared, own, opposite].map(|it| it.parse_attributes()[key].take());
        if value == shared_value || value == own_value {
            return None;
        }
        // The other attributes are those that the comparison of values keeps.
        let is_opposite_kept = own == shared || (own.is_active && !opposite.is_active);
        let resource = if is_opposite_kept { opposite } else { own };
        let mut attributes = resource.parse_attributes();
        attributes[key] = own_value;
        attributes.as_object_mut()?.retain(|_, value| !value.is_null());
        Some(Resource { attributes: attributes.to_string(), name: own.name.clone(), ..resource.clone() })
    }
}

impl Transaction<'_> {
    pub fn record_withdrawal(&mut self, withdrawal: Withdrawal) {
        self.entry.withdrawals.push((withdrawal, self.entry.version));
    }

    /// Providers repeat whole resources, so it records only the first request after each catch-up or restoration, which
    /// is later than any lost branch. A restoration that lacks only an absent relay's entries looks like a restart.
    pub fn confirm_identifier(&mut self, kind: ResourceKind, id: u64) {
        let withdrawal = Withdrawal::Identifier(kind, id);
        // A resource's id is the version of its creation.
        let version = self.base.withdrawals.get(&withdrawal).copied().unwrap_or(id);
        if version <= self.caught_up_version || version / 1000 <= self.marks.restored_at {
            self.record_withdrawal(withdrawal);
        }
    }

    /// Keeps the withdrawals of `pair.own`, and ends the opposite SCIM resources that they concern.
    pub fn merge_withdrawals(&mut self, pair: &BranchPair<'_>) {
        for (withdrawal, version) in pair.iter_withdrawals() {
            if self.base.withdrawals.get(withdrawal).is_none_or(|stored| *stored < version) {
                self.entry.withdrawals.push((withdrawal.clone(), version));
            }
            let (Withdrawal::Resource(kind, id) | Withdrawal::Identifier(kind, id)) = *withdrawal else { continue };
            let ended = pair.find_ended_resource(kind, id).map(|(_, resource)| resource.cloned());
            let resource = ended.or_else(|| pair.find_corrected_resource(kind, id).map(|it| Some(Arc::new(it))));
            self.entry.scim_resources.extend(resource.map(|resource| (kind, id, resource)));
        }
    }

    /// Takes from `account`, which is the opposite one, what its branch has granted and `pair.own` has withdrawn later.
    /// All three accounts have the merged ids of their groups.
    pub fn apply_withdrawals(
        &self,
        pair: &BranchPair<'_>,
        name: &Name,
        account: &mut Account,
        [shared_account, own_account]: [Option<&Account>; 2],
    ) {
        let account_version = account.version;
        let is_later = |withdrawal| pair.find_later_version(&withdrawal, account_version).is_some();
        account.grants.retain(|grant| {
            shared_account.iter().chain(&own_account).any(|it| it.grants.contains(grant))
                || !is_later(Withdrawal::Grant(name.clone(), grant.group))
        });
        let is_revoked_after = |device: Name, version| {
            pair.find_later_version(&Withdrawal::Device(name.clone(), device), version).is_some()
        };
        account.devices.retain(|device| {
            shared_account.is_some_and(|it| it.find_device(device.generation).is_some())
                || !is_revoked_after(device.name.clone(), device.generation)
        });
        // The join judges a shared token, which may have been used since.
        let is_shared = |hash| shared_account.is_some_and(|it| it.invitations.iter().any(|it| it.secret_hash == hash));
        account
            .invitations
            .retain(|it| is_shared(it.secret_hash) || !is_revoked_after(it.get_device_name(), it.serial_number));
        let Some(link) = account.provider.as_deref_mut() else { return };
        let links = [shared_account, own_account].map(|account| account?.provider.as_deref());
        let [shared_subject, own_subject] = links.map(|link| link?.subject.clone());
        let is_corrected =
            link.scim_id.is_some_and(|id| pair.find_corrected_resource(ResourceKind::User, id).is_some());
        if link.subject != shared_subject
            && link.subject != own_subject
            && (is_corrected || is_later(Withdrawal::Subject(name.clone())))
        {
            link.subject = own_subject.clone();
            let is_shared = |generation| own_account.is_some_and(|it| it.find_device(generation).is_some());
            account.devices.retain(|device| !device.is_signed_in || is_shared(device.generation));
        }
        let Some(user_id) = link.scim_id else { return };
        let find_group_in = |branch: &Snapshot, group_id: u64| -> Option<GroupId> {
            let group_name = branch.scim.get_resource(ResourceKind::Group, group_id)?.name.as_ref()?;
            self.contents.groups.get(group_name.as_str()).copied()
        };
        let find_group = |group_id| find_group_in(pair.opposite, group_id);
        let is_held = |group: &GroupId| shared_account.iter().chain(&own_account).any(|it| it.groups.contains(group));
        let is_removed = |&mut group_id: &mut u64| {
            links.iter().flatten().all(|it| !it.scim_groups.contains(&group_id))
                && (is_later(Withdrawal::Member { group_id, user_id })
                    || is_later(Withdrawal::MemberList { group_id })
                    || pair.find_ended_resource(ResourceKind::Group, group_id).is_some())
        };
        let removed_groups: Vec<_> = link.scim_groups.extract_if(.., is_removed).filter_map(find_group).collect();
        account.groups.retain(|group| !removed_groups.contains(group));
        if let Some(own_account) = own_account.filter(|_| is_later(Withdrawal::Groups(name.clone()))) {
            let is_managed = |group: &GroupId| link.scim_groups.iter().any(|id| find_group(*id) == Some(*group));
            account.groups.retain(|group| is_held(group) || is_managed(group));
            let own_ids = || links[1].iter().flat_map(|it| &it.scim_groups);
            let is_unmanaged = |group: &&GroupId| own_ids().all(|id| find_group_in(pair.own, *id) != Some(**group));
            // The join keeps the own additions.
            let shared_groups = shared_account.iter().flat_map(|it| &it.groups);
            account.groups.extend(shared_groups.filter(|it| own_account.groups.contains(it)).filter(is_unmanaged));
        }
        for &id in
            link.scim_groups.iter().filter(|id| pair.find_corrected_resource(ResourceKind::Group, **id).is_some())
        {
            account.groups.retain(|group| Some(*group) != find_group(id) || is_held(group));
            account.groups.extend(find_group_in(pair.own, id));
        }
        account.groups.sort_unstable();
        account.groups.dedup();
        let Some((version, resource)) = pair.find_ended_resource(ResourceKind::User, user_id) else { return };
        if resource.is_none() && pair.shared.scim.get_resource(ResourceKind::User, user_id).is_none() {
            // As after any deletion, the subject stays, so that no login creates another account.
            let user = pair.opposite.scim.get_resource(ResourceKind::User, user_id);
            let attributes = user.map(Resource::parse_attributes).unwrap_or_default();
            let subject = attributes["externalId"].as_str().map(|id| Arc::new(self.create_subject(id)));
            (link.subject, link.scim_id) = (link.subject.take().or(subject), None);
            (link.scim_groups, account.groups) = Default::default();
            // The provider has created the user again since, so only what the deleted one had ends.
            if links[1].is_some_and(|own| own.scim_id.is_some_and(|id| id > version)) {
                link.subject = own_subject;
                (account.devices, account.invitations, account.grants) = Default::default();
                return;
            }
        }
        if !account.is_revoked {
            link.deactivation_version = version;
            account.revoke(version);
        }
    }
}
