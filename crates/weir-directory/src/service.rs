//! A service's entry in the directory, and what a connector knows about it.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{Destination, GroupId, Name};

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Service {
    pub site: Name,
    /// The port that applications are told to use. The target's address is in the connector's configuration.
    pub port: u16,
    /// Members of any of these groups may connect. Nobody else may.
    pub allowed_groups: Vec<GroupId>,
    /// The service's real names, each with a port.
    pub hosts: Vec<Destination>,
    /// Replaces the network's value for the service's streams.
    pub roaming_timeout: Option<Duration>,
    /// Whether open streams outlast the move of the host that they were opened by. `None` leaves that to the port.
    pub keep_streams: Option<bool>,
}

impl Service {
    /// Creates a service that has no optional field.
    pub fn new(site: Name, port: u16, allowed_groups: Vec<GroupId>) -> Self {
        Self { site, port, allowed_groups, hosts: Vec::new(), roaming_timeout: None, keep_streams: None }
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
