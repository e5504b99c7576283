//! Streams through `weir connect`, one process each.

use std::io::{self, ErrorKind, IoSlice};
use std::path::Path;
use std::pin::Pin;
use std::process::Stdio;
use std::task::{Context, Poll};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::process::{Child, ChildStdin, ChildStdout, Command};

use super::{ServiceAddress, Transport};

/// `weir connect` reports a break by its exit status, which this does not wait for: the break shows as `truncated`.
struct StdioStream {
    child: Child,
    input: Option<ChildStdin>,
    output: ChildStdout,
}

/// Returns once the process has started.
pub(super) fn spawn_stream(
    executable: &Path,
    config: &Path,
    service: &ServiceAddress,
) -> io::Result<Box<dyn Transport>> {
    let mut command = Command::new(executable);
    command.args(["connect", &service.name, "--config"]).arg(config);
    let mut child = command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::null()).spawn()?;
    let (input, output) = (child.stdin.take(), child.stdout.take().expect("standard output is a pipe"));
    Ok(Box::new(StdioStream { child, input, output }))
}

impl StdioStream {
    fn get_input(&mut self) -> io::Result<Pin<&mut ChildStdin>> {
        self.input.as_mut().map(Pin::new).ok_or(ErrorKind::BrokenPipe.into())
    }
}

impl Transport for StdioStream {
    fn reset_on_drop(&mut self) {
        // It fails only if the process has already ended.
        _ = self.child.start_kill();
    }
}

impl AsyncRead for StdioStream {
    fn poll_read(self: Pin<&mut Self>, context: &mut Context<'_>, buffer: &mut ReadBuf<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.get_mut().output).poll_read(context, buffer)
    }
}

impl AsyncWrite for StdioStream {
    fn poll_write(self: Pin<&mut Self>, context: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        self.get_mut().get_input()?.poll_write_vectored(context, slices)
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.get_mut().input = None;
        Poll::Ready(Ok(()))
    }
}
