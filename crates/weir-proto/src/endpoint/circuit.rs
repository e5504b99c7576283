//! An endpoint's view of a circuit: its layers and the messages that belong to no stream.

use std::collections::VecDeque;

use super::{CircuitKey, Engine, SessionKey};
use crate::{
    link::{Attachment, LinkTable},
    onion::{self, Layer},
    wire::{Lane, Message, Payload, Reason, Teardown},
};

/// Enough for a ping to every hop and the replies. Pings beyond it go unanswered.
const MAX_OUTBOX_LENGTH: usize = 8;

pub(crate) struct Circuit {
    pub attachment: Attachment,
    /// Outermost first. A client has one per hop, and a connector has only its own.
    pub layers: Vec<Layer>,
    /// The session that this circuit carries now. Stream messages on any other circuit are fenced off.
    pub session: Option<SessionKey>,
    /// Encoded messages, each with the index of its innermost layer.
    pub(super) outbox: VecDeque<(usize, Box<[u8]>)>,
}

impl std::fmt::Debug for Circuit {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_struct("Circuit").field("attachment", &self.attachment).finish_non_exhaustive()
    }
}

impl Circuit {
    pub fn new(attachment: Attachment) -> Self {
        Self { attachment, layers: Vec::new(), session: None, outbox: VecDeque::new() }
    }

    pub(super) fn seal_cell(&mut self, layer_index: usize, lane: Lane, payload: &mut Payload) {
        onion::clear_slots(payload);
        self.layers[..=layer_index].iter_mut().rev().for_each(|layer| layer.seal(lane, payload));
    }
}

impl Engine {
    /// Returns the cell's credit at once, removes its layers and returns the index of the innermost one.
    pub(crate) fn open_cell(
        &mut self,
        links: &mut LinkTable<CircuitKey>,
        key: CircuitKey,
        lane: Lane,
        payload: &mut Payload,
    ) -> Result<usize, Reason> {
        let circuit = self.circuits.get_mut(key).ok_or(Reason::Finished)?;
        links.free_cells(circuit.attachment, lane, 1);
        for (layer_index, layer) in circuit.layers.iter_mut().enumerate() {
            layer.open(lane, payload).map_err(|_| Reason::IntegrityFailure)?;
            if onion::is_innermost(payload) {
                return Ok(layer_index);
            }
        }
        Err(Reason::IntegrityFailure)
    }

    /// Sends a message in a cell of its own.
    pub(crate) fn send_to_hop(&mut self, key: CircuitKey, layer_index: usize, message: &Message<'_>) {
        if let Some(circuit) = self.circuits.get_mut(key).filter(|circuit| circuit.outbox.len() < MAX_OUTBOX_LENGTH) {
            circuit.outbox.push_back((layer_index, weir_directory::encode(message).into()));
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
