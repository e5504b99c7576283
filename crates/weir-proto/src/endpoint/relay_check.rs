//! Checks a relay's claim that other relays have failed, by dialing them from this endpoint.
//!
//! Every inferred row of the reset rule rests on such a claim, and a relay behind a partition makes the same one. A dial
//! is evidence only if it started after the failure and after this endpoint's last outage or stall, and has stayed
//! unanswered for longer than a dial takes on this endpoint's network. See `journal/reset-evidence.md`.

use std::{collections::BTreeMap, time::Duration};

use rand::{Rng, RngExt};
use weir_directory::Name;

use crate::Instant;

/// A timer that expires this late shows a stall, which may have kept this process from reading a dial's reply.
pub(crate) const MIN_STALL: Duration = Duration::from_millis(400);
/// How many relays must have stayed silent before a check is finished.
const REQUIRED_COUNT: usize = 4;
/// How many are dialed at once. One may turn out to be the second relay that still works.
const BATCH_SIZE: usize = REQUIRED_COUNT + 1;
/// Further relays are dialed while a batch is late, up to this many. They have the time until the row's deadline.
const MAX_DIAL_COUNT: usize = 8;
/// TCP and TLS take two round trips. A name lookup, a proxy and a WebSocket can each add one.
const DIAL_ROUND_TRIPS: [u32; 2] = [2, 5];
/// How much longer than expected a dial may take before it is late, and before it has failed.
const LATE_MARGIN: Duration = Duration::from_millis(200);
const FAILURE_MARGIN: Duration = Duration::from_millis(500);
/// How long a failed dial, or a queue that a ping has met, counts. The relay is then dialed again.
const RESULT_LIFETIME: Duration = Duration::from_secs(10);

/// A relay that is said to have failed, and that this endpoint does not hear.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Suspect<'a> {
    pub name: &'a Name,
    pub region: &'a Name,
    pub rtt: Duration,
    /// Its last status lists the session's connector, so it is dialed first.
    pub has_connector: bool,
}

#[derive(Debug, Default)]
struct DialHistory {
    /// Of the recent dials since the last answer, oldest first.
    start_times: Vec<Instant>,
    answered_at: Option<Instant>,
}

#[derive(Debug, Clone, Copy)]
enum DialResult {
    Answered,
    Unanswered { started_at: Instant },
}

/// An endpoint's recent dials to each relay, whatever their purpose, and the conditions under which they ran.
#[derive(Debug, Default)]
pub(crate) struct RelayCheck {
    dials: BTreeMap<Name, DialHistory>,
    /// The end of the last outage or stall. `None` while no relay is heard.
    online_since: Option<Instant>,
    /// The end of the last outage. A stall does not move it.
    returned_at: Instant,
    /// How long the last answered dial took.
    dial_time: Duration,
    /// The highest recent delay of a ping above its link's lowest RTT, and when it was measured.
    excess_delay: (Duration, Instant),
}

impl RelayCheck {
    pub fn update_contact(&mut self, now: Instant, is_online: bool, has_stalled: bool) {
        if is_online && self.online_since.is_none() {
            self.returned_at = now;
        }
        self.online_since = is_online.then(|| self.online_since.filter(|_| !has_stalled).unwrap_or(now));
    }

    /// A dial has failed for lack of a descriptor, which says nothing about any relay.
    pub fn discard_dials(&mut self, now: Instant) {
        self.update_contact(now, self.online_since.is_some(), true);
    }

    /// Returns the time from which this endpoint's observations count.
    pub fn get_online_time(&self) -> Instant {
        self.online_since.unwrap_or(Instant::NEVER)
    }

    /// Returns when this endpoint last heard a relay after hearing none.
    pub fn get_return_time(&self) -> Instant {
        self.returned_at
    }

    pub fn record_excess_delay(&mut self, now: Instant, delay: Duration) {
        if delay >= self.get_excess_delay(now) {
            self.excess_delay = (delay, now);
        }
    }

    fn get_excess_delay(&self, now: Instant) -> Duration {
        let (delay, measured_at) = self.excess_delay;
        if measured_at >= self.get_online_time() && now - measured_at < RESULT_LIFETIME {
            delay
        } else {
            Duration::ZERO
        }
    }

    pub fn record_dial(&mut self, now: Instant, relay: &Name) {
        let is_recent = |time: &Instant| now - *time < 3 * RESULT_LIFETIME;
        self.dials.retain(|_, history| {
            history.start_times.retain(is_recent);
            !history.start_times.is_empty() || history.answered_at.as_ref().is_some_and(is_recent)
        });
        let start_times = &mut self.dials.entry(relay.clone()).or_default().start_times;
        start_times.extend((start_times.last() != Some(&now)).then_some(now));
    }

    /// This endpoint has closed the dial that started at `started_at`, so it shows nothing.
    pub fn cancel_dial(&mut self, relay: &Name, started_at: Instant) {
        self.dials.get_mut(relay).into_iter().for_each(|it| it.start_times.retain(|&time| time != started_at));
    }

    /// `relay` has accepted the dial that started at `started_at`, or has refused it in the protocol.
    pub fn record_answer(&mut self, now: Instant, relay: &Name, started_at: Instant) {
        self.dials.insert(relay.clone(), DialHistory { start_times: Vec::new(), answered_at: Some(now) });
        self.dial_time = now - started_at;
    }

    /// Returns how long a dial takes at `rtt`, through the queues that pings have met.
    fn estimate_dial_time(&self, now: Instant, rtt: Duration) -> Duration {
        let [shortest, longest] = DIAL_ROUND_TRIPS.map(|count| count * rtt);
        self.dial_time.clamp(shortest, longest) + 3 * self.get_excess_delay(now)
    }

    /// Returns after how long an unanswered dial at `rtt` has failed.
    pub fn get_dial_timeout(&self, now: Instant, rtt: Duration) -> Duration {
        self.estimate_dial_time(now, rtt) + FAILURE_MARGIN
    }

    fn find_result(&self, now: Instant, failed_at: Instant, suspect: &Suspect<'_>) -> Option<DialResult> {
        let (history, timeout) = (self.dials.get(suspect.name)?, self.get_dial_timeout(now, suspect.rtt));
        // A relay that has answered, and is still not heard after that, may have failed since.
        if history.answered_at.is_some_and(|time| now - time < timeout) {
            return Some(DialResult::Answered);
        }
        let oldest_time = failed_at.max(self.get_online_time()).max(now - (timeout + RESULT_LIFETIME));
        history
            .start_times
            .iter()
            .find(|&&time| time >= oldest_time)
            .map(|&started_at| DialResult::Unanswered { started_at })
    }

    /// Returns when enough dials to `suspects` will have failed. It is `NEVER` if too few have started since `failed_at`,
    /// or if one has been answered.
    pub fn get_end_time(&self, now: Instant, failed_at: Instant, suspects: &[Suspect<'_>]) -> Instant {
        let mut end_times = Vec::new();
        for suspect in suspects {
            match self.find_result(now, failed_at, suspect) {
                Some(DialResult::Answered) => return Instant::NEVER,
                Some(DialResult::Unanswered { started_at }) => {
                    end_times.push(started_at + self.get_dial_timeout(now, suspect.rtt));
                }
                None => {}
            }
        }
        end_times.sort_unstable();
        let Some(index) = suspects.len().min(REQUIRED_COUNT).checked_sub(1) else { return Instant::ZERO };
        end_times.get(index).copied().unwrap_or(Instant::NEVER)
    }

    /// Returns the suspect to dial now, if any. Regions take turns, the nearest first.
    pub fn select_relay<'a>(
        &self,
        now: Instant,
        failed_at: Instant,
        suspects: &[Suspect<'a>],
        rng: &mut impl Rng,
    ) -> Option<&'a Name> {
        let (mut dialed_regions, mut pending_count, mut candidates) = (Vec::new(), 0, Vec::new());
        for suspect in suspects {
            let last_start = self.dials.get(suspect.name).and_then(|history| history.start_times.last().copied());
            match self.find_result(now, failed_at, suspect) {
                Some(DialResult::Answered) => return None,
                Some(DialResult::Unanswered { started_at }) => {
                    let late_at = started_at + self.estimate_dial_time(now, suspect.rtt) + LATE_MARGIN;
                    pending_count += usize::from(now < late_at);
                    dialed_regions.push(suspect.region);
                }
                // A dial that a stall has invalidated may yet be answered, and on a starved host no later one is faster.
                None if last_start.is_some_and(|time| now - time < self.get_dial_timeout(now, suspect.rtt)) => {}
                None => candidates.push((suspect, last_start)),
            }
        }
        if self.online_since.is_none() || dialed_regions.len() >= MAX_DIAL_COUNT || pending_count >= BATCH_SIZE {
            return None;
        }
        let selected = candidates.into_iter().min_by_key(|&(suspect, last_start)| {
            let region_count = dialed_regions.iter().filter(|&&region| region == suspect.region).count();
            (!suspect.has_connector, region_count, last_start, suspect.rtt, rng.random::<u32>())
        });
        selected.map(|(suspect, _)| suspect.name)
    }
}

#[cfg(test)]
mod tests {
    use rand::{SeedableRng, rngs::StdRng};

    use super::*;

    const STEP: Duration = Duration::from_millis(50);

    /// Runs checks against random relays, dial times, queues and outages of the endpoint. A check must end soon if all
    /// suspects have failed, and never if at most three have and another runs.
    #[test]
    fn a_check_ends_only_if_the_relays_have_failed() {
        let names: Vec<Name> = (0..30).map(|index| format!("name-{index}").parse().unwrap()).collect();
        for seed in 0..2000 {
            let rng = &mut StdRng::seed_from_u64(seed);
            let (count, region_count) = (rng.random_range(1..names.len()), rng.random_range(1..6));
            let failed_count = if seed % 2 == 0 { count } else { rng.random_range(0..count.min(REQUIRED_COUNT)) };
            let [rtt, queue] = [900, 2000].map(|limit| Duration::from_millis(rng.random_range(0..limit)));
            let round_trip_count = rng.random_range(2..=3);
            let create_suspect = |index: usize| Suspect {
                name: &names[index],
                region: &names[index % region_count],
                rtt,
                has_connector: false,
            };
            let suspects: Vec<_> = (0..count).map(create_suspect).collect();
            let failed_at = Instant::ZERO + Duration::from_secs(100);
            let outage_start = failed_at + STEP * rng.random_range(0..20);
            let outage = outage_start..outage_start + STEP * rng.random_range(0..200);
            let (mut check, mut pending) = (RelayCheck::default(), Vec::new());
            check.record_answer(Instant::ZERO + round_trip_count * rtt, &names[count], Instant::ZERO);
            let ended_at = (0..600).map(|index| failed_at + STEP * index).find(|&now| {
                check.update_contact(now, !outage.contains(&now), false);
                check.record_excess_delay(now, queue);
                pending.retain(|_| !outage.contains(&now));
                let is_due = |(_, started_at): &mut (_, Instant)| now >= *started_at + round_trip_count * (rtt + queue);
                pending.extract_if(.., is_due).for_each(|(name, time)| check.record_answer(now, name, time));
                while let Some(name) = check.select_relay(now, failed_at, &suspects, rng) {
                    check.record_dial(now, name);
                    pending.extend((!names[..failed_count].contains(name)).then_some((name, now)));
                }
                now >= check.get_end_time(now, failed_at, &suspects)
            });
            let limit = outage.end + 2 * (check.get_dial_timeout(outage.end, rtt) + STEP);
            assert_eq!(ended_at.map(|time| time <= limit), (failed_count == count).then_some(true), "seed {seed}");
        }
    }
}
