//! Stores and loads the signed directory and the authority.
//!
//! The database holds the whole directory in one value, which earlier releases read and write too. A write holds the
//! network's lock, so only its changes cross the link to PostgreSQL: the server patches the value, and the other
//! replicas read deltas.

use std::collections::HashMap;

use aws_lc_rs::digest::{SHA256, digest};
use sqlx::{AnyConnection, Row, any::AnyRow};
use weir_directory::{Authority, Directory, KeyChain, Scope, encode};

use crate::{database::get_encoded, error::Error, key_file::KeyFile, snapshot::Snapshot};

/// A replica that has missed more deltas reads the whole directory.
const RETAINED_DELTA_COUNT: i64 = 32;
/// A patch finds the unchanged ranges that contain an aligned block of this many bytes.
const BLOCK_SIZE: usize = 64;
/// The concatenation makes the server decompress the previous value once, instead of once for each range.
const APPLY_PATCH: &str = "UPDATE signed_state SET sealed_authority = $1, directory = ( \
    SELECT string_agg(substr((SELECT directory || $2 FROM signed_state), start + 1, size), ''::bytea ORDER BY index) \
    FROM unnest(string_to_array($3, ',')::int[], string_to_array($4, ',')::int[]) \
    WITH ORDINALITY AS ranges (start, size, index)) RETURNING sha256(directory)";

/// Replaces the stored directory `base` with `directory`.
pub(crate) async fn store_signed_state(
    connection: &mut AnyConnection,
    is_sqlite: bool,
    sealed_authority: &[u8],
    base: &Directory,
    directory: &Directory,
) -> Result<(), Error> {
    let (bytes, version) = (encode(&directory.create_update(0, Scope::Full)), directory.version() as i64);
    sqlx::query("UPDATE network SET directory_version = $1").bind(version).execute(&mut *connection).await?;
    if !is_sqlite && base.version() > 0 {
        let statement = "DELETE FROM directory_deltas WHERE version NOT IN \
                         (SELECT version FROM directory_deltas WHERE version < $1 ORDER BY version DESC LIMIT $2)";
        sqlx::query(statement).bind(version).bind(RETAINED_DELTA_COUNT).execute(&mut *connection).await?;
        let delta = encode(&directory.create_update(base.version(), Scope::Full));
        let query = sqlx::query("INSERT INTO directory_deltas VALUES ($1, $2, $3)");
        query.bind(version).bind(sealed_authority).bind(delta).execute(&mut *connection).await?;

        let patch = Patch::new(&encode(&base.create_update(0, Scope::Full)), &bytes);
        let query = sqlx::query_scalar(APPLY_PATCH).bind(sealed_authority).bind(patch.literals);
        let query = query.bind(join_numbers(&patch.starts)).bind(join_numbers(&patch.sizes));
        let stored_hash: Option<Vec<u8>> = query.fetch_optional(&mut *connection).await?;
        if stored_hash.as_deref() == Some(digest(&SHA256, &bytes).as_ref()) {
            return Ok(());
        }
    }
    sqlx::query("DELETE FROM signed_state").execute(&mut *connection).await?;
    let query = sqlx::query("INSERT INTO signed_state VALUES ($1, $2)");
    query.bind(sealed_authority).bind(bytes).execute(connection).await?;
    Ok(())
}

pub(crate) async fn load_snapshot(connection: &mut AnyConnection, key_file: &KeyFile) -> Result<Snapshot, Error> {
    let Some(row) = sqlx::query("SELECT * FROM signed_state").fetch_optional(connection).await? else {
        return Ok(Snapshot::create_empty(key_file));
    };
    let authority = open_authority(&row, key_file)?;
    let root = KeyChain::new(authority.chain().root());
    let directory = Directory::apply_update(None, &root, Scope::Full, get_encoded(&row, "directory")?)?;
    Ok(Snapshot::new(authority, directory, key_file, None))
}

/// Returns `None` unless the stored deltas lead from `current` to `version`. Earlier releases store none.
pub(crate) async fn load_deltas(
    connection: &mut AnyConnection,
    key_file: &KeyFile,
    current: &Snapshot,
    version: u64,
) -> Result<Option<Snapshot>, Error> {
    if current.directory.version() == 0 {
        return Ok(None);
    }
    let query = sqlx::query("SELECT * FROM directory_deltas WHERE version > $1 AND version <= $2 ORDER BY version");
    let rows = query.bind(current.directory.version() as i64).bind(version as i64).fetch_all(connection).await?;
    let apply_delta = |base: Option<Directory>, row| {
        let (base, delta) = (base.as_ref().unwrap_or(&current.directory), get_encoded(row, "delta").ok()?);
        Directory::apply_update(Some(base), &base.head().chain, Scope::Full, delta).ok().map(Some)
    };
    let directory = rows.iter().try_fold(None, apply_delta).flatten().filter(|it| it.version() == version);
    let Some((directory, row)) = directory.zip(rows.last()) else { return Ok(None) };
    Ok(Some(Snapshot::new(open_authority(row, key_file)?, directory, key_file, Some(current))))
}

fn open_authority(row: &AnyRow, key_file: &KeyFile) -> Result<Authority, Error> {
    let mut authority = key_file.open_authority(&row.try_get::<Vec<u8>, _>("sealed_authority")?)?;
    let (stored_chain, own_chain) = (authority.chain(), key_file.authority.chain());
    // Either may hold the only copy of the key that the nodes follow.
    if !stored_chain.extends(own_chain) && !own_chain.extends(stored_chain) {
        return Err(Error::DivergedKeys);
    }
    // A restored database must not undo a rotation or a retirement that the key file has seen.
    if key_file.authority.chain().newest_index() > authority.chain().newest_index() {
        authority = key_file.authority.clone();
    }
    authority.oldest_key_index = authority.oldest_key_index.max(key_file.authority.oldest_key_index);
    Ok(authority)
}

/// Builds a value from ranges of its previous value followed by `literals`.
#[derive(Default)]
struct Patch {
    literals: Vec<u8>,
    starts: Vec<usize>,
    sizes: Vec<usize>,
}

impl Patch {
    fn new(previous: &[u8], next: &[u8]) -> Self {
        let block_starts: HashMap<_, _> = previous.chunks_exact(BLOCK_SIZE).zip((0..).step_by(BLOCK_SIZE)).collect();
        let (mut patch, mut remaining) = (Self::default(), next);
        while !remaining.is_empty() {
            let mut windows = remaining.windows(BLOCK_SIZE).enumerate();
            let block = windows.find_map(|(offset, window)| Some((offset, *block_starts.get(window)?)));
            let (literal_size, copy_start) = block.unwrap_or((remaining.len(), 0));
            let (literals, suffix) = remaining.split_at(literal_size);
            let copy_size = suffix.iter().zip(&previous[copy_start..]).take_while(|(new, old)| new == old).count();
            patch.starts.extend([previous.len() + patch.literals.len(), copy_start]);
            patch.sizes.extend([literal_size, copy_size]);
            patch.literals.extend(literals);
            remaining = &suffix[copy_size..];
        }
        patch
    }
}

fn join_numbers(numbers: &[usize]) -> String {
    numbers.iter().map(usize::to_string).collect::<Vec<_>>().join(",")
}
