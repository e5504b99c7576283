//! Long sequences of random signals and messages on one session of an endpoint, between random calls of its
//! applications. Most signals are plausible, so that they reach states which the first violation would otherwise hide.

use std::time::Duration;

use rand::{RngExt, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use weir_proto::{
    Instant, Node,
    budget::Budget,
    endpoint::{Engine, StreamEvent, StreamKey},
    wire::{Break, Outcome, Progress, Reason, Routing, Signal, Teardown},
};
use weir_sim::{get_service_name, take_connector_events, use_session};

use super::*;
use crate::support::{
    arbitrary::{draw_body, draw_signals},
    scripted_circuit::ScriptedCircuit,
    scripted_clients::ScriptedClients,
    scripted_path::ScriptedPath,
};

const SEED_COUNT: u64 = 300;
const MAX_STEP_COUNT: u64 = 250;
const HONEST_INDEX: usize = 1;

/// A session number, which is 0 at a client, and a key in its engine.
type StreamAddress = (u64, StreamKey);

/// An endpoint whose circuit at `HONEST_INDEX` carries a session with one stream. The others carry the random session.
trait Endpoint {
    /// Returns `None` if the session has ended.
    fn use_engine<R>(&mut self, session_number: u64, operation: impl FnOnce(Instant, &mut Engine) -> R) -> Option<R>;
    /// Returns the buffered bytes, the number of streams and the budget.
    fn get_usage(&mut self) -> (usize, usize, &Budget);
    fn get_circuits(&mut self) -> &mut [ScriptedCircuit];
    fn send_body(&mut self, circuit_index: usize, lane: Lane, body: &[u8]);
    /// Returns the streams that have started meanwhile.
    fn run_for(&mut self, elapsed: Duration, rng: &mut StdRng) -> Vec<StreamAddress>;
    /// Returns the signals that start the stream at `index`.
    fn open_stream(&mut self, index: u64) -> Vec<u8>;
}

impl Endpoint for ScriptedPath {
    fn use_engine<R>(&mut self, _: u64, operation: impl FnOnce(Instant, &mut Engine) -> R) -> Option<R> {
        Some(operation(self.now, self.client.engine()))
    }

    fn get_usage(&mut self) -> (usize, usize, &Budget) {
        let engine = self.client.engine();
        (engine.collect_statistics().buffered_bytes, engine.stream_count(), engine.budget())
    }

    fn get_circuits(&mut self) -> &mut [ScriptedCircuit] {
        &mut self.circuits
    }

    fn send_body(&mut self, circuit_index: usize, lane: Lane, body: &[u8]) {
        self.send_on(circuit_index, 3, lane, body);
    }

    fn run_for(&mut self, elapsed: Duration, _: &mut StdRng) -> Vec<StreamAddress> {
        self.run_client(elapsed);
        let get_key = |event| if let StreamEvent::Opened(key) = event { Some((0, key)) } else { None };
        self.events.drain(..).filter_map(get_key).collect()
    }

    fn open_stream(&mut self, _: u64) -> Vec<u8> {
        self.client.open_stream(self.now, get_service_name(0), 0).unwrap();
        self.run_client(Duration::ZERO);
        Vec::new()
    }
}

impl Endpoint for ScriptedClients {
    fn use_engine<R>(&mut self, session_number: u64, operation: impl FnOnce(Instant, &mut Engine) -> R) -> Option<R> {
        use_session(&mut self.connector, session_number, |session| operation(self.now, session.engine()))
    }

    fn get_usage(&mut self) -> (usize, usize, &Budget) {
        let shared = self.connector.shared();
        (
            shared.collect_statistics().buffered_bytes,
            shared.count_streams() + shared.count_open_streams(),
            shared.budget(),
        )
    }

    fn get_circuits(&mut self) -> &mut [ScriptedCircuit] {
        &mut self.circuits
    }

    fn send_body(&mut self, circuit_index: usize, lane: Lane, body: &[u8]) {
        self.send_on(circuit_index, lane, body);
    }

    fn run_for(&mut self, elapsed: Duration, rng: &mut StdRng) -> Vec<StreamAddress> {
        self.run_connector(elapsed);
        let get_key =
            |(number, event)| if let StreamEvent::Connect(key, _) = event { Some((number, key)) } else { None };
        let mut keys: Vec<_> = self.events.drain(..).filter_map(get_key).collect();
        keys.retain(|&(number, key)| {
            let choice = rng.random_range(0..8);
            use_session(&mut self.connector, number, |session| match choice {
                0 => session.refuse_stream(self.now, key, Reason::ServiceDown),
                // The connect stays pending.
                1 => {}
                _ => session.accept_stream(self.now, key),
            });
            choice > 1
        });
        keys
    }

    fn open_stream(&mut self, stream: u64) -> Vec<u8> {
        encode_item(&Signal::Open {
            stream,
            service: get_service_name(0),
            granted: 1 << 16,
            destination: None,
            has_replica: false,
            timeout_ms: 0,
        })
    }
}

/// What the random peer has sent on a stream.
#[derive(Default)]
struct SentStream {
    end: u64,
    has_fin: bool,
}

fn draw_plausible_signal(rng: &mut StdRng, streams: &mut [SentStream]) -> Vec<u8> {
    let index = rng.random_range(streams.len().saturating_sub(3)..streams.len());
    let (stream, state) = (index as u64, &mut streams[index]);
    let value = *[0, 1, 2, 5000, 1 << 20, u64::MAX].choose(rng).unwrap();
    let signal = match rng.random_range(0..32) {
        0..12 if !state.has_fin => {
            // It may overlap earlier data, or leave a gap that later data fills.
            let offset = state.end.saturating_add_signed(*[0, 0, 0, 0, -60, 30].choose(rng).unwrap());
            let size = rng.random_range(0..150);
            state.end = state.end.max(offset + size as u64);
            return encode_with_bytes(&Signal::Data { stream, offset }, &vec![7; size]);
        }
        12 => {
            state.has_fin = true;
            Signal::Fin { stream, offset: state.end }
        }
        13 => Signal::Flush { stream },
        14 => {
            let outcomes = [Outcome::Complete, Outcome::Refused(Reason::ServiceDown), Outcome::Reset(Reason::Timeout)];
            Signal::End { stream, outcome: *outcomes.choose(rng).unwrap(), confirmed: 0 }
        }
        15..18 => Signal::Reclaim { stream, keep: value },
        18 => Signal::Returned { stream, total: rng.random_range(0..200) },
        19 | 20 => {
            let (number, subflow, cause) = (value as u32, rng.random_range(0..4), Teardown::new(Reason::Timeout));
            Signal::Break(Box::new(Break { number, subflow, stream_limit: stream, cause }))
        }
        _ => Signal::Ack { stream, confirmed: rng.random_bool(0.02).into(), granted: value },
    };
    encode_item(&signal)
}

fn draw_routing(rng: &mut StdRng) -> Vec<u8> {
    let mut order = vec![0, 2, 3, rng.random_range(0..6)];
    order.rotate_left(rng.random_range(0..4));
    order.truncate(if rng.random_bool(0.9) { 4 } else { rng.random_range(0..4) });
    let copy_delays_ms = vec![rng.random(); rng.random_range(0..10)];
    encode_item(&Signal::Routing(Box::new(Routing { order, copy_delays_ms, ..Routing::default() })))
}

/// Returns the number of bytes that the application has read.
fn call_application(rng: &mut StdRng, now: Instant, engine: &mut Engine, key: StreamKey) -> usize {
    match rng.random_range(0..32) {
        0 => engine.finish_stream(now, key),
        1 => engine.abort_stream(now, key),
        2..14 => {
            let size = engine.reserve_send_capacity(key).min(*[0, 1, 300, 20_000].choose(rng).unwrap());
            engine.write_stream(now, key, &vec![1; size]);
        }
        _ => {
            let size = engine.peek_stream(key)[0].len();
            engine.consume_stream(now, key, size);
            engine.take_stream_fin(key);
            engine.confirm_delivery(now, key, rng.random_range(0..2));
            return size;
        }
    }
    0
}

fn exchange_honest_byte(
    endpoint: &mut impl Endpoint,
    rng: &mut StdRng,
    (session_number, key): StreamAddress,
    offset: u64,
) -> Vec<StreamAddress> {
    let circuit = &mut endpoint.get_circuits()[HONEST_INDEX];
    let data = encode_with_bytes(&Signal::Data { stream: 0, offset }, &[offset as u8]);
    let body =
        [circuit.offsets.encode_segment(Lane::Interactive, &data), encode_item(&Message::Progress(circuit.progress))];
    endpoint.send_body(HONEST_INDEX, Lane::Interactive, &body.concat());
    let elapsed = millis(*[0, 1, 20, 100].choose(rng).unwrap());
    let started_keys = endpoint.run_for(elapsed, rng);
    let consume_byte = |now, engine: &mut Engine| {
        assert_eq!(engine.peek_stream(key).concat(), [offset as u8], "the honest stream has lost its data");
        assert_eq!(engine.describe_stream(now, key).unwrap().cause, None);
        engine.consume_stream(now, key, 1);
    };
    endpoint.use_engine(session_number, consume_byte).expect("the honest session has ended");
    started_keys
}

/// Returns the number of steps until the random session ended, and the bytes that its applications read.
fn run_random_session(
    endpoint: &mut impl Endpoint,
    seed: u64,
    honest_key: StreamAddress,
    mut keys: Vec<StreamAddress>,
) -> (u64, usize) {
    let (rng, mut read_bytes) = (&mut StdRng::seed_from_u64(seed), 0);
    let mut streams: Vec<_> = keys.iter().map(|_| SentStream::default()).collect();
    for step in 0..MAX_STEP_COUNT {
        let circuits = endpoint.get_circuits();
        let indexes: Vec<_> =
            (0..circuits.len()).filter(|&it| it != HONEST_INDEX && !circuits[it].is_destroyed).collect();
        let Some(&index) = indexes.choose(rng) else { return (step, read_bytes) };
        let (has_subflows, mut lane) = (circuits.len() > 2, Lane::Interactive);
        let mut body = match rng.random_range(0..200) {
            0 => draw_body(rng),
            1..50 => {
                let (needs_reply, is_hedging, delay_us) = (rng.random(), rng.random(), rng.random_range(0..50_000));
                encode_item(&Message::Progress(Progress {
                    needs_reply,
                    is_hedging,
                    delay_us,
                    ..circuits[index].progress
                }))
            }
            _ => Vec::new(),
        };
        let signals = match rng.random_range(0..200) {
            _ if streams.is_empty() || rng.random_bool(0.05) => {
                streams.push(SentStream::default());
                endpoint.open_stream(streams.len() as u64 - 1)
            }
            0 => draw_signals(rng),
            1..10 if has_subflows => draw_routing(rng),
            _ => draw_plausible_signal(rng, &mut streams),
        };
        let is_data = matches!(weir_proto::wire::read_message(&mut &signals[..]), Ok(Some((Signal::Data { .. }, _))));
        if is_data && body.is_empty() {
            lane = *Lane::ALL.choose(rng).unwrap();
        }
        // The first circuit keeps the session's offsets. A signal may span segments.
        let (head, tail) = signals.split_at(rng.random_range(0..=signals.len()));
        [head, tail].iter().for_each(|part| body.extend(endpoint.get_circuits()[0].offsets.encode_segment(lane, part)));
        endpoint.send_body(index, lane, &body);
        keys.extend(exchange_honest_byte(endpoint, rng, honest_key, step));
        if let Some(&(number, key)) = keys[keys.len().saturating_sub(3)..].choose(rng) {
            read_bytes +=
                endpoint.use_engine(number, |now, engine| call_application(rng, now, engine, key)).unwrap_or(0);
        }
        let (buffered_bytes, _, budget) = endpoint.get_usage();
        assert!(buffered_bytes <= budget.reserved() && budget.reserved() <= budget.limit(), "seed {seed}: {budget:?}");
    }
    (MAX_STEP_COUNT, read_bytes)
}

/// Runs the endpoint without its links for longer than the default lease.
fn run_without_links<N: Node>(node: &mut N, start: Instant, drop_events: impl Fn(&mut N)) {
    for elapsed in (0..480).map(|step| millis(250 * step)).chain((12..100).map(|step| seconds(10 * step))) {
        while node.advance(start + elapsed) {}
        while node.links().poll_action().is_some() {}
        drop_events(node);
    }
}

fn assert_everything_is_released(endpoint: &mut impl Endpoint, seed: u64) {
    let (_, stream_count, budget) = endpoint.get_usage();
    assert_eq!((stream_count, budget.reserved()), (0, 0), "seed {seed}");
}

fn assert_sequences_are_long(results: impl Iterator<Item = (u64, usize)>) {
    let (step_count, read_bytes) = results.fold((0, 0), |sums, it| (sums.0 + it.0, sums.1 + it.1));
    assert!(step_count > 50 * SEED_COUNT && read_bytes > 100_000, "{step_count} steps delivered {read_bytes} bytes");
}

#[test]
fn random_signals_from_a_connector_affect_no_other_session_of_a_client() {
    assert_sequences_are_long((0..SEED_COUNT).map(|seed| {
        let mut path = ScriptedPath::establish(seed);
        let (keys, honest_key) = (vec![(0, path.stream)], (0, path.open_second_session()));
        path.events.clear();
        let result = run_random_session(&mut path, seed, honest_key, keys);
        run_without_links(&mut path.client, path.now, |client| while client.poll_stream_event().is_some() {});
        assert_everything_is_released(&mut path, seed);
        result
    }));
}

#[test]
fn random_signals_from_a_client_affect_no_other_session_of_a_connector() {
    assert_sequences_are_long((0..SEED_COUNT).map(|seed| {
        let mut clients = ScriptedClients::attach(seed, [128 << 10, 1 << 20, 1 << 30][seed as usize % 3]);
        [0, 1, 0, 0].into_iter().for_each(|session_byte| clients.build_circuit(session_byte));
        let open = clients.open_stream(0);
        let body = clients.circuits[HONEST_INDEX].offsets.encode_segment(Lane::Interactive, &open);
        clients.send_on(HONEST_INDEX, Lane::Interactive, &body);
        clients.run_connector(Duration::ZERO);
        let Some((number, StreamEvent::Connect(honest_key, _))) = clients.events.pop() else {
            panic!("no Connect event")
        };
        use_session(&mut clients.connector, number, |session| session.accept_stream(clients.now, honest_key));
        let result = run_random_session(&mut clients, seed, (number, honest_key), Vec::new());
        run_without_links(&mut clients.connector, clients.now, |connector| drop(take_connector_events(connector)));
        assert_everything_is_released(&mut clients, seed);
        result
    }));
}
