//! The requests that get past relays which withhold a directory: a client's fetch and a connector's endorsement.

use std::time::Duration;

use weir_directory::{Directory, DirectoryError, Endorsement, Identity, Scope, Signed, UnixSeconds};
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
    let (client, mut held_version) = (Client::for_node(&dialer, identity, Some(current)), current.version());
    loop {
        let request = FetchRequest { held_version, condition };
        let (FetchReply { update, unix_time, check_interval }, _) =
            client.send_observed_request(FETCH_PATH, &request, FETCH_TIMEOUT, record_progress).await?;
        match update.map(|it| Directory::apply_update(Some(current), &identity.chain, Scope::Public, *it)).transpose() {
            // A restoration has lost `current`, so no delta leads from it.
            Err(DirectoryError::HashMismatch) if held_version > 0 => held_version = 0,
            directory => return Ok(Fetched { directory: directory?, unix_time, check_interval }),
        }
    }
}

pub async fn fetch_endorsement(
    dialer: &Dialer,
    identity: &Identity,
    directory: Option<&Directory>,
) -> Result<Signed<Endorsement>, Error> {
    Client::for_node(dialer, identity, directory).send_request(ENDORSE_PATH, &(), FETCH_TIMEOUT).await
}
