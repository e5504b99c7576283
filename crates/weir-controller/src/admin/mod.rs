//! The admin API and the `weir admin` command line.

mod access;
pub mod api;
pub(crate) mod api_token;
mod arguments;
mod authentication;
mod authorization;
mod certificate;
mod command;
pub mod console;
mod credential;
mod execution;
mod handler;
pub(crate) mod json_api;
pub mod json_routes;
mod offline;
mod output;
mod output_file;
mod queries;
mod reused_names;
pub mod staff_list;

pub use arguments::{AdminArgs, AdminCommand};
pub use command::{AdminConfig, AdminContext, run};
pub use credential::AdminCredential;
