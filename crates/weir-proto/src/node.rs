//! The interface between a protocol state machine and whatever performs its I/O.

use crate::{
    Instant,
    link::{Connection, Incoming, LinkEvent, LinkId, LinkTable},
    wire::CloseReason,
};

/// A driver repeats these steps:
///
/// 1. It reports connections through [`LinkTable`] and passes each received record to [`Node::handle_record`].
/// 2. It calls [`Node::advance`], and again without waiting for as long as that returns `true`.
/// 3. It performs each [`LinkTable::poll_action`]. For `Transmit` it calls [`Node::poll_transmit`] until that
///    returns 0 or the socket is full, and in the second case again when the socket has room. It does so for
///    the interactive connection and for each of [`crate::link::Link::get_bulk_outputs`].
/// 4. It waits for I/O or for [`Node::next_deadline`].
pub trait Node {
    /// What a link stores beside each of its circuits.
    type Circuit: Copy;

    fn links(&mut self) -> &mut LinkTable<Self::Circuit>;

    /// Runs expired timers and a bounded amount of deferred work. Returns whether deferred work remains.
    fn advance(&mut self, now: Instant) -> bool;

    fn next_deadline(&self) -> Instant;

    /// Writes the plaintext of one record to `buffer`, of at least `MIN_RECORD_CAPACITY` bytes, and returns its length.
    fn poll_transmit(&mut self, now: Instant, link: LinkId, connection: Connection, buffer: &mut [u8]) -> usize;

    /// Handles what [`Node::handle_record`] found in a record. An error closes the link.
    fn handle_incoming(
        &mut self,
        now: Instant,
        link: LinkId,
        incoming: Incoming<'_, Self::Circuit>,
    ) -> Result<(), CloseReason>;

    fn handle_link_event(&mut self, now: Instant, link: LinkId, event: LinkEvent<Self::Circuit>);

    /// A dial has failed because this process can open no further socket, or its proxy allows no further connection.
    fn handle_connection_shortage(&mut self, _now: Instant) {}

    fn handle_record(&mut self, now: Instant, link: LinkId, connection: Connection, record: &mut [u8]) {
        self.links().note_received(now, link);
        self.handle_items(now, link, connection, record);
        while let Some(mut runs) = self.links().take_early_record(link) {
            self.handle_items(now, link, Connection::Interactive, &mut runs);
        }
        self.process_link_events(now);
    }

    fn handle_items(&mut self, now: Instant, link: LinkId, connection: Connection, mut record: &mut [u8]) {
        while let Some(incoming) = self.links().read_incoming(now, link, connection, &mut record) {
            if let Err(reason) = self.handle_incoming(now, link, incoming) {
                self.links().close(link, reason);
            }
        }
    }

    fn process_link_events(&mut self, now: Instant) {
        while let Some((link, event)) = self.links().poll_event() {
            self.handle_link_event(now, link, event);
        }
    }
}
