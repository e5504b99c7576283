//! What a destination means in one version of the directory. The client and the connector must agree on it.

use std::collections::BTreeMap;

use crate::{DOMAIN_SUFFIX, Destination, Directory, Name};

/// SSH, Telnet, SMB, RTSP, RDP and VNC. Their connections are users' sessions, and no pool reuses them for later requests.
const SESSION_PORTS: [u16; 6] = [22, 23, 445, 554, 3389, 5900];

pub(crate) type HostIndex = BTreeMap<String, Vec<(Name, Destination)>>;

impl Destination {
    /// Whether a directory can give the destination to another service. `NAME.weir` always means `NAME`.
    pub fn may_move(&self) -> bool {
        !self.host().ends_with(DOMAIN_SUFFIX)
    }
}

impl Directory {
    /// Returns the services that list `host`, each with its entry. The first call builds an index, because a connector
    /// checks every stream against each new directory.
    pub(crate) fn get_host_entries(&self, host: &str) -> &[(Name, Destination)] {
        let index = self.host_index.get_or_init(|| {
            let mut index = HostIndex::new();
            for (service, entry) in self.list_hosts() {
                index.entry(entry.host().into()).or_default().push((service.clone(), entry.clone()));
            }
            index
        });
        index.get(host).map_or(&[], Vec::as_slice)
    }

    /// Returns the name of the service that `destination` means, which need not exist.
    pub fn resolve_destination(&self, destination: &Destination) -> Option<Name> {
        self.find_host(destination).ok()?.cloned().or_else(|| destination.to_service_name())
    }

    /// Whether `destination` still leads to `service`. A host without a port does so although another service has come
    /// to share it.
    pub fn is_destination_of(&self, destination: &Destination, service: &Name) -> bool {
        let lists_host = || self.get_host_entries(destination.host()).iter().any(|(name, _)| name == service);
        self.resolve_destination(destination)
            .map_or_else(|| destination.port.is_none() && lists_host(), |it| it == *service)
    }

    /// Whether a stream that was opened to `service` by `destination` must carry no further request, because that name
    /// now means something else. A change of the service's own port does not count.
    pub fn is_stream_outdated(&self, destination: &Destination, service: &Name) -> bool {
        let Some(entry) = self.contents.services.get(service.as_str()) else { return true };
        let has_session_port = destination.port.iter().chain([&entry.port]).any(|port| SESSION_PORTS.contains(port));
        let is_own_name = destination.to_service_name().as_ref() == Some(service)
            && !matches!(self.find_host(destination), Ok(Some(_)));
        !(entry.keep_streams.unwrap_or(has_session_port) || is_own_name || self.is_destination_of(destination, service))
    }
}
