//! `weir tun`: installs and runs the privileged helper of the TUN device.

use std::{
    env, fs,
    os::unix::fs::{MetadataExt, PermissionsExt},
    path::{Path, PathBuf},
    process::{Command, Stdio},
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use tokio::time::{sleep, timeout};
use weir_tun::{HelperOptions, Pool};

use crate::{config::Config, install::run_program, logging, signals::StopSignals};

const UNIT_NAME: &str = "weir-tun.service";
const UNIT_PATH: &str = "/etc/systemd/system/weir-tun.service";
const COPY_PATH: &str = "/usr/local/libexec/weir-tun";
const START_TIMEOUT: Duration = Duration::from_secs(15);
const START_POLL_INTERVAL: Duration = Duration::from_millis(50);

#[derive(clap::Subcommand)]
pub enum TunCommand {
    /// Run the helper as a system service, now and after each boot
    Install(HelperArguments),
    /// Stop that service and remove it
    Uninstall,
    /// Run the helper in the foreground, for another service manager
    Serve(HelperArguments),
    /// Remove what a helper that was killed has left: its lines in /etc/resolv.conf, its routing rules, and dead connections
    Restore {
        /// That helper's range of synthetic addresses
        #[arg(long, value_name = "SUBNET", default_value_t)]
        pool: Pool,
    },
}

#[derive(clap::Args)]
pub struct HelperArguments {
    /// The user whose client gets the device, by name or id
    #[arg(long, env = "SUDO_USER")]
    user: String,
    /// The range of the synthetic addresses
    #[arg(long, value_name = "SUBNET", default_value_t)]
    pool: Pool,
}

impl HelperArguments {
    fn to_options(&self) -> Result<HelperOptions> {
        let look_up_user = || {
            let output = Command::new("id").args(["-u", "--", &self.user]).output().ok()?;
            str::from_utf8(&output.stdout).ok()?.trim().parse().ok()
        };
        let user_id = self.user.parse().ok().or_else(look_up_user);
        Ok(HelperOptions {
            user_id: user_id.with_context(|| format!("there is no user {:?}", self.user))?,
            pool: self.pool,
        })
    }
}

pub async fn run_command(command: TunCommand) -> Result<()> {
    // SAFETY: the call has no preconditions.
    ensure!(unsafe { libc::geteuid() } == 0, "`weir tun` needs root; run it with sudo");
    match command {
        TunCommand::Install(arguments) => install_service(arguments.to_options()?).await,
        TunCommand::Uninstall => uninstall_service().await,
        TunCommand::Restore { pool } => Ok(weir_tun::restore_system(pool).await?),
        TunCommand::Serve(arguments) => {
            let (options, mut stop_signals) = (arguments.to_options()?, StopSignals::new()?);
            logging::start(&Config::default().log)?;
            let _watchdog = start_watchdog(options.pool).context("cannot start /bin/sh")?;
            Ok(weir_tun::serve_helper(options, stop_signals.receive()).await?)
        }
    }
}

/// Runs `weir tun restore` as soon as this process is killed, since names do not resolve until then. Dropping the result
/// cancels that.
fn start_watchdog(pool: Pool) -> Result<tokio::process::Child> {
    let mut command = tokio::process::Command::new("/bin/sh");
    command
        .args(["-c", r#"read -r line; exec "$0" tun restore --pool "$1""#])
        .arg(env::current_exe()?)
        .arg(pool.to_string());
    command.stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::null());
    Ok(command.process_group(0).kill_on_drop(true).spawn()?)
}

async fn install_service(options: HelperOptions) -> Result<()> {
    ensure!(Path::new("/dev/net/tun").exists(), "this system has no /dev/net/tun; use the proxies instead");
    run_program("ip", &["-json", "route"]).context("the helper needs iproute2")?;
    run_program("systemctl", &["daemon-reload"])
        .context("without systemd, let the service manager run `weir tun serve`")?;
    let executable = install_executable().with_context(|| format!("cannot write {COPY_PATH}"))?;
    let write_unit =
        || fs::write(UNIT_PATH, format_unit(&executable, options)).and_then(|()| fs::File::open(UNIT_PATH)?.sync_all());
    write_unit().with_context(|| format!("cannot write {UNIT_PATH}"))?;
    for arguments in [&["daemon-reload"][..], &["enable", UNIT_NAME], &["restart", UNIT_NAME]] {
        run_program("systemctl", arguments)?;
    }
    let wait_for_helper = async {
        while !weir_tun::is_helper_running().await {
            sleep(START_POLL_INTERVAL).await;
        }
    };
    let result = timeout(START_TIMEOUT, wait_for_helper).await;
    result.with_context(|| format!("the helper does not start; `journalctl -u {UNIT_NAME}` has the cause"))?;
    println!("While the client of user {} runs, programs reach services by their real names.", options.user_id);
    Ok(())
}

/// Root must not run a file that a user can replace, so such a file is copied. A package's file gets its upgrades.
fn install_executable() -> Result<PathBuf> {
    let path = env::current_exe()?;
    let is_protected = |path: &Path| fs::metadata(path).is_ok_and(|it| it.uid() == 0 && it.mode() & 0o022 == 0);
    let is_plain = |text: &str| text.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"/-_.".contains(&byte));
    if path.starts_with("/usr") && path.ancestors().all(is_protected) && path.to_str().is_some_and(is_plain) {
        return Ok(path);
    }
    let directory = Path::new(COPY_PATH).parent().expect("COPY_PATH has a parent");
    fs::create_dir_all(directory)?;
    let copy = tempfile::NamedTempFile::new_in(directory)?.into_temp_path();
    std::io::copy(&mut fs::File::open(path)?, &mut fs::File::create(&copy)?)?;
    fs::set_permissions(&copy, fs::Permissions::from_mode(0o755))?;
    fs::File::open(&copy)?.sync_all()?;
    copy.persist(COPY_PATH)?;
    Ok(COPY_PATH.into())
}

async fn uninstall_service() -> Result<()> {
    ensure!(Path::new(UNIT_PATH).exists(), "the helper is not installed: {UNIT_PATH} does not exist");
    run_program("systemctl", &["disable", "--now", UNIT_NAME])?;
    for path in [UNIT_PATH, COPY_PATH].into_iter().filter(|path| Path::new(path).exists()) {
        fs::remove_file(path).with_context(|| format!("cannot remove {path}"))?;
    }
    run_program("systemctl", &["daemon-reload"])?;
    Ok(weir_tun::restore_system(Pool::default()).await?)
}

/// It has no mount namespace of its own, which would hide a replaced `/etc/resolv.conf`.
fn format_unit(executable: &Path, HelperOptions { user_id, pool }: HelperOptions) -> String {
    let executable = executable.display();
    format!(
        "[Unit]\nDescription=Weir TUN helper\nAfter=systemd-resolved.service\nStartLimitIntervalSec=0\n\n\
         [Service]\nExecStart={executable} tun serve --user {user_id} --pool {pool}\n\
         ExecStopPost={executable} tun restore --pool {pool}\nRestart=always\nRestartSec=1\n\
         CapabilityBoundingSet=CAP_NET_ADMIN CAP_NET_RAW CAP_NET_BIND_SERVICE CAP_DAC_OVERRIDE CAP_LEASE CAP_BPF\nNoNewPrivileges=yes\n\n\
         [Install]\nWantedBy=multi-user.target\n"
    )
}
