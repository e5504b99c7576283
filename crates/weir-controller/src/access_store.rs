//! The storage of the network's access record.
//!
//! It takes no lock of the controller's other data. On SQLite it has a file of its own, so that its writes never delay
//! a revocation and a backup stays small.

use std::{
    path::PathBuf,
    sync::{
        PoisonError,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use sqlx::{Any, AnyConnection, AnyPool, any::AnyPoolOptions, pool::PoolConnection};
use tokio::sync::{Mutex, OnceCell, Semaphore};
use weir_directory::StateDirectory;

use crate::{
    config::{ControllerConfig, DatabaseLocation},
    database::{Database, prepare_sqlite_file},
    error::Error,
};

const SQLITE_FILE: &str = "access.db";
/// The cache holds the index pages that a batch changes, and checkpoints are rare because each rewrites those pages.
const SQLITE_SETTINGS: &str = "PRAGMA busy_timeout = 60000; PRAGMA journal_mode = WAL; PRAGMA synchronous = FULL; \
    PRAGMA cache_size = -65536; PRAGMA wal_autocheckpoint = 32768";
const SCHEMA: &str = include_str!("access/schema.sql");
/// `CREATE TABLE IF NOT EXISTS` fails beside another that creates the table, so replicas take turns.
const POSTGRESQL_SCHEMA: &str =
    concat!("SELECT pg_advisory_xact_lock(hashtext('weir access schema'));", include_str!("access/schema.sql"));
/// How many of the database's connections queries may occupy. Writes take one more, as do checks of logins.
const MAX_QUERY_COUNT: usize = 2;
/// A connector repeats a batch within this time, unless it has turned to another replica.
const MAX_FAILURE_AGE: Duration = Duration::from_secs(120);

pub(crate) struct AccessStore {
    /// `None` on PostgreSQL.
    pub sqlite_path: Option<PathBuf>,
    sqlite_pool: OnceCell<AnyPool>,
    /// It is cleared by a failure, since a restoration may have dropped the tables.
    has_tables: AtomicBool,
    schema_lock: Mutex<()>,
    /// When the latest batch of a connector arrived, if it could not be stored.
    batch_failed_at: std::sync::Mutex<Option<Instant>>,
    /// Fair, unlike SQLite's own lock.
    pub write_lock: Mutex<()>,
    pub query_slots: Semaphore,
}

impl AccessStore {
    /// Opens nothing before the first use.
    pub fn new(config: &ControllerConfig, state_directory: &StateDirectory) -> Result<Self, Error> {
        let sqlite_path = match config.locate_database()? {
            DatabaseLocation::Sqlite(None) => Some(state_directory.path().join(SQLITE_FILE)),
            DatabaseLocation::Sqlite(Some(path)) => Some(path.with_added_extension("access")),
            DatabaseLocation::PostgreSql(_) => None,
        };
        let (sqlite_pool, has_tables, schema_lock, write_lock) = Default::default();
        Ok(Self {
            sqlite_path,
            sqlite_pool,
            has_tables,
            schema_lock,
            batch_failed_at: Default::default(),
            write_lock,
            query_slots: Semaphore::new(MAX_QUERY_COUNT),
        })
    }

    pub async fn acquire_connection(&self, database: &Database) -> Result<PoolConnection<Any>, Error> {
        let pool = match &self.sqlite_path {
            Some(path) => self.sqlite_pool.get_or_try_init(async || open_sqlite_pool(path)).await?,
            None => &database.pool,
        };
        let mut connection = pool.acquire().await?;
        let _schema_lock = self.schema_lock.lock().await;
        if !self.has_tables.load(Relaxed) {
            create_tables(&mut connection, self.sqlite_path.is_some()).await?;
            self.has_tables.store(true, Relaxed);
        }
        Ok(connection)
    }

    pub fn track_failure<T>(&self, result: Result<T, Error>) -> Result<T, Error> {
        result.inspect_err(|_| self.has_tables.store(false, Relaxed))
    }

    pub fn record_batch_result(&self, is_stored: bool) {
        *self.batch_failed_at.lock().unwrap_or_else(PoisonError::into_inner) = (!is_stored).then(Instant::now);
    }

    pub fn has_batch_failed(&self) -> bool {
        self.batch_failed_at
            .lock()
            .unwrap_or_else(PoisonError::into_inner)
            .is_some_and(|it| it.elapsed() < MAX_FAILURE_AGE)
    }

    pub async fn close(&self) {
        if let Some(pool) = self.sqlite_pool.get() {
            pool.close().await;
        }
    }
}

/// Creates the tables and indexes that are missing.
pub(crate) async fn create_tables(connection: &mut AnyConnection, is_sqlite: bool) -> Result<(), Error> {
    // `CREATE INDEX IF NOT EXISTS` waits for every writer of the table, even if the index exists.
    if !is_sqlite {
        let names = SCHEMA.split("IF NOT EXISTS ").skip(1).filter_map(|rest| rest.split(' ').next());
        let query =
            sqlx::query("SELECT 1 FROM unnest(string_to_array($1, ' ')) AS name WHERE to_regclass(name) IS NULL");
        if query.bind(names.collect::<Vec<_>>().join(" ")).fetch_optional(&mut *connection).await?.is_none() {
            return Ok(());
        }
    }
    Ok(sqlx::raw_sql(if is_sqlite { SCHEMA } else { POSTGRESQL_SCHEMA }).execute(connection).await.map(drop)?)
}

fn open_sqlite_pool(path: &std::path::Path) -> Result<AnyPool, Error> {
    let options = AnyPoolOptions::new().max_connections(MAX_QUERY_COUNT as u32 + 2).after_connect(|connection, _| {
        Box::pin(async move { sqlx::raw_sql(SQLITE_SETTINGS).execute(connection).await.map(drop) })
    });
    Ok(options.connect_lazy_with(sqlx::ConnectOptions::disable_statement_logging(prepare_sqlite_file(path)?)))
}
