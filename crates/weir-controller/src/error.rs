//! The errors of the controller and of `weir admin`.

use std::{
    io,
    path::{Path, PathBuf},
};

use weir_directory::{AdmissionError, DirectoryError, StoreError, UnknownRecordError};
use weir_enrollment::api::{LineError, Refusal};

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("{} holds no signing key; run `weir admin init`, or copy `network-key` from a replica or backup", .0.display())]
    NoNetwork(PathBuf),
    #[error("a network already exists in {0}")]
    NetworkExists(String),
    #[error(
        "{0}; if the network has a database, set controller.database to it or restore its backup; only if it is lost, \
         stop every replica and run `weir admin recover`"
    )]
    NoDatabase(String),
    #[error("the database belongs to a network other than that of `network-key`")]
    WrongNetwork,
    #[error(
        "`network-key` and the database hold signing keys of different rotations; if the nodes accept the replica that \
         wrote the database, copy its `network-key` here, and otherwise copy this one there and restore the backup again"
    )]
    DivergedKeys,
    #[error(
        "there is no admin credential at {0}; set admin.credential, or, if it is lost, run `weir admin add-admin NEW_NAME \
         --offline --output {0}` beside `network-key`; `weir admin init` creates a new network"
    )]
    NoAdminCredential(PathBuf),
    #[error("{} already exists, and is not overwritten", .0.display())]
    FileExists(PathBuf),
    #[error("nothing was changed; pass --yes to confirm the following\n{}", .0.trim_end())]
    ConfirmationRequired(String),
    #[error("the audit log has been edited; entries removed: {missing_count}; sequence numbers altered: {altered:?}")]
    AuditLogAltered { altered: Vec<u64>, missing_count: u64 },
    #[error("not confirmed, so nothing was changed")]
    Cancelled,
    #[error("these changes were made before the command failed:\n{changes}{error}")]
    FailedAfterChanges { changes: String, error: Box<Self> },
    #[error("the controller's reply does not match the request")]
    UnexpectedReply,
    #[error("invalid configuration: {0}")]
    InvalidConfig(String),
    #[error("database: {0}")]
    Database(sqlx::Error),
    #[error("the database holds a malformed {0}")]
    MalformedRecord(&'static str),
    #[error(
        "block {sequence} of the log in the database {cause}; restore a backup, or start from an empty database with `weir admin recover`"
    )]
    InvalidLog { sequence: u64, cause: &'static str },
    #[error(
        "block {sequence} in the log of {holder} is intact, but this controller cannot use it, and may have an older \
         release or `network-key` than the one that wrote it: {cause}"
    )]
    UnusableCopy { holder: weir_directory::Name, sequence: u64, cause: String },
    #[error("the log is from a later release: {0}")]
    UpgradeRequired(#[from] UnknownRecordError),
    #[error("{operation}: {error}")]
    Io { operation: String, error: io::Error },
    #[error(transparent)]
    Listen(#[from] weir_transport::ListenError),
    #[error("{}", prefix_lines(path, refusal))]
    InvalidFile { path: PathBuf, refusal: Refusal },
    #[error(transparent)]
    Refused(#[from] Refusal),
    #[error(transparent)]
    Request(#[from] weir_enrollment::Error),
    #[error(transparent)]
    Directory(#[from] DirectoryError),
    #[error(transparent)]
    Store(#[from] StoreError),
}

impl Error {
    pub(crate) fn from_io(operation: impl Into<String>) -> impl FnOnce(io::Error) -> Self {
        move |error| Self::Io { operation: operation.into(), error }
    }
}

impl From<sqlx::Error> for Error {
    fn from(error: sqlx::Error) -> Self {
        Self::Database(error)
    }
}

impl From<AdmissionError> for Error {
    fn from(error: AdmissionError) -> Self {
        Self::Refused(error.into())
    }
}

fn prefix_lines(path: &Path, refusal: &Refusal) -> String {
    refusal.to_string().lines().map(|line| format!("{}: {line}", path.display())).collect::<Vec<_>>().join("\n")
}

/// Creates the refusal for bad input, with its line number if it came from a file.
pub(crate) fn refuse_input(line: Option<u64>, message: impl Into<String>) -> Refusal {
    // A parser's message can quote the input, and it ends up on a terminal.
    let message = message.into().replace(char::is_control, " ");
    match line {
        Some(line) => Refusal::InvalidLines(vec![LineError { line, message }]),
        None => Refusal::InvalidRequest(message),
    }
}
