//! The values that Weir's configuration files and its topology share, so that both accept the same.

pub mod client_defaults;
pub mod optional_address;
pub mod syntax;
pub mod value;
