//! The pages. Every role may read all of them.

mod access;
mod audit;
mod network;
mod path;
mod people;
mod person;
mod search;
mod services;
mod sessions;

use std::sync::Arc;

use hyper::StatusCode;
use maud::{Html, html};
use weir_directory::Name;
use weir_enrollment::api::Refusal;

use super::{
    Reply,
    html::{Page, Tone, format_sentence, render_link, render_node_link, render_notice},
    route::{HOME_PATH, Parameters, Route},
    session::ConsoleSession,
};
use crate::{
    account::Kind,
    admin::{
        api::{AdminRequest, RequestOptions},
        authorization::Principal,
        execution::{Command, Outcome},
    },
    controller::Controller,
    error::Error,
    request_order::RequestStart,
    snapshot::Snapshot,
};

/// Runs a request, and takes its reply apart by a pattern.
macro_rules! query {
    ($view:expr, $request:expr, $pattern:pat => $value:expr) => {
        match $view.execute_request($request).await?.reply {
            $pattern => $value,
            _ => return Err($crate::error::Error::UnexpectedReply),
        }
    };
}
use query;

/// One request of an admin who has logged in.
pub(super) struct View<'a> {
    pub controller: &'a Controller,
    pub session: &'a ConsoleSession,
    pub snapshot: Arc<Snapshot>,
    pub parameters: Parameters,
    /// With a time in place of each age, for queries and links. Forms keep what was typed.
    pub resolved_parameters: Parameters,
    pub start: RequestStart,
}

impl View<'_> {
    pub async fn create_reply(&self, route: Route, is_post: bool) -> Result<Reply, Error> {
        Ok(Reply::Page(match route {
            Route::Root => return Ok(Reply::Redirect { location: HOME_PATH.into(), cookie: None }),
            Route::Network => self.render_network().await?,
            Route::Search => return Ok(self.search_names()),
            Route::Sessions => self.render_sessions().await?,
            Route::People => self.render_people().await?,
            Route::Person(name) => self.render_person(name).await?,
            Route::Revocation(name) if is_post => return self.revoke_person(name).await,
            Route::Revocation(name) => self.render_revocation(name).await?,
            Route::Services => self.render_services().await?,
            Route::Service(name) => self.render_service(name).await?,
            Route::Access => self.render_access().await?,
            Route::AccessExport => return self.export_access().await,
            Route::Audit => self.render_audit().await?,
            Route::Login | Route::Logout | Route::Unknown => {
                return Err(Refusal::NotFound("the console has no such page".into()).into());
            }
        }))
    }

    async fn execute_request(&self, request: AdminRequest) -> Result<Outcome, Error> {
        let (principal, options) = (Principal::Token(&self.session.token), RequestOptions::default());
        self.controller.execute_command(&Command { principal, options, start: self.start }, &request).await
    }

    fn is_technician(&self, name: &Name) -> bool {
        self.snapshot.get_account(name).is_some_and(|account| account.kind == Kind::Technician)
    }

    /// Returns the filter `key`. It refuses a name that is no `kind`, for which an empty list would mean "nobody".
    fn parse_known_name(
        &self,
        key: &str,
        kind: &str,
        is_known: impl Fn(&Name) -> bool,
    ) -> Result<Option<Name>, Refusal> {
        match self.parameters.parse_value(key)? {
            Some(name) if !is_known(&name) => Err(Refusal::InvalidRequest(format!("no {kind} is named {name}"))),
            name => Ok(name),
        }
    }

    fn is_node_or_site(&self, name: &Name) -> bool {
        let contents = self.snapshot.contents();
        contents.sites.get(name.as_str()).is_some() || Kind::find_in_topology(contents, name.as_str()).is_some()
    }

    /// `context` is the action or the problem that mentions `name`, since a service may have the name of anything else.
    fn render_name(&self, name: &str, context: &str) -> Html {
        let is_service = context.contains("service") && self.snapshot.contents().services.get(name).is_some();
        match name.parse::<Name>() {
            Ok(name) if is_service => render_link(&Route::Service(name.clone()), name),
            Ok(name) if self.is_node_or_site(&name) => render_node_link(&name),
            Ok(name) if self.is_technician(&name) => render_link(&Route::Person(name.clone()), name),
            _ => html! { (name) },
        }
    }
}

/// Keeps `filters` on the page if one of them is invalid, so that it can be corrected.
fn create_search_page(route: Route, title: &str, filters: Html, results: Result<Html, Error>) -> Result<Page, Error> {
    let (status, results) = match results {
        Err(Error::Refused(Refusal::InvalidRequest(message))) => {
            (StatusCode::BAD_REQUEST, render_notice(Tone::Bad, html! { (format_sentence(&message)) }))
        }
        results => (StatusCode::OK, results?),
    };
    Ok(Page::new(route, title, html! { (filters) (results) }).with_status(status))
}

pub(super) fn render_login(return_path: &str, error: Option<&str>) -> Page {
    let body = html! {
        @if let Some(error) = error { (render_notice(Tone::Bad, html! { (error) })) }
        form method="post" action=(Route::Login.format_path()) {
            label { "API token" input type="password" name="token" autocomplete="current-password" required autofocus; }
            input type="hidden" name="next" value=(return_path);
            button .primary { "Log in" }
        }
        p .muted { "An owner creates a token with" code { "weir admin add-token NAME --role ROLE" } }
    };
    Page::new(Route::Login, "Log in", body).with_status(StatusCode::UNAUTHORIZED)
}
