//! A client with a real circuit and an open stream sends any plaintext to its relays and its connector. The simulator
//! checks their memory after every step, and they must still serve a new circuit at the end.

use rand::{SeedableRng, rngs::StdRng};
use serde::{Deserialize, Serialize};
use weir_directory::Role;
use weir_proto::wire::{Lane, Signal, encode_item};
use weir_sim::{Expectation, Simulation};

use crate::{
    input::{Cell, decode_steps, encode_steps},
    support::{
        arbitrary::{draw_body, draw_signals},
        create_topology, encode_with_bytes, millis,
        raw_client::RawClient,
    },
};

#[derive(Serialize, Deserialize)]
enum Step {
    Send(Cell),
    /// Sends the body as the next segment of its lane.
    SendSignals(Cell),
    /// Sends the later cells on the other of two circuits.
    SwitchCircuit,
    Wait {
        tenths_of_second: u8,
    },
}

/// Long enough for the resume deadline, without making an input slow.
const MAX_WAIT_TENTHS: u64 = 80;

pub fn run_input(input: &[u8]) {
    let topology = create_topology(3);
    let host = topology.select_hosts(Role::Client)[0];
    let simulation = &mut Simulation::new(topology, 1);
    simulation.expectation = Expectation::Safety;
    simulation.run_for(millis(400)).unwrap();
    let mut client = RawClient::connect_as_host(simulation, host);
    let mut circuits = [(); 2].map(|()| {
        client.session_byte = 0;
        client.build_full_circuit(simulation).unwrap()
    });
    client.open_stream(simulation, circuits[0]);
    let mut tenths_left = MAX_WAIT_TENTHS;
    for step in decode_steps(input) {
        match step {
            Step::Send(cell) => {
                client.send_body(simulation, circuits[0], cell.get_hop_index(), cell.lane, cell.get_body());
            }
            Step::SendSignals(cell) => client.send_signals(simulation, circuits[0], cell.lane, cell.get_signals()),
            Step::SwitchCircuit => circuits.reverse(),
            Step::Wait { tenths_of_second } => {
                let tenths = tenths_left.min(tenths_of_second.into());
                tenths_left -= tenths;
                simulation.run_for(millis(100 * tenths)).unwrap();
                client.await_replies(simulation);
            }
        }
    }
    let mut client = RawClient::connect_as_host(simulation, host);
    let circuit = client.build_full_circuit(simulation).unwrap();
    assert!(client.ping_hop(simulation, circuit, 3));
}

/// The signals of one side of stream 0 that sends data and closes: on each lane, in one cell and in several.
pub(crate) fn create_stream_signals() -> impl Iterator<Item = [Cell; 2]> {
    let create_cells = |lane, size| {
        let data = encode_with_bytes(&Signal::Data { stream: 0, offset: 0 }, &vec![1; size]);
        let fin = encode_item(&Signal::Fin { stream: 0, offset: size as u64 });
        [data, fin].map(|body| Cell { lane, ..Cell::for_last_hop(body) })
    };
    Lane::ALL.into_iter().flat_map(move |lane| [3, 300, 3000].map(|size| create_cells(lane, size)))
}

pub fn create_seeds() -> Vec<Vec<u8>> {
    let mut rng = StdRng::seed_from_u64(0);
    let mut seeds: Vec<_> = create_stream_signals().map(|cells| encode_steps(cells.map(Step::SendSignals))).collect();
    seeds.extend((0..30).map(|_| {
        let [signals, body] = [draw_signals(&mut rng), draw_body(&mut rng)].map(Cell::for_last_hop);
        encode_steps([
            Step::SendSignals(signals),
            Step::SwitchCircuit,
            Step::Send(body),
            Step::Wait { tenths_of_second: 10 },
        ])
    }));
    seeds
}
