//! An OpenID provider on loopback whose answers a test can falsify.

use std::{
    collections::HashMap,
    convert::Infallible,
    sync::{Arc, Mutex, MutexGuard},
    time::Duration,
};

use http_body_util::{BodyExt, Full};
use hyper::{Response, body::Bytes, server::conn::http1, service::service_fn};
use hyper_util::rt::TokioIo;
use jsonwebtoken::{Algorithm, EncodingKey, Header, jwk::Jwk};
use serde_json::{Value, json};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpListener, TcpStream},
};
use url::Url;
use weir_controller::OidcConfig;
use weir_enrollment::{Login, api::NetworkDocument, get_unix_seconds};

use super::{Network, Node, create_dialer, load_authority};

#[derive(Clone)]
pub struct Provider {
    pub issuer: String,
    state: Arc<Mutex<ProviderState>>,
}

pub struct ProviderState {
    pub published_key: EncodingKey,
    pub signing_key: (Algorithm, EncodingKey),
    /// By subject. They replace the standard claims of an ID token, and `null` removes one.
    pub users: HashMap<String, Value>,
    /// The answer to every token request, if it is set.
    pub error: Option<(u16, &'static str)>,
    /// The claims of the UserInfo endpoint besides `sub`, which is `1`. Without them it has no such endpoint.
    pub user_info: Option<Value>,
    pub has_refreshed_id_token: bool,
    /// Between the rotation of a token and the answer.
    pub refresh_delay: Duration,
    pub refresh_count: usize,
    /// The subject and nonce of each code or refresh token. Each works once.
    grants: HashMap<String, (String, Option<String>)>,
}

pub fn generate_key() -> EncodingKey {
    EncodingKey::from_ec_der(&rcgen::KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256).unwrap().serialize_der())
}

impl Provider {
    pub async fn start() -> Self {
        let (listener, key) = (TcpListener::bind("127.0.0.1:0").await.unwrap(), generate_key());
        let state = ProviderState {
            published_key: key.clone(),
            signing_key: (Algorithm::ES256, key),
            users: HashMap::new(),
            error: None,
            user_info: None,
            has_refreshed_id_token: true,
            refresh_delay: Duration::ZERO,
            refresh_count: 0,
            grants: HashMap::new(),
        };
        let provider =
            Self { issuer: format!("http://{}", listener.local_addr().unwrap()), state: Arc::new(state.into()) };
        tokio::spawn(provider.clone().serve_connections(listener));
        provider
    }

    pub fn create_config(&self) -> OidcConfig {
        OidcConfig { issuer: self.issuer.clone(), client_id: "weir".into(), ..OidcConfig::default() }
    }

    pub fn lock_state(&self) -> MutexGuard<'_, ProviderState> {
        self.state.lock().unwrap()
    }

    pub fn set_claims(&self, subject: &str, claims: Value) {
        self.lock_state().users.insert(subject.into(), claims);
    }

    /// Runs the browser flow as `subject`, for the state directory `directory_name`.
    pub async fn sign_in(&self, network: &Network, subject: &str, directory_name: &str) -> Result<Node, String> {
        let (dialer, state_directory) = (create_dialer(), network.get_state_directory(directory_name));
        let authority = load_authority(network);
        let key = data_encoding::BASE64.encode(&authority.chain().newest_key().0);
        let document = Some(NetworkDocument { controllers: authority.controllers, key });
        let login = Login::start(&dialer, &state_directory, document, "laptop".parse().unwrap(), false).await;
        let follow_url = |url: &Url| {
            let query: HashMap<_, _> = url.query_pairs().into_owned().collect();
            let code = self.lock_state().add_grant(subject, Some(query["nonce"].clone()));
            let address = Url::parse(&query["redirect_uri"]).unwrap().authority().to_owned();
            tokio::spawn(async move {
                for state in ["forged", &query["state"]] {
                    let (mut stream, mut response) = (TcpStream::connect(&address).await.unwrap(), String::new());
                    stream
                        .write_all(format!("GET /?code={code}&state={state} HTTP/1.1\r\n\r\n").as_bytes())
                        .await
                        .unwrap();
                    stream.read_to_string(&mut response).await.unwrap();
                    assert_eq!(response.contains("200 OK"), state != "forged");
                }
            });
        };
        let result = async { login?.run_browser_flow(follow_url).await }.await;
        result.map(|_| Node::load(state_directory.clone())).map_err(|error| error.to_string())
    }

    async fn serve_connections(self, listener: TcpListener) {
        loop {
            let (socket, _) = listener.accept().await.unwrap();
            let service = service_fn(async |request: hyper::Request<hyper::body::Incoming>| {
                let (head, body) = request.into_parts();
                let form: HashMap<_, _> =
                    url::form_urlencoded::parse(&body.collect().await.unwrap().to_bytes()).into_owned().collect();
                let delay =
                    if form.contains_key("refresh_token") { self.lock_state().refresh_delay } else { Duration::ZERO };
                // As Okta is reported to answer.
                let (status, body) = match head.headers.contains_key("authorization") && form.contains_key("client_id")
                {
                    true => (401, json!({ "error": "invalid_request" })),
                    false => self.lock_state().answer_request(&self.issuer, head.uri.path(), form),
                };
                tokio::time::sleep(delay).await;
                Ok::<_, Infallible>(
                    Response::builder().status(status).body(Full::<Bytes>::from(body.to_string())).unwrap(),
                )
            });
            let _ = http1::Builder::new().keep_alive(false).serve_connection(TokioIo::new(socket), service).await;
        }
    }
}

impl ProviderState {
    fn add_grant(&mut self, subject: &str, nonce: Option<String>) -> String {
        let secret = rand::random::<u128>().to_string();
        self.grants.insert(secret.clone(), (subject.into(), nonce));
        secret
    }

    fn answer_request(&mut self, issuer: &str, path: &str, form: HashMap<String, String>) -> (u16, Value) {
        if path == "/keys" {
            return (
                200,
                json!({ "keys": [{ "kty": "unknown" }, Jwk::from_encoding_key(&self.published_key, Algorithm::ES256).unwrap()] }),
            );
        } else if let Some(mut claims) = self.user_info.clone().filter(|_| path == "/user") {
            claims["sub"] = "1".into();
            return (200, claims);
        } else if path != "/token" {
            let user_info = self.user_info.as_ref().map(|_| format!("{issuer}/user"));
            let [authorization, token, keys] = ["authorize", "token", "keys"].map(|path| format!("{issuer}/{path}"));
            return (
                200,
                json!({ "issuer": issuer, "authorization_endpoint": authorization, "token_endpoint": token, "jwks_uri": keys, "userinfo_endpoint": user_info }),
            );
        } else if let Some((status, error)) = self.error {
            return (status, json!({ "error": error }));
        }
        let is_refresh = form.contains_key("refresh_token");
        self.refresh_count += usize::from(is_refresh);
        let grant = self.grants.remove(form.get("code").or(form.get("refresh_token")).unwrap());
        let Some((subject, nonce)) = grant.filter(|(subject, _)| self.users.contains_key(subject)) else {
            return (400, json!({ "error": "invalid_grant" }));
        };
        let mut claims =
            json!({ "iss": issuer, "aud": "weir", "sub": subject, "exp": get_unix_seconds() + 300, "nonce": nonce });
        let fields = claims.as_object_mut().unwrap();
        fields.extend(self.users[&subject].as_object().unwrap().clone());
        fields.retain(|_, value| !value.is_null());
        let id_token = jsonwebtoken::encode(&Header::new(self.signing_key.0), &claims, &self.signing_key.1).unwrap();
        let id_token = Some(id_token).filter(|_| !is_refresh || self.has_refreshed_id_token);
        (
            200,
            json!({ "access_token": "unused", "id_token": id_token, "refresh_token": self.add_grant(&subject, None) }),
        )
    }
}
