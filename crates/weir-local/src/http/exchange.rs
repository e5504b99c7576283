//! Moves requests and responses between an application's socket and one stream, when the client's task asks for it.
//!
//! Only a head is ever buffered. A body goes straight between the socket and the engine, so its memory, its
//! confirmation and its resets are those of a tunnel.

use std::{
    collections::VecDeque,
    io::{self, Read},
    sync::Arc,
    task::{Context, Poll, ready},
};

use hyper::StatusCode;

use super::{
    body::BodyFraming,
    head::{HEAD_READ_SIZE, HeadError, RequestHead, ResponseHead, ResponseOptions},
    peer::Peer,
};

/// Why the service's response has not been forwarded whole.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum ResponseError {
    #[error("it closed the connection")]
    Missing,
    #[error("it closed the connection before the end of the head")]
    TruncatedHead,
    #[error(transparent)]
    InvalidHead(HeadError),
    /// The application has a part of the response.
    #[error("the body is incomplete")]
    TruncatedBody,
}

enum ResponseState {
    /// With the bytes so far.
    ReadingHead(Vec<u8>),
    /// With the unwritten part of the rewritten head, and the framing unless it is an interim response.
    WritingHead(Vec<u8>, Option<BodyFraming>),
    Body(BodyFraming),
    Failed(ResponseError),
}

/// Sends a body that ends with the service's connection in chunks, where a missing end is evident and the application's
/// connection stays open.
#[derive(Default)]
struct ChunkEncoder {
    /// The unwritten part of a size line, or of a chunk's last byte and its line end.
    unwritten_data: Vec<u8>,
    /// The bytes of the current chunk that the engine still holds.
    remaining_size: usize,
    has_last_byte: bool,
}

impl ChunkEncoder {
    fn poll_write(&mut self, peer: &Peer, context: &mut Context<'_>, data: &[u8]) -> Poll<io::Result<usize>> {
        if self.remaining_size == 0 {
            (self.remaining_size, self.unwritten_data) = (data.len(), format!("{:x}\r\n", data.len()).into());
        }
        // As with a head, the last byte is taken only once what follows it is written.
        if self.remaining_size == 1 && !std::mem::replace(&mut self.has_last_byte, true) {
            self.unwritten_data.extend([data[0], b'\r', b'\n']);
        }
        ready!(drain_buffer(peer, context, &mut self.unwritten_data))?;
        let size = if std::mem::take(&mut self.has_last_byte) {
            1
        } else {
            ready!(peer.poll_write(context, &data[..data.len().min(self.remaining_size - 1)]))?
        };
        self.remaining_size -= size;
        Poll::Ready(Ok(size))
    }
}

fn drain_buffer(peer: &Peer, context: &mut Context<'_>, buffer: &mut Vec<u8>) -> Poll<io::Result<()>> {
    while !buffer.is_empty() {
        buffer.drain(..ready!(peer.poll_write(context, buffer))?);
    }
    Poll::Ready(Ok(()))
}

/// A response on the bulk lane can overtake the confirmation of its request's body. If the service closes after that
/// response, its head waits for the confirmation, which decides whether the application's connection stays open.
#[derive(Clone, Copy, PartialEq, Eq)]
enum HeadDelay {
    Allowed,
    Active,
    Ended,
}

/// One request and its response.
struct Exchange {
    /// The part that the engine has not taken.
    request_head: VecDeque<u8>,
    request_body: BodyFraming,
    has_request_started: bool,
    options: ResponseOptions,
    response: ResponseState,
    has_response_started: bool,
    head_delay: HeadDelay,
    chunk_encoder: Option<ChunkEncoder>,
    /// Only the data of the response's chunks is written, and a FIN ends it.
    decodes_chunks: bool,
}

impl Exchange {
    fn new(request: &RequestHead) -> Self {
        Self {
            request_head: request.encode().into(),
            request_body: request.body,
            has_request_started: false,
            options: request.options,
            response: ResponseState::ReadingHead(Vec::new()),
            has_response_started: false,
            head_delay: HeadDelay::Allowed,
            chunk_encoder: None,
            decodes_chunks: false,
        }
    }

    fn is_request_complete(&self) -> bool {
        self.request_head.is_empty() && self.request_body.is_complete()
    }

    fn is_response_complete(&self) -> bool {
        matches!(self.response, ResponseState::Body(BodyFraming::COMPLETE))
    }

    /// Records that no more of the response will arrive.
    fn truncate_response(&mut self) {
        self.response = ResponseState::Failed(match self.response {
            ResponseState::Failed(error) => error,
            ResponseState::ReadingHead(_) if self.has_response_started => ResponseError::TruncatedHead,
            ResponseState::ReadingHead(_) => ResponseError::Missing,
            _ => ResponseError::TruncatedBody,
        });
    }
}

/// Relates the socket's unacknowledged bytes to the stream's. A head is confirmed once all of its rewritten form is.
#[derive(Default)]
struct DeliveryOffsets {
    /// The stream's bytes in the head that is not yet written whole.
    pending_head_size: u64,
    /// The stream's bytes in the heads that are written and may be unacknowledged.
    written_head_size: u64,
    /// Written since the last head.
    body_size: u64,
    /// The chunk framing that was left out behind data that may be unacknowledged.
    omitted_size: u64,
}

/// Offsets in the stream to the service. A response proves that a request's head has arrived, but not its body.
#[derive(Default)]
pub struct RequestOffsets {
    sent: u64,
    /// The end of the latest body.
    pub body_end: u64,
    pub confirmed: u64,
    /// No later value of `confirmed` was sent before the response's next byte.
    pub is_confirmation_current: bool,
}

/// The exchanges of one stream, one at a time.
pub struct Translator {
    /// `None` once the socket has gone back to the proxy's task.
    pub peer: Option<Arc<Peer>>,
    exchange: Exchange,
    offsets: DeliveryOffsets,
    pub request_offsets: RequestOffsets,
    /// The stream can carry a request that has not started.
    is_reusable: bool,
    has_read_fin: bool,
    /// The socket was given back with a part of a request or a response undelivered.
    is_cut: bool,
}

impl Translator {
    pub fn new(peer: Arc<Peer>, request: &RequestHead) -> Self {
        let (exchange, offsets) = (Exchange::new(request), DeliveryOffsets::default());
        Self {
            peer: Some(peer),
            exchange,
            offsets,
            request_offsets: RequestOffsets::default(),
            is_reusable: true,
            has_read_fin: false,
            is_cut: false,
        }
    }

    /// Follows a complete exchange. Returns `false` if the stream cannot carry another.
    pub fn start_exchange(&mut self, request: &RequestHead) -> bool {
        if self.is_reusable {
            self.exchange = Exchange::new(request);
        }
        self.is_reusable
    }

    pub fn has_request_started(&self) -> bool {
        self.exchange.has_request_started
    }

    /// Whether the response's head waits for `request_offsets.confirmed`. No wakeup ends that wait.
    pub fn is_head_delayed(&self) -> bool {
        self.exchange.head_delay == HeadDelay::Active
    }

    pub fn end_head_delay(&mut self) {
        self.exchange.head_delay = HeadDelay::Ended;
    }

    /// Once the exchange has ended, returns whether the application's connection stays open.
    pub fn get_result(&self) -> Option<Result<bool, ResponseError>> {
        let exchange = &self.exchange;
        if let ResponseState::Failed(error) = exchange.response {
            return Some(Err(error));
        }
        (exchange.is_request_complete() && exchange.is_response_complete())
            .then_some(Ok(exchange.options.is_persistent))
    }

    /// Returns what the caller must write after a complete exchange.
    pub fn get_response_suffix(&self) -> &'static [u8] {
        if self.exchange.chunk_encoder.is_some() { b"0\r\n\r\n" } else { b"" }
    }

    pub fn handle_stream_closed(&mut self) {
        self.is_reusable = false;
        if self.get_result().is_none() {
            self.exchange.truncate_response();
        }
        self.release_socket();
    }

    /// The stream then ends with a FIN, or with a reset if anything is undelivered.
    pub fn release_socket(&mut self) {
        let Some(peer) = self.peer.take() else { return };
        self.is_cut = peer.has_queued_output()
            || peer.check_failure().is_err()
            || self.offsets.pending_head_size > 0
            || (self.exchange.has_request_started && !self.exchange.is_request_complete());
    }

    fn check_released_stream(&self) -> io::Result<()> {
        if self.is_cut { Err(io::ErrorKind::ConnectionReset.into()) } else { Ok(()) }
    }

    pub fn check_connection(&self) -> io::Result<bool> {
        self.check_released_stream()?;
        self.peer.as_ref().map_or(Ok(false), |peer| peer.check_connection())
    }

    pub fn count_unconfirmed(&mut self) -> io::Result<u64> {
        let Some(peer) = &self.peer else { return self.check_released_stream().map(|()| 0) };
        let (queued_size, offsets) = (peer.count_unconfirmed()?, &mut self.offsets);
        if queued_size <= offsets.body_size {
            offsets.written_head_size = 0;
        }
        if queued_size == 0 {
            offsets.omitted_size = 0;
        }
        Ok(queued_size + offsets.written_head_size + offsets.pending_head_size + offsets.omitted_size)
    }

    pub fn poll_request(&mut self, context: &mut Context<'_>, buffer: &mut [u8]) -> Poll<io::Result<usize>> {
        let Some(peer) = &self.peer else { return Poll::Ready(self.check_released_stream().map(|()| 0)) };
        let is_stream_finished = !self.is_reusable && self.get_result().is_some_and(|result| result.is_ok());
        let exchange = &mut self.exchange;
        if is_stream_finished || (!self.is_reusable && !exchange.has_request_started) {
            return Poll::Ready(Ok(0));
        }
        if let size @ 1.. = exchange.request_head.read(buffer)? {
            exchange.has_request_started = true;
            self.request_offsets.sent += size as u64;
            exchange.request_head.shrink_to(4 * exchange.request_head.len());
            return Poll::Ready(Ok(size));
        }
        if exchange.request_body.is_complete() {
            // The end of the input follows the request at once, so that the service learns that it was abandoned.
            // It overtakes surplus input and pipelined requests, but not the early data of an upgrade.
            ready!(peer.poll_input_end(context, !exchange.options.allows_upgrade))?;
        } else {
            let max_size = buffer.len().min(exchange.request_body.get_opaque_size().saturating_add(HEAD_READ_SIZE));
            if let size @ 1.. = ready!(peer.poll_read(context, &mut buffer[..max_size]))? {
                let body_size = exchange.request_body.scan_bytes(&buffer[..size]).map_err(io::Error::other)?;
                peer.unread_bytes(&buffer[body_size..size]);
                self.request_offsets.sent += body_size as u64;
                self.request_offsets.body_end = self.request_offsets.sent;
                return Poll::Ready(Ok(body_size));
            }
        }
        (exchange.request_body, self.has_read_fin, self.is_reusable) = (BodyFraming::COMPLETE, true, false);
        Poll::Ready(Ok(0))
    }

    /// Takes a part of `data`, which is not empty.
    pub fn poll_response(&mut self, context: &mut Context<'_>, data: &[u8]) -> Poll<io::Result<usize>> {
        loop {
            match ready!(self.advance_response(context, data)) {
                Ok(0) => {}
                Ok(size) => return Poll::Ready(Ok(size)),
                Err(error) => {
                    self.is_reusable = false;
                    return Poll::Ready(Err(error));
                }
            }
        }
    }

    fn advance_response(&mut self, context: &mut Context<'_>, data: &[u8]) -> Poll<io::Result<usize>> {
        let create_surplus_error = || io::Error::other("the service sent data that answers no request");
        let (exchange, offsets) = (&mut self.exchange, &mut self.offsets);
        let peer = self.peer.as_ref().filter(|_| exchange.has_request_started).ok_or_else(create_surplus_error)?;
        let may_delay_head = exchange.head_delay != HeadDelay::Ended
            && exchange.options.is_persistent
            && exchange.is_request_complete()
            && !self.request_offsets.is_confirmation_current
            && self.request_offsets.confirmed < self.request_offsets.body_end;
        Poll::Ready(match &mut exchange.response {
            ResponseState::ReadingHead(head_data) => {
                let previous_size = head_data.len();
                head_data.extend(&data[..data.len().min(HEAD_READ_SIZE)]);
                exchange.has_response_started = true;
                let result = match ResponseHead::parse(head_data) {
                    Ok(None) => Ok(head_data.len()),
                    Ok(Some((head, _))) if may_delay_head && head.ends_connection(exchange.options) => {
                        head_data.truncate(previous_size);
                        exchange.head_delay = HeadDelay::Active;
                        return Poll::Pending;
                    }
                    // The last byte stays in the engine, which therefore calls again until the head is written.
                    Ok(Some((head, size))) => self.accept_head(head).map(|()| size - 1),
                    Err(error) => Err(error),
                };
                let size = result.map_err(|error| {
                    self.exchange.response = ResponseState::Failed(ResponseError::InvalidHead(error));
                    io::Error::other(error)
                })?;
                self.offsets.pending_head_size = size as u64;
                Ok(size - previous_size)
            }
            ResponseState::WritingHead(head_data, framing) => {
                ready!(drain_buffer(peer, context, head_data))?;
                let written_head_size = offsets.written_head_size + offsets.pending_head_size + 1;
                *offsets = DeliveryOffsets { written_head_size, ..DeliveryOffsets::default() };
                exchange.response = framing.map_or(ResponseState::ReadingHead(Vec::new()), ResponseState::Body);
                Ok(1)
            }
            ResponseState::Body(BodyFraming::COMPLETE) | ResponseState::Failed(_) => Err(create_surplus_error()),
            ResponseState::Body(framing) if exchange.decodes_chunks && framing.get_opaque_size() == 0 => {
                framing.scan_bytes(&data[..1]).inspect(|_| offsets.omitted_size += 1).map_err(io::Error::other)
            }
            ResponseState::Body(framing) => {
                let data =
                    if exchange.decodes_chunks { &data[..data.len().min(framing.get_opaque_size())] } else { data };
                let mut lookahead = *framing;
                let body_size = lookahead.scan_bytes(data).map_err(io::Error::other)?;
                let size = ready!(match &mut exchange.chunk_encoder {
                    Some(encoder) => encoder.poll_write(peer, context, data),
                    None => peer.poll_write(context, &data[..body_size]),
                })?;
                offsets.body_size += size as u64;
                framing.scan_bytes(&data[..size]).map_err(io::Error::other)
            }
        })
    }

    fn accept_head(&mut self, mut head: ResponseHead) -> Result<(), HeadError> {
        let exchange = &mut self.exchange;
        let framing = head.parse_framing(exchange.options)?;
        if let Some(framing) = framing {
            let is_service_persistent = !head.ends_connection(exchange.options);
            // Beside an unfinished request, the service's FIN must pass as a FIN.
            if framing == BodyFraming::UntilClose
                && exchange.is_request_complete()
                && head.try_add_chunking(exchange.options)
            {
                exchange.chunk_encoder = Some(ChunkEncoder::default());
            }
            exchange.decodes_chunks = framing == BodyFraming::CHUNKED && head.try_remove_chunking(exchange.options);
            let has_end_marker =
                (framing != BodyFraming::UntilClose && !exchange.decodes_chunks) || exchange.chunk_encoder.is_some();
            // A service that closes without the whole request causes a reset, which must not hit the next request. An
            // application that is told to close may also omit the rest of this one.
            let is_request_confirmed =
                exchange.is_request_complete() && self.request_offsets.confirmed >= self.request_offsets.body_end;
            exchange.options.is_persistent &= has_end_marker && (is_service_persistent || is_request_confirmed);
            (exchange.options.allows_upgrade, exchange.head_delay) = (false, HeadDelay::Ended);
            self.is_reusable &= is_service_persistent && exchange.options.is_persistent;
        }
        if head.status == StatusCode::SWITCHING_PROTOCOLS && !self.has_read_fin {
            exchange.request_body = BodyFraming::UntilClose;
        }
        exchange.response = ResponseState::WritingHead(head.encode(exchange.options), framing);
        Ok(())
    }

    /// The FIN reaches the application unless its connection can carry another request, or the last chunk is unwritten.
    pub fn handle_service_fin(&mut self) -> io::Result<()> {
        self.is_reusable = false;
        let exchange = &mut self.exchange;
        let ResponseState::Body(BodyFraming::COMPLETE | BodyFraming::UntilClose) = exchange.response else {
            exchange.truncate_response();
            return Ok(());
        };
        exchange.response = ResponseState::Body(BodyFraming::COMPLETE);
        exchange.options.is_persistent &= exchange.is_request_complete();
        let is_fin_due = !exchange.options.is_persistent && exchange.chunk_encoder.is_none();
        self.peer.as_ref().filter(|_| is_fin_due).map_or(Ok(()), |peer| peer.send_fin())
    }
}
