//! One direction of an emulated link: its description, its model, and a seeded generator of links.
//!
//! The lab runs the model on real packets, and the simulator on its own. Neither a clock nor I/O is involved.

mod channel;
mod config;
mod generator;
mod text;
mod trace;

pub use channel::Channel;
pub use config::{ConfigError, LinkConfig, QueueLimit};
pub use generator::{DrawnLink, draw_link};
pub use trace::Trace;

/// The IP size of a full packet.
pub const MTU: u64 = 1500;
