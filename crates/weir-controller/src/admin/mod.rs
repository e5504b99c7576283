//! The admin API and the `weir admin` command line.

pub mod api;
mod arguments;
mod authentication;
mod certificate;
mod command;
mod credential;
mod csv_delimiters;
mod csv_file;
mod csv_quotes;
mod handler;
mod offline;
mod output;
mod output_file;

pub use arguments::{AdminArgs, AdminCommand};
pub use command::{AdminConfig, AdminContext, run};
pub use credential::AdminCredential;
