//! An endpoint's view of a circuit: its layers and the messages that belong to no stream.

use std::collections::VecDeque;

use super::{CircuitKey, Engine, SessionKey};
use crate::{
    link::{Attachment, LinkTable},
    onion::{Body, LayerStack, ReceivedRun},
    wire::{Lane, Message, Payload, Reason, Teardown},
};

/// Enough for a ping to every hop and the replies. Pings beyond it go unanswered.
const MAX_OUTBOX_LENGTH: usize = 8;

pub(crate) struct Circuit {
    pub attachment: Attachment,
    pub layers: LayerStack,
    /// The session that this circuit carries now. Stream messages on any other circuit are fenced off.
    pub session: Option<SessionKey>,
    /// Encoded messages, each with the index of its innermost layer.
    pub(super) outbox: VecDeque<(usize, Vec<u8>)>,
}

impl std::fmt::Debug for Circuit {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_struct("Circuit").field("attachment", &self.attachment).finish_non_exhaustive()
    }
}

impl Circuit {
    pub fn new(attachment: Attachment) -> Self {
        Self { attachment, layers: LayerStack::default(), session: None, outbox: VecDeque::new() }
    }

    /// Returns whether the outbox had anything for `cell`.
    pub(super) fn write_outbox_cell(&mut self, cell: &mut Payload) -> bool {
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
        links: &mut LinkTable<CircuitKey>,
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
            circuit.outbox.push_back((layer_index, weir_directory::encode(message)));
            self.wakes.push((circuit.attachment, Lane::Interactive));
        }
    }

    /// Destroys the circuit and returns the session that it was carrying.
    pub(crate) fn remove_circuit(
        &mut self,
        links: &mut LinkTable<CircuitKey>,
        key: CircuitKey,
        teardown: &Teardown,
    ) -> Option<SessionKey> {
        let circuit = self.circuits.remove(key)?;
        links.destroy_circuit(circuit.attachment, teardown);
        self.sessions.get_mut(circuit.session?)?.circuit = None;
        circuit.session
    }
}
