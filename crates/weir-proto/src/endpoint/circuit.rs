//! An endpoint's view of a circuit: its layers and the messages that belong to no stream.

use std::collections::VecDeque;

use super::{CircuitKey, Engine, SessionKey};
use crate::{
    Instant,
    link::{Attachment, CellSource, Fill, LinkTable},
    onion::{Body, LayerStack, ReceivedRun},
    wire::{
        BodyWriter, CELL_SIZE, Lane, MAX_CHUNK_LENGTH, Message, Payload, Reason, Teardown, encode_item, get_body_mut,
    },
};

/// Enough for a ping to every hop and the replies. Pings beyond it go unanswered.
const MAX_OUTBOX_LENGTH: usize = 8;

pub(crate) struct Circuit {
    pub attachment: Attachment,
    pub layers: LayerStack,
    /// The session of which this circuit is a subflow.
    pub session: Option<SessionKey>,
    /// Encoded messages, each with the index of its innermost layer.
    outbox: VecDeque<(usize, Vec<u8>)>,
    /// By lane, the cells that are due even if there is no message for them.
    padding_counts: [u8; Lane::ALL.len()],
}

impl std::fmt::Debug for Circuit {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_struct("Circuit").field("attachment", &self.attachment).finish_non_exhaustive()
    }
}

impl Circuit {
    pub fn new(attachment: Attachment) -> Self {
        Self {
            attachment,
            layers: LayerStack::default(),
            session: None,
            outbox: VecDeque::new(),
            padding_counts: [0; _],
        }
    }

    /// A receiver checks a chunk only when it has as many cells as the first one announces. This padding
    /// replaces any that were dropped from the chunk of a segment of up to `segment_size` bytes.
    pub(super) fn request_padding(&mut self, lane: Lane, segment_size: usize) {
        self.padding_counts[lane as usize] = (segment_size / CELL_SIZE + 1).min(MAX_CHUNK_LENGTH - 1) as u8;
    }

    /// Returns whether the outbox had anything for `cell`.
    fn write_outbox_cell(&mut self, cell: &mut Payload) -> bool {
        let Some((layer_index, message)) = self.outbox.front_mut() else { return false };
        let size = self.layers.seal_message(*layer_index, message, cell);
        message.drain(..size);
        self.outbox.pop_front_if(|(_, message)| message.is_empty());
        true
    }
}

impl Engine {
    /// Returns the cells' credit at once. The caller passes the result to [`Self::read_body`] until that returns `None`.
    pub(crate) fn start_run<'a>(
        &mut self,
        links: &mut LinkTable<impl Copy>,
        key: CircuitKey,
        lane: Lane,
        cells: &'a mut [Payload],
    ) -> Result<ReceivedRun<'a>, Reason> {
        let circuit = self.circuits.get_mut(key).ok_or(Reason::Finished)?;
        links.free_cells(circuit.attachment, lane, cells.len() as u64);
        Ok(circuit.layers.start_run(lane, cells))
    }

    /// Returns `None` also if an earlier body has ended the circuit.
    pub(crate) fn read_body<'a>(
        &mut self,
        key: CircuitKey,
        run: &mut ReceivedRun<'a>,
    ) -> Result<Option<Body<'a>>, Reason> {
        let Some(circuit) = self.circuits.get_mut(key) else { return Ok(None) };
        circuit.layers.read_body(run).map_err(|_| Reason::IntegrityFailure)
    }

    /// Sends a message in cells of its own.
    pub(crate) fn send_to_hop(&mut self, key: CircuitKey, layer_index: usize, message: &Message<'_>) {
        if let Some(circuit) = self.circuits.get_mut(key).filter(|circuit| circuit.outbox.len() < MAX_OUTBOX_LENGTH) {
            circuit.outbox.push_back((layer_index, encode_item(message)));
            self.wakes.push((key, Lane::Interactive));
        }
    }

    /// Destroys the circuit. The caller has reported the failure, if it is one.
    pub(crate) fn remove_circuit(
        &mut self,
        now: Instant,
        links: &mut LinkTable<CircuitKey>,
        key: CircuitKey,
        teardown: &Teardown,
    ) {
        self.detach_circuit(now, key).into_iter().for_each(|attachment| links.destroy_circuit(attachment, teardown));
    }

    /// Like [`Self::remove_circuit`], but the caller tells the link.
    pub(crate) fn detach_circuit(&mut self, now: Instant, key: CircuitKey) -> Option<Attachment> {
        let circuit = self.circuits.remove(key)?;
        circuit.session.into_iter().for_each(|session| self.remove_subflow(now, session, key));
        Some(circuit.attachment)
    }
}

impl CellSource<CircuitKey> for Engine {
    fn write_cells(&mut self, now: Instant, key: CircuitKey, lane: Lane, cells: &mut [Payload]) -> Fill {
        let Some(circuit) = self.circuits.get_mut(key) else { return Fill::NOTHING };
        if lane == Lane::Interactive && circuit.write_outbox_cell(&mut cells[0]) {
            return Fill { cell_count: 1, has_more: !circuit.outbox.is_empty() || circuit.session.is_some() };
        }
        let Some(session) = circuit.session else { return Fill::NOTHING };
        let mut writer = BodyWriter::new(get_body_mut(cells));
        let has_more = self.write_session_messages(now, session, key, lane, &mut writer);
        let (body_size, circuit) = (writer.finish(), &mut self.circuits[key]);
        let padding_count = &mut circuit.padding_counts[lane as usize];
        if body_size == 0 && *padding_count == 0 {
            return Fill::NOTHING;
        }
        let cell_count = circuit.layers.seal_chunk(lane, cells, body_size);
        *padding_count = padding_count.saturating_sub(cell_count as u8);
        Fill { cell_count, has_more: (has_more && body_size > 0) || *padding_count > 0 }
    }
}
