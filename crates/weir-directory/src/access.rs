//! What a connector records about streams and clients, and sends to the controller.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::{Credential, Destination, Name, diagnosis::ClientReport};

/// Milliseconds since the Unix epoch.
pub type UnixMilliseconds = u64;

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Accessor {
    pub user: Name,
    /// The start of the device's public key. A renewal keeps it, and an enrollment replaces it.
    pub device: Name,
}

impl Accessor {
    pub fn format_device(keys: &crate::PublicKeys) -> Name {
        let device = format!("key-{}", data_encoding::HEXLOWER.encode(&keys.signing.0[..6]));
        device.parse().expect("hexadecimal digits are valid in a name")
    }
}

impl From<&Credential> for Accessor {
    fn from(credential: &Credential) -> Self {
        Self { user: credential.name.clone(), device: Self::format_device(&credential.keys) }
    }
}

/// A stream that has opened, ended or been refused. An entry with an `end` replaces one without.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct StreamAccess {
    /// The connector draws it for each session. With `stream_index` it is a key that no client can repeat.
    pub session_token: u64,
    /// With `stream_index`, the `stream_id` of the logs.
    pub session_id: u64,
    pub stream_index: u64,
    pub service: Name,
    pub destination: Option<Destination>,
    pub age_ms: u64,
    pub end: Option<StreamEnd>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct StreamEnd {
    pub is_refused: bool,
    /// The code of a refusal's or a reset's reason.
    pub reason: Option<Name>,
    /// Written to the service, and read from it.
    pub uploaded_bytes: u64,
    pub downloaded_bytes: u64,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum AccessEvent {
    Stream(StreamAccess),
    Client(ClientReport),
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct AccessEntry {
    pub recorded_at: UnixMilliseconds,
    pub accessor: Accessor,
    pub event: AccessEvent,
}

/// Consecutive entries of one connector process. Batches may overlap and may be sent any number of times.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct AccessBatch {
    /// When the process started, in microseconds since the Unix epoch.
    pub process: u64,
    /// The process numbers its entries from 0, those that it has had to drop included.
    pub first_sequence: u64,
    pub entries: Vec<AccessEntry>,
    /// Every entry before this time has a number below [`Self::get_end_sequence`].
    pub complete_until: UnixMilliseconds,
    /// The process has stopped, and records nothing more.
    pub is_final: bool,
    /// It travels in the URL's query and in the name of a spool file, because version 0.3.0 refuses a longer batch. That
    /// version sends none.
    #[serde(skip)]
    pub coverage: Option<Coverage>,
    /// The process has repeated the openings of all its open streams after this sequence number, and before this batch's
    /// end. It travels in the URL's query, and only with `coverage`.
    #[serde(skip)]
    pub repeated_after: Option<u64>,
}

/// Since when no process of a connector other than the batch's has served.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Coverage {
    SinceEnrollment,
    Since(UnixMilliseconds),
}

/// The name of a file in a connector's spool, without its extension.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct SpoolFileName {
    pub process: u64,
    pub number: u64,
    /// Version 0.3.0 writes neither this nor `checksum`.
    pub coverage: Option<Coverage>,
    /// The CRC-32 of the file.
    pub checksum: Option<u32>,
}

const SINCE_ENROLLMENT: &str = "enrollment";

impl SpoolFileName {
    pub fn parse(text: &str) -> Option<Self> {
        let mut fields = text.split('-');
        let [process, number] = [(); 2].map(|()| u64::from_str_radix(fields.next()?, 16).ok());
        let coverage = match fields.next() {
            Some(SINCE_ENROLLMENT) => Some(Coverage::SinceEnrollment),
            time => time.and_then(|time| time.parse().ok()).map(Coverage::Since),
        };
        let checksum = fields.next().and_then(|checksum| u32::from_str_radix(checksum, 16).ok());
        // The spool is delivered in the order of its names, so only the canonical form is valid.
        Some(Self { process: process?, number: number?, coverage, checksum }).filter(|name| name.to_string() == text)
    }
}

impl fmt::Display for SpoolFileName {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:016x}-{:016x}", self.process, self.number)?;
        let Some(checksum) = self.checksum else { return Ok(()) };
        match self.coverage {
            Some(Coverage::Since(time)) => write!(formatter, "-{time}-{checksum:08x}"),
            Some(Coverage::SinceEnrollment) => write!(formatter, "-{SINCE_ENROLLMENT}-{checksum:08x}"),
            None => write!(formatter, "--{checksum:08x}"),
        }
    }
}

impl AccessBatch {
    /// A running connector writes a batch at least this often, so that silence shows a gap.
    pub const MAX_INTERVAL_MS: u64 = 20_000;

    pub fn get_end_sequence(&self) -> u64 {
        self.first_sequence.saturating_add(self.entries.len() as u64)
    }
}
