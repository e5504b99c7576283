//! The generator's end of one stream, and its measurements.

use std::collections::VecDeque;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use rand_distr::Exp1;
use tokio::sync::OwnedSemaphorePermit;
use tokio::time::{Instant, sleep, sleep_until, timeout};
use weir_directory::path::Path;
use weir_endpoint::ReportKind;

use super::Generator;
use super::frame_meter::FrameMeter;
use super::traffic::StreamPlan;
use crate::channel::{Channel, Event};
use crate::dial::{Reports, Transport, connect_through_forwarders};
use crate::history::{History, Recorder, Side};
use crate::measurements::{ByteCounts, StreamClass, StreamReport};
use crate::protocol::Header;

const REOPEN_DELAY: Duration = Duration::from_secs(1);
/// A keystroke counts as interrupted if its stream reported a break between this long before it and its echo.
const RECOVERY_PERIOD: Duration = Duration::from_secs(1);
const THROTTLE_INTERVAL: Duration = Duration::from_millis(10);
const CIRCUIT_POLL_INTERVAL: Duration = Duration::from_millis(2);
/// How late Tokio's timer can fire on an idle thread. A round trip leaves out that much of the send delay, and no more.
const TIMER_RESOLUTION: Duration = Duration::from_millis(2);

/// Runs a stream, adds it to the measurements and returns whether it finished cleanly.
pub(super) async fn run_stream(
    generator: Arc<Generator>,
    plan: StreamPlan,
    mut start: Instant,
    mut permit: Option<OwnedSemaphorePermit>,
) -> bool {
    use StreamClass::*;
    let (generator, plan) = (&generator, &plan);
    let mean_interval =
        if plan.class == Desktop { generator.workload.input_interval } else { generator.workload.probe_interval };
    let random = SmallRng::seed_from_u64(plan.header.payload_seed);
    let mut keystrokes = Keystrokes { random, mean_interval, next_at: None, log: Vec::new() };
    let is_reopened = generator.workload.reopen
        && matches!(plan.class, Probe | Idle | Bulk | Stalled | Video | SmallWriter | Desktop);
    if start > Instant::now() {
        sleep_until(start).await;
    }
    loop {
        let state = State { permit: permit.take(), ..State::default() };
        let mut stream = Stream { generator, plan, keystrokes: &mut keystrokes, start, state };
        let result =
            if plan.class == EmptyCircuit { stream.build_circuit().await } else { stream.exchange_data().await };
        stream.record_result(&result);
        if result.is_err() && (is_reopened || plan.class == Probe) {
            let delay = if is_reopened { REOPEN_DELAY } else { Duration::MAX };
            if timeout(delay, generator.stop.cancelled()).await.is_err() {
                start = Instant::now();
                continue;
            }
            keystrokes.skip_keystrokes(generator);
        }
        keystrokes.record_keystrokes(generator, plan.class);
        return result == Ok(Outcome::Finished);
    }
}

#[derive(PartialEq)]
enum Outcome {
    Finished,
    /// Reset at the drain timeout while data was still arriving. A slow link needs minutes to empty socket buffers.
    Aborted,
}

/// A stream's keystrokes. Their schedule is independent of replies, and continues while the stream is closed.
struct Keystrokes {
    random: SmallRng,
    mean_interval: Duration,
    next_at: Option<Instant>,
    log: Vec<Keystroke>,
}

struct Keystroke {
    scheduled_at: Instant,
    /// From `scheduled_at` to the echo.
    elapsed: Duration,
    round_trip: Duration,
    /// Shared by consecutive keystrokes on one path.
    path: Option<Arc<Path>>,
    is_interrupted: bool,
}

struct Stream<'a> {
    generator: &'a Arc<Generator>,
    plan: &'a StreamPlan,
    keystrokes: &'a mut Keystrokes,
    start: Instant,
    state: State,
}

#[derive(Default)]
struct State {
    permit: Option<OwnedSemaphorePermit>,
    open_time: Option<Duration>,
    time_to_first_byte: Option<Duration>,
    completion_time: Option<Duration>,
    /// For each unanswered request, its scheduled time and the start of its round trip.
    pending: VecDeque<(Instant, Instant)>,
    reply_count: u64,
    /// The total size of those replies.
    reply_bytes: u64,
    frame_meter: Option<FrameMeter>,
    verified_bytes: ByteCounts,
    window_bytes: ByteCounts,
    /// Since when data has been due without any arriving. `None` until the first byte.
    waiting_since: Option<Instant>,
    longest_pause: Duration,
    last_break_at: Option<Instant>,
}

/// Returns `None` unless the client is inside this process and has a circuit for the stream.
async fn get_ready_path(generator: &Generator, plan: &StreamPlan) -> Option<Path> {
    let target = &generator.target;
    let client = target.clients[plan.client_index].get_client().filter(|_| plan.class != StreamClass::Control)?;
    let service = target.services[plan.service_index].name.parse().ok()?;
    client.get_ready_path(service, plan.circuit_index.unwrap_or(0) as u64).await
}

impl Stream<'_> {
    async fn build_circuit(&self) -> Result<Outcome, String> {
        let (target, plan) = (&self.generator.target, self.plan);
        let client = target.clients[plan.client_index].get_client().ok_or("open: needs --access library")?;
        let service = target.services[plan.service_index].name.parse().map_err(|_| "open: invalid service name")?;
        client.prepare_circuit(service, plan.circuit_index.unwrap_or(0) as u64);
        let wait_until_ready = async {
            while get_ready_path(self.generator, plan).await.is_none() {
                sleep(CIRCUIT_POLL_INTERVAL).await;
            }
            Outcome::Finished
        };
        timeout(self.generator.workload.timeout, wait_until_ready).await.map_err(|_| "open: timeout".into())
    }

    async fn open_transport(&mut self) -> Result<Box<dyn Transport>, String> {
        let (Self { generator, plan, .. }, start) = (&*self, Instant::now());
        if plan.class == StreamClass::Control {
            return connect_through_forwarders(&plan.forwarders).await.map_err(|error| format!("open: {error}"));
        }
        let (service, was_ready) =
            (&generator.target.services[plan.service_index], get_ready_path(generator, plan).await.is_some());
        let dialer = &generator.target.clients[plan.client_index];
        let transport = dialer.open_stream(service, plan.circuit_index, generator.workload.timeout).await;
        let (transport, open_time) = (transport.map_err(|error| format!("open: {error}"))?, start.elapsed());
        let route = generator.shard.as_ref().map(|shard| &shard.paths).zip(get_ready_path(generator, plan).await);
        let rtts = route.as_ref().and_then(|(paths, path)| paths.get_rtts_ms(path, service.site_index));
        generator.update_second(start, |second| {
            second.opened_count += 1;
            match rtts.filter(|_| was_ready).map(|(rtt_ms, _)| Duration::from_secs_f64(rtt_ms / 1e3)) {
                Some(rtt) => second.ready_open_excess.record(open_time.saturating_sub(rtt)),
                None => second.other_open_time.record(open_time),
            }
            if let Some((rtt_ms, best_rtt_ms)) = rtts.filter(|&(_, best_rtt_ms)| best_rtt_ms > 0.0) {
                second.path_stretch.record_value((rtt_ms / best_rtt_ms * 1e3).round() as u64, 1);
            }
        });
        let needs_control = generator.workload.control && plan.class == StreamClass::Probe;
        if let Some((paths, path)) = route.filter(|_| needs_control && self.keystrokes.next_at.is_none()) {
            let forwarders = paths.list_forwarders(&path);
            generator.spawn_stream(
                StreamPlan { class: StreamClass::Control, forwarders, ..(*plan).clone() },
                start,
                None,
            );
        }
        self.state.open_time = Some(self.start.elapsed());
        Ok(transport)
    }

    async fn exchange_data(&mut self) -> Result<Outcome, String> {
        // Boxed, so that an idle stream does not hold the memory of a handshake.
        let transport = Box::pin(self.open_transport()).await?;
        let (generator, plan, opened_at) = (self.generator, self.plan, Instant::now());
        let (workload, mut reports) = (&generator.workload, transport.watch_reports());
        let history = if plan.class == StreamClass::Control { History::disabled() } else { generator.history.clone() };
        let mut recorder = Recorder::new(history, Side::Generator, transport.get_addresses());
        recorder.record.stream_id = read_report(&reports, |report| Some(report.stream_id.to_string().into()));
        let header = Header { stream_id: generator.next_stream_id.fetch_add(1, Ordering::Relaxed), ..plan.header };
        let mut channel = Channel::new(transport, &header, recorder, workload.half_close);

        let throttle_mbit_s = workload.transfer_mbit_s.filter(|_| plan.class == StreamClass::Transfer);
        let get_allowance = |now: Instant| {
            let seconds = (now - opened_at + THROTTLE_INTERVAL).as_secs_f64();
            throttle_mbit_s.map_or(u64::MAX, |mbit_s| (mbit_s * 1e6 / 8.0 * seconds) as u64)
        };
        self.state.frame_meter = header.frames.map(|frames| FrameMeter::new(plan.class, frames, opened_at));
        // The time of the next keystroke or frame, or of a throttled transfer's next step.
        let mut step_at = throttle_mbit_s.map(|_| opened_at + THROTTLE_INTERVAL);
        if header.frames.is_some_and(|frames| frames.is_upload) {
            step_at = Some(opened_at);
        } else if matches!(plan.class, StreamClass::Probe | StreamClass::Control | StreamClass::Desktop) {
            self.keystrokes.skip_keystrokes(generator);
            step_at = self.keystrokes.next_at.or_else(|| self.keystrokes.schedule_keystroke(opened_at));
        }
        let mut queued_bytes = plan.upload_size.min(get_allowance(opened_at));
        channel.encoder.queue_payload(queued_bytes);
        channel.set_stalled(plan.class == StreamClass::Stalled && header.download_size > 0);
        if header.request_size > 0 {
            self.send_request(&mut channel, opened_at);
        }
        // A child token has its own waiter list, so polling it takes no lock that other streams contend for.
        let (mut stop, mut timer) =
            (pin!(generator.stop.child_token().cancelled_owned()), pin!(sleep_until(opened_at)));
        // Limits the first round trip while that holds up the ramp, and later the drain.
        let mut deadline = self.state.permit.as_ref().map(|_| opened_at + workload.timeout);
        let (mut end_at, mut is_ending, mut is_watching) = (None, false, reports.is_some());
        // It runs beside the stream. A wait for the client's worker would delay later keystrokes, but not a control's.
        let mut path_query: Option<Pin<Box<_>>> = None;
        loop {
            if (is_ending || self.state.completion_time.is_some()) && self.state.pending.is_empty() {
                channel.encoder.queue_end();
            }
            let wake_at = [step_at, end_at.filter(|_| !is_ending), deadline].into_iter().flatten().min();
            if let Some(time) = wake_at.filter(|&time| time != timer.deadline()) {
                timer.as_mut().reset(time);
            }
            tokio::select! {
                biased;
                is_changed = async { reports.as_mut()?.changed().await.ok() }, if is_watching => {
                    is_watching = is_changed.is_some();
                    let kind = read_report(&reports, |report| Some(report.kind));
                    if matches!(kind, Some(ReportKind::Interrupted | ReportKind::Resumed)) {
                        self.state.last_break_at = Some(Instant::now());
                    }
                }
                Some((first_index, path)) = async { Some(path_query.as_mut()?.await) } => {
                    path_query = None;
                    self.keystrokes.set_path(first_index, path);
                }
                () = &mut stop, if end_at.is_none() => end_at = Some(Instant::now() + plan.end_delay),
                () = &mut timer, if wake_at.is_some() => {
                    let (scheduled_at, now) = (timer.deadline(), Instant::now());
                    channel.set_stalled(false);
                    if wake_at == deadline {
                        let is_receiving = self.state.waiting_since.is_some_and(|time| now < time + workload.timeout / 2);
                        return match is_ending {
                            true if is_receiving && self.state.pending.is_empty() => Ok(Outcome::Aborted),
                            true => Err("drain: timeout".into()),
                            false => Err("setup: timeout".into()),
                        };
                    } else if wake_at == end_at {
                        (is_ending, step_at, deadline) = (true, None, Some(now + workload.timeout));
                        self.keystrokes.next_at = None;
                        self.state.frame_meter.iter_mut().for_each(|meter| meter.stop(now));
                    } else if let Some(meter) = &mut self.state.frame_meter {
                        step_at = Some(meter.send_frame(&mut channel.encoder));
                    } else if throttle_mbit_s.is_some() {
                        let previous = std::mem::replace(&mut queued_bytes, plan.upload_size.min(get_allowance(now)));
                        channel.encoder.queue_payload(queued_bytes - previous);
                        step_at = Some(now + THROTTLE_INTERVAL);
                    } else {
                        self.send_request(&mut channel, scheduled_at);
                        generator.update_second(scheduled_at, |second| second.send_delay.record(now - scheduled_at));
                        step_at = self.keystrokes.schedule_keystroke(scheduled_at);
                    }
                }
                event = channel.next_event() => match event {
                    Event::Data => {
                        let (down, mut up) = (channel.decoder.payload_bytes, channel.decoder.progress);
                        if let Some(meter) = &mut self.state.frame_meter {
                            up = meter.record_arrivals(generator, &mut channel.decoder);
                        }
                        let first_index = self.keystrokes.log.len();
                        self.record_data(ByteCounts { down, up }, channel.decoder.is_complete);
                        if path_query.is_none() && self.keystrokes.log.len() > first_index {
                            path_query = Some(Box::pin(async move { (first_index, get_ready_path(generator, plan).await) }));
                        }
                        if !is_ending && self.state.pending.is_empty() && self.state.completion_time.is_none() && plan.further_request_count > 0 {
                            self.send_request(&mut channel, Instant::now());
                        }
                        channel.set_stalled(!is_ending && down > get_allowance(Instant::now()));
                        if !is_ending && self.state.reply_count > 0 {
                            deadline = None;
                            self.state.permit.take_if(|_| self.state.reply_count > plan.further_request_count);
                        }
                    }
                    Event::Finished => break,
                    Event::Failed(failure) => {
                        let reason = read_report(&reports, |report| Some(report.cause.as_ref()?.reason.code()));
                        return Err([failure.as_str()].into_iter().chain(reason).collect::<Vec<_>>().join(": "));
                    }
                },
            }
        }
        // A client inside this process must keep running until the connector has acknowledged the close.
        drop(channel);
        let closing_at = end_at.filter(|_| is_ending).unwrap_or_else(Instant::now);
        if let Some(mut reports) = reports {
            let wait_closed = async { while reports.changed().await.is_ok() {} };
            timeout(workload.timeout, wait_closed).await.map_err(|_| "close: timeout")?;
        }
        generator.update_second(closing_at, |second| second.close_time.record(closing_at.elapsed()));
        Ok(Outcome::Finished)
    }

    fn send_request(&mut self, channel: &mut Channel, scheduled_at: Instant) {
        channel.encoder.queue_payload(self.plan.header.request_size);
        self.state.pending.push_back((scheduled_at, Instant::now().min(scheduled_at + TIMER_RESOLUTION)));
        if self.state.time_to_first_byte.is_some() {
            self.state.waiting_since.get_or_insert(scheduled_at);
        }
    }

    fn record_data(&mut self, mut verified: ByteCounts, has_ended: bool) {
        let (generator, plan, now) = (self.generator, self.plan, Instant::now());
        let header = &plan.header;
        let is_all_verified = if header.request_size > 0 {
            while let end_offset = self.state.reply_bytes + header.get_reply_size(self.state.reply_count)
                && end_offset <= verified.down
                && let Some((scheduled_at, sent_at)) = self.state.pending.pop_front()
            {
                (self.state.reply_count, self.state.reply_bytes) = (self.state.reply_count + 1, end_offset);
                // The first request accompanies the header, and is no keystroke.
                if self.state.reply_count == 1 || plan.class == StreamClass::Page {
                    continue;
                } else if plan.class == StreamClass::Desktop {
                    generator.update_second(scheduled_at, |second| second.screen_update_time.record(now - sent_at));
                } else {
                    let path = self.keystrokes.log.last().and_then(|keystroke| keystroke.path.clone());
                    self.keystrokes.log.push(Keystroke {
                        scheduled_at,
                        elapsed: now - scheduled_at,
                        round_trip: now - sent_at,
                        path,
                        is_interrupted: self.state.last_break_at.is_some_and(|it| it + RECOVERY_PERIOD >= scheduled_at),
                    });
                }
            }
            verified.up = self.state.reply_count * header.request_size;
            self.state.pending.is_empty() && self.state.reply_count > plan.further_request_count
        } else {
            header.frames.is_none() && verified == ByteCounts { down: header.download_size, up: plan.upload_size }
        };
        let (state, elapsed) = (&mut self.state, now - self.start);
        state.time_to_first_byte.get_or_insert(elapsed);
        if plan.class == StreamClass::Control {
            return;
        }
        let stays_open = matches!(plan.class, StreamClass::Probe | StreamClass::Desktop)
            || plan.class == StreamClass::Idle && !generator.workload.close_idle;
        let is_completion = is_all_verified && !stays_open && state.completion_time.is_none();
        if is_completion {
            state.completion_time = Some(elapsed);
        }
        let previous = std::mem::replace(&mut state.verified_bytes, verified);
        let new_bytes = ByteCounts { down: verified.down - previous.down, up: verified.up - previous.up };
        if generator.is_in_window(now) {
            state.window_bytes += new_bytes;
        }
        self.end_pause(now);
        self.state.waiting_since = (!is_all_verified && !has_ended).then_some(now);
        generator.update_second(now, |second| {
            second.bytes += new_bytes;
            if is_completion && plan.class == StreamClass::Request {
                second.request_time.record(elapsed);
            }
        });
    }

    fn end_pause(&mut self, now: Instant) {
        let Some(start) = self.state.waiting_since.take() else { return };
        self.state.longest_pause = self.state.longest_pause.max(now - start);
        self.generator.update_second(now, |second| {
            if self.state.last_break_at.is_some_and(|time| time >= start) {
                second.pause.record(now - start);
            }
            // The service reports on uploaded frames only once a second.
            let is_upload_of_frames = self.plan.header.frames.is_some_and(|frames| frames.is_upload);
            if matches!(self.plan.class, StreamClass::Bulk | StreamClass::Transfer | StreamClass::Video)
                && !is_upload_of_frames
            {
                second.transfer_pause = second.transfer_pause.max(now - start);
            }
        });
    }

    fn record_result(mut self, result: &Result<Outcome, String>) {
        let now = Instant::now();
        self.end_pause(now);
        let Self { generator, plan, state, .. } = self;
        state.frame_meter.iter().for_each(|meter| meter.record_missing_frames(generator));
        if plan.class != StreamClass::Control {
            let unanswered = state.pending.iter().skip(usize::from(state.reply_count == 0));
            for &(scheduled_at, _) in unanswered.filter(|_| plan.class != StreamClass::Page) {
                generator.update_second(scheduled_at, |second| second.lost_keystroke_count += 1);
            }
            generator.update_second(now, |second| {
                second.closed_count += u64::from(state.open_time.is_some());
                if let Err(cause) = result {
                    *second.errors.entry(cause.clone()).or_default() += 1;
                    second.lost_stream_count += u64::from(state.open_time.is_some());
                }
            });
        }
        let mut measurements = generator.lock_measurements();
        if matches!(plan.class, StreamClass::Bulk | StreamClass::Video) {
            measurements.streams.push(StreamReport {
                class: plan.class,
                client_index: plan.client_index,
                service: generator.target.services[plan.service_index].name.clone(),
                window_bytes: state.window_bytes,
                // Set at the end of the run, when the length of the window is known.
                goodput_mbit_s: 0.0,
                longest_pause_ms: state.longest_pause.as_secs_f64() * 1e3,
            });
        }
        let class = measurements.classes.entry(plan.class).or_default();
        class.window_bytes += state.window_bytes;
        for (histogram, duration) in [
            (&mut class.open_time, state.open_time),
            (&mut class.time_to_first_byte, state.time_to_first_byte),
            (&mut class.completion_time, state.completion_time),
            (&mut class.longest_pause, state.time_to_first_byte.and(Some(state.longest_pause))),
        ] {
            duration.into_iter().for_each(|duration| histogram.record(duration));
        }
        match result {
            Ok(Outcome::Aborted) => class.aborted += 1,
            Ok(Outcome::Finished) => {
                class.finished += 1;
                class.finished_in_window += u64::from(generator.is_in_window(now));
            }
            Err(cause) => *class.errors.entry(cause.clone()).or_default() += 1,
        }
    }
}

fn read_report<T>(
    reports: &Option<Reports>,
    read: impl FnOnce(&weir_endpoint::StreamReport) -> Option<T>,
) -> Option<T> {
    read(reports.as_ref()?.borrow().as_ref()?)
}

/// Returns the lower median of a probe's `unloaded` round trips, or without any the lowest of `all`.
pub(crate) fn find_usual_round_trip<T: Copy + Ord>(unloaded: &mut [T], all: impl Iterator<Item = T>) -> Option<T> {
    unloaded.sort_unstable();
    unloaded.get(unloaded.len().saturating_sub(1) / 2).copied().or_else(|| all.min())
}

impl Keystrokes {
    fn schedule_keystroke(&mut self, previous: Instant) -> Option<Instant> {
        self.next_at = Some(previous + self.mean_interval.mul_f64(self.random.sample(Exp1)));
        self.next_at
    }

    /// Without a `path` the session is between circuits, so the keystrokes from `first_index` on used the previous one.
    fn set_path(&mut self, first_index: usize, path: Option<Path>) {
        if let Some(path) = path.filter(|path| self.log[first_index].path.as_deref() != Some(path)).map(Arc::new) {
            self.log[first_index..].iter_mut().for_each(|keystroke| keystroke.path = Some(path.clone()));
        }
    }

    /// Counts as lost the keystrokes that became due while the stream was closed.
    fn skip_keystrokes(&mut self, generator: &Generator) {
        while let Some(time) = self.next_at.filter(|&time| time < Instant::now()) {
            generator.update_second(time, |second| second.lost_keystroke_count += 1);
            self.schedule_keystroke(time);
        }
    }

    fn record_keystrokes(&self, generator: &Generator, class: StreamClass) {
        let is_unloaded = |keystroke: &&Keystroke| {
            generator.get_offset(keystroke.scheduled_at).is_some_and(|offset| offset < generator.workload.unloaded)
        };
        let mut unloaded: Vec<_> = self.log.iter().filter(is_unloaded).map(|keystroke| keystroke.round_trip).collect();
        let Some(usual) = find_usual_round_trip(&mut unloaded, self.log.iter().map(|it| it.round_trip)) else { return };
        let runs = self.log.chunk_by(|left, right| left.path == right.path);
        let minimums: Vec<_> = runs.clone().map(|run| (&run[0].path, run.iter().map(|it| it.elapsed).min())).collect();
        for run in runs {
            let path_minimum = minimums.iter().filter(|it| *it.0 == run[0].path).filter_map(|it| it.1).min();
            for keystroke in run {
                let added = keystroke.round_trip.saturating_sub(usual);
                let excess = keystroke.elapsed - path_minimum.unwrap_or_default();
                generator.update_second(keystroke.scheduled_at, |second| {
                    if class == StreamClass::Control {
                        return second.control_added.record(added);
                    }
                    second.round_trip.record(keystroke.round_trip);
                    second.added.record(added);
                    match keystroke.is_interrupted {
                        true => second.interrupted_excess.record(excess),
                        false => second.uninterrupted_excess.record(excess),
                    }
                });
            }
        }
    }
}
