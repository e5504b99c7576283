//! Runs the system's network tools.

use std::{io, process::Stdio, time::Duration};

use tokio::{io::AsyncWriteExt, process::Command, time::timeout};

const PROGRAM_TIMEOUT: Duration = Duration::from_secs(20);

/// Returns the standard output.
pub async fn run_program(program: &str, arguments: &[&str], input: &str) -> io::Result<Vec<u8>> {
    let run = async {
        let mut command = Command::new(program);
        command.args(arguments).stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped()).kill_on_drop(true);
        let mut child = command.spawn()?;
        let mut stdin = child.stdin.take().expect("stdin is piped");
        // A write fails only if the program has exited, and its status then gives the cause.
        let write_input = async move { drop(stdin.write_all(input.as_bytes()).await) };
        let ((), output) = tokio::join!(write_input, child.wait_with_output());
        match output? {
            output if output.status.success() => Ok(output.stdout),
            output => Err(io::Error::other(String::from_utf8_lossy(&output.stderr).trim())),
        }
    };
    let result = timeout(PROGRAM_TIMEOUT, run).await.unwrap_or_else(|elapsed| Err(elapsed.into()));
    result.map_err(|error| io::Error::other(format!("`{program}` failed: {error}")))
}
