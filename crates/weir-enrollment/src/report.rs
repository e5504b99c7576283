//! Sends a relay's or connector's report.

use weir_directory::{Directory, Identity};
use weir_transport::Dialer;

use crate::{
    Client, Error,
    api::{REPORT_INTERVAL, REPORT_PATH, ReportRequest},
};

/// Any one replica takes it, because they share the database.
pub async fn send_report(
    dialer: &Dialer,
    identity: &Identity,
    directory: Option<&Directory>,
    request: &ReportRequest,
) -> Result<(), Error> {
    Client::for_node(dialer, identity, directory).send_request(REPORT_PATH, request, REPORT_INTERVAL).await
}
