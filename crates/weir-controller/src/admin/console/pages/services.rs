//! The services, with their health and who may reach them.

use maud::{Html, html};
use weir_directory::{DOMAIN_SUFFIX, Directory, Name, Service};
use weir_enrollment::api::Refusal;

use super::{View, create_search_page, query};
use crate::{
    account::Kind,
    admin::{
        api::{AccessFilter, AdminReply, AdminRequest, ServiceEntry, ServiceState},
        console::{html::*, route::Route},
    },
    error::Error,
    fleet::format_variant,
    identities::GroupNames,
};

const STATES: [&str; 5] = ["ok", "unknown", "down", "not-configured", "offline"];
const RECENT_ROW_COUNT: u32 = 20;
/// Of the groups or the users in a row of the list.
const MAX_LISTED_NAMES: usize = 6;

impl View<'_> {
    /// Whether the policy lets the technician `user` reach `service`, once a device has enrolled.
    pub(super) fn is_authorized(&self, user: &Name, service: &Name) -> bool {
        let account = self.snapshot.get_account(user).filter(|it| it.get_active_kind() == Some(Kind::Technician));
        account.is_some_and(|account| {
            let mut groups = account.get_effective_groups();
            groups.extend(self.snapshot.contents().users.get(user.as_str()));
            self.snapshot.directory.authorize(&groups, service.as_str()).is_ok()
        })
    }

    fn list_allowed_users(&self, service: &Service) -> Vec<&Name> {
        let users = self.snapshot.contents().users.iter();
        users.filter(|(_, id)| service.allowed_groups.contains(id)).map(|(name, _)| name).collect()
    }

    pub(super) async fn render_services(&self) -> Result<Page, Error> {
        let sites = self.snapshot.contents().sites.iter().map(|(name, _)| name.as_str());
        let fields = html! {
            (render_field(&self.parameters, "q", "Name or host", "Any part"))
            (render_selection(&self.parameters, "site", "Site", sites))
            (render_selection(&self.parameters, "health", "Health", STATES))
            (render_field(&self.parameters, "user", "Open to the person", "Whole name"))
        };
        let results = self.render_service_results().await;
        create_search_page(Route::Services, "Services", render_filters(&Route::Services, fields), results)
    }

    async fn render_service_results(&self) -> Result<Html, Error> {
        let (contents, words) = (self.snapshot.contents(), self.parameters.list_words());
        let site = self.parse_known_name("site", "site", |name| contents.sites.get(name.as_str()).is_some())?;
        let health = self.parameters.get_text("health");
        let user = self.parse_known_name("user", "technician", |name| self.is_technician(name))?;
        let entries = query!(self, AdminRequest::ListServices, AdminReply::Services(entries) => entries);
        let mut rows: Vec<_> =
            entries.iter().filter_map(|entry| Some((entry, contents.services.get(entry.name.as_str())?))).collect();
        rows.retain(|(entry, service)| {
            words.iter().all(|word| has_text(&self.snapshot.directory, &entry.name, service, word))
                && site.as_ref().is_none_or(|site| entry.site == *site)
                && health.is_none_or(|health| format_variant(entry.health) == health)
                && user.as_ref().is_none_or(|user| self.is_authorized(user, &entry.name))
        });
        rows.sort_by_key(|(entry, _)| {
            entry.connectors.values().all(|it| *it == ServiceState::Ok) && entry.health == ServiceState::Ok
        });
        let ((rows, pager), group_names) =
            (select_page(&rows, &self.parameters, &Route::Services), GroupNames::new(contents));
        let render_row = |(entry, service): &(&ServiceEntry, &Service)| {
            let (groups, users) = (group_names.get_names(&service.allowed_groups), self.list_allowed_users(service));
            let omitted_count = groups.len().saturating_sub(MAX_LISTED_NAMES);
            let healthy_count = entry.connectors.values().filter(|state| **state == ServiceState::Ok).count();
            html! {
                td { (render_link(&Route::Service(entry.name.clone()), &entry.name)) }
                td { (render_state(entry.health)) }
                td { (healthy_count) " of " (entry.connectors.len()) }
                td { (entry.site) }
                td .wrap { (format_ports(service)) }
                td .wrap {
                    (render_groups(&groups[..groups.len() - omitted_count]))
                    @if omitted_count > 0 { small { "and " (format_quantity(omitted_count, "more group")) " " } }
                    @if !users.is_empty() { small { (format_quantity(users.len(), "named user")) } }
                    @if groups.is_empty() && users.is_empty() { span .muted { "nobody" } }
                }
            }
        };
        let titles = ["Service", "Health", "Healthy connectors", "Site", "Ports", "Open to"];
        let table = render_table(&titles, rows.iter().map(render_row), "No service matches.");
        Ok(render_card("Those with a problem first", None, html! { (table) (pager) }))
    }

    pub(super) async fn render_service(&self, name: Name) -> Result<Page, Error> {
        let entries = query!(self, AdminRequest::ListServices, AdminReply::Services(entries) => entries);
        let found =
            entries.iter().find(|entry| entry.name == name).zip(self.snapshot.contents().services.get(name.as_str()));
        let (entry, service) = found.ok_or_else(|| Refusal::NotFound(format!("no service is named {name}")))?;
        let hosts = list_hosts(&name, service);
        let mut facts = vec![
            ("Health", render_state(entry.health)),
            ("Site", render_node_link(&entry.site)),
            ("Ports", html! { (format_ports(service)) }),
            ("Hosts", render_optional(Some(hosts.join(", ")).filter(|text| !text.is_empty()))),
        ];
        facts.extend(self.snapshot.contents().get_target(&name, service).map(|target| ("Target", html! { (target) })));
        let render_connector = |(name, state)| {
            let cause = entry.down_causes.get(name);
            html! { td { (render_node_link(name)) } td { (render_state(state)) @if let Some(cause) = cause { " " code { (cause) } } } }
        };
        let connector_rows = entry.connectors.iter().map(render_connector);
        let filter = AccessFilter { service: Some(name.clone()), limit: RECENT_ROW_COUNT, ..AccessFilter::default() };
        let body = html! {
            .card { (render_facts(&facts)) }
            .columns {
                (self.render_policy(&name, service))
                (render_card("Connectors", None, render_table(&["Connector", "Its check of the service"], connector_rows, "The site has no connector.")))
            }
            (render_card("Recent access", Some(("All access", Route::Access.format_url("service", &name))), self.render_recent_access(filter).await?))
        };
        Ok(Page::new(Route::Services, name, body))
    }

    fn render_policy(&self, name: &Name, service: &Service) -> Html {
        let accounts = self.snapshot.accounts.iter().filter(|(user, _)| self.is_authorized(user, name));
        let memberships: Vec<_> = accounts.map(|(_, account)| account.get_effective_groups()).collect();
        let groups = self.snapshot.contents().groups.iter().filter(|(_, id)| service.allowed_groups.contains(id));
        let group_rows = groups.map(|(group, id)| {
            let member_count = memberships.iter().filter(|groups| groups.contains(id)).count();
            html! { td { "Group " (render_groups(std::slice::from_ref(group))) } td .number { (format_count(member_count)) } }
        });
        let user_rows = self.list_allowed_users(service).into_iter().map(|user| {
            html! { td { "User " (self.render_name(user.as_str(), "")) } td .number { (usize::from(self.is_authorized(user, name))) } }
        });
        let label = format!("All {}", format_count(memberships.len()));
        let table = render_table(
            &["Allowed by the policy", "#People"],
            group_rows.chain(user_rows),
            "No policy allows anyone.",
        );
        render_card("Who may reach it", Some((&label, Route::People.format_url("service", name))), table)
    }
}

fn list_hosts(name: &Name, service: &Service) -> Vec<String> {
    let own_host = service.has_default_host().then(|| format!("{name}{DOMAIN_SUFFIX}"));
    own_host.into_iter().chain(service.hosts.iter().map(ToString::to_string)).collect()
}

/// Whether the service's name or one of its hosts contains `word`, or one of its wildcards or subnets covers it.
pub(super) fn has_text(directory: &Directory, name: &Name, service: &Service, word: &str) -> bool {
    name.as_str().contains(word)
        || list_hosts(name, service).iter().any(|host| host.contains(word))
        || directory.match_host(word).any(|(owner, _)| owner == name)
}

fn format_ports(service: &Service) -> String {
    service.list_ports().map(|range| range.to_string()).collect::<Vec<_>>().join(", ")
}
