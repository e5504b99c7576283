//! The committed signing state, and the controller's view of its directory.
//!
//! In that view, a technician whom nodes know only by an encrypted record has an ordinary entry. Such an entry is
//! published once it is edited, because nodes must then enforce it.
//!
//! An admin's entry has [`ADMIN_GROUPS`] only in that view. In the directory, an entry with groups is a technician's,
//! and an admin has a mark instead.

use aws_lc_rs::hmac;
use weir_directory::{
    Authority, Contents, Directory, EnrollmentRecord, GroupId, IdentityOverride, Name, RecordKey, Table, UnixSeconds,
    encode,
};

use crate::{
    key_file::KeyFile,
    records::{ADMIN_GROUPS, Enrollment},
};

/// Longer than a node's report counts as recent.
const HISTORY_SECONDS: u64 = 30;

/// The directory of an empty database has version 0 and is never served.
pub(crate) struct Snapshot {
    pub authority: Authority,
    pub directory: Directory,
    /// The controller's view of `directory`.
    pub contents: Contents,
    /// The generation and groups of each name's newest record.
    pub enrollments: Table<IdentityOverride>,
    /// The version and issue time of `directory`, of the recent ones, and of the one before those.
    pub history: Vec<(u64, UnixSeconds)>,
    record_key: RecordKey,
    token_groups_key: hmac::Key,
}

impl Snapshot {
    /// The records that `ancestor` has are not decrypted again.
    pub fn new(authority: Authority, directory: Directory, key_file: &KeyFile, ancestor: Option<&Self>) -> Self {
        let (base, mut enrollments) =
            ancestor.map(|it| (it.directory.contents().clone(), it.enrollments.clone())).unwrap_or_default();
        let record_key = key_file.derive_record_key();
        directory.contents().decrypt_records(&record_key, &base, &mut enrollments);
        let mut contents = directory.contents().clone();
        for name in contents.list_admins() {
            let minimum_generation = contents.get_minimum_generation(name.as_str());
            let entry = IdentityOverride { minimum_generation, groups: Some(ADMIN_GROUPS.to_vec()) };
            contents.identities.insert_with_version(name.clone(), contents.identities.get_version(&name), entry);
        }
        let published = std::mem::replace(&mut contents.identities, enrollments.clone());
        contents.identities.merge_changes(published);
        let (previous, issued_at) = (ancestor.map_or(&[][..], |it| &it.history), directory.head().issued_at);
        let first_index = previous.iter().rposition(|(_, time)| time + HISTORY_SECONDS < issued_at).unwrap_or(0);
        let history = [&previous[first_index..], &[(directory.version(), issued_at)]].concat();
        let token_groups_key = key_file.derive_token_groups_key();
        Self { authority, directory, contents, enrollments, history, record_key, token_groups_key }
    }

    /// See [`Contents::mark_token_groups`]. `groups` are sorted.
    pub fn compute_token_groups_tag(&self, name: &Name, groups: &[GroupId]) -> hmac::Tag {
        hmac::sign(&self.token_groups_key, &encode(&(name, groups)))
    }

    /// Returns whether the name's newest record is that of `enrollment`.
    pub fn has_record(&self, Enrollment { subject, keys, .. }: &Enrollment) -> bool {
        let (name, generation) = (&subject.name, subject.generation);
        let newest = self.enrollments.get(name.as_str()).filter(|entry| entry.minimum_generation == generation);
        newest.and_then(|entry| entry.groups.as_deref()).is_some_and(|groups| {
            self.directory.contents().has_record(&self.record_key, &EnrollmentRecord { name, generation, keys, groups })
        })
    }

    pub fn create_empty(key_file: &KeyFile) -> Self {
        let directory = key_file.authority.sign_directory(Contents::default(), 0, 0, 0);
        Self::new(key_file.authority.clone(), directory, key_file, None)
    }
}

/// Turns `view` into contents for nodes: the identities of `published`, and those that have been edited.
pub(crate) fn remove_private_entries(view: &mut Contents, mut published: Table<IdentityOverride>) {
    let admins = view.identities.iter().filter(|(_, entry)| entry.groups.as_deref() == Some(ADMIN_GROUPS));
    for (name, generation) in admins.map(|(name, entry)| (name.clone(), entry.minimum_generation)).collect::<Vec<_>>() {
        let entry = IdentityOverride { minimum_generation: generation, groups: None };
        view.mark_admin(&name, generation);
        // With a version, the view's entry is not copied, so there is an edit only if `published` differs.
        view.identities.insert_with_version(name.clone(), u64::MAX, entry.clone());
        published.insert(name, entry);
    }
    published.copy_edits(&view.identities);
    view.identities = published;
}
