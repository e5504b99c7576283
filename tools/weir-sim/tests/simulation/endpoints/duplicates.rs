//! No request reaches a service twice. The simulator fails a run in which a service accepts one stream a second time.

use weir_proto::wire::{Outcome, Reason};
use weir_sim::{AccessLink, Direction, Expectation, Fault, Source, StreamPlan};

use super::*;

/// How the connector loses the session while the client is cut off.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum SessionLoss {
    Expiry,
    /// Replayed handshakes then create a session with the same id.
    ExpiryAndReplay,
    Restart,
}

/// Cuts the client off at each 4 ms from the start of its first build until after the service's answer. The client
/// sleeps through the end of its lease, and learns from the connector that the session has ended.
fn run_outages_during_open(loss: SessionLoss) -> TestResult {
    let mut unanswered_count = 0;
    for (cut_ms, changes_address) in (0..120).step_by(4).flat_map(|it| [(it, false), (it, true)]) {
        let mut topology = create_topology(3);
        topology.connector_config.roaming_timeout = Some(seconds(15));
        let raw_host = topology.add_client(0, AccessLink::BROADBAND);
        let (mut simulation, client) = start_simulation(topology, cut_ms)?;
        simulation.expectation = Expectation::Safety;
        let (connector, handshakes) =
            (get_first_host(&simulation, Role::Connector), record_handshakes(&mut simulation));
        let plan = StreamPlan::new(client, 0, Source::Bytes(100), Source::Bytes(2));
        let handle = simulation.add_stream(StreamPlan { is_optimistic: true, ..plan });
        simulation.run_for(millis(cut_ms))?;
        simulation.inject_fault(Fault::Cut(client, Direction::Both))?;
        simulation.schedule_fault(millis(200), Fault::Pause(client));
        if loss == SessionLoss::Restart {
            simulation.schedule_fault(seconds(1), Fault::Crash(connector));
            simulation.schedule_fault(seconds(2), Fault::Recover(connector));
        }
        simulation.run_for(seconds(if loss == SessionLoss::Restart { 4 } else { 20 }))?;
        let stream = simulation.get_stream(handle);
        let is_unanswered = stream.service.as_ref().is_some_and(|end| end.delivered_bytes == 100)
            && stream.client.as_ref().is_some_and(|end| end.opened_at.is_none() && !end.is_closed());
        if is_unanswered {
            assert_eq!(simulation.get_connector(connector).unwrap().count_sessions(), 0, "cut_ms = {cut_ms}");
        }
        if loss == SessionLoss::ExpiryAndReplay {
            let mut peer = RawClient::connect_as_host(&mut simulation, raw_host);
            assert!(handshakes.take().iter().all(|handshake| replay_handshake(&mut simulation, &mut peer, handshake)));
        }
        if changes_address {
            simulation.inject_fault(Fault::ChangeAddress(client))?;
        }
        simulation.inject_fault(Fault::Recover(client))?;
        simulation.run_until_closed(seconds(40))?;
        // A refusal would tell the application that it may send the request again. A relay may still have the answer.
        let outcome = simulation.get_stream(handle).client.as_ref().unwrap().outcome;
        assert!(
            !is_unanswered || matches!(outcome, Some(Outcome::Reset(_) | Outcome::Complete)),
            "{outcome:?} with cut_ms = {cut_ms}"
        );
        unanswered_count += usize::from(is_unanswered && outcome == Some(Outcome::Reset(Reason::StreamUnknown)));
    }
    assert!(unanswered_count > 0, "no client returned with a delivered request that was still unanswered");
    Ok(())
}

#[test]
fn a_request_is_not_repeated_after_its_session_has_expired() -> TestResult {
    run_outages_during_open(SessionLoss::Expiry)
}

#[test]
fn a_request_is_not_repeated_to_a_session_that_a_replayed_handshake_created() -> TestResult {
    run_outages_during_open(SessionLoss::ExpiryAndReplay)
}

#[test]
fn a_request_is_not_repeated_after_a_connector_restart() -> TestResult {
    run_outages_during_open(SessionLoss::Restart)
}
