//! Finds the header of a staff list, maps its columns to names and groups, and checks each row against it.

use std::cmp::Reverse;

use clap::Args;
use weir_directory::{Name, NameError};
use weir_enrollment::api::Refusal;

use super::table::{Row, Source, Table, compose_text, normalize_text};
use crate::error::refuse_input;

const DELIMITERS: [u8; 4] = *b",;\t|";
const NAME_TITLES: [&str; 6] = ["name", "username", "user", "technician", "email", "emailaddress"];
/// The name titles that are also common values.
const JOB_TITLES: [&str; 2] = ["user", "technician"];
const GROUP_TITLES: [&str; 2] = ["groups", "group"];
/// The header is one of this many first rows.
const MAX_HEADER_ROW_COUNT: usize = 20;

// A COLUMN is a title, or a number from 1 if no column has that title.
#[derive(Debug, Clone, Default, Args)]
pub struct ColumnOptions {
    /// The title or number of the CSV column that holds the names
    #[arg(long, value_name = "COLUMN")]
    pub name_column: Option<String>,
    /// The title or number of a CSV column that holds groups; repeat it for several
    #[arg(long = "groups-column", value_name = "COLUMN")]
    pub group_columns: Vec<String>,
    /// Count a row as active only if the CSV column has one of these values, such as 'Status=Active,On leave'
    #[arg(long = "active-if", value_name = "COLUMN=VALUES")]
    pub active_conditions: Vec<ActiveCondition>,
    /// The title or number of a CSV column that holds no names, groups or status; repeat it for several
    #[arg(long = "ignore-column", value_name = "COLUMN")]
    pub ignored_columns: Vec<String>,
}

/// The argument of `--active-if`.
#[derive(Debug, Clone)]
pub struct ActiveCondition {
    pub(super) column: String,
    pub(super) values: Vec<String>,
}

impl std::str::FromStr for ActiveCondition {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let (column, values) = text.split_once('=').ok_or("expected COLUMN=VALUE[,VALUE...]")?;
        Ok(Self {
            column: column.trim().into(),
            values: values.split(',').map(|it| compose_text(it.trim()).to_lowercase()).collect(),
        })
    }
}

pub(super) struct Schema {
    pub name_column: usize,
    pub group_columns: Vec<usize>,
    pub ignored_columns: Vec<usize>,
    /// The columns that must not hold text, because nothing says what it would be.
    untitled_columns: Vec<usize>,
    /// Only one word marks the header, so a title such as `User,jsmith` would pass for it.
    is_header_uncertain: bool,
}

/// The header is the first row with a name title, under the delimiter that also gives it a groups title, if any does.
pub(super) fn find_table(text: &str, options: &ColumnOptions) -> Result<Table, Refusal> {
    let source = Source::new(text);
    let selected_title = options.name_column.as_deref().filter(|it| it.parse::<usize>().is_err());
    let is_name_title = |field: &str| match selected_title {
        Some(title) => normalize_text(field) == normalize_text(title),
        // A column's number does not mark the header, so a groups title may.
        None => {
            NAME_TITLES.contains(&normalize_text(field).as_str())
                || (options.name_column.is_some() && is_group_title(field))
        }
    };
    // A report's title has labels with values, such as `User:,jsmith`.
    let is_label = |row: &Row| {
        let is_value = |column| !row.get(column).is_empty() && !row.get(column).ends_with(':');
        row.iter().enumerate().any(|(column, field)| field.ends_with(':') && is_value(column + 1))
            && !row.iter().any(|field| is_group_title(field) && !field.ends_with(':'))
    };
    let find_header = |delimiter| {
        let mut rows = source.read_rows(delimiter).take(MAX_HEADER_ROW_COUNT);
        Some((delimiter, rows.find(|row| row.iter().any(is_name_title) && !is_label(row))?))
    };
    let headers = DELIMITERS.into_iter().filter_map(find_header);
    let best = headers.min_by_key(|(_, row)| (!row.iter().any(is_group_title), row.line, Reverse(row.fields.len())));
    let Some((delimiter, header)) = best else {
        let message = match selected_title {
            Some(title) => format!("expected a CSV header with the column {title:?} of --name-column"),
            None => "expected a CSV header with the column \"name\" or \"email\"; --name-column selects another title"
                .into(),
        };
        return Err(refuse_input(Some(1), message));
    };
    let (titles, mut rows): (Vec<_>, Vec<_>) = source.read_rows(delimiter).partition(|row| row.line < header.line);
    rows.remove(0);
    // Below the unknown header `login,role`, the row `ada,Technician` has a name title.
    let is_marker = |field: &str| {
        let title = normalize_text(field);
        is_group_title(field) || (NAME_TITLES.contains(&title.as_str()) && !JOB_TITLES.contains(&title.as_str()))
    };
    if selected_title.is_none() && header.fields.len() > 1 && !header.iter().any(is_marker) {
        let is_rival =
            |row: &&Row| row.iter().filter(|field| !field.is_empty()).count() == header.fields.len() && !is_label(row);
        if let Some(rival) = titles.iter().find(is_rival) {
            let message = format!(
                "this row or line {} could be the header; pass the title of the names as --name-column",
                rival.line
            );
            return Err(refuse_input(Some(header.line), message));
        }
    }
    Ok(Table { delimiter: delimiter.into(), titles, header, rows })
}

impl Schema {
    pub fn new(table: &Table, options: &ColumnOptions) -> Result<Self, String> {
        let header = &table.header;
        let select_all = |option, selectors: &[String]| {
            let columns = selectors.iter().map(|selector| select_columns(header, option, selector));
            columns.collect::<Result<Vec<_>, _>>().map(|columns| columns.concat())
        };
        let ignored_columns = select_all("--ignore-column", &options.ignored_columns)?;
        let selected_names = select_all("--name-column", options.name_column.as_slice())?;
        let selected_groups = select_all("--groups-column", &options.group_columns)?;
        let is_free = |column: &usize| {
            ![&ignored_columns, &selected_names, &selected_groups].iter().any(|columns| columns.contains(column))
        };
        let free_columns: Vec<_> = (0..header.fields.len()).filter(is_free).collect();
        let mut name_columns = selected_names.clone();
        name_columns.retain(|column| !ignored_columns.contains(column));
        if options.name_column.is_none() {
            name_columns = list_name_columns(header, &free_columns);
        }
        let name_column = choose_name_column(table, &name_columns)?;
        let group_columns =
            if selected_groups.is_empty() { find_group_columns(header, &free_columns)? } else { selected_groups };
        let schema = Self {
            name_column,
            is_header_uncertain: group_columns.is_empty() && options.name_column.is_none(),
            group_columns,
            ignored_columns,
            untitled_columns: free_columns.into_iter().filter(|column| header.get(*column).is_empty()).collect(),
        };
        schema.check_quotes(header, table).map(|()| schema)
    }

    /// Refuses a row that is not one row of this table.
    pub fn check_row(&self, row: &Row, table: &Table) -> Result<(), String> {
        self.check_quotes(row, table)?;
        let (header, field_count) = (&table.header, row.fields.len());
        if field_count != header.fields.len() {
            return Err(format!(
                "the row's field count is {field_count}, and that of the header on line {} is {}; give each row one \
                 field for each column, and quote a field that contains {:?}",
                header.line,
                header.fields.len(),
                table.delimiter
            ));
        }
        if self.is_second_header(row, header) {
            return Err(format!(
                "this row is a second header, beside that on line {}; keep one table in the file, or select the \
                 header with --name-column",
                header.line
            ));
        }
        // Numbers are a row index, as data frames write it.
        if let Some(column) = self.untitled_columns.iter().find(|it| row.get(**it).contains(char::is_alphabetic)) {
            return Err(format!(
                "{:?} is in column {number}, which has no title; give it one, or pass --ignore-column {number}",
                row.get(*column),
                number = column + 1
            ));
        }
        self.check_name_spacing(row, table)
    }

    /// Returns the name and its groups.
    pub fn parse_row(&self, row: &Row) -> Result<(Name, Vec<Name>), String> {
        if row.fields.get(self.name_column).is_some_and(|name| name.contains('\n')) {
            return Err(format!("the name {:?} has a line break", &row.fields[self.name_column]));
        }
        let name: Name = row.get(self.name_column).parse().map_err(|error: NameError| {
            format!("{error}; --name-column selects a column other than {}", self.name_column + 1)
        })?;
        if name.as_str().contains("e+") && name.as_str().parse::<f64>().is_ok() {
            return Err(format!("{name:?} is a number that a spreadsheet has rounded; export the column as text"));
        }
        let is_separator = |character: char| character.is_whitespace() || ",;|".contains(character);
        let words = self.group_columns.iter().flat_map(|column| row.get(*column).split(is_separator));
        let groups = words.filter(|word| !word.is_empty()).map(str::parse).collect::<Result<Vec<Name>, _>>();
        Ok((name, groups.map_err(|error| error.to_string())?))
    }

    /// Two stray quotes make a well-formed field of the rows between them, so no line of a field may read as a row.
    fn check_quotes(&self, row: &Row, table: &Table) -> Result<(), String> {
        if row.has_unclosed_quote {
            return Err("a field starts with a quote (\") that is not closed".into());
        }
        let is_checked =
            |(column, field): &(usize, &str)| field.contains('\n') && !self.ignored_columns.contains(column);
        let (Some(source), Some((column, _))) = (&row.multiline_source, row.fields.iter().enumerate().find(is_checked))
        else {
            return Ok(());
        };
        let column_count = table.header.fields.len();
        let min_field_count = self.group_columns.iter().map(|column| column + 1).fold(column_count.min(2), usize::max);
        let mut full_line_count = 0;
        for (line, text) in (row.line..).zip(source.lines()) {
            let fields: Vec<_> = text.split(table.delimiter).map(str::trim).collect();
            let name = fields.get(self.name_column).copied().unwrap_or_default();
            let name = name.strip_prefix('"').and_then(|it| it.strip_suffix('"')).unwrap_or(name);
            let has_other_name = name != row.get(self.name_column) && name.parse::<Name>().is_ok();
            full_line_count += usize::from(fields.len() >= column_count);
            // A shorter line that closes the quote before its name is the end of an ordinary field.
            let is_quoted = !fields.iter().take(self.name_column).any(|field| field.contains('"'));
            let has_row_length = fields.len() >= if is_quoted { min_field_count } else { column_count };
            if (has_other_name && has_row_length) || (full_line_count > 1 && column_count > 2) {
                return Err(format!(
                    "a quoted field in {} has several lines, and line {line} also reads as a row of its own; remove \
                     the quotes or the line break, or pass --ignore-column {} if it is one field",
                    table.header.describe_column(column),
                    column + 1
                ));
            }
        }
        Ok(())
    }

    fn is_second_header(&self, row: &Row, header: &Row) -> bool {
        let list_titles = || row.iter().map(normalize_text).filter(|title| NAME_TITLES.contains(&title.as_str()));
        let is_near_header = self.is_header_uncertain && row.line < header.line + MAX_HEADER_ROW_COUNT as u64;
        let is_rival = |title: String| {
            let own_title = normalize_text(header.get(self.name_column));
            let is_below_job_title = JOB_TITLES.contains(&own_title.as_str()) && !JOB_TITLES.contains(&title.as_str());
            is_below_job_title || title == normalize_text(row.get(self.name_column))
        };
        (row.iter().any(is_group_title) && list_titles().next().is_some())
            || (is_near_header && list_titles().any(is_rival))
    }

    /// Below `Person,User,Phone`, the row `Li, Cy,bo` has the right field count, and is either `cy`'s or `bo`'s.
    fn check_name_spacing(&self, row: &Row, table: &Table) -> Result<(), String> {
        let column = self.name_column;
        let is_indented = |row: &Row, column: usize| row.fields.get(column).is_some_and(|it| it.starts_with(' '));
        let last_column = self.group_columns.iter().copied().fold(column, usize::max);
        if column > 0
            && last_column + 1 < row.fields.len()
            && is_indented(row, column)
            && !is_indented(row, column + 1)
            && !is_indented(&table.header, column)
            && row.get(column + 1).starts_with(char::is_alphabetic)
            && row.get(column + 1).parse::<Name>().is_ok()
        {
            return Err(format!(
                "the name {:?} starts with a space, so it may be the end of the previous field; remove the space, or \
                 quote that field",
                &row.fields[column]
            ));
        }
        Ok(())
    }
}

/// Returns the columns with the title `selector`, or else the column of that number.
pub(super) fn select_columns(header: &Row, option: &str, selector: &str) -> Result<Vec<usize>, String> {
    let (title, all_columns) = (normalize_text(selector), 0..header.fields.len());
    let is_selected = |field: &str| field == selector || (!title.is_empty() && normalize_text(field) == title);
    let mut columns: Vec<_> = all_columns.clone().filter(|column| is_selected(header.get(*column))).collect();
    if columns.is_empty() {
        columns.extend(all_columns.into_iter().find(|column| selector.parse() == Ok(column + 1)));
    }
    if columns.is_empty() { Err(format!("the header has no column {selector:?} for {option}")) } else { Ok(columns) }
}

/// Returns the columns that could hold the names. In a personnel export, `Name` is a surname or a full name, so any
/// other name or address competes with it.
fn list_name_columns(header: &Row, free_columns: &[usize]) -> Vec<usize> {
    let get_stem = |column: &usize| remove_number(header.get(*column));
    let has_generic_title = free_columns.iter().any(|column| get_stem(column) == "name");
    let is_candidate = |stem: String| {
        NAME_TITLES.contains(&stem.as_str()) || (has_generic_title && (stem.ends_with("name") || stem.contains("mail")))
    };
    free_columns.iter().copied().filter(|column| is_candidate(get_stem(column))).collect()
}

/// Several `candidates` are unambiguous only if they agree in every row. An empty column does not count.
fn choose_name_column(table: &Table, candidates: &[usize]) -> Result<usize, String> {
    let has_title = |column: &usize| NAME_TITLES.contains(&normalize_text(table.header.get(*column)).as_str());
    let Some(chosen) = candidates.iter().copied().find(has_title).or(candidates.first().copied()) else {
        return Err("--ignore-column or --groups-column leaves no column for the names".into());
    };
    let is_rival = |column: &&usize| {
        table
            .rows
            .iter()
            .any(|row| !row.get(**column).is_empty() && !row.get(**column).eq_ignore_ascii_case(row.get(chosen)))
    };
    match candidates.iter().find(is_rival) {
        None => Ok(chosen),
        Some(rival) => Err(format!(
            "{} and {} could each hold the names; select one with --name-column, or put all names in one column",
            table.header.describe_column(chosen.min(*rival)),
            table.header.describe_column(chosen.max(*rival))
        )),
    }
}

/// Several columns are one list only if they are adjacent and numbered, as `Group 1,Group 2` is.
fn find_group_columns(header: &Row, free_columns: &[usize]) -> Result<Vec<usize>, String> {
    let columns: Vec<_> = free_columns.iter().copied().filter(|column| is_group_title(header.get(*column))).collect();
    let is_numbered = |column: usize| normalize_text(header.get(column)).ends_with(char::is_numeric);
    match columns.windows(2).find(|pair| pair[1] != pair[0] + 1 || !is_numbered(pair[1])) {
        None => Ok(columns),
        Some(pair) => Err(format!(
            "{} and {} could each hold the groups; select one or both with --groups-column, and keep one table in the file",
            header.describe_column(pair[0]),
            header.describe_column(pair[1])
        )),
    }
}

fn is_group_title(field: &str) -> bool {
    GROUP_TITLES.contains(&remove_number(field).as_str())
}

fn remove_number(title: &str) -> String {
    normalize_text(title).trim_end_matches(char::is_numeric).into()
}
