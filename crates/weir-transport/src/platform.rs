//! Every system call that is specific to an operating system, each with a portable fallback.

use std::io;

use socket2::SockRef;

use crate::Socket;

/// The initial `TCP_NOTSENT_LOWAT` of a link: the kernel accepts writes only while fewer bytes are unsent.
pub const UNSENT_LIMIT: usize = 16 * 1024;

/// Kernel memory of one socket in bytes, including the overhead of packet buffers.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct SocketMemory {
    pub receive_bytes: usize,
    pub receive_limit: usize,
    pub send_bytes: usize,
    pub send_limit: usize,
}

/// What Linux knows about the peer of a TCP connection.
#[cfg(target_os = "linux")]
pub(crate) struct PeerState {
    /// An error has ended the connection. `SO_ERROR` alone also returns ICMP errors that the connection survives.
    pub has_error: bool,
    /// A FIN has arrived, or the connection has ended.
    pub is_input_closed: bool,
    /// Keepalive and window probes since the last acknowledgement. 0 unless `has_error` is set.
    pub probe_count: u8,
}

#[cfg(target_os = "linux")]
pub(crate) use system::get_peer_state;

/// Sets `TCP_NODELAY`, [`UNSENT_LIMIT`] and the congestion control. Call it before `connect` or `listen`.
///
/// Only Linux can choose the algorithm. Without `congestion_control` it is Reno, which stays out of the way of Weir's
/// own pacing: CUBIC ends its slow start early on a paced flow, and BBR paces it a second time.
pub fn configure_link_socket(socket: SockRef<'_>, congestion_control: Option<&str>) -> io::Result<()> {
    socket.set_tcp_nodelay(true)?;
    // Some sandboxed kernels lack the option. A link works without it, with more queueing delay.
    if let Err(error) = system::set_unsent_limit(&socket, UNSENT_LIMIT) {
        tracing::debug!(event = "socket_option_failed", option = "TCP_NOTSENT_LOWAT", %error);
    }
    system::set_congestion_control(&socket, congestion_control)
}

/// Replaces the Reno that [`configure_link_socket`] selects. Does nothing if the operator has chosen another algorithm,
/// or if this process may not use `name`.
pub fn prefer_congestion_control(socket: &Socket, name: &str) {
    let socket = SockRef::from(socket.tcp_stream());
    if system::is_reno(&socket) {
        let _ = system::set_congestion_control(&socket, Some(name));
    }
}

/// Chooses Reno on Linux, for a connection on loopback, where BBR's pacing timers only cost CPU time.
pub fn disable_kernel_pacing(socket: SockRef<'_>) -> io::Result<()> {
    system::set_congestion_control(&socket, None)
}

/// Sets `TCP_MAXSEG` before `connect`. The SYN announces it, so it also limits the peer. Only Linux can.
pub fn limit_segment_size(socket: SockRef<'_>, bytes: u32) {
    #[cfg(target_os = "linux")]
    if let Err(error) = socket.set_tcp_mss(bytes) {
        tracing::debug!(event = "socket_option_failed", option = "TCP_MAXSEG", %error);
    }
    let _ = (socket, bytes);
}

#[cfg(target_os = "linux")]
const TCP_RTO_MAX_MS: libc::c_int = 44;
#[cfg(target_os = "linux")]
const DEFAULT_LIMIT_MS: u128 = 120_000;

/// Removes the limit of [`limit_retransmission_timeout`], and keeps the time after which the kernel ends the connection.
pub fn restore_retransmission_backoff(socket: &Socket) {
    #[cfg(target_os = "linux")]
    {
        let socket = SockRef::from(socket.tcp_stream());
        // It fails only where the limit has failed too.
        let _ = unix::set_option(&socket, libc::IPPROTO_TCP, TCP_RTO_MAX_MS, DEFAULT_LIMIT_MS as u32);
    }
    let _ = socket;
}

/// Sets `TCP_RTO_MAX_MS`, which only Linux 6.15 and later have, or with `None` restores its default. A limit also shortens
/// the time after which the kernel ends the connection, so that is set to a minute more than `grace`, after which the caller
/// closes the socket. The kernel keeps a closed socket, and retransmits on it, until that time.
pub fn limit_retransmission_timeout(socket: &Socket, limit: Option<std::time::Duration>, grace: std::time::Duration) {
    #[cfg(target_os = "linux")]
    {
        let socket = SockRef::from(socket.tcp_stream());
        let limit_ms = limit.map_or(DEFAULT_LIMIT_MS, |limit| limit.as_millis().min(DEFAULT_LIMIT_MS));
        let user_timeout_ms = (grace.as_millis() + 60_000).min(i32::MAX as u128);
        let user_timeout = limit.map(|_| std::time::Duration::from_millis(user_timeout_ms as u64));
        let result = unix::set_option(&socket, libc::IPPROTO_TCP, TCP_RTO_MAX_MS, limit_ms as u32)
            .and_then(|()| socket.set_tcp_user_timeout(user_timeout));
        if let Err(error) = result {
            tracing::debug!(event = "socket_option_failed", option = "TCP_RTO_MAX_MS", %error);
        }
    }
    let _ = (socket, limit, grace);
}

/// Sets `TCP_NOTSENT_LOWAT`. Does nothing on Windows, which has no such option.
pub fn set_unsent_limit(socket: &Socket, bytes: usize) -> io::Result<()> {
    system::set_unsent_limit(&SockRef::from(socket.tcp_stream()), bytes)
}

/// Like [`set_unsent_limit`], for a socket that is not a link.
pub fn set_tcp_unsent_limit(socket: SockRef<'_>, bytes: usize) -> io::Result<()> {
    system::set_unsent_limit(&socket, bytes)
}

/// Makes `connect` draw from all ephemeral ports. By default Linux tries every port of one parity before any of the
/// other, so each call scans 14,000 ports once that many connections lead to one address. It needs Linux 6.8.
pub fn use_all_local_ports(socket: SockRef<'_>) -> io::Result<()> {
    system::use_all_local_ports(&socket)
}

/// Fixes the sizes of the kernel's buffers, which ends their autotuning.
///
/// Linux caps the values at `net.core.wmem_max` and `net.core.rmem_max`, then doubles them for its own overhead.
pub fn set_buffer_limits(socket: &Socket, send: usize, receive: usize) -> io::Result<()> {
    let socket = SockRef::from(socket.tcp_stream());
    socket.set_send_buffer_size(send.min(i32::MAX as usize))?;
    socket.set_recv_buffer_size(receive.min(i32::MAX as usize))
}

/// Returns how many written bytes the peer's kernel has not acknowledged, sent or not. Linux counts a FIN as one byte.
///
/// Windows has no such query (`SIO_TCP_INFO` omits unsent bytes) and returns [`io::ErrorKind::Unsupported`].
pub fn get_unacknowledged_bytes<'a>(socket: impl Into<SockRef<'a>>) -> io::Result<usize> {
    system::get_unacknowledged_bytes(&socket.into())
}

/// Resets a connection without closing its descriptor, on which other threads may be blocked. Only Linux can.
pub fn disconnect_socket(socket: SockRef<'_>) -> io::Result<()> {
    if !cfg!(target_os = "linux") {
        return Err(io::ErrorKind::Unsupported.into());
    }
    let storage = socket2::SockAddrStorage::zeroed();
    let length = storage.size_of();
    // SAFETY: zeroed storage is a valid address of the family `AF_UNSPEC`.
    socket.connect(&unsafe { socket2::SockAddr::new(storage, length) })
}

/// Returns the socket's kernel memory. Outside Linux, both buffers are reported as full.
pub fn get_socket_memory(socket: &Socket) -> io::Result<SocketMemory> {
    system::get_socket_memory(&SockRef::from(socket.tcp_stream()))
}

/// A connection's data segments. Both totals wrap.
#[derive(Debug, Clone, Copy, Default)]
pub struct SegmentCounts {
    pub sent: u32,
    /// Retransmissions, less those that the peer has reported as duplicates, so it can also fall.
    pub lost: u32,
}

/// Only Linux has this query.
pub fn get_segment_counts(socket: &Socket) -> io::Result<SegmentCounts> {
    system::get_segment_counts(&SockRef::from(socket.tcp_stream()))
}

/// What limits the bytes that a connection may have in flight.
#[derive(Debug, Clone, Copy)]
pub struct SendState {
    /// The least of the congestion window, the peer's receive window, and what the kernel's pacing allows in `rtt`.
    pub window_bytes: u64,
    pub rtt: std::time::Duration,
    pub is_in_slow_start: bool,
    /// The segments that have been retransmitted or wait for that. It wraps.
    pub lost_count: u32,
}

/// Only Linux has this query.
pub fn get_send_state(socket: &Socket) -> io::Result<SendState> {
    system::get_send_state(&SockRef::from(socket.tcp_stream()))
}

/// Returns the kernel's RTT estimate, which leaves out the time that this process has waited for a CPU. Only Linux has
/// this query.
pub fn get_kernel_rtt(socket: SockRef<'_>) -> io::Result<std::time::Duration> {
    system::get_kernel_rtt(&socket)
}

/// Returns the free pages of glibc's heap to the kernel. Does nothing with another C library.
pub fn trim_heap() {
    #[cfg(all(target_os = "linux", target_env = "gnu"))]
    // SAFETY: `malloc_trim` is thread-safe and has no preconditions.
    unsafe {
        libc::malloc_trim(0);
    }
}

/// Asks for a time slice of about one round of a worker, instead of milliseconds. Linux often queues a thread that a
/// local packet wakes behind the busy sender, until that one's slice ends. The share of the CPU does not change. It
/// needs Linux 6.12, and leaves a thread with a scheduling policy other than the default alone.
pub fn shorten_time_slice() {
    #[cfg(target_os = "linux")]
    {
        const TIME_SLICE_NANOSECONDS: u64 = 300_000;
        // SAFETY: zero is valid for every field, and each call accesses at most `size_of::<sched_attr>()` bytes.
        unsafe {
            let mut attributes: libc::sched_attr = std::mem::zeroed();
            let status =
                libc::syscall(libc::SYS_sched_getattr, 0, &raw mut attributes, size_of::<libc::sched_attr>(), 0);
            if status == 0 && attributes.sched_policy == libc::SCHED_OTHER as u32 {
                attributes.sched_runtime = TIME_SLICE_NANOSECONDS;
                libc::syscall(libc::SYS_sched_setattr, 0, &raw const attributes, 0);
            }
        }
    }
}

/// Raises the soft limit on file descriptors as far as allowed and returns it. Windows has none: `u64::MAX`.
pub fn raise_descriptor_limit() -> io::Result<u64> {
    #[cfg(unix)]
    return unix::raise_descriptor_limit();
    #[cfg(not(unix))]
    Ok(u64::MAX)
}

/// Returns the soft limit on file descriptors. Windows has none: `u64::MAX`.
pub fn get_descriptor_limit() -> io::Result<u64> {
    #[cfg(unix)]
    return unix::get_descriptor_limits().map(|limit| limit.rlim_cur as _);
    #[cfg(not(unix))]
    Ok(u64::MAX)
}

/// Sizes the kernel's table for `descriptor_count` descriptors, up to 32,768. Linux doubles it on demand, which in a
/// process with threads blocks the caller for an RCU grace period of 10 to 40 ms.
pub fn reserve_descriptor_table(descriptor_count: u64) {
    let highest_descriptor = descriptor_count.clamp(1, 1 << 15) as i32 - 1;
    #[cfg(target_os = "linux")]
    // SAFETY: neither call takes a pointer, and the descriptor that is closed is the new one, or -1.
    unsafe {
        libc::close(libc::fcntl(libc::STDERR_FILENO, libc::F_DUPFD_CLOEXEC, highest_descriptor));
    }
    let _ = highest_descriptor;
}

#[cfg(target_os = "linux")]
mod system {
    use std::os::fd::AsRawFd;

    use super::*;

    pub fn set_congestion_control(socket: &SockRef<'_>, name: Option<&str>) -> io::Result<()> {
        match name {
            Some(name) => socket.set_tcp_congestion(name.as_bytes()),
            // Some sandboxed kernels offer no choice.
            None => socket.set_tcp_congestion(b"reno").or(Ok(())),
        }
    }

    pub fn is_reno(socket: &SockRef<'_>) -> bool {
        socket.tcp_congestion().is_ok_and(|name| name.split(|&byte| byte == 0).next() == Some(b"reno"))
    }

    pub fn set_unsent_limit(socket: &SockRef<'_>, bytes: usize) -> io::Result<()> {
        socket.set_tcp_notsent_lowat(bytes.min(i32::MAX as usize) as u32)
    }

    pub fn get_unacknowledged_bytes(socket: &SockRef<'_>) -> io::Result<usize> {
        // SIOCOUTQ has the value of TIOCOUTQ.
        query_queue(socket, libc::TIOCOUTQ as _)
    }

    pub fn use_all_local_ports(socket: &SockRef<'_>) -> io::Result<()> {
        const IP_LOCAL_PORT_RANGE: libc::c_int = 51;
        // Any range turns the parity rule off. The kernel narrows this one, 1 to 65,535, to `ip_local_port_range`.
        unix::set_option(socket, libc::IPPROTO_IP, IP_LOCAL_PORT_RANGE, 0xffff_0001)
    }

    pub fn get_peer_state(socket: &SockRef<'_>) -> io::Result<PeerState> {
        let mut entry = libc::pollfd { fd: socket.as_raw_fd(), events: libc::POLLRDHUP, revents: 0 };
        // SAFETY: `entry` is one valid `pollfd`.
        unix::check_status(unsafe { libc::poll(&raw mut entry, 1, 0) })?;
        let has_error = entry.revents & libc::POLLERR != 0;
        Ok(PeerState {
            has_error,
            is_input_closed: entry.revents & libc::POLLRDHUP != 0,
            probe_count: if has_error { get_tcp_info(socket)?.tcpi_probes } else { 0 },
        })
    }

    fn get_tcp_info(socket: &SockRef<'_>) -> io::Result<libc::tcp_info> {
        const WORD_COUNT: usize = size_of::<libc::tcp_info>() / 4;
        let words = unix::get_option(socket, libc::SOL_TCP, libc::TCP_INFO)?;
        // SAFETY: the structure has only integer fields.
        Ok(unsafe { std::mem::transmute::<[u32; WORD_COUNT], libc::tcp_info>(words) })
    }

    pub fn get_kernel_rtt(socket: &SockRef<'_>) -> io::Result<std::time::Duration> {
        Ok(std::time::Duration::from_micros(get_tcp_info(socket)?.tcpi_rtt.into()))
    }

    pub fn get_segment_counts(socket: &SockRef<'_>) -> io::Result<SegmentCounts> {
        let info = get_tcp_info(socket)?;
        Ok(SegmentCounts {
            sent: info.tcpi_data_segs_out,
            lost: info.tcpi_total_retrans.wrapping_sub(info.tcpi_dsack_dups),
        })
    }

    pub fn get_send_state(socket: &SockRef<'_>) -> io::Result<SendState> {
        let info = get_tcp_info(socket)?;
        let congestion_window = u64::from(info.tcpi_snd_cwnd) * u64::from(info.tcpi_snd_mss);
        let pacing_window = info.tcpi_pacing_rate.saturating_mul(info.tcpi_rtt.into()) / 1_000_000;
        // Linux reports it from version 5.4 on.
        let receive_window = if info.tcpi_snd_wnd == 0 { u64::MAX } else { info.tcpi_snd_wnd.into() };
        Ok(SendState {
            window_bytes: congestion_window.min(pacing_window).min(receive_window),
            rtt: std::time::Duration::from_micros(info.tcpi_rtt.into()),
            is_in_slow_start: info.tcpi_snd_cwnd < info.tcpi_snd_ssthresh,
            lost_count: info.tcpi_total_retrans.wrapping_add(info.tcpi_lost.saturating_sub(info.tcpi_retrans)),
        })
    }

    fn query_queue(socket: &SockRef<'_>, request: libc::Ioctl) -> io::Result<usize> {
        let mut bytes: libc::c_int = 0;
        // SAFETY: the request writes one `int` through the pointer.
        unix::check_status(unsafe { libc::ioctl(socket.as_raw_fd(), request, &raw mut bytes) })?;
        Ok(bytes as usize)
    }

    pub fn get_socket_memory(socket: &SockRef<'_>) -> io::Result<SocketMemory> {
        let values: [u32; 9] = unix::get_option(socket, libc::SOL_SOCKET, libc::SO_MEMINFO)?;
        let get_value = |index: libc::c_int| values[index as usize] as usize;
        Ok(SocketMemory {
            receive_bytes: get_value(libc::SK_MEMINFO_RMEM_ALLOC) + get_value(libc::SK_MEMINFO_BACKLOG),
            receive_limit: get_value(libc::SK_MEMINFO_RCVBUF),
            send_bytes: get_value(libc::SK_MEMINFO_WMEM_QUEUED),
            send_limit: get_value(libc::SK_MEMINFO_SNDBUF),
        })
    }
}

#[cfg(not(target_os = "linux"))]
mod system {
    use super::*;

    pub fn set_congestion_control(_: &SockRef<'_>, _: Option<&str>) -> io::Result<()> {
        Ok(())
    }

    pub fn get_kernel_rtt(_: &SockRef<'_>) -> io::Result<std::time::Duration> {
        Err(io::ErrorKind::Unsupported.into())
    }

    pub fn get_segment_counts(_: &SockRef<'_>) -> io::Result<SegmentCounts> {
        Err(io::ErrorKind::Unsupported.into())
    }

    pub fn get_send_state(_: &SockRef<'_>) -> io::Result<SendState> {
        Err(io::ErrorKind::Unsupported.into())
    }

    pub fn is_reno(_: &SockRef<'_>) -> bool {
        false
    }

    pub fn use_all_local_ports(_: &SockRef<'_>) -> io::Result<()> {
        Ok(())
    }

    #[cfg(target_os = "macos")]
    pub fn set_unsent_limit(socket: &SockRef<'_>, bytes: usize) -> io::Result<()> {
        const TCP_NOTSENT_LOWAT: libc::c_int = 0x201;
        unix::set_option(socket, libc::IPPROTO_TCP, TCP_NOTSENT_LOWAT, bytes.min(i32::MAX as usize) as u32)
    }

    #[cfg(not(target_os = "macos"))]
    pub fn set_unsent_limit(_: &SockRef<'_>, _: usize) -> io::Result<()> {
        Ok(())
    }

    #[cfg(target_os = "macos")]
    pub fn get_unacknowledged_bytes(socket: &SockRef<'_>) -> io::Result<usize> {
        unix::get_option(socket, libc::SOL_SOCKET, libc::SO_NWRITE).map(|[bytes]| bytes as usize)
    }

    #[cfg(not(target_os = "macos"))]
    pub fn get_unacknowledged_bytes(_: &SockRef<'_>) -> io::Result<usize> {
        Err(io::ErrorKind::Unsupported.into())
    }

    pub fn get_socket_memory(socket: &SockRef<'_>) -> io::Result<SocketMemory> {
        let (receive_limit, send_limit) = (socket.recv_buffer_size()?, socket.send_buffer_size()?);
        Ok(SocketMemory { receive_bytes: receive_limit, receive_limit, send_bytes: send_limit, send_limit })
    }
}

#[cfg(unix)]
mod unix {
    use super::*;

    pub fn check_status(status: libc::c_int) -> io::Result<()> {
        if status < 0 { Err(io::Error::last_os_error()) } else { Ok(()) }
    }

    #[cfg(any(target_os = "linux", target_os = "macos"))]
    pub fn get_option<const N: usize>(socket: &SockRef<'_>, level: i32, name: i32) -> io::Result<[u32; N]> {
        use std::os::fd::AsRawFd;
        let mut values = [0; N];
        let (pointer, mut length) = (values.as_mut_ptr().cast(), size_of::<[u32; N]>() as libc::socklen_t);
        // SAFETY: `pointer` is valid for writes of `length` bytes, and every bit pattern is a valid `u32`.
        check_status(unsafe { libc::getsockopt(socket.as_raw_fd(), level, name, pointer, &raw mut length) })?;
        Ok(values)
    }

    #[cfg(any(target_os = "linux", target_os = "macos"))]
    pub fn set_option(socket: &SockRef<'_>, level: i32, name: i32, value: u32) -> io::Result<()> {
        use std::os::fd::AsRawFd;
        let (pointer, length) = ((&raw const value).cast(), size_of_val(&value) as libc::socklen_t);
        // SAFETY: `pointer` is valid for reads of `length` bytes.
        check_status(unsafe { libc::setsockopt(socket.as_raw_fd(), level, name, pointer, length) })
    }

    pub fn get_descriptor_limits() -> io::Result<libc::rlimit> {
        let mut limit = libc::rlimit { rlim_cur: 0, rlim_max: 0 };
        // SAFETY: `limit` is valid for writes.
        check_status(unsafe { libc::getrlimit(libc::RLIMIT_NOFILE, &raw mut limit) }).map(|()| limit)
    }

    pub fn raise_descriptor_limit() -> io::Result<u64> {
        // macOS reports an infinite hard limit, but may reject a soft limit above OPEN_MAX.
        const OPEN_MAX: libc::rlim_t = 10_240;
        let limit = get_descriptor_limits()?;
        let is_accepted = |soft_limit: &libc::rlim_t| {
            let raised = libc::rlimit { rlim_cur: *soft_limit, ..limit };
            // SAFETY: `raised` is valid for reads.
            *soft_limit > limit.rlim_cur && unsafe { libc::setrlimit(libc::RLIMIT_NOFILE, &raw const raised) } == 0
        };
        Ok([limit.rlim_max, OPEN_MAX].into_iter().find(is_accepted).unwrap_or(limit.rlim_cur) as _)
    }
}
