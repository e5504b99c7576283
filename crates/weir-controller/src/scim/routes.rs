//! Answers the requests below `/scim/v2`.

use std::sync::Arc;

use hyper::{
    Method, Response, StatusCode,
    body::Bytes,
    header::{CONTENT_TYPE, HOST, HeaderValue, LOCATION, RETRY_AFTER, WWW_AUTHENTICATE},
};
use percent_encoding::percent_decode_str;
use serde_json::{Value, json};
use weir_enrollment::api::Refusal;

use super::{
    failure::Failure,
    patch::{Edit, parse_id},
    query::{Query, format_list},
    schema::{describe_resource_type, describe_schema, describe_service},
};
use crate::{
    account::AdminRole,
    admin::{api_token::ApiToken, json_api},
    controller::Controller,
    error::Error,
    http_connection::Request,
    request_order::RequestStart,
    scim_resources::{ResourceKind, Resources},
    snapshot::Snapshot,
    transaction::{Transaction, WriteMode},
    withdrawals::Withdrawal,
};

const BASE_PATH: &str = "/scim/v2";

enum Change<'a> {
    Create(&'a Value),
    Replace(u64, &'a Value),
    Patch(u64, &'a Value),
    Delete(u64),
}

pub(crate) fn is_scim_path(path: &str) -> bool {
    path.strip_prefix(BASE_PATH).is_some_and(|rest| rest.is_empty() || rest.starts_with('/'))
}

impl From<json_api::Failure> for Failure {
    fn from(failure: json_api::Failure) -> Self {
        // A provider takes 409 for a duplicate.
        let is_superseded = failure.status == StatusCode::CONFLICT;
        Self::new(if is_superseded { StatusCode::SERVICE_UNAVAILABLE } else { failure.status }, failure.message)
    }
}

impl From<Error> for Failure {
    fn from(error: Error) -> Self {
        json_api::Failure::from(error).into()
    }
}

impl Controller {
    /// Calls `record_authentication` once the caller has shown a token.
    pub(crate) async fn answer_scim_request(
        &self,
        request: Request,
        start: RequestStart,
        record_authentication: impl FnOnce(),
    ) -> Response<Bytes> {
        self.run_scim_request(request, start, record_authentication).await.unwrap_or_else(|failure| {
            let Failure { status, scim_type, detail } = failure;
            let mut body = json!({
                "schemas": ["urn:ietf:params:scim:api:messages:2.0:Error"], "status": status.as_str(), "detail": detail,
            });
            scim_type.into_iter().for_each(|scim_type| body["scimType"] = scim_type.into());
            let mut response = create_response(status, &body);
            let header = match status {
                StatusCode::UNAUTHORIZED => Some((WWW_AUTHENTICATE, "Bearer")),
                StatusCode::TOO_MANY_REQUESTS => Some((RETRY_AFTER, "600")),
                _ => None,
            };
            response.headers_mut().extend(header.map(|(name, value)| (name, HeaderValue::from_static(value))));
            response
        })
    }

    async fn run_scim_request(
        &self,
        request: Request,
        start: RequestStart,
        record_authentication: impl FnOnce(),
    ) -> Result<Response<Bytes>, Failure> {
        let (head, body) = request.into_parts();
        let token = self.authenticate_bearer(&head.headers).await?;
        authorize_token(&token, &self.get_snapshot())?;
        record_authentication();
        let (bytes, mut body) = (json_api::read_body(body).await?, Value::Null);
        if [Method::POST, Method::PUT, Method::PATCH].contains(&head.method) && !bytes.is_empty() {
            let result = serde_json::from_slice(bytes.strip_prefix("\u{feff}".as_bytes()).unwrap_or(&bytes));
            body = result
                .map_err(|error| Failure::create_bad_request("invalidSyntax", format!("invalid JSON: {error}")))?;
        }
        let path = percent_decode_str(&head.uri.path()[BASE_PATH.len()..]).decode_utf8_lossy();
        let segments: Vec<_> = path.trim_matches('/').split('/').collect();
        let host = head.headers.get(HOST).and_then(|host| host.to_str().ok()).unwrap_or_default();
        let pairs = url::form_urlencoded::parse(head.uri.query().unwrap_or_default().as_bytes());
        let parameters = pairs.map(|(name, value)| (name, value.into_owned())).collect();
        let parameters = if segments.last() == Some(&".search") { &body } else { &parameters };
        let (query, snapshot) = (Query::parse(format!("https://{host}{BASE_PATH}"), parameters)?, self.get_snapshot());
        let Some(kind) =
            ResourceKind::ALL.into_iter().find(|kind| segments[0].strip_suffix('s') == Some(kind.as_str()))
        else {
            return Ok(create_response(
                StatusCode::OK,
                &answer_root_request(&head.method, &segments, &query, &snapshot)?,
            ));
        };
        let get_id = |text: &str| parse_id(text).ok_or_else(|| describe_absence(kind));
        let change = match (head.method.as_str(), &segments[1..]) {
            ("GET", []) | ("POST", [".search"]) => {
                return Ok(create_response(StatusCode::OK, &query.list_resources(&snapshot, &[kind])));
            }
            ("GET", [id]) => return respond_with_resource(StatusCode::OK, &query, &snapshot, kind, get_id(id)?),
            ("POST", []) => Change::Create(&body),
            ("PUT", [id]) => Change::Replace(get_id(id)?, &body),
            ("PATCH", [id]) => Change::Patch(get_id(id)?, &body),
            ("DELETE", [id]) => Change::Delete(get_id(id)?),
            (_, [] | [_]) => return Err(refuse_method()),
            _ => return Err(describe_absence(kind)),
        };
        drop(snapshot);
        let (id, snapshot) = self.commit_change(&token, start, kind, &change).await?;
        match change {
            Change::Create(_) => respond_with_resource(StatusCode::CREATED, &query, &snapshot, kind, id),
            Change::Replace(..) => respond_with_resource(StatusCode::OK, &query, &snapshot, kind, id),
            // A group can have 400,000 members.
            Change::Patch(..) if kind == ResourceKind::User || !query.attributes.is_empty() => {
                respond_with_resource(StatusCode::OK, &query, &snapshot, kind, id)
            }
            _ => {
                Ok(Response::builder().status(StatusCode::NO_CONTENT).body(Bytes::new()).expect("the status is valid"))
            }
        }
    }

    /// Returns the resource's id, and the state after the change.
    async fn commit_change(
        &self,
        token: &ApiToken,
        start: RequestStart,
        kind: ResourceKind,
        change: &Change<'_>,
    ) -> Result<(u64, Arc<Snapshot>), Failure> {
        // A request that is invalid or too large never takes the write lock.
        match change.create_edit(&self.get_snapshot().scim, kind, 0) {
            Err(failure) if failure.status == StatusCode::BAD_REQUEST => return Err(failure),
            _ => {}
        }
        let apply_change = |transaction: &mut Transaction<'_>| {
            let result =
                authorize_token(token, transaction.base).and_then(|()| transaction.apply_change(kind, change, start));
            match (&result, change.find_absent_resource(transaction.base, kind)) {
                // The provider takes the request as done, although a branch that is not merged yet may have the resource.
                (Err(failure), Some(withdrawal)) if failure.status == StatusCode::NOT_FOUND => {
                    transaction.record_withdrawal(withdrawal)
                }
                (Err(_), _) => transaction.discard_changes(),
                (Ok(_), _) => {}
            }
            // Each change of a resource has an audit entry.
            let has_effect = !transaction.entry.audit.is_empty() || transaction.accounts != transaction.base.accounts;
            Ok(result.map(|id| (id, has_effect && transaction.entry.replies.is_empty())))
        };
        match self.write(token.name.as_str(), WriteMode::Command, apply_change).await? {
            (Ok((id, true)), snapshot) => {
                self.poll_contacts.wait_for_relay(snapshot.version()).await;
                Ok((id, snapshot))
            }
            // A request without an effect may repeat one that is not confirmed yet.
            (Ok((id, false)), snapshot) => self.require_quorum(&snapshot).await.map(|()| (id, snapshot)),
            // So may a deletion that finds nothing, or a creation that finds its resource.
            (Err(failure), snapshot) if [StatusCode::NOT_FOUND, StatusCode::CONFLICT].contains(&failure.status) => {
                self.require_quorum(&snapshot).await.and(Err(failure))
            }
            (Err(failure), _) if failure.status == StatusCode::TOO_MANY_REQUESTS => {
                let record_refusal = |transaction: &mut Transaction<'_>| {
                    if transaction.marks.removals.blocked_token.replace(token.name.clone()).is_none() {
                        transaction.record_audit("block-removals", "", &failure.detail);
                    }
                    Ok(())
                };
                tracing::error!(event = "removals_blocked", token = %token.name, detail = failure.detail);
                self.write(token.name.as_str(), WriteMode::Command, record_refusal).await?;
                Err(failure)
            }
            (Err(failure), _) => Err(failure),
        }
    }

    async fn require_quorum(&self, snapshot: &Snapshot) -> Result<(), Failure> {
        let detail = "a change is in force, but fewer than half of the relays have saved it; repeat the request";
        let is_confirmed = self.wait_for_quorum(snapshot).await;
        if is_confirmed { Ok(()) } else { Err(Failure::new(StatusCode::SERVICE_UNAVAILABLE, detail)) }
    }
}

impl Change<'_> {
    /// Returns the withdrawal of a request that takes access from a resource which `snapshot` lacks, unless it is recorded.
    fn find_absent_resource(&self, snapshot: &Snapshot, kind: ResourceKind) -> Option<Withdrawal> {
        let (Self::Replace(id, _) | Self::Patch(id, _) | Self::Delete(id)) = *self else { return None };
        let (resources, withdrawal) = (&snapshot.scim, Withdrawal::Resource(kind, id));
        if resources.get_resource(kind, id).is_some() || snapshot.withdrawals.contains_key(&withdrawal) {
            return None;
        }
        let edit = match *self {
            Self::Replace(_, body) => Edit::from_resource(resources, kind, id, body),
            Self::Patch(_, body) => {
                Edit::from_patch(resources, kind, id, json!({ kind.get_unique_attribute(): "absent" }), body)
            }
            _ => return Some(withdrawal),
        };
        edit.is_ok_and(|edit| edit.has_removal()).then_some(withdrawal)
    }

    /// Also returns the resource's id, which is `new_id` for a new one. A deletion has no edit.
    fn create_edit<'a>(
        &self,
        resources: &'a Resources,
        kind: ResourceKind,
        new_id: u64,
    ) -> Result<(u64, Option<Edit<'a>>), Failure> {
        let get_resource = |id| resources.get_resource(kind, id).ok_or_else(|| describe_absence(kind));
        Ok(match *self {
            Self::Create(body) => (new_id, Some(Edit::from_resource(resources, kind, new_id, body)?)),
            Self::Replace(id, body) => {
                (id, Some(get_resource(id).and_then(|_| Edit::from_resource(resources, kind, id, body))?))
            }
            Self::Patch(id, body) => {
                (id, Some(Edit::from_patch(resources, kind, id, get_resource(id)?.parse_attributes(), body)?))
            }
            Self::Delete(id) => (get_resource(id).map(|_| id)?, None),
        })
    }
}

impl Transaction<'_> {
    /// Returns the resource's id.
    fn apply_change(&mut self, kind: ResourceKind, change: &Change<'_>, start: RequestStart) -> Result<u64, Failure> {
        let resources = &self.base.scim;
        let (id, edit) = change.create_edit(resources, kind, self.entry.version)?;
        // A removal of single members concerns only their accounts, and not the group's other requests.
        let previous = resources.get_resource(kind, id);
        let previous = previous.filter(|it| !edit.as_ref().is_some_and(|edit| edit.is_member_removal_from(it)));
        let is_outdated = previous.is_some_and(|it| self.is_later_write(resources.get_write_version(id, it), start));
        self.save_resource(kind, id, edit)?;
        if is_outdated && self.has_changes() {
            return Err(Error::from(Refusal::Superseded).into());
        }
        self.check_order(start).map_err(Error::from)?;
        let removals = self.list_removals();
        if !removals.is_empty() {
            self.record_removals(&removals)?;
        }
        // Every relay gets such an entry at once. An import's other entries wake only a few.
        if !removals.is_empty() || self.contents != *self.base.contents() {
            self.entry.replies.push(Default::default());
        }
        Ok(id)
    }
}

fn authorize_token(token: &ApiToken, snapshot: &Snapshot) -> Result<(), Failure> {
    match token.check(snapshot).map_err(Error::from)? {
        AdminRole::Scim | AdminRole::Owner => Ok(()),
        _ => Err(Failure::new(StatusCode::FORBIDDEN, "SCIM needs a token with the role scim or owner")),
    }
}

/// Answers a request for anything but users or groups.
fn answer_root_request(
    method: &Method,
    segments: &[&str],
    query: &Query,
    snapshot: &Snapshot,
) -> Result<Value, Failure> {
    let describe_absence = || Failure::new(StatusCode::NOT_FOUND, "the service has no such path");
    let describe_kind = match segments {
        [".search"] if method == Method::POST => return Ok(query.list_resources(snapshot, &ResourceKind::ALL)),
        [".search"] => return Err(refuse_method()),
        ["ServiceProviderConfig"] | ["ResourceTypes" | "Schemas", ..] if method != Method::GET => {
            return Err(refuse_method());
        }
        ["ServiceProviderConfig"] => return Ok(describe_service(&query.base_url)),
        ["ResourceTypes", ..] => describe_resource_type,
        ["Schemas", ..] => describe_schema,
        ["Bulk" | "Me"] => return Err(Failure::new(StatusCode::NOT_IMPLEMENTED, "the service has no such endpoint")),
        _ => return Err(describe_absence()),
    };
    let documents = ResourceKind::ALL.map(|kind| describe_kind(kind, &query.base_url));
    match segments {
        [_] => Ok(format_list(documents.into(), ResourceKind::ALL.len(), 1)),
        _ => documents.into_iter().find(|it| it["id"] == segments[1..].join("/")).ok_or_else(describe_absence),
    }
}

fn respond_with_resource(
    status: StatusCode,
    query: &Query,
    snapshot: &Snapshot,
    kind: ResourceKind,
    id: u64,
) -> Result<Response<Bytes>, Failure> {
    let resource = snapshot.scim.get_resource(kind, id).ok_or_else(|| describe_absence(kind))?;
    let mut response = create_response(status, &query.format_resource(snapshot, kind, id, resource));
    response.headers_mut().extend(query.format_location(kind, id).parse().ok().map(|value| (LOCATION, value)));
    Ok(response)
}

fn create_response(status: StatusCode, value: &Value) -> Response<Bytes> {
    let mut response = json_api::create_response(status, value);
    response.headers_mut().insert(CONTENT_TYPE, HeaderValue::from_static("application/scim+json"));
    response
}

fn describe_absence(kind: ResourceKind) -> Failure {
    Failure::new(StatusCode::NOT_FOUND, format!("no {} has this id", kind.as_str()))
}

fn refuse_method() -> Failure {
    Failure::new(StatusCode::METHOD_NOT_ALLOWED, "the path does not take this method")
}
