use std::{collections::BTreeSet, sync::LazyLock};

use proptest::{collection::vec, prelude::*};
use weir_directory::*;

use crate::support::*;

#[derive(Debug, Clone)]
enum Edit {
    SetService(u8, Option<u16>),
    Revoke(u8),
    Regroup(u8, u32),
}

fn generate_history() -> impl Strategy<Value = Vec<Vec<Edit>>> {
    let edit = prop_oneof![
        (0..5u8, proptest::option::of(0..3u16)).prop_map(|(index, port)| Edit::SetService(index, port)),
        (0..3u8).prop_map(Edit::Revoke),
        (0..3u8, 0..3u32).prop_map(|(index, group)| Edit::Regroup(index, group)),
    ];
    vec(vec(edit, 0..4), 1..6)
}

/// Returns `base`, followed by one directory for each list of edits, with versions from `first_version`.
fn sign_history(base: &Directory, first_version: u64, history: &[Vec<Edit>]) -> Vec<Directory> {
    let mut directories = vec![base.clone()];
    for (edits, version) in history.iter().zip(first_version..) {
        let mut contents = directories.last().unwrap().contents().clone();
        edits.iter().for_each(|edit| apply_edit(&mut contents, edit, version));
        directories.push(create_authority().sign_changes(
            directories.last(),
            &contents,
            version,
            NOW,
            DIRECTORY_EXPIRY,
        ));
    }
    directories
}

fn apply_edit(contents: &mut Contents, edit: &Edit, version: u64) {
    let (Edit::SetService(index, _) | Edit::Revoke(index) | Edit::Regroup(index, _)) = edit;
    let name = parse_name(&format!("entry-{index}"));
    let minimum_generation = contents.get_minimum_generation(name.as_str());
    match *edit {
        Edit::SetService(_, None) => contents.services.remove(&name),
        Edit::SetService(_, Some(port)) => {
            let hosts = (0..port % 3).map(|index| format!("host-{index}.example:{port}").parse().unwrap()).collect();
            contents.services.insert(name, Service { hosts, ..Service::new(parse_name("york"), port, Vec::new()) });
        }
        Edit::Revoke(_) => {
            contents.identities.insert(name, IdentityOverride { minimum_generation: version, groups: None })
        }
        Edit::Regroup(_, group) => {
            contents
                .identities
                .insert(name, IdentityOverride { minimum_generation, groups: Some(vec![GroupId(group)]) });
        }
    }
}

fn create_base() -> Directory {
    sign_contents(&create_authority(), create_contents(), 1)
}

static LARGE_DIRECTORY: LazyLock<Directory> = LazyLock::new(|| {
    let mut contents = create_contents();
    (0..2000).for_each(|index| contents.identities.insert(parse_name(&format!("user-{index}")), Default::default()));
    sign_contents(&create_authority(), contents, 1)
});

fn assert_delta_applies(held: &Directory, newest: &Directory) {
    for scope in [Scope::Full, Scope::Public] {
        let held = apply_update(None, scope, held.create_update(0, scope)).unwrap();
        let delta = decode(&encode(&newest.create_update(held.version(), scope))).unwrap();
        let mut expected = newest.contents().clone();
        if scope == Scope::Public {
            expected.identities = Table::default();
        }
        assert_eq!(apply_update(Some(&held), scope, delta).unwrap().contents(), &expected);
    }
}

proptest! {
    #![proptest_config(create_proptest_config())]

    #[test]
    fn delta_from_any_ancestor_gives_the_newest_directory(history in generate_history()) {
        let directories = sign_history(&create_base(), 2, &history);
        let (newest, ancestors) = directories.split_last().unwrap();
        for ancestor in ancestors {
            assert_delta_applies(ancestor, newest);
        }
    }

    /// Large tables share subtrees, which a comparison skips.
    #[test]
    fn delta_of_a_large_table_has_exactly_its_edits(indexes in vec(vec(0..2500usize, 0..40), 1..4)) {
        let mut directory = LARGE_DIRECTORY.clone();
        for (indexes, version) in indexes.iter().zip(2..) {
            let mut contents = directory.contents().clone();
            for index in indexes {
                let entry = IdentityOverride { minimum_generation: version, groups: None };
                contents.identities.insert(parse_name(&format!("user-{index}")), entry);
            }
            let next = create_authority().sign_changes(Some(&directory), &contents, version, NOW, NOW);
            let mut delta = next.create_delta(&directory);
            prop_assert_eq!(encode(&delta), encode(&next.create_update(directory.version(), Scope::Full)));
            directory = apply_update(Some(&directory), Scope::Full, delta.clone()).unwrap();
            prop_assert_eq!(delta.replace_records(Vec::new()).len(), BTreeSet::from_iter(indexes).len());
        }
    }

    #[test]
    fn merges_in_any_order_keep_revocations_and_are_reachable_from_each_branch(
        lost_history in generate_history(),
        restored_history in generate_history(),
        upload_order in Just((0..6usize).collect::<Vec<_>>()).prop_shuffle(),
    ) {
        let lost = sign_history(&create_base(), 10, &lost_history);
        let restored = sign_history(&create_base(), 20, &restored_history);
        let mut current = restored.last().unwrap().clone();
        let mut holders = restored.clone();
        for (upload, version) in upload_order.iter().filter_map(|index| lost.get(*index)).zip(30..) {
            let mut contents = current.contents().clone();
            contents.keep_revocations(upload.contents());
            contents.restamp_differences(upload.contents());
            holders.extend([upload.clone(), current]);
            current = sign_contents(&create_authority(), contents, version);
        }
        // Applying a delta also checks that it drops none of the holder's revocations.
        holders.iter().for_each(|held| assert_delta_applies(held, &current));
    }

    #[test]
    fn corrupted_update_is_refused_or_unchanged(
        corruptions in vec((any::<prop::sample::Index>(), any::<u8>()), 1..4),
        truncated_count in prop_oneof![4 => Just(0), 1 => 1..50usize],
    ) {
        let directory = create_base();
        let mut bytes = encode(&directory.create_update(0, Scope::Full));
        corruptions.iter().for_each(|(index, byte)| *index.get_mut(&mut bytes) = *byte);
        bytes.truncate(bytes.len() - truncated_count);
        if let Some(Ok(accepted)) = decode(&bytes).map(|update| apply_update(None, Scope::Full, update)) {
            prop_assert_eq!((accepted.head(), accepted.contents()), (directory.head(), directory.contents()));
        }
    }

    #[test]
    fn arbitrary_bytes_never_decode_to_something_trusted(bytes in vec(prop_oneof![0..3u8, any::<u8>()], 0..400)) {
        let (authority, directory) = (create_authority(), create_base());
        for length in 0..=bytes.len() {
            let bytes = &bytes[..length];
            prop_assert!(decode(bytes).is_none_or(|update| apply_update(None, Scope::Full, update).is_err()));
            prop_assert!(decode(bytes).is_none_or(|signed| directory.admit(&signed, NOW).is_err()));
            prop_assert!(decode::<KeyChain>(bytes).is_none_or(|chain| !chain.extends(authority.chain())));
        }
    }
}

#[test]
fn no_bit_of_an_update_can_change_the_directory() {
    let directory = create_base();
    let bytes = encode(&directory.create_update(0, Scope::Full));
    for bit in 0..8 * bytes.len() {
        let mut altered = bytes.clone();
        altered[bit / 8] ^= 1 << (bit % 8);
        if let Some(Ok(accepted)) = decode(&altered).map(|update| apply_update(None, Scope::Full, update)) {
            assert_eq!((accepted.head(), accepted.contents()), (directory.head(), directory.contents()), "bit {bit}");
        }
    }
}

#[test]
fn refuses_old_versions_gaps_and_missing_tables() {
    let directories = sign_history(&create_base(), 2, &[vec![Edit::Revoke(0)], vec![Edit::Revoke(1)]]);
    let get_error = |held: usize, offered: usize, base_version, scope| {
        apply_update(Some(&directories[held]), Scope::Full, directories[offered].create_update(base_version, scope))
            .unwrap_err()
    };
    assert_eq!(get_error(1, 0, 0, Scope::Full), DirectoryError::NotNewer { offered: 1, current: 2 });
    assert_eq!(get_error(1, 1, 0, Scope::Full), DirectoryError::NotNewer { offered: 2, current: 2 });
    assert_eq!(get_error(0, 2, 2, Scope::Full), DirectoryError::MissingBase { base: 2, current: 1 });
    assert_eq!(get_error(0, 2, 1, Scope::Public), DirectoryError::HashMismatch);

    let fork = sign_contents(&create_authority(), create_contents(), 9).create_update(0, Scope::Full);
    assert_eq!(apply_update(Some(&directories[1]), Scope::Full, fork).unwrap_err(), DirectoryError::DroppedRevocation);
}

#[test]
fn verified_directory_replaces_only_an_older_one_whose_keys_and_revocations_it_has() {
    let (base, mut rotated) = (create_base(), create_authority());
    rotated.rotate_key(create_key(2));
    let sign_version = |authority: &Authority, version| sign_contents(authority, create_contents(), version);
    let (current, fork) = (sign_version(&rotated, 2), sign_contents(&rotated, Contents::default(), 3));
    assert_eq!(current.check_successor_of(&base), Ok(()));
    assert_eq!(current.check_successor_of(&current), Err(DirectoryError::NotNewer { offered: 2, current: 2 }));
    assert_eq!(
        sign_version(&create_authority(), 3).check_successor_of(&current),
        Err(DirectoryError::InvalidSignature)
    );
    assert_eq!(fork.check_successor_of(&current), Err(DirectoryError::DroppedRevocation));
}

#[test]
fn public_update_names_no_identity() {
    let contains_name =
        |scope| encode(&create_base().create_update(0, scope)).windows(7).any(|window| window == b"revoked");
    assert_eq!((contains_name(Scope::Full), contains_name(Scope::Public)), (true, false));
}

#[test]
fn follows_rotations_and_then_refuses_older_keys_and_other_branches() {
    let create_rotated = |seeds: &[u8]| {
        let mut authority = create_authority();
        seeds.iter().for_each(|seed| authority.rotate_key(create_key(*seed)));
        authority
    };
    let create_update =
        |authority, version| sign_contents(&authority, create_contents(), version).create_update(0, Scope::Full);
    let held = apply_update(Some(&create_base()), Scope::Full, create_update(create_rotated(&[2, 3]), 2)).unwrap();
    assert_eq!(held.head().chain.newest_key(), create_key(3).verifying_key());

    let foreign = Authority::new(create_key(9), Vec::new());
    for authority in [create_rotated(&[]), create_rotated(&[2]), create_rotated(&[2, 4, 5]), foreign] {
        let result = apply_update(Some(&held), Scope::Full, create_update(authority, 3));
        assert_eq!(result.unwrap_err(), DirectoryError::InvalidSignature);
    }
}
