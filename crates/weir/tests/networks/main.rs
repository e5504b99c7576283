//! Real programs and restrictive networks, with each node on its own lab host. See `docs/compatibility.md`.
#![cfg(target_os = "linux")]

#[path = "../support/mod.rs"]
mod support;

mod firewalls;
