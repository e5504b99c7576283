//! Compares the system's state with the one that the client's captures need, and repairs each difference.
//!
//! Routes and the resolver have a loop each, so that neither waits for the other's programs. A failed step is reported and
//! repeated, and ends no session.

use std::{
    collections::BTreeSet,
    convert::Infallible,
    io,
    net::{IpAddr, SocketAddr},
    time::Duration,
};

use futures_util::{TryStreamExt, future::OptionFuture};
use parking_lot::Mutex;
use tokio::{io::AsyncWrite, net::UnixStream, sync::watch, time::sleep};

use super::{
    cleanup::abort_broadcast_connections,
    query_filter::QueryFilter,
    resolved::ResolvedState,
    resolver::{ResolverMonitor, ResolverState},
    routes::{RouteMonitor, RouteRequest, RouteTable},
    settings::replace_settings,
    tracking::restore_tracking,
};
use crate::{
    Pool,
    dns::router::Router,
    names::{MAX_DOMAIN_COUNT, is_domain},
    pool::Side,
    protocol::{self, Capture, NetworkState},
};

/// How often the resolver's files are read, and a failed change is repeated.
const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// Each poll of systemd-resolved runs a program. Most of its changes also write a file that the helper watches.
const RESOLVED_POLL_INTERVAL: Duration = Duration::from_secs(4);
/// That of fc00::/7. No client may take the default route.
const MIN_PREFIX_LENGTH: u8 = 7;

/// `None` until a capture has been applied.
type StepResult = Option<Result<(), String>>;

#[derive(Clone, Default, PartialEq)]
struct Report {
    state: NetworkState,
    route_result: StepResult,
    resolver_result: StepResult,
}

struct Reconciler<'a> {
    pool: Pool,
    router: &'a Router,
    capture: watch::Sender<Option<Capture>>,
    /// The computer's name servers, once they have been read.
    resolvers: watch::Sender<Option<Vec<SocketAddr>>>,
    report: watch::Sender<Report>,
    /// `None` if the kernel or a container does not allow it.
    query_filter: Option<Mutex<QueryFilter>>,
}

/// Applies the client's captures to each state of the network, until the client ends.
pub async fn follow_client(mut socket: UnixStream, router: &Router, state: NetworkState) -> io::Result<()> {
    let ((reader, mut writer), monitor) = (socket.split(), RouteMonitor::open()?);
    let (pool, (capture, resolvers)) = (state.pool, Default::default());
    let report = watch::Sender::new(Report { state, ..Report::default() });
    let query_filter =
        QueryFilter::load().inspect_err(|error| tracing::warn!(event = "tun_query_filter_unavailable", %error));
    let reconciler =
        Reconciler { pool, router, capture, resolvers, report, query_filter: query_filter.ok().map(Mutex::new) };
    let receive_captures = protocol::receive_messages::<Capture>(reader).try_for_each(async |capture| {
        router.names.write().clone_from(&capture.names);
        let stall_count = capture.stall_count;
        let previous = reconciler.capture.send_replace(Some(check_capture(capture)?));
        if stall_count > previous.map_or(0, |it| it.stall_count) {
            super::log_failure(restore_tracking(pool).await);
        }
        Ok(())
    });
    tokio::select! {
        result = receive_captures => result,
        result = reconciler.send_states(&mut writer) => result,
        result = reconciler.follow_routes(&monitor) => result,
        never = reconciler.follow_resolver() => match never {},
    }
}

/// Wakes the receivers only if `update` has changed the value.
fn update_value<T: Clone + PartialEq>(sender: &watch::Sender<T>, update: impl FnOnce(&mut T)) {
    sender.send_if_modified(|value| {
        let previous = value.clone();
        update(value);
        *value != previous
    });
}

impl Reconciler<'_> {
    async fn send_states(&self, writer: &mut (impl AsyncWrite + Unpin)) -> io::Result<()> {
        let (mut reports, mut previous_error) = (self.report.subscribe(), None);
        loop {
            let Report { mut state, route_result, resolver_result } = reports.borrow_and_update().clone();
            state.is_configured = route_result == Some(Ok(())) && resolver_result == Some(Ok(()));
            state.error = [route_result, resolver_result].into_iter().find_map(|result| result?.err());
            if let Some(error) = state.error.as_ref().filter(|_| state.error != previous_error) {
                tracing::warn!(event = "tun_failed", error);
            }
            protocol::send_message(writer, &state).await?;
            previous_error = state.error;
            let _ = reports.changed().await;
        }
    }

    async fn follow_routes(&self, monitor: &RouteMonitor) -> io::Result<()> {
        let (mut captures, mut resolvers) = (self.capture.subscribe(), self.resolvers.subscribe());
        let (mut table, mut request, mut broadcast_addresses) = (None, RouteRequest::default(), BTreeSet::new());
        loop {
            let mut has_failed = false;
            // `follow_resolver` repeats and reports a failure.
            let _ = self.query_filter.as_ref().map(|filter| filter.lock().attach_to_links());
            let inputs = (captures.borrow_and_update().clone(), resolvers.borrow_and_update().clone());
            if let (Some(Capture { subnets, excluded_addresses, flows, direct_connections, .. }), Some(servers)) =
                inputs
            {
                let has_ipv6 = request.has_ipv6 || subnets.iter().any(|subnet| subnet.addr().is_ipv6());
                let excluded_addresses = servers.iter().map(SocketAddr::ip).chain(excluded_addresses).collect();
                request = RouteRequest { subnets, excluded_addresses, flows, direct_connections, has_ipv6 };
                let result = self.repair_routes(&mut table, &request, &mut broadcast_addresses).await;
                has_failed = result.is_err();
                update_value(&self.report, |it| it.route_result = Some(result.map_err(|error| error.to_string())));
            }
            tokio::select! {
                result = monitor.wait_for_change() => (table = None, result?).0,
                () = sleep(POLL_INTERVAL), if has_failed => {}
                _ = captures.changed() => {}
                _ = resolvers.changed() => {}
            }
        }
    }

    /// `cached_table` is set only while it is current. No connection is open to `broadcast_addresses`.
    async fn repair_routes(
        &self,
        cached_table: &mut Option<RouteTable>,
        request: &RouteRequest,
        broadcast_addresses: &mut BTreeSet<IpAddr>,
    ) -> io::Result<()> {
        let table = match cached_table.take() {
            Some(table) => table,
            None => RouteTable::read().await?,
        };
        let conflicts = table.list_pool_conflicts(self.pool, &request.excluded_addresses);
        update_value(&self.report, |Report { state, .. }| {
            (state.routes, state.pool_conflicts) = (table.other_routes.clone(), conflicts.clone());
        });
        let settings = table.plan_settings(self.pool, request);
        let result = replace_settings(&table.own_settings, &settings).await;
        for &address in table.broadcast_addresses.difference(broadcast_addresses).filter(|it| !it.is_loopback()) {
            super::log_failure(abort_broadcast_connections(self.pool, address).await);
        }
        broadcast_addresses.clone_from(&table.broadcast_addresses);
        *cached_table = Some(table).filter(|table| table.own_settings == settings);
        result.and(conflicts.into_iter().find(|&it| self.pool.find_side(it).is_some()).map_or(Ok(()), |address| {
            Err(io::Error::other(format!(
                "another link uses the device's address {address}; run `weir tun install` with another --pool"
            )))
        }))
    }

    async fn follow_resolver(&self) -> Infallible {
        let (server, mut captures) = (self.pool.get_address(Side::Application, false), self.capture.subscribe());
        // Without an inotify instance to spare, the poll remains.
        let monitor = ResolverMonitor::open().inspect_err(|error| tracing::warn!(event = "tun_failed", %error)).ok();
        let (mut reports, mut cached_inputs) = (self.report.subscribe(), None);
        loop {
            monitor.iter().for_each(ResolverMonitor::add_watches);
            let resolver = ResolverState::read(server).await;
            let capture = captures.borrow_and_update().clone();
            let (servers, upstreams) = resolver.get_upstreams(capture.as_ref());
            update_value(&self.resolvers, |it| *it = Some(servers.clone()));
            update_value(&self.report, |it| (it.state.resolvers, it.state.upstreams) = (servers.clone(), upstreams));
            self.router.set_resolvers(&self.report.borrow().state);
            let (mut interval, location) = (POLL_INTERVAL, self.report.borrow().state.get_location());
            if let Some(capture) = &capture {
                let request =
                    self.query_filter.as_ref().and_then(|_| resolver.create_filter_request(capture, &servers));
                let mut result = resolver.route_domains(server, capture).await;
                if let Some(mut filter) = self.query_filter.as_ref().map(Mutex::lock) {
                    // After a failure, `weir login` has no other server that could answer for the provider's name.
                    let request = request.filter(|_| result.is_ok()).unwrap_or_default();
                    result = result.and(filter.set_request(request)).and(filter.attach_to_links());
                }
                // systemd-resolved keeps what the device has forwarded, although that depends on these.
                let upstreams = self.report.borrow().state.upstreams.clone();
                let inputs = Some((capture.names.clone(), upstreams, location.clone()));
                if matches!(resolver.resolved, Some(Ok(_))) && inputs != cached_inputs {
                    result = result.and(ResolvedState::flush_caches().await.map(|()| cached_inputs = inputs));
                }
                let result = result.map_err(|error| error.to_string());
                if result.is_ok() && resolver.resolved.is_some() {
                    interval = RESOLVED_POLL_INTERVAL;
                }
                update_value(&self.report, |it| it.resolver_result = Some(result));
            }
            let has_new_names = |new: &Option<Capture>| {
                let [new, old] =
                    [new, &capture].map(|it| it.as_ref().map(|it| (&it.names, &it.domains, &it.infrastructure_hosts)));
                new != old
            };
            tokio::select! {
                Some(()) = OptionFuture::from(monitor.as_ref().map(ResolverMonitor::wait_for_change)) => {}
                _ = captures.wait_for(has_new_names) => {}
                _ = reports.wait_for(|it| it.state.get_location() != location) => {}
                () = sleep(interval) => {}
            }
        }
    }
}

/// The client is not trusted with the arguments of a program that runs as root.
fn check_capture(mut capture: Capture) -> io::Result<Capture> {
    capture.domains.retain(|domain| is_domain(domain));
    capture.subnets.retain(|subnet| subnet.prefix_len() >= MIN_PREFIX_LENGTH && *subnet == subnet.trunc());
    capture.flows.retain(|&(port, remote)| ![port, remote.port()].contains(&0));
    capture
        .direct_connections
        .retain(|(local, remote)| ![local.port(), remote.port()].iter().any(|it| [0, u16::MAX].contains(it)));
    match capture.domains.len() {
        1..=MAX_DOMAIN_COUNT => Ok(capture),
        count => Err(io::Error::other(format!("the client sent {count} domains, expected 1 to {MAX_DOMAIN_COUNT}"))),
    }
}
