//! Transfers that start together on a slow port should not interrupt streams.

/// Open bugs.
mod known_issues {
    use weir_sim::StreamPlan;

    use crate::support::*;

    const NARROW_LINK: &str = "rate=0.128 delay=50 queue=500";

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
