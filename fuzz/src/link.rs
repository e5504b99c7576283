//! Edits the records of a running network, so that they reach the relay's, client's and connector's state machines
//! in every state. The simulator checks delivered bytes, reports, memory limits and busy loops after every step.

use std::{
    cell::RefCell,
    collections::{BTreeSet, VecDeque},
    rc::Rc,
};

use serde::{Deserialize, Serialize};
use weir_directory::Role;
use weir_proto::wire::{Frame, Item, MAX_RECORD_SIZE, read_item};
use weir_sim::{Expectation, Interceptor, Simulation, Source, StreamPlan};

use crate::{
    input::{decode_steps, encode_steps},
    support::{arbitrary::draw_frame, create_topology, millis, seconds},
};

#[derive(Serialize, Deserialize)]
enum Edit {
    Insert(Vec<u8>),
    Replace(Vec<u8>),
    Overwrite {
        offset: u8,
        bytes: Vec<u8>,
    },
    Repeat,
    /// Sends the record after the next one on the same socket.
    Delay,
}

/// How many records, on any link, pass unchanged before the edit.
type Step = (u16, Edit);

/// Covers start-up, circuit building, both lanes, the bulk connection, a clean close and the liveness timeout.
pub(crate) fn run_network(interceptor: Interceptor) {
    let mut topology = create_topology(3);
    topology.client_config.standby_circuits = false;
    let client = topology.select_hosts(Role::Client)[0];
    let mut simulation = Simulation::new(topology, 1);
    (simulation.expectation, simulation.has_forged_cells) = (Expectation::Safety, true);
    simulation.interceptor = Some(interceptor);
    let plan =
        StreamPlan::new(client, 0, Source::Periodic { size: 20_000, interval: millis(300), count: 2 }, Source::Echo);
    simulation.add_stream(StreamPlan { start_delay: millis(400), ..plan });
    simulation.run_for(seconds(4)).unwrap();
}

pub fn run_input(input: &[u8]) {
    let (mut steps, mut delayed) = (decode_steps(input).collect::<VecDeque<Step>>(), Vec::new());
    run_network(Box::new(move |route, mut record| {
        let edit = steps.pop_front_if(|(skip_count, _)| {
            *skip_count = skip_count.wrapping_sub(1);
            *skip_count == u16::MAX
        });
        let mut records = match edit.map(|(_, edit)| edit) {
            None => vec![record],
            Some(Edit::Insert(bytes)) => vec![bytes, record],
            Some(Edit::Replace(bytes)) => vec![bytes],
            Some(Edit::Overwrite { offset, bytes }) => {
                record.iter_mut().skip(offset.into()).zip(bytes).for_each(|(byte, value)| *byte = value);
                vec![record]
            }
            Some(Edit::Repeat) => vec![record; 2],
            Some(Edit::Delay) => {
                delayed.push((route.socket, record));
                return Vec::new();
            }
        };
        records.extend(delayed.extract_if(.., |(socket, _)| *socket == route.socket).map(|(_, record)| record));
        records.iter_mut().for_each(|record| record.truncate(MAX_RECORD_SIZE));
        records
    }));
}

/// Returns, with its index, the first record of an undisturbed run for each route and sequence of item types.
pub(crate) fn capture_records() -> Vec<(u16, Vec<u8>)> {
    let (records, mut shapes, mut index) = (Rc::new(RefCell::new(Vec::new())), BTreeSet::new(), 0);
    let sink = records.clone();
    run_network(Box::new(move |route, mut record| {
        let (mut rest, mut item_types) = (record.as_mut_slice(), BTreeSet::new());
        while !rest.is_empty() {
            item_types.insert(match read_item(&mut rest).unwrap() {
                Item::Frame(frame) => (weir_directory::encode(&frame)[0], None),
                Item::Run(header, _) => (0, Some(header.lane as u8)),
            });
        }
        if shapes.insert((route.source, route.destination, item_types)) {
            sink.borrow_mut().push((index, record.clone()));
        }
        index += 1;
        vec![record]
    }));
    records.take()
}

/// Returns a paced record without its runs, which is how a bulk connection's keepalive looks.
pub(crate) fn create_keepalive(record: &[u8]) -> Option<Vec<u8>> {
    match read_item(&mut record.to_vec().as_mut_slice()) {
        Ok(Item::Frame(frame @ Frame::Paced(_))) => Some(frame.encode_record()),
        _ => None,
    }
}

pub fn create_seeds() -> Vec<Vec<u8>> {
    let create_seed = |(index, record): (u16, Vec<u8>)| {
        let bytes = record[..record.len().min(16)].to_vec();
        let edit = if record.len() > 400 { Edit::Overwrite { offset: 0, bytes } } else { Edit::Replace(record) };
        encode_steps([(index, edit)])
    };
    let records = capture_records();
    let keepalives = records.iter().filter_map(|(index, record)| Some((*index, create_keepalive(record)?)));
    let mut seeds: Vec<_> = records.iter().cloned().chain(keepalives).map(create_seed).collect();
    // Frames that an undisturbed run does not send.
    let rng = &mut rand::SeedableRng::seed_from_u64(0);
    seeds.extend((0..40).map(|index| encode_steps([(5 * index, Edit::Insert(draw_frame(rng)))] as [Step; 1])));
    seeds
}
