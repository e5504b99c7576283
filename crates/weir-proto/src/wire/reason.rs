//! Why a link, circuit or stream ended.

use std::{fmt, time::Duration};

use serde::{Deserialize, Deserializer, Serialize, Serializer};
use weir_directory::{AdmissionError, Name};

/// A way in which a peer broke the protocol.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Violation {
    #[error("malformed frame")]
    MalformedFrame,
    #[error("frame not allowed in this state")]
    UnexpectedFrame,
    #[error("invalid circuit id")]
    InvalidCircuitId,
    #[error("link credit exceeded")]
    LinkCreditExceeded,
    #[error("circuit credit exceeded")]
    CircuitCreditExceeded,
    #[error("malformed or oversized gossip")]
    InvalidGossip,
    #[error("too many replies left unread")]
    ReplyBacklog,
    #[error("circuit handshake failed")]
    HandshakeFailed,
    #[error("malformed message")]
    MalformedMessage,
    #[error("message not allowed in this state")]
    UnexpectedMessage,
    #[error("stream credit exceeded")]
    StreamCreditExceeded,
    #[error("invalid stream offset")]
    InvalidOffset,
}

/// Why a link is closed.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum CloseReason {
    #[error("the link is no longer needed")]
    Idle,
    #[error("{0}")]
    Refused(AdmissionError),
    #[error("the relay is starting, draining or full; retry in {retry_after_ms} ms")]
    Unavailable { retry_after_ms: u32 },
    #[error("the identity has too many links")]
    Replaced,
    #[error("protocol violation: {0}")]
    Protocol(Violation),
    /// `Frame::Close` with this reason has the same encoding in every protocol version.
    #[error("the peer uses another protocol version; upgrade the older of the two nodes")]
    UnsupportedVersion,
    #[error("the peer is silent")]
    Silent,
    #[error("the connection failed")]
    ConnectionLost,
    #[error("the node is shutting down")]
    Shutdown,
    #[error("the peer gave a reason that only a later release of Weir knows")]
    Unknown,
    #[error("the connector has handed its sessions to a new process")]
    Restarting,
}

/// Why a circuit is destroyed, or a stream is interrupted, refused or reset.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[serde(remote = "Self")]
pub enum Reason {
    #[error("a reason that only a later release of Weir knows")]
    Unknown,
    #[error("the circuit is no longer needed")]
    Finished,
    #[error("a link between relays failed")]
    RelayLinkLost,
    #[error("the client's link closed")]
    ClientLinkLost,
    #[error("the client's link is silent")]
    ClientLinkSilent,
    #[error("the connector's link failed")]
    ConnectorLinkLost,
    #[error("the next relay is unreachable")]
    RelayUnreachable,
    #[error("the connector is not attached to the last relay")]
    ConnectorNotAttached,
    #[error("the next hop is not in the directory or not allowed at this position")]
    InvalidNextHop,
    #[error("the node's buffer limit is reached")]
    BufferLimit,
    #[error("the node is busy or starting")]
    Busy,
    #[error("the node is shutting down")]
    Draining,
    #[error("a limit for this identity is reached")]
    IdentityLimit,
    #[error("a cell failed authentication")]
    IntegrityFailure,
    #[error("protocol violation: {0}")]
    Protocol(Violation),
    #[error("{0}")]
    Refused(AdmissionError),
    #[error("the operation timed out")]
    Timeout,
    #[error("no such service")]
    UnknownService,
    #[error("policy does not allow access to the service")]
    Denied,
    #[error("the service is down")]
    ServiceDown,
    #[error("a limit for this service is reached")]
    ServiceLimit,
    #[error("no connector of the service's site is reachable")]
    SiteOffline,
    #[error("no relay is reachable")]
    NetworkUnavailable,
    #[error("the application reset its connection")]
    ApplicationReset,
    #[error("the far endpoint no longer holds the stream")]
    StreamUnknown,
    #[error("the connector has no target for the service")]
    ServiceNotConfigured,
    #[error("the connector cannot write its log")]
    AuditLogBlocked,
    #[error("the last probe of the service failed")]
    ServiceUnhealthy,
    #[error("the stream did not resume within its roaming timeout")]
    LeaseExpired,
    #[error("fewer than three relays work")]
    TooFewRelays,
    #[error("the connector closed its links and has not returned")]
    ConnectorClosed,
    #[error("the connector has been silent for 30 s, and a replica has not")]
    ConnectorSilent,
    #[error("the client has restarted")]
    ClientRestarted,
    #[error("the connector needed the interrupted stream's resources for other clients")]
    Evicted,
    #[error("the client has repeated the open in another session")]
    OpenWithdrawn,
    #[error("the connector may not reach the host's address")]
    AddressNotAllowed,
    #[error("the connector has handed the stream to a new process")]
    ConnectorRestarting,
}

impl Reason {
    /// Whether a renewal ends the refusal.
    pub(crate) fn is_outdated_credential(self) -> bool {
        matches!(self, Self::Refused(AdmissionError::Expired | AdmissionError::RetiredKey))
    }

    /// Whether a replica may accept a stream that one connector has refused for this reason.
    pub fn is_specific_to_connector(self) -> bool {
        use Reason::*;
        matches!(
            self,
            ServiceDown
                | Timeout
                | ServiceUnhealthy
                | ServiceLimit
                | ServiceNotConfigured
                | AddressNotAllowed
                | BufferLimit
                | Busy
                | Draining
                | AuditLogBlocked
        )
    }

    /// The stable name that logs and metrics use.
    pub fn code(self) -> &'static str {
        match self {
            Self::Unknown => "unknown",
            Self::Finished => "finished",
            Self::RelayLinkLost => "relay_link_lost",
            Self::ClientLinkLost => "client_link_lost",
            Self::ClientLinkSilent => "client_link_silent",
            Self::ConnectorLinkLost => "connector_link_lost",
            Self::RelayUnreachable => "relay_unreachable",
            Self::ConnectorNotAttached => "connector_not_attached",
            Self::InvalidNextHop => "invalid_next_hop",
            Self::BufferLimit => "buffer_limit",
            Self::Busy => "busy",
            Self::Draining => "draining",
            Self::IdentityLimit => "identity_limit",
            Self::IntegrityFailure => "integrity_failure",
            Self::Protocol(_) => "protocol_violation",
            Self::Refused(AdmissionError::Revoked) => "revoked",
            Self::Refused(AdmissionError::UnsupportedVersion) => "upgrade_required",
            Self::Refused(_) => "credential_refused",
            Self::Timeout => "timeout",
            Self::UnknownService => "unknown_service",
            Self::Denied => "denied",
            Self::ServiceDown | Self::ServiceUnhealthy => "service_down",
            Self::ServiceLimit => "service_limit",
            Self::SiteOffline => "site_offline",
            Self::NetworkUnavailable => "network_unavailable",
            Self::ApplicationReset => "application_reset",
            Self::StreamUnknown => "stream_unknown",
            Self::ServiceNotConfigured => "service_not_configured",
            Self::AddressNotAllowed => "address_not_allowed",
            Self::AuditLogBlocked => "audit_log_blocked",
            Self::OpenWithdrawn => "open_withdrawn",
            Self::LeaseExpired => "lease_expired",
            Self::TooFewRelays => "too_few_relays",
            Self::ConnectorClosed => "connector_closed",
            Self::ConnectorSilent => "connector_silent",
            Self::ClientRestarted => "client_restarted",
            Self::Evicted => "evicted",
            Self::ConnectorRestarting => "connector_restarting",
        }
    }
}

/// The derived encoding of a [`Reason`]. On the wire it follows its length, so that an unknown one can be skipped.
#[derive(Serialize, Deserialize)]
struct UnprefixedReason(#[serde(with = "Reason")] Reason);

impl Serialize for Reason {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(&weir_directory::encode(&UnprefixedReason(*self)))
    }
}

impl<'de> Deserialize<'de> for Reason {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let bytes = <&[u8]>::deserialize(deserializer)?;
        Ok(super::decode_prefix(bytes).map_or(Self::Unknown, |UnprefixedReason(reason)| reason))
    }
}

impl From<Violation> for Reason {
    fn from(violation: Violation) -> Self {
        Self::Protocol(violation)
    }
}

impl From<weir_directory::AccessError> for Reason {
    fn from(error: weir_directory::AccessError) -> Self {
        match error {
            weir_directory::AccessError::UnknownService => Self::UnknownService,
            weir_directory::AccessError::Denied => Self::Denied,
        }
    }
}

/// Travels hop by hop, unchanged, when a circuit is destroyed.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Teardown {
    pub reason: Reason,
    /// The relay or connector that ended the circuit.
    pub reporter: Option<Name>,
    /// The relay or connector at the other end of the failed link.
    pub neighbor: Option<Name>,
    /// How long the failed link had been silent, which dates the failure.
    pub silence_ms: u32,
    pub retry_after_ms: u32,
}

impl Teardown {
    pub fn new(reason: Reason) -> Self {
        Self { reason, reporter: None, neighbor: None, silence_ms: 0, retry_after_ms: 0 }
    }

    pub fn reported_by(reason: Reason, reporter: &Name) -> Self {
        Self { reporter: Some(reporter.clone()), ..Self::new(reason) }
    }

    pub fn silence(&self) -> Duration {
        Duration::from_millis(self.silence_ms.into())
    }
}

impl fmt::Display for Teardown {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match (&self.reporter, &self.neighbor) {
            (Some(reporter), Some(neighbor)) => write!(formatter, "{} ({reporter} to {neighbor})", self.reason),
            (Some(node), None) | (None, Some(node)) => write!(formatter, "{} ({node})", self.reason),
            (None, None) => self.reason.fmt(formatter),
        }
    }
}

/// How a stream ended.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outcome {
    /// Both applications have all data and both FINs.
    Complete,
    /// The service received nothing, so the stream may be tried at another connector.
    Refused(Reason),
    Reset(Reason),
}
