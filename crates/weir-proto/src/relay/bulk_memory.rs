//! Reserves what a link's bulk connections may hold however full the budget is.

use weir_directory::Role;

use super::{Relay, neighbors::LINK_RESERVATION};
use crate::{
    Instant,
    link::{Connection, LinkId, MEMORY_REFUSAL, Peer},
    wire::CloseReason,
};

/// The least allowance of a socket, and the smallest write that it has not taken.
const BULK_CONNECTION_RESERVATION: usize = 11 << 9;

impl Relay {
    /// Credit gives way to bulk connections, so only circuits, links and sockets can have one refused. A link's first one
    /// keeps transfers from delaying keystrokes, and passes a relay that is full of circuits, as do those of neighbors.
    pub(super) fn accept_bulk_connection(
        &mut self,
        now: Instant,
        peer: &Peer,
        (token, index): (u64, u8),
    ) -> Result<LinkId, CloseReason> {
        let id = self.links.find_bulk_link(peer, token, index).ok_or(CloseReason::Idle)?;
        let (pool, count) = (&self.shared.credit_pool, self.links.get(id).map_or(0, |it| it.count_bulk_connections()));
        let headroom = pool.get_bulk_connection_headroom(count == 0 || peer.role != Role::Client);
        let size = get_link_reservation(count + 1);
        if let Some(reservation) = self.link_states.get_mut(id).and_then(|state| state.reservation.as_mut())
            && size > reservation.size()
            && !reservation.try_resize(size, headroom)
        {
            return Err(MEMORY_REFUSAL);
        }
        self.links.handle_connected(now, id, Connection::Bulk(index));
        Ok(id)
    }

    /// Returns the reservation of connections that have closed, and adds that of those which this relay has dialed.
    pub(super) fn update_bulk_reservation(&mut self, id: LinkId) {
        let reservation = self.link_states.get_mut(id).and_then(|state| state.reservation.as_mut());
        if let Some((reservation, link)) = reservation.zip(self.links.get(id)) {
            let _ = reservation.try_resize(get_link_reservation(link.count_bulk_connections()), 0);
        }
    }
}

fn get_link_reservation(bulk_connection_count: usize) -> usize {
    LINK_RESERVATION + bulk_connection_count * BULK_CONNECTION_RESERVATION
}
