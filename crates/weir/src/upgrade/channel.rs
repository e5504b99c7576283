//! Blocking messages with descriptors, over a Unix socket between two releases of Weir.
//!
//! A frame is three sizes, one byte for each group of descriptors, a JSON message and raw bytes. JSON lets a later
//! release add fields.

use std::{
    io::{self, IoSlice, IoSliceMut, Read, Write},
    mem::MaybeUninit,
    net::Shutdown,
    os::{
        fd::{BorrowedFd, OwnedFd},
        unix::net::UnixStream,
    },
    sync::Arc,
    time::{Duration, Instant},
};

use rustix::{
    event::{PollFd, PollFlags, Timespec, poll},
    io::Errno,
    net::{
        RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, ReturnFlags, SendAncillaryBuffer, SendAncillaryMessage,
        SendFlags, recv, recvmsg, send, sendmsg,
    },
};
use serde::{Serialize, de::DeserializeOwned};

/// Linux's `SCM_MAX_FD`.
const GROUP_SIZE: usize = 253;
const CONTROL_SIZE: usize = rustix::cmsg_space!(ScmRights(GROUP_SIZE));
const SEND_FLAGS: SendFlags = SendFlags::NOSIGNAL.union(SendFlags::DONTWAIT);

pub struct Frame<T> {
    pub message: T,
    pub data: Vec<u8>,
    pub descriptors: Vec<OwnedFd>,
}

#[derive(Clone)]
pub struct Channel {
    socket: Arc<UnixStream>,
    deadline: Option<Instant>,
}

impl Channel {
    pub fn new(socket: UnixStream) -> Self {
        Self { socket: socket.into(), deadline: None }
    }

    /// `timeout` covers all further operations together, also those of later clones. After it, one that would have to
    /// wait fails with `TimedOut`.
    pub fn start_timeout(&mut self, timeout: Duration) {
        self.deadline = Some(Instant::now() + timeout);
    }

    /// Repeats the non-blocking `operation` whenever the socket has `events`, until the deadline.
    fn run_until_deadline<T>(
        &self,
        events: PollFlags,
        mut operation: impl FnMut() -> rustix::io::Result<T>,
    ) -> io::Result<T> {
        loop {
            match operation() {
                Err(Errno::AGAIN) => {}
                result => return Ok(result?),
            }
            let timeout = self.deadline.map(|deadline| deadline.saturating_duration_since(Instant::now()));
            let timeout = timeout.map(Timespec::try_from).transpose().map_err(io::Error::other)?;
            match poll(&mut [PollFd::new(&self.socket, events)], timeout.as_ref()) {
                Ok(0) => return Err(io::ErrorKind::TimedOut.into()),
                Ok(_) | Err(Errno::INTR) => {}
                Err(error) => return Err(error.into()),
            }
        }
    }

    /// Also ends a read on another thread.
    pub fn close(&self) {
        _ = self.socket.shutdown(Shutdown::Both);
    }

    /// After an error, the peer cannot have received the whole frame.
    pub fn send_message(&self, message: &impl Serialize) -> io::Result<()> {
        self.send_frame(message, &[], &[])
    }

    pub fn send_frame(&self, message: &impl Serialize, data: &[u8], descriptors: &[BorrowedFd<'_>]) -> io::Result<()> {
        let (mut socket, text) = (self, serde_json::to_vec(message)?);
        let sizes = [descriptors.len(), text.len(), data.len()].map(|size| (size as u64).to_be_bytes());
        socket.write_all(sizes.as_flattened())?;
        for group in descriptors.chunks(GROUP_SIZE) {
            let mut space = [MaybeUninit::uninit(); CONTROL_SIZE];
            let mut control = SendAncillaryBuffer::new(&mut space);
            assert!(control.push(SendAncillaryMessage::ScmRights(group)), "CONTROL_SIZE covers a group");
            self.run_until_deadline(PollFlags::OUT, || {
                sendmsg(&self.socket, &[IoSlice::new(&[0])], &mut control, SEND_FLAGS)
            })?;
        }
        socket.write_all(&text).and_then(|()| socket.write_all(data))
    }

    pub fn receive_frame<T: DeserializeOwned>(&self) -> io::Result<Frame<T>> {
        let mut sizes = [[0; 8]; 3];
        (&*self).read_exact(sizes.as_flattened_mut())?;
        let ([descriptor_count, text_size, data_size], mut descriptors) = (sizes.map(u64::from_be_bytes), Vec::new());
        while (descriptors.len() as u64) < descriptor_count {
            self.receive_group(&mut descriptors)?;
        }
        let message = serde_json::from_slice(&self.read_bytes(text_size)?)?;
        Ok(Frame { message, data: self.read_bytes(data_size)?, descriptors })
    }

    /// Starts to wait for a frame on another thread.
    pub fn spawn_receive<T: DeserializeOwned + Send + 'static>(
        &self,
    ) -> impl Future<Output = io::Result<Frame<T>>> + use<T> {
        let channel = self.clone();
        let task = tokio::task::spawn_blocking(move || channel.receive_frame());
        async { task.await? }
    }

    fn receive_group(&self, descriptors: &mut Vec<OwnedFd>) -> io::Result<()> {
        let mut space = [MaybeUninit::uninit(); CONTROL_SIZE];
        let mut control = RecvAncillaryBuffer::new(&mut space);
        let flags = RecvFlags::CMSG_CLOEXEC | RecvFlags::DONTWAIT;
        let result = self.run_until_deadline(PollFlags::IN, || {
            recvmsg(&self.socket, &mut [IoSliceMut::new(&mut [0])], &mut control, flags)
        })?;
        for message in control.drain() {
            if let RecvAncillaryMessage::ScmRights(group) = message {
                descriptors.extend(group);
            }
        }
        match result.bytes {
            0 => Err(io::ErrorKind::UnexpectedEof.into()),
            _ if result.flags.contains(ReturnFlags::CTRUNC) => {
                Err(io::Error::other("the sockets exceed the descriptor limit of the new process"))
            }
            _ => Ok(()),
        }
    }

    /// Memory follows what arrives, and not the size that the peer claims.
    fn read_bytes(&self, size: u64) -> io::Result<Vec<u8>> {
        let mut bytes = Vec::with_capacity(size.min(4 << 20) as usize);
        self.take(size).read_to_end(&mut bytes)?;
        if bytes.len() as u64 == size { Ok(bytes) } else { Err(io::ErrorKind::UnexpectedEof.into()) }
    }
}

impl Read for &Channel {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        Ok(self.run_until_deadline(PollFlags::IN, || recv(&self.socket, &mut *buffer, RecvFlags::DONTWAIT))?.0)
    }
}

impl Write for &Channel {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.run_until_deadline(PollFlags::OUT, || send(&self.socket, bytes, SEND_FLAGS))
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each write would finish within the timeout, and the frame would take over a minute.
    #[test]
    fn a_peer_that_reads_slowly_does_not_extend_the_timeout() {
        let (socket, mut peer) = UnixStream::pair().unwrap();
        std::thread::spawn(move || {
            while peer.read(&mut vec![0; 256 << 10]).is_ok_and(|size| size > 0) {
                std::thread::sleep(Duration::from_millis(250));
            }
        });
        let mut channel = Channel::new(socket);
        channel.start_timeout(Duration::from_secs(1));
        assert_eq!(channel.send_frame(&(), &vec![0; 64 << 20], &[]).unwrap_err().kind(), io::ErrorKind::TimedOut);
    }
}
