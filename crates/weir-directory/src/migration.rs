//! Reads format 1, in which releases with protocol 1 and 2 stored identities and directories.
//!
//! Signatures cover the same bytes in both formats, so a credential or a head only gains a length. A directory's hashes
//! differ, and only a controller can sign new ones. Until it has, a node keeps the tables of format 1 beside their
//! conversion, and saves, forwards and uploads those. The conversion keeps each entry's version, so the controller's
//! next delta applies to it. It must therefore never change.

use std::{collections::BTreeMap, fmt};

use data_encoding::BASE32_DNSSEC;
use serde::{
    Deserialize, Deserializer, Serialize, Serializer,
    de::{Error, SeqAccess, Visitor},
};

use crate::{
    Connector, Credential, Fingerprint, GroupId, Head, HostEntry, IdentityOverride, KeyChain, Name, NodeKeys, Relay,
    Scope, SealedEnrollment, Signature, Signed, keys::compute_hash,
};

/// Set in the encoded port if the service's hosts follow.
const HAS_HOSTS: u32 = 1 << 16;
/// Starts the names of the entries of `identities` that are no identities.
const RESERVED_PREFIX: &str = "0+@";
/// The base32 characters of an enrollment's fingerprint. A mark has one character for its kind, and 11 of these.
const FINGERPRINT_LENGTH: usize = 12;

/// Format 1 of [`crate::Identity`].
#[derive(Deserialize)]
pub struct Identity {
    keys: NodeKeys,
    credential: Credential,
    key_index: u32,
    signature: Signature,
    chain: KeyChain,
    controllers: Vec<String>,
}

impl From<Identity> for crate::Identity {
    fn from(Identity { keys, credential, key_index, signature, chain, controllers }: Identity) -> Self {
        let signed_credential =
            crate::SignedCredential { credential: Signed::from_value(credential, signature), key_index };
        Self { keys, signed_credential, chain, controllers }
    }
}

/// Format 1 of [`crate::Update`].
#[derive(Deserialize)]
pub struct Update {
    pub(crate) head: Head,
    pub(crate) signature: Signature,
    pub(crate) base_version: u64,
    pub(crate) contents: Contents,
}

/// The version and the value of each name.
type Table<V> = BTreeMap<Name, (u64, Option<V>)>;

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Contents {
    public: PublicTables,
    identities: Table<IdentityOverride>,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
struct PublicTables {
    regions: Table<()>,
    sites: Table<()>,
    groups: Table<GroupId>,
    relays: Table<Relay>,
    connectors: Table<Connector>,
    services: Table<Service>,
}

impl Contents {
    pub fn select_scope(&self, scope: Scope) -> Self {
        let identities = if scope == Scope::Full { self.identities.clone() } else { Table::new() };
        Self { public: self.public.clone(), identities }
    }

    /// Returns the public and the private hash.
    pub fn compute_hashes(&self) -> [[u8; 32]; 2] {
        [compute_hash(&self.public), compute_hash(&self.identities)]
    }

    pub fn convert_tables(&self) -> crate::Contents {
        let mut contents = crate::Contents::default();
        contents.regions = convert_table(&self.public.regions);
        contents.sites = convert_table(&self.public.sites);
        contents.groups = convert_table(&self.public.groups);
        contents.relays = convert_table(&self.public.relays);
        contents.connectors = convert_table(&self.public.connectors);
        contents.services = convert_table(&self.public.services);
        for (name, (version, value)) in &self.identities {
            let reserved = name.as_str().strip_prefix(RESERVED_PREFIX).zip(value.as_ref());
            let convert_entry = |(suffix, value): (_, &IdentityOverride)| {
                insert_reserved_entry(&mut contents, suffix, *version, value.minimum_generation)
            };
            if reserved.and_then(convert_entry).is_none() {
                contents.identities.insert_entry(name.clone(), *version, value.clone());
            }
        }
        contents
    }
}

fn convert_table<V: Clone + Into<U>, U: Clone + PartialEq>(source: &Table<V>) -> crate::Table<U> {
    let mut table = crate::Table::default();
    for (name, (version, value)) in source {
        table.insert_entry(name.clone(), *version, value.clone().map(V::into));
    }
    table
}

/// `suffix` follows [`RESERVED_PREFIX`] in the entry's name. Returns `None` if no controller has generated that name.
fn insert_reserved_entry(contents: &mut crate::Contents, suffix: &str, version: u64, generation: u64) -> Option<()> {
    let (tag, text) = suffix.split_at_checked(1)?;
    let marks = match tag {
        "." => return (text == "cutoff").then(|| contents.cutoff.insert_with_version((), version, generation)),
        "-" => &mut contents.name_cutoffs,
        "_" => &mut contents.checkpoints,
        "+" => &mut contents.admins,
        "@" => &mut contents.token_groups,
        _ => return append_enrollment_part(contents, suffix, version, generation),
    };
    let fingerprint = parse_fingerprint(text).filter(|_| text.len() == FINGERPRINT_LENGTH - 1)?;
    marks.insert_with_version(fingerprint, version, generation);
    Some(())
}

/// `text` is a fingerprint, one digit that puts the parts in order, and a part of the ciphertext.
fn append_enrollment_part(contents: &mut crate::Contents, text: &str, version: u64, generation: u64) -> Option<()> {
    let fingerprint = parse_fingerprint(text.get(..FINGERPRINT_LENGTH)?)?;
    let part = BASE32_DNSSEC.decode(text.get(FINGERPRINT_LENGTH + 1..)?.as_bytes()).ok()?;
    let mut ciphertext = contents.enrollments.get(&fingerprint).map(|it| it.ciphertext.to_vec()).unwrap_or_default();
    ciphertext.extend(part);
    let version = version.max(contents.enrollments.get_version(&fingerprint));
    let enrollment = SealedEnrollment { generation, ciphertext: ciphertext.into() };
    contents.enrollments.insert_with_version(fingerprint, version, enrollment);
    Some(())
}

/// `text` holds the leading bits.
fn parse_fingerprint(text: &str) -> Option<Fingerprint> {
    Some(Fingerprint(BASE32_DNSSEC.decode(format!("{text:0<13}").as_bytes()).ok()?.try_into().ok()?))
}

#[derive(Debug, Clone)]
struct Service {
    site: Name,
    port: u16,
    allowed_groups: Vec<GroupId>,
    hosts: Vec<HostEntry>,
}

impl From<Service> for crate::Service {
    fn from(Service { site, port, allowed_groups, hosts }: Service) -> Self {
        Self { hosts, ..Self::new(site, port, allowed_groups) }
    }
}

impl Serialize for Service {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let Self { site, port, allowed_groups, hosts } = self;
        if hosts.is_empty() {
            (site, port, allowed_groups).serialize(serializer)
        } else {
            (site, u32::from(*port) | HAS_HOSTS, allowed_groups, hosts).serialize(serializer)
        }
    }
}

impl<'de> Deserialize<'de> for Service {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_tuple(4, ServiceVisitor)
    }
}

struct ServiceVisitor;

impl<'de> Visitor<'de> for ServiceVisitor {
    type Value = Service;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a service")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut fields: A) -> Result<Service, A::Error> {
        let site = fields.next_element()?.ok_or_else(|| Error::missing_field("site"))?;
        let port: u32 = fields.next_element()?.ok_or_else(|| Error::missing_field("port"))?;
        let allowed_groups = fields.next_element()?.ok_or_else(|| Error::missing_field("allowed_groups"))?;
        let hosts = if port & HAS_HOSTS == 0 { None } else { fields.next_element()? };
        let port = (port & !HAS_HOSTS).try_into().map_err(Error::custom)?;
        Ok(Service { site, port, allowed_groups, hosts: hosts.unwrap_or_default() })
    }
}
