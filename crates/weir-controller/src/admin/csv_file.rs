//! Reads invitees from CSV as spreadsheets save it, and writes their tokens.

use csv::{Position, ReaderBuilder, StringRecord, Trim};
use weir_directory::{Name, NameError};
use weir_enrollment::api::{LineError, Refusal};

use super::{
    api::{Invitee, IssuedToken, Roster},
    csv_delimiters::{AlternativeRow, find_alternative_rows},
    csv_quotes::{find_quoted_names, find_stray_quotes},
    output::format_time,
};
use crate::{error::refuse_input, identities::join_names};

const DELIMITERS: [u8; 4] = *b",;\t|";
/// In order of preference.
const NAME_HEADERS: [&str; 6] = ["name", "username", "user", "technician", "email", "emailaddress"];
/// The name headers that are also common values.
const JOB_TITLES: [&str; 2] = ["user", "technician"];
const GROUP_HEADERS: [&str; 2] = ["groups", "group"];
const TOTAL_LABELS: [&str; 4] = ["total", "totals", "subtotal", "grandtotal"];
/// The labels of totals that are also people's names.
const AMBIGUOUS_TOTAL_LABELS: [&str; 2] = ["sum", "count"];
/// How many rows, such as a title, may come before the header.
const MAX_HEADER_INDEX: usize = 20;

pub(super) struct Layout {
    pub delimiter: u8,
    pub header_index: usize,
    pub header: StringRecord,
    pub name_column: usize,
    pub group_columns: Vec<usize>,
}

impl Layout {
    /// Whether the row reads like `User:,jsmith`, as a report's title does.
    fn is_label(&self) -> bool {
        self.header[self.name_column].ends_with(':')
            && self.header.get(self.name_column + 1).is_some_and(|it| !it.is_empty() && !it.ends_with(':'))
            && !self.group_columns.contains(&(self.name_column + 1))
    }

    /// Without a groups column, only one word marks the header. Returns a later row that may be the real one.
    fn find_rival_header(&self, text: &str) -> Option<StringRecord> {
        let is_job_title = |title: &str| {
            let rows = read_rows(text, self.delimiter).skip(self.header_index + 1).flatten();
            let is_repeated =
                || rows.filter(|row| row.iter().any(|field| normalize_header(field) == title)).nth(1).is_some();
            // A report's title names its author as `User`.
            JOB_TITLES.contains(&title) && (normalize_header(&self.header[self.name_column]) != "user" || is_repeated())
        };
        let is_title = |title: String| NAME_HEADERS.contains(&title.as_str()) && !is_job_title(&title);
        let mut rows = read_rows(text, self.delimiter).take(MAX_HEADER_INDEX).skip(self.header_index + 1).flatten();
        rows.find(|row| {
            self.group_columns.is_empty() && *row != self.header && row.iter().map(normalize_header).any(is_title)
        })
    }

    /// In a personnel export, `Name` is a surname or a full name. Returns the header that suggests this is one.
    fn find_rival_column(&self) -> Option<&str> {
        let is_rival = |title: String| {
            let is_other_name =
                title.ends_with("name") || title.contains("mail") || NAME_HEADERS.contains(&title.as_str());
            is_other_name && title != "name"
        };
        let is_generic = normalize_header(&self.header[self.name_column]) == "name";
        self.header.iter().find(|header| is_generic && is_rival(normalize_header(header)))
    }

    /// Returns a column of what may be a second table beside the first.
    fn find_second_table(&self, text: &str) -> Option<usize> {
        let titles: Vec<_> = self.header.iter().map(normalize_header).collect();
        // A spreadsheet may number a repeated header.
        let get_stem = |column: usize| titles[column].trim_end_matches(char::is_numeric);
        let is_repeated = |column: &usize| titles[..*column].contains(&titles[*column]);
        let name_column = (0..titles.len()).filter(|column| *column != self.name_column).find(|&column| {
            let between = column.min(self.name_column)..column.max(self.name_column);
            let inner_count = self.group_columns.iter().filter(|it| between.contains(it)).count();
            let has_own_groups = (1..self.group_columns.len()).contains(&inner_count);
            let is_table = if get_stem(column) == get_stem(self.name_column) {
                let has_same_neighbor = [-1, 1].into_iter().any(|offset| {
                    let get_neighbor = |column: usize| titles.get(column.wrapping_add_signed(offset));
                    get_neighbor(column) == get_neighbor(self.name_column)
                });
                let is_copy = between.len() == 1 || (self.group_columns.is_empty() && has_same_neighbor);
                has_own_groups
                    || titles[between].iter().any(String::is_empty)
                    || (is_copy && titles[column] == titles[self.name_column])
            } else {
                has_own_groups && NAME_HEADERS.contains(&get_stem(column)) && self.group_columns.iter().any(is_repeated)
            };
            let has_other_name = |row: StringRecord| {
                row.get(column).is_some_and(|name| !name.is_empty() && Some(name) != row.get(self.name_column))
            };
            is_table && read_rows(text, self.delimiter).skip(self.header_index + 1).flatten().any(has_other_name)
        });
        // A table with any other name title, or a legend, shows only by its group column.
        let is_separate = |pair: &&[usize]| {
            titles[pair[0]..pair[1]].iter().any(String::is_empty) && pair.iter().all(|&it| get_stem(it) == titles[it])
        };
        name_column.or_else(|| self.group_columns.windows(2).find(is_separate).map(|pair| pair[1]))
    }
}

/// Every invitee also gets `common_groups`.
pub(super) fn parse_roster(text: &str, name_header: Option<&str>, common_groups: &[Name]) -> Result<Roster, Refusal> {
    let text = &normalize_line_breaks(text);
    let layout = find_layout(text, name_header)?;
    if layout.group_columns.is_empty() && common_groups.is_empty() {
        let message = "the header has no `groups` column; add one or pass --group";
        return Err(refuse_input(find_line(text, layout.header.position()), message));
    }
    if let Some(column) = layout.find_second_table(text) {
        let message = format!(
            "column {}, {:?}, may belong to a second table; move its rows below the first, or rename the column",
            column + 1,
            &layout.header[column]
        );
        return Err(refuse_input(find_line(text, layout.header.position()), message));
    }
    if let Some(other) = layout.find_rival_column().filter(|_| name_header.is_none()) {
        let message = format!(
            "beside {other:?}, the column {:?} may hold people's names; --name-column selects the column of identities",
            &layout.header[layout.name_column]
        );
        return Err(refuse_input(find_line(text, layout.header.position()), message));
    }
    if let Some(row) = layout.find_rival_header(text).filter(|_| name_header.is_none()) {
        let line = find_line(text, row.position()).unwrap_or_default();
        let message =
            format!("this line or line {line} may be the header; --name-column selects the column of identities");
        return Err(refuse_input(find_line(text, layout.header.position()), message));
    }
    let mut roster = Roster { invitees: Vec::new(), errors: find_stray_quotes(text, &layout) };
    let mut possible_footer_line = None;
    for row in read_rows(text, layout.delimiter).skip(layout.header_index + 1) {
        let row = row.map_err(|error| refuse_input(find_line(text, error.position()), error.to_string()))?;
        if row.iter().any(|field| !field.is_empty()) && row != layout.header {
            let line = find_line(text, row.position());
            let (label_column, label) = find_only_label(&row).unwrap_or_default();
            let has_other_name =
                label_column != layout.name_column && !row.get(layout.name_column).is_none_or(str::is_empty);
            let is_total = TOTAL_LABELS.contains(&label.as_str());
            if is_total && !has_other_name {
                continue;
            }
            possible_footer_line = line.filter(|_| is_total || AMBIGUOUS_TOTAL_LABELS.contains(&label.as_str()));
            match parse_row(&row, &layout) {
                Ok((name, groups)) => {
                    roster.invitees.push(Invitee { name, groups: [common_groups, &groups].concat(), line })
                }
                Err(message) => roster.errors.push(LineError { line: line.unwrap_or_default(), message }),
            }
        }
    }
    if let Some(line) = possible_footer_line {
        let message = "this row may hold totals; delete it, or move it up if it is a technician's".into();
        roster.errors.push(LineError { line, message });
    }
    if roster.invitees.is_empty() && roster.errors.is_empty() {
        return Err(refuse_input(None, "the file has no rows below its header"));
    }
    Ok(roster)
}

/// See [`find_quoted_names`].
pub(super) fn list_quoted_names(text: &str, name_header: Option<&str>) -> Vec<(Name, u64)> {
    let text = &normalize_line_breaks(text);
    find_layout(text, name_header).map(|layout| find_quoted_names(text, &layout)).unwrap_or_default()
}

/// See [`find_alternative_rows`].
pub(super) fn list_alternative_rows(text: &str, name_header: Option<&str>) -> Vec<AlternativeRow> {
    let text = &normalize_line_breaks(text);
    find_layout(text, name_header).map(|layout| find_alternative_rows(text, &layout)).unwrap_or_default()
}

/// The reader counts only line feeds as lines.
fn normalize_line_breaks(text: &str) -> String {
    text.replace("\r\n", "\n").replace('\r', "\n")
}

/// If only one field of `row` has letters, returns its index and its normalized words, without those that are numbers.
fn find_only_label(row: &StringRecord) -> Option<(usize, String)> {
    let has_letter = |text: &&str| text.contains(char::is_alphabetic);
    let mut fields = row.iter().enumerate().filter(|(_, field)| has_letter(field));
    let (index, field) = fields.next().filter(|_| fields.next().is_none())?;
    Some((index, field.split([' ', ':']).filter(has_letter).map(str::to_lowercase).collect()))
}

/// Returns the name and its groups.
pub(super) fn parse_row(row: &StringRecord, layout: &Layout) -> Result<(Name, Vec<Name>), String> {
    if let Some(field) = row.iter().skip(layout.header.len()).find(|field| !field.is_empty()) {
        return Err(format!("the field {field:?} has no column; separate groups with spaces"));
    }
    let name: Name = row.get(layout.name_column).unwrap_or_default().parse().map_err(|error: NameError| {
        format!("{error}; --name-column selects a column other than {:?}", &layout.header[layout.name_column])
    })?;
    if name.as_str().contains("e+") && name.as_str().parse::<f64>().is_ok() {
        return Err(format!("{name:?} is a number that a spreadsheet has rounded; export the column as text"));
    }
    let fields = layout.group_columns.iter().filter_map(|index| row.get(*index));
    let groups = fields.flat_map(split_groups).map(str::parse).collect::<Result<Vec<Name>, _>>();
    Ok((name, groups.map_err(|error| error.to_string())?))
}

pub(super) fn split_groups(field: &str) -> impl Iterator<Item = &str> {
    let words = field.split(|character: char| character.is_whitespace() || ",;|".contains(character));
    words.filter(|word| !word.is_empty())
}

/// Finds the first row with a name column under any delimiter, preferring one that also has groups, then a wider one.
fn find_layout(text: &str, name_header: Option<&str>) -> Result<Layout, Refusal> {
    let name_headers =
        name_header.map_or(NAME_HEADERS.map(String::from).to_vec(), |header| vec![normalize_header(header)]);
    let create_layout = |delimiter, header_index, header: StringRecord| {
        let titles: Vec<_> = header.iter().map(normalize_header).collect();
        let name_column = name_headers.iter().find_map(|expected| titles.iter().position(|title| title == expected))?;
        let is_group_column =
            |index: &usize| GROUP_HEADERS.contains(&titles[*index].trim_end_matches(char::is_numeric));
        let group_columns = (0..titles.len()).filter(is_group_column).collect();
        Some(Layout { delimiter, header_index, header, name_column, group_columns })
    };
    let layouts = DELIMITERS.into_iter().flat_map(|delimiter| {
        let rows = read_rows(text, delimiter).take(MAX_HEADER_INDEX).enumerate();
        rows.filter_map(move |(index, row)| create_layout(delimiter, index, row.ok()?))
    });
    let best = layouts.min_by_key(|layout| {
        (layout.is_label(), layout.group_columns.is_empty(), layout.header_index, usize::MAX - layout.header.len())
    });
    best.ok_or_else(|| {
        let expected = name_header.unwrap_or("name");
        refuse_input(Some(1), format!("expected a header with the columns {expected:?} and \"groups\""))
    })
}

pub(super) fn read_rows(text: &str, delimiter: u8) -> csv::StringRecordsIntoIter<&[u8]> {
    create_reader(delimiter).trim(Trim::All).from_reader(text.as_bytes()).into_records()
}

pub(super) fn create_reader(delimiter: u8) -> ReaderBuilder {
    let mut builder = ReaderBuilder::new();
    builder.has_headers(false).flexible(true).delimiter(delimiter);
    builder
}

/// A record's position is before the empty lines that precede it.
pub(super) fn find_line(text: &str, position: Option<&Position>) -> Option<u64> {
    let position = position?;
    let remainder = text.as_bytes().get(position.byte() as usize..)?;
    Some(position.line() + remainder.iter().take_while(|byte| **byte == b'\n').count() as u64)
}

fn normalize_header(header: &str) -> String {
    header.chars().filter(|character| character.is_alphanumeric()).flat_map(char::to_lowercase).collect()
}

/// No field needs quoting or can start a spreadsheet formula, because names start with a letter or digit.
pub(super) fn format_tokens(tokens: &[IssuedToken]) -> String {
    let format_row = |IssuedToken { name, kind, groups, expires_at, token }: &IssuedToken| {
        format!("{name},{},{},{},{token}\n", kind.as_str(), join_names(groups), format_time(*expires_at))
    };
    std::iter::once("name,kind,groups,expires_at,token\n".into()).chain(tokens.iter().map(format_row)).collect()
}

#[cfg(test)]
pub(super) mod tests {
    use super::*;

    pub fn summarize_rows(text: &str) -> Result<Vec<String>, String> {
        let Roster { invitees, errors } = parse_roster(text, None, &[]).map_err(|error| error.to_string())?;
        errors.first().map_or(Ok(()), |error| Err(error.to_string()))?;
        Ok(invitees.iter().map(|invitee| format!("{}: {}", invitee.name, join_names(&invitee.groups))).collect())
    }

    #[test]
    fn reads_spreadsheet_variants() {
        for text in [
            "name,groups\nada,field ops\nbo,\n",
            "Name;Groups\r\nAda;Field, Ops\r\n;\r\nBO\r\n",
            "name\tgroups\rada\tfield;ops\rbo\t",
            "Technicians 2027,,\n\n,Groups , E-mail\n,\"field,\nops\", ada \n,,bo\n",
            "sep=;\nuser;phone;group 1;group 2\nada;\"1;2\";field;ops\nbo;;;\n",
            "person,user,groups\n\"Byron, Ada\",ada,field ops\n\", Bo\",bo,\n",
            "id,user,groups,address,country,phone\n1,ada,field ops,\"1 High St\nYork\",UK,123\n2,bo,,,,\n",
            "ID,\"Cost\ncentre\",Email,Groups\n1,a,ada,field ops\n2,b,bo,\n",
            "address,user,groups,phone\n\"1 High St\nYork\",ada,field ops,1\n,bo,,\n",
            "user,groups,address,phone\nada,field ops,\"1 High St\nYork, England\",123\nbo,,,\n",
            "name,groups,address\nada,field ops,\"The \"\"Mill\"\"\nYork, England\" \nbo,,3.5\" disk\n",
        ] {
            assert_eq!(summarize_rows(text).unwrap(), ["ada: field ops", "bo: "], "{text:?}");
        }
    }

    #[test]
    fn title_row_is_not_taken_for_a_header_without_groups() {
        let parse_names = |text| {
            let roster = parse_roster(text, None, &["field".parse().unwrap()]).map_err(|error| error.to_string())?;
            Ok::<Vec<_>, String>(roster.invitees.iter().map(|invitee| invitee.name.to_string()).collect())
        };
        for text in [
            "User:,jsmith,Group:,field\nID,Email\n1001,ada\n",
            "User:,jsmith\n\nID,Email\n1001,ada\n",
            "Email:,Job:\nada,Technician\n",
        ] {
            assert_eq!(parse_names(text).unwrap(), ["ada"], "{text:?}");
        }
        assert!(
            parse_names("User,jsmith\nID,Technician\n1001,ada\n").unwrap_err().contains("line 2 may be the header")
        );
        assert!(parse_names("User,jsmith\nID,Email\n1001,ada\n").unwrap_err().contains("line 2 may be the header"));
    }

    #[test]
    fn errors_name_the_line() {
        for (text, expected) in [
            ("name,groups\r\n\r\n\r\nAda Byron,field\r\n", "line 4: invalid name \"Ada Byron\""),
            ("name,groups\nada,field,ops\n", "line 2: the field \"ops\" has no column"),
            ("name,groups\nada,field\n,field\n", "line 3: invalid name \"\""),
            ("\nname,team\nada,field\n", "line 2: the header has no `groups` column"),
            ("name,groups,note\nada,field,\nbo,field,\"on leave\ncy,field\n", "line 3: a field starts with a quote"),
            (
                "name,groups,note\nbo,field,\"on leave\ncy,field\ndi,field,\"new\"\n",
                "line 2: a field starts with a quote",
            ),
            (
                "name,groups,note\n\"bo\",\"field\",\"away\n\"cy\",\"field\",\"\"\n",
                "line 2: a field starts with a quote",
            ),
            ("name\tgroups\tship\nbo\tfield\t\"\ncy\tfield\t\"\ndi\tfield\tAurora\n", "line 2: a quote (\") joins"),
            ("ship;name;groups\nAurora;ada;field\n\";bo;field\n\";cy;field\n", "line 3: a quote (\") joins"),
            ("name,groups,a,b,c\nbo,field,,,\"tall\ncy,field,screen 15\"\n", "line 2: a quote (\") joins"),
            ("user,groups\n1.23457E+11,field\n", "line 2: \"1.23457e+11\" is a number that a spreadsheet has rounded"),
            ("a,b,name,groups\n\",\",bo,field\n", "line 2: a quote (\") joins several fields"),
            ("a,b,name,groups\n\"Ops, North\",\",bo,field\nOps,\",cy,field\n", "line 2: a quote (\") joins"),
            ("user,a,b,groups\n\"bo\",\",\"York\",\"field\"\n", "line 2: a quote (\") joins several fields"),
            ("user;a;b;groups\nbo;\";\";field;\n", "line 2: a quote (\") joins several fields"),
            ("user|a|b|groups\nbo  |\"   |\"  |field\n", "line 2: a quote (\") joins several fields"),
            ("user,groups,ship\nbo,\",\"\n", "line 2: a quote (\") joins several fields"),
            (
                "ship,name,groups\n\"Aurora,ada,field\nBorealis\",bo,field\n",
                "line 2: a quote (\") joins the row of \"ada\"",
            ),
            ("ada,field\n", "line 1: expected a header"),
            ("First name;Name;Groups\nAda;Lovelace;field\n", "line 1: beside \"First name\", the column \"Name\" may"),
            ("Vorname;Name;E-Mail;Groups\nAda;Lovelace;ada@example.com;field\n", "line 1: beside \"Vorname\""),
            ("Name,E-mail,Groups\nLovelace,ada@example.com,field\n", "line 1: beside \"E-mail\""),
        ] {
            let error = summarize_rows(text).unwrap_err();
            assert!(error.starts_with(expected), "{text:?}: {error}");
        }
    }
}
