//! Nothing that one relay says ends a session that has another path, or keeps a revoked client's streams open.

use std::collections::BTreeSet;

use weir_directory::{AdmissionError, Name};
use weir_proto::wire::{Notice, Outcome, Reason, Teardown, Violation};
use weir_sim::{Direction, Expectation, Failure, Fault, StreamHandle, StreamPlan};

use super::*;

#[rustfmt::skip]
const REASONS: [Reason; 21] = {
    use Reason::*;
    [
        Unknown, Finished, RelayLinkLost, ClientLinkLost, ClientLinkSilent, ConnectorLinkLost, RelayUnreachable,
        ConnectorNotAttached, InvalidNextHop, BufferLimit, Busy, Draining, IdentityLimit, IntegrityFailure, Timeout,
        SiteOffline, StreamUnknown, Protocol(Violation::InvalidOffset), Refused(AdmissionError::Expired),
        Refused(AdmissionError::Revoked), Refused(AdmissionError::UnsupportedVersion),
    ]
};

/// Starts 20 s of keystrokes, and runs until the session has its subflows.
fn start_keystrokes(relay_count: usize, seed: u64) -> Result<(Simulation, StreamHandle), Failure> {
    let (mut simulation, client) = start_simulation(create_topology(relay_count), seed)?;
    (simulation.expectation, simulation.has_forged_cells) = (Expectation::Safety, true);
    let handle = simulation.add_stream(StreamPlan::keystrokes(client, 0, millis(500), 40));
    simulation.run_for(seconds(2))?;
    Ok((simulation, handle))
}

/// Makes `relay` send a `Destroy` in place of the cells of its next `count` circuits, counting each direction.
/// Cells to `spared` pass, so that the teardown reaches the other side first.
fn destroy_circuits(
    simulation: &mut Simulation,
    [relay, spared]: [HostId; 2],
    count: usize,
    mut create_teardown: impl FnMut() -> Teardown + 'static,
) {
    let mut destroyed = BTreeSet::new();
    simulation.interceptor = Some(create_item_interceptor(move |route, item| {
        let Item::Run(header, _) = item else { return None };
        let key = (route.source, route.destination, header.circuit);
        if destroyed.contains(&key) {
            return Some(Vec::new());
        }
        (route.source == relay && route.destination != spared && destroyed.len() < count && destroyed.insert(key))
            .then(|| Frame::Destroy { teardown: create_teardown(), circuits: vec![header.circuit] }.encode_record())
    }));
}

fn list_node_names(simulation: &Simulation) -> Vec<Name> {
    let hosts = [Role::Connector, Role::Relay].into_iter().flat_map(|role| simulation.topology().select_hosts(role));
    hosts.map(|host| simulation.topology().get_name(host).clone()).collect()
}

#[test]
fn no_teardown_from_one_relay_ends_a_session_that_has_another_path() -> TestResult {
    for (seed, reason) in (0..).zip(REASONS) {
        let hops = (1..4usize).flat_map(|hop_index| [[hop_index, hop_index - 1], [hop_index, hop_index + 1]]);
        for (indexes, forges_names) in hops.flat_map(|it| [(it, false), (it, true)]) {
            let (mut simulation, handle) = start_keystrokes(6, seed)?;
            let path =
                [&[get_first_host(&simulation, Role::Client)], &simulation.get_path(handle).unwrap()[..]].concat();
            let hosts = indexes.map(|index| path[index]);
            let own_name = simulation.topology().get_name(hosts[0]).clone();
            let mut names =
                if forges_names { list_node_names(&simulation) } else { vec![own_name] }.into_iter().cycle();
            destroy_circuits(&mut simulation, hosts, usize::MAX, move || {
                let (reporter, neighbor) = (names.next(), names.next().filter(|_| forges_names));
                Teardown { reason, reporter, neighbor, silence_ms: u32::MAX, retry_after_ms: u32::MAX }
            });
            simulation.run_until_closed(seconds(5))?;
            let (stream, case) = (simulation.get_stream(handle), (reason, indexes, forges_names));
            assert!(count_interruptions(&simulation) > 0, "{case:?}: no break was reported");
            assert!(stream.is_complete() && stream.latency_micros.max() < 500_000, "{case:?}: {stream:?}");
        }
    }
    Ok(())
}

#[test]
fn no_notice_from_one_relay_ends_a_session() -> TestResult {
    let create_notices = |hop_index| [Notice::Draining { hop_index }, Notice::Overloaded { hop_index }];
    for notice in (0..5).flat_map(create_notices).chain([Notice::ClientSilent]) {
        for hop_index in 0..3 {
            let (mut simulation, handle) = start_keystrokes(6, 1)?;
            let relay = simulation.get_path(handle).unwrap()[hop_index];
            simulation.interceptor = Some(create_cell_interceptor(move |route, header, run| {
                let circuit = header.circuit;
                if route.source == relay {
                    [run, Frame::Notice { circuit, notice }.encode_record()].concat()
                } else {
                    run
                }
            }));
            simulation.run_until_closed(seconds(5))?;
            assert!(simulation.get_stream(handle).is_complete(), "{notice:?} from hop {hop_index}");
        }
    }
    Ok(())
}

#[test]
fn an_earlier_teardown_does_not_shorten_the_roaming_timeout() -> TestResult {
    let mut failures = Vec::new();
    for (reason, reporter_index, delay_ms) in
        REASONS.into_iter().flat_map(|it| [(it, 1, 10_000), (it, 3, 10_000), (it, 1, 600), (it, 3, 600)])
    {
        let (mut simulation, handle) = start_keystrokes(6, 1)?;
        let (client, path) = (get_first_host(&simulation, Role::Client), simulation.get_path(handle).unwrap());
        let teardown = Teardown::reported_by(reason, simulation.topology().get_name(path[reporter_index]));
        destroy_circuits(&mut simulation, [path[1], path[2]], 1, move || teardown.clone());
        simulation.schedule_fault(millis(delay_ms), Fault::Cut(client, Direction::Both));
        simulation.schedule_fault(millis(delay_ms + 20_000), Fault::Recover(client));
        simulation.run_until_closed(seconds(40))?;
        let stream = simulation.get_stream(handle);
        assert_eq!(stream.client.as_ref().unwrap().reports[0].1.cause.as_ref().unwrap().reason, reason);
        failures.extend((!stream.is_complete()).then_some((reason, reporter_index, delay_ms)));
    }
    assert_eq!(failures, []);
    Ok(())
}

#[test]
fn a_revoked_client_resets_its_streams_although_one_relay_admits_it() -> TestResult {
    let mut failures = Vec::new();
    for (relay_count, seed) in [3, 4, 6].into_iter().flat_map(|count| (0..20).map(move |seed| (count, seed))) {
        let (mut simulation, handle) = start_keystrokes(relay_count, seed)?;
        let client = get_first_host(&simulation, Role::Client);
        let stale_relay = simulation.topology().select_hosts(Role::Relay)[relay_count - 1];
        simulation.interceptor = Some(create_item_interceptor(move |route, item| {
            let is_directory_source = route.destination == stale_relay && route.source != client;
            (is_directory_source && matches!(item, Item::Frame(Frame::Gossip { .. }))).then(Vec::new)
        }));
        simulation.inject_fault(Fault::Revoke(client))?;
        simulation.run_for(seconds(2))?;
        let get_version = |relay: &weir_proto::relay::Relay| relay.shared().get_directory().unwrap().version();
        assert!(simulation.get_relay_workers(stale_relay).map(get_version).eq([1]));
        let outcomes: Vec<_> = simulation.get_stream(handle).ends().map(|end| end.outcome).collect();
        let expected = Some(Outcome::Reset(Reason::Refused(AdmissionError::Revoked)));
        failures.extend((outcomes != [expected; 2]).then_some((relay_count, seed, outcomes)));
    }
    assert_eq!(failures, []);
    Ok(())
}

#[test]
fn a_session_leaves_a_relay_that_reports_overload() -> TestResult {
    for hop_index in 0..3 {
        let (mut simulation, handle) = start_keystrokes(6, 1)?;
        let relay = simulation.get_path(handle).unwrap()[usize::from(hop_index)];
        let (mut is_sent, source) = (false, simulation.get_path(handle).unwrap()[0]);
        let client = get_first_host(&simulation, Role::Client);
        simulation.interceptor = Some(create_cell_interceptor(move |route, header, run| {
            if (route.source, route.destination) != (source, client) || std::mem::replace(&mut is_sent, true) {
                return run;
            }
            [run, Frame::Notice { circuit: header.circuit, notice: Notice::Overloaded { hop_index } }.encode_record()]
                .concat()
        }));
        simulation.run_for(seconds(3))?;
        assert!(!simulation.get_path(handle).unwrap().contains(&relay), "hop_index = {hop_index}");
        assert_eq!(count_interruptions(&simulation), 0);
    }
    Ok(())
}
