//! The phases in which a relay degrades, or many fail at once.

use std::{collections::BTreeSet, time::Duration};

use rand::{SeedableRng, rngs::StdRng, seq::IndexedRandom};
use serde_json::{Value, json};
use weir_directory::Name;

use super::{RECOVERY_DURATION, Run, summarize_values, to_milliseconds};
use crate::{Failure, Fault, HostId, LinkConfig};

const DEGRADATION_DURATION: Duration = Duration::from_secs(12);
const POLL_INTERVAL: Duration = Duration::from_millis(250);
/// Each verdict takes a pass over all statuses, so only this many relays are asked.
const OBSERVER_COUNT: usize = 20;

impl Run {
    /// Degrades the port of the busiest healthy relay, and times how long the others take to blame it.
    pub(super) fn measure_degradation(
        &mut self,
        phase: &str,
        degrade: fn(LinkConfig) -> LinkConfig,
    ) -> Result<Value, Failure> {
        let relays = self.select_running_relays().filter(|(host, _)| !self.degraded_relays.contains(host));
        let (_, victim) = relays.map(|(host, relay)| (relay.circuit_count(), host)).max().expect("a relay is healthy");
        self.degraded_relays.push(victim);
        let others = self.select_running_relays().map(|(host, _)| host).filter(|it| !self.degraded_relays.contains(it));
        let mut observers: Vec<_> =
            others.step_by(self.relays.len().div_ceil(OBSERVER_COUNT)).map(|it| (it, None)).collect();
        let (started_at, mut blamed_names) = (self.simulation.now(), BTreeSet::new());
        self.simulation.update_port(victim, degrade);
        self.meter.reset();
        while self.simulation.now() - started_at < DEGRADATION_DURATION {
            self.simulation.run_for(POLL_INTERVAL)?;
            for (observer, detection_time) in &mut observers {
                let names = self.select_blamed_names(*observer);
                if names.contains(self.simulation.topology.get_name(victim)) {
                    detection_time.get_or_insert(self.simulation.now() - started_at);
                }
                blamed_names.extend(names);
            }
        }
        self.degraded_relays.iter().for_each(|&it| _ = blamed_names.remove(self.simulation.topology.get_name(it)));
        let get_rate = |&relay| self.meter.get_received_bytes(relay).gossip as f64 / DEGRADATION_DURATION.as_secs_f64();
        Ok(json!({
            "phase": phase,
            "detection_ms": summarize_values(observers.iter().filter_map(|it| it.1).map(to_milliseconds)),
            "unaware_observers": observers.iter().filter(|it| it.1.is_none()).count(),
            "wrongly_blamed_relays": blamed_names.len(),
            "relay": { "gossip_bytes_s": summarize_values(self.relays.iter().map(get_rate)) },
        }))
    }

    fn select_blamed_names(&self, observer: HostId) -> Vec<Name> {
        let names = self.relays.iter().map(|&relay| self.simulation.topology.get_name(relay));
        let shared = self.simulation.get_relay_workers(observer).next().expect("the observer runs").shared();
        shared
            .inspect_health(|view| names.filter(|it| view.is_relay_degraded(it)).cloned().collect())
            .unwrap_or_default()
    }

    /// Kills a random tenth of the relays.
    pub(super) fn measure_mass_crash(&mut self) -> Result<Value, Failure> {
        let count_lost = |run: &Self| {
            run.simulation.streams().iter().filter(|stream| stream.ends().any(|end| end.is_closed())).count()
        };
        let victims: Vec<_> = self.select_running_relays().map(|(host, _)| host).collect();
        let victims: Vec<_> =
            victims.sample(&mut StdRng::seed_from_u64(1), self.relays.len().div_ceil(10)).copied().collect();
        let lost_before = count_lost(self);
        victims.iter().try_for_each(|&victim| self.simulation.inject_fault(Fault::Crash(victim)))?;
        let mut figures = self.measure_phase("mass_crash", RECOVERY_DURATION)?;
        figures["streams"] = json!({ "crashed_relays": victims.len(), "lost": count_lost(self) - lost_before });
        Ok(figures)
    }
}
