//! A full relay keeps the memory that its admitted links and circuits need.

use std::time::Duration;

use weir_directory::{IdentityOverride, Role, Scope, encode};
use weir_proto::{
    relay::Relay,
    wire::{Frame, Gossip, Reason},
};
use weir_sim::{AccessLink, Expectation, Failure, Fault, HostId, Simulation, StreamPlan};

use crate::support::{raw_client::RawClient, *};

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

/// Each adds about 50 bytes to the directory.
fn add_revocations(simulation: &mut Simulation, count: usize) -> TestResult {
    simulation.edit_directory(|contents| {
        for index in 0..count {
            let name = format!("firstname.lastname{count}-{index}@jorvik.example.com").parse().unwrap();
            contents.identities.insert(name, IdentityOverride { minimum_generation: 2, groups: None });
        }
    })
}

fn wait_for_directory(simulation: &mut Simulation, timeout: Duration) -> TestResult {
    let version = simulation.enrollment().directory.version();
    let is_behind = |relay: &Relay| {
        !relay.shared().is_synchronized() || relay.shared().get_directory().is_none_or(|it| it.version() < version)
    };
    run_until(simulation, timeout, |it| sum_over_relays(it, |relay| is_behind(relay).into()) == 0)
}

#[test]
fn updates_of_any_size_pass_full_relays_and_close_no_link() -> TestResult {
    let (mut simulation, _) = start_full_relays()?;
    for count in [2000, 10_000, LIMIT / 40] {
        add_revocations(&mut simulation, count)?;
        wait_for_directory(&mut simulation, seconds(1))?;
        simulation.run_for(seconds(3))?;
        assert_eq!(count_interruptions(&simulation), 0, "count = {count}");
    }
    Ok(())
}

#[test]
fn a_restarted_relay_catches_up_on_an_update_beyond_its_limit() -> TestResult {
    let mut topology = create_topology(6);
    topology.relay_config.total_buffer_limit = LIMIT;
    let relay = topology.select_hosts(Role::Relay)[5];
    let (mut simulation, _) = start_simulation(topology, 1)?;
    simulation.inject_fault(Fault::Crash(relay))?;
    add_revocations(&mut simulation, LIMIT / 40)?;
    wait_for_directory(&mut simulation, seconds(1))?;
    simulation.inject_fault(Fault::Recover(relay))?;
    wait_for_directory(&mut simulation, seconds(2))
}

/// The first sender stops in the middle of its update, so the copies of the others find no memory.
#[test]
fn a_discarded_update_is_requested_again() -> TestResult {
    let mut topology = create_topology(3);
    topology.relay_config.total_buffer_limit = LIMIT;
    let [_, other, _] = topology.select_hosts(Role::Relay)[..] else { unreachable!() };
    let raw_host = topology.add_relay(0);
    let (mut simulation, _) = start_simulation(topology, 1)?;
    simulation.inject_fault(Fault::Crash(raw_host))?;
    let (enrollment, mut contents) = (simulation.enrollment(), simulation.enrollment().directory.contents().clone());
    (0..LIMIT / 50).for_each(|index| contents.sites.insert(format!("site-{index:045}").parse().unwrap(), ()));
    let head = enrollment.directory.head();
    let directory = enrollment.authority.sign_directory(contents, 2, head.issued_at, head.expires_at);
    let update = directory.create_update(0, Scope::Full);
    let mut peer = RawClient::connect_as_host(&mut simulation, raw_host);
    for fragment in encode(&Gossip { update: Some(update.clone()), ..Gossip::default() }).chunks(16_000) {
        peer.send_frame(&mut simulation, &Frame::Gossip { is_last: false, fragment });
    }
    (0..10).for_each(|_| peer.await_replies(&mut simulation));
    assert_eq!(peer.close_reason, None);
    simulation.get_relay_workers(other).next().unwrap().shared().apply_update(update).unwrap();
    let count_behind =
        |it: &Simulation| sum_over_relays(it, |relay| (relay.shared().get_directory().unwrap().version() < 2).into());
    simulation.run_for(seconds(2))?;
    assert_eq!(count_behind(&simulation), 1);
    simulation.close_raw_socket(peer.socket);
    run_until(&mut simulation, seconds(2), |it| count_behind(it) == 0)
}

#[test]
fn links_without_circuits_leave_memory_for_their_circuits() -> TestResult {
    let mut topology = create_topology(3);
    topology.relay_config.total_buffer_limit = 1 << 20;
    let hosts: Vec<_> = (0..200).map(|_| topology.add_client(0, AccessLink::BROADBAND)).collect();
    let (mut simulation, client) = start_simulation(topology, 1)?;
    simulation.expectation = Expectation::Safety;
    hosts.iter().try_for_each(|&host| simulation.inject_fault(Fault::Crash(host)))?;
    simulation.run_for(seconds(5))?;
    let peers: Vec<_> = hosts.iter().map(|&host| RawClient::connect_as_host(&mut simulation, host)).collect();
    assert!(peers.iter().any(|peer| peer.close_reason.is_some()));
    for isolation_key in 0..20 {
        simulation.add_stream(StreamPlan { isolation_key, ..StreamPlan::download(client, 0, 1) });
    }
    run_until(&mut simulation, seconds(2), |it| it.streams().iter().all(|stream| stream.is_complete()))
}
