//! Loads web pages as a browser does over HTTP/1.1: the document first, and then its objects on parallel streams.

use std::sync::Arc;

use rand::RngExt;
use rand::rngs::StdRng;
use tokio::sync::Semaphore;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};

use super::Generator;
use super::stream::run_stream;
use super::traffic::StreamPlan;
use crate::measurements::StreamClass;
use crate::protocol::Header;

/// Each stage lists the objects of each of its streams. With a mean of 47 kB, a page has about 2 MB.
const STAGES: [&[u64]; 2] = [&[1], &[7; 6]];

impl Generator {
    pub(super) async fn run_browser(self: Arc<Self>, index: usize) {
        let mut random = self.planner.create_random(StreamClass::Page, index);
        let site = self.planner.plan_stream(&mut random, StreamClass::Page, None, None);
        while !self.stop.is_cancelled() {
            self.load_page(&site, &mut random).await;
            self.stop.run_until_cancelled(sleep(self.workload.page_gap)).await;
        }
    }

    /// Every stream goes to the client and the service of `site`.
    async fn load_page(self: &Arc<Self>, site: &StreamPlan, random: &mut StdRng) {
        let (start, mut streams) = (Instant::now(), JoinSet::new());
        for object_counts in STAGES {
            // A stream returns its permit with its last object, a round trip before it has closed.
            let permits = Arc::new(Semaphore::new(object_counts.len()));
            for &further_request_count in object_counts {
                let header = Header { payload_seed: random.random(), ..site.header };
                let plan = StreamPlan { header, further_request_count, ..site.clone() };
                let permit = permits.clone().acquire_owned().await.ok();
                streams.spawn(run_stream(self.clone(), plan, Instant::now(), permit));
            }
            _ = permits.acquire_many(object_counts.len() as u32).await;
            // The end of the loaded phase cuts a page short.
            if self.stop.is_cancelled() {
                return drop(streams.join_all().await);
            }
        }
        let (generator, page_time) = (self.clone(), start.elapsed());
        self.tasks.spawn(async move {
            if !streams.join_all().await.contains(&false) {
                generator.update_second(start, |second| second.page_time.record(page_time));
            }
        });
    }
}
