//! Loses, repeats, delays and thereby reorders credit frames.

use std::{collections::BTreeMap, time::Duration};

use rand::{RngExt, SeedableRng, rngs::StdRng};
use weir_proto::{
    Instant,
    wire::{Frame, Item, read_item},
};

use crate::{Interceptor, SocketId};

const MAX_DELAY_MS: u64 = 3000;

/// Until `ends_at`, each credit frame meets a fault with `probability`. A late frame follows a later record.
pub fn create_credit_interceptor(seed: u64, probability: f64, ends_at: Instant) -> Interceptor {
    let mut rng = StdRng::seed_from_u64(seed);
    let mut late_frames: BTreeMap<SocketId, Vec<(Instant, Vec<u8>)>> = BTreeMap::new();
    Box::new(move |route, record| {
        let late_frames = late_frames.entry(route.socket).or_default();
        let (mut scratch, mut kept) = (record.clone(), Vec::with_capacity(record.len()));
        let mut rest = scratch.as_mut_slice();
        while !rest.is_empty() {
            let start = record.len() - rest.len();
            let is_credit = matches!(
                read_item(&mut rest),
                Ok(Item::Frame(
                    Frame::Credit { .. }
                        | Frame::LinkCredit { .. }
                        | Frame::Reclaim { .. }
                        | Frame::Returned { .. }
                        | Frame::Blocked(_)
                ))
            );
            let bytes = &record[start..record.len() - rest.len()];
            let (is_sent_now, is_sent_late) = match is_credit && route.now < ends_at && rng.random_bool(probability) {
                true => [(false, false), (true, true), (false, true)][rng.random_range(0..3)],
                false => (true, false),
            };
            if is_sent_now {
                kept.extend_from_slice(bytes);
            }
            if is_sent_late {
                let delay = Duration::from_millis(rng.random_range(0..MAX_DELAY_MS) >> rng.random_range(0..8));
                late_frames.push((route.now + delay, bytes.to_vec()));
            }
        }
        let due_frames = late_frames.extract_if(.., |(due_at, _)| *due_at <= route.now).map(|(_, frame)| frame);
        std::iter::once(kept).chain(due_frames).collect()
    })
}
