//! A TUN device with split DNS, through which any program reaches a service by its real name or address.
//!
//! A small privileged [helper](serve_helper) creates the device, hands it to the client, routes DNS queries, and keeps
//! the routes and the resolver's settings current. The [client's side](Tun) answers DNS with synthetic addresses, and
//! splices each TCP connection to a kernel socket of its own, so every promise of the other interfaces holds unchanged.
#![cfg(target_os = "linux")]

mod address_book;
mod bpf;
mod bypass;
mod capture;
mod connections;
mod device;
mod dns;
mod handshake;
mod helper;
mod login_host;
mod metrics;
mod names;
mod packet;
mod pool;
mod protocol;
mod sender_filter;
mod session;
mod splicer;

pub use helper::{HelperOptions, restore_system, serve_helper};
pub use login_host::LoginHost;
pub use pool::Pool;
pub use protocol::is_helper_running;
pub use session::Tun;

/// The code that reads the bytes of applications, for the fuzz targets.
#[doc(hidden)]
pub mod parsers {
    pub use etherparse::TcpHeader;

    pub use crate::{
        dns::message::Query,
        helper::{resolved::ResolvedState, resolver::ResolverState, routes::RouteTable},
        packet::{Packet, Payload, build_datagram, build_segment},
        splicer::{Event, Splicer},
    };
}
