//! One link's accounts. A turn goes to an account first, and then to one of its circuits.

use slotmap::SlotMap;

use super::{AccountKey, Accounts};
use crate::{
    Instant,
    link::{
        Class, Slot,
        credit::ShareCredit,
        rate::{Port, Usage},
    },
    scheduler::Scheduler,
    wire::{AccountId, Frame},
};

/// A lower spread is a standby's acknowledgements and copies, and counts as 1.
const MIN_SPREAD: f32 = 1.15;
const MAX_SPREAD: f32 = 64.0;

slotmap::new_key_type! {
    pub(in crate::link) struct ShareKey;
}

/// One account's state on one link. It exists while the account has a circuit there.
#[derive(Debug)]
pub(in crate::link) struct Share {
    pub(super) account: AccountKey,
    id: AccountId,
    pub credit: ShareCredit,
    /// Paced cells have arrived.
    pub(super) is_active: bool,
    /// The account's circuits that may have cells, by class.
    pub circuits: [Scheduler<Slot>; Class::COUNT],
    /// Whether the share is in each of the link's schedulers.
    pub is_scheduled: [bool; Class::COUNT],
    /// Interactive cells wait beyond the allowance, and the account's next bulk turn is to pay for them.
    pub is_demoted: bool,
    /// The last bulk turn did so. Bulk cells get the next one.
    pub has_just_prepaid: bool,
    pub is_awaiting_grant: bool,
    /// The share is in `Shares::advances`.
    pub is_awaiting_advance: bool,
    /// Interactive cells that bulk turns have paid for.
    pub prepaid_count: u32,
    /// Interactive cells that went ahead of others' bulk cells, which bulk turns have yet to pay for.
    pub debt_count: u32,
    /// When a paced run of the share last completed a quantum.
    pub quantum_sent_at: Instant,
    /// Cells sent, less a burst for each housekeeping that found the bulk lanes empty.
    pub recent_cell_count: u32,
    /// Cells that the bandwidth limit has granted.
    pub granted_count: usize,
    /// What a connector has sent and received lately.
    pub usages: [Usage; 2],
    /// The spread that it has last told the relay.
    peer_percent: u16,
    /// Over how many links the account spreads its share of a connector's port, in the direction in which this side sends.
    spread: f32,
}

#[derive(Debug, Default)]
pub(in crate::link) struct Shares {
    /// Boxed because most links have one, and the table starts with room for four.
    pub entries: SlotMap<ShareKey, Box<Share>>,
    keys_by_id: foldhash::HashMap<AccountId, ShareKey>,
    /// By class. Keys of removed shares are dropped when their turn comes.
    pub schedulers: [Scheduler<ShareKey>; Class::COUNT],
    /// While turns are long: the shares with cells on a short lane, which would otherwise wait seconds for one.
    pub advances: Scheduler<ShareKey>,
    /// How many more cells advances have had than turns. They get at most half of the link.
    pub advance_excess: usize,
    /// A share has been demoted or has prepaid, so the link must be asked for records again.
    pub has_changed_lane: bool,
    /// The shares whose spread is above 1.
    spread_keys: Vec<ShareKey>,
    pub spread_frames: Vec<Frame<'static>>,
    /// The last housekeeping has added to the port's table.
    pub has_usage: bool,
    /// How many times sooner than usual a burst ends, because a share of the port is small.
    pub burst_divisor: u32,
}

impl Shares {
    pub fn add_circuit(&mut self, accounts: &mut Accounts, id: AccountId) -> ShareKey {
        let key = *self.keys_by_id.entry(id).or_insert_with(|| {
            self.entries.insert(Box::new(Share {
                account: accounts.add_link(id),
                id,
                credit: ShareCredit::default(),
                is_active: false,
                circuits: Default::default(),
                is_scheduled: Default::default(),
                is_demoted: false,
                has_just_prepaid: false,
                is_awaiting_grant: false,
                is_awaiting_advance: false,
                prepaid_count: 0,
                debt_count: 0,
                quantum_sent_at: Instant::ZERO,
                recent_cell_count: 0,
                granted_count: 0,
                usages: Default::default(),
                peer_percent: 100,
                spread: 1.0,
            }))
        });
        self.entries[key].credit.circuit_count += 1;
        key
    }

    pub fn remove_circuit(&mut self, accounts: &mut Accounts, key: ShareKey) {
        let share = &mut self.entries[key];
        share.credit.circuit_count -= 1;
        if share.credit.circuit_count == 0 {
            accounts.remove_link(share);
            self.keys_by_id.remove(&share.id);
            self.entries.remove(key);
        }
    }

    /// An account that sends on several links gets one share in all, so a run costs it a turn for each of them.
    pub fn charge_other_links(&mut self, key: ShareKey, cell_count: usize) {
        if !self.spread_keys.is_empty() && self.schedulers[Class::Paced as usize].len() > 1 {
            let share = &mut self.entries[key];
            share.debt_count += ((share.spread - 1.0) * cell_count as f32).round() as u32;
        }
    }

    /// How many shares of a port the waiting accounts have on this link.
    pub fn get_weight(&self) -> f64 {
        let shares = self.spread_keys.iter().filter_map(|&key| self.entries.get(key));
        let waiting = shares.filter(|share| share.is_scheduled[Class::Paced as usize]);
        let elsewhere: f32 = waiting.map(|share| 1.0 - 1.0 / share.spread).sum();
        self.schedulers[Class::Paced as usize].len().max(1) as f64 - f64::from(elsewhere)
    }

    pub fn set_spread(&mut self, account: AccountId, spread: f32) {
        let Some(&key) = self.keys_by_id.get(&account) else { return };
        let spread = spread.clamp(1.0, MAX_SPREAD);
        if (std::mem::replace(&mut self.entries[key].spread, spread) > 1.0) != (spread > 1.0) {
            self.spread_keys.retain(|&other| other != key && self.entries.contains_key(other));
            self.spread_keys.extend((spread > 1.0).then_some(key));
        }
    }

    /// A connector calls this once a second while `port` is limiting, and once with `None` after that.
    pub fn update_spreads(&mut self, now: Instant, port: Option<&Port>) {
        let (mut table, mut changes) = (port.map(|port| port.usage.lock()), Vec::new());
        let is_first = !std::mem::replace(&mut self.has_usage, port.is_some());
        for share in self.entries.values_mut() {
            if is_first {
                share.usages = Default::default();
            }
            let table = table.as_mut().filter(|_| !share.usages.iter().all(|usage| usage.is_empty()));
            let spreads = table.map_or([1.0; 2], |table| table.add_link(now, share.id, &mut share.usages));
            let [spread, peer_spread] = spreads.map(|spread| if spread < MIN_SPREAD { 1.0 } else { spread });
            let percent = (100.0 * peer_spread) as u16;
            let peer_percent = std::mem::replace(&mut share.peer_percent, percent);
            changes.extend((spread != share.spread).then_some((share.id, spread)));
            if percent != peer_percent {
                self.spread_frames.push(Frame::Spread { account: share.id, percent });
            }
        }
        changes.into_iter().for_each(|(account, spread)| self.set_spread(account, spread));
    }

    /// For a link that has closed.
    pub fn clear(&mut self, accounts: &mut Accounts) {
        std::mem::take(self).entries.values_mut().for_each(|share| accounts.remove_link(share));
    }

    /// Queues a circuit. `is_sparse` is false for one that was waiting for credit, and so was not idle.
    pub fn schedule_circuit(&mut self, key: ShareKey, class: Class, slot: Slot, is_sparse: bool) {
        let circuits = &mut self.entries[key].circuits[class as usize];
        if is_sparse {
            circuits.push_sparse(slot)
        } else {
            circuits.push_backlogged(slot)
        }
        self.schedule_share(key, class, is_sparse);
    }

    /// Called when a short lane of the share has gained cells or credit.
    pub fn request_advance(&mut self, key: ShareKey) {
        if self.schedulers[Class::Paced as usize].has_long_turns()
            && !std::mem::replace(&mut self.entries[key].is_awaiting_advance, true)
        {
            self.advances.push_sparse(key);
        }
    }

    pub fn schedule_share(&mut self, key: ShareKey, class: Class, is_sparse: bool) {
        let (share, scheduler) = (&mut self.entries[key], &mut self.schedulers[class as usize]);
        let is_blocked = class == Class::Paced && share.is_awaiting_grant;
        if !is_blocked && !std::mem::replace(&mut share.is_scheduled[class as usize], true) {
            if is_sparse { scheduler.push_sparse(key) } else { scheduler.push_backlogged(key) }
        }
    }

    /// Hands a turn at the bandwidth limit to a share. Returns whether it still exists.
    pub fn grant_cells(&mut self, key: ShareKey, cell_count: usize) -> bool {
        let Some(share) = self.entries.get_mut(key) else { return false };
        (share.is_awaiting_grant, share.granted_count) = (false, share.granted_count + cell_count);
        self.schedule_share(key, Class::Paced, false);
        true
    }

    /// Drops the keys of removed shares and circuits, so that they cannot pile up while the link is blocked.
    /// Only `active_keys` can have scheduled circuits.
    pub fn remove_stale_keys(&mut self, active_keys: impl Iterator<Item = ShareKey>, is_live: impl Fn(&Slot) -> bool) {
        for scheduler in self
            .schedulers
            .iter_mut()
            .chain([&mut self.advances])
            .filter(|scheduler| scheduler.len() > self.entries.len())
        {
            scheduler.retain(|&key| self.entries.contains_key(key));
        }
        for key in active_keys {
            let Some(share) = self.entries.get_mut(key) else { continue };
            let circuit_count = share.credit.circuit_count as usize;
            share.circuits.iter_mut().filter(|it| it.len() > circuit_count).for_each(|it| it.retain(&is_live));
        }
    }
}
