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
    /// An admin or a login has set the groups of a SCIM user.
    Groups(Name),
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
}

impl Transaction<'_> {
    pub fn record_withdrawal(&mut self, withdrawal: Withdrawal) {
        self.entry.withdrawals.push((withdrawal, self.entry.version));
    }

    /// Keeps the withdrawals of `pair.own`, and ends the opposite SCIM resources that they concern.
    pub fn merge_withdrawals(&mut self, pair: &BranchPair<'_>) {
        for (withdrawal, version) in pair.iter_withdrawals() {
            if self.base.withdrawals.get(withdrawal).is_none_or(|stored| *stored < version) {
                self.entry.withdrawals.push((withdrawal.clone(), version));
            }
            if let Withdrawal::Resource(kind, id) = *withdrawal
                && let Some((_, resource)) = pair.find_ended_resource(kind, id)
            {
                self.entry.scim_resources.push((kind, id, resource.cloned()));
            }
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
        let Some(link) = account.provider.as_deref_mut() else { return };
        let links = [shared_account, own_account].map(|account| account?.provider.as_deref());
        let [shared_subject, own_subject] = links.map(|link| link?.subject.clone());
        if link.subject != shared_subject && link.subject != own_subject && is_later(Withdrawal::Subject(name.clone()))
        {
            link.subject = own_subject;
            let is_shared = |generation| own_account.is_some_and(|it| it.find_device(generation).is_some());
            account.devices.retain(|device| !device.is_signed_in || is_shared(device.generation));
        }
        let Some(user_id) = link.scim_id else { return };
        let find_group = |group_id: u64| -> Option<GroupId> {
            let group_name = pair.opposite.scim.get_resource(ResourceKind::Group, group_id)?.name.as_ref()?;
            self.contents.groups.get(group_name.as_str()).copied()
        };
        let is_removed = |&mut group_id: &mut u64| {
            links.iter().flatten().all(|it| !it.scim_groups.contains(&group_id))
                && (is_later(Withdrawal::Member { group_id, user_id })
                    || is_later(Withdrawal::MemberList { group_id })
                    || pair.find_ended_resource(ResourceKind::Group, group_id).is_some())
        };
        let removed_groups: Vec<_> = link.scim_groups.extract_if(.., is_removed).filter_map(find_group).collect();
        account.groups.retain(|group| !removed_groups.contains(group));
        if is_later(Withdrawal::Groups(name.clone())) {
            let is_held =
                |group: &GroupId| shared_account.iter().chain(&own_account).any(|it| it.groups.contains(group));
            let is_managed = |group: &GroupId| link.scim_groups.iter().any(|id| find_group(*id) == Some(*group));
            account.groups.retain(|group| is_held(group) || is_managed(group));
        }
        let Some((version, resource)) = pair.find_ended_resource(ResourceKind::User, user_id) else { return };
        if resource.is_none() && pair.shared.scim.get_resource(ResourceKind::User, user_id).is_none() {
            // As after any deletion, the subject stays, so that no login creates another account.
            let user = pair.opposite.scim.get_resource(ResourceKind::User, user_id);
            let attributes = user.map(Resource::parse_attributes).unwrap_or_default();
            let subject = attributes["externalId"].as_str().map(|id| Arc::new(self.create_subject(id)));
            (link.subject, link.scim_id) = (link.subject.take().or(subject), None);
            (link.scim_groups, account.groups) = Default::default();
        }
        if !account.is_revoked {
            link.deactivation_version = version;
            account.revoke(version);
        }
    }
}
