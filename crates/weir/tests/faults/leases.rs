//! The default lease holds the streams of an endpoint that is absent, and people can see that it does.

use std::{
    thread,
    time::{Duration, SystemTime},
};

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use weir_endpoint::ClientOptions;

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

/// See `journal/bugs/lease-no-error.md`.
#[test]
fn the_library_reports_an_outage_while_the_lease_keeps_its_stream_usable() {
    run_scenario("--service echo=127.0.0.1:7001", |scenario| {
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
            let connector = scenario.get_node("connector-0");
            connector.pause();
            let event = events.recv().await.unwrap();
            assert_eq!((&*event.event, event.confirmed_offset), (INTERRUPTED, 1000));
            let mut reports = stream.watch_reports();
            reports.wait_for(|it| it.as_ref().is_some_and(|it| it.kind.event_name() == INTERRUPTED)).await.unwrap();

            stream.write_all(&[8; 500]).await.unwrap();
            connector.resume();
            let mut echo = [0; 500];
            stream.read_exact(&mut echo).await.unwrap();
            assert_eq!((echo, &*events.recv().await.unwrap().event), ([8; 500], RESUMED));
        };
        let runtime = tokio::runtime::Runtime::new().unwrap();
        runtime.block_on(async { tokio::time::timeout(TIMEOUT, test).await }).unwrap();
    });
}
