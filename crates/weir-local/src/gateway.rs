//! Hands an application's socket to the client. Every interface ends here.

use std::{sync::Arc, time::Duration};

use parking_lot::Mutex;
use tokio::{net::TcpStream, sync::watch};
use weir_directory::{Destination, Name};
use weir_endpoint::{AttachError, AttachRequest, Attached, Client, InputFilter, Reason, StreamReport, Verdict};

use crate::{
    browser::{HeadScanner, HostPolicy, ProxiedNames},
    control::TunStatus,
    diagnosis::{Diagnosis, Observation, explain_lookup_error},
    socket::close_with_reply,
    target::Target,
};

/// From accept to the end of a proxy handshake or of the first HTTP request's head.
pub const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Clone)]
pub struct Gateway {
    pub client: Client,
    pub policy: HostPolicy,
    pub tun_status: Arc<Mutex<Option<TunStatus>>>,
}

pub struct Tunnel {
    pub target: Target,
    pub socket: TcpStream,
    pub initial_data: Vec<u8>,
    /// Empty unless the application uses a proxy protocol.
    pub success_reply: Vec<u8>,
}

impl Gateway {
    pub fn new(client: Client, policy: HostPolicy) -> Self {
        Self { client, policy, tun_status: Arc::default() }
    }

    pub fn get_tun_status(&self) -> Option<TunStatus> {
        self.tun_status.lock().clone()
    }

    /// The service may still turn out not to exist.
    pub async fn resolve_service(&self, destination: &Destination) -> Result<Name, Diagnosis> {
        match self.client.resolve_service(destination).await {
            Ok(service) => Ok(service),
            Err(error) => Err(explain_lookup_error(&self.client, destination, error).await),
        }
    }

    /// Like [`Self::resolve_service`], for a command that opens no stream whose destination a connector would check.
    pub async fn resolve_current_service(&self, destination: &Destination) -> Result<Name, Diagnosis> {
        Observation::take(&self.client).await;
        self.resolve_service(destination).await
    }

    /// Returns once the service has accepted. A stream that starts with a foreign page's request is reset.
    pub async fn attach_socket(&self, tunnel: Tunnel) -> Result<Attached, AttachError> {
        let proxied_names = (!tunnel.success_reply.is_empty()).then(|| ProxiedNames::new(&self.client));
        self.attach_with_names(tunnel, proxied_names, None, Default::default()).await
    }

    /// Like [`Self::attach_socket`]. A browser has loaded the pages of `proxied_names` through this client. `reports`
    /// gets the stream's reports from its start.
    pub async fn attach_with_names(
        &self,
        tunnel: Tunnel,
        proxied_names: Option<ProxiedNames>,
        application_address: Option<std::net::SocketAddr>,
        reports: watch::Sender<Option<Box<StreamReport>>>,
    ) -> Result<Attached, AttachError> {
        let Tunnel { target: Target { service, destination, isolation_key }, socket, initial_data, success_reply } =
            tunnel;
        let (mut scanner, policy, name) = (HeadScanner::default(), self.policy.clone(), service.clone());
        let input_filter: Option<InputFilter> = Some(Box::new(move |chunk| {
            let Some(provenance) = scanner.scan_chunk(chunk) else {
                return scanner.is_within_request().then_some(Verdict::Hold);
            };
            let result = provenance.check_request(&policy, &name, proxied_names.as_ref());
            Some(if result.is_ok() { Verdict::Allow } else { Verdict::Reset })
        }));
        let request = AttachRequest { service, isolation_key, socket, initial_data, success_reply, input_filter };
        self.client.attach_spliced_socket(request, Some(destination), application_address, reports).await
    }

    /// Attaches the socket, or sends it the reply for the reason of a refusal. A stream that was cut after its data had
    /// left is not a refusal, and is reset.
    pub async fn open_tunnel<F>(&self, tunnel: Tunnel, encode_refusal: impl FnOnce(Reason) -> F)
    where
        F: Future<Output = Vec<u8>>,
    {
        if let Err(AttachError { reason, socket: Some(socket), report: None }) = self.attach_socket(tunnel).await {
            close_with_reply(socket, &encode_refusal(reason).await).await;
        }
    }
}
