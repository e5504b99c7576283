//! The control API: HTTP and JSON on loopback, behind a bearer token that only the state directory's owner can read.

mod api;
mod client;
mod file;
mod server;

pub use self::{
    api::{Hop, PathStatus, Ping, RelayStatus, ServiceStatus, SiteStatus, Status, StreamStatus, TunStatus},
    client::{ControlClient, ControlError},
};
pub(crate) use self::{
    client::OpenTunnel,
    file::{ControlFile, Publication},
    server::ControlServer,
};
pub use crate::diagnosis::Diagnosis;
