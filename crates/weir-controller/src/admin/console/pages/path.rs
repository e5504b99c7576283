//! A technician's sessions, each with its path and the client's verdict on it.

use maud::{Html, html};
use weir_directory::{
    Name,
    diagnosis::{Bottleneck, PathDiagnosis},
};
use weir_enrollment::get_unix_seconds;

use super::View;
use crate::admin::{
    api::{NodeEntry, NodeHealth, PathEntry, SessionEntry, UserDetails},
    console::html::*,
};

/// Seconds after which a verdict is still shown, but no longer marked on the session's present path.
const MAX_MARKED_AGE: u64 = 120;

impl View<'_> {
    pub(super) fn render_paths(&self, details: &UserDetails, nodes: &[NodeEntry]) -> Html {
        let UserDetails { sessions, paths, .. } = details;
        let now = get_unix_seconds();
        let mut sites: Vec<_> = sessions.iter().map(|session| session.site.as_str()).collect();
        sites.sort_unstable();
        sites.dedup();
        for path in paths {
            if !sites.contains(&path.site.as_str()) {
                sites.push(&path.site);
            }
        }
        html! {
            @if sites.is_empty() { p .empty { "No connector reports a session, and no transfer has been measured." } }
            @for site in sites {
                @let site_paths: Vec<_> = paths.iter().filter(|path| path.site == site).collect();
                .session {
                    @for session in sessions.iter().filter(|session| session.site.as_str() == site) {
                        @let path = site_paths.iter().find(|path| session.device.as_ref() == Some(&path.device));
                        @let current = path.filter(|path| now < path.measured_at + MAX_MARKED_AGE);
                        (render_session(session, nodes, current.map(|path| &path.diagnosis)))
                    }
                    @if sessions.iter().all(|session| session.site.as_str() != site) {
                        .title { h3 { "Site " (site) } small { "No session now" } }
                    }
                    @for path in &site_paths { (self.render_verdict(path)) }
                    @if site_paths.is_empty() { small { "No transfer has lasted long enough to tell what limits it." } }
                }
            }
        }
    }

    fn render_verdict(&self, path: &PathEntry) -> Html {
        let is_network_limit = Bottleneck::SEGMENTS[..3].iter().any(|segment| is_limit(&path.diagnosis, *segment));
        let verdict = html! {
            strong { (path.verdict) } br;
            small { "Measured " (render_age(Some(path.measured_at))) " by the device " (path.device) }
        };
        let render_row = |[direction, segment, numbers @ ..]: [String; 6]| {
            html! {
                td { (direction) }
                td .limit[segment.ends_with("(limit)")] { (segment) }
                @for number in numbers { td .number { (number) } }
            }
        };
        let titles = ["Direction", "Segment", "#Rate", "#Loss", "#Queue", "#Backlog"];
        html! {
            (render_notice(if is_network_limit { Tone::Warning } else { Tone::Neutral }, verdict))
            (render_table(&titles, path.diagnosis.format_rows().into_iter().map(render_row), ""))
        }
    }
}

fn is_limit(diagnosis: &PathDiagnosis, segment: Bottleneck) -> bool {
    [diagnosis.download, diagnosis.upload].iter().any(|direction| direction.bottleneck == segment)
}

fn render_session(session: &SessionEntry, nodes: &[NodeEntry], diagnosis: Option<&PathDiagnosis>) -> Html {
    let render_node = |name: &Name| {
        let node = nodes.iter().find(|node| node.name == *name);
        html! {
            li .node .warning[node.is_none_or(|node| node.health != NodeHealth::Ok)] {
                (render_node_link(name))
                @if let Some(node) = node {
                    small {
                        (node.location) " · "
                        @match node.load_percent.filter(|_| node.health == NodeHealth::Ok) {
                            Some(percent) => { (percent) "% load" }
                            None => (render_state(node.health)),
                        }
                    }
                }
            }
        }
    };
    let hops: Vec<_> = session.relays.iter().chain([&session.connector]).collect();
    let find_rtt = |from: &Name, to: &Name| nodes.iter().find(|node| node.name == *from)?.peer_rtts_ms.get(to).copied();
    let rtts: Vec<_> = hops.windows(2).map(|pair| find_rtt(pair[0], pair[1]).or(find_rtt(pair[1], pair[0]))).collect();
    // No relay reports a client's link. The remainder also holds any queue on the other links.
    let remainder = (session.rtt_ms - rtts.iter().flatten().sum::<f64>()).max(0.0);
    let render_hop = |index: usize| {
        let (segment, delay) = match index.checked_sub(1) {
            None => (Bottleneck::AccessLink, Some(format!("≤ {}", format_delay(remainder)))),
            Some(link) if link + 1 == rtts.len() => (Bottleneck::SiteUplink, rtts[link].map(format_delay)),
            Some(link) => (Bottleneck::Relays, rtts[link].map(format_delay)),
        };
        let is_limit = diagnosis.is_some_and(|diagnosis| is_limit(diagnosis, segment));
        let label = if is_limit { segment.format_limit_label() } else { segment.get_label().into() };
        html! { li .link .warning[is_limit] { span { (delay.unwrap_or_default()) } span { (label) } } }
    };
    html! {
        .title {
            h3 { "Site " (session.site) }
            small {
                "Round trip " strong { (format_delay(session.rtt_ms)) } " · "
                (format_quantity(session.stream_count, "stream")) " · reported " (render_age(Some(session.reported_at)))
            }
        }
        ol .path aria-label="Path" {
            li .node { strong { "Client" } small { (session.device.as_deref().unwrap_or("unknown device")) } }
            @for (index, name) in hops.iter().enumerate() { (render_hop(index)) (render_node(name)) }
        }
    }
}
