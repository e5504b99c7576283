//! What a destination means in one version of the directory. The client and the connector must agree on it.

use crate::{DOMAIN_SUFFIX, Destination, Directory, Name};

impl Destination {
    /// Whether a directory can give the destination to another service. `NAME.weir` always means `NAME`.
    pub fn may_move(&self) -> bool {
        !self.host().ends_with(DOMAIN_SUFFIX)
    }
}

impl Directory {
    /// Returns the name of the service that `destination` means, which need not exist.
    pub fn resolve_destination(&self, destination: &Destination) -> Option<Name> {
        self.find_host(destination).ok()?.cloned().or_else(|| destination.to_service_name())
    }

    /// Whether `destination` still leads to `service`. A host without a port does so although another service has come
    /// to share it.
    pub fn is_destination_of(&self, destination: &Destination, service: &Name) -> bool {
        let lists_host = || self.list_hosts().any(|(name, host)| name == service && host.host() == destination.host());
        self.resolve_destination(destination)
            .map_or_else(|| destination.port.is_none() && lists_host(), |it| it == *service)
    }
}
