//! One technician, and the revocation of a technician or a device.

use maud::{Html, html};
use weir_directory::Name;
use weir_enrollment::api::Refusal;

use super::{View, audit::AUDIT_TITLES, query};
use crate::{
    admin::{
        api::{
            AccessFilter, AdminReply, AdminRequest, DeviceSummary, ErrorEntry, IdentityState, NodeEntry, UserDetails,
        },
        authorization::Principal,
        console::{Reply, html::*, route::Route},
    },
    error::Error,
    identities::format_time,
    session_reports::Presence,
};

const RECENT_ROW_COUNT: u32 = 10;

impl View<'_> {
    pub(super) async fn render_person(&self, name: Name) -> Result<Page, Error> {
        self.require_technician(&name)?;
        let nodes = query!(self, AdminRequest::ListNodes, AdminReply::Nodes(nodes) => nodes);
        // The page is that of one account, so it skips the queries' check for a reused name.
        let details = self.controller.describe_user(&name).await?;
        let devices = self.controller.load_inventory(Some(&name)).await?.list_devices(Some(&name));
        let successor = self.snapshot.find_name_successor(&name);
        let mut access_url = Route::Access.format_url("user", &name);
        if successor.is_some() {
            access_url += &format!("&until={}", format_time(self.controller.load_access_end(&name).await?));
        }
        let request = AdminRequest::GetAudit { name: Some(name.clone()), limit: RECENT_ROW_COUNT };
        let audit = query!(self, request, AdminReply::Audit(entries) => entries);
        let filter = AccessFilter { user: Some(name.clone()), limit: RECENT_ROW_COUNT, ..AccessFilter::default() };
        let device_titles = ["Device", "State", "Version", "System", "Last contact", "Expires", "#Action"];
        let device_rows = devices.iter().map(|device| self.render_device(device, &details));
        let error_rows = details.errors.iter().map(render_error);
        let audit_rows = audit.iter().rev().map(|entry| self.render_audit_row(entry));
        let body = html! {
            @if let Some(successor) = successor {
                (render_notice(Tone::Warning, html! {
                    "This person is revoked, and " (name) " is also a userName of " (render_link(&Route::Person(successor.clone()), successor)) "."
                }))
            }
            (self.render_summary(&details, &nodes))
            (render_card("Sessions", None, self.render_paths(&details, &nodes)))
            (render_card("Devices", None, render_table(&device_titles, device_rows, "No device is enrolled or invited.")))
            (render_card("Recent failures", None, render_table(&["Last", "Service", "Reason"], error_rows, "None is on record.")))
            (render_card("Recent access", Some(("All access", access_url)), self.render_recent_access(filter).await?))
            (render_card("Recent changes", Some(("All changes", Route::Audit.format_url("name", &name))), render_table(&AUDIT_TITLES, audit_rows, "None is on record.")))
        };
        Ok(Page::new(Route::People, name, body))
    }

    fn require_technician(&self, name: &Name) -> Result<(), Refusal> {
        self.is_technician(name)
            .then_some(())
            .ok_or_else(|| Refusal::NotFound(format!("no technician is named {name}")))
    }

    fn render_summary(
        &self,
        UserDetails { identity, sessions, last_contact_at, .. }: &UserDetails,
        nodes: &[NodeEntry],
    ) -> Html {
        let name = &identity.name;
        let services = self.snapshot.contents().services.iter();
        let service_count = services.filter(|(service, _)| self.is_authorized(name, service)).count();
        let groups = html! {
            @if identity.groups.is_empty() { span .muted { "none" } }
            (render_groups(&identity.groups))
            @for grant in &identity.grants { small { " " (grant.group) " ends " (render_age(Some(grant.expires_at))) } }
        };
        let facts = [
            ("Connection", render_presence(Presence::determine(!sessions.is_empty(), nodes))),
            ("State", render_state(identity.state)),
            ("Last contact", render_age(*last_contact_at)),
            ("Groups", groups),
            (
                "May reach",
                html! { a href=(Route::Services.format_url("user", name)) { (format_quantity(service_count, "service")) } },
            ),
        ];
        html! {
            .card .summary {
                (render_facts(&facts))
                @if identity.state != IdentityState::Revoked && self.check_revocation(name, None).is_ok() {
                    a .button .danger href=(Route::Revocation(name.clone()).format_path()) { "Revoke…" }
                }
            }
        }
    }

    fn render_device(&self, device: &DeviceSummary, details: &UserDetails) -> Html {
        let record = details.devices.iter().find(|record| record.device == device.device.as_str());
        let release = record.and_then(|record| record.release.as_ref());
        html! {
            td { strong { (device.device) } }
            td { (render_state(device.state)) }
            td { (render_optional(release.map(|it| &it.version).or(device.version.as_ref()))) }
            td { (render_optional(release.map(|it| &it.operating_system))) }
            td { (render_age(record.map(|it| it.last_contact_at).max(device.last_contact_at))) }
            td { (render_age(device.expires_at)) }
            td .number {
                @if self.check_revocation(&device.name, Some(device.device.clone())).is_ok() {
                    a .danger href=(Route::Revocation(device.name.clone()).format_url("device", &device.device))
                        aria-label={ "Revoke the device " (device.device) } { "Revoke…" }
                }
            }
        }
    }

    /// Returns the request, if the session's role allows it.
    fn check_revocation(&self, name: &Name, device: Option<Name>) -> Result<AdminRequest, Refusal> {
        self.require_technician(name)?;
        let request = match device {
            Some(device) => AdminRequest::RevokeDevice { name: name.clone(), device },
            None => AdminRequest::Revoke { names: vec![name.clone()], allow_unknown: false },
        };
        Principal::Token(&self.session.token).authorize(&self.snapshot, &request).map(|()| request)
    }

    pub(super) async fn render_revocation(&self, name: Name) -> Result<Page, Error> {
        let device: Option<Name> = self.parameters.parse_value("device")?;
        self.check_revocation(&name, device.clone())?;
        let can_sign_in = self.snapshot.get_account(&name).is_some_and(|account| account.get_subject().is_some());
        let devices =
            query!(self, AdminRequest::ListDevices { name: Some(name.clone()) }, AdminReply::Devices(it) => it);
        let (title, effect) = match &device {
            Some(device) if devices.iter().all(|it| it.device != *device) => {
                return Err(Refusal::NotFound(format!("{name} has no device named {device}")).into());
            }
            Some(device) => {
                let effect = if can_sign_in {
                    "Its open streams end, but it can sign in again. If it is lost, also end the person's sessions at \
                     the identity provider."
                } else {
                    "Its open streams end, and it needs a new token to return."
                };
                let others = match devices.iter().any(|it| it.device != *device && it.state == IdentityState::Enrolled) {
                    true => "The person's other devices keep working.",
                    false => "The person has no other enrolled device.",
                };
                (format!("Revoke the device {device} of {name}?"), format!("{effect} {others}"))
            }
            None => (
                format!("Revoke {name}?"),
                "Every open stream ends, and every device and unused token stops working. Only an owner can invite the \
                 person again.".into(),
            ),
        };
        let body = html! {
            (render_notice(Tone::Warning, html! { (effect) }))
            form .actions method="post" action=(Route::Revocation(name.clone()).format_path()) {
                input type="hidden" name="form_key" value=(self.session.form_key);
                @if let Some(device) = &device { input type="hidden" name="device" value=(device); }
                button .danger { "Revoke" }
                a .button href=(Route::Person(name).format_path()) { "Cancel" }
            }
        };
        Ok(Page::new(Route::People, title, body))
    }

    async fn was_device_revoked(&self, name: &Name, device: Option<Name>) -> Result<bool, Error> {
        let request = AdminRequest::GetAudit { name: Some(name.clone()), limit: RECENT_ROW_COUNT };
        let entries = query!(self, request, AdminReply::Audit(entries) => entries);
        Ok(device.is_some_and(|device| {
            entries.iter().any(|it| it.action == "revoke-device" && it.detail == device.as_str())
        }))
    }

    pub(super) async fn revoke_person(&self, name: Name) -> Result<Reply, Error> {
        let device: Option<Name> = self.parameters.parse_value("device")?;
        let (request, route) = (self.check_revocation(&name, device.clone())?, Route::Person(name.clone()));
        let is_replicated = match self.execute_request(request).await {
            // A browser shows only the response to the second request of a double click.
            Err(Error::Refused(Refusal::NotFound(_))) if self.was_device_revoked(&name, device).await? => {
                self.controller.wait_for_quorum(&self.controller.get_snapshot()).await
            }
            result => result?.is_replicated,
        };
        if is_replicated {
            return Ok(Reply::Redirect { location: route.format_path(), cookie: None });
        }
        let message = "Fewer than half of the relays have saved the revocation, so open streams may continue, and the \
                       loss of the database could undo it.";
        let body = html! { (render_notice(Tone::Warning, html! { (message) })) p { (render_link(&route, name)) } };
        Ok(Reply::Page(Page::new(Route::People, "Revoked", body)))
    }
}

fn render_error(error: &ErrorEntry) -> Html {
    html! {
        td { (render_age(Some(error.failed_at))) }
        td { (render_record_link(Some(&error.service), Route::Service)) }
        td { code { (error.reason) } }
    }
}
