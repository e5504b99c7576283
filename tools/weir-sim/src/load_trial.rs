//! Measures keystrokes, short replies and goodput while transfers saturate a bottleneck.

use std::time::Duration;

use hdrhistogram::Histogram;
use weir_link::{DrawnLink, LinkConfig};

use crate::{AccessLink, Expectation, Failure, HostId, LinkLocation, Simulation, StreamPlan, TcpAlgorithm, Topology};

/// Not a multiple of any period of the protocol.
const KEYSTROKE_INTERVAL: Duration = Duration::from_micros(49_700);
const WARM_UP: Duration = Duration::from_secs(8);
/// For the last echoes and replies.
const COOL_DOWN: Duration = Duration::from_secs(5);
const REPLY_SIZE: u64 = 30_000;
/// Replies come once a second, or as often as keeps them within this part of the downlink.
const MAX_REPLY_SHARE: f64 = 0.05;
const UNLIMITED_SIZE: u64 = 1 << 50;

/// Whose ports get the trial's links.
#[derive(Debug, Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub enum Bottleneck {
    Clients,
    Relays,
    Connector,
}

#[derive(Debug, Clone, clap::Args)]
pub struct LoadTrial {
    /// The link towards each host, such as "rate=5 delay=40 queue=500"
    #[arg(long)]
    pub downlink: LinkConfig,
    /// The link from each host; by default like the downlink
    #[arg(long)]
    pub uplink: Option<LinkConfig>,
    #[arg(long, default_value = "clients")]
    pub bottleneck: Bottleneck,
    /// For each client that has transfers
    #[arg(long, default_value_t = 0)]
    pub download_count: usize,
    #[arg(long, default_value_t = 0)]
    pub upload_count: usize,
    /// Further clients that have the transfers; with 0, the client that types has them
    #[arg(long, default_value_t = 0)]
    pub bulk_client_count: usize,
    /// Their transfers start evenly over this many seconds
    #[arg(long, default_value_t = 0)]
    pub ramp: u64,
    /// CUBIC downloads of other programs on the first host's port
    #[arg(long, default_value_t = 0)]
    pub competitor_count: usize,
    /// How many seconds before the transfers they start
    #[arg(long, default_value_t = 0)]
    pub competitor_lead: u64,
    /// The load that relays and connectors report
    #[arg(long, default_value_t = 0)]
    pub cpu_percent: u8,
    /// Kernels neither report their windows nor offer BBR, as on Windows and macOS
    #[arg(long)]
    pub opaque_kernels: bool,
    #[arg(long, default_value_t = 60)]
    pub seconds: u64,
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
}

/// Times are round trips.
#[derive(Debug, Clone, Copy, Default)]
pub struct LoadResult {
    pub unloaded_median: Duration,
    pub loaded_median: Duration,
    pub loaded_p99: Duration,
    pub reply_median: Duration,
    pub longest_reply: Duration,
    /// Payload over the capacity of one host's port, in the direction that carries more.
    pub goodput_share: f64,
    /// The same for all IP bytes.
    pub utilization: f64,
    /// The same for the mean competitor.
    pub competitor_share: f64,
    /// The goodput of the slowest tenth of the clients that have transfers, over the mean.
    pub fairness: f64,
    /// Of the packets that have reached the first host's port, in both directions.
    pub drop_rate: f64,
}

impl LoadResult {
    pub fn get_added_p99(&self) -> Duration {
        self.loaded_p99.saturating_sub(self.unloaded_median)
    }
}

impl LoadTrial {
    /// Two transfers by the client that types.
    pub fn new(link: DrawnLink, seed: u64) -> Self {
        Self {
            cpu_percent: 0,
            downlink: link.downlink,
            uplink: Some(link.uplink),
            bottleneck: Bottleneck::Clients,
            download_count: if link.is_upload { 0 } else { 2 },
            upload_count: if link.is_upload { 2 } else { 0 },
            bulk_client_count: 0,
            ramp: 0,
            competitor_count: 0,
            competitor_lead: 0,
            opaque_kernels: false,
            seconds: 60,
            seed,
        }
    }

    pub fn run(&self) -> Result<LoadResult, Failure> {
        let mut topology = Topology::default();
        topology.intra_region_rtt = Duration::from_micros(200);
        topology.has_linux_kernels &= !self.opaque_kernels;
        let relays: Vec<_> = (0..3).map(|_| topology.add_relay(0)).collect();
        let connector = topology.add_connector(0, 0);
        let clients: Vec<_> =
            (0..=self.bulk_client_count).map(|_| topology.add_client(0, AccessLink::DATA_CENTER)).collect();
        let bulk_clients = &clients[self.bulk_client_count.min(1)..];
        let (hosts, far_host) = match self.bottleneck {
            Bottleneck::Clients => (clients.clone(), connector),
            Bottleneck::Relays => (relays, connector),
            Bottleneck::Connector => (vec![connector], clients[0]),
        };
        let mut simulation = Simulation::new(topology, self.seed);
        simulation.server_cpu_percent = self.cpu_percent;
        (simulation.expectation, simulation.steps_per_conservation_check) = (Expectation::Safety, 10_000);
        for &host in &hosts {
            simulation.set_link_config(LinkLocation::Downlink(host), self.downlink);
            simulation.set_link_config(LinkLocation::Uplink(host), self.uplink.unwrap_or(self.downlink));
        }
        simulation.run_for(WARM_UP)?;
        let unloaded = simulation.add_stream(plan_keystrokes(clients[0], WARM_UP / 2));
        bulk_clients.iter().for_each(|&host| _ = simulation.add_stream(plan_keystrokes(host, KEYSTROKE_INTERVAL)));
        simulation.run_for(WARM_UP)?;
        let competitors: Vec<_> = (0..self.competitor_count)
            .map(|_| simulation.start_tcp_flow(far_host, hosts[0], TcpAlgorithm::Cubic))
            .collect();
        simulation.run_for(Duration::from_secs(self.competitor_lead))?;

        let duration = Duration::from_secs(self.seconds);
        let locations = [LinkLocation::Downlink(hosts[0]), LinkLocation::Uplink(hosts[0])];
        let [down_capacity, up_capacity] = locations.map(|it| simulation.compute_link_capacity(it, duration));
        let count_competitor_bytes =
            |it: &Simulation| competitors.iter().map(|&socket| it.count_delivered_bytes(socket)).sum::<u64>();
        let [earlier_down, earlier_up] = locations.map(|location| simulation.get_link_statistics(location));
        let earlier_competitor_bytes = count_competitor_bytes(&simulation);
        let loaded = simulation.add_stream(plan_keystrokes(clients[0], duration));
        let reply_interval = (REPLY_SIZE as f64 * self.seconds as f64 / (MAX_REPLY_SHARE * down_capacity)).max(1.0);
        let replies: Vec<_> = (1..(self.seconds as f64 / reply_interval) as u32)
            .map(|index| Duration::from_secs_f64(reply_interval) * index)
            .map(|start_delay| StreamPlan { start_delay, ..StreamPlan::download(clients[0], 0, REPLY_SIZE) })
            .map(|plan| simulation.add_stream(StreamPlan { is_optimistic: true, ..plan }))
            .collect();
        let mut start_transfers = |(index, &host): (usize, &HostId)| -> Vec<_> {
            let start_delay = Duration::from_secs(self.ramp).mul_f64(index as f64 / bulk_clients.len() as f64);
            let downloads = std::iter::repeat_n(StreamPlan::download(host, 0, UNLIMITED_SIZE), self.download_count);
            let uploads = std::iter::repeat_n(StreamPlan::upload(host, 0, UNLIMITED_SIZE), self.upload_count);
            downloads.chain(uploads).map(|plan| simulation.add_stream(StreamPlan { start_delay, ..plan })).collect()
        };
        let transfers: Vec<_> = bulk_clients.iter().enumerate().map(&mut start_transfers).collect();
        simulation.run_for(duration)?;

        let count_bytes = |handles: &[_]| handles.iter().map(|&it| simulation.get_stream(it).count_read_bytes()).sum();
        let mut byte_counts: Vec<u64> = transfers.iter().map(|handles| count_bytes(handles)).collect();
        byte_counts.sort();
        let (total, slow_count) = (byte_counts.iter().sum::<u64>() as f64, byte_counts.len().div_ceil(10));
        let slow_mean = byte_counts[..slow_count].iter().sum::<u64>() as f64 / slow_count as f64;
        let is_download = self.download_count >= self.upload_count;
        let goodput = total + if is_download { count_bytes(&replies) as f64 } else { 0.0 };
        let capacity =
            if is_download == (self.bottleneck != Bottleneck::Connector) { down_capacity } else { up_capacity };
        let competitor_bytes = (count_competitor_bytes(&simulation) - earlier_competitor_bytes) as f64;
        let [down, up] = locations.map(|location| simulation.get_link_statistics(location));
        simulation.run_for(COOL_DOWN)?;

        let mut reply_times: Vec<_> = (replies.iter().filter_map(|&it| simulation.get_stream(it).client.as_ref()))
            .map(|end| end.finished_reading_at.unwrap_or(simulation.now()) - end.created_at)
            .collect();
        reply_times.sort();
        let mut latencies = simulation.get_stream(loaded).latency_micros.clone();
        let missing_count = count_keystrokes(duration) - latencies.len();
        for index in 0..missing_count as u32 {
            latencies.record((COOL_DOWN + KEYSTROKE_INTERVAL * index).as_micros() as u64).expect("it resizes itself");
        }
        let get_quantile = |it: &Histogram<u64>, quantile| Duration::from_micros(it.value_at_quantile(quantile));
        Ok(LoadResult {
            unloaded_median: get_quantile(&simulation.get_stream(unloaded).latency_micros, 0.5),
            loaded_median: get_quantile(&latencies, 0.5),
            loaded_p99: get_quantile(&latencies, 0.99),
            reply_median: reply_times.get(reply_times.len() / 2).copied().unwrap_or_default(),
            longest_reply: reply_times.last().copied().unwrap_or_default(),
            goodput_share: goodput / capacity,
            utilization: ((down.byte_count - earlier_down.byte_count) as f64 / down_capacity)
                .max((up.byte_count - earlier_up.byte_count) as f64 / up_capacity),
            competitor_share: competitor_bytes / self.competitor_count.max(1) as f64 / down_capacity,
            fairness: slow_mean * byte_counts.len() as f64 / total.max(1.0),
            drop_rate: (down.drop_count + up.drop_count) as f64 / (down.packet_count + up.packet_count) as f64,
        })
    }
}

fn count_keystrokes(duration: Duration) -> u64 {
    duration.div_duration_f64(KEYSTROKE_INTERVAL) as u64
}

fn plan_keystrokes(host: HostId, duration: Duration) -> StreamPlan {
    StreamPlan::keystrokes(host, 0, KEYSTROKE_INTERVAL, count_keystrokes(duration))
}
