//! Enrollment and renewal through an OpenID Connect provider.

mod accounts;
mod provider;
mod sessions;

pub(crate) use accounts::{Admission, Confirmation};
pub(crate) use sessions::Logins;
