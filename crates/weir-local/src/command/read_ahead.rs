//! Lets a second thread empty a blocking source into memory while its reader is blocked elsewhere.

use std::{
    collections::VecDeque,
    io::{self, Read},
    sync::mpsc,
};

use parking_lot::Mutex;

/// Twice the largest stream window, which leaves as much for the kernel buffer of the service's socket.
const MAX_BUFFERED_SIZE: u64 = 64 << 20;
const CHUNK_SIZE: usize = 64 << 10;

/// The lock is held during each read, so that only one thread reads the source at a time.
#[derive(Default)]
pub struct ReadAhead(Mutex<Option<mpsc::Receiver<io::Result<Vec<u8>>>>>);

impl ReadAhead {
    /// Returns a reader of `source` that also returns, in order, what [`Self::buffer_source`] takes from it.
    pub fn wrap_source(&self, source: impl Read) -> impl Read {
        Reader { read_ahead: self, source, chunk: VecDeque::new() }
    }

    /// Reads `source` until its EOF, an error or `MAX_BUFFERED_SIZE`. Call it at most once.
    pub fn buffer_source(&self, source: impl Read) {
        let (sender, receiver) = mpsc::channel();
        *self.0.lock() = Some(receiver);
        let (mut source, mut buffer) = (source.take(MAX_BUFFERED_SIZE), vec![0; CHUNK_SIZE]);
        loop {
            match source.read(&mut buffer) {
                Ok(0) => return,
                Ok(size) => _ = sender.send(Ok(buffer[..size].to_vec())),
                Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
                Err(error) => return drop(sender.send(Err(error))),
            }
        }
    }
}

struct Reader<'a, R> {
    read_ahead: &'a ReadAhead,
    source: R,
    chunk: VecDeque<u8>,
}

impl<R: Read> Read for Reader<'_, R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if self.chunk.is_empty() {
            let receiver = self.read_ahead.0.lock();
            match receiver.as_ref().and_then(|receiver| receiver.recv().ok()) {
                Some(chunk) => self.chunk = chunk?.into(),
                None => return self.source.read(buffer),
            }
        }
        self.chunk.read(buffer)
    }
}
