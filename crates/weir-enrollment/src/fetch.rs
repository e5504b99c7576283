//! Fetches a client's directory from a controller, past any relays that withhold it.

use std::time::Duration;

use weir_directory::{Directory, Identity, Scope};
use weir_transport::Dialer;

use crate::{
    Client, Error,
    api::{FETCH_PATH, FetchReply, FetchRequest},
};

/// How long relays can withhold a revocation from a client that is in use and reaches a controller.
const MAX_FETCH_INTERVAL: Duration = Duration::from_secs(300);
const FETCH_TIMEOUT: Duration = Duration::from_secs(30);
const MAX_FIRST_FETCH_SIZE: u32 = 8 << 10;

/// Leaves a large update to the entry relays at first. They pace it behind the streams, and a second copy from a
/// controller would fill a slow link.
#[derive(Default)]
pub struct DirectoryFetcher {
    /// The last reply was [`FetchReply::TooLarge`].
    has_deferred: bool,
}

impl DirectoryFetcher {
    /// Returns the time until the next fetch. It is random, so that clients that start together drift apart.
    pub fn draw_interval() -> Duration {
        MAX_FETCH_INTERVAL.mul_f64(rand::random_range(0.8..1.0))
    }

    /// Returns the controller's verified directory, or `None` if it is not newer than `current`. A large update is
    /// returned only by the next call.
    pub async fn fetch_directory(
        &mut self,
        dialer: &Dialer,
        identity: &Identity,
        current: &Directory,
    ) -> Result<Option<Directory>, Error> {
        // The route and the distance to a controller say nothing about those to the relays.
        let (dialer, held_version) = (dialer.fork_history(), current.version());
        let max_size = (!self.has_deferred).then_some(MAX_FIRST_FETCH_SIZE);
        let client = Client::for_node(&dialer, identity, Some(current));
        let reply = client.send_request(FETCH_PATH, &FetchRequest { held_version, max_size }, FETCH_TIMEOUT).await?;
        self.has_deferred = matches!(reply, FetchReply::TooLarge);
        match reply {
            FetchReply::Unchanged | FetchReply::TooLarge => Ok(None),
            FetchReply::Changed(update) => {
                Ok(Some(Directory::apply_update(Some(current), &identity.chain, Scope::Public, *update)?))
            }
        }
    }
}
