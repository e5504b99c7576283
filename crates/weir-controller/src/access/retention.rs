//! Deletes what is older than `access_retention` or beyond `max_access_records`.

use std::{convert::Infallible, time::Duration};

use sqlx::{AssertSqlSafe, Row};
use weir_directory::access::UnixMilliseconds;

use super::{
    coverage::Histories,
    get_unix_milliseconds,
    query::{IS_LONG, LATEST_END, LONG_DURATION_MS},
    to_column,
};
use crate::{controller::Controller, database::get_unsigned, error::Error};

/// Between two sweeps, unless a tenth of `access_retention` is shorter.
const MAX_SWEEP_INTERVAL: Duration = Duration::from_secs(600);
const DELETE_EXPIRED: [&str; 5] = [
    "DELETE FROM access_gaps WHERE ended_at < $1 AND (connector <> '' OR process = 0)",
    // The processes after that of an open stream tell when it has ended.
    "DELETE FROM access_sources WHERE complete_until < $1 \
     AND connector NOT IN (SELECT connector FROM access_records WHERE started_at < $1 AND outcome = 'open')",
    "DELETE FROM access_coverage WHERE covered_since < $1 \
     AND (connector, process) NOT IN (SELECT connector, process FROM access_sources)",
    "DELETE FROM access_repetitions WHERE process / 1000 < $1 \
     AND (connector, process) NOT IN (SELECT connector, process FROM access_sources)",
    "DELETE FROM client_reports WHERE recorded_at < $1",
];
/// Keeps the time up to which rows have expired, which outlasts a change of `access_retention`. A connector's time limits
/// it, so that a clock that is ahead marks no later period.
const RECORD_EXPIRY: &str = "INSERT INTO access_gaps \
    SELECT '', 1, 0, 0, 0, CASE WHEN complete_until < $1 THEN complete_until ELSE $1 END FROM access_sources \
    WHERE complete_until > 0 ORDER BY complete_until DESC LIMIT 1 ON CONFLICT (connector, process, first_sequence) \
    DO UPDATE SET ended_at = excluded.ended_at WHERE access_gaps.ended_at < excluded.ended_at";

impl Controller {
    pub(super) fn get_retention_start(&self) -> UnixMilliseconds {
        get_unix_milliseconds().saturating_sub(self.config.access_retention.as_millis() as u64)
    }

    pub(crate) async fn enforce_access_retention(&self) -> Infallible {
        loop {
            tokio::time::sleep((self.config.access_retention / 10).min(MAX_SWEEP_INTERVAL)).await;
            if let Err(error) = self.access.track_failure(self.delete_old_accesses().await) {
                tracing::error!(event = "maintenance_failed", %error);
            }
        }
    }

    async fn delete_old_accesses(&self) -> Result<(), Error> {
        let expired_before = to_column(self.get_retention_start());
        let query = sqlx::query("SELECT started_at FROM access_records ORDER BY started_at DESC LIMIT 1 OFFSET $1");
        let newest_excess = {
            let _query_slot = self.access.query_slots.acquire().await;
            let mut connection = self.access.acquire_connection(&self.database).await?;
            query.bind(to_column(self.config.max_access_records.get())).fetch_optional(&mut *connection).await?
        };
        let excess_before =
            newest_excess.map_or(Ok(0), |row| get_unsigned(&row, "started_at").map(|it| it as i64 + 1))?;
        // A long stream stays for as long as its end would.
        let is_old = format!("started_at < $1 AND NOT ({IS_LONG} AND {LATEST_END} + 0 >= $1)");
        if excess_before > expired_before {
            let statement = format!(
                "INSERT INTO access_gaps SELECT '', 0, 0, 0, 0, COALESCE(MAX(started_at + duration_ms), $1) \
                 FROM access_records WHERE started_at >= $1 - {LONG_DURATION_MS} AND started_at + duration_ms >= $1 \
                 AND {is_old} ON CONFLICT (connector, process, first_sequence) \
                 DO UPDATE SET ended_at = excluded.ended_at WHERE access_gaps.ended_at < excluded.ended_at"
            );
            self.execute_write(&statement, excess_before).await?;
        }
        self.execute_write(RECORD_EXPIRY, expired_before).await?;
        // Each statement holds the write lock, so it deletes only about 10,000 rows.
        let statement = format!(
            "DELETE FROM access_records WHERE {is_old} AND started_at <= COALESCE(\
             (SELECT started_at FROM access_records WHERE {is_old} ORDER BY started_at LIMIT 1 OFFSET 10000), $1)"
        );
        let deleted_before = expired_before.max(excess_before);
        while self.execute_write(&statement, deleted_before).await? > 0 {}
        self.delete_ended_openings(deleted_before).await?;
        for statement in DELETE_EXPIRED {
            self.execute_write(statement, expired_before).await?;
        }
        Ok(())
    }

    /// Deletes the streams without a recorded end that cannot have lasted until `time`.
    async fn delete_ended_openings(&self, time: i64) -> Result<(), Error> {
        let _write_lock = self.access.write_lock.lock().await;
        let mut connection = self.access.acquire_connection(&self.database).await?;
        let histories = Histories::load(&mut connection, &self.get_snapshot(), get_unix_milliseconds()).await?;
        let statement =
            "SELECT DISTINCT connector, process FROM access_records WHERE started_at < $1 AND outcome = 'open'";
        for row in sqlx::query(statement).bind(time).fetch_all(&mut *connection).await? {
            let (connector, process): (String, i64) = (row.try_get("connector")?, row.try_get("process")?);
            if histories.find_latest_end(&connector, process as u64) < time as u64 {
                let statement = "DELETE FROM access_records \
                                 WHERE started_at < $1 AND outcome = 'open' AND connector = $2 AND process = $3";
                sqlx::query(statement).bind(time).bind(connector).bind(process).execute(&mut *connection).await?;
            }
        }
        Ok(())
    }

    /// Returns the number of rows that `statement` has changed.
    async fn execute_write(&self, statement: &str, time: i64) -> Result<u64, Error> {
        let _write_lock = self.access.write_lock.lock().await;
        let mut connection = self.access.acquire_connection(&self.database).await?;
        Ok(sqlx::query(AssertSqlSafe(statement)).bind(time).execute(&mut *connection).await?.rows_affected())
    }
}
