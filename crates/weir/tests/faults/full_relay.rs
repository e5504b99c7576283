//! Whatever connections fill a relay, it keeps reading its links.

use std::{fs, thread, time::Duration};

use tokio::{io::AsyncWriteExt, runtime::Runtime};
use weir_directory::encode;
use weir_proto::wire::{
    AccountId, CELL_SIZE, CircuitId, Frame, Gossip, Hello, Item, Lane, Purpose, Reason, RecordHeader, RunHeader,
    Teardown, read_item,
};
use weir_transport::{Dialer, DialerConfig, LinkTls, MAX_RECORD_SIZE, ModeSetting, SecureConnection};

use crate::{
    breaks::*,
    scenario::*,
    support::{raw_client::create_runtime, *},
};

const ARGUMENTS: &str =
    "--relays 3 --clients 4 --set relay.total_buffer_limit=4MiB --set relay.max_links_per_identity=1000";

/// Opens connections to `relay-0` as each client but the first in turn.
struct ConnectionSource<'a> {
    scenario: &'a Scenario<'a>,
    dialer: Dialer,
    connections: Vec<SecureConnection>,
    refusal_count: usize,
    runtime: Runtime,
}

impl<'a> ConnectionSource<'a> {
    fn new(scenario: &'a Scenario<'a>, mode: ModeSetting) -> Self {
        let dialer = Dialer::new(&DialerConfig { mode, ..DialerConfig::default() }).unwrap();
        Self { scenario, dialer, connections: Vec::new(), refusal_count: 0, runtime: create_runtime() }
    }

    /// Returns the worker index and the token, if the relay answers with `Welcome`.
    fn open_connection(&mut self, purpose: Purpose) -> Option<(u8, u64)> {
        let (relay, identity) = (
            self.scenario.get_node("relay-0"),
            self.scenario.get_client(1 + self.connections.len() % 3).load_identity(),
        );
        let (tls, key) = (LinkTls::new(&identity.keys.signing), relay.load_identity().credential().keys.signing);
        let (addresses, signed_credential) = ([relay.listen.unwrap().to_string()], identity.signed_credential);
        let mut record = self.runtime.block_on(async {
            let mut connection = self.dialer.dial(&addresses, |socket| tls.connect(socket, key)).await.unwrap();
            connection.write_record(&Hello { signed_credential, purpose }.encode()).await.unwrap();
            let record = tokio::time::timeout(TIMEOUT, connection.read_record()).await.unwrap().ok();
            self.connections.push(connection);
            record
        })?;
        match read_item(&mut record.as_mut_slice()).unwrap() {
            Item::Frame(Frame::Welcome { token, worker_index, .. }) => Some((worker_index, token)),
            Item::Frame(Frame::Close(_)) => {
                self.refusal_count += 1;
                None
            }
            _ => None,
        }
    }
}

fn assert_streams_continue(mode: ModeSetting, fill_relay: impl FnOnce(&mut ConnectionSource<'_>) + Send) {
    run_scenario(ARGUMENTS, |mut scenario| {
        let load = scenario.start_load(0, "--probes 2");
        scenario.wait_for_streams(0, 2);
        let mut source = ConnectionSource::new(&scenario, mode);
        fill_relay(&mut source);
        thread::sleep(FAILURE_TIMEOUT + Duration::from_secs(1));
        assert_no_event(scenario.get_client(0), INTERRUPTED);
        load.assert_success();
        // A write reserves a whole batch during its system call, which one sample in ten includes on a busy machine.
        let read_sample = |_| {
            thread::sleep(Duration::from_millis(20));
            scenario.get_node("relay-0").read_metric("weir_relay_reserved_bytes")
        };
        let mut samples: [f64; 11] = std::array::from_fn(read_sample);
        samples.sort_by(f64::total_cmp);
        let median = samples[samples.len() / 2];
        assert!(median < f64::from(4 << 20) * 7.0 / 8.0, "the reserved bytes {samples:?} leave no credit pool");
    });
}

#[test]
fn websocket_links_and_their_bulk_connections_leave_memory_for_open_streams() {
    assert_streams_continue(ModeSetting::WebSocket, |source| {
        let links: Vec<_> =
            std::iter::from_fn(|| source.open_connection(Purpose::Link { worker_index: None })).collect();
        assert!(links.len() >= 30, "only {} links were admitted", links.len());
        for (worker_index, token) in links {
            source.open_connection(Purpose::Bulk { worker_index, token, index: 0 });
        }
    });
}

/// Each may hold 5.3 KiB to send, so all that the protocol allows would exceed the limit.
#[test]
fn bulk_connections_are_reserved_and_leave_half_of_the_limit() {
    const LINK_COUNT: usize = 60;
    assert_streams_continue(ModeSetting::Direct, |source| {
        let links = [(); LINK_COUNT].map(|()| source.open_connection(Purpose::Link { worker_index: None }).unwrap());
        let mut open_connections = |links: &[(u8, u64)], index| {
            for &(worker_index, token) in links {
                let refusal_count = source.refusal_count;
                source.open_connection(Purpose::Bulk { worker_index, token, index });
                if source.refusal_count > refusal_count {
                    // The relay holds the handshake's permit until this end closes.
                    _ = source.runtime.block_on(source.connections.last_mut().unwrap().socket.shutdown());
                }
            }
            source.refusal_count
        };
        let (earlier_links, later_links) = links.split_at(LINK_COUNT / 2);
        let refusal_count = (0..15).map(|index| open_connections(earlier_links, index)).last().unwrap();
        let accepted_count = 15 * earlier_links.len() - refusal_count;
        assert!((150..=(2 << 20) / 5400).contains(&accepted_count), "accepted_count is {accepted_count}");
        assert_eq!(open_connections(later_links, 0), refusal_count, "a link's first bulk connection was refused");
    });
}

#[test]
fn partial_records_leave_memory_for_open_streams() {
    assert_streams_continue(ModeSetting::Direct, |source| {
        for _ in 0..300 {
            source.open_connection(Purpose::Link { worker_index: None }).unwrap();
        }
        for connection in &mut source.connections {
            let mut record = vec![0; MAX_RECORD_SIZE];
            connection.records.seal(&mut record);
            source.runtime.block_on(connection.socket.write_all(&record[..MAX_RECORD_SIZE / 2])).unwrap();
        }
    });
}

/// 200 clients stop reading a large directory. `check` gets the relay and the growth of its resident memory.
fn stall_directory_fetches(check: impl FnOnce(&Node, u64) + Send) {
    run_scenario(ARGUMENTS, |scenario| {
        let (relay, mut topology) = (scenario.get_node("relay-0"), fs::read_to_string(&scenario.topology).unwrap());
        for index in 0..3000 {
            topology += &format!("\n[[service]]\nname = 'service-{index:050}'\nport = 443\nsite = 'site-0'\n");
            topology += &format!("hosts = ['host-{index:050}.example.com']\n");
        }
        fs::write(&scenario.topology, topology).unwrap();
        let version = relay.read_metric("weir_relay_directory_version");
        scenario.run_admin(&["apply", scenario.topology.to_str().unwrap()]);
        wait_until("the relay has the update", || relay.read_metric("weir_relay_directory_version") > version);
        let mut source = ConnectionSource::new(&scenario, ModeSetting::Direct);
        for _ in 0..200 {
            source.open_connection(Purpose::Link { worker_index: None }).unwrap();
        }
        let initial_bytes = relay.get_resident_bytes();
        let query = encode(&Gossip { update_window: u32::MAX, ..Gossip::default() });
        let query = Frame::Gossip { is_last: true, fragment: &query }.encode_record();
        for connection in &mut source.connections {
            source.runtime.block_on(async {
                connection.write_record(&query).await.unwrap();
                while connection.read_record().await.unwrap().len() < 1000 {}
            });
        }
        check(relay, relay.get_resident_bytes().saturating_sub(initial_bytes));
    });
}

#[test]
fn clients_that_fetch_the_directory_slowly_share_one_copy_of_it() {
    stall_directory_fetches(|_, growth| assert!(growth < 4 << 20, "the relay grew by {growth} bytes"));
}

#[test]
fn kernel_socket_buffers_stay_within_the_limit() {
    stall_directory_fetches(|relay, _| {
        let metrics = relay.read_metrics();
        let [socket_bytes, buffer_bytes, reserved_bytes] =
            ["socket_memory", "buffer", "reserved"].map(|name| metrics[&format!("weir_relay_{name}_bytes")]);
        assert!(socket_bytes + buffer_bytes <= f64::from(4 << 20), "{metrics:#?}");
        assert!(socket_bytes <= reserved_bytes, "{metrics:#?}");
    });
}

/// Returns once the relay has handled every earlier record.
async fn ping_relay(connection: &mut SecureConnection) {
    connection.write_record(&Frame::Ping { sent_at: 1, heartbeat_ms: 60_000 }.encode_record()).await.unwrap();
    loop {
        let mut record = connection.read_record().await.unwrap();
        let mut rest = record.as_mut_slice();
        if std::iter::from_fn(|| read_item(&mut rest).ok()).any(|it| matches!(it, Item::Frame(Frame::Pong { .. }))) {
            return;
        }
    }
}

#[test]
fn cells_behind_a_missing_record_are_freed_with_their_circuits() {
    run_scenario(ARGUMENTS, |scenario| {
        let mut source = ConnectionSource::new(&scenario, ModeSetting::Direct);
        for _ in 0..200 {
            source.open_connection(Purpose::Link { worker_index: None }).unwrap();
        }
        let circuits: Vec<_> = (0..100).map(|index| CircuitId(2 * index + 1)).collect();
        let create =
            |&circuit| Frame::Create { circuit, hop_index: 0, is_urgent: true, handshake: &[], account: AccountId(1) };
        let destroy = Frame::Destroy { teardown: Teardown::new(Reason::Busy), circuits: circuits.clone() };
        let frames: Vec<_> = circuits.iter().map(create).chain([destroy]).flat_map(|it| it.encode_record()).collect();
        let encode_cells = |(circuits, sequence): (&[CircuitId], u32)| {
            let header = Frame::Paced(RecordHeader { sequence, sent_at: 0, is_report_requested: false });
            let runs = circuits.iter().flat_map(|&id| [Lane::Short, Lane::Bulk].map(|it| RunHeader::new(id, it, true)));
            header.encode_record().into_iter().chain(runs.flat_map(|it| it.encode_runs(&[[0; CELL_SIZE]]))).collect()
        };
        let [initial_bytes, final_bytes] = [vec![frames], circuits.chunks(25).zip(1..).map(encode_cells).collect()]
            .map(|records| {
                for connection in &mut source.connections {
                    records.iter().for_each(|record| source.runtime.block_on(connection.write_record(record)).unwrap());
                    source.runtime.block_on(ping_relay(connection));
                }
                scenario.get_node("relay-0").get_resident_bytes()
            });
        assert!(final_bytes < initial_bytes + (4 << 20), "the relay grew from {initial_bytes} to {final_bytes} bytes");
    });
}
