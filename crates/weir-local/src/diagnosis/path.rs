//! The checks that use connections of their own.

use std::time::Duration;

use futures_util::{StreamExt, stream::FuturesUnordered};
use weir_directory::SigningKey;
use weir_endpoint::{Client, ClientStatus};
use weir_transport::{DialError, LinkTls, PathCheck, Route};

/// In each direction. Firewalls that classify flows have usually decided by then.
const PROBE_SIZE: usize = 32 << 10;
/// The head start of each entry relay over the next, which replaces one that is overloaded or has just failed.
const RELAY_STAGGER: Duration = Duration::from_secs(5);
const MAX_PORTAL_RELAY_COUNT: usize = 3;

/// Returns the route on which an entry relay has just echoed full-size packets, or small ones if only those pass.
pub async fn check_entry_path(client: &Client, status: &ClientStatus) -> Result<Route, DialError> {
    let directory = client.get_directory();
    let links = status.snapshot.links.iter().filter(|link| !link.is_silent);
    let relays = links.filter_map(|link| directory.contents().relays.get(link.relay.as_str()));
    // A relay echoes a probe before it asks for a credential.
    let tls = LinkTls::new(&SigningKey::generate(&mut rand::rng()));
    let checks = relays.filter_map(|relay| {
        let (addresses, key) = (relay.addresses.clone(), relay.keys?.signing);
        Some(PathCheck { tls: tls.clone(), addresses, key, probe_size: PROBE_SIZE })
    });
    let run_check = async |(index, check): (u32, PathCheck)| {
        tokio::time::sleep(index * RELAY_STAGGER).await;
        client.dialer().check_path(&check).await
    };
    let mut results: FuturesUnordered<_> = (0..2).zip(checks).map(run_check).collect();
    let mut error = DialError::NoAddresses;
    while let Some(result) = results.next().await {
        match result {
            Ok(route) => return Ok(route),
            Err(next_error) => error = error.select_by_rank(next_error),
        }
    }
    Err(error)
}

pub async fn detect_portal(client: &Client) -> bool {
    let directory = client.get_directory();
    let addresses = directory.enrolled_relays().filter_map(|(_, relay)| relay.addresses.first().cloned());
    let addresses: Vec<_> = addresses.take(MAX_PORTAL_RELAY_COUNT).collect();
    client.dialer().detect_portal(&addresses).await
}
