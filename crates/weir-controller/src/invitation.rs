//! Issues tokens.
//!
//! A request is validated whole and then written in batches, so that a revocation waits for one batch at most. The
//! request is unfinished until its caller has saved the tokens. Another request for the same names waits for that during
//! a short lease, and then gets the same tokens again. So neither an interruption nor an overlap loses or voids one.

use std::{
    collections::{BTreeMap, HashMap, HashSet},
    time::Duration,
};

use sqlx::Row;
use weir_directory::{Contents, GroupId, Name, UnixSeconds};
use weir_enrollment::{
    Token,
    api::{LineError, Refusal},
    get_unix_seconds,
};

use crate::{
    config::check_lifetime,
    controller::Controller,
    edit_versions::Field,
    error::{Error, refuse_input},
    identities::{
        GroupNames, InviteReply, InviteRequest, Invitee, IssuedToken, Roster, is_active_technician, join_names,
        resolve_invitee,
    },
    records::{
        Invitation, Kind, Record, Subject, UNKNOWN_GROUPS, finish_request, load_leased_ids, load_records,
        load_unfinished_ids, renew_lease, save_invitations, save_lost_enrollments,
    },
    request_order::RequestContext,
    snapshot::Snapshot,
    token_seeds::TokenSeeds,
    transaction::Transaction,
};

/// About 0.1 s of the write lock.
pub(crate) const BATCH_SIZE: usize = 2048;
/// The audit log's action for a token that is delivered again, unchanged.
pub(crate) const REPEAT_ACTION: &str = "repeat-invite";
const MIN_LEASE_SECONDS: u64 = 3;
/// The tokens that a link of about 8 Mbit/s carries in a second.
const TOKENS_PER_LEASE_SECOND: u64 = 5000;

/// What the batches of one request share.
pub(crate) struct Terms {
    pub request_id: i64,
    pub expires_at: UnixSeconds,
    pub allow_reissue: bool,
    /// The names that get a token even if they have enrolled or are revoked.
    pub reenrolled: HashSet<Name>,
    /// An invitee without groups gets those that the name has.
    pub keeps_groups: bool,
    /// A name that was invited after its revocation counts as new.
    pub includes_reinstated: bool,
    /// The tokens also undo the earlier revocations that only a later merge brings.
    pub allow_reinstatement: bool,
}

impl Controller {
    pub(crate) async fn invite(
        &self,
        context: &mut RequestContext,
        request: InviteRequest,
    ) -> Result<InviteReply, Error> {
        let InviteRequest { roster, lifetime, allow_reissue, allow_reenrollment } = request;
        let terms = self.create_terms(context, lifetime)?;
        let reenrolled = || roster.invitees.iter().filter(|_| allow_reenrollment);
        let ungrouped: Vec<_> = reenrolled().filter(|it| it.groups.is_empty()).map(|it| it.name.clone()).collect();
        let records = load_records(&mut *self.database.pool.acquire().await?, Some(&ungrouped)).await?;
        let (reenrolled, snapshot) = (reenrolled().map(|invitee| invitee.name.clone()).collect(), self.get_snapshot());
        let check_groups = |Invitee { name, groups, .. }: &Invitee, kind| {
            let keeps_groups = allow_reenrollment && kind == Kind::Technician && groups.is_empty();
            let is_unknown =
                keeps_groups && find_groups(&snapshot, &snapshot.contents, name, records.get(name)).is_none();
            is_unknown.then(|| format!("the groups of {name:?} are not known, so --re-enroll needs --group"))
        };
        let invitees = self.validate_roster(roster, check_groups).await?;
        self.issue_tokens(context, invitees, Terms { allow_reissue, reenrolled, ..terms }).await
    }

    pub(crate) fn create_terms(&self, context: &RequestContext, lifetime: Option<Duration>) -> Result<Terms, Refusal> {
        let lifetime = lifetime.unwrap_or(self.config.token_lifetime);
        check_lifetime("the token lifetime", lifetime).map_err(Refusal::InvalidRequest)?;
        Ok(Terms {
            request_id: context.options.command_id.unwrap_or_else(|| rand::random_range(1..=i64::MAX)),
            expires_at: get_unix_seconds() + lifetime.as_secs(),
            allow_reissue: false,
            reenrolled: HashSet::new(),
            keeps_groups: true,
            includes_reinstated: false,
            allow_reinstatement: false,
        })
    }

    /// A new token voids the name's previous one.
    pub(crate) async fn issue_tokens(
        &self,
        context: &mut RequestContext,
        invitees: Vec<Invitee>,
        terms: Terms,
    ) -> Result<InviteReply, Error> {
        // In name order, a batch rewrites few index pages.
        let mut sorted: Vec<_> = invitees.iter().enumerate().collect();
        sorted.sort_unstable_by_key(|(_, invitee)| &invitee.name);
        let (mut tokens, batch_count) = (vec![None; invitees.len()], sorted.len().div_ceil(BATCH_SIZE));
        for (batch_index, batch) in sorted.chunks(BATCH_SIZE).enumerate() {
            let mut transaction = self.begin_urgent_transaction(context.actor.as_str()).await?;
            transaction.invite_batch(batch, &terms, &mut tokens).await?;
            if context.options.command_id.is_none() && batch_index + 1 == batch_count {
                finish_request(transaction.connection(), terms.request_id).await?;
            } else if batch.iter().any(|(index, _)| tokens[*index].is_some()) {
                let lease = MIN_LEASE_SECONDS + invitees.len() as u64 / TOKENS_PER_LEASE_SECOND;
                let now = transaction.now;
                renew_lease(transaction.connection(), terms.request_id, now, now + lease).await?;
            }
            transaction.commit_request(context).await?;
        }
        let skipped = invitees.into_iter().zip(&tokens).filter(|(_, token)| token.is_none());
        let skipped = skipped.map(|(invitee, _)| invitee.name).collect();
        Ok(InviteReply { tokens: tokens.into_iter().flatten().collect(), skipped })
    }

    /// Returns the distinct invitees with their groups sorted, or the errors of all rows. `find_error` adds a check.
    pub(crate) async fn validate_roster(
        &self,
        Roster { invitees, mut errors }: Roster,
        find_error: impl Fn(&Invitee, Kind) -> Option<String>,
    ) -> Result<Vec<Invitee>, Error> {
        let (admins, snapshot) = (self.load_admin_records().await?, self.get_snapshot());
        let (mut distinct, mut indexes) = (Vec::<Invitee>::new(), HashMap::new());
        for mut invitee in invitees {
            invitee.groups.sort_unstable();
            invitee.groups.dedup();
            let index = *indexes.entry(invitee.name.clone()).or_insert(distinct.len());
            let error = match resolve_invitee(&snapshot.contents, &invitee, admins.get(&invitee.name)) {
                Err(message) => Some(message),
                Ok((kind, _)) => match distinct.get(index).filter(|first| first.groups != invitee.groups) {
                    Some(Invitee { name, line, .. }) => {
                        Some(format!("{name:?} has other groups on line {}", line.unwrap_or_default()))
                    }
                    None => find_error(&invitee, kind),
                },
            };
            match (error, invitee.line) {
                (Some(message), Some(line)) => errors.push(LineError { line, message }),
                (Some(message), None) => return Err(refuse_input(None, message).into()),
                (None, _) => {}
            }
            distinct.extend((index == distinct.len()).then_some(invitee));
        }
        errors.sort_by_key(|error| error.line);
        if errors.is_empty() { Ok(distinct) } else { Err(Refusal::InvalidLines(errors).into()) }
    }

    async fn load_admin_records(&self) -> Result<BTreeMap<Name, Record>, Error> {
        let mut connection = self.database.pool.acquire().await?;
        let rows = sqlx::query("SELECT name FROM enrollments WHERE kind = 'admin'").fetch_all(&mut *connection).await?;
        let names: Vec<_> = rows.iter().filter_map(|row| row.try_get::<String, _>(0).ok()?.parse().ok()).collect();
        load_records(&mut connection, Some(&names)).await
    }
}

impl Transaction<'_> {
    /// Stores each token in `tokens` at the index that comes with its invitee.
    async fn invite_batch(
        &mut self,
        batch: &[(usize, &Invitee)],
        terms: &Terms,
        tokens: &mut [Option<IssuedToken>],
    ) -> Result<(), Error> {
        let Terms { request_id, expires_at, allow_reissue, keeps_groups, .. } = *terms;
        let base = self.base.clone();
        // A delivery is confirmed without the lock, and deletes these two in the opposite order.
        let mut seeds = TokenSeeds::load(self.connection(), &base.authority, request_id).await?;
        let unfinished_ids = load_unfinished_ids(self.connection()).await?;
        let now = self.now;
        let leased_ids = load_leased_ids(self.connection(), now).await?;
        let names: Vec<_> = batch.iter().map(|(_, invitee)| invitee.name.clone()).collect();
        let (mut records, mut invitations) = (load_records(self.connection(), Some(&names)).await?, Vec::new());
        let group_names = GroupNames::new(base.directory.contents());
        let mut lost_enrollments = Vec::new();
        for &(index, invitee) in batch {
            let record = records.remove(&invitee.name).unwrap_or_default();
            let record = &if self.is_from_removed_node(&record).await? { Record::default() } else { record };
            let mut subject = self.create_subject(invitee, Some(record))?;
            let (needs_reenrollment, allow_reenrollment) =
                (self.has_enrolled_or_is_revoked(&subject, record, terms), terms.reenrolled.contains(&invitee.name));
            let is_valid = |row: &&Invitation| row.expires_at > self.now && !row.subject.is_revoked(self.contents());
            let valid = record.invitation.as_ref().filter(is_valid);
            let kept = valid.filter(|_| !needs_reenrollment && !allow_reissue);
            if (needs_reenrollment && !allow_reenrollment)
                || kept.is_some_and(|row| !unfinished_ids.contains(&row.request_id))
            {
                continue;
            }
            if kept.is_some_and(|row| row.request_id != request_id && leased_ids.contains(&row.request_id)) {
                return Err(Refusal::Superseded.into());
            }
            let published = self.contents().identities.get(invitee.name.as_str());
            let lost_generation =
                record.find_unrecorded_generation(published).filter(|_| record.has_credential(published));
            lost_enrollments.extend(lost_generation.map(|generation| (invitee.name.clone(), generation)));
            match subject.kind {
                Kind::Technician if keeps_groups && subject.groups.is_empty() => {
                    subject.groups =
                        find_groups(&base, self.contents(), &invitee.name, Some(record)).unwrap_or_default();
                }
                Kind::Technician => self.record_invited_groups(&subject, record, terms),
                _ => {}
            }
            let seed = kept.and_then(|row| seeds.find_seed(row));
            let undelivered = kept.filter(|_| seed.is_some());
            subject.generation = undelivered.map_or(subject.generation, |row| row.subject.generation);
            let is_repeated = undelivered.is_some_and(|row| row.subject.groups == subject.groups);
            // Another attempt of the same command does not extend the token's lifetime.
            let expires_at =
                undelivered.filter(|row| row.request_id == request_id).map_or(expires_at, |row| row.expires_at);
            if valid.is_some() && !is_repeated {
                // A new directory exposes an old disk, on which the previous token or its groups would be valid.
                self.require_signature();
            }

            let (name, groups, kind) = (invitee.name.clone(), group_names.get_names(&subject.groups), subject.kind);
            let is_replacement = allow_reenrollment
                || (terms.allow_reinstatement && self.restoration.is_recent(now))
                || self.contents().get_minimum_generation(name.as_str()) > 0
                || record.invitation.as_ref().is_some_and(|row| row.is_replacement);
            let token = Token {
                name: name.clone(),
                controllers: self.authority.controllers.clone(),
                pinned_key: self.authority.chain().newest_key(),
                secret: seeds.issue_secret(seed, &subject),
            };
            let detail = format!("{} {}", kind.as_str(), join_names(&groups));
            self.record_audit(if is_repeated { REPEAT_ACTION } else { "invite" }, name.as_str(), detail.trim_end());
            tokens[index] = Some(IssuedToken { name, kind, groups, expires_at, token: token.to_string() });
            invitations.push(Invitation {
                subject,
                secret_hash: Token::hash_secret(&token.secret),
                expires_at,
                request_id,
                is_replacement,
            });
        }
        save_lost_enrollments(self.connection(), &lost_enrollments).await?;
        save_invitations(self.connection(), &invitations).await?;
        seeds.save(self.connection()).await
    }

    /// Returns whether `record` precedes the addition of its relay or connector. Earlier releases kept such rows.
    async fn is_from_removed_node(&mut self, record: &Record) -> Result<bool, Error> {
        let is_node = |subject: &&Subject| Kind::find_in_topology(self.contents(), subject.name.as_str()).is_some();
        let Some(subject) = record.get_newest_subject().filter(is_node).filter(|it| it.is_revoked(self.contents()))
        else {
            return Ok(false);
        };
        let statement = "SELECT action FROM audit_log WHERE subject = $1 AND action IN ('add-relay', 'add-connector', \
                         'invite', 'enroll', 're-enroll', 'recover', 'revoke') ORDER BY sequence DESC LIMIT 1";
        let query = sqlx::query_scalar(statement).bind(subject.name.as_str());
        Ok(query.fetch_optional(self.connection()).await?.is_some_and(|action: String| action.starts_with("add-")))
    }

    /// Records the groups that an admin gave with a technician's invitation. A name that has a credential keeps its
    /// groups until the token is used. Only a staff list also sets those of a credential that a restoration has lost.
    fn record_invited_groups(&mut self, subject: &Subject, record: &Record, terms: &Terms) {
        let Subject { name, groups, generation, .. } = subject;
        let published = self.contents().identities.get(name.as_str());
        if record.has_credential(published) {
            return self.record_merged_edit(Field::TokenGroups(name), *generation);
        }
        let previous = [published.and_then(|it| it.groups.as_deref()), record.get_groups(published)];
        let is_repeated =
            previous[0].is_none() && record.get_reissue_groups(&self.base, self.contents(), name) == Some(groups);
        let has_mark = self.contents().find_token_groups_mark(name).is_some();
        let is_changed =
            previous.into_iter().flatten().any(|previous| previous != groups) || (has_mark && !is_repeated);
        // A newer backup than the restored one may have the name with other groups. An entry that is newer
        // still replaces them in a merge.
        let has_newer_entry =
            previous[0].is_some() && self.restoration.precedes_version(self.base.contents.identities.get_version(name));
        let may_replace_lost_token = has_mark || (self.restoration.is_recent(self.now) && !has_newer_entry);
        let is_from_staff_list = !terms.keeps_groups;
        // The name's entry also applies to a lost credential.
        let keeps_entry = !is_from_staff_list
            && self.restoration.is_recent(self.now)
            && published.is_none_or(|it| it.minimum_generation == 0);
        if (is_changed && keeps_entry) || (!is_changed && may_replace_lost_token) {
            let tag = self.base.compute_token_groups_tag(name, groups);
            self.contents_mut().mark_token_groups(name, *generation, tag.as_ref());
        } else if is_changed {
            self.publish_groups(name, Some(*generation), groups);
        }
        self.record_edit(if is_from_staff_list { Field::Memberships(name) } else { Field::InvitedGroups(name) });
    }

    fn has_enrolled_or_is_revoked(&self, subject: &Subject, record: &Record, terms: &Terms) -> bool {
        let name = subject.name.as_str();
        if subject.kind != Kind::Technician {
            // The revocation of a node that was removed and added again does not count. Such a node has no rows.
            let Contents { relays, connectors, identities, .. } = self.contents();
            let added_version = relays.get_version(&subject.name).max(connectors.get_version(&subject.name));
            let is_revoked = match record.get_newest_subject() {
                Some(newest) => newest.is_revoked(self.contents()),
                None => identities.get_version(&subject.name) >= added_version,
            };
            return is_revoked || self.base.directory.get_node(name).is_some();
        }
        let published = self.contents().identities.get(name);
        if record.has_credential(published) {
            // An enrollment that a restoration lost is replaced like a token.
            return record.enrollment.is_some() || !terms.allow_reissue;
        }
        match is_active_technician(self.contents(), &subject.name, record) {
            true => record.enrollment.is_some() && !terms.includes_reinstated,
            false => published.is_some(),
        }
    }
}

fn find_groups(snapshot: &Snapshot, contents: &Contents, name: &Name, record: Option<&Record>) -> Option<Vec<GroupId>> {
    let empty_record = Record::default();
    let groups = record.unwrap_or(&empty_record).get_reissue_groups(snapshot, contents, name);
    groups.filter(|it| *it != UNKNOWN_GROUPS).map(<[_]>::to_vec)
}
