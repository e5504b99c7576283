//! One end of a stream: connects the encoder and decoder to a transport and records how it ends.

use std::cell::RefCell;
use std::future::poll_fn;
use std::io::ErrorKind;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use crate::dial::Transport;
use crate::history::{Ending, Recorder};
use crate::protocol::{Decoder, Encoder, Header};

thread_local! {
    /// Bytes are verified within one poll, so streams share a buffer and an idle stream holds none.
    static READ_BUFFER: RefCell<Vec<u8>> = RefCell::new(vec![0; 256 * 1024]);
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Event {
    /// The decoder has advanced.
    Data,
    /// The peer's end record and EOF have arrived, and this side has written its own.
    Finished,
    Failed(Failure),
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Failure {
    Mismatch,
    Reset,
    /// EOF before the end record.
    Truncated,
}

impl Failure {
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Mismatch => "mismatch",
            Self::Reset => "reset",
            Self::Truncated => "truncated",
        }
    }
}

/// Dropping a channel before [`Event::Finished`] resets the stream.
pub(crate) struct Channel {
    pub encoder: Encoder,
    pub decoder: Decoder,
    transport: Box<dyn Transport>,
    recorder: Recorder,
    /// Whether to shut down right after the end record. Otherwise the peer's EOF comes first.
    closes_first: bool,
    /// A socket reports a reset once. If a write took that report, reads end in a false EOF.
    is_eof_reset: bool,
    is_finished: bool,
}

impl Channel {
    pub fn new(transport: Box<dyn Transport>, header: &Header, mut recorder: Recorder, closes_first: bool) -> Self {
        recorder.record.id = Some(header.stream_id);
        let (encoder, decoder) =
            (Encoder::new(header, recorder.record.side), Decoder::new(header, recorder.record.side));
        Self { encoder, decoder, transport, recorder, closes_first, is_eof_reset: false, is_finished: false }
    }

    pub fn is_stalled(&self) -> bool {
        self.recorder.record.is_stalled
    }

    pub fn set_stalled(&mut self, is_stalled: bool) {
        self.recorder.record.is_stalled = is_stalled;
    }

    /// Writes the encoder's output until there is something to report. Cancel safe.
    pub async fn next_event(&mut self) -> Event {
        poll_fn(|context| self.poll_event(context)).await
    }

    fn poll_event(&mut self, context: &mut Context<'_>) -> Poll<Event> {
        loop {
            let has_written = self.poll_write(context).is_ready();
            let record = &self.recorder.record;
            match (record.received.ending, record.sent.ending) {
                (Ending::Mismatch, _) => return Poll::Ready(Event::Failed(Failure::Mismatch)),
                (Ending::Eof, _) if !self.decoder.is_complete => return Poll::Ready(Event::Failed(Failure::Truncated)),
                (Ending::Reset, _) | (Ending::Eof, Ending::Reset) => return Poll::Ready(Event::Failed(Failure::Reset)),
                (Ending::Eof, Ending::Eof) => {
                    self.is_finished = true;
                    return Poll::Ready(Event::Finished);
                }
                (Ending::Open, _) if !record.is_stalled => match self.poll_read(context) {
                    Poll::Ready(Ending::Open) => return Poll::Ready(Event::Data),
                    Poll::Ready(ending) => {
                        self.recorder.record.received.ending = ending;
                        continue;
                    }
                    Poll::Pending => {}
                },
                _ => {}
            }
            if !has_written {
                return Poll::Pending;
            }
        }
    }

    /// Performs one write or the shutdown. Pending also when there is nothing to write.
    fn poll_write(&mut self, context: &mut Context<'_>) -> Poll<()> {
        let (record, transport) = (&mut self.recorder.record, Pin::new(&mut self.transport));
        if record.sent.ending != Ending::Open {
            return Poll::Pending;
        }
        let result = if let Some(slices) = self.encoder.get_output() {
            ready!(transport.poll_write_vectored(context, &slices)).and_then(|count| {
                self.encoder.advance(count);
                if count == 0 { Err(ErrorKind::WriteZero.into()) } else { Ok(()) }
            })
        } else if self.encoder.is_complete() && (self.closes_first || record.received.ending == Ending::Eof) {
            ready!(transport.poll_shutdown(context)).map(|()| record.sent.ending = Ending::Eof)
        } else {
            match ready!(transport.poll_flush(context)) {
                Ok(()) => return Poll::Pending,
                error => error,
            }
        };
        if let Err(error) = result {
            record.sent.ending = Ending::Reset;
            // Reading continues to the end, because the history must show all that the application could read.
            record.is_stalled = false;
            // With EPIPE the peer's FIN came before its reset. ENOTCONN from a shutdown leaves the report in place.
            self.is_eof_reset = !matches!(error.kind(), ErrorKind::BrokenPipe | ErrorKind::NotConnected);
        }
        Poll::Ready(())
    }

    /// Performs one read and returns the resulting state of the receiving direction.
    fn poll_read(&mut self, context: &mut Context<'_>) -> Poll<Ending> {
        READ_BUFFER.with_borrow_mut(|buffer| {
            let mut buffer = ReadBuf::new(buffer);
            Poll::Ready(
                match (ready!(Pin::new(&mut self.transport).poll_read(context, &mut buffer)), buffer.filled()) {
                    (Err(_), _) => Ending::Reset,
                    (Ok(()), []) if self.is_eof_reset => Ending::Reset,
                    (Ok(()), []) => Ending::Eof,
                    (Ok(()), bytes) if self.decoder.verify_bytes(bytes).is_ok() => Ending::Open,
                    (Ok(()), _) => Ending::Mismatch,
                },
            )
        })
    }
}

impl Drop for Channel {
    fn drop(&mut self) {
        let record = &mut self.recorder.record;
        (record.sent.bytes, record.sent.is_complete) = (self.encoder.offset(), self.encoder.is_complete());
        (record.received.bytes, record.received.is_complete) = (self.decoder.offset(), self.decoder.is_complete);
        if !self.is_finished {
            self.transport.reset_on_drop();
        }
    }
}
