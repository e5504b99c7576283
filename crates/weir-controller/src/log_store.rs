//! The log and the signing keys in the database.
//!
//! Each write is one statement, and the primary key decides between replicas. So no replica holds a lock while it
//! computes or is frozen.

use sqlx::{AnyConnection, AssertSqlSafe, Row};
use weir_directory::{Authority, LogBlock, LogPosition, Signed, VerifyingKey, encode};

use crate::{
    database::{format_parameters, get_encoded, get_unsigned},
    error::Error,
    key_file::KeyFile,
};

pub(crate) type Block = Signed<LogBlock>;

/// Blocks for each query of a scan.
pub(crate) const PAGE_SIZE: u64 = 256;

/// The end of the log, and what the replicas tell each other.
#[derive(Clone, Copy)]
pub(crate) struct StoreStatus {
    pub position: LogPosition,
    /// Raised by replicas that have caught up.
    pub heartbeat_count: u64,
    /// A replica that had caught up wrote the last block.
    pub is_served: bool,
    pub replicated_version: u64,
    pub requested_delay: u64,
}

pub(crate) async fn load_status(connection: &mut AnyConnection) -> Result<StoreStatus, Error> {
    // It locks the two tables in the order in which the restoration of a dump does, which would otherwise deadlock.
    let statement = "WITH last AS (SELECT sequence, hash, is_served FROM log_blocks ORDER BY sequence DESC LIMIT 1) \
                     SELECT heartbeat_count, replicated_version, requested_delay, last.* \
                     FROM network LEFT JOIN last ON 1 = 1";
    let row = sqlx::query(statement).fetch_one(connection).await?;
    let position = match row.try_get::<Option<i64>, _>("sequence")? {
        Some(_) => LogPosition { sequence: get_unsigned(&row, "sequence")?, hash: get_encoded(&row, "hash")? },
        None => LogPosition::default(),
    };
    Ok(StoreStatus {
        position,
        is_served: get_unsigned(&row, "is_served").is_ok_and(|flag| flag == 1),
        heartbeat_count: get_unsigned(&row, "heartbeat_count")?,
        replicated_version: get_unsigned(&row, "replicated_version")?,
        requested_delay: get_unsigned(&row, "requested_delay")?,
    })
}

/// Loads up to `count` blocks that follow the first `sequence`.
pub(crate) async fn load_blocks(
    connection: &mut AnyConnection,
    sequence: u64,
    count: u64,
) -> Result<Vec<Block>, Error> {
    let query = sqlx::query("SELECT block FROM log_blocks WHERE sequence > $1 ORDER BY sequence LIMIT $2");
    let rows = query.bind(sequence as i64).bind(count as i64).fetch_all(connection).await?;
    rows.iter().map(|row| get_encoded(row, "block")).collect()
}

/// Appends all of `blocks` durably. Returns false, and appends none, unless they continue the stored log. See
/// [`StoreStatus::is_served`].
pub(crate) async fn append_blocks(
    connection: &mut AnyConnection,
    blocks: &[Block],
    is_served: bool,
) -> Result<bool, Error> {
    let Some(previous) = blocks.first().map(|block| block.previous) else { return Ok(true) };
    let tuples: Vec<_> = (0..blocks.len()).map(|index| format_parameters(2 + 3 * index, 3)).collect();
    let statement = format!(
        "INSERT INTO log_blocks SELECT *, {} FROM (VALUES {}) AS blocks \
         WHERE $1 = 0 OR EXISTS (SELECT 1 FROM log_blocks WHERE sequence = $1 AND hash = $2)",
        u8::from(is_served),
        tuples.join(", ")
    );
    let mut query = sqlx::query(AssertSqlSafe(statement)).bind(previous.sequence as i64).bind(encode(&previous.hash));
    for block in blocks {
        let position = block.compute_position();
        query = query.bind(position.sequence as i64).bind(encode(&position.hash)).bind(encode(block));
    }
    match query.persistent(blocks.len() == 1).execute(connection).await {
        Err(sqlx::Error::Database(error)) if error.is_unique_violation() => Ok(false),
        result => Ok(result?.rows_affected() > 0),
    }
}

pub(crate) async fn save_signing_key(
    connection: &mut AnyConnection,
    key_file: &KeyFile,
    authority: &Authority,
) -> Result<(), Error> {
    let query = sqlx::query("INSERT INTO signing_keys VALUES ($1, $2) ON CONFLICT DO NOTHING");
    let query = query.bind(encode(&authority.chain().newest_key())).bind(key_file.seal_authority(authority));
    Ok(query.execute(connection).await.map(drop)?)
}

pub(crate) async fn load_signing_key(
    connection: &mut AnyConnection,
    key_file: &KeyFile,
    public_key: VerifyingKey,
) -> Result<Authority, Error> {
    let query = sqlx::query_scalar("SELECT sealed_authority FROM signing_keys WHERE public_key = $1");
    let sealed: Option<Vec<u8>> = query.bind(encode(&public_key)).fetch_optional(connection).await?;
    key_file.open_authority(&sealed.ok_or(Error::DivergedKeys)?)
}
