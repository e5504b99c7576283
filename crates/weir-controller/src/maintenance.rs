//! A replica's periodic work: following the database, catching up, re-signing the directory, and keeping what follows
//! from the log current.

use std::{
    sync::{Arc, atomic::Ordering},
    time::{Duration, Instant},
};

use weir_enrollment::{api::Refusal, get_unix_seconds};

use crate::{
    catch_up::CatchUp,
    controller::{CONTROLLER_ACTOR, Controller},
    error::Error,
    metrics::Metrics,
    snapshot::Snapshot,
    transaction::{Transaction, WriteMode},
};

/// Bounds how long another replica's write takes to reach the polls that this one holds.
const REFRESH_INTERVAL: Duration = Duration::from_millis(100);
/// A catch-up needs two reads to see another replica.
const CATCH_UP_REFRESH_INTERVAL: Duration = Duration::from_millis(40);
const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(500);
/// SQLite has no other replica, so its heartbeat only shows that writes succeed.
const SQLITE_HEARTBEAT_INTERVAL: Duration = Duration::from_secs(2);
/// Frees the replica's lock from a database connection that has gone silent.
const STEP_TIMEOUT: Duration = Duration::from_secs(15);
/// A catch-up can move a whole log.
const CATCH_UP_STEP_TIMEOUT: Duration = Duration::from_secs(300);
const RETRY_DELAY: Duration = Duration::from_secs(1);

pub(crate) struct Maintenance {
    controller: Arc<Controller>,
    metrics: Metrics,
    /// A replica shortens the directory only once, because another may still have a longer `directory_lifetime`.
    has_checked_lifetime: bool,
    last_heartbeat: Option<Instant>,
}

impl Maintenance {
    /// Starts the catch-up, so it must be called before any request is served.
    pub async fn start(controller: Arc<Controller>, metrics: Metrics) -> Result<Self, Error> {
        let status = controller.refresh_snapshot().await?;
        controller.poll_contacts.clear_copies();
        controller.catch_up.send_replace(Some(CatchUp::new(status, status.heartbeat_count == 0 && !status.is_served)));
        Ok(Self { controller, metrics, has_checked_lifetime: false, last_heartbeat: None })
    }

    pub async fn run(self) {
        let controller = self.controller.clone();
        // Neither may delay the refreshes, which carry revocations.
        let save_files = || async {
            let key_file_result = controller.flush_key_file().await;
            controller.extend_own_copy().await.and(key_file_result)
        };
        tokio::join!(
            self.follow_database(),
            controller.share_relay_copies(),
            controller.share_unwritable_copies(),
            controller.exchange_node_time(),
            async { match controller.database.terminate_stalled_sessions().await {} },
            repeat_after_changes(&controller, save_files),
            repeat_after_changes(&controller, || controller.extend_audit_table()),
        );
    }

    async fn follow_database(mut self) {
        loop {
            let timeout = if self.controller.check_caught_up().is_ok() { STEP_TIMEOUT } else { CATCH_UP_STEP_TIMEOUT };
            let result = tokio::time::timeout(timeout, self.run_step()).await;
            let result = result.unwrap_or(Err(Refusal::Unavailable.into()));
            let snapshot = self.controller.get_snapshot();
            self.controller.has_database_failed.store(result.is_err(), Ordering::Relaxed);
            self.metrics.ready.set((result.is_ok() && self.controller.check_caught_up().is_ok()).into());
            self.metrics.directory_version.set(snapshot.directory.version() as i64);
            self.metrics.directory_expiry.set(snapshot.directory.head().expires_at as i64);
            if let Err(error) = &result {
                tracing::error!(event = "maintenance_failed", %error);
            }
            let interval = self.controller.check_caught_up().map_or(CATCH_UP_REFRESH_INTERVAL, |()| REFRESH_INTERVAL);
            tokio::time::sleep(if result.is_ok() { interval } else { RETRY_DELAY }).await;
        }
    }

    async fn run_step(&mut self) -> Result<(), Error> {
        let controller = self.controller.clone();
        controller.advance_catch_up(controller.refresh_snapshot().await?).await?;
        if controller.check_caught_up().is_err() {
            return Ok(());
        }
        let interval = if controller.database.is_sqlite { SQLITE_HEARTBEAT_INTERVAL } else { HEARTBEAT_INTERVAL };
        if self.last_heartbeat.is_none_or(|time| time.elapsed() >= interval) {
            controller.send_heartbeat().await?;
            self.last_heartbeat = Some(Instant::now());
        }
        let snapshot = controller.get_snapshot();
        let has_expired_grant = snapshot.grant_expiries.get_min().is_some_and(|(time, _)| *time <= get_unix_seconds());
        if has_expired_grant || self.is_signature_due(&snapshot) {
            let update_directory = |transaction: &mut Transaction<'_>| {
                // Another replica may have signed first.
                if self.is_signature_due(transaction.base) {
                    transaction.require_signature();
                }
                transaction.end_expired_grants();
                Ok(())
            };
            controller.write(CONTROLLER_ACTOR, WriteMode::Command, update_directory).await?;
        }
        self.has_checked_lifetime = true;
        Ok(())
    }

    /// Signing after a tenth of the lifetime leaves the other nine tenths for an outage of every controller.
    fn is_signature_due(&self, snapshot: &Snapshot) -> bool {
        let (head, lifetime) = (snapshot.directory.head(), self.controller.config.directory_lifetime);
        let time = self.controller.compute_write_time(snapshot, get_unix_seconds());
        head.expires_at.saturating_sub(time.now) < lifetime.as_secs() - lifetime.as_secs() / 10
            || (!self.has_checked_lifetime && time.compute_expiry(head, lifetime) < head.expires_at)
            || *snapshot.authority.chain() != head.chain
            || snapshot.authority.oldest_key_index > head.oldest_key_index
    }
}

/// Runs `task` after each change of a log that has caught up, and at least once a second.
async fn repeat_after_changes<F: Future<Output = Result<(), Error>>>(controller: &Controller, task: impl Fn() -> F) {
    let mut snapshots = controller.snapshot.subscribe();
    loop {
        let _ = controller.catch_up.subscribe().wait_for(Option::is_none).await;
        if let Err(error) = task().await {
            tracing::error!(event = "maintenance_failed", %error);
            tokio::time::sleep(RETRY_DELAY).await;
        } else {
            let _ = tokio::time::timeout(RETRY_DELAY, snapshots.changed()).await;
        }
    }
}
