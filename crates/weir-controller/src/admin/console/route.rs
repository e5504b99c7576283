//! The console's addresses and their parameters.

use std::{
    collections::BTreeMap,
    fmt::Display,
    time::{Duration, UNIX_EPOCH},
};

use hyper::Method;
use percent_encoding::percent_decode_str;
use url::form_urlencoded;
use weir_directory::{Name, access::UnixMilliseconds};
use weir_enrollment::api::Refusal;

use crate::admin::access::parse_time;

pub const HOME_PATH: &str = "/console/";
const DAY_MILLISECONDS: u64 = 86_400_000;

#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Route {
    Root,
    Login,
    Logout,
    Network,
    Search,
    Sessions,
    People,
    Person(Name),
    Revocation(Name),
    Services,
    Service(Name),
    Access,
    AccessExport,
    Audit,
    Unknown,
}

/// Whether the console, and not another interface on the same port, answers `path`.
pub fn is_console_path(path: &str) -> bool {
    matches!(path, "/" | "/console") || path.starts_with(HOME_PATH)
}

impl Route {
    pub fn parse(path: &str) -> Self {
        let Some(path) = path.strip_prefix(HOME_PATH) else {
            return if is_console_path(path) { Self::Root } else { Self::Unknown };
        };
        let parse_name = |segment, create_route: fn(Name) -> Self| {
            percent_decode_str(segment).decode_utf8_lossy().parse().map_or(Self::Unknown, create_route)
        };
        match path.split('/').collect::<Vec<_>>()[..] {
            [""] => Self::Network,
            ["login"] => Self::Login,
            ["logout"] => Self::Logout,
            ["search"] => Self::Search,
            ["sessions"] => Self::Sessions,
            ["people"] => Self::People,
            ["people", name] => parse_name(name, Self::Person),
            ["people", name, "revocation"] => parse_name(name, Self::Revocation),
            ["services"] => Self::Services,
            ["services", name] => parse_name(name, Self::Service),
            ["access"] => Self::Access,
            ["access.csv"] => Self::AccessExport,
            ["audit"] => Self::Audit,
            _ => Self::Unknown,
        }
    }

    pub fn list_methods(&self) -> &'static [Method] {
        match self {
            Self::Logout => &[Method::POST],
            Self::Login | Self::Revocation(_) => &[Method::GET, Method::HEAD, Method::POST],
            _ => &[Method::GET, Method::HEAD],
        }
    }

    /// A name's characters need no escaping in a path.
    pub fn format_path(&self) -> String {
        let suffix = match self {
            Self::Root | Self::Network | Self::Unknown => "",
            Self::Login => "login",
            Self::Logout => "logout",
            Self::Search => "search",
            Self::Sessions => "sessions",
            Self::People => "people",
            Self::Person(name) => &format!("people/{name}"),
            Self::Revocation(name) => &format!("people/{name}/revocation"),
            Self::Services => "services",
            Self::Service(name) => &format!("services/{name}"),
            Self::Access => "access",
            Self::AccessExport => "access.csv",
            Self::Audit => "audit",
        };
        format!("{HOME_PATH}{suffix}")
    }

    pub fn format_url(&self, key: &str, value: impl Display) -> String {
        Parameters::default().with_value(key, value).format_url(self)
    }
}

/// Returns where a login leads: `target` if it is one of the console's pages, and otherwise the first page.
pub fn select_return_path(target: Option<&str>) -> &str {
    let is_page = |target: &&str| {
        let route = Route::parse(target.split('?').next().unwrap_or_default());
        !matches!(route, Route::Unknown | Route::Login | Route::Logout | Route::AccessExport)
            && target.bytes().all(|byte| byte.is_ascii_graphic())
    };
    target.filter(is_page).unwrap_or(HOME_PATH)
}

/// A query or a form, without its empty fields.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Parameters(BTreeMap<String, String>);

impl Parameters {
    pub fn parse(bytes: &[u8]) -> Self {
        let pairs = form_urlencoded::parse(bytes).map(|(key, value)| (key.into_owned(), value.trim().to_owned()));
        Self(pairs.filter(|(_, value)| !value.is_empty()).collect())
    }

    pub fn get_text(&self, key: &str) -> Option<&str> {
        self.0.get(key).map(String::as_str)
    }

    pub fn parse_value<T: std::str::FromStr<Err: Display>>(&self, key: &str) -> Result<Option<T>, Refusal> {
        self.get_text(key).map(str::parse).transpose().map_err(|error| describe_invalid_value(key, error))
    }

    pub fn parse_time(&self, key: &str) -> Result<Option<UnixMilliseconds>, Refusal> {
        self.get_text(key).map(parse_time).transpose().map_err(|error| describe_invalid_value(key, error))
    }

    /// Returns `since`, or 0, and `until`, which is exclusive. A date there includes its day.
    pub fn parse_period(&self) -> Result<(UnixMilliseconds, Option<UnixMilliseconds>), Refusal> {
        let is_date = self.get_text("until").is_some_and(|text| text.contains('-') && !text.contains(':'));
        let until = self.parse_time("until")?.map(|time| time + if is_date { DAY_MILLISECONDS } else { 0 });
        match self.parse_time("since")?.unwrap_or(0) {
            since if until.is_some_and(|until| until <= since) => {
                Err(Refusal::InvalidRequest("since must be earlier than until".into()))
            }
            since => Ok((since, until)),
        }
    }

    /// Replaces each age in the period by its time, so that the page and its links select the same rows.
    pub fn resolve_ages(mut self) -> Self {
        for (_, text) in self.0.iter_mut().filter(|(key, _)| ["since", "until"].contains(&key.as_str())) {
            if let Some(time) = humantime::parse_duration(text).ok().and_then(|_| parse_time(text).ok()) {
                *text = humantime::format_rfc3339_millis(UNIX_EPOCH + Duration::from_millis(time)).to_string();
            }
        }
        self
    }

    /// Returns the lowercase words of the search text.
    pub fn list_words(&self) -> Vec<String> {
        let is_separator = |character: char| character.is_whitespace() || character.is_control();
        let words = self.get_text("q").unwrap_or_default().split(is_separator).filter(|word| !word.is_empty());
        words.map(str::to_ascii_lowercase).collect()
    }

    pub fn with_value(&self, key: &str, value: impl Display) -> Self {
        let mut parameters = self.clone();
        parameters.0.insert(key.into(), value.to_string());
        parameters
    }

    pub fn without_value(&self, key: &str) -> Self {
        let mut parameters = self.clone();
        parameters.0.remove(key);
        parameters
    }

    pub fn format_url(&self, route: &Route) -> String {
        let query = form_urlencoded::Serializer::new(String::new()).extend_pairs(&self.0).finish();
        format!("{}{}{query}", route.format_path(), if query.is_empty() { "" } else { "?" })
    }
}

fn describe_invalid_value(key: &str, error: impl Display) -> Refusal {
    Refusal::InvalidRequest(format!("{key}: {error}"))
}
