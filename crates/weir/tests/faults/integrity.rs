//! The integrity promise: a cell that a relay alters inside TLS ends its circuit and is never delivered.
//! The simulator covers every byte position, and these tests sample them on real sockets.

use weir_proto::wire::{CELL_SIZE, Lane};

use crate::{
    breaks::*,
    scenario::*,
    tampering_relay::{Instruction, PendingInstruction, Tampering, start_tampering_relay},
};

const TAMPERINGS: [Tampering; 7] = [
    // In a chunk's first cell: both ends of the tag, the cell count, and the end of the body.
    Tampering::FlipBit(0),
    Tampering::FlipBit(15),
    Tampering::FlipBit(16),
    Tampering::FlipBit(CELL_SIZE - 1),
    Tampering::Drop,
    Tampering::Replay,
    Tampering::Reorder,
];
const STREAM_COUNT: usize = 2;

fn check_tampering(hop_index: u8, is_forward: bool) {
    run_scenario("--relays 3 --set client.standby_circuits=false", |mut scenario| {
        scenario.add_access_link(0, create_link_config(10.0, 4));
        let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
        let pending = PendingInstruction::default();
        for relay in scenario.select_nodes("relay") {
            relay.kill();
            runtime.block_on(start_tampering_relay(relay, pending.clone()));
        }
        scenario.wait_until_reachable(0);
        let load = scenario.start_load(0, "--probes 1 --probe-interval 10ms --bulk 1 --direction both");
        scenario.wait_for_streams(0, STREAM_COUNT);

        let (client, connector) = (scenario.get_client(0), scenario.get_node("connector-0"));
        // These streams use the short lane only as they start. The simulator covers it.
        let cases =
            [Lane::Interactive, Lane::Bulk].into_iter().flat_map(|lane| TAMPERINGS.map(|tampering| (lane, tampering)));
        for (index, (lane, tampering)) in cases.enumerate() {
            let instruction = Instruction { hop_index, is_forward, lane, tampering };
            *pending.lock().unwrap() = Some(instruction);
            let event_count = (index + 1) * STREAM_COUNT;
            for node in [client, connector] {
                assert_eq!(node.wait_for_events(RESUMED, event_count).len(), event_count, "{instruction:?}");
                let interruption = &node.read_events(INTERRUPTED)[event_count - 1];
                assert_eq!(interruption["reason"], "integrity_failure", "{instruction:?}");
            }
            assert!(pending.lock().unwrap().is_none(), "the circuit ended before {instruction:?}");
        }
        load.assert_success();
        assert_eq!(scenario.assert_valid_history().reset_stream_count, 0);
    });
}

#[test]
fn a_forward_cell_altered_by_the_entry_relay_ends_the_circuit() {
    check_tampering(0, true);
}

#[test]
fn a_backward_cell_altered_by_the_entry_relay_ends_the_circuit() {
    check_tampering(0, false);
}

#[test]
fn a_forward_cell_altered_by_the_middle_relay_ends_the_circuit() {
    check_tampering(1, true);
}

#[test]
fn a_backward_cell_altered_by_the_middle_relay_ends_the_circuit() {
    check_tampering(1, false);
}

#[test]
fn a_forward_cell_altered_by_the_last_relay_ends_the_circuit() {
    check_tampering(2, true);
}

#[test]
fn a_backward_cell_altered_by_the_last_relay_ends_the_circuit() {
    check_tampering(2, false);
}
