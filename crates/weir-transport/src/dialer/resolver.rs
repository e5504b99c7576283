//! Addresses and their resolution.

use std::{
    collections::HashMap,
    fmt, io,
    net::{IpAddr, SocketAddr, ToSocketAddrs},
    sync::{Arc, Mutex},
    time::Duration,
};

use tokio::{task::spawn_blocking, time::timeout};
use url::Host;

/// How long to wait for the system resolver when an earlier answer is known.
const REFRESH_TIMEOUT: Duration = Duration::from_secs(1);

/// A validated `HOST:PORT`, which is safe to put in an HTTP header.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Address {
    pub host: Host,
    pub port: u16,
}

impl Address {
    pub fn parse(text: &str) -> Option<Self> {
        let (host, port) = text.rsplit_once(':')?;
        Some(Self { host: Host::parse(host).ok()?, port: port.parse().ok()? })
    }

    pub fn ip(&self) -> Option<IpAddr> {
        match self.host {
            Host::Domain(_) => None,
            Host::Ipv4(address) => Some(address.into()),
            Host::Ipv6(address) => Some(address.into()),
        }
    }
}

impl fmt::Display for Address {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}:{}", self.host, self.port)
    }
}

type Lookup = dyn Fn(&str) -> io::Result<Vec<IpAddr>> + Send + Sync;

/// The system resolver, backed by the last good answer for each name.
pub struct Resolver {
    lookup: Box<Lookup>,
    answers: Mutex<HashMap<String, Vec<IpAddr>>>,
}

impl Resolver {
    pub fn new(lookup: impl Fn(&str) -> io::Result<Vec<IpAddr>> + Send + Sync + 'static) -> Arc<Self> {
        Arc::new(Self { lookup: Box::new(lookup), answers: Mutex::default() })
    }

    pub fn from_system() -> Arc<Self> {
        Self::new(|name| Ok((name, 0).to_socket_addrs()?.map(|address| address.ip()).collect()))
    }

    /// Returns at least one socket address, with the families alternating.
    pub async fn resolve(self: &Arc<Self>, address: &Address, lookup_timeout: Duration) -> io::Result<Vec<SocketAddr>> {
        if let Some(ip) = address.ip() {
            return Ok(vec![(ip, address.port).into()]);
        }
        let name = address.host.to_string();
        let previous = self.answers.lock().expect("no code panics while it holds the answers").get(&name).cloned();
        let resolver = self.clone();
        // The thread stores the answer itself, so that an answer that comes after the timeout serves the next dial.
        let lookup = spawn_blocking(move || resolver.refresh_answer(name));
        let answer = match timeout(if previous.is_some() { REFRESH_TIMEOUT } else { lookup_timeout }, lookup).await {
            Ok(joined) => joined?,
            Err(_) => Err(io::ErrorKind::TimedOut.into()),
        };
        let answer = answer.or_else(|error| previous.ok_or(error))?;
        Ok(answer.into_iter().map(|ip| (ip, address.port).into()).collect())
    }

    fn refresh_answer(&self, name: String) -> io::Result<Vec<IpAddr>> {
        let answer = (self.lookup)(&name)?;
        let first = *answer.first().ok_or_else(|| io::Error::other("the name has no addresses"))?;
        // RFC 8305, section 4: keep the resolver's order within each family, and start with its first family.
        let (preferred, others): (Vec<_>, Vec<_>) = answer.iter().partition(|ip| ip.is_ipv4() == first.is_ipv4());
        let pairs = (0..answer.len()).flat_map(|index| [preferred.get(index), others.get(index)]);
        let answer: Vec<IpAddr> = pairs.flatten().copied().collect();
        self.answers.lock().expect("no code panics while it holds the answers").insert(name, answer.clone());
        Ok(answer)
    }
}
