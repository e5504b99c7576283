//! The messages between `weir admin` and the controller. Every request is safe to repeat.

use std::{collections::BTreeMap, time::Duration};

use aws_lc_rs::digest::{SHA256, digest};
use serde::{Deserialize, Serialize};
use url::form_urlencoded;
use weir_directory::{Name, Signature, UnixSeconds, VerifyingKey, encode};

pub use super::certificate::AdminCertificate;
pub use crate::{
    access::{AccessFilter, AccessRow, DeviceEntry, ErrorEntry, PathEntry, UserDetails},
    account::{AdminRole, Kind},
    audit::{AuditFilter, AuditVerification},
    entry::{AuditEntry, Recovery},
    fleet::{DownCauses, NodeEntry, NodeHealth, Problems, ServiceEntry, ServiceState},
    identities::{DeviceSummary, GrantSummary, IdentityState, IdentitySummary, Invitee, Roster},
    invitation::{InviteReply, InviteRequest, IssuedToken},
    session_reports::SessionEntry,
    staff::{SyncReply, SyncRequest},
    topology::{Change, Loss},
};

/// [`AdminRequest`] to [`AdminResponse`], with an [`AdminCertificate`] as the authorization.
pub(crate) const ADMIN_PATH: &str = "/v3/admin";
/// For [`AdminRequest::SkipCatchUpWithKey`], the network's newest key signs the admin's public key in this context.
pub(crate) const SKIP_CONTEXT: &str = "weir/2 skip-catch-up";
pub(crate) const ADMIN_TIMEOUT: Duration = Duration::from_secs(300);

/// The query of a request.
#[derive(Debug, Clone, Copy, Default)]
pub(crate) struct RequestOptions {
    /// The command's random id. With it, the tokens of a reply count as undelivered until
    /// [`AdminRequest::ConfirmDelivery`].
    pub command_id: Option<i64>,
    /// [`AdminRequest::Apply`] makes no other changes than those with this digest.
    pub preview_digest: Option<i64>,
}

impl RequestOptions {
    pub fn parse_query(query: &str) -> Self {
        let get_value = |name| form_urlencoded::parse(query.as_bytes()).find(|(key, _)| key == name)?.1.parse().ok();
        Self { command_id: get_value("command").filter(|id| *id != 0), preview_digest: get_value("preview") }
    }

    pub fn to_query(self) -> String {
        let pairs = [("command", self.command_id), ("preview", self.preview_digest)];
        let pairs = pairs.into_iter().filter_map(|(name, value)| Some((name, value?.to_string())));
        form_urlencoded::Serializer::new(String::new()).extend_pairs(pairs).finish()
    }
}

pub(crate) fn compute_preview_digest(changes: &[Change]) -> i64 {
    i64::from_le_bytes(*digest(&SHA256, &encode(changes)).as_ref().first_chunk().expect("a digest has 32 bytes"))
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum AdminRequest {
    GetStatus,
    SkipCatchUp,
    Apply { topology: String, approval: Approval<Vec<Loss>> },
    GetTopology,
    Invite(InviteRequest),
    SetGroups { name: Name, groups: Vec<Name> },
    Revoke { names: Vec<Name>, allow_unknown: bool },
    List { kind: Option<Kind> },
    GetAudit { name: Option<Name>, limit: u32 },
    AddAdmin { name: Name, role: AdminRole, key: VerifyingKey },
    RotateKey,
    RetireKeys { allow_unrenewed: bool },
    Backup,
    Sync { request: SyncRequest, approval: Approval<Vec<Change>> },
    VerifyAudit,
    ListNodes,
    ListServices,
    ListSessions { name: Option<Name> },
    ConfirmDelivery { command_id: i64 },
    SkipCatchUpWithKey { signature: Signature },
    ListAccesses(AccessFilter),
    SearchAudit(AuditFilter),
    ShowUser { name: Name },
    GetIdentity { name: Name },
    AddToken { name: Name, role: AdminRole, secret_hash: [u8; 32], lifetime: Option<Duration> },
    ListDevices { name: Option<Name> },
    RevokeDevice { name: Name, device: Name },
    SetGrant { name: Name, group: Name, duration: Option<Duration> },
    Recover { approval: Approval<Vec<Change>> },
    Link { name: Name, subject: Option<String> },
    AllowRemovals { count: usize },
    ListDownCauses,
}

impl AdminRequest {
    pub fn is_read_only(&self) -> bool {
        matches!(
            self,
            Self::GetStatus
                | Self::GetTopology
                | Self::List { .. }
                | Self::ListDevices { .. }
                | Self::GetIdentity { .. }
                | Self::ListNodes
                | Self::ListServices
                | Self::ListDownCauses
                | Self::ListSessions { .. }
                | Self::GetAudit { .. }
                | Self::SearchAudit(_)
                | Self::VerifyAudit
                | Self::ListAccesses(_)
                | Self::ShowUser { .. }
                | Self::Apply { approval: Approval::DryRun, .. }
                | Self::Sync { approval: Approval::DryRun, .. }
                | Self::Recover { approval: Approval::DryRun }
        )
    }
}

/// What an admin has agreed to. A request that would do anything else changes nothing, and its reply is a preview.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum Approval<T> {
    DryRun,
    /// What an earlier preview showed. The network may have changed since.
    Exactly(T),
    Anything,
}

impl<T: PartialEq + Default> Approval<T> {
    /// Without a flag, it approves only what needs no confirmation.
    pub(crate) fn from_flags(is_dry_run: bool, is_confirmed: bool) -> Self {
        match (is_dry_run, is_confirmed) {
            (true, _) => Self::DryRun,
            (false, true) => Self::Anything,
            (false, false) => Self::Exactly(T::default()),
        }
    }

    pub(crate) fn allows(&self, effects: &T) -> bool {
        match self {
            Self::DryRun => false,
            Self::Exactly(approved) => effects == approved || *effects == T::default(),
            Self::Anything => true,
        }
    }
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct AdminResponse {
    /// After the request.
    pub status: NetworkStatus,
    pub newest_key: VerifyingKey,
    /// Replaces the caller's.
    pub renewed_certificate: Option<AdminCertificate>,
    /// False if the request has made a change that fewer than half of the enrolled relays hold.
    pub is_replicated: bool,
    pub reply: AdminReply,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum AdminReply {
    Done,
    Changes {
        changes: Vec<Change>,
        losses: Vec<Loss>,
        is_applied: bool,
    },
    Topology(Vec<TopologyEntry>),
    Invited(InviteReply),
    Identities(Vec<IdentitySummary>),
    Audit(Vec<AuditEntry>),
    Certificate(AdminCertificate),
    Backup(Vec<u8>),
    AuditVerification(AuditVerification),
    Synced(SyncReply),
    Problems(Problems),
    Nodes(Vec<NodeEntry>),
    Services(Vec<ServiceEntry>),
    Sessions(Vec<SessionEntry>),
    Accesses {
        rows: Vec<AccessRow>,
        is_truncated: bool,
    },
    User(Box<UserDetails>),
    Devices(Vec<DeviceSummary>),
    Recovery(RecoveryReply),
    /// With the names whose unused token a revoked admin had issued.
    Revoked {
        voided_tokens: Vec<Name>,
    },
    /// By service.
    DownCauses(BTreeMap<Name, DownCauses>),
}

impl AdminReply {
    pub(crate) fn get_tokens(&mut self) -> &mut [IssuedToken] {
        match self {
            Self::Invited(InviteReply { tokens, .. }) | Self::Synced(SyncReply { tokens, .. }) => tokens,
            _ => &mut [],
        }
    }
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct RecoveryReply {
    /// `None` if the database has never been found to be behind.
    pub report: Option<Recovery>,
    /// The nodes that hold changes which a retired key has signed.
    pub untrusted_sources: Vec<Name>,
    /// What accepting those does.
    pub changes: Vec<Change>,
    pub is_applied: bool,
    /// The enrolled relays that have not shown their copy of the log since the controller started.
    pub absent_relays: Vec<Name>,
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
