//! The errors of RFC 7644, section 3.12.

use hyper::StatusCode;

#[derive(Debug)]
pub(super) struct Failure {
    pub status: StatusCode,
    pub scim_type: Option<&'static str>,
    pub detail: String,
}

impl Failure {
    pub fn new(status: StatusCode, detail: impl ToString) -> Self {
        Self { status, scim_type: None, detail: detail.to_string() }
    }

    pub fn create_bad_request(scim_type: &'static str, detail: impl ToString) -> Self {
        Self { scim_type: Some(scim_type), ..Self::new(StatusCode::BAD_REQUEST, detail) }
    }

    pub fn create_conflict(detail: impl ToString) -> Self {
        Self { scim_type: Some("uniqueness"), ..Self::new(StatusCode::CONFLICT, detail) }
    }
}
