//! A full relay keeps the memory that its admitted links and circuits need.

use weir_proto::{relay::Relay, wire::Reason};
use weir_sim::{AccessLink, Expectation, Failure, HostId, Simulation, StreamPlan};

use crate::support::*;

const LIMIT: usize = 2 << 20;

/// Returns three relays that refuse further idle clients, and an admitted client at an RTT of 40 ms.
fn start_full_relays() -> Result<(Simulation, HostId), Failure> {
    let mut topology = create_topology(3);
    topology.relay_config.total_buffer_limit = LIMIT;
    let clients: Vec<_> = (0..350).map(|_| topology.add_client(0, AccessLink::new(50_000_000, millis(40)))).collect();
    let (mut simulation, _) = start_simulation(topology, 1)?;
    simulation.expectation = Expectation::Safety;
    for (&client, index) in clients.iter().zip(0..) {
        let plan = StreamPlan::keystrokes(client, 0, seconds(60), 2);
        simulation.add_stream(StreamPlan { start_delay: millis(30 * index), ..plan });
    }
    simulation.run_for(seconds(20))?;
    let is_refusing =
        |relay: &Relay| relay.collect_statistics().refused_circuit_counts.contains_key(Reason::BufferLimit.code());
    assert!(sum_over_relays(&simulation, |relay| is_refusing(relay).into()) > 0);
    Ok((simulation, clients[0]))
}

#[test]
fn idle_clients_leave_the_credit_pool_to_transfers() -> TestResult {
    let (mut simulation, client) = start_full_relays()?;
    for create_plan in [StreamPlan::upload, StreamPlan::download] {
        // One cell per round trip would take 50 s.
        let handle = simulation.add_stream(create_plan(client, 0, 300_000));
        run_until(&mut simulation, seconds(3), |it| it.get_stream(handle).is_complete())?;
    }
    Ok(())
}
