//! Transfers that start together on a slow port should neither interrupt streams nor delay keystrokes for long.

/// Open bugs.
mod known_issues {
    use std::time::Duration;

    use weir_sim::{Expectation, StreamPlan};

    use crate::support::*;

    const NARROW_LINK: &str = "rate=0.128 delay=50 queue=500";

    #[test]
    #[should_panic(expected = "latency = ")]
    fn data_that_is_sent_with_many_opens_is_paced() {
        let (mut simulation, client) = start_simulation(create_topology(6), 1).unwrap();
        simulation.expectation = Expectation::Safety;
        simulation.update_port(client, |_| NARROW_LINK.parse().unwrap());
        let keystrokes = simulation.add_stream(StreamPlan::keystrokes(client, 0, millis(500), 1000));
        simulation.run_for(seconds(10)).unwrap();
        (0..64).for_each(|_| _ = simulation.add_stream(StreamPlan::upload(client, 0, 10_000)));
        simulation.run_for(seconds(90)).unwrap();
        let latency = Duration::from_micros(simulation.get_stream(keystrokes).latency_micros.max());
        assert!(latency < seconds(3), "latency = {latency:?}");
    }

    /// About two seeds in three fail.
    #[test]
    fn downloads_at_128_kbit_s_interrupt_no_stream() {
        assert_failure_count(1..=96, 76, "no fault touched", |seed| {
            let (mut simulation, client) = start_simulation(create_topology(6), seed)?;
            simulation.update_port(client, |_| NARROW_LINK.parse().unwrap());
            simulation.add_stream(StreamPlan::keystrokes(client, 0, millis(500), 1000));
            simulation.run_for(seconds(10))?;
            (0..4).for_each(|_| _ = simulation.add_stream(StreamPlan::download(client, 0, 1_000_000)));
            simulation.run_for(seconds(60))
        });
    }
}
