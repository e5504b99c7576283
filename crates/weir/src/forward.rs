//! `weir forward`: changes the running client's forwards, and the configuration file to match.

use std::{
    fs::{self, File},
    io::{self, Write},
    net::{Ipv4Addr, SocketAddr, TcpListener},
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use toml_edit::{Document, DocumentMut, Item, Table, Value};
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
    let file = ConfigFile::open(&path).with_context(|| format!("cannot edit {}", path.display()))?;
    // Another command may have changed the file before this one had the lock.
    let saved = Config::parse(&file.text)?.client.local;
    let control = match ControlClient::locate(&config.get_state_directory()?) {
        Err(ControlError::NotRunning) => None,
        result => Some(result?),
    };
    match command {
        ForwardCommand::Add { service, mut address } => {
            Config::parse(&edit_forwards(&file.text, &service, Some(address))?)?.check_client_addresses()?;
            if let Some(control) = &control {
                address = control.add_forward(&service, address).await?;
            } else {
                ensure!(
                    find_bind_error(address) != Some(io::ErrorKind::PermissionDenied),
                    "this user may not listen on {address}; choose another port, from 1024 up"
                );
            }
            let previous = saved.forwards.get(&service).copied();
            save_or_restore(&file, control.as_ref(), &service, Some(address), previous).await?;
            let condition = match (&control, saved.control) {
                (Some(_), _) => "",
                (None, Some(_)) => " once the client runs",
                (None, None) => " once the client starts or gets SIGHUP, because client.control is off",
            };
            println!("{address} leads to {service}{condition}.");
            if let Some(previous) = previous.filter(|previous| *previous != address) {
                println!("It replaces the forward on {previous}.");
            }
        }
        ForwardCommand::Remove { service } => {
            let previous = match &control {
                Some(control) => control.remove_forward(&service).await?,
                None => None,
            };
            let address = previous.or(saved.forwards.get(&service).copied());
            let address =
                address.with_context(|| format!("there is no forward named {service}; `weir status` lists them"))?;
            let is_in_use = || find_bind_error(address) == Some(io::ErrorKind::AddrInUse);
            ensure!(
                control.is_some() || saved.control.is_some() || !is_in_use(),
                "cannot close {address}, because client.control is off; stop the client first, or edit {} and send it SIGHUP",
                path.display()
            );
            save_or_restore(&file, control.as_ref(), &service, None, previous).await?;
        }
    }
    Ok(())
}

fn find_bind_error(address: SocketAddr) -> Option<io::ErrorKind> {
    TcpListener::bind(address).err().map(|error| error.kind())
}

/// If the file cannot take the change, the running client goes back to `previous_address`.
async fn save_or_restore(
    file: &ConfigFile,
    control: Option<&ControlClient>,
    service: &Destination,
    address: Option<SocketAddr>,
    previous_address: Option<SocketAddr>,
) -> Result<()> {
    let result = edit_forwards(&file.text, service, address).and_then(|text| Ok(file.replace_text(&text)?));
    if let Some(control) = control.filter(|_| result.is_err()) {
        match previous_address {
            Some(address) => drop(control.add_forward(service, address).await),
            None => drop(control.remove_forward(service).await),
        }
    }
    result.with_context(|| format!("cannot save the change in {}", file.path.display()))
}

/// The configuration file, which no other `weir forward` edits until this is dropped.
struct ConfigFile {
    path: PathBuf,
    text: String,
    /// The file's directory, since the file itself is replaced. Windows cannot lock one, and gets a file in it.
    lock: File,
}

impl ConfigFile {
    fn open(path: &Path) -> io::Result<Self> {
        let path = if path.exists() { path.canonicalize() } else { std::path::absolute(path) }?;
        let directory = path.parent().ok_or(io::ErrorKind::InvalidInput)?;
        fs::create_dir_all(directory)?;
        let lock = if cfg!(unix) { File::open(directory) } else { File::create(path.with_added_extension("lock")) }?;
        lock.lock()?;
        let text = if path.exists() { fs::read_to_string(&path)? } else { String::new() };
        Ok(Self { path, text, lock })
    }

    /// Keeps the file's owner and permissions. A new file is owner-only.
    fn replace_text(&self, text: &str) -> io::Result<()> {
        let mut file = tempfile::NamedTempFile::new_in(self.path.parent().ok_or(io::ErrorKind::InvalidInput)?)?;
        file.write_all(text.as_bytes())?;
        if let Ok(metadata) = fs::metadata(&self.path) {
            file.as_file().set_permissions(metadata.permissions())?;
            #[cfg(unix)]
            {
                use std::os::unix::fs::{MetadataExt, PermissionsExt, fchown};
                fchown(&file, Some(metadata.uid()), None)?;
                // The owner need not be in the file's group. The owner's own group then gets what others have.
                if fchown(&file, None, Some(metadata.gid())).is_err() {
                    let mode = (metadata.mode() & !0o070) | (metadata.mode() & 0o007) << 3;
                    file.as_file().set_permissions(fs::Permissions::from_mode(mode))?;
                }
            }
        }
        file.as_file().sync_all()?;
        file.persist(&self.path)?;
        if cfg!(unix) { self.lock.sync_all() } else { Ok(()) }
    }
}

/// Removes the entries of `service` that have a line of their own. The library would remove the comments around them.
fn remove_entry_lines(text: &str, service: &Destination) -> Result<String> {
    let (document, mut edited) = (Document::parse(text)?, text.to_owned());
    let forwards = document.get("client").and_then(|client| client.get("forwards")?.as_table());
    let entries = forwards.into_iter().flatten().filter(|(key, _)| key.parse().as_ref() == Ok(service));
    for span in entries.filter_map(|(_, value)| value.span()).collect::<Vec<_>>().into_iter().rev() {
        let line_start = text[..span.start].rfind('\n').map_or(0, |index| index + 1);
        let remainder = text[span.end..].trim_start_matches([' ', '\t', '\r']);
        edited.replace_range(line_start..text.len() - remainder.strip_prefix('\n').unwrap_or(remainder).len(), "");
    }
    Ok(edited)
}

fn edit_forwards(text: &str, service: &Destination, address: Option<SocketAddr>) -> Result<String> {
    let text = if address.is_some() { text } else { &remove_entry_lines(text, service)? };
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
    let mut keys = spellings.collect::<Vec<_>>().into_iter();
    if let Some(address) = address {
        let mut value = Value::from(address.to_string());
        match keys.next().and_then(|key| forwards.get_mut(&key)?.as_value_mut()) {
            Some(previous) => {
                *value.decor_mut() = previous.decor().clone();
                *previous = value;
            }
            None => drop(forwards.insert(&service.to_string(), value.into())),
        }
    }
    for key in keys {
        forwards.remove(&key);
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

    #[test]
    fn comments_around_a_forward_outlast_its_move_and_its_removal() {
        let (service, address) = ("files".parse().unwrap(), "127.0.0.1:2".parse().ok());
        for (header, key) in [("[client.forwards]\n", "files"), ("", "client.forwards.Files")] {
            let text = format!("{header}# Earlier\n\n# Above\n{key} = \"127.0.0.1:1\" # Beside\n# Below\n");
            assert_eq!(edit_forwards(&text, &service, address).unwrap(), text.replace(":1\"", ":2\""));
            let expected = format!("{header}# Earlier\n\n# Above\n# Beside\n# Below\n");
            assert_eq!(edit_forwards(&text, &service, None).unwrap(), expected);
        }
    }
}
