//! The far end of one of a real endpoint's circuits.

use weir_proto::{
    Instant, Node,
    link::{Connection, LinkId},
    onion::LayerStack,
    wire::{CircuitId, Item, Lane, MAX_RECORD_SIZE, Message, Payload, Progress, RunHeader, read_item, read_message},
};

use super::ChannelOffsets;

/// Returns the next record that `node` sends on the interactive connection of `link`.
pub fn poll_record(node: &mut impl Node, now: Instant, link: LinkId) -> Option<Vec<u8>> {
    let mut record = vec![0; MAX_RECORD_SIZE];
    let length = node.poll_transmit(now, link, Connection::Interactive, &mut record);
    record.truncate(length);
    (length > 0).then_some(record)
}

pub fn read_items(mut record: &mut [u8]) -> impl Iterator<Item = Item<'_>> {
    std::iter::from_fn(move || (!record.is_empty()).then(|| read_item(&mut record).unwrap()))
}

pub struct ScriptedCircuit {
    pub id: CircuitId,
    pub layers: LayerStack,
    pub offsets: ChannelOffsets,
    /// Acknowledges everything that has arrived on this circuit.
    pub progress: Progress,
    pub is_destroyed: bool,
}

impl ScriptedCircuit {
    pub fn new(id: CircuitId) -> Self {
        let (layers, offsets, progress) = Default::default();
        Self { id, layers, offsets, progress, is_destroyed: false }
    }

    /// Returns a record with the cells of `body`.
    pub fn seal_body(&mut self, layer_index: usize, lane: Lane, body: &[u8]) -> Vec<u8> {
        let header = RunHeader::new(self.id, lane, false);
        header.encode_runs(&self.layers.seal_body(layer_index, lane, body))
    }

    /// Returns the bodies of a run, each with the index of its layer.
    pub fn open_run(&mut self, lane: Lane, payloads: &mut [Payload]) -> Vec<(usize, Vec<u8>)> {
        let (mut run, mut bodies) = (self.layers.start_run(lane, payloads), Vec::new());
        while let Some(body) = self.layers.read_body(&mut run).unwrap() {
            let mut rest = &*body.bytes;
            while let Some((message, bytes)) = read_message(&mut rest).unwrap() {
                let received = &mut self.progress.received[lane as usize];
                match message {
                    Message::Segment { offset, .. } => *received = (offset + bytes.len() as u64).max(*received),
                    Message::Progress(_) => self.progress.progress_count += 1,
                    _ => {}
                }
            }
            bodies.push((body.layer_index, body.bytes.to_vec()));
        }
        bodies
    }
}
