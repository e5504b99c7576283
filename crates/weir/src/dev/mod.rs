//! `weir dev`: a whole network on loopback, each node its own process.

mod arguments;
mod children;
mod plan;
mod ports;
mod provision;
mod readiness;

use std::{
    fs::{self, File, TryLockError},
    io::{self, Write},
    net::Ipv4Addr,
    path::{Path, PathBuf},
    time::Instant,
};

use anyhow::{Context, Result, bail};
use tokio::net::TcpListener;

pub use self::arguments::DevArgs;
use self::{
    children::Children,
    plan::{NODES_DIRECTORY, NodeRole, Plan, Service},
};
use crate::{http, signals::StopSignals};

const NETWORK_FILE: &str = "network.json";
const LOCK_FILE: &str = "dev.lock";
const DEMO_SERVICE: &str = "demo";

pub async fn run_network(args: DevArgs) -> Result<()> {
    let mut stop_signals = StopSignals::new()?;
    weir_transport::platform::raise_descriptor_limit().context("cannot raise the descriptor limit")?;
    let demo_listener = if args.services.is_empty() {
        Some(TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await.context("cannot listen on loopback")?)
    } else {
        None
    };
    let services = match &demo_listener {
        Some(listener) => {
            let service: Service = format!("{DEMO_SERVICE}={}", listener.local_addr()?).parse()?;
            vec![Service { port: 80, ..service }]
        }
        None => args.services.clone(),
    };
    let mut temporary_directory = None;
    let directory = match &args.state_dir {
        Some(directory) => std::path::absolute(directory)?,
        None => temporary_directory.insert(tempfile::TempDir::with_prefix("weir-dev-")?).path().into(),
    };
    let plan = Plan::new(&args, services, directory)?;
    let _lock =
        claim_directory(&plan.directory).with_context(|| format!("--state-dir {}", plan.directory.display()))?;

    let mut children = Children::new()?;
    let is_demo = demo_listener.is_some();
    let run_nodes = async {
        let started_at = Instant::now();
        let console_link = provision::create_network(&plan).await?;
        start_network(&plan, &mut children).await?;
        print_text(&format_summary(&plan, is_demo, started_at));
        print_text(&format!("\nOpen the web console:\n  {console_link}\n"));
        loop {
            let (name, status) = children.wait_for_exit().await;
            print_text(&format!("{name} has ended ({status}). Its `command` in {NETWORK_FILE} restarts it.\n"));
        }
    };
    let serve_demo = async {
        let Some(listener) = demo_listener else { return std::future::pending().await };
        let create_body = async || "Hello from the demo service, through three Weir relays.\n".into();
        http::serve_document(listener, "/", "text/plain", create_body).await;
    };
    let result = tokio::select! {
        biased;
        () = stop_signals.receive() => Ok(()),
        () = serve_demo => Ok(()),
        result = run_nodes => result,
    };
    children.stop_all().await;
    // The error message refers to the logs.
    if let Some(directory) = temporary_directory.as_mut() {
        directory.disable_cleanup(result.is_err());
    }
    result
}

/// Locks `directory` against another `weir dev`, and removes the network of an earlier one.
fn claim_directory(directory: &Path) -> Result<File> {
    let (lock_path, nodes_path) = (directory.join(LOCK_FILE), directory.join(NODES_DIRECTORY));
    if nodes_path.exists() && !lock_path.exists() {
        bail!("`{NODES_DIRECTORY}` exists and is not from `weir dev`, which would replace it");
    }
    fs::create_dir_all(directory)?;
    let lock = File::create(lock_path)?;
    match lock.try_lock() {
        Err(TryLockError::WouldBlock) => bail!("another `weir dev` is using it"),
        result => result?,
    }
    for result in [fs::remove_file(directory.join(NETWORK_FILE)), fs::remove_dir_all(nodes_path)] {
        result.or_else(|error| if error.kind() == io::ErrorKind::NotFound { Ok(()) } else { Err(error) })?;
    }
    Ok(lock)
}

async fn start_network(plan: &Plan, children: &mut Children) -> Result<()> {
    // A node that dialed before its peer listens would wait out a retry delay.
    for role in [NodeRole::Controller, NodeRole::Relay, NodeRole::Connector, NodeRole::Client] {
        for node in plan.select_nodes(role) {
            children.spawn_node(node).with_context(|| format!("cannot start {}", node.name))?;
            // Lets a stop signal through.
            tokio::task::yield_now().await;
        }
        tokio::select! {
            result = readiness::wait_until_ready(plan, role) => result?,
            (name, status) = children.wait_for_exit() => {
                let node = plan.nodes.iter().find(|node| node.name == name).expect("every child is a node");
                let output = fs::read_to_string(node.get_output_path()).unwrap_or_default();
                bail!("{name} ended during startup ({status}); see {}\n{}", node.log.display(), output.trim_end());
            }
        }
    }
    let text = serde_json::to_string_pretty(&plan.describe_network(|node| children.get_pid(&node.name)))? + "\n";
    let (path, temporary_path) = (plan.directory.join(NETWORK_FILE), plan.directory.join("network.json.tmp"));
    fs::write(&temporary_path, text)
        .and_then(|()| fs::rename(&temporary_path, &path))
        .with_context(|| format!("cannot write {}", path.display()))
}

fn format_summary(plan: &Plan, is_demo: bool, started_at: Instant) -> String {
    let count_nodes = |role| plan.select_nodes(role).count();
    let (client, Service { name, port, .. }) = (&plan.clients[0], &plan.services[0]);
    let network_path: PathBuf = plan.directory.join(NETWORK_FILE);
    format!(
        "Ready in {:.2} s. Relays: {}, connectors: {}, clients: {}. Ctrl-C stops them.\n\
         Addresses, logs and configuration files: {}\n\n\
         {}\n  curl --proxy socks5h://{} http://{name}.weir:{port}/\n\n\
         Port forward to {name}: {}\n",
        started_at.elapsed().as_secs_f64(),
        count_nodes(NodeRole::Relay),
        count_nodes(NodeRole::Connector),
        count_nodes(NodeRole::Client),
        network_path.display(),
        if is_demo { "Reach the demo service:".into() } else { format!("Reach {name}, if it speaks HTTP:") },
        client.socks,
        client.forwards[name],
    )
}

/// The network keeps running if standard output is closed.
fn print_text(text: &str) {
    _ = io::stdout().write_all(text.as_bytes());
}
