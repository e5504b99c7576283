//! What an admin does to identities: regroup, revoke and list.

use std::{
    collections::{BTreeMap, HashMap},
    time::Duration,
};

use serde::{Deserialize, Serialize};
use weir_directory::{Contents, GroupId, IdentityOverride, Name, PublicKeys, UnixSeconds};
use weir_enrollment::{
    api::{LineError, Refusal},
    get_unix_seconds,
};

use crate::{
    controller::Controller,
    edit_versions::Field,
    error::{Error, refuse_input},
    records::{Invitation, Kind, Record, Restoration, Subject, load_records, save_records},
    transaction::{Transaction, create_serial_number},
};

/// The most groups that one technician can be in. It keeps a credential within `MAX_CREDENTIAL_SIZE`.
pub const MAX_GROUP_COUNT: usize = 64;

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Invitee {
    pub name: Name,
    /// With none, an invitation keeps the groups that the name has.
    pub groups: Vec<Name>,
    /// The line in the CSV file, for error messages.
    pub line: Option<u64>,
}

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Roster {
    pub invitees: Vec<Invitee>,
    /// The rows that could not be read. The controller adds those that it refuses, so that one run reports all.
    pub errors: Vec<LineError>,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct InviteRequest {
    pub roster: Roster,
    pub lifetime: Option<Duration>,
    /// Includes names that have a valid, unused token.
    pub allow_reissue: bool,
    /// Includes names that have enrolled or are revoked.
    pub allow_reenrollment: bool,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct IssuedToken {
    pub name: Name,
    pub kind: Kind,
    pub groups: Vec<Name>,
    pub expires_at: UnixSeconds,
    pub token: String,
}

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct InviteReply {
    pub tokens: Vec<IssuedToken>,
    /// Names that got no token, because they have a valid one, have enrolled or are revoked.
    pub skipped: Vec<Name>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum IdentityState {
    NotInvited,
    Invited,
    TokenExpired,
    Enrolled,
    Expired,
    Revoked,
    /// The name may have enrolled in the writes that a restoration lost. Its next renewal tells.
    Unknown,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct IdentitySummary {
    pub name: Name,
    pub kind: Kind,
    pub state: IdentityState,
    pub groups: Vec<Name>,
    /// Of the credential, or of the token until it is used.
    pub expires_at: Option<UnixSeconds>,
    /// The signing key of the newest credential.
    pub key_index: Option<u32>,
}

impl Controller {
    pub(crate) async fn load_restoration(&self) -> Result<Restoration, Error> {
        Restoration::new(&sqlx::query("SELECT * FROM network").fetch_one(&self.database.pool).await?, &self.config)
    }

    /// In name order.
    pub(crate) async fn list_identities(&self) -> Result<Vec<IdentitySummary>, Error> {
        let restoration = self.load_restoration().await?;
        let records = load_records(&mut *self.database.pool.acquire().await?, None).await?;
        Ok(summarize_identities(&records, &self.get_snapshot().contents, restoration, get_unix_seconds()))
    }
}

impl Transaction<'_> {
    pub async fn load_distinct_records(&mut self, invitees: &[Invitee]) -> Result<BTreeMap<Name, Record>, Error> {
        let mut names: Vec<_> = invitees.iter().map(|invitee| invitee.name.clone()).collect();
        names.sort_unstable();
        if let Some([name, _]) = names.windows(2).find(|pair| pair[0] == pair[1]) {
            return Err(refuse_input(None, format!("duplicate name {name:?}")).into());
        }
        load_records(self.connection(), Some(&names)).await
    }

    /// Returns the next generation of a technician, relay or connector.
    pub fn create_subject(&self, invitee: &Invitee, record: Option<&Record>) -> Result<Subject, Refusal> {
        let (kind, groups) =
            resolve_invitee(self.contents(), invitee, record).map_err(|it| refuse_input(invitee.line, it))?;
        let generation = self.create_generation(&invitee.name, record);
        Ok(Subject { name: invitee.name.clone(), kind, groups, generation })
    }

    /// Returns a generation that is above every one issued or revoked for `name`.
    pub fn create_generation(&self, name: &Name, record: Option<&Record>) -> u64 {
        let issued = record.and_then(Record::get_newest_subject).map_or(0, |subject| subject.generation);
        create_serial_number(issued.max(self.contents().get_minimum_generation(name.as_str())))
    }

    /// Gives each technician the groups that come with the name.
    pub async fn set_groups(&mut self, technicians: &[Invitee]) -> Result<(), Error> {
        let (mut records, mut edited) = (self.load_distinct_records(technicians).await?, Vec::new());
        for Invitee { name, groups: group_names, line } in technicians {
            let record = records.remove(name).unwrap_or_default();
            if !is_active_technician(self.contents(), name, &record) {
                return Err(refuse_input(*line, format!("{name:?} is not an invited or enrolled technician")).into());
            }
            let groups =
                resolve_groups(self.contents(), group_names).map_err(|message| refuse_input(*line, message))?;
            let has_credential = record.has_credential(self.contents().identities.get(name.as_str()));
            let token = record.invitation.as_ref().filter(|_| !has_credential);
            if token.is_some_and(Invitation::is_void) {
                // A branch that is not merged yet may have marked a newer token.
                let generation = self.create_generation(name, Some(&record));
                self.contents_mut().clear_token_groups_mark(name, generation);
            }
            self.publish_groups(name, token.map(|row| row.subject.generation), &groups);
            if record.invitation.as_ref().is_some_and(|row| row.subject.groups != groups) {
                // A new directory exposes an old disk, on which the token would have its previous groups.
                self.require_signature();
            }
            self.record_edit(Field::Memberships(name));
            edited.push(record.with_groups(&groups));
            self.record_audit("set-groups", name.as_str(), join_names(group_names));
        }
        save_records(self.connection(), edited).await
    }

    /// Records a change of a technician's groups in the directory, so that a restoration cannot undo it.
    /// `token_generation` is `None` if the name has a credential.
    pub fn publish_groups(&mut self, name: &Name, token_generation: Option<u64>, groups: &[GroupId]) {
        let minimum_generation = self.contents().get_minimum_generation(name.as_str());
        let identity = match token_generation {
            // Groups beside a generation mean that it has enrolled. A reinstated name gets a new revocation below its
            // token instead, on which a restored database forgets the groups.
            Some(generation) if minimum_generation > 0 => {
                let minimum_generation = generation.clamp(minimum_generation, minimum_generation + 1);
                IdentityOverride { minimum_generation, groups: None }
            }
            _ => IdentityOverride { minimum_generation, groups: Some(groups.to_vec()) },
        };
        if let Some(generation) = self.contents().find_token_groups_mark(name) {
            self.contents_mut().clear_token_groups_mark(name, generation);
        }
        self.contents_mut().identities.insert(name.clone(), identity);
    }

    /// Revokes every credential and token of `names`. They are all in the directory, so relays preserve them.
    pub async fn revoke(&mut self, names: &[Name], allow_unknown: bool) -> Result<(), Error> {
        let (records, mut outdated) = (load_records(self.connection(), Some(names)).await?, Vec::new());
        for name in names {
            let is_known = records.contains_key(name)
                || Kind::find_in_topology(self.contents(), name.as_str()).is_some()
                || self.contents().identities.get(name.as_str()).is_some();
            if !is_known && !allow_unknown {
                return Err(
                    refuse_input(None, format!("no identity is named {name:?}; --force revokes it anyway")).into()
                );
            }
            let minimum_generation = self.create_generation(name, records.get(name));
            // The directory forgets the groups, so the rows must have them for a later `invite --re-enroll`.
            outdated
                .extend(records.get(name).and_then(|it| it.adopt_reissue_groups(&self.base, self.contents(), name)));
            self.contents_mut().identities.insert(name.clone(), IdentityOverride { minimum_generation, groups: None });
            self.set_node_keys(name, None);
            self.record_edit(Field::Revocation(name));
            self.record_audit("revoke", name.as_str(), "");
        }
        save_records(self.connection(), outdated).await
    }

    /// Sets the keys of a relay or connector. It does nothing for any other name.
    pub fn set_node_keys(&mut self, name: &Name, keys: Option<PublicKeys>) {
        if let Some(relay) = self.contents().relays.get(name.as_str()).cloned() {
            self.contents_mut().relays.insert(name.clone(), weir_directory::Relay { keys, ..relay });
        } else if let Some(connector) = self.contents().connectors.get(name.as_str()).cloned() {
            self.contents_mut().connectors.insert(name.clone(), weir_directory::Connector { keys, ..connector });
        }
    }
}

pub(crate) fn is_active_technician(contents: &Contents, name: &Name, record: &Record) -> bool {
    find_active_kind(contents, name, Some(record)) == Some(Kind::Technician)
}

/// Returns the kind of an unrevoked enrollment or token. Only the directory knows one whose rows a restoration lost.
pub(crate) fn find_active_kind(contents: &Contents, name: &Name, record: Option<&Record>) -> Option<Kind> {
    record.and_then(|record| record.get_active_kind(contents)).or(Kind::find_in_identities(contents, name.as_str()))
}

/// A name in the topology is a relay or a connector, and any other a technician.
pub(crate) fn resolve_invitee(
    contents: &Contents,
    Invitee { name, groups, .. }: &Invitee,
    record: Option<&Record>,
) -> Result<(Kind, Vec<GroupId>), String> {
    let kind = Kind::find_in_topology(contents, name.as_str()).unwrap_or(Kind::Technician);
    if find_active_kind(contents, name, record) == Some(Kind::Admin) {
        return Err(format!("{name:?} is the name of an admin"));
    }
    if kind != Kind::Technician && !groups.is_empty() {
        return Err(format!("{name:?} is a {}, which cannot be in groups", kind.as_str()));
    }
    Ok((kind, resolve_groups(contents, groups)?))
}

fn resolve_groups(contents: &Contents, names: &[Name]) -> Result<Vec<GroupId>, String> {
    let resolve_group =
        |name: &Name| contents.groups.get(name.as_str()).copied().ok_or_else(|| format!("unknown group {name:?}"));
    let mut groups = names.iter().map(resolve_group).collect::<Result<Vec<_>, _>>()?;
    groups.sort_unstable();
    groups.dedup();
    if groups.len() > MAX_GROUP_COUNT {
        return Err(format!("{} groups exceed the limit of {MAX_GROUP_COUNT}", groups.len()));
    }
    Ok(groups)
}

pub(crate) fn join_names(names: &[Name]) -> String {
    names.iter().map(Name::as_str).collect::<Vec<_>>().join(" ")
}

/// Maps group ids back to names.
pub(crate) struct GroupNames<'a>(HashMap<GroupId, &'a Name>);

impl<'a> GroupNames<'a> {
    pub fn new(contents: &'a Contents) -> Self {
        Self(contents.groups.iter().map(|(name, id)| (*id, name)).collect())
    }

    /// Leaves out groups that have been removed.
    pub fn get_names(&self, groups: &[GroupId]) -> Vec<Name> {
        let mut names: Vec<_> = groups.iter().filter_map(|id| self.0.get(id).copied().cloned()).collect();
        names.sort_unstable();
        names
    }
}

/// In name order.
pub(crate) fn summarize_identities(
    records: &BTreeMap<Name, Record>,
    contents: &Contents,
    restoration: Restoration,
    now: UnixSeconds,
) -> Vec<IdentitySummary> {
    let relays = contents.relays.iter().map(|(name, relay)| (name, relay.keys));
    let nodes: HashMap<_, _> = relays.chain(contents.connectors.iter().map(|(name, node)| (name, node.keys))).collect();
    let regrouped = contents.identities.iter().filter(|(_, identity)| identity.groups.is_some());
    let (mut records, empty_record) = (records.iter().collect::<BTreeMap<_, _>>(), Record::default());
    for name in nodes.keys().copied().chain(regrouped.map(|(name, _)| name)) {
        records.entry(name).or_insert(&empty_record);
    }
    let group_names = GroupNames::new(contents);
    let summarize = |(name, record): (&Name, &Record)| {
        let is_technician = is_active_technician(contents, name, record);
        let kind = Kind::find_in_topology(contents, name.as_str())
            .or(find_active_kind(contents, name, Some(record)))
            .or(record.get_newest_subject().map(|subject| subject.kind))?;
        let identity = contents.identities.get(name.as_str());
        let enrollment = record.enrollment.as_ref().filter(|enrollment| !enrollment.subject.is_revoked(contents));
        let invitation = record.invitation.as_ref().filter(|invitation| !invitation.subject.is_revoked(contents));
        let (state, expires_at) = match (enrollment, invitation) {
            (Some(row), _) if row.expires_at == 0 => (IdentityState::Enrolled, 0),
            (Some(row), _) if row.expires_at > now => (IdentityState::Enrolled, row.expires_at),
            // A lost renewal may have replaced it.
            (Some(_), _) if restoration.is_recent(now) => (IdentityState::Unknown, 0),
            (Some(row), _) => (IdentityState::Expired, row.expires_at),
            _ if nodes.get(name).is_some_and(Option::is_some) => (IdentityState::Enrolled, 0),
            // A restoration has lost the enrollment, and the credential has not been renewed since.
            _ if record.has_credential(identity) && (restoration.is_recent(now) || kind == Kind::Admin) => {
                (IdentityState::Unknown, 0)
            }
            _ if record.has_credential(identity) && restoration.has_occurred() => (IdentityState::Expired, 0),
            (_, Some(row)) if row.expires_at > now => (IdentityState::Invited, row.expires_at),
            (_, Some(row)) if !row.is_void() => (IdentityState::TokenExpired, row.expires_at),
            _ if is_technician && (invitation.is_none() || restoration.is_recent(now)) => (IdentityState::Unknown, 0),
            (_, Some(_)) => (IdentityState::TokenExpired, 0),
            _ if identity.is_some() => (IdentityState::Revoked, 0),
            _ => (IdentityState::NotInvited, 0),
        };
        let groups = record.get_groups(identity).filter(|_| is_technician);
        Some(IdentitySummary {
            groups: groups.map(|groups| group_names.get_names(groups)).unwrap_or_default(),
            expires_at: (expires_at > 0).then_some(expires_at),
            key_index: enrollment.map(|enrollment| enrollment.key_index),
            name: name.clone(),
            kind,
            state,
        })
    };
    records.into_iter().filter_map(summarize).collect()
}
