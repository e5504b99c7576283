//! Enrolls a device through the network's identity provider. Only the user's browser and a controller contact it.

use std::{convert::Infallible, net::Ipv4Addr, time::Duration};

use aws_lc_rs::digest::{SHA256, digest};
use data_encoding::{BASE64, BASE64URL_NOPAD};
use futures_util::{StreamExt, stream};
use http_body_util::Full;
use hyper::{Response, StatusCode, body::Bytes, header::CONTENT_TYPE, server::conn::http1, service::service_fn};
use hyper_util::rt::TokioIo;
use tokio::{
    net::TcpListener,
    sync::mpsc,
    time::{Instant, sleep, timeout},
};
use url::{Url, form_urlencoded};
use weir_directory::{Identity, Name, NodeKeys, Role, StateDirectory, VerifyingKey};
use weir_transport::Dialer;

use crate::{
    Client, Error,
    api::{
        DEVICE_AUTHORIZATION_PATH, DeviceAuthorization, LOGIN_PATH, LOGIN_SETTINGS_PATH, LoginProof, LoginReply,
        LoginRequest, LoginSettings, NetworkDocument, Predecessor, SUCCESSOR_CONTEXT, compute_nonce,
    },
    enroll::ENROLL_TIMEOUT,
    renewal::{add_fallback_addresses, save_grant},
    web::{is_loopback_url, parse_secure_url},
};

/// How long the user has for the provider's pages.
const BROWSER_TIMEOUT: Duration = Duration::from_secs(600);
/// RFC 8628's default polling interval, and its increase after `slow_down`.
const POLL_INTERVAL: Duration = Duration::from_secs(5);

/// A login that has reached a controller.
pub struct Login<'a> {
    dialer: &'a Dialer,
    state_directory: &'a StateDirectory,
    controllers: Vec<String>,
    pinned_key: VerifyingKey,
    keys: NodeKeys,
    device: Name,
    predecessor: Option<Predecessor>,
    expected_name: Option<Name>,
    settings: LoginSettings,
}

impl<'a> Login<'a> {
    /// Without `network`, it uses that of the stored identity. An identity of another name, role or network is replaced
    /// only with `should_replace`.
    pub async fn start(
        dialer: &'a Dialer,
        state_directory: &'a StateDirectory,
        network: Option<NetworkDocument>,
        device: Name,
        should_replace: bool,
    ) -> Result<Self, Error> {
        let (existing, keys) = (state_directory.load_identity(), NodeKeys::generate(&mut rand::rng()));
        let existing = if should_replace { existing.ok().flatten() } else { existing? };
        let (controllers, pinned_key) = match (network, &existing) {
            (Some(NetworkDocument { controllers, key }), _) => {
                let bytes = BASE64.decode(key.as_bytes()).ok().and_then(|bytes| bytes.try_into().ok());
                (controllers, VerifyingKey(bytes.ok_or(Error::Login("the network's key is malformed".into()))?))
            }
            (None, Some(identity)) => {
                let directory = state_directory.load_directory(identity).ok().flatten();
                let client = Client::for_node(dialer, identity, directory.as_ref());
                (client.addresses, client.pinned_key)
            }
            (None, None) => {
                return Err(Error::Login("this device has no network yet; run `weir login NETWORK`".into()));
            }
        };
        let client =
            Client { dialer, addresses: controllers.clone(), key: &keys.signing, pinned_key, authorization: None };
        let mut predecessor = None;
        if let Some(identity) = &existing {
            if client.is_network_of(identity).await? && identity.credential().role == Role::Client {
                let signature = identity.keys.signing.sign(SUCCESSOR_CONTEXT, &keys.public_keys());
                predecessor = Some(Predecessor { key: identity.credential().keys.signing, signature });
            } else if !should_replace {
                let (path, name) = (state_directory.path().display(), identity.name());
                return Err(Error::Login(format!(
                    "{path} holds the identity {name} of another network or role; --replace replaces it"
                )));
            }
        }
        let settings = client.send_request(LOGIN_SETTINGS_PATH, &(), ENROLL_TIMEOUT).await?;
        let expected_name = existing.filter(|_| !should_replace).map(|identity| identity.name().clone());
        Ok(Self {
            dialer,
            state_directory,
            controllers,
            pinned_key,
            keys,
            device,
            predecessor,
            expected_name,
            settings,
        })
    }

    pub fn has_device_flow(&self) -> bool {
        self.settings.has_device_flow
    }

    /// Runs the authorization code flow with PKCE. `open_url` sends the user's browser to the provider.
    pub async fn run_browser_flow(self, open_url: impl FnOnce(&Url)) -> Result<Identity, Error> {
        let mut url = parse_secure_url(&self.settings.authorization_url).map_err(Error::Login)?;
        let (listener, redirect_uri) = bind_redirect_listener(&self.settings.redirect_uri).await?;
        let [verifier, state] = [(); 2].map(|()| BASE64URL_NOPAD.encode(&rand::random::<[u8; 32]>()));
        url.query_pairs_mut()
            .append_pair("redirect_uri", redirect_uri.as_str())
            .append_pair("state", &state)
            .append_pair("nonce", &compute_nonce(&self.keys.public_keys()))
            .append_pair("code_challenge", &BASE64URL_NOPAD.encode(digest(&SHA256, verifier.as_bytes()).as_ref()))
            .append_pair("code_challenge_method", "S256");
        open_url(&url);
        let code = timeout(BROWSER_TIMEOUT, receive_code(listener, &state)).await;
        let code = code.unwrap_or_else(|_| Err(format!("the browser did not return within {BROWSER_TIMEOUT:?}")));
        let proof = LoginProof::Code { code: code.map_err(Error::Login)?, verifier, redirect_uri: redirect_uri.into() };
        self.redeem_proof(&proof).await?.map_err(|_| Error::Login("the provider has not completed the login".into()))
    }

    /// Runs the device flow. `show_code` gets the page to open on any device, and the code to type there.
    pub async fn run_device_flow(self, show_code: impl FnOnce(&Url, &str)) -> Result<Identity, Error> {
        let DeviceAuthorization { device_code, user_code, verification_uri, expires_in, interval } =
            self.create_client().send_request(DEVICE_AUTHORIZATION_PATH, &(), ENROLL_TIMEOUT).await?;
        show_code(
            &parse_secure_url(&verification_uri).map_err(Error::Login)?,
            &user_code.replace(char::is_control, ""),
        );
        let mut interval = interval.map_or(POLL_INTERVAL, |seconds| Duration::from_secs(seconds.max(1).into()));
        let (proof, deadline) =
            (LoginProof::DeviceCode(device_code), Instant::now() + Duration::from_secs(expires_in.into()));
        let mut last_error = None;
        while Instant::now() < deadline {
            sleep(interval).await;
            last_error = match self.redeem_proof(&proof).await {
                Ok(Ok(identity)) => return Ok(identity),
                Ok(Err(increase)) => {
                    interval += increase;
                    None
                }
                Err(error) if error.is_transient() => Some(error),
                Err(error) => return Err(error),
            };
        }
        Err(last_error.unwrap_or(Error::Login("the code expired before it was confirmed".into())))
    }

    fn create_client(&self) -> Client<'_> {
        let (addresses, key) = (self.controllers.clone(), &self.keys.signing);
        Client { dialer: self.dialer, addresses, key, pinned_key: self.pinned_key, authorization: None }
    }

    /// While the login is pending, the inner error is the increase of the polling interval.
    async fn redeem_proof(&self, proof: &LoginProof) -> Result<Result<Identity, Duration>, Error> {
        let request = LoginRequest {
            proof: proof.clone(),
            keys: self.keys.public_keys(),
            device: self.device.clone(),
            predecessor: self.predecessor.clone(),
            expected_name: self.expected_name.clone(),
        };
        match self.create_client().send_observed_request(LOGIN_PATH, &request, ENROLL_TIMEOUT, &|| ()).await? {
            (LoginReply::Granted(mut grant), address) => {
                add_fallback_addresses(&mut grant, &self.controllers, &address);
                save_grant(self.state_directory, self.keys.clone(), *grant).map(Ok)
            }
            (LoginReply::Pending, _) => Ok(Err(Duration::ZERO)),
            (LoginReply::SlowDown, _) => Ok(Err(POLL_INTERVAL)),
        }
    }
}

/// Returns `redirect_uri` with the listener's port.
async fn bind_redirect_listener(redirect_uri: &str) -> Result<(TcpListener, Url), Error> {
    let url = Url::parse(redirect_uri).ok().filter(is_loopback_url);
    let mut url = url.ok_or_else(|| Error::Login(format!("the redirect URI {redirect_uri:?} is not on loopback")))?;
    let bind = async {
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, url.port().unwrap_or(0))).await?;
        Ok((listener.local_addr()?.port(), listener))
    };
    let (port, listener) = bind.await.map_err(|error: std::io::Error| {
        Error::Login(format!("cannot listen at {url}: {error}; `--flow code` needs no port"))
    })?;
    url.set_port(Some(port)).expect("a URL with a host takes a port");
    Ok((listener, url))
}

/// Serves `listener` until a request has `state`, and returns its code or the provider's error.
async fn receive_code(listener: TcpListener, state: &str) -> Result<String, String> {
    let serve_connection = async |socket| {
        let (sender, mut receiver) = mpsc::unbounded_channel();
        let service = service_fn(|request: hyper::Request<_>| {
            let result = parse_redirect(request.uri().query().unwrap_or_default(), state);
            let (status, text) = match &result {
                Some(Ok(_)) => (StatusCode::OK, "You can close this page. `weir login` shows the result."),
                Some(Err(_)) => (StatusCode::FORBIDDEN, "The sign-in has failed. `weir login` shows the cause."),
                None => (StatusCode::NOT_FOUND, "This request is not part of the current sign-in."),
            };
            let _ = sender.send(result);
            let response = Response::builder().status(status).header(CONTENT_TYPE, "text/plain");
            async move { Ok::<_, Infallible>(response.body(Full::<Bytes>::from(text)).expect("the header is valid")) }
        });
        let _ = http1::Builder::new().keep_alive(false).serve_connection(TokioIo::new(socket), service).await;
        receiver.try_recv().ok().flatten()
    };
    // A browser opens connections that it never uses, so they are served concurrently.
    let sockets = stream::poll_fn(|context| listener.poll_accept(context).map(Result::ok));
    let results = sockets.map(|(socket, _)| serve_connection(socket)).buffer_unordered(usize::MAX);
    let result = std::pin::pin!(results.filter_map(std::future::ready)).next().await;
    result.unwrap_or(Err("cannot accept the browser's connection".into()))
}

/// Returns `None` unless `query` has `state`.
fn parse_redirect(query: &str, state: &str) -> Option<Result<String, String>> {
    let get_value =
        |name: &str| Some(form_urlencoded::parse(query.as_bytes()).find(|(key, _)| key == name)?.1.into_owned());
    let describe_error = || {
        let details = ["error", "error_description"].into_iter().filter_map(get_value).collect::<Vec<_>>().join(": ");
        format!("the identity provider has refused the login: {}", details.replace(char::is_control, " "))
    };
    (get_value("state")? == state).then(|| get_value("code").ok_or_else(describe_error))
}
