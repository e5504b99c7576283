//! Separates having output from having to send it now. A write costs as much as 16 KiB of cells, whatever it holds.

use super::{Class, Connection, Link};

/// How soon the interactive connection must be written.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum OutputUrgency {
    /// Any credit that is owed can join a later write.
    None,
    /// Only transfers wait, so the write may queue with theirs.
    Bulk,
    Interactive,
}

impl<T: Copy> Link<T> {
    pub fn get_output_urgency(&self) -> OutputUrgency {
        let (control, class) = (&self.control, Class::Interactive as usize);
        let has_cells = !self.shares.schedulers[class].is_empty() || !self.parked[class].is_empty();
        let has_frames = control.ping || control.pong.is_some() || control.welcome.is_some() || control.circuit_frames;
        if has_cells || has_frames || self.destroyed_count > 0 || self.is_sending_gossip() {
            OutputUrgency::Interactive
        } else if self.has_urgent_output() || self.bulk.current_connection() == Connection::Interactive {
            OutputUrgency::Bulk
        } else {
            OutputUrgency::None
        }
    }
}
