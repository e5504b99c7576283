//! Probes every target from the start, so that its health is known before a stream needs it.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use parking_lot::Mutex;
use tokio::{runtime::Handle, sync::Semaphore, task::JoinSet, time::sleep};
use weir_directory::Name;

use super::connect::{ConnectError, Purpose, TargetDialer};

const DEFAULT_INTERVAL: Duration = Duration::from_secs(10);
/// Bounds the descriptors that probes of silent hosts hold.
const MAX_PROBE_COUNT: usize = 128;

/// Dropping it ends the probes.
pub struct HealthMonitor {
    results: Arc<Mutex<BTreeMap<Name, bool>>>,
    _tasks: JoinSet<()>,
}

impl HealthMonitor {
    pub fn start(runtime: &Handle, dialers: &BTreeMap<Name, Arc<TargetDialer>>) -> Self {
        let (results, permits) = (Arc::<Mutex<BTreeMap<_, _>>>::default(), Arc::new(Semaphore::new(MAX_PROBE_COUNT)));
        let mut tasks = JoinSet::new();
        for (service, dialer) in dialers.clone() {
            let (results, permits) = (results.clone(), permits.clone());
            let probe_forever = async move {
                loop {
                    let permit = permits.acquire().await;
                    match dialer.connect(Purpose::Probe).await.map(drop) {
                        Err(ConnectError::Shortage(_) | ConnectError::NoPort) => {}
                        result => drop(results.lock().insert(service.clone(), result.is_ok())),
                    }
                    drop(permit);
                    sleep(dialer.target.health_check_interval.unwrap_or(DEFAULT_INTERVAL)).await;
                }
            };
            tasks.spawn_on(probe_forever, runtime);
        }
        Self { results, _tasks: tasks }
    }

    /// Returns whether each service that was probed since the last call is healthy.
    pub fn take_results(&self) -> BTreeMap<Name, bool> {
        std::mem::take(&mut self.results.lock())
    }

    /// A stream's own connect is more recent than a result that has not been taken.
    pub fn discard_result(&self, service: &Name) {
        self.results.lock().remove(service);
    }
}
