//! The sessions of the network, or of one relay, connector or site, slowest first.

use maud::{Html, html};
use weir_directory::Name;

use super::{View, create_search_page, query};
use crate::{
    admin::{
        api::{AdminReply, AdminRequest, Kind, NodeEntry, SessionEntry},
        console::{html::*, route::Route},
    },
    error::Error,
};

impl View<'_> {
    pub(super) async fn render_sessions(&self) -> Result<Page, Error> {
        let field = render_field(&self.parameters, "name", "Person, relay, connector or site", "Whole name");
        let results = self.render_session_results().await;
        create_search_page(Route::Sessions, "Sessions", render_filters(&Route::Sessions, field), results)
    }

    async fn render_session_results(&self) -> Result<Html, Error> {
        let name: Option<Name> = self.parameters.parse_value("name")?;
        let nodes = query!(self, AdminRequest::ListNodes, AdminReply::Nodes(nodes) => nodes);
        let node = nodes.iter().find(|node| Some(&node.name) == name.as_ref());
        let mut sessions = query!(self, AdminRequest::ListSessions { name }, AdminReply::Sessions(it) => it);
        sessions.sort_by(|first, second| second.rtt_ms.total_cmp(&first.rtt_ms));
        let (sessions, pager) = select_page(&sessions, &self.parameters, &Route::Sessions);
        let titles = ["Person", "Path", "Connector", "Site", "#Round trip", "#Streams"];
        let table = render_table(&titles, sessions.iter().map(render_row), "No connector reports such a session.");
        Ok(html! {
            @if let Some(node) = node { (self.render_node(node)) }
            (render_card("Slowest first", None, html! { (table) (pager) }))
        })
    }

    fn render_node(&self, node: &NodeEntry) -> Html {
        let mut facts = vec![
            ("Health", render_state(node.health)),
            (if node.kind == Kind::Relay { "Region" } else { "Site" }, html! { (node.location) }),
            ("Load", render_load(node.load_percent)),
            ("Circuits", render_optional(node.circuit_count.map(format_count))),
            ("Last report", render_age(node.last_contact_at)),
            ("Version", render_optional(node.version.as_ref())),
        ];
        let relay = self.snapshot.contents().relays.get(node.name.as_str());
        facts.extend(relay.map(|relay| ("Addresses", html! { (relay.addresses.join(", ")) })));
        let title = format!("{} {}", if node.kind == Kind::Relay { "Relay" } else { "Connector" }, node.name);
        render_card(&title, None, render_facts(&facts))
    }
}

fn render_row(session: &SessionEntry) -> Html {
    html! {
        td { (render_link(&Route::Person(session.identity.clone()), &session.identity)) }
        td { @for (index, relay) in session.relays.iter().enumerate() {
            @if index > 0 { span .muted { " → " } }
            (relay)
        } }
        td { (session.connector) }
        td { (session.site) }
        td .number { (format_delay(session.rtt_ms)) }
        td .number { (format_count(session.stream_count)) }
    }
}
