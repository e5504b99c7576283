//! The audit log.

use maud::{Html, html};

use super::{View, create_search_page, query};
use crate::{
    admin::{
        api::{AdminReply, AdminRequest, AuditEntry, AuditFilter},
        console::{html::*, route::Route},
    },
    error::Error,
};

pub(super) const AUDIT_TITLES: [&str; 5] = ["Time (UTC)", "Actor", "Action", "Subject", "Detail"];

impl View<'_> {
    pub(super) async fn render_audit(&self) -> Result<Page, Error> {
        let fields = html! {
            (render_field(&self.parameters, "q", "Actor, action, subject or detail", "revoke ada"))
            @if let Some(name) = self.parameters.get_text("name") {
                (render_selection(&self.parameters, "name", "Actor or subject", [name]))
            }
            (self.render_period_fields())
        };
        let results = self.search_audit_entries().await.map(|mut entries| {
            let next_cursor = (entries.len() > PAGE_LENGTH).then(|| entries[PAGE_LENGTH - 1].sequence);
            entries.truncate(PAGE_LENGTH);
            let table =
                render_table(&AUDIT_TITLES, entries.iter().map(|it| self.render_audit_row(it)), "No entry matches.");
            render_card("Newest first", None, html! { (table) (self.render_cursor_links(&Route::Audit, next_cursor)) })
        });
        create_search_page(Route::Audit, "Audit log", render_filters(&Route::Audit, fields), results)
    }

    /// Returns up to one entry more than a page, newest first.
    async fn search_audit_entries(&self) -> Result<Vec<AuditEntry>, Error> {
        let (text, (since, until)) =
            (self.parameters.get_text("q").unwrap_or_default().into(), self.resolved_parameters.parse_period()?);
        let (before, limit) = (self.parameters.parse_value("before")?, PAGE_LENGTH as u32 + 1);
        let name = self.parameters.parse_value("name")?;
        let request = AdminRequest::SearchAudit(AuditFilter { text, since, until, before, limit, name });
        Ok(query!(self, request, AdminReply::Audit(entries) => entries.into_iter().rev().collect()))
    }

    pub(super) fn render_audit_row(&self, entry: &AuditEntry) -> Html {
        html! {
            td { (format_timestamp(entry.recorded_at)) }
            td { (entry.actor) }
            td { span .tag { (entry.action) } }
            td { (self.render_name(&entry.subject, &entry.action)) }
            td .wrap { (entry.detail) }
        }
    }
}
