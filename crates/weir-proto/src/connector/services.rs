//! Opens streams: policy, the limits that protect each service, and service health.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use weir_directory::{AdmissionError, Credential, Name, ServiceHealth};

use super::Connector;
use crate::{
    Instant,
    endpoint::{Phase, SessionKey, StreamEvent, StreamKey, StreamReport},
    wire::{Outcome, Reason},
};

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct ServiceLimits {
    pub max_streams: usize,
    /// Further streams wait their turn, so that a burst does not overflow the service's accept queue.
    pub max_pending_connects: usize,
}

impl Default for ServiceLimits {
    fn default() -> Self {
        Self { max_streams: 16_384, max_pending_connects: 128 }
    }
}

#[derive(Default)]
pub(super) struct Services {
    states: BTreeMap<Name, ServiceState>,
    healthy: BTreeSet<Name>,
    pub unhealthy: BTreeSet<Name>,
    is_audit_log_blocked: bool,
}

#[derive(Default)]
struct ServiceState {
    stream_count: usize,
    /// Streams whose connect is in progress. Not a `SecondaryMap`: a slot may be reused before its stream is released.
    connecting: BTreeSet<StreamKey>,
    waiting: VecDeque<StreamKey>,
}

impl Connector {
    /// Returns the reason if the stream is refused.
    pub(super) fn handle_open(
        &mut self,
        now: Instant,
        session: SessionKey,
        index: u64,
        service: Name,
        granted: u64,
    ) -> Result<(), Reason> {
        self.engine.sessions[session].next_stream_index = index + 1;
        let signed = self.sessions[session].signed_credential.clone();
        let peer = &signed.credential.name;
        let verdict =
            self.authorize(&signed.credential, &service).and_then(|()| self.check_limits(&signed.credential, &service));
        let client = self.clients.get(peer).expect("a client outlives its sessions");
        let create_stream = |()| {
            self.engine.create_stream(now, service.clone(), Phase::Opening, &client.account).ok_or(Reason::BufferLimit)
        };
        let key = verdict
            .and_then(create_stream)
            .inspect_err(|reason| tracing::info!(event = "stream_refused", %peer, %service, reason = reason.code()))?;
        self.engine.streams[key].send.apply_grant(granted);
        self.engine.attach_stream(now, key, session, index);
        self.queue_connect(key, &service);
        Ok(())
    }

    pub(super) fn authorize(&self, credential: &Credential, service: &Name) -> Result<(), Reason> {
        let directory = self.directory.as_ref().filter(|directory| self.unix_time < directory.head().expires_at);
        let directory = directory.ok_or(Reason::Refused(AdmissionError::DirectoryExpired))?;
        let site = &directory.authorize(directory.get_groups(credential), service.as_str())?.site;
        let own_entry = directory.contents().connectors.get(self.identity.name().as_str());
        if own_entry.is_some_and(|entry| entry.site == *site) { Ok(()) } else { Err(Reason::UnknownService) }
    }

    fn check_limits(&self, credential: &Credential, service: &Name) -> Result<(), Reason> {
        let limits = self.config.services.get(service).ok_or(Reason::ServiceNotConfigured)?;
        let identity_stream_count =
            self.clients.get(&credential.name).map_or(0, |client| client.account.count_streams());
        if self.is_draining {
            Err(Reason::Draining)
        } else if self.services.is_audit_log_blocked {
            Err(Reason::AuditLogBlocked)
        } else if self.services.states.get(service).map_or(0, |state| state.stream_count) >= limits.max_streams {
            Err(Reason::ServiceLimit)
        } else if identity_stream_count >= self.config.max_streams_per_identity {
            Err(Reason::IdentityLimit)
        } else {
            Ok(())
        }
    }

    fn queue_connect(&mut self, key: StreamKey, service: &Name) {
        let state = self.services.states.entry(service.clone()).or_default();
        state.stream_count += 1;
        state.waiting.push_back(key);
        self.start_connects(service);
    }

    fn start_connects(&mut self, service: &Name) {
        let Some(state) = self.services.states.get_mut(service) else { return };
        let limits = self.config.services.get(service).copied().unwrap_or_default();
        let is_live = |key: &StreamKey| self.engine.streams.get(*key).is_some_and(|stream| stream.is_live());
        if state.waiting.len() > 2 * state.stream_count {
            state.waiting.retain(is_live);
        }
        while state.connecting.len() < limits.max_pending_connects
            && let Some(key) = state.waiting.pop_front()
        {
            if self.engine.streams.get(key).is_some_and(|stream| stream.is_live()) {
                state.connecting.insert(key);
                self.engine.push_event(StreamEvent::Connect(key, service.clone()));
            }
        }
    }

    fn finish_connect(&mut self, key: StreamKey, service: &Name) {
        if self.services.states.get_mut(service).is_some_and(|state| state.connecting.remove(&key)) {
            self.start_connects(service);
        }
    }

    /// The service has accepted the connection.
    pub fn accept_stream(&mut self, now: Instant, key: StreamKey) {
        if let Some(stream) = self.engine.streams.get(key).filter(|stream| stream.phase == Phase::Opening) {
            let service = stream.service.clone();
            self.engine.mark_stream_open(now, key);
            self.finish_connect(key, &service);
        }
    }

    /// The connection to the service failed before any byte was written to it.
    pub fn refuse_stream(&mut self, now: Instant, key: StreamKey, reason: Reason) {
        self.engine.end_stream(now, key, Outcome::Refused(reason));
    }

    /// Clients prefer a replica that does not list the service as unhealthy. Streams are still attempted.
    pub fn set_service_health(&mut self, service: &Name, is_healthy: bool) {
        let Services { healthy, unhealthy, .. } = &mut self.services;
        let (current, previous) = if is_healthy { (healthy, unhealthy) } else { (unhealthy, healthy) };
        if self.config.services.contains_key(service)
            && current.insert(service.clone())
            && (previous.remove(service) || !is_healthy)
        {
            tracing::warn!(event = "service_health", %service, is_healthy);
        }
    }

    /// Streams of services that are left out keep running, and new ones are refused.
    pub fn set_services(&mut self, services: BTreeMap<Name, ServiceLimits>) {
        self.services.healthy.retain(|service| services.contains_key(service));
        self.services.unhealthy.retain(|service| services.contains_key(service));
        self.config.services = services;
    }

    /// Lists the services that the directory has at this connector's site.
    pub fn list_service_health(&self) -> impl Iterator<Item = (&Name, ServiceHealth)> {
        let contents = self.directory.as_ref().map(|directory| directory.contents());
        let site = contents.and_then(|it| it.connectors.get(self.identity.name().as_str())).map(|entry| &entry.site);
        let services = contents.into_iter().flat_map(|contents| contents.services.iter());
        services.filter(move |(_, service)| Some(&service.site) == site).map(|(name, _)| {
            let health = if !self.config.services.contains_key(name) {
                ServiceHealth::NotConfigured
            } else if self.services.unhealthy.contains(name) {
                ServiceHealth::Down
            } else if self.services.healthy.contains(name) {
                ServiceHealth::Healthy
            } else {
                ServiceHealth::Unknown
            };
            (name, health)
        })
    }

    pub fn count_unhealthy_services(&self) -> usize {
        self.services.unhealthy.len()
    }

    /// While a stream could not be recorded, new ones are refused. Open ones continue.
    pub fn set_audit_log_blocked(&mut self, is_blocked: bool) {
        if std::mem::replace(&mut self.services.is_audit_log_blocked, is_blocked) != is_blocked {
            tracing::warn!(event = "audit_log_blocked", is_blocked);
        }
    }

    /// If not, the connector's status sends clients to a replica.
    pub fn is_accepting_streams(&self) -> bool {
        !self.is_draining && !self.services.is_audit_log_blocked
    }

    pub(super) fn release_stream(&mut self, key: StreamKey, report: &StreamReport) {
        if let Some(state) = self.services.states.get_mut(&report.service) {
            state.stream_count -= 1;
        }
        self.finish_connect(key, &report.service);
    }
}

#[cfg(test)]
mod tests {
    use weir_directory::{Authority, Identity, NodeKeys, Role, SigningKey};

    use super::*;
    use crate::{connector::ConnectorConfig, endpoint::EndpointNode};

    fn create_connector(config: ConnectorConfig) -> Connector {
        let keys = NodeKeys { signing: SigningKey::from([1; 32]), agreement: [1; 32] };
        let authority = Authority::new(keys.signing.clone(), Vec::new());
        let (name, role, groups) = ("connector".parse().unwrap(), Role::Connector, Vec::new());
        let credential =
            Credential { name, role, keys: keys.public_keys(), groups, generation: 0, issued_at: 0, expires_at: 0 };
        let (signed_credential, chain) = (authority.sign_credential(credential), authority.chain().clone());
        let identity = Identity { keys, signed_credential, chain, controllers: Vec::new() };
        Connector::new(Instant::ZERO, identity.into(), None, config, [0; 32])
    }

    #[test]
    fn pending_connect_is_released_when_another_stream_reuses_its_slot() {
        let [first, second] = ["first", "second"].map(|name| name.parse::<Name>().unwrap());
        let services = [(first.clone(), ServiceLimits { max_pending_connects: 1, ..ServiceLimits::default() })].into();
        let mut connector = create_connector(ConnectorConfig { services, ..ConnectorConfig::default() });
        let open_stream = |connector: &mut Connector, service: &Name| {
            let account = connector.engine.create_account();
            let key = connector.engine.create_stream(Instant::ZERO, service.clone(), Phase::Opening, &account).unwrap();
            connector.queue_connect(key, service);
            key
        };
        let abandoned = open_stream(&mut connector, &first);
        connector.engine.remove_stream(Instant::ZERO, abandoned, Outcome::Reset(Reason::ApplicationReset));
        open_stream(&mut connector, &second);
        let waiting = open_stream(&mut connector, &first);
        let mut events = std::iter::from_fn(|| connector.poll_stream_event());
        assert!(events.any(|event| matches!(event, StreamEvent::Connect(key, _) if key == waiting)));
    }
}
