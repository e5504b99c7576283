//! Stores and loads the signed directory and the authority.
//!
//! Each record is a row. A write holds the network's lock, so only its changes cross the link to PostgreSQL, and the
//! other replicas read only the rows of newer versions.

use sqlx::{AnyConnection, Row, any::AnyRow};
use weir_directory::{Authority, Directory, KeyChain, Record, Scope, Update, decode, encode, migration};

use crate::{
    database::{get_encoded, get_unsigned, upsert_rows},
    error::Error,
    key_file::KeyFile,
    snapshot::Snapshot,
};

/// The value of `signed_state.format` that this release writes.
const FORMAT: i64 = 2;
/// One statement, so that the head and the records are of the same version. The head's row has the `format`.
const SELECT_CHANGES: &str = "SELECT format, 0 AS version, sealed_authority AS id, directory AS value FROM signed_state \
                              UNION ALL SELECT 0, version, id, value FROM directory_records WHERE version > $1";

/// Replaces the stored directory `base` with `directory`.
pub(crate) async fn store_signed_state(
    connection: &mut AnyConnection,
    sealed_authority: &[u8],
    base: &Directory,
    directory: &Directory,
) -> Result<(), Error> {
    let query = sqlx::query("UPDATE network SET directory_version = $1").bind(directory.version() as i64);
    query.execute(&mut *connection).await?;
    let mut update = if base.version() == 0 || base.is_format_1() {
        sqlx::query("DELETE FROM directory_records").execute(&mut *connection).await?;
        directory.create_update(0, Scope::Full)
    } else {
        directory.create_delta(base)
    };
    let (records, columns) = (update.replace_records(Vec::new()), ["id", "version", "value"]);
    upsert_rows(connection, "directory_records", &columns, &records, |query, (version, record)| {
        let Record { kind, is_critical, key, value } = record;
        query.bind(encode(&(kind, is_critical, key))).bind(*version as i64).bind(encode(value))
    })
    .await?;
    sqlx::query("DELETE FROM signed_state").execute(&mut *connection).await?;
    let query = sqlx::query("INSERT INTO signed_state VALUES ($1, $2, $3)");
    query.bind(sealed_authority).bind(encode(&update)).bind(FORMAT).execute(connection).await?;
    Ok(())
}

/// It also reads a database that has not been migrated.
pub(crate) async fn load_snapshot(connection: &mut AnyConnection, key_file: &KeyFile) -> Result<Snapshot, Error> {
    let stored = match sqlx::query("SELECT * FROM signed_state").fetch_optional(&mut *connection).await? {
        Some(row) if row.try_get::<i64, _>("format").is_ok_and(|format| format == FORMAT) => {
            load_changes(connection, 0).await?
        }
        Some(row) => {
            Some((row.try_get("sealed_authority")?, get_encoded::<migration::Update>(&row, "directory")?.into()))
        }
        None => None,
    };
    let Some((sealed_authority, update)) = stored else { return Ok(Snapshot::create_empty(key_file)) };
    let authority = open_authority(&sealed_authority, key_file)?;
    let directory = Directory::apply_update(None, &KeyChain::new(authority.chain().root()), Scope::Full, update)?;
    Ok(Snapshot::new(authority, directory, key_file, None))
}

/// Returns `None` unless the stored directory descends from that of `current`.
pub(crate) async fn load_descendant(
    connection: &mut AnyConnection,
    key_file: &KeyFile,
    current: &Snapshot,
) -> Result<Option<Snapshot>, Error> {
    let base = &current.directory;
    if base.version() == 0 {
        return Ok(None);
    }
    let Some((sealed_authority, update)) = load_changes(connection, base.version()).await? else { return Ok(None) };
    let Ok(directory) = Directory::apply_update(Some(base), &base.head().chain, Scope::Full, update) else {
        return Ok(None);
    };
    let ancestor = (!directory.is_format_1()).then_some(current);
    Ok(Some(Snapshot::new(open_authority(&sealed_authority, key_file)?, directory, key_file, ancestor)))
}

/// Returns the sealed authority and the update from `base_version`, unless no row of `signed_state` has [`FORMAT`].
async fn load_changes(connection: &mut AnyConnection, base_version: u64) -> Result<Option<(Vec<u8>, Update)>, Error> {
    let (mut stored, mut records) = (None, Vec::new());
    for row in sqlx::query(SELECT_CHANGES).bind(base_version as i64).fetch_all(connection).await? {
        match row.try_get("format")? {
            0 => records.push(parse_record(&row)?),
            FORMAT => stored = Some((row.try_get("id")?, get_encoded::<Update>(&row, "value")?)),
            _ => {}
        }
    }
    if let Some((_, update)) = &mut stored {
        update.base_version = base_version;
        update.replace_records(records);
    }
    Ok(stored)
}

fn parse_record(row: &AnyRow) -> Result<(u64, Record), Error> {
    let bytes = [row.try_get::<Vec<u8>, _>("id")?, row.try_get("value")?].concat();
    Ok((get_unsigned(row, "version")?, decode(&bytes).ok_or(Error::MalformedRecord("directory"))?))
}

fn open_authority(sealed: &[u8], key_file: &KeyFile) -> Result<Authority, Error> {
    let mut authority = key_file.open_authority(sealed)?;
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
