//! Asks a controller whether the client's connectors are revoked, when they show no recent endorsement.

use std::{ops::Range, sync::Arc, task::Context, time::Duration};

use parking_lot::Mutex;
use tokio::{sync::Notify, time::timeout};
use weir_directory::{Directory, Identity};
use weir_enrollment::{Fetched, api::FetchCondition, fetch_directory, get_unix_seconds};
use weir_runtime::ReadyQueue;
use weir_transport::Dialer;

use crate::endpoint::Endpoint;

/// Each client draws its own, so that all do not ask a controller at once when a site's endorsements stop.
const ENDORSEMENT_LIFETIMES: Range<Duration> = Duration::from_secs(20)..Duration::from_secs(40);
/// How long new streams wait for a controller that sends nothing.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(3);
const MIN_RETRY_DELAY: Duration = Duration::from_secs(15);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(300);

enum CheckEvent {
    /// The request continues.
    Silent,
    Failed,
    Answered(Box<Fetched>),
}

pub(crate) struct ConnectorChecks {
    /// The latest event of the running check. A handle would keep the worker alive.
    event: Arc<Mutex<Option<CheckEvent>>>,
    wakeups: ReadyQueue<()>,
    is_running: bool,
    retry_delay: Duration,
    /// The controllers' clock minus the local one, in seconds.
    clock_offset: i64,
}

impl ConnectorChecks {
    pub fn new(endpoint: &mut Endpoint) -> Self {
        endpoint.node.require_endorsements(rand::random_range(ENDORSEMENT_LIFETIMES));
        let (event, wakeups) = Default::default();
        Self { event, wakeups, is_running: false, retry_delay: MIN_RETRY_DELAY, clock_offset: 0 }
    }

    pub fn poll_ready(&self, context: &Context<'_>) -> bool {
        self.wakeups.poll_ready(context)
    }

    /// Runs before the client's round.
    pub fn apply_results(&mut self, Endpoint { node, context, .. }: &mut Endpoint) {
        self.wakeups.take_tokens(&mut Vec::new());
        let (event, now) = (self.event.lock().take(), context.clock.now());
        if let Some(event) = event {
            self.is_running = matches!(event, CheckEvent::Silent);
            let mut interval = self.retry_delay.mul_f64(rand::random_range(0.5..1.0));
            match event {
                CheckEvent::Silent => {}
                CheckEvent::Failed => self.retry_delay = (2 * self.retry_delay).min(MAX_RETRY_DELAY),
                CheckEvent::Answered(fetched) => {
                    (interval, self.retry_delay) = (fetched.check_interval, MIN_RETRY_DELAY);
                    self.clock_offset = fetched.unix_time.wrapping_sub(get_unix_seconds()) as i64;
                    fetched.directory.into_iter().for_each(|directory| node.set_directory(Arc::new(directory)));
                }
            }
            node.record_connector_check(now, interval);
        }
        node.set_controller_time(now, get_unix_seconds().saturating_add_signed(self.clock_offset));
    }

    /// Runs after the client's round.
    pub fn start_needed_check(&mut self, Endpoint { node, state, dialer, .. }: &mut Endpoint) {
        if !node.needs_connector_check() || std::mem::replace(&mut self.is_running, true) {
            return;
        }
        let (slot, waker) = (self.event.clone(), self.wakeups.create_waker(()));
        let report_event = move |event| {
            *slot.lock() = Some(event);
            waker.rearm();
            waker.wake();
        };
        while state.tasks.try_join_next().is_some() {}
        state.tasks.spawn(run_check(
            dialer.clone(),
            state.identity.borrow().clone(),
            node.directory().clone(),
            report_event,
        ));
    }
}

async fn run_check(
    dialer: Dialer,
    identity: Arc<Identity>,
    directory: Arc<Directory>,
    report_event: impl Fn(CheckEvent) + Sync,
) {
    let (progress, condition) = (Notify::new(), FetchCondition::ConnectorsDiffer(directory.compute_connector_digest()));
    let record_progress = || progress.notify_one();
    let report_silence = async {
        loop {
            if timeout(SILENCE_TIMEOUT, progress.notified()).await.is_err() {
                report_event(CheckEvent::Silent);
            }
        }
    };
    let result = tokio::select! {
        result = fetch_directory(&dialer, &identity, &directory, condition, &record_progress) => result,
        never = report_silence => never,
    };
    let result = result.inspect_err(|error| tracing::debug!(event = "controller_unreachable", %error));
    report_event(result.map_or(CheckEvent::Failed, |fetched| CheckEvent::Answered(Box::new(fetched))));
}
