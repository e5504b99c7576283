//! A connector's workers change threads under load, and no stream notices.

use std::{
    fs,
    time::{Duration, SystemTime},
};

use rustix::process::Signal;

use crate::{load::Load, scenario::*, support::*};

const ARGUMENTS: &str = "--clients 4 --set connector.share_threads=true";
/// The three clients together stay below the lowest rate to which an overloaded connector limits opens.
const CLIENT_OPEN_RATE: u64 = 25;

/// Twice gives each worker a thread and takes it away again, while clients 1 to 3 run bulk transfers and `open_options`.
/// `finish_loads` gets their loads after each round.
fn move_workers(scenario: &mut Scenario<'_>, open_options: &str, mut finish_loads: impl FnMut([Load; 3])) {
    let lasting_load = scenario.start_load(0, "--probes 8 --circuits 8");
    scenario.wait_for_streams(0, 8);
    let connector = scenario.get_node("connector-0").clone();
    let count_threads = || connector.read_metric("weir_connector_active_threads");
    let config = fs::read_to_string(&connector.config).unwrap();
    // On a small machine no load can fill the connector's first thread.
    let set_sharing = |is_shared: bool| {
        let text = config.replace("share_threads = true", &format!("share_threads = {is_shared}"));
        fs::write(&connector.config, text).unwrap();
        connector.send_signal(Signal::HUP);
    };
    for _ in 0..2 {
        let options = format!("{open_options} --bulk 2 --direction both --circuits 4");
        let closed_count = connector.read_events("stream_closed").len();
        let loads = [1, 2, 3].map(|client_index| scenario.start_load(client_index, &options));
        wait_until("the loads have started", || connector.read_metric("weir_connector_streams") >= 14.0);
        connector.wait_for_events("stream_closed", closed_count + 10);
        set_sharing(false);
        wait_until("each worker has a thread", || count_threads() == 4.0);
        set_sharing(true);
        finish_loads(loads);
        wait_until("the workers share a thread", || count_threads() == 1.0);
    }
    lasting_load.assert_success();
    assert_eq!(connector.read_events("link_closed").len() + connector.read_events("stream_interrupted").len(), 0);
}

/// No open may fail.
#[test]
fn streams_continue_while_workers_leave_the_first_thread_and_return() {
    run_scenario(ARGUMENTS, |mut scenario| {
        move_workers(&mut scenario, &format!("--request-rate {CLIENT_OPEN_RATE}"), |loads| {
            _ = loads.map(Load::assert_success)
        });
    });
}

/// Ends `load`, asserts that every stream that opened ran to its end, and returns how many did and were refused.
fn count_stream_outcomes(load: Load) -> (u64, u64) {
    let report = load.finish();
    let refused_count = report.classes.values().filter_map(|it| it.errors.get("open: SOCKS5 reply code 1")).sum();
    let outcomes: Vec<_> = report.classes.iter().map(|(class, it)| (class, it.aborted, &it.errors)).collect();
    assert!(report.count_errors() == refused_count && outcomes.iter().all(|it| it.1 == 0), "{outcomes:?}");
    let finished_count: u64 = report.classes.values().map(|it| it.finished).sum();
    let open_seconds =
        report.seconds.iter().filter(|second| second.opened_count > 0 || !second.errors.is_empty()).count();
    // The first and the last second are partial.
    assert!(
        finished_count >= CLIENT_OPEN_RATE * open_seconds.saturating_sub(2) as u64,
        "{finished_count} in {open_seconds} s"
    );
    (finished_count, refused_count)
}

/// The open loops fill the CPUs. Once an open has waited 1.5 s, the connector and the client may refuse others.
#[test]
fn overloaded_connector_refuses_streams_only_as_busy_and_after_a_wait() {
    run_scenario(ARGUMENTS, |mut scenario| {
        let (mut refused_counts, started_at) = ([0; 3], SystemTime::now());
        move_workers(&mut scenario, "--open-loops 32", |loads| {
            let counts = loads.map(count_stream_outcomes);
            assert!(counts.iter().all(|it| it.0 > 0), "completed and refused streams of each client: {counts:?}");
            refused_counts.iter_mut().zip(counts).for_each(|(total, (_, count))| *total += count);
        });
        println!("measured connector threads: {refused_counts:?} streams refused");
        let read_refusals =
            |(index, count)| scenario.get_client(index).wait_for_events("stream_refused", count as usize);
        let refusals: Vec<_> = (1..).zip(refused_counts).flat_map(read_refusals).collect();
        assert!(refusals.iter().all(|refusal| refusal["reason"] == "busy"), "{refusals:?}");
        let overloaded_at = started_at + Duration::from_millis(1500);
        assert!(refusals.iter().all(|refusal| paths::parse_timestamp(refusal) >= overloaded_at), "{refusals:?}");
        let longest_wait = refusals.iter().map(|refusal| refusal["age_ms"].as_u64().unwrap()).max();
        assert!(longest_wait.is_none_or(|age_ms| age_ms >= 1500), "{longest_wait:?}");
    });
}
