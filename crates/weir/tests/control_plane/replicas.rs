//! Two controller replicas on one PostgreSQL database, one of which fails in the middle of a write.

use std::{
    fs,
    io::Write,
    net::UdpSocket,
    process::{Command, Stdio},
    thread,
    time::Instant,
};

use toml::toml;
use weir_enrollment::Token;

use crate::fixture::*;
use crate::postgresql::PostgreSql;

const SECOND_CONTROLLER: &str = "controller-1";

struct ReplicatedNetwork {
    network: DevNetwork,
    database: PostgreSql,
    _port_locks: [UdpSocket; 3],
}

impl ReplicatedNetwork {
    fn start() -> Self {
        let [(address, first_lock), (listen, second_lock), (metrics, third_lock)] = [(); 3].map(|()| reserve_address());
        let database = PostgreSql::start(address);
        let setting = format!("--set=controller.database={}", database.get_url());
        let mut network = start_network(&["--relays=3", "--clients=2", &setting]);

        let first = network.get_node(CONTROLLER).clone();
        let directory = network.directory().join(SECOND_CONTROLLER);
        let (config, log) = (directory.join("weir.toml"), directory.join("log.jsonl"));
        let command = [&first.command[..3], &[config.to_str().unwrap().into()]].concat();
        let (name, pid) = (SECOND_CONTROLLER.into(), u32::MAX);
        let second = Node { name, pid, listen: Some(listen), command, config, log, metrics, ..first.clone() };
        fs::create_dir_all(directory.join("state")).unwrap();
        for file in ["weir.toml", "state/network-key", "state/admin-credential"] {
            fs::copy(first.config.with_file_name(file), directory.join(file)).unwrap();
        }
        edit_table(&second.config, |config| {
            config["controller"]["listen"] = listen.to_string().into();
            config["metrics"]["listen"] = metrics.to_string().into();
            config.extend(toml! { admin.controllers = [(listen.to_string())] });
        });
        network.description.nodes.push(second);
        network.restart_node(SECOND_CONTROLLER);
        let addresses = [first.listen.unwrap(), listen].map(|address| address.to_string());
        let version = network.apply_topology(|topology| topology.extend(toml! { controllers = (addresses.to_vec()) }));
        network.wait_for_saved_directories(version);
        network.get_node(SECOND_CONTROLLER).wait_for_events("caught_up", 1);
        Self { network, database, _port_locks: [first_lock, second_lock, third_lock] }
    }

    fn create_sql_command(&self) -> Command {
        let mut command = Command::new("psql");
        command.args(["--no-psqlrc", "--quiet", "--tuples-only", &self.database.get_url()]);
        command
    }

    fn wait_for_table_lock(&self, is_granted: bool) {
        let query = format!(
            "SELECT 'found' FROM pg_locks WHERE relation = 'log_blocks'::regclass \
                             AND mode LIKE '%Exclusive%' AND granted = {is_granted}"
        );
        let is_found = || read_output(self.create_sql_command().args(["--command", &query])).contains("found");
        wait_until(&format!("log_blocks has a lock with granted = {is_granted}"), is_found);
    }

    /// Starts to revoke `names` on `replica`, and calls `inject_fault` while the database holds its write back.
    /// Returns the admin's process.
    fn interrupt_write(&self, replica: &str, names: [&str; 2], inject_fault: fn(&Node)) -> Process {
        let mut session = Process::spawn(self.create_sql_command().stdin(Stdio::piped()));
        writeln!(session.0.stdin.as_ref().unwrap(), "BEGIN; LOCK log_blocks IN EXCLUSIVE MODE;").unwrap();
        self.wait_for_table_lock(true);
        let replica = self.network.get_node(replica);
        let mut command = replica.create_command(&["admin", "revoke", "--force", names[0], names[1]]);
        let admin = Process::spawn(command.stdout(Stdio::null()).stderr(Stdio::null()));
        self.wait_for_table_lock(false);
        inject_fault(replica);
        drop(session.0.stdin.take());
        session.wait_for_exit();
        admin
    }

    /// Returns whether `name` is revoked, after checking that the audit log and every node's directory agree on that.
    fn is_revoked(&self, name: &str) -> bool {
        let entries = self.network.query_admin(&["audit", name]);
        let is_audited = entries.as_array().unwrap().iter().any(|entry| entry["action"] == "revoke");
        self.network.wait_for_saved_directories(self.network.change_directory(&["status"]));
        for node in self.network.select_infrastructure() {
            let directory = node.get_state_directory().load_directory(&node.load_identity()).unwrap().unwrap();
            assert_eq!(directory.contents().get_minimum_generation(name) > 0, is_audited, "{name} at {}", node.name);
        }
        is_audited
    }

    fn check_revocation_deadline(&self) {
        let mut stream = self.network.open_echo_stream(1);
        let started_at = Instant::now();
        self.network.run_admin(&["revoke", "client-1"]);
        assert_reset(&mut stream);
        println!("revocation beside a frozen replica: {:?}", started_at.elapsed());
        assert!(started_at.elapsed() < ENFORCEMENT_DEADLINE);
    }
}

#[test]
fn replica_killed_during_a_write_loses_nothing_confirmed_and_leaves_nothing_partial() {
    let mut replicated = ReplicatedNetwork::start();
    let mut stream = replicated.network.open_echo_stream(0);
    let second = replicated.network.get_node(SECOND_CONTROLLER);
    read_output(&mut second.create_command(&["admin", "revoke", "--force", "confirmed"]));
    // This admin knows only the second replica, so its command fails.
    assert!(!replicated.interrupt_write(SECOND_CONTROLLER, ["lost-a", "lost-b"], Node::kill).wait_for_exit().success());
    assert!(replicated.is_revoked("confirmed"));

    replicated.network.restart_node(SECOND_CONTROLLER);
    replicated.network.get_node(SECOND_CONTROLLER).wait_for_events("caught_up", 2);
    // This one repeats its command on the other replica.
    assert!(replicated.interrupt_write(CONTROLLER, ["retried-a", "retried-b"], Node::kill).wait_for_exit().success());
    assert!(["confirmed", "retried-a", "retried-b"].iter().all(|name| replicated.is_revoked(name)));
    // The database may have received the whole statement of the command that failed.
    assert_eq!(replicated.is_revoked("lost-a"), replicated.is_revoked("lost-b"));
    assert_echo(&mut stream, b"after the crashes");
}

#[test]
fn replica_frozen_in_a_write_does_not_delay_a_revocation() {
    let replicated = ReplicatedNetwork::start();
    let mut admin = replicated.interrupt_write(CONTROLLER, ["frozen-a", "frozen-b"], Node::pause);
    replicated.check_revocation_deadline();
    replicated.network.get_node(CONTROLLER).resume();
    assert!(admin.wait_for_exit().success());
    assert!(["client-1", "frozen-a", "frozen-b"].iter().all(|name| replicated.is_revoked(name)));
}

#[test]
fn nodes_poll_a_restarted_replica_while_the_other_holds_their_polls() {
    let mut replicated = ReplicatedNetwork::start();
    let network = &mut replicated.network;
    network.get_node(SECOND_CONTROLLER).kill();
    network.restart_node(SECOND_CONTROLLER);
    network.get_node(SECOND_CONTROLLER).wait_for_events("caught_up", 2);
    network.get_node(CONTROLLER).pause();
    replicated.check_revocation_deadline();
}

#[test]
fn exactly_one_of_the_enrollments_that_race_for_a_token_wins() {
    let ReplicatedNetwork { network, .. } = &ReplicatedNetwork::start();
    for round in 0..3 {
        let token: Token = network.run_admin(&["invite", &format!("user-{round}")]).parse().unwrap();
        let enroll_node = |index: usize| {
            let home = network.directory().join(format!("home-{round}-{index}"));
            let token = Token { controllers: vec![token.controllers[index % 2].clone()], ..token.clone() };
            create_command(&["enroll", &token.to_string()]).env_clear().env("HOME", home).output().unwrap()
        };
        let outputs = thread::scope(|scope| {
            let threads: Vec<_> = (0..8).map(|index| scope.spawn(move || enroll_node(index))).collect();
            threads.into_iter().map(|thread| thread.join().unwrap()).collect::<Vec<_>>()
        });
        let message = weir_enrollment::api::Refusal::TokenUsed.to_string();
        let loser_count = outputs.iter().filter(|it| String::from_utf8_lossy(&it.stderr).contains(&message)).count();
        let winner_count = outputs.iter().filter(|output| output.status.success()).count();
        assert_eq!((winner_count, loser_count), (1, 7), "{outputs:?}");
    }
}

#[test]
fn libpq_variables_do_not_affect_a_command_that_opens_no_database() {
    let replicated = ReplicatedNetwork::start();
    let controller = replicated.network.get_node(CONTROLLER);
    read_output(controller.create_command(&["admin", "revoke", "client-1"]).env("PGSERVICE", "reports"));
    assert!(read_error(controller.create_command(&["check-config"]).env("PGSERVICE", "reports")).contains("PGSERVICE"));
}

#[test]
fn replica_with_a_slow_clock_that_no_node_polls_issues_no_expired_credential() {
    let replicated = ReplicatedNetwork::start();
    let (network, started_at) = (&replicated.network, weir_enrollment::get_unix_seconds());
    let second = network.get_node(SECOND_CONTROLLER);
    let addresses = vec![network.get_node(CONTROLLER).listen.unwrap().to_string()];
    second.kill();
    let version = network.apply_topology(|topology| topology.extend(toml! { controllers = addresses }));
    network.wait_for_saved_directories(version);
    let query = ["--command", "SELECT 'found' FROM node_time"];
    let is_shared = || replicated.create_sql_command().args(query).output().unwrap().stdout.starts_with(b" found");
    wait_until("the first replica has stored the nodes' time", is_shared);
    let _process = crate::renewal::start_with_fake_clock(second, "-40d");
    second.wait_for_events("caught_up", 2);

    let token: Token = network.run_admin(&["invite", "ada"]).parse().unwrap();
    let token = Token { controllers: vec![second.listen.unwrap().to_string()], ..token };
    let state_directory = weir_directory::StateDirectory::new(network.directory().join("ada"));
    let config = network.directory().join("ada.toml");
    fs::write(&config, format!("state_directory = {:?}", state_directory.path())).unwrap();
    read_output(create_command(&["enroll", &token.to_string(), "--config"]).arg(config));
    let expires_at = state_directory.load_identity().unwrap().unwrap().credential().expires_at;
    // No relay has confirmed the enrollment to this replica, so the credential lasts an hour.
    assert!(expires_at > started_at + 1800, "{expires_at} at {started_at}");
}
