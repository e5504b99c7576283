//! The optional features of a session, on which its ends agree in the handshake.

use serde::{Deserialize, Serialize};

/// A set of features. It is encoded as a list of their numbers, and a decoder ignores those that it does not know.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Vec<u16>", into = "Vec<u16>")]
pub struct Capabilities {
    /// The sender delivers [`super::Message::Datagram`].
    pub has_datagrams: bool,
}

const DATAGRAMS: u16 = 0;

impl Capabilities {
    /// What this release's endpoints implement.
    pub const SUPPORTED: Self = Self { has_datagrams: false };

    pub fn intersect(self, other: Self) -> Self {
        Self { has_datagrams: self.has_datagrams && other.has_datagrams }
    }
}

impl From<Vec<u16>> for Capabilities {
    fn from(numbers: Vec<u16>) -> Self {
        Self { has_datagrams: numbers.contains(&DATAGRAMS) }
    }
}

impl From<Capabilities> for Vec<u16> {
    fn from(capabilities: Capabilities) -> Self {
        Self::from_iter(capabilities.has_datagrams.then_some(DATAGRAMS))
    }
}
