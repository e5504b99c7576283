//! Starts a system under test through its launcher.

use std::{
    fs::{self, File},
    net::SocketAddr,
    path::{Path, PathBuf},
    process::Stdio,
    str::FromStr,
    time::{Duration, Instant},
};

use anyhow::{Context, bail};
use weir_lab::Host;

const STARTUP_TIMEOUT: Duration = Duration::from_secs(240);
pub const CLIENT_COUNT: usize = 3;

#[derive(Debug, Clone)]
pub struct System {
    pub name: String,
    /// Empty for plain TCP.
    command: Vec<String>,
}

impl FromStr for System {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let (name, command) = text.split_once('=').unwrap_or((text, ""));
        match shlex::split(command) {
            Some(command) if command.is_empty() == (name == "direct") => Ok(Self { name: name.into(), command }),
            _ => Err("expected NAME=COMMAND, or direct".into()),
        }
    }
}

impl System {
    pub fn is_weir(&self) -> bool {
        self.name.starts_with("weir")
    }

    /// Returns the path of `network.json`, or `None` for plain TCP. The processes end when the host's lab does.
    pub fn launch(
        &self,
        host: &Host,
        directory: &Path,
        service: SocketAddr,
        weir_settings: &[&str],
    ) -> anyhow::Result<Option<(std::process::Child, PathBuf)>> {
        let Some((program, arguments)) = self.command.split_first() else { return Ok(None) };
        let (state_directory, log_path) = (directory.join("state"), directory.join("launcher.log"));
        let (mut command, log) = (host.command(program), File::create(&log_path)?);
        command.args(arguments).arg("--state-dir").arg(&state_directory);
        command.args([
            "--relays",
            "3",
            "--clients",
            &CLIENT_COUNT.to_string(),
            "--service",
            &format!("load={service}"),
        ]);
        if self.is_weir() {
            command.args(weir_settings.iter().flat_map(|setting| ["--set", setting]));
        }
        let spawned = command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log).spawn();
        let mut child = spawned.with_context(|| format!("cannot run {program}"))?;
        let (network_path, deadline) = (state_directory.join("network.json"), Instant::now() + STARTUP_TIMEOUT);
        while !network_path.exists() {
            if child.try_wait()?.is_some() || Instant::now() > deadline {
                bail!("{program} wrote no network.json:\n{}", fs::read_to_string(&log_path)?);
            }
            std::thread::sleep(Duration::from_millis(20));
        }
        Ok(Some((child, network_path)))
    }
}
