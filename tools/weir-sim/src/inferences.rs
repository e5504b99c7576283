//! Checks each inferred reset against the network's true state. This holds under any faults.

use std::{ops::Range, time::Duration};

use weir_directory::Role;
use weir_proto::{Instant, wire::Reason};

use crate::{HostId, Simulation, StreamHandle, promises::DisturbanceKind};

/// For a node that has recovered to be dialed again, and for an endpoint on a slow link to learn of that.
const REJOIN_TIME: Duration = Duration::from_secs(8);
/// How long before a `connector_silent` a replica must have worked. The last status that shows it may be 12 s old.
const REPLICA_AGES: Range<Duration> = Duration::from_secs(13)..Duration::from_secs(27);

impl Simulation {
    /// Returns why the end at `host` was wrong to reset the stream for `reason`, if that is an inference.
    pub(crate) fn refute_inference(&self, handle: StreamHandle, host: HostId, reason: Reason) -> Option<String> {
        let (now, stream) = (self.clock.now, &self.streams[handle.0]);
        // The far end repeats the reason of the end that has decided.
        if stream.ends().any(|end| end.host != host && end.outcome.is_some()) || !self.has_worked(host, now..now) {
            return None;
        }
        let connector = stream.service.as_ref().map(|end| (end.host, end.created_at));
        let far_end = match (reason, connector) {
            (Reason::TooFewRelays, _) => None,
            (Reason::ConnectorClosed | Reason::ConnectorSilent, Some((connector, opened_at))) => {
                let hosts = self.topology.select_hosts(Role::Connector);
                let is_replica =
                    |it: &HostId| *it != connector && self.topology.hosts[it.0].site == Some(stream.plan.site);
                let is_down = |replica: HostId| {
                    self.disturbances.iter().any(|it| {
                        (it.host, it.kind) == (replica, DisturbanceKind::Silence)
                            && it.started_at < now - REPLICA_AGES.end
                            && it.ended_at > now - REPLICA_AGES.start
                    })
                };
                if reason == Reason::ConnectorSilent && hosts.into_iter().filter(is_replica).all(is_down) {
                    return Some("ConnectorSilent although no replica has worked for 30 s".into());
                }
                let mut crashes = self.disturbances.iter().filter(|it| it.kind == DisturbanceKind::Crash);
                let has_crashed = crashes.any(|it| it.host == connector && it.started_at >= opened_at);
                if has_crashed || !self.has_worked(connector, now - REJOIN_TIME..now) {
                    return None;
                }
                Some(connector)
            }
            _ => return None,
        };
        let path = self.find_working_path(host, far_end)?;
        Some(format!("{reason:?} although the path {:?} works", path.map(|relay| self.topology.get_name(relay))))
    }

    /// Whether the host had no fault in `period`, apart from the pairs that are still cut.
    fn has_worked(&self, host: HostId, period: Range<Instant>) -> bool {
        self.disturbances.iter().filter(|it| it.host == host).all(|it| {
            let is_lasting_cut = it.kind == DisturbanceKind::Partition && it.ended_at == Instant::NEVER;
            (if is_lasting_cut { it.started_at } else { it.ended_at }) < period.start
        })
    }

    /// Finds three linked relays that have worked for `REJOIN_TIME`, from `host` to `far_end`.
    fn find_working_path(&self, host: HostId, far_end: Option<HostId>) -> Option<[HostId; 3]> {
        let (now, cut_pairs) = (self.clock.now, &self.network.cut_pairs);
        let is_linked = |first, second| {
            first != second && !cut_pairs.contains(&(first, second)) && !cut_pairs.contains(&(second, first))
        };
        let mut relays = self.topology.select_hosts(Role::Relay);
        relays.retain(|&relay| self.has_worked(relay, now - REJOIN_TIME..now));
        let select_next = |previous| relays.iter().copied().filter(move |&relay| is_linked(previous, relay));
        let pairs = select_next(host).flat_map(|entry| select_next(entry).map(move |middle| (entry, middle)));
        let mut paths = pairs.flat_map(|(entry, middle)| select_next(middle).map(move |last| [entry, middle, last]));
        paths.find(|&[entry, _, last]| entry != last && far_end.is_none_or(|far_end| is_linked(last, far_end)))
    }
}
