//! Sends a relay's or connector's report.

use weir_directory::{Directory, Identity, SessionDevices, Trailing, access::AccessBatch};
use weir_transport::Dialer;

use crate::{
    Client, Error,
    api::{ACCESS_PATH, AccessQuery, REPORT_INTERVAL, REPORT_PATH, Refusal, ReportRequest, format_target},
};

/// Longer than the controller works on a batch, so that the next replica does not wait for its locks.
const ACCESS_TIMEOUT: std::time::Duration = std::time::Duration::from_secs(30);

/// Any one replica takes it, because they share the database.
pub async fn send_report(
    dialer: &Dialer,
    identity: &Identity,
    directory: Option<&Directory>,
    request: &ReportRequest,
) -> Result<(), Error> {
    let client = Client::for_node(dialer, identity, directory);
    let (devices, details) =
        (request.sessions.as_deref().and_then(SessionDevices::extract), request.state.report.details.as_ref());
    if devices.is_some() || details.is_some() {
        let message = (request, devices.unwrap_or_default(), Trailing(details));
        match client.send_request(REPORT_PATH, &message, REPORT_INTERVAL).await {
            // A controller of version 0.3.0 refuses both additions.
            Err(Error::Refused(Refusal::InvalidRequest(_))) => {}
            result => return result,
        }
    }
    client.send_request(REPORT_PATH, request, REPORT_INTERVAL).await
}

/// Returns the sequence number that follows the newest entry of the batch's process that the controller lacks.
pub async fn send_access_batch(
    dialer: &Dialer,
    identity: &Identity,
    directory: Option<&Directory>,
    batch: &AccessBatch,
) -> Result<Option<u64>, Error> {
    let (reads_gaps, repeated_after) = (Trailing(Some(())), Trailing(batch.repeated_after));
    let query = batch.coverage.map(|coverage| AccessQuery { coverage, reads_gaps, repeated_after });
    let client = Client::for_node(dialer, identity, directory);
    let Trailing(gap_end) = client.send_request(&format_target(ACCESS_PATH, query), batch, ACCESS_TIMEOUT).await?;
    Ok(gap_end)
}
