//! The JSON API, through an HTTPS client that verifies the controller's certificate.

use std::{fs, sync::Arc, time::Duration};

use serde_json::{Value, json};
use tempfile::TempDir;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
};
use tokio_rustls::TlsConnector;
use weir_controller::OidcConfig;
use weir_directory::AdmissionError;

use crate::support::*;

/// After this time, an HTTP client may have given its request up.
pub const CLIENT_TIMEOUT: Duration = Duration::from_millis(1100);

pub struct Api {
    pub network: Network,
    connector: TlsConnector,
    _directory: TempDir,
}

impl Api {
    pub async fn start() -> Self {
        Self::start_with(None).await
    }

    pub async fn start_with(oidc: Option<OidcConfig>) -> Self {
        let (directory, generated) =
            (tempfile::tempdir().unwrap(), rcgen::generate_simple_self_signed(["controller.test".into()]).unwrap());
        let [certificate_path, key_path] = ["certificate.pem", "key.pem"].map(|name| directory.path().join(name));
        fs::write(&certificate_path, generated.cert.pem()).unwrap();
        fs::write(&key_path, generated.signing_key.serialize_pem()).unwrap();
        let network = Network::start_with(1, |config| {
            (config.certificate_file, config.key_file, config.oidc) = (Some(certificate_path), Some(key_path), oidc);
            config.console_listen = Some(reserve_address());
        })
        .await;
        let mut roots = rustls::RootCertStore::empty();
        roots.add(generated.cert.der().clone()).unwrap();
        let builder = rustls::ClientConfig::builder_with_provider(rustls::crypto::aws_lc_rs::default_provider().into());
        let config = builder.with_safe_default_protocol_versions().unwrap().with_root_certificates(roots);
        Self { network, connector: Arc::new(config.with_no_client_auth()).into(), _directory: directory }
    }

    pub async fn add_token(&self, arguments: &str) -> String {
        self.network.run_admin(&format!("add-token {arguments}")).await.unwrap().trim().into()
    }

    /// `line` is a method and a path below the API's root. A `body` of `null` is left out.
    pub async fn send_request(&self, token: &str, line: &str, body: Value) -> (u16, Value) {
        self.send_request_below("/api/v1/", token, line, body).await
    }

    pub async fn send_request_below(&self, root: &str, token: &str, line: &str, body: Value) -> (u16, Value) {
        self.send_delayed_request(root, token, line, body, async {}).await
    }

    async fn connect(&self) -> tokio_rustls::client::TlsStream<TcpStream> {
        let socket = TcpStream::connect(self.network.addresses[0]).await.unwrap();
        self.connector.connect("controller.test".try_into().unwrap(), socket).await.unwrap()
    }

    /// Runs `delay` between the TLS handshake and the request, as if the controller had been paused.
    pub async fn send_delayed_request(
        &self,
        root: &str,
        token: &str,
        line: &str,
        body: Value,
        delay: impl Future<Output = ()>,
    ) -> (u16, Value) {
        let mut stream = self.connect().await;
        delay.await;
        let (line, body) =
            (line.replacen(' ', &format!(" {root}"), 1), if body.is_null() { String::new() } else { body.to_string() });
        let headers =
            format!("Host: controller.test\r\nAuthorization: Bearer {token}\r\nContent-Length: {}", body.len());
        stream.write_all(format!("{line} HTTP/1.1\r\n{headers}\r\n\r\n{body}").as_bytes()).await.unwrap();
        stream.flush().await.unwrap();
        let mut response = String::new();
        stream.read_to_string(&mut response).await.unwrap();
        let body = response.split_once("\r\n\r\n").unwrap().1;
        (response[9..12].parse().unwrap(), if body.is_empty() { Value::Null } else { body.parse().unwrap() })
    }

    async fn require_success(&self, token: &str, line: &str, body: Value) -> Value {
        let (status, reply) = self.send_request(token, line, body).await;
        assert_eq!(status, 200, "{line}: {reply}");
        reply
    }
}

#[tokio::test]
async fn technician_is_invited_regrouped_and_revoked_as_by_the_command_line() {
    let api = Api::start().await;
    let (network, token) = (&api.network, api.add_token("portal --role owner").await);
    let mut relay = network.add_node("relay-0").await;
    let mut devices = Vec::new();
    for body in [
        json!({ "name": "O'Neil+x@example.com", "groups": ["field"] }),
        json!({ "name": "o'neil+x@example.com", "device": "phone" }),
    ] {
        let issued = api.require_success(&token, "POST invitations", body).await;
        devices.push(network.enroll(issued["token"].as_str().unwrap(), &devices.len().to_string()).await.unwrap());
    }
    let path = "identities/o%27neil+x%40example.com";
    api.require_success(&token, &format!("PUT {path}/grants/ops"), json!({ "duration": "8h" })).await;
    api.require_success(&token, &format!("DELETE {path}/devices/phone"), Value::Null).await;
    relay.synchronize_directory().await;
    assert_eq!(
        (relay.is_authorized(&devices[0], "ssh"), relay.admit_node(&devices[1])),
        (true, Err(AdmissionError::Revoked))
    );
    assert_eq!(
        api.require_success(&token, &format!("GET {path}"), Value::Null).await["groups"],
        json!(["field", "ops"])
    );

    api.require_success(&token, &format!("DELETE {path}/grants/ops"), Value::Null).await;
    api.require_success(&token, &format!("PUT {path}/groups"), json!({ "groups": [] })).await;
    relay.synchronize_directory().await;
    assert!(!relay.is_authorized(&devices[0], "tickets"));
    api.require_success(&token, &format!("DELETE {path}"), Value::Null).await;
    for (line, command) in [
        ("identities?kind=technician", "list technicians"),
        ("devices", "devices"),
        ("audit?name=portal&limit=50", "audit portal"),
        ("audit/verification", "audit --verify"),
        ("topology", "topology"),
        ("nodes", "nodes"),
        ("services", "services"),
        ("sessions", "sessions"),
    ] {
        assert_eq!(
            api.require_success(&token, &format!("GET {line}"), Value::Null).await,
            network.query_admin(command).await,
            "{line}"
        );
    }
    assert_eq!(network.query_admin("audit --limit 1").await[0]["actor"], "portal");
}

#[tokio::test]
async fn token_works_only_within_its_role_and_lifetime_and_until_its_revocation() {
    let api = Api::start().await;
    api.network.invite("ada --group field").await;
    let (token, brief_token) =
        (api.add_token("desk --role help-desk").await, api.add_token("brief --role auditor --lifetime 1s").await);
    assert!(api.network.run_admin("add-token desk --role owner").await.unwrap_err().contains("in use"));
    assert!(api.network.run_admin("add-token ada --role owner").await.unwrap_err().contains("name of a technician"));
    api.require_success(&token, "POST invitations", json!({ "name": "ada" })).await;
    assert_eq!(api.send_request(&token, "PUT identities/ada/groups", json!({ "groups": ["ops"] })).await.0, 403);
    assert_eq!(api.send_request(&token, "DELETE identities/admin", Value::Null).await.0, 403);
    wait_until("the token expires", async || api.send_request(&brief_token, "GET status", Value::Null).await.0 == 401)
        .await;

    for command in ["rotate-key", "retire-keys"] {
        api.network.run_admin(command).await.unwrap();
    }
    api.require_success(&token, "GET status", Value::Null).await;
    api.network.run_admin("revoke desk").await.unwrap();
    let successor = api.add_token("desk --role auditor").await;
    for invalid in [&token, "", &successor[..successor.len() - 1]] {
        assert_eq!(api.send_request(invalid, "GET status", Value::Null).await.0, 401);
    }
    api.require_success(&successor, "GET status", Value::Null).await;
}

#[tokio::test]
async fn bad_or_destructive_request_changes_nothing() {
    let api = Api::start().await;
    let token = api.add_token("portal --role owner").await;
    let rows: Vec<_> = (0..20).map(|index| json!({ "name": format!("user-{index}"), "groups": ["field"] })).collect();
    let reply = api.require_success(&token, "PUT staff", json!({ "technicians": rows })).await;
    api.network.enroll(reply["tokens"][0]["token"].as_str().unwrap(), "laptop").await.unwrap();
    let (audit, renamed) = (api.network.query_admin("audit").await, TOPOLOGY.replace("field", "sales"));
    let ungrouped: Vec<_> = rows.iter().map(|row| json!({ "name": row["name"], "groups": [] })).collect();
    for (line, body, expected_status, expected_text) in [
        ("PUT staff", json!({ "technicians": rows[..2] }), 422, "would revoke 18"),
        ("PUT staff", json!({ "technicians": ungrouped }), 422, "everyone's access"),
        ("PUT staff", json!({ "technicians": rows[..1], "dry_run": true }), 200, "user-19"),
        ("PUT staff", json!({ "technicians": [], "dry_run": true }), 422, "no active technician"),
        ("PUT staff", json!({ "technicians": [], "max_revocations": 20 }), 422, "no active technician"),
        ("PUT staff", json!({ "technicians": rows, "dryrun": true }), 400, "dryrun"),
        ("PUT topology", json!({ "topology": renamed }), 409, "memberships deleted: 20"),
        ("PUT topology", json!({ "topology": "regions = 1" }), 422, "line 1"),
        ("DELETE identities/user-0?dry_run=true", Value::Null, 400, "dry_run"),
        ("DELETE identities/user-0", json!({ "device": "phone" }), 400, "no body"),
        ("DELETE identities/user-0/", Value::Null, 404, "no such path"),
        ("DELETE identities/user-0/devices/", Value::Null, 400, "invalid name"),
        ("DELETE identities/user-0/devices/phone", Value::Null, 404, "no device"),
        ("GET identities/absent", Value::Null, 404, "absent"),
        ("POST invitations", json!({ "name": "user-0" }), 409, "re_enroll"),
        ("POST invitations", json!({ "name": "ada", "groups": ["absent"] }), 422, "unknown group"),
        ("POST status", Value::Null, 405, "GET"),
    ] {
        let (status, reply) = api.send_request(&token, line, body).await;
        assert!(status == expected_status && reply.to_string().contains(expected_text), "{line}: {status} {reply}");
    }
    assert_eq!(api.network.query_admin("audit").await, audit);
    api.require_success(&token, "PUT topology", json!({ "topology": renamed, "allow_losses": true })).await;
}

#[tokio::test]
async fn delayed_request_does_not_undo_a_later_command() {
    let api = Api::start().await;
    let (network, token) = (&api.network, api.add_token("portal --role owner").await);
    network.add_node("ada --group field").await;
    for (line, body, later) in [
        ("PUT identities/ada/groups", json!({ "groups": ["ops"] }), "set-groups ada field"),
        ("POST invitations", json!({ "name": "ada", "re_enroll": true }), "revoke ada"),
        ("POST invitations", json!({ "name": "bo", "re_enroll": true, "groups": ["ops"] }), "revoke --force bo"),
    ] {
        let mut expected = Value::Null;
        let run_later = async {
            network.run_admin(later).await.unwrap();
            expected = network.query_admin("list technicians").await;
            tokio::time::sleep(CLIENT_TIMEOUT).await;
        };
        assert_eq!(api.send_delayed_request("/api/v1/", &token, line, body, run_later).await.0, 409, "{line}");
        assert_eq!(network.query_admin("list technicians").await, expected, "{line}");
    }
}

#[tokio::test]
async fn repeated_staff_list_returns_the_tokens_of_a_lost_reply_once() {
    check_lost_staff_reply(false).await;
}

#[tokio::test]
async fn repeated_staff_list_returns_the_tokens_of_a_lost_reply_after_a_restart() {
    check_lost_staff_reply(true).await;
}

async fn check_lost_staff_reply(is_restarted: bool) {
    // The reply exceeds the sockets' buffers, so it cannot be written out unless it is read.
    const JOINER_COUNT: usize = 30_000;
    let mut api = Api::start().await;
    let token = api.add_token("portal --role owner").await;
    let mut relay = if is_restarted { Some(api.network.add_node("relay-0").await) } else { None };
    let rows = (0..JOINER_COUNT).map(|index| json!({ "name": format!("{index:064}"), "groups": ["field"] }));
    let body = json!({ "technicians": Vec::from_iter(rows) });
    let (mut stream, text) = (api.connect().await, body.to_string());
    let headers = format!("Authorization: Bearer {token}\r\nContent-Length: {}", text.len());
    stream.write_all(format!("PUT /api/v1/staff HTTP/1.1\r\n{headers}\r\n\r\n{text}").as_bytes()).await.unwrap();
    stream.flush().await.unwrap();
    stream.read_u8().await.unwrap();
    if let Some(relay) = &mut relay {
        api.network.stop_replica(0).await;
        api.network.start_replica(0).await;
        relay.synchronize_directory().await;
    }
    drop(stream);
    let reply = api.require_success(&token, "PUT staff", body.clone()).await;
    assert_eq!(reply["tokens"].as_array().unwrap().len(), JOINER_COUNT);
    assert_eq!(api.require_success(&token, "PUT staff", body).await["tokens"], json!([]));
}
