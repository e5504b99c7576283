//! Local ports that each lead to one service. They can change while the client runs, and open streams continue.

use std::{collections::BTreeMap, net::SocketAddr, sync::Arc};

use tokio::{
    net::{TcpListener, TcpStream, UdpSocket},
    sync::Mutex,
    task::JoinSet,
};
use weir_directory::{Destination, Protocol};

use crate::{
    BindError, LocalConfig,
    config::is_same_port,
    flows::FlowTable,
    gateway::{Gateway, Tunnel},
    listeners::{accept_connections, bind_address, bind_setting},
    target::Target,
    udp,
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
    /// Whether it comes from the network, and not from the file or a command.
    is_default: bool,
    task: JoinSet<()>,
}

/// A forward that is not being served yet.
pub struct BoundForward {
    configured_address: SocketAddr,
    pub bound_address: SocketAddr,
    listener: Listener,
}

enum Listener {
    Tcp(TcpListener),
    Udp(UdpSocket),
}

impl BoundForward {
    pub fn bind(
        config: &LocalConfig,
        users: &UserPolicy,
        destination: &Destination,
        address: SocketAddr,
    ) -> Result<Self, BindError> {
        let key = format!("forwards.{destination}");
        let (listener, bound_address) = if destination.protocol == Protocol::Udp {
            let (socket, bound_address) = bind_setting(config, &key, address, udp::bind_udp_address)?;
            (Listener::Udp(socket), bound_address)
        } else {
            let (listener, bound_address) = bind_setting(config, &key, address, bind_address)?;
            users.watch_listener(&listener);
            (Listener::Tcp(listener), bound_address)
        };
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
        match listener {
            Listener::Tcp(listener) => task.spawn(accept_connections(listener, move |socket| {
                serve_connection(gateway.clone(), users.clone(), destination.clone(), socket)
            })),
            Listener::Udp(socket) => {
                task.spawn(udp::serve_forward(FlowTable::new(gateway.client, users, 0), socket, destination))
            }
        };
        Forward { configured_address, bound_address, is_default: false, task }
    }

    pub async fn list_addresses(&self) -> BTreeMap<Destination, SocketAddr> {
        let entries = self.entries.lock().await;
        entries.iter().map(|(destination, forward)| (destination.clone(), forward.bound_address)).collect()
    }

    /// Returns the bound address. After an error, an earlier forward to `destination` stays.
    pub async fn add_forward(&self, destination: Destination, address: SocketAddr) -> Result<SocketAddr, BindError> {
        let mut entries = self.entries.lock().await;
        if let Some(forward) = entries.get_mut(&destination).filter(|forward| forward.has_address(address)) {
            forward.is_default = false;
            return Ok(forward.bound_address);
        }
        let forward =
            self.serve(destination.clone(), BoundForward::bind(&self.config, &self.users, &destination, address)?);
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

    /// After an error, the earlier forwards stay.
    pub async fn replace_forwards(&self, configured: BTreeMap<Destination, SocketAddr>) -> Vec<BindError> {
        let (mut entries, mut errors) = (self.entries.lock().await, Vec::new());
        let is_current = |destination: &Destination, forward: &Forward| {
            configured.get(destination).is_some_and(|&address| forward.has_address(address))
        };
        let changed = configured.iter().filter(|(key, _)| entries.get(key).is_none_or(|it| !is_current(key, it)));
        // A port may pass from one service to another, and can then be bound only once it has been closed.
        let (passed, free): (Vec<_>, Vec<_>) =
            changed.partition(|(_, address)| entries.values().any(|it| is_same_port(it.bound_address, **address)));
        let mut bound = self.bind_forwards(&free, &mut errors);
        if !errors.is_empty() {
            return errors;
        }
        let is_outdated = |destination: &Destination, forward: &mut Forward| {
            let is_replaced = configured.contains_key(destination)
                || configured.values().any(|&address| is_same_port(forward.bound_address, address));
            forward.is_default &= !is_replaced;
            !forward.is_default && !is_current(destination, forward)
        };
        let mut outdated: Vec<_> = entries.extract_if(.., is_outdated).collect();
        for (_, forward) in &mut outdated {
            forward.task.shutdown().await;
        }
        bound.extend(self.bind_forwards(&passed, &mut errors));
        if !errors.is_empty() {
            bound.clear();
            let previous: Vec<_> = outdated.iter().map(|(destination, it)| (destination, &it.bound_address)).collect();
            bound = self.bind_forwards(&previous, &mut errors);
        }
        entries.extend(bound.into_iter().map(|(destination, it)| (destination.clone(), self.serve(destination, it))));
        errors
    }

    /// Binds each of `defaults` that it can, unless the laptop has its own forward to that destination.
    pub async fn replace_defaults(&self, defaults: &BTreeMap<Destination, SocketAddr>) -> Vec<BindError> {
        let (mut entries, mut errors) = (self.entries.lock().await, Vec::new());
        let is_outdated = |destination: &Destination, forward: &mut Forward| {
            forward.is_default && defaults.get(destination) != Some(&forward.configured_address)
        };
        for (_, mut forward) in entries.extract_if(.., is_outdated).collect::<Vec<_>>() {
            forward.task.shutdown().await;
        }
        let missing: Vec<_> = defaults.iter().filter(|(destination, _)| !entries.contains_key(destination)).collect();
        for (destination, bound) in self.bind_forwards(&missing, &mut errors) {
            entries.insert(destination.clone(), Forward { is_default: true, ..self.serve(destination, bound) });
        }
        errors
    }

    fn bind_forwards(
        &self,
        settings: &[(&Destination, &SocketAddr)],
        errors: &mut Vec<BindError>,
    ) -> Vec<(Destination, BoundForward)> {
        let bind_forward = |&(destination, &address): &(&Destination, &SocketAddr)| {
            let result = BoundForward::bind(&self.config, &self.users, destination, address);
            Some((destination.clone(), result.map_err(|error| errors.push(error)).ok()?))
        };
        settings.iter().filter_map(bind_forward).collect()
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
        && let Ok(service) = gateway.client.resolve_stream_service(&destination).await
    {
        let target = Target::new(service, destination, b"");
        drop(
            gateway.attach_socket(Tunnel { target, socket, initial_data: Vec::new(), success_reply: Vec::new() }).await,
        );
    }
}
