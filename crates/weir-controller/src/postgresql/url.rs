//! Reads a connection URL with libpq's meaning, and refuses what it cannot honor.

use std::{
    collections::{BTreeMap, HashSet},
    net::SocketAddr,
    path::PathBuf,
    sync::Mutex,
    time::Duration,
};

use rustls::{
    SupportedProtocolVersion,
    version::{TLS12, TLS13},
};
use sqlx::{ConnectOptions, postgres::PgConnectOptions};
use url::Url;

use super::tls::{TlsMode, TlsSettings};

/// Parameters that the SQL driver handles as libpq does.
const DRIVER_PARAMETERS: [&str; 8] =
    ["host", "port", "dbname", "user", "password", "application_name", "options", "statement-cache-capacity"];
/// Parameters that are handled here, each with the environment variable that is its default.
const OWN_PARAMETERS: [(&str, &str); 20] = [
    ("hostaddr", "PGHOSTADDR"),
    ("connect_timeout", "PGCONNECT_TIMEOUT"),
    ("sslmode", "PGSSLMODE"),
    ("sslrootcert", "PGSSLROOTCERT"),
    ("sslcert", "PGSSLCERT"),
    ("sslkey", "PGSSLKEY"),
    ("sslcrl", "PGSSLCRL"),
    ("sslcrldir", "PGSSLCRLDIR"),
    ("channel_binding", "PGCHANNELBINDING"),
    ("gssencmode", "PGGSSENCMODE"),
    ("require_auth", "PGREQUIREAUTH"),
    ("target_session_attrs", "PGTARGETSESSIONATTRS"),
    ("requiressl", "PGREQUIRESSL"),
    ("ssl_min_protocol_version", "PGSSLMINPROTOCOLVERSION"),
    ("ssl_max_protocol_version", "PGSSLMAXPROTOCOLVERSION"),
    ("service", "PGSERVICE"),
    ("requirepeer", "PGREQUIREPEER"),
    ("sslsni", "PGSSLSNI"),
    ("sslcertmode", "PGSSLCERTMODE"),
    ("sslnegotiation", "PGSSLNEGOTIATION"),
];
/// The values that need nothing which the driver lacks. A parameter with none is not supported at all.
const SUPPORTED_VALUES: [(&str, &[&str]); 11] = [
    ("channel_binding", &["disable", "prefer"]),
    ("gssencmode", &["disable", "prefer"]),
    ("target_session_attrs", &["any", "read-write", "primary"]),
    ("require_auth", &[]),
    ("sslcrl", &[]),
    ("sslcrldir", &[]),
    ("service", &[]),
    ("requirepeer", &[]),
    ("sslsni", &["1"]),
    ("sslcertmode", &["allow"]),
    ("sslnegotiation", &["postgres"]),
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
    let defaults = OWN_PARAMETERS.iter().filter_map(|(name, variable)| Some((*name, get_variable(variable)?)));
    let (mut parameters, mut driver_url) = (defaults.collect::<BTreeMap<_, _>>(), url.clone());
    driver_url.set_query(None);
    for (name, value) in url.query_pairs() {
        let name = resolve_alias(&name);
        if name == "requiressl" {
            parameters.insert("sslmode", if value.starts_with('1') { "require" } else { "prefer" }.into());
        } else if let Some((name, _)) = OWN_PARAMETERS.iter().find(|(own_name, _)| *own_name == name) {
            parameters.insert(name, value.into());
        } else if DRIVER_PARAMETERS.contains(&name) {
            driver_url.query_pairs_mut().append_pair(name, &value);
        } else {
            return Err(format!("the parameter {name:?} is not supported"));
        }
    }
    parameters.retain(|_, value| !value.is_empty());
    for (name, supported) in SUPPORTED_VALUES {
        if parameters.get(name).is_some_and(|value| !supported.contains(&value.as_str())) {
            let variable = OWN_PARAMETERS.iter().find(|(own_name, _)| *own_name == name).map_or("", |it| it.1);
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

/// These spellings are the driver's own.
fn resolve_alias(name: &str) -> &str {
    match name {
        "ssl-mode" => "sslmode",
        "ssl-root-cert" | "ssl-ca" => "sslrootcert",
        "ssl-cert" => "sslcert",
        "ssl-key" => "sslkey",
        name => name,
    }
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
        None if parameters.get("requiressl").is_some_and(|value| value.starts_with('1')) => TlsMode::Require,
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
    let (root_file, versions) = (root_file.filter(|_| !has_system_roots), resolve_versions(&parameters)?);
    Ok(TlsSettings { mode, root_file, has_system_roots, versions, client_files })
}

fn resolve_versions(parameters: &BTreeMap<&str, String>) -> Result<Vec<&'static SupportedProtocolVersion>, String> {
    let versions = [("TLSv1", None), ("TLSv1.1", None), ("TLSv1.2", Some(&TLS12)), ("TLSv1.3", Some(&TLS13))];
    let find_index = |name: &str, default_index| match parameters.get(name) {
        None => Ok(default_index),
        Some(value) => {
            let index = versions.iter().position(|(label, _)| label.eq_ignore_ascii_case(value));
            index.ok_or_else(|| format!("{name} must be TLSv1, TLSv1.1, TLSv1.2 or TLSv1.3"))
        }
    };
    let range = find_index("ssl_min_protocol_version", 0)?..=find_index("ssl_max_protocol_version", 3)?;
    let allowed: Vec<_> = range.filter_map(|index| versions[index].1).collect();
    if allowed.is_empty() {
        return Err("ssl_min_protocol_version and ssl_max_protocol_version must allow TLSv1.2 or TLSv1.3".into());
    }
    Ok(allowed)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn unsupported_guarantees_are_refused_without_quoting_a_secret() {
        for (query, expected) in [
            ("sslpassword=hunter2", "\"sslpassword\" is not supported"),
            ("channel_binding=require", "channel_binding is not supported"),
            ("require_auth=scram-sha-256", "require_auth is not supported"),
            ("sslcrl=revoked.pem", "sslcrl is not supported"),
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
        assert_eq!(parse_with("PGREQUIRESSL", "1").unwrap().server.unwrap().tls.mode, TlsMode::Require);
        assert_eq!(parse_with("PGSSLMINPROTOCOLVERSION", "TLSv1.3").unwrap().server.unwrap().tls.versions, [&TLS13]);
        assert!(parse_with("PGSERVICE", "weir").is_err() && parse_with("PGSSLMAXPROTOCOLVERSION", "TLSv1.1").is_err());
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
