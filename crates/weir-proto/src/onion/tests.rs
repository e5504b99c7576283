//! The far side of a client is a second stack that holds the hops' layers, since the two directions are symmetric.

use proptest::{collection::vec, prelude::*, sample::select};

use super::*;
use crate::wire::{CELL_SIZE, HOP_COUNT, MAX_BODY_SIZE, MAX_CHUNK_LENGTH};

const CONNECTOR_INDEX: usize = HOP_COUNT - 1;

/// Returns the sealing side and the opening side.
fn create_stacks(cipher: Cipher) -> (LayerStack, LayerStack) {
    let (mut sealing, mut opening) = (LayerStack::default(), LayerStack::default());
    for hop_index in 0..HOP_COUNT as u8 {
        sealing.push(Layer::new(hop_index, cipher, &[hop_index; 32], &[9; 32]));
        opening.push(Layer::new(hop_index, cipher, &[9; 32], &[hop_index; 32]));
    }
    (sealing, opening)
}

/// Returns the layer index of each body, and its bytes before the padding.
fn read_bodies(
    stack: &mut LayerStack,
    lane: Lane,
    cells: &mut [Payload],
) -> Result<Vec<(usize, Vec<u8>)>, IntegrityError> {
    let mut run = stack.start_run(lane, cells);
    let remove_padding = |body: Body<'_>| (body.layer_index, body.bytes.iter().copied().filter(|&it| it > 0).collect());
    std::iter::from_fn(|| stack.read_body(&mut run).transpose()).map(|body| body.map(remove_padding)).collect()
}

#[test]
fn every_flipped_bit_fails_before_a_body_is_delivered() {
    let targets = [(CONNECTOR_INDEX, Lane::Bulk, 600), (CONNECTOR_INDEX, Lane::Interactive, 300)]
        .into_iter()
        .chain((0..HOP_COUNT).map(|layer_index| (layer_index, Lane::Interactive, 50)));
    for ((layer_index, lane, size), cipher) in targets.flat_map(|it| Cipher::ALL.map(|cipher| (it, cipher))) {
        let cells = create_stacks(cipher).0.seal_body(layer_index, lane, &vec![7; size]);
        for bit in 0..8 * CELL_SIZE * cells.len() {
            let mut altered = cells.clone();
            altered.as_flattened_mut()[bit / 8] ^= 1 << (bit % 8);
            let result = read_bodies(&mut create_stacks(cipher).1, lane, &mut altered);
            assert_eq!(result, Err(IntegrityError), "{cipher:?}, bit {bit} for layer {layer_index} on {lane:?}");
        }
    }
}

#[test]
fn every_relay_changes_every_cell_and_never_repeats_a_keystream() {
    for cipher in Cipher::ALL {
        let mut keystreams = std::collections::BTreeSet::from([[0; CELL_SIZE]]);
        for layer in &mut create_stacks(cipher).0.layers[..CONNECTOR_INDEX] {
            for (lane, length) in Lane::ALL.into_iter().flat_map(|lane| [1, 7, 16, 40].map(|length| (lane, length))) {
                let mut cells = vec![[0; CELL_SIZE]; length];
                layer.encrypt_cells(lane, &mut cells);
                assert!(cells.into_iter().all(|cell| keystreams.insert(cell)), "{cipher:?} on {lane:?}");
            }
        }
    }
}

#[test]
fn a_message_to_a_relay_is_limited_in_size() {
    for (size, is_accepted) in [(MAX_RELAY_MESSAGE_SIZE, true), (MAX_RELAY_MESSAGE_SIZE + 1, false)] {
        let (mut sealing, mut opening) = create_stacks(Cipher::Aegis128L);
        let mut cells = sealing.seal_body(1, Lane::Interactive, &vec![7; size]);
        assert_eq!(read_bodies(&mut opening, Lane::Interactive, &mut cells).is_ok(), is_accepted);
    }
}

#[test]
fn a_relays_cell_may_arrive_inside_a_chunk() {
    let (mut sealing, mut opening) = create_stacks(Cipher::Aegis128L);
    let mut entry_layer = sealing.layers.remove(0);
    let mut cells = sealing.seal_body(CONNECTOR_INDEX - 1, Lane::Interactive, &[7; 300]);
    entry_layer.encrypt_cells(Lane::Interactive, &mut cells[..1]);
    cells.insert(1, [0; CELL_SIZE]);
    entry_layer.seal_fragment(&[8], &mut cells[1]);
    entry_layer.encrypt_cells(Lane::Interactive, &mut cells[2..]);
    let expected = vec![(0, vec![8]), (CONNECTOR_INDEX, vec![7; 300])];
    assert_eq!(read_bodies(&mut opening, Lane::Interactive, &mut cells), Ok(expected));
}

proptest! {
    #![proptest_config(crate::create_property_config(300))]

    #[test]
    fn bodies_arrive_however_relays_divide_their_cells(
        cipher in select(&Cipher::ALL),
        lane in select(&Lane::ALL),
        bodies in vec((0..2 * HOP_COUNT, prop_oneof![1..600usize, 1..=MAX_BODY_SIZE], 1..=u8::MAX), 1..10),
        run_length in 1..3 * MAX_CHUNK_LENGTH,
    ) {
        let (mut sealing, mut opening) = create_stacks(cipher);
        let create_body = |(index, size, byte): (usize, usize, u8)| match lane {
            Lane::Interactive if index < CONNECTOR_INDEX => (index, vec![byte; size.min(MAX_RELAY_MESSAGE_SIZE)]),
            _ => (CONNECTOR_INDEX, vec![byte; size]),
        };
        let expected: Vec<_> = bodies.into_iter().map(create_body).collect();
        let mut cells: Vec<_> = expected.iter().flat_map(|(index, body)| sealing.seal_body(*index, lane, body)).collect();
        let runs: Result<Vec<_>, _> = cells.chunks_mut(run_length).map(|it| read_bodies(&mut opening, lane, it)).collect();
        prop_assert_eq!(runs?.concat(), expected);
    }

    #[test]
    fn only_the_next_chunk_of_its_lane_opens(
        cipher in select(&Cipher::ALL),
        [sent_lane, received_lane] in [select(&Lane::ALL), select(&Lane::ALL)],
        size in 1..600usize,
        opened_count in 0..4usize,
        index in 0..5usize,
    ) {
        let (mut sealing, mut opening) = create_stacks(cipher);
        let chunks = [(); 5].map(|()| sealing.seal_body(CONNECTOR_INDEX, sent_lane, &vec![7; size]));
        read_bodies(&mut opening, sent_lane, &mut chunks[..opened_count].concat())?;
        let is_opened = read_bodies(&mut opening, received_lane, &mut chunks[index].clone()).is_ok();
        prop_assert_eq!(is_opened, index == opened_count && sent_lane == received_lane);
    }
}
