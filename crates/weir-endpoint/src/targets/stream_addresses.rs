//! Remembers which of a name's addresses each client has reached. Its programs see one address for the name, and FTP, RTSP
//! and mosh expect the same host behind it for their further connections and flows.

use std::{collections::HashMap, net::IpAddr};

use parking_lot::Mutex;
use weir_directory::Name;

/// An entry is forgotten after between one and two times this many later ones.
const GENERATION_SIZE: usize = 16_384;

/// The client, the service or `None` for any, and the host name.
type AddressKey = (Name, Option<Name>, String);

/// The newer generation is first.
#[derive(Default)]
pub struct StreamAddresses(Mutex<[HashMap<AddressKey, IpAddr>; 2]>);

impl StreamAddresses {
    pub fn record_stream(&self, client: Name, service: Name, host: String, address: IpAddr) {
        let [newer, older] = &mut *self.0.lock();
        if newer.len() >= GENERATION_SIZE {
            *older = std::mem::take(newer);
        }
        newer.insert((client.clone(), Some(service), host.clone()), address);
        newer.insert((client, None, host), address);
    }

    /// Returns the address of the last TCP stream from `client` to `host`, of `service` unless that is `None`.
    pub fn find_address(&self, client: Name, service: Option<Name>, host: String) -> Option<IpAddr> {
        let key = (client, service, host);
        self.0.lock().iter().find_map(|generation| generation.get(&key).copied())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn stream_of_another_service_keeps_the_address_of_the_first() {
        let [alice, ftp, web] = ["alice", "ftp", "web"].map(|it| it.parse::<Name>().unwrap());
        let (addresses, [first, second]) = (StreamAddresses::default(), [1, 2].map(|it| IpAddr::from([10, 0, 0, it])));
        addresses.record_stream(alice.clone(), ftp.clone(), "host".into(), first);
        addresses.record_stream(alice.clone(), web, "host".into(), second);
        let found = [Some(ftp), None].map(|service| addresses.find_address(alice.clone(), service, "host".into()));
        assert_eq!(found, [Some(first), Some(second)]);
    }
}
