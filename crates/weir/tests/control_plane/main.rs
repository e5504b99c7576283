//! Enrollment, authorization, revocation and recovery, with every node a real process.

#[path = "../support/mod.rs"]
mod support;

mod administration;
mod admission;
mod fixture;
mod fleet;
#[cfg(target_os = "linux")]
mod operations;
mod recovery;
mod renewal;
mod replicas;
mod revocation;
