//! Keeps the source port of a flow that has ended from other clients, since its service may still send to that port.
//!
//! Where ports or entries become scarce, a client reuses those that it holds. Only if one service has used up the ports does a
//! hold end early, and never that of a flow which has carried more than a few requests and their replies.

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    net::SocketAddr,
    path::Path,
    sync::{Arc, OnceLock},
    time::Duration,
};

use parking_lot::{Mutex, MutexGuard};
use tokio::time::Instant;
use weir_directory::Name;

use super::hold_files::{HoldFiles, HoldRecord, get_period, read_records};
use crate::events::Addresses;

/// The mapping timer that RFC 4787 recommends for a NAT.
pub(super) const HOLD_TIME: Duration = Duration::from_secs(300);
/// From this many holds on, a client with the mean number or more gets no further one. From half of it, it reuses its ports.
const MAX_HOLD_COUNT: usize = 128 << 10;
/// From this many holds towards one address on, every client reuses its ports. Linux has 28,232 ephemeral ones.
const MAX_PEER_HOLD_COUNT: usize = 4096;
/// Of the held ports that one flow tries. A flow to another address may have bound one.
const MAX_REUSE_ATTEMPTS: usize = 8;
const MAX_SPARE_ATTEMPTS: usize = 256;

/// A flow with more replies, or with more replies than requests, is a session whose service may go on sending.
const MAX_EXCHANGE_REPLY_COUNT: u64 = 4;
/// After this time, an ended flow's unanswered request is unlikely to get a reply.
const LATE_REPLY_TIMEOUT: Duration = Duration::from_secs(10);

/// The datagrams of a flow, towards its service and from it.
#[derive(Debug, Clone, Copy, Default)]
pub struct DatagramCounts {
    pub request_count: u64,
    pub reply_count: u64,
}

impl DatagramCounts {
    /// Returns the time after the flow's end from which its port may relieve a shortage.
    fn get_spare_delay(self) -> Duration {
        match self.reply_count {
            count if count > self.request_count.min(MAX_EXCHANGE_REPLY_COUNT) => HOLD_TIME,
            count if count < self.request_count => LATE_REPLY_TIMEOUT,
            _ => Duration::ZERO,
        }
    }
}

/// The local port, and the service's address.
type HoldKey = (u16, SocketAddr);
/// Each hold with its client and its remaining milliseconds.
#[cfg(target_os = "linux")]
pub type HoldTable = Vec<(HoldKey, Name, u32)>;

struct Hold {
    client: Name,
    ends_at: Instant,
    /// From then on, another client may have the port if it finds no other.
    spare_at: Instant,
    /// The latest file that this process has written it to.
    saved_period: Option<u64>,
}

#[derive(Default)]
struct HoldIndex {
    /// The client and the `saved_period` of each open flow.
    open_flows: BTreeMap<HoldKey, (Name, u64)>,
    holds: BTreeMap<HoldKey, Hold>,
    keys_by_end: BTreeSet<(Instant, HoldKey)>,
    /// For each client, the address, the `spare_at` and the port of each hold.
    client_holds: BTreeMap<Name, BTreeSet<(SocketAddr, Option<Instant>, u16)>>,
    /// For each address, the `spare_at` and the port of each hold.
    peer_holds: BTreeMap<SocketAddr, BTreeSet<(Instant, u16)>>,
}

impl HoldIndex {
    fn insert_hold(&mut self, key @ (port, peer): HoldKey, hold: Hold) {
        self.remove_hold(key);
        self.keys_by_end.insert((hold.ends_at, key));
        self.client_holds.entry(hold.client.clone()).or_default().insert((peer, Some(hold.spare_at), port));
        self.peer_holds.entry(peer).or_default().insert((hold.spare_at, port));
        self.holds.insert(key, hold);
    }

    fn remove_hold(&mut self, key @ (port, peer): HoldKey) -> Option<Hold> {
        let hold = self.holds.remove(&key)?;
        self.keys_by_end.remove(&(hold.ends_at, key));
        let (client_holds, peer_holds) = (self.client_holds.get_mut(&hold.client)?, self.peer_holds.get_mut(&peer)?);
        client_holds.remove(&(peer, Some(hold.spare_at), port));
        peer_holds.remove(&(hold.spare_at, port));
        if peer_holds.is_empty() {
            self.peer_holds.remove(&peer);
        }
        if client_holds.is_empty() {
            self.client_holds.remove(&hold.client);
        }
        Some(hold)
    }
}

#[derive(Default)]
pub struct PortHolds {
    index: Mutex<HoldIndex>,
    files: OnceLock<HoldFiles>,
}

impl PortHolds {
    /// Adds the holds of earlier processes, and from now on saves each flow for the next.
    pub fn open_files(self: &Arc<Self>, state_path: &Path) -> io::Result<()> {
        read_records(state_path, |HoldRecord { client, port, peer }, duration| {
            self.restore_hold((port, peer), client, duration);
        });
        let holds = Arc::downgrade(self);
        let files = HoldFiles::start(state_path, move || holds.upgrade().iter().for_each(|it| it.save_open_flows()))?;
        let _ = self.files.set(files);
        Ok(())
    }

    /// Returns the index without the holds that have ended.
    fn lock_index(&self) -> MutexGuard<'_, HoldIndex> {
        let (mut index, now) = (self.index.lock(), Instant::now());
        while let Some(&(_, key)) = index.keys_by_end.first().filter(|(ends_at, _)| *ends_at <= now) {
            index.remove_hold(key);
        }
        index
    }

    /// What its flow has carried is unknown. A service that uses up the ports has short flows, and must not be refused for
    /// `HOLD_TIME` after a restart.
    fn restore_hold(&self, key: HoldKey, client: Name, duration: Duration) {
        let now = Instant::now();
        self.lock_index().insert_hold(key, Hold { client, ends_at: now + duration, spare_at: now, saved_period: None });
    }

    fn save_flow(&self, (port, peer): HoldKey, client: &Name) {
        self.files.get().inspect(|files| files.append_record(&HoldRecord { client: client.clone(), port, peer }));
    }

    fn save_open_flows(&self) {
        let period = get_period();
        for (&key, (client, saved_period)) in &mut self.lock_index().open_flows {
            if std::mem::replace(saved_period, period) != period {
                self.save_flow(key, client);
            }
        }
    }

    /// Must precede a new flow's first datagram, so that a crash cannot forget its port.
    pub async fn wait_for_write(&self) {
        if let Some(files) = self.files.get() {
            files.wait_for_write().await;
        }
    }

    pub fn record_flow(&self, addresses: Addresses, client: Name) {
        let (key, mut index, period) = ((addresses.local.port(), addresses.peer), self.lock_index(), get_period());
        if index.remove_hold(key).is_none_or(|hold| hold.saved_period != Some(period) || hold.client != client) {
            self.save_flow(key, &client);
        }
        index.open_flows.insert(key, (client, period));
    }

    /// Must precede the close of the flow's socket.
    pub fn hold_port(&self, addresses: Addresses, client: Name, counts: DatagramCounts) {
        let (key, mut index) = ((addresses.local.port(), addresses.peer), self.lock_index());
        let saved_period = index.open_flows.remove(&key).map(|(_, period)| period);
        let [ends_at, spare_at] = [HOLD_TIME, counts.get_spare_delay()].map(|delay| Instant::now() + delay);
        index.insert_hold(key, Hold { client, ends_at, spare_at, saved_period });
    }

    /// Returns the ports that a flow of `client` tries before that of `addresses`, from the longest unused.
    pub fn list_reused_ports(&self, Addresses { local, peer }: Addresses, client: &Name) -> Vec<u16> {
        let index = self.lock_index();
        if index.holds.get(&(local.port(), peer)).is_some_and(|hold| hold.client == *client) {
            return Vec::new();
        }
        let is_crowded = index.peer_holds.get(&peer).is_some_and(|holds| holds.len() >= MAX_PEER_HOLD_COUNT);
        let holds = index.client_holds.get(client);
        let holds = holds.filter(|_| is_crowded || Self::exceeds_share(&index, client, MAX_HOLD_COUNT / 2));
        let holds = holds.into_iter().flat_map(|it| it.range((peer, None, 0)..)).take_while(|it| it.0 == peer);
        // A session's service may still send, and its datagrams would reach another program of the client.
        let now = Some(Instant::now());
        holds
            .take_while(|&&(_, spare_at, _)| spare_at <= now)
            .take(MAX_REUSE_ATTEMPTS)
            .map(|&(.., port)| port)
            .collect()
    }

    /// Returns the held ports that a flow to `peer` may take if it finds no other, from the longest unused.
    pub fn list_spare_ports(&self, peer: SocketAddr) -> Vec<u16> {
        let (index, now) = (self.lock_index(), Instant::now());
        let holds = index.peer_holds.get(&peer).into_iter().flatten().take_while(|&&(spare_at, _)| spare_at <= now);
        holds.take(MAX_SPARE_ATTEMPTS).map(|&(_, port)| port).collect()
    }

    fn exceeds_share(index: &HoldIndex, client: &Name, min_total_count: usize) -> bool {
        let (total_count, client_count) = (index.holds.len(), index.client_holds.len());
        total_count >= min_total_count
            && index.client_holds.get(client).is_some_and(|holds| holds.len() >= total_count / client_count)
    }

    /// Returns whether a flow of `client` may have `addresses`, or an error if it may have no further port.
    pub fn check_port(&self, addresses: Addresses, client: &Name) -> io::Result<bool> {
        let index = self.lock_index();
        match index.holds.get(&(addresses.local.port(), addresses.peer)) {
            Some(hold) => Ok(hold.client == *client),
            None if Self::exceeds_share(&index, client, MAX_HOLD_COUNT) => {
                Err(io::Error::new(io::ErrorKind::OutOfMemory, "the client's ended flows hold its share of the ports"))
            }
            None => Ok(true),
        }
    }

    #[cfg(target_os = "linux")]
    pub fn export_holds(&self) -> HoldTable {
        let (index, now) = (self.lock_index(), Instant::now());
        index.holds.iter().map(|(key, it)| (*key, it.client.clone(), (it.ends_at - now).as_millis() as u32)).collect()
    }

    #[cfg(target_os = "linux")]
    pub fn import_holds(&self, table: HoldTable) {
        for (key, client, milliseconds) in table {
            self.restore_hold(key, client, Duration::from_millis(milliseconds.into()));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_addresses(local_port: u16, peer_port: u16) -> Addresses {
        Addresses { local: ([10, 0, 0, 1], local_port).into(), peer: ([10, 0, 0, 2], peer_port).into() }
    }

    #[tokio::test(start_paused = true)]
    async fn hold_excludes_only_other_clients_of_the_same_service_until_it_ends() {
        let (holds, [alice, bob]) = (PortHolds::default(), ["alice", "bob"].map(|it| it.parse::<Name>().unwrap()));
        let is_held = |peer_port, client| !holds.check_port(create_addresses(5004, peer_port), client).unwrap();
        holds.hold_port(create_addresses(5004, 1), alice.clone(), DatagramCounts::default());
        tokio::time::advance(HOLD_TIME - Duration::from_secs(1)).await;
        assert_eq!([is_held(1, &bob), is_held(1, &alice), is_held(2, &bob)], [true, false, false]);
        tokio::time::advance(Duration::from_secs(1)).await;
        assert!(!is_held(1, &bob));
        let index = holds.lock_index();
        assert!(index.keys_by_end.is_empty() && index.client_holds.is_empty() && index.peer_holds.is_empty());
    }

    #[tokio::test(start_paused = true)]
    async fn hold_lasts_its_time_at_any_rate_of_flows() {
        let [alice, bob] = ["alice", "bob"].map(|it| it.parse::<Name>().unwrap());
        for flow_rate in [100, 250, 1000] {
            let (holds, addresses) = (PortHolds::default(), create_addresses(5004, u16::MAX));
            holds.hold_port(addresses, alice.clone(), DatagramCounts::default());
            for second in 1..HOLD_TIME.as_secs() as u16 {
                let flows = (0..flow_rate).map(|port| create_addresses(port, second));
                flows
                    .filter(|&it| holds.check_port(it, &bob).is_ok())
                    .for_each(|it| holds.hold_port(it, bob.clone(), DatagramCounts::default()));
                tokio::time::advance(Duration::from_secs(1)).await;
            }
            assert!(!holds.check_port(addresses, &bob).unwrap(), "flow_rate = {flow_rate}");
            assert_eq!(holds.lock_index().holds.len(), MAX_HOLD_COUNT.min(1 + 299 * usize::from(flow_rate)));
            assert!(holds.check_port(create_addresses(5006, u16::MAX), &alice).unwrap());
            assert!(holds.list_reused_ports(create_addresses(5006, u16::MAX), &alice).is_empty());
            assert_eq!(holds.list_reused_ports(create_addresses(5006, 1), &bob).is_empty(), flow_rate == 100);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn only_the_port_of_a_short_exchange_becomes_spare() {
        let (holds, alice) = (PortHolds::default(), "alice".parse::<Name>().unwrap());
        for (port, request_count, reply_count) in [(1, 2, 2), (2, 900, 0), (3, 1, 2), (4, 900, 5)] {
            holds.hold_port(create_addresses(port, 53), alice.clone(), DatagramCounts { request_count, reply_count });
        }
        assert_eq!(holds.list_spare_ports(create_addresses(0, 53).peer), [1]);
        tokio::time::advance(HOLD_TIME - Duration::from_secs(1)).await;
        assert_eq!(holds.list_spare_ports(create_addresses(0, 53).peer), [1, 2]);
    }

    #[tokio::test(start_paused = true)]
    async fn client_does_not_reuse_the_port_of_its_own_session() {
        let (holds, alice) = (PortHolds::default(), "alice".parse::<Name>().unwrap());
        for port in 1..=MAX_PEER_HOLD_COUNT as u16 {
            let counts = DatagramCounts { request_count: 1, reply_count: if port == 7 { 1 } else { 100 } };
            holds.hold_port(create_addresses(port, 554), alice.clone(), counts);
        }
        assert_eq!(holds.list_reused_ports(create_addresses(50_000, 554), &alice), [7]);
    }

    #[tokio::test]
    async fn next_process_holds_the_ports_of_open_and_ended_flows() {
        let [alice, bob] = ["alice", "bob"].map(|it| it.parse::<Name>().unwrap());
        let directory = tempfile::tempdir().unwrap();
        let start_process = || Some(Arc::<PortHolds>::default()).inspect(|it| it.open_files(directory.path()).unwrap());
        let holds = start_process().unwrap();
        [1, 2, 3].into_iter().for_each(|port| holds.record_flow(create_addresses(port, 53), alice.clone()));
        holds.hold_port(create_addresses(2, 53), alice.clone(), DatagramCounts::default());
        let wait_for_holds = async |expected: [bool; 4]| {
            for _ in 0..600 {
                let next = start_process().unwrap();
                if [1, 2, 3, 4].map(|port| !next.check_port(create_addresses(port, 53), &bob).unwrap()) == expected {
                    return assert!(next.check_port(create_addresses(1, 53), &alice).unwrap());
                }
                tokio::time::sleep(Duration::from_millis(50)).await;
            }
            panic!("the next process does not hold {expected:?}");
        };
        wait_for_holds([true, true, true, false]).await;
        // Some minutes later, the file has expired.
        std::fs::rename(directory.path().join("udp-ports"), directory.path().join("expired")).unwrap();
        holds.lock_index().open_flows.values_mut().for_each(|(_, saved_period)| *saved_period -= 7);
        holds.save_open_flows();
        wait_for_holds([true, false, true, false]).await;
    }
}
