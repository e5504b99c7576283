//! The connection to a PostgreSQL server.
//!
//! The SQL driver cannot limit trust to one root certificate, and cannot abandon connections to a server that has gone
//! silent. So it connects to a private Unix socket, and a [`tunnel::Tunnel`] carries each connection to the server.

mod certificate;
mod dialing;
pub(crate) mod primary;
mod tls;
pub(crate) mod tunnel;
pub(crate) mod url;
