//! Measures the distance to each region, so that an endpoint attaches to nearby relays.

use std::{collections::BTreeMap, time::Duration};

use futures_util::{StreamExt, stream::FuturesUnordered};
use rand::seq::SliceRandom;
use weir_directory::{Directory, Name};
use weir_transport::Dialer;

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
    let measure_region = |(region, relays): (&Name, Vec<&[String]>)| {
        let (region, addresses) = (region.clone(), relays[..relays.len().min(RELAYS_PER_REGION)].concat());
        async move {
            Some((region, tokio::time::timeout(MEASUREMENT_TIMEOUT, dialer.measure_rtt(&addresses)).await.ok()?.ok()?))
        }
    };
    let mut measurements: FuturesUnordered<_> = regions.into_iter().map(measure_region).collect();
    let mut rtts = BTreeMap::new();
    while let Some(measurement) = measurements.next().await {
        rtts.extend(measurement);
        report(rtts.clone());
    }
}
