//! Moves a service's socket between the pumps of two processes.

use std::{
    io,
    os::fd::{AsRawFd, OwnedFd, RawFd},
    sync::Arc,
};

use tokio::net::TcpStream;
use weir_proto::{
    connector::FramingSizes,
    endpoint::{
        StreamKey,
        snapshot::{SocketSnapshot, StreamSnapshot},
    },
};

use super::{Application, ApplicationSocket, Attachment, Owner, PumpContext, StreamPump};
use crate::flow::{FlowOrigin, restore_flow};

impl StreamPump {
    /// Returns `None` unless the stream has a TCP or UDP socket. The descriptor is valid until the pump is next served.
    pub fn capture_socket(&self, key: StreamKey) -> Option<(SocketSnapshot, RawFd)> {
        let Application {
            connection,
            addresses,
            // These follow from the stream's snapshot.
            owner: _,
            rate_limited_service: _,
            sent_offset: _,
            is_aborted: _,
            // The successor schedules the socket anew.
            thread_index: _,
            waker: _,
            is_check_due: _,
            is_interactive_queued: _,
            is_bulk_queued: _,
            rate_turns: _,
        } = &**self.applications.get(&key)?;
        let (flow, descriptor) = match &connection.socket {
            ApplicationSocket::Tcp(socket, _) => (None, socket.as_raw_fd()),
            ApplicationSocket::Adapter(adapter, _) => adapter.capture_flow().map(|(flow, fd)| (Some(flow), fd))?,
            ApplicationSocket::Pipe(_) => return None,
        };
        Some((SocketSnapshot { flow, ..connection.to_snapshot(addresses.map(|it| it.peer)) }, descriptor))
    }

    /// Attaches the socket outside the workers' threads. Nothing is read or written until the pump is served. Returns
    /// the counters of a UDP flow.
    pub fn restore_socket(
        &mut self,
        context: &PumpContext,
        (key, stream): (StreamKey, &StreamSnapshot),
        (snapshot, descriptor): (&SocketSnapshot, OwnedFd),
        create_origin: impl FnOnce() -> Option<FlowOrigin>,
    ) -> io::Result<Option<Arc<FramingSizes>>> {
        let socket = match &snapshot.flow {
            Some(flow) => {
                let origin = create_origin().ok_or_else(|| io::Error::other("the flow's stream has no client"))?;
                restore_flow(descriptor, flow, snapshot.has_sent_fin || snapshot.has_read_fin, origin)?
            }
            None => {
                ApplicationSocket::with_peer_address(TcpStream::from_std(descriptor.into())?, snapshot.peer_address)
            }
        };
        let framing_sizes = socket.get_framing_sizes();
        let attachment = Attachment::new(socket, Owner { is_open: true, is_connector: true, ..Owner::default() });
        self.attach(
            context,
            key,
            Attachment { rate_limited_service: stream.service.parse().ok(), ..attachment },
            u8::MAX,
        );
        let application = self.applications.get_mut(&key).expect("it has just been attached");
        application.connection.apply_snapshot(snapshot);
        application.sent_offset = stream.send.sent + stream.send.unsent_data.len() as u64;
        (application.is_aborted, application.is_check_due) = (stream.is_aborting, true);
        Ok(framing_sizes)
    }
}
