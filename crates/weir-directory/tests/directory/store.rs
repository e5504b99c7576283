use std::{fs, path::Path};

use weir_directory::*;

use crate::support::*;

const FIXTURE_DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/directory/fixtures/format-1");

fn save_state(path: &Path, name: &str, role: Role) -> (StateDirectory, Identity, Directory) {
    let (state_directory, mut authority) = (StateDirectory::new(path), create_authority());
    authority.rotate_key(create_key(2));
    let identity = create_identity(&authority, name, role);
    let update = sign_contents(&authority, create_contents(), 7).create_update(0, role.into());
    let directory = apply_update(None, role.into(), update).unwrap();
    state_directory.save_identity(&identity).unwrap();
    state_directory.save_directory(&directory).unwrap();
    (state_directory, identity, directory)
}

/// Enrolled nodes keep these files across upgrades, so the fixture must never be regenerated.
#[test]
fn reads_format_1() {
    let state_directory = StateDirectory::new(FIXTURE_DIRECTORY);
    let identity = state_directory.load_identity().unwrap().unwrap();
    let directory = state_directory.load_directory(&identity).unwrap().unwrap();

    assert_eq!((identity.name().as_str(), identity.keys.public_keys()), ("relay-0", identity.credential().keys));
    assert_eq!((directory.version(), directory.admit(&identity.signed_credential, NOW)), (7, Ok(())));
    assert_eq!(directory.authorize(&[OPS], "ssh").unwrap().port, 22);
    assert_eq!(directory.contents().get_minimum_generation("revoked"), 6);
}

/// The files are from the network of `de75b2e` in the fixtures of the `weir` crate, whose script shows its history.
#[test]
fn reserved_names_of_format_1_become_records() {
    let state_directory = StateDirectory::new(format!("{FIXTURE_DIRECTORY}-marks"));
    let directory =
        state_directory.load_directory(&state_directory.load_identity().unwrap().unwrap()).unwrap().unwrap();
    let (contents, bo) = (directory.contents(), parse_name("bo"));
    let names: Vec<_> = contents.identities.iter().map(|(name, _)| name.as_str()).collect();
    assert_eq!(names, ["ada", "bo", "cy", "eve", "gus.whose.name.needs.several.parts@example.com", "hal"]);
    assert_eq!(contents.list_admins(), [parse_name("eve")]);
    assert_eq!([contents.get_name_cutoff(&bo), contents.get_cutoff_generation()], [1_799_529_554_000; 2]);

    // Only its record admits a credential from before the cutoff.
    let dee = state_directory.load_migrated_file::<Identity, migration::Identity>("dee").unwrap().unwrap();
    assert!(dee.credential().generation < contents.get_cutoff_generation());
    assert_eq!(directory.admit(&dee.signed_credential, directory.head().issued_at), Ok(()));
    let unrecorded = Credential { generation: dee.credential().generation + 1, ..dee.credential().clone() };
    let signed = SignedCredential { credential: Signed::new(&create_key(1), unrecorded), key_index: 1 };
    assert_eq!(directory.check_revocation(&signed), Err(AdmissionError::Revoked));
}

#[test]
fn a_directory_of_format_1_is_saved_forwarded_and_updated() {
    let identity = StateDirectory::new(FIXTURE_DIRECTORY).load_identity().unwrap().unwrap();
    let original = StateDirectory::new(FIXTURE_DIRECTORY).load_directory(&identity).unwrap().unwrap();
    let parent = tempfile::tempdir().unwrap();
    let state_directory = StateDirectory::new(parent.path());
    state_directory.save_identity(&identity).and_then(|()| state_directory.save_directory(&original)).unwrap();
    let identity = state_directory.load_identity().unwrap().unwrap();
    let saved = state_directory.load_directory(&identity).unwrap().unwrap();
    assert_eq!((saved.contents(), saved.admit(&identity.signed_credential, NOW)), (original.contents(), Ok(())));

    let (mut authority, mut contents) = (create_authority(), saved.contents().clone());
    authority.rotate_key(create_key(2));
    contents.services.remove(&parse_name("ssh"));
    let next = authority.sign_changes(Some(&saved), &contents, 8, NOW, DIRECTORY_EXPIRY);
    for scope in [Scope::Full, Scope::Public] {
        let bytes = encode(&saved.create_update(6, scope));
        assert_eq!(bytes.windows(7).any(|window| window == b"revoked"), scope == Scope::Full);
        let forwarded = apply_update(None, scope, decode(&bytes).unwrap()).unwrap();
        let updated = apply_update(Some(&forwarded), scope, next.create_update(7, scope)).unwrap();
        assert_eq!((forwarded.is_format_1(), updated.is_format_1()), (true, false));
        assert_eq!(updated.authorize(&[OPS], "ssh"), Err(AccessError::UnknownService));
        for index in 0..bytes.len() {
            let mut altered = bytes.clone();
            altered[index] ^= 1;
            if let Some(Ok(accepted)) = decode(&altered).map(|update| apply_update(None, scope, update)) {
                assert_eq!(accepted.contents(), forwarded.contents(), "byte {index}");
            }
        }
    }
    let fork = sign_contents(&authority, Contents::default(), 8).create_update(0, Scope::Full);
    assert_eq!(apply_update(Some(&saved), Scope::Full, fork).unwrap_err(), DirectoryError::DroppedRevocation);
}

#[test]
fn saved_state_loads_for_each_scope_and_is_owner_only() {
    for (name, role) in [("ada", Role::Client), ("relay-0", Role::Relay)] {
        let parent = tempfile::tempdir().unwrap();
        let path = parent.path().join("new/state");
        assert!(StateDirectory::new(&path).load_identity().unwrap().is_none());
        let (state_directory, identity, directory) = save_state(&path, name, role);

        assert_eq!(encode(&state_directory.load_identity().unwrap().unwrap()), encode(&identity));
        assert_eq!(state_directory.load_directory(&identity).unwrap().unwrap().contents(), directory.contents());
        #[cfg(unix)]
        for entry in fs::read_dir(&path).unwrap() {
            assert_eq!(std::os::unix::fs::MetadataExt::mode(&entry.unwrap().metadata().unwrap()) & 0o777, 0o600);
        }
    }
}

#[test]
fn damaged_files_give_typed_errors() {
    let parent = tempfile::tempdir().unwrap();
    let (state_directory, identity, _) = save_state(parent.path(), "relay-0", Role::Relay);
    let path = parent.path().join("directory");
    let original = fs::read(&path).unwrap();
    let load_bytes = |bytes: &[u8]| {
        fs::write(&path, bytes).unwrap();
        state_directory.load_directory(&identity).unwrap_err()
    };
    for length in 0..original.len() {
        assert!(matches!(load_bytes(&original[..length]), StoreError::Malformed { .. }), "length {length}");
    }
    assert!(matches!(load_bytes(&[&original[..], &[0]].concat()), StoreError::Malformed { .. }));
    assert!(matches!(load_bytes(b"weir\x03"), StoreError::UnsupportedVersion { version: 3, .. }));
    let mut edited = original.clone();
    edited[original.windows(7).position(|window| window == b"revoked").unwrap()] = b'x';
    assert!(matches!(load_bytes(&edited), StoreError::Directory { error: DirectoryError::HashMismatch, .. }));
}

#[cfg(target_os = "linux")]
#[test]
fn full_disk_keeps_no_older_directory() {
    const PATH_VARIABLE: &str = "WEIR_SMALL_FILESYSTEM";
    let Some(path) = std::env::var_os(PATH_VARIABLE) else {
        let mount_point = tempfile::tempdir().unwrap();
        let script = format!(r#"mount -t tmpfs -o size=64k tmpfs "${PATH_VARIABLE}" && exec "$0" full_disk_keeps_no"#);
        let mut command = std::process::Command::new("unshare");
        command.args(["--mount", "sh", "-c", &script]).arg(std::env::current_exe().unwrap());
        let output = command.env(PATH_VARIABLE, mount_point.path()).output().unwrap();
        assert!(output.status.success(), "{output:?}");
        return;
    };
    let (state_directory, identity, _) = save_state(Path::new(&path), "relay-0", Role::Relay);
    fs::write(Path::new(&path).join("filler"), [0; 64 << 10]).unwrap_err();
    let (authority, mut contents) = (create_authority(), create_contents());
    state_directory.replace_directory(&sign_contents(&authority, contents.clone(), 8), Role::Relay).unwrap();
    assert_eq!(state_directory.load_directory(&identity).unwrap().unwrap().version(), 8);

    (0..1000).for_each(|index| contents.identities.insert(parse_name(&format!("user-{index}")), Default::default()));
    let larger = sign_contents(&authority, contents, 9);
    for role in [Role::Connector, Role::Client] {
        state_directory.replace_directory(&larger, role).unwrap_err();
        assert_eq!(state_directory.load_directory(&identity).unwrap().unwrap().version(), 8, "{role}");
    }
    state_directory.replace_directory(&larger, Role::Relay).unwrap_err();
    assert!(state_directory.load_directory(&identity).is_err());
}

#[test]
fn small_change_to_a_large_directory_is_saved_as_a_delta() {
    for (name, role) in [("relay-0", Role::Relay), ("ada", Role::Client)] {
        let (parent, authority, mut contents) = (tempfile::tempdir().unwrap(), create_authority(), create_contents());
        let (state_directory, identity) = (StateDirectory::new(parent.path()), create_identity(&authority, name, role));
        let service = contents.services.get("ssh").unwrap().clone();
        (0..4000).for_each(|index| contents.services.insert(parse_name(&format!("service-{index}")), service.clone()));
        let mut signed = sign_contents(&authority, contents.clone(), 1);
        let select_scope = |it: &Directory| apply_update(None, role.into(), it.create_update(0, role.into())).unwrap();
        let (first, mut writer) = (select_scope(&signed), DirectoryWriter::new(state_directory.clone(), role));
        let mut save_and_check = |signed: &Directory, has_delta: bool| {
            let expected = select_scope(signed);
            writer.save_directory(&expected).unwrap();
            let actual = state_directory.load_directory(&identity).unwrap().unwrap();
            assert_eq!((actual.head(), actual.contents()), (expected.head(), expected.contents()));
            assert_eq!(parent.path().join("directory-delta").exists(), has_delta, "version {}", signed.version());
        };
        let mut remove_services = |range: std::ops::Range<u32>| {
            let mut contents = signed.contents().clone();
            range.for_each(|index| contents.services.remove(&parse_name(&format!("service-{index}"))));
            signed = sign_contents(&authority, contents, signed.version() + 1);
            signed.clone()
        };
        save_and_check(&first, false);
        save_and_check(&remove_services(0..1), true);
        save_and_check(&remove_services(1..2), true);
        let stale_delta = fs::read(parent.path().join("directory-delta")).unwrap();
        save_and_check(&remove_services(2..500), false);

        // A crash can leave the delta of the previous base.
        fs::write(parent.path().join("directory-delta"), stale_delta).unwrap();
        assert_eq!(state_directory.load_directory(&identity).unwrap().unwrap().version(), 4);
        fs::write(parent.path().join("directory-delta"), "damaged").unwrap();
        state_directory.load_directory(&identity).unwrap_err();

        // Another writer replaces the base, and then another branch replaces the directory.
        state_directory.save_directory(&first).unwrap();
        save_and_check(&remove_services(500..501), false);
        let mut fork = first.contents().clone();
        fork.services.remove(&parse_name("ssh"));
        save_and_check(&sign_contents(&authority, fork, 9), false);
    }
}
