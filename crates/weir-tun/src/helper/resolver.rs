//! Points the system's resolver at the helper.
//!
//! The C library uses the first three servers of `/etc/resolv.conf`, and turns to the next after any failure. So all three
//! are the helper's, each forwarding to one of the computer's own servers, and no failure sends a service's name there.

use std::{
    fs::{self, File},
    io,
    net::{IpAddr, Ipv4Addr, SocketAddr, ToSocketAddrs},
    path::Path,
};

use rustix::fs::inotify::{self, CreateFlags, WatchFlags};
use tokio::io::{Interest, unix::AsyncFd};
use weir_transport::tun_bypass::has_local_connector;

use super::{
    query_filter::{FilterRequest, may_forward_locally},
    resolved::{RESOLVED_DIRECTORY, RESOLVED_STUB, ResolvedState},
    shared_file::{WriterPolicy, edit_file, read_text},
};
use crate::{
    device::watch_descriptor,
    dns::{
        DNS_PORT,
        router::{LOOPBACK_SERVERS, Upstreams},
    },
    protocol::Capture,
};

/// Fills the list of three servers. A route refuses it, so a resolver skips it at once.
pub const PLACEHOLDER_SERVER: Ipv4Addr = Ipv4Addr::new(127, 119, 101, 57);
const RESOLV_CONF: &str = "/etc/resolv.conf";
const SERVERS_MARK: &str =
    "# Weir has added the next three lines. It removes them when it stops, and so does `weir tun restore`.";
/// The marks of release 0.3.0, which also edited `options`.
const ADDED_MARK: &str = "# Weir has added the next line, and removes it when it stops.";
const DISABLED_MARK: &str = "# Disabled by Weir: ";

/// How the computer would resolve names without Weir.
#[derive(Debug, Default)]
pub struct ResolverState {
    /// Those of `/etc/resolv.conf`.
    file_servers: Vec<SocketAddr>,
    search_domains: Vec<String>,
    /// Set if programs use systemd-resolved.
    pub resolved: Option<io::Result<ResolvedState>>,
    /// The C library asks systemd-resolved before it reads `/etc/resolv.conf`.
    has_resolve_module: bool,
}

impl ResolverState {
    /// Like [`Self::read`], without systemd-resolved.
    pub fn read_file() -> Self {
        let [text, host_name] =
            [RESOLV_CONF, "/proc/sys/kernel/hostname"].map(|it| read_text(it.as_ref()).unwrap_or_default());
        Self::parse(&text, &host_name)
    }

    pub async fn read(device_server: IpAddr) -> Self {
        let mut state = Self::read_file();
        state.has_resolve_module = read_text("/etc/nsswitch.conf".as_ref()).unwrap_or_default().lines().any(|line| {
            line.strip_prefix("hosts:").is_some_and(|it| it.split_ascii_whitespace().any(|word| word == "resolve"))
        });
        let has_stub = state.file_servers.iter().any(|server| server.ip() == RESOLVED_STUB);
        if (has_stub || state.has_resolve_module) && ResolvedState::is_running().await {
            state.resolved = Some(ResolvedState::read(device_server).await);
        }
        state
    }

    /// `text` is that of `/etc/resolv.conf`.
    pub fn parse(text: &str, host_name: &str) -> Self {
        let text = remove_edits(text);
        let find_domains = |line: &str| {
            let domains = line.strip_prefix("search").or(line.strip_prefix("domain"))?;
            Some(domains.split_ascii_whitespace().map(|it| it.trim_matches('.').to_ascii_lowercase()).collect())
        };
        let own_domain = || Vec::from_iter(host_name.trim().split_once('.').map(|(_, it)| it.to_ascii_lowercase()));
        let mut search_domains: Vec<_> = text.lines().rev().find_map(find_domains).unwrap_or_else(own_domain);
        search_domains.retain(|domain| !domain.is_empty());
        Self { file_servers: list_servers(&text), search_domains, ..Self::default() }
    }

    fn get_resolved(&self) -> Option<&ResolvedState> {
        self.resolved.as_ref()?.as_ref().ok()
    }

    /// Returns the domain of another link that systemd-resolved would prefer for a name of `capture`.
    fn find_conflict(&self, capture: Option<&Capture>) -> Option<String> {
        self.get_resolved()?.find_conflict(capture?)
    }

    /// Whether the helper's servers are needed in `/etc/resolv.conf`.
    fn needs_edits(&self, capture: Option<&Capture>) -> bool {
        let has_only_stub = self.file_servers.iter().all(|server| server.ip() == RESOLVED_STUB);
        let has_single_label = capture.is_some_and(|it| it.names.find_single_label().is_some());
        !has_only_stub || has_single_label || self.find_conflict(capture).is_some()
    }

    /// Returns the computer's servers, from those of the file on, and how queries are forwarded to them.
    pub fn get_upstreams(&self, capture: Option<&Capture>) -> (Vec<SocketAddr>, Upstreams) {
        let scopes = self.resolved.as_ref().map(|_| self.get_resolved().map_or(Vec::new(), |it| it.scopes.clone()));
        let file_servers = self.file_servers.iter().filter(|_| scopes.is_none() || self.needs_edits(capture));
        let servers = file_servers.chain(scopes.iter().flatten().flat_map(|scope| &scope.servers)).copied().collect();
        let looping_server =
            self.get_resolved().filter(|it| it.may_ask_helper(&self.file_servers)).map(|_| RESOLVED_STUB.into());
        (servers, Upstreams { search_domains: self.search_domains.clone(), scopes, looping_server })
    }

    /// Returns `None` if the filter would refuse a query that the computer needs. `servers` are those of
    /// [`Self::get_upstreams`]. After a refusal, systemd-resolved would send all names to the link's next server.
    pub fn create_filter_request(&self, capture: &Capture, servers: &[SocketAddr]) -> Option<FilterRequest> {
        if self.resolved.is_some() || servers.iter().any(|&server| may_forward_locally(server)) || has_local_connector()
        {
            return None;
        }
        let (names, search_domains) = (capture.names.clone(), self.search_domains.clone());
        Some(FilterRequest {
            names,
            search_domains,
            servers: servers.iter().copied().collect(),
            infrastructure_hosts: capture.infrastructure_hosts.clone()?,
        })
    }

    /// Sends the names of `capture` to the helper.
    pub async fn route_domains(&self, device_server: IpAddr, capture: &Capture) -> io::Result<()> {
        // Another program serves the stub's address if systemd-resolved has never run.
        let has_resolved = self.resolved.is_some() || Path::new(RESOLVED_DIRECTORY).exists();
        let edit_result = match !has_resolved || self.needs_edits(Some(capture)) {
            true => replace_file(WriterPolicy::Fail, |text| add_edits(&remove_edits(text))).await,
            false => restore_resolver().await,
        };
        match &self.resolved {
            Some(Ok(resolved)) => resolved.configure_link(device_server, capture, &self.search_domains).await?,
            Some(Err(error)) => return Err(io::Error::other(error.to_string())),
            None if has_resolved && !self.needs_edits(Some(capture)) => {
                return Err(io::Error::other(format!("{RESOLV_CONF} names systemd-resolved, which is not running")));
            }
            None => {}
        }
        if let Some(name) =
            capture.names.find_single_label().filter(|_| self.has_resolve_module && self.resolved.is_some())
        {
            return Err(io::Error::other(format!(
                "systemd-resolved asks other links for the service's name {name}, which has no dot; remove `resolve` from \
                 /etc/nsswitch.conf"
            )));
        }
        match self.find_conflict(Some(capture)).filter(|_| self.has_resolve_module) {
            Some(domain) => Err(io::Error::other(format!(
                "systemd-resolved asks another link for services' names in {domain}; remove that domain from the link, \
                 or `resolve` from /etc/nsswitch.conf"
            ))),
            None => edit_result,
        }
    }
}

/// Removes Weir's lines from `/etc/resolv.conf`, if it has any.
pub async fn restore_resolver() -> io::Result<()> {
    replace_file(WriterPolicy::Overwrite, remove_edits).await
}

async fn replace_file(policy: WriterPolicy, edit: impl Fn(&str) -> String) -> io::Result<()> {
    let result = edit_file(RESOLV_CONF.as_ref(), policy, edit).await;
    result.map_err(|error| io::Error::other(format!("cannot write {RESOLV_CONF}: {error}")))
}

pub fn is_own_server(address: IpAddr) -> bool {
    LOOPBACK_SERVERS.into_iter().chain([PLACEHOLDER_SERVER]).any(|server| address == server)
}

/// A file without any means 127.0.0.1.
fn list_servers(text: &str) -> Vec<SocketAddr> {
    let parse_line = |line: &str| {
        let host = line.strip_prefix("nameserver")?.split_ascii_whitespace().next()?;
        // Only the C library parses the name of an IPv6 scope.
        host.split('%').next()?.parse::<IpAddr>().ok()?;
        (host, DNS_PORT).to_socket_addrs().ok()?.next()
    };
    let servers: Vec<_> = text.lines().filter_map(parse_line).collect();
    if servers.is_empty() { vec![(Ipv4Addr::LOCALHOST, DNS_PORT).into()] } else { servers }
}

fn add_edits(text: &str) -> String {
    let [first, second, _] = LOOPBACK_SERVERS;
    // glibc gives the second of three servers less time than the second of two, and the third more.
    let servers = match list_servers(text).len() {
        1 => [first, PLACEHOLDER_SERVER, PLACEHOLDER_SERVER],
        2 => [first, PLACEHOLDER_SERVER, second],
        _ => LOOPBACK_SERVERS,
    };
    format!("{SERVERS_MARK}\n{}{text}", servers.map(|server| format!("nameserver {server}\n")).concat())
}

fn remove_edits(text: &str) -> String {
    let (mut lines, mut original) = (text.split_inclusive('\n').peekable(), String::new());
    while let Some(line) = lines.next() {
        let server = line.strip_prefix("nameserver ").and_then(|address| address.trim_end().parse().ok());
        if line.trim_end() == ADDED_MARK {
            lines.next_if(|line| line.starts_with("options"));
        } else if line.trim_end() != SERVERS_MARK && !server.is_some_and(is_own_server) {
            original += line.strip_prefix(DISABLED_MARK).unwrap_or(line);
        }
    }
    original
}

/// Tells when `/etc/resolv.conf` or the state of systemd-resolved may have changed.
pub struct ResolverMonitor(AsyncFd<File>);

impl ResolverMonitor {
    pub fn open() -> io::Result<Self> {
        Ok(Self(watch_descriptor(inotify::init(CreateFlags::CLOEXEC | CreateFlags::NONBLOCK)?)?))
    }

    /// Watches the paths that exist now. Call it before each read of the state.
    pub fn add_watches(&self) {
        let (target, directory) = (fs::canonicalize(RESOLV_CONF).unwrap_or_default(), Path::new(RESOLVED_DIRECTORY));
        let flags = WatchFlags::CLOSE_WRITE | WatchFlags::MOVED_TO | WatchFlags::CREATE | WatchFlags::DELETE;
        let link_directory = directory.join("netif");
        for path in [Path::new("/etc"), &target, directory, &link_directory].into_iter().chain(target.parent()) {
            let _ = inotify::add_watch(self.0.get_ref(), path, flags);
        }
    }

    pub async fn wait_for_change(&self) {
        let read_events = |mut file: &File| io::Read::read(&mut file, &mut [0; 16 << 10]);
        let _ = self.0.async_io(Interest::READABLE, read_events).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn edits_keep_every_server_and_can_be_undone() {
        let servers = "nameserver 10.0.0.1\n";
        let texts =
            ["", "nameserver 10.0.0.1", "# \u{e9}\r\nsearch x\noptions rotate ndots:2\nnameserver\tfd00::1 # b\n"];
        for text in texts.map(String::from).into_iter().chain((2..5).map(|count| servers.repeat(count))) {
            let edited = add_edits(&text);
            let added: Vec<_> = list_servers(&edited)[..3].iter().map(SocketAddr::ip).collect();
            let forwarders: Vec<_> = added.into_iter().filter(|&it| it != PLACEHOLDER_SERVER).collect();
            assert_eq!(forwarders, LOOPBACK_SERVERS[..list_servers(&text).len().min(3)]);
            let own_servers = if text.is_empty() { Vec::new() } else { list_servers(&text) };
            assert_eq!(list_servers(&edited)[3..], own_servers);
            assert_eq!(edited.splitn(5, '\n').last(), Some(text.as_str()));
            assert_eq!(remove_edits(&edited), text);
        }
    }

    #[test]
    fn edits_of_the_previous_release_are_removed() {
        let edited = format!(
            "{ADDED_MARK}\nnameserver 127.119.101.53\n{ADDED_MARK}\noptions ndots:2\n{DISABLED_MARK}options rotate ndots:2\n"
        );
        assert_eq!(remove_edits(&edited), "options rotate ndots:2\n");
    }
}
