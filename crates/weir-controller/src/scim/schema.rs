//! The attributes that Weir stores, and the documents that describe them.

use serde_json::{Map, Value, json};

use super::{
    failure::Failure,
    filter::{CORE_SCHEMA_PREFIX, list_elements},
};
use crate::scim_resources::ResourceKind;

pub(super) const MAX_PAGE_SIZE: usize = 1000;
/// The attributes of RFC 7643 that a request may set without effect.
const IGNORED_ATTRIBUTES: [&str; 20] = [
    "addresses",
    "entitlements",
    "groups",
    "id",
    "ims",
    "locale",
    "meta",
    "nickname",
    "password",
    "phonenumbers",
    "photos",
    "preferredlanguage",
    "profileurl",
    "roles",
    "schemas",
    "timezone",
    "title",
    "usertype",
    "x509certificates",
    "manager",
];

#[derive(Clone, Copy)]
pub(super) struct Attribute {
    pub name: &'static str,
    pub value_type: ValueType,
}

#[derive(Clone, Copy)]
pub(super) enum ValueType {
    Text,
    Boolean,
    Complex(&'static [Attribute]),
    List(&'static [Attribute]),
}

const fn define_text(name: &'static str) -> Attribute {
    Attribute { name, value_type: ValueType::Text }
}

const NAME_PARTS: &[Attribute] = &[define_text("formatted"), define_text("givenName"), define_text("familyName")];
const EMAIL_PARTS: &[Attribute] =
    &[define_text("value"), define_text("type"), Attribute { name: "primary", value_type: ValueType::Boolean }];
const USER_ATTRIBUTES: &[Attribute] = &[
    define_text("externalId"),
    define_text("userName"),
    define_text("displayName"),
    Attribute { name: "active", value_type: ValueType::Boolean },
    Attribute { name: "name", value_type: ValueType::Complex(NAME_PARTS) },
    Attribute { name: "emails", value_type: ValueType::List(EMAIL_PARTS) },
];
const GROUP_ATTRIBUTES: &[Attribute] = &[define_text("externalId"), define_text("displayName")];

/// A group's `members` are not among them.
pub(super) fn list_attributes(kind: ResourceKind) -> &'static [Attribute] {
    match kind {
        ResourceKind::User => USER_ATTRIBUTES,
        ResourceKind::Group => GROUP_ATTRIBUTES,
    }
}

pub(super) fn find_attribute(attributes: &[Attribute], name: &str) -> Option<Attribute> {
    attributes.iter().find(|attribute| attribute.name.eq_ignore_ascii_case(name)).copied()
}

/// `name` is in lowercase. A name with a URN belongs to a schema extension.
pub(super) fn is_ignored_attribute(name: &str) -> bool {
    (name.contains(':') && !name.starts_with(CORE_SCHEMA_PREFIX)) || IGNORED_ATTRIBUTES.contains(&name)
}

impl Attribute {
    /// Returns `value` with the schema's types and names, and without what is not stored.
    pub fn normalize_value(self, value: &Value) -> Result<Value, Failure> {
        let refuse_type =
            |expected| Failure::create_bad_request("invalidValue", format!("{} must be {expected}", self.name));
        Ok(match (self.value_type, value) {
            (_, Value::Null) | (ValueType::Text, Value::String(_)) | (ValueType::Boolean, Value::Bool(_)) => {
                value.clone()
            }
            (ValueType::Text, _) => return Err(refuse_type("a string")),
            // Entra ID sends "False".
            (ValueType::Boolean, _) => {
                let flag = value.as_str().and_then(|text| text.to_ascii_lowercase().parse::<bool>().ok());
                flag.ok_or_else(|| refuse_type("true or false"))?.into()
            }
            (ValueType::Complex(parts), _) => {
                let mut normalized = Map::new();
                for (name, value) in value.as_object().ok_or_else(|| refuse_type("an object"))? {
                    if let Some(part) = find_attribute(parts, name) {
                        normalized.insert(part.name.into(), part.normalize_value(value)?);
                    }
                }
                normalized.into()
            }
            (ValueType::List(parts), _) => {
                let element = Self { value_type: ValueType::Complex(parts), ..self };
                list_elements(value).iter().map(|value| element.normalize_value(value)).collect::<Result<_, _>>()?
            }
        })
    }

    fn describe(self, kind: ResourceKind) -> Value {
        let (type_name, parts) = match self.value_type {
            ValueType::Text => ("string", &[][..]),
            ValueType::Boolean => ("boolean", &[][..]),
            ValueType::Complex(parts) | ValueType::List(parts) => ("complex", parts),
        };
        let is_unique = self.name == kind.get_unique_attribute();
        let mut description = json!({
            "name": self.name, "type": type_name, "multiValued": matches!(self.value_type, ValueType::List(_)),
            "required": is_unique, "caseExact": false, "mutability": "readWrite", "returned": "default",
            "uniqueness": if is_unique { "server" } else { "none" },
        });
        if !parts.is_empty() {
            description["subAttributes"] = parts.iter().map(|part| part.describe(kind)).collect();
        }
        description
    }
}

pub(super) fn format_schema_urn(name: &str) -> String {
    format!("urn:ietf:params:scim:schemas:core:2.0:{name}")
}

/// `base_url` is the root of the service, here and below.
pub(super) fn describe_service(base_url: &str) -> Value {
    let unsupported = json!({ "supported": false });
    json!({
        "schemas": [format_schema_urn("ServiceProviderConfig")],
        "patch": { "supported": true },
        "filter": { "supported": true, "maxResults": MAX_PAGE_SIZE },
        "bulk": { "supported": false, "maxOperations": 0, "maxPayloadSize": 0 },
        "changePassword": unsupported, "sort": unsupported, "etag": unsupported,
        "authenticationSchemes": [
            { "type": "oauthbearertoken", "name": "Bearer token", "description": "From `weir admin add-token --role scim`" }
        ],
        "meta": { "resourceType": "ServiceProviderConfig", "location": format!("{base_url}/ServiceProviderConfig") },
    })
}

pub(super) fn describe_resource_type(kind: ResourceKind, base_url: &str) -> Value {
    let name = kind.as_str();
    json!({
        "schemas": [format_schema_urn("ResourceType")],
        "id": name, "name": name, "endpoint": format!("/{name}s"), "schema": format_schema_urn(name),
        "meta": { "resourceType": "ResourceType", "location": format!("{base_url}/ResourceTypes/{name}") },
    })
}

pub(super) fn describe_schema(kind: ResourceKind, base_url: &str) -> Value {
    let (name, target, mutability, part_mutability) = match kind {
        ResourceKind::User => ("groups", "Group", "readOnly", "readOnly"),
        ResourceKind::Group => ("members", "User", "readWrite", "immutable"),
    };
    let describe_part = |name, type_name| json!({ "name": name, "type": type_name, "multiValued": false, "mutability": part_mutability });
    let mut reference = describe_part("$ref", "reference");
    reference["referenceTypes"] = json!([target]);
    let memberships = json!({
        "name": name, "type": "complex", "multiValued": true, "mutability": mutability,
        "subAttributes": [describe_part("value", "string"), reference],
    });
    // `externalId` is common to all resources, and so in no schema.
    let attributes = list_attributes(kind).iter().filter(|it| it.name != "externalId").map(|it| it.describe(kind));
    let id = format_schema_urn(kind.as_str());
    json!({
        "schemas": [format_schema_urn("Schema")],
        "id": id, "name": kind.as_str(), "attributes": Vec::from_iter(attributes.chain([memberships])),
        "meta": { "resourceType": "Schema", "location": format!("{base_url}/Schemas/{id}") },
    })
}
