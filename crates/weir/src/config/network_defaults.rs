//! Fills the keys that a client's file leaves out with the network's defaults.

use std::{collections::BTreeMap, net::SocketAddr};

use toml::Table;
use weir_directory::{Destination, Directory, GroupId};
use weir_settings::client_defaults::read_defaults;

use super::{Config, client::ClientSettings};

const FORWARDS_KEY: &str = "forwards";

impl Config {
    /// Returns `[client]` with the defaults of the saved directory. Starting the client reports an unreadable one.
    pub fn load_client_settings(&self) -> ClientSettings {
        self.load_saved_directory().map_or_else(|| self.client.clone(), |it| self.merge_client_settings(&it))
    }

    /// Returns the keys of `[client]` that the saved directory sets and the file does not.
    pub fn list_default_keys(&self) -> Vec<String> {
        let defaults: Table = self.load_saved_directory().map(|it| read_defaults(it.contents())).unwrap_or_default();
        defaults.into_iter().map(|(key, _)| key).filter(|key| !self.client_table.contains_key(key)).collect()
    }

    fn load_saved_directory(&self) -> Option<Directory> {
        let state_directory = self.get_state_directory().ok()?;
        state_directory.load_directory(&state_directory.load_identity().ok()??).ok()?
    }

    /// `forwards` has only the file's, because a busy port among the network's must not stop the client.
    pub fn merge_client_settings(&self, directory: &Directory) -> ClientSettings {
        let mut table = read_defaults(directory.contents());
        table.remove(FORWARDS_KEY);
        table.extend(self.client_table.clone());
        ClientSettings::from_table(table).unwrap_or_else(|_| self.client.clone())
    }
}

/// Returns the network's forwards to the services that `groups` may reach.
pub fn select_default_forwards(directory: &Directory, groups: &[GroupId]) -> BTreeMap<Destination, SocketAddr> {
    let mut defaults: Table = read_defaults(directory.contents());
    let mut forwards: BTreeMap<Destination, _> =
        defaults.remove(FORWARDS_KEY).and_then(|value| value.try_into().ok()).unwrap_or_default();
    forwards.retain(|destination, _| directory.authorize(groups, destination.host()).is_ok());
    forwards
}
