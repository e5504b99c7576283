//! Gives each name a synthetic address, which never comes to mean another name.

use std::{
    collections::HashMap,
    fs::OpenOptions,
    hash::{DefaultHasher, Hasher},
    io::{self, Write},
    net::Ipv4Addr,
    os::unix::fs::OpenOptionsExt,
    path::PathBuf,
};

use crate::Pool;

/// Its file has a line `ADDRESS NAME;` for each entry, and only grows. A program can hold an address only until the next
/// boot, so the file needs no `fsync`.
pub struct AddressBook {
    pool: Pool,
    path: PathBuf,
    addresses: HashMap<String, Ipv4Addr>,
    names: HashMap<Ipv4Addr, String>,
}

impl AddressBook {
    pub fn load(pool: Pool, path: PathBuf) -> io::Result<Self> {
        let bytes = match std::fs::read(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Vec::new(),
            result => result?,
        };
        let mut book = Self { pool, path, addresses: HashMap::new(), names: HashMap::new() };
        for line in String::from_utf8_lossy(&bytes).lines() {
            // A line that a full disk has cut lacks the semicolon, and its address was never given out.
            if let Some((address, name)) = line.strip_suffix(';').and_then(|line| line.split_once(' '))
                && let Ok(address) = address.parse::<Ipv4Addr>()
                && pool.get_synthetic_range().contains(&address.to_bits())
            {
                book.insert_entry(address, name);
            }
        }
        Ok(book)
    }

    fn insert_entry(&mut self, address: Ipv4Addr, name: &str) {
        self.addresses.insert(name.into(), address);
        self.names.insert(address, name.into());
    }

    pub fn get_name(&self, address: Ipv4Addr) -> Option<&str> {
        self.names.get(&address).map(String::as_str)
    }

    pub fn get_address(&self, name: &str) -> Option<Ipv4Addr> {
        self.addresses.get(name).copied()
    }

    pub fn get_used_percent(&self) -> usize {
        100 * self.names.len() / self.pool.get_synthetic_range().len()
    }

    /// Saves a new entry before it returns. The search starts at the name's hash, so that most names keep their address
    /// even if the file is deleted.
    pub fn allocate_address(&mut self, name: &str) -> io::Result<Ipv4Addr> {
        if let Some(address) = self.get_address(name) {
            return Ok(address);
        }
        let (range, mut hasher) = (self.pool.get_synthetic_range(), DefaultHasher::new());
        hasher.write(name.as_bytes());
        let start = range.start + (hasher.finish() % range.len() as u64) as u32;
        let mut candidates = (start..range.end).chain(range.start..start).map(Ipv4Addr::from);
        let address = candidates.find(|address| !self.names.contains_key(address)).ok_or_else(|| {
            io::Error::other(format!("{} has no free address; delete {} and reboot", self.pool, self.path.display()))
        })?;
        let mut file = OpenOptions::new().create(true).append(true).mode(0o600).open(&self.path)?;
        file.write_all(format!("\n{address} {name};").as_bytes())?;
        self.insert_entry(address, name);
        Ok(address)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn addresses_survive_restarts_and_are_never_reused() {
        let directory = tempfile::tempdir().unwrap();
        let (pool, path) = ("10.9.8.0/24".parse::<Pool>().unwrap(), directory.path().join("addresses"));
        let mut entries = HashMap::new();
        for name in (0..pool.get_synthetic_range().len()).map(|index| format!("host-{index}.example")) {
            let address = AddressBook::load(pool, path.clone()).unwrap().allocate_address(&name).unwrap();
            assert_eq!(entries.insert(address, name), None);
            OpenOptions::new().append(true).open(&path).unwrap().write_all(b"\n10.9.8.9 cut.exa").unwrap();
        }
        let mut book = AddressBook::load(pool, path).unwrap();
        assert!(book.allocate_address("other.example").unwrap_err().to_string().contains("no free address"));
        for (address, name) in entries {
            assert_eq!(book.allocate_address(&name).unwrap(), address);
            assert_eq!(book.get_name(address), Some(name.as_str()));
        }
    }
}
