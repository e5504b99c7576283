//! Creates the network in the controller's database, and every node's files.

use std::fs;

use anyhow::{Context, Result};
use futures_util::{StreamExt, TryStreamExt, stream};
use weir_controller::{
    Controller, MintRequest,
    admin::{AdminCredential, api::AdminRole},
};
use weir_directory::{Identity, write_private_file};

use super::plan::{GROUP, Node, NodeRole, Plan};
use crate::config::Config;

/// Each state file is synced to disk, and concurrent syncs share a journal commit.
const CONCURRENT_WRITE_COUNT: usize = 32;

/// Returns the console's login link.
pub async fn create_network(plan: &Plan) -> Result<String> {
    for node in &plan.nodes {
        fs::create_dir_all(node.get_state_directory().path())
            .and_then(|()| fs::write(&node.config, node.settings.to_string()))
            .with_context(|| format!("cannot write {}", node.config.display()))?;
    }
    let config = Config::load(Some(&plan.get_controller().config))?;
    let (state_directory, addresses) = (config.get_state_directory()?, vec![config.controller.listen.to_string()]);
    let controller = Controller::create_network(config.controller, state_directory.clone(), addresses).await?;
    AdminCredential::issue(&state_directory, "admin".parse()?)?
        .save(&state_directory.path().join("admin-credential"))?;
    let topology = plan.format_topology()?;
    fs::write(plan.get_topology_path(), &topology)?;
    controller.apply_topology(&topology).await?;
    let console_link = controller.create_console_link("console".parse()?, AdminRole::HelpDesk).await?;
    write_private_file(&plan.get_console_link_path(), format!("{console_link}\n").as_bytes())?;

    let nodes = &plan.nodes[1..];
    let create_request = |node: &Node| {
        let groups = if node.role == NodeRole::Client { vec![GROUP.parse()?] } else { Vec::new() };
        Ok(MintRequest { name: node.name.parse()?, groups })
    };
    let identities = controller.mint_identities(nodes.iter().map(create_request).collect::<Result<_>>()?).await?;
    let directory = controller.load_directory().await?;
    controller.close().await;

    let save_state = async |(node, identity): (&Node, Identity)| -> Result<()> {
        let (state_directory, directory) = (node.get_state_directory(), directory.clone());
        let write_files = move || {
            state_directory.save_identity(&identity)?;
            state_directory.save_directory(&directory)
        };
        Ok(tokio::task::spawn_blocking(write_files).await??)
    };
    stream::iter(nodes.iter().zip(identities))
        .map(Ok)
        .try_for_each_concurrent(CONCURRENT_WRITE_COUNT, save_state)
        .await?;
    Ok(console_link)
}
