//! Why a dial failed, in the detail that a diagnosis needs.

use std::io;

use crate::HandshakeError;

/// The most informative failure among the attempts of one dial. `proxy` is `HOST:PORT`, without credentials.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum DialError {
    #[error("there is no address to dial")]
    NoAddresses,
    #[error("the address {address:?} is not HOST:PORT")]
    InvalidAddress { address: String },
    #[error("cannot resolve {host}: {reason}")]
    Dns { host: String, reason: String },
    /// No route, or a local failure such as exhausted file descriptors.
    #[error("cannot reach {address}: {reason}")]
    Unreachable { address: String, reason: String },
    #[error("{address} did not answer within the timeout")]
    TimedOut { address: String },
    #[error("{address} refused the connection")]
    Refused { address: String },
    #[error("cannot reach the proxy {proxy}: {reason}")]
    ProxyUnreachable { proxy: String, reason: String },
    #[error("cannot use the PAC file {url}: {reason}")]
    PacFile { url: String, reason: String },
    /// `schemes` are those of the 407 response. `has_credentials` tells rejected credentials from missing ones.
    #[error("the proxy {proxy} requires authentication ({}) and {}", schemes.join(", "),
        if *has_credentials { "rejected the credentials" } else { "no credentials are configured" })]
    ProxyAuthentication { proxy: String, schemes: Vec<String>, has_credentials: bool },
    #[error("the proxy {proxy} answered CONNECT {address} with status {status}")]
    ProxyRefused { proxy: String, address: String, status: u16 },
    #[error("a captive portal or an interceptor answers for {address}: {evidence}")]
    Intercepted { address: String, evidence: Interception },
    #[error("{address} does not have the expected key")]
    WrongKey { address: String },
    /// A probe's connection stopped carrying data, or ended.
    #[error("a connection to {address} stopped after its handshake and {echoed_size} bytes of a probe")]
    Stalled { address: String, echoed_size: usize },
    /// The connection ended during the handshake, or the caller's handshake returned [`HandshakeError::Rejected`].
    #[error("the handshake with {address} failed: {error}")]
    Handshake { address: String, error: HandshakeError },
}

/// The evidence that something other than a Weir node answered.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum Interception {
    #[error("it answered TLS with plain HTTP")]
    PlainHttp,
    #[error("it does not speak link TLS ({0})")]
    ForeignTls(String),
    #[error("it answered the WebSocket upgrade with status {0}")]
    WebSocketRefused(u16),
}

impl DialError {
    /// Returns the delay that an overloaded listener has asked for.
    pub fn get_retry_after_ms(&self) -> Option<u16> {
        match *self {
            Self::Handshake { error: HandshakeError::Busy { retry_after_ms }, .. } => Some(retry_after_ms),
            _ => None,
        }
    }

    /// Returns whether a proxy has answered as it does when its user has too many connections.
    pub fn may_be_connection_limit(&self) -> bool {
        matches!(self, Self::ProxyRefused { status: 403 | 429, .. })
    }

    pub(super) fn from_connect_error(address: String, error: &io::Error) -> Self {
        match error.kind() {
            io::ErrorKind::ConnectionRefused => Self::Refused { address },
            io::ErrorKind::TimedOut => Self::TimedOut { address },
            _ => Self::Unreachable { address, reason: error.to_string() },
        }
    }

    pub(super) fn from_handshake_error(address: String, error: HandshakeError) -> Self {
        match error {
            HandshakeError::PlainHttp => Self::Intercepted { address, evidence: Interception::PlainHttp },
            HandshakeError::Tls(reason) => Self::Intercepted { address, evidence: Interception::ForeignTls(reason) },
            HandshakeError::WrongKey => Self::WrongKey { address },
            error => Self::Handshake { address, error },
        }
    }

    /// Returns whether the expected node may have answered, so that another mode would get the same answer.
    pub(super) fn is_from_node(&self) -> bool {
        matches!(self, Self::Handshake { error: HandshakeError::Rejected(_) | HandshakeError::Busy { .. }, .. })
    }

    /// Returns whether something on the path stated why it does not pass the connection.
    pub(super) fn is_diagnosis(&self) -> bool {
        self.is_from_node()
            || matches!(
                self,
                Self::ProxyAuthentication { .. }
                    | Self::ProxyRefused { .. }
                    | Self::Intercepted { .. }
                    | Self::WrongKey { .. }
            )
    }

    /// Returns the error that says more about the cause, or `self` if they are equal in that.
    pub fn select_by_rank(self, other: Self) -> Self {
        if other.get_rank() > self.get_rank() { other } else { self }
    }

    fn get_rank(&self) -> u8 {
        match self {
            Self::NoAddresses => 0,
            Self::InvalidAddress { .. } => 1,
            Self::Unreachable { .. } => 2,
            Self::Dns { .. } => 3,
            Self::TimedOut { .. } => 4,
            Self::Refused { .. } => 5,
            Self::ProxyUnreachable { .. } | Self::PacFile { .. } => 6,
            Self::Handshake { error: HandshakeError::Rejected(_) | HandshakeError::Busy { .. }, .. } => 15,
            Self::Handshake { .. } => 7,
            Self::ProxyRefused { .. } => 8,
            Self::Intercepted { evidence: Interception::ForeignTls(_), .. } => 9,
            Self::Intercepted { evidence: Interception::WebSocketRefused(_), .. } => 10,
            Self::Intercepted { evidence: Interception::PlainHttp, .. } => 11,
            Self::ProxyAuthentication { .. } => 12,
            Self::Stalled { .. } => 13,
            Self::WrongKey { .. } => 14,
        }
    }
}
