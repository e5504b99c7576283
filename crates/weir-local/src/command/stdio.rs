//! Unbuffered, blocking standard input and output, where the output can be closed while the process runs.

use std::{
    fs::File,
    io::{self, Read, Write},
    net::Shutdown,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use parking_lot::Mutex;
use socket2::Socket;
use tokio::time::sleep;
use weir_proto::endpoint::get_reader_timeout;
use weir_transport::{local_socket, platform};

/// A pipe is enlarged only for bulk data, because its size counts against a limit for all pipes of the user.
const BULK_THRESHOLD: u64 = 16 << 20;
const DELIVERY_POLL_INTERVAL: Duration = Duration::from_millis(20);
const ERROR_POLL_INTERVAL: Duration = Duration::from_secs(1);

/// Call it before `weir connect` can fail. If standard output is a socket, as under inetd, a failure then resets it, and
/// writes no message into its data.
pub fn protect_output_socket() -> io::Result<()> {
    let output = StandardStream::open_output()?;
    // A journal's socket does not carry only the stream, and keeps the messages.
    if OutputSocket::reset_on_close(&output).is_some() || output.is_duplex {
        system::separate_error_stream(&output.file)?;
    }
    Ok(())
}

fn is_tcp_socket(socket: &Socket) -> bool {
    socket.local_addr().is_ok_and(|address| address.as_socket().is_some())
}

/// A TCP connection that has ended has no peer address, but a Unix socket keeps it.
fn has_ended(socket: &Socket) -> bool {
    socket.peer_addr().is_err() || is_closed_unix_socket(socket)
}

#[cfg(target_os = "linux")]
fn is_closed_unix_socket(socket: &Socket) -> bool {
    socket.local_addr().is_ok_and(|address| address.is_unix()) && system::poll_events(socket, 0, 0) & libc::POLLHUP != 0
}

#[cfg(not(target_os = "linux"))]
fn is_closed_unix_socket(_: &Socket) -> bool {
    false
}

/// Takes the error of `socket`, so no thread may still read it.
pub async fn wait_for_error(socket: &Socket) -> io::Error {
    loop {
        sleep(ERROR_POLL_INTERVAL).await;
        if has_ended(socket)
            && let Ok(Some(error)) = socket.take_error()
        {
            return error;
        }
    }
}

/// Returns once standard output has had no reader for as long as the service may need to read `input_size` bytes. Only
/// the time during which the input `is_confirmed` counts. It never returns after this process has closed the output.
pub async fn wait_for_lost_reader(input_size: u64, is_confirmed: impl Fn() -> bool) -> io::Error {
    let mut closed_duration = Duration::ZERO;
    while closed_duration <= get_reader_timeout(input_size) {
        sleep(ERROR_POLL_INTERVAL).await;
        let is_closed = is_confirmed() && system::has_output_lost_its_reader();
        closed_duration = if is_closed { closed_duration + ERROR_POLL_INTERVAL } else { Duration::ZERO };
    }
    io::ErrorKind::BrokenPipe.into()
}

/// The kernel reports a reset once. If one thread's write takes it, another's read returns EOF.
#[derive(Default)]
pub struct ResetFlag(Mutex<bool>);

impl ResetFlag {
    /// Records if `write` takes the error of a reset that no FIN preceded.
    pub fn guard_write(&self, write: impl FnOnce() -> io::Result<usize>) -> io::Result<usize> {
        let mut is_reset = self.0.lock();
        write().inspect_err(|error| {
            *is_reset |= !matches!(error.kind(), io::ErrorKind::BrokenPipe | io::ErrorKind::Interrupted);
        })
    }

    /// Fails if the EOF that `socket` has returned is not its peer's.
    pub fn check_eof(&self, socket: &Socket) -> io::Result<()> {
        // No write blocks on a connection that has ended.
        if has_ended(socket) && *self.0.lock() { Err(io::ErrorKind::ConnectionReset.into()) } else { Ok(()) }
    }
}

/// A TCP socket that the command writes to: standard output under inetd or socket activation, or the one to the client.
pub struct OutputSocket(pub Socket);

impl OutputSocket {
    /// Makes the exit a reset, even if this process is killed. Returns `None` if `output` is no TCP socket.
    pub fn reset_on_close(output: &StandardStream) -> Option<Self> {
        let socket = system::duplicate_socket(&output.file).filter(is_tcp_socket)?;
        socket.set_linger(Some(Duration::ZERO)).ok().map(|()| Self(socket))
    }

    pub fn allow_clean_close(self) {
        // macOS refuses once both directions are shut down, and `close_output` has cleared the option there.
        let _ = self.0.set_linger(None);
    }

    /// A connection that the peer has reset has no peer address.
    fn count_undelivered(&self) -> usize {
        self.0.peer_addr().and_then(|_| platform::get_unacknowledged_bytes(&self.0)).unwrap_or(0)
    }

    /// Waits until a reset would discard nothing.
    pub async fn wait_for_delivery(&self) {
        while self.count_undelivered() > 0 {
            sleep(DELIVERY_POLL_INTERVAL).await;
        }
    }

    /// Waits until the peer has stopped taking data.
    pub async fn wait_for_stall(&self) {
        let find_read_offset = || local_socket::find_peer_read_offset((&self.0).into());
        let wait_for_progress = async || {
            let progress = (self.count_undelivered(), find_read_offset());
            while (self.count_undelivered(), find_read_offset()) == progress {
                sleep(DELIVERY_POLL_INTERVAL).await;
            }
        };
        // A peer whose reads are not visible gets the longest timeout.
        let get_timeout = || get_reader_timeout(find_read_offset().unwrap_or(u64::MAX));
        while tokio::time::timeout(get_timeout(), wait_for_progress()).await.is_ok() {}
    }
}

pub struct StandardStream {
    file: File,
    /// Readable while a thread is blocked on the stream.
    pub byte_count: Arc<AtomicU64>,
    /// Input and output share it if they are one socket.
    reset_flag: Arc<ResetFlag>,
    /// Input and output are one socket.
    pub is_duplex: bool,
}

impl StandardStream {
    pub fn open_input(output: &Self) -> io::Result<Self> {
        let (file, is_duplex) = (system::duplicate_stream(io::stdin())?, output.is_duplex);
        // Standard input may be a TCP socket. For anything else the call fails.
        #[cfg(unix)]
        let _ = socket2::SockRef::from(&file).set_out_of_band_inline(true);
        let reset_flag = if is_duplex { output.reset_flag.clone() } else { Arc::default() };
        Ok(Self { file, byte_count: Arc::default(), reset_flag, is_duplex })
    }

    pub fn open_output() -> io::Result<Self> {
        let file = system::duplicate_stream(io::stdout())?;
        let is_duplex = system::is_same_socket(&file, &system::duplicate_stream(io::stdin())?)?;
        Ok(Self { file, byte_count: Arc::default(), reset_flag: Arc::default(), is_duplex })
    }

    /// Gives EOF to the reader of the process's standard output.
    pub fn close_output(self) -> io::Result<()> {
        if let Some(socket) = system::duplicate_socket(&self.file).filter(|_| cfg!(target_vendor = "apple")) {
            let _ = socket.set_linger(None);
        }
        self.shut_down_socket(Shutdown::Write);
        system::close_output()
    }

    /// Makes further writes to the process's standard input fail, unless it is a TCP socket.
    pub fn close_input(self) -> io::Result<()> {
        self.shut_down_socket(Shutdown::Read);
        system::close_input()
    }

    /// Any other socket, such as a journal's, is treated like a pipe, because other processes may still use it.
    pub fn duplicate_exclusive_socket(&self) -> Option<Socket> {
        system::duplicate_socket(&self.file).filter(|socket| self.is_duplex || is_tcp_socket(socket))
    }

    fn shut_down_socket(&self, direction: Shutdown) {
        self.duplicate_exclusive_socket().into_iter().for_each(|socket| _ = socket.shutdown(direction));
    }

    fn transfer_bytes(
        &mut self,
        is_write: bool,
        mut call: impl FnMut(&File) -> io::Result<usize>,
    ) -> io::Result<usize> {
        let size = loop {
            match call(&self.file) {
                // The parent process may have made the descriptor non-blocking, and shares that flag with this one.
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {
                    system::wait_until_ready(&self.file, is_write)
                }
                result => break result?,
            }
        };
        let offset = self.byte_count.fetch_add(size as u64, Relaxed);
        if (offset..offset + size as u64).contains(&BULK_THRESHOLD) {
            enlarge_pipe(&self.file);
        }
        Ok(size)
    }
}

/// The default 64 KiB halves the throughput; see `journal/local-interfaces.md`.
#[cfg(target_os = "linux")]
fn enlarge_pipe(file: &File) {
    const PIPE_SIZE: libc::c_int = 1 << 20;
    // SAFETY: the call takes an integer. It fails harmlessly if `file` is not a pipe or the limit is reached.
    unsafe { libc::fcntl(std::os::fd::AsRawFd::as_raw_fd(file), libc::F_SETPIPE_SZ, PIPE_SIZE) };
}

#[cfg(not(target_os = "linux"))]
fn enlarge_pipe(_: &File) {}

impl Read for StandardStream {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let size = self.transfer_bytes(false, |mut file| file.read(buffer))?;
        if size == 0
            && let Some(socket) = system::duplicate_socket(&self.file)
        {
            self.reset_flag.check_eof(&socket)?;
        }
        Ok(size)
    }
}

impl Write for StandardStream {
    fn write(&mut self, buffer: &[u8]) -> io::Result<usize> {
        self.reset_flag.clone().guard_write(|| {
            let size = self.transfer_bytes(true, |mut file| file.write(buffer))?;
            // A Unix socket's write that a reset interrupts takes the error, and returns only its count.
            let is_reset = size < buffer.len()
                && system::duplicate_socket(&self.file).is_some_and(|it| is_closed_unix_socket(&it));
            if is_reset { Err(io::ErrorKind::ConnectionReset.into()) } else { Ok(size) }
        })
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[cfg(unix)]
mod system {
    use std::os::{
        fd::{AsFd, AsRawFd},
        unix::fs::{FileTypeExt, MetadataExt},
    };

    use super::*;

    pub fn duplicate_stream(stream: impl AsFd) -> io::Result<File> {
        Ok(stream.as_fd().try_clone_to_owned()?.into())
    }

    pub fn duplicate_socket(file: &File) -> Option<Socket> {
        socket2::SockRef::from(file).try_clone().ok()
    }

    pub fn is_same_socket(first: &File, second: &File) -> io::Result<bool> {
        let (first, second) = (first.metadata()?, second.metadata()?);
        Ok(first.file_type().is_socket() && (first.dev(), first.ino()) == (second.dev(), second.ino()))
    }

    pub fn close_output() -> io::Result<()> {
        redirect_to_null(libc::STDOUT_FILENO)
    }

    pub fn close_input() -> io::Result<()> {
        redirect_to_null(libc::STDIN_FILENO)
    }

    pub fn has_output_lost_its_reader() -> bool {
        poll_events(&io::stdout(), libc::POLLOUT, 0) & (libc::POLLERR | libc::POLLHUP) != 0
    }

    /// Discards standard error if it is the socket `output`.
    pub fn separate_error_stream(output: &File) -> io::Result<()> {
        if is_same_socket(output, &duplicate_stream(io::stderr())?)? {
            redirect_to_null(libc::STDERR_FILENO)?;
        }
        Ok(())
    }

    fn redirect_to_null(descriptor: libc::c_int) -> io::Result<()> {
        let null_device = File::options().read(true).write(true).open("/dev/null")?;
        // SAFETY: both descriptors are open, and `dup2` leaves `descriptor` open.
        if unsafe { libc::dup2(null_device.as_raw_fd(), descriptor) } < 0 {
            return Err(io::Error::last_os_error());
        }
        Ok(())
    }

    pub fn wait_until_ready(file: &File, is_write: bool) {
        // After an error the caller repeats its call, which reports it.
        poll_events(file, if is_write { libc::POLLOUT } else { libc::POLLIN }, -1);
    }

    pub fn poll_events(file: &impl AsRawFd, events: libc::c_short, timeout_ms: libc::c_int) -> libc::c_short {
        let mut entry = libc::pollfd { fd: file.as_raw_fd(), events, revents: 0 };
        // SAFETY: `entry` is one valid `pollfd`.
        unsafe { libc::poll(&raw mut entry, 1, timeout_ms) };
        entry.revents
    }
}

#[cfg(windows)]
mod system {
    use std::os::windows::io::{AsHandle, AsRawHandle, FromRawHandle, OwnedHandle};

    use super::*;

    pub fn duplicate_stream(stream: impl AsHandle) -> io::Result<File> {
        Ok(stream.as_handle().try_clone_to_owned()?.into())
    }

    pub fn is_same_socket(_: &File, _: &File) -> io::Result<bool> {
        Ok(false)
    }

    pub fn close_output() -> io::Result<()> {
        // SAFETY: the handle is open, because it was duplicated, and `weir connect` never uses it again.
        drop(unsafe { OwnedHandle::from_raw_handle(io::stdout().as_raw_handle()) });
        Ok(())
    }

    pub fn close_input() -> io::Result<()> {
        // SAFETY: the handle is open, because it was duplicated, and `weir connect` never reads it again.
        drop(unsafe { OwnedHandle::from_raw_handle(io::stdin().as_raw_handle()) });
        Ok(())
    }

    pub fn duplicate_socket(_: &File) -> Option<Socket> {
        None
    }

    pub fn separate_error_stream(_: &File) -> io::Result<()> {
        Ok(())
    }

    /// Only a write shows it on Windows.
    pub fn has_output_lost_its_reader() -> bool {
        false
    }

    /// Standard handles always block on Windows.
    pub fn wait_until_ready(_: &File, _: bool) {}
}
