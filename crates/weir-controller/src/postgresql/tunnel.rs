//! Carries the driver's connections to the server, and drops them all when the server stops answering.

use std::{fs::Permissions, io, os::unix::fs::PermissionsExt, sync::Arc, time::Duration};

use rustls::pki_types::ServerName;
use sqlx::{AnyConnection, ConnectOptions, Connection, any::AnyConnectOptions};
use tempfile::TempDir;
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt},
    net::{TcpStream, UnixListener, UnixStream},
    sync::watch,
    task::JoinSet,
    time::{sleep, timeout},
};
use url::Url;

use super::{primary::Primary, tls::TlsMode, url::Server};

/// The message that asks a server to start TLS: its length and its request code.
const SSL_REQUEST: [u32; 2] = [8, 80_877_103];
const PROBE_INTERVAL: Duration = Duration::from_millis(500);
/// The probe takes no lock, so only a failed server or network needs this long.
const PROBE_TIMEOUT: Duration = Duration::from_secs(2);
/// Only a new connection shows that the name has moved away from a server that still runs.
const DIAL_INTERVAL: Duration = Duration::from_secs(2);

trait Stream: AsyncRead + AsyncWrite + Unpin + Send {}

impl<T: AsyncRead + AsyncWrite + Unpin + Send> Stream for T {}

/// Dropping it closes every connection.
pub(crate) struct Tunnel {
    pub connect_options: AnyConnectOptions,
    _tasks: JoinSet<()>,
    _directory: TempDir,
}

impl Tunnel {
    /// Dials the server once first, because the driver could report a failure only as a closed socket.
    pub async fn open(mut driver_url: Url, server: Server, primary: Arc<Primary>) -> io::Result<Self> {
        server.connect().await?;
        // Whoever can open the socket has the client certificate's rights.
        let directory =
            tempfile::Builder::new().prefix("weir-").permissions(Permissions::from_mode(0o700)).tempdir()?;
        let listener = UnixListener::bind(directory.path().join(format!(".s.PGSQL.{}", server.port)))?;
        driver_url.query_pairs_mut().append_pair("host", &directory.path().to_string_lossy());
        driver_url.query_pairs_mut().append_pair("sslmode", "disable");
        let connect_options = AnyConnectOptions::from_url(&driver_url).map_err(io::Error::other)?;
        let mut tasks = JoinSet::new();
        tasks.spawn(accept_connections(listener, Arc::new(server), primary.resets.subscribe()));
        tasks.spawn(monitor_server(connect_options.clone().disable_statement_logging(), primary));
        Ok(Self { connect_options, _tasks: tasks, _directory: directory })
    }
}

async fn accept_connections(listener: UnixListener, server: Arc<Server>, mut resets: watch::Receiver<()>) {
    let mut connections = JoinSet::new();
    loop {
        tokio::select! {
            biased;
            Ok(()) = resets.changed() => connections.abort_all(),
            Some(_) = connections.join_next() => {}
            result = listener.accept() => match result {
                Ok((stream, _)) => _ = connections.spawn(forward_connection(stream, server.clone())),
                Err(_) => sleep(PROBE_INTERVAL).await,
            },
        }
    }
}

async fn forward_connection(mut driver: UnixStream, server: Arc<Server>) {
    match server.connect().await {
        Ok(mut stream) => _ = tokio::io::copy_bidirectional(&mut driver, &mut stream).await,
        Err(error) => tracing::warn!(event = "database_unreachable", %error),
    }
}

/// After a failover, each old connection would otherwise cost its next user a timeout, or stay on a read-only server.
async fn monitor_server(options: AnyConnectOptions, primary: Arc<Primary>) {
    let probe_connection = async {
        loop {
            // It connects at once, so that no connection of the pool leads to an older server than this one does.
            let Some(mut connection) = connect_to_primary(&options, &primary).await else {
                sleep(PROBE_INTERVAL).await;
                continue;
            };
            let reason = loop {
                sleep(PROBE_INTERVAL).await;
                match timeout(PROBE_TIMEOUT, primary.check_connection(&mut connection)).await {
                    Ok(Ok(())) => {}
                    Ok(Err(error)) => break error.to_string(),
                    Err(_) => break format!("no answer within {PROBE_TIMEOUT:?}"),
                }
            };
            primary.reset_connections(&reason);
        }
    };
    let probe_name = async {
        loop {
            sleep(DIAL_INTERVAL).await;
            if let Some(connection) = connect_to_primary(&options, &primary).await {
                let _ = timeout(PROBE_TIMEOUT, connection.close()).await;
            }
        }
    };
    tokio::join!(probe_connection, probe_name);
}

async fn connect_to_primary(options: &AnyConnectOptions, primary: &Primary) -> Option<AnyConnection> {
    let connect = async {
        let mut connection = options.connect().await?;
        primary.check_new_connection(&mut connection).await.map(|()| connection)
    };
    timeout(2 * PROBE_TIMEOUT, connect).await.ok()?.ok()
}

impl Server {
    async fn connect(&self) -> io::Result<Box<dyn Stream>> {
        timeout(self.connect_timeout, self.connect_without_timeout()).await?
    }

    async fn connect_without_timeout(&self) -> io::Result<Box<dyn Stream>> {
        let mut stream = TcpStream::connect((self.address.as_str(), self.port)).await?;
        stream.set_nodelay(true)?;
        if self.tls.mode == TlsMode::Disable {
            return Ok(Box::new(stream));
        }
        let connector = self.tls.create_connector().map_err(io::Error::other)?;
        stream.write_all(SSL_REQUEST.map(u32::to_be_bytes).as_flattened()).await?;
        match stream.read_u8().await? {
            b'S' => {
                let name = ServerName::try_from(self.host.clone()).map_err(io::Error::other)?;
                Ok(Box::new(connector.connect(name, stream).await?))
            }
            b'N' if self.tls.mode == TlsMode::Prefer => Ok(Box::new(stream)),
            _ => Err(io::Error::other("the server does not offer TLS, which sslmode requires")),
        }
    }
}
