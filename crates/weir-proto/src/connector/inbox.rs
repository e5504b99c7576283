//! How a worker asks another for something that only the owner of a link, or the server of a session, should do.

use std::{
    sync::{
        Arc, Weak,
        atomic::{AtomicU8, Ordering::Relaxed},
    },
    task::{Context, Wake, Waker},
};

use parking_lot::Mutex;

use super::{ConnectorSession, LinkCircuitKey, SessionHandle};
use crate::{
    endpoint::StreamKey,
    link::Attachment,
    wire::{Lane, Teardown},
};

pub(super) enum LinkCommand {
    WakeLane(Attachment, Lane),
    Destroy(LinkCircuitKey, Box<Teardown>),
}

/// No message carries data, so none needs flow control.
pub(super) enum Message {
    Link(LinkCommand),
    /// A socket of the session is ready.
    Serve(Weak<Mutex<ConnectorSession>>),
    /// The stream's turn to connect to its service has come.
    Connect(Weak<Mutex<ConnectorSession>>, StreamKey),
    /// At this time the stream had waited too long for its admission.
    Refuse(Weak<Mutex<ConnectorSession>>, StreamKey, crate::Instant),
    /// A new stream waits for the worker's next round.
    Admit,
    /// A quota ends the session, unless it has resumed meanwhile.
    Evict(Weak<Mutex<ConnectorSession>>),
    /// Shared state has changed, so the worker should not wait for its next tick.
    Tick,
}

#[derive(Default)]
pub(super) struct Inbox(Mutex<(Vec<Message>, Option<Waker>)>);

impl Inbox {
    pub fn post_message(&self, message: Message) {
        let mut state = self.0.lock();
        state.0.push(message);
        let waker = state.1.take();
        drop(state);
        waker.into_iter().for_each(Waker::wake);
    }

    /// `messages` must be empty. The two buffers change places, so neither is allocated again.
    pub fn take_messages(&self, messages: &mut Vec<Message>) {
        std::mem::swap(&mut self.0.lock().0, messages);
    }

    /// Returns whether a message waits, and otherwise arranges for the next one to wake the task.
    pub fn poll_ready(&self, context: &Context<'_>) -> bool {
        let (messages, waker) = &mut *self.0.lock();
        if messages.is_empty() {
            waker.get_or_insert_with(|| context.waker().clone()).clone_from(context.waker());
        }
        !messages.is_empty()
    }
}

/// Reaches a session's worker without the session's lock, and does not keep the session alive.
pub(super) struct SessionAddress {
    pub session: Weak<Mutex<ConnectorSession>>,
    /// The owner of the preferred subflow's link.
    pub worker_index: AtomicU8,
    pub inboxes: Arc<[Inbox]>,
}

impl SessionAddress {
    pub fn get_handle(&self) -> Option<SessionHandle> {
        self.session.upgrade().map(SessionHandle)
    }

    pub fn get_inbox(&self) -> &Inbox {
        &self.inboxes[usize::from(self.worker_index.load(Relaxed))]
    }
}

impl Wake for SessionAddress {
    fn wake(self: Arc<Self>) {
        self.get_inbox().post_message(Message::Serve(self.session.clone()));
    }
}
