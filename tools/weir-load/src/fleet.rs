//! Runs thousands of real clients in one process. Each thread owns a shard of them and generates their traffic.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use tokio::runtime::Builder;
use tokio::task::JoinSet;
use weir_directory::{Identity, StateDirectory};
use weir_endpoint::ClientConfig;

use crate::deploy::{BUNDLE_FILE, ClientBundle, Format1Bundle, PathModel};
use crate::dial::{Dialer, ServiceAddress};
use crate::generator::{Generator, Shard, get_unix_time};
use crate::measurements::Measurements;
use crate::{History, Target, Workload};

/// The options of a [`Workload`] whose defaults differ in a fleet.
pub const FLEET_DEFAULTS: [(&str, &str); 10] = [
    ("ramp", "30s"),
    ("unloaded", "10s"),
    ("loaded", "60s"),
    ("ramp_down", "5s"),
    ("timeout", "30s"),
    ("threads", "2"),
    ("circuits", "1"),
    ("probe_interval", "200ms"),
    ("rotate_clients", "true"),
    ("reopen", "true"),
];

/// Runs the clients in `bundle_directory`, which `weir-load deploy` wrote, and blocks until their streams have ended.
pub fn run_fleet(
    bundle_directory: &Path,
    workload: &Workload,
    config: &ClientConfig,
    history: &History,
) -> Result<Measurements> {
    workload.validate(usize::MAX)?;
    let state = StateDirectory::new(bundle_directory);
    let bundle = state.load_migrated_file::<ClientBundle, Format1Bundle>(BUNDLE_FILE)?;
    let bundle = bundle.with_context(|| format!("{} has no client bundle", bundle_directory.display()))?;
    let directory = state.load_directory(bundle.identities.first().context("the client bundle is empty")?)?;
    let directory = Arc::new(directory.context("the client bundle has no directory")?);
    ensure!(!workload.control || !bundle.topology.forwarders.is_empty(), "--control needs ports.forwarder");
    let paths = Arc::new(PathModel::new(&bundle.topology, bundle.region_index, workload.control)?);
    let mut services = Vec::new();
    for (site_index, site) in bundle.topology.sites.iter().enumerate() {
        let create_address = |name: String| ServiceAddress { name, site_index, ..ServiceAddress::default() };
        services.extend(site.services.iter().map(ToString::to_string).map(create_address));
    }
    let start_time = workload.start_at.map_or_else(get_unix_time, Duration::from_secs);

    let run_shard = |offset: usize, identities: &[Identity]| -> Result<Measurements> {
        let runtime = Builder::new_current_thread().enable_all().build()?;
        let create_dialer = |identity: &Identity| {
            Dialer::from_identity(identity.clone(), directory.clone(), config.clone(), runtime.handle().clone(), None)
        };
        let clients = identities.iter().map(create_dialer).collect::<Result<Vec<_>>>()?;
        let target = Target { clients: clients.clone(), services: services.clone(), nodes: Vec::new() };
        let first_index = bundle.first_client_index + offset;
        let (client_indices, total_client_count) =
            (first_index..first_index + identities.len(), bundle.topology.client_count);
        let shard = Shard { client_indices, total_client_count, paths: paths.clone(), start_time };
        let generator = Generator::new(target, workload, history.clone(), Some(shard), runtime.handle().clone())?;
        runtime.block_on(async {
            let report = generator.run_phases().await?;
            let clients = clients.iter().filter_map(Dialer::get_client).cloned();
            JoinSet::from_iter(clients.map(|client| async move { client.shutdown().await })).join_all().await;
            Ok(report.measurements)
        })
    };
    let (mut total, shard_size) = (Measurements::default(), bundle.identities.len().div_ceil(workload.threads));
    std::thread::scope(|scope| {
        let shards = bundle.identities.chunks(shard_size).enumerate();
        let threads: Vec<_> =
            shards.map(|(index, identities)| scope.spawn(move || run_shard(index * shard_size, identities))).collect();
        threads.into_iter().try_for_each(|thread| total.merge(thread.join().expect("a shard does not panic")?))
    })?;
    Ok(total)
}
