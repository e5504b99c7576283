//! Process signals. Each is caught from the moment its type is constructed.

use std::io;

#[cfg(unix)]
use tokio::signal::unix::{Signal, SignalKind, signal};
#[cfg(windows)]
use tokio::signal::windows::{CtrlBreak, CtrlC, ctrl_break, ctrl_c};

/// SIGTERM and SIGINT, or Ctrl-Break and Ctrl-C on Windows.
#[cfg(unix)]
pub struct StopSignals(Signal, Signal);
#[cfg(windows)]
pub struct StopSignals(CtrlBreak, CtrlC);

impl StopSignals {
    pub fn new() -> io::Result<Self> {
        #[cfg(unix)]
        return Ok(Self(signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?));
        #[cfg(windows)]
        return Ok(Self(ctrl_break()?, ctrl_c()?));
    }

    pub async fn receive(&mut self) {
        tokio::select! {
            _ = self.0.recv() => {}
            _ = self.1.recv() => {}
        }
    }
}

/// SIGHUP. It never arrives on Windows.
pub struct ReloadSignal(#[cfg(unix)] Signal);

impl ReloadSignal {
    pub fn new() -> io::Result<Self> {
        Ok(Self(
            #[cfg(unix)]
            signal(SignalKind::hangup())?,
        ))
    }

    pub async fn receive(&mut self) {
        #[cfg(unix)]
        self.0.recv().await;
        #[cfg(windows)]
        std::future::pending::<()>().await;
    }
}
