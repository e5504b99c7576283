//! The document around each page, and the elements that pages share. `html!` escapes every value.

use std::{fmt::Display, sync::LazyLock};

use aws_lc_rs::digest::{SHA256, digest};
use data_encoding::BASE64;
use hyper::StatusCode;
use maud::{DOCTYPE, Html, html};
use serde::Serialize;
use weir_directory::{Name, UnixSeconds};
use weir_enrollment::get_unix_seconds;

use super::{
    route::{Parameters, Route},
    session::ConsoleSession,
};
use crate::{fleet::format_variant, identities::format_time, session_reports::Presence};

const STYLE: &str = include_str!("style.css");
const ICON_URL: &str = "data:image/svg+xml,%3Csvg xmlns='http://www.w3.org/2000/svg' viewBox='0 0 24 24'%3E\
    %3Crect width='24' height='24' rx='6' fill='%230f766e'/%3E\
    %3Cpath d='M4 8h5v4h6v4h5' fill='none' stroke='%23fff' stroke-width='2.4' stroke-linejoin='round'/%3E%3C/svg%3E";
const SECTIONS: [(&str, Route); 6] = [
    ("Network", Route::Network),
    ("People", Route::People),
    ("Sessions", Route::Sessions),
    ("Services", Route::Services),
    ("Access record", Route::Access),
    ("Audit log", Route::Audit),
];
pub const PAGE_LENGTH: usize = 100;

/// Allows the one style sheet and the icon, and no script or frame.
pub static CONTENT_SECURITY_POLICY: LazyLock<String> = LazyLock::new(|| {
    let hash = BASE64.encode(digest(&SHA256, STYLE.as_bytes()).as_ref());
    format!(
        "default-src 'none'; style-src 'sha256-{hash}'; img-src data:; form-action 'self'; frame-ancestors 'none'; \
         base-uri 'none'"
    )
});

pub struct Page {
    pub status: StatusCode,
    title: String,
    /// The entry of the navigation that it belongs to.
    section: Route,
    body: Html,
}

impl Page {
    pub fn new(section: Route, title: impl ToString, body: Html) -> Self {
        Self { status: StatusCode::OK, title: title.to_string(), section, body }
    }

    pub fn with_status(self, status: StatusCode) -> Self {
        Self { status, ..self }
    }

    pub fn from_message(status: StatusCode, message: &str) -> Self {
        let title = format_sentence(&status.canonical_reason().unwrap_or("error").to_lowercase());
        let body = html! {
            (render_notice(Tone::Bad, html! { (message) }))
            p { a href=(Route::Network.format_path()) { "Go to the network's page" } }
        };
        Self::new(Route::Unknown, title.trim_end_matches('.'), body).with_status(status)
    }

    pub fn render_document(&self, session: Option<&ConsoleSession>) -> Html {
        let brand = html! { img src=(ICON_URL) alt="" width="26" height="26"; "Weir" };
        html! {
            (DOCTYPE)
            html lang="en" {
                head {
                    meta charset="utf-8";
                    meta name="viewport" content="width=device-width, initial-scale=1";
                    title { (self.title) " · Weir" }
                    link rel="icon" href=(ICON_URL);
                    style { (Html::from_already_escaped(STYLE.into())) }
                }
                @if let Some(session) = session {
                    body {
                        a .skip href="#main" { "Skip to the content" }
                        header { .brand { (brand) } (self.render_navigation(session)) }
                        main #main tabindex="-1" {
                            .title { h1 { (self.title) } small { "As of " (format_timestamp(get_unix_seconds())) " UTC" } }
                            (self.body)
                        }
                    }
                } @else {
                    body .anonymous { main .card { .brand { (brand) } h1 { (self.title) } (self.body) } }
                }
            }
        }
    }

    fn render_navigation(&self, session: &ConsoleSession) -> Html {
        html! {
            form role="search" action=(Route::Search.format_path()) {
                input type="search" name="q" accesskey="/" aria-label="Find a person, service, relay or site"
                    placeholder="Find a name…" required;
            }
            nav aria-label="Sections" {
                @for (index, (label, route)) in SECTIONS.iter().enumerate() {
                    a href=(route.format_path()) accesskey=(index + 1)
                        aria-current=[(*route == self.section).then_some("page")] { (label) }
                }
            }
            form .account method="post" action=(Route::Logout.format_path()) {
                div { strong { (session.token.name) } small { (format_variant(session.role).replace('-', " ")) } }
                input type="hidden" name="form_key" value=(session.form_key);
                button { "Log out" }
            }
        }
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Tone {
    Good,
    Neutral,
    Warning,
    Bad,
}

impl Tone {
    pub fn get_class(self) -> &'static str {
        match self {
            Self::Good => "good",
            Self::Neutral => "neutral",
            Self::Warning => "warning",
            Self::Bad => "bad",
        }
    }
}

pub fn render_badge(tone: Tone, label: impl Display) -> Html {
    html! { span .badge .(tone.get_class()) { (label) } }
}

/// Renders a node's health, a service's or an identity's state, or a stream's outcome, by its name in the JSON API.
pub fn render_state(state: impl Serialize) -> Html {
    let label = format_variant(state).replace(['-', '_'], " ");
    let tone = match label.as_str() {
        "ok" | "enrolled" | "open" => Tone::Good,
        "closed" | "invited" | "not invited" | "not enrolled" | "end unrecorded" => Tone::Neutral,
        "offline" | "down" | "isolated" | "log blocked" | "revoked" | "refused" | "gap" => Tone::Bad,
        _ => Tone::Warning,
    };
    render_badge(tone, label)
}

pub fn render_presence(presence: Presence) -> Html {
    match presence {
        Presence::Online => render_badge(Tone::Good, "online"),
        Presence::Offline => html! { span .muted { "offline" } },
        Presence::Unknown => render_badge(Tone::Warning, "unknown"),
    }
}

pub fn render_notice(tone: Tone, content: Html) -> Html {
    html! { .notice .(tone.get_class()) role=[(tone == Tone::Bad).then_some("alert")] { (content) } }
}

pub fn render_link(route: &Route, label: impl Display) -> Html {
    html! { a href=(route.format_path()) { (label) } }
}

/// `name` is a record's text, and is no link unless it is a name.
pub fn render_record_link(name: Option<&str>, create_route: fn(Name) -> Route) -> Html {
    let route = name.and_then(|name| name.parse().ok()).map(create_route);
    route.zip(name).map_or_else(|| render_optional(name), |(route, name)| render_link(&route, name))
}

/// Links a relay, connector or site to the sessions that use it.
pub fn render_node_link(name: &Name) -> Html {
    html! { a href=(Route::Sessions.format_url("name", name)) { (name) } }
}

pub fn render_groups(groups: &[Name]) -> Html {
    html! { @for group in groups { a .tag href=(Route::People.format_url("group", group)) { (group) } " " } }
}

pub fn render_optional(value: Option<impl Display>) -> Html {
    html! { @if let Some(value) = value { (value) } @else { span .muted { "–" } } }
}

pub fn render_load(percent: Option<u8>) -> Html {
    let Some(percent) = percent else { return render_optional(percent) };
    html! { meter min="0" max="100" low="70" high="90" optimum="0" value=(percent) aria-hidden="true" {} (percent) "%" }
}

/// A title that starts with `#` is that of a column of numbers. `empty_text` replaces a table without rows.
pub fn render_table(titles: &[&str], rows: impl IntoIterator<Item = Html>, empty_text: &str) -> Html {
    let mut rows = rows.into_iter().peekable();
    html! {
        @if rows.peek().is_none() { p .empty { (empty_text) } } @else {
            .scroll { table {
                thead { tr { @for title in titles {
                    th scope="col" .number[title.starts_with('#')] { (title.trim_start_matches('#')) }
                } } }
                tbody { @for row in rows { tr { (row) } } }
            } }
        }
    }
}

pub fn render_card(title: &str, action: Option<(&str, String)>, content: Html) -> Html {
    html! {
        section .card {
            .heading { h2 { (title) } @if let Some((label, url)) = action { a href=(url) { (label) } } }
            (content)
        }
    }
}

/// Each entry is a label and its value.
pub fn render_facts(entries: &[(&str, Html)]) -> Html {
    html! { dl .facts { @for (label, value) in entries { div { dt { (label) } dd { (value) } } } } }
}

pub fn render_field(parameters: &Parameters, key: &str, label: &str, placeholder: &str) -> Html {
    html! {
        label {
            (label)
            input type="search" name=(key) value=[parameters.get_text(key)] placeholder=(placeholder)
                autocomplete="off" spellcheck="false";
        }
    }
}

pub fn render_selection<'a>(
    parameters: &Parameters,
    key: &str,
    label: &str,
    options: impl IntoIterator<Item = &'a str>,
) -> Html {
    let (selected, mut options) = (parameters.get_text(key), Vec::from_iter(options));
    // A filter that the form did not show would make an empty list look like the whole.
    let unlisted = selected.filter(|selected| !options.contains(selected));
    let options = options.drain(..).map(String::from).chain(unlisted.map(String::from));
    html! {
        label {
            (label)
            select name=(key) {
                option value="" { "Any" }
                @for option in options { option selected[selected == Some(option.as_str())] { (option) } }
            }
        }
    }
}

pub fn render_filters(route: &Route, fields: Html) -> Html {
    html! { form .filters action=(route.format_path()) { (fields) button .primary { "Search" } } }
}

/// Returns the items of the requested page, and the links to its neighbors.
pub fn select_page<'a, T>(items: &'a [T], parameters: &Parameters, route: &Route) -> (&'a [T], Html) {
    let page_count = items.len().div_ceil(PAGE_LENGTH).max(1);
    let number = parameters.parse_value::<usize>("page").ok().flatten().unwrap_or(1).clamp(1, page_count);
    let (start, end) = ((number - 1) * PAGE_LENGTH, items.len().min(number * PAGE_LENGTH));
    let format_url = |number| parameters.with_value("page", number).format_url(route);
    let links = html! {
        @if !items.is_empty() {
            .pager {
                span { (format_count(start + 1)) "–" (format_count(end)) " of " (format_count(items.len())) }
                @if number > 1 { a .button rel="prev" href=(format_url(number - 1)) { "Previous" } }
                @if number < page_count { a .button rel="next" href=(format_url(number + 1)) { "Next" } }
            }
        }
    };
    (&items[start..end], links)
}

/// Renders the distance from now, with the time itself as the tooltip.
pub fn render_age(time: Option<UnixSeconds>) -> Html {
    let Some(time) = time else { return render_optional(time) };
    let now = get_unix_seconds();
    let distance = match now.abs_diff(time) {
        seconds @ ..120 => format!("{seconds} s"),
        seconds @ ..7200 => format!("{} min", seconds / 60),
        seconds @ ..172_800 => format!("{} h", seconds / 3600),
        seconds => format!("{} days", seconds / 86_400),
    };
    html! {
        time datetime=(format_time(time)) title={ (format_timestamp(time)) " UTC" } {
            @if time > now { "in " (distance) } @else { (distance) " ago" }
        }
    }
}

pub fn format_timestamp(time: UnixSeconds) -> String {
    format_time(time).replace('T', " ").replace('Z', "")
}

pub fn format_count(count: usize) -> String {
    let mut text = count.to_string();
    (1..text.len()).rev().skip(2).step_by(3).for_each(|index| text.insert(index, ','));
    text
}

/// `noun` takes an `s` in the plural.
pub fn format_quantity(count: usize, noun: &str) -> String {
    format!("{} {noun}{}", format_count(count), if count == 1 { "" } else { "s" })
}

pub fn format_size(bytes: u64) -> String {
    let unit = [(1e12, "TB"), (1e9, "GB"), (1e6, "MB"), (1e3, "kB")].into_iter().find(|it| bytes as f64 >= it.0);
    unit.map_or(format!("{bytes} B"), |(size, name)| format!("{:.1} {name}", bytes as f64 / size))
}

pub fn format_delay(milliseconds: f64) -> String {
    format!("{milliseconds:.*} ms", usize::from(milliseconds < 10.0))
}

/// Turns an error's message into a sentence.
pub fn format_sentence(text: &str) -> String {
    let mut characters = text.trim_end_matches('.').chars();
    characters.next().into_iter().flat_map(char::to_uppercase).chain(characters).chain(['.']).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn counts_have_a_comma_before_each_three_digits() {
        assert_eq!([0, 999, 1000, 400_000, 1_250_000].map(format_count), ["0", "999", "1,000", "400,000", "1,250,000"]);
    }
}
