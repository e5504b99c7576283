//! A service's entry in the directory, and what a connector knows about it.

use std::fmt;

use serde::{
    Deserialize, Deserializer, Serialize, Serializer,
    de::{Error, SeqAccess, Visitor},
};

use crate::{Destination, GroupId, Name};

/// Set in the encoded port if `hosts` follows. A service without any is encoded as it was before they existed, so the
/// signed hashes of stored directories still match.
const HAS_HOSTS: u32 = 1 << 16;

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Service {
    pub site: Name,
    /// The port that applications are told to use. The target's address is in the connector's configuration.
    pub port: u16,
    /// Members of any of these groups may connect. Nobody else may.
    pub allowed_groups: Vec<GroupId>,
    /// The service's real names, each with a port.
    pub hosts: Vec<Destination>,
}

impl Serialize for Service {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let Self { site, port, allowed_groups, hosts } = self;
        if hosts.is_empty() {
            (site, port, allowed_groups).serialize(serializer)
        } else {
            (site, u32::from(*port) | HAS_HOSTS, allowed_groups, hosts).serialize(serializer)
        }
    }
}

impl<'de> Deserialize<'de> for Service {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_tuple(4, ServiceVisitor)
    }
}

struct ServiceVisitor;

impl<'de> Visitor<'de> for ServiceVisitor {
    type Value = Service;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a service")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut fields: A) -> Result<Service, A::Error> {
        let site = fields.next_element()?.ok_or_else(|| Error::missing_field("site"))?;
        let port: u32 = fields.next_element()?.ok_or_else(|| Error::missing_field("port"))?;
        let allowed_groups = fields.next_element()?.ok_or_else(|| Error::missing_field("allowed_groups"))?;
        let hosts = if port & HAS_HOSTS == 0 { None } else { fields.next_element()? };
        let port = (port & !HAS_HOSTS).try_into().map_err(Error::custom)?;
        Ok(Service { site, port, allowed_groups, hosts: hosts.unwrap_or_default() })
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ServiceHealth {
    /// The first check has not finished.
    Unknown,
    Healthy,
    Down,
    /// The topology has the service, and the connector's file has no target for it.
    NotConfigured,
}
