//! The rows of the identity tables.

use std::collections::{BTreeMap, HashSet};

use clap::ValueEnum;
use serde::{Deserialize, Serialize};
use sqlx::{AnyConnection, Row, any::AnyRow};
use weir_directory::{Contents, GroupId, IdentityOverride, Name, PublicKeys, Role, UnixSeconds, encode};

use crate::{
    config::ControllerConfig,
    database::{Query, get_encoded, get_unsigned, select_rows, upsert_rows},
    error::Error,
    snapshot::Snapshot,
};

/// What a name belongs to. All kinds share one namespace.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ValueEnum)]
#[serde(rename_all = "lowercase")]
pub enum Kind {
    #[value(aliases = ["technicians", "client", "clients"])]
    Technician,
    #[value(alias = "relays")]
    Relay,
    #[value(alias = "connectors")]
    Connector,
    #[value(alias = "admins")]
    Admin,
}

impl Kind {
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Technician => "technician",
            Self::Relay => "relay",
            Self::Connector => "connector",
            Self::Admin => "admin",
        }
    }

    pub(crate) fn get_noun_phrase(self) -> String {
        format!("{} {}", if self == Self::Admin { "an" } else { "a" }, self.as_str())
    }

    /// Returns `None` for an admin, who has no access to relays.
    pub(crate) fn to_role(self) -> Option<Role> {
        match self {
            Self::Technician => Some(Role::Client),
            Self::Relay => Some(Role::Relay),
            Self::Connector => Some(Role::Connector),
            Self::Admin => None,
        }
    }

    /// Returns the kind of an unrevoked technician or admin who has an entry in the directory.
    pub(crate) fn find_in_identities(contents: &Contents, name: &str) -> Option<Self> {
        let groups = contents.identities.get(name)?.groups.as_deref()?;
        Some(if groups == ADMIN_GROUPS { Self::Admin } else { Self::Technician })
    }

    /// Returns the kind of a relay or connector in the topology.
    pub(crate) fn find_in_topology(contents: &Contents, name: &str) -> Option<Self> {
        contents.relays.get(name).map(|_| Self::Relay).or(contents.connectors.get(name).map(|_| Self::Connector))
    }
}

impl From<Role> for Kind {
    fn from(role: Role) -> Self {
        match role {
            Role::Client => Self::Technician,
            Role::Relay => Self::Relay,
            Role::Connector => Self::Connector,
        }
    }
}

/// What a token grants and an enrollment holds.
#[derive(Debug, Clone)]
pub(crate) struct Subject {
    pub name: Name,
    pub kind: Kind,
    pub groups: Vec<GroupId>,
    pub generation: u64,
}

#[derive(Debug, Clone)]
pub(crate) struct Enrollment {
    pub subject: Subject,
    pub keys: PublicKeys,
    pub key_index: u32,
    /// 0 for an admin who has run no command since version 0.1.0.
    pub expires_at: UnixSeconds,
}

#[derive(Debug, Clone)]
pub(crate) struct Invitation {
    pub subject: Subject,
    pub secret_hash: [u8; 32],
    pub expires_at: UnixSeconds,
    pub request_id: i64,
    /// Using the token revokes the name's older credentials, even if the database lists none.
    pub is_replacement: bool,
}

impl Invitation {
    /// The database was restored after the token was issued, so nobody knows whether it has been used.
    pub fn is_void(&self) -> bool {
        self.expires_at <= VOID_EXPIRY
    }
}

/// A backup, or the documented statement after a restoration, sets every token's expiry to 0. A controller that has
/// recorded that restoration raises it to this.
const VOID_EXPIRY: UnixSeconds = 1;

/// Replaces the groups of a row if a restoration may have lost a change to them. No group has this id.
pub(crate) const UNKNOWN_GROUPS: &[GroupId] = &[GroupId(0)];
/// The groups of an admin's entry in the directory, which tell it from a revocation. No group has this id.
pub(crate) const ADMIN_GROUPS: &[GroupId] = &[GroupId(1)];

/// Everything that the database holds about one name.
#[derive(Debug, Clone, Default)]
pub(crate) struct Record {
    pub enrollment: Option<Enrollment>,
    pub invitation: Option<Invitation>,
    /// The generation of an enrollment that a restoration lost. It is stored only for a name with a newer, unused token.
    lost_generation: Option<u64>,
}

impl Record {
    pub fn get_newest_subject(&self) -> Option<&Subject> {
        let enrolled = self.enrollment.iter().map(|enrollment| &enrollment.subject);
        let invited = self.invitation.iter().map(|invitation| &invitation.subject);
        invited.chain(enrolled).max_by_key(|subject| subject.generation)
    }

    /// Returns the groups that the name has, or had when it was revoked. `published` is its entry in the directory, which
    /// a restored database can lag.
    pub fn get_groups<'a>(&'a self, published: Option<&'a IdentityOverride>) -> Option<&'a [GroupId]> {
        let is_active = |subject: &&Subject| published.is_none_or(|it| subject.generation >= it.minimum_generation);
        let enrolled = self.enrollment.as_ref().map(|row| &row.subject).filter(is_active);
        let invited = self.invitation.as_ref().filter(|row| !row.is_void()).map(|row| &row.subject).filter(is_active);
        if let (false, Some(subject)) = (self.has_credential(published), invited) {
            return Some(&subject.groups);
        }
        let stored = enrolled.or(self.get_newest_subject()).map(|subject| &subject.groups[..]);
        let published = published.filter(|it| it.minimum_generation == 0 || self.has_credential(published));
        published.and_then(|it| it.groups.as_deref()).filter(|groups| *groups != ADMIN_GROUPS).or(stored)
    }

    /// Returns the groups that a new token for `name` keeps. They are those of [`Self::get_groups`], unless `contents`
    /// mark an invitation that left the name's entry unchanged. If a restoration has lost its row, they are then unknown
    /// unless the mark's tag matches an older row or the entry. `snapshot` computes the tags.
    pub fn get_reissue_groups<'a>(
        &'a self,
        snapshot: &Snapshot,
        contents: &'a Contents,
        name: &Name,
    ) -> Option<&'a [GroupId]> {
        let published = contents.identities.get(name.as_str());
        let has_current_token = self.invitation.as_ref().is_some_and(|row| !row.is_void());
        match contents.find_token_groups_mark(name).filter(|_| !self.has_credential(published)) {
            Some(generation) => {
                let subject = self.get_newest_subject();
                if let Some(subject) = subject.filter(|it| has_current_token || it.generation >= generation) {
                    return Some(&subject.groups);
                }
                let is_marked = |groups: &&[GroupId]| {
                    contents.has_token_groups_tag(generation, snapshot.compute_token_groups_tag(name, groups).as_ref())
                };
                let candidates = [subject.map(|it| &it.groups[..]), published.and_then(|it| it.groups.as_deref())];
                Some(candidates.into_iter().flatten().find(is_marked).unwrap_or(UNKNOWN_GROUPS))
            }
            None => self.get_groups(published),
        }
    }

    /// Returns a copy with the groups of [`Self::get_reissue_groups`], if the newest row has others.
    pub fn adopt_reissue_groups(&self, snapshot: &Snapshot, contents: &Contents, name: &Name) -> Option<Self> {
        let groups = self.get_reissue_groups(snapshot, contents, name)?;
        (self.get_newest_subject()?.groups != groups).then(|| self.clone().with_groups(groups))
    }

    /// Returns whether the name has an unrevoked credential, which after a restoration only `published` may show.
    pub fn has_credential(&self, published: Option<&IdentityOverride>) -> bool {
        let minimum_generation = published.map_or(0, |it| it.minimum_generation);
        // Earlier releases also published groups beside a revocation, if the name had a newer token.
        let is_enrollment = |generation| !self.has_token_after(generation) || self.lost_generation == Some(generation);
        self.enrollment.as_ref().is_some_and(|row| row.subject.generation >= minimum_generation)
            || self.find_unrecorded_generation(published).is_some_and(is_enrollment)
    }

    /// Returns the generation that `published` shows with groups, if there is no row of such an enrollment.
    pub fn find_unrecorded_generation(&self, published: Option<&IdentityOverride>) -> Option<u64> {
        let generation = published.filter(|it| it.groups.is_some())?.minimum_generation;
        (generation > self.enrollment.as_ref().map_or(0, |row| row.subject.generation)).then_some(generation)
    }

    pub fn has_token_after(&self, generation: u64) -> bool {
        self.invitation.as_ref().is_some_and(|row| row.subject.generation > generation)
    }

    pub fn with_groups(mut self, groups: &[GroupId]) -> Self {
        let enrolled = self.enrollment.iter_mut().map(|row| &mut row.subject);
        let invited = self.invitation.iter_mut().map(|row| &mut row.subject);
        enrolled.chain(invited).for_each(|subject| subject.groups = groups.to_vec());
        self
    }

    /// Returns the kind of the enrollment or token, unless it is revoked.
    pub fn get_active_kind(&self, contents: &Contents) -> Option<Kind> {
        self.get_newest_subject().filter(|subject| !subject.is_revoked(contents)).map(|subject| subject.kind)
    }
}

impl Subject {
    pub fn is_revoked(&self, contents: &Contents) -> bool {
        self.generation < contents.get_minimum_generation(self.name.as_str())
    }

    fn parse_row(row: &AnyRow) -> Result<Self, Error> {
        Ok(Self {
            name: parse_name(row)?,
            kind: Kind::from_str(&row.try_get::<String, _>("kind")?, false)
                .map_err(|_| Error::MalformedRecord("kind"))?,
            groups: get_encoded(row, "group_ids")?,
            generation: get_unsigned(row, "generation")?,
        })
    }

    fn bind_columns<'q>(&self, query: Query<'q>) -> Query<'q> {
        query.bind(self.name.as_str()).bind(self.kind.as_str()).bind(encode(&self.groups)).bind(self.generation as i64)
    }
}

/// Loads the records of `names`, or all records.
pub(crate) async fn load_records(
    connection: &mut AnyConnection,
    names: Option<&[Name]>,
) -> Result<BTreeMap<Name, Record>, Error> {
    let parse_enrollment = |row: &AnyRow| {
        let (subject, keys) = (Subject::parse_row(row)?, get_encoded(row, "public_keys")?);
        let key_index = get_unsigned(row, "key_index")? as u32;
        Ok(Enrollment { subject, keys, key_index, expires_at: get_unsigned(row, "expires_at")? })
    };
    let parse_invitation = |row: &AnyRow| {
        let (subject, secret_hash) = (Subject::parse_row(row)?, get_encoded(row, "secret_hash")?);
        Ok(Invitation {
            subject,
            secret_hash,
            expires_at: get_unsigned(row, "expires_at")?,
            request_id: row.try_get("request_id")?,
            is_replacement: get_unsigned(row, "is_replacement")? != 0,
        })
    };
    let mut records = BTreeMap::<Name, Record>::new();
    for enrollment in select_rows(connection, "enrollments", names, parse_enrollment).await? {
        let record = records.entry(enrollment.subject.name.clone()).or_default();
        record.enrollment = Some(enrollment);
    }
    for invitation in select_rows(connection, "invitations", names, parse_invitation).await? {
        let record = records.entry(invitation.subject.name.clone()).or_default();
        record.invitation = Some(invitation);
    }
    let has_unused_token =
        |it: &Record| it.has_token_after(it.enrollment.as_ref().map_or(0, |row| row.subject.generation));
    let invited_names: Option<Vec<_>> =
        names.map(|_| records.iter().filter(|(_, it)| has_unused_token(it)).map(|(name, _)| name.clone()).collect());
    let parse_loss = |row: &AnyRow| Ok((row.try_get::<String, _>("name")?, get_unsigned(row, "generation")?));
    for (name, generation) in select_rows(connection, "lost_enrollments", invited_names.as_deref(), parse_loss).await? {
        if let Some(record) = records.get_mut(name.as_str()) {
            record.lost_generation = Some(generation);
        }
    }
    Ok(records)
}

pub(crate) async fn load_record(connection: &mut AnyConnection, name: &Name) -> Result<Record, Error> {
    Ok(load_records(connection, Some(std::slice::from_ref(name))).await?.remove(name).unwrap_or_default())
}

/// Like [`Record::get_newest_subject`]. It also reads the schema of every earlier release.
pub(crate) async fn load_newest_subject(connection: &mut AnyConnection, name: &Name) -> Result<Option<Subject>, Error> {
    let statement = "SELECT name, kind, group_ids, generation FROM enrollments WHERE name = $1 UNION ALL \
                     SELECT name, kind, group_ids, generation FROM invitations WHERE name = $1 \
                     ORDER BY generation DESC LIMIT 1";
    let row = sqlx::query(statement).bind(name.as_str()).fetch_optional(connection).await?;
    row.as_ref().map(Subject::parse_row).transpose()
}

/// Loads the subject and request id of each token that is unused and has not expired at `now`.
pub(crate) async fn load_unused_tokens(
    connection: &mut AnyConnection,
    now: UnixSeconds,
) -> Result<Vec<(Subject, i64)>, Error> {
    let statement = "SELECT * FROM invitations WHERE expires_at > $1 AND NOT EXISTS (SELECT 1 FROM enrollments \
                     WHERE enrollments.name = invitations.name AND enrollments.generation >= invitations.generation)";
    let rows = sqlx::query(statement).bind(now as i64).fetch_all(connection).await?;
    rows.iter().map(|row| Ok((Subject::parse_row(row)?, row.try_get("request_id")?))).collect()
}

/// Loads the name and generation of each technician's enrollment.
pub(crate) async fn load_technician_generations(connection: &mut AnyConnection) -> Result<Vec<(Name, u64)>, Error> {
    let query = sqlx::query("SELECT name, generation FROM enrollments WHERE kind = 'technician'");
    query
        .fetch_all(connection)
        .await?
        .iter()
        .map(|row| Ok((parse_name(row)?, get_unsigned(row, "generation")?)))
        .collect()
}

fn parse_name(row: &AnyRow) -> Result<Name, Error> {
    row.try_get::<String, _>("name")?.parse().map_err(|_| Error::MalformedRecord("name"))
}

pub(crate) async fn delete_record(connection: &mut AnyConnection, name: &Name) -> Result<(), Error> {
    for statement in ["DELETE FROM enrollments WHERE name = $1", "DELETE FROM invitations WHERE name = $1"] {
        sqlx::query(statement).bind(name.as_str()).execute(&mut *connection).await?;
    }
    Ok(())
}

pub(crate) async fn save_records(connection: &mut AnyConnection, records: Vec<Record>) -> Result<(), Error> {
    let (enrollments, invitations): (Vec<_>, Vec<_>) =
        records.into_iter().map(|it| (it.enrollment, it.invitation)).unzip();
    save_enrollments(connection, &enrollments.into_iter().flatten().collect::<Vec<_>>()).await?;
    save_invitations(connection, &invitations.into_iter().flatten().collect::<Vec<_>>()).await
}

pub(crate) async fn save_enrollments(connection: &mut AnyConnection, rows: &[Enrollment]) -> Result<(), Error> {
    let columns = ["name", "kind", "group_ids", "generation", "public_keys", "key_index", "expires_at"];
    upsert_rows(connection, "enrollments", &columns, rows, |query, row| {
        row.subject
            .bind_columns(query)
            .bind(encode(&row.keys))
            .bind(i64::from(row.key_index))
            .bind(row.expires_at as i64)
    })
    .await
}

pub(crate) async fn save_invitations(connection: &mut AnyConnection, rows: &[Invitation]) -> Result<(), Error> {
    let columns =
        ["name", "kind", "group_ids", "generation", "secret_hash", "expires_at", "request_id", "is_replacement"];
    upsert_rows(connection, "invitations", &columns, rows, |query, row| {
        let query = row.subject.bind_columns(query).bind(encode(&row.secret_hash)).bind(row.expires_at as i64);
        query.bind(row.request_id).bind(i64::from(row.is_replacement))
    })
    .await
}

/// Each of `rows` is a name that has a token, and the generation of its older enrollment that only the directory shows.
pub(crate) async fn save_lost_enrollments(connection: &mut AnyConnection, rows: &[(Name, u64)]) -> Result<(), Error> {
    upsert_rows(connection, "lost_enrollments", &["name", "generation"], rows, |query, (name, generation)| {
        query.bind(name.as_str()).bind(*generation as i64)
    })
    .await
}

/// Records that the invitation request `id` is unfinished, and that its caller should save the tokens by `expires_at`.
pub(crate) async fn renew_lease(
    connection: &mut AnyConnection,
    id: i64,
    now: UnixSeconds,
    expires_at: UnixSeconds,
) -> Result<(), Error> {
    let query = sqlx::query("INSERT INTO unfinished_requests VALUES ($1) ON CONFLICT DO NOTHING");
    query.bind(id).execute(&mut *connection).await?;
    let query = sqlx::query("DELETE FROM delivery_leases WHERE request_id = $1 OR expires_at <= $2");
    query.bind(id).bind(now as i64).execute(&mut *connection).await?;
    sqlx::query("INSERT INTO delivery_leases VALUES ($1, $2)")
        .bind(id)
        .bind(expires_at as i64)
        .execute(connection)
        .await?;
    Ok(())
}

pub(crate) async fn load_leased_ids(connection: &mut AnyConnection, now: UnixSeconds) -> Result<Vec<i64>, Error> {
    let query = sqlx::query_scalar("SELECT request_id FROM delivery_leases WHERE expires_at > $1");
    Ok(query.bind(now as i64).fetch_all(connection).await?)
}

/// Records that the caller of the invitation request `id` holds its tokens.
pub(crate) async fn finish_request(connection: &mut AnyConnection, id: i64) -> Result<(), Error> {
    sqlx::query("DELETE FROM unfinished_requests WHERE id = $1").bind(id).execute(&mut *connection).await?;
    sqlx::query("DELETE FROM token_seeds WHERE request_id = $1").bind(id).execute(connection).await?;
    Ok(())
}

/// Returns the ids of the invitation requests whose callers may not hold their tokens.
pub(crate) async fn load_unfinished_ids(connection: &mut AnyConnection) -> Result<HashSet<i64>, Error> {
    let rows = sqlx::query("SELECT id FROM unfinished_requests").fetch_all(connection).await?;
    Ok(rows.iter().map(|row| row.try_get(0)).collect::<Result<_, _>>()?)
}

/// The newest restoration of the database, which may have lost enrollments and renewals.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Restoration {
    /// 0 if there has been none.
    restored_at: UnixSeconds,
    credential_lifetime: u64,
}

impl Restoration {
    /// `network` is a row of the table of that name.
    pub fn new(network: &AnyRow, config: &ControllerConfig) -> Result<Self, Error> {
        let credential_lifetime = config.credential_lifetime.as_secs();
        Ok(Self { restored_at: get_unsigned(network, "restored_at")?, credential_lifetime })
    }

    pub fn has_occurred(self) -> bool {
        self.restored_at > 0
    }

    /// Returns a generation above that of every credential that the database has forgotten, unless `contents` already
    /// have that cutoff.
    pub fn find_pending_cutoff(self, contents: &Contents) -> Option<u64> {
        let generation = (self.restored_at + 1).saturating_mul(1000);
        (self.has_occurred() && generation > contents.get_cutoff_generation()).then_some(generation)
    }

    /// Returns whether the directory version `version` follows every write that the database has forgotten.
    pub fn precedes_version(self, version: u64) -> bool {
        self.restored_at < version / 1000
    }

    /// Returns whether a credential that the database has forgotten may still be valid.
    pub fn is_recent(self, now: UnixSeconds) -> bool {
        self.has_occurred() && now < self.restored_at + self.credential_lifetime
    }
}

/// Records that the database has lost writes, and voids every token up to `generation`, which may have been used in
/// them. A token that is listed as used is not affected, since a retry does not check its expiry.
pub(crate) async fn record_restoration(
    connection: &mut AnyConnection,
    generation: u64,
    now: UnixSeconds,
) -> Result<(), Error> {
    sqlx::query("UPDATE network SET restored_at = $1").bind(now as i64).execute(&mut *connection).await?;
    let query = sqlx::query("UPDATE invitations SET expires_at = $1 WHERE generation <= $2 OR expires_at = 0");
    query.bind(VOID_EXPIRY as i64).bind(generation as i64).execute(connection).await?;
    Ok(())
}

pub(crate) async fn has_unrecorded_restoration(connection: &mut AnyConnection) -> Result<bool, Error> {
    Ok(sqlx::query("SELECT 1 FROM invitations WHERE expires_at = 0 LIMIT 1")
        .fetch_optional(connection)
        .await?
        .is_some())
}
