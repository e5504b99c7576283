//! A peer that breaks the protocol loses only its own circuit or link, and no input panics a node.

use rand::{RngExt, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use weir_proto::wire::{
    AccountId, CELL_SIZE, CircuitId, CloseReason, Frame, Lane, Message, Reason, RunHeader, Signal, Violation,
    encode_item,
};
use weir_sim::{AccessLink, Expectation, HostId, Simulation, Source, StreamPlan, get_service_name};

use crate::support::{
    arbitrary::{draw_body, draw_frame, draw_signals},
    raw_client::RawClient,
    scripted_path::ScriptedPath,
    *,
};

/// Runs `misbehave` beside an honest stream through the same three relays, which must not notice.
fn run_beside_honest_stream(misbehave: impl FnOnce(&mut Simulation, HostId)) -> TestResult {
    let mut topology = create_topology(3);
    let raw_host = topology.add_client(0, AccessLink::BROADBAND);
    let (mut simulation, client) = start_simulation(topology, 1)?;
    let handle = simulation.add_stream(StreamPlan::keystrokes(client, 0, millis(200), 1 << 30));
    misbehave(&mut simulation, raw_host);
    simulation.run_for(seconds(6))?;
    let (stream, elapsed) = (simulation.get_stream(handle), simulation.get_elapsed());
    assert!(stream.latency_micros.len() >= 5 * (elapsed.as_secs() - 2) && stream.latency_micros.max() < 25_000);
    assert_eq!(count_interruptions(&simulation), 0);
    Ok(())
}

#[test]
fn a_malformed_or_over_credit_link_is_closed() -> TestResult {
    let create = |id| {
        Frame::Create { circuit: CircuitId(id), hop_index: 0, is_urgent: true, handshake: &[], account: AccountId(0) }
            .encode_record()
    };
    let cases = [
        (vec![vec![0x80; 100]], Violation::MalformedFrame),
        (vec![vec![0, 1, 2]], Violation::MalformedFrame),
        (vec![create(2)], Violation::InvalidCircuitId),
        (vec![create(5), create(5)], Violation::InvalidCircuitId),
        (vec![Frame::Returned { total: 1 << 20 }.encode_record()], Violation::LinkCreditExceeded),
        (vec![Frame::Gossip { is_last: false, fragment: &[0; 900] }.encode_record(); 2], Violation::InvalidGossip),
    ];
    run_beside_honest_stream(|simulation, host| {
        for (records, violation) in cases {
            let mut peer = RawClient::connect_as_host(simulation, host);
            records.into_iter().for_each(|record| simulation.write_raw_record(peer.socket, record));
            peer.await_replies(simulation);
            assert_eq!(peer.close_reason, Some(CloseReason::Protocol(violation)));
        }
    })
}

#[test]
fn an_over_credit_or_malformed_circuit_is_destroyed_alone() -> TestResult {
    run_beside_honest_stream(|simulation, host| {
        let mut peer = RawClient::connect_as_host(simulation, host);
        let good_circuit = peer.build_full_circuit(simulation).unwrap();
        for (uses_floor, cell_count) in [(true, 2), (false, (200 << 10) / CELL_SIZE)] {
            let circuit = peer.build_full_circuit(simulation).unwrap();
            let header = RunHeader::new(circuit, Lane::Interactive, uses_floor);
            let record = (0..cell_count).flat_map(|_| peer.seal_cell(header, 3, &[])).collect();
            simulation.write_raw_record(peer.socket, record);
            (0..3).for_each(|_| peer.await_replies(simulation));
            assert_eq!(peer.get_destroy_reason(circuit), Some(Violation::CircuitCreditExceeded.into()));
        }
        let signal_cases = [
            (encode_with_bytes(&Signal::Data { stream: 0, offset: 1 << 40 }, &[0]), Violation::StreamCreditExceeded),
            (encode_item(&Signal::Ack { stream: 0, confirmed: 9, granted: 0 }), Violation::InvalidOffset),
            (encode_item(&Signal::Returned { stream: 0, total: 1 << 40 }), Violation::InvalidOffset),
            (
                encode_item(&Signal::Open {
                    stream: 0,
                    service: get_service_name(0),
                    granted: 0,
                    destination: None,
                    has_replica: false,
                    timeout_ms: 0,
                }),
                Violation::UnexpectedMessage,
            ),
            (vec![0xff, 0xff], Violation::MalformedMessage),
        ];
        for (signals, violation) in signal_cases {
            let circuit = peer.build_full_circuit(simulation).unwrap();
            peer.open_stream(simulation, circuit);
            peer.send_signals(simulation, circuit, Lane::Interactive, &signals);
            assert_eq!(peer.get_destroy_reason(circuit), Some(Reason::Protocol(violation)));
        }
        let message_cases = [
            (3, encode_item(&Message::Segment { offset: 1 << 40, needs_ack: false }), Violation::InvalidOffset),
            (3, vec![0x7f, 0xff], Violation::MalformedMessage),
            (1, encode_item(&Message::Segment { offset: 0, needs_ack: false }), Violation::UnexpectedMessage),
            (2, vec![0x7f, 0xff], Violation::MalformedMessage),
        ];
        for (hop_index, body, violation) in message_cases {
            let circuit = peer.build_full_circuit(simulation).unwrap();
            peer.open_stream(simulation, circuit);
            peer.send_body(simulation, circuit, hop_index, Lane::Interactive, &body);
            assert_eq!(peer.get_destroy_reason(circuit), Some(Reason::Protocol(violation)));
        }
        // What a later release adds is skipped, by relays too.
        let addition = encode_with_bytes(&99u8, b"later");
        (0..4).for_each(|hop_index| peer.send_body(simulation, good_circuit, hop_index, Lane::Interactive, &addition));
        peer.send_signals(simulation, good_circuit, Lane::Interactive, &addition);
        assert!((0..4).all(|hop_index| peer.ping_hop(simulation, good_circuit, hop_index)));
    })
}

#[test]
fn random_messages_from_a_client_harm_no_relay_or_connector() -> TestResult {
    run_beside_honest_stream(|simulation, host| {
        let (mut peer, mut rng) = (RawClient::connect_as_host(simulation, host), StdRng::seed_from_u64(1));
        let mut accepted_count = 0;
        for _ in 0..600 {
            let circuit = peer.build_full_circuit(simulation).unwrap();
            peer.open_stream(simulation, circuit);
            while peer.get_destroy_reason(circuit).is_none() {
                let hop_index = if rng.random_bool(0.95) { 3 } else { rng.random_range(0..3) };
                let lane = if rng.random() { Lane::Interactive } else { *Lane::ALL.choose(&mut rng).unwrap() };
                if hop_index == 3 && rng.random_bool(0.7) {
                    peer.send_signals(simulation, circuit, lane, &draw_signals(&mut rng));
                } else {
                    peer.send_body(simulation, circuit, hop_index, lane, &draw_body(&mut rng));
                }
                accepted_count += usize::from(peer.get_destroy_reason(circuit).is_none());
            }
        }
        assert!(accepted_count > 600, "only {accepted_count} cells got past the first checks");
    })
}

#[test]
fn random_messages_from_a_path_do_not_panic_the_client() {
    let mut accepted_count = 0;
    for seed in 0..600 {
        let (mut path, mut rng) = (ScriptedPath::establish(seed), StdRng::seed_from_u64(seed));
        let mut streams = vec![path.stream];
        while path.destroy_reason.is_none() {
            let (now, key) = (path.now, *streams.choose(&mut rng).unwrap());
            let engine = path.client.engine();
            match rng.random_range(0..8) {
                0 | 1 => {
                    let length = engine.reserve_send_capacity(key).min(rng.random_range(0..3));
                    engine.write_stream(now, key, &[1, 2, 3][..length]);
                }
                2 | 3 => {
                    engine.consume_stream(now, key, engine.peek_stream(key)[0].len());
                    engine.take_stream_fin(key);
                    engine.confirm_delivery(now, key, 0);
                }
                4 => engine.finish_stream(now, key),
                5 => engine.abort_stream(now, key),
                _ => streams.extend(path.client.open_stream(now, get_service_name(0), 0)),
            }
            let hop_index = if rng.random_bool(0.95) { 3 } else { rng.random_range(0..3) };
            let lane = if rng.random() { Lane::Interactive } else { *Lane::ALL.choose(&mut rng).unwrap() };
            if rng.random_bool(0.7) {
                path.send_signals(hop_index, lane, &draw_signals(&mut rng));
            } else {
                path.send_body(hop_index, lane, &draw_body(&mut rng));
            }
            path.run_client(millis(rng.random_range(0..1200)));
            accepted_count += usize::from(path.destroy_reason.is_none());
        }
        (0..40).for_each(|_| path.run_client(seconds(1)));
        (0..30).for_each(|_| path.run_client(seconds(30)));
        // Each long step counts as a sleep, which restarts the timeout of an open that the end of the lease has withdrawn.
        (0..40).for_each(|_| path.run_client(seconds(1)));
        assert_eq!((path.client.engine().stream_count(), path.client.engine().budget().reserved()), (0, 0));
    }
    assert!(accepted_count > 200, "only {accepted_count} cells got past the first checks");
}

#[test]
fn random_and_mutated_frames_on_every_link_do_not_panic_any_node() -> TestResult {
    let mut read_bytes = 0;
    for seed in 0..40 {
        let (mut simulation, client) = start_simulation(create_topology(4), seed)?;
        (simulation.expectation, simulation.has_forged_cells) = (Expectation::Safety, true);
        let mut rng = StdRng::seed_from_u64(seed);
        simulation.interceptor = Some(Box::new(move |_, mut record| {
            match rng.random_range(0..100) {
                0..4 => return vec![draw_frame(&mut rng), record],
                4 => {
                    let index = rng.random_range(0..record.len().min(40));
                    record[index] = rng.random();
                }
                5 if rng.random_bool(0.2) => record.truncate(rng.random_range(0..record.len())),
                _ => {}
            }
            vec![record]
        }));
        for isolation_key in 0..10 {
            let source = Source::Periodic { size: 9000, interval: millis(500), count: 10 };
            let plan = StreamPlan::new(client, 0, source, Source::Echo);
            simulation.add_stream(StreamPlan { isolation_key, start_delay: millis(500 * isolation_key), ..plan });
        }
        simulation.run_for(seconds(10))?;
        simulation.get_client(client).unwrap().create_snapshot(simulation.now() + seconds(2));
        read_bytes += simulation.streams().iter().map(|stream| stream.count_read_bytes()).sum::<u64>();
    }
    assert!(read_bytes > 1 << 20, "the faults stopped almost all traffic: {read_bytes} bytes");
    Ok(())
}
