//! Merges another branch of the directory into the stored one, field by field.
//!
//! The result is what the commands of both branches would have given in the order of their versions, except that a
//! topology file removes no group or node that its branch did not know. Where the order cannot be told, access stays
//! withdrawn.

use std::collections::{BTreeMap, HashMap};

use weir_directory::{Connector, Contents, GroupId, IdentityOverride, Name, PublicKeys, Relay, Table};

use crate::{
    database::delete_rows,
    edit_versions::{EditVersions, Field},
    error::Error,
    identities::{GroupNames, is_active_technician},
    records::{
        Invitation, Kind, Record, UNKNOWN_GROUPS, load_records, load_technician_generations, save_lost_enrollments,
        save_records,
    },
    snapshot::{Snapshot, remove_private_entries},
    transaction::Transaction,
};

pub(crate) struct Merge<'a, 'b> {
    pub transaction: &'a mut Transaction<'b>,
    /// Those of `own`. The other branch has only the versions of its entries.
    pub versions: &'a EditVersions,
    pub own: &'a Snapshot,
    pub other: &'a Snapshot,
}

/// The id that replaces another id of the same group.
struct GroupAlias {
    id: GroupId,
    /// The version up to which the group's memberships were deleted, if they were.
    removal_version: Option<u64>,
}

impl<'a> Merge<'a, '_> {
    /// Sets every entry of `merged`, the transaction's controller addresses, and the groups in the identity tables.
    pub async fn merge_fields(mut self, merged: &mut Contents) -> Result<(), Error> {
        if self.adopt_if_later(Field::Controllers, self.own.directory.version(), self.other.directory.version()) {
            self.transaction.authority.controllers = self.other.directory.head().controllers.clone();
        }
        let aliases = self.merge_groups(merged).await?;
        self.merge_nodes(merged);
        self.merge_services(merged);
        let published = merged.identities.clone();
        self.add_private_entries(merged);
        self.merge_identities(merged, &aliases).await?;
        self.apply_marks_to_revoked_names().await?;
        self.apply_cutoff(merged, self.own, self.other).await?;
        self.apply_cutoff(merged, self.other, self.own).await?;
        self.replace_group_ids(merged, &aliases).await?;
        merged.preserve_cutoff(&self.own.contents);
        merged.preserve_cutoff(&self.other.contents);
        self.delete_refused_enrollments(merged).await?;
        remove_private_entries(merged, published);
        Ok(())
    }

    /// Adds the names that have only a record. Where the branches differ, nodes must enforce the result, so it is an edit.
    fn add_private_entries(&self, merged: &mut Contents) {
        for (branch, other) in [(self.own, self.other), (self.other, self.own)] {
            for (name, entry) in branch.enrollments.iter() {
                if merged.identities.get(name.as_str()).is_none()
                    && other.enrollments.get(name.as_str()).is_none_or(|other| other == entry)
                {
                    merged.identities.insert_with_version(name.clone(), branch.directory.version(), entry.clone());
                }
            }
        }
    }

    /// Returns whether the other branch set `field` last, and if so records its version.
    fn adopt_if_later(&mut self, field: Field<'_>, own_entry_version: u64, other_version: u64) -> bool {
        let is_later = other_version > self.versions.get_version(field, own_entry_version);
        if is_later {
            self.transaction.record_merged_edit(field, other_version);
        }
        is_later
    }

    /// Returns the later value of each name, with the contents that it comes from. The other branch's entries up to
    /// `minimum_version` are outdated.
    fn select_later_values<V: Clone + PartialEq + 'a>(
        &mut self,
        get_table: fn(&Contents) -> &Table<V>,
        create_field: fn(&'a Name) -> Field<'a>,
        minimum_version: u64,
    ) -> BTreeMap<Name, (V, &'a Contents)> {
        let (own, other) = (&self.own.contents, &self.other.contents);
        let mut values: BTreeMap<_, _> =
            get_table(own).iter().map(|(name, value)| (name.clone(), (value.clone(), own))).collect();
        for (name, version, value) in get_table(other).iter_differences(get_table(own)) {
            if version > minimum_version
                && self.adopt_if_later(create_field(name), get_table(own).get_version(name), version)
            {
                match value {
                    Some(value) => values.insert(name.clone(), (value.clone(), other)),
                    None => values.remove(name),
                };
            }
        }
        values
    }

    /// Returns an alias for each id that loses against another id of its group.
    async fn merge_groups(&mut self, merged: &mut Contents) -> Result<HashMap<GroupId, GroupAlias>, Error> {
        let (own, other) = (&self.own.contents.groups, &self.other.contents.groups);
        let mut groups = drop_sources(self.select_later_values(|it| &it.groups, Field::Group, 0));
        let mut aliases = HashMap::new();
        for (name, version, other_id) in other.iter_differences(own) {
            let is_new_id = match other_id {
                Some(id) => self.transaction.reserve_group_id(*id).await?,
                None => false,
            };
            let is_later = self.adopt_if_later(Field::GroupId(name), own.get_version(name), version);
            let Some(&own_id) = own.get(name.as_str()) else { continue };
            let Some(id) = groups.get_mut(name) else { continue };
            let is_created_later = self.versions.get_version(Field::GroupCreation(name), 0) > version;
            *id = match other_id {
                Some(&other_id) if other_id == own_id => own_id,
                Some(&other_id)
                    if is_later && is_first_topology(&self.other.contents, version) && !is_created_later =>
                {
                    aliases.insert(other_id, GroupAlias { id: own_id, removal_version: None });
                    own_id
                }
                Some(&other_id) if is_later && is_new_id => other_id,
                // The removal deleted the memberships, and a later file has declared the group again.
                None if is_later && !is_created_later => self.transaction.allocate_group_id().await?,
                _ => own_id,
            };
            if *id != own_id {
                aliases.insert(own_id, GroupAlias { id: *id, removal_version: (!is_created_later).then_some(version) });
                self.transaction.record_merged_edit(Field::GroupCreation(name), version);
            }
        }
        merged.groups.replace_all(groups);
        Ok(aliases)
    }

    fn merge_nodes(&mut self, merged: &mut Contents) {
        let mut relays = drop_sources(self.select_later_values(|it| &it.relays, Field::Relay, 0));
        for (name, Relay { keys, .. }) in &mut relays {
            *keys =
                self.select_keys(name, |it| (it.relays.get_version(name), it.relays.get(name.as_str())?.keys).into());
        }
        let mut connectors = drop_sources(self.select_later_values(|it| &it.connectors, Field::Connector, 0));
        for (name, Connector { keys, .. }) in &mut connectors {
            *keys = self.select_keys(name, |it| {
                (it.connectors.get_version(name), it.connectors.get(name.as_str())?.keys).into()
            });
        }
        // The branches may have given one name different roles.
        relays.retain(|name, relay| relay.keys.is_some() || connectors.get(name).is_none_or(|it| it.keys.is_none()));
        connectors.retain(|name, _| !relays.contains_key(name));
        merged.relays.replace_all(relays);
        merged.connectors.replace_all(connectors);
    }

    /// The branch with the node's latest enrollment or revocation has its keys. Earlier releases published no generation
    /// for a first enrollment. `get_entry` returns the version and the keys of the node's entry.
    fn select_keys(
        &self,
        name: &Name,
        get_entry: impl Fn(&Contents) -> Option<(u64, Option<PublicKeys>)>,
    ) -> Option<PublicKeys> {
        let candidates = [&self.other.contents, &self.own.contents].map(|contents| {
            let (version, keys) = get_entry(contents).unwrap_or_default();
            ((contents.get_minimum_generation(name.as_str()), keys.is_some(), version), keys)
        });
        candidates.into_iter().max_by_key(|(rank, _)| *rank)?.1
    }

    /// Also sets the settings, and the regions and sites, which include those of the merged nodes and services.
    fn merge_services(&mut self, merged: &mut Contents) {
        let applied_version = self.versions.get_version(Field::Topology, 0);
        let mut services = self.select_later_values(|it| &it.services, Field::Service, applied_version);
        for (service, source) in services.values_mut() {
            let names = GroupNames::new(source).get_names(&service.allowed_groups);
            service.allowed_groups =
                names.iter().filter_map(|name| merged.groups.get(name.as_str()).copied()).collect();
        }
        merged.services.replace_all(drop_sources(services));
        let settings = self.select_later_values(|it| &it.settings, Field::Settings, applied_version);
        merged.settings.replace_all(drop_sources(settings));

        let mut regions = drop_sources(self.select_later_values(|it| &it.regions, Field::Region, applied_version));
        regions.extend(merged.relays.iter().map(|(_, relay)| (relay.region.clone(), ())));
        merged.regions.replace_all(regions);
        let mut sites = drop_sources(self.select_later_values(|it| &it.sites, Field::Site, applied_version));
        sites.extend(merged.connectors.iter().map(|(_, connector)| (connector.site.clone(), ())));
        sites.extend(merged.services.iter().map(|(_, service)| (service.site.clone(), ())));
        merged.sites.replace_all(sites);
    }

    async fn merge_identities(
        &mut self,
        merged: &mut Contents,
        aliases: &HashMap<GroupId, GroupAlias>,
    ) -> Result<(), Error> {
        let (own, other) = (&self.own.contents.identities, &self.other.contents.identities);
        let names: Vec<_> = other.iter_differences(own).map(|(name, ..)| name.clone()).collect();
        let (mut records, mut edited) = (load_records(self.transaction.connection(), Some(&names)).await?, Vec::new());
        let mut lost_enrollments = Vec::new();
        for (name, version, identity) in other.iter_differences(own) {
            let (record, Some(identity)) = (records.remove(name).unwrap_or_default(), identity) else { continue };
            let later_token = self.find_token_with_later_groups(name, &record, version).cloned();
            let is_token_used = later_token
                .as_ref()
                .zip(record.enrollment.as_ref())
                .is_some_and(|(token, enrollment)| token.subject.generation == enrollment.subject.generation);
            // A later invitation replaces the groups of the other branch's token, but not those of its credential.
            let is_credential = identity.groups.is_some()
                && identity.minimum_generation >= self.own.contents.get_minimum_generation(name.as_str()).max(1);
            let is_later = !is_token_used
                && (is_credential || version > self.versions.get_version(Field::InvitedGroups(name), 0))
                && self.adopt_if_later(Field::Memberships(name), own.get_version(name), version);
            let (entry, groups) = self.merge_identity(name, &record, identity, version, is_later, aliases);
            if let Some(generation) = record.find_unrecorded_generation(Some(&entry))
                && generation > self.own.contents.get_minimum_generation(name.as_str())
                && record.has_token_after(generation)
            {
                lost_enrollments.push((name.clone(), generation));
            }
            merged.identities.insert(name.clone(), entry);
            if let Some(groups) = groups
                && record.get_newest_subject().is_some_and(|subject| subject.kind == Kind::Technician)
            {
                let mut record = record.with_groups(groups);
                record.invitation = later_token.or(record.invitation);
                edited.push(record);
            }
        }
        save_lost_enrollments(self.transaction.connection(), &lost_enrollments).await?;
        save_records(self.transaction.connection(), edited).await
    }

    /// A revocation ends a mark, and leaves the marked groups in the rows. This does so for marks that it could not know.
    async fn apply_marks_to_revoked_names(&mut self) -> Result<(), Error> {
        let (own, other) = (&self.own.contents, &self.other.contents);
        let has_new_mark = |(name, _, entry): &(&Name, u64, Option<&IdentityOverride>)| {
            entry.is_some_and(|it| it.groups.is_none())
                && other.find_token_groups_mark(name) > Some(own.get_token_groups_generation(name))
        };
        let revocations = own.identities.iter_differences(&other.identities).filter(has_new_mark);
        let names: Vec<_> = revocations.map(|(name, ..)| name.clone()).collect();
        let mut edited = Vec::new();
        for (name, record) in load_records(self.transaction.connection(), Some(&names)).await? {
            // A mark does not apply to an enrollment, and the other branch's entry may be older than that.
            if !record.has_credential(other.identities.get(name.as_str())) {
                edited.extend(record.adopt_reissue_groups(self.other, other, &name));
            }
        }
        save_records(self.transaction.connection(), edited).await
    }

    /// Returns the name's token if an admin gave it its groups after `other_version`.
    fn find_token_with_later_groups<'r>(
        &self,
        name: &Name,
        record: &'r Record,
        other_version: u64,
    ) -> Option<&'r Invitation> {
        let generation = self.versions.get_version(Field::TokenGroups(name), 0);
        let is_invited_later = self.versions.get_version(Field::InvitedGroups(name), 0) > other_version;
        let is_later = |row: &&Invitation| row.subject.generation == generation && generation > other_version;
        record.invitation.as_ref().filter(|row| is_invited_later || is_later(row))
    }

    /// Returns the name's entry, and the groups that its rows must get. `other` has the version `other_version`, and
    /// `is_later` says whether that follows the last command for this name alone.
    fn merge_identity(
        &self,
        name: &Name,
        record: &Record,
        other: &'a IdentityOverride,
        other_version: u64,
        is_later: bool,
        aliases: &HashMap<GroupId, GroupAlias>,
    ) -> (IdentityOverride, Option<&'a [GroupId]>) {
        let own = self.own.contents.identities.get(name.as_str());
        let own_generation = own.map_or(0, |own| own.minimum_generation);
        let minimum_generation = own_generation.max(other.minimum_generation);
        let Some(other_groups) = other.groups.as_deref() else {
            return self.merge_revocation(name, record, other, other_version, is_later);
        };
        if [self.own, self.other]
            .iter()
            .any(|it| Kind::find_in_identities(&it.contents, name.as_str()) == Some(Kind::Admin))
        {
            return (own.filter(|_| own_generation > other.minimum_generation).unwrap_or(other).clone(), None);
        }
        // Each branch has accepted the same token, and the directory cannot tell the two credentials apart.
        if own_generation == other.minimum_generation
            && other_version < self.versions.get_version(Field::Enrollment(name), 0)
        {
            return (
                IdentityOverride { minimum_generation: minimum_generation + 1, groups: None },
                is_later.then_some(other_groups),
            );
        }
        if let Some(revocation) = own.filter(|own| own.groups.is_none() && own_generation > other.minimum_generation) {
            return (revocation.clone(), is_later.then_some(other_groups));
        }
        // An entry keeps the id of a deleted group, which an alias could turn into that of its successor.
        let is_current = |id: &GroupId| self.other.contents.groups.iter().any(|(_, it)| it == id);
        let current_ids = other_groups.iter().copied().filter(|id| !aliases.contains_key(id) || is_current(id));
        if is_later && other_version > self.versions.get_version(Field::Staff, 0) {
            let is_changed = record.get_groups(own) != Some(other_groups);
            return (
                IdentityOverride { minimum_generation, groups: Some(current_ids.collect()) },
                is_changed.then_some(other_groups),
            );
        }
        // A name that a later staff list lacks loses its groups. Only `sync` revokes, since it limits the revocations.
        let staff_version = self.versions.get_version(Field::Staff, 0).max(1);
        let is_listed = |group| {
            self.versions.get_version(Field::ListedGroup { name, group }, 0) == staff_version
                && self.versions.get_version(Field::GroupCreation(group), 0) < staff_version
        };
        let memberships_version = self.versions.get_version(Field::Memberships(name), 0).max(staff_version);
        let has_token_groups = !record.has_credential(own)
            && self.versions.get_version(Field::InvitedGroups(name), 0) > memberships_version;
        let groups = match record.get_groups(own).filter(|_| is_active_technician(&self.own.contents, name, record)) {
            // The entry applies to any earlier credential, to which an unused token adds no group.
            Some(groups) if has_token_groups => {
                let own_groups = own.and_then(|own| own.groups.as_deref()).unwrap_or_default();
                let latest_groups = if memberships_version > other_version { own_groups } else { groups };
                let resolve_alias = |id: &GroupId| aliases.get(id).map_or(*id, |alias| alias.id);
                let is_in_other = |id: &GroupId| current_ids.clone().any(|it| resolve_alias(&it) == resolve_alias(id));
                latest_groups.iter().copied().filter(|id| is_in_other(id) || !groups.contains(id)).collect()
            }
            Some(groups) => groups.to_vec(),
            None => self.own.contents.groups.iter().filter(|(group, _)| is_listed(group)).map(|(_, id)| *id).collect(),
        };
        (IdentityOverride { minimum_generation, groups: Some(groups) }, None)
    }

    /// Like [`Self::merge_identity`], for an entry `other` without groups.
    fn merge_revocation(
        &self,
        name: &Name,
        record: &Record,
        other: &IdentityOverride,
        other_version: u64,
        is_later: bool,
    ) -> (IdentityOverride, Option<&'a [GroupId]>) {
        let own = self.own.contents.identities.get(name.as_str());
        let own_generation = own.map_or(0, |own| own.minimum_generation);
        let minimum_generation = own_generation.max(other.minimum_generation);
        let is_enrolled = record.enrollment.as_ref().is_some_and(|row| row.subject.generation >= minimum_generation);
        let groups = own.and_then(|own| own.groups.clone());
        let groups = groups.filter(|_| is_enrolled || own_generation == minimum_generation);
        let is_new = minimum_generation > own_generation
            || (own != Some(other)
                && self.versions.is_tracked(other_version)
                && other_version != self.versions.get_version(Field::Revocation(name), 0));
        let is_technician = record.get_newest_subject().is_some_and(|subject| subject.kind == Kind::Technician);
        if !is_new || !is_technician {
            return (IdentityOverride { minimum_generation, groups }, None);
        }
        // A revocation does not publish the groups, which may have changed before it. A later token with other groups
        // than the name's got them from an admin.
        let token = record.invitation.as_ref();
        let has_later_groups = token.is_some_and(|row| {
            row.subject.generation > other_version && record.get_groups(own) != Some(&row.subject.groups)
        });
        let forgotten = (is_later && !has_later_groups).then_some(UNKNOWN_GROUPS);
        let entry = match token.filter(|row| !row.is_replacement && row.subject.generation >= minimum_generation) {
            // A token that was issued without `--re-enroll` or `--reinstate` does not undo a revocation.
            Some(row) => IdentityOverride { minimum_generation: row.subject.generation + 1, groups: None },
            None => {
                IdentityOverride { minimum_generation, groups: groups.map(|it| forgotten.map_or(it, <[_]>::to_vec)) }
            }
        };
        (entry, forgotten)
    }

    /// Keeps the enrollments that only `branch` has from regaining the access that the cutoff of `source` has ended.
    async fn apply_cutoff(&mut self, merged: &mut Contents, source: &Snapshot, branch: &Snapshot) -> Result<(), Error> {
        let (source, branch) = (&source.contents, &branch.contents);
        let is_cut_off = |(name, version, _): &(&Name, u64, _)| {
            let generation = merged.get_minimum_generation(name.as_str());
            // An entry from after the cutoff is a later command, as it is in every descendant of `source`.
            Kind::find_in_identities(merged, name.as_str()) == Some(Kind::Technician)
                && generation > source.get_minimum_generation(name.as_str())
                && generation.max(self.versions.resolve_merge(*version)) < source.get_name_cutoff(name)
        };
        let entries = branch.identities.iter_differences(&source.identities).filter(is_cut_off);
        let names: Vec<_> = entries.map(|(name, ..)| name.clone()).collect();
        let records = load_records(self.transaction.connection(), Some(&names)).await?;
        for name in names {
            let (cutoff, generation) = (source.get_name_cutoff(&name), merged.get_minimum_generation(name.as_str()));
            let is_invited_again = Kind::find_in_identities(source, name.as_str()).is_some()
                || records.get(&name).is_some_and(|it| it.has_token_after(cutoff - 1));
            let has_later_groups = [Field::Memberships(&name), Field::Staff]
                .into_iter()
                .any(|field| self.versions.get_version(field, 0) >= cutoff);
            // Removing the groups is not enough, because a later staff list would give them to this credential.
            if is_invited_again || !has_later_groups {
                merged.identities.insert(name, IdentityOverride { minimum_generation: generation + 1, groups: None });
            }
        }
        Ok(())
    }

    /// Deletes the rows of the enrollments that the other branch has cut off, to which `sync` would give a record.
    async fn delete_refused_enrollments(&mut self, merged: &Contents) -> Result<(), Error> {
        if self.other.contents.get_cutoff_generation() <= self.own.contents.get_cutoff_generation() {
            return Ok(());
        }
        let mut rows = load_technician_generations(self.transaction.connection()).await?;
        rows.retain(|(name, generation)| {
            self.own.enrollments.get(name.as_str()).is_none_or(|record| record.minimum_generation != *generation)
                && (merged.get_minimum_generation(name.as_str())..merged.get_name_cutoff(name)).contains(generation)
        });
        let names: Vec<_> = rows.into_iter().map(|(name, _)| name).collect();
        delete_rows(self.transaction.connection(), "enrollments", &names).await
    }

    /// Moves the members of each key of `aliases` to its value.
    async fn replace_group_ids(
        &mut self,
        merged: &mut Contents,
        aliases: &HashMap<GroupId, GroupAlias>,
    ) -> Result<(), Error> {
        if aliases.is_empty() {
            return Ok(());
        }
        let replace_ids = |name: &Name, groups: &mut Vec<GroupId>| {
            let fields = [Field::Memberships(name), Field::InvitedGroups(name), Field::Staff];
            let version = fields.map(|field| self.versions.get_version(field, 0));
            let mut has_alias = false;
            for id in groups.iter_mut() {
                if let Some(alias) = aliases.get(id).filter(|alias| alias.removal_version < version.into_iter().max()) {
                    (*id, has_alias) = (alias.id, true);
                }
            }
            groups.sort_unstable();
            has_alias
        };
        for (name, identity) in merged.identities.clone().iter() {
            let mut identity = identity.clone();
            if identity.groups.as_mut().is_some_and(|groups| replace_ids(name, groups)) {
                merged.identities.insert(name.clone(), identity);
            }
        }
        let mut edited = Vec::new();
        for (name, mut record) in load_records(self.transaction.connection(), None).await? {
            let mut has_alias =
                record.invitation.as_mut().is_some_and(|row| replace_ids(&name, &mut row.subject.groups));
            if let Some(row) = &mut record.enrollment
                && replace_ids(&name, &mut row.subject.groups)
            {
                has_alias = true;
                // The credential has the previous id.
                let mut identity = merged.identities.get(name.as_str()).cloned().unwrap_or_default();
                if !row.subject.is_revoked(merged) {
                    identity.groups.get_or_insert_with(|| row.subject.groups.clone());
                    merged.identities.insert(name, identity);
                }
            }
            edited.extend(has_alias.then_some(record));
        }
        save_records(self.transaction.connection(), edited).await
    }
}

/// Returns the lowest version of `other` with which a merge compares the edits of a technician.
pub(crate) fn find_first_difference(own: &Contents, other: &Contents) -> Option<u64> {
    let groups = other.groups.iter_differences(&own.groups).map(|(_, version, _)| version);
    groups.chain(other.find_first_generation_change(own)).min()
}

/// Returns whether `contents` got their first topology at `version`, as those of a database that started empty do. That
/// topology cannot have followed the removal of a group.
fn is_first_topology(contents: &Contents, version: u64) -> bool {
    fn has_earlier_entry<V: Clone + PartialEq>(table: &Table<V>, first_version: u64) -> bool {
        let is_earlier = |(_, version, value): (_, u64, Option<&V>)| (version, value.is_some()) < (first_version, true);
        table.iter_differences(&Table::default()).any(is_earlier)
    }
    !(has_earlier_entry(&contents.regions, version)
        || has_earlier_entry(&contents.sites, version)
        || has_earlier_entry(&contents.groups, version))
}

fn drop_sources<V>(values: BTreeMap<Name, (V, &Contents)>) -> BTreeMap<Name, V> {
    values.into_iter().map(|(name, (value, _))| (name, value)).collect()
}
