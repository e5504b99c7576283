//! `weir connect`: joins standard input and output to a stream.

use std::{
    io::{self, IsTerminal, Read, Write},
    net::{Shutdown, TcpStream},
    sync::Arc,
};

use tokio::sync::oneshot;
use weir_directory::Destination;

use super::{CommandError, stdio::StandardStream};
use crate::{
    control::{ControlClient, ControlError, OpenTunnel},
    socket::CopyError,
};

const BUFFER_SIZE: usize = 256 * 1024;

/// Succeeds only if both applications have all data. Each direction has a blocking thread.
pub async fn copy_standard_streams(control: &ControlClient, service: &Destination) -> Result<(), CommandError> {
    let input = StandardStream::open_input().map_err(CommandError::Input)?;
    let output = StandardStream::open_output().map_err(CommandError::Output)?;
    let OpenTunnel { socket, initial_data, report } = control.open_tunnel(service).await?;
    // The socket must outlive both threads: closing it is a reset, which discards the unsent end of the upload.
    let socket = Arc::new(socket);
    let (upload_socket, download_socket) = (socket.clone(), socket.clone());
    let upload = spawn_thread(move || upload_input(input, &upload_socket));
    let download = spawn_thread(move || download_output(&initial_data, &download_socket, output));
    let finish = async {
        // The far end counts what reached this socket as confirmed, so all of it is written before a break is reported.
        let is_download_complete = download.await.expect("the download thread does not panic")?;
        let report = report.receive_report().await.map_err(|_| CommandError::ClientStopped(service.clone()))?;
        match (report.is_ok(), is_download_complete) {
            (true, true) => Ok(()),
            (true, false) => Err(CommandError::ClientStopped(service.clone())),
            (false, _) => Err(ControlError::Failed(report).into()),
        }
    };
    tokio::select! {
        result = finish => result,
        Ok(Err(error)) = upload => Err(error),
    }
}

/// The runtime would wait for its own blocking threads at exit, and a read of standard input may never return.
fn spawn_thread<T: Send + 'static>(run: impl FnOnce() -> T + Send + 'static) -> oneshot::Receiver<T> {
    let (sender, receiver) = oneshot::channel();
    std::thread::spawn(move || sender.send(run()));
    receiver
}

/// An error of the socket is left to the stream's report.
fn upload_input(input: StandardStream, socket: &TcpStream) -> Result<(), CommandError> {
    match copy_bytes(input, socket) {
        Ok(()) => drop(socket.shutdown(Shutdown::Write)),
        Err(CopyError::Read(error)) => return Err(CommandError::Input(error)),
        Err(CopyError::Write(_)) => {}
    }
    Ok(())
}

/// Returns whether the socket reached EOF. That alone proves nothing, because a write may have taken its error.
fn download_output(initial_data: &[u8], socket: &TcpStream, mut output: StandardStream) -> Result<bool, CommandError> {
    match copy_bytes(initial_data.chain(socket), &mut output) {
        Ok(()) => {
            output.close_output().map_err(CommandError::Output)?;
            // A person at a terminal should not have to type EOF to a service that has finished.
            if io::stdin().is_terminal() {
                let _ = socket.shutdown(Shutdown::Write);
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
