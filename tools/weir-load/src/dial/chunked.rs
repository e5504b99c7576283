//! A stream carried as the chunked bodies of one HTTP request and its response, to time a proxy's plain requests.

use std::io::{self, ErrorKind, IoSlice};
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;

use super::Transport;

pub(crate) const REQUEST_START: &[u8] = b"POST ";
pub(crate) const RESPONSE_HEAD: &str = "HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n";
/// Little payload is read along with a line, so nearly all of it goes straight to the caller's buffer.
const LINE_READ_SIZE: usize = 256;
const MAX_LINE_SIZE: usize = 8192;

#[derive(Clone, Copy, PartialEq)]
enum ReadState {
    Head,
    ChunkSize,
    /// The bytes that remain of the chunk.
    Chunk(usize),
    Trailer,
    Finished,
}

/// The last chunk stands for a FIN in each direction.
pub(crate) struct ChunkedStream {
    socket: TcpStream,
    read_state: ReadState,
    unparsed: Vec<u8>,
    unsent: Vec<u8>,
    is_last_chunk_queued: bool,
}

impl ChunkedStream {
    /// `head` is this side's, and `received` is what has already been read of the peer's.
    pub fn new(socket: TcpStream, head: &str, received: Vec<u8>) -> Self {
        Self {
            socket,
            read_state: ReadState::Head,
            unparsed: received,
            unsent: head.into(),
            is_last_chunk_queued: false,
        }
    }

    fn poll_line(&mut self, context: &mut Context<'_>) -> Poll<io::Result<String>> {
        loop {
            if let Some(index) = self.unparsed.iter().position(|&byte| byte == b'\n') {
                let line = String::from_utf8_lossy(self.unparsed.drain(..=index).as_slice()).trim_end().into();
                return Poll::Ready(Ok(line));
            } else if self.unparsed.len() > MAX_LINE_SIZE {
                return Poll::Ready(Err(io::Error::other(format!("an HTTP line exceeds {MAX_LINE_SIZE} bytes"))));
            }
            let mut bytes = [0; LINE_READ_SIZE];
            let size = ready!(self.poll_socket(context, &mut bytes))?;
            self.unparsed.extend_from_slice(&bytes[..size]);
        }
    }

    fn poll_socket(&mut self, context: &mut Context<'_>, bytes: &mut [u8]) -> Poll<io::Result<usize>> {
        let mut buffer = ReadBuf::new(bytes);
        ready!(Pin::new(&mut self.socket).poll_read(context, &mut buffer))?;
        Poll::Ready(Some(buffer.filled().len()).filter(|&size| size > 0).ok_or(ErrorKind::UnexpectedEof.into()))
    }
}

fn parse_line(state: ReadState, line: &str) -> io::Result<ReadState> {
    Ok(match (state, line) {
        (ReadState::Head, "") => ReadState::ChunkSize,
        (ReadState::Head, _) if line.starts_with("HTTP/") && !line.contains(" 200 ") => {
            return Err(io::Error::other(format!("the proxy answered {line}")));
        }
        (ReadState::Trailer, "") => ReadState::Finished,
        // The empty line ends the previous chunk.
        (ReadState::ChunkSize, "") => state,
        (ReadState::ChunkSize, _) => match usize::from_str_radix(line, 16).map_err(io::Error::other)? {
            0 => ReadState::Trailer,
            size => ReadState::Chunk(size),
        },
        _ => state,
    })
}

impl Transport for ChunkedStream {
    fn reset_on_drop(&mut self) {
        self.socket.reset_on_drop();
    }
}

impl AsyncRead for ChunkedStream {
    fn poll_read(self: Pin<&mut Self>, context: &mut Context<'_>, buffer: &mut ReadBuf<'_>) -> Poll<io::Result<()>> {
        let this = self.get_mut();
        let remaining_size = loop {
            match this.read_state {
                ReadState::Finished => return Poll::Ready(Ok(())),
                ReadState::Chunk(size) => break size,
                state => this.read_state = parse_line(state, &ready!(this.poll_line(context))?)?,
            }
        };
        let bytes = buffer.initialize_unfilled_to(remaining_size.min(buffer.remaining()));
        let mut size = this.unparsed.len().min(bytes.len());
        bytes[..size].copy_from_slice(this.unparsed.drain(..size).as_slice());
        if size == 0 {
            size = ready!(this.poll_socket(context, bytes))?;
        }
        buffer.advance(size);
        this.read_state =
            if size == remaining_size { ReadState::ChunkSize } else { ReadState::Chunk(remaining_size - size) };
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for ChunkedStream {
    fn poll_write(self: Pin<&mut Self>, context: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        ready!(self.as_mut().poll_flush(context))?;
        let size: usize = slices.iter().map(|slice| slice.len()).sum();
        if size == 0 {
            return Poll::Ready(Ok(0));
        }
        let size_line = format!("{size:x}\r\n");
        let mut chunk = [&[IoSlice::new(size_line.as_bytes())], slices, &[IoSlice::new(b"\r\n")]].concat();
        let written_size = ready!(Pin::new(&mut self.socket).poll_write_vectored(context, &chunk))?;
        // A chunk that has begun must be completed, whatever the caller writes next.
        let mut remainder = &mut chunk[..];
        IoSlice::advance_slices(&mut remainder, written_size);
        remainder.iter().for_each(|slice| self.unsent.extend_from_slice(slice));
        Poll::Ready(Ok(size))
    }

    fn poll_flush(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        let this = self.get_mut();
        while !this.unsent.is_empty() {
            let size = ready!(Pin::new(&mut this.socket).poll_write(context, &this.unsent))?;
            this.unsent.drain(..size);
        }
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        if !std::mem::replace(&mut self.is_last_chunk_queued, true) {
            self.unsent.extend_from_slice(b"0\r\n\r\n");
        }
        self.poll_flush(context)
    }
}
