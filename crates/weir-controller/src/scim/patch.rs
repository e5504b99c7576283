//! Turns the body of a `POST`, `PUT` or `PATCH` into a resource's new attributes and the changes of its members.

use std::collections::BTreeMap;

use serde_json::{Value, json};

use super::{
    failure::Failure,
    filter::{Filter, Operator, Path, get_member, list_elements},
    schema::{Attribute, ValueType, find_attribute, is_ignored_attribute, list_attributes},
};
use crate::scim_resources::{ResourceKind, Resources};

/// Of one resource's attributes, which every relay stores in its copy of the log.
const MAX_ATTRIBUTES_SIZE: usize = 4096;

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
}

impl<'a> Edit<'a> {
    /// For the whole resource `body`.
    pub fn from_resource(resources: &'a Resources, kind: ResourceKind, id: u64, body: &Value) -> Result<Self, Failure> {
        let mut edit =
            Self { resources, kind, id, attributes: json!({}), members: BTreeMap::new(), has_all_members: true };
        edit.remove_members(|_| true);
        edit.apply_object(Operation::Replace, body, true)?;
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
        let mut edit = Self { resources, kind, id, attributes, members: BTreeMap::new(), has_all_members: false };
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
                (Some(path), value) => edit.apply_operation(
                    operation,
                    &parse_path(path.as_str().unwrap_or_default())?,
                    value.unwrap_or_default(),
                )?,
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
        } else if self.attributes.to_string().len() > MAX_ATTRIBUTES_SIZE {
            Err(Failure::create_bad_request(
                "invalidValue",
                format!("the attributes exceed {MAX_ATTRIBUTES_SIZE} bytes"),
            ))
        } else {
            Ok(self)
        }
    }

    /// Each key of `object` is a path, as Entra ID's `name.givenName` is.
    fn apply_object(&mut self, operation: Operation, object: &Value, allows_unknown: bool) -> Result<(), Failure> {
        let object =
            object.as_object().ok_or(Failure::create_bad_request("invalidSyntax", "expected a JSON object"))?;
        for (key, value) in object {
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
        let value = match (operation, &path.sub_attribute) {
            (Operation::Remove, None) => Value::Null,
            (Operation::Remove, Some(name)) => json!({ name: null }),
            (_, None) => value.clone(),
            (_, Some(name)) => json!({ name: value }),
        };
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
                    if !elements.contains(element) && elements.len() < MAX_ATTRIBUTES_SIZE {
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
        match filter {
            // The usual removal takes no time in proportion to the group.
            Some(Filter::Compare(path, Operator::Equal, id)) if path.attribute == "value" => {
                self.members.extend(id.as_str().and_then(parse_id).map(|id| (id, false)));
                return Ok(());
            }
            Some(filter) => {
                self.remove_members(|id| filter.matches(&json!({ "value": id.to_string() })));
                return Ok(());
            }
            // Entra ID's removal lists its members in `value`.
            None if operation == Operation::Replace || (operation == Operation::Remove && value.is_null()) => {
                self.remove_members(|_| true);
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
                // A deleted user must not keep a list from removing others.
                None => {}
            }
        }
        Ok(())
    }

    fn remove_members(&mut self, is_selected: impl Fn(u64) -> bool) {
        let ids: Vec<_> = self.resources.iter_members(self.id).chain(self.members.keys().copied()).collect();
        self.members.extend(ids.into_iter().filter(|id| is_selected(*id)).map(|id| (id, false)));
    }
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
