//! The list of technicians.

use std::collections::HashSet;

use maud::{Html, html};

use super::{View, create_search_page, query};
use crate::{
    admin::{
        api::{AdminReply, AdminRequest, IdentitySummary, Kind},
        console::{html::*, route::Route},
    },
    error::Error,
    fleet::format_variant,
    session_reports::Presence,
};

const ONLINE: &str = "online";
const STATES: [&str; 8] =
    [ONLINE, "enrolled", "invited", "not-invited", "token-expired", "expired", "unknown", "revoked"];

impl View<'_> {
    pub(super) async fn render_people(&self) -> Result<Page, Error> {
        let groups = self.snapshot.contents().groups.iter().map(|(name, _)| name.as_str());
        let fields = html! {
            (render_field(&self.parameters, "q", "Name", "Any part"))
            (render_selection(&self.parameters, "group", "Group", groups))
            (render_selection(&self.parameters, "state", "State", STATES))
            @if let Some(service) = self.parameters.get_text("service") {
                (render_selection(&self.parameters, "service", "May reach", [service]))
            }
        };
        let results = self.render_people_results().await;
        create_search_page(Route::People, "People", render_filters(&Route::People, fields), results)
    }

    async fn render_people_results(&self) -> Result<Html, Error> {
        let (words, state) = (self.parameters.list_words(), self.parameters.get_text("state"));
        let contents = self.snapshot.contents();
        let group = self.parse_known_name("group", "group", |name| contents.groups.get(name.as_str()).is_some())?;
        let service =
            self.parse_known_name("service", "service", |name| contents.services.get(name.as_str()).is_some())?;
        let request = AdminRequest::List { kind: Some(Kind::Technician) };
        let mut people = query!(self, request, AdminReply::Identities(people) => people);
        let sessions = query!(self, AdminRequest::ListSessions { name: None }, AdminReply::Sessions(it) => it);
        let nodes = query!(self, AdminRequest::ListNodes, AdminReply::Nodes(nodes) => nodes);
        let online: HashSet<_> = sessions.iter().map(|session| &session.identity).collect();
        people.retain(|person| {
            let has_state = |state| match state {
                ONLINE => online.contains(&person.name),
                state => format_variant(person.state) == state,
            };
            words.iter().all(|word| person.name.as_str().contains(word))
                && group.as_ref().is_none_or(|group| person.groups.contains(group))
                && state.is_none_or(has_state)
                && service.as_ref().is_none_or(|service| self.is_authorized(&person.name, service))
        });
        let (people, pager) = select_page(&people, &self.parameters, &Route::People);
        let render_row = |person: &IdentitySummary| {
            html! {
                td { (render_link(&Route::Person(person.name.clone()), &person.name)) }
                td { (render_presence(Presence::determine(online.contains(&person.name), &nodes))) }
                td { (render_state(person.state)) }
                td .wrap { (render_groups(&person.groups)) }
                td .number { (person.device_count) }
            }
        };
        let titles = ["Name", "Connection", "State", "Groups", "#Devices"];
        Ok(html! { .card { (render_table(&titles, people.iter().map(render_row), "No technician matches.")) (pager) } })
    }
}
