//! Tells one task which of its many sockets woke it.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    task::{Context, Wake, Waker},
};

use parking_lot::Mutex;

pub struct ReadyQueue<T>(Arc<Mutex<State<T>>>);

struct State<T> {
    tokens: Vec<T>,
    task: Option<Waker>,
}

impl<T> Default for ReadyQueue<T> {
    fn default() -> Self {
        Self(Arc::new(Mutex::new(State { tokens: Vec::new(), task: None })))
    }
}

impl<T: Copy + Send + Sync + 'static> ReadyQueue<T> {
    pub fn create_waker(&self, token: T) -> TokenWaker<T> {
        let inner = Arc::new(Inner { state: self.0.clone(), token, is_queued: AtomicBool::new(false) });
        TokenWaker { waker: inner.clone().into(), inner }
    }

    /// Returns the tokens that have been woken. The owner of each calls [`TokenWaker::rearm`] before it polls.
    pub fn take_tokens(&self, tokens: &mut Vec<T>) {
        tokens.append(&mut self.0.lock().tokens);
    }

    /// Returns whether any token is waiting, and otherwise arranges for the task to be woken by the next.
    pub fn poll_ready(&self, context: &Context<'_>) -> bool {
        let mut state = self.0.lock();
        if state.tokens.is_empty() {
            state.task = Some(context.waker().clone());
        }
        !state.tokens.is_empty()
    }
}

/// Puts its token in the queue, once until it is rearmed.
pub struct TokenWaker<T> {
    inner: Arc<Inner<T>>,
    waker: Waker,
}

struct Inner<T> {
    state: Arc<Mutex<State<T>>>,
    token: T,
    is_queued: AtomicBool,
}

impl<T> TokenWaker<T> {
    pub fn rearm(&self) {
        self.inner.is_queued.swap(false, Ordering::AcqRel);
    }

    pub fn context(&self) -> Context<'_> {
        Context::from_waker(&self.waker)
    }

    pub fn wake(&self) {
        self.waker.wake_by_ref();
    }
}

impl<T: Copy + Send + Sync + 'static> Wake for Inner<T> {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        if self.is_queued.swap(true, Ordering::AcqRel) {
            return;
        }
        let mut state = self.state.lock();
        state.tokens.push(self.token);
        let task = state.task.take();
        drop(state);
        task.into_iter().for_each(Waker::wake);
    }
}
