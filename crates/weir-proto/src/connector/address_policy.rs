//! Applies the policy to the address that a name below a wildcard resolves to.
//!
//! The site's DNS can give any host another name, so a wildcard must not reach an address that its user could not ask for.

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
    /// An operator has chosen it, so the policy does not cover it.
    pub is_target: bool,
}

/// One client's access to addresses, in one version of the directory.
pub struct AddressPolicy {
    directory: Arc<Directory>,
    signed_credential: Arc<SignedCredential>,
    protocol: Protocol,
}

impl AddressPolicy {
    /// Returns `false` if `address` belongs to a service that the client may not use.
    pub fn allows_address(&self, address: SocketAddr) -> bool {
        let destination = Destination::from_address(address.ip(), Some(address.port())).with_protocol(self.protocol);
        let Ok(Some(service)) = self.directory.find_host(&destination) else { return true };
        self.allows_service(service)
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
    /// Returns `None` if the stream has no destination, and so no name to resolve.
    pub fn create_address_policy(&self, key: StreamKey) -> Option<AddressPolicy> {
        let protocol = self.engine.streams.get(key)?.destination.as_ref()?.protocol;
        let (directory, signed_credential) = (self.shared.get_directory()?, self.signed_credential.clone());
        Some(AddressPolicy { directory, signed_credential, protocol })
    }

    /// Resets the stream whenever the policy, now or later, excludes the `address` that its name has resolved to,
    /// unless the directory lists that name at that time.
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
        if let Some(&DialedAddress { address, is_target: false }) = self.resolved_addresses.get(&key)
            && let Some(policy) = self.create_address_policy(key).filter(|policy| !policy.allows_address(address))
            && let stream = &self.engine.streams[key]
            && stream
                .destination
                .as_ref()
                .is_some_and(|it| it.get_address().is_none() && !policy.lists_name(&stream.service, it))
        {
            self.engine.end_stream(now, key, Outcome::Reset(Reason::AddressNotAllowed));
        }
    }
}
