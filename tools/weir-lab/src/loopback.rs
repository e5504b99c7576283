//! Diverts TCP connections through the router: those on 127.0.0.0/8 of an isolated namespace, or a machine's own.
//!
//! nftables marks TCP packets, and a policy route sends marked packets to the TUN device `shaped`. The router
//! holds a connection's first packets until it knows which processes own the two sockets. If a rule applies, it
//! writes the packets back to `shaped` after they have crossed their links. Otherwise it writes them to `bypass`,
//! where nftables stores the current rule generation in the conntrack mark. Connections with that mark are no longer
//! diverted, so unshaped traffic cannot load the router. A rule change starts a new generation.

use std::sync::mpsc;

use crate::affinity::spawn_priority_thread;
use crate::connections::{Connection, Lookup, LoopbackState};
use crate::error::{IoContext, Result};
use crate::namespace::{MAX_PACKET_SIZE, MTU, Namespace};
use crate::router::Attachment;
use crate::router_thread::RouterHandle;
use crate::socket_owner::OwnerFinder;

const DIVERT_MARK: u32 = 0x1ab;

/// Configures `namespace` as a loopback host and returns its index. Nothing is diverted before [`divert_connections`].
pub(crate) fn attach_loopback_host(namespace: &Namespace, router: &RouterHandle) -> Result<usize> {
    let (device, bypass_device) = (namespace.create_tun("shaped")?, namespace.create_tun("bypass")?);
    for device_name in ["all", "shaped", "bypass"] {
        for (key, value) in [("route_localnet", "1"), ("accept_local", "1"), ("rp_filter", "0")] {
            if !namespace.is_machine() || (device_name, key) != ("all", "route_localnet") {
                namespace.set_sysctl(&format!("net.ipv4.conf.{device_name}.{key}"), value)?;
            }
        }
    }
    let route = if namespace.is_machine() {
        // A smaller MTU would lower the path MTU of every connection between the two machines.
        namespace.run_ip(&format!("link set shaped mtu {MAX_PACKET_SIZE}\nlink set bypass mtu {MAX_PACKET_SIZE}"))?;
        // A process that was killed has left its rules, which do nothing without its devices.
        remove_diversion(namespace);
        namespace.set_sysctl("net.ipv4.ip_forward", "1")?;
        // Otherwise the kernel hands a packet to its socket without consulting the routing rules.
        namespace.set_sysctl("net.ipv4.ip_early_demux", "0")?;
        "default"
    } else {
        namespace.run_ip(&format!("link set lo mtu {MTU} gso_max_segs 1"))?;
        "127.0.0.0/8"
    };
    namespace.run_ip(&format!(
        "route add {route} dev shaped table 100
         rule add preference 10 fwmark {DIVERT_MARK} lookup 100
         rule add preference 20 lookup local
         rule delete preference 0"
    ))?;
    let mut finder = namespace.run(OwnerFinder::new)?;
    let (lookup_requests, requests) = mpsc::channel();
    let loopback = LoopbackState::new(bypass_device, lookup_requests);
    let host_index = router.attach_host(Attachment { device, nat_index: None, loopback: Some(loopback) })?;
    // A look-up can take milliseconds, which the router thread cannot spare.
    let router = router.downgrade();
    spawn_priority_thread("lab-lookup", None, move || {
        for Lookup { connection, candidates, known_at, requested_at } in requests {
            let Connection([first, second]) = connection;
            let owners = [[first, second], [second, first]].map(|ends| finder.find_owner(ends, &candidates, known_at));
            router.post(move |router| router.resolve_connection(host_index, connection, owners, requested_at));
        }
    })
    .with_operation("start the look-up thread")?;
    Ok(host_index)
}

/// Restores a machine's routing rules. A step fails only if there is nothing for it to undo.
pub(crate) fn remove_diversion(namespace: &Namespace) {
    _ = namespace.run_nft("delete table ip lab_divert");
    _ = namespace.run_ip("rule add preference 0 lookup local protocol kernel");
    _ = namespace.run_ip(&format!("rule delete fwmark {DIVERT_MARK}\nrule delete preference 20 lookup local"));
}

/// Sends the next packet of every connection that has one of `ports`, or of all if that is empty, to the router.
/// `generation` must be non-zero and not used before.
pub(crate) fn divert_connections(namespace: &Namespace, generation: u32, ports: &[u16]) -> Result<()> {
    let list = ports.iter().map(ToString::to_string).collect::<Vec<_>>().join(", ");
    let list = if ports.is_empty() { "0-65535" } else { &list };
    let format_rules = |action: &str| format!("tcp sport {{ {list} }} {action}\ntcp dport {{ {list} }} {action}");
    let divert = format!("ct mark {generation} accept\n{}", format_rules(&format!("meta mark set {DIVERT_MARK}")));
    namespace.run_nft(&format!(
        "table ip lab_divert
         delete table ip lab_divert
         table ip lab_divert {{
             chain output {{
                 type route hook output priority mangle
                 {divert}
             }}
             chain prerouting {{
                 type filter hook prerouting priority mangle
                 iif bypass ct mark set {generation}
                 iif {{ lo, shaped, bypass }} accept
                 {divert}
             }}
         }}"
    ))?;
    // Conntrack sees each diverted packet twice, the second time late, and must not call it out of window.
    namespace.set_sysctl("net.netfilter.nf_conntrack_tcp_be_liberal", "1")
}
