//! Command-line front end of the network emulator. `docs/lab.md` is the manual.

#[cfg(target_os = "linux")]
mod commands;
#[cfg(target_os = "linux")]
mod measure;

#[cfg(target_os = "linux")]
fn main() -> anyhow::Result<std::process::ExitCode> {
    commands::run_command_line()
}

#[cfg(not(target_os = "linux"))]
fn main() -> anyhow::Result<()> {
    anyhow::bail!("weir-lab runs only on Linux")
}
