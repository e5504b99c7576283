//! Carries the driver's connections to the server, and drops them all when the server stops answering.

use std::{
    fs::Permissions,
    io,
    os::unix::fs::PermissionsExt,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use sqlx::{AnyConnection, AnyPool, ConnectOptions, Connection, any::AnyConnectOptions};
use tempfile::TempDir;
use tokio::{
    net::{UnixListener, UnixStream},
    sync::watch,
    task::JoinSet,
    time::{interval, sleep, timeout},
};
use url::Url;

use super::{primary::Primary, url::Server};

const PROBE_INTERVAL: Duration = Duration::from_millis(500);
/// The probe takes no lock, so only a failed server or network needs this long.
const PROBE_TIMEOUT: Duration = Duration::from_secs(2);
/// Only a new connection shows that the name has moved away from a server that still runs.
const DIAL_INTERVAL: Duration = Duration::from_secs(2);

/// Dropping it closes every connection.
pub(crate) struct Tunnel {
    pub connect_options: AnyConnectOptions,
    /// Changes when the socket moves.
    options: watch::Receiver<AnyConnectOptions>,
    tasks: JoinSet<()>,
}

impl Tunnel {
    /// Dials the server once first, because the driver could report a failure only as a closed socket.
    pub async fn open(driver_url: Url, server: Server, primary: Arc<Primary>, state_path: &Path) -> io::Result<Self> {
        server.connect().await?;
        let socket =
            DriverSocket::bind(driver_url, server.port, [std::env::temp_dir(), std::path::absolute(state_path)?])?;
        let (connect_options, mut tasks) = (socket.connect_options.clone(), JoinSet::new());
        let (sender, options) = watch::channel(connect_options.clone());
        tasks.spawn(accept_connections(socket, Arc::new(server), sender, primary.resets.subscribe()));
        tasks.spawn(monitor_server(options.clone(), primary));
        Ok(Self { connect_options, options, tasks })
    }

    /// Keeps the connect options of `pool` current.
    pub fn update_pool(&mut self, pool: AnyPool) {
        let mut options = self.options.clone();
        self.tasks.spawn(async move {
            while options.changed().await.is_ok() {
                pool.set_connect_options(options.borrow().clone());
            }
        });
    }
}

/// The Unix socket that the driver connects to.
struct DriverSocket {
    listener: UnixListener,
    path: PathBuf,
    driver_url: Url,
    connect_options: AnyConnectOptions,
    parent_paths: [PathBuf; 2],
    _directory: TempDir,
}

impl DriverSocket {
    /// Uses the first writable one of `parent_paths`. The temporary directory comes first, since a socket's path has at
    /// most about 100 bytes, but a container may have only its state directory.
    fn bind(driver_url: Url, port: u16, parent_paths: [PathBuf; 2]) -> io::Result<Self> {
        // Whoever can open the socket has the client certificate's rights.
        let create_directory = |parent: &Path| {
            tempfile::Builder::new().prefix("weir-").permissions(Permissions::from_mode(0o700)).tempdir_in(parent)
        };
        let directory = create_directory(&parent_paths[0]).or_else(|_| create_directory(&parent_paths[1]))?;
        let (path, mut url) = (directory.path().join(format!(".s.PGSQL.{port}")), driver_url.clone());
        url.query_pairs_mut().append_pair("host", &directory.path().to_string_lossy());
        url.query_pairs_mut().append_pair("sslmode", "disable");
        let connect_options = AnyConnectOptions::from_url(&url).map_err(io::Error::other)?.disable_statement_logging();
        Ok(Self {
            listener: UnixListener::bind(&path)?,
            path,
            driver_url,
            connect_options,
            parent_paths,
            _directory: directory,
        })
    }
}

async fn accept_connections(
    mut socket: DriverSocket,
    server: Arc<Server>,
    options: watch::Sender<AnyConnectOptions>,
    mut resets: watch::Receiver<()>,
) {
    let (mut connections, mut socket_checks) = (JoinSet::new(), interval(PROBE_INTERVAL));
    loop {
        tokio::select! {
            biased;
            Ok(()) = resets.changed() => connections.abort_all(),
            Some(_) = connections.join_next() => {}
            result = socket.listener.accept() => match result {
                Ok((stream, _)) => _ = connections.spawn(forward_connection(stream, server.clone())),
                Err(_) => sleep(PROBE_INTERVAL).await,
            },
            // A cleaner of the temporary directory may remove the socket, and then anyone can take its path.
            _ = socket_checks.tick() => if !socket.path.exists() {
                match DriverSocket::bind(socket.driver_url.clone(), server.port, socket.parent_paths.clone()) {
                    Ok(replacement) => {
                        options.send_replace(replacement.connect_options.clone());
                        socket = replacement;
                    }
                    Err(error) => tracing::warn!(event = "database_unreachable", %error),
                }
            },
        }
    }
}

async fn forward_connection(mut driver: UnixStream, server: Arc<Server>) {
    match server.start_session(&mut driver).await {
        Ok(Some(mut stream)) => _ = tokio::io::copy_bidirectional(&mut driver, &mut stream).await,
        Ok(None) => {}
        Err(error) => tracing::warn!(event = "database_unreachable", %error),
    }
}

/// After a failover, each old connection would otherwise cost its next user a timeout, or stay on a read-only server.
async fn monitor_server(options: watch::Receiver<AnyConnectOptions>, primary: Arc<Primary>) {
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

async fn connect_to_primary(options: &watch::Receiver<AnyConnectOptions>, primary: &Primary) -> Option<AnyConnection> {
    let options = options.borrow().clone();
    let connect = async {
        let mut connection = options.connect().await?;
        primary.check_new_connection(&mut connection).await.map(|()| connection)
    };
    timeout(2 * PROBE_TIMEOUT, connect).await.ok()?.ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn socket_is_in_the_state_directory_if_the_temporary_one_is_not_writable() {
        let (state, url) = (tempfile::tempdir().unwrap(), "postgres://database.example/weir".parse().unwrap());
        let socket = DriverSocket::bind(url, 5432, [state.path().join("absent"), state.path().into()]).unwrap();
        assert_eq!(socket.path.ancestors().nth(2), Some(state.path()));
        UnixStream::connect(&socket.path).await.unwrap();
    }
}
