//! Sends the connector's renewed credential on its open links, so that they outlive the old one.

use std::sync::Arc;

use weir_directory::SignedCredential;

use super::Connector;
use crate::{link::LinkId, wire::Gossip};

/// A renewed credential, and the links that were opened before it and have not been sent it.
pub(super) struct PendingRenewal {
    signed: Arc<SignedCredential>,
    links: Vec<LinkId>,
}

impl Connector {
    pub fn set_credential(&mut self, signed: SignedCredential) {
        let links = self.links.iter().map(|(id, _)| id).collect();
        self.pending_renewal = Some(PendingRenewal { signed: Arc::new(signed), links });
        self.shared.attachments.lock().clear_refusals();
        self.send_renewal();
    }

    pub(super) fn send_renewal(&mut self) {
        let Some(PendingRenewal { signed, links }) = &mut self.pending_renewal else { return };
        let directory_version = self.shared.get_directory().map_or(0, |directory| directory.version());
        links.retain(|&id| match self.links.get(id) {
            Some(link) if link.is_welcomed() && !link.is_sending_gossip() => {
                let gossip = Gossip { directory_version, credential: Some(signed.clone()), ..Gossip::default() };
                self.links.send_gossip(id, &gossip);
                false
            }
            link => link.is_some(),
        });
    }
}
