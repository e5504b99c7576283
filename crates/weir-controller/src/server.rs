//! The HTTPS API: accepts connections, authenticates callers and dispatches requests.

use std::{
    net::SocketAddr,
    sync::{Arc, OnceLock},
    time::Duration,
};

use http_body_util::{BodyExt, Limited};
use hyper::{
    Response, StatusCode,
    body::Bytes,
    header::{AUTHORIZATION, USER_AGENT},
};
use serde::{Serialize, de::DeserializeOwned};
use tokio::{
    sync::{Semaphore, watch},
    time::timeout,
};
use weir_directory::{AdmissionError, Endorsement, Name, Role, Signed, SignedCredential, StateDirectory, VerifyingKey};
use weir_enrollment::{
    accept_caller,
    api::{
        ACCESS_PATH, DEVICE_AUTHORIZATION_PATH, ENDORSE_PATH, ENROLL_PATH, EnrollRequest, FETCH_PATH, FetchReply,
        Grant, LOGIN_PATH, LOGIN_SETTINGS_PATH, LoginReply, LoginRequest, MAX_POLL_WAIT, POLL_PATH, PollReply,
        PollRequest, RENEW_PATH, REPORT_INTERVAL, REPORT_PATH, Refusal, RenewRequest, TIME_HEADER, USER_AGENT_PREFIX,
        decode_authorization, has_heartbeats,
    },
    get_unix_seconds,
};
use weir_transport::{Dialer, DialerConfig, HandshakePermit, HttpsStream, Incoming, Listener, ListenerConfig};

use crate::{
    admin::{
        api::{ADMIN_PATH, ADMIN_TIMEOUT, AdminRequest, AdminResponse, RequestOptions},
        console::{ConsoleListener, Transport, route::is_console_path},
        json_api::PendingDelivery,
    },
    config::ControllerConfig,
    controller::Controller,
    database::check_database_setting,
    enrollment_queue::{CredentialRequest, EnrollmentQueue},
    error::{Error, refuse_input},
    freshness::CheckSchedule,
    http_connection::{Request, close_after, serve_requests},
    maintenance::Maintenance,
    metrics::Metrics,
    oidc::Logins,
    request_order::RequestStart,
    scim::is_scim_path,
};

const MAX_ENROLL_REQUEST_SIZE: usize = 1024;
/// A provider's codes and refresh tokens take a few kilobytes.
const MAX_LOGIN_REQUEST_SIZE: usize = 32 << 10;
const MAX_AUTHENTICATED_REQUEST_SIZE: usize = 256 << 20;
/// About 400,000 sessions at one connector.
const MAX_REPORT_SIZE: usize = 32 << 20;
const NODE_REQUEST_TIMEOUT: Duration = Duration::from_secs(25);
/// How many of the database's connections reports may occupy.
const MAX_REPORT_WRITES: usize = 2;

/// Runs a controller until `shutdown` completes.
pub async fn run(
    config: ControllerConfig,
    state_directory: StateDirectory,
    metrics: Metrics,
    shutdown: impl Future<Output = ()>,
) -> Result<(), Error> {
    Server::bind(config, state_directory, metrics).await?.serve(shutdown).await;
    Ok(())
}

/// A controller that has opened its database and its port.
pub struct Server {
    listener: Listener,
    console_listener: ConsoleListener,
    controller: Arc<Controller>,
    maintenance: Maintenance,
    metrics: Metrics,
    dialer: Dialer,
}

impl Server {
    pub async fn bind(
        config: ControllerConfig,
        state_directory: StateDirectory,
        metrics: Metrics,
    ) -> Result<Self, Error> {
        let (certificate_file, key_file) = (config.certificate_file.clone(), config.key_file.clone());
        let listener_config = ListenerConfig { certificate_file, key_file, ..ListenerConfig::new([config.listen]) };
        check_database_setting(&config, &state_directory)?;
        let controller = Arc::new(Controller::open(config, state_directory).await?.into_serving());
        controller.database.record_backend(&controller.state_directory);
        let maintenance = Maintenance::start(controller.clone(), metrics.clone()).await?;
        let console_listener = ConsoleListener::bind(controller.config.console_listen).await;
        let dialer = Dialer::new(&DialerConfig::default()).expect("the default configuration is valid");
        Ok(Self {
            listener: Listener::bind(listener_config).await?,
            console_listener,
            controller,
            maintenance,
            metrics,
            dialer,
        })
    }

    /// Sets how the identity provider is reached. The default is without a proxy.
    pub fn with_dialer(self, dialer: Dialer) -> Self {
        Self { dialer, ..self }
    }

    pub fn local_address(&self) -> SocketAddr {
        self.listener.local_addresses()[0]
    }

    /// Requests in progress at shutdown are dropped: each has either committed or rolled back, and callers retry.
    /// Only a request to the identity provider is awaited, because it cannot be repeated.
    pub async fn serve(self, shutdown: impl Future<Output = ()>) {
        tracing::info!(event = "controller_started", address = %self.local_address());
        let Self { listener, console_listener, controller, maintenance, metrics, dialer } = self;
        let logins =
            controller.config.oidc.clone().map(|config| Arc::new(Logins::new(controller.clone(), config, dialer)));
        let shared = Arc::new(Shared {
            controller: controller.clone(),
            metrics,
            logins: logins.clone(),
            enrollments: Default::default(),
            renewals: Default::default(),
            checks: Default::default(),
            report_writes: Semaphore::new(MAX_REPORT_WRITES),
        });
        let (stop_sender, stop_receiver) = watch::channel(());
        let (api_shared, api_stop_receiver) = (shared.clone(), stop_receiver.clone());
        let handle_link = move |incoming, permit| {
            let shared = shared.clone();
            run_until_stopped(stop_receiver.clone(), async move { serve_connection(&shared, incoming, permit).await })
        };
        let handle_https = move |stream, permit, start| {
            let connection = serve_json_connection(api_shared.clone(), stream, permit, start);
            run_until_stopped(api_stop_receiver.clone(), connection)
        };
        let api_controller = controller.clone();
        let start_request = move || api_controller.start_http_request();
        tokio::select! {
            () = listener.serve_with_https(handle_link, start_request, handle_https) => {}
            never = console_listener.serve(controller.clone()) => match never {},
            () = maintenance.run() => {}
            never = controller.enforce_access_retention() => match never {},
            () = shutdown => {}
        }
        drop(stop_sender);
        if let Some(logins) = logins {
            logins.stop_refreshes().await;
        }
        let _ = timeout(Duration::from_secs(2), controller.close()).await;
    }
}

struct Shared {
    controller: Arc<Controller>,
    metrics: Metrics,
    logins: Option<Arc<Logins>>,
    enrollments: EnrollmentQueue,
    renewals: EnrollmentQueue,
    checks: CheckSchedule,
    report_writes: Semaphore,
}

/// One connection.
struct Caller<'a> {
    shared: &'a Shared,
    controller: &'a Controller,
    tls_key: VerifyingKey,
    address: Option<SocketAddr>,
    /// Held until the caller has shown a credential or a token, so that the listener bounds anonymous connections.
    permit: HandshakePermit,
    start: RequestStart,
}

async fn run_until_stopped(mut stop_receiver: watch::Receiver<()>, connection: impl Future<Output = ()>) {
    tokio::select! {
        _ = timeout(2 * ADMIN_TIMEOUT, connection) => {}
        _ = stop_receiver.changed() => {}
    }
}

async fn serve_json_connection(shared: Arc<Shared>, stream: HttpsStream, permit: HandshakePermit, start: RequestStart) {
    let (controller, permit) = (&shared.controller, &permit);
    let delivery = OnceLock::new();
    let answer_request = async |request: Request| {
        let path = request.uri().path();
        let (endpoint, mut response) = if is_console_path(path) {
            ("console", controller.answer_console_request(request, Transport::Https, start, || permit.release()).await)
        } else if is_scim_path(path) {
            ("scim", controller.answer_scim_request(request, start, || permit.release()).await)
        } else {
            ("api", controller.answer_json_request(request, start, || permit.release()).await)
        };
        let label = match response.status() {
            StatusCode::SERVICE_UNAVAILABLE => "unavailable",
            status if status.is_client_error() => "refused",
            _ => "ok",
        };
        shared.metrics.requests.get_or_create(&[("endpoint", endpoint), ("result", label)]).inc();
        // On a reused connection, an old request could not be told from one that follows an idle period.
        close_after(&mut response);
        if let Some(pending) = response.extensions_mut().remove::<PendingDelivery>() {
            let _ = delivery.set(pending);
        }
        response
    };
    if let Err(error) = serve_requests(stream, |request| (false, answer_request(request))).await {
        tracing::debug!(event = "connection_failed", %error);
    } else if let Some(PendingDelivery { name, command_id }) = delivery.get()
        && let Err(error) = controller.confirm_delivery(name, *command_id).await
    {
        tracing::error!(event = "request_failed", endpoint = "api", %error);
    }
}

async fn serve_connection(shared: &Shared, incoming: Incoming, permit: HandshakePermit) {
    let (controller, address) = (&*shared.controller, incoming.socket.peer_address().ok());
    let (start, snapshot) = (controller.start_request(), controller.get_snapshot());
    let Ok((stream, tls_key)) = accept_caller(incoming, &snapshot.authority).await else { return };
    drop(snapshot);
    let caller = &Caller { shared, controller, tls_key, address, permit, start };
    let answer_request = |request: Request| (has_heartbeats(request.uri().path()), caller.route_request(request));
    if let Err(error) = serve_requests(stream, answer_request).await {
        tracing::debug!(event = "connection_failed", %error);
    }
}

impl Caller<'_> {
    async fn route_request(&self, request: Request) -> Response<Bytes> {
        match request.uri().path() {
            ENROLL_PATH => self.respond("enroll", NODE_REQUEST_TIMEOUT, self.handle_enroll(request)).await,
            RENEW_PATH => self.respond("renew", NODE_REQUEST_TIMEOUT, self.handle_renew(request)).await,
            LOGIN_SETTINGS_PATH => {
                self.respond("login", NODE_REQUEST_TIMEOUT, async { Ok(self.get_logins()?.get_settings().await?) })
                    .await
            }
            DEVICE_AUTHORIZATION_PATH => {
                self.respond("login", NODE_REQUEST_TIMEOUT, async { Ok(self.get_logins()?.authorize_device().await?) })
                    .await
            }
            LOGIN_PATH => self.respond("login", NODE_REQUEST_TIMEOUT, self.handle_login(request)).await,
            POLL_PATH => self.respond("poll", MAX_POLL_WAIT + NODE_REQUEST_TIMEOUT, self.handle_poll(request)).await,
            FETCH_PATH => self.respond("fetch", NODE_REQUEST_TIMEOUT, self.handle_fetch(request)).await,
            ENDORSE_PATH => self.respond("endorse", NODE_REQUEST_TIMEOUT, self.handle_endorse(request)).await,
            REPORT_PATH => self.respond("report", REPORT_INTERVAL, self.handle_report(request)).await,
            ACCESS_PATH => self.respond("access", NODE_REQUEST_TIMEOUT, self.handle_access(request)).await,
            ADMIN_PATH => self.respond("admin", ADMIN_TIMEOUT, self.handle_admin(request)).await,
            path if path.starts_with("/v1/") => {
                self.controller.record_outdated_node(self.tls_key);
                let message = "this node runs a release with protocol 1 or 2, and the controller uses protocol 3; \
                               upgrade weir on this node, which keeps its enrollment";
                let refusal = refuse_input(None, message);
                self.respond("outdated", NODE_REQUEST_TIMEOUT, async { Err::<(), _>(refusal.into()) }).await
            }
            _ => {
                let refusal = refuse_input(None, "the controller does not know this request; it may need an upgrade");
                self.respond("unknown", NODE_REQUEST_TIMEOUT, async { Err::<(), _>(refusal.into()) }).await
            }
        }
    }

    async fn respond<T: Serialize>(
        &self,
        endpoint: &'static str,
        handler_timeout: Duration,
        handler: impl Future<Output = Result<T, Error>>,
    ) -> Response<Bytes> {
        let result = timeout(handler_timeout, handler).await.unwrap_or(Err(Refusal::Unavailable.into()));
        let result = result.map_err(|error| match error {
            Error::Refused(refusal) => refusal,
            error => {
                tracing::error!(event = "request_failed", endpoint, %error);
                Refusal::Unavailable
            }
        });
        let (status, label) = match &result {
            Ok(_) => (StatusCode::OK, "ok"),
            Err(refusal) if refusal.is_transient() => (StatusCode::SERVICE_UNAVAILABLE, "unavailable"),
            Err(reason) => {
                let address = self.address.map(tracing::field::display);
                tracing::warn!(event = "request_refused", endpoint, address, %reason);
                (StatusCode::FORBIDDEN, "refused")
            }
        };
        self.shared.metrics.requests.get_or_create(&[("endpoint", endpoint), ("result", label)]).inc();
        let mut response = Response::new(Bytes::from(weir_directory::encode(&result)));
        *response.status_mut() = status;
        // Only a relay's polls share a connection.
        if endpoint != "poll" || result.is_err() {
            close_after(&mut response);
        }
        response
    }

    async fn handle_enroll(&self, request: Request) -> Result<Grant, Error> {
        let version = read_version(&request);
        let request: EnrollRequest = read_body(request, MAX_ENROLL_REQUEST_SIZE).await?;
        if request.keys.signing != self.tls_key {
            return Err(AdmissionError::KeyMismatch.into());
        }
        self.controller.check_token(&request).await?;
        self.permit.release();
        self.controller.wait_for_startup().await?;
        self.shared.enrollments.issue_grant(self.controller, CredentialRequest::Enrollment(request), 0, version).await
    }

    fn get_logins(&self) -> Result<&Arc<Logins>, Refusal> {
        let message = "this network has no identity provider; ask its admin for a token, and run `weir enroll`";
        self.shared.logins.as_ref().ok_or_else(|| refuse_input(None, message))
    }

    async fn handle_login(&self, request: Request) -> Result<LoginReply, Error> {
        let (logins, version) = (self.get_logins()?, read_version(&request));
        let request: LoginRequest = read_body(request, MAX_LOGIN_REQUEST_SIZE).await?;
        if request.keys.signing != self.tls_key {
            return Err(AdmissionError::KeyMismatch.into());
        }
        // The provider accepts a code only once, so a replica that cannot enroll must leave it to another.
        self.controller.wait_for_startup().await?;
        self.controller.refresh_snapshot().await?;
        let (admission, session) = match logins.redeem_proof(request).await? {
            Ok(login) => login,
            Err(reply) => return Ok(reply),
        };
        self.permit.release();
        let request = CredentialRequest::Login(admission.into());
        let grant = self.shared.enrollments.issue_grant(self.controller, request, 0, version).await?;
        let sealed_session = Some(logins.seal_session(&grant.signed_credential.credential, &session));
        Ok(LoginReply::Granted(Grant { sealed_session, ..grant }.into()))
    }

    async fn handle_renew(&self, request: Request) -> Result<Grant, Error> {
        let (signed, version) = (self.authenticate_node(&request)?, read_version(&request));
        let RenewRequest { held_version, sealed_session } = read_body(request, MAX_LOGIN_REQUEST_SIZE).await?;
        self.controller.check_caught_up()?;
        let is_signed_in = || {
            let (snapshot, credential) = (self.controller.get_snapshot(), &signed.credential);
            Some(snapshot.get_account(&credential.name)?.find_device(credential.generation)?.is_signed_in)
        };
        if is_signed_in().is_none() {
            self.controller.refresh_snapshot().await?;
        }
        let (confirmation, sealed_session) = match is_signed_in() {
            Some(true) => Some(self.get_logins()?.confirm_renewal(&signed.credential, sealed_session).await?).unzip(),
            _ => (None, None),
        };
        let request = CredentialRequest::Renewal(signed, confirmation.map(Box::new));
        let grant = self.shared.renewals.issue_grant(self.controller, request, held_version, version).await?;
        Ok(Grant { sealed_session, ..grant })
    }

    async fn handle_fetch(&self, request: Request) -> Result<FetchReply, Error> {
        self.authenticate_node(&request)?;
        self.controller.answer_fetch(read_body(request, MAX_ENROLL_REQUEST_SIZE).await?, &self.shared.checks)
    }

    async fn handle_endorse(&self, request: Request) -> Result<Signed<Endorsement>, Error> {
        let signed = self.authenticate_node(&request)?;
        if signed.credential.role != Role::Connector {
            return Err(AdmissionError::WrongRole.into());
        }
        self.controller.endorse_connector(&signed.credential).await
    }

    async fn handle_poll(&self, request: Request) -> Result<PollReply, Error> {
        let signed = self.authenticate_node(&request)?;
        if signed.credential.role == Role::Client {
            return Err(AdmissionError::WrongRole.into());
        }
        if let Some(time) = request.headers().get(TIME_HEADER).and_then(|value| value.to_str().ok()?.parse().ok()) {
            self.controller.record_node_time(&signed.credential.name, time);
        }
        let uri = request.uri().clone();
        let request: PollRequest = read_body(request, MAX_AUTHENTICATED_REQUEST_SIZE).await?;
        let request = request.with_query(uri.query())?;
        let answer_poll = |request| self.controller.answer_poll(&signed.credential, request);
        self.controller.poll_contacts.track_poll(&signed.credential, request, answer_poll).await
    }

    async fn handle_report(&self, request: Request) -> Result<(), Error> {
        let signed = self.authenticate_node(&request)?;
        if signed.credential.role == Role::Client {
            return Err(AdmissionError::WrongRole.into());
        }
        let bytes = read_bytes(request, MAX_REPORT_SIZE).await?;
        self.controller.save_report(&signed.credential, &bytes, &self.shared.report_writes).await
    }

    async fn handle_access(&self, request: Request) -> Result<weir_directory::Trailing<u64>, Error> {
        let signed = self.authenticate_node(&request)?;
        if signed.credential.role != Role::Connector {
            return Err(AdmissionError::WrongRole.into());
        }
        let query: Option<weir_enrollment::api::AccessQuery> =
            weir_enrollment::api::parse_query(request.uri().query())?;
        let (coverage, reads_gaps) = (query.map(|it| it.coverage), query.is_some_and(|it| it.reads_gaps.0.is_some()));
        let (repeated_after, batch) =
            (query.and_then(|it| it.repeated_after.0), read_body(request, MAX_REPORT_SIZE).await?);
        let batch = weir_directory::access::AccessBatch { coverage, repeated_after, ..batch };
        let gap_end = self.controller.save_access_batch(&signed.credential, batch).await?;
        Ok(weir_directory::Trailing(gap_end.filter(|_| reads_gaps)))
    }

    async fn handle_admin(&self, request: Request) -> Result<AdminResponse, Error> {
        let certificate = read_authorization(&request)?;
        self.controller.authenticate_admin(&certificate, self.tls_key).await?;
        self.permit.release();
        let options = RequestOptions::parse_query(request.uri().query().unwrap_or_default());
        let request: AdminRequest = read_body(request, MAX_AUTHENTICATED_REQUEST_SIZE).await?;
        self.controller.handle_admin_request(&certificate, request, options, self.start).await
    }

    /// Checks what a restored database cannot get wrong: the signature, possession of the key, and known revocations.
    fn authenticate_node(&self, request: &Request) -> Result<SignedCredential, Refusal> {
        let (signed, snapshot) = (read_authorization::<SignedCredential>(request)?, self.controller.get_snapshot());
        let credential = &signed.credential;
        signed.verify(snapshot.authority.chain())?;
        if credential.keys.signing != self.tls_key {
            return Err(AdmissionError::KeyMismatch.into());
        }
        if snapshot.contents().is_revoked(&credential.name, credential.generation) {
            return Err(AdmissionError::Revoked.into());
        }
        // Until then an expired node may poll, because its renewal can depend on the catch-up.
        if get_unix_seconds()
            >= credential.expires_at.saturating_add(self.controller.config.renewal_grace_period.as_secs())
        {
            return Err(Refusal::GracePeriodEnded);
        }
        self.permit.release();
        Ok(signed)
    }
}

fn read_authorization<T: DeserializeOwned>(request: &Request) -> Result<T, AdmissionError> {
    let header = request.headers().get(AUTHORIZATION);
    header.and_then(|header| decode_authorization(header.as_bytes())).ok_or(AdmissionError::InvalidSignature)
}

fn read_version(request: &Request) -> Option<Name> {
    request.headers().get(USER_AGENT)?.to_str().ok()?.strip_prefix(USER_AGENT_PREFIX)?.parse().ok()
}

async fn read_bytes(request: Request, max_size: usize) -> Result<Bytes, Refusal> {
    let body = Limited::new(request.into_body(), max_size).collect().await;
    Ok(body.map_err(|error| refuse_input(None, format!("cannot read the request: {error}")))?.to_bytes())
}

async fn read_body<T: DeserializeOwned>(request: Request, max_size: usize) -> Result<T, Refusal> {
    let bytes = read_bytes(request, max_size).await?;
    weir_directory::decode(&bytes).ok_or_else(|| refuse_input(None, "the request is malformed"))
}
