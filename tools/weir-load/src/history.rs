//! What each end saw of each stream, as JSON lines.

use std::fs::File;
use std::io::{self, BufRead, BufReader, Write};
use std::net::SocketAddr;
use std::path::Path;
use std::sync::{Arc, Mutex};

use jiff::Timestamp;
use serde::{Deserialize, Serialize};

use crate::Error;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Side {
    Generator,
    Service,
}

/// How one direction of a stream ended.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Ending {
    /// It had not ended when this side aborted the stream.
    #[default]
    Open,
    Eof,
    /// Any I/O error.
    Reset,
    Mismatch,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct DirectionRecord {
    /// Bytes written, or bytes read and verified, including the header and control records.
    pub bytes: u64,
    /// Whether `bytes` includes the end record.
    pub is_complete: bool,
    pub ending: Ending,
}

/// One line of a history: one end of one stream.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct StreamRecord {
    pub side: Side,
    /// `None` at the service if no valid header arrived.
    pub id: Option<u64>,
    /// Weir's id, for the stream of an in-process client, which has no addresses.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub stream_id: Option<Box<str>>,
    pub local_address: Option<SocketAddr>,
    pub peer_address: Option<SocketAddr>,
    pub opened_at: Timestamp,
    pub closed_at: Timestamp,
    pub sent: DirectionRecord,
    pub received: DirectionRecord,
    /// Whether this side was deliberately not reading when it closed, and so could not observe a reset.
    pub is_stalled: bool,
}

/// A shared handle to a history file. Each record is written unbuffered when its stream closes.
#[derive(Clone)]
pub struct History(Option<Arc<Mutex<io::Result<File>>>>);

impl History {
    pub fn disabled() -> Self {
        Self(None)
    }

    pub fn create(path: &Path) -> Result<Self, Error> {
        let file = File::create(path).map_err(Error::from_io(format!("create {}", path.display())))?;
        Ok(Self(Some(Arc::new(Mutex::new(Ok(file))))))
    }

    /// Returns the first write error, after which the history is incomplete.
    pub(crate) fn check_writes(&self) -> Result<(), Error> {
        let Some(file) = &self.0 else { return Ok(()) };
        match &*file.lock().expect("no writer panics") {
            Ok(_) => Ok(()),
            Err(error) => Err(Error::from_io("write the history")(io::Error::new(error.kind(), error.to_string()))),
        }
    }

    /// Appends a stream record, or a break event of an in-process client.
    pub(crate) fn append_record(&self, record: &impl Serialize) {
        let Some(file) = &self.0 else { return };
        let mut line = serde_json::to_vec(record).expect("a record has only serializable fields");
        line.push(b'\n');
        let mut state = file.lock().expect("no writer panics");
        if let Ok(Err(error)) = state.as_mut().map(|file| file.write_all(&line)) {
            *state = Err(error);
        }
    }
}

/// Appends its record on drop, so that the stream of a cancelled task is in the history too.
pub(crate) struct Recorder {
    pub record: StreamRecord,
    history: History,
}

impl Recorder {
    pub fn new(history: History, side: Side, addresses: Option<(SocketAddr, SocketAddr)>) -> Self {
        let (opened_at, (local_address, peer_address)) = (Timestamp::now(), addresses.unzip());
        let record = StreamRecord {
            side,
            id: None,
            stream_id: None,
            local_address,
            peer_address,
            opened_at,
            closed_at: opened_at,
            sent: DirectionRecord::default(),
            received: DirectionRecord::default(),
            is_stalled: false,
        };
        Self { record, history }
    }
}

impl Drop for Recorder {
    fn drop(&mut self) {
        self.record.closed_at = Timestamp::now();
        self.history.append_record(&self.record);
    }
}

/// Skips break events, which [`crate::check::NodeLog::load`] reads.
pub fn read_history(path: &Path) -> Result<Vec<StreamRecord>, Error> {
    read_json_lines(path, |line| !line.contains("\"event\""))
}

/// Parses the lines of `path` for which `is_selected` returns true.
pub(crate) fn read_json_lines<T: serde::de::DeserializeOwned>(
    path: &Path,
    is_selected: impl Fn(&str) -> bool,
) -> Result<Vec<T>, Error> {
    let mut values = Vec::new();
    for (index, line) in BufReader::new(File::open(path).map_err(Error::from_read(path))?).lines().enumerate() {
        let line = line.map_err(Error::from_read(path))?;
        if is_selected(&line) {
            let locate_error = |source| Error::Json { location: format!("{}:{}", path.display(), index + 1), source };
            values.push(serde_json::from_str(&line).map_err(locate_error)?);
        }
    }
    Ok(values)
}
