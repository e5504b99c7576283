//! Reads and writes the device's packets.

use std::{
    fs::File,
    io::{self, Read, Write},
    os::fd::OwnedFd,
    sync::Arc,
    time::Duration,
};

use parking_lot::Mutex;
use tokio::{
    io::{Interest, unix::AsyncFd},
    time::timeout,
};

use crate::{
    packet::MAX_PACKET_SIZE,
    splicer::{Event, Splicer},
};

/// A closing device is kept until it has been idle for this long, and at most for `MAX_DRAIN_TIME`.
const DRAIN_IDLE_TIME: Duration = Duration::from_millis(300);
const MAX_DRAIN_TIME: Duration = Duration::from_secs(3);

pub type DeviceSplicer = Splicer<Box<dyn FnMut(&[u8]) + Send>>;

pub fn watch_descriptor(descriptor: OwnedFd) -> io::Result<AsyncFd<File>> {
    // SAFETY: the file owns the descriptor, and nothing replaces it.
    Ok(unsafe { AsyncFd::register_with_interest(descriptor.into(), Interest::READABLE) }?)
}

#[derive(Clone)]
pub struct Device(Arc<AsyncFd<File>>);

impl Device {
    /// `descriptor` must not block.
    pub fn new(descriptor: OwnedFd) -> io::Result<Self> {
        Ok(Self(Arc::new(watch_descriptor(descriptor)?)))
    }

    /// The kernel handles a packet within the call. Its only errors are those of a lost packet.
    pub fn send_packet(&self, packet: &[u8]) {
        let _ = self.0.get_ref().write(packet);
    }

    pub fn create_splicer(&self, pool: crate::Pool) -> DeviceSplicer {
        let device = self.clone();
        Splicer::new(pool, Box::new(move |packet| device.send_packet(packet)))
    }

    /// Returns a function that gives the device while it has another owner.
    pub fn downgrade(&self) -> impl Fn() -> Option<Self> + Send + use<> {
        let descriptor = Arc::downgrade(&self.0);
        move || descriptor.upgrade().map(Self)
    }

    /// Passes on the segments of sockets that are being reset, and refuses new connections.
    pub async fn drain_packets(&self, splicer: &Mutex<DeviceSplicer>) {
        let mut buffer = vec![0; MAX_PACKET_SIZE];
        let drain = async {
            while let Ok(Ok(size)) = timeout(DRAIN_IDLE_TIME, self.receive_packet(&mut buffer)).await {
                let mut splicer = splicer.lock();
                if let Some(Event::Connect(attempt)) = splicer.handle_packet(&mut buffer[..size]) {
                    splicer.refuse_attempt(attempt);
                }
            }
        };
        let _ = timeout(MAX_DRAIN_TIME, drain).await;
    }

    /// It fails once the device has been deleted.
    pub async fn receive_packet(&self, buffer: &mut [u8]) -> io::Result<usize> {
        self.0.async_io(Interest::READABLE | Interest::ERROR, |mut file| file.read(buffer)).await
    }
}
