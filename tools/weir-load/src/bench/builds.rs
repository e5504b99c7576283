//! Measures the CPU time of building circuits that carry no stream.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use serde::Serialize;
use tokio::task::JoinSet;
use weir_directory::Name;

use crate::Network;
use crate::dial::library::LibraryDialer;
use crate::usage::UsageMeter;

const BUILDS_IN_FLIGHT: u64 = 50;
const POLL_INTERVAL: Duration = Duration::from_millis(2);
const STALL_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Clone, Debug, clap::Args)]
pub struct BuildOptions {
    /// The network.json of a Weir network on this machine
    pub network: PathBuf,
    /// Circuits that each client builds
    #[arg(long, default_value_t = 2000)]
    pub count: u64,
}

#[derive(Debug, Serialize)]
pub struct BuildReport {
    pub circuits: u64,
    pub circuits_per_s: f64,
    /// Each relay's and connector's CPU time, divided by `circuits`.
    pub cpu_us_per_circuit: BTreeMap<String, f64>,
}

pub async fn measure_builds(options: &BuildOptions) -> Result<BuildReport> {
    let network = Network::load(&options.network)?;
    let service: Name = network.services.keys().next().context("network.json has no service")?.parse()?;
    let (meter, started_at, mut tasks) = (UsageMeter::start(&network.nodes), Instant::now(), JoinSet::new());
    for client in &network.clients {
        let config_path = client.config.as_ref().context("a client of network.json has no config entry")?;
        let config = weir_endpoint::ClientConfig { standby_circuits: false, ..Default::default() };
        tasks.spawn(build_circuits(LibraryDialer::start(config_path, config)?, service.clone(), options.count));
    }
    // The clients stay until the measurement has ended, so that it includes no teardown.
    let dialers = tasks.join_all().await.into_iter().collect::<Result<Vec<_>>>()?;
    let circuits = options.count * dialers.len() as u64;
    let nodes = meter.finish().into_iter().filter(|node| matches!(node.role.as_str(), "relay" | "connector"));
    let costs = nodes.filter_map(|node| Some((node.name, (1e6 * node.cpu_seconds? / circuits as f64).round())));
    let circuits_per_s = (circuits as f64 / started_at.elapsed().as_secs_f64()).round();
    Ok(BuildReport { circuits, circuits_per_s, cpu_us_per_circuit: costs.collect() })
}

async fn build_circuits(dialer: LibraryDialer, service: Name, count: u64) -> Result<LibraryDialer> {
    let mut started_count = 0;
    for isolation_key in 0..count {
        while started_count < count.min(isolation_key + BUILDS_IN_FLIGHT) {
            dialer.client.prepare_circuit(service.clone(), started_count);
            started_count += 1;
        }
        let deadline = Instant::now() + STALL_TIMEOUT;
        while dialer.client.get_ready_path(service.clone(), isolation_key).await.is_none() {
            ensure!(Instant::now() < deadline, "circuit {isolation_key} was not ready within {STALL_TIMEOUT:?}");
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }
    Ok(dialer)
}
