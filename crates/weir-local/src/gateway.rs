//! Hands an application's socket to the client. Every interface ends here.

use std::time::Duration;

use tokio::net::TcpStream;
use weir_endpoint::{AttachError, AttachRequest, Attached, Client, InputFilter, Reason, Verdict};

use crate::{
    browser::{HeadScanner, HostPolicy},
    socket::close_with_reply,
    target::Target,
};

/// From accept to the end of a proxy handshake or of the first HTTP request's head.
pub const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Clone)]
pub struct Gateway {
    pub client: Client,
    pub policy: HostPolicy,
}

pub struct Tunnel {
    pub target: Target,
    pub socket: TcpStream,
    pub initial_data: Vec<u8>,
    pub success_reply: Vec<u8>,
}

impl Gateway {
    /// Returns once the service has accepted. A stream that starts with a foreign page's request is reset.
    pub async fn attach_socket(&self, tunnel: Tunnel) -> Result<Attached, AttachError> {
        let Tunnel { target: Target { service, isolation_key }, socket, initial_data, success_reply } = tunnel;
        let (mut scanner, policy, name) = (HeadScanner::default(), self.policy.clone(), service.clone());
        let input_filter: Option<InputFilter> = Some(Box::new(move |chunk| {
            Some(if scanner.scan_chunk(chunk)?.check_request(&policy, &name).is_ok() {
                Verdict::Allow
            } else {
                Verdict::Reset
            })
        }));
        self.client
            .attach(AttachRequest { service, isolation_key, socket, initial_data, success_reply, input_filter })
            .await
    }

    /// Attaches the socket, or sends it the reply for the reason of a refusal. A stream that was cut after its data had
    /// left is not a refusal, and is reset.
    pub async fn open_tunnel(&self, tunnel: Tunnel, encode_refusal: impl FnOnce(Reason) -> Vec<u8>) {
        if let Err(AttachError { reason, socket: Some(socket), report: None }) = self.attach_socket(tunnel).await {
            close_with_reply(socket, &encode_refusal(reason)).await;
        }
    }
}
