//! Accounts: the unit among which a node divides memory, priority and bandwidth.
//!
//! All circuits of one client carry the same [`AccountId`], so that opening more of them gains it nothing. An
//! [`Account`] is what a worker keeps for all its links, and a [`Share`] what one link keeps.
//! `journal/identity-shares.md` has the reasons.

mod bandwidth;
mod bandwidth_pool;
mod gossip_grant;
mod shares;

use slotmap::SlotMap;

use self::bandwidth::{BandwidthLimiter, BandwidthState, WaitingShare};
pub use self::bandwidth_pool::BandwidthPool;
pub(super) use self::{
    bandwidth::Recipient,
    gossip_grant::GossipGrant,
    shares::{Share, ShareKey, Shares},
};
use super::LinkId;
use crate::{
    Instant,
    allowance::{AllowanceSource, InteractiveAllowance},
    wire::{AccountId, CpuLoad},
};

slotmap::new_key_type! {
    pub(super) struct AccountKey;
}

#[derive(Debug)]
struct Account {
    id: AccountId,
    /// The links on which it has circuits.
    link_count: u32,
    /// Those on which paced cells have arrived.
    active_link_count: u32,
    /// `None` at a client, which has only its own traffic.
    allowance: Option<InteractiveAllowance>,
    bandwidth: BandwidthState,
}

/// The accounts that have circuits at one node or worker.
#[derive(Debug)]
pub(super) struct Accounts {
    accounts: SlotMap<AccountKey, Account>,
    keys_by_id: foldhash::HashMap<AccountId, AccountKey>,
    allowances: Option<AllowanceSource>,
    limiter: Option<BandwidthLimiter>,
    /// What `record_overhead` has charged since this was last taken.
    pub overhead_bytes: u64,
}

impl Accounts {
    pub fn new(allowances: Option<AllowanceSource>, bandwidth_limit: Option<BandwidthPool>) -> Self {
        let (accounts, keys_by_id) = Default::default();
        Self {
            accounts,
            keys_by_id,
            allowances,
            limiter: bandwidth_limit.map(BandwidthLimiter::new),
            overhead_bytes: 0,
        }
    }

    fn add_link(&mut self, id: AccountId) -> AccountKey {
        let key = *self.keys_by_id.entry(id).or_insert_with(|| {
            let allowance = self.allowances.as_ref().map(|source| source.get_allowance(id));
            self.accounts.insert(Account {
                id,
                link_count: 0,
                active_link_count: 0,
                allowance,
                bandwidth: BandwidthState::default(),
            })
        });
        self.accounts[key].link_count += 1;
        key
    }

    fn remove_link(&mut self, share: &mut Share) {
        self.return_grant(share);
        let account = &mut self.accounts[share.account];
        account.link_count -= 1;
        account.active_link_count -= u32::from(share.is_active);
        if account.link_count == 0 {
            self.keys_by_id.remove(&account.id);
            self.accounts.remove(share.account);
        }
    }

    /// Returns into how many parts the account's memory is divided. A circuit has two links, one for each direction,
    /// and the links of idle standbys take no part.
    pub fn count_window_parts(&self, share: &Share) -> u32 {
        let account = &self.accounts[share.account];
        account.link_count.div_ceil(2).min(account.active_link_count + u32::from(!share.is_active))
    }

    /// Paced cells have arrived for `share`. Returns whether they are its first.
    pub fn activate_share(&mut self, share: &mut Share) -> bool {
        let is_first = !std::mem::replace(&mut share.is_active, true);
        if is_first {
            self.accounts[share.account].active_link_count += 1;
        }
        is_first
    }

    /// Returns how many interactive cells the account may send ahead of all bulk cells.
    pub fn count_priority_cells(&mut self, now: Instant, share: &Share) -> usize {
        let Account { allowance, bandwidth, .. } = &mut self.accounts[share.account];
        let limiter_count = self.limiter.as_mut().map_or(usize::MAX, |it| it.count_priority_cells(now, bandwidth));
        allowance.as_mut().map_or(usize::MAX, |allowance| allowance.count_cells(now)).min(limiter_count)
    }

    pub fn spend_priority_cells(&mut self, now: Instant, share: &Share, cell_count: usize) {
        let account = &mut self.accounts[share.account];
        if let Some(allowance) = &mut account.allowance {
            allowance.spend_cells(now, cell_count);
        }
        if let Some(limiter) = &mut self.limiter {
            limiter.spend_priority_cells(&mut account.bandwidth, cell_count);
        }
    }

    /// Bulk cells of the account have passed this node.
    pub fn record_bulk_cells(&mut self, share: &Share, cell_count: usize) {
        if let Some(allowance) = &mut self.accounts[share.account].allowance {
            allowance.record_bulk_cells(cell_count);
        }
    }

    /// A run of the account has arrived.
    pub fn record_arrival(&mut self, now: Instant, share: &Share, is_paced: bool, cell_count: u64) {
        if self.limiter.is_some() {
            self.accounts[share.account].bandwidth.record_arrival(now, is_paced, cell_count);
        }
    }

    /// The mark that the bandwidth limit puts on runs.
    pub fn get_bandwidth_load(&self, now: Instant) -> CpuLoad {
        self.limiter.as_ref().map_or(CpuLoad::Normal, |limiter| limiter.get_load(now))
    }

    /// Charges the bandwidth limit for bytes that were sent without waiting for it.
    pub fn record_overhead(&mut self, now: Instant, byte_count: usize) {
        if let Some(limiter) = &self.limiter {
            limiter.pool.record_overhead(now, byte_count);
            self.overhead_bytes += byte_count as u64;
        }
    }

    /// Returns how many cells without priority the bandwidth limit lets `share` send.
    pub fn count_bandwidth_cells(&mut self, now: Instant, share: &Share) -> usize {
        self.limiter.as_mut().map_or(usize::MAX, |limiter| share.granted_count + limiter.count_spare_cells(now))
    }

    pub fn spend_bandwidth_cells(&mut self, share: &mut Share, cell_count: usize) {
        if let Some(limiter) = &mut self.limiter {
            let granted_count = cell_count.min(share.granted_count);
            share.granted_count -= granted_count;
            limiter.spend_cells(cell_count - granted_count);
        }
    }

    /// For a share that has nothing left to send.
    pub fn return_grant(&mut self, share: &mut Share) {
        if let Some(limiter) = &mut self.limiter {
            limiter.refund_cells(std::mem::take(&mut share.granted_count));
        }
    }

    /// Queues `share` for a turn at the bandwidth limit.
    pub fn request_grant(&mut self, now: Instant, share: &Share, (link, key): (LinkId, ShareKey)) {
        if let Some(limiter) = &mut self.limiter {
            let recipient = WaitingShare { link, key, is_demoted: share.is_demoted };
            limiter.enqueue_share(now, share.account, &mut self.accounts[share.account].bandwidth, recipient);
        }
    }

    /// A `share` that is already queued for its bulk cells now also waits with interactive ones.
    pub fn record_demotion(&mut self, share: &Share, (link, key): (LinkId, ShareKey)) {
        if share.is_awaiting_grant {
            self.accounts[share.account].bandwidth.record_demotion(link, key);
        }
    }

    /// Calls `grant_cells` for each share whose turn has come. It returns whether the share still exists.
    pub fn grant_turns(&mut self, now: Instant, grant_cells: impl FnMut(LinkId, Recipient, usize) -> bool) {
        if let Some(limiter) = &mut self.limiter {
            limiter.grant_turns(now, &mut self.accounts, grant_cells);
        }
    }

    pub fn next_deadline(&self) -> Instant {
        self.limiter.as_ref().map_or(Instant::NEVER, BandwidthLimiter::next_deadline)
    }
}
