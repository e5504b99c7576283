//! Checks that credit and memory are conserved: after every step, and exactly once the network is idle.

use weir_proto::{
    Node,
    link::{
        Connection, LinkId,
        credit::{CELL_COST, CreditBalance},
    },
    wire::Lane,
};

use crate::{
    Failure, Simulation, SocketId,
    process::{Machine, SocketState, with_node},
};

macro_rules! ensure {
    ($condition:expr, $($message:tt)*) => {
        if !$condition {
            return Err(format!($($message)*));
        }
    };
}

impl Simulation {
    pub(crate) fn check_conservation(&mut self, worker: usize) -> Result<(), Failure> {
        if !self.step_count().is_multiple_of(self.steps_per_conservation_check) {
            return Ok(());
        }
        let verdict = self.check_memory(worker).and_then(|()| self.check_link_credit(worker, false));
        verdict.map_err(|message| self.create_worker_failure(worker, &message))
    }

    pub(crate) fn check_idle(&mut self) -> Result<(), Failure> {
        for worker in 0..self.workers.len() {
            if !matches!(self.workers[worker].machine, Machine::Killed) {
                let verdict = self.check_released(worker).and_then(|()| self.check_link_credit(worker, true));
                verdict.map_err(|message| self.create_worker_failure(worker, &format!("when idle, {message}")))?;
            }
        }
        Ok(())
    }

    fn create_worker_failure(&self, worker: usize, message: &str) -> Failure {
        self.create_failure(format!("{}: {message}", self.topology.get_name(self.workers[worker].host)))
    }

    fn check_memory(&mut self, worker: usize) -> Result<(), String> {
        let host = self.workers[worker].host;
        let statistics = match &mut self.workers[worker].machine {
            Machine::Client(client) => Some(client.engine().collect_statistics()),
            Machine::Connector(connector) => {
                let (audited, counted) =
                    (connector.shared().audit_statistics(), connector.shared().collect_statistics());
                let [expected, actual] = [&audited, &counted].map(|it| (it.stream_count, it.buffered_bytes));
                ensure!(actual == expected, "the metrics have {counted:?}, and the sessions {audited:?}");
                Some(audited)
            }
            _ => None,
        };
        // A dishonest peer can answer a request without acknowledging its data.
        let are_peers_honest = !self.has_forged_cells && !self.has_raw_sockets;
        if let Some(description) = statistics.as_ref().and_then(|it| it.unbounded_wait).filter(|_| are_peers_honest) {
            return Err(description.into());
        }
        if let Some((buffered_bytes, budget)) =
            statistics.map(|it| it.buffered_bytes + it.spare_capacity_bytes).zip(self.get_endpoint_budget(host))
        {
            ensure!(buffered_bytes <= budget.reserved(), "{buffered_bytes} bytes are buffered against {budget:?}");
            ensure!(budget.reserved() <= budget.limit(), "{budget:?} is over its limit");
            return Ok(());
        }
        let (config, mut reserved_bytes, mut budget_bytes) = (self.topology.get_relay_config(host), 0, 0);
        for index in self.processes[host.0].workers.clone() {
            let Machine::Relay(relay) = &mut self.workers[index].machine else { continue };
            let (mut held_count, mut floor_count, mut committed_bytes) = (0, 0, 0);
            for (_, link) in relay.links().iter() {
                let (committed, reserved) = link.get_credit_bytes();
                ensure!(committed <= reserved, "a link promises {committed} bytes against {reserved} reserved");
                (committed_bytes, reserved_bytes) = (committed_bytes + committed, reserved_bytes + reserved);
                held_count += link.get_credit_balance().held as usize;
                floor_count += Lane::ALL.len() * link.circuit_count();
            }
            reserved_bytes += relay.count_link_overhead_bytes();
            budget_bytes = relay.shared().budget().reserved();
            let cell_count = relay.queued_cell_count();
            ensure!(
                (held_count..=held_count + floor_count).contains(&cell_count)
                    && cell_count * CELL_COST <= committed_bytes,
                "{cell_count} cells are queued, against {held_count} on link credit and {floor_count} floors"
            );
            if cell_count * CELL_COST > config.circuit_buffer_limit {
                let circuit_bytes = relay.collect_statistics().largest_circuit_cell_count * CELL_COST;
                ensure!(circuit_bytes <= config.circuit_buffer_limit, "a circuit holds {circuit_bytes} bytes");
            }
        }
        ensure!(budget_bytes == reserved_bytes, "the budget counts {budget_bytes} bytes and links {reserved_bytes}");
        ensure!(budget_bytes <= config.total_buffer_limit, "{budget_bytes} bytes exceed total_buffer_limit");
        Ok(())
    }

    fn get_credit_balance(&mut self, worker: usize, link: LinkId) -> Option<CreditBalance> {
        with_node!(self.workers[worker].machine, node => node.links().get(link).map(|link| link.get_credit_balance()))
    }

    /// The receiver's grants cover what the sender has sent and may send. When idle, every cell has been counted.
    fn check_link_credit(&mut self, worker: usize, is_idle: bool) -> Result<(), String> {
        let sockets = std::mem::take(&mut self.workers[worker].sockets);
        let mut links = sockets.iter().filter(|((_, connection), _)| *connection == Connection::Interactive);
        let verdict = links.try_for_each(|(&(link, _), &socket)| self.compare_credit(worker, link, socket, is_idle));
        self.workers[worker].sockets = sockets;
        verdict
    }

    fn compare_credit(&mut self, worker: usize, link: LinkId, socket: SocketId, is_idle: bool) -> Result<(), String> {
        if let Some((peer_worker, SocketState::Linked(peer_link, _))) = self.socket_states[socket.peer().0]
            && let Some(sender) = self.get_credit_balance(worker, link)
            && let Some(receiver) = self.get_credit_balance(peer_worker, peer_link)
            && !self.has_forged_cells
        {
            let is_covered = sender.sent + sender.spendable <= receiver.received + receiver.outstanding;
            // A lost grant is repaired only when the sender needs it.
            let is_in_agreement =
                sender.spendable == receiver.outstanding || self.expectation == crate::Expectation::Safety;
            let is_settled =
                sender.sent == receiver.received && receiver.outstanding <= 2 * receiver.idle_window && is_in_agreement;
            let peer = self.topology.get_name(self.workers[peer_worker].host);
            ensure!(is_covered && (is_settled || !is_idle), "it has {sender:?} and {peer} has {receiver:?}");
        }
        Ok(())
    }

    fn check_released(&mut self, worker: usize) -> Result<(), String> {
        let machine = &mut self.workers[worker].machine;
        let slot_count: usize =
            with_node!(*machine, node => node.links().iter().map(|(_, link)| link.circuit_count()).sum());
        ensure!(slot_count == 0, "its links carry {slot_count} circuits");
        if let Machine::Relay(relay) = machine {
            let (circuit_count, cell_count) = (relay.circuit_count(), relay.queued_cell_count());
            ensure!(circuit_count + cell_count == 0, "it has {circuit_count} circuits and {cell_count} cells");
        } else if let Machine::Connector(connector) = machine {
            let shared = connector.shared();
            let counts = (
                shared.count_streams() + shared.count_open_streams(),
                shared.count_circuits(),
                shared.budget().reserved(),
            );
            ensure!(counts == (0, 0, 0), "its streams, circuits and reserved bytes are {counts:?}");
        } else if let Machine::Client(client) = machine {
            let engine = client.engine();
            let counts = (engine.stream_count(), engine.circuit_count(), engine.budget().reserved());
            ensure!(counts == (0, 0, 0), "its streams, circuits and reserved bytes are {counts:?}");
        }
        Ok(())
    }
}
