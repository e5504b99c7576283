//! Ways to interpret an input.

use serde::{Deserialize, Serialize};
use tokio::io::{AsyncRead, AsyncReadExt};
use weir_proto::wire::{HOP_COUNT, Lane, MAX_BODY_SIZE};

/// Keeps the slowest input within a small multiple of the fastest.
const MAX_STEP_COUNT: usize = 64;
/// An upper bound.
const SEGMENT_HEADER_SIZE: usize = 32;

/// Decodes steps up to the first malformed one, so that a mutation leaves the steps before it intact.
pub fn decode_steps<'a, T: Deserialize<'a>>(mut input: &'a [u8]) -> impl Iterator<Item = T> {
    let decode_step = move || {
        let step;
        (step, input) = postcard::take_from_bytes(input).ok()?;
        Some(step)
    };
    std::iter::from_fn(decode_step).take(MAX_STEP_COUNT)
}

pub fn encode_steps<T: Serialize>(steps: impl IntoIterator<Item = T>) -> Vec<u8> {
    steps.into_iter().flat_map(|step| weir_directory::encode(&step)).collect()
}

/// The plaintext of a chunk, which a target seals with the circuit's real keys.
#[derive(Serialize, Deserialize)]
pub struct Cell {
    pub hop_index: u8,
    pub lane: Lane,
    pub body: Vec<u8>,
}

impl Cell {
    pub fn for_last_hop(body: Vec<u8>) -> Self {
        Self { hop_index: HOP_COUNT as u8 - 1, lane: Lane::Interactive, body }
    }

    pub fn get_hop_index(&self) -> usize {
        usize::from(self.hop_index) % HOP_COUNT
    }

    /// The start of the body, which leaves room for the header of a segment.
    pub fn get_signals(&self) -> &[u8] {
        &self.get_body()[..self.get_body().len().min(MAX_BODY_SIZE - SEGMENT_HEADER_SIZE)]
    }

    pub fn get_body(&self) -> &[u8] {
        &self.body[..self.body.len().min(MAX_BODY_SIZE)]
    }
}

/// Returns a reader of `input` whose first reads return at most `chunk_size` bytes.
pub fn create_chunked_reader(mut input: &[u8], chunk_size: u8) -> Box<dyn AsyncRead + Unpin + '_> {
    let mut reader: Box<dyn AsyncRead + Unpin> = Box::new(tokio::io::empty());
    for _ in 0..MAX_STEP_COUNT {
        let Some(chunk) = input.split_off(..usize::from(chunk_size.max(1))) else { break };
        reader = Box::new(reader.chain(chunk));
    }
    Box::new(reader.chain(input))
}
