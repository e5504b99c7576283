//! The input is the target of a request to the web console. Its `since` is a time, as for `weir admin access`.

use weir_controller::admin::console::route::{HOME_PATH, Parameters, Route, select_return_path};

/// The start of the year 10000, which no date reaches.
const MAX_UNIX_MILLISECONDS: u64 = 253_402_300_800_000;

pub fn run_input(input: &[u8]) {
    let target = String::from_utf8_lossy(input);
    let (path, query) = target.split_once('?').unwrap_or((&target, ""));
    let (route, parameters) = (Route::parse(path), Parameters::parse(query.as_bytes()));
    if !matches!(route, Route::Root | Route::Unknown) {
        let url = parameters.format_url(&route);
        let (path, query) = url.split_once('?').unwrap_or((&url, ""));
        assert!(url.bytes().all(|byte| byte.is_ascii_graphic()), "{url:?}");
        assert_eq!((&Route::parse(path), &Parameters::parse(query.as_bytes())), (&route, &parameters));
    }
    let location = select_return_path(Some(&target));
    assert!(location.bytes().all(|byte| byte.is_ascii_graphic()), "{location:?}");
    assert!(location.starts_with(HOME_PATH) || matches!(location.split('?').next(), Some("/" | "/console")));
    _ = parameters.clone().resolve_ages().parse_period();
    if let Ok(Some(time)) = parameters.parse_time("since") {
        assert!(time < MAX_UNIX_MILLISECONDS, "{time}");
    }
}

pub fn create_seeds() -> Vec<Vec<u8>> {
    let targets = [
        "/console/people/o%27neil+x@example.com/revocation?device=phone",
        "/console/access?user=ada&since=1h 30m",
        "/console/audit?q=revoke+ada&since=2027-01-09",
        "/console/access.csv?since=9999-12-31T23:59:59.999Z",
        "/?since=18446744073709551615s 999999999ns",
    ];
    targets.map(Vec::from).into()
}
