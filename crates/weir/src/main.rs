//! The `weir` command line.

mod config;
mod connector;
#[cfg(feature = "server")]
mod dev;
mod enroll;
mod forward;
mod http;
mod install;
mod logging;
mod login;
mod node;
mod signals;
#[cfg(target_os = "linux")]
mod tun;
#[cfg(target_os = "linux")]
mod upgrade;

use std::{
    io::{self, Write},
    path::PathBuf,
    process::ExitCode,
};

use anyhow::Result;
use clap::{CommandFactory, Parser, Subcommand};
use weir_local::ControlClient;

use crate::config::Config;

const PAC_COMMAND: &str = "run-pac";

/// Reach private services through relays when both ends can only dial out
#[derive(Parser)]
#[command(name = "weir", version)]
struct CommandLine {
    /// The configuration file [default: weir.toml in the user's configuration directory, if it exists]
    #[arg(long, global = true, value_name = "FILE", env = "WEIR_CONFIG", display_order = 100)]
    config: Option<PathBuf>,
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Start a whole network on loopback, each node its own process
    #[cfg(feature = "server")]
    Dev(dev::DevArgs),
    /// Join a network through its identity provider
    Login(login::LoginArgs),
    /// Join a network with a token from its admin
    Enroll {
        /// Without it, the token is read from standard input, which other users cannot see
        token: Option<String>,
        /// Replace an identity of another name or network
        #[arg(long)]
        replace: bool,
    },
    /// Run a client, which offers the network's services through local proxies and port forwards
    Client {
        #[command(subcommand)]
        command: Option<install::InstallCommand>,
    },
    /// Let every program reach services by their real names, through a TUN device (needs root)
    #[cfg(target_os = "linux")]
    #[command(subcommand)]
    Tun(tun::TunCommand),
    /// Add or remove a port forward, in the running client and in its file
    #[command(subcommand)]
    Forward(forward::ForwardCommand),
    #[command(flatten)]
    Local(weir_local::Command),
    /// Run a connector, which connects streams to a site's services
    Connector {
        #[cfg(target_os = "linux")]
        #[command(subcommand)]
        command: Option<upgrade::ConnectorCommand>,
    },
    /// Run a relay
    #[cfg(feature = "server")]
    Relay,
    /// Run a controller, which enrolls nodes and signs the directory
    #[cfg(feature = "server")]
    Controller,
    #[cfg(feature = "server")]
    Admin(weir_controller::admin::AdminArgs),
    /// Check the configuration file, as a reload or a restart would
    CheckConfig,
    /// Print a shell completion script
    Completions { shell: clap_complete::Shell },
    #[cfg(target_os = "linux")]
    #[command(name = weir_local::WATCHER_COMMAND, hide = true)]
    WatchBacklogs,
    #[command(name = PAC_COMMAND, hide = true)]
    RunPac,
}

fn main() -> ExitCode {
    logging::install_panic_hook();
    weir_transport::enable_pac_processes(PAC_COMMAND);
    let command_line = CommandLine::try_parse().unwrap_or_else(|error| {
        _ = error.print();
        std::process::exit(error.use_stderr().into())
    });
    let exit_code = run_command(command_line).unwrap_or_else(|error| {
        tracing::error!(event = "failed", error = format!("{error:#}"));
        logging::exit_with_error(1, || _ = writeln!(io::stderr(), "error: {error:#}"))
    });
    if logging::flush() { exit_code } else { ExitCode::FAILURE }
}

fn run_command(CommandLine { config: config_path, command }: CommandLine) -> Result<ExitCode> {
    let load_config = || Config::load(config_path.as_deref());
    match command {
        #[cfg(feature = "server")]
        Command::Dev(args) => run_single_threaded(dev::run_network(args))?,
        Command::Login(args) => run_single_threaded(login::run_login(load_config()?, args))?,
        Command::Enroll { token, replace } => run_single_threaded(enroll::enroll_node(load_config()?, token, replace))?,
        Command::Client { command: None } => run_single_threaded(node::run_client(load_config()?))?,
        Command::Client { command: Some(command) } => {
            run_single_threaded(install::run_command(command, &load_config()?))?
        }
        #[cfg(target_os = "linux")]
        Command::Tun(command) => run_single_threaded(tun::run_command(command))?,
        Command::Forward(command) => run_single_threaded(forward::run_command(command, load_config()?))?,
        Command::Local(command) => {
            let is_connect = matches!(command, weir_local::Command::Connect { .. });
            if is_connect {
                weir_local::protect_output_socket()?;
            }
            let config = load_config()?;
            let is_embedded = ControlClient::locate(&config.get_state_directory()?).is_err();
            if is_connect && config.log.file.is_some() && is_embedded {
                // For the embedded client, which without a log reports its breaks on standard error.
                _ = logging::start(&config.log);
            }
            // Only an embedded client needs the network's defaults, and reading the directory would delay `connect`.
            let settings = if is_embedded { config.load_client_settings() } else { config.client.clone() };
            let context = weir_local::CommandContext {
                state_directory: config.get_state_directory()?,
                dialer: config.create_dialer()?,
                client_config: settings.to_client_config(),
                allowed_hosts: settings.local.allowed_hosts,
                forwards: settings.local.forwards,
                log_file: config.log.file,
            };
            return run_single_threaded(async { Ok(weir_local::run_command(command, context).await) });
        }
        #[cfg(target_os = "linux")]
        Command::Connector { command } => return upgrade::run_command(command, config_path.as_deref()),
        #[cfg(not(target_os = "linux"))]
        Command::Connector {} => run_single_threaded(async {
            let node = connector::ConnectorNode::start(load_config()?, None, None).await?;
            node.run(async |_, _| std::future::pending().await).await
        })?,
        #[cfg(feature = "server")]
        Command::Relay => run_multi_threaded(node::run_relay(load_config()?))?,
        #[cfg(feature = "server")]
        Command::Controller => run_multi_threaded(node::run_controller(load_config()?))?,
        #[cfg(feature = "server")]
        Command::Admin(args) => {
            let config = load_config()?;
            let context = weir_controller::admin::AdminContext {
                state_directory: config.get_state_directory()?,
                dialer: config.create_dialer()?,
                admin: config.admin,
                controller: config.controller,
            };
            run_single_threaded(async { Ok(weir_controller::admin::run(args, &context, &mut io::stdout()).await?) })?;
        }
        #[cfg(target_os = "linux")]
        Command::WatchBacklogs => weir_local::watch_backlogs()?,
        Command::RunPac => run_single_threaded(async { Ok(weir_transport::serve_pac_process().await?) })?,
        Command::CheckConfig => {
            let config = load_config()?;
            config.check_client_addresses()?;
            #[cfg(feature = "server")]
            config.controller.check_database_url()?;
            match config.path {
                Some(path) => println!("{} is valid.", path.display()),
                None => println!("There is no configuration file, so the defaults apply."),
            }
        }
        Command::Completions { shell } => {
            // `generate` panics if its writer fails, as a closed pipe does.
            let mut script = Vec::new();
            clap_complete::generate(shell, &mut CommandLine::command(), "weir", &mut script);
            io::stdout().write_all(&script)?;
        }
    }
    Ok(ExitCode::SUCCESS)
}

fn run_single_threaded<T>(task: impl Future<Output = Result<T>>) -> Result<T> {
    run_task(&mut tokio::runtime::Builder::new_current_thread(), task)
}

/// Two threads are enough: a relay's workers have their own, and a controller is not on the data path.
#[cfg(feature = "server")]
fn run_multi_threaded<T>(task: impl Future<Output = Result<T>>) -> Result<T> {
    run_task(tokio::runtime::Builder::new_multi_thread().worker_threads(2), task)
}

fn run_task<T>(builder: &mut tokio::runtime::Builder, task: impl Future<Output = Result<T>>) -> Result<T> {
    // The threads that start later inherit it.
    weir_transport::platform::shorten_time_slice();
    let runtime = builder.enable_all().build()?;
    let result = runtime.block_on(task);
    // Dropping the runtime would wait for blocking calls, such as a DNS lookup or a read of standard input.
    runtime.shutdown_background();
    result
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn command_line_definition_is_consistent() {
        CommandLine::command().debug_assert();
    }
}
