//! TLS 1.3 record protection (RFC 8446, section 5) in the caller's buffer. rustls keeps the key schedule.

mod key;
#[cfg(test)]
mod tests;

use std::{fmt, ops::Range};

use rustls::{
    ConnectionTrafficSecrets, ExtractedSecrets, client::ClientConnectionData, kernel::KernelConnection,
    server::ServerConnectionData,
};

pub(crate) use self::key::TAG_SIZE;
pub use self::key::{RecordCipher, RecordKey};
use crate::tls::suites::import_key;

/// The bytes of a record before its plaintext.
pub const RECORD_HEADER_SIZE: usize = 5;
/// The bytes of a record after its plaintext: the content type and the tag.
pub const RECORD_TRAILER_SIZE: usize = 1 + TAG_SIZE;
pub const MAX_RECORD_PLAINTEXT: usize = 16_384;
/// The largest record that is sent or accepted. A receive buffer needs at least this size.
pub const MAX_RECORD_SIZE: usize = RECORD_HEADER_SIZE + MAX_RECORD_PLAINTEXT + RECORD_TRAILER_SIZE;
/// The space that [`RecordLayer::write_key_update`] needs.
pub const KEY_UPDATE_RECORD_SIZE: usize = RECORD_HEADER_SIZE + KEY_UPDATE_MESSAGE.len() + RECORD_TRAILER_SIZE;

/// RFC 8446, section 5.5, allows 2^24.5 records under one AES-GCM key.
const RECORDS_PER_KEY: u64 = 1 << 22;

const ALERT: u8 = 21;
pub(crate) const HANDSHAKE: u8 = 22;
const APPLICATION_DATA: u8 = 23;
const NEW_SESSION_TICKET: u8 = 4;
const KEY_UPDATE: u8 = 24;
const KEY_UPDATE_MESSAGE: [u8; 5] = [KEY_UPDATE, 0, 0, 1, 0];

/// Why a received record ends the connection.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum RecordError {
    #[error("a TLS record of {0} bytes exceeds the limit of {MAX_RECORD_SIZE}")]
    Oversize(usize),
    #[error("a TLS record failed authentication")]
    Authentication,
    #[error("a TLS record has the unexpected content type {0}")]
    UnexpectedContentType(u8),
    #[error("a TLS record has a malformed or unexpected control message")]
    UnexpectedMessage,
    #[error("the peer sent TLS alert {0}")]
    Alert(u8),
}

/// The first record of a buffer, decrypted.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct OpenedRecord {
    /// The size of the record, which is the offset of the next one.
    pub consumed: usize,
    /// The application data in the buffer. It is empty for a control record.
    pub plaintext: Range<usize>,
}

/// Both directions of an established link. It does no I/O, and allocates only at a key update.
///
/// Records must be sent in the order in which they were sealed. Call [`Self::write_key_update`] before each batch.
pub struct RecordLayer {
    send: TrafficKey,
    receive: TrafficKey,
    is_update_requested: bool,
    schedule: Box<KeySchedule>,
}

impl RecordLayer {
    pub(crate) fn new(secrets: ExtractedSecrets, schedule: KeySchedule) -> Self {
        let (send, receive) = (schedule.create_key(secrets.tx), schedule.create_key(secrets.rx));
        Self { send, receive, is_update_requested: false, schedule: Box::new(schedule) }
    }

    /// Encrypts `record`, which is header space, at most [`MAX_RECORD_PLAINTEXT`] bytes, and trailer space.
    ///
    /// # Panics
    /// If the length of `record` does not fit that layout.
    pub fn seal(&mut self, record: &mut [u8]) {
        debug_assert!(self.send.sequence < 4 * RECORDS_PER_KEY, "the caller does not call write_key_update");
        self.send.seal(APPLICATION_DATA, record);
    }

    /// Decrypts the record at the start of `buffer`. Returns `None`, with `buffer` unmodified, if it is incomplete.
    /// Every error is fatal to the connection.
    pub fn open(&mut self, buffer: &mut [u8]) -> Result<Option<OpenedRecord>, RecordError> {
        let Some(consumed) = get_record_size(buffer) else { return Ok(None) };
        if buffer[0] != APPLICATION_DATA {
            return Err(RecordError::UnexpectedContentType(buffer[0]));
        }
        if consumed > MAX_RECORD_SIZE {
            return Err(RecordError::Oversize(consumed));
        }
        let Some(record) = buffer.get_mut(..consumed) else { return Ok(None) };
        let length = match self.receive.open(record)? {
            (APPLICATION_DATA, content) => content.len(),
            (HANDSHAKE, messages) => self.handle_messages(messages).map(|()| 0)?,
            (ALERT, &[_level, description]) => return Err(RecordError::Alert(description)),
            (content_type, _) => return Err(RecordError::UnexpectedContentType(content_type)),
        };
        Ok(Some(OpenedRecord { consumed, plaintext: RECORD_HEADER_SIZE..RECORD_HEADER_SIZE + length }))
    }

    /// Writes a KeyUpdate record at the start of `buffer` if one is due, and returns its size or 0.
    /// The update stays due if `buffer` is shorter than [`KEY_UPDATE_RECORD_SIZE`].
    pub fn write_key_update(&mut self, buffer: &mut [u8]) -> usize {
        let is_due = self.is_update_requested || self.send.sequence >= RECORDS_PER_KEY;
        let Some(record) = buffer.get_mut(..KEY_UPDATE_RECORD_SIZE).filter(|_| is_due) else { return 0 };
        record[RECORD_HEADER_SIZE..][..KEY_UPDATE_MESSAGE.len()].copy_from_slice(&KEY_UPDATE_MESSAGE);
        self.send.seal(HANDSHAKE, record);
        self.send = self.schedule.derive_send_key();
        self.is_update_requested = false;
        KEY_UPDATE_RECORD_SIZE
    }

    /// Makes a key update due without sealing [`RECORDS_PER_KEY`] records.
    #[cfg(test)]
    pub(crate) fn request_key_update(&mut self) {
        self.is_update_requested = true;
    }

    fn handle_messages(&mut self, mut messages: &[u8]) -> Result<(), RecordError> {
        loop {
            match *messages {
                // A KeyUpdate must end its record, because what follows it is under the next key.
                [KEY_UPDATE, 0, 0, 1, request @ (0 | 1)] => {
                    self.is_update_requested |= request == 1;
                    self.receive = self.schedule.derive_receive_key();
                    return Ok(());
                }
                // Most TLS servers send tickets unless told otherwise.
                [NEW_SESSION_TICKET, 0, high, low, ref rest @ ..]
                    if matches!(*self.schedule, KeySchedule::Client(_)) =>
                {
                    let length = usize::from(u16::from_be_bytes([high, low]));
                    messages = rest.get(length..).ok_or(RecordError::UnexpectedMessage)?;
                    if messages.is_empty() {
                        return Ok(());
                    }
                }
                _ => return Err(RecordError::UnexpectedMessage),
            }
        }
    }
}

impl fmt::Debug for RecordLayer {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("RecordLayer").finish_non_exhaustive()
    }
}

/// Returns the size, header included, of the record that starts `buffer`, if its header is complete.
pub fn get_record_size(buffer: &[u8]) -> Option<usize> {
    let &[_, _, _, high, low] = buffer.first_chunk()?;
    Some(RECORD_HEADER_SIZE + usize::from(u16::from_be_bytes([high, low])))
}

pub(crate) enum KeySchedule {
    Client(KernelConnection<ClientConnectionData>),
    Server(KernelConnection<ServerConnectionData>),
}

impl KeySchedule {
    fn create_key(&self, (sequence, secrets): (u64, ConnectionTrafficSecrets)) -> TrafficKey {
        let suite = match self {
            Self::Client(connection) => connection.negotiated_cipher_suite(),
            Self::Server(connection) => connection.negotiated_cipher_suite(),
        };
        TrafficKey { key: import_key(suite, &secrets), sequence }
    }

    fn derive_send_key(&mut self) -> TrafficKey {
        let secrets = match self {
            Self::Client(connection) => connection.update_tx_secret(),
            Self::Server(connection) => connection.update_tx_secret(),
        };
        self.create_key(secrets.expect("TLS 1.3 supports key updates"))
    }

    fn derive_receive_key(&mut self) -> TrafficKey {
        let secrets = match self {
            Self::Client(connection) => connection.update_rx_secret(),
            Self::Server(connection) => connection.update_rx_secret(),
        };
        self.create_key(secrets.expect("TLS 1.3 supports key updates"))
    }
}

struct TrafficKey {
    key: RecordKey,
    sequence: u64,
}

impl TrafficKey {
    fn take_sequence(&mut self) -> u64 {
        self.sequence += 1;
        self.sequence - 1
    }

    fn seal(&mut self, content_type: u8, record: &mut [u8]) {
        let size = record.len();
        assert!((RECORD_HEADER_SIZE + RECORD_TRAILER_SIZE..=MAX_RECORD_SIZE).contains(&size), "record size {size}");
        let (header, body) = record.split_at_mut(RECORD_HEADER_SIZE);
        let [high, low] = (body.len() as u16).to_be_bytes();
        header.copy_from_slice(&[APPLICATION_DATA, 3, 3, high, low]);
        body[body.len() - RECORD_TRAILER_SIZE] = content_type;
        let sequence = self.take_sequence();
        self.key.seal(sequence, header, body);
    }

    /// Returns the content type and the content, without padding.
    fn open<'a>(&mut self, record: &'a mut [u8]) -> Result<(u8, &'a [u8]), RecordError> {
        let (header, body) = record.split_at_mut(RECORD_HEADER_SIZE);
        let sequence = self.take_sequence();
        let padded = self.key.open(sequence, header, body).ok_or(RecordError::Authentication)?;
        let type_index = padded.iter().rposition(|byte| *byte != 0).ok_or(RecordError::UnexpectedContentType(0))?;
        Ok((padded[type_index], &padded[..type_index]))
    }
}
