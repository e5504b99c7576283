//! The input is the name of a file in a connector's spool, without its extension.

use weir_directory::access::{Coverage, SpoolFileName};

pub fn run_input(input: &[u8]) {
    let Some(name) = str::from_utf8(input).ok().and_then(SpoolFileName::parse) else { return };
    assert_eq!(name.to_string().as_bytes(), input);
    assert!(name.coverage.is_none() || name.checksum.is_some(), "{name:?}");
    // Files are delivered in the order of their names.
    for other in list_names().filter(|it| (it.process, it.number) != (name.process, name.number)) {
        let expected = (name.process, name.number).cmp(&(other.process, other.number));
        assert_eq!(input.cmp(other.to_string().as_bytes()), expected, "{name:?} {other:?}");
    }
}

fn list_names() -> impl Iterator<Item = SpoolFileName> {
    let suffixes = [
        (None, None),
        (None, Some(0)),
        (Some(Coverage::SinceEnrollment), Some(1)),
        (Some(Coverage::Since(9)), Some(!0)),
    ];
    (suffixes.into_iter().zip([0, 10, 1 << 50, u64::MAX])).map(|((coverage, checksum), number)| SpoolFileName {
        process: 1 << 50,
        number,
        coverage,
        checksum,
    })
}

pub fn create_seeds() -> Vec<Vec<u8>> {
    let format_name = |name: SpoolFileName| {
        assert_eq!(SpoolFileName::parse(&name.to_string()), Some(name));
        name.to_string().into()
    };
    list_names().map(format_name).collect()
}
