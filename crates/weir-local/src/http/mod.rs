//! The HTTP proxy, and the server of the control API.

pub mod body;
pub mod exchange;
pub mod head;
mod pac;
mod pages;
pub mod peer;
pub mod proxy;
pub mod server;
mod upstream;

use http_body_util::{BodyExt, Full, combinators::UnsyncBoxBody};
use hyper::{Response, StatusCode, body::Bytes, header};

/// As many as curl accepts in one message.
const MAX_HEADER_COUNT: usize = 5000;

pub type Body = UnsyncBoxBody<Bytes, hyper::Error>;

pub fn create_response(status: StatusCode, content_type: &'static str, content: impl Into<Bytes>) -> Response<Body> {
    wrap_body(status, content_type, Full::new(content.into()).map_err(|never| match never {}).boxed_unsync())
}

pub fn wrap_body(status: StatusCode, content_type: &'static str, body: Body) -> Response<Body> {
    Response::builder()
        .status(status)
        .header(header::CONTENT_TYPE, content_type)
        .header(header::CACHE_CONTROL, "no-store")
        .header(header::X_CONTENT_TYPE_OPTIONS, "nosniff")
        .body(body)
        .expect("the headers are valid")
}
