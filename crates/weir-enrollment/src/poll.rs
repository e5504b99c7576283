//! Long polling for the directory, by relays and connectors.

use std::{
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
    time::Duration,
};

use futures_util::{StreamExt, stream::FuturesUnordered};

use weir_directory::{Directory, Identity, Scope, Update};
use weir_transport::Dialer;

use crate::{
    Client, Error,
    api::{MAX_POLL_WAIT, POLL_PATH, PollReply, PollRequest},
    client::select_error,
};

/// Allowed on top of the wait, for the transfer of a whole directory.
const TRANSFER_TIMEOUT: Duration = Duration::from_secs(30);
const REPLICA_RETRY_DELAY: Duration = Duration::from_secs(1);

/// Waits up to `wait` for a directory newer than `current`. `None` means that a controller confirms `current` is the
/// newest. The caller verifies the update by applying it, and after an error calls again within 2 seconds, because a
/// controller that has just started waits for these calls.
///
/// All replicas are polled at once, so that a frozen one delays nothing. One that fails is polled again for as long as
/// another holds its poll, because that other may freeze after the first has come back.
pub async fn poll_directory(
    dialer: &Dialer,
    identity: &Identity,
    current: Option<&Directory>,
    wait: Duration,
) -> Result<Option<Update>, Error> {
    let client = Client::for_node(dialer, identity, current);
    // How many replicas are being polled, as opposed to waiting for a retry.
    let active_count = AtomicUsize::new(client.addresses.len());
    let poll_address = async |index: usize, is_retry: bool| {
        if is_retry {
            tokio::time::sleep(REPLICA_RETRY_DELAY).await;
            active_count.fetch_add(1, Relaxed);
        }
        let replica = Client { addresses: vec![client.addresses[index].clone()], ..client.clone() };
        (index, poll_replica(replica, current, wait).await)
    };
    let mut polls: FuturesUnordered<_> = (0..client.addresses.len()).map(|index| poll_address(index, false)).collect();
    let mut error = Error::NoController;
    while let Some((index, result)) = polls.next().await {
        match result {
            Ok(update) => return Ok(update),
            Err(next_error) => error = select_error(error, next_error),
        }
        if active_count.fetch_sub(1, Relaxed) == 1 {
            break;
        }
        polls.push(poll_address(index, true));
    }
    Err(error)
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
