//! Checks that whatever one end of a stream reports as a break, the other does too.

use weir_proto::{Instant, endpoint::ReportKind};

use crate::{
    Failure, Side, Simulation, Stream, StreamEnd, StreamHandle,
    promises::{AFTEREFFECT, FAILOVER_TIMEOUT},
};

impl StreamEnd {
    /// Whether this end was open at `time` and until `deadline`, and was never interrupted from `FAILOVER_TIMEOUT` before
    /// `time` until then.
    fn has_missed_break(&self, now: Instant, time: Instant, deadline: Instant) -> bool {
        let last_report = self.reports.iter().rfind(|(reported_at, _)| *reported_at <= deadline);
        self.created_at < time
            && self.closed_at.unwrap_or(now) > deadline
            && last_report.is_none_or(|(reported_at, report)| {
                report.kind != ReportKind::Interrupted && time - *reported_at > FAILOVER_TIMEOUT
            })
    }
}

impl Stream {
    /// Iterates over the times of both ends' interruptions, each with the far end and its side.
    fn select_interruptions(&self) -> impl Iterator<Item = (Instant, &StreamEnd, Side)> {
        let ends = self.client.as_ref().zip(self.service.as_ref());
        let pairs = ends
            .into_iter()
            .flat_map(|(client, service)| [(client, service, Side::Service), (service, client, Side::Client)]);
        pairs.flat_map(|(end, far, side)| end.select_reports(ReportKind::Interrupted).map(move |it| (it.0, far, side)))
    }

    /// Lists the times of the interruptions that an open far end has not reported within `FAILOVER_TIMEOUT`, before or after.
    pub fn list_one_sided_interruptions(&self, now: Instant) -> Vec<Instant> {
        let missed = self
            .select_interruptions()
            .filter(|&(time, far, _)| far.has_missed_break(now, time, time + FAILOVER_TIMEOUT));
        missed.map(|(time, ..)| time).collect()
    }
}

impl Simulation {
    /// Fails if an end has not reported the other's break, although a path has worked since and no stall has delayed it.
    pub fn check_break_reports(&self) -> Result<(), Failure> {
        for (index, stream) in self.streams.iter().enumerate() {
            for (time, far, side) in stream.select_interruptions() {
                if far.has_missed_break(self.clock.now, time, self.get_report_deadline(time)) {
                    let message = format!(
                        "{side:?}: no report of the far end's break at {:?}",
                        self.get_elapsed() - (self.clock.now - time)
                    );
                    return Err(self.create_stream_failure(StreamHandle(index), &message));
                }
            }
        }
        Ok(())
    }

    /// A report can wait for a path, so each disturbance that is still in effect extends the deadline.
    fn get_report_deadline(&self, reported_at: Instant) -> Instant {
        self.disturbances.iter().fold(reported_at + FAILOVER_TIMEOUT, |deadline, disturbance| {
            if disturbance.started_at <= deadline { deadline.max(disturbance.ended_at + AFTEREFFECT) } else { deadline }
        })
    }
}
