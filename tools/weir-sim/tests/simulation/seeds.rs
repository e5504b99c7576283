//! Random scenarios, and proof that the simulator's checks can fail.

use std::time::Duration;

use weir_proto::wire::Frame;
use weir_sim::{Fault, KnownIssue, StreamPlan, explore_seeds, run_scenario, run_seed};

use crate::support::*;

/// Each seed keeps its topology and workload when the protocol changes. `failure::timing` repeats the races themselves.
const FAILED_SEEDS: [u64; 44] = [
    8937, 15884, 16928, 19477, 33677, 34228, 38178, 41949, 42675, 49387, 54542, 56010, 59200, 70397, 74164, 80858,
    187382, 229898, 473218, 2304, 3650, 6486, 43916, 110272, 112344, 124014, 128442, 7206252, 7210188, 7228606,
    7245056, 7245678, 7247124, 7276798, 9000924, 9002669, 50045340, 50085310, 50093760, 510018452, 510048865,
    510054348, 530029758, 550059347,
];
/// These have shown a class of known delays.
const DELAYED_SEEDS: [u64; 20] = [
    70002172, 70002178, 70002490, 70003024, 70004086, 70005314, 70000082, 70000874, 70001464, 70003028, 70003138,
    70005274, 42318, 123130, 83000610, 520012030, 530032276, 540036432, 510044076, 520003428,
];
/// The most runs that may show each class, among the random seeds and both lists. Any change of timing moves a few
/// seeds into a class and out of it, which the limits allow for. They may only fall, and a class without one is fixed.
const MAX_ISSUE_COUNTS: [(KnownIssue, usize); 3] = [
    (KnownIssue::DelayOnLongPath, 19),
    (KnownIssue::DelayByDegradedRelay, 24),
    (KnownIssue::DelayAmongThreeRelays, 15),
];

#[test]
fn random_scenarios_keep_every_promise_apart_from_counted_known_issues() -> TestResult {
    let (summary, failures) = explore_seeds(0..1200, 6);
    assert_eq!(failures, []);
    assert!(summary.completed_count > summary.stream_count / 2 && summary.resumed_count > 200, "{summary:?}");
    assert!(summary.known_issue_counts.values().sum::<usize>() <= 20, "{summary:?}");
    let mut counts = summary.known_issue_counts;
    for seed in FAILED_SEEDS.into_iter().chain(DELAYED_SEEDS) {
        let issues = run_scenario(seed, None, false)?.known_issue_counts;
        issues.into_keys().for_each(|issue| *counts.entry(issue).or_default() += 1);
    }
    let is_within_limit = |(issue, count)| MAX_ISSUE_COUNTS.iter().any(|(it, limit)| it == issue && count <= limit);
    assert!(counts.iter().all(is_within_limit), "{counts:?} exceeds {MAX_ISSUE_COUNTS:?}");
    assert_eq!(counts.len(), MAX_ISSUE_COUNTS.len(), "remove the limit of the class that no run shows: {counts:?}");
    Ok(())
}

#[test]
fn scenarios_that_once_failed_keep_every_promise() {
    // Many of these seeds have a long path or a degraded relay, so they can show a class of delays.
    assert_failure_count(FAILED_SEEDS, 14, "shows a known delay", |seed| {
        assert_absent(KnownIssue::DelayAmongThreeRelays, seed, Some(seconds(5)))?;
        let issues = run_scenario(seed, None, false)?.known_issue_counts;
        assert!(!issues.contains_key(&KnownIssue::LossAmongThreeRelays), "seed {seed} loses a stream");
        assert!(issues.is_empty(), "seed {seed} shows a known delay: {issues:?}");
        Ok(())
    });
}

/// These had `journal/bugs/stuck-upload.md`, an interruption after a drain, or a delay behind a degraded relay.
#[test]
fn scenarios_that_once_stuck_or_interrupted_a_stream_keep_every_promise() -> TestResult {
    [19610, 910107055, 910145197, 560017684].into_iter().try_for_each(|seed| run_scenario(seed, None, false).map(drop))
}

fn assert_absent(issue: KnownIssue, seed: u64, roaming_timeout: Option<Duration>) -> TestResult {
    let issues = run_scenario(seed, roaming_timeout, false)?.known_issue_counts;
    assert!(!issues.contains_key(&issue), "seed {seed} shows {issue:?}");
    Ok(())
}

#[test]
fn scenarios_that_once_lost_a_stream_among_three_relays_lose_none() -> TestResult {
    let seeds =
        [8100512, 530027708, 530034322, 8301698, 82000332, 530016808, 530010130, 530016754, 530051028, 530073606];
    seeds.into_iter().try_for_each(|seed| assert_absent(KnownIssue::LossAmongThreeRelays, seed, None))
}

/// See `journal/bugs/late-break-report.md`.
#[test]
fn lost_credit_frames_delay_no_break_report() -> TestResult {
    [910080463, 910087951].into_iter().try_for_each(|seed| run_scenario(seed, None, false).map(drop))
}

/// The client's `idle_circuit_timeout` of 2 s expires while a degraded relay holds the last stream's `End`.
#[test]
fn an_idle_session_is_not_removed_while_an_end_is_in_transit() -> TestResult {
    assert_absent(KnownIssue::LossAmongThreeRelays, 910005926, None)
}

#[test]
fn a_seed_replays_exactly() {
    let results: Vec<_> = (0..8).map(run_seed).collect();
    assert_eq!(results, (0..8).map(run_seed).collect::<Vec<_>>());
    assert_ne!(results[0], results[2]);
}

/// The client's only link has a late pong as its last, and then its proxy refuses connections for 94 s.
#[test]
fn an_overload_before_a_proxy_outage_delays_no_dial_after_it() -> TestResult {
    run_scenario(910005815, None, false)?;
    Ok(())
}

/// All three relays refuse the overloaded client's connections for 25 s.
#[test]
fn an_overload_before_a_crash_of_all_relays_delays_no_dial_after_it() -> TestResult {
    run_scenario(910093885, None, false)?;
    Ok(())
}

/// A starting relay refuses the session's first build at an RTT of 700 ms, and four opens wait for the second.
#[test]
fn one_refused_build_on_a_long_path_sheds_no_open() -> TestResult {
    weir_sim::run_seed(920047026).map(drop)
}

#[test]
fn the_checks_find_an_unexplained_interruption_and_excess_credit() -> TestResult {
    for (copy_count, expected) in [(0, "no fault touched"), (1, "CreditBalance")] {
        let (mut simulation, client) = start_simulation(create_topology(3), 1)?;
        simulation.add_stream(StreamPlan::keystrokes(client, 0, millis(50), 100));
        simulation.run_for(seconds(1))?;
        let forged_credit =
            Frame::LinkCredit { limit: 1 << 40, initial_window: 1, account_window: u32::MAX, interactive_reserve: 0 }
                .encode_record();
        let mut replacement = Some(forged_credit.repeat(copy_count));
        simulation.interceptor = Some(create_cell_interceptor(move |_, _, cell| replacement.take().unwrap_or(cell)));
        let failure = simulation.run_until_closed(seconds(30)).expect_err("the simulator was not told of this fault");
        assert!(failure.message.contains(expected), "{failure}");
    }
    Ok(())
}

#[test]
fn an_earlier_address_change_explains_no_other_interruption() -> TestResult {
    for (delay, hop_index) in [(seconds(17), 1), (seconds(29), 0)] {
        let (mut simulation, client) = start_simulation(create_topology(6), 1)?;
        simulation.inject_fault(Fault::ChangeAddress(client))?;
        let handle = simulation.add_stream(StreamPlan::keystrokes(client, 0, millis(100), 500));
        simulation.run_for(delay)?;
        let hosts = [[client].as_slice(), &simulation.get_path(handle).unwrap()].concat();
        for (socket, _) in simulation.find_connections(hosts[hop_index], hosts[hop_index + 1]) {
            simulation.black_hole_connection(socket);
        }
        let failure = simulation.run_until_closed(seconds(30)).expect_err("the simulator was not told of this fault");
        assert!(failure.message.contains("no fault touched"), "{failure}");
    }
    Ok(())
}

#[test]
fn the_checks_find_a_stuck_stream() -> TestResult {
    let (mut simulation, client) = start_simulation(create_topology(3), 1)?;
    simulation.add_stream(StreamPlan::keystrokes(client, 0, millis(50), 100));
    simulation.schedule_fault(seconds(1), Fault::Pause(client));
    let failure = simulation.run_until_closed(seconds(5)).expect_err("the client never wakes");
    assert!(failure.message.contains("stuck"), "{failure}");
    Ok(())
}

mod known_issues {
    use super::*;

    /// The longest wait beyond its deadline that `docs/known-issues.md` states.
    const MAX_EXCESS_SECONDS: f64 = 15.0;

    /// These have a degraded relay, or a long or slow path. See `journal/bugs/failover-119.md`.
    #[test]
    fn few_delays_exceed_the_bounds_of_their_classes() {
        let seeds = [
            530071986, 560000590, 560002092, 560017596, 700040292, 700052862, 700090445, 700136302, 700144730,
            700158766, 700160966, 700176142, 700192602, 540012320, 540013934, 550044060, 550059076, 550061696,
        ];
        let check = |seed| run_scenario(seed, None, false).map(drop);
        for (seed, message) in assert_failure_count(seeds, 1, "for more than 5 s, by ", check) {
            let excess = message.split_once("for more than 5 s, by ").unwrap().1.split_whitespace().next().unwrap();
            // A shorter unit, such as `ms`, leaves a letter that does not parse.
            let is_bounded = excess.trim_end_matches('s').parse().ok().is_none_or(|it: f64| it <= MAX_EXCESS_SECONDS);
            assert!(is_bounded, "seed {seed}: {message}");
        }
    }

    /// See `journal/bugs/redial-loop.md`.
    #[test]
    fn a_connector_neither_repeats_its_dials_nor_keeps_a_reservation() {
        let (check, seeds) = (|seed| run_seed(seed).map(drop), [1000520021241, 1000520035729]);
        assert_failing_seeds(seeds, seeds, "with dials", check);
        assert_failing_seeds([520011483], [520011483], "reserved bytes are (0, 0, 7184)", check);
    }

    /// See `journal/bugs/one-way-shortage.md`.
    #[test]
    fn a_relay_among_three_that_hears_nothing_resets_a_long_path_within_5_seconds() {
        assert_failure_count([930001254, 930013242, 930022962], 3, "interrupted for more than 5 s", |seed| {
            run_seed(seed).map(drop)
        });
    }

    /// The stream resumes 0.1 s late. See `journal/bugs/failover-119.md`.
    #[test]
    fn a_brief_crash_among_three_relays_interrupts_a_short_path_for_at_most_5_seconds() -> TestResult {
        let check = |seed| run_scenario(seed, None, false).map(drop);
        assert_failing_seeds([530030900], [530030900], "interrupted for more than 5 s", check);
        assert_absent(KnownIssue::DelayAmongThreeRelays, 530030900, Some(seconds(5)))
    }

    #[test]
    fn few_scenarios_that_once_failed_have_a_delay_among_three_relays_with_their_own_lease() {
        let check = |seed| assert_absent(KnownIssue::DelayAmongThreeRelays, seed, None);
        let failures = assert_failure_count(FAILED_SEEDS, 6, "shows DelayAmongThreeRelays", check);
        assert!(!failures.is_empty(), "no seed shows the delay; replace the seeds, or remove the known issue");
    }
}
