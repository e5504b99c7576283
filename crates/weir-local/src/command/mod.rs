//! The commands that a technician runs. Each is a caller of the control API.

pub(crate) mod address;
mod breaks;
mod bundle;
mod connect;
mod output;
mod read_ahead;
mod stdio;

use std::{
    collections::BTreeMap,
    io::{self, Write},
    net::{Ipv4Addr, SocketAddr},
    path::PathBuf,
    process::ExitCode,
    sync::Arc,
};

use http_body_util::BodyExt;
use serde::Serialize;
use weir_directory::{Destination, StateDirectory};
use weir_endpoint::{Client, ClientConfig, ClientOptions};
use weir_transport::Dialer;

pub use self::stdio::protect_output_socket;
use crate::{
    ListenAddresses,
    browser::HostPolicy,
    control::{ControlClient, ControlError, ControlFile, ControlServer, Diagnosis},
    gateway::Gateway,
    listeners::bind_address,
};

#[derive(Debug, Clone, clap::Subcommand)]
pub enum Command {
    /// Join standard input and output to a service, as ssh's ProxyCommand needs
    Connect {
        /// NAME, NAME.weir or one of the service's hosts, each optionally with :PORT
        service: Destination,
        /// Selects among the services of one host
        port: Option<u16>,
    },
    /// Show the running client's connection, paths and streams, and the services that you may use
    Status {
        /// List every service and stream, however many
        #[arg(long)]
        all: bool,
        /// Print JSON
        #[arg(long)]
        json: bool,
    },
    /// Measure the round trip to each hop of the path to a service
    Ping {
        /// NAME, NAME.weir or one of the service's hosts, each optionally with :PORT, or a URL
        #[arg(value_parser = address::parse_address)]
        service: Destination,
        /// Print JSON
        #[arg(long)]
        json: bool,
    },
    /// Print the running client's recent and new stream events as JSON lines
    Events,
    /// Say what is wrong and what to do, and what limits a transfer that is running
    Doctor {
        /// The service to check, or a URL
        #[arg(value_parser = address::parse_address)]
        service: Option<Destination>,
        /// Also write a new file for the help desk, which has no key, token or password
        #[arg(long, value_name = "FILE")]
        bundle: Option<PathBuf>,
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
    pub allowed_hosts: Vec<String>,
    /// The configured forwards, which `doctor` checks. The embedded client does not serve them.
    pub forwards: BTreeMap<Destination, SocketAddr>,
    /// Its end goes into a support bundle.
    pub log_file: Option<PathBuf>,
}

#[derive(Debug, thiserror::Error)]
enum CommandError {
    #[error(transparent)]
    Control(#[from] ControlError),
    #[error("cannot listen on loopback for the embedded client: {0}")]
    Listen(io::Error),
    #[error("cannot write the bundle {}: {}", .0.display(), .1)]
    Bundle(PathBuf, io::Error),
    #[error("cannot read standard input: {0}")]
    Input(io::Error),
    #[error("cannot write standard output: {0}")]
    Output(io::Error),
    #[error("cannot write standard output: {0} {1}")]
    OutputClosed(io::Error, String),
    #[error("cannot write standard output: {0}. The stream was reset with input undelivered {1}")]
    InputDiscarded(io::Error, String),
    #[error("The stream to {0} was reset: the client stopped {1}")]
    ClientStopped(Destination, String),
    #[error(
        "the stream to {service} ended with input undelivered [input_size={input_size} \
         confirmed_offset={confirmed_offset}]"
    )]
    InputUndelivered { service: Destination, input_size: u64, confirmed_offset: u64 },
    #[error(
        "the output differs in size from the stream from {service} [output_size={output_size} \
         received_offset={received_offset}]"
    )]
    OutputIncomplete { service: Destination, output_size: u64, received_offset: u64 },
    #[error("the running client gave no offsets for the stream to {0}; it may be another release")]
    OffsetsUnknown(Destination),
    #[error("the connection to the client failed before the end of the stream to {0}")]
    TunnelFailed(Destination),
    /// With the message of the stream's report.
    #[error("SIGHUP cut the stream. {0}")]
    Hangup(String),
    #[error("the client has stopped, or has dropped this subscriber for falling behind")]
    EventsEnded,
}

/// Prints errors to standard error. The exit status is 0 only if the command found or did nothing wrong.
pub async fn run_command(command: Command, context: CommandContext) -> ExitCode {
    let mut run = CommandRun { context, embedded_client: None };
    let result = run.execute_command(command).await;
    if let Err(error) = &result {
        // Unlike `eprintln`, this does not panic when standard error is closed.
        let _ = writeln!(io::stderr(), "weir: {error}");
    }
    if let Some(client) = run.embedded_client {
        client.shutdown().await;
    }
    result.unwrap_or(ExitCode::FAILURE)
}

struct CommandRun {
    context: CommandContext,
    embedded_client: Option<Client>,
}

impl CommandRun {
    async fn execute_command(&mut self, command: Command) -> Result<ExitCode, CommandError> {
        let is_success = match command {
            Command::Connect { mut service, port } => {
                service.port = port.or(service.port);
                let control = self.locate_or_start_client().await?;
                let client = self.embedded_client.as_ref();
                let copy = connect::copy_standard_streams(&control, &service, client.is_some(), wait_for_hangup());
                copy_until_terminated(copy, client).await?;
                true
            }
            Command::Status { all, json } => {
                let status = ControlClient::locate(&self.context.state_directory)?.get_status().await?;
                print_value(&status, json, |status| output::format_status(status, all))?;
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
            Command::Doctor { service, bundle, json } => self.run_doctor(service, bundle, json).await?,
        };
        Ok(if is_success { ExitCode::SUCCESS } else { ExitCode::FAILURE })
    }

    /// Returns whether nothing is wrong.
    async fn run_doctor(
        &mut self,
        service: Option<Destination>,
        bundle_path: Option<PathBuf>,
        is_json: bool,
    ) -> Result<bool, CommandError> {
        if let Some(path) = bundle_path.as_ref().filter(|path| path.symlink_metadata().is_ok()) {
            return Err(CommandError::Bundle(path.clone(), io::ErrorKind::AlreadyExists.into()));
        }
        let mut control = None;
        let request =
            async { Ok(control.insert(self.locate_or_start_client().await?).get_diagnosis(service.as_ref()).await?) };
        let mut diagnosis = match request.await {
            Ok(diagnosis) | Err(CommandError::Control(ControlError::Failed(diagnosis))) => diagnosis,
            Err(error) => return Err(error),
        };
        // The variable may be meant for other programs, so it is no failure while the relays answer.
        if let Some(note) = self.context.dialer.get_ignored_proxy_variable().map(Diagnosis::for_invalid_proxy)
            && note.code != diagnosis.code
        {
            diagnosis = diagnosis.append(&note);
        }
        print_value(&diagnosis, is_json, output::format_diagnosis)?;
        if let Some(path) = bundle_path {
            let result = bundle::write_bundle(&path, &self.context, control.as_ref(), &diagnosis).await;
            result.map_err(|error| CommandError::Bundle(path.clone(), error))?;
            let _ = writeln!(io::stderr(), "Wrote the support bundle {}.", path.display());
        }
        Ok(diagnosis.is_ok())
    }

    /// An embedded client serves the control API too, with a token that stays in this process.
    async fn locate_or_start_client(&mut self) -> Result<ControlClient, CommandError> {
        let CommandContext { state_directory, dialer, client_config, allowed_hosts, forwards, .. } = &self.context;
        match ControlClient::locate(state_directory) {
            Err(ControlError::NotRunning) => {}
            result => return Ok(result?),
        }
        let options = ClientOptions {
            state_directory: state_directory.clone(),
            dialer: dialer.clone(),
            // This process serves one command.
            config: ClientConfig { prebuilt_circuits: false, ..client_config.clone() },
        };
        let client =
            Client::start(options).await.map_err(|error| ControlError::Failed(Diagnosis::from_start_error(&error)))?;
        let (listener, address) = bind_address((Ipv4Addr::LOCALHOST, 0).into()).map_err(CommandError::Listen)?;
        let (file, gateway) =
            (ControlFile::generate(address), Gateway::new(client.clone(), HostPolicy::new(allowed_hosts)));
        let addresses = ListenAddresses { forwards: forwards.clone(), ..ListenAddresses::default() };
        tokio::spawn(Arc::new(ControlServer::new(gateway, &file, addresses, None)).serve(listener));
        self.embedded_client = Some(client);
        Ok(ControlClient { file })
    }
}

/// ssh sends SIGHUP as it exits, with its last message possibly unread. The grace lets the stream finish cleanly.
async fn wait_for_hangup() {
    #[cfg(unix)]
    {
        const HANGUP_GRACE: std::time::Duration = std::time::Duration::from_secs(2);
        wait_for_signal(libc::SIGHUP).await;
        tokio::time::sleep(HANGUP_GRACE).await;
    }
    #[cfg(not(unix))]
    std::future::pending().await
}

/// Lets an embedded client reset its stream before SIGTERM or SIGINT ends the process. The connector would otherwise hold
/// the service's connection for the lease.
async fn copy_until_terminated<T>(copy: impl Future<Output = T>, embedded_client: Option<&Client>) -> T {
    let copy = std::pin::pin!(copy);
    #[cfg(not(unix))]
    let _ = embedded_client;
    #[cfg(unix)]
    if let Some(client) = embedded_client {
        let signal = tokio::select! {
            result = copy => return result,
            signal = wait_for_signal(libc::SIGTERM) => signal,
            signal = wait_for_signal(libc::SIGINT) => signal,
        };
        client.shutdown().await;
        // SAFETY: neither call takes a pointer, and the default action of `signal` ends the process.
        unsafe {
            libc::signal(signal, libc::SIG_DFL);
            libc::raise(signal);
        }
        std::process::exit(128 + signal);
    }
    copy.await
}

/// Returns `signal` once it has arrived.
#[cfg(unix)]
async fn wait_for_signal(signal: libc::c_int) -> libc::c_int {
    if !is_signal_ignored(signal)
        && let Ok(mut signals) = tokio::signal::unix::signal(signal.into())
    {
        signals.recv().await;
        return signal;
    }
    std::future::pending().await
}

/// Whether the parent, such as `nohup`, has made this process ignore `signal`. A handler would undo that.
#[cfg(unix)]
fn is_signal_ignored(signal: libc::c_int) -> bool {
    // SAFETY: zero is valid for every field, and without a new action the call only writes the current one.
    unsafe {
        let mut action: libc::sigaction = std::mem::zeroed();
        libc::sigaction(signal, std::ptr::null(), &raw mut action) == 0 && action.sa_sigaction == libc::SIG_IGN
    }
}

fn print_value<T: Serialize>(value: &T, is_json: bool, format_text: impl Fn(&T) -> String) -> Result<(), CommandError> {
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
