//! The default lease holds the streams of an endpoint that is absent, and people can see that it does.

use std::time::{Duration, SystemTime};

use crate::{breaks::*, relay_failure::BUSY, scenario::*, support::*};

const DEFAULT_LEASE: Duration = Duration::from_secs(15 * 60);

#[test]
fn a_restarted_client_ends_the_sessions_of_its_killed_predecessor() {
    run_scenario("", |mut scenario| {
        scenario.add_access_link(0, create_link_config(10.0, 20));
        let load = scenario.start_load(0, BUSY.0);
        scenario.wait_for_confirmed_streams(0, BUSY.1);
        scenario.get_client(0).kill();
        let connector = scenario.get_node("connector-0");
        wait_until("the streams are parked", || {
            connector.read_metric("weir_connector_parked_streams") == BUSY.1 as f64
        });
        assert_no_event(connector, RESET);
        load.finish();

        let restarted_at = SystemTime::now();
        scenario.restart_node("client-0");
        for Break { outcome, .. } in wait_for_breaks(scenario.get_node("connector-0"), BUSY.1).into_values() {
            assert_eq!((&*outcome.event, outcome.reason.as_deref()), (RESET, Some("client_restarted")));
        }
        let delay = assert_application_resets(&scenario.collect_history().0, BUSY.1, restarted_at);
        assert!(delay <= FAILURE_TIMEOUT, "reset {delay:?} after the restart");
    });
}

#[test]
fn streams_survive_an_outage_of_the_site_and_the_status_shows_their_lease() {
    run_scenario("", |mut scenario| {
        scenario.add_access_link(0, create_link_config(10.0, 20));
        let load = scenario.start_load(0, BUSY.0);
        scenario.wait_for_confirmed_streams(0, BUSY.1);
        let (client, connector) = (scenario.get_client(0), scenario.get_node("connector-0"));
        let outage = scenario.lab.add_partition(select_process(connector), scenario.select_relay_ports()).unwrap();
        let failed_at = SystemTime::now();
        for event in client.wait_for_events(INTERRUPTED, BUSY.1) {
            let lease = Duration::from_millis(event["lease_remaining_ms"].as_u64().unwrap());
            assert!((DEFAULT_LEASE - 2 * FAILURE_TIMEOUT..=DEFAULT_LEASE).contains(&lease), "{event}");
        }
        wait_until("twice the failure timeout has passed at every stream", || {
            let status = scenario.clients[0].get_status();
            let streams = status["streams"].as_array().unwrap();
            assert_eq!(streams.len(), BUSY.1, "{status}");
            let limit_ms = (DEFAULT_LEASE - 2 * FAILURE_TIMEOUT).as_millis() as u64;
            streams.iter().all(|it| it["reason"].is_string() && it["lease_remaining_ms"].as_u64().unwrap() < limit_ms)
        });
        let text = read_output(&mut scenario.clients[0].create_command(&["status"]));
        assert!(text.contains("5 of 5 streams interrupted; the first lease ends in 14m"), "{text}");

        scenario.lab.remove_black_hole(outage);
        let breaks = assert_reported_breaks(client, connector, BUSY.1, RESUMED);
        assert_timely_interruptions("outage of the site", &breaks, failed_at);
        load.assert_success();
        assert_eq!(scenario.assert_valid_history().reset_stream_count, 0);
    });
}
