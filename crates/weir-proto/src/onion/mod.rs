//! Onion layers. A relay's layer is a stream cipher, which costs no space and covers a whole run in one pass. The
//! connector's is an AEAD over each chunk, so the endpoints detect every change that a relay makes.
//!
//! Every nonce holds the lane and that lane's cell counter, so a dropped, replayed, reordered or relabelled cell fails
//! like an altered one.

mod cipher;
mod layer;
#[cfg(test)]
mod tests;

use std::borrow::Cow;

pub use self::{
    cipher::Cipher,
    layer::{DirectionSnapshot, Layer, LayerSnapshot, MAX_RELAY_MESSAGE_SIZE, Recipient},
};
use crate::wire::{CHUNK_HEADER_SIZE, Lane, Payload, count_chunk_cells, get_body_mut, get_body_size};

#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[error("a cell failed authentication")]
pub struct IntegrityError;

/// An endpoint's layers, outermost first. A client has one per hop, and a connector has only its own.
#[derive(Default)]
pub struct LayerStack {
    layers: Vec<Layer>,
    /// By lane, the start of a chunk that a relay has split between runs.
    partial_chunks: [Vec<Payload>; Lane::ALL.len()],
}

/// The received cells that [`LayerStack::read_body`] has not consumed.
pub struct ReceivedRun<'a> {
    lane: Lane,
    cells: &'a mut [Payload],
}

/// An authenticated sequence of messages.
#[derive(Debug, PartialEq, Eq)]
pub struct Body<'a> {
    pub layer_index: usize,
    pub bytes: Cow<'a, [u8]>,
}

impl LayerStack {
    pub fn len(&self) -> usize {
        self.layers.len()
    }

    pub fn is_empty(&self) -> bool {
        self.layers.is_empty()
    }

    pub fn push(&mut self, layer: Layer) {
        self.layers.reserve_exact(1);
        self.layers.push(layer);
    }

    /// For a connector. Returns `None` while a chunk is incomplete.
    pub fn capture_connector_layer(&self) -> Option<LayerSnapshot> {
        let [layer] = self.layers.as_slice() else { return None };
        self.partial_chunks.iter().all(Vec::is_empty).then(|| layer.capture_snapshot())
    }

    /// Seals the first `body_size` bytes of [`get_body_mut`] for the far endpoint, and returns how many cells they
    /// take. Cells must be sent in the order in which they are sealed, within each lane.
    ///
    /// # Panics
    /// Unless the last layer is the connector's.
    pub fn seal_chunk(&mut self, lane: Lane, cells: &mut [Payload], body_size: usize) -> usize {
        let chunk = &mut cells[..count_chunk_cells(body_size)];
        get_body_mut(chunk)[body_size..].fill(0);
        let Some((inner, relay_layers)) = self.layers.split_last_mut().filter(|(inner, _)| !inner.is_relay()) else {
            panic!("a chunk needs the connector's layer")
        };
        inner.seal_chunk(lane, chunk);
        relay_layers.iter_mut().for_each(|layer| layer.encrypt_cells(lane, chunk));
        chunk.len()
    }

    /// Fills one interactive cell with the start of `message` for the hop at `layer_index`, and returns the number
    /// of bytes taken. Only a message to a relay may need further cells.
    pub fn seal_message(&mut self, layer_index: usize, message: &[u8], cell: &mut Payload) -> usize {
        let cells = std::slice::from_mut(cell);
        if !self.layers[layer_index].is_relay() {
            get_body_mut(cells)[..message.len()].copy_from_slice(message);
            self.seal_chunk(Lane::Interactive, cells, message.len());
            return message.len();
        }
        let size = self.layers[layer_index].seal_fragment(message, &mut cells[0]);
        self.layers[..layer_index].iter_mut().for_each(|layer| layer.encrypt_cells(Lane::Interactive, cells));
        size
    }

    /// Returns the cells that carry `body`, for a peer that has no link to schedule them. A body for a relay is always
    /// sealed for the interactive lane.
    pub fn seal_body(&mut self, layer_index: usize, lane: Lane, mut body: &[u8]) -> Vec<Payload> {
        let mut cells = Vec::new();
        if !self.layers[layer_index].is_relay() {
            cells.resize(count_chunk_cells(body.len()), [0; _]);
            get_body_mut(&mut cells)[..body.len()].copy_from_slice(body);
            self.seal_chunk(lane, &mut cells, body.len());
            return cells;
        }
        while cells.is_empty() || !body.is_empty() {
            body = &body[self.seal_message(layer_index, body, cells.push_mut([0; _]))..];
        }
        cells
    }

    /// The caller must pass the result to [`Self::read_body`] until that returns `None`.
    pub fn start_run<'a>(&mut self, lane: Lane, cells: &'a mut [Payload]) -> ReceivedRun<'a> {
        if lane != Lane::Interactive {
            self.layers.iter_mut().filter(|layer| layer.is_relay()).for_each(|layer| layer.decrypt_cells(lane, cells));
        }
        ReceivedRun { lane, cells }
    }

    /// Returns the next body that `run` completes. An error must end the circuit.
    pub fn read_body<'a>(&mut self, run: &mut ReceivedRun<'a>) -> Result<Option<Body<'a>>, IntegrityError> {
        while !run.cells.is_empty() {
            let body = if run.lane == Lane::Interactive {
                self.read_interactive_cell(run.cells.split_off_first_mut().expect("the run is not empty"))?
            } else {
                self.read_chunk(run.lane, &mut run.cells)?
            };
            if body.is_some() {
                return Ok(body);
            }
        }
        Ok(None)
    }

    /// A relay's own cell can arrive between any two cells of this lane, and has none of the deeper layers.
    fn read_interactive_cell<'a>(&mut self, cell: &'a mut Payload) -> Result<Option<Body<'a>>, IntegrityError> {
        for (layer_index, layer) in self.layers.iter_mut().enumerate().filter(|(_, layer)| layer.is_relay()) {
            if let Recipient::ThisLayer(message) = layer.open_interactive_cell(cell)? {
                return Ok(message.map(|bytes| Body { layer_index, bytes: bytes.into() }));
            }
        }
        self.read_chunk(Lane::Interactive, &mut std::slice::from_mut(cell))
    }

    /// Consumes `cells` up to the end of the current chunk, and returns its body if that end is among them.
    fn read_chunk<'a>(
        &mut self,
        lane: Lane,
        cells: &mut &'a mut [Payload],
    ) -> Result<Option<Body<'a>>, IntegrityError> {
        let layer_index = self.layers.len().checked_sub(1).ok_or(IntegrityError)?;
        let (layer, partial) = (&mut self.layers[layer_index], &mut self.partial_chunks[lane as usize]);
        if layer.is_relay() {
            return Err(IntegrityError);
        }
        let length = match partial.first() {
            Some(first) => layer::get_chunk_length(first),
            None => layer.open_first_cell(lane, &mut cells[0])?,
        };
        let arrived = cells.split_off_mut(..cells.len().min(length - partial.len())).expect("the range is in bounds");
        if arrived.len() == length {
            layer.open_further_cells(lane, &mut arrived[1..])?;
            return Ok(Some(Body { layer_index, bytes: Cow::Borrowed(get_body_mut(arrived)) }));
        }
        partial.reserve_exact(length - partial.len());
        partial.extend_from_slice(arrived);
        if partial.len() < length {
            return Ok(None);
        }
        layer.open_further_cells(lane, &mut partial[1..])?;
        let mut bytes = std::mem::take(partial).into_flattened();
        bytes.drain(..CHUNK_HEADER_SIZE);
        bytes.truncate(get_body_size(length));
        Ok(Some(Body { layer_index, bytes: bytes.into() }))
    }
}
