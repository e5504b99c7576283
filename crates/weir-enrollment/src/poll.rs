//! Long polling for the directory, by relays and connectors.

use std::{
    sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
    time::Duration,
};

use futures_util::{StreamExt, stream::FuturesUnordered};
use tokio::{sync::Notify, time::Instant};

use weir_directory::{Directory, Identity, Scope, Update};
use weir_transport::Dialer;

use crate::{
    Client, Error, LogCopy,
    api::{MAX_POLL_WAIT, PollReply, PollRequest, Upload},
    client::select_error,
    create_transfer,
};

/// Allowed on top of the wait, for the transfer of a whole directory.
const TRANSFER_TIMEOUT: Duration = Duration::from_secs(30);
const REPLICA_RETRY_DELAY: Duration = Duration::from_secs(1);
/// How much longer than its wait a poll may be silent before another one starts beside it.
const SILENCE_MARGIN: Duration = Duration::from_millis(500);
/// Keeps a slow controller from getting more polls than a healthy one.
const MIN_SILENCE: Duration = Duration::from_secs(2);

/// Waits up to `wait` for a directory newer than `current`. `None` means that a controller confirms `current` is the
/// newest. The caller verifies the update by applying it, and after an error calls again within 2 seconds, because a
/// controller that has just started waits for these calls. A relay passes its `log`, which the call keeps current.
///
/// All replicas are polled at once, so that a frozen one delays nothing. One that fails is polled again for as long as
/// another holds its poll, because that other may freeze after the first has come back.
pub async fn poll_directory(
    dialer: &Dialer,
    identity: &Identity,
    current: Option<&Directory>,
    log: Option<&LogCopy>,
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
        (index, poll_with_hedges(&replica, current, log, wait).await)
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

/// What the polls of one address tell each other.
#[derive(Default)]
struct Activity {
    progress: Notify,
    /// The kernel's buffers hide the progress of an upload.
    is_uploading: AtomicBool,
}

/// A connection can die without a reset: a firewall forgets it, or a load balancer leaves it at a frozen replica. So a
/// silent poll gets another on a new connection. It goes on too, because the controller may only be slow.
async fn poll_with_hedges(
    client: &Client<'_>,
    current: Option<&Directory>,
    log: Option<&LogCopy>,
    wait: Duration,
) -> Result<Option<Update>, Error> {
    let activity = Activity::default();
    let (mut first_poll, mut hedges) =
        (Box::pin(poll_replica(client, current, log, wait, &activity)), FuturesUnordered::new());
    loop {
        tokio::select! {
            result = &mut first_poll => return result,
            Some(result) = hedges.next() => if matches!(result, Ok(_) | Err(Error::Refused(_))) {
                return result;
            },
            () = activity.progress.notified() => {}
            () = tokio::time::sleep((wait + SILENCE_MARGIN).max(MIN_SILENCE)) => if !activity.is_uploading.load(Relaxed) {
                hedges.push(poll_replica(client, current, log, Duration::ZERO, &activity));
            },
        }
    }
}

async fn poll_replica(
    client: &Client<'_>,
    current: Option<&Directory>,
    log: Option<&LogCopy>,
    wait: Duration,
    activity: &Activity,
) -> Result<Option<Update>, Error> {
    let held = current.map(|directory| (directory.version(), directory.head().compute_digest()));
    let (deadline, mut upload) = (Instant::now() + wait.min(MAX_POLL_WAIT), None);
    let (record_progress, address) = (|| activity.progress.notify_one(), &client.addresses[0]);
    // While entries follow each other, as in a roll-out, one connection carries them until the deadline.
    let (mut connection, mut previous_position) = (None, None);
    loop {
        let held_log = if let Some(log) = log { Some(log.get_held_log().await) } else { None };
        let position = held_log.map(|held| held.position);
        // The poll of another replica may have changed the copy since its blocks were read.
        let has_changed = std::mem::replace(&mut previous_position, position) != position;
        upload.take_if(|upload| has_changed && matches!(upload, Upload::Blocks(_)));
        let wait = deadline.saturating_duration_since(Instant::now());
        let (request, timeout) = (PollRequest { held, log: held_log, upload, wait }, wait + TRANSFER_TIMEOUT);
        let (target, mut reply) = (request.format_target(), None);
        if let Some(connection) = &mut connection {
            reply = client.send_request_on(connection, &target, &request, timeout, &record_progress).await;
        }
        connection.take_if(|_| reply.is_none());
        let reply = match reply {
            Some(reply) => reply,
            None => client.send_observed_request(&target, &request, timeout, &record_progress).await?.0,
        };
        let create_error = |reason: String| Error::RequestFailed { address: address.clone(), reason };
        let describe_log_error = |error| create_error(format!("cannot access the copy of the log: {error}"));
        let (update, transfer, next_upload) = match (reply, current, log.zip(held_log)) {
            (PollReply::Changes { update, blocks }, ..) => {
                let transfer = held_log.and_then(|held| create_transfer(held, update.is_some(), blocks));
                (update, transfer, None)
            }
            (PollReply::ReplaceLog { update, transfer }, ..) => (update, Some(transfer), None),
            (PollReply::DirectoryRequired, Some(directory), _)
                if !matches!(request.upload, Some(Upload::Directory(_))) =>
            {
                (None, None, Some(Upload::Directory(Box::new(directory.create_update(0, Scope::Full)))))
            }
            (PollReply::BlocksRequired { sequence }, _, Some((log, _))) => {
                (None, None, Some(Upload::Blocks(log.read_blocks(sequence).await.map_err(describe_log_error)?)))
            }
            (PollReply::TruncateLog { sequence }, _, Some((log, held))) => {
                log.truncate(held.position, sequence).await.map_err(describe_log_error)?;
                upload = None;
                continue;
            }
            _ => return Err(create_error("it asked for an upload that it cannot need".into())),
        };
        upload = next_upload;
        if upload.is_some() {
            activity.is_uploading.store(true, Relaxed);
            continue;
        }
        let has_blocks = transfer.as_ref().is_some_and(|transfer| !transfer.blocks.is_empty());
        if let Some(((log, position), transfer)) = log.zip(position).zip(transfer) {
            log.start_transfer(position, transfer).await;
        }
        if update.is_some() || !has_blocks || Instant::now() >= deadline {
            return Ok(update.map(|update| *update));
        }
        if connection.is_none() {
            let Some(opened) = client.open_connection().await else { return Ok(None) };
            connection = Some(opened);
        }
    }
}
