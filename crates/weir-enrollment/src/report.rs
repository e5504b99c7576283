//! Sends a relay's or connector's report.

use weir_directory::{Directory, Identity, SessionDevices, access::AccessBatch};
use weir_transport::Dialer;

use crate::{
    Client, Error,
    api::{ACCESS_PATH, REPORT_INTERVAL, REPORT_PATH, Refusal, ReportRequest, format_target},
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
    if let Some(devices) = request.sessions.as_deref().and_then(SessionDevices::extract) {
        match client.send_request(REPORT_PATH, &(request, devices), REPORT_INTERVAL).await {
            // A controller of version 0.3.0 refuses the devices.
            Err(Error::Refused(Refusal::InvalidRequest(_))) => {}
            result => return result,
        }
    }
    client.send_request(REPORT_PATH, request, REPORT_INTERVAL).await
}

pub async fn send_access_batch(
    dialer: &Dialer,
    identity: &Identity,
    directory: Option<&Directory>,
    batch: &AccessBatch,
) -> Result<(), Error> {
    Client::for_node(dialer, identity, directory)
        .send_request(&format_target(ACCESS_PATH, batch.coverage), batch, ACCESS_TIMEOUT)
        .await
}
