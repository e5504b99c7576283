//! Faults that leave a host running, and make its network worse.

use std::time::Duration;

use weir_directory::Role;
use weir_link::{LinkConfig, QueueLimit};
use weir_proto::link::Connection;

use crate::{HostId, LinkLocation, Simulation, network::create_ideal_config, promises::DisturbanceKind};

/// Each applies to both directions.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Degradation {
    Loss {
        percent: u8,
    },
    /// Added to the RTT.
    Delay(Duration),
    Rate {
        bits_per_second: u64,
    },
    /// The port passes next to nothing in every second period of this length.
    Stutter(Duration),
    /// As with a broken path MTU.
    LargePacketLoss,
    /// The host's present connections of this kind go silent for good.
    ConnectionLoss(Connection),
}

impl Simulation {
    pub(crate) fn degrade_host(&mut self, host: HostId, degradation: Degradation) {
        if let Degradation::ConnectionLoss(kind) = degradation {
            return self.sever_connections(host, kind);
        }
        self.record_disturbance(host, DisturbanceKind::Degradation);
        self.update_port(host, |config| match degradation {
            Degradation::Loss { percent } => LinkConfig { loss: f64::from(percent) / 100.0, ..config },
            Degradation::Delay(delay) => LinkConfig { delay: delay / 2, ..config },
            Degradation::Rate { bits_per_second } => LinkConfig {
                rate: Some(bits_per_second),
                queue_limit: QueueLimit::Time(Duration::from_millis(200)),
                ..config
            },
            Degradation::Stutter(step_time) => LinkConfig { step_rate: Some(1000), step_time, ..config },
            Degradation::LargePacketLoss => LinkConfig { loss: 1.0, min_loss_size: 1000, ..config },
            Degradation::ConnectionLoss(_) => config,
        });
    }

    fn sever_connections(&mut self, host: HostId, kind: Connection) {
        self.record_disturbance(host, DisturbanceKind::ConnectionLoss);
        for peer in (0..self.topology.hosts.len()).map(HostId) {
            for (socket, _) in self.find_connections(host, peer).into_iter().filter(|&(_, it)| it == kind) {
                self.black_hole_connection(socket);
                // A client cannot tell this from a NAT that has forgotten its connection.
                if self.topology.get_role(peer) == Role::Client && kind == Connection::Interactive {
                    self.record_connection_change(peer);
                }
            }
        }
    }

    pub(crate) fn restore_port(&mut self, host: HostId) {
        let access = self.topology.hosts[host.0].access;
        for (location, rate) in [
            (LinkLocation::Uplink(host), access.uplink_bits_per_second),
            (LinkLocation::Downlink(host), access.downlink_bits_per_second),
        ] {
            self.set_link_config(location, create_ideal_config(rate));
        }
    }
}
