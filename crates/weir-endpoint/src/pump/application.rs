//! The engine's side of a transfer: what it allows beforehand, and what it is told afterwards.

use std::sync::Arc;

use weir_directory::Name;
use weir_proto::{
    Instant,
    endpoint::{Engine, StreamKey},
    wire::{Outcome, Reason},
};
use weir_runtime::{TokenWaker, with_scratch};

use super::{
    ApplicationSocket, Attachment, Owner,
    rate_limit::Turn,
    receive_buffer::ReceiveBuffer,
    transfer::{Connection, Plan, Transfer},
};
use crate::{StreamError, events::Addresses};

/// A value for the direction from the application, and one for the direction to it.
pub(super) type PerDirection<T> = [T; 2];

/// How one transfer ended in one direction.
#[derive(Debug, Clone, Copy, Default)]
pub(super) struct Progress {
    pub byte_count: usize,
    /// Only the size limit stopped it, so no wakeup will come.
    pub has_more: bool,
}

pub(super) struct Application {
    pub connection: Connection,
    /// The thread whose runtime watches the socket.
    pub thread_index: u8,
    pub owner: Owner,
    pub addresses: Option<Addresses>,
    pub rate_limited_service: Option<Name>,
    pub waker: TokenWaker<StreamKey>,
    /// The bytes that the engine has taken from the application.
    pub sent_offset: u64,
    pub is_aborted: bool,
    pub is_check_due: bool,
    pub is_interactive_queued: bool,
    pub is_bulk_queued: bool,
    pub rate_turns: PerDirection<Option<Arc<Turn>>>,
}

impl Application {
    pub fn new(
        attachment: Attachment,
        waker: TokenWaker<StreamKey>,
        receive_buffer: ReceiveBuffer,
        thread_index: u8,
    ) -> Self {
        let Attachment { socket, socket_error, initial_data, success_reply, input_filter, owner, rate_limited_service } =
            attachment;
        let (addresses, socket_waker) = (socket.get_addresses(), waker.context().waker().clone());
        let mut connection =
            Connection::new(socket, initial_data, success_reply, input_filter, socket_waker, receive_buffer);
        socket_error.iter().for_each(|error| connection.record_failure(error));
        Self {
            connection,
            thread_index,
            owner,
            addresses,
            rate_limited_service,
            waker,
            sent_offset: 0,
            is_aborted: false,
            is_check_due: false,
            is_interactive_queued: false,
            is_bulk_queued: false,
            rate_turns: Default::default(),
        }
    }

    /// Copies up to `limits` bytes, straight from and into the engine's buffers.
    pub fn transfer(
        &mut self,
        engine: &mut Engine,
        now: Instant,
        key: StreamKey,
        limits: PerDirection<usize>,
    ) -> PerDirection<Progress> {
        if let ApplicationSocket::Adapter(adapter, _) = &self.connection.socket {
            adapter.start_transfer(
                &self.waker.context(),
                engine.get_confirmed_offset(key),
                engine.is_confirmation_current(key),
            );
            adapter.record_backlog(engine.count_unsent_bytes(key), self.owner.is_open);
        }
        with_scratch(|scratch| {
            let (plan, output, free_space) = self.plan_transfer(engine, key, limits);
            // The send buffer grows only for bytes that have been read, so its free space may be too small.
            let is_in_place = free_space.len() >= plan.read_capacity;
            let transfer = self.connection.transfer(plan, output, if is_in_place { free_space } else { scratch });
            let input = (!is_in_place).then(|| &scratch[..transfer.read_size]);
            self.finish_transfer(engine, now, key, (plan, transfer), input)
        })
    }

    /// Returns the plan, the output, and the free space of the send buffer.
    fn plan_transfer<'a>(
        &mut self,
        engine: &'a mut Engine,
        key: StreamKey,
        [read_limit, write_limit]: PerDirection<usize>,
    ) -> (Plan, [&'a [u8]; 2], &'a mut [u8]) {
        let send_capacity = if self.connection.has_read_fin() { 0 } else { engine.reserve_send_capacity(key) };
        let is_open = self.owner.is_open;
        let has_fin = engine.has_stream_fin(key);
        let (output, free_space) = engine.borrow_buffers(key);
        let [first, second] = if is_open && self.connection.can_write() { output } else { [&[][..]; 2] };
        let plan = Plan {
            is_open,
            has_fin: first.len() + second.len() <= write_limit && has_fin,
            has_output: !output[0].is_empty(),
            is_check_due: std::mem::take(&mut self.is_check_due),
            read_capacity: send_capacity.min(read_limit),
        };
        let first = &first[..first.len().min(write_limit)];
        (plan, [first, &second[..second.len().min(write_limit - first.len())]], free_space)
    }

    /// `input` is `None` if it was read into the send buffer.
    fn finish_transfer(
        &mut self,
        engine: &mut Engine,
        now: Instant,
        key: StreamKey,
        (plan, transfer): (Plan, Transfer),
        input: Option<&[u8]>,
    ) -> PerDirection<Progress> {
        if plan.is_check_due {
            engine.set_progress_coarse(key, transfer.is_write_blocked || !self.connection.socket.is_awaiting_output());
            if engine.is_peer_flushing(key) {
                self.owner.notify_peer_reset();
                // Unlike a socket, a pipe can fail its writes without discarding the data that precedes the reset.
                if let ApplicationSocket::Pipe(pipe) = &self.connection.socket
                    && let Some(mut report) = engine.describe_stream(now, key)
                {
                    super::mark_application_reset(&mut report);
                    pipe.fail_input(StreamError { reason: Reason::ApplicationReset, report: Some(report) });
                }
                let read_offset = self.connection.socket.find_read_offset(self.owner.application_address);
                read_offset.into_iter().for_each(|it| engine.record_read_offset(key, it));
            }
        }
        // A blocked socket is where acknowledgements would otherwise stop.
        if transfer.written_size > 0 || transfer.is_write_blocked {
            engine.consume_stream(now, key, transfer.written_size);
        }
        if transfer.has_sent_fin {
            engine.take_stream_fin(key);
        }
        transfer.unconfirmed_size.into_iter().for_each(|size| engine.confirm_delivery(now, key, size));
        match input {
            Some(input) => engine.write_stream(now, key, input),
            None => engine.commit_stream(now, key, transfer.read_size),
        }
        self.sent_offset += transfer.read_size as u64;
        self.owner.send_confirmed_offset(&mut self.waker.context(), engine.get_confirmed_offset(key), self.sent_offset);
        if transfer.has_read_fin {
            engine.finish_stream(now, key);
        }
        // A failure that follows a FIN waits for the far application to get that FIN, however slowly it reads. The
        // exception is a client application's own reset. A service's looks the same as a firewall's idle timeout.
        let is_cancelled = transfer.has_unsolicited_reset && !self.owner.is_connector;
        let is_fin_confirmed = || self.connection.has_read_fin() && engine.is_stream_confirmed(key);
        if transfer.is_aborted || (transfer.has_failed_after_fin && is_fin_confirmed()) {
            self.is_aborted = true;
            engine.abort_stream(now, key);
        } else if transfer.has_failed || is_cancelled || self.owner.take_reset_announcement(&mut self.waker.context()) {
            engine.start_flush(now, key);
        } else if transfer.is_peer_closed && is_fin_confirmed() {
            engine.end_stream(now, key, Outcome::Complete);
        }
        let mut can_read = !self.connection.has_read_fin() && transfer.read_size == plan.read_capacity;
        if can_read {
            // With no capacity left, this also asks the engine for a `Ready` event.
            can_read = engine.reserve_send_capacity(key) > 0;
            engine.write_stream(now, key, &[]);
        }
        let can_write = plan.is_open
            && self.connection.can_write()
            && !transfer.is_write_blocked
            && !engine.peek_stream(key)[0].is_empty();
        [
            Progress { byte_count: transfer.read_size, has_more: can_read },
            Progress { byte_count: transfer.written_size, has_more: can_write },
        ]
    }
}
