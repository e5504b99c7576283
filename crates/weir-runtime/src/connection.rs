//! One TLS connection of a link. Records are opened and sealed in place in the thread's scratch buffer, so an idle
//! connection holds no buffer at all.

use std::{io, pin::Pin, task::Poll};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use weir_proto::{
    link::{Connection, Dial, KernelState, LinkId},
    wire::MIN_RECORD_CAPACITY,
};
use weir_transport::{
    DetachedSocket, MAX_RECORD_PLAINTEXT, MAX_RECORD_SIZE, PENDING_HANDSHAKE_BYTES, RECORD_HEADER_SIZE,
    RECORD_TRAILER_SIZE, RecordLayer, Route, Socket, get_record_size, platform,
};

use crate::TokenWaker;

pub(crate) const RECORD_OVERHEAD: usize = RECORD_HEADER_SIZE + RECORD_TRAILER_SIZE;
pub(crate) const MIN_BATCH_SIZE: usize = MIN_RECORD_CAPACITY + RECORD_OVERHEAD;
/// A transfer of up to this size leaves nothing worth measuring in the kernel.
const SMALL_TRANSFER_SIZE: usize = 2 << 10;

pub(crate) type Token = (LinkId, Connection);

/// What a connection reserves for as long as it is open. A tunnel cannot leave a partial record in the kernel, so its
/// cost includes one.
pub fn get_connection_cost(socket: &DetachedSocket) -> usize {
    if socket.is_tunnel() { PENDING_HANDSHAKE_BYTES / 2 + MAX_RECORD_SIZE } else { 0 }
}

/// How a connection was dialed.
pub(crate) struct DialedRoute {
    pub dial: Dial,
    pub route: Route,
}

pub(crate) struct ConnectionIo {
    socket: Socket,
    records: RecordLayer,
    pub waker: TokenWaker<Token>,
    /// The start of a record whose end has not arrived.
    partial_record: Vec<u8>,
    /// `partial_record` came from the handshake and may hold whole records.
    has_unopened_records: bool,
    /// The size of the partial record that was left in the kernel, and how many reads in a row have found it unchanged.
    peeked_size: usize,
    pub stalled_read_count: u8,
    /// Sealed bytes that the socket did not take, and how many of them it has taken since.
    unsent: Vec<u8>,
    unsent_offset: usize,
    needs_flush: bool,
    has_retransmission_limit: bool,
    unsent_limit: usize,
    /// The kernel may hold more than a heartbeat for this socket.
    was_busy: bool,
    has_tried_bbr: bool,
    has_tried_cubic: bool,
    /// The kernel's totals at the last call of `take_segment_counts`.
    segment_counts: platform::SegmentCounts,
    /// `Some` on the side that dialed.
    pub dialed_route: Option<Box<DialedRoute>>,
    /// The bytes read and written, saturating.
    pub carried_size: usize,
    pub is_read_queued: bool,
    pub is_write_queued: bool,
    /// The thread whose runtime watches the socket.
    thread_index: u8,
}

#[derive(Default)]
pub(crate) struct ReadResult {
    pub byte_count: usize,
    /// The socket may have more, and has not been asked to wake the task.
    pub has_more: bool,
    /// The kernel holds only a partial record. The socket has not been asked to wake the task.
    pub is_deferred: bool,
}

impl ConnectionIo {
    pub fn new(
        socket: Socket,
        records: RecordLayer,
        received: Vec<u8>,
        waker: TokenWaker<Token>,
        thread_index: u8,
    ) -> Self {
        waker.wake();
        Self {
            socket,
            records,
            waker,
            has_unopened_records: !received.is_empty(),
            partial_record: if received.is_empty() { Vec::new() } else { received },
            peeked_size: 0,
            stalled_read_count: 0,
            unsent: Vec::new(),
            unsent_offset: 0,
            needs_flush: false,
            has_retransmission_limit: false,
            unsent_limit: platform::UNSENT_LIMIT,
            was_busy: false,
            has_tried_bbr: false,
            has_tried_cubic: false,
            segment_counts: Default::default(),
            dialed_route: None,
            carried_size: 0,
            is_read_queued: false,
            is_write_queued: false,
            thread_index,
        }
    }

    /// What this connection's buffers count against a relay's budget. A partial record counts as a whole one, so that
    /// finishing it never needs more.
    pub fn get_buffer_cost(&self) -> usize {
        let unsent_cost = if self.unsent.len() > MIN_BATCH_SIZE { self.unsent.len() } else { 0 };
        unsent_cost + if self.has_partial_record() && !self.is_tunnel() { MAX_RECORD_SIZE } else { 0 }
    }

    /// Moves the socket to the runtime of the current thread, which has `thread_index`. A tunnel stays where it was dialed.
    pub fn enter_thread(&mut self, thread_index: u8) {
        if std::mem::replace(&mut self.thread_index, thread_index) != thread_index
            && let Socket::Tcp(stream) = &mut self.socket
        {
            weir_transport::local_socket::move_to_current_runtime(stream);
        }
    }

    fn is_tunnel(&self) -> bool {
        matches!(self.socket, Socket::Tunnel(_))
    }

    /// Whether the memory for a partial record is already reserved.
    pub fn has_record_reservation(&self) -> bool {
        self.has_partial_record() || self.is_tunnel()
    }

    fn has_partial_record(&self) -> bool {
        !self.partial_record.is_empty()
    }

    pub fn is_write_blocked(&self) -> bool {
        !self.unsent.is_empty() || self.needs_flush
    }

    /// Makes one read of up to `max_size` bytes, and passes each record's plaintext to `handle_record`.
    pub fn read_records(
        &mut self,
        scratch: &mut [u8],
        max_size: usize,
        mut handle_record: impl FnMut(&mut [u8]),
    ) -> io::Result<ReadResult> {
        (self.peeked_size, self.stalled_read_count) = (0, 0);
        let carried_size = self.partial_record.len();
        let capacity = scratch.len().min(carried_size + max_size);
        let mut buffer = ReadBuf::new(&mut scratch[carried_size..capacity]);
        let is_ready = std::mem::take(&mut self.has_unopened_records)
            || match Pin::new(&mut self.socket).poll_read(&mut self.waker.context(), &mut buffer)? {
                Poll::Ready(()) if buffer.filled().is_empty() => return Err(io::ErrorKind::UnexpectedEof.into()),
                poll => poll.is_ready(),
            };
        if !is_ready {
            return Ok(ReadResult::default());
        }
        let byte_count = buffer.filled().len();
        self.record_transfer(byte_count);
        scratch[..carried_size].copy_from_slice(&self.partial_record);
        let mut remaining = &mut scratch[..carried_size + byte_count];
        while let Some(record) = self.records.open(remaining).map_err(io::Error::other)? {
            handle_record(&mut remaining[record.plaintext]);
            remaining = &mut remaining[record.consumed..];
        }
        if remaining.is_empty() {
            self.partial_record = Vec::new();
        } else {
            self.partial_record.clear();
            self.partial_record.reserve_exact(remaining.len());
            self.partial_record.extend_from_slice(remaining);
        }
        Ok(ReadResult { byte_count, has_more: true, is_deferred: false })
    }

    /// Like [`Self::read_records`], but leaves a partial record in the kernel, and so needs no memory.
    /// [`Self::has_record_reservation`] must be false.
    pub fn read_whole_records(
        &mut self,
        scratch: &mut [u8],
        max_size: usize,
        handle_record: impl FnMut(&mut [u8]),
    ) -> io::Result<ReadResult> {
        let mut buffer = ReadBuf::new(&mut scratch[..max_size]);
        let peeked_size = match self.socket.tcp_stream().poll_peek(&mut self.waker.context(), &mut buffer)? {
            Poll::Pending => return Ok(ReadResult::default()),
            Poll::Ready(0) => return Err(io::ErrorKind::UnexpectedEof.into()),
            Poll::Ready(size) => size,
        };
        let mut rest = buffer.filled();
        while let Some(next) = get_record_size(rest).and_then(|size| rest.get(size..)) {
            rest = next;
        }
        if let whole_size @ 1.. = peeked_size - rest.len() {
            return self.read_records(scratch, whole_size, handle_record);
        }
        let has_grown = std::mem::replace(&mut self.peeked_size, peeked_size) < peeked_size;
        self.stalled_read_count = if has_grown { 0 } else { self.stalled_read_count.saturating_add(1) };
        Ok(ReadResult { is_deferred: true, ..ReadResult::default() })
    }

    /// Writes what an earlier call left over. Returns whether the socket is ready for a new batch.
    pub fn flush(&mut self) -> io::Result<bool> {
        if !self.unsent.is_empty() {
            self.unsent_offset += write_available(&mut self.socket, &self.waker, &self.unsent[self.unsent_offset..])?;
            if self.unsent_offset < self.unsent.len() {
                return Ok(false);
            }
            (self.unsent, self.unsent_offset) = (Vec::new(), 0);
        }
        if self.needs_flush {
            self.needs_flush = Pin::new(&mut self.socket).poll_flush(&mut self.waker.context())?.is_pending();
        }
        Ok(!self.needs_flush)
    }

    /// Seals records from `write_record` into `batch` and sends them with one system call. Returns the size of the
    /// batch, and whether it ended for lack of room.
    pub fn write_records(
        &mut self,
        batch: &mut [u8],
        mut write_record: impl FnMut(&mut [u8]) -> usize,
    ) -> io::Result<(usize, bool)> {
        let mut size = self.records.write_key_update(batch);
        let is_full = loop {
            if batch.len() - size < MIN_BATCH_SIZE {
                break true;
            }
            let record = &mut batch[size..];
            let capacity = (record.len() - RECORD_OVERHEAD).min(MAX_RECORD_PLAINTEXT);
            match write_record(&mut record[RECORD_HEADER_SIZE..][..capacity]) {
                0 => break false,
                length => {
                    self.records.seal(&mut record[..length + RECORD_OVERHEAD]);
                    size += length + RECORD_OVERHEAD;
                }
            }
        };
        if size > 0 {
            self.record_transfer(size);
            let written = write_available(&mut self.socket, &self.waker, &batch[..size])?;
            self.unsent = batch[written..size].to_vec();
            self.needs_flush = true;
            if self.unsent.is_empty() {
                self.flush()?;
            }
        }
        Ok((size, is_full))
    }

    fn record_transfer(&mut self, size: usize) {
        self.was_busy |= size > SMALL_TRANSFER_SIZE;
        self.carried_size = self.carried_size.saturating_add(size);
    }

    /// Lets the kernel hold about one batch unsent: less would split writes, and more would defeat the scheduler.
    pub fn adapt_unsent_limit(&mut self, batch_size: usize) {
        let limit = batch_size.max(platform::UNSENT_LIMIT).next_power_of_two();
        if limit > self.unsent_limit || limit * 4 <= self.unsent_limit {
            self.unsent_limit = limit;
            let _ = platform::set_unsent_limit(&self.socket, limit);
        }
    }

    pub fn limit_retransmission_timeout(&mut self, limit: Option<std::time::Duration>, grace: std::time::Duration) {
        platform::limit_retransmission_timeout(&self.socket, limit, grace);
        self.has_retransmission_limit = limit.is_some();
    }

    /// For a socket that is about to close. The kernel would otherwise retransmit on it every second for minutes.
    pub fn restore_backoff(&self) {
        if self.has_retransmission_limit {
            platform::restore_retransmission_backoff(&self.socket);
        }
    }

    /// Returns the segments that were sent and lost since the last call.
    pub fn take_segment_counts(&mut self) -> (u32, i32) {
        let counts = platform::get_segment_counts(&self.socket).unwrap_or(self.segment_counts);
        let earlier = std::mem::replace(&mut self.segment_counts, counts);
        (counts.sent.wrapping_sub(earlier.sent), counts.lost.wrapping_sub(earlier.lost) as i32)
    }

    /// Also replaces Reno, by BBR if `prefers_bbr` and by CUBIC if the state prefers that.
    pub fn get_kernel_state(&mut self, prefers_bbr: bool) -> Option<KernelState> {
        let platform::SendState { window_bytes, rtt, is_in_slow_start, lost_count } =
            platform::get_send_state(&self.socket).ok()?;
        let state = KernelState { window_bytes, rtt, is_in_slow_start, lost_count };
        if prefers_bbr && !std::mem::replace(&mut self.has_tried_bbr, true) {
            platform::prefer_congestion_control(&self.socket, "bbr");
        }
        if state.prefers_cubic() && !std::mem::replace(&mut self.has_tried_cubic, true) {
            platform::prefer_congestion_control(&self.socket, "cubic");
        }
        Some(state)
    }

    /// Returns the kernel memory of the bytes that are unsent or unacknowledged. Only Linux reports it.
    pub fn measure_send_memory(&self) -> usize {
        let memory = cfg!(target_os = "linux").then(|| platform::get_socket_memory(&self.socket).ok());
        memory.flatten().map_or(0, |memory| memory.send_bytes)
    }

    /// Makes the close a reset. The kernel would otherwise keep the send queue for minutes.
    pub fn discard_on_close(&self) {
        let _ = self.socket.tcp_stream().set_zero_linger();
    }

    pub fn count_unsent_bytes(&self) -> usize {
        self.unsent.len() - self.unsent_offset
    }

    /// Skips the system call for a socket that has carried only heartbeats since it was last found empty.
    pub fn measure_kernel_memory(&mut self) -> usize {
        let memory = (self.was_busy || self.is_write_blocked()).then(|| platform::get_socket_memory(&self.socket).ok());
        let size = memory.flatten().map_or(0, |memory| memory.receive_bytes + memory.send_bytes);
        self.was_busy = size > 0;
        size
    }
}

fn write_available(socket: &mut Socket, waker: &TokenWaker<Token>, bytes: &[u8]) -> io::Result<usize> {
    let mut written = 0;
    while written < bytes.len() {
        match Pin::new(&mut *socket).poll_write(&mut waker.context(), &bytes[written..])? {
            Poll::Ready(0) => return Err(io::ErrorKind::WriteZero.into()),
            Poll::Ready(count) => written += count,
            Poll::Pending => break,
        }
    }
    Ok(written)
}
