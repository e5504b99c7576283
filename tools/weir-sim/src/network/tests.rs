//! Compares the TCP model with what is known about TCP.

use std::time::Duration;

use super::{LinkLocation, Segment, TcpAlgorithm};
use crate::{AccessLink, HostId, Simulation, Topology};

/// Two hosts with an RTT of 80 ms, and `link` from the first to the second.
fn create_hosts(link: &str) -> (Simulation, HostId, HostId) {
    let mut topology = Topology::default();
    topology.intra_region_rtt = Duration::from_millis(80);
    let [source, destination] = [(); 2].map(|()| topology.add_client(0, AccessLink::DATA_CENTER));
    let mut simulation = Simulation::new(topology, 1);
    simulation.set_link_config(LinkLocation::Pair(source, destination), link.parse().unwrap());
    (simulation, source, destination)
}

/// Returns each flow's goodput in Mbit/s.
fn measure_flows<const N: usize>(link: &str, algorithms: [TcpAlgorithm; N]) -> [f64; N] {
    let (mut simulation, source, destination) = create_hosts(link);
    let sockets = algorithms.map(|algorithm| simulation.start_tcp_flow(source, destination, algorithm));
    simulation.run_for(Duration::from_secs(200)).unwrap();
    sockets.map(|socket| simulation.count_delivered_bytes(socket) as f64 * 8.0 / 200e6)
}

#[test]
fn reno_under_random_loss_follows_the_square_root_law() {
    for loss in [0.002_f64, 0.01] {
        let [rate] = measure_flows(&format!("loss={loss}"), [TcpAlgorithm::Reno]);
        let expected = 1448.0 * 8.0 / 0.08 * (1.5 / loss).sqrt() / 1e6;
        assert!((0.75..1.25).contains(&(rate / expected)), "{rate} Mbit/s at loss {loss}, expected {expected}");
    }
}

#[test]
fn cubic_flows_share_a_fifo_and_fill_a_policer() {
    let [first, second] = measure_flows("rate=5 queue=200", [TcpAlgorithm::Cubic; 2]);
    assert!(first + second > 4.6 && (0.5..2.0).contains(&(first / second)), "{first} and {second} Mbit/s");
    let rates = measure_flows("rate=5 queue=0 bucket=64000", [TcpAlgorithm::Cubic; 2]);
    assert!((4.6..4.85).contains(&(rates[0] + rates[1])), "{rates:?} Mbit/s");
}

/// Writes one record at each of `write_times`, during an outage that ends at `outage_end`. Returns when each is read.
fn measure_recovery(write_times: &[u64], outage_end: u64) -> Vec<u64> {
    let (mut simulation, source, destination) = create_hosts("loss=1");
    let socket = simulation.network.create_connection(&simulation.topology, source, destination, TcpAlgorithm::Reno);
    simulation.socket_states.extend([None, None]);
    let mut read_times = Vec::new();
    for time in 0..10_000 {
        if time == outage_end {
            simulation.set_link_config(LinkLocation::Pair(source, destination), Default::default());
        }
        if write_times.contains(&time) {
            simulation.network.send_segment(&mut simulation.clock, socket, Segment::Record(vec![0; 100]));
        }
        simulation.run_for(Duration::from_millis(1)).unwrap();
        read_times.extend(std::iter::from_fn(|| simulation.read_raw_record(socket.peer())).map(|_| time + 1));
    }
    read_times
}

#[test]
fn a_loss_blocks_later_records_until_it_is_retransmitted() {
    // The second packet's acknowledgement reveals the loss.
    assert_eq!(measure_recovery(&[0, 10], 5), [130, 130]);
    // The tail-loss probe follows after two RTTs, and its acknowledgement reveals the first loss.
    assert_eq!(measure_recovery(&[0, 10], 15), [292, 292]);
    // A lone packet waits for RTT + 200 ms.
    assert_eq!(measure_recovery(&[0], 5), [320]);
    // The probe at 280 ms, and timeouts at 560, 1,120, 2,240 and 4,480 ms.
    assert_eq!(measure_recovery(&[0], 2500), [4520]);
}
