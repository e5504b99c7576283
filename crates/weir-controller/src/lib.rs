//! Weir's controller: enrollment, the admin API and command line, and storage.
//!
//! [`run`] serves a network. [`Controller`] gives tools on the same machine direct access to one, and [`admin`] is the
//! `weir admin` command line.

mod access;
pub mod admin;
mod audit;
mod audit_seal;
mod catch_up;
mod config;
mod controller;
mod creation;
mod cutoff;
mod database;
mod edit_versions;
mod enrollment;
mod enrollment_queue;
mod error;
mod fleet;
mod freshness;
mod http_connection;
mod identities;
mod invitation;
mod key_file;
mod maintenance;
mod merge;
mod metrics;
mod poll;
mod poll_contacts;
mod postgresql;
mod records;
mod recovery;
mod request_order;
mod server;
mod signed_state;
mod snapshot;
mod staff;
mod sync_progress;
mod token_seeds;
mod topology;
mod transaction;

pub use config::ControllerConfig;
pub use controller::Controller;
pub use enrollment::MintRequest;
pub use error::Error;
pub use identities::MAX_GROUP_COUNT;
pub use metrics::Metrics;
pub use server::{Server, run};
pub use topology::{Change, RoamingTimeout};
