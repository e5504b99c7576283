//! Load generator, test service, history checker and scenario runner for any system that writes a `network.json`.
//!
//! `docs/load-generator.md` describes the command line, the wire protocol and the output. The crate requires Linux.
//!
//! ```
//! use weir_load::{History, Service, Target, Workload, run_workload};
//!
//! # #[tokio::main]
//! # async fn main() -> Result<(), weir_load::Error> {
//! let service = Service::start(([127, 0, 0, 1], 0).into(), 1, History::disabled())?;
//! let target = Target::direct(service.local_address(), 1);
//! let workload = Workload::parse_arguments("--probes 1 --bulk 2 --unloaded 100ms --loaded 200ms")?;
//! let report = run_workload(&target, &workload, History::disabled()).await?;
//! assert_eq!(report.count_errors(), 0);
//! # Ok(())
//! # }
//! ```

pub mod check;
pub mod deploy;
pub mod dial;
pub mod fleet;
pub mod history;
pub mod measurements;
pub mod network;
pub mod report;
pub mod results;
pub mod sampler;
pub mod scenario;

mod channel;
mod error;
mod executor;
mod generator;
mod histogram;
mod protocol;
mod service;
mod stall_monitor;
mod usage;
mod workload;

pub use error::Error;
pub use executor::get_default_thread_count;
pub use generator::{run_workload, run_workload_until};
pub use history::History;
pub use network::{Access, Network, Target};
pub use report::Report;
pub use service::{Service, ServiceOptions};
pub use workload::{ClientList, Direction, Workload};

pub use protocol::HEADER_SIZE;
