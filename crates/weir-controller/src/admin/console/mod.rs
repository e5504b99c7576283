//! The web console: pages that the controller renders, without scripts or outside assets.
//!
//! A session stands for an API token, so a page runs the same commands as the JSON API, under the same roles.

mod html;
mod listener;
mod pages;
pub mod route;
mod session;

use http_body_util::{BodyExt, Limited};
use hyper::{
    HeaderMap, Method, Response, StatusCode,
    body::Bytes,
    header::{self, HeaderName, HeaderValue},
};
use weir_enrollment::api::Refusal;

pub(crate) use self::listener::ConsoleListener;
use self::{
    html::{CONTENT_SECURITY_POLICY, Page},
    pages::View,
    route::{HOME_PATH, Parameters, Route},
    session::ConsoleSession,
};
use super::api_token::ApiToken;
use crate::{controller::Controller, error::Error, http_connection::Request, request_order::RequestStart};

const MAX_FORM_SIZE: usize = 8 << 10;

/// How a request has reached the controller.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Transport {
    Https,
    /// Plain HTTP on `controller.console_listen`.
    Loopback,
}

enum Reply {
    Page(Page),
    Redirect { location: String, cookie: Option<String> },
    Csv(String),
}

/// Who has caused a request, as far as its browser tells.
#[derive(PartialEq, Eq)]
enum Initiator {
    /// One of the console's pages, the address bar, or a program that is no browser.
    User,
    /// A link on another origin's page, which cannot read the response.
    ForeignLink,
    ForeignPage,
}

impl Controller {
    /// Calls `record_authentication` once the caller has shown a token or a session.
    pub(crate) async fn answer_console_request(
        &self,
        request: Request,
        transport: Transport,
        start: RequestStart,
        record_authentication: impl FnOnce(),
    ) -> Response<Bytes> {
        let mut session = None;
        let result = self.create_reply(request, transport, start, &mut session, record_authentication).await;
        create_response(result.unwrap_or_else(|error| Reply::Page(describe_error(error))), session.as_ref())
    }

    /// Sets `session` if the request has one.
    async fn create_reply(
        &self,
        request: Request,
        transport: Transport,
        start: RequestStart,
        session: &mut Option<ConsoleSession>,
        record_authentication: impl FnOnce(),
    ) -> Result<Reply, Error> {
        if transport == Transport::Https && self.config.certificate_file.is_none() {
            return Err(Refusal::NotFound("the console needs controller.certificate_file".into()).into());
        }
        let (head, body) = request.into_parts();
        let (route, is_post) = (Route::parse(head.uri.path()), head.method == Method::POST);
        let is_allowed = match identify_initiator(&head.headers) {
            Initiator::User => true,
            Initiator::ForeignLink => !is_post && !matches!(route, Route::Login | Route::AccessExport),
            Initiator::ForeignPage => false,
        };
        if !is_allowed {
            return Err(Refusal::Forbidden("another site has sent this request".into()).into());
        } else if !route.list_methods().contains(&head.method) {
            let message = format!("This address does not take {}.", head.method);
            return Ok(Reply::Page(Page::from_message(StatusCode::METHOD_NOT_ALLOWED, &message)));
        }
        let parameters = if is_post {
            let message = || Refusal::InvalidRequest(format!("the form exceeds {MAX_FORM_SIZE} bytes, or is cut"));
            Parameters::parse(&Limited::new(body, MAX_FORM_SIZE).collect().await.map_err(|_| message())?.to_bytes())
        } else {
            Parameters::parse(head.uri.query().unwrap_or_default().as_bytes())
        };
        if route == Route::Login {
            // A token in a URL would stay in the logs of any proxy on the way.
            let token = parameters.get_text("token").filter(|_| is_post || transport == Transport::Loopback);
            let return_path = route::select_return_path(parameters.get_text("next"));
            return self.log_in(token, return_path, &head.headers, transport).await;
        }
        *session = self.find_session(&head.headers, transport).await?;
        let Some(session) = session else {
            let target = head.uri.path_and_query().map(|it| it.as_str()).filter(|_| !is_post);
            return Ok(Reply::Page(pages::render_login(route::select_return_path(target), None)));
        };
        record_authentication();
        // A tab from before the latest login has another form key, and must be able to log out.
        if route == Route::Logout {
            let cookie = Some(self.end_session(session, transport).await?);
            return Ok(Reply::Redirect { location: HOME_PATH.into(), cookie });
        }
        if is_post && !session.has_form_key(parameters.get_text("form_key").unwrap_or_default()) {
            return Err(Refusal::Forbidden("the form is from another session; load its page again".into()).into());
        }
        let resolved_parameters = parameters.clone().resolve_ages();
        let view =
            View { controller: self, session, snapshot: self.get_snapshot(), parameters, resolved_parameters, start };
        view.create_reply(route, is_post).await
    }

    async fn log_in(
        &self,
        token: Option<&str>,
        return_path: &str,
        headers: &HeaderMap,
        transport: Transport,
    ) -> Result<Reply, Error> {
        let Some(text) = token else { return Ok(Reply::Page(pages::render_login(return_path, None))) };
        let result = match ApiToken::parse(text) {
            Some(token) => self.start_session(token, transport).await,
            None => Err(Refusal::InvalidToken.into()),
        };
        let message = match result {
            Ok(cookie) => {
                // The browser replaces its cookie, so no logout could end that session.
                if let Ok(Some(previous)) = self.find_session(headers, transport).await {
                    self.end_session(&previous, transport).await?;
                }
                return Ok(Reply::Redirect { location: return_path.into(), cookie: Some(cookie) });
            }
            Err(Error::Refused(Refusal::InvalidToken)) => "This is no API token of this network, or it is revoked.",
            Err(Error::Refused(Refusal::TokenExpired)) => "This token has expired.",
            Err(error) => return Err(error),
        };
        Ok(Reply::Page(pages::render_login(return_path, Some(message))))
    }
}

/// Another port of the same host is `same-site`, and counts as foreign.
fn identify_initiator(headers: &HeaderMap) -> Initiator {
    let get_header = |name| headers.get(name).map(|value: &HeaderValue| value.to_str().unwrap_or_default());
    match (get_header("sec-fetch-site"), get_header("origin")) {
        (Some("same-origin" | "none"), _) | (None, None) => Initiator::User,
        (Some(_), _) if get_header("sec-fetch-dest") == Some("document") => Initiator::ForeignLink,
        (None, Some(origin)) if origin.split_once("://").is_some_and(|it| Some(it.1) == get_header("host")) => {
            Initiator::User
        }
        _ => Initiator::ForeignPage,
    }
}

fn describe_error(error: Error) -> Page {
    let refusal = match error {
        Error::Refused(refusal) => refusal,
        error => {
            tracing::error!(event = "request_failed", endpoint = "console", %error);
            Refusal::Unavailable
        }
    };
    let status = match refusal {
        Refusal::Forbidden(_) => StatusCode::FORBIDDEN,
        Refusal::NotFound(_) => StatusCode::NOT_FOUND,
        _ if refusal.is_transient() => StatusCode::SERVICE_UNAVAILABLE,
        _ => StatusCode::BAD_REQUEST,
    };
    Page::from_message(status, &html::format_sentence(&refusal.to_string()))
}

fn create_response(reply: Reply, session: Option<&ConsoleSession>) -> Response<Bytes> {
    let mut headers: Vec<(HeaderName, String)> = vec![
        (header::CACHE_CONTROL, "no-store".into()),
        (header::CONTENT_SECURITY_POLICY, CONTENT_SECURITY_POLICY.clone()),
        (header::X_CONTENT_TYPE_OPTIONS, "nosniff".into()),
        (header::REFERRER_POLICY, "same-origin".into()),
        (HeaderName::from_static("cross-origin-opener-policy"), "same-origin".into()),
        (HeaderName::from_static("cross-origin-resource-policy"), "same-origin".into()),
    ];
    let (status, body) = match reply {
        Reply::Page(page) => {
            headers.push((header::CONTENT_TYPE, "text/html; charset=utf-8".into()));
            (page.status, page.render_document(session).into_string())
        }
        Reply::Redirect { location, cookie } => {
            headers.push((header::LOCATION, location));
            headers.extend(cookie.map(|cookie| (header::SET_COOKIE, cookie)));
            (StatusCode::SEE_OTHER, String::new())
        }
        Reply::Csv(text) => {
            headers.push((header::CONTENT_TYPE, "text/csv; charset=utf-8".into()));
            headers.push((header::CONTENT_DISPOSITION, "attachment; filename=\"weir-access.csv\"".into()));
            (StatusCode::OK, text)
        }
    };
    let mut response = Response::new(Bytes::from(body));
    *response.status_mut() = status;
    let convert_header = |(name, value): (_, String)| (name, HeaderValue::try_from(value).expect("the value is ASCII"));
    response.headers_mut().extend(headers.into_iter().map(convert_header));
    response
}
