//! Identities, credentials, the signed directory, policy and path selection.
//!
//! Trust starts at a network's root key. The [`Authority`] signs [`Credential`]s and the [`Directory`] with the
//! newest key of a [`KeyChain`] that leads back to that root. Nodes sign their own [`Status`].

mod account_lease;
mod authority;
mod credential;
mod destination;
mod directory;
mod enrollment_record;
pub mod health;
mod keys;
mod mesh;
mod name;
pub mod path;
mod report;
mod resolution;
mod service;
mod status;
mod store;
mod table;

pub use account_lease::AccountLease;
pub use authority::Authority;
pub use credential::{AdmissionError, Credential, GroupId, Identity, MAX_CREDENTIAL_SIZE, Role, SignedCredential};
pub use destination::{DOMAIN_SUFFIX, Destination, DestinationError, PortError, normalize_host};
pub use directory::{
    AccessError, Connector, Contents, Directory, DirectoryError, Head, IdentityOverride, Relay, Scope, SignedHead,
    Update,
};
pub use enrollment_record::{EnrollmentRecord, RecordKey, is_reserved_name};
pub use keys::{KeyChain, NodeKeys, PublicKeys, Signature, SigningKey, VerifyingKey};
pub use mesh::{Mesh, Placement};
pub use name::{Name, NameError};
pub use report::{NodeReport, SessionSummary};
pub use service::{Service, ServiceHealth};
pub use status::{
    ConnectorStatus, Extensions, MAX_STATUS_SIZE, RelayStatus, SignedStatus, Status, StatusBody, StatusTable,
};
pub use store::{StateDirectory, StoreError, write_private_file};
pub use table::Table;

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
