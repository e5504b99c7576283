//! Finds a route that carries traffic, where a handshake completes and the connection then stalls.
//!
//! A stall alone proves nothing, since an outage or a relay's failure looks the same. So a check compares new
//! connections to one relay at one time, and changes the dialer's routes only if one of them passes a probe.

use std::{sync::atomic::Ordering::Relaxed, time::Duration};

use futures_util::{
    FutureExt, StreamExt,
    future::join_all,
    stream::{FuturesOrdered, FuturesUnordered},
};
use tokio::{
    sync::watch,
    time::{Instant, timeout},
};
use weir_directory::VerifyingKey;

use super::{
    DialError, Dialer, Mode, ModeSetting, WEBSOCKET_RECHECK_INTERVAL,
    race::{Timing, connect_route, resolve_endpoints},
    route::{Hop, Route},
};
use crate::{LinkTls, SecureConnection};

/// With three times the duration of a handshake, this is a probe's timeout for each record. Linux's own search for the
/// MTU starts after 3 s, and a link does not wait that long.
const MIN_STALL_TIMEOUT: Duration = Duration::from_millis(1500);
const MAX_OTHER_HOP_COUNT: usize = 4;

/// A relay with which to compare routes.
pub struct PathCheck {
    pub tls: LinkTls,
    pub addresses: Vec<String>,
    pub key: VerifyingKey,
    /// The bytes that a route must carry in each direction.
    pub probe_size: usize,
}

impl Dialer {
    /// Dials as a link would, and returns that route or a better one once it has carried the probe.
    pub async fn check_path(&self, check: &PathCheck) -> Result<Route, DialError> {
        let (mut connection, route) =
            self.dial_route(&check.addresses, |socket| check.tls.connect(socket, check.key)).await?;
        let handshake_time = self.lock_history().timing.handshake;
        let result = run_probe(&mut connection, &route, check.probe_size, handshake_time).await;
        drop(connection);
        match result {
            Ok(()) if !route.has_small_segments => Ok(route),
            // Small segments may have been needed only on an earlier network.
            _ => self.compare_routes(check, &route).await,
        }
    }

    /// Probes `route`, on which a connection has stalled, and looks for another if the probe stalls too.
    pub async fn check_route(&self, check: &PathCheck, route: &Route) -> Result<Route, DialError> {
        let (mut connection, timing) = self.connect_probe(check, route).await?;
        // A queue this long explains the stall, and the probes would add to it.
        if timing.connect >= MIN_STALL_TIMEOUT {
            return Err(DialError::Stalled { address: route.hop.target.to_string(), echoed_size: 0 });
        }
        let result = run_probe(&mut connection, route, check.probe_size, timing.handshake).await;
        drop(connection);
        match result {
            Ok(()) => Ok(route.clone()),
            Err(_) => self.compare_routes(check, route).await,
        }
    }

    /// Returns a probe size if `addresses` are dialed with a workaround that has not been checked lately. A workaround
    /// also works where it is not needed, so no failure reveals that.
    pub fn get_due_probe_size(&self, addresses: &[String]) -> Option<usize> {
        let history = self.lock_history();
        let (workarounds, (checked_at, probe_size)) = (&history.workarounds, history.last_check?);
        let has_workaround = workarounds.needs_websocket
            || workarounds.needs_small_segments
            || workarounds.find_avoided_hop(addresses).is_some();
        (has_workaround && checked_at.elapsed() >= WEBSOCKET_RECHECK_INTERVAL).then_some(probe_size)
    }

    /// Drops the workarounds that have become needless. `route` is that of a new connection.
    pub async fn recheck_workarounds(&self, check: &PathCheck, route: &Route) -> Result<Route, DialError> {
        let avoided_hop = self.lock_history().workarounds.find_avoided_hop(&check.addresses).cloned();
        let avoided_route = avoided_hop.map(|hop| {
            let uses_proxy = hop.proxy.is_some();
            Route { hop, mode: Mode::new(uses_proxy, route.mode.uses_websocket()), ..*route }
        });
        self.compare_routes(check, avoided_route.as_ref().unwrap_or(route)).await
    }

    /// Changes whenever a check changes the routes that this dialer prefers.
    pub fn get_workaround_version(&self) -> u64 {
        self.workaround_version.load(Relaxed)
    }

    /// Returns whether a check has found that `route` stalls.
    pub fn is_route_refuted(&self, route: &Route) -> bool {
        self.lock_history().workarounds.is_refuted(route)
    }

    /// Probes the variants of `route` and the relay's other addresses at once, and adopts the best that passes.
    async fn compare_routes(&self, check: &PathCheck, route: &Route) -> Result<Route, DialError> {
        let websocket_choices: &[bool] = match self.setting {
            ModeSetting::Direct => &[false],
            ModeSetting::WebSocket => &[true],
            ModeSetting::Auto | ModeSetting::Proxy => &[false, true],
        };
        let mut probes = FuturesOrdered::new();
        // Packet loss or a short outage stalls any probe. So `route` is probed again once the path has carried one.
        let (pass_sender, pass_receiver) = watch::channel(());
        let report_pass = move |result: &Result<Route, DialError>| {
            if result.is_ok() {
                pass_sender.send_replace(());
            }
        };
        for &uses_websocket in websocket_choices {
            for has_small_segments in [false, true] {
                let mode = Mode::new(route.mode.uses_proxy(), uses_websocket);
                let variant = Route { hop: route.hop.clone(), mode, has_small_segments };
                probes.push_back(self.probe_route(check, variant.clone()).inspect(report_pass.clone()).boxed());
                if variant == *route {
                    let mut pass_receiver = pass_receiver.clone();
                    let repeat_probe = async move {
                        pass_receiver.changed().await.or(Err(DialError::NoAddresses))?;
                        self.probe_route(check, variant).await
                    };
                    probes.push_back(repeat_probe.boxed());
                }
            }
        }
        probes.push_back(self.probe_other_hops(check, route).inspect(report_pass).boxed());
        let mut error = DialError::NoAddresses;
        while let Some(result) = probes.next().await {
            match result {
                Ok(best_route) => {
                    self.adopt_route(&best_route, &route.hop, check.probe_size);
                    return Ok(best_route);
                }
                // A relay that refuses one variant says nothing about the path.
                Err(next_error) if next_error.is_from_node() => return Err(next_error),
                Err(next_error) => error = error.select_by_rank(next_error),
            }
        }
        Err(error)
    }

    async fn probe_other_hops(&self, check: &PathCheck, route: &Route) -> Result<Route, DialError> {
        let choose_mode = |uses_proxy| (Mode::new(uses_proxy, route.mode.uses_websocket()), false);
        let (planned, lookup_timeout) =
            (self.plan_attempts(&check.addresses, choose_mode)?, self.get_check_dial_timeout());
        let selections = join_all(planned.iter().map(|attempt| timeout(lookup_timeout, self.select_proxies(attempt))));
        let mut attempts: Vec<_> = selections.await.into_iter().flatten().flatten().flatten().collect();
        attempts.dedup();
        let lookups = attempts.iter().map(|attempt| timeout(lookup_timeout, resolve_endpoints(self, attempt)));
        let answers = join_all(lookups).await;
        let routes = attempts.iter().zip(answers).flat_map(|(attempt, answer)| {
            let endpoints = answer.ok().and_then(Result::ok).unwrap_or_default();
            endpoints.into_iter().map(|endpoint| attempt.create_route(endpoint, route.has_small_segments))
        });
        let routes = routes.filter(|other| other.hop != route.hop).take(MAX_OTHER_HOP_COUNT);
        let mut probes: FuturesUnordered<_> = routes.map(|other| self.probe_route(check, other)).collect();
        while let Some(result) = probes.next().await {
            if result.is_ok() {
                return result;
            }
        }
        Err(DialError::NoAddresses)
    }

    async fn probe_route(&self, check: &PathCheck, route: Route) -> Result<Route, DialError> {
        let (mut connection, timing) = self.connect_probe(check, &route).await?;
        run_probe(&mut connection, &route, check.probe_size, timing.handshake).await.map(|()| route)
    }

    async fn connect_probe(&self, check: &PathCheck, route: &Route) -> Result<(SecureConnection, Timing), DialError> {
        let handshake = |socket| check.tls.connect(socket, check.key);
        let result = timeout(self.get_check_dial_timeout(), connect_route(self, route, &handshake)).await;
        result.unwrap_or_else(|_| Err(DialError::TimedOut { address: route.hop.target.to_string() }))
    }

    /// It is short, so that a check during an outage ends without traffic.
    fn get_check_dial_timeout(&self) -> Duration {
        let timing = self.lock_history().timing;
        MIN_STALL_TIMEOUT + 3 * (timing.connect + timing.handshake)
    }

    fn adopt_route(&self, route: &Route, checked_hop: &Hop, probe_size: usize) {
        let mut history = self.lock_history();
        let previous = history.workarounds.clone();
        history.workarounds.adopt_route(route, checked_hop);
        history.last_check = Some((Instant::now(), probe_size));
        self.record_mode(&mut history, route);
        if history.workarounds != previous {
            self.workaround_version.fetch_add(1, Relaxed);
            tracing::warn!(
                event = "route_changed",
                address = %route.hop.target,
                endpoint = %route.hop.endpoint,
                mode = %route.mode,
                has_small_segments = route.has_small_segments,
            );
        }
    }
}

async fn run_probe(
    connection: &mut SecureConnection,
    route: &Route,
    size: usize,
    handshake_time: Duration,
) -> Result<(), DialError> {
    let result = connection.exchange_probe(size, MIN_STALL_TIMEOUT + 3 * handshake_time).await;
    result.map_err(|echoed_size| DialError::Stalled { address: route.hop.target.to_string(), echoed_size })
}
