//! `weir forward`: changes the running client's forwards, and the configuration file to match.

use std::{
    fs,
    net::{Ipv4Addr, SocketAddr},
    path::Path,
};

use anyhow::{Context, Result, ensure};
use toml_edit::{DocumentMut, Item, Table};
use weir_directory::Destination;
use weir_local::{ControlClient, control::ControlError};

use crate::config::Config;

#[derive(clap::Subcommand)]
pub enum ForwardCommand {
    /// Make a local port lead to a service
    Add {
        service: Destination,
        /// PORT or IP:PORT
        #[arg(value_parser = parse_listen_address)]
        address: SocketAddr,
    },
    /// Close a service's local port. Its open streams continue
    Remove { service: Destination },
}

fn parse_listen_address(text: &str) -> Result<SocketAddr, std::net::AddrParseError> {
    text.parse().map(|port: u16| (Ipv4Addr::LOCALHOST, port).into()).or_else(|_| text.parse())
}

pub async fn run_command(command: ForwardCommand, config: Config) -> Result<()> {
    let path = config.path.clone().or_else(Config::get_default_path).context("the user has no home directory")?;
    let control = match ControlClient::locate(&config.get_state_directory()?) {
        Err(ControlError::NotRunning) => None,
        result => Some(result?),
    };
    match command {
        ForwardCommand::Add { service, mut address } => {
            config.client.local.check_address(&format!("forwards.{service}"), address)?;
            if let Some(control) = &control {
                address = control.add_forward(&service, address).await?;
            }
            save_forward(&path, &service, Some(address))?;
            println!("{address} leads to {service}{}.", if control.is_some() { "" } else { " once the client runs" });
        }
        ForwardCommand::Remove { service } => {
            let was_running = match &control {
                Some(control) => control.remove_forward(&service).await?.is_some(),
                None => false,
            };
            let was_saved = config.client.local.forwards.contains_key(&service);
            ensure!(was_running || was_saved, "there is no forward named {service}; `weir status` lists them");
            save_forward(&path, &service, None)?;
        }
    }
    Ok(())
}

/// Keeps the file's comments and permissions.
fn save_forward(path: &Path, service: &Destination, address: Option<SocketAddr>) -> Result<()> {
    let save = || -> Result<()> {
        let text = if path.exists() { fs::read_to_string(path)? } else { String::new() };
        let path = if path.exists() { path.canonicalize()? } else { path.into() };
        let permissions = fs::metadata(&path).map(|metadata| metadata.permissions());
        weir_directory::write_private_file(&path, edit_forwards(&text, service, address)?.as_bytes())?;
        Ok(permissions.map_or(Ok(()), |permissions| fs::set_permissions(&path, permissions))?)
    };
    save().with_context(|| format!("cannot save the change in {}", path.display()))
}

fn edit_forwards(text: &str, service: &Destination, address: Option<SocketAddr>) -> Result<String> {
    let mut document: DocumentMut = text.parse()?;
    let mut item = document.as_item_mut();
    for key in ["client", "forwards"] {
        let mut table = Table::new();
        table.set_implicit(true);
        let new_item = if item.is_table() { Item::Table(table) } else { table.into_inline_table().into() };
        item = item.as_table_like_mut().context("it is not a table")?.entry(key).or_insert(new_item);
    }
    let forwards = item.as_table_like_mut().context("client.forwards is not a table")?;
    let spellings = forwards.iter().map(|(key, _)| key.to_owned()).filter(|key| key.parse().as_ref() == Ok(service));
    for key in spellings.collect::<Vec<_>>() {
        forwards.remove(&key);
    }
    if let Some(address) = address {
        forwards.insert(&service.to_string(), address.to_string().into());
    }
    Ok(document.to_string())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_way_to_write_the_table_is_edited() {
        let (service, address) = ("ssh.example:22".parse().unwrap(), "127.0.0.1:2222".parse().unwrap());
        for text in [
            "# Comment",
            "\u{feff}# Comment\r\n[client]\r\nsocks = 'off'\r\n[log]\r\n",
            "# Comment\nclient = { socks = 'off' }",
            "# Comment\nlog.level = 'warn'\nclient.forwards.'SSH.example:22' = '127.0.0.1:1'",
            "# Comment\n[client]\nforwards = { 'ssh.example.:22' = '127.0.0.1:1' }",
        ] {
            let get_forwards = |text: &str| Config::parse(text).unwrap().client.local.forwards;
            let added = edit_forwards(text, &service, Some(address)).unwrap();
            assert_eq!(get_forwards(&added), [(service.clone(), address)].into(), "{added}");
            assert!(get_forwards(&edit_forwards(&added, &service, None).unwrap()).is_empty());
            assert!(added.contains("# Comment"), "{added}");
        }
    }
}
