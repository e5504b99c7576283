//! Remembers which of a name's addresses each client has reached. Its programs see one address for the name, and FTP, RTSP
//! and mosh expect the same host behind it for their further connections and flows.

use std::{collections::HashMap, net::IpAddr};

use parking_lot::Mutex;
use weir_directory::Name;

/// An entry is forgotten after between one and two times this many later ones.
const GENERATION_SIZE: usize = 16_384;

/// By client and host name. The newer generation is first.
#[derive(Default)]
pub struct StreamAddresses(Mutex<[HashMap<(Name, String), IpAddr>; 2]>);

impl StreamAddresses {
    pub fn record_stream(&self, client: Name, host: String, address: IpAddr) {
        let [newer, older] = &mut *self.0.lock();
        if newer.len() >= GENERATION_SIZE {
            *older = std::mem::take(newer);
        }
        newer.insert((client, host), address);
    }

    /// Returns the address of the last TCP stream from `client` to `host`.
    pub fn find_address(&self, client: Name, host: String) -> Option<IpAddr> {
        let key = (client, host);
        self.0.lock().iter().find_map(|generation| generation.get(&key).copied())
    }
}
