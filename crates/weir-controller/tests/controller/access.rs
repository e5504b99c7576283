//! The access record and `weir admin show`, from the batches of a scripted connector.

use std::{
    net::SocketAddr,
    num::NonZeroU64,
    time::{Duration, UNIX_EPOCH},
};

use serde_json::{Value, json};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpListener, TcpStream},
    sync::watch,
};
use weir_directory::{
    AdmissionError,
    access::{AccessBatch, AccessEntry, AccessEvent, Accessor, Coverage, StreamAccess, StreamEnd},
    diagnosis::{ClientError, ClientRelease, ClientReport},
};
use weir_enrollment::{Error, api::Refusal, get_unix_seconds, send_access_batch};

use crate::support::{postgresql::PostgreSql, *};

/// A connector process that started an hour ago.
struct Process {
    node: Node,
    started_at_ms: u64,
}

impl Process {
    async fn start(network: &Network) -> Self {
        Self { node: network.add_node("york-0").await, started_at_ms: (get_unix_seconds() - 3600) * 1000 }
    }

    fn create_entry(&self, second: u64, user: &str, event: AccessEvent) -> AccessEntry {
        let accessor = Accessor { user: user.parse().unwrap(), device: "key-01".parse().unwrap() };
        AccessEntry { recorded_at: self.started_at_ms + 1000 * second, accessor, event }
    }

    /// The stream starts `index` seconds after the process. If `has_ended`, it has lasted a second.
    fn create_stream(&self, index: u64, user: &str, service: &str, has_ended: bool) -> AccessEntry {
        let end = StreamEnd { is_refused: false, reason: None, uploaded_bytes: index, downloaded_bytes: 1 << 40 };
        let access = StreamAccess {
            session_token: u64::MAX,
            session_id: u64::MAX,
            stream_index: index,
            service: service.parse().unwrap(),
            destination: Some("tickets.example:443".parse().unwrap()),
            age_ms: 1000 * u64::from(has_ended),
            end: has_ended.then_some(end),
        };
        self.create_entry(index + u64::from(has_ended), user, AccessEvent::Stream(access))
    }

    fn create_batch(&self, first_sequence: u64, entries: Vec<AccessEntry>) -> AccessBatch {
        let complete_until = entries.last().map_or(self.started_at_ms, |entry| entry.recorded_at);
        AccessBatch {
            process: self.started_at_ms * 1000,
            first_sequence,
            entries,
            complete_until,
            ..AccessBatch::default()
        }
    }

    async fn send_batch(&self, batch: &AccessBatch) -> Result<(), Error> {
        send_access_batch(&create_dialer(), &self.node.identity, None, batch).await.map(drop)
    }
}

/// Returns each row's outcome, and its reason or else its `uploaded_bytes`.
async fn list_outcomes(network: &Network, options: &str) -> Vec<String> {
    let format_row = |row: &Value| {
        let detail = row["reason"].as_str().map_or(row["uploaded_bytes"].to_string(), String::from);
        format!("{} {detail}", row["outcome"].as_str().unwrap())
    };
    network.query_admin(format!("access {options}").trim()).await.as_array().unwrap().iter().map(format_row).collect()
}

async fn check_record(network: &Network) {
    let mut process = Process::start(network).await;
    let openings = vec![process.create_stream(1, "ada", "ssh", false), process.create_stream(2, "bo", "ssh", false)];
    let first = process.create_batch(0, openings);
    let ends = (100..300).map(|index| process.create_stream(index, "cy", "tickets", true));
    let second =
        process.create_batch(2, [process.create_stream(1, "ada", "ssh", true)].into_iter().chain(ends).collect());
    let third = process.create_batch(210, vec![process.create_stream(400, "ada", "tickets", true)]);
    // Each arrives twice, and the repetitions out of order.
    for batch in [&first, &second, &first, &third, &second, &third] {
        process.send_batch(batch).await.unwrap();
    }
    let expected = ["closed 1", "gap entries_lost", "closed 400", "gap not_delivered"];
    assert_eq!(list_outcomes(network, "--user ada").await, expected);
    assert_eq!(list_outcomes(network, "--user ada --service tickets").await, expected[1..]);
    assert_eq!(list_outcomes(network, "--limit 1").await, expected[1..]);
    assert_eq!(list_outcomes(network, "--service ssh --until 59m").await, ["closed 1", "end_unrecorded null"]);
    assert_eq!(list_outcomes(network, "--since 30m").await, ["end_unrecorded null", "gap not_delivered"]);
    let rows = network.query_admin("access").await;
    assert_eq!((rows.as_array().unwrap().len(), &rows[202]["missing_entry_count"]), (205, &json!(7)));
    let csv = network.run_admin("access --user ada --csv").await.unwrap();
    let expected_cells = ",ada,key-01,ssh,tickets.example:443,york-0,closed,,1,1099511627776,ffffffffffffffff-1,";
    assert!(csv.lines().nth(1).unwrap().ends_with(expected_cells), "{csv}");
    assert_eq!(network.run_admin("access").await.unwrap().lines().count(), 1 + 100 + 2);

    process.started_at_ms += 1_000_000;
    process.send_batch(&AccessBatch { is_final: true, ..process.create_batch(0, Vec::new()) }).await.unwrap();
    let expected = ["end_unrecorded null", "gap entries_lost", "gap connector_crashed", "gap not_delivered"];
    assert_eq!(list_outcomes(network, "--user bo").await, expected);
}

async fn check_user_details(network: &Network) {
    network.add_node("ada-lovelace --group field").await;
    let process =
        Process { node: network.add_node("york-0 --re-enroll").await, started_at_ms: get_unix_seconds() * 1000 };
    let parse = |text: &str| text.parse().unwrap();
    let release = ClientReport::Release(ClientRelease { version: parse("0.9.1"), operating_system: parse("windows") });
    let error =
        ClientReport::Error(ClientError { age_seconds: 5, service: parse("ssh"), reason: parse("site_offline") });
    let entries = [release, error].map(|report| process.create_entry(0, "ada-lovelace", AccessEvent::Client(report)));
    process.send_batch(&process.create_batch(0, entries.into())).await.unwrap();
    let (details, time) = (network.query_admin("show ada-lovelace").await, process.started_at_ms / 1000);
    assert_eq!(
        (&details["last_contact_at"], &details["devices"][0]["release"]["version"]),
        (&json!(time), &json!("0.9.1"))
    );
    assert_eq!(details["errors"], json!([{ "failed_at": time - 5, "service": "ssh", "reason": "site_offline" }]));
    assert!(network.run_admin("show love").await.unwrap_err().contains("these names contain it: ada-lovelace"));
}

async fn check_row_limit(network: &Network) {
    let process = Process { started_at_ms: (get_unix_seconds() + 3600) * 1000, ..Process::start(network).await };
    let mut entries: Vec<_> = (1..=5).map(|index| process.create_stream(index, "ada", "ssh", true)).collect();
    entries[0].recorded_at -= 2 * 3_600_000;
    process.send_batch(&process.create_batch(0, entries)).await.unwrap();
    let expected = ["gap record_limit", "closed 4", "closed 5"];
    wait_until("only the newest rows are left", async || list_outcomes(network, "").await == expected).await;
}

fn format_time(milliseconds: u64) -> String {
    humantime::format_rfc3339_millis(UNIX_EPOCH + Duration::from_millis(milliseconds)).to_string()
}

/// A period has the streams that were open in it, however long before it they started.
async fn check_periods(network: &Network) {
    let process = Process::start(network).await;
    let spans = [(0, 3000), (1, 999), (2, 1000), (990, 999), (991, 1000), (995, 2000), (1005, 1006), (1010, 1011)];
    let create_entry = |(start, end): (u64, u64)| {
        let mut entry = process.create_stream(start, "ada", "ssh", true);
        entry.recorded_at = process.started_at_ms + 1000 * end;
        if let AccessEvent::Stream(access) = &mut entry.event {
            access.age_ms = 1000 * (end - start);
        }
        entry
    };
    let entries = spans.map(create_entry).into_iter().chain([process.create_stream(3, "bo", "ssh", false)]).collect();
    let batch = AccessBatch { complete_until: (get_unix_seconds() + 3600) * 1000, ..process.create_batch(0, entries) };
    process.send_batch(&batch).await.unwrap();
    let [since, until] = [1000, 1010].map(|second| format_time(process.started_at_ms + 1000 * second));
    let period = format!("--since {since} --until {until}");
    let expected = ["closed 0", "closed 2", "open null", "closed 991", "closed 995", "closed 1005"];
    for (options, expected) in [
        ("--limit 9", &expected[..]),
        ("--service ssh", &expected),
        ("--limit 4", &expected[2..]),
        ("--user bo", &expected[2..3]),
        ("--user bo --service ssh", &expected[2..3]),
        ("--service tickets", &[]),
    ] {
        assert_eq!(list_outcomes(network, &format!("{period} {options}")).await, expected, "{options}");
    }

    for (option, text) in [("--user ad", "no technician is named ad"), ("--service ssh.weir", "did you mean ssh?")] {
        let error = network.run_admin(&format!("access {option}")).await.unwrap_err();
        assert!(error.contains(text), "{error}");
    }

    // No stream outlasts its connector's crash.
    let next = AccessBatch { process: (get_unix_seconds() + 3601) * 1_000_000, ..AccessBatch::default() };
    process.send_batch(&next).await.unwrap();
    let list_later = async |second| {
        list_outcomes(network, &format!("--since {}", format_time((get_unix_seconds() + second) * 1000))).await
    };
    assert_eq!(list_later(100).await, ["end_unrecorded null", "gap connector_crashed"]);
    assert_eq!(list_later(4000).await, [""; 0]);
}

#[tokio::test(flavor = "multi_thread")]
async fn period_has_the_streams_that_were_open_in_it_and_an_unknown_name_is_refused() {
    check_periods(&Network::start().await).await;
    let database = PostgreSql::start(reserve_address());
    check_periods(&Network::start_with(1, |config| config.database = Some(database.get_url())).await).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn process_that_the_record_lacks_is_a_gap_and_a_removal_ends_it() {
    let network = Network::start().await;
    let process = Process { started_at_ms: (get_unix_seconds() + 1) * 1000, ..Process::start(&network).await };
    let create_batch = |start: u64, coverage| AccessBatch {
        process: (process.started_at_ms + start) * 1000,
        complete_until: process.started_at_ms + start + 100,
        is_final: true,
        coverage: Some(coverage),
        ..AccessBatch::default()
    };
    process.send_batch(&create_batch(1000, Coverage::Since(process.started_at_ms + 100))).await.unwrap();
    assert_eq!(list_outcomes(&network, "").await, ["gap entries_lost"]);
    process.send_batch(&create_batch(0, Coverage::SinceEnrollment)).await.unwrap();
    assert_eq!(list_outcomes(&network, "").await, [""; 0]);
    network.run_admin("revoke york-0").await.unwrap();
    assert_eq!(list_outcomes(&network, "").await, ["gap not_delivered"]);
    let later = format_time((get_unix_seconds() + 10) * 1000);
    assert_eq!(list_outcomes(&network, &format!("--since {later}")).await, [""; 0]);
}

#[tokio::test(flavor = "multi_thread")]
async fn process_that_started_with_a_fast_clock_hides_no_later_one() {
    let network = Network::start().await;
    let mut process = Process { started_at_ms: (get_unix_seconds() + 3600) * 1000, ..Process::start(&network).await };
    let coverage = Some(Coverage::SinceEnrollment);
    let batch = AccessBatch { coverage, ..process.create_batch(0, Vec::new()) };
    process.send_batch(&batch).await.unwrap();
    process.started_at_ms = (get_unix_seconds() + 1) * 1000;
    process.send_batch(&AccessBatch { complete_until: process.started_at_ms, is_final: true, ..batch }).await.unwrap();
    let batch = process.create_batch(0, vec![process.create_stream(1, "ada", "ssh", false)]);
    process.send_batch(&AccessBatch { coverage: Some(Coverage::Since(process.started_at_ms)), ..batch }).await.unwrap();
    assert_eq!(list_outcomes(&network, "").await, ["open null"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn sweep_keeps_an_open_stream_and_deletes_it_after_a_crash() {
    let network = Network::start_with(1, limit_rows).await;
    let mut process = Process::start(&network).await;
    let mut entries = vec![process.create_stream(1, "bo", "ssh", false)];
    entries.extend((7200..7204).map(|index| process.create_stream(index, "ada", "ssh", true)));
    process.send_batch(&process.create_batch(0, entries)).await.unwrap();
    let expected = ["gap record_limit", "open null", "closed 7202", "closed 7203"];
    wait_until("the oldest ended rows are deleted", async || list_outcomes(&network, "").await == expected).await;

    process.started_at_ms += 7_201_000;
    let entries = (10..13).map(|index| process.create_stream(index, "ada", "ssh", true)).collect();
    process.send_batch(&process.create_batch(0, entries)).await.unwrap();
    let is_deleted = async || network.run_admin("access --user bo").await.is_err();
    wait_until("the stream of the crashed process is deleted", is_deleted).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn restoration_leaves_a_gap_before_a_process_of_version_0_3_0() {
    let mut network = Network::start().await;
    let mut relay = network.add_node("relay-0").await;
    let mut process = Process::start(&network).await;
    process.started_at_ms = (get_unix_seconds() + 2) * 1000;
    crate::merge::restore_and_recover(&mut network, &mut relay, None).await;
    process.send_batch(&process.create_batch(5, Vec::new())).await.unwrap();
    let rows = network.query_admin("access").await;
    assert!(
        rows[0]["outcome"] == "gap" && rows[0]["started_at_ms"].as_u64().unwrap() < process.started_at_ms,
        "{rows}"
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn process_that_started_with_a_slow_clock_follows_its_predecessor() {
    let database = PostgreSql::start(reserve_address());
    for url in [None, Some(database.get_url())] {
        let network = Network::start_with(1, |config| config.database = url).await;
        let mut process = Process { started_at_ms: (get_unix_seconds() + 1) * 1000, ..Process::start(&network).await };
        let (coverage, stopped_at) = (Some(Coverage::SinceEnrollment), process.started_at_ms);
        let batch = AccessBatch { coverage, is_final: true, ..process.create_batch(0, Vec::new()) };
        process.send_batch(&batch).await.unwrap();
        process.started_at_ms -= 600_000;
        let batch = process.create_batch(0, vec![process.create_stream(601, "ada", "ssh", false)]);
        process.send_batch(&AccessBatch { coverage: Some(Coverage::Since(stopped_at)), ..batch }).await.unwrap();
        assert_eq!(list_outcomes(&network, "").await, ["open null"]);
    }
}

fn limit_rows(config: &mut weir_controller::ControllerConfig) {
    (config.access_retention, config.max_access_records) = (Duration::from_secs(2), NonZeroU64::new(2).unwrap());
}

#[tokio::test(flavor = "multi_thread")]
async fn sqlite_has_each_stream_once_and_shows_each_gap() {
    let network = Network::start().await;
    check_record(&network).await;
    check_user_details(&network).await;
    check_row_limit(&Network::start_with(1, limit_rows).await).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn postgresql_has_each_stream_once_and_shows_each_gap() {
    let databases = [(); 2].map(|()| PostgreSql::start(reserve_address()));
    let network = Network::start_with(2, |config| config.database = Some(databases[0].get_url())).await;
    check_record(&network).await;
    check_user_details(&network).await;
    let edit_config = |config: &mut weir_controller::ControllerConfig| {
        limit_rows(config);
        config.database = Some(databases[1].get_url());
    };
    check_row_limit(&Network::start_with(1, edit_config).await).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn first_uses_of_postgresql_create_the_tables_once() {
    let database = PostgreSql::start(reserve_address());
    let network = Network::start_with(2, |config| config.database = Some(database.get_url())).await;
    let process = Process::start(&network).await;
    let batch = process.create_batch(0, Vec::new());
    let (upload, first, second) =
        tokio::join!(process.send_batch(&batch), network.run_admin("access"), network.run_admin("access"));
    assert!(upload.is_ok() && first.is_ok() && second.is_ok(), "{upload:?} {first:?} {second:?}");
}

/// Forwards connections to `server` until one sends `marker`, and then stops after `fraction` of that write.
async fn run_freezing_proxy(listener: TcpListener, server: SocketAddr, marker: &'static str, fraction: f64) {
    let is_frozen = watch::Sender::new(false);
    while let Ok((near, _)) = listener.accept().await {
        let is_frozen = is_frozen.clone();
        tokio::spawn(async move {
            let (mut near_reader, mut near_writer) = near.into_split();
            let (mut far_reader, mut far_writer) = TcpStream::connect(server).await.unwrap().into_split();
            let forward_requests = async {
                let mut buffer = vec![0; 1 << 16];
                while let Ok(length @ 1..) = near_reader.read(&mut buffer).await {
                    let has_marker = buffer[..length].windows(marker.len()).any(|it| it == marker.as_bytes());
                    let length = if has_marker { (length as f64 * fraction) as usize } else { length };
                    _ = far_writer.write_all(&buffer[..length]).await;
                    is_frozen.send_if_modified(|it| has_marker && !std::mem::replace(it, true));
                    if has_marker {
                        std::future::pending::<()>().await;
                    }
                }
            };
            let mut receiver = is_frozen.subscribe();
            tokio::select! {
                biased;
                _ = async { receiver.wait_for(|it| *it).await.is_ok() } => std::future::pending().await,
                () = forward_requests => {}
                _ = tokio::io::copy(&mut far_reader, &mut near_writer) => {}
            }
        });
    }
}

async fn check_frozen_batch(marker: &'static str, fraction: f64) {
    let (address, proxy_address) = (reserve_address(), reserve_address());
    let database = PostgreSql::start(address);
    let mut network = Network::start_with(2, |config| config.database = Some(database.get_url())).await;
    let mut process = Process::start(&network).await;
    tokio::spawn(run_freezing_proxy(TcpListener::bind(proxy_address).await.unwrap(), address, marker, fraction));
    network.stop_replica(0).await;
    network.config.database = Some(format!("postgres://weir@{proxy_address}/postgres"));
    network.start_replica(0).await;
    let batch = process.create_batch(0, vec![process.create_stream(1, "frozen-user", "ssh", true)]);
    process.node.identity.controllers = vec![network.addresses[0].to_string()];
    let count_writers =
        || database.execute_sql("SELECT COUNT(*) FROM pg_locks WHERE relation = to_regclass('access_sources')");
    tokio::select! {
        result = process.send_batch(&batch) => panic!("{result:?}"),
        () = wait_until("the replica holds a lock", async || count_writers() != "0") => {}
    }
    process.node.identity.controllers = vec![network.addresses[1].to_string()];
    let mut context = network.create_admin_context();
    context.admin.controllers = process.node.identity.controllers.clone();
    wait_until("the other replica stores the batch", async || {
        for command in ["revoke --force ada", "access"] {
            network.run_admin_as(&context, command).await.unwrap();
        }
        process.send_batch(&batch).await.is_ok()
    })
    .await;
    assert!(network.run_admin_as(&context, "access").await.unwrap().contains("frozen-user"));
}

#[tokio::test(flavor = "multi_thread")]
async fn replica_that_freezes_between_the_statements_of_a_batch_blocks_no_other() {
    check_frozen_batch("frozen-user", 1.0).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn replica_that_freezes_within_a_statement_of_a_batch_blocks_no_other() {
    check_frozen_batch("frozen-user", 0.99).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn expired_streams_are_deleted() {
    let network = Network::start_with(1, |config| config.access_retention = Duration::from_secs(1)).await;
    let process = Process::start(&network).await;
    process.send_batch(&process.create_batch(0, vec![process.create_stream(1, "ada", "ssh", true)])).await.unwrap();
    let options = sqlx::sqlite::SqliteConnectOptions::new().filename(network.get_path("replica-0/access.db"));
    let pool = sqlx::SqlitePool::connect_with(options).await.unwrap();
    let query = || sqlx::query("SELECT * FROM access_records");
    wait_until("the row is deleted", async || query().fetch_optional(&pool).await.unwrap().is_none()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn only_a_connector_adds_to_the_record() {
    let network = Network::start().await;
    for name in ["ada", "relay-0"] {
        let process = Process { node: network.add_node(name).await, started_at_ms: 0 };
        let refusal = get_refusal(process.send_batch(&AccessBatch::default()).await);
        assert_eq!(refusal, Refusal::Admission(AdmissionError::WrongRole));
    }
}

#[tokio::test]
async fn reply_names_the_newest_gap_and_a_repeated_opening_shows_in_a_later_period() {
    let network = Network::start().await;
    let process = Process::start(&network).await;
    let send_entry = async |first_sequence, entry| {
        let coverage = Some(Coverage::Since(process.started_at_ms));
        let batch = AccessBatch { coverage, ..process.create_batch(first_sequence, vec![entry]) };
        send_access_batch(&create_dialer(), &process.node.identity, None, &batch).await.unwrap()
    };
    assert_eq!(send_entry(0, process.create_stream(1, "ada", "ssh", true)).await, None);
    // Entry 1 is the opening of a stream that is still open.
    assert_eq!(send_entry(2, process.create_stream(3, "ada", "ssh", true)).await, Some(2));
    let mut opening = process.create_stream(2, "bo", "ssh", false);
    let AccessEvent::Stream(access) = &mut opening.event else { unreachable!() };
    (access.age_ms, opening.recorded_at) = (3_598_000, opening.recorded_at + 3_598_000);
    assert_eq!(send_entry(3, opening).await, Some(2));
    let rows = network.query_admin("access --since 1m").await;
    assert_eq!((&rows[0]["user"], &rows[0]["started_at_ms"]), (&json!("bo"), &json!(process.started_at_ms + 2000)));
    assert_eq!(send_entry(9, process.create_stream(4, "ada", "ssh", true)).await, Some(9));
}

#[tokio::test]
async fn gap_lasts_until_a_crash_unless_the_openings_were_repeated() {
    // The gap's end sequence is 1, so a repetition after 0 may lie in it.
    for (repeated_after, expected) in
        [(None, &["gap entries_lost"][..]), (Some(0), &["gap entries_lost"]), (Some(1), &[])]
    {
        let network = Network::start().await;
        let mut process = Process::start(&network).await;
        // Entry 0 may be the opening of a stream that has lasted until the crash.
        let entries = [60, 1800].map(|second| process.create_stream(second, "ada", "ssh", true));
        let coverage = Some(Coverage::Since(process.started_at_ms));
        let batch = AccessBatch { coverage, repeated_after, ..process.create_batch(1, entries.into()) };
        process.send_batch(&batch).await.unwrap();
        process.started_at_ms += 1_900_000;
        process.send_batch(&process.create_batch(0, Vec::new())).await.unwrap();
        assert_eq!(list_outcomes(&network, "--since 50m --until 40m").await, expected, "{repeated_after:?}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn expired_period_is_a_gap_also_after_the_retention_is_raised() {
    let database = PostgreSql::start(reserve_address());
    for url in [None, Some(database.get_url())] {
        let edit_config = |config: &mut weir_controller::ControllerConfig| {
            (config.database, config.access_retention) = (url, Duration::from_secs(1))
        };
        let mut network = Network::start_with(1, edit_config).await;
        let process = Process { started_at_ms: get_unix_seconds() * 1000, ..Process::start(&network).await };
        let batch = process.create_batch(0, vec![process.create_stream(1, "ada", "ssh", true)]);
        process.send_batch(&batch).await.unwrap();
        let is_deleted = async || network.run_admin("access --user ada").await.is_err();
        wait_until("the row is deleted", is_deleted).await;
        let period = format!("--since 1h --until {}", format_time(process.started_at_ms + 2000));
        assert_eq!(list_outcomes(&network, &period).await, ["gap expired"]);
        assert!(!list_outcomes(&network, "").await.contains(&"gap expired".into()));

        network.stop_replica(0).await;
        network.config.access_retention = Duration::from_secs(86_400);
        network.start_without_relays().await;
        for options in [period.as_str(), ""] {
            assert!(list_outcomes(&network, options).await.contains(&"gap expired".into()), "{options}");
        }
    }
}

#[tokio::test]
async fn gap_before_a_process_ends_at_its_start_and_not_at_an_unconfirmed_stop() {
    for has_predecessor in [false, true] {
        let network = Network::start().await;
        let mut process = Process::start(&network).await;
        if has_predecessor {
            let coverage = Some(Coverage::Since(process.started_at_ms));
            process.send_batch(&AccessBatch { coverage, ..process.create_batch(0, Vec::new()) }).await.unwrap();
        }
        let stopped_at = (get_unix_seconds() + 1) * 1000;
        process.started_at_ms = stopped_at + 3000;
        let coverage = Some(Coverage::Since(stopped_at));
        process.send_batch(&AccessBatch { coverage, ..process.create_batch(0, Vec::new()) }).await.unwrap();
        let outcomes = list_outcomes(&network, &format!("--since {}", format_time(stopped_at + 2000))).await;
        assert!(outcomes.iter().any(|outcome| outcome.starts_with("gap")), "{has_predecessor}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn restoration_leaves_a_gap_after_a_stopped_process_of_version_0_3_0() {
    for (is_log_restored, first_sequence) in [(false, 0), (true, 0), (false, 5)] {
        let mut network = Network::start().await;
        let mut relay = network.add_node("relay-0").await;
        let mut process = Process::start(&network).await;
        if is_log_restored {
            crate::merge::restore_and_recover(&mut network, &mut relay, None).await;
        }
        process.send_batch(&AccessBatch { is_final: true, ..process.create_batch(0, Vec::new()) }).await.unwrap();
        process.started_at_ms += 1_800_000;
        let coverage = Some(Coverage::Since(process.started_at_ms));
        process
            .send_batch(&AccessBatch { coverage, ..process.create_batch(first_sequence, Vec::new()) })
            .await
            .unwrap();
        let expected = &["gap entries_lost"][..usize::from(is_log_restored || first_sequence > 0)];
        assert_eq!(list_outcomes(&network, "--since 50m --until 40m").await, expected, "{is_log_restored}");
    }
}

/// The record lacks the first process's final batch, so it does not show the handover.
#[tokio::test(flavor = "multi_thread")]
async fn repeated_opening_moves_a_stream_to_the_process_that_has_taken_it_over() {
    let database = PostgreSql::start(reserve_address());
    for url in [None, Some(database.get_url())] {
        let network = Network::start_with(1, |config| config.database = url).await;
        let process = Process::start(&network).await;
        let first = process.create_batch(0, vec![process.create_stream(1, "ada", "ssh", false)]);
        let mut opening = first.entries[0].clone();
        let AccessEvent::Stream(access) = &mut opening.event else { unreachable!() };
        (access.age_ms, opening.recorded_at) = (1_800_000, opening.recorded_at + 1_800_000);
        let (successor, complete_until) = (opening.recorded_at * 1000, (get_unix_seconds() + 60) * 1000);
        let second = AccessBatch { process: successor, complete_until, ..process.create_batch(0, vec![opening]) };
        for batch in [&first, &second, &first] {
            process.send_batch(batch).await.unwrap();
        }
        assert_eq!(list_outcomes(&network, "--since 1m").await, ["end_unrecorded null"]);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn status_shows_that_a_batch_cannot_be_stored() {
    let network = Network::start().await;
    let (process, path) = (Process::start(&network).await, network.get_path("replica-0/access.db"));
    let batch = process.create_batch(0, Vec::new());
    let load_problem = async || network.query_admin("status").await["problems"]["controller cannot write"].take();
    process.send_batch(&batch).await.unwrap();
    execute_sqlite(
        &path,
        "CREATE TRIGGER fault BEFORE INSERT ON access_sources BEGIN SELECT RAISE(FAIL, 'fault'); END",
    )
    .await;
    assert_eq!(load_problem().await, Value::Null);
    process.send_batch(&batch).await.unwrap_err();
    assert_eq!(load_problem().await, json!(["access-record"]));
    execute_sqlite(&path, "DROP TRIGGER fault").await;
    process.send_batch(&batch).await.unwrap();
    assert_eq!(load_problem().await, Value::Null);
}
