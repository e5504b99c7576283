//! Joins a branch of the log that the stored one has parted from, as after `skip-catch-up`.
//!
//! Both are compared with the last state that they share. What only one has set is kept. Where both have set a name,
//! a revocation counts, and otherwise the later groups and the later device. Where both have applied a topology file, the
//! later one counts, but removes no group or node that it could not know. The admin gets a list of what was dropped.
//! [`crate::withdrawals`] covers the commands that change no value.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet, HashMap},
    sync::Arc,
};

use weir_directory::{Connector, Contents, Directory, GroupId, Name, Relay, Service, Table};

use crate::{
    account::{
        Account, Accounts, Device, Grant, Invitation, Kind, ProviderLink, SUSPENDED_GROUPS, UNKNOWN_GROUPS,
        list_changed_names,
    },
    branch::Branch,
    entry::{Import, Marks, Recovery},
    inference::Inferences,
    reconciliation::reconcile_accounts,
    scim::derived_access::{list_replaced_groups, update_derived_access},
    scim_resources::Resources,
    snapshot::Snapshot,
    transaction::Transaction,
    withdrawals::BranchPair,
};

/// One of the two states that are joined.
struct Side<'a> {
    accounts: &'a Accounts,
    contents: &'a Contents,
    marks: &'a Marks,
    inferences: Inferences<'a>,
}

impl Transaction<'_> {
    /// Returns false if the log already includes `branch`.
    pub fn merge_branch(&mut self, branch: &Branch, recovery: &mut Recovery) -> bool {
        let position = branch.head.position();
        let is_new = !self.base.includes_position(position) && !self.is_merged(position.hash);
        if is_new {
            self.merge_states(branch, recovery);
        }
        is_new
    }

    pub fn merge_states(&mut self, branch: &Branch, recovery: &mut Recovery) {
        let Branch { base, head, shared_count, .. } = branch;
        self.raise_version(head.version().max(head.directory.version()));
        let inferences = Inferences::new(self.base, head, base);
        self.entry.inferences.extend(inferences.iter_explained().map(|it| (it.digest, 0)));
        let (accounts, contents, marks) = (self.accounts.clone(), self.contents.clone(), self.marks.clone());
        let own = Side { accounts: &accounts, contents: &contents, marks: &marks, inferences };
        let inferences = Inferences::new(head, self.base, base);
        let other = Side { accounts: &head.accounts, contents: head.contents(), marks: &head.marks, inferences };
        let services = self.merge_topology(base, &own, head, recovery);
        self.contents.keep_revocations(other.contents);
        let pairs =
            [(self.base, head), (head, self.base)].map(|(own, opposite)| BranchPair { shared: base, own, opposite });
        let resources = self.merge_resources(&pairs, recovery);
        self.merge_accounts(base, [&own, &other], &pairs, &resources, recovery);
        // Only now have the connectors their keys again, which decides whose targets are private.
        self.contents.add_target_readers(other.contents);
        self.contents.replace_services(services);
        self.contents.restamp_differences(other.contents);

        self.marks.topology_version = marks.topology_version.max(head.marks.topology_version);
        self.marks.logout_count = marks.logout_count.max(head.marks.logout_count);
        self.marks.staff_version = marks.staff_version.max(head.marks.staff_version);
        // The first import has fixed the expiries of the earlier release's admins.
        if head.marks.import.version > 0 && !(1..=head.marks.import.version).contains(&marks.import.version) {
            self.marks.import = Import {
                untagged_count: marks.import.untagged_count,
                altered: marks.import.altered.clone(),
                ..head.marks.import.clone()
            };
        }
        self.authority.oldest_key_index = self.authority.oldest_key_index.max(head.directory.head().oldest_key_index);
        let hashes = head.known_hashes.iter().filter(|(hash, _)| !self.base.known_hashes.contains_key(*hash));
        self.entry.merged_hashes.extend(hashes.map(|(hash, _)| (*hash, 0)));
        self.entry.merged_hashes.extend(branch.blocks.iter().map(|it| (it.compute_position().hash, *shared_count)));
        self.entry.audit.extend(branch.audit.iter().cloned());
        self.require_signature();
    }

    /// Takes what `directory` has although its log entries are lost, or are of an earlier release. Unless
    /// `is_trusted`, it takes only the revocations.
    pub fn merge_directory(&mut self, directory: &Directory, source: &Name, is_trusted: bool, recovery: &mut Recovery) {
        let (digest, version) = (directory.head().compute_digest(), directory.version());
        if self.is_merged(digest) {
            return;
        }
        // Callers pass the newest directory first.
        let is_newest = is_trusted && version > self.base.directory.version() && self.entry.merged_hashes.is_empty();
        tracing::warn!(event = "directory_recovered", %source, version, is_fork = !is_newest);
        // The changes of an import or of a merged branch in the same entry are no inference.
        let is_import = self.base.blocks.is_empty() && self.base.directory.version() > 0;
        if self.entry.merged_hashes.is_empty() && !is_import {
            self.entry.inferences.push((digest, version));
        }
        self.raise_version(version);
        self.entry.merged_hashes.push((digest, 0));
        let (known_contents, mut other) = (self.contents.clone(), directory.contents().clone());
        if is_newest {
            std::mem::swap(&mut self.contents, &mut other);
            self.authority.controllers.clone_from(&directory.head().controllers);
            self.record_incomplete_log(version, recovery);
            self.marks.import.version = self.marks.import.version.max(self.base.blocks.is_empty().into());
            recovery.restored.push(format!("directory version {version}, from {source}"));
            recovery.not_restored.push(format!("the audit entries and tokens that led to directory version {version}"));
        } else if self.contents.drops_revocation_of(&other) {
            recovery.restored.push(format!("the revocations of directory version {version}, from {source}"));
        }
        self.contents.keep_revocations(&other);
        self.authority.oldest_key_index = self.authority.oldest_key_index.max(directory.head().oldest_key_index);
        let previous = self.accounts.clone();
        reconcile_accounts(
            &mut self.accounts,
            [&known_contents, &self.contents],
            self.key_file,
            self.entry.version,
            |_, _| true,
        );
        for name in list_changed_names(&previous, &self.accounts) {
            let Some(mut account) = self.get_account(&name).filter(|it| it.is_revoked).cloned() else { continue };
            self.set_node_keys(&name, None);
            // A revocation does not publish the groups, which may have changed before it.
            if account.kind == Kind::Technician {
                account.groups = UNKNOWN_GROUPS.to_vec();
                self.accounts.insert(name, Arc::new(account));
            }
        }
        self.contents.restamp_differences(&other);
        self.require_signature();
    }

    /// Records that entries may be lost, and voids the tokens up to `version`, which they may have used.
    pub fn record_incomplete_log(&mut self, version: u64, recovery: &mut Recovery) {
        let mut voided_count = 0;
        for (name, account) in self.accounts.clone() {
            let is_void = |it: &Invitation| it.used_generation.is_none() && it.serial_number <= version;
            let count = account.iter_valid_invitations(self.now).filter(|it| is_void(it)).count();
            // A token may look expired only because this replica's clock is ahead.
            if account.iter_valid_invitations(0).any(is_void) {
                let mut account = Arc::unwrap_or_clone(account);
                account.invitations.iter_mut().filter(|it| is_void(it)).for_each(|it| it.expires_at = 0);
                self.accounts.insert(name, Arc::new(account));
                voided_count += count;
            }
        }
        if voided_count > 0 {
            recovery
                .not_restored
                .push(format!("unused tokens, which are void: {voided_count}; `sync` issues new ones"));
        }
        self.marks.incomplete_at = self.now;
        self.require_signature();
    }

    fn is_merged(&self, hash: [u8; 32]) -> bool {
        self.base.known_hashes.contains_key(&hash) || self.entry.merged_hashes.iter().any(|(it, _)| *it == hash)
    }

    /// Returns the merged services, which it does not store.
    fn merge_topology(
        &mut self,
        base: &Snapshot,
        own: &Side<'_>,
        head: &Snapshot,
        recovery: &mut Recovery,
    ) -> BTreeMap<Name, Service> {
        let versions = [own.marks, &head.marks].map(|marks| marks.topology_version);
        let is_other_later = versions[1] > versions[0];
        let (shared, other) = (base.contents(), head.contents());
        let (earlier, later) = if is_other_later { (own.contents, other) } else { (other, own.contents) };
        let merged = &mut self.contents;
        // Most credentials have the other branch's id for a group that both have created.
        merged.groups.replace_all(merge_tables([shared, own.contents, other].map(|it| &it.groups), GroupId::clone));
        let tables = [shared, earlier, later];
        merged.relays.replace_all(merge_tables(tables.map(|it| &it.relays), |it| Relay { keys: None, ..it.clone() }));
        let mut connectors = merge_tables(tables.map(|it| &it.connectors), |it| Connector { keys: None, ..it.clone() });
        connectors.retain(|name, _| merged.relays.get(name.as_str()).is_none());
        merged.connectors.replace_all(connectors);

        let mut ids = map_group_ids(later, merged, |_| true);
        ids.extend(later.users.iter().map(|(_, id)| (*id, *id)));
        merged.users.replace_all(collect_table(&later.users));
        let mut services = later.collect_services();
        services.values_mut().for_each(|it| it.allowed_groups = translate_groups(&it.allowed_groups, &ids));
        merged.settings.replace_all(collect_table(&later.settings));
        merged.client_defaults.replace_all(collect_table(&later.client_defaults));
        let regions = merged.relays.iter().map(|(_, relay)| (relay.region.clone(), ()));
        merged.regions.replace_all(regions.chain(collect_table(&later.regions)).collect());
        let sites = merged.connectors.iter().map(|(_, connector)| (connector.site.clone(), ()));
        merged.sites.replace_all(sites.chain(collect_table(&later.sites)).collect());

        let (shared_list, other_list) = (&base.directory.head().controllers, &head.directory.head().controllers);
        if other_list != shared_list && (is_other_later || self.authority.controllers == *shared_list) {
            self.authority.controllers.clone_from(other_list);
        }
        if versions.iter().all(|version| *version != base.marks.topology_version) {
            let description =
                "the earlier of two topology files, except for its groups and nodes; apply the current file";
            recovery.not_restored.push(description.into());
        }
        services
    }

    /// Returns the merged SCIM resources, without their memberships.
    fn merge_resources(&mut self, pairs: &[BranchPair<'_>; 2], recovery: &mut Recovery) -> Resources {
        let BranchPair { shared, own, opposite } = pairs[0];
        self.entry.scim_resources.extend(own.scim.merge_changes(&shared.scim, &opposite.scim));
        pairs.iter().for_each(|pair| self.merge_withdrawals(pair));
        let mut merged = own.scim.clone();
        self.entry.scim_resources.iter().for_each(|record| merged.apply_record(record, self.entry.version));
        for record in list_replaced_groups(&shared.scim, [&own.scim, &opposite.scim], &merged) {
            recovery.not_restored.push(format!("the SCIM group {}, whose name a later one has", record.1));
            merged.apply_record(&record, self.entry.version);
            self.entry.scim_resources.push(record);
        }
        merged
    }

    fn merge_accounts(
        &mut self,
        base: &Snapshot,
        sides: [&Side<'_>; 2],
        pairs: &[BranchPair<'_>; 2],
        resources: &Resources,
        recovery: &mut Recovery,
    ) {
        // The members of a group that either side has removed do not join its successor.
        let is_new = |name: &Name, id: GroupId| base.contents().groups.get(name.as_str()) != Some(&id);
        let id_maps = sides.map(|side| map_group_ids(side.contents, &self.contents, |(name, id)| is_new(name, id)));
        let shared_ids = map_group_ids(base.contents(), &self.contents, |_| false);
        let nodes = self.contents.relays.iter().map(|it| it.0).chain(self.contents.connectors.iter().map(|it| it.0));
        let mut names: BTreeSet<_> = nodes.cloned().collect();
        sides.iter().for_each(|side| names.extend(list_changed_names(&base.accounts, side.accounts)));
        for name in names {
            let (shared, stored) = (base.get_account(&name), sides.map(|it| it.accounts.get(&name).map(Arc::as_ref)));
            let recorded = [0, 1].map(|index| {
                let (Side { inferences, marks, .. }, opposite) = (sides[index], stored[1 - index]);
                inferences.undo_changes(&name, stored[index], opposite, &self.contents, marks.staff_version)
            });
            let originals = recorded.each_ref().map(Option::as_ref);
            // Only the directory records the revocation of a name that a branch does not know.
            let find_revocation_version = |index: usize| {
                let [generation, opposite, shared] =
                    [sides[index].contents, sides[1 - index].contents, base.contents()]
                        .map(|it| it.get_minimum_generation(name.as_str()));
                let is_revoked = originals[index].is_none() && generation > shared && generation != opposite;
                match sides[index].inferences.find_source(generation).filter(|_| is_revoked) {
                    Some((inference, is_explained)) => {
                        (!is_explained && generation > opposite).then_some(inference.entry_version)
                    }
                    None => is_revoked.then_some(self.entry.version),
                }
            };
            let mut revocation_version = find_revocation_version(0).max(find_revocation_version(1));
            let mut is_leaver = false;
            let translated = [0, 1].map(|index| {
                let mut account = originals[index].map(|it| translate_account(it, &id_maps[index]));
                // A staff list also sets the technicians that it leaves as they are, and those that it does not know.
                // It sets no SCIM user.
                let staff_version = sides[index].marks.staff_version;
                if staff_version != base.marks.staff_version
                    && account.as_ref().is_none_or(|it| it.get_scim_id().is_none())
                    && originals[1 - index].is_some_and(|it| it.kind == Kind::Technician && Some(it) != shared)
                {
                    // The list would have revoked a name that it lacks. One that its branch has revoked, or knows only from
                    // a directory, may be in it.
                    let is_earlier = |it: &Account| {
                        let inferred = it.devices.iter().filter(|device| device.keys.is_none());
                        let versions = [it.version, sides[1 - index].marks.staff_version];
                        it.get_scim_id().is_none()
                            && !it.is_revoked
                            && inferred.map(|device| device.generation).chain(versions).all(|it| it < staff_version)
                    };
                    let is_unknown =
                        stored[index].is_none() && sides[index].contents.get_minimum_generation(name.as_str()) == 0;
                    if is_unknown && originals[1 - index].is_some_and(is_earlier) {
                        (revocation_version, is_leaver) = (revocation_version.max(Some(staff_version)), true);
                        return None;
                    }
                    let account = account.get_or_insert_with(|| Account::new(Kind::Technician));
                    let is_unlisted = account.is_revoked && account.revocation_version <= staff_version;
                    // A name that stays revoked keeps its groups for a reinstatement. See `join_accounts`.
                    let has_revoked = account.revocation_version != shared.map_or(0, |it| it.revocation_version);
                    let stays_revoked = originals[1 - index].is_some_and(|it| {
                        it.is_revoked || (has_revoked && it.devices.iter().all(|device| device.keys.is_some()))
                    });
                    if account.groups_version < staff_version && !(is_unlisted && stays_revoked) {
                        account.groups.retain(|_| !is_unlisted);
                        account.groups_version = staff_version;
                    }
                }
                account
            });
            let shared = shared.map(|it| translate_account(it, &shared_ids));
            let [own, other] = [0, 1].map(|index| {
                let mut account = translated[index].clone()?;
                self.apply_withdrawals(
                    &pairs[1 - index],
                    &name,
                    &mut account,
                    [shared.as_ref(), translated[1 - index].as_ref()],
                );
                Some(account)
            });
            let mut has_lost_change = is_leaver || [&own, &other] != translated.each_ref();
            let mut account = match (own, other) {
                (own, other) if other == shared => own,
                (own, other) if own == shared => other,
                (Some(own), Some(other)) => {
                    let account = join_accounts(shared.as_ref(), [&own, &other]);
                    has_lost_change |=
                        [own, other].iter().any(|side| has_dropped_change(shared.as_ref(), side, &account));
                    Some(account)
                }
                (own, other) => own.or(other),
            };
            if let Some(account) = &mut account {
                let joined = account.clone();
                let states =
                    [0, 1].map(|index| (translated[index].as_ref(), &pairs[index].own.scim, sides[index].contents));
                update_derived_access(
                    account,
                    (shared.as_ref(), &base.scim, base.contents()),
                    states,
                    resources,
                    &self.contents,
                );
                has_lost_change |= *account != joined;
            }
            if has_lost_change {
                recovery.not_restored.push(format!("a change to {name}, which the other branch has set too"));
            }
            let account = account.map(|mut account| {
                if let Some(version) = revocation_version.filter(|_| !account.is_revoked) {
                    account.revoke(version);
                }
                account
            });
            self.publish_merged_account(&name, account, originals, sides[1].contents);
        }
    }

    /// Makes the directory enforce `account` for the credentials of both of its `originals`.
    fn publish_merged_account(
        &mut self,
        name: &Name,
        account: Option<Account>,
        originals: [Option<&Account>; 2],
        other_contents: &Contents,
    ) {
        let Some(mut account) = account else {
            self.accounts.remove(name);
            return;
        };
        account.devices.retain(|device| !self.contents.is_revoked(name, device.generation));
        let topology_kind = Kind::find_in_topology(&self.contents, name.as_str());
        if !account.is_revoked
            && topology_kind != matches!(account.kind, Kind::Relay | Kind::Connector).then_some(account.kind)
        {
            account.revoke(self.entry.version);
        }
        for device in originals.iter().flatten().flat_map(|it| &it.devices) {
            if account.find_device(device.generation).is_none() {
                self.contents.revoke_device(name, device.generation);
            }
        }
        self.set_node_keys(name, account.devices.first().and_then(|device| device.keys));
        let groups = account.get_effective_groups();
        let has_other_groups = originals.iter().flatten().any(|it| it.get_effective_groups() != groups)
            || [&self.contents, other_contents].iter().any(|it| it.identities.get(name.as_str()).is_some());
        if has_other_groups && account.kind == Kind::Technician && !account.devices.is_empty() {
            self.publish_groups(name, &account);
        }
        self.accounts.insert(name.clone(), Arc::new(account));
        if other_contents.identities.get(name.as_str()).is_some_and(|it| it.groups.as_deref() == Some(SUSPENDED_GROUPS))
        {
            self.suspend_lost_devices(name);
        }
    }
}

/// `shared` is the account before the branches parted.
fn join_accounts(shared: Option<&Account>, sides: [&Account; 2]) -> Account {
    let empty = Account::new(sides[0].kind);
    let shared = shared.unwrap_or(&empty);
    let has_revoked = sides.map(|side| side.revocation_version != shared.revocation_version);
    let select_later =
        |get_version: fn(&Account) -> u64| sides[usize::from(get_version(sides[1]) > get_version(sides[0]))];
    let (later, regrouped) = (select_later(|it| it.version), select_later(|it| it.groups_version));
    let has_set_access = later.grants != shared.grants || later.groups_version != shared.groups_version;
    let granting = sides.into_iter().find(|side| !has_set_access && side.grants != shared.grants).unwrap_or(later);
    let is_kept =
        |grant: &&Grant| !shared.grants.contains(grant) || sides.iter().all(|side| side.grants.contains(grant));
    let mut account = Account {
        groups: regrouped.groups.clone(),
        groups_version: regrouped.groups_version,
        grants: granting.grants.iter().filter(is_kept).filter(|_| !has_revoked.contains(&true)).copied().collect(),
        devices: Vec::new(),
        invitations: Vec::new(),
        revocation_version: sides[0].revocation_version.max(sides[1].revocation_version),
        provider: join_provider_links(shared, sides, later),
        ..later.clone()
    };
    for index in [0, 1].into_iter().filter(|index| !has_revoked[1 - index] && sides[*index].kind == later.kind) {
        let (side, opposite) = (sides[index], sides[1 - index]);
        let find_use = |account: &Account, token: &Invitation| {
            account.invitations.iter().find(|it| it.secret_hash == token.secret_hash).map(|it| it.used_generation)
        };
        // The first to use a token keeps it.
        let is_second_use = |generation| {
            let mut tokens = side.invitations.iter().filter(|it| it.used_generation == Some(generation));
            tokens.any(|token| find_use(opposite, token).flatten().is_some_and(|first| first < generation))
        };
        // An admin has removed the token on the opposite side: before its use, or with nothing in its place.
        let has_new_access = opposite.invitations.iter().any(|it| find_use(shared, it) != Some(it.used_generation))
            || opposite.devices.iter().any(|it| shared.find_device(it.generation).is_none());
        let has_revoked_token = |generation| {
            let mut tokens = side.invitations.iter().filter(|it| it.used_generation == Some(generation));
            opposite.version > shared.version
                && (generation > opposite.version || !has_new_access)
                && tokens.any(|token| find_use(shared, token) == Some(None) && find_use(opposite, token).is_none())
        };
        let is_kept = |generation| {
            opposite.find_device(generation).is_some()
                || (shared.find_device(generation).is_none() && !has_revoked_token(generation))
        };
        account
            .devices
            .extend(side.devices.iter().filter(|it| is_kept(it.generation) && !is_second_use(it.generation)).cloned());
        let tokens =
            side.invitations.iter().filter(|it| find_use(shared, it).is_none() || find_use(opposite, it).is_some());
        account.invitations.extend(tokens.map(|token| {
            let groups = token.groups.clone().filter(|_| token.serial_number >= regrouped.groups_version);
            Invitation { groups, ..token.clone() }
        }));
    }
    for side in sides.into_iter().filter(|side| side.get_subject() != account.get_subject()).collect::<Vec<_>>() {
        account.devices.retain(|device| !device.is_signed_in || side.find_device(device.generation).is_none());
    }
    // A device that only a directory has shown lacks its keys and its name. A revocation that preceded it
    // does not count.
    for side in sides.into_iter().filter(|side| side.kind == later.kind && side.kind == Kind::Technician) {
        let revocation_version = sides[0].revocation_version.max(sides[1].revocation_version);
        let is_later =
            |it: &&Device| it.generation >= revocation_version && shared.find_device(it.generation).is_none();
        account.devices.extend(side.devices.iter().filter(|it| it.keys.is_none()).filter(is_later).cloned());
    }
    account.devices.sort_by_key(|it| (it.generation, it.keys.is_none(), it.name == Device::get_default_name()));
    account.devices.dedup_by_key(|device| device.generation);
    account.devices.sort_by_key(|device| (device.name.clone(), Reverse(device.generation)));
    account.devices.dedup_by_key(|device| device.name.clone());
    account.invitations.sort_by_key(|it| {
        (it.device.clone(), Reverse(it.serial_number), it.used_generation.unwrap_or(u64::MAX), it.expires_at)
    });
    account.invitations.dedup_by_key(|invitation| invitation.device.clone());
    let tokens = account.invitations.clone();
    let is_voided_by = |token: &Invitation, later: &Invitation| {
        let has_token =
            |side: &Account, token: &Invitation| side.invitations.iter().any(|it| it.secret_hash == token.secret_hash);
        later.is_successor_of(token) && !sides.iter().any(|side| has_token(side, token) && has_token(side, later))
    };
    account.invitations.retain(|token| !tokens.iter().any(|later| is_voided_by(token, later)));
    // SCIM changes one membership at a time, so a later change says nothing about the others.
    if account.get_scim_id().is_some() {
        account.groups = join_sets(&shared.groups, sides.map(|side| &side.groups[..]));
    }
    account.is_revoked = account.devices.is_empty()
        && account.invitations.is_empty()
        && (has_revoked.contains(&true) || sides.iter().any(|side| side.is_revoked));
    account
}

/// Where both sides have changed the subject or the SCIM user, a removal counts, and otherwise that of `later`.
fn join_provider_links(shared: &Account, sides: [&Account; 2], later: &Account) -> Option<Box<ProviderLink>> {
    fn join_options<T: PartialEq>([shared, first, second, later]: [Option<T>; 4]) -> Option<T> {
        match () {
            () if first == shared => second,
            () if second == shared => first,
            () => first.and(second).and(later),
        }
    }
    sides.iter().find(|side| side.provider.is_some())?;
    let links = [shared, sides[0], sides[1], later].map(|it| it.provider.as_deref().cloned().unwrap_or_default());
    let [base, first, second, _] = &links;
    let scim_id = join_options(links.each_ref().map(|it| it.scim_id));
    let scim_groups = join_sets(&base.scim_groups, [&first.scim_groups, &second.scim_groups]);
    let is_revoked_by_admin = sides.iter().any(|side| side.is_revoked && !side.is_deactivated());
    Some(Box::new(ProviderLink {
        subject: join_options(links.each_ref().map(|it| it.subject.clone())),
        scim_id,
        scim_groups: scim_id.map(|_| scim_groups).unwrap_or_default(),
        deactivation_version: if is_revoked_by_admin {
            0
        } else {
            first.deactivation_version.max(second.deactivation_version)
        },
        removal_period: first.removal_period.max(second.removal_period),
    }))
}

/// Returns what either side has added, and what neither has removed, in order.
fn join_sets<T: Ord + Copy>(shared: &[T], sides: [&[T]; 2]) -> Vec<T> {
    let is_kept = |it: &T| !shared.contains(it) || sides.iter().all(|side| side.contains(it));
    Vec::from_iter(sides.into_iter().flatten().copied().filter(is_kept).collect::<BTreeSet<_>>())
}

/// Returns whether `merged` lacks something that `side` has changed since `shared`.
fn has_dropped_change(shared: Option<&Account>, side: &Account, merged: &Account) -> bool {
    let has_token = |account: &Account, token: &Invitation| {
        account.invitations.iter().any(|it| it.secret_hash == token.secret_hash)
    };
    let is_dropped = |is_present: &dyn Fn(&Account) -> bool| !is_present(merged) && !shared.is_some_and(is_present);
    (side.groups_version > shared.map_or(0, |it| it.groups_version) && side.groups != merged.groups)
        || (side.get_subject() != merged.get_subject() && side.get_subject() != shared.and_then(Account::get_subject))
        || side.devices.iter().any(|device| is_dropped(&|it| it.find_device(device.generation).is_some()))
        || side.grants.iter().any(|grant| is_dropped(&|it| it.grants.contains(grant)))
        || side
            .invitations
            .iter()
            .any(|token| token.used_generation.is_none() && is_dropped(&|it| has_token(it, token)))
}

fn collect_table<V: Clone + PartialEq>(table: &Table<V>) -> BTreeMap<Name, V> {
    table.iter().map(|(name, value)| (name.clone(), value.clone())).collect()
}

/// Where both tables differ from `shared`, a removal counts, and otherwise the value of `preferred`.
fn merge_tables<V: Clone + PartialEq>(
    [shared, other, preferred]: [&Table<V>; 3],
    normalize: impl Fn(&V) -> V,
) -> BTreeMap<Name, V> {
    let merge_entry = |(name, _): (&Name, _)| {
        let value = match [shared, other, preferred].map(|table| table.get(name.as_str()).map(&normalize)) {
            [shared, other, preferred] if preferred == shared => other,
            [Some(_), None, _] => None,
            [.., preferred] => preferred,
        };
        Some((name.clone(), value?))
    };
    other.iter().chain(preferred.iter()).filter_map(merge_entry).collect()
}

/// Maps the id of each group of `source` to its id in `merged`. A group whose id differs needs `may_change`.
fn map_group_ids(
    source: &Contents,
    merged: &Contents,
    may_change: impl Fn((&Name, GroupId)) -> bool,
) -> HashMap<GroupId, GroupId> {
    let pairs = source.groups.iter().filter_map(|(name, id)| Some((name, *id, *merged.groups.get(name.as_str())?)));
    pairs
        .filter(|(name, id, new_id)| id == new_id || may_change((name, *id)))
        .map(|(_, id, new_id)| (id, new_id))
        .collect()
}

fn translate_groups(groups: &[GroupId], ids: &HashMap<GroupId, GroupId>) -> Vec<GroupId> {
    groups.iter().filter_map(|id| ids.get(id).copied()).collect()
}

fn translate_account(account: &Account, ids: &HashMap<GroupId, GroupId>) -> Account {
    let mut account = account.clone();
    let lists =
        account.invitations.iter_mut().filter_map(|invitation| invitation.groups.as_mut()).chain([&mut account.groups]);
    for groups in lists.filter(|groups| **groups != UNKNOWN_GROUPS) {
        *groups = translate_groups(groups, ids);
        groups.sort_unstable();
    }
    account.grants.retain_mut(|grant| ids.get(&grant.group).map(|id| grant.group = *id).is_some());
    account
}
