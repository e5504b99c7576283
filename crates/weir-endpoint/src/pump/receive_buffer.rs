//! Bounds the kernel's receive buffers of application sockets.
//!
//! The kernel grows a buffer while its socket is read quickly, up to many megabytes, and fills it when the stream
//! stalls. A fixed size would limit transfers from a distant service, so autotuning stays on while a budget covers it.

use std::io;

use socket2::SockRef;
use weir_proto::budget::{Budget, Reservation};

/// Linux's initial size, which is not counted. A smaller one would drop segments within the window already advertised.
const INITIAL_SIZE: usize = 128 << 10;
/// The kernel grows a buffer only after more than this has been read, so short streams cost no system call.
const CHECK_INTERVAL_BYTES: usize = 32 << 10;
/// One socket may take this fraction of what the others leave.
const SHARE_DIVISOR: usize = 8;

pub(super) struct ReceiveBuffer {
    /// The growth beyond `INITIAL_SIZE`.
    reservation: Reservation,
    unchecked_size: usize,
    is_fixed: bool,
}

impl ReceiveBuffer {
    pub fn new(budget: &Budget) -> Self {
        Self { reservation: budget.create_reservation(), unchecked_size: 0, is_fixed: false }
    }

    /// A read can grow the buffer, so a spent budget must end autotuning beforehand.
    pub fn prepare_read(&mut self, socket: SockRef<'_>) {
        if !self.is_fixed && self.reservation.budget().available() / SHARE_DIVISOR < INITIAL_SIZE {
            self.is_fixed = true;
            let _ = socket.recv_buffer_size().and_then(|size| fix_size(&socket, size));
        }
    }

    pub fn record_read(&mut self, socket: SockRef<'_>, byte_count: usize) {
        self.unchecked_size = self.unchecked_size.saturating_add(byte_count);
        if !self.is_fixed && self.unchecked_size >= CHECK_INTERVAL_BYTES {
            self.count_growth(socket);
        }
    }

    /// A socket that another process has read needs this at once, since a stalled stream never reads it.
    pub fn count_growth(&mut self, socket: SockRef<'_>) {
        self.unchecked_size = 0;
        let Ok(size) = socket.recv_buffer_size() else { return };
        let (growth, spare_size) =
            (size.saturating_sub(INITIAL_SIZE), self.reservation.budget().available() + self.reservation.size());
        if !self.reservation.try_resize(growth.min(spare_size), 0) || growth > spare_size / SHARE_DIVISOR {
            self.is_fixed = true;
            let _ = fix_size(&socket, size);
        }
    }
}

/// Setting a size ends autotuning. Linux doubles the value that it is given.
fn fix_size(socket: &SockRef<'_>, size: usize) -> io::Result<()> {
    socket.set_recv_buffer_size(if cfg!(target_os = "linux") { size / 2 } else { size })
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use std::{
        io::{Read, Write},
        net::{TcpListener, TcpStream},
        thread,
    };

    use super::*;

    /// Reads 64 MiB at full speed. Returns the buffer's accounting, and its size at the start and at the end.
    fn read_download(budget: &Budget) -> (ReceiveBuffer, usize, usize) {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let mut socket = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let (mut service, _) = listener.accept().unwrap();
        let writer = thread::spawn(move || (0..64).for_each(|_| service.write_all(&vec![0; 1 << 20]).unwrap()));
        let get_size = |socket: &TcpStream| SockRef::from(socket).recv_buffer_size().unwrap();
        let (mut buffer, start_size, mut data) = (ReceiveBuffer::new(budget), get_size(&socket), vec![0; 256 << 10]);
        loop {
            buffer.prepare_read(SockRef::from(&socket));
            match socket.read(&mut data).unwrap() {
                0 => break,
                size => buffer.record_read(SockRef::from(&socket), size),
            }
        }
        writer.join().unwrap();
        buffer.record_read(SockRef::from(&socket), CHECK_INTERVAL_BYTES);
        (buffer, start_size, get_size(&socket))
    }

    #[test]
    fn growth_is_counted_until_the_socket_closes() {
        let budget = Budget::new(1 << 40);
        let (buffer, _, end_size) = read_download(&budget);
        assert_eq!((buffer.is_fixed, budget.reserved()), (false, end_size.saturating_sub(INITIAL_SIZE)));
        drop(buffer);
        assert_eq!(budget.reserved(), 0);
    }

    #[test]
    fn a_spent_budget_keeps_a_buffer_from_growing() {
        let (_, start_size, end_size) = read_download(&Budget::new(INITIAL_SIZE));
        assert!(end_size <= start_size, "the buffer grew from {start_size} to {end_size} bytes");
    }
}
