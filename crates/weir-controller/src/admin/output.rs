//! Renders replies as tables for people or as JSON for scripts.

use serde::Serialize;
use serde_json::json;
use weir_directory::Name;

use super::api::{
    AuditEntry, Change, DeviceSummary, IdentitySummary, IssuedToken, Loss, NetworkStatus, NodeEntry, Problems,
    RecoveryReply, ServiceEntry, SessionEntry, TopologyEntry,
};
use crate::{
    fleet::format_variant,
    identities::{format_time, join_names},
};

const MAX_LISTED_NAMES: usize = 10;

pub(super) trait TableRow: Serialize {
    const HEADER: &[&str];

    fn format_cells(&self) -> Vec<String>;
}

pub(super) fn format_json(value: &(impl Serialize + ?Sized)) -> String {
    serde_json::to_string_pretty(value).expect("replies have only string keys") + "\n"
}

pub(super) fn format_rows<T: TableRow>(rows: &[T], is_json: bool) -> String {
    if is_json {
        return format_json(rows);
    }
    let header = T::HEADER.iter().map(|title| title.to_string()).collect();
    let lines: Vec<Vec<String>> = std::iter::once(header).chain(rows.iter().map(T::format_cells)).collect();
    let get_width = |column: usize| lines.iter().map(|cells| cells[column].len()).max().unwrap_or(0);
    let widths: Vec<_> = (0..T::HEADER.len()).map(get_width).collect();
    let format_line = |cells: &Vec<String>| {
        let padded = cells.iter().zip(&widths).map(|(cell, width)| cell.clone() + &" ".repeat(width + 2 - cell.len()));
        padded.collect::<String>().trim_end().to_owned() + "\n"
    };
    lines.iter().map(format_line).collect()
}

fn get_state(problems: &Problems) -> &'static str {
    if problems.is_empty() { "ready" } else { "degraded" }
}

pub(super) fn convert_status(status: &NetworkStatus, problems: &Problems) -> serde_json::Value {
    let mut value = json!(status);
    value["state"] = json!(if status.catching_up.is_some() { "catching-up" } else { get_state(problems) });
    value["problems"] = json!(problems);
    value
}

pub(super) fn format_status(status: &NetworkStatus, problems: &Problems, is_json: bool) -> String {
    if is_json {
        return format_json(&convert_status(status, problems));
    }
    let state = get_state(problems);
    let problems =
        problems.iter().map(|(label, names)| format!("problem      {label}: {}\n", abbreviate_names(names.iter())));
    format!(
        "state        {}\n{}directory    version {}, expires {}\nsigning keys {} to {}\ncontrollers  {}\n",
        status.catching_up.as_deref().unwrap_or(state),
        problems.collect::<String>(),
        status.directory_version,
        format_time(status.directory_expires_at),
        status.oldest_key_index,
        status.newest_key_index,
        status.controllers.join(" ")
    )
}

pub(super) fn abbreviate_names<'a>(names: impl ExactSizeIterator<Item = &'a Name>) -> String {
    let omitted_count = names.len().saturating_sub(MAX_LISTED_NAMES);
    let listed = names.take(MAX_LISTED_NAMES).map(Name::as_str).collect::<Vec<_>>().join(", ");
    if omitted_count == 0 { listed } else { format!("{listed} and {omitted_count} more") }
}

/// No field needs quoting or can start a spreadsheet formula, because names start with a letter or digit.
pub(super) fn format_tokens(tokens: &[IssuedToken]) -> String {
    let format_row = |IssuedToken { name, kind, groups, expires_at, token }: &IssuedToken| {
        format!("{name},{},{},{},{token}\n", kind.as_str(), join_names(groups), format_time(*expires_at))
    };
    std::iter::once("name,kind,groups,expires_at,token\n".into()).chain(tokens.iter().map(format_row)).collect()
}

pub(super) fn format_staff_totals(changes: &[Change]) -> String {
    let [invited, regrouped, revoked] =
        ["add", "change", "remove"].map(|action| changes.iter().filter(|change| change.action == action).count());
    format!("Invitations: {invited}. Group changes: {regrouped}. Revocations: {revoked}.\n")
}

pub(super) fn format_optional(value: Option<impl ToString>) -> String {
    value.map_or("-".into(), |value| value.to_string())
}

pub(super) fn format_changes(changes: &[Change]) -> String {
    let format_change = |Change { kind, name, before, after, .. }: &Change| {
        let (sign, description) = match (before, after) {
            (Some(before), Some(after)) => ('~', format!("{before} -> {after}")),
            (Some(before), None) => ('-', before.clone()),
            (None, after) => ('+', after.clone().unwrap_or_default()),
        };
        let subject = format!("{sign} {kind} {name}");
        let separator = if description.is_empty() { "" } else { ": " };
        format!("{}{separator}{description}\n", subject.trim_end())
    };
    changes.iter().map(format_change).collect()
}

pub(super) fn format_losses(losses: &[Loss]) -> String {
    let lines = losses.iter().map(|Loss { kind, name, description }| format!("! {kind} {name}: {description}\n"));
    let heading = if losses.is_empty() { "" } else { "Applying the previous file again does not undo these:\n" };
    heading.to_owned() + &lines.collect::<String>()
}

pub(super) fn format_untrusted_changes(reply: &RecoveryReply) -> String {
    format!(
        "These nodes hold changes that a retired key has signed: {}. A thief of that key could have forged them; to \
         refuse them, revoke the nodes. Accepting them does this:\n{}",
        abbreviate_names(reply.untrusted_sources.iter()),
        format_changes(&reply.changes)
    )
}

pub(super) fn format_recovery(reply: &RecoveryReply) -> String {
    let mut text = match &reply.report {
        None if reply.absent_relays.is_empty() => "The database has needed no recovery.\n".into(),
        None => "The relays that answered hold nothing that the database lacks.\n".into(),
        Some(report) => {
            let restored = report.restored.iter().map(|line| format!("restored      {line}\n"));
            let lost = report.not_restored.iter().map(|line| format!("not restored  {line}\n"));
            let summary = if report.not_restored.is_empty() {
                "Everything from the relays that answered is restored.\n"
            } else {
                ""
            };
            format!(
                "Recovery of {}:\n{}{summary}",
                format_time(report.recorded_at),
                restored.chain(lost).collect::<String>()
            )
        }
    };
    if !reply.absent_relays.is_empty() {
        let names: Vec<_> = reply.absent_relays.iter().map(Name::as_str).collect();
        text += &format!("Relays that have not answered: {}.\n", names.join(" "));
        text += "An unconfirmed change that only they hold is missing until one of them returns.\n";
    }
    if !reply.untrusted_sources.is_empty() {
        text += &format_untrusted_changes(reply);
        text += &format_change_count(reply.changes.len(), !reply.is_applied);
    }
    text
}

pub(super) fn format_change_count(count: usize, is_dry_run: bool) -> String {
    match (count, is_dry_run) {
        (0, _) => "No changes.\n".into(),
        (count, true) => format!("Changes: {count}. This is a dry run, so none was made.\n"),
        (count, false) => format!("Changes made: {count}.\n"),
    }
}

impl TableRow for IdentitySummary {
    const HEADER: &[&str] = &["NAME", "KIND", "STATE", "EXPIRES", "KEY", "GROUPS"];

    fn format_cells(&self) -> Vec<String> {
        let format_group = |group: &Name| match self.grants.iter().find(|grant| grant.group == *group) {
            Some(grant) => format!("{group}(until {})", format_time(grant.expires_at)),
            None => group.to_string(),
        };
        vec![
            self.name.to_string(),
            self.kind.as_str().into(),
            format_variant(self.state),
            format_optional(self.expires_at.map(format_time)),
            format_optional(self.key_index),
            self.role.map_or_else(
                || self.groups.iter().map(format_group).collect::<Vec<_>>().join(" "),
                |role| format!("({})", format_variant(role)),
            ),
        ]
    }
}

impl TableRow for DeviceSummary {
    const HEADER: &[&str] = &["NAME", "DEVICE", "STATE", "VERSION", "LAST CONTACT", "EXPIRES"];

    fn format_cells(&self) -> Vec<String> {
        vec![
            self.name.to_string(),
            self.device.to_string(),
            format_variant(self.state),
            format_optional(self.version.as_ref()),
            format_optional(self.last_contact_at.map(format_time)),
            format_optional(self.expires_at.map(format_time)),
        ]
    }
}

impl TableRow for IssuedToken {
    const HEADER: &[&str] = &["NAME", "KIND", "EXPIRES", "TOKEN"];

    fn format_cells(&self) -> Vec<String> {
        vec![self.name.to_string(), self.kind.as_str().into(), format_time(self.expires_at), self.token.clone()]
    }
}

impl TableRow for AuditEntry {
    const HEADER: &[&str] = &["TIME", "ACTOR", "ACTION", "SUBJECT", "DETAIL"];

    fn format_cells(&self) -> Vec<String> {
        let Self { recorded_at, actor, action, subject, detail, .. } = self.clone();
        vec![format_time(recorded_at), actor, action, subject, detail]
    }
}

impl TableRow for TopologyEntry {
    const HEADER: &[&str] = &["KIND", "NAME", "DESCRIPTION"];

    fn format_cells(&self) -> Vec<String> {
        vec![self.kind.clone(), self.name.to_string(), self.description.clone()]
    }
}

impl TableRow for NodeEntry {
    const HEADER: &[&str] = &["NAME", "KIND", "LOCATION", "HEALTH", "LAST CONTACT", "VERSION", "LOAD", "CIRCUITS"];

    fn format_cells(&self) -> Vec<String> {
        vec![
            self.name.to_string(),
            self.kind.as_str().into(),
            self.location.to_string(),
            format_variant(self.health),
            format_optional(self.last_contact_at.map(format_time)),
            format_optional(self.version.as_ref()),
            format_optional(self.load_percent.map(|percent| format!("{percent}%"))),
            format_optional(self.circuit_count),
        ]
    }
}

impl TableRow for ServiceEntry {
    const HEADER: &[&str] = &["NAME", "SITE", "HEALTH", "CONNECTORS"];

    fn format_cells(&self) -> Vec<String> {
        let connectors = self.connectors.iter().map(|(name, health)| {
            let cause = self.down_causes.get(name).map(|cause| format!("({cause})"));
            format!("{name}={}{}", format_variant(health), cause.unwrap_or_default())
        });
        let connectors = connectors.collect::<Vec<_>>().join(" ");
        vec![self.name.to_string(), self.site.to_string(), format_variant(self.health), connectors]
    }
}

impl TableRow for SessionEntry {
    const HEADER: &[&str] = &["NAME", "SITE", "CONNECTOR", "RTT", "STREAMS", "PATH"];

    fn format_cells(&self) -> Vec<String> {
        vec![
            self.identity.to_string(),
            self.site.to_string(),
            self.connector.to_string(),
            format!("{:.1}ms", self.rtt_ms),
            self.stream_count.to_string(),
            join_names(&self.relays),
        ]
    }
}
