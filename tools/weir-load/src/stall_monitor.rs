//! Measures, without the system under test, when this host's CPUs did not run and when its paths to other hosts queued.

use std::collections::BTreeMap;
use std::io;
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::sleep;

use crate::protocol::ECHO_HEADER;
use crate::scenario::{list_cpus, pin_thread};

/// The sampled value for the longest time that a CPU did not run a thread that was due.
pub(crate) const CPU_STALL: &str = "cpu_stall_seconds";
/// Followed by a host's address, the sampled value for the longest round trip to it.
pub(crate) const ROUND_TRIP_PREFIX: &str = "round_trip_seconds.";
const WAKEUP_INTERVAL: Duration = Duration::from_millis(50);
const ECHO_INTERVAL: Duration = Duration::from_secs(1);
/// Shorter delays are left out, so that a sample does not grow with the number of hosts.
const MIN_RECORDED_DELAY: Duration = Duration::from_millis(400);

/// The longest delays that have ended since the last sample.
#[derive(Clone, Default)]
pub(crate) struct StallMonitor(Arc<Mutex<BTreeMap<String, f64>>>);

impl StallMonitor {
    /// `forwarders` are `HOST:PORT`. Without any, nothing is measured.
    pub fn start(forwarders: &[String]) -> Result<Self> {
        let monitor = Self::default();
        for cpu in list_cpus()?.into_iter().filter(|_| !forwarders.is_empty()) {
            let monitor = monitor.clone();
            thread::spawn(move || monitor.watch_cpu(cpu));
        }
        for address in forwarders {
            let (monitor, address) = (monitor.clone(), address.clone());
            tokio::spawn(async move {
                // A fault can reset the connection, and other hosts start at other times.
                while monitor.watch_path(&address).await.is_err() {
                    sleep(ECHO_INTERVAL).await;
                }
            });
        }
        Ok(monitor)
    }

    pub fn take_values(&self) -> BTreeMap<String, f64> {
        std::mem::take(&mut self.0.lock().expect("no holder panics"))
    }

    fn record_delay(&self, name: &str, delay: Duration) {
        if delay >= MIN_RECORDED_DELAY {
            let mut values = self.0.lock().expect("no holder panics");
            let longest = values.entry(name.into()).or_default();
            *longest = longest.max(delay.as_secs_f64());
        }
    }

    fn watch_cpu(&self, cpu: usize) -> Result<()> {
        pin_thread(None, &[cpu])?;
        loop {
            let due_at = Instant::now() + WAKEUP_INTERVAL;
            thread::sleep(WAKEUP_INTERVAL);
            self.record_delay(CPU_STALL, due_at.elapsed());
        }
    }

    async fn watch_path(&self, address: &str) -> io::Result<()> {
        let name = format!("{ROUND_TRIP_PREFIX}{}", address.rsplit_once(':').map_or(address, |(host, _)| host));
        let mut socket = TcpStream::connect(address).await?;
        socket.set_nodelay(true)?;
        socket.write_all(&ECHO_HEADER).await?;
        loop {
            let sent_at = Instant::now();
            socket.write_u8(0).await?;
            socket.read_u8().await?;
            self.record_delay(&name, sent_at.elapsed());
            sleep(ECHO_INTERVAL.saturating_sub(sent_at.elapsed())).await;
        }
    }
}
