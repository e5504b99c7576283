//! Scenario tests, one module for each promise and for each kind of bad input.

mod admission;
mod bandwidth_limit;
mod bulk_window;
mod credit;
mod delivery;
mod diagnosis;
mod endpoints;
mod failure;
mod fairness;
mod full_relay;
mod growth;
mod health;
mod integrity;
mod limits;
mod memory;
mod paths;
mod rate_control;
mod recovery;
mod robustness;
mod routing;
mod saturation;
mod seeds;
mod shares;
mod slow_ports;
mod stability;
mod support;
