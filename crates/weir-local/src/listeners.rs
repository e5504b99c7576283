//! Binds the local ports and accepts their connections.

use std::{collections::BTreeMap, io, net::SocketAddr, path::PathBuf, sync::Arc, time::Duration};

use serde::{Deserialize, Serialize};
use tokio::{
    net::{TcpListener, TcpSocket, TcpStream},
    task::JoinSet,
};
use weir_directory::{Destination, StateDirectory};
use weir_endpoint::Client;
use weir_transport::local_socket;

use crate::{
    LocalConfig,
    browser::HostPolicy,
    control::{ControlFile, ControlServer, Publication},
    forwards::{BoundForward, Forwards},
    gateway::Gateway,
    http::proxy,
    socks,
    users::UserPolicy,
};

const BACKLOG: u32 = 4096;
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(50);

#[derive(Debug, thiserror::Error)]
pub enum BindError {
    #[error("{key} = \"{address}\" is not a loopback address; set allow_remote = true to serve other machines")]
    NotLoopback { key: String, address: SocketAddr },
    #[error("cannot listen on {key} = \"{address}\": {error}")]
    Listen { key: String, address: SocketAddr, error: io::Error },
    #[error("{key} = \"{address}\" has the port of {other_key}")]
    SharedPort { key: String, address: SocketAddr, other_key: String },
    #[error("another client is running with the state directory {}", path.display())]
    AlreadyRunning { path: PathBuf },
    #[error("cannot write {}: {error}", path.display())]
    ControlFile { path: PathBuf, error: io::Error },
}

/// The bound addresses, with port 0 resolved.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ListenAddresses {
    pub socks: Option<SocketAddr>,
    pub http: Option<SocketAddr>,
    pub control: Option<SocketAddr>,
    pub forwards: BTreeMap<Destination, SocketAddr>,
}

enum Interface {
    Socks,
    Http,
    Control(Publication),
}

pub struct Listeners {
    listeners: Vec<(Interface, TcpListener)>,
    forwards: BTreeMap<Destination, BoundForward>,
    addresses: ListenAddresses,
    config: LocalConfig,
    users: Arc<UserPolicy>,
}

impl Listeners {
    /// Binds every port, and publishes the control API in `state_directory`. Connections wait for [`Self::serve`].
    pub async fn bind(config: &LocalConfig, state_directory: &StateDirectory) -> Result<Self, BindError> {
        let bind_key = |key: &str, address| bind_setting(config, key, address, bind_address);
        let (mut listeners, mut addresses) = (Vec::new(), ListenAddresses::default());
        // First, so that a second client is told about the first rather than about a port in use.
        if let Some(address) = config.control {
            let lock = Publication::acquire_lock(state_directory).await?;
            let (listener, address) = bind_key("control", address)?;
            let publication = Publication::new(state_directory, lock, ControlFile::generate(address))?;
            listeners.push((Interface::Control(publication), listener));
            addresses.control = Some(address);
        }
        config.check_addresses()?;
        let users = Arc::new(UserPolicy::new(config.allow_other_users || config.allow_remote));
        let mut add_listener = |key: &str, interface, address| {
            let (listener, address) = bind_key(key, address)?;
            users.watch_listener(&listener);
            listeners.push((interface, listener));
            Ok(address)
        };
        addresses.socks = config.socks.map(|address| add_listener("socks", Interface::Socks, address)).transpose()?;
        addresses.http = config.http.map(|address| add_listener("http", Interface::Http, address)).transpose()?;
        let mut forwards = BTreeMap::new();
        for (destination, &address) in &config.forwards {
            let forward = BoundForward::bind(config, &users, destination, address)?;
            addresses.forwards.insert(destination.clone(), forward.bound_address);
            forwards.insert(destination.clone(), forward);
        }
        Ok(Self { listeners, forwards, addresses, config: config.clone(), users })
    }

    pub fn addresses(&self) -> &ListenAddresses {
        &self.addresses
    }

    /// Serves until the result is dropped, which closes the ports and withdraws the control file.
    pub fn serve(self, client: Client) -> Interfaces {
        let Self { listeners, forwards, addresses, config, users } = self;
        let gateway = Gateway::new(client, HostPolicy::new(&config.allowed_hosts));
        let forwards = Arc::new(Forwards::new(gateway.clone(), users.clone(), config, forwards));
        let (mut tasks, mut publications) = (JoinSet::new(), Vec::new());
        for (interface, listener) in listeners {
            let (gateway, users) = (gateway.clone(), users.clone());
            match interface {
                Interface::Socks => tasks.spawn(accept_applications(
                    listener,
                    gateway,
                    users.clone(),
                    move |gateway, socket, is_allowed| {
                        socks::serve_connection(gateway, users.clone(), socket, is_allowed)
                    },
                )),
                Interface::Http => tasks.spawn(accept_applications(listener, gateway, users, proxy::serve_connection)),
                Interface::Control(publication) => {
                    let server =
                        ControlServer::new(gateway, publication.file(), addresses.clone(), Some(forwards.clone()));
                    publications.push(publication);
                    tasks.spawn(Arc::new(server).serve(listener))
                }
            };
        }
        Interfaces {
            policy: gateway.policy.clone(),
            #[cfg(target_os = "linux")]
            device_gateway: crate::DeviceGateway { gateway, users },
            forwards,
            _tasks: tasks,
            _publications: publications,
        }
    }
}

/// The ports of a running client.
pub struct Interfaces {
    #[cfg(target_os = "linux")]
    pub device_gateway: crate::DeviceGateway,
    forwards: Arc<Forwards>,
    policy: HostPolicy,
    _tasks: JoinSet<()>,
    _publications: Vec<Publication>,
}

impl Interfaces {
    /// Open streams continue. Returns the error of each forward that cannot be bound.
    pub async fn replace_forwards(&self, forwards: BTreeMap<Destination, SocketAddr>) -> Vec<BindError> {
        self.forwards.replace_forwards(forwards).await
    }

    /// Sets the network's forwards, which yield to the laptop's own. Returns the error of each that cannot be bound.
    pub async fn replace_default_forwards(&self, forwards: &BTreeMap<Destination, SocketAddr>) -> Vec<BindError> {
        self.forwards.replace_defaults(forwards).await
    }

    pub fn set_allowed_hosts(&self, allowed_hosts: &[String]) {
        self.policy.set_allowed_hosts(allowed_hosts);
    }
}

/// `serve_connection` is told whether the connection's user may use the client.
async fn accept_applications<F: Future<Output = ()> + Send + 'static>(
    listener: TcpListener,
    gateway: Gateway,
    users: Arc<UserPolicy>,
    serve_connection: impl Fn(Gateway, TcpStream, bool) -> F + Clone + Send + 'static,
) {
    accept_connections(listener, |socket| {
        let (gateway, users, serve_connection) = (gateway.clone(), users.clone(), serve_connection.clone());
        async move {
            let is_user_allowed = users.allows_peer(&socket).await;
            serve_connection(gateway, socket, is_user_allowed).await;
        }
    })
    .await;
}

/// `key` names the setting in an error.
pub(crate) fn bind_setting<S>(
    config: &LocalConfig,
    key: &str,
    address: SocketAddr,
    bind_address: fn(SocketAddr) -> io::Result<(S, SocketAddr)>,
) -> Result<(S, SocketAddr), BindError> {
    config.check_address(key, address)?;
    bind_address(address).map_err(|error| BindError::Listen { key: key.into(), address, error })
}

pub(crate) fn bind_address(address: SocketAddr) -> io::Result<(TcpListener, SocketAddr)> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    // On Windows the option would let another process share the port.
    socket.set_reuseaddr(cfg!(unix))?;
    // Before `listen`, so there is no moment at which killing this process sends a FIN.
    local_socket::configure_socket((&socket).into())?;
    socket.bind(address)?;
    let listener = socket.listen(BACKLOG)?;
    let address = listener.local_addr()?;
    Ok((listener, address))
}

/// Never returns. Dropping the future closes the port, and leaves the connections running.
pub(crate) async fn accept_connections<F>(listener: TcpListener, serve_connection: impl Fn(TcpStream) -> F)
where
    F: Future<Output = ()> + Send + 'static,
{
    let mut is_failing = false;
    loop {
        match listener.accept().await {
            Ok((socket, peer_address)) => {
                // Another machine can vanish while its connection is idle. Only a probe tells an application's close
                // from a half-close, and only on Linux is its answer distinct from a reset.
                if cfg!(target_os = "linux") || !peer_address.ip().to_canonical().is_loopback() {
                    let _ = local_socket::enable_keepalive((&socket).into());
                }
                let is_reserved = is_descriptor_reserved((&socket).into());
                if socket.set_zero_linger().and_then(|()| socket.set_nodelay(true)).is_ok() {
                    tokio::spawn(serve_connection(socket));
                }
                if !std::mem::replace(&mut is_failing, is_reserved) && is_reserved {
                    tracing::warn!(event = "accept_failed", error = "the last descriptors are kept for links");
                }
                // Further connections wait in the backlog.
                while is_reserved && !has_spare_descriptor() {
                    tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
                }
            }
            Err(error) if matches!(error.kind(), io::ErrorKind::ConnectionAborted | io::ErrorKind::ConnectionReset) => {
            }
            // Without descriptors the connection stays in the backlog, and the listener stays readable.
            Err(error) => {
                if !std::mem::replace(&mut is_failing, true) {
                    tracing::warn!(event = "accept_failed", %error);
                }
                tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
            }
        }
    }
}

fn has_spare_descriptor() -> bool {
    TcpSocket::new_v4().is_ok_and(|socket| !is_descriptor_reserved((&socket).into()))
}

/// A client's links are few, so the whole reserve always applies.
fn is_descriptor_reserved(socket: socket2::SockRef<'_>) -> bool {
    local_socket::is_descriptor_reserved(socket, usize::MAX)
}
