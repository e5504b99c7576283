//! The network's access record: who reached what, and what clients have reported for the help desk.

mod coverage;
mod ingest;
mod query;
mod retention;
mod user;

use std::time::SystemTime;

use weir_directory::access::UnixMilliseconds;

pub use self::{
    query::{AccessFilter, AccessRow, MAX_ROW_COUNT},
    user::{DeviceEntry, ErrorEntry, PathEntry, UserDetails},
};

pub(crate) fn get_unix_milliseconds() -> UnixMilliseconds {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64
}

/// A connector's times and counts are clamped, so that each fits its column and formats as a date.
fn to_column(value: u64) -> i64 {
    value.min(1 << 47) as i64
}
