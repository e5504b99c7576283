//! On a healthy path, a reported `confirmed_offset` is at most 2 RTTs + 200 ms old.

use std::{collections::VecDeque, time::Duration};

use weir_sim::{AccessLink, Application, Failure, Side, Source, StreamPlan};

use super::*;

const SAMPLE_INTERVAL: Duration = millis(2);

/// Returns the longest time for which the end at `side` left a byte unconfirmed that the far kernel had accepted, and
/// the path's RTT without queues.
fn measure_age(
    access: AccessLink,
    side: Side,
    sender: Source,
    receiver: Application,
) -> Result<[Duration; 2], Failure> {
    let mut topology = create_topology(6);
    let client = topology.add_client(0, access);
    let (mut simulation, _) = start_simulation(topology, 1)?;
    // Neither end closes, because a FIN is acknowledged at once.
    let [sender, receiver] = [sender.into(), receiver].map(|it| Application { closes_after_eof: true, ..it });
    let (client_application, service, far_side) = match side {
        Side::Client => (sender, receiver, Side::Service),
        Side::Service => (receiver, sender, Side::Client),
    };
    let plan = StreamPlan { client: client_application, service, ..StreamPlan::download(client, 0, 0) };
    let handle = simulation.add_stream(plan);
    run_until(&mut simulation, seconds(15), |simulation| simulation.get_stream(handle).service.is_some())?;
    let (mut unconfirmed, mut max_age, mut confirmed_offset) = (VecDeque::new(), Duration::ZERO, 0);
    for _ in 0..seconds(8).as_millis() / SAMPLE_INTERVAL.as_millis() {
        simulation.run_for(SAMPLE_INTERVAL)?;
        let accepted_bytes = simulation.get_stream(handle).get_end(far_side).unwrap().get_accepted_bytes();
        unconfirmed.push_back((simulation.now(), accepted_bytes));
        confirmed_offset = simulation.describe_stream(handle, side).unwrap().confirmed_offset;
        while unconfirmed.pop_front_if(|(_, offset)| *offset <= confirmed_offset).is_some() {}
        max_age = max_age.max(unconfirmed.front().map_or(Duration::ZERO, |&(time, _)| simulation.now() - time));
    }
    assert!(confirmed_offset > 0, "nothing was confirmed");
    let hosts = [&[client], &simulation.get_path(handle).unwrap()[..]].concat();
    Ok([max_age, hosts.windows(2).map(|pair| simulation.topology().get_rtt(pair[0], pair[1])).sum()])
}

#[test]
fn a_confirmed_offset_is_at_most_two_rtts_and_200_ms_old() -> TestResult {
    let create_periodic = |size, interval_ms| Source::Periodic { size, interval: millis(interval_ms), count: 1 << 30 };
    let sink = || Application::from(Source::Bytes(0));
    let workloads = [
        ("one write", Source::Bytes(10), sink()),
        ("one large write", Source::Bytes(300_000), sink()),
        ("rare writes", create_periodic(32, 1300), sink()),
        ("frequent writes", create_periodic(32, 30), sink()),
        ("echoed writes", create_periodic(32, 170), Source::Echo.into()),
        ("paced writes", create_periodic(20_000, 700), sink()),
        ("transfer", Source::Bytes(1 << 40), sink()),
        ("slow reader", Source::Bytes(1 << 40), Application { read_bytes_per_second: Some(20_000), ..sink() }),
        ("reader that resumes", Source::Bytes(40_000), Application { stall: seconds(0)..millis(5300), ..sink() }),
    ];
    let mut failures = Vec::new();
    for rtt_ms in [0, 80, 700] {
        for side in [Side::Client, Side::Service] {
            for (name, sender, receiver) in workloads.clone() {
                let [age, rtt] = measure_age(AccessLink::new(4_000_000, millis(rtt_ms)), side, sender, receiver)?;
                if age > 2 * rtt + millis(200) {
                    failures.push(format!("{name} from {side:?}: {age:?} at an RTT of {rtt:?}"));
                }
            }
        }
    }
    assert!(failures.is_empty(), "{failures:#?}");
    Ok(())
}
