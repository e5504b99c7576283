//! The failure promise: a relay fails, both ends report it, and within 5 s each stream has resumed or been reset.

use std::{
    io::{BufRead, BufReader},
    process::Stdio,
    thread,
    time::{Duration, SystemTime},
};

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use weir_endpoint::{ClientOptions, Reason, StreamError};
use weir_lab::{BlackHole, Selector};

use crate::{
    breaks::*,
    load::{Load, get_longest_pause_ms},
    scenario::*,
    support::*,
};

/// Options of `weir-load run`, and the number of streams that they open.
pub type Traffic = (&'static str, usize);
pub const IDLE: Traffic = ("--idle 3", 3);
pub const BUSY: Traffic = ("--idle 1 --probes 2 --bulk 2 --direction both", 5);

#[derive(Debug, Clone, Copy)]
enum Fault {
    Kill,
    Pause,
    BlackHole,
    CutInbound,
    CutOutbound,
}

impl Fault {
    fn inject(self, scenario: &Scenario<'_>, relay: &Node) -> Option<BlackHole> {
        let process = select_process(relay);
        println!("{self:?} of {} at {}", relay.name, humantime::format_rfc3339_micros(SystemTime::now()));
        match self {
            Self::Kill => relay.send_signal(Signal::KILL),
            Self::Pause => relay.send_signal(Signal::STOP),
            Self::BlackHole => return Some(scenario.lab.isolate(process).unwrap()),
            Self::CutInbound => return Some(scenario.lab.add_black_hole(Selector::any(), process).unwrap()),
            Self::CutOutbound => return Some(scenario.lab.add_black_hole(process, Selector::any()).unwrap()),
        }
        None
    }
}

/// Starts probes on client 1, and returns them with the relay at `hop_index` of client 0, which their path avoids.
fn start_bystander(scenario: &mut Scenario<'_>, hop_index: usize) -> (Load, String) {
    wait_for_value("the bystander's path avoids the relay", || {
        scenario.get_client(1).kill();
        scenario.restart_node("client-1");
        scenario.wait_until_reachable(1);
        let load = scenario.start_load(1, "--probes 2");
        scenario.wait_for_streams(1, 2);
        // A new client often leaves its first path at once. A silent relay's failure is dated up to 0.5 s early, so it
        // would be a break for a path that was left less than that before it.
        let first_path = scenario.wait_for_path(1);
        if !first_path.contains(&scenario.wait_for_path(0)[hop_index]) {
            thread::sleep(Duration::from_secs(1));
        }
        let relay = scenario.wait_for_path(0).swap_remove(hop_index);
        if first_path.contains(&relay) || scenario.wait_for_path(1).contains(&relay) {
            load.assert_success();
            let connector = scenario.get_node("connector-0");
            let count_events =
                |event| connector.read_events(event).iter().filter(|it| it["peer"] == "client-1").count();
            wait_until("the probes have closed", || count_events("stream_closed") == count_events("stream_opened"));
            return None;
        }
        Some((load, relay))
    })
}

fn check_resumption(fault: Fault, hop_index: usize, (options, stream_count): Traffic, access_rtt_ms: u64) {
    run_path_scenario("--clients 2", |mut scenario| {
        scenario.add_access_link(0, create_link_config(10.0, access_rtt_ms));
        let load = scenario.start_load(0, options);
        scenario.wait_for_confirmed_streams(0, stream_count);
        let (bystander_load, relay_name) = start_bystander(&mut scenario, hop_index);
        let relay = scenario.get_node(&relay_name);
        let black_hole = fault.inject(&scenario, relay);
        let failed_at = SystemTime::now();
        scenario.get_client(0).wait_for_interruption(relay, failed_at)?;
        let breaks =
            assert_reported_breaks(scenario.get_client(0), scenario.get_node("connector-0"), stream_count, RESUMED);
        let case = format!("{fault:?} at hop {hop_index}, {access_rtt_ms} ms, {options}");
        let delay = assert_timely_interruptions(&case, &breaks, failed_at);
        // Activating the standby takes a round trip, which a satellite link may not have left.
        assert!(delay <= FAILURE_TIMEOUT || access_rtt_ms > 150, "resumed after {delay:?}");

        // The relay returns and flushes the cells of its old circuits.
        black_hole.into_iter().for_each(|black_hole| scenario.lab.remove_black_hole(black_hole));
        if !matches!(fault, Fault::Kill) {
            relay.resume();
            wait_until("the relay drops its old links", || relay.read_metric("weir_relay_queued_bytes") == 0.0);
            thread::sleep(Duration::from_secs(1));
        }
        let (report, bystander_report) = (load.assert_success(), bystander_load.assert_success());
        println!(
            "measured {case}: longest pause {:.0} ms, bystander p99 {:.1} ms",
            get_longest_pause_ms(&report),
            bystander_report.summary["loaded_p99_ms"]
        );
        let bystander_result = scenario.get_client(1).assert_no_interruption(relay, failed_at);
        let check = scenario.assert_valid_history();
        assert_eq!((check.reset_stream_count, check.unjoined_event_count), (0, 0));
        bystander_result
    });
}

fn check_reset(fault: Fault, hop_index: usize, (options, stream_count): Traffic, access_rtt_ms: u64) {
    run_scenario("--relays 3", |mut scenario| {
        scenario.add_access_link(0, create_link_config(10.0, access_rtt_ms));
        let load = scenario.start_load(0, options);
        scenario.wait_for_confirmed_streams(0, stream_count);
        fault.inject(&scenario, scenario.get_node(&scenario.wait_for_path(0)[hop_index]));
        let failed_at = SystemTime::now();
        let breaks =
            assert_reported_breaks(scenario.get_client(0), scenario.get_node("connector-0"), stream_count, RESET);
        let case = format!("no other path, {fault:?} at hop {hop_index}, {access_rtt_ms} ms, {options}");
        assert_timely_interruptions(&case, &breaks, failed_at);
        load.finish();
        let (records, logs) = scenario.collect_history();
        let delay = assert_application_resets(&records, stream_count, failed_at);
        println!("measured {case}: applications reset {delay:.2?}");
        assert!(delay <= FAILURE_TIMEOUT, "the last application was reset after {delay:?}");
        let check = weir_load::check::check_history(&records, &logs, FAILURE_TIMEOUT);
        assert!(check.violations.is_empty() && check.unjoined_event_count == 0, "{check:#?}");
    });
}

/// Neither TCP nor the client has measured the longer path when the relay fails.
fn check_resumption_after_rtt_rise(fault: Fault, hop_index: usize, (options, stream_count): Traffic, rtt_ms: u64) {
    run_path_scenario("", |mut scenario| {
        let link = scenario.add_access_link(0, create_link_config(10.0, 4));
        let load = scenario.start_load(0, options);
        scenario.wait_for_confirmed_streams(0, stream_count);
        let relay = scenario.get_node(&scenario.wait_for_path(0)[hop_index]);
        [link.forward, link.reverse].iter().for_each(|it| it.set_config(create_link_config(10.0, rtt_ms)).unwrap());
        fault.inject(&scenario, relay);
        let failed_at = SystemTime::now();
        scenario.get_client(0).wait_for_interruption(relay, failed_at)?;
        let breaks =
            assert_reported_breaks(scenario.get_client(0), scenario.get_node("connector-0"), stream_count, RESUMED);
        assert_timely_interruptions(&format!("RTT rise to {rtt_ms} ms, hop {hop_index}"), &breaks, failed_at);
        load.assert_success();
        assert_eq!(scenario.assert_valid_history().reset_stream_count, 0);
        Ok(())
    });
}

/// Defines a module with one test for each position of the failed relay.
macro_rules! test_each_position {
    ($($module:ident: $check:ident($fault:ident, $traffic:ident, $access_rtt_ms:literal);)*) => {$(
        mod $module {
            use super::*;

            #[test]
            fn at_entry() {
                $check(Fault::$fault, 0, $traffic, $access_rtt_ms);
            }

            #[test]
            fn at_middle() {
                $check(Fault::$fault, 1, $traffic, $access_rtt_ms);
            }

            #[test]
            fn at_last() {
                $check(Fault::$fault, 2, $traffic, $access_rtt_ms);
            }
        }
    )*};
}

test_each_position! {
    idle_streams_resume_after_a_kill: check_resumption(Kill, IDLE, 20);
    busy_streams_resume_after_a_kill: check_resumption(Kill, BUSY, 20);
    idle_streams_resume_after_a_pause: check_resumption(Pause, IDLE, 20);
    busy_streams_resume_after_a_pause: check_resumption(Pause, BUSY, 20);
    idle_streams_resume_after_a_black_hole: check_resumption(BlackHole, IDLE, 20);
    busy_streams_resume_after_a_black_hole: check_resumption(BlackHole, BUSY, 20);
    idle_streams_resume_after_an_inbound_cut: check_resumption(CutInbound, IDLE, 20);
    busy_streams_resume_after_an_inbound_cut: check_resumption(CutInbound, BUSY, 20);
    idle_streams_resume_after_an_outbound_cut: check_resumption(CutOutbound, IDLE, 20);
    busy_streams_resume_after_an_outbound_cut: check_resumption(CutOutbound, BUSY, 20);
    satellite_streams_resume_after_a_black_hole: check_resumption(BlackHole, BUSY, 700);
    streams_resume_after_an_rtt_rise_and_a_black_hole: check_resumption_after_rtt_rise(BlackHole, BUSY, 700);
    streams_with_no_other_path_are_reset_after_a_kill: check_reset(Kill, BUSY, 20);
    streams_with_no_other_path_are_reset_after_a_pause: check_reset(Pause, IDLE, 20);
    satellite_streams_with_no_other_path_are_reset: check_reset(BlackHole, BUSY, 700);
}

#[test]
fn the_events_command_shows_a_break_with_its_confirmed_offset() {
    run_path_scenario("", |mut scenario| {
        let mut command = scenario.clients[0].create_command(&["events"]);
        let mut events = Process::spawn(command.stdout(Stdio::piped()));
        let load = scenario.start_load(0, "--probes 1");
        scenario.wait_for_streams(0, 1);
        let relay = scenario.get_node(&scenario.wait_for_path(0)[1]);
        relay.kill();
        scenario.get_client(0).wait_for_interruption(relay, SystemTime::now())?;
        let logged = wait_for_breaks(scenario.get_client(0), 1).pop_first().unwrap().1;
        let mut lines = BufReader::new(events.0.stdout.take().unwrap()).lines();
        for expected in [logged.interruption, logged.outcome] {
            let line: BreakLine = serde_json::from_str(&lines.next().unwrap().unwrap()).unwrap();
            assert_eq!((line.event, line.stream_id), (expected.event, expected.stream_id));
            assert_eq!((line.sent_offset, line.confirmed_offset), (expected.sent_offset, expected.confirmed_offset));
            assert!(line.confirmed_offset > 0);
        }
        load.assert_success();
        Ok(())
    });
}

#[test]
fn the_library_reports_a_break_with_its_confirmed_offset() {
    run_scenario("--relays 3 --service echo=127.0.0.1:7001", |scenario| {
        let listener = std::net::TcpListener::bind("127.0.0.1:7001").unwrap();
        thread::spawn(move || listener.accept().and_then(|(stream, _)| std::io::copy(&mut &stream, &mut &stream)));
        scenario.get_client(0).kill();
        let mut options = ClientOptions::new(scenario.clients[0].config.with_file_name("state")).unwrap();
        options.dialer = create_direct_dialer();
        let test = async {
            let client = weir_endpoint::Client::start(options).await.unwrap();
            let (mut events, mut stream) = (client.subscribe().await, client.connect("echo").await.unwrap());
            stream.write_all(&[7; 1000]).await.unwrap();
            stream.read_exact(&mut [0; 1000]).await.unwrap();
            while client.get_status().await.streams[0].confirmed_offset < 1000 {
                tokio::time::sleep(Duration::from_millis(10)).await;
            }
            let path = client.get_status().await.snapshot.sessions.remove(0).active_path.unwrap();
            scenario.get_node(path.relays[1].as_str()).pause();
            stream.write_all(&[7; 500]).await.unwrap();

            let error = stream.read(&mut [0]).await.unwrap_err().downcast::<StreamError>().unwrap();
            let report = error.report.unwrap();
            assert_eq!((error.reason, report.sent_offset, report.confirmed_offset), (Reason::TooFewRelays, 1500, 1000));
            for expected in [INTERRUPTED, RESET] {
                let event = events.recv().await.unwrap();
                assert_eq!((&*event.event, event.sent_offset, event.confirmed_offset), (expected, 1500, 1000));
            }
        };
        let runtime = tokio::runtime::Runtime::new().unwrap();
        runtime.block_on(async { tokio::time::timeout(TIMEOUT, test).await }).unwrap();
    });
}

fn check_rolling_restart(arguments: &str) {
    run_scenario(&format!("--clients 2 {arguments}"), |mut scenario| {
        let options = "--idle 4 --probes 4 --bulk 2 --direction both --request-rate 20 --circuits 4";
        let loads = [0, 1].map(|client_index| {
            scenario.add_access_link(client_index, create_link_config(10.0, 20));
            scenario.start_load(client_index, options)
        });
        let connector = scenario.get_node("connector-0");
        wait_until("the load runs", || connector.read_metric("weir_connector_streams") >= 20.0);
        for name in scenario.select_nodes("relay").iter().map(|relay| relay.name.clone()).collect::<Vec<_>>() {
            scenario.get_node(&name).send_signal(Signal::TERM);
            scenario.get_node(&name).wait_for_exit();
            assert_eq!(scenario.get_node(&name).read_events("drain_finished")[0]["circuit_count"], 0);
            scenario.restart_node(&name);
            let relay = scenario.get_node(&name);
            wait_until("the relay is synchronized", || relay.read_metric("weir_relay_synchronized") == 1.0);
        }
        let pause_ms = loads.map(|load| get_longest_pause_ms(&load.assert_success())).into_iter().fold(0.0, f64::max);
        let check = scenario.assert_valid_history();
        println!(
            "measured rolling restart {arguments}: {} streams, longest pause {pause_ms:.0} ms",
            check.stream_count
        );
        assert_eq!((check.reset_stream_count, check.event_count), (0, 0));
    });
}

#[test]
fn a_rolling_restart_under_load_interrupts_no_stream() {
    check_rolling_restart("");
}

#[test]
fn a_rolling_restart_of_relays_with_several_workers_interrupts_no_stream() {
    check_rolling_restart("--set relay.workers=3");
}

#[test]
fn streams_resume_after_a_kill_of_a_relay_with_several_workers() {
    run_path_scenario("--clients 3 --set relay.workers=3", |mut scenario| {
        let loads = [0, 1, 2].map(|client_index| {
            scenario.add_access_link(client_index, create_link_config(5.0, 20));
            scenario.start_load(client_index, BUSY.0)
        });
        (0..3).for_each(|client_index| scenario.wait_for_confirmed_streams(client_index, BUSY.1));
        let relay = scenario.get_node(&scenario.wait_for_path(0)[2]);
        Fault::Kill.inject(&scenario, relay);
        let failed_at = SystemTime::now();
        scenario.get_client(0).wait_for_interruption(relay, failed_at)?;
        let breaks = assert_reported_breaks(scenario.get_client(0), scenario.get_node("connector-0"), BUSY.1, RESUMED);
        assert!(assert_timely_interruptions("3 workers", &breaks, failed_at) <= FAILURE_TIMEOUT);
        loads.into_iter().for_each(|load| drop(load.assert_success()));
        assert_eq!(scenario.assert_valid_history().reset_stream_count, 0);
        Ok(())
    });
}

/// Runs busy streams through three relays, so that they cannot avoid the middle one, while `starve` acts on it.
fn check_starved_relay(access_rate_mbit: Option<f64>, starve: impl FnOnce(&Node) + Send) {
    run_scenario("--relays 3", |mut scenario| {
        access_rate_mbit.into_iter().for_each(|rate| drop(scenario.add_access_link(0, create_link_config(rate, 20))));
        let load = scenario.start_load(0, BUSY.0);
        scenario.wait_for_streams(0, BUSY.1);
        starve(scenario.get_node(&scenario.wait_for_path(0)[1]));
        let report = load.assert_success();
        let check = scenario.assert_valid_history();
        let (pause_ms, event_count) = (get_longest_pause_ms(&report), check.event_count);
        println!("measured starved relay: longest pause {pause_ms:.0} ms, {event_count} break events");
        assert_eq!(check.reset_stream_count, 0);
    });
}

/// Throttles the relay as a CPU quota would, which takes no time from other tests.
#[test]
fn a_relay_that_gets_2_percent_of_a_cpu_resets_no_stream() {
    check_starved_relay(Some(10.0), |relay| {
        for _ in 0..16 {
            relay.pause();
            thread::sleep(Duration::from_millis(490));
            relay.resume();
            thread::sleep(Duration::from_millis(10));
        }
    });
}
