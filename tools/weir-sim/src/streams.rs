//! Joins the applications to the stream engines of their client and connector.

use weir_proto::{
    endpoint::{StreamEvent, StreamKey},
    wire::Reason,
};

use crate::{
    Failure, Side, Simulation, StreamEnd, StreamHandle,
    clock::Event,
    get_service_name,
    process::{Machine, Task},
};

impl Simulation {
    /// Forgets the stream's round trips so far.
    pub fn reset_latencies(&mut self, handle: StreamHandle) {
        self.streams[handle.0].latency_micros.reset();
    }

    pub(crate) fn open_stream(&mut self, worker: usize, handle: StreamHandle) -> Result<(), Failure> {
        let (now, stream, state) = (self.clock.now, &mut self.streams[handle.0], &mut self.workers[worker]);
        let Machine::Client(client) = &mut state.machine else { panic!("client_host of {handle:?} is not a client") };
        stream.has_started = true;
        let key = match client.open_stream(now, get_service_name(stream.plan.site), stream.plan.isolation_key) {
            Ok(key) => key,
            Err(reason) => return self.check_loss(handle, reason),
        };
        let end = stream.client.insert(StreamEnd::new(now, state.host, worker, key, &stream.plan.client));
        if stream.plan.is_optimistic {
            end.start_writing(now);
        }
        state.streams.insert(key, handle);
        state.unopened_streams.insert(key);
        self.run_application(handle, Side::Client)
    }

    /// Runs before a client transmits, so that each `Open` that reaches a connector has a known id.
    pub(crate) fn observe_client_streams(&mut self, worker: usize) {
        let state = &mut self.workers[worker];
        let Some(engine) = state.machine.get_engine() else { return };
        for &key in &state.unopened_streams {
            let id = engine.describe_stream(self.clock.now, key).map(|report| report.stream_id);
            self.handles_by_id.extend(id.map(|id| (id, state.streams[&key])));
        }
        self.record_exposures(worker);
    }

    pub(crate) fn finish_connect(
        &mut self,
        worker: usize,
        handle: StreamHandle,
        key: StreamKey,
    ) -> Result<(), Failure> {
        let (now, stream, state) = (self.clock.now, &mut self.streams[handle.0], &mut self.workers[worker]);
        if state.machine.get_engine().and_then(|engine| engine.describe_stream(now, key)).is_none() {
            return Ok(());
        }
        let Machine::Connector(connector) = &mut state.machine else { unreachable!("only connectors connect") };
        if stream.refused_count < stream.plan.refusal_count {
            stream.refused_count += 1;
            connector.refuse_stream(now, key, Reason::ServiceDown);
            return Ok(());
        }
        if stream.service.is_some() {
            return Err(self.create_stream_failure(handle, "the service was connected a second time"));
        }
        connector.accept_stream(now, key);
        let end = stream.service.insert(StreamEnd::new(now, state.host, worker, key, &stream.plan.service));
        end.opened_at = Some(now);
        end.start_writing(now);
        end.reports.extend(state.early_reports.remove(&key).into_iter().flatten());
        state.streams.insert(key, handle);
        self.run_application(handle, Side::Service)
    }

    pub(crate) fn run_application(&mut self, handle: StreamHandle, side: Side) -> Result<(), Failure> {
        let (now, stream) = (self.clock.now, &mut self.streams[handle.0]);
        let worker = stream.split_ends(side).0.worker;
        let engine = self.workers[worker].machine.get_engine().expect("a stream's worker is an endpoint");
        let wake_at = match stream.run_application(now, side, engine) {
            Ok(wake_at) => wake_at,
            Err(message) => return Err(self.create_stream_failure(handle, &format!("{side:?}: {message}"))),
        };
        let (end, _) = stream.split_ends(side);
        if (wake_at < end.wake_at || end.wake_at <= now)
            && std::mem::replace(&mut end.wake_at, wake_at) != wake_at
            && wake_at != weir_proto::Instant::NEVER
        {
            self.clock.schedule(wake_at, Event::Task(worker, Task::RunApplication(handle, side)));
        }
        Ok(())
    }

    /// Returns whether there were any.
    pub(crate) fn handle_stream_events(&mut self, worker: usize) -> Result<bool, Failure> {
        let mut has_had_events = false;
        while let Some(event) = self.workers[worker].machine.poll_stream_event() {
            has_had_events = true;
            self.handle_stream_event(worker, event)?;
        }
        Ok(has_had_events)
    }

    fn handle_stream_event(&mut self, worker: usize, event: StreamEvent) -> Result<(), Failure> {
        let (now, state) = (self.clock.now, &mut self.workers[worker]);
        let side = if matches!(state.machine, Machine::Client(_)) { Side::Client } else { Side::Service };
        match event {
            StreamEvent::Connect(key, _) => {
                let report = state.machine.get_engine().and_then(|engine| engine.describe_stream(now, key));
                // A stream that no planned application opened gets no answer from the service.
                if let Some(&handle) = report.and_then(|report| self.handles_by_id.get(&report.stream_id)) {
                    let finish_at = now + self.streams[handle.0].plan.accept_delay;
                    self.clock.schedule(finish_at, Event::Task(worker, Task::FinishConnect(handle, key)));
                }
            }
            StreamEvent::Opened(key) => {
                state.unopened_streams.remove(&key);
                let handle = state.streams[&key];
                let (end, _) = self.streams[handle.0].split_ends(side);
                end.opened_at = Some(now);
                end.start_writing(now);
                self.run_application(handle, side)?;
            }
            StreamEvent::Ready(key) | StreamEvent::Check(key) => {
                if let Some(&handle) = state.streams.get(&key) {
                    self.run_application(handle, side)?;
                }
            }
            StreamEvent::Report(key, report) => match state.streams.get(&key) {
                Some(&handle) => self.record_report(handle, side, *report, None)?,
                None => {
                    let exposure = self.handles_by_id.get(&report.stream_id).copied().zip(report.cause.clone());
                    state.early_reports.entry(key).or_default().push((now, *report));
                    exposure.into_iter().for_each(|(handle, cause)| self.record_late_exposure(handle, &cause));
                }
            },
            StreamEvent::Closed(key, outcome, report) => {
                state.unopened_streams.remove(&key);
                state.early_reports.remove(&key);
                if let Some(handle) = state.streams.remove(&key) {
                    self.record_report(handle, side, *report, Some(outcome))?;
                }
            }
        }
        Ok(())
    }
}
