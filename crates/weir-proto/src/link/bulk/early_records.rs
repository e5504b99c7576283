//! The paced records that wait for an earlier one. Link credit or a live circuit's floor covers each of their cells.

use std::collections::{BTreeMap, VecDeque};

use crate::wire::{CELL_SIZE, CircuitId, Item, Lane, RUN_HEADER_SIZE, RunHeader, Violation, read_item};

/// `arrivals` keeps this capacity between gaps.
const IDLE_CAPACITY: usize = 64;

#[derive(Debug, Default)]
pub(in crate::link) struct EarlyRecords {
    /// By distance from the next sequence: whether the record has arrived.
    arrivals: VecDeque<bool>,
    /// By sequence. A record whose cells were all discarded has no entry.
    runs: BTreeMap<u64, Box<[u8]>>,
    /// The sequence of each cell on a floor, by circuit id and lane.
    floor_sequences: BTreeMap<(u32, u8), u64>,
    /// The circuits of the floor cells that [`Self::retain_circuits`] has not checked.
    unchecked_circuits: Vec<CircuitId>,
    /// The cells on link credit.
    credited_count: usize,
}

/// Iterates over the headers and cell counts of `runs`.
fn read_runs(mut runs: &mut [u8]) -> impl Iterator<Item = Result<(RunHeader, usize), Violation>> {
    std::iter::from_fn(move || {
        (!runs.is_empty()).then(|| match read_item(&mut runs)? {
            Item::Run(header, cells) if header.lane != Lane::Interactive => Ok((header, cells.len())),
            _ => Err(Violation::UnexpectedFrame),
        })
    })
}

impl EarlyRecords {
    pub fn credited_count(&self) -> usize {
        self.credited_count
    }

    pub(super) fn is_newest(&self, distance: usize) -> bool {
        distance >= self.arrivals.len()
    }

    pub(super) fn has_record(&self, distance: usize) -> bool {
        self.arrivals.get(distance) == Some(&true)
    }

    /// The record must be new.
    pub(super) fn insert_record(&mut self, sequence: u64, distance: usize, runs: &mut [u8]) -> Result<(), Violation> {
        self.arrivals.resize(self.arrivals.len().max(distance + 1), false);
        self.arrivals[distance] = true;
        for run in read_runs(runs) {
            let (header, cell_count) = run?;
            if !header.uses_floor {
                self.credited_count += cell_count;
            } else if self.floor_sequences.insert((header.circuit.0, header.lane as u8), sequence).is_none() {
                self.unchecked_circuits.push(header.circuit);
            } else {
                return Err(Violation::CircuitCreditExceeded);
            }
        }
        self.runs.insert(sequence, Box::from(&*runs));
        Ok(())
    }

    /// Discards the newly inserted floor cells of circuits that have ended.
    pub fn retain_circuits(&mut self, is_live: impl Fn(&CircuitId) -> bool) {
        let circuits = std::mem::take(&mut self.unchecked_circuits);
        circuits.into_iter().filter(|id| !is_live(id)).for_each(|id| self.remove_circuit(id));
    }

    /// Discards the cells on the circuit's floors, which are no longer reserved.
    pub fn remove_circuit(&mut self, id: CircuitId) {
        for lane in Lane::ALL {
            let Some(sequence) = self.floor_sequences.remove(&(id.0, lane as u8)) else { continue };
            let Some(mut runs) = self.runs.remove(&sequence) else { continue };
            let is_other =
                |(header, _): &(RunHeader, _)| (header.circuit, header.lane, header.uses_floor) != (id, lane, true);
            let earlier_runs = read_runs(&mut runs).flatten().take_while(is_other);
            let offset: usize = earlier_runs.map(|(_, cell_count)| RUN_HEADER_SIZE + cell_count * CELL_SIZE).sum();
            let rest = [&runs[..offset], &runs[offset + RUN_HEADER_SIZE + CELL_SIZE..]].concat();
            if !rest.is_empty() {
                self.runs.insert(sequence, rest.into());
            }
        }
    }

    pub(super) fn has_next_record(&self) -> bool {
        self.arrivals.front() == Some(&true)
    }

    /// Moves past the record at distance 0, and returns its runs if they were stored.
    pub(super) fn pop_record(&mut self, sequence: u64) -> Option<Box<[u8]>> {
        self.arrivals.pop_front()?;
        if self.arrivals.is_empty() {
            self.arrivals.shrink_to(IDLE_CAPACITY);
        }
        let mut runs = self.runs.remove(&sequence)?;
        for (header, cell_count) in read_runs(&mut runs).flatten() {
            if header.uses_floor {
                self.floor_sequences.remove(&(header.circuit.0, header.lane as u8));
            } else {
                self.credited_count -= cell_count;
            }
        }
        Some(runs)
    }
}
