//! Reaches a link-local name server through its interface, which the DNS library's configuration cannot express.

use std::{
    io,
    net::{SocketAddr, ToSocketAddrs},
    time::Duration,
};

use futures_util::future::BoxFuture;
use hickory_resolver::net::runtime::{RuntimeProvider, TokioRuntimeProvider};
use resolv_conf::ScopedIp;

#[derive(Clone)]
pub struct ScopedRuntime {
    runtime: TokioRuntimeProvider,
    /// The interface's index, or 0 for any.
    scope_id: u32,
}

impl ScopedRuntime {
    pub fn new(server: &ScopedIp) -> Self {
        // The system parses the interface's name or index without a query.
        let scope_id = match (server.to_string(), 0).to_socket_addrs().map(|mut addresses| addresses.next()) {
            Ok(Some(SocketAddr::V6(address))) => address.scope_id(),
            _ => 0,
        };
        Self { runtime: TokioRuntimeProvider::default(), scope_id }
    }

    fn add_scope(&self, mut address: SocketAddr) -> SocketAddr {
        if let SocketAddr::V6(address) = &mut address {
            address.set_scope_id(self.scope_id);
        }
        address
    }
}

impl RuntimeProvider for ScopedRuntime {
    type Handle = <TokioRuntimeProvider as RuntimeProvider>::Handle;
    type Timer = <TokioRuntimeProvider as RuntimeProvider>::Timer;
    type Udp = <TokioRuntimeProvider as RuntimeProvider>::Udp;
    type Tcp = <TokioRuntimeProvider as RuntimeProvider>::Tcp;

    fn create_handle(&self) -> Self::Handle {
        self.runtime.create_handle()
    }

    fn connect_tcp(
        &self,
        server: SocketAddr,
        local: Option<SocketAddr>,
        timeout: Option<Duration>,
    ) -> BoxFuture<'static, io::Result<Self::Tcp>> {
        self.runtime.connect_tcp(self.add_scope(server), local, timeout)
    }

    fn bind_udp(&self, local: SocketAddr, server: SocketAddr) -> BoxFuture<'static, io::Result<Self::Udp>> {
        let (socket, scoped_server) = (self.runtime.bind_udp(local, server), self.add_scope(server));
        Box::pin(async move {
            let socket = socket.await?;
            // This binds the socket to the interface, so the library's sends need no scope.
            if scoped_server != server {
                socket.connect(scoped_server).await?;
            }
            Ok(socket)
        })
    }
}
