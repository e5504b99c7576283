//! Stores the reports of relays and connectors, and derives the views of nodes and services from them.

use std::{
    collections::{BTreeMap, BTreeSet, HashSet},
    sync::atomic::Ordering,
    time::Duration,
};

use serde::{Deserialize, Serialize};
use sqlx::{AssertSqlSafe, Row, any::AnyRow};
use tokio::sync::Semaphore;
use weir_directory::{
    AdmissionError, Credential, Directory, Name, Role, ServiceHealth, SessionDevices, Trailing, UnixSeconds,
    VerifyingKey, decode, encode,
};
use weir_enrollment::{
    api::{REPORT_INTERVAL, ReportRequest, ReportedState},
    get_unix_seconds,
};

use crate::{
    account::Kind,
    controller::{CONTROLLER_ACTOR, Controller},
    database::{get_unsigned, upsert_rows},
    error::{Error, refuse_input},
    session_reports::encode_sessions,
    transaction::{Transaction, WriteMode},
};

/// Seconds without a report after which a node counts as offline.
const CONTACT_TIMEOUT: u64 = 3 * REPORT_INTERVAL.as_secs();
/// Seconds that a new directory may take to reach a node.
const DISTRIBUTION_TIMEOUT: u64 = 5;
const PATH_RELAY_COUNT: usize = 3;

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum NodeHealth {
    Ok,
    NotEnrolled,
    /// It is down, or it is a relay that cannot reach a controller.
    Offline,
    Draining,
    /// It refuses streams, because it cannot write its audit log.
    LogBlocked,
    CatchingUp,
    /// No relay has admitted it.
    Isolated,
    /// It lacks the newest directory.
    Outdated,
    /// It has no recent report, and may be up: it polls, or it is a connector that the relays do not show to be gone.
    Unreported,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct NodeEntry {
    pub name: Name,
    pub kind: Kind,
    /// A relay's region or a connector's site.
    pub location: Name,
    pub health: NodeHealth,
    pub last_contact_at: Option<UnixSeconds>,
    pub version: Option<Name>,
    pub directory_version: Option<u64>,
    /// These two are `None` while the node is offline.
    pub load_percent: Option<u8>,
    pub circuit_count: Option<usize>,
    /// The lowest recent RTT of a relay's link to each relay and connector.
    pub peer_rtts_ms: BTreeMap<Name, f64>,
}

/// From best to worst.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum ServiceState {
    Ok,
    /// The connector has not reported a check yet.
    Unknown,
    /// The connector cannot connect to the target.
    Down,
    /// The connector's file has no target for the service.
    NotConfigured,
    /// The connector takes no streams.
    Offline,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct ServiceEntry {
    pub name: Name,
    pub site: Name,
    /// The best among the site's connectors.
    pub health: ServiceState,
    pub connectors: BTreeMap<Name, ServiceState>,
    /// The `weir admin` of version 0.3.0 refuses a longer entry, so only JSON has it.
    #[serde(skip_deserializing, serialize_with = "serialize_as_text_only")]
    pub down_causes: DownCauses,
}

/// By connector, a code for why it finds a service to be down.
pub type DownCauses = BTreeMap<Name, Name>;

fn serialize_as_text_only<S: serde::Serializer>(causes: &DownCauses, serializer: S) -> Result<S::Ok, S::Error> {
    if serializer.is_human_readable() { causes.serialize(serializer) } else { serializer.serialize_unit() }
}

/// The names that need attention, by what is wrong with them.
pub type Problems = BTreeMap<String, BTreeSet<Name>>;

/// By node name, with the time of arrival.
pub(crate) type Reports<T> = BTreeMap<Name, (UnixSeconds, T)>;

/// The topology and the nodes' reports at one time.
pub(crate) struct Fleet<'a> {
    directory: &'a Directory,
    /// See [`crate::snapshot::Snapshot::history`].
    history: Vec<(u64, UnixSeconds)>,
    reports: Reports<ReportedState>,
    /// The nodes that may be up even if they have no recent report.
    unreported: HashSet<Name>,
    now: UnixSeconds,
}

impl Controller {
    /// `credential` has a valid signature, and the caller holds its key. It takes one of `queue_slots` for
    /// each row, and the write lock only when a connector changes its release.
    pub(crate) async fn save_report(
        &self,
        credential: &Credential,
        bytes: &[u8],
        queue_slots: &Semaphore,
    ) -> Result<(), Error> {
        let Credential { name, role, keys, .. } = credential;
        let is_listed = || self.get_snapshot().directory.get_node(name.as_str()) == Some((*role, *keys));
        // The refusal keeps the node from trying another replica, so it needs a current directory.
        if !is_listed() {
            self.refresh_snapshot().await?;
            self.check_caught_up()?;
        }
        if !is_listed() {
            return Err(AdmissionError::NotListed.into());
        }
        let request = SessionDevices::decode_message(bytes, |it: &mut ReportRequest| {
            it.sessions.as_deref_mut().unwrap_or_default()
        });
        let (ReportRequest { state, sessions }, details) =
            request.ok_or_else(|| refuse_input(None, "the request is malformed"))?;
        let save_row = async |table, report: Vec<u8>| {
            let _queue_slot = queue_slots.acquire().await;
            let (mut connection, _turn) = self.database.acquire_writer().await?;
            upsert_rows(&mut connection, table, &["name", "received_at", "report"], &[report], |query, report| {
                query.bind(name.as_str()).bind(get_unix_seconds() as i64).bind(report)
            })
            .await
        };
        // A replica of version 0.3.0 ignores a report with details, so they are stored only if they have a cause.
        let stored_details = Trailing(details.as_ref().filter(|it| !it.down_causes.is_empty()));
        save_row("node_reports", encode(&(&state, stored_details))).await?;
        if *role == Role::Connector
            && details.as_ref().is_none_or(|it| !it.is_standby)
            && let Err(error) = self.record_target_reader(name, details.is_some()).await
        {
            tracing::error!(event = "request_failed", endpoint = "report", %error);
        }
        let Some(sessions) = sessions else { return Ok(()) };
        if let Err(error) = self.save_final_contacts(name, &sessions).await {
            tracing::error!(event = "request_failed", endpoint = "report", %error);
        }
        save_row("session_reports", encode_sessions(&sessions)).await
    }

    async fn record_target_reader(&self, connector: &Name, is_reader: bool) -> Result<(), Error> {
        let is_outdated = self.get_snapshot().contents().is_target_reader_outdated(connector, is_reader);
        if is_outdated && self.check_caught_up().is_ok() {
            let set_reader = |transaction: &mut Transaction<'_>| {
                transaction.contents.set_target_reader(connector, is_reader);
                Ok(())
            };
            self.write(CONTROLLER_ACTOR, WriteMode::Command, set_reader).await?;
        }
        Ok(())
    }

    pub(crate) async fn load_fleet<'a>(&self, directory: &'a Directory) -> Result<Fleet<'a>, Error> {
        let reports = self.load_reports("node_reports", decode_state).await?;
        let mut unreported = self.poll_contacts.list_polling_nodes();
        unreported.retain(|name| self.has_database_failed.load(Ordering::Relaxed) || !reports.contains_key(name));
        unreported.extend(self.poll_contacts.list_outdated_nodes(Duration::from_secs(CONTACT_TIMEOUT)));
        // A report from the future has an unknown age, since this replica's clock or the receiver's is wrong.
        let (history, now) = (self.get_snapshot().history.clone(), get_unix_seconds());
        unreported
            .extend(reports.iter().filter(|(_, (received_at, _))| *received_at > now).map(|(name, _)| name.clone()));
        let mut fleet = Fleet { directory, history, reports, unreported, now };
        fleet.unreported.extend(fleet.list_attached_connectors());
        Ok(fleet)
    }

    /// Notes that the holder of `key` is up, although its protocol lets it neither poll nor report.
    pub(crate) fn record_outdated_node(&self, key: VerifyingKey) {
        let snapshot = self.get_snapshot();
        let relays = snapshot.contents().relays.iter().map(|(name, relay)| (name, relay.keys));
        let connectors = snapshot.contents().connectors.iter().map(|(name, connector)| (name, connector.keys));
        if let Some((name, _)) = relays.chain(connectors).find(|(_, keys)| keys.is_some_and(|it| it.signing == key)) {
            self.poll_contacts.record_outdated_node(name);
        }
    }

    /// Leaves out a report that another release stored in another format. The node's next one replaces it.
    pub(crate) async fn load_reports<T>(
        &self,
        table: &'static str,
        decode_report: fn(&[u8]) -> Option<T>,
    ) -> Result<Reports<T>, Error> {
        let parse_row = |row: &AnyRow| {
            let (name, received_at) = (row.try_get::<String, _>("name")?, get_unsigned(row, "received_at")?);
            Ok(name.parse().ok().zip(decode_report(row.try_get("report")?).map(|report| (received_at, report))))
        };
        let rows = sqlx::query(AssertSqlSafe(format!("SELECT * FROM {table}"))).fetch_all(&self.database.pool).await?;
        rows.iter().map(parse_row).filter_map(Result::transpose).collect()
    }
}

impl Fleet<'_> {
    pub fn list_nodes(&self) -> Vec<NodeEntry> {
        let contents = self.directory.contents();
        let relays = contents.relays.iter().map(|(name, relay)| (name, Kind::Relay, &relay.region));
        let connectors = contents.connectors.iter().map(|(name, connector)| (name, Kind::Connector, &connector.site));
        let create_entry = |(name, kind, location): (&Name, Kind, &Name)| {
            let (last, recent) = (self.reports.get(name), self.get_recent_report(name));
            let peer_rtts = recent.into_iter().flat_map(|(_, state)| &state.report.peer_rtts);
            NodeEntry {
                name: name.clone(),
                kind,
                location: location.clone(),
                health: self.get_health(name),
                last_contact_at: last.map(|(received_at, _)| *received_at),
                version: last.map(|(_, state)| state.version.clone()),
                directory_version: last.map(|(_, state)| state.directory_version),
                load_percent: recent.map(|(_, state)| state.report.load_percent),
                circuit_count: recent.map(|(_, state)| state.report.circuit_count),
                peer_rtts_ms: peer_rtts.map(|(peer, rtt)| (peer.clone(), rtt.as_micros() as f64 / 1000.0)).collect(),
            }
        };
        relays.chain(connectors).map(create_entry).collect()
    }

    pub fn list_services(&self) -> Vec<ServiceEntry> {
        let get_health = |connector: &Name, service: &Name| {
            let Some((_, state)) = self.reports.get(connector).filter(|_| self.is_serving(connector)) else {
                let is_up = self.get_health(connector) == NodeHealth::Unreported;
                return if is_up { ServiceState::Unknown } else { ServiceState::Offline };
            };
            let services = &state.report.services;
            match services.binary_search_by_key(&service, |(name, _)| name).map(|index| services[index].1) {
                Ok(ServiceHealth::Healthy) => ServiceState::Ok,
                Ok(ServiceHealth::Unknown) | Err(_) => ServiceState::Unknown,
                Ok(ServiceHealth::Down) => ServiceState::Down,
                Ok(ServiceHealth::NotConfigured) => ServiceState::NotConfigured,
            }
        };
        let create_entry = |(name, service): (&Name, &weir_directory::Service)| {
            let connectors = self.directory.mesh().get_connectors(&service.site).iter();
            let connectors: BTreeMap<_, _> = connectors.map(|it| (it.clone(), get_health(it, name))).collect();
            let health = connectors.values().copied().min().unwrap_or(ServiceState::Offline);
            let find_cause = |(connector, state): (&Name, &ServiceState)| {
                let (_, report) = self.reports.get(connector).filter(|_| *state == ServiceState::Down)?;
                Some((connector.clone(), report.report.details.as_ref()?.down_causes.get(name)?.clone()))
            };
            let down_causes = connectors.iter().filter_map(find_cause).collect();
            ServiceEntry { name: name.clone(), site: service.site.clone(), health, connectors, down_causes }
        };
        self.directory.contents().services.iter().map(create_entry).collect()
    }

    pub fn find_problems(&self) -> Problems {
        let mut problems = Problems::new();
        let mut add_problem = |label: String, name| _ = problems.entry(label).or_default().insert(name);
        for node in self.list_nodes().into_iter().filter(|node| node.health != NodeHealth::Ok) {
            add_problem(format!("{}s {}", node.kind.as_str(), format_variant(node.health)), node.name);
        }
        let relays = &self.directory.contents().relays;
        let has_too_few_relays = relays.iter().count() < PATH_RELAY_COUNT;
        let open_addresses = self.combine_address_probes();
        for (name, relay) in relays.iter() {
            if has_too_few_relays {
                add_problem(format!("fewer relays than the {PATH_RELAY_COUNT} of a path"), name.clone());
            }
            for address in relay.addresses.iter().filter(|_| self.is_serving(name)) {
                match open_addresses.get(&(name, address)) {
                    Some(true) => {}
                    Some(false) => add_problem(format!("relays unreachable at {address}"), name.clone()),
                    None => add_problem("relays with an unverified address".into(), name.clone()),
                }
            }
        }
        for service in self.list_services() {
            if service.health == ServiceState::Offline {
                add_problem("sites offline".into(), service.site);
            }
            for health in service.connectors.into_values() {
                if matches!(health, ServiceState::Down | ServiceState::NotConfigured) {
                    add_problem(format!("services {}", format_variant(health)), service.name.clone());
                }
            }
        }
        problems
    }

    /// Returns, by relay and address, whether any of the relays that have recently probed it has succeeded.
    fn combine_address_probes(&self) -> BTreeMap<(&Name, &String), bool> {
        let mut results = BTreeMap::new();
        let reports = self.directory.contents().relays.iter().filter_map(|(name, _)| self.get_recent_report(name));
        for ((relay, address), is_open) in reports.flat_map(|(_, state)| &state.report.address_probes) {
            *results.entry((relay, address)).or_default() |= is_open;
        }
        results
    }

    /// Returns the connectors that have a link to a relay. With no report from any relay, each of them may have one.
    fn list_attached_connectors(&self) -> Vec<Name> {
        let relays: Vec<_> = self.directory.enrolled_relays().map(|(name, _)| self.get_recent_report(name)).collect();
        let is_unknown = !relays.is_empty() && relays.iter().all(Option::is_none);
        let peers: HashSet<_> = relays.into_iter().flatten().flat_map(|(_, it)| it.report.peer_rtts.keys()).collect();
        let connectors = self.directory.contents().connectors.iter().map(|(name, _)| name);
        connectors.filter(|name| is_unknown || peers.contains(name)).cloned().collect()
    }

    pub fn get_recent_report(&self, name: &Name) -> Option<&(UnixSeconds, ReportedState)> {
        let report =
            self.reports.get(name).filter(|(received_at, _)| self.now.abs_diff(*received_at) < CONTACT_TIMEOUT);
        report.filter(|_| self.directory.get_node(name.as_str()).is_some())
    }

    fn get_health(&self, name: &Name) -> NodeHealth {
        let Some((received_at, ReportedState { directory_version, report, .. })) = self.get_recent_report(name) else {
            return match self.directory.get_node(name.as_str()) {
                None => NodeHealth::NotEnrolled,
                Some(_) if self.unreported.contains(name) => NodeHealth::Unreported,
                Some(_) => NodeHealth::Offline,
            };
        };
        let is_overdue = |&(version, issued_at)| {
            *directory_version < version && received_at.saturating_sub(issued_at) > DISTRIBUTION_TIMEOUT
        };
        if report.is_draining {
            NodeHealth::Draining
        } else if !report.is_accepting {
            NodeHealth::LogBlocked
        } else if !report.is_synchronized {
            NodeHealth::CatchingUp
        } else if report.linked_relay_count == 0 {
            NodeHealth::Isolated
        } else if self.history.iter().any(is_overdue) {
            NodeHealth::Outdated
        } else {
            NodeHealth::Ok
        }
    }

    fn is_serving(&self, name: &Name) -> bool {
        matches!(self.get_health(name), NodeHealth::Ok | NodeHealth::Outdated)
    }
}

fn decode_state(bytes: &[u8]) -> Option<ReportedState> {
    let (mut state, Trailing(details)): (ReportedState, _) = decode(bytes)?;
    state.report.details = details;
    Some(state)
}

/// Returns the name that JSON has for a unit variant.
pub(crate) fn format_variant(variant: impl Serialize) -> String {
    serde_json::json!(variant).as_str().unwrap_or_default().into()
}
