//! The requests that get past relays which withhold a directory: a client's fetch and a connector's endorsement.

use std::time::Duration;

use weir_directory::{Directory, Endorsement, Identity, Scope, Signed, UnixSeconds};
use weir_transport::Dialer;

use crate::{
    Client, Error,
    api::{ENDORSE_PATH, FETCH_PATH, FetchCondition, FetchReply, FetchRequest},
};

const FETCH_TIMEOUT: Duration = Duration::from_secs(30);

/// A [`FetchReply`] whose update has been verified and applied.
#[derive(Debug)]
pub struct Fetched {
    pub directory: Option<Directory>,
    pub unix_time: UnixSeconds,
    pub check_interval: Duration,
}

/// `record_progress` is as in [`Client::send_observed_request`].
pub async fn fetch_directory(
    dialer: &Dialer,
    identity: &Identity,
    current: &Directory,
    condition: FetchCondition,
    record_progress: &(dyn Fn() + Sync),
) -> Result<Fetched, Error> {
    // The route and the distance to a controller say nothing about those to the relays.
    let dialer = dialer.fork_history();
    let request = FetchRequest { held_version: current.version(), condition };
    let client = Client::for_node(&dialer, identity, Some(current));
    let (FetchReply { update, unix_time, check_interval }, _) =
        client.send_observed_request(FETCH_PATH, &request, FETCH_TIMEOUT, record_progress).await?;
    let apply_update = |update: Box<_>| Directory::apply_update(Some(current), &identity.chain, Scope::Public, *update);
    Ok(Fetched { directory: update.map(apply_update).transpose()?, unix_time, check_interval })
}

pub async fn fetch_endorsement(
    dialer: &Dialer,
    identity: &Identity,
    directory: Option<&Directory>,
) -> Result<Signed<Endorsement>, Error> {
    Client::for_node(dialer, identity, directory).send_request(ENDORSE_PATH, &(), FETCH_TIMEOUT).await
}
