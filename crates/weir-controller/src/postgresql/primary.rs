//! Keeps a replica's connections on the current primary.
//!
//! A standby that lags and a former primary both lack committed writes, which would look like a restoration.

use std::sync::{Mutex, PoisonError};

use sqlx::{AnyConnection, Row};
use tokio::sync::watch;

/// The first eight hexadecimal digits of a WAL file's name are the timeline, which each promotion raises.
const SELECT_TIMELINE: &str = "SELECT system_identifier, \
    ('x' || substr(pg_walfile_name(pg_current_wal_lsn()), 1, 8))::bit(32)::bigint FROM pg_control_system()";

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
struct Timeline {
    /// The same on a primary and its physical standbys.
    system_id: i64,
    number: i64,
}

#[derive(Default)]
pub(crate) struct Primary {
    /// `None` until a server has reported one. Some hosted servers never do.
    timeline: Mutex<Option<Timeline>>,
    /// Each change closes all connections of the tunnel.
    pub resets: watch::Sender<()>,
}

impl Primary {
    /// Fails if `connection`, which is in no transaction, leads to a standby or to a replaced primary.
    pub async fn check_new_connection(&self, connection: &mut AnyConnection) -> sqlx::Result<()> {
        check_not_standby(connection).await?;
        match load_timeline(connection).await {
            Err(sqlx::Error::Database(_)) => {
                *self.timeline.lock().unwrap_or_else(PoisonError::into_inner) = None;
                Ok(())
            }
            result => self.accept_timeline(result?),
        }
    }

    /// Like [`Self::check_new_connection`], but sends no query that the server is known to refuse.
    pub async fn check_connection(&self, connection: &mut AnyConnection) -> sqlx::Result<()> {
        check_not_standby(connection).await?;
        if self.timeline.lock().unwrap_or_else(PoisonError::into_inner).is_none() {
            return Ok(());
        }
        self.accept_timeline(load_timeline(connection).await?)
    }

    pub fn reset_connections(&self, reason: &str) {
        tracing::warn!(event = "database_connections_reset", reason);
        self.resets.send_replace(());
    }

    fn accept_timeline(&self, timeline: Timeline) -> sqlx::Result<()> {
        let mut current = self.timeline.lock().unwrap_or_else(PoisonError::into_inner);
        if let Some(newer) = current.filter(|it| it.system_id == timeline.system_id && it.number > timeline.number) {
            return Err(create_error(format!(
                "the server is a former primary: its timeline is {}, and another server has reached {}; restart the \
                 controller if it is a restored backup",
                timeline.number, newer.number
            )));
        }
        if current.replace(timeline).is_some_and(|previous| previous != timeline) {
            self.reset_connections("the primary has changed");
        }
        Ok(())
    }
}

async fn check_not_standby(connection: &mut AnyConnection) -> sqlx::Result<()> {
    let is_standby = sqlx::query("SELECT pg_is_in_recovery()").fetch_one(connection).await?.try_get(0)?;
    if is_standby { Err(create_error("the server is a standby".into())) } else { Ok(()) }
}

async fn load_timeline(connection: &mut AnyConnection) -> sqlx::Result<Timeline> {
    let row = sqlx::query(SELECT_TIMELINE).fetch_one(connection).await?;
    Ok(Timeline { system_id: row.try_get(0)?, number: row.try_get(1)? })
}

fn create_error(message: String) -> sqlx::Error {
    std::io::Error::other(message).into()
}
