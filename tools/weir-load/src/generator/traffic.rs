//! The seeded random choices of a run: clients, services, sizes and arrival times.

use std::net::SocketAddr;
use std::ops::Range;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use rand_distr::{Exp1, LogNormal, Pareto, Zipf};
use weir_sim::payload::hash_pair;

use crate::dial::ServiceAddress;
use crate::protocol::{Frames, Header, UNLIMITED};
use crate::report::StreamClass;
use crate::{Direction, Workload};

const MEDIAN_REPLY_SIZE: f64 = 10e3;
const REPLY_SIZE_SIGMA: f64 = 1.5;
const MAX_REPLY_SIZE: f64 = 10e6;
const MIN_TRANSFER_SIZE: f64 = 100e3;
const TRANSFER_SIZE_SHAPE: f64 = 1.2;
const INPUT_SIZE: u64 = 36;
const SCREEN_UPDATE_SIZES: Range<u64> = 5_000..50_000;
/// The first reply on each stream of a page has the smallest size, and stands for a TLS handshake.
const PAGE_OBJECT_SIZES: Range<u64> = 4_000..90_000;

/// Everything that one stream will do.
#[derive(Clone, Debug, PartialEq)]
pub(crate) struct StreamPlan {
    pub class: StreamClass,
    pub client_index: usize,
    pub service_index: usize,
    pub circuit_index: Option<usize>,
    pub header: Header,
    pub upload_size: u64,
    /// How many requests follow the first, each after the previous reply.
    pub further_request_count: u64,
    /// From the end of the loaded phase until the stream closes, unless it has completed.
    pub end_delay: Duration,
    /// For a control probe, the forwarders to cross instead of the client.
    pub forwarders: Vec<SocketAddr>,
}

pub(crate) struct Planner {
    workload: Workload,
    seed: u64,
    /// The service indices of each site, the busiest first.
    sites: Vec<Vec<usize>>,
    /// Each client's sites, and how many streams it has had. Its streams rotate through its sites and circuits.
    clients: Vec<(Vec<usize>, AtomicUsize)>,
}

impl Planner {
    /// `first_client_index` distinguishes the generators of a deployment.
    pub fn new(
        workload: &Workload,
        first_client_index: usize,
        client_count: usize,
        services: &[ServiceAddress],
    ) -> Self {
        let mut sites = vec![Vec::new(); services.iter().map(|service| service.site_index + 1).max().unwrap_or(0)];
        services.iter().enumerate().for_each(|(index, service)| sites[service.site_index].push(index));
        let seed = hash_pair(workload.seed, first_client_index as u64);
        let mut random = StdRng::seed_from_u64(seed);
        let draw_sites = |_| {
            // Sorting by exponential variates over weights samples the Zipf distribution without replacement.
            let draw_key = |index| (random.sample::<f64, _>(Exp1) * (index as f64 + 1.0).powf(workload.skew), index);
            let mut keys: Vec<_> = (0..sites.len()).map(draw_key).collect();
            keys.sort_by(|left, right| left.0.total_cmp(&right.0));
            (keys.iter().take(workload.sites_per_client).map(|key| key.1).collect(), AtomicUsize::new(0))
        };
        Self { workload: workload.clone(), seed, clients: (0..client_count).map(draw_sites).collect(), sites }
    }

    /// Each source of streams has its own random sequence, so the order of tasks cannot affect sizes or times.
    pub fn create_random(&self, class: StreamClass, source_index: usize) -> StdRng {
        StdRng::seed_from_u64(hash_pair(hash_pair(self.seed, class as u64), source_index as u64))
    }

    /// Plans `count` streams of a class that has a fixed number of them.
    pub fn plan_streams(&self, class: StreamClass, count: usize) -> Vec<StreamPlan> {
        let (workload, mut random) = (&self.workload, self.create_random(class, 0));
        let client_list = match class {
            StreamClass::Probe => workload.probe_clients.as_ref(),
            StreamClass::Bulk | StreamClass::Stalled => workload.bulk_clients.as_ref(),
            _ => None,
        };
        let plan_stream = |index: usize| {
            let even_index = workload.rotate_clients.then(|| index * self.clients.len() / count);
            let client_index = client_list.map(|list| list.0[index % list.0.len()]).or(even_index);
            self.plan_stream(&mut random, class, client_index, client_list.map(|list| index / list.0.len()))
        };
        (0..count).map(plan_stream).collect()
    }

    /// Without a `client_index` or a `service_rank`, each is drawn from a Zipf distribution.
    pub fn plan_stream(
        &self,
        random: &mut StdRng,
        class: StreamClass,
        client_index: Option<usize>,
        service_rank: Option<usize>,
    ) -> StreamPlan {
        let workload = &self.workload;
        let mut draw_rank = |count: usize| {
            random.sample(Zipf::new(count as f64, workload.skew).expect("validated count and skew")) as usize - 1
        };
        let client_index = client_index.unwrap_or_else(|| draw_rank(self.clients.len()));
        let (site_indices, stream_count) = &self.clients[client_index];
        let sequence = stream_count.fetch_add(1, Ordering::Relaxed);
        let services = &self.sites[site_indices[sequence % site_indices.len()]];
        let service_index = services[service_rank.unwrap_or_else(|| draw_rank(services.len())) % services.len()];
        let circuit_count = if class == StreamClass::EmptyCircuit { usize::MAX } else { workload.circuits };
        let circuit_index = (sequence / site_indices.len()).checked_rem(circuit_count);
        let end_delay = workload.ramp_down.mul_f64(random.random());

        let (mut header, mut upload_size) = (Header { payload_seed: random.random(), ..Header::default() }, 0);
        match class {
            StreamClass::Request => {
                let sizes = LogNormal::new(MEDIAN_REPLY_SIZE.ln(), REPLY_SIZE_SIGMA).expect("constant parameters");
                let drawn_size = random.sample(sizes).clamp(1.0, MAX_REPLY_SIZE) as u64;
                header.request_size = workload.request_size.0;
                header.reply_size = workload.reply_size.map_or(drawn_size, |size| size.0);
            }
            StreamClass::Transfer => {
                let sizes = Pareto::new(MIN_TRANSFER_SIZE, TRANSFER_SIZE_SHAPE).expect("constant parameters");
                let size = (random.sample(sizes) as u64).min(workload.max_transfer_size.0);
                (upload_size, header.download_size) = if random.random() { (size, 0) } else { (0, size) };
            }
            StreamClass::Video => header.frames = workload.get_video_frames(),
            StreamClass::SmallWriter => {
                let (size, interval) = (workload.small_write_size.0, workload.small_write_interval);
                header.frames = Some(Frames { size, interval, is_upload: workload.upload_frames, ..Frames::default() });
            }
            StreamClass::Desktop | StreamClass::Page => {
                let (request_size, sizes) = match class {
                    StreamClass::Desktop => (INPUT_SIZE, SCREEN_UPDATE_SIZES),
                    _ => (workload.request_size.0, PAGE_OBJECT_SIZES),
                };
                (header.request_size, header.reply_size) = (request_size, sizes.start);
                header.reply_size_range = sizes.end - sizes.start;
            }
            StreamClass::Bulk | StreamClass::Stalled => {
                header.download_size = if workload.direction == Direction::Up { 0 } else { UNLIMITED };
                upload_size = if workload.direction == Direction::Down { 0 } else { UNLIMITED };
                if class == StreamClass::Stalled && upload_size > 0 {
                    header.service_stall = workload.loaded + end_delay;
                }
            }
            _ => (header.request_size, header.reply_size) = (workload.probe_size.0, workload.probe_size.0),
        }
        let (further_request_count, forwarders) = Default::default();
        StreamPlan {
            class,
            client_index,
            service_index,
            circuit_index,
            header,
            upload_size,
            further_request_count,
            end_delay,
            forwarders,
        }
    }

    /// Returns the requests and transfers of the loaded phase, as Poisson arrivals at `share` of the total rates.
    pub fn plan_arrivals(&self, share: f64) -> impl Iterator<Item = (Duration, StreamPlan)> {
        let workload = &self.workload;
        // `MAX_REPLY_SIZE` lowers the mean by less than 0.1%.
        let mean_reply_size = MEDIAN_REPLY_SIZE * (REPLY_SIZE_SIGMA.powi(2) / 2.0).exp();
        let request_bytes = workload.reply_size.map_or(mean_reply_size, |size| size.0 as f64);
        let other_bytes = workload.videos as f64 * f64::from(workload.video_kbit_s) * 125.0
            + workload.request_rate * (request_bytes + workload.request_size.0 as f64);
        let (max_size, exponent) = (workload.max_transfer_size.0 as f64, TRANSFER_SIZE_SHAPE - 1.0);
        let min_size = MIN_TRANSFER_SIZE.min(max_size);
        let mean_size = min_size * (TRANSFER_SIZE_SHAPE - (min_size / max_size).powf(exponent)) / exponent;
        let transfer_rate = workload.transfer_rate + (workload.gbit_s * 1e9 / 8.0 - other_bytes).max(0.0) / mean_size;
        let total_rate = workload.request_rate + transfer_rate;
        let (mut random, mut seconds) = (self.create_random(StreamClass::Request, 0), 0.0);
        std::iter::from_fn(move || {
            seconds += random.sample::<f64, _>(Exp1) / (total_rate * share);
            let offset = Duration::try_from_secs_f64(seconds).ok().filter(|&offset| offset < workload.loaded)?;
            let is_request = random.random_bool(workload.request_rate / total_rate);
            let class = if is_request { StreamClass::Request } else { StreamClass::Transfer };
            Some((offset, self.plan_stream(&mut random, class, None, None)))
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_planner(arguments: &str) -> Planner {
        Planner::new(&Workload::parse_arguments(arguments).unwrap(), 0, 10, &[ServiceAddress::default()])
    }

    fn plan_streams(arguments: &str, class: StreamClass, count: usize) -> Vec<StreamPlan> {
        create_planner(arguments).plan_streams(class, count)
    }

    #[test]
    fn arrivals_supply_their_share_of_the_payload_rate() {
        let planner = create_planner("--gbit-s 2 --request-rate 500 --max-transfer-size 5MB --loaded 100s");
        let count_bytes = |plan: StreamPlan| plan.upload_size + plan.header.download_size + plan.header.reply_size;
        let byte_count: u64 = planner.plan_arrivals(0.5).map(|(_, plan)| count_bytes(plan)).sum();
        assert!((0.97..1.03).contains(&(byte_count as f64 * 8e-9 / 100.0)), "{byte_count}");
    }

    #[test]
    fn seed_determines_the_plans() {
        let [first, repeated, other] =
            ["--seed 5", "--seed 5", "--seed 6"].map(|seed| plan_streams(seed, StreamClass::Transfer, 20));
        assert_eq!(first, repeated);
        assert_ne!(first, other);
    }

    #[test]
    fn transfers_are_skewed_heavy_tailed_and_in_both_directions() {
        let plans = plan_streams("", StreamClass::Transfer, 5000);
        let count_plans = |predicate: fn(&StreamPlan) -> bool| plans.iter().filter(|plan| predicate(plan)).count();
        let last_client_count = count_plans(|plan| plan.client_index == 9);
        assert!(last_client_count > 0 && count_plans(|plan| plan.client_index == 0) > 7 * last_client_count);
        assert!((2300..2700).contains(&count_plans(|plan| plan.upload_size > 0)));
        assert!((5..50).contains(&count_plans(|plan| plan.upload_size + plan.header.download_size > 10_000_000)));
    }

    #[test]
    fn listed_clients_and_their_circuits_rotate() {
        let plans = plan_streams("--bulk-clients 1,4-5 --circuits 2", StreamClass::Bulk, 7);
        let routes: Vec<_> = plans.iter().map(|plan| (plan.client_index, plan.circuit_index.unwrap())).collect();
        assert_eq!(routes, [(1, 0), (4, 0), (5, 0), (1, 1), (4, 1), (5, 1), (1, 0)]);
    }
}
