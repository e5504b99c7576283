//! A listen address, or `"off"`, for `#[serde(with)]`.

use std::{fmt, net::SocketAddr};

use serde::{
    Deserializer, Serializer,
    de::{Error, Unexpected, Visitor},
};

const OFF: &str = "off";

pub fn serialize<S: Serializer>(address: &Option<SocketAddr>, serializer: S) -> Result<S::Ok, S::Error> {
    match address {
        Some(address) => serializer.collect_str(address),
        None => serializer.serialize_str(OFF),
    }
}

pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Option<SocketAddr>, D::Error> {
    deserializer.deserialize_any(AddressVisitor)
}

struct AddressVisitor;

impl Visitor<'_> for AddressVisitor {
    type Value = Option<SocketAddr>;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "\"IP:PORT\" or \"{OFF}\"")
    }

    fn visit_bool<E: Error>(self, value: bool) -> Result<Self::Value, E> {
        if value { Err(E::invalid_value(Unexpected::Bool(value), &self)) } else { Ok(None) }
    }

    fn visit_str<E: Error>(self, text: &str) -> Result<Self::Value, E> {
        (text != OFF).then(|| text.parse().map_err(|_| E::invalid_value(Unexpected::Str(text), &self))).transpose()
    }
}
