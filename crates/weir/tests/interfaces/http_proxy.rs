//! Plain requests through the HTTP proxy.

use std::{io::Write, net::Shutdown, thread};

use super::fixture::*;

fn format_request(host: &str, path: &str) -> String {
    format!("GET http://{host}{path} HTTP/1.1\r\nHost: app.weir\r\nProxy-Connection: keep-alive\r\n\r\n")
}

fn format_response(body: &str) -> String {
    format!("HTTP/1.1 200 OK\r\nContent-Length: {}\r\n\r\n{body}", body.len())
}

#[test]
fn pipelined_requests_each_reach_their_own_service() {
    let fixture = Fixture::start(&[]);
    let targets = [("app.weir", "/1"), ("app.weir", "/2"), ("missing.weir", "/"), ("other.weir:81", "/3?a=b")];
    let requests = targets.map(|(host, path)| format_request(host, path)).concat() + CONNECT_REQUEST + "tunnel data";
    let mut application = send_request(fixture.client.http, requests);

    let mut app = fixture.app.accept_connection();
    for path in ["/1", "/2"] {
        assert_eq!(read_head(&mut app), format!("GET {path} HTTP/1.1\r\nHost: app.weir\r\n\r\n"));
        app.write_all(format_response(path).as_bytes()).unwrap();
        assert_eq!(read_response(&mut application), (200, path.into()));
    }
    assert_eq!(read_until_eof(&mut app), b"");
    assert_eq!(read_response(&mut application).0, 404);

    // This response exceeds the socket buffers, so that the CONNECT is parsed while a part of it is unsent.
    let (mut other, body) = (fixture.other.accept_connection(), "x".repeat(16 << 20));
    assert_eq!(read_head(&mut other), "GET /3?a=b HTTP/1.1\r\nHost: other.weir:81\r\n\r\n");
    thread::scope(|scope| {
        scope.spawn(|| other.write_all(format_response(&body).as_bytes()).unwrap());
        assert!(read_response(&mut application) == (200, body.clone()));
    });
    assert!(read_head(&mut application).starts_with("HTTP/1.1 200 Connection established"));
    assert_received(&mut fixture.app.accept_connection(), "tunnel data");
}

#[test]
fn connection_that_the_service_closed_is_replaced() {
    let fixture = Fixture::start(&[]);
    let mut application = send_request(fixture.client.http, "");
    for body in ["first", "second"] {
        application.write_all(format_request("app.weir", "/").as_bytes()).unwrap();
        let mut service = fixture.app.accept_connection();
        read_head(&mut service);
        service.write_all(format_response(body).as_bytes()).unwrap();
        service.shutdown(Shutdown::Write).unwrap();
        assert_eq!(read_response(&mut application), (200, body.into()));
        assert_eq!(read_until_eof(&mut service), b"");
    }
}

#[test]
fn large_bodies_stream_both_ways_after_a_half_close() {
    let (fixture, payload) = (Fixture::start(&[]), create_payload(32 << 20));
    let head = format!("PUT http://app.weir/ HTTP/1.0\r\nContent-Length: {}\r\n\r\n", payload.len());
    let mut application = send_request(fixture.client.http, head);
    let mut service = fixture.app.accept_connection();
    thread::scope(|scope| {
        scope.spawn(|| {
            read_head(&mut service);
            assert_received(&mut service, &payload);
            service.write_all(&[b"HTTP/1.0 200 OK\r\n\r\n", &payload[..]].concat()).unwrap();
            service.shutdown(Shutdown::Write).unwrap();
        });
        application.write_all(&payload).unwrap();
        application.shutdown(Shutdown::Write).unwrap();
        assert!(read_head(&mut application).starts_with("HTTP/1.0 200 "));
        assert!(read_until_eof(&mut application) == payload);
    });
}

#[test]
fn cut_response_is_a_reset_whatever_its_framing() {
    let fixture = Fixture::start(&[]);
    for version in ["1.0", "1.1"] {
        for (framing, has_length) in
            [("\r\n", false), ("Content-Length: 99\r\n\r\n", true), ("Transfer-Encoding: chunked\r\n\r\n63\r\n", true)]
        {
            let mut application = send_request(fixture.client.http, format!("GET http://app/ HTTP/{version}\r\n\r\n"));
            let mut service = fixture.app.accept_connection();
            read_head(&mut service);
            service.write_all(format!("HTTP/1.1 200 OK\r\n{framing}partial").as_bytes()).unwrap();
            read_head(&mut application);
            // Where the framing gives a length, even a clean close cuts the body.
            if has_length {
                drop(service)
            } else {
                reset_connection(service)
            }
            assert!(!read_until_reset(&mut application).ends_with(b"0\r\n\r\n"), "{version} {framing:?}");
        }
    }
}

#[test]
fn cut_upload_is_a_reset_at_the_service() {
    let fixture = Fixture::start(&[]);
    let application = send_request(fixture.client.http, "PUT http://app/ HTTP/1.1\r\nContent-Length: 9\r\n\r\npart");
    let mut service = fixture.app.accept_connection();
    read_head(&mut service);
    assert_received(&mut service, "part");
    reset_connection(application);
    assert_eq!(read_until_reset(&mut service), b"");
}

#[test]
fn upgraded_connection_carries_early_data_half_close_and_reset() {
    let fixture = Fixture::start(&[]);
    let headers = "Connection: Upgrade\r\nUpgrade: websocket\r\n";
    let open_websocket = || {
        let mut application = send_request(fixture.client.http, format!("GET http://app/ HTTP/1.1\r\n{headers}\r\nup"));
        let mut service = fixture.app.accept_connection();
        assert!(read_head(&mut service).contains(headers));
        service.write_all(format!("HTTP/1.1 101 Switching Protocols\r\n{headers}\r\ndown").as_bytes()).unwrap();
        assert_eq!(read_head(&mut application), format!("HTTP/1.1 101 Switching Protocols\r\n{headers}\r\n"));
        assert_received(&mut service, "up");
        assert_received(&mut application, "down");
        (application, service)
    };
    let (mut application, mut service) = open_websocket();
    application.shutdown(Shutdown::Write).unwrap();
    assert_eq!(read_until_eof(&mut service), b"");
    service.write_all(b"last").unwrap();
    drop(service);
    assert_eq!(read_until_eof(&mut application), b"last");

    let (mut application, service) = open_websocket();
    reset_connection(service);
    assert_eq!(read_until_reset(&mut application), b"");
    let (application, mut service) = open_websocket();
    reset_connection(application);
    assert_eq!(read_until_reset(&mut service), b"");
}
