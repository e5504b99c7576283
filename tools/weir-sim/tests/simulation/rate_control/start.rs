//! The start of a transfer spares the keystrokes beside it.

use weir_sim::{LinkConfig, LoadResult};

use super::{check_values, get_added_p99_ms, run_trials};
use crate::support::millis;

fn run_transfers(seconds: u64, adapt: impl Fn(LinkConfig) -> LinkConfig) -> Vec<LoadResult> {
    run_trials(|trial, _| (trial.downlink, trial.seconds) = (adapt(trial.downlink), seconds))
}

#[test]
fn the_losses_that_end_a_start_at_a_policer_delay_few_keystrokes() {
    let results = run_transfers(20, |link| link.with_policer(64_000));
    let delayed_count = results.iter().filter(|it| get_added_p99_ms(it) > 5.0).count();
    assert!(delayed_count <= 3, "delayed_count = {delayed_count}");
}

#[test]
fn a_start_on_a_long_path_ends_with_a_short_queue() {
    let results = run_transfers(40, |link| link.with_delay(millis(350)).with_queue_time(millis(1000)));
    check_values(&results, get_added_p99_ms, 0.0..40.0, 0.0..90.0);
}
