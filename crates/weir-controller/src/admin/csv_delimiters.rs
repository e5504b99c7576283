//! Finds the rows of a staff list in which an unquoted delimiter may have shifted the columns.
//!
//! `parse_row` refuses a surplus field that has a value. An empty one may be a trailing delimiter, and one below an
//! empty header may be a note, so such a row is refused only if it is also valid with some of its fields joined.

use std::{
    cmp::Reverse,
    collections::{HashMap, HashSet},
};

use csv::StringRecord;
use weir_directory::Name;
use weir_enrollment::api::LineError;

use super::csv_file::{Layout, create_reader, find_line, parse_row};
use crate::identities::join_names;

const MAX_UNQUOTED_DELIMITER_COUNT: usize = 8;

/// Another interpretation of a row. `error` applies only if it `is_plausible`.
pub(super) struct AlternativeRow {
    name: Name,
    groups: Vec<Name>,
    /// The name and groups as written, if the row may merely end with a delimiter.
    literal_row: Option<(Name, Vec<Name>)>,
    pub error: LineError,
}

impl AlternativeRow {
    /// `staff` has the groups of each current technician, and every row also gets `common_groups`.
    pub fn is_plausible(
        &self,
        known_groups: &HashSet<Name>,
        staff: &HashMap<Name, Vec<Name>>,
        common_groups: &[Name],
    ) -> bool {
        let is_confirmed = |(name, groups): &(Name, Vec<Name>)| {
            if *name == self.name {
                let groups: HashSet<_> = groups.iter().chain(common_groups).collect();
                staff.get(name).is_some_and(|current| groups == current.iter().collect())
            } else {
                !staff.contains_key(&self.name) && (staff.contains_key(name) || known_groups.contains(&self.name))
            }
        };
        self.groups.iter().all(|group| known_groups.contains(group))
            && !self.literal_row.as_ref().is_some_and(is_confirmed)
    }
}

pub(super) fn find_alternative_rows(text: &str, layout: &Layout) -> Vec<AlternativeRow> {
    let rows = create_reader(layout.delimiter).from_reader(text.as_bytes()).into_records();
    let has_data =
        |row: &StringRecord| !row.as_slice().trim().is_empty() && !row.iter().map(str::trim).eq(layout.header.iter());
    let rows: Vec<_> = rows.skip(layout.header_index + 1).flatten().filter(has_data).collect();
    let mut counts: Vec<_> = rows.iter().map(StringRecord::len).filter(|count| *count >= layout.header.len()).collect();
    counts.sort_unstable();
    let regular_count = counts.chunk_by(usize::eq).min_by_key(|run| Reverse(run.len())).map(|run| run[0]);
    let mut alternatives = Vec::new();
    for row in &rows {
        // The longest join is the likeliest.
        for (name, groups) in parse_joined_rows(row, layout, regular_count.unwrap_or(usize::MAX)).into_iter().rev() {
            let message = format!(
                "this may be the row of {name:?} with groups [{}], shifted by an unquoted delimiter; \
                 quote the field that has it, remove the surplus field, or give its column a header",
                join_names(&groups)
            );
            let line = find_line(text, row.position()).unwrap_or_default();
            let literal_row = parse_row(&row.iter().map(str::trim).collect(), layout).ok();
            let literal_row = literal_row.filter(|_| row.len() > layout.header.len());
            alternatives.push(AlternativeRow { name, groups, literal_row, error: LineError { line, message } });
        }
    }
    alternatives
}

/// Returns each other name and groups that the untrimmed `row` has if adjacent fields are one. `regular_count` exceeds
/// the header's field count if most rows end with a delimiter.
fn parse_joined_rows(row: &StringRecord, layout: &Layout, regular_count: usize) -> Vec<(Name, Vec<Name>)> {
    let is_untitled = |index: &usize| layout.header.get(*index).is_none_or(str::is_empty);
    let titled_count = layout.header.len() - (0..layout.header.len()).rev().take_while(is_untitled).count();
    if row.len() <= titled_count {
        return Vec::new();
    }
    let parse_fields = |fields: &[&str]| parse_row(&fields.iter().map(|it| it.trim()).collect(), layout).ok();
    let (fields, mut results) = (row.iter().collect::<Vec<_>>(), Vec::new());
    let Some(parsed_row) = parse_fields(&fields) else { return results };
    let has_value = |field: &&str| !field.trim().is_empty();
    let is_spaced = fields.iter().copied().skip(1).filter(has_value).all(|field| field.starts_with(' '));
    for first in (0..titled_count).filter(|index| *index != layout.name_column) {
        let is_last_group_column = first + 1 == titled_count && layout.group_columns.contains(&first);
        for last in (first + 1..fields.len()).take(MAX_UNQUOTED_DELIMITER_COUNT) {
            let parts = &fields[first..=last];
            let is_prose =
                layout.delimiter != b'\t' && !is_spaced && parts[1..].iter().all(|part| part.starts_with(' '));
            let min_count = match (is_last_group_column, is_prose) {
                (true, _) => titled_count,
                (_, true) => layout.header.len(),
                _ => regular_count,
            };
            if fields.len() - (last - first) < min_count || !parts.iter().all(has_value) {
                break;
            }
            let joined_row = parse_fields(&[&fields[..first], &[&parts.join(",")], &fields[last + 1..]].concat());
            // A trailing delimiter alone is enough to give a valid row with no groups.
            let is_plausible = |groups: &[Name]| is_prose || !groups.is_empty() || parsed_row.1.is_empty();
            results.extend(joined_row.filter(|it| *it != parsed_row && is_plausible(&it.1)));
        }
    }
    results
}
