//! Unit and property tests of credentials, the signed directory and the state files.

mod admission;
mod destinations;
mod health;
mod mesh;
mod records;
mod statuses;
mod store;
mod support;
mod updates;
