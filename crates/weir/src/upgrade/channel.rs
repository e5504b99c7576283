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
    time::Duration,
};

use rustix::{
    io::retry_on_intr,
    net::{
        RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, ReturnFlags, SendAncillaryBuffer, SendAncillaryMessage,
        SendFlags, recvmsg, sendmsg,
    },
};
use serde::{Serialize, de::DeserializeOwned};

/// Linux's `SCM_MAX_FD`.
const GROUP_SIZE: usize = 253;
const CONTROL_SIZE: usize = rustix::cmsg_space!(ScmRights(GROUP_SIZE));

pub struct Frame<T> {
    pub message: T,
    pub data: Vec<u8>,
    pub descriptors: Vec<OwnedFd>,
}

#[derive(Clone)]
pub struct Channel(Arc<UnixStream>);

impl Channel {
    pub fn new(socket: UnixStream) -> Self {
        Self(socket.into())
    }

    pub fn set_timeout(&self, timeout: Duration) -> io::Result<()> {
        self.0.set_read_timeout(Some(timeout)).and_then(|()| self.0.set_write_timeout(Some(timeout)))
    }

    /// Also ends a read on another thread.
    pub fn close(&self) {
        _ = self.0.shutdown(Shutdown::Both);
    }

    /// After an error, the peer cannot have received the whole frame.
    pub fn send_message(&self, message: &impl Serialize) -> io::Result<()> {
        self.send_frame(message, &[], &[])
    }

    pub fn send_frame(&self, message: &impl Serialize, data: &[u8], descriptors: &[BorrowedFd<'_>]) -> io::Result<()> {
        let (mut socket, text) = (&*self.0, serde_json::to_vec(message)?);
        let sizes = [descriptors.len(), text.len(), data.len()].map(|size| (size as u64).to_be_bytes());
        socket.write_all(sizes.as_flattened())?;
        for group in descriptors.chunks(GROUP_SIZE) {
            let mut space = [MaybeUninit::uninit(); CONTROL_SIZE];
            let mut control = SendAncillaryBuffer::new(&mut space);
            assert!(control.push(SendAncillaryMessage::ScmRights(group)), "CONTROL_SIZE covers a group");
            retry_on_intr(|| sendmsg(socket, &[IoSlice::new(&[0])], &mut control, SendFlags::NOSIGNAL))?;
        }
        socket.write_all(&text).and_then(|()| socket.write_all(data))
    }

    pub fn receive_frame<T: DeserializeOwned>(&self) -> io::Result<Frame<T>> {
        let mut sizes = [[0; 8]; 3];
        (&*self.0).read_exact(sizes.as_flattened_mut())?;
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
        let flags = RecvFlags::CMSG_CLOEXEC;
        let result = retry_on_intr(|| recvmsg(&*self.0, &mut [IoSliceMut::new(&mut [0])], &mut control, flags))?;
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
        (&*self.0).take(size).read_to_end(&mut bytes)?;
        if bytes.len() as u64 == size { Ok(bytes) } else { Err(io::ErrorKind::UnexpectedEof.into()) }
    }
}
