//! The input is a method, a target and a body, with a space between them.

use weir_controller::admin::json_routes::parse_request;

pub fn run_input(input: &[u8]) {
    let text = String::from_utf8_lossy(input);
    let mut fields = text.splitn(3, ' ');
    let [method, target, body] = std::array::from_fn(|_| fields.next().unwrap_or_default());
    let Ok(method) = method.parse() else { return };
    let Ok(request) = parse_request(&method, target, body.as_bytes()) else { return };
    assert!(method != "GET" || request.is_read_only());
    let separator = if target.contains('?') { '&' } else { '?' };
    assert!(parse_request(&method, &format!("{target}{separator}dry_run=true"), body.as_bytes()).is_err());
}

pub fn create_seeds() -> Vec<Vec<u8>> {
    let requests = [
        "GET /api/v1/audit?name=ada%40example.com&limit=5",
        "DELETE /api/v1/identities/ada/devices/tablet",
        r#"PUT /api/v1/identities/ada/grants/it {"duration":"2h"}"#,
        r#"POST /api/v1/invitations {"name":"ada","groups":["field"],"lifetime":"1day"}"#,
        r#"PUT /api/v1/staff {"technicians":[{"name":"ada","groups":["field"]}],"dry_run":true}"#,
    ];
    requests.map(Vec::from).into()
}
