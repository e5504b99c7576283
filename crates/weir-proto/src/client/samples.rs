//! What a [`crate::diagnosis::PathMonitor`] needs of the client.

use std::time::Duration;

use weir_directory::{diagnosis::ClientReport, path::Path};

use super::Client;
use crate::{
    Instant,
    diagnosis::HopSample,
    endpoint::{CircuitKey, SessionKey},
    handshake::CONNECTOR_HOP_INDEX,
    wire::{HOP_COUNT, Message},
};

/// Replies beyond this many between two calls of the monitor were not asked for.
const MAX_PENDING_SAMPLE_COUNT: usize = 1024;

/// A hop's reply to a `SampleRequest`.
pub(crate) struct SampleReply {
    pub circuit: CircuitKey,
    pub hop_index: usize,
    pub round: u32,
    pub sample: HopSample,
}

/// A session that is not interrupted, and its preferred subflow.
pub(crate) struct SessionActivity<'a> {
    pub key: SessionKey,
    pub circuit: CircuitKey,
    pub path: &'a Path,
    pub site: &'a weir_directory::Name,
    pub rtt: Duration,
    /// In both directions.
    pub byte_count: u64,
    pub has_had_stream: bool,
}

impl Client {
    pub(crate) fn list_session_activities(&self) -> impl Iterator<Item = SessionActivity<'_>> {
        self.sessions.iter().filter_map(|(key, state)| {
            let session = self.engine.sessions.get(key).filter(|it| it.outage().is_none() && !it.is_closed())?;
            let (circuit, (received_bytes, sent_bytes)) = (session.preferred()?.circuit, session.count_channel_bytes());
            Some(SessionActivity {
                key,
                circuit,
                path: self.get_path(circuit)?,
                site: &state.route.site,
                rtt: session.rtt(),
                byte_count: received_bytes + sent_bytes,
                has_had_stream: session.next_stream_index > 0,
            })
        })
    }

    /// Asks every hop of `circuit` for a sample, and returns the client's own.
    pub(crate) fn request_samples(&mut self, now: Instant, circuit: CircuitKey, round: u32) -> Option<HopSample> {
        let sample = self.engine.sample_circuit(now, &mut self.links, circuit)?;
        (0..HOP_COUNT).for_each(|index| self.engine.send_to_hop(circuit, index, &Message::SampleRequest { round }));
        Some(sample)
    }

    pub(super) fn record_sample_reply(&mut self, reply: SampleReply) {
        if self.sample_replies.len() < MAX_PENDING_SAMPLE_COUNT {
            self.sample_replies.push(reply);
        }
    }

    pub(crate) fn take_sample_replies(&mut self) -> Vec<SampleReply> {
        std::mem::take(&mut self.sample_replies)
    }

    pub(crate) fn send_report(&mut self, circuit: CircuitKey, report: ClientReport) {
        self.engine.send_to_hop(circuit, CONNECTOR_HOP_INDEX.into(), &Message::ClientReport(Box::new(report)));
    }
}
