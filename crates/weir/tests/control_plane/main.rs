//! Enrollment, authorization, revocation and recovery, with every node a real process.

#[path = "../support/mod.rs"]
mod support;

#[allow(dead_code)]
#[path = "../../../weir-controller/tests/controller/support/postgresql.rs"]
mod postgresql;

mod access;
mod administration;
mod admission;
mod fixture;
mod fleet;
#[cfg(target_os = "linux")]
mod operations;
mod outdated_clients;
mod recovery;
mod renewal;
mod replicas;
mod revocation;
mod scim;
#[cfg(target_os = "linux")]
mod upgrade;
