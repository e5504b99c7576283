//! The commands that a technician runs. Each is a caller of the control API.

mod connect;
mod output;
mod stdio;

use std::{
    io::{self, Write},
    net::Ipv4Addr,
    process::ExitCode,
    sync::Arc,
};

use http_body_util::BodyExt;
use serde::Serialize;
use weir_directory::{Name, StateDirectory};
use weir_endpoint::{Client, ClientConfig, ClientOptions};
use weir_transport::Dialer;

use crate::{
    ListenAddresses,
    browser::HostPolicy,
    control::{ControlClient, ControlError, ControlFile, ControlServer, Diagnosis},
    gateway::Gateway,
    listeners::bind_address,
    target::parse_service,
};

#[derive(Debug, Clone, clap::Subcommand)]
pub enum Command {
    /// Join standard input and output to a service, as ssh's ProxyCommand needs
    Connect {
        /// NAME or NAME.weir
        #[arg(value_parser = parse_service)]
        service: Name,
    },
    /// Show the running client's connection, paths and streams, and the services that you may use
    Status {
        /// Print JSON
        #[arg(long)]
        json: bool,
    },
    /// Measure the round trip to each hop of the path to a service
    Ping {
        /// NAME or NAME.weir
        #[arg(value_parser = parse_service)]
        service: Name,
        /// Print JSON
        #[arg(long)]
        json: bool,
    },
    /// Print the running client's recent and new stream events as JSON lines
    Events,
    /// Say what is wrong and what to do
    Doctor {
        /// The service to check
        #[arg(value_parser = parse_service)]
        service: Option<Name>,
        /// Print JSON
        #[arg(long)]
        json: bool,
    },
}

pub struct CommandContext {
    pub state_directory: StateDirectory,
    /// For the embedded client, which is started if none is running.
    pub dialer: Dialer,
    pub client_config: ClientConfig,
}

#[derive(Debug, thiserror::Error)]
enum CommandError {
    #[error(transparent)]
    Control(#[from] ControlError),
    #[error("cannot listen on loopback for the embedded client: {0}")]
    Listen(io::Error),
    #[error("cannot read standard input: {0}")]
    Input(io::Error),
    #[error("cannot write standard output: {0}")]
    Output(io::Error),
    #[error("The stream to {0} was reset: the client stopped [reason=client_stopped confirmed_offset=unknown]")]
    ClientStopped(Name),
    #[error("the client has stopped, or has dropped this subscriber for falling behind")]
    EventsEnded,
}

/// Prints errors to standard error. The exit status is 0 only if the command found or did nothing wrong.
pub async fn run_command(command: Command, context: CommandContext) -> ExitCode {
    let mut session = Session { context, embedded_client: None };
    let result = session.execute_command(command).await;
    if let Err(error) = &result {
        // Unlike `eprintln`, this does not panic when standard error is closed.
        let _ = writeln!(io::stderr(), "weir: {error}");
    }
    if let Some(client) = session.embedded_client {
        client.shutdown().await;
    }
    result.unwrap_or(ExitCode::FAILURE)
}

struct Session {
    context: CommandContext,
    embedded_client: Option<Client>,
}

impl Session {
    async fn execute_command(&mut self, command: Command) -> Result<ExitCode, CommandError> {
        let is_success = match command {
            Command::Connect { service } => {
                let control = self.locate_or_start_client().await?;
                tokio::select! {
                    result = connect::copy_standard_streams(&control, &service) => result.map(|()| true)?,
                    () = wait_for_hangup() => false,
                }
            }
            Command::Status { json } => {
                let status = ControlClient::locate(&self.context.state_directory)?.get_status().await?;
                print_value(&status, json, output::format_status)?;
                status.connected
            }
            Command::Ping { service, json } => {
                let ping = self.locate_or_start_client().await?.ping_service(&service).await?;
                print_value(&ping, json, output::format_ping)?;
                true
            }
            Command::Events => {
                let mut events = ControlClient::locate(&self.context.state_directory)?.follow_events().await?;
                while let Some(Ok(frame)) = events.frame().await {
                    match print_bytes(&frame.into_data().unwrap_or_default()) {
                        Err(error) if error.kind() == io::ErrorKind::BrokenPipe => return Ok(ExitCode::SUCCESS),
                        result => result.map_err(CommandError::Output)?,
                    }
                }
                return Err(CommandError::EventsEnded);
            }
            Command::Doctor { service, json } => {
                let diagnosis = match self.locate_or_start_client().await {
                    Ok(control) => control.get_diagnosis(service.as_ref()).await?,
                    Err(CommandError::Control(ControlError::Failed(diagnosis))) => diagnosis,
                    Err(error) => return Err(error),
                };
                print_value(&diagnosis, json, |diagnosis| format!("{}\n", diagnosis.message))?;
                diagnosis.is_ok()
            }
        };
        Ok(if is_success { ExitCode::SUCCESS } else { ExitCode::FAILURE })
    }

    /// An embedded client serves the control API too, with a token that stays in this process.
    async fn locate_or_start_client(&mut self) -> Result<ControlClient, CommandError> {
        let CommandContext { state_directory, dialer, client_config } = &self.context;
        match ControlClient::locate(state_directory) {
            Err(ControlError::NotRunning) => {}
            result => return Ok(result?),
        }
        let options = ClientOptions {
            state_directory: state_directory.clone(),
            dialer: dialer.clone(),
            config: client_config.clone(),
        };
        let client =
            Client::start(options).await.map_err(|error| ControlError::Failed(Diagnosis::from_start_error(&error)))?;
        let (listener, address) = bind_address((Ipv4Addr::LOCALHOST, 0).into()).map_err(CommandError::Listen)?;
        let (file, gateway) =
            (ControlFile::generate(address), Gateway { client: client.clone(), policy: HostPolicy::default() });
        tokio::spawn(Arc::new(ControlServer::new(gateway, &file, ListenAddresses::default())).serve(listener));
        self.embedded_client = Some(client);
        Ok(ControlClient { file })
    }
}

/// ssh sends SIGHUP as it exits, with its last message possibly unread. The grace lets the stream finish cleanly.
async fn wait_for_hangup() {
    #[cfg(unix)]
    if let Ok(mut signals) = tokio::signal::unix::signal(tokio::signal::unix::SignalKind::hangup()) {
        const HANGUP_GRACE: std::time::Duration = std::time::Duration::from_secs(2);
        signals.recv().await;
        return tokio::time::sleep(HANGUP_GRACE).await;
    }
    std::future::pending().await
}

fn print_value<T: Serialize>(value: &T, is_json: bool, format_text: fn(&T) -> String) -> Result<(), CommandError> {
    let format_json = || serde_json::to_string_pretty(value).expect("the API's maps have string keys") + "\n";
    let text = if is_json { format_json() } else { format_text(value) };
    match print_bytes(text.as_bytes()) {
        Err(error) if error.kind() != io::ErrorKind::BrokenPipe => Err(CommandError::Output(error)),
        _ => Ok(()),
    }
}

fn print_bytes(bytes: &[u8]) -> io::Result<()> {
    let mut output = io::stdout().lock();
    output.write_all(bytes).and_then(|()| output.flush())
}
