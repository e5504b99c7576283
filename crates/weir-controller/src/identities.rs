//! What an admin does to accounts and their devices: regroup, grant, revoke and list.

use std::{
    collections::{HashMap, HashSet},
    sync::Arc,
};

use serde::{Deserialize, Serialize};
use weir_directory::{Contents, GroupId, IdentityOverride, Name, PublicKeys, UnixSeconds};
use weir_enrollment::{
    api::{LineError, Refusal},
    get_unix_seconds,
};

use crate::{
    account::{Account, AdminRole, Device, Grant, Invitation, Kind, SUSPENDED_GROUPS, UNKNOWN_GROUPS},
    contacts::{Contacts, load_contacts},
    controller::Controller,
    error::{Error, refuse_input},
    snapshot::Snapshot,
    transaction::Transaction,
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

/// From best to worst. An account has the best state of its devices.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum IdentityState {
    Enrolled,
    /// A restoration may have lost the device's enrollment or renewal. Its next renewal tells.
    Unknown,
    Expired,
    Invited,
    TokenExpired,
    NotInvited,
    Revoked,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct IdentitySummary {
    pub name: Name,
    pub kind: Kind,
    pub state: IdentityState,
    /// They include those of `grants`.
    pub groups: Vec<Name>,
    /// Of the latest credential, or of the token until it is used.
    pub expires_at: Option<UnixSeconds>,
    /// The oldest signing key among its devices' credentials.
    pub key_index: Option<u32>,
    pub device_count: usize,
    pub role: Option<AdminRole>,
    pub grants: Vec<GrantSummary>,
    /// The user of the identity provider who signs in as this technician.
    pub subject: Option<String>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct GrantSummary {
    pub group: Name,
    pub expires_at: UnixSeconds,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct DeviceSummary {
    pub name: Name,
    pub device: Name,
    pub kind: Kind,
    pub state: IdentityState,
    pub enrolled_at: Option<UnixSeconds>,
    /// Of its latest enrollment or renewal.
    pub last_contact_at: Option<UnixSeconds>,
    /// The release that it ran then.
    pub version: Option<Name>,
    pub expires_at: Option<UnixSeconds>,
    pub key_index: Option<u32>,
}

/// The accounts and their devices' contacts at one time.
pub(crate) struct Inventory {
    snapshot: Arc<Snapshot>,
    contacts: Contacts,
    now: UnixSeconds,
    is_restoration_recent: bool,
}

impl Controller {
    /// With `name`, it can describe only that account.
    pub(crate) async fn load_inventory(&self, name: Option<&Name>) -> Result<Inventory, Error> {
        let (snapshot, now) = (self.get_snapshot(), get_unix_seconds());
        let contacts = load_contacts(&mut *self.database.pool.acquire().await?, name).await?;
        let restored_at = snapshot.marks.restored_at;
        let is_restoration_recent = restored_at > 0 && now < restored_at + self.config.credential_lifetime.as_secs();
        Ok(Inventory { snapshot, contacts, now, is_restoration_recent })
    }

    /// In name order.
    pub(crate) async fn list_identities(&self) -> Result<Vec<IdentitySummary>, Error> {
        Ok(self.load_inventory(None).await?.list_identities(None))
    }
}

impl Inventory {
    /// In name order. It includes the relays and connectors that have not been invited.
    pub fn list_identities(&self, name: Option<&Name>) -> Vec<IdentitySummary> {
        let (contents, mut accounts) = (self.snapshot.contents(), self.snapshot.accounts.clone());
        let relays = contents.relays.iter().map(|(name, _)| (name, Kind::Relay));
        for (name, kind) in relays.chain(contents.connectors.iter().map(|(name, _)| (name, Kind::Connector))) {
            accounts.entry(name.clone()).or_insert_with(|| Arc::new(Account::new(kind)));
        }
        let group_names = GroupNames::new(contents);
        let summarize = |(name, account): (&Name, &Arc<Account>)| self.summarize_account(name, account, &group_names);
        match name {
            Some(name) => accounts.get_key_value(name).map(summarize).into_iter().collect(),
            None => accounts.iter().map(summarize).collect(),
        }
    }

    /// It includes the devices that have an unused token.
    pub fn list_devices(&self, name: Option<&Name>) -> Vec<DeviceSummary> {
        let accounts = &self.snapshot.accounts;
        let summarize = |(name, account): (&Name, &Arc<Account>)| self.summarize_devices(name, account);
        match name {
            Some(name) => accounts.get_key_value(name).map(summarize).unwrap_or_default(),
            None => accounts.iter().flat_map(summarize).collect(),
        }
    }

    fn summarize_account(&self, name: &Name, account: &Account, group_names: &GroupNames<'_>) -> IdentitySummary {
        let devices = self.summarize_devices(name, account);
        let best = devices.iter().min_by_key(|device| (device.state, std::cmp::Reverse(device.expires_at)));
        let default_state = if account.is_revoked { IdentityState::Revoked } else { IdentityState::NotInvited };
        let summarize_grant = |&Grant { group, expires_at }: &Grant| {
            Some(GrantSummary { group: group_names.get_names(&[group]).pop()?, expires_at })
        };
        IdentitySummary {
            name: name.clone(),
            kind: account.kind,
            state: best.map_or(default_state, |device| device.state),
            groups: if account.is_revoked {
                Vec::new()
            } else {
                group_names.get_names(&account.get_effective_groups())
            },
            expires_at: best.and_then(|device| device.expires_at),
            key_index: devices.iter().filter_map(|device| device.key_index).min(),
            device_count: account.devices.len(),
            role: account.role,
            grants: account.grants.iter().filter_map(summarize_grant).collect(),
            subject: account.get_subject().map(|subject| subject.id.clone()),
        }
    }

    fn summarize_devices(&self, name: &Name, account: &Account) -> Vec<DeviceSummary> {
        let create_summary = |device: Name, state, expires_at: UnixSeconds| DeviceSummary {
            name: name.clone(),
            device,
            kind: account.kind,
            state,
            enrolled_at: None,
            last_contact_at: None,
            version: None,
            expires_at: Some(expires_at).filter(|time| *time > 1 && state != IdentityState::Unknown),
            key_index: None,
        };
        let summarize_device = |device: &Device| {
            let contact = self.contacts.get(&(name.clone(), device.generation));
            let expires_at = contact.map_or(device.expires_at, |contact| contact.expires_at);
            let key_index = device.keys.map(|_| contact.map_or(device.key_index, |contact| contact.key_index));
            // An admin cannot renew a credential of a retired key, unless version 0.1.0 has retired it.
            let (oldest_index, import) = (self.snapshot.authority.oldest_key_index, &self.snapshot.marks.import);
            let is_retired = key_index.is_some_and(|it| it < oldest_index) && import.exempt_key_index != oldest_index;
            let state = match expires_at {
                _ if is_retired && account.kind == Kind::Admin => IdentityState::Expired,
                _ if device.keys.is_none() && device.token_hash.is_none() => IdentityState::Unknown,
                // A directory or version 0.1.0 has recorded no expiry.
                0 => IdentityState::Enrolled,
                _ if expires_at > self.now => IdentityState::Enrolled,
                _ if self.is_restoration_recent && account.kind != Kind::Admin => IdentityState::Unknown,
                _ => IdentityState::Expired,
            };
            DeviceSummary {
                enrolled_at: Some(device.generation / 1000).filter(|time| *time > 0),
                last_contact_at: contact.map(|contact| contact.received_at),
                version: contact.and_then(|contact| contact.version.clone()),
                key_index,
                // The time of the retirement is not recorded.
                ..create_summary(
                    device.name.clone(),
                    state,
                    if state == IdentityState::Expired && expires_at > self.now { 0 } else { expires_at },
                )
            }
        };
        let mut devices: Vec<_> = account.devices.iter().map(summarize_device).collect();
        for invitation in account.invitations.iter().filter(|invitation| invitation.used_generation.is_none()) {
            let device = invitation.get_device_name();
            let state =
                if invitation.expires_at > self.now { IdentityState::Invited } else { IdentityState::TokenExpired };
            if devices.iter().all(|it| it.device != device) {
                devices.push(create_summary(device, state, invitation.expires_at));
            }
        }
        devices
    }
}

impl Transaction<'_> {
    /// Returns the account of an invited or enrolled technician.
    pub fn require_technician(&self, name: &Name, line: Option<u64>) -> Result<Account, Refusal> {
        let account = self.get_account(name).filter(|account| account.get_active_kind() == Some(Kind::Technician));
        let message = || format!("{name:?} is not an invited or enrolled technician");
        account
            .cloned()
            .ok_or_else(|| if line.is_some() { refuse_input(line, message()) } else { Refusal::NotFound(message()) })
    }

    /// Sets the groups of a technician and of the name's unused tokens.
    pub fn set_groups(&mut self, Invitee { name, groups: group_names, line }: &Invitee) -> Result<(), Refusal> {
        let mut account = self.require_technician(name, *line)?;
        let groups = resolve_groups(&self.contents, group_names).map_err(|it| refuse_input(*line, it))?;
        if let Some(message) = self.find_scim_group_conflict(name, &account, &groups) {
            return Err(refuse_input(*line, message));
        }
        // A branch that is not merged yet may have given the technician to SCIM.
        self.record_withdrawal(crate::withdrawals::Withdrawal::Groups(name.clone()));
        account.set_groups(groups, self.entry.version);
        self.record_audit("set-groups", name.as_str(), join_names(group_names));
        self.set_memberships(name, account, *line)
    }

    /// Makes the technician a member of `group` until `expires_at`. With `None` it ends such a membership.
    pub fn set_grant(&mut self, name: &Name, group: &Name, expires_at: Option<UnixSeconds>) -> Result<(), Refusal> {
        let mut account = self.require_technician(name, None)?;
        let id = resolve_groups(&self.contents, std::slice::from_ref(group)).map_err(|it| refuse_input(None, it))?[0];
        if account.groups.contains(&id) && expires_at.is_some() {
            let message = format!("{name:?} is in {group:?} without a time limit; remove it with `set-groups` first");
            return Err(refuse_input(None, message));
        }
        if expires_at.is_none() && account.grants.iter().all(|grant| grant.group != id) {
            return Err(Refusal::NotFound(format!("{name:?} has no grant of {group:?}")));
        }
        // A grant that only a directory has shown is not in the state that a merge compares with.
        self.record_withdrawal(crate::withdrawals::Withdrawal::Grant(name.clone(), id));
        account.grants.retain(|grant| grant.group != id);
        account.grants.extend(expires_at.map(|expires_at| Grant { group: id, expires_at }));
        match expires_at {
            Some(time) => self.record_audit("grant", name.as_str(), format!("{group} until {}", format_time(time))),
            None => self.record_audit("end-grant", name.as_str(), group.as_str()),
        }
        self.set_memberships(name, account, None)
    }

    /// Removes the grants that have expired.
    pub fn end_expired_grants(&mut self) {
        let (base, now) = (self.base, self.now);
        for (_, name) in base.grant_expiries.iter().take_while(|(expires_at, _)| *expires_at <= now) {
            let Some(mut account) = self.get_account(name).cloned() else { continue };
            let ended: Vec<_> = account.grants.extract_if(.., |it| it.expires_at <= now).map(|it| it.group).collect();
            if !ended.is_empty() {
                self.record_audit(
                    "end-grant",
                    name.as_str(),
                    join_names(&GroupNames::new(base.contents()).get_names(&ended)),
                );
                self.publish_groups(name, &account);
                self.accounts.insert(name.clone(), Arc::new(account));
            }
        }
    }

    /// Refuses more than [`MAX_GROUP_COUNT`] groups. If `account` has more, it first drops those that `apply` has removed.
    pub fn enforce_group_limit(&self, account: &mut Account) -> Result<(), String> {
        if account.get_effective_groups().len() > MAX_GROUP_COUNT {
            let ids: HashSet<_> = self.contents.groups.iter().map(|(_, id)| *id).collect();
            account.groups.retain(|id| ids.contains(id));
            account.grants.retain(|grant| ids.contains(&grant.group));
        }
        check_group_count(account.get_effective_groups().len())
    }

    pub fn set_memberships(&mut self, name: &Name, mut account: Account, line: Option<u64>) -> Result<(), Refusal> {
        self.enforce_group_limit(&mut account).map_err(|message| refuse_input(line, message))?;
        if account.devices.is_empty()
            || self.get_account(name).is_none_or(|it| {
                it.get_effective_groups() != account.get_effective_groups()
                    || it.list_temporary_groups() != account.list_temporary_groups()
            })
        {
            self.publish_groups(name, &account);
        }
        self.set_account(name, account);
        Ok(())
    }

    /// Makes nodes replace the groups in the account's credentials, if it may have any.
    pub fn publish_groups(&mut self, name: &Name, account: &Account) {
        let entry = self.contents.identities.get(name.as_str());
        let oldest_generation = account.devices.iter().map(|device| device.generation).min();
        let groups = account.get_effective_groups();
        let loses_group = |previous: &Account| previous.get_effective_groups().iter().any(|it| !groups.contains(it));
        if oldest_generation.is_some() || entry.and_then(get_published_groups).is_some() {
            let minimum_generation = entry.map_or(0, |it| it.minimum_generation).max(oldest_generation.unwrap_or(0));
            self.contents
                .identities
                .insert(name.clone(), IdentityOverride { minimum_generation, groups: Some(groups) });
            self.publish_grants(name, account);
        } else if self.base.get_account(name).is_some_and(loses_group) {
            self.suspend_lost_devices(name);
        }
    }

    /// Accompanies each publication of the account's groups.
    pub fn publish_grants(&mut self, name: &Name, account: &Account) {
        match account.list_temporary_groups() {
            grants if grants.is_empty() => self.contents.grants.remove(name),
            grants => self.contents.grants.insert(name.clone(), grants),
        }
    }

    /// Takes all groups from the credentials of a technician without a recorded device, until its next enrollment.
    ///
    /// Only a few relays confirm a first enrollment, and no directory shows it, so a restoration can lose it without a
    /// trace. That credential's groups are unknown, and a replacement with the account's could add to them.
    pub fn suspend_lost_devices(&mut self, name: &Name) {
        let entry = self.contents.identities.get(name.as_str()).cloned().unwrap_or_default();
        let is_unenrolled = |it: &Account| it.get_active_kind() == Some(Kind::Technician) && it.devices.is_empty();
        if entry.groups.is_none() && self.get_account(name).is_some_and(is_unenrolled) {
            let groups = Some(SUSPENDED_GROUPS.to_vec());
            self.contents.identities.insert(name.clone(), IdentityOverride { groups, ..entry });
        }
    }

    /// Revokes every credential and token of `name`.
    pub fn revoke(&mut self, name: &Name, allow_unknown: bool) -> Result<(), Refusal> {
        let node = Kind::find_in_topology(&self.contents, name.as_str()).map(Account::new);
        let account = self.get_account(name).cloned().or(node);
        if account.is_none() && self.contents.identities.get(name.as_str()).is_none() && !allow_unknown {
            return Err(Refusal::NotFound(format!("no identity is named {name:?}; --force revokes it anyway")));
        }
        let minimum_generation = self.create_generation(name);
        self.contents.identities.insert(name.clone(), IdentityOverride { minimum_generation, groups: None });
        if let Some(mut account) = account {
            account.revoke(minimum_generation);
            self.set_account(name, account);
        }
        self.set_node_keys(name, None);
        self.record_audit("revoke", name.as_str(), "");
        Ok(())
    }

    /// Revokes the credential and the token of one of a technician's devices.
    pub fn revoke_device(&mut self, name: &Name, device_name: &Name) -> Result<(), Refusal> {
        let mut account = self.require_technician(name, None)?;
        let revoked: Vec<_> = account.devices.extract_if(.., |device| device.name == *device_name).collect();
        let is_match = |it: &mut Invitation| it.get_device_name() == *device_name;
        if account.invitations.extract_if(.., is_match).count() + revoked.len() == 0 {
            let message =
                format!("{name:?} has no device named {device_name:?}; `weir admin devices {name}` lists them");
            return Err(Refusal::NotFound(message));
        }
        revoked.iter().for_each(|device| self.contents.revoke_device(name, device.generation));
        // Lost entries may have replaced the device, or used its token.
        self.record_withdrawal(crate::withdrawals::Withdrawal::Device(name.clone(), device_name.clone()));
        self.suspend_lost_devices(name);
        self.record_audit("revoke-device", name.as_str(), device_name.as_str());
        self.set_account(name, account);
        Ok(())
    }

    /// Sets the keys of a relay or connector. It does nothing for any other name.
    pub fn set_node_keys(&mut self, name: &Name, keys: Option<PublicKeys>) {
        if let Some(relay) = self.contents.relays.get(name.as_str()).cloned() {
            self.contents.relays.insert(name.clone(), weir_directory::Relay { keys, ..relay });
        } else if let Some(connector) = self.contents.connectors.get(name.as_str()).cloned() {
            self.contents.connectors.insert(name.clone(), weir_directory::Connector { keys, ..connector });
        }
    }

    /// Returns whether `name` is revoked. `revoke --force` leaves a name in the directory alone.
    pub fn is_revoked(&self, name: &Name) -> bool {
        let is_node = || Kind::find_in_topology(&self.contents, name.as_str()).is_some();
        let has_entry = || self.contents.get_minimum_generation(name.as_str()) > 0 && !is_node();
        self.get_account(name).map_or_else(has_entry, |account| account.is_revoked)
    }

    /// Returns the groups that a technician's new token keeps, unless they are not known.
    pub fn find_groups(&self, name: &Name) -> Option<&[GroupId]> {
        self.get_account(name).map(|account| &account.groups[..]).filter(|groups| *groups != UNKNOWN_GROUPS)
    }

    /// A name in the topology is a relay or a connector, and any other a technician.
    pub fn resolve_invitee(&self, Invitee { name, groups, .. }: &Invitee) -> Result<(Kind, Vec<GroupId>), String> {
        let kind = Kind::find_in_topology(&self.contents, name.as_str()).unwrap_or(Kind::Technician);
        if self.get_account(name).and_then(Account::get_active_kind) == Some(Kind::Admin) {
            return Err(format!("{name:?} is the name of an admin"));
        }
        if kind != Kind::Technician && !groups.is_empty() {
            return Err(format!("{name:?} is a {}, which cannot be in groups", kind.as_str()));
        }
        Ok((kind, resolve_groups(&self.contents, groups)?))
    }
}

/// Returns the account's groups as `entry` shows them.
pub(crate) fn get_published_groups(entry: &IdentityOverride) -> Option<&Vec<GroupId>> {
    entry.groups.as_ref().filter(|groups| **groups != SUSPENDED_GROUPS)
}

fn resolve_groups(contents: &Contents, names: &[Name]) -> Result<Vec<GroupId>, String> {
    let resolve_group =
        |name: &Name| contents.groups.get(name.as_str()).copied().ok_or_else(|| format!("unknown group {name:?}"));
    let mut groups = names.iter().map(resolve_group).collect::<Result<Vec<_>, _>>()?;
    groups.sort_unstable();
    groups.dedup();
    check_group_count(groups.len()).map(|()| groups)
}

fn check_group_count(count: usize) -> Result<(), String> {
    if count > MAX_GROUP_COUNT { Err(format!("{count} groups exceed the limit of {MAX_GROUP_COUNT}")) } else { Ok(()) }
}

pub(crate) fn join_names(names: &[Name]) -> String {
    names.iter().map(Name::as_str).collect::<Vec<_>>().join(" ")
}

pub(crate) fn format_time(time: UnixSeconds) -> String {
    humantime::format_rfc3339_seconds(std::time::UNIX_EPOCH + std::time::Duration::from_secs(time)).to_string()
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
