//! Sends a request to whichever controller replica can answer it.

use std::time::Duration;

use futures_util::{FutureExt, StreamExt, future::Fuse, stream::FuturesUnordered};
use http_body_util::{BodyExt, Full, Limited};
use hyper::{
    Request, Response,
    body::{Bytes, Incoming},
    client::conn::http1,
    header,
};
use hyper_util::rt::TokioIo;
use serde::{Serialize, de::DeserializeOwned};
use tokio::{
    io::{AsyncRead, AsyncWrite},
    sync::Notify,
    time::Instant,
};
use tokio_rustls::client::TlsStream;
use weir_directory::{Directory, Identity, KeyChain, SigningKey, VerifyingKey};
use weir_transport::{Dialer, Socket};

use crate::{
    Error,
    api::{
        HEARTBEAT, HEARTBEAT_INTERVAL, Refusal, TIME_HEADER, USER_AGENT_PREFIX, encode_authorization, has_heartbeats,
    },
    tls,
};

/// The head start of each address over the next.
const DIAL_STAGGER: Duration = Duration::from_millis(250);
/// The silence after which a request with heartbeats goes to the next replica, beyond the time that its dial took.
const HEARTBEAT_TIMEOUT: Duration = HEARTBEAT_INTERVAL.saturating_mul(3);
const MAX_REPLY_SIZE: usize = 1 << 30;

pub(crate) type Connection = HttpConnection<TlsStream<Socket>>;
pub(crate) type BoxedError = Box<dyn std::error::Error + Send + Sync>;

#[derive(Clone)]
pub struct Client<'a> {
    pub dialer: &'a Dialer,
    /// `HOST:PORT` of each controller.
    pub addresses: Vec<String>,
    /// The caller's TLS key.
    pub key: &'a SigningKey,
    /// The newest signing key that the caller knows. The controller must hold it or a successor.
    pub pinned_key: VerifyingKey,
    /// From [`encode_authorization`].
    pub authorization: Option<String>,
}

impl<'a> Client<'a> {
    /// The identity and the directory may each be the newer one, so both supply addresses.
    pub(crate) fn for_node(dialer: &'a Dialer, identity: &'a Identity, directory: Option<&Directory>) -> Self {
        let mut addresses = directory.map(|directory| directory.head().controllers.clone()).unwrap_or_default();
        let others: Vec<_> = identity.controllers.iter().filter(|other| !addresses.contains(other)).cloned().collect();
        addresses.extend(others);
        let directory_chain = directory.map(|directory| &directory.head().chain);
        let newer_chain = directory_chain.filter(|chain| chain.newest_index() > identity.chain.newest_index());
        Self {
            dialer,
            addresses,
            key: &identity.keys.signing,
            pinned_key: newer_chain.unwrap_or(&identity.chain).newest_key(),
            authorization: Some(encode_authorization(&identity.signed_credential)),
        }
    }

    /// Moves on to another replica after a transient error, so `body` must be safe to repeat. `timeout` limits the
    /// wait for each part of the reply, so that a large one can cross a slow link. A replica that misses its heartbeats
    /// gets that time only after the others have failed.
    pub async fn send_request<T: DeserializeOwned>(
        &self,
        path: &str,
        body: &(impl Serialize + Sync),
        timeout: Duration,
    ) -> Result<T, Error> {
        Ok(self.send_observed_request(path, body, timeout, &|| ()).await?.0)
    }

    /// Calls `record_progress` when a connection is ready for the request, and for each part of the reply. Also returns
    /// the address that answered.
    pub async fn send_observed_request<T: DeserializeOwned>(
        &self,
        path: &str,
        body: &(impl Serialize + Sync),
        timeout: Duration,
        record_progress: &(dyn Fn() + Sync),
    ) -> Result<(T, String), Error> {
        let body = Bytes::from(weir_directory::encode(body));
        let mut remaining = self.addresses.clone();
        let mut error = Error::NoController;
        // The replicas whose reply has stalled or was cut. The access network may be the cause, so a last pass repeats
        // the request with the whole `timeout`, in a WebSocket and in small segments.
        let (mut stalled_addresses, mut is_last_pass, mut dialer) = (Vec::new(), false, self.dialer.clone());
        loop {
            let dialed_at = Instant::now();
            let (index, stream, _) = match self.connect_first(&dialer, &remaining).await {
                Ok(connection) => connection,
                Err(dial_error) if stalled_addresses.is_empty() => return Err(select_error(error, dial_error)),
                Err(_) => {
                    (remaining, is_last_pass) = (std::mem::take(&mut stalled_addresses), true);
                    dialer = dialer.fork_with_workarounds();
                    continue;
                }
            };
            let address = remaining.remove(index);
            let may_fail_over = has_heartbeats(path) && !is_last_pass;
            let timeout = if may_fail_over { timeout.min(HEARTBEAT_TIMEOUT + dialed_at.elapsed()) } else { timeout };
            let progress = Notify::new();
            let record_progress = || {
                progress.notify_one();
                record_progress();
            };
            let wait_for_silence = async { while tokio::time::timeout(timeout, progress.notified()).await.is_ok() {} };
            let reply = tokio::select! {
                biased;
                reply = async {
                    let mut connection = HttpConnection::new(stream).await?;
                    self.exchange_messages(&mut connection, path, body.clone(), &record_progress).await
                } => reply,
                () = wait_for_silence => Err(format!("no reply within {timeout:?}").into()),
            };
            let next_error = match reply {
                Ok(Ok(value)) => return Ok((value, address)),
                Ok(Err(refusal)) => Error::Refused(refusal),
                Err(reason) => {
                    stalled_addresses.extend((!is_last_pass).then(|| address.clone()));
                    Error::RequestFailed { address, reason: reason.to_string() }
                }
            };
            if !next_error.is_transient() {
                return Err(next_error);
            }
            error = select_error(error, next_error);
        }
    }

    /// Opens a connection for [`Self::send_request_on`].
    pub(crate) async fn open_connection(&self) -> Option<Connection> {
        HttpConnection::new(self.connect_first(self.dialer, &self.addresses).await.ok()?.1).await.ok()
    }

    /// Returns `None` if the request fails, is refused, or has no whole reply within `timeout`.
    pub(crate) async fn send_request_on<T: DeserializeOwned>(
        &self,
        connection: &mut Connection,
        path: &str,
        body: &(impl Serialize + Sync),
        timeout: Duration,
        record_progress: &(dyn Fn() + Sync),
    ) -> Option<T> {
        let reply = self.exchange_messages(connection, path, weir_directory::encode(body).into(), record_progress);
        tokio::time::timeout(timeout, reply).await.ok()?.ok()?.ok()
    }

    /// Returns whether the controllers are those of the network of `identity`.
    pub(crate) async fn is_network_of(&self, identity: &Identity) -> Result<bool, Error> {
        let chain = self.connect_first(self.dialer, &self.addresses).await?.2;
        Ok([identity.chain.root(), identity.chain.newest_key()].into_iter().any(|key| chain.contains_key(key)))
    }

    /// Returns the index of the first address to complete a handshake.
    async fn connect_first(
        &self,
        dialer: &Dialer,
        addresses: &[String],
    ) -> Result<(usize, TlsStream<Socket>, KeyChain), Error> {
        let connect = |index: usize| async move {
            tokio::time::sleep(DIAL_STAGGER * index as u32).await;
            let run_handshake = |socket| tls::connect(socket, self.key, self.pinned_key);
            let (stream, chain) = dialer.dial(&addresses[index..=index], run_handshake).await?;
            Ok((index, stream, chain))
        };
        select_first_success((0..addresses.len()).map(connect).collect()).await
    }

    async fn exchange_messages<T: DeserializeOwned>(
        &self,
        connection: &mut Connection,
        path: &str,
        body: Bytes,
        record_progress: &(dyn Fn() + Sync),
    ) -> Result<Result<T, Refusal>, BoxedError> {
        record_progress();
        let mut request = Request::post(path).header(header::HOST, "controller");
        request = request.header(header::USER_AGENT, format!("{USER_AGENT_PREFIX}{}", env!("CARGO_PKG_VERSION")));
        request = request.header(TIME_HEADER, crate::get_unix_seconds());
        if let Some(authorization) = &self.authorization {
            request = request.header(header::AUTHORIZATION, authorization);
        }
        let request = request.body(Full::new(body))?;
        let bytes = connection
            .send_request(request, |response| async {
                let body = Limited::new(response.into_body(), MAX_REPLY_SIZE);
                Ok(body.inspect_frame(|_| record_progress()).collect().await?.to_bytes())
            })
            .await?;
        let heartbeat_count = bytes.iter().take_while(|&&byte| byte == HEARTBEAT).count();
        weir_directory::decode(&bytes[heartbeat_count..])
            .ok_or("the reply is malformed; the controller may run another release".into())
    }
}

/// An HTTP/1.1 connection that makes progress only during a request, and closes when it is dropped.
pub(crate) struct HttpConnection<Stream: AsyncRead + AsyncWrite + Unpin> {
    sender: http1::SendRequest<Full<Bytes>>,
    driver: Fuse<http1::Connection<TokioIo<Stream>, Full<Bytes>>>,
}

impl<Stream: AsyncRead + AsyncWrite + Unpin> HttpConnection<Stream> {
    pub async fn new(stream: Stream) -> Result<Self, BoxedError> {
        let (sender, driver) = http1::handshake(TokioIo::new(stream)).await?;
        Ok(Self { sender, driver: driver.fuse() })
    }

    pub async fn send_request<T, F: Future<Output = Result<T, BoxedError>>>(
        &mut self,
        request: Request<Full<Bytes>>,
        read_response: impl FnOnce(Response<Incoming>) -> F,
    ) -> Result<T, BoxedError> {
        let Self { sender, driver } = self;
        let read_reply = async {
            sender.ready().await?;
            read_response(sender.send_request(request).await?).await
        };
        // An error of the connection also ends `read_reply`, and one that follows a complete reply does not matter.
        let drive_connection = async {
            let _ = driver.await;
            std::future::pending().await
        };
        tokio::select! { result = read_reply => result, never = drive_connection => never }
    }
}

async fn select_first_success<T>(
    mut attempts: FuturesUnordered<impl Future<Output = Result<T, Error>>>,
) -> Result<T, Error> {
    let mut error = Error::NoController;
    while let Some(result) = attempts.next().await {
        match result {
            Ok(value) => return Ok(value),
            Err(next_error) => error = select_error(error, next_error),
        }
    }
    Err(error)
}

/// Prefers a controller's answer to a failure to reach one.
pub(crate) fn select_error(first: Error, second: Error) -> Error {
    let get_rank = |error: &Error| match error {
        Error::NoController => 0,
        Error::Dial(_) => 1,
        Error::RequestFailed { .. } => 2,
        error if error.is_transient() => 3,
        _ => 4,
    };
    if get_rank(&second) > get_rank(&first) { second } else { first }
}
