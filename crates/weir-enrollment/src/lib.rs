//! The API of Weir's controller, and the node side of enrollment, renewal and directory polling.

pub mod api;
mod client;
mod enroll;
mod fetch;
mod log_copy;
mod login;
mod packed_update;
mod poll;
mod renewal;
mod report;
mod tls;
mod token;
pub mod web;

pub use client::Client;
pub use enroll::{enroll, replace_identity};
pub use fetch::{Fetched, fetch_directory, fetch_endorsement};
pub use log_copy::{LogCopy, create_transfer};
pub use login::Login;
pub use packed_update::PackedUpdate;
pub use poll::poll_directory;
pub use renewal::{RenewalState, publish_stored_identity, renew_identity, run_observed_renewal, run_renewal};
pub use report::{send_access_batch, send_report};
pub use tls::accept_caller;
pub use token::Token;

use std::{
    path::PathBuf,
    time::{SystemTime, UNIX_EPOCH},
};

use weir_directory::{DirectoryError, Name, StoreError, UnixSeconds};

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("the token is malformed: expected one complete string that starts with \"weir1\"")]
    MalformedToken,
    #[error("{} already holds the identity {name}, and the token is for another name or network", path.display())]
    IdentityExists { name: Name, path: PathBuf },
    #[error("{} holds no identity; run `weir login NETWORK` or `weir enroll`", path.display())]
    NotEnrolled { path: PathBuf },
    #[error("{0}")]
    Login(String),
    #[error("no controller address is known")]
    NoController,
    #[error("cannot connect to a controller: {0}")]
    Dial(#[from] weir_transport::DialError),
    #[error("the request to the controller at {address} failed: {reason}")]
    RequestFailed { address: String, reason: String },
    #[error(transparent)]
    Refused(#[from] api::Refusal),
    #[error(transparent)]
    Directory(#[from] DirectoryError),
    #[error(transparent)]
    Store(#[from] StoreError),
}

impl Error {
    /// Returns whether another replica, or a later attempt, may succeed.
    pub fn is_transient(&self) -> bool {
        match self {
            Self::Dial(_) | Self::RequestFailed { .. } => true,
            Self::Refused(refusal) => refusal.is_transient(),
            _ => false,
        }
    }
}

/// Reads the local wall clock.
pub fn get_unix_seconds() -> UnixSeconds {
    SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_secs()
}
