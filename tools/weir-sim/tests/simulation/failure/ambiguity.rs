//! Temporary faults that look like a failure whose reset is due. `journal/bugs/history-12.md`, `-13` and `-14` have the argument.

use std::{cell::RefCell, rc::Rc, time::Duration};

use weir_directory::Role;
use weir_proto::wire::{Outcome, Reason};
use weir_sim::{Fault, HostId, Simulation, StreamPlan};

use super::leases::*;
use crate::support::*;

/// Runs one seed with a permanent failure and with a temporary fault, which `inject` selects by its last argument. It
/// returns the hosts that can still be heard, of which the first must reset its streams for `reason` within `deadline`.
///
/// Those hosts exchange the same records at the same times in both runs, so no rule of theirs could keep the streams in
/// only one. After the temporary fault, no end takes its stream for complete or keeps it, and a new stream works.
fn assert_indistinguishable(
    replica_count: usize,
    (reason, deadline): (Reason, Duration),
    inject: impl Fn(&mut Simulation, [HostId; 4], bool) -> Result<Vec<HostId>, weir_sim::Failure>,
) -> TestResult {
    for seed in 0..3 {
        let mut traces = Vec::new();
        for is_permanent in [true, false] {
            let mut topology = create_topology(6);
            (0..replica_count).for_each(|_| _ = topology.add_connector(0, 0));
            let (mut simulation, client) = start_workload(topology, create_access_link(), seed)?;
            let path = simulation.get_path(get_first_handle(&simulation)).unwrap();
            let observers = inject(&mut simulation, path, is_permanent)?;
            let (trace, resetting_host) = (Rc::new(RefCell::new(Vec::new())), observers[0]);
            let recorded_trace = trace.clone();
            simulation.interceptor = Some(Box::new(move |route, record| {
                if observers.contains(&route.source) {
                    recorded_trace.borrow_mut().push((route.now, route.source, route.destination, record.len()));
                }
                vec![record]
            }));
            simulation.run_for(deadline)?;
            assert_eq!(list_outcomes(&simulation, resetting_host), create_resets(reason), "seed {seed}");
            traces.push(trace.take());
            if !is_permanent {
                assert_clean_recovery(&mut simulation, client)?;
            }
        }
        let difference = traces[0].iter().zip(&traces[1]).find(|(permanent, temporary)| permanent != temporary);
        assert_eq!((difference, traces[0].len()), (None, traces[1].len()), "seed {seed}");
        assert!(traces[0].len() > 20, "seed {seed}: {} records", traces[0].len());
    }
    Ok(())
}

fn assert_clean_recovery(simulation: &mut Simulation, client: HostId) -> TestResult {
    simulation.run_for(seconds(3))?;
    let hosts = [Role::Relay, Role::Client, Role::Connector].map(|role| simulation.topology().select_hosts(role));
    inject_faults(simulation, &hosts.concat(), Fault::Recover)?;
    simulation.run_until_closed(seconds(15))?;
    let outcomes: Vec<_> = simulation.streams().iter().flat_map(|it| it.ends()).map(|end| end.outcome).collect();
    assert!(outcomes.iter().all(|outcome| matches!(outcome, Some(Outcome::Reset(_)))), "{outcomes:?}");
    let handle = simulation.add_stream(StreamPlan::download(client, 0, 1000));
    run_until(simulation, seconds(5), |it| it.get_stream(handle).is_complete())?;
    Ok(())
}

fn list_other_hosts(simulation: &Simulation, excluded_hosts: &[HostId]) -> Vec<HostId> {
    let hosts = [Role::Client, Role::Relay, Role::Connector].map(|role| simulation.topology().select_hosts(role));
    hosts.concat().into_iter().filter(|host| !excluded_hosts.contains(host)).collect()
}

#[test]
fn a_stopped_proxy_of_the_site_looks_like_a_killed_connector() -> TestResult {
    assert_indistinguishable(0, (Reason::ConnectorClosed, seconds(5)), |simulation, [.., connector], is_permanent| {
        // Relays see only the proxy's side of each connection, which it also closes when the connector is killed.
        simulation.inject_fault(Fault::StopProxy(connector))?;
        if is_permanent {
            simulation.inject_fault(Fault::Crash(connector))?;
        }
        Ok(list_other_hosts(simulation, &[connector]))
    })
}

#[test]
fn a_partition_that_leaves_a_site_two_relays_looks_like_the_loss_of_all_other_hosts() -> TestResult {
    assert_indistinguishable(0, (Reason::TooFewRelays, seconds(5)), |simulation, path, is_permanent| {
        let [entry, _, last, connector] = path;
        let group = vec![connector, entry, last];
        match is_permanent {
            true => inject_faults(simulation, &list_other_hosts(simulation, &group), cut)?,
            false => drop(cut_off_group(simulation, &group)?),
        }
        Ok(group)
    })
}

#[test]
fn a_connector_that_is_cut_off_beside_a_replica_looks_like_one_without_power() -> TestResult {
    assert_indistinguishable(1, (Reason::ConnectorSilent, seconds(33)), |simulation, [.., connector], is_permanent| {
        simulation.inject_fault(cut(connector))?;
        if is_permanent {
            simulation.inject_fault(Fault::Crash(connector))?;
        }
        Ok(list_other_hosts(simulation, &[connector]))
    })
}

#[test]
fn a_proxy_of_the_site_that_returns_before_the_reset_is_due_loses_no_stream() -> TestResult {
    for seed in 0..12 {
        let (mut simulation, _) = start_workload(create_topology(6), create_access_link(), seed)?;
        let [.., connector] = simulation.get_path(get_first_handle(&simulation)).unwrap();
        simulation.inject_fault(Fault::StopProxy(connector))?;
        simulation.run_for(millis(2400 + 100 * seed))?;
        simulation.inject_fault(Fault::Recover(connector))?;
        simulation.run_until_closed(seconds(60))?;
        assert!(simulation.streams().iter().all(|stream| stream.is_complete()), "seed {seed}");
    }
    Ok(())
}
