//! The seeded random choices of a run: clients, services, sizes and arrival times.

use std::sync::Arc;
use std::time::Duration;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use rand_distr::{Exp1, LogNormal, Pareto, Zipf};

use crate::payload::hash_pair;
use crate::protocol::{Header, UNLIMITED};
use crate::report::StreamClass;
use crate::{ClientList, Direction, Workload};

const MEDIAN_REPLY_SIZE: f64 = 10e3;
const REPLY_SIZE_SIGMA: f64 = 1.5;
const MAX_REPLY_SIZE: f64 = 10e6;
const MIN_TRANSFER_SIZE: f64 = 100e3;
const TRANSFER_SIZE_SHAPE: f64 = 1.2;
const MAX_TRANSFER_SIZE: f64 = 4e9;
pub(crate) const FRAMES_PER_SECOND: u32 = 25;

/// Draws an index below `count` from a Zipf distribution.
pub(crate) fn draw_rank(random: &mut StdRng, count: usize, skew: f64) -> usize {
    random.sample(Zipf::new(count as f64, skew).expect("validated count and skew")) as usize - 1
}

pub(crate) fn draw_reply_size(random: &mut StdRng) -> u64 {
    let sizes = LogNormal::new(MEDIAN_REPLY_SIZE.ln(), REPLY_SIZE_SIGMA).expect("constant parameters");
    random.sample(sizes).clamp(1.0, MAX_REPLY_SIZE) as u64
}

/// Ignores `MAX_REPLY_SIZE`, which lowers the mean by less than 0.1%.
pub(crate) fn get_mean_reply_size() -> f64 {
    MEDIAN_REPLY_SIZE * (REPLY_SIZE_SIGMA.powi(2) / 2.0).exp()
}

pub(crate) fn draw_transfer_size(random: &mut StdRng, max_size: f64) -> u64 {
    let sizes = Pareto::new(MIN_TRANSFER_SIZE, TRANSFER_SIZE_SHAPE).expect("constant parameters");
    random.sample(sizes).min(max_size) as u64
}

pub(crate) fn get_mean_transfer_size(max_size: f64) -> f64 {
    let (min_size, exponent) = (MIN_TRANSFER_SIZE.min(max_size), TRANSFER_SIZE_SHAPE - 1.0);
    min_size * (TRANSFER_SIZE_SHAPE - (min_size / max_size).powf(exponent)) / exponent
}

/// Everything that one stream will do.
#[derive(Clone, Debug, PartialEq)]
pub(super) struct StreamPlan {
    pub class: StreamClass,
    pub client_index: usize,
    pub service_index: usize,
    pub circuit_index: Option<usize>,
    pub header: Header,
    pub upload_size: u64,
    /// Whether the generator waits for the end of the loaded phase before it reads.
    pub is_stalled: bool,
}

/// Plans the streams of one class. Each planner has its own random sequence, so task order cannot affect a plan.
pub(super) struct Planner {
    workload: Arc<Workload>,
    class: StreamClass,
    client_count: usize,
    service_count: usize,
    planner_index: usize,
    planned_count: usize,
    random: StdRng,
}

impl Planner {
    /// `planner_index` distinguishes the planners of one class.
    pub fn new(workload: Arc<Workload>, class: StreamClass, planner_index: usize, counts: (usize, usize)) -> Self {
        let random = StdRng::seed_from_u64(hash_pair(hash_pair(workload.seed, class as u64), planner_index as u64));
        Self {
            workload,
            class,
            client_count: counts.0,
            service_count: counts.1,
            planner_index,
            planned_count: 0,
            random,
        }
    }

    pub fn plan_stream(&mut self) -> StreamPlan {
        let (workload, random) = (&*self.workload, &mut self.random);
        let client_list = match self.class {
            StreamClass::Probe => workload.probe_clients.as_ref(),
            StreamClass::Bulk | StreamClass::Stalled => workload.bulk_clients.as_ref(),
            _ => None,
        };
        let index = self.planned_count;
        self.planned_count += 1;
        let (client_index, service_index, sequence) = match client_list {
            Some(ClientList(list)) => {
                (list[index % list.len()], index / list.len() % self.service_count, index / list.len())
            }
            None => {
                let client_index = draw_rank(random, self.client_count, workload.skew);
                (client_index, draw_rank(random, self.service_count, workload.skew), index)
            }
        };

        let mut header = Header { payload_seed: random.random(), ..Header::default() };
        let (mut upload_size, mut is_stalled) = (0, false);
        match self.class {
            StreamClass::Probe | StreamClass::Idle | StreamClass::OpenLoop => {
                (header.request_size, header.reply_size) = (workload.probe_size.0, workload.probe_size.0);
            }
            StreamClass::Request => {
                let drawn_size = draw_reply_size(random);
                header.request_size = workload.request_size.0;
                header.reply_size = workload.reply_size.map_or(drawn_size, |size| size.0);
            }
            StreamClass::Transfer => {
                let size = draw_transfer_size(random, MAX_TRANSFER_SIZE);
                (upload_size, header.download_size) = if random.random() { (size, 0) } else { (0, size) };
            }
            StreamClass::Video => {
                header.frame_size = u64::from(workload.video_kbit_s) * 1000 / 8 / u64::from(FRAMES_PER_SECOND);
                header.frame_interval = Duration::from_secs(1) / FRAMES_PER_SECOND;
            }
            StreamClass::Bulk | StreamClass::Stalled => {
                if workload.direction != Direction::Up {
                    header.download_size = UNLIMITED;
                    is_stalled = self.class == StreamClass::Stalled;
                }
                if workload.direction != Direction::Down {
                    upload_size = UNLIMITED;
                    if self.class == StreamClass::Stalled {
                        header.service_stall = workload.loaded;
                    }
                }
            }
        }
        // The loops rotate through the circuits together, so with enough circuits every open builds one.
        let is_open_loop = self.class == StreamClass::OpenLoop;
        let sequence = if is_open_loop { sequence * workload.open_loops + self.planner_index } else { sequence };
        let circuit_index = sequence.checked_rem(workload.circuits);
        StreamPlan { class: self.class, client_index, service_index, circuit_index, header, upload_size, is_stalled }
    }

    /// Draws an index below `count`, uniformly.
    pub fn draw_index(&mut self, count: usize) -> usize {
        self.random.random_range(0..count)
    }

    /// Advances `offset` to the next arrival of a Poisson process. Returns false if that is not before `duration`.
    pub fn advance_arrival(&mut self, offset: &mut Duration, rate: f64, duration: Duration) -> bool {
        let gap = Duration::try_from_secs_f64(self.random.sample::<f64, _>(Exp1) / rate).unwrap_or(Duration::MAX);
        *offset = offset.saturating_add(gap);
        *offset < duration
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn plan_streams(arguments: &str, class: StreamClass, count: usize) -> Vec<StreamPlan> {
        let mut planner = Planner::new(Arc::new(Workload::parse_arguments(arguments).unwrap()), class, 0, (10, 1));
        (0..count).map(|_| planner.plan_stream()).collect()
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
