//! The admin API and the `weir admin` command line.

mod access;
pub mod api;
mod arguments;
mod authentication;
mod authorization;
mod certificate;
mod command;
mod credential;
mod execution;
mod handler;
mod offline;
mod output;
mod output_file;
mod queries;
pub mod staff_list;

pub use arguments::{AdminArgs, AdminCommand};
pub use command::{AdminConfig, AdminContext, run};
pub use credential::AdminCredential;
