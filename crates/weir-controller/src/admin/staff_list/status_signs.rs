//! Finds the signs that a column without a role holds a status, so that it is refused and not ignored.

use super::{
    status::parse_status,
    status_words::*,
    table::{Row, normalize_text, normalize_value},
};

/// Any greater number may be a date without separators, or a Unix time.
const MAX_COUNT: f64 = 19_000_100.0;

/// Returns a row that `column` may mark as inactive.
pub(super) fn find_suspect_row<'a>(header: &Row, rows: &[&'a Row], column: usize) -> Option<&'a Row> {
    let title = Text::new(header.get(column), normalize_text);
    let cells: Vec<_> = rows.iter().map(|row| Text::new(row.get(column), normalize_value)).collect();
    let (active_words, inactive_words) =
        ([&ACTIVE_WORDS[..], &FOREIGN_ACTIVE_WORDS], [&INACTIVE_WORDS[..], &FOREIGN_INACTIVE_WORDS]);
    let is_true = |cell: &Text<'_>| cell.equals_word(&[&TRUE_WORDS, &FOREIGN_TRUE_WORDS]);
    let is_false = |cell: &Text<'_>| cell.equals_word(&[&FALSE_WORDS, &FOREIGN_FALSE_WORDS]);

    let has_status_values = cells.iter().any(|cell| cell.equals_word(&active_words));
    let is_feature = title.contains_word(&[&FEATURE_TITLES]);
    let is_inactive_title =
        !is_feature && title.contains_word(&[inactive_words[0], inactive_words[1], &LOCKOUT_TITLES]);
    let is_active_title = !is_feature && title.contains_word(&[active_words[0], active_words[1], &SIGN_IN_TITLES]);
    let is_status_title = title.contains_word(&[&UNKNOWN_STATUS_TITLES]);
    let is_bare_title = title.has_only_words(&[
        active_words[0],
        active_words[1],
        inactive_words[0],
        inactive_words[1],
        &LOCKOUT_TITLES,
        &SIGN_IN_TITLES,
        &QUALIFIERS,
        &FORMAT_WORDS,
    ]);
    // As in `Days left` and `Active projects`.
    let numbers: Vec<_> = cells.iter().filter_map(Text::parse_number).collect();
    let has_counts = !is_bare_title
        && 2 * numbers.len() >= cells.iter().filter(|cell| !cell.source.is_empty()).count()
        && numbers.iter().all(|it| *it <= MAX_COUNT)
        && numbers.iter().any(|it| it.abs() != 1.0 && *it != 0.0);
    let has_flags = cells.iter().any(is_true) || (is_bare_title && cells.iter().any(|it| it.source != cells[0].source));

    let is_suspect = |cell: &Text<'_>| match parse_status(&cell.normalized) {
        Some(is_active) => !is_active,
        None if cell.equals_word(&active_words) => false,
        None if has_status_values || (is_status_title && !cell.normalized.is_empty()) || cell.is_remark() => true,
        None if has_counts => false,
        None if is_inactive_title => !is_false(cell) && !cell.source.chars().all(|it| "-–—".contains(it)),
        None => is_active_title && !is_true(cell) && (has_flags || is_false(cell)),
    };
    cells.iter().position(is_suspect).map(|index| rows[index])
}

/// A title or a cell.
struct Text<'a> {
    source: &'a str,
    normalized: String,
}

impl<'a> Text<'a> {
    fn new(source: &'a str, normalize: fn(&str) -> String) -> Self {
        Self { source, normalized: normalize(source) }
    }

    /// Text that is not UTF-8 has lost its other letters, so it is compared with the words' ASCII letters.
    fn iter_words(&self, lists: &[&[&str]]) -> impl Iterator<Item = String> {
        let is_damaged = self.source.contains(char::REPLACEMENT_CHARACTER);
        lists
            .iter()
            .copied()
            .flatten()
            .map(move |word| word.chars().filter(|it| !is_damaged || it.is_ascii()).collect())
    }

    fn equals_word(&self, lists: &[&[&str]]) -> bool {
        match self.source.contains(char::REPLACEMENT_CHARACTER) {
            true => self.iter_words(lists).any(|word| word == self.normalized),
            false => lists.iter().any(|list| list.contains(&self.normalized.as_str())),
        }
    }

    fn contains_word(&self, lists: &[&[&str]]) -> bool {
        self.iter_words(lists).any(|word| self.normalized.contains(&word))
    }

    fn has_only_words(&self, lists: &[&[&str]]) -> bool {
        let words: Vec<_> = self.iter_words(lists).collect();
        let mut remainder = self.normalized.as_str();
        while let Some(word) = words.iter().filter(|word| remainder.starts_with(*word)).max_by_key(|word| word.len()) {
            remainder = &remainder[word.len()..];
        }
        remainder.is_empty()
    }

    fn is_remark(&self) -> bool {
        let mut words = self.source.split_whitespace().map(|word| Text::new(word, normalize_value));
        words.any(|word| word.equals_word(&[&REMARK_WORDS, &FOREIGN_INACTIVE_WORDS]))
    }

    fn parse_number(&self) -> Option<f64> {
        self.source.replace(',', ".").parse().ok().filter(|number: &f64| number.is_finite())
    }
}
