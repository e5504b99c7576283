//! The sessions that connectors report, and the contacts that follow from them.
//!
//! A listed session is a contact at the time of its report. The access record's store keeps that time before a report
//! without the session replaces this one, so a last contact never moves backwards.

use std::collections::{BTreeSet, HashSet};

use serde::{Deserialize, Serialize};
use sqlx::Row;
use weir_directory::{Name, SessionDevices, SessionSummary, UnixSeconds, encode};
use weir_enrollment::get_unix_seconds;

use crate::{
    account::Kind,
    controller::Controller,
    database::get_unsigned,
    error::{Error, refuse_input},
    fleet::{NodeEntry, NodeHealth, Reports},
};

/// Seconds within which a connector reports its sessions again. A restored database holds older reports.
const MAX_SESSION_AGE: u64 = 35;

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct SessionEntry {
    pub identity: Name,
    pub site: Name,
    pub connector: Name,
    pub relays: Vec<Name>,
    pub rtt_ms: f64,
    pub stream_count: usize,
    pub reported_at: UnixSeconds,
    /// The device's name, for the console. The `weir admin` of version 0.3.0 refuses a longer entry.
    #[serde(skip)]
    pub device: Option<String>,
}

/// What the reports say about a technician.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Presence {
    Online,
    Offline,
    /// No session is reported, and a connector that does not report may have one.
    Unknown,
}

impl Presence {
    pub fn determine(has_session: bool, nodes: &[NodeEntry]) -> Self {
        match nodes.iter().any(|node| node.kind == Kind::Connector && node.health == NodeHealth::Unreported) {
            _ if has_session => Self::Online,
            true => Self::Unknown,
            false => Self::Offline,
        }
    }
}

impl Controller {
    /// Includes the outdated reports.
    pub(crate) async fn load_session_reports(&self) -> Result<Reports<Vec<SessionSummary>>, Error> {
        self.load_reports("session_reports", decode_sessions).await
    }

    /// Lists the sessions that have `name` as their identity, site, connector or a relay.
    pub(crate) async fn list_sessions(&self, name: Option<&Name>) -> Result<Vec<SessionEntry>, Error> {
        let snapshot = self.get_snapshot();
        let contents = snapshot.contents();
        if let Some(name) = name
            && snapshot.get_account(name).is_none()
            && contents.sites.get(name.as_str()).is_none()
            && Kind::find_in_topology(contents, name.as_str()).is_none()
        {
            return Err(refuse_input(None, format!("no technician, relay, connector or site is named {name}")).into());
        }
        let mut entries = self.select_current_sessions(self.load_session_reports().await?).await?;
        if let Some(name) = name {
            entries.retain(|it| [&it.identity, &it.site, &it.connector].contains(&name) || it.relays.contains(name));
        }
        entries.sort_by(|first, second| first.identity.cmp(&second.identity));
        Ok(entries)
    }

    pub(crate) async fn select_current_sessions(
        &self,
        reports: Reports<Vec<SessionSummary>>,
    ) -> Result<Vec<SessionEntry>, Error> {
        let snapshot = self.get_snapshot();
        let (fleet, now, mut entries) = (self.load_fleet(&snapshot.directory).await?, get_unix_seconds(), Vec::new());
        for (connector, (reported_at, sessions)) in reports {
            let is_recent = fleet.get_recent_report(&connector).is_some() && now <= reported_at + MAX_SESSION_AGE;
            let Some(entry) = snapshot.contents().connectors.get(connector.as_str()).filter(|_| is_recent) else {
                continue;
            };
            entries.extend(sessions.into_iter().map(
                |SessionSummary { identity, relays, rtt, stream_count, device }| {
                    let (site, connector, rtt_ms) =
                        (entry.site.clone(), connector.clone(), rtt.as_micros() as f64 / 1000.0);
                    let device = device.map(|it| snapshot.format_device_name(identity.as_str(), it.as_str()));
                    SessionEntry { identity, site, connector, relays, rtt_ms, stream_count, reported_at, device }
                },
            ));
        }
        Ok(entries)
    }

    /// Saves the contact of each device that the stored report of `connector` has and `sessions` lacks.
    pub(crate) async fn save_final_contacts(&self, connector: &Name, sessions: &[SessionSummary]) -> Result<(), Error> {
        let query = sqlx::query("SELECT * FROM session_reports WHERE name = $1").bind(connector.as_str());
        let Some(row) = query.fetch_optional(&self.database.pool).await? else { return Ok(()) };
        let previous = decode_sessions(row.try_get("report")?).unwrap_or_default();
        let remaining: HashSet<_> = sessions.iter().map(get_device_key).collect();
        let ended: BTreeSet<_> = previous.iter().map(get_device_key).filter(|it| !remaining.contains(it)).collect();
        if ended.is_empty() {
            return Ok(());
        }
        self.save_device_contacts(&Vec::from_iter(ended), get_unsigned(&row, "received_at")? * 1000).await
    }
}

/// Returns the user and the device, which is empty if the connector has not named it.
pub(crate) fn get_device_key(session: &SessionSummary) -> (&str, &str) {
    (session.identity.as_str(), session.device.as_ref().map_or("", Name::as_str))
}

pub(crate) fn encode_sessions(sessions: &[SessionSummary]) -> Vec<u8> {
    SessionDevices::extract(sessions).map_or_else(|| encode(&sessions), |devices| encode(&(sessions, devices)))
}

fn decode_sessions(bytes: &[u8]) -> Option<Vec<SessionSummary>> {
    SessionDevices::decode_message(bytes, Vec::as_mut_slice).map(|(sessions, _)| sessions)
}
