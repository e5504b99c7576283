use super::*;

const STEP: Duration = Duration::from_millis(1);

/// One worker that has a round each millisecond, behind a relay that is overloaded above `capacity` opens a second.
struct Model {
    admission: Admission<(usize, Instant)>,
    now: Instant,
    capacity: usize,
    /// The relay's mark above `capacity`.
    excess_load: CpuLoad,
    last_ticket: u64,
    /// In the current and in the previous 100 ms.
    connected_counts: [usize; 2],
}

/// Of one group of identities.
#[derive(Debug, Default, Clone, Copy)]
struct Totals {
    connected_count: usize,
    refused_count: usize,
    longest_wait: Duration,
}

impl Model {
    fn new(capacity: usize) -> Self {
        let (admission, now, last_ticket, connected_counts) = Default::default();
        Self { admission, now, capacity, excess_load: CpuLoad::Overloaded, last_ticket, connected_counts }
    }

    /// Each group has a number of identities, which take turns, and a total of opens per second.
    fn offer_opens<const N: usize>(&mut self, groups: [(usize, usize); N], milliseconds: usize) -> [Totals; N] {
        let mut totals = [Totals::default(); N];
        for step in 0..milliseconds {
            self.now = self.now + STEP;
            let is_overloaded = 10 * self.connected_counts[1] > self.capacity;
            let load = if is_overloaded { self.excess_load } else { CpuLoad::Saturated };
            let mut decisions = Vec::new();
            for (group, (identity_count, rate)) in groups.into_iter().enumerate() {
                for index in step * rate / 1000..(step + 1) * rate / 1000 {
                    self.last_ticket += 1;
                    let identity = &format!("client-{group}-{}", index % identity_count).parse().unwrap();
                    if self.admission.shed_open(self.now, identity) {
                        totals[group].refused_count += 1;
                        continue;
                    }
                    let request = OpenRequest { ticket: self.last_ticket, identity, worker_index: 0, load };
                    let admitted = self.admission.admit_open(self.now, request, (group, self.now));
                    decisions.extend(admitted.map(|value| Decision::Connect(self.last_ticket, value)));
                }
            }
            for decision in decisions.into_iter().chain(self.admission.start_round(self.now, 0)) {
                let (Decision::Connect(_, (group, opened_at)) | Decision::Refuse(_, (group, opened_at))) = decision
                else {
                    unreachable!("there is no other worker")
                };
                let is_connected = matches!(decision, Decision::Connect(..));
                self.connected_counts[0] += usize::from(is_connected);
                totals[group].connected_count += usize::from(is_connected);
                totals[group].refused_count += usize::from(!is_connected);
                totals[group].longest_wait = totals[group].longest_wait.max(self.now - opened_at);
            }
            if step % 100 == 99 {
                self.connected_counts = [0, self.connected_counts[0]];
                self.admission.run_tick(self.now);
            }
        }
        totals
    }
}

#[test]
fn surge_behind_a_slow_relay_or_at_the_worker_refuses_only_its_own_opens() {
    for (capacity, surge_rate, expected_rate) in [(400, 4000, 300), (usize::MAX, 16_000, 7900)] {
        let mut model = Model::new(capacity);
        let [regular, surge] = model.offer_opens([(200, 20), (2000, surge_rate)], 12_000);
        assert!(regular.refused_count == 0 && regular.longest_wait < MAX_FIRST_WAIT, "{regular:?}");
        assert!(
            surge.connected_count >= 12 * expected_rate && surge.longest_wait < Duration::from_secs(2),
            "{surge:?}"
        );
        model.offer_opens([(200, 20), (2000, 200)], 3000);
        let after = model.offer_opens([(200, 20), (2000, 200)], 3000);
        assert!(after.iter().all(|it| it.refused_count == 0 && it.longest_wait <= STEP), "{after:?}");
        assert!(model.admission.waiting.is_empty());
    }
}

#[test]
fn surge_is_held_near_the_capacity_of_a_congested_relay() {
    let mut model = Model { excess_load: CpuLoad::Congested, ..Model::new(3000) };
    let groups = [(200, 20), (2000, 8000)];
    model.offer_opens(groups, 4000);
    let [regular, surge] = model.offer_opens(groups, 10_000);
    assert!(regular.refused_count == 0 && regular.longest_wait <= 5 * STEP, "{regular:?}");
    assert!((21_000..=30_000).contains(&surge.connected_count), "{surge:?}");
}

#[test]
fn congestion_with_another_cause_delays_no_open() {
    for (usual_rate, later_rate) in [(0, 900), (3000, 3500)] {
        let mut model = Model { excess_load: CpuLoad::Congested, ..Model::new(usize::MAX) };
        model.offer_opens([(2000, usual_rate)], 90_000);
        model.capacity = 0;
        let [totals] = model.offer_opens([(2000, later_rate)], 10_000);
        assert_eq!((totals.connected_count, totals.longest_wait), (10 * later_rate, Duration::ZERO));
    }
}

#[test]
fn held_overload_mark_lowers_the_rate_only_while_it_lasts() {
    let mut model = Model::new(usize::MAX);
    model.offer_opens([(16, 5000)], 1000);
    model.capacity = 0;
    let [marked] = model.offer_opens([(16, 5000)], 1200);
    assert!((1000..2000).contains(&marked.connected_count), "{marked:?}");
    model.capacity = usize::MAX;
    let [totals] = model.offer_opens([(16, 5000)], 1000);
    assert!(totals.connected_count >= 2500, "{totals:?}");
}

#[test]
fn heavy_identity_gains_nothing_by_offering_more_and_is_not_starved() {
    let mut model = Model::new(400);
    let groups = [(1, 50), (1, 500), (1, 3000)];
    model.offer_opens(groups, 30_000);
    let [light, heavy, heaviest] = model.offer_opens(groups, 20_000);
    assert_eq!(light.refused_count, 0);
    assert!((heavy.connected_count / 2..=heavy.connected_count).contains(&heaviest.connected_count), "{heaviest:?}");
    assert!((5600..8400).contains(&(light.connected_count + heavy.connected_count + heaviest.connected_count)));
}

#[test]
fn one_burst_only_waits_and_other_identities_pass_it() {
    let mut model = Model::new(usize::MAX);
    let [_, first] = model.offer_opens([(200, 20), (1, 300_000)], 100);
    let [regular, rest] = model.offer_opens([(200, 20), (1, 0)], 5000);
    assert_eq!(first.connected_count + rest.connected_count, 30_000);
    assert!(rest.longest_wait > 2 * MAX_FIRST_WAIT && regular.longest_wait <= STEP, "{rest:?} {regular:?}");
}

#[test]
fn crowd_that_keeps_opening_is_refused_early_and_a_login_wave_only_waits() {
    let mut model = Model::new(usize::MAX);
    let [regular, crowd] = model.offer_opens([(200, 20), (2000, 60_000)], 1400);
    assert!(regular.refused_count == 0 && crowd.longest_wait < 2 * MAX_WAIT, "{regular:?} {crowd:?}");
    assert!(model.admission.waiting.len() <= 2 * SURGE_OPEN_COUNT, "{} opens wait", model.admission.waiting.len());
    let mut model = Model::new(usize::MAX);
    let ([first], [rest]) = (model.offer_opens([(4000, 24_000)], 1000), model.offer_opens([(1, 0)], 3000));
    assert_eq!(first.connected_count + rest.connected_count, 24_000);
}

#[test]
fn long_rounds_admit_fewer_opens_only_while_others_are_refused() {
    let mut model = Model::new(usize::MAX);
    let count_connects = |model: &mut Model| {
        [1, 2, 3, 6, 20].map(|milliseconds| {
            model.now = model.now + STEP * milliseconds;
            model.admission.start_round(model.now, 0).iter().filter(|it| matches!(it, Decision::Connect(..))).count()
        })
    };
    model.offer_opens([(2000, 16_000)], 100);
    assert_eq!(count_connects(&mut model), [8; 5]);
    model.offer_opens([(2000, 16_000)], 3000);
    assert_eq!(count_connects(&mut model), [8, 4, 3, 6, 8]);
}

#[test]
fn throttled_open_wakes_its_own_worker_and_a_cancelled_one_takes_no_turn() {
    let (mut admission, identity) = (Admission::default(), &"client".parse().unwrap());
    let create_request = |ticket| OpenRequest { ticket, identity, worker_index: 1, load: CpuLoad::Overloaded };
    for ticket in 0..1000 {
        admission.admit_open(Instant::ZERO, create_request(ticket), ());
        admission.cancel_open(ticket);
    }
    admission.run_tick(Instant::ZERO + Duration::from_secs(1));
    let now = Instant::ZERO + Duration::from_secs(2);
    assert!([1000, 1001].into_iter().all(|ticket| admission.admit_open(now, create_request(ticket), ()).is_none()));
    assert!(admission.cancel_open(1000));
    assert_eq!(admission.start_round(now, 0), [Decision::WakeWorker(1)]);
    assert_eq!(admission.start_round(now, 1), [Decision::Connect(1001, ())]);
}
