//! Expected failures that run every seed. `should_panic` around a loop would stop at the first failing one.

use std::{
    collections::BTreeMap,
    panic::{AssertUnwindSafe, catch_unwind},
};

use super::TestResult;

/// Runs `check` on all `seeds`, and asserts that exactly `expected_seeds` fail, each with `expected_text` in its error
/// or panic message.
#[track_caller]
pub fn assert_failing_seeds(
    seeds: impl IntoIterator<Item = u64>,
    expected_seeds: impl IntoIterator<Item = u64>,
    expected_text: &str,
    check: impl Fn(u64) -> TestResult,
) {
    let failures = collect_failures(seeds, expected_text, check);
    let expected_seeds: Vec<_> = expected_seeds.into_iter().collect();
    assert_eq!(Vec::from_iter(failures.keys().copied()), expected_seeds, "the failing seeds differ: {failures:#?}");
}

/// Like [`assert_failing_seeds`], for a rare race whose seeds change with any change of timing. At most `max_count`
/// seeds may fail.
#[track_caller]
pub fn assert_failure_count(
    seeds: impl IntoIterator<Item = u64>,
    max_count: usize,
    expected_text: &str,
    check: impl Fn(u64) -> TestResult,
) -> BTreeMap<u64, String> {
    let failures = collect_failures(seeds, expected_text, check);
    println!("{} seeds fail: {failures:#?}", failures.len());
    assert!(failures.len() <= max_count, "{} seeds fail, and the limit is {max_count}", failures.len());
    failures
}

#[track_caller]
fn collect_failures(
    seeds: impl IntoIterator<Item = u64>,
    expected_text: &str,
    check: impl Fn(u64) -> TestResult,
) -> BTreeMap<u64, String> {
    let failures: BTreeMap<_, _> =
        seeds.into_iter().filter_map(|seed| Some((seed, catch_failure(|| check(seed))?))).collect();
    let has_expected_text = failures.values().all(|message| message.contains(expected_text));
    assert!(has_expected_text, "a seed fails without {expected_text:?}: {failures:#?}");
    failures
}

fn catch_failure(check: impl FnOnce() -> TestResult) -> Option<String> {
    match catch_unwind(AssertUnwindSafe(check)) {
        Ok(result) => result.err().map(|failure| failure.to_string()),
        Err(payload) => {
            let message = payload.downcast_ref::<String>().map(String::as_str).or(payload.downcast_ref().copied());
            Some(message.expect("a panic has a message").into())
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn fail_on_odd_seed(seed: u64) -> TestResult {
        assert!(seed.is_multiple_of(2), "seed {seed} is odd");
        Ok(())
    }

    #[test]
    fn only_the_exact_set_with_the_expected_text_is_accepted() {
        let is_accepted = |expected_seeds: &'static [u64], text| {
            catch_unwind(|| assert_failing_seeds(0..4, expected_seeds.iter().copied(), text, fail_on_odd_seed)).is_ok()
        };
        assert!(is_accepted(&[1, 3], "is odd"));
        assert!(!is_accepted(&[1], "is odd"));
        assert!(!is_accepted(&[1, 2, 3], "is odd"));
        assert!(!is_accepted(&[1, 3], "seed 1"));
    }

    #[test]
    fn only_failures_within_the_count_and_with_the_expected_text_are_accepted() {
        let is_accepted =
            |count, text| catch_unwind(|| assert_failure_count(0..4, count, text, fail_on_odd_seed)).is_ok();
        assert!(is_accepted(2, "is odd"));
        assert!(!is_accepted(1, "is odd"));
        assert!(!is_accepted(2, "seed 1"));
    }
}
