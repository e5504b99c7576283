//! `weir connect`: joins standard input and output to a stream.

use std::{
    io::{self, IsTerminal, Read, Write},
    net::{Shutdown, TcpStream},
    pin::pin,
    sync::{Arc, Mutex, MutexGuard},
};

use futures_util::FutureExt;
use tokio::sync::oneshot;
use weir_directory::Destination;
use weir_transport::platform;

use super::{
    CommandError,
    stdio::{OutputSocket, StandardStream},
};
use crate::{
    control::{ControlClient, ControlError, OpenTunnel},
    socket::CopyError,
};

const BUFFER_SIZE: usize = 256 * 1024;
/// A TCP peer that writes less than this to a reset stream is never blocked, so it may read the output at any pace.
const MAX_DISCARD_SIZE: u64 = 1 << 20;

/// The connection to the client, which both threads use.
struct TunnelSocket {
    socket: TcpStream,
    /// A write has taken the error of a reset that no FIN preceded. Each write holds the lock.
    is_reset: Mutex<bool>,
}

impl TunnelSocket {
    fn lock_reset_flag(&self) -> MutexGuard<'_, bool> {
        self.is_reset.lock().expect("no code panics while it holds the flag")
    }
}

impl Read for &TunnelSocket {
    /// Once a write has taken the socket's error, a read returns EOF, which must not pass for the service's.
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        match (&self.socket).read(buffer)? {
            // No write blocks on a connection that has ended.
            0 if self.socket.peer_addr().is_err() && *self.lock_reset_flag() => {
                Err(io::ErrorKind::ConnectionReset.into())
            }
            size => Ok(size),
        }
    }
}

impl Write for &TunnelSocket {
    fn write(&mut self, data: &[u8]) -> io::Result<usize> {
        let mut is_reset = self.lock_reset_flag();
        (&self.socket).write(data).inspect_err(|error| *is_reset |= error.kind() == io::ErrorKind::ConnectionReset)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Succeeds only if both applications have all data. Each direction has a blocking thread. `hangup` cuts the stream.
pub async fn copy_standard_streams(
    control: &ControlClient,
    service: &Destination,
    hangup: impl Future<Output = ()>,
) -> Result<(), CommandError> {
    let input = StandardStream::open_input().map_err(CommandError::Input)?;
    let output = StandardStream::open_output().map_err(CommandError::Output)?;
    let (output_socket, mut hangup) = (OutputSocket::reset_on_close(&output), pin!(hangup));
    let OpenTunnel { socket, initial_data, report } = tokio::select! {
        tunnel = control.open_tunnel(service) => tunnel?,
        () = &mut hangup => return Err(CommandError::Hangup(None)),
    };
    // The socket must outlive both threads: closing it is a reset, which discards the unsent end of the upload.
    let socket = Arc::new(TunnelSocket { socket, is_reset: Mutex::new(false) });
    let (upload_socket, download_socket) = (socket.clone(), socket.clone());
    let discard_size = if output_socket.is_some() { MAX_DISCARD_SIZE } else { 0 };
    let upload = spawn_thread(move || upload_input(input, &upload_socket, discard_size));
    let download = spawn_thread(move || download_output(&initial_data, &download_socket, output));
    let report = report.receive_report().map(Result::ok).shared();
    let (upload_sender, upload_result) = oneshot::channel();
    // The stream of a service that has closed completes even if the input is still open.
    let confirm_upload = async {
        let confirmed_offset = report.clone().await.and_then(|report| report.confirmed_offset);
        io::stdin().is_terminal() || confirmed_offset.is_none() || upload_result.await == Ok(confirmed_offset)
    };
    let finish = async {
        // The far end counts what reached this socket as confirmed, so all of it is written before a break is reported.
        let is_download_complete = download.await.expect("the download thread does not panic")?;
        let is_complete =
            is_download_complete && report.clone().await.is_some_and(|report| report.is_ok()) && confirm_upload.await;
        if let Some(output_socket) = output_socket.as_ref().filter(|_| !is_complete) {
            output_socket.wait_for_delivery().await;
        }
        Ok(is_complete)
    };
    let watch_upload = async {
        let input_size = upload.await.expect("the upload thread does not panic")?;
        let _ = upload_sender.send(input_size);
        match (input_size, &output_socket) {
            // Only the exit resets a TCP peer that is blocked in a write, and that therefore does not read.
            (None, Some(output_socket)) => output_socket.wait_for_stall().await,
            _ => std::future::pending().await,
        }
        Ok(false)
    };
    let result: Result<bool, CommandError> = tokio::select! {
        result = finish => result,
        result = watch_upload => result,
        () = hangup => {
            platform::disconnect_socket((&socket.socket).into()).or(Err(CommandError::Hangup(None)))?;
            return Err(CommandError::Hangup(report.clone().await.filter(|report| !report.is_ok()).map(|report| report.message)));
        }
    };
    if result? {
        output_socket.into_iter().for_each(OutputSocket::allow_clean_close);
        return Ok(());
    }
    Err(match report.await {
        Some(report) if report.is_ok() => CommandError::InputUndelivered(service.clone()),
        Some(report) => ControlError::Failed(report).into(),
        None => CommandError::ClientStopped(service.clone()),
    })
}

/// The runtime would wait for its own blocking threads at exit, and a read of standard input may never return.
fn spawn_thread<T: Send + 'static>(run: impl FnOnce() -> T + Send + 'static) -> oneshot::Receiver<T> {
    let (sender, receiver) = oneshot::channel();
    std::thread::spawn(move || sender.send(run()));
    receiver
}

/// Returns the size of the input if it reached EOF. An error of the socket is left to the stream's report, and up to
/// `discard_size` more bytes are then read.
fn upload_input(
    mut input: StandardStream,
    tunnel: &TunnelSocket,
    discard_size: u64,
) -> Result<Option<u64>, CommandError> {
    match copy_bytes(&mut input, tunnel) {
        Ok(()) => drop(tunnel.socket.shutdown(Shutdown::Write)),
        Err(CopyError::Read(error)) => return Err(CommandError::Input(error)),
        Err(CopyError::Write(_))
            if io::copy(&mut (&mut input).take(discard_size), &mut io::sink()).ok() != Some(discard_size) => {}
        // The input's writer may read no output until its write returns.
        Err(CopyError::Write(_)) => return input.close_input().map(|()| None).map_err(CommandError::Input),
    }
    Ok(Some(input.byte_count))
}

/// Returns whether the socket reached EOF.
fn download_output(
    initial_data: &[u8],
    tunnel: &TunnelSocket,
    mut output: StandardStream,
) -> Result<bool, CommandError> {
    match copy_bytes(initial_data.chain(tunnel), &mut output) {
        Ok(()) => {
            output.close_output().map_err(CommandError::Output)?;
            // A person at a terminal should not have to type EOF to a service that has finished.
            if io::stdin().is_terminal() {
                let _ = tunnel.socket.shutdown(Shutdown::Write);
            }
            Ok(true)
        }
        Err(CopyError::Read(_)) => Ok(false),
        Err(CopyError::Write(error)) => Err(CommandError::Output(error)),
    }
}

fn copy_bytes(mut reader: impl Read, mut writer: impl Write) -> Result<(), CopyError> {
    let mut buffer = vec![0; BUFFER_SIZE];
    loop {
        match reader.read(&mut buffer) {
            Ok(0) => return Ok(()),
            Ok(size) => writer.write_all(&buffer[..size]).map_err(CopyError::Write)?,
            Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
            Err(error) => return Err(CopyError::Read(error)),
        }
    }
}
