//! Stands in for the controller: keys, credentials and the signed directory.

use std::sync::Arc;

use rand::rngs::StdRng;
use weir_directory::{
    Authority, Connector, Contents, Credential, Directory, GroupId, Identity, IdentityOverride, Name, NodeKeys, Relay,
    Role, Service, SigningKey, UnixSeconds,
};

use crate::{HostId, Topology, topology::create_name};

const GROUP: GroupId = GroupId(1);
const LIFETIME_SECONDS: u64 = 86_400;

pub fn get_service_name(site: usize) -> Name {
    create_name("service", site)
}

pub struct Enrollment {
    pub authority: Authority,
    pub directory: Arc<Directory>,
    identities: Vec<Arc<Identity>>,
}

impl Enrollment {
    pub fn new(topology: &Topology, unix_time: UnixSeconds, rng: &mut StdRng) -> Self {
        let authority = Authority::new(SigningKey::generate(rng), Vec::new());
        let expires_at = unix_time + LIFETIME_SECONDS;
        let (mut contents, mut identities) = (Contents::default(), Vec::new());
        for host in &topology.hosts {
            let keys = NodeKeys::generate(rng);
            let (name, public_keys) = (host.name.clone(), keys.public_keys());
            if let Some(site_index) = host.site {
                let site = create_name("site", site_index);
                contents.sites.insert(site.clone(), ());
                contents.connectors.insert(name.clone(), Connector { site: site.clone(), keys: Some(public_keys) });
                let service = Service::new(site, 7000, vec![GROUP]);
                contents.services.insert(get_service_name(site_index), service);
            } else if host.role == Role::Relay {
                let region = create_name("region", host.region);
                contents.regions.insert(region.clone(), ());
                contents.relays.insert(name.clone(), Relay { region, addresses: Vec::new(), keys: Some(public_keys) });
            }
            let signed_credential = authority.sign_credential(Credential {
                name,
                role: host.role,
                keys: public_keys,
                groups: vec![GROUP],
                generation: 1,
                issued_at: unix_time,
                expires_at,
            });
            let chain = authority.chain().clone();
            identities.push(Arc::new(Identity { keys, signed_credential, chain, controllers: Vec::new() }));
        }
        let directory = Arc::new(authority.sign_directory(contents, 1, unix_time, expires_at));
        Self { authority, directory, identities }
    }

    pub fn get_identity(&self, host: HostId) -> &Arc<Identity> {
        &self.identities[host.0]
    }

    pub(crate) fn revoke_identity(&mut self, host: HostId) {
        let name = self.identities[host.0].name().clone();
        self.edit_directory(|it| it.identities.insert(name, IdentityOverride { minimum_generation: 2, groups: None }));
    }

    pub(crate) fn replace_keys(&mut self, host: HostId, rng: &mut StdRng) {
        let (keys, previous) = (NodeKeys::generate(rng), &self.identities[host.0]);
        let (name, public_keys, chain) = (previous.name().clone(), keys.public_keys(), previous.chain.clone());
        let signed_credential =
            self.authority.sign_credential(Credential { keys: public_keys, ..previous.credential().clone() });
        self.identities[host.0] = Arc::new(Identity { keys, signed_credential, chain, controllers: Vec::new() });
        self.edit_directory(|contents| {
            if let Some(relay) = contents.relays.get(name.as_str()).cloned() {
                contents.relays.insert(name, Relay { keys: Some(public_keys), ..relay });
            } else if let Some(connector) = contents.connectors.get(name.as_str()).cloned() {
                contents.connectors.insert(name, Connector { keys: Some(public_keys), ..connector });
            }
        });
    }

    pub(crate) fn edit_directory(&mut self, edit: impl FnOnce(&mut Contents)) {
        let (mut contents, head) = (self.directory.contents().clone(), self.directory.head());
        edit(&mut contents);
        self.directory =
            Arc::new(self.authority.sign_directory(contents, head.version + 1, head.issued_at, head.expires_at));
    }
}
