//! A worker's access to sessions. Whatever it leaves for later in one, the dispatcher routes or schedules.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::{Weak, atomic::Ordering::Relaxed},
    time::Duration,
};

use parking_lot::Mutex;

use super::{
    ConnectorSession, SessionHandle,
    inbox::{LinkCommand, Message},
};
use crate::Instant;

/// Thousands of streams and sessions have timers, and a wakeup for each would cost more than their work.
const TIMER_STEP: Duration = Duration::from_millis(4);

pub(super) struct Dispatcher {
    worker_index: u8,
    /// For this worker's own links, which may be borrowed while a session is in use.
    pub link_commands: Vec<LinkCommand>,
    /// Sessions that the driver must serve.
    pub ready_sessions: VecDeque<SessionHandle>,
    /// By deadline and session number. An entry stays if another worker takes over the timer, and then finds nothing due.
    timers: BTreeMap<(Instant, u64), Weak<Mutex<ConnectorSession>>>,
}

impl Dispatcher {
    pub fn new(worker_index: u8) -> Self {
        let (link_commands, ready_sessions, timers) = Default::default();
        Self { worker_index, link_commands, ready_sessions, timers }
    }

    /// `operation` must not lock another session.
    pub fn use_session<R>(&mut self, handle: &SessionHandle, operation: impl FnOnce(&mut ConnectorSession) -> R) -> R {
        let session = &mut *handle.0.lock();
        let had_events = session.engine.has_events();
        let result = operation(session);
        session.update_parking();
        session.invalidate_statistics(handle);
        self.route_link_commands(session);
        self.schedule_timer(session);
        // Earlier events have put the session in a queue already.
        if session.engine.has_events() && !(had_events && session.queued_at == Some(self.worker_index)) {
            session.queued_at = Some(self.worker_index);
            self.ready_sessions.push_back(handle.clone());
        }
        if let Some(circuit) = session.find_preferred_circuit() {
            session.address.worker_index.store(circuit.worker_index, Relaxed);
        }
        result
    }

    fn route_link_commands(&mut self, session: &mut ConnectorSession) {
        let wakes = session.engine.drain_wakes().filter_map(|(key, lane)| {
            let circuit = session.circuits.iter().find(|circuit| circuit.key == key)?;
            Some((circuit.worker_index, LinkCommand::WakeLane(circuit.attachment, lane)))
        });
        for (worker_index, command) in wakes.chain(std::mem::take(&mut session.teardowns)) {
            if worker_index == self.worker_index {
                self.link_commands.push(command);
            } else {
                session.shared.inboxes[usize::from(worker_index)].post_message(Message::Link(command));
            }
        }
    }

    fn schedule_timer(&mut self, session: &mut ConnectorSession) {
        let deadline = session.next_deadline().round_up(TIMER_STEP);
        let (queued_deadline, worker_index) = session.timer;
        if deadline == queued_deadline {
            return;
        }
        if worker_index == self.worker_index {
            self.timers.remove(&(queued_deadline, session.number));
        }
        if deadline != Instant::NEVER {
            self.timers.insert((deadline, session.number), session.address.session.clone());
        }
        session.timer = (deadline, self.worker_index);
    }

    pub fn next_deadline(&self) -> Instant {
        self.timers.first_key_value().map_or(Instant::NEVER, |(&(deadline, _), _)| deadline)
    }

    pub fn handle_timeout(&mut self, now: Instant) {
        while let Some(entry) = self.timers.first_entry().filter(|entry| entry.key().0 <= now) {
            let (timer, Some(session)) = ((entry.key().0, self.worker_index), entry.remove().upgrade()) else {
                continue;
            };
            self.use_session(&SessionHandle(session), |session| {
                // The handler may set the deadline that has just expired, which then needs a new entry.
                if session.timer == timer {
                    session.timer.0 = Instant::NEVER;
                }
                session.handle_timeout(now);
            });
        }
    }
}
