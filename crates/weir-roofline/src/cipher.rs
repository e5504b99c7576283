//! One onion layer: an in-place AEAD operation with a 16-byte tag and one byte of associated data.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use aws_lc_rs::aead::{AES_128_GCM, Aad, Algorithm, CHACHA20_POLY1305, LessSafeKey, Nonce, UnboundKey};

use crate::{Case, RUN_DURATION, compare_cases, generate_random_bytes, measure_heap_bytes};

const ASSOCIATED_DATA: [u8; 1] = [1];
const BATCH_CELL_COUNT: usize = 32;
/// Bytes before the message in a cell. Messages are unaligned, as they are inside a TLS record.
const HEADER_LENGTH: usize = 4;
/// Each circuit has a sealing and an opening key.
const CIRCUIT_COUNT: usize = 30_000;

type Tag = [u8; 16];

trait LayerKey: 'static {
    const NAME: &str;
    fn new(secret: &[u8]) -> Self;
    fn seal_message(&self, counter: u64, message: &mut [u8]) -> Tag;
    /// Returns whether `tag` is valid.
    fn open_message(&self, counter: u64, message: &mut [u8], tag: &Tag) -> bool;
}

macro_rules! define_aegis_key {
    ($key:ident, $module:ident, $name:literal) => {
        struct $key([u8; 16]);

        impl LayerKey for $key {
            const NAME: &str = $name;
            fn new(secret: &[u8]) -> Self {
                Self(*secret.first_chunk().expect("secret is shorter than 16 bytes"))
            }
            fn seal_message(&self, counter: u64, message: &mut [u8]) -> Tag {
                let cipher = aegis::$module::$key::new(&self.0, &u128::from(counter).to_le_bytes());
                cipher.encrypt_in_place(message, &ASSOCIATED_DATA)
            }
            fn open_message(&self, counter: u64, message: &mut [u8], tag: &Tag) -> bool {
                let cipher = aegis::$module::$key::new(&self.0, &u128::from(counter).to_le_bytes());
                cipher.decrypt_in_place(message, tag, &ASSOCIATED_DATA).is_ok()
            }
        }
    };
}

macro_rules! define_aws_lc_key {
    ($key:ident, $algorithm:ident, $name:literal) => {
        struct $key(LessSafeKey);

        impl LayerKey for $key {
            const NAME: &str = $name;
            fn new(secret: &[u8]) -> Self {
                Self(create_aws_lc_key(&$algorithm, secret))
            }
            fn seal_message(&self, counter: u64, message: &mut [u8]) -> Tag {
                let tag = self.0.seal_in_place_separate_tag(create_nonce(counter), Aad::from(ASSOCIATED_DATA), message);
                tag.expect("seal failed").as_ref().try_into().expect("tag length is not 16")
            }
            fn open_message(&self, counter: u64, message: &mut [u8], tag: &Tag) -> bool {
                let nonce = create_nonce(counter);
                self.0.open_in_place_separate_tag(nonce, Aad::from(ASSOCIATED_DATA), tag, message).is_ok()
            }
        }
    };
}

define_aegis_key!(Aegis128L, aegis128l, "AEGIS-128L");
define_aegis_key!(Aegis128X2, aegis128x2, "AEGIS-128X2");
define_aegis_key!(Aegis128X4, aegis128x4, "AEGIS-128X4");
define_aws_lc_key!(AesGcm, AES_128_GCM, "AES-128-GCM");
define_aws_lc_key!(ChaChaPoly, CHACHA20_POLY1305, "ChaCha20-Poly1305");

fn create_aws_lc_key(algorithm: &'static Algorithm, secret: &[u8]) -> LessSafeKey {
    LessSafeKey::new(UnboundKey::new(algorithm, &secret[..algorithm.key_len()]).expect("invalid key length"))
}

fn create_nonce(counter: u64) -> Nonce {
    let mut nonce = [0; 12];
    nonce[..8].copy_from_slice(&counter.to_le_bytes());
    Nonce::assume_unique_for_key(nonce)
}

/// A key inside a larger circuit structure, so that 16-byte keys do not share cache lines.
#[repr(C, align(64))]
struct Layer<K> {
    key: K,
    counter: u64,
    _padding: [u8; 216],
}

/// Calls `operation` with the cell index, key and next counter of each cell in a batch. With `preload`, all counters
/// are advanced first, so the cache misses of the batch overlap.
fn process_batch<K>(
    layers: &mut [Layer<K>],
    indexes: &[usize; BATCH_CELL_COUNT],
    preload: bool,
    mut operation: impl FnMut(usize, &K, u64),
) {
    let advance_counter = |layer: &mut Layer<K>| {
        layer.counter += 1;
        layer.counter
    };
    let counters = preload.then(|| indexes.map(|index| advance_counter(&mut layers[index])));
    for (cell_index, &index) in indexes.iter().enumerate() {
        let counter = counters.as_ref().map_or_else(|| advance_counter(&mut layers[index]), |all| all[cell_index]);
        operation(cell_index, &layers[index].key, counter);
    }
}

#[derive(Clone, Copy, Debug)]
enum KeyDistribution {
    Single,
    /// Log-uniform, which approximates Zipf's law: the first 173 of 30,000 circuits carry half of the cells.
    Skewed,
    Uniform,
    /// Uniform, with the keys of a batch loaded before its first cell is processed.
    UniformPreloaded,
}

/// Returns nanoseconds per seal and per open of `length` bytes.
fn measure_layer<K: LayerKey>(length: usize, distribution: KeyDistribution) -> Result<[f64; 2]> {
    let secrets = generate_random_bytes(32 * CIRCUIT_COUNT);
    // Separate tables: a seal must not load the key of the following open into the cache.
    let [mut sealers, mut openers] = [(); 2].map(|()| {
        secrets.chunks(32).map(|secret| Layer { key: K::new(secret), counter: 0, _padding: [0; _] }).collect::<Vec<_>>()
    });
    let cell_size = (HEADER_LENGTH + length).next_multiple_of(512);
    let plaintext = generate_random_bytes(BATCH_CELL_COUNT * cell_size);
    let (mut cells, mut tags) = (plaintext.clone(), [Tag::default(); BATCH_CELL_COUNT]);
    let preload = matches!(distribution, KeyDistribution::UniformPreloaded);
    let (mut durations, mut cell_count, mut is_valid) = ([Duration::ZERO; 2], 0, true);
    while durations[0] + durations[1] < RUN_DURATION {
        let indexes = [(); BATCH_CELL_COUNT].map(|()| {
            let fraction: f64 = rand::random();
            match distribution {
                KeyDistribution::Single => 0,
                KeyDistribution::Skewed => (CIRCUIT_COUNT as f64).powf(fraction) as usize - 1,
                KeyDistribution::Uniform | KeyDistribution::UniformPreloaded => {
                    (CIRCUIT_COUNT as f64 * fraction) as usize
                }
            }
        });
        let seal_start = Instant::now();
        process_batch(&mut sealers, &indexes, preload, |index, key, counter| {
            tags[index] = key.seal_message(counter, &mut cells[index * cell_size + HEADER_LENGTH..][..length]);
        });
        let open_start = Instant::now();
        process_batch(&mut openers, &indexes, preload, |index, key, counter| {
            is_valid &=
                key.open_message(counter, &mut cells[index * cell_size + HEADER_LENGTH..][..length], &tags[index]);
        });
        durations[1] += open_start.elapsed();
        durations[0] += open_start - seal_start;
        cell_count += BATCH_CELL_COUNT;
    }
    ensure!(is_valid && cells == plaintext, "a tag is invalid or the opened cells differ from the plaintext");
    Ok(durations.map(|duration| duration.as_nanos() as f64 / cell_count as f64))
}

fn create_case<K: LayerKey>(length: usize, distribution: KeyDistribution) -> Case<2> {
    Case::new(format!("{}, {length} bytes, {distribution:?}", K::NAME), move || {
        measure_layer::<K>(length, distribution)
    })
}

/// The middle layer of a 1,024-byte cell.
pub fn create_roofline_case() -> Case<2> {
    create_case::<Aegis128L>(988, KeyDistribution::UniformPreloaded)
}

fn add_cases<K: LayerKey>(cases: &mut Vec<Case<2>>) -> Result<()> {
    let heap_bytes = measure_heap_bytes(|| Ok(K::new(&[0; 32])))?;
    println!("{} key: {} bytes inline, {heap_bytes} on the heap", K::NAME, size_of::<K>());
    let lengths = [476, 896, 956, 960, 972, 988, 992, 1004, 1024, 2012];
    cases.extend(lengths.map(|length| create_case::<K>(length, KeyDistribution::Single)));
    let distributions = [KeyDistribution::Skewed, KeyDistribution::Uniform, KeyDistribution::UniformPreloaded];
    cases.extend(distributions.map(|distribution| create_case::<K>(988, distribution)));
    cases.extend([476, 2012].map(|length| create_case::<K>(length, KeyDistribution::Uniform)));
    Ok(())
}

pub fn compare_ciphers(run_count: usize) -> Result<()> {
    let mut cases = Vec::new();
    add_cases::<Aegis128L>(&mut cases)?;
    add_cases::<Aegis128X2>(&mut cases)?;
    add_cases::<Aegis128X4>(&mut cases)?;
    add_cases::<AesGcm>(&mut cases)?;
    add_cases::<ChaChaPoly>(&mut cases)?;
    compare_cases("Cipher, length, key distribution", ["seal, ns", "open, ns"], run_count, cases)?;
    Ok(())
}
