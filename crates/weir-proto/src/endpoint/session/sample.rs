//! Describes an endpoint's side of a session for the diagnosis of its path.

use super::Session;
use crate::{
    Instant,
    endpoint::{CircuitKey, Engine},
    link::LinkTable,
    time::to_u32,
    wire::{EndpointSample, HopSample},
};

/// A sample visits this many of a session's oldest streams and as many of its newest, which bounds a request's cost.
const MAX_SAMPLED_STREAM_COUNT: usize = 128;

impl Session {
    /// Returns the bytes that the channels have received, and those that the far end has acknowledged.
    pub(crate) fn count_channel_bytes(&self) -> (u64, u64) {
        let channels = self.channels.iter();
        (channels.clone().map(|it| it.receiver.received()).sum(), channels.map(|it| it.sender.acknowledged()).sum())
    }
}

impl Engine {
    /// `links` has the link of the circuit `key`.
    pub(crate) fn sample_circuit(
        &self,
        now: Instant,
        links: &mut LinkTable<impl Copy>,
        key: CircuitKey,
    ) -> Option<HopSample> {
        let circuit = self.circuits.get(key)?;
        let session = self.sessions.get(circuit.session?)?;
        let mut keys = session.streams.values();
        let oldest_keys: Vec<_> = keys.by_ref().take(MAX_SAMPLED_STREAM_COUNT).collect();
        let keys = oldest_keys.into_iter().chain(keys.rev().take(MAX_SAMPLED_STREAM_COUNT));
        let (mut unsent_bytes, mut unread_bytes, mut is_credit_limited) = (0, 0, false);
        for stream in keys.map(|&key| &self.streams[key]).filter(|stream| stream.is_live()) {
            unsent_bytes += stream.send.unsent();
            unread_bytes += stream.receive.peek().iter().map(|part| part.len() as u128).sum::<u128>();
            is_credit_limited |= stream.send.is_at_limit();
        }
        let endpoint = EndpointSample {
            received_bytes: session.count_channel_bytes().0,
            unread_bytes: to_u32(unread_bytes),
            is_credit_limited,
        };
        let mut sample = HopSample { taken_at: now.as_micros(), endpoint: Some(endpoint), ..HopSample::default() };
        *(if self.is_client { &mut sample.forward } else { &mut sample.backward }) =
            links.sample_link(now, circuit.attachment, unsent_bytes);
        Some(sample)
    }
}
