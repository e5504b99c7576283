//! The `[controller]` table.

use std::{
    net::{Ipv4Addr, SocketAddr},
    path::{Path, PathBuf},
    time::Duration,
};

use serde::{Deserialize, Serialize};
use sqlx::sqlite::SqliteConnectOptions;
use url::Url;

use crate::{error::Error, oidc_config::OidcConfig, postgresql::url::PostgreSqlUrl};

const DAY: Duration = Duration::from_secs(24 * 60 * 60);
/// Keeps every expiry time within the range of the database's integers and of date formatting.
const MAX_LIFETIME: Duration = Duration::from_secs(3650 * DAY.as_secs());

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ControllerConfig {
    pub listen: SocketAddr,
    /// The PEM certificate chain for HTTPS. The JSON API and the web console are served only with one.
    pub certificate_file: Option<PathBuf>,
    /// The PEM private key of `certificate_file`.
    pub key_file: Option<PathBuf>,
    /// A loopback address that also serves the web console, by plain HTTP.
    pub console_listen: Option<SocketAddr>,
    /// A `postgres://` or `sqlite://` URL. The default is the SQLite file `controller.db` in the state directory.
    pub database: Option<String>,
    #[serde(with = "humantime_serde")]
    pub credential_lifetime: Duration,
    /// How long after its expiry an unrevoked credential can still be renewed. Relays do not admit it meanwhile.
    #[serde(with = "humantime_serde")]
    pub renewal_grace_period: Duration,
    /// Any admin command renews its credential, so only one that has been unused for this long expires.
    #[serde(with = "humantime_serde")]
    pub admin_credential_lifetime: Duration,
    /// Bounds both how long the network runs without a controller and how long a cut-off node misses a revocation.
    #[serde(with = "humantime_serde")]
    pub directory_lifetime: Duration,
    #[serde(with = "humantime_serde")]
    pub token_lifetime: Duration,
    /// How long a starting controller waits for the remaining relays. It must exceed their 2 s retry interval.
    #[serde(with = "humantime_serde")]
    pub catch_up_period: Duration,
    /// The access record keeps a stream for this long after its start, unless there are `max_access_records` newer ones.
    #[serde(with = "humantime_serde")]
    pub access_retention: Duration,
    pub max_access_records: std::num::NonZeroU64,
    /// The identity provider of `weir login`.
    pub oidc: Option<OidcConfig>,
}

pub(crate) enum DatabaseLocation {
    /// `None` is the default file.
    Sqlite(Option<PathBuf>),
    PostgreSql(Box<PostgreSqlUrl>),
}

impl Default for ControllerConfig {
    fn default() -> Self {
        Self {
            listen: (Ipv4Addr::UNSPECIFIED, 443).into(),
            certificate_file: None,
            key_file: None,
            console_listen: None,
            database: None,
            credential_lifetime: 30 * DAY,
            renewal_grace_period: 180 * DAY,
            admin_credential_lifetime: 90 * DAY,
            directory_lifetime: 7 * DAY,
            token_lifetime: 7 * DAY,
            catch_up_period: Duration::from_secs(3),
            access_retention: 90 * DAY,
            max_access_records: const { std::num::NonZeroU64::new(50_000_000).unwrap() },
            oidc: None,
        }
    }
}

impl ControllerConfig {
    /// Ignores libpq's environment, which concerns only a process that opens the database.
    pub fn validate(&self) -> Result<(), Error> {
        check_lifetime("controller.credential_lifetime", self.credential_lifetime)
            .and(check_lifetime("controller.directory_lifetime", self.directory_lifetime))
            .and(check_lifetime("controller.token_lifetime", self.token_lifetime))
            .and(check_lifetime("controller.admin_credential_lifetime", self.admin_credential_lifetime))
            .and(check_lifetime("controller.access_retention", self.access_retention))
            .map_err(Error::InvalidConfig)?;
        if self.certificate_file.is_some() != self.key_file.is_some() {
            return Err(Error::InvalidConfig(
                "controller.certificate_file and controller.key_file need each other".into(),
            ));
        }
        if let Some(address) = self.console_listen.filter(|address| !address.ip().is_loopback()) {
            return Err(Error::InvalidConfig(format!(
                "controller.console_listen is {address}; expected a loopback address, because it has no TLS. For other \
                 machines, set controller.certificate_file"
            )));
        }
        if let Some(oidc) = &self.oidc {
            let result = oidc.validate().and(check_lifetime("credential_lifetime", oidc.credential_lifetime));
            result.map_err(|message| Error::InvalidConfig(format!("controller.oidc.{message}")))?;
        }
        match self.get_postgresql_url() {
            Some(url) => PostgreSqlUrl::check_syntax(url).map_err(describe_invalid_database),
            None => self.check_database_url(),
        }
    }

    /// `is_signed_in` is true for a device that has enrolled through the identity provider.
    pub(crate) fn get_credential_lifetime(&self, is_signed_in: bool) -> Duration {
        let oidc = self.oidc.as_ref().filter(|_| is_signed_in);
        oidc.map_or(self.credential_lifetime, |oidc| oidc.credential_lifetime.min(self.credential_lifetime))
    }

    /// Checks `database` together with this process's `PG*` variables and its TLS files. It may block on a DNS lookup.
    pub fn check_database_url(&self) -> Result<(), Error> {
        let DatabaseLocation::PostgreSql(url) = self.locate_database()? else { return Ok(()) };
        url.server.map_or(Ok(()), |server| server.check_tls_settings().map_err(describe_invalid_database))
    }

    /// Makes a relative SQLite path start at `base_directory`. It fails if the database is only found from the working
    /// directory, as earlier releases looked for it, because the controller would otherwise start an empty one.
    pub fn resolve_database_path(&mut self, base_directory: &Path) -> Result<(), Error> {
        if self.get_postgresql_url().is_some() {
            return Ok(());
        }
        let DatabaseLocation::Sqlite(Some(path)) = self.locate_database()? else { return Ok(()) };
        if path.is_absolute() {
            return Ok(());
        }
        let resolved =
            std::path::absolute(base_directory.join(&path)).map_err(Error::from_io("controller.database"))?;
        if path.exists() && !resolved.exists() {
            return Err(Error::InvalidConfig(format!(
                "controller.database means {}, which does not exist, but the working directory has {}; use an absolute path",
                resolved.display(),
                path.display()
            )));
        }
        let url = Url::from_file_path(resolved).expect("the path is absolute");
        self.database = Some(format!("sqlite://{}", url.path()));
        Ok(())
    }

    pub(crate) fn locate_database(&self) -> Result<DatabaseLocation, Error> {
        let location = match self.database.as_deref() {
            None => Ok(DatabaseLocation::Sqlite(None)),
            Some(url) if url.starts_with("sqlite:") => {
                let options = url.parse::<SqliteConnectOptions>().map_err(|error| error.to_string());
                options.map(|options| DatabaseLocation::Sqlite(Some(options.get_filename().into())))
            }
            Some(url) if self.get_postgresql_url().is_some() => {
                PostgreSqlUrl::parse(url, |name| std::env::var(name).ok())
                    .map(Box::new)
                    .map(DatabaseLocation::PostgreSql)
            }
            Some(_) => Err("expected a postgres:// or sqlite:// URL".into()),
        };
        location.map_err(describe_invalid_database)
    }

    fn get_postgresql_url(&self) -> Option<&str> {
        self.database.as_deref().filter(|url| url.starts_with("postgres:") || url.starts_with("postgresql:"))
    }
}

fn describe_invalid_database(message: String) -> Error {
    Error::InvalidConfig(format!("controller.database: {message}"))
}

pub(crate) fn check_lifetime(setting: &str, lifetime: Duration) -> Result<(), String> {
    if (Duration::from_secs(1)..=MAX_LIFETIME).contains(&lifetime) {
        return Ok(());
    }
    Err(format!("{setting} is {}; expected 1s to 3650 days", humantime::format_duration(lifetime)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn check_finds_the_tls_settings_that_a_dial_would_refuse() {
        for (text, expected_error) in [
            ("192.0.2.1/weir", Some("needs verified TLS")),
            ("192.0.2.1/weir?sslmode=require", Some("needs verified TLS")),
            ("localhost/weir?hostaddr=192.0.2.1", Some("needs verified TLS")),
            ("192.0.2.1/weir?sslmode=verify-full&sslrootcert=/nonexistent", Some("cannot read /nonexistent")),
            ("192.0.2.1/weir?sslmode=disable", None),
            ("localhost/weir", None),
            ("[::1]/weir", None),
        ] {
            let config = ControllerConfig { database: Some(format!("postgres://{text}")), ..Default::default() };
            let error = config.check_database_url().err().map(|error| error.to_string());
            assert_eq!(error.is_some(), expected_error.is_some(), "{text}: {error:?}");
            assert!(error.unwrap_or_default().contains(expected_error.unwrap_or_default()), "{text}");
        }
    }
}
