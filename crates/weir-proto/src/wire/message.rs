//! What a chunk's body carries, under all its layers: a sequence of messages, then zero padding.

use serde::{Deserialize, Serialize};
use weir_directory::{Name, SignedCredential};

use super::{Outcome, Teardown, Violation};

/// In `received` and `confirmed`, a FIN counts as one byte after the data.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Message<'a> {
    /// Ends the sequence.
    Padding,
    /// Followed by `length` raw bytes.
    Data {
        stream: u64,
        offset: u64,
        length: u16,
    },
    Ack {
        stream: u64,
        received: u64,
        confirmed: u64,
        limit: u64,
    },
    Fin {
        stream: u64,
        offset: u64,
    },
    Open {
        stream: u64,
        service: Name,
        limit: u64,
    },
    /// Asks for an `Ack`.
    Probe {
        stream: u64,
    },
    End {
        stream: u64,
        outcome: Outcome,
        confirmed: u64,
    },
    EndAck {
        stream: u64,
    },
    /// Moves a session to the circuit that carries this message. `cause` is `None` unless the move follows a break.
    Activate {
        session: [u8; 16],
        epoch: u32,
        is_new: bool,
        rtt_us: u32,
        cause: Option<Box<Teardown>>,
    },
    /// The connector gave up the streams with an index below `dropped_below`. All others have resumed.
    Activated {
        epoch: u32,
        is_known: bool,
        dropped_below: u64,
    },
    Ping {
        sent_at: u64,
    },
    Pong {
        sent_at: u64,
    },
    Extend {
        next_hop: Name,
        is_urgent: bool,
        #[serde(serialize_with = "super::serialize_bytes")]
        handshake: &'a [u8],
    },
    Extended {
        #[serde(serialize_with = "super::serialize_bytes")]
        handshake: &'a [u8],
    },
    /// The connector has lost the circuit of `epoch`, and says so on the session's other circuits.
    Interrupted {
        epoch: u32,
        cause: Box<Teardown>,
    },
    /// Asks for a `BulkAck`, and for the `Ack` of `stream` to share its cell. `cell_count` is the sender's own total.
    AckRequest {
        stream: u64,
        cell_count: u64,
    },
    /// Echoes `cell_count`, with the RTT of the interactive lane.
    BulkAck {
        cell_count: u64,
        rtt_us: u32,
    },
    /// The connector has reported a break of `stream` that the client's `Activate` did not name.
    Resumed {
        stream: u64,
        cause: Box<Teardown>,
    },
}

/// The payload of the client's handshake with the connector.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Introduction {
    pub signed_credential: SignedCredential,
    /// The session that the circuit is built for.
    pub session: [u8; 16],
}

/// Removes the first message from `body` and returns it with its raw bytes. Returns `None` at the end.
pub fn read_message<'a>(body: &mut &'a [u8]) -> Result<Option<(Message<'a>, &'a [u8])>, Violation> {
    if body.is_empty() {
        return Ok(None);
    }
    let (message, rest) = postcard::take_from_bytes(body).map_err(|_| Violation::MalformedMessage)?;
    let data_length = match message {
        Message::Padding => return Ok(None),
        Message::Data { length, .. } => length.into(),
        _ => 0,
    };
    let (data, rest) = rest.split_at_checked(data_length).ok_or(Violation::MalformedMessage)?;
    *body = rest;
    Ok(Some((message, data)))
}

/// Appends messages to a chunk's body.
pub struct BodyWriter<'a> {
    body: &'a mut [u8],
    length: usize,
}

impl<'a> BodyWriter<'a> {
    pub fn new(body: &'a mut [u8]) -> Self {
        Self { body, length: 0 }
    }

    pub fn remaining(&self) -> usize {
        self.body.len() - self.length
    }

    /// Returns whether the message fitted.
    pub fn write_message(&mut self, message: &Message<'_>) -> bool {
        postcard::to_slice(message, &mut self.body[self.length..]).map(|encoded| self.length += encoded.len()).is_ok()
    }

    /// Writes a `Data` message for up to `available` bytes, and returns the space that the caller must fill.
    pub fn write_data(&mut self, stream: u64, offset: u64, available: usize) -> Option<&mut [u8]> {
        let remaining = self.remaining();
        let create_header = |length: usize| Message::Data { stream, offset, length: length as u16 };
        let header_size = postcard::serialized_size(&create_header(available.min(remaining))).ok()?;
        let length = available.min(remaining.checked_sub(header_size)?);
        if length == 0 || !self.write_message(&create_header(length)) {
            return None;
        }
        self.length += length;
        Some(&mut self.body[self.length - length..self.length])
    }

    /// Returns the number of bytes written.
    pub fn finish(self) -> usize {
        self.length
    }
}
