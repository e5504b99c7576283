//! The HTTP proxy's own error pages.

use hyper::StatusCode;
use weir_proto::wire::Reason;

use super::head::{REASON_HEADER, ResponseHead, ResponseOptions};
use crate::diagnosis::Diagnosis;

const HTML_TYPE: &str = "text/html; charset=utf-8";

pub struct Page {
    head: ResponseHead,
    content: String,
}

impl Page {
    pub fn new(status: StatusCode, content_type: &str, content: String) -> Self {
        let mut head = ResponseHead::new(status);
        head.headers.add_header("Content-Type", content_type);
        head.headers.add_header("Content-Length", content.len().to_string());
        head.headers.add_header("Cache-Control", "no-store");
        head.headers.add_header("X-Content-Type-Options", "nosniff");
        Self { head, content }
    }

    pub fn encode(self, options: ResponseOptions) -> Vec<u8> {
        [self.head.encode(options), if options.is_head_request { Vec::new() } else { self.content.into() }].concat()
    }
}

pub fn create_error_page(status: StatusCode, message: &str) -> Page {
    Page::new(status, HTML_TYPE, format_page(status, message))
}

pub fn create_refusal_page(reason: Reason, diagnosis: &Diagnosis) -> Page {
    let mut page = create_error_page(get_status(reason), &diagnosis.message);
    page.head.headers.add_header(REASON_HEADER, reason.code());
    page
}

fn get_status(reason: Reason) -> StatusCode {
    match reason {
        Reason::UnknownService => StatusCode::NOT_FOUND,
        Reason::Denied | Reason::AddressNotAllowed | Reason::Refused(_) => StatusCode::FORBIDDEN,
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
