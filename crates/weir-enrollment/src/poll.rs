//! Long polling for the directory, by relays and connectors.

use std::time::Duration;

use weir_directory::{Directory, Identity, Scope, Update};
use weir_transport::Dialer;

use crate::{
    Client, Error,
    api::{MAX_POLL_WAIT, POLL_PATH, PollReply, PollRequest},
    client::select_first_success,
};

/// Allowed on top of the wait, for the transfer of a whole directory.
const TRANSFER_TIMEOUT: Duration = Duration::from_secs(30);

/// Waits up to `wait` for a directory newer than `current`. `None` means that a controller confirms `current` is the
/// newest. The caller verifies the update by applying it, and after an error calls again within 2 seconds, because a
/// controller that has just started waits for these calls.
///
/// All replicas are polled at once, so that a frozen one delays nothing.
pub async fn poll_directory(
    dialer: &Dialer,
    identity: &Identity,
    current: Option<&Directory>,
    wait: Duration,
) -> Result<Option<Update>, Error> {
    let client = Client::for_node(dialer, identity, current);
    let poll_address =
        |address: &String| poll_replica(Client { addresses: vec![address.clone()], ..client.clone() }, current, wait);
    select_first_success(client.addresses.iter().map(poll_address).collect()).await
}

async fn poll_replica(
    client: Client<'_>,
    current: Option<&Directory>,
    wait: Duration,
) -> Result<Option<Update>, Error> {
    let held = current.map(|directory| (directory.version(), directory.head().compute_digest()));
    let mut request = PollRequest { held, upload: None, wait: wait.min(MAX_POLL_WAIT) };
    loop {
        match (client.send_request(POLL_PATH, &request, request.wait + TRANSFER_TIMEOUT).await?, current) {
            (PollReply::Unchanged, _) => return Ok(None),
            (PollReply::Changed(update), _) => return Ok(Some(*update)),
            (PollReply::UploadRequired, Some(directory)) if request.upload.is_none() => {
                request.upload = Some(Box::new(directory.create_update(0, Scope::Full)));
            }
            (PollReply::UploadRequired, _) => {
                let (address, reason) =
                    (client.addresses.concat(), "it asked for an upload that it cannot need".into());
                return Err(Error::RequestFailed { address, reason });
            }
        }
    }
}
