//! A node sends nothing that a peer of an earlier release would take for a violation.

use std::{cell::RefCell, collections::BTreeSet, rc::Rc};

use weir_directory::Role;
use weir_proto::wire::{CpuLoad, Frame, Item};
use weir_sim::{Expectation, Failure, Simulation, Source, StreamPlan};

use crate::{endpoints::create_item_interceptor, support::*};

/// Streams video over a lossy link from a congested connector. Returns the load marks that were sent, and the number of
/// repeated records.
fn record_video(has_capabilities: bool) -> Result<(BTreeSet<CpuLoad>, usize), Failure> {
    let topology = create_topology(3);
    let (client, connector) = (topology.select_hosts(Role::Client)[0], topology.select_hosts(Role::Connector)[0]);
    let (mut simulation, seen) = (Simulation::new(topology, 1), Rc::<RefCell<(BTreeSet<_>, usize)>>::default());
    let (recorded, mut sequences, mut sequence) = (seen.clone(), BTreeSet::new(), None);
    simulation.expectation = Expectation::Safety;
    simulation.interceptor = Some(create_item_interceptor(move |route, item| {
        match item {
            Item::Frame(Frame::Capabilities(_)) if !has_capabilities => return Some(Frame::Padding.encode_record()),
            Item::Frame(Frame::Paced(header)) => sequence = Some(header.sequence),
            Item::Frame(_) => sequence = None,
            Item::Run(header, _) => {
                let is_paced = header.lane != weir_proto::wire::Lane::Interactive;
                let first_run = sequence.take().filter(|_| is_paced && route.destination == client);
                let (marks, repeated_count) = &mut *recorded.borrow_mut();
                marks.insert(header.load);
                *repeated_count += usize::from(first_run.is_some_and(|it| !sequences.insert((route.source, it))));
            }
        }
        None
    }));
    simulation.update_port(client, |_| "rate=20 delay=40 loss=0.03".parse().unwrap());
    simulation.run_for(seconds(5))?;
    let video = Source::Periodic { size: 4000, interval: millis(33), count: 2000 };
    simulation.add_stream(StreamPlan::new(client, 0, Source::Bytes(0), video));
    simulation.run_for(seconds(40))?;
    simulation.cpu_loads.insert(connector, CpuLoad::Congested);
    simulation.run_for(seconds(3))?;
    Ok(seen.take())
}

#[test]
fn a_peer_without_capabilities_gets_no_congested_mark_and_no_repeated_record() -> TestResult {
    for has_capabilities in [true, false] {
        let (marks, repeated_count) = record_video(has_capabilities)?;
        assert_eq!([marks.contains(&CpuLoad::Congested), repeated_count > 0], [has_capabilities; 2], "{marks:?}");
    }
    Ok(())
}
