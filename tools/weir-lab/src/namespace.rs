//! An anonymous pair of network and mount namespaces, held by descriptor.

use std::ffi::OsStr;
use std::fs::{self, File, OpenOptions};
use std::io::{self, Write};
use std::os::fd::AsRawFd;
use std::os::unix::fs::{FileExt, OpenOptionsExt, PermissionsExt};
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::sync::{Arc, Mutex, PoisonError};
use std::{panic, thread};

use nix::mount::{MsFlags, mount};
use nix::sched::{CloneFlags, setns, unshare};

use crate::error::{Error, IoContext, Result};

pub(crate) const MTU: usize = 1500;
/// On a machine host, whose connections keep their segment size unless they open across a link.
pub(crate) const MAX_PACKET_SIZE: usize = 65_535;

/// Packets that the kernel holds for the router per device. It only has to absorb bursts: links do the dropping.
const TUN_QUEUE_LENGTH: usize = 20_000;

const LOCALHOST_ENTRIES: &str = "127.0.0.1 localhost\n::1 localhost\n";

/// Waits for EOF on stdin, then kills every process in the network namespace that is open as its stdout. The pipe
/// closes even when the lab's process is killed. `PR_SET_PDEATHSIG` would miss grandchildren, and would fire when
/// the spawning thread exits. The outer loop catches processes that fork during a scan.
const WATCHDOG_SCRIPT: &str = r#"
read -r _
while :; do
    found=
    for process in /proc/[0-9]*; do
        [ "$process/ns/net" -ef /proc/$$/fd/1 ] && kill -KILL "${process#/proc/}" && found=1
    done
    [ -n "$found" ] || break
done
"#;

pub(crate) struct Namespace {
    descriptors: Arc<Descriptors>,
    /// The private `/etc/hosts` and the watchdog. The machine's own namespaces have neither.
    isolation: Option<(File, Mutex<Child>)>,
}

struct Descriptors {
    network: File,
    mount: File,
}

impl Namespace {
    pub fn create() -> Result<Self> {
        let (descriptors, hosts_file) = run_on_new_thread(|| {
            unshare(CloneFlags::CLONE_NEWNET | CloneFlags::CLONE_NEWNS).with_operation("create namespaces")?;
            mount(None::<&str>, "/", None::<&str>, MsFlags::MS_REC | MsFlags::MS_SLAVE, None::<&str>)
                .with_operation("stop mount propagation")?;
            let hosts_file = mount_private_file("/etc/hosts", LOCALHOST_ENTRIES).with_operation("mount /etc/hosts")?;
            // The machine's name server is unreachable; a closed local port makes look-ups fail without a timeout.
            if Path::new("/etc/resolv.conf").exists() {
                mount_private_file("/etc/resolv.conf", "nameserver 127.0.0.1\n")
                    .with_operation("mount /etc/resolv.conf")?;
            }
            Ok::<_, Error>((Descriptors::open_current()?, hosts_file))
        })?;
        let watchdog = Command::new("sh")
            .args(["-c", WATCHDOG_SCRIPT, "weir-lab-watchdog"])
            .stdin(Stdio::piped())
            .stdout(descriptors.network.try_clone().with_operation("duplicate the namespace descriptor")?)
            .stderr(Stdio::null())
            // A signal to the lab's process group, such as Ctrl-C, must not reach the watchdog.
            .process_group(0)
            .spawn()
            .with_operation("start the watchdog")?;
        let namespace =
            Self { descriptors: Arc::new(descriptors), isolation: Some((hosts_file, Mutex::new(watchdog))) };
        namespace.run_ip("link set lo up")?;
        // Cached RTT and ssthresh would carry one connection's history into the next measurement.
        namespace.set_sysctl("net.ipv4.tcp_no_metrics_save", "1")?;
        Ok(namespace)
    }

    /// Returns the namespaces of the calling thread.
    pub fn open_machine() -> Result<Self> {
        Ok(Self { descriptors: Arc::new(Descriptors::open_current()?), isolation: None })
    }

    pub fn is_machine(&self) -> bool {
        self.isolation.is_none()
    }

    pub fn command(&self, program: impl AsRef<OsStr>) -> Command {
        let descriptors = self.descriptors.clone();
        let mut command = Command::new(program);
        // SAFETY: `enter` makes only system calls, and neither allocates nor locks.
        unsafe { command.pre_exec(move || descriptors.enter()) };
        command
    }

    pub fn run<T: Send>(&self, function: impl FnOnce() -> T + Send) -> T {
        run_on_new_thread(|| self.descriptors.enter_and_call(function))
    }

    pub fn spawn<T: Send + 'static>(&self, function: impl FnOnce() -> T + Send + 'static) -> thread::JoinHandle<T> {
        let descriptors = self.descriptors.clone();
        thread::spawn(move || descriptors.enter_and_call(function))
    }

    /// Runs `ip` commands, one per line.
    pub fn run_ip(&self, script: &str) -> Result<()> {
        self.run_tool("ip", &["-batch", "-"], script)
    }

    pub fn run_nft(&self, script: &str) -> Result<()> {
        self.run_tool("nft", &["-f", "-"], script)
    }

    fn run_tool(&self, program: &str, arguments: &[&str], input: &str) -> Result<()> {
        let run = || {
            let mut command = self.command(program);
            command.args(arguments).stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::piped());
            let mut child = command.spawn()?;
            // A write fails only if the tool has exited, and then its status and stderr give the cause.
            let _ = writeln!(child.stdin.take().expect("stdin is piped"), "{input}");
            child.wait_with_output()
        };
        let output = run().with_operation(format!("run `{program}`"))?;
        if output.status.success() {
            return Ok(());
        }
        Err(Error::Tool {
            program: format!("{program} {}", arguments.join(" ")),
            input: input.to_owned(),
            stderr: String::from_utf8_lossy(&output.stderr).trim().to_owned(),
        })
    }

    pub fn set_sysctl(&self, key: &str, value: &str) -> Result<()> {
        // Keys outside `net` are not per network namespace, so writing one would change the machine.
        if !key.starts_with("net.") || key.contains('/') {
            return Err(Error::InvalidArgument(format!("sysctl key {key:?} is not of the form net.NAME")));
        }
        let path = format!("/proc/sys/{}", key.replace('.', "/"));
        self.run(|| fs::write(path, value)).with_operation(format!("set sysctl {key} to {value:?}"))
    }

    pub fn write_hosts_file(&self, entries: &str) -> Result<()> {
        let content = format!("{LOCALHOST_ENTRIES}{entries}");
        let Some((file, _)) = &self.isolation else {
            return Err(Error::InvalidArgument("cannot replace /etc/hosts of the machine".to_owned()));
        };
        (file.write_all_at(content.as_bytes(), 0))
            .and_then(|()| file.set_len(content.len() as u64))
            .with_operation("write /etc/hosts")
    }

    /// Creates a TUN device, sets it up and returns its non-blocking descriptor. It has no offloads, so the kernel
    /// hands over complete packets of at most [`MTU`] bytes.
    pub fn create_tun(&self, name: &str) -> Result<Arc<File>> {
        let device = self.run(|| open_tun(name)).with_operation(format!("create TUN device {name}"))?;
        // Without a link-local address the kernel sends no router solicitations.
        self.run_ip(&format!(
            "link set {name} addrgenmode none\nlink set {name} mtu {MTU} txqueuelen {TUN_QUEUE_LENGTH} up"
        ))?;
        Ok(Arc::new(device))
    }

    /// Returns how many packets the kernel dropped because the router did not read them in time.
    pub fn get_transmit_drop_count(&self) -> Result<u64> {
        const TRANSMIT_DROP_COLUMN: usize = 11;
        let table = self.run(|| fs::read_to_string("/proc/thread-self/net/dev")).with_operation("read net/dev")?;
        let parse = |line: &str| line.split_once(':')?.1.split_whitespace().nth(TRANSMIT_DROP_COLUMN)?.parse().ok();
        Ok(table.lines().filter_map::<u64, _>(parse).sum())
    }

    /// Kills every process in the namespace and returns when none is left. Only the first call has an effect.
    pub fn kill_processes(&self) {
        // `wait` closes the watchdog's stdin first.
        if let Some((_, watchdog)) = &self.isolation {
            let _ = watchdog.lock().unwrap_or_else(PoisonError::into_inner).wait();
        }
    }
}

impl Drop for Namespace {
    fn drop(&mut self) {
        self.kill_processes();
    }
}

impl Descriptors {
    fn open_current() -> Result<Self> {
        let open = |path: &str| File::open(path).with_operation(format!("open {path}"));
        Ok(Self { network: open("/proc/thread-self/ns/net")?, mount: open("/proc/thread-self/ns/mnt")? })
    }

    /// Moves the calling thread into both namespaces. It must be safe between `fork` and `exec`.
    fn enter(&self) -> io::Result<()> {
        // Entering a mount namespace needs unshared file system attributes and resets the working directory.
        let mut directory = [0; libc::PATH_MAX as usize];
        // SAFETY: the pointer and length describe `directory`.
        if unsafe { libc::getcwd(directory.as_mut_ptr(), directory.len()) }.is_null() {
            return Err(io::Error::last_os_error());
        }
        unshare(CloneFlags::CLONE_FS)?;
        setns(&self.mount, CloneFlags::CLONE_NEWNS)?;
        setns(&self.network, CloneFlags::CLONE_NEWNET)?;
        // SAFETY: `getcwd` wrote a NUL-terminated path.
        if unsafe { libc::chdir(directory.as_ptr()) } < 0 {
            return Err(io::Error::last_os_error());
        }
        Ok(())
    }

    fn enter_and_call<T>(&self, function: impl FnOnce() -> T) -> T {
        self.enter().expect("cannot enter the host's namespaces");
        function()
    }
}

/// Namespace changes apply to one thread, so a new thread keeps the caller in its own namespaces. It also keeps the
/// main thread out of them, which the watchdog relies on.
fn run_on_new_thread<T: Send>(function: impl FnOnce() -> T + Send) -> T {
    thread::scope(|scope| scope.spawn(function).join()).unwrap_or_else(|payload| panic::resume_unwind(payload))
}

/// Covers `target` with an unlinked file, which disappears with the mount namespace.
fn mount_private_file(target: &str, content: &str) -> io::Result<File> {
    let mut file = tempfile::NamedTempFile::new()?;
    file.write_all(content.as_bytes())?;
    file.as_file().set_permissions(fs::Permissions::from_mode(0o644))?;
    mount(Some(file.path()), target, None::<&str>, MsFlags::MS_BIND, None::<&str>)?;
    Ok(file.into_file())
}

fn open_tun(name: &str) -> io::Result<File> {
    let device = OpenOptions::new().read(true).write(true).custom_flags(libc::O_NONBLOCK).open("/dev/net/tun")?;
    // SAFETY: all-zero bytes are a valid `ifreq`.
    let mut request: libc::ifreq = unsafe { std::mem::zeroed() };
    for (slot, byte) in request.ifr_name[..libc::IFNAMSIZ - 1].iter_mut().zip(name.bytes()) {
        *slot = byte as libc::c_char;
    }
    request.ifr_ifru.ifru_flags = (libc::IFF_TUN | libc::IFF_NO_PI) as libc::c_short;
    // SAFETY: TUNSETIFF reads and writes one `ifreq`.
    if unsafe { libc::ioctl(device.as_raw_fd(), libc::TUNSETIFF, &mut request) } < 0 {
        return Err(io::Error::last_os_error());
    }
    Ok(device)
}
