use super::*;

#[track_caller]
fn get_error(text: &str) -> String {
    format!("{:#}", Config::parse(text).unwrap_err())
}

#[test]
fn errors_name_the_key_and_value() {
    for (table, setting, expected) in [
        ("log", "level = \"loud\"", "error parsing level filter"),
        ("metrics", "listen = 9100", "invalid type"),
        ("dialer", "mode = \"udp\"", "unknown variant"),
        ("client", "buffer_limit = \"lots\"", "expected a size from 1 MiB"),
        ("client", "buffer_limit = -1", "expected a size"),
        ("client", "roaming_timeout = 60", "expected a duration"),
        ("client", "roaming_timeout = \"2years\"", "expected a duration"),
        ("client", "socks = \"nowhere\"", ""),
        ("client", "sock = true", "unknown field `sock`"),
        ("connector", "relay_count = 0", "expected an integer from 1"),
        ("connector.services", "ssh = \"host\"", "expected HOST:PORT"),
        ("connector.services", "ssh = \"::1:22\"", "expected HOST:PORT"),
        ("connector", "allowed_networks = [\"10.1.2.3/16\"]", "invalid subnet"),
        ("connector", "allowed_networks = [\"*.corp.example\"]", "invalid network"),
        ("connector.services", "ssh = 22", "invalid type"),
        ("connector.services.ssh", "max_streams = 0", "expected an integer from 1"),
        ("connector.services.ssh", "rate_limit = 1000000", "expected a rate"),
        ("connector.services.ssh", "rate_limit = \"100M\"", "expected a rate"),
        ("connector.services.ssh", "port = 22", "unknown field `port`"),
    ] {
        let error = get_error(&format!("[{table}]\n{setting}"));
        assert!(error.starts_with(&format!("{table}.{setting}: {expected}")), "{error}");
    }
    assert!(get_error("[connector.services]\n\"a b\" = \"host:1\"").contains("invalid name \"a b\""));
    assert!(get_error("[relays]").starts_with("relays: unknown field"));
    assert!(get_error("\n[client]\nbuffer_limit = 64MiB").starts_with("line 3: buffer_limit = 64MiB: "));
}

#[cfg(feature = "server")]
#[test]
fn sqlite_path_is_relative_to_the_file() {
    let directory = tempfile::Builder::new().suffix("?%20").tempdir().unwrap();
    let path = directory.path().join("weir.toml");
    let load_url = |url: &str| {
        fs::write(&path, format!("controller.database = '{url}'")).unwrap();
        Config::load(Some(&path)).map(|config| config.controller.database.unwrap())
    };
    let expected = format!("sqlite://{}/data/weir.db", directory.path().display()).replace("?%", "%3F%25");
    assert_eq!(load_url("sqlite://data/weir.db").unwrap(), expected);
    assert_eq!(load_url("sqlite:///var/weir.db").unwrap(), "sqlite:///var/weir.db");
    // Tests run in the package's directory.
    assert!(format!("{:#}", load_url("sqlite://Cargo.toml").unwrap_err()).contains("use an absolute path"));
}

#[cfg(feature = "server")]
#[test]
fn server_errors_name_the_key_and_value() {
    for (setting, expected) in [
        ("relay.total_buffer_limit = \"4MB\"", "expected a size from 4 MiB"),
        ("relay.circuit_buffer_limit = 16383", "expected a size from 16 KiB"),
        ("relay.workers = 256", "expected an integer from 1 to 255"),
        ("relay.listen = []", "expected \"IP:PORT\""),
        ("relay.key_file = \"key.pem\"", "relay.certificate_file is not set"),
        ("relay.congestion_control = \"unknown\"", "cannot use"),
    ] {
        let error = get_error(setting);
        assert!(error.starts_with(&format!("{setting}: {expected}")), "{error}");
    }
    assert!(get_error("controller.token_lifetime = \"0s\"").contains("controller.token_lifetime is 0s"));
}

#[test]
fn errors_do_not_quote_passwords() {
    for text in ["dialer.proxy = \"ftp://user:secret@proxy\"", "dialer.proxy = http://user:secret@proxy"] {
        let error = get_error(text);
        assert!(error.contains("dialer.proxy") && !error.contains("secret"), "{error}");
    }
}

#[test]
fn a_syntax_error_quotes_one_line_of_a_file_with_carriage_returns() {
    let error = get_error("[relay]\rworkers = 2\r");
    assert!(error.starts_with("line 1: [relay]: ") && !error.contains("workers"), "{error}");
}

#[test]
fn parses_units_and_both_forms_of_a_service() {
    for (rate, bytes_per_second) in
        [("100Mbit", 12_500_000), ("100 Mbps", 12_500_000), ("1.5gbit/s", 187_500_000), ("2MiB/s", 2 << 20)]
    {
        let config = Config::parse(&format!(
            "[connector]\nbuffer_limit = \"64mib\"\n[connector.services]\nssh = \"[::1]:22\"\n\
             web = {{ target = \"web.internal:80\", rate_limit = \"{rate}\", connect_timeout = \"1m 30s\" }}"
        ));
        let settings = config.unwrap().connector;
        assert_eq!(settings.to_connector_config().buffer_limit, 64 << 20);
        let targets = settings.to_targets().services;
        assert_eq!((targets["ssh"].address.as_deref(), targets["ssh"].rate_limit), (Some("[::1]:22"), None));
        assert_eq!(targets["web"].rate_limit, Some(bytes_per_second));
        assert_eq!(targets["web"].connect_timeout, Duration::from_secs(90));
    }
}

#[test]
fn loads_a_windows_file_with_paths_relative_to_it() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("weir.toml");
    fs::write(&path, "\u{feff}state_directory = \"keys\"\r\n[log]\r\nfile = \"weir.log\"\r\n").unwrap();
    let config = Config::load(Some(&path)).unwrap();
    assert_eq!(config.get_state_directory().unwrap().path(), directory.path().join("keys"));
    assert_eq!(config.log.file, Some(directory.path().join("weir.log")));

    fs::write(&path, "log.level = 7").unwrap();
    let error = format!("{:#}", Config::load(Some(&path)).unwrap_err());
    assert!(error.starts_with(&format!("{}: log.level = 7: ", path.display())), "{error}");
}

#[cfg(feature = "server")]
#[test]
fn default_worker_count_follows_the_cpus_and_the_bandwidth_limit() {
    for (settings, cpu_count, expected_count) in [
        ("", 1, 1),
        ("", 4, 4),
        ("", 64, 8),
        ("bandwidth_limit = '100MB/s'", 64, 1),
        ("bandwidth_limit = '300MB/s'", 64, 3),
        ("workers = 20", 2, 20),
    ] {
        let relay: super::relay::RelaySettings = toml::from_str(settings).unwrap();
        assert_eq!(relay.count_workers(cpu_count), expected_count, "{settings:?} on {cpu_count} CPUs");
    }
}

#[test]
fn connector_has_a_worker_for_each_cpu_unless_a_setting_says_otherwise() {
    for (settings, cpu_count, expected_count) in [
        ("", 1, 1),
        ("", 4, 4),
        ("", 64, 8),
        ("socket_threads = 0", 64, 1),
        ("socket_threads = 2\nworkers = 20", 2, 20),
    ] {
        let connector: super::connector::ConnectorSettings = toml::from_str(settings).unwrap();
        assert_eq!(connector.count_workers(cpu_count), expected_count, "{settings:?} on {cpu_count} CPUs");
    }
}

#[test]
fn unusual_targets_are_accepted() {
    for target in ["[fe80::1%2]:22", "[::1]:22", "plc_1.3com.example.:502", "10.0.0.5.example:80"] {
        assert_eq!(target.parse::<super::value::HostPort>().unwrap().to_string(), target);
    }
}

#[test]
fn ambiguous_targets_are_refused() {
    for (entries, expected) in [
        ("plc = '127.000.000.010:80'", "without leading zeros"),
        ("plc = '127.0.8:80'", "four decimal numbers"),
        ("plc = { target = '0x7f.0.0.1:80' }", "four decimal numbers"),
        ("plc = '10.0.0.256:22'", "a valid host name or IP address"),
        ("plc = '10.0.0.09:22'", "a valid host name or IP address"),
        ("plc = '10.0..5:22'", "a valid host name or IP address"),
        ("plc = '10.0.0.5.5:22'", "a valid host name or IP address"),
        ("plc = 'a:1'\nPLC = 'b:1'", "listed twice"),
    ] {
        let error = Config::parse(&format!("[connector.services]\n{entries}")).unwrap_err().to_string();
        assert!(error.contains(expected), "{error}");
    }
}
