//! Unbuffered, blocking standard input and output, where the output can be closed while the process runs.

use std::{
    fs::File,
    io::{self, Read, Write},
};

pub struct StandardStream(File);

impl StandardStream {
    pub fn open_input() -> io::Result<Self> {
        system::duplicate_stream(io::stdin()).map(Self)
    }

    pub fn open_output() -> io::Result<Self> {
        system::duplicate_stream(io::stdout()).map(Self)
    }

    /// Gives EOF to the reader of the process's standard output.
    pub fn close_output(self) -> io::Result<()> {
        system::close_output(self.0)
    }

    /// The parent process may have made the descriptor non-blocking, and shares that flag with this one.
    fn retry_when_ready<T>(
        &mut self,
        is_write: bool,
        mut call: impl FnMut(&mut File) -> io::Result<T>,
    ) -> io::Result<T> {
        loop {
            match call(&mut self.0) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => system::wait_until_ready(&self.0, is_write),
                result => return result,
            }
        }
    }
}

impl Read for StandardStream {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.retry_when_ready(false, |file| file.read(buffer))
    }
}

impl Write for StandardStream {
    fn write(&mut self, buffer: &[u8]) -> io::Result<usize> {
        self.retry_when_ready(true, |file| file.write(buffer))
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[cfg(unix)]
mod system {
    use std::{
        net::Shutdown,
        os::fd::{AsFd, AsRawFd},
    };

    use super::*;

    pub fn duplicate_stream(stream: impl AsFd) -> io::Result<File> {
        Ok(stream.as_fd().try_clone_to_owned()?.into())
    }

    pub fn close_output(output: File) -> io::Result<()> {
        // Input and output may be one socket, which stays open. For anything else this call fails harmlessly.
        let _ = socket2::SockRef::from(&output).shutdown(Shutdown::Write);
        let null_device = File::options().write(true).open("/dev/null")?;
        // SAFETY: both descriptors are open, and `dup2` leaves standard output open.
        if unsafe { libc::dup2(null_device.as_raw_fd(), libc::STDOUT_FILENO) } < 0 {
            return Err(io::Error::last_os_error());
        }
        Ok(())
    }

    pub fn wait_until_ready(file: &File, is_write: bool) {
        let events = if is_write { libc::POLLOUT } else { libc::POLLIN };
        let mut entry = libc::pollfd { fd: file.as_raw_fd(), events, revents: 0 };
        // SAFETY: `entry` is one valid `pollfd`. After an error the caller repeats its call, which reports it.
        unsafe { libc::poll(&raw mut entry, 1, -1) };
    }
}

#[cfg(windows)]
mod system {
    use std::os::windows::io::{AsHandle, AsRawHandle, FromRawHandle, OwnedHandle};

    use super::*;

    pub fn duplicate_stream(stream: impl AsHandle) -> io::Result<File> {
        Ok(stream.as_handle().try_clone_to_owned()?.into())
    }

    pub fn close_output(_duplicate: File) -> io::Result<()> {
        // SAFETY: the handle is open, because it was duplicated, and `weir connect` never uses it again.
        drop(unsafe { OwnedHandle::from_raw_handle(io::stdout().as_raw_handle()) });
        Ok(())
    }

    /// Standard handles always block on Windows.
    pub fn wait_until_ready(_: &File, _: bool) {}
}
