//! TLS 1.3 record protection in place. Framing is negligible beside the AEAD, so only the AEAD is measured.

use std::time::Instant;

use anyhow::{Context, Result, ensure};
use weir_transport::{RECORD_HEADER_SIZE, RECORD_TRAILER_SIZE, RecordCipher, RecordKey};

use crate::{RUN_DURATION, compute_cost_per_kibibyte, generate_random_bytes};

const PAYLOAD_LENGTH: usize = 16 << 10;

/// Returns the sum of seal and open, because a relay does both to each byte.
pub fn measure_records() -> Result<f64> {
    let cipher = RecordCipher::list_preferred()[0];
    let key =
        RecordKey::new(cipher, &generate_random_bytes(cipher.key_size()), &generate_random_bytes(cipher.iv_size()));
    let plaintext = generate_random_bytes(RECORD_HEADER_SIZE + PAYLOAD_LENGTH + RECORD_TRAILER_SIZE);
    let mut record = plaintext.clone();
    let (header, body) = record.split_at_mut(RECORD_HEADER_SIZE);
    let (start, mut record_count) = (Instant::now(), 0_usize);
    while start.elapsed() < RUN_DURATION {
        key.seal(record_count as u64, header, body);
        key.open(record_count as u64, header, body).context("a record failed authentication")?;
        record_count += 1;
    }
    let duration = start.elapsed();
    ensure!(
        record.starts_with(&plaintext[..RECORD_HEADER_SIZE + PAYLOAD_LENGTH]),
        "the opened record differs from the plaintext"
    );
    Ok(compute_cost_per_kibibyte(duration, record_count * PAYLOAD_LENGTH))
}
