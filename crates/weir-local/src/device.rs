//! What the TUN device shares with the other interfaces: the checks of the local user and of web pages.

use std::{collections::BTreeSet, net::SocketAddr, sync::Arc};

use tokio::net::TcpStream;
use weir_directory::{Destination, Name};
use weir_endpoint::{AttachError, Attached, Client};

use crate::{
    browser::ProxiedNames,
    control::TunStatus,
    flows::FlowTable,
    gateway::{Gateway, Tunnel},
    target::Target,
    users::UserPolicy,
};

#[derive(Clone)]
pub struct DeviceGateway {
    pub(crate) gateway: Gateway,
    pub(crate) users: Arc<UserPolicy>,
}

impl DeviceGateway {
    pub fn client(&self) -> &Client {
        &self.gateway.client
    }

    /// Returns the previous status.
    pub fn replace_status(&self, status: TunStatus) -> Option<TunStatus> {
        self.gateway.tun_status.lock().replace(status)
    }

    pub fn allows_other_users(&self) -> bool {
        self.users.allows_everyone()
    }

    pub fn create_flow_table(&self) -> FlowTable {
        FlowTable::new(self.client().clone(), self.users.clone(), 0)
    }

    /// Whether the owner of the application's TCP socket from `local` to `remote` may use the client. A refusal is logged.
    pub fn allows_socket(&self, local: SocketAddr, remote: SocketAddr) -> bool {
        self.users.allows_socket(local, remote)
    }

    /// Returns once the service has accepted. `socket` mirrors the application's, which has `application_address`.
    /// A stream that starts with a foreign page's request is reset.
    pub async fn attach_socket(
        &self,
        service: Name,
        destination: Destination,
        socket: TcpStream,
        application_address: SocketAddr,
        uncaptured_hosts: Arc<BTreeSet<String>>,
        captures_single_labels: bool,
    ) -> Result<Attached, AttachError> {
        let target = Target::new(service, destination, b"");
        let tunnel = Tunnel { target, socket, initial_data: Vec::new(), success_reply: Vec::new() };
        self.gateway
            .attach_with_names(
                tunnel,
                Some(ProxiedNames::for_device(self.client(), uncaptured_hosts, captures_single_labels)),
                Some(application_address),
                Default::default(),
            )
            .await
    }
}
