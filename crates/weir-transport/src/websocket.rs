//! A byte stream in WebSocket binary frames (RFC 6455).
//!
//! tungstenite supplies the frame header and the accept key. Its message layer is not used, because that buffers
//! whole messages and keeps its buffers while idle; here a payload goes straight to the reader's buffer.

use std::{
    io::{self, Cursor},
    pin::Pin,
    task::{Context, Poll, ready},
};

use base64::prelude::{BASE64_STANDARD, Engine};
use tokio::{
    io::{AsyncRead, AsyncWrite, AsyncWriteExt, ReadBuf},
    net::TcpStream,
};
use tungstenite::{
    handshake::derive_accept_key,
    protocol::frame::{
        FrameHeader,
        coding::{Control, Data, OpCode},
    },
};

use crate::{
    HttpsStream, MAX_RECORD_PLAINTEXT,
    http::{self, Head, RequestLine},
};

const PATH: &str = "/weir";
const MAX_CONTROL_PAYLOAD: u64 = 125;
/// With a header of at most 8 bytes, a frame fits one outer TLS record.
const MAX_WRITE_SIZE: usize = MAX_RECORD_PLAINTEXT - 8;
/// A read yields after this many frames without data, so that a peer cannot occupy the reader's thread with them.
const MAX_FRAMES_PER_READ: usize = 16;

/// A WebSocket inside ordinary TLS, as a byte stream. It buffers at most one written frame.
#[derive(Debug)]
pub struct Tunnel<S = HttpsStream> {
    stream: S,
    is_client: bool,
    read_state: ReadState,
    /// The part of a header or control payload that has arrived.
    partial: Vec<u8>,
    /// The part of a frame that `stream` has not accepted.
    unsent: Vec<u8>,
    /// Whether `unsent` or `stream` may hold bytes. A writer's waker may be registered only while it is set.
    needs_flush: bool,
    /// Only the latest ping is answered, so pings cannot grow a queue.
    pong_payload: Option<Vec<u8>>,
    is_close_sent: bool,
}

#[derive(Debug, Clone, Copy)]
enum ReadState {
    Header,
    /// `mask` is rotated so that its first byte applies to the next payload byte.
    Data {
        remaining: u64,
        mask: Option<[u8; 4]>,
    },
    Control {
        opcode: Control,
        length: usize,
        mask: Option<[u8; 4]>,
    },
    Closed,
}

impl Tunnel {
    /// Requests the upgrade. The inner error is the status of a response that is not a valid acceptance.
    pub(crate) async fn connect(mut stream: HttpsStream, authority: &str) -> io::Result<Result<Self, u16>> {
        let key = BASE64_STANDARD.encode(rand::random::<[u8; 16]>());
        let request = format!(
            "GET {PATH} HTTP/1.1\r\nHost: {authority}\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n\
             Sec-WebSocket-Key: {key}\r\nSec-WebSocket-Version: 13\r\n\r\n"
        );
        stream.write_all(request.as_bytes()).await?;
        stream.flush().await?;
        let response = http::read_response(&mut stream).await?;
        let accept_key = derive_accept_key(key.as_bytes());
        if response.start_line != 101 || response.get_headers("sec-websocket-accept") != [accept_key] {
            return Ok(Err(response.start_line));
        }
        Ok(Ok(Self::new(stream.with_prefix(response.into_remainder()), true)))
    }

    /// Returns the value of `Sec-WebSocket-Accept` if `request` asks for a tunnel.
    pub(crate) fn get_accept_key(request: &Head<RequestLine>) -> Option<String> {
        let is_upgrade = request.start_line.method == "GET"
            && request.start_line.path == PATH
            && request.get_headers("upgrade").iter().any(|value| value.eq_ignore_ascii_case("websocket"))
            && request.get_headers("sec-websocket-version") == ["13"];
        let key = *request.get_headers("sec-websocket-key").first().filter(|_| is_upgrade)?;
        Some(derive_accept_key(key.as_bytes()))
    }

    pub(crate) async fn accept(mut stream: HttpsStream, accept_key: &str) -> io::Result<Self> {
        let response = format!(
            "HTTP/1.1 101 Switching Protocols\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n\
             Sec-WebSocket-Accept: {accept_key}\r\n\r\n"
        );
        stream.write_all(response.as_bytes()).await?;
        stream.flush().await?;
        Ok(Self::new(stream, false))
    }

    pub(crate) fn tcp_stream(&self) -> &TcpStream {
        self.stream.tcp_stream()
    }
}

impl<S: AsyncRead + AsyncWrite + Unpin> Tunnel<S> {
    /// Takes over `stream` after the upgrade.
    pub fn new(stream: S, is_client: bool) -> Self {
        Self {
            stream,
            is_client,
            read_state: ReadState::Header,
            partial: Vec::new(),
            unsent: Vec::new(),
            needs_flush: false,
            pong_payload: None,
            is_close_sent: false,
        }
    }

    /// Reads until `partial` has `length` bytes.
    fn poll_fill_partial(&mut self, context: &mut Context<'_>, length: usize) -> Poll<io::Result<()>> {
        let mut space = [0; MAX_CONTROL_PAYLOAD as usize];
        while self.partial.len() < length {
            let mut buffer = ReadBuf::new(&mut space[..length - self.partial.len()]);
            ready!(Pin::new(&mut self.stream).poll_read(context, &mut buffer))?;
            if buffer.filled().is_empty() {
                return Poll::Ready(Err(io::ErrorKind::UnexpectedEof.into()));
            }
            self.partial.extend_from_slice(buffer.filled());
        }
        Poll::Ready(Ok(()))
    }

    fn poll_read_header(&mut self, context: &mut Context<'_>) -> Poll<io::Result<ReadState>> {
        ready!(self.poll_fill_partial(context, 2))?;
        let mask_size = if self.partial[1] & 0x80 == 0 { 0 } else { 4 };
        let length_size = match self.partial[1] & 0x7f {
            126 => 2,
            127 => 8,
            _ => 0,
        };
        ready!(self.poll_fill_partial(context, 2 + length_size + mask_size))?;
        let parsed = FrameHeader::parse(&mut Cursor::new(&self.partial)).ok().flatten();
        let state =
            parsed.and_then(|(FrameHeader { is_final, rsv1, rsv2, rsv3, opcode, mask }, length)| match opcode {
                _ if rsv1 || rsv2 || rsv3 || mask.is_some() == self.is_client => None,
                OpCode::Data(Data::Binary | Data::Continue) => Some(ReadState::Data { remaining: length, mask }),
                OpCode::Control(opcode) if is_final && length <= MAX_CONTROL_PAYLOAD => {
                    Some(ReadState::Control { opcode, length: length as usize, mask })
                }
                _ => None,
            });
        let state =
            state.ok_or_else(|| io::Error::new(io::ErrorKind::InvalidData, "invalid WebSocket frame header"))?;
        self.partial.clear();
        Poll::Ready(Ok(state))
    }

    fn handle_ping(&mut self, context: &mut Context<'_>, payload: Vec<u8>) {
        self.pong_payload = Some(payload);
        // Polling here would replace the waker of a blocked writer, which sends the pong itself.
        if !self.needs_flush {
            // The next write or flush finishes a partial pong, and reports a write error.
            let _ = self.poll_send(context);
        }
    }

    fn queue_frame(&mut self, opcode: OpCode, payload: &[u8]) {
        let header = FrameHeader { opcode, mask: self.is_client.then(rand::random), ..FrameHeader::default() };
        self.unsent.reserve_exact(header.len(payload.len() as u64) + payload.len());
        header.format(payload.len() as u64, &mut self.unsent).expect("writing to a Vec cannot fail");
        let start = self.unsent.len();
        self.unsent.extend_from_slice(payload);
        apply_mask(&mut self.unsent[start..], header.mask);
        self.needs_flush = true;
    }

    /// Hands everything that is queued to the kernel.
    fn poll_send(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        loop {
            while !self.unsent.is_empty() {
                match ready!(Pin::new(&mut self.stream).poll_write(context, &self.unsent))? {
                    0 => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
                    written => self.unsent = self.unsent.split_off(written),
                }
            }
            if self.needs_flush {
                ready!(Pin::new(&mut self.stream).poll_flush(context))?;
                self.needs_flush = false;
            }
            match self.pong_payload.take().filter(|_| !self.is_close_sent) {
                Some(payload) => self.queue_frame(OpCode::Control(Control::Pong), &payload),
                None => return Poll::Ready(Ok(())),
            }
        }
    }
}

impl<S: AsyncRead + AsyncWrite + Unpin> AsyncRead for Tunnel<S> {
    fn poll_read(self: Pin<&mut Self>, context: &mut Context<'_>, buffer: &mut ReadBuf<'_>) -> Poll<io::Result<()>> {
        let this = self.get_mut();
        let mut frame_count = 0;
        loop {
            this.read_state = match this.read_state {
                ReadState::Header if frame_count == MAX_FRAMES_PER_READ => {
                    context.waker().wake_by_ref();
                    return Poll::Pending;
                }
                ReadState::Header => {
                    frame_count += 1;
                    ready!(this.poll_read_header(context))?
                }
                ReadState::Data { remaining: 0, .. } => ReadState::Header,
                ReadState::Data { remaining, mask } if buffer.remaining() > 0 => {
                    let limit = remaining.min(buffer.remaining() as u64) as usize;
                    let mut payload = ReadBuf::new(buffer.initialize_unfilled_to(limit));
                    ready!(Pin::new(&mut this.stream).poll_read(context, &mut payload))?;
                    let length = payload.filled().len();
                    if length == 0 {
                        return Poll::Ready(Err(io::ErrorKind::UnexpectedEof.into()));
                    }
                    let mask = apply_mask(payload.filled_mut(), mask);
                    buffer.advance(length);
                    this.read_state = ReadState::Data { remaining: remaining - length as u64, mask };
                    return Poll::Ready(Ok(()));
                }
                ReadState::Control { opcode, length, mask } => {
                    ready!(this.poll_fill_partial(context, length))?;
                    let mut payload = std::mem::take(&mut this.partial);
                    apply_mask(&mut payload, mask);
                    if opcode == Control::Ping {
                        this.handle_ping(context, payload);
                    }
                    if opcode == Control::Close { ReadState::Closed } else { ReadState::Header }
                }
                ReadState::Data { .. } | ReadState::Closed => return Poll::Ready(Ok(())),
            };
        }
    }
}

impl<S: AsyncRead + AsyncWrite + Unpin> AsyncWrite for Tunnel<S> {
    fn poll_write(mut self: Pin<&mut Self>, context: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        // Waiting for the previous frame passes the kernel's back-pressure to the link's scheduler.
        ready!(self.poll_send(context))?;
        let length = bytes.len().min(MAX_WRITE_SIZE);
        self.queue_frame(OpCode::Data(Data::Binary), &bytes[..length]);
        let _pending = self.poll_send(context)?;
        Poll::Ready(Ok(length))
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.poll_send(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        if !std::mem::replace(&mut self.is_close_sent, true) {
            self.queue_frame(OpCode::Control(Control::Close), &[]);
        }
        ready!(self.poll_send(context))?;
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}

/// XORs `bytes` with `mask`, and returns the mask for the bytes that follow.
fn apply_mask(bytes: &mut [u8], mask: Option<[u8; 4]>) -> Option<[u8; 4]> {
    let mut mask = mask?;
    let (words, tail) = bytes.as_chunks_mut();
    for word in words {
        *word = (u32::from_ne_bytes(*word) ^ u32::from_ne_bytes(mask)).to_ne_bytes();
    }
    tail.iter_mut().zip(mask).for_each(|(byte, mask_byte)| *byte ^= mask_byte);
    mask.rotate_left(tail.len());
    Some(mask)
}
