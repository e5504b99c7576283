//! Many streams at once, which the connector finds ready in one round.

use std::{
    io::{Read, Write},
    net::{Shutdown, TcpStream},
};

use super::fixture::*;

/// Fits the accept queue of a `MockServer`.
const STREAM_COUNT: usize = 120;

#[test]
fn burst_of_streams_keeps_its_data_its_endings_and_its_log_lines() {
    for worker_count in [1, 4] {
        let fixture = Fixture::start(&[&format!("--set=connector.workers={worker_count}")]);
        let (connector, payload) = (fixture.network.get_node("connector-0"), create_payload(20_000));
        // After a pause, the connector finds all its sockets ready in one round.
        connector.pause();
        let start_stream = |index: usize| fixture.start_handshake(Interface::Forward, &[index as u8]).0;
        let mut applications: Vec<_> = (0..STREAM_COUNT).map(start_stream).collect();
        connector.resume();
        let mut services: Vec<_> = (0..STREAM_COUNT).map(|_| fixture.app.accept_connection()).collect();
        services.sort_by_cached_key(|mut service: &TcpStream| {
            let mut index = [0];
            service.read_exact(&mut index).map(|()| index).unwrap()
        });

        let get_reply = |index: usize| &payload[index..][..1 + index * 150];
        connector.pause();
        let mut half_closed_services = Vec::new();
        for (index, mut service) in services.into_iter().enumerate() {
            service.write_all(get_reply(index)).unwrap();
            if index % 2 == 0 {
                service.shutdown(Shutdown::Write).unwrap();
                half_closed_services.push((index, service));
            } else {
                reset_connection(service);
            }
        }
        connector.resume();
        for (index, application) in applications.iter_mut().enumerate() {
            if index % 2 == 0 {
                assert!(read_until_eof(application) == get_reply(index), "stream {index}");
                application.write_all(get_reply(index)).and_then(|()| application.shutdown(Shutdown::Write)).unwrap();
            } else {
                // The service's own kernel discards what it had not sent at the reset.
                let received = read_until_reset(application);
                assert!(!received.is_empty() && get_reply(index).starts_with(&received), "stream {index}");
            }
        }
        for (index, mut service) in half_closed_services {
            assert!(read_until_eof(&mut service) == get_reply(index), "stream {index}");
        }
        let expected_counts =
            [("stream_opened", STREAM_COUNT), ("stream_closed", STREAM_COUNT / 2), ("stream_reset", STREAM_COUNT / 2)];
        for (event, count) in expected_counts {
            assert_eq!(connector.wait_for_events(event, count).len(), count, "{event}");
        }
    }
}
