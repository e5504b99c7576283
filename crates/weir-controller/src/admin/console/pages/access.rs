//! The access record.

use maud::{Html, html};
use weir_enrollment::api::Refusal;

use super::{View, create_search_page, query};
use crate::{
    access::MAX_ROW_COUNT,
    admin::{
        access::format_csv,
        api::{AccessFilter, AccessRow, AdminReply, AdminRequest},
        console::{Reply, html::*, route::Route},
    },
    error::Error,
};

const TITLES: [&str; 8] = ["Started (UTC)", "Person", "Device", "Service", "Outcome", "#Duration", "#Up", "#Down"];

impl View<'_> {
    pub(super) async fn render_access(&self) -> Result<Page, Error> {
        let fields = html! {
            (render_field(&self.parameters, "user", "Person", "Whole name"))
            (render_field(&self.parameters, "service", "Service", "Whole name"))
            (self.render_period_fields())
        };
        let results = self.render_access_results().await;
        create_search_page(Route::Access, "Access record", render_filters(&Route::Access, fields), results)
    }

    pub(super) fn render_period_fields(&self) -> Html {
        html! {
            (render_field(&self.parameters, "since", "Since", "2h or 2027-01-09"))
            (render_field(&self.parameters, "until", "Until (UTC)", "2027-01-09 14:30"))
        }
    }

    fn parse_access_filter(&self, limit: u32) -> Result<AccessFilter, Refusal> {
        let (user, service) = (self.parameters.parse_value("user")?, self.parameters.parse_value("service")?);
        let (since, until) = self.resolved_parameters.parse_period()?;
        Ok(AccessFilter { user, service, since, until, limit, min_start: 0 })
    }

    async fn load_accesses(&self, filter: AccessFilter) -> Result<(Vec<AccessRow>, bool), Error> {
        let request = AdminRequest::ListAccesses(filter);
        Ok(query!(self, request, AdminReply::Accesses { rows, is_truncated } => (rows, is_truncated)))
    }

    async fn render_access_results(&self) -> Result<Html, Error> {
        let mut filter = self.parse_access_filter(PAGE_LENGTH as u32)?;
        let before = self.parameters.parse_value("before")?;
        filter.until = filter.until.into_iter().chain(before).min();
        let (mut rows, is_truncated) = self.load_accesses(filter.clone()).await?;
        let oldest = rows.iter().find(|row| row.outcome != "gap").map(|row| row.started_at_ms).filter(|_| is_truncated);
        // The next page starts before this one's oldest millisecond, so this one needs all streams of that.
        if let Some(min_start) = oldest {
            rows = self.load_accesses(AccessFilter { min_start, limit: MAX_ROW_COUNT, ..filter }).await?.0;
        }
        let first_page = self.resolved_parameters.without_value("before");
        let content = html! {
            (self.render_access_table(&rows))
            (self.render_cursor_links(&Route::Access, oldest))
        };
        Ok(render_card("Newest first", Some(("Export as CSV", first_page.format_url(&Route::AccessExport))), content))
    }

    /// `next_cursor` is the value of `before` on the next page, if there is one.
    pub(super) fn render_cursor_links(&self, route: &Route, next_cursor: Option<u64>) -> Html {
        let is_first = self.parameters.get_text("before").is_none();
        html! {
            @if !is_first || next_cursor.is_some() {
                .pager {
                    span {}
                    @if !is_first { a .button href=(self.parameters.without_value("before").format_url(route)) { "Newest" } }
                    @if let Some(cursor) = next_cursor {
                        a .button rel="next" href=(self.resolved_parameters.with_value("before", cursor).format_url(route)) { "Older" }
                    }
                }
            }
        }
    }

    pub(super) async fn export_access(&self) -> Result<Reply, Error> {
        let (rows, is_truncated) = self.load_accesses(self.parse_access_filter(MAX_ROW_COUNT)?).await?;
        let message = format!("more than {} streams match; divide the period", format_count(MAX_ROW_COUNT as usize));
        if is_truncated { Err(Refusal::InvalidRequest(message).into()) } else { Ok(Reply::Csv(format_csv(&rows))) }
    }

    pub(super) async fn render_recent_access(&self, filter: AccessFilter) -> Result<Html, Error> {
        Ok(self.render_access_table(&self.controller.list_accesses(filter).await?.0))
    }

    /// `rows` are in the order of their starts.
    fn render_access_table(&self, rows: &[AccessRow]) -> Html {
        render_table(&TITLES, rows.iter().rev().map(|row| self.render_access_row(row)), "No stream matches.")
    }

    fn render_access_row(&self, row: &AccessRow) -> Html {
        let started_at = format_timestamp(row.started_at_ms / 1000);
        let outcome =
            html! { (render_state(&row.outcome)) @if let Some(reason) = &row.reason { " " small { (reason) } } };
        if row.outcome == "gap" {
            return html! {
                td { (started_at) }
                td .wrap colspan="3" {
                    "Streams " @if let Some(connector) = &row.connector { "at " (connector) " " } "may be missing until "
                    (row.ended_at_ms.map_or("now".into(), |time| format_timestamp(time / 1000)))
                }
                td colspan="4" { (outcome) }
            };
        }
        let duration = row.ended_at_ms.map(|end| match end.saturating_sub(row.started_at_ms) {
            milliseconds @ ..120_000 => format!("{:.1} s", milliseconds as f64 / 1000.0),
            milliseconds => format!("{} min", milliseconds / 60_000),
        });
        html! {
            td { (started_at) }
            td { (render_record_link(row.user.as_deref(), Route::Person)) }
            td { (render_optional(row.device.as_ref())) }
            td .wrap {
                (render_record_link(row.service.as_deref(), Route::Service))
                @if let Some(destination) = &row.destination { " " small { (destination) } }
            }
            td { (outcome) }
            td .number { (render_optional(duration)) }
            td .number { (render_optional(row.uploaded_bytes.map(format_size))) }
            td .number { (render_optional(row.downloaded_bytes.map(format_size))) }
        }
    }
}
