//! An application's socket, shared by the proxy's task, which reads the heads, and the client's, which moves the rest.

use std::{
    collections::VecDeque,
    io::{self, Read},
    pin::Pin,
    sync::{
        OnceLock,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    task::{Context, Poll, ready},
};

use parking_lot::Mutex;
use tokio::{
    io::{AsyncWrite, AsyncWriteExt, ReadBuf},
    net::TcpStream,
};
use weir_transport::{local_socket, platform};

use super::head::{HEAD_READ_SIZE, HeadError, RequestHead};
use crate::socket::SocketIo;

pub struct Peer {
    pub socket: TcpStream,
    /// What has been read beyond the end of a head or a body.
    unread_data: Mutex<VecDeque<u8>>,
    /// The kernel reports a failure only once, and both tasks must learn of it.
    failure: OnceLock<io::ErrorKind>,
    has_sent_fin: AtomicBool,
}

impl Peer {
    pub fn new(socket: TcpStream) -> Self {
        let (unread_data, failure, has_sent_fin) = Default::default();
        Self { socket, unread_data, failure, has_sent_fin }
    }

    /// Returns the socket and its unread data, unless it has failed.
    pub fn into_parts(self) -> Option<(TcpStream, Vec<u8>)> {
        self.check_failure().ok().map(|()| (self.socket, self.unread_data.into_inner().into()))
    }

    fn record_result<T>(&self, result: io::Result<T>) -> io::Result<T> {
        result.inspect_err(|error| _ = self.failure.set(error.kind()))
    }

    /// Returns the error of an earlier call.
    pub fn check_failure(&self) -> io::Result<()> {
        self.failure.get().map_or(Ok(()), |&kind| Err(kind.into()))
    }

    /// After a failure a read returns EOF, which is real only if Linux has reported a broken pipe, or has refused a
    /// FIN because the application had closed cleanly.
    fn record_read(&self, result: io::Result<usize>) -> io::Result<usize> {
        let is_eof_real = cfg!(target_os = "linux")
            && matches!(self.failure.get(), Some(io::ErrorKind::BrokenPipe | io::ErrorKind::NotConnected));
        match self.record_result(result)? {
            0 if !is_eof_real => self.check_failure().map(|()| 0),
            size => Ok(size),
        }
    }

    /// Returns `None` if the input ends first.
    pub async fn read_request_head(&self) -> Option<Result<RequestHead, HeadError>> {
        let mut data = Vec::from(std::mem::take(&mut *self.unread_data.lock()));
        loop {
            if let Some(result) = RequestHead::parse(&data).transpose() {
                return Some(result.inspect(|(_, size)| self.unread_bytes(&data[*size..])).map(|(head, _)| head));
            }
            // Unlike the `poll` methods, this does not replace the waker of the client's task.
            self.socket.readable().await.ok()?;
            let mut buffer = [0; HEAD_READ_SIZE];
            match self.socket.try_read(&mut buffer) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
                result => data.extend(&buffer[..self.record_read(result).ok().filter(|&size| size > 0)?]),
            }
        }
    }

    /// Makes `data` the next input.
    pub fn unread_bytes(&self, data: &[u8]) {
        if !data.is_empty() {
            let mut unread_data = self.unread_data.lock();
            *unread_data = data.iter().chain(&*unread_data).copied().collect();
        }
    }

    pub fn poll_read(&self, context: &mut Context<'_>, buffer: &mut [u8]) -> Poll<io::Result<usize>> {
        match self.unread_data.lock().read(buffer)? {
            0 => local_socket::poll_read_now(&self.socket, context, buffer).map(|result| self.record_read(result)),
            size => Poll::Ready(Ok(size)),
        }
    }

    /// Resolves if the end of the input is next, or with `ignores_unread_data` if it has arrived. If the kernel holds
    /// data, no wakeup follows, and the FIN is found only by a later call.
    pub fn poll_input_end(&self, context: &mut Context<'_>, ignores_unread_data: bool) -> Poll<io::Result<()>> {
        if ignores_unread_data || self.unread_data.lock().is_empty() {
            let size = self.record_read(ready!(self.socket.poll_peek(context, &mut ReadBuf::new(&mut [0]))))?;
            if size == 0 || (ignores_unread_data && self.check_connection()?) {
                return Poll::Ready(Ok(()));
            }
        }
        self.check_failure()?;
        // Keepalive has found that the application closed its socket, with data that no upgrade has let through.
        if !ignores_unread_data && self.socket.peer_addr().is_err() {
            return Poll::Ready(self.record_result(Err(io::ErrorKind::ConnectionReset.into())));
        }
        Poll::Pending
    }

    pub fn poll_write(&self, context: &mut Context<'_>, data: &[u8]) -> Poll<io::Result<usize>> {
        Pin::new(&mut SocketIo(&self.socket)).poll_write(context, data).map(|result| self.record_result(result))
    }

    pub async fn write_all(&self, data: &[u8]) -> io::Result<()> {
        self.record_result(SocketIo(&self.socket).write_all(data).await)
    }

    pub fn send_fin(&self) -> io::Result<()> {
        if self.has_sent_fin.load(Relaxed) {
            return Ok(());
        }
        self.record_result(local_socket::send_fin(&self.socket)).inspect(|()| self.has_sent_fin.store(true, Relaxed))
    }

    /// If the FIN has been sent, dropping the socket then resets the connection only if input is unread.
    pub fn clear_linger_after_fin(&self) {
        if self.has_sent_fin.load(Relaxed) {
            let _ = socket2::SockRef::from(&self.socket).set_linger(None);
        }
    }

    /// Returns how many written bytes, without the FIN, a reset would discard.
    pub fn count_unconfirmed(&self) -> io::Result<u64> {
        let has_sent_fin = self.has_sent_fin.load(Relaxed);
        // Only Linux keeps the count through a reset.
        if !cfg!(target_os = "linux") {
            self.check_failure()?;
        }
        let size = self.record_result(local_socket::count_unconfirmed(&self.socket, has_sent_fin))?;
        Ok(size.saturating_sub(has_sent_fin.into()))
    }

    /// Whether the kernel is known to hold unacknowledged data. Windows does not say.
    pub fn has_queued_output(&self) -> bool {
        platform::get_unacknowledged_bytes(&self.socket).is_ok() && self.count_unconfirmed().is_ok_and(|size| size > 0)
    }

    /// See [`local_socket::check_connection`].
    pub fn check_connection(&self) -> io::Result<bool> {
        self.check_failure()?;
        self.record_result(local_socket::check_connection(&self.socket))
    }
}
