//! The helper's DNS sockets.

use std::{
    convert::Infallible,
    io,
    net::{IpAddr, SocketAddr},
    sync::Arc,
    time::Duration,
};

use socket2::{Domain, Socket, Type};
use tokio::{task::JoinSet, time::sleep};

use super::resolver::{ResolverState, restore_resolver};
use crate::{
    Pool,
    dns::{
        self, DNS_PORT,
        router::{CLIENT_SERVER, LOOPBACK_SERVERS, Router},
    },
    pool::Side,
    protocol::NetworkState,
};

const IDLE_POLL_INTERVAL: Duration = Duration::from_secs(1);

/// The UDP servers on loopback run from the first session until the helper ends. A pending lookup, and a container with a
/// copy of `/etc/resolv.conf`, still use them after a session.
#[derive(Default)]
pub struct DnsServers {
    pub router: Arc<Router>,
    loopback_sockets: Vec<Socket>,
    loopback_tasks: JoinSet<()>,
    session_tasks: JoinSet<()>,
}

impl DnsServers {
    /// Returns the sockets that only the client serves, and those that it shares with the helper.
    pub fn start_session(&mut self, pool: Pool) -> io::Result<[Vec<Socket>; 2]> {
        let start_server = |tasks: &mut JoinSet<()>, address: IpAddr, socket: &Socket| {
            dns::start_server(tasks, &self.router.create_endpoint(address), pool, socket.try_clone()?)
        };
        let loopback_addresses = LOOPBACK_SERVERS.map(IpAddr::from);
        for &address in &loopback_addresses[self.loopback_sockets.len()..] {
            let socket = bind_socket(address, Type::DGRAM)?;
            start_server(&mut self.loopback_tasks, address, &socket)?;
            self.loopback_sockets.push(socket);
        }
        let mut shared_sockets = self.loopback_sockets.iter().map(Socket::try_clone).collect::<io::Result<Vec<_>>>()?;
        let device_address = pool.get_address(Side::Application, false);
        let addresses = loopback_addresses.into_iter().chain([device_address]);
        let listeners = addresses.filter_map(|address| Some((address, bind_listener(address)?)));
        for (address, socket) in listeners.chain([(device_address, bind_socket(device_address, Type::DGRAM)?)]) {
            start_server(&mut self.session_tasks, address, &socket)?;
            shared_sockets.push(socket);
        }
        let own_sockets = [bind_socket(CLIENT_SERVER.into(), Type::DGRAM)?].into_iter();
        Ok([own_sockets.chain(bind_listener(CLIENT_SERVER.into())).collect(), shared_sockets])
    }

    pub async fn end_session(&mut self) {
        *self.router.names.write() = Default::default();
        self.session_tasks.shutdown().await;
    }

    /// Follows `/etc/resolv.conf` between sessions. A VPN can put back a copy that has the lines of an earlier one.
    pub async fn follow_resolver(&self) -> Infallible {
        loop {
            let (resolvers, upstreams) = ResolverState::read_file().get_upstreams(None);
            self.router.set_resolvers(&NetworkState { resolvers, upstreams, ..NetworkState::default() });
            sleep(IDLE_POLL_INTERVAL).await;
            let _ = restore_resolver().await;
        }
    }
}

/// Another server may listen on the port for all addresses. UDP can share it, and only large replies need TCP.
fn bind_listener(address: IpAddr) -> Option<Socket> {
    bind_socket(address, Type::STREAM).ok().filter(|socket| socket.listen(128).is_ok())
}

fn bind_socket(address: IpAddr, socket_type: Type) -> io::Result<Socket> {
    let (address, socket) =
        (SocketAddr::new(address, DNS_PORT), Socket::new(Domain::IPV4, socket_type.nonblocking(), None)?);
    socket.set_reuse_address(true)?;
    socket.bind(&address.into()).map_err(|error| io::Error::other(format!("cannot bind {address}: {error}")))?;
    Ok(socket)
}
