//! Tells clients that their connectors are not revoked: through the connector, or directly if that fails.

use std::{
    sync::{Mutex, PoisonError},
    time::{Duration, Instant},
};

use weir_directory::{AdmissionError, Credential, Endorsement, Role, Scope, Signed, encode};
use weir_enrollment::{
    api::{FetchCondition, FetchReply, FetchRequest},
    get_unix_seconds,
};

use crate::{controller::Controller, error::Error};

/// Each replica schedules 150 checks a second, so that clients ask less often the more of them have to.
const CHECK_SPACING: Duration = Duration::from_micros(1_000_000 / 150);
const MIN_CHECK_INTERVAL: Duration = Duration::from_secs(30);
const MAX_CHECK_INTERVAL: Duration = Duration::from_secs(300);

/// The latest time for which a client's next check has been scheduled.
#[derive(Default)]
pub(crate) struct CheckSchedule(Mutex<Option<Instant>>);

impl CheckSchedule {
    fn reserve_interval(&self, now: Instant) -> Duration {
        let mut latest = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        let next = latest.map_or(now, |time| time + CHECK_SPACING);
        *latest.insert(next.clamp(now + MIN_CHECK_INTERVAL, now + MAX_CHECK_INTERVAL)) - now
    }
}

impl Controller {
    /// `credential` has a valid signature, and the caller holds its key.
    pub(crate) async fn endorse_connector(&self, credential: &Credential) -> Result<Signed<Endorsement>, Error> {
        let Credential { name, keys, .. } = credential;
        // A replica that has lost the database must not endorse a connector that another has revoked since.
        let issued_at = get_unix_seconds();
        self.refresh_snapshot().await?;
        self.check_caught_up()?;
        let snapshot = self.get_snapshot();
        if snapshot.directory.get_node(name.as_str()) != Some((Role::Connector, *keys)) {
            return Err(AdmissionError::NotListed.into());
        }
        Ok(snapshot.authority.sign_endorsement(Endorsement { agreement_key: keys.agreement, issued_at }))
    }

    /// It reads no database.
    pub(crate) fn answer_fetch(&self, request: FetchRequest, schedule: &CheckSchedule) -> Result<FetchReply, Error> {
        self.check_caught_up()?;
        let (FetchRequest { held_version, condition }, directory) = (request, &self.get_snapshot().directory);
        let (is_needed, check_interval) = match condition {
            FetchCondition::ConnectorsDiffer(digest) => {
                (digest != directory.compute_connector_digest(), schedule.reserve_interval(Instant::now()))
            }
            _ => (true, Duration::ZERO),
        };
        let update = (is_needed && held_version < directory.version())
            .then(|| Box::new(directory.create_update(held_version, Scope::Public)))
            .filter(|it| !matches!(condition, FetchCondition::MaxSize(size) if encode(it).len() > size as usize));
        Ok(FetchReply { update, unix_time: get_unix_seconds(), check_interval })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn interval_grows_with_the_number_of_clients_that_check_and_shrinks_afterwards() {
        let (schedule, now) = (CheckSchedule::default(), Instant::now());
        let intervals: Vec<_> = (0..50_000).map(|_| schedule.reserve_interval(now)).collect();
        assert_eq!([0, 1501, 49_999].map(|index| intervals[index].as_secs()), [30, 40, 300]);
        assert_eq!(schedule.reserve_interval(now + MAX_CHECK_INTERVAL), MIN_CHECK_INTERVAL);
    }
}
