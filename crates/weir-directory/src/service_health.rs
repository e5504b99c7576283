//! What a connector knows about a service of its site.

use serde::{Deserialize, Serialize};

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
