//! A relay reports the loss of a link that carries transfers.

use crate::{scenario::*, support::*};

#[test]
fn loss_on_a_short_path_is_reported_whichever_worker_carries_the_transfer() {
    run_scenario("--relays 3 --set relay.workers=4", |mut scenario| {
        // Heartbeats are too small to be lost.
        let config = weir_lab::LinkConfig { loss: 0.03, min_loss_size: 1000, ..create_link_config(20.0, 0) };
        scenario.restart_behind_link("connector-0", config);
        scenario.wait_until_reachable(0);
        let load = scenario.start_load(0, "--bulk 1 --direction up");
        wait_until("a relay reports a degraded link", || {
            scenario.select_nodes("relay").iter().any(|relay| relay.read_metric("weir_relay_degraded_links") > 0.0)
        });
        load.abort();
    });
}
