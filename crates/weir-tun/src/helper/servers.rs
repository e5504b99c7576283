//! The helper's DNS sockets.

use std::{convert::Infallible, io, net::SocketAddr, sync::Arc, time::Duration};

use socket2::{Domain, Socket, Type};
use tokio::{task::JoinSet, time::sleep};
use weir_transport::tun_bypass::{UNCAPTURED_DNS_PORT, UNCAPTURED_STUB};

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
    /// Of the UDP servers that ignore the device.
    uncaptured_count: usize,
    loopback_tasks: JoinSet<()>,
    session_tasks: JoinSet<()>,
}

impl DnsServers {
    /// Returns the sockets that only the client serves, and those that it shares with the helper.
    pub fn start_session(&mut self, pool: Pool) -> io::Result<[Vec<Socket>; 2]> {
        super::log_failure(self.start_uncaptured_servers(pool));
        let start_server = |tasks: &mut JoinSet<()>, address: SocketAddr, socket: &Socket| {
            dns::start_server(tasks, &self.router.create_endpoint(address), pool, socket.try_clone()?)
        };
        let loopback_addresses = LOOPBACK_SERVERS.map(|address| SocketAddr::from((address, DNS_PORT)));
        for &address in &loopback_addresses[self.loopback_sockets.len()..] {
            let socket = bind_socket(address, Type::DGRAM)?;
            start_server(&mut self.loopback_tasks, address, &socket)?;
            self.loopback_sockets.push(socket);
        }
        let mut shared_sockets = self.loopback_sockets.iter().map(Socket::try_clone).collect::<io::Result<Vec<_>>>()?;
        let device_address = SocketAddr::new(pool.get_address(Side::Application, false), DNS_PORT);
        let addresses = loopback_addresses.into_iter().chain([device_address]);
        let listeners = addresses.filter_map(|address| Some((address, bind_listener(address)?)));
        for (address, socket) in listeners.chain([(device_address, bind_socket(device_address, Type::DGRAM)?)]) {
            start_server(&mut self.session_tasks, address, &socket)?;
            shared_sockets.push(socket);
        }
        let client_address = (CLIENT_SERVER, DNS_PORT).into();
        let own_sockets = [bind_socket(client_address, Type::DGRAM)?].into_iter();
        Ok([own_sockets.chain(bind_listener(client_address)).collect(), shared_sockets])
    }

    /// A connector on this host uses them, once the last one exists.
    fn start_uncaptured_servers(&mut self, pool: Pool) -> io::Result<()> {
        let addresses = LOOPBACK_SERVERS.map(|address| SocketAddr::from((address, UNCAPTURED_DNS_PORT)));
        for address in addresses.into_iter().chain([UNCAPTURED_STUB.into()]).skip(self.uncaptured_count) {
            let endpoint = self.router.create_endpoint(address);
            for socket in [bind_socket(address, Type::DGRAM)?].into_iter().chain(bind_listener(address)) {
                dns::start_server(&mut self.loopback_tasks, &endpoint, pool, socket)?;
            }
            self.uncaptured_count += 1;
        }
        Ok(())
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
fn bind_listener(address: SocketAddr) -> Option<Socket> {
    bind_socket(address, Type::STREAM).ok().filter(|socket| socket.listen(128).is_ok())
}

fn bind_socket(address: SocketAddr, socket_type: Type) -> io::Result<Socket> {
    let socket = Socket::new(Domain::IPV4, socket_type.nonblocking(), None)?;
    socket.set_reuse_address(true)?;
    socket.bind(&address.into()).map_err(|error| io::Error::other(format!("cannot bind {address}: {error}")))?;
    Ok(socket)
}
