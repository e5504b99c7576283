//! The client's local interfaces: SOCKS5, an HTTP proxy, port forwards, the control API, and the commands that use it.
//!
//! Every accepted socket has `SO_LINGER` 0 until its data is complete, so that an application sees a reset, never EOF,
//! when a stream breaks or this process is killed.

mod browser;
mod command;
mod config;
pub mod control;
#[cfg(target_os = "linux")]
mod device;
mod diagnosis;
mod flows;
mod forwards;
mod gateway;
mod http;
mod listeners;
mod socket;
mod socks;
mod target;
mod udp;
mod users;

pub use command::{Command, CommandContext, protect_output_socket, run_command};
pub use config::LocalConfig;
pub use control::ControlClient;
#[cfg(target_os = "linux")]
pub use device::DeviceGateway;
pub use flows::{FlowKey, FlowTable};
pub use listeners::{BindError, Interfaces, ListenAddresses, Listeners};
pub use users::Owner;
#[cfg(target_os = "linux")]
pub use users::backlog::{WATCHER_COMMAND, watch_backlogs};

/// The code that reads the bytes of applications and services, for the fuzz targets.
#[doc(hidden)]
pub mod parsers {
    pub use crate::{
        browser::{HeadScanner, HostPolicy},
        command::address::parse_address,
        http::{
            body::BodyFraming,
            exchange::Translator,
            head::{RequestHead, ResponseHead},
            peer::Peer,
        },
        socks::{Negotiation, negotiate_target, split_datagram},
    };
}
