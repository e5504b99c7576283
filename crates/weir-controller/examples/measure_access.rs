//! Measures the access record: `measure_access [STREAM_COUNT [POSTGRESQL_URL]]`. The URL names an empty database.
//!
//! A scripted connector sends each stream's opening in one batch and its end in the next, which is the costlier case.

#[allow(dead_code)]
#[path = "../tests/controller/support/mod.rs"]
mod support;

use std::time::Instant;

use rand::{RngExt, SeedableRng, rngs::StdRng};
use weir_directory::access::{AccessBatch, AccessEntry, AccessEvent, Accessor, StreamAccess, StreamEnd};

use crate::support::{Network, Node, create_dialer};

const USER_COUNT: f64 = 40_000.0;
const SERVICE_COUNT: f64 = 1200.0;
const STREAMS_PER_SECOND: u64 = 2000;
const FILL_BATCH_LENGTH: u64 = 50_000;
const TIMED_BATCH_COUNT: u64 = 30;

struct Connector {
    node: Node,
    rng: StdRng,
    batch: AccessBatch,
    stream_count: u64,
}

impl Connector {
    /// A few users and services are far busier than the rest.
    fn create_openings(&mut self, count: u64) -> Vec<AccessEntry> {
        let create_entry = |_| {
            self.stream_count += 1;
            let [user, service] = [USER_COUNT, SERVICE_COUNT].map(|it| (it * self.rng.random::<f64>().powi(3)) as u64);
            let access = StreamAccess {
                session_token: user.wrapping_mul(0x9e37_79b9_7f4a_7c15),
                session_id: user,
                stream_index: self.stream_count,
                service: format!("service-{service}").parse().unwrap(),
                destination: format!("service-{service}.corp.example:443").parse().ok(),
                age_ms: 0,
                end: None,
            };
            let (user, device) = (format!("user-{user}@corp.example"), format!("key-{user:012x}"));
            AccessEntry {
                recorded_at: self.batch.process / 1000 + self.stream_count * 1000 / STREAMS_PER_SECOND,
                accessor: Accessor { user: user.parse().unwrap(), device: device.parse().unwrap() },
                event: AccessEvent::Stream(access),
            }
        };
        (0..count).map(create_entry).collect()
    }

    async fn send_entries(&mut self, entries: Vec<AccessEntry>) {
        (self.batch.first_sequence, self.batch.entries) = (self.batch.get_end_sequence(), entries);
        self.batch.complete_until = weir_enrollment::get_unix_seconds() * 1000;
        weir_enrollment::send_access_batch(&create_dialer(), &self.node.identity, None, &self.batch).await.unwrap();
    }
}

fn end_stream(mut entry: AccessEntry) -> AccessEntry {
    if let AccessEvent::Stream(access) = &mut entry.event {
        // One stream in 20 is long.
        access.age_ms = if access.stream_index % 20 == 0 { 60_000 } else { 0 };
        entry.recorded_at += access.age_ms;
        access.end = Some(StreamEnd { is_refused: false, reason: None, uploaded_bytes: 900, downloaded_bytes: 90_000 });
    }
    entry
}

#[tokio::main]
async fn main() {
    let stream_count: u64 = std::env::args().nth(1).map_or(10_000_000, |text| text.parse().expect("a stream count"));
    let network = Network::start_with(1, |config| config.database = std::env::args().nth(2)).await;
    let process = (weir_enrollment::get_unix_seconds() - stream_count / STREAMS_PER_SECOND - 60) * 1_000_000;
    let (node, batch) = (network.add_node("york-0").await, AccessBatch { process, ..AccessBatch::default() });
    let mut connector = Connector { node, rng: StdRng::seed_from_u64(1), batch, stream_count: 0 };
    let started_at = Instant::now();
    while connector.stream_count < stream_count {
        let entries = connector.create_openings(FILL_BATCH_LENGTH).into_iter().map(end_stream).collect();
        connector.send_entries(entries).await;
    }
    println!("stored {} streams in {:.0?}", connector.stream_count, started_at.elapsed());
    let (mut previous, mut durations) = (Vec::new(), Vec::new());
    for _ in 0..TIMED_BATCH_COUNT {
        let (openings, started_at) = (connector.create_openings(STREAMS_PER_SECOND), Instant::now());
        let ends = std::mem::replace(&mut previous, openings.clone()).into_iter().map(end_stream);
        connector.send_entries(ends.chain(openings).collect()).await;
        durations.push(started_at.elapsed());
    }
    durations.sort_unstable();
    let mean = durations.iter().sum::<std::time::Duration>() / TIMED_BATCH_COUNT as u32;
    println!("one second's batch: mean {mean:.0?}, maximum {:.0?}", durations[durations.len() - 1]);
    for options in [
        "--user user-20000@corp.example --csv",
        "--user user-10@corp.example --csv",
        "--user user-0@corp.example",
        "--user user-0@corp.example --csv",
        "--user user-0@corp.example --service service-1000 --csv",
        "--user user-20000@corp.example --service service-0 --csv",
        "--service service-0",
        "--user user-20000@corp.example --since 60m --until 30m",
        "--service service-1000 --since 60m --until 59m",
    ] {
        let started_at = Instant::now();
        let row_count = network.run_admin(&format!("access {options}")).await.unwrap().lines().count() - 1;
        println!("access {options}: {row_count} rows in {:.0?}", started_at.elapsed());
    }
    if let Ok(metadata) = std::fs::metadata(network.get_path("replica-0/access.db")) {
        println!("access.db: {} MB", metadata.len() / 1_000_000);
    }
}
