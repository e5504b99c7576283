//! Weir's controller: enrollment, the admin API and command line, and storage.
//!
//! [`run`] serves a network. [`Controller`] gives tools on the same machine direct access to one, and [`admin`] is the
//! `weir admin` command line.

mod access;
mod access_store;
mod account;
pub mod admin;
mod audit;
mod audit_seals;
mod branch;
mod catch_up;
mod clock;
mod config;
mod contacts;
mod controller;
mod creation;
mod database;
mod device_names;
mod earlier_tables;
mod enrollment;
mod enrollment_queue;
mod entry;
mod error;
mod fleet;
mod freshness;
mod http_connection;
mod identities;
mod import;
mod inference;
mod invitation;
mod key_file;
mod log_store;
mod maintenance;
mod merge;
mod metrics;
mod oidc;
mod oidc_config;
mod poll;
mod poll_contacts;
mod postgresql;
mod reconciliation;
mod recovery;
#[cfg(test)]
mod recovery_tests;
mod replication;
mod request_order;
pub mod scim;
mod scim_resources;
mod server;
mod session_reports;
mod snapshot;
mod staff;
mod token_seeds;
mod topology;
mod transaction;
mod withdrawals;

pub use config::ControllerConfig;
pub use controller::Controller;
pub use enrollment::MintRequest;
pub use error::Error;
pub use identities::MAX_GROUP_COUNT;
pub use metrics::Metrics;
pub use oidc_config::OidcConfig;
pub use server::{Server, run};
pub use topology::{Change, RoamingTimeout};
