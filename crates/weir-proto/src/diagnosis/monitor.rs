//! Decides when a client measures a path, runs the measurements, and reports to the connectors.
//!
//! Unasked, it measures only a session that is transferring, so an idle client sends nothing and sets no timer.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use weir_directory::{
    Name,
    diagnosis::{ClientError, ClientRelease, ClientReport, PathDiagnosis},
    path::Path,
};

use super::verdict::{Round, diagnose_path};
use crate::{
    Instant,
    client::{Client, SessionActivity},
    endpoint::{CircuitKey, SessionKey},
    time::to_u32,
    wire::Reason,
};

const ROUND_COUNT: usize = 7;
const MIN_ROUND_INTERVAL: Duration = Duration::from_millis(300);
/// Between two checks of the sessions. The other times of this module are multiples of it.
const CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// After the last round, in addition to two RTTs.
const REPLY_TIMEOUT_CHECKS: u32 = 3;
/// A session is measured unasked when it has moved `MIN_BYTES_PER_CHECK` in this many consecutive checks.
const MIN_BUSY_CHECKS: u32 = 3;
const MIN_BYTES_PER_CHECK: u64 = 4 << 10;
/// It is measured again after this many checks and this many bytes, of which the 28 cells each way are under 3%.
const REPEAT_CHECKS: u32 = 15;
const REPEAT_BYTES: u64 = 256 << 10;
/// Reports are not acknowledged, so a circuit that fails within this many checks may have lost one.
const DELIVERY_CHECKS: u32 = 5;
const MAX_ERROR_COUNT: usize = 4;

#[derive(Debug, Clone)]
pub struct PathMeasurement {
    pub site: Name,
    pub path: Path,
    pub finished_at: Instant,
    pub diagnosis: PathDiagnosis,
}

struct Trace {
    circuit: CircuitKey,
    site: Name,
    path: Path,
    rtt: Duration,
    /// The number that the first of `rounds` has on the wire.
    first_round: u32,
    rounds: Vec<Round>,
    /// Of the next round, or of the timeout after the last.
    deadline: Instant,
}

#[derive(Default)]
struct SessionRecord {
    byte_count: u64,
    busy_check_count: u32,
    /// What the next unasked measurement waits for.
    due: (Instant, u64),
    /// The circuit that has carried the release, and for how many checks it has stayed the preferred one since.
    release: Option<(CircuitKey, u32)>,
}

/// The driver calls [`Self::advance`] in each of its rounds, and at [`Self::next_deadline`].
pub struct PathMonitor {
    release: ClientRelease,
    sessions: BTreeMap<SessionKey, SessionRecord>,
    traces: BTreeMap<SessionKey, Trace>,
    next_round: u32,
    check_at: Instant,
    /// By site, the newest that was conclusive.
    measurements: BTreeMap<Name, PathMeasurement>,
    /// Those that no connector has been sent.
    errors: VecDeque<(Instant, Name, Reason)>,
}

impl PathMonitor {
    pub fn new(release: ClientRelease) -> Self {
        let (sessions, traces, next_round, check_at, measurements, errors) = Default::default();
        Self { release, sessions, traces, next_round, check_at, measurements, errors }
    }

    /// Starts to measure each working session, or each one to `site`, that is not being measured.
    pub fn start_measurements(&mut self, now: Instant, client: &Client, site: Option<&Name>) {
        let sessions = client.list_session_activities().filter(|it| site.is_none_or(|site| it.site == site));
        sessions.for_each(|session| self.start_trace(now, &session));
    }

    pub fn is_measuring(&self) -> bool {
        !self.traces.is_empty()
    }

    /// Returns each site's newest conclusive measurement.
    pub fn list_measurements(&self) -> impl Iterator<Item = &PathMeasurement> {
        self.measurements.values()
    }

    /// Keeps a refusal that no connector has seen, for the next session that works.
    pub fn record_error(&mut self, now: Instant, service: Name, reason: Reason) {
        self.errors.retain(|(_, other_service, other_reason)| (other_service, *other_reason) != (&service, reason));
        self.errors.push_front((now, service, reason));
        self.errors.truncate(MAX_ERROR_COUNT);
    }

    pub fn next_deadline(&self) -> Instant {
        self.traces.values().map(|trace| trace.deadline).min().unwrap_or(Instant::NEVER)
    }

    /// Returns the measurements that have finished. One whose circuit has failed or has not answered has no result.
    pub fn advance(&mut self, now: Instant, client: &mut Client) -> Vec<PathMeasurement> {
        if now >= self.check_at {
            self.check_at = now + CHECK_INTERVAL;
            self.check_sessions(now, client);
        }
        for reply in client.take_sample_replies() {
            let trace = self.traces.values_mut().find(|trace| trace.circuit == reply.circuit);
            let round = trace.and_then(|it| it.rounds.get_mut(reply.round.wrapping_sub(it.first_round) as usize));
            round.into_iter().for_each(|round| round[reply.hop_index + 1] = Some(reply.sample));
        }
        let mut finished = Vec::new();
        self.traces.retain(|&key, trace| {
            if trace.advance(now, client) {
                return true;
            }
            // After a move, the samples describe a circuit that has stopped carrying the traffic.
            let is_preferred = client.list_session_activities().any(|it| (it.key, it.circuit) == (key, trace.circuit));
            if let Some(diagnosis) = diagnose_path(&trace.rounds, trace.rtt).filter(|_| is_preferred) {
                let (site, path) = (trace.site.clone(), trace.path.clone());
                let measurement = PathMeasurement { site, path, finished_at: now, diagnosis };
                if diagnosis.is_conclusive() {
                    client.send_report(trace.circuit, ClientReport::Path(diagnosis));
                    self.measurements.insert(trace.site.clone(), measurement.clone());
                } else if let Some(record) = self.sessions.get_mut(&key) {
                    // A transfer that was still accelerating is measured again once it has moved more.
                    record.due.0 = now;
                }
                finished.push(measurement);
            }
            false
        });
        finished
    }

    fn check_sessions(&mut self, now: Instant, client: &mut Client) {
        let (mut previous, mut reports) = (std::mem::take(&mut self.sessions), Vec::new());
        for session in client.list_session_activities().filter(|session| session.has_had_stream) {
            let mut record = previous.remove(&session.key).unwrap_or_default();
            let added_bytes = session.byte_count - std::mem::replace(&mut record.byte_count, session.byte_count);
            record.busy_check_count = if added_bytes >= MIN_BYTES_PER_CHECK { record.busy_check_count + 1 } else { 0 };
            if record.busy_check_count >= MIN_BUSY_CHECKS && now >= record.due.0 && session.byte_count >= record.due.1 {
                record.due = (now + REPEAT_CHECKS * CHECK_INTERVAL, session.byte_count + REPEAT_BYTES);
                self.start_trace(now, &session);
            }
            record.release = match record.release {
                Some((circuit, count)) if circuit == session.circuit || count == DELIVERY_CHECKS => {
                    Some((circuit, DELIVERY_CHECKS.min(count + 1)))
                }
                _ => {
                    reports.push((session.circuit, ClientReport::Release(self.release.clone())));
                    Some((session.circuit, 0))
                }
            };
            for (failed_at, service, reason) in self.errors.drain(..) {
                let age_seconds = to_u32((now - failed_at).as_secs().into());
                let reason = reason.code().parse().expect("a reason's code has only the characters of a name");
                reports.push((session.circuit, ClientReport::Error(ClientError { age_seconds, service, reason })));
            }
            self.sessions.insert(session.key, record);
        }
        reports.into_iter().for_each(|(circuit, report)| client.send_report(circuit, report));
    }

    fn start_trace(&mut self, now: Instant, session: &SessionActivity<'_>) {
        self.next_round = self.next_round.wrapping_add(ROUND_COUNT as u32);
        self.traces.entry(session.key).or_insert_with(|| Trace {
            circuit: session.circuit,
            site: session.site.clone(),
            path: session.path.clone(),
            rtt: session.rtt,
            first_round: self.next_round,
            rounds: Vec::new(),
            deadline: now,
        });
    }
}

impl Trace {
    /// Sends the next round if it is due. Returns whether the trace goes on.
    fn advance(&mut self, now: Instant, client: &mut Client) -> bool {
        if self.rounds.len() == ROUND_COUNT {
            return now < self.deadline && self.rounds[ROUND_COUNT - 1].iter().any(Option::is_none);
        }
        if now >= self.deadline {
            let number = self.first_round.wrapping_add(self.rounds.len() as u32);
            let Some(own_sample) = client.request_samples(now, self.circuit, number) else { return false };
            self.rounds.push(std::array::from_fn(|index| (index == 0).then_some(own_sample)));
            self.deadline = match self.rounds.len() {
                ROUND_COUNT => now + REPLY_TIMEOUT_CHECKS * CHECK_INTERVAL + 2 * self.rtt,
                _ => now + self.rtt.clamp(MIN_ROUND_INTERVAL, CHECK_INTERVAL),
            };
        }
        true
    }
}
