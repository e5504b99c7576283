//! What a directory implied while its log entries were missing. It yields to the branch that has those entries.

use std::sync::Arc;

use weir_directory::{Contents, Name};

use crate::{
    account::{Account, Accounts, Device, Invitation},
    snapshot::Snapshot,
};

/// The changes of one entry that only a directory supports.
pub(crate) struct Inference {
    pub digest: [u8; 32],
    pub directory_version: u64,
    pub entry_version: u64,
    pub before: Accounts,
    pub after: Accounts,
}

/// The inferences of one side of a merge since the state that both share, newest first. Each comes with whether the
/// opposite side has signed its directory.
pub(crate) struct Inferences<'a> {
    inferences: Vec<(&'a Inference, bool)>,
    /// The shared accounts, if the side has them from a merge, which may have followed its inferences.
    merged: Option<&'a Accounts>,
}

impl<'a> Inferences<'a> {
    pub fn new(side: &'a Snapshot, opposite: &Snapshot, shared: &'a Snapshot) -> Self {
        let is_signed_by = |log: &Snapshot, digest: [u8; 32]| {
            log.known_hashes.contains_key(&digest) && log.inferences.iter().all(|it| it.digest != digest)
        };
        let is_new =
            |it: &&Arc<Inference>| shared.inferences.iter().all(|shared| shared.entry_version != it.entry_version);
        let inferences = side.inferences.iter().rev().filter(is_new);
        Self {
            inferences: inferences.map(|it| (&**it, is_signed_by(opposite, it.digest))).collect(),
            merged: (!side.includes_position(shared.position())).then_some(&shared.accounts),
        }
    }

    pub fn iter_explained(&self) -> impl Iterator<Item = &Inference> {
        self.inferences.iter().filter(|(_, is_explained)| *is_explained).map(|(inference, _)| *inference)
    }

    /// Returns the inference whose directory may have brought the minimum generation `generation`.
    pub fn find_source(&self, generation: u64) -> Option<(&Inference, bool)> {
        self.inferences.iter().rfind(|(it, _)| generation <= it.directory_version).copied()
    }

    /// Returns `account` without the inferences that the opposite side explains or refutes. `contents` has the
    /// revocations of both sides, and `staff_version` is of this side's last `sync`.
    pub fn undo_changes(
        &self,
        name: &Name,
        account: Option<&Account>,
        opposite: Option<&Account>,
        contents: &Contents,
        staff_version: u64,
    ) -> Option<Account> {
        // The revocation of a name would have ended all of them.
        let has_access = opposite.is_some_and(|account| {
            let tokens =
                account.invitations.iter().filter(|it| it.used_generation.is_none()).map(|it| it.serial_number);
            account.devices.iter().map(|it| it.generation).chain(tokens).any(|it| !contents.is_revoked(name, it))
        });
        let mut account = account.cloned();
        for (inference, is_explained) in &self.inferences {
            let [before, after] = [&inference.before, &inference.after].map(|it| it.get(name).map(Arc::as_ref));
            let merged = self.merged.and_then(|it| it.get(name)).map(Arc::as_ref);
            // An earlier merge has applied the directory's revocation to an account that was unknown before it.
            let is_revoked = account.as_ref().is_some_and(|it| it.revocation_version == inference.entry_version);
            let revoked = merged.filter(|_| after.is_none() && is_revoked).cloned().map(|mut account| {
                account.revoke(inference.entry_version);
                account
            });
            let after = after.or(revoked.as_ref());
            if let Some(after) =
                after.filter(|it| Some(*it) != before && (*is_explained || (it.is_revoked && has_access)))
            {
                let before = merged.filter(|merged| before.is_none_or(|it| it.version <= merged.version)).or(before);
                let is_listed = staff_version > inference.entry_version;
                account = account.and_then(|account| undo_change(account, before, after, is_listed));
            }
        }
        account
    }
}

/// Returns `account` without the change from `before` to `after`, and with every later one. With `is_listed`, a staff
/// list has confirmed its groups since.
fn undo_change(mut account: Account, before: Option<&Account>, after: &Account, is_listed: bool) -> Option<Account> {
    let empty = Account::new(after.kind);
    let has_same_device = |account: &Account, device: &Device| account.find_device(device.generation).is_some();
    let find_token = |account: &Account, token: &Invitation| {
        account.invitations.iter().any(|it| it.secret_hash == token.secret_hash)
    };
    let original = before.unwrap_or(&empty);
    if (&account.groups, account.groups_version) == (&after.groups, after.groups_version) && !is_listed {
        account.groups.clone_from(&original.groups);
    }
    account.grants.retain(|it| original.grants.contains(it) || !after.grants.contains(it));
    account.devices.retain(|it| has_same_device(original, it) || !has_same_device(after, it));
    if account.revocation_version == after.revocation_version {
        account.revocation_version = original.revocation_version;
        let current = account.clone();
        let grants = original.grants.iter().filter(|it| !after.grants.contains(it) && !current.grants.contains(it));
        account.grants.extend(grants);
        let devices =
            original.devices.iter().filter(|it| !has_same_device(after, it) && !has_same_device(&current, it));
        account.devices.extend(devices.cloned());
        // A token stays void, since it may have been used in entries that neither side has.
        let removed = original.invitations.iter().filter(|it| !find_token(after, it) && !find_token(&current, it));
        account.invitations.extend(removed.map(|it| Invitation {
            expires_at: if it.used_generation.is_some() { it.expires_at } else { 0 },
            ..it.clone()
        }));
        if (account.is_revoked, account.version) == (after.is_revoked, after.version) {
            (account.kind, account.role, account.is_revoked) = (original.kind, original.role, original.is_revoked);
        }
    }
    (before.is_some() || account != empty).then_some(account)
}
