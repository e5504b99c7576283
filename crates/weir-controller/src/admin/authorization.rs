//! Who runs a command, and what each role may do.

use weir_directory::Name;
use weir_enrollment::api::Refusal;

use super::{api::AdminRequest, api_token::ApiToken, authentication::check_admin, certificate::AdminCertificate};
use crate::{
    account::{AdminRole, Kind},
    fleet::format_variant,
    snapshot::Snapshot,
};

/// An authenticated caller.
#[derive(Clone, Copy)]
pub(crate) enum Principal<'a> {
    Certificate(&'a AdminCertificate),
    Token(&'a ApiToken),
}

impl Principal<'_> {
    pub fn get_name(&self) -> &Name {
        match self {
            Self::Certificate(certificate) => &certificate.body.name,
            Self::Token(token) => &token.name,
        }
    }

    /// Fails if the caller is revoked or has expired in `snapshot`, or its role does not allow `request`.
    pub fn authorize(&self, snapshot: &Snapshot, request: &AdminRequest) -> Result<(), Refusal> {
        let (required, operation) = get_required_role(snapshot, request);
        self.require_role(snapshot, required, operation)
    }

    /// Identifies the caller among all admins that have had its name.
    pub fn get_generation(&self, snapshot: &Snapshot) -> Result<u64, Refusal> {
        match self {
            Self::Certificate(certificate) => Ok(certificate.body.generation),
            Self::Token(token) => Ok(token.find_device(snapshot)?.0.generation),
        }
    }

    /// `operation` describes what needs the role.
    pub fn require_role(&self, snapshot: &Snapshot, required: AdminRole, operation: &str) -> Result<(), Refusal> {
        let role = match self {
            Self::Certificate(certificate) => check_admin(snapshot, certificate).map(|_| certificate.get_role())?,
            Self::Token(token) => token.check(snapshot)?,
        };
        if role >= required {
            return Ok(());
        }
        let (name, role, required) = (self.get_name(), format_variant(role), format_variant(required));
        Err(Refusal::Forbidden(format!("{name:?} has the role {role}, and {operation} needs the role {required}")))
    }
}

/// Also returns a description of what needs the role.
fn get_required_role(snapshot: &Snapshot, request: &AdminRequest) -> (AdminRole, &'static str) {
    let is_technician =
        |name: &Name| snapshot.get_account(name).and_then(|it| it.get_active_kind()) == Some(Kind::Technician);
    match request {
        _ if request.is_read_only() => (AdminRole::Auditor, "reading"),
        AdminRequest::ConfirmDelivery { .. } | AdminRequest::RevokeDevice { .. } => {
            (AdminRole::HelpDesk, "this command")
        }
        AdminRequest::Invite(request) => {
            let invitees = &request.roster.invitees;
            match invitees.iter().all(|invitee| invitee.groups.is_empty() && is_technician(&invitee.name)) {
                true => (AdminRole::HelpDesk, "issuing a token"),
                false => (AdminRole::Owner, "setting groups, or inviting anyone but a current technician,"),
            }
        }
        AdminRequest::Revoke { names, .. } => {
            match names.iter().all(|name| snapshot.get_account(name).is_some_and(|it| it.kind == Kind::Technician)) {
                true => (AdminRole::HelpDesk, "revoking a technician"),
                false => (AdminRole::Owner, "revoking anyone but a known technician"),
            }
        }
        _ => (AdminRole::Owner, "this command"),
    }
}
