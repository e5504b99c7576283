//! The optional features of a session, on which its ends agree in the handshake, or of a link.

use serde::{Deserialize, Serialize};

/// A set of features. It is encoded as a list of their numbers, and a decoder ignores those that it does not know.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Vec<u16>", into = "Vec<u16>")]
pub struct Capabilities {
    /// The sender delivers [`super::Message::Datagram`].
    pub has_datagrams: bool,
    /// The sender accepts runs that are marked [`super::CpuLoad::Congested`].
    pub has_congested_mark: bool,
    /// The sender discards a paced record that it already has.
    pub has_repeated_records: bool,
    /// The sender is a connector's successor, and accepts a `Create` with a [`super::Transfer`].
    pub has_transfers: bool,
}

const DATAGRAMS: u16 = 0;
const CONGESTED_MARK: u16 = 1;
const REPEATED_RECORDS: u16 = 2;
const TRANSFERS: u16 = 3;

impl Capabilities {
    /// What this release's endpoints implement.
    pub const SUPPORTED: Self =
        Self { has_datagrams: false, has_congested_mark: false, has_repeated_records: false, has_transfers: false };
    /// What this release's links accept.
    pub const LINK: Self =
        Self { has_datagrams: false, has_congested_mark: true, has_repeated_records: true, has_transfers: false };

    pub fn intersect(self, other: Self) -> Self {
        let mut numbers = Vec::from(self);
        numbers.retain(|number| Vec::from(other).contains(number));
        numbers.into()
    }
}

impl From<Vec<u16>> for Capabilities {
    fn from(numbers: Vec<u16>) -> Self {
        Self {
            has_datagrams: numbers.contains(&DATAGRAMS),
            has_congested_mark: numbers.contains(&CONGESTED_MARK),
            has_repeated_records: numbers.contains(&REPEATED_RECORDS),
            has_transfers: numbers.contains(&TRANSFERS),
        }
    }
}

impl From<Capabilities> for Vec<u16> {
    fn from(capabilities: Capabilities) -> Self {
        let Capabilities { has_datagrams, has_congested_mark, has_repeated_records, has_transfers } = capabilities;
        let features = [
            (DATAGRAMS, has_datagrams),
            (CONGESTED_MARK, has_congested_mark),
            (REPEATED_RECORDS, has_repeated_records),
            (TRANSFERS, has_transfers),
        ];
        features.into_iter().filter_map(|(number, is_listed)| is_listed.then_some(number)).collect()
    }
}
