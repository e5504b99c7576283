//! TLS 1.3 record protection in place. Framing is negligible beside the AEAD, so only the AEAD is measured.

use std::time::Instant;

use anyhow::{Result, ensure};
use aws_lc_rs::aead::{AES_128_GCM, Aad, LessSafeKey, Nonce, UnboundKey};

use crate::{RUN_DURATION, compute_cost_per_kibibyte, generate_random_bytes};

const HEADER_LENGTH: usize = 5;
const PAYLOAD_LENGTH: usize = 16 << 10;

/// Returns the sum of seal and open, because a relay does both to each byte.
pub fn measure_records() -> Result<f64> {
    let key = LessSafeKey::new(UnboundKey::new(&AES_128_GCM, &generate_random_bytes(16))?);
    // The content type is one more byte of plaintext after the payload.
    let plaintext = generate_random_bytes(HEADER_LENGTH + PAYLOAD_LENGTH + 1);
    let mut record = plaintext.clone();
    let (header, body) = record.split_at_mut(HEADER_LENGTH);
    let (start, mut record_count) = (Instant::now(), 0_usize);
    while start.elapsed() < RUN_DURATION {
        let create_nonce = || Nonce::try_assume_unique_for_key(&(record_count as u128).to_be_bytes()[4..]);
        let tag = key.seal_in_place_separate_tag(create_nonce()?, Aad::from(&header), body)?;
        key.open_in_place_separate_tag(create_nonce()?, Aad::from(&header), tag.as_ref(), body)?;
        record_count += 1;
    }
    let duration = start.elapsed();
    ensure!(record == plaintext, "the opened record differs from the plaintext");
    Ok(compute_cost_per_kibibyte(duration, record_count * PAYLOAD_LENGTH))
}
