//! The times that one role enforces and another relies on.

use std::time::Duration;

/// How long a relay keeps the link and the circuits of a silent client, by default. Until then they may revive.
pub(crate) const CLIENT_LINK_TIMEOUT: Duration = Duration::from_secs(60);
/// The same for a link between a relay and a connector. A client's open waits as long for a silent connector.
pub(crate) const CONNECTOR_LINK_TIMEOUT: Duration = Duration::from_secs(20);
/// The same between relays. The teardowns confirm the failure, also to an end that does not understand `RelaySilent`.
pub(crate) const RELAY_LINK_TIMEOUT: Duration = Duration::from_millis(3500);
/// How long a client waits for one hop, beyond a few round trips of the first link.
pub(crate) const HOP_TIMEOUT: Duration = Duration::from_secs(3);
/// A hop refuses a circuit that has waited this long for its handshake, so that the client learns the cause within
/// [`HOP_TIMEOUT`].
pub(crate) const MAX_HOP_WAIT: Duration = Duration::from_millis(2500);
/// A client avoids a circuit for this long after a relay has asked it to leave. If it stays, it has no better path, and
/// the relay does not ask again for as long.
pub(crate) const SHED_TIME: Duration = Duration::from_secs(30);
