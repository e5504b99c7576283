//! A connector must refuse a snapshot or restore it within its budget, and must be able to hand on what it has restored.

use std::sync::{Arc, LazyLock};

use weir_directory::{Identity, Role};
use weir_proto::{
    Instant, Node,
    connector::{Connector, ConnectorConfig, ConnectorShared},
    endpoint::snapshot::{FlowSnapshot, SessionSnapshot, Snapshot, SocketSnapshot},
};
use weir_sim::{AccessLink, Direction, Fault, HostId, Simulation, Source, StreamPlan, take_connector_events};

use crate::support::{create_topology, millis, seconds, start_simulation};

const NOW: Instant = Instant::from_micros(1 << 50);
const BUFFER_LIMIT: usize = 4 << 20;

/// One client has a half-closed download and a pending connect. The other is offline.
fn start_network() -> (Simulation, HostId) {
    let mut topology = create_topology(3);
    let offline_client = topology.add_client(0, AccessLink::BROADBAND);
    let connector = topology.select_hosts(Role::Connector)[0];
    let (mut simulation, client) = start_simulation(topology, 1).unwrap();
    let plan = StreamPlan::new(client, 0, Source::Bytes(300), Source::Bytes(2000));
    simulation.add_stream(StreamPlan::new(
        client,
        0,
        Source::Bytes(0),
        Source::Periodic { size: 9, interval: millis(9), count: 9999 },
    ));
    simulation.add_stream(StreamPlan { accept_delay: seconds(20), is_optimistic: true, ..plan });
    simulation.add_stream(StreamPlan {
        start_delay: millis(200),
        ..StreamPlan::keystrokes(offline_client, 0, millis(5), 9999)
    });
    simulation.schedule_fault(seconds(1), Fault::Cut(offline_client, Direction::Both));
    (simulation, connector)
}

fn restore_sessions(sessions: &[SessionSnapshot]) -> Option<Connector> {
    static IDENTITY: LazyLock<Arc<Identity>> = LazyLock::new(|| {
        let (simulation, connector) = start_network();
        simulation.enrollment().get_identity(connector).clone()
    });
    let config = ConnectorConfig { buffer_limit: BUFFER_LIMIT, ..ConnectorConfig::default() };
    let mut connector = Connector::new(ConnectorShared::new(NOW, IDENTITY.clone(), None, config), 0, [0; 32]);
    sessions.iter().all(|session| connector.restore_session(NOW, session).is_ok()).then_some(connector)
}

fn capture_sessions(connector: &mut Connector) -> Vec<SessionSnapshot> {
    let handles = connector.list_sessions();
    handles.iter().filter_map(|handle| connector.use_session(handle, |session| session.capture_snapshot(NOW))).collect()
}

pub fn run_input(input: &[u8]) {
    let connector = restore_sessions(&[]).expect("an empty snapshot is valid");
    if connector.shared().restore_ended_sessions(input).is_ok() {
        assert!(connector.shared().encode_ended_sessions().len() <= input.len());
    }
    let Ok(sessions) = Snapshot::decode(input).and_then(Snapshot::into_sessions) else { return };
    let Some(mut connector) = restore_sessions(&sessions) else { return };
    assert!(connector.shared().budget().reserved() <= BUFFER_LIMIT);
    let captured = capture_sessions(&mut connector);
    assert_eq!(captured.len(), sessions.len());
    if connector.shared().budget().reserved() < BUFFER_LIMIT / 2 {
        let mut successor = restore_sessions(&captured).expect("a connector's own snapshot is valid");
        assert_eq!(capture_sessions(&mut successor), captured);
    }
    for delay in [0, 3, 30, 3000] {
        connector.advance(NOW + seconds(delay));
        take_connector_events(&mut connector);
    }
}

pub fn create_seeds() -> Vec<Vec<u8>> {
    let (mut simulation, connector) = start_network();
    let socket = SocketSnapshot {
        peer_address: "10.0.0.5:22".parse().ok(),
        has_received_fin: false,
        has_read_fin: false,
        has_sent_fin: true,
        failure: None,
        flow: Some(FlowSnapshot { received_part: vec![0, 9, 1].into(), unsent_part: vec![2].into() }),
    };
    let capture_after = |delay_ms| {
        simulation.run_for(millis(delay_ms)).unwrap();
        let mut snapshot = simulation.capture_snapshot(connector);
        snapshot.sessions[0].transport.streams[0].socket = Some(socket.clone());
        snapshot.encode()
    };
    [700, 3500, 3000].map(capture_after).into()
}
