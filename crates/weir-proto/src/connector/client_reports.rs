//! Holds what clients report for the help desk, until the driver passes it to a controller.

use std::{collections::BTreeMap, sync::Arc};

use weir_directory::{Name, SignedCredential, diagnosis::ClientReport};

use super::{ConnectorSession, ConnectorShared};
use crate::Instant;

const MAX_ERROR_COUNT: usize = 8;

/// One identity's newest release, newest path and newest errors, each with its time of arrival.
pub struct ClientReports {
    pub signed_credential: Arc<SignedCredential>,
    pub reports: Vec<(Instant, ClientReport)>,
}

/// Its size follows the number of identities, however much any of them sends.
pub(super) type ClientReportTable = BTreeMap<Name, ClientReports>;

impl ConnectorSession {
    pub(super) fn record_client_report(&self, now: Instant, report: ClientReport) {
        let (mut table, signed_credential) = (self.shared.client_reports.lock(), self.signed_credential.clone());
        let entry = table.entry(signed_credential.credential.name.clone());
        let reports = &mut entry.or_insert_with(|| ClientReports { signed_credential, reports: Vec::new() }).reports;
        let max_count = if matches!(report, ClientReport::Error(_)) { MAX_ERROR_COUNT } else { 1 };
        let is_same_kind = |(_, it): &(_, ClientReport)| std::mem::discriminant(it) == std::mem::discriminant(&report);
        if reports.iter().filter(|it| is_same_kind(it)).count() == max_count {
            reports.iter().position(is_same_kind).into_iter().for_each(|oldest| _ = reports.remove(oldest));
        }
        reports.push((now, report));
    }
}

impl ConnectorShared {
    /// Removes and returns the reports that have arrived since the last call.
    pub fn take_client_reports(&self) -> impl Iterator<Item = ClientReports> + use<> {
        std::mem::take(&mut *self.client_reports.lock()).into_values()
    }
}
