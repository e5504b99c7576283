//! What the log holds about one name: a user with devices, a relay, a connector or an admin.

use std::{cmp::Ordering, fmt, sync::Arc};

use clap::ValueEnum;
use imbl::{OrdMap, ordmap::DiffItem};
use serde::{Deserialize, Serialize};
use weir_directory::{Contents, GroupId, Name, PublicKeys, Role, UnixSeconds};

pub(crate) type Accounts = OrdMap<Name, Arc<Account>>;

/// The groups of an account if a restoration may have lost a change to them. No group has this id.
pub(crate) const UNKNOWN_GROUPS: &[GroupId] = &[GroupId(0)];

/// The groups in the directory of a name that has no recorded device, and may have a lost one. They grant nothing. No
/// account has a group twice, so they do not show an enrollment.
pub(crate) const SUSPENDED_GROUPS: &[GroupId] = &[GroupId(0); 2];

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

/// What an admin may do. A greater role may do all that a lesser one may, except that SCIM needs `Scim` or `Owner`.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum AdminRole {
    /// Reads everything, and changes nothing
    Auditor,
    /// Also issues tokens to current technicians, and revokes technicians and their devices
    HelpDesk,
    /// Does everything
    Owner,
    /// Manages technicians and their groups through SCIM, and runs no command
    Scim,
}

impl Ord for AdminRole {
    fn cmp(&self, other: &Self) -> Ordering {
        let get_rank = |role: &Self| (*role != Self::Scim, *role as u8);
        get_rank(self).cmp(&get_rank(other))
    }
}

impl PartialOrd for AdminRole {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Account {
    pub kind: Kind,
    /// Of an admin.
    pub role: Option<AdminRole>,
    /// Sorted. A revoked account keeps them for its reinstatement.
    pub groups: Vec<GroupId>,
    /// Of the log entry that last set `groups` for this name alone.
    pub groups_version: u64,
    /// Memberships that end by themselves.
    pub grants: Vec<Grant>,
    /// A revoked account has no device and no invitation.
    pub is_revoked: bool,
    pub devices: Vec<Device>,
    pub invitations: Vec<Invitation>,
    /// Of the log entry in which an admin last set the account, even to the same value.
    pub version: u64,
    /// Of the log entry that last revoked the account, or 0.
    pub revocation_version: u64,
    /// See [`AppendedFields`].
    #[serde(skip)]
    pub provider: Option<Box<ProviderLink>>,
}

/// What the identity provider knows a technician by.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct ProviderLink {
    /// Who may sign in as the technician.
    pub subject: Option<Arc<Subject>>,
    /// The ids of the technician's SCIM user and of its SCIM groups.
    pub scim_id: Option<u64>,
    pub scim_groups: Vec<u64>,
    /// The account's `revocation_version` when the provider deactivated it. The provider can undo only that one.
    pub deactivation_version: u64,
    /// The start of the period whose limit on removals has counted the technician.
    pub removal_period: UnixSeconds,
}

#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Subject {
    pub id: String,
    /// Empty for the `externalId` of a user whom SCIM deleted on a controller without single sign-on.
    pub issuer: String,
}

impl fmt::Display for Subject {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:?} of {}", self.id, self.issuer)
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Grant {
    pub group: GroupId,
    pub expires_at: UnixSeconds,
}

/// A key pair that has enrolled.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Device {
    pub name: Name,
    /// Identifies the device among all that the account has ever had. Its credentials carry it.
    pub generation: u64,
    /// `None` if only a directory has shown the enrollment. The device's next renewal supplies them.
    pub keys: Option<PublicKeys>,
    /// An admin's API token, which is a device without keys.
    pub token_hash: Option<[u8; 32]>,
    /// These two are of the newest credential that the log records. Renewals of unexpired credentials are not logged.
    pub key_index: u32,
    pub expires_at: UnixSeconds,
    /// It has enrolled through the identity provider, which must confirm each renewal. See [`AppendedFields`].
    #[serde(skip)]
    pub is_signed_in: bool,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Invitation {
    /// The device that the token adds or replaces. With `None` it replaces all of them.
    pub device: Option<Name>,
    /// Not above the version of the log entry that issued the token.
    pub serial_number: u64,
    /// They replace the account's when the token is used, unless a later command names groups. Only a token for one
    /// device of an enrolled technician has them, and any token of an enrolled technician from an earlier release.
    pub groups: Option<Vec<GroupId>>,
    pub secret_hash: [u8; 32],
    pub expires_at: UnixSeconds,
    /// The command that delivers the token.
    pub command_id: i64,
    pub seed_id: i64,
    /// Using the token revokes the name's older credentials, even if the log lists none.
    pub is_replacement: bool,
    /// The generation of the device that has used the token.
    pub used_generation: Option<u64>,
    /// The name and generation of each admin who has received the unused token. See [`AppendedFields`].
    #[serde(skip)]
    pub issuers: Vec<(Name, u64)>,
}

/// The fields that follow an account in its record, because the first records lacked them.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct AppendedFields {
    /// For each invitation.
    issuers: Vec<Vec<(Name, u64)>>,
    /// For each device.
    is_signed_in: Vec<bool>,
    provider: Option<Box<ProviderLink>>,
    /// False in a record that needs [`Account::adopt_token_groups`].
    has_own_groups: bool,
}

impl AppendedFields {
    pub fn extract(account: &Account) -> Self {
        Self {
            issuers: account.invitations.iter().map(|it| it.issuers.clone()).collect(),
            is_signed_in: account.devices.iter().map(|it| it.is_signed_in).collect(),
            provider: account.provider.clone(),
            has_own_groups: true,
        }
    }

    pub fn insert_into(self, account: &mut Account) {
        account.invitations.iter_mut().zip(self.issuers).for_each(|(it, issuers)| it.issuers = issuers);
        account.devices.iter_mut().zip(self.is_signed_in).for_each(|(it, flag)| it.is_signed_in = flag);
        account.provider = self.provider;
        if !self.has_own_groups {
            account.adopt_token_groups();
        }
    }
}

impl Account {
    pub fn new(kind: Kind) -> Self {
        Self {
            kind,
            role: None,
            groups: Vec::new(),
            groups_version: 0,
            grants: Vec::new(),
            is_revoked: false,
            devices: Vec::new(),
            invitations: Vec::new(),
            version: 0,
            revocation_version: 0,
            provider: None,
        }
    }

    pub fn get_subject(&self) -> Option<&Subject> {
        self.provider.as_ref()?.subject.as_deref()
    }

    /// Returns whether only a deactivation by the identity provider keeps the account revoked.
    pub fn is_deactivated(&self) -> bool {
        let version = self.provider.as_ref().map_or(0, |link| link.deactivation_version);
        self.is_revoked && version > 0 && version == self.revocation_version
    }

    pub fn get_scim_id(&self) -> Option<u64> {
        self.provider.as_ref()?.scim_id
    }

    pub fn get_active_kind(&self) -> Option<Kind> {
        (!self.is_revoked).then_some(self.kind)
    }

    /// Returns `None` if the name is free for another kind. A revoked technician whom the provider knows keeps
    /// it, because the provider's user would otherwise get a new account.
    pub fn get_reserved_kind(&self) -> Option<Kind> {
        (!self.is_revoked || self.get_scim_id().is_some() || self.get_subject().is_some()).then_some(self.kind)
    }

    /// Returns the groups that its credentials have: its own, and those of its grants.
    pub fn get_effective_groups(&self) -> Vec<GroupId> {
        let mut groups: Vec<_> = self.groups.iter().copied().chain(self.grants.iter().map(|it| it.group)).collect();
        groups.sort_unstable();
        groups.dedup();
        groups
    }

    /// Returns the groups that it has only by a grant, with their expiries.
    pub fn list_temporary_groups(&self) -> Vec<(GroupId, UnixSeconds)> {
        self.grants.iter().filter(|it| !self.groups.contains(&it.group)).map(|it| (it.group, it.expires_at)).collect()
    }

    /// Converts an account of an earlier release, which stored the groups of `invite` only in the token. Without a
    /// device, those of the newest token were the account's. A token's groups that a later command has replaced end.
    pub fn adopt_token_groups(&mut self) {
        if self.devices.is_empty() {
            let setting = self.invitations.iter().rev().find_map(|it| Some((it.groups.clone()?, it.serial_number)));
            setting.into_iter().for_each(|(groups, version)| self.set_groups(groups, version));
        }
        // The use of a token raised `groups_version` to its device's generation, and its command was earlier.
        let used = self.invitations.iter().find(|it| it.used_generation == Some(self.groups_version));
        let command_version = used.map_or(self.groups_version, |it| it.serial_number);
        self.invitations.iter_mut().filter(|it| it.serial_number < command_version).for_each(|it| it.groups = None);
    }

    /// It also replaces the groups of the unused tokens.
    pub fn set_groups(&mut self, groups: Vec<GroupId>, version: u64) {
        (self.groups, self.groups_version) = (groups, version);
        self.invitations.iter_mut().for_each(|invitation| invitation.groups = None);
    }

    pub fn find_device(&self, generation: u64) -> Option<&Device> {
        self.devices.iter().find(|device| device.generation == generation)
    }

    pub fn iter_valid_invitations(&self, now: UnixSeconds) -> impl Iterator<Item = &Invitation> {
        self.invitations.iter().filter(move |it| it.used_generation.is_none() && it.expires_at > now)
    }

    pub fn revoke(&mut self, version: u64) {
        (self.is_revoked, self.revocation_version) = (true, version);
        (self.devices, self.invitations, self.grants) = Default::default();
    }
}

impl Invitation {
    pub fn get_device_name(&self) -> Name {
        self.device.clone().unwrap_or_else(Device::get_default_name)
    }

    /// Returns whether this token voids `other`, which is unused: an earlier one for a device that this one replaces.
    /// A token for all devices is for that device too, but outlasts one that only adds a device.
    pub fn is_successor_of(&self, other: &Self) -> bool {
        other.used_generation.is_none()
            && other.serial_number < self.serial_number
            && (self.device.as_ref().is_none_or(|device| *device == other.get_device_name())
                || (self.is_replacement && other.device.is_none()))
    }
}

impl Device {
    /// The name of a device whose token had none.
    pub fn get_default_name() -> Name {
        "default".parse().expect("the text is a name")
    }

    /// Creates a device that only a directory shows.
    pub fn create_unrecorded(generation: u64, keys: Option<PublicKeys>) -> Self {
        Self {
            name: Self::get_default_name(),
            generation,
            keys,
            token_hash: None,
            key_index: 0,
            expires_at: 0,
            is_signed_in: false,
        }
    }
}

pub(crate) fn list_changed_names(before: &Accounts, after: &Accounts) -> Vec<Name> {
    let get_name = |item: DiffItem<'_, '_, Name, _>| match item {
        DiffItem::Add(name, _) | DiffItem::Remove(name, _) | DiffItem::Update { new: (name, _), .. } => name.clone(),
    };
    before.diff(after).map(get_name).collect()
}

/// Converts the name of a provider's group: each run of spaces and punctuation that a name cannot have becomes a hyphen.
/// Nothing else is dropped, since `non-IT` in another script would otherwise be `it`.
pub(crate) fn convert_to_name(text: &str) -> Option<Name> {
    let is_separator = |it: char| it.is_ascii() && !it.is_ascii_alphanumeric() && !"-_.@+'".contains(it);
    let mut characters: Vec<_> = text.trim().chars().map(|it| if is_separator(it) { ' ' } else { it }).collect();
    characters.dedup_by(|next, previous| [*next, *previous] == [' '; 2]);
    String::from_iter(characters).replace(' ', "-").parse().ok()
}

/// Returns `name`, with the lowest numeric suffix that avoids `is_taken` if it needs one.
pub(crate) fn find_free_name(name: &Name, is_taken: impl Fn(&Name) -> bool) -> Name {
    let add_suffix = |number: u32| format!("{name:.56}-{number}").parse().expect("a name with a suffix is a name");
    let mut candidates = std::iter::once(name.clone()).chain((2..).map(add_suffix));
    candidates.find(|candidate| !is_taken(candidate)).expect("the candidates outnumber the names in use")
}
