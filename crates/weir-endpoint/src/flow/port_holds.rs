//! Keeps the source port of a flow that has ended from other clients, since its service may still send to that port.

use std::{collections::HashMap, net::SocketAddr, time::Duration};

use parking_lot::Mutex;
use tokio::time::Instant;
use weir_directory::Name;

use crate::events::Addresses;

/// The mapping timer that RFC 4787 recommends for a NAT.
const HOLD_TIME: Duration = Duration::from_secs(300);
/// A hold ends early once between one and two times this many later flows have ended.
const GENERATION_SIZE: usize = 32 << 10;

/// The local port, and the service's address.
type HoldKey = (u16, SocketAddr);
/// Each hold with its client and its remaining milliseconds.
#[cfg(target_os = "linux")]
pub type HoldTable = Vec<(HoldKey, Name, u32)>;

#[derive(Default)]
pub struct PortHolds {
    /// The client and the end of each hold. The newer generation is first.
    generations: Mutex<[HashMap<HoldKey, (Name, Instant)>; 2]>,
}

impl PortHolds {
    /// Must precede the close of the flow's socket.
    pub fn hold_port(&self, addresses: Addresses, client: Name) {
        self.insert_hold((addresses.local.port(), addresses.peer), client, HOLD_TIME);
    }

    fn insert_hold(&self, key: HoldKey, client: Name, duration: Duration) {
        let [newer, older] = &mut *self.generations.lock();
        if newer.len() >= GENERATION_SIZE {
            *older = std::mem::take(newer);
        }
        older.remove(&key);
        newer.insert(key, (client, Instant::now() + duration));
    }

    /// Returns when the hold on `addresses` ends, if another client than `client` has one.
    pub fn find_foreign_hold(&self, addresses: Addresses, client: &Name) -> Option<Instant> {
        let generations = self.generations.lock();
        let (holder, ends_at) = generations.iter().find_map(|it| it.get(&(addresses.local.port(), addresses.peer)))?;
        (holder != client && Instant::now() < *ends_at).then_some(*ends_at)
    }

    /// Returns the holds from the oldest.
    #[cfg(target_os = "linux")]
    pub fn export_holds(&self) -> HoldTable {
        let (generations, now) = (self.generations.lock(), Instant::now());
        let holds = generations.iter().rev().flatten().filter(|(_, (_, ends_at))| now < *ends_at);
        holds.map(|(key, (client, ends_at))| (*key, client.clone(), (*ends_at - now).as_millis() as u32)).collect()
    }

    #[cfg(target_os = "linux")]
    pub fn import_holds(&self, table: HoldTable) {
        for (key, client, milliseconds) in table {
            self.insert_hold(key, client, Duration::from_millis(milliseconds.into()));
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
        let is_held = |peer_port, client| holds.find_foreign_hold(create_addresses(5004, peer_port), client).is_some();
        holds.hold_port(create_addresses(5004, 1), alice.clone());
        tokio::time::advance(HOLD_TIME - Duration::from_secs(1)).await;
        assert_eq!([is_held(1, &bob), is_held(1, &alice), is_held(2, &bob)], [true, false, false]);
        tokio::time::advance(Duration::from_secs(1)).await;
        assert!(!is_held(1, &bob));
    }

    #[tokio::test(start_paused = true)]
    async fn table_is_bounded_and_keeps_the_latest_holds() {
        let (holds, [alice, bob]) = (PortHolds::default(), ["alice", "bob"].map(|it| it.parse::<Name>().unwrap()));
        let list_addresses = || (0..5 * GENERATION_SIZE / 2).map(|it| create_addresses(it as u16, (it >> 16) as u16));
        list_addresses().for_each(|addresses| holds.hold_port(addresses, alice.clone()));
        assert!(holds.generations.lock().iter().all(|it| it.len() <= GENERATION_SIZE));
        assert!(list_addresses().rev().take(GENERATION_SIZE).all(|it| holds.find_foreign_hold(it, &bob).is_some()));
    }

    mod known_issues {
        use super::*;

        /// See `journal/bugs/clients-5.md`.
        #[tokio::test(start_paused = true)]
        #[should_panic(expected = "the hold has ended early at 250 flows a second")]
        async fn hold_lasts_its_time_at_any_rate_of_flows() {
            let [alice, bob] = ["alice", "bob"].map(|it| it.parse::<Name>().unwrap());
            for flow_rate in [100, 250] {
                let (holds, addresses) = (PortHolds::default(), create_addresses(5004, u16::MAX));
                holds.hold_port(addresses, alice.clone());
                for second in 1..HOLD_TIME.as_secs() as u16 {
                    (0..flow_rate).for_each(|port| holds.hold_port(create_addresses(port, second), bob.clone()));
                    tokio::time::advance(Duration::from_secs(1)).await;
                }
                let is_held = holds.find_foreign_hold(addresses, &bob).is_some();
                assert!(is_held, "the hold has ended early at {flow_rate} flows a second");
            }
        }
    }
}
