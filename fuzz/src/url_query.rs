//! The input is the URL's query of a relay's poll or of a connector's access batch.

use serde::{Serialize, de::DeserializeOwned};
use weir_directory::{LogPosition, access::Coverage, encode};
use weir_enrollment::api::{AccessQuery, CopyDetails, format_target, parse_query};

pub fn run_input(input: &[u8]) {
    let query = String::from_utf8_lossy(input);
    check_round_trip::<CopyDetails>(&query);
    check_round_trip::<AccessQuery>(&query);
}

fn check_round_trip<T: Serialize + DeserializeOwned>(query: &str) {
    let Ok(value) = parse_query::<T>(Some(query)) else { return };
    // A query that counted as absent would make its sender one of version 0.3.0.
    let value = value.expect("a query is understood or refused");
    let formatted = format_query(&value);
    assert!(formatted.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-_".contains(&byte)), "{formatted}");
    let parsed = parse_query::<T>(Some(&formatted)).unwrap().unwrap();
    assert_eq!(encode(&parsed), encode(&value));
    // A later release may append fields.
    let extended = parse_query::<T>(Some(&format_query(&(&value, query)))).unwrap().unwrap();
    assert!(encode(&extended).starts_with(&encode(&value)));
}

fn format_query(value: &impl Serialize) -> String {
    format_target("/path", Some(value)).strip_prefix("/path?").unwrap().into()
}

pub fn create_seeds() -> Vec<Vec<u8>> {
    let details = [(false, None), (true, Some(LogPosition { sequence: 1 << 40, hash: [7; 32] }))]
        .map(|(is_partial, replacement)| format_query(&CopyDetails { is_partial, replacement }));
    let coverages = [Coverage::SinceEnrollment, Coverage::Since(1 << 40)].map(|coverage| format_query(&coverage));
    details.into_iter().chain(coverages).map(String::into_bytes).collect()
}
