//! The controller knows a device by its name, and a connector by the start of its key. Every output has the name.

use weir_directory::{Name, access::Accessor};

use crate::{
    account::{Account, Device, Kind},
    snapshot::Snapshot,
};

/// A key that is revoked or replaced.
#[derive(Clone)]
pub(crate) struct FormerDevice {
    /// As in [`Accessor`].
    id: Name,
    name: Name,
}

impl Snapshot {
    /// Keeps the names of the devices that `previous` has and `account` lacks.
    pub fn record_former_devices(&mut self, user: &Name, previous: Option<&Account>, account: Option<&Account>) {
        for device in previous.iter().filter(|it| it.kind == Kind::Technician).flat_map(|it| &it.devices) {
            let is_kept = account.iter().flat_map(|it| &it.devices).any(|it| it.keys == device.keys);
            if let Some(keys) = device.keys.filter(|_| !is_kept) {
                let former = FormerDevice { id: Accessor::format_device(&keys), name: device.name.clone() };
                self.former_devices.entry(user.clone()).or_default().push(former);
            }
        }
    }

    /// Returns the name of the device `id` of `user`, or `id` if the log has none. If a later device has taken the
    /// name, it returns both.
    pub fn format_device_name(&self, user: &str, id: &str) -> String {
        let devices = self.accounts.get(user).map_or(&[][..], |account| &account.devices);
        let has_id = |device: &&Device| device.keys.is_some_and(|keys| Accessor::format_device(&keys).as_str() == id);
        if let Some(device) = devices.iter().find(has_id) {
            return device.name.to_string();
        }
        let former = self.former_devices.get(user).map_or(&[][..], Vec::as_slice);
        let Some(index) = former.iter().rposition(|device| device.id.as_str() == id) else { return id.into() };
        let mut later_names = former[index + 1..].iter().map(|it| &it.name).chain(devices.iter().map(|it| &it.name));
        let name = &former[index].name;
        if later_names.any(|it| it == name) { format!("{name} ({id})") } else { name.to_string() }
    }
}
