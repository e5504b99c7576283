//! Calls of the C library's resolver. Each may block, and reads the system's current configuration.

use std::{io, net::IpAddr};

use dns_lookup::{AddrFamily, AddrInfoHints, LookupErrorKind, SockType};

#[cfg(all(target_os = "linux", target_env = "gnu", target_endian = "little"))]
use self::glibc as system;

/// The same on every supported system.
const AI_CANONNAME: i32 = 2;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Family {
    Ipv4,
    Ipv6,
}

impl Family {
    pub const ALL: [Self; 2] = [Self::Ipv4, Self::Ipv6];
}

#[derive(Debug, Clone, Default)]
pub struct Host {
    /// Absolute, and in lower case.
    pub canonical_name: String,
    pub addresses: Vec<IpAddr>,
}

impl Host {
    pub fn select_addresses(&self, family: Family) -> impl Iterator<Item = IpAddr> {
        self.addresses.iter().copied().filter(move |address| address.is_ipv4() == (family == Family::Ipv4))
    }

    pub fn has_family(&self, family: Family) -> bool {
        self.select_addresses(family).next().is_some()
    }
}

/// Calls `getaddrinfo`. `None` means that the last source of nsswitch.conf(5) has no address, even if DNS has failed.
pub fn query_system(name: &str, family: Option<Family>) -> io::Result<Option<Host>> {
    let address = match family {
        Some(Family::Ipv4) => AddrFamily::Inet.into(),
        Some(Family::Ipv6) => AddrFamily::Inet6.into(),
        None => 0,
    };
    let hints = AddrInfoHints { flags: AI_CANONNAME, address, socktype: SockType::Stream.into(), protocol: 0 };
    let entries = match system::run_without_device(|| dns_lookup::getaddrinfo(Some(name), None, Some(hints))) {
        Err(error) if matches!(error.kind(), LookupErrorKind::NoName | LookupErrorKind::NoData) => return Ok(None),
        result => result?.collect::<io::Result<Vec<_>>>()?,
    };
    Ok(entries.first().map(|first| Host {
        canonical_name: format_absolute_name(first.canonname.as_deref().unwrap_or(name)),
        addresses: entries.iter().map(|entry| entry.sockaddr.ip()).collect(),
    }))
}

/// Returns the absolute names that `name` may mean, in the order in which the system tries them.
pub fn list_search_names(name: &str) -> Vec<String> {
    let (domains, min_dot_count) = if name.ends_with('.') { Default::default() } else { system::read_search_list() };
    let mut names: Vec<_> = domains.iter().map(|domain| format_absolute_name(&format!("{name}.{domain}"))).collect();
    let index = if name.matches('.').count() >= min_dot_count { 0 } else { names.len() };
    names.insert(index, format_absolute_name(name));
    names
}

/// Whether a name server says that `absolute_name` has no record for `family`. Without glibc 2.34, it is always true.
pub fn is_denied_by_dns(absolute_name: &str, family: Family) -> bool {
    let record_type = if family == Family::Ipv4 { 1 } else { 28 };
    system::query_records(absolute_name, record_type).is_none_or(|result| result.is_ok_and(|it| it.is_empty()))
}

/// Returns the name server's response, or nothing if it says that there is no such record.
pub fn query_records(absolute_name: &str, record_type: u16) -> io::Result<Vec<u8>> {
    system::query_records(absolute_name, record_type).ok_or(io::Error::other("record queries need glibc 2.34"))?
}

fn format_absolute_name(name: &str) -> String {
    format!("{}.", name.trim_end_matches('.').to_ascii_lowercase())
}

#[cfg(all(target_os = "linux", target_env = "gnu", target_endian = "little"))]
mod glibc {
    use std::{
        ffi::{CStr, CString, c_char, c_int, c_uint, c_ulong, c_ushort, c_void},
        io,
        net::{Ipv4Addr, SocketAddrV4},
    };

    use weir_transport::tun_bypass::{get_uncaptured_server, has_uncaptured_servers};

    /// `struct __res_state` of <resolv.h>.
    #[repr(C)]
    struct ResolverState {
        retrans: c_int,
        retry: c_int,
        options: c_ulong,
        nscount: c_int,
        nsaddr_list: [libc::sockaddr_in; 3],
        id: c_ushort,
        /// The first six search domains, and a null pointer.
        dnsrch: [*const c_char; 7],
        defdname: [c_char; 256],
        pfcode: c_ulong,
        /// `ndots` is in the lowest four bits.
        bit_fields: c_uint,
        /// Larger than the remaining fields.
        padding: [u64; 32],
    }

    type QueryFunction = unsafe extern "C" fn(*const c_char, c_int, c_int, *mut u8, c_int) -> c_int;

    unsafe extern "C" {
        fn __res_ninit(state: *mut ResolverState) -> c_int;
        fn __res_nclose(state: *mut ResolverState);
        safe fn __res_init() -> c_int;
        safe fn __res_state() -> *mut ResolverState;
        safe fn __h_errno_location() -> *mut c_int;
    }

    /// Runs `look_up` with this thread's name servers replaced by those that ignore a client's TUN device on this host.
    /// The device would answer a service's name with an address that leads back to this connector.
    pub fn run_without_device<R>(look_up: impl FnOnce() -> R) -> R {
        if !has_uncaptured_servers() || __res_init() != 0 {
            return look_up();
        }
        // SAFETY: the state belongs to this thread, and the field lies within the part that `ResolverState` mirrors.
        let servers = unsafe { &mut (*__res_state()).nsaddr_list };
        for entry in servers.iter_mut().filter(|it| c_int::from(it.sin_family) == libc::AF_INET) {
            let address = Ipv4Addr::from(u32::from_be(entry.sin_addr.s_addr));
            let server = get_uncaptured_server(SocketAddrV4::new(address, u16::from_be(entry.sin_port)));
            (entry.sin_addr.s_addr, entry.sin_port) = (server.ip().to_bits().to_be(), server.port().to_be());
        }
        let result = look_up();
        // The C library does not reload a state that has been edited.
        __res_init();
        result
    }

    /// Returns the search domains and `ndots`.
    pub fn read_search_list() -> (Vec<String>, usize) {
        // SAFETY: zero is valid for every field, and `state` does not move. Each domain is a C string until the close.
        unsafe {
            let mut state: ResolverState = std::mem::zeroed();
            if __res_ninit(&raw mut state) != 0 {
                return Default::default();
            }
            let domains = state.dnsrch.iter().take_while(|domain| !domain.is_null());
            let domains = domains.map(|&domain| CStr::from_ptr(domain).to_string_lossy().into_owned()).collect();
            let min_dot_count = (state.bit_fields & 0xf) as usize;
            __res_nclose(&raw mut state);
            (domains, min_dot_count)
        }
    }

    /// Returns `None` before glibc 2.34, where `res_query` has another name and library.
    pub fn query_records(absolute_name: &str, record_type: u16) -> Option<io::Result<Vec<u8>>> {
        const CLASS_IN: c_int = 1;
        const HOST_NOT_FOUND: c_int = 1;
        const NO_DATA: c_int = 4;
        let (name, mut response) = (CString::new(absolute_name).ok()?, vec![0; u16::MAX.into()]);
        // SAFETY: the symbol is null or has this type. `name` is a C string, `response` has the length that is passed
        // with it, and `h_errno` belongs to this thread.
        unsafe {
            let symbol = libc::dlsym(libc::RTLD_DEFAULT, c"res_query".as_ptr());
            let send_query = std::mem::transmute::<*mut c_void, Option<QueryFunction>>(symbol)?;
            let (buffer, buffer_size) = (response.as_mut_ptr(), response.len() as c_int);
            let (size, error_code) = run_without_device(|| {
                (send_query(name.as_ptr(), CLASS_IN, record_type.into(), buffer, buffer_size), *__h_errno_location())
            });
            response.truncate(size.max(0) as usize);
            response.shrink_to_fit();
            Some(match error_code {
                code if size >= 0 || matches!(code, HOST_NOT_FOUND | NO_DATA) => Ok(response),
                code => Err(io::Error::other(format!("res_query failed with h_errno {code}"))),
            })
        }
    }
}

#[cfg(not(all(target_os = "linux", target_env = "gnu", target_endian = "little")))]
mod system {
    pub fn run_without_device<R>(look_up: impl FnOnce() -> R) -> R {
        look_up()
    }

    pub fn read_search_list() -> (Vec<String>, usize) {
        Default::default()
    }

    pub fn query_records(_: &str, _: u16) -> Option<std::io::Result<Vec<u8>>> {
        None
    }
}
