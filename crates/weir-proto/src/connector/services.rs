//! Opens streams: policy, the limits that protect each service, and service health.

use std::{
    collections::{BTreeMap, BTreeSet},
    net::SocketAddr,
    sync::Arc,
    time::Duration,
};

use weir_directory::{AdmissionError, Destination, Directory, Name, Protocol, ServiceHealth, TargetAddress};

use super::{
    Connector, ConnectorSession, ConnectorShared,
    admission::{Admission, Decision, OpenRequest, WaitingOpenCounts},
    inbox::{Message, SessionAddress},
};
use crate::{
    Instant,
    endpoint::{Phase, StreamEvent, StreamKey},
    wire::{Outcome, Reason},
};

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct ServiceLimits {
    pub max_streams: usize,
    /// For each port. Further streams wait their turn, so that a burst does not overflow its accept queue.
    pub max_pending_connects: usize,
}

impl Default for ServiceLimits {
    fn default() -> Self {
        Self { max_streams: 16_384, max_pending_connects: 128 }
    }
}

#[derive(Default)]
pub(super) struct Services {
    limits: BTreeMap<Name, ServiceLimits>,
    states: BTreeMap<Name, ServiceState>,
    /// The sum over `states`.
    stream_count: usize,
    /// Streams that were refused before they had any state, and so had no event.
    unadmitted_count: u64,
    healthy: BTreeSet<Name>,
    unhealthy: BTreeSet<Name>,
    /// Those of them whose host refused the last connect, so that another attempt delays no stream.
    refusing: BTreeSet<Name>,
    /// No host has answered its last probe, or a stream's connect since then. The services that are not probed are then
    /// probably unreachable too, and a flow gets no refusal that would show it.
    is_cut_off: bool,
    is_audit_log_blocked: bool,
    /// With each stream's service.
    pub admission: Admission<(Name, QueueKey, Arc<SessionAddress>, StreamKey)>,
    /// The tickets of the streams that it has refused, until they close.
    refused: BTreeSet<u64>,
    last_ticket: u64,
}

#[derive(Default)]
struct ServiceState {
    stream_count: usize,
    /// Only those that have a connect.
    queues: BTreeMap<QueueKey, ConnectQueue>,
}

/// What a connect waits for. One port that does not answer must not delay the others.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum QueueKey {
    Tcp(u16),
    Udp,
    Records,
}

#[derive(Default)]
struct ConnectQueue {
    connecting_count: usize,
    /// By ticket.
    waiting: BTreeMap<u64, (Arc<SessionAddress>, StreamKey)>,
}

impl Services {
    pub fn new(limits: BTreeMap<Name, ServiceLimits>) -> Self {
        Self { limits, ..Self::default() }
    }

    fn is_unresponsive(&self, service: &Name) -> bool {
        let is_known = self.unhealthy.contains(service);
        if is_known { !self.refusing.contains(service) } else { self.is_cut_off }
    }

    /// Returns up to `max_count` services for which clients should prefer a replica.
    pub fn list_avoided_services(&self, max_count: usize) -> Vec<Name> {
        let unprobed = self.is_cut_off.then(|| self.limits.keys().filter(|it| !self.unhealthy.contains(*it)));
        self.unhealthy.iter().chain(unprobed.into_iter().flatten()).take(max_count).cloned().collect()
    }

    /// Queues a connect that is admitted, and starts it if it is its turn.
    fn queue_connect(
        &mut self,
        service: &Name,
        (ticket, queue): (u64, QueueKey),
        stream: (Arc<SessionAddress>, StreamKey),
    ) {
        let state = self.states.entry(service.clone()).or_default();
        state.queues.entry(queue).or_default().waiting.insert(ticket, stream);
        self.start_waiting_connects(service, queue);
    }

    /// Ends a connect or the wait for one, and gives the next streams their turns.
    fn return_ticket(&mut self, service: &Name, (ticket, queue_key): (u64, QueueKey)) {
        let Some(state) = self.states.get_mut(service) else { return };
        let queue = state.queues.entry(queue_key).or_default();
        let was_waiting = queue.waiting.remove(&ticket).is_some()
            || self.admission.cancel_open(ticket)
            || self.refused.remove(&ticket);
        queue.connecting_count -= usize::from(!was_waiting);
        self.start_waiting_connects(service, queue_key);
    }

    fn start_waiting_connects(&mut self, service: &Name, queue_key: QueueKey) {
        let Some(state) = self.states.get_mut(service) else { return };
        let queue = state.queues.entry(queue_key).or_default();
        while queue.connecting_count < self.limits.get(service).copied().unwrap_or_default().max_pending_connects
            && let Some((_, (address, key))) = queue.waiting.pop_first()
        {
            queue.connecting_count += 1;
            address.get_inbox().post_message(Message::Connect(address.session.clone(), key));
        }
        if queue.connecting_count == 0 && queue.waiting.is_empty() {
            state.queues.remove(&queue_key);
        }
    }
}

impl Connector {
    /// Connects or refuses a round's share of the waiting streams. Returns whether more may be due.
    pub(super) fn admit_waiting_streams(&mut self, now: Instant) -> bool {
        let mut services = self.shared.services.lock();
        let decisions = services.admission.start_round(now, self.worker_index);
        self.admit_at = services.admission.next_deadline();
        if decisions.is_empty() {
            return false;
        }
        for decision in decisions {
            match decision {
                Decision::Connect(ticket, (service, queue, address, key)) => {
                    services.queue_connect(&service, (ticket, queue), (address, key));
                }
                Decision::Refuse(ticket, (.., address, key)) => {
                    services.refused.insert(ticket);
                    address.get_inbox().post_message(Message::Refuse(address.session.clone(), key, now));
                }
                Decision::WakeWorker(index) => self.shared.inboxes[usize::from(index)].post_message(Message::Admit),
            }
        }
        drop(services);
        self.receive_messages(now);
        true
    }
}

impl ConnectorSession {
    /// Returns the reason if the stream is refused.
    pub(super) fn handle_open(
        &mut self,
        now: Instant,
        index: u64,
        service: Name,
        destination: Option<Box<Destination>>,
        has_replica: bool,
        granted: u64,
    ) -> Result<StreamKey, Reason> {
        self.engine.sessions[self.key].next_stream_index = index + 1;
        let result = self
            .authorize_service(&service, destination.as_deref())
            .and_then(|()| self.admit_stream(now, &service, destination.as_deref(), has_replica));
        let peer = &self.signed_credential.credential.name;
        let key = result.inspect_err(|reason| {
            self.record_refusal(index, &service, destination.as_deref(), *reason);
            let destination = destination.as_deref().map(tracing::field::display);
            tracing::info!(event = "stream_refused", %peer, %service, destination, reason = reason.code());
            self.shared.services.lock().unadmitted_count += 1;
        })?;
        self.engine.streams[key].destination = destination;
        self.engine.streams[key].lease = Some(self.select_lease(Some(&service)));
        self.engine.streams[key].send.apply_grant(granted);
        self.engine.attach_stream(now, key, self.key, index);
        Ok(key)
    }

    /// A client that gives up first cannot tell its application that the service received nothing.
    pub(super) fn set_accept_timeout(&mut self, now: Instant, key: StreamKey, timeout_ms: u16) {
        if timeout_ms > 0 {
            self.engine.streams[key].deadline = Some((now + Duration::from_millis(timeout_ms.into()), Reason::Timeout));
            self.engine.schedule_stream(now, key);
        }
    }

    /// The client may have resolved `destination` in an older directory.
    fn authorize_service(&self, service: &Name, destination: Option<&Destination>) -> Result<(), Reason> {
        let directory = self.shared.get_directory().filter(|it| self.shared.get_unix_time() < it.head().expires_at);
        let directory = directory.ok_or(Reason::Refused(AdmissionError::DirectoryExpired))?;
        let groups = directory.get_policy_groups(&self.signed_credential.credential);
        let is_valid = |it: &Destination| {
            directory.is_destination_of(it, service) || directory.allows_record_query(it, service, &groups)
        };
        if !destination.is_none_or(is_valid) {
            return Err(Reason::UnknownService);
        }
        self.check_policy(&directory, service)
    }

    /// Checks that `directory` has `service` at this site, and allows it to the client.
    pub(super) fn check_policy(&self, directory: &Directory, service: &Name) -> Result<(), Reason> {
        let groups = directory.get_policy_groups(&self.signed_credential.credential);
        let site = &directory.authorize(&groups, service.as_str())?.site;
        let own_entry = directory.contents().connectors.get(self.shared.identity.name().as_str());
        if own_entry.is_some_and(|entry| entry.site == *site) { Ok(()) } else { Err(Reason::UnknownService) }
    }

    fn select_queue(&self, service: &Name, destination: Option<&Destination>) -> QueueKey {
        let find_port = || {
            let directory = self.shared.get_directory()?;
            let entry = directory.contents().services.get(service.as_str())?;
            // The connector's file may have a target that the directory lacks.
            let any_target = TargetAddress { host: String::new(), port: None };
            let target = directory.contents().get_target(service, entry).unwrap_or(&any_target);
            entry.select_address(service, Some(target), destination)?.port
        };
        match destination {
            Some(it) if it.record_type.is_some() => QueueKey::Records,
            Some(it) if it.protocol == Protocol::Udp => QueueKey::Udp,
            _ => QueueKey::Tcp(find_port().unwrap_or(0)),
        }
    }

    /// One lock covers the checks and the counting, so that workers cannot pass a limit together.
    fn admit_stream(
        &mut self,
        now: Instant,
        service: &Name,
        destination: Option<&Destination>,
        has_replica: bool,
    ) -> Result<StreamKey, Reason> {
        let queue_key = self.select_queue(service, destination);
        let account = self.engine.sessions[self.key].account.clone();
        let services = &mut *self.shared.services.lock();
        let limits = services.limits.get(service).ok_or(Reason::ServiceNotConfigured)?;
        let is_unresponsive = services.is_unresponsive(service);
        let state = services.states.entry(service.clone()).or_default();
        let (mut parking, identity) = (self.shared.parking.lock(), &self.signed_credential.credential.name);
        if self.shared.is_draining() {
            return Err(Reason::Draining);
        } else if services.is_audit_log_blocked {
            return Err(Reason::AuditLogBlocked);
        } else if has_replica && is_unresponsive {
            return Err(Reason::ServiceUnhealthy);
        } else if services.admission.shed_open(now, identity) {
            return Err(Reason::Busy);
        }
        let identity_excess = account.count_streams().checked_sub(self.shared.config.max_streams_per_identity);
        parking.evict_for_limits(
            (service, state.stream_count.checked_sub(limits.max_streams)),
            (identity, identity_excess),
        )?;
        parking.make_room(services.stream_count);
        drop(parking);
        let key =
            self.engine.create_stream(now, service.clone(), Phase::Opening, &account).ok_or(Reason::BufferLimit)?;
        (state.stream_count, services.last_ticket) = (state.stream_count + 1, services.last_ticket + 1);
        services.stream_count += 1;
        self.engine.streams[key].has_replica = has_replica;
        self.connect_tickets.insert(key, (services.last_ticket, queue_key));
        let worker_index = self.find_preferred_circuit().map_or(0, |circuit| circuit.worker_index);
        let load = self.engine.estimate_open_load(now, self.key);
        let request = OpenRequest { ticket: services.last_ticket, identity, worker_index, load };
        if services
            .admission
            .admit_open(now, request, (service.clone(), queue_key, self.address.clone(), key))
            .is_none()
        {
            self.shared.inboxes[usize::from(worker_index)].post_message(Message::Admit);
            return Ok(key);
        }
        let queue = state.queues.entry(queue_key).or_default();
        if queue.connecting_count < limits.max_pending_connects && queue.waiting.is_empty() {
            queue.connecting_count += 1;
            self.engine.push_event(StreamEvent::Connect(key, service.clone()));
        } else {
            queue.waiting.insert(services.last_ticket, (self.address.clone(), key));
        }
        Ok(key)
    }

    /// Counts a stream that a predecessor has admitted. Unless the service has accepted it, it waits to connect.
    pub(super) fn adopt_stream(&mut self, key: StreamKey) {
        let Some(stream) = self.engine.streams.get(key).filter(|stream| stream.is_live()) else { return };
        let queue_key = self.select_queue(&stream.service, stream.destination.as_deref());
        let services = &mut *self.shared.services.lock();
        let state = services.states.entry(stream.service.clone()).or_default();
        (state.stream_count, services.stream_count) = (state.stream_count + 1, services.stream_count + 1);
        if stream.phase == Phase::Opening {
            services.last_ticket += 1;
            let ticket = (services.last_ticket, queue_key);
            self.connect_tickets.insert(key, ticket);
            services.queue_connect(&stream.service, ticket, (self.address.clone(), key));
        }
    }

    /// A stream that has closed meanwhile returns its ticket with its last event.
    pub(super) fn start_connect(&mut self, now: Instant, key: StreamKey) {
        let Some(stream) = self.engine.streams.get(key).filter(|stream| stream.is_live()) else { return };
        if stream.has_replica && self.shared.services.lock().is_unresponsive(&stream.service) {
            self.refuse_stream(now, key, Reason::ServiceUnhealthy);
        } else {
            self.engine.push_event(StreamEvent::Connect(key, stream.service.clone()));
        }
    }

    /// The service has accepted the connection.
    pub fn accept_stream(&mut self, now: Instant, key: StreamKey) {
        if let Some(stream) = self.engine.streams.get(key).filter(|stream| stream.phase == Phase::Opening)
            && let Some(ticket) = self.connect_tickets.remove(&key)
        {
            let mut services = self.shared.services.lock();
            services.is_cut_off &= !matches!(ticket, (_, QueueKey::Tcp(_)));
            services.return_ticket(&stream.service, ticket);
            drop(services);
            self.engine.mark_stream_open(now, key);
            self.record_opening(now, key);
        }
    }

    /// The connection to the service failed before any byte was written to it.
    pub fn refuse_stream(&mut self, now: Instant, key: StreamKey, reason: Reason) {
        self.engine.end_stream(now, key, Outcome::Refused(reason));
    }

    pub fn poll_stream_event(&mut self) -> Option<StreamEvent> {
        self.queued_at = None;
        let event = self.engine.poll_event()?;
        if let StreamEvent::Closed(key, _, report) = &event {
            let framing = self.framing_sizes.remove(key);
            self.record_access(report, framing.as_deref().unwrap_or(&Default::default()));
            self.resolved_addresses.remove(key);
            let mut services = self.shared.services.lock();
            services.stream_count -= 1;
            services.states.get_mut(&report.service).into_iter().for_each(|state| state.stream_count -= 1);
            self.connect_tickets.remove(key).into_iter().for_each(|it| services.return_ticket(&report.service, it));
        }
        Some(event)
    }
}

impl ConnectorShared {
    /// Counts the streams whose last event the driver has not taken.
    pub fn count_open_streams(&self) -> usize {
        self.services.lock().stream_count
    }

    pub fn count_waiting_opens(&self) -> WaitingOpenCounts {
        self.services.lock().admission.count_waiting_opens()
    }

    /// Counts the streams that a policy or a limit has refused. The driver gets no event for them.
    pub fn count_unadmitted_streams(&self) -> u64 {
        self.services.lock().unadmitted_count
    }

    /// A connect has found no descriptor, or no local port towards `address`. Returns whether a parked session is giving
    /// one up, so that another attempt is worthwhile.
    pub fn release_parked_socket(&self, address: Option<SocketAddr>) -> bool {
        self.parking.lock().release_socket(address)
    }

    /// The service's host has refused a stream's connect, so another attempt costs only a round trip.
    pub fn record_connect_refusal(&self, service: &Name) {
        self.services.lock().refusing.insert(service.clone());
    }

    /// A stream's or a probe's connect got no answer from the host, so another attempt would delay its stream.
    pub fn record_connect_timeout(&self, service: &Name) {
        self.services.lock().refusing.remove(service);
    }

    /// Clients prefer a replica that does not list the service as unhealthy. Streams are still attempted.
    pub fn set_service_health(&self, service: &Name, is_healthy: bool) {
        let Services { limits, healthy, unhealthy, refusing, .. } = &mut *self.services.lock();
        if is_healthy {
            refusing.remove(service);
        }
        let (current, previous) = if is_healthy { (healthy, unhealthy) } else { (unhealthy, healthy) };
        if limits.contains_key(service) && current.insert(service.clone()) && (previous.remove(service) || !is_healthy)
        {
            tracing::warn!(event = "service_health", %service, is_healthy);
        }
    }

    /// While no probed host answers, clients prefer a replica for the other services too.
    pub fn set_cut_off(&self, is_cut_off: bool) {
        self.services.lock().is_cut_off = is_cut_off;
    }

    /// The service's health is unknown again.
    pub fn clear_service_health(&self, service: &Name) {
        let Services { healthy, unhealthy, refusing, .. } = &mut *self.services.lock();
        [healthy, unhealthy, refusing].into_iter().for_each(|services| _ = services.remove(service));
    }

    /// Streams of services that are left out keep running, and new ones are refused.
    pub fn set_services(&self, limits: BTreeMap<Name, ServiceLimits>) {
        let mut services = self.services.lock();
        services.healthy.retain(|service| limits.contains_key(service));
        services.unhealthy.retain(|service| limits.contains_key(service));
        (services.limits, services.is_cut_off) = (limits, false);
    }

    /// Lists the services that the directory has at this connector's site.
    pub fn list_service_health(&self) -> Vec<(Name, ServiceHealth)> {
        let Some(directory) = self.get_directory() else { return Vec::new() };
        let site = directory.contents().connectors.get(self.identity.name().as_str()).map(|entry| &entry.site);
        let get_health = |name| match self.services.lock() {
            services if !services.limits.contains_key(name) => ServiceHealth::NotConfigured,
            services if services.unhealthy.contains(name) => ServiceHealth::Down,
            services if services.healthy.contains(name) => ServiceHealth::Healthy,
            _ => ServiceHealth::Unknown,
        };
        let services = directory.contents().services.iter().filter(|(_, service)| Some(&service.site) == site);
        services.map(|(name, _)| (name.clone(), get_health(name))).collect()
    }

    pub fn count_unhealthy_services(&self) -> usize {
        self.services.lock().unhealthy.len()
    }

    /// While a stream could not be recorded, new ones are refused. Open ones continue.
    pub fn set_audit_log_blocked(&self, is_blocked: bool) {
        if std::mem::replace(&mut self.services.lock().is_audit_log_blocked, is_blocked) != is_blocked {
            tracing::warn!(event = "audit_log_blocked", is_blocked);
        }
    }

    /// If not, the connector's status sends clients to a replica.
    pub fn is_accepting_streams(&self) -> bool {
        !self.is_draining() && !self.services.lock().is_audit_log_blocked
    }
}

#[cfg(test)]
mod tests {
    use weir_directory::{Authority, Credential, Identity, NodeKeys, Role, SigningKey};

    use super::*;
    use crate::{
        Node,
        connector::{Connector, ConnectorConfig},
        wire::Introduction,
    };

    const NOW: Instant = Instant::ZERO;

    fn create_connector(config: ConnectorConfig) -> Connector {
        let keys = NodeKeys { signing: SigningKey::from([1; 32]), agreement: [1; 32] };
        let authority = Authority::new(keys.signing.clone(), Vec::new());
        let (name, role, groups) = ("connector".parse().unwrap(), Role::Connector, Vec::new());
        let credential =
            Credential { name, role, keys: keys.public_keys(), groups, generation: 0, issued_at: 0, expires_at: 0 };
        let (signed_credential, chain) = (authority.sign_credential(credential), authority.chain().clone());
        let identity = Identity { keys, signed_credential, chain, controllers: Vec::new() };
        Connector::new(ConnectorShared::new(NOW, identity.into(), None, config), 0, [0; 32])
    }

    #[test]
    fn pending_connect_is_released_when_another_stream_reuses_its_slot() {
        let [first, second] = ["first", "second"].map(|name| name.parse::<Name>().unwrap());
        let limits = ServiceLimits { max_pending_connects: 1, ..ServiceLimits::default() };
        let services = [(first.clone(), limits), (second.clone(), limits)].into();
        let mut connector = create_connector(ConnectorConfig { services, ..ConnectorConfig::default() });
        let introduction = Introduction::new(connector.shared.identity.signed_credential.clone(), [0; 16], 0);
        let credential = (Arc::new(introduction.signed_credential.clone()), 0);
        let (handle, _) = connector.find_or_create_session(NOW, credential, &introduction, true).unwrap();
        let waiting = connector.use_session(&handle, |session| {
            let abandoned = session.admit_stream(NOW, &first, None, false).unwrap();
            session.engine.remove_stream(NOW, abandoned, Outcome::Reset(Reason::ApplicationReset));
            session.admit_stream(NOW, &second, None, false).unwrap();
            session.admit_stream(NOW, &first, None, false).unwrap()
        });
        connector.use_session(&handle, |session| while session.poll_stream_event().is_some() {});
        connector.advance(NOW);
        let event = connector.use_session(&handle, ConnectorSession::poll_stream_event);
        assert!(matches!(event, Some(StreamEvent::Connect(key, _)) if key == waiting));
    }
}
