//! Finds the quotes that would make a staff list read as another list.
//!
//! The reader accepts any text. A stray quote can make it join fields, hide rows or split a field, and `sync` would
//! revoke the names that it lost. So a record has to pass two checks:
//!
//! 1. Syntax: no malformed quote decides where a field ends.
//! 2. Ambiguity: two stray quotes also look like one well-formed field. Splitting such fields again must not give
//!    another technician's row.

use std::collections::HashSet;

use csv::{Position, StringRecord};
use weir_directory::Name;
use weir_enrollment::api::LineError;

use super::csv_file::{Layout, create_reader, find_line, parse_row, read_rows, split_groups};

/// A record has at most 2 to this power interpretations. Further compound fields are split together with the last.
const MAX_INDEPENDENT_FIELD_COUNT: usize = 8;

pub(super) fn find_stray_quotes(text: &str, layout: &Layout) -> Vec<LineError> {
    let checker = QuoteChecker::new(text, layout);
    let mut reader = create_reader(layout.delimiter).from_reader(text.as_bytes());
    let (mut row, mut errors) = (StringRecord::new(), Vec::new());
    // The caller reports a row that cannot be read.
    while reader.read_record(&mut row).unwrap_or(false) {
        let start = row.position().map_or(0, Position::byte);
        let source = text[start as usize..reader.position().byte() as usize].trim_start_matches(['\u{feff}', '\n']);
        if !source.contains('"') {
            continue;
        }
        let fields = split_source(source, checker.delimiter);
        let is_spaced = fields.iter().skip(1).any(|field| field.starts_with(' '));
        let fields: Vec<_> = fields.into_iter().map(str::trim).collect();
        if let Some(message) = checker.check_syntax(&fields).or_else(|| checker.check_ambiguity(&fields, is_spaced)) {
            errors.push(LineError { line: find_line(text, row.position()).unwrap_or_default(), message });
        }
    }
    errors
}

/// Returns each word inside a field of several lines that would be in the name column without the field's quotes, with
/// the line of its record. The text alone cannot tell whether it is a technician's name.
pub(super) fn find_quoted_names(text: &str, layout: &Layout) -> Vec<(Name, u64)> {
    let (delimiter, mut names) = (char::from(layout.delimiter), Vec::new());
    for row in create_reader(layout.delimiter).from_reader(text.as_bytes()).into_records().flatten() {
        let line = find_line(text, row.position()).unwrap_or_default();
        for (column, field) in row.iter().enumerate().filter(|(_, field)| field.contains('\n')) {
            for (index, text) in field.lines().enumerate() {
                let offset = layout.name_column.checked_sub(if index == 0 { column } else { 0 });
                let word = offset.and_then(|offset| text.split(delimiter).nth(offset));
                names.extend(word.and_then(|word| Some((word.trim().parse().ok()?, line))));
            }
        }
    }
    names
}

/// Returns the fields of one record with their quotes, split where the reader splits them.
fn split_source(source: &str, delimiter: char) -> Vec<&str> {
    let (mut fields, mut start) = (Vec::new(), 0);
    let (mut is_in_quotes, mut is_quote_significant) = (false, true);
    for (offset, character) in source.char_indices() {
        if character == '"' && is_quote_significant {
            is_in_quotes = !is_in_quotes;
        } else if !is_in_quotes {
            is_quote_significant = character == delimiter;
            if character == delimiter {
                fields.push(&source[start..offset]);
                start = offset + delimiter.len_utf8();
            }
        }
    }
    fields.push(&source[start..]);
    fields
}

/// Returns the text between the quotes of `field`, if it is quoted as RFC 4180 requires.
fn strip_quotes(field: &str) -> Option<&str> {
    let text = field.strip_prefix('"')?.strip_suffix('"')?;
    text.split("\"\"").all(|part| !part.contains('"')).then_some(text)
}

/// Returns the value of `field`, in which a malformed quote is an ordinary character.
fn get_value(field: &str) -> &str {
    strip_quotes(field.trim()).unwrap_or(field).trim()
}

/// How a line relates to the record that it was split from.
struct LineContext {
    is_first: bool,
    is_prose: bool,
    /// The record is read with another name.
    has_other_name: bool,
    /// The record has fewer fields than the header.
    is_record_short: bool,
    /// The record's first line, which is not this one, has a lone quote.
    follows_ditto_mark: bool,
    /// This is the record's first or last line and the other is no valid row, which suggests intended quotes.
    has_invalid_line: bool,
}

struct QuoteChecker<'a> {
    layout: &'a Layout,
    delimiter: char,
    /// The highest index of a column that holds the name or groups.
    last_column: usize,
    /// Exceeds the header's field count if rows end with a delimiter.
    max_field_count: usize,
    has_only_emails: bool,
    listed_groups: HashSet<Name>,
}

impl<'a> QuoteChecker<'a> {
    fn new(text: &str, layout: &'a Layout) -> Self {
        let mut checker = Self {
            layout,
            delimiter: char::from(layout.delimiter),
            last_column: layout.group_columns.iter().fold(layout.name_column, |last, &index| last.max(index)),
            max_field_count: layout.header.len(),
            has_only_emails: true,
            listed_groups: HashSet::new(),
        };
        for row in read_rows(text, layout.delimiter).skip(layout.header_index + 1).flatten() {
            checker.max_field_count = checker.max_field_count.max(row.len());
            checker.has_only_emails &= row.get(layout.name_column).is_none_or(|it| it.is_empty() || it.contains('@'));
            checker.listed_groups.extend(parse_row(&row, layout).into_iter().flat_map(|(_, groups)| groups));
        }
        checker
    }

    /// Whether `field` would be several fields or rows without its quotes.
    fn is_compound(&self, field: &str) -> bool {
        field.contains([self.delimiter, '\n'])
    }

    /// Returns an error message. A malformed quote that moves no boundary, as in `"Big" Al` or `14" screen`, passes.
    fn check_syntax(&self, fields: &[&str]) -> Option<String> {
        // A lone quote opens a field that starts with the delimiter, and shifts the later columns.
        let has_ditto_mark = |field: &&str| {
            let text = field.strip_prefix('"').unwrap_or_default();
            let text = text.strip_suffix('"').unwrap_or(text).trim_matches(' ');
            text.starts_with(self.delimiter) && (text.ends_with(self.delimiter) || text.contains('"'))
        };
        let field_count = if fields.len() < self.layout.header.len() { fields.len() } else { self.last_column };
        if fields.iter().take(field_count).any(has_ditto_mark) {
            return Some("a quote (\") joins several fields; replace each ditto mark with its value".into());
        }
        let malformed_fields = fields.iter().enumerate().filter(|(_, field)| strip_quotes(field).is_none());
        for (index, field) in malformed_fields {
            let is_unclosed = |text: &str| self.is_compound(text) || !(text.is_empty() || text.contains('"'));
            if field.strip_prefix('"').is_some_and(is_unclosed) {
                return Some(format!(
                    "a field starts with a quote (\") and does not end with one, in column {}; \
                     double each quote inside it, and put no space before it",
                    index + 1
                ));
            }
            // An undoubled quote before a delimiter ends a quoted field early, and its remainder becomes a field.
            let may_be_start = |(other_index, other): (usize, &&str)| {
                let is_malformed_start = other_index < index && strip_quotes(other).is_none();
                other.starts_with('"')
                    && other_index != index
                    && other_index.min(index) < self.last_column
                    && (is_malformed_start || fields.len() != self.layout.header.len())
            };
            if field.ends_with('"') && fields.iter().enumerate().any(may_be_start) {
                return Some(format!(
                    "column {} ends with a quote (\") that may close another field; \
                     double each quote inside a quoted field",
                    index + 1
                ));
            }
        }
        None
    }

    /// Returns an error message if `fields` give another row when some of their quotes count as ordinary characters.
    /// `is_spaced` means that spaces follow the record's own delimiters, so that they are no sign of prose.
    fn check_ambiguity(&self, fields: &[&str], is_spaced: bool) -> Option<String> {
        let is_regular = fields.len() == self.layout.header.len() && !is_spaced;
        let may_split = |field: &str| self.is_compound(field) && !(is_regular && self.is_free_text(field));
        let compound_count = fields.iter().filter(|field| may_split(field)).count();
        let parsed_row = parse_row(&fields.iter().copied().map(get_value).collect(), self.layout).ok();
        // Prose has a space after a comma, and the reader opens a quote only where a delimiter has none.
        let is_prose = |field: &&str| {
            let first_line = field.lines().next().unwrap_or_default();
            first_line.split(self.delimiter).skip(1).all(|text| text.starts_with(' '))
        };
        let starts_with_prose = !is_spaced && fields.iter().all(is_prose);
        for split_mask in 1..1 << compound_count.min(MAX_INDEPENDENT_FIELD_COUNT) {
            let rows = self.split_compound_fields(fields, may_split, split_mask);
            let outer_indexes = [0, rows.len() - 1];
            let has_invalid_line =
                is_regular && outer_indexes.iter().any(|&index| self.parse_line(&rows[index], is_regular).is_none());
            for (line_index, row) in rows.iter().enumerate() {
                let Some((name, groups)) = self.parse_line(row, is_regular) else { continue };
                let is_same_row = parsed_row.as_ref().is_some_and(|(parsed_name, parsed_groups)| {
                    *parsed_name == name && (*parsed_groups == groups || row.len() <= self.last_column)
                });
                let context = LineContext {
                    is_first: line_index == 0,
                    is_prose: line_index == 0 && starts_with_prose,
                    has_other_name: parsed_row.as_ref().is_some_and(|(parsed_name, _)| *parsed_name != name),
                    is_record_short: fields.len() < self.layout.header.len(),
                    follows_ditto_mark: line_index > 0 && rows[0].iter().any(|it| it == "\""),
                    has_invalid_line: has_invalid_line && outer_indexes.contains(&line_index),
                };
                if !is_same_row && self.is_plausible_row(row, &name, &groups, &context) {
                    return Some(if fields.iter().any(|field| field.contains('\n')) {
                        format!(
                            "a quote (\") joins the row of {name:?} with another line; remove the quote or the line break"
                        )
                    } else {
                        format!(
                            "a quote (\") joins several fields, or the row lacks some: it has {} and the header has {}",
                            fields.len(),
                            self.layout.header.len()
                        )
                    });
                }
            }
        }
        None
    }

    /// Returns the name and groups of `row`, even if the closing quote follows one of them. An address or a note can
    /// end like that too, so such a row needs every column, unless it has an email address and `is_regular` is false.
    fn parse_line(&self, row: &StringRecord, is_regular: bool) -> Option<(Name, Vec<Name>)> {
        parse_row(row, self.layout).ok().or_else(|| {
            let unquoted_row = row.iter().map(|field| field.trim_end_matches('"')).collect();
            parse_row(&unquoted_row, self.layout).ok().filter(|(name, _)| {
                let is_complete = row.len() == self.layout.header.len() || (!is_regular && self.is_email(name));
                is_complete && row.as_slice().matches('"').count() == 1 && !self.listed_groups.contains(name)
            })
        })
    }

    fn is_email(&self, name: &Name) -> bool {
        self.has_only_emails && name.as_str().contains('@')
    }

    /// Whether `field` has white space after each delimiter and no sign of a row: an email address, ditto marks, or
    /// a listed group beside a delimiter.
    fn is_free_text(&self, field: &str) -> bool {
        let text = strip_quotes(field).unwrap_or(field);
        let is_listed_group = |word: &str| word.parse().is_ok_and(|name: Name| self.listed_groups.contains(&name));
        let has_row_sign = text.contains('@')
            || text.starts_with(self.delimiter)
            || (text.starts_with('\n') && text.trim_end_matches(' ').ends_with([self.delimiter, '\n']))
            || (text.contains(self.delimiter) && split_groups(text).any(is_listed_group));
        !has_row_sign && text.split(self.delimiter).skip(1).all(|part| part.starts_with([' ', '\n']))
    }

    /// Returns the rows that `fields` form if some have stray quotes. `split_mask` has a bit for each that `may_split`.
    fn split_compound_fields(
        &self,
        fields: &[&str],
        may_split: impl Fn(&str) -> bool,
        split_mask: u32,
    ) -> Vec<StringRecord> {
        let (mut rows, mut row, mut bit_index) = (Vec::new(), StringRecord::new(), 0);
        for field in fields {
            let is_compound = may_split(field);
            if is_compound && split_mask >> bit_index & 1 == 1 {
                for (line_index, line) in field.split('\n').enumerate() {
                    if line_index > 0 {
                        rows.push(std::mem::take(&mut row));
                    }
                    row.extend(line.split(self.delimiter).map(get_value));
                }
            } else {
                row.push_field(get_value(field));
            }
            bit_index = (bit_index + usize::from(is_compound)).min(MAX_INDEPENDENT_FIELD_COUNT - 1);
        }
        rows.push(row);
        rows
    }

    /// Whether `row`, which holds `name` and `groups`, is more than a fragment of an address or a note.
    fn is_plausible_row(&self, row: &StringRecord, name: &Name, groups: &[Name], context: &LineContext) -> bool {
        let (header, name_column) = (&self.layout.header, self.layout.name_column);
        let is_email = self.is_email(name);
        let is_other_email = is_email && context.has_other_name;
        if is_other_email && context.follows_ditto_mark && row.len() > 1 {
            return true;
        }
        // The last line of a cell before the name shifts the later columns to the left, and so is a short row.
        let is_end_of_cell = !context.is_first
            && row.len() < header.len()
            && row.iter().take(name_column).any(|it| it.ends_with('"') && it.len() > 1);
        let has_listed_group = groups.iter().any(|group| self.listed_groups.contains(group));
        // A row may omit its empty group columns. If it is the last line, that makes the record short.
        let may_omit_groups = has_listed_group
            || row.iter().any(|it| it == "\"")
            || (context.has_other_name && (context.is_first || context.is_record_short));
        let group_count = if may_omit_groups { usize::from(has_listed_group) } else { self.layout.group_columns.len() };
        // The line on which a stray quote ends has an ignored column, in addition to those that are read.
        let min_field_count = (group_count + 2).min(header.len());
        if !(min_field_count..=self.max_field_count).contains(&row.len()) {
            return false;
        }
        if is_end_of_cell {
            return has_listed_group && !self.listed_groups.contains(name);
        }
        let may_be_name = if self.has_only_emails { is_email } else { !context.is_prose };
        let is_other_full_row = context.has_other_name && row.len() >= header.len();
        has_listed_group || is_other_email || (may_be_name && (is_other_full_row || !context.has_invalid_line))
    }
}

#[cfg(test)]
mod tests {
    use super::super::csv_file::tests::summarize_rows;

    const ROWS: [(&str, &str); 3] = [("ada", "field"), ("bo", "it"), ("cy", "field ops")];
    const STRAY_CELLS: [&str; 7] =
        ["\"", "\"away", "screen 15\"", "\"Big\" Al", "\"ThinkPad 14\"\"", "\"14\", black\"", " \"Ops, North\""];

    /// Formats `ROWS`. `get_cell` gets the row index and the index of an ignored column, whose title is `_`.
    fn format_list(
        header: &[&str],
        is_quoted: bool,
        get_cell: impl Fn(usize, usize) -> Option<&'static str>,
    ) -> String {
        let quote = |text: &str| if is_quoted { format!("\"{text}\"") } else { text.to_owned() };
        let rows = ROWS.iter().enumerate().map(|(row_index, (name, groups))| {
            let cells = header.iter().enumerate().map(|(column, title)| match *title {
                "user" => quote(name),
                "groups" => quote(groups),
                _ => get_cell(row_index, column).map_or_else(|| quote("York"), String::from),
            });
            cells.collect::<Vec<_>>().join(",") + "\n"
        });
        std::iter::once(header.join(",") + "\n").chain(rows).collect()
    }

    /// Calls `check` with every list of 4 columns in which two ignored cells are from `cells`.
    fn visit_lists(cells: &[&'static str], check: impl Fn(&str, Result<Vec<String>, String>)) {
        let list_pairs = |count: usize| (0..count * count).map(move |index| (index / count, index % count));
        for (name_column, group_column) in list_pairs(4).filter(|(first, second)| first != second) {
            let mut header = ["_"; 4];
            (header[name_column], header[group_column]) = ("user", "groups");
            let positions: Vec<_> = list_pairs(4).filter(|(row, column)| *row < 3 && header[*column] == "_").collect();
            for (first, second) in list_pairs(positions.len()).filter(|(first, second)| first <= second) {
                for (first_cell, second_cell) in list_pairs(cells.len()) {
                    let edits = [(positions[first], cells[first_cell]), (positions[second], cells[second_cell])];
                    let get_cell = |row, column| edits.iter().find(|it| it.0 == (row, column)).map(|it| it.1);
                    for is_quoted in [false, true] {
                        let text = format_list(&header, is_quoted, get_cell);
                        check(&text, summarize_rows(&text));
                    }
                }
            }
        }
    }

    fn get_expected_rows() -> Vec<String> {
        ROWS.iter().map(|(name, groups)| format!("{name}: {groups}")).collect()
    }

    #[test]
    fn list_with_stray_quotes_is_read_as_typed_or_refused() {
        let cells = [&STRAY_CELLS[..], &["\"Dock 4, Hull\"", "\"1 High St\nYork\"", "\"Quay\nYork, UK\""]].concat();
        visit_lists(&cells, |text, result| {
            result.into_iter().for_each(|rows| assert_eq!(rows, get_expected_rows(), "{text}"));
        });
    }

    #[test]
    fn well_formed_list_is_read() {
        let cells = ["", "\"14\"\"\"", "\"\"\"\"", "\"Dock 4, Hull\"", "\"a,b\"", "\"Quay\nLeeds\nUK\"", "14\" screen"];
        let cells = [&cells[..], &["\"1 High St\nYork, UK\"", "\"away,\nback\""]].concat();
        visit_lists(&cells, |text, result| assert_eq!(result, Ok(get_expected_rows()), "{text}"));
    }

    #[test]
    fn quote_that_moves_no_boundary_is_accepted() {
        for text in [
            "user,note,groups\nbo,\"Big\" Al,it\n",
            "\"user\",\"laptop\",\"groups\"\n\"bo\",\"ThinkPad 14\" black\",\"it\"\n",
            "person,laptop,user,groups\n\"Bo, B\",screen 15\",bo,it\n",
            "user,person,site,groups,note\nbo,\"Bo, B\",York,it\n",
            "user,note,groups\nbo,screen 15\",it,\n",
            "ship,address,user,group 1,group 2\n,\"Quay\nYork\",bo,it,\n",
            "user, note, groups\nbo, \"away\", it\n",
            "\u{feff}\"a,b\",user,groups\n,bo,it\n",
        ] {
            assert_eq!(summarize_rows(text).unwrap(), ["bo: it"], "{text:?}");
        }
    }

    #[test]
    fn address_or_note_of_several_lines_is_accepted() {
        for text in [
            "user,address,groups\nbo,\"1 High St\nYork, UK\",it\n",
            "user,groups,address\nbo,it,\"5 Main St\nAustin, TX, USA\"\n",
            "groups,address,phone,user,site\nit,\"12 Dock Road\nHull, HU1 2AB\",123,bo,York\n",
            "user,address,person,groups\nbo,\"1 High St\nYork, UK\",\"Berg, Bo\",it\n",
            "site,user,groups,id,department\nYork,bo,\"it\n\",1001,IT\n",
            "user,address,groups\nbo,\"\n1 High St\nYork, UK\",it\n",
            "user,note,groups\nbo,\"laptop,phone\nbadge\",it\n",
            "site,address,user,department,groups\nYork,\"\n\",bo,Field,it\n",
            "user,note,groups\nbo,\"manager:\ncy@x.org\",it\n",
            "user,note,groups\nbo,\"on leave,\nback in May\",it\n",
        ] {
            assert_eq!(summarize_rows(text).unwrap(), ["bo: it"], "{text:?}");
        }
    }

    #[test]
    fn invalid_line_between_stray_quotes_hides_no_row() {
        for rows in [
            "bo,,\"\ncy,,Hull\nTotal: 3\ndi,,\"\n",
            "bo,,\"\n,,Hull\ncy,,\"\n",
            "bo,,\"away\ncy,,Hull\n,,15\"\n",
            "Total,,\"\ncy,,\"\n",
        ] {
            let error = summarize_rows(&format!("user,groups,site\nada,,York\n{rows}")).unwrap_err();
            assert!(error.starts_with("line 3: a quote (\") joins"), "{rows:?}: {error}");
        }
    }

    #[test]
    fn quote_that_may_move_a_boundary_is_refused() {
        for (text, expected) in [
            ("ship, user, groups\n\", bo, it\n\", cy, ops\n", "line 2: a quote (\") joins the row of \"bo\""),
            ("ship | user | groups\n\" | bo@x.org | \n\" | cy@x.org | it\n", "line 2: a quote (\") joins the row of"),
            ("ship,user,groups\n\", bo@x.org, it\n\",cy@x.org,ops\n", "line 2: a quote (\") joins the row of"),
            ("user\ta\tgroups\nbo\t\"\ncy\t\"\n", "line 2: a quote (\") joins the row of \"cy\""),
            ("user\ta\tgroups\nbo\t\"\t\ncy\t\"\tit\n", "line 2: a quote (\") joins"),
            ("a, user, groups\n\", bo\n\", cy, it\n", "line 2: a quote (\") joins the row of \"bo\""),
            ("a\tb\tuser\tgroup 1\tgroup 2\n\"away\tYork\tada\n\"\tNew York\tbo\tfield\tit\n", "line 2: a quote"),
            ("a,user,groups\n\"away,ada@x.org\n15\",bo@x.org,it\n", "line 2: a quote (\") joins the row of"),
            ("a;user;groups\n\"14\"\";ada\n\";bo;it\n", "line 2: a quote (\") joins the row of \"ada\""),
            ("user,a,group 1,group 2\nada,\"away\nbo,15\"\n", "line 2: a quote (\") joins the row of \"bo\""),
            ("user,a,groups,b\nada@x.org,,it,\"\nbo@x.org,15\"\n", "line 2: a quote (\") joins the row of"),
            ("user,a,groups\nada,\"away,it\nbo,York,it\"\n", "line 2: a quote (\") joins the row of"),
            ("user,groups,a\nada,it,\"away\nbo,it\",\n", "line 2: a quote (\") joins the row of \"bo\""),
            ("user;a;groups\nada;\"away\nbo;\"\n", "line 2: a quote (\") joins the row of \"bo\""),
            ("user,group 1,a,group 2\nada,it,\"away\nbo,it,15\"\n", "line 2: a quote (\") joins the row of \"bo\""),
            ("user,groups,a\nbo,it,\"away\ncy, it, 15\"\n", "line 2: a quote (\") joins the row of \"cy\""),
            ("user,groups,a\nbo@x.org,it,\"away\ncy@x.org, ops, 15\"\n", "line 2: a quote (\") joins the row of"),
            ("a, user, groups\n\"away, ada, ops\nx, cy, ops\n15\", bo, it\n", "line 2: a quote (\") joins the row of"),
            ("a,b,user,groups\n\"14\"\",\"York\",\"bo\",\"it\"\n", "line 2: a field starts with a quote"),
            ("user,groups\n\"bo\",\"fie", "line 2: a field starts with a quote"),
            ("user,a,b,groups,c\nbo, \"Ops, North\",it\n", "line 2: a field starts with a quote"),
            ("user,a,b,groups\n\"bo\",\"14\", black\",\"York\",\"\"\n", "line 2: column 3 ends with a quote"),
            ("user,a,b,groups\nbo,\"14\" wide, black\",York\n", "line 2: column 3 ends with a quote"),
            ("user,a,b,groups\nbo,\"away,15\",it\n", "line 2: a quote (\") joins several fields, or the row lacks"),
            ("user,a,b,groups\nada,,,it,\nbo,\"away,15\",it,\n", "line 3: a quote (\") joins several fields, or"),
        ] {
            let error = summarize_rows(text).unwrap_err();
            assert!(error.starts_with(expected), "{text:?}: {error}");
        }
    }
}
