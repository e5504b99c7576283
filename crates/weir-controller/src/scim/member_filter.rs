//! The filter of a `PATCH` that removes members. One that cannot be evaluated is refused, since it would select nobody.

use serde_json::{Value, json};

use super::{
    failure::Failure,
    filter::{Filter, Operator, Path},
    patch::parse_id,
};

/// It uses only a member's `value` and `type`.
pub(super) struct MemberFilter(Filter);

impl MemberFilter {
    pub fn new(filter: &Filter) -> Result<Self, Failure> {
        let detail =
            "a filter of members can compare value with a user's id, $ref with a user's URL, and type with \"User\"";
        convert_filter(filter).map(Self).ok_or(Failure::create_bad_request("invalidFilter", detail))
    }

    pub fn matches(&self, user_id: u64) -> bool {
        self.0.matches(&json!({ "value": user_id.to_string(), "type": "User" }))
    }

    /// Returns a superset of the matches, unless any member may match.
    pub fn list_candidates(&self) -> Option<Vec<u64>> {
        list_candidates(&self.0)
    }
}

fn convert_filter(filter: &Filter) -> Option<Filter> {
    let convert_path = |path: &Path| {
        let attribute = match &*path.attribute {
            _ if path.filter.is_some() || path.sub_attribute.is_some() => return None,
            "value" | "$ref" => "value",
            "type" => "type",
            _ => return None,
        };
        Some(Path { attribute: attribute.into(), ..path.clone() })
    };
    let convert_all = |filters: &[Filter]| filters.iter().map(convert_filter).collect::<Option<_>>();
    Some(match filter {
        Filter::Present(path) => Filter::Present(convert_path(path)?),
        Filter::Compare(path, operator, value) => {
            let text = if let Value::String(text) = value { text.clone() } else { value.to_string() };
            let is_equality = matches!(operator, Operator::Equal | Operator::NotEqual);
            let text = match (&*path.attribute, is_equality) {
                ("value", true) => parse_id(&text)?.to_string(),
                // The host is that of the request which returned the URL.
                ("$ref", true) => parse_id(text.rsplit_once("Users/")?.1)?.to_string(),
                ("$ref", false) => return None,
                _ => text,
            };
            Filter::Compare(convert_path(path)?, *operator, text.into())
        }
        Filter::Not(filter) => Filter::Not(convert_filter(filter)?.into()),
        Filter::And(filters) => Filter::And(convert_all(filters)?),
        Filter::Or(filters) => Filter::Or(convert_all(filters)?),
    })
}

fn list_candidates(filter: &Filter) -> Option<Vec<u64>> {
    match filter {
        Filter::Compare(path, Operator::Equal, id) if path.attribute == "value" => Some(vec![parse_id(id.as_str()?)?]),
        Filter::And(filters) => filters.iter().find_map(list_candidates),
        Filter::Or(filters) => Some(filters.iter().map(list_candidates).collect::<Option<Vec<_>>>()?.concat()),
        _ => None,
    }
}
