//! The first page: what is wrong now, and each region and site.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};

use maud::{Html, html};
use weir_directory::Name;

use super::{View, query};
use crate::{
    admin::{
        api::{AdminReply, AdminRequest, Kind, NodeEntry, NodeHealth, Problems, ServiceEntry, ServiceState},
        console::{html::*, route::Route},
    },
    error::Error,
};

const MAX_LISTED_NAMES: usize = 20;

impl View<'_> {
    pub(super) async fn render_network(&self) -> Result<Page, Error> {
        let problems = query!(self, AdminRequest::GetStatus, AdminReply::Problems(problems) => problems);
        let nodes = query!(self, AdminRequest::ListNodes, AdminReply::Nodes(nodes) => nodes);
        let services = query!(self, AdminRequest::ListServices, AdminReply::Services(services) => services);
        let sessions = query!(self, AdminRequest::ListSessions { name: None }, AdminReply::Sessions(it) => it);
        let (relays, connectors): (Vec<_>, Vec<_>) = nodes.iter().partition(|node| node.kind == Kind::Relay);
        let online_count = sessions.iter().map(|session| &session.identity).collect::<HashSet<_>>().len();
        let stream_count = sessions.iter().map(|session| session.stream_count).fold(0, usize::saturating_add);
        let mut session_counts = HashMap::<&Name, usize>::new();
        sessions.iter().for_each(|session| *session_counts.entry(&session.site).or_default() += 1);
        let count_healthy = |nodes: &[&NodeEntry]| nodes.iter().filter(|node| node.health == NodeHealth::Ok).count();
        let healthy_service_count = services.iter().filter(|service| service.health == ServiceState::Ok).count();
        let contents = self.snapshot.contents();
        let body = html! {
            (self.render_problems(&problems))
            .tiles {
                (render_tile("Healthy relays", "#regions", count_healthy(&relays), Some(relays.len())))
                (render_tile("Healthy connectors", "#sites", count_healthy(&connectors), Some(connectors.len())))
                (render_tile("Healthy services", &Route::Services.format_path(), healthy_service_count, Some(services.len())))
                (render_tile("People online", &Route::People.format_url("state", "online"), online_count, None))
                (render_tile("Open streams", &Route::Sessions.format_path(), stream_count, None))
            }
            h2 #regions { "Regions" }
            .grid {
                @for (region, relays) in group_nodes(contents.regions.iter().map(|it| it.0), &relays) {
                    section .card {
                        .heading { h3 { (region) } small { (format_quantity(relays.len(), "relay")) } }
                        (render_nodes("Relay", &relays))
                    }
                }
            }
            h2 #sites { "Sites" }
            .grid {
                @for (site, connectors) in group_nodes(contents.sites.iter().map(|it| it.0), &connectors) {
                    (render_site(site, &connectors, &services, session_counts.get(site).copied().unwrap_or(0)))
                }
            }
        };
        Ok(Page::new(Route::Network, "Network", body))
    }

    fn render_problems(&self, problems: &Problems) -> Html {
        if problems.is_empty() {
            return render_notice(Tone::Good, html! { h2 { "No relay, connector or service reports a problem" } });
        }
        let content = html! {
            h2 { (format_quantity(problems.values().map(BTreeSet::len).sum(), "problem")) " now" }
            ul { @for (label, names) in problems {
                li {
                    (format_sentence(label).trim_end_matches('.')) ": "
                    @for (index, name) in names.iter().take(MAX_LISTED_NAMES).enumerate() {
                        @if index > 0 { ", " }
                        (self.render_name(name.as_str(), label))
                    }
                    @if names.len() > MAX_LISTED_NAMES { " and " (format_count(names.len() - MAX_LISTED_NAMES)) " more" }
                }
            } }
        };
        render_notice(Tone::Bad, content)
    }
}

/// It includes the locations that have no node.
fn group_nodes<'a>(
    locations: impl Iterator<Item = &'a Name>,
    nodes: &[&'a NodeEntry],
) -> BTreeMap<&'a Name, Vec<&'a NodeEntry>> {
    let mut groups: BTreeMap<_, Vec<_>> = locations.map(|location| (location, Vec::new())).collect();
    nodes.iter().for_each(|node| groups.entry(&node.location).or_default().push(*node));
    groups
}

fn render_tile(label: &str, url: &str, count: usize, total: Option<usize>) -> Html {
    html! {
        a .card .warning[total.is_some_and(|total| count < total)] href=(url) {
            small { (label) }
            span { strong { (format_count(count)) } @if let Some(total) = total { small { " of " (format_count(total)) } } }
        }
    }
}

fn render_nodes(title: &str, nodes: &[&NodeEntry]) -> Html {
    let render_row = |node: &&NodeEntry| {
        html! {
            td { (render_node_link(&node.name)) }
            td { (render_state(node.health)) }
            td { (render_load(node.load_percent)) }
            td .number { (render_optional(node.circuit_count.map(format_count))) }
        }
    };
    let empty_text = format!("The topology has no {} here.", title.to_lowercase());
    render_table(&[title, "Health", "Load", "#Circuits"], nodes.iter().map(render_row), &empty_text)
}

fn render_site(site: &Name, connectors: &[&NodeEntry], services: &[ServiceEntry], session_count: usize) -> Html {
    let service_count = services.iter().filter(|service| service.site == *site).count();
    html! {
        section .card {
            .heading {
                h3 { (site) }
                small {
                    a href=(Route::Services.format_url("site", site)) { (format_quantity(service_count, "service")) }
                    " · "
                    a href=(Route::Sessions.format_url("name", site)) { (format_quantity(session_count, "session")) }
                }
            }
            (render_nodes("Connector", connectors))
        }
    }
}
