//! Issues tokens.
//!
//! A request is validated whole and then written in batches, so that a revocation waits for one batch at most. The
//! caller gets no token unless every batch commits. The tokens of a request that never finished are therefore held by
//! nobody, and do not keep their names from being invited again.

use std::{
    collections::{BTreeMap, HashMap, HashSet},
    time::Duration,
};

use rand::RngExt;
use sqlx::Row;
use weir_directory::{Contents, GroupId, Name, UnixSeconds};
use weir_enrollment::{
    Token,
    api::{LineError, Refusal},
    get_unix_seconds,
};

use crate::{
    compatibility::{check_nodes_can_read, find_unreadable_name},
    config::check_lifetime,
    controller::Controller,
    error::{Error, refuse_input},
    identities::{GroupNames, InviteReply, InviteRequest, Invitee, IssuedToken, Roster, join_names, resolve_invitee},
    records::{Invitation, Kind, Record, Subject, load_records, load_unfinished_ids, save_invitations},
    transaction::Transaction,
};

/// About 0.1 s of the write lock.
pub(crate) const BATCH_SIZE: usize = 2048;

/// What the batches of one request share.
pub(crate) struct Terms {
    pub request_id: i64,
    pub expires_at: UnixSeconds,
    pub allow_reissue: bool,
    /// The names that get a token even if they have enrolled or are revoked.
    pub reenrolled: HashSet<Name>,
    /// An invitee without groups gets those that the name has.
    pub keeps_groups: bool,
}

impl Controller {
    pub(crate) async fn invite(&self, actor: &str, request: InviteRequest) -> Result<InviteReply, Error> {
        let InviteRequest { roster, lifetime, allow_reissue, allow_reenrollment } = request;
        let terms = self.create_terms(lifetime)?;
        let reenrolled = || roster.invitees.iter().filter(|_| allow_reenrollment);
        let ungrouped: Vec<_> = reenrolled().filter(|it| it.groups.is_empty()).map(|it| it.name.clone()).collect();
        let records = load_records(&mut *self.database.pool.acquire().await?, Some(&ungrouped)).await?;
        let (reenrolled, snapshot) = (reenrolled().map(|invitee| invitee.name.clone()).collect(), self.get_snapshot());
        let check_groups = |Invitee { name, groups, .. }: &Invitee, kind| {
            let keeps_groups = allow_reenrollment && kind == Kind::Technician && groups.is_empty();
            let is_unknown =
                keeps_groups && find_groups(snapshot.directory.contents(), name, records.get(name)).is_none();
            is_unknown.then(|| format!("the groups of {name:?} are not known, so --re-enroll needs --group"))
        };
        let invitees = self.validate_roster(roster, check_groups).await?;
        self.issue_tokens(actor, invitees, Terms { allow_reissue, reenrolled, ..terms }).await
    }

    pub(crate) fn create_terms(&self, lifetime: Option<Duration>) -> Result<Terms, Refusal> {
        let lifetime = lifetime.unwrap_or(self.config.token_lifetime);
        check_lifetime("the token lifetime", lifetime).map_err(Refusal::InvalidRequest)?;
        Ok(Terms {
            request_id: rand::rng().random_range(1..=i64::MAX),
            expires_at: get_unix_seconds() + lifetime.as_secs(),
            allow_reissue: false,
            reenrolled: HashSet::new(),
            keeps_groups: true,
        })
    }

    /// A new token voids the name's previous one.
    pub(crate) async fn issue_tokens(
        &self,
        actor: &str,
        invitees: Vec<Invitee>,
        terms: Terms,
    ) -> Result<InviteReply, Error> {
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
            sqlx::query(statement).bind(terms.request_id).execute(transaction.connection()).await?;
            transaction.commit().await?;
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
            let error = match resolve_invitee(snapshot.directory.contents(), &invitee, admins.get(&invitee.name)) {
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
        // Such a name enters the directory only with its revocation, which must then be possible.
        if let Some(name) = distinct.iter().find_map(|invitee| find_unreadable_name(&invitee.name)) {
            check_nodes_can_read(&mut *self.database.pool.acquire().await?, snapshot.directory.contents(), &name)
                .await?;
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
        let unfinished_ids = load_unfinished_ids(self.connection()).await?;
        let names: Vec<_> = batch.iter().map(|(_, invitee)| invitee.name.clone()).collect();
        let (records, mut invitations) = (load_records(self.connection(), Some(&names)).await?, Vec::new());
        let base = self.base.clone();
        let group_names = GroupNames::new(base.directory.contents());
        for &(index, invitee) in batch {
            let (record, allow_reenrollment) = (records.get(&invitee.name), terms.reenrolled.contains(&invitee.name));
            let mut subject = self.create_subject(invitee, record)?;
            if keeps_groups && subject.kind == Kind::Technician && subject.groups.is_empty() {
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
