//! Counts the bytes that each host receives, by what they are for.

use std::{cell::RefCell, rc::Rc};

use weir_directory::Role;
use weir_proto::wire::{Frame, Item, read_item};

use crate::{HostId, Simulation};

/// Plaintext bytes, without TLS, TCP or IP headers.
#[derive(Debug, Clone, Copy, Default)]
pub(super) struct ReceivedBytes {
    /// From relays and connectors.
    pub gossip: u64,
    /// From relays and connectors.
    pub heartbeats: u64,
    pub client_heartbeats: u64,
}

pub(super) struct Meter(Rc<RefCell<Vec<ReceivedBytes>>>);

impl Meter {
    pub fn install(simulation: &mut Simulation) -> Self {
        let roles: Vec<_> = simulation.topology.hosts.iter().map(|host| host.role).collect();
        let counts = Rc::new(RefCell::new(vec![ReceivedBytes::default(); roles.len()]));
        let meter = Self(counts.clone());
        simulation.interceptor = Some(Box::new(move |route, mut record| {
            let received = &mut counts.borrow_mut()[route.destination.0];
            let is_from_client = roles[route.source.0] == Role::Client;
            let mut rest = record.as_mut_slice();
            while let length @ 1.. = rest.len() {
                let count = match read_item(&mut rest) {
                    Ok(Item::Frame(Frame::Ping { .. } | Frame::Pong { .. })) if is_from_client => {
                        &mut received.client_heartbeats
                    }
                    Ok(Item::Frame(Frame::Ping { .. } | Frame::Pong { .. })) => &mut received.heartbeats,
                    Ok(Item::Frame(Frame::Gossip { .. })) if !is_from_client => &mut received.gossip,
                    _ => continue,
                };
                *count += (length - rest.len()) as u64;
            }
            vec![record]
        }));
        meter
    }

    pub fn reset(&self) {
        self.0.borrow_mut().fill(ReceivedBytes::default());
    }

    pub fn get_received_bytes(&self, host: HostId) -> ReceivedBytes {
        self.0.borrow()[host.0]
    }
}
