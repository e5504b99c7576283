//! Measures the distance to each region, so that an endpoint attaches to nearby relays.

use std::{collections::BTreeMap, time::Duration};

use futures_util::{StreamExt, stream::FuturesUnordered};
use rand::seq::SliceRandom;
use weir_directory::{Directory, Name};
use weir_transport::Dialer;

/// A round is repeated while a region is missing, since the nearest one may only have been starting.
const ROUND_DELAYS: [Duration; 4] =
    [Duration::ZERO, Duration::from_secs(2), Duration::from_secs(8), Duration::from_secs(32)];
const MEASUREMENT_TIMEOUT: Duration = Duration::from_secs(3);
/// The relays tried per region. Later ones are tried only when the first is slow or down.
const RELAYS_PER_REGION: usize = 2;

/// Calls `report` with all results so far after each new one, so the nearest region is known first.
pub(crate) async fn measure_regions(dialer: &Dialer, directory: &Directory, report: impl Fn(BTreeMap<Name, Duration>)) {
    let mut relays: Vec<_> = directory.enrolled_relays().map(|(_, relay)| relay).collect();
    relays.shuffle(&mut rand::rng());
    let mut regions: BTreeMap<&Name, Vec<&[String]>> = BTreeMap::new();
    for relay in relays {
        regions.entry(&relay.region).or_default().push(&relay.addresses);
    }
    if regions.len() < 2 {
        return;
    }
    for (round_index, delay) in ROUND_DELAYS.into_iter().enumerate() {
        tokio::time::sleep(delay).await;
        let measure = async |(&region, relays): (&&Name, &Vec<&[String]>)| {
            let addresses = relays[..relays.len().min(RELAYS_PER_REGION)].concat();
            Some((region.clone(), measure_region(dialer, &addresses).await?))
        };
        let mut measurements: FuturesUnordered<_> = regions.iter().map(measure).collect();
        let mut rtts = BTreeMap::new();
        while let Some(measurement) = measurements.next().await {
            rtts.extend(measurement);
            if round_index == 0 || measurements.is_empty() {
                report(rtts.clone());
            }
        }
        if rtts.len() == regions.len() {
            return;
        }
    }
}

/// Takes the lower of two samples, because the first packet to a host can wait for address resolution or a radio.
async fn measure_region(dialer: &Dialer, addresses: &[String]) -> Option<Duration> {
    let take_sample =
        async || tokio::time::timeout(MEASUREMENT_TIMEOUT, dialer.measure_rtt(addresses)).await.ok()?.ok();
    let first = take_sample().await?;
    Some(take_sample().await.map_or(first, |second| second.min(first)))
}
