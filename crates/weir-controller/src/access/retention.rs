//! Deletes what is older than `access_retention` or beyond `max_access_records`.

use std::{convert::Infallible, time::Duration};

use weir_directory::access::UnixMilliseconds;

use super::{get_unix_milliseconds, to_column};
use crate::{controller::Controller, database::get_unsigned, error::Error};

/// Between two sweeps, unless a tenth of `access_retention` is shorter.
const MAX_SWEEP_INTERVAL: Duration = Duration::from_secs(600);
/// Each statement holds the write lock, so it deletes only about this many rows.
const DELETE_OLDEST: &str = "DELETE FROM access_records WHERE started_at < $1 AND started_at <= COALESCE(\
    (SELECT started_at FROM access_records ORDER BY started_at LIMIT 1 OFFSET 10000), $1)";
const DELETE_EXPIRED: [&str; 4] = [
    "DELETE FROM access_gaps WHERE ended_at < $1",
    "DELETE FROM access_sources WHERE complete_until < $1",
    "DELETE FROM access_coverage WHERE covered_since < $1 \
     AND (connector, process) NOT IN (SELECT connector, process FROM access_sources)",
    "DELETE FROM client_reports WHERE recorded_at < $1",
];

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
        if excess_before > expired_before {
            let statement = "INSERT INTO access_gaps VALUES ('', 0, 0, 0, 0, $1) \
                ON CONFLICT (connector, process, first_sequence) DO UPDATE SET ended_at = $1 WHERE access_gaps.ended_at < $1";
            self.execute_write(statement, excess_before).await?;
        }
        while self.execute_write(DELETE_OLDEST, expired_before.max(excess_before)).await? > 0 {}
        for statement in DELETE_EXPIRED {
            self.execute_write(statement, expired_before).await?;
        }
        Ok(())
    }

    /// Returns the number of rows that `statement` has changed.
    async fn execute_write(&self, statement: &'static str, time: i64) -> Result<u64, Error> {
        let _write_lock = self.access.write_lock.lock().await;
        let mut connection = self.access.acquire_connection(&self.database).await?;
        Ok(sqlx::query(statement).bind(time).execute(&mut *connection).await?.rows_affected())
    }
}
