//! The input is a line of a file in a connector's `udp-ports`.

use weir_endpoint::HoldRecord;

pub fn run_input(input: &[u8]) {
    let Some(record) = str::from_utf8(input).ok().and_then(HoldRecord::parse) else { return };
    let line = record.to_string();
    assert_eq!(HoldRecord::parse(&line), Some(record));
    assert!((0..line.len()).all(|size| HoldRecord::parse(&line[..size]).is_none()), "{line}");
}

pub fn create_seeds() -> Vec<Vec<u8>> {
    let lines = ["alice 5004 10.0.0.1:554;", "o'neil@example.com 65535 [fe80::1%2]:53;"];
    lines.map(|line| HoldRecord::parse(line).unwrap().to_string().into()).into()
}
