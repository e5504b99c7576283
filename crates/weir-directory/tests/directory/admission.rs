use weir_directory::*;

use crate::support::*;

#[test]
fn admits_only_current_listed_credentials() {
    let authority = create_authority();
    let directory = sign_contents(&authority, create_contents(), 1);
    for (name, role, now, expected) in [
        ("ada", Role::Client, NOW, Ok(())),
        ("moved", Role::Client, NOW, Ok(())),
        ("york-0", Role::Connector, NOW, Ok(())),
        ("revoked", Role::Client, NOW, Err(AdmissionError::Revoked)),
        ("ada", Role::Client, DIRECTORY_EXPIRY - 1, Ok(())),
        ("ada", Role::Client, DIRECTORY_EXPIRY, Err(AdmissionError::DirectoryExpired)),
        ("relay-0", Role::Relay, CREDENTIAL_EXPIRY - 1, Ok(())),
        ("relay-0", Role::Relay, CREDENTIAL_EXPIRY, Err(AdmissionError::Expired)),
        ("relay-1", Role::Relay, NOW, Err(AdmissionError::NotListed)),
        ("york-0", Role::Relay, NOW, Err(AdmissionError::NotListed)),
    ] {
        let identity = create_identity(&authority, name, role);
        assert_eq!(directory.admit(&identity.signed_credential, now), expected, "{name} as {role} at {now}");
    }
}

#[test]
fn refuses_a_listed_name_with_other_keys_and_another_network() {
    let authority = create_authority();
    let directory = sign_contents(&authority, create_contents(), 1);
    let credential = create_identity(&authority, "relay-1", Role::Relay).credential().clone();
    let other_keys = authority.sign_credential(Credential { name: parse_name("relay-0"), ..credential });
    assert_eq!(directory.admit(&other_keys, NOW), Err(AdmissionError::NotListed));

    let foreign = create_identity(&Authority::new(create_key(9), Vec::new()), "ada", Role::Client);
    assert_eq!(directory.admit(&foreign.signed_credential, NOW), Err(AdmissionError::InvalidSignature));
}

#[test]
fn no_bit_of_a_credential_can_change() {
    let authority = create_authority();
    let signed = create_identity(&authority, "ada", Role::Client).signed_credential;
    let bytes = encode(&signed);
    for bit in 0..8 * bytes.len() {
        let mut altered = bytes.clone();
        altered[bit / 8] ^= 1 << (bit % 8);
        if let Some(altered) = decode::<SignedCredential>(&altered) {
            assert_eq!(altered.verify(authority.chain()), Err(AdmissionError::InvalidSignature), "bit {bit}");
        }
    }
}

#[test]
fn policy_denies_by_default_and_follows_regrouping() {
    let authority = create_authority();
    let directory = sign_contents(&authority, create_contents(), 1);
    for (name, service, expected) in [
        ("ada", "tickets", Ok(443)),
        ("ada", "ssh", Err(AccessError::Denied)),
        ("ada", "unshared", Err(AccessError::Denied)),
        ("ada", "absent", Err(AccessError::UnknownService)),
        ("moved", "tickets", Err(AccessError::Denied)),
        ("moved", "ssh", Ok(22)),
    ] {
        let identity = create_identity(&authority, name, Role::Client);
        let result = directory.authorize(directory.get_groups(identity.credential()), service);
        assert_eq!(result.map(|service| service.port), expected, "{name} to {service}");
    }
}

#[test]
fn older_keys_work_until_they_are_retired() {
    let mut authority = create_authority();
    let old = create_identity(&authority, "ada", Role::Client).signed_credential;
    authority.rotate_key(create_key(2));
    let new = create_identity(&authority, "ada", Role::Client).signed_credential;
    let rotated = sign_contents(&authority, create_contents(), 2);
    assert_eq!((rotated.admit(&old, NOW), rotated.admit(&new, NOW)), (Ok(()), Ok(())));

    authority.oldest_key_index = 1;
    let retired = sign_contents(&authority, create_contents(), 3);
    assert_eq!((retired.admit(&old, NOW), retired.admit(&new, NOW)), (Err(AdmissionError::RetiredKey), Ok(())));
}

#[test]
fn names_are_lowercased_and_restricted() {
    assert_eq!(parse_name("Ada.Byron+1@Example.com").as_str(), "ada.byron+1@example.com");
    for text in ["", "-ada", "ada byron", "ada\n", "åda", &"a".repeat(65)] {
        assert!(text.parse::<Name>().is_err(), "{text:?}");
        assert_eq!(decode::<Name>(&encode(text)), None, "{text:?}");
    }
}
