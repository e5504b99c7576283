//! Turns a request of the JSON API into a command.

use std::time::Duration;

use hyper::Method;
use percent_encoding::percent_decode_str;
use serde::{Deserialize, de::DeserializeOwned};
use weir_directory::Name;

use super::access::parse_time;
use super::api::{
    AccessFilter, AdminRequest, Approval, AuditFilter, InviteRequest, Invitee, Kind, Roster, SyncRequest,
};

const PATH_PREFIX: &str = "/api/v1/";
const DEFAULT_ROW_LIMIT: u32 = 100;

#[derive(Debug, PartialEq, Eq)]
pub enum RouteError {
    NotFound,
    /// With the methods that the path has.
    MethodNotAllowed(&'static str),
    InvalidInput(String),
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct TopologyBody {
    topology: String,
    #[serde(default)]
    dry_run: bool,
    #[serde(default)]
    allow_losses: bool,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct InvitationBody {
    name: Name,
    #[serde(default)]
    groups: Vec<Name>,
    device: Option<Name>,
    #[serde(default)]
    re_enroll: bool,
    #[serde(default, with = "humantime_serde")]
    lifetime: Option<Duration>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct GroupsBody {
    groups: Vec<Name>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct SubjectBody {
    subject: String,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct GrantBody {
    #[serde(with = "humantime_serde")]
    duration: Duration,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct StaffBody {
    technicians: Vec<StaffRow>,
    #[serde(default)]
    dry_run: bool,
    #[serde(default)]
    reinstate: bool,
    max_revocations: Option<usize>,
    max_grants: Option<usize>,
    #[serde(default, with = "humantime_serde")]
    lifetime: Option<Duration>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct StaffRow {
    name: Name,
    groups: Vec<Name>,
}

/// `target` is the path with any query.
pub fn parse_request(method: &Method, target: &str, body: &[u8]) -> Result<AdminRequest, RouteError> {
    let (path, query) = target.split_once('?').unwrap_or((target, ""));
    let segments: Vec<_> = path.strip_prefix(PATH_PREFIX).ok_or(RouteError::NotFound)?.split('/').collect();
    let mut query = Query(url::form_urlencoded::parse(query.as_bytes()).into_owned().collect());
    let request = match (method.as_str(), &segments[..]) {
        ("GET", ["status"]) => AdminRequest::GetStatus,
        ("GET", ["nodes"]) => AdminRequest::ListNodes,
        ("GET", ["services"]) => AdminRequest::ListServices,
        ("GET", ["sessions"]) => AdminRequest::ListSessions { name: query.take_value("name", str::parse)? },
        ("GET", ["devices"]) => AdminRequest::ListDevices { name: None },
        ("GET", ["audit"]) => AdminRequest::GetAudit {
            name: query.take_value("name", str::parse)?,
            limit: query.take_value("limit", str::parse)?.unwrap_or(DEFAULT_ROW_LIMIT),
        },
        ("GET", ["audit", "search"]) => AdminRequest::SearchAudit(AuditFilter {
            text: query.take_value("text", str::parse)?.unwrap_or_default(),
            since: query.take_value("since", parse_time)?.unwrap_or(0),
            until: query.take_value("until", parse_time)?,
            before: query.take_value("before", str::parse)?,
            limit: query.take_value("limit", str::parse)?.unwrap_or(DEFAULT_ROW_LIMIT),
            name: None,
        }),
        ("GET", ["access"]) => AdminRequest::ListAccesses(AccessFilter {
            user: query.take_value("user", str::parse)?,
            service: query.take_value("service", str::parse)?,
            since: query.take_value("since", parse_time)?.unwrap_or(0),
            until: query.take_value("until", parse_time)?,
            limit: query.take_value("limit", str::parse)?.unwrap_or(DEFAULT_ROW_LIMIT),
            min_start: 0,
        }),
        ("GET", ["audit", "verification"]) => AdminRequest::VerifyAudit,
        ("GET", ["identities"]) => AdminRequest::List {
            kind: query.take_value("kind", |text| <Kind as clap::ValueEnum>::from_str(text, false))?,
        },
        ("GET", ["topology"]) => AdminRequest::GetTopology,
        ("PUT", ["topology"]) => parse_body::<TopologyBody>(body)?.into(),
        ("PUT", ["staff"]) => parse_body::<StaffBody>(body)?.into(),
        ("POST", ["invitations"]) => parse_body::<InvitationBody>(body)?.into(),
        (method, ["identities", name, rest @ ..]) => parse_identity_request(method, parse_name(name)?, rest, body)?,
        (
            _,
            ["status" | "nodes" | "services" | "sessions" | "devices" | "access" | "audit" | "identities"]
            | ["audit", "search" | "verification"],
        ) => {
            return Err(RouteError::MethodNotAllowed("GET"));
        }
        (_, ["topology"]) => return Err(RouteError::MethodNotAllowed("GET, PUT")),
        (_, ["staff"]) => return Err(RouteError::MethodNotAllowed("PUT")),
        (_, ["invitations"]) => return Err(RouteError::MethodNotAllowed("POST")),
        _ => return Err(RouteError::NotFound),
    };
    // An ignored `?dry_run=true` would make the change that its caller meant to avoid.
    match query.0.first() {
        Some((key, _)) => Err(RouteError::InvalidInput(format!("unknown or repeated query parameter {key:?}"))),
        None => Ok(request),
    }
}

fn parse_identity_request(
    method: &str,
    name: Name,
    segments: &[&str],
    body: &[u8],
) -> Result<AdminRequest, RouteError> {
    if method == "DELETE" && !body.is_empty() {
        return Err(RouteError::InvalidInput("DELETE takes no body".into()));
    }
    Ok(match (method, segments) {
        ("GET", []) => AdminRequest::GetIdentity { name },
        ("DELETE", []) => AdminRequest::Revoke { names: vec![name], allow_unknown: false },
        ("GET", ["details"]) => AdminRequest::ShowUser { name },
        ("GET", ["devices"]) => AdminRequest::ListDevices { name: Some(name) },
        ("DELETE", ["devices", device]) => AdminRequest::RevokeDevice { name, device: parse_name(device)? },
        ("PUT", ["groups"]) => AdminRequest::SetGroups { name, groups: parse_body::<GroupsBody>(body)?.groups },
        ("PUT", ["grants", group]) => AdminRequest::SetGrant {
            name,
            group: parse_name(group)?,
            duration: Some(parse_body::<GrantBody>(body)?.duration),
        },
        ("DELETE", ["grants", group]) => AdminRequest::SetGrant { name, group: parse_name(group)?, duration: None },
        ("PUT", ["subject"]) => AdminRequest::Link { name, subject: Some(parse_body::<SubjectBody>(body)?.subject) },
        ("DELETE", ["subject"]) => AdminRequest::Link { name, subject: None },
        (_, []) => return Err(RouteError::MethodNotAllowed("GET, DELETE")),
        (_, ["details" | "devices"]) => return Err(RouteError::MethodNotAllowed("GET")),
        (_, ["devices", _]) => return Err(RouteError::MethodNotAllowed("DELETE")),
        (_, ["groups"]) => return Err(RouteError::MethodNotAllowed("PUT")),
        (_, ["grants", _] | ["subject"]) => return Err(RouteError::MethodNotAllowed("PUT, DELETE")),
        _ => return Err(RouteError::NotFound),
    })
}

/// The parameters that have not been taken.
struct Query(Vec<(String, String)>);

impl Query {
    fn take_value<T, E: std::fmt::Display>(
        &mut self,
        key: &str,
        parse_value: impl FnOnce(&str) -> Result<T, E>,
    ) -> Result<Option<T>, RouteError> {
        let value = self.0.iter().position(|(other, _)| other == key).map(|index| self.0.remove(index).1);
        let describe_error = |error| RouteError::InvalidInput(format!("query parameter {key}: {error}"));
        value.map(|text| parse_value(&text).map_err(describe_error)).transpose()
    }
}

fn parse_name(segment: &str) -> Result<Name, RouteError> {
    percent_decode_str(segment)
        .decode_utf8_lossy()
        .parse()
        .map_err(|error| RouteError::InvalidInput(format!("{error}")))
}

fn parse_body<T: DeserializeOwned>(body: &[u8]) -> Result<T, RouteError> {
    serde_json::from_slice(body).map_err(|error| RouteError::InvalidInput(format!("invalid body: {error}")))
}

impl From<TopologyBody> for AdminRequest {
    fn from(TopologyBody { topology, dry_run, allow_losses }: TopologyBody) -> Self {
        Self::Apply { topology, approval: Approval::from_flags(dry_run, allow_losses) }
    }
}

impl From<InvitationBody> for AdminRequest {
    fn from(InvitationBody { name, groups, device, re_enroll, lifetime }: InvitationBody) -> Self {
        let roster = Roster { invitees: vec![Invitee { name, groups, line: None }], errors: Vec::new() };
        Self::Invite(InviteRequest { roster, lifetime, allow_reissue: true, allow_reenrollment: re_enroll, device })
    }
}

impl From<StaffBody> for AdminRequest {
    fn from(StaffBody { technicians, dry_run, reinstate, max_revocations, max_grants, lifetime }: StaffBody) -> Self {
        let create_invitee = |(StaffRow { name, groups }, number)| Invitee { name, groups, line: Some(number) };
        let roster =
            Roster { invitees: technicians.into_iter().zip(1..).map(create_invitee).collect(), errors: Vec::new() };
        let request = SyncRequest {
            roster,
            lifetime,
            allow_reinstatement: reinstate,
            max_revocations,
            max_grants,
            ..SyncRequest::default()
        };
        Self::Sync { request: request.with_default_limits(), approval: Approval::from_flags(dry_run, true) }
    }
}
