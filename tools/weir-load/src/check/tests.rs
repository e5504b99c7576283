use std::net::SocketAddr;

use serde_json::json;

use super::ViolationKind::*;
use super::*;
use crate::history::DirectionRecord;

/// One stream that is interrupted at second 10, resumed at 11, interrupted at 30 and reset at 32.
struct Scenario {
    /// The generator's record, then the service's.
    records: Vec<StreamRecord>,
    /// The client's log, then the connector's.
    logs: Vec<NodeLog>,
}

fn create_time(second: i64) -> Timestamp {
    Timestamp::from_second(second).unwrap()
}

impl Scenario {
    fn new() -> Self {
        let create_address = |port| Some(SocketAddr::from(([127, 0, 0, 1], port)));
        let create_record = |side, port: u16, sent_bytes, received_bytes| StreamRecord {
            side,
            id: Some(1),
            stream_id: None,
            local_address: create_address(port),
            peer_address: create_address(port + 1),
            opened_at: create_time(0),
            closed_at: create_time(32),
            sent: DirectionRecord { bytes: sent_bytes, is_complete: false, ending: Ending::Open },
            received: DirectionRecord { bytes: received_bytes, is_complete: false, ending: Ending::Reset },
            is_stalled: false,
        };
        let create_log = |name: &str, record: &StreamRecord, confirmed_offset| {
            let steps = [
                (BreakKind::Interrupted, 10),
                (BreakKind::Resumed, 11),
                (BreakKind::Interrupted, 30),
                (BreakKind::Reset, 32),
            ];
            let events = steps.map(|(event, second)| BreakEvent {
                event,
                timestamp: create_time(second),
                stream_id: json!("ab"),
                detail: None,
                confirmed_offset,
                local_address: record.peer_address,
                peer_address: record.local_address,
                record_key: None,
            });
            NodeLog { name: name.into(), is_in_process: false, events: events.into() }
        };
        let records =
            vec![create_record(Side::Generator, 1000, 500, 7000), create_record(Side::Service, 2000, 9000, 400)];
        Self { logs: vec![create_log("client", &records[0], 400), create_log("connector", &records[1], 7000)], records }
    }

    fn check(&self) -> CheckReport {
        check_history(&self.records, &self.logs, Duration::from_secs(5))
    }
}

fn find_violations(plant_fault: impl FnOnce(&mut Scenario)) -> Vec<ViolationKind> {
    let mut scenario = Scenario::new();
    plant_fault(&mut scenario);
    scenario.check().violations.iter().map(|violation| violation.kind).collect()
}

#[test]
fn a_connectors_event_belongs_to_its_stream_after_the_port_was_reused() {
    let reuse_port = |scenario: &mut Scenario| {
        scenario.records[1].closed_at = create_time(5);
        let mut later = scenario.records.clone();
        for record in &mut later {
            (record.id, record.opened_at, record.closed_at) = (Some(2), create_time(6), create_time(40));
            let direction = DirectionRecord { bytes: 200, is_complete: true, ending: Ending::Eof };
            (record.sent, record.received) = (direction, direction);
        }
        later[0].local_address = None;
        scenario.records.extend(later);
    };
    assert!(!find_violations(reuse_port).contains(&FalseConfirmedOffset));
    let violations = find_violations(|scenario| {
        reuse_port(scenario);
        scenario.logs[1].events[2].confirmed_offset = 7001;
    });
    assert!(violations.contains(&FalseConfirmedOffset));
}

#[test]
fn correctly_reported_break_passes() {
    let report = Scenario::new().check();
    assert!(report.violations.is_empty(), "{report:?}");
    assert_eq!((report.stream_count, report.reset_stream_count), (1, 1));
    assert_eq!((report.event_count, report.unjoined_event_count), (8, 0));
}

#[test]
fn faults_at_either_end_are_flagged() {
    for end in 0..2 {
        assert_eq!(find_violations(|scenario| scenario.records[end].received.ending = Ending::Mismatch), [WrongBytes]);
        assert_eq!(find_violations(|scenario| scenario.records[end].received.bytes = 9001), [WrongBytes]);
        assert_eq!(find_violations(|scenario| scenario.records[end].received.ending = Ending::Eof), [TruncatedEof]);
        assert_eq!(
            find_violations(|scenario| scenario.logs[end].events[3].confirmed_offset += 1),
            [FalseConfirmedOffset]
        );
        assert_eq!(find_violations(|scenario| scenario.logs[end].events.truncate(3)), [UnresolvedInterruption]);
        assert_eq!(find_violations(|scenario| scenario.logs[end].events.truncate(2)), [OneSidedInterruption]);
        assert_eq!(find_violations(|scenario| _ = scenario.logs[end].events.drain(..2)), [OneSidedInterruption]);
    }
}

#[test]
fn killed_connector_is_excused_only_by_a_timely_reset_at_the_service() {
    for (killed_second, closed_second, expected_count) in [(30, 30, 0), (30, 36, 1), (20, 20, 1)] {
        let mut scenario = Scenario::new();
        scenario.logs[1].events.truncate(2);
        scenario.records[1].closed_at = create_time(closed_second);
        let mut report = scenario.check();
        report.excuse_killed_connector(&scenario.records, create_time(killed_second), Duration::from_secs(5));
        assert_eq!(report.violations.len(), expected_count, "{report:?}");
    }
}

#[test]
fn interrupted_open_needs_no_far_report_only_if_it_is_refused() {
    for (outcome, expected) in [(BreakKind::Refused, &[][..]), (BreakKind::Reset, &[OneSidedInterruption])] {
        let violations = find_violations(|scenario| {
            scenario.records.clear();
            scenario.logs.truncate(1);
            scenario.logs[0].events.truncate(2);
            scenario.logs[0].events[1].event = outcome;
        });
        assert_eq!(violations, expected);
    }
}

#[test]
fn resumed_open_needs_no_far_report_only_in_a_generator_without_a_record_and_confirmed_bytes() {
    let cases = [(false, true, 0, 0), (true, true, 0, 1), (false, false, 0, 1), (false, true, 1, 1)];
    for (has_record, is_in_process, confirmed_offset, expected_count) in cases {
        let violations = find_violations(|scenario| {
            scenario.records.retain(|_| has_record);
            scenario.records.iter_mut().for_each(|record| record.received.ending = Ending::Open);
            scenario.logs.truncate(1);
            scenario.logs[0].events.truncate(2);
            scenario.logs[0].is_in_process = is_in_process;
            for event in &mut scenario.logs[0].events {
                event.confirmed_offset = confirmed_offset;
                event.local_address = None;
                event.record_key = has_record.then_some((1, Side::Generator));
            }
        });
        assert_eq!(violations, vec![OneSidedInterruption; expected_count]);
    }
}

#[test]
fn only_a_withdrawn_open_may_be_reported_late_by_the_far_node() {
    let cases = [(true, false, 0, 0), (false, false, 0, 2), (true, false, 1, 2), (true, true, 0, 2)];
    for (is_withdrawn, has_records, confirmed_offset, expected_count) in cases {
        let violations = find_violations(|scenario| {
            scenario.records.retain(|_| has_records);
            scenario.logs[0].events.truncate(2);
            scenario.logs[1].events.drain(..2);
            scenario.logs[1].events[1].detail = is_withdrawn.then(|| Reason::OpenWithdrawn.to_string().into());
            let events = scenario.logs.iter_mut().flat_map(|log| &mut log.events);
            events.for_each(|event| event.confirmed_offset = confirmed_offset);
        });
        assert_eq!(violations, vec![OneSidedInterruption; expected_count]);
    }
}

#[test]
fn open_that_races_a_connectors_death_needs_no_far_report() {
    for (killed_second, confirmed_offset, expected_count) in [(30, 0, 0), (20, 0, 1), (30, 1, 1)] {
        let mut scenario = Scenario::new();
        scenario.records.clear();
        scenario.logs[0].events.drain(..2);
        scenario.logs[0].events.iter_mut().for_each(|event| event.confirmed_offset = confirmed_offset);
        scenario.logs.truncate(1);
        let mut report = scenario.check();
        report.excuse_killed_connector(&scenario.records, create_time(killed_second), Duration::from_secs(5));
        assert_eq!(report.violations.len(), expected_count, "{report:?}");
    }
}

#[test]
fn second_service_connection_is_flagged() {
    let violations = find_violations(|scenario| {
        scenario.records.push(StreamRecord { peer_address: None, ..scenario.records[1].clone() });
    });
    assert_eq!(violations, [DuplicateConnection]);
}

#[test]
fn connection_without_header_is_flagged_unless_empty() {
    for (bytes, ending, expected) in
        [(0, Ending::Eof, &[][..]), (9, Ending::Eof, &[TruncatedEof]), (0, Ending::Mismatch, &[WrongBytes])]
    {
        let violations = find_violations(|scenario| {
            let received = DirectionRecord { bytes, is_complete: false, ending };
            scenario.records.push(StreamRecord {
                id: None,
                peer_address: None,
                received,
                ..scenario.records[1].clone()
            });
        });
        assert_eq!(violations, expected);
    }
}

#[test]
fn reset_that_the_far_application_never_saw_is_flagged() {
    for (closed_second, is_stalled, expected) in [(38, false, &[OneSidedReset][..]), (36, false, &[]), (38, true, &[])]
    {
        let violations = find_violations(|scenario| {
            let service = &mut scenario.records[1];
            (service.received.ending, service.closed_at, service.is_stalled) =
                (Ending::Open, create_time(closed_second), is_stalled);
        });
        assert_eq!(violations, expected);
    }
}

#[test]
fn break_in_no_log_is_flagged_only_if_logs_are_given() {
    assert_eq!(
        find_violations(|scenario| scenario.logs.iter_mut().for_each(|log| log.events.clear())),
        [UnloggedBreak]
    );
    assert_eq!(find_violations(|scenario| scenario.logs.clear()), []);
}

#[test]
fn missing_service_record_is_flagged() {
    let mut violations = find_violations(|scenario| scenario.records.truncate(1));
    violations.dedup();
    assert_eq!(violations, [FalseConfirmedOffset, MissingRecord]);
}

#[test]
fn reused_port_joins_by_time_and_a_tie_joins_nothing() {
    for (opened_second, expected_unjoined_count) in [(40, 0), (0, 4)] {
        let mut scenario = Scenario::new();
        let (sent, received) = Default::default();
        let (opened_at, closed_at) = (create_time(opened_second), create_time(50));
        scenario.records.push(StreamRecord {
            id: Some(2),
            opened_at,
            closed_at,
            sent,
            received,
            ..scenario.records[0].clone()
        });
        let report = scenario.check();
        assert_eq!((report.violations.len(), report.unjoined_event_count), (0, expected_unjoined_count));
    }
}

#[test]
fn node_log_skips_other_lines_and_rejects_incomplete_events() {
    let file = tempfile::NamedTempFile::new().unwrap();
    let mut event = json!({"timestamp": "1970-01-01T00:00:10.000000Z", "event": "stream_reset", "stream_id": 7,
        "service": "ssh", "confirmed_offset": 3, "local_address": "127.0.0.1:1", "peer_address": null});
    let refusal = json!({"timestamp": "1970-01-01T00:00:09Z", "event": "stream_refused", "reason": "overloaded"});
    std::fs::write(&file, format!("plain text\n{{\"event\": \"link_up\"}}\n{refusal}\n{event}\n")).unwrap();
    let events = NodeLog::load(file.path()).unwrap().events;
    assert_eq!((events.len(), events[0].event, events[0].timestamp), (1, BreakKind::Reset, create_time(10)));

    event.as_object_mut().unwrap().remove("confirmed_offset");
    std::fs::write(&file, format!("\n{event}\n")).unwrap();
    assert!(NodeLog::load(file.path()).unwrap_err().to_string().ends_with(":2"));
}
