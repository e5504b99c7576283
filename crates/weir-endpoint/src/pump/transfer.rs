//! The system calls of one stream.

use std::{
    io,
    task::{Context, Poll, Waker},
};

#[cfg(target_os = "linux")]
use weir_proto::endpoint::snapshot::SocketSnapshot;

use super::{ApplicationSocket, InputFilter, input::InitialInput, receive_buffer::ReceiveBuffer};

/// What the engine allows a transfer to do, apart from its data.
#[derive(Debug, Clone, Copy, Default)]
pub(super) struct Plan {
    /// The service has accepted, so the application may be written to.
    pub is_open: bool,
    /// The far end's FIN follows the output.
    pub has_fin: bool,
    /// The engine holds data for the application, even if this transfer may write none of it.
    pub has_output: bool,
    /// Asks the socket for its error and its unconfirmed bytes, even if there is nothing to write.
    pub is_check_due: bool,
    /// The engine has reserved this much for input.
    pub read_capacity: usize,
}

/// What a transfer did.
#[derive(Debug, Clone, Copy, Default)]
pub(super) struct Transfer {
    pub written_size: usize,
    /// The socket wakes the stream when it has room.
    pub is_write_blocked: bool,
    pub has_sent_fin: bool,
    /// Written bytes, counting a FIN as one, that a reset would discard. `None` if the socket was not asked.
    pub unconfirmed_size: Option<u64>,
    pub read_size: usize,
    pub has_read_fin: bool,
    /// The application has closed cleanly, with all that the far end wrote, and its kernel has forgotten the socket.
    pub is_peer_closed: bool,
    /// The socket has failed after the application's FIN, and has lost nothing that the far end wrote.
    pub has_failed_after_fin: bool,
    /// The socket has failed in any other way, although it may still hold input.
    pub has_failed: bool,
    /// `has_failed` is set, and nothing more can be read from the socket.
    pub is_aborted: bool,
    /// This transfer has found a reset after the application's FIN that answered neither a keepalive probe nor a FIN.
    pub has_unsolicited_reset: bool,
}

/// An application's socket, and how far each of its directions has come.
pub(super) struct Connection {
    pub socket: ApplicationSocket,
    initial_input: InitialInput,
    success_reply: Vec<u8>,
    waker: Waker,
    receive_buffer: ReceiveBuffer,
    /// A check has found the application's FIN, which may be behind unread data.
    has_received_fin: bool,
    has_read_fin: bool,
    has_sent_fin: bool,
    /// According to the last check.
    has_unconfirmed_bytes: bool,
    /// The socket has failed, and what it received before that is still being read. `true` if the application had
    /// closed cleanly first, which is the only case in which the EOF at the end is real.
    failure: Option<bool>,
}

impl Connection {
    pub fn new(
        socket: ApplicationSocket,
        initial_data: Vec<u8>,
        success_reply: Vec<u8>,
        input_filter: Option<InputFilter>,
        waker: Waker,
        receive_buffer: ReceiveBuffer,
    ) -> Self {
        let (has_read_fin, has_sent_fin, has_unconfirmed_bytes, failure) = Default::default();
        Self {
            socket,
            initial_input: InitialInput::new(initial_data, input_filter),
            success_reply,
            waker,
            receive_buffer,
            has_received_fin: false,
            has_read_fin,
            has_sent_fin,
            has_unconfirmed_bytes,
            failure,
        }
    }

    pub fn has_read_fin(&self) -> bool {
        self.has_read_fin
    }

    pub fn can_write(&self) -> bool {
        self.failure.is_none()
    }

    /// Writes `output` and then reads into `buffer`, each as far as the socket allows without blocking.
    pub fn transfer(&mut self, plan: Plan, output: [&[u8]; 2], buffer: &mut [u8]) -> Transfer {
        let mut transfer = Transfer::default();
        let mut is_disconnected = false;
        // Sending a FIN would take the error of an earlier reset, which only the check can classify.
        let is_fin_due = plan.has_fin && !self.has_sent_fin;
        if (plan.is_check_due || is_fin_due) && self.failure.is_none() {
            // This precedes the check, which therefore finds any error that ended the connection.
            if cfg!(target_os = "linux") && self.has_read_fin {
                self.socket.visit_socket(|socket| is_disconnected = socket.peer_addr().is_err());
            }
            match self.socket.check_connection() {
                Ok(has_received_fin) => self.has_received_fin = has_received_fin,
                Err(error) => {
                    transfer.has_unsolicited_reset = self.is_reset_after_fin(&error);
                    self.record_failure(&error);
                }
            }
        }
        if plan.is_open && self.failure.is_none() {
            match self.write_output(output, plan.has_fin, &mut transfer) {
                Poll::Ready(Ok(())) => {}
                Poll::Ready(Err(error)) => self.record_failure(&error),
                Poll::Pending => transfer.is_write_blocked = true,
            }
        }
        if self.failure.is_none() && (transfer.written_size > 0 || transfer.has_sent_fin || plan.is_check_due) {
            self.check_confirmation(&mut transfer);
        }
        if plan.read_capacity > 0 {
            self.socket.visit_socket(|socket| self.receive_buffer.prepare_read(socket.into()));
        }
        let is_drained = self.read_input(&mut buffer[..plan.read_capacity], &mut transfer);
        self.socket.visit_socket(|socket| self.receive_buffer.record_read(socket.into(), transfer.read_size));
        // A reply or a FIN acknowledges what came before it in TCP. Asking now lets the stream's `Ack` share its cell.
        if self.has_unconfirmed_bytes && (transfer.read_size > 0 || transfer.has_read_fin) && self.failure.is_none() {
            self.check_confirmation(&mut transfer);
        }
        if self.failure == Some(true) && !plan.has_output && self.is_output_confirmed() {
            // A socket that has closed needs no FIN.
            transfer.has_sent_fin |= plan.has_fin;
            (transfer.has_failed_after_fin, transfer.unconfirmed_size) = (true, Some(0));
        } else if self.failure.is_some() {
            (transfer.has_failed, transfer.is_aborted) = (true, is_drained);
            // The application may have accepted more between the last check and its reset.
            if cfg!(target_os = "linux")
                && (std::mem::take(&mut self.has_unconfirmed_bytes) || transfer.written_size > 0)
            {
                transfer.unconfirmed_size = self.socket.count_unconfirmed(self.has_sent_fin).ok();
            }
        } else {
            transfer.is_peer_closed = is_disconnected && plan.is_open && !plan.has_output && self.is_output_confirmed();
        }
        transfer
    }

    /// Whether the application's kernel accepted all written data before the socket failed.
    fn is_output_confirmed(&self) -> bool {
        // Only Linux keeps the count through a reset.
        (cfg!(target_os = "linux") || !self.has_unconfirmed_bytes)
            && self.socket.count_unconfirmed(self.has_sent_fin).is_ok_and(|size| size <= self.has_sent_fin.into())
    }

    fn check_confirmation(&mut self, transfer: &mut Transfer) {
        let result = self.socket.count_unconfirmed(self.has_sent_fin);
        transfer.unconfirmed_size = result.inspect_err(|error| self.record_failure(error)).ok();
        self.has_unconfirmed_bytes = transfer.unconfirmed_size.is_some_and(|size| size > 0);
    }

    fn write_output(&mut self, mut output: [&[u8]; 2], has_fin: bool, transfer: &mut Transfer) -> Poll<io::Result<()>> {
        let mut context = Context::from_waker(&self.waker);
        while !self.success_reply.is_empty() {
            let size = std::task::ready!(self.socket.poll_write(&mut context, [&self.success_reply, &[]]))?;
            self.success_reply = self.success_reply.split_off(size);
        }
        while !output[0].is_empty() {
            let size = std::task::ready!(self.socket.poll_write(&mut context, output))?;
            transfer.written_size += size;
            output = match size.checked_sub(output[0].len()) {
                Some(second_size) => [&output[1][second_size..], &[]],
                None => [&output[0][size..], output[1]],
            };
        }
        if has_fin && !self.has_sent_fin {
            self.socket.send_fin()?;
            (self.has_sent_fin, transfer.has_sent_fin) = (true, true);
        }
        Poll::Ready(Ok(()))
    }

    /// Returns `false` if it stopped because `buffer` was full.
    fn read_input(&mut self, buffer: &mut [u8], transfer: &mut Transfer) -> bool {
        while !self.has_read_fin {
            let free_space = &mut buffer[transfer.read_size..];
            if free_space.is_empty() {
                return false;
            }
            match self.read_once(free_space) {
                Poll::Ready(Ok(0)) if self.failure != Some(false) => {
                    (self.has_read_fin, transfer.has_read_fin) = (true, true);
                }
                Poll::Ready(Ok(size @ 1..)) => transfer.read_size += size,
                Poll::Pending if self.failure.is_none() => break,
                _ => {
                    self.failure = Some(false);
                    break;
                }
            }
        }
        true
    }

    fn read_once(&mut self, buffer: &mut [u8]) -> Poll<io::Result<usize>> {
        // A write can see a reset before the runtime has seen the data that came just before it.
        let poll_read =
            if self.failure.is_some() { ApplicationSocket::poll_read_now } else { ApplicationSocket::poll_read };
        let mut context = Context::from_waker(&self.waker);
        self.initial_input
            .poll_read(&mut context, buffer, |context, buffer| poll_read(&mut self.socket, context, buffer))
    }

    /// The kernel reports a reset once. After that a read returns EOF, which must not be taken for the application's.
    pub fn record_failure(&mut self, error: &io::Error) {
        self.failure.get_or_insert(self.is_reset_after_fin(error) || self.has_received_fin || self.has_read_fin);
    }

    fn is_reset_after_fin(&self, error: &io::Error) -> bool {
        // Linux reports a broken pipe only if the peer's FIN came before its reset.
        match &self.socket {
            ApplicationSocket::Pipe(pipe) => pipe.has_input_fin(),
            _ => cfg!(target_os = "linux") && error.kind() == io::ErrorKind::BrokenPipe,
        }
    }
}

#[cfg(target_os = "linux")]
impl Connection {
    pub fn to_snapshot(&self, peer_address: Option<std::net::SocketAddr>) -> SocketSnapshot {
        let &Self {
            has_received_fin,
            has_read_fin,
            has_sent_fin,
            failure,
            // Client only.
            initial_input: _,
            success_reply: _,
            // The successor asks the kernel.
            socket: _,
            waker: _,
            receive_buffer: _,
            has_unconfirmed_bytes: _,
        } = self;
        SocketSnapshot { peer_address, has_received_fin, has_read_fin, has_sent_fin, failure, flow: None }
    }

    pub fn apply_snapshot(&mut self, snapshot: &SocketSnapshot) {
        let &SocketSnapshot { peer_address: _, has_received_fin, has_read_fin, has_sent_fin, failure, flow: _ } =
            snapshot;
        (self.has_received_fin, self.has_read_fin, self.has_sent_fin) = (has_received_fin, has_read_fin, has_sent_fin);
        (self.failure, self.has_unconfirmed_bytes) = (failure, true);
        self.socket.visit_socket(|socket| self.receive_buffer.count_growth(socket.into()));
    }
}
