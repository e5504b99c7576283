//! Formats an event as one line of JSON.
//!
//! A connector logs two lines per stream on its event loop, where `tracing_subscriber`'s formatter, which validates and
//! copies each fragment of a line separately, took a seventh of the time. See `journal/stream-opens.md`.

use std::{
    fmt::{self, Write as _},
    io::Write as _,
    time::SystemTime,
};

use serde::Serialize;
use tracing::{
    Event,
    field::{Field, Visit},
};

/// Fits a stream's line.
const LINE_CAPACITY: usize = 512;

/// Returns `timestamp`, `level` and the event's fields as an object, followed by a newline.
pub fn format_event(event: &Event<'_>, time: SystemTime) -> Vec<u8> {
    let mut object = Object { line: Vec::with_capacity(LINE_CAPACITY), text: String::new() };
    let (timestamp, level) = (humantime::format_rfc3339_micros(time), event.metadata().level().as_str());
    write!(object.line, r#"{{"timestamp":"{timestamp}","level":"{level}""#).expect("the time is before the year 10000");
    if event.metadata().fields().field("event").is_none() {
        object.line.extend_from_slice(br#","event":"library_message""#);
    }
    event.record(&mut object);
    object.line.extend_from_slice(b"}\n");
    object.line
}

struct Object {
    line: Vec<u8>,
    /// Reused for each value that must be formatted before it is escaped.
    text: String,
}

fn append_member(line: &mut Vec<u8>, field: &Field, value: impl Serialize) {
    line.push(b',');
    serde_json::to_writer(&mut *line, field.name()).expect("a string is valid JSON");
    line.push(b':');
    serde_json::to_writer(line, &value).expect("strings, numbers and booleans are valid JSON");
}

impl Visit for Object {
    fn record_str(&mut self, field: &Field, value: &str) {
        append_member(&mut self.line, field, value);
    }

    fn record_u64(&mut self, field: &Field, value: u64) {
        append_member(&mut self.line, field, value);
    }

    fn record_i64(&mut self, field: &Field, value: i64) {
        append_member(&mut self.line, field, value);
    }

    fn record_f64(&mut self, field: &Field, value: f64) {
        append_member(&mut self.line, field, value);
    }

    fn record_bool(&mut self, field: &Field, value: bool) {
        append_member(&mut self.line, field, value);
    }

    fn record_debug(&mut self, field: &Field, value: &dyn fmt::Debug) {
        self.text.clear();
        // A value that fails to format is logged as far as it got.
        _ = write!(self.text, "{value:?}");
        append_member(&mut self.line, field, &self.text);
    }
}
