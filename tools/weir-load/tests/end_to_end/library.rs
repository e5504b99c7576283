use std::time::Duration;

use serde_json::json;
use weir_load::check::{ViolationKind, check_history};
use weir_load::history::{Ending, Side, StreamRecord, read_history};
use weir_load::report::StreamClass;
use weir_load::{Access, History, Network, Report, Service, Target, Workload, run_workload};

use crate::proxy::{FAULT_OFFSET, Fault, Faults, Proxy};

struct Outcome {
    report: Report,
    records: Vec<StreamRecord>,
    violations: Vec<ViolationKind>,
    proxy_requests: Vec<String>,
}

/// Runs `arguments` against the service `host`, through a proxy unless `access` is `None`.
async fn run_scenario(access: Option<Access>, host: &str, faults: Faults, arguments: &str) -> Outcome {
    let history_file = tempfile::NamedTempFile::new().unwrap();
    let history = History::create(history_file.path()).unwrap();
    let service = Service::start(([127, 0, 0, 1], 0).into(), 1, history.clone()).unwrap();
    let proxy = Proxy::start(access.unwrap_or_default(), service.local_address(), faults).await;
    let network: Network = serde_json::from_value(json!({
        "clients": [{"socks": proxy.address, "http": proxy.address, "forwards": {"test": proxy.address}}],
        "services": {"test": {"host": host, "port": 7000}},
    }))
    .unwrap();
    let target =
        access.map_or(Target::direct(service.local_address(), 3), |access| network.create_target(access).unwrap());
    let report = run_workload(&target, &Workload::parse_arguments(arguments).unwrap(), history).await.unwrap();
    service.stop().unwrap();
    let records = read_history(history_file.path()).unwrap();
    let violations = check_history(&records, &[], Duration::from_secs(60)).violations;
    let proxy_requests = proxy.requests.lock().unwrap().clone();
    Outcome { report, records, violations: violations.iter().map(|violation| violation.kind).collect(), proxy_requests }
}

#[tokio::test]
async fn every_class_finishes_and_both_histories_agree() {
    for options in ["--direction down", "--direction up", "--direction both --half-close"] {
        let arguments = format!(
            "--unloaded 100ms --loaded 300ms --probes 2 --bulk 2 --stalled 1 --videos 2 --idle 3 --open-loops 1 \
             --request-rate 100 --transfer-rate 50 {options}"
        );
        let Outcome { report, records, violations, .. } = run_scenario(None, "", Faults::default(), &arguments).await;
        assert_eq!((report.count_errors(), violations), (0, vec![]), "{options}: {:?}", report.classes);
        let classes =
            [StreamClass::Probe, StreamClass::Bulk, StreamClass::Stalled, StreamClass::Video, StreamClass::Idle];
        assert_eq!(classes.map(|class| report.classes[&class].finished), [2, 2, 1, 2, 3]);
        let requests = &report.classes[&StreamClass::Request];
        assert!(requests.finished > 0 && requests.completion_time.count() == requests.finished);
        assert!(report.classes[&StreamClass::Transfer].finished > 0);
        assert!(report.unloaded.scheduled > 0 && report.summary.contains_key("added_p99_ms"));

        // Everything that the generator sent was read, and the report credits no more than that.
        let sum_bytes = |side, select: fn(&StreamRecord) -> u64| -> u64 {
            records.iter().filter(|record| record.side == side).map(select).sum()
        };
        let uploaded_bytes = sum_bytes(Side::Service, |record| record.received.bytes);
        assert_eq!(uploaded_bytes, sum_bytes(Side::Generator, |record| record.sent.bytes));
        assert!(report.bytes_per_second.iter().map(|bytes| bytes.up).sum::<u64>() <= uploaded_bytes);
        let mut generator_records = records.iter().filter(|record| record.side == Side::Generator);
        assert!(generator_records.all(|record| record.received.is_complete && record.received.ending == Ending::Eof));
    }
}

#[tokio::test]
async fn frames_screen_updates_and_pages_are_timed() {
    for options in ["", "--upload-frames"] {
        let arguments = format!(
            "--loaded 2s --videos 1 --key-frame-size 30kB --small-writers 2 --desktops 1 --input-interval 20ms \
             --browsers 1 --page-gap 100ms {options}"
        );
        let Outcome { report, violations, .. } = run_scenario(None, "", Faults::default(), &arguments).await;
        assert_eq!((report.count_errors(), violations), (0, vec![]), "{options}: {:?}", report.classes);
        for name in ["frame", "small_write", "screen_update", "page"] {
            assert!(report.summary.contains_key(&format!("{name}_p99_ms")), "{options}: {:?}", report.summary);
        }
        let page_count = report.merge_seconds(0..usize::MAX).page_time.count();
        let pages = &report.classes[&StreamClass::Page];
        assert!(pages.finished >= 7 * page_count && pages.window_bytes.down > 1_000_000, "{pages:?}");
    }
}

#[tokio::test]
async fn stalled_reader_verifies_nothing_in_the_loaded_phase() {
    for direction in ["down", "up"] {
        let arguments = format!("--loaded 200ms --stalled 1 --direction {direction}");
        let Outcome { report, .. } = run_scenario(None, "", Faults::default(), &arguments).await;
        let stalled = &report.classes[&StreamClass::Stalled];
        assert_eq!((stalled.finished, stalled.window_bytes.count_bits()), (1, 0.0), "{direction}");
    }
}

#[tokio::test]
async fn each_access_method_carries_streams_and_selects_circuits() {
    let create_http_request = |credentials| {
        format!(
            "CONNECT test.weir:7000 HTTP/1.1\r\nHost: test.weir:7000\r\nProxy-Authorization: Basic {credentials}\r\n\r\n"
        )
    };
    for (access, circuit_count, expected) in [
        (Access::Socks, 0, ["test.weir:7000 "; 2].map(String::from)),
        (Access::Socks, 2, ["test.weir:7000 circuit-0", "test.weir:7000 circuit-1"].map(String::from)),
        (Access::Http, 2, ["Y2lyY3VpdC0wOng=", "Y2lyY3VpdC0xOng="].map(create_http_request)),
        (Access::Forward, 2, [""; 2].map(String::from)),
    ] {
        let arguments = format!("--loaded 50ms --probes 2 --circuits {circuit_count}");
        let mut outcome = run_scenario(Some(access), "test.weir", Faults::default(), &arguments).await;
        assert_eq!((outcome.report.count_errors(), outcome.report.classes[&StreamClass::Probe].finished), (0, 2));
        outcome.proxy_requests.sort();
        assert_eq!(outcome.proxy_requests, expected);
    }
}

#[tokio::test]
async fn refused_open_is_counted_by_cause() {
    for (access, cause) in
        [(Access::Socks, "open: SOCKS5 reply code 2"), (Access::Http, "open: HTTP CONNECT status 403")]
    {
        let outcome = run_scenario(Some(access), "denied.weir", Faults::default(), "--loaded 0s --idle 2").await;
        assert_eq!(outcome.report.classes[&StreamClass::Idle].errors, [(cause.to_owned(), 2)].into());
    }
}

#[tokio::test]
async fn damaged_stream_is_reported_and_fails_the_check() {
    for (fault, download_cause, expected_violation) in [
        (Fault::FlipBit, "mismatch", Some(ViolationKind::WrongBytes)),
        (Fault::DropRange, "mismatch", Some(ViolationKind::WrongBytes)),
        (Fault::RepeatRange, "mismatch", Some(ViolationKind::WrongBytes)),
        (Fault::Eof, "truncated", Some(ViolationKind::TruncatedEof)),
        (Fault::Reset, "reset", None),
    ] {
        for (faults, cause) in [
            (Faults { down: Some(fault), up: None }, download_cause),
            // The service resets a stream on which it finds a fault.
            (Faults { down: None, up: Some(fault) }, "reset"),
        ] {
            let arguments = "--loaded 0s --idle 1 --probe-size 1000";
            let outcome = run_scenario(Some(Access::Forward), "", faults, arguments).await;
            assert_eq!(outcome.report.classes[&StreamClass::Idle].errors, [(cause.to_owned(), 1)].into(), "{faults:?}");
            assert_eq!(outcome.violations, Vec::from_iter(expected_violation), "{faults:?}");
            if matches!(fault, Fault::FlipBit) {
                let record = outcome.records.iter().find(|record| record.received.ending == Ending::Mismatch).unwrap();
                assert_eq!(record.received.bytes, FAULT_OFFSET as u64);
            }
        }
    }
}

#[tokio::test]
async fn hung_probe_loses_keystrokes_and_yields_no_added_delay() {
    let arguments = "--unloaded 100ms --loaded 100ms --probes 1 --probe-interval 2ms --timeout 300ms";
    let faults = Faults { down: Some(Fault::Hang), up: None };
    let Outcome { report, .. } = run_scenario(Some(Access::Forward), "", faults, arguments).await;
    assert!(report.loaded.scheduled > 0 && report.loaded.round_trip.count() == 0);
    assert!(report.summary["lost_keystrokes"] >= report.loaded.scheduled as f64);
    assert_eq!(report.summary.get("added_p99_ms"), None);
    assert_eq!(report.classes[&StreamClass::Probe].errors.values().sum::<u64>(), 1);
}

#[tokio::test]
async fn drain_timeout_aborts_a_slow_download_and_fails_a_hung_one() {
    for (fault, expected) in [(Fault::Throttle, (1, 0)), (Fault::Hang, (0, 1))] {
        let faults = Faults { down: Some(fault), up: None };
        let outcome = run_scenario(Some(Access::Forward), "", faults, "--loaded 300ms --bulk 1 --timeout 2s").await;
        assert_eq!((outcome.report.classes[&StreamClass::Bulk].aborted, outcome.report.count_errors()), expected);
        assert_eq!(outcome.violations, []);
    }
}
