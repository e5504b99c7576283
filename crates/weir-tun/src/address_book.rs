//! Gives each name a synthetic address, which never comes to mean another name.

use std::{
    collections::HashMap,
    fs::{File, OpenOptions},
    hash::{DefaultHasher, Hasher},
    io::{self, Write},
    net::Ipv4Addr,
    os::unix::fs::OpenOptionsExt,
    path::PathBuf,
    sync::Arc,
};

use parking_lot::Mutex;
use rustix::fs::{FallocateFlags, fallocate};

use crate::Pool;

/// Names that only a wildcard covers may fill this part of the pool. The rest stays for the listed ones.
const MAX_WILDCARD_PERCENT: usize = 90;
/// Bytes that each load allocates beyond the end of the file, so that about 5,000 more entries fit on a full disk.
const RESERVED_SIZE: u64 = 256 << 10;

/// Its file has a line `ADDRESS NAME;` for each entry, and only grows. A program can hold an address only until the next
/// boot, so the file needs no `fsync`.
pub struct AddressBook {
    pub pool: Pool,
    path: PathBuf,
    /// Never locked during I/O, because the thread that forwards all segments reads it.
    entries: Mutex<Entries>,
    allocation_lock: Arc<tokio::sync::Mutex<()>>,
}

#[derive(Default)]
struct Entries {
    addresses: HashMap<String, Ipv4Addr>,
    names: HashMap<Ipv4Addr, String>,
}

impl AddressBook {
    pub fn load(pool: Pool, path: PathBuf) -> io::Result<Self> {
        let bytes = match std::fs::read(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Vec::new(),
            result => result?,
        };
        let book = Self { pool, path, entries: Mutex::default(), allocation_lock: Arc::default() };
        for line in String::from_utf8_lossy(&bytes).lines() {
            // A line that a full disk has cut lacks the semicolon, and its address was never given out.
            if let Some((address, name)) = line.strip_suffix(';').and_then(|line| line.split_once(' '))
                && let Ok(address) = address.parse::<Ipv4Addr>()
                && pool.get_synthetic_range().contains(&address.to_bits())
            {
                book.insert_entry(address, name);
            }
        }
        // The existing entries are usable without the reserve.
        let reserve_space = |file| Ok(fallocate(file, FallocateFlags::KEEP_SIZE, bytes.len() as u64, RESERVED_SIZE)?);
        if let Err(error) = book.open_file().and_then(reserve_space) {
            tracing::debug!(event = "tun_space_not_reserved", %error);
        }
        Ok(book)
    }

    fn open_file(&self) -> io::Result<File> {
        OpenOptions::new().create(true).append(true).mode(0o600).open(&self.path)
    }

    fn insert_entry(&self, address: Ipv4Addr, name: &str) {
        let mut entries = self.entries.lock();
        entries.addresses.insert(name.into(), address);
        entries.names.insert(address, name.into());
    }

    pub fn get_name(&self, address: Ipv4Addr) -> Option<String> {
        self.entries.lock().names.get(&address).cloned()
    }

    pub fn get_address(&self, name: &str) -> Option<Ipv4Addr> {
        self.entries.lock().addresses.get(name).copied()
    }

    pub fn get_used_percent(&self) -> usize {
        100 * self.entries.lock().names.len() / self.pool.get_synthetic_range().len()
    }

    /// Saves a new entry before it returns, on another thread. `is_listed` is `false` if only a wildcard covers `name`.
    pub async fn allocate_address(self: &Arc<Self>, name: &str, is_listed: bool) -> io::Result<Ipv4Addr> {
        if let Some(address) = self.get_address(name) {
            return Ok(address);
        }
        let (guard, book, name) = (self.allocation_lock.clone().lock_owned().await, self.clone(), name.to_owned());
        let add_entry = move || {
            let _guard = guard;
            book.get_address(&name).map_or_else(|| book.add_entry(&name, is_listed), Ok)
        };
        tokio::task::spawn_blocking(add_entry).await?
    }

    /// The search starts at the name's hash, so that most names keep their address even if the file is deleted.
    fn add_entry(&self, name: &str, is_listed: bool) -> io::Result<Ipv4Addr> {
        let (range, mut hasher) = (self.pool.get_synthetic_range(), DefaultHasher::new());
        hasher.write(name.as_bytes());
        let start = range.start + (hasher.finish() % range.len() as u64) as u32;
        let mut candidates = (start..range.end).chain(range.start..start).map(Ipv4Addr::from);
        let may_allocate = is_listed || self.get_used_percent() < MAX_WILDCARD_PERCENT;
        let address = may_allocate.then(|| candidates.find(|it| !self.entries.lock().names.contains_key(it)));
        let address = address.flatten().ok_or_else(|| {
            io::Error::other(format!("{} has no free address; delete {} and reboot", self.pool, self.path.display()))
        })?;
        self.open_file()?.write_all(format!("\n{address} {name};").as_bytes())?;
        self.insert_entry(address, name);
        Ok(address)
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;

    fn load_book(directory: &tempfile::TempDir) -> Arc<AddressBook> {
        AddressBook::load("10.9.8.0/24".parse().unwrap(), directory.path().join("addresses")).unwrap().into()
    }

    #[tokio::test]
    async fn addresses_survive_restarts_and_are_never_reused() {
        let (directory, mut entries) = (tempfile::tempdir().unwrap(), HashMap::new());
        let AddressBook { pool, path, .. } = &*load_book(&directory);
        for name in (0..pool.get_synthetic_range().len()).map(|index| format!("host-{index}.example")) {
            let address = load_book(&directory).allocate_address(&name, true).await.unwrap();
            assert_eq!(entries.insert(address, name), None);
            OpenOptions::new().append(true).open(path).unwrap().write_all(b"\n10.9.8.9 cut.exa").unwrap();
        }
        let book = load_book(&directory);
        assert!(
            book.allocate_address("other.example", true).await.unwrap_err().to_string().contains("no free address")
        );
        for (address, name) in entries {
            assert_eq!(book.allocate_address(&name, true).await.unwrap(), address);
            assert_eq!(book.get_name(address), Some(name));
        }
    }

    #[tokio::test]
    async fn names_below_a_wildcard_leave_addresses_for_listed_ones() {
        let directory = tempfile::tempdir().unwrap();
        let (book, names) = (load_book(&directory), Vec::from_iter((0..300).map(|index| format!("{index}.example"))));
        let results = futures_util::future::join_all(names.iter().map(|it| book.allocate_address(it, false))).await;
        assert_eq!(results.iter().flatten().collect::<std::collections::HashSet<_>>().len(), 223);
        book.allocate_address("listed.example", true).await.unwrap();
    }

    /// The `open` of a FIFO blocks until it has a reader.
    #[tokio::test]
    async fn blocked_file_delays_only_new_names() {
        let directory = tempfile::tempdir().unwrap();
        let book = load_book(&directory);
        let address = book.allocate_address("old.example", true).await.unwrap();
        std::fs::remove_file(&book.path).unwrap();
        assert!(std::process::Command::new("mkfifo").arg(&book.path).status().unwrap().success());
        assert!(book.allocate_address("new.example", true).now_or_never().is_none());
        assert_eq!(book.allocate_address("old.example", true).await.unwrap(), address);
        assert!(std::fs::read_to_string(&book.path).unwrap().ends_with(" new.example;"));
    }
}
