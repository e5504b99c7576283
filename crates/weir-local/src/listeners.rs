//! Binds the local ports and accepts their connections.

use std::{collections::BTreeMap, io, net::SocketAddr, path::PathBuf, sync::Arc, time::Duration};

use serde::{Deserialize, Serialize};
use tokio::{
    net::{TcpListener, TcpSocket, TcpStream},
    task::JoinSet,
};
use weir_directory::{Name, StateDirectory};
use weir_endpoint::{BackgroundRuntime, Client};
use weir_transport::local_socket;

use crate::{
    LocalConfig,
    browser::HostPolicy,
    control::{ControlFile, ControlServer, Publication},
    gateway::{Gateway, Tunnel},
    http::proxy,
    socks,
    target::Target,
};

const BACKLOG: u32 = 4096;
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(50);

#[derive(Debug, thiserror::Error)]
pub enum BindError {
    #[error("{key} = \"{address}\" is not a loopback address; set allow_remote = true to serve other machines")]
    NotLoopback { key: String, address: SocketAddr },
    #[error("cannot listen on {key} = \"{address}\": {error}")]
    Listen { key: String, address: SocketAddr, error: io::Error },
    #[error("another client is running with the state directory {}", path.display())]
    AlreadyRunning { path: PathBuf },
    #[error("cannot write {}: {error}", path.display())]
    ControlFile { path: PathBuf, error: io::Error },
    #[error("cannot start the thread of the HTTP proxy: {0}")]
    Thread(io::Error),
}

/// The bound addresses, with port 0 resolved.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ListenAddresses {
    pub socks: Option<SocketAddr>,
    pub http: Option<SocketAddr>,
    pub control: Option<SocketAddr>,
    pub forwards: BTreeMap<Name, SocketAddr>,
}

enum Interface {
    Socks,
    /// Plain requests are parsed and copied on their own thread, which leaves the client's to the cells.
    Http(BackgroundRuntime),
    Control(Publication),
    Forward(Name),
}

pub struct Listeners {
    listeners: Vec<(Interface, TcpListener)>,
    addresses: ListenAddresses,
    policy: HostPolicy,
}

impl Listeners {
    /// Binds every port, and publishes the control API in `state_directory`. Connections wait for [`Self::serve`].
    pub async fn bind(config: &LocalConfig, state_directory: &StateDirectory) -> Result<Self, BindError> {
        let bind_key = |key: &str, address: SocketAddr| {
            if !config.allow_remote && !address.ip().to_canonical().is_loopback() {
                return Err(BindError::NotLoopback { key: key.into(), address });
            }
            bind_address(address).map_err(|error| BindError::Listen { key: key.into(), address, error })
        };
        let (mut listeners, mut addresses) = (Vec::new(), ListenAddresses::default());
        // First, so that a second client is told about the first rather than about a port in use.
        if let Some(address) = config.control {
            let lock = Publication::acquire_lock(state_directory).await?;
            let (listener, address) = bind_key("control", address)?;
            let publication = Publication::new(state_directory, lock, ControlFile::generate(address))?;
            listeners.push((Interface::Control(publication), listener));
            addresses.control = Some(address);
        }
        let mut add_listener = |key: &str, interface, address| {
            let (listener, address) = bind_key(key, address)?;
            listeners.push((interface, listener));
            Ok(address)
        };
        addresses.socks = config.socks.map(|address| add_listener("socks", Interface::Socks, address)).transpose()?;
        if let Some(address) = config.http {
            let runtime = BackgroundRuntime::start("http-proxy").map_err(BindError::Thread)?;
            let handle = runtime.handle().clone();
            // The listener registers with the runtime that is current when it is bound.
            let _context = handle.enter();
            addresses.http = Some(add_listener("http", Interface::Http(runtime), address)?);
        }
        for (service, &address) in &config.forwards {
            let address = add_listener(&format!("forwards.{service}"), Interface::Forward(service.clone()), address)?;
            addresses.forwards.insert(service.clone(), address);
        }
        Ok(Self { listeners, addresses, policy: HostPolicy::new(&config.allowed_hosts) })
    }

    pub fn addresses(&self) -> &ListenAddresses {
        &self.addresses
    }

    /// Serves until the future is dropped, which closes the ports and withdraws the control file.
    pub async fn serve(self, client: Client) {
        let gateway = Gateway { client, policy: self.policy };
        let mut tasks = JoinSet::new();
        let (mut publications, mut runtimes) = (Vec::new(), Vec::new());
        for (interface, listener) in self.listeners {
            let gateway = gateway.clone();
            match interface {
                Interface::Socks => tasks.spawn(accept_connections(listener, move |socket| {
                    socks::serve_connection(gateway.clone(), socket)
                })),
                Interface::Http(runtime) => {
                    let serve_connection = move |socket| proxy::serve_connection(gateway.clone(), socket);
                    tasks.spawn_on(accept_connections(listener, serve_connection), runtimes.push_mut(runtime).handle())
                }
                Interface::Forward(service) => tasks.spawn(accept_connections(listener, move |socket| {
                    serve_forward(gateway.clone(), service.clone(), socket)
                })),
                Interface::Control(publication) => {
                    let server = ControlServer::new(gateway, publication.file(), self.addresses.clone());
                    publications.push(publication);
                    tasks.spawn(Arc::new(server).serve(listener))
                }
            };
        }
        tasks.join_all().await;
        std::future::pending().await
    }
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

/// Never returns. Dropping the future ends the connections' tasks.
pub(crate) async fn accept_connections<F>(listener: TcpListener, serve_connection: impl Fn(TcpStream) -> F)
where
    F: Future<Output = ()> + Send + 'static,
{
    let mut connections = JoinSet::new();
    let mut is_failing = false;
    loop {
        let accepted = tokio::select! {
            accepted = listener.accept() => accepted,
            Some(_) = connections.join_next() => continue,
        };
        match accepted {
            Ok((socket, _)) => {
                let is_reserved = local_socket::is_descriptor_reserved((&socket).into());
                if socket.set_zero_linger().and_then(|()| socket.set_nodelay(true)).is_ok() {
                    connections.spawn(serve_connection(socket));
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
    TcpSocket::new_v4().is_ok_and(|socket| !local_socket::is_descriptor_reserved((&socket).into()))
}

async fn serve_forward(gateway: Gateway, service: Name, socket: TcpStream) {
    let tunnel =
        Tunnel { target: Target::new(service, b""), socket, initial_data: Vec::new(), success_reply: Vec::new() };
    // A refusal drops the socket, which resets it.
    drop(gateway.attach_socket(tunnel).await);
}
