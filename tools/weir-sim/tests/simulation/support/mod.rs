pub mod arbitrary;
mod expected_failure;
pub mod raw_client;
pub mod scripted_circuit;
pub mod scripted_clients;
pub mod scripted_path;

use std::time::Duration;

use weir_directory::Role;
use weir_proto::{
    endpoint::ReportKind,
    relay::Relay,
    wire::{BodyWriter, Item, Lane, Message, RunHeader, read_item},
};
use weir_sim::{AccessLink, Failure, HostId, Interceptor, Route, Simulation, StreamEnd, Topology};

// The fuzz targets include this module, and expect no failures.
#[allow(unused_imports)]
pub use self::expected_failure::{assert_failing_seeds, assert_failure_count};

pub type TestResult = Result<(), Failure>;

pub const fn seconds(count: u64) -> Duration {
    Duration::from_secs(count)
}

pub const fn millis(count: u64) -> Duration {
    Duration::from_millis(count)
}

pub fn encode_with_bytes(item: &impl serde::Serialize, bytes: &[u8]) -> Vec<u8> {
    let mut buffer = vec![0; 256 + bytes.len()];
    let mut writer = BodyWriter::new(&mut buffer);
    writer.write_item(item, bytes.len()).unwrap().copy_from_slice(bytes);
    let size = writer.finish();
    buffer[..size].to_vec()
}

/// The offsets that a scripted peer has reached in its channels.
#[derive(Default)]
pub struct ChannelOffsets([u64; Lane::ALL.len()]);

impl ChannelOffsets {
    pub fn is_unused(&self) -> bool {
        self.0 == [0; Lane::ALL.len()]
    }

    /// Returns a body with the next segment of the lane's channel.
    pub fn encode_segment(&mut self, lane: Lane, signals: &[u8]) -> Vec<u8> {
        let offset = self.0[lane as usize];
        self.0[lane as usize] += signals.len() as u64;
        encode_with_bytes(&Message::Segment { offset, needs_ack: false }, signals)
    }
}

/// One region, with one connector and one broadband client.
pub fn create_topology(relay_count: usize) -> Topology {
    let mut topology = Topology::default();
    topology.client_config.idle_circuit_timeout = seconds(3);
    for _ in 0..relay_count {
        topology.add_relay(0);
    }
    topology.add_connector(0, 0);
    topology.add_client(0, AccessLink::BROADBAND);
    topology
}

/// Like [`create_topology`], with `roaming_timeout = "5s"`.
pub fn create_strict_topology(relay_count: usize) -> Topology {
    let mut topology = create_topology(relay_count);
    topology.connector_config.roaming_timeout = Some(seconds(5));
    topology
}

/// Returns a network that has finished starting, and its first client.
pub fn start_simulation(topology: Topology, seed: u64) -> Result<(Simulation, HostId), Failure> {
    if let Some(level) = std::env::var("WEIR_SIM_LOG").ok().and_then(|level| level.parse().ok()) {
        weir_sim::print_trace(level);
    }
    let client = topology.select_hosts(Role::Client)[0];
    let mut simulation = Simulation::new(topology, seed);
    simulation.run_for(seconds(1))?;
    Ok((simulation, client))
}

#[track_caller]
pub fn run_until(
    simulation: &mut Simulation,
    timeout: Duration,
    mut is_done: impl FnMut(&Simulation) -> bool,
) -> TestResult {
    let deadline = simulation.now() + timeout;
    while !is_done(simulation) {
        assert!(simulation.now() < deadline, "the condition was not met within {timeout:?}");
        simulation.run_for(millis(2))?;
    }
    Ok(())
}

pub fn count_reports(end: &StreamEnd, kind: ReportKind) -> usize {
    end.select_reports(kind).count()
}

pub fn count_interruptions(simulation: &Simulation) -> usize {
    let ends = simulation.streams().iter().flat_map(|stream| stream.ends());
    ends.map(|end| count_reports(end, ReportKind::Interrupted)).sum()
}

/// Sums `measure` over the workers of all relays.
pub fn sum_over_relays(simulation: &Simulation, measure: impl Fn(&Relay) -> usize) -> usize {
    let relays = simulation.topology().select_hosts(Role::Relay);
    relays.into_iter().flat_map(|relay| simulation.get_relay_workers(relay)).map(measure).sum()
}

/// Splits runs into runs of one cell, and replaces each, header included, with the bytes that `rewrite` returns.
pub fn create_cell_interceptor(
    mut rewrite: impl FnMut(&Route, RunHeader, Vec<u8>) -> Vec<u8> + 'static,
) -> Interceptor {
    Box::new(move |route, record| {
        let (mut scratch, mut output) = (record.clone(), Vec::new());
        let mut rest = scratch.as_mut_slice();
        while !rest.is_empty() {
            let start = record.len() - rest.len();
            match read_item(&mut rest).expect("a node sends only valid items") {
                Item::Run(header, cells) => {
                    output.extend(cells.iter().flat_map(|cell| rewrite(route, header, header.encode_runs(&[*cell]))))
                }
                Item::Frame(_) => output.extend(&record[start..record.len() - rest.len()]),
            }
        }
        vec![output]
    })
}

/// Each adds about 50 bytes to the directory of clients.
pub fn add_sites(simulation: &mut Simulation, count: usize) -> TestResult {
    simulation.edit_directory(|contents| {
        (0..count).for_each(|index| contents.sites.insert(format!("site-{index:043}").parse().unwrap(), ()));
    })
}
