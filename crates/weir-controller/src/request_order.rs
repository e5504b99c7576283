//! Keeps an abandoned request from overwriting a later command.
//!
//! A paused replica cannot know that its caller has given up. But the caller was waiting during the TLS handshake, so
//! every later command has a higher version than the replica held before it. Only a caller that still waits sends a
//! refused request again. A connection therefore carries one request that writes.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use imbl::ordmap::DiffItem;
use weir_directory::{Authority, Name};
use weir_enrollment::api::Refusal;

use crate::{
    account::Account,
    controller::Controller,
    transaction::{Transaction, create_serial_number},
};

/// No HTTP client gives a request up sooner, and sends a later one in its place.
const MIN_CLIENT_TIMEOUT: Duration = Duration::from_secs(1);

/// The replica's state when the caller was last known not to have sent the request.
#[derive(Clone, Copy)]
pub(crate) struct RequestStart {
    pub version: u64,
    key_indexes: (u32, u32),
    /// Until this time, and up to this version, other writes are concurrent with the request and not later. The
    /// version is from other replicas' clocks, which run while this one's virtual machine is paused.
    concurrency_limit: Option<(Instant, u64)>,
}

impl Controller {
    /// For a caller that repeats a request after [`Refusal::Superseded`].
    pub(crate) fn start_request(&self) -> RequestStart {
        let snapshot = self.get_snapshot();
        RequestStart {
            version: snapshot.version(),
            key_indexes: get_key_indexes(&snapshot.authority),
            concurrency_limit: None,
        }
    }

    /// For any HTTP client. Its parallel requests, and those that follow one to another replica, are not refused.
    pub(crate) fn start_http_request(&self) -> RequestStart {
        let start = self.start_request();
        let version = create_serial_number(start.version) + MIN_CLIENT_TIMEOUT.as_millis() as u64;
        RequestStart { concurrency_limit: Some((Instant::now() + MIN_CLIENT_TIMEOUT, version)), ..start }
    }
}

impl Transaction<'_> {
    /// Returns whether the write with `version` may be later than the request that began at `start`.
    pub fn is_later_write(&self, version: u64, start: RequestStart) -> bool {
        version > start.version && start.concurrency_limit.is_none_or(|it| Instant::now() >= it.0 || version >= it.1)
    }

    /// Refuses this write if it changes what a later one has set.
    pub fn check_order(&self, start: RequestStart) -> Result<(), Refusal> {
        let (before, after) = (&self.base.marks, &self.marks);
        let is_later = |version| self.is_later_write(version, start);
        // A staff list sets every technician outside SCIM, and `revoke --force` a name without an account.
        let is_listed_later = |account: &Account| account.get_scim_id().is_none() && is_later(before.staff_version);
        let overwrites_account = |item: DiffItem<'_, '_, Name, Arc<Account>>| match item {
            DiffItem::Add(name, account) => {
                is_listed_later(account) || is_later(self.base.contents().get_minimum_generation(name.as_str()))
            }
            DiffItem::Update { old: (_, account), .. } | DiffItem::Remove(_, account) => {
                is_listed_later(account) || is_later(account.version)
            }
        };
        let key_indexes = get_key_indexes(&self.base.authority);
        let is_superseded = self.base.accounts.diff(&self.accounts).any(overwrites_account)
            || (after.staff_version != before.staff_version && is_later(before.staff_version))
            || (after.topology_version != before.topology_version && is_later(before.topology_version))
            || (get_key_indexes(&self.authority) != key_indexes && key_indexes != start.key_indexes);
        if is_superseded { Err(Refusal::Superseded) } else { Ok(()) }
    }
}

fn get_key_indexes(authority: &Authority) -> (u32, u32) {
    (authority.oldest_key_index, authority.chain().newest_index())
}
