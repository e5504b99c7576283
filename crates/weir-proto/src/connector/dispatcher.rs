//! A worker's access to sessions. Whatever it leaves for later in one, the dispatcher routes or schedules.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::{Arc, Weak, atomic::Ordering::Relaxed},
    time::Duration,
};

use parking_lot::Mutex;

use super::{
    Connector, Session, SessionHandle,
    inbox::{LinkCommand, Message},
};
use crate::Instant;

/// Thousands of streams and sessions have timers, and a wakeup for each would cost more than their work.
const TIMER_STEP: Duration = Duration::from_millis(4);
/// From this load a worker lends sessions to the least busy one, if that has `LENDING_MARGIN_PERCENT` less.
const LENDING_PERCENT: u8 = 90;
const LENDING_MARGIN_PERCENT: u8 = 10;
/// Below this load a worker serves all of its own sessions.
const RECLAIM_PERCENT: u8 = 50;

impl Connector {
    /// The driver reports the load of this worker's thread about 20 times a second.
    pub fn record_recent_load(&mut self, cpu_percent: u8) {
        self.links.record_cpu_load(cpu_percent);
        let percents = &self.shared.recent_percents;
        let previous_percent = percents[usize::from(self.worker_index)].swap(cpu_percent, Relaxed);
        let percent = cpu_percent.min(previous_percent);
        let least_busy = percents.iter().map(|percent| percent.load(Relaxed)).zip(0..=u8::MAX).min();
        let can_borrow = |&(other, _): &(u8, u8)| percent >= LENDING_PERCENT.max(other + LENDING_MARGIN_PERCENT);
        self.dispatcher.next_borrower_index = least_busy.filter(can_borrow).map(|(_, index)| index);
    }
}

pub(super) struct Dispatcher {
    worker_index: u8,
    next_borrower_index: Option<u8>,
    /// For this worker's own links, which may be borrowed while a session is in use.
    pub link_commands: Vec<LinkCommand>,
    /// Sessions that the driver must serve.
    pub ready_sessions: VecDeque<SessionHandle>,
    /// By deadline and session number. An entry stays if another worker takes over the timer, and then finds nothing due.
    timers: BTreeMap<(Instant, u64), Weak<Mutex<Session>>>,
}

impl Dispatcher {
    pub fn new(worker_index: u8) -> Self {
        let (link_commands, ready_sessions, timers) = Default::default();
        Self { worker_index, next_borrower_index: None, link_commands, ready_sessions, timers }
    }

    /// `operation` must not lock another session.
    pub fn use_session<R>(&mut self, handle: &SessionHandle, operation: impl FnOnce(&mut Session) -> R) -> R {
        let session = &mut *handle.0.lock();
        let had_events = session.engine.has_events();
        let result = operation(session);
        self.route_link_commands(session);
        self.schedule_timer(session);
        self.assign_worker(session);
        // An event is handled where it arises, which spares a hedged keystroke the second thread.
        let worker_index = session.borrower_index.unwrap_or(self.worker_index);
        // Earlier events have put the session in a queue already.
        if session.engine.has_events() && !(had_events && session.queued_at == Some(worker_index)) {
            session.queued_at = Some(worker_index);
            if worker_index == self.worker_index {
                self.ready_sessions.push_back(handle.clone());
            } else {
                session.create_waker().wake();
            }
        }
        result
    }

    /// Chooses the worker that serves the session's sockets. Links can carry very unequal loads, so a full worker lends
    /// that work, for the first session that it uses after each load report. That favors the busy sessions.
    fn assign_worker(&mut self, session: &mut Session) {
        let Some(owner_index) = session.find_preferred_circuit().map(|circuit| circuit.worker_index) else { return };
        if session.get_worker_index() == self.worker_index {
            session.borrower_index = self.next_borrower_index.take().or(session.borrower_index);
        }
        let owner_percent = &session.shared.recent_percents[usize::from(owner_index)];
        session.borrower_index.take_if(|index| *index == owner_index || owner_percent.load(Relaxed) < RECLAIM_PERCENT);
        session.address.worker_index.store(session.borrower_index.unwrap_or(owner_index), Relaxed);
    }

    fn route_link_commands(&mut self, session: &mut Session) {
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

    fn schedule_timer(&mut self, session: &mut Session) {
        let deadline = session.engine.next_deadline().round_up(TIMER_STEP);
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
        while self.next_deadline() <= now {
            let Some(session): Option<Arc<_>> = self.timers.pop_first().and_then(|(_, it)| it.upgrade()) else {
                continue;
            };
            self.use_session(&SessionHandle(session), |session| session.engine.handle_timeout(now));
        }
    }
}
