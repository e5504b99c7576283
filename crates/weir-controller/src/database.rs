//! Connections to SQLite or PostgreSQL, and the bulk statements that both accept.

use std::{convert::Infallible, fs::OpenOptions, path::Path, sync::Arc, time::Duration};

use serde::de::DeserializeOwned;
use sqlx::{
    Any, AnyConnection, AnyPool, AssertSqlSafe, ConnectOptions, Row,
    any::{AnyArguments, AnyConnectOptions, AnyPoolOptions, AnyRow},
    pool::PoolConnection,
    sqlite::SqliteConnectOptions,
};
use tokio::sync::{Mutex, MutexGuard, watch};
use weir_directory::{StateDirectory, write_private_file};

use crate::{
    access_store::create_tables,
    config::{ControllerConfig, DatabaseLocation},
    error::Error,
    postgresql::{primary::Primary, tunnel::Tunnel, url::PostgreSqlUrl},
};

pub(crate) type Query<'q> = sqlx::query::Query<'q, Any, AnyArguments>;

pub(crate) const SQLITE_FILE: &str = "controller.db";
/// Exists in the state directory of a replica whose last start was on PostgreSQL.
const POSTGRESQL_MARKER_FILE: &str = "uses-postgresql";
const SQLITE_SETTINGS: &str = "PRAGMA busy_timeout = 60000; PRAGMA journal_mode = WAL; PRAGMA synchronous = FULL";
/// Commits are flushed whatever the server's default is, and a stronger default, such as waiting for a standby, is kept.
/// A statement that waits for a lock keeps its connection after its caller has gone, so the wait must end.
const POSTGRESQL_SETTINGS: &str = "SET application_name = 'weir-controller'; \
    SET default_transaction_isolation = 'read committed'; \
    SET lock_timeout = '3s'; SET idle_in_transaction_session_timeout = '10s'; \
    SELECT set_config('synchronous_commit', 'on', false) WHERE current_setting('synchronous_commit') = 'off'";
/// Ends each replica's session that blocks another while it waits for its client, which may be frozen or cut off. The
/// server's own timeout misses one that is in the middle of a statement, or between the transactions of a migration.
const TERMINATE_STALLED_SESSIONS: &str = "SELECT pid FROM pg_stat_activity \
    WHERE CASE WHEN datname = current_database() AND application_name = 'weir-controller' \
    AND wait_event_type = 'Client' AND state_change < clock_timestamp() - interval '10 seconds' \
    AND pid IN (SELECT unnest(pg_blocking_pids(pid)) FROM pg_stat_activity WHERE wait_event_type = 'Lock') \
    THEN pg_terminate_backend(pid) END";
/// Sessions are rewritten every few seconds, which would fill the write-ahead log and its archive.
const STOP_LOGGING_SESSIONS: &str = "DO $$ BEGIN \
    IF (SELECT relpersistence FROM pg_class WHERE oid = 'session_reports'::regclass) = 'p' \
    THEN ALTER TABLE session_reports SET UNLOGGED; END IF; END $$";
/// A dump without `--if-exists` starts by dropping every table of its release. These stand for the ones that later
/// migrations have dropped, and a start removes any that are left.
const CREATE_PLACEHOLDERS: &str = "DO $$ DECLARE name TEXT; BEGIN \
    FOREACH name IN ARRAY ARRAY['merges', 'edit_versions', 'admin_writes', 'command_writes', 'delivery_leases', \
    'sync_progress', 'token_seeds', 'directory_deltas'] \
    LOOP EXECUTE format('CREATE TABLE %I (weir_placeholder BIGINT PRIMARY KEY)', name); END LOOP; \
    CREATE INDEX command_writes_by_command ON command_writes (weir_placeholder); END $$";
const DROP_PLACEHOLDERS: &str = "DO $$ DECLARE name TEXT; BEGIN \
    FOR name IN SELECT table_name FROM information_schema.columns \
    WHERE column_name = 'weir_placeholder' AND table_schema = current_schema() \
    LOOP EXECUTE format('DROP TABLE IF EXISTS %I', name); END LOOP; END $$";
/// Shorter than `lock_timeout`, so that a check falls within each wait.
const STALL_CHECK_INTERVAL: Duration = Duration::from_secs(2);
/// Rows per statement.
const BATCH_SIZE: usize = 512;

/// Refuses the default SQLite file to a replica of a PostgreSQL database. The file may be left from before the move, and
/// the replica would diverge from the others.
pub(crate) fn check_database_setting(config: &ControllerConfig, state_directory: &StateDirectory) -> Result<(), Error> {
    let path = state_directory.path().join(POSTGRESQL_MARKER_FILE);
    if config.database.is_none() && path.exists() {
        return Err(Error::InvalidConfig(format!(
            "controller.database is not set, but this controller last used PostgreSQL; set it, or, to abandon that \
             database, stop every other replica and delete {}",
            path.display()
        )));
    }
    Ok(())
}

pub(crate) struct Database {
    pub pool: AnyPool,
    pub is_sqlite: bool,
    /// SQLite's own lock is not fair, so this replica's writes queue here.
    write_turn: Mutex<()>,
    /// The latest wait for a connection failed, and none has opened since.
    is_unreachable: watch::Sender<bool>,
    primary: Arc<Primary>,
    _tunnel: Option<Tunnel>,
}

impl Database {
    /// Creates the SQLite file and the tables, unless they exist. Only `init` and `recover` may do so: a replica that
    /// took a missing database for a lost one would serve beside the others.
    pub async fn create(config: &ControllerConfig, state_directory: &StateDirectory) -> Result<(), Error> {
        let database = Self::connect(config, state_directory).await?;
        let result = database.migrate_schema(config).await;
        database.pool.close().await;
        result
    }

    /// Adds every other table that a dump of PostgreSQL may drop.
    pub async fn prepare_for_dump(config: &ControllerConfig, state_directory: &StateDirectory) -> Result<(), Error> {
        let database = Self::connect(config, state_directory).await?;
        let create_tables = async {
            if !database.is_sqlite {
                create_tables(&mut *database.pool.acquire().await?, false).await?;
                sqlx::raw_sql(CREATE_PLACEHOLDERS).execute(&database.pool).await?;
            }
            Ok(())
        };
        let result = create_tables.await;
        database.pool.close().await;
        result
    }

    /// Connects to a database that [`Self::create`] has made, and brings its schema up to date.
    pub async fn open(config: &ControllerConfig, state_directory: &StateDirectory) -> Result<Self, Error> {
        if let DatabaseLocation::Sqlite(path) = config.locate_database()? {
            let path = path.unwrap_or(state_directory.path().join(SQLITE_FILE));
            if !path.try_exists().map_err(Error::from_io(format!("cannot access {}", path.display())))? {
                return Err(Error::NoDatabase(format!("the database {} does not exist", path.display())));
            }
        }
        let database = Self::connect(config, state_directory).await?;
        let statement = match database.is_sqlite {
            true => "SELECT 1 FROM sqlite_master WHERE name = 'network'",
            false => "SELECT 1 WHERE to_regclass('network') IS NOT NULL",
        };
        if sqlx::query(statement).fetch_optional(&database.pool).await?.is_none() {
            database.pool.close().await;
            return Err(Error::NoDatabase("the database has none of the controller's tables".into()));
        }
        database.migrate_schema(config).await?;
        Ok(database)
    }

    /// Updates the file that [`check_database_setting`] reads. A full disk must not prevent a start, so a failure is
    /// only logged.
    pub fn record_backend(&self, state_directory: &StateDirectory) {
        let path = state_directory.path().join(POSTGRESQL_MARKER_FILE);
        let result = match (self.is_sqlite, path.exists()) {
            (true, true) => std::fs::remove_file(&path),
            (false, false) => write_private_file(&path, &[]),
            _ => Ok(()),
        };
        if let Err(error) = result {
            tracing::warn!(event = "database_backend_not_saved", %error);
        }
    }

    /// Frees the locks of frozen replicas. It never returns.
    pub async fn terminate_stalled_sessions(&self) -> Infallible {
        if self.is_sqlite {
            return std::future::pending().await;
        }
        loop {
            tokio::time::sleep(STALL_CHECK_INTERVAL).await;
            if sqlx::query(TERMINATE_STALLED_SESSIONS).fetch_all(&self.pool).await.is_ok_and(|rows| !rows.is_empty()) {
                tracing::warn!(event = "stalled_write_terminated");
            }
        }
    }

    async fn migrate_schema(&self, config: &ControllerConfig) -> Result<(), Error> {
        let mut connection = self.pool.acquire().await?;
        if !self.is_sqlite {
            // A start waits for another replica's migration, or for a dump, for as long as that takes.
            connection.close_on_drop();
            sqlx::raw_sql("SET lock_timeout = 0").execute(&mut *connection).await?;
            sqlx::raw_sql(DROP_PLACEHOLDERS).execute(&mut *connection).await?;
        }
        tokio::select! {
            result = Self::run_migrations(&mut connection, config, self.is_sqlite) => result,
            never = self.terminate_stalled_sessions() => match never {},
        }
    }

    async fn run_migrations(
        connection: &mut AnyConnection,
        config: &ControllerConfig,
        is_sqlite: bool,
    ) -> Result<(), Error> {
        sqlx::migrate!().run_direct(None, &mut *connection, false).await.map_err(sqlx::Error::from)?;
        // A new database cannot know since when an undated admin certificate has been unused, so it accepts none.
        let query = sqlx::query(
            "UPDATE network SET upgraded_at = $1 \
             WHERE upgraded_at = 0 AND directory_version > 0 AND upgrade_admin_lifetime = 0",
        );
        query.bind(weir_enrollment::get_unix_seconds() as i64).execute(&mut *connection).await?;
        let query = sqlx::query("UPDATE network SET upgrade_admin_lifetime = $1 WHERE upgrade_admin_lifetime = 0");
        query.bind(config.admin_credential_lifetime.as_secs() as i64).execute(&mut *connection).await?;
        if !is_sqlite {
            sqlx::raw_sql(STOP_LOGGING_SESSIONS).execute(connection).await?;
        }
        Ok(())
    }

    /// Connects and leaves the schema as it is.
    pub async fn connect(config: &ControllerConfig, state_directory: &StateDirectory) -> Result<Self, Error> {
        sqlx::any::install_default_drivers();
        let location = config.locate_database()?;
        let (is_sqlite, mut tunnel) = (matches!(location, DatabaseLocation::Sqlite(_)), None);
        let primary = Arc::<Primary>::default();
        let options = match location {
            DatabaseLocation::Sqlite(path) => {
                prepare_sqlite_file(&path.unwrap_or(state_directory.path().join(SQLITE_FILE)))?
            }
            DatabaseLocation::PostgreSql(url) => match *url {
                PostgreSqlUrl { driver_url, server: None } => AnyConnectOptions::from_url(&driver_url)?,
                PostgreSqlUrl { driver_url, server: Some(server) } => {
                    let operation = format!("cannot connect to the database at {}:{}", server.address, server.port);
                    let opened = Tunnel::open(driver_url, server, primary.clone(), state_directory.path())
                        .await
                        .map_err(Error::from_io(operation))?;
                    tunnel.insert(opened).connect_options.clone()
                }
            },
        };
        let settings = if is_sqlite { SQLITE_SETTINGS } else { POSTGRESQL_SETTINGS };
        let pool_primary = (!is_sqlite).then(|| primary.clone());
        let is_unreachable = watch::Sender::new(false);
        let pool_is_unreachable = is_unreachable.clone();
        let pool_options =
            AnyPoolOptions::new().acquire_timeout(Duration::from_secs(5)).after_connect(move |connection, _| {
                let (primary, is_unreachable) = (pool_primary.clone(), pool_is_unreachable.clone());
                Box::pin(async move {
                    if let Some(primary) = primary {
                        primary.check_new_connection(connection).await?;
                    }
                    is_unreachable.send_replace(false);
                    sqlx::raw_sql(settings).execute(connection).await.map(drop)
                })
            });
        let options = options.disable_statement_logging();
        let pool = pool_options.max_connections(8).connect_with(options).await?;
        if let Some(tunnel) = &mut tunnel {
            tunnel.update_pool(pool.clone());
        }
        Ok(Self { pool, is_sqlite, write_turn: Mutex::default(), is_unreachable, primary, _tunnel: tunnel })
    }

    /// Runs `connect`, which takes a connection from the pool. Its failure ends [`Self::wait_until_unreachable`].
    pub async fn track_reachability<T>(&self, connect: impl Future<Output = sqlx::Result<T>>) -> Result<T, Error> {
        let result = connect.await;
        self.is_unreachable.send_if_modified(|it| std::mem::replace(it, result.is_err()) != result.is_err());
        Ok(result?)
    }

    pub async fn wait_until_unreachable(&self) {
        let _ = self.is_unreachable.subscribe().wait_for(|is_unreachable| *is_unreachable).await;
    }

    /// The caller has a connection, and holds the result while it runs a statement that writes.
    pub async fn wait_for_write_turn(&self) -> Option<MutexGuard<'_, ()>> {
        if self.is_sqlite { Some(self.write_turn.lock().await) } else { None }
    }

    pub async fn acquire_writer(&self) -> Result<(PoolConnection<Any>, Option<MutexGuard<'_, ()>>), Error> {
        Ok((self.pool.acquire().await?, self.wait_for_write_turn().await))
    }

    /// Fails if `connection` leads to a server that may lack committed writes without having lost them.
    pub async fn check_primary(&self, connection: &mut AnyConnection) -> Result<(), Error> {
        if self.is_sqlite { Ok(()) } else { Ok(self.primary.check_connection(connection).await?) }
    }

    /// Returns a consistent copy of a SQLite database.
    pub async fn create_backup(&self, state_directory: &StateDirectory) -> Result<Vec<u8>, Error> {
        let file = tempfile::NamedTempFile::new_in(state_directory.path())
            .map_err(Error::from_io("cannot create the backup"))?;
        sqlx::query("VACUUM INTO $1").bind(file.path().to_string_lossy().as_ref()).execute(&self.pool).await?;
        tokio::fs::read(file.path()).await.map_err(Error::from_io("cannot read the backup"))
    }
}

/// Creates the file owner-only. SQLite gives its journal files the same mode.
pub(crate) fn prepare_sqlite_file(path: &Path) -> Result<AnyConnectOptions, Error> {
    let create_file = || {
        let path = std::path::absolute(path)?;
        std::fs::create_dir_all(path.parent().unwrap_or(&path))?;
        // Closing any descriptor of an open database would drop this process's locks on it.
        if !path.exists() {
            let mut options = OpenOptions::new();
            #[cfg(unix)]
            std::os::unix::fs::OpenOptionsExt::mode(&mut options, 0o600);
            options.create(true).append(true).open(&path)?;
        }
        Ok(path)
    };
    let path = create_file().map_err(Error::from_io(format!("cannot create {}", path.display())))?;
    // The driver decodes the URL's path, and does not encode `%` itself.
    let path = path.to_string_lossy().replace('%', "%25");
    Ok(AnyConnectOptions::from_url(&SqliteConnectOptions::new().filename(path).to_url_lossy())?)
}

/// Inserts `rows` into `columns` of `table`, replacing rows with the same key. The first element lists the
/// key's columns.
pub(crate) async fn upsert_rows<T: Sync>(
    connection: &mut AnyConnection,
    table: &'static str,
    columns: &[&'static str],
    rows: &[T],
    bind_row: impl for<'q> Fn(Query<'q>, &T) -> Query<'q>,
) -> Result<(), Error> {
    let column_count = columns.join(",").split(',').count();
    let assignments: Vec<_> = columns[1..].iter().map(|column| format!("{column} = excluded.{column}")).collect();
    for batch in rows.chunks(BATCH_SIZE) {
        let tuples: Vec<_> =
            (0..batch.len()).map(|index| format_parameters(index * column_count, column_count)).collect();
        let statement = format!(
            "INSERT INTO {table} ({}) VALUES {} ON CONFLICT ({}) DO UPDATE SET {}",
            columns.join(", "),
            tuples.join(", "),
            columns[0],
            assignments.join(", ")
        );
        let query = sqlx::query(AssertSqlSafe(statement)).persistent(batch.len() == 1);
        batch.iter().fold(query, &bind_row).execute(&mut *connection).await?;
    }
    Ok(())
}

pub(crate) async fn select_rows<T>(
    connection: &mut AnyConnection,
    table: &'static str,
    parse_row: fn(&AnyRow) -> Result<T, Error>,
) -> Result<Vec<T>, Error> {
    sqlx::query(AssertSqlSafe(format!("SELECT * FROM {table}")))
        .fetch_all(connection)
        .await?
        .iter()
        .map(parse_row)
        .collect()
}

pub(crate) fn format_parameters(offset: usize, count: usize) -> String {
    let parameters: Vec<_> = (offset + 1..=offset + count).map(|number| format!("${number}")).collect();
    format!("({})", parameters.join(", "))
}

pub(crate) fn get_unsigned(row: &AnyRow, column: &'static str) -> Result<u64, Error> {
    row.try_get::<i64, _>(column)?.try_into().map_err(|_| Error::MalformedRecord(column))
}

pub(crate) fn get_encoded<T: DeserializeOwned>(row: &AnyRow, column: &'static str) -> Result<T, Error> {
    weir_directory::decode(&row.try_get::<Vec<u8>, _>(column)?).ok_or(Error::MalformedRecord(column))
}

#[cfg(test)]
mod tests {
    use tokio::{io::AsyncReadExt, net::TcpListener};

    use super::*;

    #[tokio::test]
    async fn startup_message_has_only_parameters_that_pgbouncer_accepts() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("postgres://weir@{}/weir?sslmode=disable", listener.local_addr().unwrap());
        let config = ControllerConfig { database: Some(url), ..Default::default() };
        let state_directory = StateDirectory::new("unused");
        let read_parameters = async {
            loop {
                let mut stream = listener.accept().await.unwrap().0;
                let Ok(length) = stream.read_u32().await else { continue };
                let mut body = vec![0; length as usize - 4];
                stream.read_exact(&mut body).await.unwrap();
                break String::from_utf8(body.split_off(4)).unwrap();
            }
        };
        let parameters = tokio::select! {
            parameters = read_parameters => parameters,
            result = Database::connect(&config, &state_directory) => panic!("{:?}", result.err()),
        };
        let mut names: Vec<_> = parameters.strip_suffix("\0\0").unwrap().split('\0').step_by(2).collect();
        names.sort_unstable();
        assert_eq!(names, ["DateStyle", "TimeZone", "client_encoding", "database", "user"]);
    }
}
