//! The state that a connector's workers share about its port, and each link's handle of it.
//!
//! The connector runs the controllers of both directions, since only it sees all links. Relays send it their
//! [`Demand`] and receive its [`Allocation`].

use std::{sync::Arc, time::Duration};

use parking_lot::Mutex;
use weir_directory::Name;

use super::{
    bottleneck::{Bottleneck, BottleneckEstimate},
    spread::UsageTable,
};
use crate::{
    Instant,
    wire::{Allocation, Delays, Demand},
};

/// Clones refer to the same port.
#[derive(Debug, Clone, Default)]
pub struct Port {
    inbound: Arc<Mutex<Bottleneck>>,
    outbound: Arc<Mutex<Bottleneck>>,
    pub(in crate::link) usage: Arc<Mutex<UsageTable>>,
}

impl Port {
    /// Returns the estimates for what the connector sends, and for what it receives.
    pub fn get_estimates(&self) -> [BottleneckEstimate; 2] {
        [&self.outbound, &self.inbound].map(|bottleneck| bottleneck.lock().get_estimate())
    }

    pub(in crate::link) fn add_link(&self, relay: &Name) -> PortMembership {
        let [inbound, outbound] = [&self.inbound, &self.outbound].map(|bottleneck| Membership {
            bottleneck: bottleneck.clone(),
            key: bottleneck.lock().add_member(relay.clone()),
            demand: Demand::default(),
        });
        PortMembership {
            inbound,
            outbound,
            inbound_allocation: Allocation::default(),
            announced: Allocation::default(),
        }
    }
}

#[derive(Debug)]
pub(in crate::link) struct PortMembership {
    pub inbound: Membership,
    pub outbound: Membership,
    /// What the relay may send, and what it was last told.
    pub inbound_allocation: Allocation,
    announced: Allocation,
}

impl PortMembership {
    /// Returns `inbound_allocation` once after each change.
    pub fn take_announcement(&mut self) -> Option<Allocation> {
        (std::mem::replace(&mut self.announced, self.inbound_allocation) != self.announced).then_some(self.announced)
    }
}

/// One link's handle of one direction.
#[derive(Debug)]
pub(in crate::link) struct Membership {
    bottleneck: Arc<Mutex<Bottleneck>>,
    key: usize,
    /// The sender's latest.
    pub demand: Demand,
}

impl Membership {
    pub fn record_ping(&self, now: Instant, delay: u32, min_rtt: Duration) -> Allocation {
        self.bottleneck.lock().record_ping(now, self.key, delay, min_rtt)
    }

    pub fn record_loss(&self, now: Instant, packet_count: u32) {
        self.bottleneck.lock().record_loss(now, self.key, packet_count);
    }

    pub fn record_report(&self, now: Instant, byte_count: u64, delays: Option<Delays>) -> Allocation {
        self.bottleneck.lock().record_report(now, (self.key, self.demand), byte_count, delays)
    }
}

impl Drop for Membership {
    fn drop(&mut self) {
        self.bottleneck.lock().remove_member(self.key);
    }
}
