//! Probes every target from the start, so that its health is known before a stream needs it.

use std::{
    collections::{BTreeMap, BTreeSet},
    io::ErrorKind,
    sync::Arc,
    time::Duration,
};

use parking_lot::Mutex;
use tokio::{runtime::Handle, sync::Semaphore, task::JoinSet, time::sleep};
use weir_directory::{Name, TargetAddress};

use super::connect::{ConnectError, Purpose, TargetDialer};

const DEFAULT_INTERVAL: Duration = Duration::from_secs(10);

/// Bounds the descriptors that probes of silent hosts hold, to a quarter of the process's.
fn get_max_probe_count() -> usize {
    const MAX_COUNT: u64 = 1 << 14;
    #[cfg(unix)]
    if let Ok(limit) = weir_transport::platform::get_descriptor_limit() {
        return (limit / 4).clamp(1, MAX_COUNT) as usize;
    }
    MAX_COUNT as usize
}

/// Returns the code by which `weir admin status` names a probe's `error`.
fn classify_error(error: &ConnectError) -> &'static str {
    match error {
        ConnectError::NotAllowed(_) => "address_not_allowed",
        ConnectError::Service(error) => match error.kind() {
            ErrorKind::ConnectionRefused => "connection_refused",
            ErrorKind::TimedOut => "timeout",
            ErrorKind::NotFound => "name_not_found",
            ErrorKind::HostUnreachable | ErrorKind::NetworkUnreachable => "no_route",
            _ => "other_error",
        },
        _ => "other_error",
    }
}

/// Dropping it ends the probes.
pub struct HealthMonitor {
    results: Arc<Mutex<BTreeMap<Name, Result<(), ConnectError>>>>,
    /// From [`classify_error`], for the services whose last probe has failed.
    causes: Arc<Mutex<BTreeMap<Name, &'static str>>>,
    has_several_hosts: bool,
    tasks: JoinSet<()>,
}

impl HealthMonitor {
    pub fn start(runtime: &Handle, probes: impl Iterator<Item = (Name, Arc<TargetDialer>, TargetAddress)>) -> Self {
        let (results, permits) =
            (Arc::<Mutex<BTreeMap<_, _>>>::default(), Arc::new(Semaphore::new(get_max_probe_count())));
        let (mut tasks, causes) = (JoinSet::new(), Arc::<Mutex<BTreeMap<_, _>>>::default());
        let mut hosts = BTreeSet::new();
        for (service, dialer, address) in probes {
            hosts.insert(address.host.clone());
            let (results, causes, permits) = (results.clone(), causes.clone(), permits.clone());
            let probe_forever = async move {
                let mut logged_error = None;
                loop {
                    let permit = permits.acquire().await;
                    let interval = sleep(dialer.target.health_check_interval.unwrap_or(DEFAULT_INTERVAL));
                    match dialer.connect(&address, None, Purpose::Probe).await.map(drop) {
                        Err(ConnectError::Shortage(_) | ConnectError::NoPort { .. }) => {}
                        result => {
                            let error = result.as_ref().err().map(ToString::to_string);
                            if let Some(error) = error.as_ref().filter(|_| error != logged_error) {
                                tracing::warn!(event = "service_probe_failed", %service, %error);
                            }
                            logged_error = error;
                            match &result {
                                Ok(()) => causes.lock().remove(&service),
                                Err(error) => causes.lock().insert(service.clone(), classify_error(error)),
                            };
                            results.lock().insert(service.clone(), result);
                        }
                    }
                    drop(permit);
                    interval.await;
                }
            };
            tasks.spawn_on(probe_forever, runtime);
        }
        Self { results, causes, has_several_hosts: hosts.len() > 1, tasks }
    }

    /// Whether the last probe of every service has reached no host. A single host may just be switched off, so it
    /// counts only if a stream has found another one silent.
    pub fn is_every_host_silent(&self, has_other_silent_host: bool) -> bool {
        let silent_count = self.causes.lock().values().filter(|code| ["timeout", "no_route"].contains(code)).count();
        (self.has_several_hosts || has_other_silent_host) && silent_count == self.tasks.len()
    }

    pub fn list_causes(&self) -> BTreeMap<Name, Name> {
        let parse_code = |code: &str| code.parse().expect("a code has only the characters of a name");
        self.causes.lock().iter().map(|(service, code)| (service.clone(), parse_code(code))).collect()
    }

    /// Returns the latest result for each service that was probed since the last call.
    pub fn take_results(&self) -> BTreeMap<Name, Result<(), ConnectError>> {
        std::mem::take(&mut self.results.lock())
    }

    /// A stream's own connect is more recent than a result that has not been taken.
    pub fn discard_result(&self, service: &Name) {
        self.results.lock().remove(service);
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use weir_transport::{Answer, Resolver};

    use super::*;
    use crate::Target;

    #[tokio::test]
    async fn silent_targets_do_not_delay_the_probe_of_another() {
        // Linux drops the SYNs of a listener whose queue is full.
        let [silent, healthy] = [(); 2].map(|()| std::net::TcpListener::bind("127.0.0.1:0").unwrap());
        socket2::SockRef::from(&silent).listen(0).unwrap();
        let _queued = std::net::TcpStream::connect(silent.local_addr().unwrap()).unwrap();
        let services = (0..200).map(|index| (format!("a-{index}"), &silent)).chain([("z".into(), &healthy)]);
        let dialers = services.map(|(name, listener)| {
            let target = Target::new(listener.local_addr().unwrap().to_string());
            let address = target.parse_address().unwrap();
            (
                name.parse().unwrap(),
                Arc::new(TargetDialer::new(target, None, Resolver::new(Answer::query_system), Arc::default())),
                address,
            )
        });
        let monitor = HealthMonitor::start(&Handle::current(), dialers);
        while monitor.results.lock().is_empty() {
            sleep(Duration::from_millis(10)).await;
        }
        let results: Vec<_> = monitor.take_results().into_iter().map(|(name, result)| (name, result.is_ok())).collect();
        assert_eq!(results, [("z".parse().unwrap(), true)]);
    }

    #[tokio::test]
    async fn one_silent_host_does_not_show_that_the_connector_is_cut_off() {
        for (causes, has_other_silent_host, expected) in [
            (&[Some("timeout")][..], false, false),
            (&[Some("timeout")], true, true),
            (&[Some("timeout"), Some("no_route")], false, true),
            (&[Some("timeout"), Some("connection_refused")], true, false),
            (&[Some("timeout"), None], true, false),
        ] {
            let mut monitor = HealthMonitor::start(&Handle::current(), std::iter::empty());
            monitor.has_several_hosts = causes.len() > 1;
            for (index, cause) in causes.iter().enumerate() {
                monitor.tasks.spawn(async {});
                monitor.causes.lock().extend(cause.map(|code| (format!("service-{index}").parse().unwrap(), code)));
            }
            assert_eq!(monitor.is_every_host_silent(has_other_silent_host), expected, "{causes:?}");
        }
    }
}
