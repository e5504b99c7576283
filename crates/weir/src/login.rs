//! `weir login`.

use std::{
    env,
    process::{Command, Stdio},
    time::Duration,
};

use anyhow::{Context, Result, anyhow};
use weir_directory::{Name, StateDirectory};
use weir_enrollment::{
    Login,
    api::{NETWORK_DOCUMENT_PATH, NetworkDocument},
    web::{Url, WebRequest, parse_secure_url},
};
use weir_transport::Dialer;

use crate::{config::Config, enroll::report_enrollment};

const DISCOVERY_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(clap::Args)]
pub struct LoginArgs {
    /// The network's address, such as weir.example.com [default: the network of this device]
    network: Option<String>,
    /// How to reach the identity provider [default: browser, or code on a machine without a display]
    #[arg(long)]
    flow: Option<Flow>,
    /// The name of this device [default: the host name]
    #[arg(long)]
    device: Option<Name>,
    /// Replace an identity of another name or network
    #[arg(long)]
    replace: bool,
}

#[derive(Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
enum Flow {
    /// Sign in with a browser on this machine
    Browser,
    /// Type a code into a browser on any machine
    Code,
}

pub async fn run_login(config: Config, args: LoginArgs) -> Result<()> {
    let (dialer, state_directory) = (config.create_dialer()?, config.get_state_directory()?);
    let previous = state_directory.load_identity().ok().flatten();
    let network = match &args.network {
        Some(network) => Some(discover_network(&dialer, network).await?),
        None => None,
    };
    let device = args.device.unwrap_or_else(get_host_name);
    let login = Login::start(&dialer, &state_directory, network, device, args.replace).await?;
    let browser = create_browser_command();
    let default_flow = if browser.is_none() && login.has_device_flow() { Flow::Code } else { Flow::Browser };
    let mut exemption = None;
    let mut exempt_host = |url: &Url| exemption = Some(exempt_from_device(&state_directory, url));
    let identity = if args.flow.unwrap_or(default_flow) == Flow::Code {
        let show_code = |url: &Url, code: &str| {
            exempt_host(url);
            eprintln!("Open {url} on any device, and enter the code {code}");
        };
        login.run_device_flow(show_code).await?
    } else {
        let open_url = |url: &Url| {
            exempt_host(url);
            eprintln!("Sign in with your browser. If none opens, go to:\n{url}");
            if let Some(mut command) = browser {
                let _ = command
                    .arg(ToString::to_string(url))
                    .stdin(Stdio::null())
                    .stdout(Stdio::null())
                    .stderr(Stdio::null())
                    .spawn();
            }
        };
        login.run_browser_flow(open_url).await?
    };
    report_enrollment(config, previous, &identity).await
}

/// Keeps the host of `url` out of a running client's TUN device until the result is dropped. A first login has no state directory yet.
#[cfg(target_os = "linux")]
fn exempt_from_device(state_directory: &StateDirectory, url: &Url) -> Option<weir_tun::LoginHost> {
    weir_tun::LoginHost::publish(state_directory.path(), url.host_str()?, url.port_or_known_default()?).ok()
}

#[cfg(not(target_os = "linux"))]
fn exempt_from_device(_: &StateDirectory, _: &Url) {}

/// `network` is `HOST`, `HOST:PORT` or an `https` URL.
async fn discover_network(dialer: &Dialer, network: &str) -> Result<NetworkDocument> {
    let network = network.trim();
    let text = if network.contains("://") { network.into() } else { format!("https://{network}") };
    let url = parse_secure_url(&text).ok().filter(|url| url.username().is_empty());
    let mut url = url.with_context(|| format!("{network:?} is not a network's address, such as weir.example.com"))?;
    url.set_path(NETWORK_DOCUMENT_PATH);
    let request = WebRequest { url: &url, authorization: None, form: None, timeout: DISCOVERY_TIMEOUT };
    let (status, body) = request.send(dialer).await.map_err(|error| anyhow!("cannot fetch {error}"))?;
    let document = serde_json::from_slice(&body).ok().filter(|_| status.is_success());
    document.with_context(|| format!("{url} answers with status {status}, and describes no network with sign-in"))
}

/// Returns the command that opens its next argument, unless the user cannot see a browser of this machine.
fn create_browser_command() -> Option<Command> {
    let get_variable = |name| env::var_os(name).filter(|value| !value.is_empty());
    if let Some(program) = get_variable("BROWSER") {
        Some(Command::new(program))
    } else if get_variable("SSH_CONNECTION").is_some() {
        None
    } else if cfg!(windows) {
        let mut command = Command::new("rundll32");
        command.arg("url.dll,FileProtocolHandler");
        Some(command)
    } else if cfg!(target_os = "macos") {
        Some(Command::new("open"))
    } else {
        get_variable("DISPLAY").or(get_variable("WAYLAND_DISPLAY")).map(|_| Command::new("xdg-open"))
    }
}

/// Returns `device` if the host name is not a valid name.
fn get_host_name() -> Name {
    let host_name = gethostname::gethostname().to_string_lossy().split('.').next().and_then(|label| label.parse().ok());
    host_name.unwrap_or_else(|| "device".parse().expect("the text is a name"))
}
