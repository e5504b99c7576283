//! `weir client install`: runs the client whenever its user is logged in, through the system's service manager.

use std::{env, fs, path::PathBuf, process::Command, time::Duration};

use anyhow::{Context, Result, ensure};
use directories::BaseDirs;
use tokio::time::{sleep, timeout};
use weir_directory::write_private_file;
use weir_local::ControlClient;

use crate::config::Config;

const SYSTEMD_UNIT: &str = "weir-client.service";
const LAUNCHD_LABEL: &str = "weir.client";
const WINDOWS_RUN_KEY: &str = r"HKCU\Software\Microsoft\Windows\CurrentVersion\Run";
/// With the proxy's, these decide how a client runs. A service manager does not have the shell's.
const OTHER_VARIABLES: [&str; 6] =
    ["NO_PROXY", "no_proxy", "auto_proxy", "AUTO_PROXY", "XDG_CONFIG_HOME", "XDG_STATE_HOME"];
const START_TIMEOUT: Duration = Duration::from_secs(15);
const START_POLL_INTERVAL: Duration = Duration::from_millis(100);
/// A client that cannot bind its ports exits within this time.
const START_FAILURE_DELAY: Duration = Duration::from_secs(2);

#[derive(clap::Subcommand)]
pub enum InstallCommand {
    /// Run the client as a service of this user, now and after each login
    Install,
    /// Stop that service and remove it
    Uninstall,
}

pub async fn run_command(command: InstallCommand, config: &Config) -> Result<()> {
    let InstallCommand::Install = command else { return uninstall_service() };
    let state_directory = config.get_state_directory()?;
    ensure!(state_directory.load_identity()?.is_some(), "this computer is not enrolled; run `weir enroll` first");
    let mut arguments = vec![format_path(env::current_exe()?)?, "client".into()];
    if let Some(path) = &config.path {
        arguments.extend(["--config".into(), format_path(std::path::absolute(path)?)?]);
    }
    let names = weir_transport::PROXY_VARIABLES.into_iter().chain(OTHER_VARIABLES);
    let variables: Vec<_> = names.filter_map(|name| Some((name, env::var(name).ok()?))).collect();
    if cfg!(windows) {
        // Windows gives the user's own variables to a program that starts at login.
        let quoted: Vec<_> = arguments.iter().map(|argument| format!("\"{argument}\"")).collect();
        let line = format!("conhost --headless {}", quoted.join(" "));
        run_program("reg", &["add", WINDOWS_RUN_KEY, "/v", "Weir", "/f", "/d", &line])?;
        Command::new("conhost").arg("--headless").args(&arguments).spawn().context("cannot start the client")?;
        wait_for_client(config).await?;
        println!("The client starts now and at each login. Set log.file to keep its log.");
        return Ok(());
    }
    let path = get_definition_path()?;
    // Owner-only, because the proxy's URL may hold a password.
    let write_definition =
        |text: String| write_private_file(&path, text.as_bytes()).context(path.display().to_string());
    if cfg!(target_os = "macos") {
        let _ = run_program("launchctl", &["remove", LAUNCHD_LABEL]);
        write_definition(format_launchd_agent(&arguments, &variables))?;
        run_program("launchctl", &["load", "-w", &format_path(path.clone())?])?;
    } else {
        write_definition(format_systemd_unit(&arguments, &variables))?;
        for arguments in [&["daemon-reload"][..], &["enable", SYSTEMD_UNIT], &["restart", SYSTEMD_UNIT]] {
            run_program("systemctl", &[&["--user"], arguments].concat())?;
        }
    }
    wait_for_client(config).await?;
    println!("The client starts now and at each login, as {} defines.", path.display());
    Ok(())
}

/// A service manager reports success as soon as the process exists.
async fn wait_for_client(config: &Config) -> Result<()> {
    let state_directory = config.get_state_directory()?;
    let is_running = if config.client.local.control.is_some() {
        let get_status = async || ControlClient::locate(&state_directory)?.get_status().await;
        let poll_status = async {
            while get_status().await.is_err() {
                sleep(START_POLL_INTERVAL).await;
            }
        };
        timeout(START_TIMEOUT, poll_status).await.is_ok()
    } else {
        sleep(START_FAILURE_DELAY).await;
        !cfg!(target_os = "linux") || run_program("systemctl", &["--user", "is-active", SYSTEMD_UNIT]).is_ok()
    };
    ensure!(is_running, "the service is installed, but the client does not start; `weir client` prints the cause");
    Ok(())
}

fn uninstall_service() -> Result<()> {
    if cfg!(windows) {
        run_program("reg", &["delete", WINDOWS_RUN_KEY, "/v", "Weir", "/f"])?;
        println!("The client will not start at the next login.");
        return Ok(());
    }
    let path = get_definition_path()?;
    ensure!(path.exists(), "the client is not installed: {} does not exist", path.display());
    if cfg!(target_os = "macos") {
        run_program("launchctl", &["unload", &format_path(path.clone())?])?;
    } else {
        run_program("systemctl", &["--user", "disable", "--now", SYSTEMD_UNIT])?;
    }
    fs::remove_file(&path).with_context(|| format!("cannot remove {}", path.display()))
}

fn get_definition_path() -> Result<PathBuf> {
    let directories = BaseDirs::new().context("the user has no home directory")?;
    Ok(if cfg!(target_os = "macos") {
        directories.home_dir().join(format!("Library/LaunchAgents/{LAUNCHD_LABEL}.plist"))
    } else {
        directories.config_dir().join("systemd/user").join(SYSTEMD_UNIT)
    })
}

fn format_path(path: PathBuf) -> Result<String> {
    path.to_str().map(String::from).with_context(|| format!("the path {} is not UTF-8", path.display()))
}

pub fn run_program(program: &str, arguments: &[&str]) -> Result<()> {
    let output = Command::new(program).args(arguments).output().with_context(|| format!("cannot run {program}"))?;
    let error = String::from_utf8_lossy(&output.stderr);
    ensure!(output.status.success(), "`{program} {}` failed: {}", arguments.join(" "), error.trim());
    Ok(())
}

fn format_systemd_unit(arguments: &[String], variables: &[(&str, String)]) -> String {
    // JSON's escapes for quotes, backslashes and control characters are among systemd's.
    let quote = |text: &str| serde_json::Value::from(text).to_string().replace('%', "%%");
    // The prefix `:` turns the expansion of variables off.
    let command: Vec<_> = arguments
        .iter()
        .enumerate()
        .map(|(index, text)| quote(&format!("{}{text}", if index == 0 { ":" } else { "" })))
        .collect();
    let environment: String =
        variables.iter().map(|(name, value)| format!("Environment={}\n", quote(&format!("{name}={value}")))).collect();
    format!(
        "[Unit]\nDescription=Weir client\n\n[Service]\nExecStart={}\nExecReload=kill -HUP $MAINPID\n{environment}\
         Restart=on-failure\nRestartSec=5\n\n[Install]\nWantedBy=default.target\n",
        command.join(" ")
    )
}

fn format_launchd_agent(arguments: &[String], variables: &[(&str, String)]) -> String {
    let format_string = |text: &str| {
        format!("<string>{}</string>", text.replace('&', "&amp;").replace('<', "&lt;").replace('>', "&gt;"))
    };
    let command: String = arguments.iter().map(|argument| format_string(argument)).collect();
    let environment: String =
        variables.iter().map(|(name, value)| format!("<key>{name}</key>{}", format_string(value))).collect();
    format!(
        "<?xml version=\"1.0\" encoding=\"UTF-8\"?>\n<plist version=\"1.0\"><dict>\n\
         <key>Label</key><string>{LAUNCHD_LABEL}</string>\n\
         <key>ProgramArguments</key><array>{command}</array>\n\
         <key>EnvironmentVariables</key><dict>{environment}</dict>\n\
         <key>RunAtLoad</key><true/>\n<key>KeepAlive</key><true/>\n</dict></plist>\n"
    )
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn paths_and_values_stay_text() {
        let (arguments, variables) = (["/a b/weir".into(), "$x\"<&".into()], [("HTTPS_PROXY", "u:%40\n[X]".into())]);
        let unit = format_systemd_unit(&arguments, &variables);
        assert!(unit.contains("ExecStart=\":/a b/weir\" \"$x\\\"<&\"\n"), "{unit}");
        assert!(unit.contains("Environment=\"HTTPS_PROXY=u:%%40\\n[X]\"\n"), "{unit}");
        assert!(format_launchd_agent(&arguments, &variables).contains("<string>$x\"&lt;&amp;</string></array>"));
    }
}
