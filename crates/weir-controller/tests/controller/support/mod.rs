//! A network in a temporary directory, with controllers that can be stopped and restored.

pub mod console;
pub mod postgresql;
pub mod provider;

use std::{
    fs,
    net::{Ipv4Addr, SocketAddr},
    path::PathBuf,
    process::Command,
    sync::atomic::{AtomicU8, Ordering},
    time::Duration,
};

use clap::Parser;
use serde_json::Value;
use tempfile::TempDir;
use tokio::{net::TcpSocket, sync::oneshot, task::JoinHandle};
use weir_controller::{
    ControllerConfig, Metrics, Server,
    admin::{self, AdminArgs, AdminContext},
};
use weir_directory::{
    Authority, Directory, Identity, LogFile, NodeReport, Role, Scope, SessionSummary, StateDirectory,
    access::{AccessBatch, AccessEntry, AccessEvent, Accessor, StreamAccess},
};
use weir_enrollment::{
    Error, LogCopy,
    api::{Refusal, ReportRequest, ReportedState},
};
use weir_transport::{Dialer, DialerConfig};

pub const TOPOLOGY: &str = r#"regions = ["eu"]
groups = ["field", "ops"]

[[relay]]
name = "relay-0"
region = "eu"
addresses = ["relay-0.example:443"]

[[relay]]
name = "relay-1"
region = "eu"
addresses = ["192.0.2.1:443", "[2001:db8::1]:443"]

[[site]]
name = "york"
connectors = ["york-0"]

[[service]]
name = "ssh"
site = "york"
port = 22

[[service]]
name = "tickets"
site = "york"
port = 443

[[policy]]
groups = ["field"]
services = ["tickets"]

[[policy]]
groups = ["ops"]
sites = ["york"]
"#;

pub fn create_dialer() -> Dialer {
    Dialer::new(&DialerConfig::default()).unwrap()
}

/// Each call uses its own loopback IP address, so the port stays free while its server is stopped.
pub fn reserve_address() -> SocketAddr {
    static NEXT_HOST: AtomicU8 = AtomicU8::new(2);
    let [.., high, low] = std::process::id().to_be_bytes();
    let host = Ipv4Addr::new(127, high, low, NEXT_HOST.fetch_add(1, Ordering::Relaxed));
    probe_address((host, 0).into()).unwrap()
}

/// Another test's child process can hold any socket until its `exec`, so this one does not listen.
fn probe_address(address: SocketAddr) -> std::io::Result<SocketAddr> {
    let socket = TcpSocket::new_v4()?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.local_addr()
}

fn is_file_open(path: &std::path::Path) -> bool {
    let (Ok(path), Ok(descriptors)) = (path.canonicalize(), fs::read_dir("/proc/self/fd")) else { return false };
    descriptors.flatten().any(|entry| fs::read_link(entry.path()).is_ok_and(|target| target == path))
}

pub async fn wait_until(description: &str, mut is_met: impl AsyncFnMut() -> bool) {
    let poll_condition = async {
        while !is_met().await {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(30), poll_condition).await.expect(description);
}

#[track_caller]
pub fn get_refusal<T: std::fmt::Debug>(result: Result<T, Error>) -> Refusal {
    match result {
        Err(Error::Refused(refusal)) => refusal,
        other => panic!("expected a refusal, got {other:?}"),
    }
}

pub async fn execute_sqlite(path: &std::path::Path, statements: &'static str) {
    let pool = sqlx::SqlitePool::connect_with(sqlx::sqlite::SqliteConnectOptions::new().filename(path)).await.unwrap();
    sqlx::raw_sql(statements).execute(&pool).await.unwrap();
    pool.close().await;
}

pub fn load_authority(network: &Network) -> Authority {
    network.get_state_directory("replica-0").load_file::<([u8; 32], Authority)>("network-key").unwrap().unwrap().1
}

pub struct Network {
    directory: TempDir,
    pub config: ControllerConfig,
    pub addresses: Vec<SocketAddr>,
    replicas: Vec<Option<(oneshot::Sender<()>, JoinHandle<()>)>>,
}

impl Network {
    /// Starts one controller on SQLite and applies [`TOPOLOGY`].
    pub async fn start() -> Self {
        Self::start_with(1, |_| {}).await
    }

    pub async fn start_with(replica_count: usize, edit_config: impl FnOnce(&mut ControllerConfig)) -> Self {
        let mut config = ControllerConfig { catch_up_period: Duration::from_millis(200), ..Default::default() };
        edit_config(&mut config);
        let addresses: Vec<_> = (0..replica_count).map(|_| reserve_address()).collect();
        let options: String = addresses.iter().map(|address| format!(" --address {address}")).collect();
        let replicas = addresses.iter().map(|_| None).collect();
        let mut network = Self { directory: tempfile::tempdir().unwrap(), config, addresses, replicas };
        network.run_admin(&format!("init{options}")).await.unwrap();
        let key_file = fs::read(network.get_path("replica-0/network-key")).unwrap();
        for index in 0..replica_count {
            weir_directory::write_private_file(&network.get_path(&format!("replica-{index}/network-key")), &key_file)
                .unwrap();
            network.start_replica(index).await;
        }
        network.apply_topology(TOPOLOGY).await.unwrap();
        network
    }

    /// Extracts the SQLite network that `release` wrote, and runs `edit` on its database. The replica is not started.
    pub async fn extract_fixture(release: &str, edit: &'static str) -> Self {
        let network = Self::extract_archive(release, "sqlite");
        execute_sqlite(&network.get_path("replica-0/controller.db"), edit).await;
        network
    }

    /// Extracts the PostgreSQL network that `release` wrote into `database`.
    pub fn extract_dump(release: &str, database: &postgresql::PostgreSql) -> Self {
        let mut network = Self::extract_archive(release, "postgresql");
        database.load_dump(&network.get_path("dump.sql"));
        network.config.database = Some(database.get_url());
        network
    }

    fn extract_archive(release: &str, backend: &str) -> Self {
        let (directory, address) = (tempfile::tempdir().unwrap(), reserve_address());
        let archive =
            format!("{}/../weir/tests/control_plane/fixtures/{release}/{backend}.tar.gz", env!("CARGO_MANIFEST_DIR"));
        assert!(Command::new("tar").args(["-xf", &archive]).current_dir(&directory).status().unwrap().success());
        let config = ControllerConfig { catch_up_period: Duration::from_millis(200), ..Default::default() };
        let network = Self { directory, config, addresses: vec![address], replicas: vec![None] };
        fs::rename(network.get_path("controller"), network.get_path("replica-0")).unwrap();
        let mut admin =
            admin::AdminCredential::issue(&network.get_state_directory("replica-0"), "tester".parse().unwrap())
                .unwrap();
        admin.controllers = vec![address.to_string()];
        admin.save(&network.get_path("admin")).unwrap();
        network
    }

    /// Starts replica 0, and ends its catch-up although no relay polls.
    pub async fn start_without_relays(&mut self) {
        self.start_replica(0).await;
        self.run_admin("skip-catch-up").await.unwrap();
    }

    /// Waits until the copy of the log on the disk of replica 0 has every block.
    pub async fn wait_for_own_copy(&self) {
        let state_directory = self.get_state_directory("replica-0");
        let url = self
            .config
            .database
            .clone()
            .unwrap_or(format!("sqlite://{}", self.get_path("replica-0/controller.db").display()));
        let pool = sqlx::AnyPool::connect(&url).await.unwrap();
        let block_count: i64 = sqlx::query_scalar("SELECT COUNT(*) FROM log_blocks").fetch_one(&pool).await.unwrap();
        pool.close().await;
        let has_blocks = |file: LogFile| file.position().sequence >= block_count as u64;
        wait_until("the copy is saved", async || LogFile::open_read_only(&state_directory).is_ok_and(has_blocks)).await;
    }

    pub fn get_path(&self, name: &str) -> PathBuf {
        self.directory.path().join(name)
    }

    pub fn get_state_directory(&self, name: &str) -> StateDirectory {
        StateDirectory::new(self.get_path(name))
    }

    pub async fn start_replica(&mut self, index: usize) {
        let config = ControllerConfig { listen: self.addresses[index], ..self.config.clone() };
        let state_directory = self.get_state_directory(&format!("replica-{index}"));
        let server = Server::bind(config, state_directory, Metrics::default()).await.unwrap();
        let (sender, receiver) = oneshot::channel();
        self.replicas[index] = Some((sender, tokio::spawn(server.serve(async { _ = receiver.await }))));
    }

    /// Drops the replica's requests wherever they are.
    pub async fn stop_replica(&mut self, index: usize) {
        let (sender, task) = self.replicas[index].take().unwrap();
        drop(sender);
        task.await.unwrap();
        wait_until("the port is free", async || probe_address(self.addresses[index]).is_ok()).await;
        // The thread of a dropped SQLite connection would delete the next replica's journal files when it closes.
        let database_path = self.get_path(&format!("replica-{index}/controller.db"));
        wait_until("the database is closed", async || !is_file_open(&database_path)).await;
    }

    /// Restarts replica 0 on a disk that holds only its key file and, if given, a database backup.
    pub async fn restore_disk(&mut self, backup: Option<&str>) {
        self.stop_replica(0).await;
        self.restore_stopped_disk(backup).await;
    }

    /// Restarts replica 0, and saves a copy of its database as `name`. Unlike `backup`, that adds no entry to the log.
    pub async fn copy_database(&mut self, name: &str) {
        self.stop_replica(0).await;
        execute_sqlite(&self.get_path("replica-0/controller.db"), "PRAGMA wal_checkpoint(TRUNCATE)").await;
        fs::copy(self.get_path("replica-0/controller.db"), self.get_path(name)).unwrap();
        self.start_replica(0).await;
    }

    pub async fn restore_stopped_disk(&mut self, backup: Option<&str>) {
        for entry in fs::read_dir(self.get_path("replica-0")).unwrap() {
            let path = entry.unwrap().path();
            if !path.ends_with("network-key")
                && let Err(error) = fs::remove_file(path)
            {
                // The thread of a dropped SQLite connection may just have removed its journal files.
                assert_eq!(error.kind(), std::io::ErrorKind::NotFound);
            }
        }
        if let Some(backup) = backup {
            fs::copy(self.get_path(backup), self.get_path("replica-0/controller.db")).unwrap();
        } else {
            self.run_admin("recover").await.unwrap();
        }
        self.start_replica(0).await;
    }

    pub fn create_admin_context(&self) -> AdminContext {
        AdminContext {
            admin: admin::AdminConfig { credential: Some(self.get_path("admin")), controllers: Vec::new() },
            controller: self.config.clone(),
            state_directory: self.get_state_directory("replica-0"),
            dialer: create_dialer(),
        }
    }

    /// In `command_line`, `@NAME` stands for a file in the network's directory.
    pub async fn run_admin_as(&self, context: &AdminContext, command_line: &str) -> Result<String, String> {
        let expand_word = |word: &str| word.strip_prefix('@').map_or(word.into(), |name| self.get_path(name));
        run_command(context, command_line.split(' ').map(expand_word).collect()).await
    }

    pub async fn run_admin(&self, command_line: &str) -> Result<String, String> {
        self.run_admin_as(&self.create_admin_context(), command_line).await
    }

    pub async fn query_admin(&self, command_line: &str) -> Value {
        serde_json::from_str(&self.run_admin(&format!("{command_line} --json")).await.unwrap()).unwrap()
    }

    pub async fn apply_topology(&self, text: &str) -> Result<String, String> {
        fs::write(self.get_path("network.toml"), text).unwrap();
        self.run_admin("apply @network.toml --yes").await
    }

    pub async fn get_version(&self) -> u64 {
        self.query_admin("status").await["directory_version"].as_u64().unwrap()
    }

    pub async fn get_state(&self, name: &str) -> String {
        let identities = self.query_admin("list").await;
        let identity = identities.as_array().unwrap().iter().find(|identity| identity["name"] == name);
        identity.map_or("absent", |identity| identity["state"].as_str().unwrap()).into()
    }

    pub async fn invite(&self, arguments: &str) -> String {
        self.query_admin(&format!("invite {arguments}")).await["tokens"][0]["token"].as_str().unwrap().into()
    }

    pub async fn enroll(&self, token: &str, directory_name: &str) -> Result<Node, Error> {
        let state_directory = self.get_state_directory(directory_name);
        weir_enrollment::enroll(&create_dialer(), token, &state_directory).await?;
        Ok(Node::load(state_directory))
    }

    /// `arguments` are those of `invite`, starting with the name.
    pub async fn add_node(&self, arguments: &str) -> Node {
        self.enroll(&self.invite(arguments).await, arguments.split(' ').next().unwrap()).await.unwrap()
    }
}

pub async fn run_command(context: &AdminContext, arguments: Vec<PathBuf>) -> Result<String, String> {
    #[derive(Parser)]
    #[command(no_binary_name = true)]
    struct CommandLine {
        #[command(flatten)]
        args: AdminArgs,
    }
    let mut output = Vec::new();
    let args = CommandLine::try_parse_from(arguments).unwrap().args;
    admin::run(args, context, &mut output).await.map_err(|error| error.to_string())?;
    Ok(String::from_utf8(output).unwrap())
}

/// The opening of a stream to `ssh`, `age_ms` ago.
pub fn create_stream_event(stream_index: u64, age_ms: u64) -> AccessEvent {
    let (service, destination, end) = ("ssh".parse().unwrap(), None, None);
    AccessEvent::Stream(StreamAccess {
        session_token: 1,
        session_id: 1,
        stream_index,
        service,
        destination,
        age_ms,
        end,
    })
}

pub struct Node {
    pub state_directory: StateDirectory,
    pub identity: Identity,
    pub directory: Directory,
    log: LogCopy,
}

impl std::fmt::Debug for Node {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.identity.fmt(formatter)
    }
}

impl Node {
    pub fn load(state_directory: StateDirectory) -> Self {
        let identity = state_directory.load_identity().unwrap().unwrap();
        let directory = state_directory.load_directory(&identity).unwrap().unwrap();
        Self { log: LogCopy::new(state_directory.clone()), state_directory, identity, directory }
    }

    /// Polls once, applies any update, and returns whether there was one. A relay also extends its copy of the log.
    pub async fn poll_directory(&mut self, wait: Duration) -> Result<bool, Error> {
        let log = Some(&self.log).filter(|_| self.identity.credential().role == Role::Relay);
        let update =
            weir_enrollment::poll_directory(&create_dialer(), &self.identity, Some(&self.directory), log, wait).await?;
        let Some(update) = update else { return Ok(false) };
        self.directory = Directory::apply_update(Some(&self.directory), &self.identity.chain, Scope::Full, update)?;
        Ok(true)
    }

    /// Polls until a controller confirms that the directory and any copy of the log are the newest.
    pub async fn synchronize_directory(&mut self) {
        let is_current = async || {
            let position = self.log.get_held_log().await.position;
            match self.poll_directory(Duration::ZERO).await {
                Ok(is_changed) => !is_changed && self.log.get_held_log().await.position == position,
                Err(error) if error.is_transient() => false,
                Err(error) => panic!("{error}"),
            }
        };
        wait_until("the controller answers polls", is_current).await;
    }

    /// Deletes the copy of the log, as if the node had got its directory from other relays.
    pub fn delete_log(&mut self) {
        fs::remove_file(self.state_directory.path().join("control-log")).unwrap();
        self.log = LogCopy::new(self.state_directory.clone());
    }

    pub async fn renew_identity(&mut self) -> Result<(), Error> {
        self.identity = weir_enrollment::renew_identity(&create_dialer(), &self.state_directory).await?;
        Ok(())
    }

    /// Reports one session for each of `names`.
    pub async fn report_sessions(&self, names: &[&str]) {
        let create_session = |name: &&str| SessionSummary {
            device: None,
            identity: name.parse().unwrap(),
            relays: Vec::new(),
            rtt: Duration::ZERO,
            stream_count: 1,
        };
        self.send_report_with(Some(names.iter().map(create_session).collect()), &[]).await;
    }

    /// Describes a session of this device.
    pub fn create_session(&self) -> SessionSummary {
        let Accessor { user, device } = self.identity.credential().into();
        let relays = vec!["relay-0".parse().unwrap()];
        SessionSummary { identity: user, relays, rtt: Duration::ZERO, stream_count: 1, device: Some(device) }
    }

    /// Delivers this connector's record of each event, at the present time.
    pub async fn send_access_events(&self, events: Vec<(&Node, AccessEvent)>) {
        let now = weir_enrollment::get_unix_seconds() * 1000;
        let create_entry = |(device, event): (&Node, _)| AccessEntry {
            recorded_at: now,
            accessor: device.identity.credential().into(),
            event,
        };
        let entries = events.into_iter().map(create_entry).collect();
        let batch = AccessBatch { process: now * 1000, complete_until: now, entries, ..AccessBatch::default() };
        weir_enrollment::send_access_batch(&create_dialer(), &self.identity, None, &batch).await.unwrap();
    }

    pub async fn send_report(&self) {
        self.send_report_with(None, &[]).await;
    }

    /// `peers` are the nodes to which this one has a link.
    pub async fn send_report_with(&self, sessions: Option<Vec<SessionSummary>>, peers: &[&str]) {
        self.send_edited_report(sessions, peers, |_| {}).await;
    }

    pub async fn send_edited_report(
        &self,
        sessions: Option<Vec<SessionSummary>>,
        peers: &[&str],
        edit_report: impl FnOnce(&mut NodeReport),
    ) {
        let mut report = NodeReport {
            details: (self.identity.credential().role == Role::Connector).then(Default::default),
            is_synchronized: true,
            is_draining: false,
            is_accepting: true,
            load_percent: 0,
            circuit_count: 0,
            linked_relay_count: 1,
            services: Vec::new(),
            address_probes: Default::default(),
            peer_rtts: peers.iter().map(|name| (name.parse().unwrap(), Duration::ZERO)).collect(),
        };
        edit_report(&mut report);
        let state =
            ReportedState { version: "1".parse().unwrap(), directory_version: self.directory.version(), report };
        weir_enrollment::send_report(&create_dialer(), &self.identity, None, &ReportRequest { state, sessions })
            .await
            .unwrap();
    }

    pub fn admit_node(&self, other: &Node) -> Result<(), weir_directory::AdmissionError> {
        self.directory.admit(&other.identity.signed_credential, weir_enrollment::get_unix_seconds())
    }

    pub fn is_authorized(&self, client: &Node, service: &str) -> bool {
        self.directory.authorize(&self.directory.get_policy_groups(client.identity.credential()), service).is_ok()
    }
}
