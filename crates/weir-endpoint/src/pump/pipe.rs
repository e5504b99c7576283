//! The buffers between the engine and a library stream. They play the part of a socket's kernel buffers, and share the
//! budget of those.

use std::{
    collections::VecDeque,
    io::{self, Read},
    sync::Arc,
    task::{Context, Poll, Waker},
};

use parking_lot::Mutex;
use weir_proto::budget::{Budget, Reservation};

use crate::StreamError;

/// Each direction may hold this much whatever the budget. An empty one holds no memory.
const MIN_CAPACITY: usize = 4 << 10;
const MAX_CAPACITY: usize = 256 << 10;
/// One direction may take this fraction of what the others leave.
const SHARE_DIVISOR: usize = 8;

/// One end of a pipe. Like a socket, dropping it with unread input is a reset, and otherwise a FIN.
#[derive(Debug)]
pub(crate) struct Pipe {
    directions: Arc<Mutex<[Direction; 2]>>,
    /// The direction that this end reads.
    input_index: usize,
    pub resets_on_drop: bool,
}

#[derive(Debug, Default)]
struct Direction {
    data: VecDeque<u8>,
    /// The bytes that have been read.
    read_offset: u64,
    /// The capacity beyond `MIN_CAPACITY`.
    reservation: Option<Reservation>,
    has_fin: bool,
    /// The writer has been dropped, and whether with a reset.
    writer_end: Option<bool>,
    write_error: Option<StreamError>,
    reader_waker: Option<Waker>,
    writer_waker: Option<Waker>,
}

impl Direction {
    /// Makes room for up to `size` more bytes, and returns for how many.
    fn reserve_space(&mut self, size: usize) -> usize {
        let (length, needed_capacity) = (self.data.len(), self.data.len() + size);
        if needed_capacity > self.data.capacity() {
            let growth = needed_capacity.max(2 * length).clamp(MIN_CAPACITY, MAX_CAPACITY) - MIN_CAPACITY;
            let reserved_size = self.reservation.as_mut().map_or(0, |reservation| {
                let share = (reservation.budget().available() + reservation.size()) / SHARE_DIVISOR;
                let _ = reservation.try_resize(growth.min(share).max(reservation.size()), 0);
                reservation.size()
            });
            self.data.reserve_exact((MIN_CAPACITY + reserved_size).saturating_sub(length));
        }
        size.min(self.data.capacity() - length)
    }
}

fn wake_task(waker: &mut Option<Waker>) {
    waker.take().into_iter().for_each(Waker::wake);
}

impl Pipe {
    pub fn create_pair() -> [Self; 2] {
        let directions = Arc::<Mutex<_>>::default();
        [0, 1].map(|input_index| Self { directions: directions.clone(), input_index, resets_on_drop: false })
    }

    pub fn set_budget(&self, budget: &Budget) {
        for direction in self.directions.lock().iter_mut() {
            direction.reservation = Some(budget.create_reservation());
            wake_task(&mut direction.writer_waker);
        }
    }

    pub fn poll_read(&self, context: &Context<'_>, buffer: &mut [u8]) -> Poll<io::Result<usize>> {
        let input = &mut self.directions.lock()[self.input_index];
        let size = input.data.read(buffer)?;
        if size > 0 {
            input.read_offset += size as u64;
            wake_task(&mut input.writer_waker);
            if input.data.is_empty() {
                input.data = VecDeque::new();
                input.reservation.iter_mut().for_each(|reservation| reservation.shrink_to(0));
            }
        } else if !buffer.is_empty() && !input.has_fin {
            input.reader_waker = Some(context.waker().clone());
            return input.writer_end.map_or(Poll::Pending, |_| Poll::Ready(Err(io::ErrorKind::ConnectionReset.into())));
        }
        Poll::Ready(Ok(size))
    }

    pub fn poll_write(&self, context: &Context<'_>, data: &[u8]) -> Poll<io::Result<usize>> {
        let mut directions = self.directions.lock();
        let is_reader_dropped = directions[self.input_index].writer_end.is_some();
        let output = &mut directions[1 - self.input_index];
        if let Some(error) = &output.write_error {
            return Poll::Ready(Err(error.clone().into()));
        }
        if is_reader_dropped || output.has_fin {
            return Poll::Ready(Err(io::ErrorKind::BrokenPipe.into()));
        }
        let size = output.reserve_space(data.len());
        if size == 0 && !data.is_empty() {
            output.writer_waker = Some(context.waker().clone());
            return Poll::Pending;
        }
        output.data.extend(&data[..size]);
        wake_task(&mut output.reader_waker);
        Poll::Ready(Ok(size))
    }

    pub fn send_fin(&self) {
        let output = &mut self.directions.lock()[1 - self.input_index];
        output.has_fin = true;
        wake_task(&mut output.reader_waker);
    }

    /// Makes the other end's further writes fail, and returns how many of its bytes are unread.
    pub fn close_input(&self) -> usize {
        let input = &mut self.directions.lock()[self.input_index];
        input.has_fin = true;
        input.data.len()
    }

    /// Makes the other end's further writes fail with `error`. It can still read.
    pub fn fail_input(&self, error: StreamError) {
        let input = &mut self.directions.lock()[self.input_index];
        input.write_error = Some(error);
        wake_task(&mut input.writer_waker);
    }

    pub fn count_input_bytes(&self) -> usize {
        self.directions.lock()[self.input_index].data.len()
    }

    pub fn get_peer_read_offset(&self) -> u64 {
        self.directions.lock()[1 - self.input_index].read_offset
    }

    pub fn has_input_fin(&self) -> bool {
        self.directions.lock()[self.input_index].has_fin
    }

    /// Fails if the other end has been dropped with a reset.
    pub fn check_reset(&self) -> io::Result<()> {
        let is_reset = self.directions.lock()[self.input_index].writer_end == Some(true);
        if is_reset { Err(io::ErrorKind::ConnectionReset.into()) } else { Ok(()) }
    }
}

impl Drop for Pipe {
    fn drop(&mut self) {
        let mut directions = self.directions.lock();
        let input = &mut directions[self.input_index];
        let is_reset = !std::mem::take(&mut input.data).is_empty() || self.resets_on_drop;
        input.reservation = None;
        wake_task(&mut input.writer_waker);
        let output = &mut directions[1 - self.input_index];
        (output.has_fin, output.writer_end) = (output.has_fin || !is_reset, Some(is_reset));
        wake_task(&mut output.reader_waker);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn unread_pipes_stay_within_the_budget_and_return_it() {
        let (budget, context) = (Budget::new(1 << 20), Context::from_waker(Waker::noop()));
        let pairs: Vec<_> = (0..100).map(|_| Pipe::create_pair()).collect();
        let mut total_size = 0;
        for [writer, _] in &pairs {
            writer.set_budget(&budget);
            while let Poll::Ready(size) = writer.poll_write(&context, &[0; 10_000]) {
                total_size += size.unwrap();
            }
        }
        assert_eq!(total_size, budget.reserved() + pairs.len() * MIN_CAPACITY);
        for [_, reader] in &pairs {
            while reader.poll_read(&context, &mut [0; 10_000]).is_ready() {}
        }
        assert_eq!(budget.reserved(), 0);
    }
}
