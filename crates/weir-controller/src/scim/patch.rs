//! Turns the body of a `POST`, `PUT` or `PATCH` into a resource's new attributes and the changes of its members.

use std::collections::BTreeMap;

use serde_json::{Value, json};

use super::{
    failure::Failure,
    filter::{Filter, Path, get_member, list_elements},
    member_filter::MemberFilter,
    schema::{Attribute, ValueType, find_attribute, format_schema_urn, is_ignored_attribute, list_attributes},
};
use crate::scim_resources::{Resource, ResourceKind, Resources};

/// Of one resource's attributes, which every relay stores in its copy of the log.
const MAX_ATTRIBUTES_SIZE: usize = 4096;
/// Of one attribute between two operations, of which the second may remove what the first has replaced.
const MAX_INTERMEDIATE_SIZE: usize = 2 * MAX_ATTRIBUTES_SIZE;
/// Bounds the time for which a request holds the write lock. A step is an operation, or a comparison or change of one
/// element. It allows a whole list of 400,000 members.
const MAX_STEP_COUNT: usize = 1_000_000;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Operation {
    Add,
    Replace,
    Remove,
}

pub(super) struct Edit<'a> {
    resources: &'a Resources,
    kind: ResourceKind,
    id: u64,
    pub attributes: Value,
    /// Whether each of these users is a member afterwards.
    pub members: BTreeMap<u64, bool>,
    /// No user outside `members` is a member afterwards.
    pub has_all_members: bool,
    /// The request sets [`ResourceKind::get_identifier_attribute`], perhaps to its present value.
    pub has_identifier: bool,
    step_count: usize,
}

impl<'a> Edit<'a> {
    /// For the whole resource `body`.
    pub fn from_resource(resources: &'a Resources, kind: ResourceKind, id: u64, body: &Value) -> Result<Self, Failure> {
        let mut edit = Self {
            resources,
            kind,
            id,
            attributes: json!({}),
            members: BTreeMap::new(),
            has_all_members: true,
            has_identifier: true,
            step_count: 0,
        };
        edit.members.extend(resources.iter_members(id).map(|id| (id, false)));
        edit.apply_object(Operation::Replace, body, true)?;
        if kind == ResourceKind::User && edit.attributes["active"].is_null() {
            edit.attributes["active"] = resources.get_resource(kind, id).is_none_or(|it| it.is_active).into();
        }
        edit.finish("invalidValue")
    }

    /// For the `PatchOp` in `body`, and the resource's current `attributes`.
    pub fn from_patch(
        resources: &'a Resources,
        kind: ResourceKind,
        id: u64,
        attributes: Value,
        body: &Value,
    ) -> Result<Self, Failure> {
        let mut edit = Self {
            resources,
            kind,
            id,
            attributes,
            members: BTreeMap::new(),
            has_all_members: false,
            has_identifier: false,
            step_count: 0,
        };
        let refuse_syntax = |detail| Failure::create_bad_request("invalidSyntax", detail);
        let operations = get_member(body, "Operations").and_then(Value::as_array).filter(|list| !list.is_empty());
        for element in operations.ok_or(refuse_syntax("the body has no Operations"))? {
            let operation = match get_member(element, "op").and_then(Value::as_str).map(str::to_lowercase).as_deref() {
                Some("add") => Operation::Add,
                Some("replace") => Operation::Replace,
                Some("remove") => Operation::Remove,
                _ => return Err(refuse_syntax("op must be add, replace or remove")),
            };
            let path = get_member(element, "path").filter(|path| !path.is_null() && *path != "");
            match (path, get_member(element, "value")) {
                (None, _) if operation == Operation::Remove => {
                    return Err(Failure::create_bad_request("noTarget", "remove needs a path"));
                }
                (_, None) if operation != Operation::Remove => {
                    return Err(Failure::create_bad_request("invalidValue", "add and replace need a value"));
                }
                (None, value) => edit.apply_object(operation, value.unwrap_or_default(), false)?,
                (Some(path), value) => {
                    let path = parse_path(path.as_str().unwrap_or_default())?;
                    if kind == ResourceKind::User && path.attribute == "groups" {
                        let detail = "groups is read-only; change the members of the group";
                        return Err(Failure::create_bad_request("mutability", detail));
                    }
                    edit.apply_operation(operation, &path, value.unwrap_or_default())?;
                }
            }
        }
        edit.finish("mutability")
    }

    /// `scim_type` is that of the error for a missing name.
    fn finish(mut self, scim_type: &'static str) -> Result<Self, Failure> {
        remove_unassigned(&mut self.attributes);
        let name = self.kind.get_unique_attribute();
        if self.attributes[name].as_str().is_none_or(|text| text.trim().is_empty()) {
            Err(Failure::create_bad_request(scim_type, format!("{name} is required")))
        } else {
            check_size(&self.attributes, MAX_ATTRIBUTES_SIZE).map(|_| self)
        }
    }

    /// Each key of `object` is a path, as Entra ID's `name.givenName` is.
    fn apply_object(&mut self, operation: Operation, object: &Value, allows_unknown: bool) -> Result<(), Failure> {
        let object =
            object.as_object().ok_or(Failure::create_bad_request("invalidSyntax", "expected a JSON object"))?;
        for (key, value) in object {
            if key.eq_ignore_ascii_case(&format_schema_urn(self.kind.as_str())) {
                self.apply_object(operation, value, allows_unknown)?;
                continue;
            }
            match parse_path(key).and_then(|path| self.apply_operation(operation, &path, value)) {
                Err(failure) if allows_unknown && failure.scim_type == Some("invalidPath") => {}
                result => result?,
            }
        }
        Ok(())
    }

    fn apply_operation(&mut self, operation: Operation, path: &Path, value: &Value) -> Result<(), Failure> {
        let refuse_path = || {
            Failure::create_bad_request("invalidPath", format!("no such path in the attribute {:?}", path.attribute))
        };
        let term_count = path.filter.as_ref().map_or(0, |filter| filter.count_terms());
        self.count_steps(1 + term_count)?;
        if self.kind == ResourceKind::Group && path.attribute == "members" {
            let is_valid = path.sub_attribute.is_none() && (path.filter.is_none() || operation == Operation::Remove);
            return if is_valid {
                self.edit_members(operation, path.filter.as_deref(), value)
            } else {
                Err(refuse_path())
            };
        }
        let Some(attribute) = find_attribute(list_attributes(self.kind), &path.attribute) else {
            return if is_ignored_attribute(&path.attribute) { Ok(()) } else { Err(refuse_path()) };
        };
        self.has_identifier |= attribute.name == self.kind.get_identifier_attribute();
        let value = match (operation, &path.sub_attribute) {
            (Operation::Remove, None) => Value::Null,
            (Operation::Remove, Some(name)) => json!({ name: null }),
            (_, None) => value.clone(),
            (_, Some(name)) => json!({ name: value }),
        };
        // An element takes at least 3 bytes, and is compared with each term and each new element.
        let element_count = check_size(&self.attributes[attribute.name], MAX_INTERMEDIATE_SIZE)? / 3;
        check_size(&value, MAX_INTERMEDIATE_SIZE)?;
        let added_count = list_elements(&value).len();
        self.count_steps((element_count + added_count) * (term_count + added_count + 1))?;
        let (target, has_selector) =
            (&mut self.attributes[attribute.name], path.filter.is_some() || path.sub_attribute.is_some());
        match attribute.value_type {
            ValueType::List(parts) if has_selector => {
                let value = Attribute { value_type: ValueType::Complex(parts), ..attribute }.normalize_value(&value)?;
                let mut elements = list_elements(target).to_vec();
                let is_selected = |element: &Value| path.filter.as_ref().is_none_or(|filter| filter.matches(element));
                if operation != Operation::Remove && !elements.iter().any(is_selected) {
                    // Entra ID sets `emails[type eq "work"].value` whether or not the element exists.
                    let equalities = path.filter.iter().flat_map(|filter| filter.list_equalities());
                    let element = equalities.map(|(path, value)| (path.attribute.clone(), value.clone())).collect();
                    let element = attribute.normalize_value(&Value::Object(element))?[0].take();
                    let failure = Failure::create_bad_request(
                        "noTarget",
                        format!("the filter selects none of {}", attribute.name),
                    );
                    elements.push(Some(element).filter(is_selected).ok_or(failure)?);
                }
                elements
                    .iter_mut()
                    .filter(|it| is_selected(it))
                    .for_each(|element| merge_value(element, value.clone()));
                *target = elements.into();
            }
            ValueType::List(_) if operation == Operation::Add => {
                let mut elements = list_elements(target).to_vec();
                for element in list_elements(&attribute.normalize_value(&value)?) {
                    if !elements.contains(element) {
                        elements.push(element.clone());
                    }
                }
                *target = elements.into();
            }
            ValueType::Text | ValueType::Boolean if has_selector => return Err(refuse_path()),
            _ if path.filter.is_some() => return Err(refuse_path()),
            _ => merge_value(target, attribute.normalize_value(&value)?),
        }
        Ok(())
    }

    fn edit_members(&mut self, operation: Operation, filter: Option<&Filter>, value: &Value) -> Result<(), Failure> {
        self.count_steps(list_elements(value).len())?;
        match filter {
            Some(filter) => {
                let (member_filter, term_count) = (MemberFilter::new(filter)?, filter.count_terms());
                // The usual removal takes no time in proportion to the group.
                let ids = member_filter.list_candidates().unwrap_or_else(|| self.list_members());
                self.count_steps(ids.len() * term_count)?;
                self.members.extend(ids.into_iter().filter(|id| member_filter.matches(*id)).map(|id| (id, false)));
                return Ok(());
            }
            // Entra ID's removal lists its members in `value`.
            None if operation == Operation::Replace || (operation == Operation::Remove && value.is_null()) => {
                let ids = self.list_members();
                self.count_steps(ids.len() / 2)?;
                self.members.extend(ids.into_iter().map(|id| (id, false)));
                self.has_all_members = true;
            }
            None => {}
        }
        for member in list_elements(value) {
            let refuse_value = |detail| Failure::create_bad_request("invalidValue", detail);
            let text = get_member(member, "value").and_then(Value::as_str);
            let text = text.ok_or(refuse_value("each member needs a user's id in value".into()))?;
            match parse_id(text).filter(|id| self.resources.get_resource(ResourceKind::User, *id).is_some()) {
                Some(id) => _ = self.members.insert(id, operation != Operation::Remove),
                None if operation == Operation::Add => {
                    return Err(refuse_value(format!("no user has the id {text:.64?}")));
                }
                None if operation == Operation::Remove && parse_id(text).is_none() => {
                    return Err(refuse_value(format!("{text:.64?} is not a user's id")));
                }
                // Another branch of the log may have the user.
                None if operation == Operation::Remove => self.members.extend(parse_id(text).map(|id| (id, false))),
                // A deleted user must not keep a list from removing others.
                None => {}
            }
        }
        Ok(())
    }

    fn list_members(&self) -> Vec<u64> {
        self.resources.iter_members(self.id).chain(self.members.keys().copied()).collect()
    }

    fn count_steps(&mut self, step_count: usize) -> Result<(), Failure> {
        self.step_count += step_count;
        let detail = "the request has too many operations, members or filter terms; split it";
        if self.step_count > MAX_STEP_COUNT { Err(Failure::create_bad_request("tooMany", detail)) } else { Ok(()) }
    }

    /// Returns whether the request deactivates the user, or says that some users are no members.
    pub fn has_removal(&self) -> bool {
        match self.kind {
            ResourceKind::User => self.attributes["active"] == false,
            ResourceKind::Group => self.has_all_members || self.members.values().any(|is_member| !is_member),
        }
    }

    /// Returns whether the request does nothing to the group `previous` but to remove single members.
    pub fn is_member_removal_from(&self, previous: &Resource) -> bool {
        self.kind == ResourceKind::Group
            && !self.has_all_members
            && self.members.values().all(|is_member| !is_member)
            && self.attributes == previous.parse_attributes()
    }
}

/// Returns the size of `value` as JSON, unless it exceeds `max_size`.
fn check_size(value: &Value, max_size: usize) -> Result<usize, Failure> {
    let failure =
        || Failure::create_bad_request("invalidValue", format!("the attributes exceed {MAX_ATTRIBUTES_SIZE} bytes"));
    Some(value.to_string().len()).filter(|size| *size <= max_size).ok_or_else(failure)
}

pub(super) fn parse_id(text: &str) -> Option<u64> {
    text.parse().ok().filter(|id: &u64| id.to_string() == text)
}

fn parse_path(text: &str) -> Result<Path, Failure> {
    Path::parse(text).map_err(|cause| Failure::create_bad_request("invalidPath", format!("invalid path: {cause}")))
}

/// An object keeps the members that `value` lacks.
fn merge_value(target: &mut Value, value: Value) {
    match (target, value) {
        (Value::Object(target), Value::Object(members)) => target.extend(members),
        (target, value) => *target = value,
    }
}

/// Removes `null` and whatever is empty, at any depth. Returns whether `value` is assigned afterwards.
fn remove_unassigned(value: &mut Value) -> bool {
    match value {
        Value::Object(members) => members.retain(|_, member| remove_unassigned(member)),
        Value::Array(elements) => elements.retain_mut(remove_unassigned),
        _ => {}
    }
    !value.is_null() && *value != "" && *value != json!({}) && *value != json!([])
}
