//! Enrollment and renewal through an OpenID Connect provider.

mod accounts;
mod claim_sources;
mod provider;
mod refresh_lease;
mod sessions;

pub(crate) use accounts::{Admission, Confirmation};
pub(crate) use sessions::Logins;
