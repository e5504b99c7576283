//! Keeps the dialer's own lookups and connections out of the TUN device of its process.

use std::{
    io,
    net::IpAddr,
    sync::{Arc, Mutex},
};

use futures_util::future::BoxFuture;

use super::Answer;

pub trait DeviceBypass: Send + Sync {
    /// Blocks. Returns the addresses that `name` has without the device.
    fn look_up_name(&self, name: &str) -> io::Result<Vec<IpAddr>>;
    /// Completes once connections to `addresses` avoid the device. They replace the earlier ones of `host`.
    fn exclude_addresses(&self, host: String, addresses: Vec<IpAddr>) -> BoxFuture<'_, ()>;
}

/// Holds the bypass while there is a device. Clones share it.
#[derive(Clone, Default)]
pub(super) struct BypassSlot(Arc<Mutex<Option<Arc<dyn DeviceBypass>>>>);

impl BypassSlot {
    pub fn set_bypass(&self, bypass: Option<Arc<dyn DeviceBypass>>) {
        *self.0.lock().expect("no code panics while it holds the slot") = bypass;
    }

    pub fn get_bypass(&self) -> Option<Arc<dyn DeviceBypass>> {
        self.0.lock().expect("no code panics while it holds the slot").clone()
    }

    /// Blocks.
    pub fn look_up_name(&self, name: &str) -> io::Result<Answer> {
        match self.get_bypass() {
            Some(bypass) => Ok(Answer { addresses: bypass.look_up_name(name)?, ttl: Default::default() }),
            None => Answer::query_system(name),
        }
    }
}
