//! The generator's end of one stream, and its measurements.

use std::collections::VecDeque;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use tokio::sync::{OwnedSemaphorePermit, mpsc};
use tokio::time::{sleep, timeout};

use super::traffic::StreamPlan;
use super::{Phase, Run};
use crate::channel::{Channel, Event};
use crate::history::{Recorder, Side};
use crate::protocol::Header;
use crate::report::{ByteCounts, StreamClass, StreamReport};

/// One request on a stream whose header has a `request_size`.
#[derive(Default)]
pub(super) struct Request {
    /// The phase and the scheduled send time, if the round trip is to be recorded.
    pub keystroke: Option<(Phase, Instant)>,
    /// Released when the reply arrives or the stream fails.
    pub _permit: Option<OwnedSemaphorePermit>,
}

/// Runs a stream, adds it to the report and returns whether it finished cleanly.
///
/// A stream with a `requests` queue stays open until the end of the run.
pub(super) async fn run_stream(
    run: Arc<Run>,
    plan: StreamPlan,
    scheduled_at: Instant,
    requests: Option<mpsc::UnboundedReceiver<Request>>,
) -> bool {
    let mut stream =
        Stream { run, plan, scheduled_at, pending: VecDeque::new(), measurements: Measurements::default() };
    let result = match stream.open_channel().await {
        Ok(channel) => stream.exchange_data(channel, requests).await.map_err(String::from),
        Err(cause) => Err(cause),
    };
    let is_finished = result == Ok(Outcome::Finished);
    stream.add_to_report(result);
    is_finished
}

#[derive(PartialEq)]
enum Outcome {
    Finished,
    /// Reset at the drain timeout while data was still arriving. A slow link needs minutes to empty socket buffers.
    Aborted,
}

struct Stream {
    run: Arc<Run>,
    plan: StreamPlan,
    scheduled_at: Instant,
    /// Unanswered requests, each with the time at which it was sent.
    pending: VecDeque<(Request, Instant)>,
    measurements: Measurements,
}

#[derive(Default)]
struct Measurements {
    open_time: Option<Duration>,
    time_to_first_byte: Option<Duration>,
    completion_time: Option<Duration>,
    /// Since when data has been due without any arriving. `None` until the first byte.
    waiting_since: Option<Instant>,
    longest_pause: Duration,
    verified_bytes: ByteCounts,
    window_bytes: ByteCounts,
    /// Only the seconds of the loaded phase in which bytes arrived.
    second_bytes: Vec<(usize, ByteCounts)>,
    reply_count: u64,
    /// The phase, send delay and round trip time of each answered keystroke.
    keystrokes: Vec<(Phase, Duration, Duration)>,
}

impl Stream {
    async fn open_channel(&mut self) -> Result<Channel, String> {
        let (run, plan) = (&self.run, &self.plan);
        let service = &run.target.services[plan.service_index];
        let opening = run.target.clients[plan.client_index].open_stream(service, plan.circuit_index);
        let transport = timeout(run.workload.timeout, opening).await.map_err(|_| "open: timeout")?;
        let transport = transport.map_err(|error| format!("open: {error}"))?;
        self.measurements.open_time = Some(self.scheduled_at.elapsed());
        let header = Header { stream_id: run.next_stream_id.fetch_add(1, Ordering::Relaxed), ..plan.header };
        let recorder = Recorder::new(run.history.clone(), Side::Generator, transport.get_addresses());
        Ok(Channel::new(transport, &header, recorder, run.workload.half_close))
    }

    async fn exchange_data(
        &mut self,
        mut channel: Channel,
        mut requests: Option<mpsc::UnboundedReceiver<Request>>,
    ) -> Result<Outcome, &'static str> {
        let (is_persistent, time_limit) = (requests.is_some(), self.run.workload.timeout);
        channel.encoder.queue_payload(self.plan.upload_size);
        channel.set_stalled(self.plan.is_stalled);
        if self.plan.header.request_size > 0 && !is_persistent {
            self.send_request(&mut channel, Request::default());
        }
        // A child token has its own waiter list, so polling it takes no lock that other streams contend for.
        let mut stop = pin!(self.run.stop.child_token().cancelled_owned());
        // Limits the setup's round trip at first, and the drain once the run has stopped.
        let mut deadline = pin!(sleep(time_limit));
        let mut is_stopped = false;
        loop {
            let is_done = is_stopped || self.measurements.completion_time.is_some();
            if is_done && self.pending.is_empty() && requests.is_none() {
                channel.encoder.queue_end();
            }
            let is_in_setup = is_persistent && self.measurements.reply_count == 0;
            tokio::select! {
                biased;
                request = async { requests.as_mut()?.recv().await }, if requests.is_some() => match request {
                    Some(request) => self.send_request(&mut channel, request),
                    None => requests = None,
                },
                () = &mut stop, if !is_stopped => {
                    is_stopped = true;
                    channel.set_stalled(false);
                    deadline.set(sleep(time_limit));
                }
                () = &mut deadline, if is_stopped || is_in_setup => {
                    let is_receiving = self.measurements.waiting_since.is_some_and(|time| time.elapsed() < time_limit / 2);
                    return match is_stopped {
                        true if is_receiving && self.pending.is_empty() => Ok(Outcome::Aborted),
                        true => Err("drain: timeout"),
                        false => Err("setup: timeout"),
                    };
                }
                event = channel.next_event() => match event {
                    Event::Data => self.record_data(&channel),
                    Event::Finished => return Ok(Outcome::Finished),
                    Event::Failed(failure) => return Err(failure.as_str()),
                },
            }
        }
    }

    fn send_request(&mut self, channel: &mut Channel, request: Request) {
        let now = Instant::now();
        channel.encoder.queue_payload(self.plan.header.request_size);
        self.pending.push_back((request, now));
        if self.measurements.time_to_first_byte.is_some() {
            self.measurements.waiting_since.get_or_insert(now);
        }
    }

    fn record_data(&mut self, channel: &Channel) {
        let (now, header, measurements) = (Instant::now(), &self.plan.header, &mut self.measurements);
        let elapsed = now - self.scheduled_at;
        measurements.time_to_first_byte.get_or_insert(elapsed);

        let mut verified = ByteCounts { down: channel.decoder.payload_bytes, up: channel.decoder.progress };
        let is_all_verified = if let Some(reply_count) = verified.down.checked_div(header.reply_size) {
            while measurements.reply_count < reply_count
                && let Some((request, sent_at)) = self.pending.pop_front()
            {
                measurements.reply_count += 1;
                if let Some((phase, scheduled_at)) = request.keystroke {
                    measurements.keystrokes.push((phase, sent_at - scheduled_at, now - scheduled_at));
                }
            }
            verified.up = measurements.reply_count * header.request_size;
            self.pending.is_empty()
        } else {
            header.frame_size == 0 && verified == ByteCounts { down: header.download_size, up: self.plan.upload_size }
        };
        if is_all_verified && !matches!(self.plan.class, StreamClass::Probe | StreamClass::Idle) {
            measurements.completion_time.get_or_insert(elapsed);
        }
        measurements.end_pause(now);
        measurements.waiting_since = (!is_all_verified && !channel.decoder.is_complete).then_some(now);

        let previous = std::mem::replace(&mut measurements.verified_bytes, verified);
        let new_bytes = ByteCounts { down: verified.down - previous.down, up: verified.up - previous.up };
        if self.run.is_in_window(now) {
            measurements.window_bytes += new_bytes;
        }
        if let Some(second) = self.run.get_loaded_offset(now).map(|offset| offset.as_secs() as usize) {
            match measurements.second_bytes.last_mut() {
                Some((last_second, bytes)) if *last_second == second => *bytes += new_bytes,
                _ => measurements.second_bytes.push((second, new_bytes)),
            }
        }
    }

    fn add_to_report(self, result: Result<Outcome, String>) {
        let Self { run, plan, mut measurements, .. } = self;
        let now = Instant::now();
        measurements.end_pause(now);
        let mut report = run.lock_report();
        for (phase, send_delay, round_trip) in measurements.keystrokes {
            phase.select_report(&mut report).send_delay.record(send_delay);
            phase.select_report(&mut report).round_trip.record(round_trip);
        }
        for (second, bytes) in measurements.second_bytes {
            report.add_second_bytes(second, bytes);
        }
        if matches!(plan.class, StreamClass::Bulk | StreamClass::Video) {
            report.streams.push(StreamReport {
                class: plan.class,
                client_index: plan.client_index,
                service: run.target.services[plan.service_index].name.clone(),
                window_bytes: measurements.window_bytes,
                // Set at the end of the run, when the length of the window is known.
                goodput_mbit_s: 0.0,
                longest_pause_ms: measurements.longest_pause.as_secs_f64() * 1e3,
            });
        }
        let class = report.classes.entry(plan.class).or_default();
        class.window_bytes += measurements.window_bytes;
        for (histogram, duration) in [
            (&mut class.open_time, measurements.open_time),
            (&mut class.time_to_first_byte, measurements.time_to_first_byte),
            (&mut class.completion_time, measurements.completion_time),
            (&mut class.longest_pause, measurements.time_to_first_byte.and(Some(measurements.longest_pause))),
        ] {
            if let Some(duration) = duration {
                histogram.record(duration);
            }
        }
        match result {
            Ok(Outcome::Aborted) => class.aborted += 1,
            Ok(Outcome::Finished) => {
                class.finished += 1;
                class.finished_in_window += u64::from(run.is_in_window(now));
            }
            Err(cause) => *class.errors.entry(cause).or_default() += 1,
        }
    }
}

impl Measurements {
    fn end_pause(&mut self, now: Instant) {
        if let Some(start) = self.waiting_since.take() {
            self.longest_pause = self.longest_pause.max(now - start);
        }
    }
}
