//! Identities, credentials, the signed directory, policy and path selection.
//!
//! Trust starts at a network's root key. The [`Authority`] signs [`Credential`]s and the [`Directory`] with the
//! newest key of a [`KeyChain`] that leads back to that root. Nodes sign their own [`Status`].

pub mod access;
mod account_lease;
mod authority;
mod block_file;
mod contents;
mod credential;
mod destination;
pub mod diagnosis;
mod directory;
mod endorsement;
mod enrollment_record;
mod fingerprint;
mod hash_tree;
mod head;
pub mod health;
mod host_entry;
mod keys;
mod log;
mod log_file;
mod mesh;
pub mod migration;
mod name;
pub mod path;
mod ports;
mod private_targets;
mod record;
mod report;
mod resolution;
mod service;
mod signed;
mod status;
mod store;
mod table;
mod trailing;
mod update;

pub use account_lease::AccountLease;
pub use authority::Authority;
use contents::SealedEnrollment;
pub use contents::{Connector, Contents, IdentityOverride, Relay, Scope, Settings};
pub use credential::{AdmissionError, Credential, GroupId, Identity, MAX_CREDENTIAL_SIZE, Role, SignedCredential};
pub use destination::{DOMAIN_SUFFIX, Destination, DestinationError, RecordType, normalize_host};
pub use directory::{AccessError, Directory, DirectoryError};
pub use endorsement::Endorsement;
pub use enrollment_record::RecordKey;
use fingerprint::Fingerprint;
pub use head::{Head, SignedHead};
pub use host_entry::{HostEntry, HostEntryError, HostPattern};
pub use keys::{KeyChain, NodeKeys, PublicKeys, Signature, SigningKey, VerifyingKey};
pub use log::{LogBlock, LogPosition, LogTransfer};
pub use log_file::LogFile;
pub use mesh::{Mesh, Placement};
pub use name::{Name, NameError};
pub use ports::{PortRange, PortRangeError, Protocol, format_port_ranges};
pub use record::{Record, UnknownRecordError};
pub use report::{ConnectorDetails, NodeReport, SessionDevices, SessionSummary};
pub use resolution::PortError;
pub use service::{Service, ServiceHealth, TargetAddress};
pub use signed::{Signable, Signed};
pub use status::{
    ConnectorLoss, ConnectorStatus, MAX_STATUS_SIZE, RelayStatus, SignedStatus, Status, StatusBody, StatusTable,
};
pub use store::{DirectoryWriter, IDENTITY_FILE, StateDirectory, StoreError, write_private_file};
pub use table::{Key, Table};
pub use trailing::Trailing;
pub use update::Update;

/// Seconds since the Unix epoch.
pub type UnixSeconds = u64;

/// Encodes `value` in the postcard format, which every Weir structure uses on the wire and on disk.
pub fn encode<T: serde::Serialize + ?Sized>(value: &T) -> Vec<u8> {
    postcard::to_vec(value).expect("Weir's types have sequences of known length, so encoding cannot fail")
}

/// Decodes all of `bytes`. Returns `None` if they are malformed or longer than one value.
pub fn decode<'a, T: serde::Deserialize<'a>>(bytes: &'a [u8]) -> Option<T> {
    postcard::from_bytes_exact(bytes).ok()
}

/// Like [`decode`], but ignores what follows the value, such as the fields of a later release.
pub fn decode_prefix<'a, T: serde::Deserialize<'a>>(bytes: &'a [u8]) -> Option<T> {
    postcard::take_from_bytes(bytes).ok().map(|(value, _)| value)
}
