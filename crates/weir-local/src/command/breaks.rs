//! Tells the user of `weir connect` that its stream was interrupted or has resumed.

use std::{
    io::{self, IsTerminal, Write},
    sync::mpsc::{SyncSender, sync_channel},
};

use weir_endpoint::{Event, ReportKind};

use super::output::format_seconds;

/// Further lines are dropped while standard error is blocked.
const MAX_QUEUED_LINES: usize = 64;

/// Prints on a thread of its own, because a blocked standard error must not stop an embedded client.
pub struct BreakPrinter {
    lines: SyncSender<String>,
    last_event: Option<Event>,
}

impl BreakPrinter {
    /// Returns `None` if no person reads standard error and a log has the events. An embedded client may have no log.
    pub fn start(is_embedded: bool) -> Option<Self> {
        let is_terminal = io::stderr().is_terminal();
        if !is_terminal && (!is_embedded || tracing::enabled!(tracing::Level::INFO)) {
            return None;
        }
        // ssh puts the terminal in raw mode, in which a line feed does not return the cursor.
        let line_ending = if is_terminal { "\r\n" } else { "\n" };
        let (lines, receiver) = sync_channel::<String>(MAX_QUEUED_LINES);
        std::thread::spawn(move || {
            receiver.into_iter().try_for_each(|line| io::stderr().write_all((line + line_ending).as_bytes()))
        });
        Some(Self { lines, last_event: None })
    }

    /// `event` is the stream's latest interruption or resumption, and may be repeated.
    pub fn print_event(&mut self, event: Event) {
        if self.last_event.as_ref() != Some(&event) {
            let _ = self.lines.try_send(format_event(&event, self.last_event.as_ref().is_some_and(is_interruption)));
            self.last_event = Some(event);
        }
    }
}

fn is_interruption(event: &Event) -> bool {
    event.event == ReportKind::Interrupted.event_name()
}

/// A resumption can replace its interruption before that is read, and then its line states both.
fn format_event(event: &Event, follows_interruption: bool) -> String {
    let Event { service, stream_id, sent_offset, confirmed_offset, .. } = event;
    let (reason, cause) = (event.reason.as_deref().unwrap_or_default(), event.detail.as_deref().unwrap_or_default());
    let message = if is_interruption(event) {
        let limit = event.lease_remaining_ms.map(|it| format!(" for up to {}", format_seconds(it)));
        format!("The stream to {service} was interrupted: {cause}. It waits for a path{}", limit.unwrap_or_default())
    } else if follows_interruption {
        format!("The stream to {service} has resumed")
    } else {
        format!("The stream to {service} was interrupted, and has resumed: {cause}")
    };
    format!(
        "weir: {message} [event={} reason={reason} stream_id={stream_id} sent_offset={sent_offset} \
         confirmed_offset={confirmed_offset}]",
        event.event
    )
}
