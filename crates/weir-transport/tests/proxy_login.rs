//! How often a proxy sees a password that it rejects.

mod support;

use std::{
    sync::{
        Arc, Mutex,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use futures_util::future::join_all;
use support::{mock::*, *};
use tokio::{io::AsyncWriteExt, sync::watch};
use weir_directory::StateDirectory;
use weir_transport::{DialError, Dialer, FIRST_LOGIN_RETRY_DELAY, ModeSetting, PROXY_LOGIN_FILE};

/// A proxy that accepts `user:new` while its login backend is up.
struct LoginProxy {
    mock: Mock,
    backend: Arc<Mutex<Backend>>,
    /// Replies wait while this is false.
    is_replying: watch::Sender<bool>,
    state_directory: tempfile::TempDir,
}

#[derive(Default)]
struct Backend {
    is_down: bool,
    failure_count: usize,
}

impl LoginProxy {
    async fn start(rejection: &'static str) -> Self {
        let (node, backend) = (start_node().await.address, Arc::<Mutex<Backend>>::default());
        let (shared_backend, (is_replying, receiver)) = (backend.clone(), watch::channel(true));
        let mock = start_mock(move |mut stream| {
            let (backend, mut receiver) = (shared_backend.clone(), receiver.clone());
            async move {
                let head = read_head(&mut stream).await?;
                let is_accepted = head.contains("Basic dXNlcjpuZXc=") && !backend.lock().unwrap().is_down;
                let has_password = head.contains("Proxy-Authorization");
                backend.lock().unwrap().failure_count += usize::from(has_password && !is_accepted);
                receiver.wait_for(|&is_replying| is_replying).await.unwrap();
                if !is_accepted && !head.contains(OPEN_TARGET) {
                    return stream.write_all(if has_password { rejection } else { CHALLENGE }.as_bytes()).await;
                }
                stream.write_all(b"HTTP/1.1 200 OK\r\n\r\n").await?;
                forward_stream(stream, node).await
            }
        });
        Self { mock: mock.await, backend, is_replying, state_directory: tempfile::tempdir().unwrap() }
    }

    /// Each dialer shares only the state directory with the others, as another process would.
    fn build_dialer(&self, password: &str) -> Dialer {
        let dialer = build_dialer(ModeSetting::Proxy, Some(format!("user:{password}@{}", self.mock.address)));
        dialer.set_state_directory(&StateDirectory::new(self.state_directory.path()));
        dialer
    }

    fn count_failures(&self) -> usize {
        self.backend.lock().unwrap().failure_count
    }
}

/// The proxy admits anyone to it.
const OPEN_TARGET: &str = "open.test:443";
const CHALLENGE: &str = "HTTP/1.1 407 Denied\r\nProxy-Authenticate: Basic\r\n\r\n";

async fn assert_rejected(dialer: &Dialer) {
    let error = dial_node(dialer, &[PROXY_TARGET; 3]).await.unwrap_err();
    assert!(matches!(error, DialError::ProxyAuthentication { has_credentials: true, .. }), "{error}");
}

#[tokio::test]
async fn concurrent_processes_send_a_wrong_password_once_and_a_corrected_one_at_once() {
    for rejection in [CHALLENGE, "HTTP/1.1 401 Unauthorized\r\nWWW-Authenticate: Basic\r\n\r\n"] {
        let proxy = LoginProxy::start(rejection).await;
        let dialers = [(); 8].map(|()| proxy.build_dialer("old"));
        join_all(dialers.iter().map(assert_rejected)).await;
        dialers[0].measure_rtt(&[PROXY_TARGET.into()]).await.unwrap_err();
        dial_node(&proxy.build_dialer("new"), &[PROXY_TARGET]).await.unwrap();
        assert_rejected(&proxy.build_dialer("old")).await;
        assert_eq!(proxy.count_failures(), 1);
    }
}

#[tokio::test]
async fn process_without_a_usable_state_directory_sends_a_wrong_password_once() {
    let proxy = LoginProxy::start(CHALLENGE).await;
    std::fs::create_dir(proxy.state_directory.path().join(PROXY_LOGIN_FILE)).unwrap();
    let dialer = proxy.build_dialer("old");
    join_all([&dialer; 8].map(assert_rejected)).await;
    assert_eq!(proxy.count_failures(), 1);
}

#[tokio::test]
async fn rejection_of_a_cancelled_dial_is_recorded() {
    let proxy = LoginProxy::start(CHALLENGE).await;
    let (dialer, addresses) = (proxy.build_dialer("old"), [PROXY_TARGET.to_owned()]);
    proxy.is_replying.send_replace(false);
    tokio::select! {
        result = dialer.measure_rtt(&addresses) => panic!("the dial ended with {result:?}"),
        () = wait_until(|| proxy.count_failures() == 1) => {}
    }
    proxy.is_replying.send_replace(true);
    assert_rejected(&dialer).await;
    assert_eq!(proxy.count_failures(), 1);
}

#[tokio::test]
async fn rejection_that_arrives_after_the_step_timeout_is_recorded() {
    let proxy = LoginProxy::start(CHALLENGE).await;
    let dialer = proxy.build_dialer("old");
    let short_timeout_dialer = dialer.clone().with_step_timeout(Duration::from_millis(200));
    proxy.is_replying.send_replace(false);
    let error = short_timeout_dialer.measure_rtt(&[PROXY_TARGET.into()]).await.unwrap_err();
    assert!(matches!(error, DialError::TimedOut { .. }), "{error}");
    proxy.is_replying.send_replace(true);
    assert_rejected(&dialer).await;
    assert_eq!(proxy.count_failures(), 1);
}

#[tokio::test]
async fn deleting_the_file_permits_a_login_in_a_running_process() {
    let proxy = LoginProxy::start(CHALLENGE).await;
    let dialer = proxy.build_dialer("new");
    proxy.backend.lock().unwrap().is_down = true;
    assert_rejected(&dialer).await;
    proxy.backend.lock().unwrap().is_down = false;
    assert_rejected(&dialer).await;
    std::fs::remove_file(proxy.state_directory.path().join(PROXY_LOGIN_FILE)).unwrap();
    dial_node(&dialer, &[PROXY_TARGET]).await.unwrap();
}

#[tokio::test]
async fn password_of_a_domain_account_is_not_sent_by_basic_to_a_proxy_with_ntlm() {
    for account in ["CORP%5Cada", "ada%40corp.example"] {
        let heads = Arc::<Mutex<String>>::default();
        let shared_heads = heads.clone();
        let mock = start_mock(move |mut stream| {
            let heads = shared_heads.clone();
            async move {
                let head = read_head(&mut stream).await?;
                heads.lock().unwrap().push_str(&head);
                stream.write_all(CHALLENGE.replace("Basic", "Basic, NTLM").as_bytes()).await
            }
        });
        let mock = mock.await;
        assert_rejected(&build_dialer(ModeSetting::Proxy, Some(format!("{account}:secret@{}", mock.address)))).await;
        let heads = heads.lock().unwrap();
        assert!(heads.contains("Proxy-Authorization: NTLM") && !heads.contains("Basic"), "{account}: {heads}");
    }
}

#[tokio::test]
async fn only_a_target_that_demands_a_login_gets_the_retry_of_a_rejected_password() {
    let proxy = LoginProxy::start(CHALLENGE).await;
    let dialer = proxy.build_dialer("new");
    proxy.backend.lock().unwrap().is_down = true;
    assert_rejected(&dialer).await;
    tokio::time::sleep(FIRST_LOGIN_RETRY_DELAY).await;
    dial_node(&dialer, &[OPEN_TARGET]).await.unwrap();
    assert_eq!(proxy.count_failures(), 1);
    proxy.backend.lock().unwrap().is_down = false;
    for _ in 0..2 {
        dial_node(&dialer, &[PROXY_TARGET]).await.unwrap();
    }
}

/// Starts a proxy that answers a request without a password with `refusal`, and rejects the first `rejection_count` passwords.
async fn start_proxy_without_challenge(refusal: &'static str, rejection_count: usize) -> (Mock, Arc<AtomicUsize>) {
    let (node, login_count) = (start_node().await.address, Arc::<AtomicUsize>::default());
    let shared_count = login_count.clone();
    let mock = start_mock(move |mut stream| {
        let login_count = shared_count.clone();
        async move {
            if !read_head(&mut stream).await?.contains("Proxy-Authorization: Basic") {
                return stream.write_all(refusal.as_bytes()).await;
            }
            if login_count.fetch_add(1, Relaxed) < rejection_count {
                return stream.write_all(CHALLENGE.as_bytes()).await;
            }
            stream.write_all(b"HTTP/1.1 200 OK\r\n\r\n").await?;
            forward_stream(stream, node).await
        }
    });
    (mock.await, login_count)
}

#[tokio::test]
async fn domain_account_uses_basic_after_status_407_without_a_scheme_but_not_after_403() {
    for account in ["CORP%5Cada", "ada%40corp.example"] {
        // A proxy with NTLM may forbid a target before it asks for a login.
        for (refusal, is_sent) in [("HTTP/1.1 407 Denied\r\n\r\n", true), ("HTTP/1.1 403 Denied\r\n\r\n", false)] {
            let (mock, login_count) = start_proxy_without_challenge(refusal, 0).await;
            let dialer = build_dialer(ModeSetting::Proxy, Some(format!("{account}:secret@{}", mock.address)));
            let is_connected = dial_node(&dialer, &[PROXY_TARGET]).await.is_ok();
            assert_eq!([is_connected, login_count.load(Relaxed) > 0], [is_sent; 2], "{account}: {refusal}");
        }
    }
}

/// Returns the file that release 0.3.0 writes once `proxy` has accepted `credentials`.
fn encode_released_record(proxy: &str, credentials: &str) -> Vec<u8> {
    use aws_lc_rs::pbkdf2;
    use base64::prelude::{BASE64_STANDARD, Engine};
    let (mut key, secret, count) = ([0u8; 4], BASE64_STANDARD.encode(credentials), 10_000.try_into().unwrap());
    pbkdf2::derive(pbkdf2::PBKDF2_HMAC_SHA256, count, proxy.as_bytes(), secret.as_bytes(), &mut key);
    weir_directory::encode(&vec![(key, (Some(Duration::from_secs(1)), Duration::ZERO, 0u32, None::<Duration>))])
}

#[tokio::test]
async fn status_403_leads_to_basic_only_for_a_password_that_the_release_has_sent_to_that_proxy() {
    let (mock, login_count) = start_proxy_without_challenge("HTTP/1.1 403 Denied\r\n\r\n", 0).await;
    let proxy = mock.address.to_string();
    for (recorded_proxy, recorded_credentials, is_sent) in [
        ("other.test:3128", "ada@corp.example:secret", false),
        (&proxy, "ada@corp.example:older", false),
        (&proxy, "ada@corp.example:secret", true),
    ] {
        let state_directory = tempfile::tempdir().unwrap();
        let record = encode_released_record(recorded_proxy, recorded_credentials);
        std::fs::write(state_directory.path().join(PROXY_LOGIN_FILE), record).unwrap();
        // The second dialer stands for the next process.
        for _ in 0..2 {
            let dialer = build_dialer(ModeSetting::Proxy, Some(format!("ada%40corp.example:secret@{proxy}")));
            dialer.set_state_directory(&StateDirectory::new(state_directory.path()));
            let is_connected = dial_node(&dialer, &[PROXY_TARGET]).await.is_ok();
            assert_eq!([is_connected, login_count.load(Relaxed) > 0], [is_sent; 2], "{recorded_credentials}");
        }
    }
}

#[tokio::test]
async fn rejections_that_the_release_has_recorded_still_withhold_the_password() {
    let proxy = LoginProxy::start(CHALLENGE).await;
    let bytes = encode_released_record(&proxy.mock.address.to_string(), "ada@corp.example:old");
    let key: [u8; 4] = bytes[1..5].try_into().unwrap();
    let now = std::time::SystemTime::UNIX_EPOCH.elapsed().unwrap();
    let records = weir_directory::encode(&vec![(key, (None::<Duration>, now, 2u32, None::<Duration>))]);
    std::fs::write(proxy.state_directory.path().join(PROXY_LOGIN_FILE), records).unwrap();
    let dialer = build_dialer(ModeSetting::Proxy, Some(format!("ada%40corp.example:old@{}", proxy.mock.address)));
    dialer.set_state_directory(&StateDirectory::new(proxy.state_directory.path()));
    assert_rejected(&dialer).await;
    assert_eq!(proxy.count_failures(), 0);
}

#[tokio::test]
async fn login_of_this_release_does_not_count_as_one_by_basic() {
    let is_forbidden = Arc::<std::sync::atomic::AtomicBool>::default();
    let (node, shared_flag, basic_count) =
        (start_node().await.address, is_forbidden.clone(), Arc::<AtomicUsize>::default());
    let shared_count = basic_count.clone();
    let mock = start_mock(move |mut stream| {
        let (is_forbidden, basic_count) = (shared_flag.load(Relaxed), shared_count.clone());
        async move {
            let has_password = read_head(&mut stream).await?.contains("Proxy-Authorization");
            basic_count.fetch_add((is_forbidden && has_password).into(), Relaxed);
            if is_forbidden || !has_password {
                return stream
                    .write_all(if is_forbidden { "HTTP/1.1 403 Denied\r\n\r\n" } else { CHALLENGE }.as_bytes())
                    .await;
            }
            stream.write_all(b"HTTP/1.1 200 OK\r\n\r\n").await?;
            forward_stream(stream, node).await
        }
    });
    let (mock, state_directory) = (mock.await, tempfile::tempdir().unwrap());
    for is_connected in [true, false] {
        let dialer = build_dialer(ModeSetting::Proxy, Some(format!("ada%40corp.example:secret@{}", mock.address)));
        dialer.set_state_directory(&StateDirectory::new(state_directory.path()));
        assert_eq!(dial_node(&dialer, &[PROXY_TARGET]).await.is_ok(), is_connected);
        is_forbidden.store(true, Relaxed);
    }
    assert_eq!(basic_count.load(Relaxed), 0);
}

#[tokio::test]
async fn rejected_password_is_retried_however_the_proxy_refuses_a_request_without_it() {
    let check_retry = async |refusal: &'static str| {
        let (mock, login_count) = start_proxy_without_challenge(refusal, 1).await;
        let dialer = build_dialer(ModeSetting::Proxy, Some(format!("ada:secret@{}", mock.address)));
        assert!(dial_node(&dialer, &[PROXY_TARGET]).await.is_err() && login_count.load(Relaxed) == 1, "{refusal:?}");
        tokio::time::sleep(FIRST_LOGIN_RETRY_DELAY).await;
        assert!(dial_node(&dialer, &[PROXY_TARGET]).await.is_ok(), "no retry after {refusal:?}");
    };
    let refusals = ["HTTP/1.1 302 Login\r\n\r\n", "HTTP/1.1 403 Denied\r\n\r\n", "HTTP/1.1 200 OK\r\n\r\n<html>", ""];
    join_all(refusals.map(check_retry)).await;
}
