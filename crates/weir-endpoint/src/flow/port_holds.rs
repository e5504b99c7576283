//! Keeps the source port of a flow that has ended from other clients, since its service may still send to that port.
//!
//! No hold ends early. Where ports or entries become scarce, a client reuses those that it holds, and is otherwise refused.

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

/// The local port, and the service's address.
type HoldKey = (u16, SocketAddr);
/// Each hold with its client and its remaining milliseconds.
#[cfg(target_os = "linux")]
pub type HoldTable = Vec<(HoldKey, Name, u32)>;

struct Hold {
    client: Name,
    ends_at: Instant,
    /// The latest file that this process has written it to.
    saved_period: Option<u64>,
}

#[derive(Default)]
struct HoldIndex {
    /// The client and the `saved_period` of each open flow.
    open_flows: BTreeMap<HoldKey, (Name, u64)>,
    holds: BTreeMap<HoldKey, Hold>,
    keys_by_end: BTreeSet<(Instant, HoldKey)>,
    /// For each client, the address, the end and the port of each hold.
    client_holds: BTreeMap<Name, BTreeSet<(SocketAddr, Option<Instant>, u16)>>,
    peer_counts: BTreeMap<SocketAddr, usize>,
}

impl HoldIndex {
    fn insert_hold(&mut self, key @ (port, peer): HoldKey, hold: Hold) {
        self.remove_hold(key);
        self.keys_by_end.insert((hold.ends_at, key));
        self.client_holds.entry(hold.client.clone()).or_default().insert((peer, Some(hold.ends_at), port));
        *self.peer_counts.entry(peer).or_default() += 1;
        self.holds.insert(key, hold);
    }

    fn remove_hold(&mut self, key @ (port, peer): HoldKey) -> Option<Hold> {
        let hold = self.holds.remove(&key)?;
        self.keys_by_end.remove(&(hold.ends_at, key));
        let (client_holds, peer_count) = (self.client_holds.get_mut(&hold.client)?, self.peer_counts.get_mut(&peer)?);
        client_holds.remove(&(peer, Some(hold.ends_at), port));
        *peer_count -= 1;
        if *peer_count == 0 {
            self.peer_counts.remove(&peer);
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

    fn restore_hold(&self, key: HoldKey, client: Name, duration: Duration) {
        self.lock_index().insert_hold(key, Hold { client, ends_at: Instant::now() + duration, saved_period: None });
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
        if index.remove_hold(key).is_none_or(|hold| hold.saved_period != Some(period)) {
            self.save_flow(key, &client);
        }
        index.open_flows.insert(key, (client, period));
    }

    /// Must precede the close of the flow's socket.
    pub fn hold_port(&self, addresses: Addresses, client: Name) {
        let (key, mut index) = ((addresses.local.port(), addresses.peer), self.lock_index());
        let saved_period = index.open_flows.remove(&key).map(|(_, period)| period);
        index.insert_hold(key, Hold { client, ends_at: Instant::now() + HOLD_TIME, saved_period });
    }

    /// Returns the ports that a flow of `client` tries before that of `addresses`, from the longest unused.
    pub fn list_reused_ports(&self, Addresses { local, peer }: Addresses, client: &Name) -> Vec<u16> {
        let index = self.lock_index();
        if index.holds.get(&(local.port(), peer)).is_some_and(|hold| hold.client == *client) {
            return Vec::new();
        }
        let is_crowded = index.peer_counts.get(&peer).is_some_and(|&count| count >= MAX_PEER_HOLD_COUNT);
        let holds = index.client_holds.get(client);
        let holds = holds.filter(|_| is_crowded || Self::exceeds_share(&index, client, MAX_HOLD_COUNT / 2));
        let holds = holds.into_iter().flat_map(|it| it.range((peer, None, 0)..)).take_while(|it| it.0 == peer);
        holds.take(MAX_REUSE_ATTEMPTS).map(|&(.., port)| port).collect()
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
        holds.hold_port(create_addresses(5004, 1), alice.clone());
        tokio::time::advance(HOLD_TIME - Duration::from_secs(1)).await;
        assert_eq!([is_held(1, &bob), is_held(1, &alice), is_held(2, &bob)], [true, false, false]);
        tokio::time::advance(Duration::from_secs(1)).await;
        assert!(!is_held(1, &bob));
        let index = holds.lock_index();
        assert!(index.keys_by_end.is_empty() && index.client_holds.is_empty() && index.peer_counts.is_empty());
    }

    #[tokio::test(start_paused = true)]
    async fn hold_lasts_its_time_at_any_rate_of_flows() {
        let [alice, bob] = ["alice", "bob"].map(|it| it.parse::<Name>().unwrap());
        for flow_rate in [100, 250, 1000] {
            let (holds, addresses) = (PortHolds::default(), create_addresses(5004, u16::MAX));
            holds.hold_port(addresses, alice.clone());
            for second in 1..HOLD_TIME.as_secs() as u16 {
                let flows = (0..flow_rate).map(|port| create_addresses(port, second));
                flows.filter(|&it| holds.check_port(it, &bob).is_ok()).for_each(|it| holds.hold_port(it, bob.clone()));
                tokio::time::advance(Duration::from_secs(1)).await;
            }
            assert!(!holds.check_port(addresses, &bob).unwrap_or(false), "flow_rate = {flow_rate}");
            assert_eq!(holds.lock_index().holds.len(), MAX_HOLD_COUNT.min(1 + 299 * usize::from(flow_rate)));
            assert!(holds.check_port(create_addresses(5006, u16::MAX), &alice).unwrap());
            assert!(holds.list_reused_ports(create_addresses(5006, u16::MAX), &alice).is_empty());
            assert_eq!(holds.list_reused_ports(create_addresses(5006, 1), &bob).is_empty(), flow_rate == 100);
        }
    }

    #[tokio::test]
    async fn next_process_holds_the_ports_of_open_and_ended_flows() {
        let [alice, bob] = ["alice", "bob"].map(|it| it.parse::<Name>().unwrap());
        let directory = tempfile::tempdir().unwrap();
        let start_process = || Some(Arc::<PortHolds>::default()).inspect(|it| it.open_files(directory.path()).unwrap());
        let holds = start_process().unwrap();
        [1, 2, 3].into_iter().for_each(|port| holds.record_flow(create_addresses(port, 53), alice.clone()));
        holds.hold_port(create_addresses(2, 53), alice.clone());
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
