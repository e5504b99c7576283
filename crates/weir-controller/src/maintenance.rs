//! A replica's periodic work: following the database, catching up, and re-signing the directory.

use std::{
    sync::{Arc, atomic::Ordering},
    time::{Duration, Instant},
};

use tokio::task::JoinSet;
use weir_enrollment::{api::Refusal, get_unix_seconds};

use crate::{
    catch_up::CatchUp,
    controller::{CONTROLLER_ACTOR, Controller},
    database::STALL_TIMEOUT,
    error::Error,
    metrics::Metrics,
};

/// Bounds how long another replica's write takes to reach the polls that this one holds.
const REFRESH_INTERVAL: Duration = Duration::from_millis(100);
const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(500);
/// SQLite has no other replica, so its heartbeat only shows that writes succeed.
const SQLITE_HEARTBEAT_INTERVAL: Duration = Duration::from_secs(2);
/// Frees the replica's lock from a database connection that has gone silent.
const STEP_TIMEOUT: Duration = Duration::from_secs(15);
const RETRY_DELAY: Duration = Duration::from_secs(1);

pub(crate) struct Maintenance {
    controller: Arc<Controller>,
    metrics: Metrics,
    copied_version: u64,
    /// A replica shortens the directory only once, because another may still have a longer `directory_lifetime`.
    has_checked_lifetime: bool,
    has_published_seal_bound: bool,
    /// Repeats a sealing that failed at the start. It reads the whole audit log, which must not delay the refreshes.
    sealing_task: JoinSet<()>,
    last_heartbeat: Instant,
    save_files_at: Instant,
}

impl Maintenance {
    /// Starts the catch-up, so it must be called before any request is served.
    pub async fn start(controller: Arc<Controller>, metrics: Metrics) -> Result<Self, Error> {
        let copy = controller.load_directory_copy();
        let (has_served_before, mut sealing_task) = (copy.is_some(), JoinSet::new());
        if let Err(error) = controller.seal_audit_log(has_served_before).await {
            tracing::error!(event = "maintenance_failed", %error);
            sealing_task.spawn(repeat_sealing(controller.clone(), has_served_before));
        }
        let copied_version = copy.as_ref().map_or(0, |directory| directory.version());
        controller.catch_up.send_replace(Some(CatchUp::new(copy, controller.refresh_snapshot().await?, false)));
        Ok(Self {
            controller,
            metrics,
            copied_version,
            has_checked_lifetime: false,
            has_published_seal_bound: false,
            sealing_task,
            last_heartbeat: Instant::now(),
            save_files_at: Instant::now(),
        })
    }

    pub async fn run(mut self) {
        loop {
            let controller = self.controller.clone();
            let step = controller.database.preempt_writers_after(STALL_TIMEOUT, self.run_step());
            let result = tokio::time::timeout(STEP_TIMEOUT, step).await;
            let result = result.unwrap_or(Err(Refusal::Unavailable.into()));
            let snapshot = self.controller.get_snapshot();
            controller.has_database_failed.store(result.is_err(), Ordering::Relaxed);
            self.metrics.ready.set((result.is_ok() && self.controller.check_caught_up().is_ok()).into());
            self.metrics.directory_version.set(snapshot.directory.version() as i64);
            self.metrics.directory_expiry.set(snapshot.directory.head().expires_at as i64);
            if let Err(error) = &result {
                tracing::error!(event = "maintenance_failed", %error);
            }
            tokio::time::sleep(if result.is_ok() { REFRESH_INTERVAL } else { RETRY_DELAY }).await;
        }
    }

    async fn run_step(&mut self) -> Result<(), Error> {
        let controller = self.controller.clone();
        controller.advance_catch_up(controller.refresh_snapshot().await?).await?;
        if controller.check_caught_up().is_err() {
            return Ok(());
        }
        let is_sqlite = controller.database.is_sqlite;
        if self.last_heartbeat.elapsed() >= if is_sqlite { SQLITE_HEARTBEAT_INTERVAL } else { HEARTBEAT_INTERVAL } {
            // SQLite's own lock is not fair.
            let _replica = if is_sqlite { Some(controller.replica.lock().await) } else { None };
            let query = sqlx::query("UPDATE network SET heartbeat_count = heartbeat_count + 1");
            query.execute(&controller.database.pool).await?;
            self.last_heartbeat = Instant::now();
        }
        if self.is_signature_due() {
            let mut transaction = controller.begin_transaction(CONTROLLER_ACTOR).await?;
            // Another replica may have signed while this one waited for the lock.
            if self.is_signature_due() {
                transaction.require_signature();
                transaction.commit().await?;
            }
        }
        self.has_checked_lifetime = true;
        self.has_published_seal_bound &= self.sealing_task.try_join_next().is_none();
        if !self.has_published_seal_bound {
            controller.publish_seal_bound().await?;
            self.has_published_seal_bound = true;
        }
        if Instant::now() >= self.save_files_at
            && let Err(error) = self.save_files().await
        {
            tracing::error!(event = "maintenance_failed", %error);
            self.save_files_at = Instant::now() + RETRY_DELAY;
        }
        Ok(())
    }

    /// Brings the replica's own files up to date. A failure must not delay the refreshes, which carry revocations.
    async fn save_files(&mut self) -> Result<(), Error> {
        let controller = self.controller.clone();
        let key_file_result = controller.flush_key_file().await;
        let snapshot = controller.get_snapshot();
        let version = snapshot.directory.version();
        if version > self.copied_version {
            let guard = controller.copy_lock.clone().lock_owned().await;
            let task = tokio::task::spawn_blocking(move || {
                let _guard = guard;
                controller.save_directory_copy(&snapshot.directory)
            });
            task.await.map_err(|_| Refusal::Unavailable)??;
            self.copied_version = version;
        }
        key_file_result
    }

    /// Signing after a tenth of the lifetime leaves the other nine tenths for an outage of every controller.
    fn is_signature_due(&self) -> bool {
        let (snapshot, lifetime) =
            (self.controller.get_snapshot(), self.controller.config.directory_lifetime.as_secs());
        let remaining = snapshot.directory.head().expires_at.saturating_sub(get_unix_seconds());
        remaining < lifetime - lifetime / 10
            || (remaining > lifetime && !self.has_checked_lifetime)
            || snapshot.directory.is_format_1()
            || snapshot.authority.chain() != &snapshot.directory.head().chain
            || snapshot.authority.oldest_key_index > snapshot.directory.head().oldest_key_index
    }
}

async fn repeat_sealing(controller: Arc<Controller>, has_served_before: bool) {
    while let Err(error) = controller.seal_audit_log(has_served_before).await {
        tracing::error!(event = "maintenance_failed", %error);
        tokio::time::sleep(RETRY_DELAY).await;
    }
}
