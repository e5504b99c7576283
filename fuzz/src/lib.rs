//! One module for each fuzz target. `run_input` panics when an input breaks a promise, and `create_seeds` derives a
//! corpus from valid traffic in the current wire format. `docs/fuzzing.md` has the commands.

mod input;
#[path = "../../tools/weir-sim/tests/simulation/support/mod.rs"]
#[expect(dead_code, reason = "the simulator's tests use the rest")]
mod support;

pub mod access_spool;
pub mod address;
pub mod cell_backward;
pub mod cell_forward;
pub mod console;
pub mod datagram;
pub mod directory;
pub mod dns;
pub mod hold_record;
pub mod http;
pub mod json_api;
pub mod link;
pub mod ntlm;
pub mod pac;
pub mod record;
pub mod scim_filter;
pub mod snapshot;
pub mod socks;
pub mod spool_name;
pub mod staff_list;
pub mod system_state;
pub mod tun_packet;
pub mod url_query;
pub mod websocket;

pub struct Target {
    pub name: &'static str,
    pub run_input: fn(&[u8]),
    pub create_seeds: fn() -> Vec<Vec<u8>>,
}

macro_rules! list_targets {
    ($($module:ident),*) => {
        &[$(Target { name: stringify!($module), run_input: $module::run_input, create_seeds: $module::create_seeds }),*]
    };
}

pub const TARGETS: &[Target] = list_targets!(
    access_spool,
    address,
    console,
    cell_backward,
    cell_forward,
    datagram,
    directory,
    dns,
    hold_record,
    http,
    link,
    ntlm,
    pac,
    record,
    scim_filter,
    snapshot,
    socks,
    spool_name,
    json_api,
    staff_list,
    system_state,
    tun_packet,
    url_query,
    websocket
);

#[cfg(test)]
mod tests {
    #[test]
    fn every_target_has_seeds_that_pass_its_checks() {
        for target in super::TARGETS {
            let seeds = (target.create_seeds)();
            assert!(!seeds.is_empty(), "{} has no seeds", target.name);
            seeds.iter().for_each(|seed| (target.run_input)(seed));
        }
    }
}
