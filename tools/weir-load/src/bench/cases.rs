//! The benchmark's cases, each a set of `weir-load run` options.

use std::time::Duration;

use super::{BenchOptions, Definition};
use crate::{Error, Workload};

pub(super) struct Case {
    pub name: String,
    pub arguments: String,
    pub workload: Workload,
    /// Prefixes of the summary figures that the table shows.
    pub figure_prefixes: &'static [&'static str],
}

/// Returns the cases that `options` selects, or all the standard ones.
pub(super) fn select_cases(options: &BenchOptions) -> Result<Vec<Case>, Error> {
    let standard_cases = list_standard_cases(options.duration, options.clients);
    let mut selected = Vec::new();
    for Definition { name, value } in &options.cases {
        let previous_count = selected.len();
        match value {
            Some(arguments) => selected.push((name.as_str(), arguments.clone(), &[""][..])),
            None => selected.extend(standard_cases.iter().filter(|case| case.0.starts_with(name.as_str())).cloned()),
        }
        if selected.len() == previous_count {
            let names = standard_cases.map(|case| case.0).join(", ");
            return Err(Error::InvalidArgument(format!("--case {name} is a prefix of none of {names}")));
        }
    }
    if selected.is_empty() {
        selected.extend(standard_cases);
    }
    let create_case = |(name, arguments, figure_prefixes): (&str, String, _)| {
        let workload = Workload::parse_arguments(&arguments)?;
        workload.validate(options.clients.into())?;
        Ok(Case { name: name.into(), arguments, workload, figure_prefixes })
    };
    selected.into_iter().map(create_case).collect()
}

/// Client 0 carries the probes, and the other clients the bulk streams unless a case shares client 0.
fn list_standard_cases(duration: Duration, client_count: u16) -> [(&'static str, String, &'static [&'static str]); 11] {
    let (window_ms, warmup_ms, others) = (duration.as_millis(), duration.as_millis() * 2 / 5, client_count - 1);
    let steady = format!("--warmup {warmup_ms}ms --loaded {}ms", warmup_ms + window_ms);
    let single = format!("{steady} --bulk 1 --bulk-clients 1");
    let many = format!("{steady} --bulk 16 --bulk-clients 1-{others} --circuits {}", 16_u16.div_ceil(others));
    let probes = format!("--probes 4 --probe-clients 0 --unloaded {window_ms}ms");
    let loaded_probes = format!("{probes} --loaded {window_ms}ms");
    let mixed = "--request-rate 50 --transfer-rate 10 --videos 20 --idle 200 --circuits 4";
    let (opens, open_figures) =
        (format!("{steady} --open-loops 256 --skew 0"), &["opens_per_s", "cpu_us_per_open"][..]);
    let (bulk_figures, echo_figures) =
        (&["goodput", "gbit_per_cpu_s"][..], &["added_p99", "loaded_p99", "goodput"][..]);
    [
        ("bulk-down-single", single.clone(), bulk_figures),
        ("bulk-down-16", many.clone(), bulk_figures),
        ("bulk-up-single", format!("{single} --direction up"), bulk_figures),
        ("bulk-up-16", format!("{many} --direction up"), bulk_figures),
        ("echo-idle", format!("{probes} --loaded 0s"), &["unloaded"]),
        ("echo-other-clients", format!("{loaded_probes} --bulk 8 --bulk-clients 1-{others}"), echo_figures),
        ("echo-same-client", format!("{loaded_probes} --bulk 8 --bulk-clients 0"), echo_figures),
        ("requests", format!("--loaded {window_ms}ms --request-rate 50 --reply-size 100kB"), &["request"]),
        ("opens", opens.clone(), open_figures),
        ("mixed", format!("{loaded_probes} {mixed}"), &["added_p99", "loaded_p99", "goodput", "request"]),
        // Last, because its circuits stay open.
        ("circuits", format!("{opens} --circuits 1000000"), open_figures),
    ]
}
