//! The JSON API: ordinary HTTPS on the controller's port, with a bearer token.

use std::time::Duration;

use data_encoding::BASE64;
use http_body_util::{BodyExt, Limited};
use hyper::{
    HeaderMap, Response, StatusCode,
    body::{Body, Bytes, Incoming},
    header::{ALLOW, AUTHORIZATION, CACHE_CONTROL, CONTENT_TYPE, HeaderValue, WWW_AUTHENTICATE},
};
use serde_json::{Value, json};
use weir_directory::Name;
use weir_enrollment::{
    api::{NETWORK_DOCUMENT_PATH, NetworkDocument, Refusal},
    get_unix_seconds,
};

use super::{
    api::{AdminReply, AdminRequest, RequestOptions},
    api_token::ApiToken,
    authorization::Principal,
    execution::{Command, Outcome},
    json_routes::{RouteError, parse_request},
    output::convert_status,
};
use crate::{controller::Controller, error::Error, http_connection::Request, request_order::RequestStart};

/// About 400,000 rows of a staff list.
const MAX_BODY_SIZE: usize = 64 << 20;
/// `false` if the request has made a change that fewer than half of the relays hold.
const REPLICATION_HEADER: &str = "weir-replicated";
const DELIVERY_POLL_INTERVAL: Duration = Duration::from_millis(20);

/// An extension of a response whose tokens count as delivered once it has been written.
#[derive(Clone)]
pub(crate) struct PendingDelivery {
    /// Of the API token.
    pub name: Name,
    pub command_id: i64,
}

pub(crate) struct Failure {
    pub status: StatusCode,
    pub message: String,
    allowed_methods: Option<&'static str>,
}

impl Failure {
    fn new(status: StatusCode, message: impl ToString) -> Self {
        Self { status, message: message.to_string(), allowed_methods: None }
    }
}

impl From<RouteError> for Failure {
    fn from(error: RouteError) -> Self {
        match error {
            RouteError::NotFound => Self::new(StatusCode::NOT_FOUND, "the API has no such path"),
            RouteError::InvalidInput(message) => Self::new(StatusCode::BAD_REQUEST, message),
            RouteError::MethodNotAllowed(methods) => {
                let message = format!("this path takes {methods}");
                Self { allowed_methods: Some(methods), ..Self::new(StatusCode::METHOD_NOT_ALLOWED, message) }
            }
        }
    }
}

impl From<Error> for Failure {
    fn from(error: Error) -> Self {
        let Error::Refused(refusal) = error else {
            tracing::error!(event = "request_failed", endpoint = "api", %error);
            return Self::new(StatusCode::SERVICE_UNAVAILABLE, Refusal::Unavailable);
        };
        let status = match refusal {
            Refusal::InvalidToken | Refusal::TokenExpired => StatusCode::UNAUTHORIZED,
            Refusal::Forbidden(_) => StatusCode::FORBIDDEN,
            Refusal::NotFound(_) => StatusCode::NOT_FOUND,
            Refusal::Superseded => StatusCode::CONFLICT,
            _ if refusal.is_transient() => StatusCode::SERVICE_UNAVAILABLE,
            _ => StatusCode::UNPROCESSABLE_ENTITY,
        };
        Self::new(status, refusal)
    }
}

impl Controller {
    /// Calls `record_authentication` once the caller has shown a token.
    pub(crate) async fn answer_json_request(
        &self,
        request: Request,
        start: RequestStart,
        record_authentication: impl FnOnce(),
    ) -> Response<Bytes> {
        match self.run_json_request(request, start, record_authentication).await {
            Ok(response) => response,
            Err(Failure { status, message, allowed_methods }) => {
                let mut response = create_response(status, &json!({ "error": message }));
                let scheme = (status == StatusCode::UNAUTHORIZED).then_some((WWW_AUTHENTICATE, "Bearer"));
                for (name, value) in scheme.into_iter().chain(allowed_methods.map(|methods| (ALLOW, methods))) {
                    response.headers_mut().insert(name, HeaderValue::from_static(value));
                }
                response
            }
        }
    }

    pub(crate) async fn authenticate_bearer(&self, headers: &HeaderMap) -> Result<ApiToken, Failure> {
        if self.config.certificate_file.is_none() {
            return Err(Failure::new(StatusCode::NOT_FOUND, "the API needs controller.certificate_file"));
        }
        let header = headers.get(AUTHORIZATION).and_then(|value| value.to_str().ok()?.split_once(' '));
        let token = header
            .filter(|(scheme, _)| scheme.eq_ignore_ascii_case("bearer"))
            .and_then(|it| ApiToken::parse(it.1.trim()));
        let message = "expected the header `Authorization: Bearer TOKEN`, with a token of `weir admin add-token`";
        let token = token.ok_or(Failure::new(StatusCode::UNAUTHORIZED, message))?;
        // The token may have been revoked through another replica, or in entries that the catch-up brings.
        self.refresh_snapshot().await?;
        self.wait_for_startup().await.map_err(Error::from)?;
        token.check(&self.get_snapshot()).map_err(Error::from)?;
        Ok(token)
    }

    async fn run_json_request(
        &self,
        request: Request,
        start: RequestStart,
        record_authentication: impl FnOnce(),
    ) -> Result<Response<Bytes>, Failure> {
        if request.uri().path() == NETWORK_DOCUMENT_PATH && self.config.oidc.is_some() {
            let authority = &self.get_snapshot().authority;
            let (controllers, key) = (authority.controllers.clone(), BASE64.encode(&authority.chain().newest_key().0));
            return Ok(create_response(StatusCode::OK, &json!(NetworkDocument { controllers, key })));
        }
        let token = self.authenticate_bearer(request.headers()).await?;
        record_authentication();
        let (head, body) = request.into_parts();
        let body = read_body(body).await?;
        let request = parse_request(&head.method, head.uri.path_and_query().map_or("", |it| it.as_str()), &body)?;
        // The repetition of an invitation replaces its token, and that of a staff list would skip the joiners.
        let is_staff_list = matches!(request, AdminRequest::Sync { .. }) && !request.is_read_only();
        let command_id = is_staff_list.then(|| rand::random_range(1..=i64::MAX));
        let options = RequestOptions { command_id, ..RequestOptions::default() };
        if is_staff_list {
            self.wait_for_deliveries().await?;
        }
        let command = Command { principal: Principal::Token(&token), options, start };
        let Outcome { mut reply, is_replicated } = self.execute_command(&command, &request).await?;
        let command_id = command_id.filter(|_| !reply.get_tokens().is_empty());
        let (status, value) = self.convert_reply(&request, reply)?;
        let mut response = create_response(status, &value);
        if let Some(command_id) = command_id {
            response.extensions_mut().insert(PendingDelivery { name: token.name.clone(), command_id });
        }
        if !request.is_read_only() {
            response
                .headers_mut()
                .insert(REPLICATION_HEADER, HeaderValue::from_static(if is_replicated { "true" } else { "false" }));
        }
        Ok(response)
    }

    /// Waits until the commands that are delivering tokens now have done so, or their leases have ended. `weir admin`
    /// repeats its request instead.
    async fn wait_for_deliveries(&self) -> Result<(), Error> {
        for (command_id, delivery) in self.get_snapshot().deliveries.clone() {
            while delivery.leased_until > get_unix_seconds() && self.get_snapshot().deliveries.contains_key(&command_id)
            {
                tokio::time::sleep(DELIVERY_POLL_INTERVAL).await;
                self.refresh_snapshot().await?;
            }
        }
        Ok(())
    }

    fn convert_reply(&self, request: &AdminRequest, reply: AdminReply) -> Result<(StatusCode, Value), Failure> {
        let value = match reply {
            AdminReply::Problems(problems) => convert_status(&self.get_network_status(), &problems),
            AdminReply::Changes { changes, losses, is_applied } => {
                let mut value = json!({ "changes": changes, "losses": losses, "is_applied": is_applied });
                if !is_applied && !request.is_read_only() {
                    value["error"] = json!("nothing was changed, because the losses need allow_losses");
                    return Ok((StatusCode::CONFLICT, value));
                }
                value
            }
            AdminReply::Invited(reply) => {
                let message = "the name has enrolled or is revoked; set re_enroll, or device for another device";
                json!(reply.tokens.first().ok_or(Failure::new(StatusCode::CONFLICT, message))?)
            }
            AdminReply::Identities(rows) if matches!(request, AdminRequest::GetIdentity { .. }) => json!(rows.first()),
            AdminReply::Identities(rows) => json!(rows),
            AdminReply::Devices(rows) => json!(rows),
            AdminReply::Topology(rows) => json!(rows),
            AdminReply::Audit(rows) => json!(rows),
            AdminReply::Nodes(rows) => json!(rows),
            AdminReply::Services(rows) => json!(rows),
            AdminReply::Sessions(rows) => json!(rows),
            AdminReply::AuditVerification(result) => json!(result),
            AdminReply::Accesses { rows, is_truncated } => json!({ "rows": rows, "is_truncated": is_truncated }),
            AdminReply::User(details) => json!(details),
            AdminReply::Synced(reply) => json!(reply),
            AdminReply::Revoked { voided_tokens } => json!({ "voided_tokens": voided_tokens }),
            _ => json!({}),
        };
        Ok((StatusCode::OK, value))
    }
}

pub(crate) async fn read_body(body: Incoming) -> Result<Bytes, Failure> {
    let describe_size =
        || Failure::new(StatusCode::PAYLOAD_TOO_LARGE, format!("the body exceeds {MAX_BODY_SIZE} bytes, or is cut"));
    if body.size_hint().lower() > MAX_BODY_SIZE as u64 {
        return Err(describe_size());
    }
    Ok(Limited::new(body, MAX_BODY_SIZE).collect().await.map_err(|_| describe_size())?.to_bytes())
}

pub(crate) fn create_response(status: StatusCode, value: &Value) -> Response<Bytes> {
    let mut response = Response::new(Bytes::from(format!("{value}\n")));
    *response.status_mut() = status;
    response.headers_mut().insert(CONTENT_TYPE, HeaderValue::from_static("application/json"));
    // A reply can hold tokens.
    response.headers_mut().insert(CACHE_CONTROL, HeaderValue::from_static("no-store"));
    response
}
