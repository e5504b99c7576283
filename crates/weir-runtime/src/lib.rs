//! The event loop and link I/O that Weir's relay and endpoints share.
//!
//! One task runs one protocol state machine and polls all of its sockets, so no cell crosses a channel or a lock.

mod backlog;
mod clock;
mod connection;
mod control_plane;
mod directory_cache;
mod event_loop;
mod heap;
mod link_driver;
pub mod metrics;
mod path_checker;
mod ready;
mod scratch;
mod send_memory;
mod timer;
mod worker_threads;

pub use clock::Clock;
pub use connection::get_connection_cost;
pub use control_plane::{ControlPlane, NodeState, StartError, publish_directory};
pub use event_loop::{Commands, Handle, Worker, create_channel, run_worker};
pub use heap::HeapTrimmer;
pub use link_driver::{LinkDriver, LinkDriverOptions, LinkStatistics};
pub use ready::{ReadyQueue, TokenWaker};
pub use scratch::{SCRATCH_SIZE, with_scratch};
pub use weir_enrollment::get_unix_seconds;
pub use worker_threads::{MovableWorker, WorkerThreads};
