//! Splits CSV text into rows with their line numbers.

use csv::{ReaderBuilder, StringRecord};
use unicode_normalization::UnicodeNormalization;

/// Appended to the text as a line of its own. It is a record of its own unless a quote is still open.
const END_MARKER: &str = "\0";

pub(super) struct Table {
    pub delimiter: char,
    /// The rows above the header.
    pub titles: Vec<Row>,
    pub header: Row,
    pub rows: Vec<Row>,
}

#[derive(Clone)]
pub(super) struct Row {
    pub line: u64,
    /// Without their quotes, and with their surrounding spaces.
    pub fields: StringRecord,
    /// The text of the row, if it has several lines.
    pub multiline_source: Option<String>,
    pub has_unclosed_quote: bool,
}

impl Row {
    /// Returns the trimmed field, which is empty if the row has no such `column`.
    pub fn get(&self, column: usize) -> &str {
        self.fields.get(column).unwrap_or_default().trim()
    }

    pub fn iter(&self) -> impl Iterator<Item = &str> {
        self.fields.iter().map(str::trim)
    }

    /// Returns whether this row repeats `header`, as in joined exports. A single field that only resembles it may be a name.
    pub fn is_repetition_of(&self, header: &Self) -> bool {
        self.fields == header.fields
            || (header.fields.len() > 1 && self.iter().map(normalize_text).eq(header.iter().map(normalize_text)))
    }

    /// Names a column of this header in a message.
    pub fn describe_column(&self, column: usize) -> String {
        format!("column {} ({:?})", column + 1, self.get(column))
    }
}

/// CSV text in the form that [`Self::read_rows`] needs.
pub(super) struct Source(String);

impl Source {
    pub fn new(text: &str) -> Self {
        // The reader counts only line feeds as lines.
        Self(format!("{}\n{END_MARKER}", compose_text(text).replace("\r\n", "\n").replace('\r', "\n")))
    }

    /// Returns the rows that have a value.
    pub fn read_rows(&self, delimiter: u8) -> impl Iterator<Item = Row> {
        let text = self.0.as_bytes();
        let mut reader = ReaderBuilder::new().has_headers(false).flexible(true).delimiter(delimiter).from_reader(text);
        let rows = std::iter::from_fn(move || {
            let (mut fields, start) = (StringRecord::new(), reader.position().clone());
            reader.read_record(&mut fields).expect("the text is UTF-8 in memory").then_some(())?;
            let end_offset = reader.position().byte() as usize;
            // A record's position is before the empty lines that precede it.
            let source = String::from_utf8_lossy(&text[start.byte() as usize..end_offset]);
            let line = start.line() + source.bytes().take_while(|byte| *byte == b'\n').count() as u64;
            let (source, is_last) = (source.trim_matches('\n'), end_offset == text.len());
            let multiline_source = source.contains('\n').then(|| source.into());
            (!is_last || source != END_MARKER).then_some(Row {
                line,
                fields,
                multiline_source,
                has_unclosed_quote: is_last,
            })
        });
        rows.filter(|row| row.iter().any(|field| !field.is_empty()))
    }
}

/// Gives an accented letter one form, whichever system has written it.
pub(super) fn compose_text(text: &str) -> String {
    text.nfc().collect()
}

/// Reduces a title to its lowercase letters and digits, without a remark such as `[Required]`.
pub(super) fn normalize_text(text: &str) -> String {
    let text = text.split_once('[').filter(|(start, _)| !start.is_empty()).map_or(text, |(start, _)| start);
    normalize_value(text)
}

/// Reduces a status to its lowercase letters and digits. A remark stays, since it may reverse the status.
pub(super) fn normalize_value(text: &str) -> String {
    text.nfc().filter(|character| character.is_alphanumeric()).flat_map(char::to_lowercase).collect()
}
