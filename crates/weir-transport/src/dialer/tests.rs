//! Tests that replace the resolver or read private state. The others are in `tests/dialer.rs`.

use std::{
    io,
    net::{IpAddr, SocketAddr},
    sync::atomic::{AtomicUsize, Ordering},
};

use tokio::net::TcpListener;

use super::*;

fn parse_address(text: &str) -> Address {
    Address::parse(text).unwrap()
}

fn build_dialer(lookup: impl Fn(&str) -> io::Result<Vec<IpAddr>> + Send + Sync + 'static) -> Dialer {
    let resolver = Resolver::new(move |name| Ok(Answer { addresses: lookup(name)?, ttl: Duration::ZERO }));
    Dialer { resolver, ..Dialer::new(&DialerConfig::default()).unwrap() }
}

async fn dial_peer_address(dialer: &Dialer, address: String) -> Result<SocketAddr, DialError> {
    dialer.dial(&[address], |socket| async move { Ok(socket.peer_address()?) }).await
}

fn read_environment(config: DialerConfig, variables: &[(&str, &str)]) -> DialerConfig {
    config.with_environment(|name| variables.iter().find(|(key, _)| *key == name).map(|(_, value)| value.to_string()))
}

#[tokio::test]
async fn answer_of_a_captive_portal_does_not_outlast_a_dns_failure() {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (address, lookup_count) = (listener.local_addr().unwrap(), AtomicUsize::new(0));
    let dialer =
        build_dialer(move |name| match (name == "relay.test").then(|| lookup_count.fetch_add(1, Ordering::Relaxed)) {
            Some(0) => Ok(vec![address.ip()]),
            Some(1) => Ok(vec![[127, 0, 0, 9].into()]),
            _ => Err(io::Error::other("no server")),
        });
    for expected in [Some(address), None, Some(address)] {
        assert_eq!(dial_peer_address(&dialer, format!("relay.test:{}", address.port())).await.ok(), expected);
    }
}

#[tokio::test]
async fn pac_script_gets_no_earlier_answer_after_a_denial() {
    struct OfficeOnce(AtomicUsize);
    impl DeviceBypass for OfficeOnce {
        fn look_up_name(&self, _: &str) -> io::Result<Vec<IpAddr>> {
            let is_in_office = self.0.fetch_add(1, Ordering::Relaxed) == 0;
            is_in_office.then(|| vec![[10, 0, 0, 1].into()]).ok_or(io::ErrorKind::NotFound.into())
        }

        fn exclude_addresses(&self, _: String, _: Vec<IpAddr>) -> futures_util::future::BoxFuture<'_, ()> {
            panic!("a script's lookup must exclude no address")
        }
    }
    let file = tempfile::NamedTempFile::new().unwrap();
    let script = "function FindProxyForURL() { return isResolvable('intranet') ? 'PROXY office:1' : 'DIRECT'; }";
    std::fs::write(&file, script).unwrap();
    let pac_url = Some(file.path().display().to_string());
    let dialer = Dialer::new(&DialerConfig { pac_url, ..DialerConfig::default() }).unwrap();
    dialer.set_device_bypass(Some(Arc::new(OfficeOnce(AtomicUsize::new(0)))));
    for expected in [Some(parse_address("office:1")), None] {
        let routes = dialer.pac_file.as_ref().unwrap().find_routes(&parse_address("relay.test:443")).await;
        assert_eq!(routes, Ok(vec![expected]));
    }
}

#[tokio::test]
async fn the_last_answer_is_used_when_dns_fails_or_stalls() {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (address, lookup_count) = (listener.local_addr().unwrap(), AtomicUsize::new(0));
    let dialer = build_dialer(move |_| match lookup_count.fetch_add(1, Ordering::Relaxed) {
        0 | 2 => Err(io::Error::other("no server")),
        1 => Ok(vec![address.ip()]),
        _ => {
            std::thread::sleep(Duration::from_secs(2));
            Err(io::ErrorKind::TimedOut.into())
        }
    });
    let name = format!("relay.test:{}", address.port());
    let expected = DialError::Dns { host: "relay.test".into(), reason: "no server".into() };
    assert_eq!(dial_peer_address(&dialer, name.clone()).await, Err(expected));
    for _ in 0..3 {
        let start = Instant::now();
        assert_eq!(dial_peer_address(&dialer, name.clone()).await, Ok(address));
        assert!(start.elapsed() < Duration::from_secs(2));
    }
}

#[tokio::test]
async fn callers_share_one_lookup_whose_answer_lasts_for_its_ttl_or_until_the_name_is_gone() {
    let lookup_count = Arc::new(AtomicUsize::new(0));
    let counter = lookup_count.clone();
    let resolver = Resolver::new(move |_| {
        let addresses = (counter.fetch_add(1, Ordering::Relaxed) == 0).then_some([127, 0, 0, 1].into());
        Ok(Answer { addresses: addresses.into_iter().collect(), ttl: Duration::from_secs(3600) })
    });
    let address = parse_address("service.test:80");
    let resolve = || resolver.resolve(&address, DEFAULT_STEP_TIMEOUT);
    futures_util::future::try_join_all((0..1000).map(|_| resolve())).await.unwrap();
    resolve().await.unwrap();
    assert_eq!(lookup_count.load(Ordering::Relaxed), 1);
    resolver.expire_answers();
    assert_eq!(resolve().await.unwrap_err().kind(), io::ErrorKind::NotFound);
}

#[tokio::test]
async fn lookup_from_before_an_expiry_neither_delays_nor_replaces_the_next_answer() {
    let [old_address, new_address] = [1, 2].map(|last_byte| SocketAddr::from(([127, 0, 0, last_byte], 80)));
    let (start_sender, mut starts) = tokio::sync::mpsc::unbounded_channel();
    let resolver = Resolver::new(move |_| {
        let (sender, receiver) = std::sync::mpsc::channel();
        start_sender.send(sender).unwrap();
        Ok(Answer { addresses: receiver.recv().into_iter().collect(), ttl: Duration::from_secs(3600) })
    });
    let spawn_resolve = || {
        let resolver = resolver.clone();
        tokio::spawn(async move { resolver.resolve(&parse_address("a.test:80"), DEFAULT_STEP_TIMEOUT).await.unwrap() })
    };
    let (old_caller, old_lookup) = (spawn_resolve(), starts.recv().await.unwrap());
    resolver.expire_answers();
    let new_caller = spawn_resolve();
    let new_lookup = tokio::time::timeout(DEFAULT_STEP_TIMEOUT, starts.recv()).await.expect("no second lookup started");
    new_lookup.unwrap().send(new_address.ip()).unwrap();
    assert_eq!(new_caller.await.unwrap(), [new_address]);
    old_lookup.send(old_address.ip()).unwrap();
    assert_eq!(old_caller.await.unwrap(), [old_address]);
    assert_eq!(spawn_resolve().await.unwrap(), [new_address]);
}

#[tokio::test]
async fn caller_waits_for_a_slow_lookup_that_has_discarded_the_previous_answer() {
    let addresses = [1, 2].map(|last_byte| SocketAddr::from(([127, 0, 0, last_byte], 80)));
    let lookup_count = AtomicUsize::new(0);
    let resolver = Resolver::with_interim_answers(move |_, set_interim_answer| {
        let index = lookup_count.fetch_add(1, Ordering::Relaxed);
        if index == 1 {
            set_interim_answer(&[]);
            std::thread::sleep(Duration::from_millis(1500));
        }
        Ok(Answer { addresses: vec![addresses[index].ip()], ttl: Duration::ZERO })
    });
    for expected in addresses {
        assert_eq!(resolver.resolve(&parse_address("a.test:80"), Duration::from_secs(60)).await.unwrap(), [expected]);
    }
}

#[tokio::test]
async fn a_name_falls_back_to_its_other_family() {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap();
    let dialer = build_dialer(move |_| Ok(vec!["::1".parse().unwrap(), address.ip()]));
    assert_eq!(dial_peer_address(&dialer, format!("relay.test:{}", address.port())).await, Ok(address));
}

#[tokio::test]
async fn resolved_families_alternate() {
    let answer = ["::1", "::2", "::3", "127.0.0.1", "127.0.0.2"].map(|ip| ip.parse().unwrap());
    let resolver = build_dialer(move |_| Ok(answer.to_vec())).resolver;
    let resolved = resolver.resolve(&parse_address("relay.test:443"), DEFAULT_STEP_TIMEOUT).await.unwrap();
    assert_eq!(resolved, [0, 3, 1, 4, 2].map(|index| SocketAddr::new(answer[index], 443)));
}

#[tokio::test]
async fn a_websocket_mode_is_rechecked_after_its_interval() {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let dialer = Dialer::new(&DialerConfig::default()).unwrap();
    dialer.set_mode(Mode::WebSocket);
    tokio::time::pause();
    tokio::time::advance(WEBSOCKET_RECHECK_INTERVAL).await;
    tokio::time::resume();
    dial_peer_address(&dialer, listener.local_addr().unwrap().to_string()).await.unwrap();
    assert_eq!(dialer.get_mode(), Some(Mode::Direct));
    // A WebSocket attempt would have been first, and would have sent a ClientHello.
    let mut first = listener.accept().await.unwrap().0;
    assert_eq!(tokio::io::AsyncReadExt::read(&mut first, &mut [0]).await.unwrap(), 0);
}

#[test]
fn addresses_are_validated() {
    for text in ["relay.test:443", "127.0.0.1:1", "[::1]:443"] {
        assert_eq!(parse_address(text).to_string(), text);
    }
    for text in ["relay.test", "::1:443", ":443", "relay.test:65536", "a\r\nHost: b:443", "a b:443", "user@a:443"] {
        assert_eq!(Address::parse(text), None, "{text:?}");
    }
}

#[test]
fn no_proxy_matches_suffixes_addresses_and_networks() {
    let cases = [
        ("*", "a.test:443", true),
        ("corp.test", "corp.test:443", true),
        (".Corp.Test", "a.corp.test:443", true),
        ("*.corp.test", "a.corp.test:443", true),
        ("corp.test", "acorp.test:443", false),
        ("corp.test:443", "a.corp.test:443", true),
        ("corp.test:80", "a.corp.test:443", false),
        ("10.0.0.0/8", "10.2.3.4:443", true),
        ("10.0.0.0/8", "11.2.3.4:443", false),
        ("10.2.3.4:443", "10.2.3.4:443", true),
        ("::1", "[::1]:443", true),
        ("[::1]", "[::1]:443", true),
        ("", "a.test:443", false),
    ];
    for (entry, target, is_exception) in cases {
        let (proxy, no_proxy) = (Some("proxy.test:3128".into()), vec![entry.into()]);
        let dialer = Dialer::new(&DialerConfig { proxy, no_proxy, ..DialerConfig::default() }).unwrap();
        assert_eq!(!dialer.may_use_proxy(&parse_address(target)), is_exception, "{entry} {target}");
    }
}

#[test]
fn the_environment_fills_only_unset_fields() {
    let variables = [("HTTPS_PROXY", "socks5://a.test"), ("ALL_PROXY", "b.test:3128"), ("no_proxy", "c.test, d.test")];
    let dialer = Dialer::new(&read_environment(DialerConfig::default(), &variables)).unwrap();
    assert_eq!(dialer.proxy.as_ref().unwrap().address, parse_address("b.test:3128"));
    let uses_proxy =
        ["d.test:443", "127.0.0.1:443", "e.test:443"].map(|text| dialer.may_use_proxy(&parse_address(text)));
    assert_eq!(uses_proxy, [false, false, true]);

    let disabled = DialerConfig { proxy: Some(String::new()), ..DialerConfig::default() };
    assert!(Dialer::new(&read_environment(disabled, &variables)).unwrap().proxy.is_none());
}

#[test]
fn desktop_selects_the_proxy_only_if_nothing_else_does() {
    let desktop = ("XDG_CURRENT_DESKTOP", "GNOME");
    for (settings, variable, expected) in [
        ("", desktop, Some("system")),
        ("", ("auto_proxy", "http://a.test/a.pac"), Some("http://a.test/a.pac")),
        ("", ("HTTPS_PROXY", "a.test:3128"), None),
        ("proxy = ''", ("auto_proxy", "http://a.test/a.pac"), None),
        ("pac_url = ''", desktop, Some("")),
        ("mode = 'websocket'", desktop, None),
    ] {
        let config = read_environment(toml::from_str(settings).unwrap(), &[desktop, variable]);
        assert_eq!(config.pac_url.as_deref(), expected, "{settings} {variable:?}");
    }
}

#[test]
fn the_configuration_is_validated_and_hides_passwords() {
    let config: DialerConfig = toml::from_str("proxy = 'http://user:secret@a.test:3128'\nmode = 'websocket'").unwrap();
    assert_eq!(config.mode, ModeSetting::WebSocket);
    let debug_text = format!("{config:?} {:?}", Dialer::new(&config).unwrap());
    assert!(debug_text.contains("a.test:3128") && !debug_text.contains("secret"), "{debug_text}");
    assert_eq!(Mode::ProxyWebSocket.to_string(), "proxy-websocket");

    assert!(toml::from_str::<DialerConfig>("proxi = 'a.test'").is_err());
    let get_error = |text| Dialer::new(&toml::from_str(text).unwrap()).unwrap_err();
    assert_eq!(get_error("mode = 'proxy'"), ConfigError::MissingProxy);
    assert_eq!(get_error("pac_url = 'a.test/a.pac'"), ConfigError::InvalidPacUrl);
    assert_eq!(get_error("proxy = 'https://a.test'"), ConfigError::InvalidProxy);
    assert_eq!(get_error("proxy = 'http://user:123/secret@a.test'"), ConfigError::InvalidProxy);
    #[cfg(target_os = "linux")]
    assert!(matches!(get_error("congestion_control = 'unknown'"), ConfigError::CongestionControl { .. }));
}

#[tokio::test]
async fn pac_errors_omit_the_tokens_of_a_url_and_of_its_redirect() {
    use tokio::io::AsyncWriteExt;

    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap();
    let pac_url = Some(format!("http://secret@{address}/proxy.pac?token=secret#secret"));
    let config = DialerConfig { pac_url, ..DialerConfig::default() };
    let (dialer, target) = (Dialer::new(&config).unwrap(), parse_address("relay.test:443"));
    let send_redirect = async {
        let (mut socket, _) = listener.accept().await.unwrap();
        let response = b"HTTP/1.0 302 Found\r\nLocation: ftp://ada:secret@a.test/a.pac?token=secret\r\n\r\n";
        socket.write_all(response).await.unwrap();
        socket
    };
    let (result, _socket) = tokio::join!(dialer.pac_file.as_ref().unwrap().find_routes(&target), send_redirect);
    let (url, reason) = (format!("http://{address}/proxy.pac"), "it redirects to ftp://a.test/a.pac".into());
    assert_eq!(result, Err(DialError::PacFile { url, reason }));
    assert!(!format!("{config:?}").contains("secret"), "{config:?}");
}
