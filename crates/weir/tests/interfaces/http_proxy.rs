//! Plain requests through the HTTP proxy.

use std::{
    io::{BufRead, BufReader, Read, Write},
    net::{Shutdown, TcpStream},
    thread,
};

use super::fixture::*;
use crate::support::*;

fn format_request(host: &str, path: &str) -> String {
    format!("GET http://{host}{path} HTTP/1.1\r\nHost: app.weir\r\nProxy-Connection: keep-alive\r\n\r\n")
}

fn format_response(body: &str) -> String {
    format!("HTTP/1.1 200 OK\r\nContent-Length: {}\r\n\r\n{body}", body.len())
}

#[test]
fn pipelined_requests_each_reach_their_own_service() {
    let fixture = Fixture::start(&[]);
    let targets = [("app.weir", "/1"), ("app.weir", "/2"), ("missing.weir", "/"), ("other.weir:80", "/3?a=b")];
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
    assert_eq!(read_head(&mut other), "GET /3?a=b HTTP/1.1\r\nHost: other.weir:80\r\n\r\n");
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
            let body = String::from_utf8(read_until_reset(&mut application)).unwrap();
            assert!(body.contains("partial") && !body.ends_with("0\r\n\r\n"), "{version} {framing:?}");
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
fn request_that_the_service_has_received_is_never_answered_as_refused() {
    let fixture = Fixture::start(&[]);
    let send_payment = |application: &mut TcpStream| {
        application.write_all(b"POST http://app/ HTTP/1.1\r\nContent-Length: 3\r\n\r\npay").unwrap();
    };
    let receive_payment = |service: &mut TcpStream| (read_head(service), assert_received(service, "pay"));
    let mut exchanges = [false, true].map(|is_reused| {
        let mut application = send_request(fixture.client.http, "");
        send_payment(&mut application);
        let mut service = fixture.app.accept_connection();
        receive_payment(&mut service);
        if is_reused {
            service.write_all(format_response("").as_bytes()).unwrap();
            read_response(&mut application);
            send_payment(&mut application);
            receive_payment(&mut service);
        }
        (application, service)
    });
    fixture.remove_client_groups();
    for (application, _) in &mut exchanges {
        // After a reset of a reused connection, a browser would send the request again.
        let head = read_head(application).to_lowercase();
        assert!(head.starts_with("http/1.1 502 ") && !head.contains("weir-reason"), "{head}");
    }
}

#[test]
fn response_to_an_unfinished_upload_arrives_whole_although_the_service_resets() {
    let (fixture, body) = (Fixture::start(&[]), "x".repeat(20_000));
    for _ in 0..100 {
        let head = "PUT http://app/ HTTP/1.1\r\nContent-Length: 1000000000000\r\n\r\n";
        let mut application = send_request(fixture.client.http, head);
        let (mut service, mut uploader) = (fixture.app.accept_connection(), application.try_clone().unwrap());
        service.set_nodelay(true).unwrap();
        thread::scope(|scope| {
            scope.spawn(|| while uploader.write_all(&[0; 16 << 10]).is_ok() {});
            service.read_exact(&mut [0; 64 << 10]).unwrap();
            service.write_all(format_response(&body).as_bytes()).unwrap();
            reset_connection(service);
            assert!(read_response(&mut application) == (200, body.clone()));
            _ = application.shutdown(Shutdown::Write);
        });
    }
}

#[test]
fn response_may_be_as_irregular_as_browsers_allow() {
    let fixture = Fixture::start(&[]);
    let mut application = send_request(fixture.client.http, format_request("app.weir", "/"));
    let headers = format!("{}Folded: a;\r\n b\r\nSpaced : c\r\nno colon\r\n", "Set-Cookie: a=1\r\n".repeat(1000));
    let mut service = fixture.app.accept_connection();
    read_head(&mut service);
    service.write_all(format!("HTTP/1.1 200 OK\r\n{headers}Content-Length: 0\r\n\r\n").as_bytes()).unwrap();
    let head = read_head(&mut application);
    assert!(head.contains("Folded: a; b\r\n") && head.contains("Spaced: c\r\n"), "{head}");
    assert_eq!(head.matches("Set-Cookie").count(), 1000);
}

#[test]
fn interim_responses_are_the_services_own() {
    let fixture = Fixture::start(&[]);
    let request = "PUT http://app/ HTTP/1.1\r\nExpect: 100-continue\r\nContent-Length: 4\r\n\r\n";
    let mut application = send_request(fixture.client.http, request);
    let mut service = fixture.app.accept_connection();
    assert!(read_head(&mut service).contains("Expect: 100-continue"));
    for interim in ["HTTP/1.1 103 Early Hints\r\nlink: </a>\r\n\r\n", "HTTP/1.1 100 Continue\r\n\r\n"] {
        service.write_all(interim.as_bytes()).unwrap();
        assert_eq!(read_head(&mut application), interim);
    }
    application.write_all(b"body").unwrap();
    assert_received(&mut service, "body");
    service.write_all(format!("HTTP/1.1 102 Processing\r\n\r\n{}", format_response("done")).as_bytes()).unwrap();
    assert!(read_head(&mut application).starts_with("HTTP/1.1 102 "));
    assert_eq!(read_response(&mut application), (200, "done".into()));

    application.write_all(request.as_bytes()).unwrap();
    read_head(&mut service);
    service.write_all(b"HTTP/1.1 401 Unauthorized\r\nContent-Length: 0\r\n\r\n").unwrap();
    assert_eq!(read_response(&mut application).0, 401);
}

#[test]
fn service_learns_at_once_that_a_request_is_abandoned() {
    let fixture = Fixture::start(&[]);
    let partial_response = "HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n";
    for (has_response, is_reset) in [(false, false), (false, true), (true, false), (true, true)] {
        let request = "POST http://app/ HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n1\r\na\r\n0\r\n\r\n";
        let mut application = send_request(fixture.client.http, request);
        let mut service = fixture.app.accept_connection();
        // Below the 10 s after which the proxy looks at a silent connection.
        service.set_read_timeout(Some(std::time::Duration::from_secs(8))).unwrap();
        read_head(&mut service);
        assert_received(&mut service, "1\r\na\r\n0\r\n\r\n");
        if has_response {
            service.write_all(partial_response.as_bytes()).unwrap();
            read_head(&mut application);
        }
        if is_reset {
            reset_connection(application);
            assert_eq!(read_until_reset(&mut service), b"");
        } else {
            drop(application);
            assert_eq!(read_until_eof(&mut service), b"");
        }
    }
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

    let (application, service) = open_websocket();
    assert_urgent_bytes_arrive(&fixture, application, service);

    for is_service_resetting in [true, false] {
        let (application, service) = open_websocket();
        let (mut sender, mut receiver) =
            if is_service_resetting { (service, application) } else { (application, service) };
        sender.set_nodelay(true).and_then(|()| sender.write_all(b"last")).unwrap();
        reset_connection(sender);
        assert_eq!(read_until_reset(&mut receiver), b"last");
    }
}

#[test]
fn connection_is_not_upgraded_to_a_protocol_that_carries_requests_for_other_services() {
    let fixture = Fixture::start(&[]);
    for protocol in ["h2c", "TLS/1.2"] {
        let headers = format!("Connection: Upgrade\r\nUpgrade: {protocol}\r\n");
        let mut application = send_request(fixture.client.http, format!("GET http://app/ HTTP/1.1\r\n{headers}\r\n"));
        let mut service = fixture.app.accept_connection();
        assert_eq!(read_head(&mut service), "GET / HTTP/1.1\r\nHost: app\r\n\r\n");
        // Even a service that switches without an offer gets no tunnel.
        service.write_all(format!("HTTP/1.1 101 Switching Protocols\r\n{headers}\r\n").as_bytes()).unwrap();
        assert_eq!(read_response(&mut application).0, 502);
        application.write_all(format_request("other", "/").as_bytes()).unwrap();
        assert_eq!(read_head(&mut fixture.other.accept_connection()), "GET / HTTP/1.1\r\nHost: other\r\n\r\n");
    }
}

/// Returns the application's socket and the service's, after the heads of an exchange with endless bodies.
fn start_endless_exchange(fixture: &Fixture, headers: &str) -> (TcpStream, TcpStream) {
    let status = if headers == UPGRADE_HEADERS { 101 } else { 200 };
    fixture.start_http_exchange(headers, &format!("{status} OK\r\n{headers}"))
}

#[test]
fn confirmed_offset_counts_only_what_the_application_can_read() {
    for headers in [ENDLESS_LENGTH_HEADER, UPGRADE_HEADERS] {
        let fixture = Fixture::start(&["--set=topology.roaming_timeout=5s"]);
        let (mut application, mut service) = start_endless_exchange(&fixture, headers);
        fill_buffers(&mut service);
        fixture.get_client_node().kill();
        let readable_size =
            format!("HTTP/1.1 200 OK\r\n{headers}\r\n").len() + read_until_reset(&mut application).len();
        let line = fixture.network.get_node("connector-0").wait_for_events("stream_reset", 1).remove(0);
        assert!(line["confirmed_offset"].as_u64().unwrap() <= readable_size as u64, "{readable_size} {line}");
    }
}

#[test]
fn unread_responses_stay_within_the_buffer_limit() {
    let fixture = Fixture::start(&["--set", "client.buffer_limit=4MiB"]);
    let mut exchanges: Vec<_> = (0..60).map(|_| start_endless_exchange(&fixture, ENDLESS_LENGTH_HEADER)).collect();
    let initial_size = fixture.get_client_node().get_resident_bytes();
    thread::scope(|scope| exchanges.iter_mut().for_each(|(_, service)| _ = scope.spawn(|| fill_buffers(service))));
    let growth = fixture.get_client_node().get_resident_bytes().saturating_sub(initial_size);
    assert!(growth < 12 << 20, "the client grew by {growth} bytes");
}

#[test]
fn break_fails_a_write_although_both_directions_are_blocked() {
    let fixture = Fixture::start(&[]);
    let mut exchanges =
        [ENDLESS_LENGTH_HEADER, UPGRADE_HEADERS].map(|headers| start_endless_exchange(&fixture, headers));
    exchanges.iter_mut().flat_map(|(application, service)| [application, service]).for_each(fill_buffers);
    fixture.network.get_node("connector-0").kill();
    for (application, _) in &exchanges {
        wait_until("the application is reset", || application.take_error().unwrap().is_some());
    }
}

#[test]
fn acknowledged_upload_reaches_a_slow_service_after_its_sender_has_gone() {
    let fixture = Fixture::start(&[]);
    let mut application =
        send_request(fixture.client.http, format!("PUT http://app/ HTTP/1.1\r\n{ENDLESS_LENGTH_HEADER}\r\n"));
    rustix::net::sockopt::set_socket_send_buffer_size(&application, 4 << 10).unwrap();
    let mut service = fixture.app.accept_connection();
    read_head(&mut service);
    // The proxy's handshake timeout then expires between the reset and the end of the upload.
    thread::sleep(std::time::Duration::from_millis(8500));
    application.set_write_timeout(Some(std::time::Duration::from_millis(500))).unwrap();
    let written_size: usize = std::iter::from_fn(|| application.write(&[0; 16 << 10]).ok()).sum();
    reset_connection(application);
    let mut read_size = 0;
    for _ in 0..15 {
        read_size += service.read(&mut [0; 16 << 10]).unwrap();
        thread::sleep(std::time::Duration::from_millis(100));
    }
    read_size += read_until_reset(&mut service).len();
    // The reset discards what the application's own send buffer holds.
    assert!(written_size - read_size <= 64 << 10, "read {read_size} of {written_size} bytes");
}

#[test]
fn cut_or_invalid_head_on_a_reused_connection_invites_no_retry() {
    let fixture = Fixture::start(&[]);
    for response in
        ["HTTP/1.1 200 OK\r\nContent-Length: -1\r\n\r\n", "HTTP/1.1 200 OK\r\n", "H", "HTTP/1.1 102 Busy\r\n\r\n"]
    {
        for close_service in [drop, reset_connection] {
            let mut application = send_request(fixture.client.http, format_request("app", "/").repeat(2));
            let mut service = fixture.app.accept_connection();
            service.set_nodelay(true).unwrap();
            for response in [&format_response(""), response] {
                read_head(&mut service);
                service.write_all(response.as_bytes()).unwrap();
            }
            close_service(service);
            assert_eq!(read_response(&mut application).0, 200);
            let head = std::iter::repeat_with(|| read_head(&mut application)).find(|head| head != response).unwrap();
            assert!(head.starts_with("HTTP/1.1 502 ") && !head.contains("Weir-Reason"), "{response:?} {head}");
        }
    }
}

#[test]
fn service_that_closes_before_the_request_ends_closes_the_connection() {
    let fixture = Fixture::start(&[]);
    let request = "PUT http://app/ HTTP/1.1\r\nExpect: 100-continue\r\nContent-Length: 999\r\n\r\n";
    let mut application = send_request(fixture.client.http, request);
    let mut service = fixture.app.accept_connection();
    read_head(&mut service);
    let response = "HTTP/1.1 417 Expectation Failed\r\nContent-Length: 0\r\nConnection: close\r\n\r\n";
    service.write_all(response.as_bytes()).unwrap();
    assert_eq!(read_head(&mut application), response);
}

#[test]
fn upload_that_is_answered_early_arrives_whole_or_is_reset() {
    let (fixture, payload) = (Fixture::start(&[]), create_payload(200_000));
    for (headers, is_cut) in
        [("", false), ("", true), ("Connection: close\r\n", false), ("Connection: close\r\n", true)]
    {
        let head = format!("PUT http://app/ HTTP/1.1\r\n{headers}Content-Length: {}\r\n\r\n", payload.len());
        let mut application = send_request(fixture.client.http, head);
        let mut service = fixture.app.accept_connection();
        read_head(&mut service);
        service.write_all(format_response("").as_bytes()).unwrap();
        read_response(&mut application);
        if is_cut {
            application.write_all(&payload).unwrap();
            reset_connection(service);
            assert_eq!(read_until_reset(&mut application), b"");
        } else {
            service.shutdown(Shutdown::Write).unwrap();
            assert_eq!(read_until_eof(&mut application), b"");
            application.write_all(&payload).unwrap();
            assert!(read_until_eof(&mut service) == payload);
        }
    }
}

/// Returns what the application receives if the service answers `request` with `response`.
fn forward_response(fixture: &Fixture, request: &str, response: &str) -> String {
    let mut application = send_request(fixture.client.http, format!("{request}\r\nConnection: close\r\n\r\n"));
    let mut service = fixture.app.accept_connection();
    read_head(&mut service);
    service.write_all(response.as_bytes()).unwrap();
    String::from_utf8(read_until_eof(&mut application)).unwrap()
}

#[test]
fn chunk_extensions_trailers_and_repeated_lengths_pass() {
    let fixture = Fixture::start(&[]);
    let body = format!("{}0\r\nDigest: 1\r\n\r\n", "1;timestamp=2027-01-08T18:00:00Z\r\na\r\n".repeat(1000));
    let response = format!("HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n{body}");
    assert!(forward_response(&fixture, "GET http://app/ HTTP/1.1", &response).ends_with(&body));
    let head = "HTTP/1.1 200 OK\r\nContent-Length: 5\r\nContent-Length: 5\r\n";
    assert!(forward_response(&fixture, "HEAD http://app/ HTTP/1.1", &format!("{head}\r\n")).starts_with(head));
    let response = "HTTP/1.1 200 OK\r\nTransfer-Encoding: identity\r\nContent-Length: 4\r\n\r\nrows";
    assert!(forward_response(&fixture, "GET http://app/ HTTP/1.1", response).ends_with("\r\n\r\nrows"));
}

#[test]
fn body_that_ends_with_the_services_connection_arrives_in_chunks() {
    let fixture = Fixture::start(&[]);
    let mut application = send_request(fixture.client.http, "");
    for payload in [0, 1, 4 << 20].map(create_payload) {
        application.write_all(format_request("app", "/").as_bytes()).unwrap();
        let (mut service, response) =
            (fixture.app.accept_connection(), [b"HTTP/1.0 200 OK\r\n\r\n", &payload[..]].concat());
        read_head(&mut service);
        thread::spawn(move || service.write_all(&response));
        assert!(read_head(&mut application).contains("chunked"));
        let (mut reader, mut body) = (BufReader::new(&application), Vec::new());
        loop {
            let size = u64::from_str_radix(&(&mut reader).lines().next().unwrap().unwrap(), 16).unwrap();
            (&mut reader).take(size).read_to_end(&mut body).unwrap();
            assert_received(&mut reader, "\r\n");
            if size == 0 {
                break;
            }
        }
        assert!(body == payload);
    }
}

#[test]
fn service_cannot_claim_that_it_received_nothing() {
    let response = "HTTP/1.1 503 Unavailable\r\nweir-REASON: site_offline\r\nContent-Length: 0\r\n\r\n";
    let received = forward_response(&Fixture::start(&[]), "POST http://app/ HTTP/1.1", response);
    assert!(!received.contains("site_offline"), "{received}");
}

#[test]
fn browser_is_told_to_name_the_origin_of_a_pages_own_forms() {
    let fixture = Fixture::start(&[]);
    let response = "HTTP/1.1 200 OK\r\nReferrer-Policy: no-referrer\r\nContent-Length: 0\r\n\r\n";
    for (agent, is_browser) in [("Mozilla/5.0", true), ("curl/8", false)] {
        let received =
            forward_response(&fixture, &format!("GET http://app/ HTTP/1.1\r\nUser-Agent: {agent}"), response);
        assert_eq!(received.contains("Referrer-Policy: same-origin"), is_browser, "{received}");
    }
}

#[test]
fn last_chunk_precedes_the_fin_of_a_connection_that_is_not_persistent() {
    let fixture = Fixture::start(&[]);
    let (mut application, mut service) = fixture.start_http_exchange("Connection: close\r\n", "200 OK\r\n");
    service.write_all(b"a").unwrap();
    drop(service);
    assert_eq!(read_until_eof(&mut application), b"1\r\na\r\n0\r\n\r\n");
}

/// Sends a body that the client takes whole and the service's kernel does not, and returns both sockets and the head
/// with which the application is answered.
fn answer_unconfirmed_upload(fixture: &Fixture, response: &str) -> (TcpStream, TcpStream, String) {
    let request = format!("PUT http://app/ HTTP/1.1\r\nContent-Length: 200000\r\n\r\n{}", "a".repeat(200_000));
    let mut application = send_request(fixture.client.http, request);
    let mut service = fixture.app.accept_connection();
    read_head(&mut service);
    thread::sleep(std::time::Duration::from_millis(300));
    service.write_all(response.as_bytes()).unwrap();
    let head = read_head(&mut application);
    (application, service, head)
}

#[test]
fn close_of_a_service_that_lacks_a_part_of_the_upload_is_announced() {
    let fixture = Fixture::start(&[]);
    for response in [
        "HTTP/1.1 401 Unauthorized\r\nContent-Length: 0\r\nConnection: close\r\n\r\n",
        "HTTP/1.0 401 Unauthorized\r\nContent-Length: 0\r\n\r\n",
        "HTTP/1.1 401 Unauthorized\r\n\r\n",
    ] {
        let (_, _, head) = answer_unconfirmed_upload(&fixture, response);
        assert!(head.contains("Connection: close"), "{response:?} {head}");
    }
}

#[test]
fn lost_upload_is_a_reset_whatever_request_follows_it() {
    let fixture = Fixture::start(&[]);
    for request in [&format_request("other", "/"), &format_request("a.example", "/"), CONNECT_REQUEST, "\0"] {
        let (mut application, service, _) = answer_unconfirmed_upload(&fixture, &format_response(""));
        application.write_all(request.as_bytes()).unwrap();
        thread::sleep(std::time::Duration::from_millis(200));
        reset_connection(service);
        read_until_reset(&mut application);
    }
}

#[test]
fn data_that_the_service_read_before_its_reset_is_confirmed() {
    let fixture = Fixture::start(&[]);
    let (mut application, mut service) = fixture.open_tunnel(Interface::HttpConnect);
    let (client, connector) = (fixture.get_client_node(), fixture.network.get_node("connector-0"));
    fill_buffers(&mut application);
    connector.pause();
    service.set_read_timeout(Some(std::time::Duration::from_millis(500))).unwrap();
    let mut received = Vec::new();
    service.read_to_end(&mut received).unwrap_err();
    service.write_all(b"done").unwrap();
    reset_connection(service);
    connector.resume();
    let line = client.wait_for_events("stream_reset", 1).remove(0);
    assert!(line["confirmed_offset"].as_u64().unwrap() >= received.len() as u64, "{} {line}", received.len());
}

#[test]
fn connection_stays_open_if_a_closing_service_has_read_each_upload() {
    let (fixture, body) = (Fixture::start(&[]), "a".repeat(70_000));
    let mut application = send_request(fixture.client.http, "");
    for _ in 0..100 {
        write!(application, "PUT http://app/ HTTP/1.1\r\nContent-Length: {}\r\n\r\n{body}", body.len()).unwrap();
        let mut service = fixture.app.accept_connection();
        read_head(&mut service);
        assert_received(&mut service, &body);
        service.write_all(format_response(&body).replace("HTTP/1.1", "HTTP/1.0").as_bytes()).unwrap();
        assert!(!read_head(&mut application).contains("close"));
        assert_received(&mut application, &body);
    }
}

#[test]
fn close_behind_surplus_input_reaches_a_silent_service() {
    let fixture = Fixture::start(&[]);
    let request = format_request("app", "/");
    for (early_input, late_input) in [("\r\n", ""), ("", "\r\n"), (&request[..], ""), ("", &request[..])] {
        let mut application = send_request(fixture.client.http, format!("{request}{early_input}"));
        let mut service = fixture.app.accept_connection();
        read_head(&mut service);
        application.write_all(late_input.as_bytes()).unwrap();
        thread::sleep(std::time::Duration::from_millis(100));
        drop(application);
        assert_eq!(read_until_eof(&mut service), b"");
    }
}

#[test]
fn fin_does_not_overtake_the_early_data_of_an_upgrade() {
    let fixture = Fixture::start(&[]);
    let application = send_request(fixture.client.http, format!("GET http://app/ HTTP/1.1\r\n{UPGRADE_HEADERS}\r\nup"));
    application.shutdown(Shutdown::Write).unwrap();
    let mut service = fixture.app.accept_connection();
    read_head(&mut service);
    service.write_all(format!("HTTP/1.1 101 OK\r\n{UPGRADE_HEADERS}\r\n").as_bytes()).unwrap();
    assert_eq!(read_until_eof(&mut service), b"up");
}

#[test]
fn http_1_0_keep_alive_reuses_the_stream_if_the_service_agrees() {
    let fixture = Fixture::start(&[]);
    let request = "GET http://app/ HTTP/1.0\r\nConnection: Keep-Alive\r\n\r\n";
    let mut application = send_request(fixture.client.http, request.repeat(2));
    let mut service = fixture.app.accept_connection();
    for header in ["Connection: keep-alive\r\n", ""] {
        assert!(read_head(&mut service).contains("Connection: keep-alive"));
        write!(service, "HTTP/1.1 200 OK\r\n{header}Content-Length: 0\r\n\r\n").unwrap();
        assert!(read_head(&mut application).contains("Connection: keep-alive"));
    }
    assert_eq!(read_until_eof(&mut service), b"");
}

#[test]
fn chunks_are_decoded_for_an_http_1_0_application() {
    let (fixture, payload) = (Fixture::start(&[]), create_payload(3 << 20));
    for (chunk_size, size, is_complete) in [(1, 3000, true), (70_000, payload.len(), true), (10, 100, false)] {
        let mut application =
            send_request(fixture.client.http, "GET http://app/ HTTP/1.0\r\nConnection: keep-alive\r\n\r\n");
        let mut service = fixture.app.accept_connection();
        read_head(&mut service);
        let mut response = b"HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n".to_vec();
        for chunk in payload[..size].chunks(chunk_size) {
            response.extend([format!("{:x};a=b\r\n", chunk.len()).as_bytes(), chunk, b"\r\n"].concat());
        }
        response.extend(if is_complete { &b"0\r\nDigest: 1\r\n\r\n"[..] } else { b"" });
        thread::spawn(move || service.write_all(&response));
        assert_eq!(read_head(&mut application), "HTTP/1.0 200 OK\r\nConnection: close\r\n\r\n");
        let body = if is_complete { read_until_eof(&mut application) } else { read_until_reset(&mut application) };
        assert!(body == payload[..size], "chunk_size={chunk_size}: {} bytes", body.len());
    }
}

#[test]
fn unanswered_upgrade_with_early_data_ends_when_its_application_has_gone() {
    let fixture = Fixture::start(&[]);
    let application =
        send_request(fixture.client.http, format!("GET http://app/ HTTP/1.1\r\n{UPGRADE_HEADERS}\r\nearly"));
    let mut service = fixture.app.accept_connection();
    read_head(&mut service);
    application.shutdown(Shutdown::Write).unwrap();
    // The proxy checks the socket every 2 s.
    thread::sleep(std::time::Duration::from_secs(3));
    reset_connection(application);
    assert_eq!(read_until_reset(&mut service), b"");
}
