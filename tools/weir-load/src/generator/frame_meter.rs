//! Times each frame of a video or a small writer, one way. It compares the clocks of the generator and the service.

use std::time::Duration;

use tokio::time::Instant;

use super::{Generator, get_unix_time};
use crate::measurements::StreamClass;
use crate::protocol::{Decoder, Encoder, Frames};

pub(super) struct FrameMeter {
    class: StreamClass,
    frames: Frames,
    opened_at: Instant,
    /// The Unix time of `opened_at`.
    opened_time: Duration,
    /// The Unix time at which the first frame was due. The service reports that of a download.
    first_due_time: Option<Duration>,
    sent_count: u32,
    arrived_count: u32,
    /// Frames that become due after this time are not measured.
    stopped_at: Option<Instant>,
}

impl FrameMeter {
    pub fn new(class: StreamClass, frames: Frames, opened_at: Instant) -> Self {
        let opened_time = get_unix_time() - opened_at.elapsed();
        let first_due_time = frames.is_upload.then_some(opened_time);
        Self {
            class,
            frames,
            opened_at,
            opened_time,
            first_due_time,
            sent_count: 0,
            arrived_count: 0,
            stopped_at: None,
        }
    }

    /// Queues the next frame of an upload, and returns when the one after it is due.
    pub fn send_frame(&mut self, encoder: &mut Encoder) -> Instant {
        encoder.queue_payload(self.frames.get_size(self.sent_count.into()));
        self.sent_count += 1;
        self.opened_at + self.frames.interval * self.sent_count
    }

    /// Records the frames that `decoder` shows to have arrived. Returns the bytes of those that were uploaded.
    pub fn record_arrivals(&mut self, generator: &Generator, decoder: &mut Decoder) -> u64 {
        for time in decoder.times.iter_mut().flat_map(|times| times.drain(..)) {
            if self.first_due_time.is_some() {
                self.record_delay(generator, self.arrived_count, time);
                self.arrived_count += 1;
            }
            self.first_due_time.get_or_insert(time);
        }
        if self.frames.is_upload {
            return self.frames.count_bytes(self.arrived_count.into());
        }
        while self.frames.count_bytes(u64::from(self.arrived_count) + 1) <= decoder.payload_bytes {
            self.record_delay(generator, self.arrived_count, get_unix_time());
            self.arrived_count += 1;
        }
        0
    }

    pub fn stop(&mut self, now: Instant) {
        self.stopped_at = Some(now);
    }

    /// A frame that never arrived counts with its age at the end of the stream, so that a backlog cannot hide.
    pub fn record_missing_frames(&self, generator: &Generator) {
        let end_time = get_unix_time();
        (self.arrived_count..).take_while(|&index| self.record_delay(generator, index, end_time)).for_each(drop);
    }

    /// Returns `false` if the frame was not due before the stream stopped.
    fn record_delay(&self, generator: &Generator, index: u32, arrival_time: Duration) -> bool {
        let due_time = self.first_due_time.unwrap_or(self.opened_time) + self.frames.interval * index;
        let due_at = self.opened_at + due_time.saturating_sub(self.opened_time);
        let is_measured = due_at < self.stopped_at.unwrap_or_else(Instant::now);
        if is_measured {
            generator.update_second(due_at, |second| {
                let is_video = self.class == StreamClass::Video;
                let histogram = if is_video { &mut second.frame_delay } else { &mut second.small_write_delay };
                histogram.record(arrival_time.saturating_sub(due_time));
            });
        }
        is_measured
    }
}
