//! Messages for the errors of the TOML parser.

/// Returns the message of `error`. It names a character that looks like a space or a quote, if the error starts at one.
pub fn describe_toml_error(text: &str, error: &toml::de::Error) -> String {
    let message = error.message().trim_end();
    let is_lookalike = |character: &char| matches!(character, '\u{a0}' | '\u{2000}'..='\u{202f}' | '\u{3000}');
    match error.span().and_then(|span| text.get(span.start..)?.chars().next()).filter(is_lookalike) {
        Some(character) => format!("{message}; replace the character U+{:04X} with ASCII", u32::from(character)),
        None => message.into(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn error_names_a_space_or_quote_from_a_word_processor() {
        for (text, expected) in [("a =\u{a0}'b'", Some("U+00A0")), ("a = “b”", Some("U+201C")), ("a = b", None)] {
            let message = describe_toml_error(text, &text.parse::<toml::Table>().unwrap_err());
            assert_eq!(message.split(' ').find(|word| word.starts_with("U+")), expected, "{message}");
        }
    }
}
