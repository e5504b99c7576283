//! An admitted peer that misuses its session harms no other session.

use weir_proto::{
    endpoint::StreamId,
    wire::{Break, Message, Outcome, Reason, Signal, Teardown},
};
use weir_sim::{AccessLink, Expectation, Source, StreamPlan, get_service_name};

use super::*;

fn encode_open(stream: u64) -> Vec<u8> {
    encode_item(&Signal::Open {
        stream,
        service: get_service_name(0),
        granted: 1 << 20,
        destination: None,
        has_replica: false,
        timeout_ms: 0,
    })
}

#[test]
fn a_datagram_without_a_flow_is_dropped_and_its_circuit_stays() -> TestResult {
    let (mut simulation, host) = start_simulation(create_topology(3), 1)?;
    let mut peer = RawClient::connect_as_host(&mut simulation, host);
    let circuit = peer.build_full_circuit(&mut simulation).unwrap();
    let body = encode_with_bytes(&Message::Datagram { flow: 0, is_last: true }, b"payload");
    for lane in Lane::ALL {
        peer.send_body(&mut simulation, circuit, 3, lane, &body);
        assert!(peer.ping_hop(&mut simulation, circuit, 3), "{lane:?}: {:?}", peer.get_destroy_reason(circuit));
    }
    Ok(())
}

#[test]
fn a_flood_of_breaks_causes_a_bounded_number_of_reports() -> TestResult {
    let (mut simulation, host) = start_simulation(create_topology(3), 1)?;
    let mut peer = RawClient::connect_as_host(&mut simulation, host);
    let circuit = peer.build_full_circuit(&mut simulation).unwrap();
    simulation.add_raw_stream(StreamId::default(), StreamPlan::new(host, 0, Source::Echo, Source::Echo));
    peer.open_stream(&mut simulation, circuit);
    let encode_break = |number| {
        let report = Break { number, subflow: number, stream_limit: 1, cause: Teardown::new(Reason::RelayLinkLost) };
        encode_item(&Signal::Break(Box::new(report)))
    };
    for first_number in (1..1000).step_by(25) {
        let signals: Vec<_> = (first_number..first_number + 25).flat_map(encode_break).collect();
        peer.send_signals(&mut simulation, circuit, Lane::Interactive, &signals);
    }
    let report_count = count_interruptions(&simulation);
    assert!((1..=20).contains(&report_count), "{report_count} interruptions of one stream were reported");
    Ok(())
}

#[test]
fn ended_streams_that_a_peer_never_acknowledges_count_against_its_limit() -> TestResult {
    const STREAM_LIMIT: usize = 16;
    let (mut topology, mut peak_count) = (create_topology(3), 0);
    topology.connector_config.max_streams_per_identity = STREAM_LIMIT;
    let (mut simulation, host) = start_simulation(topology, 1)?;
    simulation.expectation = Expectation::Safety;
    let mut peer = RawClient::connect_as_host(&mut simulation, host);
    let circuit = peer.build_full_circuit(&mut simulation).unwrap();
    for indexes in (0..800).step_by(8).map(|first_index| first_index..first_index + 8) {
        for index in indexes.clone() {
            let plan = StreamPlan { refusal_count: 1, ..StreamPlan::download(host, 0, 0) };
            simulation.add_raw_stream(StreamId { session: 0, index }, plan);
        }
        let opens: Vec<_> = indexes.flat_map(encode_open).collect();
        peer.send_signals(&mut simulation, circuit, Lane::Interactive, &opens);
        let connector = get_first_host(&simulation, Role::Connector);
        peak_count = peak_count.max(simulation.get_connector(connector).unwrap().count_streams());
    }
    assert_eq!(peak_count, STREAM_LIMIT);
    Ok(())
}

#[test]
fn another_identity_cannot_join_a_session_by_its_id() -> TestResult {
    let mut topology = create_topology(3);
    let other_host = topology.add_client(0, AccessLink::BROADBAND);
    let (mut simulation, host) = start_simulation(topology, 1)?;
    simulation.add_raw_stream(StreamId::default(), StreamPlan::new(host, 0, Source::Echo, Source::Echo));
    let mut owner = RawClient::connect_as_host(&mut simulation, host);
    let circuit = owner.build_full_circuit(&mut simulation).unwrap();
    owner.open_stream(&mut simulation, circuit);
    let end = encode_item(&Signal::End { stream: 0, outcome: Outcome::Reset(Reason::Timeout), confirmed: 0 });
    // Every raw client's first circuit has the same session id. The owner's second link is the control.
    for (sender, is_accepted) in [(other_host, false), (host, true)] {
        let mut peer = RawClient::connect_as_host(&mut simulation, sender);
        let circuit = peer.build_full_circuit(&mut simulation).unwrap();
        // This takes the channel to the owner's offset without opening a stream.
        let padding = encode_with_bytes(&99u8, &vec![0; encode_item(&RawClient::create_open()).len() - 3]);
        peer.send_signals(&mut simulation, circuit, Lane::Interactive, &[padding, end.clone()].concat());
        assert_eq!(simulation.streams()[0].service.as_ref().unwrap().is_closed(), is_accepted);
    }
    Ok(())
}
