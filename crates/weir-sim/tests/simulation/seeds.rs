//! Random scenarios.

use weir_sim::run_seed;

#[test]
fn a_seed_replays_exactly() {
    let results: Vec<_> = (0..12).map(run_seed).collect();
    assert_eq!(results, (0..12).map(run_seed).collect::<Vec<_>>());
    assert_ne!(results[0], results[2]);
}
