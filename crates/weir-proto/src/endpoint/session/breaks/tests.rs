//! Two engines go through failures, moves and outages in any order, and exchange their `Break`s at any time.

use proptest::{collection::vec, prelude::*};
use slotmap::KeyData;

use super::*;
use crate::{
    budget::Budget,
    endpoint::{Phase, ReportKind, StreamEvent, reset_rule::Observations, session::INTERACTIVE},
    wire::{Routing, read_message},
};

const CLIENT: usize = 0;
const CONNECTOR: usize = 1;
const SUBFLOW_COUNT: u32 = 2;

/// Each `usize` is the end that acts, and each `u32` a subflow's id.
#[derive(Debug, Clone, Copy)]
enum Step {
    Open,
    Fail(usize, u32),
    Answer(usize, u32),
    /// The client prefers its other subflow.
    Move,
    /// The far end gets what this one has scheduled.
    Flush(usize),
    ReviewOutage(usize),
}

fn generate_step() -> impl Strategy<Value = Step> {
    prop_oneof![
        1 => Just(Step::Open),
        3 => (0..2usize, 0..SUBFLOW_COUNT).prop_map(|(end, id)| Step::Fail(end, id)),
        2 => (0..2usize, 0..SUBFLOW_COUNT).prop_map(|(end, id)| Step::Answer(end, id)),
        1 => Just(Step::Move),
        2 => (0..2usize).prop_map(Step::Flush),
        1 => (0..2usize).prop_map(Step::ReviewOutage),
    ]
}

fn get_circuit(id: u32) -> CircuitKey {
    KeyData::from_ffi(u64::from(id) + 1).into()
}

struct End {
    engine: Engine,
    key: SessionKey,
    /// When this end last got the far one's signals.
    informed_at: Instant,
    /// By stream index: the last time at which the stream was interrupted here, and the time after which the far end
    /// must have had it interrupted, since an earlier report there is that of another break.
    interruptions: Vec<(Instant, Option<Instant>)>,
}

impl End {
    fn new(is_client: bool) -> Self {
        let mut engine = Engine::new(Budget::new(16 << 20), is_client);
        let key = engine.create_session([0; 16], None, engine.create_account()).unwrap();
        let subflows = (0..SUBFLOW_COUNT).map(|id| Subflow::new(id, get_circuit(id), Duration::from_millis(10)));
        engine.sessions[key].subflows = subflows.collect();
        engine.sessions[key].routing.order = (0..SUBFLOW_COUNT).collect();
        Self { engine, key, informed_at: Instant::ZERO, interruptions: Vec::new() }
    }

    fn take_breaks(&mut self) -> Option<Vec<Break>> {
        let session = &mut self.engine.sessions[self.key];
        (std::mem::replace(&mut session.flush_at, Instant::NEVER) != Instant::NEVER).then_some(())?;
        let sender = &mut session.channels[INTERACTIVE].sender;
        let mut bytes = vec![0; sender.retained()];
        sender.copy_range(sender.acknowledged(), &mut bytes);
        sender.apply_ack(sender.end()).unwrap();
        let mut rest = bytes.as_slice();
        let signals = std::iter::from_fn(|| read_message(&mut rest).unwrap());
        Some(signals.filter_map(|(signal, _)| if let Signal::Break(it) = signal { Some(*it) } else { None }).collect())
    }

    fn record_reports(&mut self, now: Instant) {
        while let Some(event) = self.engine.poll_event() {
            let StreamEvent::Report(_, report) = event else { continue };
            let (interrupted_at, expected_after) = &mut self.interruptions[report.stream_id.index as usize];
            *interrupted_at = now;
            if report.kind == ReportKind::Interrupted {
                *expected_after = Some(self.informed_at);
            }
        }
        for stream in self.engine.streams.values().filter(|stream| stream.interruption.is_some()) {
            self.interruptions[stream.id.index as usize].0 = now;
        }
    }
}

fn apply_step(ends: &mut [End; 2], now: Instant, step: Step) {
    let mut informed_end = None;
    match step {
        Step::Open => {
            for End { engine, key, interruptions, .. } in ends.iter_mut() {
                let stream = engine.create_stream(now, "echo".parse().unwrap(), Phase::Open, &engine.create_account());
                engine.attach_stream(now, stream.unwrap(), *key, interruptions.len() as u64);
                interruptions.push((Instant::ZERO, None));
            }
        }
        Step::Fail(end, id) => {
            let (End { engine, key, .. }, cause) = (&mut ends[end], Teardown::new(Reason::RelayLinkLost));
            engine.report_subflow_failure(now, *key, get_circuit(id), (&cause, None), MAX_MEASURED_SILENCE);
        }
        Step::Answer(end, id) => {
            let End { engine, key, .. } = &mut ends[end];
            let subflow = engine.sessions[*key].subflows.iter_mut().find(|it| it.id == id).unwrap();
            (subflow.state, subflow.answered_at, subflow.is_reported) = (SubflowState::Ready, now, false);
            engine.end_outage(now, *key);
        }
        Step::Move => {
            let End { engine, key, .. } = &mut ends[CLIENT];
            let order = engine.sessions[*key].routing.order.iter().rev().copied().collect();
            engine.set_routing(now, *key, Routing { order, ..Routing::default() });
        }
        Step::Flush(end) => {
            let Some(breaks) = ends[end].take_breaks() else { return };
            let End { engine, key, .. } = &mut ends[1 - end];
            breaks.iter().for_each(|report| engine.handle_break(now, *key, report));
            informed_end = Some(1 - end);
        }
        Step::ReviewOutage(end) => {
            let End { engine, key, .. } = &mut ends[end];
            // A session without streams may end, which the model ignores.
            _ = engine.review_outage(now, *key, &Observations::default());
        }
    }
    ends.iter_mut().for_each(|end| end.record_reports(now));
    informed_end.into_iter().for_each(|end| ends[end].informed_at = now);
}

#[test]
fn a_lost_standby_interrupts_no_stream_at_the_client() {
    let (mut ends, start) = ([End::new(true), End::new(false)], Instant::ZERO + Duration::from_secs(100));
    let now = start + Duration::from_secs(100);
    apply_step(&mut ends, start, Step::Open);
    // The client's last break was that of a subflow which it had left, and so covered no stream.
    for (end, last_break) in ends.iter_mut().zip([(2, 0), (1, 1)]) {
        end.engine.sessions[end.key].last_break = last_break;
    }
    [Step::Fail(CONNECTOR, 1), Step::Flush(CONNECTOR)].into_iter().for_each(|step| apply_step(&mut ends, now, step));
    assert!(ends[CLIENT].engine.sessions[ends[CLIENT].key].subflows[1].is_reported);
    assert_eq!(ends[CLIENT].interruptions, [(Instant::ZERO, None)]);
}

#[test]
fn a_finished_circuit_beside_a_failed_standby_interrupts_no_stream() {
    let (mut ends, now) = ([End::new(true), End::new(false)], Instant::ZERO + Duration::from_secs(100));
    [Step::Open, Step::Fail(CONNECTOR, 1)].into_iter().for_each(|step| apply_step(&mut ends, now, step));
    let (End { engine, key, .. }, cause) = (&mut ends[CONNECTOR], Teardown::new(Reason::Finished));
    engine.report_subflow_failure(now, *key, get_circuit(0), (&cause, None), MAX_MEASURED_SILENCE);
    assert!(engine.sessions[*key].outage().is_some());
    apply_step(&mut ends, now, Step::Answer(CONNECTOR, 1));
    assert_eq!(ends[CONNECTOR].interruptions, [(Instant::ZERO, None)]);
}

proptest! {
    #![proptest_config(crate::create_property_config(10_000))]

    #[test]
    fn both_ends_report_each_break(steps in vec((generate_step(), 1..3000u64), 0..40)) {
        let (mut ends, mut now) = ([End::new(true), End::new(false)], Instant::ZERO + Duration::from_secs(100));
        let last_steps = [(Step::Flush(CLIENT), 1), (Step::Flush(CONNECTOR), 1)];
        for (step, delay_ms) in steps.into_iter().chain(last_steps) {
            now = now + Duration::from_millis(delay_ms);
            apply_step(&mut ends, now, step);
        }
        for (end, far_end) in [(CLIENT, CONNECTOR), (CONNECTOR, CLIENT)] {
            for (near, far) in ends[end].interruptions.iter().zip(&ends[far_end].interruptions) {
                prop_assert!(near.1.is_none_or(|expected_after| far.0 > expected_after), "end {end}: {near:?}, {far:?}");
            }
        }
    }
}
