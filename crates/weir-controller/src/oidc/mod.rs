//! Enrollment and renewal through an OpenID Connect provider.

mod accounts;
mod config;
mod provider;
mod sessions;

pub(crate) use accounts::{Admission, Confirmation};
pub use config::OidcConfig;
pub(crate) use sessions::Logins;
