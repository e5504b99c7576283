//! An echo that precedes a link's first record, and shows whether a connection carries full-size packets both ways.

use std::{io, time::Duration};

use tokio::time::{Instant, timeout};

use crate::SecureConnection;

/// No protocol version is 0.
const PROBE_PREFIX: &[u8] = b"\0probe";
/// Fills two Ethernet packets.
const PROBE_RECORD_SIZE: usize = 3 << 10;
pub const MIN_PROBE_SIZE: usize = 2 * PROBE_RECORD_SIZE;
/// A listener echoes no more on one connection.
pub const MAX_PROBE_SIZE: usize = 43 * PROBE_RECORD_SIZE;
/// The echoes of this many records fit in a socket's initial receive buffer, so a write never waits for a read.
const MAX_OUTSTANDING_COUNT: usize = 8;
/// On a slow link a probe sends less, so that it ends before the listener's handshake timeout.
const MAX_SEND_TIME: Duration = Duration::from_secs(5);

impl SecureConnection {
    /// Like [`Self::read_record`], for a listener's first record. It echoes the probe records before that.
    pub async fn read_first_record(&mut self) -> io::Result<Vec<u8>> {
        let mut echoed_size = 0;
        loop {
            let record = self.read_record().await?;
            if !record.starts_with(PROBE_PREFIX) {
                return Ok(record);
            }
            echoed_size += record.len().max(PROBE_RECORD_SIZE);
            if echoed_size > MAX_PROBE_SIZE {
                let message = format!("the probe exceeds {MAX_PROBE_SIZE} bytes");
                return Err(io::Error::new(io::ErrorKind::InvalidData, message));
            }
            self.write_record(&record).await?;
        }
    }

    /// Has the listener echo `size` bytes. The error is the number of bytes that returned before the connection ended,
    /// or before a record took longer than `record_timeout`.
    pub(crate) async fn exchange_probe(&mut self, size: usize, record_timeout: Duration) -> Result<(), usize> {
        let mut record = PROBE_PREFIX.to_vec();
        record.resize(PROBE_RECORD_SIZE, 0);
        let record_count = size.clamp(MIN_PROBE_SIZE, MAX_PROBE_SIZE).div_ceil(PROBE_RECORD_SIZE);
        let (start, mut sent_count, mut echo_count) = (Instant::now(), 0, 0);
        loop {
            let window = (echo_count + 1).min(MAX_OUTSTANDING_COUNT);
            let end = if start.elapsed() < MAX_SEND_TIME { record_count.min(echo_count + window) } else { sent_count };
            if echo_count == end {
                return Ok(());
            }
            let exchange = async {
                for _ in sent_count..end {
                    self.write_record(&record).await?;
                }
                self.read_record().await
            };
            match timeout(record_timeout, exchange).await {
                Ok(Ok(echo)) if echo == record => (sent_count, echo_count) = (end, echo_count + 1),
                _ => return Err(echo_count * PROBE_RECORD_SIZE),
            }
        }
    }
}
