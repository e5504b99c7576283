//! Makes the technicians match a staff list: invites joiners, changes groups and revokes leavers.

use std::{
    collections::{HashMap, HashSet},
    time::Duration,
};

use aws_lc_rs::digest::{SHA256, digest};
use serde::{Deserialize, Serialize};
use weir_directory::{GroupId, Name, encode};
use weir_enrollment::{api::Refusal, get_unix_seconds};

use crate::{
    admin::api::AdminReply,
    controller::Controller,
    cutoff::{CUTOFF_DESCRIPTION, Cutoff, create_cutoff_change, find_lost_names},
    edit_versions::Field,
    error::{Error, refuse_input},
    identities::{
        GroupNames, IdentityState, IdentitySummary, Invitee, IssuedToken, Roster, join_names, summarize_identities,
    },
    invitation::{BATCH_SIZE, Terms},
    records::{Kind, Record, load_records, load_unfinished_ids, load_unused_tokens},
    request_order::RequestContext,
    topology::{Change, create_change},
};

/// Each batch signs the whole directory, which grows with the batches before it.
const MAX_BATCH_COUNT: usize = 40;

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct SyncRequest {
    pub roster: Roster,
    pub lifetime: Option<Duration>,
    /// Invites listed names that are revoked. Without it, a list that lags a dismissal cannot undo the revocation.
    pub allow_reinstatement: bool,
    /// Protects a run that nobody watches from a truncated list.
    pub max_revocations: Option<usize>,
    /// Protects it from a wrong list or column. It counts the names that gain a group, joiners included.
    pub max_grants: Option<usize>,
    /// `max_grants` does not apply if every technician is a joiner, as with a network's first list.
    pub is_first_list_unlimited: bool,
}

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct SyncReply {
    pub changes: Vec<Change>,
    /// Listed names that stay revoked.
    pub revoked: Vec<Name>,
    pub is_applied: bool,
    pub tokens: Vec<IssuedToken>,
}

/// A token that is valid and unused.
struct PendingToken {
    groups: Vec<GroupId>,
    is_delivered: bool,
}

#[derive(Default)]
struct Plan {
    joiners: Vec<Invitee>,
    /// The joiners that are revoked, or may have a credential.
    reinstated: HashSet<Name>,
    regrouped: Vec<Invitee>,
    leavers: Vec<Name>,
    still_revoked: Vec<Invitee>,
    cutoff: Option<Cutoff>,
    /// How many joiners and regrouped technicians gain a group.
    grant_count: usize,
    /// Every technician who is not revoked is a joiner.
    is_first_list: bool,
    reply: SyncReply,
}

impl Controller {
    /// Writes in batches, as an invitation does, and withdraws access first. Repeating it completes an interrupted run.
    pub(crate) async fn sync_staff(
        &self,
        context: &mut RequestContext,
        request: SyncRequest,
        is_approved: impl FnOnce(&Vec<Change>) -> bool,
    ) -> Result<AdminReply, Error> {
        let SyncRequest { roster, lifetime, allow_reinstatement, max_revocations, max_grants, is_first_list_unlimited } =
            request;
        let terms = Terms {
            keeps_groups: false,
            includes_reinstated: true,
            allow_reinstatement,
            ..self.create_terms(context, lifetime)?
        };
        let staff = self.validate_roster(roster, |invitee, kind| {
            let message = format!("{:?} is {}, not a technician", invitee.name, kind.get_noun_phrase());
            (kind != Kind::Technician).then_some(message)
        });
        let staff = staff.await?;
        context.staff_digest = Some(digest(&SHA256, &encode(&staff)).as_ref().to_vec());
        let mut plan = self.plan_sync(staff, allow_reinstatement).await?;
        // An earlier attempt may still be writing. A write that follows this query also follows the plan, and supersedes it.
        if let Some(changes) = self.load_unreported_changes(context.options).await? {
            return Ok(AdminReply::PartlySynced(changes));
        }
        let reply = std::mem::take(&mut plan.reply);
        if !is_approved(&reply.changes) {
            return Ok(AdminReply::Synced(reply));
        }
        let (leaver_count, has_cutoff) = (plan.leavers.len(), plan.cutoff.is_some());
        if let Some(limit) = max_revocations.filter(|limit| leaver_count + usize::from(has_cutoff) > *limit) {
            let cutoff =
                if has_cutoff { format!(" and {CUTOFF_DESCRIPTION}, which counts as 1") } else { String::new() };
            let message =
                format!("the file would revoke {leaver_count} technicians{cutoff}, and --max-revocations is {limit}");
            return Err(refuse_input(None, message).into());
        }
        let max_grants = max_grants.filter(|_| !(is_first_list_unlimited && plan.is_first_list));
        if let Some(limit) = max_grants.filter(|limit| plan.grant_count > *limit) {
            let message =
                format!("the file would grant groups to {} technicians, and --max-grants is {limit}", plan.grant_count);
            return Err(refuse_input(None, message).into());
        }
        let mut changed_count = 0;
        match self.execute_plan(context, plan, &reply.changes, terms, &mut changed_count).await {
            // The plan of a repetition would lack the changes that are made.
            Err(Error::Refused(Refusal::Superseded)) if changed_count > 0 => {
                if let Some(changes) = self.load_unreported_changes(context.options).await? {
                    return Ok(AdminReply::PartlySynced(changes));
                }
                let message = format!("changes made: {changed_count}; {}", Refusal::Superseded);
                Err(refuse_input(None, message).into())
            }
            // The rows were valid for the plan, and a refusal of rows would mean that nothing has changed.
            Err(Error::Refused(refusal @ Refusal::InvalidLines(_))) => {
                Err(refuse_input(None, format!("this command was interrupted, so run it again; {refusal}")).into())
            }
            result => Ok(AdminReply::Synced(SyncReply { is_applied: true, tokens: result?, ..reply })),
        }
    }

    /// Counts each name in `changed_count` once its revocation or its groups have committed.
    async fn execute_plan(
        &self,
        context: &mut RequestContext,
        plan: Plan,
        changes: &[Change],
        terms: Terms,
        changed_count: &mut usize,
    ) -> Result<Vec<IssuedToken>, Error> {
        let Plan { joiners, reinstated, regrouped, leavers, still_revoked, cutoff, .. } = plan;
        let batch_size = BATCH_SIZE.max((leavers.len() + regrouped.len()).div_ceil(MAX_BATCH_COUNT));
        // This write supersedes abandoned requests, even if the list changes nothing.
        self.begin_urgent_transaction(context.actor.as_str()).await?.commit_request(context).await?;
        for batch in leavers.chunks(batch_size) {
            let mut transaction = self.begin_urgent_transaction(context.actor.as_str()).await?;
            transaction.revoke(batch, true).await?;
            transaction.record_sync_progress(context.options, changes, batch.iter().map(Name::as_str)).await?;
            transaction.commit_request(context).await?;
            *changed_count += batch.len();
        }
        for batch in regrouped.chunks(batch_size) {
            let mut transaction = self.begin_urgent_transaction(context.actor.as_str()).await?;
            transaction.set_groups(batch).await?;
            let names = batch.iter().map(|invitee| invitee.name.as_str());
            transaction.record_sync_progress(context.options, changes, names).await?;
            transaction.commit_request(context).await?;
            *changed_count += batch.len();
        }
        if let Some(cutoff) = &cutoff {
            self.prepare_cutoff(context, cutoff).await?;
        }
        let mut transaction = self.begin_urgent_transaction(context.actor.as_str()).await?;
        transaction.record_edit(Field::Staff);
        if let Some(cutoff) = &cutoff {
            transaction.publish_cutoff(context.options, cutoff).await?;
        }
        for Invitee { name, groups, .. } in &still_revoked {
            groups.iter().for_each(|group| transaction.record_edit(Field::ListedGroup { name, group }));
        }
        transaction.commit_request(context).await?;
        *changed_count += usize::from(cutoff.is_some());
        Ok(self.issue_tokens(context, joiners, Terms { reenrolled: reinstated, ..terms }).await?.tokens)
    }

    async fn load_pending_tokens(&self) -> Result<HashMap<Name, PendingToken>, Error> {
        let mut connection = self.database.pool.acquire().await?;
        let tokens = load_unused_tokens(&mut connection, get_unix_seconds()).await?.into_iter();
        let unfinished_ids = load_unfinished_ids(&mut connection).await?;
        Ok(tokens
            .map(|(it, id)| (it.name, PendingToken { groups: it.groups, is_delivered: !unfinished_ids.contains(&id) }))
            .collect())
    }

    async fn plan_sync(&self, staff: Vec<Invitee>, allow_reinstatement: bool) -> Result<Plan, Error> {
        let restoration = self.load_restoration().await?;
        let cutoff_generation = restoration.find_pending_cutoff(&self.get_snapshot().contents);
        // Sessions are read before the rows, so that a name which enrolls meanwhile is not taken for a lost enrollment.
        let sessions = if cutoff_generation.is_some() { self.list_sessions(None).await? } else { Vec::new() };
        let records = load_records(&mut *self.database.pool.acquire().await?, None).await?;
        let snapshot = self.get_snapshot();
        let mut identities = summarize_identities(&records, &snapshot.contents, restoration, get_unix_seconds());
        let lost_names = find_lost_names(sessions, &identities, &snapshot.contents);
        let (tokens, group_names) = (self.load_pending_tokens().await?, GroupNames::new(&snapshot.contents));
        identities.retain(|identity| identity.kind == Kind::Technician);
        // Earlier releases published the same entry for an enrollment and for a reinstated name's token.
        let is_ambiguous = |identity: &IdentitySummary| {
            let generation = snapshot.contents.get_minimum_generation(identity.name.as_str());
            let recorded = snapshot.enrollments.get(identity.name.as_str());
            self.is_from_earlier_release
                && matches!(identity.state, IdentityState::Unknown | IdentityState::Expired)
                && identity.key_index.is_none()
                && generation > recorded.map_or(0, |it| it.minimum_generation)
        };
        let (mut plan, listed) = (Plan::default(), staff.iter().map(|it| it.name.clone()).collect::<HashSet<_>>());
        plan.cutoff = cutoff_generation
            .map(|generation| Cutoff::new(generation, &staff, allow_reinstatement, &records, &snapshot.contents));
        let empty_record = Record::default();
        let describe_groups = |groups: &[Name]| Some(format!("groups [{}]", join_names(groups)));
        for invitee in staff {
            let index = identities.binary_search_by_key(&&invitee.name, |identity| &identity.name);
            let identity = index.ok().map(|index| &identities[index]);
            // `revoke --force` leaves a name in the directory alone.
            let published = snapshot.contents.identities.get(invitee.name.as_str());
            let record = records.get(&invitee.name).unwrap_or(&empty_record);
            let token = tokens.get(&invitee.name);
            // The entry of an invited name applies to a lost credential, and can differ from the token.
            let published_groups =
                published.filter(|it| it.minimum_generation == 0).and_then(|it| it.groups.as_deref());
            let outdated_groups =
                published_groups.map(|ids| group_names.get_names(ids)).filter(|it| *it != invitee.groups);
            let (list, before) = match identity.map(|it| it.state).or(published.map(|_| IdentityState::Revoked)) {
                Some(IdentityState::Revoked) if !allow_reinstatement => {
                    plan.reply.revoked.push(invitee.name.clone());
                    plan.still_revoked.push(invitee);
                    continue;
                }
                Some(IdentityState::Revoked) => {
                    plan.reinstated.insert(invitee.name.clone());
                    (&mut plan.joiners, None)
                }
                None | Some(IdentityState::NotInvited | IdentityState::TokenExpired) => (&mut plan.joiners, None),
                Some(IdentityState::Invited) if token.is_some_and(|it| !it.is_delivered) => (&mut plan.joiners, None),
                // A restoration has voided the token.
                Some(IdentityState::Unknown) if !record.has_credential(published) => (&mut plan.joiners, None),
                _ if identity.is_some_and(is_ambiguous) && token.is_none_or(|it| !it.is_delivered) => {
                    if let Some(identity) = identity.filter(|it| it.groups != invitee.groups) {
                        let (before, after) = (describe_groups(&identity.groups), describe_groups(&invitee.groups));
                        plan.reply.changes.extend(create_change("technician", invitee.name.as_str(), before, after));
                        plan.regrouped.push(invitee.clone());
                    }
                    plan.reinstated.insert(invitee.name.clone());
                    (&mut plan.joiners, None)
                }
                _ if identity.is_some_and(|it| it.groups == invitee.groups) && outdated_groups.is_some() => {
                    (&mut plan.regrouped, outdated_groups.and_then(|groups| describe_groups(&groups)))
                }
                _ if identity.is_some_and(|it| it.groups == invitee.groups) => {
                    let groups = token.map(|token| group_names.get_names(&token.groups));
                    let Some(groups) = groups.filter(|groups| *groups != invitee.groups) else { continue };
                    (&mut plan.regrouped, describe_groups(&groups).map(|text| format!("token with {text}")))
                }
                _ => (&mut plan.regrouped, identity.and_then(|it| describe_groups(&it.groups))),
            };
            let after = describe_groups(&invitee.groups);
            plan.reply.changes.extend(create_change("technician", invitee.name.as_str(), before, after));
            let current_groups =
                identity.filter(|it| it.state != IdentityState::Revoked).map_or(&[][..], |it| &it.groups);
            let has_grant = invitee.groups.iter().any(|group| !current_groups.contains(group));
            list.push(invitee);
            plan.grant_count += usize::from(has_grant);
        }
        let joiners: HashSet<_> = plan.joiners.iter().map(|it| &it.name).collect();
        plan.is_first_list =
            identities.iter().all(|it| it.state == IdentityState::Revoked || joiners.contains(&it.name));
        for identity in
            identities.into_iter().filter(|it| it.state != IdentityState::Revoked && !listed.contains(&it.name))
        {
            let before = describe_groups(&identity.groups);
            plan.reply.changes.extend(create_change("technician", identity.name.as_str(), before, None));
            plan.leavers.push(identity.name);
        }
        for name in lost_names.into_iter().filter(|name| !listed.contains(name)) {
            plan.reply.changes.extend(create_change("technician", name.as_str(), Some("groups unknown".into()), None));
            plan.leavers.push(name);
        }
        plan.reply.changes.extend(plan.cutoff.as_ref().and_then(|_| create_cutoff_change()));
        Ok(plan)
    }
}
