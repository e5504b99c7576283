//! The five promises, on real processes in network namespaces. `docs/fault-tests.md` describes the harness.
#![cfg(target_os = "linux")]

mod breaks;
mod checker;
mod connector_threads;
mod endpoint_failure;
mod full_relay;
mod integrity;
mod leases;
mod limits;
mod link_loss;
mod load;
mod relay_failure;
mod roaming;
mod scenario;
#[path = "../support/mod.rs"]
mod support;
mod tampering_relay;
mod upgrade;
