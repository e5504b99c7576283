//! Decides when nodes are ready, through their metrics and the client's control API. No service is contacted.

use std::{net::SocketAddr, ops::RangeInclusive, time::Duration};

use anyhow::{Context, Result, bail, ensure};
use futures_util::future::try_join_all;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
    time::{Instant, sleep, timeout_at},
};
use weir_local::ControlClient;

use super::plan::{Node, NodeRole, Plan};
use crate::config::Config;

const STARTUP_TIMEOUT: Duration = Duration::from_secs(120);
const MIN_POLL_INTERVAL: Duration = Duration::from_millis(5);
/// Two paths of three relays each.
const DISJOINT_RELAY_COUNT: usize = 6;

/// A metric and the values that mean ready.
type Condition = (&'static str, RangeInclusive<usize>);

/// Waits for the nodes of `role`, which have just been started.
pub async fn wait_until_ready(plan: &Plan, role: NodeRole) -> Result<()> {
    let relay_count = plan.select_nodes(NodeRole::Relay).count();
    let config = Config::load(plan.select_nodes(role).next().map(|node| node.config.as_path()))?;
    match role {
        // It cannot catch up before the relays have started.
        NodeRole::Controller => wait_for_metrics(plan, role, &[]).await,
        NodeRole::Relay => wait_for_metrics(plan, role, &[("weir_relay_synchronized", 1..=1)]).await,
        NodeRole::Connector => {
            let attached_count = config.connector.to_connector_config().relay_count.min(relay_count);
            let attached_relays = ("weir_connector_attached_relays", attached_count..=relay_count);
            wait_for_metrics(plan, role, &[("weir_connector_synchronized", 1..=1), attached_relays]).await?;
            // A client that is told of only part of the network builds a standby that shares a relay.
            let total_count = attached_count * plan.select_nodes(role).count();
            let attachments = ("weir_relay_known_attachments", total_count..=usize::MAX);
            wait_for_metrics(plan, NodeRole::Relay, &[attachments, ("weir_relay_unreachable_relays", 0..=0)]).await
        }
        NodeRole::Client => {
            let needs_standby =
                config.client.to_client_config().standby_circuits && relay_count >= DISJOINT_RELAY_COUNT;
            wait_for_nodes(plan, role, async |node| check_client(plan, node, needs_standby).await).await?;
            wait_for_metrics(plan, NodeRole::Controller, &[("weir_controller_ready", 1..=1)]).await
        }
    }
}

async fn wait_for_metrics(plan: &Plan, role: NodeRole, conditions: &[Condition]) -> Result<()> {
    wait_for_nodes(plan, role, async |node| check_metrics(node, conditions).await).await
}

async fn wait_for_nodes(plan: &Plan, role: NodeRole, check_node: impl AsyncFn(&Node) -> Result<()>) -> Result<()> {
    try_join_all(plan.select_nodes(role).map(|node| poll_node(node, &check_node))).await.map(drop)
}

async fn poll_node(node: &Node, check_node: impl AsyncFn(&Node) -> Result<()>) -> Result<()> {
    let (started_at, mut last_error) = (Instant::now(), anyhow::anyhow!("it does not answer"));
    let deadline = started_at + STARTUP_TIMEOUT;
    while Instant::now() < deadline {
        match timeout_at(deadline, check_node(node)).await {
            Ok(Ok(())) => return Ok(()),
            Ok(Err(error)) => last_error = error,
            Err(_) => break,
        }
        // The interval grows, so that polling does not slow down a large network.
        sleep(MIN_POLL_INTERVAL.max(started_at.elapsed() / 8)).await;
    }
    bail!("{} is not ready after {STARTUP_TIMEOUT:?}: {last_error:#}; see {}", node.name, node.log.display())
}

async fn check_metrics(node: &Node, conditions: &[Condition]) -> Result<()> {
    let text = fetch_metrics(node.metrics).await.context("cannot read its metrics")?;
    for (name, expected) in conditions {
        let value = text.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(' ')?.parse::<usize>().ok());
        let value = value.with_context(|| format!("it has no metric {name}"))?;
        ensure!(expected.contains(&value), "{name} is {value}, expected {}", expected.start());
    }
    Ok(())
}

async fn fetch_metrics(address: SocketAddr) -> std::io::Result<String> {
    let (mut socket, mut response) = (TcpStream::connect(address).await?, String::new());
    socket.write_all(b"GET /metrics HTTP/1.0\r\n\r\n").await?;
    socket.read_to_string(&mut response).await?;
    Ok(response)
}

/// A ping builds the circuit that streams will use and crosses it to the connector. All services share one site.
async fn check_client(plan: &Plan, node: &Node, needs_standby: bool) -> Result<()> {
    let control = ControlClient::locate(&node.get_state_directory())?;
    control.ping_service(&plan.services[0].name).await?;
    if needs_standby {
        let status = control.get_status().await?;
        ensure!(status.sites.iter().any(|site| site.standby_path.is_some()), "it has no standby circuit");
    }
    Ok(())
}
