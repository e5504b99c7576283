//! Compares the figures of all trials, by case and system.

use std::collections::{BTreeMap, BTreeSet};

use serde::Serialize;

/// One run of one case on one system.
#[derive(Default, Serialize)]
pub(super) struct Trial {
    pub case: String,
    pub system: String,
    pub seed: u64,
    pub figures: BTreeMap<String, f64>,
    pub failed_limits: BTreeMap<String, String>,
    /// Stream errors by cause, and the targets of each fault.
    pub details: serde_json::Value,
    /// Why the trial could not be run.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub error: Option<String>,
}

/// Formats a Markdown table of medians and ranges, with the ratio of the first system to each of the others.
/// Figures that are 0 throughout are left out.
pub(super) fn format_table(trials: &[Trial], systems: &[&str]) -> String {
    let ratio_titles = systems[1..].iter().map(|system| format!("{}/{system}", systems[0]));
    let titles = ["case", "figure"].iter().chain(systems).map(ToString::to_string).chain(ratio_titles);
    let mut rows: Vec<Vec<String>> = vec![titles.collect()];
    let keys = trials.iter().flat_map(|trial| {
        let figures = trial.figures.iter().filter(|(_, value)| **value != 0.0).map(|(name, _)| name);
        figures.chain(trial.failed_limits.keys()).map(|name| (&trial.case, name))
    });
    for (case, figure) in keys.collect::<BTreeSet<_>>() {
        let (mut row, mut medians) = (vec![case.clone(), figure.clone()], Vec::new());
        for system in systems {
            let trials = trials.iter().filter(|trial| trial.case == *case && trial.system == *system);
            let mut values: Vec<_> = trials.clone().filter_map(|trial| trial.figures.get(figure).copied()).collect();
            values.sort_by(f64::total_cmp);
            // A figure that some trials lack would look better than it is.
            let median = (!values.is_empty() && values.len() == trials.clone().count())
                .then(|| values[(values.len() - 1) / 2].midpoint(values[values.len() / 2]));
            let mut cell = median.map_or("-".into(), format_number);
            if let [lowest, .., highest] = values[..] {
                cell += &format!(" ({} to {})", format_number(lowest), format_number(highest));
            }
            let is_missed = trials.clone().any(|trial| trial.failed_limits.contains_key(figure));
            row.push(cell + if is_missed { " MISSED" } else { "" });
            medians.push(median.filter(|&median| median > 0.0));
        }
        row.extend(medians[1..].iter().map(|it| medians[0].zip(*it).map_or("-".into(), |(a, b)| format_number(a / b))));
        rows.push(row);
    }
    let get_width = |column: usize| rows.iter().map(|row| row[column].len()).fold(0, usize::max);
    let widths: Vec<usize> = (0..rows[0].len()).map(get_width).collect();
    rows.insert(1, widths.iter().map(|&width| "-".repeat(width)).collect());
    let format_row = |row: &Vec<String>| {
        let cells: Vec<String> = row.iter().zip(&widths).map(|(cell, width)| format!("{cell:width$}")).collect();
        format!("| {} |\n", cells.join(" | "))
    };
    rows.iter().map(format_row).collect()
}

fn format_number(value: f64) -> String {
    let decimal_count = [100.0, 10.0, 1.0].iter().filter(|&&limit| value.abs() < limit && value.fract() != 0.0).count();
    format!("{value:.decimal_count$}")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn table_shows_median_range_and_ratio_and_omits_incomplete_figures() {
        let values =
            [("a", Some(8.5)), ("a", Some(1.0)), ("a", Some(6.0)), ("b", Some(4.0)), ("c", Some(1.0)), ("c", None)];
        let trials = values.map(|(system, value)| {
            let figures =
                value.map(|value| ("rate".into(), value)).into_iter().chain([("errors".into(), 0.0)]).collect();
            Trial { case: "case".into(), system: system.into(), figures, ..Trial::default() }
        });
        let table = format_table(&trials, &["a", "b", "c"]);
        assert_eq!(Vec::from_iter(table.lines().skip(2)), ["| case | rate   | 6 (1 to 8.50) | 4 | - | 1.50 | -   |"]);
    }
}
