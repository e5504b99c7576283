//! Makes the technicians match a staff list: invites joiners, changes groups and revokes leavers.

use std::{collections::HashSet, time::Duration};

use serde::{Deserialize, Serialize};
use weir_directory::{GroupId, Name};
use weir_enrollment::api::Refusal;

use crate::{
    account::{Account, Kind},
    error::refuse_input,
    identities::{GroupNames, Invitee, Roster, join_names},
    invitation::{IssuedToken, Terms, TokenRequest},
    topology::{Change, create_change},
    transaction::Transaction,
};

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct SyncRequest {
    pub roster: Roster,
    pub lifetime: Option<Duration>,
    /// Invites listed names that are revoked. Without it, a list that lags a dismissal cannot undo the revocation.
    pub allow_reinstatement: bool,
    /// Protects a run that nobody watches from a truncated list. It also limits, to no less than the default, the
    /// technicians who only lose groups.
    pub max_revocations: Option<usize>,
    /// Protects it from a wrong list or column. It counts the names that gain a group, joiners included.
    pub max_grants: Option<usize>,
    /// `max_grants` does not apply if every technician is a joiner, as with a network's first list.
    pub is_first_list_unlimited: bool,
}

impl SyncRequest {
    /// Sets the missing limits for a run that nobody confirms.
    pub(crate) fn with_default_limits(self) -> Self {
        let limit = Some(compute_default_limit(self.roster.invitees.len()));
        Self {
            max_revocations: self.max_revocations.or(limit),
            max_grants: self.max_grants.or(limit),
            is_first_list_unlimited: self.max_grants.is_none(),
            ..self
        }
    }
}

/// Returns how many of `technician_count` a job that nobody watches may change: 10, or 5% if that is more.
pub(crate) fn compute_default_limit(technician_count: usize) -> usize {
    (technician_count / 20).max(10)
}

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct SyncReply {
    pub changes: Vec<Change>,
    /// Listed names that stay revoked.
    pub revoked: Vec<Name>,
    pub is_applied: bool,
    pub tokens: Vec<IssuedToken>,
}

#[derive(Default)]
struct Plan<'a> {
    joiners: Vec<(&'a Name, &'a [GroupId])>,
    regrouped: Vec<&'a Invitee>,
    leavers: Vec<Name>,
    /// How many listed technicians are neither revoked nor managed by SCIM.
    active_count: usize,
    /// How many joiners and regrouped technicians gain a group.
    grant_count: usize,
    /// How many regrouped technicians lose a group, and gain none.
    loss_count: usize,
    /// Every technician who is not revoked is a joiner.
    is_first_list: bool,
    reply: SyncReply,
}

impl Transaction<'_> {
    pub fn sync_staff(
        &mut self,
        request: &SyncRequest,
        terms: &Terms,
        is_approved: impl FnOnce(&Vec<Change>) -> bool,
    ) -> Result<SyncReply, Refusal> {
        let staff = self.validate_roster(&request.roster, |invitee, kind| {
            let describe_kind = || format!("{:?} is {}, not a technician", invitee.name, kind.get_noun_phrase());
            (kind != Kind::Technician).then(describe_kind)
        })?;
        if staff.len() > 1 && staff.iter().all(|(_, _, groups)| groups.is_empty()) {
            let message =
                format!("none of the {} technicians has a group, which would end everyone's access", staff.len());
            return Err(refuse_input(None, message));
        }
        let plan = self.plan_sync(&staff, request.allow_reinstatement);
        if staff.is_empty() || (plan.active_count == 0 && !plan.leavers.is_empty()) {
            let message = "the list has no active technician, which would revoke everyone; `revoke` ends single names";
            return Err(refuse_input(None, message));
        }
        if !is_approved(&plan.reply.changes) {
            return Ok(plan.reply);
        }
        if let Some(limit) = request.max_revocations.filter(|limit| plan.leavers.len() > *limit) {
            let count = plan.leavers.len();
            let message = format!("the file would revoke {count} technicians, and --max-revocations is {limit}");
            return Err(refuse_input(None, message));
        }
        let max_losses = request.max_revocations.map(|limit| limit.max(compute_default_limit(staff.len())));
        if let Some(limit) = max_losses.filter(|limit| plan.loss_count > *limit) {
            let message = format!(
                "the file would take groups from {} technicians, and the limit is {limit}; --max-revocations raises it",
                plan.loss_count
            );
            return Err(refuse_input(None, message));
        }
        let max_grants = request.max_grants.filter(|_| !(request.is_first_list_unlimited && plan.is_first_list));
        if let Some(limit) = max_grants.filter(|limit| plan.grant_count > *limit) {
            let message =
                format!("the file would grant groups to {} technicians, and --max-grants is {limit}", plan.grant_count);
            return Err(refuse_input(None, message));
        }
        plan.leavers.iter().try_for_each(|name| self.revoke(name, false))?;
        plan.regrouped.into_iter().try_for_each(|invitee| self.set_groups(invitee))?;
        let mut requests = Vec::new();
        for (name, groups) in plan.joiners {
            let (kind, is_replacement) = (Kind::Technician, self.is_revoked(name));
            let account = self.get_account(name).filter(|account| account.kind == Kind::Technician);
            let mut account = account.cloned().unwrap_or_else(|| Account::new(Kind::Technician));
            self.reinstate_account(&mut account);
            if account.get_subject().is_some() {
                let group_names = GroupNames::new(&self.contents).get_names(groups);
                self.record_audit("reinstate", name.as_str(), join_names(&group_names));
            } else {
                requests.push(TokenRequest {
                    name,
                    kind,
                    groups: None,
                    device: None,
                    is_reissue: false,
                    is_replacement,
                });
            }
            account.set_groups(groups.to_vec(), self.entry.version);
            self.publish_groups(name, &account);
            self.set_account(name, account);
        }
        let tokens = self.issue_tokens(requests, terms)?;
        self.marks.staff_version = self.entry.version;
        Ok(SyncReply { is_applied: true, tokens, ..plan.reply })
    }

    /// Returns the account whose user once had `name` as its `userName`. A list may lag a renaming or a removal.
    pub fn find_renamed_account(&self, name: &Name) -> Option<&Account> {
        self.get_account(self.base.scim.former_user_names.get(name).filter(|_| self.get_account(name).is_none())?)
    }

    fn plan_sync<'a>(&self, staff: &'a [(Invitee, Kind, Vec<GroupId>)], allow_reinstatement: bool) -> Plan<'a> {
        let (mut plan, group_names) = (Plan::default(), GroupNames::new(&self.contents));
        let describe_groups = |groups: &[GroupId]| format!("groups [{}]", join_names(&group_names.get_names(groups)));
        let mut returning_count = 0;
        for (invitee @ Invitee { name, .. }, _, groups) in staff {
            // Two sources would undo each other's changes.
            let former = self.find_renamed_account(name);
            if self.resolve_managed_name(name).is_some() || former.is_some_and(|it| it.get_scim_id().is_some()) {
                continue;
            }
            let (account, is_revoked) = (self.get_account(name).filter(|it| !it.is_revoked), self.is_revoked(name));
            if (is_revoked || former.is_some_and(|it| it.is_revoked)) && !allow_reinstatement {
                plan.reply.revoked.push(name.clone());
                continue;
            }
            plan.active_count += 1;
            let differs = |other: &[GroupId]| other != groups && describe_groups(other) != describe_groups(groups);
            let before = match account.filter(|account| !self.needs_token(account)) {
                None => {
                    plan.joiners.push((name, groups));
                    returning_count += usize::from(account.is_some());
                    None
                }
                Some(account) if differs(&account.groups) => Some(describe_groups(&account.groups)),
                Some(account) => {
                    let mut token_groups =
                        account.iter_valid_invitations(self.now).filter_map(|it| it.groups.as_deref());
                    let Some(groups) = token_groups.find(|groups| differs(groups)) else { continue };
                    Some(format!("token with {}", describe_groups(groups)))
                }
            };
            plan.regrouped.extend(before.is_some().then_some(invitee));
            plan.reply.changes.extend(create_change(
                "technician",
                name.as_str(),
                before,
                Some(describe_groups(groups)),
            ));
            let has_grant = groups.iter().any(|id| account.is_none_or(|it| !it.groups.contains(id)));
            plan.grant_count += usize::from(has_grant);
            plan.loss_count += usize::from(!has_grant && account.is_some_and(|it| differs(&it.groups)));
        }
        let listed: HashSet<_> = staff.iter().map(|(invitee, ..)| &invitee.name).collect();
        let mut technician_count = 0;
        for (name, account) in self.accounts.iter().filter(|(_, it)| it.get_active_kind() == Some(Kind::Technician)) {
            technician_count += 1;
            if account.get_scim_id().is_none() && !listed.contains(name) {
                let before = Some(describe_groups(&account.groups));
                plan.reply.changes.extend(create_change("technician", name.as_str(), before, None));
                plan.leavers.push(name.clone());
            }
        }
        plan.is_first_list = technician_count == returning_count;
        plan
    }

    fn needs_token(&self, account: &Account) -> bool {
        account.devices.is_empty()
            && account.get_subject().is_none()
            && !account.iter_valid_invitations(self.now).any(|it| self.is_delivered(it))
    }
}
