//! Measures the distance to each region, so that an endpoint attaches to nearby relays.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use futures_util::{StreamExt, stream::FuturesUnordered};
use rand::seq::SliceRandom;
use tokio::sync::watch;
use weir_directory::{Directory, Name};
use weir_transport::Dialer;

/// A round is repeated while a region is missing, since the nearest one may only have been starting.
const ROUND_DELAYS: [Duration; 4] =
    [Duration::ZERO, Duration::from_secs(2), Duration::from_secs(8), Duration::from_secs(32)];
/// After the rounds, the interval at which a missing region is tried doubles between these limits.
const MIN_RETRY_INTERVAL: Duration = Duration::from_secs(4);
const MAX_RETRY_INTERVAL: Duration = Duration::from_secs(60);
const MEASUREMENT_TIMEOUT: Duration = Duration::from_secs(3);
/// The relays tried per region. Later ones are tried only when the first is slow or down.
const RELAYS_PER_REGION: usize = 2;

/// Like [`measure_regions`], and then adds each region of the current `directory` that has no result. Never returns.
pub(crate) async fn track_regions(
    dialer: Dialer,
    directory: watch::Receiver<Option<Arc<Directory>>>,
    report: impl Fn(BTreeMap<Name, Duration>),
) {
    let get_directory = || directory.borrow().clone().expect("a client starts with a directory");
    let (mut rtts, mut interval) = (measure_regions(&dialer, &get_directory(), &report).await, MIN_RETRY_INTERVAL);
    loop {
        tokio::time::sleep(interval).await;
        interval = MAX_RETRY_INTERVAL.min(2 * interval);
        let mut regions = select_addresses(&get_directory());
        regions.retain(|region, _| !rtts.contains_key(region));
        let mut measurements = start_measurements(&dialer, &regions);
        while let Some(measurement) = measurements.next().await {
            if let Some((region, rtt)) = measurement {
                rtts.insert(region, rtt);
                report(rtts.clone());
            }
        }
    }
}

/// Calls `report` with all results so far after each new one, so the nearest region is known first. Returns the results
/// of the last round.
pub(crate) async fn measure_regions(
    dialer: &Dialer,
    directory: &Directory,
    report: impl Fn(BTreeMap<Name, Duration>),
) -> BTreeMap<Name, Duration> {
    let (regions, mut rtts) = (select_addresses(directory), BTreeMap::new());
    for (round_index, delay) in ROUND_DELAYS.into_iter().enumerate() {
        tokio::time::sleep(delay).await;
        let mut measurements = start_measurements(dialer, &regions);
        rtts.clear();
        while let Some(measurement) = measurements.next().await {
            rtts.extend(measurement);
            if round_index == 0 || measurements.is_empty() {
                report(rtts.clone());
            }
        }
        if rtts.len() == regions.len() {
            break;
        }
    }
    rtts
}

/// Returns the addresses of random relays of each region, or none if there is no choice of region.
fn select_addresses(directory: &Directory) -> BTreeMap<Name, Vec<String>> {
    let mut relays: Vec<_> = directory.enrolled_relays().map(|(_, relay)| relay).collect();
    relays.shuffle(&mut rand::rng());
    let mut regions: BTreeMap<&Name, Vec<&[String]>> = BTreeMap::new();
    for relay in relays {
        regions.entry(&relay.region).or_default().push(&relay.addresses);
    }
    if regions.len() < 2 {
        return BTreeMap::new();
    }
    let join_addresses = |relays: Vec<&[String]>| relays[..relays.len().min(RELAYS_PER_REGION)].concat();
    regions.into_iter().map(|(region, relays)| (region.clone(), join_addresses(relays))).collect()
}

fn start_measurements(
    dialer: &Dialer,
    regions: &BTreeMap<Name, Vec<String>>,
) -> FuturesUnordered<impl Future<Output = Option<(Name, Duration)>>> {
    regions
        .iter()
        .map(|(region, addresses)| async move { Some((region.clone(), measure_region(dialer, addresses).await?)) })
        .collect()
}

/// Takes the lower of two samples, because the first packet to a host can wait for address resolution or a radio.
async fn measure_region(dialer: &Dialer, addresses: &[String]) -> Option<Duration> {
    let take_sample =
        async || tokio::time::timeout(MEASUREMENT_TIMEOUT, dialer.measure_rtt(addresses)).await.ok()?.ok();
    let first = take_sample().await?;
    Some(take_sample().await.map_or(first, |second| second.min(first)))
}
