//! Hands an application's socket to the client. Every interface ends here.

use std::time::Duration;

use socket2::SockRef;
use tokio::{io::AsyncWriteExt, net::TcpStream, time::timeout};
use weir_endpoint::{AttachError, AttachRequest, Attached, Client, InputFilter, Reason, Verdict};

use crate::{
    browser::{HeadScanner, HostPolicy},
    target::Target,
};

/// From accept to the end of a proxy handshake or of the first HTTP request's head.
pub const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
const DRAIN_TIMEOUT: Duration = Duration::from_secs(5);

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

    /// Attaches the socket, or sends it the reply for the reason of a refusal.
    pub async fn open_tunnel(&self, tunnel: Tunnel, encode_refusal: impl FnOnce(Reason) -> Vec<u8>) {
        if let Err(AttachError { reason, socket: Some(socket), .. }) = self.attach_socket(tunnel).await {
            close_with_reply(socket, &encode_refusal(reason)).await;
        }
    }
}

/// Closes with a FIN. Input is drained, because closing with unread data sends a reset, which can discard the reply.
pub async fn close_with_reply(mut socket: TcpStream, reply: &[u8]) {
    let close = async {
        socket.write_all(reply).await?;
        SockRef::from(&socket).set_linger(None)?;
        socket.shutdown().await?;
        tokio::io::copy(&mut socket, &mut tokio::io::sink()).await
    };
    // The peer has gone or does not close, and neither can be reported to it.
    let _ = timeout(DRAIN_TIMEOUT, close).await;
}
