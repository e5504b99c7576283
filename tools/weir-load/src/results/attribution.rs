//! Attributes each logged break to the fault that caused it, and measures how long its reports took.

use std::collections::{BTreeMap, HashMap};
use std::time::Duration;

use jiff::Timestamp;
use serde::{Deserialize, Serialize};

use crate::check::{BreakEvent, BreakKind, CLOCK_SKEW, NodeLog};
use crate::report::Histogram;

/// One application of a fault to one node. Times are in seconds from the start of the ramp.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Injection {
    /// The fault's first scheduled time, which identifies it in the report.
    pub fault_time: f64,
    pub time: f64,
    /// `None` if it is unknown, so that every break matches.
    pub node: Option<String>,
}

#[derive(Default)]
pub(super) struct ReportDelays {
    /// From an injection to the events at both ends, by kind.
    pub delays: BTreeMap<&'static str, Histogram>,
    pub late_count: usize,
}

pub(super) struct Attribution<'a> {
    pub injections: &'a [Injection],
    /// The start of the ramp, in Unix seconds.
    pub start_seconds: f64,
    /// How long after an injection an event can belong to it.
    pub fault_seconds: f64,
    pub report_timeout: Duration,
}

impl Attribution<'_> {
    /// Returns the delays of each of `fault_times`, and the number of breaks that no fault explains by their `detail`.
    pub fn attribute_events(
        &self,
        logs: &[NodeLog],
        fault_times: &[f64],
    ) -> (Vec<ReportDelays>, BTreeMap<String, u64>) {
        let mut faults: Vec<_> = fault_times.iter().map(|_| ReportDelays::default()).collect();
        let mut unexplained = BTreeMap::new();
        for log in logs {
            // An outcome belongs to the fault of its stream's interruption.
            let mut causes = HashMap::new();
            for event in &log.events {
                let outstanding = causes.remove(&event.stream_id).filter(|_| event.event != BreakKind::Interrupted);
                let cause = outstanding.unwrap_or_else(|| self.find_cause(&log.name, event));
                if event.event == BreakKind::Interrupted {
                    causes.insert(&event.stream_id, cause);
                    if cause.is_none() {
                        *unexplained.entry(event.detail.as_deref().unwrap_or_default().into()).or_default() += 1;
                    }
                }
                let Some((injection, delay)) = cause.and_then(|it| Some((it, self.get_delay(it, event.timestamp)?)))
                else {
                    continue;
                };
                let fault = &mut faults[fault_times.partition_point(|&time| time < injection.fault_time)];
                fault.late_count += usize::from(delay > self.report_timeout);
                let kind = match event.event {
                    BreakKind::Interrupted => "interrupted",
                    BreakKind::Resumed => "resumed",
                    BreakKind::Reset | BreakKind::Refused => "reset",
                };
                fault.delays.entry(kind).or_default().record(delay);
            }
        }
        (faults, unexplained)
    }

    /// Returns the time and the `detail` of each interruption in `log` that no fault explains.
    pub fn list_unexplained<'b>(&self, log: &'b NodeLog) -> impl Iterator<Item = (f64, &'b str)> {
        let events = log.events.iter().filter(|it| it.event == BreakKind::Interrupted);
        events.filter(|it| self.find_cause(&log.name, it).is_none()).map(|it| {
            (it.timestamp.as_duration().as_secs_f64() - self.start_seconds, it.detail.as_deref().unwrap_or_default())
        })
    }

    /// Returns the latest injection at the reporting node, or at a node that the event names.
    fn find_cause(&self, log_name: &str, event: &BreakEvent) -> Option<&Injection> {
        let words = event.detail.as_deref().unwrap_or_default().split([' ', '(', ')']).chain([log_name]);
        let is_named = |it: &&Injection| it.node.as_ref().is_none_or(|node| words.clone().any(|word| word == node));
        let recent = self.injections.iter().filter(|it| self.get_delay(it, event.timestamp).is_some());
        recent.filter(is_named).max_by(|left, right| left.time.total_cmp(&right.time))
    }

    fn get_delay(&self, injection: &Injection, time: Timestamp) -> Option<Duration> {
        let seconds = time.as_duration().as_secs_f64() - self.start_seconds - injection.time;
        let is_inside = (-CLOCK_SKEW.as_secs_f64()..self.fault_seconds).contains(&seconds);
        is_inside.then(|| Duration::from_secs_f64(seconds.max(0.0)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_report_is_late_only_for_the_fault_at_a_node_that_it_names() {
        let injections = [(10.0, 10.0, "relay-1"), (10.0, 16.0, "relay-2"), (17.0, 17.0, "relay-3")]
            .map(|(fault_time, time, node)| Injection { fault_time, time, node: Some(node.into()) });
        let steps = [
            ("staggered", BreakKind::Interrupted, 18, "link_silent (relay-7 to relay-2)"),
            ("staggered", BreakKind::Resumed, 19, ""),
            ("late", BreakKind::Interrupted, 18, "client_link_silent (relay-1)"),
            ("unrelated", BreakKind::Interrupted, 24, "client_link_silent (relay-11)"),
            ("unrelated", BreakKind::Resumed, 25, "client_link_silent (relay-3)"),
        ];
        let events = steps.map(|(stream_id, event, second, detail)| BreakEvent {
            event,
            timestamp: Timestamp::from_second(second).unwrap(),
            stream_id: stream_id.into(),
            detail: Some(detail.into()),
            confirmed_offset: 0,
            local_address: None,
            peer_address: None,
            record_key: None,
        });
        let report_timeout = Duration::from_secs(5);
        let attribution =
            Attribution { injections: &injections, start_seconds: 0.0, fault_seconds: 15.0, report_timeout };
        let log = NodeLog { name: "client".into(), is_in_process: false, events: events.into() };
        let (faults, unexplained) = attribution.attribute_events(&[log], &[10.0, 17.0]);
        assert_eq!((faults[0].late_count, faults[0].delays.len(), faults[1].delays.len()), (1, 2, 0));
        assert_eq!(unexplained, BTreeMap::from([("client_link_silent (relay-11)".into(), 1)]));
    }
}
