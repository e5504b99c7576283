//! The messages between `weir admin` and the controller. Every request is safe to repeat.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use weir_directory::{Name, UnixSeconds, VerifyingKey};

pub use super::credential::AdminCertificate;
pub use crate::{
    identities::{IdentityState, IdentitySummary, InviteReply, InviteRequest, Invitee, IssuedToken},
    records::{AuditEntry, Kind},
    topology::Change,
};

/// [`AdminRequest`] to [`AdminResponse`], with an [`AdminCertificate`] as the authorization.
pub(crate) const ADMIN_PATH: &str = "/v1/admin";
pub(crate) const ADMIN_TIMEOUT: Duration = Duration::from_secs(300);

#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum AdminRequest {
    GetStatus,
    SkipCatchUp,
    Apply { topology: String, is_dry_run: bool },
    GetTopology,
    Invite(InviteRequest),
    SetGroups { name: Name, groups: Vec<Name> },
    Revoke { names: Vec<Name>, allow_unknown: bool },
    List { kind: Option<Kind> },
    GetAudit { name: Option<Name>, limit: u32 },
    AddAdmin { name: Name, key: VerifyingKey },
    RotateKey,
    RetireKeys { allow_unrenewed: bool },
    Backup,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct AdminResponse {
    /// After the request.
    pub status: NetworkStatus,
    pub newest_key: VerifyingKey,
    pub reply: AdminReply,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum AdminReply {
    Done,
    Changes(Vec<Change>),
    Topology(Vec<TopologyEntry>),
    Invited(InviteReply),
    Identities(Vec<IdentitySummary>),
    Audit(Vec<AuditEntry>),
    Certificate(AdminCertificate),
    Backup(Vec<u8>),
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct NetworkStatus {
    /// Why the controller refuses other requests, if it does.
    pub catching_up: Option<String>,
    pub directory_version: u64,
    pub directory_expires_at: UnixSeconds,
    pub newest_key_index: u32,
    pub oldest_key_index: u32,
    pub controllers: Vec<String>,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct TopologyEntry {
    pub kind: String,
    pub name: Name,
    pub description: String,
}
