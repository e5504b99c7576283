//! Reads a staff list: one CSV table, whose header maps each column to a role.
//!
//! Nothing is repaired. A file that has two readings is refused with its line and the cause, and [`ColumnOptions`]
//! state the intended one. `journal/staff-lists.md` has the alternatives.

mod schema;
mod status;
mod status_signs;
mod status_words;
mod table;
#[cfg(test)]
mod tests;

use std::collections::{HashMap, HashSet};

use weir_directory::Name;
use weir_enrollment::api::{LineError, Refusal};

pub use self::schema::ColumnOptions;
use self::{
    schema::{Schema, find_table},
    status::StatusColumns,
    table::Row,
};
use super::api::{Invitee, Kind, Roster};
use crate::error::refuse_input;

const ENCODING_ADVICE: &str = ". The file is not UTF-8, which may be the cause; save it as \"CSV UTF-8\"";
const TOTAL_LABELS: [&str; 4] = ["total", "totals", "subtotal", "grandtotal"];
/// The labels of totals that are also people's names.
const AMBIGUOUS_TOTAL_LABELS: [&str; 2] = ["sum", "count"];

#[derive(Debug, Default)]
pub struct StaffList {
    /// The active rows, and the errors of all rows.
    pub roster: Roster,
    /// The names that a status column marks as inactive.
    pub inactive_names: Vec<Name>,
    /// The titles of the columns that have values, and neither a role nor an option.
    pub ignored_titles: Vec<String>,
    /// Unlisted words above the header, in the name column, with their lines.
    title_names: Vec<(Name, u64)>,
    /// The invitees whose rows may be a footer or a heading.
    footer_names: Vec<(Name, u64)>,
}

impl StaffList {
    /// Every invitee also gets `common_groups`. An invalid row is one of `roster.errors`, and an invalid header is the
    /// returned error.
    pub fn parse(text: &str, options: &ColumnOptions, common_groups: &[Name]) -> Result<Self, Refusal> {
        let mut table = find_table(text, options)?;
        table.rows.retain(|row| !row.is_repetition_of(&table.header));
        let header_error = |message: String| {
            let is_damaged = table.header.iter().chain([message.as_str()]).any(is_undecoded);
            refuse_input(Some(table.header.line), if is_damaged { message + ENCODING_ADVICE } else { message })
        };
        let schema = Schema::new(&table, options).map_err(header_error)?;
        if schema.group_columns.is_empty() && common_groups.is_empty() {
            return Err(header_error("the header has no `groups` column; add one or pass --group".into()));
        }
        let mut list = Self::default();
        let mut rows = Vec::new();
        for row in table.rows.iter().filter(|row| !is_total(row, &schema)) {
            match schema.check_row(row, &table) {
                Ok(()) => rows.push(row),
                Err(message) => list.add_error(row.line, message),
            }
        }
        let statuses = StatusColumns::new(&table.header, &rows, &schema, options).map_err(header_error)?;
        list.ignored_titles = statuses.other_columns.iter().map(|column| table.header.get(*column).into()).collect();
        list.read_rows(&rows, &schema, &statuses, common_groups);
        list.find_title_names(&table.titles, &schema);
        list.find_footer_names(&rows, &schema);
        if rows.is_empty() && list.roster.errors.is_empty() {
            return Err(refuse_input(None, "the file has no rows below its header"));
        }
        Ok(list)
    }

    /// Returns whether [`Self::check_titles_and_footers`] has anything to check.
    pub(super) fn has_titles_or_footers(&self) -> bool {
        !self.title_names.is_empty() || !self.footer_names.is_empty()
    }

    /// Refuses a title that is a technician's name, and a footer that is not one of the network's `identities`.
    pub(super) fn check_titles_and_footers(&mut self, identities: &HashMap<Name, Kind>) {
        for (name, line) in std::mem::take(&mut self.title_names) {
            if identities.get(&name) == Some(&Kind::Technician) {
                self.add_error(line, describe_row_above_header(&name));
            }
        }
        for (name, line) in std::mem::take(&mut self.footer_names) {
            if !identities.contains_key(&name) {
                let message = format!(
                    "{name:?} may be a footer or a heading; list only technicians, or run `weir admin invite` for this \
                     name first if it is one"
                );
                self.add_error(line, message);
            }
        }
    }

    fn read_rows(&mut self, rows: &[&Row], schema: &Schema, statuses: &StatusColumns, common_groups: &[Name]) {
        let (mut inactive_lines, mut status_errors) = (HashMap::new(), HashSet::new());
        for row in rows {
            match statuses.is_active(row) {
                Ok(true) => match schema.parse_row(row) {
                    Ok((name, groups)) => {
                        let groups = [common_groups, &groups].concat();
                        self.roster.invitees.push(Invitee { name, groups, line: Some(row.line) });
                    }
                    Err(message) => self.add_error(row.line, message),
                },
                // A disabled account often has no valid name, and nothing is granted to it.
                Ok(false) => inactive_lines.extend(row.get(schema.name_column).parse().map(|it: Name| (it, row.line))),
                Err(message) if status_errors.insert(message.clone()) => self.add_error(row.line, message),
                Err(_) => {}
            }
        }
        for Invitee { name, line, .. } in &self.roster.invitees {
            self.roster.errors.extend(inactive_lines.get(name).map(|inactive_line| LineError {
                line: line.unwrap_or_default(),
                message: format!("{name:?} is active here, and inactive on line {inactive_line}"),
            }));
        }
        self.inactive_names = inactive_lines.into_keys().collect();
        self.inactive_names.sort_unstable();
    }

    /// A spreadsheet that is sorted together with its header has technicians above it.
    fn find_title_names(&mut self, titles: &[Row], schema: &Schema) {
        for row in titles {
            let Ok((name, groups)) = schema.parse_row(row) else { continue };
            if self.roster.invitees.iter().any(|it| it.name == name) {
                continue;
            }
            if self.roster.invitees.iter().any(|it| it.groups.iter().any(|group| groups.contains(group))) {
                self.add_error(row.line, describe_row_above_header(&name));
            } else {
                self.title_names.push((name, row.line));
            }
        }
    }

    /// A lowercase word is an account, unless the accounts are email addresses. Among those, a capitalized word is a
    /// heading in any row, and the rows below one such as `Leavers` may not be staff.
    fn find_footer_names(&mut self, rows: &[&Row], schema: &Schema) {
        let has_addresses = rows.iter().any(|row| row.get(schema.name_column).contains('@'));
        let is_footer = |row: &Row| {
            let name = row.get(schema.name_column);
            let is_account = !has_addresses && name.chars().all(char::is_lowercase);
            let is_word = name.chars().all(char::is_alphabetic) || !name.contains(char::is_alphabetic);
            let is_total =
                |(_, label): (_, String)| TOTAL_LABELS.iter().chain(&AMBIGUOUS_TOTAL_LABELS).any(|it| *it == label);
            (is_word && !is_account && row.iter().filter(|field| !field.is_empty()).count() == 1)
                || find_only_label(row).is_some_and(is_total)
        };
        // In a list of only such rows, nothing sets a footer apart.
        let Some(last_row) = rows.iter().rfind(|row| !is_footer(row)) else { return };
        let is_heading = |row: &Row| has_addresses && row.get(schema.name_column).starts_with(char::is_uppercase);
        let footers = rows.iter().filter(|row| row.line > last_row.line || (is_heading(row) && is_footer(row)));
        let lines: HashSet<_> = footers.map(|row| row.line).collect();
        let names = self.roster.invitees.iter().filter_map(|it| Some((it.name.clone(), it.line?)));
        self.footer_names = names.filter(|(_, line)| lines.contains(line)).collect();
    }

    fn add_error(&mut self, line: u64, message: String) {
        let message = if is_undecoded(&message) { message + ENCODING_ADVICE } else { message };
        self.roster.errors.push(LineError { line, message });
    }
}

fn is_undecoded(text: &str) -> bool {
    text.contains(char::REPLACEMENT_CHARACTER)
}

fn describe_row_above_header(name: &Name) -> String {
    format!("the row of {name:?} is above the header; move it below, or delete it if it is a title")
}

/// Returns whether `row` has only a label such as `Total`, and numbers that are outside the name column.
fn is_total(row: &Row, schema: &Schema) -> bool {
    find_only_label(row).is_some_and(|(column, label)| {
        TOTAL_LABELS.contains(&label.as_str())
            && (column == schema.name_column || row.get(schema.name_column).is_empty())
    })
}

/// If only one field of `row` has letters, returns its index and its lowercase words, without those that are numbers.
fn find_only_label(row: &Row) -> Option<(usize, String)> {
    let has_letter = |text: &&str| text.contains(char::is_alphabetic);
    let mut fields = row.iter().enumerate().filter(|(_, field)| has_letter(field));
    let (index, field) = fields.next().filter(|_| fields.next().is_none())?;
    Some((index, field.split([' ', ':']).filter(has_letter).map(str::to_lowercase).collect()))
}
