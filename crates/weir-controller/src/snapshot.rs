//! The committed signing state, and the controller's view of its directory.
//!
//! In that view, a technician whom nodes know only by an encrypted record has an ordinary entry. Such an entry is
//! published once it is edited, because nodes must then enforce it.

use weir_directory::{Authority, Contents, Directory, IdentityOverride, Table};

use crate::key_file::KeyFile;

/// The directory of an empty database has version 0 and is never served.
pub(crate) struct Snapshot {
    pub authority: Authority,
    pub directory: Directory,
    /// The controller's view of `directory`.
    pub contents: Contents,
    /// The generation and groups of each name's newest record.
    pub enrollments: Table<IdentityOverride>,
}

impl Snapshot {
    /// The records that `ancestor` has are not decrypted again.
    pub fn new(authority: Authority, directory: Directory, key_file: &KeyFile, ancestor: Option<&Self>) -> Self {
        let (base_version, mut enrollments) =
            ancestor.map(|it| (it.directory.version(), it.enrollments.clone())).unwrap_or_default();
        directory.contents().decrypt_records(&key_file.derive_record_key(), base_version, &mut enrollments);
        let mut contents = directory.contents().clone_without_records();
        let published = std::mem::replace(&mut contents.identities, enrollments.clone());
        contents.identities.merge_changes(published);
        Self { authority, directory, contents, enrollments }
    }

    pub fn create_empty(key_file: &KeyFile) -> Self {
        let directory = key_file.authority.sign_directory(Contents::default(), 0, 0, 0);
        Self::new(key_file.authority.clone(), directory, key_file, None)
    }
}

/// Turns `view` into contents for nodes: the identities of `published`, and those that have been edited.
pub(crate) fn remove_private_entries(view: &mut Contents, mut published: Table<IdentityOverride>) {
    published.copy_edits(&view.identities);
    view.identities = published;
}
