//! Many clients fill one port. Each gets an equal share, the queue stays short, and nothing looks like a failure.

use std::time::Duration;

use rand::{RngExt, SeedableRng, rngs::StdRng};
use weir_directory::Role;
use weir_sim::{
    AccessLink, Expectation, Failure, HostId, LinkConfig, LinkLocation, Simulation, StreamPlan, TcpAlgorithm, Topology,
};

use crate::{credit::count_read_bytes, support::*};

const MEASURED_TIME: Duration = seconds(20);

#[derive(Debug)]
struct Shares {
    /// The slowest transfer over the mean.
    fairness: f64,
    /// Payload, and all IP bytes, over the capacity.
    goodput: f64,
    utilization: f64,
    keystroke_p99: Duration,
    interruption_count: usize,
    move_count: u64,
}

/// The connector has two workers and 24 links.
fn create_site(client_count: usize) -> Topology {
    let mut topology = Topology::default();
    (topology.relay_config.worker_count, topology.connector_config.worker_count) = (4, 2);
    (0..6).for_each(|_| _ = topology.add_relay(0));
    topology.add_connector(0, 0);
    (0..client_count).for_each(|_| _ = topology.add_client(0, AccessLink::new(200_000_000, millis(50))));
    topology
}

/// Every client types, and then all start a transfer at once. `location` is the port that they fill.
fn measure_shares(simulation: &mut Simulation, is_upload: bool, location: LinkLocation) -> Result<Shares, Failure> {
    (simulation.expectation, simulation.steps_per_conservation_check) = (Expectation::Safety, 100_000);
    let clients = simulation.topology().select_hosts(Role::Client);
    simulation.run_for(seconds(3))?;
    let start_typing = |(index, &client): (u32, &HostId)| {
        let plan = StreamPlan::keystrokes(client, 0, millis(500), 1000);
        simulation.add_stream(StreamPlan { start_delay: millis(37) * index, ..plan })
    };
    let keystrokes: Vec<_> = (0..).zip(&clients).map(start_typing).collect();
    simulation.run_for(seconds(6))?;
    let plan = if is_upload { StreamPlan::upload } else { StreamPlan::download };
    let transfers: Vec<_> = clients.iter().map(|&client| simulation.add_stream(plan(client, 0, 1 << 40))).collect();
    // A session whose first rate falls as the others start may move once, and repeat its window.
    simulation.run_for(seconds(20))?;

    keystrokes.iter().for_each(|&handle| simulation.reset_latencies(handle));
    let read_counts = |it: &Simulation| transfers.iter().map(|&handle| count_read_bytes(it, &[handle])).collect();
    let (start_counts, start_statistics): (Vec<u64>, _) =
        (read_counts(simulation), simulation.get_link_statistics(location));
    let capacity = simulation.compute_link_capacity(location, MEASURED_TIME);
    simulation.run_for(MEASURED_TIME)?;
    let end_counts: Vec<u64> = read_counts(simulation);
    let counts = end_counts.iter().zip(&start_counts).map(|(end, start)| (end - start) as f64);
    let mut latencies = simulation.get_stream(keystrokes[0]).latency_micros.clone();
    keystrokes[1..].iter().for_each(|&handle| latencies += &simulation.get_stream(handle).latency_micros);
    Ok(Shares {
        goodput: counts.clone().sum::<f64>() / capacity,
        fairness: counts.clone().fold(f64::INFINITY, f64::min) * clients.len() as f64 / counts.sum::<f64>(),
        utilization: (simulation.get_link_statistics(location).byte_count - start_statistics.byte_count) as f64
            / capacity,
        keystroke_p99: Duration::from_micros(latencies.value_at_quantile(0.99)),
        interruption_count: count_interruptions(simulation),
        move_count: (clients.iter().filter_map(|&client| simulation.get_client(client)))
            .flat_map(|client| client.collect_subflow_statistics().move_counts.into_values())
            .sum(),
    })
}

fn measure_site(link: &str, is_upload: bool, seed: u64) -> Result<Shares, Failure> {
    let (mut simulation, _) = start_simulation(create_site(30), seed)?;
    let connector = simulation.topology().select_hosts(Role::Connector)[0];
    simulation.update_port(connector, |_| link.parse().unwrap());
    let location = if is_upload { LinkLocation::Downlink(connector) } else { LinkLocation::Uplink(connector) };
    measure_shares(&mut simulation, is_upload, location)
}

#[test]
fn clients_get_equal_shares_of_a_sites_port_in_both_directions() -> TestResult {
    for (seed, is_upload) in [(1, false), (2, true)] {
        let shares = measure_site("rate=10 delay=5 queue=200", is_upload, seed)?;
        assert!(shares.fairness > 0.9 && shares.utilization > 0.9 && shares.interruption_count == 0, "{shares:?}");
        // The path's RTT is about 70 ms.
        assert!(shares.keystroke_p99 < millis(130), "{shares:?}");
    }
    Ok(())
}

#[test]
fn downloads_that_fill_a_slow_site_interrupt_no_stream() -> TestResult {
    for seed in 1..=3 {
        let shares = measure_site("rate=2 delay=5 queue=200", false, seed)?;
        assert!(shares.fairness > 0.8 && shares.utilization > 0.85 && shares.interruption_count == 0, "{shares:?}");
    }
    Ok(())
}

/// Starts `connector_count` replicas behind one `link`. Returns the direction of it that transfers fill.
fn start_site(
    mut topology: Topology,
    connector_count: usize,
    link: LinkConfig,
    is_upload: bool,
    seed: u64,
) -> (Simulation, LinkLocation) {
    (1..connector_count).for_each(|_| _ = topology.add_connector(0, 0));
    let connectors = topology.select_hosts(Role::Connector);
    let mut simulation = Simulation::new(topology, seed);
    simulation.update_port(connectors[0], |_| link);
    simulation.share_port(connectors[0], &connectors);
    (simulation, if is_upload { LinkLocation::Downlink(connectors[0]) } else { LinkLocation::Uplink(connectors[0]) })
}

/// Returns the longest queueing delay of the next 20 s, sampled ten times a second.
fn measure_longest_queue(simulation: &mut Simulation, location: LinkLocation) -> Result<Duration, Failure> {
    (0..200).try_fold(Duration::ZERO, |longest, _| {
        simulation.run_for(millis(100))?;
        Ok(longest.max(simulation.get_queue_delay(location)))
    })
}

#[test]
fn a_sites_queue_is_short_10_seconds_after_another_programs_transfer() -> TestResult {
    for seed in 0..8 {
        let (mut rng, is_upload) = (StdRng::seed_from_u64(seed), seed % 2 == 1);
        let link = LinkConfig::default().with_rate_mbit(rng.random_range(1.0..4.0)).with_delay(millis(15));
        let link = link.with_queue_time(millis(rng.random_range(1000..3300)));
        let mut topology = create_site(rng.random_range(4..10));
        (topology.relay_config.worker_count, topology.max_queue_delay) = (8, seconds(4));
        let [connector, relay] = [Role::Connector, Role::Relay].map(|role| topology.select_hosts(role)[0]);
        let (mut simulation, location) = start_site(topology, 1, link, is_upload, seed);
        let before = measure_shares(&mut simulation, is_upload, location)?;
        assert!(before.interruption_count == 0, "seed {seed}: {before:?}");
        let (source, destination) = if is_upload { (relay, connector) } else { (connector, relay) };
        let competitor = simulation.start_tcp_flow(source, destination, TcpAlgorithm::Cubic);
        simulation.run_for(millis(rng.random_range(10_000..25_000)))?;
        simulation.black_hole_connection(competitor);
        simulation.run_for(seconds(10))?;
        let interruption_count = count_interruptions(&simulation);
        let longest = measure_longest_queue(&mut simulation, location)?;
        assert!(longest < millis(500), "seed {seed}: the queue reached {longest:?} on {link}");
        assert_eq!(count_interruptions(&simulation), interruption_count, "seed {seed}");
    }
    Ok(())
}

#[test]
fn a_sites_queue_is_short_10_seconds_after_its_route_has_become_longer() -> TestResult {
    for (seed, delay_ms) in (0..).zip([90, 130, 170, 220]) {
        let link: LinkConfig = "rate=5 delay=12 queue=200".parse().unwrap();
        let (mut simulation, location) = start_site(create_site(6), 1, link, seed % 2 == 1, seed);
        measure_shares(&mut simulation, seed % 2 == 1, location)?;
        let connector = simulation.topology().select_hosts(Role::Connector)[0];
        simulation.update_port(connector, |_| link.with_delay(millis(delay_ms)));
        simulation.run_for(seconds(10))?;
        let longest = measure_longest_queue(&mut simulation, location)?;
        assert!(longest < millis(150), "the queue reached {longest:?} with delay_ms = {delay_ms}");
    }
    Ok(())
}

#[test]
fn heartbeats_and_downloads_do_not_fill_the_long_queue_of_a_narrow_site() -> TestResult {
    for seed in 0..6 {
        let mut topology = create_site(6);
        (topology.relay_config.worker_count, topology.max_queue_delay) = (8, seconds(4));
        let link = "rate=0.512 delay=15 queue=3000".parse().unwrap();
        let (mut simulation, location) = start_site(topology, 1, link, false, seed);
        let shares = measure_shares(&mut simulation, false, location)?;
        assert!(shares.keystroke_p99 < millis(800) && shares.interruption_count == 0, "seed {seed}: {shares:?}");
    }
    Ok(())
}

#[test]
fn clients_get_equal_shares_of_a_sites_policer() -> TestResult {
    for seed in 0..6 {
        let (mut rng, is_upload) = (StdRng::seed_from_u64(seed), seed % 2 == 1);
        let link = LinkConfig::default().with_rate_mbit(rng.random_range(4.0..12.0));
        let link = link.with_policer(rng.random_range(30_000..300_000)).with_delay(millis(rng.random_range(5..30)));
        let (mut simulation, location) = start_site(create_site(8), 1, link, is_upload, seed);
        let shares = measure_shares(&mut simulation, is_upload, location)?;
        assert!(shares.fairness > 0.8 && shares.goodput > 0.7, "seed {seed}: {shares:?} on {link}");
    }
    Ok(())
}

#[test]
fn random_loss_at_a_site_is_not_taken_for_a_policer() -> TestResult {
    for (seed, loss) in (0..).zip([0.005, 0.01, 0.02, 0.03]) {
        let link = "rate=8 delay=20 queue=200".parse::<LinkConfig>().unwrap().with_loss(loss);
        let (mut simulation, location) = start_site(create_site(8), 1, link, seed % 2 == 1, seed);
        let shares = measure_shares(&mut simulation, seed % 2 == 1, location)?;
        assert!(shares.utilization > 0.85, "loss {loss}: {shares:?}");
    }
    Ok(())
}

#[test]
fn clients_of_replicas_behind_one_link_get_equal_shares() -> TestResult {
    for seed in 0..6 {
        let (mut rng, is_upload) = (StdRng::seed_from_u64(seed), seed % 2 == 1);
        let link = LinkConfig::default().with_rate_mbit(rng.random_range(5.0..12.0)).with_queue_time(millis(200));
        let (mut simulation, location) = start_site(create_site(13), 2, link.with_delay(millis(10)), is_upload, seed);
        let shares = measure_shares(&mut simulation, is_upload, location)?;
        assert!(shares.fairness > 0.75 && shares.utilization > 0.9, "seed {seed}: {shares:?} on {link}");
    }
    Ok(())
}

#[test]
fn jitter_at_a_site_is_not_taken_for_a_queue() -> TestResult {
    let shares = measure_site("rate=20 delay=5 jitter=60 queue=200", false, 1)?;
    assert!(shares.fairness > 0.8 && shares.utilization > 0.8, "{shares:?}");
    Ok(())
}

#[test]
fn a_slow_relay_does_not_limit_the_port_of_its_connector() -> TestResult {
    let (mut simulation, _) = start_simulation(create_site(12), 1)?;
    let [connector, relay] = [Role::Connector, Role::Relay].map(|role| simulation.topology().select_hosts(role)[0]);
    simulation.update_port(connector, |_| "rate=20 delay=5 queue=200".parse().unwrap());
    simulation.set_link_config(LinkLocation::Pair(connector, relay), "rate=1 queue=200".parse().unwrap());
    let shares = measure_shares(&mut simulation, false, LinkLocation::Uplink(connector))?;
    assert!(shares.utilization > 0.9, "{shares:?}");
    let [outbound, inbound] = simulation.get_connector(connector).unwrap().get_port_estimates();
    assert!((2_000_000..2_500_000).contains(&outbound.delivered_bytes_per_second), "{outbound:?}");
    assert!(outbound.share_bytes_per_second.is_some() && inbound.share_bytes_per_second.is_none(), "{inbound:?}");
    Ok(())
}

#[test]
fn many_uploaders_on_small_relays_interrupt_no_stream() -> TestResult {
    let mut topology = create_topology(3);
    topology.relay_config.total_buffer_limit = 4 << 20;
    let clients = [(); 300].map(|()| topology.add_client(0, AccessLink::BROADBAND));
    let connector = topology.select_hosts(Role::Connector)[0];
    (1..=3).try_for_each(|seed| {
        let (mut simulation, _) = start_simulation(topology.clone(), seed)?;
        simulation.steps_per_conservation_check = 10_000;
        simulation.update_port(connector, |link| link.with_rate_mbit(10.0).with_queue_time(millis(20)));
        clients.iter().for_each(|&client| _ = simulation.add_stream(StreamPlan::upload(client, 0, 1 << 30)));
        simulation.run_for(seconds(30))
    })
}

fn measure_router(link: &str, client_count: usize, is_upload: bool, seed: u64) -> Result<Shares, Failure> {
    let (mut simulation, gateway) = start_simulation(create_site(client_count), seed)?;
    simulation.update_port(gateway, |_| link.parse().unwrap());
    simulation.share_port(gateway, &simulation.topology().select_hosts(Role::Client));
    let location = if is_upload { LinkLocation::Uplink(gateway) } else { LinkLocation::Downlink(gateway) };
    measure_shares(&mut simulation, is_upload, location)
}

#[test]
fn downloads_behind_one_router_use_most_of_its_rate() -> TestResult {
    let runs = (1..=16).map(|seed| measure_router("rate=2 delay=5 queue=200", 20, false, seed));
    let runs = runs.collect::<Result<Vec<_>, _>>()?;
    // Each client whose first flight keeps it silent counts four times. One seed has anything from 0 to 36.
    let interruption_count: usize = runs.iter().map(|shares| shares.interruption_count).sum();
    let goodput = runs.iter().map(|shares| shares.goodput).sum::<f64>() / runs.len() as f64;
    assert!(runs.iter().all(|shares| shares.goodput > 0.4), "{runs:?}");
    assert!(interruption_count <= 8 * runs.len() && goodput > 0.65, "{runs:?}");
    Ok(())
}

/// `journal/continuous-integration.md` derives the limit of this open bug.
#[test]
fn uploads_behind_one_router_use_most_of_its_rate_and_lose_few_keystrokes() {
    assert_failure_count(0..30, 15, "Shares", |seed| {
        let shares = measure_router("rate=2 delay=5 queue=200", 20, true, seed)?;
        let Shares { goodput, keystroke_p99, .. } = shares;
        assert!(goodput > 0.5 && keystroke_p99 < seconds(1), "goodput = {goodput}, keystroke_p99 = {keystroke_p99:?}");
        assert!(shares.goodput > 0.6 && shares.keystroke_p99 < millis(500), "{shares:?}");
        Ok(())
    });
}

#[test]
fn clients_behind_one_router_do_not_fill_a_long_queue() -> TestResult {
    for (seed, (rate, client_count)) in (0..).zip([(3, 16), (8, 30), (12, 60), (5, 10)]) {
        let shares = measure_router(&format!("rate={rate} delay=10 queue=4000"), client_count, false, seed)?;
        assert!(shares.keystroke_p99 < millis(2500) && shares.interruption_count == 0, "{rate} Mbit/s: {shares:?}");
        assert!(shares.utilization > 0.9, "{rate} Mbit/s: {shares:?}");
    }
    Ok(())
}

#[test]
fn clients_that_tcp_has_outlasted_keep_competing_with_it() -> TestResult {
    let mut goodputs = Vec::new();
    for seed in 0..4 {
        let (mut simulation, gateway) = start_simulation(create_site(5), seed)?;
        (simulation.expectation, simulation.steps_per_conservation_check) = (Expectation::Safety, 100_000);
        let [clients, relays] = [Role::Client, Role::Relay].map(|role| simulation.topology().select_hosts(role));
        simulation.update_port(gateway, |_| "rate=3 delay=15 queue=500".parse().unwrap());
        simulation.share_port(gateway, &clients);
        let uploads: Vec<_> =
            clients.iter().map(|&it| simulation.add_stream(StreamPlan::upload(it, 0, 1 << 40))).collect();
        simulation.run_for(seconds(10))?;
        simulation.start_tcp_flow(gateway, relays[0], TcpAlgorithm::Cubic);
        simulation.run_for(seconds(15))?;
        let start_count = count_read_bytes(&simulation, &uploads);
        let capacity = simulation.compute_link_capacity(LinkLocation::Uplink(gateway), seconds(55));
        simulation.run_for(seconds(55))?;
        goodputs.push((count_read_bytes(&simulation, &uploads) - start_count) as f64 / capacity);
    }
    assert!(goodputs.iter().sum::<f64>() / goodputs.len() as f64 > 0.42, "{goodputs:?}");
    Ok(())
}

#[test]
fn copies_end_with_the_overflow_that_started_them() -> TestResult {
    let shares = measure_site("rate=2 delay=5 queue=200", false, 1)?;
    assert!(shares.goodput > 0.55, "{shares:?}");
    Ok(())
}

#[test]
fn uploads_at_a_small_share_of_a_site_do_not_move() -> TestResult {
    let shares = measure_site("rate=2 delay=5 queue=200", true, 1)?;
    assert!(shares.move_count < 15 && shares.interruption_count == 0, "{shares:?}");
    Ok(())
}

/// Open bugs. Each test is expected to fail.
mod known_issues {
    use super::*;

    #[test]
    #[should_panic(expected = "the clients held a queue")]
    fn clients_behind_one_router_keep_a_long_queue_short() {
        for seed in 0..4 {
            let shares = measure_router("rate=8 delay=10 queue=4000", 30, false, seed).unwrap();
            assert!(shares.keystroke_p99 < millis(500), "the clients held a queue: {shares:?}");
        }
    }

    #[test]
    #[should_panic(expected = "streams were interrupted")]
    fn clients_behind_one_router_do_not_interrupt_each_other() {
        let measure = |is_upload| measure_router("rate=2 delay=5 queue=200", 20, is_upload, 1).unwrap();
        for shares in [false, true].into_iter().map(measure) {
            assert!(shares.interruption_count == 0, "streams were interrupted: {shares:?}");
        }
    }

    #[test]
    #[should_panic(expected = "streams were interrupted")]
    fn clients_behind_a_router_with_a_short_queue_do_not_interrupt_each_other() {
        let shares = measure_router("rate=2 delay=5 queue=60", 20, false, 1).unwrap();
        assert!(shares.interruption_count == 0, "streams were interrupted: {shares:?}");
    }

    /// See `journal/confirmed-competition.md`.
    #[test]
    #[should_panic(expected = "the shares are unequal")]
    fn the_slowest_of_twenty_downloads_behind_one_router_gets_half_of_the_mean() {
        let measure = |seed| measure_router("rate=5 delay=10 queue=200", 20, false, seed).unwrap().fairness;
        let fairness = (0..6).map(measure).sum::<f64>() / 6.0;
        assert!(fairness > 0.15, "fairness = {fairness} is below its bound");
        assert!(fairness > 0.5, "the shares are unequal: fairness = {fairness}");
    }

    /// About a third of the seeds fail. See `journal/bugs/links-7.md`.
    #[test]
    fn clients_of_three_replicas_behind_a_slow_link_usually_get_equal_shares() {
        assert_failure_count(0..16, 12, "the shares are unequal", |seed| {
            let (link, is_upload) = ("rate=3 delay=10 queue=200".parse().unwrap(), seed % 2 == 1);
            let (mut simulation, location) = start_site(create_site(9), 3, link, is_upload, seed);
            let shares = measure_shares(&mut simulation, is_upload, location)?;
            assert!(shares.fairness > 0.75, "the shares are unequal: {shares:?}");
            Ok(())
        });
    }
}
