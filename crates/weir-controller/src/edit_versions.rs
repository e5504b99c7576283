//! The version at which each field of the directory was last set, which decides a merge.
//!
//! An entry's own version cannot decide it. That version stays the same when a command confirms the entry's value, and
//! rises when another field of the entry changes.

use std::collections::HashMap;

use sqlx::{AnyConnection, Row};
use weir_directory::Name;

use crate::{
    database::{get_unsigned, upsert_rows},
    error::Error,
};

/// The newest directory whose edits the table lists.
const TRACKED_KEY: &str = "tracked";
/// The newest directory of an earlier release, which lists no edits.
const UNTRACKED_KEY: &str = "untracked";
/// The highest version in the table.
const LATEST_KEY: &str = "latest";

#[derive(Clone, Copy)]
pub(crate) enum Field<'a> {
    /// The settings, every region, site and service, and the absence of others.
    Topology,
    /// The groups of every technician.
    Staff,
    Controllers,
    Region(&'a Name),
    Site(&'a Name),
    Service(&'a Name),
    Settings(&'a Name),
    /// Whether the group exists.
    Group(&'a Name),
    /// When this database allocated the group's id.
    GroupCreation(&'a Name),
    /// The group's ids from before this version are dead.
    GroupId(&'a Name),
    /// Everything but the keys.
    Relay(&'a Name),
    /// Everything but the keys.
    Connector(&'a Name),
    /// The groups of one technician.
    Memberships(&'a Name),
    /// The groups that an admin gave with a token for a name that has a credential. Its version is the token's generation.
    TokenGroups(&'a Name),
    /// The groups that `invite` gave to a name without a credential. Another branch may know one, which does not get them.
    InvitedGroups(&'a Name),
    /// When this database recorded the use of the name's token.
    Enrollment(&'a Name),
    /// The name's latest revocation by this database.
    Revocation(&'a Name),
    /// A staff list gave `group` to the revoked `name`, which another branch may have reinstated.
    ListedGroup {
        name: &'a Name,
        group: &'a Name,
    },
}

impl Field<'_> {
    pub fn to_key(self) -> String {
        match self {
            Self::Topology => "topology".into(),
            Self::Staff => "staff".into(),
            Self::Controllers => "controllers".into(),
            Self::Region(name) => format!("region {name}"),
            Self::Site(name) => format!("site {name}"),
            Self::Service(name) => format!("service {name}"),
            Self::Settings(name) => format!("settings {name}"),
            Self::Group(name) => format!("group {name}"),
            Self::GroupCreation(name) => format!("group-creation {name}"),
            Self::GroupId(name) => format!("group-id {name}"),
            Self::Relay(name) => format!("relay {name}"),
            Self::Connector(name) => format!("connector {name}"),
            Self::Memberships(name) => format!("memberships {name}"),
            Self::TokenGroups(name) => format!("token-groups {name}"),
            Self::InvitedGroups(name) => format!("invited-groups {name}"),
            Self::Enrollment(name) => format!("enrollment {name}"),
            Self::Revocation(name) => format!("revocation {name}"),
            Self::ListedGroup { name, group } => format!("listed-group {name} {group}"),
        }
    }
}

/// What every write needs of the table.
pub(crate) struct EditClock {
    /// No directory or edit of this database has a higher version.
    pub latest_version: u64,
    untracked_version: u64,
}

impl EditClock {
    /// `directory_version` is that of the stored directory.
    pub async fn load(connection: &mut AnyConnection, directory_version: u64) -> Result<Self, Error> {
        let query = sqlx::query("SELECT * FROM edit_versions WHERE field IN ($1, $2, $3)");
        let rows = query.bind(TRACKED_KEY).bind(UNTRACKED_KEY).bind(LATEST_KEY).fetch_all(connection).await?;
        let versions = parse_versions(&rows)?;
        let get_version = |key| versions.get(key).copied().unwrap_or(0);
        let is_tracked = get_version(TRACKED_KEY) == directory_version;
        Ok(Self {
            latest_version: get_version(LATEST_KEY).max(directory_version),
            untracked_version: if is_tracked { get_version(UNTRACKED_KEY) } else { directory_version },
        })
    }

    /// Stores `edits`, by distinct field keys, for a write that leaves the directory at `directory_version`.
    pub async fn save_edits(
        self,
        connection: &mut AnyConnection,
        mut edits: Vec<(String, u64)>,
        directory_version: u64,
    ) -> Result<(), Error> {
        let latest_version = edits.iter().map(|(_, version)| *version).fold(self.latest_version, u64::max);
        let own_rows =
            [(TRACKED_KEY, directory_version), (UNTRACKED_KEY, self.untracked_version), (LATEST_KEY, latest_version)];
        edits.extend(own_rows.map(|(key, version)| (key.into(), version)));
        upsert_rows(connection, "edit_versions", &["field", "version"], &edits, |query, (key, version)| {
            query.bind(key).bind(*version as i64)
        })
        .await
    }
}

/// What a merge needs of the table.
pub(crate) struct EditVersions {
    versions: HashMap<String, u64>,
    /// Maps the version of each earlier merge to the version that it merged.
    merges: HashMap<u64, u64>,
    untracked_version: u64,
}

impl EditVersions {
    /// The fields that every technician has are left out below `minimum_version`, and so read as unset.
    pub async fn load(connection: &mut AnyConnection, clock: &EditClock, minimum_version: u64) -> Result<Self, Error> {
        let mut merges = HashMap::new();
        for row in sqlx::query("SELECT * FROM merges").fetch_all(&mut *connection).await? {
            merges.insert(get_unsigned(&row, "version")?, get_unsigned(&row, "merged_version")?);
        }
        let statement = "SELECT * FROM edit_versions WHERE version >= $1 OR NOT (field LIKE 'memberships %' \
                         OR field LIKE 'token-groups %' OR field LIKE 'invited-groups %' \
                         OR field LIKE 'enrollment %' OR field LIKE 'revocation %')";
        let versions =
            parse_versions(&sqlx::query(statement).bind(minimum_version as i64).fetch_all(connection).await?)?;
        Ok(Self { versions, merges, untracked_version: clock.untracked_version })
    }

    /// `entry_version` is that of the entry which holds `field`, or 0. It dates the edits of an earlier release.
    pub fn get_version(&self, field: Field<'_>, entry_version: u64) -> u64 {
        let untracked = self.resolve_merge(entry_version).min(self.untracked_version);
        self.versions.get(&field.to_key()).map_or(untracked, |version| untracked.max(*version))
    }

    /// Returns whether `version` follows every directory of an earlier release.
    pub fn is_tracked(&self, version: u64) -> bool {
        version > self.untracked_version
    }

    /// Returns the newest version from which an entry that is stamped with `version` can have its value.
    pub fn resolve_merge(&self, version: u64) -> u64 {
        self.merges.get(&version).copied().unwrap_or(version)
    }
}

fn parse_versions(rows: &[sqlx::any::AnyRow]) -> Result<HashMap<String, u64>, Error> {
    rows.iter().map(|row| Ok((row.try_get("field")?, get_unsigned(row, "version")?))).collect()
}
