//! Dates directories and credentials, although this replica's clock or an earlier writer's may be wrong.
//!
//! If the log has a later time than this replica's clock, either the clock is behind or that writer's was ahead. The log
//! cannot tell which. The relays and connectors can, and it is by their clocks that a directory expires.
//! Nodes poll one replica, so that one stores their time in the database for the others.

use std::{
    collections::HashMap,
    sync::{
        Mutex, PoisonError,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use weir_directory::{Head, Name, UnixSeconds};
use weir_enrollment::api::MAX_POLL_WAIT;

use crate::{controller::Controller, database::get_unsigned, error::Error, snapshot::Snapshot};

/// How far the log's time may advance before a reading is too old to contradict it. The age is not measured by
/// `Instant`, which stops while this replica's virtual machine is paused.
const MAX_READING_AGE: UnixSeconds = 2 * MAX_POLL_WAIT.as_secs();
/// How often a replica stores or loads the nodes' time.
const EXCHANGE_INTERVAL: Duration = Duration::from_secs(2);

#[derive(Clone, Copy)]
struct Reading {
    node_time: UnixSeconds,
    /// [`get_log_time`] when the reading arrived.
    log_time: UnixSeconds,
}

#[derive(Default)]
pub(crate) struct NodeClocks {
    /// The clock of each relay and connector at its last poll. Version 0.3.0 reports none.
    readings: Mutex<HashMap<Name, Reading>>,
    /// The value of the table `node_time`, or 0.
    shared_time: AtomicU64,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) struct WriteTime {
    /// This replica's clock, or a later time that both the log and the nodes have reached.
    pub now: UnixSeconds,
    /// The log's time, as far as the nodes do not contradict it.
    log_time: UnixSeconds,
}

impl WriteTime {
    /// The nodes have reached `shared_time`. Its age is unknown, so it cannot contradict `log_time`.
    fn new(own_time: UnixSeconds, log_time: UnixSeconds, readings: Vec<Reading>, shared_time: UnixSeconds) -> Self {
        match compute_median_time(readings, log_time).map(|median| median.min(log_time)) {
            Some(log_time) => Self { now: own_time.max(log_time), log_time },
            None => Self { now: own_time.max(shared_time.min(log_time)), log_time },
        }
    }

    /// Returns the expiry of the directory that follows `previous`. This replica's clock alone cannot bring it forward.
    pub fn compute_expiry(self, previous: &Head, lifetime: Duration) -> UnixSeconds {
        let add_lifetime = |time: UnixSeconds| time.saturating_add(lifetime.as_secs());
        add_lifetime(self.now).max(add_lifetime(self.log_time).min(previous.expires_at))
    }
}

fn compute_median_time(mut readings: Vec<Reading>, log_time: UnixSeconds) -> Option<UnixSeconds> {
    readings.retain(|reading| log_time <= reading.log_time.saturating_add(MAX_READING_AGE));
    readings.sort_by_key(|reading| reading.node_time);
    readings.get(readings.len() / 2).map(|median| median.node_time)
}

/// Returns the latest time that any writer's clock has shown. See [`crate::transaction::create_serial_number`].
fn get_log_time(snapshot: &Snapshot) -> UnixSeconds {
    (snapshot.version() / 1000).max(snapshot.directory.head().issued_at)
}

impl Controller {
    pub(crate) fn record_node_time(&self, name: &Name, node_time: UnixSeconds) {
        let reading = Reading { node_time, log_time: get_log_time(&self.get_snapshot()) };
        self.node_clocks.readings.lock().unwrap_or_else(PoisonError::into_inner).insert(name.clone(), reading);
    }

    /// For the write that follows `base`.
    pub(crate) fn compute_write_time(&self, base: &Snapshot, own_time: UnixSeconds) -> WriteTime {
        let log_time = get_log_time(base);
        let readings = if own_time < log_time { self.list_clock_readings(base) } else { Vec::new() };
        WriteTime::new(own_time, log_time, readings, self.node_clocks.shared_time.load(Relaxed))
    }

    fn list_clock_readings(&self, snapshot: &Snapshot) -> Vec<Reading> {
        let polling_nodes = self.poll_contacts.list_polling_nodes();
        let readings = self.node_clocks.readings.lock().unwrap_or_else(PoisonError::into_inner);
        let listed_nodes = polling_nodes.iter().filter(|name| snapshot.directory.get_node(name.as_str()).is_some());
        listed_nodes.filter_map(|name| readings.get(name).copied()).collect()
    }

    /// Stores the time of the nodes that poll this replica, or else loads another replica's. It never returns.
    pub(crate) async fn exchange_node_time(&self) {
        if self.database.is_sqlite {
            return std::future::pending().await;
        }
        loop {
            // The maintenance reports a failing database.
            let _ = self.access.track_failure(self.synchronize_node_time().await);
            tokio::time::sleep(EXCHANGE_INTERVAL).await;
        }
    }

    async fn synchronize_node_time(&self) -> Result<(), Error> {
        let (snapshot, shared_time) = (self.get_snapshot(), &self.node_clocks.shared_time);
        let log_time = get_log_time(&snapshot);
        match compute_median_time(self.list_clock_readings(&snapshot), log_time) {
            Some(time) if time != shared_time.load(Relaxed) => {
                let statement = "INSERT INTO node_time VALUES (1, $1) ON CONFLICT (id) DO UPDATE SET unix_seconds = $1";
                let mut connection = self.access.acquire_connection(&self.database).await?;
                sqlx::query(statement).bind(time.min(i64::MAX as u64) as i64).execute(&mut *connection).await?;
                shared_time.store(time, Relaxed);
            }
            None if weir_enrollment::get_unix_seconds() < log_time => {
                let mut connection = self.access.acquire_connection(&self.database).await?;
                let row = sqlx::query("SELECT unix_seconds FROM node_time").fetch_optional(&mut *connection).await?;
                shared_time.store(row.map_or(Ok(0), |row| get_unsigned(&row, "unix_seconds"))?, Relaxed);
            }
            _ => {}
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng, rngs::StdRng};

    use super::*;

    const DAY: u64 = 86_400;
    const LIFETIME: u64 = 7 * DAY;

    /// Any writer's clock can be wrong, and so can one of the three nodes'. Their readings can be absent or old.
    #[test]
    fn directory_is_never_expired_and_recovers_from_a_clock_that_was_ahead() {
        let authority = crate::key_file::KeyFile::generate(Vec::new()).authority;
        for (seed, has_shared_time) in (0..200).flat_map(|seed| [(seed, false), (seed, true)]) {
            let (mut random, mut true_time) = (StdRng::seed_from_u64(seed), 1000 * DAY);
            let directory = authority.sign_directory(Default::default(), 1, true_time, true_time + LIFETIME);
            let (mut head, mut log_time) = (Head::clone(directory.head()), true_time);
            for _ in 0..50 {
                true_time += random.random_range(0..3600);
                let mut draw_clock =
                    || true_time + [0, 392 * DAY, 400 * DAY, 800 * DAY][random.random_range(0..4)] - 400 * DAY;
                let (own_time, wrong_time) = (draw_clock(), draw_clock());
                let current = [wrong_time, true_time, true_time].map(|node_time| Reading { node_time, log_time });
                let before_pause = Reading { node_time: true_time - 8 * DAY, log_time: true_time - 8 * DAY };
                let (has_readings, is_paused) = (random.random_bool(0.5), random.random_bool(0.5));
                let readings = if has_readings { current.into() } else { vec![before_pause; usize::from(is_paused)] };

                let shared_time = if has_shared_time { true_time - 60 } else { 0 };
                let time = WriteTime::new(own_time, log_time, readings, shared_time);
                assert!(time.now >= shared_time.min(log_time), "seed {seed}");
                let expires_at = time.compute_expiry(&head, Duration::from_secs(LIFETIME));
                assert!(expires_at >= head.expires_at.min(true_time + LIFETIME), "seed {seed}");
                assert!(time.now <= own_time.max(true_time), "seed {seed}");
                if has_readings {
                    assert!(time.now >= log_time.min(true_time), "seed {seed}");
                    assert_eq!(expires_at, time.now + LIFETIME, "seed {seed}");
                }
                (head.issued_at, head.expires_at, log_time) = (time.now, expires_at, log_time.max(time.now));
            }
        }
    }
}
