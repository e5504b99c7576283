//! Reads the subset of libpq's connection URLs that docs/admin.md lists, and refuses the rest.

use std::{
    collections::{BTreeMap, HashSet},
    net::{Ipv4Addr, SocketAddr, ToSocketAddrs},
    path::PathBuf,
    sync::Mutex,
    time::Duration,
};

use sqlx::{ConnectOptions, postgres::PgConnectOptions};
use url::Url;

use super::tls::{TlsMode, TlsSettings};

/// Parameters that the SQL driver handles as libpq does.
const DRIVER_PARAMETERS: [&str; 7] = ["host", "port", "dbname", "user", "password", "application_name", "options"];
/// Parameters that are handled here, each with the environment variable that is its default, and its supported values
/// if they are few.
const OWN_PARAMETERS: [(&str, &str, &[&str]); 9] = [
    ("hostaddr", "PGHOSTADDR", &[]),
    ("connect_timeout", "PGCONNECT_TIMEOUT", &[]),
    ("sslmode", "PGSSLMODE", &[]),
    ("sslrootcert", "PGSSLROOTCERT", &[]),
    ("sslcert", "PGSSLCERT", &[]),
    ("sslkey", "PGSSLKEY", &[]),
    ("channel_binding", "PGCHANNELBINDING", &["disable", "prefer"]),
    ("gssencmode", "PGGSSENCMODE", &["disable", "prefer"]),
    ("target_session_attrs", "PGTARGETSESSIONATTRS", &["any", "read-write", "primary"]),
];
/// Each can make libpq refuse a server, so none may be ignored.
const UNSUPPORTED_VARIABLES: [&str; 10] = [
    "PGREQUIREAUTH",
    "PGREQUIREPEER",
    "PGREQUIRESSL",
    "PGSERVICE",
    "PGSSLCERTMODE",
    "PGSSLCRL",
    "PGSSLCRLDIR",
    "PGSSLMAXPROTOCOLVERSION",
    "PGSSLMINPROTOCOLVERSION",
    "PGSSLNEGOTIATION",
];
/// Short, so that after a failover the next attempt finds the new server.
const DEFAULT_CONNECT_TIMEOUT: Duration = Duration::from_secs(2);

pub(crate) struct PostgreSqlUrl {
    /// Has only the parameters that the driver handles.
    pub driver_url: Url,
    /// `None` if the server is reached by a Unix socket, on which libpq uses no TLS.
    pub server: Option<Server>,
}

pub(crate) struct Server {
    /// The name to verify in the certificate.
    pub host: String,
    /// The name or address to dial.
    pub address: String,
    pub port: u16,
    pub connect_timeout: Duration,
    pub tls: TlsSettings,
    /// The addresses of the name that the latest dials could not reach. They are tried last.
    pub failed_addresses: Mutex<HashSet<SocketAddr>>,
}

impl Server {
    /// Fails if every dial would refuse the settings. A name that does not resolve counts as another host's.
    pub fn check_tls_settings(&self) -> Result<(), String> {
        let has_loopback_address = || {
            let mut addresses = (self.address.as_str(), self.port).to_socket_addrs().into_iter().flatten();
            addresses.any(|address| address.ip().to_canonical().is_loopback())
        };
        let remote_mode = self.tls.select_mode(Ipv4Addr::UNSPECIFIED.into());
        match remote_mode.or_else(|error| if has_loopback_address() { Ok(self.tls.mode) } else { Err(error) })? {
            TlsMode::Disable => Ok(()),
            _ => self.tls.create_connector().map(drop),
        }
    }
}

impl PostgreSqlUrl {
    /// Checks what depends on no environment variable or file.
    pub fn check_syntax(text: &str) -> Result<(), String> {
        parse_parameters(text, |_| None).map(drop)
    }

    /// No error quotes the URL or a parameter's value, since either may hold a password.
    pub fn parse(text: &str, get_variable: impl Fn(&str) -> Option<String>) -> Result<Self, String> {
        let (mut parameters, driver_url, options) = parse_parameters(text, &get_variable)?;
        let host = options.get_host().trim_matches(['[', ']']).to_owned();
        if options.get_socket().is_some() || host.starts_with('/') {
            return Ok(Self { driver_url, server: None });
        }
        let connect_timeout = match parameters.get("connect_timeout").map(|seconds| seconds.parse()) {
            None => DEFAULT_CONNECT_TIMEOUT,
            Some(Ok(0)) => Duration::MAX,
            Some(Ok(seconds)) => Duration::from_secs(seconds),
            Some(Err(_)) => return Err("connect_timeout must be a number of seconds".into()),
        };
        let address = parameters.remove("hostaddr").unwrap_or_else(|| host.clone());
        let tls = resolve_tls(parameters, get_variable("HOME").map(|home| PathBuf::from(home).join(".postgresql")))?;
        let (port, failed_addresses) = (options.get_port(), Mutex::default());
        Ok(Self { driver_url, server: Some(Server { host, address, port, connect_timeout, tls, failed_addresses }) })
    }
}

/// Returns the parameters that are handled here, and the driver's URL and options.
fn parse_parameters(
    text: &str,
    get_variable: impl Fn(&str) -> Option<String>,
) -> Result<(BTreeMap<&'static str, String>, Url, PgConnectOptions), String> {
    let url: Url = text.parse().map_err(|error| format!("the URL is malformed: {error}"))?;
    if let Some(name) = UNSUPPORTED_VARIABLES.iter().find(|name| get_variable(name).is_some_and(|it| !it.is_empty())) {
        return Err(format!("the environment variable {name} is not supported; unset it for the controller"));
    }
    let defaults = OWN_PARAMETERS.iter().filter_map(|(name, variable, _)| Some((*name, get_variable(variable)?)));
    let (mut parameters, mut driver_url) = (defaults.collect::<BTreeMap<_, _>>(), url.clone());
    driver_url.set_query(None);
    for (name, value) in url.query_pairs() {
        if let Some((name, ..)) = OWN_PARAMETERS.iter().find(|(own_name, ..)| *own_name == name) {
            parameters.insert(name, value.into());
        } else if DRIVER_PARAMETERS.contains(&&*name) {
            driver_url.query_pairs_mut().append_pair(&name, &value);
        } else {
            let supported = DRIVER_PARAMETERS.into_iter().chain(OWN_PARAMETERS.map(|it| it.0)).collect::<Vec<_>>();
            return Err(format!("the parameter {name:?} is not supported; expected one of {}", supported.join(", ")));
        }
    }
    parameters.retain(|_, value| !value.is_empty());
    for (name, variable, supported) in OWN_PARAMETERS.into_iter().filter(|it| !it.2.is_empty()) {
        if parameters.get(name).is_some_and(|value| !supported.contains(&value.as_str())) {
            return Err(format!(
                "the value of {name} is not supported; expected one of {supported:?}, or none, in the URL or {variable}"
            ));
        }
    }
    let options = PgConnectOptions::from_url(&driver_url).map_err(|error| error.to_string())?;
    if options.get_host().contains(',') {
        return Err("a list of hosts is not supported; use one name that follows the primary".into());
    }
    Ok((parameters, driver_url, options))
}

fn resolve_tls(parameters: BTreeMap<&str, String>, default_directory: Option<PathBuf>) -> Result<TlsSettings, String> {
    let find_file = |name: &str, default_name: &str| {
        let default_path = default_directory.as_ref().map(|directory| directory.join(default_name));
        parameters.get(name).map(PathBuf::from).or(default_path.filter(|path| path.exists()))
    };
    let root_file = find_file("sslrootcert", "root.crt");
    let has_system_roots = parameters.get("sslrootcert").is_some_and(|value| value == "system");
    let mode = match parameters.get("sslmode").map(|mode| mode.to_ascii_lowercase()).as_deref() {
        None if has_system_roots => TlsMode::VerifyFull,
        Some("verify-full") => TlsMode::VerifyFull,
        _ if has_system_roots => return Err("sslrootcert=system needs sslmode=verify-full".into()),
        Some("disable") => TlsMode::Disable,
        None | Some("prefer") => TlsMode::Prefer,
        Some("require") => TlsMode::Require,
        Some("verify-ca") => TlsMode::VerifyCa,
        Some(_) => return Err("sslmode must be disable, prefer, require, verify-ca or verify-full".into()),
    };
    if mode >= TlsMode::VerifyCa && root_file.is_none() {
        return Err("this sslmode needs sslrootcert=FILE, or sslrootcert=system for the public roots".into());
    }
    let client_files = match (find_file("sslcert", "postgresql.crt"), find_file("sslkey", "postgresql.key")) {
        (Some(_), None) => return Err("sslcert needs sslkey".into()),
        (certificate, key) => certificate.zip(key),
    };
    if let Some(path) = find_file("sslcrl", "root.crl").filter(|_| root_file.is_some() && mode != TlsMode::Disable) {
        return Err(format!("revocation lists are not supported, and libpq would check {}", path.display()));
    }
    Ok(TlsSettings { mode, root_file: root_file.filter(|_| !has_system_roots), has_system_roots, client_files })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn unsupported_guarantees_are_refused_without_quoting_a_secret() {
        for (query, expected) in [
            ("sslpassword=hunter2", "\"sslpassword\" is not supported"),
            ("channel_binding=require", "channel_binding is not supported"),
            ("require_auth=scram-sha-256", "\"require_auth\" is not supported"),
            ("sslcrl=revoked.pem", "\"sslcrl\" is not supported"),
            ("sslmode=verify-full", "needs sslrootcert"),
            ("sslmode=require&sslrootcert=system", "needs sslmode=verify-full"),
            ("sslmode=allow", "sslmode must be"),
            ("host=first,second", "a list of hosts"),
        ] {
            let text = format!("postgres://weir:hunter2@database.example/weir?{query}");
            let error = PostgreSqlUrl::parse(&text, |_| None).err().unwrap();
            assert!(error.contains(expected) && !error.contains("hunter2"), "{query}: {error}");
        }
    }

    #[test]
    fn no_variable_or_default_file_that_restricts_libpq_is_ignored() {
        let parse_with = |name: &str, value: &str| {
            PostgreSqlUrl::parse("postgres://database.example/weir", |it| (it == name).then(|| value.into()))
        };
        for name in ["PGREQUIRESSL", "PGSSLMINPROTOCOLVERSION", "PGSSLMAXPROTOCOLVERSION", "PGSERVICE", "PGSSLCRL"] {
            assert!(parse_with(name, "1").err().unwrap().contains(name));
        }
        let home = tempfile::tempdir().unwrap();
        for name in [".postgresql/root.crt", ".postgresql/root.crl"] {
            weir_directory::write_private_file(&home.path().join(name), &[]).unwrap();
        }
        assert!(parse_with("HOME", home.path().to_str().unwrap()).err().unwrap().contains("root.crl"));
    }

    #[test]
    fn the_environment_supplies_defaults() {
        let get_variable = |name: &str| (name == "PGCHANNELBINDING").then(|| "require".to_owned());
        assert!(PostgreSqlUrl::parse("postgres://database.example/weir", get_variable).is_err());
        let url = PostgreSqlUrl::parse("postgres://[::1]:5433/weir?channel_binding=prefer&user=ada", get_variable);
        let PostgreSqlUrl { driver_url, server } = url.unwrap();
        assert_eq!(driver_url.query(), Some("user=ada"));
        assert_eq!(server.map(|server| (server.address, server.port)), Some(("::1".into(), 5433)));
    }
}
