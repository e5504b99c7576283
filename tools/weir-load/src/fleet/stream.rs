//! One stream of an in-process client, and its measurements.

use std::collections::VecDeque;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use rand_distr::Exp1;
use tokio::time::{Instant, sleep_until, timeout};
use weir_directory::Name;
use weir_directory::path::Path;
use weir_endpoint::{Client, ReportKind};

use super::Shard;
use crate::channel::{Channel, Event};
use crate::dial::Transport;
use crate::history::{Recorder, Side};
use crate::protocol::Header;
use crate::report::{ByteCounts, StreamClass};

const REOPEN_DELAY: Duration = Duration::from_secs(1);
/// A keystroke counts as interrupted if its stream reported a break between this long before it and its echo.
const RECOVERY_PERIOD: Duration = Duration::from_secs(1);
const THROTTLE_INTERVAL: Duration = Duration::from_millis(10);

impl Transport for weir_endpoint::Stream {
    fn reset_on_drop(&mut self) {
        weir_endpoint::Stream::reset_on_drop(self);
    }
}

pub(super) struct StreamPlan {
    pub class: StreamClass,
    pub client: Client,
    pub site_index: usize,
    pub service: Name,
    pub isolation_key: u64,
    pub header: Header,
    pub upload_size: u64,
    pub start: Instant,
    /// When the stream closes, unless it has completed.
    pub end: Instant,
}

/// Runs the stream. One that should last until `plan.end` is opened again after a failure, so that the load holds.
pub(super) async fn run_stream(shard: Arc<Shard>, plan: StreamPlan) {
    let mut start = plan.start;
    loop {
        if start > Instant::now() {
            sleep_until(start).await;
        }
        let mut stream = Stream { shard: &shard, plan: &plan, state: State::default() };
        let result = stream.exchange_data().await;
        stream.record_result(&result);
        start = Instant::now() + REOPEN_DELAY;
        if result.is_ok() || start >= plan.end || matches!(plan.class, StreamClass::Request | StreamClass::Transfer) {
            return;
        }
    }
}

struct Stream<'a> {
    shard: &'a Shard,
    plan: &'a StreamPlan,
    state: State,
}

#[derive(Default)]
struct State {
    is_open: bool,
    is_complete: bool,
    /// The scheduled times of the unanswered requests.
    pending: VecDeque<Instant>,
    reply_count: u64,
    verified_bytes: ByteCounts,
    /// Since when data has been due without any arriving.
    waiting_since: Option<Instant>,
    last_break_at: Option<Instant>,
    keystrokes: Vec<Keystroke>,
    /// Each path that has carried a keystroke, and the lowest round trip on it.
    paths: Vec<(Option<Path>, Duration)>,
}

struct Keystroke {
    scheduled_at: Instant,
    round_trip: Duration,
    path_index: usize,
    is_interrupted: bool,
}

impl Stream<'_> {
    async fn open_stream(&mut self) -> Result<weir_endpoint::Stream, String> {
        let (Self { shard, plan, .. }, start) = (&*self, Instant::now());
        let ready_path = plan.client.get_ready_path(plan.service.clone(), plan.isolation_key).await;
        let result = plan.client.connect_isolated(plan.service.as_str(), plan.isolation_key).await;
        let stream = result.map_err(|error| format!("open: {}", error.reason.code()))?;
        let open_time = start.elapsed();
        let path = plan.client.get_ready_path(plan.service.clone(), plan.isolation_key).await;
        let path_rtt_ms = path.as_ref().and_then(|path| shard.paths.get_rtt_ms(path));
        let best_rtt_ms = shard.paths.best_rtt_ms[plan.site_index];
        shard.update_second(start, |second| {
            second.opened_count += 1;
            match path_rtt_ms.filter(|_| ready_path.is_some()) {
                Some(rtt_ms) => {
                    second
                        .ready_open_excess
                        .record_time(open_time.saturating_sub(Duration::from_secs_f64(rtt_ms / 1e3)));
                }
                None => second.other_open_time.record_time(open_time),
            }
            if let Some(rtt_ms) = path_rtt_ms.filter(|_| best_rtt_ms > 0.0) {
                second.path_stretch.record((rtt_ms / best_rtt_ms * 1e3).round() as u64);
            }
        });
        self.state.is_open = true;
        Ok(stream)
    }

    async fn exchange_data(&mut self) -> Result<(), String> {
        let stream = self.open_stream().await?;
        let (shard, plan, opened_at) = (self.shard, self.plan, Instant::now());
        let mut reports = stream.watch_reports();
        let mut recorder = Recorder::new(shard.history.clone(), Side::Generator, None);
        recorder.record.stream_id = reports.borrow().as_ref().map(|report| report.stream_id.to_string().into());
        let header = Header { stream_id: shard.next_stream_id.fetch_add(1, Ordering::Relaxed), ..plan.header };
        let mut channel = Channel::new(Box::new(stream), &header, recorder, false);

        let throttle_mbit_s = shard.options.transfer_mbit_s.filter(|_| plan.class == StreamClass::Transfer);
        let get_allowance = |now: Instant| {
            let seconds = (now - opened_at + THROTTLE_INTERVAL).as_secs_f64();
            throttle_mbit_s.map_or(u64::MAX, |mbit_s| (mbit_s * 1e6 / 8.0 * seconds) as u64)
        };
        let mut random = SmallRng::seed_from_u64(header.payload_seed);
        let mut draw_interval = || shard.options.probe_interval.mul_f64(random.sample(Exp1));
        // The time of the next keystroke, or of a throttled transfer's next step.
        let mut step_at = match plan.class {
            StreamClass::Probe => Some(opened_at + draw_interval()),
            _ => throttle_mbit_s.map(|_| opened_at + THROTTLE_INTERVAL),
        };
        let mut queued_bytes = plan.upload_size.min(get_allowance(opened_at));
        channel.encoder.queue_payload(queued_bytes);
        channel.set_stalled(plan.class == StreamClass::Stalled && header.download_size > 0);
        if header.request_size > 0 {
            self.send_request(&mut channel, opened_at);
        }
        let mut timer = pin!(sleep_until(step_at.unwrap_or(plan.end).min(plan.end)));
        let (mut is_ending, mut is_watching) = (false, true);
        loop {
            if (is_ending || self.state.is_complete) && self.state.pending.is_empty() {
                channel.encoder.queue_end();
            }
            tokio::select! {
                biased;
                result = reports.changed(), if is_watching => {
                    is_watching = result.is_ok();
                    let kind = reports.borrow().as_ref().map(|report| report.kind);
                    if matches!(kind, Some(ReportKind::Interrupted | ReportKind::Resumed)) {
                        self.state.last_break_at = Some(Instant::now());
                    }
                }
                () = &mut timer => {
                    let (scheduled_at, now) = (timer.deadline(), Instant::now());
                    if is_ending {
                        return Err("drain: timeout".into());
                    }
                    channel.set_stalled(false);
                    is_ending = scheduled_at >= plan.end;
                    if is_ending {
                        timer.as_mut().reset(now + shard.options.timeout);
                        continue;
                    }
                    if plan.class == StreamClass::Probe {
                        self.send_request(&mut channel, scheduled_at);
                        shard.update_second(scheduled_at, |second| second.send_delay.record_time(now - scheduled_at));
                        step_at = Some(scheduled_at + draw_interval());
                    } else {
                        let previous = std::mem::replace(&mut queued_bytes, plan.upload_size.min(get_allowance(now)));
                        channel.encoder.queue_payload(queued_bytes - previous);
                        step_at = Some(now + THROTTLE_INTERVAL);
                    }
                    timer.as_mut().reset(step_at.unwrap_or(plan.end).min(plan.end));
                }
                event = channel.next_event() => match event {
                    Event::Data => {
                        let (down, up) = (channel.decoder.payload_bytes, channel.decoder.progress);
                        self.record_data(ByteCounts { down, up }).await;
                        channel.set_stalled(!is_ending && down > get_allowance(Instant::now()));
                    }
                    Event::Finished => break,
                    Event::Failed(failure) => {
                        let reason = reports.borrow().as_ref().and_then(|report| Some(report.cause.as_ref()?.reason));
                        return Err(format!("{}: {}", failure.as_str(), reason.map_or("no report", |it| it.code())));
                    }
                },
            }
        }
        // The client must keep running until the connector has acknowledged the close.
        drop(channel);
        let wait_closed = async { while reports.changed().await.is_ok() {} };
        timeout(shard.options.timeout, wait_closed).await.map_err(|_| "close: timeout".into())
    }

    fn send_request(&mut self, channel: &mut Channel, scheduled_at: Instant) {
        channel.encoder.queue_payload(self.plan.header.request_size);
        self.state.pending.push_back(scheduled_at);
        self.state.waiting_since.get_or_insert(scheduled_at);
    }

    async fn record_data(&mut self, mut verified: ByteCounts) {
        let (Self { shard, plan, state }, now) = (self, Instant::now());
        let header = &plan.header;
        let is_all_verified = if let Some(reply_count) = verified.down.checked_div(header.reply_size) {
            while state.reply_count < reply_count
                && let Some(scheduled_at) = state.pending.pop_front()
            {
                state.reply_count += 1;
                // The first round trip includes the header.
                if plan.class == StreamClass::Probe && state.reply_count > 1 {
                    let path = plan.client.get_ready_path(plan.service.clone(), plan.isolation_key).await;
                    state.add_keystroke(scheduled_at, now - scheduled_at, path);
                }
            }
            verified.up = state.reply_count * header.request_size;
            state.pending.is_empty()
        } else {
            header.frame_size == 0 && verified == ByteCounts { down: header.download_size, up: plan.upload_size }
        };
        let stays_open =
            plan.class == StreamClass::Probe || plan.class == StreamClass::Idle && !shard.options.close_idle;
        let is_completion = is_all_verified && !stays_open && !std::mem::replace(&mut state.is_complete, true);
        let waiting_since = std::mem::replace(&mut state.waiting_since, (!is_all_verified).then_some(now));
        let pause_start = waiting_since.filter(|&since| state.last_break_at.is_some_and(|time| time >= since));
        let previous = std::mem::replace(&mut state.verified_bytes, verified);
        shard.update_second(now, |second| {
            second.bytes += ByteCounts { down: verified.down - previous.down, up: verified.up - previous.up };
            if let Some(start) = pause_start {
                second.pause.record_time(now - start);
            }
            if is_completion && plan.class == StreamClass::Request {
                second.request_time.record_time(now - plan.start);
            }
        });
    }

    fn record_result(self, result: &Result<(), String>) {
        let Self { shard, plan, state } = self;
        for keystroke in &state.keystrokes {
            let excess = keystroke.round_trip - state.paths[keystroke.path_index].1;
            shard.update_second(keystroke.scheduled_at, |second| {
                if keystroke.is_interrupted {
                    second.interrupted_excess.record_time(excess);
                } else {
                    second.uninterrupted_excess.record_time(excess);
                }
            });
        }
        shard.update_second(Instant::now(), |second| {
            second.closed_count += u64::from(state.is_open);
            if let Err(cause) = result {
                *second.errors.entry(cause.clone()).or_default() += 1;
                second.lost_stream_count += u64::from(state.is_open);
            }
            if plan.class == StreamClass::Probe {
                second.lost_keystroke_count += state.pending.len() as u64;
            }
        });
    }
}

impl State {
    /// Without a `path` the session is between circuits, so the keystroke used the previous one.
    fn add_keystroke(&mut self, scheduled_at: Instant, round_trip: Duration, path: Option<Path>) {
        let known_index = match &path {
            Some(_) => self.paths.iter().position(|(known, _)| *known == path),
            None => self.keystrokes.last().map(|keystroke| keystroke.path_index),
        };
        let path_index = known_index.unwrap_or_else(|| {
            self.paths.push((path, round_trip));
            self.paths.len() - 1
        });
        self.paths[path_index].1 = round_trip.min(self.paths[path_index].1);
        let is_interrupted = self.last_break_at.is_some_and(|time| time + RECOVERY_PERIOD >= scheduled_at);
        self.keystrokes.push(Keystroke { scheduled_at, round_trip, path_index, is_interrupted });
    }
}
