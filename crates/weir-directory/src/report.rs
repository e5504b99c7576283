//! What relays and connectors tell the controller about themselves. Only admins read it, and no traffic depends on it.

use std::{collections::BTreeMap, time::Duration};

use serde::{Deserialize, Serialize, de::DeserializeOwned};

use crate::{Name, ServiceHealth, Trailing};

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeReport {
    pub is_synchronized: bool,
    pub is_draining: bool,
    /// False while the node drains, or a connector cannot write its audit log.
    pub is_accepting: bool,
    /// The share in use of the node's scarcest resource.
    pub load_percent: u8,
    pub circuit_count: usize,
    /// The relays that have admitted the node.
    pub linked_relay_count: usize,
    /// The services of a connector's site, in name order.
    pub services: Vec<(Name, ServiceHealth)>,
    /// By relay and address, whether this relay's last dial of it has completed a handshake with that relay's key.
    pub address_probes: BTreeMap<(Name, String), bool>,
    /// The lowest recent RTT of a relay's link to each relay and connector.
    pub peer_rtts: BTreeMap<Name, Duration>,
    /// A relay has none, nor has a connector of version 0.3.0. It follows the message and its [`SessionDevices`].
    #[serde(skip)]
    pub details: Option<ConnectorDetails>,
}

/// A connector that sends it reads private targets.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ConnectorDetails {
    /// The process has not taken over from its predecessor, which may be of another release.
    pub is_standby: bool,
    /// A code for why each service that is down has failed its last connect.
    pub down_causes: BTreeMap<Name, Name>,
}

/// A client's session, as its connector sees it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct SessionSummary {
    pub identity: Name,
    /// The preferred path from its entry on, as the client reports it.
    pub relays: Vec<Name>,
    pub rtt: Duration,
    pub stream_count: usize,
    /// As in [`crate::access::Accessor`]. Version 0.3.0 sends none, so it follows the message: see [`SessionDevices`].
    #[serde(skip)]
    pub device: Option<Name>,
}

/// The `device` of each session in a list.
#[derive(Default, Serialize, Deserialize)]
pub struct SessionDevices(Vec<Name>);

impl SessionDevices {
    /// Returns `None` unless there are sessions, and each has a device.
    pub fn extract(sessions: &[SessionSummary]) -> Option<Self> {
        let devices: Option<Vec<_>> = sessions.iter().map(|session| session.device.clone()).collect();
        devices.filter(|devices| !devices.is_empty()).map(Self)
    }

    /// Decodes a message that may be followed by the devices of the sessions that `select_sessions` returns, and then
    /// by a connector's details.
    pub fn decode_message<T: DeserializeOwned>(
        bytes: &[u8],
        select_sessions: impl FnOnce(&mut T) -> &mut [SessionSummary],
    ) -> Option<(T, Option<ConnectorDetails>)> {
        let (mut message, suffix) = postcard::take_from_bytes(bytes).ok()?;
        if suffix.is_empty() {
            return Some((message, None));
        }
        let (Self(devices), Trailing(details)) = crate::decode_prefix(suffix)?;
        select_sessions(&mut message).iter_mut().zip(devices).for_each(|(it, device)| it.device = Some(device));
        Some((message, details))
    }
}
