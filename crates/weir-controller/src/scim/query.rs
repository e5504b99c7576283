//! Finds resources, and gives them the form of a response.

use std::time::{Duration, UNIX_EPOCH};

use serde_json::{Map, Value, json};

use super::{
    failure::Failure,
    filter::{Filter, Path, get_member, list_elements},
    patch::parse_id,
    schema::{MAX_PAGE_SIZE, format_schema_urn},
};
use crate::{
    scim_resources::{IndexKey, Resource, ResourceKind},
    snapshot::Snapshot,
};

const DEFAULT_PAGE_SIZE: usize = 100;

pub(super) struct Query {
    /// The root of the service.
    pub base_url: String,
    filter: Option<Filter>,
    /// From 1.
    start_index: usize,
    count: usize,
    pub attributes: Vec<Path>,
    excluded_attributes: Vec<Path>,
}

impl Query {
    /// `parameters` is an object: a URL's query, or the body of a search.
    pub fn parse(base_url: String, parameters: &Value) -> Result<Self, Failure> {
        let get_parameter = |name| get_member(parameters, name).filter(|value| !value.is_null() && *value != "");
        let parse_number = |name| {
            let number = get_parameter(name).map(|it| it.as_i64().or_else(|| it.as_str()?.trim().parse().ok()));
            let failure = || Failure::create_bad_request("invalidValue", format!("{name} must be an integer"));
            number.map(|number| number.map(|it| it.max(0) as usize).ok_or_else(failure)).transpose()
        };
        let parse_paths = |name| {
            let lists = get_parameter(name).map_or(&[][..], list_elements).iter().filter_map(Value::as_str);
            let paths = lists.flat_map(|list| list.split(',')).map(Path::parse).collect::<Result<_, _>>();
            paths.map_err(|cause| Failure::create_bad_request("invalidValue", format!("{name}: {cause}")))
        };
        let filter = get_parameter("filter").map(|text| Filter::parse(text.as_str().unwrap_or_default())).transpose();
        Ok(Self {
            base_url,
            filter: filter.map_err(|cause| Failure::create_bad_request("invalidFilter", format!("filter: {cause}")))?,
            start_index: parse_number("startIndex")?.unwrap_or(1).max(1),
            count: parse_number("count")?.unwrap_or(DEFAULT_PAGE_SIZE).min(MAX_PAGE_SIZE),
            attributes: parse_paths("attributes")?,
            excluded_attributes: parse_paths("excludedAttributes")?,
        })
    }

    /// In the order of creation within each kind.
    pub fn list_resources(&self, snapshot: &Snapshot, kinds: &[ResourceKind]) -> Value {
        let mut matches = Vec::new();
        for &kind in kinds {
            let table = snapshot.scim.get_table(kind);
            let Some(filter) = &self.filter else {
                matches.extend(table.iter().map(|(id, resource)| (kind, *id, resource)));
                continue;
            };
            let has_memberships = filter.uses_attribute(get_membership_attribute(kind));
            for id in find_candidates(snapshot, kind, filter).unwrap_or_else(|| table.keys().copied().collect()) {
                let Some(resource) = table.get(&id) else { continue };
                let mut value = self.convert_resource(snapshot, kind, id, resource, has_memberships);
                // A user whose `active` is unassigned keeps its state.
                if kind == ResourceKind::User {
                    value["active"] = resource.is_active.into();
                }
                if filter.matches(&value) {
                    matches.push((kind, id, resource));
                }
            }
        }
        let page = matches.iter().skip(self.start_index - 1).take(self.count);
        let resources = page.map(|(kind, id, resource)| self.format_resource(snapshot, *kind, *id, resource));
        format_list(resources.collect(), matches.len(), self.start_index)
    }

    /// Returns the attributes that the query selects.
    pub fn format_resource(&self, snapshot: &Snapshot, kind: ResourceKind, id: u64, resource: &Resource) -> Value {
        let has_memberships = self.is_selected(get_membership_attribute(kind), None);
        let mut value = self.convert_resource(snapshot, kind, id, resource, has_memberships);
        let retain_parts =
            |name: &str, parts: &mut Map<_, _>| parts.retain(|part, _| self.is_selected(name, Some(part)));
        value.as_object_mut().expect("a resource is an object").retain(|name, member| {
            match member {
                Value::Object(parts) => retain_parts(name, parts),
                Value::Array(elements) => {
                    elements.iter_mut().filter_map(Value::as_object_mut).for_each(|it| retain_parts(name, it))
                }
                _ => {}
            }
            name == "id" || name == "schemas" || self.is_selected(name, None)
        });
        value
    }

    pub fn format_location(&self, kind: ResourceKind, id: u64) -> String {
        format!("{}/{}s/{id}", self.base_url, kind.as_str())
    }

    /// Without `part`, it returns whether any part of the attribute is.
    fn is_selected(&self, name: &str, part: Option<&str>) -> bool {
        let covers = |path: &Path, is_partial_enough: bool| {
            let covers_part =
                |selected: &String| part.map_or(is_partial_enough, |it| it.eq_ignore_ascii_case(selected));
            path.attribute.eq_ignore_ascii_case(name) && path.sub_attribute.as_ref().is_none_or(covers_part)
        };
        (self.attributes.is_empty() || self.attributes.iter().any(|path| covers(path, true)))
            && !self.excluded_attributes.iter().any(|path| covers(path, false))
    }

    fn convert_resource(
        &self,
        snapshot: &Snapshot,
        kind: ResourceKind,
        id: u64,
        resource: &Resource,
        has_memberships: bool,
    ) -> Value {
        // Ids and versions are times in milliseconds.
        let format_time = |time| humantime::format_rfc3339_millis(UNIX_EPOCH + Duration::from_millis(time)).to_string();
        let mut value = resource.parse_attributes();
        (value["schemas"], value["id"]) = (json!([format_schema_urn(kind.as_str())]), id.to_string().into());
        value["meta"] = json!({
            "resourceType": kind.as_str(), "location": self.format_location(kind, id),
            "created": format_time(id), "lastModified": format_time(snapshot.scim.get_write_version(id, resource)),
        });
        if has_memberships {
            let (other_kind, ids) = match kind {
                ResourceKind::Group => (ResourceKind::User, snapshot.scim.iter_members(id).collect()),
                ResourceKind::User => {
                    let link = resource.name.as_ref().and_then(|name| snapshot.get_account(name)?.provider.as_ref());
                    (ResourceKind::Group, link.map(|link| link.scim_groups.clone()).unwrap_or_default())
                }
            };
            let format_reference =
                |id: u64| json!({ "value": id.to_string(), "$ref": self.format_location(other_kind, id) });
            value[get_membership_attribute(kind)] = ids.into_iter().map(format_reference).collect();
        }
        value
    }
}

pub(super) fn format_list(resources: Vec<Value>, total_count: usize, start_index: usize) -> Value {
    json!({
        "schemas": ["urn:ietf:params:scim:api:messages:2.0:ListResponse"],
        "totalResults": total_count, "startIndex": start_index, "itemsPerPage": resources.len(), "Resources": resources,
    })
}

fn get_membership_attribute(kind: ResourceKind) -> &'static str {
    match kind {
        ResourceKind::User => "groups",
        ResourceKind::Group => "members",
    }
}

/// Returns a superset of the matches, if an index has one.
fn find_candidates(snapshot: &Snapshot, kind: ResourceKind, filter: &Filter) -> Option<Vec<u64>> {
    filter.list_equalities().into_iter().find_map(|(path, value)| {
        let text = value.as_str()?;
        let key = match (&*path.attribute, path.sub_attribute.as_deref()) {
            ("id", None) => return Some(parse_id(text).into_iter().collect()),
            ("externalid", None) => IndexKey::ExternalId(text.into()),
            ("emails", None | Some("value")) => IndexKey::Email(text.to_lowercase().into()),
            (name, None) if name.eq_ignore_ascii_case(kind.get_unique_attribute()) => {
                IndexKey::UniqueName(text.to_lowercase().into())
            }
            _ => return None,
        };
        Some(snapshot.scim.find_ids(kind, key).collect())
    })
}
