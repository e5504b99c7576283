//! The seeded choices of one shard: which client uses which service, when, and for what.

use std::sync::Arc;
use std::time::Duration;

use rand::RngExt;
use rand::rngs::StdRng;
use rand_distr::Exp1;
use tokio::time::{Instant, sleep_until};
use weir_endpoint::Client;

use super::Shard;
use super::stream::{StreamPlan, run_stream};
use crate::Direction;
use crate::generator::traffic::{
    FRAMES_PER_SECOND, draw_rank, draw_reply_size, draw_transfer_size, get_mean_reply_size, get_mean_transfer_size,
};
use crate::protocol::{Header, UNLIMITED};
use crate::report::StreamClass;

const KEYSTROKE_SIZE: u64 = 64;
const REQUEST_SIZE: u64 = 512;
const VIDEO_BYTES_PER_SECOND: u64 = 250_000;
/// The time over which the videos, bulk streams and stalled streams start.
const LOAD_RAMP: Duration = Duration::from_secs(5);

struct Technician {
    client: Client,
    site_indices: Vec<usize>,
    /// Streams rotate through the client's sites and circuits.
    stream_count: usize,
}

pub(super) struct Planner {
    shard: Arc<Shard>,
    random: StdRng,
    technicians: Vec<Technician>,
}

impl Planner {
    pub fn new(shard: Arc<Shard>, random: StdRng) -> Self {
        Self { shard, random, technicians: Vec::new() }
    }

    pub fn add_client(&mut self, client: Client) {
        let options = &self.shard.options;
        // Sorting by exponential variates over weights samples the Zipf distribution without replacement.
        let draw_key =
            |index: usize| (self.random.sample::<f64, _>(Exp1) * (index as f64 + 1.0).powf(options.skew), index);
        let mut keys: Vec<_> = (0..self.shard.topology.sites.len()).map(draw_key).collect();
        keys.sort_by(|left, right| left.0.total_cmp(&right.0));
        let site_indices = keys.iter().take(options.sites_per_client).map(|key| key.1).collect();
        self.technicians.push(Technician { client, site_indices, stream_count: 0 });
    }

    pub fn into_clients(self) -> impl Iterator<Item = Client> {
        self.technicians.into_iter().map(|technician| technician.client)
    }

    /// Starts the streams of the loaded phase. Requests and transfers are Poisson arrivals.
    pub async fn generate_load(&mut self) {
        let shard = self.shard.clone();
        let options = &shard.options;
        for index in 0..shard.count_share(options.videos) {
            self.start_stream(StreamClass::Video, Some(index % shard.client_count));
        }
        for (class, total) in [(StreamClass::Bulk, options.bulk), (StreamClass::Stalled, options.stalled)] {
            (0..shard.count_share(total)).for_each(|index| self.start_stream(class, Some(index % shard.client_count)));
        }
        let other_bytes = (options.videos as u64 * VIDEO_BYTES_PER_SECOND) as f64
            + options.request_rate * (get_mean_reply_size() + REQUEST_SIZE as f64);
        let transfer_bytes = (options.gbit_s * 1e9 / 8.0 - other_bytes).max(0.0);
        let total_rate =
            options.request_rate + transfer_bytes / get_mean_transfer_size(options.max_transfer_size.0 as f64);
        let rate = total_rate * shard.client_count as f64 / shard.topology.client_count as f64;
        let mut offset_seconds = 0.0;
        loop {
            offset_seconds += self.random.sample::<f64, _>(Exp1) / rate;
            if offset_seconds >= options.loaded.as_secs_f64() {
                return;
            }
            sleep_until(shard.get_loaded_start() + Duration::from_secs_f64(offset_seconds)).await;
            let is_request = self.random.random_bool(options.request_rate / total_rate);
            self.start_stream(if is_request { StreamClass::Request } else { StreamClass::Transfer }, None);
        }
    }

    /// Without a `client_index`, the client is drawn from a Zipf distribution.
    pub fn start_stream(&mut self, class: StreamClass, client_index: Option<usize>) {
        let Self { shard, random, technicians } = self;
        let options = &shard.options;
        let client_index = client_index.unwrap_or_else(|| draw_rank(random, technicians.len(), options.skew));
        let Technician { client, site_indices, stream_count } = &mut technicians[client_index];
        let site_index = site_indices[*stream_count % site_indices.len()];
        let isolation_key = (*stream_count / site_indices.len() % options.circuits) as u64;
        *stream_count += 1;
        let services = &shard.topology.sites[site_index].services;
        let mut plan = StreamPlan {
            class,
            client: client.clone(),
            site_index,
            service: services[draw_rank(random, services.len(), options.skew)].clone(),
            isolation_key,
            header: Header { payload_seed: random.random(), ..Header::default() },
            upload_size: 0,
            start: Instant::now(),
            end: shard.get_loaded_end() + options.ramp_down.mul_f64(random.random()),
        };
        let header = &mut plan.header;
        match class {
            StreamClass::Probe | StreamClass::Idle | StreamClass::OpenLoop => {
                (header.request_size, header.reply_size) = (KEYSTROKE_SIZE, KEYSTROKE_SIZE);
            }
            StreamClass::Request => (header.request_size, header.reply_size) = (REQUEST_SIZE, draw_reply_size(random)),
            StreamClass::Transfer => {
                let size = draw_transfer_size(random, options.max_transfer_size.0 as f64);
                (plan.upload_size, header.download_size) = if random.random() { (size, 0) } else { (0, size) };
            }
            StreamClass::Video => {
                header.frame_size = VIDEO_BYTES_PER_SECOND / u64::from(FRAMES_PER_SECOND);
                header.frame_interval = Duration::from_secs(1) / FRAMES_PER_SECOND;
            }
            StreamClass::Bulk | StreamClass::Stalled => {
                header.download_size = if options.direction == Direction::Up { 0 } else { UNLIMITED };
                plan.upload_size = if options.direction == Direction::Down { 0 } else { UNLIMITED };
            }
        }
        if matches!(class, StreamClass::Video | StreamClass::Bulk | StreamClass::Stalled) {
            plan.start += LOAD_RAMP.min(options.loaded / 4).mul_f64(random.random());
        }
        if class == StreamClass::Stalled && plan.upload_size > 0 {
            plan.header.service_stall = plan.end - plan.start;
        }
        shard.tasks.spawn(run_stream(shard.clone(), plan));
    }
}
