//! Revokes the enrollments that a restoration has lost without a trace.
//!
//! Nothing names a leaver whose enrollment no relay has, such as one of an earlier release. So the first `sync` after a
//! restoration gives each listed name an entry or a record, and then makes nodes refuse all other older credentials.

use std::{
    collections::{BTreeMap, BTreeSet},
    slice::Chunks,
    time::{Duration, SystemTime, UNIX_EPOCH},
};

use weir_directory::{Contents, Name};

use crate::{
    admin::api::RequestOptions,
    controller::Controller,
    error::{Error, refuse_input},
    fleet::SessionEntry,
    identities::{IdentitySummary, Invitee, is_active_technician, resolve_invitee},
    records::{Enrollment, Record},
    request_order::RequestContext,
    topology::{Change, create_change},
    transaction::Transaction,
};

pub(crate) const CUTOFF_DESCRIPTION: &str = "any other unlisted technician whose enrollment the restoration lost";
/// About 130 kB to PostgreSQL. A revocation waits for up to three batches.
const MIN_BATCH_SIZE: usize = 512;
/// Each batch signs the whole directory.
const MAX_BATCH_COUNT: usize = 80;

pub(crate) struct Cutoff {
    generation: u64,
    /// The listed names that have neither an entry nor a record.
    exemptions: Vec<(Invitee, Option<Enrollment>)>,
    /// A revocation may hide a lost reinstatement, and version 0.1.0 published the same entry for a re-enrollment.
    revoked_names: Vec<Name>,
}

impl Cutoff {
    pub fn new(
        generation: u64,
        staff: &[Invitee],
        allow_reinstatement: bool,
        records: &BTreeMap<Name, Record>,
        contents: &Contents,
    ) -> Self {
        let unpublished = staff.iter().filter(|invitee| contents.identities.get(invitee.name.as_str()).is_none());
        let find_enrollment = |name| records.get(name)?.enrollment.clone();
        let exemptions = unpublished.map(|it| (it.clone(), find_enrollment(&it.name))).collect();
        let reinstated: BTreeSet<_> = staff.iter().filter(|_| allow_reinstatement).map(|it| &it.name).collect();
        let revocations = contents.identities.iter().filter(|(name, entry)| {
            entry.groups.is_none()
                && entry.minimum_generation < generation
                && !reinstated.contains(name)
                && !records.get(*name).is_some_and(|record| is_active_technician(contents, name, record))
        });
        Self { generation, exemptions, revoked_names: revocations.map(|(name, _)| name.clone()).collect() }
    }
}

pub(crate) fn create_cutoff_change() -> Option<Change> {
    create_change("lost-enrollments", "", Some(CUTOFF_DESCRIPTION.into()), None)
}

/// Returns the names that only `sessions` show. `identities` is in name order.
pub(crate) fn find_lost_names(
    sessions: Vec<SessionEntry>,
    identities: &[IdentitySummary],
    contents: &Contents,
) -> BTreeSet<Name> {
    let is_lost = |name: &Name| {
        identities.binary_search_by_key(&name, |identity| &identity.name).is_err()
            && contents.identities.get(name.as_str()).is_none()
    };
    sessions.into_iter().map(|session| session.identity).filter(is_lost).collect()
}

impl Controller {
    /// Publishes the entries for single names in batches, and waits until every new generation is above the cutoff.
    pub(crate) async fn prepare_cutoff(&self, context: &mut RequestContext, cutoff: &Cutoff) -> Result<(), Error> {
        for batch in split_into_batches(&cutoff.exemptions) {
            let mut transaction = self.begin_urgent_transaction(context.actor.as_str()).await?;
            for (invitee, enrollment) in batch {
                transaction.publish_exemption(invitee, enrollment.as_ref())?;
            }
            transaction.commit_request(context).await?;
        }
        for batch in split_into_batches(&cutoff.revoked_names) {
            let mut transaction = self.begin_urgent_transaction(context.actor.as_str()).await?;
            batch.iter().for_each(|name| transaction.contents_mut().raise_name_cutoff(name, cutoff.generation));
            transaction.commit_request(context).await?;
        }
        // The cutoff is the end of the restoration's second, by the clock of the replica that recorded it.
        let cutoff_time = UNIX_EPOCH + Duration::from_millis(cutoff.generation);
        let delay = cutoff_time.duration_since(SystemTime::now()).unwrap_or_default();
        tokio::time::sleep(delay.min(Duration::from_secs(1))).await;
        Ok(())
    }
}

impl Transaction<'_> {
    /// `enrollment` was read without the lock. Whatever has replaced or regrouped it since has given the name an entry.
    fn publish_exemption(&mut self, invitee: &Invitee, enrollment: Option<&Enrollment>) -> Result<(), Error> {
        match enrollment {
            _ if self.contents().identities.get(invitee.name.as_str()).is_some() => {}
            Some(enrollment) => self.publish_record(enrollment),
            None => {
                let resolved = resolve_invitee(self.contents(), invitee, None);
                let (_, groups) = resolved.map_err(|message| refuse_input(invitee.line, message))?;
                self.publish_groups(&invitee.name, None, &groups);
            }
        }
        Ok(())
    }

    /// It must follow [`Controller::prepare_cutoff`].
    pub async fn publish_cutoff(&mut self, options: RequestOptions, cutoff: &Cutoff) -> Result<(), Error> {
        let generation = cutoff.generation.max(self.contents().get_cutoff_generation());
        self.contents_mut().set_cutoff_generation(generation);
        self.record_audit("exclude-unlisted", "", "enrollments that the restoration lost");
        self.record_sync_progress(options, create_cutoff_change().as_slice(), [""]).await
    }
}

fn split_into_batches<T>(items: &[T]) -> Chunks<'_, T> {
    items.chunks(MIN_BATCH_SIZE.max(items.len().div_ceil(MAX_BATCH_COUNT)))
}
