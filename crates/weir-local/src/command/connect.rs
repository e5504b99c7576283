//! `weir connect`: joins standard input and output to a stream.

use std::{
    cell::Cell,
    io::{self, IsTerminal, Read, Write},
    net::Shutdown,
    pin::pin,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use futures_util::FutureExt;
use tokio::{sync::oneshot, time::timeout};
use weir_directory::Destination;
use weir_transport::platform;

use super::{
    CommandError,
    breaks::BreakPrinter,
    read_ahead::ReadAhead,
    stdio::{OutputSocket, ResetFlag, StandardStream, wait_for_error, wait_for_lost_reader},
};
use crate::{
    control::{ControlClient, ControlError, Diagnosis, OpenTunnel},
    socket::CopyError,
};

const BUFFER_SIZE: usize = 256 * 1024;
/// A TCP peer that writes less than this to a reset stream is never blocked, so it may read the output at any pace.
const MAX_DISCARD_SIZE: u64 = 1 << 20;
/// How long an embedded client still delivers input after a write to a pipe or a file has failed.
const CLOSED_OUTPUT_TIMEOUT: Duration = Duration::from_secs(2);
/// The client notices a reset within 2 s. Its report then waits until the service has read the input.
const HANGUP_REPORT_TIMEOUT: Duration = Duration::from_secs(3);

/// The connection to the client, which both threads use.
struct TunnelSocket {
    socket: OutputSocket,
    reset_flag: ResetFlag,
}

impl Read for &TunnelSocket {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        match (&self.socket.0).read(buffer)? {
            0 => self.reset_flag.check_eof(&self.socket.0).map(|()| 0),
            size => Ok(size),
        }
    }
}

impl Write for &TunnelSocket {
    fn write(&mut self, data: &[u8]) -> io::Result<usize> {
        self.reset_flag.guard_write(|| match (&self.socket.0).write(data)? {
            // After the peer's FIN, Wine 10 returns this instead of blocking.
            0 if cfg!(windows) && !data.is_empty() => {
                std::thread::sleep(Duration::from_millis(1));
                Err(io::ErrorKind::Interrupted.into())
            }
            size => Ok(size),
        })
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Succeeds only if the stream is complete and its offsets equal the sizes of the input and the output. Each direction
/// has a blocking thread. `hangup` cuts the stream. `is_embedded` if the client ends with this process.
pub async fn copy_standard_streams(
    control: &ControlClient,
    service: &Destination,
    is_embedded: bool,
    hangup: impl Future<Output = ()>,
) -> Result<(), CommandError> {
    let output = StandardStream::open_output().map_err(CommandError::Output)?;
    let input = StandardStream::open_input(&output).map_err(CommandError::Input)?;
    let (output_socket, mut hangup) = (OutputSocket::reset_on_close(&output), pin!(hangup));
    let OpenTunnel { socket, initial_data, report, report_id } = tokio::select! {
        tunnel = control.open_tunnel(service) => tunnel?,
        () = &mut hangup => return Err(CommandError::Hangup(format_offset("hangup", 0))),
    };
    // The socket must outlive both threads: closing it is a reset, which discards the unsent end of the upload.
    let socket = Arc::new(TunnelSocket { socket: OutputSocket(socket.into()), reset_flag: ResetFlag::default() });
    let (upload_socket, download_socket) = (socket.clone(), socket.clone());
    let (is_duplex, exclusive_socket) = (input.is_duplex, output.duplicate_exclusive_socket());
    let discard_size = if output_socket.is_some() { MAX_DISCARD_SIZE } else { 0 };
    let (input_count, output_count) = (input.byte_count.clone(), output.byte_count.clone());
    let (upload_guard, upload_end) = oneshot::channel::<()>();
    let upload = spawn_thread(move || {
        let _guard = upload_guard;
        upload_input(input, &upload_socket, discard_size)
    });
    let read_ahead = Arc::new(ReadAhead::default());
    let download = spawn_thread({
        let read_ahead = read_ahead.clone();
        move || download_output(initial_data.chain(read_ahead.wrap_source(&*download_socket)), &download_socket, output)
    });
    let last_offset = Cell::new(0);
    let mut read_ahead = Some((read_ahead, socket.clone()));
    let mut break_printer = BreakPrinter::start(is_embedded);
    let report = report.receive_report(|progress| {
        last_offset.set(progress.confirmed_offset);
        if let Some((printer, event)) = break_printer.as_mut().zip(progress.last_break) {
            printer.print_event(event);
        }
        // The client would take a slow output for a reader that has stopped, and discard the remaining data.
        if let Some((read_ahead, socket)) = read_ahead.take_if(|_| progress.is_resetting) {
            std::thread::spawn(move || read_ahead.buffer_source(&*socket));
        }
    });
    let report = report.map(Result::ok).shared();
    let (upload_sender, upload_result) = oneshot::channel();
    let compare_sizes = |report: &Diagnosis| {
        let (input_size, output_size) = (input_count.load(Relaxed), output_count.load(Relaxed));
        let Some((confirmed_offset, received_offset)) = report.confirmed_offset.zip(report.received_offset) else {
            return Err(CommandError::OffsetsUnknown(service.clone()));
        };
        if output_size != received_offset {
            Err(CommandError::OutputIncomplete { service: service.clone(), output_size, received_offset })
        } else if input_size != confirmed_offset {
            Err(CommandError::InputUndelivered { service: service.clone(), input_size, confirmed_offset })
        } else {
            Ok(())
        }
    };
    // The stream of a service that has closed completes even if the input is still open.
    let wait_for_input_end = async { io::stdin().is_terminal() || matches!(upload_result.await, Ok(Some(_))) };
    let finish = async {
        // The far end counts what reached this socket as confirmed, so all of it is written before a break is reported.
        let is_download_complete = download.await.expect("the download thread does not panic")?;
        let is_complete = is_download_complete
            && report.clone().await.is_some_and(|report| report.is_ok())
            && wait_for_input_end.await
            && report.clone().await.is_some_and(|report| compare_sizes(&report).is_ok());
        if let Some(output_socket) = output_socket.as_ref().filter(|_| !is_complete) {
            output_socket.wait_for_delivery().await;
        }
        Ok(is_complete)
    };
    let watch_upload = async {
        let input_size = upload.await.expect("the upload thread does not panic")?;
        let _ = upload_sender.send(input_size);
        match (input_size, &output_socket, &exclusive_socket) {
            // Only the exit resets a TCP peer that is blocked in a write, and that therefore does not read.
            (None, Some(output_socket), _) => output_socket.wait_for_stall().await,
            (Some(size), _, socket) => {
                // A silent service causes no write that could fail.
                let lost_reader = wait_for_lost_reader(size, || last_offset.get() == size);
                return Err(CommandError::Output(match socket {
                    Some(socket) => {
                        tokio::select! { error = wait_for_error(socket) => error, error = lost_reader => error }
                    }
                    None => lost_reader.await,
                }));
            }
            _ => std::future::pending().await,
        }
        Ok(false)
    };
    let transfer = async {
        let result: Result<bool, CommandError> = tokio::select! {
            result = finish => result,
            result = watch_upload => result,
            never = report.clone().then(|_| std::future::pending()) => never,
        };
        // What a socket's peer wrote before its reset is still delivered.
        let is_output_closed = matches!(result, Err(CommandError::Output(_))) && output_socket.is_none() && !is_duplex;
        if result.is_err() && !is_output_closed {
            let deliver_input = async {
                if is_duplex {
                    let _ = upload_end.await;
                }
                socket.socket.wait_for_delivery().await;
            };
            // The connector then ends the stream if the service has stopped reading, which is not visible from here.
            let announce_reset = async {
                match control.announce_reset(report_id.as_ref()).await {
                    Ok(()) => std::future::pending().await,
                    Err(_) => socket.socket.wait_for_stall().await,
                }
            };
            tokio::select! { () = deliver_input => {}, () = announce_reset => {}, _ = report.clone() => {} }
        }
        // The exit would discard the input that an embedded client has accepted and not yet delivered.
        if result.is_ok() || !is_embedded || platform::disconnect_socket((&socket.socket.0).into()).is_err() {
            return result;
        }
        match result {
            // No peer has reset the input, and the rest of a pipeline waits for the exit.
            Err(CommandError::Output(error)) if is_output_closed => {
                Err(match timeout(CLOSED_OUTPUT_TIMEOUT, report.clone()).await {
                    Ok(_) => CommandError::Output(error),
                    Err(_) => CommandError::InputDiscarded(error, format_offset("client_stopped", last_offset.get())),
                })
            }
            result => report.clone().map(|_| result).await,
        }
    };
    let is_complete = tokio::select! {
        result = transfer => result.map_err(|error| match error {
            CommandError::Output(error) => {
                let final_offset = report.peek().and_then(|report| report.as_ref()?.confirmed_offset);
                CommandError::OutputClosed(error, format_offset("application_reset", final_offset.unwrap_or(last_offset.get())))
            }
            error => error,
        })?,
        () = hangup => {
            let is_reset = platform::disconnect_socket((&socket.socket.0).into()).is_ok();
            let report = if is_reset { timeout(HANGUP_REPORT_TIMEOUT, report.clone()).await.ok().flatten() } else { None };
            let message = report.filter(|report| !report.is_ok()).map(|report| report.message);
            return Err(CommandError::Hangup(message.unwrap_or_else(|| format_offset("hangup", last_offset.get()))));
        }
    };
    if is_complete {
        output_socket.into_iter().for_each(OutputSocket::allow_clean_close);
        return Ok(());
    }
    // The shutdown of an embedded client delays the exit.
    output_socket.iter().for_each(|socket| _ = platform::disconnect_socket((&socket.0).into()));
    Err(match report.await {
        Some(report) if report.is_ok() => {
            compare_sizes(&report).err().unwrap_or(CommandError::TunnelFailed(service.clone()))
        }
        Some(report) => ControlError::Failed(report).into(),
        None => CommandError::ClientStopped(service.clone(), format_offset("client_stopped", last_offset.get())),
    })
}

fn format_offset(reason: &str, confirmed_offset: u64) -> String {
    format!("[reason={reason} confirmed_offset={confirmed_offset}]")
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
        Ok(()) => drop(tunnel.socket.0.shutdown(Shutdown::Write)),
        Err(CopyError::Read(error)) => return Err(CommandError::Input(error)),
        Err(CopyError::Write(_))
            if io::copy(&mut (&mut input).take(discard_size), &mut io::sink()).ok() != Some(discard_size) => {}
        // The input's writer may read no output until its write returns.
        Err(CopyError::Write(_)) => return input.close_input().map(|()| None).map_err(CommandError::Input),
    }
    Ok(Some(input.byte_count.load(Relaxed)))
}

/// Returns whether the socket reached EOF.
fn download_output(source: impl Read, tunnel: &TunnelSocket, mut output: StandardStream) -> Result<bool, CommandError> {
    match copy_bytes(source, &mut output) {
        Ok(()) => {
            output.close_output().map_err(CommandError::Output)?;
            // A person at a terminal should not have to type EOF to a service that has finished.
            if io::stdin().is_terminal() {
                let _ = tunnel.socket.0.shutdown(Shutdown::Write);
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
