//! Starts the dialer's path check when a link stalls, so that a route that cannot carry traffic gives way to another.

use std::{sync::Arc, time::Duration};

use rustc_hash::FxHashMap;
use tokio::task::JoinSet;
use weir_directory::{Identity, Name, Role};
use weir_transport::{DialError, Dialer, LinkTls, MAX_PROBE_SIZE, MIN_PROBE_SIZE, PathCheck, Priority};

use crate::{
    TokenWaker,
    connection::{DialedRoute, Token},
};

/// After a check that has sent probes and changed nothing. It bounds their traffic on a link that often stalls.
const CHECK_INTERVAL: Duration = Duration::from_secs(10);

pub(crate) enum CheckCause {
    /// A connection has stalled or failed after this many bytes in both directions together.
    Stall { carried_size: usize },
    /// A connection has been established.
    Dial,
}

pub(crate) struct PathChecker {
    dialer: Dialer,
    /// A relay's paths to other relays share no access network, so each check applies to one of them.
    neighbor_dialers: FxHashMap<Name, Dialer>,
    runtime: tokio::runtime::Handle,
    /// At most one.
    tasks: JoinSet<()>,
    workaround_version: u64,
}

impl PathChecker {
    pub fn new(dialer: Dialer, runtime: tokio::runtime::Handle) -> Self {
        let workaround_version = dialer.get_workaround_version();
        Self { dialer, neighbor_dialers: FxHashMap::default(), runtime, tasks: JoinSet::new(), workaround_version }
    }

    pub fn get_dialer(&self, relay: &Name) -> &Dialer {
        self.neighbor_dialers.get(relay).unwrap_or(&self.dialer)
    }

    /// Returns whether a check has changed the preferred routes since the last call.
    pub fn take_route_change(&mut self) -> bool {
        let version = self.dialer.get_workaround_version();
        std::mem::replace(&mut self.workaround_version, version) != version
    }

    /// Does nothing while another check runs. `create_waker` is for the end of the check.
    pub fn start_check(
        &mut self,
        identity: &Arc<Identity>,
        DialedRoute { dial, route }: &DialedRoute,
        cause: CheckCause,
        create_waker: impl FnOnce() -> TokenWaker<Token>,
    ) {
        let probe_size = match cause {
            CheckCause::Stall { carried_size } => Some(select_probe_size(carried_size)),
            CheckCause::Dial => self.get_dialer(&dial.relay).get_due_probe_size(&dial.addresses),
        };
        self.tasks.try_join_next();
        let Some(probe_size) = probe_size.filter(|_| self.tasks.is_empty()) else { return };
        if identity.credential().role == Role::Relay {
            self.neighbor_dialers.entry(dial.relay.clone()).or_insert_with(|| self.dialer.fork_history());
        }
        let (dialer, identity, waker) = (self.get_dialer(&dial.relay).clone(), identity.clone(), create_waker());
        let (addresses, key, route) = (dial.addresses.clone(), dial.key, route.clone());
        let run_check = async move {
            // An overloaded relay refuses this priority first.
            let tls = LinkTls::new(&identity.keys.signing).with_priority(Priority::Background);
            let (check, version) = (PathCheck { tls, addresses, key, probe_size }, dialer.get_workaround_version());
            let result = match cause {
                CheckCause::Stall { .. } => dialer.check_route(&check, &route).await,
                CheckCause::Dial => dialer.recheck_workarounds(&check, &route).await,
            };
            tracing::debug!(event = "path_checked", address = %route.get_target(), probe_size, ?result);
            if dialer.get_workaround_version() != version {
                waker.wake();
            } else if matches!(result, Ok(_) | Err(DialError::Stalled { .. })) {
                tokio::time::sleep(CHECK_INTERVAL).await;
            }
        };
        self.tasks.spawn_on(run_check, &self.runtime);
    }
}

/// A firewall that cuts flows after their first bytes must cut the probe too. A longer flow has passed it.
pub(crate) fn select_probe_size(carried_size: usize) -> usize {
    MIN_PROBE_SIZE + if has_passed_filters(carried_size) { 0 } else { carried_size }
}

pub(crate) fn has_passed_filters(carried_size: usize) -> bool {
    carried_size > MAX_PROBE_SIZE
}
