//! Everything that the network knows about one technician, for the help desk.

use std::{cmp::Reverse, collections::BTreeMap};

use serde::{Deserialize, Serialize};
use sqlx::Row;
use weir_directory::{
    Name, UnixSeconds,
    diagnosis::{ClientRelease, ClientReport, PathDiagnosis},
};

use super::AccessFilter;
use crate::{
    account::Kind,
    controller::Controller,
    database::{get_encoded, get_unsigned},
    error::{Error, refuse_input},
    identities::IdentitySummary,
    session_reports::{SessionEntry, get_device_key},
};

/// Errors and the last contact are looked for among this many of the newest streams.
const RECENT_STREAM_COUNT: u32 = 1000;
const MAX_ERROR_COUNT: usize = 10;
const MAX_SUGGESTION_COUNT: usize = 10;

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct UserDetails {
    pub identity: IdentitySummary,
    /// When a connector last heard of the user.
    pub last_contact_at: Option<UnixSeconds>,
    pub devices: Vec<DeviceEntry>,
    pub sessions: Vec<SessionEntry>,
    /// The newest measurement of each device and site, newest first.
    pub paths: Vec<PathEntry>,
    /// Newest first.
    pub errors: Vec<ErrorEntry>,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct DeviceEntry {
    pub device: String,
    pub last_contact_at: UnixSeconds,
    pub release: Option<ClientRelease>,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct PathEntry {
    pub device: String,
    pub site: String,
    pub measured_at: UnixSeconds,
    pub verdict: String,
    pub diagnosis: PathDiagnosis,
}

/// The newest of the failures with one service and reason.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct ErrorEntry {
    pub failed_at: UnixSeconds,
    pub service: String,
    pub reason: String,
}

impl Controller {
    pub(crate) async fn describe_user(&self, name: &Name) -> Result<UserDetails, Error> {
        let mut identities = self.load_inventory(Some(name)).await?.list_identities(Some(name));
        if identities.is_empty() {
            identities = self.list_identities().await?;
        }
        let identity = find_technician(identities, name)?;
        let (snapshot, mut reports) = (self.get_snapshot(), self.load_session_reports().await?);
        reports.values_mut().for_each(|(_, sessions)| sessions.retain(|session| session.identity == *name));
        let format_device = |id: &str| snapshot.format_device_name(name.as_str(), id);
        let filter = AccessFilter { user: Some(name.clone()), limit: RECENT_STREAM_COUNT, ..AccessFilter::default() };
        let (mut devices, mut paths, mut failure_times) = (BTreeMap::new(), Vec::new(), BTreeMap::new());
        let mut record_contact = |device: String, time: UnixSeconds, release: Option<ClientRelease>| {
            let entry =
                devices.entry(device.clone()).or_insert(DeviceEntry { device, last_contact_at: 0, release: None });
            (entry.last_contact_at, entry.release) =
                (entry.last_contact_at.max(time), release.or(entry.release.take()));
        };
        let mut record_failure = |service: String, reason: String, time: UnixSeconds| {
            let newest = failure_times.entry((service, reason)).or_insert(time);
            *newest = time.max(*newest);
        };
        for (reported_at, sessions) in reports.values() {
            sessions.iter().for_each(|it| record_contact(format_device(get_device_key(it).1), *reported_at, None));
        }
        let sessions = self.select_current_sessions(reports).await?;
        for row in self.list_accesses(filter).await?.0 {
            let (Some(device), Some(service)) = (row.device, row.service) else { continue };
            let time = row.ended_at_ms.unwrap_or(row.started_at_ms) / 1000;
            // A stream whose lease has ended says only when the connector stopped waiting.
            let is_contact = row.outcome != "reset" || row.reason.as_deref() == Some("application_reset");
            record_contact(device, if is_contact { time } else { row.started_at_ms / 1000 }, None);
            let has_several_hosts = snapshot.contents().services.get(&service).is_some_and(|it| !it.has_single_host());
            match (row.reason, row.destination) {
                // A connector gives this reason for a failed lookup or connect, which says nothing of the other hosts.
                (Some(reason), Some(host)) if reason == "service_down" && has_several_hosts => {
                    record_failure(service, format!("host_unavailable {host}"), time)
                }
                (Some(reason), _) if reason != "application_reset" => record_failure(service, reason, time),
                _ => {}
            }
        }
        let query = sqlx::query("SELECT * FROM client_reports WHERE user_name = $1").bind(name.as_str());
        for row in query.fetch_all(&mut *self.access.acquire_connection(&self.database).await?).await? {
            let (device, time): (String, _) =
                (format_device(row.try_get("device")?), get_unsigned(&row, "recorded_at")? / 1000);
            record_contact(device.clone(), time, None);
            match get_encoded(&row, "report") {
                Ok(ClientReport::Release(release)) => record_contact(device, time, Some(release)),
                Ok(ClientReport::Path(diagnosis)) => {
                    let (site, verdict) = (row.try_get("site")?, diagnosis.to_string());
                    paths.push(PathEntry { device, site, measured_at: time, verdict, diagnosis });
                }
                Ok(ClientReport::Error(error)) => {
                    let failed_at = time.saturating_sub(error.age_seconds.into());
                    record_failure(error.service.to_string(), error.reason.to_string(), failed_at);
                }
                // It is a contact alone, or another release has stored it and the client's next report replaces it.
                Err(_) => {}
            }
        }
        let errors = failure_times.into_iter();
        let mut errors: Vec<_> =
            errors.map(|((service, reason), failed_at)| ErrorEntry { failed_at, service, reason }).collect();
        errors.sort_by_key(|error| Reverse(error.failed_at));
        errors.truncate(MAX_ERROR_COUNT);
        paths.sort_by_key(|path| Reverse(path.measured_at));
        let last_contact_at = devices.values().map(|it| it.last_contact_at).max();
        devices.remove("");
        Ok(UserDetails { identity, last_contact_at, devices: devices.into_values().collect(), sessions, paths, errors })
    }
}

fn find_technician(mut identities: Vec<IdentitySummary>, name: &Name) -> Result<IdentitySummary, Error> {
    let message = match identities.iter().position(|identity| identity.name == *name) {
        Some(index) if identities[index].kind == Kind::Technician => return Ok(identities.swap_remove(index)),
        Some(index) => format!(
            "{name} is {}, and `show` takes a technician; see `weir admin nodes` or `weir admin list`",
            identities[index].kind.get_noun_phrase()
        ),
        None => {
            let names = identities.iter().filter(|it| it.kind == Kind::Technician).map(|it| it.name.as_str());
            match names.filter(|it| it.contains(name.as_str())).take(MAX_SUGGESTION_COUNT).collect::<Vec<_>>() {
                similar if similar.is_empty() => format!("no technician is named {name}"),
                similar => format!("no technician is named {name}; these names contain it: {}", similar.join(", ")),
            }
        }
    };
    Err(refuse_input(None, message).into())
}
