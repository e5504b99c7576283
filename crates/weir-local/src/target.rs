//! The service and the circuit that a connection is for.

use std::hash::{DefaultHasher, Hasher};

use weir_directory::{Destination, Name};

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Target {
    pub service: Name,
    /// What the application asked for.
    pub destination: Destination,
    pub isolation_key: u64,
}

impl Target {
    pub fn new(service: Name, destination: Destination, username: &[u8]) -> Self {
        Self { service, destination, isolation_key: get_isolation_key(username) }
    }
}

/// Distinct usernames select distinct circuits. The empty one selects the default circuit.
pub fn get_isolation_key(username: &[u8]) -> u64 {
    let mut hasher = DefaultHasher::new();
    hasher.write(username);
    if username.is_empty() { 0 } else { hasher.finish() }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn username_selects_the_isolation_key() {
        let get_key =
            |username: &[u8]| Target::new("ssh".parse().unwrap(), "ssh".parse().unwrap(), username).isolation_key;
        assert_eq!(get_key(b""), 0);
        assert_eq!(get_key(b"a"), get_key(b"a"));
        assert_ne!(get_key(b"a"), get_key(b"b"));
    }
}
