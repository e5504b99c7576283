//! The configuration file, which has one format for every role. `docs/configuration.md` lists its keys.

mod client;
mod connector;
mod network_defaults;
#[cfg(feature = "server")]
mod relay;
#[cfg(test)]
mod tests;

use std::{
    fs,
    net::SocketAddr,
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, Result, anyhow};
use directories::ProjectDirs;
use serde::{Deserialize, de::DeserializeOwned};
use toml::{Table, Value};
use tracing::level_filters::LevelFilter;
use weir_directory::StateDirectory;
pub use weir_settings::value;
use weir_transport::{ConfigError, Dialer, DialerConfig};

pub use self::network_defaults::select_default_forwards;

const DEFAULT_FILE_NAME: &str = "weir.toml";
const DEFAULT_DRAIN_TIMEOUT: Duration = Duration::from_secs(30);
/// Keys whose values may hold a password, which no error message quotes.
const SECRET_KEYS: [&str; 3] = ["dialer.proxy", "controller.database", "controller.oidc.client_secret"];

#[derive(Debug, Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Config {
    /// The file that was read, if any.
    #[serde(skip)]
    pub path: Option<PathBuf>,
    state_directory: Option<PathBuf>,
    pub log: LogSettings,
    pub metrics: MetricsSettings,
    dialer: DialerConfig,
    /// Without the network's defaults.
    pub client: client::ClientSettings,
    /// The keys of `client` that the file sets.
    #[serde(skip)]
    client_table: Table,
    pub connector: connector::ConnectorSettings,
    #[cfg(feature = "server")]
    pub relay: relay::RelaySettings,
    #[cfg(feature = "server")]
    pub controller: weir_controller::ControllerConfig,
    #[cfg(feature = "server")]
    pub admin: weir_controller::admin::AdminConfig,
}

#[derive(Debug, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct LogSettings {
    #[serde(deserialize_with = "value::parse_text")]
    pub level: LevelFilter,
    pub file: Option<PathBuf>,
}

impl Default for LogSettings {
    fn default() -> Self {
        Self { level: LevelFilter::INFO, file: None }
    }
}

#[derive(Debug, Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct MetricsSettings {
    pub listen: Option<SocketAddr>,
}

/// An invalid setting.
struct KeyError {
    /// From the top level down.
    keys: Vec<String>,
    message: String,
}

impl Config {
    /// Reads `path`. Without one it reads the default file, which need not exist.
    pub fn load(path: Option<&Path>) -> Result<Self> {
        let Some(path) = path.map(PathBuf::from).or_else(|| Self::get_default_path().filter(|path| path.exists()))
        else {
            return Ok(Self::default());
        };
        let text = fs::read_to_string(&path).with_context(|| format!("cannot read {}", path.display()))?;
        let mut config = Self::parse(&text).with_context(|| path.display().to_string())?;
        config.resolve_paths(std::path::absolute(&path)?.parent().unwrap_or(Path::new("")))?;
        Ok(Self { path: Some(path), ..config })
    }

    pub fn get_default_path() -> Option<PathBuf> {
        Some(get_project_directories()?.config_dir().join(DEFAULT_FILE_NAME))
    }

    pub fn parse(text: &str) -> Result<Self> {
        let text = text.strip_prefix('\u{feff}').unwrap_or(text);
        Self::from_table(text.parse().map_err(|error| describe_syntax_error(text, &error))?)
    }

    pub fn from_table(table: Table) -> Result<Self> {
        Self::deserialize_tables(table.clone()).map_err(|error| error.describe(&table.into()))
    }

    fn deserialize_tables(mut table: Table) -> Result<Self, KeyError> {
        if !cfg!(feature = "server") {
            table.retain(|key, _| !matches!(key, "relay" | "controller" | "admin"));
        }
        let client_table = table.get_mut("client").and_then(Value::as_table_mut).map(std::mem::take);
        let client_table = client_table.unwrap_or_default();
        let client = client::ClientSettings::from_table(client_table.clone())?;
        let config = Self { client, client_table, ..deserialize_table("", table)? };
        config.validate().map(|()| config)
    }

    /// Checks that a client could listen on all of its addresses. Commands still load a file that fails this, so that
    /// `weir forward` can repair it.
    pub fn check_client_addresses(&self) -> Result<()> {
        self.client.local.check_addresses().map_err(|error| anyhow!("client.{error}"))?;
        // Another role may serve its metrics on a default port of the client.
        let identity = self.get_state_directory().ok().and_then(|directory| directory.load_identity().ok()?);
        let is_client = identity.is_some_and(|identity| identity.credential().role == weir_directory::Role::Client);
        let key = self.metrics.listen.and_then(|address| self.client.local.find_conflicting_setting(address));
        match key.filter(|key| is_client || key.starts_with("forwards.")) {
            Some(key) => Err(anyhow!("client.{key} has the port of metrics.listen")),
            None => Ok(()),
        }
    }

    /// Checks what the parser of a single value cannot.
    fn validate(&self) -> Result<(), KeyError> {
        match Dialer::from_environment(&self.dialer) {
            Ok(_) => {}
            Err(error @ ConfigError::InvalidProxy) => return Err(KeyError::new("dialer.proxy", error)),
            Err(error @ ConfigError::InvalidPacUrl) => return Err(KeyError::new("dialer.pac_url", error)),
            Err(error @ ConfigError::MissingProxy) => return Err(KeyError::new("dialer.mode", error)),
            Err(error) => return Err(KeyError::new("dialer.congestion_control", error)),
        }
        #[cfg(feature = "server")]
        {
            let congestion_control = self.relay.congestion_control.clone();
            Dialer::new(&DialerConfig { congestion_control, ..DialerConfig::default() })
                .map_err(|error| KeyError::new("relay.congestion_control", error))?;
            match (&self.relay.certificate_file, &self.relay.key_file) {
                (Some(_), None) => return Err(KeyError::new("relay.certificate_file", "relay.key_file is not set")),
                (None, Some(_)) => return Err(KeyError::new("relay.key_file", "relay.certificate_file is not set")),
                _ => {}
            }
            self.controller.validate().map_err(|error| KeyError::new("", error))?;
        }
        Ok(())
    }

    fn resolve_paths(&mut self, base_directory: &Path) -> Result<()> {
        let paths = [
            &mut self.state_directory,
            &mut self.log.file,
            #[cfg(feature = "server")]
            &mut self.relay.certificate_file,
            #[cfg(feature = "server")]
            &mut self.relay.key_file,
            #[cfg(feature = "server")]
            &mut self.controller.certificate_file,
            #[cfg(feature = "server")]
            &mut self.controller.key_file,
            #[cfg(feature = "server")]
            &mut self.admin.credential,
        ];
        for path in paths.into_iter().flatten() {
            *path = base_directory.join(&path);
        }
        #[cfg(feature = "server")]
        self.controller.resolve_database_path(base_directory)?;
        Ok(())
    }

    pub fn get_state_directory(&self) -> Result<StateDirectory> {
        let get_default_path = || {
            let directories = get_project_directories()?;
            Some(directories.state_dir().unwrap_or(directories.data_local_dir()).into())
        };
        let path = self.state_directory.clone().or_else(get_default_path);
        path.map(StateDirectory::new).context("state_directory is not set, and the user has no home directory")
    }

    pub fn create_dialer(&self) -> Result<Dialer, ConfigError> {
        let dialer = Dialer::from_environment(&self.dialer)?;
        self.get_state_directory().iter().for_each(|state_directory| dialer.set_state_directory(state_directory));
        Ok(dialer)
    }
}

impl KeyError {
    fn new(key: &str, message: impl ToString) -> Self {
        Self { keys: key.split_terminator('.').map(String::from).collect(), message: message.to_string() }
    }

    /// Formats the error as `KEY = VALUE: MESSAGE`.
    fn describe(self, root: &Value) -> anyhow::Error {
        let (mut keys, mut value) = (Vec::new(), root);
        for key in &self.keys {
            let Some(child) = value.get(key) else { break };
            keys.push(key.as_str());
            value = child;
        }
        let (key, message) = (keys.join("."), self.message);
        if key.is_empty() {
            anyhow!(message)
        } else if value.is_table() || SECRET_KEYS.contains(&key.as_str()) {
            anyhow!("{key}: {message}")
        } else {
            anyhow!("{key} = {value}: {message}")
        }
    }
}

/// `key` is where `table` is in the file.
fn deserialize_table<T: DeserializeOwned>(key: &str, table: Table) -> Result<T, KeyError> {
    serde_path_to_error::deserialize(Value::Table(table)).map_err(|error| {
        let mut key_error = KeyError::new(key, error.inner().message());
        key_error.keys.extend(error.path().iter().map(ToString::to_string));
        key_error
    })
}

fn describe_syntax_error(text: &str, error: &toml::de::Error) -> anyhow::Error {
    let offset = error.span().map_or(0, |span| span.start);
    let line_index = text.bytes().take(offset).filter(|&byte| byte == b'\n').count();
    // A file with bare carriage returns is a single line, which may hold any key.
    let line = text.lines().nth(line_index).and_then(|line| line.split('\r').next()).unwrap_or_default().trim();
    // A URL's password is followed by `@`.
    let line = if line.contains('@') { line.split('=').next().unwrap_or_default().trim_end() } else { line };
    anyhow!("line {}: {line}: {}", line_index + 1, weir_settings::syntax::describe_toml_error(text, error))
}

fn get_project_directories() -> Option<ProjectDirs> {
    ProjectDirs::from("", "", "weir")
}
