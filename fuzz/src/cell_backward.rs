//! The hops of a real client's circuit send it any plaintext, between the calls of its application. Once its network
//! has gone, it must release every stream and reserved byte.

use std::time::Duration;

use rand::{SeedableRng, rngs::StdRng};
use serde::{Deserialize, Serialize};
use weir_proto::wire::Lease;
use weir_sim::get_service_name;

use crate::{
    cell_forward::create_stream_signals,
    input::{Cell, decode_steps, encode_steps},
    support::{
        arbitrary::{draw_body, draw_signals},
        millis,
        scripted_path::ScriptedPath,
        seconds,
    },
};

/// A connector may grant a lease that ends beyond the range of the clock.
const MAX_AWAITED_LEASE: Duration = Duration::from_secs(1 << 40);

#[derive(Serialize, Deserialize)]
enum Step {
    Receive(Cell),
    /// Receives the body as the next segment of its lane.
    ReceiveSignals(Cell),
    Wait {
        tenths_of_second: u8,
    },
    Open,
    /// Makes the later calls on the stream that was opened before the current one.
    SwitchStream,
    Write {
        length: u16,
    },
    Read,
    Finish,
    Abort,
}

pub fn run_input(input: &[u8]) {
    let mut path = ScriptedPath::establish(1);
    let mut streams = vec![path.stream];
    for step in decode_steps(input) {
        let (now, key, engine) = (path.now, streams[0], path.client.engine());
        match step {
            Step::Receive(cell) => path.send_body(cell.get_hop_index(), cell.lane, cell.get_body()),
            Step::ReceiveSignals(cell) => path.send_signals(cell.get_hop_index(), cell.lane, cell.get_signals()),
            Step::Wait { tenths_of_second } => path.run_client(millis(100) * tenths_of_second.into()),
            Step::Open => drop(streams.splice(..0, path.client.open_stream(now, get_service_name(0), 0))),
            Step::SwitchStream => streams.rotate_left(1),
            Step::Write { length } => {
                let length = engine.reserve_send_capacity(key).min(length.into());
                engine.write_stream(now, key, &vec![1; length]);
            }
            Step::Read => {
                engine.consume_stream(now, key, engine.peek_stream(key)[0].len());
                engine.take_stream_fin(key);
                engine.confirm_delivery(now, key, 0);
            }
            Step::Finish => engine.finish_stream(now, key),
            Step::Abort => engine.abort_stream(now, key),
        }
        path.run_client(millis(1));
    }
    streams.iter().for_each(|&key| path.client.engine().abort_stream(path.now, key));
    let lease = path.client.engine().get_longest_lease().unwrap_or(Lease::DEFAULT).max(Lease::DEFAULT).duration();
    if lease > MAX_AWAITED_LEASE {
        return;
    }
    // Without its driver, the client hears nothing for longer than its lease.
    for step_index in 0..80 {
        path.now = path.now + if step_index == 40 { lease } else { seconds(3) };
        weir_proto::Node::advance(&mut path.client, path.now);
        weir_proto::Node::advance(&mut path.client, path.now + millis(500));
        while path.client.poll_stream_event().is_some() {}
    }
    assert_eq!((path.client.engine().stream_count(), path.client.engine().budget().reserved()), (0, 0));
}

pub fn create_seeds() -> Vec<Vec<u8>> {
    let mut rng = StdRng::seed_from_u64(0);
    let create_exchange = |[data, fin]: [Cell; 2]| {
        encode_steps([Step::ReceiveSignals(data), Step::ReceiveSignals(fin), Step::Read, Step::Finish])
    };
    let mut seeds: Vec<_> = create_stream_signals().map(create_exchange).collect();
    seeds.extend((0..30).map(|_| {
        let [signals, body] = [draw_signals(&mut rng), draw_body(&mut rng)].map(Cell::for_last_hop);
        let (first, second) = (Step::ReceiveSignals(signals), Step::Receive(body));
        encode_steps([Step::Write { length: 3 }, first, Step::Read, Step::Open, second, Step::SwitchStream])
    }));
    seeds
}
