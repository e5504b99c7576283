//! A small network with fixed keys.

use proptest::test_runner::{Config, RngSeed};
use weir_directory::*;

pub const NOW: UnixSeconds = 1_800_000_000;
pub const DIRECTORY_EXPIRY: UnixSeconds = NOW + 100;
pub const CREDENTIAL_EXPIRY: UnixSeconds = NOW + 200;
pub const FIELD: GroupId = GroupId(1);
pub const OPS: GroupId = GroupId(2);

pub fn create_proptest_config() -> Config {
    Config { rng_seed: RngSeed::Fixed(5), failure_persistence: None, ..Config::default() }
}

pub fn parse_name(text: &str) -> Name {
    text.parse().unwrap()
}

pub fn create_key(seed: u8) -> SigningKey {
    SigningKey::from([seed; 32])
}

pub fn create_authority() -> Authority {
    Authority::new(create_key(1), vec!["controller.example:443".into()])
}

/// The keys depend on `name` alone.
pub fn create_identity(authority: &Authority, name: &str, role: Role) -> Identity {
    let seed = name.bytes().fold(0, u8::wrapping_add);
    let keys = NodeKeys { signing: create_key(seed), agreement: [seed; 32] };
    let signed_credential = authority.sign_credential(Credential {
        name: parse_name(name),
        role,
        keys: keys.public_keys(),
        groups: vec![FIELD],
        generation: 5,
        issued_at: NOW,
        expires_at: CREDENTIAL_EXPIRY,
    });
    Identity { keys, signed_credential, chain: authority.chain().clone(), controllers: authority.controllers.clone() }
}

pub fn create_contents() -> Contents {
    let get_keys = |name| Some(create_identity(&create_authority(), name, Role::Relay).credential().keys);
    let create_service = |port, allowed_groups| Service::new(parse_name("york"), port, allowed_groups);
    let mut contents = Contents::default();
    contents.regions.insert(parse_name("eu"), ());
    contents.sites.insert(parse_name("york"), ());
    contents.groups.replace_all([(parse_name("field"), FIELD), (parse_name("ops"), OPS)].into());
    let relay =
        Relay { region: parse_name("eu"), addresses: vec!["relay.example:443".into()], keys: get_keys("relay-0") };
    contents.relays.insert(parse_name("relay-0"), relay);
    contents.connectors.insert(parse_name("york-0"), Connector { site: parse_name("york"), keys: get_keys("york-0") });
    contents.services.insert(parse_name("tickets"), create_service(443, vec![FIELD]));
    contents.services.insert(parse_name("ssh"), create_service(22, vec![OPS]));
    contents.services.insert(parse_name("unshared"), create_service(80, Vec::new()));
    contents.identities.insert(parse_name("revoked"), IdentityOverride { minimum_generation: 6, groups: None });
    contents
        .identities
        .insert(parse_name("moved"), IdentityOverride { minimum_generation: 5, groups: Some(vec![OPS]) });
    contents
}

pub fn sign_contents(authority: &Authority, contents: Contents, version: u64) -> Directory {
    authority.sign_directory(contents, version, NOW, DIRECTORY_EXPIRY)
}

pub fn apply_update(current: Option<&Directory>, scope: Scope, update: Update) -> Result<Directory, DirectoryError> {
    Directory::apply_update(current, create_authority().chain(), scope, update)
}
