//! Arithmetic on named figures, with an optional limit: `fault.slowest_added_ms <= 2 * unloaded.round_trip_ms.p50`.

type Operation = fn(f64, f64) -> f64;

/// By increasing precedence. An operator needs a space on each side, because names contain hyphens.
const OPERATORS: [(&str, Operation); 4] =
    [(" + ", |a, b| a + b), (" - ", |a, b| a - b), (" * ", |a, b| a * b), (" / ", |a, b| a / b)];

/// Returns the value left of any comparison, and whether the comparison holds. It does not if a figure is absent.
pub(super) fn evaluate_figure(text: &str, get_value: &dyn Fn(&str) -> Option<f64>) -> (Option<f64>, bool) {
    let upper = text.split_once(" <= ").map(|parts| (parts, true));
    let Some(((left, right), is_upper)) = upper.or(text.split_once(" >= ").map(|parts| (parts, false))) else {
        return (evaluate_expression(text, get_value), true);
    };
    let [value, limit] = [left, right].map(|text| evaluate_expression(text, get_value));
    (value, value.zip(limit).is_some_and(|(value, limit)| if is_upper { value <= limit } else { value >= limit }))
}

fn evaluate_expression(text: &str, get_value: &dyn Fn(&str) -> Option<f64>) -> Option<f64> {
    match OPERATORS.iter().find_map(|(symbol, operation)| Some((text.rsplit_once(symbol)?, operation))) {
        Some(((left, right), operation)) => {
            Some(operation(evaluate_expression(left, get_value)?, evaluate_expression(right, get_value)?))
        }
        None => text.trim().parse().ok().or_else(|| get_value(text.trim())),
    }
    .filter(|value: &f64| value.is_finite())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn operators_have_the_usual_precedence_and_an_absent_figure_fails_its_limit() {
        let get_value = |name: &str| (name == "relay-0.x").then_some(6.0);
        for (text, expected) in [
            ("1 + relay-0.x / 2 / 3 * 4 - 1 - 1", (Some(3.0), true)),
            ("relay-0.x <= 2 * 3", (Some(6.0), true)),
            ("relay-0.x >= 7", (Some(6.0), false)),
            ("relay-0.x <= other", (Some(6.0), false)),
            ("other", (None, true)),
            ("relay-0.x / 0 >= 0", (None, false)),
        ] {
            assert_eq!(evaluate_figure(text, &get_value), expected, "{text}");
        }
    }
}
