//! The web console's logins, guards and searches. `weir`'s tests drive it in Chromium.

use std::{collections::BTreeSet, fs, sync::Arc};

use serde_json::{Value, json};
use tokio::net::TcpStream;
use weir_controller::OidcConfig;
use weir_directory::{
    AdmissionError,
    access::{AccessBatch, AccessEntry, AccessEvent, Accessor, StreamAccess},
    diagnosis::{Bottleneck, ClientReport, DirectionDiagnosis, PathDiagnosis},
};
use weir_enrollment::{get_unix_seconds, send_access_batch};

use crate::support::{console::*, postgresql::PostgreSql, provider::Provider, *};

const PAGES: [&str; 13] = [
    "",
    "search?q=i",
    "sessions?name=york",
    "people",
    "people/ada",
    "people/ada/revocation",
    "people/ada/revocation?device=default",
    "services",
    "services/ssh",
    "access",
    "access.csv",
    "audit",
    "audit?q=ada&since=1h",
];

async fn start_network(database: Option<String>) -> Network {
    Network::start_with(1, |config| (config.console_listen, config.database) = (Some(reserve_address()), database))
        .await
}

async fn add_token(network: &Network, role: &str) -> String {
    network.run_admin(&format!("add-token {role} --role {role}")).await.unwrap().trim().into()
}

pub async fn log_in(network: &Network, role: &str) -> ConsoleClient {
    ConsoleClient::log_in(network.config.console_listen.unwrap(), &add_token(network, role).await).await
}

async fn fetch_form_key(client: &ConsoleClient) -> String {
    format!("form_key={}", client.fetch_page("").await.list_between("name=\"form_key\" value=\"", "\"")[0])
}

/// Returns the targets of the links below `prefix` in the page's tables.
async fn list_links(client: &ConsoleClient, target: &str, prefix: &str) -> Vec<String> {
    let response = client.fetch_page(target).await;
    assert_eq!(response.status, 200, "{target}: {}", response.body);
    response.list_between(&format!("<td><a href=\"/console/{prefix}/"), "\"").into_iter().map(String::from).collect()
}

#[tokio::test]
async fn every_address_needs_a_session_which_a_logout_or_the_tokens_revocation_ends() {
    let mut network = start_network(None).await;
    network.add_node("ada --group field").await;
    let (address, token) = (network.config.console_listen.unwrap(), add_token(&network, "help-desk").await);
    let (first, second) = (ConsoleClient::log_in(address, &token).await, ConsoleClient::log_in(address, &token).await);
    network.stop_replica(0).await;
    network.start_without_relays().await;
    for target in PAGES {
        let response = first.fetch_page(target).await;
        assert_eq!((response.status, response.get_header("cache-control")), (200, Some("no-store")), "{target}");
    }
    assert_eq!(first.fetch_page("people/bo").await.status, 404);

    assert_eq!(first.send_request("POST /console/logout", "", &fetch_form_key(&first).await).await.status, 303);
    assert_eq!(second.fetch_page("").await.status, 200);
    let mut clients = vec![first];
    // The last cookie has the token's hash and another nonce.
    let altered = format!("{}AAAAAAAAA", &second.cookie[..second.cookie.len() - 9]);
    let cookies = [String::new(), "weir-console=\u{e9}".into(), format!("weir-console={token}"), altered];
    clients.extend(cookies.map(|cookie| ConsoleClient { address, cookie }));
    for client in clients {
        for target in PAGES.into_iter().chain(["people/bo", "missing", "../api/v1/status"]) {
            let response = client.fetch_page(target).await;
            assert!(response.status == 401 && !response.body.contains("<table"), "{target}: {response:?}");
        }
    }
    let form = format!("token={}", add_token(&network, "scim").await);
    assert_eq!(second.send_request("POST /console/login", "", &form).await.status, 403);
    network.run_admin("revoke help-desk").await.unwrap();
    add_token(&network, "help-desk").await;
    assert_eq!(second.fetch_page("").await.status, 401);
    assert_eq!(second.send_request("POST /console/login", "", &format!("token={token}")).await.status, 401);
}

#[tokio::test]
async fn revocation_of_a_device_says_whether_it_can_sign_in_again() {
    let oidc = OidcConfig { issuer: "https://provider.test".into(), client_id: "weir".into(), ..OidcConfig::default() };
    let network =
        Network::start_with(1, |config| (config.console_listen, config.oidc) = (Some(reserve_address()), Some(oidc)))
            .await;
    network.add_node("ada --group field").await;
    let (client, target) = (log_in(&network, "help-desk").await, "people/ada/revocation?device=default");
    assert!(client.fetch_page(target).await.body.contains("it needs a new token to return"));
    network.run_admin("link ada subject-1").await.unwrap();
    let body = client.fetch_page(target).await.body;
    assert!(body.contains("it can sign in again") && !body.contains("new token"), "{body}");
}

#[tokio::test]
async fn revocation_needs_the_role_the_forms_key_and_the_consoles_origin() {
    let network = start_network(None).await;
    let (mut relay, ada) = (network.add_node("relay-0").await, network.add_node("ada --group field").await);
    let phone = network.enroll(&network.invite("ada --device phone").await, "phone").await.unwrap();
    let (auditor, owner) = (log_in(&network, "auditor").await, log_in(&network, "owner").await);
    let (line, key, auditor_key) =
        ("POST /console/people/ada/revocation", fetch_form_key(&owner).await, fetch_form_key(&auditor).await);
    assert!(!auditor.fetch_page("people/ada").await.body.contains("Revoke"));
    let version = network.get_version().await;
    for (client, headers, body) in [
        (&auditor, "", auditor_key.as_str()),
        (&owner, "", ""),
        (&owner, "", &auditor_key),
        (&owner, "Sec-Fetch-Site: cross-site\r\nSec-Fetch-Dest: document\r\n", &key),
        (&owner, "Sec-Fetch-Site: same-site\r\n", &key),
        (&owner, "Origin: http://controller.test:8080\r\n", &key),
        (&owner, "Origin: null\r\n", &key),
    ] {
        assert_eq!(client.send_request(line, headers, body).await.status, 403, "{headers} {body}");
    }
    assert_eq!(owner.fetch_page(&format!("people/ada/revocation?{key}")).await.status, 200);
    assert_eq!(owner.send_request("POST /console/people/relay-0/revocation", "", &key).await.status, 404);
    assert_eq!(owner.send_request(line, "", &format!("{key}&device=%3C")).await.status, 400);
    assert_eq!(owner.send_request("DELETE /console/people/ada", "", &key).await.status, 405);
    assert_eq!(network.get_version().await, version);

    // The relay does not poll, so the page warns that no relay holds the change.
    let response = owner.send_request(line, "Origin: http://controller.test\r\n", &format!("{key}&device=phone")).await;
    assert!(response.body.contains("Fewer than half of the relays have saved the revocation"), "{response:?}");
    relay.synchronize_directory().await;
    assert_eq!([&ada, &phone].map(|node| relay.admit_node(node)), [Ok(()), Err(AdmissionError::Revoked)]);
    owner.send_request(line, "Sec-Fetch-Site: same-origin\r\n", &key).await;
    assert_eq!(network.get_state("ada").await, "revoked");
    assert_eq!(network.query_admin("audit ada --limit 1").await[0]["actor"], "owner");
}

#[tokio::test]
async fn another_site_may_link_to_a_page_and_can_neither_embed_export_nor_log_in() {
    let network = start_network(None).await;
    let (client, token) = (log_in(&network, "auditor").await, add_token(&network, "owner").await);
    for (target, destination, expected) in [
        ("people", "document", 200),
        ("people", "iframe", 403),
        ("people", "script", 403),
        ("access.csv", "document", 403),
        (&format!("login?token={token}"), "document", 403),
    ] {
        let headers = format!("Sec-Fetch-Site: cross-site\r\nSec-Fetch-Dest: {destination}\r\n");
        assert_eq!(client.send_request(&format!("GET /console/{target}"), &headers, "").await.status, expected);
    }
    for (next, expected) in [
        ("/console/people%3Fq%3Da", "/console/people?q=a"),
        ("//other.example/console/", "/console/"),
        ("https://other.example/", "/console/"),
        ("/console/%3F%0d%0aSet-Cookie:a", "/console/"),
    ] {
        let response = client.fetch_page(&format!("login?token={token}&next={next}")).await;
        assert_eq!(response.get_header("location"), Some(expected));
    }
}

#[tokio::test]
async fn https_has_a_secure_cookie_and_accepts_neither_a_login_link_nor_a_loopback_session() {
    let (directory, generated) =
        (tempfile::tempdir().unwrap(), rcgen::generate_simple_self_signed(["controller.test".into()]).unwrap());
    let [certificate_path, key_path] = ["certificate.pem", "key.pem"].map(|name| directory.path().join(name));
    fs::write(&certificate_path, generated.cert.pem()).unwrap();
    fs::write(&key_path, generated.signing_key.serialize_pem()).unwrap();
    let network = Network::start_with(1, |config| {
        (config.certificate_file, config.key_file) = (Some(certificate_path), Some(key_path));
        config.console_listen = Some(reserve_address());
    })
    .await;
    let mut roots = rustls::RootCertStore::empty();
    roots.add(generated.cert.der().clone()).unwrap();
    let builder = rustls::ClientConfig::builder_with_provider(rustls::crypto::aws_lc_rs::default_provider().into());
    let config = builder.with_safe_default_protocol_versions().unwrap().with_root_certificates(roots);
    let connector = tokio_rustls::TlsConnector::from(Arc::new(config.with_no_client_auth()));
    let send_request = async |line: &str, headers: &str, body: &str| {
        let socket = TcpStream::connect(network.addresses[0]).await.unwrap();
        let stream = connector.connect("controller.test".try_into().unwrap(), socket).await.unwrap();
        exchange_messages(stream, line, headers, body).await
    };
    let token = add_token(&network, "owner").await;
    assert_eq!(send_request(&format!("GET /console/login?token={token}"), "", "").await.status, 401);
    let response = send_request("POST /console/login", "", &format!("token=+{token}%0D%0A")).await;
    let (cookie, attributes) = response.get_header("set-cookie").unwrap().split_once(';').unwrap();
    assert!(cookie.starts_with("__Host-") && attributes.ends_with("Secure; HttpOnly; SameSite=Lax"));
    let header = format!("Cookie: {cookie}\r\n");
    for (target, expected) in [("/", 303), ("/console/", 200), ("/api/v1/status", 401)] {
        assert_eq!(send_request(&format!("GET {target}"), &header, "").await.status, expected, "{target}");
    }
    network.invite("ada").await;
    let header = format!("Authorization: Bearer {token}\r\n");
    for (target, pointer, expected) in [
        ("identities/ada/details", "/identity/name", json!("ada")),
        ("access?user=ada&since=2h", "", json!({ "rows": [], "is_truncated": false })),
        ("audit/search?text=INVITE+ad&until=2999-01-01", "/0/subject", json!("ada")),
    ] {
        let reply: Value = send_request(&format!("GET /api/v1/{target}"), &header, "").await.body.parse().unwrap();
        assert_eq!(reply.pointer(pointer), Some(&expected), "{target}");
    }
    let header = format!("Cookie: __Host-{}\r\n", log_in(&network, "auditor").await.cookie);
    assert_eq!(send_request("GET /console/", &header, "").await.status, 401);
}

#[tokio::test]
async fn pages_agree_with_the_policy_and_the_connectors_report() {
    let network = start_network(None).await;
    network.apply_topology(&format!("{TOPOLOGY}[[policy]]\nusers = ['cy', 'di']\nservices = ['ssh']")).await.unwrap();
    for arguments in ["ada --group field", "bo --group ops", "cy", "di --group ops", "eve"] {
        network.invite(arguments).await;
    }
    network.run_admin("grant eve ops --for 1h").await.unwrap();
    network.run_admin("revoke di").await.unwrap();
    network.add_node("york-0").await.report_sessions(&["ada", "ada", "cy"]).await;
    let client = log_in(&network, "auditor").await;
    for (target, prefix, expected) in [
        ("people?service=ssh", "people", "bo cy eve"),
        ("people?service=tickets", "people", "ada bo eve"),
        ("people?group=OPS", "people", "bo eve"),
        ("people?state=online", "people", "ada cy"),
        ("people?state=revoked&page=99", "people", "di"),
        ("people?q=+D+", "people", "ada di"),
        ("sessions?name=york-0", "people", "ada ada cy"),
        ("services?user=ada", "services", "tickets"),
        ("services?user=di", "services", ""),
        ("services?site=york&q=ss", "services", "ssh"),
    ] {
        assert_eq!(list_links(&client, target, prefix).await.join(" "), expected, "{target}");
    }
    assert_eq!(client.fetch_page("search?q=TICK").await.get_header("location"), Some("/console/services/tickets"));
    assert!(
        client.fetch_page("").await.body.contains("Relays not-enrolled: <a href=\"/console/sessions?name=relay-0\">")
    );
}

#[tokio::test]
async fn text_in_any_parameter_stays_text() {
    let network = start_network(None).await;
    network.invite("ada").await;
    let (client, text) = (log_in(&network, "owner").await, "%22%27%3E%3Cscript%3E%00%25%C3%A9%ff");
    for page in PAGES.into_iter().filter(|page| !page.contains('?')).chain(["search", "sessions", "login"]) {
        for key in "q name group state service site health user since until before page device next token".split(' ') {
            let response = client.fetch_page(&format!("{page}?{key}={text}")).await;
            assert!(response.status < 500 && !response.body.contains("<script"), "{page} {key}: {response:?}");
            assert!(response.get_header("content-security-policy").unwrap().starts_with("default-src 'none'"));
        }
    }
}

/// Follows the links to older pages, and returns each piece of text between `start` and `end`.
async fn collect_pages(client: &ConsoleClient, target: &str, start: &str, end: &str) -> Vec<String> {
    let (mut values, mut next) = (Vec::new(), Some(target.to_owned()));
    while let Some(target) = next {
        let response = client.fetch_page(&target).await;
        values.extend(response.list_between(start, end).into_iter().map(String::from));
        let links = response.list_between("rel=\"next\" href=\"/console/", "\"");
        next = links.first().map(|link| link.replace("&amp;", "&"));
    }
    values
}

async fn check_searches(database: Option<String>) {
    let network = start_network(database).await;
    let (connector, client) = (network.add_node("york-0").await, log_in(&network, "auditor").await);
    let rows: String = (0..250).map(|index| format!("user_{index},field\n")).collect();
    fs::write(network.get_path("staff.csv"), format!("name,groups\nuserx1,field\n{rows}")).unwrap();
    network.run_admin("sync @staff.csv --yes --output @tokens.csv").await.unwrap();
    // Each millisecond has 70 streams, so every page ends within one.
    let now = get_unix_seconds() * 1000;
    let create_entry = |index: u64| {
        let access = StreamAccess {
            session_token: 1,
            session_id: 1,
            stream_index: index,
            service: "ssh".parse().unwrap(),
            destination: None,
            age_ms: 0,
            end: None,
        };
        let accessor = Accessor { user: format!("user_{index}").parse().unwrap(), device: "key-01".parse().unwrap() };
        AccessEntry { recorded_at: now - 10 + index / 70, accessor, event: AccessEvent::Stream(access) }
    };
    let entries = (0..250).map(create_entry).collect();
    let batch = AccessBatch { process: now * 1000, complete_until: now, entries, ..AccessBatch::default() };
    send_access_batch(&create_dialer(), &connector.identity, None, &batch).await.unwrap();

    for target in ["access?service=ssh&since=1h", "audit?q=USER_+field", "people?q=_"] {
        let names = collect_pages(&client, target, "href=\"/console/people/", "\"").await;
        assert_eq!((names.len(), BTreeSet::from_iter(&names).len()), (250, 250), "{target}");
    }
    for target in ["audit?q=%25", "audit?q=user&until=1h", "access?until=1h", "access?service=tickets"] {
        assert!(list_links(&client, target, "people").await.is_empty(), "{target}");
    }
    assert_eq!(client.fetch_page("access?since=yesterday").await.status, 400);
    let export = client.fetch_page("access.csv?user=user_7").await.body;
    assert_eq!((export.lines().count(), export), (2, network.run_admin("access --user user_7 --csv").await.unwrap()));
}

#[tokio::test]
async fn pages_of_a_search_have_each_row_once_on_sqlite() {
    check_searches(None).await;
}

#[tokio::test]
async fn pages_of_a_search_have_each_row_once_on_postgresql() {
    let database = PostgreSql::start(reserve_address());
    check_searches(Some(database.get_url())).await;
}

async fn log_out(client: &ConsoleClient) {
    assert_eq!(client.send_request("POST /console/logout", "", &fetch_form_key(client).await).await.status, 303);
}

#[tokio::test]
async fn restored_backup_does_not_revive_a_session_that_has_logged_out() {
    let database = PostgreSql::start(reserve_address());
    let mut network = start_network(Some(database.get_url())).await;
    let (address, token) = (network.config.console_listen.unwrap(), add_token(&network, "auditor").await);
    log_out(&ConsoleClient::log_in(address, &token).await).await;
    let client = ConsoleClient::log_in(address, &token).await;
    database.save_dump();
    log_out(&client).await;
    network.wait_for_own_copy().await;
    network.stop_replica(0).await;
    database.restore_dump();
    network.start_without_relays().await;
    assert_eq!(client.fetch_page("").await.status, 401);
    let (second, third) = (ConsoleClient::log_in(address, &token).await, ConsoleClient::log_in(address, &token).await);
    log_out(&second).await;
    for (client, expected) in [(client, 401), (second, 401), (third, 200)] {
        assert_eq!(client.fetch_page("").await.status, expected);
    }
}

#[tokio::test]
async fn session_works_on_every_replica_until_its_logout_or_its_expiry() {
    let database = PostgreSql::start(reserve_address());
    let mut network = Network::start_with(2, |config| config.database = Some(database.get_url())).await;
    let (token, addresses) = (add_token(&network, "auditor").await, [reserve_address(), reserve_address()]);
    let mut clients = Vec::new();
    for (index, address) in addresses.into_iter().enumerate() {
        network.stop_replica(index).await;
        network.config.console_listen = Some(address);
        network.start_replica(index).await;
        clients.push(ConsoleClient::log_in(address, &token).await);
    }
    let assert_statuses = async |expected: [u16; 2]| {
        for (client, expected) in clients.iter().zip(expected) {
            for address in addresses {
                assert_eq!(ConsoleClient { address, ..client.clone() }.fetch_page("").await.status, expected);
            }
        }
    };
    assert_statuses([200, 200]).await;
    log_out(&ConsoleClient { address: addresses[1], ..clients[0].clone() }).await;
    assert_statuses([401, 200]).await;
    database.execute_sql("UPDATE console_sessions SET expires_at = expires_at - 11 * 3600");
    assert_statuses([401, 200]).await;
    database.execute_sql("UPDATE console_sessions SET expires_at = expires_at - 3600");
    assert_statuses([401, 401]).await;
}

#[tokio::test]
async fn revoked_device_of_a_provider_is_shut_out_until_it_signs_in_again() {
    let provider = Provider::start().await;
    provider.set_claims("1", json!({ "email": "ada@example.com" }));
    let network = Network::start_with(1, |config| {
        (config.console_listen, config.oidc) = (Some(reserve_address()), Some(provider.create_config()));
    })
    .await;
    network.run_admin("link ada 1").await.unwrap();
    let (mut relay, client) = (network.add_node("relay-0").await, log_in(&network, "help-desk").await);
    let mut laptop = provider.sign_in(&network, "1", "laptop").await.unwrap();
    let device = network.query_admin("devices ada").await[0]["device"].take();
    let form = format!("{}&device={}", fetch_form_key(&client).await, device.as_str().unwrap());
    client.send_request("POST /console/people/ada/revocation", "", &form).await;
    relay.synchronize_directory().await;
    assert_eq!(relay.admit_node(&laptop), Err(AdmissionError::Revoked));
    assert!(laptop.renew_identity().await.is_err());
    let laptop = provider.sign_in(&network, "1", "laptop").await.unwrap();
    relay.synchronize_directory().await;
    assert_eq!(relay.admit_node(&laptop), Ok(()));
}

#[tokio::test]
async fn concurrent_revocations_of_a_device_or_a_person_both_succeed() {
    let network = start_network(None).await;
    network.add_node("ada").await;
    let client = log_in(&network, "help-desk").await;
    let (line, key) = ("POST /console/people/ada/revocation", fetch_form_key(&client).await);
    for (device, expected) in [("missing", 404), ("default", 303), ("", 303)] {
        let form = format!("{key}&device={device}");
        let (first, second) = tokio::join!(client.send_request(line, "", &form), client.send_request(line, "", &form));
        assert_eq!([first.status, second.status], [expected; 2], "{device}: {}", second.body);
    }
}

#[tokio::test]
async fn verdict_marks_only_the_session_of_its_device() {
    let network = start_network(None).await;
    let (connector, laptop) = (network.add_node("york-0").await, network.add_node("ada").await);
    let tablet = network.enroll(&network.invite("ada --device tablet").await, "tablet").await.unwrap();
    let direction = DirectionDiagnosis {
        bottleneck: Bottleneck::AccessLink,
        bytes_per_second: 60_000,
        segments: Default::default(),
    };
    let report = ClientReport::Path(PathDiagnosis { rtt_ms: 10, download: direction, upload: direction });
    connector.send_access_events(vec![(&tablet, AccessEvent::Client(report))]).await;
    connector.send_report_with(Some(vec![laptop.create_session(), tablet.create_session()]), &[]).await;
    let page = log_in(&network, "auditor").await.fetch_page("people/ada").await;
    let paths = page.list_between("<ol class=\"path\"", "</ol>");
    let list_matches = |text| paths.iter().map(|path| path.contains(text)).collect::<Vec<_>>();
    assert_eq!([">default<", ">tablet<", "(limit)"].map(list_matches), [[true, false], [false, true], [false, true]]);
}

#[tokio::test]
async fn each_name_counts_as_a_problem() {
    let network = start_network(None).await;
    let problems = network.query_admin("status").await["problems"].take();
    let counts: Vec<_> = problems.as_object().unwrap().values().map(|names| names.as_array().unwrap().len()).collect();
    assert!(counts.iter().any(|count| *count > 1), "{problems}");
    let expected = format!(">{} problems now", counts.iter().sum::<usize>());
    assert!(log_in(&network, "auditor").await.fetch_page("").await.body.contains(&expected));
}

#[tokio::test]
async fn session_that_a_dump_of_version_0_3_0_restores_is_invalid() {
    let network = start_network(None).await;
    let client = log_in(&network, "owner").await;
    let bytes = weir_directory::encode(&("weir-console", client.cookie.split_once('=').unwrap().1));
    let id =
        data_encoding::BASE64URL_NOPAD.encode(aws_lc_rs::digest::digest(&aws_lc_rs::digest::SHA256, &bytes).as_ref());
    log_out(&client).await;
    let options = sqlx::sqlite::SqliteConnectOptions::new().filename(network.get_path("replica-0/access.db"));
    let pool = sqlx::SqlitePool::connect_with(options).await.unwrap();
    let query = sqlx::query("INSERT INTO console_sessions VALUES ($1, $2)").bind(id).bind(i64::MAX);
    query.execute(&pool).await.unwrap();
    assert_eq!(client.fetch_page("").await.status, 401);
}
