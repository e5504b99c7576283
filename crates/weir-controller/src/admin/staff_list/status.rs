//! Reads the columns that say whether a person's account is active.
//!
//! A known title with known values is honored. Any other sign of a status is refused until an option explains it.

use super::{
    schema::{ActiveCondition, ColumnOptions, Schema, select_columns},
    status_signs::find_suspect_row,
    status_words::*,
    table::{Row, normalize_text, normalize_value},
};

enum Format {
    /// Words such as `Active` and `Suspended`.
    Status,
    /// The value `true` means that the account is active, or that it is not.
    Flag { is_true_active: bool },
    /// The lowercase values of `--active-if`. Any other value is inactive.
    ActiveValues(Vec<String>),
}

pub(super) struct StatusColumns<'a> {
    header: &'a Row,
    columns: Vec<(usize, Format)>,
    /// Those with values and no role, which no option has named.
    pub other_columns: Vec<usize>,
}

impl<'a> StatusColumns<'a> {
    pub fn new(header: &'a Row, rows: &[&Row], schema: &Schema, options: &ColumnOptions) -> Result<Self, String> {
        let mut active_values = vec![Vec::new(); header.fields.len()];
        for ActiveCondition { column, values } in &options.active_conditions {
            for column in select_columns(header, "--active-if", column)? {
                active_values[column].extend_from_slice(values);
            }
        }
        let (mut columns, mut other_columns) = (Vec::new(), Vec::new());
        for (column, values) in active_values.into_iter().enumerate() {
            let is_explained = column == schema.name_column
                || schema.group_columns.contains(&column)
                || schema.ignored_columns.contains(&column);
            if !values.is_empty() {
                // A cell that is not UTF-8 is refused with that cause.
                let may_match =
                    |cell: &str| values.contains(&cell.to_lowercase()) || cell.contains(char::REPLACEMENT_CHARACTER);
                if !rows.is_empty() && !rows.iter().any(|row| may_match(row.get(column))) {
                    let column = header.describe_column(column);
                    return Err(format!("no row has any of the values {values:?} of --active-if in {column}"));
                }
                columns.push((column, Format::ActiveValues(values)));
            } else if !is_explained && rows.iter().any(|row| !row.get(column).is_empty()) {
                match find_format(header.get(column)) {
                    Some(format) => columns.push((column, format)),
                    None => other_columns.push(column),
                }
            }
        }
        // Active Directory sets these for some minutes after mistyped passwords, and has the status in `Enabled`.
        let has_enabled_column = columns.iter().any(|(column, _)| header.get(*column) == "Enabled");
        let is_lockout = |column: usize| has_enabled_column && DIRECTORY_LOCKOUT_TITLES.contains(&header.get(column));
        for column in other_columns.iter().copied().filter(|column| !is_lockout(*column)) {
            check_unrelated_column(header, rows, column)?;
        }
        Ok(Self { header, columns, other_columns })
    }

    /// A row is active only if every status column says so.
    pub fn is_active(&self, row: &Row) -> Result<bool, String> {
        let mut result = Ok(true);
        for (column, format) in &self.columns {
            let value = row.get(*column);
            match format.is_active(value) {
                Some(true) => {}
                Some(false) => return Ok(false),
                None => {
                    let (title, advice) =
                        (self.header.describe_column(*column), describe_options(self.header, *column));
                    result = Err(format!("{value:?} in {title} is not a known status; {advice}"));
                }
            }
        }
        result
    }
}

impl Format {
    fn is_active(&self, value: &str) -> Option<bool> {
        let word = normalize_value(value);
        match self {
            _ if value.contains(char::REPLACEMENT_CHARACTER) => None,
            Self::ActiveValues(values) => Some(values.contains(&value.to_lowercase())),
            Self::Status => parse_status(&word),
            Self::Flag { is_true_active } if TRUE_WORDS.contains(&word.as_str()) => Some(*is_true_active),
            Self::Flag { is_true_active } if FALSE_WORDS.contains(&word.as_str()) => Some(!is_true_active),
            Self::Flag { is_true_active: false } if value.is_empty() => Some(true),
            Self::Flag { .. } => parse_status(&word),
        }
    }
}

pub(super) fn parse_status(word: &str) -> Option<bool> {
    let is_active = ACTIVE_WORDS.contains(&word) || OTHER_ACTIVE_STATUSES.contains(&word);
    (is_active || INACTIVE_WORDS.contains(&word)).then_some(is_active)
}

fn find_format(title: &str) -> Option<Format> {
    let title = normalize_text(title);
    let mut stem = title.as_str();
    while let Some(remainder) = QUALIFIERS.iter().find_map(|qualifier| stem.strip_prefix(qualifier)) {
        stem = remainder;
    }
    // `State` alone is part of an address.
    if stem == "status" || (stem == "state" && stem != title) {
        return Some(Format::Status);
    }
    let stem = stem.trim_end_matches("flag");
    let is_true_active = ACTIVE_WORDS.contains(&stem);
    (is_true_active || INACTIVE_WORDS.contains(&stem)).then_some(Format::Flag { is_true_active })
}

/// Refuses a column whose title or values suggest a status, unless all of its values are active.
fn check_unrelated_column(header: &Row, rows: &[&Row], column: usize) -> Result<(), String> {
    let Some(row) = find_suspect_row(header, rows, column) else { return Ok(()) };
    Err(format!(
        "{} may be a status, since it has {:?} on line {}; {}",
        header.describe_column(column),
        row.get(column),
        row.line,
        describe_options(header, column)
    ))
}

fn describe_options(header: &Row, column: usize) -> String {
    let title = header.get(column);
    let is_plain = !title.is_empty() && title.chars().all(|it| it.is_alphanumeric() || " _-[]".contains(it));
    let selector = if is_plain { title.into() } else { (column + 1).to_string() };
    format!(
        "list the values that have access with --active-if '{selector}=VALUE,...', or pass --ignore-column '{selector}'"
    )
}
