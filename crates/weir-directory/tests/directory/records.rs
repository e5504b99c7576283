//! What a node does with the additions of a later release, which these tests sign by the text of the protocol.

use std::time::Duration;

use aws_lc_rs::digest::{SHA256, digest};
use serde::Serialize;
use weir_directory::*;

use crate::support::*;

type Records = Vec<(u64, Record)>;

fn compute_hash(value: &(impl Serialize + ?Sized)) -> [u8; 32] {
    hash_bytes(&encode(value))
}

fn hash_bytes(bytes: &[u8]) -> [u8; 32] {
    digest(&SHA256, bytes).as_ref().try_into().unwrap()
}

/// `leaves` are paths and hashes, in order.
fn hash_subtree(leaves: &[([u8; 32], [u8; 32])], depth: usize) -> [u8; 32] {
    if leaves.len() <= 32 {
        return hash_bytes(&[2].into_iter().chain(leaves.iter().flat_map(|(_, hash)| *hash)).collect::<Vec<_>>());
    }
    let (left, right): (Vec<_>, Vec<_>) = leaves.iter().partition(|(path, _)| path[depth / 8] << (depth % 8) < 0x80);
    compute_hash(&(1u8, hash_subtree(&left, depth + 1), hash_subtree(&right, depth + 1)))
}

fn hash_records(records: &Records, parity: u16) -> [u8; 32] {
    let selected = records.iter().filter(|(_, record)| record.kind % 2 == parity);
    let mut leaves: Vec<_> = selected
        .map(|(version, it)| (compute_hash(&(it.kind, it.is_critical, &it.key)), compute_hash(&(0u8, version, it))))
        .collect();
    leaves.sort();
    compute_hash(&("weir/3 records", hash_subtree(&leaves, 0)))
}

/// Signs `value` followed by `suffix`.
fn sign_extended<T: Signable>(key: &SigningKey, value: &T, suffix: &impl Serialize) -> Signed<T> {
    decode(&encode(&(encode(&(value, suffix)), key.sign(T::CONTEXT, &(value, suffix))))).unwrap()
}

fn sign_records(records: Records, version: u64, head_suffix: &impl Serialize) -> Update {
    let template = sign_contents(&create_authority(), Contents::default(), version);
    let (public_hash, private_hash) = (hash_records(&records, 0), hash_records(&records, 1));
    let head = Head { public_hash, private_hash, ..Head::clone(template.head()) };
    Update::from_records(sign_extended(&create_key(1), &head, head_suffix), 0, records)
}

fn list_records(directory: &Directory, base_version: u64, scope: Scope) -> Records {
    directory.create_update(base_version, scope).replace_records(Vec::new())
}

fn create_record(kind: u16, is_critical: bool) -> Record {
    Record { kind, is_critical, key: [1, 2].into(), value: Some([3, 4, 5].into()) }
}

/// Version 2 of a later release, which has appended to every value and added a public and a private kind.
fn create_later_records() -> Records {
    let mut records = list_records(&sign_contents(&create_authority(), create_contents(), 1), 0, Scope::Full);
    for (_, record) in &mut records {
        record.value = record.value.take().map(|value| [&value[..], &[7, 8, 9]].concat().into());
    }
    records.extend([(2, create_record(1000, false)), (2, create_record(1001, false))]);
    records
}

#[test]
fn hashes_follow_the_specification() {
    let mut contents = create_contents();
    (0..500).for_each(|index| contents.identities.insert(parse_name(&format!("user-{index}")), Default::default()));
    contents.services.remove(&parse_name("ssh"));
    let directory = sign_contents(&create_authority(), contents, 1);
    let (head, records) = (directory.head(), list_records(&directory, 0, Scope::Full));
    assert_eq!([head.public_hash, head.private_hash], [0, 1].map(|parity| hash_records(&records, parity)));
}

#[test]
fn unknown_kinds_and_appended_fields_are_hashed_and_forwarded() {
    let records = create_later_records();
    let update = sign_records(records.clone(), 2, &(vec![create_record(5, false)], "a later field"));
    let relay = apply_update(None, Scope::Full, decode(&encode(&update)).unwrap()).unwrap();
    assert_eq!(relay.authorize(&[OPS], "ssh").unwrap().port, 22);
    assert_eq!(encode(&relay.create_update(0, Scope::Full)), encode(&update));
    assert_eq!(list_records(&relay, 1, Scope::Public), [(2, create_record(1000, false))]);
    let client = apply_update(None, Scope::Public, relay.create_update(0, Scope::Public)).unwrap();
    assert_eq!(client.head().compute_digest(), relay.head().compute_digest());

    for index in [0, records.len() - 1] {
        let (mut altered, mut update) = (records.clone(), update.clone());
        *altered[index].1.value.as_mut().unwrap().last_mut().unwrap() ^= 1;
        update.replace_records(altered);
        assert_eq!(apply_update(None, Scope::Full, update).unwrap_err(), DirectoryError::HashMismatch, "{index}");
    }
}

#[test]
fn a_controller_keeps_the_additions_of_a_later_release_in_edits_and_merges() {
    let later = apply_update(None, Scope::Full, sign_records(create_later_records(), 2, &())).unwrap();
    let mut edited = later.contents().clone();
    edited.set_roaming_timeout(Some(Duration::from_secs(5)));
    let mut merged = later.contents().clone();
    merged.restamp_differences(&Contents::default());
    for contents in [edited, merged] {
        let records = list_records(&sign_contents(&create_authority(), contents, 3), 0, Scope::Full);
        for (_, expected) in create_later_records() {
            assert!(records.iter().any(|(_, record)| *record == expected), "{expected:?}");
        }
    }
}

#[test]
fn an_unknown_critical_record_asks_for_an_upgrade() {
    let get_error = |scope, update| apply_update(None, scope, update).err();
    let error = DirectoryError::UpgradeRequired(UnknownRecordError { kind: 1001 });
    let (record, tombstone) = (create_record(1001, true), Record { value: None, ..create_record(1001, true) });
    assert_eq!(get_error(Scope::Full, sign_records(vec![(1, record.clone())], 1, &())), Some(error));
    assert_eq!(get_error(Scope::Public, sign_records(Vec::new(), 1, &vec![record.clone()])), Some(error));
    assert!(error.to_string().ends_with("kind 1001, which this release does not know; upgrade this node"));
    // A client gets no private record, and a tombstone has no meaning to miss.
    assert_eq!(get_error(Scope::Public, sign_records(vec![(1, record.clone())], 1, &())), None);
    assert_eq!(get_error(Scope::Full, sign_records(vec![(1, tombstone)], 1, &())), None);

    let mut forged = sign_records(Vec::new(), 1, &());
    forged.replace_records(vec![(1, record)]);
    assert_eq!(get_error(Scope::Full, forged), Some(DirectoryError::HashMismatch));
}

#[test]
fn a_malformed_record_of_a_known_kind_is_refused() {
    let update = sign_records(vec![(1, create_record(10, true))], 1, &());
    assert_eq!(apply_update(None, Scope::Full, update).unwrap_err(), DirectoryError::MalformedRecord { kind: 10 });
}

#[test]
fn a_credential_can_gain_fields_and_records() {
    let (authority, key) = (create_authority(), create_key(1));
    let identity = create_identity(&authority, "ada", Role::Client);
    for (is_critical, expected) in [(false, Ok(())), (true, Err(AdmissionError::UnsupportedVersion))] {
        let credential = sign_extended(&key, identity.credential(), &(vec![create_record(9, is_critical)], "a field"));
        let forwarded: SignedCredential = decode(&encode(&SignedCredential { credential, key_index: 0 })).unwrap();
        assert_eq!((&*forwarded.credential, forwarded.verify(authority.chain())), (identity.credential(), expected));
    }
}

#[test]
fn a_status_can_gain_fields_and_records_within_its_size_limit() {
    let directory = sign_contents(&create_authority(), create_contents(), 1);
    let key = create_identity(&create_authority(), "relay-0", Role::Relay).keys.signing;
    let body = StatusBody::Relay(RelayStatus::default());
    let status = Status { name: parse_name("relay-0"), sequence: 1, load_percent: 0, is_draining: false, body };
    for (is_critical, field_size, is_accepted) in [(false, 9, true), (true, 9, false), (false, MAX_STATUS_SIZE, false)]
    {
        let suffix = (vec![create_record(9, is_critical)], vec![0u8; field_size]);
        let (bytes, mut table) = (encode(&sign_extended(&key, &status, &suffix)), StatusTable::default());
        table.insert(&directory, decode(&bytes).unwrap(), Duration::ZERO, Duration::ZERO);
        let forwarded = table.get_signed("relay-0", Duration::ZERO).map(|(signed, _)| encode(signed));
        assert_eq!(forwarded, is_accepted.then_some(bytes), "is_critical = {is_critical}, field_size = {field_size}");
    }
}

#[test]
fn roaming_timeouts_reach_a_client() {
    let (mut contents, [short, long]) = (create_contents(), [5, 900].map(Duration::from_secs));
    contents.set_roaming_timeout(Some(long));
    let service = Service { roaming_timeout: Some(short), ..contents.services.get("ssh").unwrap().clone() };
    contents.services.insert(parse_name("ssh"), service);
    let update = sign_contents(&create_authority(), contents, 1).create_update(0, Scope::Public);
    let directory = apply_update(None, Scope::Public, update).unwrap();
    assert_eq!(directory.get_network_roaming_timeout(), Some(long));
    assert_eq!(
        ["ssh", "tickets", "absent"].map(|it| directory.get_service_roaming_timeout(it)),
        [Some(short), None, None]
    );
}

#[test]
fn no_revocation_or_cutoff_may_be_dropped() {
    let name = parse_name("ada");
    let decode_mark = |kind, key: &[u8]| {
        let record = Record { kind, is_critical: true, key: key.into(), value: Some(encode(&5u64).into()) };
        Contents::decode_records(vec![(1, record)], Scope::Full).unwrap()
    };
    let edits: [&dyn Fn(&mut Contents); 3] =
        [&|it| it.revoke_device(&name, 5), &|it| *it = decode_mark(5, &[]), &|it| *it = decode_mark(7, &[1; 8])];
    for (index, edit) in edits.iter().enumerate() {
        let mut contents = Contents::default();
        edit(&mut contents);
        let held = sign_contents(&create_authority(), contents, 1);
        assert_eq!(list_records(&held, 0, Scope::Public), [], "edit {index}");
        let fork = sign_contents(&create_authority(), Contents::default(), 2).create_update(0, Scope::Full);
        let error = apply_update(Some(&held), Scope::Full, fork).unwrap_err();
        assert_eq!(error, DirectoryError::DroppedRevocation, "edit {index}");
    }
}
