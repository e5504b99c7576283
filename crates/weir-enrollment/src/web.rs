//! Requests to ordinary web servers, which the system's certificate authorities vouch for.

use std::{
    sync::{Arc, LazyLock},
    time::Duration,
};

use http_body_util::{BodyExt, Full, Limited};
use hyper::{
    Method, Request, StatusCode,
    body::Bytes,
    header::{ACCEPT, AUTHORIZATION, CONTENT_TYPE, HOST, USER_AGENT},
};
use rustls::{ClientConfig, RootCertStore, crypto::aws_lc_rs::default_provider, pki_types::ServerName};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio_rustls::TlsConnector;
pub use url::Url;
use url::{Host, Position};
use weir_transport::{Dialer, HandshakeError, Socket};

use crate::{
    api::USER_AGENT_PREFIX,
    client::{BoxedError, HttpConnection},
};

const MAX_RESPONSE_SIZE: usize = 1 << 20;

static CONNECTOR: LazyLock<TlsConnector> = LazyLock::new(|| {
    let mut roots = RootCertStore::empty();
    #[cfg(not(target_os = "macos"))]
    roots.add_parsable_certificates(rustls_native_certs::load_native_certs().certs);
    // The keychain needs Apple's frameworks, which a build on another system cannot link.
    #[cfg(target_os = "macos")]
    {
        use rustls::pki_types::{CertificateDer, pem::PemObject};
        let path = std::env::var_os("SSL_CERT_FILE").unwrap_or("/etc/ssl/cert.pem".into());
        roots.add_parsable_certificates(CertificateDer::pem_file_iter(path).into_iter().flatten().flatten());
    }
    let builder = ClientConfig::builder_with_provider(Arc::new(default_provider()));
    let builder = builder.with_safe_default_protocol_versions().expect("the provider supports the default versions");
    Arc::new(builder.with_root_certificates(roots).with_no_client_auth()).into()
});

/// A `GET` of JSON, or with `form` a `POST`.
pub struct WebRequest<'a> {
    pub url: &'a Url,
    pub authorization: Option<String>,
    pub form: Option<String>,
    pub timeout: Duration,
}

/// Returns whether `url` names this machine.
pub fn is_loopback_url(url: &Url) -> bool {
    match url.host() {
        Some(Host::Domain(name)) => name == "localhost",
        Some(Host::Ipv4(address)) => address.is_loopback(),
        Some(Host::Ipv6(address)) => address.is_loopback(),
        None => false,
    }
}

/// Parses an `https` URL, or an `http` URL of this machine.
pub fn parse_secure_url(text: &str) -> Result<Url, String> {
    let is_secure = |url: &Url| url.scheme() == "https" || (url.scheme() == "http" && is_loopback_url(url));
    Url::parse(text).ok().filter(is_secure).ok_or_else(|| format!("{text:?} is not an https:// URL"))
}

impl WebRequest<'_> {
    /// `url` is from [`parse_secure_url`]. No redirect is followed. The error names the URL.
    pub async fn send(self, dialer: &Dialer) -> Result<(StatusCode, Bytes), String> {
        let (url, timeout) = (self.url, self.timeout);
        let result = tokio::time::timeout(timeout, self.connect_and_send(dialer)).await;
        let result = result.unwrap_or_else(|_| Err(format!("no reply within {timeout:?}").into()));
        result.map_err(|error| format!("{url}: {error}"))
    }

    async fn connect_and_send(self, dialer: &Dialer) -> Result<(StatusCode, Bytes), BoxedError> {
        let (host, port) = self.url.host_str().zip(self.url.port_or_known_default()).ok_or("the URL has no host")?;
        let address = format!("{host}:{port}");
        if self.url.scheme() == "http" {
            return self.exchange_messages(tokio::net::TcpStream::connect(address).await?).await;
        }
        let name = ServerName::try_from(host.trim_matches(['[', ']']).to_owned())?;
        let run_handshake = async |socket: Socket| {
            CONNECTOR
                .connect(name.clone(), socket)
                .await
                .map_err(|error| HandshakeError::Io { kind: error.kind(), message: error.to_string() })
        };
        self.exchange_messages(dialer.dial_web_server(address, run_handshake).await?).await
    }

    async fn exchange_messages(
        self,
        stream: impl AsyncRead + AsyncWrite + Unpin,
    ) -> Result<(StatusCode, Bytes), BoxedError> {
        let mut request = Request::get(&self.url[Position::BeforePath..Position::AfterQuery])
            .header(HOST, &self.url[Position::BeforeHost..Position::AfterPort])
            .header(USER_AGENT, format!("{USER_AGENT_PREFIX}{}", env!("CARGO_PKG_VERSION")))
            .header(ACCEPT, "application/json");
        if let Some(authorization) = self.authorization {
            request = request.header(AUTHORIZATION, authorization);
        }
        if self.form.is_some() {
            request = request.method(Method::POST).header(CONTENT_TYPE, "application/x-www-form-urlencoded");
        }
        let request = request.body(Full::new(self.form.unwrap_or_default().into()))?;
        HttpConnection::new(stream)
            .await?
            .send_request(request, |response| async {
                Ok((
                    response.status(),
                    Limited::new(response.into_body(), MAX_RESPONSE_SIZE).collect().await?.to_bytes(),
                ))
            })
            .await
    }
}
