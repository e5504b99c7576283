//! Keeps a query for a service's name from leaving by another link, whichever server a resolver has chosen.
//!
//! The resolver's settings decide who answers. This filter covers the resolvers that they do not reach, and the time until
//! the helper has repeated them. It ends with the helper's descriptors.

mod program;

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket},
    os::fd::{AsRawFd, OwnedFd},
};

use weir_transport::socket_table::list_interface_indexes;

use self::program::{KEY_SIZE, Verdict, assemble_program};
use crate::{
    bpf::{PrefixMap, attach_to_egress, load_program},
    names::CapturedNames,
};

const PROGRAM_TYPE_CLASSIFIER: u32 = 3;
const MAX_ENTRY_COUNT: u32 = 1 << 20;
const LOOPBACK_INDEX: u32 = 1;
/// Each attachment and its end wait about 30 ms for the kernel, also when the helper is killed. Containers add many links.
const MAX_LINK_COUNT: usize = 8;

/// Which queries are refused.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct FilterRequest {
    pub names: CapturedNames,
    pub search_domains: Vec<String>,
    /// The computer's name servers. Without any, no link is filtered.
    pub servers: BTreeSet<SocketAddr>,
    pub infrastructure_hosts: BTreeSet<String>,
}

impl FilterRequest {
    fn is_refused(&self, name: &str) -> bool {
        let prefixes = self.search_domains.iter().filter_map(|domain| name.strip_suffix(domain)?.strip_suffix('.'));
        !self.infrastructure_hosts.contains(name) && prefixes.chain([name]).any(|it| self.names.is_listed(it))
    }

    /// Returns an entry for each name at which the verdict can change, and one for the names below it.
    fn plan_entries(&self) -> BTreeMap<Vec<u8>, Verdict> {
        let mut entries = BTreeMap::new();
        let mut add_entry = |name: &str, terminator: &[u8], verdict: Verdict| {
            let labels = name.rsplit('.').flat_map(|label| label.bytes().rev().chain([label.len() as u8]));
            let key = Vec::from_iter(labels.chain(terminator.iter().copied()).take(KEY_SIZE));
            entries.entry(key).and_modify(|it: &mut Verdict| *it = verdict.max(*it)).or_insert(verdict);
        };
        let add_search_domains = |name: &str| {
            Vec::from_iter(self.search_domains.iter().map(|domain| format!("{name}.{domain}")).chain([name.into()]))
        };
        for name in
            self.names.list_pattern_domains().flat_map(add_search_domains).chain(self.infrastructure_hosts.clone())
        {
            // No pattern has these labels.
            let verdict_below = match ["#", "_#"].map(|label| self.is_refused(&format!("{label}.{name}"))) {
                [true, _] => Verdict::Refuse,
                [_, true] => Verdict::RefuseRecord,
                _ => Verdict::Pass,
            };
            add_entry(&name, &[], verdict_below);
            add_entry(&name, &[0], if self.is_refused(&name) { Verdict::Refuse } else { Verdict::Pass });
        }
        self.names.list_exact_reverse_zones().for_each(|zone| add_entry(&zone, &[], Verdict::Refuse));
        entries
    }
}

pub struct QueryFilter {
    map: PrefixMap<KEY_SIZE>,
    program: OwnedFd,
    /// By interface index.
    attachments: BTreeMap<u32, OwnedFd>,
    entries: BTreeMap<Vec<u8>, Verdict>,
    /// What `entries` were planned for.
    request: Option<FilterRequest>,
}

impl QueryFilter {
    /// It refuses nothing until [`Self::set_request`].
    pub fn load() -> io::Result<Self> {
        let map = PrefixMap::create(MAX_ENTRY_COUNT)?;
        let program = load_program(PROGRAM_TYPE_CLASSIFIER, &assemble_program(map.0.as_raw_fd()))?;
        // No link has this index, and a kernel without tcx has another error.
        if let Some(error) =
            attach_to_egress(&program, i32::MAX.cast_unsigned()).err().filter(|it| !is_missing_link(it))
        {
            return Err(error);
        }
        Ok(Self { map, program, attachments: BTreeMap::new(), entries: BTreeMap::new(), request: None })
    }

    /// Filters the links of the name servers, and then the oldest others. Call it after each change of the links.
    pub fn attach_to_links(&mut self) -> io::Result<()> {
        let servers = Vec::from_iter(self.request.iter().flat_map(|it| &it.servers));
        if servers.is_empty() {
            return Ok(());
        }
        // SAFETY: the name is a C string.
        let device_index = unsafe { libc::if_nametoindex(c"weir0".as_ptr()) };
        let is_other_link = |index: &u32| ![LOOPBACK_INDEX, device_index].contains(index);
        let server_links = servers.into_iter().filter_map(|&server| find_link(find_source(server)?));
        let mut indexes = BTreeSet::from_iter(server_links.map(|link| link.index).filter(is_other_link));
        for index in BTreeSet::from_iter(list_interface_indexes()?).into_iter().filter(is_other_link) {
            indexes.extend((indexes.len() < MAX_LINK_COUNT).then_some(index));
        }
        self.attachments.retain(|index, _| indexes.remove(index));
        let mut result = Ok(());
        for index in indexes {
            match attach_to_egress(&self.program, index) {
                Ok(attachment) => drop(self.attachments.insert(index, attachment)),
                Err(error) if is_missing_link(&error) => {}
                Err(error) => {
                    result = Err(io::Error::other(format!("cannot filter the queries of link {index}: {error}")))
                }
            }
        }
        result
    }

    pub fn set_request(&mut self, request: FilterRequest) -> io::Result<()> {
        if self.request.as_ref() == Some(&request) {
            return Ok(());
        }
        self.request = None;
        let planned = request.plan_entries();
        let changes = planned.iter().filter(|&(key, verdict)| self.entries.get(key) != Some(verdict));
        let changes = changes.map(|(key, &verdict)| (key.clone(), Some(verdict)));
        let removals = self.entries.keys().filter(|&key| !planned.contains_key(key)).map(|key| (key.clone(), None));
        for (key, verdict) in Vec::from_iter(changes.chain(removals)) {
            let result = self.map.set_value(&key, verdict.map(|it| it as u8));
            result.map_err(|error| io::Error::other(format!("cannot change the filtered names: {error}")))?;
            match verdict {
                Some(verdict) => self.entries.insert(key, verdict),
                None => self.entries.remove(&key),
            };
        }
        self.request = Some(request);
        Ok(())
    }
}

/// The end of a session does not wait for the kernel.
impl Drop for QueryFilter {
    fn drop(&mut self) {
        super::log_failure(self.set_request(FilterRequest::default()));
        let attachments = std::mem::take(&mut self.attachments);
        let _ = std::thread::Builder::new().spawn(move || drop(attachments));
    }
}

fn is_missing_link(error: &io::Error) -> bool {
    error.raw_os_error() == Some(libc::ENODEV)
}

/// Whether `server` may be a program of this computer, such as dnsmasq or a VPN's. It would repeat the helper's own query
/// for a listed name, such as the identity provider's, from a socket that the filter does not pass.
pub fn may_forward_locally(server: SocketAddr) -> bool {
    let is_tunnel = |source| find_link(source).is_some_and(|link| link.is_point_to_point);
    server.ip().is_loopback() || find_source(server).is_some_and(|source| source == server.ip() || is_tunnel(source))
}

/// Returns the source address of a query to `server`.
fn find_source(server: SocketAddr) -> Option<IpAddr> {
    let any: IpAddr = if server.is_ipv4() { Ipv4Addr::UNSPECIFIED.into() } else { Ipv6Addr::UNSPECIFIED.into() };
    let socket = UdpSocket::bind((any, 0)).ok()?;
    socket.connect(server).and_then(|()| socket.local_addr()).ok().map(|it| it.ip())
}

struct Link {
    index: u32,
    is_point_to_point: bool,
}

/// Returns the link that has `address`.
fn find_link(address: IpAddr) -> Option<Link> {
    let mut list = std::ptr::null_mut();
    // SAFETY: each address has the type that its family names, and the list is freed after its last use.
    unsafe {
        if libc::getifaddrs(&raw mut list) != 0 {
            return None;
        }
        let get_address = |entry: &libc::ifaddrs| -> Option<IpAddr> {
            match entry.ifa_addr.as_ref()?.sa_family.into() {
                libc::AF_INET => {
                    Some((*entry.ifa_addr.cast::<libc::sockaddr_in>()).sin_addr.s_addr.to_ne_bytes().into())
                }
                libc::AF_INET6 => Some((*entry.ifa_addr.cast::<libc::sockaddr_in6>()).sin6_addr.s6_addr.into()),
                _ => None,
            }
        };
        let mut entries = std::iter::successors(list.as_ref(), |entry| entry.ifa_next.as_ref());
        let link = entries.find(|entry| get_address(entry) == Some(address)).map(|entry| Link {
            index: libc::if_nametoindex(entry.ifa_name),
            is_point_to_point: entry.ifa_flags & libc::IFF_POINTOPOINT.cast_unsigned() != 0,
        });
        libc::freeifaddrs(list);
        link
    }
}
