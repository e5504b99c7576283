//! The messages between nodes and the controller.
//!
//! Each call is an HTTP POST inside mutual TLS, and only polls share a connection.
//! The request body is a postcard value, and the reply body is a postcard
//! `Result<_, Refusal>`. A caller's credential travels in the `Authorization` header, so that the controller can
//! check it before it reads a large body. A reply body may start with [`HEARTBEAT`] bytes.

use std::time::Duration;

use aws_lc_rs::digest::{SHA256, digest};
use data_encoding::{BASE64, BASE64URL_NOPAD};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use weir_directory::{
    AdmissionError, KeyChain, LogBlock, LogPosition, LogTransfer, Name, NodeReport, PublicKeys, SessionSummary,
    Signature, Signed, SignedCredential, UnixSeconds, Update, VerifyingKey,
};

use crate::PackedUpdate;

/// [`EnrollRequest`] to [`Grant`].
pub const ENROLL_PATH: &str = "/v3/enroll";
/// [`RenewRequest`] to [`Grant`].
pub const RENEW_PATH: &str = "/v3/renew";
/// `()` to [`LoginSettings`].
pub const LOGIN_SETTINGS_PATH: &str = "/v3/login-settings";
/// `()` to [`DeviceAuthorization`].
pub const DEVICE_AUTHORIZATION_PATH: &str = "/v3/device-authorization";
/// [`LoginRequest`] to [`LoginReply`].
pub const LOGIN_PATH: &str = "/v3/login";
/// Ordinary HTTPS gets the JSON of a [`NetworkDocument`] here.
pub const NETWORK_DOCUMENT_PATH: &str = "/.well-known/weir";
/// A device's previous key signs its next [`PublicKeys`] in this context.
pub const SUCCESSOR_CONTEXT: &str = "weir/3 successor";
/// [`PollRequest`] to [`PollReply`].
pub const POLL_PATH: &str = "/v3/directory";
/// [`FetchRequest`] to [`FetchReply`].
pub const FETCH_PATH: &str = "/v3/public-directory";
/// `()` to a signed [`weir_directory::Endorsement`] of the calling connector.
pub const ENDORSE_PATH: &str = "/v3/endorsement";
/// [`ReportRequest`] to `()`.
pub const REPORT_PATH: &str = "/v3/report";
/// A connector's [`weir_directory::access::AccessBatch`] to `()`, once it is stored.
pub const ACCESS_PATH: &str = "/v3/access";

/// A relay or connector reports at least this often.
pub const REPORT_INTERVAL: Duration = Duration::from_secs(5);
/// The controller holds a poll for at most this long.
pub const MAX_POLL_WAIT: Duration = Duration::from_secs(60);

/// Shows that the controller is still working on the request. No encoded `Result` starts with this byte.
pub const HEARTBEAT: u8 = 0xff;
pub const HEARTBEAT_INTERVAL: Duration = Duration::from_secs(1);

/// Precedes the release in the `User-Agent` header.
pub const USER_AGENT_PREFIX: &str = "weir/";
/// Has the caller's clock in Unix seconds. A controller reads it in polls, and version 0.3.0 ignores it.
pub const TIME_HEADER: &str = "weir-time";

const AUTHORIZATION_SCHEME: &str = "Weir ";

#[derive(Clone, Serialize, Deserialize)]
pub struct EnrollRequest {
    pub name: Name,
    pub secret: [u8; 24],
    /// The signing key must be the caller's TLS key.
    pub keys: PublicKeys,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Grant {
    pub signed_credential: SignedCredential,
    pub chain: KeyChain,
    pub controllers: Vec<String>,
    /// After an enrollment, the whole directory. After a client's renewal, what the client lacks of it.
    pub directory: Option<PackedUpdate>,
    /// The encrypted refresh token of a device that has signed in, for its next [`RenewRequest`].
    pub sealed_session: Option<Vec<u8>>,
}

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct RenewRequest {
    /// Of the cached directory, or 0.
    pub held_version: u64,
    pub sealed_session: Option<Vec<u8>>,
}

/// What a token tells a new node, without the secret.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct NetworkDocument {
    /// `HOST:PORT` of each controller.
    pub controllers: Vec<String>,
    /// One of the network's signing keys, in Base64.
    pub key: String,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct LoginSettings {
    /// It lacks the parameters that differ for each login.
    pub authorization_url: String,
    /// A loopback URL. Without a port, any is allowed.
    pub redirect_uri: String,
    pub has_device_flow: bool,
}

/// The provider's answer in RFC 8628.
#[derive(Clone, Serialize, Deserialize)]
pub struct DeviceAuthorization {
    pub device_code: String,
    pub user_code: String,
    /// Google's name for it predates the RFC.
    #[serde(alias = "verification_url")]
    pub verification_uri: String,
    /// These two are in seconds.
    pub expires_in: u32,
    pub interval: Option<u32>,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct LoginRequest {
    pub proof: LoginProof,
    /// The signing key must be the caller's TLS key.
    pub keys: PublicKeys,
    /// It gets a suffix if another device of the user has it.
    pub device: Name,
    pub predecessor: Option<Predecessor>,
    /// The login fails if it is another user's.
    pub expected_name: Option<Name>,
}

/// The key that the device had, which the login replaces. It has signed the new ones in [`SUCCESSOR_CONTEXT`].
#[derive(Clone, Serialize, Deserialize)]
pub struct Predecessor {
    pub key: VerifyingKey,
    pub signature: Signature,
}

#[derive(Clone, Serialize, Deserialize)]
pub enum LoginProof {
    /// The authorization request had the nonce of [`compute_nonce`].
    Code {
        code: String,
        verifier: String,
        redirect_uri: String,
    },
    DeviceCode(String),
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum LoginReply {
    Granted(Box<Grant>),
    /// The user has not confirmed the device code yet.
    Pending,
    /// The same, and the provider asks for a longer interval.
    SlowDown,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct PollRequest {
    /// The version and head digest of the caller's directory.
    pub held: Option<(u64, [u8; 32])>,
    /// A relay's copy of the log.
    pub log: Option<HeldLog>,
    /// What the previous reply asked for.
    pub upload: Option<Upload>,
    pub wait: Duration,
}

impl PollRequest {
    /// Returns [`POLL_PATH`] with a query that holds [`HeldLog::details`].
    pub fn format_target(&self) -> String {
        format_target(POLL_PATH, self.log.and_then(|log| log.details))
    }

    /// Adds what [`Self::format_target`] has put into `query`.
    pub fn with_query(self, query: Option<&str>) -> Result<Self, Refusal> {
        let details = parse_query(query)?;
        Ok(Self { log: self.log.map(|log| HeldLog { details, ..log }), ..self })
    }
}

#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
pub struct HeldLog {
    pub position: LogPosition,
    /// False while the caller's disk takes no blocks.
    pub is_writable: bool,
    /// It travels in the URL's query, because version 0.3.0 refuses a longer body. A relay of that version sends none,
    /// and does not know [`PollReply::ReplaceLog`].
    #[serde(skip)]
    pub details: Option<CopyDetails>,
}

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct CopyDetails {
    /// The copy may lack entries that its holder has confirmed.
    pub is_partial: bool,
    /// The end of the unfinished copy that is to replace it.
    pub replacement: Option<LogPosition>,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum Upload {
    Directory(Box<Update>),
    Blocks(Vec<Signed<LogBlock>>),
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum PollReply {
    /// Without `update`, the caller's directory is the newest. `blocks` continue the caller's log.
    Changes { update: Option<Box<Update>>, blocks: Vec<Signed<LogBlock>> },
    /// The controller has no record of the caller's directory.
    DirectoryRequired,
    /// The controller lacks blocks of the caller's log, and asks for those that follow the first `sequence`.
    BlocksRequired { sequence: u64 },
    /// The caller keeps only the first `sequence` blocks. The others are damaged, or are part of an incomplete entry.
    TruncateLog { sequence: u64 },
    /// Like `Changes`, for a caller whose log the controller has merged. `transfer` continues a prefix of that log, or
    /// its replacement.
    ReplaceLog { update: Option<Box<Update>>, transfer: LogTransfer },
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct FetchRequest {
    pub held_version: u64,
    pub condition: FetchCondition,
}

/// When a controller sends a newer directory. Entry relays pace an update behind the streams, and a copy from a
/// controller can fill a slow link.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum FetchCondition {
    Always,
    /// The encoded update has at most this many bytes.
    MaxSize(u32),
    /// The caller's [`weir_directory::Directory::compute_connector_digest`] differs from the controller's.
    ConnectorsDiffer([u8; 32]),
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct FetchReply {
    /// The public part of a newer directory.
    pub update: Option<Box<Update>>,
    pub unix_time: UnixSeconds,
    /// How long the caller may use connectors without an endorsement before it asks again.
    pub check_interval: Duration,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct ReportRequest {
    pub state: ReportedState,
    /// Replaces a connector's previous list.
    pub sessions: Option<Vec<SessionSummary>>,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct ReportedState {
    /// The release, as a name so that it is safe to print.
    pub version: Name,
    pub directory_version: u64,
    pub report: NodeReport,
}

/// Why the controller did not carry out a request.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Refusal {
    #[error("the token is not valid: it is mistyped, revoked or replaced by a newer one")]
    InvalidToken,
    #[error("the token has expired; ask for a new one")]
    TokenExpired,
    #[error("the token has already been used")]
    TokenUsed,
    #[error(transparent)]
    Admission(#[from] AdmissionError),
    #[error("the credential expired more than the renewal grace period ago; enroll again with a new token")]
    GracePeriodEnded,
    #[error("the controller is catching up: {reported_count} of {relay_count} relays have reported their directory{}", if *.relay_count == 0 { "; if the network has no enrolled relay, run `weir admin skip-catch-up`" } else { "" })]
    CatchingUp { reported_count: usize, relay_count: usize },
    #[error("the controller cannot use its storage; see its log")]
    Unavailable,
    #[error("{0}")]
    InvalidRequest(String),
    /// The errors in the caller's input file.
    #[error("{}", .0.iter().map(LineError::to_string).collect::<Vec<_>>().join("\n"))]
    InvalidLines(Vec<LineError>),
    /// An admin's request overlaps one that may be later. The caller sends it again.
    #[error("other commands changed the same names while this one ran; repeat it")]
    Superseded,
    #[error(
        "the controller has no record of this device, since a restoration lost it; sign in, or enroll with a new token"
    )]
    EnrollmentLost,
    /// The admin's role does not allow the request.
    #[error("{0}")]
    Forbidden(String),
    /// The name or device that the request concerns does not exist.
    #[error("{0}")]
    NotFound(String),
    #[error("the identity provider cannot be asked: {0}")]
    ProviderUnavailable(String),
    #[error("this device must sign in again, because {0}; run `weir login`")]
    LoginRequired(String),
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[error("line {line}: {message}")]
pub struct LineError {
    pub line: u64,
    pub message: String,
}

impl Refusal {
    pub fn is_transient(&self) -> bool {
        matches!(self, Self::CatchingUp { .. } | Self::Unavailable | Self::ProviderUnavailable(_))
    }
}

/// Whether the controller sends a [`HEARTBEAT`] every [`HEARTBEAT_INTERVAL`] until it has the reply for `path`.
pub fn has_heartbeats(path: &str) -> bool {
    [ENROLL_PATH, RENEW_PATH, FETCH_PATH, ENDORSE_PATH, LOGIN_SETTINGS_PATH, DEVICE_AUTHORIZATION_PATH, LOGIN_PATH]
        .contains(&path)
}

/// The query of [`ACCESS_PATH`].
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct AccessQuery {
    pub coverage: weir_directory::access::Coverage,
    /// The reply may have the end of the newest gap, which an earlier connector cannot decode.
    pub reads_gaps: weir_directory::Trailing<()>,
    /// As in the batch. It needs `reads_gaps`.
    pub repeated_after: weir_directory::Trailing<u64>,
}

/// Returns `path` with `value` as its query. A controller that does not know the value ignores it.
pub fn format_target(path: &str, value: Option<impl Serialize>) -> String {
    value.map_or(path.into(), |value| format!("{path}?{}", BASE64URL_NOPAD.encode(&weir_directory::encode(&value))))
}

/// Returns the value of [`format_target`]. A later release may append fields to it.
pub fn parse_query<T: DeserializeOwned>(query: Option<&str>) -> Result<Option<T>, Refusal> {
    let parse_value = |query: &str| weir_directory::decode_prefix(&BASE64URL_NOPAD.decode(query.as_bytes()).ok()?);
    query.map(|it| parse_value(it).ok_or(Refusal::InvalidRequest("the URL's query is malformed".into()))).transpose()
}

/// Binds an ID token to the keys that it enrolls, so that any replica can check it without a stored state.
pub fn compute_nonce(keys: &PublicKeys) -> String {
    BASE64URL_NOPAD.encode(digest(&SHA256, &weir_directory::encode(&("weir/3 login", keys))).as_ref())
}

pub fn encode_authorization(credential: &impl Serialize) -> String {
    format!("{AUTHORIZATION_SCHEME}{}", BASE64.encode(&weir_directory::encode(credential)))
}

pub fn decode_authorization<T: DeserializeOwned>(header: &[u8]) -> Option<T> {
    weir_directory::decode(&BASE64.decode(header.strip_prefix(AUTHORIZATION_SCHEME.as_bytes())?).ok()?)
}
