//! What the owner of a stream hands to the pump, and what it is told in return.

use std::{
    pin::Pin,
    task::{Context, Poll},
    time::Duration,
};

use tokio::{
    sync::{oneshot, watch},
    time::{Sleep, sleep},
};
use weir_directory::Name;
use weir_proto::{
    endpoint::{ReportKind, StreamReport},
    wire::{Outcome, Reason},
};

use super::ApplicationSocket;

/// The engine has no event for a confirmation, so it is asked this often while one is outstanding.
const CONFIRMATION_INTERVAL: Duration = Duration::from_millis(100);

/// The result of opening a stream for a socket. A refusal gives the socket back, for an error reply.
pub(crate) type OpenResult = Result<(), (Reason, Option<ApplicationSocket>)>;

/// Sees each chunk of an application's data before it is sent, until it returns `Allow` or `Reset`.
pub type InputFilter = Box<dyn FnMut(&[u8]) -> Option<Verdict> + Send>;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Verdict {
    Allow,
    /// Discards the chunk and any held ones, and resets the stream.
    Reset,
    /// Holds the chunk back for up to 3 s, until the filter gives another answer to a later one.
    Hold,
}

pub(crate) struct Attachment {
    pub socket: ApplicationSocket,
    /// An error that has already been taken from `socket`, which may still hold input.
    pub socket_error: Option<std::io::Error>,
    /// Sent before anything that is read from the socket.
    pub initial_data: Vec<u8>,
    /// Written to the socket when the service has accepted, before any of its data.
    pub success_reply: Vec<u8>,
    pub input_filter: Option<InputFilter>,
    pub owner: Owner,
    pub rate_limited_service: Option<Name>,
}

impl Attachment {
    pub fn new(socket: ApplicationSocket, owner: Owner) -> Self {
        let (initial_data, success_reply, input_filter, rate_limited_service) = Default::default();
        Self { socket, socket_error: None, initial_data, success_reply, input_filter, owner, rate_limited_service }
    }
}

/// Who is told how a stream opens and ends.
#[derive(Default)]
pub(crate) struct Owner {
    pub open_result: Option<oneshot::Sender<OpenResult>>,
    pub reports: Option<watch::Sender<Option<Box<StreamReport>>>>,
    pub confirmed_offset: Option<watch::Sender<u64>>,
    pub confirmation_timer: Option<Pin<Box<Sleep>>>,
    pub peer_reset: Option<oneshot::Sender<()>>,
    pub reset_announcement: Option<oneshot::Receiver<()>>,
    pub is_open: bool,
    /// The socket leads to a service, and not to a client's application.
    pub is_connector: bool,
    /// That of the application's socket, if the TUN device joins it to the stream's.
    pub application_address: Option<std::net::SocketAddr>,
}

impl Owner {
    /// If `offset` is below `sent_offset`, the waker of `context` asks for another call.
    pub(super) fn send_confirmed_offset(&mut self, context: &mut Context<'_>, offset: u64, sent_offset: u64) {
        self.confirmed_offset.take_if(|sender| sender.is_closed());
        let Some(sender) = self.confirmed_offset.as_ref().filter(|_| self.is_open) else { return };
        sender.send_if_modified(|previous| std::mem::replace(previous, offset.max(*previous)) < offset);
        let create_timer = || Box::pin(sleep(CONFIRMATION_INTERVAL));
        while offset < sent_offset
            && self.confirmation_timer.get_or_insert_with(create_timer).as_mut().poll(context).is_ready()
        {
            self.confirmation_timer = None;
        }
    }

    pub(super) fn notify_opened(&mut self, report: Option<Box<StreamReport>>) {
        self.is_open = true;
        self.open_result.take().into_iter().for_each(|sender| drop(sender.send(Ok(()))));
        report.iter().for_each(|report| self.send_report(report));
    }

    /// Returns `true` once, when the owner has announced its application's reset. That wakes the waker of `context`.
    pub(super) fn take_reset_announcement(&mut self, context: &mut Context<'_>) -> bool {
        let Some(Poll::Ready(result)) = self.reset_announcement.as_mut().map(|it| Pin::new(it).poll(context)) else {
            return false;
        };
        self.reset_announcement = None;
        result.is_ok()
    }

    pub(super) fn notify_peer_reset(&mut self) {
        self.peer_reset.take().into_iter().for_each(|sender| _ = sender.send(()));
    }

    pub(super) fn send_report(&self, report: &StreamReport) {
        // Without `open_result`, the owner takes any report but a final one as the sign that the service has accepted.
        if !self.is_open
            && self.open_result.is_none()
            && matches!(report.kind, ReportKind::Interrupted | ReportKind::Resumed)
        {
            return;
        }
        self.reports.iter().for_each(|reports| drop(reports.send_replace(Some(Box::new(report.clone())))));
    }

    /// Returns the socket, unless it has gone back to the owner with a refusal.
    pub(super) fn notify_closed(
        self,
        outcome: Outcome,
        mut report: Box<StreamReport>,
        socket: ApplicationSocket,
    ) -> Option<ApplicationSocket> {
        // A refusal promises that the service got nothing, but data follows an `Open` before it is answered.
        if !self.is_open && (report.sent_offset == 0 || matches!(outcome, Outcome::Refused(_))) {
            report.kind = ReportKind::Refused;
        }
        self.send_report(&report);
        match (outcome, self.open_result) {
            (Outcome::Refused(reason) | Outcome::Reset(reason), Some(sender)) => {
                drop(sender.send(Err((reason, Some(socket)))));
                None
            }
            _ => Some(socket),
        }
    }
}
