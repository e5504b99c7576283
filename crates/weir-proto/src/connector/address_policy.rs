//! Applies the policy to the address that a stream's name or target resolves to.
//!
//! The site's DNS can give any host another name, so a wildcard must not reach an address that its user could not ask for.
//! A listed name or a target is one host. It is more specific than a subnet, and not than its site's entry for that address.

use std::{collections::BTreeMap, net::SocketAddr, sync::Arc};

use weir_directory::{Destination, Directory, Name, Protocol, SignedCredential};

use super::{Connector, ConnectorSession};
use crate::{
    Instant,
    endpoint::StreamKey,
    wire::{Outcome, Reason},
};

/// What a stream's socket is connected to.
#[derive(Debug, Clone, Copy)]
pub struct DialedAddress {
    pub address: SocketAddr,
    /// An operator has chosen it, so no subnet excludes it.
    pub is_target: bool,
}

/// The entries of denied services that exclude an address.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum ExclusionScope {
    /// For a requested address, and a name that matches only a wildcard.
    Subnets,
    /// For a listed name or a target. Another site may use the same address for another host.
    OwnSiteAddresses,
}

impl ExclusionScope {
    pub fn select(is_target: bool, is_name_unlisted: bool) -> Self {
        if is_name_unlisted && !is_target { Self::Subnets } else { Self::OwnSiteAddresses }
    }
}

/// One client's access to addresses, in one version of the directory.
pub struct AddressPolicy {
    directory: Arc<Directory>,
    signed_credential: Arc<SignedCredential>,
    protocol: Protocol,
    /// The stream's.
    service: Name,
    scope: ExclusionScope,
}

impl AddressPolicy {
    pub fn with_scope(self, scope: ExclusionScope) -> Self {
        Self { scope, ..self }
    }

    /// Returns `false` if an entry in the policy's scope gives `address` to a service that the client may not use.
    pub fn allows_address(&self, address: SocketAddr) -> bool {
        let get_site = |name: &Name| self.directory.contents().services.get(name.as_str()).map(|it| &it.site);
        let is_at_own_site = |name: &&Name| get_site(name) == get_site(&self.service);
        let services = match self.scope {
            // Another site's entry can exclude an address, but what it allows may be another host.
            ExclusionScope::Subnets => {
                let destination = Destination::from_address(address.ip(), Some(address.port()));
                let entries = self.directory.match_host(destination.host());
                let entries =
                    entries.filter(|(_, ports)| ports.iter().any(|it| it.contains(self.protocol, address.port())));
                let mut services = entries.map(|(service, _)| service).peekable();
                [services.peek().copied(), services.find(is_at_own_site)]
            }
            ExclusionScope::OwnSiteAddresses => {
                [self.directory.find_single_address(address, self.protocol).filter(is_at_own_site), None]
            }
        };
        services.into_iter().flatten().all(|service| self.allows_service(service))
    }

    /// Whether `service`, or the one to which `destination` now leads, lets the client ask for that very name.
    fn lists_name(&self, service: &Name, destination: &Destination) -> bool {
        [service].into_iter().chain(&self.directory.resolve_destination(destination)).any(|name| {
            let entry = self.directory.contents().services.get(name.as_str());
            entry.is_some_and(|entry| !entry.is_name_unlisted(name, destination)) && self.allows_service(name)
        })
    }

    fn allows_service(&self, service: &Name) -> bool {
        let groups = self.directory.get_policy_groups(&self.signed_credential.credential);
        self.directory.authorize(&groups, service.as_str()).is_ok()
    }
}

/// [`DialedAddress::is_target`] by the session's token and the stream's index.
type TargetFlags = BTreeMap<(u64, u64), bool>;

impl Connector {
    pub fn collect_target_flags(&mut self) -> TargetFlags {
        let mut flags = TargetFlags::new();
        self.visit_dialed_addresses(|id, address| _ = flags.insert(id, address.is_target));
        flags
    }

    /// A service's target may have been added or removed since a stream's connect.
    pub fn restore_target_flags(&mut self, flags: &TargetFlags) {
        self.visit_dialed_addresses(|id, address| address.is_target = *flags.get(&id).unwrap_or(&address.is_target));
    }

    fn visit_dialed_addresses(&mut self, mut visit: impl FnMut((u64, u64), &mut DialedAddress)) {
        self.use_all_sessions(|session| {
            for (&index, key) in session.engine.sessions.get(session.key).into_iter().flat_map(|it| &it.streams) {
                session.resolved_addresses.get_mut(key).into_iter().for_each(|it| visit((session.token, index), it));
            }
        });
    }
}

impl ConnectorSession {
    /// The policy has the widest scope.
    pub fn create_address_policy(&self, key: StreamKey) -> Option<AddressPolicy> {
        let stream = self.engine.streams.get(key)?;
        let protocol = stream.destination.as_ref().map_or(Protocol::Tcp, |it| it.protocol);
        let (directory, signed_credential) = (self.shared.get_directory()?, self.signed_credential.clone());
        let (service, scope) = (stream.service.clone(), ExclusionScope::Subnets);
        Some(AddressPolicy { directory, signed_credential, protocol, service, scope })
    }

    /// Resets the stream whenever the policy, now or later, excludes the `address` that it has dialed. Whether its name is
    /// listed, and so the [`ExclusionScope`], follows the directory of that time.
    pub fn watch_resolved_address(&mut self, now: Instant, key: StreamKey, address: DialedAddress) {
        if self.engine.streams.get(key).is_some_and(|stream| stream.is_live()) {
            self.resolved_addresses.insert(key, address);
            // A standby has yet to learn its streams' origins, and sweeps all sessions when it takes over.
            if !self.shared.is_standby() {
                self.enforce_address_policy(now, key);
            }
        }
    }

    pub(super) fn enforce_address_policy(&mut self, now: Instant, key: StreamKey) {
        let Some(&DialedAddress { address, is_target }) = self.resolved_addresses.get(&key) else {
            return;
        };
        let Some(policy) = self.create_address_policy(key) else { return };
        let stream = &self.engine.streams[key];
        let name = stream.destination.as_ref().filter(|it| it.get_address().is_none());
        // An address that the client has asked for is its own choice too, like a name below a wildcard.
        let is_unlisted = name.map_or(stream.destination.is_some(), |it| !policy.lists_name(&stream.service, it));
        if !policy.with_scope(ExclusionScope::select(is_target, is_unlisted)).allows_address(address) {
            self.engine.end_stream(now, key, Outcome::Reset(Reason::AddressNotAllowed));
        }
    }
}
