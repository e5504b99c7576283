//! The web console of `weir dev` in Chromium, operated by keyboard alone.

use std::{
    fs,
    io::{Read, Write},
    net::{Ipv4Addr, TcpStream},
    os::unix::fs::PermissionsExt,
    process::{Command, Stdio},
    time::{Duration, Instant, UNIX_EPOCH},
};

use serde_json::{Value, json};
use tempfile::TempDir;
use tungstenite::WebSocket;
use weir_enrollment::api::REPORT_INTERVAL;

use super::fixture::*;
use crate::support::*;

const MAX_TAB_COUNT: usize = 100;

/// One page, driven through the DevTools protocol.
struct Browser {
    socket: WebSocket<TcpStream>,
    session_id: Value,
    next_id: u64,
    events: Vec<Value>,
    process: Process,
    _profile: TempDir,
}

impl Browser {
    fn start() -> Self {
        let profile = tempfile::tempdir().unwrap();
        let mut command = Command::new("chromium");
        let options = "--headless --disable-gpu --disable-quic --no-first-run --disable-background-networking \
                       --disable-sync --disable-component-update --no-proxy-server --remote-debugging-port=0";
        command.args(options.split(' ')).arg(format!("--user-data-dir={}", profile.path().display()));
        command.args(rustix::process::geteuid().is_root().then_some("--no-sandbox")).stderr(Stdio::null());
        let process = Process::spawn(&mut command);
        let (port, path) = wait_for_value("Chromium listens", || {
            let text = fs::read_to_string(profile.path().join("DevToolsActivePort")).ok()?;
            text.split_once('\n').map(|(port, path)| (port.parse::<u16>().unwrap(), path.to_owned()))
        });
        let stream = connect_tcp((Ipv4Addr::LOCALHOST, port).into()).unwrap();
        let socket = tungstenite::client(format!("ws://127.0.0.1:{port}{path}"), stream).unwrap().0;
        let mut browser =
            Self { socket, session_id: Value::Null, next_id: 0, events: Vec::new(), process, _profile: profile };
        let mut target = browser.call_method("Target.createTarget", json!({ "url": "about:blank" }));
        target["flatten"] = true.into();
        browser.session_id = browser.call_method("Target.attachToTarget", target)["sessionId"].take();
        for domain in ["Page", "Network", "Log"] {
            browser.call_method(&format!("{domain}.enable"), json!({}));
        }
        browser
    }

    fn read_message(&mut self) -> Value {
        self.socket.read().unwrap().to_text().unwrap().parse().unwrap()
    }

    fn call_method(&mut self, method: &str, parameters: Value) -> Value {
        self.next_id += 1;
        let mut request = json!({ "id": self.next_id, "method": method, "params": parameters });
        if !self.session_id.is_null() {
            request["sessionId"] = self.session_id.clone();
        }
        self.socket.send(request.to_string().into()).unwrap();
        loop {
            let mut message = self.read_message();
            if message["id"] == self.next_id {
                return message["result"].take();
            }
            self.events.push(message);
        }
    }

    /// It is empty while one document replaces another.
    fn evaluate_text(&mut self, expression: &str) -> String {
        let result = self.call_method("Runtime.evaluate", json!({ "expression": expression }));
        result["result"]["value"].as_str().unwrap_or_default().into()
    }

    /// Returns the text of the page, once it has loaded and its heading is `heading`. The previous page may have the same one.
    fn wait_for_page(&mut self, heading: &str) -> String {
        let expression = format!(
            "!document.isStale && document.readyState == 'complete' && document.querySelector('h1').innerText == {heading:?} \
             ? document.body.innerText : ''"
        );
        wait_for_value(heading, || Some(self.evaluate_text(&expression)).filter(|text| !text.is_empty()))
    }

    fn open_page(&mut self, url: &str, heading: &str) -> String {
        self.evaluate_text("document.isStale = true");
        self.call_method("Page.navigate", json!({ "url": url }));
        self.wait_for_page(heading)
    }

    fn press_key(&mut self, key: &str, code: u8) {
        for event in ["keyDown", "keyUp"] {
            let text = if key == "Enter" && event == "keyDown" { "\r" } else { "" };
            let parameters = json!({ "type": event, "key": key, "windowsVirtualKeyCode": code, "text": text });
            self.call_method("Input.dispatchKeyEvent", parameters);
        }
    }

    /// Presses Tab until the element with the accessible name `label` has the focus, types `text`, and presses Enter.
    fn activate_element(&mut self, label: &str, text: &str) {
        let expression = "(it => it.ariaLabel ?? (it.labels?.[0] ?? it).innerText)(document.activeElement)";
        let is_found = (0..MAX_TAB_COUNT).any(|_| {
            self.evaluate_text(expression).trim() == label || {
                self.press_key("Tab", 9);
                false
            }
        });
        assert!(is_found, "Tab does not reach {label:?}");
        assert_eq!(self.evaluate_text("getComputedStyle(document.activeElement).outlineStyle"), "solid", "{label}");
        if !text.is_empty() {
            self.call_method("Input.insertText", json!({ "text": text }));
        }
        self.evaluate_text("document.isStale = true");
        self.press_key("Enter", 13);
    }

    fn follow_link(&mut self, label: &str, heading: &str) -> String {
        self.activate_element(label, "");
        self.wait_for_page(heading)
    }

    fn list_event_values(&self, method: &str, pointer: &str) -> Vec<&str> {
        let events = self.events.iter().filter(|event| event["method"] == method);
        events.filter_map(|event| event["params"].pointer(pointer)?.as_str()).collect()
    }
}

impl Drop for Browser {
    /// A kill would leave its child processes writing to the profile.
    fn drop(&mut self) {
        if self.socket.send(json!({ "id": 0, "method": "Browser.close" }).to_string().into()).is_ok() {
            _ = self.process.0.wait();
        }
    }
}

#[test]
fn operator_finds_a_session_and_revokes_its_user_by_keyboard() {
    let fixture = Fixture::start(&[]);
    let (mut application, _service) = fixture.open_tunnel(Interface::Forward);
    let link_path = fixture.network.admin_config.with_file_name("console-link");
    let link = fs::read_to_string(&link_path).unwrap().trim().to_owned();
    assert_eq!(fs::metadata(link_path).unwrap().permissions().mode() & 0o777, 0o600);
    wait_until("the link is printed", || fixture.network.read_output().contains(&link));
    wait_until("the stream and its session are reported", || {
        fixture.network.run_admin(&["sessions"]).contains("client-0")
            && fixture.network.run_admin(&["access"]).contains("client-0")
            && fixture.network.run_admin(&["status"]).contains("services down")
    });
    let (home, token) = link.split_once("login?token=").unwrap();
    let mut browser = Browser::start();
    let text = browser.open_page(&link, "Network");
    assert!(text.contains("Services down: down") && text.contains("relay-5"), "{text}");
    assert!(browser.follow_link("down", "down").contains("Group technicians"));
    assert!(browser.follow_link("Access record", "Access record").contains("client-0"));
    assert!(browser.follow_link("Audit log", "Audit log").contains("add-token"));

    let search_label = "Find a person, service, relay or site";
    let markup = "\"><img src=x onerror=alert(1)><h1>";
    browser.activate_element(search_label, markup);
    browser.wait_for_page("Search");
    assert_eq!(browser.evaluate_text("document.querySelector('main input').value"), markup);

    browser.follow_link("Log out", "Log in");
    browser.open_page(&format!("{home}people?q=client"), "Log in");
    browser.activate_element("API token", token);
    browser.wait_for_page("People");
    // A connector does not report a session while a busy machine stalls it. The search is repeated only if the page
    // lacks the path and a report may have lacked the session. Two reports are `REPORT_INTERVAL` apart.
    let text = wait_for_value("the search finds a session", || {
        let has_session = || fixture.network.run_admin(&["sessions"]).contains("client-0");
        let (started_at, had_session) = (Instant::now(), has_session());
        browser.activate_element(search_label, "CLIENT-");
        let text = browser.wait_for_page("client-0");
        let has_path = browser.evaluate_text("String(document.querySelector('.path') != null)") == "true";
        let is_session_certain = had_session && has_session() && started_at.elapsed() < REPORT_INTERVAL / 2;
        (has_path || is_session_certain).then_some(text)
    });
    let relay_count = browser.evaluate_text("String(document.querySelectorAll('.path a[href*=relay-]').length)");
    assert!(relay_count == "3" && text.contains("Round trip"), "{text}");
    wait_until("each of the four links has a delay", || {
        browser.open_page(&format!("{home}people/client-0"), "client-0");
        browser.evaluate_text("document.querySelector('.path').innerText").matches(" ms").count() == 4
    });

    let urls = browser.list_event_values("Network.requestWillBeSent", "/request/url");
    assert!(urls.len() > 8 && urls.iter().all(|url| url.starts_with(home) || url.starts_with("data:")), "{urls:?}");
    assert!(!browser.list_event_values("Log.entryAdded", "/entry/source").contains(&"security"));

    // A page on another port has the same site, so the browser sends the cookie with its form, here with the right key.
    let (foreign_server, key) = (MockServer::start(), browser.evaluate_text("document.forms[1].form_key.value"));
    let form = format!(
        "<form method=post action={home}people/client-0/revocation><input name=form_key value={key}></form>\
         <script>document.forms[0].submit()</script>"
    );
    let response =
        format!("HTTP/1.1 200 OK\r\nContent-Type: text/html\r\nContent-Length: {}\r\n\r\n{form}", form.len());
    let url = format!("http://{}/", foreign_server.address());
    std::thread::spawn(move || {
        loop {
            let Some(mut stream) = foreign_server.try_accept_connection() else {
                std::thread::sleep(std::time::Duration::from_millis(10));
                continue;
            };
            // Chromium may open a spare connection, on which it sends nothing.
            let response = response.clone();
            std::thread::spawn(move || stream.read(&mut [0; 4096]).and_then(|_| stream.write_all(response.as_bytes())));
        }
    });
    browser.open_page(&url, "Forbidden");

    assert!(browser.open_page(&format!("{home}people/client-0"), "client-0").contains("enrolled"));
    browser.follow_link("Revoke…", "Revoke client-0?");
    assert!(browser.follow_link("Revoke", "client-0").contains("revoked"));
    read_until_reset(&mut application);
}

/// Logs in with the link of `weir dev`, and also returns the address of the first page.
fn open_console(fixture: &Fixture) -> (Browser, String) {
    let link = read_link(fixture);
    let mut browser = Browser::start();
    browser.open_page(&link, "Network");
    (browser, link.split_once("login?").unwrap().0.into())
}

fn read_link(fixture: &Fixture) -> String {
    fs::read_to_string(fixture.network.admin_config.with_file_name("console-link")).unwrap().trim().into()
}

#[test]
fn searches_find_every_match_and_refuse_an_unknown_name() {
    let fixture = Fixture::start(&[]);
    let _tunnel = fixture.open_tunnel(Interface::Forward);
    wait_until("the stream is recorded", || fixture.network.run_admin(&["access"]).contains("client-0"));
    fixture.network.run_admin(&["invite", "client-01"]);
    let (mut browser, home) = open_console(&fixture);
    browser.activate_element("Find a person, service, relay or site", "app.weir");
    browser.wait_for_page("app");
    for (target, heading) in [
        ("access?user=client", "Access record"),
        ("sessions?name=client", "Sessions"),
        ("access?service=app.weir", "Access record"),
        ("services?user=client", "Services"),
        ("people?service=ap", "People"),
    ] {
        assert!(browser.open_page(&format!("{home}{target}"), heading).contains(" is named "), "{target}");
    }
    browser.open_page(&format!("{home}people/client-0"), "client-0");
    let text = browser.follow_link("All changes", "Audit log");
    assert!(text.contains("enroll") && !text.contains("client-01"), "{text}");

    let rows: Value = fixture.network.run_admin(&["access", "--user", "client-0", "--json"]).parse().unwrap();
    let stream = rows.as_array().unwrap().iter().find(|row| row["outcome"] == "open").unwrap();
    let started_at = UNIX_EPOCH + Duration::from_millis(stream["started_at_ms"].as_u64().unwrap());
    let [start, later] = [0, 1].map(|it| humantime::format_rfc3339_millis(started_at + Duration::from_millis(it)));
    let (date, minute) = (&start.to_string()[..10], start.to_string()[..16].replace('T', "+"));
    for period in [format!("since={later}"), format!("since={date}&until={date}"), format!("since={minute}")] {
        browser.open_page(&home, "Network");
        assert!(browser.open_page(&format!("{home}access?{period}"), "Access record").contains("client-0"), "{period}");
    }
    browser.open_page(&home, "Network");
    browser.open_page(&format!("{home}access?since=1h"), "Access record");
    let since = browser.evaluate_text("new URL(document.querySelector('a[href*=csv]').href).searchParams.get('since')");
    assert!(humantime::parse_rfc3339(&since).unwrap().elapsed().unwrap() >= Duration::from_secs(3600), "{since}");
}

#[test]
fn stale_tab_revokes_a_device_and_logs_out() {
    let fixture = Fixture::start(&[]);
    let (mut browser, home) = open_console(&fixture);
    let url = format!("{home}people/client-0/revocation?device=default");
    let text = browser.open_page(&url, "Revoke the device default of client-0?");
    assert!(text.contains("no other enrolled device"), "{text}");
    fixture.network.run_admin(&["revoke", "client-0", "--device", "default"]);
    browser.follow_link("Revoke", "client-0");
    browser.open_page(&url, "Not found");

    let read_cookie = |browser: &mut Browser| browser.call_method("Network.getCookies", json!({}))["cookies"].take();
    let (cookies, key) = (read_cookie(&mut browser), browser.evaluate_text("document.forms[1].form_key.value"));
    browser.open_page(&read_link(&fixture), "Network");
    assert_ne!(read_cookie(&mut browser)[0]["value"], cookies[0]["value"]);
    browser.evaluate_text(&format!("document.forms[1].form_key.value = {key:?}"));
    browser.follow_link("Log out", "Log in");
    let cookie = json!({ "name": cookies[0]["name"], "value": cookies[0]["value"], "url": home });
    assert_eq!(browser.call_method("Network.setCookie", cookie)["success"], true);
    browser.open_page(&format!("{home}people"), "Log in");
    assert_eq!(browser.evaluate_text("location.pathname"), "/console/people");
}

#[test]
fn each_session_names_its_device() {
    let fixture = Fixture::start(&[]);
    let _tunnel = fixture.open_tunnel(Interface::Forward);
    wait_until("the session is reported", || fixture.network.run_admin(&["sessions"]).contains("client-0"));
    let (mut browser, home) = open_console(&fixture);
    browser.open_page(&format!("{home}people/client-0"), "client-0");
    assert_eq!(browser.evaluate_text("document.querySelector('.path small').innerText"), "default");
}
