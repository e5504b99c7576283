//! What the links do when a CPU is saturated.

use std::time::Duration;

use super::{LinkTable, queue_transmit};
use crate::{Instant, link::CircuitControl, wire::CpuLoad};

impl<T: Copy> LinkTable<T> {
    /// On the present links, a pong is late only after `margin` more, and a delay within it is no reason for a further
    /// connection. They become silent later too, within the longest timeout.
    pub(crate) fn set_reply_margin(&mut self, margin: Duration) {
        for link in self.links.values_mut() {
            link.liveness.margin = margin;
            link.bulk.connections.set_jitter(margin);
        }
    }

    /// The driver reports its load about 20 times a second.
    pub fn record_cpu_load(&mut self, cpu_percent: u8) {
        self.cpu.record_percent(cpu_percent);
    }

    /// The driver reports the `duration` of each round without its bulk I/O, and
    /// how long a client's connection has waited to be read.
    pub fn record_round(&mut self, now: Instant, duration: Duration, client_read_delay: Duration) {
        self.cpu.record_round(now, duration);
        self.turns.record_read_delay(now, client_read_delay);
    }

    pub fn get_cpu_load(&self, now: Instant) -> CpuLoad {
        self.cpu.get_load(now)
    }

    pub(crate) fn is_overload_sustained(&self, now: Instant) -> bool {
        self.cpu.is_overload_sustained(now)
    }

    pub(super) fn grant_credit_turns(&mut self, now: Instant) {
        while let Some(turn @ (id, _)) = self.turns.pop_link(now) {
            let Some(link) = self.links.get_mut(id) else { continue };
            link.control.link_credit |= link.receiver.take_turn(now, link.liveness.rtt(), turn, &mut self.turns);
            let reports = std::mem::take(&mut link.held_reports).into_iter();
            link.circuit_control.extend(reports.map(|(slot, lane)| (slot, CircuitControl::Credit(lane))));
            link.control.circuit_credit |= !link.circuit_control.is_empty();
            queue_transmit(&mut self.actions, id, link);
        }
    }
}
