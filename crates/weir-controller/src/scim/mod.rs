//! SCIM 2.0 (RFC 7643 and 7644), by which an identity provider manages the technicians and their groups.

pub(crate) mod derived_access;
mod failure;
pub mod filter;
mod member_filter;
mod ownership;
mod patch;
mod provisioning;
mod query;
mod routes;
mod schema;

pub(crate) use routes::is_scim_path;
