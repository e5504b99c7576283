//! A `weir dev` network and a `weir-load` service in their own network namespace.

use std::{
    collections::HashSet,
    fs,
    net::{Ipv4Addr, SocketAddr, SocketAddrV4},
    ops::{Deref, DerefMut},
    path::PathBuf,
    process::{Command, Stdio},
    sync::{Condvar, Mutex},
    thread::available_parallelism,
    time::Duration,
};

use serde_json::Value;
use weir_lab::{DuplexLink, Host, Lab, LinkConfig, Selector, should_skip_test};
use weir_load::{
    History, Service,
    check::{CheckReport, NodeLog, check_history},
    history::{Side, StreamRecord, read_history},
};

use weir_transport::{Dialer, DialerConfig};

use crate::{
    breaks::FAILURE_TIMEOUT,
    load::Load,
    support::{paths::*, *},
};

/// The test service. Each namespace has its own ports.
pub const SERVICE: &str = "load";
pub const SERVICE_ADDRESS: SocketAddr = SocketAddr::V4(SocketAddrV4::new(Ipv4Addr::LOCALHOST, 7000));
const HISTORY_EXTENSION: &str = "history";

pub struct Scenario<'a> {
    pub lab: &'a Lab,
    pub host: &'a Host,
    nodes_behind_links: Vec<Process>,
    network: DevNetwork,
    service: Option<Service>,
    load_count: usize,
}

/// Runs `test` on a loopback host, beside `weir dev ARGUMENTS`.
pub fn run_scenario(arguments: &str, test: impl FnOnce(Scenario<'_>) + Send) {
    run_scenario_on_host(|lab| lab.add_loopback_host("network").unwrap(), arguments, test);
}

/// Like [`run_scenario`], for a `test` that fails a relay of a client's path. See [`repeat_after_path_change`].
#[track_caller]
pub fn run_path_scenario(arguments: &str, test: impl Fn(Scenario<'_>) -> Result<(), PathChange> + Sync) {
    repeat_after_path_change(|| {
        let mut result = Ok(());
        run_scenario(arguments, |scenario| result = test(scenario));
        result
    });
}

pub fn run_scenario_on_host(
    add_host: impl FnOnce(&Lab) -> Host,
    arguments: &str,
    test: impl FnOnce(Scenario<'_>) + Send,
) {
    if should_skip_test() {
        return;
    }
    let _slot = ScenarioSlot::acquire();
    weir_transport::platform::raise_descriptor_limit().unwrap();
    let lab = Lab::new().unwrap();
    let host = add_host(&lab);
    limit_socket_buffers(&host, 64 << 10);
    host.run(|| {
        let mut command = create_command(&["dev", &format!("--service={SERVICE}={SERVICE_ADDRESS}")]);
        // On any machine and at any load, the subflows of a session then reach different threads.
        command.args(["--set=connector.workers=4", "--set=connector.share_threads=false"]);
        command.arg(CLIENT_DEBUG_LOG_OPTION);
        let network = DevNetwork::start_command(command.args(arguments.split_whitespace()));
        let history = History::create(&network.directory().join("service").with_extension(HISTORY_EXTENSION));
        let service = Some(Service::start(SERVICE_ADDRESS, 1, history.unwrap()).unwrap());
        // With thousands of descriptors in this process, looking up the owner of each would delay links by seconds.
        let relay_ports: Vec<_> = network.select_nodes("relay").iter().map(|it| it.listen.unwrap().port()).collect();
        lab.limit_emulation(&relay_ports);
        test(Scenario { lab: &lab, host: &host, nodes_behind_links: Vec::new(), network, service, load_count: 0 });
    });
}

/// Limits the scenarios that run at once to one per two cores, or two in all. Each has about a dozen processes, and
/// one that waits seconds for a CPU is a second fault, under which no deadline is promised.
struct ScenarioSlot;

static RUNNING_COUNT: Mutex<usize> = Mutex::new(0);
static SLOT_RELEASED: Condvar = Condvar::new();

impl ScenarioSlot {
    fn acquire() -> Self {
        let limit = (available_parallelism().unwrap().get() / 2).max(2);
        *SLOT_RELEASED.wait_while(RUNNING_COUNT.lock().unwrap(), |count| *count >= limit).unwrap() += 1;
        Self
    }
}

impl Drop for ScenarioSlot {
    fn drop(&mut self) {
        *RUNNING_COUNT.lock().unwrap() -= 1;
        SLOT_RELEASED.notify_one();
    }
}

/// Bounds what applications have buffered, and so the time that a slow link needs to drain it. A receive buffer
/// starts at `initial_size` and grows only while it is read, so links still get their window.
pub fn limit_socket_buffers(host: &Host, initial_size: usize) {
    host.set_sysctl("net.ipv4.tcp_rmem", &format!("4096 {initial_size} {}", 512 << 10)).unwrap();
    host.set_sysctl("net.ipv4.tcp_notsent_lowat", &initial_size.to_string()).unwrap();
}

pub fn create_link_config(rate_mbit: f64, rtt_ms: u64) -> LinkConfig {
    LinkConfig::default().with_rate_mbit(rate_mbit).with_delay(Duration::from_millis(rtt_ms) / 2)
}

pub fn select_process(node: &Node) -> Selector {
    Selector::from_processes([node.pid])
}

impl Deref for Scenario<'_> {
    type Target = DevNetwork;

    fn deref(&self) -> &DevNetwork {
        &self.network
    }
}

impl DerefMut for Scenario<'_> {
    fn deref_mut(&mut self) -> &mut DevNetwork {
        &mut self.network
    }
}

impl Scenario<'_> {
    /// Selects by port, so that the selector survives restarts.
    pub fn select_relay_ports(&self) -> Selector {
        Selector::from_ports(self.select_nodes("relay").iter().map(|relay| relay.listen.unwrap().port()))
    }

    pub fn get_client(&self, index: usize) -> &Node {
        self.select_nodes("client")[index]
    }

    /// Restarts a client behind an access link, so that neither it nor TCP has measured the path without the link.
    pub fn add_access_link(&mut self, client_index: usize, config: LinkConfig) -> DuplexLink {
        let link = self.restart_behind_link(&format!("client-{client_index}"), config);
        self.wait_until_reachable(client_index);
        link
    }

    /// The link's forward direction leads from the client or connector to the relays.
    pub fn restart_behind_link(&mut self, name: &str, config: LinkConfig) -> DuplexLink {
        let (lab, relay_ports) = (self.lab, self.select_relay_ports());
        let node = self.network.description.nodes.iter_mut().find(|node| node.name == name).unwrap();
        node.kill();
        // The shell holds the process id until the link exists.
        let mut command = Command::new("sh");
        command.args(["-c", r#"read -r _; exec "$@""#, "sh"]).args(&node.command).stdin(Stdio::piped());
        let mut process = Process::spawn(&mut command);
        node.pid = process.0.id();
        let link = lab.connect(name, select_process(node), relay_ports, config).unwrap();
        drop(process.0.stdin.take());
        node.wait_until_started();
        self.nodes_behind_links.push(process);
        link
    }

    /// Waits until the client has a circuit to a connector.
    #[track_caller]
    pub fn wait_until_reachable(&self, client_index: usize) {
        let mut ping = self.clients[client_index].create_command(&["ping", SERVICE]);
        wait_until("the client reaches a connector", || ping.output().unwrap().status.success());
    }

    /// Starts `weir-load run OPTIONS` through one client.
    pub fn start_load(&mut self, client_index: usize, options: &str) -> Load {
        self.start_service_load(client_index, SERVICE, options)
    }

    pub fn start_service_load(&mut self, client_index: usize, service: &str, options: &str) -> Load {
        self.load_count += 1;
        let history_path = self.directory().join(format!("generator-{}.{HISTORY_EXTENSION}", self.load_count));
        Load::start(&self.get_network_file(), client_index, service, options, &history_path)
    }

    /// Waits until the client has exactly `count` streams, and each has received data.
    #[track_caller]
    pub fn wait_for_streams(&self, client_index: usize, count: usize) {
        wait_until(&format!("client {client_index} has {count} working streams"), || {
            let status = self.clients[client_index].get_status();
            let streams = status["streams"].as_array().unwrap();
            streams.len() == count && streams.iter().all(|it| it["received_offset"] != 0 && it["confirmed_offset"] != 0)
        });
    }

    /// Like [`Self::wait_for_streams`], and waits until `connector-0` also has a confirmation for each of its streams.
    #[track_caller]
    pub fn wait_for_confirmed_streams(&self, client_index: usize, count: usize) {
        self.wait_for_streams(client_index, count);
        let connector = self.get_node("connector-0");
        wait_until("each of the connector's streams has a confirmed byte", || {
            // The caller may be on the client's host.
            self.host.run(|| connector.read_metric("weir_connector_unconfirmed_streams")) == 0.0
        });
    }

    /// Waits until the client's first session has an active path and a standby that shares no relay with it, or
    /// only an active one if there are too few relays. Returns the active path's relays.
    #[track_caller]
    pub fn wait_for_path(&self, client_index: usize) -> Vec<String> {
        let needs_standby = self.select_nodes("relay").len() >= 6;
        let get_relays = |path: &Value| serde_json::from_value::<Vec<String>>(path["relays"].clone()).ok();
        wait_for_value("the client's circuits are ready", || {
            let site = &self.clients[client_index].get_status()["sites"][0];
            let active = get_relays(&site["active_path"])?;
            let is_ready = !needs_standby || get_relays(&site["standby_path"])?.iter().all(|it| !active.contains(it));
            is_ready.then_some(active)
        })
    }

    /// Stops the service, after every stream has ended there, and returns all histories and endpoint logs.
    pub fn collect_history(&mut self) -> (Vec<StreamRecord>, Vec<NodeLog>) {
        wait_until("the service has recorded every stream", || {
            let (service, generator): (Vec<_>, _) =
                self.read_records().into_iter().partition(|record| record.side == Side::Service);
            let ids: HashSet<_> = service.iter().map(|record| record.id).collect();
            generator.iter().all(|record| record.received.bytes == 0 || ids.contains(&record.id))
        });
        self.service.take().unwrap().stop().unwrap();
        let endpoints = [self.select_nodes("client"), self.select_nodes("connector")].concat();
        (self.read_records(), endpoints.iter().map(|node| NodeLog::load(&node.log).unwrap()).collect())
    }

    fn read_records(&self) -> Vec<StreamRecord> {
        let paths = fs::read_dir(self.directory()).unwrap().map(|entry| entry.unwrap().path());
        let is_history = |path: &PathBuf| path.extension().is_some_and(|it| it == HISTORY_EXTENSION);
        // A read can overlap the write of the last line.
        let read_records = |path: PathBuf| wait_for_value("the history is readable", || read_history(&path).ok());
        paths.filter(is_history).flat_map(read_records).collect()
    }

    #[track_caller]
    pub fn assert_valid_history(&mut self) -> CheckReport {
        self.assert_valid_history_within(FAILURE_TIMEOUT)
    }

    /// `report_timeout` is how long after one end the other may report a break.
    #[track_caller]
    pub fn assert_valid_history_within(&mut self, report_timeout: Duration) -> CheckReport {
        let (records, logs) = self.collect_history();
        let report = check_history(&records, &logs, report_timeout);
        assert!(report.stream_count > 0 && report.violations.is_empty(), "{report:#?}");
        report
    }
}

/// Returns a dialer that ignores the environment's proxy.
pub fn create_direct_dialer() -> Dialer {
    Dialer::new(&DialerConfig::default()).unwrap()
}
