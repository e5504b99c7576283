//! Weir's protocol logic, free of sockets, clocks and threads.
//!
//! [`relay::Relay`], [`client::Client`] and [`connector::Connector`] are state machines. Each implements [`Node`]: it
//! is given records, the time and a seed, and is asked for records, actions and its next deadline. The real processes
//! and the simulator run the same code. `docs/protocol.md` specifies what goes on the wire.

pub mod allowance;
pub mod budget;
pub mod client;
pub mod connector;
pub mod diagnosis;
pub mod endpoint;
mod gossip;
pub mod handshake;
mod handshake_queue;
mod key_sweep;
#[cfg(test)]
mod layering;
pub mod link;
mod node;
pub mod onion;
mod rate;
pub mod relay;
mod round_quota;
mod scheduler;
mod small_queue;
mod time;
mod timeouts;
mod window;
pub mod wire;

pub use key_sweep::{KeySweep, SWEEP_BATCH_SIZE};
pub use node::Node;
pub use rate::TokenBucket;
pub use time::Instant;

/// The seed is fixed, so that a failing property fails on every run.
#[cfg(test)]
fn create_property_config(cases: u32) -> proptest::test_runner::Config {
    use proptest::test_runner::{Config, RngSeed};
    Config { cases, rng_seed: RngSeed::Fixed(1), failure_persistence: None, ..Config::default() }
}
