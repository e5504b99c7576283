//! Real programs and restrictive networks, with each node on its own lab host. See `docs/compatibility.md`.
#![cfg(target_os = "linux")]

#[path = "../support/mod.rs"]
mod support;

/// Ends a test on a machine that cannot run the lab, if that is allowed.
macro_rules! require_lab {
    () => {
        if weir_lab::should_skip_test() {
            return;
        }
    };
}

mod access;
mod browser;
mod diagnosis;
mod exhaustion;
mod fixture;
mod login;
mod paths;
mod programs;
mod proxies;
mod service_sockets;
mod services;
mod targets;
mod tun;
