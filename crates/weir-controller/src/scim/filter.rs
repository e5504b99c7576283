//! Filters and attribute paths (RFC 7644, sections 3.4.2.2 and 3.5.2).

use serde_json::Value;
use time::{OffsetDateTime, format_description::well_known::Rfc3339};

const MAX_LENGTH: usize = 16 << 10;
const MAX_DEPTH: usize = 16;
pub(super) const CORE_SCHEMA_PREFIX: &str = "urn:ietf:params:scim:schemas:core:2.0:";

#[derive(Debug, Clone, PartialEq)]
pub enum Filter {
    Present(Path),
    Compare(Path, Operator, Value),
    Not(Box<Filter>),
    And(Vec<Filter>),
    Or(Vec<Filter>),
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Operator {
    Equal,
    NotEqual,
    Contains,
    StartsWith,
    EndsWith,
    Greater,
    GreaterOrEqual,
    Less,
    LessOrEqual,
}

/// `attribute[filter].sub_attribute`, in lowercase.
#[derive(Debug, Clone, PartialEq)]
pub struct Path {
    /// That of a schema extension keeps its URN, so it equals no core attribute.
    pub attribute: String,
    pub filter: Option<Box<Filter>>,
    pub sub_attribute: Option<String>,
}

impl Filter {
    pub fn parse(text: &str) -> Result<Self, String> {
        Parser::parse_whole(text, |parser| parser.parse_disjunction(0))
    }

    pub fn matches(&self, resource: &Value) -> bool {
        match self {
            Self::Present(path) => !path.select_values(resource).is_empty(),
            Self::Compare(path, Operator::Equal, Value::Null) => path.select_values(resource).is_empty(),
            Self::Compare(path, Operator::NotEqual, value) => {
                !Self::Compare(path.clone(), Operator::Equal, value.clone()).matches(resource)
            }
            Self::Compare(path, operator, expected) => path.select_values(resource).into_iter().any(|actual| {
                // A complex attribute is compared by its `value`.
                operator.compare_values(get_member(actual, "value").unwrap_or(actual), expected, path)
            }),
            Self::Not(filter) => !filter.matches(resource),
            Self::And(filters) => filters.iter().all(|filter| filter.matches(resource)),
            Self::Or(filters) => filters.iter().any(|filter| filter.matches(resource)),
        }
    }

    /// Lists the paths that equal a value in every match.
    pub fn list_equalities(&self) -> Vec<(&Path, &Value)> {
        match self {
            Self::Compare(path, Operator::Equal, value) => vec![(path, value)],
            Self::And(filters) => filters.iter().flat_map(Self::list_equalities).collect(),
            _ => Vec::new(),
        }
    }

    /// Counts the comparisons, which bound the work of one match for each element of an attribute.
    pub fn count_terms(&self) -> usize {
        match self {
            Self::Present(path) | Self::Compare(path, ..) => 1 + path.filter.as_ref().map_or(0, |it| it.count_terms()),
            Self::Not(filter) => filter.count_terms(),
            Self::And(filters) | Self::Or(filters) => filters.iter().map(Self::count_terms).sum(),
        }
    }

    /// `attribute` is in lowercase.
    pub fn uses_attribute(&self, attribute: &str) -> bool {
        match self {
            Self::Present(path) | Self::Compare(path, ..) => path.attribute == attribute,
            Self::Not(filter) => filter.uses_attribute(attribute),
            Self::And(filters) | Self::Or(filters) => filters.iter().any(|filter| filter.uses_attribute(attribute)),
        }
    }
}

impl Operator {
    fn is_substring_test(self) -> bool {
        matches!(self, Self::Contains | Self::StartsWith | Self::EndsWith)
    }

    /// A number or a Boolean is compared as its text, since clients send ids without quotes and flags with them.
    fn compare_values(self, actual: &Value, expected: &Value, path: &Path) -> bool {
        let is_case_exact = matches!(&*path.attribute, "id" | "externalid");
        let convert_value = |value: &Value| match value {
            Value::String(text) => Some(if is_case_exact { text.clone() } else { text.to_lowercase() }),
            Value::Number(_) | Value::Bool(_) => Some(value.to_string()),
            _ => None,
        };
        let [Some(actual), Some(expected)] = [actual, expected].map(convert_value) else { return false };
        let ordering =
            if path.is_time() { parse_time(&actual).cmp(&parse_time(&expected)) } else { actual.cmp(&expected) };
        match self {
            Self::Equal => ordering.is_eq(),
            Self::NotEqual => ordering.is_ne(),
            Self::Contains => actual.contains(&expected),
            Self::StartsWith => actual.starts_with(&expected),
            Self::EndsWith => actual.ends_with(&expected),
            Self::Greater => ordering.is_gt(),
            Self::GreaterOrEqual => ordering.is_ge(),
            Self::Less => ordering.is_lt(),
            Self::LessOrEqual => ordering.is_le(),
        }
    }
}

/// A time without an offset is in UTC.
fn parse_time(text: &str) -> Option<OffsetDateTime> {
    let parse = |text: &str| OffsetDateTime::parse(text, &Rfc3339).ok();
    parse(text).or_else(|| parse(&format!("{text}Z")))
}

impl Path {
    fn is_time(&self) -> bool {
        matches!(self.sub_attribute.as_ref().unwrap_or(&self.attribute).as_str(), "created" | "lastmodified")
    }

    pub fn parse(text: &str) -> Result<Self, String> {
        Parser::parse_whole(text, |parser| parser.parse_path(0))
    }

    fn select_values<'a>(&self, resource: &'a Value) -> Vec<&'a Value> {
        let values = get_member(resource, &self.attribute).map_or(&[][..], list_elements).iter();
        let values = values.filter(|value| self.filter.as_ref().is_none_or(|filter| filter.matches(value)));
        let values =
            values.filter_map(|value| self.sub_attribute.as_ref().map_or(Some(value), |name| get_member(value, name)));
        values.filter(|value| !value.is_null() && *value != "").collect()
    }
}

/// Attribute names ignore case.
pub fn get_member<'a>(object: &'a Value, name: &str) -> Option<&'a Value> {
    object.as_object()?.iter().find(|(key, _)| key.eq_ignore_ascii_case(name)).map(|(_, value)| value)
}

/// A value that is not an array counts as one element, and `null` as none.
pub fn list_elements(value: &Value) -> &[Value] {
    match value {
        Value::Array(values) => values,
        Value::Null => &[],
        value => std::slice::from_ref(value),
    }
}

struct Parser<'a> {
    remainder: &'a str,
}

impl<'a> Parser<'a> {
    fn parse_whole<T>(text: &'a str, parse: impl FnOnce(&mut Self) -> Result<T, String>) -> Result<T, String> {
        if text.len() > MAX_LENGTH {
            return Err(format!("the expression exceeds {MAX_LENGTH} bytes"));
        }
        let mut parser = Self { remainder: text };
        let result = parse(&mut parser)
            .and_then(|value| parser.remainder.trim().is_empty().then_some(value).ok_or("the end".into()));
        result.map_err(|expected| format!("expected {expected} at byte {}", text.len() - parser.remainder.len()))
    }

    fn parse_disjunction(&mut self, depth: usize) -> Result<Filter, String> {
        if depth > MAX_DEPTH {
            return Err(format!("at most {MAX_DEPTH} levels of nesting"));
        }
        self.parse_list("or", Filter::Or, |parser| parser.parse_list("and", Filter::And, |it| it.parse_term(depth)))
    }

    fn parse_list(
        &mut self,
        separator: &str,
        combine: fn(Vec<Filter>) -> Filter,
        parse_element: impl Fn(&mut Self) -> Result<Filter, String>,
    ) -> Result<Filter, String> {
        let mut filters = vec![parse_element(self)?];
        while self.take_keyword(separator) {
            filters.push(parse_element(self)?);
        }
        Ok(if filters.len() == 1 { filters.remove(0) } else { combine(filters) })
    }

    fn parse_term(&mut self, depth: usize) -> Result<Filter, String> {
        let is_negated = self.take_keyword("not");
        if self.take_symbol('(') {
            let filter = self.parse_enclosed(depth, ')')?;
            return Ok(if is_negated { Filter::Not(filter.into()) } else { filter });
        } else if is_negated {
            return Err("(".into());
        }
        let path = self.parse_path(depth)?;
        let operators = [
            ("eq", Operator::Equal),
            ("ne", Operator::NotEqual),
            ("co", Operator::Contains),
            ("sw", Operator::StartsWith),
            ("ew", Operator::EndsWith),
            ("gt", Operator::Greater),
            ("ge", Operator::GreaterOrEqual),
            ("lt", Operator::Less),
            ("le", Operator::LessOrEqual),
        ];
        match operators.into_iter().find(|(keyword, _)| self.take_keyword(keyword)) {
            Some((_, operator)) => {
                let value = self.parse_value()?;
                let is_comparable = !path.is_time()
                    || operator.is_substring_test()
                    || value.is_null()
                    || value.as_str().and_then(parse_time).is_some();
                let expected = "a time such as \"2027-01-31T09:00:00Z\"";
                is_comparable.then_some(Filter::Compare(path, operator, value)).ok_or(expected.into())
            }
            None if self.take_keyword("pr") || path.filter.is_some() => Ok(Filter::Present(path)),
            None => Err("an operator".into()),
        }
    }

    fn parse_enclosed(&mut self, depth: usize, end: char) -> Result<Filter, String> {
        let filter = self.parse_disjunction(depth + 1)?;
        self.take_symbol(end).then_some(filter).ok_or(end.into())
    }

    fn parse_path(&mut self, depth: usize) -> Result<Path, String> {
        let word = self.take_word().to_ascii_lowercase();
        let core_name = word.strip_prefix(CORE_SCHEMA_PREFIX).and_then(|it| Some(it.split_once(':')?.1));
        let (attribute, mut sub_attribute) = match core_name.unwrap_or(&word) {
            name if name.contains(':') => (name, None),
            name => name.split_once('.').map_or((name, None), |(name, rest)| (name, Some(rest.to_owned()))),
        };
        let mut filter = None;
        if sub_attribute.is_none() && self.take_symbol('[') {
            filter = Some(self.parse_enclosed(depth, ']')?.into());
            sub_attribute = self.take_symbol('.').then(|| self.take_word().to_ascii_lowercase());
        }
        if attribute.is_empty() || sub_attribute.as_ref().is_some_and(|name| name.is_empty() || name.contains('.')) {
            return Err("an attribute".into());
        }
        Ok(Path { attribute: attribute.into(), filter, sub_attribute })
    }

    fn parse_value(&mut self) -> Result<Value, String> {
        if !self.remainder.trim_start().starts_with('"') {
            return self
                .take_word()
                .to_ascii_lowercase()
                .parse()
                .map_err(|_| "a value, with quotes around text".into());
        }
        let mut strings = serde_json::Deserializer::from_str(self.remainder).into_iter::<String>();
        let text = strings.next().and_then(Result::ok).ok_or("a JSON string")?;
        self.remainder = &self.remainder[strings.byte_offset()..];
        Ok(text.into())
    }

    fn take_word(&mut self) -> &'a str {
        let text = self.remainder.trim_start();
        let length = text.find(|it: char| !it.is_ascii_alphanumeric() && !"-_$:.".contains(it)).unwrap_or(text.len());
        let word;
        (word, self.remainder) = text.split_at(length);
        word
    }

    fn take_keyword(&mut self, keyword: &str) -> bool {
        let mut lookahead = Self { remainder: self.remainder };
        lookahead.take_word().eq_ignore_ascii_case(keyword).then(|| *self = lookahead).is_some()
    }

    fn take_symbol(&mut self, symbol: char) -> bool {
        self.remainder.trim_start().strip_prefix(symbol).map(|remainder| self.remainder = remainder).is_some()
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn filters_select_as_the_rfc_specifies() {
        let emails = json!([{ "type": "home", "value": "a@home.test" }, { "type": "work", "value": "a@work.test" }]);
        let user = json!({ "userName": "O'Malley \"Ada\"", "externalId": "Ab", "active": false, "emails": emails, "id": "12", "meta": { "lastModified": "2027-01-10T09:00:00.500Z" } });
        for (text, expected) in [
            (r#"USERNAME Eq "o'malley \"ada\"""#, true),
            (r#"urn:ietf:params:scim:schemas:core:2.0:User:userName sw "O'""#, true),
            (r#"urn:ietf:params:scim:schemas:extension:enterprise:2.0:User:userName pr"#, false),
            (r#"externalId eq "ab""#, false),
            (r#"emails[type eq "work"].value eq "a@work.test""#, true),
            (r#"emails[type eq "work"].value eq "a@home.test""#, false),
            (r#"emails[type eq "work" and value ew "home.test"]"#, false),
            (r#"emails co "@home" and emails.type eq "work""#, true),
            (r#"id eq 12 and active eq "False""#, true),
            (r#"meta.lastModified gt "2027-01-10T09:30:00+01:00""#, true),
            (r#"meta.lastModified gt "2027-01-10T08:30:00-01:00""#, false),
            (r#"meta.lastModified gt "2027-01-10T09:00:00Z" and meta[lastModified eq "2027-01-10T09:00:00.5"]"#, true),
            ("active eq False or title pr and title pr", true),
            ("(active eq false or title pr) and title pr", false),
            (r#"not(title pr) and title eq null and title ne "x""#, true),
        ] {
            assert_eq!(Filter::parse(text).unwrap().matches(&user), expected, "{text}");
        }
    }

    #[test]
    fn malformed_filter_is_refused() {
        let nested = format!("{}a pr{}", "(".repeat(4000), ")".repeat(4000));
        for text in [
            "",
            "a",
            "a eq",
            "a eq b",
            r#"a eq "b"#,
            "a pr b pr",
            "(a pr",
            "not a pr",
            "a[b pr",
            "a.b.c pr",
            "meta.created gt 1",
            &nested,
        ] {
            assert!(Filter::parse(text).is_err(), "{text}");
        }
    }
}
