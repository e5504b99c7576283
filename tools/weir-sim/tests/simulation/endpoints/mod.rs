//! The sessions and streams of clients and connectors.

mod buffers;
mod connector_workers;
mod duplicates;
mod endorsements;
mod full_budget;
mod hostile_peers;
mod identity_limits;
mod offsets;
mod random_signals;
mod repeated_opens;
mod resets;
mod small_writes;
mod teardowns;

use std::{cell::RefCell, rc::Rc};

use weir_directory::Role;
use weir_proto::{
    handshake::CONNECTOR_HOP_INDEX,
    wire::{Frame, Item, Lane, Message, encode_item, read_item},
};
use weir_sim::{HostId, Interceptor, Route, Simulation};

use crate::support::{raw_client::RawClient, *};

fn get_first_host(simulation: &Simulation, role: Role) -> HostId {
    simulation.topology().select_hosts(role)[0]
}

/// Replaces each frame or run for which `rewrite` returns bytes.
pub fn create_item_interceptor(mut rewrite: impl FnMut(&Route, Item<'_>) -> Option<Vec<u8>> + 'static) -> Interceptor {
    Box::new(move |route, record| {
        let (mut scratch, mut output) = (record.clone(), Vec::new());
        let mut rest = scratch.as_mut_slice();
        while !rest.is_empty() {
            let start = record.len() - rest.len();
            let replacement = rewrite(route, read_item(&mut rest).expect("a node sends only valid items"));
            output.extend(replacement.as_deref().unwrap_or(&record[start..record.len() - rest.len()]));
        }
        vec![output]
    })
}

/// Collects the first handshake messages that last relays pass to connectors from now on.
fn record_handshakes(simulation: &mut Simulation) -> Rc<RefCell<Vec<Vec<u8>>>> {
    let handshakes = Rc::<RefCell<Vec<_>>>::default();
    let recorded = handshakes.clone();
    simulation.interceptor = Some(create_item_interceptor(move |_, item| {
        if let Item::Frame(Frame::Create { hop_index: CONNECTOR_HOP_INDEX, handshake, .. }) = item {
            recorded.borrow_mut().push(handshake.to_vec());
        }
        None
    }));
    handshakes
}

/// Delivers `handshake` to the first connector on a new circuit, as a last relay could. Returns whether it is accepted.
fn replay_handshake(simulation: &mut Simulation, peer: &mut RawClient, handshake: &[u8]) -> bool {
    let circuit = peer.build_circuit(simulation, &["relay-0", "relay-1", "relay-2"]).unwrap();
    let extend = Message::Extend { next_hop: "connector-0".parse().unwrap(), is_urgent: true, handshake };
    let cell_count = peer.cell_count;
    peer.send_body(simulation, circuit, 2, Lane::Interactive, &encode_item(&extend));
    peer.cell_count > cell_count && peer.get_destroy_reason(circuit).is_none()
}
