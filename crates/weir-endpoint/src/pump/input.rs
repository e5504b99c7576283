//! An application's first bytes: those that came with a proxy handshake, and those that wait for a filter's verdict.

use std::{
    collections::VecDeque,
    io::{self, Read},
    pin::Pin,
    task::{Context, Poll, ready},
    time::Duration,
};

use tokio::time::{Sleep, sleep};

use super::{InputFilter, Verdict};

/// A program that sends a part of a head and awaits a reply is delayed this long, once.
const HOLD_TIMEOUT: Duration = Duration::from_secs(3);
/// Twice the longest URL that Chromium sends.
const MAX_HELD_SIZE: usize = 4 << 20;
const READ_SIZE: usize = 8 << 10;

pub(super) struct InitialInput {
    data: VecDeque<u8>,
    filter: Option<InputFilter>,
    /// The filter's answer to the latest chunk.
    verdict: Option<Verdict>,
    hold_timer: Option<Pin<Box<Sleep>>>,
    /// The socket's error, which follows `data`.
    error: Option<io::Error>,
}

impl InitialInput {
    pub fn new(initial_data: Vec<u8>, filter: Option<InputFilter>) -> Self {
        let mut input = Self { data: VecDeque::new(), filter, verdict: None, hold_timer: None, error: None };
        if !initial_data.is_empty() {
            input.append_chunk(&initial_data);
        }
        input
    }

    fn append_chunk(&mut self, chunk: &[u8]) {
        self.data.extend(chunk);
        self.verdict = self.filter.as_mut().and_then(|filter| filter(chunk));
        if self.verdict == Some(Verdict::Allow) {
            (self.filter, self.hold_timer) = (None, None);
        }
    }

    /// Once the first bytes have passed, this only calls `poll_socket`.
    pub fn poll_read(
        &mut self,
        context: &mut Context<'_>,
        buffer: &mut [u8],
        mut poll_socket: impl FnMut(&mut Context<'_>, &mut [u8]) -> Poll<io::Result<usize>>,
    ) -> Poll<io::Result<usize>> {
        while self.filter.is_some()
            && (self.data.is_empty() || (self.verdict == Some(Verdict::Hold) && self.data.len() < MAX_HELD_SIZE))
        {
            let mut chunk = [0; READ_SIZE];
            match poll_socket(context, &mut chunk) {
                Poll::Ready(Ok(size @ 1..)) => self.append_chunk(&chunk[..size]),
                Poll::Ready(end) => (self.filter, self.error) = (None, end.err()),
                Poll::Pending if self.data.is_empty() => return Poll::Pending,
                Poll::Pending => {
                    ready!(self.hold_timer.get_or_insert_with(|| Box::pin(sleep(HOLD_TIMEOUT))).as_mut().poll(context));
                    self.verdict = None;
                }
            }
        }
        if self.verdict == Some(Verdict::Reset) {
            return Poll::Ready(Err(io::ErrorKind::PermissionDenied.into()));
        }
        if self.data.is_empty() {
            return self.error.take().map_or_else(|| poll_socket(context, buffer), |error| Poll::Ready(Err(error)));
        }
        let result = self.data.read(buffer);
        if self.data.is_empty() {
            self.data = VecDeque::new();
        }
        Poll::Ready(result)
    }
}
