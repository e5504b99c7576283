//! The regions, relays and sites of `examples/jorvik.toml` go through a series of faults, and no stream may be lost.
//!
//! Paths of up to 400 ms leave time for little more than one circuit build before the streams' deadline.

use std::time::Duration;

use rand::{
    RngExt, SeedableRng,
    distr::{Distribution, weighted::WeightedIndex},
    rngs::StdRng,
};
use serde::Deserialize;
use weir_proto::endpoint::ReportKind;
use weir_sim::{AccessLink, Direction, Expectation, Failure, Fault, HostId, Simulation, Source, StreamPlan, Topology};

use crate::support::*;

const SITES_PER_CLIENT: usize = 2;
const CLIENTS_PER_PROBE: usize = 10;
const FAULT_DURATION: Duration = seconds(20);
const FAULT_SPACING: Duration = seconds(30);

#[derive(Deserialize)]
struct Deployment {
    regions: Vec<String>,
    rtt_ms: Vec<Vec<u64>>,
    host: Vec<HostGroup>,
}

#[derive(Deserialize, Default)]
#[serde(default)]
struct HostGroup {
    address: String,
    region: String,
    relays: usize,
    site: Option<String>,
    clients: usize,
}

impl HostGroup {
    fn count_hosts(&self) -> usize {
        let range = self.address.split_once('{').and_then(|(_, range)| range.trim_end_matches('}').split_once(".."));
        range.map_or(1, |(first, last)| last.parse::<usize>().unwrap() + 1 - first.parse::<usize>().unwrap())
    }
}

struct Network {
    simulation: Simulation,
    /// By region.
    relays: Vec<Vec<HostId>>,
}

impl Network {
    /// Returns once every client has its streams and their standby circuits.
    fn start(client_count: usize, seed: u64) -> Result<Self, Failure> {
        let deployment: Deployment = toml::from_str(include_str!("../../../../../examples/jorvik.toml")).unwrap();
        let (mut topology, rng) = (Topology::default(), &mut StdRng::seed_from_u64(seed));
        topology.connector_config.relay_count = 9;
        for (first, row) in deployment.rtt_ms.iter().enumerate() {
            row.iter().enumerate().for_each(|(second, &rtt)| topology.set_region_rtt(first, second, millis(rtt)));
        }
        let (mut relays, mut client_weights) = (vec![Vec::new(); deployment.regions.len()], Vec::new());
        let mut site_count = 0;
        for group in &deployment.host {
            let region = deployment.regions.iter().position(|name| *name == group.region).unwrap();
            relays[region].extend((0..group.relays * group.count_hosts()).map(|_| topology.add_relay(region)));
            client_weights.push((region, group.clients * group.count_hosts()));
            if group.site.is_some() {
                (0..2).for_each(|_| _ = topology.add_connector(region, site_count));
                site_count += 1;
            }
        }
        let groups = WeightedIndex::new(client_weights.iter().map(|it| it.1)).unwrap();
        let mut add_client = |_| {
            let access = AccessLink::new(50_000_000, millis(rng.random_range(0..60)));
            topology.add_client(client_weights[groups.sample(rng)].0, access)
        };
        let clients: Vec<_> = (0..client_count).map(&mut add_client).collect();
        let (mut simulation, _) = start_simulation(topology, seed)?;
        // Several relays fail at once, so this test counts the lost streams itself.
        (simulation.expectation, simulation.steps_per_conservation_check) = (Expectation::Safety, 1000);
        let sites = WeightedIndex::new((1..=site_count).map(|rank| 1.0 / rank as f64)).unwrap();
        for (index, &client) in clients.iter().enumerate().flat_map(|it| [it; SITES_PER_CLIENT]) {
            let mut plan = match index % CLIENTS_PER_PROBE {
                0 => StreamPlan::keystrokes(client, sites.sample(rng), seconds(1), 3600),
                _ => StreamPlan::new(client, sites.sample(rng), Source::Bytes(100), Source::Echo),
            };
            (plan.client.closes_after_eof, plan.start_delay) = (true, seconds(10).mul_f64(rng.random()) + seconds(5));
            simulation.add_stream(plan);
        }
        simulation.run_for(seconds(40))?;
        Ok(Self { simulation, relays })
    }

    fn count_lost_streams(&self) -> usize {
        self.simulation.streams().iter().filter(|stream| stream.ends().any(|end| end.is_closed())).count()
    }

    fn cut_region(&mut self, region: usize) -> TestResult {
        let relays = self.relays[region].clone();
        self.fail_relays(&format!("region {region}"), &relays, |relay| Fault::Cut(relay, Direction::Both))
    }

    /// Prints the times from the fault to the streams' resumption at their clients.
    fn fail_relays(&mut self, name: &str, relays: &[HostId], create_fault: fn(HostId) -> Fault) -> TestResult {
        let (failed_at, lost_count) = (self.simulation.now(), self.count_lost_streams());
        for &relay in relays {
            self.simulation.inject_fault(create_fault(relay))?;
            self.simulation.schedule_fault(FAULT_DURATION, Fault::Recover(relay));
        }
        self.simulation.run_for(FAULT_SPACING)?;
        let ends = self.simulation.streams().iter().filter_map(|stream| stream.client.as_ref());
        let reports = ends.flat_map(|end| end.select_reports(ReportKind::Resumed).find(|it| it.0 >= failed_at));
        let mut delays: Vec<_> = reports.map(|(time, _)| *time - failed_at).collect();
        delays.sort_unstable();
        assert!(!delays.is_empty(), "{name} interrupted no stream");
        let quantiles = [500, 990, 999, 1000].map(|permille| delays[(delays.len() - 1) * permille / 1000]);
        let lost_count = self.count_lost_streams() - lost_count;
        println!("{name}: {lost_count} lost, {} resumed, p50, p99, p99.9, maximum {quantiles:.2?}", delays.len());
        Ok(())
    }
}

#[test]
fn no_stream_is_lost_with_the_busiest_sites_region() -> TestResult {
    let mut network = Network::start(150, 1)?;
    network.cut_region(0)?;
    assert_eq!(network.count_lost_streams(), 0);
    Ok(())
}
