//! The search of the navigation, over every kind of name.

use maud::html;
use weir_directory::Name;

use super::{View, services::has_text};
use crate::{
    account::Kind,
    admin::console::{Reply, html::*, route::Route},
};

impl View<'_> {
    /// A single result is opened at once.
    pub(super) fn search_names(&self) -> Reply {
        let (contents, words) = (self.snapshot.contents(), self.parameters.list_words());
        let is_match = |name: &&Name| words.iter().all(|word| name.as_str().contains(word));
        let format_node_url = |name| Route::Sessions.format_url("name", name);
        let services = contents
            .services
            .iter()
            .filter(|(name, it)| words.iter().all(|word| has_text(&self.snapshot.directory, name, it, word)));
        let people = self.snapshot.accounts.iter().filter(|(_, account)| account.kind == Kind::Technician);
        let mut results = Vec::new();
        results
            .extend(contents.sites.iter().map(|it| it.0).filter(is_match).map(|it| (it, "site", format_node_url(it))));
        results.extend(
            contents.relays.iter().map(|it| it.0).filter(is_match).map(|it| (it, "relay", format_node_url(it))),
        );
        results.extend(
            contents.connectors.iter().map(|it| it.0).filter(is_match).map(|it| (it, "connector", format_node_url(it))),
        );
        results.extend(
            contents
                .groups
                .iter()
                .map(|it| it.0)
                .filter(is_match)
                .map(|it| (it, "group", Route::People.format_url("group", it))),
        );
        results.extend(services.map(|(it, _)| (it, "service", Route::Service(it.clone()).format_path())));
        results.extend(
            people.map(|it| it.0).filter(is_match).map(|it| (it, "person", Route::Person(it.clone()).format_path())),
        );
        if let [(_, _, url)] = &results[..] {
            return Reply::Redirect { location: url.clone(), cookie: None };
        }
        results.sort_by_key(|(name, ..)| words != [name.as_str()]);
        let (results, pager) = select_page(&results, &self.parameters, &Route::Search);
        let rows = results.iter().map(|(name, kind, url)| html! { td { a href=(url) { (name) } } td { (kind) } });
        let body = html! {
            (render_filters(&Route::Search, render_field(&self.parameters, "q", "Name or host", "Any part")))
            .card { (render_table(&["Name", "Kind"], rows, "No person, service, group, relay, connector or site matches.")) (pager) }
        };
        Reply::Page(Page::new(Route::Search, "Search", body))
    }
}
