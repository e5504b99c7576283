//! Promise 2: a tampered cell ends its circuit and is never delivered. The simulator verifies every delivered byte.

use std::{cell::RefCell, rc::Rc};

use weir_directory::Role;
use weir_proto::{
    Instant,
    endpoint::{ReportKind, StreamEvent},
    wire::{CELL_SIZE, Lane, Outcome, RUN_HEADER_SIZE, Reason, Signal, Violation},
};
use weir_sim::{AccessLink, Expectation, Failure, HostId, Simulation, Source, StreamHandle, StreamPlan};

use crate::support::{scripted_path::ScriptedPath, *};

/// Too large for the interactive lane, and for the short lane.
const SHORT_WRITE_SIZE: u64 = 9000;
const BULK_WRITE_SIZE: u64 = 115_000;
/// After this, a write's predecessor is confirmed, so it starts on the short lane.
const CONFIRMATION_TIME_MS: u64 = 250;

#[derive(Debug, Clone, Copy)]
enum Tampering {
    /// The index counts from the first bit of the run's header.
    FlipBit(usize),
    /// Drops the cell after this many others.
    Drop(usize),
    /// Drops the second number of cells after the first number of others.
    DropSeveral(usize, usize),
    Replay,
    Reorder,
}

#[derive(Debug, Clone, Copy)]
struct Target {
    link_index: usize,
    is_forward: bool,
    lane: Lane,
}

fn list_targets(lane: Lane) -> impl Iterator<Item = Target> {
    (0..8).map(move |index| Target { link_index: index / 2, is_forward: index % 2 == 0, lane })
}

#[derive(Default)]
struct Tamperer {
    hosts: Option<(HostId, HostId)>,
    tampering: Option<Tampering>,
    held_cell: Vec<u8>,
    /// When each cell crossed the target, from the tampered one on.
    cell_times: Vec<Instant>,
}

impl Tamperer {
    fn rewrite_cell(&mut self, now: Instant, mut cell: Vec<u8>) -> Vec<u8> {
        if let Some(Tampering::Drop(skip_count @ 1..) | Tampering::DropSeveral(skip_count @ 1.., _)) =
            &mut self.tampering
        {
            *skip_count -= 1;
            return cell;
        }
        self.cell_times.push(now);
        match self.tampering.take() {
            None => cell.append(&mut self.held_cell),
            Some(Tampering::FlipBit(index)) => cell[index / 8] ^= 0x80 >> (index % 8),
            Some(Tampering::Drop(_)) => cell.clear(),
            Some(Tampering::DropSeveral(_, drop_count)) => {
                self.tampering = (drop_count > 1).then_some(Tampering::DropSeveral(0, drop_count - 1));
                cell.clear();
            }
            Some(Tampering::Replay) => cell.extend(cell.clone()),
            Some(Tampering::Reorder) => self.held_cell = std::mem::take(&mut cell),
        }
        cell
    }
}

/// One stream on the client's only circuit, with traffic on the target's lane.
struct Fixture {
    simulation: Simulation,
    handle: StreamHandle,
    target: Target,
    tamperer: Rc<RefCell<Tamperer>>,
}

impl Fixture {
    fn start(target: Target, write_interval_ms: u64) -> Result<Self, Failure> {
        Self::start_with_keystroke_size(target, write_interval_ms, 32)
    }

    fn start_with_keystroke_size(target: Target, write_interval_ms: u64, keystroke_size: u64) -> Result<Self, Failure> {
        let mut topology = create_topology(3);
        topology.client_config.standby_circuits = false;
        topology.intra_region_rtt = millis(1);
        topology.set_access_link(topology.select_hosts(Role::Client)[0], AccessLink::DATA_CENTER);
        let (mut simulation, client) = start_simulation(topology, 1)?;
        (simulation.expectation, simulation.has_forged_cells) = (Expectation::Safety, true);
        let (size, write_interval_ms) = match target.lane {
            Lane::Interactive => (keystroke_size, write_interval_ms),
            Lane::Short => (SHORT_WRITE_SIZE, write_interval_ms.max(CONFIRMATION_TIME_MS)),
            Lane::Bulk => (BULK_WRITE_SIZE, write_interval_ms),
        };
        let source = Source::Periodic { size, interval: millis(write_interval_ms), count: 1 << 30 };
        let mut sources = [source, Source::Bytes(0)];
        sources.rotate_left(usize::from(!target.is_forward));
        let handle = simulation.add_stream(StreamPlan::new(client, 0, sources[0], sources[1]));
        let tamperer = Rc::new(RefCell::new(Tamperer::default()));
        let shared = tamperer.clone();
        simulation.interceptor = Some(create_cell_interceptor(move |route, header, cell| {
            let mut tamperer = shared.borrow_mut();
            let is_target = tamperer.hosts == Some((route.source, route.destination)) && header.lane == target.lane;
            if is_target { tamperer.rewrite_cell(route.now, cell) } else { cell }
        }));
        simulation.run_for(seconds(1))?;
        Ok(Self { simulation, handle, target, tamperer })
    }

    fn arm_tamperer(&mut self, tampering: Tampering) {
        let client = self.simulation.get_stream(self.handle).plan.client_host;
        let nodes = [[client].as_slice(), &self.simulation.get_path(self.handle).unwrap()].concat();
        let (near, far) = (nodes[self.target.link_index], nodes[self.target.link_index + 1]);
        let hosts = Some(if self.target.is_forward { (near, far) } else { (far, near) });
        *self.tamperer.borrow_mut() = Tamperer { hosts, tampering: Some(tampering), ..Tamperer::default() };
    }

    /// Waits until both ends have reported a break and resumed, and returns the client's reason.
    fn tamper_and_resume(&mut self, tampering: Tampering) -> Result<Reason, Failure> {
        let (handle, target) = (self.handle, self.target);
        let report_counts: Vec<_> = self.simulation.get_stream(handle).ends().map(|end| end.reports.len()).collect();
        self.arm_tamperer(tampering);
        run_until(&mut self.simulation, seconds(30), |simulation| {
            simulation.get_stream(handle).ends().zip(&report_counts).all(|(end, count)| end.reports.len() >= count + 2)
        })?;
        let stream = self.simulation.get_stream(handle);
        for (end, &count) in stream.ends().zip(&report_counts) {
            let kinds: Vec<_> = end.reports[count..].iter().map(|(_, report)| report.kind).collect();
            assert_eq!(kinds, [ReportKind::Interrupted, ReportKind::Resumed], "{tampering:?} at {target:?}");
        }
        Ok(stream.client.as_ref().unwrap().reports[report_counts[0]].1.cause.as_ref().unwrap().reason)
    }
}

fn flip_every_byte(lane: Lane, is_forward: bool) -> TestResult {
    for target in list_targets(lane).filter(|target| target.is_forward == is_forward) {
        let mut fixture = Fixture::start(target, 20)?;
        for position in 0..CELL_SIZE {
            let reason =
                fixture.tamper_and_resume(Tampering::FlipBit(8 * (RUN_HEADER_SIZE + position) + position % 8))?;
            assert_eq!(reason, Reason::IntegrityFailure, "byte {position} at {target:?}");
        }
    }
    Ok(())
}

#[test]
fn a_flipped_bit_in_any_byte_of_a_forward_interactive_cell_ends_the_circuit() -> TestResult {
    flip_every_byte(Lane::Interactive, true)
}

#[test]
fn a_flipped_bit_in_any_byte_of_a_backward_interactive_cell_ends_the_circuit() -> TestResult {
    flip_every_byte(Lane::Interactive, false)
}

#[test]
fn a_flipped_bit_in_any_byte_of_a_forward_bulk_cell_ends_the_circuit() -> TestResult {
    flip_every_byte(Lane::Bulk, true)
}

#[test]
fn a_flipped_bit_in_any_byte_of_a_backward_bulk_cell_ends_the_circuit() -> TestResult {
    flip_every_byte(Lane::Bulk, false)
}

#[test]
fn any_flipped_bit_of_a_run_header_ends_the_circuit() -> TestResult {
    for target in Lane::ALL.into_iter().flat_map(list_targets) {
        let mut fixture = Fixture::start(target, 20)?;
        // The bits of the first byte can close the link, so they come last.
        for bit_index in (0..8 * RUN_HEADER_SIZE).rev() {
            fixture.tamper_and_resume(Tampering::FlipBit(bit_index))?;
        }
    }
    Ok(())
}

#[test]
fn a_dropped_replayed_or_reordered_cell_ends_the_circuit() -> TestResult {
    for target in Lane::ALL.into_iter().flat_map(list_targets) {
        for tampering in [Tampering::Drop(0), Tampering::Replay, Tampering::Reorder] {
            let reason = Fixture::start(target, 20)?.tamper_and_resume(tampering)?;
            assert_eq!(reason, Reason::IntegrityFailure, "{tampering:?} at {target:?}");
        }
    }
    Ok(())
}

#[test]
fn a_dropped_last_cell_of_a_lane_ends_the_circuit() -> TestResult {
    for target in Lane::ALL.into_iter().flat_map(list_targets) {
        let start_fixture = || {
            let mut fixture = Fixture::start(target, 20_000)?;
            fixture.simulation.run_for(seconds(18)).map(|()| fixture)
        };
        // The number of cells depends on the pacer, so an identical run counts them. A keystroke has one.
        let mut fixture = start_fixture()?;
        fixture.arm_tamperer(Tampering::Drop(usize::MAX));
        fixture.simulation.run_for(seconds(3))?;
        let Some(Tampering::Drop(skip_count)) = fixture.tamperer.borrow().tampering else { unreachable!() };
        let last_index = if target.lane == Lane::Interactive { 0 } else { usize::MAX - skip_count - 1 };

        let mut fixture = start_fixture()?;
        let armed_at = fixture.simulation.now();
        let reason = fixture.tamper_and_resume(Tampering::Drop(last_index))?;
        let cell_times = &fixture.tamperer.borrow().cell_times;
        assert!(cell_times[1] - cell_times[0] > millis(200), "the dropped cell was not the last at {target:?}");
        assert!(fixture.simulation.now() - armed_at < seconds(7), "{target:?}");
        assert_eq!(reason, Reason::IntegrityFailure, "{target:?}");
    }
    Ok(())
}

#[test]
fn several_dropped_last_cells_of_a_lane_end_the_circuit() -> TestResult {
    for target in Lane::ALL.into_iter().flat_map(list_targets).filter(|target| target.link_index == 1) {
        let start_fixture = || {
            let mut fixture = Fixture::start_with_keystroke_size(target, 20_000, 1900)?;
            fixture.simulation.run_for(seconds(18)).map(|()| fixture)
        };
        let mut fixture = start_fixture()?;
        fixture.arm_tamperer(Tampering::Drop(usize::MAX));
        let (handle, start_bytes) = (fixture.handle, fixture.simulation.get_stream(fixture.handle).count_read_bytes());
        run_until(&mut fixture.simulation, seconds(3), |it| {
            it.get_stream(handle).count_read_bytes() == 2 * start_bytes
        })?;
        let Some(Tampering::Drop(skip_count)) = fixture.tamperer.borrow().tampering else { unreachable!() };
        let cell_count = usize::MAX - skip_count;
        for drop_count in 2..cell_count.min(20) {
            let mut fixture = start_fixture()?;
            let armed_at = fixture.simulation.now();
            let reason = fixture.tamper_and_resume(Tampering::DropSeveral(cell_count - drop_count, drop_count))?;
            assert_eq!(reason, Reason::IntegrityFailure, "{drop_count} cells at {target:?}");
            assert!(fixture.simulation.now() - armed_at < seconds(7), "{drop_count} cells at {target:?}");
        }
    }
    Ok(())
}

/// Relays' layers only encrypt, so two of them can confirm that they share a circuit. See `journal/bugs/cell-tagging.md`.
#[test]
fn a_bit_that_a_later_relay_flips_back_alters_no_delivered_byte() -> TestResult {
    for (lane, is_forward) in Lane::ALL.into_iter().flat_map(|lane| [(lane, true), (lane, false)]) {
        let Fixture { mut simulation, handle, .. } = Fixture::start(Target { link_index: 1, is_forward, lane }, 300)?;
        let [entry, middle, last, _] = simulation.get_path(handle).unwrap();
        let mut routes = [(entry, middle), (middle, last)];
        if !is_forward {
            routes = [(last, middle), (middle, entry)];
        }
        // The interval between two writes has no cell of that direction in transit between the relays.
        simulation.run_for(millis(150))?;
        let flip_counts = Rc::new(RefCell::new([0; 2]));
        let shared = flip_counts.clone();
        simulation.interceptor = Some(create_cell_interceptor(move |route, header, mut cell| {
            let position = routes.iter().position(|&it| it == (route.source, route.destination));
            if let Some(index) = position.filter(|_| header.lane == lane) {
                cell[RUN_HEADER_SIZE + CELL_SIZE / 2] ^= 1;
                shared.borrow_mut()[index] += 1;
            }
            cell
        }));
        let start_count = simulation.get_stream(handle).count_read_bytes();
        simulation.run_for(seconds(3))?;
        assert!(flip_counts.borrow().iter().all(|&count| count >= 9), "{flip_counts:?} on {lane:?}");
        assert!(simulation.get_stream(handle).count_read_bytes() > start_count, "no data on {lane:?}");
        assert_eq!(count_interruptions(&simulation), 0, "{lane:?}, is_forward = {is_forward}");
    }
    Ok(())
}

#[test]
fn only_the_connectors_layer_may_speak_about_streams() {
    let signals = [
        Signal::Data { stream: 0, offset: 0 },
        Signal::Fin { stream: 0, offset: 0 },
        Signal::Ack { stream: 0, confirmed: 0, granted: 1 },
        Signal::End { stream: 0, outcome: Outcome::Reset(Reason::Denied), confirmed: 0 },
    ];
    for (message, hop_index) in signals.iter().flat_map(|message| (0..4).map(move |index| (message, index))) {
        let mut path = ScriptedPath::establish(1);
        path.send_signals(hop_index, Lane::Interactive, &encode_with_bytes(message, &[0; 10]));
        path.run_client(millis(1));
        let engine = path.client.engine();
        let has_effect = !engine.peek_stream(path.stream)[0].is_empty()
            || engine.take_stream_fin(path.stream)
            || path.events.iter().any(|event| matches!(event, StreamEvent::Closed(..)));
        let is_refused = path.destroy_reason == Some(Violation::UnexpectedMessage.into());
        assert_eq!(is_refused, hop_index < 3, "{message:?} from hop {hop_index}");
        assert_eq!(has_effect, hop_index == 3 && !matches!(message, Signal::Ack { .. }), "{message:?}, {hop_index}");
    }
}

/// The entry relay passes no cell from the client, and marks those to it as saturated.
#[test]
fn withheld_cells_are_reported_after_10_s_on_a_saturated_path() -> TestResult {
    let (mut simulation, client) = start_simulation(create_topology(6), 1)?;
    (simulation.expectation, simulation.steps_per_conservation_check) = (Expectation::Safety, u64::MAX);
    let source = Source::Periodic { size: 1, interval: millis(200), count: 1000 };
    let handle = simulation.add_stream(StreamPlan::new(client, 0, source, source));
    simulation.run_for(seconds(5))?;
    let entry = simulation.get_path(handle).unwrap()[0];
    simulation.interceptor = Some(create_cell_interceptor(move |route, header, cell| {
        if (route.source, route.destination) == (client, entry) {
            return Vec::new();
        }
        let header = weir_proto::wire::RunHeader { load: weir_proto::wire::CpuLoad::Saturated, ..header };
        header.encode_runs(&[cell[RUN_HEADER_SIZE..].try_into().unwrap()])
    }));
    run_until(&mut simulation, seconds(11), |it| {
        it.get_stream(handle).ends().all(|end| count_reports(end, ReportKind::Interrupted) == 1)
    })?;
    simulation.run_for(seconds(40))?;
    for end in simulation.get_stream(handle).ends() {
        let kinds: Vec<_> = end.reports.iter().map(|(_, report)| report.kind).collect();
        assert_eq!(kinds, [ReportKind::Interrupted, ReportKind::Resumed]);
    }
    Ok(())
}
