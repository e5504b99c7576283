//! A wide-area network emulator for tests and benchmarks with real processes. It needs Linux and root.
//!
//! Each [`Host`] is an anonymous network namespace with a TUN device. One router thread forwards IP packets between
//! the devices across emulated [`Link`]s. `docs/lab.md` is the manual.
//!
//! ```no_run
//! use std::time::Duration;
//! use weir_lab::{Firewall, Lab, LinkConfig};
//!
//! let lab = Lab::new()?;
//! let (client, server) = (lab.add_host("client")?, lab.add_host("server")?);
//! let config = LinkConfig::default().with_rate_mbit(5.0).with_delay(Duration::from_millis(40));
//! let hotel = lab.connect("hotel", &client, &server, config)?;
//! client.set_firewall(Firewall::OutboundHttpsOnly)?;
//! client.command("curl").arg(format!("https://{}/", server.get_address())).status()?;
//! println!("{}", hotel.reverse.get_statistics());
//! # Ok::<(), Box<dyn std::error::Error>>(())
//! ```
#![cfg(target_os = "linux")]

mod affinity;
mod connections;
mod delivery;
mod error;
mod firewall;
mod host;
mod lab;
mod link;
mod loopback;
mod namespace;
mod nat;
mod nodes;
mod packet;
mod router;
mod router_thread;
mod rules;
mod socket_owner;
mod support;

pub use delivery::RouterStatistics;
pub use error::{Error, Result};
pub use firewall::Firewall;
pub use host::{AddressFamilies, Host};
pub use lab::{BlackHole, DuplexLink, Lab, LabOptions, Link, Nat};
pub use link::{DelayHistogram, LinkStatistics};
pub use nat::ForgetMode;
pub use nodes::{Nodes, wait_for_network};
pub use rules::{Selector, Stage};
pub use support::{SKIP_VARIABLE, check_support, should_skip_test};
pub use weir_link::{DrawnLink, LinkConfig, QueueLimit, Trace, draw_link};
