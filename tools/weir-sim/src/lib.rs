//! Runs the real relay, client and connector state machines on a virtual clock and a simulated network.
//!
//! Describe hosts with a [`Topology`], start a [`Simulation`], add [`StreamPlan`]s and [`Fault`]s, and run it. Every
//! step is checked, and the same seed always gives the same run. `docs/simulator.md` is the manual.

mod application;
mod break_reports;
mod clock;
mod conservation;
mod credit_faults;
mod degradation;
mod driver;
mod enrollment;
mod fault;
mod growth;
mod handover;
mod inferences;
mod known_issues;
mod load_trial;
mod network;
mod partition_scenario;
pub mod payload;
mod process;
mod promises;
mod random_scenario;
mod simulation;
mod stall;
mod streams;
mod topology;

pub use application::{Application, Side, Source, Stream, StreamEnd, StreamHandle, StreamPlan};
pub use credit_faults::create_credit_interceptor;
pub use degradation::Degradation;
pub use enrollment::{Enrollment, get_service_name};
pub use fault::{Direction, Fault};
pub use growth::{GrowthOptions, measure_growth};
pub use known_issues::KnownIssue;
pub use load_trial::{Bottleneck, LoadResult, LoadTrial};
pub use network::{LinkLocation, PortStatistics, SocketId, TcpAlgorithm};
pub use process::{take_connector_events, use_session};
pub use promises::Expectation;
pub use random_scenario::{FIRST_PARTITION_SEED, FIRST_UPGRADE_SEED, Summary, explore_seeds, run_scenario, run_seed};
pub use simulation::{Failure, Interceptor, Route, Simulation};
pub use stall::StallPattern;
pub use topology::{AccessLink, HostId, Topology};
pub use weir_link::{DrawnLink, LinkConfig, QueueLimit, Trace, draw_link};

/// Prints the events of every simulation in this process to stdout. Only the first call has an effect.
pub fn print_trace(level: tracing::Level) {
    let _ =
        tracing_subscriber::fmt().with_max_level(level).without_time().with_target(false).with_level(false).try_init();
}
