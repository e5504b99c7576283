//! Joins the applications to the stream engines of their client and connector.

use weir_proto::{endpoint::StreamEvent, wire::Reason};

use crate::{
    Failure, Side, Simulation, StreamEnd, StreamHandle,
    clock::Event,
    get_service_name,
    process::{Machine, StreamAddress, Task, use_session},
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
            Err(reason) => return self.check_loss(handle, reason, self.clock.now),
        };
        let end = stream.client.insert(StreamEnd::new(now, state.host, worker, (0, key), &stream.plan.client));
        if stream.plan.is_optimistic {
            end.start_writing(now);
        }
        state.streams.insert((0, key), handle);
        state.unopened_streams.insert(key);
        self.run_application(worker, handle, Side::Client)
    }

    /// Runs before a client transmits, so that each `Open` that reaches a connector has a known id.
    pub(crate) fn observe_client_streams(&mut self, worker: usize) -> Result<(), Failure> {
        let state = &mut self.workers[worker];
        let Machine::Client(client) = &mut state.machine else { return Ok(()) };
        let mut withdrawn_handles = Vec::new();
        for &key in &state.unopened_streams {
            let Some(report) = client.engine().describe_stream(self.clock.now, key) else { continue };
            let handle = state.streams[&(0, key)];
            self.handles_by_id.insert(report.stream_id, handle);
            let id = report.peer.map(|_| report.stream_id);
            if self.attempt_ids.insert(handle.0, id).is_some_and(|previous| previous != id) {
                withdrawn_handles.push(handle);
            }
        }
        for handle in withdrawn_handles {
            self.withdraw_service_end(handle)?;
        }
        self.record_exposures(worker);
        Ok(())
    }

    /// The client has left the attempt that the service accepted. No byte of it may ever arrive.
    fn withdraw_service_end(&mut self, handle: StreamHandle) -> Result<(), Failure> {
        let Some(end) = self.streams[handle.0].service.take() else { return Ok(()) };
        if end.delivered_bytes > 0 {
            return Err(self.create_stream_failure(handle, "an open was repeated after the service received data"));
        }
        // What that connection has sent is void, and the stream waits for its open again.
        self.streams[handle.0].client.iter_mut().for_each(|client| client.waiting_since = None);
        if !end.is_closed() {
            let (first_worker, address) = (self.get_first_worker(end.worker), (end.session_number, end.key));
            self.workers[first_worker].streams.remove(&address);
            self.add_empty_connection(end.worker, handle, address)?;
        }
        Ok(())
    }

    fn add_empty_connection(
        &mut self,
        worker: usize,
        handle: StreamHandle,
        address: StreamAddress,
    ) -> Result<(), Failure> {
        let first_worker = self.get_first_worker(worker);
        self.workers[first_worker].empty_connections.insert(address, handle);
        self.check_empty_connection(worker, address)
    }

    fn check_empty_connection(
        &mut self,
        worker: usize,
        address @ (session_number, key): StreamAddress,
    ) -> Result<(), Failure> {
        let Some(&handle) = self.workers[self.get_first_worker(worker)].empty_connections.get(&address) else {
            return Ok(());
        };
        let now = self.clock.now;
        let has_data = self.workers[worker].machine.use_engine(session_number, |engine| {
            // Like any driver, it answers a `Ready` event by asking for capacity. Its socket has nothing to read.
            engine.reserve_send_capacity(key);
            engine.write_stream(now, key, &[]);
            engine.confirm_delivery(now, key, 0);
            !engine.peek_stream(key)[0].is_empty()
        });
        match has_data {
            Some(true) => Err(self.create_stream_failure(handle, "a withdrawn open has delivered data")),
            _ => Ok(()),
        }
    }

    fn get_first_worker(&self, worker: usize) -> usize {
        self.processes[self.workers[worker].host.0].workers.start
    }

    pub(crate) fn finish_connect(
        &mut self,
        worker: usize,
        handle: StreamHandle,
        address @ (session_number, key): StreamAddress,
    ) -> Result<(), Failure> {
        let first_worker = self.get_first_worker(worker);
        let (now, stream, machine) = (self.clock.now, &mut self.streams[handle.0], &mut self.workers[worker].machine);
        let Some(report) = machine.describe_stream(now, address) else { return Ok(()) };
        let Machine::Connector(connector) = machine else { unreachable!("only connectors connect") };
        if stream.refused_count < stream.plan.refusal_count {
            stream.refused_count += 1;
            use_session(connector, session_number, |session| session.refuse_stream(now, key, Reason::ServiceDown));
            return Ok(());
        }
        if self.attempt_ids.get(&handle.0).is_some_and(|id| *id != Some(report.stream_id)) {
            use_session(connector, session_number, |session| session.accept_stream(now, key));
            return self.add_empty_connection(worker, handle, address);
        }
        if stream.service.is_some() {
            return Err(self.create_stream_failure(handle, "the service was connected a second time"));
        }
        use_session(connector, session_number, |session| session.accept_stream(now, key));
        let state = &mut self.workers[first_worker];
        let end = stream.service.insert(StreamEnd::new(now, state.host, worker, address, &stream.plan.service));
        end.opened_at = Some(now);
        end.start_writing(now);
        end.reports.extend(state.early_reports.remove(&address).into_iter().flatten());
        state.streams.insert(address, handle);
        self.run_application(worker, handle, Side::Service)
    }

    /// Any `worker` of the stream's process may do this.
    pub(crate) fn run_application(&mut self, worker: usize, handle: StreamHandle, side: Side) -> Result<(), Failure> {
        let (now, stream) = (self.clock.now, &mut self.streams[handle.0]);
        // The task of a withdrawn end can outlast it.
        if side == Side::Service && stream.service.as_ref().is_none_or(|end| end.host != self.workers[worker].host) {
            return Ok(());
        }
        let StreamEnd { session_number, delivered_bytes, .. } = *stream.split_ends(side).0;
        let result =
            self.workers[worker].machine.use_engine(session_number, |it| stream.run_application(now, side, it));
        let wake_at = match result {
            // The stream's last event is on its way.
            None => return Ok(()),
            Some(Ok(wake_at)) => wake_at,
            Some(Err(message)) => return Err(self.create_stream_failure(handle, &format!("{side:?}: {message}"))),
        };
        let (end, _) = stream.split_ends(side);
        if (wake_at < end.wake_at || end.wake_at <= now)
            && std::mem::replace(&mut end.wake_at, wake_at) != wake_at
            && wake_at != weir_proto::Instant::NEVER
        {
            self.clock.schedule(wake_at, Event::Task(worker, Task::RunApplication(handle, side)));
        }
        stream
            .update_waits(now, side, delivered_bytes)
            .map_or(Ok(()), |since| self.check_data_wait(handle, side, since))
    }

    /// Returns whether there were any.
    pub(crate) fn handle_stream_events(&mut self, worker: usize) -> Result<bool, Failure> {
        let mut has_had_events = false;
        while let events = self.workers[worker].machine.take_stream_events()
            && !events.is_empty()
        {
            has_had_events = true;
            events.into_iter().try_for_each(|(number, event)| self.handle_stream_event(worker, number, event))?;
        }
        Ok(has_had_events)
    }

    fn handle_stream_event(&mut self, worker: usize, session_number: u64, event: StreamEvent) -> Result<(), Failure> {
        let first_worker = self.get_first_worker(worker);
        let (now, state) = (self.clock.now, &mut self.workers[first_worker]);
        let side = if matches!(state.machine, Machine::Client(_)) { Side::Client } else { Side::Service };
        if let StreamEvent::Report(key, report) | StreamEvent::Closed(key, _, report) = &event
            && let Some(Reason::Protocol(violation)) = report.cause.as_ref().map(|cause| cause.reason)
            && let Some(&handle) = state.streams.get(&(session_number, *key))
            && self.streams[handle.0].client.is_some()
            && !self.has_forged_cells
        {
            return Err(self.create_stream_failure(handle, &format!("an honest peer exceeded a limit: {violation}")));
        }
        match event {
            StreamEvent::Connect(key, _) => {
                let report = self.workers[worker].machine.describe_stream(now, (session_number, key));
                // A stream that no planned application opened gets no answer from the service.
                if let Some(&handle) = report.and_then(|report| self.handles_by_id.get(&report.stream_id)) {
                    let finish_at = now + self.streams[handle.0].plan.accept_delay;
                    self.clock
                        .schedule(finish_at, Event::Task(worker, Task::FinishConnect(handle, (session_number, key))));
                }
            }
            StreamEvent::Opened(key) => {
                state.unopened_streams.remove(&key);
                let handle = state.streams[&(session_number, key)];
                let (end, _) = self.streams[handle.0].split_ends(side);
                end.opened_at = Some(now);
                end.start_writing(now);
                self.run_application(worker, handle, side)?;
            }
            StreamEvent::Ready(key) | StreamEvent::Check(key) => {
                if let Some(&handle) = state.streams.get(&(session_number, key)) {
                    self.run_application(worker, handle, side)?;
                }
                self.check_empty_connection(worker, (session_number, key))?;
            }
            StreamEvent::Report(key, report) => match state.streams.get(&(session_number, key)) {
                Some(&handle) => self.record_report(handle, side, *report, None)?,
                None => {
                    let exposure = self.handles_by_id.get(&report.stream_id).copied().zip(report.cause.clone());
                    state.early_reports.entry((session_number, key)).or_default().push((now, *report));
                    exposure.into_iter().for_each(|(handle, cause)| self.record_late_exposure(handle, &cause));
                }
            },
            StreamEvent::Closed(key, outcome, report) => {
                state.unopened_streams.remove(&key);
                state.early_reports.remove(&(session_number, key));
                state.empty_connections.remove(&(session_number, key));
                if let Some(handle) = state.streams.remove(&(session_number, key)) {
                    self.record_report(handle, side, *report, Some(outcome))?;
                }
            }
        }
        Ok(())
    }
}
