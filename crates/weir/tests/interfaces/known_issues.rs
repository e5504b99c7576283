//! Open bugs. Each test is expected to fail.

use std::{io::Write, thread::sleep, time::Duration};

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

/// An application that neither reads nor writes is indistinguishable from a reader that pauses.
#[test]
#[should_panic(expected = "the socket has no error 4 s after the reset")]
fn reset_behind_unread_data_is_visible_to_a_poll() {
    let fixture = Fixture::start(&[]);
    let (application, mut service) = fixture.open_tunnel(Interface::Forward);
    fill_buffers(&mut service);
    reset_connection(service);
    sleep(Duration::from_secs(4));
    application.take_error().unwrap().expect("the socket has no error 4 s after the reset");
}

/// The headers are those of Chromium's form on `https://login.example`.
#[test]
#[should_panic(expected = "the login provider's form was refused")]
fn form_of_an_allowed_https_page_reaches_a_forward() {
    let fixture = Fixture::start(&["--set", "client.allowed_hosts=['login.example']"]);
    let (mut browser, service) = fixture.open_tunnel(Interface::Forward);
    let headers = "Host: 127.0.0.1\r\nUser-Agent: Mozilla/5.0\r\nOrigin: null\r\nSec-Fetch-Site: cross-site\r\n";
    browser.write_all(format!("POST /saml HTTP/1.1\r\n{headers}\r\n").as_bytes()).unwrap();
    service.peek(&mut [0]).expect("the login provider's form was refused");
}
