//! Points the system's resolver at the helper, in ways that leave it working after any crash.
//!
//! systemd-resolved forgets a link's settings with the link. Without it, the first server of `/etc/resolv.conf` is a
//! loopback address, whose closed port makes every resolver turn to the next server at once.

use std::{
    collections::BTreeSet,
    fs::{self, OpenOptions},
    io::{self, Write},
    net::{IpAddr, Ipv4Addr, SocketAddr, ToSocketAddrs},
    os::unix::fs::MetadataExt,
};

use super::{DEVICE_NAME, program::run_program};
use crate::dns::DNS_PORT;

pub const LOOPBACK_SERVER: Ipv4Addr = Ipv4Addr::new(127, 119, 101, 53);
const RESOLV_CONF: &str = "/etc/resolv.conf";
const RESOLVED_STUB: Ipv4Addr = Ipv4Addr::new(127, 0, 0, 53);
/// systemd-resolved lists its own servers here.
const RESOLVED_UPLINK_FILE: &str = "/run/systemd/resolve/resolv.conf";
/// Each process of systemd-resolved creates it anew.
const RESOLVED_SOCKET: &str = "/run/systemd/resolve/io.systemd.Resolve";
const ADDED_MARK: &str = "# Weir has added the next line, and removes it when it stops.";
const DISABLED_MARK: &str = "# Disabled by Weir: ";

#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct ResolverState {
    /// Identifies the process of systemd-resolved, if programs use that.
    resolved_process: Option<(u64, i64, i64)>,
    /// The text of `/etc/resolv.conf`.
    text: String,
    /// The servers that the computer would use without Weir.
    pub servers: Vec<SocketAddr>,
}

impl ResolverState {
    pub fn read(device_server: IpAddr) -> Self {
        let text = fs::read_to_string(RESOLV_CONF).unwrap_or_default();
        let mut servers = list_servers(&remove_edits(&text));
        let has_stub = servers.iter().any(|server| server.ip() == RESOLVED_STUB);
        let resolved_socket = fs::metadata(RESOLVED_SOCKET).ok().filter(|_| has_stub);
        if resolved_socket.is_some() {
            servers = list_servers(&fs::read_to_string(RESOLVED_UPLINK_FILE).unwrap_or_default());
        }
        servers.retain(|server| ![device_server, LOOPBACK_SERVER.into()].contains(&server.ip()));
        Self { resolved_process: resolved_socket.map(|it| (it.ino(), it.ctime(), it.ctime_nsec())), text, servers }
    }

    /// Sends at least `domains` to the helper.
    pub async fn route_domains(&self, device_server: IpAddr, domains: &BTreeSet<String>) -> io::Result<()> {
        if self.resolved_process.is_none() {
            return replace_file(&self.text, &add_edits(&remove_edits(&self.text)));
        }
        restore_resolver()?;
        let (server, domains) = (device_server.to_string(), domains.iter().map(|domain| format!("~{domain}")));
        let settings = [
            ("default-route", vec!["no".into()]),
            ("dnssec", vec!["no".into()]),
            ("dnsovertls", vec!["no".into()]),
            ("domain", domains.collect()),
            ("dns", vec![server]),
        ];
        for (key, values) in settings {
            let arguments: Vec<_> = [key, DEVICE_NAME].into_iter().chain(values.iter().map(String::as_str)).collect();
            run_program("resolvectl", &arguments, "").await?;
        }
        Ok(())
    }
}

/// Removes Weir's lines from `/etc/resolv.conf`, if it has any.
pub fn restore_resolver() -> io::Result<()> {
    let text = fs::read_to_string(RESOLV_CONF).unwrap_or_default();
    replace_file(&text, &remove_edits(&text))
}

/// The file is often a symbolic link or a mount point, so it is written in place, and is at no moment empty.
fn replace_file(previous_text: &str, text: &str) -> io::Result<()> {
    let write = || {
        let mut file = OpenOptions::new().create(true).write(true).truncate(false).open(RESOLV_CONF)?;
        if fs::read(RESOLV_CONF)? != previous_text.as_bytes() {
            return Err(io::Error::other("it has just changed, or is not UTF-8"));
        }
        file.write_all(format!("{text:\n<0$}", previous_text.len()).as_bytes())?;
        file.set_len(text.len() as u64)
    };
    let result = if text == previous_text { Ok(()) } else { write() };
    result.map_err(|error| io::Error::other(format!("cannot write {RESOLV_CONF}: {error}")))
}

fn list_servers(text: &str) -> Vec<SocketAddr> {
    let parse_line = |line: &str| {
        let host = line.strip_prefix("nameserver")?.split_whitespace().next()?;
        // Only the C library parses the name of an IPv6 scope.
        host.split('%').next()?.parse::<IpAddr>().ok()?;
        (host, DNS_PORT).to_socket_addrs().ok()?.next()
    };
    text.lines().filter_map(parse_line).collect()
}

/// The option `rotate` would send some of the network's names to other servers.
fn add_edits(text: &str) -> String {
    let mut edited = format!("{ADDED_MARK}\nnameserver {LOOPBACK_SERVER}\n");
    for line in text.split_inclusive('\n') {
        if line.starts_with("options") && line.split_whitespace().any(|word| word == "rotate") {
            let options: Vec<_> = line.split_whitespace().filter(|&word| word != "rotate").collect();
            edited += &format!("{ADDED_MARK}\n{}\n{DISABLED_MARK}", options.join(" "));
        }
        edited += line;
    }
    edited
}

fn remove_edits(text: &str) -> String {
    let (mut lines, mut original) = (text.split_inclusive('\n').peekable(), String::new());
    let own_server = format!("nameserver {LOOPBACK_SERVER}");
    while let Some(line) = lines.next() {
        if line.trim_end() == ADDED_MARK {
            lines.next_if(|line| line.starts_with("options"));
        } else if line.trim_end() != own_server {
            original += line.strip_prefix(DISABLED_MARK).unwrap_or(line);
        }
    }
    original
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn edits_keep_every_server_and_can_be_undone() {
        for text in ["", "nameserver 10.0.0.1", "# a\r\nsearch x\noptions rotate ndots:2\nnameserver\tfd00::1 # b\n"] {
            let edited = add_edits(text);
            assert_eq!(list_servers(&edited), [vec![(LOOPBACK_SERVER, DNS_PORT).into()], list_servers(text)].concat());
            assert!(!edited.lines().any(|line| line.starts_with("options") && line.contains("rotate")), "{edited}");
            assert_eq!(edited.contains("\noptions ndots:2\n"), text.contains("ndots"));
            assert_eq!(remove_edits(&edited), text);
        }
    }
}
