//! Captures and restores sessions together with their sockets, while every worker is stopped.

use std::os::fd::{OwnedFd, RawFd};

use weir_proto::{
    connector::{Connector, SessionHandle},
    endpoint::snapshot::{PhaseSnapshot, SessionSnapshot, SnapshotError},
    wire::{Outcome, Reason},
};

use super::{ConnectorWorker, SessionSockets};
use crate::{connector::HandoverError, flow::PortHolds};

impl ConnectorWorker {
    /// Handles this worker's pending events, so that each stream's end and each finished connect is logged by one process.
    pub fn prepare_capture(&mut self) {
        self.node.receive_messages(self.context.clock.now());
        while let Some(handle) = self.node.poll_session() {
            // A session with a ready socket wakes itself through the inbox, so this loop ends.
            self.serve_session(handle, false);
        }
    }

    pub fn node(&mut self) -> &mut Connector {
        &mut self.node
    }

    pub fn get_port_holds(&self) -> &PortHolds {
        &self.targets.port_holds
    }

    /// Appends the session's sockets to `descriptors`.
    pub fn capture_session(&mut self, handle: &SessionHandle, descriptors: &mut Vec<RawFd>) -> Option<SessionSnapshot> {
        let now = self.context.clock.now();
        self.node.use_session(handle, |session| {
            let mut snapshot = session.capture_snapshot(now)?;
            let sockets = session.driver_state.as_ref().and_then(|state| state.downcast_ref::<SessionSockets>());
            for stream in &mut snapshot.transport.streams {
                let socket =
                    sockets.zip(session.find_stream(stream.index)).and_then(|(it, key)| it.pump.capture_socket(key));
                let (socket, descriptor) = socket.unzip();
                stream.socket = socket;
                descriptors.extend(descriptor);
            }
            Some(snapshot)
        })
    }

    /// Takes the session's sockets from `descriptors`.
    pub fn restore_session(
        &mut self,
        snapshot: &SessionSnapshot,
        descriptors: &mut impl Iterator<Item = OwnedFd>,
    ) -> Result<(), HandoverError> {
        let now = self.context.clock.now();
        let handle = self.node.restore_session(now, snapshot)?;
        self.node.use_session(&handle, |session| {
            let mut sockets = SessionSockets::take_from(session);
            for stream in &snapshot.transport.streams {
                let key = session.find_stream(stream.index).expect("each stream of the snapshot was restored");
                if let Some(socket) = &stream.socket {
                    let descriptor = descriptors.next().ok_or(SnapshotError::Invalid("number of sockets"))?;
                    let create_origin =
                        || self.targets.create_flow_origin(&*session.engine().describe_stream(now, key)?);
                    let sizes = sockets.pump.restore_socket(
                        &self.context,
                        (key, stream),
                        (socket, descriptor),
                        create_origin,
                    )?;
                    sizes.into_iter().for_each(|sizes| session.set_framing_sizes(key, sizes));
                    socket.peer_address.inspect(|&address| self.targets.watch_address(now, session, key, address));
                } else if stream.phase == PhaseSnapshot::Open {
                    // The predecessor served it from its own memory.
                    session.engine().end_stream(now, key, Outcome::Reset(Reason::ConnectorRestarting));
                }
            }
            if !sockets.pump.is_empty() {
                sockets.waker.wake_by_ref();
                session.driver_state = Some(sockets);
            }
            Ok(())
        })
    }

    /// Tells the relays of the restart, and closes the links.
    pub fn retire(&mut self) {
        self.node.retire();
        self.driver.transmit_interactive(&mut self.node, &self.context.clock);
    }
}
