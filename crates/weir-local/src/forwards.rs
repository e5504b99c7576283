//! Local ports that each lead to one service. They can change while the client runs, and open streams continue.

use std::{collections::BTreeMap, net::SocketAddr, sync::Arc};

use tokio::{
    net::{TcpListener, TcpStream},
    sync::Mutex,
    task::JoinSet,
};
use weir_directory::Destination;

use crate::{
    BindError, LocalConfig,
    gateway::{Gateway, Tunnel},
    listeners::{accept_connections, bind_setting},
    target::Target,
    users::UserPolicy,
};

pub struct Forwards {
    gateway: Gateway,
    users: Arc<UserPolicy>,
    config: LocalConfig,
    entries: Mutex<BTreeMap<Destination, Forward>>,
}

struct Forward {
    /// Its port may be 0.
    configured_address: SocketAddr,
    bound_address: SocketAddr,
    task: JoinSet<()>,
}

/// A forward that is not being served yet.
pub struct BoundForward {
    configured_address: SocketAddr,
    pub bound_address: SocketAddr,
    listener: TcpListener,
}

impl BoundForward {
    pub fn bind(config: &LocalConfig, destination: &Destination, address: SocketAddr) -> Result<Self, BindError> {
        let (listener, bound_address) = bind_setting(config, &format!("forwards.{destination}"), address)?;
        Ok(Self { configured_address: address, bound_address, listener })
    }
}

impl Forwards {
    pub fn new(
        gateway: Gateway,
        users: Arc<UserPolicy>,
        config: LocalConfig,
        bound: BTreeMap<Destination, BoundForward>,
    ) -> Self {
        let mut forwards = Self { gateway, users, config, entries: Mutex::default() };
        let entries =
            bound.into_iter().map(|(destination, bound)| (destination.clone(), forwards.serve(destination, bound)));
        forwards.entries = Mutex::new(entries.collect());
        forwards
    }

    fn serve(&self, destination: Destination, bound: BoundForward) -> Forward {
        let BoundForward { configured_address, bound_address, listener } = bound;
        let (gateway, users, mut task) = (self.gateway.clone(), self.users.clone(), JoinSet::new());
        task.spawn(accept_connections(listener, move |socket| {
            serve_connection(gateway.clone(), users.clone(), destination.clone(), socket)
        }));
        Forward { configured_address, bound_address, task }
    }

    pub async fn list_addresses(&self) -> BTreeMap<Destination, SocketAddr> {
        let entries = self.entries.lock().await;
        entries.iter().map(|(destination, forward)| (destination.clone(), forward.bound_address)).collect()
    }

    /// Returns the bound address. After an error, an earlier forward to `destination` stays.
    pub async fn add_forward(&self, destination: Destination, address: SocketAddr) -> Result<SocketAddr, BindError> {
        let mut entries = self.entries.lock().await;
        if let Some(forward) = entries.get(&destination).filter(|forward| forward.has_address(address)) {
            return Ok(forward.bound_address);
        }
        let forward = self.serve(destination.clone(), BoundForward::bind(&self.config, &destination, address)?);
        let bound_address = forward.bound_address;
        if let Some(mut previous) = entries.insert(destination, forward) {
            previous.task.shutdown().await;
        }
        Ok(bound_address)
    }

    /// Returns the address that it had, once that is free.
    pub async fn remove_forward(&self, destination: &Destination) -> Option<SocketAddr> {
        let mut forward = self.entries.lock().await.remove(destination)?;
        forward.task.shutdown().await;
        Some(forward.bound_address)
    }

    pub async fn replace_forwards(&self, configured: BTreeMap<Destination, SocketAddr>) -> Vec<BindError> {
        // First, because a port may pass from one service to another.
        let mut entries = self.entries.lock().await;
        let is_outdated = |destination: &Destination, forward: &mut Forward| {
            configured.get(destination).is_none_or(|&address| !forward.has_address(address))
        };
        for (_, mut forward) in entries.extract_if(.., is_outdated).collect::<Vec<_>>() {
            forward.task.shutdown().await;
        }
        drop(entries);
        let mut errors = Vec::new();
        for (destination, address) in configured {
            errors.extend(self.add_forward(destination, address).await.err());
        }
        errors
    }
}

impl Forward {
    fn has_address(&self, address: SocketAddr) -> bool {
        [self.configured_address, self.bound_address].contains(&address)
    }
}

/// A refusal drops the socket, which resets it.
async fn serve_connection(gateway: Gateway, users: Arc<UserPolicy>, destination: Destination, socket: TcpStream) {
    if users.allows_peer(&socket).await
        && let Ok(service) = gateway.resolve_service(&destination).await
    {
        let target = Target::new(service, destination, b"");
        drop(
            gateway.attach_socket(Tunnel { target, socket, initial_data: Vec::new(), success_reply: Vec::new() }).await,
        );
    }
}
