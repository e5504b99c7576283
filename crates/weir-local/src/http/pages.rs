//! The HTTP proxy's own error pages.

use hyper::{Response, StatusCode, header::HeaderValue};
use weir_proto::wire::Reason;

use super::{Body, create_response};
use crate::diagnosis::Diagnosis;

const HTML_TYPE: &str = "text/html; charset=utf-8";

pub fn create_error_page(status: StatusCode, message: &str) -> Response<Body> {
    create_response(status, HTML_TYPE, format_page(status, message))
}

pub fn create_refusal_page(reason: Reason, diagnosis: &Diagnosis) -> Response<Body> {
    let mut response = create_error_page(get_status(reason), &diagnosis.message);
    response.headers_mut().insert("weir-reason", HeaderValue::from_static(reason.code()));
    response
}

/// Returns the whole response to a refused CONNECT.
pub fn encode_refusal(reason: Reason, diagnosis: &Diagnosis) -> Vec<u8> {
    let (status, code) = (get_status(reason), reason.code());
    let page = format_page(status, &diagnosis.message);
    let headers = format!("Weir-Reason: {code}\r\nContent-Type: {HTML_TYPE}\r\nContent-Length: {}", page.len());
    format!("HTTP/1.1 {status}\r\n{headers}\r\nConnection: close\r\n\r\n{page}").into()
}

fn get_status(reason: Reason) -> StatusCode {
    match reason {
        Reason::UnknownService => StatusCode::NOT_FOUND,
        Reason::Denied | Reason::Refused(_) => StatusCode::FORBIDDEN,
        Reason::ServiceDown | Reason::ServiceNotConfigured => StatusCode::BAD_GATEWAY,
        Reason::Timeout => StatusCode::GATEWAY_TIMEOUT,
        _ => StatusCode::SERVICE_UNAVAILABLE,
    }
}

fn format_page(status: StatusCode, message: &str) -> String {
    // The message appears only as an element's text, where these are the special characters.
    let text = message.replace('&', "&amp;").replace('<', "&lt;").replace('>', "&gt;");
    format!("<!doctype html>\n<title>Weir: {status}</title>\n<h1>Weir: {status}</h1>\n<p>{text}</p>\n")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn message_stays_text() {
        let page = format_page(StatusCode::FORBIDDEN, "<script>a&b</script>");
        assert!(page.ends_with("<p>&lt;script&gt;a&amp;b&lt;/script&gt;</p>\n"), "{page}");
    }
}
