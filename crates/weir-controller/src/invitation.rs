//! Issues tokens.
//!
//! A request is validated whole and then written in batches, so that a revocation waits for one batch at most. The
//! caller gets no token unless every batch commits. The tokens of a request that never finished are therefore held by
//! nobody, and do not keep their names from being invited again.

use std::collections::{BTreeMap, HashSet};

use rand::RngExt;
use sqlx::Row;
use weir_directory::{Contents, GroupId, Name, UnixSeconds};
use weir_enrollment::{Token, api::Refusal, get_unix_seconds};

use crate::{
    config::check_lifetime,
    controller::Controller,
    error::{Error, refuse_input},
    identities::{
        GroupNames, InviteReply, InviteRequest, Invitee, IssuedToken, check_distinct, join_names, resolve_invitee,
    },
    records::{Invitation, Kind, Record, Subject, load_records, save_invitations},
    transaction::Transaction,
};

/// About 0.1 s of the write lock.
const BATCH_SIZE: usize = 2048;

/// What the batches of one request share.
struct Terms {
    request_id: i64,
    expires_at: UnixSeconds,
    allow_reissue: bool,
    allow_reenrollment: bool,
}

impl Controller {
    /// A new token voids the name's previous one.
    pub(crate) async fn invite(&self, actor: &str, request: InviteRequest) -> Result<InviteReply, Error> {
        let InviteRequest { invitees, lifetime, allow_reissue, allow_reenrollment } = request;
        let lifetime = lifetime.unwrap_or(self.config.token_lifetime);
        check_lifetime("the token lifetime", lifetime).map_err(Refusal::InvalidRequest)?;
        self.validate_invitees(&invitees, allow_reenrollment).await?;
        let (request_id, expires_at) =
            (rand::rng().random_range(1..=i64::MAX), get_unix_seconds() + lifetime.as_secs());
        let terms = Terms { request_id, expires_at, allow_reissue, allow_reenrollment };

        // In name order, a batch rewrites few index pages.
        let mut sorted: Vec<_> = invitees.iter().enumerate().collect();
        sorted.sort_unstable_by_key(|(_, invitee)| &invitee.name);
        let (mut tokens, batch_count) = (vec![None; invitees.len()], sorted.len().div_ceil(BATCH_SIZE));
        for (batch_index, batch) in sorted.chunks(BATCH_SIZE).enumerate() {
            let mut transaction = self.begin_transaction(actor).await?;
            transaction.invite_batch(batch, &terms, &mut tokens).await?;
            let statement = match batch_index + 1 < batch_count {
                true => "INSERT INTO unfinished_requests VALUES ($1) ON CONFLICT DO NOTHING",
                false => "DELETE FROM unfinished_requests WHERE id = $1",
            };
            sqlx::query(statement).bind(request_id).execute(transaction.connection()).await?;
            transaction.commit().await?;
        }
        let skipped = invitees.into_iter().zip(&tokens).filter(|(_, token)| token.is_none());
        let skipped = skipped.map(|(invitee, _)| invitee.name).collect();
        Ok(InviteReply { tokens: tokens.into_iter().flatten().collect(), skipped })
    }

    async fn validate_invitees(&self, invitees: &[Invitee], allow_reenrollment: bool) -> Result<(), Error> {
        check_distinct(invitees)?;
        let (admins, snapshot) = (self.load_admin_records().await?, self.get_snapshot());
        let contents = snapshot.directory.contents();
        let mut ungrouped = Vec::new();
        for invitee in invitees {
            let (kind, groups) = resolve_invitee(contents, invitee, admins.get(&invitee.name))?;
            ungrouped.extend((allow_reenrollment && kind == Kind::Technician && groups.is_empty()).then_some(invitee));
        }
        let names: Vec<_> = ungrouped.iter().map(|invitee| invitee.name.clone()).collect();
        let records = load_records(&mut *self.database.pool.acquire().await?, Some(&names)).await?;
        for Invitee { name, line, .. } in ungrouped {
            if find_groups(contents, name, records.get(name)).is_none() {
                let message = format!("the groups of {name:?} are not known, so --re-enroll needs --group");
                return Err(refuse_input(*line, message).into());
            }
        }
        Ok(())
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
        let Terms { request_id, expires_at, allow_reissue, allow_reenrollment } = *terms;
        let rows = sqlx::query("SELECT id FROM unfinished_requests").fetch_all(self.connection()).await?;
        let unfinished_ids = rows.iter().map(|row| row.try_get(0)).collect::<Result<HashSet<i64>, _>>()?;
        let names: Vec<_> = batch.iter().map(|(_, invitee)| invitee.name.clone()).collect();
        let (records, mut invitations) = (load_records(self.connection(), Some(&names)).await?, Vec::new());
        let base = self.base.clone();
        let group_names = GroupNames::new(base.directory.contents());
        for &(index, invitee) in batch {
            let record = records.get(&invitee.name);
            let mut subject = self.create_subject(invitee, record)?;
            if subject.kind == Kind::Technician && subject.groups.is_empty() {
                subject.groups = find_groups(self.contents(), &invitee.name, record).unwrap_or_default();
            }
            let is_usable = |row: &Invitation| {
                row.expires_at > self.now
                    && !row.subject.is_revoked(self.contents())
                    && !unfinished_ids.contains(&row.request_id)
            };
            let is_allowed = if self.has_enrolled_or_is_revoked(&subject, record) {
                allow_reenrollment
            } else {
                allow_reissue || !record.and_then(|record| record.invitation.as_ref()).is_some_and(is_usable)
            };
            if !is_allowed {
                continue;
            }
            let (name, groups, kind) = (invitee.name.clone(), group_names.get_names(&subject.groups), subject.kind);
            let previous = record.and_then(|record| record.invitation.as_ref());
            let is_replacement = allow_reenrollment || previous.is_some_and(|row| row.is_replacement);
            let token = Token {
                name: name.clone(),
                controllers: self.authority.controllers.clone(),
                pinned_key: self.authority.chain().newest_key(),
                secret: rand::rng().random(),
            };
            self.record_audit("invite", name.as_str(), format!("{} {}", kind.as_str(), join_names(&groups)).trim_end());
            tokens[index] = Some(IssuedToken { name, kind, groups, expires_at, token: token.to_string() });
            invitations.push(Invitation {
                subject,
                secret_hash: Token::hash_secret(&token.secret),
                expires_at,
                request_id,
                is_replacement,
            });
        }
        save_invitations(self.connection(), &invitations).await
    }

    fn has_enrolled_or_is_revoked(&self, subject: &Subject, record: Option<&Record>) -> bool {
        let name = subject.name.as_str();
        if subject.kind != Kind::Technician {
            return self.base.directory.get_node(name).is_some();
        }
        // A name with an override and no record was in the part of the history that a restoration lost.
        record.map_or(self.contents().identities.get(name).is_some(), |record| {
            record.enrollment.is_some() || record.get_active_kind(self.contents()).is_none()
        })
    }
}

fn find_groups(contents: &Contents, name: &Name, record: Option<&Record>) -> Option<Vec<GroupId>> {
    record.unwrap_or(&Record::default()).get_groups(contents.identities.get(name.as_str())).map(<[_]>::to_vec)
}
