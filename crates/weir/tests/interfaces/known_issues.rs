//! Open bugs. Each test is expected to fail.

use std::io::Write;

use super::fixture::*;

/// Plays a browser, whose form names its origin unless the page's referrer policy is `no-referrer`.
#[test]
#[should_panic(expected = "the page's own form was refused")]
fn own_form_of_a_page_without_referrers_passes_through_socks() {
    let fixture = Fixture::start(&[]);
    let headers = "Host: app.weir\r\nUser-Agent: Mozilla/5.0\r\n";
    let (mut browser, mut service) = fixture.open_tunnel(Interface::Socks);
    browser.write_all(format!("GET / HTTP/1.1\r\n{headers}\r\n").as_bytes()).unwrap();
    read_head(&mut service);
    service.write_all(b"HTTP/1.1 200 OK\r\nReferrer-Policy: no-referrer\r\nConnection: close\r\n\r\n").unwrap();
    let origin = if read_head(&mut browser).contains("same-origin") { "http://app.weir" } else { "null" };

    let (mut browser, service) = fixture.open_tunnel(Interface::Socks);
    browser.write_all(format!("POST / HTTP/1.1\r\n{headers}Origin: {origin}\r\n\r\n").as_bytes()).unwrap();
    service.peek(&mut [0]).expect("the page's own form was refused");
}

/// Over plain TCP the first write fails.
#[test]
#[should_panic(expected = "writes succeeded for 4 s after the reset")]
fn reset_behind_unread_data_fails_a_write_promptly() {
    let fixture = Fixture::start(&[]);
    let (mut application, service) = fixture.open_tunnel(Interface::Forward);
    super::tunnels::fill_and_reset_connection(service);
    let has_failed = (0..40).any(|_| {
        std::thread::sleep(std::time::Duration::from_millis(100));
        application.write_all(b"heartbeat").is_err()
    });
    assert!(has_failed, "writes succeeded for 4 s after the reset");
}
