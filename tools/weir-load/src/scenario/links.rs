//! Emulated links between the nodes of a run.

use std::collections::BTreeMap;
use std::net::{SocketAddr, ToSocketAddrs};
use std::process::Command;
use std::sync::atomic::Ordering;

use anyhow::{Context, Result};
use weir_lab::{Lab, Link, LinkConfig, Selector, Stage};

use super::file::{Direction, Fault, Scenario};
use super::node::{Node, select_nodes};
use crate::sampler::Sample;

/// Selects local nodes by process, and others by the address of their host.
fn create_selector(nodes: &[&Node]) -> Result<Selector> {
    let mut addresses = Vec::new();
    for host in nodes.iter().filter_map(|node| node.remote_host.as_deref()) {
        addresses
            .extend((host, 0).to_socket_addrs().with_context(|| format!("cannot resolve {host}"))?.map(|it| it.ip()));
    }
    let local_nodes = nodes.iter().filter(|node| node.remote_host.is_none());
    Ok(Selector::from_shared_process_ids(local_nodes.map(|node| node.pid.clone()))
        .or(Selector::from_addresses(addresses)))
}

/// `all` stands for everything but `near`.
fn select_peers(nodes: &[Node], text: &str, near: &Selector) -> Result<Selector> {
    if text == "all" { Ok(!near.clone()) } else { create_selector(&select_nodes(nodes, text)?) }
}

/// Adds the scenario's links. Each is emulated on the host of its first side. Plain TCP to `plain_ports` crosses
/// the first instance of each, and without `nodes` nothing else does.
pub(super) fn add_links(lab: &Lab, scenario: &Scenario, nodes: Option<&[Node]>, plain_ports: &[u16]) -> Result<()> {
    let plain_servers = Selector::from_ports(plain_ports.iter().copied());
    for (name, link) in &scenario.link {
        let [first, second] = &link.between;
        let mut members = nodes.map(|nodes| select_nodes(nodes, first)).transpose()?.unwrap_or_default();
        members.retain(|node| node.remote_host.is_none());
        let groups = if link.each && nodes.is_some() { members.chunks(1).collect() } else { vec![&members[..]] };
        for (index, group) in groups.into_iter().enumerate() {
            let node_index =
                nodes.into_iter().flatten().position(|node| group.first().is_some_and(|it| it.name == node.name));
            // The first instance has the run's seed, so that every system meets the same drawn link.
            let offset = node_index.filter(|_| index > 0 || scenario.deployment.is_some()).unwrap_or(0) as u64;
            let [up_config, down_config] = link.create_configs(scenario.seed + (offset << 32))?;
            let up = lab.add_link(&format!("{name}-up/{index}"), up_config)?;
            let down = lab.add_link(&format!("{name}-down/{index}"), down_config)?;
            let near = create_selector(group)?;
            if let Some(nodes) = nodes {
                let far = select_peers(nodes, second, &near)?;
                lab.add_hop(Stage::Uplink, near.clone(), far.clone(), &up)?;
                // Otherwise each packet between the members would cross both directions.
                if first != second || link.each {
                    lab.add_hop(Stage::Downlink, far, near, &down)?;
                }
            }
            if index == 0 && !plain_ports.is_empty() {
                lab.add_hop(Stage::Uplink, !plain_servers.clone(), plain_servers.clone(), &up)?;
                lab.add_hop(Stage::Downlink, plain_servers.clone(), !plain_servers.clone(), &down)?;
            }
        }
    }
    Ok(())
}

/// Delays and drops packets between `regions` according to the matrices, of which `loss_percent` may be empty.
pub(super) fn add_region_links(
    lab: &Lab,
    regions: &[Selector],
    rtt_ms: &[Vec<f64>],
    loss_percent: &[Vec<f64>],
) -> Result<()> {
    for (row, source) in regions.iter().enumerate() {
        for (column, destination) in regions.iter().enumerate() {
            let get_value = |matrix: &[Vec<f64>]| matrix.get(row).and_then(|it| it.get(column)).copied().unwrap_or(0.0);
            let (delay, loss) = (get_value(rtt_ms) / 2.0, get_value(loss_percent) / 100.0);
            if delay + loss > 0.0 {
                let link =
                    lab.add_link(&format!("regions/{row}-{column}"), format!("delay={delay} loss={loss}").parse()?)?;
                lab.add_route(source, destination, &link)?;
            }
        }
    }
    Ok(())
}

pub(super) fn select_region(nodes: &[Node], region: &str) -> Result<Selector> {
    create_selector(&select_nodes(nodes, region).unwrap_or_default())
}

/// Returns the links that `fault` puts around `node`. They pass everything until they are configured.
pub(super) fn add_fault_links(lab: &Lab, nodes: &[Node], name: &str, fault: &Fault, node: &Node) -> Result<Vec<Link>> {
    let (mut near, peers) = (create_selector(&[node])?, fault.peers.as_deref().unwrap_or("all"));
    let mut far = select_peers(nodes, peers, &near)?;
    if let Some(rank) = fault.connection {
        let peers = (peers != "all").then(|| select_nodes(nodes, peers)).transpose()?;
        let ends = find_connection(node, peers.as_deref(), rank)?;
        [near, far] = ends.map(|address| Selector::from_ports([address.port()]));
    }
    let mut links = Vec::new();
    for (direction, suffix, stage, source, destination) in
        [(Direction::Out, "out", Stage::Uplink, &near, &far), (Direction::In, "in", Stage::Downlink, &far, &near)]
    {
        if fault.direction.is_none_or(|selected| selected == direction) {
            links.push(lab.add_link(&format!("{name}-{suffix}/{}", node.name), LinkConfig::default())?);
            lab.add_hop(stage, source.clone(), destination.clone(), &links[links.len() - 1])?;
        }
    }
    Ok(links)
}

/// Returns the two ends of the connection between `node` and `peers` that has `rank` by bytes carried.
fn find_connection(node: &Node, peers: Option<&[&Node]>, rank: usize) -> Result<[SocketAddr; 2]> {
    let output = Command::new("ss").args(["-HOtnpi", "state", "established"]).output().context("cannot run ss")?;
    let table = String::from_utf8_lossy(&output.stdout);
    let list_connections = |node: &Node| -> Vec<(u64, [SocketAddr; 2])> {
        let parse_row = |row: &str| {
            let fields: Vec<_> = row.split_whitespace().collect();
            let counts =
                fields.iter().filter_map(|it| it.strip_prefix("bytes_acked:").or(it.strip_prefix("bytes_received:")));
            let ends = [fields.get(2)?.parse().ok()?, fields.get(3)?.parse().ok()?];
            Some((counts.filter_map(|count| count.parse::<u64>().ok()).sum(), ends))
        };
        let owner = format!("pid={},", node.pid.load(Ordering::Relaxed));
        table.lines().filter(|row| row.contains(&owner)).filter_map(parse_row).collect()
    };
    let mut connections = list_connections(node);
    if let Some(peers) = peers {
        let far_ends: Vec<_> =
            peers.iter().flat_map(|peer| list_connections(peer)).map(|(_, [near, far])| [far, near]).collect();
        connections.retain(|(_, ends)| far_ends.contains(ends));
    }
    connections.sort_by_key(|&(byte_count, _)| std::cmp::Reverse(byte_count));
    let describe_error =
        || format!("{} has {} such connections, so none has rank {rank}", node.name, connections.len());
    Ok(connections.get(rank).with_context(describe_error)?.1)
}

/// Returns a sample of each link, whose role is its name without the instance, and one of the emulator. `totals`
/// holds the counters, because the lab's are reset for each sample.
pub(super) fn sample_links(lab: &Lab, time: f64, totals: &mut BTreeMap<String, [f64; 3]>) -> Vec<Sample> {
    let create_sample = |node: &str, values: &[(&str, f64)]| {
        let values = values.iter().map(|&(name, value)| (name.to_owned(), value)).collect();
        Sample { time, node: node.into(), role: node.split('/').next().unwrap_or(node).into(), values }
    };
    let statistics = lab.get_statistics();
    let [lateness, lookup] =
        [statistics.lateness, statistics.lookup_time].map(|it| it.get_quantile(0.99).as_secs_f64() * 1e3);
    let mut samples = vec![create_sample("lab", &[("lateness_p99_ms", lateness), ("lookup_p99_ms", lookup)])];
    for link in lab.get_links() {
        let (statistics, [bytes, busy_seconds, drops]) =
            (link.get_statistics(), totals.entry(link.get_name().into()).or_default());
        *bytes += statistics.byte_count as f64;
        *busy_seconds += statistics.busy_time.as_secs_f64();
        *drops += (statistics.queue_drop_count + statistics.loss_count) as f64;
        let queue_ms = statistics.queue_delay.get_maximum().as_secs_f64() * 1e3;
        let values = [("bytes", *bytes), ("busy_seconds", *busy_seconds), ("drops", *drops), ("queue_ms", queue_ms)];
        samples.push(create_sample(link.get_name(), &values));
    }
    lab.reset_statistics();
    samples
}
