//! Takes a new connection from its TLS handshake to the worker that will own it.

use std::{sync::Arc, time::Duration};

use tokio::io::AsyncWriteExt;
use weir_directory::{AdmissionError, Identity};
use weir_proto::{
    Node,
    link::Connection,
    relay::RelayShared,
    wire::{CloseReason, Frame, Hello, LENGTH_SIZE, MAX_RECORD_SIZE},
};
use weir_runtime::{Clock, get_connection_cost};
use weir_transport::{DetachedSocket, HandshakePermit, Incoming, LinkTls, RecordLayer, SecureConnection};

use crate::worker::{RelayWorker, Workers};

/// How long a refused peer gets to read the reason. Closing with its data unread would send a reset instead.
const REFUSAL_LINGER: Duration = Duration::from_secs(2);

pub(crate) struct Admission {
    tls: LinkTls,
    shared: Arc<RelayShared>,
    workers: Arc<Workers>,
    clock: Clock,
}

type Parts = (DetachedSocket, RecordLayer, Vec<u8>);

impl Admission {
    pub fn new(identity: &Identity, shared: Arc<RelayShared>, workers: Arc<Workers>, clock: Clock) -> Self {
        Self { tls: LinkTls::new(&identity.keys.signing), shared, workers, clock }
    }

    /// The permit is held until a worker has the connection, which bounds the workers' command queues.
    pub async fn admit_connection(self: Arc<Self>, incoming: Incoming, permit: HandshakePermit) {
        self.shared.record_link_wait(self.clock.now(), incoming.queue_delay);
        let Ok(mut connection) = self.tls.accept(incoming).await else { return };
        let Ok(record) = connection.read_first_record().await else { return };
        let hello = Hello::decode_with_head(&record);
        let peer_name = hello.as_ref().ok().map(|(hello, _)| hello.signed_credential.credential.name.clone());
        let hello = hello.and_then(|(hello, head)| {
            self.shared.admit_with_head(&hello.signed_credential, connection.peer_key, head).map(|()| hello)
        });
        let (reason, connection) = match hello {
            Ok(hello) => match self.hand_over(hello, connection).await {
                Some(refusal) => refusal,
                None => return permit.release(),
            },
            Err(reason) => (reason, connection),
        };
        if !matches!(reason, CloseReason::Unavailable { .. } | CloseReason::Idle) {
            let (peer, address) = (peer_name.map(tracing::field::display), connection.socket.peer_address().ok());
            tracing::warn!(event = "link_refused", peer, address = address.map(tracing::field::display), %reason);
        }
        let _ = tokio::time::timeout(REFUSAL_LINGER, self.send_refusal(connection, reason)).await;
    }

    async fn send_refusal(&self, mut connection: SecureConnection, reason: CloseReason) -> std::io::Result<u64> {
        if let CloseReason::Refused(AdmissionError::Expired | AdmissionError::RetiredKey) = reason
            && let Some(head) = self.shared.get_directory().map(|it| Frame::Head(Box::new(it.get_signed_head())))
            && LENGTH_SIZE + weir_directory::encode(&head).len() <= MAX_RECORD_SIZE
        {
            connection.write_record(&head.encode_record()).await?;
        }
        connection.write_record(&Frame::Close(reason).encode_record()).await?;
        connection.socket.shutdown().await?;
        tokio::io::copy(&mut connection.socket, &mut tokio::io::sink()).await
    }

    /// Returns the connection if the worker refuses it.
    async fn hand_over(&self, hello: Hello, connection: SecureConnection) -> Option<(CloseReason, SecureConnection)> {
        let worker_index = self.shared.select_worker(self.clock.now(), &hello).into();
        let SecureConnection { socket, records, received, peer_key } = connection;
        let parts = (socket.detach().ok()?, records, received);
        let (reason, (socket, records, received)) =
            self.workers.threads.call_worker(worker_index, move |worker| worker.accept(hello, parts)).await??;
        Some((reason, SecureConnection { socket: socket.attach().ok()?, records, received, peer_key }))
    }
}

impl RelayWorker {
    fn accept(&mut self, hello: Hello, parts: Parts) -> Option<(CloseReason, Parts)> {
        let now = self.clock.now();
        let role = hello.signed_credential.credential.role;
        let verdict = self.relay.check_connection_memory(role, hello.purpose, get_connection_cost(&parts.0));
        let link = match verdict
            .and_then(|()| self.relay.accept_connection(now, hello.signed_credential.into(), hello.purpose))
        {
            Ok(link) => link,
            Err(reason) => return Some((reason, parts)),
        };
        let connection = Connection::from(hello.purpose);
        let (socket, records, received) = parts;
        if self.driver.attach_connection((link, connection), socket, records, received).is_err() {
            self.relay.links().handle_failure(now, link, connection);
        }
        None
    }
}
